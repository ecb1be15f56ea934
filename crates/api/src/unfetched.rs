//! The harness's stand-in for a hub that has yet to fetch what an event looks up.

use std::cell::RefCell;
use std::collections::BTreeSet;

use crate::erased::{LookUps, Span};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LookUp {
    Get(Vec<u8>),
    Scan(Span),
}

/// Answers only the look-ups that an earlier attempt has missed.
pub(crate) struct Unfetched<'a> {
    rows: &'a dyn LookUps,
    fetched: BTreeSet<LookUp>,
    missed: RefCell<BTreeSet<LookUp>>,
}

impl<'a> Unfetched<'a> {
    pub fn new(rows: &'a dyn LookUps) -> Self {
        Self { rows, fetched: BTreeSet::new(), missed: RefCell::default() }
    }

    /// Ends an attempt, and returns what it missed.
    pub fn fetch(&mut self) -> BTreeSet<LookUp> {
        let missed = self.missed.take();
        self.fetched.extend(missed.iter().cloned());
        missed
    }

    fn has(&self, look_up: LookUp) -> bool {
        let has = self.fetched.contains(&look_up);
        self.missed.borrow_mut().extend((!has).then_some(look_up));
        has
    }
}

impl LookUps for Unfetched<'_> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.has(LookUp::Get(key.to_vec())).then(|| self.rows.get(key))?
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        if self.has(LookUp::Scan(span.clone())) { self.rows.scan(span) } else { Vec::new() }
    }

    fn has_missed(&self) -> bool {
        !self.missed.borrow().is_empty()
    }
}
