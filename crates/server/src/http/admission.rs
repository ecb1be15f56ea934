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
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::error::{Error, Kind};

pub(super) const MAX_BODY_BYTES: usize = 8 << 20;
/// About what a request costs beside its body.
const REQUEST_BYTES: usize = 4 << 10;
/// The size that is assumed of a chunked body until it has been read.
const UNDECLARED_BODY_BYTES: usize = 128 << 10;
/// A client that sends slowly must not hold room for long.
const BODY_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Admission {
    requests: Arc<Semaphore>,
    /// For what answers take beyond their typical size.
    large_answers: Arc<Semaphore>,
    /// What the answers to reads must leave of that.
    posts_share_bytes: Arc<Mutex<usize>>,
    pool_bytes: usize,
}

/// One request's room.
pub(super) struct Room {
    reserved: OwnedSemaphorePermit,
    allowance: Option<Arc<Allowance>>,
}

/// A request's body. If the request is refused, what is left of it is discarded after the answer has
/// gone out. Closing a socket with unread data would reset it, and the client would miss the answer.
pub(super) struct Unread {
    pieces: Option<BodyDataStream>,
    declared_bytes: Option<usize>,
    most_bytes: usize,
}

impl Admission {
    pub fn new(pool_bytes: usize) -> Admission {
        let posts_share_bytes = pool_bytes / 4;
        let [requests, large_answers] =
            [pool_bytes, pool_bytes + posts_share_bytes].map(|it| Arc::new(Semaphore::new(it)));
        let posts_share_bytes = Arc::new(Mutex::new(posts_share_bytes));
        Admission { requests, large_answers, posts_share_bytes, pool_bytes }
    }

    /// A smaller pool for reads, so that readers cannot keep writers out. Even on the smallest node
    /// it holds the largest read.
    pub fn for_reads(&self) -> Admission {
        let requests = Arc::new(Semaphore::new(self.pool_bytes / 8 * 5));
        Admission { requests, ..self.clone() }
    }

    /// Lets the answer in `room` be about `typical_bytes` for certain, and more while there is room.
    pub fn allow(&self, room: &mut Room, typical_bytes: usize) -> Arc<Allowance> {
        let allowance =
            Allowance::capped(REQUEST_BYTES + typical_bytes, &self.large_answers, self.pool_bytes);
        room.allowance.insert(allowance).clone()
    }

    /// Makes room for an answer that has grown to `bytes`, and whose request had no effect.
    pub fn check(&self, allowance: &Allowance, bytes: usize) -> Result<(), Error> {
        let most_bytes = self.pool_bytes;
        if bytes > most_bytes {
            let advice = format!("an answer may have {most_bytes} bytes; ask for fewer rows");
            return Err(Kind::TooLarge.because(advice));
        }
        allowance
            .covers_leaving(bytes, &self.posts_share_bytes)
            .then_some(())
            .ok_or_else(overloaded)
    }

    /// Makes room for a request that has no body.
    pub fn enter(&self) -> Result<Room, Error> {
        Ok(Room { reserved: reserve(&self.requests, REQUEST_BYTES)?, allowance: None })
    }

    /// Makes room for a request, and reads its body.
    pub async fn receive(&self, mut unread: Unread) -> Result<(Bytes, Room), Error> {
        let (mut room, mut body) = (self.enter()?, Vec::new());
        room.fit(&mut body, unread.declared_bytes.unwrap_or(0), unread.most_bytes)?;
        let deadline = Instant::now() + BODY_PATIENCE;
        while let Some(piece) = unread.next(deadline).await? {
            room.fit(&mut body, piece.len(), unread.most_bytes)?;
            body.extend_from_slice(&piece);
        }
        Ok((body.into(), room))
    }
}

impl Unread {
    pub fn new(body: Body) -> Unread {
        let declared_bytes = body.size_hint().exact().map(|it| it.try_into().unwrap_or(usize::MAX));
        Unread { pieces: Some(body.into_data_stream()), declared_bytes, most_bytes: MAX_BODY_BYTES }
    }

