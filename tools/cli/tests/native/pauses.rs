//! A node that has stood still.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use ledgerline_config::LONGEST_PAUSE;
use ledgerline_kafka::{BatchWriter, Compression, ProducerSequence};
use rustix::process::Signal;

use crate::stage::{PATIENCE, Site, json, wait_until};

/// Produce in version 3, with acks=all, to partition 0 of `payments`.
const HEAD: &[u8] =
    b"\0\0\0\x03\0\0\0\x01\0\0\xff\xff\xff\xff\0\0\0\0\0\0\0\x01\0\x08payments\0\0\0\x01\0\0\0\0";

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

pub fn send(mut socket: &TcpStream, event: &str, sequence: Option<ProducerSequence>) {
    let mut writer = BatchWriter::default();
    writer.push(None, Some(event.as_bytes()), &[]);
    let batch = sized(&writer.finish(sequence, Compression::None));
    socket.write_all(&sized(&[HEAD, &batch].concat())).unwrap();
}

fn response(mut socket: &TcpStream) -> Option<Vec<u8>> {
    let mut length = [0; 4];
    socket.read_exact(&mut length).ok()?;
    let mut response = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut response).ok().map(|()| response)
}

pub fn is_answered(socket: &TcpStream) -> bool {
    response(socket).is_some()
}

pub fn call(mut socket: &TcpStream, request: &[u8]) -> Vec<u8> {
    socket.write_all(&sized(request)).unwrap();
    response(socket).unwrap()
}

#[test]
fn batches_that_lay_in_a_paused_nodes_sockets_do_not_run() {
    let site = Site::embedded();
    let connect = || TcpStream::connect(site.bootstrap()).unwrap();
    let open = connect();
    send(&open, "before", None);
    assert!(is_answered(&open));

    site.signal(Signal::STOP);
    std::thread::sleep(LONGEST_PAUSE + Duration::from_secs(1));
    let stale = [open, connect()];
    stale.iter().for_each(|socket| send(socket, "stale", None));
    site.signal(Signal::CONT);
    assert_eq!(stale.each_ref().map(is_answered), [false, false]);

    wait_until("it takes a new client", || {
        let socket = connect();
        send(&socket, "after", None);
        is_answered(&socket)
    });
    assert_eq!(site.kcat("-C -t payments -p 0 -e", "").1, ["before", "after"]);
}

/// It cannot know whether the other nodes have switched to a version that has the name.
#[test]
fn a_node_that_cannot_reach_the_ledger_denies_no_name() {
    let site = Site::cluster("--shards 1 --replicas 1");
    let url = format!("http://{}/v1", site.config().nodes[0].http);
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
    let requests = [
        ("tables/new/rows/1", None),
        ("tables/new/rows?prefix=1", None),
        ("indexes/new/rows?value=1", None),
        ("outputs/new/partitions/0/records", None),
        ("streams/new/outcomes/1", None),
        ("streams/payments/outcomes/1", None),
        ("streams/new/events", Some("{}")),
        ("reads", Some(r#"{"rows":[{"table":"new","key":1}]}"#)),
    ];
    let status = |(path, body): (&str, Option<&'static str>)| {
        let url = format!("{url}/{path}");
        let request = body.map_or_else(|| http.get(&url), |body| http.post(&url).body(body));
        request.send().unwrap().status().as_u16()
    };
    let statuses = || {
        std::thread::scope(|scope| {
            let asking = requests.map(|request| scope.spawn(move || status(request)));
            asking.map(|thread| thread.join().unwrap())
        })
    };
    assert_eq!(statuses(), [404; 8]);
    let listing = json(&site.read("ledger/cluster.json"));
    for process in listing["processes"].as_array().unwrap() {
        if site.config().log_servers.iter().any(|server| process["name"] == *server.name) {
            let pid = process["pid"].as_u64().unwrap() as u32;
            assert!(ledgerline_local::rig::signal(pid, Signal::KILL));
        }
    }
    wait_until("the log servers have ended", || status(("tables/wallets/rows/1", None)) == 503);
    assert_eq!(statuses(), [503; 8]);
}
