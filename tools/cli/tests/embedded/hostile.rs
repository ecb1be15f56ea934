//! What strangers may send to the HTTP port.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::support::{PATIENCE, Site, TRANSFER, TRANSFERS, transfer, with_few_files};

const GARBLED_REQUESTS: u64 = 3000;

fn request(method: &str, path: &[u8], header: &str, body: &[u8]) -> Vec<u8> {
    let length = body.len();
    let rest =
        format!(" HTTP/1.1\r\n{header}content-length: {length}\r\nconnection: close\r\n\r\n");
    [method.as_bytes(), b" ", path, rest.as_bytes(), body].concat()
}

/// The status of the answer, if there is one. A handler that panics leaves none.
fn status_of(mut socket: TcpStream) -> Option<u16> {
    let mut answer = Vec::new();
    let _ = socket.read_to_end(&mut answer);
    str::from_utf8(answer.get(9..12)?).ok()?.parse().ok()
}

fn send(address: &str, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let _ = socket.write_all(bytes);
    socket
}

fn garble(bytes: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let oddities = ["%", "%00", "%ff", ",", "\"", "\\u", "-", "1e999", "99999999999999999999", "["];
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..=bytes.len());
        let end = bytes.len().min(at + random.random_range(0..4));
        let put = match random.random_range(0..3) {
            0 => vec![random.random()],
            1 => oddities.choose(random).unwrap().as_bytes().to_vec(),
            _ => oddities.choose(random).unwrap().repeat(200).into_bytes(),
        };
        bytes.splice(at..end, put);
    }
    bytes
}

#[test]
fn a_web_page_cannot_move_money_on_a_ledger_without_tokens() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let (origin, event) = ("origin: https://stranger.example\r\n", transfer("a", 1, 2, 10));
    for path in [TRANSFER, TRANSFERS] {
        let posted = request("POST", path.as_bytes(), origin, event.as_bytes());
        assert_eq!(status_of(send(&client.address, &posted)), Some(403));
    }
    assert_eq!(client.balance(1), 10_000);
}

#[test]
fn a_web_page_cannot_read_a_ledger_without_tokens_by_pointing_its_name_at_loopback() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let status_for = |host: &str, path: &str| {
        let header = format!("host: {host}\r\n");
        status_of(send(&client.address, &request("GET", path.as_bytes(), &header, b"")))
    };
    for path in ["/v1/tables/wallets/rows/1", "/v1/status", "/metrics"] {
        for host in ["stranger.example:80", "localhost.stranger.example", "127.0.0.1.example"] {
            assert_eq!(status_for(host, path), Some(403), "{host}{path}");
        }
        for host in [&client.address, "LocalHost.:80", "[::1]:80", "ledger.localhost", "ledger"] {
            assert_eq!(status_for(host, path), Some(200), "{host}{path}");
        }
    }
}

#[test]
fn a_garbled_path_or_body_gets_an_answer_and_no_bytes_harm_the_ledger() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let event = transfer("a", 2, 2, 1);
    let read = r#"{"rows":[{"table":"wallets","key":{"id":1}},{"table":"entries","key":["a"]}]}"#;
    let sound = [
        ("GET", "/v1/tables/wallets/rows/1", ""),
        ("GET", "/v1/tables/entries/rows/a", ""),
        ("GET", "/v1/tables/fx_positions/rows/USD", ""),
        ("POST", "/v1/reads", read),
        ("POST", TRANSFER, &event),
        ("POST", TRANSFERS, &event),
    ];
    for seed in 0..GARBLED_REQUESTS {
        let random = &mut StdRng::seed_from_u64(seed);
        let (method, path, body) = *sound.choose(random).unwrap();
        let (path, body) = (path.as_bytes(), body.as_bytes());
        let framed = match body {
            [] => request(method, &garble(path, random), "", body),
            _ => request(method, path, "", &garble(body, random)),
        };
        let status = status_of(send(&client.address, &framed));
        assert!(matches!(status, Some(200 | 400 | 404 | 413)), "seed {seed}: {status:?}");

        let socket = send(&client.address, &garble(&request(method, path, "", body), random));
        let _ = socket.shutdown(Shutdown::Write);
        assert_ne!(status_of(socket), Some(500), "seed {seed}");
    }
    client.post(TRANSFER, transfer("last", 1, 2, 10));
    client.get("/readyz");
}

