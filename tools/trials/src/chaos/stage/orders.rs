//! What can be done to processes by name. Operations, and the faults that another program composes,
//! are made of these.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use ledgerline_local::{Lifetime, Role, Server, Service, bring_up, find, shut_down};
use rand::Rng;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::disks::{self, SyncedLengths};
use super::reconfiguration::first_to_stay;
use super::{POLL_INTERVAL, Process, SERVER_PATIENCE, Stage, loopback};
use crate::verify::Promise;

/// Something that is done to several processes at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(in crate::chaos) enum Act {
    Kill,
    /// Sends SIGTERM, and waits for a clean exit.
    Stop,
    Pause,
    /// Starts those that are down, and wakes those that are paused.
    Start,
    /// Kills them, and deletes their folders.
    Wipe,
    /// Copies the folders of nodes and log servers, as a crash would leave them.
    BackUp,
    /// Kills nodes and log servers, and puts those copies back.
    Restore,
}

impl Stage {
    /// Does something to the nodes, log servers and servers of these names.
    pub fn act(&mut self, act: Act, names: &[impl AsRef<str>]) -> Result<()> {
        let is_named = |name: &str| names.iter().any(|it| it.as_ref() == name);
        let chosen = |process: &Process| is_named(process.name());
        let mut servers = self.servers.all();
        servers.retain(|server| is_named(&server.name()));
        let known = servers.len() + self.processes().filter(|it| chosen(it)).count();
        ensure!(known == names.len(), "one of those names is unknown, or is there twice");
        if matches!(act, Act::Kill | Act::Wipe | Act::Restore) {
            self.kill_at_once(&servers, chosen);
        }
        let all = self.nodes.iter_mut().chain(&mut self.log_servers);
        let mut processes: Vec<_> = all.filter(|it| chosen(it)).collect();
        for process in &mut processes {
            match act {
                Act::Kill => {}
                Act::Stop => process.signal(Signal::TERM),
                Act::Pause => process.freeze(),
                Act::Start => process.repair(&self.launcher)?,
                Act::Wipe => process.wipe()?,
                Act::BackUp => process.back_up()?,
                Act::Restore => process.restore()?,
            }
        }
        let (patience, started) = (self.trial.patience, Instant::now());
        while act == Act::Stop
            && let Some(problem) = first_to_stay(processes.iter_mut().map(|it| &mut **it))?
        {
            if started.elapsed() > patience {
                return Promise::Progress.broken(format!("{patience:?} after SIGTERM, {problem}"));
            }
            sleep(POLL_INTERVAL / 10);
        }
        match act {
            Act::Kill | Act::BackUp | Act::Restore => {}
            Act::Stop => shut_down(&servers, patience),
            Act::Pause => servers.iter().filter_map(find).for_each(|server| server.pause()),
            Act::Start => {
                bring_up(&servers, Lifetime::TiedTo(&self.launcher.reaper), SERVER_PATIENCE)?
            }
            Act::Wipe => servers.iter().try_for_each(|it| disks::remove(&it.data_dir()))?,
        }
        Ok(())
    }

    /// Kills every process, and takes their last seconds from the results and `.posted` topics.
    pub fn lose_result_tails(&mut self, random: &mut impl Rng) -> Result<()> {
        let synced = self.note_synced(false, 1_000..5_000, random)?;
        self.kill_at_once(&self.servers.all(), |_| true);
        synced.into_iter().try_for_each(SyncedLengths::lose_the_rest)
    }

    /// Every process, with the fields that `local up` writes to `cluster.json`.
    pub fn describe(&self) -> Vec<Value> {
        let of_process = |process: &Process, role| {
            json!({
                "name": process.name(), "role": role, "pid": process.pid(), "dir": process.dir,
                "shard": process.shard, "http": loopback(process.http_port),
            })
        };
        let of_server = |server: &Server| {
            let role = match server.role {
                Role::Broker { .. } => "broker",
                Role::Controller { .. } => "controller",
                Role::S3 => "s3",
            };
            json!({"name": server.name(), "role": role, "dir": server.dir})
        };
        (self.nodes.iter().map(|node| of_process(node, "node")))
            .chain(self.twin.iter().map(|twin| of_process(twin, "twin")))
            .chain(self.log_servers.iter().map(|server| of_process(server, "log")))
            .chain(self.servers.all().iter().map(of_server))
            .collect()
    }
}
