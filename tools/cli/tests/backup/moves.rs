//! Moves and fresh starts leave no record behind, unless a flag says so.

use rdkafka::consumer::{CommitMode, Consumer};
use rdkafka::producer::Producer;
use rdkafka::{Offset, TopicPartitionList};

use crate::inheritance::write_file;
use crate::regions::Region;
use crate::site::{FENCE, PATIENCE, Site, eventually, json};
use crate::topics::{RESULTS, at, consume, consumer, last_epoch, produce, producer};
use crate::traffic::Traffic;

const END: &str = "snapshot export --config old/ledgerline.toml --final --out export";
const FLAG: &str = "--accept-missing-results";
const ON_KAFKA: &str = "--brokers 1 --no-s3 --shards 1 --replicas 1 --log-servers 1 \
    --tune memory_mib=1024 --tune checkpoint_interval_ms=600000";

fn native_brokers(site: &Site, ledger: &str) -> String {
    site.config(ledger).nodes[0].kafka.clone().unwrap()
}

fn commit(brokers: &str, offsets: &TopicPartitionList) {
    eventually("it is committed", || consumer(brokers).commit(offsets, CommitMode::Sync).ok());
}

#[test]
fn starting_over_keeps_unread_records_with_their_offsets_and_the_commits_of_groups() {
    let site = Site::new();
    let (old, brokers) = (site.serve("old", "--from tables"), native_brokers(&site, "old"));
    produce(&producer(&brokers), 0..3);
    let unread = ["transfers", RESULTS].map(|topic| consume(&brokers, topic, 3));
    commit(&brokers, &at(RESULTS, Offset::Offset(1)));
    drop(old);
    site.succeeds(END);

    let (_new, brokers) = (site.serve("new", "--from export"), native_brokers(&site, "new"));
    produce(&producer(&brokers), 3..4);
    for (topic, unread) in ["transfers", RESULTS].into_iter().zip(unread) {
        let records = consume(&brokers, topic, 4);
        assert_eq!((&records[..3], records[3].0), (&unread[..], 3));
    }
    let committed = consumer(&brokers).committed_offsets(at(RESULTS, Offset::Invalid), PATIENCE);
    assert_eq!(committed.unwrap().elements()[0].offset(), Offset::Offset(1));
}

#[test]
fn a_failover_from_native_topics_to_kafka_needs_the_flag_and_can_be_backed_up_at_once() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[tuning]\nidempotency_window_s = 1\ncheckpoint_interval_ms = 600000");
    let (old, url) = (site.serve("old", "--from tables"), site.url("old"));
    let store = ledgerline_checkpoints::CheckpointStore::open(&site.config("old").checkpoints);
    let store = store.unwrap();
    traffic.send(&url, 1);
    let first = traffic.checkpoint(&url);
    // More checkpoints would have the first one's part merged.
    eventually("its key is forgotten", || {
        for _ in 0..40 {
            std::thread::sleep(std::time::Duration::from_millis(100));
            traffic.send(&url, 1);
        }
        traffic.checkpoint(&url);
        let newest = ledgerline_checkpoints::block_on(store.newest_manifest()).unwrap();
        newest.checkpoint.lanes[0]
            .keys
            .oldest_epoch()
            .is_none_or(|oldest| oldest.0 > first)
            .then_some(())
    });
    let (follower, brokers) = (site.follow("old", "backup"), native_brokers(&site, "old"));
    produce(&producer(&brokers), 1000..1001);
    site.await_epoch("backup", last_epoch(&consume(&brokers, RESULTS, 1)));
    drop((old, follower));
    site.succeeds(FENCE);

    let (flags, port) = (format!("{ON_KAFKA} --from-backup backup"), site.next_ports());
    site.refuses(&format!("local up --dir new --port-base {port} {flags}"), FLAG);
    site.up("new", &format!("{flags} {FLAG}"));
    let _follower = site.start_follower("new", "--to second");
    eventually("the new backup has a moment", || {
        assert!(!site.read("follower.log").contains("is missing"));
        site.spans("second").pop()
    });
}

#[test]
fn a_move_from_kafka_needs_the_flag_unless_all_was_published_and_its_offsets_go_on() {
    let site = Site::new();
    site.up("old", &format!("{ON_KAFKA} --from tables"));
    let brokers = site.config("old").kafka.unwrap().brokers.join(",");
    let (_follower, early) = (site.follow("old", "backup"), site.follow("old", "early"));
    // A transaction's marker takes an offset, and gets no result.
    let mut settings = crate::topics::settings(&brokers);
    let writer: rdkafka::producer::BaseProducer =
        settings.set("transactional.id", "writer").create().unwrap();
    writer.init_transactions(PATIENCE).unwrap();
    for number in 0..2 {
        writer.begin_transaction().unwrap();
        produce(&writer, number..number + 1);
        writer.commit_transaction(PATIENCE).unwrap();
    }
    assert_eq!(json(&consume(&brokers, RESULTS, 2)[1].1)["offset"], 2);

    site.succeeds(&format!("{END} {FLAG}"));
    eventually("the backup is fenced", || {
        site.run("backup fence --from early --no-other-takeover").ok()
    });
    drop(early);
    site.refuses_to_serve("hasty", "--from-backup early", FLAG);
    site.serve("hasty", &format!("--from-backup early {FLAG}")).stop();
    // It has answered nobody, so it may give way to another heir.
    site.delete_both("early", "heir.json");

    site.succeeds(END);
    eventually("the follower knows", || {
        site.path("backup/all-published.json").exists().then_some(())
    });
    eventually("the backup is fenced", || site.run("backup fence --from backup").ok());
    let (_new, brokers) = (site.serve("new", "--from-backup backup"), native_brokers(&site, "new"));
    produce(&producer(&brokers), 2..3);
    assert!(consume(&brokers, RESULTS, 1)[0].0 > 2);
}

