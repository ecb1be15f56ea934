//! The responses of all clients together stay within their share of the memory.

use std::task::Poll;

use crate::fetch::fetch;
use crate::rig::*;

const SHARE_BYTES: usize = 2 << 20;

fn rig_with_records() -> Rig {
    let rig = Rig::with(|settings| settings.memory_bytes = 8 * SHARE_BYTES);
    let batch = plain(&"x".repeat(100_000));
    (0..20).for_each(|_| _ = rig.connect(0).produce(SOURCE, 0, batch.clone()).unwrap());
    rig
}

/// Has many clients ask at once. Each round's responses are written only when no more are ready.
fn serve_a_crowd(rig: &Rig, ask: impl Fn(&mut Client)) {
    let mut waiting = Vec::from_iter((0..100).map(|_| rig.connect(0)));
    waiting.iter_mut().for_each(ask);
    while !waiting.is_empty() {
        let mut unwritten = Vec::new();
        waiting.retain_mut(|client| {
            let Poll::Ready(response) = client.poll() else { return true };
            unwritten.push(response.unwrap());
            false
        });
        let copies = std::sync::Arc::strong_count(&rig.ledger.state.lock().copies) - 1;
        assert_eq!(copies, 0, "fetches hold records while they wait");
        let sizes = Vec::from_iter(unwritten.iter().map(|response| response.bytes.len()));
        assert!(sizes.iter().min() > Some(&100_000), "{sizes:?}");
        assert!(sizes.iter().sum::<usize>() < SHARE_BYTES + 100 * sizes.len());
    }
}

#[test]
fn fetches_that_wait_for_room_hold_no_records() {
    serve_a_crowd(&rig_with_records(), |client| client.send(12, &fetch(RESULTS, 0, 0)));
}

#[test]
fn large_metadata_waits_for_room_too() {
    let rig = rig_with_records();
    rig.ledger.edit_cluster(|cluster| cluster.nodes[0].zone = Some("z".repeat(100_000)));
    serve_a_crowd(&rig, |client| client.send(12, &MetadataRequest::default()));
}

#[test]
fn unwritten_responses_of_old_records_leave_room_for_other_readers() {
    let rig = rig_with_records();
    rig.ledger.checkpoint();
    let mut unwritten = Vec::new();
    for _ in 0..5 {
        let (mut client, began) = (rig.connect(0), std::time::Instant::now());
        client.send(12, &fetch(RESULTS, 0, 0));
        unwritten.push(loop {
            if let Poll::Ready(response) = client.poll() {
                break response.unwrap();
            }
            assert!(
                began.elapsed().as_secs() < 60,
                "{} readers keep all others out",
                unwritten.len()
            );
            std::thread::yield_now();
        });
    }
    assert!(unwritten.iter().all(|response| response.bytes.len() > 100_000));
}

#[test]
fn a_flooding_connection_is_no_longer_read_while_others_still_find_room() {
    let rig = Rig::with(|settings| settings.memory_bytes = 8 * SHARE_BYTES);
    let request = |index| produce(SOURCE, index, plain(&"x".repeat(200_000)));
    let (mut flood, mut light, mut sent) = (rig.connect(0), rig.connect(0), 0);
    while flood.connection.wants_request() {
        flood.send(9, &request(0));
        sent += 1;
    }
    assert!(sent > 5, "{sent}");
    light.send(9, &request(0));
    assert!(light.acknowledgement().is_ok());
    (0..sent).for_each(|_| assert!(flood.acknowledgement().is_ok()));
    assert!(flood.connection.wants_request());
}
