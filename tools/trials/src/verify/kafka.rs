//! Histories from Kafka, read with librdkafka.
//!
//! The contract speaks of what a stock `read_committed` consumer sees, so this uses one, and not the
//! client that the ledger itself is built on. Each partition has its own, so that all are decoded
//! in parallel and none is read far ahead of the serial run. The exception is a source partition
//! with a batch on which stock consumers disagree.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_kafka::{Security, TopicPartition};
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::Headers;
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};

use super::odd_sources::{Source, SourceFeed};
use super::{Feed, History, Promise, Record, SIGNATURE_HEADER, Sieve, posted};
use crate::Stream;

/// A short patience is for results that are known to be missing. A busy broker may need longer.
const LEAST_BROKER_PATIENCE: Duration = Duration::from_secs(30);
const MOST_BOOTSTRAP_BROKERS: usize = 8;

/// Logs no errors: polling returns them too, and the library counts a partition's end as one.
struct Quiet;

impl ClientContext for Quiet {
    fn error(&self, _error: KafkaError, _reason: &str) {}
}

impl ConsumerContext for Quiet {}

type QuietConsumer = BaseConsumer<Quiet>;

/// Each partition, and where it ends.
type Ends = Vec<(Stream, i32, i64)>;

/// How many results there are in each partition, by its topic without the prefix, and its index.
pub type ResultCounts = HashMap<(&'static str, i32), u64>;

/// A ledger's topics, on which no more input arrives.
pub struct Topics {
    config: ClientConfig,
    brokers: String,
    security: Security,
    prefix: String,
    patience: Duration,
    broker_patience: Duration,
    input_ends: Ends,
    posted_ends: Ends,
    least_results: ResultCounts,
    sieve: Option<Sieve>,
    begins_at_zero: bool,
}

impl Topics {
    /// Finds the partitions. A result is waited for as long as `patience`, and a broker for at least 30 s.
    pub fn open(
        brokers: &str,
        security: &Security,
        prefix: &str,
        patience: Duration,
    ) -> Result<Topics> {
        // So many consumers need more than the 1,024 descriptors that many systems start with.
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let mut config = stock_config(security);
        for (name, value) in [
            ("bootstrap.servers", brokers),
            // The library wants a group even for partitions assigned by hand. Nothing joins it.
            ("group.id", "ledgerline-verify"),
            // A ledger's nodes would each show librdkafka several brokers, which only producers need.
            ("client.software.name", "ledgerline-verify"),
            ("enable.auto.commit", "false"),
            ("enable.auto.offset.store", "false"),
            ("isolation.level", "read_committed"),
            ("auto.offset.reset", "error"),
            ("enable.partition.eof", "true"),
            ("check.crcs", "true"),
            ("queued.min.messages", "10000"),
            ("queued.max.messages.kbytes", "4096"),
            ("fetch.queue.backoff.ms", "20"),
            ("fetch.wait.max.ms", "100"),
        ] {
            config.set(name, value);
        }
        let mut topics = Topics {
            config,
            brokers: brokers.to_owned(),
            security: security.clone(),
            prefix: prefix.to_owned(),
            patience,
            broker_patience: patience.max(LEAST_BROKER_PATIENCE),
            input_ends: vec![],
            posted_ends: vec![],
            least_results: HashMap::new(),
            sieve: None,
            begins_at_zero: true,
        };
        (topics.input_ends, topics.posted_ends) =
            topics.find_all_ends().with_context(|| format!("cannot read Kafka at {brokers}"))?;
        // Each partition's consumer spends a thread and two descriptors on every broker that it is given.
        if brokers.split(',').count() > MOST_BOOTSTRAP_BROKERS {
            let consumer: BaseConsumer = topics.config.create()?;
            let metadata = consumer.fetch_metadata(None, topics.broker_patience)?;
            let live = metadata.brokers().iter().take(MOST_BOOTSTRAP_BROKERS);
            let live = Vec::from_iter(live.map(|it| format!("{}:{}", it.host(), it.port())));
            topics.config.set("bootstrap.servers", live.join(","));
        }
        Ok(topics)
    }

    /// Leaves out the records that lack the ledger's signature. Otherwise each counts as a result, so that
    /// one which the ledger itself wrote cannot pass for another writer's.
    pub fn skip_foreign_records(&mut self, skips: bool) {
        self.sieve = skips.then(Sieve::default);
    }

    /// Reads what is left of a partition whose first records were deleted, instead of failing.
    pub fn begin_at_first_kept(&mut self) {
        self.begins_at_zero = false;
    }

    /// Has each history fail if its partition holds fewer results than this.
    pub fn require_results(&mut self, counts: ResultCounts) {
        self.least_results = counts;
    }

    /// Posted events reach Kafka after their answers. This waits until each of their partitions
    /// has so many, or patience has run out. It is the check that finds any that are missing.
    pub fn await_posted(&mut self, counts: &ResultCounts) -> Result<()> {
        let deadline = Instant::now() + self.patience;
        let is_short = |&(stream, index, end): &(Stream, i32, i64)| {
            counts.get(&(stream.posted_topic(), index)) > Some(&(end as u64))
        };
        while self.posted_ends.iter().any(is_short) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(100));
            self.posted_ends = self.find_ends(Stream::posted_topic)?;
        }
        Ok(())
    }

    /// One history for each partition of sources, and of posted events.
    pub fn histories(&self) -> Vec<History> {
        let mut histories = self.source_histories();
        histories.extend(self.posted_histories());
        histories
    }

    /// One history for each partition of posted events.
    pub fn posted_histories(&self) -> Vec<History> {
        let history = |&(stream, partition, _): &(Stream, i32, i64)| {
            let (inputs, results) =
                posted::feeds(self.feed(stream.posted_topic(), partition, self.sieve));
            let name = format!("{}{} partition {partition}", self.prefix, stream.posted_topic());
            History { name, stream, inputs, results }
        };
        self.posted_ends.iter().map(history).collect()
    }

    /// One history for each source partition.
    pub fn source_histories(&self) -> Vec<History> {
        let history = |&(stream, partition, _): &(Stream, i32, i64)| History {
            name: format!("{}{} partition {partition}", self.prefix, stream.name()),
            stream,
            inputs: self.source_feed(stream, partition),
            results: self.feed(stream.results_topic(), partition, self.sieve),
        };
        self.input_ends.iter().map(history).collect()
    }

    /// Fails if input has arrived since [`open`](Self::open). The histories then end at different
    /// points of the serial order, and whatever they seem to show means nothing.
    pub fn ensure_quiet(&self) -> Result<()> {
        let (input_ends, posted_ends) = self.find_all_ends()?;
        let quiet = input_ends == self.input_ends && posted_ends == self.posted_ends;
        ensure!(quiet, "input arrived during the check; stop all producers, and verify again");
        Ok(())
    }

    fn find_all_ends(&self) -> Result<(Ends, Ends)> {
        Ok((self.find_ends(Stream::name)?, self.find_ends(Stream::posted_topic)?))
    }

    fn find_ends(&self, topic_of: fn(Stream) -> &'static str) -> Result<Ends> {
        let consumer: QuietConsumer = self.config.create_with_context(Quiet)?;
        let mut ends = Vec::new();
        for stream in Stream::ALL {
            let topic = format!("{}{}", self.prefix, topic_of(stream));
            let metadata =
                self.patiently(|| consumer.fetch_metadata(Some(&topic), self.broker_patience))?;
            let count = metadata.topics().first().map_or(0, |topic| topic.partitions().len());
            ensure!(count > 0, "there is no topic `{topic}`; run `init` first");
            for partition in 0..count as i32 {
                let ask = || consumer.fetch_watermarks(&topic, partition, Duration::from_secs(2));
                let (_, end) =
                    self.patiently(ask).with_context(|| format!("{topic} {partition}"))?;
                ends.push((stream, partition, end));
            }
        }
        Ok(ends)
    }

    /// Waits out an election, or a broken connection.
    fn patiently<T>(&self, ask: impl Fn() -> KafkaResult<T>) -> KafkaResult<T> {
        let deadline = Instant::now() + self.broker_patience;
        loop {
            match ask() {
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                outcome => return outcome,
            }
        }
    }

    fn source_feed(&self, stream: Stream, index: i32) -> Box<dyn Feed> {
        let source = Source {
            brokers: self.brokers.clone(),
            security: self.security.clone(),
            partition: TopicPartition::new(format!("{}{}", self.prefix, stream.name()), index),
            patience: self.broker_patience,
            begins_at_zero: self.begins_at_zero,
        };
        Box::new(SourceFeed::new(source, self.feed(stream.name(), index, None)))
    }

    fn feed(&self, topic: &'static str, partition: i32, sieve: Option<Sieve>) -> Box<dyn Feed> {
        Box::new(PartitionFeed {
            config: self.config.clone(),
            topic: format!("{}{topic}", self.prefix),
            partition,
            start: if self.begins_at_zero { Offset::Offset(0) } else { Offset::Beginning },
            patience: self.patience,
            sieve,
            results_due: self.least_results.get(&(topic, partition)).copied().unwrap_or(0),
            consumer: None,
            at_end: false,
            known_end: 0,
        })
    }
}

