//! Traces every result to its event, and every answer that a client saw to a result.
//!
//! A source that lost its tail no longer holds some events that have results, and has given their
//! offsets to others. Such a result is accepted only if it is of an event that a client sent, no more
//! often than it was sent, and the source does go on from that offset or an earlier one.
//! Likewise, a result with no id is accepted only for an unreadable record that was sent with no
//! answer, or was given that very offset.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use hashbrown::HashMap;

use super::{Sources, Verdict, name};
use crate::Stream;
use crate::chaos::{Fate, Partition, Record, Seen, Sent};
use crate::model::{Answer, Event, EventId, Reason};
use crate::verify::{Promise, Step};

/// A result with its event.
pub(super) struct Traced {
    pub step: Step,
    pub partition: (Stream, u32),
    /// When the event was first sent, if one of the trial's clients sent it.
    pub sent_at: Option<Duration>,
}

/// All the attempts to send one event.
struct Attempts<'a> {
    event: &'a Event,
    first_at: Duration,
    /// Those that may have taken effect, and that no result has been traced to yet.
    unspent: u32,
    acknowledged_at: Option<Duration>,
}

type AttemptsById<'a> = HashMap<EventId, Attempts<'a>>;
type PartitionsByName<'a> = BTreeMap<(Stream, u32), &'a Partition>;

/// Every result with its event, by epoch and position.
pub(super) fn serial_order(
    record: &Record,
    partitions: &[Partition],
    sources: Sources,
    verdict: &mut Verdict,
) -> Result<Vec<Traced>> {
    let by_name = partitions.iter().map(|partition| (partition.name, partition)).collect();
    let mut attempts = gather(&record.sent);
    for seen in &record.seen {
        let may_move =
            [&record.disturbed, &record.moved].iter().any(|it| it.contains(&seen.partition));
        check_seen(seen, may_move, &by_name)?;
        let sent_at = seen.answer.id.and_then(|id| attempts.get_mut(&id)?.acknowledged_at.take());
        let wait = sent_at.map(|sent_at| seen.at.saturating_sub(sent_at));
        verdict.longest_wait = verdict.longest_wait.max(wait.unwrap_or_default());
    }
    let (mut order, mut unreadable) = (Vec::new(), gather_unreadable(&record.sent));
    for partition in partitions {
        check_places_rise(partition)?;
        let unreadable = unreadable.remove(&partition.name).unwrap_or_default();
        verdict.outlived_source +=
            trace(partition, (&mut attempts, unreadable), sources, &mut order)?;
    }
    order.sort_unstable_by_key(|traced| traced.step.answer.place);
    check_http_results(&record.sent, &order)?;
    verdict.lost_by_kafka = count_lost(record, &by_name, sources)?;
    Ok(order)
}

fn gather(sent: &[Sent]) -> AttemptsById<'_> {
    let mut by_id = AttemptsById::with_capacity(sent.len());
    for Sent { event, at, fate } in sent {
        let none = Attempts { event, first_at: *at, unspent: 0, acknowledged_at: None };
        let attempts = by_id.entry(event.id).or_insert(none);
        attempts.first_at = attempts.first_at.min(*at);
        attempts.unspent += u32::from(!matches!(fate, Fate::Refused | Fate::Unreadable { .. }));
        if let Fate::Acknowledged { .. } = fate {
            attempts.acknowledged_at = Some(*at);
        }
    }
    by_id
}

/// For each partition, the offsets that its unreadable records were given, where they are known.
fn gather_unreadable(sent: &[Sent]) -> BTreeMap<(Stream, u32), Vec<Option<u64>>> {
    let mut by_partition = BTreeMap::<_, Vec<_>>::new();
    for Sent { event, fate, .. } in sent {
        if let Fate::Unreadable { partition, offset } = *fate {
            by_partition.entry((event.stream, partition)).or_default().push(offset);
        }
    }
    by_partition
}

/// Charges a result to one unreadable record, and says whether there was one.
fn spend_unreadable(unreadable: &mut Vec<Option<u64>>, answer: &Answer) -> bool {
    let find = |offset| unreadable.iter().rposition(|it| *it == offset);
    let index = answer.id.is_none().then(|| find(answer.offset).or_else(|| find(None)));
    index.flatten().map(|index| unreadable.remove(index)).is_some()
}

fn at_offset<T>(records: &[(u64, T)], offset: u64) -> Option<&T> {
    let index = records.binary_search_by_key(&offset, |(offset, _)| *offset).ok()?;
    Some(&records[index].1)
}

/// Beside foreign records, a result that Kafka lost may come back at another offset.
fn check_seen(seen: &Seen, is_disturbed: bool, partitions: &PartitionsByName) -> Result<()> {
    let results = partitions.get(&seen.partition).map_or(&[][..], |it| &it.results);
    let moved = || {
        let index = results.binary_search_by_key(&seen.answer.place, |(_, answer)| answer.place);
        index.ok().map(|index| &results[index].1)
    };
    let kept = if is_disturbed { moved() } else { at_offset(results, seen.offset) };
    if kept == Some(&seen.answer) {
        return Ok(());
    }
    Promise::Durable.broken(format!("a consumer had {seen:?}, and now that offset has {kept:?}"))
}

