//! The machines of nodes and log servers: their configuration files, processes and disks.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use ledgerline_config::Config;
use ledgerline_protocol::{NodeId, ShardId};
use ledgerline_runtime::MemoryGauge;
use ledgerline_server::{Server, listen, log_server};
use ledgerline_simulated_os::{self as os, MachineId, ProcessId};
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{Dice, millis};

use super::disks::replace_folder;
use super::scenario::{Scenario, Shape};
use super::{World, address, kafka, object_store, world};

/// Machine 0 has the clients and the operator.
pub const STORE: MachineId = 1;
pub const FIRST_BROKER: MachineId = 2;
/// The machine of `World::machines[0]`.
const FIRST_OWN: MachineId = 5;
pub const ZONES: u16 = 3;
pub const MOST_MACHINES: usize = 100;
const NO_ROOM: [&str; 2] = ["No space left", "File too large"];
const MEMORY_INTERVAL: Duration = millis(100);
const LONGEST_SQUEEZE_INTERVAL: Duration = millis(4_000);
const SUPERVISOR_INTERVAL: Duration = millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node(NodeId),
    LogServer(u16),
}

pub struct Machine {
    pub id: MachineId,
    pub role: Role,
    /// Whether it runs under another machine's name, so that nobody dials it.
    pub is_twin: bool,
    pub process: Option<Process>,
    /// How many faults keep it stopped, without power, paused and without space.
    pub downs: u32,
    pub power_cuts: u32,
    pub pauses: u32,
    pub fillings: u32,
    pub has_halted: bool,
    /// Whether its disk has ever been damaged.
    pub is_damaged: bool,
    /// Whether its disk has ever been emptied, or replaced by an old one.
    pub has_lost_disk: bool,
    /// Whether it is lost for good, so that nothing is expected of it.
    pub is_doomed: bool,
    /// Whether its next process is of the made-up next release.
    pub has_next_release: bool,
    /// How often a process has started.
    pub starts: u32,
    /// How often a log server here may have lost its proofs: in a power cut, with its disk, or in a
    /// clean stop that a storm could disturb.
    pub doubts: u32,
}

pub struct Process {
    pub id: ProcessId,
    pub is_asked_to_end: bool,
    is_next_release: bool,
    outcome: Arc<OnceLock<Result<(), String>>>,
}

impl Role {
    pub fn name(self) -> String {
        match self {
            Role::Node(NodeId { shard, replica }) => format!("node-{}-{replica}", shard.0),
            Role::LogServer(number) => format!("log-{number}"),
        }
    }

    /// Where it stands if the run has zones.
    pub fn zone(self) -> u16 {
        match self {
            Role::Node(NodeId { shard, replica }) => (shard.0 + u16::from(replica)) % ZONES,
            Role::LogServer(number) => number % ZONES,
        }
    }

    pub fn kafka_port(self) -> u16 {
        self.http_port() + 2_000
    }

    /// Its peers' port is the next.
    pub fn http_port(self) -> u16 {
        match self {
            Role::Node(NodeId { shard, replica }) => 1_000 + shard.0 * 10 + u16::from(replica) * 2,
            Role::LogServer(number) => 2_000 + number * 2,
        }
    }
}

impl Shape {
    pub fn nodes(self) -> impl Iterator<Item = Role> {
        let of = move |shard| (0..self.replicas).map(move |replica| NodeId { shard, replica });
        (0..self.shards).map(ShardId).flat_map(of).map(Role::Node)
    }
}

impl Machine {
    pub fn new(index: usize, role: Role, is_twin: bool) -> Machine {
        let (process, downs, power_cuts, pauses, fillings, has_halted, is_damaged) =
            Default::default();
        let id = FIRST_OWN + index;
        Machine {
            id,
            role,
            is_twin,
            process,
            downs,
            power_cuts,
            pauses,
            fillings,
            has_halted,
            is_damaged,
            has_lost_disk: false,
            is_doomed: false,
            has_next_release: false,
            starts: 0,
            doubts: 0,
        }
    }

    pub fn is_node(&self) -> bool {
        matches!(self.role, Role::Node(_))
    }

    pub fn disk(&self) -> PathBuf {
        format!("machine-{}", self.id).into()
    }

    pub fn tmpfs(&self) -> PathBuf {
        self.disk().with_extension(os::TMPFS_MARK)
    }

    /// Where a copy of its disk is kept, to come back to.
    pub fn old_disk(&self) -> PathBuf {
        self.disk().with_extension("old")
    }
}

