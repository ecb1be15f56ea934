//! Tells a checkpoint of this history from one of an abandoned history.
//!
//! A checkpoint store that is put back from a backup goes on to reuse epochs for other events, so a
//! disk from before can look merely old. Each checkpoint therefore has a digest that covers its
//! parts and the digest before it, and a manifest remembers those of its recent ancestors.

use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// This covers over five hours at the default checkpoint interval. A state store that is older
/// cannot be matched to an ancestor, and is restored from scratch.
const REMEMBERED_CHECKPOINTS: usize = 2048;

/// Names one checkpoint among those of all histories. The default is a ledger's genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub Epoch, pub u64);

impl Stamp {
    /// Stands for rows that no complete checkpoint holds yet. No lineage includes it.
    pub const UNCONFIRMED: Stamp = Stamp(Epoch(0), 1);
}

/// The stamps of a checkpoint and its recent ancestors, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<Stamp>);

impl Lineage {
    /// The stamp of the checkpoint at `epoch`. If that is not remembered, it is one that no
    /// lineage [`includes`](Self::includes).
    pub fn stamp(&self, epoch: Epoch) -> Stamp {
        self.0.iter().rfind(|stamp| stamp.0 == epoch).copied().unwrap_or(Stamp(epoch, 0))
    }

    /// Whether that checkpoint is known to be this one or an ancestor.
    pub fn includes(&self, stamp: Stamp) -> bool {
        stamp == Stamp::default() || self.0.contains(&stamp)
    }

    /// The epochs of each remembered checkpoint's predecessor and of itself, newest first.
    pub(super) fn steps(&self) -> impl Iterator<Item = (Epoch, Epoch)> + '_ {
        let epochs = self.0.iter().rev().map(|stamp| stamp.0);
        let genesis = (self.0.len() < REMEMBERED_CHECKPOINTS).then_some(Epoch(0));
        epochs.clone().skip(1).chain(genesis).zip(epochs)
    }

    /// Moves on to the next checkpoint, which `content` describes.
    pub(super) fn extend(&mut self, epoch: Epoch, content: &[u8]) {
        let previous = self.0.last().copied().unwrap_or_default();
        self.0.push(Stamp(epoch, xxh3_64_with_seed(content, previous.1)));
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_CHECKPOINTS));
    }
}
