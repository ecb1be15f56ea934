//! What a replica does about its [build's standing](crate::builds): telling its peers, restarting
//! with them, and stopping alone.

use std::time::Duration;

use ledgerline_protocol::{Candidacy, Epoch, Message, NodeId, Pedigree, Progress};

use super::Replica;
use crate::builds::{BEAT, Evidence};
use crate::shard::Shard;
use crate::{Output, Stop};

impl Replica {
    /// The last epoch whose writes are known to be those of the ledger. A later checkpoint may be
    /// another build's, so restoring it need not undo what this replica wrote after that epoch.
    pub fn vouched(&self) -> Epoch {
        let builds = &self.shard.context.builds;
        let agreed = if builds.is_shadowing() { Epoch(0) } else { builds.agreed_through() };
        agreed.max(self.saving.stored)
    }

    /// Whether the other replicas of its build restart along with it. See [`Issuer`](crate::Issuer).
    pub fn regroups(&self) -> bool {
        let context = &self.shard.context;
        context.builds.regroups || context.builds.is_stranded(context.complete, context.now)
    }

    /// Whether it has read a batch of a later configuration, whose first checkpoint was complete then.
    pub fn has_met_successor(&self) -> bool {
        self.shard.context.configuration_is_over
    }

    pub(super) fn handle_progress(&mut self, from: NodeId, pedigree: Pedigree, progress: Progress) {
        let Shard { context, exchange, .. } = &mut self.shard;
        let was_source = context.builds.takes_from(from, pedigree);
        context.learn_begun(progress.begun);
        context.builds.note_progress(from, pedigree, &progress, context.now);
        context.builds.note_done(context.done);
        if !was_source && context.builds.takes_from(from, pedigree) {
            exchange.ask_again(from, context);
        }
        self.handle_complete(progress.complete);
        self.shard.exchange.peers.note_progress(from, progress, &self.shard.context);
        self.review_build();
    }

    /// Takes in what the lanes and the peers have shown since the last call.
    pub(super) fn review_build(&mut self) {
        let Shard { context, exchange, .. } = &mut self.shard;
        let receipts = self.lanes.iter().map(|lane| &lane.receipts);
        let claims = receipts.clone().map(|it| it.claim);
        let missed_since = receipts.clone().filter_map(|it| it.missed_since()).min();
        let evidence = Evidence {
            claims: claims.clone().min().zip(claims.max()),
            has_matched: receipts.clone().all(|it| it.have_matched()),
            reached_end: receipts.clone().all(|it| it.reached_end),
            receipt_wait: missed_since.map_or(Duration::ZERO, |since| context.now - since),
        };
        let is_leaving = self.leavers.nodes().any(|node| node == context.setup.node);
        context.builds.candidacy.is_leaving = is_leaving;
        let was_shadowing = context.builds.is_shadowing();
        context.builds.review(&evidence, context.now);
        if let Some(reason) = &context.setup.issuer.refusal
            && context.builds.would_succeed_another(&evidence, context.now)
        {
            let stop = Stop::Refused(reason.clone());
            return self.stop(stop);
        }
        // Some shard may have to match a receipt of an epoch that only a wider window has reached.
        if context.builds.has_long_awaited_name(&evidence) {
            context.window_widened_to = context.begun;
        }
        if context.builds.is_shadowing() && !was_shadowing {
            context.layout().all_nodes().for_each(|node| exchange.ask_again(node, context));
        }
        let news = Candidacy { agreed: Default::default(), ..context.builds.candidacy };
        if std::mem::replace(&mut self.told_candidacy, news) != news {
            self.tell_everyone_of_progress();
        }
        self.saving.hand_over(self.vouched(), &mut self.shard.context);
    }

    pub(super) fn tell_everyone_of_progress(&mut self) {
        let progress = self.progress();
        self.shard.context.tell_everyone(Message::Progress(progress));
    }

    /// When to [`beat`](Self::beat) next.
    pub(super) fn beat_at(&self) -> Duration {
        let builds = &self.shard.context.builds;
        let is_calm = builds.is_named() && !builds.candidacy.is_contested;
        let interval = if is_calm { self.shard.context.settings().progress_interval } else { BEAT };
        self.beaten_at + interval
    }

    /// Looks at the peers' silences, and tells them that this replica lives.
    pub(super) fn beat(&mut self) {
        self.beaten_at = self.shard.context.now;
        self.review_build();
        let progress = self.progress();
        let Shard { context, exchange, .. } = &mut self.shard;
        if context.builds.candidacy.is_contested {
            exchange.tell_progress(progress, context);
            context.tell(context.siblings(), Message::Progress(progress));
        }
        if self.must_regroup() {
            self.ended = true;
            self.shard.context.output(Output::StateSync);
        } else if self.shard.context.builds.regroups && self.shard.context.builds.cut.is_none() {
            self.want_checkpoint(self.shard.context.begun.next());
        }
    }

    /// Whether to start again from the newest checkpoint, along with this build's other replicas.
    fn must_regroup(&self) -> bool {
        let context = &self.shard.context;
        let (builds, now) = (&context.builds, context.now);
        if !builds.regroups {
            return builds.is_stranded(context.complete, now);
        }
        let patience = context.settings().state_sync_after;
        let is_stuck = context.open.values().next().is_some_and(|it| it.moved_at + patience <= now);
        builds.cut.is_some_and(|cut| self.saving.stored >= cut)
            || is_stuck && builds.cut != Some(context.done)
            || builds.holds_claim()
            || !builds.named_is_everywhere(now)
    }

    /// Only the named build's replicas halt the ledger when they differ. Others stop alone.
    pub(super) fn blame(&self, stop: Stop) -> Stop {
        let builds = &self.shard.context.builds;
        match stop {
            // A replica that has restarted meets its build's receipts before it is named again.
            Stop::Changed(_) if builds.resumes_own_work() => stop,
            Stop::Diverged(reason) | Stop::Changed(reason) if !builds.is_named() => {
                Stop::Disagrees(reason)
            }
            other => other,
        }
    }
}
