//! The posted requests that wait at one replica of a lane, for a place in a batch or for an answer.
//!
//! Tickets never enter the order log. Each replica answers the copies that it has been sent, and a
//! gateway that hears nothing asks again.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::posted::{Piece, Retention};
use ledgerline_protocol::{Chunk, Epoch, Inquiry, LaneState, Post, PostOutcome, Request, Seal};

use crate::KeyRecords;
use crate::context::Context;
use crate::posted::answers::Answers;
use crate::posted::grace::Grace;
use crate::posted::lines::Passage;
use crate::posted::pending::{CopyId, Pending, id_of};
use crate::posted::request_keys::{KeyTable, Placed};
use crate::posted::seals::Seals;
use crate::sequencer::head::Head;
use crate::sequencer::intake::{Draft, Flow, Intake, Ordered, Room, Shares, Turn};

/// A lane is busy once a request has waited this many times a sibling's allowed silence.
const BUSY_AFTER: u32 = 80;
/// A replica takes over for a request that is left out, after this many times that silence.
const LEFT_OUT_AFTER: u32 = 4;
/// About the most of an answer that is sent again at once. The next inquiry gets more.
const REPEATED_BYTES: usize = 8 << 20;
/// A heavy flow's request is split to fit its window, but into no smaller pieces than this. Each takes a key's room.
const LEAST_PIECE: usize = 1_024;
/// The most copies that wait for an answer. The gateways of further ones ask again.
const MOST_WAITERS: usize = 1 << 16;
/// How many events may pass the bound on unpublished ones. A request that a gateway has sent can no
/// longer be refused, so holding it would leave its client in doubt until Kafka is back.
const MOST_OVERSHOOT: u64 = 1 << 20;

pub(crate) struct Posts {
    pub grace: Grace,
    keys: KeyTable,
    pending: Pending,
    seals: Seals,
    /// The pieces that are in the order log and have not run.
    running: VecDeque<(Epoch, Vec<Placed>)>,
    answers: Answers,
    /// For the epochs that are not done.
    unsaved: VecDeque<KeyRecords>,
    /// Whether a request was turned away since the last batch.
    has_refused: bool,
}

impl Posts {
    pub(crate) fn new(keys: KeyTable, state: &LaneState) -> Posts {
        let (grace, pending, seals, running, unsaved) = Default::default();
        let answers = Answers::new(state);
        Posts { grace, keys, pending, seals, running, answers, unsaved, has_refused: false }
    }

    /// `leads` says whether this replica's word on the lane's load counts.
    pub(crate) fn handle_post(
        &mut self,
        post: Post,
        (head, shares): (&Head, &mut Shares),
        leads: bool,
        context: &mut Context,
    ) {
        let request = post.request;
        if !self.lacks_events(&request, 0, head, context) {
            return;
        }
        // This refuses nothing, but has the gateway ask before it sends more. It is said early of a
        // growing backlog, so that gateways already ask when the bound is near.
        let is_filling = self.unpublished(context) > context.settings().most_unpublished / 8;
        let flow = Flow::of_post(&request);
        if leads && (is_filling || self.is_busy((flow, shares), head, context)) {
            context.reply_to_post(request.ticket, PostOutcome::Busy);
        }
        if self.has_room((flow, shares), context) {
            shares.note_arrival(flow, request.lines.into(), context.now);
            self.pending.push(post, context.now);
        }
    }

    pub(crate) fn handle_inquiry(
        &mut self,
        Inquiry { request, answered_lines, was_sent }: Inquiry,
        (head, shares): (&Head, &mut Shares),
        leads: bool,
        context: &mut Context,
    ) {
        if !self.lacks_events(&request, answered_lines, head, context) {
            return;
        }
        if was_sent && let Some(post) = self.pending.with_events_of_twin(request) {
            return self.handle_post(post, (head, shares), leads, context);
        }
        let sender = (Flow::of_post(&request), &*shares);
        let may_send = if was_sent {
            self.has_room(sender, context)
        } else {
            !self.is_busy(sender, head, context)
        };
        if may_send && (leads || was_sent) {
            context.reply_to_post(request.ticket, PostOutcome::Wanted);
        } else if leads {
            self.has_refused = true;
            context.reply_to_post(request.ticket, PostOutcome::Busy);
        }
    }

