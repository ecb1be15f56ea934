//! Native topics: idempotent producers, and all that a consumer of any node could ever see.
//!
//! Now and then a producer sends other records under the sequence of an acknowledged batch, as KafkaJS can.
//! A verdict or a record counts from the moment a replica gives it out, and may never change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Input, Shown, TopicsPart};
use ledgerline_protocol::topics::{
    self, PartitionId, Produced, ProducerId, Sequences, Stamp, TopicBatch,
};
use ledgerline_protocol::{Epoch, LaneState, Partition, Results, Ticket};
use ledgerline_record_batch::{BatchWriter, Batches, Compression};

use super::process::ProcessId;
use super::{World, value_of};
use crate::dice::millis;
use crate::script::Content;
use crate::verdict::{Verdict, broken, check};

/// As many batches as stock clients leave unanswered.
const IN_FLIGHT: usize = 5;
/// One batch in so many has its sequence used again.
const REUSE_EVERY: usize = 7;
/// A producer that has had no answer for this long connects to any node again.
const PATIENCE: Duration = millis(350);
/// Each history shifts its offsets by this much more than the one before.
pub const LEAP: u64 = 1 << 40;

#[derive(Default)]
pub struct NativeTopics {
    producers: BTreeMap<ProducerName, Producer>,
    /// The tickets that have had no verdict, by their numbers.
    tickets: BTreeMap<u64, Sent>,
    tickets_made: u64,
    /// The events in each batch that was ever produced.
    events_in: BTreeMap<Bytes, Vec<usize>>,
    /// Every batch that any replica has shown, by its partition and the number of its first record.
    shown: BTreeMap<(PartitionId, u64), TopicBatch>,
    /// How many records each partition has at each process.
    ends: BTreeMap<(ProcessId, PartitionId), u64>,
    /// How many each has in the newest complete checkpoint.
    saved_ends: BTreeMap<PartitionId, u64>,
    pub sequences_at: BTreeMap<Epoch, BTreeMap<Partition, Sequences>>,
}

type ProducerName = (Partition, u64);

#[derive(Default)]
struct Producer {
    /// The events that wait for their batch.
    lingering: Vec<usize>,
    batches: Vec<(Stamp, Bytes)>,
    /// Of those, the ones that are sent on this connection. All before them are acknowledged.
    in_flight: Range<usize>,
    /// Those that are acknowledged out of turn.
    acknowledged: Vec<usize>,
    process: Option<ProcessId>,
    connections: u64,
    is_watched: bool,
}

struct Sent {
    process: ProcessId,
    producer: ProducerName,
    connection: u64,
    /// `None` if it has other records under a sequence that is taken.
    batch: Option<usize>,
}

/// What all replicas' parts must agree on.
#[derive(Clone, Default, PartialEq)]
pub struct SavedTopics {
    batches: BTreeMap<(PartitionId, u64), TopicBatch>,
    sequences: BTreeMap<Partition, Sequences>,
}

impl SavedTopics {
    pub fn of(part: &TopicsPart) -> SavedTopics {
        let batches = part.shown.iter().flat_map(|it| it.iter()).filter(|(_, it)| it.count > 0);
        let batches = batches.map(|(id, batch)| ((*id, batch.first), batch.clone())).collect();
        SavedTopics { batches, sequences: part.sequences.clone() }
    }
}

impl NativeTopics {
    fn producer(&mut self, name: ProducerName) -> &mut Producer {
        self.producers.entry(name).or_default()
    }

    /// A complete checkpoint must hold every record that its lanes have numbered.
    pub fn complete(
        &mut self,
        epoch: Epoch,
        parts: Vec<SavedTopics>,
        lanes: &[LaneState],
    ) -> Verdict {
        for SavedTopics { batches, sequences } in parts {
            self.sequences_at.entry(epoch).or_default().extend(sequences);
            for ((id, first), batch) in batches {
                let end = self.saved_ends.insert(id, batch.end() % LEAP).unwrap_or(0);
                check!(
                    first % LEAP == end,
                    ExactlyOnce,
                    "{id:?} is saved from {first} after {end}"
                );
            }
        }
        for (id, count) in ends_in(lanes) {
            let end = self.saved_ends.get(&id).copied().unwrap_or(0);
            check!(end == count, Durable, "checkpoint {epoch} has {end} of {count} in {id:?}");
        }
        Ok(())
    }

    pub fn start(&mut self, process: ProcessId, lanes: &[LaneState]) {
        self.ends.extend(ends_in(lanes).map(|(id, end)| ((process, id), end)));
    }
}

