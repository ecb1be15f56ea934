//! Running a chunk in its lane, once it has its loans.
//!
//! A transaction that has been lent all its rows is *private*: it commutes with every other in the window,
//! so it runs here and now. The others are passed to the hub, with the rows that they have been lent.
//! So is an event that would look a row up, though its [scopes](super::scopes) are private.

use std::hint::select_unpredictable;

use bytes::Bytes;
use ledgerline_api::erased::{Frame, Front, Slot, prefetch, prefetch_after, prefetch_all};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{LaneId, Layout, Spillable};

use super::cells::{Cell, Kind, Mention, NO_SUCH_CELL};
use super::chunk::Chunk;
use super::facts::Facts;
use super::keys::Use;
use super::look_ups::LookedUp;
use super::mail::MISSHAPEN;
use super::opened::Opened;
use super::runner::{Outcomes, Runner, SpareFrames};
use super::scoped::Scopes;
use crate::Setup;
use crate::guard::{Guard, Unfinished};

/// About what a mention of a cell takes, with its row.
const USUAL_MENTION_BYTES: usize = 12;
/// A full chunk is run in so many groups, one after the other in the same frame, which thus stays in the cache.
const GROUPS_PER_CHUNK: usize = 32;

/// What came of a chunk.
pub(crate) struct Ran {
    /// Of the transactions that it ran itself.
    pub(super) outcomes: Outcomes,
    /// For each transaction, 0 if it is one of those, and 1 if it is passed to the hub.
    pub(super) runner_of: Vec<u16>,
    /// Each passed transaction, and then a [`Mention`] for each of its keys.
    pub(super) work: Spillable,
    /// For each range, a `Mention` of each row that the chunk has changed or passed on.
    pub(super) early: Vec<Spillable>,
}

impl Ran {
    /// Spills what it has for the hub and the owners, if that is over `room_bytes`.
    pub(super) fn set_aside(&mut self, room_bytes: usize, setup: &Setup) {
        let pieces = self.early.iter_mut().chain([&mut self.work]);
        setup.spill.keep_together(pieces.filter(|piece| !piece.is_spilled()).collect(), room_bytes);
    }
}

/// What a chunk has been lent, and what it gives back.
struct Loans<'a> {
    /// For each range.
    pieces: &'a [Bytes],
    early: Vec<Vec<u8>>,
    /// What came before those, and was spilled as it grew. One event may write far more than its chunk's share.
    earlier: Vec<Vec<Spillable>>,
    /// For each [place](Use::place).
    lent: Vec<Lent>,
    copies: Vec<Copied<'a>>,
    /// The size of the rows that private transactions have been given.
    used_bytes: usize,
}

/// A [`Mention`] in a loan. Every copy is noted, and stands here as [`Kind::Again`].
#[derive(Clone, Copy)]
struct Lent {
    kind: Kind,
    cell: Cell,
    row_start: u32,
    row_bytes: u32,
}

/// A row that nobody may write.
struct Copied<'a> {
    cell: Cell,
    row: Front<'a>,
    /// The last group that has used it, and its slot there.
    slot: Option<(usize, Slot)>,
    is_at_hub: bool,
}

/// One of a group's transactions.
struct Member<'a> {
    bytes: &'a [u8],
    uses: &'a [Use],
    /// If it is private, where its slots begin among the group's.
    first_slot: Option<usize>,
}

