//! A *fence* ends a backup for good, so that another ledger can take the place of its own.
//!
//! It is written in two steps. The first document tells followers to stop. A follower writes only
//! while its last look for that document is younger than [`CLEARANCE`]. So after that long the end
//! can be found, and the second document records it. Readers ignore whatever lands beyond that end,
//! as a request of a paused follower may.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::{CheckpointStore, Files, patiently};
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::chunk::Cursor;
use crate::dating::TOLERATED_MS;
use crate::points::PointName;
use crate::stretches::{REACHES, Reach, reach_path};
use crate::{Backup, Damage, ROOT, Report, Root, millis, now_ms, of_backup};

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
pub(crate) struct Absent(pub String);

/// The store of a backup's ledger has been given to another ledger.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} now holds another ledger than the backup; give that one a backup in an empty location"
)]
pub(crate) struct OtherLedger(pub String);

/// A ledger must stop, because one of its backups is fenced.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "its backup {url} is fenced, so another ledger has taken its place. It must not run beside that \
     one. `backup lost-events` lists the events that only this one has. If no ledger has taken over or \
     ever will, stop that backup's follower, and delete {report}"
)]
pub struct Replaced {
    ledger: u64,
    url: String,
    report: String,
}

impl Replaced {
    /// That of the ledger in `store`, whose backup at `url` is fenced, and has its `report` at that path.
    pub fn new((store, ledger): (&CheckpointStore, u64), url: &str, report: &str) -> Replaced {
        Replaced { ledger, url: url.into(), report: store.files().locate_both(report) }
    }

    /// Halts that ledger and fails, as a supervisor may start it when its region returns. A ledger that
    /// has ended is left alone, and so is any other that the store holds by now, such as the heir.
    pub async fn halt(&self, store: &CheckpointStore) -> Result<()> {
        let identity = patiently(|| store.current_identity()).await?;
        if identity.ledger == self.ledger && identity.configuration.has_ended {
            tracing::info!("the ledger has ended, and its backup {} is fenced", self.url);
            return Ok(());
        }
        let reason = self.to_string();
        let halt = || async {
            match store.identity_in(0).await?.ledger == self.ledger {
                true => store.halt_only(self.ledger, &reason).await.map(|()| true),
                false => Ok(false),
            }
        };
        ensure!(patiently(halt).await?, OtherLedger(store.url().into()));
        bail!("the ledger is halted: {reason}")
    }
}

/// Whether these files are a backup of this ledger that somebody has begun to fence. It usually takes
/// one request. Unlike that of [`Backup::is_fence_begun`], its `false` proves nothing.
pub async fn shows_fence(files: &Files, ledger: u64) -> Result<bool> {
    let has_fence = match files.list_top().await {
        Ok(listed) => lists_fence(&listed),
        // A node may be allowed to read the bucket, but not to list it.
        Err(error) => match tokio::join!(files.get(BEGUN), files.get(FENCE)) {
            (Err(_), Err(_)) => return Err(error.into()),
            _ => true,
        },
    };
    Ok(has_fence && Root::find(files).await?.is_some_and(|root| root.ledger == ledger))
}

/// Whether these files are the very backup of that report, and nobody has begun to fence it.
pub async fn shows_no_fence(files: &Files, ledger: u64, report: &Report) -> Result<bool> {
    let is_reported = |root: Root| {
        root.ledger == ledger && report.token.is_none_or(|token| root.token == Some(token))
    };
    // Both answers must come from the backup, so the root is also looked for in the listing.
    let listed = files.list_top().await?;
    let has_root = listed.iter().any(|path| path == ROOT);
    Ok(has_root && !lists_fence(&listed) && Root::find(files).await?.is_some_and(is_reported))
}