    pub fn handle_seal(&mut self, seal: Seal) {
        self.seals.push(seal);
    }

    /// Sends a copy what there is of its answer, and has it wait for the rest. Returns whether it
    /// has lines that are neither in the order log nor in the queue.
    fn lacks_events(
        &mut self,
        request: &Request,
        answered_lines: u16,
        head: &Head,
        context: &mut Context,
    ) -> bool {
        let id = id_of(request);
        let known = match self.keys.look_up(request, &head.state.keys, head.epoch) {
            Ok(known) => known,
            Err(refusal) => {
                self.has_refused |= self.lacks_keys(head);
                self.dismiss(id, refusal, head, context);
                return false;
            }
        };
        let (mut is_running, mut bytes) = (false, 0);
        for piece in known.pieces() {
            let Some(outcomes) = self.answers.of(piece, answered_lines) else {
                is_running = true;
                break;
            };
            for outcome in outcomes {
                if bytes >= REPEATED_BYTES {
                    break;
                }
                bytes += outcome.text_bytes();
                context.reply_to_post(request.ticket, outcome);
            }
        }
        let is_logged = known.lines() >= request.lines;
        if is_logged && is_running && self.pending.len() < MOST_WAITERS {
            self.pending.add_waiter(*request);
        }
        !is_logged && !self.pending.has_events_of(id)
    }

    /// Forgets a copy, and tells its gateway why if it is refused.
    fn dismiss(
        &mut self,
        id @ (key, ticket): CopyId,
        mut refusal: Option<PostOutcome>,
        head: &Head,
        context: &mut Context,
    ) {
        // A batch that has not run may yet be dropped with its configuration, which frees the key.
        // Until then the gateway hears nothing, and asks again.
        let has_run = |rival| {
            self.answers.of(rival, 0).is_some() || planted!("a-dropped-request-keeps-its-key")
        };
        refusal.take_if(|refusal| {
            *refusal == PostOutcome::KeyReused
                && !self.keys.first_piece(key, &head.state.keys).is_some_and(has_run)
        });
        self.pending.remove(id, context.now);
        refusal.into_iter().for_each(|outcome| context.reply_to_post(ticket, outcome));
    }

    fn has_room(&self, (flow, shares): (Flow, &Shares), context: &Context) -> bool {
        self.pending.bytes < shares.room_of(flow, context.settings().post_buffer_bytes)
            && self.pending.len() < shares.room_of(flow, MOST_WAITERS)
    }

    /// It says so before it reaches its bounds, to leave room for the requests under way.
    fn is_busy(&self, (flow, shares): (Flow, &Shares), head: &Head, context: &Context) -> bool {
        let settings = context.settings();
        let patience = settings.takeover_after * BUSY_AFTER;
        head.state.keys.pieces() >= nearly(settings.most_keys)
            || self.unpublished(context) >= nearly(settings.most_unpublished)
            || !self.has_room((flow, shares), context)
            || self.pending.oldest_arrival().is_some_and(|at| at + patience <= context.now)
                // A minor flow does not wait behind the others, unless the lane is stalled.
                && !(shares.is_minor(flow) && context.now < context.begun_at + patience / 4)
    }

    /// Whether a batch would take some of the queue.
    fn are_due(&self, head: &Head, context: &Context) -> bool {
        self.pending.has_uncut()
            && head.state.keys.pieces() < context.settings().most_keys
            && self.unpublished(context) < context.settings().most_unpublished + MOST_OVERSHOOT
    }

    /// Whether a batch would take the seals. Each takes a key's room.
    /// They pass when reads do, as their clients wait to read.
    fn are_seals_due(&self, turn: &Turn, context: &Context) -> bool {
        turn.takes_reads
            && self.seals.are_waiting()
            && turn.head.state.keys.pieces() < context.settings().most_keys
    }

    /// How many posted events have a result and are not known to be in Kafka, if there is Kafka.
    pub fn unpublished(&self, context: &Context) -> u64 {
        if context.settings().publishes { self.answers.unpublished() } else { 0 }
    }

