//! Lets a test program be the release after this one, so that each release proves that it can be left.
//!
//! That program brings its own encodings, which no other binary holds. No flag, setting or variable
//! leads here. The places that call [`Format::encode`] and [`Format::decode`] are those at which a real
//! release would choose between its two encodings.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;

use crate::{Format, KNOWN};

static SUCCESSOR: OnceLock<Successor> = OnceLock::new();

/// What is being encoded.
#[derive(Clone, Copy, Debug)]
pub enum Medium {
    /// The head of a message between nodes.
    Mesh,
    /// A message to or from a log server.
    OrderLog,
    /// The digest in a batch of the order log.
    Batch,
    /// The JSON in a document of the checkpoint store, which must stay JSON.
    Document,
}

/// How the next format differs from the newest real one.
pub struct Successor {
    /// Turns the real format's bytes into its own.
    pub encode: fn(Medium, &mut [u8]),
    /// Turns them back.
    pub decode: fn(Medium, &mut [u8]),
}

/// Makes this process the next release. Call it before anything else.
pub fn pose_as(successor: Successor) {
    assert!(SUCCESSOR.set(successor).is_ok(), "a process is one release");
}

pub(crate) fn is_posing() -> bool {
    SUCCESSOR.get().is_some()
}

impl Format {
    fn successor(self) -> Option<&'static Successor> {
        (self > KNOWN.newest).then(|| SUCCESSOR.get().expect("only known formats are used"))
    }

    /// Gives `bytes` the encoding of a rehearsal's format. In any real one it does nothing.
    #[doc(hidden)]
    #[inline]
    pub fn encode(self, medium: Medium, bytes: &mut [u8]) {
        if let Some(successor) = self.successor() {
            (successor.encode)(medium, bytes);
        }
    }

    /// Undoes [`Self::encode`] in a `range` of `bytes`.
    #[doc(hidden)]
    #[inline]
    pub fn decode(self, medium: Medium, bytes: Bytes, range: Range<usize>) -> Bytes {
        let Some(successor) = self.successor() else { return bytes };
        let mut bytes = Vec::from(bytes);
        (successor.decode)(medium, &mut bytes[range]);
        bytes.into()
    }
}
