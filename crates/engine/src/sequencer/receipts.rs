//! Keeping a replay from changing what was answered.
//!
//! Batches hold events, and no results. So another build, or code that reads a clock, could make
//! something else of them. A batch's answers therefore wait until its lane holds a [`Receipt`] for
//! it, and leave only if the first such receipt agrees with them.
//!
//! The lane's leading replica appends a receipt at once. Its siblings of the
//! [named build](crate::builds) append theirs only if that is late, as log servers pay for each append.
//! A receipt comes after its batch, so whatever keeps a batch in the log keeps its receipt too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{Build, Claim, Digest, Epoch, LaneId, LaneState, Receipt, Receipts};

use crate::context::Context;
use crate::{Awaited, LogCommand, Stop};

/// One lane's receipts and claims, as far as a replica has searched for them.
pub(crate) struct ReceiptBook {
    lane: LaneId,
    /// The offset after the last record that was searched. It may be far beyond the batches read.
    pub next_offset: i64,
    /// Until the search has reached the lane's end, a missing receipt may only be unread.
    pub reached_end: bool,
    /// The highest claim before `next_offset`.
    pub claim: Claim,
    /// Those that count, of epochs that are not done, each with the build that gave it.
    logged: BTreeMap<Epoch, (Digest, Build)>,
    /// The epochs of those that other builds gave, and that this replica has yet to match.
    unmatched: BTreeSet<Epoch>,
    /// The newest epoch with a receipt of this build, also from before a verdict on an earlier event.
    newest_own: Epoch,
    /// Those that answers wait for.
    missing: BTreeMap<Epoch, Missing>,
    /// The claim that was last appended by itself, and when.
    bid: Option<(Claim, Duration)>,
    /// How long answers have lately waited for their receipts.
    usual_wait: Duration,
}

struct Missing {
    receipt: Receipt,
    since: Duration,
    appended_at: Option<Duration>,
}

impl Missing {
    fn due_at(&self, patience: Duration, context: &Context) -> Duration {
        let again_at = self.appended_at.map(|at| at + context.settings().append_again_after);
        again_at.unwrap_or(self.since + patience)
    }
}

impl ReceiptBook {
    pub fn new(&LaneState { lane, log_offset, claim, .. }: &LaneState) -> ReceiptBook {
        let (logged, unmatched, newest_own, missing, bid, usual_wait) = Default::default();
        let (next_offset, reached_end) = (log_offset, false);
        ReceiptBook {
            lane,
            next_offset,
            reached_end,
            claim,
            logged,
            unmatched,
            newest_own,
            missing,
            bid,
            usual_wait,
        }
    }

    /// Takes the receipts in one of the lane's records, unless it has searched that before.
    pub fn search(&mut self, offset: i64, receipts: Option<&Receipts>, context: &mut Context) {
        if offset < self.next_offset {
            return;
        }
        self.next_offset = offset + 1;
        let Some(receipts) = receipts.filter(|it| it.enter(&mut self.claim)) else { return };
        let build = receipts.claim.build;
        for &Receipt { epoch, round, digest } in &receipts.list {
            let issuer = &context.setup.issuer;
            // One with more waivers shows that the store has lost count of them.
            if round.waivers < issuer.waivers {
                continue;
            }
            if build == issuer.build {
                self.newest_own = self.newest_own.max(epoch);
            }
            let counts = round.verdicts == issuer.round(epoch).verdicts;
            if counts && epoch > context.done && !self.logged.contains_key(&epoch) {
                self.logged.insert(epoch, (digest, build));
                self.unmatched.extend((build != issuer.build).then_some(epoch));
                if let Some(Missing { since, .. }) = self.missing.remove(&epoch) {
                    let waited = (context.now - since).min(context.settings().takeover_after);
                    self.usual_wait = (self.usual_wait * 15 + waited) / 16;
                    context.note_arrival(epoch, Awaited::Receipt(self.lane));
                }
            }
        }
    }

