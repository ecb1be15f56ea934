//! A place outside memory for what an oversized epoch leaves behind.
//!
//! An epoch's written rows and results are needed until a checkpoint holds them, and a checkpoint
//! can only follow a whole epoch. So slices cannot bound them, and the shell is asked to.

use std::sync::Arc;

use bytes::Bytes;

/// Lets the shell move bytes out of memory. To the engine it is the identity function.
#[derive(Clone, Default)]
pub struct Spill(Option<Arc<dyn Fn(Bytes) -> Bytes + Send + Sync>>);

impl Spill {
    /// `keep` must return the same bytes, wherever it has put them. The default leaves them be.
    pub fn new(keep: impl Fn(Bytes) -> Bytes + Send + Sync + 'static) -> Spill {
        Spill(Some(Arc::new(keep)))
    }

    /// Returns the same bytes, which may now be backed by a file.
    pub fn keep(&self, bytes: impl Into<Bytes>) -> Bytes {
        let bytes = bytes.into();
        match &self.0 {
            Some(keep) if !bytes.is_empty() => keep(bytes),
            _ => bytes,
        }
    }
}