fn ends_in(lanes: &[LaneState]) -> impl Iterator<Item = (PartitionId, u64)> {
    let counts = lanes.iter().flat_map(LaneState::result_counts);
    counts.flat_map(|(partition, count)| PartitionId::all_of(partition).map(move |id| (id, count)))
}

fn checksum_of(batch: &[u8]) -> Option<u32> {
    Batches::new(batch).next()?.ok()?.checksum()
}

/// A batch with the same sequence numbers, and records that are no events.
fn impostor_of(stamp: Stamp) -> (Stamp, Bytes) {
    let mut writer = BatchWriter::default();
    (0..stamp.count).for_each(|_| writer.push(None, Some(b"impostor"), &[]));
    let bytes = writer.finish_at(0, None, Compression::None);
    (Stamp { checksum: checksum_of(&bytes), ..stamp }, bytes)
}

impl World<'_> {
    /// Gives an event to one of the partition's producers.
    pub(super) fn produce_to_ledger(&mut self, partition: Partition, content: Content) {
        let (name, id) = ((partition, self.dice.pick(&[0, 0, 0, 1, 2])), self.history.next_id());
        self.history.produced(partition, content, self.now);
        self.topics.producer(name).lingering.push(id);
        if self.dice.one_in(4) {
            return self.close_batch(name);
        }
        self.after(Duration::from_micros(200), move |world| {
            world.close_batch(name);
            Ok(())
        });
    }

    fn close_batch(&mut self, name: ProducerName) {
        let (producer, mut writer) = (self.topics.producer(name), BatchWriter::default());
        let events = std::mem::take(&mut producer.lingering);
        if events.is_empty() {
            return;
        }
        for &id in &events {
            let value = value_of(&self.history.event(id).content);
            writer.push(Some(&id.to_le_bytes()), value.as_deref(), &[]);
        }
        let bytes =
            writer.finish_at(0, None, self.dice.pick(&[Compression::None, Compression::Lz4]));
        let stamp = Stamp {
            producer: ProducerId { birth: Epoch(0), serial: name.1 },
            producer_epoch: 0,
            sequence: producer.batches.last().map_or(0, |(last, _)| last.next_sequence()),
            count: events.len() as u32,
            unanswered: 0,
            is_oldest: false,
            sample: None,
            checksum: checksum_of(&bytes),
        };
        producer.batches.push((stamp, bytes.clone()));
        let was_watched = std::mem::replace(&mut producer.is_watched, true);
        self.topics.events_in.insert(bytes, events);
        if was_watched { self.send_batches(name) } else { self.watch_producer(name, None) }
    }

    /// Connects anew unless more than `acknowledged` batches are, for as long as any is not.
    fn watch_producer(&mut self, name: ProducerName, acknowledged: Option<usize>) {
        let (any_process, producer) = (self.any_process(), self.topics.producer(name));
        let start = producer.in_flight.start;
        producer.is_watched = start < producer.batches.len();
        if !producer.is_watched {
            return;
        } else if acknowledged.is_none_or(|before| before == start) {
            (producer.process, producer.in_flight) = (any_process, start..start);
            producer.connections += 1;
            producer.acknowledged.clear();
            self.send_batches(name);
        }
        self.after(PATIENCE, move |world| {
            world.watch_producer(name, Some(start));
            Ok(())
        });
    }

    fn send_batches(&mut self, name @ (partition, _): ProducerName) {
        let Producer { process: Some(process), connections: connection, .. } =
            *self.topics.producer(name)
        else {
            return;
        };
        self.later(process, Duration::ZERO, move |world| {
            let (node, knows) = (world.process(process).node, world.knows(process, partition));
            let NativeTopics { producers, tickets, tickets_made, .. } = &mut world.topics;
            let (producer, mut copies) = (producers.entry(name).or_default(), Vec::new());
            if producer.connections != connection || !knows {
                return Ok(());
            }
            let end = producer.batches.len().min(producer.in_flight.start + IN_FLIGHT);
            let due = std::mem::replace(&mut producer.in_flight.end, end)..end;
            let taken = producer.in_flight.start.checked_sub(1);
            let reused = taken.filter(|last| last % REUSE_EVERY == 0 && !due.is_empty());
            let reused = reused.map(|last| (None, impostor_of(producer.batches[last].0)));
            let due = due.map(|batch| (Some(batch), producer.batches[batch].clone()));
            for (batch, (stamp, bytes)) in due.chain(reused) {
                *tickets_made += 1;
                tickets.insert(*tickets_made, Sent { process, producer: name, connection, batch });
                copies.push(Produced {
                    ticket: Ticket { node, number: *tickets_made },
                    attempt: 0,
                    partition,
                    stamp,
                    newest_timestamp_ms: 0,
                    expanded_bytes: 0,
                    schema_ids: Vec::new(),
                    is_sent_once: false,
                    bytes,
                });
            }
            world.give(process, Input::Produce(copies))
        });
    }

    pub(super) fn take_verdict(
        &mut self,
        id: ProcessId,
        number: u64,
        verdict: Option<topics::Verdict>,
    ) -> Verdict {
        let Some(sent) = self.topics.tickets.remove(&number).filter(|it| it.process == id) else {
            broken!(Conduct, "ticket {number} got a second verdict, or one at another process");
        };
        let Some(batch) = sent.batch else {
            let is_refused = matches!(verdict, None | Some(topics::Verdict::Overlaps(_)));
            check!(is_refused, Durable, "other records under a taken sequence got {verdict:?}");
            self.coverage.note("sequences used again");
            return Ok(());
        };
        let producer = self.topics.producers.entry(sent.producer).or_default();
        let is_connected = producer.connections == sent.connection;
        let first = match verdict {
            Some(topics::Verdict::Taken(first)) => first,
            Some(topics::Verdict::Repeat(first)) => {
                self.coverage.note("produced batches repeated");
                first
            }
            None if is_connected => {
                (producer.process, producer.connections) = (None, sent.connection + 1);
                return Ok(());
            }
            None | Some(topics::Verdict::Overlaps(_) | topics::Verdict::Gap) if !is_connected => {
                return Ok(());
            }
            _ => broken!(
                InputOrder,
                "{:?} sent its batches in order, and got {verdict:?}",
                sent.producer
            ),
        };
        let events = &self.topics.events_in[&producer.batches[batch].1];
        self.history.numbered(events, first)?;
        if is_connected {
            self.coverage.note("produced batches acknowledged");
            producer.acknowledged.push(batch);
            while producer.acknowledged.extract_if(.., |it| *it == producer.in_flight.start).count()
                > 0
            {
                producer.in_flight.start += 1;
            }
            self.send_batches(sent.producer);
        }
        Ok(())
    }

    pub(super) fn take_shown(&mut self, process: ProcessId, shown: &Shown) -> Verdict {
        for (id, batch @ &TopicBatch { first, count, epoch, .. }) in
            shown.iter().map(|(id, it)| (*id, it))
        {
            let (offset, first) = (first, first % LEAP);
            let end = self.topics.ends.insert((process, id), batch.end() % LEAP).unwrap_or(0);
            check!(first == end, ExactlyOnce, "{id:?} goes on at {first} after {end}");
            let Some(partition) = id.partition().filter(|_| count > 0) else { continue };
            let is_of_its_history = offset / LEAP == u64::from(batch.history);
            check!(is_of_its_history, Durable, "{id:?} has {offset} in history {}", batch.history);
            if offset >= LEAP && first > 0 {
                self.coverage.note("records shown after a leap");
            }
            let earlier = self.topics.shown.entry((id, first)).or_insert_with(|| batch.clone());
            let is_news = earlier.bytes.as_ptr() == batch.bytes.as_ptr();
            check!(earlier == batch, Durable, "{id:?} has changed at offset {first}");
            if id.is_source() {
                self.history.numbered(&self.topics.events_in[&batch.bytes], offset)?;
                continue;
            }
            let results =
                [Results { partition, epoch, first, count, records: batch.bytes.clone().into() }];
            self.check_have_receipts(process, &results)?;
            self.history.publishing(&results[0])?;
            if is_news && !partition.is_posted() {
                self.history.committed(partition, first, self.now);
            }
        }
        Ok(())
    }

    /// The batches that producers will go on sending, and the verdicts that live replicas owe.
    pub(super) fn verdicts_left(&self) -> u64 {
        let NativeTopics { producers, tickets, .. } = &self.topics;
        let owed = tickets.values().filter(|it| self.processes[it.process].is_some()).count();
        let unacknowledged = producers.values().map(|it| it.batches.len() - it.in_flight.start);
        (owed + unacknowledged.sum::<usize>()) as u64
    }

    pub(super) fn check_producers_order(&self) -> Verdict {
        for (name, producer) in &self.topics.producers {
            let events = producer.batches.iter().flat_map(|(_, it)| &self.topics.events_in[it]);
            let is_in_order = events.is_sorted_by_key(|&id| self.history.event(id).offset);
            check!(is_in_order, InputOrder, "the events of {name:?} are numbered out of order");
        }
        Ok(())
    }
}
