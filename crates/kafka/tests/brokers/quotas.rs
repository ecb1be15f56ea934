//! Answers that hold fewer records than were asked for, with nothing wrong.

use std::collections::BTreeSet;

use bytes::Bytes;
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::{AlterClientQuotasRequest, ApiKey, RequestHeader};
use kafka_protocol::protocol::Encodable;
use ledgerline_kafka::{Consumer, ConsumerOptions, Position};
use ledgerline_local::TestCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const BATCH_BYTES: usize = 100_000;

/// Gives this client's id a quota, as `kafka-configs.sh` would.
async fn set_quota(kafka: &TestCluster, name: &'static str, value: f64) {
    let entity = EntityData::default().with_entity_type("client-id".into());
    let entry = EntryData::default()
        .with_entity(vec![entity.with_entity_name(Some("ledgerline".into()))])
        .with_ops(vec![OpData::default().with_key(name.into()).with_value(value)]);
    let (mut frame, key) = (Vec::new(), ApiKey::AlterClientQuotas as i16);
    RequestHeader::default().with_request_api_key(key).encode(&mut frame, 1).unwrap();
    AlterClientQuotasRequest::default().with_entries(vec![entry]).encode(&mut frame, 0).unwrap();
    let bootstrap = kafka.bootstrap();
    let mut socket = TcpStream::connect(bootstrap.split(',').next().unwrap()).await.unwrap();
    socket.write_u32(frame.len() as u32).await.unwrap();
    socket.write_all(&frame).await.unwrap();
    socket.read_u32().await.unwrap();
}

fn large_batch() -> Bytes {
    batch(&[&"x".repeat(BATCH_BYTES)])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_slows_writers_and_readers_and_fails_neither() {
    let kafka = TestCluster::builder().steady_broker().setting("quota.window.num", "2").start();
    for name in ["producer_byte_rate", "consumer_byte_rate"] {
        set_quota(&kafka, name, 5.0 * BATCH_BYTES as f64).await;
    }
    let client = Client::new([kafka.bootstrap()]);
    let partition = create(&client, "rationed", 1, 1).await;
    let leader = client.connect_to_leader(&partition).await.unwrap();
    let (mut written, mut throttles) = (0, 0);
    while written < 20 || throttles == 0 {
        assert_eq!(leader.produce_one(&partition, large_batch()).await.unwrap(), written);
        (written, throttles) = (written + 1, throttles + u32::from(leader.is_throttled()));
        assert!(written < 1000, "the broker never asks for a pause");
    }

    let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
    consumer.assign(&partition, Position::at(0));
    let (mut read, mut connections) = (0, BTreeSet::new());
    while read < written {
        let delivery = tokio::time::timeout(PATIENCE, deliveries.next()).await.unwrap();
        let Content::Records(fetched) = delivery.content else { panic!("{delivery:?}") };
        assert!(fetched.from.offset == read && !fetched.is_blocked());
        read = fetched.next.offset;
        connections.insert(delivery.connection);
    }
    assert_eq!(connections.len(), 1, "a new connection would evade the throttle");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_is_fenced_during_a_long_throttle_is_given_up() {
    let kafka = TestCluster::builder().brokers(2).session(Duration::from_secs(8)).start();
    // One batch then earns a pause that outlasts the test's patience.
    set_quota(&kafka, "producer_byte_rate", 10.0).await;
    let client = Client::new([kafka.bootstrap()]);
    let partition = create(&client, "rationed", 1, 1).await;
    let leader = client.connect_to_leader(&partition).await.unwrap();
    while !leader.is_throttled() {
        leader.produce_one(&partition, large_batch()).await.unwrap();
    }
    kafka.pause_broker(leader.broker() as usize);
    let next = tokio::time::timeout(PATIENCE, leader.produce_one(&partition, batch(&["next"])));
    assert!(next.await.expect("it still waits").unwrap_err().is_retriable());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_finds_no_room_in_a_response_is_not_called_blocked() {
    const PARTITIONS: i32 = 8;
    let kafka = TestCluster::builder().steady_broker().start();
    let client = Client::new([kafka.bootstrap()]);
    create(&client, "backlog", PARTITIONS, 1).await;
    let partitions = Vec::from_iter((0..PARTITIONS).map(|it| TopicPartition::new("backlog", it)));
    for partition in partitions.iter().chain(&partitions) {
        append_batch(&client, partition, large_batch()).await;
    }
    let options = ConsumerOptions { total_bytes: BATCH_BYTES, ..ConsumerOptions::default() };
    let (consumer, mut deliveries) = Consumer::start(&client, options);
    partitions.iter().for_each(|partition| consumer.assign(partition, Position::at(0)));
    for taken in 0..2 * PARTITIONS {
        let delivery = tokio::time::timeout(PATIENCE, deliveries.next()).await.unwrap();
        let Content::Records(fetched) = delivery.content else { panic!("{delivery:?}") };
        assert!(!fetched.is_blocked(), "{} is called blocked", delivery.partition);
        if taken == 0 {
            // The reader stalls for longer than a partition may be blocked.
            tokio::time::sleep(Duration::from_millis(2500)).await;
        }
    }
}
