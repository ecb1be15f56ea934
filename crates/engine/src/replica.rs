//! One replica of one shard: where inputs are routed, and epochs are opened and closed.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::table_of;

use crate::context::{Context, OpenEpoch};
use crate::exchange::Exchange;
use crate::groups::Groups;
use crate::home::{Declared, Home};
use crate::job::Product;
use crate::lane::{Lane, Pace};
use crate::rows::Rows;
use crate::saving::Saving;
use crate::shard::Shard;
use crate::transaction::is_stored_key;
use crate::{
    Checkpoint, Epoch, Finished, Input, LaneId, Layout, LogCommand, MeshCommand, Message, NodeId,
    Output, Progress, Read, Report, Settings, ShardId, Stop, Trace,
};

/// What a replica is told once, at its start.
#[derive(Clone)]
pub struct Setup {
    /// The application.
    pub application: Arc<Application>,
    /// The ledger's id, which every batch carries.
    pub ledger: u64,
    /// The number of the era, whose application and layout these are. A replica must hear only
    /// from peers of its own era.
    pub era: u32,
    /// The ledger's shape.
    pub layout: Layout,
    /// This node.
    pub node: NodeId,
    /// Pacing and bounds.
    pub settings: Settings,
}

/// One replica of one shard. Times are measured from any fixed moment, and never step back.
///
/// Give it inputs with [`Replica::handle`], then call [`Replica::poll`] until it returns `None`.
/// Poll again at [`Replica::deadline`] at the latest.
pub struct Replica {
    shard: Shard,
    lanes: Vec<Lane>,
    groups: Groups,
    saving: Saving,
    /// A client wants a checkpoint at or after this epoch.
    checkpoint_wanted: Epoch,
    /// Whether the next checkpoint is to be the era's last.
    ends_era: bool,
    /// Whether the publisher is full.
    backlog: bool,
    tell_progress_at: Duration,
    /// After a stop or a jump, the replica does nothing more.
    ended: bool,
}

impl Replica {
    /// Resumes after `checkpoint`, which the local store must hold.
    pub fn new(setup: Setup, checkpoint: &Checkpoint, now: Duration) -> Replica {
        assert!(setup.settings.window_epochs > setup.settings.epochs_in_flight);
        let done = checkpoint.epoch;
        let context = Context {
            setup: Arc::new(setup),
            now,
            done,
            begun: done,
            begun_at: now,
            complete: done,
            last: None,
            era_is_over: false,
            open: Default::default(),
            outputs: Default::default(),
        };
        let state_of = |lane: LaneId| checkpoint.lanes[usize::from(lane.0)].clone();
        let lanes = context.layout().lanes_of(context.shard());
        Replica {
            lanes: lanes.map(|lane| Lane::new(state_of(lane), &context)).collect(),
            groups: Groups::new(done),
            saving: Saving::new(done),
            checkpoint_wanted: done,
            ends_era: false,
            backlog: false,
            tell_progress_at: now,
            ended: false,
            shard: Shard {
                exchange: Exchange::new(&context),
                rows: Rows::new(&context.setup),
                home: Home::new(&context),
                context,
            },
        }
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, input: Input, now: Duration) {
        self.shard.context.now = now;
        if !self.ended {
            self.route(input).unwrap_or_else(|stop| self.stop(stop));
        }
    }

    /// Does what can be done, and returns the next thing for the shell to do.
    pub fn poll(&mut self, now: Duration) -> Option<Output> {
        self.shard.context.now = now;
        // Outputs leave between steps, so that lent rows don't wait for the next epoch's lookups.
        while self.shard.context.outputs.is_empty() && !self.ended {
            match self.step() {
                Ok(true) => {}
                Ok(false) => break,
                Err(stop) => self.stop(stop),
            }
        }
        self.shard.context.outputs.pop_front()
    }

    /// When to poll again if no input comes.
    pub fn deadline(&self) -> Duration {
        if self.ended {
            return Duration::MAX;
        }
        let lanes = self.lanes.iter().map(|lane| lane.sequencer.deadline());
        let others = [self.shard.exchange.deadline(), self.saving.jump_at(&self.shard.context)];
        lanes.chain(others).fold(self.tell_progress_at, Duration::min)
    }

