//! How each fault is brought about. Any of them may meet a victim that another has struck already.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use ledgerline_local::{Server, Service, find};
use rand::{Rng, RngExt};
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use super::Stage;
use super::disks::{self, SyncedLengths};
use super::network::Condition;
use super::node::{Node, Process};
use super::stranger::write_steadily;
use crate::Stream;
use crate::chaos::Fault;

impl Stage {
    /// Brings a fault about, and names its victim.
    pub fn strike(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        use Fault::*;
        self.supervise()?;
        let index = random.random_range(0..self.nodes.len());
        match fault {
            KillNode | PauseNode | WipeNode | CorruptDisk | OldDisk | FullDisk => {
                strike_process(fault, &mut self.nodes[index].process, random)?;
            }
            Twin => self.start_twin(index, random)?,
            SlowNode | IsolateNode | MuteNode | DeafenNode | CutKafka | CutLog | CutStore => {
                self.strike_links(fault, index);
            }
            Split => {
                let sides: Vec<bool> = self.nodes.iter().map(|_| random.random()).collect();
                return Ok(self.cut_links(|from, to| sides[from] != sides[to]));
            }
            CutLinks => return Ok(self.cut_links(|_, _| random.random_bool(0.4))),
            KillShard | WipeShard => {
                let shard = self.nodes[index].shard;
                self.kill_nodes(|node| node.shard == shard, fault == WipeShard)?;
                return Ok(format!("shard {shard}"));
            }
            KillNodes | WipeNodes => {
                return self.kill_nodes(|_| true, fault == WipeNodes).map(|()| "all".into());
            }
            KillLog | PauseLog | WipeLog | OldLogDisk | CorruptLogDisk | FullLogDisk | SlowLog
            | IsolateLog | MuteLog | DeafenLog | KillLogMajority | KillLogsAndWipeOne => {
                return self.strike_log(fault, random);
            }
            StoreOutage => return Ok(stop_server(&self.servers.s3, random.random())),
            KillBroker | PauseBroker | WipeBroker => return self.strike_broker(fault, random),
            ForeignWriter => {
                let writing = self.runtime.spawn(write_steadily(self.servers.bootstrap()));
                self.stranger = Some(AbortOnDropHandle::new(writing));
                return Ok("results".into());
            }
            HugeReads => return Ok(self.flood_with_reads()),
            KillEverything => return self.kill_at_once(&self.servers.all(), true),
            PowerLoss | KafkaPowerLoss => return self.cut_power(fault == PowerLoss, random),
        }
        Ok(self.nodes[index].process.name().into())
    }

    /// Keeps a copy of each process's disk as a crash would leave it now, for [`Fault::OldDisk`]
    /// and [`Fault::OldLogDisk`].
    pub fn copy_disks(&self) -> Result<()> {
        self.processes().try_for_each(|process| {
            process.freeze();
            let copied = disks::copy(&process.dir, &process.old_dir());
            process.signal(Signal::CONT);
            copied
        })
    }

    fn start_twin(&mut self, index: usize, random: &mut impl Rng) -> Result<()> {
        self.twin = None;
        let (http_port, mesh_port) = self.node_ports(self.nodes.len() as u16);
        let (name, dir) = (self.nodes[index].process.name(), self.trial.dir.join("twin"));
        let mut twin = Process::new("node", name, dir, http_port, mesh_port);
        twin.wipe()?;
        fs::write(twin.config_file(), self.config(Some((index, &twin))))?;
        twin.repair(&self.trial.binary, &self.reaper)?;
        for peer in self.nodes.iter().filter(|_| random.random()) {
            peer.to_peers[index].lead_to(mesh_port);
        }
        self.twin = Some(twin);
        Ok(())
    }

