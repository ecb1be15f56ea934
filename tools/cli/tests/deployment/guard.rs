//! The script of deploy/kafka, which starts a user's own broker.

use super::*;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[test]
fn an_empty_broker_starts_in_a_new_cluster_and_in_a_whole_one_but_not_while_kafka_is_down() {
    let (kafka, site) = (TestCluster::kafka(1), Site::new());
    let brokers = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    site.configure(&format!("[checkpoints]\nurl = 'store'\n{brokers}"));
    let starts = |id: u32| {
        let properties = format!("node.id = {id}\nlog.dirs={}\n", site.path("data").display());
        fs::write(site.path("server.properties"), properties).unwrap();
        let mut script = Command::new(format!("{DEPLOY}/kafka/start-broker.sh"));
        script.args([site.path("ledgerline.toml"), site.path("server.properties")]);
        script.args(["echo", "started"]);
        let output = script.env("LEDGERLINE", env!("CARGO_BIN_EXE_ledgerline")).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("started")
    };

    kafka.kill_broker(0);
    assert!(starts(0), "the first broker of a new cluster");
    kafka.restart();
    site.succeeds("init");
    assert!(starts(1), "a broker that is added");
    fs::rename(site.path("store"), site.path("elsewhere")).unwrap();
    assert!(!site.succeeds("kafka lost-disk 1").contains("no ledger"));
    fs::remove_dir_all(site.path("store")).ok();
    fs::rename(site.path("elsewhere"), site.path("store")).unwrap();

    kafka.kill_broker(0);
    assert!(!starts(0), "an empty broker whose partitions may wait for it");
    fs::create_dir_all(site.path("data/transfers-0")).unwrap();
    assert!(starts(0), "a broker that has its disk");
}
