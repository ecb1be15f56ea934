//! A node's side of the batches that its own clients have produced.
//!
//! A batch goes to every replica of its lane, so the failure of one delays nothing. If no verdict
//! comes soon, the courier inquires, and sends the batch again only to a replica that lacks it.
//! Overload waits here, behind a window for each lane, and is never refused. Producers take turns
//! there, and one that has nothing waiting may go a little beyond the window.
//!
//! A gap may only mean that the mesh has lost the batch before. So a client hears of one only if it
//! was found in a copy that was sent when none of that producer's earlier batches was pending.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::topics::{ProduceReply, Produced, ProducerId, Verdict};
use ledgerline_protocol::{LaneId, Message, NodeId};

use crate::Output;
use crate::context::Context;
use crate::turns::Turns;

/// A verdict is overdue after this many times the wait for a posted request's answer.
const OVERDUE_AFTER: u32 = 4;
/// The most copies in one inquiry.
const MOST_INQUIRED: usize = 4096;
/// One part in so many of a window is added for producers that have nothing waiting.
const SPARE_PARTS: usize = 4;
/// A message of batches is closed once it has this much.
const MESSAGE_BYTES: usize = 256 << 10;
/// A replica gives a batch up after this long. A gateway that was cut off for much longer could
/// send a batch that was taken once, when its producer has been forgotten.
pub const PRODUCE_PATIENCE: Duration = Duration::from_secs(300);

/// A message for one of a lane's replicas, or for all.
pub(crate) type Sending = (LaneId, Option<NodeId>, Message);

#[derive(Default)]
pub(crate) struct ProduceCourier {
    lanes: BTreeMap<LaneId, Window>,
    outbox: Vec<Sending>,
    /// When there is next something to do.
    deadline: Option<Duration>,
}

/// The batches for one lane that have no verdict. The shell bounds them.
#[derive(Default)]
struct Window {
    /// By their tickets' numbers.
    sent: BTreeMap<u64, Pending>,
    sent_bytes: usize,
    /// Likewise.
    unsent: BTreeMap<u64, Pending>,
    turns: Turns<ProducerId>,
    /// The producers that had nothing waiting when their oldest unsent batch came.
    prompt: BTreeSet<ProducerId>,
    /// Whether any may [be early](Pending::is_early).
    has_early: bool,
    inquire_at: Duration,
}

struct Pending {
    copy: Produced,
    arrived_at: Duration,
    /// Whether this attempt is known to have been sent as its producer's oldest.
    is_oldest: bool,
    /// Whether this attempt has met a gap that proves nothing.
    is_early: bool,
    /// A bit for each replica that has been sent it since the last inquiry.
    resent_to: u32,
}

impl ProduceCourier {
    pub fn handle_batches(&mut self, batches: Vec<Produced>, context: &Context) {
        for copy in batches {
            let window = self.lanes.entry(context.layout().lane_of(copy.partition)).or_default();
            let (arrived_at, is_oldest, is_early) = (context.now, false, false);
            let (producer, number) = (copy.stamp.producer, copy.ticket.number);
            window.prompt.extend((!window.turns.has_line(producer)).then_some(producer));
            window.turns.insert(producer, number);
            window
                .unsent
                .insert(number, Pending { copy, arrived_at, is_oldest, is_early, resent_to: 0 });
        }
        self.deadline = Some(context.now);
    }

    /// Forgets these batches, and has their lanes' replicas do so too.
    pub fn handle_withdrawn(&mut self, numbers: Vec<u64>, context: &Context) {
        let numbers = BTreeSet::from_iter(numbers);
        for (&lane, window) in &mut self.lanes {
            numbers.iter().for_each(|&number| drop(window.take_unsent(number)));
            let mut sent = Vec::new();
            for (number, pending) in
                window.sent.extract_if(.., |number, _| numbers.contains(number))
            {
                window.sent_bytes -= pending.copy.sent_bytes();
                sent.push(number);
            }
            if !sent.is_empty() {
                self.outbox.push((lane, None, Message::ProduceWithdrawal(lane, sent)));
                send(&mut self.outbox, (lane, None), window.try_early_ones_again());
            }
        }
        self.deadline = Some(context.now);
    }

    pub fn handle_replies(
        &mut self,
        (from, lane): (NodeId, LaneId),
        replies: Vec<ProduceReply>,
        context: &mut Context,
    ) {
        let Some(window) = self.lanes.get_mut(&lane) else { return };
        let (mut verdicts, mut wanted) = (Vec::new(), Vec::new());
        let replica = 1 << (u32::from(from.replica) % u32::BITS);
        for ProduceReply { number, attempt, verdict } in replies {
            let Some(pending) = window.sent.get_mut(&number) else { continue };
            let is_current = attempt == pending.copy.attempt;
            let is_proof = is_current && pending.is_oldest || planted!("a-lost-batch-is-a-gap");
            match verdict {
                None if pending.resent_to & replica != 0 => {}
                None => {
                    pending.resent_to |= replica;
                    wanted.push(pending.copy.clone());
                }
                Some(Verdict::Gap) if !is_proof => {
                    pending.is_early |= is_current;
                    window.has_early |= is_current;
                }
                Some(_) => {
                    window.sent_bytes -= pending.copy.sent_bytes();
                    window.sent.remove(&number);
                    verdicts.push((number, verdict));
                }
            }
        }
        if !wanted.is_empty() || window.has_early || !window.unsent.is_empty() {
            self.deadline = Some(context.now);
        }
        send(&mut self.outbox, (lane, Some(from)), wanted);
        send(&mut self.outbox, (lane, None), window.try_early_ones_again());
        if !verdicts.is_empty() {
            context.output(Output::Produced(verdicts));
        }
    }

