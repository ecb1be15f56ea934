//! Giving a table that has rows a new index, between two configurations.
//!
//! The index gets a base as of the old configuration's last checkpoint, before that checkpoint has its
//! manifest. So no manifest ever names an incomplete index. Several replicas may build it at once, and
//! one conditional write says how that ended. If it failed, the approved configuration is passed over
//! for a copy of the old one. So is a version in SQL that would reject a timer of that last checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::Epoch;
use ledgerline_support::background;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::layer::{LayerName, LayerWriter};
use super::objects::Objects;
use super::row_file::RowFile;
use super::{
    CONFIGURATIONS, CheckpointStore, CheckpointStoreError, Manifest, Proposal, Result, document,
};

/// For each replica. Events wait meanwhile, so a build that kills its node must not be tried for ever.
const TRIES: u32 = 3;
const INTERRUPTED: &str = "building the new indexes was interrupted again and again; see the logs of \
    shard 0, whose nodes may have run out of memory";

/// Writes an index of the version that an identity names, from a checkpoint's rows. It blocks.
pub type Indexer =
    dyn Fn(&CheckpointStore, &Identity, &Manifest, &IndexBase) -> Result<Indexing> + Send + Sync;

/// Says why the version that an identity names would reject one of a checkpoint's timers, if it would. It blocks.
pub type TimerTrial =
    dyn Fn(&CheckpointStore, &Identity, &Manifest) -> Result<Indexing> + Send + Sync;

/// How building a configuration's new indexes has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Indexing {
    /// They are whole.
    Built,
    /// One cannot be built, for this reason.
    Refused(String),
}

/// An index's first base, which is written a range of slots at a time. Its methods block.
pub struct IndexBase {
    /// The index.
    pub table: TableId,
    objects: Objects,
    name: LayerName,
    /// By the first slot of their range.
    files: Mutex<BTreeMap<u16, Vec<RowFile>>>,
}

impl IndexBase {
    /// A writer for one range.
    pub fn writer(&self) -> LayerWriter {
        LayerWriter::new(&self.objects, self.name.clone())
    }

    /// Makes the rows of `writer` those of `slots`.
    pub fn record(&self, slots: &Range<u16>, writer: LayerWriter) -> Result<()> {
        let files = writer.finish()?;
        self.files.lock().insert(slots.start, files);
        Ok(())
    }
}

/// The base of a table that begins after this checkpoint.
pub(super) fn first_base(table: TableId, to: Epoch) -> LayerName {
    LayerName { from: None, to, slots: 0..SLOTS, table: Some(table.0), attempt: 0 }
}

fn indexing_path(configuration: u32) -> String {
    format!("{CONFIGURATIONS}/{configuration:010}.indexing.json")
}

impl CheckpointStore {
    /// This checkpoint store, able to complete a checkpoint after which an index begins.
    pub fn with_indexer(&self, indexer: Arc<Indexer>) -> Self {
        Self { indexer: Some(indexer), ..self.clone() }
    }

    /// The same, for one after which a version begins that must try its timers.
    pub fn with_timer_trial(&self, trial: Arc<TimerTrial>) -> Self {
        Self { timer_trial: Some(trial), ..self.clone() }
    }

    /// How building a configuration's new indexes has ended, if it has any and that is over.
    pub async fn indexing(&self, configuration: u32) -> Result<Option<Indexing>> {
        self.objects.find(&indexing_path(configuration)).await
    }

    /// As [`Self::proposal_after`], but it passes over one whose indexes could not be built.
    pub async fn successor_of(&self, configuration: u32) -> Result<Option<Proposal>> {
        let Some(next) = self.proposal_after(configuration).await? else { return Ok(None) };
        let number = next.configuration();
        if next.may_be_refused()
            && let Some(Indexing::Refused(_)) = self.indexing(number).await?
        {
            return self.proposal_after(number).await;
        }
        Ok(Some(next))
    }

