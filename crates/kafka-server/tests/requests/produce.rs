//! Producing.

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_kafka::{BatchWriter, Compression};

use crate::rig::*;

fn new_producer(client: &mut Client) -> i64 {
    client.ask(4, &InitProducerIdRequest::default().with_transactional_id(None)).producer_id.0
}

fn numbered(producer: i64, sequence: i32) -> Bytes {
    batch(&[&sequence.to_string()], 0, Some((producer, sequence)))
}

/// A batch with some bytes changed, and its checksum made right again.
pub fn forged(batch: &Bytes, edits: &[(usize, u8)]) -> Bytes {
    let mut bytes = batch.to_vec();
    edits.iter().for_each(|&(at, byte)| bytes[at] = byte);
    let checksum = crc_fast::crc32_iscsi(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes.into()
}

#[test]
fn a_pipeline_shares_one_commit_and_is_answered_only_after_it_and_in_order() {
    let rig = Rig::new();
    // This node holds no replica of the partition.
    let mut client = rig.connect(2);
    (0..20).for_each(|n| client.send(9, &produce(SOURCE, 0, plain(&n.to_string()))));
    client.send(9, &produce("other", 0, plain("")));
    assert_eq!(rig.ledger.uncommitted(), 20);
    client.assert_waiting();
    (0..20).for_each(|n| assert_eq!(client.acknowledgement(), Ok(n)));
    assert_eq!(client.acknowledgement(), Err(UnknownTopicOrPartition));
    assert_eq!(rig.ledger.state.lock().now.epoch.0, 1);
    assert_eq!(rig.ledger.values(0), Vec::from_iter((0..20).map(|n| n.to_string())));
}

#[test]
fn a_batch_reaches_the_ledger_without_a_copy() {
    let rig = Rig::new();
    let (mut client, frame) = (rig.connect(0), frame(1, 9, &produce(SOURCE, 0, plain("a"))));
    client.send_frame(frame.clone());
    rig.commit();
    let kept = rig.ledger.node(0).read(source(0), 0, 1).now_or_never().unwrap().unwrap();
    assert!(frame.as_ptr_range().contains(&kept[0].bytes.as_ptr()));
}

#[test]
fn a_batch_in_doubt_gets_no_error_and_counts_once_at_another_node() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let producer = new_producer(&mut client);
    rig.ledger.state.lock().mishaps.insert(0, Mishap::InDoubt);
    client.send(9, &produce(SOURCE, 0, numbered(producer, 0)));
    assert_eq!(client.next().unwrap_err(), Close::UnknownOutcome);
    assert_eq!(rig.connect(1).produce(SOURCE, 0, numbered(producer, 0)), Ok(0));
    assert_eq!(rig.ledger.values(0), ["0"]);
}

#[test]
fn a_batch_that_overtakes_another_is_to_be_retried() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let producer = new_producer(&mut client);
    for first in [0, 2] {
        let mut send = |sequence| client.produce(SOURCE, 0, numbered(producer, sequence));
        (0..2).for_each(|_| assert_eq!(send(first + 1), Err(NotEnoughReplicas)));
        assert_eq!([send(first), send(first + 1)], [Ok(first.into()), Ok(i64::from(first) + 1)]);
    }
}

#[test]
fn a_gap_becomes_final_only_after_both_retries_and_time() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let producer = new_producer(&mut client);
    let mut send = |index| client.produce(SOURCE, index, numbered(producer, 7));
    (0..20).for_each(|_| assert_eq!(send(0), Err(NotEnoughReplicas)));
    assert_eq!(send(1), Err(NotEnoughReplicas));
    rig.pass(30_000);
    assert_eq!([send(0), send(1)], [Err(OutOfOrderSequenceNumber), Err(NotEnoughReplicas)]);
}

