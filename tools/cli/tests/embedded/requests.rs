//! A request is understood in full, or refused before any of it runs.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::support::{Client, Site, TRANSFER, TRANSFERS, json, transfer};

const FRAMES: &str = "/v1/streams/transfers/frames";
const KEY: (&str, &str) = ("idempotency-key", "k");

fn frames(events: &[&[u8]]) -> Vec<u8> {
    events.iter().flat_map(|it| [&(it.len() as u32).to_be_bytes(), *it].concat()).collect()
}

fn post_frames(client: &Client, body: Vec<u8>) -> Vec<String> {
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("http://{}{FRAMES}", client.address)).header(KEY.0, KEY.1);
    let answer = request.body(body).send().unwrap().error_for_status().unwrap().bytes().unwrap();
    let (mut rest, mut results) = (&answer[..], Vec::new());
    while let Some(length) = rest.split_off(..4) {
        let length = u32::from_be_bytes(length.try_into().unwrap()) as usize;
        results.push(String::from_utf8(rest.split_off(..length).unwrap().to_vec()).unwrap());
    }
    assert!(rest.is_empty());
    results
}

#[test]
fn a_frame_is_one_event_whatever_its_bytes_and_a_cut_batch_does_not_run() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let (first, last) = (transfer("a", 1, 2, 10).replace(',', ",\n"), transfer("b", 1, 2, 1));
    let body = frames(&[first.as_bytes(), b"\n\0\xff\n", b"", last.as_bytes()]);
    for end in [body.len() - 1, 4 + first.len() + 2] {
        let (status, answer) = client.post_with(FRAMES, &[KEY], &body[..end]);
        assert!(status == 400 && answer.contains("beyond the body's end"), "{answer}");
    }
    assert_eq!(client.post_with(FRAMES, &[KEY], &vec![0; 4 * 50_001]).0, 413);
    assert_eq!(client.balance(1), 10_000);

    let results = post_frames(client, body.clone());
    let statuses = Vec::from_iter(results.iter().map(|it| json(it)["status"].clone()));
    assert_eq!(statuses, ["applied", "rejected", "rejected", "applied"]);
    assert!(results.iter().all(|it| it.ends_with('}')));
    assert_eq!(post_frames(client, body), results);
    assert_eq!(client.balance(1), 9_989);
}

#[test]
fn a_body_that_is_not_its_events_is_refused_and_leaves_its_key_unused() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let event = transfer("a", 1, 2, 10);
    for header in [
        ("content-encoding", "gzip"),
        ("content-encoding", "identity, br"),
        ("content-type", "Multipart/Form-Data; boundary=x"),
        ("content-type", "application/json; charset=ISO-8859-1"),
    ] {
        for route in [TRANSFER, TRANSFERS, FRAMES] {
            let (status, answer) = client.post_with(route, &[KEY, header], &format!("{event}\né"));
            assert!(status == 415 && answer.contains(header.0), "{header:?}: {answer}");
        }
    }
    let utf_16 = format!("{event}\n{event}\n").bytes().flat_map(|it| [it, 0]).collect();
    for (body, hint) in [
        ([b"\x1f\x8b\x08\n", event.as_bytes(), b"\n\0"].concat(), "compressed"),
        (b"\x0a\x03one\x10\x0a\n\x0a\x03two\x10\x01\n".to_vec(), "/frames"),
        (utf_16, "UTF-8"),
        (format!("[\n{event},\n{event}\n]\n").into(), "one line"),
    ] {
        let (status, answer) = client.post_with(TRANSFERS, &[KEY], &body);
        assert!(status == 400 && answer.contains(hint), "{answer}");
    }
    let mut socket = TcpStream::connect(&client.address).unwrap();
    let head = "Host: localhost\r\nConnection: close\r\nTransfer-Encoding: gzip, chunked";
    write!(socket, "POST {TRANSFER} HTTP/1.1\r\n{head}\r\n\r\n2\r\n{{}}\r\n0\r\n\r\n").unwrap();
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 415");
    assert_eq!(client.balance(1), 10_000);

    // One bad line among JSON is only a rejection.
    let plain = [KEY, ("content-encoding", "identity")];
    let (_, answer) =
        client.post_with(TRANSFERS, &plain, &[b"\xff\0\n", event.as_bytes()].concat());
    let statuses = Vec::from_iter(answer.lines().map(|it| json(it)["status"].clone()));
    assert_eq!(statuses, ["rejected", "applied"]);
    let claims_latin = [("content-type", "text/plain; charset=ISO-8859-1")];
    assert_eq!(client.post_with(TRANSFER, &claims_latin, &transfer("b", 1, 2, 1)).0, 200);
    assert_eq!(client.balance(1), 9_989);
}

