//! A silent broker delays only the partitions that it holds, and brokers are relieved of old events.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use ledgerline_kafka::{BatchWriter, Client, Compression, NewTopic, OffsetOf, TopicPartition};
use ledgerline_local::{TestCluster, TestLedger};

use crate::BINARY;
use crate::stock::{PATIENCE, Producer};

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

/// Makes every fsync of a broker's `transfers` partitions take three seconds, until it is killed.
#[cfg(target_os = "linux")]
fn slow_down_disk(kafka: &TestCluster, broker: usize) -> std::process::Child {
    let mut strace = std::process::Command::new("strace");
    strace.args(["-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]);
    strace.args(["-e", "inject=fsync,fdatasync:delay_enter=3s"]);
    for index in 0..24 {
        let segment = format!("transfers-{index}/{:020}.log", 0);
        strace.arg("-P").arg(kafka.broker(broker).data_dir().join(segment));
    }
    kafka.reaper().adopt(strace.arg("-p").arg(kafka.broker_pid(broker).to_string()));
    strace.spawn().expect("scripts/setup.sh installs strace")
}

/// Kafka never fences the broker here, so only the ledger can have moved its partitions.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_broker_with_a_slow_disk_loses_the_lead_and_gets_it_back_once_it_keeps_up() {
    let kafka = TestCluster::builder().steady_broker().brokers(3).start();
    let client = Client::new([kafka.bootstrap()]);
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create_on(kafka, BINARY, (2, 1), &tables);
    let config = ledger.kafka.dir().join("ledgerline.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace("[kafka]", "[kafka]\ndedicated = true")).unwrap();
    ledger.start();
    let led_by_broker_0 = async || {
        let partitions = client.topic("transfers").await.unwrap().partitions.into_iter();
        partitions.map(|partition| partition.leader == Some(0)).collect::<Vec<_>>()
    };
    let at_first = led_by_broker_0().await;
    let followed: Vec<_> = (0..24).filter(|index| !at_first[*index as usize]).collect();
    assert_eq!(followed.len(), 16);

    let producer = Producer::new(&ledger, &[]);
    let mut strace = slow_down_disk(&ledger.kafka, 0);
    let (deadline, mut sent) = (Instant::now() + PATIENCE, 0);
    while led_by_broker_0().await.contains(&true) {
        assert!(Instant::now() < deadline, "the slow broker still leads");
        followed.iter().for_each(|index| producer.send("transfers", *index, Some("{}")));
        sent += 1;
    }
    strace.kill().unwrap();
    strace.wait().unwrap();
    producer.flush();
    for index in followed {
        await_results(&client, "transfers", index as i32, sent).await;
    }

    let deadline = Instant::now() + PATIENCE;
    while led_by_broker_0().await != at_first {
        assert!(Instant::now() < deadline, "the broker has not got its partitions back");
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
