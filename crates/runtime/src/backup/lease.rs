//! The *lease*, without which a ledger that has chosen one appends no batch, and lets no answer out.
//!
//! The follower asks each node for a reading of its own clock, then sees that the backup has no fence,
//! and then writes those readings to the ledger's store. A node's lease runs from its reading. So each
//! lease began before any fence did, whatever was delayed or paused, and no two clocks are compared.
//!
//! A fence relies on the lease only once the backup records it. The follower writes that record when
//! every node has shown that it knows the terms. A replica that starts later reads them first.
//!
//! A missing file never releases a node, since a store loses files just when somebody may fail over.
//! The identity, without which no node starts, says that there was a lease. From then on, only a
//! document that records its end releases a node.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use ledgerline_backup::{Backup, RENEWAL};
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Files};
use ledgerline_config::security::Role;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_engine::LogCommand;
use ledgerline_protocol::Receipts;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use super::RETRY_AFTER;
use super::stopwatch::Stopwatch;
use crate::status::{Status, addressed_to};

const TERMS: &str = "backups/lease.json";
const ENDED: &str = "backups/lease-ended.json";
pub(super) const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A dead node delays the others' renewals by this much.
const NODE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Terms {
    backup: String,
    /// As [`Backup::token`].
    #[serde(default)]
    token: Option<u64>,
    seconds: u64,
}

impl Terms {
    /// Stands for terms that the store has lost. No renewal matches it.
    fn lost() -> Terms {
        Terms { backup: "that its store no longer names".into(), token: None, seconds: 0 }
    }

