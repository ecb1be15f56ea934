//! "Starting over" in docs/how-to/start-over.md, step by step. These transfers have no ids, so one that
//! runs twice or never shows in the balances.

use std::fs;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_local::TestLedger;
use rdkafka::admin::{AdminClient, AdminOptions, NewPartitions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
const SOURCE: &str = "transfers";

struct Bank {
    ledger: TestLedger,
    admin: AdminClient<DefaultClientContext>,
    client: ClientConfig,
}

impl Bank {
    /// A stopped ledger that has paid 3 to account 1 from partition 0, and is exported to `export`.
    /// Its source holds 2 more such transfers.
    fn after_a_failure() -> Bank {
        let tables = tempfile::tempdir().unwrap();
        fs::write(tables.path().join("accounts.csv"), "id,balance\n0,1000\n").unwrap();
        let ledger = TestLedger::create(env!("CARGO_BIN_EXE_bank"), 2, 1, tables.path());
        let mut client = ClientConfig::new();
        client.set("bootstrap.servers", ledger.kafka.bootstrap());
        let bank = Bank { admin: client.create().unwrap(), client, ledger };
        bank.ledger.start();
        bank.pay(0, 3);
        assert_eq!(bank.settled_balances(&[0]), ["0,997", "1,3"]);
        bank.ledger.kill_nodes();
        bank.pay(0, 2);
        bank.ledger.succeeds(&["snapshot", "export", "--final", "--out", "export"]);
        bank.abandon();
        bank
    }

    fn abandon(&self) {
        self.ledger.abandon();
        self.delete_topic("transfers.results");
        self.delete_topic("bank.order-log");
    }

    /// Sends `count` transfers of 1 to the account whose number is one more than the partition's.
    fn pay(&self, partition: i32, count: usize) {
        let event = format!(r#"{{"from":0,"to":{},"amount":1}}"#, partition + 1);
        self.send(partition, &vec![event; count]);
    }

    fn send(&self, partition: i32, events: &[String]) {
        let producer: FutureProducer = self.client.create().unwrap();
        for event in events {
            let record = FutureRecord::<(), _>::to(SOURCE).partition(partition).payload(event);
            block_on(producer.send_result(record).unwrap()).unwrap().expect("Kafka takes it");
        }
    }

    /// The balances once all that these partitions hold has run. To know when that is, it ends each
    /// with a transfer of nothing to a new account, which it leaves out.
    fn settled_balances(&self, partitions: &[i32]) -> Vec<String> {
        let (started, now) = (Instant::now(), std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let mark = |partition: i32| now + partition as u128;
        for &partition in partitions {
            self.send(partition, &[format!(r#"{{"from":0,"to":{},"amount":0}}"#, mark(partition))]);
        }
        loop {
            let mut rows = self.ledger.export()("accounts");
            if partitions.iter().all(|&it| rows.contains(&format!("{},0", mark(it)))) {
                rows.retain(|row| !row.ends_with(",0"));
                return rows;
            }
            assert!(started.elapsed() < PATIENCE, "{rows:?}");
        }
    }

    fn delete_topic(&self, topic: &str) {
        let _perhaps_absent = block_on(self.admin.delete_topics(&[topic], &AdminOptions::new()));
        let topics = || self.admin.inner().fetch_metadata(None, PATIENCE).unwrap();
        while topics().topics().iter().any(|it| it.name() == topic) {}
    }

    fn init(&self, flags: &str) -> Result<String, String> {
        self.ledger.run(&Vec::from_iter(["init"].into_iter().chain(flags.split(' '))))
    }

    #[track_caller]
    fn refuses(&self, flags: &str, saying: &str) {
        let error = self.init(flags).unwrap_err();
        assert!(error.contains(saying), "{error}");
    }

    fn starts(&self, flags: &str) {
        self.init(flags).unwrap();
        self.ledger.start();
    }
}

#[test]
fn a_ledger_started_over_from_an_export_or_a_store_applies_every_event_once() {
    let bank = Bank::after_a_failure();
    let more = NewPartitions::new(SOURCE, 5);
    block_on(bank.admin.create_partitions([&more], &AdminOptions::new()))
        .unwrap()
        .remove(0)
        .unwrap();
    // The controller answers before the broker has heard of the partition.
    let source = || bank.admin.inner().fetch_metadata(Some(SOURCE), PATIENCE).unwrap();
    while source().topics()[0].partitions().len() < 5 {}
    bank.pay(4, 7);
    bank.refuses("--from export --start export", "--from-store");
    bank.refuses(
        "--from-store old-store",
        "`--start export` applies those that the starting tables lack",
    );
    bank.starts("--from-store old-store --start export");
    assert_eq!(bank.settled_balances(&[0, 4]), ["0,988", "1,5", "5,7"]);

    bank.abandon();
    bank.pay(0, 1);
    bank.refuses("--from-store old-store --start export", "--accept-missing-events");
    bank.refuses("--from-store old-store --accept-missing-events", "already holds records");
    bank.starts("--from-store old-store --accept-missing-events --start export");
    assert_eq!(bank.settled_balances(&[0, 4]), ["0,987", "1,6", "5,7"]);

    bank.abandon();
    bank.refuses("--from export --tables-only --start earliest", "a second time");
    bank.starts("--from export --tables-only --start latest");
    bank.pay(1, 1);
    assert_eq!(bank.settled_balances(&[0, 1, 4]), ["0,996", "1,3", "2,1"]);
}

#[test]
fn an_exports_positions_are_refused_if_their_records_or_their_topic_are_gone() {
    let bank = Bank::after_a_failure();
    bank.refuses("--start export", "no source positions");
    // The export ends at offset 4, after three transfers and a mark.
    let mut before = TopicPartitionList::new();
    before.add_partition_offset(SOURCE, 0, Offset::Offset(5)).unwrap();
    block_on(bank.admin.delete_records(&before, &AdminOptions::new())).unwrap();
    bank.refuses("--from export --tables-only --start export", "offsets 4..5 of");
    bank.starts("--from export --tables-only --start export-skipping-lost");
    assert_eq!(bank.settled_balances(&[0]), ["0,996", "1,4"]);

    bank.abandon();
    bank.delete_topic(SOURCE);
    bank.refuses("--from export --tables-only --start export", "deleted and recreated");
    let source = NewTopic::new(SOURCE, 1, TopicReplication::Fixed(1));
    let source = source.set("flush.messages", "1").set("retention.ms", "-1");
    let created = block_on(bank.admin.create_topics([&source], &AdminOptions::new()));
    created.unwrap().remove(0).expect("the refused `init` has not created it");
    bank.pay(0, 10);
    bank.refuses("--from export --tables-only --start export", "deleted and recreated");
    bank.starts("--from export --tables-only --start export-skipping-lost");
    assert_eq!(bank.settled_balances(&[0]), ["0,987", "1,13"]);
}
