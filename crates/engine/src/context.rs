//! What all parts of a replica share: who it is, how far things are, and the way out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::CalendarTime;
use ledgerline_protocol::{
    Epoch, Layout, Malformed, Message, NodeId, PostOutcome, PostReply, Reply, Settings, ShardId,
    Ticket,
};
use ledgerline_release::Format;

use crate::builds::Builds;
use crate::guard::{Guard, Unfinished};
use crate::jobs::Product;
use crate::{Awaited, Job, LogCommand, MeshCommand, Output, Setup, Shown, Trace};

pub(crate) struct Context {
    pub setup: Arc<Setup>,
    pub now: Duration,
    /// The newest format that the shell or a batch has shown the ledger to record. Only new batches go by it.
    pub format: Format,
    /// The shell's last word on the calendar. Results depend only on what batches carry.
    pub calendar: Option<CalendarTime>,
    /// A calendar time that has surely come, even if the order log is further.
    pub surely_come: CalendarTime,
    /// Whether events wait for that word.
    pub awaits_calendar: bool,
    /// This replica has done all its duties up to this epoch.
    pub done: Epoch,
    /// The newest epoch known to have begun anywhere. Every lane owes batches up to it.
    pub begun: Epoch,
    /// When `begun` last rose.
    pub begun_at: Duration,
    /// How many transactions epoch `done` had.
    pub done_events: u32,
    /// The newest checkpoint known to be complete.
    pub complete: Epoch,
    /// The newest checkpoint whose part waits on this node's disk, or once did.
    pub set_aside: Epoch,
    /// As [`Saving::is_overrun`](crate::saving::Saving::is_overrun). No further epoch then runs.
    pub awaits_uploads: bool,
    /// The last epoch of this replica's configuration, once that is known.
    pub last: Option<Epoch>,
    /// Whether the next configuration is known to have begun.
    pub configuration_is_over: bool,
    /// The epochs after `done` that have begun and fit into the window.
    pub open: BTreeMap<Epoch, OpenEpoch>,
    /// The window reaches at least this far, for the sake of a build that waits to be named.
    pub window_widened_to: Epoch,
    /// Up to this epoch, the next is likely to wait until the owners have stored its rows.
    pub settling_is_urgent_until: Epoch,
    /// As [`Trace::skipped_bytes`].
    pub skipped_bytes: u64,
    pub builds: Builds,
    pub outputs: VecDeque<Output>,
    /// Gathered for each gateway, so that one message carries many.
    pub post_replies: BTreeMap<NodeId, Vec<PostReply>>,
}

pub(crate) struct OpenEpoch {
    pub trace: Trace,
    pub running_jobs: usize,
    /// When something last came for it.
    pub moved_at: Duration,
    /// Its records of native topics.
    pub shown: Vec<Shown>,
}

impl Context {
    /// A format is only ever raised, so a lane's rules never go back to an earlier release's.
    pub fn note_format(&mut self, seen: Format) {
        self.format = self.format.max(seen);
    }

    pub fn layout(&self) -> &Layout {
        &self.setup.layout
    }

    pub fn settings(&self) -> &Settings {
        &self.setup.settings
    }

    pub fn shard(&self) -> ShardId {
        self.setup.node.shard
    }

    /// The other replicas of this shard.
    pub fn siblings(&self) -> impl Iterator<Item = NodeId> + use<> {
        let node = self.setup.node;
        self.layout().nodes_of(node.shard).filter(move |&other| other != node)
    }

    /// The newest checkpoint that needs nothing more from memory.
    pub fn saved(&self) -> Epoch {
        self.complete.max(self.set_aside)
    }

    /// The last epoch that this replica has room for.
    pub fn window_end(&self) -> Epoch {
        self.done.plus(self.settings().window_epochs).max(self.window_widened_to)
    }

    /// Whether the last done epoch was at least half full.
    pub fn is_busy(&self) -> bool {
        let room = self.settings().batch_events * usize::from(self.layout().lanes);
        2 * self.done_events as usize >= room
    }

    /// How many epochs may be begun and not yet done.
    pub fn epochs_in_flight(&self) -> u64 {
        self.settings().epochs_in_flight
    }

