//! Reading the hub's payloads, to measure the rows in them. The engine's `hub/cells.rs` has their forms.

use ledgerline_protocol::codec::{Malformed, Reader};

/// A scan's share of a slice is rounded up by no more than this.
const ROUNDING_BYTES: usize = 4;

/// What some transactions declare.
#[derive(Clone, Copy, Default)]
pub struct Declared {
    pub keys: usize,
    /// Whether there are more, for which their lane had no room.
    pub has_undeclared: bool,
}

/// The pieces of a payload.
pub fn pieces_of(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader(body);
    std::iter::from_fn(move || reader.bytes().ok())
}

fn read<T>(piece: &[u8], read: impl FnOnce(&mut Reader) -> Result<T, Malformed>) -> T {
    read(&mut Reader(piece)).expect("the engine's payloads are well formed")
}

/// What a lane says of its whole batch, before the keys for one shard.
pub fn declared(body: &[u8]) -> Declared {
    read(body, |reader| {
        let mut facts = Reader(reader.bytes()?);
        facts.byte()?;
        let [_time, _calendar, _transactions, keys, _bytes] =
            [(); 5].map(|()| facts.number::<u64>());
        Ok(Declared { keys: keys? as usize, has_undeclared: facts.flag()? })
    })
}

/// The size of the rows that one range lends to one chunk, or gets back from it.
pub fn mentioned_bytes(piece: &[u8]) -> usize {
    read(piece, |reader| {
        let mut bytes = 0;
        while !reader.is_empty() {
            let row_bytes = match reader.fixed_narrow()? as u8 {
                // A long head goes on with the cell and the row's length.
                u8::MAX => reader.fixed_narrow().and_then(|_| reader.fixed_narrow())?,
                short => short.into(),
            };
            bytes += reader.take(row_bytes as usize)?.len();
        }
        Ok(bytes)
    })
}

/// The size of the rows that one range gives the hub unasked.
pub fn supplied_bytes(piece: &[u8]) -> usize {
    read(piece, |reader| {
        let (_cells, mut bytes) = (reader.number::<u32>()?, 0);
        while !reader.is_empty() {
            let (_cell, _table) = (reader.number::<u32>()?, reader.byte()?);
            match reader.byte()? {
                0 => bytes += reader.optional()?.map_or(0, <[u8]>::len),
                // The row is withheld, or else the hub has it in an earlier epoch's cell.
                u8::MAX => {}
                _ => _ = reader.number::<u32>()?,
            }
        }
        Ok(bytes)
    })
}

/// The size of one range's answer to a round. Its last row and first page may have any size, and do not count.
pub fn answered_bytes(piece: &[u8]) -> usize {
    let sizes = |reader: &mut Reader| {
        let next = || (!reader.is_empty()).then(|| Ok(reader.optional()?.map_or(0, <[u8]>::len)));
        std::iter::from_fn(next).collect::<Result<Vec<usize>, Malformed>>()
    };
    read(piece, |reader| {
        let (rows, pages) = (sizes(&mut Reader(reader.bytes()?))?, sizes(reader)?);
        let pages = pages.iter().skip(1).map(|bytes| bytes.saturating_sub(ROUNDING_BYTES));
        Ok(rows.iter().rev().skip(1).copied().chain(pages).sum())
    })
}

/// The size of the rows that the hub returns to one range. An empty piece only asks for an answer.
pub fn returned_bytes(piece: &[u8]) -> usize {
    let Some((rest, by_cell)) = piece.split_last_chunk() else { return 0 };
    read(rest, |reader| {
        let mut bytes = mentioned_bytes(reader.take(u64::from_le_bytes(*by_cell) as usize)?);
        let mut by_key = Reader(reader.bytes()?);
        while !by_key.is_empty() {
            by_key.bytes()?;
            bytes += by_key.optional()?.map_or(0, <[u8]>::len);
        }
        Ok(bytes)
    })
}
