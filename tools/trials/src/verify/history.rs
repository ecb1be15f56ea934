//! One partition's inputs and results, and every check that needs no table.

use std::sync::mpsc::SyncSender;

use anyhow::{Context, Result, ensure};

use super::Promise;
use crate::Stream;
use crate::model::{Answer, Event, EventId, Outcome, Reason, SerialPosition};

const STEPS_PER_CHUNK: usize = 1024;
pub(super) const MAX_EVENT_BYTES: usize = 1 << 20;

/// An input record or a result.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Its Kafka offset. A posted event has none, nor has an HTTP answer, which has no key either.
    pub offset: Option<u64>,
    /// Its key. Empty if it has none.
    pub key: Vec<u8>,
    /// Its value. Empty if it has none.
    pub value: Vec<u8>,
}

/// Records in order, from the first.
pub trait Feed: Send {
    /// Puts the next record into `record`, or returns false at the end. If one is `expected`, a
    /// feed that may still grow waits for it a while.
    fn read(&mut self, record: &mut Record, expected: bool) -> Result<bool>;
}

impl Feed for std::vec::IntoIter<Record> {
    fn read(&mut self, record: &mut Record, _expected: bool) -> Result<bool> {
        Ok(self.next().map(|next| *record = next).is_some())
    }
}

/// Events that must take effect in order, with their results: a Kafka partition's, or those of a
/// client that waits for each answer before it sends again.
pub struct History {
    /// What to call it in a report.
    pub name: String,
    /// The stream of its events.
    pub stream: Stream,
    /// The input records.
    pub inputs: Box<dyn Feed>,
    /// Their results.
    pub results: Box<dyn Feed>,
}

/// An event, or why its record is rejected before any table is read, and its result.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub event: Result<Event, Reason>,
    pub answer: Answer,
}

impl History {
    /// Sends the steps in chunks, until the end, the first error, or nobody listens.
    pub(super) fn send_steps(mut self, chunks: &SyncSender<Result<Vec<Step>>>) {
        let mut last_place = None;
        loop {
            let chunk = self.next_chunk(&mut last_place);
            let more = chunk.as_ref().is_ok_and(|steps| steps.len() == STEPS_PER_CHUNK);
            let chunk = chunk.with_context(|| format!("the check stopped in {}", self.name));
            if chunks.send(chunk).is_err() || !more {
                break;
            }
        }
    }

    fn next_chunk(&mut self, last_place: &mut Option<SerialPosition>) -> Result<Vec<Step>> {
        let (mut input, mut result) = (Record::default(), Record::default());
        let mut steps = Vec::with_capacity(STEPS_PER_CHUNK);
        while steps.len() < STEPS_PER_CHUNK {
            let has_input = self.inputs.read(&mut input, false)?;
            let step = match (has_input, self.results.read(&mut result, has_input)?) {
                (true, true) => pair(self.stream, &input, &result)?,
                (false, false) => break,
                (true, false) => {
                    let evidence = format!("there is no result for {}", show(&input));
                    return Promise::OneResultEach.broken(evidence);
                }
                (false, true) => {
                    let evidence = format!("there is no input left for {}", show(&result));
                    return Promise::OneResultEach.broken(evidence);
                }
            };
            let place = step.answer.place;
            if let Some(last) = last_place.replace(place).filter(|last| *last >= place) {
                return Promise::SerialOrder.broken(format!("{} follows {last}", show(&result)));
            }
            steps.push(step);
        }
        Ok(steps)
    }
}

fn pair(stream: Stream, input: &Record, result: &Record) -> Result<Step> {
    let evidence = |what: &str| format!("{} is answered by {}: {what}", show(input), show(result));
    ensure_plain(result)?;
    let answer =
        Answer::parse(&result.value).or_else(|flaw| Promise::ResultForm.broken(evidence(flaw)))?;
    if input.offset.is_some() && answer.offset.is_none() {
        return Promise::ResultForm.broken(evidence("it has no offset"));
    }
    if input.offset.is_some() && input.offset != answer.offset {
        return Promise::OneResultEach.broken(evidence("one is lost, repeated or out of order"));
    }
    // An event that was rejected while it was being declared has no id.
    let is_poison = answer.outcome == Outcome::Rejected(Reason::Poison);
    let event = match input.value.len() > MAX_EVENT_BYTES {
        true => Err(Reason::TooLarge),
        false => Event::parse(stream, &input.value)
            .filter(|_| !is_poison || answer.id.is_some())
            .ok_or(Reason::Malformed),
    };
    let claimed = match answer.outcome {
        Outcome::Rejected(reason @ (Reason::TooLarge | Reason::Malformed)) => Some(reason),
        _ => None,
    };
    if claimed.is_none() {
        ensure_plain(input)?;
    }
    if !is_poison && event.err() != claimed {
        return Promise::SerialResults.broken(evidence("its size or rule 1 says otherwise"));
    }
    if answer.id != event.ok().map(|event| event.id) {
        return Promise::ResultForm.broken(evidence("its id is wrong"));
    }
    let keyed_by_id =
        answer.id.map_or(result.key.is_empty(), |id| EventId::parse(&result.key) == Some(id));
    if result.offset.is_some() && !keyed_by_id {
        let what = format!("its key is `{}`", result.key.escape_ascii());
        return Promise::ResultForm.broken(evidence(&what));
    }
    Ok(Step { event, answer })
}

/// The model has no registry, so a Kafka record that names a schema is neither right nor wrong to it.
fn ensure_plain(record: &Record) -> Result<()> {
    if let (Some(offset), Some(&[0, ref id @ ..])) =
        (record.offset, record.value.first_chunk::<5>())
    {
        let id = u32::from_be_bytes(*id);
        ensure!(
            id == 0,
            "the event at offset {offset}, or its result, is in schema {id} of a registry. `verify` \
             reads only plain JSON, so it cannot judge this ledger"
        );
    }
    Ok(())
}

fn show(record: &Record) -> String {
    let start = String::from_utf8_lossy(&record.value[..record.value.len().min(400)]);
    match record.offset {
        Some(offset) => format!("record {offset} `{start}`"),
        None => format!("`{start}`"),
    }
}
