//! The move from an outside Kafka, as docs/how-to/start-over.md describes it.

use std::net::TcpStream;
use std::process::Command;

use rustix::process::Signal;

use crate::programs::Running;
use crate::stage::{CONFIG, Site, json, wait_until};
use crate::tools::TRANSFER;

#[test]
fn a_ledger_leaves_its_kafka_with_its_tables_and_the_ids_that_it_has_seen() {
    let (site, shape) = (Site::new(), "--shards 1 --log-servers 1 --tune idempotency_window_s=1");
    let base = site.ports.base();
    let mut up = site.command(&format!(
        "local up --dir old --brokers 1 --from tables {shape} --port-base {base}"
    ));
    assert!(up.envs(std::env::vars_os()).status().unwrap().success());
    let listing = json(&site.read("old/cluster.json"));
    let through_kafka = |words: &str, input: &str| {
        let mut kcat = Command::new("kcat");
        kcat.args(["-q", "-b", listing["kafka"].as_str().unwrap()]).args(words.split(' '));
        Running::process(&mut kcat).with_input(input).finish()
    };
    through_kafka("-P -t transfers", &format!("{TRANSFER}\n"));
    let before = json(&through_kafka("-C -t transfers.results -c 1", "")[0]);

    let signal_all = |role: &str, signal| {
        let processes = listing["processes"].as_array().unwrap();
        for process in processes.iter().filter(|process| process["role"] == role) {
            assert!(ledgerline_local::rig::signal(process["pid"].as_u64().unwrap() as u32, signal));
        }
    };
    signal_all("node", Signal::TERM);
    wait_until("the nodes have stopped", || {
        site.run("status --config old/ledgerline.toml").is_err()
    });
    site.succeeds("snapshot export --config old/ledgerline.toml --final --out export");
    // Only the old store stays up.
    ["broker", "controller", "log"].iter().for_each(|role| signal_all(role, Signal::KILL));
    wait_until("the broker is gone", || {
        TcpStream::connect(listing["kafka"].as_str().unwrap()).is_err()
    });
    site.succeeds(&format!(
        "local up --dir ledger --brokers 0 --from export {shape} --port-base {}",
        base + 16
    ));
    site.succeeds("local down --dir old");

    let events = format!("{TRANSFER}\n{}\n", TRANSFER.replace("t-1", "t-2"));
    assert!(site.kcat("-P -t transfers -p 0", &events).0);
    let results = site.kcat("-C -t transfers.results -c 2", "").1;
    assert_eq!(json(&results[0])["reason"], "duplicate", "{results:?}");
    assert_eq!(json(&results[1])["balance"], before["balance"].as_i64().unwrap() - 1);
    assert!(site.read(CONFIG).lines().all(|line| line != "[kafka]"));
}
