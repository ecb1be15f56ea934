//! A *stretch* is a run of epochs that the backup holds without a break. It begins at a checkpoint.
//!
//! The next one begins when the ledger has dropped records that the backup lacks, which leaves a
//! gap, or when an operator has accepted that the ledger's log lost its end. The two stretches then
//! share some numbers of epochs, and the later one holds what the ledger went on with.

use std::collections::BTreeSet;

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Files};
use ledgerline_config::LedgerSettings;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::chunk::Cursor;
use crate::log::log_folder;
use crate::points::PointName;
use crate::{Backup, Damage, Report, of_backup};

pub(crate) const STRETCHES: &str = "stretches";
pub(crate) const REACHES: &str = "reach";
/// Far more than a follower has under way, so the chain has no hole before that many from its end.
const CHUNKS_IN_DOUBT: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub number: u32,
    pub start: Cursor,
    /// Why the one before it ended.
    pub cause: Option<String>,
}

/// How far a stretch goes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub cursor: Cursor,
    /// The ledger had no later epoch up to this time.
    pub current_to_ms: u64,
    /// The stretch's newest point.
    pub point: Option<PointName>,
    /// Whether the ledger was seen to have gone back, and its order log has not been seen to go on from
    /// the cursor since. Once that log is trimmed, nothing else shows it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disputed: bool,
    /// An epoch that the report in the ledger's store has reached.
    #[serde(default)]
    pub reported: Epoch,
    /// The ledger's [settings](crate::settings), once a follower has read them.
    #[serde(default)]
    pub settings: Option<LedgerSettings>,
    /// Whether a follower has copied the ledger's samples.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_samples: bool,
}

impl Reach {
    pub fn at(cursor: Cursor) -> Reach {
        let current_to_ms = cursor.true_to_ms();
        let (point, is_disputed, reported, settings) = Default::default();
        Reach { cursor, current_to_ms, point, is_disputed, reported, settings, has_samples: false }
    }
}

pub(crate) fn stretch_path(number: u32) -> String {
    format!("{STRETCHES}/{number:06}.json")
}

pub(crate) fn reach_path(stretch: u32) -> String {
    format!("{REACHES}/{stretch:06}.json")
}

impl Backup {
    /// Their numbers, oldest first.
    pub(crate) async fn stretches(&self) -> Result<Vec<u32>> {
        let listed = self.files.list(STRETCHES).await?;
        let numbers = listed.iter().filter_map(|object| object.stem().parse::<u32>().ok());
        Ok(numbers
            .filter(|&it| self.fence().is_none_or(|fence| it <= fence.point.stretch))
            .collect())
    }

    pub(crate) async fn stretch(&self, number: u32) -> Result<Stretch> {
        self.files.read(&stretch_path(number)).await.map_err(of_backup)
    }

    /// Begins a stretch unless another follower has, and returns the one that has that number.
    pub(crate) async fn begin_stretch(&self, stretch: &Stretch) -> Result<Stretch> {
        let path = stretch_path(stretch.number);
        let stored = self.files.create(&path, Files::encode(stretch)).await?;
        self.files.decode(&path, &stored).map_err(of_backup)
    }

    /// Follows a stretch's chain of chunks to its end. The error beside that is of a damaged chunk
    /// that hides the rest.
    pub(crate) async fn end_of(&self, number: u32) -> Result<(Reach, Option<anyhow::Error>)> {
        if let Some(fence) = self.fence().filter(|fence| fence.point.stretch == number) {
            return Ok((fence.reach.clone(), None));
        }
        let mut reach = match self.files.read(&reach_path(number)).await {
            Err(error) if error.is_damage() => Reach::at(self.near_end_of(number).await?),
            read => read?,
        };
        let damage = loop {
            match self.chunk(number, reach.cursor.epoch().next()).await {
                Ok(_) if planted!("a-restore-trusts-the-noted-end") => break None,
                Ok(chunk) => (reach.cursor, reach.is_disputed) = (chunk.head.after, false),
                Err(CheckpointStoreError::Missing { .. }) => break None,
                Err(error) if error.is_damage() => break Some(of_backup(error)),
                Err(error) => return Err(error.into()),
            }
        };
        reach.current_to_ms = reach.current_to_ms.max(reach.cursor.true_to_ms());
        Ok((reach, damage))
    }

    /// Whether it ends before the epoch that its follower has reported to the ledger in `store`. It is
    /// then an older copy of the backup that was here.
    pub async fn has_gone_back(&self, store: &CheckpointStore) -> Result<bool> {
        let reports = Report::read(store, &self.report_paths()).await?;
        let Some(report) = reports.iter().find(|report| report.is_of(self)) else {
            return Ok(false);
        };
        let mut numbers = BTreeSet::from_iter(self.stretches().await?);
        numbers.extend(self.points().await?.iter().map(|point| point.stretch));
        for number in numbers.into_iter().rev() {
            match self.end_of(number).await {
                Ok((reach, None)) if reach.cursor.epoch() < report.epoch => {}
                Err(error) if !error.is::<Damage>() => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    async fn near_end_of(&self, number: u32) -> Result<Cursor> {
        let names: Vec<Epoch> = self.chunks_in(&log_folder(number)).await?;
        match names.iter().rev().nth(CHUNKS_IN_DOUBT) {
            Some(&first) => Ok(self.chunk(number, first).await.map_err(of_backup)?.head.after),
            None => Ok(self.stretch(number).await?.start),
        }
    }
}
