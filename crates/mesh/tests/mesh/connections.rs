//! Delivery, reconnecting, bounds and strangers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::{Epoch, Message, Payload};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Node, Site, eventually, id, name, payload};

fn assert_delivers(from: &Node, to: &Node) {
    from.send(1, Message::Begun(Epoch(99)));
    assert_eq!(to.next_message(), (id(0), Message::Begun(Epoch(99))));
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order() {
    let site = Site::new(2);
    let (a, b) = site.pair();
    let sizes = [0, 1, 512, 513, 16 << 10, 20 << 20].into_iter().chain(600..3600);
    let messages: Vec<_> = (0..)
        .zip(sizes)
        .flat_map(|(n, bytes)| [Message::Payload(payload(n, bytes)), Message::Want(vec![name(n)])])
        .collect();
    messages.iter().for_each(|message| a.send(1, message.clone()));
    for message in messages {
        assert!(b.next_message() == (id(0), message));
    }
}

#[test]
fn a_restarted_peer_gets_its_port_back_and_both_sides_hear_of_the_new_connection() {
    let site = Site::new(2);
    let (a, mut b) = site.pair();
    for _ in 0..5 {
        drop(b);
        eventually("the loss is noticed", || a.problem_with(1).is_some());
        a.send(1, Message::Begun(Epoch(1)));
        a.inputs.try_iter().for_each(drop);
        b = site.start(1);
        a.wait_for_connection(1);
        b.wait_for_connection(0);
        a.wait_to_reach(1);
        assert_delivers(&a, &b);
    }
    assert_eq!(a.mesh.report().dropped_messages, 5);
}

#[test]
fn a_connection_that_goes_silent_is_closed_at_both_ends_and_replaced() {
    let mut site = Site::new(2);
    site.limits.heartbeat_interval = Duration::from_millis(200);
    let b = site.start(1);
    let relay = site.relay_to(1);
    let a = site.start(0);
    a.wait_to_reach(1);

    relay.silence_below.store(u64::MAX, SeqCst);
    eventually("the dialler gives up", || a.problem_with(1).is_some());
    eventually("both ends close", || relay.closed.load(SeqCst) >= 2);
    relay.silence_below.store(relay.connections.load(SeqCst), SeqCst);
    a.wait_to_reach(1);
    assert_delivers(&a, &b);
}

#[test]
fn an_idle_connection_stays_up() {
    let mut site = Site::new(2);
    let heartbeat_interval = Duration::from_secs(1);
    site.limits.heartbeat_interval = heartbeat_interval;
    let (a, b) = site.pair();
    // One connection each way, and then nothing for twice the time that silence is borne.
    (0..2).for_each(|_| b.wait_for_connection(0));
    assert!(b.inputs.recv_timeout(heartbeat_interval * 8).is_err());
    assert_delivers(&a, &b);
}

#[test]
fn no_damaged_byte_of_a_frame_reaches_the_engine() {
    let mut site = Site::new(2);
    let b = site.start(1);
    let relay = site.relay_to(1);
    let a = site.start(0);
    a.wait_to_reach(1);
    // Header, head and body of a frame of 16 + 13 + 3 bytes.
    for byte in 0..32 {
        let connections = relay.connections.load(SeqCst);
        relay.damage_byte.store(byte, SeqCst);
        a.send(1, Message::Payload(payload(1, 3)));
        eventually("the connection is replaced", || relay.connections.load(SeqCst) > connections);
        a.wait_to_reach(1);
        assert_delivers(&a, &b);
    }
}

#[test]
fn a_node_that_is_set_up_wrongly_is_told_the_fix_and_stops_nobody() {
    type Mistake = fn(&mut Site);
    let mistakes: [(Mistake, &str); 4] = [
        (|site| site.identity.ledger += 1, "different ledgers"),
        (|site| site.identity.fingerprint += 1, "run the same binary"),
        (|site| site.identity.layout.lanes += 1, "differ in layout"),
        (|site| site.addresses.swap(0, 1), "list the nodes in the same order"),
    ];
    for (mistake, fix) in mistakes {
        let mut site = Site::new(3);
        let (a, b) = site.pair();
        mistake(&mut site);
        let wrong = site.start(2);
        eventually(fix, || wrong.problem_with(1).is_some_and(|problem| problem.contains(fix)));
        wrong.send(1, Message::Begun(Epoch(1)));
        assert_delivers(&a, &b);
    }
}

#[test]
fn another_protocol_version_is_refused() {
    let site = Site::new(2);
    let _b = site.start(1);
    let mut hello = [b"LDGRMESH".as_slice(), &u64::MAX.to_le_bytes(), &[0; 40]].concat();
    hello.extend(xxh3_64(&hello).to_le_bytes());
    let mut socket = TcpStream::connect(site.addresses[1]).unwrap();
    socket.write_all(&hello).unwrap();
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).unwrap();
    assert_eq!(answer, b"LDGRMESH\x01");
}

