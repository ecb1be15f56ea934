//! The publisher's rules, as short stories told through its inputs and outputs.

mod counting;
mod keeping;
mod memory;
mod slow;
mod stuck;
mod writing;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, Layout, Partition, Position, Replacement, Results, ShardId,
    StreamTopic,
};
use ledgerline_publisher::{
    Author, Batch, Broker, End, Found, Hold, Input, Leader, Mark, Marks, Outcome, Output,
    Published, Publisher, Request, Sequence, Settings, Stored, TopicOffset,
};

const FIRST: Partition = Partition::of_source(StreamId(0), 0);
const SECOND: Partition = Partition::of_source(StreamId(0), 1);
const BROKER: Broker = Broker(0);
const OTHER_BROKER: Broker = Broker(1);

/// Each result's value is its count.
fn results(partition: Partition, epoch: u64, counts: Range<u64>) -> Results {
    let values: Vec<String> = counts.clone().map(|count| count.to_string()).collect();
    let records = values.iter().map(|value| (None, value.as_bytes()));
    Results::new(partition, Epoch(epoch), counts.start, records)
}

fn describe(batch: &Batch) -> String {
    let values = batch.iter().map(|(_, value)| String::from_utf8_lossy(value).into_owned());
    assert!(values.eq((batch.first..batch.end()).map(|count| count.to_string())));
    format!("{}..{}", batch.first, batch.end())
}

/// The mark after `count` results, in a partition that holds nothing else.
fn mark(count: u64) -> Mark {
    let place = TopicOffset { offset: count, leader_epoch: Some(0) };
    Mark { count, place, next: Sequence::default().after(count) }
}

fn hint(count: u64) -> Input {
    Input::PublishedElsewhere(vec![Published { partition: FIRST, count, mark: mark(count) }])
}

/// The ledger's batch of these results, at this offset.
fn own(counts: Range<u64>, offset: u64) -> Stored {
    let author = Author::Ledger { sequence: mark(counts.start).next, first: Some(counts.start) };
    Stored { author, ..foreign(offset..offset + counts.end - counts.start) }
}

fn unsigned(counts: Range<u64>, offset: u64) -> Stored {
    let author = Author::Ledger { sequence: mark(counts.start).next, first: None };
    Stored { author, ..own(counts, offset) }
}

fn foreign(offsets: Range<u64>) -> Stored {
    Stored { offsets, leader_epoch: Some(0), author: Author::Foreign }
}

struct Story {
    publisher: Publisher,
    /// Where the last read of each partition began.
    read_from: BTreeMap<Partition, Option<TopicOffset>>,
    now: Duration,
    outputs: Vec<Output>,
    /// What [`Story::finds`] says of the ledger's last batch.
    is_producer_young: bool,
}

impl Story {
    /// One partition, which had `count` results at the checkpoint, and has not been read yet.
    fn unread(count: u64, settings: Settings) -> Story {
        Story::unread_after(count, settings, |_, _| ())
    }

    fn unread_after(count: u64, settings: Settings, change: fn(&mut Checkpoint, &Layout)) -> Story {
        let layout = Layout { replicas: 2, ..Layout::default() };
        let mut checkpoint = Checkpoint::genesis(&layout, [(FIRST, Position::START)]);
        checkpoint.lanes[0].sources[0].results = count;
        change(&mut checkpoint, &layout);
        let publisher = Publisher::new(settings, &layout, ShardId(0), &checkpoint);
        let (read_from, outputs, is_producer_young) = Default::default();
        let mut story =
            Story { publisher, read_from, now: Duration::ZERO, outputs, is_producer_young };
        assert_eq!(story.leader(FIRST, BROKER, 0), "read 0");
        story
    }

    /// The same, once it is known to hold them.
    fn at(count: u64, settings: Settings) -> Story {
        let mut story = Story::unread(count, settings);
        story.ends(count, count);
        story
    }

    fn new() -> Story {
        Story::at(0, Settings::default())
    }

    /// Returns the requests, recalls and holds that follow.
    fn handle(&mut self, input: Input) -> String {
        self.publisher.handle(input, self.now);
        self.poll()
    }

