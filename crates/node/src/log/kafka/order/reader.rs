//! Reads the lanes a little ahead of the replica, so that most requests are answered at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use bytes::Bytes;
use ledgerline_engine::{Input, LaneId};
use ledgerline_kafka::{
    Client, Consumer, ConsumerOptions, Content, Deliveries, Error, ErrorCode, Fetched, OffsetOf,
    Position, Scratch, TopicPartition,
};
use parking_lot::Mutex;

use super::packing::Unpacker;
use crate::Inputs;
use crate::config::Budget;
use crate::log::kafka::Tasks;
use crate::log::kafka::topics::Topics;

/// How long an offset must stay out of range before that is believed.
const OUT_OF_RANGE_PATIENCE: Duration = Duration::from_secs(10);

/// Answers [`LogCommand::ReadLog`](ledgerline_engine::LogCommand::ReadLog).
pub struct Reader {
    client: Client,
    topics: Arc<Topics>,
    consumer: Consumer,
    lanes: Mutex<BTreeMap<LaneId, Lane>>,
    /// For each lane. An answer ends with the record that takes it past half of this.
    read_ahead_bytes: usize,
    inputs: Inputs,
}

#[derive(Default)]
struct Lane {
    /// The offset after the last record handed over, which the next request should name.
    answered_to: i64,
    /// The offset that the next fetch starts at.
    fetched_to: i64,
    records: VecDeque<(i64, Bytes)>,
    size_bytes: usize,
    /// Whether `records` reach the high watermark.
    at_end: bool,
    said_at_end: bool,
    asked: bool,
    paused: bool,
    /// Since when the lane cannot be read, and when that was last seen.
    out_of_range: Option<(Instant, Instant)>,
}

impl Reader {
    pub fn start(
        client: &Client,
        topics: Arc<Topics>,
        budget: Budget,
        inputs: Inputs,
        tasks: &mut Tasks,
    ) -> Arc<Self> {
        let (pace, idle_pace) = (Duration::ZERO, Duration::ZERO);
        let options = ConsumerOptions { pace, idle_pace, ..ConsumerOptions::default() };
        let (consumer, deliveries) = Consumer::start(client, options);
        let (lanes, read_ahead_bytes) = (Mutex::default(), budget.read_ahead_bytes());
        let reader = Arc::new(Self {
            client: client.clone(),
            topics,
            consumer,
            lanes,
            read_ahead_bytes,
            inputs,
        });
        tasks.spawn(reader.clone().run(deliveries));
        reader
    }

    /// Answers now or later with the records from `offset` on.
    pub fn read(&self, id: LaneId, offset: i64) {
        let mut lanes = self.lanes.lock();
        if lanes.get(&id).is_none_or(|lane| lane.answered_to != offset) {
            let partition = self.topics.names.lane(id);
            let topic_id = self.topics.id(&partition.topic);
            self.consumer.assign_exactly(&partition, topic_id, Position::at(offset));
            lanes.insert(id, Lane { answered_to: offset, fetched_to: offset, ..Lane::default() });
        }
        let lane = lanes.entry(id).or_default();
        lane.asked = true;
        self.answer(id, lane);
    }

    /// Whether the replica has taken in all that the lane is known to hold.
    pub fn is_caught_up(&self, id: LaneId) -> bool {
        let lanes = self.lanes.lock();
        lanes.get(&id).is_some_and(|it| it.asked && it.said_at_end && it.out_of_range.is_none())
    }

    /// Takes in what is fetched. Ends only with an error that trying again cannot cure.
    async fn run(self: Arc<Self>, mut deliveries: Deliveries) -> anyhow::Result<()> {
        let (mut scratch, mut unpacker) = Default::default();
        loop {
            let delivery = deliveries.next().await;
            let partition = delivery.partition;
            let id = LaneId(partition.index as u16);
            match delivery.content {
                Content::Records(fetched) => self
                    .receive(id, &fetched, &mut scratch, &mut unpacker)
                    .with_context(|| format!("cannot read {partition}; check its leader's disk"))?,
                Content::Diverged { from, to } if to.offset < from.offset => {
                    return Err(lost(&partition, to.offset, from.offset));
                }
                Content::Diverged { .. } => {}
                Content::Failed { at, error } => self.diagnose(id, at.offset, error).await?,
            }
        }
    }

