//! Sparing the store the questions whose answers cannot have changed.
//!
//! One node of a cluster [surveys](Survey) the small documents, and tells the others their digest: a
//! *sighting*. A [`Poller`] lets its task ask the store again only once that digest has changed. While
//! there is no sighting, as in an outage or an embedded ledger, every task asks at its usual interval.

use std::time::{Duration, UNIX_EPOCH};

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::depositions::DEPOSITIONS;
use super::{CONFIGURATIONS, CheckpointStore, MANIFESTS, POISON, Result};

/// What a survey lists, and every how many seconds.
const SURVEYED: [(&str, u64); 4] =
    [(CONFIGURATIONS, 4), (DEPOSITIONS, 5), (MANIFESTS, 10), (POISON, 10)];
/// A listing that is overdue by this much no longer counts.
const SLACK: Duration = Duration::from_secs(3);
/// A listing does not show everything, such as a flipped bit. So every task still asks this often.
const LONGEST_CALM: Duration = Duration::from_secs(300);

/// The digest of each surveyed folder's listing, and when that was asked for.
#[derive(Clone, Default)]
pub struct Survey([Option<(u64, Instant)>; SURVEYED.len()]);

impl Survey {
    /// Lists the folders that are due.
    pub async fn refresh(&mut self, store: &CheckpointStore) -> Result<()> {
        for (known, (folder, seconds)) in self.0.iter_mut().zip(SURVEYED) {
            if known.is_some_and(|(_, at)| at.elapsed().as_secs() < seconds) {
                continue;
            }
            let (asked_at, mut digest) = (Instant::now(), Xxh3::new());
            for object in store.objects.once().list(folder).await? {
                let written = object.written.duration_since(UNIX_EPOCH).unwrap_or_default();
                digest.update(format!("{} {} {written:?}\n", object.path, object.bytes).as_bytes());
            }
            *known = Some((digest.digest(), asked_at));
        }
        Ok(())
    }

    /// The digest of all listings, unless one is missing or overdue.
    pub fn sighting(&self) -> Option<u64> {
        let mut digests = Vec::new();
        for (known, (_, seconds)) in self.0.iter().zip(SURVEYED) {
            let is_fresh =
                |(_, at): &(_, Instant)| at.elapsed() < Duration::from_secs(seconds) + SLACK;
            digests.extend(known.filter(is_fresh)?.0.to_le_bytes());
        }
        Some(xxh3_64(&digests))
    }
}

/// Paces one task's looks at documents that a [`Survey`] covers.
pub struct Poller {
    sightings: watch::Receiver<Option<u64>>,
    /// The sighting just before the task's last look.
    seen: Option<u64>,
}

impl CheckpointStore {
    /// Says what some node has just seen in this store, or that none is known to watch it.
    pub fn note_sighting(&self, sighting: Option<u64>) {
        self.sighting.send_if_modified(|known| std::mem::replace(known, sighting) != sighting);
    }

    /// A poller whose first turn comes after the usual interval.
    pub fn poller(&self) -> Poller {
        Poller { sightings: self.sighting.subscribe(), seen: None }
    }
}

impl Poller {
    /// Waits for the `usual` interval, and then until another look might find something new.
    pub async fn next(&mut self, usual: Duration) {
        sleep(usual).await;
        self.until_news(LONGEST_CALM).await;
    }

    /// Waits until another look might find something new, for this long at most.
    pub async fn until_news(&mut self, longest: Duration) {
        let seen = self.seen;
        let _ =
            timeout(longest, self.sightings.wait_for(|now| now.is_none() || *now != seen)).await;
        self.take_news();
    }

    /// Whether a look now might find something that the last did not.
    pub fn take_news(&mut self) -> bool {
        let now = *self.sightings.borrow();
        std::mem::replace(&mut self.seen, now) != now || now.is_none()
    }

    /// Says that the last look has failed, or has left work, so that the next must not wait for news.
    pub fn repeat(&mut self) {
        self.seen = None;
    }
}

/// How long the node of this rank leaves a job to those before it. Twice as many step in each second.
pub fn patience_of(rank: usize) -> Duration {
    Duration::from_secs((rank + 1).ilog2().into())
}
