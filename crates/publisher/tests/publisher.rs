//! The publisher's rules, as short stories told through its inputs and outputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, Layout, Partition, Position, Replacement, Results, ShardId,
    StreamTopic,
};
use ledgerline_publisher::{
    Author, Batch, Broker, End, Found, Hold, Input, Leader, Mark, Marks, Outcome, Output, Place,
    Published, Publisher, Request, Sequence, Settings, Stored,
};

const FIRST: Partition = Partition { stream: StreamId(0), index: 0 };
const SECOND: Partition = Partition { stream: StreamId(0), index: 1 };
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
    let place = Place { offset: count, leader_epoch: Some(0) };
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

fn unsealed(counts: Range<u64>, offset: u64) -> Stored {
    let author = Author::Ledger { sequence: mark(counts.start).next, first: None };
    Stored { author, ..own(counts, offset) }
}

fn foreign(offsets: Range<u64>) -> Stored {
    Stored { offsets, leader_epoch: Some(0), author: Author::Foreign }
}

struct Story {
    publisher: Publisher,
    /// Where the last read of each partition began.
    read_from: BTreeMap<Partition, Option<Place>>,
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
            let from = |partition| self.read_from[&partition].map(|place: Place| place.offset);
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

#[test]
fn the_leading_replica_writes_at_once_and_gathers_what_arrives_meanwhile() {
    let mut story = Story::new();
    assert_eq!(story.publish(1, 0..3, true), "write 0: 0..3");
    assert_eq!(story.publish(2, 3..5, true), "");
    assert_eq!(story.publish(3, 5..9, true), "");
    assert_eq!(story.commit(0), "write 0: 3..9");
    assert!(story.said(|it| matches!(it, Output::Published(all) if all[0].mark == mark(3))));
}

#[test]
fn the_results_of_posted_events_are_gathered_for_a_linger() {
    let posted = Partition::posted(StreamId(0), LaneId(0));
    let publish = |epoch, counts, leading| Input::Publish {
        results: vec![results(posted, epoch, counts)],
        leading,
    };
    let [mut leader, mut sibling] = [(); 2].map(|()| {
        let mut story = Story::new();
        story.leader(posted, BROKER, 0);
        story.ends_at(BROKER, &[FIRST, posted], 0, 0);
        story
    });
    assert_eq!(leader.handle(publish(1, 0..3, true)), "write 0: 0..3");
    leader.handle(Input::Produced(BROKER, [(posted, Outcome::Committed { offset: 0 })].into()));
    assert_eq!(leader.handle(publish(2, 3..5, true)), "");
    assert_eq!(leader.handle(publish(3, 5..9, true)), "");
    assert_eq!(leader.wait(), ("write 0: 3..9".into(), 50));

    assert_eq!(sibling.handle(publish(1, 0..3, false)), "");
    assert_eq!(sibling.wait(), ("read 0".into(), 50 + 100));
}

#[test]
fn a_sibling_that_reports_in_time_is_left_alone() {
    let mut story = Story::new();
    assert_eq!(story.publish(1, 0..3, false), "");
    assert_eq!(story.handle(hint(3)), "");
    assert_eq!(story.wait(), ("read 0".into(), 1000));
    assert_eq!(story.ends(3, 3), "");
}

#[test]
fn a_silent_sibling_is_covered_for_until_it_catches_up() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    assert_eq!(story.wait(), ("read 0".into(), 100));
    assert_eq!(story.ends(0, 0), "write 0: 0..3");
    story.commit(0);
    assert_eq!(story.publish(2, 3..4, false), "write 0: 3..4");
    story.commit(3);
    story.handle(hint(4));
    assert_eq!(story.publish(3, 4..5, false), "");
}

#[test]
fn a_hint_is_overruled_by_what_the_partition_holds() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    story.handle(hint(3));
    story.wait();
    assert_eq!(story.ends(1, 1), "write 0: 1..3");
}

#[test]
fn every_kind_of_failure_is_followed_by_a_read_and_never_by_a_write() {
    let failures = [
        Input::Disconnected(BROKER),
        Input::Produced(BROKER, BTreeMap::new()),
        Input::Produced(BROKER, [(FIRST, Outcome::OutOfSequence)].into()),
    ];
    for failure in failures {
        let mut story = Story::new();
        story.publish(1, 0..5, true);
        let next = story.handle(failure);
        assert_eq!(if next.is_empty() { story.wait().0 } else { next }, "read 0");
        assert_eq!(story.ends(2, 2), "write 0: 2..5");
    }
}

