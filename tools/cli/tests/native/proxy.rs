//! `proxy`, in front of real nodes that fall silent.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::process::Command;
use std::{fs, io};

use ledgerline_kafka::ProducerSequence;
use rustix::process::{Pid, Signal, kill_process};

use crate::pauses::{call, is_answered, send};
use crate::programs::Running;
use crate::stage::{CONFIG, PATIENCE, Site, json, wait_until};

const INIT_PRODUCER_ID: &[u8] = b"\0\x16\0\0\0\0\0\x01\0\0\xff\xff\0\0\0\0";

/// A shard of two replicas behind a proxy.
struct Proxied {
    site: Site,
    _proxy: Running,
    address: String,
    /// What `kcat` needs to get in.
    login: String,
}

impl Proxied {
    fn new(flags: &str, login: impl Fn(&Site) -> String) -> Proxied {
        let site = Site::cluster(&format!("--shards 1 --replicas 2 {flags}"));
        let address = format!("127.0.0.1:{}", site.ports.port(28));
        let mut command = site.command(&format!("proxy --config {CONFIG} --listen {address}"));
        command.stderr(fs::File::create(site.path("proxy.log")).unwrap());
        let proxied =
            Proxied { _proxy: Running::process(&mut command), login: login(&site), site, address };
        wait_until("it names both nodes", || proxied.brokers().len() == 2);
        proxied
    }

    fn kcat(&self, words: &str, input: &str) -> Vec<String> {
        let mut kcat = Command::new("kcat");
        kcat.args(["-q", "-b", &self.address]).current_dir(&self.site.root);
        kcat.args(self.login.split_whitespace()).args(words.split(' '));
        Running::process(&mut kcat).with_input(input).end().1
    }

    fn brokers(&self) -> Vec<String> {
        let lines = self.kcat("-L", "");
        let addresses = lines.iter().filter_map(|line| line.trim().strip_prefix("broker "));
        addresses.map(|line| line.split(' ').nth(2).unwrap().into()).collect()
    }

    fn connect_to_first_node(&self) -> TcpStream {
        let socket = TcpStream::connect(("127.0.0.1", self.site.ports.port(29))).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    }

    fn signal(&self, node: usize, signal: Signal) {
        let name = self.site.config().nodes[node].name.clone();
        let listing = json(&self.site.read("ledger/cluster.json"));
        let mut all = listing["processes"].as_array().unwrap().iter();
        let pid = all.find(|process| process["name"] == *name).unwrap()["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        let is_stopped = |thread: io::Result<fs::DirEntry>| {
            let state = thread.and_then(|thread| fs::read_to_string(thread.path().join("stat")));
            state.is_ok_and(|state| state.contains(") T "))
        };
        wait_until("every thread has stopped", || {
            signal != Signal::STOP
                || fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(is_stopped)
        });
    }

    /// The node that has a connection beside its probe's, if there is just one such.
    fn node_of_the_client(&self) -> Option<usize> {
        let status = json(&self.site.run(&format!("status --json --config {CONFIG}")).ok()?);
        let count =
            |node: usize| status["nodes"][node]["status"]["listener"]["connections"].as_u64();
        [[2, 1], [1, 2]].iter().position(|counts| counts.map(Some) == [0, 1].map(count))
    }

    fn payments(&self) -> Vec<String> {
        self.kcat("-C -t payments -p 0 -e", "")
    }
}

#[test]
fn an_idempotent_producers_connection_outlasts_a_silent_node_and_each_batch_runs_once() {
    let proxied = Proxied::new("", |_| String::new());
    let socket = proxied.connect_to_first_node();
    let given = call(&socket, INIT_PRODUCER_ID);
    assert_eq!(given[8..10], [0, 0]);
    let producer_id = i64::from_be_bytes(given[10..18].try_into().unwrap());
    let send_all = |numbers: std::ops::Range<i32>| {
        for base_sequence in numbers.clone() {
            let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence };
            send(&socket, &base_sequence.to_string(), Some(sequence));
        }
        assert!(numbers.into_iter().all(|_| is_answered(&socket)));
    };
    send_all(0..2);
    proxied.signal(0, Signal::STOP);
    send_all(2..5);
    proxied.signal(0, Signal::CONT);
    assert_eq!(proxied.payments(), ["0", "1", "2", "3", "4"]);
}

#[test]
fn a_batch_without_a_sequence_is_never_sent_to_a_second_node() {
    let proxied = Proxied::new("", |_| String::new());
    // On a busy machine a node may seem silent, and the connection then goes to the other or ends.
    let (mut served, mut answered, mut tries) = (None, Vec::new(), 0);
    wait_until("a node serves the connection", || {
        let socket = proxied.connect_to_first_node();
        tries += 1;
        send(&socket, &format!("before {tries}"), None);
        let has_answer = is_answered(&socket);
        let node = has_answer.then(|| proxied.node_of_the_client()).flatten();
        if !has_answer || node == Some(1) {
            let has_reason =
                || proxied.site.read("proxy.log").contains("health has changed node=0");
            wait_until("the proxy says why it has left the first node", has_reason);
        }
        answered.extend(has_answer.then(|| format!("before {tries}")));
        served = node.map(|node| (socket, node));
        served.is_some()
    });
    let (socket, node) = served.unwrap();
    proxied.signal(node, Signal::STOP);
    send(&socket, "doubtful", None);
    assert!(!is_answered(&socket));

    let socket = proxied.connect_to_first_node();
    send(&socket, "after", None);
    assert!(is_answered(&socket));
    proxied.signal(node, Signal::KILL);
    let payments = proxied.payments();
    assert_eq!(BTreeSet::from_iter(&payments).len(), payments.len(), "{payments:?}");
    answered.push("after".into());
    let is_open = |it: &String| it.starts_with("before") && !answered.contains(it);
    assert_eq!(Vec::from_iter(payments.into_iter().filter(|it| !is_open(it))), answered);
}

#[test]
fn clients_bring_their_own_tokens_over_tls_and_see_only_the_proxys_addresses() {
    let login = |site: &Site, role: &str| {
        let token = site.read(&format!("ledger/secrets/{role}.token"));
        format!(
            "-X security.protocol=sasl_ssl -X ssl.ca.location=ledger/secrets/ca.pem \
             -X sasl.mechanism=PLAIN -X sasl.username=any -X sasl.password={token}"
        )
    };
    let mut proxied = Proxied::new("--secure", |site| login(site, "write"));
    let mut brokers = proxied.brokers();
    brokers.sort();
    assert_eq!(brokers, [29, 30].map(|it| format!("127.0.0.1:{}", proxied.site.ports.port(it))));
    proxied.kcat("-P -t payments -p 0", "allowed\n");

    proxied.login = login(&proxied.site, "read");
    proxied.kcat("-P -t payments -p 0", "forbidden\n");
    assert_eq!(proxied.payments(), ["allowed"]);
    proxied.login += " -X sasl.password=no-token-of-this-ledger -m 2";
    assert_eq!(proxied.brokers(), [""; 0]);
}
