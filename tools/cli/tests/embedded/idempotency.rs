//! Requests with an `Idempotency-Key`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use reqwest::StatusCode;
use rustix::process::{Signal, kill_process};

use crate::support::*;

const KEY: &str = "Idempotency-Key";
const TIME: &str = "Idempotency-Time";

fn site() -> Site {
    let site = Site::new();
    let wallets = "id,currency,balance\n1,USD,1000000\n2,USD,0\n";
    fs::write(site.tables().join("wallets.csv"), wallets).unwrap();
    site
}

fn batch(name: &str, lines: usize) -> String {
    (0..lines).map(|line| transfer(&format!("{name}-{line}"), 1, 2, 1) + "\n").collect()
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn error_of((status, body): Answer) -> (u16, String) {
    (status.as_u16(), json(&body)["error"].as_str().unwrap_or_default().to_owned())
}

/// Tallyway would answer a second run with `duplicate`, so equal answers show that there was none.
#[test]
fn every_copy_gets_the_same_bytes_through_hedges_checkpoints_and_kills() {
    let site = site();
    let mut server = site.serve();
    let mut sent = Vec::new();
    for round in 0..3 {
        let mut requests = vec![(TRANSFER, transfer(&format!("one-{round}"), 1, 2, 1))];
        // The largest takes several epochs.
        requests.extend(
            [3, 30_000].map(|lines| (TRANSFERS, batch(&format!("{round}-{lines}"), lines))),
        );
        for (path, body) in requests {
            let key = format!("key-{}", sent.len());
            let send = || server.client.post_with(path, &[(KEY, &key)], &body);
            let answers =
                thread::scope(|it| [(); 3].map(|()| it.spawn(send)).map(|it| it.join().unwrap()));
            assert_eq!(answers[0].0, StatusCode::OK, "{}", answers[0].1);
            assert_eq!(answers[0].1.matches("applied").count(), body.lines().count());
            assert!(answers.iter().all(|answer| *answer == answers[0]));
            sent.push((path, key, body, answers[0].clone()));
        }
        // More than are kept, so that the parts with the keys stay only for the keys' sake.
        for _ in 0..if round == 1 { 6 } else { 0 } {
            server.client.post("/v1/checkpoints?wait_ms=300000", "");
        }
        drop(server);
        if round == 2 {
            fs::remove_dir_all(site.dir().join("store")).unwrap();
        }
        server = site.serve();
        for (path, key, body, answer) in &sent {
            let again = server.client.post_with(path, &[(KEY, key)], body);
            assert!(again == *answer, "{key} after round {round}: {:.300}", again.1);
        }
    }
    assert_eq!(server.client.balance(2), 3 * 30_004);
}

#[test]
fn a_key_is_refused_with_another_body_stream_or_route() {
    let site = site();
    let server = site.serve();
    let (key, event) = ([(KEY, "k")], transfer("a", 1, 2, 1));
    let first = server.client.post_with(TRANSFER, &key, &event);
    let other = transfer("b", 1, 2, 1);
    for (path, body) in
        [(TRANSFER, &other), (TRANSFERS, &event), ("/v1/streams/refunds/events", &event)]
    {
        assert_eq!(error_of(server.client.post_with(path, &key, body)), (422, "key_reused".into()));
    }
    assert_eq!(server.client.post_with(TRANSFER, &key, &event), first);
    assert_eq!(server.client.balance(2), 1);
}

/// In 17 to 128 bytes, a first word that equals XXH3's secret plus its seed hides the second word.
#[test]
fn a_key_is_refused_with_a_body_that_was_made_to_collide() {
    let site = site();
    let server = site.serve();
    let stream = tallyway::application().stream_named("transfers").unwrap();
    let word = 0xBE4B_A423_396C_FEB8 + (u64::from(stream.0) << 8 | 1);
    let send = |number: u8| {
        let line = format!("\n{{\"x\":{number},{}", &transfer("a", 1, 2, 1)[1..]);
        let body = [&word.to_le_bytes(), line.as_bytes()].concat();
        server.client.post_with(TRANSFERS, &[(KEY, "k")], &body)
    };
    assert_eq!(send(1).0, StatusCode::OK);
    assert_eq!(send(9).0, StatusCode::UNPROCESSABLE_ENTITY);
}

#[test]
fn a_request_from_before_the_window_or_with_bad_headers_does_not_run() {
    let site = site();
    let server = site.serve();
    let send = |headers: &[_]| server.client.post_with(TRANSFER, headers, &transfer("a", 1, 2, 1));
    let [old, recent, ahead] =
        [now_ms() - 121_000, now_ms() - 60_000, now_ms() + 3_600_000].map(|ms| ms.to_string());
    let expired = send(&[(KEY, "k"), (TIME, &old)]);
    assert_eq!(json(&expired.1)["expired"], true);
    assert_eq!(error_of(expired), (504, "outcome_unknown".into()));
    let long = "k".repeat(256);
    let bad: [&[_]; 6] = [
        &[(KEY, "k"), (TIME, &ahead)],
        &[(KEY, "k"), (TIME, "yesterday")],
        &[(TIME, &recent)],
        &[(KEY, "")],
        &[(KEY, &long)],
        &[(KEY, "k"), (KEY, "l")],
    ];
    for headers in bad {
        assert_eq!(error_of(send(headers)), (400, "bad_request".into()), "{headers:?}");
    }
    assert_eq!(server.client.balance(2), 0);
    assert_eq!(json(&send(&[(KEY, "k"), (TIME, &recent)]).1)["status"], "applied");
}

/// The longer window stands for whatever lets a late copy in, such as a pause or a slow clock.
#[test]
fn a_request_that_was_said_to_have_expired_never_runs_even_if_a_copy_gets_past_a_gateway() {
    let (site, old) = (site(), (now_ms() - 121_000).to_string());
    let send = |server: &Server, key: &str| {
        let headers = [(KEY, key), (TIME, &old)];
        json(&server.client.post_with(TRANSFER, &headers, &transfer(key, 1, 2, 1)).1)
    };
    let mut server = site.serve();
    assert_eq!(send(&server, "in-a-checkpoint")["expired"], true);
    server.client.post("/v1/checkpoints?wait_ms=300000", "");
    assert_eq!(send(&server, "in-the-log")["expired"], true);
    drop(server);

    let config = fs::read_to_string(site.config()).unwrap();
    let tuning = "[tuning]\nidempotency_window_s = 3600";
    fs::write(site.config(), config.replace("[tuning]", tuning)).unwrap();
    server = site.serve();
    for key in ["in-a-checkpoint", "in-the-log"] {
        assert_eq!(send(&server, key)["expired"], true, "{key}");
    }
    assert_eq!(send(&server, "another")["status"], "applied");
    assert_eq!(server.client.balance(2), 1);
}

#[test]
fn a_node_that_wakes_from_a_long_pause_drops_the_requests_in_its_sockets() {
    let site = site();
    let server = site.serve();
    let connect = || TcpStream::connect(&server.client.address).unwrap();
    let send = |mut socket: TcpStream, id: &str| {
        let (event, host) = (transfer(id, 1, 2, 1), &server.client.address);
        let head = format!("POST {TRANSFER} HTTP/1.1\r\nHost: {host}\r\n{KEY}: {id}\r\n");
        write!(socket, "{head}Content-Length: {}\r\n\r\n{event}", event.len()).unwrap();
        socket
    };
    let open = connect();
    server.client.get("/healthz");
    assert!(ledgerline_local::rig::signal(server.process.pid().as_raw_pid() as u32, Signal::STOP));
    let waiting = [send(open, "open"), send(connect(), "unaccepted")];
    thread::sleep(Duration::from_secs(6));
    kill_process(server.process.pid(), Signal::CONT).unwrap();
    for mut socket in waiting {
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 503"));
    }
    let fresh = || server.client.post_with(TRANSFER, &[(KEY, "fresh")], &transfer("c", 1, 2, 1));
    eventually("new connections are served", || fresh().0.is_success().then_some(()));
    assert_eq!(server.client.balance(2), 1);
}

/// It takes a minute, as keys outlast even the shortest window by that much.
#[test]
fn at_the_bound_on_keys_new_requests_are_turned_away_and_known_ones_answered_until_keys_expire() {
    let mut site = site();
    drop(site.serve());
    site.memory_mib = 64;
    let config = fs::read_to_string(site.config()).unwrap();
    let tuning = "[tuning]\nidempotency_window_s = 20\nallow_exceeding_memory = true";
    fs::write(site.config(), config.replace("[tuning]", tuning)).unwrap();
    let apply = ["settings", "apply", "--accept-data-loss", "--config"];
    succeeds(ledgerline().args(apply).arg(site.config()));
    let server = site.serve();
    let send =
        |key: &str| server.client.post_with(TRANSFER, &[(KEY, key)], &transfer(key, 1, 2, 1));
    let first = send("first");
    let fill = |client: usize| {
        let mut statuses = (0..2_000).map(|number| send(&format!("{client}-{number}")).0);
        let applied = statuses.position(|status| status == StatusCode::TOO_MANY_REQUESTS);
        applied.expect("the keys have a bound")
    };
    let applied: usize = thread::scope(|threads| {
        let clients: Vec<_> = (0..128).map(|client| threads.spawn(move || fill(client))).collect();
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert!(applied > 50_000, "only {applied} keys fit");
    assert_eq!(server.client.balance(2), 1 + applied as i64, "a refused request has run");
    assert_eq!(send("first"), first);

    let metric = || server.client.get("/metrics").contains("ledgerline_remembered_keys 0");
    eventually("every key has expired", || {
        thread::sleep(Duration::from_millis(500));
        server.client.balance(1);
        metric().then_some(())
    });
    assert_eq!(json(&send("later").1)["status"], "applied");
    // With no time on it, a copy from after the window is a new request.
    assert_eq!(json(&send("first").1)["reason"], "duplicate");
}

#[test]
fn a_ledger_starts_without_keys_that_are_lost_or_corrupt_and_says_so() {
    let site = site();
    let send = |server: &Server| {
        server.client.post_with(TRANSFER, &[(KEY, "key")], &transfer("t", 1, 2, 1))
    };
    let has_alert = |server: &Server| server.client.get("/v1/status").contains("stored_keys_lost");
    let server = site.serve();
    let first = send(&server);
    server.client.post("/v1/checkpoints?wait_ms=300000", "");
    drop(server);
    let files = fs::read_dir(site.dir().join("checkpoints/data/0000-4096")).unwrap();
    let mut files = files.map(|entry| entry.unwrap().path());
    let file = files.find(|file| file.extension().is_some_and(|it| it == "keys")).unwrap();
    fs::remove_file(file.with_extension("keys.copy")).unwrap();
    let original = fs::read(&file).unwrap();
    for content in [Some(vec![0; original.len()]), Some(Vec::new()), None] {
        content.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
        let server = site.serve();
        assert!(has_alert(&server));
        assert_eq!(server.client.balance(2), 1);
    }
    fs::write(file, original).unwrap();
    let server = site.serve();
    assert!(!has_alert(&server));
    assert_eq!(send(&server), first);
}

#[test]
fn keys_and_results_that_the_checkpoint_store_loses_are_put_back_by_the_running_ledger() {
    let site = site();
    let send = |server: &Server| {
        server.client.post_with(TRANSFER, &[(KEY, "key")], &transfer("t", 1, 2, 1))
    };
    let mut server = site.serve();
    let first = send(&server);
    server.client.post("/v1/checkpoints?wait_ms=300000", "");
    let files = fs::read_dir(site.dir().join("checkpoints/data/0000-4096")).unwrap();
    let mut lost = Vec::from_iter(files.map(|entry| entry.unwrap().path()));
    lost.retain(|file| file.extension().is_some_and(|it| it == "keys" || it == "results"));
    assert_eq!(lost.len(), 2);
    lost.iter().for_each(|file| fs::remove_file(file).unwrap());
    eventually("they are back", || lost.iter().all(|file| file.exists()).then_some(()));
    assert!(server.process.terminate().success());
    assert_eq!(send(&site.serve()), first);
}

#[test]
fn a_retry_gets_its_answer_though_a_file_was_lost_while_the_ledger_was_down() {
    let site = site();
    let send = |server: &Server| {
        server.client.post_with(TRANSFER, &[(KEY, "key")], &transfer("t", 1, 2, 1))
    };
    let server = site.serve();
    let first = send(&server);
    server.client.post("/v1/checkpoints?wait_ms=300000", "");
    drop(server);
    for (folder, kind) in
        [("data/0000-4096", "results"), ("data/0000-4096", "keys"), ("parts", "json")]
    {
        let files = fs::read_dir(site.dir().join("checkpoints").join(folder)).unwrap();
        let files = files.map(|entry| entry.unwrap().path());
        let lost = files.filter(|file| file.extension().is_some_and(|own| own == kind)).max();
        fs::remove_file(lost.unwrap()).unwrap();
        assert_eq!(send(&site.serve()), first, "{kind}");
    }
}