/// A decision goes into the order log and every later checkpoint, so a bad one would stay for ever.
#[test]
fn no_decision_stops_the_ledger_or_releases_a_partition_that_is_not_held() {
    let site = Site::with_vectors();
    let server = site.serve();
    let decide = |decision: Value| {
        let headers = [("content-type", "application/json")];
        server.client.post_with("/v1/decisions", &headers, &decision.to_string()).0.as_u16()
    };
    for index in [0, 1 << 31, u32::MAX] {
        let partition = json!({"stream": 0, "index": index});
        for (count, offset) in [(u64::MAX, 0), (0, 1 << 63), (7, 7_u64)] {
            let place = json!({"offset": offset, "leader_epoch": i32::MIN});
            let mark = json!({"count": count, "place": place, "next": {"epoch": -1, "number": -1}});
            assert_eq!(
                decide(json!({"release_results": {"partition": partition, "mark": mark}})),
                400
            );
        }
        let offsets = json!({"start": i64::MAX, "end": i64::MIN});
        let skip = json!({"partition": partition, "offsets": offsets, "leader_epoch": i32::MIN});
        assert_eq!(decide(json!({"skip_input": skip})), 200);
    }
    drop(server);
    let client = &site.serve().client;
    client.post(TRANSFER, transfer("a", 1, 2, 10));
    client.post("/v1/checkpoints?wait_ms=300000", "");
}

#[test]
fn the_body_of_a_decision_is_admitted_like_any_other() {
    let site = Site::with_vectors();
    let server = site.serve();
    let status_without_body = |length: usize| {
        let head = "POST /v1/decisions HTTP/1.1\r\ncontent-type: application/json";
        let head = format!("{head}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
        status_of(send(&server.client.address, head.as_bytes()))
    };
    assert_eq!(status_without_body(2_000_000), Some(413));
    assert_eq!(status_without_body(100), Some(400), "a body must come in time");
}

/// A connection keeps its buffers for as long as it is open, and a large body grows them.
#[test]
fn idle_connections_take_the_ledger_no_more_than_a_quarter_past_its_memory() {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let site = Site::with_vectors();
    let server = site.serve();
    let head = "POST /v1/reads HTTP/1.1\r\ncontent-length: 200000\r\n\r\n";
    let posted = [head.as_bytes(), &[b' '; 200_000]].concat();
    let mut open = Vec::new();
    let mut last = loop {
        let socket = send(&server.client.address, &posted);
        socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        if socket.peek(&mut [0]).is_err() || open.len() == 8000 {
            break socket;
        }
        open.push(socket);
    };
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.process.0.id()));
    let peak = status.unwrap().split_once("VmHWM:").unwrap().1.to_owned();
    let peak_mib = peak.split_whitespace().next().unwrap().parse::<u32>().unwrap() >> 10;
    assert!(peak_mib <= site.memory_mib / 4 * 5, "{peak_mib} MiB for {} connections", open.len());

    // The connection that had to wait is served once there is room.
    drop(open);
    last.set_read_timeout(Some(PATIENCE)).unwrap();
    last.read_exact(&mut [0; 12]).unwrap();
}

/// Nothing bounds that wait, so the copy's key may have come and gone.
#[test]
fn a_request_that_has_lain_long_in_the_listen_backlog_does_not_run() {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let site = Site::with_vectors();
    let server = site.serve();
    let address = &server.client.address;
    let mut busy = Vec::from_iter((0..2 * site.memory_mib).map(|_| send(address, b"")));
    busy.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let mut keep_busy = || {
        for socket in &mut busy {
            let _ = socket.write(b"GET /healthz HTTP/1.1\r\n\r\n");
            let _ = socket.read(&mut [0; 4096]);
        }
    };
    keep_busy();
    let (key, event) = ("Idempotency-Key: k\r\n", transfer("a", 1, 2, 1));
    let copy = send(address, &request("POST", TRANSFER.as_bytes(), key, event.as_bytes()));
    copy.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    for _ in 0..80 {
        keep_busy();
        // On a slow machine some connection looks idle, and gives up its place in time.
        if copy.peek(&mut [0]).is_ok() {
            return;
        }
    }
    drop(busy);
    copy.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(status_of(copy), Some(503));
    assert_eq!(server.client.balance(1), 10_000);
}

