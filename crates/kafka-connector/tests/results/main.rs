//! Results reach real brokers exactly once and in order, whatever happens to brokers or publishers.

mod ledger;
mod strangers;

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use ledger::{Ledger, PARTITIONS, PER_EPOCH, Replica, TOPIC};
use ledgerline_kafka::TopicPartition;
use ledgerline_local::TestCluster;
use ledgerline_protocol::Epoch;
use ledgerline_publisher::Doubt;

/// Stops a load even if the faults beside it panic.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Keeps two replicas racing, each believing that it leads and cutting its batches differently,
/// while `faults` runs. That is given a way to wait for progress. Returns the last epoch.
fn race(replicas: &mut [Replica; 2], faults: impl FnOnce(&dyn Fn())) -> u64 {
    let done = AtomicBool::new(false);
    let (progress, progressed) = mpsc::sync_channel(0);
    std::thread::scope(|scope| {
        let done = &done;
        let load = scope.spawn(move || {
            let mut epoch = 0;
            while !done.load(Ordering::Relaxed) {
                replicas[0].publish(epoch + 1..epoch + 4, true);
                for step in 1..4 {
                    replicas[1].publish(epoch + step..epoch + step + 1, true);
                    replicas[1].await_published(epoch + step - 1);
                }
                epoch += 3;
                replicas[0].await_published(epoch - 1);
                let _ = progress.try_send(());
            }
            replicas.iter_mut().for_each(|replica| replica.await_published(epoch));
            epoch
        });
        let stop = SetOnDrop(done);
        faults(&|| (0..20).for_each(|_| progressed.recv().expect("a publisher stopped")));
        drop(stop);
        load.join().unwrap()
    })
}

