//! What is kept about [poison events](ledgerline_runtime::poison). None of it is ever collected.
//!
//! ```text
//! poison/N.case.json      the call that is to be judged; N counts up from 0
//! poison/N.finding.json   how case N ended, for good
//! poison/finished/        calls that took very long, and did return on some node
//! builds/                 for each node, the build that it runs
//! ```

use ledgerline_engine::CallId;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::layer::LayerName;
use super::{BUILDS, CheckpointStore, CheckpointStoreError, PARTS, POISON, Result, document};

/// One attempt to reject an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Case {
    /// The call that is said to fail.
    pub call: CallId,
    /// `None` while the case is open. Only the newest can be.
    pub finding: Option<Finding>,
}

/// How a case ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// The event is rejected, on every replica and in every replay.
    Poison,
    /// The call returned when it was tried, so nodes that suspected it run it again.
    Healthy,
    /// Nothing was decided.
    Withdrawn,
}

/// Which build a node runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct BuildRecord {
    build: u64,
    /// The newest complete checkpoint when it took over from another build, if it did.
    replaced_at: Option<Epoch>,
}

pub(super) fn case_path(number: usize, kind: &str) -> String {
    format!("{POISON}/{number:010}.{kind}.json")
}

fn finished_path(call: CallId) -> String {
    let name = xxhash_rust::xxh3::xxh3_64(&document::encode(&call));
    format!("{POISON}/finished/{:020}.{name:016x}.json", call.epoch.0)
}

fn build_path(node: &str) -> String {
    format!("{BUILDS}/{node}.json")
}

impl CheckpointStore {
    /// Every case, oldest first. Those of `known` that have ended are not read again.
    pub async fn cases(&self, known: &[Case]) -> Result<Vec<Case>> {
        let mut cases: Vec<_> = known.iter().copied().filter(|it| it.finding.is_some()).collect();
        while let Some(call) = self.objects.find(&case_path(cases.len(), "case")).await? {
            let finding = self.objects.find(&case_path(cases.len(), "finding")).await?;
            self.objects.settle(POISON).await?;
            cases.push(Case { call, finding });
            if finding.is_none() {
                break;
            }
        }
        Ok(cases)
    }

    /// Opens a case, after withdrawing any that is open. Returns its number.
    pub async fn open_case(&self, call: CallId) -> Result<usize> {
        let cases = self.cases(&[]).await?;
        if cases.last().is_some_and(|last| last.finding.is_none()) {
            self.close_case(cases.len() - 1, Finding::Withdrawn).await?;
        }
        let (path, case) = (case_path(cases.len(), "case"), document::encode(&call));
        let finding = case_path(cases.len(), "finding");
        // That finding would pass for this case's, without a trial.
        if self.objects.get(&finding).await?.is_some() && self.objects.get(&path).await?.is_none() {
            return Err(CheckpointStoreError::Refused(format!(
                "{} is lost. Restore it from a backup, or delete {}, and try again",
                self.objects.locate(&path),
                self.objects.locate_both(&finding),
            )));
        }
        if self.objects.create(&path, case.clone()).await? != case {
            let problem = "another event is being judged at this moment; try again afterwards";
            return Err(CheckpointStoreError::Refused(problem.into()));
        }
        Ok(cases.len())
    }

    /// Ends a case unless somebody has, and returns the finding that stands.
    pub async fn close_case(&self, number: usize, finding: Finding) -> Result<Finding> {
        let path = case_path(number, "finding");
        self.objects.decode(&path, &self.objects.create(&path, document::encode(&finding)).await?)
    }

    /// Records that a call has returned, before its outcome goes anywhere.
    pub async fn note_finished(&self, call: CallId) -> Result<()> {
        self.objects.put(&finished_path(call), document::encode(&call)).await
    }

    /// Whether a node has recorded that this call returned.
    pub async fn has_finished(&self, call: CallId) -> Result<bool> {
        Ok(self.objects.get(&finished_path(call)).await?.is_some())
    }

    /// Records which executable a node runs, if that has changed, before the node runs any epoch
    /// after `checkpoint`.
    pub async fn note_build(&self, node: &str, build: u64, checkpoint: Epoch) -> Result<()> {
        let path = build_path(node);
        let before = self.objects.get(&path).await?;
        let decode = |bytes: &_| self.objects.decode::<BuildRecord>(&path, bytes).ok();
        if before.as_deref().and_then(decode).is_some_and(|before| before.build == build) {
            return Ok(());
        }
        let record = BuildRecord { build, replaced_at: before.map(|_| checkpoint) };
        self.objects.put(&path, document::encode(&record)).await
    }

    /// The executable that a node ran last, if it has run and that is known.
    pub async fn last_build(&self, node: &str) -> Result<Option<u64>> {
        let path = build_path(node);
        let record = self.objects.get(&path).await?;
        Ok(record.and_then(|it| Some(self.objects.decode::<BuildRecord>(&path, &it).ok()?.build)))
    }

    /// Whether an earlier build of this node may have run epochs after the newest checkpoint.
    pub async fn had_another_build(&self, node: &str) -> Result<bool> {
        let record: Option<BuildRecord> = self.objects.find(&build_path(node)).await?;
        let Some(replaced_at) = record.and_then(|record| record.replaced_at) else {
            return Ok(false);
        };
        // The old build may have had one checkpoint in progress when it ended. Only a second one is
        // sure to have begun under the new build.
        Ok(self.checkpoints().await?.iter().filter(|&&epoch| epoch > replaced_at).count() < 2)
    }

    /// The first slot and the epoch of each shard's part that is uploaded, complete or not.
    pub async fn uploaded_parts(&self) -> Result<Vec<(u16, Epoch)>> {
        let parts = self.objects.list(PARTS).await?;
        let names = parts.iter().filter_map(|part| LayerName::parse(part.stem()));
        Ok(names.map(|name| (name.slots.start, name.to)).collect())
    }
}
