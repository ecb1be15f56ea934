//! Reading a table from CSV. The header says which separator the file uses, and where each column is.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Error, Result, anyhow};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;
use ledgerline_api::erased::{Cell, Column, ColumnKind, LedgerTime, TableSchema};

use super::columns::{self, Source};
use super::fields::{CHUNK_BYTES, Chunk, Chunks, Field, Lines};
use super::{Encoding, Part, cells};

/// No column's name can hold one of these.
const SEPARATORS: &[u8] = b",;\t|";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// pandas and R write their row labels first, without a name. pandas reads that back as this.
const INDEX_NAME: &str = "Unnamed: 0";
const TOTALS: [&str; 6] = ["Total", "TOTAL", "Totals", "Subtotal", "Grand Total", "Grand total"];
const TOTALS_ROW: &str = "this looks like a spreadsheet's row of totals; delete it or, if it is a \
    row, put its first value in quotes";
const CUT_SHORT: &str = "the file ends without a line end, so its last value may be cut short. \
    Copy it again or, if it is whole, add a line end: `echo >> FILE`, or `echo | gzip >> FILE.gz`";

/// A file whose header fits its table.
pub(super) struct CsvFile<'a> {
    part: &'a Part,
    table: &'a TableSchema,
    separator: u8,
    /// The header has a space after each separator, so the rows' spaces are padding too.
    is_padded: bool,
    header: Vec<String>,
    /// The fields that have no name in the header, and must be empty.
    unnamed: Vec<usize>,
    sources: Vec<Source<'a>>,
    /// The fields that hold bytes.
    bytes: Vec<(usize, &'a Column)>,
}

pub(super) fn unreadable(part: &Part, error: io::Error) -> Error {
    let is_damaged = part.encoding == Encoding::GzippedCsv && error.raw_os_error().is_none();
    let cause = if is_damaged { ", which is cut short, damaged or not gzip" } else { "" };
    anyhow!("cannot read {}{cause}: {error}", part.path.display())
}

/// A guess from the file's beginning. Gzip's own count of bytes wraps at 4 GiB.
pub(super) fn gunzipped_bytes(part: &Part) -> Result<u64> {
    let guess = || {
        let mut text = MultiGzDecoder::new(BufReader::new(File::open(&part.path)?.take(u64::MAX)));
        let decoded = io::copy(&mut (&mut text).take(CHUNK_BYTES), &mut io::sink())?;
        let read = u64::MAX - text.get_ref().get_ref().limit();
        Ok(part.bytes.saturating_mul(decoded.div_ceil(read.max(1))))
    };
    guess().map_err(|error| unreadable(part, error))
}

impl<'a> CsvFile<'a> {
    /// Reads the header, and returns the rest of the file beside it.
    pub fn open(
        part: &'a Part,
        table: &'a TableSchema,
        progress: &ProgressBar,
    ) -> Result<(Self, Chunks)> {
        let file = File::open(&part.path).map_err(|error| unreadable(part, error))?;
        let file = BufReader::with_capacity(64 << 10, progress.wrap_read(file));
        let mut text: Box<dyn BufRead + Send> = match part.encoding {
            Encoding::GzippedCsv => Box::new(BufReader::new(MultiGzDecoder::new(file))),
            _ => Box::new(file),
        };
        let (line, number) = find_header(&mut text).map_err(|error| unreadable(part, error))?;
        let separator = line.iter().copied().find(|it| SEPARATORS.contains(it)).unwrap_or(b',');
        let mut fields = Vec::new();
        (Lines::new(&line, separator, number).split(&mut fields))
            .map_err(|problem| part.mistake(number, None, problem))?;
        let is_padded =
            fields.len() > 1 && fields[1..].iter().all(|it| text_of(it).starts_with(' '));
        let header = Vec::from_iter(fields.iter().map(|it| text_of(it).trim().to_owned()));
        let names = header.iter().enumerate().map(|(place, name)| {
            Some(name.as_str()).filter(|&it| !it.is_empty() && (place, it) != (0, INDEX_NAME))
        });
        let sources = columns::find(part, &Vec::from_iter(names), table).map_err(|problem| {
            let path = part.path.display();
            anyhow!("{path}, line {number}, {problem}, and the first line must name them")
        })?;
        let unnamed = (1..header.len()).filter(|&place| header[place].is_empty()).collect();
        let bytes = table.columns().iter().zip(&sources).filter_map(|it| match it {
            (column, &Source::File(place)) if column.kind == ColumnKind::Bytes => {
                Some((place, column))
            }
            _ => None,
        });
        let bytes = bytes.collect();
        let file = CsvFile { part, table, separator, is_padded, header, unnamed, sources, bytes };
        Ok((file, Chunks::new(text, number + 1)))
    }

