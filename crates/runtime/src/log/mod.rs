//! The sources, the order log and the results, as one thing that a replica gives commands to.
//!
//! A cluster keeps its order log on log servers, and the other two in Kafka. The embedded ledger has
//! no sources, keeps its order log in local files, and hands results only to their clients.

pub mod cluster;
pub mod embedded;
mod kafka_reach;
pub mod order;

use ledgerline_engine::LogCommand;
use ledgerline_protocol::{Checkpoint, Epoch, LaneId, SourceState};
use ledgerline_support::{Alert, HeldResults, KafkaTimes, SourceLag};

/// One replica's sources, order log and publisher. It answers through [`Inputs`](ledgerline_support::Inputs),
/// and stops when it is dropped. None of its methods may block.
pub trait Log: Send + Sync {
    /// Carries out a command of the replica.
    fn handle(&self, command: LogCommand);

    /// Why posted events should be turned away at once, if the order log is known to take none.
    fn refusal(&self) -> Option<String> {
        None
    }

    /// If there are log servers, those that answer, with their clocks in milliseconds since 1970.
    fn clocks(&self) -> Option<Vec<(String, u64)>> {
        None
    }

    /// The log server that leads a lane, if there are log servers and one does.
    fn leader_of(&self, _lane: LaneId) -> Option<String> {
        None
    }

    /// Says that the replica has run some of this epoch, which took a batch of every lane.
    fn ran(&self, _epoch: Epoch) {}

    /// Says that a checkpoint is complete, so that the results up to it need not stay in memory.
    fn completed(&self, _checkpoint: Epoch) {}

    /// Deletes, in the background, what the order log holds before `oldest_kept`. A node that
    /// starts from an older checkpoint does a state sync. Failing to delete is not an error.
    fn retire(&self, oldest_kept: &Checkpoint);

    /// Says how far the source partitions have results.
    fn answered(&self, _sources: Vec<SourceState>) {}

    /// How far the replica is behind each source, if those are kept elsewhere.
    fn lag(&self) -> Vec<SourceLag> {
        Vec::new()
    }

    /// Where the time of events that come through Kafka goes.
    fn kafka_times(&self) -> KafkaTimes {
        KafkaTimes::default()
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