/// One for each log server, and for each node of any configuration.
pub fn all(scenario: &Scenario) -> Vec<Machine> {
    let mut roles: Vec<_> = (0..scenario.log_servers as u16).map(Role::LogServer).collect();
    for role in scenario.shapes.iter().flat_map(|shape| shape.nodes()) {
        roles.extend((!roles.contains(&role)).then_some(role));
    }
    let machines = roles.into_iter().enumerate().map(|(at, role)| Machine::new(at, role, false));
    let route = |machine: &Machine| {
        (0..2).for_each(|next| os::route(machine.role.http_port() + next, machine.id));
        os::route(machine.role.kafka_port(), machine.id);
    };
    machines.inspect(route).collect()
}

impl Scenario {
    /// The configuration file for a shape, as the machine with this disk has it.
    pub fn config(&self, shape: Shape, tuning: usize, disk: &Path) -> Config {
        let (store, dir) = (address(object_store::PORT), disk.display());
        let mut text = format!(
            "[checkpoints]\nurl = 's3://{}'\nendpoint = 'http://{store}'\nregion = 'here'\n\
             anonymous = true\n",
            object_store::BUCKET
        );
        let mut add = |line: String| writeln!(text, "{line}").expect("a string has room");
        if self.log_servers > 0 {
            add(format!("[order_log]\nlanes = {}", shape.lanes.unwrap_or(self.lanes)));
        }
        if self.log_servers == 5 {
            add("replication = 5".into());
        }
        if self.brokers > 0 {
            let brokers: Vec<_> = (0..self.brokers).map(|it| address(kafka::port_of(it))).collect();
            let replication = self.brokers;
            add(format!("[kafka]\nbrokers = {brokers:?}\nreplication = {replication}"));
            add("allow_event_loss_on_power_cut = true".into());
            add("allow_event_loss_by_unmended_brokers = true".into());
        }
        for role in (0..self.log_servers as u16).map(Role::LogServer).chain(shape.nodes()) {
            let [http, peers] = [0, 1].map(|next| address(role.http_port() + next));
            add(match role {
                Role::LogServer(_) => format!("[[log_servers]]\naddress = '{peers}'"),
                Role::Node(_) if self.log_servers == 0 => "[[nodes]]\nshard = 0".into(),
                Role::Node(id) => format!("[[nodes]]\nshard = {}\nmesh = '{peers}'", id.shard.0),
            });
            add(format!("name = '{}'\ndir = '{dir}'\nhttp = '{http}'", role.name()));
            if self.has_native_topics && matches!(role, Role::Node(_)) {
                add(format!("kafka = '{}'", address(role.kafka_port())));
            }
            if self.has_zones {
                add(format!("zone = 'zone-{}'", role.zone()));
            }
        }
        let config = toml::from_str(&text).expect("the configuration is well formed");
        Config { tuning: self.tunings[tuning].clone(), ..config }
    }
}

/// What the commands `node` and `log-server` do.
async fn serve(
    scenario: &'static Scenario,
    (config, file): (Config, Option<PathBuf>),
    role: Role,
) -> Result<()> {
    let (ask, asked) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        os::wait_for_termination();
        ask.send(())
    });
    let shutdown = async { drop(asked.await) };
    let (name, listener) = (role.name(), listen(&address(role.http_port())).await?);
    let Role::Node(id) = role else {
        return log_server::run(&config, file.as_deref(), &name, listener, shutdown).await;
    };
    let flaw = scenario.flaw.filter(|_| id.replica + 1 == scenario.shapes[0].replicas);
    let mut server = Server::new(scenario.application(flaw), config, &name, listener)?;
    if scenario.has_native_topics {
        server.serve_topics(listen(&address(role.kafka_port())).await?)?;
    }
    if scenario.has_large_rows {
        let (gauge, dice) = (server.memory(), Dice::new(os::now().as_nanos() as u64));
        std::thread::spawn(move || report_sizes(&gauge, dice));
    }
    if scenario.appends_rows && !Dice::new(os::now().as_nanos() as u64 + 1).one_in(4) {
        ledgerline_state::append_eagerly();
    }
    if scenario.squeezes_tables {
        let (gauge, dice) = (server.memory(), Dice::new(!(os::now().as_nanos() as u64)));
        std::thread::spawn(move || squeeze_tables(&gauge, dice));
    }
    server.run(shutdown).await
}

/// Takes the tables' memory away now and then, so that they move into RocksDB and back.
fn squeeze_tables(gauge: &MemoryGauge, mut dice: Dice) {
    loop {
        std::thread::sleep(dice.up_to(LONGEST_SQUEEZE_INTERVAL));
        gauge.limit_caches(dice.pick(&[0, 0, 8 << 10]));
        std::thread::sleep(dice.up_to(MEMORY_INTERVAL * 5));
        (0..64).for_each(|_| gauge.report(0, || 0));
    }
}

