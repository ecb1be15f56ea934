//! The load through stock Kafka clients: librdkafka in this process, and any other as a program.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_kafka::{OffsetOf, TopicPartition};
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext, Rebalance};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use rustix::io::ioctl_fionread;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::kafka::{Books, KafkaLink, Leg};
use super::pacer::ROUTES;
use crate::load::fresh_seed;
use crate::model::Answer;
use crate::verify::kafka::stock_config;

/// Of producers, and of consumers. The files are copies of those in `examples/clients/kafka`,
/// because a packaged crate has only its own folder.
const SETTINGS: [&str; 2] = [
    include_str!("../../settings/librdkafka-producer.properties"),
    include_str!("../../settings/librdkafka-consumer.properties"),
];
const NATIVE_SETTINGS: [&str; 2] = [
    include_str!("../../settings/native/librdkafka-producer.properties"),
    include_str!("../../settings/native/librdkafka-consumer.properties"),
];
const PROGRAM_IS_DEAF: &str = "the client program takes no more input";
/// In all, or in each group.
const CONSUMERS: usize = 2;
const PIPE_BYTES: usize = 64 << 10;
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

/// A group's member, with the routes of this part's partitions. It leaves the others alone.
struct Member(HashMap<i32, usize>);

impl ClientContext for Member {}

impl ConsumerContext for Member {
    fn post_rebalance(&self, consumer: &BaseConsumer<Self>, rebalance: &Rebalance<'_>) {
        let Rebalance::Assign(assigned) = rebalance else { return };
        eprintln!("a member was assigned {} partitions", assigned.count());
        let mut others = TopicPartitionList::new();
        for it in assigned.elements().iter().filter(|it| !self.0.contains_key(&it.partition())) {
            others.add_partition(it.topic(), it.partition());
        }
        // If this fails, their results are only read in vain.
        _ = consumer.pause(&others);
    }
}

/// Makes a new group for each results topic, which begins at the topic's end.
pub(super) async fn found_groups(link: &KafkaLink) -> Result<BTreeMap<String, String>> {
    let mut groups = BTreeMap::new();
    for topic in BTreeSet::from_iter(link.legs.iter().map(|leg| leg.results.topic.to_string())) {
        let group = format!("{topic}.bench-{:x}", fresh_seed() ^ link.producer_id.cast_unsigned());
        let ends = (0..).zip(link.client.offsets(&topic, OffsetOf::End).await?);
        let ends = Vec::from_iter(ends.map(|(at, end)| (TopicPartition::new(&*topic, at), end)));
        link.client.commit(&group, &ends).await.context("cannot make a consumer group")?;
        groups.insert(topic, group);
    }
    Ok(groups)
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
    let advised = if link.target.is_native { NATIVE_SETTINGS } else { SETTINGS };
    let [producing, consuming] = if tuned { advised } else { [""; 2] };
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
    for (topic, group) in link.groups.iter().flat_map(|it| [it; CONSUMERS]) {
        let legs = link.legs.iter().filter(|leg| *leg.results.topic == **topic);
        let member = Member(legs.map(|leg| (leg.results.index, leg.route)).collect());
        let consumer: BaseConsumer<_> =
            config.clone().set("group.id", group).create_with_context(member)?;
        consumer.subscribe(&[topic])?;
        let (books, stopped) = (books.clone(), stopped.clone());
        tasks.spawn_blocking(move || consume_in_group(&consumer, &books, &stopped));
    }
    let shares = link.legs.chunks(link.legs.len().div_ceil(CONSUMERS));
    for legs in shares.filter(|_| link.groups.is_empty()) {
        let (consumer, legs) = (config.create()?, legs.to_vec());
        let (books, stopped) = (books.clone(), stopped.clone());
        tasks.spawn_blocking(move || consume(&consumer, &legs, &books, &stopped));
    }

    let legs = link.legs.clone();
    let mut woken_at = (tuned && link.target.is_native).then(Instant::now);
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
            if woken_at.is_some_and(|at| at.elapsed() >= POLL_WAIT) {
                // A partition's new leader is not woken when the old one acknowledges its last batch.
                producers.iter().for_each(|producer| _ = producer.flush(Duration::ZERO));
                woken_at = Some(Instant::now());
            }
            if let Some(error) = failure.lock().take() {
                bail!("librdkafka could not send an event: {error}");
            }
        }
    });
    Ok(())
}

fn consume_in_group(
    consumer: &BaseConsumer<Member>,
    books: &Books,
    stopped: &CancellationToken,
) -> Result<()> {
    while !stopped.is_cancelled() {
        if let Some(Ok(result)) = consumer.poll(POLL_WAIT)
            && let Some(&route) = consumer.context().0.get(&result.partition())
        {
            books.answered(route, [Answer::parse(result.payload().unwrap_or_default())])?;
        }
    }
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
        let group = link.groups.get(&*results.topic).map_or(String::new(), |it| format!(" {it}"));
        opening += &format!(
            "{route} {} {} {} {results_end} {producer}{group}\n",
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
    let (input, mut output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    tasks.spawn(feed_program(input, books.clone()));
    let books = books.clone();
    tasks.spawn(async move {
        let mut text = Vec::with_capacity(PIPE_BYTES);
        while output.read_buf(&mut text).await? > 0 {
            let whole = text.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            book_lines(&String::from_utf8_lossy(&text[..whole]), &books)?;
            text.drain(..whole);
        }
        bail!("the client program ended in mid-run ({})", child.wait().await?)
    });
}

/// A program tells of a batch at a time, so its lines come in long runs of one route and one kind.
fn book_lines(text: &str, books: &Books) -> Result<()> {
    let lines = Vec::from_iter(text.lines().map(|it| it.split_once(' ').unwrap_or((it, ""))));
    for run in lines.chunk_by(|a, b| a.0 == b.0 && a.1.is_empty() == b.1.is_empty()) {
        let (word, result) = run[0];
        let route = word.parse().unwrap_or(ROUTES);
        ensure!(route < ROUTES, "the client program said: {word} {result}");
        match result {
            "" => books.acknowledged(route, run.len()),
            _ => books.answered(route, run.iter().map(|it| Answer::parse(it.1.as_bytes())))?,
        }
    }
    Ok(())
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

#[test]
fn stock_clients_have_the_settings_that_users_are_given() {
    let given = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/clients/kafka");
    for (folder, settings) in [("", SETTINGS), ("/native", NATIVE_SETTINGS)] {
        for (role, copy) in ["producer", "consumer"].into_iter().zip(settings) {
            let file = format!("{given}{folder}/librdkafka-{role}.properties");
            let original = std::fs::read_to_string(&file).unwrap();
            assert!(copy == original, "copy {file} to tools/trials/settings{folder}");
        }
    }
}