    /// Visits each row's line number, stored key and stored value.
    pub fn parse(
        &self,
        chunk: &Chunk,
        (is_export, nullable): (bool, Option<&[String]>),
        mut visit: impl FnMut(u64, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut lines, table) = (chunk.lines(self.separator), self.table);
        let (mut fields, mut key, mut value) = (Vec::new(), Vec::new(), Vec::new());
        let is_null_if_empty = |column: &Column| {
            nullable.map_or(column.nullable, |names| names.iter().any(|name| name == column.name))
        };
        let columns =
            Vec::from_iter(table.columns().iter().map(|column| (column, is_null_if_empty(column))));
        while lines.has_more() {
            let (number, is_quoted) = (lines.line, lines.is_at_quote());
            let mistake = |place: usize, problem: &str| {
                self.part.mistake(number, self.column_at(place).map(|it| it.name), problem)
            };
            let is_ended = lines.split(&mut fields).map_err(|it| mistake(fields.len(), it))?;
            if chunk.is_endless {
                return Err(self.part.mistake(number, None, "the line is too long"));
            }
            // An export of a table with one column may have empty text there, without quotes.
            let may_be_row = is_export && self.header.len() == 1;
            if !may_be_row && self.is_blank(&fields) || !is_export && is_empty_row(&fields) {
                continue;
            }
            if !is_ended && !self.is_surely_whole(&fields) {
                return Err(mistake(fields.len() - 1, CUT_SHORT));
            }
            if !is_export && !is_quoted && self.looks_like_totals(&fields) {
                return Err(self.part.mistake(number, None, TOTALS_ROW));
            }
            let encoded = self.check_shape(&fields, is_export).map_err(|(at, it)| mistake(at, &it));
            let encoded = encoded.and_then(|()| {
                let cells = (columns.iter().zip(&self.sources))
                    .map(|(&column, source)| self.cell(column, source, &fields));
                let encoded = table.encode(cells, &mut key, &mut value);
                encoded.map_err(|error| self.part.mistake(number, error.column, error.problem))
            });
            match encoded {
                // Some writers quote the fields of an empty row too.
                Err(_) if fields.iter().all(|it| text_of(it).trim_ascii().is_empty()) => continue,
                encoded => encoded?,
            }
            table.add_deadline(&mut value, LedgerTime::START);
            visit(number, &key, &value)?;
        }
        Ok(())
    }

