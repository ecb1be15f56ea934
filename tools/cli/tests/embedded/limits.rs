//! A ledger that runs out of disk or of room for requests says so, and loses nothing.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use reqwest::StatusCode;

use crate::support::{Site, TRANSFER, TRANSFERS, eventually, json, transfer};

const LARGEST_BODY_BYTES: usize = 8 << 20;

/// Starts a request of the largest size, and returns once the ledger has asked for its body.
fn occupy_room(address: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    let headers = format!("Content-Length: {LARGEST_BODY_BYTES}\r\nExpect: 100-continue");
    write!(socket, "POST {TRANSFERS} HTTP/1.1\r\nHost: ledger\r\n{headers}\r\n\r\n").unwrap();
    let mut line = String::new();
    BufReader::new(&socket).read_line(&mut line).unwrap();
    assert!(line.contains("100 Continue"), "{line}");
    socket
}

#[test]
fn a_request_that_does_not_fit_is_turned_away_and_has_no_effect() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let mut large = transfer("large", 1, 2, 10) + "\n";
    large += &" ".repeat(LARGEST_BODY_BYTES - large.len());

    let occupants: Vec<_> = (0..3).map(|_| occupy_room(&client.address)).collect();
    let (status, body) = client.try_post(TRANSFERS, large.clone()).unwrap();
    assert_eq!(status, StatusCode::TOO_MANY_REQUESTS, "{body}");
    assert_eq!(json(&client.post(TRANSFER, transfer("small", 1, 2, 1)))["balance"], 9_999);

    drop(occupants);
    eventually("there is room again", || {
        client.try_post(TRANSFERS, large.clone()).ok().filter(|(status, _)| status.is_success())
    });
    assert_eq!(client.balance(1), 9_989);
}

#[test]
fn readers_that_take_all_their_room_leave_the_writers_theirs() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let start_read = |declared_bytes: usize| {
        let mut socket = TcpStream::connect(&client.address).unwrap();
        let headers = format!("Content-Length: {declared_bytes}\r\nExpect: 100-continue");
        write!(socket, "POST /v1/reads HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let mut line = String::new();
        BufReader::new(&socket).read_line(&mut line).unwrap();
        (socket, line)
    };
    let _readers = Vec::from_iter((0..40).map(|_| start_read(1 << 20)));
    let large = transfer("large", 1, 2, 10) + "\n" + &" ".repeat(2 << 20);
    assert_eq!(client.try_post(TRANSFERS, large).unwrap().0, StatusCode::OK);
    assert!(start_read(2 << 20).1.contains("413"), "too large a read reserves nothing");
}

#[test]
fn in_a_flood_exactly_the_answered_batches_take_effect() {
    const EVENTS: i64 = 20_000;
    let site = Site::new();
    let wallets = "id,currency,balance\n1,USD,1000000000\n2,USD,0\n";
    std::fs::write(site.tables().join("wallets.csv"), wallets).unwrap();
    let client = &site.serve().client;
    let batch = |sender| -> String {
        (0..EVENTS).map(|number| transfer(&format!("{sender}-{number}"), 1, 2, 1) + "\n").collect()
    };
    let batches: Vec<_> = (0..48).map(batch).collect();
    let statuses: Vec<_> = std::thread::scope(|scope| {
        let send =
            |batch| scope.spawn(move || client.try_post(TRANSFERS, batch).unwrap().0.as_u16());
        let senders: Vec<_> = batches.into_iter().map(send).collect();
        senders.into_iter().map(|sender| sender.join().unwrap()).collect()
    });
    assert!(statuses.iter().all(|status| [200, 429, 503].contains(status)), "{statuses:?}");
    let answered = statuses.iter().filter(|&&status| status == 200).count() as i64;
    assert!(answered > 0, "{statuses:?}");
    assert_eq!(client.balance(2), answered * EVENTS);
}

/// A limit on the size of the process's files stands in for a full disk, as it needs no privileges.
#[cfg(target_os = "linux")]
mod full_disk {
    use std::io::Read;

    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    use super::*;
    use crate::support::{PATIENCE, Server};
    use crate::traffic::Traffic;

    fn limit_files(server: &Server, bytes: Option<u64>) {
        let usual = getrlimit(Resource::Fsize);
        let limit = Rlimit { current: bytes.or(usual.current), ..usual };
        prlimit(Some(server.process.pid()), Resource::Fsize, limit).unwrap();
    }

    fn wait_for_complaint(server: &Server) {
        eventually("the ledger says that it has no space", || {
            let (_, body) = server.client.try_get("/readyz").unwrap();
            body.contains("no space").then_some(())
        });
    }

    #[test]
    fn holds_a_result_back_until_there_is_room() {
        let site = Site::with_vectors();
        let server = site.serve();
        limit_files(&server, Some(100));
        std::thread::scope(|scope| {
            let held = scope.spawn(|| server.client.post(TRANSFER, transfer("held", 1, 2, 10)));
            wait_for_complaint(&server);
            let refused = server.client.try_post(TRANSFER, transfer("refused", 1, 2, 500));
            assert_eq!(refused.unwrap().0, StatusCode::SERVICE_UNAVAILABLE);
            assert!(!held.is_finished(), "a result came for an event that is not on disk");
            limit_files(&server, None);
            assert_eq!(json(&held.join().unwrap())["balance"], 9_990);
        });
        drop(server);
        assert_eq!(site.serve().client.balance(1), 9_990);
    }

