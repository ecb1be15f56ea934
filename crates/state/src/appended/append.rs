//! Appending changes. Several threads encode and index theirs at once, and take turns to write.

use std::sync::atomic::Ordering::SeqCst;

use ledgerline_api::erased::{LedgerTime, TableId, slot_of};
use ledgerline_protocol::saved::{Row, row_bytes};

use super::expired::span;
use super::row_file::{self, Blocks, RowFile, place_of};
use super::run::{Entry, Run};
use super::{Amount, Part, SavedFile};
use crate::error::Result;
use crate::filter::{Adder, KEYS_AT_ONCE};
use crate::tables::Tables;

/// Changes that are appended together or not at all.
#[derive(Default)]
struct Piece<'a> {
    blocks: Blocks,
    entries: Vec<Entry>,
    written: Amount,
    wasted: Amount,
    /// The rows that the filter has yet to get: their hashes, and their keys and sizes.
    hashes: Vec<u64>,
    unfiltered: Vec<(&'a [u8], u64)>,
    /// Every key, with its slot. The filter cannot say which of them the cache has, as it forgets
    /// expired rows.
    keys: Vec<(u16, &'a [u8])>,
    deletions: u64,
    deadlines: Option<[LedgerTime; 2]>,
}

impl Piece<'_> {
    /// A row that replaces another is taken to be as large as that was.
    fn filter(&mut self, adder: &mut Adder) {
        let trusts_filter = planted!("the-filter-says-what-the-cache-holds");
        adder.add_hashes(&self.hashes, |index, is_likely| {
            let (key, bytes) = self.unfiltered[index];
            if trusts_filter {
                self.keys.push((slot_of(key), key));
            }
            if is_likely {
                self.wasted = self.wasted.plus(Amount { rows: 1, bytes });
            }
        });
        self.hashes.clear();
        self.unfiltered.clear();
    }
}

impl Tables {
    /// Appends changes in any order, of which a key's last counts. It returns false, and reads none,
    /// if the table takes its changes sorted. The table must not move meanwhile.
    pub fn append<'a>(&self, table: TableId, rows: impl Iterator<Item = Row<'a>>) -> Result<bool> {
        let pile = self.appended.of(table);
        if !pile.is_on() || (!pile.is_wanted.load(SeqCst) && self.fold_the_rest(table)?) {
            return Ok(false);
        }
        let (most_rows, most_bytes) = (self.file_rows() / 2, self.piece_bytes());
        let (mut adder, mut piece) = (self.filters.adder(table), Piece::default());
        let expires = self.expiry.applies_to(table);
        for (key, row) in rows {
            let (hash, bytes) = (self.filters.blooms.hash(key), row_bytes(key, row) as u64);
            piece.entries.push(Entry::new(hash, piece.blocks.push((key, row))));
            piece.written.bytes += bytes;
            if expires && let Some(deadline) = row.and_then(LedgerTime::deadline_of) {
                piece.deadlines = span(piece.deadlines, Some([deadline; 2]));
            }
            if row.is_none() || !planted!("the-filter-says-what-the-cache-holds") {
                piece.keys.push((slot_of(key), key));
            }
            if row.is_some() {
                piece.hashes.push(hash);
                piece.unfiltered.push((key, bytes));
            } else {
                adder.push(key, false);
                piece.deletions += 1;
            }
            if piece.entries.len() >= most_rows || piece.written.bytes >= most_bytes {
                self.append_piece(table, &mut piece, &mut adder)?;
            } else if piece.hashes.len() == KEYS_AT_ONCE {
                piece.filter(&mut adder);
            }
        }
        if !piece.entries.is_empty() {
            self.append_piece(table, &mut piece, &mut adder)?;
        }
        Ok(true)
    }

    /// As with sorted changes, the filter gets them first and the cache last.
    fn append_piece(&self, table: TableId, piece: &mut Piece, adder: &mut Adder) -> Result<()> {
        piece.filter(adder);
        piece.blocks.end_block();
        piece.written.rows = piece.entries.len() as u64;
        // A deletion wastes itself and a row.
        let deleted_bytes = piece.deletions * piece.written.bytes / piece.written.rows;
        piece.wasted =
            piece.wasted.plus(Amount { rows: 2 * piece.deletions, bytes: deleted_bytes });
        self.write_piece(table, piece)?;
        if !planted!("the-cache-misses-an-append") {
            // The cache then locks each slot once for many keys.
            piece.keys.sort_unstable_by_key(|&(slot, _)| slot);
            self.cache.change(piece.keys.iter().map(|&(_, key)| (key, None)));
        }
        self.weigh_changes(table, piece.written.rows);
        self.keep_up(table, piece.written.bytes)?;
        piece.blocks.clear();
        piece.entries.clear();
        piece.keys.clear();
        (piece.written, piece.wasted, piece.deletions, piece.deadlines) = Default::default();
        Ok(())
    }

    fn write_piece(&self, table: TableId, piece: &mut Piece) -> Result<()> {
        let failed = |error| self.folder.disk_error("append a checkpoint's rows", error);
        let (pile, mut run) = (self.appended.of(table), Run::of(&[&piece.entries], 0));
        let _alone = pile.writing.lock();
        let state = pile.state();
        let has_room = |part: &&Part| {
            part.is_open
                && part.saved.bytes + piece.blocks.bytes() <= row_file::MOST_BYTES
                && part.saved.written.rows + piece.written.rows <= self.file_rows() as u64
        };
        let mut part = match state.parts.last().filter(has_room) {
            Some(part) => part.clone(),
            None => {
                let number = state.next_number;
                let file = RowFile::create(&self.appended.path(table, number)).map_err(failed)?;
                let (salt, bytes) = (file.salt, row_file::START);
                let saved = SavedFile { number, salt, bytes, ..SavedFile::default() };
                let part = Part { saved, file: file.into(), is_open: true, runs: Some(Vec::new()) };
                pile.edit(|state| {
                    state.parts.last_mut().into_iter().for_each(|last| last.is_open = false);
                    state.parts.push(part.clone());
                    state.next_number += 1;
                });
                part
            }
        };
        let saved = &mut part.saved;
        part.file.append(saved.bytes, &mut piece.blocks).map_err(failed)?;
        run.shift(place_of(saved.bytes));
        run.add_to(part.runs.get_or_insert_default());
        saved.bytes += piece.blocks.bytes();
        saved.written = saved.written.plus(piece.written);
        saved.wasted = saved.wasted.plus(piece.wasted);
        saved.deadlines = span(saved.deadlines, piece.deadlines);
        part.is_open = !self.spans_long(saved.deadlines);
        pile.edit_part(saved.number, |open| *open = part);
        Ok(())
    }
}
