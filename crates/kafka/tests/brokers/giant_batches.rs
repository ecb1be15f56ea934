//! Batches that are far larger than a fetch's limits.

use ledgerline_kafka::{Consumer, ConsumerOptions, Position};
use ledgerline_local::TestCluster;
use tokio::time::timeout;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_reads_the_next_giant_batch_only_once_the_last_is_dropped() {
    let kafka = TestCluster::steady_broker();
    let client = Client::new([kafka.bootstrap()]);
    let settings = vec![("max.message.bytes".into(), (64 << 20).to_string())];
    let topic = NewTopic { name: "giants".into(), partitions: 1, replicas: 1, settings };
    client.create_topic(&topic).await.unwrap();
    let (partition, giant) = (TopicPartition::new("giants", 0), "x".repeat(20 << 20));
    for value in [&giant, &giant, "last"] {
        append(&client, &partition, &[value]).await;
    }
    let options = ConsumerOptions { total_bytes: 1 << 20, ..ConsumerOptions::default() };
    let (consumer, mut deliveries) = Consumer::start(&client, options);
    consumer.assign(&partition, Position::at(0));
    let first = timeout(PATIENCE, deliveries.next()).await.unwrap();
    let has_second = timeout(Duration::from_secs(2), deliveries.next()).await.is_ok();
    assert!(!has_second, "two giant batches are in memory");
    drop(first);
    assert!(read_until(&mut deliveries, "last").await[0] == giant);
}
