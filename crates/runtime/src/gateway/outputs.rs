//! Reading an output's records from its topic, in an outside Kafka or on the nodes.

use std::sync::Arc;

use ledgerline_config::NodeConfig;
use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{OutputTopic, Partition};
use ledgerline_support::{OutputPage, PageWanted};
use tokio::time::timeout;

use super::{Failure, Gateway, Running};
use crate::topics::Records;

impl Gateway {
    /// Every output that the ledger has had.
    pub async fn outputs(&self) -> Result<Vec<OutputTopic>, Failure> {
        self.with_replica(|running| running.identity.layout.outputs.clone()).await
    }

    /// The nodes that can read a partition, nearest first. Empty if this one can.
    pub async fn other_readers_of(&self, partition: Partition) -> Result<Vec<NodeConfig>, Failure> {
        self.with_replica(|Running { identity, members, node, log, .. }| {
            let shard = identity.layout.sequencer_of(identity.layout.lane_of(partition));
            if log.sink.is_some() || shard == node.shard {
                return Vec::new();
            }
            let mut holders =
                Vec::from_iter(members.iter().filter(|it| it.shard == shard.0).cloned());
            // Replicas of equal number share a zone.
            holders.rotate_left(node.replica.into());
            holders
        })
        .await
    }

    /// Reads some records of an output's partition.
    pub async fn read_output(self: &Arc<Self>, wanted: PageWanted) -> Result<OutputPage, Failure> {
        let from_sink = |running: &Running| running.log.sink.as_ref().map(|sink| sink.read(wanted));
        let page = match self.with_replica(from_sink).await? {
            Some(read) => read.await.map_err(|error| format!("Kafka cannot be read: {error:#}")),
            None => read_own(Records::new(self.clone()), wanted).await.ok_or_else(|| {
                "the records cannot be read now; `status` says if the checkpoint store is down"
                    .into()
            }),
        };
        page.map_err(Failure::Unavailable)
    }
}

async fn read_own(records: Records, wanted: PageWanted) -> Option<OutputPage> {
    let id = PartitionId::of_output(wanted.partition)?;
    let start = records.extent(id)?.start;
    let from = wanted.offset.unwrap_or(start);
    if from < start {
        return Some(OutputPage::Gone { start });
    }
    let arrival = async {
        while let Some(extent) = records.extent(id).filter(|it| it.end <= from) {
            records.grown(vec![(id, extent.end)]).await;
        }
    };
    drop(timeout(wanted.wait, arrival).await);
    let pieces = records.results(wanted.partition, from, wanted.bytes).await.ok()?;
    Some(OutputPage::Records { offsets: from..pieces.last().map_or(from, |it| it.end()), pieces })
}