/// Answers reads as a leader does whose high watermark waited for a replica that then stopped
/// fetching. It looks again only when it is sent a batch. Returns the first write, or that none came.
fn stuck_below_own_batch(story: &mut Story, for_how_long: Duration) -> String {
    let (until, mut asked) = (story.now + for_how_long, story.wait().0);
    while asked == "read 0" && story.now < until {
        let wants_producer = |output: &Output| matches!(output, Output::Send(_, Request::ReadEnds(looks)) if looks[0].wants_producer);
        let producer = story.said(wants_producer).then_some(mark(3).next);
        asked = story.finds(0..3, Found::Batches(Vec::new()), producer);
        if asked.is_empty() {
            asked = story.wait().0;
        }
    }
    if asked == "read 0" { "no write".into() } else { asked }
}

#[test]
fn a_batch_that_is_stuck_above_the_high_watermark_is_sent_again_exactly_by_either_replica() {
    let (mut leader, mut sibling) = (Story::new(), Story::new());
    assert_eq!(leader.publish(1, 0..3, true), "write 0: 0..3");
    sibling.publish(1, 0..3, false);
    leader.publish(2, 3..5, true);
    sibling.publish(2, 3..5, false);
    for _timeout in 0..2 {
        leader.handle(Input::Produced(BROKER, BTreeMap::new()));
        assert_eq!(stuck_below_own_batch(&mut leader, Duration::from_millis(300)), "write 0: 0..3");
    }
    assert_eq!(leader.answer(Outcome::Unconfirmed), "read 0");
    assert_eq!(leader.ends(3, 3), "write 0: 3..5");
    assert_eq!(stuck_below_own_batch(&mut sibling, Duration::from_secs(1)), "write 0: 0..3");
}

#[test]
fn a_stuck_batch_is_not_sent_again_once_the_broker_may_be_about_to_forget_it() {
    let mut story = Story::new();
    story.publish(1, 0..3, true);
    story.now += Settings::default().remembered_for;
    story.handle(Input::Produced(BROKER, BTreeMap::new()));
    story.ends(0, 3);
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "no write");
}

#[test]
fn a_replica_that_starts_behind_a_stuck_batch_sends_it_again_if_the_broker_is_far_from_forgetting()
{
    // The batch holds two checkpoints' results, and one that the replica has made again.
    let mut story = Story::unread(2, Settings::default());
    story.publish(3, 2..3, true);
    story.publish(4, 3..5, true);
    story.ends(0, 3);
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "no write");
    story.ends(0, 3);
    story.is_producer_young = true;
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "recall 0");
    let recalled = |epoch, counts| Input::Recalled(FIRST, vec![results(FIRST, epoch, counts)]);
    assert_eq!(story.handle(recalled(1, 0..1)), "recall 1");
    assert_eq!(story.handle(recalled(2, 1..2)), "write 0: 0..3");
    let is_repeat = |it: &Output| matches!(it, Output::Send(_, Request::Produce { batches, .. }) if batches[0].is_repeat);
    assert!(story.said(is_repeat), "the shell lets nothing else into an unchecked partition");
    assert_eq!(story.answer(Outcome::Unconfirmed), "read 0");
    assert_eq!(story.ends(3, 3), "write 0: 3..5");
}

#[test]
fn nothing_is_written_or_forgotten_while_a_batch_is_above_the_high_watermark() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.handle(Input::Checkpointed(Epoch(1)));
    story.answer(Outcome::OutOfSequence);
    assert_eq!(story.ends(0, 5), "");
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(0, 0), "write 0: 0..5");
}

#[test]
fn a_new_leader_is_read_without_waiting_for_the_old_one() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.now += Duration::from_millis(100);
    story.poll();
    assert!(story.said(|it| matches!(it, Output::FindLeaders)));
    assert_eq!(story.leader(FIRST, OTHER_BROKER, 1), "read 1");
    assert_eq!(story.leader(FIRST, BROKER, 0), "");
    assert_eq!(story.commit(0), "");
    assert_eq!(story.ends_at(OTHER_BROKER, &[FIRST], 0, 0), "write 1: 0..5");
}

#[test]
fn an_answer_that_waited_through_our_own_pause_is_not_written_upon() {
    let mut story = Story::new();
    story.wait();
    story.publish(1, 0..5, true);
    story.now += Duration::from_secs(30);
    assert_eq!(story.ends(0, 0), "read 0");
    assert_eq!(story.ends(5, 5), "");
}

