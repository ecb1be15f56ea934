//! The bound on the memory of requests in progress.
//!
//! A request reserves room for its body before any of it is kept, and holds that room until its
//! answer has been written out. One that does not fit is turned away at once.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use ledgerline_runtime::gateway::Allowance;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::{Error, Kind};

const MAX_BODY_BYTES: usize = 8 << 20;
/// About what a request costs beside its body.
const REQUEST_BYTES: usize = 4 << 10;
/// A client that sends slowly must not hold room for long.
const BODY_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Admission {
    requests: Arc<Semaphore>,
    /// For what answers take beyond their typical size.
    large_answers: Arc<Semaphore>,
    pool_bytes: usize,
}

/// One request's room.
pub(super) struct Room {
    reserved: OwnedSemaphorePermit,
    allowance: Option<Arc<Allowance>>,
}

impl Admission {
    /// The largest request fits even on the smallest node.
    pub fn for_memory(memory_bytes: u64) -> Admission {
        let pool_bytes = (memory_bytes / 64).clamp(32 << 20, 256 << 20) as usize;
        let [requests, large_answers] = [(); 2].map(|()| Arc::new(Semaphore::new(pool_bytes)));
        Admission { requests, large_answers, pool_bytes }
    }

    /// Lets the answer in `room` be about `typical_bytes` for certain, and more while there is room.
    pub fn allow(&self, room: &mut Room, typical_bytes: usize) -> Arc<Allowance> {
        let allowance = Allowance::new(REQUEST_BYTES + typical_bytes, &self.large_answers);
        room.allowance.insert(allowance).clone()
    }

    /// Makes room for an answer that has grown to `bytes`, and whose request had no effect.
    pub fn check(&self, allowance: &Allowance, bytes: usize) -> Result<(), Error> {
        let most_bytes = self.pool_bytes;
        if bytes > most_bytes {
            let advice = format!("an answer may have {most_bytes} bytes; ask for fewer rows");
            return Err(Kind::TooLarge.because(advice));
        }
        if allowance.covers(bytes) { Ok(()) } else { Err(overloaded()) }
    }

    /// Makes room for a request that has no body.
    pub fn enter(&self) -> Result<Room, Error> {
        Ok(Room { reserved: reserve(&self.requests, REQUEST_BYTES)?, allowance: None })
    }

    /// Makes room for a request, and reads its body.
    pub async fn receive(&self, body: Body) -> Result<(Bytes, Room), Error> {
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut pieces = body.into_data_stream();
        let receive = async {
            let received = self.collect(&mut pieces, declared_bytes).await;
            // Closing a socket with unread data resets it, and the client would miss the answer.
            while received.is_err() && matches!(pieces.next().await, Some(Ok(_))) {}
            received
        };
        timeout(BODY_PATIENCE, receive).await.unwrap_or_else(|_| {
            Err(Kind::BadRequest.because(format!("the body took more than {BODY_PATIENCE:?}")))
        })
    }

    async fn collect(
        &self,
        pieces: &mut BodyDataStream,
        declared_bytes: usize,
    ) -> Result<(Bytes, Room), Error> {
        let mut room = self.enter()?;
        let mut body = Vec::new();
        room.fit(&mut body, declared_bytes)?;
        while let Some(piece) = pieces.next().await {
            let piece = piece.map_err(|error| {
                Kind::BadRequest.because(format!("the body was cut short: {error}"))
            })?;
            room.fit(&mut body, piece.len())?;
            body.extend_from_slice(&piece);
        }
        Ok((body.into(), room))
    }
}

impl Room {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        self.reserved.merge(reserve(self.reserved.semaphore(), bytes)?);
        Ok(())
    }

    /// A response body that keeps this room until the client has taken it.
    pub fn hold_for(self, answer: Vec<u8>) -> Bytes {
        Bytes::from_owner(Held { answer, _room: self })
    }

    /// Grows `body`, and the room with it, so that it can take `more_bytes`.
    fn fit(&mut self, body: &mut Vec<u8>, more_bytes: usize) -> Result<(), Error> {
        let needed_bytes = body.len().saturating_add(more_bytes);
        if needed_bytes > MAX_BODY_BYTES {
            return Err(Kind::TooLarge.because(format!("a body may have {MAX_BODY_BYTES} bytes")));
        }
        if needed_bytes > body.capacity() {
            let capacity = needed_bytes.max(body.capacity() * 2).min(MAX_BODY_BYTES);
            self.grow(capacity - body.capacity())?;
            body.reserve_exact(capacity - body.len());
        }
        Ok(())
    }
}

struct Held {
    answer: Vec<u8>,
    _room: Room,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

fn reserve(free: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
    free.clone()
        .try_acquire_many_owned(u32::try_from(bytes).unwrap_or(u32::MAX))
        .map_err(|_| overloaded())
}

fn overloaded() -> Error {
    Kind::Overloaded.because("too many requests are in progress; send less at once")
}
