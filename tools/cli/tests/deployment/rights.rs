//! The rights that docs/security.md lists suffice, and a missing one changes nothing.

use ledgerline_config::Config;
use ledgerline_kafka::{BatchWriter, Client, Compression, Partition, TopicPartition};
use ledgerline_local::{KAFKA_USER, Resource};
use tokio::runtime::Runtime;

use super::*;

const OURS: Resource = Topics("ours.");
const OF_SHARED_NODES: [(Resource, &str); 6] = [
    (OURS, "Read"),
    (OURS, "Write"),
    (OURS, "DescribeConfigs"),
    (OURS, "Delete"),
    (Cluster, "DescribeConfigs"),
    (Groups("ours."), "Read"),
];
const OF_COMMANDS: [(Resource, &str); 4] =
    [(Cluster, "Alter"), (Cluster, "AlterConfigs"), (OURS, "Describe"), (OURS, "AlterConfigs")];
const SOURCE: &str = "ours.refunds";
const SLOW: Slowness = Slowness::Network(Duration::from_millis(100));

/// A ledger on three brokers with ACLs, to one of whose sources an administrator keeps writing.
struct Ledger {
    runtime: Runtime,
    admin: Client,
    kafka: TestCluster,
    site: Site,
}

impl Ledger {
    fn create() -> Ledger {
        let site = Site::new();
        let kafka = site.start_secured(3, "");
        site.configure_secured(&kafka, KAFKA_USER, "");
        site.succeeds("init");
        let config = Config::load(&site.path("ledgerline.toml")).unwrap().kafka.unwrap();
        let runtime = Runtime::new().unwrap();
        let admin = runtime.block_on(async { config.client().unwrap() });
        runtime.spawn(keep_writing(admin.clone()));
        site.configure_secured(&kafka, LIMITED_USER, "");
        Ledger { runtime, admin, kafka, site }
    }

    /// Everything that sidelining can change: each setting, and the order of each partition's replicas.
    fn settings(&self) -> String {
        self.runtime.block_on(async {
            let mut all = String::new();
            for name in self.admin.topic_names().await.unwrap() {
                if name.starts_with("ours.") {
                    let partitions = self.admin.topic(&name).await.unwrap().partitions;
                    all +=
                        &format!("{:?}", Vec::from_iter(partitions.iter().map(|it| &it.replicas)));
                    all += &format!("{:?}", self.admin.topic_settings(&name).await.unwrap());
                }
            }
            for broker in 0..3 {
                all += &format!("{:?}", self.admin.broker_settings(broker).await.unwrap());
            }
            all
        })
    }

    /// The one that is written to.
    fn partition(&self) -> Partition {
        self.runtime.block_on(self.admin.topic(SOURCE)).unwrap().partitions.swap_remove(0)
    }

    fn is_in_sync(&self, broker: i32) -> bool {
        self.partition().in_sync.contains(&broker)
    }

    /// Takes each right away in turn.
    fn assert_needs_each_right(&self, command: &str) {
        for (resource, operation) in OF_COMMANDS {
            self.kafka.revoke(resource, operation);
            let before = self.settings();
            let output = self.site.command(command).output().unwrap();
            let error = String::from_utf8_lossy(&output.stderr);
            let on = if resource == Cluster { "the cluster" } else { "topic `ours." };
            assert!(error.contains(&format!("denies `{operation}` on {on}")), "{command}: {error}");
            assert!(
                !output.status.success() && self.settings() == before,
                "{command}: {operation}"
            );
            self.kafka.grant(resource, operation);
        }
    }

    /// What the brokers and the controller have refused so far. Rights on Kafka's own topic are optional.
    fn denials(&self) -> Vec<String> {
        let read =
            |name| fs::read_to_string(self.kafka.dir().join(name).join("output.log")).unwrap();
        let logs = ["broker-0", "broker-1", "broker-2", "controller-0"].map(read).concat();
        let is_denial = |it: &&str| it.contains("is Denied") && !it.contains("__transaction_state");
        logs.lines().filter(is_denial).map(String::from).collect()
    }

    fn succeeds_undenied(&self, command: &str) {
        let denied = self.denials();
        self.site.succeeds(command);
        assert_eq!(self.denials(), denied);
    }