/// The same security, in librdkafka's words.
pub(crate) fn stock_config(Security { tls, login, .. }: &Security) -> ClientConfig {
    let mut config = ClientConfig::new();
    let protocol = match (tls, login) {
        (None, None) => "plaintext",
        (None, Some(_)) => "sasl_plaintext",
        (Some(_), None) => "ssl",
        (Some(_), Some(_)) => "sasl_ssl",
    };
    config.set("security.protocol", protocol);
    if let Some(tls) = tls {
        for (name, path) in [("ca", &tls.ca), ("certificate", &tls.certificate), ("key", &tls.key)]
        {
            if let Some(path) = path {
                config.set(format!("ssl.{name}.location"), path.to_string_lossy());
            }
        }
    }
    if let Some(login) = login {
        config.set("sasl.mechanism", login.mechanism.name());
        config.set("sasl.username", &login.username);
        config.set("sasl.password", login.password.current().expose());
    }
    config
}

struct PartitionFeed {
    config: ClientConfig,
    topic: String,
    partition: i32,
    start: Offset,
    patience: Duration,
    /// For a results partition, whose foreign records are left out.
    sieve: Option<Sieve>,
    /// How many more results it must hold.
    results_due: u64,
    /// Made at the first read, so that all histories connect at once on their own threads.
    consumer: Option<QuietConsumer>,
    at_end: bool,
    /// Where the partition ended when that was last asked.
    known_end: i64,
}

