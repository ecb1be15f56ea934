//! Whatever others write to a results partition or delete from it, no result is lost or repeated.

use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_kafka::{Acks, BatchWriter, Compression, NewTopic, OffsetOf};
use ledgerline_local::{Slowness, TestCluster};
use ledgerline_protocol::Epoch;
use ledgerline_publisher::{Doubt, Mark};
use rdkafka::ClientConfig;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use crate::ledger::{Ledger, PATIENCE, PER_EPOCH, Replica, TOPIC, first_partition, record};
use crate::{SetOnDrop, cut_power, race};

fn disturbed(kafka: TestCluster) -> Ledger {
    let mut ledger = Ledger::create(kafka);
    ledger.is_disturbed = true;
    ledger
}

/// A replica that has published the first two epochs.
fn started(ledger: &Ledger) -> Replica {
    let mut replica = ledger.replica();
    replica.publish(1..3, true);
    replica.await_published(2);
    replica
}

/// Appends batches of one record to partition 0, all under way at once.
fn flood(ledger: &Ledger, batches: usize) {
    ledger.within_patience(async {
        let connection = ledger.client.connect_to_leader(&first_partition()).await.unwrap();
        let mut writer = BatchWriter::default();
        let sends = (0..batches).map(|_| {
            writer.push(None, Some(b"not a result"), &[]);
            let batch = writer.finish(None, Compression::None);
            connection.produce(Acks::Leader, vec![(first_partition(), batch)])
        });
        for answer in futures::future::join_all(sends).await {
            answer.unwrap().remove(0).unwrap();
        }
    });
}

/// Runs `work` while a writer keeps partition 0's end ahead of its high watermark.
fn beside_a_steady_writer<T>(ledger: &Ledger, work: impl FnOnce() -> T) -> T {
    let done = AtomicBool::new(false);
    flood(ledger, 1);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                flood(ledger, 200);
            }
        });
        let _stop = SetOnDrop(&done);
        work()
    })
}

fn delete_everything(ledger: &Ledger) {
    ledger.within_patience(async {
        let end = ledger.client.offset(&first_partition(), OffsetOf::End).await.unwrap();
        ledger.client.delete_records(&first_partition(), end).await.unwrap();
    });
}

#[test]
fn a_writer_that_never_pauses_costs_no_result_through_races_takeovers_and_restarts() {
    let ledger = disturbed(TestCluster::kafka(3));
    let last = beside_a_steady_writer(&ledger, || {
        let last =
            race(&mut [ledger.replica(), ledger.replica()], |await_progress| await_progress());
        // Each of these must find the count by itself, and then write only what is missing.
        for (more, leading) in [(2, true), (4, false)] {
            let mut replica = ledger.replica();
            replica.publish(1..last + more + 1, leading);
            replica.await_published(last + more);
            replica.await_alert("foreign_results");
        }
        last + 4
    });
    ledger.assert_holds(1..last + 1);
}

#[test]
fn a_strangers_record_raises_an_alert_and_never_passes_for_a_result() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut running = started(&ledger);
    assert_eq!(running.publishing.alerts(), []);
    // They are exact copies of the results that are due next.
    let due = (2 * PER_EPOCH..3 * PER_EPOCH).map(|count| record(0, count));
    ledger.append(None, due).unwrap();
    let alert = running.await_alert("foreign_results");
    assert!(alert.contains("events.results-0 holds 40 foreign records"), "{alert}");
    running.publish(3..5, true);
    running.await_published(4);
    flood(&ledger, 1);
    let mut restarted = ledger.replica();
    restarted.publish(1..7, true);
    restarted.await_published(6);
    ledger.assert_holds(1..7);
}

#[test]
fn an_open_an_aborted_and_a_committed_transaction_are_stepped_over() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", ledger.kafka.bootstrap()).set("transactional.id", "stranger");
    let producer: BaseProducer = config.set("compression.type", "snappy").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    for (epoch, commits) in [(1, false), (2, true), (3, false)] {
        producer.begin_transaction().unwrap();
        producer.send(BaseRecord::to(TOPIC).partition(0).key("").payload(&[7; 9000][..])).unwrap();
        producer.flush(PATIENCE).unwrap();
        for epochs in [2 * epoch - 1, 2 * epoch] {
            let mut replica = ledger.replica();
            replica.publish(1..epochs + 1, true);
            replica.await_published(epochs);
        }
        match commits {
            true => producer.commit_transaction(PATIENCE).unwrap(),
            false => producer.abort_transaction(PATIENCE).unwrap(),
        }
    }
    ledger.assert_holds(1..7);
}

