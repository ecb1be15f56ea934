//! The client against real brokers, with librdkafka as the other party.

mod bad_disks;
mod early_batches;
mod faults;
#[path = "../forgery/mod.rs"]
mod forgery;
mod giant_batches;
mod odd_batches;
mod older_versions;
mod quotas;
mod secured;
#[cfg(target_os = "linux")]
mod slowed;
mod stock_clients;
mod tokens;

use std::time::Duration;

use ledgerline_kafka::{
    BatchWriter, Client, Compression, Content, Deliveries, NewTopic, Scratch, TopicPartition,
};

const PATIENCE: Duration = Duration::from_secs(120);

async fn create(client: &Client, name: &str, partitions: i32, replicas: i16) -> TopicPartition {
    let topic = NewTopic { name: name.into(), partitions, replicas, settings: Vec::new() };
    client.create_topic(&topic).await.unwrap();
    TopicPartition::new(name, 0)
}

fn batch(values: &[&str]) -> bytes::Bytes {
    let mut writer = BatchWriter::default();
    values.iter().for_each(|value| writer.push(None, Some(value.as_bytes()), &[]));
    writer.finish(None, Compression::None)
}

async fn append(client: &Client, partition: &TopicPartition, values: &[&str]) {
    append_batch(client, partition, batch(values)).await;
}

/// Tries again while the partition is between leaders.
async fn append_batch(client: &Client, partition: &TopicPartition, batch: bytes::Bytes) {
    let attempt = || async {
        client.connect_to_leader(partition).await?.produce_one(partition, batch.clone()).await
    };
    let appended = async {
        while let Err(error) = attempt().await {
            assert!(error.is_retriable(), "{partition}: {error}");
            client.refreshed().await;
        }
    };
    tokio::time::timeout(PATIENCE, appended).await.expect("the append never succeeded");
}

/// The values delivered, up to and including `last`.
async fn read_until(deliveries: &mut Deliveries, last: &str) -> Vec<String> {
    let mut values = Vec::new();
    while !values.iter().any(|value| value == last) {
        let delivery = tokio::time::timeout(PATIENCE, deliveries.next()).await;
        match delivery.unwrap_or_else(|_| panic!("`{last}` never came after {values:?}")).content {
            Content::Records(fetched) => fetched
                .for_each(&mut Scratch::default(), |record| {
                    values.push(String::from_utf8(record.value.unwrap().to_vec()).unwrap());
                })
                .unwrap(),
            other => panic!("unexpected {other:?}"),
        }
    }
    values
}
