//! Posted events: HTTP requests that go straight to a sequencer, and run once however often they
//! are sent.
//!
//! The node that receives a request is its `gateway`. It sends the request to every replica of
//! the lane that its key names, and any of them may answer. The leading replica cuts the request's
//! lines into its batches, in several *pieces* if they do not fit into one. Each piece names the
//! key.
//!
//! So the keys that a lane remembers follow from its order log, and checkpoints save them piece
//! by piece. Batches are hash-chained, so a batch counts only after exactly the batches that its
//! leading replica knew. That replica leaves out the lines that have run, and no line is logged
//! twice.
//!
//! A lane cannot remember keys for ever. Its `window` says when they go, and refuses any copy that
//! could belong to a key that has gone. A request without an `Idempotency-Key` gets a random key,
//! which is kept for a shorter time.
//!
//! Refusing one copy stops no other, which may wait in a queue, a batch or a paused process. So a
//! client hears that its request has expired only once the order log holds a [`Seal`] for it.

mod times;
mod traces;
mod window;
mod wire;

use bytes::Bytes;
use ledgerline_api::erased::{EventPayload, MAX_EVENT_BYTES, SLOTS, StreamId};
use serde::{Deserialize, Serialize};

pub use self::times::agreed_time_ms;
pub(crate) use self::traces::TRACES_PER_SLOT;
pub use self::window::{KeyWindow, Retention};
pub use self::wire::read_lines;
use crate::{ChunkBuilder, Epoch, Metadata, Partition, Spillable, Ticket};

/// The hash of a request's `Idempotency-Key`, or a random number if it has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestKey(pub [u64; 2]);

impl RequestKey {
    /// The key's slot, which never changes. [`crate::Layout::lane_of_key`] gives its lane.
    pub fn slot(self) -> u16 {
        (self.0[0] % u64::from(SLOTS)) as u16
    }
}

/// One copy of a request, without its events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Where the answer goes.
    pub ticket: Ticket,
    /// What all copies have in common.
    pub key: RequestKey,
    /// Whether the client chose the key, and so may send further copies.
    pub is_keyed: bool,
    /// A cryptographic hash of the route, the stream and the body, if the client chose the key.
    pub fingerprint: u128,
    /// The stream of its events.
    pub stream: StreamId,
    /// How many events it has: from 1 to [`Request::MAX_LINES`].
    pub lines: u16,
    /// When the client first sent it, if it said so, in milliseconds since 1970.
    pub sent_ms: Option<u64>,
    /// An epoch that every lane had logged when the gateway received this copy. It is the copy's
    /// age on a scale that needs no clock. If it is far behind, the copy may be refused.
    pub after: Epoch,
}

impl Request {
    /// The most events in one request.
    pub const MAX_LINES: usize = 50_000;
}

/// One copy of a request. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    /// All but the events.
    pub request: Request,
    /// The events in the form that the order log holds, with their line numbers as offsets.
    #[serde(with = "crate::message::copied")]
    pub records: Bytes,
}

impl Post {
    /// Copies the events, of which there must be as many as `request` says.
    pub fn new<'a>(request: Request, events: impl Iterator<Item = &'a [u8]> + Clone) -> Post {
        Post::with_metadata(request, Metadata::NONE, events)
    }

    /// As [`Post::new`], and gives each event this metadata.
    pub fn with_metadata<'a>(
        request: Request,
        metadata: Metadata,
        events: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Post {
        let metadata = Some(metadata).filter(|it| *it != Metadata::NONE);
        let extra_bytes =
            metadata.map_or(0, |it| it.key.map_or(0, <[u8]>::len) + it.raw_headers.len() + 16);
        // Only the length of an oversized event is kept, and only that is charged to a lane's queue.
        let sizes = events.clone().map(<[u8]>::len).filter(|&bytes| bytes <= MAX_EVENT_BYTES);
        let bytes = sizes.map(|bytes| bytes + 7 + extra_bytes).sum();
        let mut builder = ChunkBuilder::with_capacity(bytes);
        (0..).zip(events).for_each(|(line, event)| {
            builder.push_record(line, EventPayload::Value(event), metadata)
        });
        let (count, records) = builder.into_records();
        assert!(count == usize::from(request.lines) && (1..=Request::MAX_LINES).contains(&count));
        Post { request, records }
    }
}

