//! The listener's memory, in shares that cannot starve one another. Whoever needs more than is
//! left waits, and a connection that waits is not read.
//!
//! | share | sixteenths |
//! | --- | --- |
//! | produce requests, until they are answered | 4 |
//! | other requests, beyond each connection's own allowance | 1 |
//! | responses with records, and other large ones, until they are written | 2 |
//! | old records, while they are read from the store | 2 |
//! | consumer groups | 1 |
//! | connections | 2 |
//! | the larger allowances of those that need one | 2 |
//! | strangers | 2 |

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use kafka_protocol::messages::ApiKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Close;
use crate::wire::request_memory_bytes;

pub(crate) const MOST_LOGIN_BYTES: usize = 4 << 10;
/// Kafka's own limit on a request, which no node's response reaches.
pub(crate) const MOST_FRAME_BYTES: usize = 100 << 20;
/// For a request that is not Produce.
const MOST_OTHER_BYTES: usize = 4 << 20;
/// A socket buffers a response of this size at once, so it needs no room.
pub(crate) const SMALL_RESPONSE_BYTES: usize = 32 << 10;
/// Enough for a heartbeat, and for all that a producer asks beside its batches.
pub(crate) const LEAST_ALLOWANCE_BYTES: usize = 8 << 10;
/// Enough for a consumer's usual fetches and commits.
const LARGER_ALLOWANCE_BYTES: usize = 64 << 10;

/// Some of the listener's memory, until this is dropped.
#[derive(Debug, Default)]
pub struct Room {
    permit: Option<OwnedSemaphorePermit>,
}

impl Room {
    pub(crate) fn bytes(&self) -> usize {
        self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }

    /// Whether others may be waiting for it, as its share has nothing left.
    pub(crate) fn is_wanted(&self) -> bool {
        let is_short = |permit: &OwnedSemaphorePermit| permit.semaphore().available_permits() == 0;
        self.bytes() > 0 && self.permit.as_ref().is_some_and(is_short)
    }

    /// Gives back all but this much.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        if let Some(permit) = &mut self.permit {
            drop(permit.split(permit.num_permits().saturating_sub(bytes)));
        }
    }
}

#[derive(Clone)]
pub(crate) struct Share {
    bytes: usize,
    free: Arc<Semaphore>,
}

impl Share {
    pub fn new(bytes: usize) -> Share {
        let bytes = bytes.min(u32::MAX as usize);
        Share { bytes, free: Arc::new(Semaphore::new(bytes)) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.bytes - self.free.available_permits()
    }

    /// It is 0 while anybody waits.
    pub fn free_bytes(&self) -> usize {
        self.free.available_permits()
    }

    /// Makes `room`, which is empty or of this share, as large as [`Share::take`] would. Returns whether
    /// that was possible without a wait.
    pub fn try_resize(&self, room: &mut Room, bytes: usize) -> bool {
        room.shrink_to(bytes);
        let Some(more) = self.try_take(bytes.min(self.bytes) - room.bytes()) else { return false };
        match (&mut room.permit, more.permit) {
            (Some(held), Some(more)) => held.merge(more),
            (held, more) => *held = more,
        }
        true
    }

    /// First come, first served. Who asks for more than the whole share gets all of it.
    pub async fn take(&self, bytes: usize) -> Room {
        let permit = self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32).await;
        Room { permit: permit.ok() }
    }

    pub fn try_take(&self, bytes: usize) -> Option<Room> {
        let permit = self.free.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(Room { permit: Some(permit) })
    }
}

/// A connection's own room for requests, so that no other client can hold up its heartbeats.
pub(crate) struct Allowance {
    least: Share,
    larger: OnceLock<(Share, Room)>,
}

impl Allowance {
    pub fn new() -> Allowance {
        Allowance { least: Share::new(LEAST_ALLOWANCE_BYTES), larger: OnceLock::new() }
    }

    /// Waits for room for a request of a client that has logged in, by its size and its first two bytes.
    pub fn admit(
        &self,
        memory: &Memory,
        may_produce: bool,
        size_bytes: usize,
        key: [u8; 2],
    ) -> BoxFuture<'static, Result<Room, Close>> {
        let is_produce = may_produce && i16::from_be_bytes(key) == ApiKey::Produce as i16;
        let (share, most_bytes) = match is_produce {
            true => (memory.produce.clone(), MOST_FRAME_BYTES),
            false => (memory.requests.clone(), MOST_OTHER_BYTES),
        };
        let bytes = request_memory_bytes(is_produce, size_bytes);
        if size_bytes > most_bytes || (!is_produce && size_bytes > share.bytes()) {
            future::err(Close::TooLarge(size_bytes)).boxed()
        } else if !is_produce && let Some(room) = self.try_take(bytes, memory) {
            future::ok(room).boxed()
        } else {
            async move { Ok(share.take(bytes).await) }.boxed()
        }
    }

    fn try_take(&self, bytes: usize, memory: &Memory) -> Option<Room> {
        self.least.try_take(bytes).or_else(|| {
            if self.larger.get().is_none() {
                let room = memory.allowances.try_take(LARGER_ALLOWANCE_BYTES)?;
                _ = self.larger.set((Share::new(LARGER_ALLOWANCE_BYTES), room));
            }
            self.larger.get()?.0.try_take(bytes)
        })
    }
}

/// A stranger's room comes with its seat.
pub(crate) fn admit_stranger(
    size_bytes: usize,
    _key: [u8; 2],
) -> BoxFuture<'static, Result<Room, Close>> {
    let room = (size_bytes <= MOST_LOGIN_BYTES).then(Room::default);
    future::ready(room.ok_or(Close::TooLarge(size_bytes))).boxed()
}

pub(crate) struct Memory {
    pub produce: Share,
    pub requests: Share,
    pub responses: Share,
    pub old: Share,
    allowances: Share,
    pub groups_bytes: usize,
    pub connections_bytes: usize,
    pub strangers_bytes: usize,
}

impl Memory {
    pub fn new(bytes: usize) -> Memory {
        let sixteenth = bytes / 16;
        Memory {
            produce: Share::new(4 * sixteenth),
            requests: Share::new(sixteenth),
            responses: Share::new(2 * sixteenth),
            old: Share::new(2 * sixteenth),
            allowances: Share::new(2 * sixteenth),
            groups_bytes: sixteenth,
            connections_bytes: 2 * sixteenth,
            strangers_bytes: 2 * sixteenth,
        }
    }
}
