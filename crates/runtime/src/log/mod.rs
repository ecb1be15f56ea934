//! What a replica reads and writes outside itself: the [`Order`] log, [`Sources`] and a [`Sink`].
//!
//! A cluster keeps its order log on log servers, and the other two in Kafka. The embedded ledger has
//! no sources, keeps its order log in local files, and hands results only to their clients.
//!
//! Each answers through [`Inputs`](ledgerline_support::Inputs), and stops when it is dropped. None
//! of their methods may block.

pub mod cluster;
mod early;
pub mod embedded;
mod kafka_reach;
pub mod order;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_engine::LogCommand;
use ledgerline_order_log::ClockReadings;
use ledgerline_protocol::{
    Checkpoint, Decision, Epoch, LaneId, Partition, Position, Published, Receipts, Results,
    SourceState,
};
use ledgerline_support::{Alert, HeldResults, KafkaTimes, OutputPage, PageWanted, SourceLag};

use crate::status::Status;

/// The lanes of one shard.
pub trait Order: Send + Sync {
    /// Carries out [`LogCommand::ReadLog`].
    fn read(&self, lane: LaneId, offset: i64, only_receipts: bool);

    /// Carries out [`LogCommand::Append`].
    fn append(&self, lane: LaneId, record: Bytes);

    /// Ends once the replica has taken in a batch of every epoch that the order log has by now. It
    /// adds nothing to that log. `None` if it cannot tell.
    fn until_read(&self) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// Whether some lane has resumed and has had no record since, as the leaders of all lanes say.
    fn has_unused_lane(&self) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(false))
    }

    /// Says that the replica has run some of this epoch, which took a batch of every lane.
    fn ran(&self, _epoch: Epoch) {}

    /// Deletes, in the background, what the order log holds before `oldest_kept`. A node that
    /// starts from an older checkpoint does a state sync. Failing to delete is not an error.
    fn retire(&self, _oldest_kept: &Checkpoint) {}

    /// Why posted events should be turned away at once, if the order log is known to take none.
    fn refusal(&self) -> Option<String> {
        None
    }

    /// If there are log servers, those that answer, with their clocks in milliseconds since 1970.
    fn clocks(&self) -> Option<Vec<(String, u64)>> {
        None
    }

    /// Whether so many log servers are enough to give the time.
    fn are_a_quorum(&self, servers: usize) -> bool {
        servers > 1
    }

    /// What the log servers' clocks have shown just now, if there are any.
    fn clock_readings(&self) -> Option<ClockReadings> {
        None
    }

    /// The log server that leads a lane, if there are log servers and one does.
    fn leader_of(&self, _lane: LaneId) -> Option<String> {
        None
    }

    /// The log servers that do not answer this node.
    fn silent_servers(&self) -> Vec<String> {
        Vec::new()
    }

    /// What is wrong with single servers, while the rest of the ledger goes on.
    fn alerts(&self) -> Vec<Alert> {
        Vec::new()
    }

    /// What keeps it from making progress at the moment, with the cure.
    fn problem(&self) -> Option<String> {
        None
    }
}

/// Partitions of events that are kept elsewhere, and that the replica reads by position.
pub trait Sources: Send + Sync {
    /// Carries out [`LogCommand::Follow`].
    fn follow(&self, partition: Partition, from: Position);

    /// Carries out [`LogCommand::Rewind`].
    fn rewind(&self, partition: Partition, from: Position);

    /// Carries out [`LogCommand::Pause`].
    fn pause(&self, partition: Partition);

    /// Says that a lane holds an operator's decision about a source.
    fn decided(&self, decision: Decision);

    /// Says that the replica has just cut a batch.
    fn note_cut(&self);

    /// Says how far the partitions have results.
    fn answered(&self, sources: Vec<SourceState>);

    /// How far the replica is behind each partition.
    fn lag(&self) -> Vec<SourceLag>;

    /// Where the time of events that come through Kafka goes.
    fn kafka_times(&self) -> KafkaTimes;

