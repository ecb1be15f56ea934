//! The bounds on an epoch's bytes. `docs/limits.md` explains them to users.

/// How much of an epoch is in memory or in a message at once.
///
/// The data that shards exchange depends on these, so all nodes must agree on them. They are
/// constants of the mesh protocol, which only the simulation changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// An executor lets further large reads wait for a later epoch once it has answered this much.
    pub read_bytes: usize,
    /// Replies to one node are split into messages of about this size.
    pub replies_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { read_bytes: 8 << 20, replies_bytes: 1 << 20 }
    }
}

impl Limits {
    /// A read whose answer is this small never waits for larger ones.
    pub(crate) fn small_read_bytes(&self) -> usize {
        self.read_bytes / 4096
    }
}
