//! Demoting a broker, and giving it back exactly the partitions that it led.
//!
//! A demotion rotates a partition's replicas, so that the first comes last. Rotating them back restores
//! their order, and the last broker to be demoted is the first that can be promoted.

use ledgerline_kafka::{BrokerId, LeaderChanges, TopicPartition};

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
    let led = |entry: &Entry| match entry.fact {
        Fact::Led(index, _) => Some((entry.broker, TopicPartition::new(&*entry.topic, index))),
        _ => None,
    };
    let all: Vec<_> = view.entries.iter().filter_map(led).collect();
    let (mut changes, mut must_wait) = (LeaderChanges::new(), false);
    for (_, name) in all.iter().filter(|(it, _)| *it == broker) {
        let Some(partition) = view.partitions.get(name) else { continue };
        let (mut order, last) = (partition.replicas.clone(), *partition.replicas.last()?);
        order.rotate_right((last == broker).into());
        if order[0] != broker {
            // Unless a later demotion explains this order, an operator has chosen it.
            must_wait |= order.contains(&broker) && all.contains(&(last, name.clone()));
        } else if order != partition.replicas || partition.leader != Some(broker) {
            changes.insert(name.clone(), (partition.leader_epoch, order));
        }
    }
    if !changes.is_empty() {
        return Some(Change::Lead(changes));
    }
    let records: Vec<_> =
        view.entries.iter().filter(|it| it.is_demotion_of(broker)).cloned().collect();
    (!must_wait && !records.is_empty()).then_some(Change::Remove(records))
}
