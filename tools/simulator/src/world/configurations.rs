//! Reconfigurations: the operator who approves them, and each process's watch.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::Input;
use ledgerline_protocol::{Checkpoint, Epoch, Layout, Partition, Position};

use super::World;
use super::process::ProcessId;
use crate::dice::{Dice, millis};
use crate::scenario::Reconfiguration;
use crate::{Scenario, application, outputs};

/// How many partitions the stream has that each version adds.
const ADDED_PARTITIONS: u32 = 2;
/// How long clients go on asking a silent node that the ledger no longer has.
const FORGET_AFTER: Duration = millis(10_000);

pub struct Configuration {
    pub application: Arc<Application>,
    /// How many partitions each of its streams has.
    pub partitions: Vec<u32>,
    pub layout: Layout,
    /// The checkpoint that it starts from, once that is complete.
    pub began: Option<Epoch>,
    began_at: Duration,
}

/// The first configuration, and one for each of the scenario's reconfigurations.
pub fn all_configurations(scenario: &Scenario) -> Vec<Configuration> {
    let (mut partitions, mut version) = (scenario.partitions.clone(), 1);
    let Scenario { shards, replicas, .. } = *scenario;
    let first = Reconfiguration { shards, replicas, upgrades: false, lanes: None, balances: None };
    let (mut before, mut feeds) = (Layout::default(), Dice::new(scenario.seed.rotate_left(8) ^ 45));
    let configurations = [&first].into_iter().chain(&scenario.reconfigurations).map(|it| {
        let Reconfiguration { shards, replicas, upgrades, lanes, balances } = *it;
        version += u32::from(upgrades);
        partitions.extend(upgrades.then_some(ADDED_PARTITIONS));
        let application = Arc::new(application::build_for(
            scenario.resends,
            scenario.timed_streams,
            (version, scenario.has_outputs),
            &partitions,
            (scenario.lifetime, scenario.workload.shape()),
            None,
        ));
        let mut layout = Layout {
            lent_epochs: scenario.lent_epochs,
            limits: scenario.limits,
            ..Layout::new(&application, shards, replicas, lanes.unwrap_or(scenario.lanes))
        };
        if scenario.has_outputs {
            layout = outputs::with_feed(layout, &application, &mut feeds);
        }
        layout = layout.after(&before);
        if let Some(mut dice) = balances.map(Dice::new) {
            let all = (0..).map(StreamId).zip(&partitions);
            let all = all.flat_map(|(stream, &count)| (0..count).map(move |index| (stream, index)));
            let load = |(stream, index)| (Partition::of_source(stream, index), dice.within(0..=9));
            layout = layout.balanced(&all.map(load).collect());
        }
        before = layout.clone();
        Configuration {
            application,
            partitions: partitions.clone(),
            layout,
            began: None,
            began_at: Duration::ZERO,
        }
    });
    configurations.collect()
}

