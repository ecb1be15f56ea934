//! What the hub has learnt of the rows in its events' scopes, as they were before the running slice.
//!
//! A look-up of anything else is a *miss*. The frame discards what the event did, and the hub asks the
//! owners. An answer has about a slice's bytes at most, so it may leave some rows out, which are then
//! missed again. It always has each range's first row and first page.
//!
//! A slice ends once it has learnt much, but one event may go on missing rows on its guesses. Further answers
//! are then spilled, since asking for a row again would show in the payloads.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::Application;
use ledgerline_api::erased::{LookUps, PackedKeys, Span, end_of, table_of, table_scope};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Limits, Scan, Spillable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cells::LateReturn;
use crate::Setup;
use crate::covered::Covered;
use crate::owner::rows::run_on;

const NOT_ASKED: Malformed = Malformed("a round has brought what was not asked for");

#[derive(Default)]
pub(super) struct LookedUp {
    seed: u64,
    /// The rows that were asked for by key, without their deadlines.
    by_key: HashTable<(Bytes, Option<Opened>)>,
    /// The rows of pages, and the stretches of keys that those have all rows of.
    paged: BTreeMap<Bytes, Opened>,
    covered: Covered,
    has_missed: Cell<bool>,
    missed: RefCell<Missed>,
    /// What each range has been asked for.
    asked: Vec<(Vec<Bytes>, Vec<Scan>)>,
    /// The keys that the last answer had no room for, each with its place among those of its range.
    left_out: BTreeMap<Bytes, usize>,
    /// About the size of all this.
    pub bytes: usize,
    /// Once it spills, the rows that events have read and that are yet to be checked, by their addresses.
    used: Option<RefCell<BTreeMap<usize, Opened>>>,
}

/// What has been missed since the last round, with repeats.
#[derive(Default)]
struct Missed {
    /// As byte strings.
    keys: Vec<u8>,
    spans: Vec<Span>,
    /// How many rows those may come to.
    rows: usize,
}

impl LookedUp {
    pub fn new(setup: &Setup) -> LookedUp {
        LookedUp { seed: setup.ledger, ..LookedUp::default() }
    }

    /// Whether more misses are worth finding before the next round.
    pub fn has_room(&self, limits: &Limits) -> bool {
        let missed = self.missed.borrow();
        self.bytes <= limits.looked_up_bytes()
            && missed.rows < limits.round_rows()
            && missed.keys.len() < limits.slice_bytes / 2
    }

    /// Asks each range for what has been missed. That does not depend on the order of the misses, which may
    /// differ between replicas.
    ///
    /// If it `takes_turns`, keys that the last answer left out come first. Otherwise an event's guesses, which
    /// change with each answer, can keep out the rows that it really needs until the whole table is here.
    pub fn ask(
        &mut self,
        returns: &mut [LateReturn<Vec<u8>>],
        takes_turns: bool,
        Setup { layout, .. }: &Setup,
    ) {
        let Missed { keys, mut spans, .. } = self.missed.take();
        let all = Bytes::from(keys);
        let mut reader = Reader(&all);
        let mut keys = Vec::from_iter(std::iter::from_fn(|| reader.bytes().ok()));
        keys.sort_unstable();
        keys.dedup();
        let left_out = std::mem::take(&mut self.left_out);
        if takes_turns && !left_out.is_empty() {
            keys.sort_by_cached_key(|&key| left_out.get(key).copied().unwrap_or(usize::MAX));
        }
        spans.sort_unstable();
        // Events that take from one queue each need the rows after the last one's.
        spans.dedup_by(|next, kept| {
            let is_same = (&next.start, &next.end, next.is_descending)
                == (&kept.start, &kept.end, kept.is_descending);
            let more = if is_same { next.most_rows } else { 0 };
            kept.most_rows = (kept.most_rows + more).min(Scan::MAX_ROWS);
            is_same
        });
        let all_rows = keys.len() + spans.iter().map(|span| span.most_rows).sum::<usize>();
        let share = |rows: usize| (layout.limits.slice_bytes * rows / all_rows.max(1)).max(1);
        self.asked = vec![Default::default(); returns.len()];
        for key in keys {
            let range = usize::from(layout.range_of(key).0);
            returns[range].asked.put_bytes(key);
            self.asked[range].0.push(all.slice_ref(key));
        }
        for Span { start, end, is_descending, most_rows } in spans {
            let range = usize::from(layout.range_of(&start).0);
            let most_bytes = share(most_rows).div_ceil(2).min(Scan::MAX_BYTES);
            let scan = Scan { start, end, is_descending, most_rows, most_bytes };
            scan.write(&mut returns[range].scans);
            self.asked[range].1.push(scan);
        }
        for (late, (keys, _)) in returns.iter_mut().zip(&self.asked) {
            late.most_bytes = share(keys.len());
        }
    }

