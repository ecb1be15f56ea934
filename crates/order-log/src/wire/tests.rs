//! Fuzzes what reads from the port. `PROPTEST_CASES` sets how long.

use std::collections::BTreeMap;

use futures::executor::block_on;
use ledgerline_release::Format;
use ledgerline_security::frames::Frames;
use openraft::EntryPayload;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::raft::{Command, Membership, Node};

fn id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: 1 }, index)
}

fn append(previous: Option<LogId>, ids: &[LogId], payload: Command) -> RaftMessage {
    let entry = |&log_id| Entry { log_id, payload: EntryPayload::Normal(payload.clone()) };
    RaftMessage::Append(AppendEntriesRequest {
        vote: Vote::new_committed(3, 1),
        prev_log_id: previous,
        entries: ids.iter().map(entry).collect(),
        leader_commit: previous,
    })
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    block_on(frame::write(&mut bytes, Format::FIRST, &(1u64, message))).unwrap();
    bytes
}

fn samples() -> Vec<Vec<u8>> {
    let members = vec![Member { name: "a".to_owned(), address: "b:1".to_owned() }];
    let node = Node { member: members[0].clone(), disk: 5 };
    let membership = Membership::from(BTreeMap::from([(1, node)]));
    let mut snapshot = Snapshot { assigned: members.clone(), ..Snapshot::default() };
    snapshot.apply(&Entry { log_id: id(1, 0), payload: EntryPayload::Membership(membership) });
    let (vote, record) = (Vote::new_committed(3, 1), Bytes::from("record"));
    let raft = [
        append(Some(id(1, 0)), &[id(2, 1), id(3, 2)], Command::Record(record.clone(), 9)),
        append(Some(id(1, 0)), &[id(2, 1)], Command::Assign(members.clone())),
        RaftMessage::Vote(VoteRequest::new(Vote::new(4, 2), Some(id(3, 2)))),
        RaftMessage::Snapshot(vote, snapshot),
        RaftMessage::HandOver(TransferLeaderRequest::new(vote, 2, None)),
    ];
    let requests = raft
        .into_iter()
        .map(|message| Request::Raft { lane: 1, creation: 3, to: 2, message })
        .chain([
            Request::Append { lane: 1, record: record.clone(), terms: Terms::default() },
            Request::Read {
                lane: 1,
                from: 3,
                seen: Some((id(1, 2), Origin::default())),
                is_brief: true,
            },
            Request::Create { lane: 0, lanes: 1, members: members.clone(), absent: Vec::new() },
        ]);
    let beat = Beat {
        id: 1,
        leads: Some(vote.leader_id),
        first: 0,
        committed: 9,
        delay_ms: 1,
        is_full: true,
    };
    let records = vec![
        Record { id: id(1, 2), content: Content::Whole(record) },
        Record { id: id(1, 3), content: Content::Digest(9) },
    ];
    let responses = [
        Response::Pulse(Pulse::from([(0, beat)])),
        Response::Conflict(id(1, 2), Some(vec![id(1, 1)])),
        Response::Batch(Batch {
            records,
            origin: crate::Origin { timeline: 7, leader: 8 },
            start: 2,
            end: 4,
            at_end: true,
        }),
        Response::View(View {
            version: 1,
            lanes: BTreeMap::from([(0, None)]),
            servers: members,
            ..View::default()
        }),
        Response::Status(ServerStatus::default()),
    ];
    requests.map(|request| framed(&request)).chain(responses.iter().map(framed)).collect()
}

/// Says whether the bytes hold a message.
fn decode(bytes: &[u8]) -> bool {
    let request = block_on(frame::read::<(u64, Request)>(&mut &bytes[..], Format::FIRST));
    if let Ok((_, Request::Raft { message, .. })) = &request {
        message.is_well_formed();
    }
    request.is_ok()
        | block_on(frame::read::<(u64, Response)>(&mut &bytes[..], Format::FIRST)).is_ok()
}

fn with_header(body: &[u8]) -> Vec<u8> {
    let (mut frames, mut bytes) = (Frames::default(), Vec::new());
    frames.push(|head| std::io::Write::write_all(head, body).map(|()| Bytes::new())).unwrap();
    block_on(frames.write_to(&mut bytes)).unwrap();
    bytes
}

proptest! {
    #[test]
    fn a_frame_with_a_flipped_bit_or_cut_short_is_refused(sample: Index, at: Index, bit in 0..8) {
        let mut bytes = sample.get(&samples()).clone();
        prop_assert!(decode(&bytes));
        let at = at.index(bytes.len());
        prop_assert!(!decode(&bytes[..at]));
        bytes[at] ^= 1u8 << bit;
        prop_assert!(!decode(&bytes));
    }

    #[test]
    fn no_body_with_a_good_checksum_causes_a_panic(
        sample: Index,
        edits in vec((any::<Index>(), 0..3usize, vec(prop_oneof![any::<u8>(), Just(255), 0..16u8], 0..12)), 1..4),
    ) {
        let mut body = sample.get(&samples())[16..].to_vec();
        for (at, removed, inserted) in edits {
            let at = at.index(body.len() + 1);
            body.splice(at..(at + removed).min(body.len()), inserted);
        }
        decode(&with_header(&body));
    }

    #[test]
    fn noise_is_no_frame_and_no_hello(noise in vec(any::<u8>(), 0..200)) {
        prop_assert!(!decode(&noise));
        decode(&with_header(&noise));
        for hello in [noise.clone(), [b"LDGRRAFT", &noise[..]].concat()] {
            let mut socket = tokio::io::join(&hello[..], Vec::new());
            prop_assert!(block_on(handshake::admit(&mut socket, 1, "a", 2)).is_err());
            prop_assert!(socket.writer().is_empty());
        }
    }
}

#[test]
fn entries_must_follow_one_another_and_be_no_newer_than_their_leader() {
    let is_taken = |previous, ids: &[LogId]| {
        append(previous, ids, Command::Record(Bytes::new(), 9)).is_well_formed()
    };
    assert!(is_taken(Some(id(1, 4)), &[id(1, 5), id(3, 6)]));
    assert!(is_taken(None, &[]));
    assert!(!is_taken(Some(id(1, 4)), &[id(1, 6)]));
    assert!(!is_taken(Some(id(2, 4)), &[id(1, 5)]));
    assert!(!is_taken(Some(id(1, 4)), &[id(4, 5)]));
    assert!(!is_taken(Some(id(1, u64::MAX)), &[]));
}

#[test]
fn a_record_that_is_evicted_or_too_large_never_crosses_the_wire() {
    let evicted = append(None, &[id(1, 0)], Command::Evicted(9));
    assert!(frame::encode(&evicted, Format::FIRST, &mut Frames::default()).is_err());
    let record = vec![0; crate::MAX_RECORD_BYTES + 1].into();
    let bytes = framed(&Request::Append { lane: 0, record, terms: Terms::default() });
    assert!(block_on(frame::read::<(u64, Request)>(&mut &bytes[..], Format::FIRST)).is_err());
}
