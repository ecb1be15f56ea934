//! The sources, the order log and the results, as one thing that a replica gives commands to.
//!
//! A cluster keeps its order log on log servers, and the other two in Kafka. The embedded ledger queues its events in memory, keeps its
//! order log in local files, and hands results only to the clients that wait for them.

pub mod cluster;
pub mod embedded;
pub mod kafka;
pub mod order;

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Checkpoint, Epoch, LogCommand, SourceState, Ticket};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::Inputs;
use crate::status::{Alert, HeldResults, SourceLag};

/// One replica's sources, order log and publisher. It answers through [`Inputs`](crate::Inputs),
/// and stops when it is dropped. None of its methods may block.
pub trait Log: Send + Sync {
    /// Carries out a command of the replica.
    fn handle(&self, command: LogCommand);

    /// Adds events, in their order, to one partition of their stream's source. None is added twice.
    ///
    /// Success promises nothing yet: only a ticket's reply says that its event is durable. The
    /// caller bounds how much is submitted and unanswered, and drops the future when it gives up.
    fn submit(&self, events: Submission) -> BoxFuture<'static, Result<(), SubmitError>>;

    /// Says that a checkpoint is complete, so that the results up to it need not stay in memory.
    fn completed(&self, _checkpoint: Epoch) {}

    /// Deletes, in the background, what the order log holds before `oldest_kept`. No node will
    /// ever start from an older checkpoint. Failing to delete is not an error.
    fn retire(&self, oldest_kept: &Checkpoint);

    /// Says how far the source partitions have results.
    fn answered(&self, _sources: Vec<SourceState>) {}

    /// How far the replica is behind each source, if those are kept elsewhere.
    fn lag(&self) -> Vec<SourceLag> {
        Vec::new()
    }

    /// What is wrong with single partitions or servers, while the rest of the ledger goes on.
    fn alerts(&self) -> Vec<Alert> {
        Vec::new()
    }

    /// The results partitions that wait for an operator's release. Each has an alert too.
    fn held_results(&self) -> Vec<HeldResults> {
        Vec::new()
    }

    /// What keeps it from making progress at the moment, with the cure, for `status`.
    fn problem(&self) -> Option<String> {
        None
    }
}

/// Events that one client posted to one stream.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The stream.
    pub stream: StreamId,
    /// The first event's ticket. The others have the numbers that follow it.
    pub first_ticket: Ticket,
    /// The request's body.
    pub body: Bytes,
    /// Where in `body` each event is. There is at least one.
    pub ranges: Vec<Range<usize>>,
}

impl Submission {
    /// Each event with its ticket. An event may be empty, or over the size limit.
    pub fn events(&self) -> impl ExactSizeIterator<Item = (Ticket, &[u8])> {
        self.ranges.iter().enumerate().map(|(index, range)| {
            let number = self.first_ticket.number + index as u64;
            (Ticket { number, ..self.first_ticket }, &self.body[range.clone()])
        })
    }
}

/// Why events could not be added to a source.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// None of them was added, and the same request may succeed later.
    #[error("{0}")]
    Unavailable(String),
    /// None of them was added, because the source does not take so much at once.
    #[error("{0}")]
    TooLarge(String),
    /// Some or all of them may have been added, and then they will take effect.
    #[error("{0}")]
    Unknown(String),
}

type Tasks = JoinSet<anyhow::Result<()>>;

/// Runs the tasks until the handle is dropped, and stops the node if any of them fails or panics.
fn supervise(mut tasks: Tasks, inputs: &Inputs) -> AbortOnDropHandle<()> {
    let inputs = inputs.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(ended) = tasks.join_next().await {
            match ended {
                Ok(Err(error)) => return inputs.fail(error),
                Err(error) if error.is_panic() => return inputs.fail(error.into()),
                Ok(Ok(())) | Err(_) => {}
            }
        }
    }))
}
