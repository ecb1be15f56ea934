//! A chunk: some consecutive transactions of a batch, which are declared together, and later
//! [run](super::private) together.

use ledgerline_api::erased::{
    KEY_PREFIX_BYTES, PackedKeys, Rules, TableSchema, TableSet, table_of,
};
use ledgerline_protocol::batch::{Batch, Header, Run};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{Layout, Spillable};

use super::facts::Facts;
use super::keys::{SortedKeys, UnsortedKeys};
use super::opened::Opened;
use crate::Setup;
use crate::guard::{Guard, Unfinished};
use crate::report::{SAMPLED_KEYS, sampled_places};
use crate::schemas::undeclared::SentSchemas;
use crate::sequencer::events::{Declarer, declare_read, passes_on};
use crate::transaction::Transaction;

/// Which of a batch's events a chunk has.
#[derive(Default)]
pub(super) struct Cut {
    /// How many come before them.
    first: u32,
    stretches: Vec<Stretch>,
    /// The last chunk also has the batch's reads.
    is_last: bool,
}

/// Some consecutive events of a run.
struct Stretch {
    run: usize,
    /// How many of the run's events come before them, and how many they are.
    first: u32,
    count: u32,
    /// Which of the run's produced batches they are, if it has any.
    produced: std::ops::Range<usize>,
}

/// Cuts a batch into chunks of about equal size. There is at least one.
pub(super) fn cut(batch: &Batch, layout: &Layout) -> Vec<Cut> {
    let events = batch.events().max(1);
    let size = events.div_ceil(events.div_ceil(layout.limits.chunk_events)) as u32;
    let (mut cuts, mut open, mut place) = (Vec::new(), Cut::default(), 0);
    for (index, run) in batch.runs.iter().enumerate() {
        let stream = run.partition.stream;
        // Its records are copied, or counted against a limit, from its start to its end.
        let is_whole = passes_on(layout, run.partition)
            || layout.uses_registry(stream) && batch.rules == Rules::First;
        let (mut first, mut next_batch) = (0, 0);
        loop {
            if place - open.first >= size && run.count > 0 {
                cuts.push(std::mem::replace(&mut open, Cut { first: place, ..Cut::default() }));
            }
            let (room, first_batch) = (size.saturating_sub(place - open.first), next_batch);
            let mut count = if is_whole { run.count } else { room.min(run.count - first) };
            if !run.produced.is_empty() {
                let wanted = std::mem::take(&mut count);
                while count < wanted
                    && let Some((events, _)) = run.produced.get(next_batch)
                {
                    (count, next_batch) = (count + events, next_batch + 1);
                }
            }
            open.stretches.push(Stretch {
                run: index,
                first,
                count,
                produced: first_batch..next_batch,
            });
            (first, place) = (first + count, place + count);
            if first >= run.count {
                break;
            }
        }
    }
    cuts.push(Cut { is_last: true, ..open });
    cuts
}

impl Stretch {
    fn of(&self, run: &Run) -> Result<Run, Malformed> {
        let mut records = Reader(&run.records);
        if run.produced.is_empty() {
            (0..self.first).try_for_each(|_| Record::read(&mut records).map(drop))?;
        }
        let mut to = run.to;
        to.offset -= i64::from(run.count - self.first - self.count);
        let (records, produced) =
            (run.records.slice_ref(records.0), &run.produced[self.produced.clone()]);
        Ok(Run {
            partition: run.partition,
            to,
            count: self.count,
            records,
            produced: produced.into(),
        })
    }
}

/// A chunk that has been declared.
#[derive(Default)]
pub(crate) struct Chunk {
    /// Each [`Transaction`]. Events that were rejected while being declared have none.
    pub(super) transactions: Spillable,
    /// For each, where it ends, and where its uses do.
    pub(super) ends: Vec<(usize, usize)>,
    pub(super) keys: SortedKeys,
    /// What they add to their epoch's.
    pub(super) facts: Facts,
    /// The keys that a few of its events may write, if it is the one that its epoch samples.
    pub(super) sample: Vec<Vec<Vec<u8>>>,
    /// As in the batch's [`Declared`](crate::sequencer::declare::Declared).
    pub(super) event_keys: usize,
    pub(super) event_bytes: usize,
    pub(super) envelopes: Vec<Spillable>,
    /// Those of the runs that begin in it.
    pub(super) records: Vec<Option<Spillable>>,
}

