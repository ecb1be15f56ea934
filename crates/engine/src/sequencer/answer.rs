//! Putting a batch's outcomes back into input order, as results and replies.

use std::collections::BTreeMap;

use ledgerline_api::erased::{Outcome, OutcomeFrame, Status, StreamId};
use ledgerline_formats::ResultParts;
use ledgerline_protocol::batch::POSITIONS_PER_LANE;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::USUAL_OUTCOME_BYTES;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{
    Digest, Epoch, LaneId, NodeId, OutputRecord, Payload, Reply, Results, Spillable, StreamTopic,
    Ticket,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::outputs::capture;
use crate::outputs::parcels::Parcels;
use crate::posted::lines::{Lines, Passage};
use crate::schemas::records::RecordEncoder;
use crate::sequencer::declare::{Declared, Envelope};
use crate::sequencer::parts::{Parts, unless_damaged};
use crate::sequencer::pass_on;
use crate::spill::ResultPile;
use crate::{Setup, StreamCounts};

/// The outcomes of a batch's transactions, as they came back from the shards that ran them.
pub(crate) struct Outcomes {
    /// For each executor, its transactions' frames as byte strings, in their order, slice by slice.
    pub bodies: Vec<Vec<Spillable>>,
    /// For each transaction, the executor that has its outcome.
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
    let (mut digest, mut names) = (outcomes.writes as u64, (outcomes.writes >> 64) as u64);
    let mut position = usize::from(lane.0) * POSITIONS_PER_LANE;
    let all_envelopes = Vec::from_iter(declared.envelopes.iter().map(Spillable::open));
    let all_runs =
        Vec::from_iter(declared.records.iter().map(|run| run.as_ref().map(Spillable::open)));
    let mut envelopes = Parts::new(&all_envelopes);
    let mut results = ResultPile::new(&setup.spill, setup.batch_share_bytes());
    let (mut kept_runs, mut json, mut headers) = (all_runs.iter(), Vec::new(), Vec::new());
    let (mut lines, publishes) = (Lines::new(&declared.pieces), declared.publishes);
    let mut parcels = Parcels::new(setup, (epoch, lane), declared.has_older_records);
    let mut encoder = RecordEncoder::new(declared.has_older_records);

    for (&(partition, count), &first) in declared.runs.iter().zip(first_results) {
        let mut events = kept_runs.next().and_then(Option::as_ref).map(|records| Reader(records));
        let (stream, is_posted) = (partition.stream, partition.is_posted());
        let (copied, dead_letters) =
            (setup.layout.copied_headers(stream), setup.layout.dead_letters(stream));
        let schema = setup.layout.schema_of(StreamTopic::for_results_of(partition));
        answers.streams.entry(stream).or_default().events += count;
        let (mut first, end) = (first, first + u64::from(count));
        let usual_bytes = if is_posted && publishes { 320 } else { 176 };
        while first < end {
            let piece_bytes = setup.layout.limits.results_bytes();
            let expected_bytes = (end - first) as usize * usual_bytes;
            let mut records =
                Vec::with_capacity(expected_bytes.min(piece_bytes + piece_bytes / 32));
            let mut count = 0;
            while first + u64::from(count) < end && records.len() < piece_bytes {
                let envelope = Envelope::read(envelopes.reader())?;
                let frame = envelope.rejection.map_or_else(&mut next_outcome, Ok)?;
                let (writes, frame) = capture::split(frame)?;
                let outcome =
                    OutcomeFrame(frame).read().ok_or(Malformed("an outcome is damaged"))?;
                let event = events.as_mut().map(Record::read).transpose()?;
                let offset = (!is_posted).then_some(envelope.offset);
                let start =
                    write_result(&mut json, (offset, envelope.id), epoch, position, &outcome);
                digest = xxh3_64_with_seed(&json[start..json.len() - 1], digest);
                names = xxh3_64_with_seed(envelope.id.unwrap_or_default(), names);
                if !outcome.emitted.is_empty() {
                    digest = xxh3_64_with_seed(outcome.emitted, digest);
                }
                if !(outcome.emitted.is_empty() && writes.is_empty()) {
                    parcels.add(outcome.emitted, writes, position)?;
                }
                if let Status::Rejected { reason } = outcome.status {
                    answers.streams.entry(stream).or_default().count_rejections(reason, 1);
                    if let Some((id, event)) = dead_letters.zip(event.as_ref())
                        && pass_on::is_fault(reason)
                    {
                        let letter =
                            pass_on::dead_letter((partition, event), (reason, &json), &mut headers);
                        parcels.add_record(id, letter, position)?;
                    }
                }
                (position, count) = (position + 1, count + 1);
                if let Some(event) = event.as_ref().filter(|_| is_posted) {
                    lines.push(&json);
                    if publishes {
                        lines.wrap(&mut json, event.payload);
                    }
                }
                let raw_headers =
                    event.map_or(&[][..], |it| pass_on::copied_headers(&it, copied, &mut headers));
                let key = envelope.id.filter(|_| publishes);
                let mut record = OutputRecord { key, value: Some(&json), raw_headers };
                if let Some(schema) = schema {
                    let (Envelope { offset, id, .. }, position) = (envelope, position as u64 - 1);
                    let parts = ResultParts { offset, epoch: epoch.0, position, id, outcome };
                    record = encoder.encode(schema, record, Some(&parts));
                }
                record.write(&mut records);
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
        digest = xxh3_64_with_seed(outcome, digest);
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
    let digest = Digest { values: digest, names: Some(names) };
    answers.digest = declared.gets_receipt.then_some(digest);
    Ok(answers)
}

impl Answers {
    fn reply(&mut self, Ticket { node, number }: Ticket, body: Spillable) {
        self.replies.entry(node).or_default().push(Reply { number, body });
    }
}

/// Replaces `json` with a result, and returns where the outcome's members begin.
#[inline]
fn write_result(
    json: &mut Vec<u8>,
    (offset, id): (Option<i64>, Option<&[u8]>),
    epoch: Epoch,
    position: usize,
    outcome: &Outcome,
) -> usize {
    let mut digits = itoa::Buffer::new();
    json.clear();
    json.push(b'{');
    if let Some(offset) = offset {
        json.extend_from_slice(br#""offset":"#);
        json.extend_from_slice(digits.format(offset).as_bytes());
        json.push(b',');
    }
    json.extend_from_slice(br#""epoch":"#);
    json.extend_from_slice(digits.format(epoch.0).as_bytes());
    json.extend_from_slice(br#","position":"#);
    json.extend_from_slice(digits.format(position).as_bytes());
    if let Some(id) = id {
        json.extend_from_slice(br#","id":"#);
        write_string(json, id);
    }
    json.push(b',');
    let start = json.len();
    outcome.write_members(json);
    json.push(b'}');
    start
}

#[inline]
fn write_string(json: &mut Vec<u8>, text: &[u8]) {
    // Folding, unlike stopping at the first find, lets the compiler look at many bytes at once.
    let needs_escapes = |any, &byte: &u8| any | (byte < 0x20) | (byte == b'"') | (byte == b'\\');
    if text.iter().fold(false, needs_escapes) {
        serde_json::to_writer(json, &String::from_utf8_lossy(text)).expect("memory takes it");
    } else {
        json.push(b'"');
        json.extend_from_slice(text);
        json.push(b'"');
    }
}
