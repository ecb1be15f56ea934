//! Metadata, DescribeCluster and FindCoordinator. None of them sends a client to a node that may be
//! dead, as one stale answer costs some clients seconds.
//!
//! Java's consumers rebalance when the racks of a partition's replicas change, and a broker that is
//! not listed has no rack. So for them a node that is down has a *stand-in*: a broker in its rack, with
//! another id and the address of the node that answers.

use std::collections::BTreeSet;
use std::net::IpAddr;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    BrokerId, DescribeClusterRequest, DescribeClusterResponse, FindCoordinatorRequest,
    FindCoordinatorResponse, MetadataRequest, MetadataResponse,
};
use kafka_protocol::protocol::StrBytes;

use crate::cluster::ID_STRIDE;
use crate::connection::Asker;
use crate::marks::MARKS_TAG;
use crate::produce::NO_TRANSACTIONS;
use crate::wire::text;
use crate::{Cluster, Node, Topic};

const NOBODY: BrokerId = BrokerId(-1);
const NO_LEADER_EPOCH: i32 = -1;
const GROUP_KEY: i8 = 0;
/// librdkafka refuses an answer that takes over four times its size in memory, as one with many brokers
/// of short names does. So this much is added for each broker, under a tag that every client skips.
const PADDING_BYTES: usize = 12;
const PADDING_TAG: i32 = 10_000;
/// Beyond these, every client gets it, since librdkafka may go by any name.
const MOST_UNPADDED_BROKERS: usize = 4;

/// Java's clients know each node only by its first id.
const STAND_IN_ALIAS: u8 = ID_STRIDE - 1;

/// The clients that get metadata of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Software {
    /// That library, or one of its bindings.
    Librdkafka,
    Java,
    Other,
}

impl Software {
    /// That of a client which introduces itself by this name.
    pub fn named(name: &str) -> Software {
        if name.contains("rdkafka") || name.starts_with("confluent-kafka-") {
            Software::Librdkafka
        } else if name == "apache-kafka-java" {
            Software::Java
        } else {
            Software::Other
        }
    }
}

pub(crate) async fn metadata(asker: Asker, request: MetadataRequest) -> MetadataResponse {
    let cluster = asker.broker.ledger.cluster();
    let ids = ids_per_node(&asker);
    let broker = |id, at: &Node, node: &Node| {
        let broker = MetadataResponseBroker::default().with_node_id(id).with_host(host(&asker, at));
        broker.with_port(at.port.into()).with_rack(node.zone.as_ref().map(text))
    };
    let stand_ins = (cluster.nodes.iter())
        .filter_map(|node| Some(broker(stand_in(&asker, node)?, cluster.node(cluster.own)?, node)));
    // librdkafka hangs up on a broker that is not listed, and sends its unanswered batches again.
    // If those have no sequence, both copies run. Any other client is better off without a silent broker.
    let unsettled = cluster.unsettled.iter().filter(|_| asker.may_lack_idempotence);
    let lingering = BTreeSet::from_iter(cluster.lingering.iter().chain(unsettled));
    let lingering = lingering.into_iter().filter(|_| asker.software == Software::Librdkafka);
    let lingering = lingering.filter_map(|&number| cluster.node(number));
    let brokers = cluster.brokers(ids).chain(lingering.flat_map(|node| node.brokers(ids)));
    let brokers = brokers.map(|(id, node)| broker(id, node, node)).chain(stand_ins);
    let visible = cluster.topics.iter().filter(|topic| asker.grant.covers(topic));
    // In version 0 an empty list means all topics.
    let topics = match request.topics.filter(|asks| asker.version > 0 || !asks.is_empty()) {
        None => visible.map(|topic| describe(&asker, &cluster, topic)).collect(),
        Some(asks) => {
            let mut described = BTreeSet::new();
            let answer = |ask: MetadataRequestTopic| {
                // Java sends an empty name beside an id.
                let found = match &ask.name {
                    Some(name) if ask.topic_id.is_nil() => asker.grant.topic(&cluster, name),
                    _ => asker.grant.topic_by_id(&cluster, ask.topic_id),
                };
                let unknown = MetadataResponseTopic::default().with_topic_id(ask.topic_id);
                match found {
                    Ok(topic) => {
                        described.insert(topic.number).then(|| describe(&asker, &cluster, topic))
                    }
                    Err(error) => Some(
                        unknown
                            .with_error_code(error.code())
                            .with_name(Some(ask.name.unwrap_or_default())),
                    ),
                }
            };
            asks.into_iter().filter_map(answer).collect()
        }
    };
    let brokers = Vec::from_iter(brokers);
    let is_padded = ids > 1 || brokers.len() > MOST_UNPADDED_BROKERS;
    let padding = is_padded.then(|| Bytes::from(vec![0; PADDING_BYTES * brokers.len()]));
    let padding = padding.map(|zeros| (PADDING_TAG, zeros));
    let wants_marks = request.unknown_tagged_fields.contains_key(&MARKS_TAG);
    let marks = wants_marks.then(|| (MARKS_TAG, cluster.marks.encode()));
    MetadataResponse::default()
        .with_unknown_tagged_fields(padding.into_iter().chain(marks).collect())
        .with_cluster_id(Some(text(cluster.name())))
        .with_controller_id(controller(&cluster))
        .with_brokers(brokers)
        .with_topics(topics)
}

