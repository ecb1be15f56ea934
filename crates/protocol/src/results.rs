//! Finished results, as they go to a results partition and into checkpoints.

use std::ops::Range;

use bytes::Bytes;

use crate::codec::{Malformed, Put, Reader};
use crate::{Epoch, Metadata, Partition, Spillable};

/// How a posted event's record, `{"event":TEXT,"result":{...}}`, begins.
pub const EVENT: &[u8] = br#"{"event":"#;
/// A string's quotes are escaped, so the first of these in a record is the record's own.
pub const RESULT: &[u8] = br#","result":"#;

/// One record of a partition that the ledger writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutputRecord<'a> {
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    /// As [`Metadata::raw_headers`]. [`OutputRecord::put_headers`] makes them.
    pub raw_headers: &'a [u8],
}

impl<'a> OutputRecord<'a> {
    /// Appends it to [`Results::records`]. Most records are a key and a value. For the others, an
    /// empty value says that the real one and the headers follow.
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_optional(self.key);
        match self.value {
            Some(value @ [_, ..]) if self.raw_headers.is_empty() => out.put_bytes(value),
            value => {
                out.put_bytes(&[]);
                out.put_optional(value);
                out.put_bytes(self.raw_headers);
            }
        }
    }

    /// The inverse of [`OutputRecord::write`].
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<OutputRecord<'a>, Malformed> {
        let key = reader.optional()?;
        Ok(match reader.bytes()? {
            [] => OutputRecord { key, value: reader.optional()?, raw_headers: reader.bytes()? },
            value => OutputRecord { key, value: Some(value), raw_headers: &[] },
        })
    }

    /// Each header's name and value, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + use<'a> {
        Metadata { raw_headers: self.raw_headers, ..Metadata::default() }.headers()
    }

    /// Appends headers as a Kafka record has them, or nothing if there are none.
    pub fn put_headers<'h>(
        headers: impl Iterator<Item = (&'h [u8], Option<&'h [u8]>)> + Clone,
        out: &mut Vec<u8>,
    ) {
        // Kafka's numbers are zigzag-encoded, so 1 stands for null.
        match headers.clone().count() {
            0 => return,
            count => out.put_count(count << 1),
        }
        for string in headers.flat_map(|(name, value)| [Some(name), value]) {
            out.put_count(string.map_or(1, |it| it.len() << 1));
            out.extend_from_slice(string.unwrap_or_default());
        }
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
    /// Each result, as an [`OutputRecord`].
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
            records.put_optional(key);
            records.put_bytes(value);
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

    /// Each result's key, which is its event's id, and its JSON.
    pub fn iter(&self) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
        self.entries().map(|it| (it.key, it.value.unwrap_or_default()))
    }

    /// Each record, whole.
    pub fn entries(&self) -> impl Iterator<Item = OutputRecord<'_>> {
        self.records.items(|records| {
            let mut reader = Reader(records);
            std::iter::from_fn(move || OutputRecord::read(&mut reader).ok())
        })
    }

    /// Appends those of the posted events' results with these numbers that it holds, as a client
    /// gets them: each on a line.
    pub fn write_lines(&self, numbers: Range<u64>, out: &mut Vec<u8>) {
        let numbered = (self.first..numbers.end).zip(self.iter());
        for (_, (_, record)) in numbered.filter(|(number, _)| *number >= numbers.start) {
            out.extend_from_slice(result_in(record));
            out.push(b'\n');
        }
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
            if results.iter().count() != results.count as usize {
                return Err(Malformed("it holds another number of results than it says"));
            }
            all.push(results);
        }
        Ok(all)
    }
}

/// The result within a record. A ledger that publishes nothing keeps bare results.
fn result_in(record: &[u8]) -> &[u8] {
    let rest = record.strip_prefix(EVENT).and_then(|rest| rest.strip_suffix(b"}"));
    let result = rest.and_then(|rest| Some(&rest[memchr::memmem::find(rest, RESULT)?..]));
    result.map_or(record, |result| &result[RESULT.len()..])
}