    /// Whether an epoch is known to belong to a later configuration. It is known for certain once
    /// the plans of all epochs before it are here.
    pub fn is_beyond_configuration(&self, epoch: Epoch) -> bool {
        self.last.is_some_and(|last| epoch > last)
    }

    /// Notes an epoch that needs the one before it settled. Such epochs seldom come alone.
    pub fn note_serial(&mut self, epoch: Epoch) {
        let until = epoch.plus(self.settings().window_epochs);
        self.settling_is_urgent_until = self.settling_is_urgent_until.max(until);
    }

    pub fn learn_begun(&mut self, epoch: Epoch) {
        if epoch > self.begun {
            self.begun = epoch;
            self.begun_at = self.now;
        }
    }

    pub fn trace(&mut self, epoch: Epoch) -> &mut Trace {
        &mut self.open_epoch(epoch).trace
    }

    /// Notes what has come for an epoch, so that a slow one can tell what it waited for.
    pub fn note_arrival(&mut self, epoch: Epoch, awaited: Awaited) {
        let Some(OpenEpoch { trace, moved_at, .. }) = self.open.get_mut(&epoch) else { return };
        let waited = self.now - std::mem::replace(moved_at, self.now);
        if trace.longest_wait.is_none_or(|(_, longest)| waited > longest) {
            trace.longest_wait = Some((awaited, waited));
        }
    }

    pub fn open_epoch(&mut self, epoch: Epoch) -> &mut OpenEpoch {
        self.open.get_mut(&epoch).expect("only open epochs are worked on")
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn log(&mut self, command: LogCommand) {
        self.output(Output::Log(command));
    }

    pub fn mesh(&mut self, command: MeshCommand) {
        self.output(Output::Mesh(command));
    }

    /// Sends a message to each of these nodes, apart from this one.
    pub fn tell(&mut self, nodes: impl IntoIterator<Item = NodeId>, message: Message) {
        for node in nodes {
            if node != self.setup.node {
                self.mesh(MeshCommand::Send(node, message.clone()));
            }
        }
    }

    /// Sends replies to the node where their clients wait, which may be this one.
    pub fn reply(&mut self, node: NodeId, replies: Vec<Reply>) {
        if node == self.setup.node {
            self.output(Output::Replies(replies));
        } else if self.layout().contains(node) {
            let (mut message, mut bytes) = (Vec::new(), 0);
            for reply in replies {
                if bytes >= self.layout().limits.replies_bytes {
                    self.tell([node], Message::Replies(std::mem::take(&mut message)));
                    bytes = 0;
                }
                bytes += reply.body.len();
                message.push(reply);
            }
            self.tell([node], Message::Replies(message));
        }
    }

    /// Gives a ticket its empty reply.
    pub fn acknowledge(&mut self, Ticket { node, number }: Ticket) {
        self.reply(node, vec![Reply { number, body: Default::default() }]);
    }

    pub fn reply_to_post(&mut self, Ticket { node, number }: Ticket, outcome: PostOutcome) {
        self.post_replies.entry(node).or_default().push(PostReply { number, outcome });
    }

    pub fn tell_everyone(&mut self, message: Message) {
        let setup = self.setup.clone();
        self.tell(setup.layout.all_nodes(), message);
    }

    /// Hands out a job. Its epoch stays open until it has finished.
    pub fn spawn(
        &mut self,
        epoch: Epoch,
        urgency: Urgency,
        work: impl FnOnce(&Setup) -> Result<Product, Malformed> + Send + 'static,
    ) {
        self.spawn_guarded(epoch, urgency, |setup, _| Ok(work(setup)?));
    }

    /// Hands out a job that calls the application.
    pub fn spawn_guarded(
        &mut self,
        epoch: Epoch,
        urgency: Urgency,
        work: impl FnOnce(&Setup, &dyn Guard) -> Result<Product, Unfinished> + Send + 'static,
    ) {
        self.open_epoch(epoch).running_jobs += 1;
        let setup = self.setup.clone();
        self.output(Output::Job(Job {
            epoch,
            urgency,
            setup,
            work: Box::new(work),
            is_counted: true,
        }));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    RunsBeside,
    /// The job takes tens of MiB, so only a few such may run at a time.
    TakesTurns,
    /// The hub's turn may be waiting for it.
    Serial,
}
