//! The link to a cluster: events go to the source topics, and results come from the result topics.
//!
//! Results come in input order, so each partition's sent events wait in a queue, and a result
//! belongs to the one at its head. A result with another id answers some other producer's event.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_kafka::{
    BatchWriter, BrokerId, Client, Compression, Consumer, ConsumerOptions, Content, Error,
    OffsetOf, Position, Scratch, Security, TopicPartition,
};
use parking_lot::Mutex;
use tokio::process::Child;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::meter::Arrivals;
use super::pacer::{ROUTES, Traffic};
use super::producer::{Feed, MAX_BATCH_EVENTS, Producer};
use super::{Part, stock};
use crate::Stream;
use crate::load::Draft;
use crate::model::{Answer, EventId};
use crate::prefetch::prefetch;
use crate::verify::{SIGNATURE_HEADER, Sieve};

/// Room for any event of the standard load.
const USUAL_EVENT_BYTES: usize = 256;

/// A cluster's topics.
#[derive(Clone, Debug)]
pub struct KafkaTarget {
    /// Some of the brokers, as `host:port,host:port`.
    pub brokers: String,
    /// What the brokers ask of a client.
    pub security: Security,
    /// What the names of the ledger's topics start with.
    pub topic_prefix: String,
    /// What sends the events and reads the results.
    pub client: KafkaClient,
    /// How many producers share each broker's partitions, and so how many connections it gets.
    pub producers: NonZeroUsize,
    /// Whether the ledger serves the topics itself, for which stock clients have other settings.
    pub is_native: bool,
    /// Whether a stock client reads each results topic in a consumer group of its own.
    pub uses_groups: bool,
}

/// A producer with its consumer.
#[derive(Clone, Debug)]
pub enum KafkaClient {
    /// Ledgerline's own, which costs the least CPU.
    Own {
        /// Whether to compress events with LZ4.
        compress: bool,
    },
    /// librdkafka, in this process.
    Librdkafka {
        /// Whether it has the settings in `examples/clients/kafka`, or its own defaults.
        tuned: bool,
        /// Settings of the producers that override those, as `NAME=VALUE`.
        settings: Vec<String>,
    },
    /// A program and its arguments, which speaks as `tools/trials/README.md` describes.
    Program(Vec<String>),
}

/// A source partition and its results partition.
#[derive(Clone)]
pub(super) struct Leg {
    pub route: usize,
    pub source: TopicPartition,
    pub results: TopicPartition,
    /// Where the results ended before the run.
    pub results_end: i64,
    /// Which producer sends its events.
    pub producer: usize,
    /// The brokers that hold a copy of either.
    pub brokers: BTreeSet<BrokerId>,
}

/// An event's partition, numbered across the streams.
pub(super) fn route(draft: &Draft) -> usize {
    route_of(draft.stream, draft.partition)
}

fn route_of(stream: Stream, partition: u32) -> usize {
    let earlier = Stream::ALL[..stream as usize].iter().map(|stream| stream.partitions());
    (earlier.sum::<u32>() + partition) as usize
}

