//! The simplest ledger that keeps the contract: the serial model between a consumer and a producer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use ledgerline_kafka::{Client, NewTopic, TopicPartition};
use ledgerline_trials::Stream;
use ledgerline_trials::bench::QueuedProducer;
use ledgerline_trials::model::Model;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

pub async fn create_topics(brokers: &str, replicas: i16) {
    let client = Client::new([brokers]);
    for stream in Stream::ALL {
        for name in [stream.name(), stream.results_topic(), stream.posted_topic()] {
            let settings = vec![("min.insync.replicas".into(), replicas.min(2).to_string())];
            let partitions =
                if name == stream.posted_topic() { 1 } else { stream.partitions() as i32 };
            let topic = NewTopic { name: name.into(), partitions, replicas, settings };
            client.create_topic(&topic).await.unwrap();
        }
    }
}

pub fn partitions_of(topic_of: fn(Stream) -> &'static str) -> Vec<TopicPartition> {
    let of_stream = |stream: Stream| {
        (0..stream.partitions() as i32).map(move |at| TopicPartition::new(topic_of(stream), at))
    };
    Stream::ALL.into_iter().flat_map(of_stream).collect()
}

pub fn stock_config(brokers: &str) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", brokers).set("topic.metadata.refresh.interval.ms", "500");
    config
}

/// Runs until it is dropped.
pub struct SerialLedger {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl SerialLedger {
    pub fn start(brokers: &str, mut model: Model) -> SerialLedger {
        let consumer: BaseConsumer =
            stock_config(brokers).set("group.id", "serial").create().unwrap();
        let mut partitions = TopicPartitionList::new();
        for stream in Stream::ALL {
            for index in 0..stream.partitions() as i32 {
                partitions.add_partition_offset(stream.name(), index, Offset::Beginning).unwrap();
            }
        }
        consumer.assign(&partitions).unwrap();
        let stop = Arc::new(AtomicBool::new(false));
        let (stopped, brokers) = (stop.clone(), brokers.to_owned());
        let thread = std::thread::spawn(move || {
            let results = partitions_of(Stream::results_topic);
            let (producer, mut position) = (QueuedProducer::start(&brokers, results).unwrap(), 0);
            while !stopped.load(Ordering::Relaxed) {
                if let Some(Ok(input)) = consumer.poll(Duration::from_millis(50)) {
                    answer(&mut model, &input, position, &producer);
                    position += 1;
                }
            }
        });
        SerialLedger { stop, thread: Some(thread) }
    }
}

fn answer(model: &mut Model, input: &BorrowedMessage, position: u64, producer: &QueuedProducer) {
    let (stream, value) = (Stream::named(input.topic()).unwrap(), input.payload().unwrap());
    let event: serde_json::Value = serde_json::from_slice(value).unwrap();
    let (offset, id) = (input.offset(), event["id"].as_str().unwrap());
    let outcome = model.run(stream, value);
    let result =
        format!(r#"{{"offset":{offset},"epoch":1,"position":{position},"id":"{id}",{outcome}}}"#);
    let partition = TopicPartition::new(stream.results_topic(), input.partition());
    producer.send(&partition, Some(id.as_bytes()), result.as_bytes());
}

impl Drop for SerialLedger {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        // If the thread panicked, results are missing, and the test says so.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
