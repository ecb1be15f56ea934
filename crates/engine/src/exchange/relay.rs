//! Relaying, so that on many shards no node sends or gets a message for each of them.
//!
//! A planner has a payload for every shard, and an executor swaps rows with most. So shards are
//! laid out in a square, and shards take turns at relaying for their row. Payloads for many shards
//! are *spread* through one relay in each row, and a row's loans are *collected* by one of its own.
//! No node then handles more than a few times the square root of the shard count, for one hop more.
//!
//! Relays are only a way to deliver. Senders still keep their payloads, and what a relay drops is
//! asked for from them, like any other loss.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledgerline_protocol::{Bundle, Epoch, Hop, Layout, Name, NodeId, Payload, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Stop;

/// A relay remembers this many epochs. Whoever is further behind asks for its payloads anyway.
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

    /// The shard that collects the loans of `lender`'s row.
    pub fn collector_for(self, lender: ShardId, epoch: Epoch) -> ShardId {
        self.in_row_of(lender, self.collectors_turn(epoch))
    }

    /// Rows take their turns out of step with the planner, which would otherwise always relay too.
    fn collectors_turn(self, epoch: Epoch) -> u64 {
        epoch.0 + u64::from(self.width / 2)
    }

    /// The shard that spreads `sender`'s payloads over `receiver`'s row. That takes a message for
    /// each of its shards, so an epoch's senders share the work out over all but the collector.
    pub fn spreader_for(self, sender: ShardId, receiver: ShardId, epoch: Epoch) -> ShardId {
        let others = (self.row_of(receiver).len() as u64 - 1).max(1);
        let drawn = xxh3_64_with_seed(&epoch.0.to_le_bytes(), sender.0.into()) % others;
        self.in_row_of(receiver, self.collectors_turn(epoch) + 1 + drawn)
    }

    fn in_row_of(self, shard: ShardId, turn: u64) -> ShardId {
        let row = self.row_of(shard);
        ShardId(row.start + (turn % row.len() as u64) as u16)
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
    /// Only the first copy of any payload is passed on, so later ones are compared here.
    seen: BTreeMap<Name, (u64, NodeId)>,
    /// The shards of this row that have lent, and their loans.
    lenders: BTreeSet<ShardId>,
    loans: Vec<Payload>,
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
    ) -> Result<BTreeMap<ShardId, Vec<Payload>>, Stop> {
        let relayed = self.epochs.entry(bundle.epoch).or_default();
        let mut fresh = Vec::new();
        for payload in bundle.payloads {
            if payload.name.receiver(layout).0 >= layout.shards {
                return Err(Stop::Corrupt(format!(
                    "{from} sent {}, which is for no shard",
                    payload.name
                )));
            }
            match relayed.seen.insert(payload.name, (payload.digest, from)) {
                None => fresh.push(payload),
                Some((digest, _)) if digest == payload.digest => {}
                Some((_, witness)) => return Err(super::differ(witness, from, payload.name)),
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
        Ok(by_shard(fresh, |payload| payload.name.receiver(layout)))
    }
}

pub(super) fn by_shard(
    all: Vec<Payload>,
    shard_of: impl Fn(&Payload) -> ShardId,
) -> BTreeMap<ShardId, Vec<Payload>> {
    let mut sorted: BTreeMap<_, Vec<_>> = BTreeMap::new();
    all.into_iter().for_each(|payload| sorted.entry(shard_of(&payload)).or_default().push(payload));
    sorted
}
