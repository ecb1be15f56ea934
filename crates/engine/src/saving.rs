//! A replica's side of checkpoints: handing over parts, and noticing when it has been left behind.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::{Epoch, LaneState, Results};

use crate::context::Context;
use crate::shard::Shard;
use crate::{KeyRecords, MeshCommand, Output, Part, SetAside, Shown, topics};

/// The index of the payloads that are kept on disk may take this, or a quarter of the room for what
/// is unsaved if that is more.
const LEAST_INDEX_ROOM_BYTES: u64 = 16 << 20;

/// A new replica has yet to connect, check its lanes and warm up, all of which is slow on busy cores.
/// A state sync would only begin that again. So while a sibling lives, it gets this many times the
/// usual patience.
const PATIENCE_AT_THE_START: u32 = 8;

/// An epoch that still moves gets this many times that patience. After that a state sync is quicker.
const PATIENCE_WITH_A_SLOW_EPOCH: u32 = 8;

pub(crate) struct Saving {
    started_at: Duration,
    /// The checkpoint in the state store.
    pub stored: Epoch,
    /// The last checkpoint that this replica has passed.
    passed: Epoch,
    /// The results, the keys and the records of native topics since then, and their size.
    results: Vec<Results>,
    keys: Vec<KeyRecords>,
    shown: Vec<Shown>,
    results_bytes: u64,
    /// Parts that some lane may yet contradict, oldest first.
    held: VecDeque<Part>,
    /// The size of the results in each part that was handed over and is not yet complete.
    incomplete: VecDeque<(Epoch, u64)>,
    /// The last part that was handed over, unless it ends the configuration.
    handed_over: Epoch,
    wish: SetAside,
    /// Since when the replica has been behind a complete checkpoint without finishing an epoch.
    stuck_since: Option<Duration>,
}

impl Saving {
    pub fn new(checkpoint: Epoch, now: Duration) -> Saving {
        Saving {
            started_at: now,
            stored: checkpoint,
            passed: checkpoint,
            results: Vec::new(),
            keys: Vec::new(),
            shown: Vec::new(),
            results_bytes: 0,
            held: VecDeque::new(),
            incomplete: VecDeque::new(),
            handed_over: checkpoint,
            wish: SetAside::default(),
            stuck_since: None,
        }
    }

    /// Keeps the records of the epoch that is about to be done.
    pub fn keep_shown(&mut self, shown: Vec<Shown>) {
        self.results_bytes += shown.iter().map(topics::own_bytes).sum::<usize>() as u64;
        self.shown.extend(shown);
    }

    /// The part that this epoch has just ended in, with its records, if it has native topics.
    pub fn part_with_topics(&mut self, epoch: Epoch) -> Option<(&mut Part, Vec<Shown>)> {
        let part = self.held.back_mut().filter(|part| part.epoch == epoch)?;
        let has_topics = part.lanes.iter().any(|lane| lane.topics_history.is_some());
        has_topics.then(|| (part, std::mem::take(&mut self.shown)))
    }

    /// Notes the epoch that was just done, and says whether it ends in a checkpoint.
    pub fn handle_done(
        &mut self,
        time: LedgerTime,
        lanes: Vec<LaneState>,
        (results, keys): (Vec<Results>, Vec<KeyRecords>),
        shard: &mut Shard,
    ) -> bool {
        let Context { done: epoch, complete, now, .. } = shard.context;
        self.stuck_since = (complete > epoch).then_some(now);
        // A lane also keeps each posted event's answer, which is no larger than its rendered record.
        let size = |it: &Results| {
            it.bytes() + if it.partition.is_posted() { it.rendered_bytes() } else { 0 }
        };
        let sizes = results.iter().map(size).chain(keys.iter().map(KeyRecords::bytes));
        self.results_bytes += sizes.sum::<usize>() as u64;
        self.results.extend(results);
        self.keys.extend(keys);
        if let Some(rows) = shard.rows.frozen_at(epoch, &shard.context) {
            let previous = std::mem::replace(&mut self.passed, epoch);
            if planted!("payloads-are-retired-too-early") {
                shard.context.mesh(MeshCommand::Retire(epoch));
            }
            let (results, keys) =
                (std::mem::take(&mut self.results), std::mem::take(&mut self.keys));
            let results_bytes = std::mem::take(&mut self.results_bytes);
            self.incomplete.extend((epoch > complete).then_some((epoch, results_bytes)));
            let ends_configuration = shard.context.last == Some(epoch);
            let silent_replicas = shard.exchange.peers.silent_siblings(&shard.context);
            let is_own = !shard.context.builds.is_shadowing();
            let part = Part {
                build: is_own.then_some(shard.context.setup.issuer.build),
                epoch,
                previous,
                time,
                ends_configuration,
                lanes,
                results,
                keys,
                topics: None,
                silent_replicas,
                rows,
            };
            self.held.push_back(part);
        }
        self.passed == epoch
    }

