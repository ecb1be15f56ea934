//! Takes the lead of the ledger's partitions away from a broker that is slow but alive.
//!
//! Kafka drops a follower that lags, but it never replaces a leader that still sends heartbeats. So
//! one slow disk would delay a third of its group's partitions for as long as it stays slow. We make
//! no judgement of our own: a broker counts as slow when Kafka has dropped it as a follower.
//!
//! Every node does the same from its own view of the metadata, which is freshest on the nodes whose
//! requests are slow. Doing it twice is harmless, and no record depends on who leads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Client, Metadata, Partition, ReplicaOrders, TopicPartition};
use tokio::time::{Instant, sleep, timeout};

use super::Topics;

/// A broker gets its partitions back once it has been in sync for this long.
const PROBATION: Duration = Duration::from_secs(30);
/// The broker that passes our request on may fall silent too.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a change is given to reach every broker's metadata.
const SETTLING: Duration = Duration::from_millis(500);
const REFUSAL_PAUSE: Duration = Duration::from_secs(60);

type Partitions<'a> = Vec<(TopicPartition, &'a Partition)>;

/// What this node has taken from a broker.
struct Demotion {
    partitions: BTreeSet<TopicPartition>,
    last_out_of_sync: Instant,
}

/// Runs for ever. Whatever fails is tried again.
pub async fn demote_slow_brokers(client: Client, topics: Arc<Topics>) -> anyhow::Result<()> {
    let mut demoted: BTreeMap<BrokerId, Demotion> = BTreeMap::new();
    let mut updates = client.watch_metadata();
    loop {
        updates.changed().await?;
        let metadata = updates.borrow_and_update().clone();
        let sources = topics.names.streams().map(|stream| topics.names.source(stream));
        let mut slow = lagging(&partitions_of(&metadata, sources));
        slow.retain(|broker| metadata.is_alive(*broker));
        if slow.is_empty() && demoted.is_empty() {
            continue;
        }
        let partitions = partitions_of(&metadata, topics.names.all().map(|(name, _)| name));
        let mut orders = take_from(&slow, &partitions, &mut demoted);
        let recovered = give_back(&partitions, &mut demoted, &mut orders);
        // A slow broker would be slow to pass the request on.
        let mut helpers = metadata.brokers().filter(|(broker, _)| !slow.contains(broker));
        let Some((helper, _)) = helpers.next().filter(|_| !orders.is_empty()) else {
            demoted.retain(|broker, _| !recovered.contains(broker));
            continue;
        };
        let count = orders.len();
        let change = async { client.connect(helper)?.prefer_leaders(orders).await };
        match timeout(REQUEST_TIMEOUT, change).await {
            Ok(Ok(())) => {
                tracing::warn!(?slow, ?recovered, "changed the leaders of {count} partitions");
                demoted.retain(|broker, _| !recovered.contains(broker));
            }
            Ok(Err(error)) if !error.is_retriable() => {
                tracing::warn!(
                    "brokers {slow:?} are slow and delay the partitions that they lead. Let the \
                     nodes' user `Alter` the cluster, or choose other leaders by hand: {error}"
                );
                sleep(REFUSAL_PAUSE).await;
            }
            failure => tracing::debug!(?failure, "cannot change leaders for now"),
        }
        sleep(SETTLING).await;
    }
}

fn partitions_of<'a, 'b>(
    metadata: &'a Metadata,
    topics: impl Iterator<Item = &'b str>,
) -> Partitions<'a> {
    let mut all = Vec::new();
    for name in topics {
        let partitions = metadata.topic(name).into_iter().flat_map(|topic| &topic.partitions);
        let name: Arc<str> = name.into();
        all.extend((0..).map(|index| TopicPartition::new(name.clone(), index)).zip(partitions));
    }
    all
}

