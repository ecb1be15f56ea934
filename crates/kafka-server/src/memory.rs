//! The listener's memory, in shares that cannot starve one another. Whoever needs more than is
//! left waits, and a connection that waits is not read.
//!
//! | share | sixteenths |
//! | --- | --- |
//! | produce requests, until they are answered | 4 |
//! | other requests, beyond each connection's own allowance | 1 |
//! | responses with recent records, until they are written | 2 |
//! | responses with old records, from before they are read | 2 |
//! | consumer groups | 1 |
//! | connections | 4 |
//! | strangers | 2 |

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Some of the listener's memory, until this is dropped.
#[derive(Debug, Default)]
pub struct Room {
    _permit: Option<OwnedSemaphorePermit>,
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

    /// First come, first served. Who asks for more than the whole share gets all of it.
    pub async fn take(&self, bytes: usize) -> Room {
        let permit = self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32).await;
        Room { _permit: permit.ok() }
    }

    pub fn try_take(&self, bytes: usize) -> Option<Room> {
        let permit = self.free.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(Room { _permit: Some(permit) })
    }
}

pub(crate) struct Memory {
    pub produce: Share,
    pub requests: Share,
    pub recent: Share,
    pub old: Share,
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
            recent: Share::new(2 * sixteenth),
            old: Share::new(2 * sixteenth),
            groups_bytes: sixteenth,
            connections_bytes: 4 * sixteenth,
            strangers_bytes: 2 * sixteenth,
        }
    }
}
