//! One shard's share of one epoch's transactions, and what happens to each once it has its locks.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::Effects;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::dispatch::Participants;
use crate::codec::{Malformed, Put, Reader};
use crate::generation::CellId;
use crate::scheduler::Shard;
use crate::transaction::{Key, Transaction, put_read_outcome};
use crate::{Data, Epoch, LaneId, Name, ShardId, Step, Stop};

#[derive(Default)]
pub(super) struct Share {
    pub checkpoint: bool,
    /// In the serial order.
    pub members: Vec<Member>,
    pub unfinished: usize,
    pub keys: Vec<MemberKey>,
    /// Every member's other active shards.
    readers: Vec<ShardId>,
    /// Rows from other shards, and outcomes.
    bytes: Vec<u8>,
    /// Sums up the writes to local rows, in whatever order they were made.
    written: u64,
}

/// A transaction in which this shard takes part.
pub(super) struct Member {
    /// Its lane in the high half, and its index in the batch in the low.
    place: u64,
    pub keys: Range<usize>,
    readers: Range<usize>,
    /// The transaction, if this shard runs it.
    transaction: Option<Bytes>,
    /// Where its outcome is, if this shard reports it.
    outcome: Option<Range<usize>>,
    pub missing_locks: u32,
    pub missing_rows: u32,
}

pub(super) struct MemberKey {
    pub row: Row,
    pub writes: bool,
}

pub(super) enum Row {
    Local(CellId),
    Awaited(ShardId),
    Arrived(Option<Range<usize>>),
}

impl Share {
    /// Reads each lane's dispatch, and starts fetching the local rows.
    pub fn read(epoch: Epoch, dispatches: &[Bytes], shard: &mut Shard) -> Result<Share, Malformed> {
        let setup = shard.context.setup.clone();
        let (layout, this) = (&setup.layout, setup.node.shard);
        let mut share = Share::default();
        let (mut owners, mut participants) = (Vec::new(), Participants::default());
        for (lane, body) in layout.all_lanes().zip(dispatches) {
            let mut reader = Reader(body);
            share.checkpoint |= reader.flag()?;
            while !reader.is_empty() {
                let place = u64::from(lane.0) << 32 | u64::from(reader.number::<u32>()?);
                let (first_key, first_reader) = (share.keys.len(), share.readers.len());
                owners.clear();
                for _ in 0..reader.count()? {
                    let Key { bytes, writes } = Key::read(&mut reader)?;
                    let owner = layout.owner_of(bytes);
                    let row = match owner == this {
                        true => Row::Local(shard.rows.reserve(bytes, epoch, &mut shard.context)),
                        false => Row::Awaited(owner),
                    };
                    owners.push((owner, writes));
                    share.keys.push(MemberKey { row, writes });
                }
                participants.find(owners.iter().copied(), layout.home_of(lane));
                share.readers.extend(participants.active.iter().filter(|&&other| other != this));
                let active = participants.active.contains(&this);
                let start = reader.0;
                if active {
                    Transaction::read(&mut reader)?;
                }
                let remote = owners.iter().filter(|(owner, _)| *owner != this).count() as u32;
                share.members.push(Member {
                    place,
                    keys: first_key..share.keys.len(),
                    readers: first_reader..share.readers.len(),
                    transaction: active.then(|| body.slice_ref(start)),
                    outcome: (participants.active[0] == this).then_some(0..0),
                    missing_locks: owners.len() as u32 - remote,
                    missing_rows: if active { remote } else { 0 },
                });
            }
        }
        shard.rows.fetch_reserved(epoch, &mut shard.context);
        share.unfinished = share.members.len();
        Ok(share)
    }

    /// Adds a member's local rows to the batch for each other shard that runs it.
    #[inline]
    pub fn serve_reads(&self, member: usize, batches: &mut [Vec<u8>], shard: &Shard) {
        let member = &self.members[member];
        let local = self.keys[member.keys.clone()].iter().filter_map(MemberKey::cell);
        for reader in &self.readers[member.readers.clone()] {
            let batch = &mut batches[usize::from(reader.0)];
            batch.put_number(member.place);
            batch.put_count(local.clone().count());
            local.clone().for_each(|cell| batch.put_optional(shard.rows.get(cell)));
        }
    }

