//! The log of a ledger that is one process.
//!
//! Posted events go straight to the replica, which orders them into batches. One thread syncs those
//! batches to local files, and hands a batch back only once it is durable. An event that was posted
//! but not yet synced dies with the process, and never got a result.

mod frame;
mod lending;
mod order_log;
mod segments;
mod synced_end;
mod tail;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_protocol::{Checkpoint, LaneId};
use ledgerline_support::Inputs;
use ledgerline_support::lenders::Lenders;

use self::order_log::OrderLog;
pub use self::segments::{AppendError, Segments};
use self::synced_end::SyncedEnd;
pub(crate) use self::tail::Tail;
use super::Order;

/// One lane, and no sources.
pub struct EmbeddedLog {
    order_log: OrderLog,
}

impl EmbeddedLog {
    /// Opens the order log in `folder`. This blocks.
    pub fn start(folder: &Path, ledger: u64, inputs: &Inputs) -> anyhow::Result<Self> {
        Self::start_lending(folder, ledger, inputs, Arc::default())
    }

    /// The same, and lists its finished files among the `lenders`.
    pub fn start_lending(
        folder: &Path,
        ledger: u64,
        inputs: &Inputs,
        lenders: Arc<Lenders>,
    ) -> anyhow::Result<Self> {
        let mut end = SyncedEnd::new(folder, ledger);
        let mut segments = Segments::open_reaching(folder, ledger, end.read()?)?;
        segments.lenders = lenders;
        // A batch that was never synced before is durable now, and will be answered.
        end.write(segments.end_offset());
        Ok(Self { order_log: OrderLog::start(segments, end, ledger, inputs)? })
    }
}

impl Order for EmbeddedLog {
    /// Its one replica has begun every epoch itself.
    fn until_read(&self) -> Option<futures::future::BoxFuture<'static, ()>> {
        Some(Box::pin(async {}))
    }

    fn read(&self, _lane: LaneId, offset: i64, _only_receipts: bool) {
        self.order_log.read(offset as u64);
    }

    fn append(&self, _lane: LaneId, record: Bytes) {
        self.order_log.append(record);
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
