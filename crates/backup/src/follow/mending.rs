//! Replacing a backup's damaged files, while the ledger still has them.
//!
//! Checkpoints share their unchanged files, so one bad file would spoil every later moment too.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::seq::SliceRandom;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::{Follower, Session};
use crate::points::{PointName, index_path};
use crate::{Damage, of_backup};

const LEAST_ROUND: Duration = Duration::from_secs(3600);
/// Reads from another region are paid for by the byte, so a round rests after this many.
const BYTES_BETWEEN_RESTS: usize = 16 << 20;
const REST: Duration = Duration::from_secs(60);

impl Session {
    /// Reads the files of the newest point back, slowly, again and again.
    pub(super) async fn mend_files(&self) -> Infallible {
        // A follower that objects begins a session every second.
        self.confirmed.cancelled().await;
        loop {
            let (point, round) = (self.reach.borrow().point, sleep(LEAST_ROUND));
            if let Some(point) = point
                && let Err(error) = self.follower.mend(point).await
            {
                tracing::warn!("cannot check the backup's files: {error:#}");
            }
            round.await;
        }
    }
}

impl Follower {
    async fn mend(&self, point: PointName) -> Result<()> {
        let (backup, originals) = (&self.backup, self.store.unchecked_files());
        self.clearance().await;
        backup.files.mend_copies().await?;
        let mut contents = backup.point(point).await?.contents;
        for index in &mut contents.indexes {
            if let Err(error) = backup.read_index(index).await {
                let damage = error.downcast::<Damage>()?;
                let original = originals.get(&index.path).await.ok();
                let original = original.filter(|bytes| xxh3_64(bytes) == index.checksum);
                index.bytes = original.ok_or(damage.clone())?;
                self.replace(&index_path(index), index.bytes.clone(), damage.into()).await?;
            }
        }
        let mut files = contents.files(&backup.files)?;
        files.extend(backup.store.segments_of(contents.manifest.segment_epochs()).await?);
        // A round can take days, and followers restart.
        files.shuffle(&mut rand::rng());
        let mut read_bytes = 0;
        for file in files {
            match file.read(&backup.files).await {
                Err(damage) if damage.is_damage() => match file.read(&originals).await {
                    // The ledger has merged it, so later points do without it.
                    Err(error) if error.is_damage() => {}
                    original => self.replace(&file.path, original?, of_backup(damage)).await?,
                },
                read => read_bytes += read?.len(),
            }
            if read_bytes >= BYTES_BETWEEN_RESTS {
                read_bytes = 0;
                sleep(REST).await;
            }
        }
        Ok(())
    }

    async fn replace(&self, path: &str, original: Bytes, damage: anyhow::Error) -> Result<()> {
        tracing::warn!("copying a file of the backup again: {damage}");
        self.upload(path, original).await
    }
}
