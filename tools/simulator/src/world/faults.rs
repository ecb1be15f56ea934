//! Faults. Each is inflicted at once, and returns how to undo it.

use std::time::Duration;

use super::World;
use super::machine::{Machine, MachineId};
use super::network::Split;
use crate::Fault;
use crate::dice::millis;

/// How to end a fault.
pub enum Remedy {
    SwitchOn(MachineId),
    Resume(MachineId),
    RemoveTwin(MachineId),
    Heal(u64),
    ReachKafka(MachineId),
    ReachStore(MachineId),
    RestoreStore,
}

impl World<'_> {
    /// Spreads the scenario's faults over the storm. Some come close together; all end with it.
    pub(super) fn plan_faults(&mut self) {
        let (scenario, mut at) = (self.scenario, Duration::ZERO);
        for _ in (0..scenario.storm_faults).filter(|_| !scenario.faults.is_empty()) {
            at = if self.dice.one_in(3) {
                scenario.storm.min(at + self.dice.any_scale_up_to(millis(1_000)))
            } else {
                self.dice.up_to(scenario.storm)
            };
            let fault = self.dice.pick(&scenario.faults);
            self.after(at, move |world| {
                world.strike(fault);
                Ok(())
            });
            // A fault does the most harm while epochs and a checkpoint are under way.
            let lead = self.dice.up_to(scenario.latencies.kafka * 4 + scenario.latencies.store);
            self.after(at.saturating_sub(lead), move |world| {
                let events = world.dice.pick(&[0, 3, 20]);
                world.send_burst(events);
                if world.dice.one_in(3) {
                    world.want_snapshot();
                }
                Ok(())
            });
        }
    }

    pub(super) fn strike(&mut self, fault: Fault) {
        let left = self.storm_ends_at.saturating_sub(self.now);
        let span = self.dice.any_scale_up_to(millis(16_000)).min(left);
        self.trace.fault(self.now, format_args!("{fault:?} for {span:?}"));
        for remedy in self.inflict(fault, span) {
            let delay = span - self.dice.any_scale_up_to(span);
            self.after(delay, move |world| {
                world.apply(remedy);
                Ok(())
            });
        }
    }

    fn inflict(&mut self, fault: Fault, span: Duration) -> Vec<Remedy> {
        let machine = self.dice.index(self.machines.len());
        let (all, shard) = (0..self.machines.len(), self.machines[machine].node.shard);
        match fault {
            Fault::Crash => return vec![self.switch_off(machine)],
            Fault::CrashShard => {
                let doomed: Vec<_> =
                    all.filter(|&m| self.machines[m].node.shard == shard).collect();
                return doomed.into_iter().map(|machine| self.switch_off(machine)).collect();
            }
            Fault::CrashAll => return all.map(|machine| self.switch_off(machine)).collect(),
            Fault::Blackout => {
                self.inflict(Fault::ResultsLoss, span);
                (0..self.sources.len()).for_each(|_| _ = self.inflict(Fault::SourceLoss, span));
                return self.inflict(Fault::CrashAll, span);
            }
            Fault::Pause => return vec![self.pause(machine)],
            Fault::Twin => return vec![self.add_twin(machine)],
            Fault::Split => {
                let percent = self.dice.pick(&[0, 50]);
                let inside = all.filter(|&m| m == machine || self.dice.percent(percent)).collect();
                return vec![self.split(inside)];
            }
            Fault::KafkaCut => return vec![self.cut_from_kafka(machine)],
            Fault::StoreOutage if self.dice.one_in(3) => return vec![self.cut_from_store(machine)],
            Fault::StoreOutage => {
                self.checkpoint_store.outages += 1;
                return vec![Remedy::RestoreStore];
            }
            Fault::LaneStall => {
                let lane = self.dice.index(self.lanes.len());
                self.lanes[lane].stalled_until = self.now + span;
            }
            Fault::StrayRecord => self.append_stray_record(),
            Fault::SourceLoss => {
                let (partition, count) = (self.any_partition(), self.dice.pick(&[0, 1, 4, 30]));
                self.lose_source_tail(partition, count);
            }
            Fault::ForeignWriter => self.start_foreign_writer(span),
            Fault::Impostor => self.impersonate_ledger(),
            Fault::ResultsDeleted => self.delete_results(),
            Fault::NewLeaders => self.results.move_leaders(&mut self.dice),
            Fault::ResultsLoss => {
                if self.results.lose_power(self.now, &mut self.dice) {
                    self.coverage.note("result tails lost");
                }
            }
        }
        Vec::new()
    }

    /// Puts replicas out of action in any way, but leaves every shard one that is healthy, in
    /// this configuration and in those to come.
    pub(super) fn lose_replicas(&mut self) -> Vec<Remedy> {
        let fewest = self.configurations[self.configuration()..]
            .iter()
            .map(|configuration| configuration.layout.replicas)
            .min();
        let (replicas, mut remedies) = (usize::from(fewest.unwrap_or(1)), Vec::new());
        let percent = self.dice.pick(&[30, 100]);
        let listeners: Vec<_> = self.listeners.clone().into_iter().collect();
        for shard in listeners.chunk_by(|(left, _), (right, _)| left.shard == right.shard) {
            let healthy = self.dice.index(replicas);
            for &(node, machine) in shard {
                if usize::from(node.replica) == healthy || !self.dice.percent(percent) {
                    continue;
                }
                remedies.push(self.lose_replica(machine));
            }
        }
        if self.dice.one_in(5) {
            let machine = self.dice.index(listeners.len());
            remedies.push(self.add_twin(machine));
        }
        remedies
    }

    pub(super) fn lose_replica(&mut self, machine: MachineId) -> Remedy {
        self.coverage.note("replicas done without");
        match self.dice.within(0..=5) {
            0 | 1 => self.switch_off(machine),
            2 => self.pause(machine),
            3 => self.split(vec![machine]),
            4 => self.cut_from_kafka(machine),
            _ => self.cut_from_store(machine),
        }
    }

    pub(super) fn switch_off(&mut self, machine: MachineId) -> Remedy {
        self.coverage.note("crashes");
        self.end_process(machine);
        self.machines[machine].downs += 1;
        let older = self.dice.index(self.checkpoint_store.all_tables().count());
        let older = self.checkpoint_store.all_tables().nth(older).map(|(epoch, _)| epoch);
        let disk = &mut self.machines[machine].disk;
        *disk = self.dice.pick(&[*disk, *disk, older.min(*disk), None]);
        Remedy::SwitchOn(machine)
    }

    pub(super) fn pause(&mut self, machine: MachineId) -> Remedy {
        self.trace.note(self.now, machine, "is paused");
        self.machines[machine].pauses += 1;
        Remedy::Resume(machine)
    }

    /// Peers dial the first process's address, so a twin is often heard and never spoken to.
    fn add_twin(&mut self, of: MachineId) -> Remedy {
        self.coverage.note("twins");
        let twin = self.machines.len();
        self.machines.push(Machine::new(self.machines[of].node));
        self.machines[twin].build = self.machines[of].build;
        self.trace.note(self.now, twin, format_args!("is a twin of machine {of}"));
        if self.dice.one_in(2) {
            self.network.split(Split {
                inside: vec![twin],
                blocks_inward: true,
                blocks_outward: false,
            });
        }
        self.start_process(twin);
        Remedy::RemoveTwin(twin)
    }

    fn split(&mut self, inside: Vec<MachineId>) -> Remedy {
        let (blocks_inward, blocks_outward) =
            self.dice.pick(&[(true, true), (true, false), (false, true)]);
        self.trace
            .fault(self.now, format_args!("{inside:?} deaf {blocks_inward} mute {blocks_outward}"));
        Remedy::Heal(self.network.split(Split { inside, blocks_inward, blocks_outward }))
    }

    fn cut_from_kafka(&mut self, machine: MachineId) -> Remedy {
        self.trace.note(self.now, machine, "is cut off from Kafka");
        self.machines[machine].kafka_cuts += 1;
        Remedy::ReachKafka(machine)
    }

    fn cut_from_store(&mut self, machine: MachineId) -> Remedy {
        self.trace.note(self.now, machine, "is cut off from the checkpoint store");
        self.machines[machine].store_cuts += 1;
        Remedy::ReachStore(machine)
    }

    pub(super) fn apply(&mut self, remedy: Remedy) {
        match remedy {
            Remedy::SwitchOn(machine) => {
                self.machines[machine].downs -= 1;
                if self.machines[machine].downs == 0 {
                    self.start_process(machine);
                }
            }
            Remedy::Resume(machine) => {
                self.machines[machine].pauses -= 1;
                if let Some(id) = self.machines[machine].process {
                    self.resume(id);
                }
            }
            Remedy::RemoveTwin(twin) => _ = self.switch_off(twin),
            Remedy::Heal(split) => self.heal(split),
            Remedy::ReachKafka(machine) => self.machines[machine].kafka_cuts -= 1,
            Remedy::ReachStore(machine) => self.machines[machine].store_cuts -= 1,
            Remedy::RestoreStore => self.checkpoint_store.outages -= 1,
        }
    }
}
