//! Fetching, and finding offsets.

use std::ops::ControlFlow::Continue;

use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use ledgerline_kafka::{Batches, Scratch};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{LEAST_LEAP, Rerun};

use crate::metadata::metadata;
use crate::produce::forged;
use crate::rig::*;

pub fn fetch(topic: &str, index: i32, offset: i64) -> FetchRequest {
    let ask = FetchPartition::default().with_partition(index).with_fetch_offset(offset);
    let topic = FetchTopic::default().with_topic(text(topic));
    let topic = topic.with_partitions(vec![ask.with_partition_max_bytes(1 << 20)]);
    FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic])
}

pub fn list(timestamp: i64) -> ListOffsetsRequest {
    let ask = ListOffsetsPartition::default().with_timestamp(timestamp);
    let topic = ListOffsetsTopic::default().with_name(text(SOURCE)).with_partitions(vec![ask]);
    ListOffsetsRequest::default().with_topics(vec![topic])
}

pub fn epoch_end(leader_epoch: i32) -> OffsetForLeaderEpochRequest {
    let ask = OffsetForLeaderPartition::default().with_leader_epoch(leader_epoch);
    let topic = OffsetForLeaderTopic::default().with_topic(text(SOURCE)).with_partitions(vec![ask]);
    OffsetForLeaderEpochRequest::default().with_topics(vec![topic])
}

fn only(mut response: FetchResponse) -> PartitionData {
    response.responses.remove(0).partitions.remove(0)
}

fn offsets_in(data: &PartitionData) -> Result<Vec<i64>, ResponseError> {
    let mut offsets = Vec::new();
    for batch in Batches::new(data.records.as_ref().unwrap()) {
        let _ = batch.unwrap().read(&mut Scratch::default(), 0, |it| {
            offsets.push(it.offset);
            Continue(())
        });
    }
    outcome(data.error_code).map(|()| offsets)
}

fn found(response: ListOffsetsResponse) -> (i64, i64) {
    let answer = &response.topics[0].partitions[0];
    assert_eq!(answer.error_code, 0);
    (answer.offset, answer.timestamp)
}

fn fill(rig: &Rig, index: i32, batches: usize) {
    (0..batches).for_each(|_| _ = rig.connect(0).produce(SOURCE, index, plain("event")).unwrap());
}

#[test]
fn a_long_poll_ends_with_enough_records_or_at_its_deadline() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    client.send(12, &fetch(RESULTS, 0, 0).with_min_bytes(100));
    for _ in 0..2 {
        client.assert_waiting();
        fill(&rig, 0, 1);
    }
    assert_eq!(offsets_in(&only(client.receive())), Ok(vec![0, 1]));
    client.send(12, &fetch(RESULTS, 0, 2));
    client.assert_waiting();
    rig.pass(499);
    client.assert_waiting();
    rig.pass(1);
    let data = only(client.receive());
    assert_eq!((offsets_in(&data), data.high_watermark), (Ok(vec![]), 2));
}

#[test]
fn a_replica_that_lags_makes_a_consumer_wait_and_never_moves_it() {
    let rig = Rig::new();
    rig.ledger.set_lagging(Some(1));
    fill(&rig, 0, 3);
    let mut client = rig.connect(1);
    for (offset, expected) in [(3, Ok(vec![])), (4, Err(OffsetOutOfRange))] {
        client.send(12, &fetch(SOURCE, 0, offset));
        client.assert_waiting();
        rig.pass(500);
        assert_eq!(offsets_in(&only(client.receive())), expected);
    }
    // Nor does one that cannot reach the ledger.
    client.send(12, &fetch(SOURCE, 0, 4).with_max_wait_ms(0));
    client.assert_waiting();
    rig.pass(1000);
    assert_eq!(offsets_in(&only(client.receive())), Ok(vec![]));

    assert_eq!(found(client.ask(6, &list(-1))), (3, -1));
    client.send(6, &list(0));
    for _ in 0..3 {
        client.assert_waiting();
        rig.commit();
    }
    rig.ledger.set_lagging(None);
    assert_eq!(found(client.receive()), (0, 0));
}

