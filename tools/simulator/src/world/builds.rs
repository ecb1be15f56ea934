//! Deploys: several builds, which may disagree, on any machines and in any order.
//!
//! The serial run takes each batch with the logic of the build whose receipt counted. A node may
//! exit only if the builds do disagree, and none may halt the ledger.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_protocol::{Build, Standing};

use super::World;
use super::machine::MachineId;
use super::process::ProcessId;
use crate::dice::millis;
use crate::scenario::{Course, Rollout};
use crate::verdict::{Verdict, check};
use crate::{Flaw, application};

/// A node that a rollout has replaced must be ready within this time.
const READY_WITHIN: Duration = millis(30_000);
/// A replica reports a problem once an epoch has waited this long.
const STALL_MS: u64 = 5_000;

/// The digest of the scenario's build with this number.
pub fn name_of(number: usize) -> Build {
    Build(number as u64 + 1)
}

pub fn number_of(build: Build) -> usize {
    build.0.wrapping_sub(1) as usize
}

impl World<'_> {
    pub(super) fn application_on(
        &self,
        machine: MachineId,
        configuration: usize,
    ) -> Arc<Application> {
        let it = &self.configurations[configuration];
        let Some(one_in) = self.scenario.builds[self.machines[machine].build] else {
            return it.application.clone();
        };
        let (version, flaw) = (it.application.version(), Some(Flaw::Hotfix(one_in)));
        let (resends, lifetime) = (self.scenario.resends, self.scenario.lifetime);
        let version = (version, self.scenario.has_outputs);
        let tables = (lifetime, self.scenario.workload.shape());
        Arc::new(application::build_for(
            resends,
            self.scenario.timed_streams,
            version,
            &it.partitions,
            tables,
            flaw,
        ))
    }

    /// Whatever supervises a node starts it again, after a while.
    pub(super) fn exit_alone(&mut self, id: ProcessId, reason: &str) -> Verdict {
        let (machine, node) = (self.process(id).machine, self.process(id).node);
        check!(self.scenario.has_hotfix(), Agreement, "{node} stopped: {reason}");
        let is_canary = self.machines[machine].build > 0;
        check!(is_canary || !self.has_canaries(), Agreement, "the first build stopped: {reason}");
        self.coverage.note("builds that exit alone");
        let (remedy, delay) = (self.switch_off(machine), self.dice.any_scale_up_to(millis(2_000)));
        self.after(delay, move |world| {
            world.apply(remedy);
            Ok(())
        });
        Ok(())
    }

    fn has_canaries(&self) -> bool {
        matches!(self.scenario.course, Course::Rollout(Rollout::Canaries))
    }

    /// Spreads deploys over the storm. After it, every machine gets one build: the one that answered
    /// last, unless they all agree.
    pub(super) fn plan_deploys(&mut self) {
        let (storm, builds) = (self.scenario.storm, self.scenario.builds.len());
        if builds == 1 {
            return;
        }
        for _ in 0..self.dice.pick(&[2, 6, 20]) {
            let (at, build) = (self.dice.up_to(storm), self.dice.index(builds));
            self.after(at, move |world| {
                world.deploy_somewhere(build);
                Ok(())
            });
        }
        self.after(storm, move |world| {
            let build = world.dice.index(builds);
            world.settle_on_one_build(build, 0)
        });
    }

    fn deploy_somewhere(&mut self, build: usize) {
        let one = self.dice.index(self.machines.len());
        let (node, reach) = (self.machines[one].node, self.dice.index(5));
        for machine in 0..self.machines.len() {
            let other = self.machines[machine].node;
            let (shard, replica) = (other.shard == node.shard, other.replica == node.replica);
            if [machine == one, shard, replica, replica, true][reach] {
                self.deploy(machine, build);
            }
        }
    }

    /// A receipt that is still on its way may show that another build answered last, so the operator
    /// looks again.
    fn settle_on_one_build(&mut self, any: usize, looks: u32) -> Verdict {
        let last = number_of(self.last_to_answer.build);
        let build = if self.scenario.has_hotfix() { last } else { any };
        for machine in 0..self.machines.len() {
            if self.machines[machine].build != build {
                self.deploy(machine, build);
            }
        }
        if looks < 4 {
            self.after(super::LONGEST_DELAY, move |world| {
                world.settle_on_one_build(any, looks + 1)
            });
        }
        Ok(())
    }

    fn deploy(&mut self, machine: MachineId, build: usize) {
        self.trace.note(self.now, machine, format_args!("gets build {build}"));
        for (standing, what) in
            [(Standing::Shadowing, "shadows"), (Standing::Trying, "builds on trial")]
        {
            if self.processes.iter().flatten().any(|it| it.replica.report().standing == standing) {
                self.coverage.note(what);
            }
        }
        (self.machines[machine].build, self.machines[machine].regroups) = (build, false);
        let (remedy, delay) = (self.switch_off(machine), self.dice.any_scale_up_to(millis(500)));
        self.after(delay, move |world| {
            world.apply(remedy);
            Ok(())
        });
    }

    /// Replaces one node at a time under steady traffic, each once all are ready, as Kubernetes does.
    pub(super) fn roll_out(&mut self, order: Rollout) -> Verdict {
        self.reach("starting", World::catching_up_left)?;
        self.trickle(millis(500))?;
        let mut machines = Vec::new();
        for (machine, it) in self.machines.iter().enumerate() {
            let turn =
                if order == Rollout::ByReplica { it.node.replica.into() } else { self.dice.any() };
            let is_spared = order == Rollout::Canaries && (it.node.replica == 0 || turn % 4 == 0);
            machines.extend((!is_spared).then_some((turn, machine)));
        }
        machines.sort();
        for &(_, machine) in &machines {
            self.deploy(machine, 1);
            let give_up_at = self.now + READY_WITHIN;
            while order != Rollout::Canaries && !self.are_all_ready() {
                check!(self.now < give_up_at, Progress, "the rollout is stuck{}", self.describe());
                self.trickle(millis(20))?;
            }
            let pause = self.dice.any_scale_up_to(millis(2_000));
            self.trickle(pause)?;
        }
        self.trickle(millis(3_000))?;
        if order == Rollout::Canaries {
            machines.into_iter().for_each(|(_, machine)| self.deploy(machine, 0));
        }
        Ok(())
    }

    fn are_all_ready(&self) -> bool {
        self.machines.iter().all(|machine| {
            let process = machine.process.and_then(|id| self.processes[id].as_ref());
            process.map(|it| it.replica.report()).is_some_and(|report| {
                report.caught_up && (report.waiting_ms < STALL_MS || report.awaits_rollout)
            })
        })
    }
}
