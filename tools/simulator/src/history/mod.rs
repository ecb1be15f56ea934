//! What clients sent and what any node ever answered, and the checks of it against the promises.
//!
//! An answer counts from the moment a replica gives it out, whether or not it reaches a client.

mod serial;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::{Digest, Epoch, Found, LaneId, Page, Partition, ReadAnswer, Results};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::indexes::Search;
use crate::outputs::Emitted;
use crate::pages::NoteScan;
use crate::script::Content;
use crate::times::Times;
use crate::verdict::{Verdict, broken, check};
use crate::world::value_of;

/// A point in the serial order: after this epoch's events of a lower position.
type Point = (Epoch, u64);

/// One source record or posted event. Its index is its script's id, unless it is a resend.
pub struct Event {
    pub partition: Partition,
    /// `None` if it was posted, or was produced to the ledger and has no number yet.
    pub offset: Option<i64>,
    /// Whether it is a later line of a request, and so must run after the event before it.
    follows: bool,
    /// The first line of another request with the same key. They must not both run within a window.
    rival: Option<usize>,
    pub content: Content,
    /// Kafka lost it, or it was posted. It needs no result, but has one if it was ordered.
    lost: bool,
    /// Whether it is a timer's, or was enqueued.
    is_fired: bool,
    /// How far answers had come when it was sent.
    sent_at: Point,
    sent_time: Duration,
    result: Option<(Bytes, Fields)>,
}

#[derive(Deserialize)]
struct Fields {
    offset: Option<i64>,
    epoch: Epoch,
    position: u64,
    id: Option<String>,
    status: String,
    reason: Option<String>,
    seen: Option<u64>,
    #[serde(default)]
    repeat: bool,
    #[serde(default)]
    body_differs: bool,
}

/// A record of `<stream>.posted`.
#[derive(Deserialize)]
struct PostedRecord<'a> {
    event: String,
    #[serde(borrow)]
    result: &'a RawValue,
}

/// A read as it was asked for.
#[derive(Clone)]
pub struct Question {
    keys: Vec<Vec<u8>>,
    asked_at: Point,
}

/// A scan, and how far answers had come when it was asked for.
pub type PageQuestion = (NoteScan, Point);
/// Likewise a search, with the bytes after which its page ends.
pub type SearchQuestion = ((Search, usize), Point);

#[derive(Default)]
pub struct History {
    events: Vec<Event>,
    /// The events whose results have no id, or that of an earlier event. Of those at one offset, only the first may be such.
    nameless: BTreeMap<(Partition, i64), usize>,
    /// The events that were produced to the ledger, by the offsets that it gave them.
    numbered: BTreeMap<(Partition, i64), usize>,
    /// The events whose results were given for publishing, by partition and count.
    published: BTreeMap<Partition, Vec<usize>>,
    emitted: Emitted,
    answers: Vec<(Question, ReadAnswer)>,
    pages: Vec<(NoteScan, Page)>,
    searches: Vec<((Search, usize), Found)>,
    /// How often each scheduled script has had a result.
    firings: BTreeMap<u64, u32>,
    /// How far answers have come.
    newest: Point,
    /// Events that are not lost and have no result yet.
    pub unanswered: usize,
    pub longest_wait: Duration,
    pub times: Times,
    /// What each batch came to, by its lane and epoch.
    pub digests: BTreeMap<(LaneId, Epoch), Digest>,
    /// The batches whose receipts a [hotfix](crate::Flaw::Hotfix) gave, and which that was.
    pub hotfixes: BTreeMap<(LaneId, Epoch), u64>,
    /// Whether clients cannot tell which lane their posted events go to, as over HTTP.
    pub hides_lanes: bool,
}

impl History {
    pub fn next_id(&self) -> usize {
        self.events.len()
    }

    /// How many events have no known result, whether or not they are owed one.
    pub fn without_result(&self) -> usize {
        self.events.iter().filter(|event| event.result.is_none()).count()
    }

    pub fn event(&self, id: usize) -> &Event {
        &self.events[id]
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.newest.0
    }

    /// The epoch that an event ran in, once it has a result.
    pub fn epoch_of(&self, id: usize) -> Option<Epoch> {
        self.events[id].result.as_ref().map(|(_, fields)| fields.epoch)
    }

