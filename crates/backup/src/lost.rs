//! The events that a ledger's order log holds beyond the fence of its backup.
//!
//! Each lane is read to its own end, also beyond the last whole epoch. So the list errs towards
//! events that were never acknowledged, and misses none that was.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_order_log::Records;
use ledgerline_protocol::batch::{Batch, Scratch};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{Checkpoint, Epoch, LaneState, Partition};
use ledgerline_support::packing::Unpacker;
use tokio::time::timeout;

use crate::{Backup, Fence, LogSource, archive};

const PATIENCE: Duration = Duration::from_secs(60);

/// An event that the backup lacks.
pub struct LostEvent<'a> {
    /// Its epoch in the old ledger.
    pub epoch: Epoch,
    /// Where it came from.
    pub partition: Partition,
    /// Its offset, unless it was posted.
    pub offset: Option<i64>,
    /// Its value, key and headers.
    pub record: Record<'a>,
}

struct Lane {
    reads: BoxStream<'static, Result<Records>>,
    records: VecDeque<(i64, Bytes)>,
    is_at_end: bool,
    unpacker: Unpacker,
}

impl Lane {
    /// The batch after `epoch`, unless the lane ends before it.
    async fn next(
        &mut self,
        ledger: u64,
        state: &mut LaneState,
        epoch: Epoch,
    ) -> Result<Option<Batch>> {
        loop {
            while let Some((offset, stored)) = self.records.pop_front() {
                if let Some(batch) = Batch::decode(ledger, &self.unpacker.unpack(stored))?
                    && batch.follows((state.lane, state.dealt_in), epoch, state.digest)
                {
                    (state.log_offset, state.digest) = (offset + 1, batch.digest);
                    return Ok(Some(batch));
                }
            }
            if self.is_at_end {
                return Ok(None);
            }
            let read = timeout(PATIENCE, self.reads.next()).await.ok().flatten();
            let read = read.context("it gives no answer; start the ledger's log servers")??;
            (self.records, self.is_at_end) = (read.records.into(), read.at_end);
        }
    }
}

impl Backup {
    /// Visits, by epoch and lane, the events beyond the fence in the ledger with this store and log.
    pub async fn lost_events(
        &self,
        fence: &Fence,
        (store, log): (&CheckpointStore, Arc<dyn LogSource>),
        mut visit: impl FnMut(LostEvent) -> Result<()>,
    ) -> Result<()> {
        let open = |checkpoint: &Checkpoint| {
            Vec::from_iter(checkpoint.lanes.iter().map(|state| Lane {
                reads: archive::read((log.clone(), store.files()), state.lane, state.log_offset),
                records: VecDeque::new(),
                is_at_end: false,
                unpacker: Unpacker::default(),
            }))
        };
        let mut checkpoint = fence.after.checkpoint.clone();
        let saved = store.newest_manifest().await?.epoch();
        // A ledger that is still building its indexes has had no later event.
        if fence.after.awaits_indexes && store.awaits_indexes(fence.after.configuration).await? {
            return Ok(());
        }
        let mut judge = self.judge_after(fence, store).await?;
        if fence.after.awaits_indexes {
            judge.deal_lanes(store, fence.after.configuration, &mut checkpoint).await?;
        }
        let (mut lanes, mut scratch) = (open(&checkpoint), Scratch::default());
        loop {
            let (epoch, mut batches) = (checkpoint.epoch.next(), Vec::new());
            for (lane, state) in lanes.iter_mut().zip(&mut checkpoint.lanes) {
                let batch = lane.next(self.ledger(), state, checkpoint.epoch).await;
                batches.extend(batch.with_context(|| {
                    format!("cannot read epoch {epoch} in lane {} of the order log", state.lane)
                })?);
            }
            if batches.is_empty() {
                ensure!(
                    checkpoint.epoch >= saved,
                    "the list is incomplete: the ledger has reached epoch {saved}, but its order log \
                     does not lead on from epoch {}",
                    checkpoint.epoch
                );
                return Ok(());
            }
            checkpoint.epoch = epoch;
            for batch in &batches {
                for run in batch.runs.iter().chain(&judge.admit(batch)?) {
                    let partition = run.partition;
                    run.read(&mut scratch, |record| {
                        let offset = (!partition.is_posted()).then_some(record.offset);
                        visit(LostEvent { epoch, partition, offset, record })
                    })?;
                }
            }
            if batches.len() == lanes.len() && batches[0].header.boundary == Boundary::Configuration
            {
                judge.reconfigure(store, Some(&mut checkpoint)).await?;
                lanes = open(&checkpoint);
            }
        }
    }
}
