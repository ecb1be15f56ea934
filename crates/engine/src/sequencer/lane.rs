//! One lane, as a replica of its sequencer sees it: reading its batches, and appending new ones.
//!
//! Reading alone decides the order. A batch counts if it is the first with the next epoch number
//! that names the batch before it; all others are skipped, the same on every replica. So any
//! replica may append at any time, and a wrong guess about who should costs only a wasted record.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{Claim, Epoch, Inquiry, LaneId, LaneState, Layout, Post, Receipts};

use crate::context::Context;
use crate::posted::lines::Passage;
use crate::posted::request_keys::KeyTable;
use crate::sequencer::batches::Batches;
use crate::sequencer::cutter::{Pace, Sequencer};
use crate::sequencer::head::Head;
use crate::sequencer::intake::Intakes;
use crate::sequencer::receipts::ReceiptBook;
use crate::{LogCommand, Stop};

pub(crate) struct Lane {
    pub sequencer: Sequencer,
    pub receipts: ReceiptBook,
    head: Head,
    next_offset: i64,
    /// The highest claim before that offset.
    claim: Claim,
    reading: bool,
    /// Whether that read passes over the batches, for want of room.
    only_receipts: bool,
    /// Whether the last answer was at the lane's end. If so, the next comes only with a new record.
    read_to_end: bool,
    /// Whether it has been read to its end at least once.
    pub reached_end: bool,
    /// See [`Input::LogEndsAt`](crate::Input::LogEndsAt).
    pub ends_at: Option<Epoch>,
}

impl Lane {
    pub fn new(state: LaneState, keys: KeyTable, context: &Context) -> Lane {
        Lane {
            sequencer: Sequencer::new(&state, keys, context),
            receipts: ReceiptBook::new(&state),
            next_offset: state.log_offset,
            claim: state.claim,
            head: Head { epoch: context.done, state, at_end: false, replayed: context.done },
            reading: false,
            only_receipts: false,
            read_to_end: false,
            reached_end: false,
            ends_at: None,
        }
    }

    pub fn id(&self) -> LaneId {
        self.head.state.lane
    }

    /// The last epoch whose batch has been read.
    pub fn logged(&self) -> Epoch {
        self.head.epoch
    }

    /// The time of that batch.
    pub fn time(&self) -> LedgerTime {
        self.head.state.time
    }

    /// About how many keys of posted requests it remembers.
    pub fn remembered_keys(&self) -> u64 {
        self.head.state.keys.pieces()
    }

    /// Whether this replica lacks some of those keys.
    pub fn lacks_keys(&self) -> bool {
        self.sequencer.intakes.posts.lacks_keys(&self.head)
    }

    pub fn groups_used_percent(&self) -> usize {
        self.head.state.consumer_groups.used_percent()
    }

    pub fn handle_post(&mut self, post: Post, context: &mut Context) {
        let leads = self.speaks_for_lane(post.request.after, context);
        let Intakes { posts, shares, .. } = &mut self.sequencer.intakes;
        posts.handle_post(post, (&self.head, shares), leads, context);
    }

    pub fn handle_inquiry(&mut self, inquiry: Inquiry, context: &mut Context) {
        let leads = self.speaks_for_lane(inquiry.request.after, context);
        let Intakes { posts, shares, .. } = &mut self.sequencer.intakes;
        posts.handle_inquiry(inquiry, (&self.head, shares), leads, context);
    }

    /// Whether this replica leads the lane. One that has been cut off may only think so, which shows
    /// when it has not read as far as the gateway that asks.
    fn speaks_for_lane(&self, gateway_has: Epoch, context: &Context) -> bool {
        self.sequencer.is_undisputed(context) && self.head.epoch >= gateway_has
    }

    /// Takes an epoch's answers to posted events.
    pub fn handle_answered(&mut self, epoch: Epoch, passages: Vec<Passage>, context: &mut Context) {
        self.sequencer.intakes.posts.handle_answered(epoch, passages, &self.head, context);
    }

    pub fn handle_records(
        &mut self,
        records: Vec<(i64, Bytes)>,
        at_end: bool,
        batches: &mut Batches,
        context: &mut Context,
    ) -> Result<(), Stop> {
        self.reading = false;
        self.receipts.reached_end |= at_end;
        let lane = self.id();
        for (offset, record) in records {
            if offset < self.next_offset {
                continue;
            }
            let corrupt = |error| {
                Stop::Corrupt(format!(
                    "the record at offset {offset} of lane {lane} is bad: {error}"
                ))
            };
            let receipts =
                Receipts::decode(context.setup.ledger, lane, &record).map_err(corrupt)?;
            self.receipts.search(offset, receipts.as_ref(), context);
            if self.only_receipts {
                continue;
            }
            self.next_offset = offset + 1;
            receipts.inspect(|it| _ = it.enter(&mut self.claim));
            let decode =
                if self.sequencer.has_made(&record) { Batch::decode_own } else { Batch::decode };
            let batch = decode(context.setup.ledger, &record).map_err(corrupt)?;
            // Such a batch may hold events of a stream that this configuration does not have.
            context.configuration_is_over |= batch
                .as_ref()
                .is_some_and(|it| it.header.configuration > context.setup.configuration);
            if context.configuration_is_over {
                self.read_to_end = false;
                return Ok(());
            }
            match batch {
                Some(batch) if self.counts(&batch) => {
                    self.check_runs(&batch, context.layout())?;
                    context.note_format(batch.header.format);
                    self.accept(batch, batches, context);
                }
                Some(batch) => {
                    context.skipped_bytes += record.len() as u64;
                    // What a replay finds may have been withdrawn long ago.
                    if self.reached_end {
                        self.sequencer.handle_skipped(&batch, &self.head, context);
                    }
                }
                None => {}
            }
        }
        self.read_to_end = at_end && self.next_offset == self.receipts.next_offset;
        self.reached_end |= self.read_to_end;
        Ok(())
    }

