//! Sorting a batch's records and writes by the shards that hold their partitions.

use std::collections::BTreeMap;

use ledgerline_api::erased::{Emit, Rules, table_of, write_headers};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{
    Epoch, LaneId, Name, OutputId, OutputRecord, Partition, Payload, ShardId, Step, StreamTopic,
};

use super::capture::Write;
use super::{envelope, holders};
use crate::Setup;
use crate::schemas::records::RecordEncoder;

/// One item of a [`Step::Emit`] payload. Its last byte says whether another slice follows.
pub(super) enum Item<'a> {
    Record(OutputRecord<'a>),
    /// With the position of its transaction, and whether it is published even if it changes no column.
    Write(Write<'a>, u64, bool),
}

impl<'a> Item<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<(Partition, Item<'a>), Malformed> {
        let id = OutputId(reader.number()?);
        let partition = id.partition(reader.number()?);
        Ok(match id.table() {
            Some(_) => {
                (partition, Item::Write(Write::read(reader)?, reader.number()?, reader.flag()?))
            }
            None => (partition, Item::Record(OutputRecord::read(reader)?)),
        })
    }
}

/// The payloads that one batch owes to the shards that hold outputs.
pub(crate) struct Parcels<'a> {
    setup: &'a Setup,
    open: BTreeMap<ShardId, (Name, Vec<u8>)>,
    full: Vec<Payload>,
    scratch: Vec<u8>,
    encoder: Option<Box<RecordEncoder>>,
    has_older_records: bool,
    rules: Rules,
}

impl<'a> Parcels<'a> {
    pub fn new(
        setup: &'a Setup,
        (epoch, lane): (Epoch, LaneId),
        (has_older_records, rules): (bool, Rules),
    ) -> Parcels<'a> {
        let name = |to: ShardId| Name { epoch, slice: 0, step: Step::Emit, from: lane.0, to: to.0 };
        let open =
            holders(&setup.layout, |_| true).into_iter().map(|to| (to, (name(to), Vec::new())));
        Parcels {
            setup,
            open: open.collect(),
            full: Vec::new(),
            scratch: Vec::new(),
            encoder: None,
            has_older_records,
            rules,
        }
    }

    /// Adds what the transaction at `position` has emitted and written.
    pub fn add(
        &mut self,
        mut emitted: &[u8],
        writes: &[u8],
        position: usize,
    ) -> Result<(), Malformed> {
        let (setup, mut scratch) = (self.setup, std::mem::take(&mut self.scratch));
        let mut encoder = self.encoder.take();
        while !emitted.is_empty() {
            let emit = Emit::take(&mut emitted).ok_or(Malformed("a record is cut short"))?;
            scratch.clear();
            write_headers(emit.headers().map(|it| (it.0, Some(it.1))), &mut scratch);
            let (key, value) = (Some(emit.key), Some(emit.value));
            let mut record = OutputRecord { key, value, raw_headers: &scratch };
            let id = OutputId::named(emit.output);
            if let Some(schema) = setup.layout.schema_of(StreamTopic::Output(id)) {
                let new = || RecordEncoder::new(self.has_older_records, self.rules).into();
                record = encoder.get_or_insert_with(new).encode(schema, record, None);
            }
            self.add_record(id, record, position)?;
        }
        self.encoder = encoder;
        let (mut writes, has_older_records) = (Reader(writes), self.has_older_records);
        while !writes.is_empty() {
            let write = Write::read(&mut writes)?;
            let table = table_of(write.key);
            let feed = setup.layout.feed_of(table).ok_or(Malformed("a table has no feed"))?;
            scratch.clear();
            envelope::put_key(
                &setup.application.tables()[usize::from(table.0)],
                write.key,
                &mut scratch,
            );
            let body = self.body_for(feed.partition_for(&scratch));
            write.put(body);
            body.put_count(position);
            body.push(has_older_records.into());
        }
        self.scratch = scratch;
        Ok(())
    }

    /// Adds a record of the transaction at `position`, which routes it if it has no key.
    pub fn add_record(
        &mut self,
        id: OutputId,
        record: OutputRecord,
        position: usize,
    ) -> Result<(), Malformed> {
        let output = self.setup.layout.output(id).filter(|it| !it.is_off);
        let output = output.ok_or(Malformed("a record is for an unknown output"))?;
        let partition =
            output.partition_for(record.key.unwrap_or(&(position as u64).to_le_bytes()));
        record.write(self.body_for(partition));
        Ok(())
    }

    /// The body in which a partition's next item goes, with the partition already written. All
    /// open bodies together take at most two slices.
    #[inline]
    fn body_for(&mut self, partition: Partition) -> &mut Vec<u8> {
        let layout = &self.setup.layout;
        let most_bytes = layout.limits.slice_bytes / self.open.len().div_ceil(2);
        let open = self.open.get_mut(&layout.sequencer_of(layout.lane_of(partition)));
        let (name, body) = open.expect("every output that is on has its holders");
        if body.len() > most_bytes {
            body.push(1);
            let payload = Payload::new(*name, std::mem::take(body));
            self.full.push(Payload { body: self.setup.spill.keep(payload.body), ..payload });
            name.slice += 1;
        }
        body.put_number(partition.stream.0.into());
        body.put_number(partition.index.into());
        body
    }

    /// As [`RecordEncoder::take_misfits`].
    pub fn take_misfits(&mut self) -> u32 {
        self.encoder.as_deref_mut().map_or(0, RecordEncoder::take_misfits)
    }

    /// Every holder gets a payload, even an empty one.
    pub fn finish(mut self) -> Vec<Payload> {
        for (name, mut body) in self.open.into_values() {
            body.push(0);
            self.full.push(self.setup.batch_payload(name, body));
        }
        self.full
    }
}