    /// What is due to be sent.
    pub fn poll(&mut self, context: &mut Context) -> Vec<Sending> {
        let (now, wait) = (context.now, context.settings().inquire_after * OVERDUE_AFTER);
        if self.deadline() > now {
            return Vec::new();
        }
        for (&lane, window) in &mut self.lanes {
            window.give_up_old_ones(context);
            if window.sent.is_empty() {
                window.inquire_at = now + wait;
            } else if window.inquire_at <= now {
                window.inquire_at = now + wait;
                let copies = window.inquire(now.saturating_sub(wait));
                let inquiry = (!copies.is_empty()).then_some(Message::ProduceInquiry(lane, copies));
                self.outbox.extend(inquiry.map(|it| (lane, None, it)));
            }
            // Several gateways share a lane's room.
            let fitting = window.fill(context.settings().post_buffer_bytes / 4);
            send(&mut self.outbox, (lane, None), fitting);
        }
        self.lanes.retain(|_, window| !window.sent.is_empty());
        self.deadline = self.lanes.values().map(|window| window.inquire_at).min();
        std::mem::take(&mut self.outbox)
    }

    pub fn deadline(&self) -> Duration {
        self.deadline.unwrap_or(Duration::MAX)
    }
}

impl Window {
    /// Takes batches in for as long as it holds no more than this.
    fn fill(&mut self, most_bytes: usize) -> Vec<Produced> {
        let mut copies = Vec::new();
        let prompt = std::mem::take(&mut self.prompt);
        while self.sent_bytes <= most_bytes + most_bytes / SPARE_PARTS
            && (self.sent_bytes <= most_bytes || !prompt.is_empty())
            && let Some((producer, number)) = self
                .turns
                .next(|producer| self.sent_bytes <= most_bytes || prompt.contains(&producer))
        {
            self.turns.charge(producer, self.unsent[&number].copy.stamp.count as usize);
            let pending = self.take_unsent(number).expect("it has a turn");
            self.sent_bytes += pending.copy.sent_bytes();
            copies.push(pending.copy.clone());
            self.sent.insert(number, pending);
        }
        copies
    }

    fn take_unsent(&mut self, number: u64) -> Option<Pending> {
        let pending = self.unsent.remove(&number)?;
        self.turns.remove(pending.copy.stamp.producer, number);
        Some(pending)
    }

    fn inquire(&mut self, arrived_by: Duration) -> Vec<(u64, u32)> {
        let overdue = self.sent.values_mut().take_while(|it| it.arrived_at <= arrived_by);
        let inquire = |pending: &mut Pending| {
            pending.resent_to = 0;
            (pending.copy.ticket.number, pending.copy.attempt)
        };
        overdue.filter(|it| !it.is_early).take(MOST_INQUIRED).map(inquire).collect()
    }

    /// Once a producer's oldest batch is an early one, all of its batches go again. Otherwise each
    /// that is under way would meet the gap that the one before has left, without end.
    fn try_early_ones_again(&mut self) -> Vec<Produced> {
        let (mut restarts, mut copies) = (BTreeMap::new(), Vec::new());
        if !std::mem::take(&mut self.has_early) {
            return copies;
        }
        for pending in self.sent.values_mut() {
            let flow = (pending.copy.partition, pending.copy.stamp.producer);
            let is_oldest = !restarts.contains_key(&flow);
            if *restarts.entry(flow).or_insert(pending.is_early) {
                pending.copy.attempt += 1;
                (pending.is_oldest, pending.is_early) = (is_oldest, false);
                copies.push(pending.copy.clone());
            }
            self.has_early |= pending.is_early;
        }
        copies
    }

    fn give_up_old_ones(&mut self, context: &mut Context) {
        let is_old = |pending: &Pending| pending.arrived_at + PRODUCE_PATIENCE <= context.now;
        let mut old = Vec::new();
        while let Some(entry) = self.sent.first_entry().filter(|entry| is_old(entry.get())) {
            self.sent_bytes -= entry.get().copy.sent_bytes();
            old.push((entry.remove_entry().0, None));
        }
        while let Some((&number, _)) =
            self.unsent.first_key_value().filter(|(_, first)| is_old(first))
        {
            self.take_unsent(number);
            old.push((number, None));
        }
        if !old.is_empty() {
            context.output(Output::Produced(old));
        }
    }
}

fn send(outbox: &mut Vec<Sending>, (lane, to): (LaneId, Option<NodeId>), copies: Vec<Produced>) {
    let mut copies = copies.into_iter();
    while copies.len() > 0 {
        let mut bytes = 0;
        let fits = |it: &&Produced| {
            let had_room = bytes < MESSAGE_BYTES;
            bytes += it.sent_bytes();
            had_room
        };
        let count = copies.as_slice().iter().take_while(fits).count();
        outbox.push((lane, to, Message::Produce(copies.by_ref().take(count).collect())));
    }
}