    fn route(&mut self, input: Input) -> Result<(), Stop> {
        let context = &mut self.shard.context;
        match input {
            Input::Partition(partition) => {
                if let Some(lane) = find(&mut self.lanes, context.layout().lane_of(partition)) {
                    lane.sequencer.add_partition(partition);
                }
            }
            Input::Source(chunk) => {
                let lane = find(&mut self.lanes, context.layout().lane_of(chunk.partition));
                lane.expect("only followed partitions are read")
                    .sequencer
                    .handle_chunk(chunk, context)?;
            }
            Input::Log { lane, records, at_end } => {
                let lane = find(&mut self.lanes, lane).expect("only this home's lanes are read");
                lane.handle_records(records, at_end, context)?;
            }
            Input::Peer(from, message) if context.layout().contains(from) => {
                self.handle_message(from, message)?;
            }
            Input::Peer(..) => {}
            Input::Connected(peer) => {
                self.shard.exchange.ask_again(peer, context);
                let progress = self.progress();
                self.shard.context.tell([peer], Message::Progress(progress));
            }
            Input::Finished(finished) => self.handle_finished(finished)?,
            Input::Fetched(fetched) => {
                self.shard.rows.fill(&fetched);
                context.trace(fetched.epoch).fetched = Some(context.now);
            }
            Input::Read(read) => {
                let home = context.layout().home_of(lane_for(&read, context.layout()));
                context.tell(context.layout().nodes_of(home), Message::Read(read.clone()));
                self.queue_read(read);
            }
            Input::WantCheckpoint(epoch) => {
                let home = context.layout().home_of(LaneId(0));
                context.tell(context.layout().nodes_of(home), Message::WantCheckpoint(epoch));
                self.checkpoint_wanted = self.checkpoint_wanted.max(epoch);
            }
            Input::EndEra => {
                let home = context.layout().home_of(LaneId(0));
                context.tell(context.layout().nodes_of(home), Message::EndEra);
                self.ends_era = true;
            }
            Input::CheckpointComplete(epoch) => self.handle_complete(epoch),
            Input::CheckpointStored(epoch) => {
                self.saving.stored = self.saving.stored.max(epoch);
                self.shard.rows.forget_stored(epoch);
            }
            Input::Published(counts) => {
                context.tell(context.siblings(), Message::Published(counts))
            }
            Input::Backlog(backlog) => self.backlog = backlog,
        }
        Ok(())
    }

    fn handle_message(&mut self, from: NodeId, message: Message) -> Result<(), Stop> {
        let Shard { context, exchange, .. } = &mut self.shard;
        match message {
            Message::Data(data) => {
                exchange.receive(from, (data.name, data.digest), Some(data.body), context)?;
            }
            Message::Early(data) => exchange.receive_early(data, context)?,
            Message::Bundle(bundle) => exchange.handle_bundle(from, bundle, context)?,
            Message::Digests(digests) => {
                digests
                    .into_iter()
                    .try_for_each(|seen| exchange.receive(from, seen, None, context))?;
            }
            Message::Offer(name, digest, bytes) => {
                exchange.handle_offer(from, (name, digest), bytes, context)?;
            }
            Message::Want(names) => context.mesh(MeshCommand::Resend(from, names)),
            Message::Progress(progress) => {
                context.learn_begun(progress.begun);
                self.handle_complete(progress.complete);
                self.shard.exchange.peers.note_progress(from, progress, &self.shard.context);
            }
            Message::Begun(epoch) => context.learn_begun(epoch),
            Message::Appending(lane, epoch) => {
                context.learn_begun(epoch);
                if let Some(lane) = find(&mut self.lanes, lane) {
                    lane.sequencer.handle_announced(epoch, lane.logged(), context);
                }
            }
            Message::Published(counts) => context.log(LogCommand::PublishedElsewhere(counts)),
            Message::Read(read) => self.queue_read(read),
            Message::WantCheckpoint(epoch) => {
                self.checkpoint_wanted = self.checkpoint_wanted.max(epoch);
            }
            Message::EndEra => self.ends_era = true,
            Message::Replies(replies) => context.output(Output::Replies(replies)),
            Message::Diverged(reason) => return Err(Stop::Diverged(reason)),
        }
        Ok(())
    }

