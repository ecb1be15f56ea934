//! CSV as in RFC 4180, with `\n` line ends. A field is quoted only if it must be.
//!
//! In a nullable column an empty field is null and `""` is empty text, so every table survives a
//! round trip. General CSV readers hide that difference, which is why fields are split here.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use ledgerline_api::erased::{Cell, Column, LedgerTime, RowError, TableSchema};
use memchr::{memchr_iter, memrchr_iter};

use super::{ReadRow, workers};

/// Far more than any row takes.
const CHUNK_BYTES: u64 = 4 << 20;

pub(super) fn header(table: &TableSchema) -> String {
    table.columns().iter().map(|column| column.name).collect::<Vec<_>>().join(",")
}

/// Appends a stored row as a line.
pub(super) fn write_row(
    table: &TableSchema,
    key: &[u8],
    value: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), RowError> {
    let mut digits = itoa::Buffer::new();
    table.export(key, value, |index, cell| {
        if index > 0 {
            out.push(b',');
        }
        match cell {
            Cell::Null => {}
            Cell::Bool(value) => out.extend_from_slice(if value { b"true" } else { b"false" }),
            Cell::I64(value) => out.extend_from_slice(digits.format(value).as_bytes()),
            Cell::U64(value) => out.extend_from_slice(digits.format(value).as_bytes()),
            Cell::Text(text) if needs_quotes(text, &table.columns()[index]) => {
                out.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
            }
            Cell::Text(text) => out.extend_from_slice(text.as_bytes()),
        }
    })?;
    out.push(b'\n');
    Ok(())
}

fn needs_quotes(text: &str, column: &Column) -> bool {
    text.bytes().any(ends_bare_field) || (text.is_empty() && column.nullable)
}

fn ends_bare_field(byte: u8) -> bool {
    matches!(byte, b',' | b'"' | b'\n' | b'\r')
}

/// Visits every row of a file on several threads. Progress is counted in the file's bytes.
pub(super) fn scan<State: Default + Send>(
    path: &Path,
    table: &TableSchema,
    progress: &ProgressBar,
    visit: impl Fn(&mut State, ReadRow) -> Result<()> + Sync,
) -> Result<Vec<State>> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut file = BufReader::new(File::open(path).with_context(unreadable)?);
    let mut first_line = Vec::new();
    (&mut file).take(CHUNK_BYTES).read_until(b'\n', &mut first_line).with_context(unreadable)?;
    check_header(&first_line, table).map_err(|why| anyhow!("{}, line 1, {why}", path.display()))?;
    let mut chunks = Chunks { file, rest: Vec::new(), line: 2 };
    let chunks = std::iter::from_fn(|| chunks.read().transpose());
    workers::run(workers::cores(), chunks, |state, chunk| {
        let chunk = chunk.with_context(unreadable)?;
        chunk.parse(path, table, |row| visit(state, row))?;
        progress.inc(chunk.bytes.len() as u64);
        Ok(())
    })
}

/// Whether a file can be read, and has just the columns of this table.
pub(super) fn has_columns_of(path: &Path, table: &TableSchema) -> bool {
    let mut line = Vec::new();
    let read = |file| BufReader::new(file).take(CHUNK_BYTES).read_until(b'\n', &mut line);
    File::open(path).and_then(read).is_ok() && check_header(&line, table).is_ok()
}

fn check_header(line: &[u8], table: &TableSchema) -> Result<()> {
    let line = String::from_utf8_lossy(line);
    let line = line.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
    let mut names = line.split(',').map(|name| name.trim_matches('"'));
    let advice = format!("the header must be `{}`", header(table));
    for Column { name, .. } in table.columns() {
        let found = names.next().unwrap_or_default();
        ensure!(found == *name, "field `{name}`: found `{found:.80}` in its place; {advice}");
    }
    match names.next() {
        Some(extra) => bail!("field `{extra:.80}`: the table has no such column; {advice}"),
        None => Ok(()),
    }
}

/// Cuts a file at line ends that lie outside quotes: those after an even number of quote marks.
struct Chunks {
    file: BufReader<File>,
    rest: Vec<u8>,
    line: u64,
}

struct Chunk {
    bytes: Vec<u8>,
    first_line: u64,
    /// No line ends within the chunk, though the file goes on.
    is_endless: bool,
}

impl Chunks {
    fn read(&mut self) -> io::Result<Option<Chunk>> {
        let mut bytes = std::mem::take(&mut self.rest);
        bytes.reserve(CHUNK_BYTES as usize);
        let read = (&mut self.file).take(CHUNK_BYTES).read_to_end(&mut bytes)?;
        let end =
            if (read as u64) < CHUNK_BYTES { Some(bytes.len()) } else { last_line_end(&bytes) };
        self.rest = bytes.split_off(end.unwrap_or(bytes.len()));
        let first_line = self.line;
        self.line += count(b'\n', &bytes);
        Ok((!bytes.is_empty()).then_some(Chunk { bytes, first_line, is_endless: end.is_none() }))
    }
}

