//! Logs an epoch that took far longer than usual, with its stage and the machine that it waited for.
//!
//! A node knows only whom it waited for itself, and that machine may have waited for another. All
//! nodes log the same epoch number, so an operator can follow the chain to its end.

use std::time::Duration;

use ledgerline_config::identity::Member;
use ledgerline_engine::{Awaited, Trace};
use ledgerline_protocol::NodeId;

use crate::log::Order;
use crate::metrics::Passage;

/// An epoch is slow if it takes this many times the usual, and at least [`LEAST_SLOW`].
const TIMES_USUAL: u32 = 4;
const LEAST_SLOW: Duration = Duration::from_millis(100);
/// The usual time is a moving average over about this many epochs.
const AVERAGED_EPOCHS: u32 = 256;
/// After a line, only an epoch that is twice as slow again gets one within this time.
const QUIET_FOR: Duration = Duration::from_secs(2);
/// While epochs run, the engine's thread wakes this often, to notice if the process stands still.
const WAKE_EVERY: Duration = Duration::from_millis(25);

/// Judges one replica's epochs. Times are on the replica's clock.
pub struct SlowEpochs {
    members: Vec<Member>,
    usual: Duration,
    last_done_at: Duration,
    /// When the last line was written, and how long its epoch took.
    last_line: Option<(Duration, Duration)>,
    unlogged: u64,
    /// When the engine's thread last stood still, for how long, and whether it was at work.
    standstill: (Duration, Duration, bool),
}

impl SlowEpochs {
    /// For a configuration with these nodes.
    pub fn new(members: Vec<Member>) -> SlowEpochs {
        let (usual, last_done_at, last_line, unlogged, standstill) = Default::default();
        SlowEpochs { members, usual, last_done_at, last_line, unlogged, standstill }
    }

    /// The longest that the engine's thread should sleep.
    pub(super) fn longest_sleep(&self, now: Duration) -> Duration {
        if now < self.last_done_at + QUIET_FOR { WAKE_EVERY } else { QUIET_FOR }
    }

    /// The engine's thread took no input from `from` until `now`, as it was at work or woke late.
    pub fn note_standstill(&mut self, from: Duration, now: Duration, was_busy: bool) {
        if now >= from + WAKE_EVERY {
            self.standstill = (now, now - from, was_busy);
        }
    }

    /// Takes an epoch that is done, and returns the line to log for it, if any.
    pub fn judge(&mut self, trace: &Trace, now: Duration, log: &dyn Order) -> Option<String> {
        let (passage, usual) = (Passage::of(trace), self.usual);
        let (took, limit) = (passage.took() + trace.held_back, LEAST_SLOW.max(usual * TIMES_USUAL));
        let usual_or_first = if usual.is_zero() { took.min(limit) } else { usual };
        self.usual = (usual_or_first * (AVERAGED_EPOCHS - 1) + took.min(limit)) / AVERAGED_EPOCHS;
        self.last_done_at = now;
        if took < limit || usual.is_zero() {
            return None;
        }
        if self.last_line.is_some_and(|(at, last)| now < at + QUIET_FOR && took < last * 2) {
            self.unlogged += 1;
            return None;
        }
        self.last_line = Some((now, took));
        let (stage, in_stage) = passage.stages().max_by_key(|(_, took)| *took)?;
        let mut line = format!(
            "slow epoch {} took {} ms, where {} ms is usual. Its longest stage was `{stage}`, with {} ms",
            trace.epoch,
            took.as_millis(),
            usual.as_millis(),
            in_stage.as_millis()
        );
        if let Some((awaited, waited)) = trace.longest_wait {
            let awaited = self.describe(awaited, log);
            line += &format!(", and its longest wait was {} ms for {awaited}", waited.as_millis());
        }
        if !trace.held_back.is_zero() {
            line += &format!(
                ". Before it, new events waited {} ms for a checkpoint to free some node's memory",
                trace.held_back.as_millis()
            );
        }
        let (stood_until, stood_for, was_busy) = self.standstill;
        if Some(stood_until) >= trace.begun && !stood_for.is_zero() {
            let why = if was_busy { "was busy or stopped" } else { "was not scheduled" };
            let ms = stood_for.as_millis();
            line += &format!(". This node's own engine thread {why} for {ms} ms at a stretch");
        }
        if let unlogged @ 1.. = std::mem::take(&mut self.unlogged) {
            line += &format!(". Slow epochs left out since the last such line: {unlogged}");
        }
        Some(line)
    }

    fn describe(&self, awaited: Awaited, log: &dyn Order) -> String {
        match awaited {
            Awaited::Takeover(lane, node) => {
                format!("{} to fill lane {lane}, which this node then took over", self.name(node))
            }
            Awaited::Batch(lane, node) => {
                let leader = log.leader_of(lane).map(|name| format!(" through log server {name}"));
                let (node, leader) = (self.name(node), leader.unwrap_or_default());
                format!("the batch of lane {lane}, which {node} appended{leader}")
            }
            Awaited::Receipt(lane) => {
                let leader = log.leader_of(lane).map(|name| format!(" from log server {name}"));
                format!("the receipt for the results of lane {lane}{}", leader.unwrap_or_default())
            }
            Awaited::Payload(step, node) => {
                format!("the {step:?} payload from {}", self.name(node))
            }
            Awaited::Job => "this node's own worker threads".into(),
            Awaited::Rows => "rows from this node's state store".into(),
            Awaited::Ingestion => "this node's state store to take in a checkpoint".into(),
        }
    }

    fn name(&self, node: NodeId) -> String {
        let member = self.members.iter().find(|member| member.id == node);
        member.map_or_else(|| node.to_string(), |member| member.name.clone())
    }
}
