//! The bytes of each format of the mesh.

use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Build, Epoch, Message, NodeId, Pedigree, ShardId};
use ledgerline_release::Formats;
use ledgerline_security::frames::{self, Frames};
use ledgerline_upgrades::{Pins, specimens};
use tokio::runtime::Builder;

use super::frame;
use super::handshake::Credentials;

fn block_on<T>(work: impl Future<Output = T>) -> T {
    Builder::new_current_thread().build().unwrap().block_on(work)
}

#[test]
fn every_message_keeps_its_bytes() {
    Pins::check("mesh-messages", |pins| {
        for message in specimens::<Message>() {
            let (mut frames, mut bytes) = (Frames::default(), Vec::new());
            frame::encode(&message, pins.format, &mut frames).unwrap();
            block_on(frames.write_to(&mut bytes)).unwrap();
            pins.add(&message, &bytes);
        }
    });
}

/// The hello hashes the layout's JSON, so a new member of that would part old nodes from new.
#[test]
fn the_handshake_keeps_its_bytes() {
    Pins::check("mesh-handshake", |pins| {
        let identity = Identity {
            ledger: 1,
            application: "application".into(),
            fingerprint: 2,
            layout: specimens().remove(0),
            kafka: None,
            configuration: specimens().remove(0),
        };
        let pedigree = Pedigree { build: Build(5), since: Epoch(6) };
        let [dialler, listener] = [1, 2].map(|shard| NodeId { shard: ShardId(shard), replica: 3 });
        let of = |node| Credentials::new((&identity, 4, pedigree), node);

        let welcome = [&b"LDGRMESH\0"[..], &pins.format.0.to_le_bytes()].concat();
        let mut socket = tokio::io::join(&welcome[..], Vec::new());
        assert_eq!(block_on(of(dialler).introduce(&mut socket, listener)).unwrap(), pins.format);
        let mut said = &socket.writer()[..];
        let mut hello = block_on(frames::read_hello::<6>(&mut said, *b"LDGRMESH")).unwrap();
        // As a release that knows only this format says it.
        hello[0] = Formats { oldest: pins.format, newest: pins.format }.to_word();
        let mut heard = Vec::new();
        block_on(frames::write_hello(&mut heard, *b"LDGRMESH", &hello)).unwrap();
        heard.extend(said);
        pins.add(&"a hello and a pedigree", &heard);

        let mut socket = tokio::io::join(&heard[..], Vec::new());
        block_on(of(listener).admit(&mut socket, |_| true)).unwrap();
        assert_eq!(*socket.writer(), welcome);
    });
}
