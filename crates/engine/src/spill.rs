//! A place outside memory for what an oversized epoch leaves behind.
//!
//! An epoch's written rows and results are needed until a checkpoint holds them, and a checkpoint
//! can only follow a whole epoch. So slices cannot bound them, and the shell is asked to.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_protocol::Spillable;

/// Where a shell keeps bytes outside memory.
pub trait SpillStore: Send + Sync {
    /// Returns the same bytes, wherever it has put them.
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes;

    /// So many kept bytes are about to be read, which may bring them back into memory.
    fn note_reading(&self, bytes: usize);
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

    /// Whoever goes quickly through many kept bytes says so, piece by piece.
    pub fn note_reading(&self, bytes: usize) {
        self.0.iter().for_each(|store| store.note_reading(bytes));
    }
}
