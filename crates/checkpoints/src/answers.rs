//! How often an operator has given up the order log's receipts, by which a replay is checked.

use std::time::{Duration, SystemTime};

use ledgerline_protocol::topics::Histories;
use ledgerline_protocol::{Epoch, Partition, PublishedEnd};

use super::{CheckpointStore, Result, document};

const ACCEPTED: &str = "answers/accepted.json";
pub(super) const RERUNS: &str = "answers/reruns.json";
pub(super) const PUBLISHED_ENDS: &str = "answers/published.json";
/// A name that is further ahead of the clock than this follows one that a wrong clock gave.
const LONGEST_NAMING_S: u32 = 3;

/// Adds a history that begins after `epoch`. It returns once the second that names it is over, so
/// that no later command can give the same name.
pub(super) async fn with_next_history(mut histories: Histories, epoch: Epoch) -> Histories {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let ahead_s = histories.begin_after(epoch, now.as_secs()).min(LONGEST_NAMING_S);
    tokio::time::sleep(Duration::from_secs(now.as_secs() + u64::from(ahead_s) + 1) - now).await;
    histories
}

impl CheckpointStore {
    /// How often [`CheckpointStore::accept_changed_results`] has been called.
    pub async fn accepted_changes(&self) -> Result<u64> {
        Ok(self.objects.find(ACCEPTED).await?.unwrap_or_default())
    }

    /// The histories of the ledger's own topics.
    pub async fn histories(&self) -> Result<Histories> {
        let reruns: Vec<(u32, Epoch)> = self.objects.find(RERUNS).await?.unwrap_or_default();
        // A loss that an earlier release accepted has no rerun.
        let losses = self.log_losses().await?.accepted as u32;
        Ok(Histories { current: reruns.iter().map(|it| it.0).fold(losses, u32::max), reruns })
    }

    /// Notes that the epochs after this one may get other results than consumers have read. No node
    /// may run.
    pub async fn begin_history_after(&self, epoch: Epoch) -> Result<()> {
        let Histories { reruns, .. } = with_next_history(self.histories().await?, epoch).await;
        self.objects.put(RERUNS, document::encode(&reruns)).await
    }

    /// What [`CheckpointStore::accept_changed_results`] was last given.
    pub async fn published_ends(&self) -> Result<Vec<(Partition, PublishedEnd)>> {
        Ok(self.objects.find(PUBLISHED_ENDS).await?.unwrap_or_default())
    }

    /// Lets replicas that start from now on give other results than earlier ones did. No node
    /// may run, as the parts of an unfinished checkpoint go too. `ends` are those of the outputs in an
    /// outside Kafka.
    pub async fn accept_changed_results(&self, ends: &[(Partition, PublishedEnd)]) -> Result<()> {
        let newest = self.newest_manifest().await?.epoch();
        self.discard_parts_after(newest).await?;
        self.objects.put(PUBLISHED_ENDS, document::encode(&ends)).await?;
        self.begin_history_after(newest).await?;
        let accepted = self.accepted_changes().await? + 1;
        self.objects.put(ACCEPTED, document::encode(&accepted)).await
    }
}
