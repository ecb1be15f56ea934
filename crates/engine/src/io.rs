//! Everything that goes into a [`crate::Replica`] and comes out of it.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{CalendarTime, StreamId, TableId};
use ledgerline_protocol::mark::Published;
use ledgerline_protocol::schemas::Resolution;
use ledgerline_protocol::topics::{GroupCall, Produced, Verdict};
use ledgerline_protocol::{
    Chunk, Decision, Epoch, LaneId, Message, Name, NodeId, Partition, Payload, Pedigree, Position,
    Post, PostReply, Proposal, Read, Reply, Results, Seal,
};
use ledgerline_release::Format;

use crate::{
    Changes, EvictedTable, Fetch, Fetched, Finished, FoundTimers, Job, Part, SetAside, Shown,
    TimerSearch, Trace,
};

/// Something that happened.
pub enum Input {
    /// A source partition exists. Repeats, and partitions of other shards' lanes, are ignored.
    Partition(Partition),
    /// Records of a followed partition. Each chunk starts where the last one ended.
    Source(Chunk),
    /// The one answer to a [`LogCommand::ReadLog`].
    Log {
        /// The lane that was read.
        lane: LaneId,
        /// Durable records with their offsets, in order, starting at the offset asked for.
        records: Vec<(i64, Bytes)>,
        /// Whether the lane held no more durable records when these were read.
        at_end: bool,
    },
    /// A message from a peer, with the pedigree of the replica that sent it.
    Peer(NodeId, Pedigree, Message),
    /// A new connection with this peer is up; earlier messages in either direction may be lost.
    Connected(NodeId),
    /// A job that ran.
    Finished(Finished),
    /// Rows from the state store.
    Fetched(Fetched),
    /// The answer to an [`Output::FindTimers`].
    TimersFound(FoundTimers),
    /// The answer to an [`Output::LookUpSchema`].
    Schema {
        /// The lane that asked.
        lane: LaneId,
        /// The id that it asked about.
        id: u32,
        /// What the registry has said.
        resolution: Resolution,
    },
    /// A look-up has ended without an answer. The lane asks again if an event still needs that schema.
    SchemaUnsettled {
        /// The lane that asked.
        lane: LaneId,
        /// The id that it asked about.
        id: u32,
    },
    /// The calendar times between which the present lies; `None` if the shell knows none. Batches
    /// carry the last end that was given, and a timer is offered only once the start has reached it.
    /// No events are ordered after a `None`, nor before the first time if the application has timers.
    Calendar(Option<std::ops::RangeInclusive<CalendarTime>>),
    /// The ledger records this format, so new batches may have it.
    Format(Format),
    /// The state store has tables that could be resident. [`Output::ReadyForTables`] answers it.
    TablesOffered,
    /// By how many bytes a resident table may grow from now on; `None` if its memory is needed. It
    /// is ignored unless the table is resident.
    Room(TableId, Option<usize>),
    /// A client of this node wants to read. The reply may never come; then ask with a new ticket.
    Read(Read),
    /// A client of this node has posted events. The replica sees to it that they run once, and
    /// that [`Output::Posted`] answers them, unless it ends first.
    Post {
        /// The request, with a ticket of this node.
        post: Post,
        /// False if an earlier replica was given it too.
        is_new: bool,
    },
    /// The client of the posted request with this ticket number has given up. It may still run.
    Withdraw(u64),
    /// Clients of this node have produced these batches, for source partitions of the layout. Each has
    /// a ticket of this node with a higher number than any before, and gets one [`Output::Produced`].
    Produce(Vec<Produced>),
    /// The clients of the produced batches with these ticket numbers have given up. Those get no
    /// verdict, and run only if they are on their way into the order log already.
    WithdrawProduced(Vec<u64>),
    /// A posted request has expired. The reply may never come; then give another seal.
    Seal(Seal),
    /// A request about consumer groups. The reply may never come; then ask again.
    Group(GroupCall),
    /// An operator has decided something. The reply may never come; then propose it again.
    Propose(Proposal),
    /// A client wants a checkpoint at or after this epoch. Repeat it until one is complete.
    WantCheckpoint(Epoch),
    /// The node is about to stop, and every lane is to hold this back. Repeat it within a second.
    Leave(ledgerline_protocol::Hold),
    /// The next configuration is approved for good, so this one must end at the next checkpoint.
    /// Repeat it.
    EndConfiguration,
    /// This checkpoint's manifest is in the object store, and so were all before it.
    CheckpointComplete(Epoch),
    /// The state store now holds this checkpoint.
    CheckpointStored(Epoch),
    /// This part is [set aside](Output::SetAside), and the state store holds its rows.
    CheckpointSetAside(Epoch),
    /// The state store now holds the rows of the [`Output::Flush`].
    Flushed,
    /// This node saw these partitions hold this many results under their high watermarks.
    Published(Vec<Published>),
    /// The streams whose topics for posted events are lost. What waits for those holds up no request.
    PostedTopicsLost(Vec<StreamId>),
    /// Whether the publisher holds so many unpublished results that the sources must wait.
    Backlog(bool),
    /// Whether the order log is full. Events and reads then wait, and checkpoints make room.
    LogIsFull(bool),
    /// Whether this node reaches the leader of lane 0's log. If not, the ledger's time stands still.
    LogIsReached(bool),
    /// The order log has lost its end. This epoch ends in a checkpoint, and no later batch counts.
    /// It must come before any record, and to every replica.
    LogEndsAt(Epoch),
    /// The shell has found a reason to stop. Peers hear of it as if the replica had found it.
    Stop(Stop),
}

