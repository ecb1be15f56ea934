//! A chunk: some consecutive transactions of a batch, which are declared together, and later run together.

use bytes::Bytes;
use ledgerline_api::erased::{Slot, TableId, table_of};
use ledgerline_protocol::batch::{Batch, Header, Run};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{LaneId, Layout, Spillable};

use super::cells::{Cell, Lent, Mention, NO_SUCH_CELL, Row};
use super::facts::Facts;
use super::mail::Pieces;
use super::runner::{Opened, Outcomes, Runner, SpareFrames};
use crate::Setup;
use crate::guard::{Guard, Unfinished};
use crate::report::{SAMPLED_KEYS, sampled_places};
use crate::schemas::undeclared::SentSchemas;
use crate::sequencer::events::{Declarer, declare_read, passes_on};
use crate::transaction::{Key, Transaction};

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
            || layout.uses_registry(stream) && batch.rules == ledgerline_api::erased::Rules::First;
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
    pub(super) transactions: Bytes,
    /// The keys that they declare in each range.
    pub(super) keys: Pieces,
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
    let ranges = usize::from(layout.ranges());
    let mut keys = Vec::from_iter((0..ranges).map(|_| Vec::with_capacity(80 * events / ranges)));
    let (mut chunk, mut transactions) = (Chunk::default(), Vec::with_capacity(144 * events));
    let (mut declarer, mut parcel) = (Declarer::new(setup, batch, (cut.first, events)), Vec::new());
    let most_bytes = layout.declared_bytes() * events / batch.events().max(1);
    let (mut schemas, mut facts) = (SentSchemas::default(), Facts::default());
    let Header { epoch, lane, .. } = batch.header;
    let is_sampled = epoch.0 % u64::from(layout.lanes) == u64::from(lane.0);
    let mut sampled = sampled_places(epoch, if is_sampled { batch.events() } else { 0 })
        .skip_while(|&place| place < cut.first as usize)
        .peekable();
    let mut add_key = |key: Key, facts: &mut Facts| {
        key.write(&mut keys[usize::from(layout.range_of(key.bytes).0)]);
        facts.keys += 1;
        if application.is_scope(key.bytes) {
            facts.add_scope(key.bytes, key.writes);
        }
    };
    for stretch in &cut.stretches {
        let records =
            declarer.declare_run(&stretch.of(&batch.runs[stretch.run])?, guard, |event| {
                let declared = || event.declaration.keys();
                facts.transactions += 1;
                if sampled.next_if(|&place| place <= event.origin.place as usize).is_some() {
                    let written =
                        declared().filter(|&(key, writes)| writes && !application.is_scope(key));
                    chunk
                        .sample
                        .push(written.take(SAMPLED_KEYS).map(|(key, _)| key.into()).collect());
                }
                chunk.event_keys += declared().len();
                chunk.event_bytes +=
                    event.memory_bytes(declared().map(|(key, _)| key.len() + 1).sum());
                if chunk.event_bytes <= most_bytes || event.is_poison {
                    declared()
                        .for_each(|(bytes, writes)| add_key(Key { bytes, writes }, &mut facts));
                    return event.write(&mut parcel, &mut transactions);
                }
                facts.has_undeclared = true;
                event.write_undeclared(batch, &mut schemas, &mut parcel);
                Transaction::Undeclared(event.origin.partition.stream, &parcel)
                    .write(&mut transactions);
            })?;
        if stretch.first == 0 {
            chunk.records.push(records);
        }
    }
    for read in batch.transactional_reads().filter(|_| cut.is_last) {
        parcel.clear();
        declare_read(application, read, &mut parcel, &mut transactions);
        Reader(&parcel).list(Key::read)?.into_iter().for_each(|key| add_key(key, &mut facts));
        facts.transactions += 1;
    }
    chunk.facts = facts;
    chunk.keys = keys.into_iter().map(Bytes::from).collect();
    (chunk.transactions, chunk.envelopes) = (transactions.into(), declarer.finish());
    Ok(chunk)
}

/// What came of a chunk once it had its loans.
pub(crate) struct Ran {
    /// Of the transactions that it ran itself.
    pub(super) outcomes: Outcomes,
    /// For each transaction, 0 if it is one of those, and 1 if it is passed to the hub.
    pub(super) runner_of: Vec<u16>,
    /// Each passed transaction, and then a [`Mention`] for each of its keys.
    pub(super) work: Bytes,
    /// For each range, a `Mention` of each row that the chunk has changed or passed on.
    pub(super) early: Pieces,
}

