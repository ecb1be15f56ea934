//! Declaring one event: its id, its keys and its packed form.

use std::borrow::Cow;
use std::fmt::{Display, Write};

use super::StreamSchema;
use crate::erased::ids::IdPlace;
use crate::erased::likeness::{Likeness, Listed};
use crate::erased::once::{self, Undeclarable};
use crate::erased::timers::{Firing, Serial, Trigger};
use crate::erased::{
    EventPayload, MAX_EVENT_BYTES, MAX_ID_BYTES, Metadata, Outcome, OutcomeFrame, Outcomes,
    TableSchema, table_of,
};
use crate::key_set::{Access, KeySet};
use crate::packed::PackedKeys;
use crate::rules::Rules;
use crate::{Fields, Keys, Rejection, SourceRecord, outcome, panics};

/// How an event declares its id's outcome.
const RUNNABLE: Access = Access { reads: true, writes: true };
/// Likewise, if declaring it has failed. Its rejection is then packed in its place, and counts only
/// if its id is new.
pub(super) const REJECTED: Access = Access { reads: false, writes: true };
/// How an event that does not parse declares the outcome of each id that it may have. It uses none up.
pub(super) const GUESSED: Access = Access { reads: true, writes: false };
/// How an event declares the timer that has fired it.
const FIRED: Access = Access { reads: false, writes: true };

/// Said of an event that does not parse, if its id may be one that the application computes.
const MAY_HAVE_RUN: &str = "if this is a retry, an earlier attempt may have been applied";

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
    is_parsed: bool,
    has_id: bool,
    rejection: Vec<u8>,
    likeness: Vec<u8>,
    is_deferred: bool,
}

impl Declaration {
    /// The distinct stored keys by table, each with whether it may be written. Their order does
    /// not depend on that in which they were declared.
    #[inline]
    pub fn keys(&self) -> impl ExactSizeIterator<Item = (&[u8], bool)> {
        self.keys.iter().map(|(key, access)| (key, access.writes))
    }

    /// The event as a frame needs it: its [keys](crate::erased::PackedKeys), and then what its codec packed.
    #[inline]
    pub fn packed(&self) -> &[u8] {
        &self.packed
    }

    /// The result's `id` and Kafka key. It is any text, so it needs escaping to go into JSON.
    #[inline]
    pub fn id(&self) -> Option<&str> {
        self.has_id.then_some(&self.id)
    }

    /// The outcome of an event that is rejected already. It has no keys, and must not be applied.
    #[inline]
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
        self.pack_rejection(firing, digest);
    }

    fn pack_rejection(&mut self, firing: Option<Firing>, digest: Option<u64>) {
        if self.keys.len() > 0 {
            self.keys.sort();
            self.pack_keys(firing, true, None);
            Undeclarable { digest, rejection: &self.rejection }.write(&mut self.packed);
            self.rejection.clear();
            self.is_deferred = true;
        }
    }

    /// Puts the event's likeness behind its packed keys. `repacked` is the event, if a rejection has its place.
    fn add_likeness(&mut self, value: &[u8], repacked: Option<&[u8]>, listed: Listed) {
        let mut rest = PackedKeys(&self.packed);
        rest.take_likeness();
        let place = self.packed.len() - rest.0.len();
        let event = repacked.or(rest.into_event()).unwrap_or(value);
        self.likeness.clear();
        Likeness::write(value, event, listed, &mut self.likeness);
        self.likeness.extend_from_slice(&self.packed[place..]);
        self.packed.truncate(place);
        self.packed.extend_from_slice(&self.likeness);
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
            self.keys.push(table_of(key), FIRED, |bytes| {
                bytes.extend_from_slice(key);
                Ok(())
            })?;
        }
        let Some(outcomes) = outcomes.filter(|_| self.has_id) else { return Ok(()) };
        self.keys.push(outcomes.0, access, |key| outcomes.append_key(&self.id, key))
    }
}

/// Takes what a stream's [logic](super::StreamLogic) has found in one event.
pub struct Declaring<'a, 'r> {
    tables: &'a [TableSchema],
    stream: &'a StreamSchema,
    record: &'a SourceRecord<'r>,
    firing: Option<Firing<'a>>,
    out: &'a mut Declaration,
}

