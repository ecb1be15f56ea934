//! A transaction on stored keys and rows, for a [`StreamRunner`](super::StreamRunner).

use serde::Serialize;

use super::Ending;
use crate::erased::{CalendarTime, MAX_ROW_BYTES, Span, TableSchema, table_of};
use crate::outcome::{self, Reserved};
use crate::rules::Rules;
use crate::transaction::Use;
use crate::{Rejection, Transaction};

/// One event's rows. Its keys are known by their index: those that it has declared come first, in the
/// order of [`Declaration::keys`](super::Declaration::keys), and then those that it uses in its scopes.
///
/// An error dooms the event, whatever its runner goes on to do.
pub struct EventRows<'t, 'a> {
    pub(super) transaction: &'t mut Transaction<'a>,
    pub(super) outcome: &'t mut Vec<u8>,
    pub(super) reserved: Reserved,
    pub(super) has_indexes: bool,
}

impl<'a> EventRows<'_, 'a> {
    /// The typed view of the same transaction, which has timers and outputs.
    #[inline]
    pub fn transaction(&mut self) -> &mut Transaction<'a> {
        self.transaction
    }

    /// The epoch's calendar time.
    #[inline]
    pub fn now(&self) -> CalendarTime {
        self.transaction.now
    }

    /// How many keys the event has so far.
    #[inline]
    pub fn keys(&self) -> usize {
        self.transaction.declared.len()
    }

    /// The stored key with this index.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        self.transaction.declared.stored(index)
    }

    /// The index of a stored key that the event may read or write, by name or by a scope. To read a key
    /// that it has neither named nor written is a look-up.
    #[inline]
    pub fn find(&mut self, key: &[u8], writes: bool) -> Result<usize, Rejection> {
        let Transaction { tables, declared, writes: written, .. } = self.transaction;
        let wanted = if writes { Use::Write } else { Use::Read };
        let schema = &tables[usize::from(table_of(key).0)];
        let Some(index) = declared.admit(schema, key, wanted, written) else {
            let key = schema.key_to_text(key).unwrap_or_default();
            return Err(self.doom(crate::transaction::undeclared(wanted, schema.name(), &key)));
        };
        self.transaction.take_in(index, wanted);
        Ok(index)
    }

    /// The index of the key whose columns `append` writes in their compact form, if the event has that key
    /// already. This saves hashing it for its slot.
    #[inline]
    pub fn position(
        &self,
        table: &TableSchema,
        scratch: &mut Vec<u8>,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Option<usize> {
        scratch.clear();
        append(scratch);
        if let Some(order) = &table.order {
            order.recode(scratch, 0)?;
        }
        self.transaction.declared.position_in(table.id(), scratch)
    }

    /// Whether the event has declared by name that it reads this key, which then need not be found.
    #[inline]
    pub fn is_named_for_reading(&self, index: usize) -> bool {
        self.transaction.declared.access(index).reads
    }

    /// Fails unless the event may write one of its keys, by name or by a scope.
    #[inline]
    pub fn check_writable(&mut self, index: usize) -> Result<(), Rejection> {
        if self.transaction.declared.access(index).writes {
            return Ok(());
        }
        let key = self.key(index).to_vec();
        self.find(&key, true).map(drop)
    }

    /// The row of a key that has been declared or [found](Self::find) for reading, or has been written.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        self.transaction.writes.current(index)
    }

    /// Puts the row that `append` writes, under a key that has been declared or found for writing. The
    /// caller vouches that its table can read it.
    #[inline]
    pub fn put(
        &mut self,
        index: usize,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), Rejection> {
        let Transaction { tables, declared, writes, .. } = self.transaction;
        let (mut place, ()) = writes.values.add_by(append);
        if place.bytes() <= MAX_ROW_BYTES && writes.has_room(place.bytes()) {
            writes.set(index, place);
            return Ok(());
        }
        let key = declared.stored(index);
        let table = &tables[usize::from(table_of(key).0)];
        let may_shorten = place.bytes() > MAX_ROW_BYTES && Rules::current() >= Rules::Fourth;
        let row = writes.values.get(place).filter(|_| may_shorten);
        if let Some(short) = row.and_then(|row| table.shortened(key, row)).map(<[u8]>::to_vec) {
            writes.values.take_back(place);
            place = writes.values.add(Some(&short));
        }
        let name = table.name();
        self.transaction.put_within_limits(index, name, place).map_err(|fault| self.doom(fault))
    }

    /// Deletes the row of such a key.
    #[inline]
    pub fn delete(&mut self, index: usize) {
        self.transaction.writes.delete(index);
    }

    /// Gives `each` the keys and rows of a span that the event has declared it would read, with its own
    /// writes. It is one look-up.
    pub fn scan(&mut self, span: &Span, each: impl FnMut(&[u8], &[u8])) {
        self.transaction.scan_stored(span, each);
    }

    /// The application's tables and indexes.
    #[inline]
    pub fn tables(&self) -> &'a [TableSchema] {
        self.transaction.tables
    }

    /// The stored keys of the first `count` rows whose entries in an index have this
    /// [prefix](TableSchema::prefix_of_stored), which the event has declared it would read. It sees the
    /// event's own writes, and is one look-up.
    pub fn search(
        &mut self,
        entries: &TableSchema,
        prefix: &[u8],
        (is_descending, count): (bool, usize),
    ) -> Vec<Vec<u8>> {
        let table = entries.index().expect("only an index is searched").table();
        let schemas = (entries, &self.transaction.tables[usize::from(table.0)]);
        self.transaction.search_stored(schemas, prefix, (is_descending, count))
    }

    /// Counts the look-up that `work` makes as a part of the last one, on whose answer it must not depend.
    pub fn along_with_last_look_up<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.transaction.reach.look_ups;
        self.transaction.reach.look_ups = before.saturating_sub(1);
        let done = work(self);
        self.transaction.reach.look_ups = self.transaction.reach.look_ups.max(before);
        done
    }

    /// Ends the event as applied, with the JSON object that `write` appends. That is one line, and has none
    /// of the names of a result's own members.
    #[inline]
    pub fn conclude_with(mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<Ending, Rejection> {
        self.keep_indexes();
        self.outcome.clear();
        write(self.outcome);
        outcome::turn_into_applied(self.outcome, &[])?;
        Ok(Ending { keeps_writes: true })
    }

    /// Ends the event as applied, with this output.
    #[inline]
    pub fn conclude(mut self, output: &impl Serialize) -> Result<Ending, Rejection> {
        self.keep_indexes();
        outcome::write_applied(output, self.reserved, self.outcome)?;
        Ok(Ending { keeps_writes: true })
    }

    /// Ends the event as rejected by the application.
    #[inline]
    pub fn refuse(mut self, reason: &str, detail: Option<&str>, keeps_writes: bool) -> Ending {
        if keeps_writes {
            self.keep_indexes();
        }
        outcome::write_refused(reason, detail, self.outcome);
        Ending { keeps_writes }
    }

    #[inline]
    fn keep_indexes(&mut self) {
        if self.has_indexes {
            self.transaction.keep_indexes();
        }
    }

    #[cold]
    fn doom(&mut self, fault: Rejection) -> Rejection {
        fault.clone().note_in(self.transaction.fault);
        fault
    }
}
