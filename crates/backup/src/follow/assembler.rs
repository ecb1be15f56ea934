//! Making whole epochs of the lanes' records. It accepts the same batches and receipts as a replica.
//!
//! An epoch is whole once every lane has its batch, and each batch that ran anything has its receipt.
//! So a restore can check all of it, and never meets an event on which the ledger itself was stuck.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{
    Build, Checkpoint, Claim, Epoch, LaneId, LaneState, Malformed, Receipt, Receipts,
};

use super::handovers::Logic;
use crate::chunk::Cursor;
use crate::reruns::LateReceipt;
use crate::{LoggedBatch, LoggedEpoch};

/// Far more epochs than a replica appends beyond the last that it has done.
const WIDEST_WINDOW: usize = 512;

pub(super) struct Assembler {
    ledger: u64,
    /// After the last epoch that was handed out.
    pub cursor: Cursor,
    lanes: Vec<Lane>,
    /// The newest checkpoint that the ledger is known to have.
    checkpoint: Epoch,
    /// Receipts that may replace those with which their epochs were handed out.
    pub late: Vec<LateReceipt>,
    /// The latest that any record shows which was taken, or that the first cursor did.
    pub logic: Logic,
    /// Whether the ledger has ended at the cursor. Lanes may have logged batches beyond it, which never run.
    has_ended: bool,
}

struct Lane {
    /// After the last record that was read.
    state: LaneState,
    batches: VecDeque<Waiting>,
    receipts: BTreeMap<Epoch, (Receipt, Build)>,
    /// Every receipt up to this epoch has been read.
    settled: Epoch,
    /// The most waivers that a receipt has had which was handed out, and the first epoch that had them.
    waived: (u64, Epoch),
}

struct Waiting {
    record: Bytes,
    log_offset: i64,
    digest: u64,
    claim: Claim,
    time_ms: u64,
    ends_configuration: bool,
    gets_receipt: bool,
}

impl Assembler {
    pub fn new(ledger: u64, cursor: Cursor, has_ended: bool) -> Assembler {
        let lanes = cursor.checkpoint.lanes.iter().cloned().map(|state| {
            let (batches, receipts, settled, waived) = Default::default();
            Lane { state, batches, receipts, settled, waived }
        });
        let claims = cursor.checkpoint.lanes.iter().map(|state| state.claim);
        let logic = Logic { claim: claims.max().unwrap_or_default(), waivers: 0 };
        let (checkpoint, late) = Default::default();
        Assembler { ledger, lanes: lanes.collect(), cursor, checkpoint, late, logic, has_ended }
    }

    /// Takes a lane's next record, as it is `stored` and as it is `unpacked`.
    pub fn take(
        &mut self,
        (id, offset): (LaneId, i64),
        stored: Bytes,
        unpacked: &Bytes,
    ) -> Result<(), Malformed> {
        let (done, lane) = (self.cursor.epoch(), &mut self.lanes[usize::from(id.0)]);
        lane.state.log_offset = offset + 1;
        if let Some(receipts) = Receipts::decode(self.ledger, id, unpacked)? {
            let counts = receipts.enter(&mut lane.state.claim);
            self.logic.claim = self.logic.claim.max(lane.state.claim);
            for &receipt in receipts.list.iter().filter(|_| counts) {
                self.logic.waivers = self.logic.waivers.max(receipt.round.waivers);
                if receipt.epoch <= done {
                    let (waivers, since) = lane.waived;
                    let is_new = receipt.round.waivers > waivers
                        || receipt.round.waivers > 0 && receipt.epoch < since;
                    self.late.extend(
                        is_new.then(|| LateReceipt::new(id, receipt, receipts.claim.build)),
                    );
                    continue;
                }
                let round = |it: Receipt| (it.round.waivers, it.round.verdicts);
                let own = (receipt, receipts.claim.build);
                let known = lane.receipts.entry(receipt.epoch).or_insert(own);
                if round(receipt) > round(known.0) {
                    *known = own;
                }
            }
            return Ok(());
        }
        let (place, last) = ((id, lane.state.dealt_in), Epoch(done.0 + lane.batches.len() as u64));
        let batch = Batch::decode(self.ledger, unpacked)?;
        let Some(batch) = batch.filter(|it| it.follows(place, last, lane.state.digest)) else {
            return Ok(());
        };
        lane.state.digest = batch.digest;
        if self.has_ended {
            return Ok(());
        }
        lane.batches.push_back(Waiting {
            record: stored,
            log_offset: offset + 1,
            digest: batch.digest,
            claim: lane.state.claim,
            time_ms: batch.calendar.0,
            ends_configuration: batch.header.boundary == Boundary::Configuration,
            gets_receipt: batch.gets_receipt() && !planted!("a-backup-waits-for-no-receipt"),
        });
        Ok(())
    }

    /// Takes the ledger's newest checkpoint. The error names a lane that was read up to there without
    /// reaching its epoch, so that the ledger's log is not the one that the backup has followed.
    pub fn note_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<(), LaneId> {
        self.checkpoint = checkpoint.epoch;
        let strays = self.lanes.iter().zip(&checkpoint.lanes).find(|(own, saved)| {
            own.state.dealt_in == saved.dealt_in
                && own.state.log_offset >= saved.log_offset
                && self.cursor.epoch().0 + (own.batches.len() as u64) < checkpoint.epoch.0
        });
        strays.map_or(Ok(()), |(_, saved)| Err(saved.lane))
    }