pub(super) struct KafkaLink {
    pub target: KafkaTarget,
    pub client: Client,
    pub producer_id: i64,
    pub legs: Vec<Leg>,
    /// The consumer group of each results topic, if the client uses any.
    pub groups: BTreeMap<String, String>,
    /// The client program, once it has been launched.
    program: Option<Child>,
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
        let mut legs = Vec::with_capacity(ROUTES);
        for stream in Stream::ALL {
            let [inputs, results] = [stream.name(), stream.results_topic()]
                .map(|topic| format!("{}{topic}", self.topic_prefix));
            let found = [client.topic(&inputs).await?, client.topic(&results).await?];
            let ends = client.offsets(&results, OffsetOf::End).await?;
            let needed = stream.partitions() as usize;
            let enough = found.iter().all(|topic| topic.partitions.len().min(ends.len()) >= needed);
            ensure!(enough, "`{inputs}` and `{results}` need {needed} partitions; run `init`");
            let leg = |index: usize| Leg {
                route: route_of(stream, index as u32),
                source: TopicPartition::new(&*inputs, index as i32),
                results: TopicPartition::new(&*results, index as i32),
                results_end: ends[index],
                producer: 0,
                brokers: found
                    .iter()
                    .flat_map(|it| it.partitions[index].replicas.clone())
                    .collect(),
            };
            legs.extend((0..needed).map(leg).filter(|leg| part.owns(leg.route)));
        }
        let metadata = client.metadata();
        legs.sort_by_key(|leg| metadata.leader(&leg.source).map(|leader| leader.broker));
        legs.iter_mut().enumerate().for_each(|(turn, leg)| leg.producer = turn % self.producers);
        let producer_id = client.new_producer_id().await?;
        Ok(KafkaLink {
            target: self.clone(),
            client: client.clone(),
            producer_id,
            legs,
            groups: BTreeMap::new(),
            program: None,
        })
    }
}

impl KafkaLink {
    /// Does what must not count toward a run's time.
    pub async fn prepare(&mut self, patience: Duration) -> Result<()> {
        if self.target.uses_groups {
            self.groups = stock::found_groups(self).await?;
        }
        if let KafkaClient::Program(words) = &self.target.client {
            self.program = Some(stock::launch(self, words, patience).await?);
        }
        Ok(())
    }

    pub fn start(mut self, traffic: &Arc<Traffic>, tasks: &mut JoinSet<Result<()>>) -> Result<()> {
        self.legs.iter().for_each(|leg| traffic.meter.lock().place(leg.route, &leg.brokers));
        let sent = (0..ROUTES).map(|_| Mutex::default()).collect();
        let books = Arc::new(Books { traffic: traffic.clone(), sent });
        match &self.target.client {
            KafkaClient::Own { compress } => {
                let compression = if *compress { Compression::Lz4 } else { Compression::None };
                let crews = traffic.plan.crews();
                if self.target.producers.get() < crews {
                    self.legs
                        .iter_mut()
                        .zip((0..crews).cycle())
                        .for_each(|(leg, crew)| leg.producer = crew);
                }
                let link = Arc::new(self);
                for index in 0..crews {
                    let legs = link.legs.iter().filter(|leg| leg.producer % crews == index);
                    let sources =
                        legs.clone().map(|leg| (leg.route, leg.producer, leg.source.clone()));
                    let producer =
                        Producer::new(&link.client, compression, link.producer_id, sources);
                    tasks.spawn(producer.run(Arc::new(Crew { books: books.clone(), index })));
                    tasks.spawn(link.clone().consume(legs.cloned().collect(), books.clone()));
                }
                Ok(())
            }
            KafkaClient::Librdkafka { tuned, settings } => {
                stock::start_librdkafka(&self, *tuned, settings, &books, tasks)
            }
            KafkaClient::Program(_) => {
                stock::start_program(self.program.take().expect("it was prepared"), &books, tasks);
                Ok(())
            }
        }
    }

    async fn consume(self: Arc<Self>, legs: Vec<Leg>, books: Arc<Books>) -> Result<()> {
        let (consumer, mut deliveries) = Consumer::start(&self.client, ConsumerOptions::default());
        legs.iter().for_each(|it| consumer.assign(&it.results, Position::at(it.results_end)));
        let routes: HashMap<_, _> = legs.iter().map(|it| (&it.results, it.route)).collect();
        let (mut scratch, mut answers) = (Scratch::default(), Vec::new());
        let mut sieves = [Sieve::default(); ROUTES];
        loop {
            let delivery = deliveries.next().await;
            let partition = &delivery.partition;
            let route = routes[partition];
            match delivery.content {
                Content::Records(fetched) => fetched.for_each(&mut scratch, |record| {
                    let (signature, value) =
                        (|| record.header(SIGNATURE_HEADER), record.value.unwrap_or_default());
                    // Only the ledger writes to its own topics, and the sieve would parse each result again.
                    if self.target.is_native
                        || sieves[route].is_result(record.offset as u64, signature(), value)
                    {
                        answers.push(Answer::parse(value));
                    }
                })?,
                // The ledger publishes the lost results again, and they are then passed over.
                Content::Diverged { .. } => continue,
                Content::Failed { error, .. } => bail!("cannot read {partition}: {error}"),
            };
            let answered = books.answered(route, answers.drain(..));
            answered.with_context(|| format!("in {partition}"))?;
        }
    }
}

