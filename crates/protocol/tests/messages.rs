//! Messages as bytes. Both simulations send every kind, and `forgery.rs` there garbles them.

use bytes::Bytes;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{
    Epoch, Inquiry, LineResults, Message, Name, Payload, Post, PostOutcome, PostReply, Reply,
    Request, RequestKey, Spillable, Step, Ticket,
};

fn encoded(message: &Message) -> Bytes {
    let mut head = Vec::new();
    let body = message.encode(&mut head);
    [&head[..], &body].concat().into()
}

fn request(lines: u16) -> Request {
    let (ticket, key, stream, after) = (Ticket::FIRST, RequestKey([1, 2]), StreamId(0), Epoch(3));
    Request { ticket, key, is_keyed: true, fingerprint: 4, stream, lines, sent_ms: None, after }
}

fn ran(first_line: u16, count: u16) -> Message {
    let outcome = PostOutcome::Ran { first_line, count, results: LineResults::Text("{}\n".into()) };
    Message::PostReplies(vec![PostReply { number: 7, outcome }])
}

fn body_of(message: &Message) -> &Spillable {
    match message {
        Message::Payload(payload) => &payload.body,
        Message::Replies(replies) => &replies[0].body,
        Message::PostReplies(replies) => match &replies[0].outcome {
            PostOutcome::Ran { results: LineResults::Text(text), .. } => text,
            other => panic!("{other:?} has no text"),
        },
        other => panic!("{other:?} has no body"),
    }
}

#[test]
fn a_payload_holds_little_more_memory_than_its_length() {
    let name = Name { epoch: Epoch(1), slice: 1, step: Step::LateReturn, from: 2, to: 3 };
    let mut body = Vec::with_capacity(2 << 20);
    body.extend([9; 2000]);
    let kept = Payload::new(name, body).body.into_memory().try_into_mut().unwrap();
    assert_eq!(kept[..], [9; 2000]);
    assert!(kept.capacity() <= 4 * kept.len(), "it holds {} bytes", kept.capacity());
}

#[test]
fn bodies_are_read_back_without_a_copy_and_a_payloads_is_sent_without_one() {
    let name = Name { epoch: Epoch(300), slice: 1, step: Step::Loan, from: 2, to: 3 };
    let payload = Payload::new(name, vec![9; 1000]);
    let sent = Message::Payload(payload.clone()).encode(&mut Vec::new());
    assert_eq!(sent.as_ptr(), payload.body.open().as_ptr());

    let replies = vec![Reply { number: 7, body: "rows".into() }];
    for message in [Message::Payload(payload), Message::Replies(replies), ran(0, 1)] {
        let bytes = encoded(&message);
        let decoded = Message::decode(&bytes).unwrap();
        assert_eq!(decoded, message);
        assert!(bytes.as_ptr_range().contains(&body_of(&decoded).open().as_ptr()), "{message:?}");
    }
}

#[test]
fn a_message_that_is_cut_short_too_long_or_impossible_is_refused() {
    let post = Post::new(request(2), [&b"one"[..], b"two"].into_iter());
    let bytes = encoded(&Message::Post(post.clone()));
    assert_eq!(Message::decode(&bytes), Ok(Message::Post(post.clone())));
    assert!((0..bytes.len()).all(|end| Message::decode(&bytes.slice(..end)).is_err()));
    assert!(Message::decode(&[&bytes[..], &[0]].concat().into()).is_err());
    assert!(Message::decode(&vec![127].into()).is_err());

    let impossible = [
        Message::Post(Post { request: request(1), ..post.clone() }),
        Message::Post(Post { request: request(3), ..post }),
        Message::Inquiries(vec![Inquiry {
            request: request(0),
            answered_lines: 0,
            was_sent: true,
        }]),
        ran(0, 0),
        ran(u16::MAX, 1),
    ];
    for message in impossible {
        assert!(Message::decode(&encoded(&message)).is_err(), "{message:?}");
    }
}