#[test]
fn a_forgotten_producer_resumes_with_its_oldest_batch_and_no_other() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let producer = new_producer(&mut client);
    assert_eq!(client.produce(SOURCE, 0, numbered(producer, 0)), Ok(0));
    assert_eq!(client.produce(SOURCE, 0, plain("before")), Ok(1));
    rig.ledger.state.lock().now.time.0 += 100 * 3600 * 1000;
    let mut send = |sequence| client.produce(SOURCE, 0, numbered(producer, sequence));
    assert_eq!([send(2), send(1), send(2), send(2)], [Err(NotEnoughReplicas); 4]);
    assert_eq!([send(1), send(2)], [Ok(2), Ok(3)]);
    assert_eq!(client.produce(SOURCE, 0, plain("after")), Ok(4));
}

#[test]
fn a_forgotten_producers_later_batch_does_not_resume_while_an_earlier_one_is_unanswered() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let producer = new_producer(&mut client);
    assert_eq!(client.produce(SOURCE, 0, numbered(producer, 0)), Ok(0));
    rig.ledger.state.lock().now.time.0 += 100 * 3600 * 1000;
    assert_eq!(client.produce(SOURCE, 0, numbered(producer, 2)), Err(NotEnoughReplicas));
    for expected in [[Err(NotEnoughReplicas); 2], [Ok(1), Ok(2)]] {
        (1..=2).for_each(|n| client.send(9, &produce(SOURCE, 0, numbered(producer, n))));
        assert_eq!([client.acknowledgement(), client.acknowledgement()], expected);
    }
}

#[test]
fn a_connection_whose_own_numbering_breaks_ends_without_reordering() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    rig.ledger.state.lock().mishaps.insert(1, Mishap::Overtaken);
    ["a", "b", "c"].into_iter().for_each(|value| client.send(9, &produce(SOURCE, 0, plain(value))));
    assert_eq!(client.acknowledgement(), Ok(0));
    assert_eq!(client.next().unwrap_err(), Close::UnknownOutcome);
    assert_eq!(rig.ledger.values(0), ["a"]);
}

#[test]
fn clients_that_connect_for_each_event_never_fill_a_partitions_table() {
    let rig = Rig::new();
    rig.ledger.state.lock().limits.producers = 2;
    for offset in 0..50 {
        // Now and then the partition has forgotten them all.
        rig.ledger.state.lock().now.time.0 += if offset % 20 == 19 { 100 * 3600 * 1000 } else { 0 };
        assert_eq!(rig.connect(0).produce(SOURCE, 0, plain("event")), Ok(offset));
    }
}

#[test]
fn a_batch_that_was_refused_or_is_in_doubt_does_no_harm_to_the_next_connection() {
    for (mishap, expected) in [(Mishap::Overtaken, &["b"][..]), (Mishap::InDoubt, &["a", "b"])] {
        let rig = Rig::new();
        rig.ledger.state.lock().mishaps.insert(0, mishap);
        let mut client = rig.connect(0);
        client.send(9, &produce(SOURCE, 0, plain("a")));
        assert_eq!(client.next().unwrap_err(), Close::UnknownOutcome);
        drop(client);
        assert!(rig.connect(0).produce(SOURCE, 0, plain("b")).is_ok());
        assert_eq!(rig.ledger.values(0), expected);
    }
}

