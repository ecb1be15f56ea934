//! Answers a replica's requests to read one lane.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::Lost;
use ledgerline_engine::Input;
use ledgerline_order_log::{Origin, ReadError, Records};
use ledgerline_protocol::{LaneId, LogPosition};
use ledgerline_support::CaughtUp;
use tokio::sync::mpsc::UnboundedReceiver;

use super::witnesses::Witnesses;
use super::{Unpacker, aside_if_large};

/// How often a replica that needs trimmed records says so, while it waits for its state sync.
const TRIMMED_RETRY: Duration = Duration::from_secs(5);

pub(super) struct Reader {
    pub witnesses: Arc<Witnesses>,
    pub lane: LaneId,
    pub caught_up: CaughtUp,
}

impl Reader {
    /// Gives one answer to each offset that is asked for. If the log has lost records, it halts the
    /// ledger and ends with an error.
    pub async fn run(self, mut requests: UnboundedReceiver<(i64, bool)>) -> Result<()> {
        let (lane, mut unpacker) = (self.lane, Unpacker::default());
        let inputs = &self.witnesses.setup.inputs;
        // The open stream, the offset that it goes on from, and whether that is the lane's end.
        let mut open = None;
        let mut request = requests.recv().await;
        while let Some((offset, only_receipts)) = request {
            let (mut stream, _, at_end) = (open.take().filter(|(_, next, _)| *next == offset))
                .unwrap_or_else(|| (self.witnesses.client.read(lane.0, offset), offset, false));
            self.caught_up.set(lane, at_end && !only_receipts);
            let Records { records, origin, at_end } = match self.next(&mut stream, offset).await {
                Ok(records) => records,
                Err(lost) => {
                    let read = self.witnesses.provenance.borrow().read.get(&lane).copied();
                    return self.witnesses.halt(&lost.to_string(), read.map(Lost::Record)).await;
                }
            };
            self.caught_up.set(lane, false);
            let Origin { timeline, leader } = origin;
            let last =
                records.last().map(|&(offset, _)| LogPosition { lane, timeline, leader, offset });
            self.witnesses.admit(last).await;
            open = Some((stream, last.map_or(offset, |last| last.offset + 1), at_end));
            let mut left = records.into_iter();
            loop {
                let records;
                let bytes = left.as_slice().iter().map(|(_, record)| record.len()).sum();
                let unpack = move || (unpacker.unpack_some(&mut left), unpacker, left);
                (records, unpacker, left) = aside_if_large(bytes, unpack).await?;
                let next = records.last().map(|(offset, _)| offset + 1);
                inputs.send(Input::Log { lane, records, at_end: at_end && left.len() == 0 });
                request = requests.recv().await;
                if left.len() == 0 {
                    break;
                }
                // The replica has turned from batches to receipts, or back. A stream tells of the
                // lane's end only once, and that may have been with the records that it leaves.
                if request.map(|(offset, _)| offset) != next {
                    open = None;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn next(
        &self,
        stream: &mut ledgerline_order_log::Reader,
        offset: i64,
    ) -> Result<Records, ReadError> {
        loop {
            match stream.next().await {
                Err(error @ ReadError::Trimmed { .. }) => {
                    self.caught_up.set(self.lane, false);
                    tracing::info!("waiting to learn of a newer checkpoint: {error}");
                    tokio::time::sleep(TRIMMED_RETRY).await;
                    *stream = self.witnesses.client.read(self.lane.0, offset);
                }
                read => return read,
            }
        }
    }
}
