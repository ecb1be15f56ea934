//! Cutting a lane's next batch out of what its intakes hold.
//!
//! An idle ledger has no epochs. A sequencer with something to order begins one, and tells the
//! other sequencers, which then owe a batch at once, even an empty one. So all lanes cut at about
//! the same moment, and none waits in the log for the others. An epoch begins only when few enough
//! are unfinished; under load that makes epochs longer, and the rest of the load waits in the
//! sources. Under a light load it begins as soon as the last has run, so that its batch shares a round
//! of consensus with the last one's receipt.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::batch::{Batch, Header, POSITIONS_PER_LANE};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::limits::HUB_KEY_BYTES;
use ledgerline_protocol::{Epoch, Hold, LaneId, LaneState, Message};

use crate::context::Context;
use crate::posted::request_keys::KeyTable;
use crate::sequencer::clock::{Clock, Outages};
use crate::sequencer::head::Head;
use crate::sequencer::intake::{Intake, Intakes, MOST_READS, Ordered, Room, Turn, work_of};
use crate::sequencer::leadership::Leadership;
use crate::topics::intake::ADOPTED_PATIENCE;
use crate::{Awaited, LogCommand};

/// Until a batch has shown how many keys events declare, batches stay this small.
const FIRST_BATCH_EVENTS: usize = 256;

/// However little memory the hub has, smaller epochs would save none worth having.
const LEAST_EPOCH_KEYS: usize = 1 << 16;

/// If the leading replica orders nothing of a partition for this many times the allowed silence,
/// though this replica holds records of it, the leading replica probably cannot reach that source.
const PATIENCE_WITH_A_SOURCE: u32 = 40;

/// The wait before batches are appended again doubles each time, but no more often than this.
const MOST_DOUBLINGS: u32 = 4;

/// A full batch waits only this long, so that lanes hear of an epoch before they begin the next.
const HURRIED_INTERVAL: Duration = Duration::from_millis(2);

/// So many shards begin an epoch one after another, within half an interval. All others come then.
const STAGGERED_SHARDS: u16 = 4;

/// A lone node cuts a burst into batches of no fewer events than this.
const BURST_BATCH_EVENTS: usize = 4096;

/// While requests wait for keys to be forgotten, an epoch moves the time on this often.
const TICK: Duration = Duration::from_millis(100);

/// The time between checkpoints while the order log is full. It takes several to let go of it.
const CHECKPOINTS_WHILE_FULL: Duration = Duration::from_secs(1);

/// What the rest of the replica asks of its lanes.
pub(crate) struct Pace {
    /// The newest checkpoint that is complete, or set aside by every node.
    pub saved: Epoch,
    /// Some node has used half of its room for what is unsaved.
    pub is_short: bool,
    /// The publisher is full, so there are no new events from sources.
    pub has_backlog: bool,
    /// Some node has no room for more until a checkpoint is complete, so new events wait for that.
    pub is_full: bool,
    /// Some node is three quarters of the way there.
    pub is_nearly_full: bool,
    /// The order log has room only for the batches that are under way, and for checkpoints.
    pub log_is_full: bool,
    /// This replica reaches the order log, and hears from every shard.
    pub is_connected: bool,
    /// No reads either, as their rows and payloads are kept too.
    pub backpressure_on_reads: bool,
    /// The time to leave between two epochs.
    pub interval: Duration,
    /// The last epoch that every shard is known to have done.
    pub finished: Epoch,
    /// A checkpoint at or after this epoch is wanted without waiting for its time.
    pub checkpoint_wanted: Epoch,
    /// No other checkpoint should begin just now.
    pub puts_off_checkpoints: bool,
    /// A checkpoint is wanted at once, as the last of this configuration.
    pub ends_configuration: bool,
    /// What a stopping node wants held back.
    pub hold: Hold,
}

