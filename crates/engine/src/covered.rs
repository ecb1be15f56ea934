//! Knowing where a scan of the rows at hand can have missed none.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

/// The stretches of keys in which every row is at hand, each from its start to before its end. No
/// two touch.
#[derive(Default)]
pub(crate) struct Covered(BTreeMap<Vec<u8>, Vec<u8>>);

impl Covered {
    pub fn add(&mut self, start: &[u8], end: &[u8]) {
        let (start, end) = (self.start_before(start).to_vec(), self.end_from(end).to_vec());
        self.0.extract_if(start.clone()..end.clone(), |_, _| true).for_each(drop);
        self.0.insert(start, end);
    }

    /// How far it reaches upwards from `start`.
    pub fn end_from<'a>(&'a self, start: &'a [u8]) -> &'a [u8] {
        let last = self.0.range::<[u8], _>((Unbounded, Included(start))).next_back();
        last.map_or(start, |(_, end)| start.max(end))
    }

    /// How far it reaches downwards from `end`.
    pub fn start_before<'a>(&'a self, end: &'a [u8]) -> &'a [u8] {
        let last = self.0.range::<[u8], _>((Unbounded, Excluded(end))).next_back();
        last.filter(|(_, its_end)| its_end[..] >= *end).map_or(end, |(start, _)| start)
    }
}
