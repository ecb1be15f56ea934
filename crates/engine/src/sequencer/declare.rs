//! Turning a batch's records into transactions with declared keys.

use std::mem::MaybeUninit;

use ledgerline_api::Application;
use ledgerline_api::erased::{Declaration, EventPayload, LedgerTime, Serial};
use ledgerline_protocol::batch::{Batch, Header, Run, Scratch};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::schemas::Schema;
use ledgerline_protocol::source::{ChunkBuilder, Record};
use ledgerline_protocol::{
    Epoch, ExecutorId, LaneId, Name, Partition, Payload, Spillable, Step, Ticket,
};

use crate::Setup;
use crate::executor::scoped::search;
use crate::guard::{Call, CallKind, Guard, Origin, POISON, Ruling, Unfinished};
use crate::planner::plan::Route;
use crate::schemas::events::EventDecoder;
use crate::schemas::undeclared::SentSchemas;
use crate::transaction::{EVENT_RULES, Form, Key, Transaction};

/// An executor may [declare an event again](crate::planner::remainder), deeper in its stack and without a
/// guard. So the first call gets this much less, and is the one to overflow.
const SPARE_STACK_BYTES: usize = 32 << 10;

/// A batch, made ready to be planned and run.
///
/// Its transactions are its events, less those rejected while being declared, and then its reads.
pub(crate) struct Declared {
    /// How many transactions there are.
    pub count: usize,
    /// What the planner needs: the epoch's rules, boundary and time, the scans, whether keys are left out,
    /// and for each transaction a count and that many [`Key`]s.
    pub for_planner: Payload,
    /// What an executor needs to run them all: each [`Transaction`].
    pub for_executor: Spillable,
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

impl Declared {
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
    fn write(&self, out: &mut Vec<u8>) {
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
    setup @ Setup { application, layout, ledger, settings, .. }: &Setup,
    batch: &Batch,
    guard: &dyn Guard,
) -> Result<Declared, Unfinished> {
    let spare = MaybeUninit::<[u8; SPARE_STACK_BYTES]>::uninit();
    std::hint::black_box(&spare);
    let record_bytes: usize = batch.runs.iter().map(Run::bytes).sum();
    let mut out = Buffers {
        keys: Vec::with_capacity(record_bytes / 2),
        transactions: Vec::with_capacity(record_bytes),
        envelopes: Vec::with_capacity(record_bytes / 3),
        most_bytes: layout.declared_bytes(),
        ledger: *ledger,
        ..Buffers::default()
    };
    let Header { epoch, lane, boundary, time, .. } = batch.header;
    out.keys.extend([batch.planning as u8, boundary as u8]);
    out.keys.put_number(if lane == LaneId(0) { time } else { LedgerTime::START }.0);
    out.keys.put_number(batch.calendar.0);
    out.keys.put_list(&Vec::from_iter(batch.scans()), |out, (_, scan)| scan.write(out));
    out.keys.push(false.into());
    let keys_start = out.keys.len();
    out.declaration.digests_rejections = batch.digests_rejections;
    out.declaration.rules = batch.rules;
    let (mut scratch, mut records, mut envelopes) = (Scratch::default(), Vec::new(), Vec::new());
    let mut decoder = EventDecoder::new(batch);
    for run in &batch.runs {
        if usize::from(run.partition.stream.0) >= application.streams().len() {
            return Err(Malformed("a batch holds events of an unknown stream").into());
        }
        let (stream, is_posted) = (run.partition.stream, run.partition.is_posted());
        let passes_on =
            !layout.copied_headers(stream).is_empty() || layout.dead_letters(stream).is_some();
        // A producer's batch may be compressed, so its records are copied as they are read.
        let mut copy = (passes_on && !is_posted).then(ChunkBuilder::default);
        decoder.begin_run(!is_posted && layout.uses_registry(stream));
        run.read(&mut scratch, |it| {
            if let Some(copy) = &mut copy {
                copy.push_record(it.offset, it.payload, Some(it.metadata));
            }
            let logged = it.payload.value().unwrap_or_default();
            match decoder.decode(it.payload) {
                Ok((payload, schema)) => {
                    let event = (Record { payload, ..it }, logged, schema);
                    out.add_event(application, guard, batch, run.partition, event)?;
                }
                Err(rejection) => out.add_undecodable(it.offset, &rejection),
            }
            // An id or a rejection can be hundreds of times as large as its record.
            if out.envelopes.len() > layout.limits.results_bytes() {
                envelopes.push(setup.spill.keep(out.envelopes.to_vec()));
                out.envelopes.clear();
            }
            Ok::<(), Unfinished>(())
        })?;
        records.push(
            copy.map(|copy| setup.spill_if_over_share(copy.into_records().1))
                .or_else(|| is_posted.then(|| run.records.clone().into())),
        );
    }
    let reads = batch.reads.iter().filter(|read| read.scan.is_none() || read.is_search);
    for read in reads.clone() {
        out.count += 1;
        if let Some(scan) = &read.scan {
            search::declare(application, scan, &mut out.keys, &mut out.transactions);
            continue;
        }
        let start = out.keys.len();
        out.keys.put_count(read.keys.len());
        for key in &read.keys {
            // The gateway may run another build, which has yet to find that it misplaces this key.
            let moved = application.placed_table_of(key).and_then(|table| table.moved(key));
            Key { bytes: moved.as_ref().unwrap_or(key), writes: false }.write(&mut out.keys);
        }
        Transaction::Read(&out.keys[start..]).write(&mut out.transactions);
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
    envelopes.push(setup.spill_if_over_share(out.envelopes));
    let (from, to) = (lane.0, layout.planner_of(epoch).0);
    let for_planner = Payload::new(Name { epoch, slice: 0, step: Step::Declare, from, to }, keys);
    Ok(Declared {
        count: out.count,
        for_planner,
        for_executor,
        event_keys: out.event_keys,
        event_bytes: out.event_bytes,
        batch_bytes: batch.expanded_bytes(),
        gets_receipt: batch.gets_receipt(),
        has_older_records: batch.has_older_records,
        sums_outcomes: batch.sums_outcomes,
        publishes: settings.publishes || batch.topics.is_some(),
        runs: batch.runs.iter().map(|run| (run.partition, run.count)).collect(),
        envelopes,
        reads: reads.map(|read| read.ticket).collect(),
        records,
        pieces: batch.posted.pieces.iter().map(|piece| piece.count).collect(),
    })
}

#[derive(Default)]
struct Buffers {
    count: usize,
    event_keys: usize,
    event_bytes: usize,
    most_bytes: usize,
    ledger: u64,
    keys: Vec<u8>,
    transactions: Vec<u8>,
    envelopes: Vec<u8>,
    declaration: Declaration,
    events: u32,
    /// An event's [`Origin`] and packed form.
    parcel: Vec<u8>,
    schemas: SentSchemas,
}

impl Buffers {
    fn add_undecodable(&mut self, offset: i64, rejection: &[u8]) {
        self.events += 1;
        Envelope { offset, id: None, rejection: Some(rejection) }.write(&mut self.envelopes);
    }

    #[inline]
    fn add_event(
        &mut self,
        application: &Application,
        guard: &dyn Guard,
        batch: &Batch,
        partition: Partition,
        (record, logged, schema): (Record, &[u8], Option<(u32, &Schema)>),
    ) -> Result<(), Unfinished> {
        let origin = Origin { place: self.events, partition, offset: record.offset };
        self.events += 1;
        let kind = CallKind::Declare { batch: batch.digest };
        let id = origin.call_id((batch.header.epoch, batch.header.lane), kind);
        let (event, calendar) = (record.payload.value().unwrap_or_default(), Default::default());
        let (offset, metadata) = (record.offset, &record.metadata);
        let call = Call {
            id,
            partition,
            offset,
            calendar,
            event,
            metadata,
            keys: 0,
            row: &|_| None,
            attempt: None,
        };
        let declaration = &mut self.declaration;
        declaration.serial =
            Serial { epoch: id.epoch.0, position: id.position as u32, ledger: self.ledger };
        let ruling = guard.enter(&call);
        let poison;
        let (id, rejection) = match ruling {
            Ruling::Run => {
                application.declare_record(
                    partition.stream,
                    (*metadata, record.payload),
                    declaration,
                );
                if !guard.leave() {
                    return Err(Unfinished::Held);
                }
                (declaration.id().map(str::as_bytes), declaration.rejection().map(|it| it.0))
            }
            Ruling::Reject if let Some(firing) = record.payload.firing() => {
                declaration.reject_firing(firing, POISON);
                (None, None)
            }
            Ruling::Reject => {
                poison = POISON.to_frame();
                (None, Some(&poison[..]))
            }
            Ruling::Hold => return Err(Unfinished::Held),
        };
        Envelope { offset: record.offset, id, rejection }.write(&mut self.envelopes);
        if rejection.is_none() {
            self.count += 1;
            self.event_keys += declaration.keys().len();
            let start = self.keys.len();
            self.keys.put_count(declaration.keys().len());
            for (bytes, writes) in declaration.keys() {
                Key { bytes, writes }.write(&mut self.keys);
            }
            let key_bytes = self.keys.len() - start;
            // The packed event has a copy of the keys.
            self.event_bytes += declaration.keys().len() * KEY_OVERHEAD_BYTES
                + (key_bytes + declaration.packed().len())
                    .saturating_sub(logged.len())
                    .max(key_bytes);
            self.parcel.clear();
            origin.write(&mut self.parcel);
            if self.event_bytes <= self.most_bytes || ruling == Ruling::Reject {
                self.parcel.extend_from_slice(declaration.packed());
                Transaction::Event(partition.stream, &self.parcel).write(&mut self.transactions);
            } else {
                self.keys.truncate(start);
                self.keys.put_count(0);
                let rules = (declaration.rules, declaration.digests_rejections);
                let place = EVENT_RULES.iter().position(|known| *known == rules);
                self.parcel.push(place.expect("no batch names other rules") as u8);
                self.parcel.put_number(declaration.serial.epoch);
                self.parcel.put_number(declaration.serial.position.into());
                let firing =
                    if let EventPayload::Firing(it) = record.payload { Some(it) } else { None };
                // A decoded event can be thousands of times as large as its record.
                let schema = schema.filter(|_| !batch.has_older_records);
                self.parcel.push(Form::of(firing.is_some(), schema.is_some()) as u8);
                schema.inspect(|&it| self.schemas.put(it, &mut self.parcel));
                metadata.pack(&mut self.parcel);
                self.parcel.extend_from_slice(firing.or(schema.map(|_| logged)).unwrap_or(event));
                Transaction::Undeclared(partition.stream, &self.parcel)
                    .write(&mut self.transactions);
            }
        }
        Ok(())
    }
}
