//! Which of the producers' batches in the order log the ledger took.
//!
//! The log also holds those that were refused, and repeats. A verdict follows from the producers' tables
//! of a checkpoint and the batches since, so it takes neither the rows nor the application.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_protocol::batch::{Batch, Run};
use ledgerline_protocol::topics::{Moment, ProducerRoom, Sequences, Verdict};
use ledgerline_protocol::{Checkpoint, Epoch, Layout, Partition, Position};
use ledgerline_support::packing::Unpacker;

use crate::points::PointName;
use crate::{Backup, Damage, Fence, of_backup};

/// The producers' tables after some epoch.
pub(crate) struct Judge {
    /// Only its lanes' times are kept current.
    checkpoint: Checkpoint,
    configuration: u32,
    layout: Layout,
    tables: BTreeMap<Partition, Sequences>,
}

impl Judge {
    /// Takes a lane's next batch, and returns the runs that producers have added to it.
    pub fn admit(&mut self, batch: &Batch) -> Result<Vec<Run>> {
        let lane = batch.header.lane;
        let state = self.checkpoint.lanes.get_mut(usize::from(lane.0));
        let state = state.context("a batch is of a lane that the ledger lacks")?;
        state.time = batch.header.time_after(state.time);
        let now = Moment { epoch: batch.header.epoch, time: state.time };
        let room = batch.topics.as_ref().and_then(|section| section.room);
        let limits = room.map(ProducerRoom::limits).unwrap_or_default();
        if matches!(room, Some(ProducerRoom::Short | ProducerRoom::Full)) {
            let own = self.tables.iter_mut().filter(|(at, _)| self.layout.lane_of(**at) == lane);
            for (_, table) in own {
                table.expire(now, &limits);
                table.settle(now.epoch);
            }
        }
        let mut runs = Vec::new();
        for copy in batch.produced() {
            let (partition, count) = (copy.partition, copy.stamp.count);
            let inherited = || match state.source_mut(partition).results {
                0 => Sequences::default(),
                results => Sequences::inherited(results, now.epoch),
            };
            let table = self.tables.entry(partition).or_insert_with(inherited);
            if !copy.is_put_off()
                && let Verdict::Taken(first) =
                    table.admit_batch((&copy.stamp, &copy.bytes), now, &limits)
            {
                let to = Position::new(-1, (first + u64::from(count)).cast_signed());
                let produced = vec![(count, copy.bytes.clone())];
                runs.push(Run { partition, to, count, records: Bytes::new(), produced });
            }
            table.settle(now.epoch);
        }
        Ok(runs)
    }

    /// Deals the lanes of a `cursor` whose configuration has `ended`. The judge has gone on already.
    pub async fn deal_lanes(
        &self,
        store: &CheckpointStore,
        ended: u32,
        cursor: &mut Checkpoint,
    ) -> Result<()> {
        let before = store.identity_in(ended).await?.layout;
        cursor.deal_lanes(&before, &self.layout, self.configuration);
        Ok(())
    }

    /// Goes on to the next configuration of the ledger in `store`, and deals a `cursor`'s lanes too.
    pub async fn reconfigure(
        &mut self,
        store: &CheckpointStore,
        cursor: Option<&mut Checkpoint>,
    ) -> Result<()> {
        let next = store.successor_of(self.configuration).await?;
        let next = next.context("the checkpoint store lacks the ledger's next configuration")?;
        self.configuration = next.configuration();
        for checkpoint in cursor.into_iter().chain([&mut self.checkpoint]) {
            checkpoint.deal_lanes(&self.layout, &next.identity.layout, self.configuration);
        }
        self.layout = next.identity.layout;
        self.tables.retain(|&partition, _| self.layout.knows(partition));
        Ok(())
    }
}

impl Backup {
    /// The judge of what follows the fence, in the ledger with this store. Like a restore, it starts
    /// from an earlier point if the last is damaged.
    pub(crate) async fn judge_after(
        &self,
        fence: &Fence,
        store: &CheckpointStore,
    ) -> Result<Judge> {
        let mut points = self.points().await?;
        points.retain(|point| point.stretch == fence.point.stretch);
        let (first, mut judge) = loop {
            let point = points.pop().with_context(|| self.has_no_moment())?;
            match self.judge_at(point).await {
                Err(error) if error.is::<Damage>() && !points.is_empty() => {}
                judge => break (point.epoch.next(), judge?),
            }
        };
        let (log, last) = (self.log(fence.point.stretch), fence.epoch());
        let mut unpacker = Unpacker::default();
        for epoch in (first.0..=last.0).map(Epoch) {
            let logged = log.epoch(epoch, last).await?;
            for lane in logged.batches {
                let batch = Batch::decode(self.ledger(), &unpacker.unpack(lane.record))?;
                judge.admit(&batch.context("the backup holds a record that is no batch")?)?;
            }
            if logged.ends_configuration {
                judge.reconfigure(store, None).await?;
            }
        }
        Ok(judge)
    }

    async fn judge_at(&self, point: PointName) -> Result<Judge> {
        let (manifest, mut tables) = (self.point(point).await?.contents.manifest, BTreeMap::new());
        for shard in manifest.layout.all_shards() {
            tables.extend(self.store.sequences_at(&manifest, shard).await.map_err(of_backup)?);
        }
        let (checkpoint, configuration) = (manifest.checkpoint, manifest.configuration);
        Ok(Judge { checkpoint, configuration, layout: manifest.layout, tables })
    }
}
