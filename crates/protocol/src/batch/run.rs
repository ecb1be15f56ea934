//! A batch's events from one partition, and how to read them.

use std::ops::ControlFlow::{Break, Continue};

use bytes::Bytes;
use ledgerline_api::erased::{EventPayload, MAX_EVENT_BYTES};
use ledgerline_record_batch::Batches;
pub use ledgerline_record_batch::Scratch;

use crate::codec::{Malformed, Reader};
use crate::metadata::bounded;
use crate::source::Record;
use crate::{Metadata, Partition, Position};

/// A batch's records from one partition; possibly none, if only the position moved.
pub struct Run {
    /// The partition that the events come from.
    pub partition: Partition,
    /// The position after the last of them. The record holds only what is new in its trail.
    pub to: Position,
    /// How many events there are.
    pub count: u32,
    /// The events, each as a [`Record`], unless they were produced to the ledger itself.
    pub records: Bytes,
    /// Otherwise the producers' batches that the lane has taken, each with its number of records.
    pub produced: Vec<(u32, Bytes)>,
}

impl Run {
    /// The size of its events as they are logged.
    pub fn bytes(&self) -> usize {
        self.records.len() + self.produced.iter().map(|(_, batch)| batch.len()).sum::<usize>()
    }

    /// Visits its events in order, until `visit` fails.
    #[inline]
    pub fn read<E: From<Malformed>>(
        &self,
        scratch: &mut Scratch,
        mut visit: impl FnMut(Record) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.produced.is_empty() {
            let mut reader = Reader(&self.records);
            return (0..self.count).try_for_each(|_| visit(Record::read(&mut reader)?));
        }
        let mut first = self.to.offset - i64::from(self.count);
        for (count, bytes) in &self.produced {
            let (mut offsets, mut outcome) = (first..first + i64::from(*count), Ok(()));
            first = offsets.end;
            if let Some(Ok(batch)) = Batches::new(bytes).next() {
                let _ = batch.read(scratch, 0, |record| {
                    let Some(offset) = offsets.next() else { return Break(()) };
                    let size =
                        record.value.map(|it| it.len() as u64).or(record.skipped_value_bytes);
                    let payload = match size {
                        Some(bytes) if bytes > MAX_EVENT_BYTES as u64 => {
                            EventPayload::Oversized { bytes }
                        }
                        _ => record.value.map_or(EventPayload::Null, EventPayload::Value),
                    };
                    let (time_ms, key, raw_headers) =
                        (batch.time_of(&record), record.key, record.raw_headers());
                    let metadata = Metadata { time_ms, key, raw_headers, is_cut: record.is_giant };
                    outcome = visit(Record { offset, payload, metadata: bounded(metadata) });
                    if outcome.is_ok() { Continue(()) } else { Break(()) }
                });
            }
            outcome?;
            // The gateway has read every record. If it erred, the ledger must still get past this batch.
            let (payload, metadata) = (EventPayload::Unreadable, Metadata::default());
            offsets.try_for_each(|offset| visit(Record { offset, payload, metadata }))?;
        }
        Ok(())
    }
}