#[test]
fn old_records_are_the_same_bytes_until_retention_drops_them() {
    let rig = Rig::new();
    fill(&rig, 0, 2);
    let recent = only(rig.connect(0).ask(12, &fetch(SOURCE, 0, 0)));
    let epoch = rig.ledger.checkpoint();
    fill(&rig, 0, 1);
    let mut client = rig.connect(1);
    client.send(4, &fetch(SOURCE, 0, 0));
    assert_eq!(only(client.receive_from_the_store()).records, recent.records);

    std::fs::remove_dir_all(rig.ledger.folder.path().join("topics")).unwrap();
    client.send(12, &fetch(SOURCE, 0, 0));
    assert_eq!(offsets_in(&only(client.receive_from_the_store())), Err(KafkaStorageError));
    rig.ledger.trim(Epoch(epoch.0 + 1));
    assert_eq!(offsets_in(&only(client.ask(12, &fetch(SOURCE, 0, 1)))), Err(OffsetOutOfRange));
    assert_eq!(found(client.ask(6, &list(-2))), (2, -1));
}

#[test]
fn a_topics_id_reads_that_topic_and_nothing_of_another_ledger() {
    let rig = Rig::new();
    fill(&rig, 0, 1);
    let (mut client, mut request) = (rig.connect(0), fetch("", 0, 0));
    request.topics[0].topic_id = client.ask(12, &metadata(&[RESULTS])).topics[0].topic_id;
    assert_eq!(offsets_in(&only(client.ask(13, &request))), Ok(vec![0]));
    rig.ledger.edit_cluster(|cluster| cluster.ledger += 1);
    assert_eq!(offsets_in(&only(client.ask(13, &request))), Err(UnknownTopicId));
}

#[test]
fn limits_hold_except_for_the_very_first_batch() {
    let rig = Rig::new();
    [0, 3].into_iter().for_each(|index| fill(&rig, index, 3));
    let size = plain("event").len() as i32;
    let cases =
        [(1, 999, [1, 0]), (999, 1, [1, 0]), (999, 2 * size, [2, 2]), (3 * size, 999, [1, 1])];
    for (in_all, for_each, expected) in cases {
        let mut request = fetch(SOURCE, 0, 0).with_max_bytes(in_all);
        let ask = request.topics[0].partitions[0].clone().with_partition_max_bytes(for_each);
        request.topics[0].partitions = vec![ask.clone(), ask.with_partition(3)];
        let partitions = &rig.connect(0).ask(12, &request).responses[0].partitions;
        let counts = Vec::from_iter(partitions.iter().map(|it| offsets_in(it).unwrap().len()));
        assert_eq!(counts, expected, "{in_all} in all, and {for_each} for each");
    }
}

#[test]
fn a_consumer_is_sent_to_a_live_replica_in_its_rack() {
    let rig = Rig::new();
    fill(&rig, 0, 1);
    let ask = |node, rack| {
        let data = only(rig.connect(node).ask(12, &fetch(SOURCE, 0, 0).with_rack_id(text(rack))));
        (data.preferred_read_replica.0, offsets_in(&data))
    };
    assert_eq!(ask(0, "z1"), (10, Ok(vec![])));
    assert_eq!([ask(1, "z1"), ask(0, "z2")], [(-1, Ok(vec![0])), (-1, Ok(vec![0]))]);
    assert_eq!(ask(2, "z2"), (-1, Err(NotLeaderOrFollower)));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[1].is_up = false);
    assert_eq!(ask(0, "z1"), (-1, Ok(vec![0])));
}

