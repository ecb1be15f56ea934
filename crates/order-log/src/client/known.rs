//! The large records that a client has before it reads them, so that servers need not send them.
//!
//! A record is known by its digest, and only a server's word makes it committed. So it does not matter
//! who has supplied it, or whether it was ever appended.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::wire::{Digest, digest_of, is_large};

/// Further records are not kept, and are read in full.
const MOST_BYTES: usize = 16 << 20;
/// A record that has not been read in this time may never be.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// One lane's, in the order in which they became known. Its readers share it, and it ends with them.
#[derive(Default)]
pub(super) struct Known(Mutex<VecDeque<Kept>>);

struct Kept {
    digest: Digest,
    record: Bytes,
    author: Author,
    since: Instant,
}

/// Who is appending a record.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Author {
    ThisClient,
    Another,
}

impl Known {
    pub fn add(&self, record: Bytes, author: Author) {
        if !is_large(&record) {
            return;
        }
        let digest = digest_of(&record);
        let mut all = self.0.lock();
        while all.pop_front_if(|kept| kept.since.elapsed() > KEPT_FOR).is_some() {}
        if all.iter().map(|kept| kept.record.len()).sum::<usize>() + record.len() <= MOST_BYTES {
            all.push_back(Kept { digest, record, author, since: Instant::now() });
        }
    }

    pub fn get(&self, digest: Digest) -> Option<Bytes> {
        self.0.lock().iter().find(|kept| kept.digest == digest).map(|kept| kept.record.clone())
    }

    /// Whether this client has lately appended the record, and has yet to read it.
    pub fn is_unread(&self, record: &Bytes) -> bool {
        let is_pending =
            |kept: &Kept| kept.author == Author::ThisClient && kept.since.elapsed() <= KEPT_FOR;
        self.0.lock().iter().any(|kept| kept.record == record && is_pending(kept))
    }

    /// Forgets a record that has been read, and says whether it was known.
    pub fn forget(&self, digest: Digest) -> bool {
        let mut all = self.0.lock();
        let place = all.iter().position(|kept| kept.digest == digest);
        place.and_then(|place| all.remove(place)).is_some()
    }
}
