//! One range's part in each epoch. It travels into jobs with its rows, and does there all that it can.
//!
//! ```text
//! mark -> lend -> take the early returns -> settle
//!              -> supply the hub
//! ```
//!
//! Each step takes the epochs in order. What a step makes follows from the payloads alone, and not from
//! how far the other steps have got.

mod late;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::TableSet;
use ledgerline_protocol::codec::{Malformed, Put};
use ledgerline_protocol::{Epoch, RangeId, Scan, Spillable};

use self::late::Answer;
use super::cells::{Source, Supplied};
use super::facts::Facts;
use super::is_turn_of;
use super::loans::Reading;
use super::mail::Pieces;
use super::marks::{Marked, Marks, State};
use crate::Setup;
use crate::owner::rows::{Asker, RangeRows};

/// Only for judging how much work some bytes of keys or rows are.
const USUAL_ITEM_BYTES: usize = 16;

/// The hub's scans are numbered from their range's id times this.
pub(super) const SCANS_PER_RANGE: usize = 1 << 32;

/// What has come for a range.
pub(super) enum Delivery {
    /// The next epoch's keys, chunk by chunk, and clients' scans, each with its number on this shard.
    Keys(Facts, Vec<Spillable>, Vec<(usize, Scan)>),
    /// An epoch's early returns. Every epoch has such a delivery.
    Early(Epoch, Vec<Spillable>),
    /// An epoch's next late return, if it has transactions, and whether that is its last.
    Late(Epoch, Option<Bytes>, bool),
    /// The page of the hub's scan with this number.
    Page(usize, Vec<u8>),
}

/// What a range has made.
pub(super) enum Made {
    /// One for each chunk, and the tables that the epoch may write.
    Loans(Pieces, TableSet),
    /// The shared rows, or what the hub has asked for.
    Supply(Bytes),
    /// The page of the client's scan with this number.
    Page(usize, Vec<u8>),
}

pub(super) struct Lender {
    id: RangeId,
    slots: Range<u16>,
    setup: Arc<Setup>,
    marks: Marks,
    unmarked: VecDeque<(Facts, Vec<Spillable>)>,
    scans: BTreeMap<Epoch, Vec<(usize, Scan)>>,
    early: BTreeMap<Epoch, Vec<Spillable>>,
    late: BTreeMap<Epoch, (Option<Bytes>, bool)>,
    /// The last epoch that has passed each step.
    marked: Epoch,
    lent: Epoch,
    returned: Epoch,
    supplied: Epoch,
    pub settled: Epoch,
    /// How far the rows of the next epoch to be lent have been read.
    reading: Reading,
    /// What the hub has asked for in the next epoch to settle.
    answering: Option<Answer>,
    /// Whether it has stored a part of large early returns, and must hear that there is room for the next.
    pub awaits_room: bool,
    pub made: Vec<(Epoch, Made)>,
}

#[derive(Clone, Copy)]
enum Task {
    Mark,
    Lend,
    TakeEarly,
    Supply,
    Scan,
    Answer,
    StoreEarly,
    TakeLate,
}

impl Lender {
    pub fn new(setup: &Arc<Setup>, (id, slots): (RangeId, Range<u16>), settled: Epoch) -> Lender {
        Lender {
            marks: Marks::new(slots.clone(), setup),
            slots,
            id,
            setup: setup.clone(),
            unmarked: VecDeque::new(),
            scans: BTreeMap::new(),
            early: BTreeMap::new(),
            late: BTreeMap::new(),
            marked: settled,
            lent: settled,
            returned: settled,
            supplied: settled,
            settled,
            reading: Reading::default(),
            answering: None,
            awaits_room: false,
            made: Vec::new(),
        }
    }

