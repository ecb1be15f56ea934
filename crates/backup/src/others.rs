//! A backup lists its ledger's other backups, so that a takeover can see one from any of those.
//!
//! One that cannot be read stops nothing, as a second backup is there for the loss of the first.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_checkpoints::{CheckpointStore, Files};
use ledgerline_config::CheckpointsConfig;
use tokio::time::{sleep, timeout};

use crate::heir::Heir;
use crate::report::report_path;
use crate::{Backup, Report, Root};

const OTHERS: &str = "others.json";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A backup whose store is silent delays each look for its heir by this much.
const PATIENCE: Duration = Duration::from_secs(5);

/// Keeps that list current in the backup at `location`, which a follower of this ledger has begun.
pub async fn note_other_backups(
    own: &CheckpointsConfig,
    location: &CheckpointsConfig,
) -> Result<Infallible> {
    let (store, mut noted) = (CheckpointStore::open(own)?, None);
    loop {
        // The follower reports whatever is wrong with either store.
        if let Err(error) = note(&store, location, &mut noted).await {
            tracing::debug!("cannot note the ledger's other backups: {error:#}");
        }
        sleep(LOOK_EVERY).await;
    }
}

/// `noted` has the paths of the reports that the backup is known to list.
async fn note(
    store: &CheckpointStore,
    location: &CheckpointsConfig,
    noted: &mut Option<Vec<String>>,
) -> Result<()> {
    let mut paths = Report::list(store).await?;
    paths.retain(|path| *path != report_path(&location.url));
    if noted.as_ref() == Some(&paths) {
        return Ok(());
    }
    let (backup, reports) = (Backup::open(location).await?, Report::read(store, &paths).await?);
    ensure!(backup.ledger() == store.identity_in(0).await?.ledger, "it is another ledger's");
    if !reports.is_empty() || !backup.others().await?.is_empty() {
        ensure!(!backup.is_fence_begun().await?, "it is fenced");
        backup.files.put(OTHERS, Files::encode(&reports)).await?;
    }
    *noted = Some(reports.iter().map(Report::path).collect());
    Ok(())
}

impl Backup {
    /// A damaged list must not prevent a takeover.
    async fn others(&self) -> Result<Vec<Report>> {
        match self.files.find(OTHERS).await {
            Err(error) if error.is_damage() => {
                tracing::warn!("{} is damaged", self.files.locate(OTHERS));
                Ok(Vec::new())
            }
            found => Ok(found?.unwrap_or_default()),
        }
    }

    /// Refuses if one of the others shows that a ledger in any store but `target` has taken over.
    pub(crate) async fn check_heirs_of_others(&self, target: &CheckpointStore) -> Result<()> {
        let check = async |report: Report| {
            let look = async {
                let files = report.open(&self.location).await?;
                let ledger = Root::find(&files).await?.map(|root| root.ledger);
                ensure!(ledger == Some(self.ledger()), "it holds no backup of this ledger");
                anyhow::Ok((Heir::of_backup(&files).await?, files))
            };
            match timeout(PATIENCE, look).await.unwrap_or_else(|late| Err(late.into())) {
                Ok((Some(heir), files)) => heir.check_is_in(target, (&report.url, &files)).await?,
                Ok((None, _)) => {}
                Err(error) => tracing::warn!(
                    "cannot see whether a ledger has taken over from {}, which is another backup of \
                     the same ledger: {error:#}",
                    report.url
                ),
            }
            anyhow::Ok(())
        };
        try_join_all(self.others().await?.into_iter().map(check)).await.map(drop)
    }
}