#[test]
fn garbage_is_turned_away_without_an_answer() {
    let site = Site::new(2);
    let (a, b) = site.pair();
    for seed in 0..200u64 {
        let noise =
            (0..8 + seed * 7).flat_map(|n| xxh3_64(&(seed + n).to_le_bytes()).to_le_bytes());
        let start: &[u8] = [&b""[..], b"LDGRMESH", b"GET / HTTP/1.1\r\n"][seed as usize % 3];
        let mut stranger = TcpStream::connect(site.addresses[1]).unwrap();
        let _ = stranger.write_all(&start.iter().copied().chain(noise).collect::<Vec<_>>());
        assert!(!matches!(stranger.read(&mut [0; 16]), Ok(1..)));
    }
    assert_delivers(&a, &b);
}

#[test]
fn idle_strangers_make_room_for_a_peer() {
    let site = Site::new(2);
    let b = site.start(1);
    let mut strangers: Vec<_> =
        (0..200).map(|_| TcpStream::connect(site.addresses[1]).unwrap()).collect();
    let a = site.start(0);
    a.wait_to_reach(1);
    assert_delivers(&a, &b);
    strangers[0].set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(strangers[0].read(&mut [0]).unwrap(), 0, "the oldest was put out");
}

#[test]
fn a_slow_stranger_is_put_out() {
    let mut site = Site::new(2);
    site.limits.heartbeat_interval = Duration::from_millis(20);
    let _b = site.start(1);
    let mut stranger = TcpStream::connect(site.addresses[1]).unwrap();
    stranger.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    stranger.write_all(b"LDGR").unwrap();
    assert_eq!(stranger.read(&mut [0]).unwrap(), 0);
}

#[test]
fn an_engine_that_takes_nothing_costs_bounded_memory_on_both_sides() {
    const MESSAGE_BYTES: usize = 64 << 10;
    let mut site = Site::new(2);
    (site.limits.queue_bytes, site.limits.intake_bytes) = (1 << 20, 1 << 20);
    let (a, b) = site.pair();
    let body = payload(0, MESSAGE_BYTES);
    let mut sent = 0;
    eventually("200 messages are dropped", || {
        sent += 1;
        a.send(1, Message::Payload(Payload { name: name(sent), ..body.clone() }));
        let report = a.mesh.report();
        assert!(report.queued_bytes as usize <= (1 << 20) + 2 * MESSAGE_BYTES);
        assert!(b.inputs.len() <= (1 << 20) / MESSAGE_BYTES + 3);
        report.dropped_messages == 200
    });

    // Whatever was not dropped arrives, although the engine keeps all of it.
    let _held: Vec<_> = (200..sent).map(|_| b.next_message()).collect();
    a.wait_for_report("the queue is empty", |report| report.queued_bytes == 0);
    assert_delivers(&a, &b);
}

#[test]
fn two_processes_under_one_name_are_both_heard() {
    let mut site = Site::new(2);
    let (a, b) = site.pair();
    let refused = site.try_start(0).err().expect("the port is taken");
    assert!(refused.to_string().contains("not running already"), "{refused}");

    site.addresses[0] = site.free_address();
    let twin = site.start(0);
    twin.wait_to_reach(1);
    for _ in 0..10 {
        assert_delivers(&a, &b);
        assert_delivers(&twin, &b);
    }
    let connections = twin.inputs.try_iter().filter(|i| matches!(i, Ok(Input::Connected(_))));
    assert!(connections.count() <= 1 && a.mesh.report().dropped_messages == 0);
}

#[test]
fn a_message_for_a_node_that_does_not_exist_is_dropped() {
    let site = Site::new(2);
    let (a, b) = site.pair();
    a.send(9, Message::Begun(Epoch(1)));
    assert_delivers(&a, &b);
}
