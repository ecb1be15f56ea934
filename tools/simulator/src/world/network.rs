//! The mesh. Each message takes its own time, so any may overtake any other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Input, MeshCommand};
use ledgerline_protocol::{Message, Name, NodeId, Payload, Pedigree};

use super::World;
use super::machine::MachineId;
use super::process::ProcessId;
use crate::dice::millis;
use crate::verdict::{Verdict, broken, check};

/// The payloads that a process keeps for its peers.
pub type Kept = BTreeMap<Name, Payload>;

#[derive(Default)]
pub struct Network {
    splits: BTreeMap<u64, Split>,
    splits_made: u64,
}

/// Some machines, and the directions in which they are cut off from all others.
pub struct Split {
    pub inside: Vec<MachineId>,
    pub blocks_inward: bool,
    pub blocks_outward: bool,
}

impl Split {
    fn blocks(&self, from: MachineId, to: MachineId) -> bool {
        match (self.inside.contains(&from), self.inside.contains(&to)) {
            (true, false) => self.blocks_outward,
            (false, true) => self.blocks_inward,
            _ => false,
        }
    }
}

impl Network {
    /// Returns the number by which to heal it.
    pub fn split(&mut self, split: Split) -> u64 {
        self.splits_made += 1;
        self.splits.insert(self.splits_made, split);
        self.splits_made
    }

    fn carries(&self, from: MachineId, to: MachineId) -> bool {
        !self.splits.values().any(|split| split.blocks(from, to))
    }
}

impl World<'_> {
    /// A short split may go unnoticed, with no new connection to hint that messages were lost.
    pub(super) fn heal(&mut self, number: u64) {
        let split = self.network.splits.remove(&number).expect("a split heals once");
        if self.dice.one_in(2) {
            split.inside.into_iter().for_each(|machine| self.connect_to_all(machine));
        }
    }

    pub(super) fn connect_to_all(&mut self, machine: MachineId) {
        for other in 0..self.machines.len() {
            let reaches =
                self.network.carries(machine, other) || self.network.carries(other, machine);
            let (near, far) = (&self.machines[machine], &self.machines[other]);
            let (Some(near_id), Some(far_id)) = (near.process, far.process) else { continue };
            let (near, far) = (near.node, far.node);
            if reaches
                && near != far
                && self.process(near_id).configuration == self.process(far_id).configuration
            {
                for (id, peer) in [(near_id, far), (far_id, near)] {
                    let delay = self.delay(self.scenario.latencies.mesh * 4);
                    self.give_later(id, delay, Input::Connected(peer));
                }
            }
        }
    }

    pub(super) fn carry_out_for_mesh(&mut self, id: ProcessId, command: MeshCommand) -> Verdict {
        match command {
            MeshCommand::Send(peer, message) => self.send(id, peer, &message)?,
            MeshCommand::Keep(payload) => {
                self.check_payload_size(&payload)?;
                self.process(id).kept.insert(payload.name, payload);
            }
            MeshCommand::Resend(peer, names) => {
                for name in names {
                    if let Some(payload) = self.process(id).kept.get(&name).cloned() {
                        self.coverage.note("payloads resent");
                        self.send(id, peer, &Message::Payload(payload))?;
                    }
                }
            }
            // The real mesh lets retired payloads linger, but the engine must not count on that.
            MeshCommand::Retire(epoch) => {
                let lingers = self.dice.pick(&[Duration::ZERO, millis(3_000)]);
                self.later(id, lingers, move |world| {
                    world.process(id).kept.retain(|name, _| name.epoch > epoch);
                    Ok(())
                });
            }
        }
        Ok(())
    }

    /// The process that listens under a name gets the message, and so may that name's twins.
    /// Processes of different configurations refuse each other.
    fn send(&mut self, id: ProcessId, peer: NodeId, message: &Message) -> Verdict {
        let (from, node) = (self.process(id).machine, self.process(id).node);
        check!(peer != node && self.layout_of(id).contains(peer), Conduct, "{node} sent to {peer}");
        self.check_message_size(message)?;
        let working_on = self.process(id).done.next();
        self.tally.count([node, peer], message, working_on);
        let twins = self.listeners.len()..self.machines.len();
        for to in [self.listeners[&peer]].into_iter().chain(twins) {
            let machine = &self.machines[to];
            let Some(receiver) = machine.process.filter(|_| machine.node == peer) else {
                continue;
            };
            if self.process(receiver).configuration != self.process(id).configuration {
                continue;
            }
            for _ in 0..if self.network.carries(from, to) { self.copies() } else { 0 } {
                let (delay, message) =
                    (self.delay(self.scenario.latencies.mesh), on_wire(message)?);
                let message = self.maybe_forge_message(message);
                let from = (node, self.process(id).pedigree);
                self.after(delay, move |world| world.arrive(id, receiver, from, message));
            }
        }
        Ok(())
    }

    /// What a dead sender had only queued is lost, and so is much of what waits for a paused node.
    fn arrive(
        &mut self,
        sender: ProcessId,
        id: ProcessId,
        (from, pedigree): (NodeId, Pedigree),
        message: Message,
    ) -> Verdict {
        let is_paused = self.machine_of(id).is_some_and(|machine| machine.pauses > 0);
        let crashed = self.processes[sender].is_none() && self.scenario.flaw.is_none();
        if (is_paused || crashed) && self.dice.one_in(2) {
            return Ok(());
        }
        self.within(id, move |world| world.give(id, Input::Peer(from, pedigree, message)))
    }
}

fn on_wire(message: &Message) -> Verdict<Message> {
    let mut bytes = Vec::new();
    let body = message.encode(&mut bytes);
    let is_checked = body.is_empty() || matches!(message, Message::Payload(_));
    check!(is_checked, Conduct, "{message:?} has a body that no digest covers");
    bytes.extend_from_slice(&body);
    Message::decode(&Bytes::from(bytes)).or_else(|error| broken!(Conduct, "{message:?}: {error}"))
}
