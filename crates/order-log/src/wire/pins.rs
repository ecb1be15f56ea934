//! The bytes of each format of the order log's protocol.

use std::fmt::Debug;

use futures::executor::block_on;
use ledgerline_release::Formats;
use ledgerline_security::frames;
use ledgerline_upgrades::{Pins, specimens};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{Request, Response, frame, handshake};

fn add_all<T: Debug + Serialize + DeserializeOwned>(pins: &mut Pins) {
    for message in specimens::<(u64, T)>() {
        let mut bytes = Vec::new();
        block_on(frame::write(&mut bytes, pins.format, &message)).unwrap();
        pins.add(&message, &bytes);
    }
}

#[test]
fn every_message_keeps_its_bytes() {
    Pins::check("log-requests", add_all::<Request>);
    Pins::check("log-responses", add_all::<Response>);
}

#[test]
fn the_handshake_keeps_its_bytes() {
    Pins::check("log-handshake", |pins| {
        let formats = Formats { oldest: pins.format, newest: pins.format };
        let (words, mut hello) = ([formats.to_word(), 1, xxh3_64(b"name")], Vec::new());
        block_on(frames::write_hello(&mut hello, *b"LDGRRAFT", &words)).unwrap();
        let mut socket = tokio::io::join(&hello[..], Vec::new());
        assert_eq!(block_on(handshake::admit(&mut socket, 1, "name", 2)).unwrap(), pins.format);
        pins.add(&"a hello", &hello);
        pins.add(&"its welcome", socket.writer());
    });
}