pub(crate) struct Sequencer {
    pub intakes: Intakes,
    /// The newest epoch whose receipt this replica has appended, or waits for.
    pub receipted: Epoch,
    lane: LaneId,
    leadership: Leadership,
    clock: Clock,
    /// This replica's batches after the head, each following the one before.
    under_way: VecDeque<UnderWay>,
    /// When `under_way` last made headway or was appended again.
    appended_at: Duration,
    /// How often that wait has doubled. As in TCP, only a batch that needed no repeat ends this.
    doublings: u32,
    /// When siblings last heard of it.
    announced_at: Duration,
    batch_events: usize,
    /// How many events like those that ran last fit into a batch.
    runnable_events: usize,
    /// Its part of an epoch's room, going by its part of the last epoch that it ran any events in.
    earned_events: usize,
    /// The last checkpoint that this lane named, and when that was read.
    checkpoint: (Epoch, Duration),
    /// The newest checkpoint that was complete when the lane last had a batch.
    last_turn: Epoch,
    deadline: Duration,
}

struct UnderWay {
    header: Header,
    digest: u64,
    record: Bytes,
    events: usize,
    /// How many of those are still in their intakes' backlogs.
    queued_events: usize,
    is_repeated: bool,
}

impl Sequencer {
    pub(crate) fn new(state: &LaneState, keys: KeyTable, context: &Context) -> Sequencer {
        let expires_rows =
            state.lane == LaneId(0) && context.setup.application.expiring_tables().next().is_some();
        let outages = expires_rows.then(|| Outages::new(context.settings().progress_interval));
        Sequencer {
            intakes: Intakes::new(state, keys, context),
            receipted: context.done,
            lane: state.lane,
            leadership: Leadership::new(state.lane, context),
            clock: Clock::resuming(state.time, context.now).stopping_in(outages),
            under_way: VecDeque::new(),
            appended_at: context.now,
            doublings: 0,
            announced_at: context.now,
            batch_events: FIRST_BATCH_EVENTS.min(context.settings().batch_events),
            runnable_events: usize::MAX,
            earned_events: 0,
            checkpoint: (context.done, context.now),
            last_turn: context.complete,
            deadline: Duration::MAX,
        }
    }

    pub fn handle_announced(&mut self, epoch: Epoch, logged: Epoch, context: &Context) {
        self.leadership.handle_announced(epoch, logged, context);
    }

    /// Keys are known only once a batch is declared, so each batch bounds the ones after it.
    pub fn handle_declared(&mut self, events: usize, size: (usize, usize), context: &Context) {
        if events > 0 {
            let (settings, (keys, bytes)) = (context.settings(), size);
            let most =
                settings.batch_events.max(self.earned_events).min(POSITIONS_PER_LANE - MOST_READS);
            // The hub takes all lanes' keys at once, and should have room for two epochs.
            let all_events = settings.batch_events * usize::from(context.layout().lanes);
            let epoch_keys = (settings.window_bytes / 2 / HUB_KEY_BYTES).max(LEAST_EPOCH_KEYS);
            let most_keys = settings.batch_keys.min(epoch_keys.saturating_mul(most) / all_events);
            let fitting = most_keys.saturating_mul(events) / keys.max(1);
            let plannable = context.layout().declared_bytes() * 2 / 3 * events / bytes.max(1);
            let fitting = fitting.min(plannable).min(self.runnable_events);
            self.batch_events = fitting.min(self.batch_events * 2).clamp(1, most);
        }
    }

    /// Likewise the bytes of rows and outcomes, which are known only once a batch has run.
    pub fn handle_ran(&mut self, epoch: Epoch, (events, bytes): (usize, usize), context: &Context) {
        if events > 0 {
            // A lane's room grows to no more than twice what it has just used.
            let room = context.settings().batch_events * usize::from(context.layout().lanes);
            let all_events =
                (context.open[&epoch].trace.all_events as usize).max(room / 2).max(events);
            self.earned_events =
                (room * events / all_events).min(context.settings().busy_batch_events);
            let fitting = context.settings().batch_work_bytes.saturating_mul(events) / bytes.max(1);
            self.runnable_events = fitting.max(1);
            self.batch_events = self.batch_events.min(self.runnable_events);
        }
    }

