//! The simplest ledger that keeps the contract: the serial model between a consumer and a producer.

use std::thread::JoinHandle;
use std::time::Duration;

use ledgerline_kafka::{
    Client, Consumer, ConsumerOptions, Content, Delivery, NewTopic, Position, Record, Scratch,
    TopicPartition,
};
use ledgerline_trials::Stream;
use ledgerline_trials::bench::QueuedProducer;
use ledgerline_trials::model::Model;
use rdkafka::ClientConfig;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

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

/// Runs until it is dropped. It uses no librdkafka, whose consumer can stick when brokers fail, and
/// then never closes.
pub struct SerialLedger {
    stop: CancellationToken,
    thread: Option<JoinHandle<()>>,
}

impl SerialLedger {
    pub fn start(brokers: &str, model: Model) -> SerialLedger {
        let stop = CancellationToken::new();
        let (stopped, brokers) = (stop.clone(), brokers.to_owned());
        let thread = std::thread::spawn(move || {
            let results = partitions_of(Stream::results_topic);
            let producer = QueuedProducer::start(&brokers, results).unwrap();
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(stopped.run_until_cancelled(serve(&brokers, model, &producer)));
            if let Err(error) = producer.finish(Duration::ZERO) {
                eprintln!("The serial ledger left results unwritten: {error:#}");
            }
        });
        SerialLedger { stop, thread: Some(thread) }
    }
}

async fn serve(brokers: &str, mut model: Model, producer: &QueuedProducer) {
    let client = Client::new([brokers]);
    let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
    partitions_of(Stream::name).iter().for_each(|it| consumer.assign(it, Position::at(0)));
    let (mut scratch, mut position) = (Scratch::default(), 0);
    loop {
        let Delivery { partition, content, .. } = deliveries.next().await;
        let fetched = match content {
            Content::Records(fetched) => fetched,
            // A broker that lags may not know the topic. The consumer goes on trying.
            Content::Failed { error, .. } => {
                eprintln!("The serial ledger cannot read {partition}: {error}");
                continue;
            }
            Content::Diverged { .. } => panic!("{partition}: {content:?}"),
        };
        let answer_next = |input: Record| {
            answer(&mut model, &partition, &input, position, producer);
            position += 1;
        };
        fetched.for_each(&mut scratch, answer_next).unwrap();
    }
}

fn answer(
    model: &mut Model,
    source: &TopicPartition,
    input: &Record,
    position: u64,
    producer: &QueuedProducer,
) {
    let (stream, value) = (Stream::named(&source.topic).unwrap(), input.value.unwrap());
    let event: serde_json::Value = serde_json::from_slice(value).unwrap();
    let (offset, id) = (input.offset, event["id"].as_str().unwrap());
    let outcome = model.run(stream, value);
    let result =
        format!(r#"{{"offset":{offset},"epoch":1,"position":{position},"id":"{id}",{outcome}}}"#);
    let partition = TopicPartition::new(stream.results_topic(), source.index);
    producer.send(&partition, Some(id.as_bytes()), result.as_bytes());
}

impl Drop for SerialLedger {
    fn drop(&mut self) {
        self.stop.cancel();
        // If the thread panicked, results are missing, and the test says so.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