/// An embedded ledger that listens on every interface gives each client the address that it used.
fn host(asker: &Asker, node: &Node) -> StrBytes {
    let is_everywhere = node.host.parse().is_ok_and(|host: IpAddr| host.is_unspecified());
    if is_everywhere { text(asker.reached.to_string()) } else { text(&node.host) }
}

/// Whether it is librdkafka 2.10 or later, which is when it began to ask in version 13.
fn is_recent_librdkafka(asker: &Asker) -> bool {
    asker.software == Software::Librdkafka && asker.version >= 13
}

/// Other clients gain nothing from more ids. And an older librdkafka takes all ids at one address for
/// one broker, and then never consumes.
fn ids_per_node(asker: &Asker) -> u8 {
    let gains = is_recent_librdkafka(asker);
    if gains { asker.broker.settings.librdkafka_ids.clamp(1, ID_STRIDE) } else { 1 }
}

/// When a leader leaves the list of brokers, a recent librdkafka forgets its leader epoch, and checks
/// its position with the next leader. If that one leaves too before it answers, the client can deadlock.
/// In the first history there is nothing to check, so it is told of no epoch. Its fetches then name epoch 0,
/// so a later history still fences them.
fn leader_epoch(asker: &Asker, cluster: &Cluster) -> i32 {
    let is_withheld = is_recent_librdkafka(asker) && cluster.history == 0;
    if is_withheld { NO_LEADER_EPOCH } else { cluster.leader_epoch() }
}

fn stand_in(asker: &Asker, node: &Node) -> Option<BrokerId> {
    let is_needed = asker.software == Software::Java && !node.is_up && node.zone.is_some();
    is_needed.then(|| node.broker_id(STAND_IN_ALIAS))
}

/// There is none, but tools send their requests to it.
fn controller(cluster: &Cluster) -> BrokerId {
    cluster.brokers(1).next().map_or(NOBODY, |(id, _)| id)
}

fn describe(asker: &Asker, cluster: &Cluster, topic: &Topic) -> MetadataResponseTopic {
    let partition = |index: usize| {
        let mut replicas = cluster.replicas(topic, index, ids_per_node(asker));
        replicas.iter_mut().for_each(|(id, node)| *id = stand_in(asker, node).unwrap_or(*id));
        let those =
            |is_up| Vec::from_iter(replicas.iter().filter(|it| it.1.is_up == is_up).map(|it| it.0));
        let up = those(true);
        MetadataResponsePartition::default()
            .with_partition_index(index as i32)
            .with_error_code(if up.is_empty() {
                ResponseError::LeaderNotAvailable.code()
            } else {
                0
            })
            .with_leader_id(up.first().copied().unwrap_or(NOBODY))
            .with_leader_epoch(leader_epoch(asker, cluster))
            .with_replica_nodes(replicas.iter().map(|(id, _)| *id).collect())
            .with_isr_nodes(up)
            .with_offline_replicas(those(false))
    };
    MetadataResponseTopic::default()
        .with_name(Some(text(&topic.name).into()))
        .with_topic_id(cluster.topic_id(topic))
        .with_partitions((0..topic.replicas.len()).map(partition).collect())
}

pub(crate) async fn describe_cluster(
    asker: Asker,
    _: DescribeClusterRequest,
) -> DescribeClusterResponse {
    let cluster = asker.broker.ledger.cluster();
    let brokers = cluster.brokers(1).map(|(id, node)| {
        let broker =
            DescribeClusterBroker::default().with_broker_id(id).with_host(host(&asker, node));
        broker.with_port(node.port.into()).with_rack(node.zone.as_ref().map(text))
    });
    DescribeClusterResponse::default()
        .with_cluster_id(text(cluster.name()))
        .with_controller_id(controller(&cluster))
        .with_brokers(brokers.collect())
}

pub(crate) async fn find_coordinator(
    asker: Asker,
    request: FindCoordinatorRequest,
) -> FindCoordinatorResponse {
    let cluster = asker.broker.ledger.cluster();
    let found = match asker.grant.check_group(&request.key) {
        _ if request.key_type != GROUP_KEY => Err(NO_TRANSACTIONS),
        Err(error @ ResponseError::InvalidGroupId) => {
            Err((error, "a group's name has 1 to 255 bytes"))
        }
        Err(error) => Err((error, "this token's groups begin with a stream's name and a dot")),
        Ok(()) => (cluster.coordinator(&request.key))
            .ok_or((ResponseError::CoordinatorNotAvailable, "no node is up")),
    };
    let response = FindCoordinatorResponse::default().with_error_message(None);
    match found {
        Ok(node) => response
            .with_node_id(node.broker_id(0))
            .with_host(host(&asker, node))
            .with_port(node.port.into()),
        Err((error, why)) => response
            .with_error_code(error.code())
            .with_error_message(Some(text(why)))
            .with_node_id(NOBODY)
            .with_port(-1),
    }
}