/// Asks a sequencer what has become of a request, without sending its events again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The request that it asks about.
    pub request: Request,
    /// The gateway has the results of so many lines.
    pub answered_lines: u16,
    /// Whether this copy may run whatever the reply is: on events that its gateway has sent, or on
    /// those of another copy with the same key and fingerprint.
    pub was_sent: bool,
}

/// Ends a request that has expired: no batch after the one with its seal holds any of its lines.
///
/// The lane remembers a seal as it does a key. So once it forgets the seal, it refuses the seal's
/// time, and every copy that a gateway received while the seal's window lasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Gets an empty reply once the seal's epoch is done. Any later read is ordered after that.
    pub ticket: Ticket,
    /// The request's key.
    pub key: RequestKey,
    /// As [`Request::sent_ms`]. The same key with another time is not sealed.
    pub sent_ms: Option<u64>,
}

impl Seal {
    /// The key under which a lane remembers the seal of this request. It has the same slot as the
    /// request's own, so the two move between lanes together.
    pub fn entry(RequestKey([first, second]): RequestKey, sent_ms: Option<u64>) -> RequestKey {
        let time = sent_ms.map_or(0, |sent_ms| sent_ms.saturating_add(1));
        RequestKey([first, second.wrapping_add(time.saturating_add(1))])
    }

    /// What stands for it among the lane's keys. No request has its key, so only that and its time
    /// are ever looked at.
    pub fn as_piece(&self) -> Piece {
        let (key, sent_ms) = (Seal::entry(self.key, self.sent_ms), self.sent_ms);
        let stream = StreamId(0);
        Piece { key, is_keyed: true, fingerprint: 0, stream, sent_ms, first_line: 0, count: 1 }
    }
}

/// What a sequencer says about a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostReply {
    /// The number of the request's ticket.
    pub number: u64,
    /// What it says.
    pub outcome: PostOutcome,
}

/// What became of a request, or of some of its lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PostOutcome {
    /// These lines have run. A gateway passes on each line once, in order.
    Ran {
        /// The first of them, from 0.
        first_line: u16,
        /// How many there are.
        count: u16,
        /// Their results.
        results: LineResults,
    },
    /// The key belongs to a request with another fingerprint. This one has no effect.
    KeyReused,
    /// The request is too old, and this replica does not run this copy. Another still may, so the
    /// gateway has the lane order a [`Seal`] before it tells the client.
    Expired,
    /// The copy names so old an epoch that the lane cannot tell its age, and does not run it now.
    /// Its gateway may only have been behind, so another copy can still succeed.
    Stale,
    /// The lane has more than it can take. A gateway passes this on only if it has sent the events
    /// to nobody, so that this copy has no effect.
    Busy,
    /// The replica lacks the events. A gateway never passes this on.
    Wanted,
}

impl PostOutcome {
    /// The size of the results that it carries.
    pub fn text_bytes(&self) -> usize {
        match self {
            PostOutcome::Ran { results: LineResults::Text(text), .. } => text.len(),
            _ => 0,
        }
    }
}

/// The results of consecutive lines of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LineResults {
    /// Each result as JSON, with a newline after it.
    Text(Spillable),
    /// A complete checkpoint holds them. [`crate::Results::write_lines`] makes the same text of them.
    Stored {
        /// The partition that they belong to.
        partition: Partition,
        /// How many results it had before them.
        first: u64,
    },
}

/// Consecutive lines of one request in one batch. The batch's runs of posted events hold the
/// events of all its pieces, in the order of the pieces.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    /// The request's key.
    pub key: RequestKey,
    /// Whether the client chose the key.
    pub is_keyed: bool,
    /// As [`Request::fingerprint`].
    pub fingerprint: u128,
    /// The stream of its events.
    pub stream: StreamId,
    /// As [`Request::sent_ms`].
    pub sent_ms: Option<u64>,
    /// The number of its first line in the request, from 0.
    pub first_line: u16,
    /// How many lines it has.
    pub count: u16,
}

/// What a batch says about its posted events.
#[derive(Default)]
pub struct Pieces {
    /// The leading replica's settings, since replicas may differ in theirs.
    pub retention: Retention,
    /// The pieces, in the order of their events.
    pub pieces: Vec<Piece>,
    /// The requests that end with this batch.
    pub seals: Vec<Seal>,
    /// The cohort of each request that an earlier batch has begun, for a replica that has lost its key.
    pub cohorts: Vec<(RequestKey, u32)>,
}

impl Pieces {
    /// Whether the batch has nothing to say about posted requests.
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.seals.is_empty()
    }
}