    fn poll(&mut self) -> String {
        self.outputs = std::iter::from_fn(|| self.publisher.poll(self.now)).collect();
        assert!(self.publisher.deadline() > self.now, "the shell would spin");
        for output in &self.outputs {
            if let Output::Send(_, Request::ReadEnds(looks)) = output {
                self.read_from.extend(looks.iter().map(|look| (look.partition, look.from)));
            }
        }
        let described = self.outputs.iter().filter_map(|output| match output {
            Output::Send(Broker(broker), Request::ReadEnds(_)) => Some(format!("read {broker}")),
            Output::Send(Broker(broker), Request::Produce { batches, .. }) => {
                let batches: Vec<_> = batches.iter().map(describe).collect();
                Some(format!("write {broker}: {}", batches.join(" ")))
            }
            Output::Recall { first, .. } => Some(format!("recall {first}")),
            Output::Held(_, Some(hold)) => Some(format!("hold {:?}", hold.doubt)),
            _ => None,
        });
        described.collect::<Vec<_>>().join(", ")
    }

    /// Follows the publisher's deadlines until it asks for something. Returns that and the wait.
    fn wait(&mut self) -> (String, u128) {
        let start = self.now;
        loop {
            self.now = self.publisher.deadline();
            let asked = self.poll();
            if !asked.is_empty() {
                return (asked, (self.now - start).as_millis());
            }
        }
    }

    fn leader(&mut self, partition: Partition, broker: Broker, epoch: i32) -> String {
        self.handle(Input::Leaders(vec![(partition, Leader { broker, epoch })]))
    }

    fn publish(&mut self, epoch: u64, counts: Range<u64>, leading: bool) -> String {
        self.handle(Input::Publish { results: vec![results(FIRST, epoch, counts)], leading })
    }

    /// Answers reads from a partition that holds only results, each in a batch of its own.
    fn ends(&mut self, committed: u64, appended: u64) -> String {
        self.ends_at(BROKER, &[FIRST], committed, appended)
    }

    fn ends_at(
        &mut self,
        broker: Broker,
        all: &[Partition],
        committed: u64,
        appended: u64,
    ) -> String {
        loop {
            let from =
                |partition| self.read_from[&partition].map(|place: TopicOffset| place.offset);
            let is_lost = |partition| from(partition).is_none_or(|offset| offset > appended);
            let end = |&partition: &Partition| {
                let offsets = from(partition).unwrap_or(committed)..committed;
                let found = match from(partition) > Some(appended) {
                    true => Found::Diverged,
                    false => Found::Batches(offsets.map(|it| own(it..it + 1, it)).collect()),
                };
                (
                    partition,
                    End { committed, appended, found, producer: None, is_producer_young: false },
                )
            };
            let searches = committed > 0 && all.iter().copied().any(is_lost);
            let next = self.handle(Input::Ends(broker, all.iter().map(end).collect()));
            if !searches {
                return next;
            }
        }
    }

    fn finds(&mut self, ends: Range<u64>, found: Found, producer: Option<Sequence>) -> String {
        let end = End {
            committed: ends.start,
            appended: ends.end,
            found,
            producer,
            is_producer_young: self.is_producer_young,
        };
        self.handle(Input::Ends(BROKER, [(FIRST, end)].into()))
    }

    /// Answers reads from this log, one batch at a time, until something else is asked for.
    fn reads(&mut self, log: &[Stored]) -> String {
        let end = log.last().map_or(0, |last| last.offsets.end);
        loop {
            let from = self.read_from[&FIRST].map_or(end, |place| place.offset);
            let next = log.iter().find(|batch| batch.offsets.end > from).cloned();
            let asked = self.finds(end..end, Found::Batches(Vec::from_iter(next)), None);
            if asked != "read 0" {
                return asked;
            }
        }
    }

    fn hold(&self) -> Hold {
        let hold = |output: &Output| if let Output::Held(_, hold) = output { *hold } else { None };
        self.outputs.iter().find_map(hold).expect("it is held")
    }

    fn answer(&mut self, outcome: Outcome) -> String {
        self.handle(Input::Produced(BROKER, [(FIRST, outcome)].into()))
    }

    fn commit(&mut self, offset: u64) -> String {
        self.answer(Outcome::Committed { offset })
    }

    fn said(&self, wanted: impl Fn(&Output) -> bool) -> bool {
        self.outputs.iter().any(wanted)
    }
}