    /// The offset after the last record of a lane that was taken.
    pub fn read_to(&self, lane: LaneId) -> i64 {
        self.lanes[usize::from(lane.0)].state.log_offset
    }

    /// The digest of the last batch of a lane that has counted.
    pub fn digest(&self, lane: LaneId) -> u64 {
        self.lanes[usize::from(lane.0)].state.digest
    }

    /// Says that a lane had no more records at some time after the last checkpoint was noted. So a
    /// receipt that is missing before that checkpoint will never come.
    pub fn note_end(&mut self, lane: LaneId) {
        self.lanes[usize::from(lane.0)].settled = self.checkpoint;
    }

    /// The lanes that must be read further before the next epoch is whole.
    pub fn wanted(&self) -> impl Iterator<Item = LaneId> {
        let (epoch, verdicts) = (self.cursor.epoch().next(), self.verdicts());
        let is_ready = move |lane: &Lane| {
            let Some(batch) = lane.batches.front() else { return false };
            let receipt = lane.receipts.get(&epoch);
            !batch.gets_receipt
                || receipt.is_some_and(|(it, _)| it.round.verdicts == verdicts)
                || epoch <= lane.settled
                || lane.batches.len() > WIDEST_WINDOW
        };
        self.lanes.iter().filter(move |lane| !is_ready(lane)).map(|lane| lane.state.lane)
    }

    /// Whether no lane has a batch beyond the cursor. A producer may be acknowledged for a batch whose
    /// epoch the other lanes never fill.
    pub fn is_drained(&self) -> bool {
        self.lanes.iter().all(|lane| lane.batches.is_empty())
    }

    /// After a verdict an epoch runs again, and all its lanes get new receipts.
    fn verdicts(&self) -> u64 {
        let epoch = self.cursor.epoch().next();
        let receipts = self.lanes.iter().filter_map(|lane| lane.receipts.get(&epoch));
        receipts.map(|(it, _)| it.round.verdicts).fold(self.cursor.verdicts, u64::max)
    }

    /// The next epoch, if it is whole. `now_ms` gives the time by the ledger's clocks.
    pub fn next_epoch(&mut self, now_ms: impl FnOnce() -> Option<u64>) -> Option<LoggedEpoch> {
        if self.wanted().next().is_some() {
            return None;
        }
        let (epoch, cursor) = (self.cursor.epoch().next(), &mut self.cursor);
        let before_ms = cursor.time_ms;
        let mut cut_ms = Some(0);
        let follows = cursor.checkpoint.lanes[0].digest;
        let (mut batches, mut ends_configuration) = (Vec::new(), false);
        for (lane, state) in self.lanes.iter_mut().zip(&mut cursor.checkpoint.lanes) {
            let batch = lane.batches.pop_front().expect("a lane without a batch is wanted");
            (state.log_offset, state.digest, state.claim) =
                (batch.log_offset, batch.digest, batch.claim);
            cursor.time_ms = cursor.time_ms.max(batch.time_ms);
            cut_ms = cut_ms.filter(|_| batch.time_ms > 0).map(|ms| batch.time_ms.max(ms));
            ends_configuration |= batch.ends_configuration;
            let receipt = lane.receipts.remove(&epoch);
            let waivers = receipt.map_or(0, |(receipt, _)| receipt.round.waivers);
            if waivers > lane.waived.0 {
                lane.waived = (waivers, epoch);
            }
            batches.push(LoggedBatch { record: batch.record, receipt });
        }
        cursor.dating.note(before_ms, cursor.time_ms, cut_ms, now_ms());
        let verdicts = batches.iter().filter_map(|it| Some(it.receipt?.0.round.verdicts)).max();
        (cursor.checkpoint.epoch, cursor.verdicts) = (epoch, verdicts.unwrap_or(cursor.verdicts));
        let (time_ms, digest) = (cursor.time_ms, cursor.checkpoint.lanes[0].digest);
        Some(LoggedEpoch { time_ms, follows, digest, ends_configuration, batches })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Layout;
    use ledgerline_protocol::batch::Header;

    use super::*;

    #[test]
    fn a_batch_beyond_the_ledgers_end_makes_no_epoch() {
        for has_ended in [false, true] {
            let checkpoint = Checkpoint::genesis(&Layout { lanes: 1, ..Layout::default() }, []);
            let follows = checkpoint.lanes[0].digest;
            let cursor = serde_json::json!({
                "checkpoint": checkpoint, "configuration": 1, "time_ms": 0, "verdicts": 0,
            });
            let mut assembler =
                Assembler::new(7, serde_json::from_value(cursor).unwrap(), has_ended);
            let header = Header { epoch: Epoch(1), follows, ..Header::default() };
            let (record, _) = Batch::encode(7, header, Default::default());
            assembler.take((LaneId(0), 0), record.clone(), &record).unwrap();

            assert_eq!(assembler.next_epoch(|| None).is_none(), has_ended);
            assert!(assembler.is_drained() && assembler.read_to(LaneId(0)) == 1);
        }
    }
}
