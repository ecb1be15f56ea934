//! How each fault is brought about. Any of them may meet a victim that another has struck already.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use ledgerline_local::{Server, Service, find};
use rand::{Rng, RngExt};
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use super::disks::{self, SyncedLengths};
use super::stranger::write_steadily;
use super::{Condition, Process, Stage};
use crate::Stream;
use crate::chaos::Fault;

impl Stage {
    /// Brings a fault about, and names its victim.
    pub fn strike(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        use Fault::*;
        self.supervise()?;
        if fault.needs_relays() {
            self.check_relays()?;
        }
        let index = random.random_range(0..self.nodes.len());
        match fault {
            KillNode | PauseNode | WipeNode | CorruptDisk | OldDisk | FullDisk => {
                strike_process(fault, &mut self.nodes[index], random)?;
            }
            Twin => self.start_twin(index, random)?,
            SlowNode | IsolateNode | MuteNode | DeafenNode | CutKafka | CutLog | CutStore => {
                self.strike_links(fault, &self.nodes[index]);
            }
            Split => {
                let sides: Vec<bool> = self.nodes.iter().map(|_| random.random()).collect();
                return Ok(self.cut_links(|from, to| sides[from] != sides[to]));
            }
            CutLinks => return Ok(self.cut_links(|_, _| random.random_bool(0.4))),
            KillShard | WipeShard => {
                let shard = self.nodes[index].shard;
                self.kill_nodes(|node| node.shard == shard, fault == WipeShard)?;
                return Ok(format!("shard {}", shard.unwrap_or_default()));
            }
            KillNodes | WipeNodes => {
                return self.kill_nodes(|_| true, fault == WipeNodes).map(|()| "all".into());
            }
            KillLog | PauseLog | WipeLog | OldLogDisk | CorruptLogDisk | FullLogDisk | SlowLog
            | IsolateLog | MuteLog | DeafenLog | KillLogMajority | KillLogsAndWipeOne => {
                return self.strike_log(fault, random);
            }
            KillZone | IsolateZone => return self.strike_zone(fault, random),
            StoreOutage => return Ok(stop_server(&self.servers.s3, random.random())),
            KillBroker | PauseBroker | WipeBroker => return self.strike_broker(fault, random),
            SlowBrokerNetwork | SlowBrokerHost | SlowBrokerDisk => {
                return self.slow_broker(fault, random);
            }
            ForeignWriter => {
                let writing = self.runtime.spawn(write_steadily(self.servers.bootstrap()));
                self.stranger = Some(AbortOnDropHandle::new(writing));
                return Ok("results".into());
            }
            HugeReads => return Ok(self.flood_with_reads()),
            KillEverything => {
                self.kill_at_once(&self.servers.all(), |_| true);
                return Ok("all".into());
            }
            PowerLoss | KafkaPowerLoss => {
                let synced = self.note_synced(self.shape.unsynced_sources, 0..1_500, random)?;
                let kafka = [&self.servers.brokers[..], &self.servers.controllers].concat();
                self.kill_at_once(&kafka, |_| fault == PowerLoss);
                if fault == PowerLoss {
                    self.lose_notes();
                }
                synced.into_iter().try_for_each(SyncedLengths::lose_the_rest)?;
                return Ok("all".into());
            }
        }
        Ok(self.nodes[index].name().into())
    }

    /// Keeps a copy of each process's disk as a crash would leave it now, for [`Fault::OldDisk`]
    /// and [`Fault::OldLogDisk`].
    pub fn copy_disks(&self) -> Result<()> {
        self.processes().try_for_each(Process::back_up)
    }

    fn start_twin(&mut self, index: usize, random: &mut impl Rng) -> Result<()> {
        self.twin = None;
        let node = &self.nodes[index];
        let mut twin = Process::new(node.name(), node.shard, self.trial.dir.join("twin"))?;
        twin.wipe()?;
        fs::write(twin.config_file(), self.config(Some((&twin, node))))?;
        twin.repair(&self.launcher)?;
        for peer in self.nodes.iter().filter(|_| random.random()) {
            peer.link_to(node).lead_to(twin.mesh_port);
        }
        self.twin = Some(twin);
        Ok(())
    }

