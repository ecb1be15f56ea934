//! Putting a batch's outcomes back into input order, as results and replies.

use std::collections::BTreeMap;

use ledgerline_api::erased::{OutcomeFrame, Status, StreamId};
use ledgerline_formats::ResultParts;
use ledgerline_protocol::batch::POSITIONS_PER_LANE;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::USUAL_OUTCOME_BYTES;
use ledgerline_protocol::results::{CompactWriter, EventResult};
use ledgerline_protocol::source::Record;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{
    Digest, Epoch, LaneId, NodeId, OutputRecord, Payload, Reply, Results, Spillable, StreamTopic,
    Ticket,
};

use crate::outputs::capture;
use crate::outputs::parcels::Parcels;
use crate::posted::lines::{Lines, Passage};
use crate::schemas::records::RecordEncoder;
use crate::sequencer::declare::{Declared, Envelope};
use crate::sequencer::digests::OutcomeDigest;
use crate::sequencer::parts::{Parts, unless_damaged};
use crate::sequencer::pass_on;
use crate::spill::ResultPile;
use crate::{Setup, StreamCounts};

/// The outcomes of a batch's transactions, as they came back from the shards that ran them.
#[derive(Default)]
pub(crate) struct Outcomes {
    /// For the lane and for the hub, its transactions' frames as byte strings, in their order, slice by slice.
    pub bodies: Vec<Vec<Spillable>>,
    /// For each transaction, which of the two has its outcome.
    pub body_of: Vec<u16>,
    /// The bytes of the events' rows and outcomes.
    pub weight: u64,
    /// A digest of the rows that they changed.
    pub writes: u128,
}

/// All that a batch's clients get.
#[derive(Default)]
pub(crate) struct Answers {
    /// How many events there were, and the bytes of their rows and outcomes.
    pub ran: (usize, usize),
    /// Of the outcomes and the writes. `None` if the batch gets no receipt.
    pub digest: Option<Digest>,
    /// Whether an older release may have deferred other reads than this one has, when it gave the batch its
    /// receipt. Only the digests of names can be compared then. Those cover all rows that were written.
    pub may_defer_otherwise: bool,
    pub results: Vec<Results>,
    /// The answers to posted requests, in the order of their pieces.
    pub posted: Vec<Passage>,
    /// What it owes to the shards that hold outputs.
    pub parcels: Vec<Payload>,
    pub replies: BTreeMap<NodeId, Vec<Reply>>,
    pub streams: BTreeMap<StreamId, StreamCounts>,
}

pub(crate) fn answer(
    setup: &Setup,
    place: (Epoch, LaneId),
    declared: &Declared,
    first_results: &[u64],
    outcomes: &Outcomes,
) -> Result<Answers, Malformed> {
    let own = declared.envelopes.iter().chain(declared.records.iter().flatten());
    let inputs = outcomes.bodies.iter().flatten().chain(own);
    unless_damaged(inputs, make_answers(setup, place, declared, first_results, outcomes))
}

