//! A cluster of real processes on this machine, built to be broken.
//!
//! Each node has a configuration file of its own, in which every other address is that of a
//! relay. No process outlives the stage, however the trial ends.

mod brokers;
mod commands;
mod config;
mod disks;
mod faults;
mod log_servers;
mod network;
mod orders;
mod process;
mod reads;
mod reconfiguration;
mod relays;
mod stranger;
mod zones;

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_local::{Brakes, Jars, Lifetime, Ports, Reaper, Servers, Size, bring_up, shut_down};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use self::commands::{Launcher, Running};
pub(super) use self::network::Condition;
pub(super) use self::orders::Act;
pub(super) use self::process::Process;
use super::{Ledger, Trial, may_pass};
use crate::verify::Promise;

/// The ledger's first number of lanes, and those that follow in turn if they [change](Shape::change_lanes).
const LANES: [usize; 6] = [8, 3, 11, 5, 1, 12];
/// Any one of them may fail.
pub(super) const LOG_SERVERS: usize = 3;
const SERVER_PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Above this many events a second, brokers need their full tuning.
const SMALL_SERVERS_RATE: u64 = 30_000;

/// The layout of a cluster.
#[derive(Clone, Debug)]
pub struct Shape {
    /// How many shards it has.
    pub shards: u16,
    /// How many nodes hold each.
    pub replicas: u16,
    /// How many zones its nodes and log servers are dealt out to, if any.
    pub zones: Option<u16>,
    /// How many Kafka brokers it has.
    pub brokers: u16,
    /// Whether its nodes serve the topics in their place.
    pub serves_topics: bool,
    /// Whether brokers leave the sources unsynced.
    pub unsynced_sources: bool,
    /// Lines for the `[tuning]` section.
    pub tuning: Vec<String>,
    /// Whether each round of faults strikes during a reconfiguration.
    pub reconfigure: bool,
    /// Whether each resize and each such reconfiguration also changes and balances the lanes.
    pub change_lanes: bool,
    /// Whether its brokers are fitted with [`Brakes`], which puts a relay in front of each.
    pub slowable: bool,
}

pub(super) struct Stage {
    pub trial: Trial,
    pub shape: Shape,
    pub runtime: Handle,
    pub servers: Servers,
    pub log_servers: Vec<Process>,
    pub nodes: Vec<Process>,
    /// The nodes that an unfinished reconfiguration leaves out. They may exit at any moment.
    pub leaving: Vec<Process>,
    /// Processes that are gone for good. Their names, ports and relays go to nobody else.
    retired: Vec<Process>,
    /// The checkpoint store knows the first log servers by one node's relays. A command whose file
    /// no longer lists those servers calls them there, so these stay open.
    former_links: Vec<network::Link>,
    twin: Option<Process>,
    brakes: Option<Brakes>,
    /// A slow broker, which may be out of sync until all is mended.
    straggler: Option<usize>,
    stranger: Option<AbortOnDropHandle<()>>,
    /// The `layout apply` of an unfinished reconfiguration.
    applying: Option<Running>,
    /// Every number of lanes that the configuration has had. The last is the present one.
    pub lanes: Vec<usize>,
    /// What the ledger had before each rotation and resize.
    earlier_layouts: Vec<reconfiguration::Layout>,
    /// Whether nodes or log servers have been added since the others started.
    pub may_bypass_relays: bool,
    _ports: Ports,
    pub launcher: Launcher,
}

impl Stage {
    /// Starts the cluster from the trial's tables, and returns when it serves.
    pub fn start(trial: &Trial, shape: &Shape, runtime: &Handle) -> Result<Stage> {
        Jars::locate()?.fetch()?;
        let ports = Ports::reserve(Servers::port_count(shape.brokers))?;
        let size = if trial.rate > SMALL_SERVERS_RATE { Size::Full } else { Size::Small };
        let mut servers = Servers::new(&trial.dir, shape.brokers, ports.base(), size);
        servers.keep_controllers(1);
        let fit = || Brakes::fit(&mut servers.brokers, &trial.dir);
        let brakes = shape.slowable.then(fit).transpose()?;
        let mut stage = Stage {
            trial: trial.clone(),
            shape: shape.clone(),
            runtime: runtime.clone(),
            servers,
            log_servers: Vec::new(),
            nodes: Vec::new(),
            leaving: Vec::new(),
            retired: Vec::new(),
            former_links: Vec::new(),
            twin: None,
            lanes: vec![LANES[0]],
            earlier_layouts: Vec::new(),
            brakes,
            straggler: None,
            stranger: None,
            applying: None,
            may_bypass_relays: false,
            _ports: ports,
            launcher: Launcher {
                binary: trial.binary.clone(),
                versions: 1,
                reaper: Reaper::start()?,
            },
        };
        for index in 0..shape.shards * shape.replicas {
            stage.add_node(index / shape.replicas)?;
        }
        (0..LOG_SERVERS).try_for_each(|_| stage.add_log_server())?;
        stage.connect_new_processes()?;
        stage.hand_out_configs()?;
        stage.may_bypass_relays = false;
        stage.repair_servers()?;
        stage.init()?;
        stage.repair()?;
        stage.await_recovery()?;
        Ok(stage)
    }

    /// How clients reach the cluster. Their connections are never cut.
    pub fn ledger(&self) -> Result<Ledger> {
        Ok(Ledger {
            config: self.config_file(),
            brokers: self.bootstrap(),
            serves_topics: self.shape.serves_topics,
            security: Default::default(),
            topic_prefix: String::new(),
            nodes: self.nodes.iter().map(Process::url).collect(),
            http: Ledger::http_client(reqwest::Client::builder().tls_certs_only([]))?,
        })
    }