    /// Whether the answers of a batch that came to `digest` may leave. If not yet, its receipt will
    /// be found or appended. With `only_names`, the digests of values may differ.
    pub fn cover(
        &mut self,
        epoch: Epoch,
        (digest, only_names): (Digest, bool),
        context: &Context,
    ) -> Result<bool, Stop> {
        let (issuer, now) = (&context.setup.issuer, context.now);
        let Some(&(first, build)) = self.logged.get(&epoch) else {
            let receipt = Receipt { epoch, round: issuer.round(epoch), digest };
            self.missing.entry(epoch).or_insert(Missing { receipt, since: now, appended_at: None });
            return Ok(planted!("answers-leave-before-their-receipt"));
        };
        let changed = |by| format!("epoch {epoch} gives other results or rows than {by} gave");
        match digest.matches(first) || only_names && digest.names == first.names {
            true => _ = self.unmatched.remove(&epoch),
            false if build == issuer.build => {
                return Err(Stop::Changed(changed("this same build")));
            }
            false => return Err(Stop::Disagrees(changed(&format!("build {build}")))),
        }
        Ok(true)
    }

    pub fn have_matched(&self) -> bool {
        self.unmatched.is_empty()
    }

    /// The oldest epoch whose answers wait for a receipt.
    pub fn oldest_missing(&self) -> Option<Epoch> {
        self.missing.keys().next().copied()
    }

    pub fn newest_missing(&self) -> Option<Epoch> {
        self.missing.keys().next_back().copied()
    }

    /// Since when the oldest has waited, if the receipt is not merely unread.
    pub fn missed_since(&self) -> Option<Duration> {
        self.missing.values().next().map(|it| it.since).filter(|_| self.reached_end)
    }

    /// Whether to read on for receipts and claims, though there is no room for batches. Such a read
    /// waits at the lane's end, so it is made there only if a record is sure to come.
    pub fn are_sought(&self, context: &Context) -> bool {
        let needs_all = context.setup.issuer.is_fenced || !context.builds.is_named();
        !self.missing.is_empty()
            || context.builds.bid.is_some_and(|bid| bid > self.claim)
            || needs_all && !self.reached_end
    }

    /// An epoch after `released` that this build may have answered in an earlier run.
    pub fn beyond(&self, released: Epoch) -> Option<Epoch> {
        let unread = (!self.reached_end).then_some(released.next());
        Some(self.newest_own).filter(|&it| it > released).or(unread)
    }

    /// Appends the claim or the receipts that are due, and forgets those of done epochs.
    pub fn advance(&mut self, leads: bool, context: &mut Context) {
        while let Some(done) = self.logged.first_entry().filter(|it| *it.key() <= context.done) {
            self.unmatched.remove(&done.remove_entry().0);
        }
        if self.deadline(leads, context) > context.now {
            return;
        }
        let mut record = Receipts { claim: context.builds.candidacy.claim, list: Vec::new() };
        if context.builds.is_named() {
            // Once one is late, those that could still wait go with it.
            let is_due = |it: &&mut Missing| it.due_at(Duration::ZERO, context) <= context.now;
            for missing in self.missing.values_mut().filter(is_due) {
                missing.appended_at = Some(context.now);
                record.list.push(missing.receipt);
            }
        } else if let Some(bid) = context.builds.bid {
            (record.claim, self.bid) = (bid, Some((bid, context.now)));
        }
        let batch = record.encode(context.setup.ledger, self.lane);
        context.log(LogCommand::Append { lane: self.lane, batch });
    }

    pub fn deadline(&self, leads: bool, context: &Context) -> Duration {
        let longest = if leads { Duration::ZERO } else { context.settings().takeover_after };
        let patience = longest.min(self.usual_wait * 2 + longest / 8);
        let due_at = match context.builds.is_named() {
            true => self.missing.values().map(|it| it.due_at(patience, context)).min(),
            false => context.builds.bid.filter(|&bid| bid > self.claim).map(|bid| match self.bid {
                Some((last, at)) if last == bid => at + context.settings().append_again_after,
                _ => context.now,
            }),
        };
        due_at.filter(|_| self.reached_end).unwrap_or(Duration::MAX)
    }
}
