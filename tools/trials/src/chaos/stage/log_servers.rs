//! The log servers, their links to one another, and the faults that strike them.

use std::time::Instant;

use anyhow::Result;
use rand::{Rng, RngExt};
use rustix::process::Signal;
use serde_json::Value;

use super::faults::strike_process;
use super::network::{Condition, Link};
use super::node::Process;
use super::{POLL_INTERVAL, Stage};
use crate::chaos::Fault;
use crate::verify::Promise;

/// Any one of them may fail.
pub(super) const LOG_SERVERS: u16 = 3;

/// A log server, with the links over which it reaches the others.
pub(super) struct LogServer {
    pub process: Process,
    /// By log server. The link to itself is never used.
    pub to_peers: Vec<Link>,
}

impl Stage {
    pub(super) fn new_log_server(&self, index: u16) -> Result<LogServer> {
        let (name, (http_port, own_port)) = (format!("log-{index}"), self.log_ports(index));
        let dir = self.trial.dir.join(&name);
        Ok(LogServer {
            process: Process::new("log-server", &name, dir, http_port, own_port),
            to_peers: self.links_to_log_servers()?,
        })
    }

    pub(super) fn links_to_log_servers(&self) -> Result<Vec<Link>> {
        (0..LOG_SERVERS).map(|index| Link::open(self.log_ports(index).1, &self.runtime)).collect()
    }

    fn log_ports(&self, index: u16) -> (u16, u16) {
        self.node_ports(self.shape.shards * self.shape.replicas + 1 + index)
    }

    /// Strikes one log server, or several, and names the victims.
    pub(super) fn strike_log(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        use Fault::*;
        // Losing a disk while another log server is still catching up would be a second failure.
        self.await_log_servers()?;
        let index = random.random_range(0..self.log_servers.len());
        let process = &mut self.log_servers[index].process;
        match fault {
            KillLog => process.kill(),
            PauseLog => process.freeze(),
            WipeLog => process.wipe()?,
            OldLogDisk => strike_process(OldDisk, process, random)?,
            CorruptLogDisk => strike_process(CorruptDisk, process, random)?,
            FullLogDisk => strike_process(FullDisk, process, random)?,
            KillLogMajority => {
                self.kill_log_servers(|other| other != index);
                return Ok(format!("all but {}", self.log_servers[index].process.name()));
            }
            KillLogsAndWipeOne => {
                self.kill_log_servers(|_| true);
                self.log_servers[index].process.wipe()?;
            }
            _ => self.strike_log_links(fault, index),
        }
        Ok(self.log_servers[index].process.name().into())
    }

    fn strike_log_links(&self, fault: Fault, index: usize) {
        let outward = self.log_servers[index].to_peers.iter();
        let from_peers = self.log_servers.iter().map(|peer| &peer.to_peers[index]);
        let from_nodes = self.nodes.iter().map(|node| &node.to_log_servers[index]);
        let links: Vec<_> = match fault {
            Fault::MuteLog => outward.collect(),
            Fault::DeafenLog => from_peers.collect(),
            _ => outward.chain(from_peers).chain(from_nodes).collect(),
        };
        let condition = if fault == Fault::SlowLog { Condition::Slow } else { Condition::Cut };
        links.iter().for_each(|link| link.set(condition));
    }

    /// Freezes all of them first, so that none sees another die.
    pub(super) fn kill_log_servers(&mut self, chosen: impl Fn(usize) -> bool) {
        let victims = self.log_servers.iter_mut().enumerate().filter(|(index, _)| chosen(*index));
        let mut victims: Vec<_> = victims.map(|(_, server)| &mut server.process).collect();
        victims.iter().for_each(|process| process.signal(Signal::STOP));
        victims.iter_mut().for_each(|process| process.kill());
    }

    /// Waits until every log server counts toward the majority of every lane.
    pub(super) fn await_log_servers(&mut self) -> Result<()> {
        let (patience, started) = (self.trial.patience, Instant::now());
        while let Some(behind) = self.log_server_behind() {
            if started.elapsed() > patience {
                let problem = format!("{behind} does not count in every lane after {patience:?}");
                return Promise::Progress.broken(problem);
            }
            std::thread::sleep(POLL_INTERVAL);
            self.supervise()?;
        }
        Ok(())
    }

    fn log_server_behind(&self) -> Option<String> {
        let lanes_counted_in = |LogServer { process, .. }: &LogServer| {
            let response = process.get("/v1/status");
            let status: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
            Some(status["lanes"].as_array()?.iter().filter(|lane| lane["counts"] == true).count())
        };
        let mut servers = self.log_servers.iter();
        let behind = servers.find(|server| lanes_counted_in(server) != Some(super::LANES));
        behind.map(|server| server.process.name().into())
    }
}