/// A row that a chunk has been lent, or that is shared.
struct Borrowed<'a> {
    cell: Cell,
    range: u16,
    table: TableId,
    may_write: bool,
    /// `None` if the hub has it.
    row: Option<Row<'a>>,
    /// Its place in the chunk's frame, if a transaction there uses it.
    slot: Option<Slot>,
}

/// Runs the transactions that have all their rows, until they have produced `room_bytes`. It passes the
/// others to the hub, which is always right. `loans` has a piece for each range.
pub(super) fn run(
    (setup, spares, guard): (&Setup, &SpareFrames, &dyn Guard),
    (facts, lane, room_bytes): (Facts, LaneId, usize),
    chunk: &Chunk,
    loans: &[Bytes],
) -> Result<Ran, Unfinished> {
    let mut runner = Runner::new(setup, facts, spares);
    let mut loans = Vec::from_iter(loans.iter().map(|loan| (Reader(loan), Vec::new())));
    let mut borrowed = Vec::<Borrowed>::with_capacity(chunk.facts.keys);
    let mut uses = Vec::<u32>::with_capacity(chunk.facts.keys);
    // For each transaction: its bytes, where its uses end, and whether it is in the frame.
    let mut sorted = Vec::with_capacity(chunk.facts.transactions);
    let (mut transactions, mut slots) = (Reader(&chunk.transactions), Vec::new());
    for _ in 0..chunk.facts.transactions {
        let (start, first_use) = (transactions.0, uses.len());
        let transaction = Opened::read(lane, &mut transactions)?;
        let mut is_private = !matches!(transaction, Opened::Undeclared(..));
        transaction.each_key(|key| {
            let (range, table) = (setup.layout.range_of(key).0, table_of(key));
            let (loan, copies) = &mut loans[usize::from(range)];
            let (cell, may_write, row) = match Lent::read(loan)? {
                Lent::Shared(cell) => (cell, false, None),
                Lent::Own(cell, row) => (cell, true, Some(row)),
                Lent::Copy(cell, row) => {
                    copies.push(borrowed.len() as u32);
                    (cell, false, Some(row))
                }
                Lent::Again(place) => {
                    uses.push(*copies.get(place as usize).ok_or(NO_SUCH_CELL)?);
                    return Ok(());
                }
            };
            is_private &= row.is_some();
            uses.push(borrowed.len() as u32);
            borrowed.push(Borrowed { cell, range, table, may_write, row, slot: None });
            Ok(())
        })?;
        if is_private {
            slots.clear();
            for &index in &uses[first_use..] {
                let Borrowed { table, row, slot, .. } = &mut borrowed[index as usize];
                slots.push(*slot.get_or_insert_with(|| runner.add_row(*table, row.flatten())));
            }
            runner.add(transaction, &slots, setup)?;
        }
        sorted.push((&start[..start.len() - transactions.0.len()], uses.len(), is_private));
    }
    runner.run((runner.len(), room_bytes), None, setup, guard)?;

    let passed = chunk.facts.transactions - runner.ran();
    let mut work = Vec::with_capacity(
        chunk.transactions.len() / chunk.facts.transactions.max(1) * passed * 3 / 2,
    );
    let early_bytes = runner.produced_bytes() / loans.len() + 4 * chunk.facts.keys / loans.len();
    let mut early = Vec::from_iter(loans.iter().map(|_| Vec::with_capacity(early_bytes)));
    let (mut runner_of, mut first_use, mut ran) =
        (Vec::with_capacity(chunk.facts.transactions), 0, runner.ran());
    for (bytes, end, is_private) in sorted {
        let has_run = is_private && ran > 0;
        ran -= usize::from(has_run);
        runner_of.push(u16::from(!has_run));
        if !has_run {
            work.extend_from_slice(bytes);
        }
        for &index in &uses[std::mem::replace(&mut first_use, end)..end] {
            let Borrowed { cell, range, may_write, row, slot, .. } = &mut borrowed[index as usize];
            let (cell, early) = (*cell, &mut early[usize::from(*range)]);
            match slot.filter(|_| has_run) {
                Some(slot) if *may_write && runner.frame().is_changed(slot) => {
                    Mention { cell, row: Some(runner.frame().row(slot)) }.write(early);
                }
                Some(_) => {}
                None => {
                    Mention { cell, row: row.take() }.write(&mut work);
                    if *may_write {
                        Mention { cell, row: None }.write(early);
                    }
                }
            }
        }
    }
    let (outcomes, early) = (runner.outcomes(0..runner.ran(), setup), early.into_iter());
    Ok(Ran { outcomes, runner_of, work: work.into(), early: early.map(Bytes::from).collect() })
}
