//! The file in which a node notes the last record that it has read from each lane, which makes its
//! disk a witness.
//!
//! Nothing waits for it. An entry that is old is still true, and one that is torn, missing, of
//! another ledger or from before a loss that an operator accepted fails its checksum, and says nothing.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_engine::{LaneId, LogPosition};
use ledgerline_kafka_connector::Provenance;
use ledgerline_security::resources::read_unless_lost;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

/// The file in a node's folder that notes how far it has read each lane. Several such files can be
/// joined into one.
pub const LAST_READ_FILE: &str = "last-read";
const VERSION: u64 = 1;
/// A write outlives the process at once, and a power cut after the next sync.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct LastRead {
    pub path: PathBuf,
    pub ledger: u64,
    /// How many losses of the order log operators have accepted so far.
    pub accepted_losses: Arc<AtomicU64>,
}

impl LastRead {
    /// The lane, the timeline, the leader, the offset and a checksum.
    fn encode(&self, LogPosition { lane, timeline, leader, offset }: LogPosition) -> [[u8; 8]; 5] {
        let (lane, offset) = (lane.0.into(), offset as u64);
        let accepted_losses = self.accepted_losses.load(Relaxed);
        let facts = [VERSION, self.ledger, accepted_losses, lane, timeline, leader, offset];
        let checksum = xxh3_64(facts.map(u64::to_le_bytes).as_flattened());
        [lane, timeline, leader, offset, checksum].map(u64::to_le_bytes)
    }

    pub async fn load(&self) -> Result<Vec<LogPosition>> {
        let path = self.path.clone();
        let bytes = spawn_blocking(move || read_unless_lost(&path)).await?;
        let bytes = bytes.with_context(|| format!("cannot read {}", self.path.display()))?;
        let entries = bytes.as_chunks::<8>().0.as_chunks::<5>().0.iter().filter_map(|entry| {
            let [lane, timeline, leader, offset, _] = entry.map(u64::from_le_bytes);
            let position =
                LogPosition { lane: LaneId(lane as u16), timeline, leader, offset: offset as i64 };
            (self.encode(position) == *entry).then_some(position)
        });
        Ok(entries.collect())
    }

    /// Makes sure that the file exists, as an export takes it for the sign that this folder is at hand.
    pub async fn create(&self) -> Result<()> {
        let path = self.path.clone();
        let create = move || {
            File::options().append(true).create(true).open(&path)?.sync_all()?;
            path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
        };
        if !self.path.exists()
            && let Err(error) = spawn_blocking(create).await?
        {
            tracing::debug!("cannot create {}: {error}", self.path.display());
        }
        Ok(())
    }

    /// Follows what is read. Writes and syncs go apart, so that a slow sync holds up no write.
    pub async fn keep(self, provenance: watch::Receiver<Provenance>) -> Result<()> {
        let write =
            self.follow(provenance.clone(), WRITE_INTERVAL, |mut file, it| file.write_all(it));
        let sync = self.follow(provenance, SYNC_INTERVAL, |file, _| file.sync_data());
        tokio::try_join!(write, sync).map(drop)
    }

    async fn follow(
        &self,
        mut provenance: watch::Receiver<Provenance>,
        interval: Duration,
        step: fn(File, &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        while provenance.changed().await.is_ok() {
            // A sync comes after the write that the same change set off.
            sleep(interval - WRITE_INTERVAL).await;
            let read = provenance.borrow_and_update().read.clone();
            let entries: Vec<_> = read.into_values().flat_map(|it| self.encode(it)).collect();
            let path = self.path.clone();
            let open = move || File::options().write(true).create(true).truncate(false).open(path);
            if let Err(error) =
                spawn_blocking(move || step(open()?, entries.as_flattened())).await?
            {
                tracing::debug!("cannot write {}: {error}", self.path.display());
            }
            sleep(WRITE_INTERVAL).await;
        }
        Ok(())
    }
}
