//! Loading starting tables into epoch 0's bases, a table at a time, by an external sort.
//!
//! The first pass parses the file and deals its rows into temporary files, one for each range of
//! slots. The second pass sorts each range, which brings any repeated key together, and uploads it.
//! A load that was interrupted leaves out the ranges that it had uploaded.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableSchema};
use ledgerline_checkpoints::{CheckpointStore, StagedTable, StartingTables, block_on};
use ledgerline_protocol::Layout;
use xxhash_rust::xxh3::Xxh3;

use super::generate::Recipe;
use super::read::{
    Part, Parts,
    folder::{self, recipe_path},
};
use super::snapshot::{SNAPSHOT_FILE, checksum_of, unfinished};
use super::spill::{RANGE_BYTES, Spill, SpilledRange};
use super::{Draft, ReadRow, Snapshot, csv, cut_slots, progress_bar, workers};

const DAMAGED_EXPORT: &str = "The export is incomplete or was changed, so copy or export it \
    again. If you changed it on purpose, correct the table's number under `rows` in \
    snapshot.json, and delete its entry under `checksums`";

/// Checks the table files in `folder` and writes them to the checkpoint store. A table without a
/// file is empty, as all are without a folder. A folder must have some table's file, and an export
/// must be whole. It blocks.
///
/// The checkpoint store holds no ledger until the outcome is given to
/// [`CheckpointStore::create_ledger`]. Temporary files, as large as the largest table, go where
/// `TMPDIR` says.
pub fn import(
    application: &Application,
    layout: &Layout,
    folder: Option<&Path>,
    checkpoint_store: &CheckpointStore,
) -> Result<StartingTables> {
    block_on(checkpoint_store.claim())?;
    let mut tables = StartingTables::of(application, layout, LedgerTime::START);
    let Some(folder) = folder else { return Ok(tables) };
    let files = find_whole_files(application, folder)?;
    let sources = |files: &[TableFile]| -> Result<Vec<String>> {
        files.iter().map(|file| file.source(application)).collect()
    };
    let read = sources(&files)?;
    let progress = progress_bar(files.iter().map(|file| 2 * file.bytes).sum());
    for (file, source) in files.iter().zip(&read) {
        let staged = checkpoint_store.staged_table(layout, file.table.id(), source);
        file.load(layout, &staged, &mut tables, &progress)?;
    }
    tables.digest = digest_of_tables(application, folder)?;
    ensure!(
        read == sources(&find_whole_files(application, folder)?)?,
        "the tables in {} changed while they were loaded; load them again",
        folder.display(),
    );
    drop(progress);
    for table in application.tables() {
        let path = recipe_path(folder, table);
        if path.exists() {
            let mut load = || {
                let text = fs::read_to_string(&path)?;
                Recipe::new(application, layout, checkpoint_store, table, &text)?.load(&mut tables)
            };
            load().with_context(|| format!("cannot load {}", path.display()))?;
        }
    }
    super::index::add_indexes((application, |_| true), layout, checkpoint_store, &mut tables)?;
    Ok(tables)
}

/// What [`import`] makes the [`StartingTables::digest`] of this folder. It blocks.
pub fn digest_of_tables(application: &Application, folder: &Path) -> Result<u64> {
    let parts = find_whole_files(application, folder)?.into_iter().flat_map(|file| file.parts);
    let files = parts.map(|part| part.path);
    let recipes = application.tables().iter().map(|table| recipe_path(folder, table));
    let mut digest = Xxh3::new();
    for path in files.chain(recipes.filter(|recipe| recipe.exists())) {
        digest.update(path.strip_prefix(folder)?.as_os_str().as_encoded_bytes());
        digest.update(checksum_of(&path)?.as_bytes());
    }
    Ok(digest.digest())
}

/// Whether a folder is missing, or is known to hold no table. It blocks.
pub fn are_tables_gone(application: &Application, folder: &Path) -> bool {
    let is_empty = |listing: folder::Listing| {
        listing.tables.is_empty()
            && listing.nested_stray.is_none()
            && !has_recipe(application, folder)
    };
    matches!(folder.try_exists(), Ok(false))
        || folder::list(application, folder).is_ok_and(is_empty)
}

