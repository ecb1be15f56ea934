//! Exporting a complete checkpoint from the checkpoint store, while the ledger runs on.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, SLOTS, TableSchema};
use ledgerline_checkpoints::{CheckpointStore, Manifest, Piece, Plan, Row, block_on};
use ledgerline_protocol::Epoch;
use parking_lot::Mutex;

use super::out_folder::earlier_export;
use super::parquet_columns::{RowGroup, TooWide};
use super::parquet_writer::ParquetFile;
use super::snapshot::checksum_of;
use super::{
    Draft, Format, MAX_RESTARTS, Origin, Selection, Snapshot, StoreAddress, csv, is_missing,
    progress_bar, source_positions, workers,
};

/// Exports the newest complete checkpoint into the folder `out`. An earlier export of the same
/// ledger is replaced there, but only once this one is whole and synced. Other tables are refused. It
/// blocks.
pub fn export_newest(
    application: &Arc<Application>,
    checkpoint_store: &CheckpointStore,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    export_newest_of(application, (checkpoint_store, &[]), out, selection)
}

/// As [`export_newest`], and notes the store's `address`, so that a new ledger can continue from there.
pub fn export_newest_of(
    application: &Arc<Application>,
    (checkpoint_store, address): (&CheckpointStore, &[StoreAddress]),
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let selection = selection.into();
    // With the folder locked first, a slow export cannot replace a newer one.
    let (draft, mut restarts) = (Draft::begin(out)?, 0);
    loop {
        let manifest = block_on(checkpoint_store.newest_manifest())?;
        match write(application, (checkpoint_store, address), &manifest, (out, &draft), &selection)
        {
            Err(error) if is_missing(&error) && restarts < MAX_RESTARTS => restarts += 1,
            written => return finish(draft, written),
        }
    }
}

/// As [`export_newest`], for one checkpoint. It has the tables and columns of the version that runs
/// from that checkpoint on.
pub fn export(
    application: &Arc<Application>,
    checkpoint_store: &CheckpointStore,
    manifest: &Manifest,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let selection = selection.into();
    let draft = Draft::begin(out)?;
    let written = write(application, (checkpoint_store, &[]), manifest, (out, &draft), &selection);
    finish(draft, written)
}

/// Fails if an export of the newest checkpoint would be refused its folder, which this
/// creates. It blocks.
pub fn check_export(
    application: &Arc<Application>,
    checkpoint_store: &CheckpointStore,
    out: &Path,
    selection: &Selection,
) -> Result<()> {
    let manifest = block_on(checkpoint_store.newest_manifest())?;
    let identity = block_on(checkpoint_store.identity_in(manifest.configuration))?;
    let application = identity.version_in(application)?;
    let origin = Origin::of(&identity, &manifest.checkpoint, &[]);
    let draft = Draft::begin(out)?;
    let left_out = selection.left_out(application);
    if let Err(reason) =
        earlier_export(application, out, (&origin.ledger, manifest.epoch()), &left_out)
    {
        draft.withdraw();
        return Err(reason.context(unwritable(out)));
    }
    Ok(())
}

fn unwritable(out: &Path) -> String {
    format!("cannot export to {}", out.display())
}

/// What became of a draft that met no fault.
enum Written {
    /// It holds this export, which replaces those files of the folder.
    Whole(Box<Snapshot>, Vec<String>),
    /// The folder holds tables that must stay.
    Refused(anyhow::Error),
}

fn finish(draft: Draft, written: Result<Written>) -> Result<Snapshot> {
    match written? {
        Written::Whole(snapshot, replaced) => draft.commit(&replaced).map(|()| *snapshot),
        Written::Refused(reason) => {
            draft.withdraw();
            Err(reason)
        }
    }
}

