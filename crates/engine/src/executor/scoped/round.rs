//! A round: asking the owners for what events have missed, and taking in their answers.
//!
//! An answer has about a slice's bytes at most, so it may leave some out, which are then missed
//! again. It always has each lender's first row and first page.

use ledgerline_api::erased::{Span, end_of};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Limits, RangeId, Scan};

use super::Scoped;
use crate::Setup;
use crate::executor::worked::Worked;
use crate::owner::lending::{Ask, Lent, Request};
use crate::owner::rounds::run_on;

const NOT_ASKED: Malformed = Malformed("a round has brought what was not asked for");

/// What has been missed since the last round, with repeats.
#[derive(Default)]
pub(super) struct Missed {
    /// As byte strings.
    keys: Vec<u8>,
    spans: Vec<Span>,
    /// How many rows those may come to.
    rows: usize,
}

impl Missed {
    pub fn add_key(&mut self, key: &[u8]) {
        self.rows += 1;
        self.keys.put_bytes(key);
    }

    pub fn add_span(&mut self, span: Span) {
        self.rows += span.most_rows;
        self.spans.push(span);
    }

    pub fn fills_a_round(&self, limits: &Limits) -> bool {
        self.rows >= limits.round_rows() || self.keys.len() >= limits.slice_bytes / 2
    }
}

/// What one lender owes.
#[derive(Default)]
pub(super) struct Asked {
    /// As byte strings, and how many.
    keys: Vec<u8>,
    rows: usize,
    scans: Vec<Scan>,
}

impl Scoped {
    /// What to ask of each lender. It does not depend on the order of the misses.
    pub fn requests(&mut self, setup: &Setup) -> Result<Vec<Request>, Malformed> {
        let Missed { keys, mut spans, .. } = self.missed.take();
        let mut reader = Reader(&keys);
        let mut keys = Vec::from_iter(std::iter::from_fn(|| reader.bytes().ok()));
        keys.sort_unstable();
        keys.dedup();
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
        let share = |rows: usize| (setup.layout.limits.slice_bytes * rows / all_rows).max(1);
        for key in keys {
            let lender = self.lender_of(key, setup)?;
            self.asked[lender].keys.put_bytes(key);
            self.asked[lender].rows += 1;
        }
        for Span { start, end, is_descending, most_rows } in spans {
            let lender = self.lender_of(&start, setup)?;
            let most_bytes = share(most_rows).div_ceil(2).min(Scan::MAX_BYTES);
            self.asked[lender].scans.push(Scan {
                start,
                end,
                is_descending,
                most_rows,
                most_bytes,
            });
        }
        let request = |Asked { keys, rows, scans }: &Asked| Request {
            ask: Ask::Rows(share(*rows)),
            keys: keys.clone().into(),
            round: Some(scans.clone()),
        };
        Ok(self.asked.iter().map(request).collect())
    }

    /// Takes in the lenders' answers. A row that is at hand already is newer than its owner's.
    pub fn receive(
        &mut self,
        answers: &[(RangeId, Opened)],
        rows: &mut Worked,
        setup: &Setup,
    ) -> Result<(), Malformed> {
        for (lender, (_, body)) in answers.iter().enumerate() {
            let Asked { keys, scans, .. } = std::mem::take(&mut self.asked[lender]);
            let (mut keys, mut body) = (Reader(&keys), Reader(body));
            // No row of a round is redirected.
            body.below(1)?;
            let mut next = || match Lent::read(&mut body)? {
                Ok(Lent::Row(row)) => Ok(Some(row)),
                Ok(Lent::Withheld) => Ok(planted!("a-withheld-look-up-is-absent").then_some(None)),
                _ => Err(NOT_ASKED),
            };
            while !keys.is_empty() {
                let key = keys.bytes()?;
                next()?.into_iter().for_each(|row| self.learn(key, row, rows));
            }
            for mut scan in scans {
                if let Some(page) = next()?.flatten() {
                    run_on(&mut scan, &setup.application);
                    self.learn_page(scan, Reader(page), rows)?;
                }
            }
        }
        Ok(())
    }

    fn learn_page(
        &mut self,
        Scan { start, end, is_descending, .. }: Scan,
        mut page: Reader,
        rows: &mut Worked,
    ) -> Result<(), Malformed> {
        let mut last = None;
        while let key @ [_, ..] = page.bytes()? {
            last = Some(key).filter(|key| (&start[..]..&end[..]).contains(key));
            self.learn(last.ok_or(NOT_ASKED)?, Some(page.bytes()?), rows);
        }
        self.fetched_bytes += start.len() + end.len() + KEY_OVERHEAD_BYTES;
        let has_more = page.flag()? && !planted!("a-short-page-ends-its-parent");
        match has_more.then_some(last.ok_or(NOT_ASKED)).transpose()? {
            Some(last) if is_descending => self.covered.add(last, &end),
            Some(last) => self.covered.add(&start, &end_of(last)),
            None => self.covered.add(&start, &end),
        }
        Ok(())
    }

    fn learn(&mut self, key: &[u8], row: Option<&[u8]>, rows: &mut Worked) {
        let number = self.keys.find_or_add(key, rows);
        if rows.is_withheld(number) || planted!("a-page-overwrites-a-newer-row") {
            rows.learn(number, row);
            self.fetched_bytes += key.len() + row.map_or(0, <[u8]>::len) + KEY_OVERHEAD_BYTES;
        }
    }
}