/// Reads a table's files in `folder` as [`import`] does. It calls `visit` on several threads, with
/// blocks of the lines that an export would have. It blocks.
pub fn scan_starting_table(
    application: &Application,
    folder: &Path,
    name: &str,
    visit: impl Fn(&[u8]) -> Result<()> + Sync,
) -> Result<()> {
    let files = find_whole_files(application, folder)?;
    let Some(file) = files.iter().find(|file| file.table.name() == name) else { return Ok(()) };
    let remainders = file.scan(&ProgressBar::hidden(), |lines, read| {
        let row = file.table.live_row(read.value, LedgerTime::START).expect("it was just written");
        csv::add_to_block(file.table, read.key, row, lines, &visit)
    })?;
    remainders.iter().try_for_each(|lines| visit(lines))
}

fn has_recipe(application: &Application, folder: &Path) -> bool {
    application.tables().iter().any(|table| recipe_path(folder, table).exists())
}

/// Refuses an export that is unfinished or lacks a file, and notes what each file must hold.
fn find_whole_files<'a>(application: &'a Application, folder: &Path) -> Result<Vec<TableFile<'a>>> {
    let snapshot = Snapshot::of_folder(folder)?;
    let left_out = snapshot.as_ref().map_or(&[][..], |export| &export.left_out);
    ensure!(
        left_out.is_empty(),
        "{} holds an export that lacks {}; export again, without --tables",
        folder.display(),
        left_out.join(", ")
    );
    let folder::Listing { tables, nested_stray } = folder::list(application, folder)?;
    let mut files = Vec::from_iter(tables.into_iter().map(TableFile::new));
    ensure!(!files.is_empty() || !Draft::was_begun_in(folder), unfinished(folder));
    ensure!(
        !files.is_empty() || has_recipe(application, folder) || snapshot.is_some(),
        "{} holds no table file. Name the folder that has the files TABLE.csv or TABLE.parquet \
         directly in it, or leave out --from to start with empty tables",
        folder.display(),
    );
    // An export that counts every table's rows has left none in a folder within.
    let counts_all = |export: &Snapshot| {
        application.primary_tables().all(|table| export.rows.contains_key(table.name()))
    };
    nested_stray.filter(|_| !snapshot.as_ref().is_some_and(counts_all)).map_or(Ok(()), Err)?;
    if !folder.join(SNAPSHOT_FILE).exists() {
        for file in files.iter().flat_map(|file| &file.parts) {
            ensure!(
                !file.is_labelled_as_export()?,
                "{} is from an export, whose {SNAPSHOT_FILE} is missing; copy or export it again. \
                 To load the tables unchecked, put a {SNAPSHOT_FILE} beside them that holds `{{}}`",
                file.path.display(),
            );
        }
    }
    let Some(Snapshot { rows, mut checksums, sql, mut nullable, origin, .. }) = snapshot else {
        return Ok(files);
    };
    let version = origin.and_then(|origin| origin.version);
    let is_own = sql.as_ref() == application.sql()
        && version.is_none_or(|version| version == application.version());
    for (table, rows) in rows {
        match files.iter_mut().find(|file| file.table.name() == table) {
            Some(file) => {
                file.is_own_export = is_own && checksums.contains_key(&table);
                let is_needed = file.table.refuses_nulls() && checksums.contains_key(&table);
                file.exporter = (sql.as_ref().filter(|_| is_needed))
                    .and_then(|sql| application.compile_other(sql)?.table_named(&table));
                file.nullable = nullable.remove(&table).filter(|_| checksums.contains_key(&table));
                file.exported = Some((rows, checksums.remove(&table)));
                file.earlier = file.find_earlier_version(application);
            }
            None => ensure!(
                rows == 0,
                "{} has no file of the table `{table}`, but its {SNAPSHOT_FILE} counts {rows} \
                 rows there. {DAMAGED_EXPORT}",
                folder.display(),
            ),
        }
    }
    Ok(files)
}