#[test]
fn a_time_finds_the_first_record_that_is_no_older_even_within_a_batch() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    // The second record is 30 ms later than the first, which the header does not admit.
    let uneven = forged(&batch(&["a", "b"], 100, None), &[(71, 60)]);
    for batch in [uneven, batch(&["c"], 50, None), batch(&["d"], 200, None)] {
        client.produce(SOURCE, 0, batch).unwrap();
    }
    let cases = [(0, (0, 100)), (101, (1, 130)), (131, (3, 200)), (201, (-1, -1))];
    for (time_ms, expected) in cases {
        assert_eq!(found(client.ask(6, &list(time_ms))), expected);
    }
}

#[test]
fn after_a_loss_a_consumer_is_fenced_and_told_where_its_history_ended() {
    let rig = Rig::new();
    fill(&rig, 0, 9);
    rig.ledger.edit_cluster(|cluster| cluster.history = 3);
    rig.ledger.state.lock().earlier_ends = vec![5, 4, 7];
    let mut client = rig.connect(0);
    for (known, expected) in
        [(2, Err(FencedLeaderEpoch)), (3, Ok(vec![8])), (4, Err(UnknownLeaderEpoch))]
    {
        let mut request = fetch(SOURCE, 0, 8);
        request.topics[0].partitions[0].current_leader_epoch = known;
        assert_eq!(offsets_in(&only(client.ask(12, &request))), expected);
    }
    let ends =
        [0, 1, 2, 3, 4].map(|it| client.ask(4, &epoch_end(it)).topics[0].partitions[0].end_offset);
    assert_eq!(ends, [4, 4, 7, 9, -1]);
}

#[test]
fn a_consumer_at_a_lost_offset_is_not_out_of_range_and_gets_the_new_historys_first_record() {
    let rig = Rig::new();
    fill(&rig, 0, 3);
    rig.ledger.state.lock().reruns = vec![Rerun { name: 1, after: Epoch(1), shift: LEAST_LEAP }];
    let first = LEAST_LEAP.cast_signed() + 3;
    let read = |offset| {
        offsets_in(&only(rig.connect(0).ask(12, &fetch(RESULTS, 0, offset).with_max_wait_ms(0))))
    };
    assert_eq!(read(8), Ok(vec![]));
    fill(&rig, 0, 2);
    assert_eq!(read(8), Ok(vec![first, first + 1]));
    assert_eq!(read(2), Ok(vec![2, first, first + 1]));
    assert_eq!(read(first + 3), Err(OffsetOutOfRange));
}

#[test]
fn a_consumer_from_another_restore_gets_an_error_that_neither_serves_nor_moves_it() {
    let rig = Rig::new();
    fill(&rig, 0, 3);
    let shift = 4 * LEAST_LEAP;
    rig.ledger.state.lock().reruns = vec![Rerun { name: 1, after: Epoch(1), shift }];
    fill(&rig, 0, 2);
    let read = |offset: u64| {
        let request = fetch(RESULTS, 0, offset.cast_signed()).with_max_wait_ms(0);
        offsets_in(&only(rig.connect(0).ask(12, &request)))
    };
    for other_shift in [shift - LEAST_LEAP, shift + LEAST_LEAP] {
        assert_eq!(read(other_shift + 3), Err(kafka_protocol::ResponseError::PolicyViolation));
    }
    assert_eq!(read(1_000_000_000).map(|offsets| offsets.len()), Ok(2));
}

#[test]
fn a_slow_ledger_keeps_a_moving_consumer_waiting_only_if_its_history_has_ended() {
    let rig = Rig::new();
    fill(&rig, 0, 9);
    rig.ledger.edit_cluster(|cluster| cluster.history = 1);
    let [mut earlier, mut current] = [0, 1].map(|leader_epoch| {
        let mut client = rig.connect(0);
        client.send(4, &epoch_end(leader_epoch));
        client.assert_waiting();
        client
    });
    rig.pass(50);
    earlier.assert_waiting();
    let answer = &current.receive::<OffsetForLeaderEpochResponse>().topics[0].partitions[0];
    assert_eq!((answer.error_code, answer.leader_epoch, answer.end_offset), (0, 1, i64::MAX));
}
