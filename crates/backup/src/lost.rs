//! The events that a ledger's order log holds beyond the fence of its backup.
//!
//! Each lane is read to its own end, also beyond the last whole epoch. So the list errs towards
//! events that were never acknowledged, and misses none that was.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_order_log::Records;
use ledgerline_protocol::batch::{Batch, Run, Scratch};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::topics::{Produced, ProducerId};
use ledgerline_protocol::{Checkpoint, Epoch, LaneState, Partition, Position};
use ledgerline_support::packing::Unpacker;
use tokio::time::timeout;

use crate::chunk::Cursor;
use crate::{Backup, Fence, LogSource, archive};

const PATIENCE: Duration = Duration::from_secs(60);
/// The longest that Kafka's stock clients retry a batch by default.
const RETRY_WINDOW_MS: u64 = 300_000;

/// An event that the backup lacks.
pub struct LostEvent<'a> {
    /// Its epoch in the old ledger.
    pub epoch: Epoch,
    /// Where it came from.
    pub partition: Partition,
    /// Its offset, if it came from an outside Kafka.
    pub offset: Option<i64>,
    /// Its value, key and headers.
    pub record: Record<'a>,
    /// Whether the backup holds an earlier try of its producer's batch, which has probably counted.
    pub is_retry: bool,
}

/// What all tries of a producer's batch have in common.
type BatchId = (Partition, ProducerId, u16, u32, u32);

fn tries(batch: &Batch) -> impl Iterator<Item = (BatchId, &Produced)> {
    batch.produced().iter().filter(|it| !it.is_put_off()).map(|it| {
        let stamp = it.stamp;
        ((it.partition, stamp.producer, stamp.producer_epoch, stamp.sequence, stamp.count), it)
    })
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
        let Cursor { mut checkpoint, mut configuration, .. } = fence.after.clone();
        let (saved, tried) =
            (store.newest_manifest().await?.epoch(), self.last_tries(fence).await?);
        let (mut lanes, mut listed, mut scratch) =
            (open(&checkpoint), BTreeSet::new(), Scratch::default());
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
            let mut list = |run: &Run, is_retry| {
                let partition = run.partition;
                let is_outside = run.produced.is_empty() && !partition.is_posted();
                run.read(&mut scratch, |record| {
                    let offset = is_outside.then_some(record.offset);
                    visit(LostEvent { epoch, partition, offset, record, is_retry })
                })
            };
            for batch in &batches {
                batch.runs.iter().try_for_each(|run| list(run, false))?;
                for (id, it) in tries(batch).filter(|(id, _)| listed.insert(*id)) {
                    let (partition, count) = (it.partition, it.stamp.count);
                    let (to, produced) =
                        (Position::new(-1, count.into()), vec![(count, it.bytes.clone())]);
                    list(
                        &Run { partition, to, count, records: Bytes::new(), produced },
                        tried.contains(&id),
                    )?;
                }
            }
            if batches.len() == lanes.len() && batches[0].header.boundary == Boundary::Configuration
            {
                let before = store.identity_in(configuration).await?.layout;
                let next = store.successor_of(configuration).await?;
                let next =
                    next.context("the checkpoint store lacks the ledger's next configuration")?;
                configuration = next.configuration();
                checkpoint.deal_lanes(&before, &next.identity.layout, configuration);
                lanes = open(&checkpoint);
            }
        }
    }

    /// The producers' batches of the backup's last minutes.
    async fn last_tries(&self, fence: &Fence) -> Result<BTreeSet<BatchId>> {
        let (stretch, last) = (fence.point.stretch, fence.reach.cursor.epoch());
        let mut points = self.points().await?;
        points.retain(|point| point.stretch == stretch);
        let early = points.iter().rfind(|it| it.time_ms + RETRY_WINDOW_MS <= fence.after.time_ms);
        let first = early.or(points.first()).map_or(last, |point| point.epoch).next();
        let (log, mut unpacker, mut found) =
            (self.log(stretch), Unpacker::default(), BTreeSet::new());
        for epoch in (first.0..=last.0).map(Epoch) {
            for logged in log.epoch(epoch, last).await?.batches {
                let batch = Batch::decode(self.ledger(), &unpacker.unpack(logged.record))?;
                found.extend(batch.iter().flat_map(tries).map(|(id, _)| id));
            }
        }
        Ok(found)
    }
}