impl PartitionFeed {
    fn connect(&self) -> Result<QuietConsumer> {
        let consumer: QuietConsumer = self.config.create_with_context(Quiet)?;
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(&self.topic, self.partition, self.start)?;
        consumer.assign(&assignment)?;
        Ok(consumer)
    }
}

fn is_foreign(sieve: &mut Sieve, message: &impl Message) -> bool {
    let mut headers = message.headers().into_iter().flat_map(Headers::iter);
    let signature =
        headers.find(|header| header.key == SIGNATURE_HEADER).and_then(|header| header.value);
    !sieve.is_result(message.offset() as u64, signature, message.payload().unwrap_or_default())
}

impl Feed for PartitionFeed {
    fn read(&mut self, record: &mut Record, expected: bool) -> Result<bool> {
        let consumer = match &self.consumer {
            Some(consumer) => consumer,
            None => self.consumer.insert(self.connect()?),
        };
        let began = Instant::now();
        let mut deadline = began + self.patience;
        let (mut last_error, mut knows_end) = (None, false);
        while expected || !self.at_end {
            match consumer.poll(Duration::from_millis(200)) {
                Some(Ok(message))
                    if self.sieve.as_mut().is_some_and(|it| is_foreign(it, &message)) =>
                {
                    // Beside a steady foreign writer, the library never reports the partition's end.
                    if !self.at_end && message.offset() >= self.known_end {
                        self.at_end = knows_end;
                        let ends =
                            consumer.fetch_watermarks(&self.topic, self.partition, self.patience);
                        (self.known_end, knows_end) =
                            ends.map_or((0, false), |(_, end)| (end, true));
                    }
                    deadline = if self.at_end { deadline } else { Instant::now() + self.patience };
                }
                Some(Ok(message)) => {
                    record.offset = Some(message.offset() as u64);
                    message.key().unwrap_or_default().clone_into(&mut record.key);
                    message.payload().unwrap_or_default().clone_into(&mut record.value);
                    (self.at_end, self.results_due) = (false, self.results_due.saturating_sub(1));
                    return Ok(true);
                }
                Some(Err(KafkaError::PartitionEOF(_))) => self.at_end = true,
                Some(Err(KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset))) => {
                    bail!("records of {} were deleted, and the check needs them all", self.topic)
                }
                Some(Err(error)) => last_error = Some(error),
                None => {}
            }
            if Instant::now() > deadline && (self.at_end || began.elapsed() > LEAST_BROKER_PATIENCE)
            {
                let why = last_error.map_or("no broker answered".into(), |error| error.to_string());
                ensure!(self.at_end, "cannot read {}: {why}", self.topic);
                break;
            }
        }
        if self.results_due > 0 && !expected {
            return Promise::Durable.broken(format!(
                "{} partition {} lacks {} of the results that the newest checkpoint counts",
                self.topic, self.partition, self.results_due
            ));
        }
        Ok(false)
    }
}
