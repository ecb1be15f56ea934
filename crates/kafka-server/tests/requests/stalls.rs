//! An idempotent producer that gives a batch up sends its events again under a new epoch. So the
//! batch itself must not run.

use futures::FutureExt;
use ledgerline_kafka::{BatchWriter, Compression, ProducerSequence};

use crate::rig::*;

fn idempotent(index: i32) -> ProduceRequest {
    produce(SOURCE, index, batch(&["event"], 0, Some((1, 0))))
}

#[test]
fn a_closed_connection_withdraws_only_the_batches_that_its_producer_can_send_again() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    client.send(9, &produce(SOURCE, 0, plain("event")).with_acks(0));
    client.send(9, &produce(SOURCE, 1, plain("event")));
    client.send(9, &idempotent(2).with_acks(0));
    client.send(9, &idempotent(3));
    let mut finishing = Box::pin(client.connection.finish());
    assert!(finishing.as_mut().now_or_never().is_none());
    rig.commit();
    assert!(finishing.now_or_never().is_some());
    assert_eq!([0, 1, 2, 3].map(|index| rig.ledger.values(index).len()), [1, 1, 1, 0]);
}

#[test]
fn a_batch_is_withdrawn_at_its_requests_timeout_and_can_be_sent_again() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    client.send(9, &idempotent(0).with_timeout_ms(30_000));
    client.send(9, &produce(SOURCE, 1, plain("event")).with_timeout_ms(30_000));
    rig.pass(29_000);
    client.assert_waiting();
    rig.pass(1000);
    assert_eq!([client.acknowledgement(), client.acknowledgement()], [Err(RequestTimedOut), Ok(0)]);
    assert!(rig.ledger.values(0).is_empty());
    client.send(9, &idempotent(0));
    assert_eq!(client.acknowledgement(), Ok(0));
}

#[test]
fn a_batch_that_comes_during_a_stall_holds_no_room_and_runs_only_if_it_is_sent_again() {
    let rig = Rig::with(|settings| settings.memory_bytes = 16 << 20);
    let (mut client, mut other) = (rig.connect(0), rig.connect(0));
    rig.ledger.state.lock().is_stalled = true;
    let large = |sequence| batch(&[&"x".repeat(500_000)], 0, Some((1, sequence)));
    (0..20).for_each(|sequence| client.send(9, &produce(SOURCE, 0, large(sequence))));
    other.send(9, &produce(SOURCE, 1, plain("event")));
    client.assert_waiting();
    (0..20).for_each(|_| assert_eq!(client.acknowledgement(), Err(RequestTimedOut)));
    assert_eq!((rig.ledger.values(0).len(), other.acknowledgement()), (0, Ok(0)));
    assert_eq!(client.produce(SOURCE, 0, large(0)), Ok(0));
}

#[test]
fn events_that_are_logged_and_then_sent_under_a_new_epoch_do_not_run_again() {
    let rig = Rig::new();
    let send = |node, (producer_epoch, base_sequence), time_ms, values: &str| {
        let mut writer = BatchWriter::default();
        values.bytes().for_each(|value| writer.push(None, Some(&[value]), &[]));
        let sequence = ProducerSequence { producer_id: 1, producer_epoch, base_sequence };
        let batch = writer.finish_at(time_ms, Some(sequence), Compression::Lz4);
        rig.connect(node).produce(SOURCE, 0, batch)
    };
    assert_eq!([send(0, (0, 0), 7, "abc"), send(0, (0, 3), 7, "de")], [Ok(0), Ok(3)]);
    // The client has heard neither answer. It gives up on some events each time, and packs the rest anew.
    for (epoch, values) in [(1, "bcd"), (1, "bcd"), (2, "b"), (2, "ef")] {
        assert_eq!(send(1, (epoch, 0), 7, values), Err(Unknown(-192)));
    }
    // An event that is sent anew has another timestamp, and within an epoch the sequences decide.
    assert_eq!([send(1, (3, 0), 8, "ef"), send(1, (3, 2), 8, "ef")], [Ok(5), Ok(7)]);
    assert_eq!(rig.ledger.values(0).concat(), "abcdeefef");
}

/// A known issue. The same bytes would come from a client that had missed the first answer.
#[test]
#[should_panic = "a new event was refused"]
fn a_new_event_just_like_the_last_can_begin_an_epoch() {
    let rig = Rig::new();
    let send = |producer_epoch| {
        let mut writer = BatchWriter::default();
        writer.push(None, Some(b"event"), &[]);
        let sequence = ProducerSequence { producer_id: 1, producer_epoch, base_sequence: 0 };
        rig.connect(0).produce(SOURCE, 0, writer.finish_at(7, Some(sequence), Compression::None))
    };
    assert_eq!(send(0), Ok(0));
    assert_eq!(send(1), Ok(1), "a new event was refused");
}

/// A known issue. kafka-python hangs up at a batch's timeout, and fails for good if a request for a
/// producer id waits behind that batch.
#[test]
#[should_panic = "kafka-python gives up first"]
fn a_held_batch_is_answered_before_its_client_hangs_up() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    rig.ledger.state.lock().is_stalled = true;
    client.send(9, &idempotent(0).with_timeout_ms(30_000));
    client.assert_waiting();
    rig.pass(29_900);
    assert!(client.poll().is_ready(), "kafka-python gives up first");
}