    fn handle_finished(&mut self, Finished { epoch, product }: Finished) -> Result<(), Stop> {
        let shard = &mut self.shard;
        shard.context.open_epoch(epoch).running_jobs -= 1;
        match product? {
            Product::Declared(lane, declared) => self.handle_declared(epoch, lane, declared),
            Product::DeclaredEarly(lane, digest, declared) => {
                let data = declared.for_planner(epoch, lane, shard.context.layout());
                if let Some(declared) =
                    shard.home.handle_declared_early((epoch, lane, digest), declared)
                {
                    return self.handle_declared(epoch, lane, declared);
                }
                let mut planners = shard.context.layout().nodes_of(ShardId(data.name.to));
                planners.try_for_each(|to| {
                    shard.exchange.send_early(data.clone(), to, &mut shard.context)
                })
            }
            Product::PlannedEarly(plans) => self.groups.handle_planned_early(epoch, plans, shard),
            Product::Data(all) => shard.exchange.spread(epoch, all, &mut shard.context),
            Product::Answers(lane, answers) => {
                shard.home.handle_answers(epoch, lane, answers, &mut shard.context);
                Ok(())
            }
        }
    }

    fn handle_declared(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        declared: Declared,
    ) -> Result<(), Stop> {
        let shard = &mut self.shard;
        shard.context.trace(epoch).declared = Some(shard.context.now);
        if let Some(lane) = find(&mut self.lanes, lane) {
            let (events, keys) = (declared.events(), declared.event_keys);
            lane.sequencer.handle_declared(events, keys, &shard.context);
        }
        let declared = Arc::new(declared);
        shard.home.handle_declared(epoch, lane, declared.clone());
        self.groups.handle_declared(epoch, lane, declared, shard)
    }

    fn handle_complete(&mut self, epoch: Epoch) {
        if self.saving.handle_complete(epoch, &mut self.shard.context) {
            let progress = self.refresh_progress();
            self.shard.exchange.spread_progress(progress, &mut self.shard.context);
        }
    }

    fn queue_read(&mut self, read: Read) {
        // Whatever enters the order log is replayed for ever, so it must be sound.
        let tables = self.shard.context.setup.application.tables().len();
        let is_sound = |key: &Vec<u8>| is_stored_key(key) && usize::from(table_of(key).0) < tables;
        if read.keys.len() <= Read::MAX_KEYS
            && read.keys.iter().all(is_sound)
            && let Some(lane) = find(&mut self.lanes, lane_for(&read, self.shard.context.layout()))
        {
            lane.sequencer.handle_read(read);
        }
    }

    /// Takes the most pressing step, and says whether there was one.
    fn step(&mut self) -> Result<bool, Stop> {
        self.open_epochs()?;
        if let Some(epoch) = self.shard.exchange.next_news() {
            self.groups.handle_data(epoch, &mut self.shard)?;
            return Ok(true);
        }
        if self.close_epoch() {
            return Ok(true);
        }
        let (pace, begun) = (self.pace(), self.shard.context.begun);
        self.lanes.iter_mut().for_each(|lane| lane.advance(&pace, &mut self.shard.context));
        if self.shard.context.begun > begun || !self.shard.context.outputs.is_empty() {
            return Ok(true);
        }
        if self.groups.step(&mut self.shard)? {
            return Ok(true);
        }
        self.keep_time();
        Ok(false)
    }

    fn open_epochs(&mut self) -> Result<(), Stop> {
        let shard = &mut self.shard;
        loop {
            let context = &mut shard.context;
            let epoch = context.done.plus(context.open.len() as u64).next();
            if epoch > context.begun.min(context.window_end()) {
                break;
            }
            let trace = Trace { epoch, begun: Some(context.now), ..Trace::default() };
            context.open.insert(epoch, OpenEpoch { trace, running_jobs: 0 });
            self.groups.open(epoch, shard);
        }
        let mut ready = Vec::new();
        for lane in &mut self.lanes {
            while let Some(cut) = lane.sequencer.cut.pop_front() {
                shard.home.handle_cut(lane.id(), cut, &mut shard.context);
            }
            while let Some(ordered) = lane.next_ordered(&shard.context) {
                let epoch = ordered.batch.header.epoch;
                let early = shard.home.handle_ordered(ordered, &mut shard.context);
                ready.extend(early.map(|declared| (epoch, lane.id(), declared)));
            }
        }
        ready
            .into_iter()
            .try_for_each(|(epoch, lane, declared)| self.handle_declared(epoch, lane, declared))
    }

    fn close_epoch(&mut self) -> bool {
        let Shard { context, home, exchange, .. } = &mut self.shard;
        let Some(oldest) = context.open.first_entry() else { return false };
        let epoch = *oldest.key();
        if oldest.get().running_jobs > 0 || !home.is_done_with(epoch) || !self.groups.close(epoch) {
            return false;
        }
        let trace = oldest.remove().trace;
        let time = trace.time;
        context.done = epoch;
        context.output(Output::Done(trace));
        exchange.settle(context);
        let (lanes, results) = home.close(epoch);
        self.saving.handle_done(time, lanes, results, &mut self.shard);
        true
    }

