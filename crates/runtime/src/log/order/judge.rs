//! Deciding whether the order log still holds what a witness says that it held.
//!
//! A witness is whatever outlives the log servers' disks: a node's disk, the checkpoint store, or a
//! results partition. Only a proof counts against the log. Its history is therefore asked for again
//! after a claim that it does not cover, from a leader that a majority confirms.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline_checkpoints::{CheckpointStore, Finding, LogLosses, Lost, patiently};
use ledgerline_engine::CallKind;
use ledgerline_kafka_connector::LastResult;
use ledgerline_order_log::{Client, History, Origin, ReadError};
use ledgerline_protocol::{Chain, Checkpoint, Epoch, LaneId, LaneState, LogPosition};

use super::Unpacker;

const STORE: &str = "the checkpoint store";
const HALTER: &str = "a node that halted the ledger";

/// The proof that the order log has lost batches.
#[derive(Debug, thiserror::Error)]
#[error("lane {lane} no longer holds {what}, which {witness} shows to have been in it")]
pub(super) struct Loss {
    lane: LaneId,
    what: String,
    witness: String,
    pub lost: Lost,
}

/// What the checkpoint store says about the order log.
pub(super) struct Saved {
    pub checkpoint: Checkpoint,
    /// The newest epoch of an uploaded part, or of a verdict on a poison event.
    pub ran: Epoch,
    /// What nodes that halted the ledger had read and run.
    pub losses: LogLosses,
}

impl Saved {
    pub async fn ask(checkpoint_store: &CheckpointStore) -> Result<Saved> {
        let checkpoint = patiently(|| checkpoint_store.newest_manifest()).await?.checkpoint;
        let parts = patiently(|| checkpoint_store.uploaded_parts()).await?;
        // A verdict on applying an event names it by its place, and would reject any other that came
        // to be there. One on declaring it names a batch, which may never have been in the log.
        let cases = patiently(|| checkpoint_store.cases(&[])).await?.into_iter();
        let verdicts = cases
            .filter(|it| it.finding == Some(Finding::Poison) && it.call.kind == CallKind::Apply);
        let epochs = parts.into_iter().map(|it| it.1).chain(verdicts.map(|it| it.call.epoch));
        let losses = patiently(|| checkpoint_store.log_losses()).await?;
        Ok(Saved { checkpoint, ran: epochs.max().unwrap_or_default(), losses })
    }
}

/// Judges some lanes. Its methods fail with a [`Loss`], and wait out any outage of the log.
pub(super) struct Judge {
    client: Client,
    ledger: u64,
    pub lanes: BTreeMap<LaneId, Lane>,
    /// The newest checkpoint that the log is known to hold.
    checkpoint: Epoch,
    /// How many lanes that checkpoint has in use.
    lanes_in_use: usize,
    /// The newest epoch that is known to have run, and a witness of that.
    ran: (Epoch, String),
}

pub(super) struct Lane {
    pub history: History,
    /// The offset after the judge's checkpoint.
    start: i64,
    /// The batches that have been followed from there, and the offset after them.
    chain: Chain,
    next: i64,
}

impl Judge {
    /// Begins by judging `checkpoint`.
    pub async fn new(
        client: &Client,
        ledger: u64,
        lanes: &[LaneId],
        checkpoint: &Checkpoint,
    ) -> Result<Judge> {
        let open = async |lane: LaneId| {
            let state = &checkpoint.lanes[usize::from(lane.0)];
            let (history, chain) =
                (client.history(lane.0).await, Chain::after(ledger, checkpoint, lane));
            if !holds_batch(client, &history, &chain, state).await {
                return Err(lacks(lane, checkpoint.epoch, STORE));
            }
            Ok((lane, Lane { history, start: state.log_offset, chain, next: state.log_offset }))
        };
        let lanes = try_join_all(lanes.iter().map(|&lane| open(lane))).await?.into_iter().collect();
        let (client, ran) = (client.clone(), Default::default());
        let lanes_in_use = checkpoint.lanes.len();
        Ok(Judge { client, ledger, lanes, checkpoint: checkpoint.epoch, lanes_in_use, ran })
    }

