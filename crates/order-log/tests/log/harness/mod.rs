//! A cluster of server processes, and the faults that it can suffer.

pub mod disk;
mod load;
mod network;
mod process;

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ledgerline_local::Ports;
use ledgerline_local::rig::{self, Signal};
use ledgerline_order_log::{
    Client, ClientConfig, Lane, LogStatus, Member, Plan, Role, ServerStatus, notes_path,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

pub use self::load::{Load, read_to_end};
pub use self::network::CLIENTS;
use self::network::Conditions;
pub use self::process::{Order, Settings};

pub const LEDGER: u64 = 7;
/// For anything that must happen. It says nothing about speed.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// How long to watch for something that must not happen.
pub const A_WHILE: Duration = Duration::from_secs(3);

pub struct Cluster {
    pub members: Vec<Member>,
    /// The servers that a server or client is told of, beside itself.
    pub configured: Vec<usize>,
    pub client: Client,
    pub random: StdRng,
    /// How long an fsync takes on a server that starts.
    pub sync_millis: u64,
    /// The servers whose files have been damaged on purpose.
    pub damaged: Vec<usize>,
    /// Where the servers themselves listen, behind their proxies.
    pub addresses: Vec<SocketAddrV4>,
    settings: Settings,
    processes: Vec<Option<Child>>,
    conditions: watch::Sender<Conditions>,
    dir: TempDir,
    tmpfs: TempDir,
    /// Every server listens on it, each at an address of its own.
    _port: Ports,
}

impl Cluster {
    /// Three servers that hold these lanes.
    pub async fn of_three(lanes: u16) -> Cluster {
        Cluster::created(3, 3, lanes, Settings::default()).await
    }

    /// Starts the servers, and creates one group on the first `group_size`.
    pub async fn created(
        servers: usize,
        group_size: usize,
        lanes: u16,
        settings: Settings,
    ) -> Self {
        let cluster = Cluster::started(servers, group_size, settings).await;
        cluster.client.create(&Plan { group_size, lanes }, PATIENCE).await.unwrap();
        cluster
    }

    pub async fn started(servers: usize, configured: usize, settings: Settings) -> Cluster {
        let (conditions, mut members, mut addresses) = (watch::Sender::default(), vec![], vec![]);
        let port = Ports::reserve(1).unwrap();
        for server in 0..servers {
            let own = SocketAddrV4::new(Ipv4Addr::new(127, 1, 0, server as u8 + 1), port.base());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address =
                if settings.is_bare { own.into() } else { listener.local_addr().unwrap() };
            tokio::spawn(network::proxy(listener, server, own.into(), conditions.subscribe()));
            members.push(Member { name: format!("log-{server}"), address: address.to_string() });
            addresses.push(own);
        }
        let mut cluster = Cluster {
            client: client_of(&members[..configured]),
            members,
            configured: (0..configured).collect(),
            random: StdRng::seed_from_u64(0),
            sync_millis: 1,
            damaged: Vec::new(),
            settings,
            addresses,
            processes: (0..servers).map(|_| None).collect(),
            conditions,
            dir: tempfile::tempdir().unwrap(),
            tmpfs: tempfile::tempdir_in("/dev/shm").unwrap(),
            _port: port,
        };
        (0..servers).for_each(|server| cluster.start(server));
        cluster
    }

    pub fn new_client(&self) -> Client {
        client_of(&self.pick(&self.configured))
    }

    pub fn pick(&self, servers: &[usize]) -> Vec<Member> {
        servers.iter().map(|&server| self.members[server].clone()).collect()
    }

    pub fn folder(&self, server: usize) -> PathBuf {
        self.dir.path().join(&self.members[server].name)
    }

    /// The file of the server's notes, which only a loss of power takes.
    pub fn notes(&self, server: usize) -> PathBuf {
        notes_path(self.tmpfs.path(), LEDGER, &self.members[server].name)
    }

    /// All that the server has logged.
    pub fn log(&self, server: usize) -> String {
        fs::read_to_string(self.folder(server).with_extension("log")).unwrap_or_default()
    }

    pub fn pid(&self, server: usize) -> Option<u32> {
        self.processes[server].as_ref().map(Child::id)
    }

    /// Starts the server, unless it runs.
    pub fn start(&mut self, server: usize) {
        if self.processes[server].is_some() {
            return;
        }
        let mut known = self.configured.clone();
        known.extend((!known.contains(&server)).then_some(server));
        let launch = process::Launch {
            name: self.members[server].name.clone(),
            dir: self.folder(server),
            tmpfs: self.tmpfs.path().to_owned(),
            listen: self.addresses[server],
            servers: self.pick(&known),
            settings: self.settings.clone(),
            sync_millis: self.sync_millis,
        };
        let log = self.folder(server).with_extension("log");
        let log = File::options().create(true).append(true).open(log).unwrap();
        let child = Command::new("/proc/self/exe")
            .args(["--exact", "harness::process::server", "--ignored", "--nocapture"])
            .env(process::VARIABLE, serde_json::to_string(&launch).unwrap())
            .stdin(Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn();
        self.processes[server] = Some(child.unwrap());
    }

    pub fn start_all(&mut self) {
        (0..self.members.len()).for_each(|server| self.start(server));
    }

    pub fn kill(&mut self, server: usize) {
        if let Some(mut child) = self.processes[server].take() {
            assert_eq!(child.try_wait().unwrap(), None, "log-{server} ended by itself");
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    pub async fn stop(&mut self, server: usize) {
        self.order(server, Order::Stop);
        let mut child = self.processes[server].take().unwrap();
        let _input = child.stdin.take();
        assert!(
            tokio::task::spawn_blocking(move || child.wait()).await.unwrap().unwrap().success()
        );
    }

    /// Stops these servers at one moment, and drops what they had not fsynced.
    pub fn lose_power(&mut self, servers: &[usize]) {
        servers.iter().for_each(|&server| self.pause(server));
        for &server in servers {
            self.kill(server);
            _ = fs::remove_file(self.notes(server));
            disk::lose_unsynced(&self.folder(server), &mut self.random);
        }
    }

    pub fn pause(&self, server: usize) {
        self.signal(server, Signal::STOP);
    }

    pub fn resume(&self, server: usize) {
        self.signal(server, Signal::CONT);
    }

    fn signal(&self, server: usize, signal: Signal) {
        if let Some(child) = &self.processes[server] {
            assert!(rig::signal(child.id(), signal));
        }
    }

    pub fn order(&mut self, server: usize, order: Order) {
        if let Some(input) = self.processes[server].as_mut().and_then(|child| child.stdin.as_mut())
        {
            _ = writeln!(input, "{}", serde_json::to_string(&order).unwrap());
        }
    }

    pub fn wipe(&mut self, server: usize) {
        self.kill(server);
        _ = fs::remove_dir_all(self.folder(server));
    }

    /// Copies the server's folder, and leaves the server running.
    pub async fn back_up(&self, server: usize) {
        self.pause(server);
        sleep(Duration::from_millis(5)).await;
        disk::copy_folder(&self.folder(server), &self.folder(server).with_extension("backup"));
        self.resume(server);
    }

    pub fn restore(&mut self, server: usize) {
        self.kill(server);
        disk::copy_folder(&self.folder(server).with_extension("backup"), &self.folder(server));
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.conditions.send_modify(|now| _ = now.cut.insert((from, to)));
    }

    pub fn refuse(&self, from: usize, to: usize) {
        self.conditions.send_modify(|now| _ = now.refused.insert((from, to)));
    }

    /// Cuts the server off from the other servers and from the clients.
    pub fn isolate(&self, server: usize) {
        for other in (0..self.members.len()).chain([CLIENTS]) {
            self.cut(server, other);
            self.cut(other, server);
        }
    }

    pub fn delay(&self, server: usize, delay: Duration) {
        self.conditions.send_modify(|now| _ = now.delay.insert(server, delay));
    }

    /// What has passed since the last healing, from all others.
    pub fn bytes_sent_to(&self, receiver: usize) -> usize {
        self.conditions.borrow().received_bytes.lock().get(&receiver).copied().unwrap_or(0)
    }

    pub fn heal(&self) {
        self.conditions.send_replace(Conditions::default());
    }

    /// Waits for a status of which `holds` is true.
    pub async fn until(&self, what: &str, holds: impl Fn(&LogStatus) -> bool) -> LogStatus {
        let started = Instant::now();
        loop {
            let status = self.client.status().await;
            if holds(&status) {
                return status;
            }
            assert!(started.elapsed() < PATIENCE, "never found that {what}: {}", brief(&status));
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn whole(&self) -> LogStatus {
        self.until("every lane has a leader and all its members", is_whole).await
    }

    /// Likewise, and no lane has yet to be handed back to its first choice of a leader.
    pub async fn settled(&self) -> LogStatus {
        let leads_elsewhere = |server: &ServerStatus| {
            let mut led = server.lanes.iter().filter(|copy| copy.role == Role::Leader);
            led.any(|copy| copy.assigned[0].name != server.name)
        };
        let is_settled = |status: &LogStatus| {
            let mut servers = status.servers.iter().flat_map(|server| &server.status);
            is_whole(status) && !servers.any(leads_elsewhere)
        };
        self.until("every lane is led by its first choice", is_settled).await
    }

    pub async fn until_problem(&self, text: &str) {
        self.until(text, |status| status.problems.iter().any(|found| found.contains(text))).await;
    }

    /// The leader of a whole lane, and then the other two of the first three servers.
    pub async fn roles(&self, lane: Lane) -> [usize; 3] {
        let leader = self.whole().await.lanes[usize::from(lane)].leader.clone().unwrap();
        let leader = self.members.iter().position(|member| member.name == leader).unwrap();
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }
}

pub fn is_whole(status: &LogStatus) -> bool {
    let copies =
        status.servers.iter().flat_map(|server| server.status.iter().flat_map(|s| &s.lanes));
    let mut leaders = copies.filter(|copy| copy.role == Role::Leader);
    !status.lanes.is_empty()
        && status.lanes.iter().all(|l| l.leader.is_some() && l.counting == l.members.len())
        && leaders.all(|copy| {
            copy.members.len() == copy.assigned.len()
                && copy.members.iter().all(|member| copy.assigned.contains(member))
        })
}

pub fn client_of(servers: &[Member]) -> Client {
    let (servers, connector) = (servers.to_vec(), Default::default());
    Client::new(ClientConfig { ledger: LEDGER, servers, connector })
}

pub fn brief(status: &LogStatus) -> String {
    let mut text = format!("{:#?}\n", status.problems);
    for server in &status.servers {
        for copy in server.status.iter().flat_map(|status| &status.lanes) {
            let names = |list: &[Member]| list.iter().map(|m| m.name.clone()).collect::<Vec<_>>();
            text += &format!(
                "{} lane {}: {:?} in term {}, counts {}, {}..{}..{}, {:?} and {:?} for {:?}\n",
                server.member.name,
                copy.lane,
                copy.role,
                copy.term,
                copy.counts,
                copy.first,
                copy.committed,
                copy.last,
                names(&copy.members),
                names(&copy.learners),
                names(&copy.assigned),
            );
        }
    }
    text
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.processes.iter_mut().flatten() {
            _ = child.kill();
            _ = child.wait();
        }
        let logs: Vec<_> = (0..self.members.len()).map(|server| self.log(server)).collect();
        // A server gets over these by filling the copy again, which must not hide a bug.
        let is_unexplained = |server: usize, line: &str| {
            line.contains("panicked")
                || (line.contains("this copy failed") && !line.contains("No space left"))
                || (line.contains("is damaged") && !self.damaged.contains(&server))
        };
        let has_failed = (0..)
            .zip(&logs)
            .any(|(server, log)| log.lines().any(|line| is_unexplained(server, line)));
        if std::thread::panicking() || has_failed {
            for (member, log) in self.members.iter().zip(&logs) {
                println!("--- {}\n{log}", member.name);
            }
        }
        assert!(
            std::thread::panicking() || !has_failed,
            "a server failed, or found damage where none was done"
        );
    }
}