/// Something for the shell to do. None of it may block the replica.
pub enum Output {
    /// Work for the sources, the order log or the publisher.
    Log(LogCommand),
    /// Work for the mesh.
    Mesh(MeshCommand),
    /// Run this on any thread, and answer with [`Input::Finished`].
    Job(Job),
    /// Read these rows from the state store on any thread, and answer with [`Input::Fetched`].
    Fetch(Fetch),
    /// Run this on the state store on any thread, and answer with [`Input::TimersFound`]. A table of
    /// timers must never be resident.
    FindTimers(TimerSearch),
    /// Ask the schema registry until it gives a definite answer, and pass that on as [`Input::Schema`].
    /// Or give up, with [`Input::SchemaUnsettled`].
    LookUpSchema {
        /// The lane that asks.
        lane: LaneId,
        /// The schema's id.
        id: u32,
        /// How long to wait before the first request.
        after: Duration,
    },
    /// Tables may be [adopted](crate::Replica::adopt), before the replica is next polled.
    ReadyForTables,
    /// A table is resident no longer. The state store must have its rows before the replica is
    /// polled again, so that it answers fetches from them and they miss no checkpoint.
    Evicted(EvictedTable),
    /// Answers to this node's reads and proposals. One may come twice, or be meant for an earlier
    /// process.
    Replies(Vec<Reply>),
    /// Answers to this replica's [`Input::Post`]s. A request gets its lines' results once each and
    /// in order, until it has them all or is refused.
    Posted(Vec<PostReply>),
    /// The final verdicts on this replica's [`Input::Produce`]d batches, by their tickets' numbers.
    /// `None` if it has [given up](crate::PRODUCE_PATIENCE) on one, which may still have been taken.
    Produced(Vec<(u64, Option<Verdict>)>),
    /// Consumers of native topics may see these records. They follow those of the checkpoint.
    Shown(Shown),
    /// Upload this part. Once its checkpoint is complete, put it into the state store and answer
    /// with [`Input::CheckpointStored`]. Keep the part until after that answer.
    Save(Part),
    /// Memory is getting short. If the checkpoint store is down, have the waiting parts wait on
    /// disk, put their rows into the state store as a flush does, and answer for each with
    /// [`Input::CheckpointSetAside`]. They are still to be uploaded and stored, in order.
    SetAside(SetAside),
    /// These rows have outgrown the memory before their checkpoint. Put them into the state store,
    /// and answer with [`Input::Flushed`]. They belong to the next part, before its own rows, and
    /// no other replica may start from that state store unless the part is stored. All earlier
    /// parts have been.
    Flush(Changes),
    /// This checkpoint is complete, and so are all before it. It may be ahead of this node.
    Complete(Epoch),
    /// An epoch is done here.
    Done(Trace),
    /// The replica is too far behind, or its configuration is over. Drop it, and start again from
    /// the newest complete checkpoint, in that checkpoint's configuration.
    StateSync,
    /// Stop the node. The replica does nothing more.
    Stop(Stop),
}