    pub fn sent(&mut self, partition: Partition, offset: i64, content: Content, now: Duration) {
        if content.id() != Some(self.events.len() as u64) {
            self.nameless.insert((partition, offset), self.events.len());
        }
        self.unanswered += 1;
        self.add(partition, Some(offset), content, now);
    }

    pub fn produced(&mut self, partition: Partition, content: Content, now: Duration) {
        self.unanswered += 1;
        self.add(partition, None, content, now);
    }

    /// A replica said that these produced events have the offsets from `first` on.
    pub fn numbered(&mut self, events: &[usize], first: u64) -> Verdict {
        for (offset, &id) in (first.cast_signed()..).zip(events) {
            let event = &mut self.events[id];
            let (own, place) = (*event.offset.get_or_insert(offset), (event.partition, offset));
            check!(own == offset, ExactlyOnce, "event {id} has the offsets {own} and {offset}");
            let holder = *self.numbered.entry(place).or_insert(id);
            check!(holder == id, Durable, "{place:?} was event {holder}, and is now event {id}");
            self.nameless.insert(place, id);
        }
        Ok(())
    }

    /// Rises with the events of a source partition.
    fn turn_of(&self, id: usize) -> Option<i64> {
        if self.numbered.is_empty() { Some(id as i64) } else { self.events[id].offset }
    }

    pub fn posted(&mut self, partition: Partition, follows: bool, content: Content, now: Duration) {
        let event = self.add(partition, None, content, now);
        (event.lost, event.follows) = (true, follows);
    }

    pub fn are_rivals(&mut self, first: usize, second: usize) {
        self.events[second].rival = Some(first);
    }

