//! Record batches (format 2): the unit in which Kafka stores, checksums and compresses records.
//!
//! A batch is a fixed header followed by its records, which may be compressed as one block.
//! The reader reuses its buffers, and the writer appends to one, so neither allocates per record.
//! The reader also reads the formats 0 and 1, which Kafka 3 can still hold.

mod codecs;
mod compression;
mod header;
mod legacy;
mod produced;
mod reader;
mod record;
mod varint;
mod writer;

pub use compression::Compression;
pub use header::{Batch, Batches};
pub use produced::{Produced, ProducedLimits, Refusal, number_batch};
pub use reader::{Ending, Scratch};
pub use record::Record;
pub use writer::{BatchWriter, ProducerSequence};

const MAGIC: u8 = 2;
const HEADER_BYTES: usize = 61;

/// Why a batch cannot be read.
#[derive(Debug, Clone, thiserror::Error)]
pub enum BatchError {
    /// It breaks a rule of the format.
    #[error("invalid data from Kafka: {0}")]
    Invalid(String),
    /// It is not as it was written.
    #[error("{0}")]
    Damaged(String),
    /// It may well be valid, but this crate cannot read it.
    #[error("{0}")]
    Unsupported(String),
}

type Result<T, E = BatchError> = std::result::Result<T, E>;

/// Why the reading of a batch with a valid checksum goes no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Java's consumer fails here too.
    Fault(&'static str),
    /// This client cannot tell whether the rest is valid.
    Beyond(&'static str),
}

/// Where each field of the header starts.
mod at {
    pub const BASE_OFFSET: usize = 0;
    pub const LENGTH: usize = 8;
    /// Also where the bytes that `LENGTH` counts start.
    pub const LEADER_EPOCH: usize = 12;
    pub const MAGIC: usize = 16;
    pub const CRC: usize = 17;
    /// Also where the bytes that `CRC` covers start.
    pub const ATTRIBUTES: usize = 21;
    pub const LAST_OFFSET_DELTA: usize = 23;
    pub const BASE_TIMESTAMP: usize = 27;
    pub const MAX_TIMESTAMP: usize = 35;
    pub const PRODUCER_ID: usize = 43;
    pub const PRODUCER_EPOCH: usize = 51;
    pub const BASE_SEQUENCE: usize = 53;
    pub const RECORD_COUNT: usize = 57;
}

mod attribute {
    pub const COMPRESSION: i16 = 0b111;
    pub const LOG_APPEND_TIME: i16 = 1 << 3;
    pub const TRANSACTIONAL: i16 = 1 << 4;
    pub const CONTROL: i16 = 1 << 5;
    pub const DELETE_HORIZON: i16 = 1 << 6;
}

fn checksum(batch: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(&batch[at::ATTRIBUTES..])
}
