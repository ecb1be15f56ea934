//! The brokers of the results partitions, and the shell that carries a publisher's requests to them.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_engine::{self as engine};
use ledgerline_protocol::Partition;
use ledgerline_publisher::{
    Author, Batch, Broker, Input, Leader, Marks, Outcome, Output, Published, Request, Stored,
};

use super::process::ProcessId;
use super::results_log::{Admission, Log};
use super::{PRODUCER_EXPIRY, World};
use crate::dice::{Dice, millis};
use crate::verdict::{Verdict, check};

const REQUEST_TIMEOUT: Duration = millis(400);

pub struct ResultsTopic {
    pub partitions: BTreeMap<Partition, Log>,
    /// What the checkpoint store keeps. It is saved only now and then.
    pub marks: BTreeMap<Partition, Marks>,
    pub has_endless_writer: bool,
    /// How often each broker has started. A connection does not outlive a start.
    lives: Vec<u64>,
}

impl ResultsTopic {
    pub fn new(brokers: usize) -> ResultsTopic {
        let (partitions, marks) = Default::default();
        ResultsTopic { partitions, marks, has_endless_writer: false, lives: vec![0; brokers] }
    }

    pub fn create(&mut self, partition: Partition, dice: &mut Dice) {
        let leader = Leader { broker: Broker(dice.index(self.lives.len()) as i32), epoch: 0 };
        self.partitions.insert(partition, Log::new(leader, self.lives.len()));
    }

    /// Some partitions move to one broker. If it has come back empty, it forgets the producer.
    pub fn move_leaders(&mut self, dice: &mut Dice) {
        let (broker, was_wiped) = (dice.index(self.lives.len()), dice.one_in(2));
        self.lives[broker] += u64::from(was_wiped);
        for log in self.partitions.values_mut() {
            if log.leader.broker == Broker(broker as i32) || dice.one_in(2) {
                log.elect(broker, None, dice);
                if was_wiped {
                    log.forget_producer(broker);
                }
            }
        }
    }

    /// Returns whether a committed result was lost.
    pub fn lose_power(&mut self, now: Duration, dice: &mut Dice) -> bool {
        self.lives.iter_mut().for_each(|life| *life += 1);
        let mut lost = false;
        for log in self.partitions.values_mut() {
            let committed = log.committed_results();
            log.elect(dice.index(self.lives.len()), Some(now), dice);
            lost |= log.committed_results() < committed;
        }
        lost
    }