    fn keep_time(&mut self) {
        let now = self.shard.context.now;
        self.shard.exchange.ask_for_overdue(&mut self.shard.context);
        if self.tell_progress_at <= now {
            self.tell_progress_at = now + self.shard.context.settings().progress_interval;
            let progress = self.refresh_progress();
            self.shard.exchange.tell_progress(progress, &mut self.shard.context);
            // With stale peers forgotten, a lane that was held may go on.
            let pace = self.pace();
            self.lanes.iter_mut().for_each(|lane| lane.advance(&pace, &mut self.shard.context));
        }
        if self.saving.jump_at(&self.shard.context) <= now {
            self.ended = true;
            self.shard.context.output(Output::Jump);
        }
    }

    fn pace(&self) -> Pace {
        let context = &self.shard.context;
        let theirs = self.shard.exchange.peers.most_unsaved_bytes();
        let unsaved_bytes = self.saving.unsaved_bytes(&self.shard).max(theirs);
        let most = context.settings().unsaved_bytes;
        let enough = context.settings().checkpoint_bytes.min(most / 4);
        let early = if unsaved_bytes > enough { context.done } else { Epoch(0) };
        Pace {
            holding: self.backlog || unsaved_bytes > most,
            checkpoint_wanted: self.checkpoint_wanted.max(early),
            ends_era: self.ends_era,
        }
    }

    fn progress(&self) -> Progress {
        let Context { done, begun, complete, .. } = self.shard.context;
        Progress { done, begun, complete, unsaved_bytes: self.saving.unsaved_bytes(&self.shard) }
    }

    fn refresh_progress(&mut self) -> Progress {
        let Shard { context, exchange, .. } = &mut self.shard;
        exchange.settle(context);
        exchange.peers.forget_stale(context);
        self.progress()
    }

    fn stop(&mut self, stop: Stop) {
        let context = &mut self.shard.context;
        self.ended = true;
        context.outputs.clear();
        if let Stop::Diverged(reason) = &stop {
            context.tell_everyone(Message::Diverged(reason.clone()));
        }
        context.output(Output::Stop(stop));
    }

    /// Describes the replica's state.
    pub fn report(&self) -> Report {
        let Shard { context, exchange, .. } = &self.shard;
        let mut others = context.layout().all_shards().filter(|&shard| shard != context.shard());
        let leading = self.lanes.iter().filter(|lane| lane.sequencer.is_leading(context));
        Report {
            done: context.done,
            begun: context.begun,
            complete: context.complete,
            stored: self.saving.stored,
            caught_up: context.begun <= context.done.plus(2 * context.settings().epochs_in_flight)
                && self.lanes.iter().all(|lane| lane.reached_end)
                && others.all(|shard| exchange.peers.heard_from(shard)),
            holding: self.pace().holding,
            unsaved_bytes: self.saving.unsaved_bytes(&self.shard),
            leading_lanes: leading.map(|lane| lane.id().0).collect(),
            queued_events: self.lanes.iter().map(|l| l.sequencer.queued_events() as u64).sum(),
            waiting_for: self.waiting_for(),
        }
    }

    fn waiting_for(&self) -> Vec<String> {
        let Shard { context, exchange, rows, .. } = &self.shard;
        let Some(&epoch) = context.open.keys().next() else { return Vec::new() };
        let unlogged = self.lanes.iter().filter(|lane| lane.logged() < epoch);
        let batches =
            unlogged.map(|lane| format!("batch {epoch} of lane {} in the order log", lane.id()));
        let data = exchange.wanted(epoch);
        let data = data.map(|name| format!("{name} from shard {}", name.sender(context.layout())));
        let store =
            rows.await_store(context).then(|| "the local store to take in a checkpoint".into());
        let fetch = (!rows.are_fetched(epoch)).then(|| "rows from the local store".into());
        batches.chain(data).chain(store).chain(fetch).take(8).collect()
    }
}

fn find(lanes: &mut [Lane], id: LaneId) -> Option<&mut Lane> {
    lanes.iter_mut().find(|lane| lane.id() == id)
}

/// Tickets count up, so reads take the lanes in turn.
fn lane_for(read: &Read, layout: &Layout) -> LaneId {
    LaneId((read.ticket.number % u64::from(layout.lanes)) as u16)
}
