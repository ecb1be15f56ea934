//! One replica of one shard, which opens epochs, steps them on, and closes them in order.
//!
//! `route` hands each input to the part that it concerns, `posting` carries posted requests,
//! `producing` carries produced batches, `naming` acts on the standing of its build, `leaving` knows
//! which nodes are stopping, and `describe` makes the report.

mod describe;
mod leaving;
mod naming;
mod posting;
mod producing;
mod route;
mod sharing;
mod timing;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::TableId;
use ledgerline_protocol::{Candidacy, Checkpoint, Epoch, LaneId, Message, Progress};
use ledgerline_release::Format;

use self::leaving::Leavers;
use crate::builds::Builds;
use crate::context::{Context, OpenEpoch};
use crate::exchange::Exchange;
use crate::hub::Roles;
use crate::outputs::{ExpiringRows, Outputs};
use crate::owner::rows::Rows;
use crate::owner::rows::SlotCopies;
use crate::posted::gateway::Courier;
use crate::saving::Saving;
use crate::sequencer::batches::Batches;
use crate::sequencer::cadence::Cadence;
use crate::sequencer::cutter::Pace;
use crate::sequencer::lane::Lane;
use crate::shard::Shard;
use crate::timers::Timers;
use crate::topics::courier::ProduceCourier;
use crate::{EvictedTable, Input, Output, ResidentTable, RestoredKeys, Setup, Stop, Trace};

/// A replica that has done no further epoch for this long tells its progress out of turn. A lane
/// that has just been replayed may be waiting to hear of that.
const STANDSTILL: Duration = Duration::from_millis(50);

/// One replica of one shard. Times are measured from any fixed moment, and never step back.
///
/// Give it inputs with [`Replica::handle`], then call [`Replica::poll`] until it returns `None`.
/// Poll again at [`Replica::deadline`] at the latest.
pub struct Replica {
    shard: Shard,
    lanes: Vec<Lane>,
    gateway: Courier,
    producers: ProduceCourier,
    roles: Roles,
    /// `None` unless the shard holds a partition of an output.
    outputs: Option<Outputs>,
    saving: Saving,
    cadence: Cadence,
    /// A client, or a node that is out of room, wants a checkpoint at or after this epoch.
    checkpoint_wanted: Epoch,
    leavers: Leavers,
    /// Whether the next checkpoint is to be the configuration's last.
    ends_configuration: bool,
    /// Whether the publisher is full.
    backlog: bool,
    log_is_full: bool,
    log_is_reached: bool,
    lease_has_lapsed: bool,
    /// Since when new events have waited for a checkpoint.
    full_since: Option<Duration>,
    /// For how long they have, since the last epoch was done.
    held_back: Duration,
    tell_progress_at: Duration,
    stands_still_at: Duration,
    beaten_at: Duration,
    /// What every peer was last told of its build.
    told_candidacy: Candidacy,
    /// After a stop or a state sync, the replica does nothing more.
    ended: bool,
}

impl Replica {
    /// Resumes after `checkpoint`, which the state store must hold, with all of its keys.
    pub fn resume(
        setup: Setup,
        checkpoint: &Checkpoint,
        mut keys: RestoredKeys,
        now: Duration,
    ) -> Replica {
        assert!(keys.is_complete(), "a forgotten key could run a request twice");
        assert!(setup.settings.window_epochs > setup.settings.epochs_in_flight);
        let done = checkpoint.epoch;
        let claim = checkpoint.lanes.iter().map(|lane| lane.claim).max().unwrap_or_default();
        let context = Context {
            builds: Builds::new(&setup, done, claim, now),
            setup: Arc::new(setup),
            now,
            format: Default::default(),
            calendar: None,
            surely_come: Default::default(),
            awaits_calendar: false,
            done,
            begun: done,
            begun_at: now,
            done_events: 0,
            complete: done,
            set_aside: Epoch(0),
            awaits_uploads: false,
            window_widened_to: Epoch(0),
            settling_is_urgent_until: done,
            skipped_bytes: 0,
            last: None,
            configuration_is_over: false,
            open: Default::default(),
            outputs: Default::default(),
            post_replies: Default::default(),
        };
        let state_of = |lane: LaneId| checkpoint.lanes[usize::from(lane.0)].clone();
        let lanes = context.layout().lanes_of(context.shard());
        let lanes =
            lanes.map(|lane| Lane::new(state_of(lane), keys.take(lane), &context)).collect();
        let shard = Shard {
            exchange: Exchange::new(&context),
            rows: Rows::new(&context.setup),
            timers: Timers::new(checkpoint.calendar(), &context),
            batches: Batches::new(&context),
            context,
        };
        let mut replica = Replica {
            lanes,
            gateway: Courier::default(),
            producers: ProduceCourier::default(),
            roles: Roles::new(&shard),
            outputs: None,
            cadence: Cadence::default(),
            saving: Saving::new(done, now),
            checkpoint_wanted: done,
            leavers: Leavers::default(),
            ends_configuration: false,
            backlog: false,
            log_is_full: false,
            log_is_reached: true,
            lease_has_lapsed: false,
            full_since: None,
            held_back: Duration::ZERO,
            tell_progress_at: now,
            stands_still_at: Duration::MAX,
            beaten_at: now,
            told_candidacy: Candidacy {
                agreed: Default::default(),
                ..shard.context.builds.candidacy
            },
            ended: false,
            shard,
        };
        replica.outputs = Outputs::new(checkpoint, &replica.shard);
        replica.review_build();
        replica
    }

