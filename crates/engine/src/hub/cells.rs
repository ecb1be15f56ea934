//! What lanes, owners and the hub say to each other about rows.
//!
//! A range numbers the distinct keys of each epoch in the order of their first use. Such a number is a
//! *cell*, and stands for its key from then on.

use ledgerline_api::erased::{Front, TableId, append_array};
use ledgerline_protocol::codec::{Malformed, Put, Reader};

pub(super) type Cell = u32;
/// A row as it is stored, with any deadline, or its absence.
pub(super) type Row<'a> = Option<&'a [u8]>;

pub(super) const NO_SUCH_CELL: Malformed = Malformed("a payload names a row that was not lent");

/// What a payload says of one use of a key, or of one changed row.
///
/// ```text
/// short   u32: row's length (8 bits), kind (2), cell (22) | row
/// long    u32: 255 (8 bits), kind (2) | u32 cell | u32 row's length | row
/// ```
///
/// Kinds and lengths come in no order that a processor could learn, so nearly all have the one short form.
#[derive(Clone, Copy)]
pub(super) struct Mention<'a> {
    pub kind: Kind,
    pub cell: Cell,
    /// It is empty if the row is absent, or if the kind has none.
    pub row: Front<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// The hub has the row. In an early return, the lane has passed it there.
    AtHub,
    /// No other transaction in the window uses this row, and this one may write it. In a return, it has changed.
    Own,
    /// Nobody in the window may write this row. In an early return, the bytes are instead a key in a private
    /// scope, and the next mention has its row.
    Copy,
    /// In a loan, one of the chunk's earlier copies from this range. Its place among those stands for the cell.
    Again,
}

const LONG: u32 = 0xff;
const SHORT_CELL_BITS: u32 = 22;

impl<'a> Mention<'a> {
    /// One without a row.
    #[inline(always)]
    pub fn bare(kind: Kind, cell: Cell) -> Mention<'a> {
        Mention { kind, cell, row: Front::default() }
    }

    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        let (kind, bytes) = ((self.kind as u32) << 8, self.row.len());
        if bytes < LONG as usize && self.cell >> SHORT_CELL_BITS == 0 {
            append_array(out, (self.cell << 10 | kind | bytes as u32).to_le_bytes());
        } else {
            write_long([kind | LONG, self.cell, bytes as u32], out);
        }
        self.row.append_to(out);
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Mention<'a>, Malformed> {
        let head = reader.fixed_narrow()?;
        let (cell, bytes) = match head & LONG {
            LONG => (reader.fixed_narrow()?, reader.fixed_narrow()?),
            bytes => (head >> 10, bytes),
        };
        let row = Front::new(reader.0, bytes as usize).ok_or(Malformed("a row is cut short"))?;
        reader.0 = &reader.0[row.len()..];
        let kind = match head >> 8 & 3 {
            0 => Kind::AtHub,
            1 => Kind::Own,
            2 => Kind::Copy,
            _ => Kind::Again,
        };
        Ok(Mention { kind, cell, row })
    }
}

#[inline(never)]
fn write_long(words: [u32; 3], out: &mut Vec<u8>) {
    out.extend_from_slice(words.map(u32::to_le_bytes).as_flattened());
}

/// Where the hub finds a shared row.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    Here(Row<'a>),
    /// It is as the hub left this cell, so many epochs ago.
    Kept {
        epochs_ago: u8,
        cell: Cell,
    },
    /// The hub must ask for it.
    Withheld,
}

/// One shared cell.
#[derive(Clone, Copy)]
pub(super) struct Supplied<'a> {
    pub cell: Cell,
    pub table: TableId,
    pub source: Source<'a>,
}

const HERE: u8 = 0;
const WITHHELD: u8 = u8::MAX;

impl<'a> Supplied<'a> {
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_number(self.cell.into());
        out.push(self.table.0);
        match self.source {
            Source::Here(row) => {
                out.push(HERE);
                out.put_optional(row);
            }
            Source::Kept { epochs_ago, cell } => {
                out.push(epochs_ago);
                out.put_number(cell.into());
            }
            Source::Withheld => out.push(WITHHELD),
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Supplied<'a>, Malformed> {
        let (cell, table) = (reader.number()?, TableId(reader.byte()?));
        let source = match reader.byte()? {
            HERE => Source::Here(reader.optional()?),
            WITHHELD => Source::Withheld,
            epochs_ago => Source::Kept { epochs_ago, cell: reader.number()? },
        };
        Ok(Supplied { cell, table, source })
    }
}

/// What the hub sends to one range at the end of an epoch, and whenever it must ask for rows.
#[derive(Clone, Default)]
pub(super) struct LateReturn<Part> {
    /// A [`Mention`] of each changed row of a cell.
    pub by_cell: Part,
    /// Each other changed row, after its key.
    pub by_key: Part,
    /// The keys of the rows that it asks for. It gets the first few, until they have `most_bytes`.
    pub asked: Part,
    pub most_bytes: usize,
    /// The scans that it asks for.
    pub scans: Part,
}

impl<Part: AsRef<[u8]>> LateReturn<Part> {
    pub fn is_empty(&self) -> bool {
        [&self.by_cell, &self.by_key, &self.asked, &self.scans]
            .iter()
            .all(|part| part.as_ref().is_empty())
    }
}

/// The most that the lengths in a late return take.
const LENGTHS_BYTES: usize = 4 * 10 + size_of::<u64>();

impl LateReturn<Vec<u8>> {
    /// The part that is nearly always the only one stays where it is, so the lengths come last.
    pub fn into_piece(self) -> Vec<u8> {
        let mut piece = self.by_cell;
        let start = piece.len();
        piece
            .reserve_exact(self.by_key.len() + self.asked.len() + self.scans.len() + LENGTHS_BYTES);
        [self.by_key, self.asked, self.scans].iter().for_each(|part| piece.put_bytes(part));
        piece.put_count(self.most_bytes);
        piece.put_fixed(start as u64);
        piece
    }
}

impl<'a> LateReturn<&'a [u8]> {
    pub fn read(piece: &'a [u8]) -> Result<LateReturn<&'a [u8]>, Malformed> {
        let (rest, start) = piece.split_last_chunk().ok_or(Malformed("a return is cut short"))?;
        let mut reader = Reader(rest);
        Ok(LateReturn {
            by_cell: reader.take(u64::from_le_bytes(*start) as usize)?,
            by_key: reader.bytes()?,
            asked: reader.bytes()?,
            scans: reader.bytes()?,
            most_bytes: reader.number()?,
        })
    }
}
