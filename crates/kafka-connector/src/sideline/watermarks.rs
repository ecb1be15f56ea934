//! Frees a high watermark that waits for a sidelined broker.
//!
//! A leader also waits for a replica that is out of sync, if that was up to date a moment ago and so is
//! about to rejoin. When the moment has passed, the leader looks again only at its next append. But a
//! producer that is waiting for its acknowledgement sends nothing more until it times out, which
//! takes 30 s by default. So if a sideline catches its broker just then, we make the leader look.
//!
//! That *nudge* swaps two replicas and swaps them back. Its second half can be lost, or be undone by a
//! node that saw the first. So the order is recorded beforehand, and is put right after the sideline.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Ends, LeaderChanges, TopicPartition, swap_others};
use tokio::time::Instant;

use super::entries::{Entry, Fact};
use super::link::{Change, Link};
use super::view::View;

const STUCK_AFTER: Duration = Duration::from_millis(200);

/// The partitions that had records above their high watermarks at the last look, and since when.
#[derive(Default)]
pub struct Watermarks(BTreeMap<TopicPartition, (Ends, Instant)>);

impl Watermarks {
    /// A nudge for those partitions that the broker is out of, and whose watermarks stand still.
    pub async fn nudge(&mut self, link: &mut Link, view: &View, broker: BrokerId) -> Vec<Change> {
        let led = &view.missed_by(broker);
        let answers = link.ask_each(led.keys().copied(), |leader| async move {
            let epoch = |name: &TopicPartition| (name.clone(), view.partitions[name].leader_epoch);
            leader.ends(&Vec::from_iter(led[&leader.broker()].iter().map(epoch))).await
        });
        let (answers, before) = (answers.await, std::mem::take(&mut self.0));
        let mut stuck = LeaderChanges::new();
        for (leader, answer) in answers {
            for (name, ends) in led[&leader].iter().zip(answer.unwrap_or_default()) {
                let Some(ends) = ends.ok().filter(|it| it.high_watermark < it.log_end) else {
                    continue;
                };
                let same = before.get(name).filter(|(before, _)| *before == ends);
                let (since, partition) =
                    (same.map_or(Instant::now(), |it| it.1), &view.partitions[name]);
                if since.elapsed() < STUCK_AFTER {
                    self.0.insert(name.clone(), (ends, since));
                } else {
                    stuck
                        .insert(name.clone(), (partition.leader_epoch, partition.replicas.clone()));
                }
            }
        }
        let unrecorded = (stuck.iter())
            .filter(|(name, _)| was_odd(view, name, broker).is_none() && !has_second(view, name));
        let records = Vec::from_iter(unrecorded.map(|(name, (_, order))| {
            Entry::new(&name.topic, broker, Fact::Nudged(name.index, is_odd(order, broker)))
        }));
        let record = (!records.is_empty()).then_some(Change::Add(records));
        let nudge = (!stuck.is_empty()).then_some(Change::Nudge(broker, stuck));
        record.into_iter().chain(nudge).collect()
    }
}

/// If nudges have left replicas swapped, the changes that can be made now to swap them back.
pub fn unswap(view: &View, broker: BrokerId) -> Option<Vec<Change>> {
    let is_swapped = |name, order| was_odd(view, name, broker) == Some(!is_odd(order, broker));
    let mut swapped =
        view.held_by(broker).filter(|(name, it)| is_swapped(name, &it.replicas)).peekable();
    swapped.peek()?;
    let mut changes = LeaderChanges::new();
    for (name, partition) in swapped {
        let order = swap_others(&partition.replicas, broker);
        if partition.in_sync.contains(&order[0]) {
            changes.insert(name.clone(), (partition.leader_epoch, order));
        }
    }
    Some(Vec::from_iter((!changes.is_empty()).then_some(Change::Lead(changes))))
}

/// Whether a record gives the partition's whole order.
fn has_second(view: &View, name: &TopicPartition) -> bool {
    let mut own = view.entries.iter().filter(|it| it.topic == *name.topic);
    own.any(|it| matches!(it.fact, Fact::Second(index, ..) if index == name.index))
}

fn was_odd(view: &View, name: &TopicPartition, broker: BrokerId) -> Option<bool> {
    let mut own = view.entries.iter().filter(|it| it.broker == broker && it.topic == *name.topic);
    own.find_map(|entry| match entry.fact {
        Fact::Nudged(index, is_odd) if index == name.index => Some(is_odd),
        _ => None,
    })
}

/// Whether the other replicas, read round from this broker on, are an odd permutation of their sorted
/// order. A swap changes that, and a demotion's rotation does not.
pub fn is_odd(order: &[BrokerId], broker: BrokerId) -> bool {
    let round = order.iter().chain(order).skip_while(|it| **it != broker).skip(1);
    let others = Vec::from_iter(round.take_while(|it| **it != broker));
    let inversions =
        (0..others.len()).map(|at| others[..at].iter().filter(|it| **it > others[at]).count());
    inversions.sum::<usize>() % 2 == 1
}