    /// A pipelined request waits for as long as those before it, so its key may have come and gone.
    /// That is no danger to one with a time, or without a key.
    #[test]
    fn holds_up_a_connection_and_a_request_that_has_long_waited_on_it_does_not_run() {
        let site = Site::with_vectors();
        let server = site.serve();
        limit_files(&server, Some(100));
        let request = |id, amount, headers: &str| {
            let event = transfer(id, 1, 2, amount);
            let head = format!("{headers}Content-Length: {}", event.len());
            format!("POST {TRANSFER} HTTP/1.1\r\n{head}\r\n\r\n{event}")
        };
        let mut socket = TcpStream::connect(&server.client.address).unwrap();
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
        let requests = [
            request("held", 10, "Idempotency-Key: held\r\n"),
            request("behind", 500, "Idempotency-Key: behind\r\n"),
            request("timed", 1, &format!("Idempotency-Key: t\r\nIdempotency-Time: {now_ms}\r\n")),
            request("plain", 2, "Connection: close\r\n"),
        ];
        socket.write_all(requests.concat().as_bytes()).unwrap();
        wait_for_complaint(&server);
        std::thread::sleep(std::time::Duration::from_secs(11));
        limit_files(&server, None);
        let answers = std::io::read_to_string(socket).unwrap();
        assert!(
            answers.contains("HTTP/1.1 503") && answers.contains("waited so long"),
            "{answers}"
        );
        assert_eq!(server.client.balance(1), 9_987, "{answers}");
    }

    /// Reads an answer's head and body.
    fn read_answer(socket: &TcpStream) -> String {
        let (mut reader, mut head) = (BufReader::new(socket), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(reader.read_line(&mut head).unwrap(), 0, "it ended after `{head}`");
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let length = length.map_or(0, |it| it.parse().unwrap());
        head + &std::io::read_to_string(reader.take(length)).unwrap()
    }

    #[test]
    fn fills_the_window_and_further_requests_are_refused_unread_and_never_run() {
        let site = Site::with_vectors();
        drop(site.serve());
        let config = std::fs::read_to_string(site.config()).unwrap();
        let tuning = "[tuning]\nepoch_events = 1\nepochs_in_flight = 1";
        std::fs::write(site.config(), config.replace("[tuning]", tuning)).unwrap();
        let server = site.serve();
        let send = |headers: &str, declared: &str, body: &str| {
            let mut socket = TcpStream::connect(&server.client.address).unwrap();
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            let head = format!("Host: ledger\r\n{headers}Content-Length: {}", declared.len());
            write!(socket, "POST {TRANSFERS} HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
            socket
        };
        let assert_refused = |socket: &TcpStream| {
            let answer = read_answer(socket);
            assert!(answer.starts_with("HTTP/1.1 429"), "{answer}");
            assert!(answer.contains("retry-after: 1") && answer.contains("overloaded"), "{answer}");
            answer
        };

        // One request fills so small a window. It keeps its place though its client hangs up.
        limit_files(&server, Some(100));
        let held = transfer("held", 1, 2, 10);
        let hanging_up = send("", &held, &held);
        wait_for_complaint(&server);
        drop(hanging_up);

        let (key, small) = ("Idempotency-Key: k\r\n", transfer("small", 1, 2, 500));
        let mut late = send(key, &small, "");
        assert_refused(&late);
        let asking = send("Expect: 100-continue\r\n", &small, "");
        assert!(assert_refused(&asking).contains("connection: close"));
        // No socket buffers this much, so it can be sent only if the ledger discards it.
        let mut large = transfer("large", 1, 2, 700) + "\n";
        large += &" ".repeat(LARGEST_BODY_BYTES - large.len());
        assert_refused(&send("", &large, &large));
        assert_refused(&send("Connection: close\r\n", &large, &large));
        // A body that follows its refusal does not run, and leaves its connection usable.
        let mut reused = send(key, &small, "");
        assert_refused(&reused);
        write!(reused, "{small}GET /metrics HTTP/1.1\r\nHost: ledger\r\n\r\n").unwrap();
        assert!(read_answer(&reused).contains("ledgerline_admission_refused_requests_total 5"));

        limit_files(&server, None);
        let _ = late.write_all(small.as_bytes());
        let other = transfer("other", 1, 2, 1);
        let answer = eventually("the refused key is taken with another body", || {
            let (status, answer) =
                server.client.post_with(TRANSFERS, &[("Idempotency-Key", "k")], &other);
            status.is_success().then_some(answer)
        });
        assert_eq!(json(&answer)["balance"], 9_989);
        assert_eq!(server.client.balance(1), 9_989);
    }

    #[test]
    fn loses_nothing_under_load_whether_room_returns_or_the_ledger_is_killed() {
        let site = Site::new();
        let traffic = Traffic::new(&site);
        let _server = traffic.during(|| {
            for _ in 0..3 {
                let server = site.serve();
                traffic.aim_at(Some(&server.client));
                for _ in 0..2 {
                    limit_files(&server, None);
                    traffic.let_flow(10);
                    limit_files(&server, Some(rand::random_range(0..2_000_000)));
                    wait_for_complaint(&server);
                }
                traffic.aim_at(None);
            }
            let server = site.serve();
            traffic.aim_at(Some(&server.client));
            server
        });
        traffic.assert_tables_equal_the_serial_run(&site);
    }
}
