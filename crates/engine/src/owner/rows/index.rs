//! Finds a generation's rows by their keys' hashes.
//!
//! It is far larger than the CPU's caches, so a lookup is mostly a wait for memory. Unlike a stock
//! hash table it can be asked to load a place without searching it, and many such loads overlap.

use wide::u32x8;

use super::prefetch::Loads;

/// Says where a row is in its generation.
pub(super) type RowId = u32;

/// It is split so that no one step of its growth is a noticeable pause.
const SECTIONS: usize = 64;
const LEAST_BUCKETS: usize = 4;
const BUCKET_ENTRIES: usize = 8;

pub(super) struct Index {
    sections: Vec<Section>,
}

/// Open addressing with linear probing from bucket to bucket, at most two thirds full.
struct Section {
    buckets: Vec<Bucket>,
    used: usize,
}

/// One line of the cache, which fills from its front. Its hashes are compared all at once, so the search for a
/// key that is not here nearly always takes the same branches. They let a section grow without looking at any key.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    hashes: [u32; BUCKET_ENTRIES],
    rows: [RowId; BUCKET_ENTRIES],
}

const VACANT: u32 = 0;

/// The next generation's index. Clearing so much memory at once would hold up an epoch.
#[derive(Default)]
pub(super) struct NextIndex {
    sections: Vec<Section>,
}

impl NextIndex {
    /// Makes one more section, if any is missing, for an index of about so many rows.
    pub fn prepare(&mut self, rows: usize) {
        if self.sections.len() < SECTIONS {
            // Sections that fill up evenly must not all grow at the same moment.
            let least = LEAST_BUCKETS + LEAST_BUCKETS * self.sections.len() / SECTIONS;
            let wanted = (2 * rows / SECTIONS).div_ceil(BUCKET_ENTRIES);
            self.sections.push(Section::with_buckets(least.max(wanted)));
        }
    }

    /// Makes whatever is still missing, and begins anew.
    pub fn take(&mut self, rows: usize) -> Index {
        (self.sections.len()..SECTIONS).for_each(|_| self.prepare(rows));
        Index { sections: std::mem::take(&mut self.sections) }
    }
}

impl Index {
    /// Adds the bucket where a search for this hash starts.
    #[inline(always)]
    pub fn aim(&self, hash: u64, loads: &mut Loads) {
        let section = &self.sections[section_of(hash)];
        loads.add(&section.buckets, [section.start(kept_of(hash))]);
    }

    /// The first row whose key may have this hash, and that `is_wanted`. It is nearly always asked once
    /// at most.
    #[inline(always)]
    pub fn find(&self, hash: u64, is_wanted: impl FnMut(RowId) -> bool) -> Option<RowId> {
        let section = &self.sections[section_of(hash)];
        let (bucket, entry) = section.find(kept_of(hash), is_wanted)?;
        Some(section.buckets[bucket].rows[entry])
    }

    /// Makes the entry of a row name another.
    pub fn replace(&mut self, hash: u64, old: RowId, new: RowId) {
        let section = &mut self.sections[section_of(hash)];
        let (bucket, entry) =
            section.find(kept_of(hash), |row| row == old).expect("it has an entry");
        section.buckets[bucket].rows[entry] = new;
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, row: RowId) {
        let section = &mut self.sections[section_of(hash)];
        if 3 * (section.used + 1) > 2 * BUCKET_ENTRIES * section.buckets.len() {
            section.grow();
        }
        section.insert(kept_of(hash), row);
    }
}

#[inline(always)]
fn section_of(hash: u64) -> usize {
    (hash >> 32) as usize % SECTIONS
}

/// What a bucket keeps of a hash.
#[inline(always)]
fn kept_of(hash: u64) -> u32 {
    (hash as u32).max(VACANT + 1)
}

impl Bucket {
    /// A bit for each entry with this hash.
    #[inline(always)]
    fn entries_with(&self, hash: u32) -> u32 {
        u32x8::from(self.hashes).simd_eq(u32x8::splat(hash)).to_bitmask()
    }
}

impl Section {
    fn with_buckets(buckets: usize) -> Section {
        Section { buckets: vec![Bucket::default(); buckets], used: 0 }
    }

    /// Buckets rise with hashes, so growing reads and writes memory in order.
    #[inline(always)]
    fn start(&self, hash: u32) -> usize {
        (u64::from(hash).wrapping_mul(self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }

    #[inline(always)]
    fn find(&self, hash: u32, mut is_wanted: impl FnMut(RowId) -> bool) -> Option<(usize, usize)> {
        let mut place = self.start(hash);
        loop {
            let bucket = &self.buckets[place];
            let mut entries = bucket.entries_with(hash);
            while entries != 0 {
                let entry = entries.trailing_zeros() as usize;
                if is_wanted(bucket.rows[entry]) {
                    return Some((place, entry));
                }
                entries &= entries - 1;
            }
            if bucket.hashes[BUCKET_ENTRIES - 1] == VACANT {
                return None;
            }
            place = self.after(place);
        }
    }

    #[inline]
    fn insert(&mut self, hash: u32, row: RowId) {
        let mut place = self.start(hash);
        while self.buckets[place].hashes[BUCKET_ENTRIES - 1] != VACANT {
            place = self.after(place);
        }
        let bucket = &mut self.buckets[place];
        let entry = bucket.entries_with(VACANT).trailing_zeros() as usize;
        (bucket.hashes[entry], bucket.rows[entry]) = (hash, row);
        self.used += 1;
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Section::with_buckets(2 * self.buckets.len()));
        let entries = old.buckets.into_iter().flat_map(|it| it.hashes.into_iter().zip(it.rows));
        entries.filter(|&(hash, _)| hash != VACANT).for_each(|(hash, row)| self.insert(hash, row));
    }
}