    fn add(
        &mut self,
        partition: Partition,
        offset: Option<i64>,
        content: Content,
        now: Duration,
    ) -> &mut Event {
        let (sent_at, sent_time) = (self.newest, now);
        self.events.push_mut(Event {
            partition,
            offset,
            follows: false,
            rival: None,
            content,
            lost: false,
            is_fired: false,
            sent_at,
            sent_time,
            result: None,
        })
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

    pub fn ask_page(&self, scan: NoteScan) -> PageQuestion {
        (scan, self.newest)
    }

    pub fn paged(&mut self, (scan, asked_at): PageQuestion, page: Page) -> Verdict {
        let point = (page.epoch, 0);
        check!(point >= asked_at, RealTime, "a scan asked at {asked_at:?} ran at {point:?}");
        self.newest = self.newest.max(point);
        self.pages.push((scan, page));
        Ok(())
    }

    pub fn ask_search(&self, search: (Search, usize)) -> SearchQuestion {
        (search, self.newest)
    }

    pub fn searched(&mut self, (search, asked_at): SearchQuestion, found: Found) -> Verdict {
        let point = (found.epoch, found.position);
        check!(point >= asked_at, RealTime, "a search asked at {asked_at:?} ran at {point:?}");
        self.newest = self.newest.max(point);
        self.searches.push((search, found));
        Ok(())
    }

    /// When an event was first sent.
    pub fn sent_time(&self, id: usize) -> Duration {
        self.events[id].sent_time
    }

    /// A replica gave this as the result of an event.
    pub fn resulted(&mut self, id: usize, json: &[u8]) -> Verdict {
        let event = &mut self.events[id];
        if let Some((first, _)) = &event.result {
            check!(first == json, Durable, "event {id} had {}, then {}", text(first), text(json));
            return Ok(());
        }
        let fields = parse(json)?;
        let is_its = fields.offset == event.offset
            && fields.id == event.content.id().map(|id| format!("\"{id}\""));
        check!(is_its, Serial, "event {id} at offset {:?} got {}", event.offset, text(json));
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
        self.take_results(results, true)
    }

    /// A replica that publishes nothing put these into a checkpoint.
    pub fn saving(&mut self, results: &Results) -> Verdict {
        self.take_results(results, false)
    }

    fn take_results(&mut self, results: &Results, publishes: bool) -> Verdict {
        let (partition, results) = (results.partition, &results.rendered());
        if partition.output_id().is_some() {
            return self.emitted.note(results);
        }
        for (count, (key, record)) in (results.first as usize..).zip(results.iter()) {
            let (event, json) = match partition.is_posted() && publishes {
                true => unwrap_posted(record).map(|(event, json)| (Some(event), json))?,
                false => (None, record),
            };
            let known = self.published.entry(partition).or_default();
            check!(count <= known.len(), ExactlyOnce, "{partition:?} skips to result {count}");
            let id = match known.get(count) {
                Some(&id) => id,
                None => self.append(partition, json)?,
            };
            self.resulted(id, json)?;
            let Event { content, is_fired, .. } = &self.events[id];
            let is_its = |event: String| match content.id().filter(|_| *is_fired) {
                Some(id) => event.starts_with(&format!("{{\"id\":{id},")),
                None => value_of(content) == Some(event.into()),
            };
            check!(event.is_none_or(is_its), Serial, "{} is not event {id}", text(record));
            let (_, fields) = self.events[id].result.as_ref().expect("it has just had a result");
            let labelled = !publishes || key == fields.id.as_deref().map(str::as_bytes);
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
        let named = fields.id.and_then(|id| id.trim_matches('"').parse::<u64>().ok());
        let found =
            fields.offset.and_then(|offset| self.nameless.get(&(partition, offset)).copied());
        let found = found.filter(|&index| self.events[index].content.id() == named);
        let fired = named.filter(|&id| partition.is_posted() && crate::timers::is_scheduled(id));
        let id = fired
            .map(|id| self.fired(partition, id))
            .transpose()?
            .or(found)
            .or(named.map(|id| id as usize));
        let is_here = |id: &usize| {
            self.events.get(*id).map(|event| event.partition).is_some_and(|own| {
                let may_be = self.hides_lanes && own.is_posted() && partition.is_posted();
                own == partition || may_be && own.stream == partition.stream
            })
        };
        let Some(id) = id.filter(is_here) else {
            broken!(ExactlyOnce, "{} belongs to no event of {partition:?}", text(json));
        };
        let known = self.published.entry(partition).or_default();
        check!(!known.contains(&id), ExactlyOnce, "event {id} has a second result {}", text(json));
        let last = known.last().copied();
        known.push(id);
        let is_in_turn =
            partition.is_posted() || last.and_then(|it| self.turn_of(it)) < self.turn_of(id);
        check!(is_in_turn, InputOrder, "event {id} is published after a later one");
        Ok(id)
    }

    /// Adds an event that no client has sent. Only the serial run knows its steps.
    fn fired(&mut self, partition: Partition, id: u64) -> Verdict<usize> {
        let firings = self.firings.entry(id).or_default();
        *firings += 1;
        // Only a resend schedules a script again. A timer that never ends would keep the run from ending.
        check!(*firings < 50, Timers, "script {id} is fired again and again");
        let script = crate::script::Script { id, declared: Vec::new(), steps: Vec::new() };
        let event = self.add(partition, None, Content::Script(script), Duration::ZERO);
        (event.lost, event.is_fired, event.sent_at) = (true, true, Point::default());
        Ok(self.events.len() - 1)
    }

    /// How many results of a partition have been given for publishing.
    pub fn result_count(&self, partition: Partition) -> u64 {
        self.published.get(&partition).map_or(0, |known| known.len() as u64)
            + self.emitted.count(partition)
    }

    /// Whether a record belongs at an offset of a results partition.
    pub fn belongs_at(&self, partition: Partition, offset: u64, record: &[u8]) -> bool {
        if partition.output_id().is_some() {
            return self.emitted.has_at(partition, offset, record);
        }
        let id = self.published.get(&partition).and_then(|ids| ids.get(offset as usize));
        let result = id.and_then(|&id| self.events[id].result.as_ref());
        result.is_some_and(|(json, _)| match partition.is_posted() {
            true => unwrap_posted(record).is_ok_and(|(_, result)| result == json),
            false => record == json,
        })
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

fn unwrap_posted(record: &[u8]) -> Verdict<(String, &[u8])> {
    match serde_json::from_slice(record) {
        Ok(PostedRecord { event, result }) => Ok((event, result.get().as_bytes())),
        Err(error) => broken!(Serial, "{}: {error}", text(record)),
    }
}

fn parse(json: &[u8]) -> Verdict<Fields> {
    serde_json::from_slice(json).or_else(|error| broken!(Serial, "{}: {error}", text(json)))
}

fn text(json: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(json)
}