/// No count was saved, so the successor must search for the ledger's last batch.
#[test]
fn a_partition_is_taken_over_behind_30000_foreign_batches() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut earlier = ledger.replica();
    for epoch in [1, 2] {
        earlier.publish(epoch..epoch + 1, true);
        earlier.await_published(epoch);
        flood(&ledger, 3);
    }
    drop(earlier);
    (0..30).for_each(|_| flood(&ledger, 1000));
    started(&ledger);
    ledger.assert_holds(1..3);
}

#[test]
fn foreign_records_that_take_the_offsets_of_a_lost_tail_do_not_stand_in_for_it() {
    let ledger = disturbed(TestCluster::kafka(1));
    let mut replica = ledger.replica();
    for epoch in 1..=10 {
        replica.publish(epoch..epoch + 1, true);
        replica.await_published(epoch);
    }
    ledger.save_marks();
    drop(replica);
    cut_power(&ledger, [50, 50, 0]);
    ledger.append(None, (0..10 * PER_EPOCH).map(|count| record(0, count))).unwrap();
    let mut replica = ledger.replica();
    replica.publish(1..12, true);
    replica.await_published(11);
    ledger.assert_holds(1..12);
}

#[test]
fn a_lost_tail_is_noticed_though_foreign_records_refill_its_offsets_and_exactly_those_are_deleted()
{
    let ledger = disturbed(TestCluster::kafka(1));
    let mut replica = ledger.replica();
    for epoch in 1..=10 {
        replica.publish(epoch..epoch + 1, true);
        replica.await_published(epoch);
    }
    ledger.save_marks();
    drop(replica);
    cut_power(&ledger, [55, 100, 100]);
    let partition = first_partition();
    let kept = ledger.within_patience(ledger.client.offset(&partition, OffsetOf::End)).unwrap();
    let kept = kept as u64;
    ledger.append(None, (kept..10 * PER_EPOCH).map(|count| record(0, count))).unwrap();
    delete_everything(&ledger);

    let mut replica = ledger.replica();
    replica.publish(1..11, true);
    let (partition, hold) = replica.await_hold();
    assert_eq!((hold.doubt, hold.likely), (Doubt::Deleted, Some(kept)));
    replica.publishing.release(partition, hold.release(kept));
    replica.await_published(10);
    ledger.assert_first_holds(kept / PER_EPOCH + 1..11);
}

#[test]
fn a_checkpoints_count_outlasts_the_deletion_of_the_last_result_and_of_foreign_records_after_it() {
    let mut ledger = disturbed(TestCluster::steady_broker());
    let running = started(&ledger);
    ledger.checkpoint(2);
    drop(running);
    flood(&ledger, 5);
    delete_everything(&ledger);
    flood(&ledger, 5);
    let mut replica = ledger.replica();
    replica.publish(3..5, true);
    replica.await_published(4);
    ledger.assert_first_holds(3..5);
}

#[test]
fn a_count_that_cannot_be_proven_holds_one_partition_until_it_is_released() {
    let mut ledger = disturbed(TestCluster::steady_broker());
    let mut running = started(&ledger);
    ledger.checkpoint(2);
    running.publish(3..4, true);
    running.await_published(3);
    drop(running);
    flood(&ledger, 5);
    delete_everything(&ledger);

    let mut replica = ledger.replica();
    replica.publish(3..7, true);
    let (partition, hold) = replica.await_hold();
    assert_eq!(hold.doubt, Doubt::Deleted);
    assert_eq!((hold.least, hold.likely, hold.most), (80, Some(120), 125));
    replica.await_published_but_first(6);
    // The results that wait leave memory, and come back from this checkpoint.
    ledger.checkpoint(6);
    replica.publishing.checkpointed(Epoch(6));
    replica.publish(7..8, true);
    replica.await_published_but_first(7);
    ledger.assert_first_holds(4..4);

    replica.publishing.release(partition, hold.release(120));
    replica.await_published(7);
    ledger.assert_first_holds(4..8);
    assert_eq!(replica.publishing.held(), []);
}

/// A broker that had forgotten the producer can leave it with a sequence that another one remembers.
#[test]
fn a_batch_that_the_broker_takes_for_an_older_one_does_not_count_as_published() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut replica = ledger.replica();
    for epoch in 1..=2 {
        replica.publish(epoch..epoch + 1, true);
        replica.await_published(epoch);
    }
    ledger.impersonate(ledger.sequence(0, 2 * PER_EPOCH), 1);
    let (partition, hold) = replica.await_hold();
    replica.publishing.release(partition, Mark { next: Default::default(), ..hold.resume });
    replica.publish(3..4, true);
    let hold = replica.await_doubt(Doubt::Refused);
    assert_eq!((hold.least, hold.most), (2 * PER_EPOCH, 2 * PER_EPOCH));
    replica.publishing.release(partition, hold.resume);
    replica.await_published(3);
    ledger.assert_holds(1..4);
}

