//! Changes of the layout and the version: the operator who approves them, and each process's watch.

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Checkpoint, Epoch, Input, Layout, Partition, Position};

use super::World;
use super::process::ProcessId;
use crate::dice::millis;
use crate::{Scenario, application};

/// How many partitions the stream has that each version adds.
const ADDED_PARTITIONS: u32 = 2;

pub struct Era {
    pub application: Arc<Application>,
    pub layout: Layout,
    /// The checkpoint that it starts from, once that is complete.
    pub began: Option<Epoch>,
}

/// The first era, and one for each of the scenario's changes.
pub fn all_eras(scenario: &Scenario) -> Vec<Era> {
    let (mut partitions, mut version) = (scenario.partitions.clone(), 1);
    let first = (scenario.shards, scenario.replicas, false);
    let later = scenario.changes.iter().map(|it| (it.shards, it.replicas, it.upgrades));
    let eras = [first].into_iter().chain(later).map(|(shards, replicas, upgrades)| {
        version += u32::from(upgrades);
        partitions.extend(upgrades.then_some(ADDED_PARTITIONS));
        let application =
            Arc::new(application::build(version, &partitions, scenario.lifetime, None));
        let layout = Layout {
            events_per_executor: scenario.events_per_executor,
            relay_above_shards: scenario.relay_above_shards,
            limits: scenario.limits,
            ..Layout::new(&application, shards, replicas, scenario.lanes)
        };
        Era { application, layout, began: None }
    });
    eras.collect()
}

impl World<'_> {
    /// The era that starts from this checkpoint, or goes on after it.
    pub(super) fn era_after(&self, checkpoint: Epoch) -> usize {
        let has_begun = |era: &&Era| era.began.is_some_and(|began| began <= checkpoint);
        self.eras[1..].iter().filter(has_begun).count()
    }

    /// The era of the newest complete checkpoint.
    pub(super) fn era(&self) -> usize {
        self.era_after(Epoch(u64::MAX))
    }

    pub(super) fn layout_of(&self, id: ProcessId) -> &Layout {
        let process = self.processes[id].as_ref().expect("only a live process has tasks");
        &self.eras[process.era].layout
    }

    /// Whether a process's version has this partition's stream.
    pub(super) fn knows(&self, id: ProcessId, partition: Partition) -> bool {
        usize::from(partition.stream.0) < self.layout_of(id).first_lanes.len()
    }

    /// One change outweighs all other work, so that finishing it always counts as a step.
    pub(super) fn changes_left(&self) -> u64 {
        ((self.eras.len() - 1 - self.era()) as u64) << 32
    }

    pub(super) fn plan_changes(&mut self) {
        for _ in &self.scenario.changes {
            let at = self.dice.up_to(self.scenario.storm);
            self.after(at, |world| {
                world.approve_next_era();
                Ok(())
            });
        }
    }

    /// Nobody checks here that the new members are ready: only speed may depend on that.
    fn approve_next_era(&mut self) {
        if self.approved_era > self.era() {
            return self.after(millis(100), |world| {
                world.approve_next_era();
                Ok(())
            });
        }
        self.approved_era += 1;
        self.trace.fault(self.now, format_args!("era {} is approved", self.approved_era));
        let streams = self.eras[self.approved_era].application.streams().len();
        for stream in self.layout.first_lanes.len()..streams {
            for index in 0..ADDED_PARTITIONS {
                let trimmed = Position { leader_epoch: 1, offset: 77 };
                let start = self.dice.pick(&[Position::START, trimmed]);
                self.create_partition(Partition { stream: StreamId(stream as u16), index }, start);
            }
        }
        self.trouble_a_change();
    }

    /// Keeps traffic coming while the change is under way, and aims faults at it.
    fn trouble_a_change(&mut self) {
        let latencies = self.scenario.latencies;
        let span = latencies.kafka * 10 + latencies.store * 6;
        self.plan_traffic(30, span);
        for _ in (0..3).filter(|_| !self.scenario.faults.is_empty()) {
            let (at, fault) = (self.dice.up_to(span), self.dice.pick(&self.scenario.faults));
            self.after(at, move |world| {
                if world.now < world.storm_ends_at {
                    world.coverage.note("faults in mid-change");
                    world.strike(fault);
                }
                Ok(())
            });
        }
    }

    /// Makes a checkpoint that has just been completed the start of the approved era.
    pub(super) fn begin_era(&mut self, checkpoint: &mut Checkpoint) {
        let era = &mut self.eras[self.approved_era];
        era.began = Some(checkpoint.epoch);
        let before = std::mem::replace(&mut self.layout, era.layout.clone());
        let is_added = |it: &Partition| usize::from(it.stream.0) >= before.first_lanes.len();
        let added = self.sources.iter().filter(|(partition, _)| is_added(partition));
        checkpoint.add_sources(&self.layout, added.map(|(&it, source)| (it, source.start)));
        if before.first_lanes != self.layout.first_lanes {
            self.coverage.note("versions activated");
        }
        if (before.shards, before.replicas) != (self.layout.shards, self.layout.replicas) {
            self.coverage.note("layouts changed");
        }
    }

    /// Looks at the object store now and then, for an approved era or one that has begun.
    pub(super) fn watch_eras(&mut self, id: ProcessId) {
        if self.process(id).era + 1 == self.eras.len() {
            return;
        }
        self.at_store(id, move |world| {
            let era = world.process(id).era;
            if world.era() > era {
                world.coverage.note("ends of eras found in the store");
                world.jump(id);
                return Ok(());
            }
            let pause = world.dice.pick(&[millis(20), millis(100), millis(3_000)]);
            world.later(id, pause, move |world| {
                world.watch_eras(id);
                Ok(())
            });
            if world.approved_era > era { world.give(id, Input::EndEra) } else { Ok(()) }
        });
    }
}
