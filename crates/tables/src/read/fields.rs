//! Splitting CSV into chunks for threads, and those into rows and fields, as in RFC 4180.
//!
//! General CSV readers don't tell an empty field from `""`, which is null from empty text here, and
//! they read on after a stray quote mark. That is why fields are split by hand.

use std::borrow::Cow;
use std::io::{self, BufRead, Read};

use memchr::{memchr_iter, memrchr_iter};

/// Far more than any row takes.
pub(super) const CHUNK_BYTES: u64 = 4 << 20;

/// Cuts a file at line ends that lie outside quotes: those after an even number of quote marks.
pub(super) struct Chunks {
    text: Box<dyn BufRead + Send>,
    rest: Vec<u8>,
    line: u64,
}

pub(super) struct Chunk {
    bytes: Vec<u8>,
    first_line: u64,
    /// No line ends within the chunk, though the file goes on.
    pub is_endless: bool,
}

impl Chunks {
    /// `line` is the number of the first line in `text`.
    pub fn new(text: Box<dyn BufRead + Send>, line: u64) -> Chunks {
        Chunks { text, rest: Vec::new(), line }
    }

    pub fn read(&mut self) -> io::Result<Option<Chunk>> {
        let mut bytes = std::mem::take(&mut self.rest);
        bytes.reserve(CHUNK_BYTES as usize);
        let read = (&mut self.text).take(CHUNK_BYTES).read_to_end(&mut bytes)?;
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
    pub fn lines(&self, separator: u8) -> Lines<'_> {
        Lines::new(&self.bytes, separator, self.first_line)
    }
}

/// `None` for a field with nothing in it, not even quotes.
pub(super) type Field<'a> = Option<Cow<'a, str>>;

pub(super) struct Lines<'a> {
    rest: &'a str,
    /// What follows `rest` is not UTF-8.
    is_cut_short: bool,
    separator: u8,
    /// Which bytes end a field that has no quotes.
    ends_field: [bool; 256],
    /// The number of the next line.
    pub line: u64,
}

impl<'a> Lines<'a> {
    const NOT_UTF8: &'static str = "the text is not UTF-8; save the file as UTF-8";

    pub fn new(bytes: &'a [u8], separator: u8, line: u64) -> Self {
        let (rest, is_cut_short) = match std::str::from_utf8(bytes) {
            Ok(text) => (text, false),
            Err(_) => (bytes.utf8_chunks().next().map_or("", |valid| valid.valid()), true),
        };
        let ends_field =
            std::array::from_fn(|byte| [separator, b'"', b'\n', b'\r'].contains(&(byte as u8)));
        Lines { rest, is_cut_short, separator, ends_field, line }
    }

    pub fn is_at_quote(&self) -> bool {
        self.rest.starts_with('"')
    }

    pub fn has_more(&self) -> bool {
        !self.rest.is_empty() || self.is_cut_short
    }

    /// Splits the next row, and says whether a line end follows it. After an error, `fields` holds
    /// those before the bad one.
    pub fn split(&mut self, fields: &mut Vec<Field<'a>>) -> Result<bool, &'static str> {
        fields.clear();
        loop {
            let field = if self.rest.starts_with('"') { self.quoted()? } else { self.bare() };
            let (is_last, separator_bytes) = match self.rest.as_bytes() {
                [byte, ..] if *byte == self.separator => (false, 1),
                [b'\n', ..] => (true, 1),
                [b'\r', b'\n', ..] => (true, 2),
                [] if self.is_cut_short => return Err(Self::NOT_UTF8),
                [] => (true, 0),
                [b'\r', ..] => {
                    return Err(
                        "a carriage return must be inside quotes; end lines with LF or CRLF",
                    );
                }
                _ => return Err("a quote mark must enclose the whole field, or be doubled in it"),
            };
            fields.push(field);
            self.rest = &self.rest[separator_bytes..];
            if is_last {
                self.line += 1;
                return Ok(separator_bytes > 0);
            }
        }
    }

    fn bare(&mut self) -> Field<'a> {
        let ends_field = |byte: u8| self.ends_field[usize::from(byte)];
        let end = self.rest.bytes().position(ends_field).unwrap_or(self.rest.len());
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
