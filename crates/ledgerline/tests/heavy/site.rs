//! A cluster or an embedded ledger with little memory, and the serial run that it must equal.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, Service, TempDir, TestLedger, find};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer, ThreadedProducer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::{Value, json};

use crate::application::{Chore, Model, PARTITIONS};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Site {
    servers: Servers,
    client: reqwest::blocking::Client,
    pub model: Model,
    /// The chores that were sent and are not yet checked.
    pending: BTreeMap<u64, Chore>,
    /// What every checked chore saw, unless it was rejected.
    marks: BTreeMap<u64, Option<u64>>,
    pub rejected: usize,
    most_mib: u64,
}

enum Servers {
    Cluster(Box<TestLedger>, BaseConsumer),
    Embedded(Embedded),
}

struct Embedded {
    process: Option<Child>,
    dir: TempDir,
    ports: Ports,
    memory_mib: u64,
}

impl Site {
    pub fn cluster(memory_mib: u64, most_mib: u64) -> Site {
        let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
        let ledger = TestLedger::create(binary, 2, 2, no_tables.path());
        let file = ledger.kafka.dir().join("ledgerline.toml");
        let config = fs::read_to_string(&file).unwrap();
        assert!(config.contains("memory_mib = 256"));
        let memory = format!("memory_mib = {memory_mib}");
        fs::write(file, config.replace("memory_mib = 256", &memory)).unwrap();
        // The consumer closes after the broker has gone, and a last commit would wait for it.
        let mut config = kafka(&ledger);
        config.set("group.id", "test").set("enable.auto.commit", "false");
        let results: BaseConsumer = config.create().unwrap();
        let mut partitions = TopicPartitionList::new();
        for index in 0..PARTITIONS as i32 {
            partitions.add_partition_offset("chores.results", index, Offset::Offset(0)).unwrap();
        }
        results.assign(&partitions).unwrap();
        Site::start(Servers::Cluster(Box::new(ledger), results), most_mib)
    }

