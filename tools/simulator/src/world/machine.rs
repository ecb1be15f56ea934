//! A machine: its disk, the faults that it is under, and how its process ends and starts again.

use ledgerline_protocol::{Epoch, NodeId};

use super::World;
use super::process::ProcessId;
use crate::dice::millis;

pub type MachineId = usize;

pub struct Machine {
    pub node: NodeId,
    /// The checkpoint that its disk holds, if any.
    pub disk: Option<Epoch>,
    pub process: Option<ProcessId>,
    /// Rises with every end of a process, which voids a start that is under way.
    boots: u64,
    pub halted: bool,
    /// Which of the scenario's builds it starts.
    pub build: usize,
    /// Whether its last replica ended in order to regroup.
    pub regroups: bool,
    /// How many faults keep it switched off, paused, and cut off from Kafka and the object store.
    pub downs: u32,
    pub pauses: u32,
    pub kafka_cuts: u32,
    pub store_cuts: u32,
}

impl Machine {
    pub fn new(node: NodeId) -> Machine {
        Machine {
            node,
            disk: None,
            process: None,
            boots: 0,
            halted: false,
            build: 0,
            regroups: false,
            downs: 0,
            pauses: 0,
            kafka_cuts: 0,
            store_cuts: 0,
        }
    }
}

impl World<'_> {
    pub(super) fn end_process(&mut self, machine: MachineId) {
        self.machines[machine].boots += 1;
        if let Some(id) = self.machines[machine].process.take() {
            self.trace.note(self.now, machine, "ends");
            self.processes[id] = None;
        }
    }

    /// Brings the disk to the newest complete checkpoint, and starts from there. Newer ones may
    /// be completed meanwhile, the more so the more the disk lacks. A machine that has no part in
    /// that checkpoint's configuration stands by.
    pub(super) fn start_process(&mut self, machine: MachineId) {
        let (boots, epoch) = (self.machines[machine].boots, self.checkpoint_store.newest());
        let lacking = match self.machines[machine].disk {
            Some(disk) if disk == epoch => 1,
            Some(_) => 2,
            None => 4,
        };
        let stands_by = !self.layout.contains(self.machines[machine].node);
        let is_held_up = move |world: &World| {
            stands_by || world.machines[machine].pauses > 0 || !world.reaches_store(machine)
        };
        let usual = self.scenario.latencies.store * lacking;
        let delay = if is_held_up(self) { millis(100) } else { self.delay(usual) };
        self.after(delay, move |world| {
            if world.machines[machine].boots != boots {
                return Ok(());
            }
            if is_held_up(world) {
                world.start_process(machine);
                return Ok(());
            }
            world.machines[machine].disk = Some(epoch);
            world.launch(machine, &world.checkpoint_store.checkpoint(epoch).clone())
        });
    }

    pub(super) fn state_sync(&mut self, id: ProcessId) {
        let machine = self.process(id).machine;
        self.coverage.note("state syncs");
        self.machines[machine].regroups = self.process(id).replica.regroups();
        self.end_process(machine);
        self.start_process(machine);
    }
}
