//! What lanes, owners and the hub say to each other about rows.
//!
//! A range numbers the distinct keys of each epoch in the order of their first use. Such a number is a
//! *cell*, and stands for its key from then on.

use ledgerline_api::erased::TableId;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

pub(super) type Cell = u32;
/// A row as it is stored, with any deadline, or its absence.
pub(super) type Row<'a> = Option<&'a [u8]>;

pub(super) const NO_SUCH_CELL: Malformed = Malformed("a payload names a row that was not lent");

/// What a chunk gets for one use of a key.
#[derive(Clone, Copy)]
pub(super) enum Lent<'a> {
    /// The hub has the row.
    Shared(Cell),
    /// No other transaction in the window uses the row, and this one may write it.
    Own(Cell, Row<'a>),
    /// Nobody in the window may write it.
    Copy(Cell, Row<'a>),
    /// The same as one of the chunk's earlier copies from this range, by its place among those.
    Again(u32),
}

impl<'a> Lent<'a> {
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        let (number, kind, row) = match self {
            Lent::Shared(cell) => (cell, 0, None),
            Lent::Own(cell, row) => (cell, 1, Some(row)),
            Lent::Copy(cell, row) => (cell, 2, Some(row)),
            Lent::Again(place) => (place, 3, None),
        };
        out.put_number(u64::from(number) << 2 | kind);
        row.into_iter().for_each(|row| out.put_optional(row));
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Lent<'a>, Malformed> {
        let bits: u32 = reader.number()?;
        Ok(match bits & 3 {
            0 => Lent::Shared(bits >> 2),
            1 => Lent::Own(bits >> 2, reader.optional()?),
            2 => Lent::Copy(bits >> 2, reader.optional()?),
            _ => Lent::Again(bits >> 2),
        })
    }
}

/// A cell, perhaps with its row.
///
/// - In the hub's work, a cell has no row if the hub has been given that before.
/// - In an early return, a cell has no row if the lane has passed it to the hub.
#[derive(Clone, Copy)]
pub(super) struct Mention<'a> {
    pub cell: Cell,
    pub row: Option<Row<'a>>,
}

impl<'a> Mention<'a> {
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_number(u64::from(self.cell) << 1 | u64::from(self.row.is_some()));
        self.row.into_iter().for_each(|row| out.put_optional(row));
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Mention<'a>, Malformed> {
        let bits: u32 = reader.number()?;
        let row = if bits & 1 == 1 { Some(reader.optional()?) } else { None };
        Ok(Mention { cell: bits >> 1, row })
    }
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
    /// Each changed row of a cell, after that cell.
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

impl LateReturn<Vec<u8>> {
    /// The part that is nearly always the only one stays where it is, so the lengths come last.
    pub fn into_piece(self) -> Vec<u8> {
        let mut piece = self.by_cell;
        let start = piece.len();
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
