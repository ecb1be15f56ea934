//! A ledger is made only in empty locations, since it would obey, load or collect whatever it found
//! there under its own names.
//!
//! A creator writes many objects before the identity, and may be interrupted and repeated. So it
//! first puts a *claim* into each empty location, and the claims go once the ledger exists. Objects
//! beside a claim are from an unfinished creation. Any others are somebody else's, or the remains of
//! an earlier ledger.

use serde::{Deserialize, Serialize};

use super::objects::Objects;
use super::{
    CheckpointStore, CheckpointStoreError, DATA, IDENTITY, LAYERS, Result, TOPICS, document,
    scratch,
};

const CLAIM: &str = "creating.json";
const BACKUP_MARK: &str = "locations/backup";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    /// Drawn for the first location, and repeated in the others.
    store: u64,
    is_first: bool,
}

impl CheckpointStore {
    /// Fails unless every location is empty, or holds only an unfinished creation of this store.
    pub async fn check_vacant(&self) -> Result<()> {
        if self.identity().await?.is_some() {
            return Err(self.already_holds_a_ledger());
        }
        let mut store = None;
        for (index, location) in self.objects.apart().enumerate() {
            // The claim is read last, as another creator may write it and its objects meanwhile.
            let found = location.any_object(scratch::is_scratch).await?;
            match location.find::<Claim>(CLAIM).await? {
                Some(claim) if index == 0 && claim.is_first => store = Some(claim.store),
                Some(claim) if store == Some(claim.store) && !claim.is_first => {}
                Some(_) => return Err(claimed_otherwise(&location)),
                None => found.map_or(Ok(()), |path| Err(not_empty(&location, &path)))?,
            }
        }
        // A creator that lost a race may have left its claim in a finished ledger.
        let layers = self.objects.list(LAYERS).await?;
        layers.first().map_or(Ok(()), |layer| Err(not_empty(&self.objects, &layer.path)))
    }

    /// Reserves every location for a ledger that is about to be created, if they
    /// [are vacant](Self::check_vacant) and [fit](Self::check_servers).
    /// A creator calls it before it writes anything else.
    pub async fn claim(&self) -> Result<()> {
        self.check_vacant().await?;
        self.check_servers().await?;
        let mut store = rand::random();
        for (index, location) in self.objects.apart().enumerate() {
            let own = Claim { store, is_first: index == 0 };
            let found = location.create(CLAIM, document::encode(&own)).await?;
            match location.decode::<Claim>(CLAIM, &found)? {
                found if own.is_first && found.is_first => store = found.store,
                found if found == own => {}
                _ => return Err(claimed_otherwise(&location)),
            }
        }
        if self.objects.get(IDENTITY).await?.is_some() {
            self.objects.delete(vec![CLAIM.into()]).await?;
            return Err(self.already_holds_a_ledger());
        }
        Ok(())
    }

    /// Marks each location but the first as that of the backup with this `token`, whose follower deletes
    /// whatever it does not need there. An unmarked one must be empty, unless the backup `has_begun`, as
    /// those of earlier releases have no marks.
    pub async fn claim_for_backup(&self, token: u64, has_begun: bool) -> Result<()> {
        for (index, location) in self.objects.apart().enumerate().skip(1) {
            let own = format!("location {} of backup {token:016x}\n", index + 1);
            if location.get(BACKUP_MARK).await?.is_some_and(|mark| mark == own) {
                continue;
            }
            // The mark is read again, as a second follower may write it and its files meanwhile.
            let found = match has_begun {
                true => location.any_object(is_bulk_data).await?,
                false => location.any_object(scratch::is_scratch).await?,
            };
            let mark = match (location.get(BACKUP_MARK).await?, found) {
                (Some(mark), _) => mark,
                (None, Some(path)) => return Err(not_the_backups(&location, &path)),
                (None, None) => location.create(BACKUP_MARK, own.clone().into()).await?,
            };
            if mark != own {
                return Err(not_the_backups(&location, BACKUP_MARK));
            }
        }
        Ok(())
    }

    /// Deletes the claims, once the identity exists.
    pub(super) async fn release_claims(&self) -> Result<()> {
        for location in self.objects.apart() {
            location.delete(vec![CLAIM.into()]).await?;
        }
        Ok(())
    }
}

/// Whether any store may have this object in a location other than its first.
fn is_bulk_data(path: &str) -> bool {
    let folder = path.split('/').next();
    folder == Some(DATA) || folder == Some(TOPICS) || scratch::is_scratch(path)
}

fn not_the_backups(location: &Objects, path: &str) -> CheckpointStoreError {
    CheckpointStoreError::Refused(format!(
        "{} is not empty, and is not this location of this backup: it holds {path}. The follower \
         would delete what is there; name an empty location under [[checkpoints.more]]",
        location.locate("")
    ))
}

fn not_empty(location: &Objects, path: &str) -> CheckpointStoreError {
    CheckpointStoreError::Refused(format!(
        "{} is not empty: it holds {path}. A new ledger could delete what is there, or take it for \
         its own; name an empty location",
        location.locate("")
    ))
}

fn claimed_otherwise(location: &Objects) -> CheckpointStoreError {
    CheckpointStoreError::Refused(format!(
        "{} is listed twice, or an unfinished `init` has claimed it for another list of locations; \
         name an empty location",
        location.locate("")
    ))
}
