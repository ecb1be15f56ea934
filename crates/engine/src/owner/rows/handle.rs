//! What a range remembers of a key between two calls.

use super::generation::CellId;

const UNKNOWN: u32 = 0;
const ABSENT: u32 = 1;
const LOGGED: u32 = 2;
const FIRST_CELL: u32 = 3;
const RESIDENT: u32 = 1 << 31;

/// Where one key's row was last seen. It only saves work, and is checked at each use. So it may be
/// kept across anything, and the default is right for any key. It must not be used for another key.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowHandle {
    place: u32,
    /// The low bits of the [era](super::generations::Era) in which it was made.
    era: u32,
}

/// What is known of a row of a table that is not resident.
#[derive(Clone, Copy)]
pub(super) enum Seen {
    /// There was none. So there still is none, unless the open generation has it.
    Absent,
    /// The open generation's index finds it.
    Logged,
    /// It has this cell in the open generation.
    InCell(CellId),
}

impl RowHandle {
    #[inline(always)]
    pub(super) fn of_resident(place: u32) -> RowHandle {
        RowHandle { place: place | RESIDENT, era: 0 }
    }

    /// Its place in its slot, if its table was resident.
    #[inline(always)]
    pub(super) fn place(self) -> Option<u32> {
        (self.place & RESIDENT != 0).then_some(self.place ^ RESIDENT)
    }

    #[inline(always)]
    pub(super) fn of_stored(seen: Seen, era: u64) -> RowHandle {
        let place = match seen {
            Seen::Absent => ABSENT,
            Seen::Logged => LOGGED,
            Seen::InCell(cell) => FIRST_CELL + cell,
        };
        RowHandle { place, era: era as u32 }
    }

    /// What was seen, and how many eras before `now`.
    #[inline(always)]
    pub(super) fn seen(self, now: u64) -> Option<(Seen, u64)> {
        let seen = match self.place {
            UNKNOWN | RESIDENT.. => return None,
            ABSENT => Seen::Absent,
            LOGGED => Seen::Logged,
            place => Seen::InCell(place - FIRST_CELL),
        };
        Some((seen, (now as u32).wrapping_sub(self.era).into()))
    }
}