/// The events that a client has taken, until it tells of their acknowledgements and results.
pub(super) struct Books {
    pub traffic: Arc<Traffic>,
    sent: Vec<Mutex<Sent>>,
}

/// One route's events, with their scheduled times.
#[derive(Default)]
struct Sent {
    unacknowledged: VecDeque<Duration>,
    unanswered: VecDeque<(EventId, Duration)>,
}

impl Books {
    /// Gives `send` the JSON of a route's oldest events that are due.
    pub fn take(&self, route: usize, at_most: usize, mut send: impl FnMut(&[u8])) {
        let lots = self.traffic.routes[route].take(at_most);
        // Another core wrote them.
        lots.iter().flatten().for_each(|event| prefetch(event, 2));
        let (mut sent, mut json) = (self.sent[route].lock(), Vec::with_capacity(USUAL_EVENT_BYTES));
        for event in lots.iter().flatten() {
            let id = EventId::of_valid(&event.draft.id());
            sent.unacknowledged.push_back(event.due);
            sent.unanswered.push_back((id, event.due));
        }
        drop(sent);
        for event in lots.iter().flatten() {
            json.clear();
            event.draft.write_json(&mut json);
            send(&json);
        }
    }

    /// It is notified when events have fallen due, for a client that has one sender.
    pub fn filled(&self) -> &Notify {
        &self.traffic.ticked[0]
    }

    /// Kafka has taken so many more of a route's events.
    pub fn acknowledged(&self, route: usize, count: usize) {
        let (now, mut sent) = (self.traffic.elapsed(), self.sent[route].lock());
        let count = count.min(sent.unacknowledged.len());
        let dues = Vec::from_iter(sent.unacknowledged.drain(..count));
        self.traffic.meter.lock().acknowledged(&dues, now);
    }

    pub fn answered(
        &self,
        route: usize,
        answers: impl IntoIterator<Item = Result<Answer, &'static str>>,
    ) -> Result<()> {
        let (now, mut arrivals) = (self.traffic.elapsed(), Arrivals::default());
        let mut sent = self.sent[route].lock();
        for answer in answers {
            let answer =
                answer.map_err(|flaw| anyhow!("a result is wrong: {flaw}; run `verify`"))?;
            if let Some((_, due)) = sent.unanswered.pop_front_if(|(id, _)| Some(*id) == answer.id) {
                arrivals.push(due, answer.outcome);
            }
        }
        self.traffic.meter.lock().results(route, &arrivals, now);
        Ok(())
    }
}

/// One crew's producer's view of the books.
struct Crew {
    books: Arc<Books>,
    index: usize,
}

impl Feed for Crew {
    fn filled(&self) -> &Notify {
        &self.books.traffic.ticked[self.index]
    }

    fn is_empty(&self, route: usize) -> bool {
        self.books.traffic.routes[route].is_empty()
    }

    fn write(&self, route: usize, batch: &mut BatchWriter) {
        self.books.take(route, MAX_BATCH_EVENTS, |json| batch.push(None, Some(json), &[]));
    }

    fn acknowledged(&self, route: usize, count: usize) {
        self.books.acknowledged(route, count);
    }
}
