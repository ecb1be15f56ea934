//! What a checkpoint carries over when the lanes are dealt anew.

use std::collections::BTreeMap;

use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_protocol::posted::{Piece, Retention};
use ledgerline_protocol::{
    Checkpoint, Decision, Epoch, LaneId, Layout, Mark, Partition, Position, Replacement,
    RequestKey, StreamTopic,
};

const STREAM: StreamId = StreamId(0);

fn layout(lanes: u16) -> Layout {
    Layout { shards: 2, lanes, ..Layout::default() }
}

fn partition(index: u32) -> Partition {
    Partition { stream: STREAM, index }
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
        let retention = Retention { window_ms: 16_000, grace_ms: 0 };
        let cohort = lane.keys.cohort_for(&piece, retention, (Epoch(1), LedgerTime(own_ms)));
        lane.keys.count(cohort, &piece);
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
