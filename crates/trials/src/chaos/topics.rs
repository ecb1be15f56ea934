//! Reads the sources and the results back after a trial, with a stock consumer.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{Ledger, Partition};
use crate::Stream;
use crate::model::{Answer, Event, EventId};
use crate::verify::kafka::Topics;
use crate::verify::{History, Promise, Record};

/// An event whose sender has given up on it may still arrive, so the first readings may be spoiled.
const READINGS: usize = 5;

pub(super) fn read(ledger: &Ledger, patience: Duration) -> Result<Vec<Partition>> {
    let mut readings = 0;
    loop {
        let topics =
            Topics::open(&ledger.brokers, &ledger.security, &ledger.topic_prefix, patience)?;
        let partitions = read_all(topics.histories())?;
        readings += 1;
        match topics.ensure_quiet() {
            Err(_) if readings < READINGS => {}
            quiet => return quiet.map(|()| partitions),
        }
    }
}

/// Each stream's histories come in the order of its partitions.
fn read_all(histories: Vec<History>) -> Result<Vec<Partition>> {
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

fn read_one(mut history: History, index: u32) -> Result<Partition> {
    let (mut record, mut inputs, mut results) = (Record::default(), Vec::new(), Vec::new());
    let offset = |record: &Record| record.offset.expect("a Kafka record has an offset");
    while history.inputs.read(&mut record, false)? {
        inputs.push((offset(&record), Event::parse(history.stream, &record.value)));
    }
    let mut awaited = inputs.last().map(|(offset, event)| (*offset, event.map(|event| event.id)));
    while history.results.read(&mut record, awaited.is_some())? {
        let answer = parse_result(&record).or_else(|flaw| {
            Promise::ResultForm.broken(format!("`{}`: {flaw}", record.value.escape_ascii()))
        })?;
        awaited.take_if(|last_input| *last_input == (answer.offset, answer.id));
        results.push((offset(&record), answer));
    }
    Ok(Partition { name: (history.stream, index), inputs, results })
}

fn parse_result(record: &Record) -> Result<Answer, &'static str> {
    let answer = Answer::parse(&record.value)?;
    let keyed_by_id =
        answer.id.map_or(record.key.is_empty(), |id| EventId::parse(&record.key) == Some(id));
    keyed_by_id.then_some(answer).ok_or("its key is not its id")
}
