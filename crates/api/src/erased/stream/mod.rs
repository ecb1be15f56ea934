//! A stream's two steps, from bytes to bytes: a sequencer declares an event, and an executor
//! applies it.
//!
//! Both steps fill buffers that the caller reuses, so neither allocates once those have grown.

mod logic;

use std::any::TypeId;
use std::sync::Arc;

use self::logic::{Logic, TypedLogic};
use super::likeness::{Likeness, ReadMembers};
use super::once::{Arrival, Undeclarable};
use super::timers::{CalendarTime, Firing, Parser, Serial, Trigger};
use super::{
    EventPayload, MAX_EVENT_BYTES, Metadata, Outcome, OutcomeFrame, Outcomes, OutputSchema,
    ParsedEvent, Rows, TableSchema, once,
};
use crate::key_set::{Access, KeySet, PackedKeys};
use crate::rules::Rules;
use crate::transaction::Writes;
use crate::{Codec, Event, Rejection, SourceRecord, event, numbers, outcome, overflow, panics};

/// How an event declares its id's outcome.
const RUNNABLE: Access = Access { reads: true, writes: true };
/// Likewise, if declaring it has failed. Its rejection is then packed in its place, and counts only
/// if its id is new.
const REJECTED: Access = Access { reads: false, writes: true };
/// How an event declares the timer that has fired it.
const FIRED: Access = Access { reads: false, writes: true };

/// What a sequencer learns from an event.
#[derive(Default)]
pub struct Declaration {
    /// The place of the event that is declared next. The caller sets it.
    pub serial: Serial,
    /// Whether it is in a batch of a version before 6. If it cannot be declared, its id then keeps
    /// the digest of its rejection and not its own, as that batch's receipt expects.
    pub digests_rejections: bool,
    /// The rules that its batch names. The caller sets them, and the packed event takes them along.
    pub rules: Rules,
    keys: KeySet,
    packed: Vec<u8>,
    id: String,
    has_id: bool,
    rejection: Vec<u8>,
    likeness: Vec<u8>,
    is_deferred: bool,
}

impl Declaration {
    /// The distinct stored keys by table, each with whether it may be written. Their order does
    /// not depend on that in which they were declared.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = (&[u8], bool)> {
        self.keys.iter().map(|(key, access)| (key, access.writes))
    }

    /// The event as its executor needs it: its [keys](super::PackedKeys), and then what its codec packed.
    pub fn packed(&self) -> &[u8] {
        &self.packed
    }

    /// The result's `id` and Kafka key. It is any text, so it needs escaping to go into JSON.
    pub fn id(&self) -> Option<&str> {
        self.has_id.then_some(&self.id)
    }

    /// The outcome of an event that is rejected already. It has no keys, and must not be applied.
    pub fn rejection(&self) -> Option<OutcomeFrame<'_>> {
        (!self.rejection.is_empty()).then_some(OutcomeFrame(&self.rejection))
    }

    /// The outcome that the event gets if its id is new, when it has one but cannot be declared.
    pub(crate) fn deferred_rejection(&self) -> Option<OutcomeFrame<'_>> {
        let event = self.is_deferred.then(|| PackedKeys(&self.packed).into_event())??;
        Some(OutcomeFrame(Undeclarable::read(event).rejection))
    }

    /// Becomes that of a timer's event which the engine rejects without calling the application. It
    /// must still be applied, to delete the timer.
    pub fn reject_firing(&mut self, firing: Firing, rejection: Outcome) {
        (self.has_id, self.rejection) = (false, rejection.to_frame());
        self.defer_rejection((None, Some(firing)), None);
    }

    /// Packs the rejection in the event's place, if there is an id to remember or a timer to delete.
    fn defer_rejection(
        &mut self,
        (outcomes, firing): (Option<Outcomes>, Option<Firing>),
        digest: Option<u64>,
    ) {
        self.packed.clear();
        // An id that makes no key is not remembered.
        _ = self.begin_keys((outcomes, firing), REJECTED);
        if self.keys.len() > 0 {
            self.keys.sort();
            self.pack_keys(firing, true, None);
            Undeclarable { digest, rejection: &self.rejection }.write(&mut self.packed);
            self.rejection.clear();
            self.is_deferred = true;
        }
    }

    /// Puts the event's likeness behind its packed keys. `repacked` is the event, if a rejection has its place.
    fn add_likeness(&mut self, value: &[u8], repacked: Option<&[u8]>, key: Option<&[u8]>) {
        let mut rest = PackedKeys(&self.packed);
        rest.take_likeness();
        let place = self.packed.len() - rest.0.len();
        let event = repacked.or(rest.into_event()).unwrap_or(value);
        self.likeness.clear();
        Likeness::write(value, event, key, &mut self.likeness);
        self.packed.splice(place..place, self.likeness.iter().copied());
    }

    #[inline]
    fn pack_keys(&mut self, firing: Option<Firing>, is_rejected: bool, seen: Option<Metadata>) {
        let trigger = firing.map(|firing| {
            let index = self.keys.iter().position(|(key, _)| key == firing.key);
            let index = index.expect("a firing's keys begin with its timer");
            Trigger { index, digest: firing.digest(), is_rejected }
        });
        self.keys.pack(trigger, seen, self.rules, &mut self.packed);
    }

    /// Leaves only the key of the timer that has fired, if any, and that of the id's outcome, if
    /// there is an id and the stream keeps those.
    #[inline]
    fn begin_keys(
        &mut self,
        (outcomes, firing): (Option<Outcomes>, Option<Firing>),
        access: Access,
    ) -> Result<(), Rejection> {
        self.keys.clear();
        if let Some(Firing { key, .. }) = firing {
            self.keys.push(super::table_of(key), FIRED, |bytes| {
                bytes.extend_from_slice(key);
                Ok(())
            })?;
        }
        let Some(outcomes) = outcomes.filter(|_| self.has_id) else { return Ok(()) };
        self.keys.push(outcomes.0, access, |key| outcomes.append_key(&self.id, key))
    }
}