impl<'a> Declaring<'a, '_> {
    /// The application's tables and indexes.
    #[inline]
    pub fn tables(&self) -> &'a [TableSchema] {
        self.tables
    }

    /// Whether a timer has fired the event.
    #[inline]
    pub fn is_scheduled(&self) -> bool {
        self.firing.is_some()
    }

    /// Gives the event its id, the keys that `declare` names, and the form that `pack` appends.
    #[inline]
    pub fn finish(
        self,
        id: Option<impl Display>,
        declare: impl FnOnce(&mut Keys),
        pack: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), Rejection> {
        let Declaring { tables, stream, record, firing, out } = self;
        out.is_parsed = true;
        if let Some(id) = id {
            out.id.clear();
            write!(out.id, "{id}")
                .map_err(|_| Rejection::encoding_failed("the id can't be shown"))?;
            if out.id.len() > MAX_ID_BYTES {
                return Err(Rejection::too_large("the id", out.id.len() as u64, MAX_ID_BYTES));
            }
            out.has_id = true;
        }
        out.begin_keys((stream.outcomes, firing), RUNNABLE)?;
        Keys::collect((tables, stream.has_indexes), (declare, out.serial), &mut out.keys)?;
        out.pack_keys(firing, false, record.seen());
        let start = out.packed.len();
        pack(&mut out.packed);
        let bytes = out.packed.len() - start;
        if bytes > MAX_EVENT_BYTES {
            return Err(Rejection::too_large("the packed event", bytes as u64, MAX_EVENT_BYTES));
        }
        Ok(())
    }
}

impl StreamSchema {
    pub(crate) fn declare(
        &self,
        tables: &[TableSchema],
        (record, event): (&SourceRecord, EventPayload),
        out: &mut Declaration,
    ) {
        out.packed.clear();
        (out.is_parsed, out.has_id, out.is_deferred) = (false, false, false);
        out.rejection.clear();
        let too_large = |bytes| Rejection::too_large("the event", bytes, MAX_EVENT_BYTES);
        let firing = event.firing();
        let event = firing.map_or(event, |it| EventPayload::Value(it.event));
        let declared = match event {
            EventPayload::Value(value) if value.len() <= MAX_EVENT_BYTES => panics::contain(|| {
                let declaring = Declaring { tables, stream: self, record, firing, out };
                self.logic.declare(record, value, declaring)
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
            if let Some((outcomes, value)) = self.outcomes.zip(event.value())
                && !(out.is_parsed || out.is_deferred)
                && value.len() <= MAX_EVENT_BYTES
                && out.rules >= Rules::Fourth
            {
                return self.declare_unparsed(outcomes, (record, value), out);
            }
        }
        let has_outcome = self.outcomes.is_some() && out.has_id && out.rejection.is_empty();
        if let Some(value) = event.value().filter(|_| has_outcome && out.rules >= Rules::Third) {
            match self.logic.sameness(value) {
                Some(same) => {
                    let earlier =
                        self.earlier_sameness(value, out.rules).filter(|earlier| *earlier != same);
                    out.add_likeness(
                        value,
                        Some(&same),
                        Listed::Nothing { earlier: earlier.as_deref() },
                    );
                }
                None => {
                    let may_outline = self.can_be_probed && out.rules >= Rules::Fourth;
                    let listed = Listed::Members { key: record.key_unseen(), may_outline };
                    out.add_likeness(value, repacked.as_deref(), listed);
                }
            }
        }
    }

    /// The third rules read a float with other digits, and an id may have been used under them.
    #[inline]
    fn earlier_sameness(&self, value: &[u8], rules: Rules) -> Option<Vec<u8>> {
        let Cow::Owned(plain) = Fields::without_notes(value) else { return None };
        let sameness = || panics::contain(|| self.logic.sameness(&plain)).ok()?;
        (rules >= Rules::Fourth).then(|| Rules::Third.govern(sameness))?
    }

    /// Earlier code may have applied an event that no longer parses. So its rejection waits for the outcomes
    /// of the ids that it may have.
    #[cold]
    fn declare_unparsed(
        &self,
        outcomes: Outcomes,
        (record, value): (&SourceRecord, &[u8]),
        out: &mut Declaration,
    ) {
        let key = record.key_unseen();
        let (ids, has_id) = self.id_place.guess(value, key);
        let may_have_parsed = !ids.is_empty() || !self.reads_only_text;
        if may_have_parsed && !has_id && matches!(self.id_place, IdPlace::Unknown) {
            outcome::extend_detail(MAY_HAVE_RUN, &mut out.rejection);
        }
        for id in ids {
            _ = out.keys.push(outcomes.0, GUESSED, |key| outcomes.append_key(&id, key));
        }
        out.pack_rejection(None, None);
        if out.is_deferred {
            let listed = match self.id_place {
                IdPlace::Member(_) => Listed::Nothing { earlier: None },
                IdPlace::Unknown => Listed::Members { key, may_outline: false },
            };
            let same = self.logic.sameness(value);
            out.add_likeness(value, Some(same.as_deref().unwrap_or(value)), listed);
        }
    }

    /// Packs an event that parses but cannot be declared. If it was packing that failed, its bytes serve.
    #[cold]
    fn repack(&self, record: &SourceRecord, value: &[u8]) -> Vec<u8> {
        let packed = panics::contain(|| self.logic.pack(record, value)).flatten();
        packed.unwrap_or_else(|_| value.to_vec())
    }
}
