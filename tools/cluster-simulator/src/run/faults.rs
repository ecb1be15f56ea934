//! Faults. Each is inflicted at once, and returns how to undo it.

use std::path::Path;
use std::time::Duration;

use ledgerline_simulated_os::{self as os, Cut, MachineId};
use ledgerline_simulator::shared::millis;

use super::disks::{damage_state_store, replace_folder};
use super::machines::{FIRST_BROKER, MOST_MACHINES, Machine, Role, STORE, ZONES};
use super::{STALL_AFTERMATH, World, after};

const LONGEST_LEAP: Duration = Duration::from_secs(365 * 24 * 3600);

/// Something that goes wrong now and then during a run's storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A node is killed or loses power, and starts again on its own disk, or on an old, empty
    /// or damaged one.
    Crash,
    /// So do all replicas of a shard.
    CrashShard,
    /// So do all nodes.
    CrashAll,
    /// So does a log server. Only the first ever gets another disk.
    CrashLogServer,
    /// Every node, log server and broker loses power, and with it what was not synced.
    Blackout,
    /// A node or log server is asked to stop.
    Stop,
    /// One stands still.
    Pause,
    /// A second process runs under a node's name.
    Twin,
    /// Some machines cannot reach the others, in one direction or both.
    Split,
    /// All of a machine's connections break.
    Reset,
    /// A machine's syncs do not return.
    StalledDisk,
    /// A machine's disk has no space, or its files may not grow.
    FullDisk,
    /// The object store is out of reach or refuses requests, for one machine or all.
    StoreOutage,
    /// One machine cannot reach Kafka.
    KafkaCut,
    /// A broker falls silent, and is fenced.
    BrokerDown,
    /// Partitions get new leaders, perhaps after a broker has come back empty.
    NewLeaders,
    /// The brokers lose power, and sources and results their tails.
    KafkaLoss,
    /// Somebody else writes to a results partition.
    ForeignWriter,
    /// Somebody writes there under the ledger's producer id, and may raise its epoch.
    Impostor,
    /// The older records of the results partitions are deleted.
    ResultsDeleted,
    /// A zone's nodes and log servers are killed, or lose power.
    CrashZone,
    /// They reach only each other.
    CutZone,
}

impl Fault {
    pub const OF_ZONES: [Fault; 2] = [Fault::CrashZone, Fault::CutZone];
    pub const ALL: [Fault; 20] = {
        use Fault::*;
        [
            Crash,
            CrashShard,
            CrashAll,
            CrashLogServer,
            Blackout,
            Stop,
            Pause,
            Twin,
            Split,
            Reset,
            StalledDisk,
            FullDisk,
            StoreOutage,
            KafkaCut,
            BrokerDown,
            NewLeaders,
            KafkaLoss,
            ForeignWriter,
            Impostor,
            ResultsDeleted,
        ]
    };

    pub fn fits(self, log_servers: usize, brokers: usize, has_other_writers: bool) -> bool {
        use Fault::*;
        match self {
            CrashLogServer | Twin | Split => log_servers > 0,
            KafkaCut | NewLeaders | KafkaLoss => brokers > 0,
            BrokerDown => brokers > 1,
            ForeignWriter | Impostor | ResultsDeleted => brokers > 0 && has_other_writers,
            _ => true,
        }
    }
}

/// How to end a fault. Machines are named by their place in `World::machines`.
pub enum Remedy {
    Start { index: usize, had_no_power: bool },
    Resume(usize),
    RemoveTwin(usize),
    Heal(usize),
    Reset(MachineId),
    MakeRoom(usize),
    ServeObjects,
    Unfence(usize),
}

