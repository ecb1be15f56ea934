//! Keeping a replay from changing what was answered.
//!
//! Batches hold events, and no results. So another build, or code that reads a clock, could make
//! something else of them. A batch's answers therefore wait until its lane holds a [`Receipt`] for
//! it, and leave only if the first such receipt agrees with them.
//!
//! Every replica appends the receipts that it misses, so none waits for a sibling. A receipt comes
//! after its batch, so whatever keeps a batch in the log keeps its receipt too.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Epoch, LaneId, Malformed, Receipt};

use crate::context::Context;
use crate::{Awaited, LogCommand, Stop};

pub(crate) struct Receipts {
    lane: LaneId,
    /// The offset after the last record that was searched. It may be far beyond the batches read.
    pub(crate) next_offset: i64,
    /// Until the search has reached the lane's end, a missing receipt may only be unread.
    pub(crate) reached_end: bool,
    /// Those that count, of epochs that are not done.
    logged: BTreeMap<Epoch, Receipt>,
    /// The newest epoch with a receipt of this build, also from before a verdict on an earlier event.
    newest_own: Epoch,
    /// Those that answers wait for, each with when to append it next.
    missing: BTreeMap<Epoch, (Receipt, Duration)>,
}

impl Receipts {
    pub(crate) fn new(lane: LaneId, next_offset: i64) -> Receipts {
        let (logged, newest_own, missing) = Default::default();
        Receipts { lane, next_offset, reached_end: false, logged, newest_own, missing }
    }

    /// Takes the receipts in one of the lane's records.
    pub(crate) fn search(
        &mut self,
        (offset, record): (i64, &[u8]),
        context: &mut Context,
    ) -> Result<(), Malformed> {
        self.next_offset = self.next_offset.max(offset + 1);
        for receipt in Receipt::decode(context.setup.ledger, self.lane, record)? {
            let issuer = &context.setup.issuer;
            // One with more waivers shows that the store has lost count of them.
            if receipt.round.waivers < issuer.waivers {
                continue;
            }
            if receipt.build == issuer.build {
                self.newest_own = self.newest_own.max(receipt.epoch);
            }
            if receipt.round.verdicts == issuer.round(receipt.epoch).verdicts {
                self.logged.entry(receipt.epoch).or_insert(receipt);
                if self.missing.remove(&receipt.epoch).is_some() {
                    context.note_arrival(receipt.epoch, Awaited::Receipt(self.lane));
                }
            }
        }
        Ok(())
    }

    /// Whether the answers of a batch that came to `digest` may leave. If not yet, its receipt will
    /// be found or appended.
    pub fn cover(&mut self, epoch: Epoch, digest: u64, context: &Context) -> Result<bool, Stop> {
        let issuer = &context.setup.issuer;
        let Some(first) = self.logged.get(&epoch) else {
            let own = Receipt { epoch, round: issuer.round(epoch), digest, build: issuer.build };
            self.missing.entry(epoch).or_insert((own, context.now));
            if planted!("answers-leave-before-their-receipt") {
                return Ok(true);
            }
            return Ok(false);
        };
        if first.digest != digest {
            let by = if first.build == issuer.build { "this same build" } else { "another build" };
            return Err(Stop::Changed(format!(
                "epoch {epoch} gives other results or rows than {by} gave when it first ran"
            )));
        }
        Ok(true)
    }

    /// The oldest epoch whose answers wait for a receipt.
    pub fn oldest_missing(&self) -> Option<Epoch> {
        self.missing.keys().next().copied()
    }

    /// Whether to read on for receipts, though there is no room for batches.
    pub(crate) fn are_sought(&self, context: &Context) -> bool {
        !self.missing.is_empty() || (context.setup.issuer.is_fenced && !self.reached_end)
    }

    /// An epoch after `released` that this build may have answered in an earlier run.
    pub fn beyond(&self, released: Epoch) -> Option<Epoch> {
        let unread = (!self.reached_end).then_some(released.next());
        Some(self.newest_own).filter(|&it| it > released).or(unread)
    }

    /// Appends the receipts that are due, and forgets those of done epochs.
    pub(crate) fn advance(&mut self, context: &mut Context) {
        while let Some(done) = self.logged.first_entry().filter(|it| *it.key() <= context.done) {
            done.remove();
        }
        if self.deadline() > context.now {
            return;
        }
        let mut due = Vec::new();
        for (receipt, at) in self.missing.values_mut().filter(|(_, at)| *at <= context.now) {
            *at = context.now + context.settings().append_again_after;
            due.push(*receipt);
        }
        let record = Receipt::encode(context.setup.ledger, self.lane, &due);
        context.log(LogCommand::Append { lane: self.lane, batch: record });
    }

    pub fn deadline(&self) -> Duration {
        let times = self.missing.values().map(|(_, at)| *at);
        times.min().filter(|_| self.reached_end).unwrap_or(Duration::MAX)
    }
}