impl World<'_> {
    /// The configuration that starts from this checkpoint, or goes on after it.
    pub(super) fn configuration_after(&self, checkpoint: Epoch) -> usize {
        let has_begun = |configuration: &&Configuration| {
            configuration.began.is_some_and(|began| began <= checkpoint)
        };
        self.configurations[1..].iter().filter(has_begun).count()
    }

    /// The configuration of the newest complete checkpoint.
    pub(super) fn configuration(&self) -> usize {
        self.configuration_after(Epoch(u64::MAX))
    }

    pub(super) fn layout_of(&self, id: ProcessId) -> &Layout {
        let process = self.processes[id].as_ref().expect("only a live process has tasks");
        &self.configurations[process.configuration].layout
    }

    /// Whether a process's version has this partition's stream, and its layout has ever had the lane.
    pub(super) fn knows(&self, id: ProcessId, partition: Partition) -> bool {
        let layout = self.layout_of(id);
        layout.knows(partition)
            && !(partition.is_posted() && partition.index >= layout.lanes_ever().into())
    }

    /// Whether clients have given up on a process: it is paused, so it cannot find out that its
    /// node was removed, and that was long ago. They never give up on a member.
    pub(super) fn is_forgotten(&self, id: ProcessId) -> bool {
        let current = self.configuration();
        let is_removed = self.processes[id].as_ref().is_some_and(|process| {
            process.configuration < current && !self.layout.contains(process.node)
        });
        is_removed
            && self.machine_of(id).is_some_and(|machine| machine.pauses > 0)
            && self.now >= self.configurations[current].began_at + FORGET_AFTER
    }

    /// One reconfiguration outweighs all other work, so that finishing it always counts as a step.
    pub(super) fn reconfigurations_left(&self) -> u64 {
        ((self.configurations.len() - 1 - self.configuration()) as u64) << 32
    }

    pub(super) fn plan_reconfigurations(&mut self) {
        for _ in &self.scenario.reconfigurations {
            let at = self.dice.up_to(self.scenario.storm);
            self.after(at, |world| {
                world.approve_next_configuration();
                Ok(())
            });
        }
    }

    /// Nobody checks here that the new members are ready: only speed may depend on that.
    fn approve_next_configuration(&mut self) {
        if self.approved_configuration > self.configuration() {
            return self.after(millis(100), |world| {
                world.approve_next_configuration();
                Ok(())
            });
        }
        self.approved_configuration += 1;
        self.trace.fault(
            self.now,
            format_args!("configuration {} is approved", self.approved_configuration),
        );
        let streams = self.configurations[self.approved_configuration].application.streams().len();
        for stream in self.layout.first_lanes.len()..streams {
            for index in 0..ADDED_PARTITIONS {
                let trimmed = Position::new(1, 77);
                let start = self.dice.pick(&[Position::START, trimmed]);
                self.create_partition(Partition::of_source(StreamId(stream as u16), index), start);
            }
        }
        self.trouble_a_reconfiguration();
    }

    /// Keeps traffic coming while the reconfiguration is under way, and aims faults at it.
    fn trouble_a_reconfiguration(&mut self) {
        let latencies = self.scenario.latencies;
        let span = latencies.kafka * 10 + latencies.store * 6;
        self.plan_traffic(30, span);
        for _ in (0..3).filter(|_| !self.scenario.faults.is_empty()) {
            let (at, fault) = (self.dice.up_to(span), self.dice.pick(&self.scenario.faults));
            self.after(at, move |world| {
                if world.now < world.storm_ends_at {
                    world.coverage.note("faults during a reconfiguration");
                    world.strike(fault);
                }
                Ok(())
            });
        }
    }

    /// Makes a checkpoint that has just been completed the start of the approved configuration.
    pub(super) fn begin_configuration(&mut self, checkpoint: &mut Checkpoint) {
        let configuration = &mut self.configurations[self.approved_configuration];
        configuration.began = Some(checkpoint.epoch);
        configuration.began_at = self.now;
        let before = std::mem::replace(&mut self.layout, configuration.layout.clone());
        checkpoint.deal_lanes(&before, &self.layout, self.approved_configuration as u32);
        let had_keys = checkpoint.lanes.iter().any(|lane| lane.keys.pieces() > 0);
        let lanes = self.layout.lanes;
        for (what, has_happened) in [
            ("lanes added", lanes > before.lanes_ever()),
            ("lanes retired", lanes < before.lanes),
            ("lanes taken up again", lanes > before.lanes && before.retired_lanes > 0),
            (
                "partitions moved",
                !self.layout.moved.is_empty() && self.layout.moved != before.moved,
            ),
            ("feeds changed", self.layout.outputs != before.outputs),
            ("keys inherited", lanes != before.lanes && had_keys),
        ] {
            if has_happened {
                self.coverage.note(what);
            }
        }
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

    /// Looks at the object store now and then, for an approved configuration or one that has begun.
    pub(super) fn watch_configurations(&mut self, id: ProcessId) {
        if self.process(id).configuration + 1 == self.configurations.len() {
            return;
        }
        self.at_store(id, move |world| {
            let configuration = world.process(id).configuration;
            if world.configuration() > configuration {
                world.coverage.note("ends of configurations found in the checkpoint store");
                world.state_sync(id);
                return Ok(());
            }
            let pause = world.dice.pick(&[millis(20), millis(100), millis(3_000)]);
            world.later(id, pause, move |world| {
                world.watch_configurations(id);
                Ok(())
            });
            if world.approved_configuration > configuration {
                world.give(id, Input::EndConfiguration)
            } else {
                Ok(())
            }
        });
    }
}