/// Runs the private transactions until they have produced `room_bytes`. It passes any later ones to the hub
/// too, which is always right. `loans` has a piece for each range.
pub(super) fn run(
    (setup, spares, guard): (&Setup, &SpareFrames, &dyn Guard),
    (facts, lane, room_bytes): (Facts, LaneId, usize),
    chunk: &Chunk,
    loans: &[Bytes],
) -> Result<Ran, Unfinished> {
    let mut loans = Loans::read(loans, &chunk.keys.counts)?;
    let (mut runner, mut room_bytes) = (Runner::new(setup, facts, spares), Some(room_bytes));
    let mut runner_of = Vec::with_capacity(chunk.ends.len());
    let mut work =
        Vec::with_capacity(chunk.transactions.len() + USUAL_MENTION_BYTES * chunk.facts.keys);
    let mut bodies = Vec::with_capacity(16 * chunk.ends.len());
    let (mut writes, mut produced_bytes) = (0_u128, 0);
    let (mut members, mut slots, mut start) = (Vec::new(), Vec::new(), (0, 0));
    let group_size = (setup.layout.limits.chunk_events / GROUPS_PER_CHUNK).max(2);
    let nothing = LookedUp::new(setup);
    let scopes =
        chunk.facts.may_have_scopes().then(|| Scopes::in_lane(&nothing, &facts, setup, guard));
    for (group, ends) in chunk.ends.chunks(group_size).enumerate() {
        members.clear();
        slots.clear();
        for used in &chunk.keys.uses[start.1..ends[ends.len() - 1].1] {
            prefetch(&loans.lent, used.place as usize);
        }
        for &end in ends {
            prefetch_after(&chunk.transactions, start.0, 3);
            prefetch(&chunk.keys.uses, start.1 + (end.1 - start.1) * group_size);
            let bytes = &chunk.transactions[start.0..end.0];
            let uses = &chunk.keys.uses[start.1..end.1];
            let mut first_slot = None;
            if room_bytes.is_some()
                && loans.are_all_here(uses)
                && let opened = Opened::read(lane, &mut Reader(bytes))?
                && !matches!(opened, Opened::Undeclared(..))
                && !matches!(opened, Opened::Event(_, packed) if scopes.is_some() && runner.frame().may_miss(packed))
            {
                let first = *first_slot.insert(slots.len());
                for &used in uses {
                    slots.push(loans.add_row(used, group, &mut runner));
                }
                runner.add(opened, &slots[first..], setup)?;
            }
            members.push(Member { bytes, uses, first_slot });
            start = end;
        }
        let named_slots = runner.frame().slots();
        runner.run((runner.len(), room_bytes.unwrap_or(0)), scopes.as_ref(), setup, guard)?;
        let spill = setup.is_huge(runner.frame().produced_bytes()).then_some(setup);
        loans.give_back_unnamed(runner.frame(), named_slots, &setup.layout, spill);
        let mut ran = 0..runner.ran();
        for Member { bytes, uses, first_slot } in &members {
            let first_slot = first_slot.filter(|_| ran.next().is_some());
            runner_of.push(first_slot.is_none().into());
            match first_slot {
                Some(first) => loans.give_back(uses, &slots[first..], &runner, spill),
                None => loans.pass(bytes, uses, &mut work),
            }
        }
        writes = writes.wrapping_add(runner.append_outcomes(&mut bodies, setup));
        produced_bytes += runner.frame().produced_bytes();
        room_bytes = room_bytes.and_then(|bytes| bytes.checked_sub(runner.produced_bytes()));
        runner.begin_again(setup);
    }
    let weight = (loans.used_bytes + produced_bytes) as u64;
    let outcomes = Outcomes { bodies: bodies.into(), weight, writes };
    let whole = |(mut earlier, last): (Vec<Spillable>, Vec<u8>)| {
        if earlier.is_empty() {
            return last.into();
        }
        earlier.push(last.into());
        setup.spill.keep_joined(&earlier)
    };
    let early = loans.earlier.into_iter().zip(loans.early).map(whole).collect();
    Ok(Ran { outcomes, runner_of, work: work.into(), early })
}

impl<'a> Loans<'a> {
    /// Each range has lent rows for so many uses.
    fn read(pieces: &'a [Bytes], counts: &[u32]) -> Result<Loans<'a>, Malformed> {
        let all: u32 = counts.iter().sum();
        let (mut lent, mut copies) = (Vec::with_capacity(all as usize), Vec::new());
        pieces.iter().for_each(|piece| prefetch_all(piece));
        for (piece, &count) in pieces.iter().zip(counts) {
            let (mut reader, first_copy) = (Reader(piece), copies.len() as u32);
            let end = u32::try_from(piece.len()).or(Err(MISSHAPEN))?;
            for _ in 0..count {
                let Mention { mut kind, mut cell, row } = Mention::read(&mut reader)?;
                if kind == Kind::Copy {
                    copies.push(Copied { cell, row, slot: None, is_at_hub: false });
                    (kind, cell) = (Kind::Again, copies.len() as u32 - 1);
                } else if kind == Kind::Again {
                    let place = first_copy.checked_add(cell);
                    cell = place.filter(|&it| (it as usize) < copies.len()).ok_or(NO_SUCH_CELL)?;
                }
                let row_bytes = row.len() as u32;
                let row_start = end - reader.0.len() as u32 - row_bytes;
                lent.push(Lent { kind, cell, row_start, row_bytes });
            }
        }
        let early = pieces.iter().map(|piece| Vec::with_capacity(2 * piece.len())).collect();
        let earlier = vec![Vec::new(); pieces.len()];
        Ok(Loans { pieces, early, earlier, lent, copies, used_bytes: 0 })
    }

    #[inline(always)]
    fn are_all_here(&self, uses: &[Use]) -> bool {
        let is_here = |used: &Use| self.lent[used.place as usize].kind != Kind::AtHub;
        uses.iter().fold(true, |are_here, used| are_here & is_here(used))
    }

    #[inline(always)]
    fn get(&self, used: Use) -> Mention<'a> {
        let Lent { kind, cell, row_start, row_bytes } = self.lent[used.place as usize];
        let rest = &self.pieces[usize::from(used.range)][row_start as usize..];
        Mention { kind, cell, row: Front::new(rest, row_bytes as usize).expect("it was read") }
    }

