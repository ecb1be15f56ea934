//! What the hub keeps of an epoch for the later ones of its window.
//!
//! Whether an epoch is kept shows in the payloads, so all replicas decide that alike. In what form does not,
//! so each goes by its own memory.

use std::sync::Arc;

use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::Malformed;

use super::{Homes, Slice};
use crate::Setup;
use crate::hub::by_cell::{ByCell, ByCellWriter};
use crate::hub::cells::{Cell, Row};
use crate::hub::work::CellNumbers;

#[derive(Clone)]
pub(in crate::hub) enum Kept {
    /// Its frames as they are, which costs no time.
    Whole(Arc<Slice>),
    /// Only the last row of each cell, which is about a tenth of that.
    Rows(Arc<LastRows>),
}

pub(in crate::hub) struct LastRows {
    epoch: Epoch,
    cells: CellNumbers,
    rows: ByCell,
}

impl LastRows {
    pub fn get(&self, range: usize, cell: Cell) -> Result<Row<'_>, Malformed> {
        Ok(Some(self.rows.get(self.cells.get(range, cell)?)).filter(|row| !row.is_empty()))
    }
}

impl Kept {
    /// The last rows of a slice that [is kept](Slice::is_kept). They are spilled if they are over `room_bytes`.
    pub fn rows_of(slice: &Slice, room_bytes: usize, setup: &Setup) -> Kept {
        let Homes::Cells(cells, places) = &slice.homes else {
            panic!("only a first slice is kept")
        };
        let mut rows = ByCellWriter::new(places.len(), room_bytes, &setup.spill);
        for (part, slot) in places.iter().map(|place| place.split()) {
            let row = slice.runners.get(part).and_then(|runner| runner.frame().row(slot));
            rows.push(|out| out.extend_from_slice(row.unwrap_or_default()));
        }
        let last = LastRows { epoch: slice.facts.epoch, cells: cells.clone(), rows: rows.finish() };
        Kept::Rows(last.into())
    }

    pub fn epoch(&self) -> Epoch {
        match self {
            Kept::Whole(slice) => slice.facts.epoch,
            Kept::Rows(last) => last.epoch,
        }
    }

    /// What it takes in memory as a whole slice, and as last rows. One of the two is 0.
    pub fn memory_bytes(&self) -> (usize, usize) {
        match self {
            Kept::Whole(slice) => (slice.memory_bytes(), 0),
            Kept::Rows(last) => (0, last.rows.memory_bytes),
        }
    }
}