    /// Whether a fence of this backup would rely on these terms.
    async fn are_of(&self, backup: &Backup, store: &CheckpointStore) -> Result<bool> {
        // A copy that was made file by file has the token too, but would never show the original's fence.
        if backup.fence().is_none()
            && (backup.has_gone_back(store).await? || backup.lacks_last_renewal(store).await?)
        {
            return Ok(false);
        }
        Ok(match *self == Terms::lost() {
            true => backup.lease().await?.is_some() || backup.has_lease_ended().await?,
            false => (backup.url(), backup.token()) == (&self.backup, self.token),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Renewal {
    terms: Terms,
    requests: Vec<LeaseRequest>,
    /// As [`Backup::witness_renewal`] has given it.
    #[serde(default)]
    number: u64,
}

/// A node's request to have its lease renewed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeaseRequest {
    /// Tells this process's clock from all others.
    pub clock: u64,
    /// What that clock reads.
    pub reading_ms: u64,
    /// The token of the backup whose lease the node holds. Earlier releases do not say.
    #[serde(default)]
    pub backup: Option<u64>,
    /// That lease's length. Earlier releases say 0.
    #[serde(default)]
    pub seconds: u64,
}

impl LeaseRequest {
    /// A node that cannot read its store may still hold an earlier lease, which may be longer.
    fn is_bound_by(&self, terms: &Terms) -> bool {
        (self.backup, self.seconds) == (terms.token, terms.seconds)
    }
}

/// A node's side.
#[derive(Default)]
pub(crate) struct Lease(Mutex<Option<Held>>);

struct Held {
    terms: Terms,
    clock: u64,
    since: Instant,
    stopwatch: Stopwatch,
    /// By that stopwatch.
    until: Duration,
}

impl Held {
    fn has_lapsed(&mut self) -> bool {
        self.stopwatch.read() >= self.until
    }
}

impl Lease {
    pub fn is_required(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Whether the node needs a lease, and has none just now.
    pub fn has_lapsed(&self) -> bool {
        self.0.lock().as_mut().is_some_and(Held::has_lapsed)
    }

    /// Whether a replica's command must be dropped. The replica appends such a batch again later.
    pub fn forbids(&self, command: &LogCommand) -> bool {
        matches!(command, LogCommand::Append { batch, .. }
            if self.has_lapsed() && !Receipts::are_in(batch))
    }

    /// Reads the terms, if the ledger has any, and the last renewal.
    pub async fn look(&self, store: &CheckpointStore) -> Result<(), CheckpointStoreError> {
        let (files, began) = (store.files(), Instant::now());
        let known = self.0.lock().as_ref().map(|held| held.terms.clone());
        let Some(terms) = binding_terms(store, known).await? else {
            // Another look may have found terms that were written since this one began.
            self.0.lock().take_if(|held| held.since < began);
            return Ok(());
        };
        let renewal = last_renewal(&files).await?.filter(|renewal| renewal.terms == terms);
        let (mut held, now) = (self.0.lock(), Instant::now());
        held.take_if(|held| held.terms != terms);
        let held = held.get_or_insert_with(|| Held {
            terms,
            clock: rand::random(),
            since: now,
            stopwatch: Stopwatch::start(),
            until: Duration::ZERO,
        });
        let mut requests = renewal.into_iter().flat_map(|renewal| renewal.requests);
        if let Some(own) = requests.find(|request| request.clock == held.clock) {
            let asked = Duration::from_millis(own.reading_ms);
            held.until = held.until.max(asked + Duration::from_secs(held.terms.seconds));
        }
        Ok(())
    }

    pub fn describe(&self, status: &mut Status) {
        let Some(held) = &mut *self.0.lock() else { return };
        let reading_ms = held.stopwatch.read().as_millis() as u64;
        let Terms { token, seconds, .. } = held.terms;
        status.lease = Some(LeaseRequest { clock: held.clock, reading_ms, backup: token, seconds });
        if held.has_lapsed() {
            status.problems.push(format!(
                "it has no lease from the backup {}, and answers nothing. Start `backup follow`, or \
                 see its log. If that backup is lost, and nobody will fail over to it, run `backup \
                 end-lease --backup-lost`",
                held.terms.backup
            ));
        }
    }
}

async fn last_renewal(files: &Files) -> Result<Option<Renewal>, CheckpointStoreError> {
    match files.once().find(RENEWAL).await {
        Err(error) if error.is_damage() => Ok(None),
        renewal => renewal,
    }
}

/// The terms in force. If their file is missing, those that are `known` or were last renewed still
/// are, unless they have been ended.
async fn binding_terms(
    store: &CheckpointStore,
    known: Option<Terms>,
) -> Result<Option<Terms>, CheckpointStoreError> {
    let files = store.files();
    if let Some(terms) = files.find(TERMS).await? {
        return Ok(Some(terms));
    }
    let had_one = known.is_some() || store.has_had_lease().await?;
    if !had_one || files.find::<Terms>(ENDED).await?.is_some() {
        return Ok(None);
    }
    let renewed = last_renewal(&files).await?.map(|renewal| renewal.terms);
    Ok(Some(known.or(renewed).unwrap_or_else(Terms::lost)))
}

/// Releases the ledger in `store` from its lease. Its `backup` is told first, unless that is lost.
/// It can be repeated.
pub async fn end_lease(store: &CheckpointStore, backup: Option<&Backup>) -> Result<()> {
    let (files, ledger) = (store.files(), store.identity_in(0).await?.ledger);
    let Some(terms) = binding_terms(store, None).await? else { return Ok(()) };
    if let Some(backup) = backup {
        ensure!(
            backup.ledger() == ledger && terms.are_of(backup, store).await?,
            "the ledger's lease is from the backup {}; name that one, and check its mount",
            terms.backup
        );
        backup.end_lease().await?;
    }
    files.put(ENDED, Files::encode(&terms)).await?;
    Ok(files.delete(vec![RENEWAL.into(), TERMS.into()]).await?)
}

/// Runs beside a follower, and renews the lease that is `asked` for, or that the backup has already.
pub async fn grant_lease(
    config: &Config,
    location: &CheckpointsConfig,
    asked: Option<Duration>,
) -> Result<Infallible> {
    let store = CheckpointStore::open(&config.checkpoints)?;
    // The follower says why it waits.
    while check_grantor_is_there(&store, location).await.is_err() {
        sleep(RETRY_AFTER).await;
    }
    let settled = loop {
        match settle(&store, location, asked).await {
            Ok(settled) => break settled,
            Err(error) if error.is::<OtherTerms>() || error.is::<HasEnded>() => return Err(error),
            Err(error) if error.is::<NotTheGrantor>() => return Err(error),
            // The follower begins the backup, and reports whatever is wrong with either store.
            Err(error) => tracing::debug!("the lease waits: {error:#}"),
        }
        sleep(RETRY_AFTER).await;
    };
    let Some((backup, terms)) = settled else { return std::future::pending().await };
    let (patience, mut is_recorded) = (Duration::from_secs(terms.seconds) / 2, false);
    loop {
        let renewal = renew((config, &store), &backup, &terms, &mut is_recorded);
        let (renewed, ()) = tokio::join!(timeout(patience, renewal), sleep(RENEW_EVERY));
        if let Err(error) = renewed.unwrap_or_else(|late| Err(late.into())) {
            if let Ok(Ok(true)) = timeout(RENEW_EVERY, backup.has_lease_ended()).await {
                tracing::info!("the ledger's lease has been ended");
                return std::future::pending().await;
            }
            tracing::warn!("cannot renew the ledger's lease: {error:#}");
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the ledger has a lease of {0} s from the backup {1}, and can have no other. See \"The lease\" in \
     docs/how-to/failover.md"
)]
struct OtherTerms(u64, String);

#[derive(Debug, thiserror::Error)]
#[error(
    "after `backup end-lease`, this backup can never have a lease again. Leave out --lease, or name an \
     empty location"
)]
struct HasEnded;

#[derive(Debug, thiserror::Error)]
#[error(
    "{0} does not show the backup that gave the ledger its lease, so another ledger may have taken \
     over. Check its mount, or the route to its bucket. If that backup is lost, and nobody has failed \
     over to it, run `backup end-lease --backup-lost`"
)]
pub(super) struct NotTheGrantor(String);

/// Keeps a follower from beginning a new backup in the place of the one that the lease is from.
pub(super) async fn check_grantor_is_there(
    store: &CheckpointStore,
    location: &CheckpointsConfig,
) -> Result<()> {
    let (terms, url) = (binding_terms(store, None).await?, location.url.trim_end_matches('/'));
    let Some(terms) = terms.filter(|terms| terms.backup == url) else { return Ok(()) };
    let backup = Backup::open(location).await.context(NotTheGrantor(url.into()))?;
    ensure!(terms.are_of(&backup, store).await?, NotTheGrantor(url.into()));
    Ok(())
}

/// Puts the terms into the ledger's store, if there are to be any.
async fn settle(
    store: &CheckpointStore,
    location: &CheckpointsConfig,
    asked: Option<Duration>,
) -> Result<Option<(Backup, Terms)>> {
    let backup = Backup::open(location).await?;
    ensure!(store.identity_in(0).await?.ledger == backup.ledger(), "it is another ledger's backup");
    let Some(lease) = backup.lease().await?.or(asked) else { return Ok(None) };
    ensure!(!backup.has_lease_ended().await?, HasEnded);
    let terms =
        Terms { backup: backup.url().into(), token: backup.token(), seconds: lease.as_secs() };
    ensure!(asked.is_none_or(|asked| asked == lease), OtherTerms(terms.seconds, terms.backup));
    let files = store.files();
    let mut binding = binding_terms(store, None).await?;
    if let Some(lost) = binding.take_if(|binding| *binding == Terms::lost()) {
        ensure!(lost.are_of(&backup, store).await?, NotTheGrantor(terms.backup));
    }
    let binding = Files::encode(binding.as_ref().unwrap_or(&terms));
    let found: Terms = files.decode(TERMS, &files.create(TERMS, binding).await?)?;
    ensure!(found == terms, OtherTerms(found.seconds, found.backup));
    files.delete(vec![ENDED.into()]).await?;
    Ok(Some((backup, terms)))
}

async fn renew(
    (config, store): (&Config, &CheckpointStore),
    backup: &Backup,
    terms: &Terms,
    is_recorded: &mut bool,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Answer {
        lease: Option<LeaseRequest>,
    }
    let identity = store.current_identity().await?;
    ensure!(identity.ledger == backup.ledger(), "it is another ledger's backup");
    let client =
        config.security.client(Role::Admin)?.default_headers(addressed_to(identity.ledger));
    let client = client.timeout(NODE_PATIENCE).build()?;
    let asks = identity.configure(config).nodes.into_iter().map(|node| {
        let sent = client.get(format!("{}/v1/status", config.security.url(&node.http))).send();
        async move { sent.await.ok()?.json::<Answer>().await.ok()?.lease }
    });
    let answers = join_all(asks).await;
    ensure!(!backup.is_fence_begun().await?, "the backup is fenced");
    let requests = Vec::from_iter(answers.iter().flatten().copied());
    ensure!(!requests.is_empty(), "no node has asked for it at its HTTP address yet");
    // All followers write the same file, so one whose lease has been replaced would undo the renewals.
    let binding = binding_terms(store, Some(terms.clone())).await?;
    ensure!(binding.as_ref() == Some(terms), "the ledger's lease is no longer from this backup");
    let number = backup.witness_renewal(store).await?;
    let number = number.ok_or_else(|| NotTheGrantor(backup.url().into()))?;
    let are_all_bound =
        answers.iter().all(|answer| answer.is_some_and(|request| request.is_bound_by(terms)));
    let renewal = Renewal { terms: terms.clone(), requests, number };
    ensure!(store.identity_in(0).await?.ledger == backup.ledger(), "it is another ledger's backup");
    store.files().once().put(RENEWAL, Files::encode(&renewal)).await?;
    if !*is_recorded && are_all_bound {
        store.note_lease().await?;
        backup.record_lease(Duration::from_secs(terms.seconds)).await?;
        tracing::info!("every node is bound by the lease of {} s", terms.seconds);
        *is_recorded = true;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{NodeId, ShardId};

    use super::*;

    #[tokio::test]
    async fn a_node_counts_as_bound_only_by_the_terms_that_it_has_read() {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().display().to_string();
        let store =
            CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
        let held = Terms { backup: "first".into(), token: Some(1), seconds: 120 };
        store.files().put(TERMS, Files::encode(&held)).await.unwrap();
        let lease = Lease::default();
        lease.look(&store).await.unwrap();
        let node = NodeId { shard: ShardId(0), replica: 0 };
        let mut status = Status::new("node", node, &tallyway::application().into());
        lease.describe(&mut status);

        let request = status.lease.unwrap();
        assert!(request.is_bound_by(&held));
        assert!(!request.is_bound_by(&Terms { token: Some(2), ..held.clone() }));
        assert!(!request.is_bound_by(&Terms { seconds: 10, ..held }));
    }
}
