//! The rights that docs/reference/outside-kafka.md lists suffice, and a missing one changes nothing.

use ledgerline_config::Config;
use ledgerline_kafka::{BatchWriter, Client, Compression, TopicPartition};
use ledgerline_local::{KAFKA_USER, Resource};
use tokio::runtime::Runtime;

use super::*;

const OURS: Resource = Topics("ours.");
const OF_NODES: [(Resource, &str); 6] = [
    (OURS, "Read"),
    (OURS, "Write"),
    (OURS, "DescribeConfigs"),
    (OURS, "Delete"),
    (Cluster, "DescribeConfigs"),
    (Groups("ours."), "Read"),
];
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

    /// Each setting, and the order of each partition's replicas.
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
fn lost_disk_names_each_right_that_it_lacks_and_needs_no_others() {
    let ledger = Ledger::create();
    let refusal = || {
        let output = ledger.site.command("kafka lost-disk 7").output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).into_owned()
    };
    assert!(refusal().contains("denies `Alter` on the cluster"));
    ledger.kafka.grant(Cluster, "Alter");
    assert!(refusal().contains("topic `ours."));
    assert!(!ledger.denials().is_empty(), "the brokers' logs must show what they deny");
    ledger.kafka.grant(OURS, "Read");
    ledger.succeeds_undenied("kafka lost-disk 7");
}

#[test]
fn nodes_name_a_slow_broker_with_their_listed_rights_and_change_nothing() {
    let ledger = Ledger::create();
    let (kafka, site) = (&ledger.kafka, &ledger.site);
    OF_NODES.into_iter().for_each(|(on, operation)| kafka.grant(on, operation));
    let before = ledger.settings();
    let log_server =
        |it: u16| site.serve(&mut site.command(&format!("log-server --name log-{it}")), 3 + it);
    let log_servers = [0, 1, 2].map(log_server);

    let node = site.serve(&mut site.command("node --name a"), 7);
    wait_until(|| {
        let status = ledger.status();
        status["events"].as_u64() > Some(0)
            && !status["kafka"]["brokers"][1]["disk_wait_ms"].is_null()
    });
    kafka.slow_broker(1, SLOW);
    ledger.await_alert("slow_broker", "broker 1");
    kafka.release_broker(1);
    assert_eq!(ledger.denials(), [""; 0]);
    assert_eq!(ledger.settings(), before);
    log_servers.into_iter().chain([node]).for_each(end);
}

#[test]
fn a_node_that_starts_reads_its_other_sources_though_kafka_denies_it_some_topics() {
    let ledger = Ledger::create();
    let (kafka, site) = (&ledger.kafka, &ledger.site);
    for (on, operation) in OF_NODES {
        kafka.grant(if matches!(on, Topics(_)) { Topics(SOURCE) } else { on }, operation);
    }
    let log_servers = [0, 1, 2].map(|number| {
        site.serve(&mut site.command(&format!("log-server --name log-{number}")), 3 + number)
    });
    let node = site.serve(&mut site.command("node --name a"), 7);
    wait_until(|| ledger.status()["events"].as_u64() > Some(0));
    ledger.await_alert("unsafe_topic", "ours.transfers");
    log_servers.into_iter().chain([node]).for_each(end);
}