#[test]
fn a_ledger_that_takes_over_its_originals_sources_trims_them() {
    let site = Site::new();
    site.up("old", &format!("{ON_KAFKA} --from tables"));
    let _follower = site.follow("old", "backup");
    site.succeeds(END);
    eventually("the backup is fenced", || site.run("backup fence --from backup").ok());
    let kafka_of = |file: &str| {
        let config = ledgerline_config::Config::load(&site.path(file)).unwrap();
        let store = ledgerline_checkpoints::CheckpointStore::open(&config.checkpoints).unwrap();
        ledgerline_checkpoints::block_on(store.current_identity()).unwrap().kafka.unwrap()
    };
    let (old, section) = (kafka_of("old/ledgerline.toml"), site.config("old").kafka.unwrap());
    let written = old.topic_ids.keys().filter(|topic| !old.created_sources.contains(*topic));
    let written = Vec::from_iter(written.map(String::as_str));
    let admin: rdkafka::admin::AdminClient<_> =
        crate::topics::settings(&section.brokers.join(",")).create().unwrap();
    let options = rdkafka::admin::AdminOptions::new().operation_timeout(Some(PATIENCE));
    futures::executor::block_on(admin.delete_topics(&written, &options)).unwrap();

    let _new = Region::new(&site, "new", site.next_ports());
    let file = site.read("new.toml").replace("kafka = ", "# ");
    let file = format!("{file}[kafka]\n{}", toml::to_string(&section).unwrap());
    std::fs::write(site.path("new.toml"), file).unwrap();
    let init = "init --config new.toml --from-backup backup --start export";
    eventually("the old topics are gone", || {
        site.run(init).inspect_err(|said| eprintln!("{said}")).ok()
    });
    assert!(old.created_sources.contains("transfers"));
    assert_eq!(kafka_of("new.toml").created_sources, old.created_sources);
}

const REPEATS: &str = "Consumers may get these again";

fn kafka_brokers(site: &Site, ledger: &str) -> String {
    site.config(ledger).kafka.unwrap().brokers.join(",")
}

/// Starts a successor on a Kafka of its own, and returns what `init` said and the id of its first result.
fn first_result_of_successor(site: &Site, name: &str, flags: &str) -> (String, String) {
    let said = site.up(name, &format!("{ON_KAFKA} {flags}"));
    let brokers = kafka_brokers(site, name);
    produce(&producer(&brokers), 3..4);
    let first = json(&consume(&brokers, RESULTS, 1)[0].1);
    site.destroy(name);
    (said, first["id"].as_str().unwrap().into())
}

#[test]
fn a_successor_skips_the_results_that_kafka_was_seen_to_hold_and_names_any_that_it_repeats() {
    let site = Site::new();
    site.up("old", &format!("{ON_KAFKA} --from tables"));
    produce(&producer(&kafka_brokers(&site, "old")), 0..3);
    consume(&kafka_brokers(&site, "old"), RESULTS, 3);
    Traffic::new().checkpoint(&site.url("old"));

    let unseen = "--from-store old/checkpoints --accept-missing-events";
    let (said, first) = first_result_of_successor(&site, "blind", unseen);
    assert!(first == "t-0" && said.contains("transfers.results: 3 records"), "{first}: {said}");

    site.succeeds(&END.replace("--final", "--accept-missing-events"));
    let (said, first) =
        first_result_of_successor(&site, "new", "--from export --accept-missing-events");
    assert!(first == "t-3" && !said.contains(REPEATS), "{first}: {said}");
}

#[test]
fn a_planned_move_waits_until_the_backup_knows_what_was_published_and_repeats_no_result() {
    let site = Site::new();
    site.up("old", &format!("{ON_KAFKA} --from tables"));
    let follower = site.follow("old", "backup");
    produce(&producer(&kafka_brokers(&site, "old")), 0..3);
    consume(&kafka_brokers(&site, "old"), RESULTS, 3);
    site.succeeds(END);
    eventually("the follower knows", || {
        site.path("backup/all-published.json").exists().then_some(())
    });
    follower.stop();
    site.delete_both("backup", "all-published.json");
    site.refuses("backup fence --from backup", "would publish the last ones again");

    let _follower = site.follow("old", "backup");
    eventually("the backup is fenced", || site.run("backup fence --from backup").ok());
    let (said, first) = first_result_of_successor(&site, "new", "--from-backup backup");
    assert!(first == "t-3" && !said.contains(REPEATS), "{first}: {said}");

    // An operator who repeats the end with the flag no longer vouches for Kafka.
    site.succeeds(&format!("{END} {FLAG}"));
    assert!(!site.path("old/checkpoints/all-published.json").exists());
}

#[test]
#[should_panic(expected = "its heir would skip results")]
fn a_backup_learns_that_kafka_is_no_longer_vouched_for() {
    let site = Site::new();
    site.up("old", &format!("{ON_KAFKA} --from tables"));
    let follower = site.follow("old", "backup");
    site.succeeds(END);
    let note = site.path("backup/all-published.json");
    eventually("the follower knows", || note.exists().then_some(()));
    site.succeeds(&format!("{END} {FLAG}"));
    follower.stop();
    assert!(!note.exists(), "its heir would skip results that Kafka has lost");
}
