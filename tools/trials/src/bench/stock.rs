//! The load through stock Kafka clients: librdkafka in this process, and any other as a program.

use std::collections::HashMap;
use std::io::Write;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, DeliveryResult, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use rustix::io::ioctl_fionread;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::kafka::{Books, KafkaLink, Leg};
use super::pacer::ROUTES;
use super::producer::Feed;
use crate::model::Answer;
use crate::verify::kafka::stock_config;

const PRODUCER_SETTINGS: &str =
    include_str!("../../../../examples/clients/kafka/librdkafka-producer.properties");
const CONSUMER_SETTINGS: &str =
    include_str!("../../../../examples/clients/kafka/librdkafka-consumer.properties");
const PROGRAM_IS_DEAF: &str = "the client program takes no more input";
const CONSUMERS: usize = 2;
const POLL_WAIT: Duration = Duration::from_millis(50);

struct Deliveries {
    books: Arc<Books>,
    failure: Arc<Mutex<Option<String>>>,
}

impl ClientContext for Deliveries {}

impl ProducerContext for Deliveries {
    type DeliveryOpaque = usize;

    fn delivery(&self, outcome: &DeliveryResult<'_>, route: usize) {
        match outcome {
            Ok(_) => self.books.acknowledged(route, 1),
            Err((error, _)) => *self.failure.lock() = Some(error.to_string()),
        }
    }
}

fn configure<'a>(link: &KafkaLink, lines: impl Iterator<Item = &'a str>) -> Result<ClientConfig> {
    let mut config = stock_config(&link.target.security);
    config.set("bootstrap.servers", &link.target.brokers);
    for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (name, value) = line.split_once('=').context("write a setting as NAME=VALUE")?;
        config.set(name, value);
    }
    Ok(config)
}

pub(super) fn start_librdkafka(
    link: &KafkaLink,
    tuned: bool,
    settings: &[String],
    books: &Arc<Books>,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<()> {
    let [producing, consuming] =
        if tuned { [PRODUCER_SETTINGS, CONSUMER_SETTINGS] } else { [""; 2] };
    let lines = producing.lines().chain(settings.iter().map(String::as_str));
    let mut config = configure(link, lines)?;
    // The run's own limit on waiting bounds the queue.
    config.set("queue.buffering.max.messages", "0").set("queue.buffering.max.kbytes", "2000000");
    let failure = Arc::new(Mutex::new(None));
    let context = || Deliveries { books: books.clone(), failure: failure.clone() };
    let producers: Vec<ThreadedProducer<_>> = (0..link.target.producers.get())
        .map(|_| config.create_with_context(context()))
        .collect::<Result<_, _>>()?;

    let stopped = CancellationToken::new();
    let config = configure(link, consuming.lines().chain(["group.id=bench"]))?;
    for legs in link.legs.chunks(link.legs.len().div_ceil(CONSUMERS)) {
        let (consumer, legs) = (config.create()?, legs.to_vec());
        let (books, stopped) = (books.clone(), stopped.clone());
        tasks.spawn_blocking(move || consume(&consumer, &legs, &books, &stopped));
    }

    let legs = link.legs.clone();
    let (books, stop_consumers) = (books.clone(), stopped.drop_guard());
    tasks.spawn(async move {
        let _stop_consumers = stop_consumers;
        loop {
            books.filled().notified().await;
            for Leg { route, source, producer, .. } in &legs {
                let producer = &producers[*producer];
                books.take(*route, usize::MAX, |json| {
                    let record = BaseRecord::<(), _, _>::with_opaque_to(&source.topic, *route);
                    if let Err((error, _)) =
                        producer.send(record.payload(json).partition(source.index))
                    {
                        *failure.lock() = Some(error.to_string());
                    }
                });
            }
            if let Some(error) = failure.lock().take() {
                bail!("librdkafka could not send an event: {error}");
            }
        }
    });
    Ok(())
}

fn consume(
    consumer: &BaseConsumer,
    legs: &[Leg],
    books: &Books,
    stopped: &CancellationToken,
) -> Result<()> {
    let places =
        legs.iter().enumerate().map(|(at, it)| ((&*it.results.topic, it.results.index), at));
    let places: HashMap<_, _> = places.collect();
    let mut offsets: Vec<_> = legs.iter().map(|leg| leg.results_end).collect();
    let assign = |offsets: &[i64]| {
        let mut assignment = TopicPartitionList::new();
        for (Leg { results, .. }, &offset) in legs.iter().zip(offsets) {
            assignment.add_partition_offset(
                &results.topic,
                results.index,
                Offset::Offset(offset),
            )?;
        }
        consumer.assign(&assignment)
    };
    assign(&offsets)?;
    while !stopped.is_cancelled() {
        match consumer.poll(POLL_WAIT) {
            Some(Ok(result)) => {
                let at = places[&(result.topic(), result.partition())];
                offsets[at] = result.offset() + 1;
                books.answered(
                    legs[at].route,
                    [Answer::parse(result.payload().unwrap_or_default())],
                )?;
            }
            // The ledger writes results that Kafka has lost to the same offsets again.
            Some(Err(KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset))) => {
                std::thread::sleep(POLL_WAIT);
                assign(&offsets)?;
            }
            // It reports each broken connection, and mends it by itself.
            _ => {}
        }
    }
    Ok(())
}

