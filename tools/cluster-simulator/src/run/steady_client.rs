//! A Kafka client that sends events on a fixed schedule, and times their results.
//!
//! It finds and leaves brokers as franz-go does with the settings that the manual gives: it asks for
//! metadata often, gives up a produce request only when its broker is no longer listed, and sleeps
//! for a second after four quick tries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::Continue;
use std::time::Duration;

use kafka_protocol::messages::{MetadataRequest, MetadataResponse, TopicName};
use kafka_protocol::protocol::Request;
use ledgerline_api::erased::StreamId;
use ledgerline_kafka::{Batches, ProducerSequence, Scratch};
use ledgerline_protocol::Partition;
use ledgerline_simulated_os as os;
use ledgerline_simulator::shared::millis;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use super::native_topics::{
    batch_of, check_result, fetch_request, frame, new_producer_id, read_answer, request_for, topic,
};
use super::story::say;
use super::{address, world};

const EVENT_EVERY: Duration = millis(7);
const METADATA_EVERY: Duration = millis(50);
const METADATA_TIMEOUT: Duration = millis(120);
const DIAL_TIMEOUT: Duration = millis(50);
/// For a produce or fetch request.
const LONG_TIMEOUT: Duration = millis(10_000);
const QUICK_TRIES: u32 = 4;
/// A trace shows the results that take longer.
const NOTABLE_WAIT: Duration = millis(250);

/// When an event was due, and how long it then waited for its result.
pub type Wait = (Duration, Duration);

/// The last metadata. A broker is known by its port.
#[derive(Default)]
struct Routes {
    brokers: BTreeSet<u16>,
    /// A partition that is said to have no leader keeps its last.
    leaders: BTreeMap<(TopicName, u32), u16>,
}

impl Routes {
    fn learn(&mut self, metadata: MetadataResponse) {
        let ports = metadata.brokers.iter().map(|broker| (broker.node_id, broker.port as u16));
        let ports = BTreeMap::from_iter(ports);
        self.brokers = ports.values().copied().collect();
        for topic in metadata.topics {
            for partition in topic.partitions {
                let name = topic.name.clone().unwrap_or_default();
                let place = (name, partition.partition_index as u32);
                self.leaders.extend(ports.get(&partition.leader_id).map(|&port| (place, port)));
            }
        }
    }

    fn leader(&self, topic: &TopicName, partition: Partition) -> Option<u16> {
        let leader = self.leaders.get(&(topic.clone(), partition.index));
        leader.copied().filter(|port| self.brokers.contains(port))
    }
}

/// One task's connections, and how often its requests have failed in a row.
#[derive(Default)]
struct Caller {
    streams: BTreeMap<u16, TcpStream>,
    failures: u32,
}

impl Caller {
    /// A request that fails or is given up takes its connection with it.
    async fn ask<R: Request>(
        &mut self,
        port: u16,
        (version, request): (i16, &R),
        patience: Duration,
    ) -> Option<R::Response> {
        let mut stream = match self.streams.remove(&port) {
            Some(stream) => stream,
            None => timeout(DIAL_TIMEOUT, TcpStream::connect(address(port))).await.ok()?.ok()?,
        };
        stream.write_all(&frame(version, request)).await.ok()?;
        let answer = timeout(patience, read_answer::<R>(&mut stream, version)).await.ok()?.ok()?;
        self.streams.insert(port, stream);
        Some(answer)
    }

    async fn back_off(&mut self) {
        self.failures += 1;
        if self.failures > QUICK_TRIES {
            say("a client sleeps for a second");
        }
        sleep(millis(if self.failures <= QUICK_TRIES { 10 } else { 1_000 })).await;
    }
}

/// Sends events to the first stream's partitions in turn until `is_over`, and returns once each has
/// its result.
pub async fn run(partitions: u32, is_over: impl Future<Output = ()>) -> Vec<Wait> {
    let routes = watch::Sender::new(Routes::default());
    let (timed, mut timings) = mpsc::unbounded_channel();
    let (mut tasks, mut queues) = (JoinSet::new(), Vec::new());
    tasks.spawn(follow_metadata(routes.clone()));
    _ = routes.subscribe().wait_for(|routes| !routes.leaders.is_empty()).await;
    for index in 0..partitions {
        let partition = Partition::of_source(StreamId(0), index);
        let (queue, events) = mpsc::unbounded_channel();
        tasks.spawn(produce(partition, new_producer_id().await, events, routes.subscribe()));
        let (expected, events) = mpsc::unbounded_channel();
        tasks.spawn(consume(partition, events, timed.clone(), routes.subscribe()));
        queues.push((partition, [queue, expected]));
    }
    let (mut sent, mut schedule) = (0, interval(EVENT_EVERY));
    let send = async {
        for (partition, own_queues) in queues.iter().cycle() {
            schedule.tick().await;
            world(|world| {
                let id = world.history.next_id();
                let content = world.scenario.workload.content(&mut world.dice, id as u64, true);
                world.history.produced(*partition, content, os::now());
                own_queues.iter().for_each(|queue| queue.send(id).expect("its task runs"));
            });
            sent += 1;
        }
    };
    tokio::select! {
        biased;
        () = is_over => {}
        () = send => {}
    }
    let mut waits = Vec::new();
    while waits.len() < sent {
        timings.recv_many(&mut waits, sent).await;
    }
    waits
}