fn write(
    application: &Arc<Application>,
    (checkpoint_store, address): (&CheckpointStore, &[StoreAddress]),
    manifest: &Manifest,
    (out, draft): (&Path, &Draft),
    selection: &Selection,
) -> Result<Written> {
    let identity = block_on(checkpoint_store.identity_in(manifest.configuration))?;
    let application = identity.version_in(application)?;
    block_on(checkpoint_store.check_forms(&identity, application))?;
    ensure!(
        application.tables().iter().map(TableSchema::name).eq(&manifest.tables),
        "the ledger at {} has other tables than this binary; run the ledger's own binary",
        checkpoint_store.url(),
    );
    if let Err(reason) = selection.check(application) {
        return Ok(Written::Refused(reason));
    }
    let format = selection.format;
    let wanted = application.primary_tables().filter(|table| selection.includes(table.name()));
    let wanted = Vec::from_iter(wanted);
    let left_out = selection.left_out(application);
    // A table that starts at the checkpoint itself has nothing to read.
    let start_of = |id| wanted.iter().all(|table| table.id() != id).then_some(manifest.epoch());
    let plan = block_on(checkpoint_store.plan_by_table(0..SLOTS, start_of, manifest))?;
    let origin = Origin::of(&identity, &manifest.checkpoint, address);
    let replaced =
        match earlier_export(application, out, (&origin.ledger, manifest.epoch()), &left_out) {
            Ok(replaced) => replaced,
            Err(reason) => {
                block_on(plan.finish());
                return Ok(Written::Refused(reason.context(unwritable(out))));
            }
        };
    let progress = progress_bar(plan.pieces.iter().map(|piece| piece.bytes).sum());
    let (mut rows, mut checksums) = (BTreeMap::new(), BTreeMap::new());
    for table in wanted {
        progress.set_message(format!("exporting {}", table.name()));
        let path = format.path(&draft.dir(), table.name());
        let pieces = plan.pieces.iter().filter(|piece| piece.table == table.id()).collect();
        let source = Source {
            checkpoint_store,
            manifest,
            table,
            pieces,
            progress: &progress,
            rows: 0.into(),
        };
        source
            .write(&path, format)
            .with_context(|| format!("table `{}`", table.name()))
            .with_context(|| unwritable(out))?;
        rows.insert(table.name().to_owned(), source.rows.into_inner());
        checksums.insert(table.name().to_owned(), checksum_of(&path)?);
    }
    block_on(plan.finish());
    let sources = source_positions(application, &identity, &manifest.checkpoint);
    let names_nullable =
        format == Format::Csv && checkpoint_store.format() >= ledgerline_release::Format::NINTH;
    let tables = application.primary_tables().filter(|_| names_nullable);
    let nullable = tables.map(|table| {
        let columns = table.columns().iter().filter(|column| column.nullable);
        (table.name().to_owned(), columns.map(|column| column.name.to_owned()).collect())
    });
    let nullable = nullable.collect();
    let sql = application.sql().cloned();
    let application = application.name().to_owned();
    let (epoch, origin) = (manifest.epoch(), Some(origin));
    let snapshot = Snapshot {
        epoch,
        application,
        sql,
        format,
        rows,
        checksums,
        sources,
        left_out,
        nullable,
        origin,
    };
    snapshot.write(&draft.dir()).with_context(|| unwritable(out))?;
    Ok(Written::Whole(snapshot.into(), replaced))
}

/// The newest checkpoint as lines of CSV that never reach a disk. It is kept until this is dropped.
pub struct CsvStream {
    checkpoint_store: CheckpointStore,
    manifest: Manifest,
    plan: Plan,
}

impl CsvStream {
    /// Finds the checkpoint's files.
    pub async fn open(checkpoint_store: CheckpointStore) -> Result<Self> {
        let manifest = checkpoint_store.newest_manifest().await?;
        let plan = checkpoint_store.plan(0..SLOTS, None, &manifest).await?;
        Ok(Self { checkpoint_store, manifest, plan })
    }

    /// The last epoch that it includes.
    pub fn epoch(&self) -> Epoch {
        self.manifest.epoch()
    }

    /// Calls `visit` on many threads with blocks of a table's lines, from about one in `one_in` of
    /// its slots. It blocks.
    pub fn scan(
        &self,
        table: &TableSchema,
        one_in: usize,
        visit: impl Fn(&[u8]) -> Result<()> + Sync,
    ) -> Result<()> {
        let pieces = self.plan.pieces.iter().filter(|piece| piece.table == table.id());
        let pieces: Vec<_> = pieces.step_by(one_in).collect();
        let progress = progress_bar(pieces.iter().map(|piece| piece.bytes).sum());
        progress.set_message(format!("reading {}", table.name()));
        let Self { checkpoint_store, manifest, .. } = self;
        let source = Source {
            checkpoint_store,
            manifest,
            table,
            pieces,
            progress: &progress,
            rows: 0.into(),
        };
        source.scan_csv(workers::cores(), visit)
    }
}