#[test]
fn a_bad_batch_is_refused_at_once_and_costs_the_next_nothing() {
    let rig = Rig::new();
    let (mut client, good) = (rig.connect(0), batch(&["a", "b"], 0, None));
    let mut bomb = BatchWriter::default();
    (0..17).for_each(|_| bomb.push(None, Some(&vec![0; 1 << 20]), &[]));
    let flipped = [&good[..70], &[!good[70]], &good[71..]].concat();
    let cases = [
        ("a wrong checksum", flipped.into(), CorruptMessage),
        ("no batch", Bytes::new(), InvalidRecord),
        ("half a batch", good.slice(..70), InvalidRecord),
        ("two batches", [&good[..], &good[..]].concat().into(), InvalidRecord),
        ("format 1", forged(&good, &[(16, 1)]), InvalidRecord),
        ("an unknown codec", forged(&good, &[(22, 5)]), InvalidRecord),
        ("no gzip", forged(&good, &[(22, 1)]), InvalidRecord),
        ("a broker's time", forged(&good, &[(22, 8)]), InvalidRecord),
        ("a transaction", forged(&good, &[(22, 16)]), TransactionalIdAuthorizationFailed),
        ("a marker", forged(&good, &[(22, 32)]), TransactionalIdAuthorizationFailed),
        ("a gap", forged(&good, &[(26, 2)]), InvalidRecord),
        ("a missing record", forged(&good, &[(26, 2), (60, 3)]), InvalidRecord),
        ("a surplus record", forged(&good, &[(26, 0), (60, 1)]), InvalidRecord),
        ("a wrong offset delta", forged(&good, &[(64, 2)]), InvalidRecord),
        ("no sequence", batch(&["a"], 0, Some((5, -1))), InvalidRecord),
        ("too many bytes", plain(&"x".repeat(1 << 20)), MessageTooLarge),
        ("too many once decompressed", bomb.finish(None, Compression::Lz4), MessageTooLarge),
    ];
    for (what, batch, error) in cases {
        assert_eq!(client.produce(SOURCE, 0, batch), Err(error), "{what}");
    }
    assert_eq!(client.produce(SOURCE, 6, good.clone()), Err(UnknownTopicOrPartition));
    assert_eq!(client.produce(RESULTS, 0, good.clone()), Err(InvalidTopicException));
    assert_eq!(rig.ledger.state.lock().now.epoch.0, 0);
    assert_eq!(client.produce(SOURCE, 0, good), Ok(0));
}

/// Java reads all of these. librdkafka skips the records of a second gzip member without a word, and
/// it or franz-go fails on most of the others.
#[test]
fn compression_that_only_javas_consumer_gets_through_is_refused() {
    let rig = Rig::new();
    let (mut client, good) = (rig.connect(0), batch(&["a", "b"], 0, None));
    let (header, records) = good.split_at(61);
    let (first, second) = records.split_at(records.len() / 2);
    let mut send = |codec, parts: &[&[u8]]| {
        let bytes = Bytes::from([header, &parts.concat()].concat());
        client.produce(SOURCE, 0, forged(&bytes, &[(11, bytes.len() as u8 - 12), (22, codec)]))
    };
    let gzip = |data: &[u8]| {
        let sum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, data) as u32;
        let (start, size) = (b"\x1f\x8b\x08\0\0\0\0\0\0\0\x01", data.len() as u8);
        [&start[..], &[size, 0, !size, 0xff], data, &sum.to_le_bytes(), &[size, 0, 0, 0]].concat()
    };
    let snappy = |data: &[u8]| {
        let (start, size) = (b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01", data.len() as u8);
        [&start[..], &[0, 0, 0, size + 2, size, (size - 1) << 2], data].concat()
    };
    let lz4 = |flags: &[u8]| {
        [&b"\x04\x22\x4d\x18"[..], flags, &[records.len() as u8, 0, 0, 0x80], records].concat()
    };
    let (bare, summed, end) = (lz4(b"\x60\x40\x82"), lz4(b"\x64\x40\xa7"), [0; 4]);
    let sized = |size, check| lz4(&[0x68, 0x40, size, 0, 0, 0, 0, 0, 0, 0, check]);
    let zstd = [&b"\x28\xb5\x2f\xfd\x20"[..], &[16, 0x81, 0, 0], records].concat();
    let cases = [
        ("half a second Zstandard frame", send(4, &[&zstd, &zstd[..6]])),
        ("two gzip members", send(1, &[&gzip(first), &gzip(second)])),
        ("bytes after gzip", send(1, &[&gzip(records), b"xx"])),
        ("two Snappy streams", send(2, &[&snappy(first), &snappy(second)])),
        ("bytes after Snappy", send(2, &[&snappy(records), b"xx"])),
        ("bytes after LZ4", send(3, &[&bare, &end, b"xx"])),
        ("an empty block in place of LZ4's end", send(3, &[&bare, &[1, 0, 0, 0, 0]])),
        ("a wrong LZ4 checksum", send(3, &[&summed, &end, &[0; 4]])),
        ("a wrong LZ4 size", send(3, &[&sized(17, 0xe8), &end])),
    ];
    let taken = Vec::from_iter(cases.iter().filter(|(_, answer)| *answer != Err(InvalidRecord)));
    assert!(taken.is_empty(), "{taken:?}");
    let usual = [
        send(1, &[&gzip(records)]),
        send(2, &[&snappy(records)]),
        send(3, &[&bare, &end]),
        send(3, &[&summed, &end, &0xe1f1_7a84_u32.to_le_bytes()]),
        send(3, &[&sized(16, 0x65), &end]),
        send(4, &[&zstd, b"\x28\xb5\x2f\xfd\x20\0\x01\0\0"]),
    ];
    assert_eq!(usual, [0, 2, 4, 6, 8, 10].map(Ok));
}