    pub(crate) fn handle_ordered(&mut self, batch: &Batch, head: &mut Head, context: &mut Context) {
        let ours = self.under_way.pop_front_if(|ours| ours.digest == batch.digest);
        if ours.as_ref().is_some_and(|ours| !ours.is_repeated) {
            self.doublings = 0;
        }
        if ours.is_none() {
            self.under_way.clear();
            self.intakes.gate.follow(&head.state);
            self.intakes.produced.review_put_off(batch.produced(), &mut self.intakes.gate, context);
            self.intakes.all_mut().into_iter().for_each(|it| it.give_up_under_way(context.now));
            self.last_turn = context.complete;
            self.clock.set(batch.header.time, context.now);
        }
        self.clock.handle_ordered(batch.header.epoch, batch.header.time);
        self.appended_at = context.now;
        self.leadership.handle_ordered(batch.header.epoch, batch.header.leading_replica, context);
        if batch.header.boundary.is_checkpoint() {
            self.checkpoint = (batch.header.epoch, context.now);
            self.clock.handle_checkpoint();
        }
        let bytes: usize = batch.runs.iter().map(|run| run.bytes()).sum();
        let had_room =
            batch.events() < self.batch_events / 2 && bytes < context.settings().batch_bytes / 2;
        let (shares, reads) = (&mut self.intakes.shares, batch.reads.iter().map(work_of));
        let work = batch.events() + reads.sum::<usize>();
        shares.handle_ordered((batch.header.epoch, work), ours.is_some(), context.now);
        let had_room = had_room && !shares.is_holding();
        let ordered = Ordered { batch, is_ours: ours.is_some(), had_room };
        self.intakes.all_mut().into_iter().for_each(|it| it.handle_ordered(ordered, head, context));
    }

    /// A sibling that is not heard may have clients whose batches reach only it. It cannot win the lane
    /// while this replica has batches under way, so this one takes them out of its losing batch.
    pub(crate) fn handle_skipped(&mut self, batch: &Batch, head: &Head, context: &Context) {
        let header = &batch.header;
        let is_current = (header.configuration, header.lane)
            == (context.setup.configuration, self.lane)
            && head.epoch <= header.epoch.plus(context.epochs_in_flight())
            // The head's own time stands still while the log does.
            && self.clock.step(context.now) <= header.time.plus(ADOPTED_PATIENCE)
            // A stopped clock cannot tell how old the batch is.
            && !self.clock.is_stopped();
        if is_current && self.leadership.has_beaten_unheard(header.leading_replica, context) {
            let Intakes { produced, shares, .. } = &mut self.intakes;
            produced.adopt(self.lane, batch.produced(), shares, context);
        }
    }

    pub(crate) fn advance(&mut self, head: &Head, pace: &Pace, context: &mut Context) {
        self.deadline = Duration::MAX;
        let takes_events = self.turn(head, pace, context).takes_events;
        self.clock.handle_finished(pace.finished, takes_events, context.now);
        let waits_after = (context.begun > context.done).then_some(context.done);
        self.clock.handle_health(takes_events && pace.is_connected, waits_after);
        self.intakes.posts.grace.keep_time(head.epoch, pace.finished, context.now);
        self.intakes.all_mut().into_iter().for_each(|it| it.advance(context));
        if head.at_end && context.builds.is_named() {
            // A replica that lags would begin no epochs and publish late, so it takes no lane. It
            // has all the batches that it needs in order to catch up.
            let lags = head.epoch > context.done.plus(context.epochs_in_flight());
            if !self.is_leading(context) && !lags {
                self.watch_leading_replica(head, pace, context);
            }
            if self.is_leading(context) {
                self.append_due(head, pace, context);
                self.repeat_under_way(context);
            }
        }
        self.intakes.all_mut().into_iter().for_each(|it| it.steer(head, context));
    }

