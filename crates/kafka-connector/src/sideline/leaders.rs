//! Demoting a broker, and giving it back exactly the partitions that it led.
//!
//! A demotion rotates a partition's replicas, so that the first comes last. Rotating them back restores
//! their order. A partition's records are a stack: the last broker to be demoted is promoted first.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_kafka::{BrokerId, LeaderChanges, Partition, TopicPartition};

use super::entries::{Entry, Fact, stamp};
use super::line;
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
        records.push(Entry::new(view.first_topic(), broker, Fact::Demoted(view.stamp_of(broker))));
        return Some(Change::Add(records));
    }
    (!changes.is_empty()).then_some(Change::Lead(changes))
}

/// The next change that undoes the demotion of a broker that is in sync, if one can be made now.
pub fn promote(view: &View, broker: BrokerId) -> Option<Change> {
    let (mut last_records, mut has_led, mut rotated) = (BTreeMap::new(), false, BTreeSet::new());
    for entry in &view.entries {
        if let Fact::Led(index, _) | Fact::Second(index, ..) = entry.fact {
            let name = TopicPartition::new(&*entry.topic, index);
            rotated.extend(matches!(entry.fact, Fact::Led(..)).then(|| name.clone()));
            last_records.insert(name, entry);
            has_led |= entry.broker == broker;
        }
    }
    let (mut changes, mut orders, mut spent) =
        (LeaderChanges::new(), LeaderChanges::new(), Vec::new());
    for (name, record) in last_records.into_iter().filter(|it| it.1.broker == broker) {
        let partition = view.partitions.get(&name);
        let (kind, change) = match record.fact {
            Fact::Led(_, stamp) => {
                (&mut changes, partition.and_then(|it| way_back(it, broker, stamp)))
            }
            // One that came after a demotion's record was late, and no step has followed it.
            Fact::Second(_, was_odd, _) if !rotated.contains(&name) => {
                let back =
                    |it: &Partition| Some((it.leader_epoch, line::way_back(it, broker, was_odd)?));
                (&mut orders, partition.and_then(back))
            }
            _ => (&mut orders, None),
        };
        match change {
            Some(change) => drop(kind.insert(name, change)),
            None => spent.push(record.clone()),
        }
    }
    if !changes.is_empty() {
        return Some(Change::Lead(changes));
    }
    if !orders.is_empty() {
        return Some(Change::Order(orders));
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
