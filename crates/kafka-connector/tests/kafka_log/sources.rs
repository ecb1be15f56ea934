//! Odd inputs, and inputs that Kafka loses.

use rdkafka::producer::Producer as _;

use super::*;

const START: Position = Position::START;

fn numbered(range: std::ops::Range<usize>) -> Vec<String> {
    range.map(|number| format!("{number:0200}")).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_record_of_every_codec_arrives_once_and_in_order() {
    let ledger = Ledger::new().await;
    let values = numbered(0..50_000);
    for (codec, values) in
        ["none", "gzip", "snappy", "lz4", "zstd"].iter().zip(values.chunks(10_000))
    {
        ledger.producer(&[("compression.codec", codec)]).send(0, values);
    }
    let node = ledger.start().await;
    node.follow(0, START);
    assert!(node.values_until(&mut { START }, &values[49_999]) == values);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_that_expands_enormously_arrives_whole() {
    let ledger = Ledger::new().await;
    let values: Vec<_> = (0..100).map(|n| "x".repeat(500_000) + &n.to_string()).collect();
    ledger.producer(&[("compression.codec", "zstd")]).send(0, &values);
    let node = ledger.start().await;
    node.follow(0, START);
    assert!(node.values_until(&mut { START }, &values[99]) == values);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_expands_to_hundreds_of_megabytes_arrives_without_its_giant_value() {
    let ledger = Ledger::new().await;
    let (giant, large) = ("x".repeat(300_000_000), "y".repeat(900_000));
    let numbers: Vec<_> = (0..90_000).map(|number| number.to_string()).collect();
    let values = [&giant].into_iter().chain([&large; 50]).chain(&numbers);
    let in_one_batch = [
        ("compression.codec", "zstd"),
        ("message.max.bytes", "1000000000"),
        ("batch.size", "1000000000"),
        ("batch.num.messages", "1000000"),
        ("linger.ms", "60000"),
    ];
    ledger.producer(&in_one_batch).send_raw(0, values.clone().map(|it| Some(it.as_str())));
    let node = ledger.start().await;
    node.follow(0, START);
    let events = node.events_until(&mut { START }, &numbers[89_999]);
    let expected = (0..).zip(values).map(|(at, value)| (at, (at > 0).then(|| value.clone())));
    assert!(events.into_iter().eq(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_arrives_with_its_key_time_and_headers() {
    use rdkafka::message::{Header, OwnedHeaders};

    let ledger = Ledger::new().await;
    // Kafka refuses a time that is far ahead, and deletes a record that is too old.
    let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 - 60_000;
    let producer = ledger.producer(&[]);
    let headers = OwnedHeaders::new().insert(Header { key: "trace", value: Some("7") });
    let record = rdkafka::producer::BaseRecord::to(ledger.source()).partition(0).payload("event");
    producer.inner.send(record.key("account").timestamp(time_ms).headers(headers)).unwrap();
    producer.inner.flush(PATIENCE).unwrap();

    let node = ledger.start().await;
    node.follow(0, START);
    let chunk = node.wait_for(|it| if let Input::Source(it) = it { Some(it) } else { None });
    let metadata = chunk.whole_records().next().unwrap().metadata;
    assert_eq!((metadata.key, metadata.time_ms), (Some(&b"account"[..]), Some(time_ms as u64)));
    assert_eq!(Vec::from_iter(metadata.headers()), [(&b"trace"[..], Some(&b"7"[..]))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn null_empty_and_oversized_values_are_records_too() {
    let ledger = Ledger::new().await;
    let oversized = "x".repeat(1_500_000);
    ledger.producer(&[]).send_raw(0, [None, Some(""), Some(&oversized), Some("last")]);
    let node = ledger.start().await;
    node.follow(0, START);
    let expected = [(0, None), (1, Some("".into())), (2, None), (3, Some("last".into()))];
    assert_eq!(node.events_until(&mut { START }, "last"), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_transaction_holds_up_only_its_partition_and_an_aborted_one_leaves_a_gap() {
    let ledger = Ledger::new().await;
    ledger.sync_transactions().await;
    let node = ledger.start().await;
    let transaction = ledger.open_transaction();
    transaction.send(0, &["aborted"]);
    ledger.send(0, &["behind"]);
    ledger.send(1, &["elsewhere"]);
    node.follow(0, START);
    node.follow(1, START);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);

    transaction.inner.abort_transaction(PATIENCE).unwrap();
    let mut at = START;
    assert_eq!(node.events_until(&mut at, "behind"), [(1, Some("behind".into()))]);
    assert_eq!(at.offset, 3, "the position passes the marker, so that it may be deleted");
    assert_eq!(node.source_alerts(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_stays_open_raises_an_alert_until_it_ends() {
    let ledger = Ledger::new().await;
    ledger.sync_transactions().await;
    let node = ledger.start().await;
    node.catch_up();
    node.follow(0, START);
    let transaction = ledger.open_transaction();
    transaction.send(0, &["committed"]);
    assert_says(node.wait_for_alert("open_transaction"), &["offset 0", ledger.source()]);
    transaction.inner.commit_transaction(PATIENCE).unwrap();
    let mut at = START;
    node.values_until(&mut at, "committed");
    ledger.send(0, &["later"]);
    node.values_until(&mut at, "later");
    assert!(node.log.alerts().iter().all(|alert| alert.kind != "open_transaction"));
}

#[tokio::test(flavor = "multi_thread")]
async fn following_skips_ahead_and_never_back() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    let (values, mut at) = (numbered(0..20_000), START);
    ledger.send(0, &values[..10]);
    node.follow(0, START);
    node.values_until(&mut at, &values[9]);

    // First to a position that the reader reads up to, and then to one that it seeks.
    for (sent, from, end) in [(10, 15, 20), (20, 19_000, 19_500)] {
        at.offset = from as i64;
        node.follow(0, at);
        ledger.send(0, &values[sent..end]);
        assert!(node.values_until(&mut at, &values[end - 1]) == values[from..end]);
    }
    node.log.handle(LogCommand::Pause(partition(0)));
    ledger.send(0, &values[19_500..]);
    node.follow(0, START);
    assert!(node.values_until(&mut at, &values[19_999]) == values[19_500..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_partition_stays_in_kafka() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    let mut at = START;
    node.follow(0, START);
    node.log.handle(LogCommand::Pause(partition(0)));
    node.follow(1, START);
    // Once this has come, no fetch that still names partition 0 is under way.
    ledger.send(1, &["first"]);
    node.values_until(&mut at, "first");
    ledger.send(0, &["held"]);
    ledger.send(1, &["second"]);
    assert_eq!(node.values_until(&mut at, "second"), ["second"]);
    node.follow(0, START);
    assert_eq!(node.values_until(&mut { START }, "held"), ["held"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_added_later_is_announced_once_it_has_a_results_partition() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    ledger.client.grow_topic(ledger.source(), 3).await.unwrap();
    node.wait_for(|input| {
        matches!(input, Input::Partition(it) if it == partition(2)).then_some(())
    });
    let results = ledger.client.topic(ledger.names.results(STREAM).unwrap()).await.unwrap();
    assert_eq!(results.partitions.len(), 3);
    ledger.send(2, &["new"]);
    node.follow(2, START);
    assert_eq!(node.values_until(&mut { START }, "new"), ["new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_reuses_lost_offsets_has_none_of_its_new_records_skipped() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let running = ledger.start().await;
    ledger.send(0, &["kept"]);
    let synced_bytes = first_segment(&ledger.kafka, ledger.source()).metadata().unwrap().len();
    ledger.send(0, &["lost 1", "lost 2"]);
    let mut ordered = START;
    running.follow(0, START);
    running.values_until(&mut ordered, "lost 2");

    lose_tail(&ledger.kafka, ledger.source(), synced_bytes);
    let new = ["new 1", "new 2", "new 3"];
    ledger.send(0, &new);
    let expected: Vec<_> = (1..).zip(new).map(|(at, it)| (at, Some(it.into()))).collect();
    assert_eq!(running.events_until(&mut { ordered }, "new 3"), expected);

    // To a node that starts now, its offset looks perfectly valid.
    let restarted = ledger.start().await;
    restarted.follow(0, ordered);
    assert_eq!(restarted.events_until(&mut ordered, "new 3"), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_unread_input_holds_only_its_partition_until_a_decision_covers_exactly_that_gap() {
    let mut ledger = Ledger::new().await;
    ledger.send(0, &["a", "b", "c"]);
    ledger.delete_input_before(2).await;
    let node = ledger.start().await;
    node.catch_up();
    node.follow(0, START);
    node.follow(1, START);
    assert_says(node.wait_for_alert("source_deleted"), &["--offsets 0..2`", ledger.source()]);
    ledger.send(1, &["elsewhere"]);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);

    let decision = skip(0..2);
    node.log.handle(LogCommand::Decided(decision.clone()));
    assert_eq!(node.values_until(&mut { START }, "c"), ["c"]);
    assert_eq!(node.source_alerts(), []);

    // A node that starts later finds the decision in its checkpoint.
    ledger.created.as_mut().unwrap().1.lanes[0].decisions.push(decision);
    let restarted = ledger.start().await;
    restarted.follow(0, START);
    assert_eq!(restarted.values_until(&mut { START }, "c"), ["c"]);

    ledger.send(0, &["d"]);
    ledger.delete_input_before(3).await;
    let restarted = ledger.start().await;
    restarted.catch_up();
    restarted.follow(0, START);
    assert_says(restarted.wait_for_alert("source_deleted"), &["--offsets 2..3`"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decision_gives_up_nothing_that_can_be_read_or_that_came_under_a_later_leader() {
    let ledger = Ledger::new().await;
    ledger.send(0, &["a", "b", "c"]);
    ledger.delete_input_before(1).await;
    let node = ledger.start().await;
    node.log.handle(LogCommand::Decided(skip(0..3)));
    node.follow(0, START);
    assert_eq!(node.values_until(&mut { START }, "c"), ["b", "c"]);

    let node = ledger.start().await;
    let (partition, offsets) = (partition(0), 0..1);
    node.log.handle(LogCommand::Decided(Decision::SkipInput {
        partition,
        offsets,
        leader_epoch: -1,
    }));
    node.catch_up();
    node.follow(0, Position::new(0, 0));
    node.wait_for_alert("source_deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_input_raises_no_alert_on_a_replica_that_is_behind_its_lane() {
    let ledger = Ledger::new().await;
    ledger.send(0, &["a", "b", "c"]);
    ledger.delete_input_before(2).await;
    let behind = ledger.start().await;
    behind.follow(0, START);
    // Replicas that have caught up raise it. Two in a row show that there was ample time to.
    for _ in 0..2 {
        let caught_up = ledger.start().await;
        caught_up.catch_up();
        caught_up.follow(0, START);
        caught_up.wait_for_alert("source_deleted");
    }
    assert_eq!(behind.source_alerts(), []);
    let mut ordered = Position::new(0, 2);
    behind.follow(0, ordered);
    assert_eq!(behind.values_until(&mut ordered, "c"), ["c"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_ledger_starts_at_the_first_record_that_its_source_still_holds() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    ledger.create_topic(ledger.source(), 5, &retention::SAFE_SOURCE).await;
    ledger.producer(&[("linger.ms", "1000")]).send(0, &["a", "b", "c"]);
    ledger.delete_input_before(2).await;
    ledger.create().await.unwrap();

    let sources = ledger.genesis().lanes.remove(0).sources;
    assert_eq!(sources.len(), 5);
    let (node, mut at) = (ledger.start().await, sources[0].position);
    node.follow(0, at);
    assert_eq!(node.values_until(&mut at, "c"), ["c"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offset_that_the_leader_lacks_holds_only_its_partition_until_it_is_there() {
    let ledger = Ledger::new().await;
    let (node, mut at) = (ledger.start().await, Position { offset: 2, ..START });
    node.catch_up();
    node.follow(0, at);
    node.follow(1, START);
    assert_says(node.wait_for_alert("source_unreadable"), &["at offset 2", ledger.source()]);
    ledger.send(1, &["elsewhere"]);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);
    ledger.send(0, &["a", "b", "c"]);
    assert_eq!(node.values_until(&mut at, "c"), ["c"]);
}