#[test]
fn without_acks_a_batch_gets_no_response_and_a_refusal_ends_the_connection() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    [0, 99]
        .into_iter()
        .for_each(|index| client.send(9, &produce(SOURCE, index, plain("a")).with_acks(0)));
    assert!(client.next().unwrap().bytes.is_empty());
    assert!(matches!(client.next(), Err(Close::Refused(_))));
    assert_eq!(rig.ledger.values(0), ["a"]);
}

#[test]
fn a_stalled_ledger_stops_the_reading_even_of_clients_that_reconnect() {
    let rig = Rig::with(|settings| settings.memory_bytes = 16 << 20);
    let mut client = rig.connect(0);
    while client.connection.wants_request() {
        client.send(9, &produce(SOURCE, 0, plain("small")));
    }
    assert_eq!(rig.ledger.uncommitted(), 64);
    assert!(client.acknowledgement().is_ok() && client.connection.wants_request());

    let (large, mut closed) =
        (frame(1, 9, &produce(SOURCE, 1, plain(&"x".repeat(500_000)))), Vec::new());
    let admit = client.connection.admission();
    while let Some(room) = admit(large.len(), [0, 0]).now_or_never() {
        let mut connection = rig.connect(0).connection;
        connection.handle_request(large.clone(), room.unwrap());
        let mut finishing = Box::pin(connection.finish());
        assert!(finishing.as_mut().now_or_never().is_none());
        closed.push(finishing);
    }
    assert!((2..=8).contains(&rig.ledger.uncommitted()));
    assert!(admit(5 << 20, [0, 0]).now_or_never().is_none());
    assert_eq!(
        admit(101 << 20, [0, 0]).now_or_never().unwrap().unwrap_err(),
        Close::TooLarge(101 << 20)
    );
    // Other requests have room of their own.
    assert_eq!(rig.connect(0).ask(12, &MetadataRequest::default()).brokers.len(), 3);
    rig.commit();
    closed.into_iter().for_each(|finishing| finishing.now_or_never().unwrap());
    assert!(admit(large.len(), [0, 0]).now_or_never().is_some());
}

#[test]
fn no_batch_overtakes_one_that_was_put_off_unless_its_client_has_given_that_up() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    rig.ledger.state.lock().mishaps.extend([(0, Mishap::PutOff), (4, Mishap::PutOff)]);
    assert_eq!(client.produce(SOURCE, 0, plain("a")), Err(NotEnoughReplicas));
    // The client sends "a" again before it has heard of "b", which a fresh batch could then overtake.
    ["b", "a"].into_iter().for_each(|value| client.send(9, &produce(SOURCE, 0, plain(value))));
    (0..2).for_each(|_| assert_eq!(client.acknowledgement(), Err(NotEnoughReplicas)));
    assert_eq!(client.produce(SOURCE, 1, plain("other")), Ok(0));
    let mut send = |value| client.produce(SOURCE, 0, plain(value));
    assert_eq!([send("a"), send("b")], [Ok(0), Ok(1)]);
    assert_eq!([send("given up"), send("c")], [Err(NotEnoughReplicas); 2]);
    rig.pass(3000);
    assert_eq!(send("c"), Ok(2));
    assert_eq!(rig.ledger.values(0), ["a", "b", "c"]);
}

