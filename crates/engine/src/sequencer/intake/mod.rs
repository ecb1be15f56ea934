//! Where a lane's input waits for a batch: one [`Intake`] for each kind.
//!
//! A new kind of input is an intake, a field of [`Intakes`] and of the [`Draft`], and a tag among the
//! [sections](ledgerline_protocol::batch::Sections) of a batch. The cutter knows none of the kinds.

mod calendar;
mod decisions;
mod firings;
mod gauge;
mod group_calls;
mod queue;
mod reads;
mod shares;
mod sources;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::CalendarTime;
use ledgerline_protocol::batch::{Batch, Sections};
use ledgerline_protocol::posted::Pieces;
use ledgerline_protocol::schemas::Resolution;
use ledgerline_protocol::topics::{GroupCall, TopicsSection};
use ledgerline_protocol::{Chunk, LaneState, Proposal, Read};

use self::calendar::Calendar;
use self::decisions::Decisions;
use self::firings::Firings;
use self::group_calls::GroupCalls;
pub(crate) use self::reads::MOST_READS;
use self::reads::Reads;
pub(crate) use self::shares::{Flow, Shares, work_of};
use self::sources::Sources;
use crate::context::Context;
use crate::posted::posts::Posts;
use crate::posted::request_keys::KeyTable;
use crate::schemas::gate::SchemaGate;
use crate::sequencer::head::Head;
use crate::topics::intake::ProducedIntake;

/// One kind of input, at one replica of one lane.
///
/// Every replica holds the input, and the leading one cuts it into batches. A batch that is under way
/// may lose to a sibling's, so only [`Intake::handle_ordered`] may change the lane's state.
pub(crate) trait Intake {
    /// Whether it has something that calls for a batch.
    fn is_due(&self, turn: &Turn, context: &Context) -> bool;

    /// Adds to the batch after those under way, and takes what it adds out of the draft's room. It is
    /// called for every batch that this replica cuts.
    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context);

    /// Takes in a batch that counts. `head` is at its epoch and time.
    fn handle_ordered(&mut self, ordered: Ordered, head: &mut Head, context: &mut Context);

    /// Another replica's batch counted, so none of those under way ever will.
    fn give_up_under_way(&mut self, now: Duration);

    /// Does what waits for time to pass, or for epochs to be done. It comes before any cut.
    fn advance(&mut self, _context: &mut Context) {}

    /// Asks for more input or for less, once the batches that were due are cut.
    fn steer(&mut self, _head: &Head, _context: &mut Context) {}

    /// The events that wait in it.
    fn backlog(&self) -> Room {
        Room::default()
    }

    /// Whether the leading replica seems to lack what this one has held for `patience`.
    fn is_neglected(&self, _patience: Duration, _turn: &Turn, _context: &Context) -> bool {
        false
    }

    /// Whether it waits for the lane's time to pass, which takes batches.
    fn needs_time(&self, _turn: &Turn, _context: &Context) -> bool {
        false
    }
}

/// Where the lane stands, and what backpressure lets into its next batch.
pub(crate) struct Turn<'a> {
    pub head: &'a Head,
    /// Reads, and whatever a client must wait for before it can read.
    pub takes_reads: bool,
    pub takes_events: bool,
    /// Events of sources wait for the publisher too.
    pub takes_sources: bool,
    pub takes_firings: bool,
    /// If not, what room is left is for the [light flows](Shares).
    pub takes_floods: bool,
}

/// A batch that counts.
#[derive(Clone, Copy)]
pub(crate) struct Ordered<'a> {
    pub batch: &'a Batch,
    /// Whether it is the oldest of this replica's batches under way.
    pub is_ours: bool,
    /// Whether it was less than half full.
    pub had_room: bool,
}

/// A number of events, and their bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Room {
    pub events: usize,
    pub bytes: usize,
}

/// A batch while it is being cut.
#[derive(Default)]
pub(crate) struct Draft {
    /// How much more it may take.
    pub room: Room,
    pub runs: Vec<Vec<Chunk>>,
    pub reads: Arc<[Read]>,
    pub group_calls: Vec<GroupCall>,
    pub proposals: Vec<Proposal>,
    pub posted: Pieces,
    pub topics: Option<TopicsSection>,
    pub calendar: CalendarTime,
    /// The lane's gate, for as long as the intakes cut. What it has let in then becomes `schemas`.
    pub gate: SchemaGate,
    pub schemas: Vec<(u32, Resolution)>,
    /// The lane's, likewise.
    pub shares: Shares,
}

