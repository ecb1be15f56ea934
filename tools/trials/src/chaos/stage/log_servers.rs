//! The faults that strike log servers.

use anyhow::Result;
use rand::{Rng, RngExt};

use super::faults::strike_process;
use super::{Condition, Process, Stage};
use crate::chaos::Fault;

impl Stage {
    /// Strikes one log server, or several, and names the victims.
    pub(super) fn strike_log(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        use Fault::*;
        // Losing a disk while another log server is still catching up would be a second failure.
        self.await_log_servers()?;
        let index = random.random_range(0..self.log_servers.len());
        let process = &mut self.log_servers[index];
        let name = process.name().to_owned();
        match fault {
            KillLog => process.kill(),
            PauseLog => process.freeze(),
            WipeLog => process.wipe()?,
            OldLogDisk => process.restore()?,
            CorruptLogDisk => strike_process(CorruptDisk, process, random)?,
            FullLogDisk => process.fill_disk()?,
            KillLogMajority => {
                self.kill_at_once(&[], |it| it.shard.is_none() && it.name() != name);
                self.lose_notes();
                return Ok(format!("all but {name}"));
            }
            KillLogsAndWipeOne => {
                self.kill_at_once(&[], |it| it.shard.is_none());
                self.lose_notes();
                self.log_servers[index].wipe()?;
            }
            _ => self.strike_log_links(fault, &self.log_servers[index]),
        }
        Ok(name)
    }

    /// Reboots the machines of the log servers that are down, which then cannot prove their disks whole.
    pub fn lose_notes(&self) {
        for server in self.log_servers.iter().filter(|it| it.pid().is_none()) {
            ledgerline_local::lose_notes(&server.dir, server.name());
        }
    }

    fn strike_log_links(&self, fault: Fault, server: &Process) {
        let outward = self.log_servers.iter().map(|peer| server.link_to(peer));
        let from_peers = self.log_servers.iter().map(|peer| peer.link_to(server));
        let from_nodes = self.nodes.iter().map(|node| node.link_to(server));
        let links: Vec<_> = match fault {
            Fault::MuteLog => outward.collect(),
            Fault::DeafenLog => from_peers.collect(),
            _ => outward.chain(from_peers).chain(from_nodes).collect(),
        };
        let condition = if fault == Fault::SlowLog { Condition::Slow } else { Condition::Cut };
        links.iter().for_each(|link| link.set(condition));
    }

    /// How many lanes the log servers hold, with the retired ones.
    pub fn lanes_ever(&self) -> usize {
        self.lanes.iter().copied().max().unwrap_or(0)
    }

    /// Waits until every log server counts toward the majority of every lane.
    pub fn await_log_servers(&mut self) -> Result<()> {
        self.wait_while(|stage| {
            let all = Some(stage.lanes_ever());
            let behind = stage.log_servers.iter().find(|it| it.lanes_counted_in() != all);
            Ok(behind.map(|server| format!("{} does not count in every lane", server.name())))
        })
    }
}

impl Process {
    /// In how many lanes a log server says that it counts toward the majority, if it answers.
    pub fn lanes_counted_in(&self) -> Option<usize> {
        Some(
            self.status()["lanes"].as_array()?.iter().filter(|lane| lane["counts"] == true).count(),
        )
    }
}