/// Why a node must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// Two replicas made different payloads. No node may go on until a person has looked.
    #[error("replicas disagree: {0}. The application is not deterministic, or a machine is faulty")]
    Diverged(String),
    /// A batch came to something else than this same build's receipt says.
    #[error(
        "{0}. The application is not deterministic, or a machine is faulty; \"When a replay gives \
         other results\" in docs/how-to/disagreements.md has the steps"
    )]
    Changed(String),
    /// This build differs from the one that answers for the ledger. Only this node must stop.
    #[error(
        "this build disagrees with the ledger: {0}. It has answered nothing that differs. The \
         ledger goes on wherever the build that answered last runs, so start that one here. Release \
         changed logic as a new version; see \"Deploying a build\" in docs/how-to/deploy-application.md. \
         If that build cannot give those results again either, stop every node and run `results \
         accept-changes`; see docs/how-to/disagreements.md"
    )]
    Disagrees(String),
    /// An earlier start has shown that, here or on another node, or the ledger's samples do.
    #[error(
        "this build disagrees with the ledger: {0}. Start the build that answered last, and release \
         changed logic as a new version. To ship it under this version, run `version hotfix` with this \
         executable, and start it again; see \"Deploying a build\" in docs/how-to/deploy-application.md"
    )]
    Refused(String),
    /// The order log or a peer gave bytes that pass their checksum and still make no sense.
    #[error("{0}. Check that every node runs the same binary, then restart this node")]
    Corrupt(String),
    /// This node's disk has failed under its [`ExpiringRows`](crate::ExpiringRows).
    #[error(
        "cannot keep the rows whose expiries the change feed must publish: {0}. Make room on this \
         node's disk or replace it, then restart the node"
    )]
    ExpiringRowsLost(String),
}

/// Work for the sources, the order log or the publisher.
#[derive(Clone, Debug)]
pub enum LogCommand {
    /// Send [`Input::Source`] for this partition from this position on, until paused. A reader that
    /// is already past `from` goes on from where it is, unless its trail contradicts that one.
    /// It is first said once the lane is at its end.
    Follow {
        /// The partition to read.
        partition: Partition,
        /// Everything before this is ordered or already handed over.
        from: Position,
    },
    /// Like `Follow`, but a reader that is past `from` goes back, as it may have read another log.
    Rewind {
        /// The partition to read.
        partition: Partition,
        /// Everything before this is ordered or already handed over.
        from: Position,
    },
    /// Stop reading this partition for now. Chunks that were already read must still be sent.
    Pause(Partition),
    /// Answer with one [`Input::Log`] of a few MiB at most, as soon as there is a record at
    /// `offset`. If there is none yet and the lane's last answer was not `at_end`, say so at once.
    ReadLog {
        /// The lane to read.
        lane: LaneId,
        /// The first offset wanted.
        offset: i64,
        /// Whether the replica passes over the batches there, and will come back for them.
        only_receipts: bool,
    },
    /// Append a record, after those asked for before. It may be dropped, reordered or doubled,
    /// at a cost in time only.
    Append {
        /// The lane to append to.
        lane: LaneId,
        /// The record's value: a batch, or receipts.
        batch: Bytes,
    },
    /// One lane's results for one epoch. Each partition's results come in order, without gaps.
    Publish {
        /// The results, by partition.
        results: Vec<Results>,
        /// Whether this replica fills the lane, and so should publish without waiting.
        leading: bool,
    },
    /// A sibling saw these partitions hold this many results. It is only a hint.
    PublishedElsewhere(Vec<Published>),
    /// One of this shard's lanes now holds this decision. Those from before the replica's start
    /// are in its checkpoint, and are not said again.
    Decided(Decision),
}

/// Work for the mesh. A node never addresses itself.
#[derive(Clone, Debug)]
pub enum MeshCommand {
    /// Send a message, or drop it if the peer is down or slow.
    Send(NodeId, Message),
    /// Keep this payload until it is retired. Losing it can make a peer's recovery impossible.
    Keep(Payload),
    /// Send, as [`Message::Payload`], those of these that are kept.
    Resend(NodeId, Vec<Name>),
    /// Payloads up to and including this epoch are no longer needed.
    Retire(Epoch),
}