async fn follow_metadata(routes: watch::Sender<Routes>) {
    let (mut caller, mut port) = (Caller::default(), 0);
    let request = MetadataRequest::default().with_topics(None);
    loop {
        let brokers = routes.borrow().brokers.clone();
        let next = brokers.range(port + 1..).chain(&brokers).next().copied();
        port = next.unwrap_or_else(|| world(|world| world.any_node().kafka_port()));
        match caller.ask(port, (9, &request), METADATA_TIMEOUT).await {
            Some(metadata) => {
                caller.failures = 0;
                routes.send_modify(|routes| routes.learn(metadata));
                sleep(METADATA_EVERY).await;
            }
            None => caller.back_off().await,
        }
    }
}

async fn produce(
    partition: Partition,
    producer_id: i64,
    mut queue: mpsc::UnboundedReceiver<usize>,
    mut routes: watch::Receiver<Routes>,
) {
    let (mut caller, source) = (Caller::default(), topic(partition, ""));
    let (mut events, mut base_sequence) = (Vec::new(), 0);
    while queue.recv_many(&mut events, 100).await > 0 {
        let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence };
        let request = request_for(partition, world(|world| batch_of(world, &events, sequence)));
        let first = loop {
            let Some(port) = routes.borrow().leader(&source, partition) else {
                caller.back_off().await;
                continue;
            };
            let answer = tokio::select! {
                biased;
                answer = caller.ask(port, (7, &request), LONG_TIMEOUT) => answer,
                _ = routes.wait_for(|routes| !routes.brokers.contains(&port)) => None,
            };
            match answer.as_ref().map(|answer| &answer.responses[0].partition_responses[0]) {
                Some(answer) if answer.error_code == 0 => break answer.base_offset,
                answer => {
                    let error = answer.map(|answer| answer.error_code);
                    say(&format!("producing to {partition:?} fails at {port}: {error:?}"));
                    retry(&mut caller, &mut routes, port).await;
                }
            }
        };
        world(|world| {
            let verdict = world.history.numbered(&events, first.cast_unsigned());
            world.expect(verdict);
        });
        (caller.failures, base_sequence) = (0, base_sequence + events.len() as i32);
        events.clear();
    }
}

/// After a failure at a broker that is still listed, a client also waits for new metadata.
async fn retry(caller: &mut Caller, routes: &mut watch::Receiver<Routes>, port: u16) {
    if !routes.borrow_and_update().brokers.contains(&port) {
        routes.mark_changed();
    }
    _ = tokio::join!(caller.back_off(), routes.changed());
}

/// The partition has no other producer, so its results must be those of `events`, in that order.
async fn consume(
    partition: Partition,
    mut events: mpsc::UnboundedReceiver<usize>,
    timed: mpsc::UnboundedSender<Wait>,
    mut routes: watch::Receiver<Routes>,
) {
    let (mut caller, results) = (Caller::default(), topic(partition, ".results"));
    let mut next = 0;
    loop {
        let Some(port) = routes.borrow().leader(&results, partition) else {
            caller.back_off().await;
            continue;
        };
        let request = fetch_request(&results, partition, next);
        let has_moved = |routes: &Routes| routes.leader(&results, partition) != Some(port);
        let answer = tokio::select! {
            biased;
            answer = caller.ask(port, (11, &request), LONG_TIMEOUT) => answer,
            _ = routes.wait_for(has_moved) => continue,
        };
        let data = answer.as_ref().map(|answer| &answer.responses[0].partitions[0]);
        let Some(data) = data.filter(|data| data.error_code == 0) else {
            let error = data.map(|data| data.error_code);
            say(&format!("fetching from {partition:?} fails at {port}: {error:?}"));
            retry(&mut caller, &mut routes, port).await;
            continue;
        };
        caller.failures = 0;
        for batch in Batches::new(data.records.as_deref().unwrap_or_default()) {
            let batch = batch.expect("a node serves whole batches");
            let read = batch.read(&mut Scratch::default(), next.cast_signed(), |record| {
                let id = events.try_recv().expect("no result comes without an event");
                let value = record.value.unwrap_or_default();
                world(|world| {
                    let verdict = (world.history.numbered(&[id], next))
                        .and_then(|()| check_result(world, (partition, next), record.key, value));
                    world.expect(verdict);
                    let due_at = world.history.sent_time(id);
                    let wait = os::now() - due_at;
                    if wait > NOTABLE_WAIT {
                        world.witness.say(format_args!("{partition:?} at {port}: {wait:.0?} late"));
                    }
                    _ = timed.send((due_at, wait));
                });
                next += 1;
                Continue(())
            });
            assert!(read.is_ok(), "a node serves batches that can be read");
        }
    }
}