/// What applying an event did.
#[derive(Default)]
pub struct Effects {
    /// The calendar time of the event that is applied next. The caller sets it.
    pub now: CalendarTime,
    /// The event that is applied next, if it has been parsed ahead. The caller sets it for every event.
    pub parsed: Option<ParsedEvent>,
    pub(super) keys: KeySet,
    pub(super) writes: Writes,
    pub(super) outcome: Vec<u8>,
}

impl Effects {
    /// The index of each key that changed, rising, with its new row or `None` if deleted. The declared
    /// keys are followed by those that the event has used in its scopes, in the order of their use.
    pub fn writes(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.writes.iter()
    }

    /// Gives the rows that were left decoded their stored form.
    pub fn encode(&mut self) {
        (0..self.writes.changes.len()).for_each(|index| self.writes.encode(index));
    }

    /// The size of its outcome, and of the stored form of all that it put.
    #[inline]
    pub fn stored_bytes(&self) -> usize {
        self.writes.stored_bytes() + self.outcome.len()
    }

    /// The key with this index, as it is stored.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        self.keys.stored(index)
    }

    /// The event's outcome.
    pub fn outcome(&self) -> OutcomeFrame<'_> {
        OutcomeFrame(&self.outcome)
    }
}

type ParseAhead = fn(&[u8]) -> Option<ParsedEvent>;

/// One of an application's streams.
#[derive(Clone)]
pub struct StreamSchema {
    /// Also the name of its Kafka topic.
    pub name: String,
    /// How many partitions that topic has.
    pub partitions: u32,
    /// Whether its codec [reads only text](Codec::reads_only_text).
    pub reads_only_text: bool,
    /// Whether an overflow in its handler rejects the event.
    pub(crate) catches_overflow: bool,
    pub(crate) can_have_ids: bool,
    pub(crate) outcomes: Option<Outcomes>,
    /// Those of its application.
    pub(crate) outputs: Vec<OutputSchema>,
    pub(crate) parser: Parser,
    /// The type of its events, if it has the default codec.
    pub(crate) json_type: Option<TypeId>,
    pub(crate) parse_ahead: Option<ParseAhead>,
    pub(crate) read_members: ReadMembers,
    logic: Arc<dyn Logic>,
}