/// Says now and then that the process is far too large, so that its caches must give way.
fn report_sizes(gauge: &MemoryGauge, mut dice: Dice) {
    loop {
        let bytes = if dice.one_in(20) { gauge.high_bytes() * 2 } else { 0 };
        gauge.report(bytes, || bytes);
        std::thread::sleep(MEMORY_INTERVAL);
    }
}

/// Starts the processes that should run, for ever, and looks at why those that have ended did.
pub async fn supervise() {
    loop {
        world(|world| (0..world.machines.len()).for_each(|index| world.supervise(index)));
        tokio::time::sleep(SUPERVISOR_INTERVAL).await;
    }
}

impl World {
    pub(super) fn is_doomed(&self, role: Role) -> bool {
        self.machines.iter().any(|machine| machine.role == role && machine.is_doomed)
    }

    pub(super) fn supervise(&mut self, index: usize) {
        self.check_ending(index);
        let Machine { ref process, downs, pauses, has_halted, .. } = self.machines[index];
        if process.is_none() && downs == 0 && pauses == 0 && !has_halted {
            self.start_process(index);
        }
    }

    pub(super) fn check_ending(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let Some(process) = machine.process.take_if(|it| it.outcome.get().is_some()) else {
            return;
        };
        let role = machine.role;
        // No backup looks more trustworthy than that of a clean stop.
        if process.is_asked_to_end && role == Role::LogServer(0) {
            replace_folder(&machine.old_disk(), &machine.disk());
        }
        let waits_for_room = machine.is_node() && self.scenario.log_servers > 0;
        let may_retire = machine.is_node()
            && self.scenario.shapes.iter().any(|shape| !shape.nodes().any(|it| it == role));
        let outcome = process.outcome.get().expect("it has ended");
        if outcome
            .as_ref()
            .is_err_and(|error| self.has_turned_away(index, process.is_next_release, error))
        {
            return;
        }
        let machine = &mut self.machines[index];
        match outcome {
            Ok(()) if process.is_asked_to_end || may_retire => {}
            Ok(()) => self.fail(Promise::Progress, format!("{} ended unasked", role.name())),
            Err(_) if self.scenario.flaw.is_some() => machine.has_halted = true,
            Err(error)
                if error.contains(super::failover::REPLACED)
                    && self.bucket.backup.contains_key("fence-begun.json") =>
            {
                machine.has_halted = true
            }
            Err(error) if NO_ROOM.iter().any(|it| error.contains(it)) && !waits_for_room => {
                self.note("stops for want of space")
            }
            Err(error) if machine.is_damaged && error.contains("orrupt") => {
                self.note("stops for corruption")
            }
            Err(error) => {
                self.fail(Promise::Agreement, format!("{} stopped: {error}", role.name()))
            }
        }
    }

    fn start_process(&mut self, index: usize) {
        let (scenario, witness, machine) = (self.scenario, self.witness, &mut self.machines[index]);
        let (role, disk, tmpfs) = (machine.role, machine.disk(), machine.tmpfs());
        std::fs::create_dir_all(&tmpfs).expect("a simulated tmpfs can be written");
        // A node's file may be of any layout that it has had by now, or else of its first.
        let lists = |shape: &&Shape| !machine.is_node() || shape.nodes().any(|it| it == role);
        let (so_far, later) = scenario.shapes.split_at(self.configuration + 1);
        let mut shapes: Vec<_> = so_far.iter().filter(lists).copied().collect();
        shapes.extend(later.iter().find(lists).filter(|_| shapes.is_empty()));
        let (shape, tuning) = (self.dice.pick(&shapes), self.dice.index(scenario.tunings.len()));
        let name = role.name() + if machine.is_twin { "'s twin" } else { "" };
        witness.say(format_args!("=== {name} starts on machine {}", machine.id));
        let outcome = Arc::new(OnceLock::new());
        let told = outcome.clone();
        let mut config = self.with_changes(scenario.config(shape, tuning, &disk), Some(index));
        config.order_log.tmpfs = Some(tmpfs);
        let (file, machine) = (self.write_file(index), &mut self.machines[index]);
        let is_next_release = machine.has_next_release;
        let id = os::spawn(machine.id, move || {
            if is_next_release {
                ledgerline_upgrades::become_next_release();
            }
            witness.watch_process(&name);
            let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build();
            let runtime = runtime.expect("a runtime starts");
            let ended = runtime.block_on(serve(scenario, (config, file), role));
            runtime.shutdown_background();
            witness.say(format_args!("=== {name} ends with {ended:?}"));
            let _ = told.set(ended.map_err(|error| format!("{error:#}")));
        });
        machine.starts += 1;
        machine.process = Some(Process { id, is_asked_to_end: false, is_next_release, outcome });
    }
}
