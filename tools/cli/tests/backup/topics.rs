//! What Kafka clients find in a restored ledger.

use std::time::Duration;

use ledgerline_kafka::{
    BatchWriter, Client, Compression, ErrorCode, ProducerSequence, TopicPartition,
};
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use crate::site::{PATIENCE, SMALL, Site, assert_holds, eventually, files_in, json};
use crate::traffic::{Traffic, event};

pub const RESULTS: &str = "transfers.results";

pub fn settings(brokers: &str) -> ClientConfig {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", brokers).set("reconnect.backoff.max.ms", "200");
    settings
}

pub fn producer(brokers: &str) -> BaseProducer {
    settings(brokers).set("enable.idempotence", "true").create().unwrap()
}

pub fn produce(producer: &BaseProducer, numbers: std::ops::Range<usize>) {
    for number in numbers {
        let value = event(number);
        producer.send(BaseRecord::<(), _>::to("transfers").partition(0).payload(&value)).unwrap();
        producer.flush(PATIENCE).unwrap();
    }
}

pub fn consumer(brokers: &str) -> BaseConsumer {
    settings(brokers)
        .set("group.id", "readers")
        .set("enable.auto.commit", "false")
        .create()
        .unwrap()
}

pub fn at(topic: &str, offset: Offset) -> TopicPartitionList {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, 0, offset).unwrap();
    list
}

/// The first records of partition 0, with their offsets.
pub fn consume(brokers: &str, topic: &str, count: usize) -> Vec<(i64, String)> {
    let consumer = consumer(brokers);
    consumer.assign(&at(topic, Offset::Beginning)).unwrap();
    let next = || {
        let record = consumer.poll(Duration::from_millis(100))?.ok()?;
        Some((record.offset(), String::from_utf8_lossy(record.payload()?).into_owned()))
    };
    (0..count).map(|_| eventually("a record comes", next)).collect()
}

pub fn last_epoch(results: &[(i64, String)]) -> u64 {
    json(&results.last().unwrap().1)["epoch"].as_u64().unwrap()
}

#[test]
fn records_offsets_and_sequences_of_native_topics_come_along() {
    let site = Site::new();
    site.up(
        "old",
        &format!(
            "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1 --from tables {SMALL}"
        ),
    );
    let brokers = site.config("old").nodes[0].kafka.clone().unwrap();
    let producer = producer(&brokers);
    produce(&producer, 0..10);
    let follower = site.follow("old", "backup");
    consumer(&brokers).commit(&at(RESULTS, Offset::Offset(7)), CommitMode::Sync).unwrap();
    produce(&producer, 10..20);
    let [events, results] = ["transfers", RESULTS].map(|topic| consume(&brokers, topic, 20));
    site.await_epoch("backup", last_epoch(&results));
    drop(follower);
    site.destroy("old");

    let words =
        format!("serve --dir new --listen 127.0.0.1:0 --kafka-listen {brokers} --memory-mib 512");
    let _restored =
        site.start("new", &format!("{words} --from-backup backup --accept-missing-events"));
    // A ledger that did not know this producer would take only a batch with the sequence 0.
    produce(&producer, 20..25);
    let files = files_in(&site.path("new/checkpoints/data"));
    let oldest = files.iter().find(|it| it.extension().unwrap() == "topics").unwrap();
    assert!(files.contains(&oldest.with_extension("topics.copy")), "{files:?}");
    let [all_events, all_results] =
        ["transfers", RESULTS].map(|topic| consume(&brokers, topic, 25));
    assert_eq!((&all_events[..20], &all_results[..20]), (&events[..], &results[..]));
    let shift = all_events[20].0 - 20;
    assert!(shift >= 1 << 32, "the offsets leapt by only {shift}");
    let offset = |number| number as i64 + if number < 20 { 0 } else { shift };
    assert_eq!(all_events, Vec::from_iter((0..25).map(|number| (offset(number), event(number)))));
    for (number, (own, result)) in all_results.iter().enumerate() {
        assert_eq!((*own, json(result)["offset"].as_i64()), (offset(number), Some(offset(number))));
    }
    let committed = consumer(&brokers).committed_offsets(at(RESULTS, Offset::Invalid), PATIENCE);
    assert_eq!(committed.unwrap().elements()[0].offset(), Offset::Offset(7));
}

