//! The serial step: applying a slice's events in a [`Frame`], ahead of the run loop.
//!
//! It goes only as far as the [run loop](crate::executor::run_loop) is sure to get in this slice.
//! So it changes no payload, and calls the application for no event that would not have been reached.

use ledgerline_api::erased::{Frame, LedgerTime, Progress, Slot};
use ledgerline_protocol::codec::{Malformed, Reader};

use crate::executor::call::Caller;
use crate::executor::loading::{Loaded, next_rows};
use crate::executor::run_loop::Stretch;
use crate::executor::worked::NOT_LENT;
use crate::frames::{self, Watch};
use crate::guard::Unfinished;
use crate::transaction::Transaction;

/// The most that a length or a count takes in a body of outcomes.
const NUMBER_BYTES: usize = 5;

/// What has run ahead. A row's slot is its number.
#[derive(Default)]
pub(crate) struct Ahead {
    pub frame: Option<Box<Frame>>,
    /// For each transaction, whether it is an event. If not, it is a read.
    are_events: Vec<bool>,
    /// How many events the run loop has committed.
    taken: usize,
    /// How many transactions have run and are yet to be committed, with the reads among them.
    pub count: usize,
    /// Whether that is all of the slice, and its rows are few enough to be forwarded.
    pub can_forward: bool,
}

impl Ahead {
    /// Does all that needs no forwarded row.
    pub fn load(
        caller: Caller,
        stretches: &[Stretch],
        loaded: &Loaded,
    ) -> Result<Ahead, Malformed> {
        if loaded.has_withheld_rows || loaded.scoped.is_some() {
            return Ok(Ahead::default());
        }
        let mut frame = Box::new(Frame::new(caller.setup.application.clone()));
        // Deadlines stay beside the borrowed rows.
        frame.begin(frames::settings(caller.setup, LedgerTime::START, caller.calendar));
        (0..loaded.rows.len()).for_each(|row| _ = frame.add_value(loaded.rows.get(row)));
        let (mut uses, mut are_events) = (&loaded.uses[..], Vec::new());
        let mut room_bytes = caller.setup.layout.limits.slice_bytes;
        for stretch in stretches {
            let mut transactions = Reader(&stretch.transactions);
            for _ in 0..stretch.count {
                let slots = next_rows(&mut uses)?.iter().map(|&row| Slot(row));
                let transaction = Transaction::read(&mut transactions)?;
                if let Transaction::Event(stream, parcel) = transaction {
                    let Some(left) = room_bytes.checked_sub(parcel.len()) else {
                        return Ok(Ahead { frame: Some(frame), are_events, ..Ahead::default() });
                    };
                    room_bytes = left;
                    let event = caller.read((stretch.lane, stream), parcel)?;
                    let head = frames::head(stretch.lane, event.origin);
                    frame.add_event(head, event.packed, slots).map_err(|_| NOT_LENT)?;
                }
                are_events.push(matches!(transaction, Transaction::Event(..)));
            }
        }
        Ok(Ahead { frame: Some(frame), are_events, can_forward: true, ..Ahead::default() })
    }

    /// Unpacks the events whose streams allow that.
    pub fn prepare(&mut self, caller: Caller) -> Result<(), Unfinished> {
        let watch = Watch::new(caller.guard, caller.epoch, caller.calendar);
        let progress = self.frame.as_mut().map(|frame| frame.prepare(&watch));
        if progress == Some(Progress::Held) { Err(Unfinished::Held) } else { Ok(()) }
    }

    /// Takes the rows that have been `forwarded`, and applies the events.
    pub fn run(
        &mut self,
        caller: Caller,
        loaded: &Loaded,
        forwarded: &[usize],
    ) -> Result<(), Unfinished> {
        let is_whole = std::mem::take(&mut self.can_forward);
        self.frame = self.frame.take().filter(|_| !loaded.has_withheld_rows);
        let Some(frame) = &mut self.frame else { return Ok(()) };
        forwarded.iter().for_each(|&row| frame.set_row(Slot(row as u32), loaded.rows.get(row)));
        let watch = Watch::new(caller.guard, caller.epoch, caller.calendar);
        let (limits, mut uses) = (&caller.setup.layout.limits, &loaded.uses[..]);
        // With the frame's own count, no less than the run loop will add to the rows and outcomes.
        let mut other_bytes = 0;
        for &is_event in &self.are_events {
            let declared = next_rows(&mut uses)?;
            other_bytes += (3 * declared.len() + 2) * NUMBER_BYTES;
            if !is_event {
                let rows = declared.iter().filter_map(|&row| frame.value(Slot(row)));
                other_bytes += rows.map(<[u8]>::len).sum::<usize>();
            } else if frame.apply(frame.applied() + 1, usize::MAX, None, &watch) == Progress::Held {
                return Err(Unfinished::Held);
            }
            // A change feed copies each new row once more.
            let is_full = 2 * frame.produced_bytes() + other_bytes > limits.slice_bytes;
            self.count += usize::from(is_event || !is_full);
            if is_full {
                return Ok(());
            }
        }
        let held_bytes = loaded.lent_bytes + frame.produced_bytes() + other_bytes;
        self.can_forward = is_whole && held_bytes <= limits.held_bytes();
        Ok(())
    }

    /// The frame and the number of the next event, if that has run ahead.
    #[inline]
    pub fn take(&mut self) -> Option<(&Frame, usize)> {
        let frame = self.frame.as_deref().filter(|frame| self.taken < frame.applied())?;
        self.taken += 1;
        Some((frame, self.taken - 1))
    }
}
