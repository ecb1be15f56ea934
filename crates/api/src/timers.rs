//! Calendar time, timers and enqueued events, as an application sees them.

use std::fmt::Display;
use std::marker::PhantomData;

use serde::Serialize;

use crate::erased::timers::{MOST_ENQUEUED, TimerTable, enqueued_name, timer_name, turn_of};
use crate::erased::{CalendarTime, TableSchema};
use crate::key_set::Access;
use crate::{Keys, Rejection, Timestamp, Transaction};

/// How an event declares a timer. Its own firing gives it only the right to write.
const DECLARED: Access = Access { reads: true, writes: true };

/// The events of type `E` that transactions have scheduled for one stream.
///
/// They are stored as JSON, which the stream must be able to parse. Register them with
/// [`ApplicationBuilder::timers`](crate::ApplicationBuilder::timers).
pub struct Timers<E> {
    pub(crate) stream: &'static str,
    event: PhantomData<fn(&E)>,
}

impl<E> Timers<E> {
    /// Those of the stream with this name.
    pub const fn of(stream: &'static str) -> Self {
        Self { stream, event: PhantomData }
    }

    fn table(self, tables: &[TableSchema]) -> Result<(&TableSchema, &TimerTable), Rejection> {
        let mut all = tables.iter().filter_map(|schema| Some((schema, schema.timers.as_ref()?)));
        all.find(|(_, timers)| timers.stream_name == self.stream).ok_or_else(|| {
            Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(format!(
                "the application has no timers of {}; add them with `.timers(..)`",
                self.stream
            ))
        })
    }
}

impl<E> Clone for Timers<E> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<E> Copy for Timers<E> {}

impl Keys<'_> {
    /// The transaction may set, move or cancel the timer with this name.
    pub fn timer<E>(&mut self, timers: Timers<E>, name: impl Display) -> &mut Self {
        self.attempt(|tables, declared| {
            let (schema, own) = timers.table(tables)?;
            own.declare(schema, &timer_name(&name), DECLARED, declared)
        })
    }

    /// The transaction may [enqueue](Transaction::enqueue) one event under this key. Call it once for
    /// each event, and at most 256 times with the same key.
    pub fn enqueue<E>(&mut self, timers: Timers<E>, key: impl Display) -> &mut Self {
        let serial = self.serial;
        self.attempt(|tables, declared| {
            let ((schema, own), turn) = (timers.table(tables)?, serial.to_string());
            let mut names = (0..MOST_ENQUEUED).map(|number| enqueued_name(&turn, number, &key));
            let name = names.find(|name| declared.find(schema, name).is_none());
            let name = name.ok_or_else(|| {
                Rejection::new(Rejection::TOO_MANY_KEYS).with_detail(format!(
                    "an event may enqueue at most {MOST_ENQUEUED} events under one key"
                ))
            })?;
            own.declare(schema, &name, DECLARED, declared)
        })
    }
}

impl Transaction<'_> {
    /// The calendar time, to the millisecond, as the order log has it. It is the same for all events
    /// of an epoch, on every replica and in every replay, and it never runs backwards.
    pub fn now(&self) -> Timestamp {
        self.now.into()
    }

    /// Whether this event is a timer's or was enqueued, as opposed to one that a client has sent.
    pub fn is_scheduled(&self) -> bool {
        self.is_scheduled
    }

    /// Has `event` run once, as a transaction of its own, when [`now`](Self::now) has reached `due`.
    /// This replaces any timer of that name. Like a write, it is undone by an abort.
    pub fn set_timer<E: Serialize>(
        &mut self,
        timers: Timers<E>,
        name: impl Display,
        due: Timestamp,
        event: &E,
    ) {
        let set = self
            .find_timer(timers, &name)
            .and_then(|index| self.schedule(timers, index, CalendarTime::not_before(due), event));
        set.unwrap_or_else(|fault| fault.note_in(self.fault));
    }

    /// Removes the timer with this name, if there is one. Its event then never runs.
    pub fn cancel_timer<E>(&mut self, timers: Timers<E>, name: impl Display) {
        match self.find_timer(timers, &name) {
            Ok(index) => self.writes.delete(index),
            Err(fault) => fault.note_in(self.fault),
        }
    }

    /// Has `event` run once, as a transaction of its own, soon after this one. Events with the same
    /// `key` run in the order in which they were enqueued. Like a write, it is undone by an abort.
    pub fn enqueue<E: Serialize>(&mut self, timers: Timers<E>, key: impl Display, event: &E) {
        let enqueued = self
            .find_unused(timers, &key)
            .and_then(|index| self.schedule(timers, index, self.now, event));
        enqueued.unwrap_or_else(|fault| fault.note_in(self.fault));
    }

    fn find_timer<E>(&mut self, timers: Timers<E>, name: &dyn Display) -> Result<usize, Rejection> {
        let (schema, _) = timers.table(self.tables)?;
        let index = self.declared.find(schema, &timer_name(name));
        index
            .filter(|&index| self.declared.access(index) == DECLARED)
            .ok_or_else(|| undeclared(format_args!("timer \"{name}\""), timers.stream))
    }

    fn find_unused<E>(&mut self, timers: Timers<E>, key: &dyn Display) -> Result<usize, Rejection> {
        let (schema, _) = timers.table(self.tables)?;
        let turn = self.declared.iter().find_map(|(stored, access)| {
            turn_of(schema.id(), stored).filter(|_| access == DECLARED)
        });
        let turn = turn.unwrap_or_default().to_owned();
        (0..MOST_ENQUEUED)
            .map_while(|number| self.declared.find(schema, &enqueued_name(&turn, number, key)))
            .find(|&index| !self.writes.has_changed(index))
            .ok_or_else(|| {
                undeclared(
                    format_args!("each event that it enqueues under \"{key}\""),
                    timers.stream,
                )
            })
    }

    fn schedule<E: Serialize>(
        &mut self,
        timers: Timers<E>,
        index: usize,
        due: CalendarTime,
        event: &E,
    ) -> Result<(), Rejection> {
        let row = timers.table(self.tables)?.1.row(due, event)?;
        self.writes.check_room(row.len())?;
        self.writes.put(index, |bytes| bytes.extend_from_slice(&row));
        Ok(())
    }
}

#[cold]
fn undeclared(what: std::fmt::Arguments, stream: &str) -> Rejection {
    Rejection::new(Rejection::UNDECLARED_ACCESS)
        .with_detail(format!("the event did not declare {what} for {stream}"))
}