    pub fn log(&mut self, partition: Partition) -> &mut Log {
        self.partitions.get_mut(&partition).expect("every source has its results partition")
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
            Output::Dropped(_) => {}
            Output::Published(published) => {
                published.iter().try_for_each(|it| self.check_and_save_mark(id, it))?;
                self.queue(id, engine::Input::Published(published), Duration::ZERO);
            }
            Output::Backlog(backlog) => {
                self.coverage.note("result backlogs");
                self.queue(id, engine::Input::Backlog(backlog), Duration::ZERO);
            }
            Output::Flushed(counts) => {
                for (partition, count) in counts {
                    let flushed = self.results.partitions[&partition].flushed_results(self.now);
                    check!(
                        count <= flushed,
                        Durable,
                        "{count} results are said to be flushed, not {flushed}"
                    );
                }
            }
            Output::Foreign(..) => self.coverage.note("foreign records stepped over"),
            Output::Held(partition, hold) => return self.note_hold(id, partition, hold),
        }
        Ok(())
    }

    fn check_and_save_mark(&mut self, id: ProcessId, published: &Published) -> Verdict {
        let &Published { partition, mark, .. } = published;
        let count = self.results.partitions[&partition].results_before(mark.place);
        let is_true = count.is_none_or(|count| count == mark.count);
        let is_checked = self.scenario.forged_one_in.is_none();
        check!(is_true || !is_checked, ExactlyOnce, "{partition:?} has {count:?} before {mark:?}");
        if mark.place.offset % 4 == 0 {
            let marks = self.process(id).publisher.as_ref().and_then(|it| it.marks(partition));
            self.results.marks.extend(marks.map(|marks| (partition, marks)));
        }
        Ok(())
    }

    /// Gives a new publisher what the checkpoint store keeps about its partitions.
    pub(super) fn load_marks(&mut self, id: ProcessId) {
        let (shard, layout) = (self.process(id).node.shard, self.layout_of(id));
        let is_ours = |it| self.knows(id, it) && layout.sequencer_of(layout.lane_of(it)) == shard;
        let marks = self.results.marks.clone().into_iter().filter(|&(it, _)| is_ours(it));
        self.give_publisher(id, Input::Remembered(marks.collect()));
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
        let is_ours = |it| self.knows(id, it) && layout.sequencer_of(layout.lane_of(it)) == shard;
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
                // A replica that starts without a recent mark may have long to read.
                let most_batches = if self.now < self.storm_ends_at { 8 } else { 500 };
                let ends = wanted.into_iter().filter_map(|look| {
                    let log = self.results.partitions.get(&look.partition);
                    let log = log.filter(|log| log.leader == look.leader)?;
                    Some((look.partition, log.read(&look, most_batches)))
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
        let (partition, records, now) = (batch.partition, batch.count as u64, self.now);
        let log = self.results.log(partition);
        let leader = log.leader;
        if leader.broker != broker {
            return Ok(None);
        }
        let stored = match log.admit(batch.sequence, records, now) {
            Admission::Repeat(earlier) => {
                self.coverage.note("result batches repeated");
                Some(earlier)
            }
            Admission::Refused => {
                self.coverage.note("result batches refused");
                None
            }
            Admission::Next => {
                let count = log.appended_results();
                let author = Author::Ledger { sequence: batch.sequence, first: Some(batch.first) };
                let stored = log.append(author, records, now);
                self.check_belongs(batch, count)?;
                Some(stored)
            }
        };
        Ok(Some(Taken { partition, leader, stored }))
    }

    fn check_belongs(&self, batch: &Batch, first: u64) -> Verdict {
        let partition = batch.partition;
        for (count, (_, json)) in (first..).zip(batch.iter()) {
            let belongs = self.history.belongs_at(partition, count, json);
            let json = String::from_utf8_lossy(json);
            check!(
                belongs || self.scenario.flaw.is_some(),
                ExactlyOnce,
                "{json} landed as result {count} of {partition:?}"
            );
        }
        check!(batch.iter().count() == batch.count, ExactlyOnce, "a batch is miscounted");
        Ok(())
    }

    /// The followers have caught up, unless the leader has changed meanwhile.
    fn commit(&mut self, taken: Vec<Taken>) -> BTreeMap<Partition, Outcome> {
        let outcomes = taken.into_iter().filter_map(|Taken { partition, leader, stored }| {
            if self.results.log(partition).leader != leader {
                return None;
            }
            let Some(stored) = stored else { return Some((partition, Outcome::OutOfSequence)) };
            // A high watermark can stand for long, unless the leader is sent a batch.
            if self.in_storm(self.scenario.late_percent) && self.dice.one_in(3) {
                self.coverage.note("result batches stuck");
                let longest = self.storm_ends_at.saturating_sub(self.now).min(PRODUCER_EXPIRY * 2);
                let (delay, end) = (self.dice.up_to(longest), stored.offsets.end);
                self.after(delay, move |world| {
                    if world.results.log(partition).leader == leader {
                        world.commit_results(partition, end);
                    }
                    Ok(())
                });
                return None;
            }
            self.commit_results(partition, stored.offsets.end);
            // The shell notices the repeat of an old batch by its time, and doubts some others too.
            let is_own = matches!(stored.author, Author::Ledger { first: Some(_), .. });
            match is_own && stored.offsets.start % 16 > 0 {
                true => Some((partition, Outcome::Committed { offset: stored.offsets.start })),
                false => Some((partition, Outcome::Unconfirmed)),
            }
        });
        outcomes.collect()
    }

    pub(super) fn commit_results(&mut self, partition: Partition, offset: u64) {
        let log = self.results.log(partition);
        let before = log.committed_results();
        log.commit(offset);
        if log.committed_results() > before {
            self.history.committed(partition, before, self.now);
        }
    }
}

/// What a leader made of a batch: where it lies, or `None` if it was out of sequence.
struct Taken {
    partition: Partition,
    leader: Leader,
    stored: Option<Stored>,
}