    fn strike_links(&self, fault: Fault, index: usize) {
        let node = &self.nodes[index];
        let inward = self.nodes.iter().map(|peer| &peer.to_peers[index]);
        let links: Vec<_> = match fault {
            Fault::MuteNode => node.to_peers.iter().collect(),
            Fault::DeafenNode => inward.collect(),
            Fault::CutKafka => node.to_brokers.iter().collect(),
            Fault::CutLog => node.to_log_servers.iter().collect(),
            Fault::CutStore => vec![&node.to_store],
            _ => node.links().chain(inward).collect(),
        };
        let condition = if fault == Fault::SlowNode { Condition::Slow } else { Condition::Cut };
        links.iter().for_each(|link| link.set(condition));
    }

    fn cut_links(&self, mut is_cut: impl FnMut(usize, usize) -> bool) -> String {
        let mut count = 0;
        for (from, node) in self.nodes.iter().enumerate() {
            for to in (0..self.nodes.len()).filter(|&to| to != from && is_cut(from, to)) {
                node.to_peers[to].set(Condition::Cut);
                count += 1;
            }
        }
        format!("{count} links")
    }

    /// Freezes all of them first, so that none sees another die.
    fn kill_nodes(&mut self, chosen: impl Fn(&Node) -> bool, wipe: bool) -> Result<()> {
        let mut victims: Vec<_> = self.nodes.iter_mut().filter(|node| chosen(node)).collect();
        victims.iter().for_each(|node| node.process.signal(Signal::STOP));
        for Node { process, .. } in &mut victims {
            if wipe { process.wipe()? } else { process.kill() }
        }
        Ok(())
    }

    fn kill_at_once(&mut self, servers: &[Server], nodes_too: bool) -> Result<String> {
        let servers: Vec<_> = servers.iter().filter_map(find).collect();
        servers.iter().for_each(|server| server.pause());
        self.kill_log_servers(|_| nodes_too);
        self.kill_nodes(|_| nodes_too, false)?;
        servers.iter().for_each(|server| server.kill());
        Ok("all".into())
    }

    fn strike_broker(&self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        let broker = &self.servers.brokers[random.random_range(0..self.servers.brokers.len())];
        if fault == Fault::WipeBroker {
            self.await_brokers()?;
            find(broker).inspect(|process| process.kill());
            return disks::remove(&broker.data_dir()).map(|()| broker.name());
        }
        Ok(stop_server(broker, fault == Fault::PauseBroker))
    }

    /// Each broker loses what it wrote in a last moment of its own length.
    fn cut_power(&mut self, nodes_too: bool, random: &mut impl Rng) -> Result<String> {
        self.await_brokers()?;
        let is_unsynced = |folder: &str| {
            let topic = folder.rsplit_once('-').map_or(folder, |(topic, _)| topic);
            let is_source = Stream::named(topic).is_some();
            topic.ends_with(".results")
                || topic.ends_with(".posted")
                || (is_source && self.shape.unsynced_sources)
        };
        let mut synced = Vec::new();
        for broker in &self.servers.brokers {
            synced.push(SyncedLengths::note(&broker.data_dir(), is_unsynced)?);
            std::thread::sleep(Duration::from_millis(random.random_range(0..1_500)));
        }
        let victims = [&self.servers.brokers[..], &self.servers.controllers].concat();
        let victims = self.kill_at_once(&victims, nodes_too)?;
        synced.into_iter().try_for_each(SyncedLengths::lose_the_rest).map(|()| victims)
    }
}

pub(super) fn strike_process(
    fault: Fault,
    process: &mut Process,
    random: &mut impl Rng,
) -> Result<()> {
    match fault {
        Fault::PauseNode => process.freeze(),
        Fault::FullDisk => process.fill_disk()?,
        Fault::WipeNode => process.wipe()?,
        Fault::CorruptDisk => {
            process.kill();
            process.may_stop = true;
            disks::corrupt(&process.dir, random)?;
        }
        Fault::OldDisk => {
            process.kill();
            disks::copy(&process.old_dir(), &process.dir)?;
        }
        _ => process.kill(),
    }
    Ok(())
}

fn stop_server(server: &Server, only_pause: bool) -> String {
    find(server).inspect(|process| if only_pause { process.pause() } else { process.kill() });
    server.name()
}
