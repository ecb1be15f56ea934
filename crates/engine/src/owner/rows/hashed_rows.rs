//! The rows of one slot of a resident table that is not ordered: a hash table whose records lie in its
//! places, so that a look-up waits for memory once.
//!
//! ```text
//! vacant    0
//! inline    1 + key length | key | row length | row
//! outside   255 | three bytes of the hash | offset in `outside`, where a saved row is
//! ```
//!
//! All places have one size, the *stride*. It is chosen whenever the table is rebuilt, so that most
//! rows fit. Probing is linear, and a deletion moves later records back, so it leaves no trace.

use std::ops::Range;

use ledgerline_api::erased::copy_short;
use ledgerline_protocol::saved::{put_row, row_bytes, take_row};

use super::prefetch::{BURST_KEYS, Loads};
use super::probe::{OUTSIDE, Probe, WORD_BYTES, hash_seed};

const VACANT: u8 = 0;
/// Small rows are mostly numbers, which take more bytes as they grow. So they get room for that.
const LEAST_INLINE_STRIDE: usize = 16;
const STRIDE_STEP: usize = 4;
const LARGEST_STRIDE: usize = 128;
/// A row outside costs a second wait for memory, which is worth about so many bytes.
const OUTSIDE_PENALTY_BYTES: usize = 48;
/// How full a rebuild leaves the places. Slots fill evenly, so with the same room they would all need
/// their next rebuild, and its fresh memory, at the same moment.
const REBUILT_PERCENT: Range<usize> = 60..72;
const FULLEST_PERCENT: usize = 84;

/// The rows of one table and slot, by their keys without the table and slot.
#[derive(Clone, Default)]
pub(super) struct HashedRows {
    records: Box<[u8]>,
    places: u32,
    stride: u32,
    rows: u32,
    /// The table is rebuilt once `outside` is longer. That also drops what was overwritten there.
    most_outside_bytes: u32,
    outside: Vec<u8>,
}

#[inline(always)]
fn inline_bytes(key: &[u8], row: &[u8]) -> usize {
    key.len() + row.len() + 2
}

