//! Turning the lanes' payloads of one epoch into each partition's records.
//!
//! The serial order is lane order, so merging the lanes is taking them one after another.

use std::collections::BTreeMap;

use ledgerline_api::erased::{CalendarTime, LedgerTime, TableId, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, OutputId, OutputRecord, Partition, Results, Spillable};

use super::ExpiringRows;
use super::capture::Write;
use super::envelope::Envelope;
use super::parcels::Item;
use crate::Setup;
use crate::spill::ResultPile;

pub(crate) struct Merged {
    /// By partition, and then in order. They are not numbered yet.
    pub pieces: Vec<Results>,
    pub expiring: Option<ExpiringRows>,
}

/// `bodies` are in serial order. `expiring` is as of the epoch before, and is `None` if the shard
/// holds no feed of a table that expires.
pub(super) fn merge(
    setup: &Setup,
    (epoch, time, calendar): (Epoch, LedgerTime, CalendarTime),
    bodies: &[Spillable],
    mut expiring: Option<ExpiringRows>,
) -> Result<Merged, Malformed> {
    let (layout, mut records) = (&setup.layout, Records::new(setup, epoch, calendar));
    while let Some((key, row)) = expiring.as_mut().and_then(|rows| rows.pop_expired(time)) {
        let expiry = Write { key: &key, before: Some(&row.bytes), after: None };
        records.add_change(row.partition, expiry, None, true);
    }
    let mut take = |(partition, item): (Partition, Item)| {
        let is_ours = || layout.sequencer_of(layout.lane_of(partition)) == setup.node.shard;
        if !layout.knows(partition) || !is_ours() {
            return Err(Malformed("a record is for another shard's partition"));
        }
        match item {
            Item::Record(record) => records.pieces.add(partition, record),
            Item::Write(write, position, is_always_published) => {
                let table = table_of(write.key);
                if layout.feed_of(table).map(|feed| feed.id) != partition.output_id() {
                    return Err(Malformed("a change is for another table's feed"));
                }
                let lifetime = setup.application.tables()[usize::from(table.0)].lifetime();
                match (expiring.as_mut().zip(lifetime), write.after) {
                    (Some((rows, life)), Some(row)) => {
                        rows.put(write.key, (row, time.plus(life)), partition);
                    }
                    (Some((rows, _)), None) => rows.remove(write.key),
                    (None, _) => {}
                }
                if write.is_change() {
                    records.add_change(partition, write, Some(position), is_always_published);
                }
            }
        }
        Ok(())
    };
    for body in bodies {
        body.read(|body| {
            let mut reader = Reader(body);
            while !reader.is_empty() {
                take(Item::read(&mut reader)?)?;
            }
            Ok(())
        })?;
    }
    Ok(Merged { pieces: records.pieces.finish(), expiring })
}

struct Records<'a> {
    pieces: Pieces<'a>,
    calendar: CalendarTime,
    envelopes: BTreeMap<TableId, Envelope<'a>>,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> Records<'a> {
    fn new(setup: &'a Setup, epoch: Epoch, calendar: CalendarTime) -> Records<'a> {
        let (open, open_bytes, envelopes, key, value) = Default::default();
        let lanes = setup.layout.lanes_of(setup.node.shard).count();
        let room_bytes = setup.batch_share_bytes().saturating_mul(lanes);
        let full =
            ResultPile::new(&setup.spill, room_bytes.min(4 * setup.layout.limits.slice_bytes));
        Records {
            pieces: Pieces { setup, epoch, open, open_bytes, full },
            calendar,
            envelopes,
            key,
            value,
        }
    }

    /// Rows that are stored differently can have equal columns, as when a put fills in an added one.
    fn add_change(
        &mut self,
        partition: Partition,
        write: Write,
        position: Option<u64>,
        is_always_published: bool,
    ) {
        let (Pieces { setup, epoch, .. }, table) = (&self.pieces, table_of(write.key));
        let envelope = self.envelopes.entry(table).or_insert_with(|| {
            let Setup { application, layout, .. } = setup;
            let feed = layout.output(OutputId::changes(table)).expect("its writes are captured");
            Envelope::new(
                application.name(),
                &application.tables()[usize::from(table.0)],
                feed,
                (*epoch, self.calendar),
            )
        });
        if envelope.render(write, position, &mut self.key, &mut self.value) || is_always_published {
            let (key, value) = (Some(&self.key[..]), Some(&self.value[..]));
            self.pieces.add(partition, OutputRecord { key, value, raw_headers: &[] });
        }
    }
}

/// Collects records by partition, and closes their pieces whenever they come to a few MiB in all.
struct Pieces<'a> {
    setup: &'a Setup,
    epoch: Epoch,
    open: BTreeMap<Partition, (u32, Vec<u8>)>,
    open_bytes: usize,
    full: ResultPile<'a>,
}

impl Pieces<'_> {
    #[inline]
    fn add(&mut self, partition: Partition, record: OutputRecord) {
        if self.open_bytes >= self.setup.layout.limits.results_bytes() {
            self.close();
        }
        let (count, records) = self.open.entry(partition).or_default();
        let before = records.len();
        record.write(records);
        (*count, self.open_bytes) = (*count + 1, self.open_bytes + records.len() - before);
    }

    fn close(&mut self) {
        for (partition, (count, mut records)) in std::mem::take(&mut self.open) {
            // They are kept until a checkpoint, and are accounted for by their length.
            records.shrink_to_fit();
            let records = records.into();
            self.full.push(Results { partition, epoch: self.epoch, first: 0, count, records });
        }
        self.open_bytes = 0;
    }

    fn finish(mut self) -> Vec<Results> {
        self.close();
        self.full.pieces.sort_by_key(|piece| piece.partition);
        self.full.pieces
    }
}
