//! Changing the state store: rows are staged as sorted files, the files are ingested, and last of
//! all the label's epoch moves.
//!
//! A crash between those steps leaves some rows ahead of the label. That is harmless, because they
//! are from a complete checkpoint, and the way from the label's epoch to that checkpoint or any
//! later one sets each of them again. The label names that checkpoint first, in case the checkpoint
//! store is rolled back and there is no such way.

use std::cmp::Ordering;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use ledgerline_api::erased::{LedgerTime, TableId};
use ledgerline_checkpoints::Stamp;
use ledgerline_engine::Epoch;
use ledgerline_support::Pace;
use parking_lot::RwLockReadGuard;
use rocksdb::DBRawIterator;

use super::StateStore;
use super::database::Family;
use super::error::{Result, StateStoreError};
use super::files::{Files, staging_path};
use super::folder::Mark;
use super::overlay::{Extent, MOST_OPERAND_BYTES};
use super::sorted_file::SortedFile;
use super::tables::Tables;

/// Writing a row to a file takes this share of its time, and putting it in the cache the rest.
const FILE_SHARE: f64 = 0.65;

/// The right to change a state store. Only the newest has it, so work that outlives a state sync
/// does no harm.
///
/// Every method blocks. Different tables and slots may be changed from several threads at once.
#[derive(Clone)]
pub struct Writer {
    store: Arc<StateStore>,
    number: u64,
    pace: Pace,
}

impl StateStore {
    /// Takes over from every earlier writer, once the changes that it has under way are over.
    pub fn writer(self: &Arc<StateStore>) -> Writer {
        let mut newest = self.newest_writer.write();
        *newest += 1;
        Writer { store: self.clone(), number: *newest, pace: Pace::default() }
    }
}