impl HashedRows {
    /// Rows whose keys all differ, with room to grow. Neighbouring slots should differ in `stagger`.
    pub fn of<'a>(
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        stagger: usize,
    ) -> HashedRows {
        HashedRows::built(rows, stagger, false)
    }

    fn built<'a>(
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        stagger: usize,
        have_grown: bool,
    ) -> HashedRows {
        let mut table = HashedRows::shaped_for(rows.clone(), stagger, have_grown);
        let seed = hash_seed();
        for (key, row) in rows {
            let probe = Probe::new(key, seed);
            let mut place = table.first_place(&probe);
            while table.record(place)[0] != VACANT {
                place = table.after(place);
            }
            table.occupy(place, &probe, row);
            table.rows += 1;
        }
        table
    }

    /// An empty table with the stride at which these rows cost least. Rows that `have_grown` out of their
    /// places are the busy ones, and others will follow them. So the first few bring on a rebuild, in
    /// which they weigh more.
    fn shaped_for<'a>(
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        stagger: usize,
        have_grown: bool,
    ) -> HashedRows {
        // For each stride, the rows that fit no smaller one, and their size.
        let mut classes = [(0, 0); LARGEST_STRIDE / STRIDE_STEP + 2];
        for (key, row) in rows {
            let class = inline_bytes(key, row).div_ceil(STRIDE_STEP).min(classes.len() - 1);
            classes[class].0 += 1;
            classes[class].1 += row_bytes(key, Some(row));
        }
        let count: usize = classes.iter().map(|(rows, _)| rows).sum();
        if count == 0 {
            return HashedRows::default();
        }
        let places =
            count * 100 / (REBUILT_PERCENT.start + stagger * 7 % REBUILT_PERCENT.len()) + 1;
        let outside = |stride: usize, penalty_bytes: usize| -> usize {
            let larger = classes[stride / STRIDE_STEP + 1..].iter();
            larger.map(|(rows, bytes)| rows * penalty_bytes + bytes).sum()
        };
        // Rows that are mostly outside need only the shortest places.
        let are_large =
            classes[..=LEAST_INLINE_STRIDE / STRIDE_STEP].iter().map(|it| it.0).sum::<usize>()
                < count / 2;
        let strides = (LEAST_INLINE_STRIDE..=LARGEST_STRIDE).step_by(STRIDE_STEP);
        let strides = strides.chain(are_large.then_some(WORD_BYTES));
        let penalty_bytes = OUTSIDE_PENALTY_BYTES * if have_grown { 6 } else { 1 };
        let cost = |&stride: &usize| places * stride + outside(stride, penalty_bytes);
        let stride = strides.min_by_key(cost).expect("there are strides");
        let outside_bytes = outside(stride, 0);
        let parts = 4 + stagger % 5;
        let room_bytes = outside_bytes + places * stride / if have_grown { 1 } else { 4 };
        let most_outside_bytes = outside_bytes + room_bytes / parts;
        HashedRows {
            records: vec![VACANT; places * stride].into(),
            places: u32::try_from(places).expect("a table leaves long before a slot is full"),
            stride: stride as u32,
            rows: 0,
            most_outside_bytes: most_outside_bytes.min(i32::MAX as usize) as u32,
            outside: Vec::with_capacity(outside_bytes),
        }
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.rows as usize
    }

    /// What the rows and the vacant places take.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.records.len() + self.outside.capacity()
    }

    /// Every key and row, in an order that differs from process to process.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let records = self.records.chunks_exact((self.stride as usize).max(1));
        records.filter(|record| record[0] != VACANT).map(|record| self.key_and_row(record))
    }

    /// The row under `key`.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let probe = Probe::new(key, hash_seed());
        self.find(&probe, None).ok().map(|place| self.row_at(place))
    }

    /// Sets or deletes many rows, in order.
    pub fn set_all(&mut self, rows: &[(&[u8], Option<&[u8]>)], stagger: usize) {
        if self.rows == 0 {
            let present = rows.iter().filter_map(|&(key, row)| Some((key, row?)));
            *self = HashedRows::shaped_for(present, stagger, false);
        }
        let (seed, mut loads) = (hash_seed(), Loads::new());
        for burst in rows.chunks(BURST_KEYS) {
            burst.iter().for_each(|(key, _)| self.aim(&Probe::new(key, seed), None, &mut loads));
            loads.start();
            for &(key, row) in burst {
                let probe = Probe::new(key, seed);
                let found = self.find(&probe, None);
                if !self.overwrite(found, &probe, row) {
                    self.change(found, &probe, row, stagger);
                }
            }
        }
    }

    /// Adds the record at `hint`, or else those where a search begins.
    #[inline(always)]
    pub fn aim(&self, probe: &Probe, hint: Option<u32>, loads: &mut Loads) {
        let stride = self.stride as usize;
        match hint {
            Some(place) => {
                let start = (place as usize).wrapping_mul(stride);
                loads.add(
                    &self.records,
                    [start, start.wrapping_add(stride.min(65)).wrapping_sub(1)],
                );
            }
            None => {
                let start = (self.first_place(probe) as usize).wrapping_mul(stride);
                loads.add(&self.records, [0, 64, 128].map(|more| start.wrapping_add(more)));
            }
        }
    }

    /// Whether enough rows are outside that those are worth loading ahead.
    #[inline(always)]
    pub fn has_many_outside(&self) -> bool {
        self.outside.len() > self.records.len() / 32
    }

    /// Adds the row outside that the key most likely has, once its places have been loaded.
    #[inline]
    pub fn aim_outside(&self, probe: &Probe, hint: Option<u32>, loads: &mut Loads) {
        if !self.has_many_outside() {
            return;
        }
        let first = hint.filter(|&place| place < self.places).unwrap_or(self.first_place(probe));
        let places = std::iter::successors(Some(first), |&place| Some(self.after(place)));
        let mut records = places.map(|place| self.record(place)).take_while(|it| it[0] != VACANT);
        if let Some(record) =
            records.by_ref().take(4).find(|it| it[..4] == probe.tag().to_le_bytes())
        {
            loads.add(&self.outside, [offset_in(record), offset_in(record) + 48]);
        }
    }

    /// The key's place, which may be `hint`, or else the vacant one that it would get.
    #[inline(always)]
    pub fn find(&self, probe: &Probe, hint: Option<u32>) -> Result<u32, u32> {
        if self.places == 0 {
            return Err(0);
        }
        if let Some(place) = hint.filter(|&place| place < self.places)
            && self.holds(self.record(place), probe)
        {
            return Ok(place);
        }
        let mut place = self.first_place(probe);
        loop {
            let record = self.record(place);
            if self.holds(record, probe) {
                return Ok(place);
            }
            if record[0] == VACANT {
                return Err(place);
            }
            place = self.after(place);
        }
    }

    #[inline(always)]
    fn holds(&self, record: &[u8], probe: &Probe) -> bool {
        let word = u64::from_le_bytes(*record.first_chunk().expect("a stride has a word"));
        let key = probe.key;
        if key.len() < WORD_BYTES {
            if (word ^ probe.head) << (8 * (WORD_BYTES - 1 - key.len())) == 0 {
                return true;
            }
        } else if word == probe.head {
            // The first word and the last are all of a short key.
            let own = &record[1..=key.len()];
            return own.last_chunk::<WORD_BYTES>() == key.last_chunk()
                && (key.len() < 2 * WORD_BYTES || own == key);
        }
        word as u32 == probe.tag() && self.key_and_row(record).0 == key
    }

    /// The row at a place that has one.
    #[inline(always)]
    pub fn row_at(&self, place: u32) -> &[u8] {
        self.key_and_row(self.record(place)).1
    }

    /// Replaces a row that was `found` in its place with one that fits there, and says whether it did.
    #[inline(always)]
    pub fn overwrite(
        &mut self,
        found: Result<u32, u32>,
        probe: &Probe,
        row: Option<&[u8]>,
    ) -> bool {
        if let (Ok(place), Some(row)) = (found, row)
            && inline_bytes(probe.key, row) <= self.stride as usize
        {
            let record = self.record_mut(place);
            if record[0] != OUTSIDE {
                let (length, room) = record[1 + probe.key.len()..].split_at_mut(1);
                length[0] = row.len() as u8;
                copy_short(&mut room[..row.len()], row);
                return true;
            }
        }
        false
    }

    /// Makes any other change to the key that was `found`.
    #[inline(never)]
    pub fn change(
        &mut self,
        found: Result<u32, u32>,
        probe: &Probe,
        row: Option<&[u8]>,
        stagger: usize,
    ) {
        match (found, row) {
            (Ok(place), Some(row)) => self.replace(place, probe, row, stagger),
            (Ok(place), None) => self.vacate(place),
            (Err(place), Some(row)) => self.insert(place, probe, row, stagger),
            (Err(_), None) => {}
        }
    }

    fn replace(&mut self, place: u32, probe: &Probe, row: &[u8], stagger: usize) {
        let record = self.record(place);
        if record[0] == OUTSIDE && self.key_and_row(record).1.len() == row.len() {
            let end = offset_in(record) + row_bytes(probe.key, Some(row));
            return self.outside[end - row.len()..end].copy_from_slice(row);
        }
        self.occupy(place, probe, row);
        self.tidy(stagger);
    }

    fn insert(&mut self, place: u32, probe: &Probe, row: &[u8], stagger: usize) {
        if 100 * (self.len() + 1) > FULLEST_PERCENT * self.places as usize {
            *self = HashedRows::of(self.iter().chain([(probe.key, row)]), stagger);
            return;
        }
        self.occupy(place, probe, row);
        self.rows += 1;
        self.tidy(stagger);
    }

    fn tidy(&mut self, stagger: usize) {
        if self.outside.len() > self.most_outside_bytes as usize {
            let are_few_outside = self.outside.len() < self.records.len() / 8;
            *self = HashedRows::built(self.iter(), stagger, are_few_outside);
        }
    }

    #[inline]
    fn occupy(&mut self, place: u32, probe: &Probe, row: &[u8]) {
        let key = probe.key;
        if inline_bytes(key, row) <= self.stride as usize {
            let record = self.record_mut(place);
            record[..WORD_BYTES].copy_from_slice(&probe.head.to_le_bytes());
            if key.len() >= WORD_BYTES {
                record[1..=key.len()].copy_from_slice(key);
            }
            record[1 + key.len()] = row.len() as u8;
            return record[2 + key.len()..][..row.len()].copy_from_slice(row);
        }
        let (offset, bytes) = (self.outside.len(), row_bytes(key, Some(row)));
        if self.outside.capacity() - offset < bytes {
            self.outside.reserve_exact(bytes + offset / 8);
        }
        put_row(&mut self.outside, key, Some(row));
        let offset = u32::try_from(offset).expect("a table leaves long before a slot is full");
        let word = u64::from(offset) << 32 | u64::from(probe.tag());
        self.record_mut(place)[..WORD_BYTES].copy_from_slice(&word.to_le_bytes());
    }

    /// Moves back each later record that a search would otherwise no longer reach.
    fn vacate(&mut self, mut gap: u32) {
        let (stride, seed, places) = (self.stride as usize, hash_seed(), self.places);
        let distance = |from: u32, to: u32| if to >= from { to - from } else { places - from + to };
        let mut place = self.after(gap);
        while self.record(place)[0] != VACANT {
            let (key, _) = self.key_and_row(self.record(place));
            if distance(self.first_place(&Probe::new(key, seed)), place) >= distance(gap, place) {
                let start = place as usize * stride;
                self.records.copy_within(start..start + stride, gap as usize * stride);
                gap = place;
            }
            place = self.after(place);
        }
        self.record_mut(gap)[0] = VACANT;
        self.rows -= 1;
    }

    #[inline(always)]
    fn key_and_row<'a>(&'a self, record: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        if record[0] == OUTSIDE {
            let saved = take_row(&mut &self.outside[offset_in(record)..]);
            return saved.and_then(|(key, row)| Some((key, row?))).expect("a row was put there");
        }
        let (key, rest) = record[1..].split_at(usize::from(record[0]) - 1);
        (key, &rest[1..][..usize::from(rest[0])])
    }

    #[inline(always)]
    fn record(&self, place: u32) -> &[u8] {
        &self.records[place as usize * self.stride as usize..][..self.stride as usize]
    }

    #[inline(always)]
    fn record_mut(&mut self, place: u32) -> &mut [u8] {
        &mut self.records[place as usize * self.stride as usize..][..self.stride as usize]
    }

    /// Places rise with hashes, so a rebuild reads and writes memory in order.
    #[inline(always)]
    fn first_place(&self, probe: &Probe) -> u32 {
        (((probe.hash >> 32) * u64::from(self.places)) >> 32) as u32
    }

    #[inline(always)]
    fn after(&self, place: u32) -> u32 {
        if place + 1 == self.places { 0 } else { place + 1 }
    }
}

#[inline]
fn offset_in(record: &[u8]) -> usize {
    u32::from_le_bytes(*record[4..].first_chunk().expect("a stride has a word")) as usize
}