fn check_places_rise(partition: &Partition) -> Result<()> {
    match partition.results.windows(2).find(|pair| pair[0].1.place >= pair[1].1.place) {
        Some(pair) => Promise::SerialOrder.broken(format!("{} has {pair:?}", name(partition.name))),
        None => Ok(()),
    }
}

/// Pairs results with inputs from the end, because of two records that had one offset, the source
/// holds the later. Returns how many results outlived their input.
fn trace(
    partition: &Partition,
    (attempts, mut unreadable): (&mut AttemptsById, Vec<Option<u64>>),
    sources: Sources,
    order: &mut Vec<Traced>,
) -> Result<u64> {
    let name = name(partition.name);
    let mut inputs = partition.inputs.iter().rev().peekable();
    let mut outlived = 0;
    for &(result_offset, answer) in partition.results.iter().rev() {
        let input_offset = if partition.is_posted() { Some(result_offset) } else { answer.offset };
        let Some(input_offset) = input_offset else {
            return Promise::ResultForm.broken(format!("{name} has {answer:?}, with no offset"));
        };
        let input = inputs.next_if(|(offset, event)| {
            (*offset, event.map(|event| event.id)) == (input_offset, answer.id)
        });
        let sent = answer.id.and_then(|id| attempts.get_mut(&id));
        if input.is_none() && inputs.peek().is_some_and(|(offset, _)| *offset > input_offset) {
            break;
        }
        let was_unreadable = spend_unreadable(&mut unreadable, &answer);
        let event = match (input, &sent) {
            (Some((_, event)), _) => *event,
            (None, Some(sent)) if sources == Sources::MayLoseTails && !partition.is_posted() => {
                outlived += 1;
                Some(*sent.event)
            }
            (None, None) if sources == Sources::MayLoseTails && was_unreadable => {
                outlived += 1;
                None
            }
            (None, _) => {
                let evidence = format!("{name} has no input for {answer:?}");
                return Promise::OneResultEach.broken(evidence);
            }
        };
        let sent_at = sent.map(|sent| spend(sent, event, &answer)).transpose()?;
        order.push(Traced {
            step: Step { event: event.ok_or(Reason::Malformed), answer },
            partition: partition.name,
            sent_at,
        });
    }
    match inputs.next() {
        Some(input) => Promise::OneResultEach.broken(format!("{name} has no result for {input:?}")),
        None => Ok(outlived),
    }
}

/// Charges a result to one attempt, and returns when its event was first sent.
fn spend(sent: &mut Attempts, ran: Option<Event>, answer: &Answer) -> Result<Duration> {
    let event = sent.event;
    if ran != Some(*event) {
        return Promise::AppliedOnce.broken(format!("{event:?} was sent, and {ran:?} ran"));
    }
    if sent.unspent == 0 {
        return Promise::AppliedOnce.broken(format!(
            "{event:?}, first sent at {:.3?}, has more results than attempts that were not \
             refused; one is {answer:?}",
            sent.first_at
        ));
    }
    sent.unspent -= 1;
    Ok(sent.first_at)
}

fn check_http_results(sent: &[Sent], order: &[Traced]) -> Result<()> {
    let mut last_place = None;
    for Sent { event, fate, .. } in sent {
        let Fate::Answered { answer, at, line } = fate else { continue };
        let evidence = |flaw: &str| format!("HTTP gave {answer:?} at {at:.3?}, {flaw}");
        if answer.id != Some(event.id) {
            return Promise::ResultForm.broken(evidence(&format!("to {event:?}")));
        }
        let index = order.binary_search_by_key(&answer.place, |traced| traced.step.answer.place);
        let kept = index.ok().map(|index| order[index].step.answer);
        if kept != Some(*answer) {
            return Promise::Durable.broken(evidence(&format!("and now that place has {kept:?}")));
        }
        if last_place.replace(answer.place) >= Some(answer.place) && *line > 0 {
            return Promise::SerialOrder.broken(evidence("before the line above it in its batch"));
        }
    }
    Ok(())
}

/// How many acknowledged events the sources lack, apart from those that an operator gave up. Every
/// one that they hold has its result.
fn count_lost(record: &Record, partitions: &PartitionsByName, sources: Sources) -> Result<u64> {
    // A source that was replaced has had the same offsets once in each of its topics.
    let by_topic = partitions.iter().map(|(name, partition)| {
        (*name, Vec::from_iter(partition.inputs.chunk_by(|one, next| one.0 < next.0)))
    });
    let by_topic: BTreeMap<_, _> = by_topic.collect();
    let mut lost = record.sent.iter().filter(|Sent { event, fate, .. }| {
        let (partition, offset, event_there) = match *fate {
            Fate::Acknowledged { partition, offset } => (partition, offset, Some(*event)),
            Fate::Unreadable { partition, offset: Some(offset) } => (partition, offset, None),
            _ => return false,
        };
        let name = (event.stream, partition);
        let mut topics = by_topic.get(&name).into_iter().flatten();
        !topics.any(|inputs| at_offset(inputs, offset) == Some(&event_there))
            && !record.skipped.contains(&(name, (offset, event_there)))
    });
    if sources == Sources::Whole
        && let Some(sent) = lost.next()
    {
        return Promise::NothingLost.broken(format!("the source no longer holds {sent:?}"));
    }
    Ok(lost.count() as u64)
}
