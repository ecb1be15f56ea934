//! The bounds on an epoch's bytes. `docs/reference/limits.md` explains them to users.

use ledgerline_api::erased::MAX_TRANSACTION_BYTES;

/// About what a declared key takes beside its bytes, in its lane and at its owner.
pub const KEY_OVERHEAD_BYTES: usize = 48;

/// About what a key takes at the hub, with its slot, its write and a small row before and after.
pub const HUB_KEY_BYTES: usize = 128;

/// Outcomes and results of up to this size each are allowed for in the number of a batch's events.
/// Larger ones are spilled to disk.
pub const USUAL_OUTCOME_BYTES: usize = 512;

/// How much of an epoch is in memory or in a message at once.
///
/// The payloads that shards exchange depend on these, so all nodes must agree on them. They are
/// constants of the mesh protocol, which only the simulation changes. No result depends on any but
/// `transaction_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// An event whose declared rows are larger than this in all is rejected.
    pub transaction_bytes: usize,
    /// The hub borrows about this much at a time, and produces about as much before it hands
    /// that on. An epoch that needs more runs in several slices.
    pub slice_bytes: usize,
    /// An epoch of very many rows may borrow this much for each, though that is more than a slice.
    pub small_row_bytes: usize,
    /// What an epoch's declared keys may take, shared evenly among the lanes. The hub declares
    /// and runs the events beyond that, slice by slice.
    pub declared_bytes: usize,
    /// A lane lets further large reads wait for a later epoch once it has answered this much.
    pub read_bytes: usize,
    /// Replies to one node are split into messages of about this size.
    pub replies_bytes: usize,
    /// About how many events of a batch are declared and run together.
    pub chunk_events: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            transaction_bytes: MAX_TRANSACTION_BYTES,
            slice_bytes: 8 << 20,
            small_row_bytes: 64,
            declared_bytes: 48 << 20,
            read_bytes: 8 << 20,
            replies_bytes: 1 << 20,
            chunk_events: 2048,
        }
    }
}

impl Limits {
    /// A read whose answer is this small never waits for larger ones.
    pub fn small_read_bytes(&self) -> usize {
        self.read_bytes / 4096
    }

    /// The share of a slice for a loan of `rows`, out of all of its epoch's rows and lenders.
    /// The part that goes by lenders keeps a few large rows among many small ones from being withheld.
    pub fn loan_bytes(&self, rows: usize, all_rows: usize, lenders: usize) -> usize {
        let by_rows = self.slice_bytes * rows / all_rows.max(1);
        by_rows.max(rows * self.small_row_bytes) + self.slice_bytes / 4 / lenders
    }

    /// The hub or an owner keeps an epoch's rows for the window only if they take no more than this. They are
    /// those of so many `keys`, in one of so many `ranges`.
    pub fn kept_bytes(&self, keys: usize, ranges: usize) -> usize {
        (self.slice_bytes / 4 / ranges).max(4 * self.small_row_bytes * keys)
    }

    /// A range stores about this much of large early returns before its shard may make room.
    pub fn stored_bytes(&self) -> usize {
        self.slice_bytes / 8
    }

    /// The hub asks for about so many missed rows in one round.
    pub fn round_rows(&self) -> usize {
        (self.slice_bytes / 128).max(8)
    }

    /// A slice ends at its next miss once its rounds have brought this much.
    pub fn looked_up_bytes(&self) -> usize {
        2 * self.slice_bytes
    }

    /// One partition's results of one epoch are cut into pieces of about this size.
    pub fn results_bytes(&self) -> usize {
        self.slice_bytes / 2
    }
}
