//! The publisher's rules, as short stories told through its inputs and outputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::publisher::{
    Batch, Broker, End, Input, Leader, Outcome, Output, Publisher, Request, Settings, Stop,
};
use ledgerline_engine::{Checkpoint, Epoch, Layout, Partition, Position, Results, ShardId};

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

struct Story {
    publisher: Publisher,
    now: Duration,
    outputs: Vec<Output>,
}

impl Story {
    /// One partition, which had `count` results at the checkpoint and is known to hold them.
    fn at(count: u64, settings: Settings) -> Story {
        let layout = Layout { replicas: 2, ..Layout::default() };
        let mut checkpoint = Checkpoint::genesis(&layout, [(FIRST, Position::START)]);
        checkpoint.lanes[0].sources[0].results = count;
        let publisher = Publisher::new(settings, &layout, ShardId(0), &checkpoint);
        let mut story = Story { publisher, now: Duration::ZERO, outputs: Vec::new() };
        assert_eq!(story.leader(FIRST, BROKER, 0), "read 0");
        story.ends(count, count);
        story
    }

    fn new() -> Story {
        Story::at(0, Settings::default())
    }

    /// Returns the requests, recalls and stops that follow.
    fn handle(&mut self, input: Input) -> String {
        self.publisher.handle(input, self.now);
        self.poll()
    }

    fn poll(&mut self) -> String {
        self.outputs = std::iter::from_fn(|| self.publisher.poll(self.now)).collect();
        assert!(self.publisher.deadline() > self.now, "the shell would spin");
        let described = self.outputs.iter().filter_map(|output| match output {
            Output::Send(Broker(broker), Request::ReadEnds(_)) => Some(format!("read {broker}")),
            Output::Send(Broker(broker), Request::Produce { batches, .. }) => {
                let batches: Vec<_> = batches.iter().map(describe).collect();
                Some(format!("write {broker}: {}", batches.join(" ")))
            }
            Output::Recall { first, .. } => Some(format!("recall {first}")),
            Output::Stop(_) => Some("stop".to_owned()),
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

    fn ends(&mut self, committed: u64, appended: u64) -> String {
        self.handle(Input::Ends(BROKER, [(FIRST, End { committed, appended })].into()))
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
    assert!(story.said(|it| matches!(it, Output::Published(counts) if counts == &[(FIRST, 3)])));
}

#[test]
fn a_sibling_that_reports_in_time_is_left_alone() {
    let mut story = Story::new();
    assert_eq!(story.publish(1, 0..3, false), "");
    assert_eq!(story.handle(Input::PublishedElsewhere(vec![(FIRST, 3)])), "");
    assert_eq!(story.wait(), ("read 0".into(), 1000));
    assert_eq!(story.ends(3, 3), "");
}

#[test]
fn a_silent_sibling_is_covered_for_until_it_catches_up() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    assert_eq!(story.wait(), ("read 0".into(), 30));
    assert_eq!(story.ends(0, 0), "write 0: 0..3");
    story.commit(0);
    assert_eq!(story.publish(2, 3..4, false), "write 0: 3..4");
    story.commit(3);
    story.handle(Input::PublishedElsewhere(vec![(FIRST, 4)]));
    assert_eq!(story.publish(3, 4..5, false), "");
}

#[test]
fn a_hint_is_overruled_by_what_the_partition_holds() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    story.handle(Input::PublishedElsewhere(vec![(FIRST, 3)]));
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

#[test]
fn nothing_is_written_or_forgotten_while_a_batch_is_above_the_high_watermark() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.handle(Input::Archived(Epoch(1)));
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
    let ends = [(FIRST, End { committed: 0, appended: 0 })];
    assert_eq!(story.handle(Input::Ends(OTHER_BROKER, ends.into())), "write 1: 0..5");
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
    story.handle(Input::Archived(Epoch(1)));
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
fn a_replaying_node_skips_what_is_already_there() {
    let mut story = Story::new();
    story.wait();
    story.ends(7, 7);
    assert_eq!(story.publish(1, 0..5, true), "");
    assert_eq!(story.publish(2, 5..9, true), "write 0: 7..9");
}

#[test]
fn a_result_at_the_wrong_offset_stops_the_node() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    assert_eq!(story.commit(5), "stop");
    let misplaced = Stop::Misplaced { partition: FIRST, count: 0, offset: 5 };
    assert!(story.said(|it| matches!(it, Output::Stop(stop) if *stop == misplaced)));
    assert_eq!(story.publish(2, 5..6, true), "");
}

#[test]
fn refusals_that_no_race_explains_stop_the_node() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    for _ in 0..2 {
        assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
        assert_eq!(story.ends(0, 0), "write 0: 0..5");
    }
    assert_eq!(story.answer(Outcome::OutOfSequence), "stop");
}

#[test]
fn sequences_wrap_and_counts_do_not() {
    let count = (1 << 31) + 2;
    let mut story = Story::at(count, Settings::default());
    story.publish(1, count..count + 1, true);
    let [Output::Send(_, Request::Produce { batches, .. })] = &story.outputs[..] else { panic!() };
    assert_eq!((batches[0].first, batches[0].sequence()), (count, 2));
}

#[test]
fn a_broker_gets_one_request_for_all_its_partitions_and_a_stalled_one_delays_no_other() {
    let mut story = Story::new();
    let empty = End { committed: 0, appended: 0 };
    let both = |epoch, counts: Range<u64>| Input::Publish {
        results: vec![results(FIRST, epoch, counts.clone()), results(SECOND, epoch, counts)],
        leading: true,
    };
    story.leader(SECOND, BROKER, 0);
    story.handle(Input::Ends(BROKER, [(FIRST, empty), (SECOND, empty)].into()));
    assert_eq!(story.handle(both(1, 0..2)), "write 0: 0..2 0..2");

    story.leader(SECOND, OTHER_BROKER, 1);
    story.handle(Input::Ends(OTHER_BROKER, [(SECOND, End { committed: 2, appended: 2 })].into()));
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
