//! A whole cluster for one test: an application's own binary, run as nodes and a log server,
//! on one real broker.
//!
//! Every method blocks, and panics with the process's log if it fails.

use std::ffi::OsString;
use std::fmt::Write as _;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use crate::{BUCKET, Lifetime, Ports, Service, TestCluster, bring_up, find, log_tail, shut_down};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(300);
const TUNING: &str =
    "memory_mib = 256\nallow_exceeding_memory = true\ncores = 2\ncheckpoint_interval_ms = 1000";

/// A ledger whose processes live no longer than this value. Its object store is a folder, unless
/// its cluster has an S3 server.
#[derive(Debug)]
pub struct TestLedger {
    /// The nodes, shard by shard.
    pub nodes: Vec<TestNode>,
    /// The log servers.
    pub log_servers: Vec<TestNode>,
    /// The broker.
    pub kafka: TestCluster,
    _ports: Ports,
}

/// One node or log server of a [`TestLedger`].
#[derive(Debug)]
pub struct TestNode {
    binary: PathBuf,
    /// The command that runs it.
    role: &'static str,
    name: String,
    dir: PathBuf,
    http_port: u16,
    mesh_port: u16,
}

impl TestLedger {
    /// Runs `init` with these starting tables. The nodes are not started yet.
    pub fn create(binary: impl AsRef<Path>, shards: u16, replicas: u16, tables: &Path) -> Self {
        Self::create_on(TestCluster::steady_broker(), binary, (shards, replicas), tables)
    }

    /// The same on these brokers, with three copies of each partition if there are that many.
    pub fn create_on(
        kafka: TestCluster,
        binary: impl AsRef<Path>,
        (shards, replicas): (u16, u16),
        tables: &Path,
    ) -> Self {
        let copies = kafka.bootstrap().split(',').count().min(3);
        let ports = Ports::reserve(2 * (shards * replicas + 1)).expect("free ports");
        let store = match kafka.has_s3 {
            true => format!(
                "url = 's3://{BUCKET}/ledger'\nendpoint = '{}'\nanonymous = true",
                kafka.s3_endpoint()
            ),
            false => "url = 'store'".to_owned(),
        };
        let waiver = match kafka.broker(0).is_unmended() {
            true => "allow_event_loss_by_unmended_brokers = true\n",
            false => "",
        };
        let mut config = format!(
            "[checkpoints]\n{store}\n[kafka]\nbrokers = ['{}']\nreplication = {copies}\n{waiver}[tuning]\n{TUNING}\n",
            kafka.bootstrap()
        );
        let node = |index| {
            let (shard, name) = (index / replicas, format!("node-{index}"));
            let (http_port, mesh_port) = (ports.port(2 * index), ports.port(2 * index + 1));
            _ = writeln!(config, "[[nodes]]\nname = '{name}'\nshard = {shard}\ndir = '{name}'");
            _ = writeln!(config, "http = '127.0.0.1:{http_port}'\nmesh = '127.0.0.1:{mesh_port}'");
            let (binary, dir) = (binary.as_ref().into(), kafka.dir().join(&name));
            TestNode { binary, role: "node", name, dir, http_port, mesh_port }
        };
        let nodes: Vec<_> = (0..shards * replicas).map(node).collect();
        let [http_port, mesh_port] = [0, 1].map(|place| ports.port(2 * shards * replicas + place));
        _ = writeln!(config, "[[log_servers]]\nname = 'log'\ndir = 'log'");
        _ = writeln!(config, "http = '127.0.0.1:{http_port}'\naddress = '127.0.0.1:{mesh_port}'");
        let (binary, name, dir) = (binary.as_ref().into(), "log".into(), kafka.dir().join("log"));
        let log_servers =
            vec![TestNode { binary, role: "log-server", name, dir, http_port, mesh_port }];
        fs::write(nodes[0].config_file(), config).expect("the configuration can be written");
        let ledger = TestLedger { nodes, log_servers, kafka, _ports: ports };
        match fs::read_dir(tables).expect("a folder of tables").next() {
            Some(_) => ledger.succeeds(&["init", "--from", &tables.to_string_lossy()]),
            None => ledger.succeeds(&["init"]),
        };
        ledger
    }

