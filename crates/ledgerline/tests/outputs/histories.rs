//! What readers and the sink see after accepted changes, a replaced topic and a restore.

use std::fs;

use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use serde_json::{Value, json};

use crate::site::{CONFIG, Site, signal};
use crate::{await_equal_copy, copied_epoch, eventually, export, pay, read};

pub const FEED: &str = "--change-feed accounts";
/// The partition of the notices to account 1.
pub const PARTITION: usize = 0;

pub fn notices(site: &Site, query: &str) -> (u16, Value) {
    site.get(&format!("/v1/outputs/notices/partitions/{PARTITION}/records?{query}"))
}

/// The query with which a reader goes on after `count` notices.
fn place_after(site: &Site, count: usize) -> String {
    read(site, "notices", PARTITION, |all| all.len() >= count);
    format!("offset={count}&history={}", notices(site, "").1["history"].as_str().unwrap())
}

/// A reader that sends no `history` must get all of the notices 100 to 109.
fn check_that_none_is_skipped_from(site: &Site, lost_offset: usize) {
    read(site, "notices", PARTITION, |all| all.last().is_some_and(|last| last["value"] == 109));
    let mut ids = Vec::new();
    let mut offset = json!(lost_offset);
    // A page may end where a checkpoint's saved records do. Only an empty one is the end.
    loop {
        let page = notices(site, &format!("offset={offset}")).1;
        let records = page["records"].as_array().unwrap();
        if records.is_empty() {
            break;
        }
        ids.extend(records.iter().map(|notice| notice["value"].clone()));
        offset = page["next_offset"].clone();
    }
    assert_eq!(ids, Vec::from_iter(100..110));
}

pub fn outlast_changes_of_history(site: &Site) {
    let shape = "--shards 2 --replicas 1 --log-servers 1 --tune checkpoint_interval_ms=60000";
    site.start(&format!("{FEED} {shape}"));
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    pay(site, 0, json!({}));
    await_equal_copy(site);
    let shared = place_after(site, 1);

    fs::write(site.path("permit"), "").unwrap();
    (1..6).for_each(|id| pay(site, id, json!({ "needs_file": site.path("permit") })));
    let abandoned = place_after(site, 6);
    let balance = || site.sql("SELECT balance FROM bank.accounts WHERE id = 1").ok();
    eventually("the sink has those", || balance().filter(|balance| balance == "106"));
    site.kill_nodes();
    fs::remove_file(site.path("permit")).unwrap();
    let accept = format!("results accept-changes {CONFIG}");
    eventually("no node listens, and the changes are accepted", || site.run(&accept).ok());
    site.start("");
    (100..110).for_each(|id| pay(site, id, json!({})));

    let has_last = |all: &[Value]| all.last().is_some_and(|last| last["value"] == 109);
    let ids = read(site, "notices", PARTITION, has_last).into_iter();
    let ids = Vec::from_iter(ids.map(|notice| notice["value"].as_u64().unwrap()));
    // On a very slow machine, a checkpoint may have saved some of the first run.
    let saved = site.get("/v1/tables/accounts/rows/1").1["balance"].as_u64().unwrap() - 110;
    let has_kafka = site.brokers == Some(1);
    let kept = if has_kafka { 6 } else { saved };
    assert_eq!(ids, Vec::from_iter((0..kept).chain(100..110)));
    assert_eq!(notices(site, &shared).0, 200);
    check_that_none_is_skipped_from(site, 6);
    let (status, answer) = notices(site, &abandoned);
    assert_eq!(status, if kept == 6 { 200 } else { 409 }, "{answer}");
    assert!(kept == 6 || answer["message"].to_string().contains(&format!("from offset {kept} on")));
    await_equal_copy(site);
    let is_interrupted =
        |marker: &Value| marker["value"]["data_collections"][0]["interruptions"] == 1;
    read(site, "bank.epochs", 0, |all| all.last().is_some_and(is_interrupted));

    if has_kafka {
        outlast_replaced_topics(site);
    } else {
        check_that_a_stuck_node_gives_no_empty_page(site);
    }
    site.control_postgres("stop");
}

