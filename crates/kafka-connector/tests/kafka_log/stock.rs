//! What users and operators do to Kafka, through librdkafka.

use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer as _, ThreadedProducer};

use super::*;

pub struct Producer {
    pub inner: ThreadedProducer<DefaultProducerContext>,
    topic: String,
}

impl Producer {
    pub fn send(&self, partition: i32, values: &[impl AsRef<str>]) {
        self.send_raw(partition, values.iter().map(|value| Some(value.as_ref())));
    }

    pub fn send_raw<'a>(&self, partition: i32, values: impl IntoIterator<Item = Option<&'a str>>) {
        for payload in values {
            let record = BaseRecord::<(), str>::to(&self.topic).partition(partition);
            self.inner.send(BaseRecord { payload, ..record }).unwrap();
        }
        self.inner.flush(PATIENCE).unwrap();
    }
}

impl Ledger {
    pub fn producer(&self, settings: &[(&str, &str)]) -> Producer {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", self.kafka.bootstrap()).set("message.max.bytes", "9000000");
        config.extend(settings.iter().map(|(name, value)| (name.to_string(), value.to_string())));
        Producer { inner: config.create().unwrap(), topic: self.source().to_owned() }
    }

    pub fn send(&self, partition: i32, values: &[impl AsRef<str>]) {
        self.producer(&[]).send(partition, values);
    }

    pub fn open_transaction(&self) -> Producer {
        let producer = self.producer(&[("transactional.id", self.source())]);
        producer.inner.init_transactions(PATIENCE).unwrap();
        producer.inner.begin_transaction().unwrap();
        producer
    }

    pub async fn delete_topic(&self, topic: &str) {
        let admin: AdminClient<DefaultClientContext> =
            ClientConfig::new().set("bootstrap.servers", self.kafka.bootstrap()).create().unwrap();
        admin.delete_topics(&[topic], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
        while self.client.topic(topic).await.is_ok() {}
    }

    pub async fn create_topic(&self, name: &str, partitions: i32, settings: &[(&str, &str)]) {
        let settings = settings.iter().map(|(name, value)| (name.to_string(), value.to_string()));
        let (name, settings) = (name.to_owned(), settings.collect());
        let topic = ledgerline_kafka::NewTopic { name, partitions, replicas: 1, settings };
        self.client.create_topic(&topic).await.unwrap();
    }

    pub async fn delete_input_before(&self, offset: i64) {
        let partition = ledgerline_kafka::TopicPartition::new(self.source(), 0);
        self.client.delete_records(&partition, offset).await.unwrap();
    }
}
