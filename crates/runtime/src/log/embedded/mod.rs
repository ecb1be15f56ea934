//! The log of a ledger that is one process.
//!
//! Posted events go straight to the replica, which orders them into batches. One thread syncs those
//! batches to local files, and hands a batch back only once it is durable. An event that was posted
//! but not yet synced dies with the process, and never got a result.

mod frame;
mod order_log;
mod segments;
mod synced_end;

use std::path::Path;

use ledgerline_engine::LogCommand;
use ledgerline_protocol::Checkpoint;
use ledgerline_support::Inputs;

use self::order_log::OrderLog;
pub use self::segments::{AppendError, Segments};
use self::synced_end::SyncedEnd;
use super::Log;

/// One lane, and no sources.
pub struct EmbeddedLog {
    order_log: OrderLog,
}

impl EmbeddedLog {
    /// Opens the order log in `folder`. This blocks.
    pub fn start(folder: &Path, ledger: u64, inputs: &Inputs) -> anyhow::Result<Self> {
        let mut end = SyncedEnd::new(folder, ledger);
        let segments = Segments::open_reaching(folder, ledger, end.read()?)?;
        // A batch that was never synced before is durable now, and will be answered.
        end.write(segments.end_offset());
        Ok(Self { order_log: OrderLog::start(segments, end, inputs)? })
    }
}

impl Log for EmbeddedLog {
    fn handle(&self, command: LogCommand) {
        match command {
            LogCommand::ReadLog { offset, .. } => self.order_log.read(offset as u64),
            LogCommand::Append { batch, .. } => self.order_log.append(batch),
            LogCommand::Follow { .. }
            | LogCommand::Rewind { .. }
            | LogCommand::Pause(_)
            | LogCommand::Publish { .. }
            | LogCommand::PublishedElsewhere(_)
            | LogCommand::Decided(_) => {}
        }
    }

    fn refusal(&self) -> Option<String> {
        self.problem()
    }

    fn retire(&self, oldest_kept: &Checkpoint) {
        self.order_log.retire(oldest_kept.lanes[0].log_offset as u64);
    }

    fn problem(&self) -> Option<String> {
        self.order_log.problem()
    }
}