fn make_answers(
    setup: &Setup,
    (epoch, lane): (Epoch, LaneId),
    declared: &Declared,
    first_results: &[u64],
    outcomes: &Outcomes,
) -> Result<Answers, Malformed> {
    let opened: Vec<Vec<_>> =
        outcomes.bodies.iter().map(|all| all.iter().map(Spillable::open).collect()).collect();
    let mut bodies: Vec<_> = opened.iter().map(|all| Parts::new(all)).collect();
    let mut body_of = outcomes.body_of.iter();
    let mut next_outcome = || {
        let body = body_of.next().and_then(|&body| bodies.get_mut(usize::from(body)));
        body.ok_or(Malformed("a transaction has no outcome"))?.reader().bytes()
    };
    let ran = (declared.events(), outcomes.weight as usize);
    let mut answers = Answers { ran, ..Answers::default() };
    let mut digest = OutcomeDigest::new(outcomes.writes, declared.sums_outcomes);
    let mut position = usize::from(lane.0) * POSITIONS_PER_LANE;
    let all_envelopes = Vec::from_iter(declared.envelopes.iter().map(Spillable::open));
    let all_runs =
        Vec::from_iter(declared.records.iter().map(|run| run.as_ref().map(Spillable::open)));
    let mut envelopes = Parts::new(&all_envelopes);
    let mut results = ResultPile::new(&setup.spill, setup.batch_share_bytes());
    let (mut kept_runs, mut json, mut headers) = (all_runs.iter(), Vec::new(), Vec::new());
    let (mut lines, publishes) = (Lines::new(&declared.pieces), declared.publishes);
    let mut parcels =
        Parcels::new(setup, (epoch, lane), (declared.has_older_records, declared.rules));
    let mut encoder = RecordEncoder::new(declared.has_older_records, declared.rules);
    let (mut compact, mut members) = (CompactWriter::new(publishes), Vec::new());

    for (&(partition, count), &first) in declared.runs.iter().zip(first_results) {
        let mut events = kept_runs.next().and_then(Option::as_ref).map(|records| Reader(records));
        let (stream, is_posted) = (partition.stream, partition.is_posted());
        let (copied, dead_letters) =
            (setup.layout.copied_headers(stream), setup.layout.dead_letters(stream));
        let schema = setup.layout.schema_of(StreamTopic::for_results_of(partition));
        answers.streams.entry(stream).or_default().events += count;
        let (mut first, end) = (first, first + u64::from(count));
        // An outside Kafka gets every record at once, and a schema or headers need more than is stored.
        let is_compact = declared.sums_outcomes
            && !setup.settings.publishes
            && schema.is_none()
            && copied.is_empty();
        let usual_bytes = if is_posted && publishes { 320 } else { 176 };
        while first < end {
            let piece_bytes = setup.layout.limits.results_bytes();
            let expected_bytes = if is_compact { 0 } else { (end - first) as usize * usual_bytes };
            let mut records =
                Vec::with_capacity(expected_bytes.min(piece_bytes + piece_bytes / 32));
            let mut count = 0;
            while first + u64::from(count) < end
                && records.len().max(compact.rendered_bytes()) < piece_bytes
            {
                let Envelope { offset, id, rejection } = Envelope::read(envelopes.reader())?;
                let frame = rejection.map_or_else(&mut next_outcome, Ok)?;
                let (writes, frame) = capture::split(frame)?;
                let outcome =
                    OutcomeFrame(frame).read().ok_or(Malformed("an outcome is damaged"))?;
                let id = id.or_else(|| OutcomeFrame(frame).id());
                let event = events.as_mut().map(read_event).transpose()?;
                members.clear();
                outcome.write_members(&mut members);
                let own_offset = (!is_posted).then_some(offset);
                let result =
                    EventResult { offset: own_offset, epoch, position, id, members: &members };
                digest.add_event(&result, frame, outcome.emitted);
                if !(outcome.emitted.is_empty() && writes.is_empty()) {
                    parcels.add(outcome.emitted, writes, position)?;
                }
                if let Status::Rejected { reason } = outcome.status {
                    let label = setup.application.streams()[usize::from(stream.0)].label_of(reason);
                    answers.streams.entry(stream).or_default().count_rejections(label, 1);
                    if let Some((id, (event, _))) = dead_letters.zip(event.as_ref())
                        && OutcomeFrame(frame).is_fault()
                    {
                        json.clear();
                        result.write(&mut json);
                        let letter =
                            pass_on::dead_letter((partition, event), (reason, &json), &mut headers);
                        parcels.add_record(id, letter, position)?;
                    }
                }
                (position, count) = (position + 1, count + 1);
                if is_posted {
                    lines.push(&result);
                }
                let wrapped = event.as_ref().filter(|_| is_posted && publishes);
                if is_compact {
                    compact.push(&result, wrapped.map(|(event, stored)| (event, *stored)));
                    continue;
                }
                json.clear();
                match wrapped {
                    Some((event, _)) => result.write_with(event.payload, &mut json),
                    None => result.write(&mut json),
                }
                let raw_headers = event.map_or(&[][..], |(event, _)| {
                    pass_on::copied_headers(&event, copied, &mut headers)
                });
                let key = id.filter(|_| publishes);
                let mut record = OutputRecord { key, value: Some(&json), raw_headers };
                if let Some(schema) = schema {
                    let position = result.position as u64;
                    let parts = ResultParts { offset, epoch: epoch.0, position, id, outcome };
                    record = encoder.encode(schema, record, Some(&parts));
                }
                record.write(&mut records);
            }
            if is_compact {
                records = compact.finish();
            }
            let is_unusual = |bytes: usize| bytes > count as usize * USUAL_OUTCOME_BYTES;
            let keep = |text: Vec<u8>| match is_unusual(text.len()) {
                true => setup.spill.keep(text),
                false => setup.spill_if_over_share(text),
            };
            lines.finish(keep, &mut answers.posted);
            if publishes || is_posted {
                let piece = Results { partition, epoch, first, count, records: records.into() };
                match is_unusual(piece.bytes()) {
                    true => results.push_spilled(piece),
                    false => results.push(piece),
                }
            }
            first += u64::from(count);
        }
        let misfits = encoder.take_misfits() + parcels.take_misfits();
        answers.streams.entry(stream).or_default().misfits += misfits;
    }
    for (position, &ticket) in (position..).zip(&declared.reads) {
        let (mut body, outcome) = (Vec::new(), next_outcome()?);
        digest.add_read(outcome, position);
        answers.may_defer_otherwise |= !declared.sums_outcomes && may_be_deferred(outcome, setup);
        // A deferred read has no outcome, and its reply has no body.
        if !outcome.is_empty() {
            body.put_number(epoch.0);
            body.put_count(position);
            body.extend_from_slice(outcome);
        }
        answers.reply(ticket, setup.spill_if_huge(body));
    }
    let read = opened.iter().flatten().chain(&all_envelopes).chain(all_runs.iter().flatten());
    read.for_each(Opened::check_again);
    (answers.results, answers.parcels) = (results.pieces, parcels.finish());
    answers.digest = declared.gets_receipt.then(|| digest.finish());
    Ok(answers)
}

/// Whether a scheduler could defer a read that has this outcome on the hub: it has none, or is large, or is
/// of several rows. A small read of one row has its count first, and is always answered.
fn may_be_deferred(outcome: &[u8], Setup { layout, .. }: &Setup) -> bool {
    outcome.first() != Some(&1) || outcome.len() > layout.limits.small_read_bytes()
}

impl Answers {
    fn reply(&mut self, Ticket { node, number }: Ticket, body: Spillable) {
        self.replies.entry(node).or_default().push(Reply { number, body });
    }
}

/// The next record, and the bytes that it is read from.
#[inline]
fn read_event<'a>(records: &mut Reader<'a>) -> Result<(Record<'a>, &'a [u8]), Malformed> {
    let start = records.0;
    let record = Record::read(records)?;
    Ok((record, &start[..start.len() - records.0.len()]))
}