/// Has a replay make five notices and ten changes fewer than Kafka holds, and takes a checkpoint before
/// any other event.
fn checkpoint_a_shorter_replay(site: &Site) {
    let shape = "--shards 2 --replicas 1 --log-servers 1 --tune checkpoint_interval_ms=3600000";
    site.start(&format!("{FEED} {shape}"));
    pay(site, 0, json!({}));
    export(site);
    fs::write(site.path("permit"), "").unwrap();
    (1..6).for_each(|id| pay(site, id, json!({ "needs_file": site.path("permit") })));
    place_after(site, 6);
    let changes = |marker: &Value| marker["value"]["event_count"].as_u64().unwrap();
    let markers = read(site, "bank.epochs", 0, |all| all.iter().map(changes).sum::<u64>() == 12);
    let counts = &markers.last().unwrap()["value"]["data_collections"][0]["counts"];
    for (partition, count) in counts.as_array().unwrap().iter().enumerate() {
        read(site, "accounts.changes", partition, |all| all.len() == *count);
    }
    site.kill_nodes();
    fs::remove_file(site.path("permit")).unwrap();
    let accept = format!("results accept-changes {CONFIG}");
    eventually("no node listens, and the changes are accepted", || site.run(&accept).ok());
    site.start("");
    export(site);
}

pub fn follow_from_the_end_of_a_shorter_replay(site: &Site) {
    checkpoint_a_shorter_replay(site);
    site.start_postgres();
    let loading = site.spawn(&site.sink());
    eventually("the sink has loaded a snapshot", || copied_epoch(site));
    drop(loading);
    // A change beyond the marker that the sink takes next would make it notice wrong counts.
    (100..110).for_each(|id| pay(site, id, json!({})));
    let last = export(site);
    read(site, "bank.epochs", 0, |all| all.iter().any(|marker| marker["value"]["epoch"] == last));
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    site.control_postgres("stop");
}

pub fn restart_at_the_end_of_a_shorter_replay(site: &Site) {
    checkpoint_a_shorter_replay(site);
    site.kill_nodes();
    site.start("");
    (100..110).for_each(|id| pay(site, id, json!({})));
    check_that_none_is_skipped_from(site, 6);
}

fn outlast_replaced_topics(site: &Site) {
    let (place, listing) = (place_after(site, 2), site.json("ledger/cluster.json"));
    let mut settings = rdkafka::ClientConfig::new();
    settings.set("bootstrap.servers", listing["kafka"].as_str().unwrap());
    let admin: AdminClient<DefaultClientContext> = settings.create().unwrap();
    for topic in ["notices", "accounts.changes"] {
        futures::executor::block_on(admin.delete_topics(&[topic], &AdminOptions::new())).unwrap();
        let replace = format!("topics replace {CONFIG} --topic {topic}");
        eventually("the topic is replaced", || site.run(&replace).ok());
    }
    (200..220).for_each(|id| pay(site, id, json!({})));
    assert_eq!(notices(site, &place).0, 409);
    assert_eq!(notices(site, "offset=1000").0, 409);
    read(site, "notices", PARTITION, |all| all.last().is_some_and(|last| last["value"] == 219));
    assert_eq!(notices(site, "offset=2").0, 409, "the new topic has other records there");
    await_equal_copy(site);
}

fn check_that_a_stuck_node_gives_no_empty_page(site: &Site) {
    let end = notices(site, "").1["next_offset"].as_u64().unwrap();
    signal("STOP", &site.pids("log"));
    let status = |offset: u64| {
        let path = format!("/v1/outputs/notices/partitions/{PARTITION}/records?offset={offset}");
        site.http.get(site.url(&path).unwrap()).timeout(crate::PATIENCE).send().unwrap().status()
    };
    let statuses = [status(end), status(end - 1)];
    signal("CONT", &site.pids("log"));
    assert_eq!(statuses, [503, 200]);
}

pub fn outlast_a_restore(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    let follower = site.spawn(&format!("backup follow {CONFIG} --to backup --no-lease"));
    // A backup has no epoch from before its follower began.
    eventually("the backup has begun", || {
        site.run("backup list --from backup").ok().filter(|listed| listed.contains("It has epochs"))
    });
    pay(site, 0, json!({}));
    let (shared, epoch) = (place_after(site, 1), await_equal_copy(site));
    let restore = format!("--from-backup backup --epoch {epoch}");
    eventually("the backup has it", || {
        site.run(&format!("snapshot export {restore} --out kept")).ok()
    });
    drop(follower);
    (1..6).for_each(|id| pay(site, id, json!({ "from": 2 })));
    let lost = place_after(site, 6);
    await_equal_copy(site);

    site.kill_nodes();
    fs::rename(site.path("ledger"), site.path("lost")).unwrap();
    site.run("backup fence --from backup --accept-data-loss --old-ledger-stopped").unwrap();
    site.start(&format!("{FEED} --from-backup backup"));
    assert_eq!(notices(site, "offset=6").0, 409);
    (100..110).for_each(|id| pay(site, id, json!({})));
    assert_eq!([&shared, &lost].map(|place| notices(site, place).0), [200, 409]);
    check_that_none_is_skipped_from(site, 6);
    await_equal_copy(site);
    site.control_postgres("stop");
}