    /// What is wrong with single partitions, while the rest of the ledger goes on.
    fn alerts(&self) -> Vec<Alert>;

    /// What keeps it from reading at all, with the cure.
    fn problem(&self) -> Option<String>;
}

/// Where results go, besides to the clients that wait for them.
pub trait Sink: Send + Sync {
    /// Carries out [`LogCommand::Publish`].
    fn publish(&self, results: Vec<Results>, leading: bool);

    /// Carries out [`LogCommand::PublishedElsewhere`].
    fn published_elsewhere(&self, counts: Vec<Published>);

    /// Says that a lane holds an operator's decision about held results.
    fn decided(&self, decision: Decision);

    /// Says that a checkpoint is complete, so that the results up to it need not stay in memory.
    fn completed(&self, checkpoint: Epoch);

    /// The same for a checkpoint whose part is set aside, from which this node can read them.
    fn set_aside(&self, checkpoint: Epoch);

    /// The partitions that wait for an operator's release.
    fn held_results(&self) -> Vec<HeldResults>;

    /// Reads back some of what any shard has published to an output.
    fn read(&self, wanted: PageWanted) -> BoxFuture<'static, anyhow::Result<OutputPage>>;
}

/// One replica's order log, with its sources and its sink if it has them.
pub struct Log {
    /// Every replica has one.
    pub order: Box<dyn Order>,
    /// None if all events are posted.
    pub sources: Option<Arc<dyn Sources>>,
    /// None if results go only to their clients.
    pub sink: Option<Arc<dyn Sink>>,
}

impl Log {
    /// A log without sources or a sink.
    pub fn of(order: impl Order + 'static) -> Log {
        Log { order: Box::new(order), sources: None, sink: None }
    }

    /// Carries out a command of the replica. One for a part that it lacks is dropped.
    pub fn handle(&self, command: LogCommand) {
        match (command, &self.sources, &self.sink) {
            (LogCommand::ReadLog { lane, offset, only_receipts }, ..) => {
                self.order.read(lane, offset, only_receipts);
            }
            (LogCommand::Append { lane, batch }, sources, _) => {
                let sources = sources.as_ref().filter(|_| !Receipts::are_in(&batch));
                self.order.append(lane, batch);
                sources.into_iter().for_each(|sources| sources.note_cut());
            }
            (LogCommand::Follow { partition, from }, Some(sources), _) => {
                sources.follow(partition, from);
            }
            (LogCommand::Rewind { partition, from }, Some(sources), _) => {
                sources.rewind(partition, from);
            }
            (LogCommand::Pause(partition), Some(sources), _) => sources.pause(partition),
            (LogCommand::Publish { results, leading }, _, Some(sink)) => {
                sink.publish(results, leading);
            }
            (LogCommand::PublishedElsewhere(counts), _, Some(sink)) => {
                sink.published_elsewhere(counts);
            }
            (LogCommand::Decided(decision @ Decision::ReleaseResults { .. }), _, sink) => {
                if let Some(sink) = sink {
                    sink.decided(decision);
                }
            }
            (LogCommand::Decided(decision), Some(sources), _) => sources.decided(decision),
            (
                LogCommand::Follow { .. }
                | LogCommand::Rewind { .. }
                | LogCommand::Pause(_)
                | LogCommand::Decided(_),
                None,
                _,
            )
            | (LogCommand::Publish { .. } | LogCommand::PublishedElsewhere(_), _, None) => {}
        }
    }

    /// Adds what the parts have to say to a node's status.
    pub fn report(&self, status: &mut Status) {
        let of_sources = self.sources.as_ref().and_then(|sources| sources.problem());
        status.problems.extend(of_sources.or_else(|| self.order.problem()));
        status.alerts.extend(self.order.alerts());
        status.silent_log_servers = self.order.silent_servers();
        if let Some(sources) = &self.sources {
            status.alerts.extend(sources.alerts());
            (status.sources, status.kafka) = (sources.lag(), sources.kafka_times());
        }
        if let Some(sink) = &self.sink {
            status.held_results = sink.held_results();
        }
    }
}
