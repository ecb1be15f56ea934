//! Turning a batch's records into transactions with declared keys.

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::batch::{Batch, Header, Run};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{
    Epoch, ExecutorId, LaneId, Name, Partition, Payload, Spillable, Step, Ticket,
};

use crate::Setup;
use crate::guard::{Guard, Unfinished};
use crate::planner::plan::Route;
use crate::schemas::undeclared::SentSchemas;
use crate::sequencer::events::{Declarer, Runnable, declare_read};
use crate::transaction::{Key, Transaction};

/// A batch's events, less those rejected while being declared, and then its reads, made ready to be
/// planned and run.
pub(crate) struct Transactions {
    /// How many there are.
    pub count: usize,
    /// What the planner needs: the epoch's rules, boundary and time, the scans, whether keys are left out,
    /// and for each transaction a count and that many [`Key`]s.
    pub for_planner: Payload,
    /// What an executor needs to run them all: each [`Transaction`].
    pub for_executor: Spillable,
}

/// What a sequencer keeps of a batch while its transactions run.
pub(crate) struct Declared {
    /// How many keys the events declare in all.
    pub event_keys: usize,
    /// What those keys take in memory, with what the events grew by in being packed.
    pub event_bytes: usize,
    /// As [`Batch::expanded_bytes`].
    pub batch_bytes: usize,
    /// Whether its results go to topics, in Kafka or in the ledger itself.
    pub(crate) publishes: bool,
    pub(crate) gets_receipt: bool,
    /// As [`Batch::has_older_records`].
    pub(crate) has_older_records: bool,
    /// As [`Batch::sums_outcomes`].
    pub(crate) sums_outcomes: bool,
    pub(crate) runs: Vec<(Partition, u32)>,
    /// An [`Envelope`] for each event, in parts of a few MiB.
    pub(crate) envelopes: Vec<Spillable>,
    pub(crate) reads: Vec<Ticket>,
    /// The records of each run, if its answers need them.
    pub(crate) records: Vec<Option<Spillable>>,
    /// How many posted events each piece has.
    pub(crate) pieces: Vec<u16>,
}

/// A batch's transactions, dealt out to their executors.
pub(crate) struct Split {
    pub payloads: Vec<Payload>,
    /// For each transaction, the index of its payload.
    pub executor_of: Vec<u16>,
}

impl Transactions {
    pub fn split(
        &self,
        setup: &Setup,
        (epoch, lane): (Epoch, LaneId),
        route: &Route,
    ) -> Result<Split, Malformed> {
        let name =
            |to: &ExecutorId| Name { epoch, slice: 0, step: Step::Events, from: lane.0, to: to.0 };
        let all = self.for_executor.open();
        if let [only] = &route.executors[..] {
            let payloads = vec![Payload::new(name(only), bytes::Bytes::clone(&all))];
            all.check_again();
            return Ok(Split { payloads, executor_of: vec![0; self.count] });
        }
        // Payloads are charged only for their length, so each gets no more room than it needs.
        let (mut transactions, mut routed) = (Reader(&all), Reader(&route.executor_of));
        let (mut parts, mut executor_of) = (vec![Vec::new(); route.executors.len()], Vec::new());
        for _ in 0..self.count {
            let (executor, start): (u16, _) = (routed.number()?, transactions.0);
            Transaction::read(&mut transactions)?;
            let part = parts
                .get_mut(usize::from(executor))
                .ok_or(Malformed("a route names no executor"))?;
            part.push(&start[..start.len() - transactions.0.len()]);
            executor_of.push(executor);
        }
        let payloads = route
            .executors
            .iter()
            .zip(parts)
            .map(|(to, part)| setup.batch_payload(name(to), part.concat()));
        let payloads = payloads.collect();
        all.check_again();
        Ok(Split { payloads, executor_of })
    }
}

impl Declared {
    /// That of a batch whose events are yet to be added.
    pub fn of(setup: &Setup, batch: &Batch) -> Declared {
        Declared {
            event_keys: 0,
            event_bytes: 0,
            batch_bytes: batch.expanded_bytes(),
            gets_receipt: batch.gets_receipt(),
            has_older_records: batch.has_older_records,
            sums_outcomes: batch.sums_outcomes,
            publishes: setup.settings.publishes || batch.topics.is_some(),
            runs: batch.runs.iter().map(|run| (run.partition, run.count)).collect(),
            envelopes: Vec::new(),
            reads: batch.transactional_reads().map(|read| read.ticket).collect(),
            records: Vec::new(),
            pieces: batch.posted.pieces.iter().map(|piece| piece.count).collect(),
        }
    }

