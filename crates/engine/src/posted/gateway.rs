//! A node's side of the requests that its own clients have posted.
//!
//! A request goes to every replica of its lane, so the failure of one delays nothing. If no answer
//! comes soon, the gateway inquires, and sends the events again only when a replica lacks them.
//!
//! Once the events have left, no refusal proves that they will not run. So overload is turned away
//! before that: while a lane says that it is busy, a new request is first only an inquiry. That
//! still gets the answer if the key has one.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::LaneId;
use ledgerline_protocol::posted::{Inquiry, Post, PostOutcome, PostReply};

use crate::Output;
use crate::context::Context;

/// The wait between inquiries doubles, up to this many times the first.
const LONGEST_WAIT: u32 = 16;
/// A lane that was busy, and is then silent for this many times the first wait, gets events again.
const BUSY_FOR: u32 = 10;
/// Once an answer is this many times that late, clients hedge. So new requests inquire first.
const LATE_AFTER: u32 = 4;

/// Something for every replica of a lane.
pub(crate) enum Sending {
    Post(Post),
    Inquiries(Vec<Inquiry>),
}

#[derive(Default)]
pub(crate) struct Courier {
    pub outbox: Vec<(LaneId, Sending)>,
    /// By ticket number. The shell bounds them, and withdraws those that it gives up on.
    pending: BTreeMap<u64, Pending>,
    /// The lanes that were busy when last heard from, and how long their silence is waited out.
    busy_until: BTreeMap<LaneId, Duration>,
    /// When to look for overdue answers, if any request is pending.
    look_at: Duration,
}

struct Pending {
    post: Post,
    lane: LaneId,
    answered_lines: u16,
    was_sent: bool,
    /// Several replicas may want the events after one inquiry, and one sending serves them all.
    has_inquired: bool,
    arrived_at: Duration,
    wait: Duration,
    inquire_at: Duration,
}

impl Courier {
    pub fn handle_post(&mut self, post: Post, is_new: bool, context: &Context) {
        let (lane, now) = (context.layout().lane_of_key(post.request.key), context.now);
        let wait = context.settings().inquire_after;
        let mut pending = Pending {
            post,
            lane,
            answered_lines: 0,
            was_sent: !is_new,
            has_inquired: false,
            arrived_at: now,
            wait,
            inquire_at: now + wait,
        };
        let is_busy = self.busy_until.contains_key(&lane);
        let is_late = |oldest: &Pending| oldest.arrived_at + wait * LATE_AFTER <= now;
        if is_busy || pending.post.request.is_keyed && self.pending.values().take(1).any(is_late) {
            // Unless the lane is busy, it may now run this copy on the events of another.
            pending.was_sent |= !is_busy;
            self.outbox.push((lane, Sending::Inquiries(vec![pending.inquire()])));
        } else {
            self.outbox.push(pending.send());
        }
        if self.pending.is_empty() {
            self.look_at = pending.inquire_at;
        }
        self.pending.insert(pending.post.request.ticket.number, pending);
    }

    pub fn handle_withdrawn(&mut self, number: u64) {
        self.pending.remove(&number);
    }

    pub fn handle_replies(&mut self, mut replies: Vec<PostReply>, context: &mut Context) {
        replies.retain(|reply| self.is_news(reply, context));
        if !replies.is_empty() {
            context.output(Output::Posted(replies));
        }
    }

    /// Acts on a reply, and says whether the client should hear of it.
    fn is_news(&mut self, PostReply { number, outcome }: &PostReply, context: &Context) -> bool {
        let Some(pending) = self.pending.get_mut(number) else { return false };
        let is_last = match *outcome {
            PostOutcome::Ran { first_line, count, .. } => {
                let left = pending.post.request.lines - pending.answered_lines;
                if first_line != pending.answered_lines || count > left {
                    return false;
                }
                pending.answered_lines += count;
                pending.wait = context.settings().inquire_after;
                pending.inquire_at = context.now + pending.wait;
                count == left
            }
            PostOutcome::KeyReused | PostOutcome::Expired | PostOutcome::Stale => true,
            PostOutcome::Busy => {
                let until = context.now + context.settings().inquire_after * BUSY_FOR;
                self.busy_until.insert(pending.lane, until);
                if pending.was_sent && !planted!("a-busy-lane-refuses-what-it-holds") {
                    return false;
                }
                true
            }
            PostOutcome::Wanted => {
                if !pending.was_sent {
                    self.busy_until.remove(&pending.lane);
                }
                self.outbox.extend(pending.has_inquired.then(|| pending.send()));
                return false;
            }
        };
        if is_last {
            self.pending.remove(number);
        }
        true
    }

    /// Inquires after the requests whose answers are overdue.
    pub fn keep_time(&mut self, context: &Context) {
        let (now, first_wait) = (context.now, context.settings().inquire_after);
        if self.deadline() > now {
            return;
        }
        let mut inquiries: BTreeMap<LaneId, Vec<Inquiry>> = BTreeMap::new();
        for pending in self.pending.values_mut().filter(|pending| pending.inquire_at <= now) {
            pending.inquire_at = now + pending.wait;
            pending.wait = (pending.wait * 2).min(first_wait * LONGEST_WAIT);
            // A leading replica that was busy may have failed since.
            let is_busy = self.busy_until.get(&pending.lane).is_some_and(|&until| now < until);
            if pending.was_sent || is_busy {
                inquiries.entry(pending.lane).or_default().push(pending.inquire());
            } else {
                self.busy_until.remove(&pending.lane);
                self.outbox.push(pending.send());
            }
        }
        self.outbox
            .extend(inquiries.into_iter().map(|(lane, all)| (lane, Sending::Inquiries(all))));
        self.look_at = now + first_wait / 2;
    }

    pub fn deadline(&self) -> Duration {
        if self.pending.is_empty() { Duration::MAX } else { self.look_at }
    }
}

impl Pending {
    fn send(&mut self) -> (LaneId, Sending) {
        (self.was_sent, self.has_inquired) = (true, false);
        (self.lane, Sending::Post(self.post.clone()))
    }

    fn inquire(&mut self) -> Inquiry {
        self.has_inquired = true;
        let (request, answered_lines) = (self.post.request, self.answered_lines);
        Inquiry { request, answered_lines, was_sent: self.was_sent }
    }
}