    fn start_node(&self, settings: &str) -> Child {
        self.site.configure_secured(&self.kafka, LIMITED_USER, settings);
        self.site.serve(&mut self.site.command("node --name a"), 7)
    }

    fn status(&self) -> Value {
        let url = format!("http://{}/v1/status", self.site.address(7));
        serde_json::from_str(&reqwest::blocking::get(url).unwrap().text().unwrap()).unwrap()
    }

    fn await_alert(&self, kind: &str, part: &str) {
        println!("waiting for {kind}: {part}");
        let is_it = |it: &Value| it["kind"] == kind && it["message"].to_string().contains(part);
        wait_until(|| self.status()["alerts"].as_array().unwrap().iter().any(is_it));
    }
}

async fn keep_writing(client: Client) {
    let partition = TopicPartition::new(SOURCE, 0);
    while let Ok(connection) = client.connect_to_leader(&partition).await {
        let append = || {
            let mut writer = BatchWriter::default();
            writer.push(None, Some(b"{}"), &[]);
            connection.produce_one(&partition, writer.finish(None, Compression::None))
        };
        while append().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        client.refreshed().await;
    }
}

#[test]
fn sideline_and_restore_need_exactly_their_listed_rights_and_change_nothing_without_one() {
    let ledger = Ledger::create();
    OF_COMMANDS.into_iter().for_each(|(on, operation)| ledger.kafka.grant(on, operation));
    let before = ledger.settings();

    ledger.assert_needs_each_right("kafka sideline 1");
    ledger.succeeds_undenied("kafka sideline 1");
    assert!(!ledger.is_in_sync(1));
    ledger.assert_needs_each_right("kafka restore 1");
    ledger.succeeds_undenied("kafka restore 1");
    wait_until(|| ledger.is_in_sync(1) && ledger.settings() == before);
}

#[test]
fn nodes_name_a_slow_broker_with_shared_rights_and_sideline_it_only_with_the_commands_rights_too() {
    let ledger = Ledger::create();
    let (kafka, site) = (&ledger.kafka, &ledger.site);
    OF_SHARED_NODES.into_iter().for_each(|(on, operation)| kafka.grant(on, operation));
    let before = ledger.settings();
    let log_server =
        |it: u16| site.serve(&mut site.command(&format!("log-server --name log-{it}")), 3 + it);
    let log_servers = [0, 1, 2].map(log_server);

    let shared = ledger.start_node("");
    wait_until(|| {
        let status = ledger.status();
        status["events"].as_u64() > Some(0)
            && !status["kafka"]["brokers"][1]["disk_wait_ms"].is_null()
    });
    kafka.slow_broker(1, SLOW);
    ledger.await_alert("slow_broker", "broker 1");
    kafka.release_broker(1);
    assert_eq!(ledger.denials(), [""; 0]);

    site.configure_secured(kafka, KAFKA_USER, "");
    site.succeeds("kafka sideline 2");
    ledger.await_alert("cannot_sideline", "broker 2 is sidelined, but this node can neither");
    site.succeeds("kafka restore 2");
    end(shared);
    wait_until(|| ledger.settings() == before);

    kafka.slow_broker(1, SLOW);
    OF_COMMANDS.into_iter().for_each(|(on, operation)| kafka.grant(on, operation));
    // A node cannot lack `Describe`, which `Read` implies.
    for (on, operation) in OF_COMMANDS.into_iter().filter(|it| it.1 != "Describe") {
        kafka.revoke(on, operation);
        let dedicated = ledger.start_node("dedicated = true");
        ledger.await_alert("cannot_sideline", "Sidelining needs the rights");
        assert!(ledger.settings() == before, "{operation} on {on:?}");
        end(dedicated);
        kafka.grant(on, operation);
    }

    let denied = ledger.denials();
    assert!(!denied.is_empty());
    let dedicated = ledger.start_node("dedicated = true");
    ledger.await_alert("broker_sidelined", "broker 1 is sidelined because it is slow");
    wait_until(|| !ledger.is_in_sync(1));
    // The node brings it back when another broker of the triple fails.
    kafka.release_broker(1);
    kafka.kill_broker(if ledger.partition().leader == Some(0) { 2 } else { 0 });
    wait_until(|| ledger.is_in_sync(1));
    assert_eq!(ledger.denials(), denied);
    log_servers.into_iter().chain([dedicated]).for_each(end);
}