    fn strike_links(&self, fault: Fault, node: &Process) {
        let inward = self.nodes.iter().map(|peer| peer.link_to(node));
        let links: Vec<_> = match fault {
            Fault::MuteNode => self.nodes.iter().map(|peer| node.link_to(peer)).collect(),
            Fault::DeafenNode => inward.collect(),
            Fault::CutKafka => {
                self.servers.brokers.iter().map(|it| &node.links[&it.port]).collect()
            }
            Fault::CutLog => self.log_servers.iter().map(|it| node.link_to(it)).collect(),
            Fault::CutStore => vec![&node.links[&self.servers.s3.port]],
            _ => node.links.values().chain(inward).collect(),
        };
        let condition = if fault == Fault::SlowNode { Condition::Slow } else { Condition::Cut };
        links.iter().for_each(|link| link.set(condition));
    }

    fn cut_links(&self, mut is_cut: impl FnMut(usize, usize) -> bool) -> String {
        let mut count = 0;
        for (from, node) in self.nodes.iter().enumerate() {
            for to in (0..self.nodes.len()).filter(|&to| to != from && is_cut(from, to)) {
                node.link_to(&self.nodes[to]).set(Condition::Cut);
                count += 1;
            }
        }
        format!("{count} links")
    }

    fn kill_nodes(&mut self, chosen: impl Fn(&Process) -> bool, wipe: bool) -> Result<()> {
        self.kill_at_once(&[], |it| it.shard.is_some() && chosen(it));
        self.nodes.iter_mut().filter(|node| wipe && chosen(node)).try_for_each(Process::wipe)
    }

    /// Kills these servers, and the chosen nodes and log servers. It freezes all of them first, so
    /// that none sees another die.
    pub fn kill_at_once(&mut self, servers: &[Server], chosen: impl Fn(&Process) -> bool) {
        let servers: Vec<_> = servers.iter().filter_map(find).collect();
        let all = self.log_servers.iter_mut().chain(&mut self.nodes).chain(&mut self.leaving);
        let mut victims: Vec<_> = all.filter(|process| chosen(process)).collect();
        servers.iter().for_each(|server| server.pause());
        victims.iter().for_each(|process| process.signal(Signal::STOP));
        victims.iter_mut().for_each(|process| process.kill());
        servers.iter().for_each(|server| server.kill());
    }

    /// Notes what each broker would keep in a power cut that came when this returns. Each is noted
    /// so many milliseconds before the next, and so loses a last moment of its own length.
    pub(super) fn note_synced(
        &self,
        sources_are_unsynced: bool,
        gap_ms: Range<u64>,
        random: &mut impl Rng,
    ) -> Result<Vec<SyncedLengths>> {
        self.await_brokers()?;
        let is_unsynced = |folder: &str| {
            let topic = folder.rsplit_once('-').map_or(folder, |(topic, _)| topic);
            let is_source = Stream::named(topic).is_some();
            topic.ends_with(".results")
                || topic.ends_with(".posted")
                || (is_source && sources_are_unsynced)
        };
        let mut synced = Vec::new();
        for broker in &self.servers.brokers {
            synced.push(SyncedLengths::note(&broker.data_dir(), is_unsynced)?);
            std::thread::sleep(Duration::from_millis(random.random_range(gap_ms.clone())));
        }
        Ok(synced)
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
        Fault::OldDisk => process.restore()?,
        _ => process.kill(),
    }
    Ok(())
}

pub(super) fn stop_server(server: &Server, only_pause: bool) -> String {
    find(server).inspect(|process| if only_pause { process.pause() } else { process.kill() });
    server.name()
}
