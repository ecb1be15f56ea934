//! Keeping a restore that can be refused from filling the disk.
//!
//! What a table takes in the checkpoint store says little of what it takes here, as layers replace each other's
//! rows and are compressed otherwise. So the first pieces that are loaded give the measure for the rest. Slots
//! can differ much, as a parent's rows share one, so that measure errs towards going on.

use std::collections::BTreeMap;
use std::path::PathBuf;

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Piece;
use parking_lot::Mutex;

/// What a node that serves needs for its next checkpoints, beside one part in so many of its tables.
const LEAST_RESERVE_BYTES: u64 = 16 << 20;
const RESERVE_PARTS: u64 = 8;
/// A table's loaded pieces speak for the rest once they are one part in so many of that.
const MEASURED_PARTS: u64 = 8;

/// A restore would not fit on the disk.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the tables need at least {} MiB on the disk of {}, and it has {} MiB for them; make room there, or use a larger disk",
    needed_bytes.div_ceil(1 << 20),
    folder.display(),
    free_bytes >> 20
)]
pub(crate) struct NoRoom {
    folder: PathBuf,
    needed_bytes: u64,
    free_bytes: u64,
}

/// A disk, and how much of it a restore must leave free.
#[derive(Clone)]
pub(crate) struct Room {
    folder: PathBuf,
    reserve_bytes: u64,
}

impl Room {
    /// For a command that has the disk of `folder` to itself.
    pub fn whole(folder: PathBuf) -> Room {
        Room { folder, reserve_bytes: 0 }
    }

    /// For a node that goes on serving tables of this size.
    pub fn beside(folder: PathBuf, served_bytes: u64) -> Room {
        Room { folder, reserve_bytes: LEAST_RESERVE_BYTES + served_bytes / RESERVE_PARTS }
    }

    /// Whether anything is left beside the reserve.
    pub fn is_spare(&self) -> bool {
        self.free_bytes() > 0
    }

    /// Whether a restore that was refused would fit now, from its start.
    pub fn fits(&self, refused: &NoRoom) -> bool {
        refused.needed_bytes <= self.free_bytes()
    }

    /// A disk that cannot tell refuses nothing.
    fn free_bytes(&self) -> u64 {
        let disk = rustix::fs::statvfs(&self.folder);
        disk.map_or(u64::MAX, |disk| disk.f_bavail * disk.f_frsize)
            .saturating_sub(self.reserve_bytes)
    }
}

/// How far one round of a restore has come.
pub(super) struct Gauge {
    room: Room,
    /// What the state store had on the disk before.
    held_bytes: u64,
    /// That, and what was free then.
    had_bytes: u64,
    tables: Mutex<BTreeMap<TableId, Tally>>,
}

#[derive(Default)]
struct Tally {
    /// What its pieces take in the checkpoint store: those that have yet to begin, that are being loaded, and that are.
    waiting_bytes: u64,
    loading_bytes: u64,
    loaded_bytes: u64,
    /// What the loaded ones take on the disk.
    written_bytes: u64,
}

impl Tally {
    /// The least that pieces of so many bytes will take on the disk. It is 0 until enough have shown that. No
    /// growth is assumed, since a tiny or very regular piece grows many times more than the others.
    fn on_disk(&self, bytes: u64) -> u64 {
        let unmeasured_bytes = self.waiting_bytes + self.loading_bytes;
        if self.loaded_bytes <= unmeasured_bytes / MEASURED_PARTS {
            return 0;
        }
        let scaled = u128::from(bytes) * u128::from(self.written_bytes.min(self.loaded_bytes));
        (scaled / u128::from(self.loaded_bytes)) as u64
    }
}

impl Gauge {
    pub fn new(room: Room, held_bytes: u64, pieces: &[Piece]) -> Gauge {
        let mut tables = BTreeMap::<TableId, Tally>::new();
        for piece in pieces {
            tables.entry(piece.table).or_default().waiting_bytes += piece.bytes;
        }
        let had_bytes = held_bytes.saturating_add(room.free_bytes());
        Gauge { room, held_bytes, had_bytes, tables: Mutex::new(tables) }
    }

    /// Fails once the reserve is touched. The first pieces are loaded side by side, before any has given a measure.
    pub fn check(&self) -> Result<(), NoRoom> {
        if self.room.is_spare() { Ok(()) } else { Err(self.refusal()) }
    }

    /// Runs `load`, which says what it has written, unless the pieces that have yet to begin will not fit.
    pub fn load<E: From<NoRoom>>(
        &self,
        piece: &Piece,
        load: impl FnOnce() -> Result<u64, E>,
    ) -> Result<(), E> {
        let waiting_bytes = self.sum(|tally| tally.on_disk(tally.waiting_bytes));
        if waiting_bytes >= self.room.free_bytes() {
            return Err(self.refusal().into());
        }
        self.edit(piece, |tally| {
            tally.waiting_bytes -= piece.bytes;
            tally.loading_bytes += piece.bytes;
        });
        let written_bytes = load()?;
        self.edit(piece, |tally| {
            tally.loading_bytes -= piece.bytes;
            tally.loaded_bytes += piece.bytes;
            tally.written_bytes += written_bytes;
        });
        Ok(())
    }

    /// It counts from an empty folder.
    pub fn refusal(&self) -> NoRoom {
        let used_bytes = self.held_bytes + self.sum(|tally| tally.written_bytes);
        let missing_bytes =
            self.sum(|tally| tally.on_disk(tally.waiting_bytes + tally.loading_bytes));
        NoRoom {
            folder: self.room.folder.clone(),
            needed_bytes: (used_bytes + missing_bytes).max(self.had_bytes.saturating_add(1 << 20)),
            free_bytes: self.had_bytes,
        }
    }

    fn sum(&self, bytes: impl Fn(&Tally) -> u64) -> u64 {
        self.tables.lock().values().map(bytes).sum()
    }

    fn edit(&self, piece: &Piece, edit: impl FnOnce(&mut Tally)) {
        edit(self.tables.lock().entry(piece.table).or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fair_part_of_a_table_speaks_for_the_rest_and_never_for_growth() {
        let rest_on_disk = |loaded_bytes, written_bytes| {
            let tally =
                Tally { waiting_bytes: 8000, loading_bytes: 0, loaded_bytes, written_bytes };
            tally.on_disk(tally.waiting_bytes)
        };
        assert_eq!(rest_on_disk(0, 0), 0);
        assert_eq!(rest_on_disk(80, 1100), 0, "a piece of one row");
        assert_eq!(rest_on_disk(2000, 50_000), 8000, "rows that compress well by columns");
        assert_eq!(rest_on_disk(2000, 500), 2000, "layers that replace each other");
    }
}
