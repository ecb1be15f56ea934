//! Reads a source partition by Java's rules, where librdkafka's differ.
//!
//! The two disagree on batches that no stock producer writes: librdkafka stalls on some that Java
//! reads, and reads some that Java does not. The contract follows Java, and gives every offset from
//! a fault to the end of its batch the result `malformed`. So a partition with such a batch is read
//! with the ledger's own decoder, which a differential test holds against Java's consumer.

use std::collections::VecDeque;
use std::ops::ControlFlow::Continue;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_kafka::{
    self as kafka, Client, Consumer, ConsumerOptions, Content, Deliveries, Ending, ErrorCode,
    Fetched, OffsetOf, Position, Scratch, Security, TopicPartition,
};
use tokio::runtime::{self, Runtime};
use tokio::time::{Instant, timeout_at};

use super::{Feed, Record};

/// Where a partition is, and how long its brokers may be silent.
#[derive(Clone)]
pub(super) struct Source {
    pub brokers: String,
    pub security: Security,
    pub partition: TopicPartition,
    pub patience: Duration,
    /// Otherwise it is read from the first record that Kafka has kept.
    pub begins_at_zero: bool,
}

/// Reads a source with the stock feed, unless it holds an odd batch.
pub(super) struct SourceFeed {
    /// Taken at the first read, so that all histories look at once on their own threads.
    unchecked: Option<Source>,
    /// While the stock feed is in use.
    plain: Option<Source>,
    last_offset: Option<u64>,
    feed: Box<dyn Feed>,
}

impl SourceFeed {
    pub fn new(source: Source, stock: Box<dyn Feed>) -> SourceFeed {
        SourceFeed {
            unchecked: Some(source.clone()),
            plain: Some(source),
            last_offset: None,
            feed: stock,
        }
    }
}

impl Feed for SourceFeed {
    fn read(&mut self, record: &mut Record, expected: bool) -> Result<bool> {
        if let Some(source) = self.unchecked.take()
            && Reader::open(source.clone())?.finds_odd_batch()?
        {
            self.plain = None;
            self.feed = Box::new(Reader::open(source)?);
        }
        let mut read = self.feed.read(record, expected);
        // The stock feed fetches ahead, and so may meet an odd batch that has come since the look.
        if read.is_err()
            && let Some(source) = self.plain.take()
            && Reader::open(source.clone())?.finds_odd_batch()?
        {
            self.feed = Box::new(Reader::open(source)?);
            read = self.feed.read(record, expected);
            while matches!(read, Ok(true)) && record.offset <= self.last_offset {
                read = self.feed.read(record, expected);
            }
        }
        if matches!(read, Ok(true)) {
            self.last_offset = record.offset;
        }
        read
    }
}

/// Reads what a partition held when it was opened.
struct Reader {
    source: Source,
    deliveries: Deliveries,
    next_offset: i64,
    end_offset: i64,
    scratch: Scratch,
    records: VecDeque<Record>,
    runtime: Runtime,
}

impl Reader {
    fn open(source: Source) -> Result<Reader> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (deliveries, next_offset, end_offset) = runtime.block_on(async {
            let client = Client::secured([&source.brokers], &source.security)?;
            let deadline = Instant::now() + source.patience;
            let offset = async |which| loop {
                match client.offset(&source.partition, which).await {
                    Err(error) if error.is_retriable() && Instant::now() < deadline => {}
                    offset => break offset,
                }
            };
            let start = if source.begins_at_zero { 0 } else { offset(OffsetOf::Start).await? };
            let end = offset(OffsetOf::StableEnd).await?;
            let (consumer, deliveries) = Consumer::start(&client, ConsumerOptions::default());
            consumer.assign(&source.partition, Position::at(start));
            anyhow::Ok((deliveries, start, end))
        })?;
        let (scratch, records) = Default::default();
        Ok(Reader { source, deliveries, next_offset, end_offset, scratch, records, runtime })
    }

    fn finds_odd_batch(mut self) -> Result<bool> {
        while !self.scratch.has_met_unusual()
            && let Some(fetched) = self.fetch()?
        {
            visit_values(&fetched, &mut self.scratch, |_, _| {})?;
        }
        Ok(self.scratch.has_met_unusual())
    }

    fn fetch(&mut self) -> Result<Option<Fetched>> {
        let Source { partition, patience, .. } = &self.source;
        let (deadline, mut why) = (Instant::now() + *patience, "no broker answered".to_owned());
        while self.next_offset < self.end_offset {
            let next = async { timeout_at(deadline, self.deliveries.next()).await };
            let delivery = self.runtime.block_on(next).ok();
            match delivery.with_context(|| format!("cannot read {partition}: {why}"))?.content {
                Content::Records(fetched) => {
                    self.next_offset = fetched.next.offset;
                    return Ok(Some(fetched));
                }
                Content::Diverged { .. } => bail!("{partition} lost records during the check"),
                Content::Failed { error, .. } => {
                    if error.code() == Some(ErrorCode::OffsetOutOfRange) {
                        bail!("records of {partition} were deleted, and the check needs them all");
                    }
                    why = error.to_string();
                }
            }
        }
        Ok(None)
    }
}

impl Feed for Reader {
    fn read(&mut self, record: &mut Record, _expected: bool) -> Result<bool> {
        while self.records.is_empty()
            && let Some(fetched) = self.fetch()?
        {
            visit_values(&fetched, &mut self.scratch, |offset, value| {
                let (offset, value) = (Some(offset as u64), value.to_vec());
                self.records.push_back(Record { offset, key: Vec::new(), value });
            })?;
        }
        Ok(self.records.pop_front().map(|next| *record = next).is_some())
    }
}

/// An offset that cannot be read comes with an empty value, which is malformed too.
fn visit_values(
    fetched: &Fetched,
    scratch: &mut Scratch,
    mut visit: impl FnMut(i64, &[u8]),
) -> kafka::Result<()> {
    let mut from_offset = fetched.from.offset;
    for batch in fetched.committed() {
        let batch = batch?;
        let ending = batch.read_within(scratch, from_offset, &mut { u64::MAX }, |record| {
            visit(record.offset, record.value.unwrap_or_default());
            Continue(())
        })?;
        if let Ending::Fault { offset, .. } = ending {
            (offset.max(from_offset)..batch.end_offset()).for_each(|offset| visit(offset, &[]));
        }
        from_offset = batch.end_offset();
    }
    Ok(())
}
