//! A silent broker delays only the partitions that it holds, and brokers are relieved of old events.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use ledgerline_kafka::{BatchWriter, Client, Compression, NewTopic, OffsetOf, TopicPartition};
use ledgerline_local::{TestCluster, TestLedger};

use crate::BINARY;
use crate::stock::PATIENCE;

async fn send(client: &Client, topic: &str, index: i32) {
    let (mut writer, partition) = (BatchWriter::default(), TopicPartition::new(topic, index));
    writer.push(None, Some(b"{}"), &[]);
    let leader = client.connect_to_leader(&partition).await.unwrap();
    leader.produce_one(&partition, writer.finish(None, Compression::None)).await.unwrap();
}

async fn await_results(client: &Client, topic: &str, index: i32, count: i64) {
    let results = TopicPartition::new(format!("{topic}.results"), index);
    let arrived = async {
        while client.offset(&results, OffsetOf::End).await.ok() != Some(count) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, arrived)
        .await
        .unwrap_or_else(|_| panic!("{results} is stalled"));
}

async fn brokers_of(client: &Client, topic: &str) -> Vec<BTreeSet<i32>> {
    let partitions = client.topic(topic).await.unwrap().partitions.into_iter();
    partitions.map(|partition| partition.replicas.into_iter().collect()).collect()
}

/// Kafka never gives up on the broker here, so whatever waited for it would wait for ever.
#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_stays_silent_holds_up_no_partition_but_its_own() {
    let never_fenced = TestCluster::builder().steady_broker().brokers(6);
    let kafka = never_fenced.setting("replica.lag.time.max.ms", "3600000").start();
    let client = Client::new([kafka.bootstrap()]);
    // These results wait for that broker although some of their sources do not.
    let settings = [("min.insync.replicas", "2"), ("message.timestamp.type", "LogAppendTime")];
    let settings = settings.map(|(name, value)| (name.into(), value.into())).into();
    let stranded =
        NewTopic { name: "refunds.results".into(), partitions: 4, replicas: 3, settings };
    let placement = vec![vec![0, 1, 2], vec![0, 1, 2], vec![3, 4, 0], vec![3, 4, 0]];
    client.create_topic_on(&stranded, Some(placement)).await.unwrap();
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create_on(kafka, BINARY, (2, 1), &tables);
    ledger.start();

    client.grow_topic("transfers", 30).await.unwrap();
    while brokers_of(&client, "transfers.results").await.len() < 30 {}
    let placed = brokers_of(&client, "transfers").await;
    assert_eq!(brokers_of(&client, "transfers.results").await, placed);
    let triples = [BTreeSet::from([0, 1, 2]), BTreeSet::from([3, 4, 5])];
    assert!(
        placed[..24].iter().zip(triples.iter().cycle()).all(|(placed, triple)| placed == triple)
    );

    ledger.kafka.pause_broker(0);
    for round in 1..=3 {
        for index in [1, 3] {
            send(&client, "refunds", index).await;
        }
        for index in (1..24).step_by(2) {
            send(&client, "transfers", index).await;
            await_results(&client, "transfers", index, round).await;
        }
        if round == 2 {
            ledger.kill_nodes();
            ledger.launch();
        }
    }
    ledger.kafka.resume_broker(0);
    for index in [1, 3] {
        await_results(&client, "refunds", index, 3).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_ledger_trims_all_that_it_has_ordered_and_goes_on_after_a_restart() {
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create(BINARY, 2, 2, &tables);
    let config = ledger.kafka.dir().join("ledgerline.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace("[kafka]", "[kafka]\ntrim_sources_after_seconds = 1"))
        .unwrap();
    ledger.succeeds(&["settings", "apply", "--accept-data-loss"]);
    let client = Client::new([ledger.kafka.bootstrap()]);
    for round in 1..=2 {
        for index in 0..24 {
            send(&client, "transfers", index).await;
        }
        ledger.start();
        let trimmed = async {
            while client.offsets("transfers", OffsetOf::Start).await.unwrap() != [round; 24] {}
        };
        tokio::time::timeout(PATIENCE, trimmed).await.expect("the source is trimmed");
        for index in 0..24 {
            await_results(&client, "transfers", index, round).await;
        }
        ledger.kill_nodes();
    }
}
