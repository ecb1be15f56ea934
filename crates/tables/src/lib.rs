//! Tables as folders of CSV or Parquet files: a ledger starts from such a folder,
//! and a snapshot is exported as one.
//!
//! Both directions go straight between the files and the [checkpoint
//! store](ledgerline_checkpoints), on several threads and in bounded memory. Neither involves a
//! node.

mod copy;
mod csv;
mod draft;
mod export;
mod generate;
mod import;
mod index;
mod origin;
mod out_folder;
mod parquet_columns;
mod parquet_writer;
mod read;
mod scratch;
mod selection;
mod snapshot;
mod sort;
mod spill;
mod workers;

use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use ledgerline_checkpoints::CheckpointStoreError;
use ledgerline_protocol::Layout;
use serde::{Deserialize, Serialize};

pub use self::copy::{checkpoint_to_copy, copy_checkpoint, digest_of_copy};
pub use self::draft::Draft;
pub use self::export::{CsvStream, check_export, export, export_newest, export_newest_of};
pub use self::generate::generate_share;
pub use self::import::{are_tables_gone, digest_of_tables, import, scan_starting_table};
pub use self::index::{indexer, try_index};
pub use self::origin::{Origin, StoreAddress, topics_in_use};
pub use self::out_folder::commit_generated;
pub use self::selection::Selection;
pub use self::snapshot::{Snapshot, SourcePositions, TopicPositions, source_positions};

/// How often an export or a copy, or one of its pieces, starts again after files were collected.
const MAX_RESTARTS: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The form of a table's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// A header line, then a line for each row.
    #[default]
    Csv,
    /// Apache Parquet.
    Parquet,
}

impl Format {
    fn path(self, folder: &Path, table: &str) -> PathBuf {
        folder.join(self.file_name(table))
    }

    fn file_name(self, table: &str) -> String {
        match self {
            Format::Csv => format!("{table}.csv"),
            Format::Parquet => format!("{table}.parquet"),
        }
    }
}

/// A row read from a file, in its stored form.
struct ReadRow<'a> {
    /// Which of the table's files it is in.
    part: usize,
    /// Its line in a CSV file, or its row in a Parquet file, from 1.
    number: u64,
    key: &'a [u8],
    value: &'a [u8],
}

/// Cuts all slots into at least `count` ranges if there are that many slots, each of one shard.
fn cut_slots(layout: &Layout, count: u64) -> Vec<Range<u16>> {
    let per_shard = count.div_ceil(layout.shards.into()).max(1);
    let cut = |owned: Range<u16>| {
        let width = (owned.len() as u64 / per_shard).max(1) as u16;
        owned.clone().step_by(width.into()).map(move |start| start..owned.end.min(start + width))
    };
    layout.all_shards().flat_map(|shard| cut(layout.slots_of(shard))).collect()
}

/// A bar on standard error if that is a terminal, and otherwise a line there now and then.
fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:24} [{wide_bar}] {percent:>3}% {eta:>4} left");
    let style = style.expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
    let shown = bar.downgrade();
    // A thread prints the lines, so that they also come while the work stands still.
    let log = move || loop {
        std::thread::sleep(PROGRESS_INTERVAL);
        let Some(bar) = shown.upgrade() else { break };
        let percent = (bar.position() * 100 / length.max(1)).min(100);
        let (task, seconds) = (bar.message(), bar.elapsed().as_secs());
        let _ = writeln!(std::io::stderr(), "{task}: {percent}% after {seconds} s");
    };
    if bar.is_hidden() {
        let _ = std::thread::Builder::new().name("progress".into()).spawn(log);
    }
    bar
}

fn is_missing(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(CheckpointStoreError::is_missing)
}
