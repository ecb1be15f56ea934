//! The serial order against the clock: what begins after something was seen comes later than it.
//!
//! Every answer names its place, so no order has to be searched for. It is enough to know, for each
//! moment, the furthest point that any client had seen.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use hashbrown::HashMap;

use super::trace::Traced;
use crate::chaos::{Export, Fate, Record, Reply};
use crate::model::{EventId, SerialPosition};
use crate::verify::Promise;

/// A point of the serial order. A read sees only what is before its place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Point(SerialPosition, Kind);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Read,
    Event,
    Snapshot,
}

impl Point {
    fn of(export: &Export) -> Point {
        Point(SerialPosition { epoch: export.snapshot.epoch(), position: u64::MAX }, Kind::Snapshot)
    }
}

impl fmt::Display for Point {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Point(place, Kind::Read) => write!(formatter, "the read at {place}"),
            Point(place, Kind::Event) => write!(formatter, "the event at {place}"),
            Point(place, Kind::Snapshot) => write!(formatter, "the snapshot of {}", place.epoch),
        }
    }
}

pub(super) fn check(record: &Record, order: &[Traced]) -> Result<()> {
    let furthest = furthest_seen(record, order);
    let events = order.iter().filter_map(|Traced { step, sent_at, .. }| {
        Some(((*sent_at)?, Point(step.answer.place, Kind::Event)))
    });
    let reads = record.reads.iter().map(|read| (read.span.start, Point(read.place, Kind::Read)));
    let exports = record.exports.iter().map(|export| (export.span.start, Point::of(export)));
    for (start, point) in events.chain(reads).chain(exports) {
        let earlier = &furthest[..furthest.partition_point(|(at, _)| *at < start)];
        if let Some((at, seen)) = earlier.last().filter(|(_, seen)| *seen > point) {
            let evidence = format!("{point} began at {start:.3?}, yet {seen} was seen at {at:.3?}");
            return Promise::RealTimeOrder.broken(evidence);
        }
    }
    Ok(())
}

/// Each moment at which a client saw further than any had before.
fn furthest_seen(record: &Record, order: &[Traced]) -> Vec<(Duration, Point)> {
    let results = record.seen.iter().map(|seen| (seen.at, Point(seen.answer.place, Kind::Event)));
    let http_results = record.sent.iter().filter_map(|sent| match sent.fate {
        Fate::Answered { answer, at, .. } => Some((at, Point(answer.place, Kind::Event))),
        _ => None,
    });
    let reads = record.reads.iter().map(|read| (read.span.end, Point(read.place, Kind::Read)));
    let exports = record.exports.iter().map(|export| (export.span.end, Point::of(export)));
    let mut sightings: Vec<_> = results.chain(http_results).chain(reads).chain(exports).collect();
    sightings.extend(expiries(record, order));
    sightings.sort_unstable();
    sightings.dedup_by(|(_, later), (_, furthest)| later <= furthest);
    sightings
}

/// A client that is told `expired` has as good as seen all that its request will ever do. An event
/// that was also sent in another way may run at any time.
fn expiries(record: &Record, order: &[Traced]) -> Vec<(Duration, Point)> {
    let mut told: HashMap<EventId, (Duration, u32)> = HashMap::new();
    for keyed in &record.keyed {
        let expired = keyed.copies.iter().filter(|copy| matches!(copy.reply, Reply::Expired));
        if let Some(at) = expired.map(|copy| copy.span.end).min() {
            told.extend(keyed.bodies.iter().flatten().map(|event| (event.id, (at, 0))));
        }
    }
    for sent in &record.sent {
        told.entry(sent.event.id).and_modify(|(_, attempts)| *attempts += 1);
    }
    let sighting = |Traced { step, .. }: &Traced| {
        let &(at, attempts) = told.get(&step.answer.id?)?;
        (attempts == 1).then_some((at, Point(step.answer.place, Kind::Event)))
    };
    order.iter().filter_map(sighting).collect()
}
