//! Puts a sidelined broker last in line for the partitions in which it is second.
//!
//! It stays in sync for idle partitions, so Kafka would elect it there if their leader failed. It
//! would then fsync for each on its slow disk, while its triple waits.
//!
//! No election comes with this step, so no leader epoch voids one that is late. Instead it is worked
//! out anew as it is made, and only for records that bear the stamp of the present leader epochs,
//! which a late removal spares. A record gives the whole old order, so it also undoes any nudge.

use ledgerline_kafka::{BrokerId, LeaderChanges, Partition, TopicPartition};

use super::entries::{Entry, Fact, MOST_SECONDS};
use super::link::Change;
use super::view::View;
use super::watermarks::is_odd;

/// The next change that takes a claimed broker to the end of the line.
pub fn step_back(view: &View, broker: BrokerId) -> Option<Change> {
    let records = due(view, broker).map(|(_, _, record)| record);
    let (known, missing): (Vec<_>, Vec<_>) = records.partition(|it| view.entries.contains(it));
    match missing.is_empty() {
        true => (!known.is_empty())
            .then(|| Change::StepBack(broker, view.topics().map(String::from).collect())),
        false => Some(Change::Add(missing)),
    }
}

/// What [`Change::StepBack`] does, in a view that was taken just now.
pub fn orders(view: &View, broker: BrokerId) -> LeaderChanges {
    let is_claimed = view.claims().contains_key(&broker);
    let recorded = due(view, broker).filter(|it| is_claimed && view.entries.contains(&it.2));
    let last = |it: &Partition| (it.leader_epoch, vec![it.replicas[0], it.replicas[2], broker]);
    recorded.map(|(name, partition, _)| (name.clone(), last(partition))).collect()
}

/// The order from before the step, unless the partition has it, or has been moved to other brokers.
pub fn way_back(partition: &Partition, broker: BrokerId, was_odd: bool) -> Option<Vec<BrokerId>> {
    let others = Vec::from_iter(partition.replicas.iter().copied().filter(|it| *it != broker));
    let ([a, b], 3) = (&others[..], partition.replicas.len()) else { return None };
    let mut order = vec![*a, broker, *b];
    if is_odd(&order, broker) != was_odd {
        order.reverse();
    }
    Some(order).filter(|it| *it != partition.replicas)
}

/// The partitions in which the broker is second, and whose order nothing else is about to restore.
fn due(
    view: &View,
    broker: BrokerId,
) -> impl Iterator<Item = (&TopicPartition, &Partition, Entry)> {
    let (stamp, demoted) = (view.stamp_of(broker), view.demoted());
    view.held_by(broker).filter_map(move |(name, partition)| {
        let [first, second, last] = partition.replicas[..] else { return None };
        let is_moved = |it: &Entry| {
            matches!(it.fact, Fact::Led(index, _) | Fact::Nudged(index, _) if index == name.index)
                && it.topic == *name.topic
        };
        let is_due = second == broker
            && name.index < MOST_SECONDS
            && !demoted.contains(&first)
            && !demoted.contains(&last)
            && !view.entries.iter().any(is_moved);
        let fact = Fact::Second(name.index, is_odd(&partition.replicas, broker), stamp);
        is_due.then(|| (name, partition, Entry::new(&name.topic, broker, fact)))
    })
}