    /// Whether it is still open which configuration follows one that has ended.
    pub async fn awaits_indexes(&self, configuration: u32) -> Result<bool> {
        let next = self.proposal_after(configuration).await?.filter(Proposal::may_be_refused);
        let Some(number) = next.map(|it| it.configuration()) else { return Ok(false) };
        Ok(match self.indexing(number).await? {
            Some(Indexing::Built) => false,
            Some(Indexing::Refused(_)) => self.verdict(number + 1).await?.is_none(),
            None => true,
        })
    }

    /// Has a configuration go on as it is after its end, if the next one's indexes are yet to be built.
    /// That is for the store of a restore, whose moment lies before the switch.
    pub async fn forgo_indexes(&self, configuration: u32) -> Result<()> {
        let next = self.proposal_after(configuration).await?;
        let Some(next) = next.filter(Proposal::may_be_refused) else { return Ok(()) };
        let refusal = Indexing::Refused("this moment is from before its indexes were built".into());
        self.objects
            .create(&indexing_path(next.configuration()), document::encode(&refusal))
            .await?;
        Ok(())
    }

    /// Builds the indexes that `proposal` adds, as of the `last` checkpoint before it, unless somebody
    /// has.
    pub(super) async fn build_indexes(
        &self,
        last: &Manifest,
        proposal: &Proposal,
    ) -> Result<Indexing> {
        let (mut own, mut paths) = (Indexing::Built, Vec::new());
        if !proposal.may_be_refused() {
            return Ok(own);
        }
        match self.indexing(proposal.configuration()).await? {
            Some(decided) => own = decided,
            None if self.count_try(proposal).await? > TRIES * u32::from(last.layout.replicas) => {
                own = Indexing::Refused(INTERRUPTED.into());
            }
            None if proposal.tries_timers() => {
                let trial = self.timer_trial.clone().ok_or(CheckpointStoreError::IndexAwaited)?;
                let (store, last, next) = (self.clone(), last.clone(), proposal.identity.clone());
                own = background::run("timers", move || trial(&store, &next, &last)).await?;
            }
            None => {}
        }
        for &table in &proposal.indexes {
            let path = first_base(table, last.epoch()).index_path();
            if own == Indexing::Built && self.objects.get(&path).await?.is_none() {
                own = self.build_index(table, last, &proposal.identity).await?;
            }
            paths.push(path);
        }
        self.objects.settle(super::LAYERS).await?;
        let path = indexing_path(proposal.configuration());
        let first = self.objects.create(&path, document::encode(&own)).await?;
        match (self.objects.decode(&path, &first)?, own) {
            (Indexing::Built, Indexing::Built) => Ok(Indexing::Built),
            // The next try finds the other builder's bases.
            (Indexing::Built, Indexing::Refused(reason)) => {
                tracing::warn!("another node has built what this one could not: {reason}");
                Err(CheckpointStoreError::IndexAwaited)
            }
            (refusal, _) => self.objects.delete(paths).await.map(|()| refusal),
        }
    }

    /// Counts roughly, as two builders may do so at once.
    async fn count_try(&self, proposal: &Proposal) -> Result<u32> {
        self.indexer.as_ref().ok_or(CheckpointStoreError::IndexAwaited)?;
        let path = format!("{CONFIGURATIONS}/{:010}.indexing-tries.json", proposal.configuration());
        let tries = self.objects.find::<u32>(&path).await?.unwrap_or(0).saturating_add(1);
        self.objects.put(&path, document::encode(&tries)).await.map(|()| tries)
    }

    async fn build_index(
        &self,
        table: TableId,
        last: &Manifest,
        next: &Identity,
    ) -> Result<Indexing> {
        let indexer = self.indexer.clone().ok_or(CheckpointStoreError::IndexAwaited)?;
        let (objects, name) = (self.objects.clone(), first_base(table, last.epoch()));
        let base = IndexBase { table, objects, name, files: Mutex::default() };
        let (store, last, next) = (self.clone(), last.clone(), next.clone());
        let build = move || indexer(&store, &next, &last, &base).map(|ending| (ending, base));
        let (ending, base) = background::run("index", build).await?;
        if ending == Indexing::Built {
            let files = Vec::from_iter(base.files.into_inner().into_values().flatten());
            self.objects.put(&base.name.index_path(), document::encode(&files)).await?;
        }
        Ok(ending)
    }
}