    /// Runs a command of the binary with `--config`, in the ledger's folder. Returns its output
    /// if it succeeds, and else its error.
    pub fn run(&self, arguments: &[&str]) -> Result<String, String> {
        let mut command = Command::new(&self.nodes[0].binary);
        command.args(arguments).arg("--config").arg(self.nodes[0].config_file());
        self.kafka.reaper().adopt(command.current_dir(self.kafka.dir()));
        let output = command.output().expect("the binary runs");
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    /// As [`run`](Self::run), for a command that must succeed.
    pub fn succeeds(&self, arguments: &[&str]) -> String {
        self.run(arguments).unwrap_or_else(|error| panic!("{arguments:?} failed:\n{error}"))
    }

    /// Starts the nodes that are down, and waits until every node is ready.
    pub fn start(&self) {
        self.launch();
        self.nodes.iter().for_each(|node| node.wait_until("is ready", || node.is_ok("/readyz")));
    }

    /// Starts the nodes that are down, and returns when they listen, perhaps with a backlog.
    pub fn launch(&self) {
        self.try_launch().unwrap_or_else(|error| panic!("{error:#}"));
    }

    /// As [`launch`](Self::launch), for nodes that may end at once.
    pub fn try_launch(&self) -> Result<()> {
        bring_up(&self.log_servers, Lifetime::TiedTo(self.kafka.reaper()), PATIENCE)?;
        bring_up(&self.nodes, Lifetime::TiedTo(self.kafka.reaper()), PATIENCE).map(drop)
    }

    /// Ends every node as a crash would.
    pub fn kill_nodes(&self) {
        self.nodes.iter().filter_map(find).for_each(|process| process.kill());
    }

    /// Ends the nodes, and leaves the configuration with an empty checkpoint store and empty disks,
    /// as for a new ledger. The old checkpoint store becomes the folder `old-store`, and the topics
    /// stay.
    pub fn abandon(&self) {
        self.kill_nodes();
        shut_down(&self.log_servers, Duration::ZERO);
        let old_store = self.kafka.dir().join("old-store");
        for dir in
            self.nodes.iter().chain(&self.log_servers).map(|node| &node.dir).chain([&old_store])
        {
            _ = fs::remove_dir_all(dir);
        }
        fs::rename(self.kafka.dir().join("store"), old_store)
            .expect("the checkpoint store can be moved");
    }

    /// As [`Self::abandon`], but the store stays where it is, and the file names an empty one.
    pub fn abandon_keeping_its_store(&self) {
        self.abandon();
        let [moved, store, file] =
            ["old-store", "store", "ledgerline.toml"].map(|name| self.kafka.dir().join(name));
        fs::rename(moved, store).expect("the checkpoint store can be moved");
        let text = fs::read_to_string(&file).expect("the configuration file");
        let url = text.lines().find(|line| line.starts_with("url = ")).expect("the store's URL");
        fs::write(file, text.replacen(url, "url = 'next-store'", 1)).expect("it can be written");
    }

    /// Exports a CSV snapshot, and returns a function from a table's name to its sorted rows.
    pub fn export(&self) -> impl Fn(&str) -> Vec<String> + use<> {
        let out = tempfile::tempdir_in(self.kafka.dir()).expect("a temporary folder");
        self.succeeds(&["snapshot", "export", "--out", &out.path().to_string_lossy()]);
        move |table| sorted_rows(out.path(), table)
    }
}

/// The lines after the header of a table's CSV file in `folder`, sorted.
pub fn sorted_rows(folder: &Path, table: &str) -> Vec<String> {
    let text = fs::read_to_string(folder.join(table).with_extension("csv")).expect("a CSV file");
    let mut rows: Vec<_> = text.lines().skip(1).map(String::from).collect();
    rows.sort();
    rows
}

impl Drop for TestLedger {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.nodes
                .iter()
                .chain(&self.log_servers)
                .for_each(|node| eprintln!("{}", log_tail(node)));
        }
        shut_down(&self.nodes, Duration::ZERO);
        shut_down(&self.log_servers, Duration::ZERO);
    }
}

impl TestNode {
    /// Makes one HTTP request, and returns the status and the body of its answer.
    pub fn request(&self, method: &str, path: &str, body: &str) -> io::Result<(u16, String)> {
        self.request_with(method, path, &[], body.as_bytes())
    }

    /// As [`request`](Self::request), with these headers.
    pub fn request_with(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> io::Result<(u16, String)> {
        let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, self.http_port))?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let mut head = format!("{method} {path} HTTP/1.0\r\nContent-Length: {}\r\n", body.len());
        headers.iter().for_each(|(name, value)| _ = write!(head, "{name}: {value}\r\n"));
        socket.write_all(&[head.as_bytes(), b"\r\n", body].concat())?;
        let mut answer = String::new();
        socket.read_to_string(&mut answer)?;
        let parse = || {
            let status = answer.split(' ').nth(1)?.parse().ok()?;
            Some((status, answer.split_once("\r\n\r\n")?.1.to_owned()))
        };
        parse().ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    /// The body of the answer to a `POST`, which must be 200.
    pub fn post(&self, path: &str, body: &str) -> String {
        let (status, answer) = self.request("POST", path, body).expect("the node answers");
        assert_eq!(status, 200, "{} answered {answer}", self.name);
        answer
    }

    /// Waits until the process has ended, and returns the end of its log.
    pub fn last_words(&self) -> String {
        self.wait_until("ends", || find(self).is_none());
        log_tail(self)
    }

    fn is_ok(&self, path: &str) -> bool {
        self.request("GET", path, "").is_ok_and(|(status, _)| status == 200)
    }

    fn wait_until(&self, what: &str, holds: impl Fn() -> bool) {
        crate::rig::wait_until(&format!("{} {what}", self.name), PATIENCE, holds);
    }

    fn config_file(&self) -> PathBuf {
        self.dir.with_file_name("ledgerline.toml")
    }
}

impl Service for TestNode {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn dir(&self) -> &Path {
        &self.dir
    }

    fn ports(&self) -> Vec<u16> {
        vec![self.http_port, self.mesh_port]
    }

    fn signature(&self) -> Vec<OsString> {
        let config_file = self.config_file().into();
        vec![self.role.into(), "--config".into(), config_file, "--name".into(), self.name().into()]
    }

    fn prepare(&self) -> Result<Command> {
        Ok(Command::new(&self.binary))
    }

    fn is_serving(&self) -> bool {
        self.is_ok("/healthz")
    }
}
