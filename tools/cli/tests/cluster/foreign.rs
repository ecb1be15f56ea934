//! Other writers on a results topic, as an operator and a stock consumer meet them.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_kafka::{
    BatchWriter, Batches, Client, Compression, FetchLimits, FetchOutcome, FetchPartition, OffsetOf,
    Position, ProducerSequence, TopicPartition,
};
use ledgerline_local::TestLedger;

use crate::stock::Producer;
use crate::{BINARY, eventually};

const RESULTS: &str = "transfers.results";
const HELD: &str = "transfers.results-0";

/// Appends a record under the ledger's producer id, with a higher epoch.
async fn impersonate(brokers: String) {
    let (client, partition) = (Client::new([brokers]), TopicPartition::new(RESULTS, 0));
    let topic_id = client.topic(RESULTS).await.unwrap().id;
    let from = Position::at(client.offset(&partition, OffsetOf::Start).await.unwrap());
    let wanted =
        [FetchPartition { partition: partition.clone(), topic_id, current_leader_epoch: -1, from }];
    let limits = FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
    let connection = client.connect_to_leader(&partition).await.unwrap();
    let fetched = connection.fetch_uncommitted(&wanted, limits).await.unwrap().remove(0);
    let Ok(FetchOutcome::Records(bytes)) = fetched else { panic!("{fetched:?}") };
    let producer_id = Batches::new(&bytes).next().unwrap().unwrap().producer_id();
    let mut writer = BatchWriter::default();
    writer.push(None, Some(b"oops"), &[]);
    let sequence = ProducerSequence { producer_id, producer_epoch: 7, base_sequence: 0 };
    let batch = writer.finish(Some(sequence), Compression::None);
    connection.produce_one(&partition, batch).await.unwrap();
}

#[test]
fn foreign_records_are_stepped_over_and_a_held_partition_is_released_by_one_command() {
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create(BINARY, 2, 2, &tables);
    ledger.start();
    let producer = Producer::new(&ledger, &[]);
    let send = |events: u32| {
        (0..events * 2).for_each(|index| producer.send("transfers", index % 2, Some("{")));
        producer.flush();
    };
    let strictly = ["verify", "--from", tables.to_str().unwrap()];
    let verify = |patience| {
        ledger.run(&[&strictly[..], &["--skip-foreign-records", "--patience", patience]].concat())
    };
    let release =
        |count| ledger.run(&["results", "release", "--partition", HELD, "--count", count]);
    let status = || ledger.run(&["status"]).unwrap_or_default();
    send(5);
    verify("180").unwrap();

    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                (0..2).for_each(|partition| producer.send(RESULTS, partition, Some("oops")));
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        let work = scope.spawn(|| {
            send(10);
            eventually("there is an alert", || status().contains("The ledger steps over them"));
            ledger.kill_nodes();
            send(10);
            ledger.start();
            verify("180").unwrap();
        });
        let worked = work.join();
        done.store(true, Ordering::Relaxed);
        worked.and(writer.join()).unwrap();
    });

    assert!(ledger.run(&strictly).unwrap_err().contains("oops"));
    assert!(release("25").unwrap_err().contains("no node holds transfers.results-0"));
    tokio::runtime::Runtime::new().unwrap().block_on(impersonate(ledger.kafka.bootstrap()));
    let is_held = || status().contains("--partition transfers.results-0 --count N");
    eventually("the partition is held", is_held);
    send(10);
    drop(ledger.export());
    ledger.kill_nodes();
    ledger.start();
    eventually("it is held after a restart", is_held);
    let error = verify("3").unwrap_err();
    assert!(error.contains("transfers partition 0") && error.contains("no result"), "{error}");

    assert!(release("24").unwrap_err().contains("from 25 to"));
    release("25").unwrap();
    ledger.kill_nodes();
    ledger.start();
    assert!(verify("180").unwrap().contains("70 events"));
    eventually("the hold is over", || !is_held());
}
