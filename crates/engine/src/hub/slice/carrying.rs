//! Carrying rows over from the slices of earlier epochs. It is a part of the hub's serial step.

use ledgerline_api::erased::{Front, Slot, prefetch};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::Malformed;

use super::{Homes, Kept, Slice};
use crate::hub::cells::{Cell, NO_SUCH_CELL};
use crate::hub::runner::Runner;

/// A row is three loads away, and each of them is made for so many rows at once.
const BURST_ROWS: usize = 64;

/// A slot whose row is as the hub left a cell in an earlier epoch.
#[derive(Clone, Copy)]
pub(in crate::hub) struct Carried {
    pub(super) part: u8,
    pub slot: Slot,
    pub(super) epochs_ago: u8,
    pub(super) range: u16,
    pub(super) cell: Cell,
}

/// Some slots of one epoch, and the slices that have their rows.
pub(in crate::hub) struct Carrier {
    carried: Vec<Carried>,
    by_age: Vec<Option<Kept>>,
}

impl Slice {
    /// Takes those of its carried slots whose epochs are among the `kept` slices, and leaves the others.
    pub fn take_carried(&mut self, kept: Vec<Kept>) -> Carrier {
        let (Epoch(epoch), mut by_age) = (self.facts.epoch, vec![None; 1 << u8::BITS]);
        for earlier in kept {
            if let Some(place) = by_age.get_mut((epoch - earlier.epoch().0) as usize) {
                *place = Some(earlier);
            }
        }
        let is_here = |it: &Carried| by_age[usize::from(it.epochs_ago)].is_some();
        let carried = match self.carried.iter().all(is_here) {
            true => std::mem::take(&mut self.carried),
            false => self.carried.extract_if(.., |it| is_here(it)).collect(),
        };
        Carrier { carried, by_age }
    }
}

impl Carrier {
    /// Fills the slots of every part.
    pub fn fill_all(&self, runners: &mut [Runner]) -> Result<(), Malformed> {
        runners.iter_mut().enumerate().try_for_each(|(part, runner)| self.fill(part, runner))
    }

    /// Fills the slots of one part.
    pub fn fill(&self, part: usize, runner: &mut Runner) -> Result<(), Malformed> {
        let (mut homes, mut rows) =
            (Vec::with_capacity(BURST_ROWS), Vec::with_capacity(BURST_ROWS));
        let mut own = self.carried.iter().filter(|it| usize::from(it.part) == part).peekable();
        while own.peek().is_some() {
            for &Carried { slot, epochs_ago, range, cell, .. } in own.by_ref().take(BURST_ROWS) {
                let earlier =
                    match self.by_age[usize::from(epochs_ago)].as_ref().expect("it is here") {
                        Kept::Whole(slice) => &**slice,
                        Kept::Rows(last) => {
                            runner.set_row(slot, Front::of(last.get(range.into(), cell)?));
                            continue;
                        }
                    };
                let Homes::Cells(cells, places) = &earlier.homes else { return Err(NO_SUCH_CELL) };
                let cell = cells.get(range.into(), cell)?;
                prefetch(places, cell);
                runner.frame().prefetch_slot(slot);
                homes.push((slot, earlier, &places[cell]));
            }
            for (slot, earlier, place) in homes.drain(..) {
                let (its_part, its_slot) = place.split();
                let its_part = if planted!("a-neighbours-row-is-carried") { 0 } else { its_part };
                let frame = earlier.runners.get(its_part).ok_or(NO_SUCH_CELL)?.frame();
                frame.prefetch_slot(its_slot);
                rows.push((slot, frame, its_slot));
            }
            rows.iter().for_each(|&(_, frame, its_slot)| frame.prefetch_row(its_slot));
            for (slot, frame, its_slot) in rows.drain(..) {
                runner.set_row(slot, frame.front(its_slot));
            }
        }
        Ok(())
    }
}
