//! The standard load through librdkafka with its usual settings, as a check on `bench`.
//!
//! `stock_load BROKERS WALLETS RATE WARMUP_SECONDS SECONDS PRODUCERS [PRODUCER_SETTING=VALUE]...`
//!
//! librdkafka sends one request for each partition, and compresses nothing, so brokers have more to
//! do than under `bench`. Nothing else may send events meanwhile.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail, ensure};
use ledgerline_trials::Stream;
use ledgerline_trials::load::{Accounts, Generator, Load, fresh_seed};
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};

/// Each reads every fourth partition.
const CONSUMERS: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(30);

struct Run {
    config: ClientConfig,
    /// They take the partitions in turn.
    producers: u32,
    producer_settings: Vec<(String, String)>,
    accounts: Accounts,
    seed: u64,
    rate: u64,
    events: u64,
    warmup: Duration,
    start: Instant,
    start_ms: u64,
    /// By stream and partition, when each unanswered event was due.
    awaited: Vec<Vec<Mutex<VecDeque<Duration>>>>,
    is_sent: AtomicBool,
}

/// How long after it was due Kafka acknowledged each measured event, in microseconds.
struct Acknowledgements {
    start: Instant,
    warmup: Duration,
    latencies: Mutex<Vec<u32>>,
}

impl ClientContext for Acknowledgements {}

impl ProducerContext for Acknowledgements {
    /// When the event was due, in microseconds from the start.
    type DeliveryOpaque = usize;

    fn delivery(&self, _: &DeliveryResult<'_>, due: usize) {
        let due = Duration::from_micros(due as u64);
        if due >= self.warmup {
            self.latencies.lock().push((self.start.elapsed() - due).as_micros() as u32);
        }
    }
}

fn main() -> Result<()> {
    let (settings, arguments): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|word| word.contains('='));
    let settings = settings.iter().filter_map(|word| word.split_once('='));
    let numbers = arguments.iter().skip(1).map(|word| word.parse());
    let &[wallets, rate, warmup, seconds, producers] = &*numbers.collect::<Result<Vec<u64>, _>>()? else {
        bail!("give BROKERS WALLETS RATE WARMUP_SECONDS SECONDS PRODUCERS [PRODUCER_SETTING=VALUE]...");
    };
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", &arguments[0]);
    let queues = |stream: &Stream| (0..stream.partitions()).map(|_| Mutex::default()).collect();
    let run = &Run {
        config,
        producers: producers.try_into()?,
        producer_settings: settings.map(|(name, value)| (name.into(), value.into())).collect(),
        warmup: Duration::from_secs(warmup),
        accounts: Accounts::new(wallets)?,
        seed: fresh_seed(),
        rate,
        events: rate * (warmup + seconds),
        start: Instant::now() + Duration::from_secs(2),
        start_ms: SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64,
        awaited: Stream::ALL.iter().map(queues).collect(),
        is_sent: AtomicBool::new(false),
    };
    let consumers = (0..CONSUMERS).map(|client| run.subscribe(client)).collect::<Result<Vec<_>>>()?;
    let mut by_second = vec![Vec::new(); (warmup + seconds) as usize];
    let acknowledged = scope(|threads| {
        let reading: Vec<_> =
            consumers.iter().map(|it| threads.spawn(|| run.consume(it))).collect();
        let sending: Vec<_> = (0..run.producers).map(|it| threads.spawn(move || run.send(it))).collect();
        let sent = sending.into_iter().map(|thread| thread.join().expect("it ends"));
        let sent: Result<Vec<_>> = sent.collect();
        run.is_sent.store(true, Relaxed);
        for thread in reading {
            for (all, some) in by_second.iter_mut().zip(thread.join().expect("it ends")?) {
                all.extend(some);
            }
        }
        sent
    })?;
    let [p50, p99] = [0.5, 0.99].map(|share| quantile_ms(&mut acknowledged.concat(), share));
    println!("until Kafka acknowledged: p50_ms={p50:.1} p99_ms={p99:.1}");
    let measured = &mut by_second[warmup as usize..];
    let worst = measured.iter_mut().map(|it| quantile_ms(it, 0.99)).fold(0.0, f64::max);
    let mut all = measured.concat();
    ensure!(all.len() as u64 == rate * seconds, "only {} events got a result", all.len());
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| quantile_ms(&mut all, share));
    println!("p50_ms={p50:.1} p99_ms={p99:.1} p999_ms={p999:.1} worst_second_ms={worst:.1}");
    Ok(())
}