    pub fn is_leading(&self, context: &Context) -> bool {
        context.builds.is_named()
            && (!self.under_way.is_empty() || self.leadership.is_this_replica(context))
    }

    /// Whether it leads, and no sibling says that it does.
    pub fn is_undisputed(&self, context: &Context) -> bool {
        self.is_leading(context) && !self.leadership.has_announced()
    }

    /// Whether these are the very bytes that it has appended, and not a copy.
    pub fn has_made(&self, record: &Bytes) -> bool {
        self.under_way.front().is_some_and(|ours| std::ptr::eq(&ours.record[..], &record[..]))
    }

    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Every checkpoint gives every lane one batch, even if reads or other lanes have already used
    /// up the room that it made.
    fn turn<'a>(&self, head: &'a Head, pace: &Pace, context: &Context) -> Turn<'a> {
        // An event must not run at a stale time. A timer that it set would fire early, too.
        let knows_time = context.calendar.is_some()
            || !(context.awaits_calendar || context.setup.application.has_timers())
            || planted!("events-run-at-a-stale-time");
        let takes_events = knows_time
            && pace.hold < Hold::Events
            && !pace.log_is_full
            && (!pace.is_full || self.last_turn != context.complete);
        let takes_sources = takes_events && !pace.has_backlog;
        // Firings leave most of the room for unpublished results to clients.
        let takes_firings = takes_sources
            && context.setup.application.has_timers()
            && pace.hold < Hold::Timers
            && self.intakes.posts.unpublished(context) <= context.settings().most_unpublished / 8;
        Turn {
            head,
            takes_reads: !pace.backpressure_on_reads,
            takes_events,
            takes_sources,
            takes_firings,
            takes_floods: !pace.is_nearly_full || self.last_turn != context.complete,
        }
    }

    fn watch_leading_replica(&mut self, head: &Head, pace: &Pace, context: &Context) {
        let due_at = match self.leadership.has_announced() {
            true => Some(context.now),
            false => self.due_at(head.epoch.next(), head, pace, context),
        };
        self.deadline = self.leadership.watch(due_at, context);
        let patience = context.settings().takeover_after * PATIENCE_WITH_A_SOURCE
            + self.leadership.hidden_for(context.now);
        let turn = self.turn(head, pace, context);
        let is_left_out = self.leadership.is_estranged()
            && self.intakes.produced.is_neglected(
                context.settings().takeover_after,
                &turn,
                context,
            );
        if is_left_out
            || self.intakes.all().iter().any(|it| it.is_neglected(patience, &turn, context))
        {
            self.leadership.step_in();
        }
    }

    fn append_due(&mut self, head: &Head, pace: &Pace, context: &mut Context) {
        self.deadline = loop {
            let epoch = head.epoch.plus(self.under_way.len() as u64).next();
            match self.due_at(epoch, head, pace, context) {
                Some(due_at) if due_at <= context.now => self.append(epoch, head, pace, context),
                due_at => break due_at.unwrap_or(Duration::MAX),
            }
        };
    }

    /// Keeps the batches under way from being forgotten, by the log or by siblings.
    fn repeat_under_way(&mut self, context: &mut Context) {
        let Some(newest) = self.under_way.back().map(|batch| batch.header.epoch) else { return };
        if self.append_again_at(context) <= context.now {
            self.appended_at = context.now;
            self.doublings = (self.doublings + 1).min(MOST_DOUBLINGS);
            for UnderWay { record, is_repeated, .. } in &mut self.under_way {
                *is_repeated = true;
                context.log(LogCommand::Append { lane: self.lane, batch: record.clone() });
            }
        }
        let announce_every = context.settings().takeover_after / 2;
        if self.announced_at + announce_every <= context.now {
            self.announce(newest, context);
        }
        let repeat_at = self.append_again_at(context).min(self.announced_at + announce_every);
        self.deadline = self.deadline.min(repeat_at);
    }

    fn append_again_at(&self, context: &Context) -> Duration {
        self.appended_at + context.settings().append_again_after * (1 << self.doublings)
    }

    fn announce(&mut self, epoch: Epoch, context: &mut Context) {
        self.announced_at = context.now;
        context.tell(context.siblings(), Message::Appending(self.lane, epoch));
    }

    /// When the batch for `epoch` should be cut, if anything calls for one.
    fn due_at(
        &self,
        epoch: Epoch,
        head: &Head,
        pace: &Pace,
        context: &Context,
    ) -> Option<Duration> {
        if context.is_beyond_configuration(epoch) {
            return None;
        }
        // Until every lane has checked the replay against its receipts, the rows may be wrong.
        if head.replayed > context.done.min(pace.finished) {
            return None;
        }
        // One batch settles who leads. If it loses, all that follow it are wasted too.
        if self.under_way.front().is_some_and(|it| self.leadership.is_contested(it.header.epoch)) {
            return None;
        }
        if epoch <= context.begun {
            // A replica this far behind publishes late. It falls silent, so that a sibling steps in.
            let last = context.done.plus(2 * context.epochs_in_flight());
            return (epoch <= last.min(context.window_end())).then_some(context.now);
        }
        if epoch > context.done.plus(context.epochs_in_flight()) {
            return None;
        }
        let (turn, intakes) = (self.turn(head, pace, context), self.intakes.all());
        let wanted_at = match intakes.iter().any(|it| it.is_due(&turn, context)) {
            true => context.now,
            // A sibling's rival to a batch under way may hold the checkpoint already. The epoch
            // would then come after it, and call for another.
            false if !self.under_way.is_empty() => return None,
            false => {
                let needs_time = intakes.iter().any(|it| it.needs_time(&turn, context));
                let tick_at = needs_time.then_some(context.begun_at + TICK);
                self.checkpoint_due_at(epoch, pace, context).into_iter().chain(tick_at).min()?
            }
        };
        // Waiting makes batches larger, unless they are full.
        let mut least = context.settings().epoch_interval;
        let is_full = self.uncut_events() >= self.room_events(context);
        // One request can fill a batch, and every lane pays for the epoch that it begins.
        let hurries = context.settings().hurries_full_batches && context.is_busy();
        if is_full && (hurries || splits_bursts(context)) {
            least = least.min(HURRIED_INTERVAL);
        }
        // An outside Kafka pays for each epoch too.
        let is_drained = context.settings().hurries_full_batches
            && !context.settings().publishes
            && self.receipted.max(context.done) >= context.begun;
        if is_drained {
            least = least.min(HURRIED_INTERVAL);
        }
        let interval = if is_full || is_drained { least } else { pace.interval };
        // Each shard that begins an epoch tells all others. So the first few take their turns far enough
        // apart that usually one begins, and the others have heard of it by their turn.
        let shard = context.shard().0.min(STAGGERED_SHARDS);
        let spread = if is_full { least / 8 } else { least / 2 };
        let stagger = spread * u32::from(shard) / u32::from(STAGGERED_SHARDS);
        Some(wanted_at.max(context.begun_at + interval + stagger))
    }

    /// Some intakes keep what is under way. Counting that would follow a large batch with tiny ones.
    fn uncut_events(&self) -> usize {
        let cut_events = self.under_way.iter().map(|batch| batch.queued_events).sum();
        self.intakes.queued_events().saturating_sub(cut_events)
    }

    /// How many events the next batch may take.
    ///
    /// One thread declares a batch and one plans it, so several small epochs finish sooner than one
    /// large one. They grow with the unfinished events, which they spread evenly over two thirds of
    /// the epochs that may be in flight.
    fn room_events(&self, context: &Context) -> usize {
        if !splits_bursts(context) {
            return self.batch_events;
        }
        let logged: usize = context.open.values().map(|it| it.trace.events as usize).sum();
        let under_way: usize = self.under_way.iter().map(|batch| batch.events).sum();
        let lanes = usize::from(context.layout().lanes);
        let unfinished = logged / lanes + under_way + self.uncut_events();
        let share = unfinished * 3 / 2 / context.epochs_in_flight() as usize;
        share.max(BURST_BATCH_EVENTS).min(self.batch_events)
    }

    /// From when on `epoch` should end in a checkpoint. One must be saved before the next begins,
    /// and complete before the one that ends a configuration.
    fn checkpoint_due_at(&self, epoch: Epoch, pace: &Pace, context: &Context) -> Option<Duration> {
        let (last, last_at) = self.checkpoint;
        let saved = if pace.ends_configuration { context.complete } else { pace.saved };
        let unfinished =
            last > saved || self.under_way.iter().any(|b| b.header.boundary.is_checkpoint());
        let is_put_off = pace.puts_off_checkpoints && !pace.ends_configuration;
        if self.lane != LaneId(0) || unfinished || is_put_off {
            None
        } else if pace.ends_configuration || pace.checkpoint_wanted > last {
            Some(context.now)
        } else {
            let usual = (epoch > last.next()).then_some(context.settings().checkpoint_interval);
            let expires_rows = context.setup.application.expiring_tables().next().is_some();
            let idle = expires_rows.then(|| self.clock.idle_interval());
            let full = pace.log_is_full.then_some(CHECKPOINTS_WHILE_FULL);
            usual.into_iter().chain(idle).chain(full).min().map(|interval| last_at + interval)
        }
    }

    fn append(&mut self, epoch: Epoch, head: &Head, pace: &Pace, context: &mut Context) {
        let boundary = match self.checkpoint_due_at(epoch, pace, context) {
            Some(_) if pace.ends_configuration => Boundary::Configuration,
            Some(due_at) if due_at <= context.now => Boundary::Checkpoint,
            _ => Boundary::None,
        };
        let header = Header {
            format: context.format,
            configuration: context.setup.configuration,
            lane: self.lane,
            epoch,
            follows: self.under_way.back().map_or(head.state.digest, |last| last.digest),
            leading_replica: context.setup.node.replica,
            boundary,
            time: self.clock.step(context.now),
        };
        if epoch > context.begun {
            begin(epoch, context);
        }
        self.announce(epoch, context);
        let last_author = self.leadership.last_author(context);
        if last_author != context.setup.node && self.under_way.is_empty() {
            context.note_arrival(epoch, Awaited::Takeover(self.lane, last_author));
        }

        let room =
            Room { events: self.room_events(context), bytes: context.settings().batch_bytes };
        let (turn, queued_before) = (self.turn(head, pace, context), self.intakes.queued_events());
        let draft = self.intakes.cut(room, &turn, context);
        self.last_turn = context.complete;
        let (record, digest) = Batch::encode(context.setup.ledger, header, draft.sections());
        context.log(LogCommand::Append { lane: self.lane, batch: record.clone() });
        if self.under_way.is_empty() {
            self.appended_at = context.now;
        }
        let events = room.events.saturating_sub(draft.room.events);
        let queued_events = (events + self.intakes.queued_events()).saturating_sub(queued_before);
        let batch = UnderWay { header, digest, record, events, queued_events, is_repeated: false };
        self.under_way.push_back(batch);
    }
}

/// On a lone node, a further epoch costs no messages between nodes.
fn splits_bursts(context: &Context) -> bool {
    let layout = context.layout();
    context.settings().hurries_full_batches && (layout.shards, layout.replicas) == (1, 1)
}

/// Begins an epoch, and tells the other sequencers. Siblings learn of it with the batch's
/// announcement.
fn begin(epoch: Epoch, context: &mut Context) {
    context.learn_begun(epoch);
    let layout = context.layout();
    let mut sequencers: Vec<_> = layout.all_lanes().map(|lane| layout.sequencer_of(lane)).collect();
    sequencers.dedup();
    sequencers.retain(|&sequencer| sequencer != context.shard());
    for sequencer in sequencers {
        context.tell(context.layout().nodes_of(sequencer), Message::Begun(epoch));
    }
}