    fn receive(
        &self,
        id: LaneId,
        fetched: &Fetched,
        scratch: &mut Scratch,
        unpacker: &mut Unpacker,
    ) -> Result<(), Error> {
        let mut records = Vec::new();
        fetched.for_each(scratch, |record| {
            records.push((record.offset, unpacker.unpack(record.value.unwrap_or_default())));
        })?;
        let mut lanes = self.lanes.lock();
        // The replica may have asked for another offset while these were decompressed.
        if let Some(lane) = lanes.get_mut(&id).filter(|it| it.fetched_to == fetched.from.offset) {
            lane.size_bytes += records.iter().map(|(_, batch)| batch.len()).sum::<usize>();
            lane.records.extend(records);
            lane.fetched_to = fetched.next.offset;
            lane.at_end = fetched.is_at_end();
            lane.out_of_range = None;
            self.answer(id, lane);
        }
        Ok(())
    }

    fn answer(&self, id: LaneId, lane: &mut Lane) {
        if lane.asked && (!lane.records.is_empty() || (lane.at_end && !lane.said_at_end)) {
            let (mut records, mut size_bytes) = (Vec::new(), 0);
            while size_bytes < self.read_ahead_bytes / 2
                && let Some((offset, batch)) = lane.records.pop_front()
            {
                size_bytes += batch.len();
                lane.answered_to = offset + 1;
                records.push((offset, batch));
            }
            lane.size_bytes -= size_bytes;
            lane.said_at_end = lane.at_end && lane.records.is_empty();
            lane.asked = false;
            self.inputs.send(Input::Log { lane: id, records, at_end: lane.said_at_end });
        }
        let full = lane.size_bytes >= self.read_ahead_bytes;
        if std::mem::replace(&mut lane.paused, full) != full {
            self.consumer.set_paused(&self.topics.names.lane(id), full);
        }
    }

    /// Records before the lane's start were retired, and the replica will jump past them.
    /// An offset beyond its end means that Kafka lost what it had fsynced.
    async fn diagnose(&self, id: LaneId, offset: i64, error: Error) -> anyhow::Result<()> {
        let partition = self.topics.names.lane(id);
        if error.is_retriable() {
            return Ok(());
        } else if error.code() != Some(ErrorCode::OffsetOutOfRange) {
            bail!("cannot read {partition}: {error}");
        }
        if !self.lanes.lock().get_mut(&id).is_some_and(Lane::stayed_out_of_range) {
            return Ok(());
        }
        match self.client.offset(&partition, OffsetOf::Start).await {
            Ok(start) if start > offset => tracing::warn!(
                "{partition} starts at offset {start}, and this node needs {offset}; it waits for \
                 a newer checkpoint. Only Ledgerline itself may delete records from this topic"
            ),
            Ok(_) => match self.client.offset(&partition, OffsetOf::End).await {
                Ok(end) if end < offset => return Err(lost(&partition, end, offset)),
                _ => {}
            },
            Err(_) => {}
        }
        Ok(())
    }
}

impl Lane {
    /// Notes one more refusal. True, now and then, while they come without a break.
    fn stayed_out_of_range(&mut self) -> bool {
        let now = Instant::now();
        let unbroken =
            self.out_of_range.filter(|(_, last)| now - *last < OUT_OF_RANGE_PATIENCE / 4);
        let since = unbroken.map_or(now, |(since, _)| since);
        let long = now - since >= OUT_OF_RANGE_PATIENCE;
        self.out_of_range = (!long).then_some((since, now));
        long
    }
}

fn lost(partition: &TopicPartition, kept_to: i64, needed_to: i64) -> anyhow::Error {
    anyhow!(
        "the order log has lost records: {partition} is intact only up to offset {kept_to}, and \
         the ledger has used it up to {needed_to}. Bring back the broker disks that hold them; \
         failing that, export the last snapshot and `init` a new ledger from it"
    )
}
