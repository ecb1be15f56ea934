//! The order log: one fsynced topic, with a partition for each lane and a record for each batch.
//!
//! Appending is best effort, because the engine repeats what does not show up and skips what shows
//! up twice. Only reading says that a batch is durable: Kafka serves nothing past the high
//! watermark, and that passes a record only when every replica in sync has fsynced it.

mod appender;
mod packing;
mod reader;

pub use self::appender::Appender;
pub use self::reader::Reader;
