//! Results partitions, with Kafka's check of an idempotent producer as it was found in trials.
//!
//! A broker appends a batch that continues the producer's sequence, acknowledges a repeat of one of
//! the last five batches, and refuses any other. One that forgot the producer takes anything.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_engine::publisher::{Batch, Broker, End, Input, Leader, Outcome, Output, Request};
use ledgerline_engine::{self as engine, Partition};

use super::process::ProcessId;
use super::{FLUSH_TIME, PRODUCER_EXPIRY, World};
use crate::dice::{Dice, millis};
use crate::verdict::{Verdict, broken, check};

const REMEMBERED_BATCHES: usize = 5;
const REQUEST_TIMEOUT: Duration = millis(400);

pub struct ResultsTopic {
    pub partitions: BTreeMap<Partition, Log>,
    /// How often each broker has started. A connection does not outlive a start.
    lives: Vec<u64>,
}

/// Each batch is compared with the history as it is appended, so only its place is stored.
pub struct Log {
    leader: Leader,
    batches: Vec<(Range<u64>, Duration)>,
    pub committed: u64,
    /// Each broker knows nothing of the producer from before this batch.
    remembers_from: Vec<usize>,
}

impl Log {
    fn end(&self) -> u64 {
        self.batches.last().map_or(0, |(offsets, _)| offsets.end)
    }

    /// How many results no power loss can take any more.
    fn flushed(&self, now: Duration) -> u64 {
        let old = self.batches.iter().take_while(|(_, at)| *at + FLUSH_TIME <= now);
        old.last().map_or(0, |(offsets, _)| offsets.end).min(self.committed)
    }

    /// A new leader takes over with a log that ends at `least` or later.
    fn elect(&mut self, broker: usize, least: u64, dice: &mut Dice) {
        let safe = self.batches.partition_point(|(offsets, _)| offsets.end <= least);
        self.batches.truncate(safe + dice.index(self.batches.len() - safe + 1));
        self.remembers_from.iter_mut().for_each(|from| *from = self.batches.len().min(*from));
        self.committed = self.end();
        self.leader = Leader { broker: Broker(broker as i32), epoch: self.leader.epoch + 1 };
    }
}

impl ResultsTopic {
    pub fn new(brokers: usize) -> ResultsTopic {
        ResultsTopic { partitions: BTreeMap::new(), lives: vec![0; brokers] }
    }

    pub fn create(&mut self, partition: Partition, dice: &mut Dice) {
        let leader = Leader { broker: Broker(dice.index(self.lives.len()) as i32), epoch: 0 };
        let remembers_from = vec![0; self.lives.len()];
        let log = Log { leader, batches: Vec::new(), committed: 0, remembers_from };
        self.partitions.insert(partition, log);
    }

    /// Some partitions move to one broker. If it has come back empty, it forgets the producer.
    pub fn move_leaders(&mut self, dice: &mut Dice) {
        let (broker, was_wiped) = (dice.index(self.lives.len()), dice.one_in(2));
        self.lives[broker] += u64::from(was_wiped);
        for log in self.partitions.values_mut() {
            if log.leader.broker == Broker(broker as i32) || dice.one_in(2) {
                log.elect(broker, log.committed, dice);
                if was_wiped {
                    log.remembers_from[broker] = log.batches.len();
                }
            }
        }
    }

    /// Returns whether a committed result was lost.
    pub fn lose_power(&mut self, now: Duration, dice: &mut Dice) -> bool {
        self.lives.iter_mut().for_each(|life| *life += 1);
        let mut lost = false;
        for log in self.partitions.values_mut() {
            let committed = log.committed;
            log.elect(dice.index(self.lives.len()), log.flushed(now), dice);
            lost |= log.committed < committed;
        }
        lost
    }

    fn led_by(&mut self, partition: Partition, broker: Broker) -> Option<&mut Log> {
        self.partitions.get_mut(&partition).filter(|log| log.leader.broker == broker)
    }
}

