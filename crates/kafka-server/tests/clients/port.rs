//! The port's bounds, with plain sockets.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ledgerline_config::security::{Grant, Role};
use ledgerline_kafka::{BatchWriter, Compression};
use ledgerline_kafka_server::Openness;
use ledgerline_security::Acceptor;

use crate::stage::{PATIENCE, Stage, wait_until};

/// With this much a listener has 8 seats for strangers, and 128 places.
pub const MEMORY_BYTES: usize = 16 << 20;
/// The port closes a silent stranger's socket after this long in any case.
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
pub const API_VERSIONS: &[u8] = b"\0\x12\0\0\0\0\0\x01\0\0";
/// Produce in version 3, with acks=all, to partition 0 of `payments`.
pub const HEAD: &[u8] =
    b"\0\0\0\x03\0\0\0\x01\0\0\xff\xff\xff\xff\0\0\0\0\0\0\0\x01\0\x08payments\0\0\0\x01\0\0\0\0";
/// Fetch in version 4, of all of partition 0 of `payments`.
const FETCH: &[u8] = b"\0\x01\0\x04\0\0\0\x01\0\0\xff\xff\xff\xff\0\0\0\0\0\0\0\x01\x7f\0\0\0\0\
    \0\0\0\x01\0\x08payments\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\0\x7f\0\0\0";
/// A transfer of any speed is allowed 30 s, and the port looks every 7.5 s.
const SLOW_SECONDS: usize = 40;

