//! Knowing which keys a slot's overlay does not have, so that most lookups need not read it.
//!
//! It follows the cache's rule. A change goes into RocksDB first and is noted here second, where it
//! moves the version. Whoever learns from RocksDB notes the version before reading, and gives up if
//! it has moved.

use ledgerline_checkpoints::rows_in;
use ledgerline_engine::packed::key_hash;
use parking_lot::Mutex;

use super::cache::Filter;

/// What is known about the keys in one slot's overlay. At first that is nothing.
#[derive(Default)]
pub(super) struct OverlayKeys(Mutex<Known>);

#[derive(Default)]
struct Known {
    version: u64,
    /// Each key in the overlay passes one of these.
    filters: Option<Vec<Filter>>,
}

/// Whether to read a slot's overlay.
pub(super) enum Verdict {
    Absent,
    MayHold,
    /// Read it, and [learn](OverlayKeys::learn) from it.
    Unknown {
        version: u64,
    },
}

impl OverlayKeys {
    pub fn judge<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Verdict {
        let known = self.0.lock();
        let Some(filters) = &known.filters else {
            return Verdict::Unknown { version: known.version };
        };
        let may_hold = keys.map(key_hash).any(|hash| filters.iter().any(|it| it.may_hold(hash)));
        if may_hold { Verdict::MayHold } else { Verdict::Absent }
    }

    /// Takes the encoded rows that the overlay had after `version` was given out.
    pub fn learn(&self, version: u64, rows: &[u8]) {
        let filter = filter_of(&Vec::from_iter(rows_in(rows).map(|(key, _)| key_hash(key))));
        let mut known = self.0.lock();
        if known.version == version {
            known.filters = Some(vec![filter]);
        }
    }

    /// Notes that keys with these hashes were added.
    pub fn add(&self, hashes: &[u64]) {
        let filter = filter_of(hashes);
        self.change(|filters| filters.iter_mut().zip([filter]).for_each(|(all, it)| all.push(it)));
    }

    /// Notes that any keys may have been added.
    pub fn forget(&self) {
        self.change(|filters| *filters = None);
    }

    /// Notes that the overlay is empty.
    pub fn clear(&self) {
        self.change(|filters| *filters = Some(Vec::new()));
    }

    fn change(&self, change: impl FnOnce(&mut Option<Vec<Filter>>)) {
        let mut known = self.0.lock();
        known.version += 1;
        change(&mut known.filters);
    }
}

fn filter_of(hashes: &[u64]) -> Filter {
    let bytes = Filter::bytes_for(hashes.len(), usize::MAX).expect("there is no limit");
    Filter::new(bytes, hashes.iter().copied())
}
