//! Building an index from its table's rows in the checkpoint store, by the same external sort that
//! loads a table.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use ledgerline_api::Application;
use ledgerline_api::erased::{IndexSchema, LedgerTime, SLOTS, TableId, TableSchema};
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, IndexBase, Indexer, Indexing, Manifest, Piece,
    StagedTable, StartingTables, block_on,
};
use ledgerline_protocol::Layout;

use super::spill::{Buffer, RANGE_BYTES, Spill, SpilledRange};
use super::{MAX_RESTARTS, cut_slots, is_missing, workers};

/// Entries may take about this many times the room of their compressed table.
const GROWTH: u64 = 8;
/// About what one thread holds while it reads a piece, or sorts a range.
const THREAD_BYTES: u64 = 2 * RANGE_BYTES;
/// How many values, and how many keys of each, a refusal names.
const NAMED: usize = 10;

/// Where the sorted entries go.
#[derive(Clone, Copy)]
enum Target<'a> {
    Nowhere,
    Staged(&'a StagedTable),
    Base(&'a IndexBase),
}

/// The values of a unique index that have several rows.
#[derive(Default)]
struct Repeats {
    count: u64,
    /// The keys of some. They are the lowest, so that every builder names the same.
    named: BTreeSet<String>,
}

/// The entries that have come in a row with one key.
#[derive(Default)]
struct SameKey {
    key: Vec<u8>,
    count: usize,
    first_entries: [Vec<u8>; NAMED],
}

struct Builder<'a> {
    store: &'a CheckpointStore,
    index: &'a TableSchema,
    table: &'a TableSchema,
    /// For temporary files.
    folder: &'a Path,
    threads: usize,
}

/// What lets a node build the indexes that a version adds, with temporary files in `folder`, and in about
/// so much memory.
pub fn indexer(application: Arc<Application>, folder: PathBuf, memory_bytes: u64) -> Arc<Indexer> {
    let threads = workers::cores().min((memory_bytes / THREAD_BYTES).max(1) as usize);
    Arc::new(move |store, next, last, base| {
        let build = || {
            let builder = Builder::new(next.version_in(&application)?, base.table, store, &folder);
            tracing::info!("events wait while index {} is built", builder.index.name());
            Builder { threads, ..builder }.build_from(last, Target::Base(base))
        };
        match build().map_err(|error| (format!("{error:#}"), error.downcast())) {
            Ok(()) => Ok(Indexing::Built),
            Err((_, Ok(outage @ CheckpointStoreError::Unavailable { .. }))) => Err(outage),
            Err((reason, _)) => Ok(Indexing::Refused(reason)),
        }
    })
}

/// Fails if an index could not be built from a checkpoint. It stores nothing, and blocks.
pub fn try_index(
    version: &Application,
    index: TableId,
    store: &CheckpointStore,
    manifest: &Manifest,
) -> Result<()> {
    Builder::new(version, index, store, &std::env::temp_dir()).build_from(manifest, Target::Nowhere)
}

/// Adds the wanted indexes to starting tables that are whole.
pub(super) fn add_indexes(
    (application, is_wanted): (&Application, impl Fn(TableId) -> bool),
    layout: &Layout,
    store: &CheckpointStore,
    tables: &mut StartingTables,
) -> Result<()> {
    let folder = std::env::temp_dir();
    for index in
        application.tables().iter().filter(|table| table.index().is_some() && is_wanted(table.id()))
    {
        let builder = Builder::new(application, index.id(), store, &folder);
        let pieces = tables.pieces(builder.table.id());
        if pieces.is_empty() {
            continue;
        }
        let ranges = ranges_for(layout, &pieces);
        let source = format!("{} {} {}", application.fingerprint(), tables.digest, ranges.len());
        let staged = store.staged_table(layout, index.id(), &source);
        builder.build(&pieces, staged.missing(&ranges)?, Target::Staged(&staged))?;
        tables.add(&staged, &ranges)?;
    }
    Ok(())
}

fn ranges_for(layout: &Layout, pieces: &[Piece]) -> Vec<Range<u16>> {
    let bytes = GROWTH * pieces.iter().map(|piece| piece.bytes).sum::<u64>();
    // Events may be waiting, so a table of some MiB is already shared among the threads.
    cut_slots(layout, bytes.div_ceil(RANGE_BYTES).max((bytes >> 20).min(32)))
}

impl<'a> Builder<'a> {
    fn new(
        version: &'a Application,
        index: TableId,
        store: &'a CheckpointStore,
        folder: &'a Path,
    ) -> Self {
        let index = &version.tables()[usize::from(index.0)];
        let table = version.table_of_index(index).expect("it is given an index");
        Builder { store, index, table, folder, threads: workers::cores() }
    }

