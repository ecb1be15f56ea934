//! The ledger, as Kafka's protocol sees it from this node.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use ledgerline_kafka_server::{Cluster, Ledger, ProducedBatch, Reply, Unavailable};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{
    Extent, GroupAnswer, GroupEpochs, GroupRecord, GroupRequest, GroupSummary, GroupVerdict,
    GroupWrite, Histories, PartitionId, ProducerId, TopicBatch, Verdict,
};
use parking_lot::RwLock;

use crate::gateway::Gateway;
use crate::topics::Records;

pub(super) struct NodeLedger {
    pub records: Records,
    gateway: Arc<Gateway>,
    cluster: RwLock<Arc<Cluster>>,
}

impl NodeLedger {
    pub fn new(gateway: Arc<Gateway>) -> NodeLedger {
        NodeLedger { records: Records::new(gateway.clone()), gateway, cluster: RwLock::default() }
    }

    pub fn show(&self, cluster: Cluster) {
        *self.cluster.write() = Arc::new(cluster);
    }

    fn ask<T: 'static>(
        &self,
        request: GroupRequest,
        take: fn(GroupAnswer) -> Option<T>,
    ) -> Reply<(Epoch, T)> {
        let gateway = self.gateway.clone();
        async move {
            let (epoch, answer) = gateway.ask_groups(request).await.ok_or(Unavailable)?;
            Ok((epoch, take(answer).ok_or(Unavailable)?))
        }
        .boxed()
    }
}

impl Ledger for NodeLedger {
    fn cluster(&self) -> Arc<Cluster> {
        self.cluster.read().clone()
    }

    fn is_schema_denied(&self, id: u32) -> bool {
        self.gateway.schemas.is_denied(id)
    }

    fn epoch(&self) -> Epoch {
        self.records.epoch()
    }

    fn new_producer(&self) -> Reply<ProducerId> {
        self.records.new_producer()
    }

    fn produce(&self, batches: Vec<ProducedBatch>) -> Vec<Reply<Verdict>> {
        self.records.produce(batches)
    }

    fn stall(&self) -> Option<BoxFuture<'static, ()>> {
        self.gateway.producers.stall().map(FutureExt::boxed)
    }

    fn extent(&self, partition: PartitionId) -> Option<Extent> {
        self.records.extent(partition)
    }

    fn grown(&self, ends: Vec<(PartitionId, u64)>) -> BoxFuture<'static, ()> {
        self.records.grown(ends)
    }

    fn read(
        &self,
        partition: PartitionId,
        offset: u64,
        most_bytes: usize,
    ) -> Reply<Vec<TopicBatch>> {
        self.records.read(partition, offset, most_bytes)
    }

    fn first_since(&self, partition: PartitionId, timestamp_ms: i64) -> Reply<Option<TopicBatch>> {
        self.records.first_since(partition, timestamp_ms)
    }

    fn end(&self, partition: PartitionId) -> Reply<u64> {
        self.records.end(partition)
    }

    fn histories(&self) -> Histories {
        self.records.histories()
    }

    fn end_of_history(&self, partition: PartitionId, history: u32) -> Reply<u64> {
        self.records.end_of_history(partition, history)
    }

    fn read_group(&self, group: &str) -> Reply<(GroupEpochs, GroupRecord)> {
        let read = self.ask(GroupRequest::Read(group.into()), |answer| match answer {
            GroupAnswer::Read(record, epochs) => Some((epochs, Arc::unwrap_or_clone(record))),
            _ => None,
        });
        read.map_ok(|(_, group)| group).boxed()
    }

    fn write_group(
        &self,
        group: &str,
        after: Epoch,
        write: GroupWrite,
    ) -> Reply<(Epoch, GroupVerdict)> {
        let id = rand::random();
        self.ask(GroupRequest::Write { group: group.into(), id, after, write }, |answer| {
            match answer {
                GroupAnswer::Write(verdict) => Some(verdict),
                _ => None,
            }
        })
    }

    fn occupied_groups(&self) -> Vec<Arc<str>> {
        self.gateway.topics.occupied_groups()
    }

    fn groups(&self) -> Reply<Vec<GroupSummary>> {
        let listed = self.ask(GroupRequest::List, |answer| match answer {
            GroupAnswer::List(groups) => Some(groups),
            _ => None,
        });
        listed.map_ok(|(_, groups)| groups).boxed()
    }
}