    pub fn deliver(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Keys(facts, pieces, scans) => {
                self.scans.extend((!scans.is_empty()).then_some((facts.epoch, scans)));
                self.unmarked.push_back((facts, pieces));
            }
            Delivery::Early(epoch, pieces) => _ = self.early.insert(epoch, pieces),
            Delivery::Late(epoch, piece, is_last) => _ = self.late.insert(epoch, (piece, is_last)),
            Delivery::Page(number, page) => {
                let answer = self.answering.as_mut().expect("an answer waits for its pages");
                answer.pages[number % SCANS_PER_RANGE].1 = Some(page);
            }
        }
    }

    /// Goes on with the rows that it has waited for, once `are_fetched` says that their epoch has them.
    pub fn review_fetches(&mut self, are_fetched: impl Fn(Epoch) -> bool) {
        self.reading.is_cold = self.reading.is_cold && !are_fetched(self.lent.next());
        if let Some(Answer { reading, .. }) = &mut self.answering {
            reading.is_cold = reading.is_cold && !are_fetched(self.settled.next());
        }
    }

    /// About how many rows it could work on now. `None` if it has nothing to do.
    pub fn pending_rows(&self) -> Option<usize> {
        let bytes = |pieces: &Vec<Spillable>| pieces.iter().map(Spillable::len).sum::<usize>();
        let unmarked: usize = self.unmarked.iter().map(|(_, pieces)| bytes(pieces)).sum();
        let cells = |epoch: Epoch| self.marks.of(epoch.next()).cells.len();
        let rows = match self.next_task()? {
            Task::Mark => 0,
            Task::Lend => cells(self.lent),
            // Storing goes with what frees the window, and these two only copy.
            Task::TakeEarly => {
                let rows = bytes(&self.early[&self.returned.next()]) / USUAL_ITEM_BYTES;
                cells(self.returned).max(rows / 4) / 4
            }
            Task::Supply => cells(self.supplied) / 4,
            Task::Scan => 64 * self.scans.values().next().map_or(0, Vec::len),
            Task::Answer => self.answering.as_ref().map_or(0, |answer| answer.keys.len()),
            Task::StoreEarly => {
                let parts = self.marks.of(self.settled.next()).unstored.iter();
                parts.map(Spillable::len).sum::<usize>() / USUAL_ITEM_BYTES
            }
            Task::TakeLate => {
                let (piece, _) = &self.late[&self.settled.next()];
                cells(self.settled).max(piece.as_ref().map_or(0, Bytes::len) / USUAL_ITEM_BYTES)
            }
        };
        Some(rows + unmarked / USUAL_ITEM_BYTES)
    }

    /// The most pressing step that it can take.
    fn next_task(&self) -> Option<Task> {
        let oldest = self.settled.next();
        let overtakes = planted!("a-loan-overtakes-the-window");
        let may_lend = |epoch| self.marks.of(epoch).facts.lent_after.minus(overtakes.into());
        if self.supplied < self.lent && self.supplied <= self.returned {
            Some(Task::Supply)
        } else if self.returned < self.lent && self.early.contains_key(&self.returned.next()) {
            Some(Task::TakeEarly)
        } else if self.lent < self.marked
            && may_lend(self.lent.next()) <= self.settled
            && !self.reading.is_cold
            && self.has_room_to_lend()
        {
            Some(Task::Lend)
        } else if self.scans.keys().next().is_some_and(|&epoch| {
            let settled = self.settled.plus(planted!("a-scan-overtakes-a-return").into());
            epoch <= self.marked && is_turn_of(epoch, settled)
        }) {
            Some(Task::Scan)
        } else if self.answering.as_ref().is_some_and(Answer::can_go_on) {
            Some(Task::Answer)
        } else if oldest <= self.returned && self.stored() < oldest && !self.awaits_room {
            Some(Task::StoreEarly)
        } else if oldest <= self.stored().min(self.supplied)
            && self.late.keys().next().is_some_and(|&epoch| is_turn_of(epoch, self.settled))
            && self.answering.is_none()
        {
            Some(Task::TakeLate)
        } else {
            (!self.unmarked.is_empty()).then_some(Task::Mark)
        }
    }

    /// Whether the rows that are out leave room for more. Each has several copies on its way.
    fn has_room_to_lend(&self) -> bool {
        let Setup { layout, settings, .. } = &*self.setup;
        let out = (self.settled.0..self.lent.0).map(|it| self.marks.of(Epoch(it + 1)).rows.len());
        out.sum::<usize>()
            <= settings.ahead_bytes / 4 / usize::from(layout.ranges() / layout.shards)
    }

    /// Takes steps until it must wait, or has lent rows that a lane waits for.
    pub fn work(&mut self, rows: &mut RangeRows) -> Result<(), Malformed> {
        while let Some(task) = self.next_task() {
            let has_lent = || self.made.iter().any(|(_, made)| matches!(made, Made::Loans(..)));
            match task {
                Task::Mark | Task::StoreEarly | Task::TakeLate if has_lent() => break,
                Task::Mark => self.mark(rows)?,
                Task::Lend => self.lend(rows),
                Task::TakeEarly => self.take_early()?,
                Task::Supply => self.supply(),
                Task::Scan => self.scan(rows),
                Task::Answer => self.answer(rows),
                Task::StoreEarly => self.store_early(rows)?,
                Task::TakeLate => self.take_late(rows)?,
            }
        }
        let layout = &self.setup.layout;
        let last_needed = self.supplied.next().minus(layout.lent_epochs.into());
        let spare_bytes = layout.limits.slice_bytes / usize::from(layout.ranges());
        self.marks.forget(last_needed.min(self.settled), spare_bytes);
        self.marks.make_room(self.settled, spare_bytes, &self.setup.spill);
        Ok(())
    }

    /// What the rows that an epoch lends from here may take.
    fn loan_bytes(&self, Marked { facts, uses, .. }: &Marked) -> usize {
        self.setup.layout.limits.loan_bytes(
            uses.len(),
            facts.keys,
            self.setup.layout.ranges().into(),
        )
    }

    fn mark(&mut self, rows: &mut RangeRows) -> Result<(), Malformed> {
        let (mut facts, pieces) = self.unmarked.pop_front().expect("an epoch waits to be marked");
        if planted!("a-returned-row-is-not-shared") {
            facts.lent_after = facts.lent_after.max(self.settled);
        }
        self.marks.mark(facts, &pieces)?;
        self.marked = facts.epoch;
        let most_bytes = self.loan_bytes(self.marks.of(facts.epoch));
        self.marks.of_mut(facts.epoch).find(rows, most_bytes);
        Ok(())
    }

    fn lend(&mut self, rows: &mut RangeRows) {
        let epoch = self.lent.next();
        let most_bytes = self.loan_bytes(self.marks.of(epoch));
        let marked = self.marks.of_mut(epoch);
        self.reading.is_cold = marked.read(rows, &mut self.reading, most_bytes).is_err();
        if !self.reading.is_cold {
            self.made.push((epoch, Made::Loans(marked.write_loans(), marked.written_tables)));
            (self.lent, self.reading) = (epoch, Reading::default());
        }
    }

    fn take_early(&mut self) -> Result<(), Malformed> {
        self.returned = self.returned.next();
        let marked = self.marks.of_mut(self.returned);
        let pieces = self.early.remove(&self.returned).expect("they have come");
        let layout = &self.setup.layout;
        let bytes = marked.rows.len() + pieces.iter().map(Spillable::len).sum::<usize>();
        marked.is_large =
            bytes > layout.limits.kept_bytes(marked.cells.len(), layout.ranges().into());
        match marked.is_large {
            true => marked.take_large_early(&pieces, layout.limits.stored_bytes()),
            false => marked.take_early(&pieces),
        }
    }

    fn supply(&mut self) {
        self.supplied = self.supplied.next();
        let Marked { facts, cells, shared, rows, .. } = self.marks.of(self.supplied);
        let mut out = Vec::with_capacity(12 * shared.len() + 64);
        out.put_count(cells.len());
        self.marks.prefetch_shared(facts.epoch);
        for &cell in shared {
            let mark = &cells[cell as usize];
            let source = match mark.state {
                State::Withheld => Source::Withheld,
                State::Inherited => {
                    let earlier = self.marks.of(facts.epoch.minus(mark.written_epochs_ago.into()));
                    earlier.source_of(mark.written_cell, mark.written_epochs_ago)
                }
                _ => Source::Here(mark.row(rows)),
            };
            Supplied { cell, table: mark.table, source }.write(&mut out);
        }
        self.made.push((facts.epoch, Made::Supply(out.into())));
    }

    /// An epoch's scans come before all its transactions in the serial order.
    fn scan(&mut self, rows: &mut RangeRows) {
        let (epoch, scans) = self.scans.pop_first().expect("the oldest epoch has scans");
        let time = self.marks.of(epoch).facts.time;
        let numbers = Vec::from_iter(scans.iter().map(|&(number, _)| number));
        let pages = rows.scan((epoch, time), Asker::Client, scans);
        for (number, page) in numbers.into_iter().zip(pages) {
            self.made.extend(page.map(|page| (epoch, Made::Page(number, page))));
        }
    }
}