    fn build_from(&self, manifest: &Manifest, target: Target) -> Result<()> {
        let from = |table| (table != self.table.id()).then_some(manifest.epoch());
        let build = || {
            let plan = block_on(self.store.plan_by_table(0..SLOTS, from, manifest))?;
            let built =
                self.build(&plan.pieces, ranges_for(&manifest.layout, &plan.pieces), target);
            block_on(plan.finish());
            built
        };
        // A pin keeps the checkpoint, but a merge that was under way may replace its layers.
        let mut tries = (0..MAX_RESTARTS).map(|_| build());
        tries.find(|built| !built.as_ref().is_err_and(is_missing)).unwrap_or_else(build)
    }

    fn build(&self, pieces: &[Piece], ranges: Vec<Range<u16>>, target: Target) -> Result<()> {
        let build = || {
            let shares =
                pieces.iter().flat_map(|it| ranges.iter().filter_map(|slots| it.within(slots)));
            let spill = Spill::new(ranges.clone(), self.folder)?;
            let deal = |buffer: &mut Buffer, piece| self.deal(&piece, &spill, buffer);
            let mut buffers = workers::run(self.threads, shares, deal)?;
            buffers.drain(..).try_for_each(|mut buffer| spill.flush(&mut buffer))?;
            let sort = |state: &mut _, range| self.sort(range, target, state);
            let states = workers::run(self.threads, spill.ranges.into_iter(), sort)?;
            self.check_unique(states.into_iter())
        };
        build().with_context(|| format!("index {} cannot be built", self.index.name()))
    }

    /// Adds the entries of a piece's rows to `spill`.
    fn deal(&self, piece: &Piece, spill: &Spill, buffer: &mut Buffer) -> Result<()> {
        let (mut rows, mut entry) = (self.store.read(piece), Vec::new());
        while let Some((key, stored)) = rows.next_row()? {
            let stored = stored.expect("a plan from nothing has no deletions");
            let Some(row) = self.table.live_row(stored, LedgerTime::START) else { continue };
            let entry_key = self.index.entry_for(self.table, (key, row)).map_err(|problem| {
                anyhow!(
                    "the row of {} with the key {}: {problem}",
                    self.table.name(),
                    self.show(key)
                )
            })?;
            let Some(entry_key) = entry_key else { continue };
            entry.clear();
            IndexSchema::append_entry(key, &mut entry);
            // An entry has its row's deadline, if that has one.
            entry.extend_from_slice(&stored[row.len()..]);
            spill.add(buffer, &entry_key, &entry)?;
        }
        Ok(())
    }

    /// Sorts a range's entries and writes them, unless two have one key.
    fn sort(&self, range: SpilledRange, target: Target, repeats: &mut Repeats) -> Result<()> {
        let slots = range.slots.clone();
        let mut writer = match target {
            Target::Staged(to) if repeats.count == 0 => Some(to.writer(&slots)),
            Target::Base(to) if repeats.count == 0 => Some(to.writer()),
            _ => None,
        };
        let mut same = SameKey::default();
        range.visit_sorted(|(key, entry)| {
            if key == same.key {
                writer = None;
            } else {
                self.note_repeat(&same, repeats);
                key.clone_into(&mut same.key);
                same.count = 0;
            }
            if let Some(kept) = same.first_entries.get_mut(same.count) {
                entry.unwrap_or_default().clone_into(kept);
            }
            same.count += 1;
            Ok(writer.iter_mut().try_for_each(|writer| writer.push(key, entry))?)
        })?;
        self.note_repeat(&same, repeats);
        match (target, writer) {
            (Target::Staged(to), Some(writer)) => to.record(&slots, writer)?,
            (Target::Base(to), Some(writer)) => to.record(&slots, writer)?,
            _ => {}
        }
        Ok(())
    }

    fn note_repeat(&self, SameKey { count, first_entries, .. }: &SameKey, repeats: &mut Repeats) {
        if *count < 2 {
            return;
        }
        let keys = first_entries.iter().take(*count).filter_map(|entry| IndexSchema::key_in(entry));
        let mut keys = Vec::from_iter(keys.map(|key| self.show(key)));
        keys.extend((*count > NAMED).then(|| format!("and {} more", count - NAMED)));
        repeats.count += 1;
        repeats.named.insert(keys.join(", "));
        if repeats.named.len() > NAMED {
            repeats.named.pop_last();
        }
    }

    fn check_unique(&self, all: impl Iterator<Item = Repeats>) -> Result<()> {
        let (mut count, mut named) = (0, BTreeSet::new());
        for repeats in all {
            count += repeats.count;
            named.extend(repeats.named);
        }
        if count == 0 {
            return Ok(());
        }
        let columns = self.index.index().into_iter().flat_map(IndexSchema::columns);
        bail!(
            "it is unique, but rows of {} share {count} {} of {}. Each line has the keys of such \
             rows:{}",
            self.table.name(),
            if count == 1 { "value" } else { "values" },
            Vec::from_iter(columns.map(|column| column.name)).join(","),
            String::from_iter(named.iter().take(NAMED).map(|keys| format!("\n  {keys}"))),
        )
    }

    fn show(&self, key: &[u8]) -> String {
        format!(
            "`{:.200}`",
            self.table.key_to_text(key).unwrap_or_default().escape_debug().to_string()
        )
    }
}