#[test]
fn a_successor_knows_the_old_producers_and_any_other_ledger_refuses_them() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    let brokers = |ledger| [site.config(ledger).nodes[0].kafka.clone().unwrap()];
    let new_id = |ledger| {
        let ask = async || Client::new(brokers(ledger)).new_producer_id().await.ok();
        eventually("a producer gets an id", || runtime.block_on(ask()))
    };
    let send_first = |ledger, producer_id| {
        let send = async || {
            let (partition, mut writer) =
                (TopicPartition::new("transfers", 0), BatchWriter::default());
            writer.push(None, Some(event(0).as_bytes()), &[]);
            let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence: 0 };
            let client = Client::new(brokers(ledger));
            let connection = client.connect_to_leader(&partition).await?;
            connection
                .produce_one(&partition, writer.finish(Some(sequence), Compression::None))
                .await
        };
        eventually("the batch has a verdict", || match runtime.block_on(send()) {
            Err(error) if error.code() != Some(ErrorCode::ProducerFenced) => None,
            verdict => Some(verdict.ok()),
        })
    };
    let old = site.serve("old", "--from tables");
    let earlier = new_id("old");
    assert_eq!(send_first("old", earlier), Some(0));
    drop(old);
    site.succeeds("snapshot export --config old/ledgerline.toml --final --out export");

    let _successor = site.serve("successor", "--from export");
    let own = new_id("successor");
    let offsets = [earlier, own, own].map(|id| send_first("successor", id));
    assert_eq!(offsets, [Some(0), Some(1), Some(1)]);

    for (ledger, flags) in
        [("loaded", "--from export --tables-only"), ("unrelated", "--from tables")]
    {
        let _new = site.serve(ledger, flags);
        let own = new_id(ledger);
        assert_eq!([earlier, own, own].map(|id| send_first(ledger, id)), [None, Some(0), Some(0)]);
    }
}

#[test]
fn a_ledger_on_an_outside_kafka_goes_on_with_new_topics_from_a_backup_in_a_bucket() {
    let site = Site::new();
    let shape = format!("--brokers 1 --replicas 1 --log-servers 1 {SMALL}");
    site.up("old", &format!("{shape} --shards 2 --from tables"));
    let brokers = |ledger| site.config(ledger).kafka.unwrap().brokers.join(",");
    let mut bucket = site.config("old").checkpoints;
    bucket.url = format!("s3://{}/backup", ledgerline_local::BUCKET);
    let section = format!("[checkpoints]\n{}", toml::to_string(&bucket).unwrap());
    std::fs::write(site.path("backup.toml"), section).unwrap();
    let follower = site.start_follower("old", &format!("--to {}", bucket.url));
    produce(&producer(&brokers("old")), 0..10);
    let results = consume(&brokers("old"), RESULTS, 10);
    site.await_epoch("backup.toml", last_epoch(&results));
    drop(follower);
    assert_holds(&site.succeeds("backup verify --from backup.toml"), "The backup is whole");

    site.up(
        "new",
        &format!("{shape} --shards 1 --no-s3 --from-backup backup.toml --accept-missing-events"),
    );
    produce(&producer(&brokers("new")), 9..11);
    let again = consume(&brokers("new"), RESULTS, 12);
    assert_eq!(again[..10], results);
    assert_eq!(json(&again[10].1)["reason"], "duplicate");
    assert_eq!(json(&again[11].1)["id"], "t-10");
}

#[test]
fn a_planned_move_to_another_kafka_repeats_no_record_of_an_output() {
    let site = Site::new();
    let shape = format!(
        "--brokers 1 --no-s3 --shards 1 --replicas 1 --log-servers 1 --change-feed entries {SMALL}"
    );
    site.up("old", &format!("{shape} --from tables"));
    let brokers = |ledger| site.config(ledger).kafka.unwrap().brokers.join(",");
    let _follower = site.follow("old", "backup");
    produce(&producer(&brokers("old")), 0..3);
    consume(&brokers("old"), RESULTS, 3);
    site.succeeds("snapshot export --config old/ledgerline.toml --final");
    eventually("the follower knows", || {
        site.path("backup/all-published.json").exists().then_some(())
    });
    eventually("the backup is fenced", || site.run("backup fence --from backup").ok());
    site.destroy("old");

    site.up("new", &format!("{shape} --from-backup backup"));
    produce(&producer(&brokers("new")), 3..20);
    let get =
        |path: &str| json(&Traffic::new().get(&format!("{}/v1/outputs{path}", site.url("new"))));
    let outputs = get("")["outputs"].as_array().unwrap().clone();
    let feed = outputs.iter().find(|output| output["name"] == "entries.changes").unwrap();
    let ids = eventually("the new changes are published", || {
        let pages = (0..feed["partitions"].as_u64()?)
            .map(|index| get(&format!("/entries.changes/partitions/{index}/records")));
        let records =
            pages.flat_map(|page| page["records"].as_array().cloned().unwrap_or_default());
        let ids = Vec::from_iter(records.map(|record| record["key"]["id"].clone()));
        (3..20).all(|number| ids.contains(&format!("t-{number}").into())).then_some(ids)
    });
    assert_eq!(ids.len(), 17, "{ids:?}");
}