    /// Where Kafka clients connect, as `host:port,host:port`.
    pub fn bootstrap(&self) -> String {
        match self.shape.serves_topics {
            true => Vec::from_iter(self.nodes.iter().map(|it| loopback(it.kafka_port))).join(","),
            false => self.servers.bootstrap(),
        }
    }

    /// Ends every fault. Nodes start first, so they meet servers that are not yet back.
    pub fn repair(&mut self) -> Result<()> {
        self.supervise()?;
        (self.twin, self.stranger) = (None, None);
        for (&port, link) in self.processes().flat_map(|process| &process.links) {
            link.set(Condition::Sound);
            link.lead_to(port);
        }
        for process in self.log_servers.iter_mut().chain(&mut self.nodes).chain(&mut self.leaving) {
            process.repair(&self.launcher)?;
        }
        self.repair_servers()?;
        self.release_straggler()
    }

    /// Restarts a node that has stopped over a damaged disk. Fails if one stops for no reason.
    pub fn supervise(&mut self) -> Result<()> {
        for process in self.nodes.iter_mut().chain(&mut self.twin).chain(&mut self.log_servers) {
            if process.has_stopped()? && !process.disk_is_full() {
                process.repair(&self.launcher)?;
            }
        }
        Ok(())
    }

    /// Waits until every node serves, and every broker and log server holds all that it should.
    pub fn await_recovery(&mut self) -> Result<()> {
        self.await_brokers()?;
        self.await_log_servers()?;
        self.wait_while(|stage| {
            let unready = stage.nodes.iter().find(|node| !node.is_ready());
            Ok(unready.map(|node| format!("{} is not ready", node.name())))
        })
    }

    /// Supervises the processes for as long as `problem` names one, which must end within the
    /// trial's patience. An error of Kafka's that may pass counts as such a problem.
    pub fn wait_while(
        &mut self,
        mut problem: impl FnMut(&mut Stage) -> Result<Option<String>>,
    ) -> Result<()> {
        let (patience, started) = (self.trial.patience, Instant::now());
        let excuse =
            |error| if may_pass(&error) { Ok(Some(format!("{error:#}"))) } else { Err(error) };
        while let Some(problem) = problem(self).or_else(excuse)? {
            if started.elapsed() > patience {
                return Promise::Progress.broken(format!("after {patience:?}, {problem}"));
            }
            std::thread::sleep(POLL_INTERVAL);
            self.supervise()?;
        }
        Ok(())
    }

    /// Writes what each node and log server says about itself beside its log.
    pub fn save_statuses(&self) -> Result<()> {
        self.processes().try_for_each(|process| {
            Ok(fs::write(process.dir.with_extension("status"), process.get("/v1/status"))?)
        })
    }

    /// The nodes and log servers that the configuration lists.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.nodes.iter().chain(&self.log_servers)
    }

    /// The node or log server of that name.
    pub fn process(&mut self, name: &str) -> Result<&mut Process> {
        let mut all = self.nodes.iter_mut().chain(&mut self.log_servers);
        all.find(|it| it.name() == name).with_context(|| format!("there is no process `{name}`"))
    }

    /// Lists a node under a name that none has had. It does not run yet.
    pub fn add_node(&mut self, shard: u16) -> Result<()> {
        let node = self.new_process(&format!("node-{shard}"), Some(shard))?;
        self.nodes.push(node);
        Ok(())
    }

    /// Likewise for a log server.
    pub fn add_log_server(&mut self) -> Result<()> {
        let server = self.new_process("log", None)?;
        self.log_servers.push(server);
        Ok(())
    }

    /// Kills a process that is no longer listed, and deletes its folder.
    pub fn retire(&mut self, mut process: Process) -> Result<()> {
        process.wipe()?;
        self.retired.push(process);
        Ok(())
    }

    fn new_process(&self, prefix: &str, shard: Option<u16>) -> Result<Process> {
        let mut names = (0..u32::MAX).map(|number| format!("{prefix}-{number}"));
        let name = names.find(|name| !self.trial.dir.join(name).with_extension("log").exists());
        let name = name.context("all names are taken")?;
        let process = Process::new(&name, shard, self.trial.dir.join(&name))?;
        fs::write(process.log_file(), "")?;
        Ok(process)
    }

    fn repair_servers(&self) -> Result<()> {
        bring_up(&self.servers.all(), Lifetime::TiedTo(&self.launcher.reaper), SERVER_PATIENCE)
    }

    /// Kills `init` ever later, until one run ends by itself. Each must resume what the last left.
    fn init(&self) -> Result<()> {
        let mut init = Command::new(&self.trial.binary);
        init.args(["init", "--config"]).arg(self.config_file()).args(&self.trial.app);
        init.arg("--from").arg(&self.trial.tables).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut time = Duration::from_millis(20 + self.trial.seed % 20);
        let output = loop {
            let mut run = init.spawn()?;
            std::thread::sleep(time);
            run.kill()?;
            match run.wait_with_output()? {
                killed if killed.status.code().is_none() => time = time.mul_f64(1.5),
                ended => break ended,
            }
        };
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        // The nodes read no producer's transaction until Kafka fsyncs its log of them.
        let mut fix = Command::new(&self.trial.binary);
        let output =
            fix.args(["init", "--fix-topics", "--config"]).arg(self.config_file()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        // The reaper would kill them too, but they must be gone before their folders can be.
        self.nodes.clear();
        self.leaving.clear();
        self.log_servers.clear();
        ledgerline_local::remove_notes_under(&self.trial.dir);
        shut_down(&self.servers.all(), Duration::ZERO);
    }
}

fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}
