//! Reads the sources, the results and the posted events back after a trial, with a stock consumer.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Input, Ledger, Partition, Trial};
use crate::Stream;
use crate::model::{Answer, Event, EventId};
use crate::verify::kafka::Topics;
use crate::verify::{History, Promise, Record};

/// An event whose sender has given up on it may still arrive, so the first readings may be spoiled.
const READINGS: usize = 5;

#[derive(Deserialize)]
struct Checkpoint {
    posted: Vec<PostedCount>,
}

#[derive(Deserialize)]
struct PostedCount {
    stream: String,
    partition: u32,
    events: u64,
}

pub(super) fn read(
    ledger: &Ledger,
    trial: &Trial,
    record: &super::Record,
    has_stranger: bool,
) -> Result<Vec<Partition>> {
    let posted = posted_counts(ledger, trial).context("cannot list the checkpoints")?;
    let left = |(stream, index, count): (Stream, u32, u64)| {
        let deleted = record.results_deleted((stream, Partition::POSTED + index));
        ((stream.posted_topic(), index as i32), count.saturating_sub(deleted))
    };
    let posted = posted.into_iter().map(left).collect();
    let (mut readings, has_deleted) = (0, !record.deleted.is_empty());
    loop {
        let mut topics = open(ledger, trial, has_stranger, has_deleted)?;
        topics.await_posted(&posted)?;
        let mut partitions = read_all(topics.source_histories(), read_source)?;
        partitions.extend(read_all(topics.posted_histories(), read_posted)?);
        readings += 1;
        match topics.ensure_quiet() {
            Err(_) if readings < READINGS => {}
            quiet => return quiet.map(|()| partitions),
        }
    }
}

/// What a source partition holds now.
pub(super) fn read_inputs(
    ledger: &Ledger,
    trial: &Trial,
    name: (Stream, u32),
) -> Result<Vec<Input>> {
    inputs_of(&mut history(ledger, trial, name)?)
}

/// What a results partition holds now.
pub(super) fn read_results(
    ledger: &Ledger,
    trial: &Trial,
    name: (Stream, u32),
) -> Result<Vec<(u64, Answer)>> {
    let (mut history, mut record, mut results) =
        (history(ledger, trial, name)?, Record::default(), Vec::new());
    while history.results.read(&mut record, false)? {
        results.push((offset(&record), parse_result(&record)?));
    }
    Ok(results)
}

fn history(ledger: &Ledger, trial: &Trial, (stream, index): (Stream, u32)) -> Result<History> {
    let histories = open(ledger, trial, true, true)?.source_histories().into_iter();
    histories
        .filter(|it| it.stream == stream)
        .nth(index as usize)
        .context("there is no such partition")
}

/// What one of a stream's three topics holds now. A source's records all get their results first.
pub(super) fn read_topic(
    ledger: &Ledger,
    trial: &Trial,
    stream: Stream,
    topic: &str,
) -> Result<Vec<Partition>> {
    let topics = open(ledger, trial, true, true)?;
    let of_stream = |all: Vec<History>| all.into_iter().filter(|it| it.stream == stream).collect();
    if topic == stream.posted_topic() {
        return read_all(of_stream(topics.posted_histories()), read_posted);
    }
    let mut partitions = read_all(of_stream(topics.source_histories()), read_source)?;
    for Partition { inputs, results, .. } in &mut partitions {
        if topic == stream.name() { results.clear() } else { inputs.clear() }
    }
    Ok(partitions)
}

/// A partition that lacks its first records is an error, unless an operator `has_deleted` some.
fn open(ledger: &Ledger, trial: &Trial, has_stranger: bool, has_deleted: bool) -> Result<Topics> {
    let Ledger { brokers, security, topic_prefix, .. } = ledger;
    let mut topics = Topics::open(brokers, security, topic_prefix, trial.patience)?;
    topics.skip_foreign_records(has_stranger);
    if has_deleted {
        topics.begin_at_first_kept();
    }
    Ok(topics)
}

/// How many posted events the newest checkpoint counts. It only says how long to wait for them.
fn posted_counts(ledger: &Ledger, trial: &Trial) -> Result<Vec<(Stream, u32, u64)>> {
    let mut command = trial.command();
    let output =
        command.args(["checkpoints", "--json", "--config"]).arg(&ledger.config).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let newest = str::from_utf8(&output.stdout)?.lines().last().context("there is none")?;
    let posted = serde_json::from_str::<Checkpoint>(newest)?.posted.into_iter();
    Ok(posted
        .filter_map(|it| Some((Stream::named(&it.stream)?, it.partition, it.events)))
        .collect())
}

/// Each stream's histories come in the order of its partitions.
fn read_all(
    histories: Vec<History>,
    read_one: fn(History, u32) -> Result<Partition>,
) -> Result<Vec<Partition>> {
    let mut counts = [0; Stream::ALL.len()];
    std::thread::scope(|threads| {
        let start = |history: History| {
            let index = counts[history.stream as usize];
            counts[history.stream as usize] += 1;
            let name = history.name.clone();
            threads.spawn(move || read_one(history, index).context(name))
        };
        let readers: Vec<_> = histories.into_iter().map(start).collect();
        readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).collect()
    })
}

fn inputs_of(history: &mut History) -> Result<Vec<Input>> {
    let (mut record, mut inputs) = (Record::default(), Vec::new());
    while history.inputs.read(&mut record, false)? {
        inputs.push((offset(&record), Event::parse(history.stream, &record.value)));
    }
    Ok(inputs)
}

fn offset(record: &Record) -> u64 {
    record.offset.expect("a Kafka record has an offset")
}

fn read_source(mut history: History, index: u32) -> Result<Partition> {
    let (mut record, inputs, mut results) =
        (Record::default(), inputs_of(&mut history)?, Vec::new());
    let mut awaited = inputs.last().map(|(offset, event)| (*offset, event.map(|event| event.id)));
    while history.results.read(&mut record, awaited.is_some())? {
        let answer = parse_result(&record)?;
        awaited.take_if(|(offset, id)| (Some(*offset), *id) == (answer.offset, answer.id));
        results.push((offset(&record), answer));
    }
    Ok(Partition { name: (history.stream, index), inputs, results })
}

fn read_posted(mut history: History, index: u32) -> Result<Partition> {
    let (mut input, mut result) = (Record::default(), Record::default());
    let (mut inputs, mut results) = (Vec::new(), Vec::new());
    while history.inputs.read(&mut input, false)? && history.results.read(&mut result, true)? {
        let offset = offset(&result);
        inputs.push((offset, Event::parse(history.stream, &input.value)));
        results.push((offset, parse_result(&result)?));
    }
    Ok(Partition { name: (history.stream, Partition::POSTED + index), inputs, results })
}

fn parse_result(record: &Record) -> Result<Answer> {
    let is_keyed_by_id = |answer: &Answer| {
        answer.id.map_or(record.key.is_empty(), |id| EventId::parse(&record.key) == Some(id))
    };
    let answer = Answer::parse(&record.value)
        .and_then(|answer| Some(answer).filter(is_keyed_by_id).ok_or("its key is not its id"));
    answer.or_else(|flaw| {
        Promise::ResultForm.broken(format!("`{}`: {flaw}", record.value.escape_ascii()))
    })
}
