//! `local up` and `local down`, seen as an outside script sees them.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use ledgerline_kafka::{BatchWriter, Client, Compression, OffsetOf, Partition, TopicPartition};
use ledgerline_local::{
    Ports, Reaper, Server, Servers, Service, Size, TempDir, find, port_is_free,
};
use serde_json::{Value, json};

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
/// One broker, its controller, the S3 server, and two each for two nodes and three log servers.
const PORTS: u16 = 13;

struct Folder {
    root: TempDir,
    ports: Ports,
}

impl Folder {
    fn new(wallets: &str) -> Folder {
        let root = TempDir::with_prefix("local cluster é ").unwrap();
        fs::create_dir(root.path().join("tables")).unwrap();
        fs::write(
            root.path().join("tables/wallets.csv"),
            format!("id,currency,balance\n{wallets}"),
        )
        .unwrap();
        Folder { root, ports: Ports::reserve(PORTS).unwrap() }
    }

    fn dir(&self) -> PathBuf {
        self.root.path().join("cluster")
    }

    /// Captures the output, so it would hang if a started process kept the pipes open.
    fn local(&self, command: &str, flags: &str) -> Output {
        self.command(command, flags).output().unwrap()
    }

    fn command(&self, command: &str, flags: &str) -> Command {
        let mut local = Command::new(LEDGERLINE);
        local.current_dir(self.root.path()).args(["local", command, "--dir", "cluster"]);
        local.args(flags.split_whitespace());
        local
    }

    /// Runs `up` with a `java` that fails, and complains only on its standard output.
    fn up_with_broken_java(&self) -> Output {
        let home = TempDir::new().unwrap();
        fs::create_dir(home.path().join("bin")).unwrap();
        let write = r"printf '#!/bin/sh\necho no heap; exit 3\n' >bin/java && chmod +x bin/java";
        assert!(
            Command::new("sh").current_dir(&home).args(["-c", write]).status().unwrap().success()
        );
        self.command("up", "").env("JAVA_HOME", home.path()).output().unwrap()
    }

    fn create(&self) -> Output {
        let base = self.ports.base();
        self.local(
            "up",
            &format!("--shards 1 --replicas 2 --brokers 1 --from tables --port-base {base}"),
        )
    }