    #[inline]
    fn cell<'c>(
        &self,
        (column, is_null_if_empty): (&Column, bool),
        source: &Source<'c>,
        fields: &'c [Field],
    ) -> Cell<'c> {
        let place = match *source {
            Source::Folder(cell) => return cell,
            Source::File(place) => place,
        };
        let text = match fields[place].as_deref() {
            Some(text) if self.is_padded && place > 0 && text.starts_with(' ') => {
                Some(&text[1..]).filter(|it| !it.is_empty())
            }
            text => text,
        };
        match text {
            None if is_null_if_empty => Cell::Null,
            text => cells::spelled(column, text.unwrap_or_default()),
        }
    }

    /// Refuses a row that does not line up with the header, and names the field at fault.
    #[inline]
    fn check_shape(&self, fields: &[Field], is_export: bool) -> Result<(), (usize, String)> {
        let width = self.header.len();
        if fields.len() < width {
            return Err((fields.len(), "the value is missing".into()));
        }
        // An empty field too many may be what a stray separator has pushed out of its column.
        if fields.len() > width {
            return Err((width, format!("expected only {width} values")));
        }
        if let Some(&place) = self.unnamed.iter().find(|&&place| fields[place].is_some()) {
            return Err((place, format!("the header has no name for value {}", place + 1)));
        }
        if !is_export && fields.iter().zip(&self.header).all(|(it, name)| text_of(it) == name) {
            let problem = "the header is repeated; delete this line or, if it is a row, write the \
                header in another letter case";
            return Err((width, problem.into()));
        }
        for &(place, column) in &self.bytes {
            // Bare digits could as well be text or base64.
            let cell = self.cell((column, column.nullable), &Source::File(place), fields);
            if matches!(cell, Cell::Text(text) if !text.is_empty() && !text.starts_with(r"\x")) {
                return Err((place, r"write bytes as `\x` and hexadecimal digits".into()));
            }
        }
        if self.separator == b'\t' {
            let is_doubtful = |&place: &usize| {
                let is_text = |column: &Column| column.kind == ColumnKind::Text;
                text_of(&fields[place]) == r"\N" && self.column_at(place).is_some_and(is_text)
            };
            if let Some(place) = (0..width).find(is_doubtful) {
                let problem = r"`\N` may be text, or a database's null; export as CSV instead";
                return Err((place, problem.into()));
            }
        }
        Ok(())
    }

    /// Whether a row begins with a label of totals, and has no other text.
    #[inline]
    fn looks_like_totals(&self, fields: &[Field]) -> bool {
        let is_text =
            |place| self.column_at(place).is_some_and(|column| column.kind == ColumnKind::Text);
        TOTALS.contains(&text_of(&fields[0]).trim_end_matches(':'))
            && (1..fields.len()).all(|place| fields[place].is_none() || !is_text(place))
            && fields[1..].iter().any(Option::is_some)
    }

    fn is_blank(&self, fields: &[Field]) -> bool {
        match fields {
            [None] => true,
            [Some(text)] => self.header.len() > 1 && text.trim_ascii().is_empty(),
            _ => false,
        }
    }

    /// Whether a last row without a line end cannot be the beginning of another one. Gzip's
    /// checksum proves nothing here: `dump | gzip` writes a good one also when `dump` dies.
    fn is_surely_whole(&self, fields: &[Field]) -> bool {
        let last = fields.len() - 1;
        let is_bool = self.column_at(last).is_some_and(|it| it.kind == ColumnKind::Bool);
        self.unnamed.contains(&last) || (is_bool && !text_of(&fields[last]).trim_ascii().is_empty())
    }

    fn column_at(&self, place: usize) -> Option<&Column> {
        let is_it = |source: &Source| matches!(source, Source::File(it) if *it == place);
        self.sources.iter().position(is_it).map(|index| &self.table.columns()[index])
    }
}

/// A spreadsheet saves an empty row as its separators. Empty text is written `""`.
#[inline]
fn is_empty_row(fields: &[Field]) -> bool {
    let is_space = |text: &str| !text.is_empty() && text.trim_ascii().is_empty();
    fields.len() > 1 && fields.iter().all(|field| field.as_deref().is_none_or(is_space))
}

fn text_of<'a>(field: &'a Field) -> &'a str {
    field.as_deref().unwrap_or_default()
}

/// The header and its line number. Blank lines, and Excel's line `sep=;`, may come before it.
fn find_header(text: &mut impl BufRead) -> io::Result<(Vec<u8>, u64)> {
    let (mut text, mut line) = (text.take(CHUNK_BYTES), Vec::new());
    for number in 1.. {
        text.read_until(b'\n', &mut line)?;
        let content = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line);
        let rest = content.strip_prefix(b"sep=").unwrap_or(content);
        let is_filler = |byte: &u8| byte.is_ascii_whitespace() || SEPARATORS.contains(byte);
        if line.is_empty() || !rest.iter().all(is_filler) {
            return Ok((content.to_vec(), number));
        }
        line.clear();
    }
    unreachable!("the text ends")
}
