//! A backlog is worked off exactly once, however often the nodes die in the middle of it.

use std::fs;

use ledgerline_local::{Service, TempDir, TestLedger};
use ledgerline_trials::load::{Accounts, Generator, Load, fresh_seed};
use rdkafka::producer::Producer as _;

use crate::BINARY;
use crate::stock::{PATIENCE, Producer, Results};

const EVENTS_PER_BACKLOG: u64 = 150_000;
const ABORTED_EVENTS: u64 = 1_000;

/// Sends events of which only the committed may ever get a result.
fn send_backlog(ledger: &TestLedger, generator: &mut Generator, codec: &str) {
    let producer =
        Producer::new(ledger, &[("transactional.id", codec), ("compression.type", codec)]);
    producer.0.init_transactions(PATIENCE).unwrap();
    let mut send = |count| {
        producer.0.begin_transaction().unwrap();
        for event in (0..count).map(|number| generator.next(number / 10)) {
            producer.send(event.stream.name(), event.partition, Some(&event.json()));
        }
        producer.flush();
    };
    send(ABORTED_EVENTS);
    producer.0.abort_transaction(PATIENCE).unwrap();
    send(EVENTS_PER_BACKLOG);
    producer.0.commit_transaction(PATIENCE).unwrap();
}

#[test]
fn a_backlog_gets_each_result_once_though_all_nodes_die_in_it_and_lose_their_disks() {
    let (tables, accounts) = (TempDir::new().unwrap(), Accounts::new(10_000).unwrap());
    accounts.write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 2, 2, tables.path());
    ledger.succeeds(&["init", "--fix-topics"]);
    let mut generator = Generator::new(accounts, Load::STANDARD, fresh_seed()).unwrap();
    let results = Results::new(&ledger);
    let mut seen = 0;
    for (backlogs, codec) in (0..).zip(["lz4", "snappy", "gzip"]) {
        send_backlog(&ledger, &mut generator, codec);
        ledger.launch();
        while seen < backlogs * EVENTS_PER_BACKLOG + EVENTS_PER_BACKLOG / 10 {
            results.next();
            seen += 1;
        }
        if backlogs == 1 {
            ledger.succeeds(&["snapshot", "export", "--out", "midway"]);
        }
        ledger.kill_nodes();
        for node in ledger.nodes.iter().take(2 * backlogs as usize) {
            fs::remove_dir_all(node.dir()).unwrap();
        }
    }
    ledger.start();
    let (from, patience) = (tables.path().to_str().unwrap(), PATIENCE.as_secs().to_string());
    let snapshots = ["--snapshot", "midway", "--final-snapshot", "final"];
    let verify = [&["verify", "--from", from, "--patience", &patience][..], &snapshots].concat();
    let verdict = ledger.succeeds(&verify);
    assert!(verdict.contains(&format!("passed: {} events", 3 * EVENTS_PER_BACKLOG)), "{verdict}");
}

#[test]
fn rows_that_prove_corrupt_while_a_node_starts_are_restored_in_that_same_start() {
    let tables = TempDir::new().unwrap();
    Accounts::new(10_000).unwrap().write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    let (node, wallet) = (&ledger.nodes[0], "/v1/tables/wallets/rows/1");
    ledger.start();
    let before = node.request("GET", wallet, "").unwrap();
    ledger.kill_nodes();
    let store = node.dir().join("store");
    for file in fs::read_dir(store.join("tables")).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        // Rows come first in a file, and opening it reads only its end.
        if file.extension().is_some_and(|it| it == "sst") && bytes.len() > 50_000 {
            bytes[100] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
    ledger.start();
    assert!(store.join("set-aside/damage").exists());
    assert!(node.request("GET", "/v1/status", "").unwrap().1.contains("tables_corrupt"));
    assert_eq!(node.request("GET", wallet, "").unwrap(), before);
}

#[test]
fn rows_that_prove_corrupt_while_a_node_runs_are_restored_by_that_same_process() {
    use std::os::unix::fs::FileExt;

    use crate::eventually;

    // These are more rows than the node's memory holds, so reads go to its disk.
    const WALLETS: u64 = 1_000_000;
    let tables = TempDir::new().unwrap();
    let wallets = String::from_iter((1..=WALLETS).map(|id| format!("{id},USD,{id}\n")));
    fs::write(tables.path().join("wallets.csv"), format!("id,currency,balance\n{wallets}"))
        .unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let config = fs::read_to_string(&file).unwrap();
    assert!(config.contains("memory_mib = 256"));
    fs::write(file, config.replace("memory_mib = 256", "memory_mib = 64")).unwrap();
    ledger.start();
    let node = &ledger.nodes[0];
    let (process, store) = (ledgerline_local::find(node).unwrap(), node.dir().join("store"));
    for file in fs::read_dir(store.join("tables")).unwrap().map(|entry| entry.unwrap().path()) {
        if file.extension().is_some_and(|it| it == "sst")
            && let Ok(file) = fs::OpenOptions::new().write(true).open(file)
        {
            file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize / 2], 0).unwrap();
        }
    }
    let last_id = std::cell::Cell::new(0);
    eventually("the node answers from new tables", || {
        assert!(process.is_alive(), "{}", ledgerline_local::log_tail(node));
        let is_set_aside = store.join("set-aside/damage").exists();
        let id = last_id.get() + 1;
        last_id.set(id);
        let answer = node.request("GET", &format!("/v1/tables/wallets/rows/{id}"), "");
        let Ok((200, row)) = answer else { return false };
        assert_eq!(crate::json(&row)["balance"], id);
        is_set_aside
    });
    assert!(node.request("GET", "/v1/status", "").unwrap().1.contains("tables_corrupt"));
}

