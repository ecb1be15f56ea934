//! Which of a sequencer's replicas should append. Only speed depends on getting this right.
//!
//! The replica that appended the last batch leads, and announces its batches to its siblings until
//! they are in the log. A sibling steps in when the leading replica is silent though a batch is due
//! or under way. It is more patient with one that still speaks: when the log is slow, a second copy
//! only slows it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use ledgerline_protocol::{Epoch, LaneId, NodeId};

use crate::context::Context;

/// If an announced batch takes this many times the allowed silence, the leading replica may be cut
/// off from the log. It may also be the log that is slow, so each wrong guess doubles this, up to a
/// limit.
const PATIENCE_WITH_THE_LOG: RangeInclusive<u32> = 4..=32;
/// Nor is a batch late before twice the time that batches have lately taken. That time counts up
/// to this many times the allowed silence.
const SLOWEST_LOG: u32 = 128;
/// While the log is slow, the allowed silence grows up to this many times.
const PATIENCE_WITH_SILENCE: u32 = 8;
/// Wrong guesses are forgotten after this many times the allowed silence.
const GRUDGE: u32 = 80;
/// After so many batches of siblings without one announcement, the link between them is down.
const UNANNOUNCED_BATCHES: u32 = 8;
/// So it is if a sibling appends, though none has announced for this many times the allowed silence.
const UNHEARD_AFTER: u32 = 4;

pub(crate) struct Leadership {
    /// The replica whose batch counted last.
    replica: u8,
    /// This replica has stepped in, and has not heard from a sibling since.
    stepped_in: bool,
    /// Batches that siblings announced and that are not yet in the log, oldest first.
    announced: VecDeque<(Epoch, Duration)>,
    /// The last of those, also once this replica has stepped in.
    newest_announced: Epoch,
    /// Since when a batch has been due or under way without a word from the leading replica.
    silent_since: Option<Duration>,
    patience_with_the_log: u32,
    /// When a batch last counted.
    ordered_at: Duration,
    /// The longest recent wait for the next announced batch. It shrinks with every quicker one.
    log_delay: Duration,
    /// When this replica last stepped in for a batch that was late.
    doubted_at: Duration,
    /// How many batches of siblings have counted since any of them was last heard.
    unannounced: u32,
    /// When that was.
    heard_at: Duration,
}

impl Leadership {
    /// At first a sequencer's lanes are spread over its replicas.
    pub fn new(lane: LaneId, context: &Context) -> Leadership {
        let replica = (lane.0 % u16::from(context.layout().replicas)) as u8;
        Leadership {
            replica,
            stepped_in: false,
            announced: VecDeque::new(),
            newest_announced: Epoch(0),
            silent_since: None,
            patience_with_the_log: *PATIENCE_WITH_THE_LOG.start(),
            ordered_at: context.now,
            log_delay: Duration::ZERO,
            doubted_at: context.now,
            unannounced: 0,
            heard_at: context.now,
        }
    }

    pub fn is_this_replica(&self, context: &Context) -> bool {
        self.stepped_in || self.replica == context.setup.node.replica
    }

    /// Whether a sibling's batch of this epoch may be ahead of this replica's in the log.
    pub fn is_contested(&self, epoch: Epoch) -> bool {
        epoch <= self.newest_announced
    }

    /// The node whose batch counted last.
    pub fn last_author(&self, context: &Context) -> NodeId {
        NodeId { replica: self.replica, ..context.setup.node }
    }

    /// Whether a sibling has a batch under way.
    pub fn has_announced(&self) -> bool {
        !self.announced.is_empty()
    }

    /// Whether the siblings append, but are not heard. They then lack what this node has sent them.
    pub fn is_estranged(&self) -> bool {
        self.unannounced >= UNANNOUNCED_BATCHES
    }

    /// Whether this replica's batch counted last, and the author of one that did not is an unheard sibling.
    pub fn has_beaten_unheard(&self, author: u8, context: &Context) -> bool {
        let this = context.setup.node.replica;
        let silence = context.settings().takeover_after * UNHEARD_AFTER;
        self.replica == this && author != this && self.heard_at + silence <= context.now
    }

