//! A *fence* ends a backup for good, so that another ledger can take the place of its own.
//!
//! It is written in two steps. The first document tells followers to stop. A follower writes only
//! while its last look for that document is younger than [`CLEARANCE`]. So after that long the end
//! can be found, and the second document records it. Readers ignore whatever lands beyond that end,
//! as a request of a paused follower may.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::Files;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::chunk::Cursor;
use crate::points::PointName;
use crate::stretches::{REACHES, Reach, reach_path};
use crate::{Backup, ROOT, Root, millis, now_ms, of_backup};

const BEGUN: &str = "fence-begun.json";
pub(crate) const FENCE: &str = "fence.json";
const LEASE: &str = "lease.json";
const LEASE_ENDED: &str = "lease-ended.json";
/// For how long a follower may write after it began a look that found no fence.
pub(crate) const CLEARANCE: Duration = Duration::from_secs(5);
/// No two clocks are compared, but one may run faster than another.
const CLOCK_MARGIN: f64 = 1.1;
/// A bucket dates its objects in whole seconds, and its clock may be a little behind.
const STORE_CLOCK_SLACK_MS: u64 = 2_000;

/// The backup's location answers, but not with the backup.
#[derive(Debug, thiserror::Error)]
#[error("{0} no longer shows this backup; check its mount, or the route to its bucket")]
pub(crate) struct Absent(String);

/// A document whose existence is its whole meaning.
#[derive(Serialize, Deserialize)]
struct Marker {
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Lease {
    seconds: u64,
}

/// Where a fenced backup ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fence {
    pub(crate) point: PointName,
    /// That of the point's stretch.
    pub(crate) reach: Reach,
    /// After the last moment, which is the point itself if the order log does not lead up to it.
    pub(crate) after: Cursor,
}

impl Fence {
    /// The backup's last epoch.
    pub fn epoch(&self) -> Epoch {
        self.after.epoch()
    }

    /// The backup holds all that its ledger had answered by this time.
    pub fn current_to_ms(&self) -> u64 {
        self.reach.current_to_ms.max(self.after.time_ms)
    }
}

impl Backup {
    /// Its fence, if it had one when it was opened.
    pub fn fence(&self) -> Option<&Fence> {
        self.fence.as_deref()
    }

    /// Whether anybody has begun to fence it by now.
    ///
    /// A missing file proves nothing, as a gateway without a route or a folder without its mount lacks
    /// every file. So `false` takes one listing that shows the root and no fence, and the root must
    /// still be this backup's.
    pub async fn is_fence_begun(&self) -> Result<bool> {
        let (listed, root) = tokio::join!(self.files.list_top(), self.files.find::<Root>(ROOT));
        let listed = listed?;
        let has = |name: &str| listed.iter().any(|path| path == name);
        if has(BEGUN) || has(FENCE) {
            return Ok(true);
        }
        let is_same = root.map_err(of_backup)?.as_ref() == Some(&self.root);
        ensure!(has(ROOT) && is_same, Absent(self.url().into()));
        Ok(false)
    }

    /// Refuses a backup whose fence is half made. Its end may yet move, and its ledger yet answer.
    pub async fn check_not_half_fenced(&self) -> Result<()> {
        ensure!(
            self.fence.is_some() || !self.is_fence_begun().await?,
            "`backup fence` has not finished on {}. Let it finish or run it again, and then repeat \
             this command",
            self.url()
        );
        Ok(())
    }

    /// Fences it, and meanwhile waits out a `lease` that was renewed just before. It can be repeated.
    pub async fn raise_fence(&mut self, lease: Duration) -> Result<()> {
        self.files.create(BEGUN, Files::encode(&Marker { time_ms: now_ms() })).await?;
        // This and `end_lease` each write before they read, so at least one sees the other.
        ensure!(
            lease.is_zero() || !self.has_lease_ended().await?,
            "the lease has just been ended. Stop the old ledger, and pass --old-ledger-stopped"
        );
        tokio::time::sleep(lease.max(CLEARANCE).mul_f64(CLOCK_MARGIN)).await;

        let point = self.points().await?.pop().context("the backup has no moment")?;
        let (mut reach, damage) = self.end_of(point.stretch).await?;
        if let Some(damage) = damage {
            tracing::warn!("the backup's last epochs cannot be read, and are left out: {damage}");
        }
        reach.point = Some(point);
        // A time beyond that at which it was stored came from a wrong clock.
        let (noted, path) = (self.files.list(REACHES).await?, reach_path(point.stretch));
        let noted_ms = noted.iter().find(|file| file.path == path).map(|file| millis(file.written));
        if reach.current_to_ms > noted_ms.unwrap_or(0) + STORE_CLOCK_SLACK_MS {
            reach.current_to_ms = reach.cursor.time_ms;
        }
        let after = match reach.cursor.epoch() < point.epoch {
            true => Cursor::at(&self.point(point).await?.contents.manifest, point.time_ms),
            false => reach.cursor.clone(),
        };
        let stored =
            self.files.create(FENCE, Files::encode(&Fence { point, reach, after })).await?;
        self.fence = Some(Arc::new(self.files.decode(FENCE, &stored).map_err(of_backup)?));
        Ok(())
    }

    /// The lease without which its ledger answers nothing, if it has one.
    pub async fn lease(&self) -> Result<Option<Duration>> {
        if self.has_lease_ended().await? {
            return Ok(None);
        }
        let lease = self.files.find::<Lease>(LEASE).await.map_err(of_backup)?;
        Ok(lease.map(|lease| Duration::from_secs(lease.seconds)))
    }

    /// Whether [`Self::end_lease`] was ever called.
    pub async fn has_lease_ended(&self) -> Result<bool> {
        Ok(self.files.find::<Marker>(LEASE_ENDED).await.map_err(of_backup)?.is_some())
    }

    /// Once this has succeeded, no fence relies on a lease, so the ledger may be released from it.
    /// It is permanent, because a paused follower could still record the lease afterwards.
    pub async fn end_lease(&self) -> Result<()> {
        if !self.is_fence_begun().await? {
            self.files.create(LEASE_ENDED, Files::encode(&Marker { time_ms: now_ms() })).await?;
        }
        ensure!(
            !self.is_fence_begun().await?,
            "{} is fenced, so another ledger may have taken over. The old one keeps its lease, and \
             must not answer again",
            self.url()
        );
        Ok(())
    }

    /// Records that every node of its ledger is bound by such a lease.
    pub async fn record_lease(&self, lease: Duration) -> Result<()> {
        self.files.create(LEASE, Files::encode(&Lease { seconds: lease.as_secs() })).await?;
        Ok(())
    }
}
