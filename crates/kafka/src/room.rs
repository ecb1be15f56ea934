//! A bound on the memory of oversized responses.
//!
//! A broker sends a batch whole, however small a fetch's limits are. So a reader of giant batches
//! would otherwise hold a few for each broker, and one for each partition that it has put aside.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Oversized responses may take as much as this many usual ones, unless there is only one.
const USUAL_RESPONSES: usize = 8;

/// Shared by the connections of one consumer. Clones share it too.
#[derive(Clone)]
pub(crate) struct Room {
    /// A response of up to this size never waits.
    usual_bytes: usize,
    free_bytes: Arc<Semaphore>,
}

/// A response, which gives its room back with the last of its slices.
struct Held {
    frame: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Room {
    pub fn new(usual_bytes: usize) -> Room {
        Room { usual_bytes, free_bytes: Arc::new(Semaphore::new(USUAL_RESPONSES * usual_bytes)) }
    }

    /// Has a response of this size `read` once there is room for it.
    pub async fn admit<E>(
        &self,
        bytes: usize,
        read: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        if bytes <= self.usual_bytes {
            return read.await;
        }
        let needed = bytes.min(USUAL_RESPONSES * self.usual_bytes) as u32;
        let _room = self.free_bytes.clone().acquire_many_owned(needed).await;
        let _room = _room.expect("the semaphore is never closed");
        Ok(Bytes::from_owner(Held { frame: read.await?, _room }))
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}