    /// Since when the log has owed the next announced batch. Batches wait behind one another.
    fn owed_since(&self) -> Option<Duration> {
        self.announced.front().map(|&(_, at)| at.max(self.ordered_at))
    }

    /// For how long the leading replica's work has been hidden, because it waits for the log.
    pub fn hidden_for(&self, now: Duration) -> Duration {
        self.owed_since().map_or(Duration::ZERO, |since| now - since)
    }

    pub fn handle_announced(&mut self, epoch: Epoch, logged: Epoch, context: &Context) {
        self.unannounced = 0;
        self.heard_at = context.now;
        // A replica that is cut off from the log announces for ever. So an announcement may end a
        // silence only if it also starts the wait for the log.
        let epoch = epoch.min(context.window_end());
        if epoch <= logged {
            return;
        }
        self.stepped_in = false;
        self.silent_since = None;
        self.newest_announced = self.newest_announced.max(epoch);
        if self.announced.back().is_none_or(|(newest, _)| epoch > *newest) {
            self.announced.push_back((epoch, context.now));
        }
    }

    pub fn handle_ordered(&mut self, epoch: Epoch, replica: u8, context: &Context) {
        let slowest = context.settings().takeover_after * SLOWEST_LOG;
        self.log_delay = self.hidden_for(context.now).min(slowest).max(self.log_delay * 7 / 8);
        self.ordered_at = context.now;
        self.replica = replica;
        let is_siblings = replica != context.setup.node.replica;
        self.unannounced = self.unannounced.saturating_add(is_siblings.into());
        // Its rival has lost to a batch that was under way, and so would the next.
        self.stepped_in &= !is_siblings || epoch > self.newest_announced;
        self.silent_since = None;
        self.announced.retain(|(announced, _)| *announced > epoch);
        if !is_siblings {
            self.newest_announced = Epoch(0);
        } else if self.newest_announced > epoch && self.announced.is_empty() {
            self.announced.push_back((self.newest_announced, context.now));
        }
    }

    /// Steps in if the leading replica has failed, and otherwise says when to look again. `due_at`
    /// is when the leading replica should next be heard from, if at all.
    pub fn watch(&mut self, due_at: Option<Duration>, context: &Context) -> Duration {
        let now = context.now;
        let due = due_at.is_some_and(|due_at| due_at <= now);
        self.silent_since = due.then(|| self.silent_since.unwrap_or(now));

        // With three replicas, the one after the leading replica gets the first chance.
        let replicas = u32::from(context.layout().replicas);
        let this = u32::from(context.setup.node.replica);
        let turn = (this + replicas - u32::from(self.replica) % replicas) % replicas;
        let patience = context.settings().takeover_after * turn;
        // A silent replica's batches may still be coming out of a slow log, ahead of any rival.
        let draining = if self.has_announced() { self.log_delay * 2 } else { Duration::ZERO };
        let silence = draining.clamp(patience, patience * PATIENCE_WITH_SILENCE);
        let silent_too_long = self.silent_since.map(|since| since + silence);
        if self.doubted_at + patience * GRUDGE <= now {
            self.patience_with_the_log = *PATIENCE_WITH_THE_LOG.start();
        }
        let late_after = (patience * self.patience_with_the_log).max(self.log_delay * 2 * turn);
        let lost = self.owed_since().map(|since| since + late_after);
        let step_in_at = silent_too_long.into_iter().chain(lost).min().unwrap_or(Duration::MAX);
        if lost.is_some_and(|lost| lost <= now) {
            // If the guess is right, this replica takes the lead and has no need of patience.
            self.patience_with_the_log =
                (2 * self.patience_with_the_log).min(*PATIENCE_WITH_THE_LOG.end());
            self.doubted_at = now;
        }
        if step_in_at <= now {
            self.step_in();
        }
        due_at.filter(|_| !due).map_or(step_in_at, |due_at| due_at.min(step_in_at))
    }

    pub fn step_in(&mut self) {
        self.stepped_in = true;
        self.silent_since = None;
        self.announced.clear();
    }
}