    pub fn handle_lost_topics(&mut self, streams: &[StreamId]) {
        self.answers.lost_topics = streams.to_vec();
    }

    pub fn handle_published(&mut self, stream: StreamId, count: u64) {
        self.answers.handle_published(stream, count);
    }

    /// Whether the lane remembers keys that the checkpoint store had lost when this replica started.
    pub(crate) fn lacks_keys(&self, head: &Head) -> bool {
        self.keys.lacks_keys(&head.state.keys)
    }

    /// Cuts pieces for the batch after those under way, and takes their size out of `room`.
    /// Returns them, and a run of their events for each stream.
    fn take(
        &mut self,
        (room, shares): (&mut Room, &mut Shares),
        head: &Head,
        context: &mut Context,
    ) -> (Vec<Piece>, Vec<Vec<Chunk>>) {
        let (mut taken, mut served) = (Vec::new(), BTreeSet::new());
        while self.are_due(head, context)
            && let Some((request, number)) = self.pending.next_uncut(|flow| shares.may_take(flow))
        {
            match self.keys.look_up(&request, &head.state.keys, head.epoch) {
                Err(refusal) => self.dismiss(id_of(&request), refusal, head, context),
                Ok(_) if self.seals.is_under_way(Seal::entry(request.key, request.sent_ms)) => {
                    self.dismiss(id_of(&request), Some(PostOutcome::Expired), head, context);
                }
                Ok(known) => {
                    let flow = Flow::of_post(&request);
                    let is_heavy = shares.is_heavy(flow);
                    let most_events =
                        if is_heavy { shares.spare.max(LEAST_PIECE) } else { usize::MAX };
                    let given = room.events.min(most_events);
                    let (mut left, before) = (Room { events: given, ..*room }, taken.len());
                    let goes_on = self.pending.cut(
                        (number, known.lines()),
                        head.state.lane,
                        !served.contains(&flow),
                        &mut left,
                        &mut taken,
                    );
                    served.extend((taken.len() > before).then_some(flow));
                    *room = Room { events: room.events - (given - left.events), ..left };
                    shares.note_taken(taken[before..].iter().map(|(_, chunk)| chunk.count).sum());
                    match goes_on {
                        true => {}
                        false if is_heavy => shares.spare = 0,
                        false => break,
                    }
                }
            }
        }
        taken.sort_by_key(|(piece, _)| piece.stream);
        let (pieces, chunks): (_, Vec<Chunk>) = taken.into_iter().unzip();
        let runs = chunks.chunk_by(|a, b| a.partition == b.partition).map(<[_]>::to_vec);
        (pieces, runs.collect())
    }

    /// Takes an epoch's answers. Epochs come in order.
    pub(crate) fn handle_answered(
        &mut self,
        epoch: Epoch,
        passages: Vec<Passage>,
        head: &Head,
        context: &mut Context,
    ) {
        let Some((_, pieces)) = self.running.pop_front_if(|(it, _)| *it == epoch) else { return };
        let (mut passages, mut finished) = (passages.into_iter(), Vec::new());
        for piece in pieces {
            self.answers.add(epoch, piece, &mut passages);
            for request in self.pending.with_key(piece.key) {
                let id = id_of(request);
                // The log is read ahead, so the key may have been forgotten and even used again.
                match self.keys.look_up(request, &head.state.keys, head.epoch) {
                    Ok(known) if known.includes(piece) => {
                        let outcomes = self.answers.of(piece, 0).expect("it has just been added");
                        outcomes.for_each(|it| context.reply_to_post(request.ticket, it));
                        let is_last = piece.first_line + piece.count >= request.lines;
                        finished.extend(is_last.then_some((id, None)));
                    }
                    Ok(_) => {}
                    Err(refusal) => finished.push((id, refusal)),
                }
            }
        }
        finished.into_iter().for_each(|(id, refusal)| self.dismiss(id, refusal, head, context));
    }

    /// Forgets a done epoch, and returns what a checkpoint must keep of it.
    pub fn close(&mut self, epoch: Epoch, complete: Epoch) -> Option<KeyRecords> {
        self.retire(complete);
        self.unsaved.pop_front_if(|records| records.epoch == epoch)
    }