#[test]
fn a_release_after_another_writer_never_continues_a_sequence_that_the_broker_has_seen() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut replica = ledger.replica();
    for epoch in 1..=2 {
        replica.publish(epoch..epoch + 1, true);
        replica.await_published(epoch);
    }
    ledger.impersonate(ledger.sequence(0, 2 * PER_EPOCH), 1);
    let (partition, hold) = replica.await_hold();
    // So it would be if a leader that had forgotten the producer had let that writer go back.
    let resume = Mark { next: Default::default(), ..hold.resume };
    let mark = ledgerline_publisher::Hold { resume, ..hold }.release(resume.count);
    replica.publishing.release(partition, mark);
    replica.publish(3..4, true);
    replica.await_published(3);
    ledger.assert_holds(1..4);
}

#[test]
fn a_writer_under_the_ledgers_producer_id_holds_the_partition_and_takes_no_results_place() {
    let ledger = disturbed(TestCluster::steady_broker());
    let mut replica = started(&ledger);
    // The broker takes the ledger's next batch for a repeat of the first of these.
    let forgeries = [(0, 80, PER_EPOCH), (0, 160, 1), (1, 0, 3)];
    for ((producer_epoch, number, records), epoch) in forgeries.into_iter().zip(3..) {
        ledger.impersonate(ledger.sequence(producer_epoch, number), records);
        replica.publish(epoch..epoch + 1, true);
        let (partition, hold) = replica.await_hold();
        assert_eq!((hold.doubt, hold.resume.count), (Doubt::Impersonated, (epoch - 1) * PER_EPOCH));
        replica.await_published_but_first(epoch);
        replica.publishing.release(partition, hold.resume);
        replica.await_published(epoch);
    }
    // A replica that has not heard of the releases finds all that it needs in the partition.
    let mut other = ledger.replica();
    other.publish(1..8, true);
    other.await_published(7);
    ledger.assert_holds(1..8);
}

/// After a slow answer, the publisher's idea of the broker's clock lags. So the time of
/// a forgery looks like that of the ledger's own batch, as it does in any close race.
#[test]
fn a_writer_that_races_the_ledger_under_its_producer_id_swallows_no_result() {
    let ledger = disturbed(TestCluster::builder().steady_broker().slowable().start());
    let mut replica = started(&ledger);
    ledger.kafka.slow_broker(0, Slowness::Network(std::time::Duration::from_millis(400)));
    replica.publish(3..4, true);
    replica.await_published(3);
    ledger.kafka.release_broker(0);
    ledger.impersonate(ledger.sequence(0, 3 * PER_EPOCH), PER_EPOCH);
    replica.publish(4..5, true);
    let (partition, hold) = replica.await_hold();
    assert_eq!((hold.doubt, hold.resume.count), (Doubt::Impersonated, 3 * PER_EPOCH));
    replica.publishing.release(partition, hold.resume);
    replica.await_published(4);
    ledger.assert_holds(1..5);
}

#[test]
fn a_topic_that_refuses_results_stops_no_node_and_gets_each_once_when_it_is_put_right() {
    let ledger = Ledger::create(TestCluster::steady_broker());
    let mut replica = started(&ledger);
    let allow = |bytes: &str| {
        ledger.within_patience(async {
            let (name, client) = ("max.message.bytes", &ledger.client);
            client.alter_topic(TOPIC, &[(name.into(), bytes.into())]).await.unwrap();
            while client.topic_settings(TOPIC).await.unwrap()[name] != bytes {}
        })
    };
    allow("100");
    // A broker describes a new setting a moment before it applies it, but applies changes in order.
    let later = NewTopic { name: "later".into(), partitions: 1, replicas: 1, settings: Vec::new() };
    ledger.within_patience(async {
        ledger.client.create_topic(&later).await.unwrap();
        ledger.client.offsets(&later.name, OffsetOf::End).await.unwrap();
    });
    replica.publish(3..5, true);
    let alert = replica.await_alert("results_refused");
    assert!(alert.contains("events.results-") && alert.contains("MessageTooLarge"), "{alert}");
    allow("2000000");
    replica.await_published(4);
    ledger.assert_holds(1..5);
}
