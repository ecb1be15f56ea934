//! Demoting a broker, and giving it back exactly the partitions that it led.
//!
//! A demotion rotates a partition's replicas, so that the first comes last. Rotating them back restores
//! their order. A partition's records are a stack: the last broker to be demoted is promoted first.

use std::collections::BTreeMap;

use ledgerline_kafka::{BrokerId, LeaderChanges, Partition, TopicPartition};

use super::entries::{Entry, Fact, stamp};
use super::link::Change;
use super::view::View;

/// The next change that keeps this broker from leading, if one can be made now.
pub fn demote(view: &View, broker: BrokerId) -> Option<Change> {
    let (mut records, mut changes) = (Vec::new(), LeaderChanges::new());
    for (name, partition) in view.held_by(broker) {
        let mut order = partition.replicas.clone();
        let is_first = order[0] == broker;
        order.rotate_left(is_first.into());
        let can_lead = order[0] != broker && partition.in_sync.contains(&order[0]);
        if !can_lead || !is_first && partition.leader != Some(broker) {
            continue;
        }
        let led =
            Entry::new(&name.topic, broker, Fact::Led(name.index, stamp(partition.leader_epoch)));
        records.extend(Some(led).filter(|it| is_first && !view.entries.contains(it)));
        changes.insert(name.clone(), (partition.leader_epoch, order));
    }
    if !records.is_empty() || !view.demoted().contains(&broker) {
        let epochs = view.held_by(broker).fold(0, |sum, (_, it)| it.leader_epoch.wrapping_add(sum));
        records.push(Entry::new(view.first_topic(), broker, Fact::Demoted(stamp(epochs))));
        return Some(Change::Add(records));
    }
    (!changes.is_empty()).then_some(Change::Lead(changes))
}

/// The next change that undoes the demotion of a broker that is in sync, if one can be made now.
pub fn promote(view: &View, broker: BrokerId) -> Option<Change> {
    let (mut last_records, mut has_led) = (BTreeMap::new(), false);
    for entry in &view.entries {
        if let Fact::Led(index, stamp) = entry.fact {
            last_records.insert(TopicPartition::new(&*entry.topic, index), (entry, stamp));
            has_led |= entry.broker == broker;
        }
    }
    let (mut changes, mut spent) = (LeaderChanges::new(), Vec::new());
    for (name, (record, stamp)) in last_records.into_iter().filter(|it| it.1.0.broker == broker) {
        match view.partitions.get(&name).and_then(|it| way_back(it, broker, stamp)) {
            Some(change) => drop(changes.insert(name, change)),
            None => spent.push(record.clone()),
        }
    }
    if !changes.is_empty() {
        return Some(Change::Lead(changes));
    }
    spent.extend(view.entries.iter().filter(|it| !has_led && it.is_demotion_of(broker)).cloned());
    (!spent.is_empty()).then_some(Change::Remove(spent))
}

/// The next order of a partition that the broker led, unless it leads again or an operator has chosen
/// another order.
fn way_back(
    partition: &Partition,
    broker: BrokerId,
    recorded: i32,
) -> Option<(i32, Vec<BrokerId>)> {
    let mut order = partition.replicas.clone();
    let is_due = if order[0] == broker && partition.leader == Some(broker) {
        // Somebody may be about to make a demotion that was only recorded. An election voids that plan,
        // so we make the demotion ourselves, and then undo it.
        order.rotate_left(1);
        let can_lead = order[0] != broker && partition.in_sync.contains(&order[0]);
        can_lead && recorded == stamp(partition.leader_epoch)
    } else {
        let is_last = order.last() == Some(&broker);
        order.rotate_right(is_last.into());
        order[0] == broker
    };
    is_due.then_some((partition.leader_epoch, order))
}