#[test]
fn a_request_that_is_larger_than_the_room_for_batches_is_taken_alone() {
    let rig = Rig::with(|settings| settings.memory_bytes = 16 << 20);
    let one = |index| produce(SOURCE, index, plain(&"x".repeat(1_000_000))).topic_data.remove(0);
    let request =
        ProduceRequest::default().with_acks(-1).with_topic_data((0..6).map(one).collect());
    rig.connect(0).ask(9, &request);
    assert!((0..6).all(|index| rig.ledger.values(index).len() == 1));
}

/// aiokafka goes on numbering after a batch that was refused for good.
#[test]
fn every_batch_behind_a_gap_that_will_never_close_is_told_so() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let mut send = |sequence| client.produce(SOURCE, 0, batch(&["event"], 0, Some((1, sequence))));
    assert_eq!([0, 2, 2, 2, 2].map(&mut send)[4], Err(NotEnoughReplicas));
    rig.pass(30_000);
    assert_eq!([2, 3].map(&mut send), [Err(OutOfOrderSequenceNumber); 2]);
    assert_eq!([1, 3].map(send), [Ok(1), Err(NotEnoughReplicas)]);
}

/// A batch with two records of each schema.
fn of_schemas(ids: impl Iterator<Item = u32> + Clone) -> Bytes {
    let mut writer = BatchWriter::default();
    for id in ids.clone().chain(ids) {
        writer.push(None, Some(&[&[0][..], &id.to_be_bytes()].concat()), &[]);
    }
    writer.finish_at(0, None, Compression::None)
}

#[test]
fn a_batch_is_taken_only_if_every_id_that_may_be_a_schemas_is_looked_up() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    assert_eq!(client.produce(SOURCE, 0, of_schemas(1..=256)), Ok(0));
    assert_eq!(rig.ledger.state.lock().schema_ids, Vec::from_iter(1..=256));

    assert_eq!(client.produce(SOURCE, 1, of_schemas(1..=257)), Err(MessageTooLarge));
    assert_eq!(client.produce(SOURCE, 1, of_schemas((1 << 24..).take(257))), Err(MessageTooLarge));
    assert_eq!(rig.ledger.state.lock().batches, 1);
    assert_eq!(client.produce("refunds", 0, of_schemas(1..=257)), Ok(0), "it uses no registry");
}

#[test]
fn a_batch_is_refused_whole_if_it_could_decode_to_too_much_or_its_schema_has_long_been_denied() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let of_one_schema = |pairs| of_schemas(std::iter::repeat_n(7, pairs));
    assert_eq!(client.produce(SOURCE, 0, of_one_schema(30_000)), Ok(0));
    assert_eq!(client.produce(SOURCE, 1, of_one_schema(35_000)), Err(MessageTooLarge));
    let denied = of_schemas([7, crate::memory_ledger::DENIED_SCHEMA].into_iter());
    assert_eq!(client.produce(SOURCE, 2, denied), Err(InvalidRecord));
    assert_eq!(rig.ledger.state.lock().batches, 1);
}

#[test]
fn a_batch_without_a_sequence_is_refused_only_where_a_second_copy_would_do_harm() {
    let rig = Rig::new();
    rig.ledger.edit_cluster(|cluster| cluster.topics[0].needs_sequence = true);
    let mut client = rig.connect(0);
    let response = client.ask(9, &produce(SOURCE, 0, plain("refused")));
    let answer = &response.responses[0].partition_responses[0];
    assert_eq!(outcome(answer.error_code), Err(InvalidRecord));
    assert!(answer.error_message.as_ref().unwrap().contains("enable.idempotence=true"));

    assert_eq!(client.produce("refunds", 0, plain("harmless")), Ok(0));
    assert_eq!(client.produce(SOURCE, 0, batch(&["numbered"], 0, Some((1, 0)))), Ok(0));
    client.send(9, &produce(SOURCE, 0, plain("sent once")).with_acks(0));
    client.next().unwrap();
    assert_eq!(rig.ledger.values(0), ["numbered", "sent once"]);
}
