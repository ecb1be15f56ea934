//! Reading an output from an offset, wherever its topic is.

use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Partition, Results};

/// Some records of one partition.
#[derive(Clone, Copy, Debug)]
pub struct PageWanted {
    /// The partition.
    pub partition: Partition,
    /// The first record's offset, or `None` for the oldest that is kept.
    pub offset: Option<u64>,
    /// About how much to read.
    pub bytes: usize,
    /// How long to wait if there is no such record yet.
    pub wait: Duration,
}

/// What a read has found.
#[derive(Debug)]
pub enum OutputPage {
    /// Any number of records.
    Records {
        /// The offsets that were read. The next read begins at their end.
        offsets: Range<u64>,
        /// The records, numbered by their offsets. The first piece may begin earlier.
        pieces: Vec<Results>,
    },
    /// Retention has deleted the record.
    Gone {
        /// The oldest offset that is kept.
        start: u64,
    },
}
