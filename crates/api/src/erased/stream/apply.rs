//! Applying one event: its timer, its id's outcome, and then its stream's logic.

use std::sync::Arc;

use super::declare::{GUESSED, REJECTED};
use super::{
    EventRows, PackedEvent, PreparedEvent, StreamLogic, StreamRunner, StreamSchema, not_unpacked,
};
use crate::erased::likeness::Probe;
use crate::erased::once::{self, Arrival, Undeclarable};
use crate::erased::timers::{CalendarTime, Trigger};
use crate::erased::{LookUps, Outcome, OutcomeFrame, StreamId, TableSchema, table_of};
use crate::key_set::KeySet;
use crate::outcome::{RESERVED_NAMES, RESERVED_WITH_REPEATS};
use crate::packed::{PackedKeys, Tail};
use crate::reach::{Reach, ScopedRows};
use crate::rules::Rules;
use crate::writes::Writes;
use crate::{Rejection, Transaction, outcome, panics};

/// The keys, rows and outcome of the running event. In a frame, those of earlier events stay here too.
#[derive(Default)]
pub(crate) struct Work {
    pub keys: KeySet,
    pub writes: Writes,
    pub outcome: Vec<u8>,
}

/// A runner for each stream that has been met, and the logic that it is of.
#[derive(Default)]
pub(crate) struct Runners(Vec<Option<Runner>>);

type Runner = (Arc<dyn StreamLogic>, Box<dyn StreamRunner>);

impl Runners {
    #[inline(always)]
    pub fn of(&mut self, id: StreamId, stream: &StreamSchema) -> &mut dyn StreamRunner {
        let index = usize::from(id.0);
        let known = self.0.get(index).and_then(Option::as_ref);
        if !known.is_some_and(|(logic, _)| Arc::ptr_eq(logic, &stream.logic)) {
            self.add(index, stream);
        }
        &mut *self.0[index].as_mut().expect("it has been added").1
    }

    #[cold]
    fn add(&mut self, index: usize, stream: &StreamSchema) {
        self.0.resize_with(self.0.len().max(index + 1), || None);
        self.0[index] = Some((stream.logic.clone(), stream.logic.runner()));
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().flatten().for_each(|(_, runner)| runner.clear());
    }
}

/// What applying one event outside a [frame](crate::erased::Frame) did.
#[derive(Default)]
pub struct Effects {
    /// The calendar time of the event that is applied next. The caller sets it.
    pub now: CalendarTime,
    work: Work,
    runners: Runners,
}

/// The row of each of an event's declared keys, by its index.
type RowOf<'f, 'r> = &'f dyn Fn(usize) -> Option<&'r [u8]>;

impl Effects {
    /// The index of each key that changed, rising, with its new row or `None` if deleted. The declared
    /// keys are followed by those that the event has used in its scopes, in the order of their use.
    pub fn writes(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.work.writes.iter()
    }

    /// The key with this index, as it is stored.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        self.work.keys.stored(index)
    }

    /// The event's outcome.
    pub fn outcome(&self) -> OutcomeFrame<'_> {
        OutcomeFrame(&self.work.outcome)
    }

    pub(crate) fn apply(
        &mut self,
        (tables, id, stream): (&[TableSchema], StreamId, &StreamSchema),
        (packed, keys): (&[u8], usize),
        row: RowOf,
        look_ups: Option<&dyn LookUps>,
    ) {
        let tail =
            self.load((tables, packed), |index, _| if index < keys { row(index) } else { None });
        let Effects { now, work, runners } = self;
        let Some(tail) = tail else {
            return outcome::write_rejected(&not_unpacked(), &mut work.outcome);
        };
        if work.keys.len() != keys {
            let detail = "the event has been given another number of rows than it has keys";
            let rejection = Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(detail);
            return outcome::write_rejected(&rejection, &mut work.outcome);
        }
        let (runner, scoped) = (runners.of(id, stream), ScopedRows { look_ups, frame: None });
        stream.settle(&tail, *now, work, |work| {
            stream.run((tables, *now), (&tail, None), runner, scoped, work);
        });
    }

    pub(crate) fn reject(
        &mut self,
        stream: &StreamSchema,
        packed: &[u8],
        rejection: Outcome,
        row: RowOf,
    ) {
        let (timer, outcomes) =
            (PackedKeys(packed).into_timer(), stream.outcomes.map(|table| table.0));
        let is_needed = |index, key: &[u8]| Some(index) == timer || Some(table_of(key)) == outcomes;
        let reject = |work: &mut Work| work.outcome = rejection.to_frame();
        match self
            .load((&[], packed), |index, key| if is_needed(index, key) { row(index) } else { None })
        {
            Some(tail) => stream.settle(&tail, self.now, &mut self.work, reject),
            None => reject(&mut self.work),
        }
    }

    /// Takes in an event's keys and their rows, and returns the rest of it.
    fn load<'p, 'r>(
        &mut self,
        (tables, packed): (&[TableSchema], &'p [u8]),
        row: impl Fn(usize, &[u8]) -> Option<&'r [u8]>,
    ) -> Option<Tail<'p>> {
        let Work { keys, writes, .. } = &mut self.work;
        keys.clear();
        let (named, tail) = keys.add_packed(packed, |key| {
            tables.get(usize::from(table_of(key).0)).is_some_and(|table| table.is_scope(key))
        });
        keys.select(named);
        writes.clear();
        writes.begin(std::iter::empty());
        writes.lend(keys.iter().enumerate().map(|(index, (key, _))| row(index, key)));
        Tail::read(&packed[tail..], keys.len())
    }
}

