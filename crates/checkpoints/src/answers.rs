//! How often an operator has given up the order log's receipts, by which a replay is checked.

use std::time::{Duration, SystemTime};

use ledgerline_protocol::topics::{Histories, Rerun};
use ledgerline_protocol::{Epoch, Partition, PublishedEnd};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{CheckpointStore, HALTED, Result, document};

const ACCEPTED: &str = "answers/accepted.json";
/// Replicas that read these differently would make different records, so each is stored twice.
pub(super) const RERUNS: [&str; 2] = ["answers/reruns.json", "answers/reruns-copy.json"];
pub(super) const PUBLISHED_ENDS: [&str; 2] =
    ["answers/published.json", "answers/published-copy.json"];
/// A name that is further ahead of the clock than this follows one that a wrong clock gave.
const LONGEST_NAMING_S: u32 = 4;

/// Adds a history that begins after `epoch`. It returns once the second that names it is over, so
/// that no later command can give the same name.
pub(super) async fn with_next_history(
    mut histories: Histories,
    epoch: Epoch,
    takes_over: Option<bool>,
) -> Histories {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let second = now.as_secs();
    let ahead_s = histories.begin_after(epoch, second, takes_over).min(LONGEST_NAMING_S);
    tokio::time::sleep(Duration::from_secs(second + u64::from(ahead_s) + 1) - now).await;
    histories
}

impl CheckpointStore {
    /// How often [`CheckpointStore::accept_changed_results`] has been called.
    pub async fn accepted_changes(&self) -> Result<u64> {
        Ok(self.objects.find(ACCEPTED).await?.unwrap_or_default())
    }

    /// The histories of the ledger's own topics.
    pub async fn histories(&self) -> Result<Histories> {
        let (reruns, losses): (Vec<Rerun>, _) =
            self.in_turn_unless_in_haste(self.find_list(RERUNS), self.log_losses()).await?;
        // A loss that an earlier release accepted has no rerun.
        let losses = losses.accepted as u32;
        Ok(Histories {
            current: reruns.iter().map(|rerun| rerun.name).fold(losses, u32::max),
            reruns,
        })
    }

    /// Notes that the epochs after this one may get other results than consumers have read. No node
    /// may run.
    pub async fn begin_history_after(&self, epoch: Epoch) -> Result<()> {
        let mut histories = with_next_history(self.histories().await?, epoch, None).await;
        histories.leap(&self.newest_manifest().await?.checkpoint, rand::random());
        self.put_list(RERUNS, &histories.reruns).await
    }

    /// What [`CheckpointStore::accept_changed_results`] was last given.
    pub async fn published_ends(&self) -> Result<Vec<(Partition, PublishedEnd)>> {
        self.find_list(PUBLISHED_ENDS).await
    }

    /// Lets replicas that start from now on give other results than earlier ones did. No node
    /// may run, as the parts of an unfinished checkpoint go too. `ends` are those of the outputs in an
    /// outside Kafka. It ends a halt over a disagreement, and returns the last epoch that cannot change.
    pub async fn accept_changed_results(
        &self,
        ends: &[(Partition, PublishedEnd)],
    ) -> Result<Epoch> {
        let newest = self.newest_manifest().await?.epoch();
        self.discard_parts_after(newest).await?;
        self.allow_any_build(newest).await?;
        self.put_list(PUBLISHED_ENDS, ends).await?;
        // The next start discards the checkpoints that are in doubt, and runs their epochs again too.
        let trusted = self.disputes().await?.first().copied();
        let unchanged = trusted.map_or(newest, |trusted| trusted.min(newest));
        self.keep_handover(unchanged).await?;
        self.begin_history_after(unchanged).await?;
        let accepted = self.accepted_changes().await? + 1;
        self.objects.put(ACCEPTED, document::encode(&accepted)).await?;
        if trusted.is_some() && !self.is_halted_for_order_log().await? {
            self.objects.once().delete(vec![HALTED.into()]).await?;
        }
        Ok(unchanged)
    }

    /// The copy goes first, so it is never the older one.
    async fn put_list(&self, [path, copy]: [&str; 2], list: &[impl Serialize]) -> Result<()> {
        self.objects.put(copy, document::encode(&list)).await?;
        self.objects.put(path, document::encode(&list)).await
    }

    async fn find_list<T: DeserializeOwned>(&self, [path, copy]: [&str; 2]) -> Result<Vec<T>> {
        let without_copy = match self.objects.find(path).await {
            Ok(Some(list)) => return Ok(list),
            Ok(None) => Ok(Vec::new()),
            Err(error) if error.is_damage() => Err(error),
            Err(error) => return Err(error),
        };
        let Some(list) = self.objects.find(copy).await? else { return without_copy };
        tracing::warn!("{path} in {} is lost or damaged; copy {copy} over it", self.url());
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_and_a_copy_that_end_together_name_different_histories() {
        let name = |takes_over| with_next_history(Histories::default(), Epoch(1), Some(takes_over));
        let (heir, copy) = crate::block_on(futures::future::join(name(true), name(false)));
        assert_ne!(heir.current, copy.current);
    }
}
