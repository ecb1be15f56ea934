//! Reading an output's records from its topic, in an outside Kafka or on the nodes.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_config::NodeConfig;
use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{Epoch, OutputTopic, Partition};
use ledgerline_support::{HistoryName, OutputPage, PageWanted};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Failure, Gateway, Running};
use crate::topics::Records;

/// A read ends after this long, and no sooner than [`LEAST_PATIENCE`] after its wait for a record.
const PATIENCE: Duration = Duration::from_secs(12);
const LEAST_PATIENCE: Duration = Duration::from_secs(4);
/// A replica that was level with the ledger so recently serves its newest records without asking again.
const LEVEL_FOR: Duration = Duration::from_secs(1);
/// Any other keeps them back for this long beyond the request's wait. That is more than a relaying
/// node gives it, so a sibling that has more records answers first.
const HESITATION: Duration = Duration::from_secs(3);

const UNREADABLE: &str =
    "the records cannot be read now; `status` says if the checkpoint store is down";
const END_UNKNOWN: &str = "this node cannot tell whether there are more records, as it lags or the \
    ledger is stalled; ask another node, or see `status`";

impl Gateway {
    /// Every output that the ledger has had.
    pub async fn outputs(&self) -> Result<Vec<OutputTopic>, Failure> {
        self.with_replica(|running| running.identity.layout.outputs.clone()).await
    }

    /// The nodes that hold a partition, nearest first.
    pub async fn holders_of(&self, partition: Partition) -> Result<Vec<NodeConfig>, Failure> {
        self.with_replica(|Running { identity, members, node, .. }| {
            let shard = identity.layout.sequencer_of(identity.layout.lane_of(partition));
            let mut holders =
                Vec::from_iter(members.iter().filter(|it| it.shard == shard.0).cloned());
            // Replicas of equal number share a zone.
            let nearest = usize::from(node.replica).min(holders.len());
            holders.rotate_left(nearest);
            holders
        })
        .await
    }

    /// Reads some records of an output's partition. `None` if only its holders can answer.
    pub async fn read_output(
        self: &Arc<Self>,
        wanted: PageWanted,
    ) -> Result<Option<OutputPage>, Failure> {
        let patience = PATIENCE.max(wanted.wait + LEAST_PATIENCE);
        timeout(patience, self.read_page(wanted)).await.map_err(|_| {
            unavailable("the records were not read in time; `status` says what is slow or down")
        })?
    }

    async fn read_page(
        self: &Arc<Self>,
        wanted: PageWanted,
    ) -> Result<Option<OutputPage>, Failure> {
        let look = |Running { identity, node, log, .. }: &Running| {
            let holder = identity.layout.sequencer_of(identity.layout.lane_of(wanted.partition));
            (identity.founder(), holder == node.shard, log.sink.is_some())
        };
        let (founder, is_holder, is_in_kafka) = self.with_replica(look).await?;
        let records = Records::new(self.clone());
        if !is_in_kafka {
            return Ok(if is_holder {
                Some(read_own(records, founder, wanted).await?)
            } else {
                None
            });
        }
        match self.read_kafka(wanted, records.history()).await? {
            // Only the publisher knows whether Kafka is about to get those records.
            OutputPage::Beyond { .. } if !is_holder => Ok(None),
            OutputPage::Beyond { .. } => {
                records.level().await.map_err(|_| unavailable(END_UNKNOWN))?;
                match self.read_kafka(wanted, records.history()).await? {
                    beyond @ OutputPage::Beyond { .. } => Ok(Some(beyond)),
                    _ => Err(unavailable("the partition has only just reached that offset")),
                }
            }
            page => Ok(Some(page)),
        }
    }

    /// An epoch that no epoch of the order log lies beyond, if that can be found without adding one.
    pub(crate) async fn latest_logged(&self) -> Option<Epoch> {
        self.with_replica(|running| running.log.order.until_read()).await.ok()??.await;
        let (asker, report) = oneshot::channel();
        self.with_replica(|running| running.questions.try_send(asker)).await.ok()?.ok()?;
        let report = report.await.ok()?;
        // Once the lease has lapsed, another ledger may have taken over, and have later records.
        (report.caught_up && !self.backups.lease.has_lapsed()).then_some(report.begun)
    }

    async fn read_kafka(&self, wanted: PageWanted, current: u32) -> Result<OutputPage, Failure> {
        let read = |running: &Running| running.log.sink.as_ref().map(|sink| sink.read(wanted));
        let read = self.with_replica(read).await?.ok_or_else(|| unavailable(UNREADABLE))?;
        let mut page = (read.await)
            .map_err(|error| Failure::Unavailable(format!("Kafka cannot be read: {error:#}")))?;
        if let OutputPage::Records { name, .. } = &mut page {
            name.history = current;
        }
        Ok(page)
    }
}

fn unavailable(reason: &str) -> Failure {
    Failure::Unavailable(reason.into())
}

async fn read_own(
    records: Records,
    founder: u64,
    wanted: PageWanted,
) -> Result<OutputPage, Failure> {
    let wait_until = Instant::now() + wanted.wait;
    let id = PartitionId::of_output(wanted.partition).ok_or_else(|| unavailable(UNREADABLE))?;
    let extent = || records.extent(id).ok_or_else(|| unavailable(UNREADABLE));
    let true_end =
        async || records.end_without_an_epoch(id).await.map_err(|_| unavailable(END_UNKNOWN));
    let name = HistoryName::of_native_topic(founder, records.history());
    let from = wanted.offset.unwrap_or(extent()?.start);
    if let Some(known) = wanted.history.filter(|known| *known != name) {
        if known.topic != name.topic {
            return Ok(OutputPage::OtherTopic);
        }
        let shared = records.end_of_history(id, known.history).await;
        let shared = shared.map_err(|_| unavailable(END_UNKNOWN))?;
        if from > shared {
            return Ok(OutputPage::Diverged { shared });
        }
    }
    if records.histories().is_of_another_restore(from, extent()?.end) {
        return Ok(OutputPage::OtherTopic);
    }
    if from > extent()?.end
        && let end = true_end().await?
        && from > end
    {
        return Ok(OutputPage::Beyond { end });
    }
    drop(timeout_at(wait_until, records.grown(vec![(id, from)])).await);
    if from == extent()?.end {
        true_end().await?;
    }
    let read = async || {
        let pieces = records.results(wanted.partition, from, wanted.bytes).await;
        let pieces = pieces.map_err(|_| unavailable(UNREADABLE))?;
        Ok((pieces.last().map_or(from, |last| last.end()), pieces))
    };
    let (mut end, mut pieces) = read().await?;
    if end == extent()?.end && !records.was_level_within(LEVEL_FOR) {
        match timeout_at(wait_until + HESITATION, true_end()).await {
            Ok(Ok(later)) if later > end => (end, pieces) = read().await?,
            _ => {}
        }
    }
    Ok(match extent()?.start {
        start if pieces.is_empty() && from < start => OutputPage::Gone { start },
        _ => OutputPage::Records { offsets: from..end, pieces, name, numbers: Default::default() },
    })
}