    pub fn has_asked(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Takes the answers of the ranges that were asked.
    pub fn learn(&mut self, answers: &[(usize, Bytes)], setup: &Setup) -> Result<(), Malformed> {
        let mut asked = std::mem::take(&mut self.asked);
        let mut answers = Vec::from_iter(
            answers.iter().map(|(range, answer)| (*range, Spillable::from(answer.clone()))),
        );
        if self.bytes > setup.layout.limits.looked_up_bytes() {
            setup.spill.keep_together(answers.iter_mut().map(|(_, answer)| answer).collect(), 0);
            self.used.get_or_insert_default();
        }
        for (range, answer) in answers {
            let answer = answer.open();
            let ((keys, scans), mut reader) = (std::mem::take(&mut asked[range]), Reader(&answer));
            let (mut rows, mut keys) = (Reader(reader.bytes()?), keys.into_iter());
            while !rows.is_empty() {
                let key = keys.next().ok_or(NOT_ASKED)?;
                let row = rows.optional()?.map(|row| answer.slice_ref(row));
                self.learn_row(key, row, &setup.application);
            }
            for (place, key) in keys.enumerate() {
                match planted!("the-hub-takes-a-withheld-look-up-for-absent") {
                    true => self.learn_row(key, None, &setup.application),
                    false => _ = self.left_out.insert(key, place),
                }
            }
            for mut scan in scans {
                if let Some(page) = reader.optional()? {
                    run_on(&mut scan, &setup.application);
                    self.learn_page(scan, answer.slice_ref(page))?;
                }
            }
            answer.check_again();
        }
        Ok(())
    }

    /// Once it spills, a key is copied, so that it stays in memory and keeps nothing else there.
    fn own_key(&self, key: Bytes) -> Bytes {
        if self.used.is_some() { Bytes::copy_from_slice(&key) } else { key }
    }

    /// A damaged spill file must not be found from within the application, so the check comes afterwards.
    #[inline]
    fn show<'a>(&self, row: &'a Opened) -> &'a [u8] {
        if let Some(used) = &self.used {
            used.borrow_mut().insert(row.as_ptr().addr(), row.clone());
        }
        row
    }

    /// Must come before anything leaves that events have made of its rows.
    pub fn check_used(&self) {
        let used = self.used.as_ref().map(RefCell::take).unwrap_or_default();
        used.values().for_each(Opened::check_again);
    }

    fn learn_row(&mut self, key: Bytes, mut row: Option<Opened>, application: &Application) {
        let key = self.own_key(key);
        let table = &application.tables()[usize::from(table_of(&key).0)];
        if let Some(row) = row.as_mut().filter(|_| table.lifetime().is_some()) {
            *row = row.slice_ref(&row[..row.len().saturating_sub(size_of::<u64>())]);
        }
        self.bytes += key.len() + row.as_ref().map_or(0, |row| row.len()) + KEY_OVERHEAD_BYTES;
        let hash = |key: &[u8]| xxh3_64_with_seed(key, self.seed);
        self.by_key.insert_unique(hash(&key), (key, row), |(key, _)| hash(key));
    }

    fn learn_page(&mut self, scan: Scan, page: Opened) -> Result<(), Malformed> {
        let Scan { start, end, is_descending, .. } = scan;
        let (mut reader, mut last) = (Reader(&page), None);
        while let key @ [_, ..] = reader.bytes()? {
            last = Some(key).filter(|key| (&start[..]..&end[..]).contains(key));
            let key = self.own_key(Bytes::slice_ref(&page, last.ok_or(NOT_ASKED)?));
            self.paged.insert(key, page.slice_ref(reader.bytes()?));
            self.bytes += KEY_OVERHEAD_BYTES;
        }
        self.bytes += page.len() + start.len() + end.len() + KEY_OVERHEAD_BYTES;
        let has_more = reader.flag()? && !planted!("the-hub-takes-a-short-page-for-the-last");
        match has_more.then_some(last.ok_or(NOT_ASKED)).transpose()? {
            Some(last) if is_descending => self.covered.add(last, &end),
            Some(last) => self.covered.add(&start, &end_of(last)),
            None => self.covered.add(&start, &end),
        }
        Ok(())
    }

    /// Copies the rows in a packed event's scopes.
    #[cold]
    pub fn copy_for(&self, packed: &[u8], application: &Application) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let declared = BTreeSet::from_iter(PackedKeys(packed).map(|(key, _)| key));
        let is_in_scope = |key: &[u8]| {
            declared.contains(&table_scope(table_of(key))[..])
                || application.parent_of(key).is_some_and(|parent| declared.contains(parent))
        };
        let by_key = self.by_key.iter().filter_map(|(key, row)| Some((key, row.as_ref()?)));
        let rows = by_key.chain(&self.paged).filter(|(key, _)| is_in_scope(key));
        rows.map(|(key, row)| (key.to_vec(), row.to_vec())).collect()
    }
}

