//! Relaying, so that on many shards no node sends or gets a message for each of them.
//!
//! A planner has data for every shard, and an executor swaps rows with most. So shards are laid out
//! in a square, and in each epoch one shard of every row relays for that row. Data for many shards
//! is *spread* through their rows' relays, and loans are *collected* by the lender's own. No node
//! then handles more than a few times the square root of the shard count, for one hop more.
//!
//! Relays are only a way to deliver. Senders still keep their data, and what a relay drops is asked
//! for from them, like any other loss.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{Bundle, Data, Epoch, Hop, Layout, Name, NodeId, ShardId, Stop};

/// A relay remembers this many epochs. Whoever is further behind asks for its data anyway.
pub(super) const RELAYED_EPOCHS: u64 = 64;

#[derive(Clone, Copy)]
pub(super) struct Grid {
    shards: u16,
    pub width: u16,
}

impl Grid {
    pub fn new(shards: u16) -> Grid {
        Grid { shards, width: (shards - 1).isqrt() + 1 }
    }

    fn row_of(self, shard: ShardId) -> Range<u16> {
        let first = shard.0 - shard.0 % self.width;
        first..self.shards.min(first + self.width)
    }

    /// The shard that relays for `shard`'s row.
    pub fn relay_for(self, shard: ShardId, epoch: Epoch) -> ShardId {
        let row = self.row_of(shard);
        // Rows take their turns out of step with the planner, which would otherwise always relay too.
        ShardId(row.start + ((epoch.0 + u64::from(self.width / 2)) % row.len() as u64) as u16)
    }

    /// Whether two shards share a row or a column. Any two are neighbours of a third.
    pub fn are_neighbours(self, one: ShardId, other: ShardId) -> bool {
        one.0 / self.width == other.0 / self.width || one.0 % self.width == other.0 % self.width
    }
}

/// This replica's work as a relay.
pub(super) struct Relay {
    pub grid: Grid,
    epochs: BTreeMap<Epoch, Relayed>,
}

#[derive(Default)]
struct Relayed {
    /// Only the first copy of any data is passed on, so later ones are compared here.
    seen: BTreeMap<Name, (u64, NodeId)>,
    /// The shards of this row that have lent, and their loans.
    lenders: BTreeSet<ShardId>,
    loans: Vec<Data>,
}

impl Relay {
    pub fn new(grid: Grid) -> Relay {
        Relay { grid, epochs: BTreeMap::new() }
    }

    /// Takes a bundle to spread or collect, and returns what is now to be delivered, by receiver.
    pub fn pass_on(
        &mut self,
        from: NodeId,
        bundle: Bundle,
        layout: &Layout,
    ) -> Result<BTreeMap<ShardId, Vec<Data>>, Stop> {
        let relayed = self.epochs.entry(bundle.epoch).or_default();
        let mut fresh = Vec::new();
        for data in bundle.data {
            if data.name.receiver(layout).0 >= layout.shards {
                return Err(Stop::Corrupt(format!(
                    "{from} sent {}, which is for no shard",
                    data.name
                )));
            }
            match relayed.seen.insert(data.name, (data.digest, from)) {
                None => fresh.push(data),
                Some((digest, _)) if digest == data.digest => {}
                Some((_, witness)) => return Err(super::differ(witness, from, data.name)),
            }
        }
        if bundle.hop == Hop::Collect {
            relayed.loans.append(&mut fresh);
            relayed.lenders.insert(from.shard);
            if relayed.lenders.len() == self.grid.row_of(from.shard).len() {
                fresh = std::mem::take(&mut relayed.loans);
            }
        }
        while self.epochs.len() as u64 > RELAYED_EPOCHS {
            self.epochs.pop_first();
        }
        Ok(by_shard(fresh, |data| data.name.receiver(layout)))
    }
}

pub(super) fn by_shard(
    all: Vec<Data>,
    shard_of: impl Fn(&Data) -> ShardId,
) -> BTreeMap<ShardId, Vec<Data>> {
    let mut sorted: BTreeMap<_, Vec<_>> = BTreeMap::new();
    all.into_iter().for_each(|data| sorted.entry(shard_of(&data)).or_default().push(data));
    sorted
}