    pub fn embedded(memory_mib: u64, most_mib: u64) -> Site {
        let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(1).unwrap());
        Site::start(Servers::Embedded(Embedded { process: None, dir, ports, memory_mib }), most_mib)
    }

    fn start(servers: Servers, most_mib: u64) -> Site {
        let client = reqwest::blocking::Client::builder().no_proxy().timeout(PATIENCE);
        let (model, pending, marks, rejected) = Default::default();
        let mut site = Site {
            servers,
            client: client.build().unwrap(),
            model,
            pending,
            marks,
            rejected,
            most_mib,
        };
        site.launch();
        site
    }

    fn launch(&mut self) {
        match &mut self.servers {
            Servers::Cluster(ledger, _) => ledger.launch(),
            Servers::Embedded(Embedded { process, dir, ports, memory_mib }) => {
                let mut command = Command::new(std::env::current_exe().unwrap());
                command.args(["serve", "--listen", &format!("127.0.0.1:{}", ports.port(0))]);
                command.args(["--memory-mib", &memory_mib.to_string(), "--dir"]).arg(dir.path());
                *process = Some(command.env("LEDGERLINE_LOG", "warn").spawn().unwrap());
            }
        }
        let url = format!("http://127.0.0.1:{}/readyz", self.port());
        let is_ready = || self.client.get(&url).send().is_ok_and(|it| it.status().is_success());
        self.eventually("the ledger is ready", || is_ready().then_some(()));
    }

    /// Kills every node, and starts them again.
    pub fn crash(&mut self) {
        self.check_memory();
        match &mut self.servers {
            Servers::Cluster(ledger, _) => ledger.kill_nodes(),
            Servers::Embedded(embedded) => embedded.kill(),
        }
        self.launch();
    }

    pub fn checkpoint(&self) {
        let (status, answer) = self.poster()("/v1/checkpoints?wait_ms=300000", String::new());
        assert_eq!(status, 200, "{answer}");
    }

    /// Puts a file where each node would make its folder for spills, and returns those files.
    pub fn block_spills(&self) -> Vec<PathBuf> {
        let files = match &self.servers {
            Servers::Cluster(ledger, _) => {
                ledger.nodes.iter().map(|it| it.dir().join("kept")).collect()
            }
            Servers::Embedded(embedded) => vec![embedded.dir.path().join("kept")],
        };
        for file in &files {
            self.eventually("the folder is a file", || {
                let _ = fs::remove_dir_all(file);
                fs::write(file, "").ok()
            });
        }
        files
    }

    /// A way for another thread to ask whether any node reports this.
    pub fn watcher(&self, text: &'static str) -> impl Fn() -> bool + Sync + use<> {
        let (client, port) = (self.client.clone(), self.port());
        move || {
            let answer = client.get(format!("http://127.0.0.1:{port}/v1/overview")).send();
            answer.and_then(|it| it.text()).is_ok_and(|it| it.contains(text))
        }
    }

    /// Reads that were refused may still be in the ledger. A new one waits behind them, which on a
    /// slow machine takes longer than a gateway does.
    pub fn wait_until_idle(&self) {
        // Those that wait for a batch are in no epoch yet. They get one along with a later read.
        let request = json!({"rows": [{"table": "marks", "key": 0}]}).to_string();
        self.eventually("a later read is answered", || {
            (self.poster()("/v1/reads", request.clone()).0 == 200).then_some(())
        });
        let ports = match &self.servers {
            Servers::Cluster(ledger, _) => ledger.nodes.iter().map(|it| it.ports()[0]).collect(),
            Servers::Embedded(_) => vec![self.port()],
        };
        for url in ports.iter().map(|port| format!("http://127.0.0.1:{port}/v1/status")) {
            self.eventually("every epoch is done", || {
                let status = self.client.get(&url).send().ok()?.text().ok()?;
                let engine = &serde_json::from_str::<Value>(&status).ok()?["engine"];
                (engine["backpressure"] == false && engine["begun"] == engine["done"]).then_some(())
            });
        }
    }

    fn port(&self) -> u16 {
        match &self.servers {
            Servers::Cluster(ledger, _) => ledger.nodes[0].ports()[0],
            Servers::Embedded(embedded) => embedded.ports.port(0),
        }
    }

    /// A way to post requests that other threads can share.
    pub fn poster(&self) -> impl Fn(&str, String) -> (u16, String) + Sync + use<> {
        let (client, port) = (self.client.clone(), self.port());
        move |path, body| {
            let answer = client.post(format!("http://127.0.0.1:{port}{path}")).body(body).send();
            let answer = answer.expect("the node answers");
            (answer.status().as_u16(), answer.text().unwrap())
        }
    }

    /// Sends chores in one burst, which fills every lane of a cluster. They get their ids here.
    pub fn send(&mut self, chores: impl IntoIterator<Item = Chore>) {
        let ids = (self.marks.len() + self.pending.len()) as u64..;
        let chores: Vec<_> = ids.zip(chores).map(|(id, it)| (id, Chore { id, ..it })).collect();
        let lines = chores.iter().map(|(id, chore)| (id, serde_json::to_string(chore).unwrap()));
        if let Servers::Cluster(ledger, _) = &self.servers {
            let mut config = kafka(ledger);
            config.set("enable.idempotence", "true").set("linger.ms", "1000");
            let producer: ThreadedProducer<DefaultProducerContext> = config.create().unwrap();
            for (id, line) in lines {
                let record = BaseRecord::<(), str>::to("chores").payload(&line);
                producer.send(record.partition(*id as i32 % PARTITIONS as i32)).unwrap();
            }
            producer.flush(PATIENCE).unwrap();
        } else {
            let body = lines.map(|(_, line)| line + "\n").collect();
            let (status, answer) = self.poster()("/v1/streams/chores/batch", body);
            // The results may be too many to keep for one answer. The marks then tell.
            assert!(status == 200 || status == 504, "{status} {answer}");
        }
        self.pending.extend(chores);
    }

    /// Waits for all that was sent, and checks results, marks and memory.
    pub fn check(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        if let Servers::Cluster(_, consumer) = &self.servers {
            let mut results = BTreeMap::new();
            for _ in 0..pending.len() {
                let message = self.eventually("a result comes", || {
                    consumer.poll(Duration::from_secs(1)).and_then(Result::ok)
                });
                let result: Value = serde_json::from_slice(message.payload().unwrap()).unwrap();
                let [epoch, position] =
                    ["epoch", "position"].map(|it| result[it].as_u64().unwrap());
                let id: u64 = result["id"].as_str().unwrap().parse().unwrap();
                let seen = result["seen"].as_u64();
                match result["text"].as_str() {
                    Some(text) => assert_eq!(text.len(), pending[&id].output_bytes),
                    None => assert_eq!(result["reason"], "too_large", "{result}"),
                }
                assert!(results.insert((epoch, position), (id, seen)).is_none());
            }
            for (id, seen) in results.into_values() {
                assert_eq!(seen, self.model.run(&pending[&id]), "chore {id}");
                assert!(self.marks.insert(id, seen).is_none(), "chore {id} has two results");
            }
        } else {
            self.marks.extend(pending.iter().map(|(&id, chore)| (id, self.model.run(chore))));
        }
        self.rejected = self.marks.values().filter(|seen| seen.is_none()).count();
        let marks: Vec<_> = self.marks.iter().collect();
        for marks in marks.chunks(1000) {
            let rows = marks.iter().map(|(id, _)| json!({"table": "marks", "key": id}));
            let request = json!({"rows": rows.collect::<Vec<_>>()}).to_string();
            let found = self.eventually("the chores have run", || {
                let (status, answer) = self.poster()("/v1/reads", request.clone());
                let answer: Value = serde_json::from_str(&answer).ok().filter(|_| status == 200)?;
                let rows = answer["rows"].as_array().unwrap().iter();
                let found: Vec<_> = rows.map(|row| row["seen"].as_u64()).collect();
                let has_run =
                    marks.iter().zip(&found).all(|(it, seen)| it.1.is_none() || seen.is_some());
                has_run.then_some(found)
            });
            assert!(marks.iter().map(|(_, seen)| *seen).eq(&found), "the marks are not serial");
        }
        self.check_memory();
    }

    /// Every node must be alive, and must never have been over its memory. Returns the most.
    pub fn check_memory(&self) -> u64 {
        let pids: Vec<u32> = match &self.servers {
            Servers::Cluster(ledger, _) => {
                ledger.nodes.iter().map(|node| find(node).expect("it is alive").pid()).collect()
            }
            Servers::Embedded(embedded) => embedded.process.iter().map(Child::id).collect(),
        };
        let peaks_mib = pids.into_iter().map(|pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
            peak.expect("the node is alive").parse::<u64>().unwrap() >> 10
        });
        let peak_mib = peaks_mib.max().unwrap();
        assert!(peak_mib <= self.most_mib, "a node took {peak_mib} MiB");
        peak_mib
    }

    fn eventually<T>(&self, what: &str, mut look: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(found) = look() {
                return found;
            }
            self.check_memory();
            assert!(Instant::now() < deadline, "gave up waiting until {what}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Embedded {
    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = (process.kill(), process.wait());
        }
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.kill();
    }
}

fn kafka(ledger: &TestLedger) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", ledger.kafka.bootstrap());
    config
}