/// A table's file, or its folder of parts.
struct TableFile<'a> {
    table: &'a TableSchema,
    path: PathBuf,
    parts: Vec<Part>,
    bytes: u64,
    /// The number of rows that an export wrote to it, and its checksum if the export has one.
    exported: Option<(u64, Option<String>)>,
    /// Whether this very version exported it, and nobody has edited it since.
    is_own_export: bool,
    /// The columns that were nullable where it was exported, if that is known, and it is unedited.
    nullable: Option<Vec<String>>,
    /// The table in SQL that it is an unedited export of, if that matters.
    exporter: Option<&'a TableSchema>,
    /// The table in the earlier version that exported it, if that had fewer columns.
    earlier: Option<TableSchema>,
}

impl<'a> TableFile<'a> {
    fn new(folder::Found { table, path, parts }: folder::Found<'a>) -> Self {
        let bytes = parts.iter().map(|part| part.bytes).sum();
        TableFile {
            table,
            path,
            parts,
            bytes,
            exported: None,
            is_own_export: false,
            nullable: None,
            exporter: None,
            earlier: None,
        }
    }

    fn find_earlier_version(&self, application: &Application) -> Option<TableSchema> {
        let fits = |table: &TableSchema| self.parts[0].has_columns_of(table);
        let versions = std::iter::successors(Some(application), |it| it.earlier());
        let held = versions.filter_map(|version| version.table_named(self.table.name())).cloned();
        // This binary may have dropped the version that made the export.
        let counts = (1..self.table.columns().len()).rev();
        let found =
            held.chain(counts.filter_map(|count| self.table.with_first_columns(count))).find(fits);
        found.filter(|it| it.columns().len() < self.table.columns().len())
    }

    /// Changes whenever a file does, so that a resumed load never mixes two of its versions.
    fn source(&self, application: &Application) -> Result<String> {
        let describe = |path: &Path| {
            let (file, path) = (fs::metadata(path)?, path.canonicalize()?);
            let stamp = (file.len(), file.ino(), file.ctime(), file.ctime_nsec(), &self.exported);
            anyhow::Ok(format!("{} {} {stamp:?}", application.fingerprint(), path.display()))
        };
        let paths = self.parts.iter().map(|part| &part.path);
        paths.map(|path| describe(path).with_context(|| path.display().to_string())).collect()
    }

    fn load(
        &self,
        layout: &Layout,
        staged: &StagedTable,
        tables: &mut StartingTables,
        progress: &ProgressBar,
    ) -> Result<()> {
        progress.set_message(format!("reading {}", self.table.name()));
        let decoded_bytes = (self.parts.iter())
            .try_fold(0u64, |sum, part| part.decoded_bytes().map(|it| sum.saturating_add(it)))?;
        let ranges = cut_slots(layout, decoded_bytes.div_ceil(RANGE_BYTES));
        let spill = Spill::new(staged.missing(&ranges)?, &std::env::temp_dir())?;
        if spill.ranges.is_empty() {
            progress.inc(2 * self.bytes);
            return Ok(tables.add(staged, &ranges)?);
        }
        let mut buffers = self.scan(progress, |(buffer, rows): &mut (_, u64), row| {
            *rows += 1;
            let earlier = self.table.bring_forward(row.key, row.value);
            spill.add(buffer, row.key, earlier.as_deref().unwrap_or(row.value))
        })?;
        // A resumed load may not read the file, so nothing is uploaded before this.
        self.check_whole(buffers.iter().map(|(_, rows)| rows).sum())?;
        buffers.drain(..).try_for_each(|(mut buffer, _)| spill.flush(&mut buffer))?;

        progress.set_message(format!("sorting {}", self.table.name()));
        let share = self.bytes / spill.ranges.len() as u64;
        workers::run(workers::cores(), spill.ranges.into_iter(), |(): &mut (), range| {
            self.upload(range, staged).inspect(|()| progress.inc(share))
        })?;
        Ok(tables.add(staged, &ranges)?)
    }

