//! How many messages the busiest node handles in an epoch, under traffic that needs every shard.
//!
//! There are a few groups, and each event of a group reads and writes one row on every shard. So
//! every shard has a part in every epoch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Message, NodeId};

use super::World;
use crate::dice::millis;
use crate::model::stored_key;
use crate::script::{Access, Key, Step};
use crate::verdict::Verdict;

/// Each group gets an event this often, so that nearly all epochs have one of each.
const TICK: Duration = millis(3);
const WARMING_UP: Duration = millis(150);
const COUNTING: Duration = millis(450);

/// The messages that each node has sent and been sent, by epoch.
#[derive(Default)]
pub struct Tally {
    epochs: Range<u64>,
    messages: BTreeMap<Epoch, BTreeMap<NodeId, u32>>,
}

impl Tally {
    /// A message that names no epoch counts for the one that its sender is working on.
    pub fn count(&mut self, ends: [NodeId; 2], message: &Message, working_on: Epoch) {
        let epoch = match message {
            Message::Payload(payload) => payload.name.epoch,
            Message::Offer(name, ..) => name.epoch,
            Message::Begun(epoch) | Message::Appending(_, epoch) => *epoch,
            _ => working_on,
        };
        if self.epochs.contains(&epoch.0) {
            let nodes = self.messages.entry(epoch).or_default();
            ends.into_iter().for_each(|node| *nodes.entry(node).or_default() += 1);
        }
    }

    /// For each counted epoch, the messages of the node that had the most. Sorted.
    pub fn busiest(&self) -> Vec<u32> {
        let epochs = self.messages.values();
        let mut most: Vec<_> = epochs.filter_map(|nodes| nodes.values().copied().max()).collect();
        most.sort_unstable();
        most
    }
}

impl World<'_> {
    /// A replica that is lost is one of lane 0's sequencer, and dies once counting has begun.
    pub(super) fn count_fan_out(&mut self, groups: usize) -> Verdict {
        self.reach("starting", World::catching_up_left)?;
        let cells = self.cells_on_every_shard(groups);
        self.touch_every_shard(&cells, WARMING_UP)?;
        self.tally.epochs = self.newest_begun().next().0..u64::MAX;
        let remedy = self.scenario.loses_replicas.then(|| self.switch_off(0));
        self.touch_every_shard(&cells, COUNTING)?;
        self.tally.epochs.end = self.newest_begun().next().0;
        self.touch_every_shard(&cells, WARMING_UP)?;
        self.reach("finishing with the replicas that are left", World::work_left)?;
        self.tally.epochs = 0..0;
        remedy.into_iter().for_each(|remedy| self.apply(remedy));
        Ok(())
    }

    fn newest_begun(&self) -> Epoch {
        let begun = self.processes.iter().flatten().map(|it| it.replica.report().begun);
        begun.max().unwrap_or_default()
    }

    /// For each group, cells that no other group uses.
    fn cells_on_every_shard(&self, groups: usize) -> Vec<Vec<u64>> {
        let mut numbers = 0..;
        let group = |_| {
            let mut cells = BTreeMap::new();
            while cells.len() < self.layout.shards.into()
                && let Some(number) = numbers.next()
            {
                let key = stored_key(&self.application, Key::Cell(number));
                cells.insert(self.layout.owner_of(&key), number);
            }
            cells.into_values().collect()
        };
        (0..groups).map(group).collect()
    }

    fn touch_every_shard(&mut self, groups: &[Vec<u64>], span: Duration) -> Verdict {
        let end = self.now + span;
        while self.now < end {
            for cells in groups {
                let declared = cells.iter().map(|&cell| (Key::Cell(cell), Access::Both));
                let steps =
                    cells.iter().map(|&cell| [Step::Read(Key::Cell(cell)), Step::Set(cell)]);
                self.send_script(declared.collect(), steps.flatten().collect());
            }
            self.pass(TICK)?;
        }
        Ok(())
    }
}