/// An export leaves half of the cores, as the ledger may be running on the same machine.
fn export_threads() -> usize {
    workers::cores().div_ceil(2)
}

/// One table's rows in the checkpoint store.
struct Source<'a> {
    checkpoint_store: &'a CheckpointStore,
    manifest: &'a Manifest,
    table: &'a TableSchema,
    pieces: Vec<&'a Piece>,
    progress: &'a ProgressBar,
    rows: AtomicU64,
}

impl Source<'_> {
    fn write(&self, path: &Path, format: Format) -> Result<()> {
        let file = match format {
            Format::Csv => self.write_csv(File::create(path)?)?,
            Format::Parquet => self.write_parquet(path)?,
        };
        // Sync through the descriptor that did the writing. One that is opened later may not be
        // told of a failed write.
        Ok(file.sync_all()?)
    }

    fn write_csv(&self, mut file: File) -> Result<File> {
        writeln!(file, "{}", csv::header(self.table))?;
        let file = Mutex::new(file);
        self.scan_csv(export_threads(), |lines| Ok(file.lock().write_all(lines)?))?;
        Ok(file.into_inner())
    }

    fn scan_csv(&self, threads: usize, visit: impl Fn(&[u8]) -> Result<()> + Sync) -> Result<()> {
        let remainders = self.scan(threads, |lines, key, value| {
            csv::add_to_block(self.table, key, value, lines, &visit)
        })?;
        remainders.iter().try_for_each(|lines| visit(lines))
    }

    /// Begins again whenever a column turns out to need another type.
    fn write_parquet(&self, path: &Path) -> Result<File> {
        let (mut wide, progress) = (Vec::new(), self.progress.position());
        loop {
            match self.try_parquet(File::create(path)?, &wide) {
                Ok(file) => return Ok(file),
                Err(error) => wide.push(error.downcast::<TooWide>()?.0),
            }
            self.rows.store(0, Ordering::Relaxed);
            self.progress.set_position(progress);
        }
    }

    fn try_parquet(&self, file: File, wide: &[&str]) -> Result<File> {
        let file = ParquetFile::new(file, self.table, wide)?;
        let mut remainders = self.scan(export_threads(), |group: &mut RowGroup, key, value| {
            group.push(self.table, wide, key, value)?;
            if group.is_full() { file.append(group) } else { Ok(()) }
        })?;
        remainders.iter_mut().try_for_each(|group| file.append(group))?;
        file.finish()
    }

    fn scan<State: Default + Send>(
        &self,
        threads: usize,
        visit: impl Fn(&mut State, &[u8], &[u8]) -> Result<()> + Sync,
    ) -> Result<Vec<State>> {
        workers::run(threads, self.pieces.iter(), |state, piece| {
            let mut count = 0;
            self.read(piece, |(key, value)| {
                let row = value.and_then(|stored| self.table.live_row(stored, LedgerTime::START));
                count += 1;
                visit(state, key, row.expect("a plan from nothing has only live rows"))
            })?;
            self.rows.fetch_add(count, Ordering::Relaxed);
            self.progress.inc(piece.bytes);
            Ok(())
        })
    }

    /// Visits each row of a piece once. A pin keeps the checkpoint, but a merge may replace its
    /// layers, and then the rest of the piece is read from the new ones.
    fn read(&self, piece: &Piece, mut visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        let (mut last_key, mut restarts) = (Vec::new(), 0);
        let mut read_on = |piece: &Piece| {
            let mut rows = self.checkpoint_store.read(piece);
            while let Some(row @ (key, _)) = rows.next_row()? {
                if *key > *last_key {
                    key.clone_into(&mut last_key);
                    visit(row)?;
                }
            }
            Ok(())
        };
        let mut outcome = read_on(piece);
        while outcome.as_ref().is_err_and(is_missing) && restarts < MAX_RESTARTS {
            restarts += 1;
            let plan = block_on(self.checkpoint_store.plan_again(piece, None, self.manifest))?;
            outcome = plan.pieces.iter().try_for_each(&mut read_on);
            block_on(plan.finish());
        }
        outcome
    }
}