fn files_of(ledger: &Ledger, index: u32, extension: &str) -> Vec<PathBuf> {
    let folder = ledger.kafka.broker(0).data_dir().join(format!("{TOPIC}-{index}"));
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

/// What a power cut does to the only broker: each partition keeps just a share of its bytes.
fn cut_power(ledger: &Ledger, kept_percent: [u64; PARTITIONS as usize]) {
    ledger.kafka.kill_broker(0);
    for (index, percent) in (0..).zip(kept_percent) {
        let [segment] = &files_of(ledger, index, "log")[..] else { panic!("several segments") };
        let segment = fs::File::options().write(true).open(segment).unwrap();
        segment.set_len(segment.metadata().unwrap().len() * percent / 100).unwrap();
    }
    ledger.kafka.restart();
}

#[test]
fn racing_publishers_write_each_result_once_while_brokers_are_killed_paused_and_wiped() {
    let ledger = Ledger::create(TestCluster::kafka(3));
    let faults: [fn(&TestCluster, usize); 3] =
        [TestCluster::kill_broker, TestCluster::pause_broker, TestCluster::wipe_broker];
    let last = race(&mut [ledger.replica(), ledger.replica()], |await_progress| {
        for fault in faults {
            await_progress();
            let partition = TopicPartition::new(TOPIC, 0);
            let leader = ledger.client.metadata().leader(&partition).unwrap().broker;
            fault(&ledger.kafka, leader as usize);
            await_progress();
            ledger.await_topic(|topic| topic.partitions[0].leader != Some(leader));
            ledger.kafka.restart();
            ledger.await_topic(|topic| topic.partitions.iter().all(|it| it.in_sync.len() == 3));
        }
        await_progress();
    });
    ledger.assert_holds(1..last + 1);
}

#[test]
fn a_replica_that_does_not_lead_publishes_what_its_dead_sibling_left() {
    let ledger = Ledger::create(TestCluster::steady_broker());
    let (mut leading, mut other) = (ledger.replica(), ledger.replica());
    leading.publish(1..6, true);
    leading.await_published(5);
    drop(leading);
    other.publish(1..11, false);
    other.await_published(10);
    ledger.assert_holds(1..11);
}

#[test]
fn a_restarted_node_fills_the_gap_before_its_checkpoint_and_skips_what_is_there() {
    let mut ledger = Ledger::create(TestCluster::steady_broker());
    let mut first = ledger.replica();
    first.publish(1..4, true);
    first.await_published(3);
    drop(first);
    ledger.checkpoint(5);
    ledger.checkpoint(10);

    let mut second = ledger.replica();
    second.publish(11..16, true);
    second.await_published(15);
    drop(second);

    let mut third = ledger.replica();
    third.publish(11..21, true);
    third.await_published(20);
    ledger.assert_holds(1..21);
}

#[test]
fn a_tail_lost_while_idle_is_published_again_from_checkpoints_and_memory() {
    let mut ledger = Ledger::create(TestCluster::kafka(1));
    let mut replicas = [ledger.replica(), ledger.replica()];
    for epoch in 1..=20 {
        replicas[0].publish(epoch..epoch + 1, true);
        replicas[0].await_published(epoch);
    }
    replicas[1].publish(1..21, false);
    replicas[1].await_published(20);
    ledger.checkpoint(10);
    replicas.iter().for_each(|replica| replica.publishing.checkpointed(Epoch(10)));

    cut_power(&ledger, [0, 30, 80]);
    ledger.assert_holds(1..21);
}

#[test]
fn a_partition_that_is_far_behind_goes_on_without_the_store() {
    let mut ledger = Ledger::create(TestCluster::kafka(1));
    ledger.kafka.kill_broker(0);
    let replica = ledger.cramped_replica();
    replica.publish(1..21, true);
    ledger.checkpoint(10);
    replica.publishing.checkpointed(Epoch(10));
    take_store_away(&ledger);
    ledger.kafka.restart();
    ledger.assert_holds(1..21);
}

/// An expected failure: see the known issues. A node's copies of its results end with its process.
#[test]
#[should_panic(expected = "the results wait for the store")]
fn results_from_before_a_restart_go_on_without_the_store() {
    let mut ledger = Ledger::create(TestCluster::kafka(1));
    ledger.kafka.kill_broker(0);
    let replica = ledger.cramped_replica();
    replica.publish(1..11, true);
    ledger.checkpoint(10);
    replica.publishing.checkpointed(Epoch(10));
    drop(replica);
    let mut replica = ledger.cramped_replica();
    replica.publish(11..13, true);
    take_store_away(&ledger);
    ledger.kafka.restart();
    let is_published = replica.sees_published(0, 12, Duration::from_secs(15));
    // A cluster that is dropped in a panic keeps its folder.
    drop((replica, ledger));
    assert!(is_published, "the results wait for the store");
}

fn take_store_away(ledger: &Ledger) {
    let store = ledger.kafka.dir().join("store");
    fs::rename(&store, store.with_extension("away")).unwrap();
    fs::write(store, "a file in place of the folder fails every request").unwrap();
}

#[test]
fn results_that_the_publisher_was_never_given_come_from_the_checkpoints() {
    let mut ledger = Ledger::create(TestCluster::steady_broker());
    let replica = ledger.replica();
    ledger.checkpoint(10);
    replica.publishing.skip(ledger::partitions().map(|each| (each, 10 * PER_EPOCH)).collect());
    ledger.assert_holds(1..11);
    replica.publish(11..13, true);
    ledger.assert_holds(1..13);
}

/// A ledger whose file of unpublished results holds zeros, with that file and what it held.
fn with_corrupt_results() -> (Ledger, std::path::PathBuf, Vec<u8>) {
    let mut ledger = Ledger::create(TestCluster::kafka(1));
    ledger.checkpoint(2);
    let files = std::fs::read_dir(ledger.kafka.dir().join("store/data/0000-4096")).unwrap();
    let file = files.map(|file| file.unwrap().path()).min().unwrap();
    let original = std::fs::read(&file).unwrap();
    std::fs::write(&file, vec![0; original.len()]).unwrap();
    (ledger, file, original)
}

#[test]
fn stored_results_that_are_corrupt_are_published_from_their_second_copy() {
    let (ledger, ..) = with_corrupt_results();
    let replica = ledger.replica();
    replica.publish(3..4, true);
    ledger.assert_holds(1..4);
}

#[test]
fn a_partition_whose_stored_results_are_corrupt_is_held_until_they_are_put_back() {
    let (ledger, file, original) = with_corrupt_results();
    std::fs::remove_file(file.with_extension("results.copy")).unwrap();
    let replica = ledger.replica();
    replica.publish(3..4, true);
    assert!(replica.await_alert("results_held").contains("lost or corrupt"));
    drop(replica);

    std::fs::write(file, original).unwrap();
    let replica = ledger.replica();
    replica.publish(3..4, true);
    ledger.assert_holds(1..4);
}

/// A replica that catches up fsyncs every 5,000 records, so it can lose the last 4,999, however old.
#[test]
fn checkpoints_keep_each_partitions_last_five_thousand_results_however_old_they_are() {
    let mut ledger = Ledger::create(TestCluster::steady_broker());
    let mut replica = ledger.hasty_replica();
    replica.publish(1..141, true);
    replica.await_published(140);
    (1..=14).for_each(|tens| ledger.checkpoint(10 * tens));
    let (first_needed, began) = (140 * PER_EPOCH - 5000, std::time::Instant::now());
    while ledger.oldest_kept()[0] < first_needed {
        assert!(began.elapsed() < Duration::from_secs(120), "{:?}", ledger.oldest_kept());
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(ledger.oldest_kept()[0], first_needed);
}

#[test]
fn a_quiet_partition_is_filled_again_after_its_checkpoints_are_gone() {
    let mut ledger = Ledger::create(TestCluster::kafka(1));
    let mut replica = ledger.hasty_replica();
    replica.publish(1..11, true);
    replica.await_published(10);
    (1..=10).for_each(|epoch| ledger.checkpoint(epoch));
    let (parts, began) = (ledger.kafka.dir().join("store/parts"), std::time::Instant::now());
    while std::fs::read_dir(&parts).unwrap().count() > 1 {
        assert_eq!(ledger.oldest_kept(), [0, 0, 0]);
        assert!(began.elapsed() < Duration::from_secs(120), "old parts are kept");
        std::thread::sleep(Duration::from_millis(100));
    }
    drop(replica);
    cut_power(&ledger, [0, 0, 0]);
    let replica = ledger.replica();
    replica.publish(11..12, true);
    ledger.assert_holds(1..12);
}

/// An emptied partition takes any sequence, so only the publisher can keep these in their place.
#[test]
fn new_results_never_land_in_the_place_of_a_lost_tail() {
    let ledger = Ledger::create(TestCluster::kafka(1));
    let mut replica = ledger.replica();
    replica.publish(1..11, true);
    replica.await_published(10);
    let frozen = freeze(&ledger.runtime);
    cut_power(&ledger, [0, 0, 0]);
    replica.publish(11..21, true);
    drop(frozen);
    ledger.assert_holds(1..21);
}

/// Holds every thread of the runtime until the result is dropped, as a paused process would be.
fn freeze(runtime: &tokio::runtime::Runtime) -> Vec<mpsc::Sender<()>> {
    let hold_one_thread = |_| {
        let ((held, is_held), (thaw, thawed)) = (mpsc::channel(), mpsc::channel());
        runtime.spawn(async move { held.send(()).map(|()| thawed.recv()) });
        is_held.recv().unwrap();
        thaw
    };
    (0..runtime.metrics().num_workers()).map(hold_one_thread).collect()
}

#[test]
fn a_publisher_that_wakes_after_the_broker_forgot_the_producer_writes_no_duplicate() {
    const EXPIRY: Duration = Duration::from_secs(4);
    let expiry_ms = EXPIRY.as_millis().to_string();
    let kafka = (TestCluster::builder().steady_broker())
        .setting("producer.id.expiration.ms", &expiry_ms)
        .setting("producer.id.expiration.check.interval.ms", "100");
    let ledger = Ledger::create(kafka.start());
    let own_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (mut sleeper, mut sibling) =
        (ledger.wary_replica_on(&own_runtime), ledger.wary_replica_on(&ledger.runtime));
    sleeper.publish(1..3, true);
    sleeper.await_published(2);

    let frozen = freeze(&own_runtime);
    sleeper.publish(3..8, true);
    sibling.publish(1..6, false);
    sibling.await_published(5);
    // The length of the pause is the fault itself. The end of the test shows that it is enough.
    std::thread::sleep(EXPIRY * 3 / 2);
    drop(frozen);
    sleeper.await_published(7);
    ledger.assert_holds(1..8);

    std::thread::sleep(EXPIRY * 3 / 2);
    assert_eq!(ledger.impersonate(ledger.sequence(0, 1), 1), 7 * PER_EPOCH);
    assert_eq!(sleeper.await_hold().1.doubt, Doubt::Impersonated);
}

#[test]
fn replicas_that_race_on_a_partition_whose_producer_expired_while_idle_write_each_result_once() {
    const EXPIRY: Duration = Duration::from_secs(4);
    let kafka = (TestCluster::builder().steady_broker())
        .setting("producer.id.expiration.ms", &EXPIRY.as_millis().to_string())
        .setting("producer.id.expiration.check.interval.ms", "100");
    let ledger = Ledger::create(kafka.start());
    let mut replicas = [(); 2].map(|()| ledger.wary_replica_on(&ledger.runtime));
    for first in [1, 4, 7] {
        replicas.iter().for_each(|replica| replica.publish(first..first + 3, true));
        replicas.iter_mut().for_each(|replica| replica.await_published(first + 2));
        // The idleness is the fault itself.
        std::thread::sleep(EXPIRY * 3 / 2);
    }
    ledger.assert_holds(1..10);
}

#[test]
fn publishing_goes_on_after_the_records_and_the_producers_state_are_gone() {
    let ledger = Ledger::create(TestCluster::kafka(1));
    let mut replicas = [ledger.replica(), ledger.replica()];
    replicas[0].publish(1..6, true);
    replicas[0].await_published(5);
    for index in 0..PARTITIONS {
        let partition = TopicPartition::new(TOPIC, index as i32);
        let end = 5 * PER_EPOCH as i64;
        ledger.within_patience(ledger.client.delete_records(&partition, end)).unwrap();
    }
    ledger.kafka.kill_broker(0);
    let snapshots = (0..PARTITIONS).flat_map(|index| files_of(&ledger, index, "snapshot"));
    snapshots.for_each(|snapshot| fs::remove_file(snapshot).unwrap());
    ledger.kafka.restart();

    replicas[0].publish(6..11, true);
    replicas[1].publish(1..11, true);
    replicas.iter_mut().for_each(|replica| replica.await_published(10));
    ledger.assert_holds(6..11);
}
