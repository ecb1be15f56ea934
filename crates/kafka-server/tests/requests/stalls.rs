//! An idempotent producer that gives a batch up sends its events again under a new epoch. So the
//! batch itself must not run.

use futures::FutureExt;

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