pub(super) fn declare(
    setup @ Setup { application, layout, .. }: &Setup,
    (batch, cut): (&Batch, &Cut),
    guard: &dyn Guard,
) -> Result<Chunk, Unfinished> {
    let events: usize = cut.stretches.iter().map(|stretch| stretch.count as usize).sum();
    let mut keys = UnsortedKeys::new(layout.ranges(), 5 * events);
    let (mut chunk, mut transactions) = (Chunk::default(), Vec::with_capacity(144 * events));
    let (mut declarer, mut parcel) = (Declarer::new(setup, batch, (cut.first, events)), Vec::new());
    let most_bytes = layout.declared_bytes() * events / batch.events().max(1);
    let (mut schemas, mut facts) = (SentSchemas::default(), Facts::default());
    let Header { epoch, lane, .. } = batch.header;
    let is_sampled = epoch.0 % u64::from(layout.lanes) == u64::from(lane.0);
    let mut sampled = sampled_places(epoch, if is_sampled { batch.events() } else { 0 })
        .skip_while(|&place| place < cut.first as usize)
        .peekable();
    let mut ends = Vec::with_capacity(events);
    let tables = application.tables().iter();
    let ordered = TableSet::from_iter(tables.filter(|it| it.is_ordered()).map(TableSchema::id));
    let note_scope = |key: &[u8], writes, facts: &mut Facts| {
        let may_be_scope = key.len() == KEY_PREFIX_BYTES || ordered.contains(table_of(key));
        if may_be_scope && application.is_scope(key) {
            facts.add_scope(key, writes);
        }
    };
    for stretch in &cut.stretches {
        let records =
            declarer.declare_run(&stretch.of(&batch.runs[stretch.run])?, guard, |event| {
                let declared = || event.declaration.keys();
                if sampled.next_if(|&place| place <= event.origin.place as usize).is_some() {
                    let written =
                        declared().filter(|&(key, writes)| writes && !application.is_scope(key));
                    chunk
                        .sample
                        .push(written.take(SAMPLED_KEYS).map(|(key, _)| key.into()).collect());
                }
                chunk.event_keys += declared().len();
                chunk.event_bytes += event.memory_bytes();
                if chunk.event_bytes <= most_bytes || event.is_poison {
                    event.write(&mut transactions);
                    let mut packed = PackedKeys(event.declaration.packed());
                    while let Some((key, writes)) = packed.next() {
                        keys.add(key, transactions.len() - packed.0.len() - key.len(), writes);
                        note_scope(key, writes, &mut facts);
                    }
                } else {
                    facts.has_undeclared = true;
                    event.write_undeclared(batch, &mut schemas, &mut parcel);
                    Transaction::Undeclared(event.origin.partition.stream, &parcel)
                        .write(&mut transactions);
                }
                ends.push((transactions.len(), keys.len()));
            })?;
        if stretch.first == 0 {
            chunk.records.push(records);
        }
    }
    for read in batch.transactional_reads().filter(|_| cut.is_last) {
        parcel.clear();
        let start = transactions.len();
        declare_read(application, read, &mut parcel, &mut transactions);
        Opened::read(lane, &mut Reader(&transactions[start..]))?.each_key(|key| {
            keys.add(key, key.as_ptr().addr() - transactions.as_ptr().addr(), false);
            note_scope(key, false, &mut facts);
            Ok(())
        })?;
        ends.push((transactions.len(), keys.len()));
    }
    chunk.facts =
        Facts { transactions: ends.len(), keys: keys.len(), bytes: transactions.len(), ..facts };
    (chunk.ends, chunk.keys) = (ends, keys.sort(&transactions));
    (chunk.transactions, chunk.envelopes) = (transactions.into(), declarer.finish());
    Ok(chunk)
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;
    use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
    use ledgerline_formats::{Format, Schema, avro};
    use ledgerline_protocol::batch::Sections;
    use ledgerline_protocol::{ChunkBuilder, NodeId, Partition, Position, ShardId, StreamRoute};

    use super::*;
    use crate::guard::Unguarded;

    #[derive(serde::Deserialize)]
    struct Any(serde::de::IgnoredAny);

    impl Event for Any {
        type Output = ();

        fn declare(&self, _: &mut Keys) {}

        fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
            Ok(())
        }
    }

    #[test]
    fn a_batch_keeps_only_its_share_of_decoded_events_however_many_partitions_it_has() {
        let stream = StreamId(0);
        let application = Application::builder("desk", 1).stream::<Any>("all", 8).build().unwrap();
        let route = StreamRoute { uses_registry: true, ..StreamRoute::from_source(stream, "all") };
        let mut layout = Layout { routes: vec![route], ..Layout::new(&application, 1, 1, 1) };
        layout.limits.declared_bytes = 1 << 20;
        let setup = Setup {
            layout,
            application: application.into(),
            ledger: 1,
            configuration: 0,
            node: NodeId { shard: ShardId(0), replica: 0 },
            settings: Default::default(),
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let runs = Vec::from_iter((0..8).map(|index| {
            let (mut chunk, partition) =
                (ChunkBuilder::default(), Partition::of_source(stream, index));
            (0..100).for_each(|offset| chunk.push(offset, Some(&[0, 0, 0, 0, 1, 0])));
            vec![chunk.finish(partition, Position::START, Position::new(0, 100))]
        }));
        let types = vec![avro::Type::Enum(vec!["x".repeat(16_000)])];
        let schema = Schema::new(Format::Avro(avro::Schema { types, root: 0 })).unwrap();
        let sections = Sections { runs: &runs, schemas: &[(1, Ok(schema))], ..Sections::default() };
        let batch = Batch::decode(1, &Batch::encode(1, Header::default(), sections).0);
        let batch = batch.unwrap().unwrap();
        let declare = |cut| declare(&setup, (&batch, &cut), &Unguarded).ok().unwrap();
        let chunks = Vec::from_iter(cut(&batch, &setup.layout).into_iter().map(declare));
        assert_eq!(chunks.iter().map(|chunk| chunk.ends.len()).sum::<usize>(), 800);
        let bytes: usize = chunks.iter().map(|chunk| chunk.transactions.len()).sum();
        assert!(bytes < 1100 << 10, "{bytes}");
    }
}