pub fn connect(stage: &Stage) -> TcpStream {
    let socket = TcpStream::connect(stage.address()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

pub fn exchange(mut socket: &TcpStream, request: &[u8]) -> io::Result<Vec<u8>> {
    socket.write_all(&sized(request))?;
    receive(socket)
}

pub fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

pub fn receive(mut socket: &TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut response = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut response).map(|()| response)
}

/// A connection that has logged in and has a place. In a flood it may take some attempts.
fn log_in(stage: &Stage, token: &str) -> TcpStream {
    let attempt = || {
        let socket = connect(stage);
        exchange(&socket, b"\0\x11\0\0\0\0\0\x01\0\0\0\x05PLAIN")?;
        exchange(&socket, format!("\0\0{token}").as_bytes())?;
        exchange(&socket, API_VERSIONS).map(|_| socket)
    };
    let mut socket = None;
    wait_until("a client has logged in", || {
        socket = attempt().ok();
        socket.is_some()
    });
    socket.unwrap()
}

pub fn open_among(sockets: &[TcpStream]) -> usize {
    let is_open = |socket: &&TcpStream| {
        socket.set_nonblocking(true).unwrap();
        let outcome = socket.peek(&mut [0]);
        socket.set_nonblocking(false).unwrap();
        outcome.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    sockets.iter().filter(is_open).count()
}

pub fn small_stage() -> Stage {
    let tokens = [("reader", Role::Read), ("writer", Role::Write)];
    let tokens = tokens.map(|(token, role)| (token, Grant::of(role)));
    Stage::with(Acceptor::default(), |it| {
        (it.tokens, it.memory_bytes) =
            (crate::memory_ledger::gatekeeper(tokens.clone()), MEMORY_BYTES)
    })
}

#[test]
fn silent_strangers_hold_few_sockets_and_keep_no_client_out() {
    wait_until("a flood leaves no more sockets than seats, before any has timed out", || {
        let (stage, began) = (small_stage(), Instant::now());
        let strangers = Vec::from_iter((0..100).map(|_| connect(&stage)));
        // The port has then been through all that came before.
        let _client = log_in(&stage, "writer");
        // A few may have lost their seats a moment ago, and not be closed yet.
        let open = open_among(&strangers);
        assert!(open <= 3 * 8);
        open <= 8 && began.elapsed() < STRANGER_PATIENCE
    });
}

#[test]
fn without_tokens_quiet_clients_get_places_but_a_silent_crowd_keeps_nobody_out() {
    let stage = Stage::with(Acceptor::default(), |settings| settings.memory_bytes = MEMORY_BYTES);
    // A place has Kafka's ten minutes of patience, and a stranger's seat only ten seconds.
    let place = |count| {
        let socket = connect(&stage);
        wait_until("it has a place", || stage.brokers[0].usage().connections == count);
        socket
    };
    let quiet = Vec::from_iter((1..=96).map(place));
    let crowd = Vec::from_iter((0..100).map(|_| connect(&stage)));
    wait_until("a client gets in", || exchange(&connect(&stage), API_VERSIONS).is_ok());
    assert!(open_among(&crowd) <= 3 * 8);
    assert!(quiet.iter().all(|socket| exchange(socket, API_VERSIONS).is_ok()));
}

#[test]
fn idle_clients_give_way_and_readers_leave_places_for_writers() {
    let stage = small_stage();
    let readers = Vec::from_iter((0..120).map(|_| log_in(&stage, "reader")));
    wait_until("some readers are gone", || open_among(&readers) <= 96);
    let writers = Vec::from_iter((0..160).map(|_| log_in(&stage, "writer")));
    wait_until("the bound holds", || open_among(&readers) + open_among(&writers) <= 128);
}

#[test]
fn a_request_past_the_limit_ends_its_connection_before_it_is_sent() {
    let stage = small_stage();
    for mut socket in [connect(&stage), log_in(&stage, "writer")] {
        socket.write_all(b"\x7f\xff\xff\xff\0\0").unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn a_stalled_ledger_leaves_batches_in_the_socket_and_then_takes_them_all() {
    const BATCHES: usize = 200;
    let (stage, mut writer) = (small_stage(), BatchWriter::default());
    writer.push(None, Some(&[b'x'; 500_000]), &[]);
    let request = sized(&[HEAD, &sized(&writer.finish(None, Compression::None))].concat());
    let (mut socket, all) = (&log_in(&stage, "writer"), request.repeat(BATCHES));
    stage.is_stalled.store(true, Relaxed);
    socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut rest = &all[..];
    while let Ok(written @ 1..) = socket.write(rest) {
        rest = &rest[written..];
    }
    assert!(!rest.is_empty() && stage.ledger.uncommitted() * request.len() <= MEMORY_BYTES / 4);
    stage.is_stalled.store(false, Relaxed);
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(rest).unwrap();
    for offset in 0..BATCHES as u64 {
        // No error, and the offset.
        assert_eq!(receive(socket).unwrap()[26..36], [&[0, 0], &offset.to_be_bytes()[..]].concat());
    }
}

#[test]
fn a_new_connection_gets_no_answer_once_its_token_is_removed() {
    let is_valid = Arc::new(AtomicBool::new(true));
    let stage = Stage::with(Acceptor::default(), |settings| {
        let (is_valid, grant) = (is_valid.clone(), Grant::of(Role::Write));
        settings.tokens = Some(Arc::new(move |_| is_valid.load(Relaxed).then(|| grant.clone())));
    });
    let socket = log_in(&stage, "writer");
    is_valid.store(false, Relaxed);
    std::thread::sleep(Duration::from_secs(10));
    assert!(exchange(&socket, API_VERSIONS).is_err());
}

#[test]
fn a_doubtful_node_keeps_only_the_producers_whose_retries_would_run_twice() {
    let (stage, mut writer) = (small_stage(), BatchWriter::default());
    writer.push(None, Some(b"event"), &[]);
    let request = [HEAD, &sized(&writer.finish(None, Compression::None))].concat();
    let (producer, consumer) = (log_in(&stage, "writer"), log_in(&stage, "reader"));
    exchange(&producer, &request).unwrap();
    stage.brokers[0].set_openness(Openness::Doubtful);
    assert_eq!((&consumer).read(&mut [0]).unwrap(), 0);
    exchange(&producer, &request).unwrap();
    stage.brokers[0].set_openness(Openness::Closed);
    assert_eq!((&producer).read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_node_that_is_behind_answers_a_producer_without_idempotence_before_it_hangs_up() {
    let (stage, mut writer) = (small_stage(), BatchWriter::default());
    writer.push(None, Some(b"event"), &[]);
    let mut request = [HEAD, &sized(&writer.finish(None, Compression::None))].concat();
    // The request's timeout.
    request[14..18].copy_from_slice(&i32::MAX.to_be_bytes());
    stage.is_stalled.store(true, Relaxed);
    let (mut producer, consumer) = (log_in(&stage, "writer"), log_in(&stage, "reader"));
    producer.write_all(&sized(&request)).unwrap();
    wait_until("the batch is taken", || stage.ledger.uncommitted() > 0);
    stage.brokers[0].set_openness(Openness::Behind);
    assert_eq!((&consumer).read(&mut [0]).unwrap(), 0);
    std::thread::sleep(Duration::from_secs(2));
    stage.is_stalled.store(false, Relaxed);
    // No error, and the offset.
    assert_eq!(receive(&producer).unwrap()[26..36], [0; 10]);
    assert_eq!((&producer).read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_node_that_parts_resets_a_connection_whose_first_request_it_leaves_unanswered() {
    let stage = Stage::start();
    stage.is_stalled.store(true, Relaxed);
    let [mut newcomer, mut greeted, mut served] = [(); 3].map(|()| connect(&stage));
    for socket in [&newcomer, &greeted, &served] {
        exchange(socket, API_VERSIONS).unwrap();
    }
    // Metadata of no topic, and InitProducerId.
    exchange(&served, b"\0\x03\0\x01\0\0\0\x01\0\0\0\0\0\0").unwrap();
    newcomer.write_all(&sized(b"\0\x16\0\0\0\0\0\x01\0\0\xff\xff\0\0\0\0")).unwrap();
    wait_until("it waits for its id", || stage.ledger.uncommitted() > 0);
    stage.brokers[0].set_openness(Openness::Behind);
    for socket in [&mut newcomer, &mut greeted] {
        assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
    assert_eq!(served.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_consumer_that_stops_reading_gives_its_room_up_to_one_that_waits() {
    // One batch takes all the room for responses.
    let stage = Stage::with(Acceptor::default(), |settings| settings.memory_bytes = 4 << 20);
    let (reader, mut sleeper) = (connect(&stage), connect(&stage));
    exchange(&reader, &produce_a_megabyte()).unwrap();
    sleeper.write_all(&sized(FETCH).repeat(30)).unwrap();
    // While others wait, any response that has not left after 30 s is given up.
    reader.set_read_timeout(Some(Duration::from_secs(25))).unwrap();
    (0..60).for_each(|_| assert!(exchange(&reader, FETCH).unwrap().len() > 1_000_000));
}

pub fn produce_a_megabyte() -> Vec<u8> {
    let mut writer = BatchWriter::default();
    writer.push(None, Some(&vec![b'x'; 1_000_000]), &[]);
    [HEAD, &sized(&writer.finish(None, Compression::None))].concat()
}

#[test]
fn a_slow_link_carries_a_large_response_and_a_large_request_but_a_trickle_is_ended() {
    let (stage, request) = (Stage::start(), produce_a_megabyte());
    let mut producer = connect(&stage);
    (0..8).for_each(|_| drop(exchange(&producer, &request).unwrap()));
    let mut consumer = connect(&stage);
    consumer.write_all(&sized(FETCH)).unwrap();
    let mut length = [0; 4];
    consumer.read_exact(&mut length).unwrap();
    let (mut response, request) = (vec![0; u32::from_be_bytes(length) as usize], sized(&request));
    assert!(response.len() > 8_000_000);
    let mut trickler = connect(&stage);
    trickler.write_all(&request[..100]).unwrap();

    const STEP_BYTES: usize = 24_000;
    let mut is_sent = true;
    for step in request.chunks(STEP_BYTES).take(SLOW_SECONDS) {
        is_sent &= producer.write_all(step).is_ok();
        consumer.read_exact(&mut response[..STEP_BYTES]).unwrap();
        std::thread::sleep(Duration::from_secs(1));
    }
    let moved = SLOW_SECONDS * STEP_BYTES;
    is_sent &= producer.write_all(&request[moved..]).is_ok() && receive(&producer).is_ok();
    let is_received = consumer.read_exact(&mut response[moved..]).is_ok();
    assert_eq!((is_sent, is_received), (true, true));
    assert_eq!(trickler.read(&mut [0]).unwrap(), 0);
}
