//! A process: the loop that drives a replica and its publisher, and carries out what they say.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::table_of;
use ledgerline_engine::{ExpiringRows, Fetch, Input, LogCommand, Output};
use ledgerline_engine::{Issuer, Replica, Setup, Spill, Stop};
use ledgerline_protocol::topics::{Histories, Rerun};
use ledgerline_protocol::{Checkpoint, Decision, Epoch, NodeId, Partition, Pedigree};
use ledgerline_publisher::{self as publisher, Publisher};
use ledgerline_release::{Format, Formats};

use super::World;
use super::agenda::Action;
use super::builds::name_of;
use super::checkpoint_store::Checkpointer;
use super::filter::Filter;
use super::machine::{Machine, MachineId};
use super::native_topics::LEAP;
use super::network::Kept;
use super::residence::Residence;
use super::sources::Reader;
use crate::dice::millis;
use crate::poison::Verdicts;
use crate::verdict::{Verdict, broken, check};
use crate::{Scenario, application};

pub(super) const LEDGER: u64 = 0x1ed9_e711;
/// A process that wakes this often in a row with its deadline still due would spin.
const MOST_SPINS: u32 = 100;

pub type ProcessId = usize;

/// One replica with the shell's state for it. A state sync makes a new one, as a crash does.
pub struct Process {
    pub machine: MachineId,
    pub node: NodeId,
    pub configuration: usize,
    pub pedigree: Pedigree,
    pub replica: Replica,
    pub publisher: Option<Publisher>,
    pub holds: BTreeMap<Partition, publisher::Hold>,
    /// How far its clock is ahead of the world's.
    pub clock_lead: Duration,
    /// How much further its replica's clock has leapt.
    pub clock_leap: Duration,
    pub started_at: Duration,
    wakes_at: Duration,
    spins: u32,
    /// What came due while it was paused.
    overdue: Vec<Action>,

    pub kept: Kept,
    pub readers: BTreeMap<Partition, Reader>,
    /// For each lane, whether the last answer was at its end.
    pub lanes_at_end: Vec<bool>,
    /// For each broker, which of its lives the connection was made in.
    pub connections: Vec<Option<u64>>,
    pub checkpointer: Checkpointer,
    pub residence: Residence,
    pub filter: Filter,
    pub done: Epoch,
    /// Of the jobs that have finished.
    highest_rank: u64,
}

/// In some runs later processes find no receipt that counts, as after `results accept-changes`.
fn waivers_of(scenario: &Scenario, id: ProcessId) -> u64 {
    if scenario.seed.is_multiple_of(4) && scenario.builds.len() == 1 { id as u64 / 4 } else { 0 }
}

/// Most runs have the newest format. Some keep the previous release's, and in some it is raised: the
/// first processes learn of that only from the batches of later ones.
fn format_of(scenario: &Scenario, id: ProcessId) -> Format {
    let Formats { oldest, newest } = Formats::own();
    match scenario.seed % 5 {
        0 => oldest,
        1 if id < 8 => oldest,
        _ => newest,
    }
}

/// In some runs later processes cut their batches in later histories, whose offsets leap. Replicas that
/// know of different ones run side by side, so only the order log may decide an offset.
fn histories_of(scenario: &Scenario, id: ProcessId) -> Histories {
    let current = if scenario.seed.is_multiple_of(3) { id as u32 / 2 } else { 0 };
    let rerun = Rerun { name: current, after: Epoch(u64::MAX), shift: u64::from(current) * LEAP };
    Histories { current, reruns: vec![rerun] }
}

