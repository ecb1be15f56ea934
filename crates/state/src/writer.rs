//! Changing the state store: rows are staged as sorted files, the files are ingested, and last of
//! all the label's epoch moves.
//!
//! A crash between those steps leaves some rows ahead of the label. That is harmless, because they
//! are from a complete checkpoint, and the way from the label's epoch to that checkpoint or any
//! later one sets each of them again. The label names that checkpoint first, in case the checkpoint
//! store is rolled back and there is no such way.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use ledgerline_api::erased::{LedgerTime, TableId, slot_of};
use ledgerline_checkpoints::{Lineage, Stamp, put_row, rows_in};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::Row;
use parking_lot::RwLockReadGuard;
use rocksdb::DBRawIterator;

use super::StateStore;
use super::appended::Replacing;
use super::error::{Result, StateStoreError};
use super::files::Files;
use super::folder::Mark;
use super::resident::Lag;

/// A load into memory passes its rows on at the first slot that begins after so many bytes.
const CHUNK_BYTES: usize = 2 << 20;

/// The right to change a state store. Only the newest has it, so work that outlives a state sync
/// does no harm.
///
/// Every method blocks. Different tables and slots may be changed from several threads at once.
#[derive(Clone)]
pub struct Writer {
    store: Arc<StateStore>,
    number: u64,
}

impl StateStore {
    /// Takes over from every earlier writer, once the changes that it has under way are over.
    pub fn writer(self: &Arc<StateStore>) -> Writer {
        let mut newest = self.newest_writer.write();
        *newest += 1;
        Writer { store: self.clone(), number: *newest }
    }
}

impl Writer {
    /// The state store that this writes to.
    pub fn store(&self) -> &Arc<StateStore> {
        &self.store
    }

    /// Checks that the changes since `previous` are the ones that the state store lacks.
    pub fn check_follows(&self, previous: Epoch) -> Result<()> {
        let _turn = self.turn()?;
        assert_eq!(self.store.epoch(), Some(previous), "checkpoints are stored in order");
        Ok(())
    }

    /// Records, durably, that the rows to come are from this checkpoint or its ancestors.
    pub fn begin(&self, newest: Stamp) -> Result<()> {
        let _turn = self.turn()?;
        self.edit_mark(|mark| mark.map(|mark| Mark { newest, ..mark }))?;
        *self.store.newest.lock() = newest;
        Ok(())
    }

    /// Whether the engine has a table's only rows, so that [`Self::note_changes`] will likely do.
    pub fn is_left_to_engine(&self, table: TableId) -> bool {
        let resident = self.store.tables.residents.of(table);
        let status = *resident.status.lock();
        status.is_in_engine && !status.is_leaving && !resident.is_stored()
    }

    /// Stands for [`Self::change`] if the engine has the table's only rows, and so has the changes of
    /// so many `rows` already. Returns false, and does nothing, if it does not.
    pub fn note_changes(&self, table: TableId, rows: usize) -> Result<bool> {
        let resident = self.store.tables.residents.of(table);
        let (_unmoved, _turn) = (resident.moving.read(), self.turn()?);
        let is_left_to_engine = self.is_left_to_engine(table);
        if is_left_to_engine {
            resident.count_changes(rows);
        }
        Ok(is_left_to_engine)
    }

    /// Whether [`Writer::append`] is worth a try.
    pub fn may_append(&self, table: TableId) -> bool {
        self.store.tables.appended.of(table).is_on()
    }

