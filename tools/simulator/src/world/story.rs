//! The course of a run.
//!
//! 1. A storm: traffic under faults, and perhaps reconfigurations. The ledger may stall, but never
//!    err.
//! 2. Some replicas stay out of action. The others must finish the storm's work, and more.
//! 3. All come back. They must catch up, answer every request, take a snapshot and come to rest.
//! 4. All that was ever answered is compared with the serial run.
//!
//! In the liveness mode, the replicas that step 2 loses never come back. See `liveness.rs`.

use std::cell::Cell;
use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Checkpoint, Epoch, Partition, Position};

use super::{PRODUCER_EXPIRY, World};
use crate::dice::millis;
use crate::scenario::Course;
use crate::script::{Access, Key, Step};
use crate::verdict::{Coverage, Summary, Verdict, broken, check};

/// How often a goal is looked at.
const GLANCE: Duration = millis(50);
/// The ledger has stalled if this passes without one step towards a goal.
const PATIENCE: Duration = millis(30_000);
/// No run has as many, with its firings.
const MOST_EVENTS: u64 = 1 << 23;
const REST: Duration = millis(1_500);
/// If tables expire, an idle ledger takes a checkpoint this often.
const IDLE_CHECKPOINTS: Duration = millis(30_000);

impl World<'_> {
    pub fn run(mut self) -> Verdict<Summary> {
        let ran = catch_unwind(AssertUnwindSafe(|| self.take_course()));
        let verdict = ran.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            broken!(Agreement, "a panic: {text}")
        });
        if let Err(mut failure) = verdict {
            failure.evidence = format!("at {:?}, {}", self.now, failure.evidence);
            return Err(failure);
        }
        let (trace_digest, longest_wait) = (self.trace.digest(), self.history.longest_wait);
        Ok(Summary {
            trace_digest,
            simulated: self.now,
            longest_wait,
            busiest_node_messages: self.tally.busiest(),
            coverage: self.coverage,
        })
    }

    fn take_course(&mut self) -> Verdict {
        self.create_ledger();
        if self.scenario.flaw.is_some() {
            return self.expect_halt();
        }
        match self.scenario.course {
            Course::Storm => self.weather_storm()?,
            Course::Liveness => self.survive()?,
            Course::Failover => self.fail_over()?,
            Course::HubOutage(lost) => self.lose_hub(lost.into())?,
            Course::Rollout(order) => self.roll_out(order)?,
            Course::FanOut { groups } => self.count_fan_out(groups)?,
        }
        self.finish()
    }

    fn create_ledger(&mut self) {
        self.create_topics_for_firings();
        for (stream, &count) in (0..).map(StreamId).zip(&self.scenario.partitions) {
            for index in 0..count {
                let trimmed = Position::new(3, 1 << 40);
                let start = self.dice.pick(&[Position::START, Position::START, trimmed]);
                self.create_partition(Partition::of_source(stream, index), start);
            }
        }
        let outputs = &self.configurations[self.configurations.len() - 1].layout.outputs;
        for partition in outputs.iter().flat_map(|output| output.all_partitions()) {
            self.results.create(partition, &mut self.dice);
        }
        let starts = self.sources.iter().map(|(&partition, source)| (partition, source.start));
        let starts = starts.filter(|(_, start)| *start != Position::START);
        self.checkpoint_store
            .begin(Checkpoint::genesis(&self.layout, starts), self.starting_model().checkpoint());
        (0..self.machines.len()).for_each(|machine| self.start_process(machine));
    }

    pub(super) fn plan_storm(&mut self) {
        self.plan_traffic(self.scenario.storm_events, self.scenario.storm);
        self.plan_faults();
        self.plan_reconfigurations();
        self.plan_leaps();
        self.plan_deploys();
    }

    fn weather_storm(&mut self) -> Verdict {
        let (storm, events) = (self.scenario.storm, self.scenario.storm_events);
        self.plan_storm();
        self.pass(storm)?;

        self.trace.fault(self.now, "the storm is over");
        let busy = self.dice.up_to(self.scenario.latencies.kafka * 10);
        self.trickle(busy)?;
        let remedies = if self.scenario.loses_replicas { self.lose_replicas() } else { Vec::new() };
        self.plan_traffic(events / 4, storm / 4);
        self.reach("finishing with the replicas that are left", World::work_left)?;
        // A publisher that wakes after the brokers have forgotten their producer is a danger.
        let lull = self.dice.pick(&[Duration::ZERO, PRODUCER_EXPIRY * 2]);
        self.pass(lull)?;

        self.trace.fault(self.now, "every replica is back");
        remedies.into_iter().for_each(|remedy| self.apply(remedy));
        Ok(())
    }

    fn fail_over(&mut self) -> Verdict {
        self.reach("starting", World::catching_up_left)?;
        self.trickle(millis(1_000))?;
        let machine = self.dice.index(self.machines.len());
        let (remedy, outage) = (self.lose_replica(machine), self.dice.up_to(millis(5_000)));
        self.trickle(outage)?;
        self.trace.fault(self.now, "every replica is back");
        self.apply(remedy);
        self.trickle(millis(3_000))
    }

    /// The hub's replicas are the first machines.
    fn lose_hub(&mut self, replicas: usize) -> Verdict {
        self.reach("starting", World::catching_up_left)?;
        let steady = millis(500) + self.dice.up_to(millis(2_500));
        self.trickle(steady)?;
        let lose = |machine| match self.dice.one_in(2) {
            true => self.switch_off(machine),
            false => self.pause(machine),
        };
        let remedies = Vec::from_iter((0..replicas).map(lose));
        let outage = self.dice.up_to(millis(2_000));
        self.trickle(outage)?;
        for remedy in remedies {
            self.apply(remedy);
            self.trickle(millis(500))?;
        }
        Ok(())
    }

    pub(super) fn trickle(&mut self, span: Duration) -> Verdict {
        let end = self.now + span;
        while self.now < end {
            self.send_burst(2);
            let gap = self.dice.up_to(millis(10));
            self.pass(gap)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Verdict {
        // Firings keep the newest epoch moving, so they are steps. Scripts schedule only so many.
        // They count only once every replica has run the earlier ones, so none can hide behind them.
        // Clients' events would count too, so no traffic may be planned during this goal.
        // The fastest replica may draw ahead in the epochs that are ordered already, so those are
        // owed from the start.
        let reports = self.processes.iter().flatten().map(|process| process.replica.report());
        let ordered = reports.map(|report| report.begun).max().unwrap_or_default();
        let progress = |world: &World| (world.history.next_id(), world.history.newest_epoch());
        let counted = Cell::new(progress(self));
        self.reach("catching up", |world| match world.catching_up_left() {
            0 => 0,
            _ => {
                let (events, epoch) = counted.get();
                if world.history.next_id() > events && world.replay_left(epoch) == 0 {
                    counted.set(progress(world));
                }
                world.catching_up_with(ordered.max(world.history.newest_epoch()))
                    + ((MOST_EVENTS - counted.get().0 as u64) << 40)
            }
        })?;
        self.plan_traffic(self.scenario.storm_events / 10, millis(100));
        // Every retry of a producer is owed a verdict, so those only fall once it has no more to send.
        // Every retry of a post is owed its lines again, so a line's first answer is a step too.
        let owed = |world: &World| world.work_left() + world.unanswered_lines();
        self.reach_in_steps("the last traffic", owed, World::lines_answered_once)?;
        if self.verdicts_left() > 0 {
            self.reach("the last verdicts", |world| world.work_left() + world.replies_left())?;
        }
        self.let_timers_fire()?;
        self.want_snapshot();
        self.reach("a snapshot", |world| world.work_left() + world.catching_up_left())?;
        // Operators repeat a release for as long as any replica holds its partition.
        if self.holds_left() > 0 {
            self.reach("ending every hold", World::holds_left)?;
        }
        self.expect_rest()?;
        self.expect_time_to_pass()?;

        if self.publishes() || self.scenario.has_native_topics {
            self.history.check_all_published()?;
        }
        self.check_refusals()?;
        self.check_producers_order()?;
        let (model, checkpoints) = (self.starting_model(), self.checkpoint_store.all_tables());
        let version_of = |epoch: Epoch| {
            let it = &self.configurations[self.configuration_after(epoch.minus(1))];
            (it.application.clone(), &it.layout)
        };
        let mut outcomes = Coverage::default();
        self.history.check_serial(model, checkpoints, version_of, &mut outcomes)?;
        check!(!outcomes.0.contains_key("second firings"), Conduct, "a firing was ordered twice");
        self.coverage.add(&outcomes);
        Ok(())
    }

    /// The flaw may show in one event only, and in no result. The ledger must halt all the same.
    fn expect_halt(&mut self) -> Verdict {
        self.reach("starting", World::catching_up_left)?;
        let lone = Key::Cell(u64::MAX);
        self.send_script(vec![(lone, Access::Write)], vec![Step::Set(u64::MAX)]);
        self.pass(PATIENCE)?;
        let running = self.machines.iter().filter(|machine| !machine.halted).count();
        check!(running == 0, Halts, "{running} of {} nodes still run", self.machines.len());
        Ok(())
    }

    /// Reads that were asked again may still be queued, and epochs may still land. After that the
    /// order log must stand still, and one more checkpoint must be the last.
    fn expect_rest(&mut self) -> Verdict {
        let records =
            |world: &World| world.lanes.iter().map(|lane| lane.records.len()).sum::<usize>();
        let mut needless_rounds = 0;
        while needless_rounds < 8 {
            let (before, reads_before) = (records(self), self.clients.answered_reads.len());
            self.pass(REST)?;
            // An epoch of many slices can last longer than that, and hold back queued reads.
            if records(self) == before && !self.has_unfinished_epochs() {
                let intervals = self.scenario.settings.iter().map(|it| it.0.checkpoint_interval);
                let interval = intervals.max().unwrap_or_default() + REST;
                self.pass(interval)?;
                let mut at_rest = records(self);
                self.pass(interval)?;
                if records(self) != at_rest && self.has_taken_idle_checkpoint()? {
                    at_rest = records(self);
                    self.pass(interval)?;
                }
                if records(self) == at_rest {
                    return Ok(());
                }
                break;
            }
            needless_rounds += u32::from(self.clients.answered_reads.len() == reads_before);
        }
        broken!(Conduct, "the order log keeps growing with no traffic{}", self.describe())
    }

    /// Whether the only epoch for half a minute is the one that keeps time for tables that expire.
    fn has_taken_idle_checkpoint(&mut self) -> Verdict<bool> {
        if self.scenario.lifetime.is_none() {
            return Ok(false);
        }
        self.pass(REST)?;
        let reports = self.processes.iter().flatten().map(|it| it.replica.report());
        let newest = reports.map(|report| report.begun).max().unwrap_or_default();
        let times = &self.history.times;
        Ok(times.of(newest)? >= times.of(newest.minus(1))?.plus(IDLE_CHECKPOINTS))
    }

    fn holds_left(&self) -> u64 {
        self.processes.iter().flatten().map(|process| process.holds.len() as u64).sum()
    }

    /// How many epochs the replicas have yet to run, in all, to reach this one.
    fn replay_left(&self, epoch: Epoch) -> u64 {
        let reports = self.processes.iter().flatten().map(|it| it.replica.report());
        reports.map(|report| epoch.minus(report.done.0).0).sum()
    }

    fn has_unfinished_epochs(&self) -> bool {
        let mut reports = self.processes.iter().flatten().map(|it| it.replica.report());
        reports.any(|report| report.done < report.begun)
    }

    pub(super) fn pass(&mut self, span: Duration) -> Verdict {
        let end = self.now + span;
        while let Some((at, action)) = self.agenda.next_by(end) {
            self.now = at;
            action(self)?;
        }
        self.now = end;
        Ok(())
    }

    /// Runs until nothing is left of a goal. What is left must keep reaching new lows. The
    /// only healthy replica may first have to replay what a lost one had run, and that counts too.
    pub(super) fn reach(&mut self, goal: &str, left: impl Fn(&Self) -> u64) -> Verdict {
        self.reach_in_steps(goal, left, |_| 0)
    }

    /// The same, but the lows count afresh whenever `steps` grows. It must have a bound.
    fn reach_in_steps(
        &mut self,
        goal: &str,
        left: impl Fn(&Self) -> u64,
        steps: impl Fn(&Self) -> u64,
    ) -> Verdict {
        let (mut least, mut since, mut most_steps) = (u64::MAX, self.now, steps(self));
        let (mut newest, mut least_replay) = (self.history.newest_epoch(), u64::MAX);
        let (mut least_on_disks, mut most_slices) = (0, 0);
        loop {
            self.pass(GLANCE)?;
            self.note_slices();
            let is_held = self.is_held_back();
            let awaits_store =
                is_held || left(self) <= self.snapshots_left() + self.reconfigurations_left();
            if is_held {
                self.coverage.note("holds");
            }
            match left(self) {
                _ if self.clients.planned > 0 => since = self.now,
                0 => return Ok(()),
                left if left < least || steps(self) > most_steps => {
                    most_steps = steps(self);
                    (least, since, newest) = (left, self.now, self.history.newest_epoch());
                    least_replay = self.replay_left(newest);
                    least_on_disks = self.checkpoint_store.parts_on_disks();
                    most_slices = self.slices_through(newest);
                }
                // Only snapshots, reconfigurations and a full memory may wait for an outage's parts.
                _ if awaits_store && self.checkpoint_store.parts_on_disks() < least_on_disks => {
                    (least_on_disks, since) = (self.checkpoint_store.parts_on_disks(), self.now);
                }
                _ if self.replay_left(newest) < least_replay => {
                    (least_replay, since) = (self.replay_left(newest), self.now);
                }
                // With tiny limits one epoch takes hundreds of slices, each with new outcomes. Later
                // epochs don't count, so this ends.
                _ if self.slices_through(newest) > most_slices => {
                    (most_slices, since) = (self.slices_through(newest), self.now);
                }
                _ => check!(
                    self.now < since + PATIENCE,
                    Progress,
                    "stalled on {goal}{}",
                    self.describe()
                ),
            }
        }
    }

    /// Backpressure delays a goal only at a replica that leads a lane, or has epochs yet to run.
    fn is_held_back(&mut self) -> bool {
        let newest = self.history.newest_epoch();
        self.live_processes().into_iter().any(|id| {
            let report = self.process(id).replica.report();
            let is_behind = !report.caught_up || report.done < report.begun.max(newest);
            report.backpressure && (is_behind || !report.leading_lanes.is_empty())
        })
    }

    /// A slice has at least one new outcome of its batch, so any beyond that many are no progress.
    fn note_slices(&mut self) {
        let replicas = self.processes.iter().flatten().map(|process| &process.replica);
        for (batch, slices) in replicas.flat_map(|replica| replica.sliced_batches()) {
            let most = self.most_transactions.get(&batch).copied().unwrap_or(0);
            let furthest = self.furthest_slices.entry(batch).or_default();
            *furthest = slices.min(most).max(*furthest);
        }
    }

    /// The slices of the epochs up to `newest`, and of the first later one that has any.
    fn slices_through(&self, newest: Epoch) -> usize {
        let all = self.furthest_slices.iter().map(|(&(epoch, _), &slices)| (epoch, slices));
        let last = all.clone().map(|it| it.0).find(|&epoch| epoch > newest).unwrap_or(newest);
        all.filter(|&(epoch, _)| epoch <= last).map(|(_, slices)| slices).sum()
    }

    fn snapshots_left(&self) -> u64 {
        u64::from(self.checkpoint_store.newest() < self.clients.wanted_checkpoint)
    }

    pub(super) fn work_left(&self) -> u64 {
        // An event that gets its result is then unpublished, and that must count as a step.
        2 * self.history.unanswered as u64
            + self.unpublished()
            + self.clients.readers.len() as u64
            + self.open_requests()
            + self.commits_left()
            + self.snapshots_left()
            + self.reconfigurations_left()
    }

    fn unpublished(&self) -> u64 {
        let logs = self.results.partitions.iter().filter(|_| self.publishes());
        logs.map(|(&partition, log)| self.history.result_count(partition) - log.committed_results())
            .sum()
    }

    fn replies_left(&self) -> u64 {
        self.unanswered_lines() + self.verdicts_left()
    }

    pub(super) fn catching_up_left(&self) -> u64 {
        self.catching_up_with(self.history.newest_epoch())
    }

    fn catching_up_with(&self, epoch: Epoch) -> u64 {
        let checkpoint = self.checkpoint_store.newest();
        let left = self.machines.iter().filter(|machine| machine.downs == 0).map(|machine| {
            let Some(process) = machine.process.and_then(|id| self.processes[id].as_ref()) else {
                return if self.layout.contains(machine.node) { epoch.0 + 3 } else { 0 };
            };
            let report = process.replica.report();
            epoch.minus(report.done.0).0
                + u64::from(!report.caught_up)
                + u64::from(process.configuration < self.configuration())
                + u64::from(report.stored < checkpoint)
        });
        left.sum::<u64>() + self.reconfigurations_left()
    }

    pub(super) fn describe(&self) -> String {
        let mut text = format!(
            ": {} events, {} results, {} reads, {} requests and {} replies are owed; \
             checkpoint {} is complete, {} wanted",
            self.history.unanswered,
            self.unpublished(),
            self.clients.readers.len(),
            self.open_requests(),
            self.replies_left(),
            self.checkpoint_store.newest(),
            self.clients.wanted_checkpoint,
        );
        for (number, machine) in self.machines.iter().enumerate() {
            let process = machine.process.and_then(|id| self.processes[id].as_ref());
            let report = process.map(|process| process.replica.report());
            let _ = write!(text, "\n  machine {number}, {}: {report:?}", machine.node);
        }
        text
    }
}
