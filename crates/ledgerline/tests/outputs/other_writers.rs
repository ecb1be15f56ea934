//! What HTTP readers see of an outside Kafka's topic that another program writes to.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use serde_json::{Value, json};

use crate::histories::{PARTITION, notices};
use crate::site::Site;
use crate::{PATIENCE, eventually, pay, read};

fn producer(site: &Site) -> ClientConfig {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", site.json("ledger/cluster.json")["kafka"].as_str().unwrap());
    settings
}

fn write_with(producer: &BaseProducer, count: usize, bytes: usize) {
    let value = vec![b'x'; bytes];
    for _ in 0..count {
        let record = BaseRecord::<(), _>::to("notices").partition(PARTITION as i32);
        producer.send(record.payload(&value)).unwrap();
    }
    producer.flush(PATIENCE).unwrap();
}

fn write_foreign(site: &Site, count: usize, bytes: usize) {
    write_with(&producer(site).create().unwrap(), count, bytes);
}

fn publish(site: &Site, ids: Range<u64>) {
    ids.clone().for_each(|id| pay(site, id, json!({})));
    read(site, "notices", PARTITION, |all| all.len() as u64 == ids.end);
}

/// The ids on a page, and the query for the next.
fn page(site: &Site, query: &str) -> (Vec<u64>, String) {
    let (status, page) = notices(site, query);
    assert_eq!(status, 200, "{page}");
    let id = |record: &Value| record["value"].as_u64().unwrap();
    let history = page["history"].as_str().unwrap();
    let next = format!("offset={}&history={history}", page["next_offset"]);
    (page["records"].as_array().unwrap().iter().map(id).collect(), next)
}

fn segment(folder: &Path) -> Option<PathBuf> {
    let own = folder.join(format!("notices-{PARTITION}/{:020}.log", 0));
    let below = || fs::read_dir(folder).ok()?.find_map(|entry| segment(&entry.ok()?.path()));
    own.exists().then_some(own).or_else(below)
}

pub fn notice_moved_records(site: &Site) {
    site.start("--shards 1 --replicas 1 --log-servers 1");
    let segment = eventually("the broker has the topic", || segment(&site.path("ledger")));
    write_foreign(site, 3, 10);
    let (_, before_any) = page(site, "");
    publish(site, 0..5);
    let (_, kept) = page(site, "");
    write_foreign(site, 20, 10);
    publish(site, 5..10);
    let (ids, within_batch) = page(site, &format!("{kept}&limit=2"));
    assert_eq!(ids, [5, 6]);
    let (ids, at_end) = page(site, &within_batch);
    assert_eq!(ids, [7, 8, 9]);
    let (ids, at_end) = page(site, &at_end);
    assert!(ids.is_empty());

    // The power is cut before anything has reached the disk.
    site.kill("broker");
    File::create(segment).unwrap();
    site.start("");
    (10..50).for_each(|id| pay(site, id, json!({})));
    eventually("all are published again", || (page(site, "").0.len() == 50).then_some(()));
    assert_eq!([&kept, &within_batch, &at_end].map(|place| notices(site, place).0), [409; 3]);
    assert_eq!(page(site, &before_any).0, Vec::from_iter(0..50));
}

pub fn pass_over_foreign_records(site: &Site) {
    site.start("--shards 1 --replicas 1 --log-servers 1");
    publish(site, 0..1);
    let (_, place) = page(site, "");
    write_foreign(site, 30, 100_000);
    publish(site, 1..2);
    eventually("a read that does not wait gets past them", || {
        (page(site, &place).0 == [1]).then_some(())
    });
    let (ids, place) = page(site, &format!("{place}&wait_ms=10000"));
    assert_eq!(ids, [1]);

    // Left in front of this record, a reader would get 410 once retention deletes it.
    write_foreign(site, 1, 10);
    let (without_history, _) = place.split_once('&').unwrap();
    let (_, next) = page(site, without_history);
    assert_eq!(next.split_once('&').unwrap().0, "offset=33", "from {without_history}");

    let stranger: BaseProducer = producer(site).set("transactional.id", "other").create().unwrap();
    stranger.init_transactions(PATIENCE).unwrap();
    stranger.begin_transaction().unwrap();
    write_with(&stranger, 1, 10);
    pay(site, 2, json!({}));
    let url = site.url(&format!("/v1/outputs/notices/partitions/{PARTITION}/records?{place}"));
    assert_eq!(site.http.get(url.unwrap()).send().unwrap().status(), 503);
    stranger.abort_transaction(PATIENCE).unwrap();
    eventually("the next record is read", || (page(site, &place).0 == [2]).then_some(()));

    // One read passes over 64 MiB.
    let (_, place) = page(site, &place);
    write_foreign(site, 800, 100_000);
    pay(site, 3, json!({}));
    let read = |query: &str| {
        let url = site.url(&format!("/v1/outputs/notices/partitions/{PARTITION}/records?{query}"));
        let response = site.http.get(url.unwrap()).timeout(PATIENCE).send().unwrap();
        assert!([200, 503].contains(&response.status().as_u16()));
        response.error_for_status().ok().map(|page| page.text().unwrap())
    };
    let found = eventually("a retry gets past them", || read(&format!("{place}&wait_ms=10000")));
    assert!(found.contains(r#""value":3,"#), "a record follows, and the page is {found}");
}

/// As retention would.
fn delete_before(site: &Site, offset: i64) {
    let admin: AdminClient<DefaultClientContext> = producer(site).create().unwrap();
    let mut offsets = TopicPartitionList::new();
    offsets.add_partition_offset("notices", PARTITION as i32, Offset::Offset(offset)).unwrap();
    let deleted = futures::executor::block_on(admin.delete_records(&offsets, &AdminOptions::new()));
    deleted.unwrap().elements()[0].error().unwrap();
}

pub fn miss_only_records_of_the_ledger(site: &Site) {
    site.start("--shards 1 --replicas 1 --log-servers 1");
    write_foreign(site, 1, 10);
    let (_, before_any) = page(site, "");
    publish(site, 0..1);
    let (_, after_first) = page(site, "");
    write_foreign(site, 1, 10);
    publish(site, 1..2);

    delete_before(site, 1);
    assert_eq!([&before_any, "offset=0"].map(|place| page(site, place).0), [[0, 1]; 2]);
    delete_before(site, 3);
    assert_eq!(page(site, &after_first).0, [1]);
    assert_eq!([&before_any, "offset=0"].map(|place| notices(site, place).0), [410; 2]);
    delete_before(site, 4);
    assert_eq!(notices(site, &after_first).0, 410);

    // This reader has never had a record, and none follows.
    write_foreign(site, 1, 10);
    let (_, newcomer) = page(site, "");
    delete_before(site, 5);
    assert!(page(site, &newcomer).0.is_empty());
}
