//! The link to a cluster: events go to the source topics, and results come from the result topics.
//!
//! Results come in input order, so each partition's sent events wait in a queue, and a result
//! belongs to the one at its head. A result with another id answers some other producer's event.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_kafka::{
    Client, Compression, Consumer, ConsumerOptions, Content, Deliveries, Error, OffsetOf, Position,
    Scratch, Security, TopicPartition,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Part;
use super::pacer::{ROUTES, Traffic};
use super::producer::Producer;
use crate::Stream;
use crate::load::Draft;
use crate::model::{Answer, EventId};
use crate::verify::{SEAL_HEADER, Sieve};

/// A cluster's topics.
#[derive(Clone, Debug)]
pub struct KafkaTarget {
    /// Some of the brokers, as `host:port,host:port`.
    pub brokers: String,
    /// What the brokers ask of a client.
    pub security: Security,
    /// What the names of the ledger's topics start with.
    pub topic_prefix: String,
    /// Whether to compress events with LZ4.
    pub compress: bool,
}

/// The ids and scheduled times of one partition's events that were sent and have no result yet.
pub(super) type Awaited = Arc<Mutex<VecDeque<(EventId, Duration)>>>;

/// An event's partition, numbered across the streams.
pub(super) fn route(draft: &Draft) -> usize {
    route_of(draft.stream, draft.partition)
}

fn route_of(stream: Stream, partition: u32) -> usize {
    let earlier = Stream::ALL[..stream as usize].iter().map(|stream| stream.partitions());
    (earlier.sum::<u32>() + partition) as usize
}

pub(super) struct KafkaLink {
    producer: Producer,
    deliveries: Deliveries,
    by_results_partition: HashMap<TopicPartition, (usize, Awaited)>,
}

impl KafkaTarget {
    /// Waits for brokers that stall, but not for an address that has never answered.
    pub(super) async fn connect(&self, part: Part, patience: Duration) -> Result<KafkaLink> {
        let client = Client::secured([&self.brokers], &self.security)?;
        let deadline = Instant::now() + patience;
        let is_stall = |error: &anyhow::Error| {
            matches!(error.downcast_ref(), Some(Error::Unreachable { .. }))
                && client.metadata().brokers().len() > 0
        };
        let mut link = self.try_connect(&client, part).await;
        while link.as_ref().is_err_and(is_stall) && Instant::now() < deadline {
            link = self.try_connect(&client, part).await;
        }
        link.with_context(|| format!("cannot use the ledger's topics at {}", self.brokers))
    }

    async fn try_connect(&self, client: &Client, part: Part) -> Result<KafkaLink> {
        let compression = if self.compress { Compression::Lz4 } else { Compression::None };
        let mut producer = Producer::new(client, compression).await?;
        let (consumer, deliveries) = Consumer::start(client, ConsumerOptions::default());
        let mut by_results_partition = HashMap::with_capacity(ROUTES);
        for stream in Stream::ALL {
            let [inputs, results] = [stream.name(), stream.results_topic()]
                .map(|topic| format!("{}{topic}", self.topic_prefix));
            let found = client.topic(&inputs).await?.partitions.len();
            let ends = client.offsets(&results, OffsetOf::End).await?;
            let needed = stream.partitions();
            let enough = found.min(ends.len()) >= needed as usize;
            ensure!(enough, "`{inputs}` and `{results}` need {needed} partitions; run `init`");
            for index in (0..needed).filter(|&index| part.owns(route_of(stream, index))) {
                let (route, awaited) = (route_of(stream, index), Awaited::default());
                producer.add(route, TopicPartition::new(&*inputs, index as i32), awaited.clone());
                let results = TopicPartition::new(&*results, index as i32);
                consumer.assign(&results, Position::at(ends[index as usize]));
                by_results_partition.insert(results, (route, awaited));
            }
        }
        Ok(KafkaLink { producer, deliveries, by_results_partition })
    }
}

impl KafkaLink {
    pub fn start(self, traffic: &Arc<Traffic>, tasks: &mut JoinSet<Result<()>>) {
        tasks.spawn(self.producer.run(traffic.clone()));
        tasks.spawn(consume(self.deliveries, self.by_results_partition, traffic.clone()));
    }
}

async fn consume(
    mut deliveries: Deliveries,
    routes: HashMap<TopicPartition, (usize, Awaited)>,
    traffic: Arc<Traffic>,
) -> Result<()> {
    let (mut scratch, mut answers) = (Scratch::default(), Vec::new());
    let mut sieves: HashMap<_, Sieve> = HashMap::new();
    loop {
        let delivery = deliveries.next().await;
        let partition = &delivery.partition;
        let sieve = sieves.entry(partition.clone()).or_default();
        match delivery.content {
            Content::Records(fetched) => fetched.for_each(&mut scratch, |record| {
                let (seal, value) = (record.header(SEAL_HEADER), record.value.unwrap_or_default());
                if sieve.is_result(record.offset as u64, seal, value) {
                    answers.push(Answer::parse(value));
                }
            })?,
            // The ledger publishes the lost results again, and they are then passed over.
            Content::Diverged { .. } => continue,
            Content::Failed { error, .. } => bail!("cannot read {partition}: {error}"),
        };
        let now = traffic.elapsed();
        let (route, awaited) = &routes[partition];
        let (mut awaited, mut meter) = (awaited.lock(), traffic.meter.lock());
        for answer in answers.drain(..) {
            let answer = match answer {
                Ok(answer) => answer,
                Err(flaw) => bail!("a result in {partition} is wrong: {flaw}; run `verify`"),
            };
            if let Some((_, due)) = awaited.pop_front_if(|(id, _)| Some(*id) == answer.id) {
                meter.result(*route, due, now, answer.outcome);
            }
        }
    }
}