fn quantile_ms(microseconds: &mut [u32], share: f64) -> f64 {
    if microseconds.is_empty() {
        return f64::INFINITY;
    }
    let index = (microseconds.len() as f64 * share) as usize;
    f64::from(*microseconds.select_nth_unstable(index).1) / 1e3
}

impl Run {
    fn send(&self, client: u32) -> Result<Vec<u32>> {
        let mut config = self.config.clone();
        config.set("enable.idempotence", "true").extend(self.producer_settings.clone());
        let (start, warmup, latencies) = (self.start, self.warmup, Mutex::default());
        let producer: ThreadedProducer<_> =
            config.create_with_context(Acknowledgements { start, warmup, latencies })?;
        let mut generator = Generator::new(self.accounts, Load::STANDARD, self.seed)?;
        let (mut json, mut now) = (Vec::new(), Instant::now());
        for number in 0..self.events {
            let due = Duration::from_nanos(number * 1_000_000_000 / self.rate);
            while now < self.start + due {
                sleep(Duration::from_millis(1));
                now = Instant::now();
            }
            let draft = generator.next(self.start_ms + due.as_millis() as u64);
            if draft.partition % self.producers == client {
                json.clear();
                draft.write_json(&mut json);
                self.awaited[draft.stream as usize][draft.partition as usize].lock().push_back(due);
                let (topic, opaque) = (draft.stream.name(), due.as_micros() as usize);
                let record =
                    || BaseRecord::<(), _, _>::with_opaque_to(topic, opaque).payload(&json);
                while producer.send(record().partition(draft.partition as i32)).is_err() {
                    ensure!(self.start.elapsed() < due + PATIENCE, "Kafka takes no more events");
                    sleep(Duration::from_millis(1));
                }
            }
        }
        producer.flush(PATIENCE)?;
        Ok(std::mem::take(&mut producer.context().latencies.lock()))
    }

    fn subscribe(&self, client: u32) -> Result<BaseConsumer> {
        let mut config = self.config.clone();
        config.set("group.id", "stock-load").set("enable.auto.commit", "false");
        let consumer: BaseConsumer = config.create()?;
        let mut assignment = TopicPartitionList::new();
        for stream in Stream::ALL {
            for index in (client..stream.partitions()).step_by(CONSUMERS as usize) {
                let (topic, index) = (stream.results_topic(), index as i32);
                let (_, end) = consumer.fetch_watermarks(topic, index, PATIENCE)?;
                assignment.add_partition_offset(topic, index, Offset::Offset(end))?;
            }
        }
        consumer.assign(&assignment)?;
        Ok(consumer)
    }

    /// Latencies in microseconds, by the second in which their events were due.
    fn consume(&self, consumer: &BaseConsumer) -> Result<Vec<Vec<u32>>> {
        let mut by_second = vec![Vec::new(); (self.events / self.rate) as usize];
        loop {
            let Some(result) = consumer.poll(Duration::from_secs(2)).transpose()? else {
                if self.is_sent.load(Relaxed) {
                    return Ok(by_second);
                }
                continue;
            };
            let stream = Stream::ALL.iter().position(|it| it.results_topic() == result.topic());
            let awaited = &self.awaited[stream.expect("it was assigned")];
            let due = awaited[result.partition() as usize].lock().pop_front();
            let due = due.ok_or_else(|| anyhow!("a result answers somebody else's event"))?;
            by_second[due.as_secs() as usize].push((self.start.elapsed() - due).as_micros() as u32);
        }
    }
}
