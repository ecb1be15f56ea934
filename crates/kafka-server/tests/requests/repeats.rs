//! A batch under sequence numbers that were taken is a repeat only if its records are.

use bytes::Bytes;
use ledgerline_kafka::{BatchWriter, Compression, ProducerSequence};

use crate::rig::*;

const SEQUENCE: ProducerSequence =
    ProducerSequence { producer_id: 1, producer_epoch: 0, base_sequence: 0 };

/// Producer 1's batch, with one record for each letter.
fn letters(base_sequence: i32, values: &str, time_ms: i64, compression: Compression) -> Bytes {
    let mut writer = BatchWriter::default();
    values.bytes().for_each(|value| writer.push(None, Some(&[value]), &[]));
    writer.finish_at(time_ms, Some(ProducerSequence { base_sequence, ..SEQUENCE }), compression)
}

fn send(client: &mut Client, sequence: i32, values: &str) -> Result<i64, ResponseError> {
    client.produce(SOURCE, 0, letters(sequence, values, 7, Compression::None))
}

/// As KafkaJS does, it gives the records new timestamps.
fn repacked(sequence: i32, values: &str) -> ProduceRequest {
    produce(SOURCE, 0, letters(sequence, values, 8, Compression::Lz4))
}

/// Sends "abc" and then 20 batches "de", each after a record of somebody else's.
fn long_history(rig: &Rig) -> Client<'_> {
    let mut client = rig.connect(0);
    assert_eq!(send(&mut client, 0, "abc"), Ok(0));
    for turn in 0..20 {
        let stranger = batch(&["x"], 7, Some((2, turn)));
        assert!(client.produce(SOURCE, 0, stranger).is_ok());
        assert_eq!(send(&mut client, 3 + 2 * turn, "de"), Ok(4 + 3 * i64::from(turn)));
    }
    client
}

#[test]
fn other_events_under_a_taken_sequence_are_not_acknowledged() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    assert_eq!(send(&mut client, 0, "abcde"), Ok(0));
    // The first two differ only in a record that is not sampled.
    for (sequence, values) in [(0, "Xbcde"), (0, "abcXe"), (0, "X"), (1, "bX"), (0, "Xbcdef")] {
        assert_eq!(send(&mut client, sequence, values), Err(RequestTimedOut), "{values}");
    }
    // Once the first sender has heard its answer, the other gets the next sequence.
    assert_eq!([send(&mut client, 0, "abcde"), send(&mut client, 5, "X")], [Ok(0), Ok(5)]);
    assert_eq!(rig.ledger.values(0).concat(), "abcdeX");
}

#[test]
fn a_key_or_a_header_makes_another_event() {
    let rig = Rig::new();
    let send = |key: Option<&[u8]>, headers: &[(&str, &[u8])]| {
        let mut writer = BatchWriter::default();
        writer.push(key, Some(b"event"), headers);
        rig.connect(0).produce(SOURCE, 0, writer.finish_at(7, Some(SEQUENCE), Compression::None))
    };
    assert_eq!(send(None, &[]), Ok(0));
    assert_eq!([send(Some(b""), &[]), send(None, &[("id", b"2")])], [Err(RequestTimedOut); 2]);
}

#[test]
fn a_retry_gets_its_offset_however_it_is_packed_and_however_old_it_is() {
    let rig = Rig::new();
    let mut client = long_history(&rig);
    let retries = [(0, "abc", 0), (1, "b", 1), (5, "de", 7), (41, "de", 61), (42, "e", 62)];
    for (sequence, values, offset) in retries {
        client.send(9, &repacked(sequence, values));
        assert_eq!(client.acknowledgement(), Ok(offset), "{values} at {sequence}");
    }
    // These records have run, but no single offset says where.
    assert_eq!(send(&mut client, 2, "cdede"), Err(DuplicateSequenceNumber));
    for (sequence, values) in [(0, "abX"), (2, "cdeXe"), (1, "x")] {
        assert_eq!(send(&mut client, sequence, values), Err(RequestTimedOut), "{values}");
    }
    assert_eq!(rig.ledger.values(0).len(), 63);
}

#[test]
fn a_retry_is_compared_with_records_that_have_left_memory() {
    let rig = Rig::new();
    let mut client = long_history(&rig);
    rig.ledger.checkpoint();
    for (values, error, offset) in [("bc", 0, 1), ("bX", RequestTimedOut.code(), -1)] {
        client.send(9, &repacked(1, values));
        rig.commit();
        let response = client.receive_from_the_store::<ProduceResponse>();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.base_offset), (error, offset));
    }
}

#[test]
fn only_a_retry_with_other_bytes_needs_a_node_that_has_the_records() {
    let rig = Rig::new();
    rig.ledger.set_lagging(Some(1));
    assert_eq!(send(&mut rig.connect(0), 0, "abc"), Ok(0));
    let (mut lagging, mut elsewhere) = (rig.connect(1), rig.connect(2));
    for client in [&mut lagging, &mut elsewhere] {
        assert_eq!(send(client, 0, "abc"), Ok(0));
        client.send(9, &repacked(0, "abc"));
    }
    assert_eq!(elsewhere.acknowledgement(), Err(NotLeaderOrFollower));
    lagging.assert_waiting();
    rig.ledger.set_lagging(None);
    assert_eq!(lagging.acknowledgement(), Ok(0));
}

#[test]
fn only_a_batch_that_is_known_to_differ_ever_fails_for_good() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    assert_eq!(send(&mut client, 0, "a"), Ok(0));
    let cut = rig.ledger.checkpoint();
    assert_eq!(send(&mut client, 1, "b"), Ok(1));
    rig.ledger.trim(cut.next());
    let mut answer_after_retries = |sequence, values| {
        for _ in 0..5 {
            client.send(9, &repacked(sequence, values));
            assert_eq!(client.acknowledgement(), Err(RequestTimedOut));
        }
        rig.pass(30_000);
        client.send(9, &repacked(sequence, values));
        client.acknowledgement()
    };
    assert_eq!(answer_after_retries(0, "a"), Err(RequestTimedOut), "its record is deleted");
    assert_eq!(answer_after_retries(1, "bc"), Err(RequestTimedOut), "a part of it has run");
    assert_eq!(answer_after_retries(1, "X"), Err(Unknown(-192)));
    assert_eq!(send(&mut client, 1, "b"), Ok(1));
    assert_eq!(rig.ledger.values(0), ["a", "b"]);
}