/// Starts the program, and waits until it has read which partitions to use. A JVM can take longer
/// over that than a short run lasts.
pub(super) async fn launch(link: &KafkaLink, words: &[String], wait: Duration) -> Result<Child> {
    let (program, arguments) = words.split_first().context("name a client program")?;
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().with_context(|| format!("cannot run `{program}`"))?;
    let mut opening = format!("{}\n", link.target.brokers);
    for Leg { route, source, results, results_end, producer, .. } in &link.legs {
        opening += &format!(
            "{route} {} {} {} {results_end} {producer}\n",
            source.topic, results.topic, source.index
        );
    }
    let input = child.stdin.as_mut().expect("it is piped");
    let deadline = Instant::now() + wait;
    input.write_all((opening + "\n").as_bytes()).await.context(PROGRAM_IS_DEAF)?;
    while ioctl_fionread(child.stdin.as_ref().expect("it is piped"))? > 0 {
        if let Some(status) = child.try_wait()? {
            bail!("the client program ended at its start ({status})");
        }
        ensure!(Instant::now() < deadline, "the client program read nothing within {wait:?}");
        tokio::time::sleep(POLL_WAIT).await;
    }
    Ok(child)
}

pub(super) fn start_program(mut child: Child, books: &Arc<Books>, tasks: &mut JoinSet<Result<()>>) {
    let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    tasks.spawn(feed_program(input, books.clone()));
    let books = books.clone();
    tasks.spawn(async move {
        let (mut output, mut line) = (BufReader::with_capacity(1 << 16, output), Vec::new());
        while output.read_until(b'\n', &mut line).await? > 0 {
            let mut words = line.trim_ascii_end().splitn(2, |byte| *byte == b' ');
            let route = words.next().and_then(|word| str::from_utf8(word).ok()?.parse().ok());
            let route = route.unwrap_or(ROUTES);
            ensure!(route < ROUTES, "the client program said: {}", line.escape_ascii());
            match words.next() {
                None => books.acknowledged(route, 1),
                Some(result) => books.answered(route, [Answer::parse(result)])?,
            }
            line.clear();
        }
        bail!("the client program ended in mid-run ({})", child.wait().await?)
    });
}

async fn feed_program(mut input: ChildStdin, books: Arc<Books>) -> Result<()> {
    let mut lines = Vec::new();
    loop {
        input.write_all(&lines).await.context(PROGRAM_IS_DEAF)?;
        lines.clear();
        books.filled().notified().await;
        for route in 0..ROUTES {
            books.take(route, usize::MAX, |json| {
                _ = write!(lines, "{route} ");
                lines.extend_from_slice(json);
                lines.push(b'\n');
            });
        }
    }
}