/// Either document is enough, as the other may be lost.
fn lists_fence(listed: &[String]) -> bool {
    listed.iter().any(|path| path == BEGUN || path == FENCE)
}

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
        match self.reach.cursor.dating.true_to_ms {
            Some(_) => self.reach.current_to_ms,
            None => self.reach.current_to_ms.max(self.after.time_ms),
        }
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
    /// still be this backup's. Its copy stands in for a damaged root, but not for a missing one, as a
    /// follower may have written that copy just after the mount went.
    pub async fn is_fence_begun(&self) -> Result<bool> {
        let (listed, root) = tokio::join!(self.files.list_top(), Root::find(&self.files));
        let listed = listed?;
        if lists_fence(&listed) {
            return Ok(true);
        }
        let is_same = root.map_err(of_backup)?.as_ref() == Some(&self.root);
        ensure!(listed.iter().any(|path| path == ROOT) && is_same, Absent(self.url().into()));
        Ok(false)
    }

    /// Refuses a backup whose fence is half made. Its end may yet move, and its ledger yet answer.
    pub async fn check_not_half_fenced(&self) -> Result<()> {
        if self.fence.is_some() {
            return Ok(());
        }
        let is_begun = match self.is_fence_begun().await {
            // The listing showed no fence, and the backup is there but for its root.
            Err(error)
                if error.is::<Absent>()
                    && Root::find(&self.files).await?.as_ref() == Some(&self.root) =>
            {
                false
            }
            is_begun => is_begun?,
        };
        ensure!(
            !is_begun,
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

        let (mut end, damage) = self.readable_end().await?;
        end.reach.settings = self.surviving_settings().await?;
        if let Some(damage) = damage {
            tracing::warn!("the backup's last epochs cannot be read, and are left out: {damage}");
        }
        let stored = self.files.create(FENCE, Files::encode(&end)).await?;
        self.fence = Some(Arc::new(self.files.decode(FENCE, &stored).map_err(of_backup)?));
        Ok(())
    }

    /// The backup as a fence would leave it now, and any damage that would cost it its last epochs.
    /// This writes nothing.
    pub async fn as_if_fenced(&self) -> Result<(Backup, Option<anyhow::Error>)> {
        if self.fence.is_some() {
            return Ok((self.clone(), None));
        }
        let (end, damage) = self.readable_end().await?;
        Ok((Backup { fence: Some(Arc::new(end)), ..self.clone() }, damage))
    }

    /// Only a restore of a fence's own epoch takes over, so that must lie before any damaged chunk.
    async fn readable_end(&self) -> Result<(Fence, Option<anyhow::Error>)> {
        let (mut points, mut lost_point) = (self.points().await?, None);
        loop {
            let point = points.pop().with_context(|| self.has_no_moment())?;
            let (mut reach, mut damage) = self.vouched_end_of(point.stretch).await?;
            reach.point = Some(point);
            // The follower and the backup's store may have shared the ledger's fast clock.
            let latest_ms = now_ms() + TOLERATED_MS;
            if reach.current_to_ms.max(point.time_ms) > latest_ms {
                let times_ms =
                    points.iter().map(|point| point.time_ms).chain([reach.current_to_ms]);
                reach.current_to_ms = times_ms.filter(|&ms| ms <= latest_ms).max().unwrap_or(0);
                reach.cursor.dating.true_to_ms = Some(reach.current_to_ms);
            }
            let at_point = async || {
                anyhow::Ok(Cursor::at(&self.point(point).await?.contents.manifest, point.time_ms))
            };
            let last = reach.cursor.epoch();
            if last < point.epoch {
                match at_point().await {
                    Err(error) if error.is::<Damage>() && !points.is_empty() => {
                        lost_point = Some(error);
                        continue;
                    }
                    after => return Ok((Fence { point, reach, after: after? }, lost_point)),
                }
            }
            let (log, mut next, mut whole) = (self.log(point.stretch), point.epoch.next(), None);
            while next <= last {
                match log.chunk_with(next, last).await {
                    Err(error) if error.is::<Damage>() => {
                        let cursor =
                            if let Some(whole) = whole { whole } else { at_point().await? };
                        reach = Reach { point: Some(point), ..Reach::at(cursor) };
                        damage = Some(error);
                        break;
                    }
                    chunk => next = whole.insert(chunk?.head.after.clone()).epoch().next(),
                }
            }
            return Ok((
                Fence { point, after: reach.cursor.clone(), reach },
                damage.or(lost_point),
            ));
        }
    }

    /// As [`Self::end_of`], but it distrusts a time that is later than the file that holds it.
    pub(crate) async fn vouched_end_of(
        &self,
        stretch: u32,
    ) -> Result<(Reach, Option<anyhow::Error>)> {
        let (mut reach, damage) = self.end_of(stretch).await?;
        if self.fence().is_some_and(|fence| fence.point.stretch == stretch) {
            return Ok((reach, damage));
        }
        let (noted, path) = (self.files.list(REACHES).await?, reach_path(stretch));
        let noted_ms = noted.iter().find(|file| file.path == path).map(|file| millis(file.written));
        if reach.current_to_ms > noted_ms.unwrap_or(0) + STORE_CLOCK_SLACK_MS {
            reach.current_to_ms = reach.cursor.true_to_ms();
        }
        Ok((reach, damage))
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
