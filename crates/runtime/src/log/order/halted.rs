//! Replaying the order log of a ledger that is halted because the log has lost its end.
//!
//! What the log still holds is a true beginning of the ledger's history. But a checkpoint takes a
//! batch that names it, and a new batch would make the loss permanent. So this appends nothing, and
//! has the replicas end the last whole epoch in a checkpoint. The result belongs in no real store.
//!
//! The replay must match the log's receipts. Those that it adds are kept in memory, after the lane's end.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_engine::Input;
use ledgerline_order_log::{ReadError, Reader, Records};
use ledgerline_protocol::{Epoch, LaneId, Receipts};
use ledgerline_support::{Inputs, Tasks, supervise};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::judge::{Judge, Loss};
use super::{Unpacker, connect};
use crate::log::Order;
use crate::log::cluster::Setup;

const PATIENCE: Duration = Duration::from_secs(60);

/// The last epoch of which every lane has its batch. `None` if that is not after the newest checkpoint.
pub async fn last_whole_epoch(config: &Config, store: &CheckpointStore) -> Result<Option<Epoch>> {
    let ledger = store.identity_in(0).await?.ledger;
    let client = connect(config, ledger, store).await?;
    let checkpoint = store.newest_manifest().await?.checkpoint;
    let lanes = Vec::from_iter(checkpoint.lanes.iter().map(|state| state.lane));
    let follow =
        async { Judge::new(&client, ledger, &lanes, &checkpoint).await?.last_epoch().await };
    match timeout(PATIENCE, follow)
        .await
        .context("a lane cannot be read; start every log server")?
    {
        Err(error) if error.is::<Loss>() => Ok(None),
        last => Ok(Some(last?).filter(|&last| last > checkpoint.epoch)),
    }
}

/// One shard's lanes, for reading only. It has no sources, and publishes nothing.
pub(crate) struct HaltedLog {
    reads: BTreeMap<LaneId, mpsc::UnboundedSender<i64>>,
    receipts: BTreeMap<LaneId, watch::Sender<Vec<Bytes>>>,
    _tasks: AbortOnDropHandle<()>,
}

impl HaltedLog {
    /// The replica is told that a checkpoint follows the epoch `last`.
    pub async fn start(setup: Setup, last: Epoch) -> Result<HaltedLog> {
        let Setup { config, identity, shard, checkpoint_store, inputs, .. } = setup;
        let client = connect(&config, identity.ledger, &checkpoint_store).await?;
        inputs.send(Input::LogEndsAt(last));
        let (mut tasks, mut reads, mut receipts) = (Tasks::new(), BTreeMap::new(), BTreeMap::new());
        for lane in identity.layout.lanes_of(shard) {
            // A replica asks again only once it has its answer, which bounds this queue.
            let (sender, offsets) = mpsc::unbounded_channel();
            let (adder, added) = watch::channel(Vec::new());
            let (client, inputs) = (client.clone(), inputs.clone());
            tasks.spawn(async move {
                let length = client.history(lane.0).await.end();
                let read = move |offset| {
                    let next = |mut it: Reader| async move { Some((it.next().await, it)) };
                    stream::unfold(client.read(lane.0, offset), next).boxed()
                };
                read_halted_lane(lane, (length, read), (offsets, added), inputs).await
            });
            receipts.insert(lane, adder);
            reads.insert(lane, sender);
        }
        Ok(HaltedLog { reads, receipts, _tasks: supervise(tasks, &inputs) })
    }
}

impl Order for HaltedLog {
    fn read(&self, lane: LaneId, offset: i64, _only_receipts: bool) {
        _ = self.reads[&lane].send(offset);
    }

    fn append(&self, lane: LaneId, record: Bytes) {
        if Receipts::are_in(&record) {
            self.receipts[&lane].send_modify(|added| added.push(record));
        }
    }
}

/// Gives one answer to each offset that is asked for: the lane's records, and then the `added` ones.
/// The `length` must be the leader's word, as a follower that lags may claim the end too early.
pub async fn read_halted_lane(
    lane: LaneId,
    (length, read): (i64, impl Fn(i64) -> BoxStream<'static, Result<Records, ReadError>>),
    (mut offsets, mut added): (mpsc::UnboundedReceiver<i64>, watch::Receiver<Vec<Bytes>>),
    inputs: Inputs,
) -> Result<()> {
    // The open stream, and what it has given that the replica has yet to get, from the offset `next`.
    let (mut open, mut unpacker) = (None, Unpacker::default());
    let (mut left, mut next, mut is_at_end) = (Vec::new().into_iter(), None, false);
    let mut end = None;
    while let Some(offset) = offsets.recv().await {
        if let Some(index) = end.and_then(|end: i64| usize::try_from(offset - end).ok()) {
            let Ok(added) = added.wait_for(|added| added.len() > index).await else { break };
            let records = (offset..).zip(added[index..].iter().cloned()).collect();
            inputs.send(Input::Log { lane, records, at_end: true });
            continue;
        }
        if next != Some(offset) {
            (open, left) = (None, Vec::new().into_iter());
        }
        if left.len() == 0 {
            let stream = open.get_or_insert_with(|| read(offset));
            let Records { records, at_end, .. } =
                stream.next().await.context("the lane can no longer be read")??;
            (left, is_at_end) = (records.into_iter(), at_end);
        }
        let records = unpacker.unpack_some(&mut left);
        next = Some(records.last().map_or(offset, |(offset, _)| offset + 1));
        let at_end = is_at_end && left.len() == 0 && next >= Some(length);
        end = end.or(next.filter(|_| at_end));
        inputs.send(Input::Log { lane, records, at_end });
    }
    Ok(())
}