impl StreamSchema {
    pub(crate) fn new<E: Event>(name: &str, partitions: u32, codec: impl Codec<E>) -> Self {
        let codec = Arc::new(codec);
        let logic = Arc::new(TypedLogic::new(codec.clone()));
        Self {
            name: name.to_owned(),
            partitions,
            reads_only_text: codec.reads_only_text(),
            catches_overflow: overflow::is_caught::<E>(),
            can_have_ids: event::can_have_id(E::id),
            outcomes: None,
            json_type: None,
            parse_ahead: None,
            read_members: ReadMembers::default(),
            outputs: Vec::new(),
            parser: Arc::new(move |value| numbers::exactly(value, || codec.parse(value).map(drop))),
            logic,
        }
    }

    /// Its table of outcomes, if it runs each id [once](crate::ApplicationBuilder::once_per_id).
    pub fn outcomes(&self) -> Option<Outcomes> {
        self.outcomes
    }

    /// Whether its events may be [parsed ahead](crate::ApplicationBuilder::parse_ahead).
    pub fn parses_ahead(&self) -> bool {
        self.parse_ahead.is_some()
    }

    /// Does so for a [packed](Declaration::packed) event. This only repeats what declaring it did.
    pub fn parse_ahead(&self, packed: &[u8]) -> Option<ParsedEvent> {
        let parse = self.parse_ahead?;
        let mut rest = PackedKeys(packed);
        let (rules, event) = (rest.rules(), rest.into_event()?);
        rules.govern(|| panics::contain(|| numbers::exactly(event, || parse(event)))).ok()?
    }

    pub(crate) fn declare(
        &self,
        tables: &[TableSchema],
        (record, event): (&SourceRecord, EventPayload),
        out: &mut Declaration,
    ) {
        out.packed.clear();
        (out.has_id, out.is_deferred) = (false, false);
        out.rejection.clear();
        let too_large = |bytes| Rejection::too_large("the event", bytes, MAX_EVENT_BYTES);
        let firing = event.firing();
        let event = firing.map_or(event, |it| EventPayload::Value(it.event));
        let declared = match event {
            EventPayload::Value(value) if value.len() <= MAX_EVENT_BYTES => panics::contain(|| {
                self.logic.declare((tables, self.outcomes), (record, value, firing), out)
            })
            .flatten(),
            EventPayload::Value(value) => Err(too_large(value.len() as u64)),
            EventPayload::Oversized { bytes } => Err(too_large(bytes)),
            EventPayload::Unreadable => Err(Rejection::new(Rejection::MALFORMED)
                .with_detail("the record cannot be decoded from its Kafka batch")),
            EventPayload::Null | EventPayload::Firing(_) => {
                Err(Rejection::new(Rejection::MALFORMED).with_detail("the record has no value"))
            }
        };
        let mut repacked = None;
        if let Err(rejection) = declared {
            outcome::write_rejected(&rejection, &mut out.rejection);
            let value = event.value().filter(|_| out.has_id && !out.digests_rejections);
            repacked = self.outcomes.and(value).map(|value| self.repack(record, value));
            out.defer_rejection((self.outcomes, firing), repacked.as_deref().map(once::digest));
        }
        let has_outcome = self.outcomes.is_some() && out.has_id && out.rejection.is_empty();
        if let Some(value) = event.value().filter(|_| has_outcome && out.rules >= Rules::Third) {
            out.add_likeness(value, repacked.as_deref(), record.key_unseen());
        }
    }

    /// Packs an event that parses but cannot be declared. If it was packing that failed, its bytes serve.
    #[cold]
    fn repack(&self, record: &SourceRecord, value: &[u8]) -> Vec<u8> {
        let packed = panics::contain(|| self.logic.pack(record, value)).flatten();
        packed.unwrap_or_else(|_| value.to_vec())
    }

