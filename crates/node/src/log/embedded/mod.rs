//! The log of a ledger that is one process.
//!
//! Posted events go straight to the replica, which orders them into batches. One thread syncs those
//! batches to local files, and hands a batch back only once it is durable. An event that was posted
//! but not yet synced dies with the process, and never got a result.

mod frame;
mod order_log;
mod segments;
mod source;

use std::path::Path;
use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Checkpoint, LogCommand};

use self::order_log::OrderLog;
pub use self::segments::{AppendError, Segments};
use self::source::Source;
use super::{Log, Submission, SubmitError};
use crate::Inputs;

/// One source partition for each stream, and one lane.
pub struct EmbeddedLog {
    sources: Vec<Arc<Source>>,
    order_log: OrderLog,
}

impl EmbeddedLog {
    /// Opens the order log in `folder`. This blocks.
    pub fn start(
        folder: &Path,
        ledger: u64,
        application: &Application,
        inputs: &Inputs,
    ) -> anyhow::Result<Self> {
        let order_log = OrderLog::start(Segments::open(folder, ledger)?, inputs)?;
        let streams = (0..).map(StreamId).take(application.streams().len());
        let sources = streams.map(|stream| Arc::new(Source::new(stream, inputs.clone())));
        Ok(Self { sources: sources.collect(), order_log })
    }

    fn source(&self, stream: StreamId) -> &Arc<Source> {
        &self.sources[usize::from(stream.0)]
    }
}

impl Log for EmbeddedLog {
    fn handle(&self, command: LogCommand) {
        match command {
            LogCommand::Follow { partition, from } => self.source(partition.stream).follow(from),
            LogCommand::Pause(partition) => self.source(partition.stream).pause(),
            LogCommand::ReadLog { offset, .. } => self.order_log.read(offset as u64),
            LogCommand::Append { batch, .. } => self.order_log.append(batch),
            LogCommand::Publish { .. }
            | LogCommand::PublishedElsewhere(_)
            | LogCommand::Decided(_) => {}
        }
    }

    fn submit(&self, events: Submission) -> BoxFuture<'static, Result<(), SubmitError>> {
        let source = self.source(events.stream).clone();
        let problem = self.problem();
        Box::pin(async move {
            match problem {
                Some(problem) => Err(SubmitError::Unavailable(problem)),
                None => source.add(events).await,
            }
        })
    }

    fn retire(&self, oldest_kept: &Checkpoint) {
        self.order_log.retire(oldest_kept.lanes[0].log_offset as u64);
    }

    fn problem(&self) -> Option<String> {
        self.order_log.problem()
    }
}
