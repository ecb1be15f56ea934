//! What a partition knows of each producer, packed into pages that copies of the table share.
//!
//! A node can know a million pairs of producer and partition, and each checkpoint takes a copy of all.
//! So a producer is held in its stored form, of 20 to 110 bytes, and decoded when it is needed.
//!
//! ```text
//! page     = (length producer)*
//! producer = id | epoch | last use | records taken | batches
//! batches  = count (sequence count offset)*
//!          | 0 count (sequence count offset sample)*
//!          | 0 0 count (sequence count offset sample checksum)*
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;

use ledgerline_api::erased::LedgerTime;

use super::{Moment, ProducerId, Sample};
use crate::Epoch;
use crate::codec::{Malformed, Put, Reader};

/// A longer page is split, unless it has only one producer.
const PAGE_BYTES: usize = 1024;
/// What a page takes beside its bytes.
const PAGE_OVERHEAD_BYTES: usize = 128;
const SOUND: &str = "a page holds what was encoded into it";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Producer {
    pub epoch: u16,
    pub last_used: Moment,
    /// How many records in a row it has had taken, up to `u32::MAX`. Only its stored form needs this.
    pub taken: u32,
    /// Oldest first, and never empty.
    pub batches: Vec<Remembered>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Remembered {
    pub sequence: u32,
    pub count: u32,
    pub offset: u64,
    pub sample: Option<Sample>,
    pub checksum: Option<NonZeroU32>,
}

/// A map from ids to producers.
#[derive(Clone, Debug, Default)]
pub(super) struct Pages {
    /// Each under its first id.
    pages: BTreeMap<ProducerId, Page>,
    /// The idlest producer of each page.
    by_last_use: BTreeSet<(LedgerTime, ProducerId)>,
    count: usize,
    memory_bytes: usize,
}

#[derive(Clone, Debug)]
struct Page {
    bytes: Arc<[u8]>,
    idlest: (LedgerTime, ProducerId),
}

impl Pages {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The producer that was used least recently, and when.
    pub fn idlest(&self) -> Option<(LedgerTime, ProducerId)> {
        self.by_last_use.first().copied()
    }

    /// When each producer was last used.
    pub fn last_uses(&self) -> impl Iterator<Item = (LedgerTime, ProducerId)> {
        self.entries().map(last_use_in)
    }

    pub fn get(&self, id: ProducerId) -> Option<Producer> {
        let (_, page) = self.pages.range(..=id).next_back()?;
        entries(&page.bytes).find(|entry| id_in(entry) == id).map(producer_in)
    }

    /// Stores a producer, or removes it.
    pub fn set(&mut self, id: ProducerId, producer: Option<&Producer>) {
        let home = self.pages.range(..=id).next_back().or(self.pages.first_key_value());
        let page = home.map(|(first, _)| *first).and_then(|first| self.pages.remove(&first));
        let mut all = Vec::new();
        if let Some(page) = &page {
            self.by_last_use.remove(&page.idlest);
            self.memory_bytes -= page.bytes.len() + PAGE_OVERHEAD_BYTES;
            all.extend(entries(&page.bytes));
            self.count -= all.len();
        }
        let encoded = producer.map(|producer| producer.encode(id));
        let place = match all.binary_search_by_key(&id, |entry| id_in(entry)) {
            Ok(index) => index..index + 1,
            Err(index) => index..index,
        };
        // Ids rise, so a page that overflows at its end is left full.
        let cut = if place.start == all.len() { all.len() } else { all.len() / 2 };
        all.splice(place, encoded.as_deref());
        let is_long = all.iter().map(|entry| entry.len()).sum::<usize>() > PAGE_BYTES;
        let (front, back) = all.split_at(if is_long { cut.min(all.len()) } else { 0 });
        self.add_page(front);
        self.add_page(back);
    }

    fn add_page(&mut self, entries: &[&[u8]]) {
        let Some(idlest) = entries.iter().map(|entry| last_use_in(entry)).min() else { return };
        let mut bytes = Vec::with_capacity(PAGE_BYTES);
        entries.iter().for_each(|entry| bytes.put_bytes(entry));
        self.count += entries.len();
        self.memory_bytes += bytes.len() + PAGE_OVERHEAD_BYTES;
        self.by_last_use.insert(idlest);
        self.pages.insert(id_in(entries[0]), Page { bytes: bytes.into(), idlest });
    }

    fn entries(&self) -> impl Iterator<Item = &[u8]> {
        self.pages.values().flat_map(|page| entries(&page.bytes))
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_count(self.count);
        self.entries().for_each(|entry| out.extend_from_slice(entry));
    }

    pub fn read(reader: &mut Reader) -> Result<Pages, Malformed> {
        let (mut pages, mut last_id) = (Pages::default(), None);
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        for _ in 0..reader.count()? {
            let rest = reader.0;
            let id = ProducerId::read(reader)?;
            Producer::read(reader)?;
            if last_id.replace(id) >= Some(id) {
                return Err(Malformed("its producers are out of order"));
            }
            let entry = &rest[..rest.len() - reader.0.len()];
            page_bytes += entry.len();
            if page_bytes > PAGE_BYTES {
                pages.add_page(&std::mem::take(&mut page));
                page_bytes = entry.len();
            }
            page.push(entry);
        }
        pages.add_page(&page);
        Ok(pages)
    }
}

/// Where the pages are cut depends on the order of the changes, and means nothing.
impl PartialEq for Pages {
    fn eq(&self, other: &Pages) -> bool {
        self.entries().eq(other.entries())
    }
}

impl Eq for Pages {}

fn entries(page: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader(page);
    std::iter::from_fn(move || reader.bytes().ok())
}

fn id_in(entry: &[u8]) -> ProducerId {
    ProducerId::read(&mut Reader(entry)).expect(SOUND)
}

fn last_use_in(entry: &[u8]) -> (LedgerTime, ProducerId) {
    let reader = &mut Reader(entry);
    let id = ProducerId::read(reader).expect(SOUND);
    let (_, last_used) = Producer::read_head(reader).expect(SOUND);
    (last_used.time, id)
}

fn producer_in(entry: &[u8]) -> Producer {
    let reader = &mut Reader(entry);
    ProducerId::read(reader).and_then(|_| Producer::read(reader)).expect(SOUND)
}

impl Producer {
    /// Without checksums it has the bytes that earlier releases gave it, which replicas compare.
    fn encode(&self, id: ProducerId) -> Vec<u8> {
        let mut out = Vec::with_capacity(128);
        id.encode(&mut out);
        out.put_number(self.epoch.into());
        out.put_number(self.last_used.epoch.0);
        out.put_number(self.last_used.time.0);
        out.put_number(self.taken.into());
        let has_checksums = self.batches.iter().any(|batch| batch.checksum.is_some());
        let has_samples = has_checksums || self.batches.iter().any(|batch| batch.sample.is_some());
        out.extend(has_samples.then_some(0));
        out.extend(has_checksums.then_some(0));
        out.put_list(&self.batches, |out, batch| {
            out.put_number(batch.sequence.into());
            out.put_number(batch.count.into());
            out.put_number(batch.offset);
            if has_samples {
                Sample::encode(batch.sample, out);
            }
            if has_checksums {
                out.extend(batch.checksum.map_or(0, NonZeroU32::get).to_le_bytes());
            }
        });
        out
    }

    fn read_head(reader: &mut Reader) -> Result<(u16, Moment), Malformed> {
        let producer_epoch = reader.number()?;
        let epoch = Epoch(reader.number::<i64>()?.cast_unsigned());
        Ok((producer_epoch, Moment { epoch, time: LedgerTime(reader.number()?) }))
    }

    fn read(reader: &mut Reader) -> Result<Producer, Malformed> {
        let ((epoch, last_used), taken) = (Producer::read_head(reader)?, reader.number()?);
        let has_samples = reader.0.first() == Some(&0);
        reader.take(has_samples.into())?;
        let has_checksums = reader.0.first() == Some(&0);
        reader.take(has_checksums.into())?;
        let batches = reader.list(|reader| {
            Ok(Remembered {
                sequence: reader.number()?,
                count: reader.number()?,
                offset: reader.number::<i64>()?.cast_unsigned(),
                sample: if has_samples { Sample::read(reader)? } else { None },
                checksum: NonZeroU32::new(if has_checksums { reader.fixed_narrow()? } else { 0 }),
            })
        })?;
        if batches.is_empty() {
            return Err(Malformed("a producer has no batch"));
        }
        Ok(Producer { epoch, last_used, taken, batches })
    }
}
