//! A *rerun* holds new receipts for epochs that the backup had copied already.
//!
//! After `results accept-changes`, the ledger runs the epochs since a checkpoint again, and goes on from
//! what they come to then. No later moment can be reached by their first receipts. Chunks never change,
//! so the new receipts are stored beside them, and take the old ones' place in a replay.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use ledgerline_checkpoints::Files;
use ledgerline_protocol::receipt::{Digest, Round};
use ledgerline_protocol::{Build, Epoch, LaneId, Receipt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Backup, LoggedEpoch, of_backup};

const RERUNS: &str = "reruns";

#[derive(Serialize, Deserialize)]
pub(crate) struct Rerun {
    /// The last epoch that had been copied when its receipts came.
    pub copied: Epoch,
    /// A bundle that is newer than that epoch's.
    pub documents: u64,
    pub receipts: Vec<LateReceipt>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LateReceipt {
    epoch: Epoch,
    lane: u16,
    waivers: u64,
    verdicts: u64,
    values: u64,
    names: Option<u64>,
    build: u64,
}

impl LateReceipt {
    pub fn new(lane: LaneId, Receipt { epoch, round, digest }: Receipt, build: Build) -> Self {
        let Round { waivers, verdicts } = round;
        let Digest { values, names } = digest;
        LateReceipt { epoch, lane: lane.0, waivers, verdicts, values, names, build: build.0 }
    }
}

/// All the reruns of a stretch.
#[derive(Default)]
pub(crate) struct Reruns {
    receipts: BTreeMap<Epoch, Vec<LateReceipt>>,
    bundles: Vec<RerunBundle>,
}

struct RerunBundle {
    epochs: RangeInclusive<Epoch>,
    waivers: u64,
    checksum: u64,
}

impl Reruns {
    /// Gives an epoch the receipts of its last run.
    pub fn amend(&self, epoch: Epoch, logged: &mut LoggedEpoch) {
        for late in self.receipts.get(&epoch).into_iter().flatten() {
            let LateReceipt { waivers, verdicts, values, names, .. } = *late;
            let Some(batch) = logged.batches.get_mut(usize::from(late.lane)) else { continue };
            let is_later = |(known, _): (Receipt, Build)| {
                (waivers, verdicts) > (known.round.waivers, known.round.verdicts)
            };
            if batch.receipt.is_none_or(is_later) {
                let round = Round { waivers, verdicts };
                let receipt = Receipt { epoch, round, digest: Digest { values, names } };
                batch.receipt = Some((receipt, Build(late.build)));
            }
        }
    }

    /// The bundle under which an epoch last ran, if that is not its chunk's.
    pub fn documents_of(&self, epoch: Epoch) -> Option<u64> {
        let covering = self.bundles.iter().filter(|bundle| bundle.epochs.contains(&epoch));
        covering.max_by_key(|bundle| bundle.waivers).map(|bundle| bundle.checksum)
    }
}

impl Rerun {
    /// Its path ends in its checksum, as two followers may divide the same receipts differently.
    pub fn path(&self, stretch: u32) -> String {
        let checksum = xxh3_64(&Files::encode(self));
        format!("{}/{:020}-{checksum:016x}.json", folder(stretch), self.copied.0)
    }
}

fn folder(stretch: u32) -> String {
    format!("{RERUNS}/{stretch:06}")
}

impl Backup {
    pub(crate) async fn reruns(&self, stretch: u32) -> Result<Reruns> {
        let mut reruns = Reruns::default();
        for object in self.files.list(&folder(stretch)).await? {
            let Rerun { copied, documents, receipts } =
                self.files.read(&object.path).await.map_err(of_backup)?;
            let first = receipts.iter().map(|late| late.epoch).min().unwrap_or(copied);
            let waivers = receipts.iter().map(|late| late.waivers).max().unwrap_or(0);
            reruns.bundles.push(RerunBundle {
                epochs: first..=copied,
                waivers,
                checksum: documents,
            });
            for late in receipts {
                reruns.receipts.entry(late.epoch).or_default().push(late);
            }
        }
        Ok(reruns)
    }

    /// The paths of the reruns that end before this epoch of this stretch.
    pub(crate) async fn reruns_before(&self, stretch: u32, epoch: Epoch) -> Result<Vec<String>> {
        let end = format!("{}/{:020}", folder(stretch), epoch.0);
        let listed = self.files.list(RERUNS).await?;
        Ok(listed.into_iter().map(|object| object.path).filter(|path| *path < end).collect())
    }
}
