//! A user's Kafka clients: librdkafka, with its defaults.

use std::time::{Duration, Instant};

use ledgerline_local::TestLedger;
use ledgerline_trials::Stream;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer as _, ThreadedProducer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::Value;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(180);

pub struct Producer(pub ThreadedProducer<DefaultProducerContext>);

impl Producer {
    pub fn new(ledger: &TestLedger, settings: &[(&str, &str)]) -> Producer {
        let mut config = config(ledger);
        config.set("enable.idempotence", "true").set("queue.buffering.max.messages", "0");
        config.extend(settings.iter().map(|(name, value)| (name.to_string(), value.to_string())));
        Producer(config.create().unwrap())
    }

    pub fn send(&self, topic: &str, partition: u32, payload: Option<&str>) {
        let record = BaseRecord::<(), str>::to(topic).partition(partition as i32);
        self.0.send(BaseRecord { payload, ..record }).unwrap();
    }

    pub fn flush(&self) {
        self.0.flush(PATIENCE).unwrap();
    }
}

/// A record of a results topic.
#[derive(Debug)]
pub struct Published {
    pub topic: String,
    pub partition: u32,
    pub key: Option<String>,
    pub result: Value,
}

/// Every results partition, from its start.
pub struct Results(BaseConsumer);

impl Results {
    pub fn new(ledger: &TestLedger) -> Results {
        Results::of(ledger, Stream::results_topic)
    }

    /// The topics of posted events, whose records hold an event and its result.
    pub fn posted(ledger: &TestLedger) -> Results {
        Results::of(ledger, Stream::posted_topic)
    }

    fn of(ledger: &TestLedger, topic_of: fn(Stream) -> &'static str) -> Results {
        let mut config = config(ledger);
        config.set("group.id", "test").set("enable.auto.commit", "false");
        let consumer: BaseConsumer = config.create().unwrap();
        let mut partitions = TopicPartitionList::new();
        for topic in Stream::ALL.map(topic_of) {
            let metadata = consumer.fetch_metadata(Some(topic), PATIENCE).unwrap();
            for index in 0..metadata.topics()[0].partitions().len() as i32 {
                partitions.add_partition_offset(topic, index, Offset::Offset(0)).unwrap();
            }
        }
        consumer.assign(&partitions).unwrap();
        Results(consumer)
    }

    pub fn next(&self) -> Published {
        let deadline = Instant::now() + PATIENCE;
        loop {
            assert!(Instant::now() < deadline, "no result came");
            if let Some(Ok(message)) = self.0.poll(Duration::from_millis(200)) {
                return Published {
                    topic: message.topic().into(),
                    partition: message.partition() as u32,
                    key: message.key().map(|key| String::from_utf8(key.into()).unwrap()),
                    result: serde_json::from_slice(message.payload().unwrap()).unwrap(),
                };
            }
        }
    }
}

pub fn config(ledger: &TestLedger) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", ledger.kafka.bootstrap());
    config
}