impl World<'_> {
    pub(super) fn process(&mut self, id: ProcessId) -> &mut Process {
        self.processes[id].as_mut().expect("only a live process has tasks")
    }

    pub(super) fn machine_of(&self, id: ProcessId) -> Option<&Machine> {
        Some(&self.machines[self.processes[id].as_ref()?.machine])
    }

    pub(super) fn live_processes(&self) -> Vec<ProcessId> {
        self.machines.iter().filter_map(|machine| machine.process).collect()
    }

    pub(super) fn any_process(&mut self) -> Option<ProcessId> {
        let mut live = self.live_processes();
        live.retain(|&id| !self.is_forgotten(id));
        (!live.is_empty()).then(|| self.dice.pick(&live))
    }

    pub(super) fn reaches_kafka(&self, id: ProcessId) -> bool {
        self.machine_of(id).is_some_and(|machine| machine.kafka_cuts == 0)
    }

    /// Runs a task of a process now, or once its pause is over, or never if it has ended.
    pub(super) fn within(
        &mut self,
        id: ProcessId,
        task: impl FnOnce(&mut World) -> Verdict + 'static,
    ) -> Verdict {
        match self.machine_of(id).map(|machine| machine.pauses) {
            Some(0) => return task(self),
            Some(_) => self.process(id).overdue.push(Box::new(task)),
            None => {}
        }
        Ok(())
    }

    /// After a pause, a process's tasks wake in any order.
    pub(super) fn resume(&mut self, id: ProcessId) {
        for task in std::mem::take(&mut self.process(id).overdue) {
            let delay = self.dice.up_to(millis(2));
            self.later(id, delay, task);
        }
    }

    pub(super) fn launch(&mut self, machine: MachineId, checkpoint: &Checkpoint) -> Verdict {
        let (scenario, node, id) =
            (self.scenario, self.machines[machine].node, self.processes.len());
        self.trace.note(self.now, machine, format_args!("starts from epoch {}", checkpoint.epoch));
        let (mut settings, publishing) =
            scenario.settings[self.dice.index(scenario.settings.len())].clone();
        settings.publishes = self.publishes();
        settings.serves_topics = scenario.has_native_topics;
        if scenario.flaw.is_some() {
            // A replica whose state sync skipped the flawed event would have nothing to disagree
            // about.
            settings.state_sync_after = Duration::from_secs(3_600);
        }
        let configuration = self.configuration_after(checkpoint.epoch);
        let application = match scenario.flaw.filter(|_| node.replica + 1 == scenario.replicas) {
            Some(flaw) => Arc::new(application::build(1, &scenario.partitions, None, Some(flaw))),
            None => self.application_on(machine, configuration),
        };
        let layout = self.configurations[configuration].layout.clone();
        let publishes = settings.publishes && layout.lanes_of(node.shard).next().is_some();
        let publisher =
            publishes.then(|| Publisher::new(publishing, &layout, node.shard, checkpoint));
        let keys = self.checkpoint_store.keys_at(checkpoint, &layout, node.shard)?;
        let (mut expiring, of) =
            (super::expiry::rows_of(scenario.seed, id), (&*application, &layout));
        let tables = ExpiringRows::tables(of, node.shard);
        let rows = self.checkpoint_store.tables(checkpoint.epoch).iter();
        for (key, row) in rows.filter(|(key, _)| tables.contains(&table_of(key))) {
            expiring.restore(of, (node.shard, checkpoint.time()), key, row);
        }
        let filter = Filter::new(scenario.seed, id);
        filter.add(self.checkpoint_store.tables(checkpoint.epoch).keys());
        let pedigree =
            Pedigree { build: name_of(self.machines[machine].build), since: checkpoint.epoch };
        let has_regrouped = std::mem::take(&mut self.machines[machine].regroups);
        let waivers = waivers_of(scenario, id);
        let setup = Setup {
            application,
            ledger: LEDGER,
            configuration: configuration as u32,
            layout,
            node,
            settings,
            spill: Spill::default(),
            filter: filter.for_replica(),
            issuer: Issuer {
                build: pedigree.build,
                has_regrouped,
                waivers,
                histories: histories_of(scenario, id),
                ..Issuer::default()
            },
        };
        self.topics.start(id, &checkpoint.lanes);
        let sequences = self.topics.sequences_at.entry(checkpoint.epoch).or_default().clone();
        let clock_lead = self.dice.any_scale_up_to(millis(100_000));
        self.processes.push(Some(Box::new(Process {
            machine,
            node,
            configuration,
            pedigree,
            replica: Replica::resume(setup, checkpoint, keys, self.now + clock_lead)
                .with_format(format_of(scenario, id))
                .with_sequences(sequences)
                .with_expiring(expiring),
            publisher,
            holds: BTreeMap::new(),
            clock_lead,
            clock_leap: Duration::ZERO,
            started_at: self.now,
            wakes_at: Duration::MAX,
            spins: 0,
            overdue: Vec::new(),
            kept: Kept::default(),
            readers: BTreeMap::new(),
            lanes_at_end: vec![false; self.lanes.len()],
            connections: vec![None; scenario.brokers],
            checkpointer: Checkpointer::new(checkpoint.epoch),
            residence: Residence::new(scenario.seed, id),
            filter,
            highest_rank: 0,
            done: checkpoint.epoch,
        })));
        self.machines[machine].process = Some(id);
        self.offer_tables(id);
        self.connect_to_all(machine);
        self.watch_configurations(id);
        self.watch_checkpoints(id);
        self.load_marks(id);
        self.hand_over_posts(id);
        for partition in self.sources.keys().copied().collect::<Vec<_>>() {
            self.announce(id, partition);
        }
        self.poll(id)
    }

    /// Hands a replica an input. As in the shell, it sometimes gets several before it is polled.
    pub(super) fn give(&mut self, id: ProcessId, input: Input) -> Verdict {
        if self.dice.one_in(3) {
            let delay = self.dice.up_to(self.scenario.latencies.mesh);
            self.queue(id, input, delay);
            return Ok(());
        }
        self.handle(id, input);
        self.poll(id)
    }

    /// Hands a replica an input now, and polls it within `delay`.
    pub(super) fn queue(&mut self, id: ProcessId, input: Input, delay: Duration) {
        self.handle(id, input);
        self.wake_at(id, self.now + delay);
    }

    fn handle(&mut self, id: ProcessId, input: Input) {
        let process = self.processes[id].as_mut().expect("only a live process has tasks");
        self.trace.input(self.now, process.machine, &input);
        process.replica.handle(input, self.now + process.clock_lead + process.clock_leap);
    }

    pub(super) fn give_later(&mut self, id: ProcessId, delay: Duration, input: Input) {
        self.later(id, delay, move |world| world.give(id, input));
    }

    pub(super) fn give_publisher(&mut self, id: ProcessId, input: publisher::Input) {
        let now = self.now;
        let process = self.processes[id].as_mut().expect("only a live process has tasks");
        if let Some(publisher) = &mut process.publisher {
            self.trace.publisher_input(now, process.machine, &input);
            publisher.handle(input, now + process.clock_lead);
            self.wake_at(id, now);
        }
    }

    fn wake_at(&mut self, id: ProcessId, at: Duration) {
        if at >= self.process(id).wakes_at {
            return;
        }
        self.process(id).wakes_at = at;
        self.later(id, at - self.now, move |world| {
            if world.process(id).wakes_at != at {
                return Ok(());
            }
            world.process(id).wakes_at = Duration::MAX;
            world.poll(id)
        });
    }

    pub(super) fn poll(&mut self, id: ProcessId) -> Verdict {
        self.tell_calendar(id);
        let (machine, lead) = (self.process(id).machine, self.process(id).clock_lead);
        let (clock, leap) = (self.now + lead, self.process(id).clock_leap);
        while let Some(output) = self.process(id).replica.poll(clock + leap) {
            self.trace.output(self.now, machine, &output);
            self.carry_out(id, output)?;
            if self.processes[id].is_none() {
                return Ok(());
            }
        }
        while let Some(output) = self.process(id).publisher.as_mut().and_then(|p| p.poll(clock)) {
            self.trace.publisher_output(self.now, machine, &output);
            self.carry_out_for_publisher(id, output)?;
        }
        let process = self.process(id);
        if process.wakes_at == clock - lead {
            return Ok(());
        }
        let deadlines = (
            process.replica.deadline().saturating_sub(leap),
            process.publisher.as_ref().map(Publisher::deadline),
        );
        let deadline = deadlines.0.min(deadlines.1.unwrap_or(Duration::MAX));
        process.spins = if deadline <= clock { process.spins + 1 } else { 0 };
        check!(
            process.spins < MOST_SPINS,
            Conduct,
            "{} spins at {clock:?} on {deadlines:?}",
            process.node
        );
        self.wake_at(id, deadline.max(clock + Duration::from_micros(1)) - lead);
        Ok(())
    }

    fn carry_out(&mut self, id: ProcessId, output: Output) -> Verdict {
        let (machine, node) = (self.process(id).machine, self.process(id).node);
        match output {
            Output::Log(command) => return self.carry_out_for_log(id, command),
            Output::Mesh(command) => return self.carry_out_for_mesh(id, command),
            Output::Replies(replies) => return self.replied(node, replies),
            Output::Posted(replies) => return self.posts_replied(id, replies),
            Output::Produced(all) => {
                return all
                    .into_iter()
                    .try_for_each(|(number, it)| self.take_verdict(id, number, it));
            }
            Output::Shown(shown) => return self.take_shown(id, &shown),
            Output::Save(part) => {
                if part.rows.have_spilled() {
                    self.coverage.note("rows spilled");
                }
                return self.save(id, &part);
            }
            Output::SetAside(wish) => self.set_aside(id, wish),
            Output::Flush(rows) => return self.flush(id, &rows),
            Output::ReadyForTables => self.hand_over_tables(id),
            Output::Evicted(table) => return self.take_back_table(id, table),
            Output::Complete(epoch) => return self.learn_complete(id, epoch),
            Output::Job(job) => {
                let delay = self.delay(self.scenario.latencies.job);
                let guard = Verdicts(self.scenario.has_verdicts);
                self.later(id, delay, move |world| {
                    let (rank, highest) = (job.rank(), &mut world.process(id).highest_rank);
                    *highest = rank.max(*highest);
                    if rank > 0 && rank + 1 < *highest {
                        world.coverage.note("jobs overtaken by two epochs");
                    }
                    world.give(
                        id,
                        Input::Finished(job.run_guarded(&guard).expect("no call is held")),
                    )
                });
            }
            Output::Fetch(fetch) => {
                let delay = self.delay(self.scenario.latencies.fetch);
                self.later(id, delay, move |world| world.fetch(id, &fetch));
            }
            Output::LookUpSchema { .. } => unreachable!("no stream uses a registry"),
            Output::FindTimers(search) => {
                let delay = self.delay(self.scenario.latencies.fetch);
                self.later(id, delay, move |world| world.find_timers(id, search));
            }
            Output::Done(trace) => {
                (0..trace.later_slices).for_each(|_| self.coverage.note("later slices"));
                (0..trace.rounds).for_each(|_| self.coverage.note("rounds"));
                for (is_so, what) in [
                    (trace.later_slices > 0, "rounds in sliced epochs"),
                    (trace.has_undeclared, "rounds in epochs with undeclared events"),
                ] {
                    if is_so && trace.rounds > 0 {
                        self.coverage.note(what);
                    }
                }
                if (1..trace.all_events).contains(&trace.largest_group) {
                    self.coverage.note("epochs with events both in their lanes and on the hub");
                }
                if trace.parts > 1 {
                    self.coverage.note("parts side by side");
                }
                if trace.parts > 1 && trace.later_slices > 0 {
                    self.coverage.note("parts side by side in slices");
                }
                if self.process(id).filter.has_ruled_out() {
                    self.coverage.note("keys ruled out");
                }
                if trace.has_undeclared {
                    self.coverage.note("epochs with undeclared events");
                }
                self.history.times.note(trace.epoch, trace.time, self.now)?;
                self.history.times.note_calendar(trace.epoch, trace.calendar, self.now)?;
                self.posting.done_at.entry(trace.epoch).or_insert(self.now);
                let last = std::mem::replace(&mut self.process(id).done, trace.epoch);
                let configuration = self.configuration_after(last);
                check!(
                    configuration == self.process(id).configuration,
                    Conduct,
                    "{node} did an epoch of configuration {configuration}"
                );
                check!(
                    trace.epoch == last.next(),
                    Conduct,
                    "{node} did {} after {last}",
                    trace.epoch
                );
            }
            Output::StateSync => self.state_sync(id),
            Output::Stop(Stop::Diverged(_) | Stop::Changed(_)) if self.scenario.flaw.is_some() => {
                self.machines[machine].halted = true;
                self.end_process(machine);
            }
            Output::Stop(stop @ Stop::Disagrees(_)) => {
                return self.exit_alone(id, &stop.to_string());
            }
            Output::Stop(stop) => broken!(Agreement, "{node} stopped: {stop}"),
        }
        Ok(())
    }

    fn carry_out_for_log(&mut self, id: ProcessId, command: LogCommand) -> Verdict {
        match command {
            LogCommand::Follow { partition, from } => self.follow(id, partition, from),
            LogCommand::Rewind { partition, from } => self.rewind(id, partition, from),
            LogCommand::Pause(partition) => self.stop_following(id, partition),
            LogCommand::ReadLog { lane, offset, only_receipts } => {
                if only_receipts {
                    self.coverage.note("searches for receipts");
                }
                self.read_log(id, lane, offset);
            }
            LogCommand::Append { lane, batch } => {
                self.check_receipts(lane, &batch)?;
                self.append(id, lane, &batch);
            }
            LogCommand::Publish { results, leading } => {
                self.check_results_size(&results)?;
                self.check_have_receipts(id, &results)?;
                if self.scenario.flaw.is_none() {
                    results.iter().try_for_each(|results| self.history.publishing(results))?;
                }
                self.give_publisher(id, publisher::Input::Publish { results, leading });
            }
            LogCommand::Decided(Decision::ReleaseResults { partition, mark }) => {
                self.give_publisher(id, publisher::Input::Released(partition, mark));
            }
            LogCommand::Decided(_) => {}
            LogCommand::PublishedElsewhere(counts) => {
                self.give_publisher(id, publisher::Input::PublishedElsewhere(counts));
            }
        }
        Ok(())
    }

    /// Reads whichever checkpoint the disk holds by now; the answer may be overtaken by the next.
    fn fetch(&mut self, id: ProcessId, fetch: &Fetch) -> Verdict {
        let machine = self.machine_of(id).expect("only a live process has tasks");
        let (node, disk) = (machine.node, machine.disk.expect("a process starts on a full disk"));
        fetch.scan().map_or(Ok(()), |it| self.check_fetchable(id, &it.scan.start))?;
        let mut fetched = fetch.scan().map_or(fetch.answer(), |it| self.scan_disk(id, disk, it));
        for key in fetch.keys() {
            let owns = self.layout_of(id).owner_of(key) == node.shard;
            check!(owns, Conduct, "{node} fetched another shard's row");
            self.check_fetchable(id, key)?;
            let cached = self.process(id).residence.cached_row(key);
            let cached = cached.or(self.process(id).checkpointer.flushed.get(key).cloned());
            fetched.push(cached.unwrap_or_else(|| self.row_on_disk(disk, key)).as_deref());
            if fetched.bytes() >= fetch.most_bytes() {
                self.coverage.note("fetches cut short");
                break;
            }
        }
        let delay = self.delay(self.scenario.latencies.fetch);
        self.give_later(id, delay, Input::Fetched(fetched));
        Ok(())
    }
}
