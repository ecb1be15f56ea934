//! A place outside memory for what an oversized epoch leaves behind.
//!
//! An epoch's written rows and results are needed until a checkpoint holds them, and a checkpoint
//! can only follow a whole epoch. So slices cannot bound them, and the shell is asked to.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_protocol::{Results, Spillable};

/// Where a shell keeps bytes outside memory.
pub trait SpillStore: Send + Sync {
    /// Returns the same bytes, wherever it has put them.
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes;

    /// As [`keep`](Self::keep), for pieces that are to lie end to end. A store should not join them in memory.
    fn keep_joined(self: Arc<Self>, pieces: &[Spillable]) -> Bytes {
        self.keep(join(pieces))
    }

    /// So many kept bytes are about to be read, which may bring them back into memory.
    fn note_reading(&self, bytes: usize);
}

/// A copy of some pieces, end to end.
pub fn join(pieces: &[Spillable]) -> Bytes {
    let mut joined = Vec::with_capacity(pieces.iter().map(Spillable::len).sum());
    pieces.iter().for_each(|piece| piece.read(|piece| joined.extend_from_slice(piece)));
    joined.into()
}

/// Lets the shell move bytes out of memory. To the engine it is the identity function.
#[derive(Clone, Default)]
pub struct Spill(Option<Arc<dyn SpillStore>>);

impl Spill {
    /// Spills into `store`. The default leaves all bytes where they are.
    pub fn new(store: impl SpillStore + 'static) -> Spill {
        Spill::shared(Arc::new(store))
    }

    /// As [`Spill::new`], for a store that its owner still looks at.
    pub fn shared(store: Arc<dyn SpillStore>) -> Spill {
        Spill(Some(store))
    }

    /// Returns the same bytes, which may now be backed by a file.
    pub fn keep(&self, bytes: impl Into<Spillable>) -> Spillable {
        let bytes = bytes.into();
        let Some(store) = self.0.clone().filter(|_| !bytes.is_empty()) else { return bytes };
        // They may be spilled already, and a copy must not get checksums of their damage.
        let opened = bytes.open();
        let kept = store.keep(Bytes::clone(&opened));
        opened.check_again();
        kept.into()
    }

    /// Returns the pieces end to end, which may never have been in memory together.
    pub(crate) fn keep_joined(&self, pieces: &[Spillable]) -> Spillable {
        let store = self.0.clone().filter(|_| pieces.iter().any(|piece| !piece.is_empty()));
        store.map_or_else(|| join(pieces), |store| store.keep_joined(pieces)).into()
    }

    /// Keeps pieces in one file if they take more than `room_bytes`, as each may be too small for its own.
    pub(crate) fn keep_together(&self, pieces: Vec<&mut Spillable>, room_bytes: usize) {
        let bytes: usize = pieces.iter().map(|piece| piece.len()).sum();
        if self.0.is_none() || bytes <= room_bytes {
            return;
        }
        let joined = self.keep_joined(&Vec::from_iter(pieces.iter().map(|piece| (*piece).clone())));
        let mut start = 0;
        for piece in pieces {
            *piece = joined.slice(start..start + piece.len());
            start += piece.len();
        }
    }

    /// Whoever goes quickly through many kept bytes says so, piece by piece.
    pub fn note_reading(&self, bytes: usize) {
        self.0.iter().for_each(|store| store.note_reading(bytes));
    }
}

/// Results as a job makes them. No more than `room_bytes` of them stay in memory unspilled.
pub(crate) struct ResultPile<'a> {
    spill: &'a Spill,
    room_bytes: usize,
    pub pieces: Vec<Results>,
    /// The indexes of the pieces that are not spilled yet, and their size.
    loose: Vec<usize>,
    loose_bytes: usize,
}

impl<'a> ResultPile<'a> {
    pub fn new(spill: &'a Spill, room_bytes: usize) -> ResultPile<'a> {
        ResultPile { spill, room_bytes, pieces: Vec::new(), loose: Vec::new(), loose_bytes: 0 }
    }

    /// Adds a piece that is to be spilled whatever room there is.
    pub fn push_spilled(&mut self, piece: Results) {
        self.push(Results { records: self.spill.keep(piece.records), ..piece });
    }

    pub fn push(&mut self, piece: Results) {
        if self.spill.0.is_some() && !piece.records.is_spilled() {
            self.loose.push(self.pieces.len());
            self.loose_bytes += piece.bytes();
        }
        self.pieces.push(piece);
        if self.loose_bytes <= self.room_bytes {
            return;
        }
        let (loose, pieces) = (std::mem::take(&mut self.loose), self.pieces.iter_mut().enumerate());
        let pieces = pieces.skip(loose[0]).filter(|(index, _)| loose.binary_search(index).is_ok());
        self.spill.keep_together(pieces.map(|(_, piece)| &mut piece.records).collect(), 0);
        self.loose_bytes = 0;
    }
}