impl World {
    /// Spreads the scenario's faults over the storm. Some come close together; all end with it.
    pub(super) fn plan_faults(&mut self) {
        let (scenario, mut at, end) =
            (self.scenario, Duration::ZERO, os::now() + self.scenario.storm);
        for _ in (0..scenario.storm_faults).filter(|_| !scenario.faults.is_empty()) {
            at = match self.dice.one_in(3) {
                true => scenario.storm.min(at + self.dice.any_scale_up_to(millis(1_000))),
                false => self.dice.up_to(scenario.storm),
            };
            let fault = self.dice.pick(&scenario.faults);
            after(at, move |world| world.strike(fault, end));
            // A fault does the most harm while epochs and a checkpoint are under way.
            let lead = self.dice.any_scale_up_to(scenario.store_latency * 20 + millis(200));
            after(at.saturating_sub(lead), |world| {
                let events = world.dice.pick(&[3, 3, 20]);
                world.send_burst(events);
                if world.dice.one_in(3) {
                    world.want_snapshot();
                }
            });
        }
        for _ in 0..scenario.lifetime.map_or(0, |_| self.dice.pick(&[0, 0, 1, 5])) {
            after(self.dice.up_to(scenario.storm), World::leap);
        }
        if scenario.has_slow_clocks {
            let step = self.dice.pick(&[millis(300), millis(3_000), millis(3_600_000)]);
            after(self.dice.up_to(scenario.storm), move |world| world.set_clocks_back(step, end));
        }
        if scenario.jams_state_store {
            after(self.dice.up_to(scenario.storm), move |world| world.jam_state_store(end));
        }
    }

    /// A full disk hardly ever gets this far, as the files that a checkpoint stages fail first. After
    /// a failed write to its manifest, RocksDB takes no more changes until it is opened again.
    fn jam_state_store(&mut self, end: Duration) {
        let node = self.any_machine(true);
        self.witness.say(format_args!("=== the manifest of {} cannot grow", self.name_of(node)));
        let id = self.machines[node].id;
        os::with_machine(id, |it| it.limited_files = Some("MANIFEST"));
        self.send_burst(3);
        self.want_snapshot();
        let span = self.dice.up_to(end.saturating_sub(os::now()));
        after(span, move |_| os::with_machine(id, |it| it.limited_files = None));
    }

    /// Takes a `step` from every wall clock twice a second, and sets them right at the `end`.
    fn set_clocks_back(&mut self, step: Duration, end: Duration) {
        let is_over = os::now() >= end;
        // A new ledger believes the clocks, as it has nothing to check them by.
        if !is_over && self.history.newest_epoch().0 == 0 {
            return after(millis(100), move |world| world.set_clocks_back(step, end));
        }
        self.clocks_set_back_at.get_or_insert(os::now());
        for machine in &self.machines {
            os::with_machine(machine.id, |machine| {
                machine.wall_clock_lag =
                    if is_over { Duration::ZERO } else { machine.wall_clock_lag + step };
            });
        }
        if !is_over {
            self.witness.say(format_args!("=== all clocks are set back by {step:?}"));
            self.note("clocks set back");
            after(millis(500), move |world| world.set_clocks_back(step, end));
        }
    }

    fn leap(&mut self) {
        let (node, leap) = (self.any_machine(true), self.dice.pick(&[millis(3_000), LONGEST_LEAP]));
        self.witness.say(format_args!("=== the clock of {} leaps {leap:?}", self.name_of(node)));
        self.note("clock leaps");
        self.history.times.leaps += 1;
        // A node cannot tell a leap of its clock from a long wait.
        self.stall_excused_until = self.stall_excused_until.max(os::now() + STALL_AFTERMATH);
        os::with_machine(self.machines[node].id, |it| it.monotonic_clock_lead += leap);
    }

    fn strike(&mut self, fault: Fault, end: Duration) {
        let longest = self.dice.pick(&[millis(2_000), millis(16_000)]);
        let span = if self.dice.one_in(2) { self.dice.up_to(longest) } else { longest / 16 };
        let span = span.min(end.saturating_sub(os::now()));
        self.witness.say(format_args!("=== {fault:?} for {span:.3?}"));
        for remedy in self.inflict(fault, span) {
            after(span - self.dice.any_scale_up_to(span), |world| world.apply(remedy));
        }
    }

    fn name_of(&self, index: usize) -> String {
        self.machines[index].role.name()
    }