    /// Judges the claim that a record was read. It may be of any lane.
    pub async fn read(&self, position: LogPosition, witness: &str) -> Result<()> {
        let LogPosition { lane, timeline, leader, offset } = position;
        let holds = |history: &History| history.holds(offset, Origin { timeline, leader });
        // The checkpoint has all that a retired lane ever ran, so the ledger must not wait for that.
        if usize::from(lane.0) >= self.lanes_in_use
            || self.lanes.get(&lane).is_some_and(|known| holds(&known.history))
            || holds(&self.client.history(lane.0).await)
        {
            return Ok(());
        }
        let (what, witness) = (format!("the record at offset {offset}"), witness.to_owned());
        Err(Loss { lane, what, witness, lost: Lost::Record(position) }.into())
    }

    /// Judges the last result of a partition. It depends on every lane's batch of its epoch.
    pub async fn published(&mut self, last: LastResult, partition: &str) -> Result<()> {
        let witness = format!("the last result in {partition}");
        self.read(last.read, &witness).await?;
        self.ran(last.epoch, &witness).await
    }

    /// Judges all that the checkpoint store says.
    pub async fn saved(&mut self, Saved { checkpoint, ran, losses }: Saved) -> Result<()> {
        if checkpoint.epoch > self.checkpoint {
            let (mut lanes, ran) = (Vec::from_iter(self.lanes.keys().copied()), self.ran.clone());
            lanes.retain(|lane| usize::from(lane.0) < checkpoint.lanes.len());
            *self =
                Judge { ran, ..Judge::new(&self.client, self.ledger, &lanes, &checkpoint).await? };
        }
        for position in losses.unresolved {
            self.read(position, HALTER).await?;
        }
        self.ran(ran, STORE).await?;
        self.ran(losses.unresolved_epoch, HALTER).await
    }

    /// Judges the claim that an epoch has run, which took a batch of every lane.
    pub async fn ran(&mut self, epoch: Epoch, witness: &str) -> Result<()> {
        if epoch > self.ran.0 {
            self.ran = (epoch, witness.to_owned());
        }
        let (needed, witness) = &self.ran;
        for (&id, lane) in &mut self.lanes {
            // Nothing after a checkpoint that the lane holds is lost, unless it has resumed since.
            if lane.history.resumed_at() >= Some(lane.start)
                && lane.chain.epoch() < *needed
                && lane.last_epoch(&self.client, id).await?.is_some_and(|last| last < *needed)
            {
                return Err(lacks(id, *needed, witness));
            }
        }
        Ok(())
    }

    /// The last epoch of which every lane has its batch.
    pub async fn last_epoch(&mut self) -> Result<Epoch> {
        let mut epochs = Vec::new();
        for (&id, lane) in &mut self.lanes {
            epochs.extend(lane.last_epoch(&self.client, id).await?);
        }
        Ok(epochs.into_iter().min().unwrap_or(self.checkpoint))
    }
}

impl Lane {
    /// Follows the batches to the lane's end. `None` if they can no longer be read.
    async fn last_epoch(&mut self, client: &Client, id: LaneId) -> Result<Option<Epoch>> {
        let end = client.history(id.0).await.end();
        let (mut reader, mut unpacker) = (client.read(id.0, self.next), Unpacker::default());
        while self.next < end {
            let Ok(read) = reader.next().await else { return Ok(None) };
            for (offset, record) in read.records {
                self.chain.accept(&unpacker.unpack(record))?;
                self.next = offset + 1;
            }
        }
        Ok(Some(self.chain.epoch()))
    }
}

fn lacks(lane: LaneId, epoch: Epoch, witness: &str) -> anyhow::Error {
    let (what, witness) = (format!("the batch of epoch {epoch}"), witness.to_owned());
    Loss { lane, what, witness, lost: Lost::Epoch(epoch) }.into()
}

/// Whether the lane has a checkpoint's last batch where the checkpoint says. Only a later checkpoint
/// lets that be trimmed.
async fn holds_batch(client: &Client, history: &History, chain: &Chain, state: &LaneState) -> bool {
    if state.log_offset == 0 || state.log_offset > history.end() {
        return state.log_offset == 0;
    }
    let mut reader = client.read(state.lane.0, state.log_offset - 1);
    loop {
        match reader.next().await.map(|read| read.records.into_iter().next()) {
            Ok(Some((_, record))) => return chain.ends_with(&Unpacker::default().unpack(record)),
            Ok(None) => {}
            Err(error) => return matches!(error, ReadError::Trimmed { .. }),
        }
    }
}
