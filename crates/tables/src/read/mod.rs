//! Reading a table's rows from files that other programs wrote.
//!
//! A value loads only if it can mean one thing. Anything else is refused with its file, line and
//! field, since a ledger cannot take back its starting balances.

mod cells;
mod columns;
mod csv;
mod fields;
pub(crate) mod folder;
mod legacy_calendar;
mod parquet;
mod parquet_column;
mod parquet_field;
mod parquet_pages;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Error, Result, anyhow};
use indicatif::ProgressBar;
use ledgerline_api::erased::TableSchema;

use self::csv::CsvFile;
use self::fields::Chunk;
use self::parquet::ParquetFile;
use crate::{ReadRow, workers};

/// How a file holds its rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Encoding {
    Csv,
    GzippedCsv,
    Parquet,
}

/// One file of a table.
pub(crate) struct Part {
    pub path: PathBuf,
    pub bytes: u64,
    encoding: Encoding,
    /// The columns that its folders give, as in `currency=USD/`. `None` is null.
    constants: Vec<(String, Option<String>)>,
}

impl Part {
    /// Whether it can be read, and has just the columns of this table.
    pub fn has_columns_of(&self, table: &TableSchema) -> bool {
        match self.encoding {
            Encoding::Parquet => ParquetFile::open(self, table).is_ok(),
            _ => CsvFile::open(self, table, &ProgressBar::hidden()).is_ok(),
        }
    }

    /// About how large its rows are once decoded. The same file always gives the same size.
    pub fn decoded_bytes(&self) -> Result<u64> {
        match self.encoding {
            Encoding::Csv => Ok(self.bytes),
            Encoding::GzippedCsv => csv::gunzipped_bytes(self),
            Encoding::Parquet => parquet::decoded_bytes(&self.path),
        }
    }

    pub fn is_labelled_as_export(&self) -> Result<bool> {
        Ok(self.encoding == Encoding::Parquet && parquet::is_exported(&self.path)?)
    }

    /// What a row's number counts.
    pub fn unit(&self) -> &'static str {
        if self.encoding == Encoding::Parquet { "row" } else { "line" }
    }

    #[cold]
    pub fn mistake(&self, number: u64, column: Option<&str>, problem: impl Display) -> Error {
        let field = column.map(|name| format!(", field `{name}`")).unwrap_or_default();
        anyhow!("{}, {} {number}{field}: {problem:#}", self.path.display(), self.unit())
    }
}

/// All files of one table.
pub(crate) struct Parts<'a> {
    pub parts: &'a [Part],
    pub table: &'a TableSchema,
    /// An export has no lines but rows, however they look.
    pub is_export: bool,
    /// The columns in which an empty field is null, if the table that wrote the files has said so.
    pub nullable: Option<&'a [String]>,
}

/// What one thread reads at a time.
enum Piece<'a> {
    Lines(Arc<CsvFile<'a>>, Chunk),
    RowGroup(Arc<ParquetFile<'a>>, parquet::RowGroup),
}

type Pieces<'a> = Box<dyn Iterator<Item = Result<Piece<'a>>> + Send + 'a>;

impl<'a> Parts<'a> {
    /// Visits every row, on several threads. Progress is counted in the files' bytes.
    pub fn scan<State: Default + Send>(
        &self,
        progress: &ProgressBar,
        visit: impl Fn(&mut State, ReadRow) -> Result<()> + Sync,
    ) -> Result<Vec<State>> {
        let pieces = self.parts.iter().enumerate().flat_map(|(index, part)| {
            let pieces = self.cut(part, progress);
            let pieces = pieces.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))));
            pieces.map(move |piece| (index, piece))
        });
        let work = |(open, state): &mut (parquet::OpenFile, State),
                    (part, piece): (usize, Result<Piece>)| {
            let visit = |number, key: &[u8], value: &[u8]| {
                visit(state, ReadRow { part, number, key, value })
            };
            match piece? {
                Piece::Lines(file, chunk) => {
                    file.parse(&chunk, (self.is_export, self.nullable), visit)
                }
                Piece::RowGroup(file, group) => {
                    file.scan(open, group, visit).inspect(|()| progress.inc(group.bytes))
                }
            }
        };
        let states = workers::run(workers::cores(), pieces, work)?;
        Ok(states.into_iter().map(|(_, state)| state).collect())
    }

    fn cut(&self, part: &'a Part, progress: &ProgressBar) -> Result<Pieces<'a>> {
        if part.encoding == Encoding::Parquet {
            let (file, groups) = ParquetFile::open(part, self.table)?;
            let file = Arc::new(file);
            return Ok(Box::new(
                groups.into_iter().map(move |it| Ok(Piece::RowGroup(file.clone(), it))),
            ));
        }
        let (file, mut chunks) = CsvFile::open(part, self.table, progress)?;
        let file = Arc::new(file);
        Ok(Box::new(std::iter::from_fn(move || {
            let chunk = chunks.read().map_err(|error| csv::unreadable(part, error)).transpose()?;
            Some(chunk.map(|chunk| Piece::Lines(file.clone(), chunk)))
        })))
    }
}
