//! What clients sent and what any node ever answered, and the checks of it against the promises.
//!
//! An answer counts from the moment a replica gives it out, whether or not it reaches a client.

mod serial;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Epoch, Partition, ReadAnswer, Results};
use serde::Deserialize;

use crate::script::Content;
use crate::times::Times;
use crate::verdict::{Verdict, broken, check};

/// A point in the serial order: after this epoch's events of a lower position.
type Point = (Epoch, u64);

/// One source record. Its index is its script's id.
pub struct Event {
    pub partition: Partition,
    pub offset: i64,
    pub content: Content,
    /// Kafka lost it. It needs no result, but has one if it was ordered in time.
    lost: bool,
    /// How far answers had come when it was sent.
    sent_at: Point,
    sent_time: Duration,
    result: Option<(Bytes, Fields)>,
}

#[derive(Deserialize)]
struct Fields {
    offset: i64,
    epoch: Epoch,
    position: u64,
    id: Option<String>,
    status: String,
    reason: Option<String>,
    seen: Option<u64>,
}

/// A read as it was asked for.
#[derive(Clone)]
pub struct Question {
    keys: Vec<Vec<u8>>,
    asked_at: Point,
}

#[derive(Default)]
pub struct History {
    events: Vec<Event>,
    /// The events whose results have no id. Of those at one offset, only the first may be such.
    nameless: BTreeMap<(Partition, i64), usize>,
    /// The events whose results were given for publishing, by partition and count.
    published: BTreeMap<Partition, Vec<usize>>,
    answers: Vec<(Question, ReadAnswer)>,
    /// How far answers have come.
    newest: Point,
    /// Events that are not lost and have no result yet.
    pub unanswered: usize,
    pub longest_wait: Duration,
    pub times: Times,
}

impl History {
    pub fn next_id(&self) -> usize {
        self.events.len()
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.newest.0
    }

    /// The epoch that an event ran in, once it has a result.
    pub fn epoch_of(&self, id: usize) -> Option<Epoch> {
        self.events[id].result.as_ref().map(|(_, fields)| fields.epoch)
    }

    pub fn sent(&mut self, partition: Partition, offset: i64, content: Content, now: Duration) {
        if !matches!(content, Content::Script(_)) {
            self.nameless.insert((partition, offset), self.events.len());
        }
        self.unanswered += 1;
        let (sent_at, sent_time) = (self.newest, now);
        self.events.push(Event {
            partition,
            offset,
            content,
            lost: false,
            sent_at,
            sent_time,
            result: None,
        });
    }

    pub fn lost(&mut self, id: usize) {
        self.events[id].lost = true;
        self.unanswered -= usize::from(self.events[id].result.is_none());
    }

    pub fn ask(&self, keys: Vec<Vec<u8>>) -> Question {
        Question { keys, asked_at: self.newest }
    }

    pub fn answered(&mut self, question: Question, answer: ReadAnswer) -> Verdict {
        let (point, asked_at) = ((answer.epoch, answer.position), question.asked_at);
        check!(point >= asked_at, RealTime, "a read asked at {asked_at:?} ran at {point:?}");
        self.newest = self.newest.max(point);
        self.answers.push((question, answer));
        Ok(())
    }

    /// A replica gave this as the result of an event.
    pub fn resulted(&mut self, id: usize, json: &[u8]) -> Verdict {
        let event = &mut self.events[id];
        if let Some((first, _)) = &event.result {
            check!(first == json, Durable, "event {id} had {}, then {}", text(first), text(json));
            return Ok(());
        }
        let fields = parse(json)?;
        let has_id = matches!(event.content, Content::Script(_));
        let is_its =
            fields.offset == event.offset && fields.id == has_id.then(|| format!("\"{id}\""));
        check!(is_its, Serial, "event {id} at offset {} got {}", event.offset, text(json));
        let (point, sent_at) = ((fields.epoch, fields.position), event.sent_at);
        check!(
            point >= sent_at,
            RealTime,
            "event {id} was sent at {sent_at:?} and ran at {point:?}"
        );
        self.newest = self.newest.max((fields.epoch, fields.position + 1));
        self.unanswered -= usize::from(!event.lost);
        event.result = Some((Bytes::copy_from_slice(json), fields));
        Ok(())
    }

    /// A replica gave these to its publisher, or put them into a checkpoint.
    pub fn publishing(&mut self, results: &Results) -> Verdict {
        let partition = results.partition;
        for (count, (key, json)) in (results.first as usize..).zip(results.iter()) {
            let known = self.published.entry(partition).or_default();
            check!(count <= known.len(), ExactlyOnce, "{partition:?} skips to result {count}");
            let id = match known.get(count) {
                Some(&id) => id,
                None => self.append(partition, json)?,
            };
            self.resulted(id, json)?;
            let (_, fields) = self.events[id].result.as_ref().expect("it has just had a result");
            let labelled = key == fields.id.as_deref().map(str::as_bytes);
            check!(
                labelled && fields.epoch == results.epoch,
                Serial,
                "{} is mislabelled",
                text(json)
            );
        }
        Ok(())
    }

    /// Finds the event that a partition's next result belongs to.
    fn append(&mut self, partition: Partition, json: &[u8]) -> Verdict<usize> {
        let fields = parse(json)?;
        let id = match fields.id {
            Some(id) => id.trim_matches('"').parse().ok(),
            None => self.nameless.get(&(partition, fields.offset)).copied(),
        };
        let is_here = |id: &usize| self.events.get(*id).is_some_and(|e| e.partition == partition);
        let Some(id) = id.filter(is_here) else {
            broken!(ExactlyOnce, "{} belongs to no event of {partition:?}", text(json));
        };
        let known = self.published.entry(partition).or_default();
        check!(!known.contains(&id), ExactlyOnce, "event {id} has a second result {}", text(json));
        check!(known.last() < Some(&id), InputOrder, "event {id} is published after a later one");
        known.push(id);
        Ok(id)
    }

    /// How many results of a partition have been given for publishing.
    pub fn result_count(&self, partition: Partition) -> u64 {
        self.published.get(&partition).map_or(0, |known| known.len() as u64)
    }

    /// The result that belongs at an offset of a results partition.
    pub fn result_at(&self, partition: Partition, offset: u64) -> Option<&[u8]> {
        let &id = self.published.get(&partition)?.get(offset as usize)?;
        self.events[id].result.as_ref().map(|(json, _)| &json[..])
    }

    /// A results partition has committed the result at this offset, and perhaps younger ones.
    pub fn committed(&mut self, partition: Partition, offset: u64, now: Duration) {
        if let Some(&id) = self.published.get(&partition).and_then(|ids| ids.get(offset as usize)) {
            self.longest_wait = self.longest_wait.max(now - self.events[id].sent_time);
        }
    }

    /// Once all is done, every event that has a result must have had it published.
    pub fn check_all_published(&self) -> Verdict {
        let results = self.events.iter().filter(|event| event.result.is_some()).count();
        let published: usize = self.published.values().map(Vec::len).sum();
        check!(results == published, ExactlyOnce, "{published} of {results} results are published");
        Ok(())
    }
}

fn parse(json: &[u8]) -> Verdict<Fields> {
    serde_json::from_slice(json).or_else(|error| broken!(Serial, "{}: {error}", text(json)))
}

fn text(json: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(json)
}