#[test]
fn one_compressed_event_at_the_head_of_a_batch_is_only_a_rejection() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let body = [b"\x1f\x8b\x08\0\n", transfer("a", 1, 2, 10).as_bytes()].concat();
    let (_, answer) = client.post_with(TRANSFERS, &[], &body);
    let statuses = Vec::from_iter(answer.lines().map(|it| json(it)["status"].clone()));
    assert_eq!(statuses, ["rejected", "applied"], "{answer}");
}

#[test]
fn a_charset_that_is_given_as_the_encoding_is_harmless() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let header = [("content-encoding", "UTF-8")];
    assert_eq!(client.post_with(TRANSFER, &header, &transfer("a", 1, 2, 10)).0, 200);
    assert_eq!(client.balance(1), 9_990);
}

#[test]
fn no_route_passes_over_a_query_parameter() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let document = json(&client.get("/openapi.json"));
    let routes = document["paths"].as_object().unwrap().iter();
    let routes = routes.map(|(path, methods)| (path.as_str(), methods.get("post").is_some()));
    for (path, is_post) in routes.chain([("/", false), ("/openapi.json", false)]) {
        let path = path.replace("{stream}", "transfers").replace("{table}", "wallets");
        let path = path.replace("{key}", "1") + "?epoch=0";
        let answer = match is_post {
            true => client.try_post(&path, transfer("a", 1, 2, 10)),
            false => client.try_get(&path),
        };
        let (status, answer) = answer.unwrap();
        assert!(status == 400 && answer.contains("`epoch`"), "{path}: {answer}");
    }
    assert_eq!(json(&client.get("/v1/tables/wallets/rows/1?"))["balance"], 10_000);
}

/// So many are under way that the gateway sends them through the ledger in groups.
#[test]
fn in_a_crowd_each_single_post_and_point_read_gets_its_own_answer() {
    const CLIENTS: u64 = 400;
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let ask_all = |request: &dyn Fn(u64) -> String| {
        let mut sockets =
            Vec::from_iter((0..CLIENTS).map(|_| TcpStream::connect(&client.address).unwrap()));
        for (number, socket) in (0..).zip(&mut sockets) {
            socket.write_all(request(number).as_bytes()).unwrap();
        }
        let body_of = |mut socket: TcpStream| {
            let mut answer = String::new();
            socket.read_to_string(&mut answer).unwrap();
            json(answer.split_once("\r\n\r\n").unwrap().1)
        };
        Vec::from_iter(sockets.into_iter().map(body_of))
    };
    let is_sound = |number: u64| number % 7 != 3;
    let results = ask_all(&|number| {
        let event =
            if is_sound(number) { transfer(&format!("t{number}"), 1, 2, 1) } else { "\n".into() };
        let length = event.len();
        format!(
            "POST {TRANSFER} HTTP/1.1\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{event}"
        )
    });
    let rows = ask_all(&|number| {
        format!("GET /v1/tables/entries/rows/t{number} HTTP/1.1\r\nConnection: close\r\n\r\n")
    });
    for ((number, result), row) in (0..).zip(&results).zip(&rows) {
        let id = is_sound(number).then(|| format!("t{number}"));
        assert_eq!(
            [result["id"].as_str(), row["id"].as_str()],
            [id.as_deref(); 2],
            "{result} {row}"
        );
        assert_eq!(result["status"], if is_sound(number) { "applied" } else { "rejected" });
    }
    let applied = (0..CLIENTS).filter(|&number| is_sound(number)).count();
    assert_eq!(client.balance(1), 10_000 - applied as i64);
}