    fn process(&self, name: &str) -> Value {
        let listing = fs::read(self.dir().join("cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        assert_eq!(listing["kafka"], format!("127.0.0.1:{}", self.ports.base()));
        let mut processes = listing["processes"].as_array().unwrap().iter();
        processes.find(|process| process["name"] == name).unwrap().clone()
    }

    fn signal(&self, name: &str, signal: &str) {
        assert!(ledgerline_local::send_signal(
            signal,
            self.process(name)["pid"].as_u64().unwrap() as u32
        ));
    }

    /// Sends 100 from wallet 1 to wallet 2, and returns what is left.
    fn transfer(&self, node: &str, id: &str) -> Value {
        let event =
            json!({"id": id, "time": 0, "from": 1, "to": 2, "amount": 100, "currency": "USD"});
        let event = event.to_string();
        let mut socket = TcpStream::connect(self.process(node)["http"].as_str().unwrap()).unwrap();
        let head = "POST /v1/streams/transfers/events HTTP/1.0\r\nContent-Type: application/json";
        write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n{event}", event.len()).unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
        let (_, body) = answer.split_once("\r\n\r\n").unwrap();
        serde_json::from_str::<Value>(body).unwrap()["balance"].clone()
    }

    fn nothing_listens(&self) -> bool {
        (0..PORTS).all(|index| port_is_free(self.ports.port(index)))
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.local("down", "");
    }
}

fn assert_succeeds(output: Output) {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn assert_fails(output: Output, saying: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains(saying), "{error}");
}

#[test]
fn up_restarts_whatever_is_down_and_down_keeps_the_data() {
    let folder = Folder::new("1,USD,1000\n2,USD,0\n");
    assert_succeeds(folder.create());
    assert_eq!(folder.transfer("node-0-0", "a"), 900);
    let (wiped, paused) = (folder.process("node-0-0"), folder.process("node-0-1"));
    assert_eq!((&wiped["role"], &wiped["shard"]), (&json!("node"), &json!(0)));

    folder.signal("node-0-0", "KILL");
    fs::remove_dir_all(Path::new(wiped["dir"].as_str().unwrap())).unwrap();
    folder.signal("node-0-1", "STOP");
    folder.signal("broker-0", "KILL");
    folder.signal("s3", "KILL");
    assert_succeeds(folder.local("up", ""));
    assert_ne!(folder.process("node-0-0")["pid"], wiped["pid"]);
    assert_eq!(folder.process("node-0-1")["pid"], paused["pid"]);
    assert_eq!(folder.transfer("node-0-0", "b"), 800);

    assert_succeeds(folder.up_with_broken_java());
    assert_fails(folder.local("up", "--shards 2"), "created with --shards 1, not 2");

    folder.signal("node-0-1", "STOP");
    assert_succeeds(folder.local("down", ""));
    assert!(folder.nothing_listens());
    assert_eq!(folder.process("node-0-1")["pid"], Value::Null);
    let (controller, elsewhere) = (folder.dir().join("controller-0"), folder.dir().join("moved"));
    fs::rename(&controller, &elsewhere).unwrap();
    assert_fails(folder.local("up", ""), "Put a controller's folder back");
    fs::rename(elsewhere, controller).unwrap();
    assert_succeeds(folder.create());
    assert_eq!(folder.transfer("node-0-1", "c"), 700);
}

#[test]
fn up_from_a_rebuilt_file_brings_back_a_cluster_that_has_lost_a_shard() {
    let folder = Folder::new("1,USD,1000\n2,USD,0\n");
    let shape = "--shards 2 --replicas 1 --brokers 1 --from tables";
    assert_succeeds(folder.local("up", &format!("{shape} --port-base {}", folder.ports.base())));
    assert_eq!(folder.transfer("node-0-0", "a"), 900);
    let other = folder.process("node-1-0");
    let kill = || {
        let address = folder.process("node-0-0")["http"].as_str().unwrap().to_owned();
        folder.signal("node-0-0", "KILL");
        while TcpStream::connect(&address).is_ok() {}
    };
    kill();
    assert_succeeds(folder.local("up", ""));
    assert_eq!(folder.process("node-1-0")["pid"], other["pid"]);

    kill();
    let script = r#"cp "$0" rebuilt && echo >>rebuilt && ./rebuilt local up --dir cluster"#;
    let mut up = Command::new("sh");
    assert_succeeds(
        up.current_dir(&folder.root).args(["-c", script, LEDGERLINE]).output().unwrap(),
    );
    assert_eq!(folder.transfer("node-0-0", "b"), 800);
}

#[test]
fn down_and_up_find_the_processes_of_a_moved_folder_and_spare_those_of_a_copied_one() {
    let folder = Folder::new("1,USD,1000\n2,USD,0\n");
    let at = |name: &str| folder.root.path().join(name);
    let local = |command: &str, name: &str| {
        Command::new(LEDGERLINE).args(["local", command, "--dir"]).arg(at(name)).output().unwrap()
    };
    let flags = "--shards 1 --replicas 1 --brokers 0 --from tables --port-base";
    assert_succeeds(folder.local("up", &format!("{flags} {}", folder.ports.base())));
    fs::create_dir(at("copy")).unwrap();
    for file in ["local.json", "cluster.json"] {
        fs::copy(folder.dir().join(file), at("copy").join(file)).unwrap();
    }
    assert_succeeds(local("down", "copy"));
    assert!(!folder.nothing_listens());

    // The folder is moved back before any assertion, so that a failure leaves no process behind.
    let while_moved = |command| {
        fs::rename(folder.dir(), at("moved")).unwrap();
        let outcome = (local(command, "moved"), folder.nothing_listens());
        // A process that was still running may have made some of its folders again.
        let _ = fs::remove_dir_all(folder.dir());
        fs::rename(at("moved"), folder.dir()).unwrap();
        outcome
    };
    let (down, is_down) = while_moved("down");
    assert_succeeds(down);
    assert!(is_down);

    assert_succeeds(while_moved("up").0);
    assert_succeeds(folder.local("up", ""));
    assert_succeeds(folder.local("down", ""));
    assert!(folder.nothing_listens());
}

#[test]
fn up_loses_no_record_when_the_last_broker_in_sync_has_lost_its_folder() {
    let mut folder = Folder::new("1,USD,1000\n2,USD,0\n");
    folder.ports = Ports::reserve(Servers::port_count(3) + 8).unwrap();
    let base = folder.ports.base();
    let flags = format!("--shards 1 --replicas 1 --brokers 3 --from tables --port-base {base}");
    assert_succeeds(folder.local("up", &flags));
    let brokers = Servers::new(&folder.dir(), 3, base, Size::Full).brokers;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _in_runtime = runtime.enter();
    let client = Client::new(brokers.iter().map(Server::address));
    let partition = TopicPartition::new("transfers", 0);
    let await_replicas = |holds: &dyn Fn(&Partition) -> bool| {
        let deadline = Instant::now() + Duration::from_secs(180);
        while !runtime.block_on(client.topic("transfers")).is_ok_and(|it| holds(&it.partitions[0]))
        {
            assert!(Instant::now() < deadline, "the replicas are not as the test needs them");
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let write = async {
        let mut writer = BatchWriter::default();
        writer.push(None, Some(b"the only record"), &[]);
        let batch = writer.finish(None, Compression::None);
        client.connect_to_leader(&partition).await?.produce_one(&partition, batch).await
    };
    await_replicas(&|it| it.in_sync.len() == 3);
    runtime.block_on(write).unwrap();

    for (broker, left) in [(0, 2), (1, 1)] {
        find(&brokers[broker]).unwrap().kill();
        await_replicas(&|it| it.in_sync.len() == left && it.in_sync.contains(&2));
    }
    find(&brokers[2]).unwrap().kill();
    fs::remove_dir_all(&brokers[2].dir).unwrap();
    assert_succeeds(folder.local("up", ""));
    await_replicas(&|it| it.in_sync.len() == 3);
    // Kafka names a leader a moment before that broker answers as one.
    let deadline = Instant::now() + Duration::from_secs(180);
    let ends = loop {
        match runtime.block_on(client.offsets("transfers", OffsetOf::End)) {
            Err(error) if error.is_retriable() && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(50));
            }
            ends => break ends.unwrap(),
        }
    };
    assert_eq!(ends[0], 1);
}

#[test]
fn a_failed_first_start_leaves_nothing_behind() {
    let folder = Folder::new("1,USD,plenty\n");
    assert_fails(folder.create(), "wallets.csv");
    assert!(folder.nothing_listens());
    assert_eq!(fs::read_dir(folder.dir()).unwrap().count(), 0);
}

#[test]
fn an_interrupted_up_ends_the_processes_that_it_started_and_no_others() {
    let folder = Folder::new("1,USD,1000\n2,USD,0\n");
    let interrupt = |flags: &str, signal: &str, has_begun: &dyn Fn() -> bool| {
        let mut up = folder.command("up", flags).spawn().unwrap();
        while !has_begun() {
            assert!(up.try_wait().unwrap().is_none());
            std::thread::sleep(Duration::from_millis(2));
        }
        let kill = format!("kill -s {signal} {}", up.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        assert!(!up.wait().unwrap().success());
    };
    let processes = || {
        let lines = fs::read_dir("/proc").unwrap().flatten();
        let lines = lines.filter_map(|it| fs::read_to_string(it.path().join("cmdline")).ok());
        lines.filter(|line| line.contains(folder.dir().to_str().unwrap())).count()
    };
    let shape = format!("--shards 1 --replicas 2 --brokers 1 --port-base {}", folder.ports.base());
    for (signal, started) in [("INT", "s3"), ("TERM", "node-0-0")] {
        interrupt(&shape, signal, &|| folder.dir().join(started).join("output.log").exists());
        assert_eq!((processes(), fs::read_dir(folder.dir()).unwrap().count()), (0, 0));
    }

    assert_succeeds(folder.create());
    let others = processes() - 1;
    folder.signal("s3", "KILL");
    while processes() > others {}
    interrupt("", "INT", &|| processes() > others);
    assert_eq!(processes(), others);
    assert_succeeds(folder.local("up", ""));
    assert_eq!(folder.transfer("node-0-0", "a"), 900);
}

#[test]
fn up_touches_nothing_that_is_not_its_own() {
    let folder = Folder::new("");
    let _taken = TcpListener::bind(("127.0.0.1", folder.ports.port(4))).unwrap();
    assert_fails(folder.create(), &format!("port {} is in use", folder.ports.port(4)));

    // A closed port can stay taken for a moment, by a child that another test is just starting.
    let folder = Folder::new("");
    fs::create_dir(folder.dir()).unwrap();
    let config = folder.dir().join("ledgerline.toml");
    fs::write(&config, "mine").unwrap();
    assert_fails(folder.create(), "ledgerline.toml is in the way");
    assert_eq!(fs::read_to_string(config).unwrap(), "mine");
    assert_fails(folder.local("down", ""), "holds no cluster");
}

#[test]
fn two_clusters_that_start_at_once_choose_different_ports() {
    let folders = [Folder::new(""), Folder::new("")];
    let flags = "--shards 1 --replicas 1 --brokers 0 --log-servers 1";
    std::thread::scope(|scope| {
        for folder in &folders {
            scope.spawn(|| assert_succeeds(folder.local("up", flags)));
        }
    });
    let [first, second] = folders.each_ref().map(|folder| {
        let listing = fs::read(folder.dir().join("cluster.json")).unwrap();
        serde_json::from_slice::<Value>(&listing).unwrap()["s3"].clone()
    });
    assert_ne!(first, second);
}

#[test]
fn single_servers_find_each_other_by_name() {
    let folder = Folder::new("");
    let [broker, controller, s3] = [0, 1, 2].map(|index| folder.ports.port(index));
    let controllers = format!("--controllers localhost:{controller}");
    assert_succeeds(Command::new(LEDGERLINE).args(["local", "fetch"]).output().unwrap());
    let reaper = Reaper::start().unwrap();
    let start = |words: String| {
        let mut command = Command::new(LEDGERLINE);
        command.current_dir(folder.root.path()).arg("local").args(words.split_whitespace());
        reaper.adopt(command.args(["--host", "localhost"]));
        command.spawn().unwrap()
    };
    let mut running = [
        format!("broker --dir b --port {broker} --id 0 --brokers 1 {controllers}"),
        format!("controller --dir c --port {controller} {controllers}"),
        format!("s3 --dir s --port {s3}"),
    ]
    .map(start);

    let expected = Servers::new(folder.root.path(), 1, broker, Size::Full).all();
    let deadline = Instant::now() + Duration::from_secs(300);
    while !expected.iter().all(Service::is_serving) {
        assert!(running.iter_mut().all(|server| server.try_wait().unwrap().is_none()));
        assert!(Instant::now() < deadline, "the servers never came to serve");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_java_that_cannot_start_is_reported_with_what_it_said() {
    let output = Folder::new("").up_with_broken_java();
    assert_fails(output.clone(), "exit status: 3");
    assert_fails(output, "no heap");
}

#[test]
fn a_lone_broker_of_kafka_3_9_does_not_start_on_an_empty_disk_unless_told_that_it_may() {
    let root = TempDir::new().unwrap();
    // The jars cannot be had there, so a broker that gets past the guard fails too.
    fs::write(root.path().join("file"), "").unwrap();
    let is_refused = |more: &str| {
        let mut command = Command::new(LEDGERLINE);
        command.current_dir(&root).env("LEDGERLINE_KAFKA", "3.9");
        command.env(ledgerline_local::JARS_VARIABLE, root.path().join("file/jars"));
        let words =
            "local broker --dir b --host 127.0.0.1 --port 1 --controllers 127.0.0.1:2 --id 0";
        let output = command.args(words.split(' ')).args(more.split(' ')).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("kafka lost-disk")
    };
    assert!(is_refused("--brokers 3"));
    assert!(!is_refused("--brokers 3 --empty-disk-is-safe") && !is_refused("--brokers 1"));
    assert!(is_refused("--brokers 3"));
    fs::create_dir_all(root.path().join("b/data/payments-0")).unwrap();
    fs::write(root.path().join("b/data/meta.properties"), "").unwrap();
    assert!(!is_refused("--brokers 3"));
}