    /// Applies changes to one table in any order, of which a key's last counts, if that table is
    /// mostly inserted into. Otherwise it reads none and returns false, and they must go to
    /// [`Writer::change`]. After an error some of the first may have been applied.
    pub fn append<'a>(&self, table: TableId, rows: impl Iterator<Item = Row<'a>>) -> Result<bool> {
        let _unmoved = self.store.tables.residents.of(table).moving.read();
        self.append_unmoved(table, rows)
    }

    fn append_unmoved<'a>(
        &self,
        table: TableId,
        rows: impl Iterator<Item = Row<'a>>,
    ) -> Result<bool> {
        let (tables, _turn) = (&self.store.tables, self.turn()?);
        let has_appended = tables.append(table, rows)?;
        if has_appended {
            tables.fit_filters();
        }
        Ok(has_appended)
    }

    /// Applies changes to one table, given in key order, and keeps the cache warm. `rows` is called
    /// several times. `None` deletes a row.
    pub fn change<'a, I>(&self, table: TableId, rows: impl Fn() -> I) -> Result<()>
    where
        I: Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    {
        let (tables, count) = (&self.store.tables, rows().count());
        let resident = tables.residents.of(table);
        let follow = || tables.residents.follow(resident, rows(), tables.memory_for_rows());
        loop {
            tables.write_out(table, &AtomicBool::new(false))?;
            let unmoved = resident.moving.read();
            let status = resident.count_changes(count);
            if status.is_leaving {
                continue;
            }
            if resident.is_stored() && !status.has_settled() {
                self.change_stored(table, &rows, count)?;
                drop(unmoved);
                // Slots that had no room for the changes must go. Only a move may drop them, as
                // another thread may have made them the table's only copy meanwhile.
                return tables.write_out(table, &AtomicBool::new(false));
            }
            let _turn = self.turn()?;
            // The engine made these changes, so a table that it holds has them already.
            if status.is_in_engine {
                return self.give_up_stored(table);
            }
            if follow() {
                return Ok(());
            }
        }
    }

    fn change_stored<'a, I>(&self, table: TableId, rows: impl Fn() -> I, count: usize) -> Result<()>
    where
        I: Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    {
        let tables = &self.store.tables;
        if self.may_append(table) && self.append_unmoved(table, rows())? {
            return Ok(());
        }
        let mut files = Files::new(tables, table);
        rows().try_for_each(|(key, value)| files.push(key, value))?;
        files.overlap_if_small(table)?;
        files.finish()?;
        let _turn = self.turn()?;
        files.ingest()?;
        tables.residents.follow(tables.residents.of(table), rows(), tables.memory_for_rows());
        tables.cache.change(rows());
        tables.weigh_changes(table, count as u64);
        tables.fit_filters();
        Ok(())
    }

    /// Ends RocksDB's part in a table that the engine holds. Its files are deleted later.
    fn give_up_stored(&self, table: TableId) -> Result<()> {
        if self.store.tables.residents.of(table).is_stored() {
            self.edit_mark(|mut mark| {
                mark.iter_mut().for_each(|mark| _ = mark.lacking.insert(table.0));
                mark
            })?;
            self.store.tables.set_stored(table, false);
            tracing::debug!(table = self.store.name_of(table), "a resident table leaves RocksDB");
        }
        Ok(())
    }

    /// Begins to change some slots of a table by more rows than memory need hold. With `replace`,
    /// the rows that they have now are deleted.
    pub fn load(&self, table: TableId, slots: Range<u16>, replace: bool) -> Result<Load<'_>> {
        let (tables, resident) = (&self.store.tables, self.store.tables.residents.of(table));
        let (_unmoved, _turn) = loop {
            tables.write_out(table, &AtomicBool::new(false))?;
            let unmoved = resident.moving.read();
            if !resident.status.lock().is_leaving {
                break (unmoved, self.turn()?);
            }
        };
        let pile = tables.appended.of(table);
        let replacing = replace.then(|| pile.begin_replacing());
        // Row files would hide sorted ones.
        let is_sorted = replace || pile.files() == 0 || planted!("a-load-goes-under-row-files");
        let files = (resident.is_stored() && is_sorted).then(|| Files::new(tables, table));
        let replaced = (replace && files.is_some()).then(|| tables.database.scan(table, &slots));
        if replace && files.is_none() {
            resident.clear(slots.clone());
        }
        Ok(Load {
            writer: self,
            files,
            chunk: Vec::new(),
            slot: 0,
            table,
            slots,
            replaced,
            replacing,
        })
    }

    /// Forgets each table that came back from a replica with rows from after `checkpoint`, and says
    /// whether there was one. Rows from before it can stay, since restoring it sets each of them
    /// again. So a replica that has fallen behind, or has finished its configuration, hands its
    /// tables on to the next.
    pub fn forget_rows_after(&self, checkpoint: Epoch) -> Result<bool> {
        let tables = &self.store.tables;
        let is_ahead = |&it: &TableId| tables.residents.of(it).status.lock().ahead > checkpoint;
        let ahead: Vec<_> = tables.database.tables().filter(is_ahead).collect();
        for &table in &ahead {
            tracing::debug!(%checkpoint, "forgetting rows from after a checkpoint");
            self.forget(table)?;
        }
        Ok(!ahead.is_empty())
    }

    fn forget(&self, table: TableId) -> Result<()> {
        let (tables, resident) = (&self.store.tables, self.store.tables.residents.of(table));
        let (_alone, _turn) = (resident.moving.write(), self.turn()?);
        let lacks = self.store.mark.lock().as_ref().is_some_and(|it| it.lacking.contains(&table.0));
        tables.forget(table, lacks || !resident.is_stored());
        Ok(())
    }

    /// Says for each table after which checkpoint it needs changes, to reach the one with this
    /// lineage; `None` if it needs all its rows. Resident tables are loaded from their images first.
    pub fn resume_tables(&self, lineage: &Lineage) -> Result<Vec<Option<Epoch>>> {
        let tables = &self.store.tables;
        let resume = |table| {
            let resident = tables.residents.of(table);
            let (_alone, _turn) = (resident.moving.write(), self.turn()?);
            let status = *resident.status.lock();
            let from = match status.lag {
                Lag::None => return Ok(self.store.epoch()),
                Lag::From(from) => from,
                Lag::Missing if status.is_leaving || resident.is_stored() => None,
                Lag::Missing if planted!("an-image-passes-for-the-labelled-checkpoint") => {
                    tables.load_image(table, lineage).and(self.store.epoch())
                }
                Lag::Missing => tables.load_image(table, lineage),
            };
            resident.status.lock().lag = Lag::From(from);
            Ok(from)
        };
        tables.database.tables().map(resume).collect()
    }

    /// Lets rows be dropped that have expired by the time of a complete checkpoint. No replica may
    /// run an earlier epoch on this state store afterwards.
    pub fn expire(&self, time: LedgerTime) -> Result<()> {
        let _turn = self.turn()?;
        self.store.tables.expiry.set_time(time);
        Ok(())
    }

    /// Records, durably, that every table is now as of this checkpoint, and lets tables move.
    pub fn commit(&self, epoch: Epoch) -> Result<()> {
        let tables = &self.store.tables;
        for table in tables.database.tables() {
            let resident = tables.residents.of(table);
            if resident.is_stored() && resident.status.lock().has_settled() {
                self.change(table, std::iter::empty)?;
            }
        }
        let old = self.store.mark.lock().clone();
        // A table that a later version of the application adds stays as the label has it.
        let mut lacking = old.as_ref().map(|old| old.lacking.clone()).unwrap_or_default();
        for table in tables.database.tables() {
            let resident = tables.residents.of(table);
            let (is_stored, status) = (resident.is_stored(), *resident.status.lock());
            assert!(status.lag != Lag::Missing, "a table is restored before it is committed");
            if !is_stored {
                lacking.insert(table.0);
            } else if status.ahead == Epoch(0) || planted!("rows-ahead-are-labelled") {
                lacking.remove(&table.0);
            }
        }
        // The seal vouches for what has been indexed and folded, so it must come after this.
        let piles =
            tables.appended.save(old.as_ref().map(|old| old.piles.clone()).unwrap_or_default());
        let sequence = old.map_or(0, |old| old.sequence);
        let (newest, turn) = (self.store.newest(), self.turn()?);
        let filters = tables.filters.save();
        let mark = Mark { epoch, sequence, newest, filters, lacking, piles: piles.clone() };
        self.edit_mark(|_| Some(mark))?;
        tables.appended.handle_label(&piles);
        tables.residents.handle_commit();
        drop(turn);
        tables.fit_filters();
        tables.database.tables().for_each(|table| tables.review_appending(table));
        tables.rebalance();
        self.store.scanner.wake();
        self.store.mover.wake();
        self.store.tender.wake();
        self.store.compactor.wake();
        Ok(())
    }

    /// Records, durably, that the tables are as of no checkpoint. Every slot must then be replaced.
    pub fn disown(&self) -> Result<()> {
        self.expire(LedgerTime::START)?;
        self.store.tables.database.tables().try_for_each(|table| self.forget(table))?;
        let _turn = self.turn()?;
        self.edit_mark(|_| None)
    }

    /// It must be this writer's turn.
    fn edit_mark(&self, edit: impl FnOnce(Option<Mark>) -> Option<Mark>) -> Result<()> {
        let mut seal = self.store.seal.lock();
        let tables = &self.store.tables;
        let old = self.store.mark.lock().clone();
        let mut new = edit(old.clone());
        if let Some(new) = &mut new {
            seal.admit(tables, old.as_ref(), new)?;
        }
        if new != old {
            tables.folder.write_mark(new.clone())?;
            *self.store.mark.lock() = new.clone();
        }
        seal.narrow_to(tables, new.as_ref())
    }

    /// While this is held, no newer writer can begin.
    fn turn(&self) -> Result<RwLockReadGuard<'_, u64>> {
        self.store.tables.folder.check_undamaged()?;
        let newest = self.store.newest_writer.read();
        if *newest == self.number { Ok(newest) } else { Err(StateStoreError::Superseded) }
    }
}