    fn check_whole(&self, rows: u64) -> Result<()> {
        let path = self.path.display();
        let Some((exported, checksum)) = &self.exported else {
            tracing::info!("read {rows} rows from {path}; no {SNAPSHOT_FILE} says how many it had");
            return Ok(());
        };
        ensure!(
            rows == *exported,
            "{path} has {rows} rows, but {SNAPSHOT_FILE} counts {exported}. {DAMAGED_EXPORT}"
        );
        if let Some(checksum) = checksum {
            ensure!(
                !self.path.is_dir() && checksum_of(&self.path)? == *checksum,
                "{path} does not have the checksum that {SNAPSHOT_FILE} gives, so it is damaged or \
                 from another export. {DAMAGED_EXPORT}"
            );
        }
        Ok(())
    }

    fn scan<State: Default + Send>(
        &self,
        progress: &ProgressBar,
        visit: impl Fn(&mut State, ReadRow) -> Result<()> + Sync,
    ) -> Result<Vec<State>> {
        let visit = |state: &mut State, row: ReadRow| match &self.earlier {
            // An export holds what its ledger did, and must load whole.
            None if self.is_own_export => visit(state, row),
            None => {
                self.table.check_timer(row.key, row.value).map_err(|error| {
                    self.parts[row.part].mistake(row.number, error.column, error.problem)
                })?;
                visit(state, row)
            }
            Some(earlier) => visit(state, ReadRow { value: &self.upgrade(earlier, &row)?, ..row }),
        };
        let table = self.earlier.as_ref().unwrap_or(self.table);
        let table = &self.exporter.map_or_else(|| table.clone(), |old| table.for_export_of(old));
        Parts {
            parts: &self.parts,
            table,
            is_export: self.exported.is_some(),
            nullable: self.nullable.as_deref(),
        }
        .scan(progress, visit)
    }

    /// As after `version activate`, the row stays short, and gets its defaults when it is read.
    fn upgrade(&self, earlier: &TableSchema, read: &ReadRow) -> Result<Vec<u8>> {
        let row = earlier.live_row(read.value, LedgerTime::START).expect("it was just written");
        let refusal = |problem| {
            let path = self.path.display();
            anyhow!("{path} is from an earlier version, and in this binary's newest {problem}")
        };
        self.table.check_reads_as(earlier, read.key, row).map_err(refusal)?;
        if self.table.moves(read.key) {
            return Err(refusal("the table's `placed_by` puts one of its keys elsewhere".into()));
        }
        let mut value = row.to_vec();
        self.table.add_deadline(&mut value, LedgerTime::START);
        Ok(value)
    }

    fn upload(&self, range: SpilledRange, staged: &StagedTable) -> Result<()> {
        let slots = range.slots.clone();
        let (mut writer, mut last_key) = (staged.writer(&slots), Vec::new());
        range.visit_sorted(|(key, value)| {
            if key == last_key {
                return Err(self.locate_repeat(key).unwrap_or_else(|error| error));
            }
            key.clone_into(&mut last_key);
            Ok(writer.push(key, value)?)
        })?;
        Ok(staged.record(&slots, writer)?)
    }

    /// Describes a duplicate key. It reads the file again to find the lines, so that rows need not
    /// carry their line numbers.
    fn locate_repeat(&self, key: &[u8]) -> Result<anyhow::Error> {
        let found = self.scan(&ProgressBar::hidden(), |places: &mut Vec<_>, row| {
            if row.key == key && places.len() < 2 {
                places.push((row.part, row.number));
            }
            Ok(())
        })?;
        let mut places = found.concat();
        places.sort_unstable();
        let [first, second, ..] = places[..] else {
            bail!("{} changed while it was read", self.path.display())
        };
        let [earlier, later] = [first, second].map(|(part, _)| &self.parts[part]);
        let other_file = if first.0 == second.0 {
            String::new()
        } else {
            format!("{}, ", earlier.path.display())
        };
        let fields: Vec<_> = self.table.key_columns().iter().map(|column| column.name).collect();
        let problem = format!(
            "duplicate key, first seen in {other_file}{} {}; keep one of the two",
            earlier.unit(),
            first.1,
        );
        Ok(later.mistake(second.1, Some(&fields.join(",")), problem))
    }
}