/// A request's way to a broker and back.
#[derive(Clone, Copy)]
struct Call {
    id: ProcessId,
    broker: Broker,
    life: u64,
}

impl World<'_> {
    pub(super) fn carry_out_for_publisher(&mut self, id: ProcessId, output: Output) -> Verdict {
        match output {
            Output::FindLeaders => self.find_leaders(id),
            Output::Send(broker, request) => {
                // The worst moment for a long pause is between making a request and sending it.
                let dozes = self.in_storm(self.scenario.late_percent) && self.dice.one_in(5);
                let longest = if dozes { PRODUCER_EXPIRY * 3 } else { Duration::from_micros(200) };
                let delay = self.dice.up_to(longest);
                self.later(id, delay, move |world| world.call(id, broker, request));
            }
            Output::Recall { partition, first } => self.recall(id, partition, first),
            Output::Published(counts) => {
                self.queue(id, engine::Input::Published(counts), Duration::ZERO);
            }
            Output::Backlog(backlog) => {
                self.coverage.note("result backlogs");
                self.queue(id, engine::Input::Backlog(backlog), Duration::ZERO);
            }
            Output::Flushed(counts) => {
                for (partition, count) in counts {
                    let flushed = self.results.partitions[&partition].flushed(self.now);
                    check!(
                        count <= flushed,
                        Durable,
                        "{count} results are said to be flushed, not {flushed}"
                    );
                }
            }
            Output::Stop(stop) => broken!(Agreement, "a publisher stopped: {stop}"),
        }
        Ok(())
    }

    pub(super) fn answer_publisher(&mut self, id: ProcessId, delay: Duration, input: Input) {
        self.later(id, delay, move |world| {
            world.give_publisher(id, input);
            Ok(())
        });
    }

    fn find_leaders(&mut self, id: ProcessId) {
        let shard = self.process(id).node.shard;
        let layout = self.layout_of(id);
        let is_ours = |it| self.knows(id, it) && layout.home_of(layout.lane_of(it)) == shard;
        let leaders =
            self.results.partitions.iter().map(|(&partition, log)| (partition, log.leader));
        let leaders = leaders.filter(|&(partition, _)| is_ours(partition)).collect();
        if self.reaches_kafka(id) && self.copies() > 0 {
            let delay = self.kafka_delay();
            self.answer_publisher(id, delay, Input::Leaders(leaders));
        }
    }

    fn call(&mut self, id: ProcessId, broker: Broker, request: Request) -> Verdict {
        let (now, life) = (self.now, self.results.lives[broker.0 as usize]);
        let process = self.process(id);
        let call =
            Call { id, broker, life: *process.connections[broker.0 as usize].get_or_insert(life) };
        let clock = now + process.clock_lead;
        let expired = matches!(request, Request::Produce { expires, .. } if expires <= clock);
        if expired || !self.reaches_kafka(id) || self.copies() == 0 {
            self.hang_up(call, if expired { Duration::ZERO } else { REQUEST_TIMEOUT });
            return Ok(());
        }
        // A request that its sender has given up on may still arrive.
        let delay = self.kafka_delay() / 2;
        let is_awaited = delay < REQUEST_TIMEOUT;
        if !is_awaited {
            self.hang_up(call, REQUEST_TIMEOUT);
        }
        self.after(delay, move |world| world.serve(call, request, is_awaited));
        Ok(())
    }

    fn hang_up(&mut self, Call { id, broker, .. }: Call, delay: Duration) {
        self.later(id, delay, move |world| {
            world.process(id).connections[broker.0 as usize] = None;
            world.give_publisher(id, Input::Disconnected(broker));
            Ok(())
        });
    }

    fn serve(&mut self, call: Call, request: Request, is_awaited: bool) -> Verdict {
        let is_connected = self.results.lives[call.broker.0 as usize] == call.life;
        match request {
            _ if !is_connected => self.respond(call, None, is_awaited),
            Request::ReadEnds(wanted) => {
                let ends = wanted.into_iter().filter_map(|(partition, leader)| {
                    let log = self
                        .results
                        .partitions
                        .get(&partition)
                        .filter(|log| log.leader == leader)?;
                    Some((partition, End { committed: log.committed, appended: log.end() }))
                });
                let ends = Input::Ends(call.broker, ends.collect());
                self.respond(call, Some(ends), is_awaited);
            }
            Request::Produce { batches, .. } => {
                let mut taken = Vec::new();
                for batch in &batches {
                    taken.extend(self.take_batch(call.broker, batch)?);
                }
                let replication = self.kafka_delay() / 2;
                self.after(replication, move |world| {
                    let outcomes = world.commit(taken);
                    world.respond(call, Some(Input::Produced(call.broker, outcomes)), is_awaited);
                    Ok(())
                });
            }
        }
        Ok(())
    }

    fn respond(&mut self, call: Call, answer: Option<Input>, is_awaited: bool) {
        let (arrives, delay) = (self.copies() > 0, self.kafka_delay() / 2);
        match answer.filter(|_| arrives) {
            _ if !is_awaited => {}
            Some(answer) => self.answer_publisher(call.id, delay, answer),
            None => self.hang_up(call, delay),
        }
    }

    /// Returns nothing if the broker does not lead the batch's partition.
    fn take_batch(&mut self, broker: Broker, batch: &Batch) -> Verdict<Option<Taken>> {
        let (partition, offsets, now) = (batch.partition, batch.first..batch.end(), self.now);
        let Some(log) = self.results.led_by(partition, broker) else { return Ok(None) };
        if log.batches.last().is_some_and(|(_, at)| *at + PRODUCER_EXPIRY < now) {
            log.remembers_from.fill(log.batches.len());
        }
        let remembered = &log.batches[log.remembers_from[broker.0 as usize]..];
        let mut recent = remembered.iter().rev().take(REMEMBERED_BATCHES);
        let taken = |offsets| Ok(Some(Taken { partition, leader: log.leader, offsets }));
        if recent.any(|(earlier, _)| *earlier == offsets) {
            self.coverage.note("result batches repeated");
            return taken(Some(offsets));
        }
        if !remembered.is_empty() && batch.first != log.end() {
            self.coverage.note("result batches refused");
            return taken(None);
        }
        for (offset, (_, json)) in (log.end()..).zip(batch.iter()) {
            let belongs = self.history.result_at(partition, offset) == Some(json);
            let json = String::from_utf8_lossy(json);
            check!(
                belongs || self.scenario.flaw.is_some(),
                ExactlyOnce,
                "{json} landed at {offset} of {partition:?}"
            );
        }
        check!(batch.iter().count() == batch.count, ExactlyOnce, "a batch is miscounted");
        let answer = taken(Some(offsets.clone()));
        log.batches.push((offsets, now));
        answer
    }

    /// The followers have caught up, unless the leader has changed meanwhile.
    fn commit(&mut self, taken: Vec<Taken>) -> BTreeMap<Partition, Outcome> {
        let outcomes = taken.into_iter().filter_map(|Taken { partition, leader, offsets }| {
            let log =
                self.results.partitions.get_mut(&partition).filter(|log| log.leader == leader)?;
            let Some(offsets) = offsets else { return Some((partition, Outcome::OutOfSequence)) };
            if offsets.end > log.committed {
                self.history.committed(partition, log.committed, self.now);
                log.committed = offsets.end;
            }
            Some((partition, Outcome::Committed { offset: offsets.start }))
        });
        outcomes.collect()
    }
}

/// What a leader made of a batch: where it lies, or `None` if it was out of sequence.
struct Taken {
    partition: Partition,
    leader: Leader,
    offsets: Option<Range<u64>>,
}
