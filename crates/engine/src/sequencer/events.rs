//! Having the application declare a batch's events, and noting what their answers will need.

use std::mem::MaybeUninit;

use ledgerline_api::Application;
use ledgerline_api::erased::{
    Declaration, EventPayload, Metadata, Serial, StreamId, prefetch_after,
};
use ledgerline_protocol::batch::{Batch, Run, Scratch};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::schemas::Schema;
use ledgerline_protocol::source::{ChunkBuilder, Record};
use ledgerline_protocol::{LaneId, Layout, Partition, Read, Spillable};

use super::declare::Envelope;
use crate::Setup;
use crate::guard::{Call, CallKind, Guard, Origin, POISON, Ruling, Unfinished};
use crate::schemas::events::EventDecoder;
use crate::schemas::undeclared::{ReceivedSchemas, SentSchemas};
use crate::search;
use crate::transaction::{EVENT_RULES, Form, Key, Transaction};

/// An event may be [declared again](declare_again), deeper in a stack and without a guard. So
/// the first call gets this much less, and is the one to overflow.
const SPARE_STACK_BYTES: usize = 32 << 10;

/// Declares some consecutive events of a batch.
pub(crate) struct Declarer<'a> {
    setup: &'a Setup,
    batch: &'a Batch,
    /// The next event's place in the batch.
    place: u32,
    declaration: Declaration,
    decoder: EventDecoder<'a>,
    scratch: Scratch,
    /// An [`Envelope`] for each event, after some parts of a few MiB.
    envelopes: Vec<u8>,
    earlier_envelopes: Vec<Spillable>,
}

/// An event that has been declared, and is to be applied.
#[derive(Clone, Copy)]
pub(crate) struct Runnable<'a> {
    pub origin: Origin,
    pub declaration: &'a Declaration,
    /// Its record as the codec was given it, its value as it is logged, and any schema between the two.
    pub record: &'a Record<'a>,
    pub logged: &'a [u8],
    pub schema: Option<(u32, &'a Schema)>,
    /// Whether the application must not be called for it.
    pub is_poison: bool,
}

impl Runnable<'_> {
    /// What its keys take in memory, with what it grew by in being packed.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let key_bytes: usize = self.declaration.keys().map(|(key, _)| key.len() + 1).sum();
        // The packed event has a copy of the keys.
        let growth =
            (key_bytes + self.declaration.packed().len()).saturating_sub(self.logged.len());
        self.declaration.keys().len() * KEY_OVERHEAD_BYTES + growth.max(key_bytes)
    }

    /// Appends its [`Transaction`].
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        let (origin, packed) = (self.origin, self.declaration.packed());
        prefetch_after(out, out.len(), 3);
        Transaction::begin_event(origin.partition.stream, origin.bytes() + packed.len(), out);
        origin.write(out);
        out.extend_from_slice(packed);
    }

    /// Replaces `parcel` with what a [`Transaction::Undeclared`] holds of it.
    #[cold]
    pub fn write_undeclared(&self, batch: &Batch, schemas: &mut SentSchemas, parcel: &mut Vec<u8>) {
        let Runnable { origin, declaration, record, logged, schema, .. } = *self;
        parcel.clear();
        origin.write(parcel);
        let rules = (declaration.rules, declaration.digests_rejections);
        let place = EVENT_RULES.iter().position(|known| *known == rules);
        parcel.push(place.expect("no batch names other rules") as u8);
        parcel.put_number(declaration.serial.epoch);
        parcel.put_number(declaration.serial.position.into());
        let firing = if let EventPayload::Firing(it) = record.payload { Some(it) } else { None };
        // A decoded event can be thousands of times as large as its record.
        let schema = schema.filter(|_| !batch.has_older_records);
        parcel.push(Form::of(firing.is_some(), schema.is_some()) as u8);
        schema.inspect(|&it| schemas.put(it, parcel));
        record.metadata.pack(parcel);
        let value = firing.or(schema.map(|_| logged)).or(record.payload.value());
        parcel.extend_from_slice(value.unwrap_or_default());
    }
}

/// Whether the answers to a partition's events need a copy of their records.
pub(crate) fn passes_on(layout: &Layout, partition: Partition) -> bool {
    let stream = partition.stream;
    !partition.is_posted()
        && (!layout.copied_headers(stream).is_empty() || layout.dead_letters(stream).is_some())
}

