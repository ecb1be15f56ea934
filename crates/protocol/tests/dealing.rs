//! What a checkpoint carries over when the lanes are dealt anew, and which requests a lane then refuses.

use std::collections::BTreeMap;

use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::posted::{KeyWindow, Piece, Pieces, Retention, Seal};
use ledgerline_protocol::{
    Checkpoint, Decision, Epoch, LaneId, Layout, Mark, Partition, Position, Replacement,
    RequestKey, StreamTopic, Ticket,
};

const STREAM: StreamId = StreamId(0);

fn layout(lanes: u16) -> Layout {
    Layout { shards: 2, lanes, ..Layout::default() }
}

fn partition(index: u32) -> Partition {
    Partition::of_source(STREAM, index)
}

#[test]
fn an_inherited_key_keeps_the_rest_of_its_window_whatever_its_lanes_times_are() {
    for (own_ms, ledger_ms) in [(1_000, 500_000), (500_000, 1_000)] {
        let mut checkpoint = Checkpoint::genesis(&layout(2), []);
        checkpoint.lanes[0].time = LedgerTime(ledger_ms);
        let lane = &mut checkpoint.lanes[1];
        let piece = Piece {
            key: RequestKey([4095, 0]),
            is_keyed: true,
            fingerprint: 0,
            stream: STREAM,
            sent_ms: None,
            first_line: 0,
            count: 1,
        };
        let retention = Retention { window_ms: 16_000, grace_ms: 0, most_traces: 0 };
        let cohort = lane.keys.cohort_for(&piece, retention, (Epoch(1), LedgerTime(own_ms)));
        lane.keys.count(cohort, &piece, retention);
        lane.time = LedgerTime(own_ms + 6_000);

        checkpoint.deal_lanes(&layout(2), &layout(1), 1);
        let lane = &mut checkpoint.lanes[0];
        for (later_ms, has_ended) in [(10_000, false), (11_001, true)] {
            lane.keys.advance(Epoch(2), LedgerTime(lane.time.0 + later_ms));
            assert_eq!(lane.keys.cohorts()[0].ended.is_some(), has_ended, "after {later_ms} ms");
        }
    }
}

#[test]
fn positions_decisions_and_replaced_topics_follow_their_partitions() {
    let start = |index| (partition(index), Position::new(1, index.into()));
    let mut checkpoint = Checkpoint::genesis(&layout(2), (0..6).map(start));
    let origins = (0..6).map(|index| (partition(index), Mark::default())).collect();
    let topic = StreamTopic::Results(STREAM);
    checkpoint
        .replace_topic(&layout(2), &Replacement { topic, after: 4, origins, read_to: vec![] });
    let skip = Decision::SkipInput { partition: partition(5), offsets: 5..9, leader_epoch: 1 };
    checkpoint.lanes[1].decisions.push(skip.clone());

    checkpoint.deal_lanes(&layout(2), &layout(3), 6);
    for (lane, index) in checkpoint.lanes.iter().zip(0..) {
        let own = [index, index + 3];
        assert!(lane.sources.iter().map(|it| (it.partition, it.position)).eq(own.map(start)));
        let mut origins = Vec::from_iter(lane.replacements[0].origins.iter().map(|it| it.0));
        origins.sort();
        assert_eq!((origins, lane.topic_since(topic)), (own.map(partition).into(), 5));
        assert_eq!(lane.decisions, Vec::from_iter((index == 2).then(|| skip.clone())));
    }
}

#[test]
fn balancing_gives_a_hot_partition_a_shard_of_its_own_until_the_lanes_change() {
    let events = BTreeMap::from_iter((0..12).map(|index| (partition(index), 10)));
    let events = BTreeMap::from_iter(events.into_iter().chain([(partition(0), 110)]));
    let balanced = layout(4).balanced(&events);
    assert_eq!([&layout(4), &balanced].map(|it| it.busiest_share(&events)), [160, 110]);
    assert_eq!(balanced.lane_of(partition(0)), LaneId(0));
    assert_eq!(layout(4).after(&balanced), balanced);
    assert_eq!(layout(3).after(&balanced), Layout { retired_lanes: 1, ..layout(3) });
}

/// Orders and forgets a request for each time, whose key is that time too.
fn forget(window: &mut KeyWindow, times_ms: impl IntoIterator<Item = u64>, most_traces: u32) {
    let retention = Retention { most_traces, ..Retention::default() };
    for time_ms in times_ms {
        let seal = Seal { ticket: Ticket::FIRST, key: key(0), sent_ms: Some(time_ms) };
        let piece = Piece { key: key(time_ms), ..seal.as_piece() };
        let cohort = window.cohort_for(&piece, retention, (Epoch(1), LedgerTime(0)));
        window.count(cohort, &piece, retention);
    }
    (1..=2).for_each(|time| window.advance(Epoch(2), LedgerTime(time)));
    assert_eq!(window.pieces(), 0);
}

fn key(number: u64) -> RequestKey {
    RequestKey([0, number])
}

/// Whether it refuses a copy of the request with this time, and a new request.
fn refusals(window: &KeyWindow, time_ms: u64) -> [bool; 2] {
    [key(time_ms), key(7)].map(|key| window.may_have_forgotten(key, Some(time_ms)))
}

#[test]
fn a_forgotten_request_is_always_refused_and_a_new_one_only_if_its_time_is_not_traced() {
    let mut window = KeyWindow::default();
    forget(&mut window, [900_000], 0);
    forget(&mut window, [800_000, 800_001, u64::MAX], 4);
    forget(&mut window, 100..200, 4);
    for untraced_ms in [100, 198, 900_000] {
        assert_eq!(refusals(&window, untraced_ms), [true, true], "{untraced_ms}");
    }
    for traced_ms in [199, 800_000, 800_001, u64::MAX] {
        assert_eq!(refusals(&window, traced_ms), [true, false], "{traced_ms}");
    }
    forget(&mut window, [800_002], 0);
    assert_eq!(refusals(&window, 800_002), [true, true]);
}

#[test]
fn traces_are_inherited_and_so_is_their_lack() {
    let mut checkpoint = Checkpoint::genesis(&layout(3), []);
    forget(&mut checkpoint.lanes[0].keys, [10_000, 90_000], 1);
    forget(&mut checkpoint.lanes[1].keys, [50_000], 0);
    forget(&mut checkpoint.lanes[2].keys, [70_000], 1);
    checkpoint.deal_lanes(&layout(3), &layout(1), 1);
    let refused =
        [10_000, 50_000, 70_000, 90_000].map(|it| refusals(&checkpoint.lanes[0].keys, it));
    assert_eq!(refused, [[true, true], [true, true], [true, false], [true, false]]);
}

/// A window of 5 ms, a grace of 6, and no pieces, as an older build wrote them.
#[test]
fn an_older_batch_asks_for_no_traces() {
    assert_eq!(Pieces::read(&mut Reader(&[5, 6, 0])).unwrap().retention.most_traces, 0);
}