impl StreamSchema {
    /// Gives an event its outcome. If a timer has fired it, that must still be set, and is then deleted
    /// whatever the outcome is, unless the event has set it again.
    #[inline(always)]
    pub(crate) fn settle(
        &self,
        event: &Tail,
        now: CalendarTime,
        work: &mut Work,
        decide: impl FnOnce(&mut Work),
    ) {
        if let Some(trigger) = event.trigger
            && !trigger.holds(
                work.keys.stored(trigger.index),
                work.writes.before(trigger.index),
                now,
            )
        {
            return outcome::write_rejected(&Rejection::TIMER_WITHDRAWN.into(), &mut work.outcome);
        }
        self.settle_once(event, work, |work| match event.trigger {
            Some(Trigger { is_rejected: true, .. }) => {
                Undeclarable::read(event.bytes).rejection.clone_into(&mut work.outcome);
            }
            _ => decide(work),
        });
        let Some(Trigger { index, .. }) = event.trigger else { return };
        let is_kept = planted!("an-abort-keeps-its-timer") && work.writes.iter().next().is_none();
        if !work.writes.has_changed(index) && !is_kept {
            work.writes.delete(index);
        }
    }

    /// Gives an event the outcome that its id has, or else that of `decide`, which its id then keeps.
    #[inline(always)]
    fn settle_once(&self, event: &Tail, work: &mut Work, decide: impl FnOnce(&mut Work)) {
        let index = self.outcomes.and_then(|outcomes| work.keys.first_of(outcomes.0));
        if index.is_some_and(|index| work.keys.access(index) == GUESSED) {
            return self.settle_unparsed(event, work);
        }
        let is_undeclared = |index| work.keys.access(index) == REJECTED;
        let failed = index.is_some_and(is_undeclared).then(|| Undeclarable::read(event.bytes));
        let byte_digests =
            &|| failed.map_or_else(|| [once::digest(event.bytes); 2], Undeclarable::digests);
        let accepts = &|fields: &[u8]| {
            let parses = || panics::contain(|| self.logic.check(fields).is_ok());
            event.rules.govern(|| panics::quietly(parses)).unwrap_or(false)
        };
        let may_probe = self.can_be_probed && failed.is_none() && event.rules >= Rules::Fourth;
        let arrival = || Arrival {
            byte_digests,
            likeness: event.likeness,
            reads_key: event.metadata.key.is_some(),
            rules: event.rules,
            probe: may_probe.then_some(Probe { event: event.bytes, accepts }),
        };
        let first = index.and_then(|index| work.writes.before(index));
        if let Some(first) = first.filter(|_| !planted!("a-repeat-runs-again")) {
            return arrival().write_repeat(first, &self.read_members, &mut work.outcome);
        }
        match failed {
            Some(failed) => failed.rejection.clone_into(&mut work.outcome),
            None => decide(work),
        }
        if let Some(index) = index {
            work.writes.put(index, |row| arrival().append_row(OutcomeFrame(&work.outcome), row));
        }
    }

    /// Gives an event that does not parse the outcome of its first attempt, or else its rejection.
    #[cold]
    fn settle_unparsed(&self, event: &Tail, Work { keys, writes, outcome }: &mut Work) {
        Undeclarable::read(event.bytes).rejection.clone_into(outcome);
        let arrival = Arrival {
            byte_digests: &|| [0; 2],
            likeness: event.likeness,
            // Whether it would have is not known.
            reads_key: true,
            rules: event.rules,
            probe: None,
        };
        let used_ids =
            (0..keys.len()).filter_map(|index| Some((keys.stored(index), writes.before(index)?)));
        arrival.write_unparsed(used_ids, &self.read_members, outcome);
    }

    /// Calls the application.
    #[inline(always)]
    pub(crate) fn run(
        &self,
        (tables, now): (&[TableSchema], CalendarTime),
        (event, prepared): (&Tail, Option<PreparedEvent>),
        runner: &mut dyn StreamRunner,
        scoped: ScopedRows,
        Work { keys, writes, outcome }: &mut Work,
    ) {
        let (look_ups, mut fault) = (scoped.look_ups, None);
        let transaction = &mut Transaction {
            tables,
            declared: keys,
            reach: Reach::new(scoped),
            writes,
            fault: &mut fault,
            now,
            is_scheduled: event.trigger.is_some(),
        };
        let reserved = if self.outcomes.is_some() { RESERVED_WITH_REPEATS } else { RESERVED_NAMES };
        let rows = EventRows { transaction, outcome, reserved, has_indexes: self.has_indexes };
        let packed = PackedEvent { bytes: event.bytes, metadata: &event.metadata, prepared };
        let ended = event.rules.govern(|| panics::contain(|| runner.apply(packed, rows)));
        writes.emits.resolve(&self.outputs, &mut fault);
        let has_missed = look_ups.is_some_and(LookUps::has_missed);
        if has_missed {
            panics::hush(false);
        }
        // A fault comes first, as it may be why the application panicked or gave up.
        let keeps_writes = match (&fault, &ended) {
            (Some(rejection), _) | (_, Err(rejection) | Ok(Err(rejection))) => {
                outcome::write_rejected(rejection, outcome);
                rejection.keeps_writes
            }
            (None, Ok(Ok(ending))) => ending.keeps_writes,
        };
        if planted!("an-abort-emits") && !keeps_writes && fault.is_none() {
            writes.emits.attach_to(outcome);
        }
        // After a miss, the writes are only a guess at what later events will look up.
        if !keeps_writes && !has_missed {
            writes.undo();
        }
        writes.emits.attach_to(outcome);
        let is_rejected = outcome.first().is_some_and(|flags| flags & outcome::IS_REJECTED != 0);
        if is_rejected && keeps_writes && event.rules >= Rules::Fourth {
            outcome::note_kept_writes(outcome);
        }
    }
}