impl LookUps for LookedUp {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let hash = xxh3_64_with_seed(key, self.seed);
        if let Some((_, row)) = self.by_key.find(hash, |(own, _)| own == key) {
            return row.as_ref().map(|row| self.show(row));
        }
        if self.covered.end_from(key) != key {
            return self.paged.get(key).map(|row| self.show(row));
        }
        let missed = &mut *self.missed.borrow_mut();
        missed.keys.put_bytes(key);
        missed.rows += 1;
        self.has_missed.set(true);
        None
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        let Span { start, end, is_descending, most_rows } = span;
        let (start, end) = (&start[..], &end[..]);
        let (known, gap) = if *is_descending {
            let edge = self.covered.start_before(end).max(start);
            (edge..end, start..edge)
        } else {
            let edge = self.covered.end_from(start).min(end);
            (start..edge, edge..end)
        };
        let known = if planted!("a-scan-trusts-rows-beyond-its-page") { start..end } else { known };
        let rows = self.paged.range::<[u8], _>((Included(known.start), Excluded(known.end)));
        let rows = rows.map(|(key, row)| (&key[..], self.show(row)));
        let found: Vec<_> = match is_descending {
            true => rows.rev().take(*most_rows).collect(),
            false => rows.take(*most_rows).collect(),
        };
        if found.len() < *most_rows && !gap.is_empty() {
            let most_rows = (most_rows - found.len()).min(Scan::MAX_ROWS);
            let (start, end) = (gap.start.to_vec(), gap.end.to_vec());
            let missed = &mut *self.missed.borrow_mut();
            missed.spans.push(Span { start, end, is_descending: *is_descending, most_rows });
            missed.rows += most_rows;
            self.has_missed.set(true);
        }
        found
    }

    fn begin_event(&self) {
        self.has_missed.set(false);
    }

    fn has_missed(&self) -> bool {
        self.has_missed.get()
    }
}
