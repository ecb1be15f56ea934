//! Scanning the rows that a slice has at hand, and telling whether any could be missing among them.

use hashbrown::HashTable;
use ledgerline_api::Application;
use ledgerline_api::erased::Span;
use ledgerline_protocol::Scan;

use super::keys::{RowKeys, widen};
use crate::covered::Covered;
use crate::executor::worked::Worked;

/// The rows of ordered tables, by parent. They are sorted in only when an event scans, so that
/// appending does not pay for it.
#[derive(Default)]
pub(super) struct Parents {
    /// Each one's hash, and its rows by rising key. It has at least one.
    all: HashTable<(u32, Vec<u32>)>,
    /// How many of the slice's rows have been looked at.
    seen: usize,
}

impl Parents {
    /// The rows within a span's bounds, by rising key.
    pub fn within(&mut self, span: &Span, keys: &RowKeys, application: &Application) -> &[u32] {
        let place = |rows: &[u32], key| rows.partition_point(|&it| keys.get(it as usize) < key);
        let is = |parent| move |it: &(_, Vec<u32>)| keys.get(it.1[0] as usize).starts_with(parent);
        let is_stale = planted!("a-scan-misses-its-executors-insert") && self.seen > 0;
        for number in std::mem::replace(&mut self.seen, keys.len())..keys.len() {
            let key = keys.get(number);
            let parent = application.parent_of(key);
            let Some(parent) = parent.filter(|_| !is_stale || number + 1 < keys.len()) else {
                continue;
            };
            let hash = keys.hash(parent);
            let entry = self.all.entry(widen(hash), is(parent), |it| widen(it.0));
            let (_, rows) = entry.or_insert((hash, Vec::new())).into_mut();
            rows.insert(place(rows, key), number as u32);
        }
        let parent = application.parent_of(&span.start).expect("a span is under one parent");
        let rows = self.all.find(widen(keys.hash(parent)), is(parent)).map_or(&[][..], |it| &it.1);
        &rows[place(rows, &span.start)..place(rows, &span.end)]
    }
}

type Found<'a> = Vec<(&'a [u8], &'a [u8])>;

impl Covered {
    /// A span's rows among those with these numbers, and what to fetch if there may be others.
    pub(super) fn scan<'a>(
        &self,
        span: &Span,
        numbers: &[u32],
        (keys, rows): (&'a RowKeys, &'a Worked),
    ) -> (Found<'a>, Option<Span>) {
        let Span { start, end, is_descending, most_rows } = span;
        let gap = match is_descending {
            true => &start[..]..self.start_before(end),
            false => self.end_from(start)..&end[..],
        };
        let mut numbers = numbers.iter().map(|&number| number as usize);
        let mut next = || if *is_descending { numbers.next_back() } else { numbers.next() };
        let (mut found, mut certain, mut deleted) = (Vec::new(), 0, 0);
        while found.len() < *most_rows
            && let Some(number) = next()
        {
            let (key, row) = (keys.get(number), rows.get(number));
            let is_in_gap = gap.contains(&key) && !planted!("a-scan-trusts-rows-beyond-its-page");
            found.extend(row.map(|row| (key, row)));
            certain += usize::from(row.is_some() && !is_in_gap);
            deleted += usize::from(row.is_none() && is_in_gap);
        }
        // The owner may still have the rows that have been deleted here.
        let gap = (!gap.is_empty() && certain < *most_rows).then(|| Span {
            start: gap.start.to_vec(),
            end: gap.end.to_vec(),
            is_descending: *is_descending,
            most_rows: (most_rows - certain + deleted).min(Scan::MAX_ROWS),
        });
        (found, gap)
    }
}