#[test]
fn idle_connections_make_room_for_a_new_one_and_a_request_under_way_is_still_answered() {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let site = Site::with_vectors();
    let server = site.serve();
    let address = &server.client.address;
    let answered = |sent: &[u8]| {
        let socket = send(address, sent);
        // An idle connection would time out by itself after twice as long.
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.peek(&mut [0]).expect("it is answered");
        socket
    };
    let probe = b"GET /readyz HTTP/1.1\r\n\r\n";
    let places = 2 * site.memory_mib;
    let _idle = Vec::from_iter((1..places).map(|_| answered(probe)));
    let posted = request("POST", TRANSFERS.as_bytes(), "", transfer("a", 1, 2, 1).as_bytes());
    let (most, rest) = posted.split_at(posted.len() - 1);
    let mut under_way = send(address, most);

    answered(probe);
    under_way.write_all(rest).unwrap();
    assert_eq!(status_of(under_way), Some(200));
}

#[test]
fn strangers_give_up_their_places_whether_they_dawdle_or_keep_asking() {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let site = Site::with_vectors();
    drop(site.serve());
    std::fs::write(site.dir().join("admin.token"), "admin".repeat(8)).unwrap();
    let config = std::fs::read_to_string(site.config()).unwrap();
    let tokens = "\n[security.tokens]\nadmin = { file = \"admin.token\" }\n";
    std::fs::write(site.config(), config + tokens).unwrap();
    let probe = b"GET /healthz HTTP/1.1\r\n\r\n";
    for (first, again) in [(&b"G"[..], &b""[..]), (probe, probe)] {
        let server = site.serve();
        let address = &server.client.address;
        let mut held = Vec::from_iter((0..2 * site.memory_mib).map(|_| send(address, first)));
        let waiting = send(address, probe);
        waiting.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        // An unfinished request would time out by itself after twice as long.
        let is_answered = (0..300).any(|_| {
            held.iter_mut().for_each(|socket| drop(socket.write(again)));
            waiting.peek(&mut [0]).is_ok()
        });
        assert!(is_answered, "after {}", first.escape_ascii());
    }
}

#[test]
fn silent_strangers_leave_the_ledger_its_files() {
    const MOST_FILES: u32 = 512;
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let site = Site::with_vectors();
    let server = Site::serve_by(with_few_files(MOST_FILES, &site.serve_command()));
    let address = &server.client.address;
    let _held = Vec::from_iter((0..MOST_FILES).map(|_| send(address, b"")));
    // It is answered only after all before it were accepted, and a checkpoint needs new files.
    // A silent connection would time out by itself after twice as long.
    let (began, patience) = (Instant::now(), Duration::from_secs(60));
    loop {
        let waiting = send(address, &request("POST", b"/v1/checkpoints?wait_ms=300000", "", b""));
        waiting.set_read_timeout(Some(patience)).unwrap();
        // A ledger that finds that it was paused closes what is in its backlog.
        match status_of(waiting) {
            Some(200) => break,
            other => assert!(began.elapsed() < patience, "the answer is {other:?}"),
        }
    }
}

#[test]
fn busy_readers_in_every_place_let_a_writer_in() {
    const MOST_FILES: u32 = 512;
    let site = Site::with_vectors();
    drop(site.serve());
    let mut config = std::fs::read_to_string(site.config()).unwrap() + "\n[security.tokens]\n";
    for role in ["read", "write"] {
        std::fs::write(site.dir().join(role), role.repeat(8)).unwrap();
        config += &format!("{role} = {{ file = \"{role}\" }}\n");
    }
    std::fs::write(site.config(), config).unwrap();
    let server = Site::serve_by(with_few_files(MOST_FILES, &site.serve_command()));
    let address = &server.client.address;
    let token = |role: &str| format!("Authorization: Bearer {}\r\n", role.repeat(8));
    let read = format!("GET /v1/tables/wallets/rows/1 HTTP/1.1\r\n{}\r\n", token("read"));
    let mut readers = Vec::from_iter((0..MOST_FILES / 4).map(|_| send(address, read.as_bytes())));
    readers.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let began = Instant::now();
    // A ledger that finds that it was paused refuses or closes what is in its backlog.
    loop {
        let writer = send(address, &request("POST", TRANSFER.as_bytes(), &token("write"), b"{}"));
        writer.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        while writer.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            assert!(began.elapsed() < PATIENCE, "the writer is still kept out");
            for socket in &mut readers {
                let _ = (socket.write(read.as_bytes()), socket.read(&mut [0; 4096]));
            }
        }
        writer.set_read_timeout(Some(PATIENCE)).unwrap();
        match status_of(writer) {
            Some(200) => break,
            other => assert!(began.elapsed() < PATIENCE, "the answer is {other:?}"),
        }
    }
}