    /// Takes in a batch of another shard's rows, and reports each member that can now run.
    /// Rows that have come before are ignored.
    pub fn take_reads(
        &mut self,
        from: ShardId,
        batch: &[u8],
        mut runnable: impl FnMut(usize),
    ) -> Result<(), Malformed> {
        let mut reader = Reader(batch);
        while !reader.is_empty() {
            let place: u64 = reader.number()?;
            let index = self.members.binary_search_by_key(&place, |member| member.place);
            let index = index.map_err(|_| Malformed("rows came for an unknown transaction"))?;
            let member = &mut self.members[index];
            let keys = self.keys[member.keys.clone()].iter_mut();
            let mut awaited = keys.filter(|key| matches!(key.row, Row::Awaited(at) if at == from));
            for _ in 0..reader.count()? {
                let value = reader.optional()?;
                let Some(key) = awaited.next() else { continue };
                key.row = Row::Arrived(value.map(|value| {
                    self.bytes.extend_from_slice(value);
                    self.bytes.len() - value.len()..self.bytes.len()
                }));
                member.missing_rows -= 1;
                if member.missing_rows == 0 && member.missing_locks == 0 {
                    runnable(index);
                }
            }
        }
        Ok(())
    }

    /// Runs a member if this shard is active in it, and keeps the writes to local rows.
    #[inline]
    pub fn run(
        &mut self,
        member: usize,
        effects: &mut Effects,
        shard: &mut Shard,
    ) -> Result<(), Malformed> {
        self.unfinished -= 1;
        let member = &mut self.members[member];
        let Some(transaction) = member.transaction.take() else { return Ok(()) };
        let keys = &self.keys[member.keys.clone()];
        let row = |key: usize| match &keys[key].row {
            Row::Local(cell) => shard.rows.get(*cell),
            Row::Arrived(place) => place.clone().map(|place| &self.bytes[place]),
            Row::Awaited(_) => panic!("a transaction runs only when its rows have come"),
        };
        let start = self.bytes.len();
        match Transaction::read(&mut Reader(&transaction))? {
            Transaction::Read => {
                let mut outcome = Vec::new();
                put_read_outcome(&mut outcome, (0..keys.len()).map(row));
                self.bytes.extend(outcome);
            }
            Transaction::Event(stream, packed) => {
                shard.context.setup.application.apply(stream, packed, keys.len(), &row, effects);
                for (key, value) in effects.writes() {
                    let Some(cell) = keys[key].cell() else { continue };
                    shard.rows.set(cell, value);
                    let seed = member.place.rotate_left(16) ^ key as u64;
                    self.written ^= xxh3_64_with_seed(value.unwrap_or_default(), seed);
                }
                if member.outcome.is_some() {
                    self.bytes.put_bytes(effects.outcome());
                }
            }
        }
        member.outcome = member.outcome.take().map(|_| start..self.bytes.len());
        Ok(())
    }

    /// Sends each lane the outcomes that this shard reports. Writes never leave their shard, so it
    /// returns their sum to itself, for its siblings to compare.
    pub fn report(&self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        let this = shard.context.shard().0;
        let name = Name { epoch, step: Step::Return, from: this, to: this };
        shard.send(Data::new(name, self.written.to_le_bytes().to_vec()))?;
        let lane_of = |member: &Member| LaneId((member.place >> 32) as u16);
        for members in self.members.chunk_by(|one, next| lane_of(one) == lane_of(next)) {
            let mut body = Vec::new();
            for outcome in members.iter().filter_map(|member| member.outcome.clone()) {
                body.extend_from_slice(&self.bytes[outcome]);
            }
            if !body.is_empty() {
                let (from, to) = (this, lane_of(&members[0]).0);
                shard.send(Data::new(Name { epoch, step: Step::Outcomes, from, to }, body))?;
            }
        }
        Ok(())
    }
}

impl MemberKey {
    #[inline]
    pub fn cell(&self) -> Option<CellId> {
        if let Row::Local(cell) = self.row { Some(cell) } else { None }
    }
}
