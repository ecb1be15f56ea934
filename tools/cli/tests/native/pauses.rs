//! A node that has stood still.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use ledgerline_config::LONGEST_PAUSE;
use ledgerline_kafka::{BatchWriter, Compression, ProducerSequence};
use rustix::process::Signal;

use crate::stage::{Site, wait_until};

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
