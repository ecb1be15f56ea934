//! Finding hot keys in the lanes' samples, in bounded memory. Counts fade with time.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use ledgerline_api::Application;
use ledgerline_api::erased::table_of;

use crate::status::HotKey;

const HALF_LIFE: Duration = Duration::from_secs(10);
const MAX_COUNTED_KEYS: usize = 2048;
const REPORTED_KEYS: usize = 8;
/// A key that was seen less often, or in a smaller share of events, may be there by chance.
const LEAST_HITS: u64 = 4;
const LEAST_SHARE: f64 = 0.005;

pub(super) struct HotKeys {
    hits: HashMap<Vec<u8>, u64>,
    events: u64,
    faded_at: Instant,
}

impl HotKeys {
    pub fn new() -> HotKeys {
        HotKeys { hits: HashMap::new(), events: 0, faded_at: Instant::now() }
    }

    /// Takes in the keys that each of some transactions writes.
    pub fn add(&mut self, sample: Vec<Vec<Vec<u8>>>) {
        self.fade();
        self.events += sample.len() as u64;
        // An event may declare a key many times, and a share must not pass 1.
        for key in sample.into_iter().flat_map(BTreeSet::from_iter) {
            if self.hits.len() >= MAX_COUNTED_KEYS {
                // As in the Misra-Gries summary: a frequent key loses little, and rare ones leave.
                self.lower(|hits| hits - 1);
            }
            *self.hits.entry(key).or_default() += 1;
        }
    }

    /// The sample's size, and the hottest keys in it.
    pub fn report(&mut self, application: &Application) -> (u64, Vec<HotKey>) {
        self.fade();
        let least = LEAST_HITS.max((self.events as f64 * LEAST_SHARE) as u64);
        let mut hot: Vec<_> = self.hits.iter().filter(|(_, hits)| **hits >= least).collect();
        hot.sort_unstable_by_key(|&(key, hits)| (Reverse(hits), key));
        let describe = |(key, &hits): (&Vec<u8>, &u64)| {
            let table = application.tables().get(usize::from(table_of(key).0))?;
            let columns = table.key_to_texts(key).ok()?.into_iter();
            let columns =
                Vec::from_iter(columns.map(|text| text.replace('%', "%25").replace(',', "%2C")));
            let (key, share) = (columns.join(","), hits as f64 / self.events as f64);
            Some(HotKey { table: table.name().into(), key, share })
        };
        (self.events, hot.into_iter().filter_map(describe).take(REPORTED_KEYS).collect())
    }

    fn fade(&mut self) {
        let halvings = (self.faded_at.elapsed().as_secs() / HALF_LIFE.as_secs()).min(63);
        if halvings > 0 {
            self.faded_at = Instant::now();
            self.events >>= halvings;
            self.lower(|hits| hits >> halvings);
        }
    }

    fn lower(&mut self, lowered: impl Fn(u64) -> u64) {
        self.hits.retain(|_, hits| {
            *hits = lowered(*hits);
            *hits > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise the events fade to none before the hits do, and JSON has no number for that share.
    #[test]
    fn a_key_counts_once_for_each_event() {
        let mut hot_keys = HotKeys::new();
        hot_keys.add(vec![vec![vec![7]; 100]]);
        assert_eq!((hot_keys.events, hot_keys.hits[&vec![7]]), (1, 1));
    }
}
