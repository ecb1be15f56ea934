//! Changes of the log servers, and the runbooks for those that are lost.

use anyhow::Result;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Act, Operator, Process, list, names};
use crate::chaos::stage::LOG_SERVERS;

impl Operator<'_> {
    /// The nodes keep running, and so still have the old servers in the files that they read.
    pub(super) fn replace_log_servers(&mut self) -> Result<String> {
        let at_once = if self.random.random() { LOG_SERVERS } else { 1 };
        self.stage.log_servers.shuffle(self.random);
        for _ in 0..LOG_SERVERS / at_once {
            let mut old: Vec<_> = self.stage.log_servers.drain(..at_once).collect();
            if self.random.random() {
                old[0].wipe()?;
            }
            self.start_log_servers(at_once)?;
            self.apply_log_servers(old)?;
        }
        self.expect_service("after the log servers were replaced")?;
        Ok(format!("{at_once} at a time, and then {}", self.resize(false)?))
    }

    pub(super) fn try_five_log_servers(&mut self) -> Result<String> {
        self.start_log_servers(2)?;
        self.apply_log_servers(Vec::new())?;
        self.stage.log_servers.shuffle(self.random);
        let lost = names(&self.stage.log_servers[..2]);
        self.stage.act(Act::Wipe, &lost)?;
        self.expect_service("with three log servers of five")?;
        self.stage.repair()?;
        self.stage.await_log_servers()?;
        self.stage.log_servers.shuffle(self.random);
        let old = self.stage.log_servers.split_off(LOG_SERVERS);
        let done = format!("wiped {}; removed {}", lost.join(", "), names(&old).join(", "));
        self.apply_log_servers(old).map(|()| done)
    }

    /// That counts as one lost disk, so nothing may be lost.
    pub(super) fn go_on_without_log_server(&mut self) -> Result<String> {
        self.stage.log_servers.shuffle(self.random);
        let all = names(&self.stage.log_servers);
        self.stage.act(Act::Wipe, &all[..1])?;
        self.expect_service(&format!("without {}", all[0]))?;
        let restarted = &all[1..self.random.random_range(2..=LOG_SERVERS)];
        self.stage.act(Act::Kill, restarted)?;
        self.stage.lose_notes();
        self.start_and_await_life(restarted)?;
        let go_on = ["order-log", "recover", "--without", &all[0]];
        let has_successor: bool = self.random.random();
        if !has_successor {
            self.stage.command(&go_on)?;
            self.expect_service(&format!("after going on without {}", all[0]))?;
        }
        let gone = self.stage.log_servers.remove(0);
        self.start_log_servers(1)?;
        self.stage.command(if has_successor { &go_on } else { &["order-log", "apply"] })?;
        self.stage.retire(gone)?;
        self.stage.hand_out_configs()?;
        Ok(format!("{} is gone, and {} restarted", all[0], restarted.join(", ")))
    }

    /// The disks are lost once the survivor has every batch, so nothing may be lost.
    pub(super) fn recover_from_survivor(&mut self) -> Result<String> {
        self.stage.act(Act::Kill, &names(&self.stage.nodes))?;
        self.stage.wait_while(|stage| {
            let ends = |server: &Process| {
                Vec::from_iter(list(&server.status()["lanes"]).map(|lane| lane["last"].clone()))
            };
            let ends: Vec<_> = stage.log_servers.iter().map(ends).collect();
            let are_level = ends.iter().all(|it| *it == ends[0] && !it.is_empty());
            Ok((!are_level).then(|| format!("the log servers' lanes end at {ends:?}")))
        })?;
        self.stage.log_servers.shuffle(self.random);
        let lost = names(&self.stage.log_servers[1..]);
        self.stage.act(Act::Wipe, &lost)?;
        self.start_and_await_life(&lost)?;
        self.stage.command(&["order-log", "recover", "--accept-data-loss"])?;
        Ok(format!("from {}", self.stage.log_servers[0].name()))
    }

    fn start_log_servers(&mut self, count: usize) -> Result<()> {
        let first = self.stage.log_servers.len();
        (0..count).try_for_each(|_| self.stage.add_log_server())?;
        self.stage.connect_new_processes()?;
        self.start_and_await_life(&names(&self.stage.log_servers[first..]))
    }

    /// A log server that no lane has taken in is not ready, so this goes by `/healthz`.
    fn start_and_await_life(&mut self, names: &[String]) -> Result<()> {
        self.stage.act(Act::Start, names)?;
        names.iter().try_for_each(|name| {
            self.stage.wait_while(|stage| {
                Ok((!stage.process(name)?.is_alive()).then(|| format!("{name} does not answer")))
            })
        })
    }

    /// The old servers go as soon as the command returns.
    fn apply_log_servers(&mut self, old: Vec<Process>) -> Result<()> {
        self.stage.command(&["order-log", "apply"])?;
        old.into_iter().try_for_each(|server| self.stage.retire(server))?;
        self.stage.hand_out_configs()
    }
}