impl Draft {
    pub fn sections(&self) -> Sections<'_> {
        let Draft { runs, reads, group_calls, proposals, posted, .. } = self;
        Sections {
            runs,
            reads,
            group_calls,
            proposals,
            posted: Some(posted),
            topics: self.topics.as_ref(),
            calendar: self.calendar,
            schemas: &self.schemas,
        }
    }
}

pub(crate) struct Intakes {
    pub reads: Reads,
    pub group_calls: GroupCalls,
    pub decisions: Decisions,
    pub calendar: Calendar,
    pub posts: Posts,
    pub firings: Firings,
    pub produced: ProducedIntake,
    pub sources: Sources,
    pub gate: SchemaGate,
    pub shares: Shares,
}

impl Intakes {
    pub fn new(state: &LaneState, keys: KeyTable, context: &Context) -> Intakes {
        Intakes {
            reads: Reads::new(context.settings().read_buffer_bytes),
            group_calls: GroupCalls::default(),
            decisions: Decisions::default(),
            calendar: Calendar::default(),
            posts: Posts::new(keys, state),
            firings: Firings::new(context),
            produced: ProducedIntake::default(),
            sources: Sources::new(state),
            gate: SchemaGate::new(state),
            shares: Shares::default(),
        }
    }

    /// Takes the schema registry's answer, if it gave one, and wakes what has waited for it.
    pub fn handle_schema(&mut self, id: u32, resolution: Option<Resolution>, now: Duration) {
        match resolution {
            Some(resolution) => self.gate.handle_answer(id, resolution),
            None => self.gate.close_look_up(id),
        }
        self.sources.wake(id, now);
        self.produced.wake(now);
    }

    /// In the order in which they get room.
    pub fn all(&self) -> [&dyn Intake; 8] {
        [
            &self.reads,
            &self.group_calls,
            &self.decisions,
            &self.calendar,
            &self.posts,
            &self.firings,
            &self.produced,
            &self.sources,
        ]
    }

    pub fn all_mut(&mut self) -> [&mut dyn Intake; 8] {
        [
            &mut self.reads,
            &mut self.group_calls,
            &mut self.decisions,
            &mut self.calendar,
            &mut self.posts,
            &mut self.firings,
            &mut self.produced,
            &mut self.sources,
        ]
    }

    pub fn queued_events(&self) -> usize {
        self.all().iter().map(|intake| intake.backlog().events).sum()
    }

    /// Cuts a batch. An intake of events leaves later ones up to half the room, if they need it.
    pub fn cut(&mut self, room: Room, turn: &Turn, context: &mut Context) -> Draft {
        let gate = std::mem::take(&mut self.gate);
        let mut shares = std::mem::take(&mut self.shares);
        shares.begin_batch(context.now);
        if !turn.takes_floods {
            shares.shut_out_heavy();
        } else if context.settings().publishes || self.firings.backlog().events > shares.window() {
            // Those have no window, so holding other flows back would only give them more room.
            shares.spare = usize::MAX;
        }
        let (mut draft, mut all) =
            (Draft { room, gate, shares, ..Draft::default() }, self.all_mut());
        let mut rest = &mut all[..];
        while let Some((intake, later)) = rest.split_first_mut() {
            let has_events = intake.backlog().events > 0;
            let needs = later.iter().filter(|it| has_events && it.is_due(turn, context));
            let needs = needs.map(|it| it.backlog());
            let Room { events, bytes } = draft.room;
            let left = Room {
                events: needs.clone().map(|it| it.events).sum::<usize>().min(events / 2),
                bytes: needs.map(|it| it.bytes).sum::<usize>().min(bytes / 2),
            };
            draft.room = Room { events: events - left.events, bytes: bytes - left.bytes };
            let has_work = has_events || intake.is_due(turn, context);
            let later_events = later.iter().filter(|_| has_work).map(|it| it.backlog().events);
            let spared = later_events.sum::<usize>().min(draft.shares.spare / 2);
            draft.shares.spare -= spared;
            intake.cut(&mut draft, turn, context);
            draft.shares.spare += spared;
            let Room { events, bytes } = draft.room;
            draft.room = Room { events: events + left.events, bytes: (bytes + left.bytes).max(1) };
            rest = later;
        }
        self.gate = std::mem::take(&mut draft.gate);
        self.shares = std::mem::take(&mut draft.shares);
        self.shares.end_batch();
        draft.schemas = self.gate.finish_batch();
        draft
    }
}
