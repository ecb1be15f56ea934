//! The liveness mode: only one replica of each shard survives the storm, which guarantee 7 says is
//! enough. Healing everything would hide a replica that gets on only with another's help.

use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::LaneId;

use super::World;
use super::machine::MachineId;
use super::process::ProcessId;
use crate::dice::millis;
use crate::scenario::Course;
use crate::verdict::Verdict;

const WATCH_INTERVAL: Duration = millis(5_000);

impl World<'_> {
    /// A survivor may be the worst one to be left with: it has slept through the storm and many
    /// checkpoints, or has lost its disk. The others are lost before it wakes, and for good.
    pub(super) fn survive(&mut self) -> Verdict {
        let (storm, events) = (self.scenario.storm, self.scenario.storm_events);
        let (survivors, doomed) = self.draw_survivors();
        let has_siblings = self.configurations.iter().any(|it| it.layout.replicas > 1);
        let sleepy_percent = if has_siblings { self.dice.pick(&[0, 50, 100, 100]) } else { 0 };
        let mut lost_early = Vec::new();
        for machine in 0..self.machines.len() {
            let percent = if survivors.contains(&machine) { sleepy_percent } else { 10 };
            if self.dice.percent(percent) {
                lost_early.push((self.dice.up_to(storm), machine));
            }
        }
        lost_early.sort();

        self.plan_storm();
        let mut wakings = Vec::new();
        for (at, machine) in lost_early {
            self.pass(at - self.now)?;
            let remedy = self.lose_replica(machine);
            wakings.extend(survivors.contains(&machine).then_some(remedy));
        }
        self.pass(storm - self.now)?;
        self.trace.fault(self.now, "the storm is over");
        let nap = self.dice.pick(&[Duration::ZERO, millis(2_000), millis(12_000)]);
        self.plan_traffic(events / 4, nap);
        for _ in 0..self.dice.pick(&[0, 8]) {
            self.plan(nap, |world| world.want_snapshot());
        }
        self.pass(nap)?;

        self.trace.fault(self.now, "only the survivors are left");
        doomed.iter().for_each(|&machine| _ = self.lose_replica(machine));
        let silence = self.dice.any_scale_up_to(millis(5_000));
        self.pass(silence)?;
        for remedy in wakings {
            self.coverage.note("sleepers");
            self.apply(remedy);
        }
        self.plan_traffic(events / 4, storm / 4);
        self.reach("finishing with the survivors", World::work_left)?;

        // One that was only cut off may have helped so far.
        self.trace.fault(self.now, "the doomed machines die");
        doomed.into_iter().for_each(|machine| _ = self.switch_off(machine));
        Ok(())
    }

    /// In this mode the order log keeps only what the newest checkpoint needs, which is the least
    /// that it may. A reader of anything older gets no answer.
    pub(super) fn is_trimmed(&self, lane: LaneId, offset: i64) -> bool {
        let newest = self.checkpoint_store.checkpoint(self.checkpoint_store.newest());
        let retired = newest.lanes.iter().flat_map(|it| &it.retired);
        let mut starts = (newest.lanes.iter().map(|it| (it.lane, it.log_offset)))
            .chain(retired.map(|it| (it.lane, it.log_offset)));
        self.tests_liveness() && starts.any(|(it, start)| it == lane && offset < start)
    }

    /// The shell looks for new checkpoints itself, as no peer may be left that knows of them. The
    /// other modes leave that out, so that they still show that peers tell each other.
    pub(super) fn watch_checkpoints(&mut self, id: ProcessId) {
        if !self.tests_liveness() {
            return;
        }
        self.later(id, WATCH_INTERVAL, move |world| {
            world.at_store(id, move |world| {
                world.watch_checkpoints(id);
                world.give(id, Input::CheckpointComplete(world.checkpoint_store.newest()))
            });
            Ok(())
        });
    }

    fn tests_liveness(&self) -> bool {
        matches!(self.scenario.course, Course::Liveness)
    }

    /// Each survivor is a replica that its shard has in every configuration.
    fn draw_survivors(&mut self) -> (Vec<MachineId>, Vec<MachineId>) {
        let turns: Vec<_> = self.machines.iter().map(|_| self.dice.index(6) as u8).collect();
        (0..self.machines.len()).partition(|&machine| {
            let node = self.machines[machine].node;
            let layouts = self.configurations.iter().map(|it| &it.layout);
            let fewest = layouts.filter(|it| node.shard.0 < it.shards).map(|it| it.replicas).min();
            node.replica == turns[usize::from(node.shard.0)] % fewest.unwrap_or(1)
        })
    }
}
