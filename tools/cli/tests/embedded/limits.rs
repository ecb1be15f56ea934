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
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    use super::*;
    use crate::support::Server;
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
