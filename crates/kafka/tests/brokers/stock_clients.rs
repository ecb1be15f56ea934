//! What librdkafka writes we can read, and the other way round.

use std::sync::{Arc, Weak};

use ledgerline_kafka::{
    Consumer, ConsumerOptions, ErrorCode, OffsetOf, Position, ProducerSequence,
};
use ledgerline_local::TestCluster;
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer as _};
use rdkafka::message::Headers;
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer as _, ThreadedProducer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use super::*;

type Producer = ThreadedProducer<DefaultProducerContext>;

/// One broker for the tests that run at the same time.
fn broker() -> (Arc<TestCluster>, Client) {
    static SHARED: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
    let mut shared = SHARED.lock();
    let kafka = shared.upgrade().unwrap_or_else(|| Arc::new(TestCluster::steady_broker()));
    *shared = Arc::downgrade(&kafka);
    let client = Client::new([kafka.bootstrap()]);
    (kafka, client)
}

fn producer(kafka: &TestCluster, name: &str, value: &str) -> Producer {
    ClientConfig::new()
        .set("bootstrap.servers", kafka.bootstrap())
        .set(name, value)
        .create()
        .unwrap()
}

fn transactional(kafka: &TestCluster, id: &str) -> Producer {
    let producer = producer(kafka, "transactional.id", id);
    producer.init_transactions(PATIENCE).unwrap();
    producer
}

fn send(producer: &Producer, to: &TopicPartition, values: &[impl AsRef<str>]) {
    for value in values {
        let record = BaseRecord::<(), _>::to(&to.topic).partition(to.index).payload(value.as_ref());
        producer.send(record).unwrap();
    }
    producer.flush(PATIENCE).unwrap();
}