/// A change to some slots of one table, which is complete at [`Load::finish`].
pub struct Load<'a> {
    writer: &'a Writer,
    /// `None` if RocksDB lacks the table, or row files lie on it. Rows then go through `chunk`, whose last is in `slot`.
    files: Option<Files<'a>>,
    chunk: Vec<u8>,
    slot: u16,
    table: TableId,
    slots: Range<u16>,
    /// The old rows that the new ones have yet to pass. They are deleted one by one, because
    /// lookups that raced with an ingested range deletion missed the rows that came with it.
    replaced: Option<DBRawIterator<'a>>,
    replacing: Option<Replacing<'a>>,
}

impl Load<'_> {
    /// Adds the next row in key order. `None` deletes it.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.delete_replaced(Some(key))?;
        if let Some(files) = &mut self.files {
            return files.push(key, value);
        }
        let is_new_slot = std::mem::replace(&mut self.slot, slot_of(key)) != self.slot;
        if self.chunk.len() > if is_new_slot { CHUNK_BYTES } else { 4 * CHUNK_BYTES } {
            self.writer.change(self.table, || rows_in(&self.chunk))?;
            self.chunk.clear();
        }
        put_row(&mut self.chunk, key, value);
        Ok(())
    }

    /// Puts the rows into the state store. Returns the size of the sorted files, if they went straight into any.
    pub fn finish(mut self) -> Result<u64> {
        self.delete_replaced(None)?;
        let Some(mut files) = self.files else {
            return self.writer.change(self.table, || rows_in(&self.chunk)).map(|()| 0);
        };
        files.finish()?;
        let disk_bytes = files.disk_bytes();
        let tables = &self.writer.store.tables;
        let resident = tables.residents.of(self.table);
        let (_unmoved, _turn) = (resident.moving.read(), self.writer.turn()?);
        let ingested = files.ingest();
        if let Some(replacing) = self.replacing.filter(|_| ingested.is_ok()) {
            replacing.finish(&self.slots, &tables.slots);
        }
        resident.clear(self.slots.clone());
        tables.cache.forget(self.table, self.slots);
        ingested.map(|()| disk_bytes)
    }

    /// Deletes the old rows before `next_key`, or all that are left, and passes the one under it.
    #[inline]
    fn delete_replaced(&mut self, next_key: Option<&[u8]>) -> Result<()> {
        let (Some(cursor), Some(files)) = (&mut self.replaced, &mut self.files) else {
            return Ok(());
        };
        while let Some(old_key) = cursor.key() {
            match next_key.map_or(Ordering::Less, |next_key| old_key.cmp(next_key)) {
                Ordering::Less => files.push(old_key, None)?,
                Ordering::Equal => {}
                Ordering::Greater => return Ok(()),
            }
            cursor.next();
        }
        let status = cursor.status();
        self.replaced = None;
        status.map_err(|error| self.writer.store.tables.folder.tables_error("scan a table", error))
    }
}