/// The brokers that more than one leader has dropped as a follower. If only one has, that leader
/// may be the one at fault.
fn lagging(partitions: &Partitions) -> BTreeSet<BrokerId> {
    let mut dropped_by: BTreeMap<BrokerId, BTreeSet<BrokerId>> = BTreeMap::new();
    for (_, partition) in partitions {
        for broker in partition.replicas.iter().filter(|it| !partition.in_sync.contains(it)) {
            dropped_by.entry(*broker).or_default().extend(partition.leader);
        }
    }
    dropped_by.into_iter().filter(|(_, leaders)| leaders.len() > 1).map(|(it, _)| it).collect()
}

/// New orders for the partitions that a slow broker leads, and that another can lead.
fn take_from(
    slow: &BTreeSet<BrokerId>,
    partitions: &Partitions,
    demoted: &mut BTreeMap<BrokerId, Demotion>,
) -> ReplicaOrders {
    let mut orders = ReplicaOrders::new();
    for (name, partition) in partitions {
        let is_unfit = |it: &BrokerId| slow.contains(it) || !partition.in_sync.contains(it);
        let Some(leader) = partition.leader.filter(|it| slow.contains(it)) else { continue };
        if partition.replicas.iter().all(is_unfit) {
            continue;
        }
        let mut order = partition.replicas.clone();
        order.sort_by_key(is_unfit);
        orders.insert(name.clone(), order);
        let fresh = || Demotion { partitions: BTreeSet::new(), last_out_of_sync: Instant::now() };
        demoted.entry(leader).or_insert_with(fresh).partitions.insert(name.clone());
    }
    orders
}

/// Adds the orders that restore the brokers whose probation is over, and returns those brokers.
fn give_back(
    partitions: &Partitions,
    demoted: &mut BTreeMap<BrokerId, Demotion>,
    orders: &mut ReplicaOrders,
) -> BTreeSet<BrokerId> {
    let mut recovered = BTreeSet::new();
    for (broker, demotion) in demoted {
        let held = || partitions.iter().filter(|(_, it)| it.replicas.contains(broker));
        if held().any(|(_, partition)| !partition.in_sync.contains(broker)) {
            demotion.last_out_of_sync = Instant::now();
        } else if demotion.last_out_of_sync.elapsed() >= PROBATION {
            recovered.insert(*broker);
            for (name, partition) in held().filter(|(name, _)| demotion.partitions.contains(name)) {
                let mut order = partition.replicas.clone();
                order.sort_by_key(|replica| replica != broker);
                if order != partition.replicas {
                    orders.entry(name.clone()).or_insert(order);
                }
            }
        }
    }
    recovered
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three partitions, which brokers 0, 1 and 2 lead, with these replicas in sync.
    fn changes(in_sync: [&[BrokerId]; 3]) -> Vec<Vec<BrokerId>> {
        let partition = |leader: BrokerId| Partition {
            leader: Some(leader),
            leader_epoch: 0,
            replicas: (leader..leader + 3).map(|it| it % 3).collect(),
            in_sync: in_sync[leader as usize].to_vec(),
        };
        let all = [0, 1, 2].map(partition);
        let partitions = (0..).map(|index| TopicPartition::new("a", index)).zip(&all).collect();
        take_from(&lagging(&partitions), &partitions, &mut BTreeMap::new()).into_values().collect()
    }

    #[test]
    fn a_broker_loses_the_lead_only_if_both_of_the_others_have_dropped_it() {
        assert_eq!(changes([&[0, 1, 2], &[1, 2], &[1, 2]]), [[1, 2, 0]]);
        assert_eq!(changes([&[0, 2], &[1, 2], &[1, 2]]), [[2, 0, 1]]);
        assert!(changes([&[0, 1, 2], &[0, 1, 2], &[1, 2]]).is_empty());
        assert!(changes([&[0], &[0, 1, 2], &[0, 1, 2]]).is_empty());
        assert!(changes([&[0], &[1, 2], &[1, 2]]).is_empty());
    }
}