    /// Hands over the parts that every lane has receipts for. Another build may yet run any later
    /// epoch otherwise. A part of a complete checkpoint is only compared, so it need not wait.
    pub fn hand_over(&mut self, vouched: Epoch, context: &mut Context) {
        let last = vouched.max(context.complete);
        let is_due = |part: &mut Part| part.epoch <= last || planted!("a-part-is-saved-unvouched");
        while let Some(part) = self.held.pop_front_if(is_due) {
            if !part.ends_configuration {
                self.handed_over = part.epoch;
            }
            context.output(Output::Save(part));
        }
    }

    /// Asks for the waiting parts to be set aside, once some node `is_short` of memory or has begun to.
    pub fn consider_setting_aside(&mut self, is_short: bool, shard: &mut Shard) {
        let Shard { context, exchange, .. } = shard;
        if self.handed_over <= context.saved() {
            return;
        }
        let newest = exchange.peers.newest_set_aside(context).max(context.set_aside);
        let wish = SetAside { up_to: self.handed_over, outage_is_known: newest > context.complete };
        let index_room_bytes = LEAST_INDEX_ROOM_BYTES.max(context.settings().unsaved_bytes / 4);
        if (is_short || wish.outage_is_known)
            && exchange.index_bytes() < index_room_bytes
            && std::mem::replace(&mut self.wish, wish) != wish
        {
            context.output(Output::SetAside(wish));
        }
    }

    pub fn handle_set_aside(&mut self, part: Epoch, shard: &mut Shard) {
        shard.context.set_aside = part;
        shard.rows.forget_set_aside(part);
        self.incomplete.retain(|(epoch, _)| *epoch > part);
    }

    /// Notes that a checkpoint is complete, and says whether that is news.
    pub fn handle_complete(&mut self, complete: Epoch, context: &mut Context) -> bool {
        if complete <= context.complete {
            return false;
        }
        context.complete = complete;
        context.learn_begun(complete);
        context.output(Output::Complete(complete));
        context.mesh(MeshCommand::Retire(complete));
        self.incomplete.retain(|(epoch, _)| *epoch > complete);
        if complete > context.done {
            self.stuck_since.get_or_insert(context.now);
        }
        true
    }

    /// What this replica must keep in memory until another checkpoint is complete or set aside.
    pub fn unsaved_bytes(&self, shard: &Shard) -> u64 {
        // A table that is evicted fills the open generation, also while no epoch runs. Counting that
        // could hold back the very epoch that the next checkpoint needs.
        let Context { complete, done, begun, .. } = shard.context;
        if complete > done || shard.context.saved() == begun {
            return 0;
        }
        let handed_over: u64 = self.incomplete.iter().map(|(_, bytes)| bytes).sum();
        let rows = shard.rows.bytes_after(shard.context.saved());
        let timers = shard.timers.as_ref().map_or(0, |timers| timers.unsearched_bytes());
        rows + timers + shard.exchange.kept_bytes() + self.results_bytes + handed_over
    }

    /// Whether the results of several parts fill their memory. Backpressure allows only one such part,
    /// but it does not slow a replay. Every shard has passed those parts, so they can be completed or
    /// set aside without any further epoch.
    pub fn is_overrun(&self, context: &Context) -> bool {
        let waiting = self.incomplete.iter().take_while(|(epoch, _)| *epoch <= self.handed_over);
        waiting.clone().count() > 1
            && waiting.map(|(_, bytes)| bytes).sum::<u64>() > context.settings().unsaved_bytes
    }

    /// When to give up replaying. Peers and the log drop what a complete checkpoint covers, and
    /// nobody says so: a replica that needs such things simply gets stuck.
    pub fn state_sync_at(&self, Shard { context, exchange, .. }: &Shard) -> Duration {
        if context.configuration_is_over || context.is_beyond_configuration(context.complete.next())
        {
            return context.now;
        }
        let Some(since) = self.stuck_since else { return Duration::MAX };
        let patience = context.settings().state_sync_after;
        // An epoch whose rows, payloads or jobs still arrive is slow, and not stuck.
        let moved_at = context.open.values().next().map_or(since, |it| it.moved_at.max(since));
        let start_ends = self.started_at + patience * PATIENCE_AT_THE_START;
        let has_sibling_until = exchange.peers.has_sibling_until(self.started_at, context);
        let gives_up_at = (moved_at + patience).min(since + patience * PATIENCE_WITH_A_SLOW_EPOCH);
        // Peers have dropped the payloads that the checkpoint covers, so no wait would bring one.
        if exchange.wanted(context.done.next()).next().is_some() {
            return gives_up_at;
        }
        gives_up_at.max(start_ends.min(has_sibling_until))
    }
}
