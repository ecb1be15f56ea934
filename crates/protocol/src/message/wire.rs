//! Messages as bytes. postcard derives the encoding, but for a payload, whose body follows its head.

use bytes::Bytes;

use super::{Message, Payload};
use crate::Spillable;
use crate::codec::Malformed;

/// The first byte of a payload, which is the index of its variant.
const PAYLOAD: u8 = 0;

impl Message {
    /// Appends the message's head to `out`, and returns the bytes that follow it, so that a large
    /// body is not copied. The transport adds the length and a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) -> Bytes {
        let (written, body) = match self {
            // The receiver checks the body against the digest.
            Message::Payload(Payload { name, digest, body }) => {
                (postcard::to_io(&(PAYLOAD, name, digest), out), Bytes::clone(&body.open()))
            }
            _ => (postcard::to_io(self, out), Bytes::new()),
        };
        written.expect("a message is plain data");
        body
    }

    /// Reads a head and the bytes that follow it. Bodies, replies and results stay where they are.
    pub fn decode(bytes: &Bytes) -> Result<Message, Malformed> {
        const GARBLED: Malformed = Malformed("it is cut short or garbled");
        if let [PAYLOAD, rest @ ..] = &bytes[..] {
            let ((name, digest), body) = postcard::take_from_bytes(rest).or(Err(GARBLED))?;
            return Ok(Message::Payload(Payload {
                name,
                digest,
                body: bytes.slice_ref(body).into(),
            }));
        }
        match Spillable::slicing(bytes, || postcard::take_from_bytes::<Message>(bytes)) {
            Ok((message, [])) => message.check().map(|()| message),
            Ok(_) => Err(Malformed("bytes follow its end")),
            Err(_) => Err(GARBLED),
        }
    }

    /// What the types alone do not rule out.
    fn check(&self) -> Result<(), Malformed> {
        match self {
            Message::Post(post) => post.check(),
            Message::Inquiries(all) => all.iter().try_for_each(|it| it.request.check()),
            Message::PostReplies(all) => all.iter().try_for_each(|it| it.outcome.check()),
            Message::Published(all) => all.iter().try_for_each(|it| {
                check_count(it.mark.count).and(check_count(it.mark.place.offset))
            }),
            Message::Propose(proposal) if !proposal.decision.is_sound() => {
                Err(Malformed("the order log could not hold a decision"))
            }
            _ => Ok(()),
        }
    }
}

/// Counts of results fit into Kafka's signed offsets, so that adding to one cannot overflow.
pub(crate) fn check_count(count: u64) -> Result<(), Malformed> {
    i64::try_from(count).map(drop).or(Err(Malformed("a number is out of range")))
}

/// Bytes that are copied out of their message, so that they keep no more memory alive than their own.
pub(crate) mod copied {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Bytes, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Bytes::copy_from_slice)
    }
}

/// Bytes that stay where they are in their message.
pub(crate) mod sliced {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer};

    pub use super::copied::serialize;
    use crate::Spillable;

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Bytes, D::Error> {
        Spillable::deserialize(deserializer).map(Spillable::into_memory)
    }
}