#[test]
fn a_tail_lost_while_idle_comes_back_from_checkpoints_and_then_from_memory() {
    let mut story = Story::new();
    story.publish(1, 0..4, true);
    story.publish(2, 4..6, true);
    story.commit(0);
    story.commit(4);
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(1, 1), "recall 1");
    assert_eq!(story.handle(Input::Recalled(FIRST, Vec::new())), "");
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(1, 1), "recall 1");
    assert_eq!(
        story.handle(Input::Recalled(FIRST, vec![results(FIRST, 1, 0..4)])),
        "write 0: 1..4"
    );
    assert_eq!(story.commit(1), "write 0: 4..6");
}

#[test]
fn a_new_topic_begins_with_the_oldest_result_that_is_kept_and_reveals_foreign_records() {
    let mut story = Story::unread_after(100, Settings::default(), |checkpoint, layout| {
        let origins = vec![(FIRST, Mark { count: 90, ..Mark::default() })];
        let topic = StreamTopic::Results(FIRST.stream);
        checkpoint
            .replace_topic(layout, &Replacement { topic, after: 0, origins, read_to: vec![] });
    });
    assert_eq!(story.ends(0, 0), "recall 90");
    let recalled = Input::Recalled(FIRST, vec![results(FIRST, 1, 90..100)]);
    assert_eq!(story.handle(recalled), "write 0: 90..100");
    story.commit(2);
    assert!(story.said(|it| matches!(it, Output::Foreign(_, at) if at.foreign_records() == 2)));
}

#[test]
fn a_lost_topics_results_wait_in_checkpoints_and_hold_no_event_back() {
    let mut story = Story::at(0, Settings { backlog_bytes: 1, ..Settings::default() });
    story.handle(Input::Lost(vec![StreamTopic::Results(FIRST.stream)]));
    assert!(story.said(|it| matches!(it, Output::Flushed(counts) if *counts == [(FIRST, 0)])));
    assert_eq!(story.publish(1, 0..5, true), "");
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
}

#[test]
fn a_replaying_node_skips_what_is_already_there() {
    let mut story = Story::new();
    story.wait();
    story.ends(7, 7);
    assert_eq!(story.publish(1, 0..5, true), "");
    assert_eq!(story.publish(2, 5..9, true), "write 0: 7..9");
}

#[test]
fn a_batch_that_lands_behind_foreign_records_is_reported_and_costs_no_read() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.publish(2, 5..6, true);
    assert_eq!(story.commit(7), "write 0: 5..6");
    assert!(story.said(|it| matches!(it, Output::Foreign(_, at) if at.foreign_records() == 7)));
}

#[test]
fn a_log_whose_end_is_always_ahead_is_written_to_once_an_earlier_end_is_counted() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.answer(Outcome::OutOfSequence);
    assert_eq!(story.finds(4..9, Found::Batches(vec![foreign(0..4)]), None), "");
    assert_eq!(story.wait().0, "read 0");
    let batches = Found::Batches(vec![own(0..2, 4), foreign(6..9)]);
    assert_eq!(story.finds(9..12, batches, None), "write 0: 2..5");
}

#[test]
fn the_count_is_found_behind_a_million_foreign_records_and_past_a_wrap() {
    let count = (1 << 32) + 5;
    let mut story = Story::unread(count, Settings::default());
    story.publish(1, count..count + 1, true);
    let earlier = [own(0..count - 9, 0), foreign(count - 9..count - 6)];
    let last = own(count - 9..count, count - 6);
    let later =
        (0..1000).map(|n| count + 3 + n * 1000).map(|offset| foreign(offset..offset + 1000));
    let mut log: Vec<_> = earlier.into_iter().chain([last]).chain(later).collect();
    assert_eq!(story.reads(&log), format!("write 0: {count}..{}", count + 1));

    // A batch without a seal is somebody else's.
    story.answer(Outcome::Unconfirmed);
    log.push(unsealed(count..count + 1, count + 1_000_003));
    assert_eq!(story.reads(&log), "read 0, hold Impersonated");
}

#[test]
fn a_copy_of_an_old_batch_does_not_turn_the_count_back() {
    let mut story = Story::at(5, Settings::default());
    story.wait();
    assert_eq!(story.reads(&[own(0..2, 5)]), "read 0, hold Impersonated");
    assert_eq!(story.hold().resume.count, 5);
}

