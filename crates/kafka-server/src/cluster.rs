//! A ledger's nodes and topics, and the brokers and leaders that clients take them for.
//!
//! A leader is only advice here: any node takes any batch, and every replica serves the same bytes.
//! So nodes need not agree on leaders, and a change of leader leaves the leader epoch as it is.

use std::time::Duration;

use kafka_protocol::messages::BrokerId;
use ledgerline_protocol::topics::{EarlierProducers, PartitionId};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Marks;

/// A node's broker ids begin at its number times this.
pub(crate) const ID_STRIDE: u8 = 10;

/// One node's view of the ledger.
#[derive(Clone, Debug, Default)]
pub struct Cluster {
    /// The ledger's identity.
    pub ledger: u64,
    /// What tells it from others, for the proxy.
    pub marks: Marks,
    /// The producers of the ledgers before it.
    pub earlier_producers: EarlierProducers,
    /// This node's [number](Node::number).
    pub own: u16,
    /// The nodes that serve topics.
    pub nodes: Vec<Node>,
    /// Further nodes to list as brokers, though they lead nothing. Clients forget every broker that is
    /// not listed, and these may soon be the only ones.
    pub fallbacks: Vec<Node>,
    /// The numbers of the other nodes that run, though they are not up. They may still owe answers.
    pub lingering: Vec<u16>,
    /// The numbers of the nodes that are not up, and may yet run a batch that they have not answered. They
    /// may be silent.
    pub unsettled: Vec<u16>,
    /// Whether another node takes some node for down, which may be this one.
    pub may_be_missed: bool,
    /// Every topic.
    pub topics: Vec<Topic>,
    /// The name of the ledger's history. Clients see it as every partition's leader epoch.
    pub history: u32,
    /// How long records are kept.
    pub retention: Duration,
}

/// A node that serves topics.
#[derive(Clone, Debug)]
pub struct Node {
    /// It stays the same for as long as the node's address does.
    pub number: u16,
    /// Where clients reach it.
    pub host: String,
    /// Its port there.
    pub port: u16,
    /// Its zone, which clients see as its rack.
    pub zone: Option<String>,
    /// False as soon as it may be dead. Metadata then leaves it out.
    pub is_up: bool,
}

/// A topic that the ledger serves.
#[derive(Clone, Debug)]
pub struct Topic {
    /// Its number in a [`PartitionId`].
    pub number: u32,
    /// Its name.
    pub name: String,
    /// The stream that it belongs to, by which tokens are limited.
    pub stream: String,
    /// Whether clients may produce to it.
    pub is_source: bool,
    /// Whether a batch without a sequence is refused, since a second copy of it would do harm.
    pub needs_sequence: bool,
    /// Whether the records that are produced to it may name their schemas.
    pub uses_registry: bool,
    /// For each partition, the numbers of the nodes that hold it. The first that is up leads.
    pub replicas: Vec<Vec<u16>>,
}

impl Cluster {
    pub(crate) fn name(&self) -> String {
        format!("ledgerline-{:016x}", self.ledger)
    }

    pub(crate) fn leader_epoch(&self) -> i32 {
        self.history.cast_signed()
    }

    pub(crate) fn topic(&self, name: &str) -> Option<&Topic> {
        self.topics.iter().find(|topic| topic.name == name)
    }

    pub(crate) fn topic_id(&self, topic: &Topic) -> Uuid {
        // Kafka reserves the ids 0 and 1.
        Uuid::from_u64_pair(self.ledger, u64::from(topic.number) + 2)
    }

    pub(crate) fn node(&self, number: u16) -> Option<&Node> {
        self.nodes.iter().find(|node| node.number == number)
    }

    /// Every node that is up and every fallback, under each of its `ids`.
    pub(crate) fn brokers(&self, ids: u8) -> impl Iterator<Item = (BrokerId, &Node)> {
        let nodes = self.nodes.iter().filter(|node| node.is_up).chain(&self.fallbacks);
        nodes.flat_map(move |node| node.brokers(ids))
    }

    /// A partition's replicas, up or not, in their order of preference.
    pub(crate) fn replicas(&self, topic: &Topic, index: usize, ids: u8) -> Vec<(BrokerId, &Node)> {
        // A node's partitions take turns at its ids, and keep theirs when another node leads them.
        let replicas = &topic.replicas[index];
        let turn = topic.replicas[..index].iter().filter(|it| it.first() == replicas.first());
        let alias = (turn.count() + topic.number as usize) % usize::from(ids);
        let nodes = replicas.iter().filter_map(|&number| self.node(number));
        nodes.map(|node| (node.broker_id(alias as u8), node)).collect()
    }

    pub(crate) fn is_coordinator(&self, group: &str) -> bool {
        self.coordinator(group).is_some_and(|node| node.number == self.own)
    }

    /// By rendezvous hashing, so that a node's coming or going moves no other node's groups.
    pub(crate) fn coordinator(&self, group: &str) -> Option<&Node> {
        let nodes = self.nodes.iter().filter(|node| node.is_up);
        nodes.max_by_key(|node| xxh3_64_with_seed(group.as_bytes(), node.number.into()))
    }
}

impl Node {
    pub(crate) fn brokers(&self, ids: u8) -> impl Iterator<Item = (BrokerId, &Node)> {
        (0..ids).map(move |alias| (self.broker_id(alias), self))
    }

    pub(crate) fn broker_id(&self, alias: u8) -> BrokerId {
        BrokerId(i32::from(self.number) * i32::from(ID_STRIDE) + i32::from(alias))
    }
}

impl Topic {
    pub(crate) fn partition(&self, index: i32) -> Option<PartitionId> {
        let index = u32::try_from(index).ok().filter(|&it| (it as usize) < self.replicas.len())?;
        Some(PartitionId { topic: self.number, index })
    }
}