fn last_line_end(bytes: &[u8]) -> Option<usize> {
    let (mut quotes_before, mut counted_to) = (count(b'"', bytes), bytes.len());
    let newline = memrchr_iter(b'\n', bytes).find(|&newline| {
        quotes_before -= count(b'"', &bytes[newline..counted_to]);
        counted_to = newline;
        quotes_before % 2 == 0
    });
    newline.map(|newline| newline + 1)
}

fn count(byte: u8, bytes: &[u8]) -> u64 {
    memchr_iter(byte, bytes).count() as u64
}

impl Chunk {
    fn parse(
        &self,
        path: &Path,
        table: &TableSchema,
        mut visit: impl FnMut(ReadRow) -> Result<()>,
    ) -> Result<()> {
        let (text, is_cut_short) = match std::str::from_utf8(&self.bytes) {
            Ok(text) => (text, false),
            Err(_) => (self.bytes.utf8_chunks().next().map_or("", |valid| valid.valid()), true),
        };
        let mut lines = Lines { rest: text, is_cut_short, line: self.first_line };
        let (mut fields, mut key, mut value) = (Vec::new(), Vec::new(), Vec::new());
        let columns = table.columns();
        while !lines.rest.is_empty() || is_cut_short {
            let number = lines.line;
            let mistake = |column: Option<&str>, problem: &str| {
                let field = column.map(|name| format!(", field `{name}`")).unwrap_or_default();
                anyhow!("{}, line {number}{field}: {problem}", path.display())
            };
            lines.split(&mut fields).map_err(|problem| {
                mistake(columns.get(fields.len()).map(|column| column.name), problem)
            })?;
            if self.is_endless {
                return Err(mistake(None, "the line is too long"));
            }
            if columns.len() > 1 && fields == [None] {
                continue;
            }
            let cells = fields.iter().enumerate().map(|(index, field)| match field {
                None if columns.get(index).is_some_and(|column| column.nullable) => Cell::Null,
                field => Cell::Text(field.as_deref().unwrap_or_default()),
            });
            table.encode(cells, &mut key, &mut value).map_err(|e| mistake(e.column, &e.problem))?;
            table.add_deadline(&mut value, LedgerTime::START);
            visit(ReadRow { number, key: &key, value: &value })?;
        }
        Ok(())
    }
}

/// `None` for a field with nothing in it, not even quotes.
type Field<'a> = Option<Cow<'a, str>>;

struct Lines<'a> {
    rest: &'a str,
    /// What follows `rest` is not UTF-8.
    is_cut_short: bool,
    line: u64,
}

impl<'a> Lines<'a> {
    const NOT_UTF8: &'static str = "the text is not UTF-8";

    /// Splits the next row. After an error, `fields` holds those before the bad one.
    fn split(&mut self, fields: &mut Vec<Field<'a>>) -> Result<(), &'static str> {
        fields.clear();
        loop {
            let field = if self.rest.starts_with('"') { self.quoted()? } else { self.bare() };
            let (is_last, separator_bytes) = match self.rest.as_bytes() {
                [b',', ..] => (false, 1),
                [b'\n', ..] => (true, 1),
                [b'\r', b'\n', ..] => (true, 2),
                [] if self.is_cut_short => return Err(Self::NOT_UTF8),
                [] => (true, 0),
                [b'\r', ..] => return Err("a carriage return must be inside quotes"),
                _ => return Err("a quote mark must enclose the whole field, or be doubled in it"),
            };
            fields.push(field);
            self.rest = &self.rest[separator_bytes..];
            if is_last {
                self.line += 1;
                return Ok(());
            }
        }
    }

    fn bare(&mut self) -> Field<'a> {
        let end = self.rest.bytes().position(ends_bare_field).unwrap_or(self.rest.len());
        let (field, rest) = self.rest.split_at(end);
        self.rest = rest;
        (end > 0).then_some(field.into())
    }

    fn quoted(&mut self) -> Result<Field<'a>, &'static str> {
        let unclosed = if self.is_cut_short { Self::NOT_UTF8 } else { "its quote is never closed" };
        let mut end = 0;
        while self.rest[end..].starts_with('"') {
            end += self.rest[end + 1..].find('"').ok_or(unclosed)? + 2;
        }
        let inside = &self.rest[1..end - 1];
        self.rest = &self.rest[end..];
        self.line += count(b'\n', inside.as_bytes());
        Ok(Some(if inside.contains('"') {
            inside.replace("\"\"", "\"").into()
        } else {
            inside.into()
        }))
    }
}