#[test]
fn deleted_records_are_passed_only_if_the_broker_proves_that_none_was_a_result() {
    for (producer, next) in [(Some(5), "write 0: 5..9"), (Some(6), "hold"), (None, "hold")] {
        let mut story = Story::at(5, Settings::default());
        story.wait();
        story.publish(1, 5..9, true);
        let producer = producer.map(|count| mark(count).next);
        assert!(story.finds(8..8, Found::OutOfRange { start: 8 }, producer).contains(next));
    }
}

#[test]
fn a_count_from_under_an_earlier_leader_is_no_lower_bound_once_its_place_is_deleted() {
    let mut story = Story::at(5, Settings::default());
    story.leader(FIRST, BROKER, 1);
    story.finds(8..8, Found::OutOfRange { start: 8 }, Some(mark(2).next));
    assert_eq!((story.hold().least, story.hold().most), (0, 5));
}

#[test]
fn a_release_continues_the_sequence_even_if_the_broker_has_forgotten_it() {
    for (producer, count, number) in [(None, 7, 7), (None, 3, 3), (Some(mark(8).next), 7, 8)] {
        let mut story = Story::at(5, Settings::default());
        story.leader(FIRST, BROKER, 1);
        story.publish(1, 5..9, true);
        story.finds(8..8, Found::OutOfRange { start: 8 }, producer);
        assert_eq!(story.hold().release(count).next, Sequence { epoch: 0, number });
    }
}

#[test]
fn an_older_mark_stands_in_when_kafka_loses_the_only_results_that_it_still_had() {
    let mut story = Story::unread(7, Settings::default());
    let marks = Marks { newest: mark(7), settled: mark(5) };
    story.handle(Input::Remembered(vec![(FIRST, marks)]));
    story.finds(5..5, Found::Batches(Vec::new()), None);
    assert_eq!(story.finds(5..5, Found::Diverged, None), "read 0");
    assert_eq!(story.finds(5..5, Found::OutOfRange { start: 5 }, None), "read 0");
    assert_eq!(story.finds(5..5, Found::Batches(Vec::new()), None), "recall 5");
}

#[test]
fn a_held_partition_keeps_no_checkpointed_result_in_memory_and_holds_back_no_event() {
    let mut story = Story::at(0, Settings { backlog_bytes: 100, ..Settings::default() });
    story.wait();
    story.reads(&[unsealed(0..1, 0)]);
    let Hold { resume, .. } = story.hold();
    story.reads(&[unsealed(0..1, 0)]);
    assert_eq!(story.publish(1, 0..500, true), "");
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.handle(Input::Released(FIRST, resume)), "read 0");
    assert_eq!(story.reads(&[unsealed(0..1, 0)]), "recall 0");
    story.handle(Input::Recalled(FIRST, vec![results(FIRST, 1, 0..500)]));
    let [Output::Send(_, Request::Produce { batches, .. })] = &story.outputs[..] else { panic!() };
    assert_eq!((batches[0].first, batches[0].sequence.number), (0, 1));
}

#[test]
fn a_release_still_counts_when_kafka_loses_a_later_one() {
    let mut story = Story::new();
    let log = [unsealed(0..1, 0), unsealed(1..2, 1)];
    story.wait();
    for batches in 1..=2 {
        story.reads(&log[..batches]);
        let Hold { resume, .. } = story.hold();
        story.reads(&log[..batches]);
        story.handle(Input::Released(FIRST, resume));
        assert_eq!(story.reads(&log[..batches]), "");
        story.wait();
    }
    story.publish(1, 0..5, true);
    story.finds(1..1, Found::Diverged, None);
    assert_eq!(story.reads(&log[..1]), "write 0: 0..5");
}

#[test]
fn a_damaged_batch_holds_the_partition_until_it_can_be_read() {
    let mut story = Story::new();
    story.wait();
    story.publish(1, 0..5, true);
    let damaged = Stored { author: Author::Unknown, ..foreign(0..2) };
    assert_eq!(story.reads(&[damaged]), "read 0, hold Damaged");
    assert_eq!(story.reads(&[own(0..2, 0)]), "write 0: 2..5");
}

#[test]
fn results_that_neither_kafka_nor_the_checkpoints_have_hold_the_partition() {
    let mut story = Story::unread(5, Settings::default());
    assert_eq!(story.ends(2, 2), "recall 2");
    assert_eq!(story.handle(Input::Collected(FIRST, 2)), "read 0");
    assert_eq!(story.ends(2, 2), "read 0, hold Collected");
    assert_eq!((story.hold().resume.count, story.hold().most), (2, 5));
}