    /// Gives it a lower limit than a batch has.
    pub fn of_at_most(mut self, most_bytes: usize) -> Unread {
        self.most_bytes = most_bytes;
        self
    }

    /// A guess at the room that a posted request will take, with its results.
    pub fn likely_room_bytes(&self) -> usize {
        let body_bytes = self.declared_bytes.unwrap_or(UNDECLARED_BODY_BYTES);
        REQUEST_BYTES + body_bytes.min(MAX_BODY_BYTES) * 5 / 2
    }

    async fn next(&mut self, deadline: Instant) -> Result<Option<Bytes>, Error> {
        let Some(pieces) = &mut self.pieces else { return Ok(None) };
        let end = match timeout_at(deadline, pieces.next()).await {
            Ok(Some(Ok(piece))) => return Ok(Some(piece)),
            Ok(Some(Err(error))) => Err(format!("the body was cut short: {error}")),
            Ok(None) => Ok(None),
            Err(_) => Err(format!("the body took more than {BODY_PATIENCE:?}")),
        };
        self.pieces = None;
        end.map_err(|problem| Kind::BadRequest.because(problem))
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let (Some(mut pieces), Ok(runtime)) = (self.pieces.take(), Handle::try_current()) else {
            return;
        };
        let discard = async move { while let Some(Ok(_)) = pieces.next().await {} };
        runtime.spawn(timeout(BODY_PATIENCE, discard));
    }
}

impl Room {
    pub fn bytes(&self) -> usize {
        self.reserved.num_permits()
    }

    pub fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        self.reserved.merge(reserve(self.reserved.semaphore(), bytes)?);
        Ok(())
    }

    /// A response body that keeps this room until the client has taken it.
    pub fn hold_for(self, answer: Vec<u8>) -> Bytes {
        Bytes::from_owner(Held { answer, _room: self })
    }

    /// Grows `body`, and the room with it, so that it can take `more_bytes`.
    fn fit(
        &mut self,
        body: &mut Vec<u8>,
        more_bytes: usize,
        most_bytes: usize,
    ) -> Result<(), Error> {
        let needed_bytes = body.len().saturating_add(more_bytes);
        if needed_bytes > most_bytes {
            return Err(Kind::TooLarge.because(format!("this body may have {most_bytes} bytes")));
        }
        if needed_bytes > body.capacity() {
            let capacity = needed_bytes.max(body.capacity() * 2).min(most_bytes);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_with_large_answers_leave_room_for_large_results() {
        const POOL_BYTES: usize = 32 << 20;
        let posts = Admission::new(POOL_BYTES);
        let reads = posts.for_reads();
        let allowance = |of: &Admission| of.allow(&mut of.enter().ok().unwrap(), 0);
        let read = |bytes| Some(allowance(&reads)).filter(|it| reads.check(it, bytes).is_ok());
        let largest = read(POOL_BYTES).expect("the largest answer fits");
        let _held = (largest, Vec::from_iter((0..100).map(|_| read(1 << 20))));
        assert!(allowance(&posts).covers(POOL_BYTES / 4));
    }

    /// Either read fits alone, and the two together would reach into the posts' share.
    #[test]
    fn reads_that_are_refused_do_not_take_the_posts_share_even_for_a_moment() {
        const POOL_BYTES: usize = 32 << 20;
        let posts = Admission::new(POOL_BYTES);
        let reads = posts.for_reads();
        let allowance = |of: &Admission| of.allow(&mut of.enter().ok().unwrap(), 0);
        let read = || _ = reads.check(&allowance(&reads), POOL_BYTES / 8 * 5);
        std::thread::scope(|scope| {
            let readers = [(); 2].map(|()| scope.spawn(|| (0..300_000).for_each(|_| read())));
            while !readers.iter().all(|it| it.is_finished()) {
                assert!(allowance(&posts).covers(POOL_BYTES / 4));
            }
        });
    }
}