    pub(crate) fn apply<'r>(
        &self,
        tables: &[TableSchema],
        packed: &[u8],
        keys: usize,
        rows @ (row, ..): Rows<'r>,
        out: &mut Effects,
    ) {
        out.writes.clear();
        let Some(event) = out.keys.unpack(packed) else {
            return outcome::write_rejected(&not_unpacked(), &mut out.outcome);
        };
        if out.keys.len() != keys {
            let detail = "the event has been given another number of rows than it has keys";
            let rejection = Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(detail);
            return outcome::write_rejected(&rejection, &mut out.outcome);
        }
        self.settle(packed, event, row, out, |out| self.run(tables, event, rows, out));
    }

    pub(crate) fn reject<'r>(
        &self,
        packed: &[u8],
        rejection: Outcome,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
    ) {
        out.writes.clear();
        let reject = |out: &mut Effects| out.outcome = rejection.to_frame();
        match out.keys.unpack(packed) {
            Some(event) => self.settle(packed, event, row, out, reject),
            None => reject(out),
        }
    }

    /// Gives an event its outcome. If a timer has fired it, that must still be set, and is then deleted
    /// whatever the outcome is, unless the event has set it again.
    #[inline]
    fn settle<'r>(
        &self,
        packed: &[u8],
        event: (Metadata, &[u8]),
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
        decide: impl FnOnce(&mut Effects),
    ) {
        let Some(trigger @ Trigger { index, .. }) = out.keys.trigger else {
            return self.settle_once(packed, event, row, out, decide);
        };
        if !trigger.holds(out.keys.stored(index), row(index), out.now) {
            return outcome::write_rejected(&Rejection::TIMER_WITHDRAWN.into(), &mut out.outcome);
        }
        self.settle_once(packed, event, row, out, |out| match trigger.is_rejected {
            true => Undeclarable::read(event.1).rejection.clone_into(&mut out.outcome),
            false => decide(out),
        });
        let is_kept = planted!("an-abort-keeps-its-timer") && out.writes.iter().next().is_none();
        if !out.writes.has_changed(index) && !is_kept {
            out.writes.delete((index, out.keys.len()));
        }
    }

    /// Gives an event the outcome that its id has, or else that of `decide`, which its id then keeps.
    #[inline]
    fn settle_once<'r>(
        &self,
        packed: &[u8],
        (seen, event): (Metadata, &[u8]),
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
        decide: impl FnOnce(&mut Effects),
    ) {
        let Some(index) = self.outcomes.and_then(|outcomes| out.keys.first_of(outcomes.0)) else {
            return decide(out);
        };
        let failed = (out.keys.access(index) == REJECTED).then(|| Undeclarable::read(event));
        let arrival = Arrival {
            byte_digests: failed.map_or_else(|| [once::digest(event); 2], Undeclarable::digests),
            likeness: PackedKeys(packed).take_likeness(),
            reads_key: seen.key.is_some(),
        };
        if let Some(first) = row(index).filter(|_| !planted!("a-repeat-runs-again")) {
            return arrival.write_repeat(first, &self.read_members, &mut out.outcome);
        }
        match failed {
            Some(failed) => failed.rejection.clone_into(&mut out.outcome),
            None => decide(out),
        }
        let frame = OutcomeFrame(&out.outcome);
        out.writes.put((index, out.keys.len()), |row| arrival.append_row(frame, row));
    }

    #[inline]
    fn run<'r>(
        &self,
        tables: &[TableSchema],
        event: (Metadata, &[u8]),
        rows: Rows<'r>,
        out: &mut Effects,
    ) {
        let (schema, mut fault) = ((tables, self.outcomes), None);
        let rules = out.keys.rules;
        let apply = || self.logic.apply(schema, event, rows, out, &mut fault);
        let applied = rules.govern(|| panics::contain(apply));
        out.writes.emits.resolve(&self.outputs, &mut fault);
        let has_missed = rows.2.is_some_and(|it| it.has_missed());
        if has_missed {
            panics::hush(false);
        }
        // A fault comes first, as it may be why the application panicked or gave up.
        if let Some(rejection) = fault.or(applied.flatten().err()) {
            outcome::write_rejected(&rejection, &mut out.outcome);
            if planted!("an-abort-emits") && rejection.reason != Rejection::UNDECLARED_ACCESS {
                out.writes.emits.attach_to(&mut out.outcome);
            }
            // After a miss, the writes are only a guess at what later events will look up.
            if !rejection.keeps_writes && !has_missed {
                out.writes.clear();
            }
        }
        out.writes.emits.attach_to(&mut out.outcome);
    }
}

fn not_unpacked() -> Rejection {
    Rejection::encoding_failed("the event can't be unpacked")
}