impl<'a> Declarer<'a> {
    /// For about so many events, from this place in the batch on.
    pub fn new(setup: &'a Setup, batch: &'a Batch, (place, events): (u32, usize)) -> Declarer<'a> {
        let mut declaration = Declaration::default();
        (declaration.digests_rejections, declaration.rules) =
            (batch.digests_rejections, batch.rules);
        Declarer {
            setup,
            batch,
            place,
            declaration,
            decoder: EventDecoder::new(batch),
            scratch: Scratch::default(),
            envelopes: Vec::with_capacity(48 * events),
            earlier_envelopes: Vec::new(),
        }
    }

    /// Gives `each` those of the next events that are not rejected already. Returns their records, if
    /// their answers need them.
    #[inline]
    pub fn declare_run(
        &mut self,
        run: &Run,
        guard: &dyn Guard,
        mut each: impl FnMut(Runnable),
    ) -> Result<Option<Spillable>, Unfinished> {
        let spare = MaybeUninit::<[u8; SPARE_STACK_BYTES]>::uninit();
        std::hint::black_box(&spare);
        let Declarer { setup, batch, place, declaration, decoder, envelopes, .. } = self;
        let (Setup { application, layout, .. }, partition) = (&**setup, run.partition);
        if usize::from(partition.stream.0) >= application.streams().len() {
            return Err(Malformed("a batch holds events of an unknown stream").into());
        }
        // A producer's batch may be compressed, so its records are copied as they are read.
        let mut copy = passes_on(layout, partition).then(ChunkBuilder::default);
        decoder.begin_run(!partition.is_posted() && layout.uses_registry(partition.stream));
        run.read(&mut self.scratch, |it| {
            if let Some(copy) = &mut copy {
                copy.push_record(it.offset, it.payload, Some(it.metadata));
            }
            let (logged, offset) = (it.payload.value().unwrap_or_default(), it.offset);
            let origin = Origin { place: *place, partition, offset };
            *place += 1;
            match decoder.decode(it.payload) {
                Ok((payload, schema)) => {
                    let record = &Record { payload, ..it };
                    let event = (origin, record);
                    if let Some(ruling) =
                        declare((setup, batch), guard, event, declaration, envelopes)?
                    {
                        let is_poison = ruling == Ruling::Reject;
                        each(Runnable { origin, declaration, record, logged, schema, is_poison });
                    }
                }
                Err(frame) => {
                    Envelope { offset, id: None, rejection: Some(&frame) }.write(envelopes)
                }
            }
            // An id or a rejection can be hundreds of times as large as its record.
            if envelopes.len() > layout.limits.results_bytes() {
                self.earlier_envelopes.push(setup.spill.keep(envelopes.to_vec()));
                envelopes.clear();
            }
            Ok::<(), Unfinished>(())
        })?;
        Ok(copy
            .map(|copy| setup.spill_if_over_share(copy.into_records().1))
            .or_else(|| partition.is_posted().then(|| run.records.clone().into())))
    }

    /// The events' envelopes, in parts that are not empty.
    pub fn finish(mut self) -> Vec<Spillable> {
        let last = Some(self.envelopes).filter(|last| !last.is_empty());
        self.earlier_envelopes.extend(last.map(|last| self.setup.spill_if_over_share(last)));
        self.earlier_envelopes
    }
}

/// Declares one event, and writes its envelope. Returns the guard's ruling, unless it is rejected already.
#[inline]
fn declare(
    (setup, batch): (&Setup, &Batch),
    guard: &dyn Guard,
    (origin, record): (Origin, &Record),
    declaration: &mut Declaration,
    envelopes: &mut Vec<u8>,
) -> Result<Option<Ruling>, Unfinished> {
    let kind = CallKind::Declare { batch: batch.digest };
    let id = origin.call_id((batch.header.epoch, batch.header.lane), kind);
    let event = record.payload.value().unwrap_or_default();
    let call = Call {
        id,
        partition: origin.partition,
        offset: record.offset,
        calendar: Default::default(),
        event,
        payload: event,
        metadata: &record.metadata,
        keys: 0,
        row: &|_| None,
        attempt: None,
    };
    declaration.serial =
        Serial { epoch: id.epoch.0, position: id.position as u32, ledger: setup.ledger };
    let ruling = guard.enter(&call);
    let poison;
    let (id, rejection) = match ruling {
        Ruling::Run => {
            let event = (record.metadata, record.payload);
            setup.application.declare_record(origin.partition.stream, event, declaration);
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
    prefetch_after(envelopes, envelopes.len(), 1);
    Envelope { offset: record.offset, id, rejection }.write(envelopes);
    Ok(rejection.is_none().then_some(ruling))
}

/// Appends a read's count of keys and those [`Key`]s, and its [`Transaction`].
pub(crate) fn declare_read(
    application: &Application,
    read: &Read,
    keys: &mut Vec<u8>,
    transactions: &mut Vec<u8>,
) {
    if let Some(scan) = &read.scan {
        return search::declare(application, scan, keys, transactions);
    }
    let start = keys.len();
    keys.put_count(read.keys.len());
    for key in &read.keys {
        // The gateway may run another build, which has yet to find that it misplaces this key.
        let moved = application.placed_table_of(key).and_then(|table| table.moved(key));
        Key { bytes: moved.as_ref().unwrap_or(key), writes: false }.write(keys);
    }
    Transaction::Read(&keys[start..]).write(transactions);
}

/// Declares an event as its sequencer did, which had no room to keep the keys. Fills in its
/// `parcel`. The call needs no guard, as it has returned once, with less stack.
pub(crate) fn declare_again(
    setup: &Setup,
    (stream, record): (StreamId, &[u8]),
    (lane, schemas): (LaneId, &mut ReceivedSchemas),
    declaration: &mut Declaration,
    parcel: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let mut record = Reader(record);
    let origin = Origin::read(stream, &mut record)?;
    if usize::from(stream.0) >= setup.application.streams().len() {
        return Err(Malformed("an event is of an unknown stream"));
    }
    (declaration.rules, declaration.digests_rejections) = record.one_of(EVENT_RULES)?;
    declaration.serial =
        Serial { epoch: record.number()?, position: record.number()?, ledger: setup.ledger };
    let form = record.one_of([Form::Plain, Form::Firing, Form::Encoded])?;
    let schema = if form == Form::Encoded { record.optional()? } else { None };
    let (metadata, value) = Metadata::unpack(record.0).ok_or(Malformed("an event is cut short"))?;
    let payload = match form {
        Form::Plain => EventPayload::Value(value),
        Form::Firing => EventPayload::Firing(value),
        Form::Encoded => {
            EventPayload::Value(schemas.decode((lane, schema), (value, declaration.rules))?)
        }
    };
    setup.application.declare_record(stream, (metadata, payload), declaration);
    if declaration.rejection().is_some() {
        return Err(Malformed("an event that was declared once cannot be declared again"));
    }
    parcel.clear();
    origin.write(parcel);
    parcel.extend_from_slice(declaration.packed());
    Ok(())
}
