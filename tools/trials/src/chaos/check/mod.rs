//! Holds a record to every promise.
//!
//! The results topics, as they stand in the end, claim a serial order. First every result is traced
//! to an event that was sent, and every answer that a client saw is looked for among them. Then the
//! order is compared with the clock, and at last it is run, with each read and snapshot in its place.

mod keys;
mod real_time;
mod trace;

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use anyhow::Result;

use self::trace::Traced;
use super::{Fate, Partition, Read, Record, Reply};
use crate::Stream;
use crate::model::{Model, SerialPosition};
use crate::verify::{Checked, Promise, SerialRun};

/// Whether Kafka may have lost events that it had acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// They are synced, or no power was lost.
    Whole,
    /// They are not synced, and brokers may have lost power together.
    MayLoseTails,
}

/// What a trial that passed has checked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    /// The events and snapshots of the serial run.
    pub serial: Checked,
    /// Results seen on Kafka while the faults went on.
    pub results_seen: u64,
    /// Results that the HTTP API gave.
    pub http_results: u64,
    /// Answers to a key that had been answered already.
    pub repeated_answers: u64,
    /// Copies that were refused, because their key belonged to another body.
    pub keys_reused: u64,
    /// Attempts that were refused.
    pub refused: u64,
    /// Attempts whose effect the client never learned.
    pub in_doubt: u64,
    /// Attempts that an odd batch made unreadable.
    pub unreadable: u64,
    /// Reads of several rows.
    pub reads: u64,
    /// Acknowledged events that a source lost.
    pub lost_by_kafka: u64,
    /// Source records that an operator gave up.
    pub skipped: u64,
    /// Results whose input record a source lost after it was ordered.
    pub outlived_source: u64,
    /// The longest time from an event's acknowledged attempt to its result.
    pub longest_wait: Duration,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { serial, results_seen, http_results, refused, in_doubt, reads, .. } = self;
        let Verdict { unreadable, lost_by_kafka, outlived_source, longest_wait, .. } = self;
        let Verdict { repeated_answers, keys_reused, skipped, .. } = self;
        write!(
            formatter,
            "{serial}, {reads} reads, {results_seen} results seen live and {http_results} over \
             HTTP, {refused} attempts refused, {unreadable} unreadable and {in_doubt} in doubt; \
             {repeated_answers} answers repeated by key, and {keys_reused} reuses of a key refused; \
             an operator gave up {skipped} records, Kafka lost {lost_by_kafka} acknowledged events, \
             and {outlived_source} results outlived their source; \
             the longest wait was {longest_wait:.1?}"
        )
    }
}

/// Checks what clients sent and saw against the topics and a serial run from the starting tables.
pub fn check(
    record: &Record,
    partitions: &[Partition],
    sources: Sources,
    starting_tables: Model,
) -> Result<Verdict> {
    let mut whole = record.clone();
    for keyed in &record.keyed {
        whole.sent.extend(keys::attempts(keyed)?);
    }
    let partitions = &*with_deleted(&mut whole, partitions);
    let record = &whole;
    let replies = |is_it: fn(&Reply) -> bool| {
        let keys = record.keyed.iter();
        keys.map(move |keyed| keyed.copies.iter().filter(|copy| is_it(&copy.reply)).count() as u64)
    };
    let answers = replies(|reply| matches!(reply, Reply::Results(_)));
    let count = |is_it: fn(&Fate) -> bool| {
        record.sent.iter().filter(|sent| is_it(&sent.fate)).count() as u64
    };
    let mut verdict = Verdict {
        results_seen: record.seen.len() as u64,
        http_results: count(|fate| matches!(fate, Fate::Answered { .. })),
        repeated_answers: answers.map(|count| count.saturating_sub(1)).sum(),
        keys_reused: replies(|reply| matches!(reply, Reply::KeyReused)).sum(),
        refused: count(|fate| matches!(fate, Fate::Refused)),
        in_doubt: count(|fate| matches!(fate, Fate::Unknown)),
        unreadable: count(|fate| matches!(fate, Fate::Unreadable { .. })),
        reads: record.reads.len() as u64,
        skipped: record.skipped.len() as u64,
        ..Verdict::default()
    };
    let order = trace::serial_order(record, partitions, sources, &mut verdict)?;
    real_time::check(record, &order)?;
    verdict.serial = replay(record, &order, SerialRun::new(starting_tables))?;
    Ok(verdict)
}

/// Puts the records that were deleted from the topics in front of those that are left.
fn with_deleted<'a>(record: &mut Record, partitions: &'a [Partition]) -> Cow<'a, [Partition]> {
    let mut partitions = Cow::Borrowed(partitions);
    for deleted in record.deleted.drain(..).rev() {
        let mut all = partitions.to_mut().iter_mut();
        let partition = all.find(|it| it.name == deleted.name).expect("no partition is removed");
        // The results that were published again may have moved to other offsets.
        if !deleted.results.is_empty() {
            record.moved.insert(deleted.name);
        }
        partition.prepend(deleted);
    }
    partitions
}

fn replay(record: &Record, order: &[Traced], mut run: SerialRun) -> Result<Checked> {
    let mut reads: Vec<_> = record.reads.iter().collect();
    reads.sort_by_key(|read| std::cmp::Reverse(read.place));
    let mut snapshots: Vec<_> = record.exports.iter().map(|export| &export.snapshot).collect();
    snapshots.sort_by_key(|snapshot| std::cmp::Reverse(snapshot.epoch()));
    let mut look_before = |run: &mut SerialRun, place: SerialPosition| {
        while let Some(read) = reads.pop_if(|read| read.place <= place) {
            check_read(read, run.model())?;
        }
        while let Some(snapshot) = snapshots.pop_if(|snapshot| snapshot.epoch() < place.epoch) {
            run.compare(snapshot)?;
        }
        anyhow::Ok(())
    };
    for Traced { step, partition, .. } in order {
        look_before(&mut run, step.answer.place)?;
        run.run(partition.0.name(), step).map_err(|error| error.context(name(*partition)))?;
    }
    look_before(&mut run, SerialPosition { epoch: u64::MAX, position: u64::MAX })?;
    Ok(run.checked())
}

fn check_read(Read { span, place, rows }: &Read, model: &Model) -> Result<()> {
    match rows.iter().find(|(key, row)| key.row_in(model) != *row) {
        None => Ok(()),
        Some((key, row)) => Promise::Reads.broken(format!(
            "a read during {span:.3?}, at {place}, has {row} for {key:?}, and the serial run {}",
            key.row_in(model)
        )),
    }
}

fn name((stream, index): (Stream, u32)) -> String {
    match index.checked_sub(Partition::POSTED) {
        Some(index) => format!("{} partition {index}", stream.posted_topic()),
        None => format!("{} partition {index}", stream.name()),
    }
}