    /// Tells a replica that has just resumed of the ledger's format, before it cuts its first batch.
    pub fn with_format(mut self, format: Format) -> Replica {
        self.shard.context.note_format(format);
        self
    }

    /// Gives a new replica its checkpoint's rows of any [tables](ExpiringRows::tables) whose expiries
    /// it publishes.
    #[must_use]
    pub fn with_expiring(mut self, rows: ExpiringRows) -> Replica {
        if let Some(outputs) = &mut self.outputs {
            let forgets = planted!("a-restart-forgets-the-feeds-deadlines");
            outputs.expiring = Some(if forgets { ExpiringRows::default() } else { rows });
        }
        self
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, input: Input, now: Duration) {
        self.shard.context.now = now;
        if !self.ended {
            self.route(input).unwrap_or_else(|stop| self.stop(self.blame(stop)));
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
                Err(stop) => self.stop(self.blame(stop)),
            }
        }
        self.shard.context.outputs.pop_front()
    }

    /// Whether the next [`Replica::poll`] has an output without any further work.
    pub fn has_output(&self) -> bool {
        !self.shard.context.outputs.is_empty()
    }

    /// Makes a table resident, on [`Output::ReadyForTables`]. It is given back untouched if it has
    /// no room for the latest writes. Otherwise the state store may skip its changes until it comes
    /// back, by [`Output::Evicted`] or when the replica ends.
    pub fn adopt(&mut self, table: ResidentTable) -> Result<(), ResidentTable> {
        self.shard.rows.adopt(table)
    }

    /// What a table takes, if it is resident, and otherwise nothing.
    pub fn resident_bytes(&self, table: TableId) -> usize {
        self.shard.rows.resident_bytes(table)
    }

    /// Copies the first few of these slots, until they take `enough_bytes`. `None` unless the table is
    /// resident.
    pub fn copy_slots(
        &self,
        table: TableId,
        slots: std::ops::Range<u16>,
        enough_bytes: usize,
    ) -> Option<SlotCopies> {
        self.shard.rows.copy_slots(table, slots, enough_bytes)
    }

    /// Ends the replica, and returns the tables that it was given. Their rows may be from an epoch
    /// that no checkpoint holds yet.
    pub fn into_tables(mut self) -> Vec<EvictedTable> {
        let outputs = self.shard.context.outputs.drain(..);
        let evicted = outputs.filter_map(|output| match output {
            Output::Evicted(table) => Some(table),
            _ => None,
        });
        evicted.chain(self.shard.rows.into_tables()).collect()
    }

    /// When to poll again if no input comes.
    pub fn deadline(&self) -> Duration {
        if self.ended {
            return Duration::MAX;
        }
        let lanes = self.lanes.iter().map(|lane| lane.deadline(&self.shard.context));
        let others = [self.shard.exchange.deadline(), self.saving.state_sync_at(&self.shard)];
        lanes
            .chain(others)
            .chain(self.shard.timers.as_ref().map(Timers::deadline))
            .chain([self.gateway.deadline(), self.stands_still_at, self.beat_at()])
            .chain([self.producers.deadline()])
            .fold(self.tell_progress_at, Duration::min)
    }

    /// Takes the most pressing step, and says whether there was one.
    fn step(&mut self) -> Result<bool, Stop> {
        if self.carry_posts() {
            return Ok(true);
        }
        self.open_epochs();
        if self.carry_produced() {
            return Ok(true);
        }
        for lane in self.lanes.iter().map(Lane::id) {
            while let Some(batch) =
                self.shard.batches.next_to_declare(lane, &mut self.shard.context)
            {
                self.roles.declare(batch, &mut self.shard);
            }
        }
        if let Some(epoch) = self.shard.exchange.next_news().or_else(|| self.roles.next_news()) {
            self.roles.handle_payloads(epoch, &mut self.shard)?;
            self.outputs
                .iter_mut()
                .try_for_each(|it| it.handle_payloads(epoch, &mut self.shard))?;
            return Ok(true);
        }
        if self.close_epoch() {
            return Ok(true);
        }
        let (pace, begun) = (self.pace(), self.shard.context.begun);
        self.time_backpressure(pace.is_full);
        self.saving.consider_setting_aside(pace.is_short, &mut self.shard);
        self.advance_lanes(&pace);
        if self.shard.context.begun > begun || !self.shard.context.outputs.is_empty() {
            return Ok(true);
        }
        self.shard.context.awaits_uploads = self.saving.is_overrun(&self.shard.context);
        if self.roles.step(&mut self.shard)? || self.offer_timers() {
            return Ok(true);
        }
        let bid = self.shard.context.builds.bid;
        self.keep_time();
        Ok(!self.shard.context.post_replies.is_empty() || bid != self.shard.context.builds.bid)
    }

    fn time_backpressure(&mut self, is_full: bool) {
        let now = self.shard.context.now;
        let ended = self.full_since.filter(|_| !is_full);
        self.held_back += ended.map_or(Duration::ZERO, |since| now - since);
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
    }

    fn open_epochs(&mut self) {
        let shard = &mut self.shard;
        loop {
            let context = &mut shard.context;
            let epoch = context.done.plus(context.open.len() as u64).next();
            if epoch > context.begun.min(context.window_end()) {
                break;
            }
            let trace = Trace { epoch, begun: Some(context.now), ..Trace::default() };
            context.open.insert(
                epoch,
                OpenEpoch { trace, running_jobs: 0, moved_at: context.now, shown: Vec::new() },
            );
            self.roles.open(epoch, shard);
            self.outputs.iter_mut().for_each(|outputs| outputs.open(epoch, shard));
        }
    }

    fn advance_lanes(&mut self, pace: &Pace) {
        let Shard { batches, context, .. } = &mut self.shard;
        self.lanes.iter_mut().for_each(|lane| lane.advance(pace, batches, context));
    }

    fn close_epoch(&mut self) -> bool {
        let Shard { context, batches, exchange, rows, .. } = &mut self.shard;
        let Some(oldest) = context.open.first_entry() else { return false };
        let epoch = *oldest.key();
        if oldest.get().running_jobs > 0
            || !batches.is_done_with(epoch)
            || !rows.are_fetched(epoch)
            || self.outputs.as_ref().is_some_and(|outputs| !outputs.is_done_with(epoch))
            || !self.roles.close(epoch)
        {
            return false;
        }
        let OpenEpoch { mut trace, shown, .. } = oldest.remove();
        self.saving.keep_shown(shown);
        let (time, calendar) = (trace.time, trace.calendar);
        if trace.rounds > 0 || trace.later_slices > 0 {
            context.note_serial(epoch);
        }
        trace.skipped_bytes = std::mem::take(&mut context.skipped_bytes);
        trace.held_back = std::mem::take(&mut self.held_back);
        let (mut lanes, mut results) = batches.close(epoch);
        if let Some(outputs) = &mut self.outputs {
            results.extend(outputs.close(epoch, &mut lanes, &context.setup));
        }
        trace.sources = lanes.iter().flat_map(|lane| &lane.sources).copied().collect();
        self.cadence.handle_done(&trace);
        sharing::handle_done(&mut self.lanes, &trace, context);
        (context.done, context.done_events) = (epoch, trace.all_events);
        self.stands_still_at = context.now + STANDSTILL;
        context.builds.note_done(epoch);
        context.output(Output::Done(trace));
        exchange.settle(context);
        let (complete, posts) = (context.complete, self.lanes.iter_mut());
        let keys =
            posts.filter_map(|lane| lane.sequencer.intakes.posts.close(epoch, complete)).collect();
        if self.saving.handle_done(time, lanes, (results, keys), &mut self.shard) {
            // Every shard's part waits to hear of this.
            self.tell_everyone_of_progress();
        }
        self.close_topics(epoch, calendar.0);
        self.saving.hand_over(self.vouched(), &mut self.shard.context);
        // The sequencer that names checkpoints may have more memory, and see no need for one yet.
        if self.saving.unsaved_bytes(&self.shard) > self.shard.context.settings().unsaved_bytes {
            self.want_checkpoint(epoch);
        }
        true
    }

    fn want_checkpoint(&mut self, epoch: Epoch) {
        let context = &mut self.shard.context;
        let sequencer = context.layout().sequencer_of(LaneId(0));
        context.tell(context.layout().nodes_of(sequencer), Message::WantCheckpoint(epoch));
        self.checkpoint_wanted = self.checkpoint_wanted.max(epoch);
    }

    fn keep_time(&mut self) {
        let now = self.shard.context.now;
        self.shard.exchange.send_overdue(&mut self.shard.context);
        self.shard.exchange.ask_for_overdue(&mut self.shard.context);
        if self.tell_progress_at <= now {
            self.tell_progress_at = now + self.shard.context.settings().progress_interval;
            let progress = self.refresh_progress();
            self.shard.exchange.tell_progress(progress, &mut self.shard.context);
            self.leavers.forget_silent(now);
            // With stale peers forgotten, a lane that was held may go on.
            let pace = self.pace();
            self.advance_lanes(&pace);
        }
        if self.stands_still_at <= now {
            self.stands_still_at = Duration::MAX;
            self.shard.context.tell_everyone(Message::Progress(self.progress()));
        }
        if self.saving.state_sync_at(&self.shard) <= now {
            self.ended = true;
            self.shard.context.output(Output::StateSync);
        } else if self.beat_at() <= now {
            self.beat();
        }
    }

    fn pace(&self) -> Pace {
        let context = &self.shard.context;
        // All lanes go by the node with the least room. Otherwise the others would keep it full.
        let (theirs, their_limit) = self.shard.exchange.peers.unsaved_bytes_and_limit();
        let unsaved_bytes = self.saving.unsaved_bytes(&self.shard).max(theirs);
        let most = context.settings().unsaved_bytes.min(their_limit);
        let enough = context.settings().checkpoint_bytes.min(most / 4);
        let early = if unsaved_bytes > enough { context.done } else { Epoch(0) };
        Pace {
            finished: context.done.min(context.builds.agreed_through()).max(context.complete),
            interval: self.cadence.interval(context.settings(), context.layout().shards),
            saved: self.shard.exchange.peers.saved_everywhere(context),
            is_short: unsaved_bytes > most / 2,
            has_backlog: self.backlog,
            is_full: unsaved_bytes > most,
            is_nearly_full: unsaved_bytes > most - most / 4,
            log_is_full: self.log_is_full,
            is_connected: self.log_is_reached
                && !self.lease_has_lapsed
                && context.builds.hears_every_shard(context.now),
            backpressure_on_reads: self.log_is_full
                || unsaved_bytes > most.saturating_add(most / 4),
            checkpoint_wanted: self.checkpoint_wanted.max(early),
            puts_off_checkpoints: context.builds.puts_off_checkpoints(context.now)
                && unsaved_bytes <= most / 2
                && !self.log_is_full
                && self.leavers.nodes().next().is_none(),
            ends_configuration: self.ends_configuration,
            hold: self.leavers.hold(),
        }
    }

    fn progress(&self) -> Progress {
        let Context { done, begun, complete, set_aside, .. } = self.shard.context;
        let unsaved_bytes = self.saving.unsaved_bytes(&self.shard);
        let unsaved_limit_bytes = self.shard.context.settings().unsaved_bytes;
        let candidacy = self.shard.context.builds.candidacy;
        Progress { done, begun, complete, set_aside, unsaved_bytes, unsaved_limit_bytes, candidacy }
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
        context.outputs.retain(|output| matches!(output, Output::Evicted(_)));
        match &stop {
            Stop::Diverged(reason) => context.tell_everyone(Message::Diverged(reason.clone())),
            // A peer may be the one whose words explain the halt.
            Stop::Changed(reason) => context.tell_everyone(Message::Diverged(format!(
                "{reason}; see \"When a replay gives other results\" in docs/how-to/disagreements.md"
            ))),
            _ => {}
        }
        context.output(Output::Stop(stop));
    }
}
