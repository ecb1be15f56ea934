//! Answers a replica's requests to read one lane.

use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_checkpoints::{CheckpointStore, ORDER_LOG_IN_DOUBT, patiently};
use ledgerline_engine::{Input, LaneId};
use ledgerline_order_log::{Client, ReadError, Records};
use ledgerline_support::{CaughtUp, Inputs};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Unpacker;

/// How often a replica that needs trimmed records says so, while it waits for its state sync.
const TRIMMED_RETRY: Duration = Duration::from_secs(5);

pub(super) struct Reader {
    pub client: Client,
    pub checkpoint_store: CheckpointStore,
    pub lane: LaneId,
    pub inputs: Inputs,
    pub caught_up: CaughtUp,
}

impl Reader {
    /// Gives one answer to each offset that is asked for. If the log has lost records, it halts the
    /// ledger and ends with an error.
    pub async fn run(self, mut requests: UnboundedReceiver<i64>) -> Result<()> {
        let (lane, mut unpacker) = (self.lane, Unpacker::default());
        // The open stream, the offset that it goes on from, and whether that is the lane's end.
        let mut open = None;
        while let Some(offset) = requests.recv().await {
            let (mut stream, _, at_end) = (open.take().filter(|(_, next, _)| *next == offset))
                .unwrap_or_else(|| (self.client.read(self.lane.0, offset), offset, false));
            self.caught_up.set(lane, at_end);
            let Records { records, at_end } = self.next(&mut stream, offset).await?;
            self.caught_up.set(lane, false);
            let records: Vec<_> = (records.into_iter())
                .map(|(offset, record)| (offset, unpacker.unpack(record)))
                .collect();
            open = Some((stream, records.last().map_or(offset, |(last, _)| last + 1), at_end));
            self.inputs.send(Input::Log { lane, records, at_end });
        }
        Ok(())
    }

    async fn next(
        &self,
        stream: &mut ledgerline_order_log::Reader,
        offset: i64,
    ) -> Result<Records> {
        loop {
            match stream.next().await {
                Ok(records) => return Ok(records),
                Err(error @ ReadError::Trimmed { .. }) => {
                    self.caught_up.set(self.lane, false);
                    tracing::info!("waiting to learn of a newer checkpoint: {error}");
                    tokio::time::sleep(TRIMMED_RETRY).await;
                    *stream = self.client.read(self.lane.0, offset);
                }
                Err(error @ ReadError::Lost { .. }) => {
                    // A restart would forget what this node has seen, and go on from the short log.
                    tracing::error!("halting the ledger: {error}");
                    patiently(|| self.checkpoint_store.halt(ORDER_LOG_IN_DOUBT)).await?;
                    bail!(
                        "the order log has lost records that this ledger has used, so the ledger \
                         is halted: {error}. Follow \"Losing a majority\" there"
                    );
                }
            }
        }
    }
}