    pub fn events(&self) -> usize {
        self.runs.iter().map(|(_, count)| *count as usize).sum()
    }
}

/// What stays with the sequencer while an event runs, to be put around its outcome.
pub(crate) struct Envelope<'a> {
    pub offset: i64,
    pub id: Option<&'a [u8]>,
    /// The frame of its outcome, if the event never became a transaction.
    pub rejection: Option<&'a [u8]>,
}

impl<'a> Envelope<'a> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.offset as u64);
        out.put_optional(self.id);
        out.put_optional(self.rejection);
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Envelope<'a>, Malformed> {
        Ok(Envelope {
            offset: reader.number()?,
            id: reader.optional()?,
            rejection: reader.optional()?,
        })
    }
}

pub(crate) fn declare(
    setup @ Setup { application, layout, .. }: &Setup,
    batch: &Batch,
    guard: &dyn Guard,
) -> Result<(Declared, Transactions), Unfinished> {
    let record_bytes: usize = batch.runs.iter().map(Run::bytes).sum();
    let mut out = Buffers {
        keys: Vec::with_capacity(record_bytes / 2),
        transactions: Vec::with_capacity(record_bytes),
        most_bytes: layout.declared_bytes(),
        ..Buffers::default()
    };
    let Header { epoch, lane, boundary, time, .. } = batch.header;
    out.keys.extend([batch.planning as u8, boundary as u8]);
    out.keys.put_number(if lane == LaneId(0) { time } else { LedgerTime::START }.0);
    out.keys.put_number(batch.calendar.0);
    out.keys.put_list(&Vec::from_iter(batch.scans()), |out, (_, scan)| scan.write(out));
    out.keys.push(false.into());
    let keys_start = out.keys.len();
    let mut declared = Declared::of(setup, batch);
    let mut declarer = Declarer::new(setup, batch, (0, batch.events()));
    for run in &batch.runs {
        declared.records.push(declarer.declare_run(run, guard, |it| out.add_event(batch, it))?);
    }
    for read in batch.transactional_reads() {
        out.count += 1;
        declare_read(application, read, &mut out.keys, &mut out.transactions);
    }
    // If the keys took too much, the later events are `Transaction::Undeclared`.
    out.keys[keys_start - 1] = (out.event_bytes > out.most_bytes).into();
    // Payloads may be kept until the next checkpoint, and are charged only for their length. They are
    // copied, because the allocator shrinks a large buffer by splitting the huge pages under it.
    // Only an oversized one is shrunk, as there may be no room for a copy.
    let keep = |bytes: Vec<u8>| match bytes.len() > layout.limits.slice_bytes {
        true => bytes.into_boxed_slice().into_vec(),
        false => bytes.to_vec(),
    };
    let (keys, for_executor) = (keep(out.keys), setup.spill_if_over_share(keep(out.transactions)));
    let (from, to) = (lane.0, layout.planner_of(epoch).0);
    let for_planner = Payload::new(Name { epoch, slice: 0, step: Step::Declare, from, to }, keys);
    (declared.event_keys, declared.event_bytes) = (out.event_keys, out.event_bytes);
    declared.envelopes = declarer.finish();
    Ok((declared, Transactions { count: out.count, for_planner, for_executor }))
}

#[derive(Default)]
struct Buffers {
    count: usize,
    event_keys: usize,
    event_bytes: usize,
    most_bytes: usize,
    keys: Vec<u8>,
    transactions: Vec<u8>,
    /// An event's origin and packed form.
    parcel: Vec<u8>,
    schemas: SentSchemas,
}

impl Buffers {
    #[inline]
    fn add_event(&mut self, batch: &Batch, event: Runnable) {
        let Runnable { origin, declaration, is_poison, .. } = event;
        self.count += 1;
        self.event_keys += declaration.keys().len();
        let start = self.keys.len();
        self.keys.put_count(declaration.keys().len());
        for (bytes, writes) in declaration.keys() {
            Key { bytes, writes }.write(&mut self.keys);
        }
        self.event_bytes += event.memory_bytes(self.keys.len() - start);
        if self.event_bytes <= self.most_bytes || is_poison {
            return event.write(&mut self.parcel, &mut self.transactions);
        }
        self.keys.truncate(start);
        self.keys.put_count(0);
        event.write_undeclared(batch, &mut self.schemas, &mut self.parcel);
        Transaction::Undeclared(origin.partition.stream, &self.parcel)
            .write(&mut self.transactions);
    }
}