impl Writer {
    /// This writer, slowed so that [`Writer::change`] keeps a pace.
    pub fn paced(&self, pace: Pace) -> Writer {
        Writer { pace, ..self.clone() }
    }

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
        let mark = self.store.mark.lock().clone();
        self.write_mark(mark.map(|mark| Mark { newest, ..mark }))?;
        *self.store.newest.lock() = newest;
        Ok(())
    }

    /// Applies changes to one table, given in key order, and keeps the cache warm. `rows` is called
    /// several times. `None` deletes a row.
    pub fn change<'a, I>(&self, table: TableId, rows: impl Fn() -> I) -> Result<()>
    where
        I: Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    {
        let tables = &self.store.tables;
        let extent = Extent::of(rows());
        let is_too_large = extent.largest_slot_bytes > MOST_OPERAND_BYTES;
        if is_too_large {
            tables.flatten_slots(table, extent.slots.clone())?;
        }
        let _overlay = tables.database.overlay(table).hold();
        let family =
            if is_too_large { Family::Rows(table) } else { tables.family_for_changes(table) };
        let (mut files, mut pacer) = (Files::new(tables, family), self.pace.pass(FILE_SHARE));
        for (key, value) in rows() {
            files.push(key, value)?;
            pacer.count(1);
        }
        files.finish()?;
        let _turn = self.turn()?;
        files.ingest()?;
        let mut pacer = self.pace.pass(1.0 - FILE_SHARE);
        tables.cache.change(rows().inspect(|_| pacer.count(1)));
        tables.weigh_compaction(table, extent.rows as u64);
        drop(_overlay);
        tables.fit_filters();
        Ok(())
    }

    /// Begins to change some slots of a table by more rows than memory need hold. With `replace`,
    /// the rows that they have now are deleted.
    pub fn load(&self, table: TableId, slots: Range<u16>, replace: bool) -> Result<Load<'_>> {
        drop(self.turn()?);
        let tables = &self.store.tables;
        if !replace {
            tables.flatten_slots(table, slots.clone())?;
        }
        let _overlay = tables.database.overlay(table).hold();
        let files = Files::new(tables, Family::Rows(table));
        let replaced = replace.then(|| tables.database.scan(table, &slots));
        Ok(Load { writer: self, files, table, slots, replace, replaced, _overlay })
    }

    /// Lets rows be dropped that have expired by the time of a complete checkpoint. No replica may
    /// run an earlier epoch on this state store afterwards.
    pub fn expire(&self, time: LedgerTime) -> Result<()> {
        let _turn = self.turn()?;
        self.store.tables.expiry.set_time(time);
        Ok(())
    }

    /// Records, durably, that every table is now as of this checkpoint, and warms the cache.
    pub fn commit(&self, epoch: Epoch) -> Result<()> {
        let mark = self.store.mark.lock().clone();
        let sequence = match mark.filter(|mark| mark.epoch == epoch) {
            Some(mark) => mark.sequence,
            None => self.seal()?,
        };
        let newest = self.store.newest();
        let filters = self.turn().map(|_turn| self.store.tables.filters.save())?;
        let rows = filters.iter().map(|filter| filter.keys).sum();
        self.set_mark(Some(Mark { epoch, sequence, newest, filters }))?;
        self.store.tables.fit_filters();
        self.store.scanner.wake();
        let tables = &self.store.tables;
        tables.database.tables().for_each(|table| tables.weigh_compaction(table, 0));
        tables.database.size_cache(rows);
        self.store.tables.rebalance();
        self.store.warmer.wake();
        Ok(())
    }

    /// Returns a sequence number that RocksDB has only while it remembers every change so far.
    ///
    /// It forgets the end of a damaged manifest without a word, and gives an ingested file a new
    /// number only if that overlaps another. So a one-row file goes in last, until one does.
    fn seal(&self) -> Result<u64> {
        let _turn = self.turn()?;
        let Tables { database, folder, .. } = &*self.store.tables;
        let write = |path: &Path| {
            let mut file = SortedFile::create(path, database.file_options(Family::Seal))?;
            file.push(b"seal", Some(b""))?;
            file.finish()
        };
        let before = database.sequence();
        while database.sequence() == before {
            let path = staging_path(folder);
            let written =
                write(&path).map_err(|error| folder.disk_error("stage a checkpoint", error));
            let ingest = |()| {
                let ingested = database.ingest(Family::Seal, std::slice::from_ref(&path));
                ingested.map_err(|error| folder.ingestion_error(error))
            };
            written.and_then(ingest).inspect_err(|_| drop(fs::remove_file(&path)))?;
        }
        Ok(database.sequence())
    }

    /// Records, durably, that the tables are as of no checkpoint. Every slot must then be replaced.
    pub fn disown(&self) -> Result<()> {
        self.expire(LedgerTime::START)?;
        self.set_mark(None)
    }

    fn set_mark(&self, new: Option<Mark>) -> Result<()> {
        let _turn = self.turn()?;
        self.write_mark(new)
    }

    fn write_mark(&self, new: Option<Mark>) -> Result<()> {
        if *self.store.mark.lock() != new {
            self.store.tables.folder.write_mark(new.clone())?;
            *self.store.mark.lock() = new;
        }
        Ok(())
    }

    /// While this is held, no newer writer can begin.
    fn turn(&self) -> Result<RwLockReadGuard<'_, u64>> {
        self.store.tables.folder.check_undamaged()?;
        let newest = self.store.newest_writer.read();
        if *newest == self.number { Ok(newest) } else { Err(StateStoreError::Superseded) }
    }
}

/// A change to some slots of one table, which takes effect at [`Load::finish`].
pub struct Load<'a> {
    writer: &'a Writer,
    files: Files<'a>,
    table: TableId,
    slots: Range<u16>,
    replace: bool,
    /// The old plain rows that the new ones have yet to pass. They are deleted one by one, because
    /// lookups that raced with an ingested range deletion missed the rows that came with it.
    replaced: Option<DBRawIterator<'a>>,
    _overlay: RwLockReadGuard<'a, ()>,
}

impl Load<'_> {
    /// Adds the next row in key order. `None` deletes it.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.delete_replaced(Some(key))?;
        self.files.push(key, value)
    }

    /// Puts the rows into the state store.
    pub fn finish(mut self) -> Result<()> {
        self.delete_replaced(None)?;
        self.files.finish()?;
        let _turn = self.writer.turn()?;
        let tables = &self.writer.store.tables;
        let mut ingested = self.files.ingest();
        // In the other order, a crash could uncover plain rows that are older than the label.
        if self.replace && tables.database.overlay(self.table).is_in_use() {
            ingested = ingested.and_then(|()| tables.clear_overlay(self.table, self.slots.clone()));
        }
        tables.cache.forget(self.table, self.slots);
        ingested
    }

    /// Deletes the old rows before `next_key`, or all that are left, and passes the one under it.
    #[inline]
    fn delete_replaced(&mut self, next_key: Option<&[u8]>) -> Result<()> {
        let Some(cursor) = &mut self.replaced else { return Ok(()) };
        while let Some(old_key) = cursor.key() {
            match next_key.map_or(Ordering::Less, |next_key| old_key.cmp(next_key)) {
                Ordering::Less => self.files.push(old_key, None)?,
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