#[test]
fn refusals_that_no_race_explains_hold_the_partition() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    for next in ["write 0: 0..5", "write 0: 0..5", "read 0, hold Refused"] {
        assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
        assert_eq!(story.ends(0, 0), next);
    }
}

#[test]
fn a_batch_that_the_broker_takes_for_an_older_one_is_not_published_and_holds_the_partition() {
    for outcome in [Outcome::Committed { offset: 1 }, Outcome::Unconfirmed] {
        let mut story = Story::at(4, Settings::default());
        story.publish(1, 4..5, true);
        for next in ["write 0: 4..5", "write 0: 4..5", "read 0, hold Refused"] {
            assert_eq!(story.answer(outcome), "read 0");
            assert!(!story.said(|it| matches!(it, Output::Published(_))));
            assert_eq!(story.ends(4, 4), next);
        }
    }
}

#[test]
fn sequences_wrap_and_counts_do_not() {
    let count = (1 << 31) + 2;
    let mut story = Story::at(count, Settings::default());
    story.publish(1, count..count + 1, true);
    let [Output::Send(_, Request::Produce { batches, .. })] = &story.outputs[..] else { panic!() };
    assert_eq!((batches[0].first, batches[0].sequence.number), (count, 2));
}

#[test]
fn a_broker_gets_one_request_for_all_its_partitions_and_a_stalled_one_delays_no_other() {
    let mut story = Story::new();
    let both = |epoch, counts: Range<u64>| Input::Publish {
        results: vec![results(FIRST, epoch, counts.clone()), results(SECOND, epoch, counts)],
        leading: true,
    };
    story.leader(SECOND, BROKER, 0);
    story.ends_at(BROKER, &[FIRST, SECOND], 0, 0);
    assert_eq!(story.handle(both(1, 0..2)), "write 0: 0..2 0..2");

    story.leader(SECOND, OTHER_BROKER, 1);
    story.ends_at(OTHER_BROKER, &[SECOND], 2, 2);
    assert_eq!(story.handle(both(2, 2..3)), "write 1: 2..3");
}

#[test]
fn batches_are_bounded_and_a_backlog_holds_new_events_until_it_has_halved() {
    let settings = Settings { batch_bytes: 1000, backlog_bytes: 1000, ..Settings::default() };
    let mut story = Story::at(1000, settings);
    assert_eq!(story.publish(1, 1000..1100, true), "write 0: 1000..1050");
    assert!(!story.said(|it| matches!(it, Output::Backlog(_))));
    story.publish(2, 1100..1200, true);
    assert!(story.said(|it| matches!(it, Output::Backlog(true))));
    for offset in [1000, 1050, 1100] {
        story.commit(offset);
        assert!(!story.said(|it| matches!(it, Output::Backlog(_))));
    }
    story.commit(1150);
    assert!(story.said(|it| matches!(it, Output::Backlog(false))));
}

#[test]
fn results_count_as_flushed_only_after_standing_long_enough_under_one_leader() {
    let settings = Settings { flushed_after: Duration::from_secs(60), ..Settings::default() };
    let mut story = Story::at(5, settings);
    let is_flushed = |it: &Output| matches!(it, Output::Flushed(counts) if counts == &[(FIRST, 5)]);
    for second in 1..=90 {
        story.wait();
        story.ends(5, 5);
        assert_eq!(story.said(is_flushed), second == 90, "at second {second}");
        if second == 30 {
            story.leader(FIRST, BROKER, 1);
            story.ends(5, 5);
        }
    }
}

#[test]
fn a_partition_that_takes_no_results_holds_back_events_only_for_a_while() {
    let settings = Settings { backlog_bytes: 100, ..Settings::default() };
    let mut story = Story::at(0, settings.clone());
    story.publish(1, 0..500, true);
    assert!(story.said(|it| matches!(it, Output::Backlog(true))));
    // As with too few replicas in sync, its end can be read, and every write fails.
    let mut asked = "write".to_owned();
    while !story.said(|it| matches!(it, Output::Backlog(false))) {
        assert!(story.now < settings.spill_after * 2, "every source still waits");
        asked = match &asked[..] {
            "" => story.wait().0,
            "read 0" => story.ends(0, 0),
            _ => story.handle(Input::Produced(BROKER, BTreeMap::new())),
        };
    }
    assert!(story.now >= settings.spill_after);
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.ends(0, 0), "recall 0");
    let recalled = Input::Recalled(FIRST, vec![results(FIRST, 1, 0..500)]);
    assert_eq!(story.handle(recalled), "write 0: 0..500");
}
