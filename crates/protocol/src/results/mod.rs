//! Finished results, as they go to a results partition and into checkpoints.
//!
//! A piece holds either its records as they are served, or `compact` results, which are rendered
//! whenever they are read. Only a ledger without an outside Kafka has those.

mod compact;
mod json;
mod uuid;

use std::ops::Range;

use bytes::Bytes;

use self::compact::Compact;
pub use self::compact::CompactWriter;
pub use self::json::{EventResult, ResultRenderer};
use crate::codec::{Malformed, Put, Reader};
use crate::{Epoch, Partition, Spillable};

const SOUND: &str = "results are checked as they come from a file";

/// No key and an empty value. In place of a record, they announce one in the long form.
const LONG_FORM: [u8; 2] = [0, 0];

/// One record of an output partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutputRecord<'a> {
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    /// Its headers as a Kafka record has them, beginning with their count. Empty for none.
    pub raw_headers: &'a [u8],
}

impl<'a> OutputRecord<'a> {
    /// Appends it to [`Results::records`].
    #[inline]
    pub fn write(self, records: &mut Vec<u8>) {
        match self.value {
            Some(value) if !value.is_empty() && self.raw_headers.is_empty() => {
                records.put_optional(self.key);
                records.put_bytes(value);
            }
            value => {
                records.extend_from_slice(&LONG_FORM);
                records.put_optional(self.key);
                records.put_optional(value);
                records.put_bytes(self.raw_headers);
            }
        }
    }

    /// Undoes [`OutputRecord::write`].
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<OutputRecord<'a>, Malformed> {
        let Some(rest) = reader.0.strip_prefix(&LONG_FORM) else {
            let (key, value) = (reader.optional()?, Some(reader.bytes()?));
            return Ok(OutputRecord { key, value, raw_headers: &[] });
        };
        reader.0 = rest;
        let (key, value) = (reader.optional()?, reader.optional()?);
        Ok(OutputRecord { key, value, raw_headers: reader.bytes()? })
    }
}

/// The results of one partition's events in one epoch, in input order, or a piece of them if they
/// are large. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Results {
    /// The partition that the events came from.
    pub partition: Partition,
    /// The epoch that they ran in.
    pub epoch: Epoch,
    /// How many results the partition had before these: the first one's offset in its topic.
    pub first: u64,
    /// How many results there are.
    pub count: u32,
    /// Each [`OutputRecord`], or what a [`CompactWriter`] has made.
    pub records: Spillable,
}