    fn counts(&self, batch: &Batch) -> bool {
        let lane = (self.id(), self.head.state.dealt_in);
        let ignores_chain = planted!("a-batch-need-not-follow-the-last");
        let last = if ignores_chain { batch.header.follows } else { self.head.state.digest };
        batch.follows(lane, self.head.epoch, last)
            && self.ends_at.is_none_or(|last| batch.header.epoch <= last)
    }

    fn check_runs(&self, batch: &Batch, layout: &Layout) -> Result<(), Stop> {
        let is_ours = |partition| layout.knows(partition) && layout.lane_of(partition) == self.id();
        if batch.runs.iter().all(|run| is_ours(run.partition))
            && batch.produced().iter().all(|it| it.is_sound(layout) && is_ours(it.partition))
        {
            return Ok(());
        }
        let (lane, epoch) = (self.id(), batch.header.epoch);
        Err(Stop::Corrupt(format!("batch {epoch} of lane {lane} has events of another lane")))
    }

    fn accept(&mut self, mut batch: Batch, batches: &mut Batches, context: &mut Context) {
        let Head { epoch, state, replayed, .. } = &mut self.head;
        *epoch = batch.header.epoch;
        if !self.reached_end {
            *replayed = *epoch;
        }
        batch.header.time = batch.header.time_after(state.time);
        // The first run may have had no checkpoint here, so nothing published may depend on this one.
        let logged = batch.header.boundary;
        if self.ends_at == Some(*epoch) {
            batch.header.boundary = logged.max(Boundary::Checkpoint);
        }
        state.time = batch.header.time;
        if !planted!("the-calendar-runs-backwards") {
            batch.calendar = batch.calendar.max(state.calendar);
        }
        state.calendar = batch.calendar;
        batch.remembered_schemas = state.schemas.clone();
        state.schemas.learn(&batch.schemas);
        state.digest = batch.digest;
        if !planted!("a-checkpoint-forgets-the-claim") {
            state.claim = self.claim;
        }
        state.log_offset = self.next_offset + i64::from(planted!("replay-skips-a-record"));
        self.sequencer.intakes.produced.judge(&mut batch, state, context);
        // The pieces move the lane's own count of posted results on.
        let mut posted = std::collections::BTreeMap::new();
        let first_results = batch.runs.iter().map(|run| {
            let stream = run.partition.stream;
            let results = match run.partition.is_posted() {
                true => posted.entry(stream).or_insert(state.posted.get(&stream).map_or(0, |&n| n)),
                false => &mut state.source_mut(run.partition).results,
            };
            std::mem::replace(results, *results + u64::from(run.count))
        });
        let first_results = first_results.collect();
        context.learn_begun(*epoch);
        if batch.header.boundary == Boundary::Configuration {
            context.last = Some(*epoch);
        }
        self.sequencer.handle_ordered(&batch, &mut self.head, context);
        batches.handle_ordered(batch, logged, first_results, self.head.state.clone());
    }

    /// When to [`advance`](Lane::advance) again at the latest.
    pub fn deadline(&self, context: &Context) -> Duration {
        self.sequencer
            .deadline()
            .min(self.receipts.deadline(self.sequencer.is_leading(context), context))
    }

    /// Reads on if there is room, and appends if it is time.
    pub fn advance(&mut self, pace: &Pace, batches: &mut Batches, context: &mut Context) {
        // Without room the log goes on unread, and this replica is in no position to append.
        let has_room = self.head.epoch < context.window_end()
            && batches.waiting_bytes(self.id()) < context.settings().lane_buffer_bytes;
        self.read_to_end &= has_room || !planted!("a-full-window-forgets-the-end");
        self.head.at_end = self.read_to_end && has_room;
        // Only receipts make room, and they may lie any distance ahead, as in a replay that appends
        // them anew.
        let may_seek = !planted!("receipts-are-not-searched-for");
        if !self.reading && (has_room || may_seek && self.receipts.are_sought(context)) {
            (self.reading, self.only_receipts) = (true, !has_room);
            let offset = if has_room { self.next_offset } else { self.receipts.next_offset };
            context.log(LogCommand::ReadLog { lane: self.id(), offset, only_receipts: !has_room });
        }
        self.receipts.advance(self.sequencer.is_leading(context), context);
        self.sequencer.receipted = self.receipts.newest_missing().unwrap_or(context.done);
        let before = context.outputs.len();
        self.sequencer.advance(&self.head, pace, context);
        if planted!("an-append-counts-before-it-is-durable")
            && let Some(batch) =
                context.outputs.range(before..).find_map(|it| self.appended(it, context))
        {
            self.accept(batch, batches, context);
        }
    }

    /// The batch that `output` appends, if it would count. Only a planted bug asks.
    fn appended(&self, output: &crate::Output, context: &Context) -> Option<Batch> {
        let crate::Output::Log(LogCommand::Append { batch, .. }) = output else { return None };
        Batch::decode(context.setup.ledger, batch).ok()?.filter(|it| self.counts(it))
    }
}
