//! The file in which a node notes the last record that it has read from each of its lanes, and the
//! last epoch that it has run, which makes its disk a witness of all lanes.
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
use ledgerline_checkpoints::Deposition;
use ledgerline_kafka_connector::Provenance;
use ledgerline_protocol::{Epoch, LaneId, LogPosition};
use ledgerline_security::resources::read_unless_lost;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

/// The file in a node's folder that notes how far it has read each lane. Several such files can be
/// joined into one.
pub const LAST_READ_FILE: &str = "last-read";
const VERSION: u64 = 1;
/// Stands for the lane in the entry that holds an epoch.
const EVERY_LANE: u64 = u64::MAX;
/// A write outlives the process at once, and a power cut after the next sync.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// How far the lanes have been read, and the last epoch that has run.
type News = (watch::Receiver<Provenance>, watch::Receiver<Epoch>);

/// What a node's disk remembers.
#[derive(Default)]
pub(super) struct Notes {
    pub read: Vec<LogPosition>,
    pub ran: Epoch,
}

impl Notes {
    /// Adds what the node has told the store, as this disk may be emptier than the one it had then.
    pub fn and_deposed(mut self, (said, ran): &(Deposition, Epoch)) -> Notes {
        if let Deposition::Idle(read) = said {
            let is_covered = |old: &LogPosition| {
                self.read.iter().any(|it| it.lane == old.lane && it.offset >= old.offset)
            };
            let later = Vec::from_iter(read.iter().copied().filter(|it| !is_covered(it)));
            self.read.extend(later);
        }
        Notes { ran: self.ran.max(*ran), ..self }
    }
}

#[derive(Clone)]
pub(super) struct LastRead {
    pub path: PathBuf,
    pub ledger: u64,
    /// How many losses of the order log operators have accepted so far.
    pub accepted_losses: Arc<AtomicU64>,
}

impl LastRead {
    /// The lane, the timeline or epoch, the leader, the offset and a checksum.
    fn encode(&self, [lane, timeline, leader, offset]: [u64; 4]) -> [[u8; 8]; 5] {
        let accepted_losses = self.accepted_losses.load(Relaxed);
        let facts = [VERSION, self.ledger, accepted_losses, lane, timeline, leader, offset];
        let checksum = xxh3_64(facts.map(u64::to_le_bytes).as_flattened());
        [lane, timeline, leader, offset, checksum].map(u64::to_le_bytes)
    }

    pub async fn load(&self) -> Result<Notes> {
        let path = self.path.clone();
        let bytes = spawn_blocking(move || read_unless_lost(&path)).await?;
        let bytes = bytes.with_context(|| format!("cannot read {}", self.path.display()))?;
        let mut notes = Notes::default();
        for entry in bytes.as_chunks::<8>().0.as_chunks::<5>().0 {
            let [words @ .., _] = entry.map(u64::from_le_bytes);
            match words {
                _ if self.encode(words) != *entry => {}
                [EVERY_LANE, epoch, ..] => notes.ran = notes.ran.max(Epoch(epoch)),
                [lane, timeline, leader, offset] => {
                    let (lane, offset) = (LaneId(lane as u16), offset as i64);
                    notes.read.push(LogPosition { lane, timeline, leader, offset });
                }
            }
        }
        Ok(notes)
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

    /// Follows what is read and run. Writes and syncs go apart, so that a slow sync holds up no write.
    pub async fn keep(self, news: News) -> Result<()> {
        let write = self.follow(news.clone(), WRITE_INTERVAL, |mut file, it| file.write_all(it));
        let sync = self.follow(news, SYNC_INTERVAL, |file, _| file.sync_data());
        tokio::try_join!(write, sync).map(drop)
    }

    async fn follow(
        &self,
        (mut provenance, mut ran): News,
        interval: Duration,
        step: fn(File, &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        while tokio::select! { it = provenance.changed() => it, it = ran.changed() => it }.is_ok() {
            // A sync comes after the write that the same change set off.
            sleep(interval - WRITE_INTERVAL).await;
            let read = provenance.borrow_and_update().read.clone();
            let read = read
                .values()
                .map(|it| [it.lane.0.into(), it.timeline, it.leader, it.offset as u64]);
            let entries = [[EVERY_LANE, ran.borrow_and_update().0, 0, 0]].into_iter().chain(read);
            let entries = Vec::from_iter(entries.flat_map(|words| self.encode(words)));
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
