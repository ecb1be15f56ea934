//! librdkafka with its default settings, behind the arguments and the output of Clients.java.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext, Rebalance};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message};

use crate::programs::{Console, Running};
use crate::stage::PATIENCE;

const SOURCE: &str = "payments";
const RESULTS: &str = "payments.results";

struct Printer(Arc<Console>);

impl Printer {
    fn print(&self, record: &impl Message, value: Option<&[u8]>) {
        let value = String::from_utf8_lossy(value.unwrap());
        self.0.lines.lock().push(format!("{} {} {value}", record.partition(), record.offset()));
    }
}

impl ClientContext for Printer {}

impl ProducerContext for Printer {
    /// Whether to print the key for the value.
    type DeliveryOpaque = Box<bool>;

    fn delivery(&self, delivery: &DeliveryResult<'_>, by_key: Box<bool>) {
        match delivery {
            Ok(record) => self.print(record, if *by_key { record.key() } else { record.payload() }),
            Err((error, _)) => self.0.lines.lock().push(error.to_string()),
        }
    }
}

impl ConsumerContext for Printer {
    fn post_rebalance(&self, _: &BaseConsumer<Self>, rebalance: &Rebalance<'_>) {
        if matches!(rebalance, Rebalance::Assign(partitions) if partitions.count() > 0) {
            self.0.lines.lock().push("assigned".into());
        }
    }
}

pub fn start(is_idempotent: bool, arguments: &[&str]) -> Running {
    let arguments = Vec::from_iter(arguments.iter().map(|it| it.to_string()));
    Running::thread(move |console| {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", &arguments[1]);
        if arguments[0] == "consume" {
            let topics = arguments.get(3).map_or(RESULTS, String::as_str);
            return consume(config.set("group.id", &arguments[2]), topics, console);
        }
        config.set("enable.idempotence", is_idempotent.to_string());
        if arguments[0] == "send" {
            return send(&config, console);
        }
        for codec in &arguments[4..] {
            config.set("compression.codec", codec.replace("default", "none"));
            produce(
                &config,
                &format!("{}{codec}", arguments[2]),
                arguments[3].parse().unwrap(),
                console,
            );
        }
    })
}

fn produce(config: &ClientConfig, label: &str, count: usize, console: &Arc<Console>) {
    let producer: ThreadedProducer<_> =
        config.create_with_context(Printer(console.clone())).unwrap();
    // Otherwise it would put all records into one batch while it connects.
    producer.client().fetch_metadata(Some(SOURCE), PATIENCE).unwrap();
    for number in 0..count {
        let (key, value) = (number.to_string(), format!("{label}:{number:0100}"));
        producer
            .send(BaseRecord::with_opaque_to(SOURCE, Box::new(false)).key(&key).payload(&value))
            .unwrap();
        if number % 50 == 49 {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    producer.flush(PATIENCE).unwrap();
}

fn send(config: &ClientConfig, console: &Arc<Console>) {
    let producer: ThreadedProducer<_> =
        config.create_with_context(Printer(console.clone())).unwrap();
    while !console.should_stop.load(Relaxed) || !console.input.lock().is_empty() {
        let input = std::mem::take(&mut *console.input.lock());
        for line in input.lines() {
            let [topic, key, hex] = Vec::from_iter(line.split(' ')).try_into().unwrap();
            let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..][..2], 16));
            let value: Option<Vec<u8>> = bytes.map(Result::ok).collect();
            let record = BaseRecord::with_opaque_to(topic, Box::new(true)).key(key);
            producer.send(BaseRecord { payload: value.as_ref(), ..record }).unwrap();
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    producer.flush(PATIENCE).unwrap();
}

fn consume(config: &mut ClientConfig, topics: &str, console: &Arc<Console>) {
    let config = config.set("auto.offset.reset", "earliest");
    let consumer: BaseConsumer<_> = config.create_with_context(Printer(console.clone())).unwrap();
    consumer.subscribe(&Vec::from_iter(topics.split(','))).unwrap();
    while !console.should_stop.load(Relaxed) {
        // Its errors only report connections that it will make again.
        if let Some(Ok(record)) = consumer.poll(Duration::from_millis(100)) {
            consumer.context().print(&record, record.payload());
        }
    }
}