impl Results {
    /// Builds results from their keys and values.
    pub fn new<'a>(
        partition: Partition,
        epoch: Epoch,
        first: u64,
        results: impl IntoIterator<Item = (Option<&'a [u8]>, &'a [u8])>,
    ) -> Results {
        let (mut count, mut records) = (0, Vec::new());
        for (key, value) in results {
            count += 1;
            OutputRecord { key, value: Some(value), raw_headers: &[] }.write(&mut records);
        }
        Results { partition, epoch, first, count, records: records.into() }
    }

    /// How many results the partition has after these.
    pub fn end(&self) -> u64 {
        self.first + u64::from(self.count)
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    /// At least what they take once they are rendered.
    pub fn rendered_bytes(&self) -> usize {
        self.compact_head().map_or(self.bytes(), |compact| compact.rendered_bytes)
    }

    fn compact_head(&self) -> Option<Compact<'_>> {
        Compact::of(self.records.part(0..self.bytes().min(Compact::MOST_HEAD_BYTES))).ok()?
    }

    /// Visits each record as it is served.
    #[inline]
    pub fn render(&self, mut visit: impl FnMut(OutputRecord)) -> Result<(), Malformed> {
        self.records.read(|records| {
            let Some(compact) = Compact::of(records)? else {
                let mut reader = Reader(records);
                while !reader.is_empty() {
                    visit(OutputRecord::read(&mut reader)?);
                }
                return Ok(());
            };
            let (has_keys, mut json) = (compact.is_topic, Vec::new());
            let mut renderer = ResultRenderer::default();
            compact.read(|result, event| {
                let value = match event {
                    None => renderer.render(result),
                    Some(event) => {
                        json.clear();
                        result.write_with(event, &mut json);
                        &json
                    }
                };
                let key = result.id.filter(|_| has_keys);
                visit(OutputRecord { key, value: Some(value), raw_headers: &[] });
            })
        })
    }

    /// The same results, with their records as they are served.
    pub fn rendered(&self) -> Results {
        let Some(Compact { rendered_bytes, .. }) = self.compact_head() else { return self.clone() };
        let mut records = Vec::with_capacity(rendered_bytes);
        self.render(|record| record.write(&mut records)).expect(SOUND);
        Results { records: records.into(), ..self.clone() }
    }

    /// Each result's key, which is its event's id, and its JSON.
    ///
    /// # Panics
    /// Unless they are [rendered](Results::rendered).
    pub fn iter(&self) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
        self.whole_records().map(|record| (record.key, record.value.unwrap_or_default()))
    }

    /// The records, with their headers.
    ///
    /// # Panics
    /// Unless they are [rendered](Results::rendered).
    pub fn whole_records(&self) -> impl Iterator<Item = OutputRecord<'_>> {
        assert!(self.compact_head().is_none(), "compact results are rendered before they are lent");
        self.records.items(|records| {
            let mut reader = Reader(records);
            std::iter::from_fn(move || OutputRecord::read(&mut reader).ok())
        })
    }

    /// Appends those of the posted events' results with these numbers that it holds, as a client
    /// gets them: each on a line.
    pub fn write_lines(&self, numbers: Range<u64>, out: &mut Vec<u8>) {
        let mut own = self.first..;
        let mut is_wanted = || own.next().is_some_and(|number| numbers.contains(&number));
        let written = self.records.read(|records| match Compact::of(records)? {
            Some(compact) => compact.read(|result, _| {
                if is_wanted() {
                    result.write(out);
                    out.push(b'\n');
                }
            }),
            None => self.render(|record| {
                if is_wanted() {
                    out.extend_from_slice(json::result_in(record.value.unwrap_or_default()));
                    out.push(b'\n');
                }
            }),
        });
        written.expect(SOUND);
    }

    /// Fails unless it holds as many results as it says, and all of them can be read.
    fn check(&self) -> Result<(), Malformed> {
        let mut count = 0;
        self.records.read(|records| match Compact::of(records)? {
            Some(compact) => compact.read(|_, _| count += 1),
            None => self.render(|_| count += 1),
        })?;
        let is_whole = count == u64::from(self.count);
        is_whole.then_some(()).ok_or(Malformed("it holds another number of results than it says"))
    }

    /// Appends the form that [`Results::decode_all`] reads. The caller adds a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        Results::encode_joined(std::slice::from_ref(self), |bytes| out.extend_from_slice(bytes));
    }

    /// Gives `each` the bytes that [`Results::encode`] would for consecutive pieces as one whole.
    pub fn encode_joined(pieces: &[Results], mut each: impl FnMut(&[u8])) {
        let Some(first) = pieces.first() else { return };
        let mut head = Vec::new();
        head.put_partition(first.partition);
        head.put_number(first.epoch.0);
        head.put_number(first.first);
        head.put_number(pieces.iter().map(|piece| u64::from(piece.count)).sum());
        head.put_count(pieces.iter().map(Results::bytes).sum());
        each(&head);
        for piece in pieces {
            piece.records.read(&mut each);
        }
    }

    /// Reads back any number of encoded results.
    pub fn decode_all(bytes: &Bytes) -> Result<Vec<Results>, Malformed> {
        let mut reader = Reader(bytes);
        let mut all = Vec::new();
        while !reader.is_empty() {
            let results = Results {
                partition: reader.partition()?,
                epoch: Epoch(reader.number()?),
                first: reader.number::<i64>()? as u64,
                count: reader.number()?,
                records: bytes.slice_ref(reader.bytes()?).into(),
            };
            results.check()?;
            all.push(results);
        }
        Ok(all)
    }
}