    fn those(&self, is_wanted: impl Fn(&Machine) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| is_wanted(&self.machines[index])).collect()
    }

    fn any_machine(&mut self, is_node: bool) -> usize {
        let machines = self.those(|it| it.is_node() == is_node && !it.is_twin);
        self.dice.pick(&machines)
    }

    fn inflict(&mut self, fault: Fault, span: Duration) -> Vec<Remedy> {
        let (node, any) = (self.any_machine(true), self.dice.index(self.machines.len()));
        let (any_id, cuts_power) = (self.machines[any].id, self.dice.one_in(2));
        let shard_of =
            |it: &Machine| if let Role::Node(id) = it.role { Some(id.shard) } else { None };
        let doomed = match fault {
            Fault::Crash => vec![node],
            Fault::CrashShard => self.those(|it| shard_of(it) == shard_of(&self.machines[node])),
            Fault::CrashAll => self.those(Machine::is_node),
            Fault::CrashLogServer => vec![self.any_machine(false)],
            Fault::Blackout => self.those(|_| true),
            Fault::CrashZone => self.zone_of(any),
            _ => Vec::new(),
        };
        let cuts_power = cuts_power || fault == Fault::Blackout;
        let mut remedies: Vec<_> =
            doomed.into_iter().map(|it| self.crash(it, cuts_power)).collect();
        match fault {
            Fault::Crash | Fault::CrashShard | Fault::CrashAll | Fault::CrashLogServer => {}
            Fault::CrashZone => self.note("zones crashed"),
            Fault::CutZone => remedies = self.isolate(&self.zone_of(any)),
            Fault::Blackout | Fault::KafkaLoss => self.cut_brokers_power(),
            Fault::Stop => remedies.push(self.ask_to_stop(any)),
            Fault::Pause => remedies.push(self.pause(any)),
            Fault::Twin => remedies.push(self.add_twin(node)),
            Fault::Split => {
                let percent = self.dice.pick(&[0, 50]);
                let all = 0..self.machines.len();
                let inside = all.filter(|&it| it == any || self.dice.percent(percent)).collect();
                remedies = self.split(inside);
            }
            Fault::Reset => os::reset_connections(any_id),
            Fault::StalledDisk => {
                os::with_machine(any_id, |it| it.syncs_stalled_until = os::now() + span)
            }
            Fault::FullDisk => {
                self.witness.say(format_args!("=== the disk of {} is full", self.name_of(any)));
                self.machines[any].fillings += 1;
                let limits_files = self.dice.one_in(2);
                os::with_machine(any_id, |it| (it.is_full, it.limits_files) = (true, limits_files));
                remedies.push(Remedy::MakeRoom(any));
            }
            Fault::StoreOutage if self.dice.one_in(2) => {
                self.bucket.outages += 1;
                remedies.push(Remedy::ServeObjects);
            }
            Fault::StoreOutage => {
                let cut_off = if self.dice.one_in(2) { vec![node] } else { self.those(|_| true) };
                remedies = self.cut_off(&cut_off, vec![STORE]);
            }
            Fault::KafkaCut => remedies = self.cut_off(&[node], self.broker_machines()),
            Fault::BrokerDown => {
                let (broker, all) = (self.dice.index(self.scenario.brokers), self.those(|_| true));
                remedies = self.cut_off(&all, vec![FIRST_BROKER + broker]);
                self.fence(broker);
                remedies.push(Remedy::Unfence(broker));
            }
            Fault::NewLeaders => self.move_leaders(),
            Fault::ForeignWriter => self.start_foreign_writer(span),
            Fault::Impostor => self.impersonate_ledger(),
            Fault::ResultsDeleted => self.delete_results(),
        }
        remedies
    }

    /// Puts replicas out of action in any way, but leaves every shard one that is healthy, in this
    /// configuration and in those to come. One of three log servers may go too.
    pub(super) fn lose_replicas(&mut self) -> (Vec<usize>, Vec<Remedy>) {
        if self.scenario.has_zones {
            return self.lose_zone();
        }
        let fewest = self.scenario.shapes[self.configuration..].iter().map(|it| it.replicas).min();
        let (fewest, percent) = (u16::from(fewest.unwrap_or(1)), self.dice.pick(&[30, 100]));
        let (turn, mut lost, mut remedies) = (self.dice.index(6) as u16, Vec::new(), Vec::new());
        for index in self.those(|it| !it.is_twin) {
            let is_spare = match self.machines[index].role {
                Role::Node(id) => u16::from(id.replica) != (id.shard.0 + turn) % fewest,
                Role::LogServer(number) => self.scenario.log_servers == 3 && number == turn,
            };
            if is_spare && self.dice.percent(percent) {
                lost.push(index);
                remedies.extend(self.put_out_of_action(index));
            }
        }
        (lost, remedies)
    }

    fn lose_zone(&mut self) -> (Vec<usize>, Vec<Remedy>) {
        self.note("zones done without");
        let (zone, way) = (self.dice.index(ZONES.into()) as u16, self.dice.index(3));
        let lost = self.those(|it| it.role.zone() == zone && !it.is_twin);
        let remedies = match way {
            0 => self.isolate(&lost),
            _ => lost.iter().map(|&index| self.crash(index, way == 1)).collect(),
        };
        (lost, remedies)
    }

    /// The machines in this one's zone.
    fn zone_of(&self, index: usize) -> Vec<usize> {
        self.those(|it| it.role.zone() == self.machines[index].role.zone())
    }

    /// Cuts these machines off from the others, the store and the brokers.
    fn isolate(&mut self, inside: &[usize]) -> Vec<Remedy> {
        self.note("zones cut off");
        let outside = (0..self.machines.len()).filter(|index| !inside.contains(index));
        let outside = outside.map(|index| self.machines[index].id).chain([STORE]);
        self.cut_off(inside, outside.chain(self.broker_machines()).collect())
    }

    pub(super) fn put_out_of_action(&mut self, index: usize) -> Vec<Remedy> {
        self.note("replicas done without");
        match self.dice.within(0..=5) {
            way @ (0 | 1) => vec![self.crash(index, way == 0)],
            2 => vec![self.pause(index)],
            3 => self.split(vec![index]),
            4 => self.cut_off(&[index], self.broker_machines()),
            _ => self.cut_off(&[index], vec![STORE]),
        }
    }

    /// As when a virtual machine is suspended, nothing that is sent to it meanwhile ever arrives.
    pub(super) fn suspend(&mut self, index: usize) -> Vec<Remedy> {
        let id = self.machines[index].id;
        let others: Vec<_> = (0..MOST_MACHINES).filter(|&other| other != id).collect();
        let cut = os::cut(Cut { from: others, to: vec![id] });
        vec![Remedy::Reset(id), Remedy::Heal(cut), self.pause(index)]
    }

    pub(super) fn lose_kafka(&mut self) -> Vec<Remedy> {
        self.note("outages of all brokers");
        self.cut_off(&self.those(|_| true), self.broker_machines())
    }

    pub(super) fn crash(&mut self, index: usize, cuts_power: bool) -> Remedy {
        self.check_ending(index);
        let (way, machine) = (self.dice.index(8), &mut self.machines[index]);
        let (disk, old_disk) = (machine.disk(), machine.old_disk());
        machine.downs += 1;
        machine.power_cuts += u32::from(cuts_power);
        os::with_machine(machine.id, |it| it.is_off |= cuts_power);
        machine.process.take().into_iter().for_each(|process| os::kill(process.id));
        let may_lose_disk = match machine.role {
            Role::Node(_) => self.scenario.log_servers > 0,
            Role::LogServer(number) => self.scenario.log_servers == 3 && number == 0,
        };
        if cuts_power {
            machine.lose_memory();
        }
        if cuts_power && os::lose_unsynced_writes(&disk) > 0 {
            self.witness.note("unsynced writes lost");
        }
        let what = match way {
            0 if may_lose_disk => {
                replace_folder(&disk, Path::new("nothing"));
                machine.has_lost_disk = true;
                machine.doubts += 1;
                "disks emptied"
            }
            1 | 2 if may_lose_disk && old_disk.exists() => {
                replace_folder(&disk, &old_disk);
                machine.has_lost_disk = true;
                machine.doubts += 1;
                "old disks"
            }
            3 if may_lose_disk && machine.is_node() => {
                self.damage(index);
                "disks damaged"
            }
            _ if may_lose_disk && !old_disk.exists() => {
                replace_folder(&old_disk, &disk);
                "disks kept"
            }
            _ => "disks kept",
        };
        self.note(what);
        let name = self.name_of(index);
        self.witness.say(format_args!("=== {name} dies (power cut: {cuts_power}; {what})"));
        Remedy::Start { index, had_no_power: cuts_power }
    }

    fn damage(&mut self, index: usize) {
        self.machines[index].is_damaged = true;
        damage_state_store(&self.machines[index].disk(), &mut self.dice);
    }

    /// A state store is least like any other just after it has been restored from nothing.
    fn damage_after_restore(&mut self, index: usize) {
        let delay = self.dice.up_to(millis(300) + self.scenario.store_latency * 20);
        after(delay, move |world| {
            if world.is_stormy {
                let remedy = world.crash(index, false);
                world.damage(index);
                world.apply(remedy);
            }
        });
    }

    pub(super) fn ask_to_stop(&mut self, index: usize) -> Remedy {
        self.witness.say(format_args!("=== {} is asked to stop", self.name_of(index)));
        self.machines[index].downs += 1;
        self.machines[index].doubts += 1;
        if let Some(process) = &mut self.machines[index].process {
            process.is_asked_to_end = true;
            os::terminate(process.id);
        }
        Remedy::Start { index, had_no_power: false }
    }

    pub(super) fn pause(&mut self, index: usize) -> Remedy {
        self.witness.say(format_args!("=== {} is paused", self.name_of(index)));
        self.machines[index].pauses += 1;
        self.machines[index].process.iter().for_each(|it| os::set_paused(it.id, true));
        Remedy::Resume(index)
    }

    fn add_twin(&mut self, of: usize) -> Remedy {
        self.note("twins");
        let index = self.machines.len();
        let Machine { role, has_next_release, .. } = self.machines[of];
        self.machines.push(Machine { has_next_release, ..Machine::new(index, role, true) });
        Remedy::RemoveTwin(index)
    }

    fn split(&mut self, inside: Vec<usize>) -> Vec<Remedy> {
        let outside = (0..self.machines.len()).filter(|index| !inside.contains(index));
        self.cut_off(&inside, outside.map(|index| self.machines[index].id).collect())
    }

    fn broker_machines(&self) -> Vec<MachineId> {
        (FIRST_BROKER..).take(self.scenario.brokers).collect()
    }

    fn cut_off(&mut self, inside: &[usize], outside: Vec<MachineId>) -> Vec<Remedy> {
        let inside: Vec<_> = inside.iter().map(|&index| self.machines[index].id).collect();
        let outward = Cut { from: inside.clone(), to: outside.clone() };
        let mut cuts = vec![outward, Cut { from: outside, to: inside }];
        if self.dice.one_in(2) {
            cuts.remove(self.dice.index(2));
        }
        self.witness.say(format_args!("=== {cuts:?}"));
        cuts.into_iter().map(os::cut).map(Remedy::Heal).collect()
    }

    pub(super) fn apply_all(&mut self, remedies: Vec<Remedy>) {
        remedies.into_iter().for_each(|remedy| self.apply(remedy));
    }

    pub(super) fn apply(&mut self, remedy: Remedy) {
        match remedy {
            Remedy::Start { index, had_no_power } => {
                let machine = &mut self.machines[index];
                machine.downs -= 1;
                machine.power_cuts -= u32::from(had_no_power);
                os::with_machine(machine.id, |it| it.is_off = machine.power_cuts > 0);
                if machine.is_node() && !machine.disk().exists() && self.dice.one_in(2) {
                    self.damage_after_restore(index);
                }
                self.supervise(index);
            }
            Remedy::Resume(index) => {
                self.witness.say(format_args!("=== a pause of {} ends", self.name_of(index)));
                let Machine { pauses, process, .. } = &mut self.machines[index];
                *pauses -= 1;
                process.iter().for_each(|it| os::set_paused(it.id, *pauses > 0));
            }
            Remedy::RemoveTwin(index) => _ = self.crash(index, false),
            Remedy::Heal(cut) => os::heal(cut),
            Remedy::Reset(machine) => os::reset_connections(machine),
            Remedy::MakeRoom(index) => {
                let machine = &mut self.machines[index];
                machine.fillings -= 1;
                os::with_machine(machine.id, |it| it.is_full = machine.fillings > 0);
            }
            Remedy::ServeObjects => self.bucket.outages -= 1,
            Remedy::Unfence(broker) => self.kafka.brokers[broker].fencings -= 1,
        }
    }
}