fn follow(client: &Client, partition: &TopicPartition, offset: i64) -> (Consumer, Deliveries) {
    let (consumer, deliveries) = Consumer::start(client, ConsumerOptions::default());
    consumer.assign(partition, Position::at(offset));
    (consumer, deliveries)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_codec_of_a_stock_producer_is_read() {
    let (kafka, client) = broker();
    for codec in ["none", "gzip", "snappy", "lz4", "zstd"] {
        let partition = create(&client, &format!("codec-{codec}"), 1, 1).await;
        let values: Vec<_> = (0..3000).map(|n| format!("{codec} {n:0100}")).collect();
        send(&producer(&kafka, "compression.codec", codec), &partition, &values);
        let (_consumer, mut deliveries) = follow(&client, &partition, 7);
        assert_eq!(read_until(&mut deliveries, &values[2999]).await, values[7..]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_codec_of_the_java_library_is_read() {
    let (_kafka, client) = broker();
    for codec in ["gzip", "snappy", "lz4", "zstd"] {
        // The broker compresses what it stores with the code that Java producers use.
        let (name, settings) =
            (format!("java-{codec}"), vec![("compression.type".into(), codec.into())]);
        let partition = TopicPartition::new(name.as_str(), 0);
        client
            .create_topic(&NewTopic { name, partitions: 1, replicas: 1, settings })
            .await
            .unwrap();
        let values: Vec<_> = (0..3000).map(|n| format!("{codec} {n:0100}")).collect();
        append(&client, &partition, &values.iter().map(String::as_str).collect::<Vec<_>>()).await;
        let (_consumer, mut deliveries) = follow(&client, &partition, 0);
        assert_eq!(read_until(&mut deliveries, &values[2999]).await, values);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_consumer_reads_our_batches() {
    let (kafka, client) = broker();
    let partition = create(&client, "ours", 1, 1).await;
    append(&client, &partition, &["first"]).await;
    let connection = client.connect_to_leader(&partition).await.unwrap();
    let mut writer = BatchWriter::default();
    for compression in [Compression::None, Compression::Lz4] {
        writer.push(Some(b"key"), Some(&[7; 200_000]), &[("name", b"header")]);
        connection.produce_one(&partition, writer.finish(None, compression)).await.unwrap();
    }

    let consumer: BaseConsumer = (ClientConfig::new().set("bootstrap.servers", kafka.bootstrap()))
        .set("group.id", "ours")
        .set("check.crcs", "true")
        .create()
        .unwrap();
    let mut assignment = TopicPartitionList::new();
    assignment.add_partition_offset("ours", 0, Offset::Offset(1)).unwrap();
    consumer.assign(&assignment).unwrap();
    for _ in 0..2 {
        let message = consumer.poll(PATIENCE).unwrap().unwrap();
        assert_eq!(
            (message.key(), message.payload()),
            (Some(&b"key"[..]), Some(&[7; 200_000][..]))
        );
        assert_eq!(message.headers().unwrap().get(0).value, Some(&b"header"[..]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn aborted_records_are_never_delivered() {
    let (kafka, client) = broker();
    let partition = create(&client, "interleaved", 1, 1).await;
    let (one, other) = (transactional(&kafka, "one"), transactional(&kafka, "other"));
    for producer in [&one, &other] {
        producer.begin_transaction().unwrap();
    }
    send(&one, &partition, &["aborted 1"]);
    send(&other, &partition, &["a"]);
    send(&one, &partition, &["aborted 2"]);
    one.abort_transaction(PATIENCE).unwrap();
    one.begin_transaction().unwrap();
    send(&one, &partition, &["b"]);
    other.commit_transaction(PATIENCE).unwrap();
    one.commit_transaction(PATIENCE).unwrap();
    one.begin_transaction().unwrap();
    send(&one, &partition, &["aborted 3"]);
    one.abort_transaction(PATIENCE).unwrap();
    append(&client, &partition, &["c"]).await;

    // One batch a fetch makes every fetch start somewhere inside a transaction.
    for partition_bytes in [1, 1 << 20] {
        let options = ConsumerOptions { partition_bytes, ..ConsumerOptions::default() };
        let (consumer, mut deliveries) = Consumer::start(&client, options);
        consumer.assign(&partition, Position::at(0));
        assert_eq!(read_until(&mut deliveries, "c").await, ["a", "b", "c"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_transaction_holds_up_only_its_own_partition() {
    let (kafka, client) = broker();
    let (held, free) = (create(&client, "open", 2, 1).await, TopicPartition::new("open", 1));
    let producer = transactional(&kafka, "open");
    producer.begin_transaction().unwrap();
    send(&producer, &held, &["inside"]);
    append(&client, &held, &["behind"]).await;
    append(&client, &free, &["free"]).await;

    let (consumer, mut deliveries) = follow(&client, &held, 0);
    consumer.assign(&free, Position::at(0));
    assert_eq!(read_until(&mut deliveries, "free").await, ["free"]);
    assert_eq!(client.offsets("open", OffsetOf::StableEnd).await.unwrap(), [0, 1]);
    assert_eq!(client.offsets("open", OffsetOf::End).await.unwrap(), [2, 1]);
    producer.commit_transaction(PATIENCE).unwrap();
    assert_eq!(read_until(&mut deliveries, "behind").await, ["inside", "behind"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_numbered_batch_is_appended_once_and_only_in_turn() {
    let (_kafka, client) = broker();
    let partition = create(&client, "numbered", 1, 1).await;
    append(&client, &partition, &["first"]).await;
    let producer_id = client.new_producer_id().await.unwrap();
    let connection = client.connect_to_leader(&partition).await.unwrap();
    let [first, again, second, early] = [0, 0, 1, 5].map(|base_sequence| {
        let mut writer = BatchWriter::default();
        writer.push(None, None, &[]);
        let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence };
        connection.produce_one(&partition, writer.finish(Some(sequence), Compression::None))
    });
    assert_eq!([second.await.unwrap(), again.await.unwrap(), first.await.unwrap()], [2, 1, 1]);
    assert_eq!(early.await.unwrap_err().code(), Some(ErrorCode::OutOfOrderSequenceNumber));
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_deleted_records_is_reported() {
    let (_kafka, client) = broker();
    let partition = create(&client, "deleted", 1, 1).await;
    append(&client, &partition, &["a", "b", "c"]).await;
    client.delete_records(&partition, 2).await.unwrap();
    assert_eq!(client.offset(&partition, OffsetOf::Start).await.unwrap(), 2);

    let (_consumer, mut deliveries) = follow(&client, &partition, 1);
    let content = deliveries.next().await.content;
    let Content::Failed { error, .. } = content else { panic!("unexpected {content:?}") };
    assert_eq!(error.code(), Some(ErrorCode::OffsetOutOfRange));
}
