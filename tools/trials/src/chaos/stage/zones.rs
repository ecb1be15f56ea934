//! Which zone each process stands in, and the faults that strike a whole zone.

use anyhow::{Context, Result};
use rand::{Rng, RngExt};

use super::{Condition, Process, Stage};
use crate::chaos::Fault;

impl Stage {
    /// A listed process's zone, if the cluster has zones. It follows from the process's place, so
    /// the zones are sound in any layout that a trial comes to.
    pub(super) fn zone_of(&self, process: &Process) -> Option<u16> {
        let mut peers = self.processes().filter(|it| it.shard == process.shard);
        let place = peers.position(|it| it.name() == process.name())? as u16;
        Some((process.shard.unwrap_or(0) + place) % self.shape.zones?)
    }

    /// Strikes a zone's nodes and log servers, and names the zone.
    pub(super) fn strike_zone(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        let zone = random.random_range(0..self.shape.zones.context("the cluster has no zones")?);
        // A log server that is still catching up would be a second failure.
        self.await_log_servers()?;
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.processes().partition(|it| self.zone_of(it) == Some(zone));
        let names = Vec::from_iter(inside.iter().map(|it| it.name().to_owned()));
        if fault == Fault::KillZone {
            self.kill_at_once(&[], |process| names.iter().any(|name| name == process.name()));
        } else {
            for process in &inside {
                let leaves = |port: u16| inside.iter().all(|it| it.mesh_port != port);
                let outward = process.links.iter().filter(|(port, _)| leaves(**port));
                let inward = outside.iter().map(|peer| peer.link_to(process));
                outward.map(|(_, link)| link).chain(inward).for_each(|it| it.set(Condition::Cut));
            }
        }
        Ok(format!("zone-{zone} ({})", names.join(", ")))
    }
}