    /// Drops the answers that a complete checkpoint holds.
    pub fn retire(&mut self, complete: Epoch) {
        self.answers.retire(complete);
    }
}

impl Intake for Posts {
    fn is_due(&self, turn: &Turn, context: &Context) -> bool {
        turn.takes_events && self.are_due(turn.head, context) || self.are_seals_due(turn, context)
    }

    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context) {
        draft.posted.retention = Retention::of(context.settings());
        // Keys that filled the lane would stop it too.
        if turn.head.state.keys.pieces() < context.settings().most_keys / 4 {
            let Retention { grace_ms, .. } = &mut draft.posted.retention;
            *grace_ms = self.grace.needed_ms().max(*grace_ms);
        }
        if self.are_seals_due(turn, context) {
            draft.posted.seals = self.seals.take();
        }
        if turn.takes_events {
            let (pieces, runs) =
                self.take((&mut draft.room, &mut draft.shares), turn.head, context);
            draft.posted.cohorts = self.keys.cohorts_of(&pieces, &turn.head.state.keys);
            draft.posted.pieces = pieces;
            draft.runs.extend(runs);
        }
    }

    fn handle_ordered(&mut self, ordered: Ordered, head: &mut Head, context: &mut Context) {
        let batch = ordered.batch;
        self.pending.passed_over += u64::from(ordered.had_room);
        let (epoch, time) = (head.epoch, head.state.time);
        self.has_refused = false;
        self.seals.handle_ordered(epoch, &batch.posted.seals);
        if !batch.posted.is_empty() {
            let (placed, records) = self.keys.record(&batch.posted, (epoch, time), &mut head.state);
            self.running.extend((!placed.is_empty()).then_some((epoch, placed)));
            self.unsaved.push_back(records);
        }
        head.state.keys.advance(epoch, time);
        self.keys.sweep(&head.state.keys);

        let mut copies = Vec::new();
        for piece in &batch.posted.pieces {
            self.pending.handle_ordered(piece, context.now);
            copies.extend(self.pending.with_key(piece.key).copied());
        }
        for request in copies {
            match self.keys.look_up(&request, &head.state.keys, epoch) {
                Ok(known) if known.lines() < request.lines => {}
                Ok(_) => self.pending.drop_events(id_of(&request), context.now),
                Err(refusal) => self.dismiss(id_of(&request), refusal, head, context),
            }
        }
        while let Some(oldest) =
            self.pending.oldest().filter(|it| head.state.keys.is_too_late_for(it))
        {
            self.dismiss(id_of(&oldest), Some(PostOutcome::Stale), head, context);
        }
    }

    fn give_up_under_way(&mut self, _: Duration) {
        self.pending.give_up_under_way();
        self.seals.give_up_under_way();
    }

    fn advance(&mut self, context: &mut Context) {
        self.seals.acknowledge(context);
    }

    fn backlog(&self) -> Room {
        Room { events: self.pending.events, bytes: self.pending.bytes }
    }

    /// A leading replica that hears no peer lacks the oldest request. It has then left that out for
    /// `patience`, or from more batches than can have been under way.
    fn is_neglected(&self, patience: Duration, turn: &Turn, context: &Context) -> bool {
        let (settings, waited) = (context.settings(), context.now - self.pending.served_at);
        let is_left_out = self.pending.passed_over > context.epochs_in_flight()
            && waited >= settings.takeover_after * LEFT_OUT_AFTER;
        turn.takes_events && self.are_due(turn.head, context) && (is_left_out || waited >= patience)
    }

    /// Requests may wait for keys to be forgotten.
    fn needs_time(&self, &Turn { head, takes_events, .. }: &Turn, context: &Context) -> bool {
        let is_full = head.state.keys.pieces() >= nearly(context.settings().most_keys);
        takes_events
            && (is_full || self.lacks_keys(head))
            && (self.has_refused || self.pending.has_uncut() || self.seals.are_waiting())
    }
}

fn nearly(most: u64) -> u64 {
    most - most / 8
}