/// A limit on the size of the node's files fails one write, once the manifest is its largest file.
#[cfg(target_os = "linux")]
#[test]
fn a_node_mends_itself_after_rocksdb_could_not_write_its_manifest() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    use crate::{eventually, json};

    let tables = TempDir::new().unwrap();
    let wallets = "id,currency,balance\n1,USD,0\n2,USD,100000\n";
    fs::write(tables.path().join("wallets.csv"), wallets).unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    let node = &ledger.nodes[0];
    ledger.start();
    let process = ledgerline_local::find(node).unwrap();
    let limit_files = |current| {
        let limit = Rlimit { current, ..getrlimit(Resource::Fsize) };
        prlimit(Pid::from_raw(process.pid() as i32), Resource::Fsize, limit).unwrap();
    };
    let manifest_bytes = || {
        let folder = node.dir().join("store/tables");
        let name = fs::read_to_string(folder.join("CURRENT")).unwrap();
        fs::metadata(folder.join(name.trim())).unwrap().len()
    };
    let mut sent = 0;
    let mut send = || {
        sent += 1;
        let rest = r#""time":0,"from":2,"to":1,"amount":1,"currency":"USD""#;
        node.post("/v1/streams/transfers/events", &format!(r#"{{"id":"t{sent}",{rest}}}"#));
    };
    let checkpoint = || json(&node.post("/v1/checkpoints?wait_ms=300000", ""))["epoch"].as_u64();
    let get = |path| json(&node.request("GET", path, "").unwrap().1);
    let await_stored = |epoch| {
        eventually("the state store holds it", || {
            get("/v1/status")["state_store"]["epoch"].as_u64() >= epoch
        });
    };

    while manifest_bytes() < 30_000 {
        send();
        checkpoint();
    }
    await_stored(checkpoint());
    // RocksDB gets over a failure of the short record that begins an ingestion, but not of the next.
    limit_files(Some(manifest_bytes() + 60));
    send();
    eventually("the write fails", || ledgerline_local::log_tail(node).contains("MANIFEST"));
    limit_files(getrlimit(Resource::Fsize).current);

    eventually("the state store catches up", || {
        let status = get("/v1/status");
        status["phase"] == "serving"
            && status["state_store"]["epoch"] == status["engine"]["complete"]
    });
    send();
    await_stored(checkpoint());
    assert_eq!(get("/v1/tables/wallets/rows/1")["balance"], sent);
    assert!(process.is_alive());
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_starts_on_a_full_disk_waits_for_room() {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use rustix::process::{Pid, Resource, getrlimit, prlimit};

    let tables = TempDir::new().unwrap();
    fs::write(tables.path().join("wallets.csv"), "id,currency,balance\n1,USD,7\n").unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    let node = &ledger.nodes[0];
    ledger.start();
    ledger.kill_nodes();

    let mut command = Command::new("prlimit");
    command.args(["--fsize=0:", BINARY]).args(node.signature()).stderr(Stdio::piped());
    ledger.kafka.reaper().adopt(&mut command);
    let mut process = command.spawn().unwrap();
    let log = BufReader::new(process.stderr.take().unwrap()).lines().map_while(Result::ok);
    let tries = log.filter(|line| line.contains("opening the state store again")).take(2);
    assert_eq!(tries.count(), 2, "it ended instead");

    prlimit(Some(Pid::from_child(&process)), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    let balance = || node.request("GET", "/v1/tables/wallets/rows/1", "").unwrap().1;
    crate::eventually("it serves", || crate::json(&balance())["balance"] == 7);
    process.kill().and_then(|()| process.wait()).unwrap();
}