    /// Gives a private transaction's row a slot, unless it has one in this group.
    #[inline(always)]
    fn add_row(&mut self, used: Use, group: usize, runner: &mut Runner) -> Slot {
        let Mention { kind, cell, row } = self.get(used);
        if kind == Kind::Own {
            self.used_bytes += row.len();
            return runner.add_row(used.table, row);
        }
        let copy = &mut self.copies[cell as usize];
        match copy.slot {
            Some((last, slot)) if last == group => slot,
            earlier => {
                self.used_bytes += if earlier.is_none() { copy.row.len() } else { 0 };
                copy.slot.insert((group, runner.add_row(used.table, copy.row))).1
            }
        }
    }

    /// Returns the rows that a private transaction has changed.
    #[inline(always)]
    fn give_back(&mut self, uses: &[Use], slots: &[Slot], runner: &Runner, spill: Option<&Setup>) {
        let frame = runner.frame();
        for (used, &slot) in uses.iter().zip(slots) {
            let Lent { kind, cell, .. } = self.lent[used.place as usize];
            if kind == Kind::Own && frame.is_changed(slot) {
                let early = &mut self.early[usize::from(used.range)];
                prefetch_after(early, early.len(), 1);
                Mention { kind, cell, row: frame.front(slot) }.write(early);
                spill.inspect(|setup| self.spill_early(used.range.into(), setup));
            }
        }
    }

    /// Returns the rows that have been written in private scopes. Their slots come after the named ones.
    #[inline(always)]
    fn give_back_unnamed(
        &mut self,
        frame: &Frame,
        named_slots: usize,
        layout: &Layout,
        spill: Option<&Setup>,
    ) {
        for (key, slot) in
            frame.changed_in_scopes().filter(|(_, slot)| slot.0 as usize >= named_slots)
        {
            let range = usize::from(layout.range_of(key).0);
            let early = &mut self.early[range];
            Mention { kind: Kind::Copy, cell: 0, row: Front::of(Some(key)) }.write(early);
            Mention { kind: Kind::Own, cell: 0, row: frame.front(slot) }.write(early);
            spill.inspect(|setup| self.spill_early(range, setup));
        }
    }

    /// Spills what it has to return to a range, once that is the range's part of a slice.
    #[cold]
    fn spill_early(&mut self, range: usize, setup: &Setup) {
        if self.early[range].len() > 2 * setup.layout.limits.slice_bytes / self.early.len() {
            self.earlier[range].push(setup.spill.keep(std::mem::take(&mut self.early[range])));
        }
    }

    /// Adds a transaction to the hub's work, with the rows that the hub lacks.
    #[inline(always)]
    fn pass(&mut self, transaction: &[u8], uses: &[Use], work: &mut Vec<u8>) {
        prefetch_after(work, work.len(), 3);
        work.extend_from_slice(transaction);
        for &used in uses {
            let mut mention = self.get(used);
            if mention.kind == Kind::Again {
                let Copied { cell, row, is_at_hub, .. } = &mut self.copies[mention.cell as usize];
                mention = match std::mem::replace(is_at_hub, true) {
                    true => Mention::bare(Kind::AtHub, *cell),
                    false => Mention { kind: Kind::Copy, cell: *cell, row: *row },
                };
            }
            mention.write(work);
            // Taking a mention back costs less than a branch would.
            let early = &mut self.early[usize::from(used.range)];
            let before = early.len();
            Mention { kind: Kind::AtHub, row: mention.row.only_if(false), ..mention }.write(early);
            early.truncate(select_unpredictable(mention.kind == Kind::Own, early.len(), before));
        }
    }
}
