//! What clients sent and saw, and what the topics held in the end.
//!
//! All times are on one process's monotonic clock. A start is read before the request leaves and an
//! end after the answer has come, so a slow client can hide a wrong order but never invent one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};

use crate::Stream;
use crate::model::{Account, Answer, Currency, Event, EventId, Model, Reason, SerialPosition};
use crate::verify::{Promise, Snapshot};

/// Everything that clients sent and saw.
#[derive(Clone, Default)]
pub struct Record {
    /// Every attempt to send an event. The lines of one HTTP batch follow one another.
    pub sent: Vec<Sent>,
    /// Every request that had an idempotency key. Its events are not in `sent`.
    pub keyed: Vec<Keyed>,
    /// Every result that a consumer saw while the faults went on.
    pub seen: Vec<Seen>,
    /// The results partitions in which that consumer met a foreign record.
    pub disturbed: BTreeSet<(Stream, u32)>,
    /// Every read that was answered.
    pub reads: Vec<Read>,
    /// Every snapshot that was exported.
    pub exports: Vec<Export>,
    /// What was deleted from the topics, and did not come back, as it was read just before.
    pub deleted: Vec<Partition>,
    /// The results partitions in which a mishap has made results come back at other offsets.
    pub moved: BTreeSet<(Stream, u32)>,
    /// The source records that `skip-input` was told to give up. None of them may have a result.
    pub skipped: Vec<((Stream, u32), Input)>,
}

impl Record {
    /// How many of a partition's first results were deleted, and not published again.
    pub(super) fn results_deleted(&self, name: (Stream, u32)) -> u64 {
        let deleted = self.deleted.iter().filter(|partition| partition.name == name);
        deleted.map(|partition| partition.results.len() as u64).sum()
    }
}

/// A source record's offset and event; `None` if it is malformed.
pub type Input = (u64, Option<Event>);

/// One attempt to send an event.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    /// The event.
    pub event: Event,
    /// When the attempt began.
    pub at: Duration,
    /// How it ended.
    pub fate: Fate,
}

/// How an attempt to send an event ended.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    /// Kafka acknowledged it, with `acks=all`.
    Acknowledged {
        /// The source partition.
        partition: u32,
        /// The offset that it was given.
        offset: u64,
    },
    /// It was put behind a fault in an odd batch, so it must be rejected as `malformed`, with no id.
    Unreadable {
        /// The source partition.
        partition: u32,
        /// The offset that it was given, if Kafka acknowledged it.
        offset: Option<u64>,
    },
    /// The HTTP API gave its result.
    Answered {
        /// The result.
        answer: Answer,
        /// When it came.
        at: Duration,
        /// The event's line in its batch, from 0.
        line: usize,
    },
    /// The HTTP API said that it had no effect, or could not be reached.
    Refused,
    /// It may or may not take effect.
    Unknown,
}

impl Fate {
    /// The fates of a batch of so many events, which the HTTP API answered with these lines.
    pub(super) fn of_answer(body: &[u8], count: usize, at: Duration) -> Result<Vec<Fate>> {
        let lines = body.split_inclusive(|&byte| byte == b'\n').enumerate();
        let answered = |(line, text)| Ok(Fate::Answered { answer: Answer::parse(text)?, at, line });
        let flaw = match lines.map(answered).collect::<Result<Vec<_>, &str>>() {
            Ok(fates) if fates.len() == count => return Ok(fates),
            Ok(_) => "there is not one result for each event",
            Err(flaw) => flaw,
        };
        Promise::ResultForm.broken(format!("HTTP gave `{}`: {flaw}", body.escape_ascii()))
    }
}

/// Everything that was posted under one idempotency key.
#[derive(Clone, Debug)]
pub struct Keyed {
    /// The key.
    pub key: String,
    /// The events of each different body. Only one of them may run.
    pub bodies: Vec<Vec<Event>>,
    /// Every sending.
    pub copies: Vec<KeyedCopy>,
}

/// One sending of a request with an idempotency key.
#[derive(Clone, Debug)]
pub struct KeyedCopy {
    /// Which of the bodies it had.
    pub body: usize,
    /// From the request to its end.
    pub span: Range<Duration>,
    /// How it ended.
    pub reply: Reply,
}

/// How one copy of a request ended.
#[derive(Clone, Debug)]
pub enum Reply {
    /// It got these bytes, with a 200.
    Results(Bytes),
    /// It was told that the key belongs to another body.
    KeyReused,
    /// It was told that it is from before the window.
    Expired,
    /// This copy had no effect.
    Refused,
    /// This copy may or may not take effect.
    Unknown,
}

/// A result, as a consumer of the results topics saw it.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    /// Its stream and partition.
    pub partition: (Stream, u32),
    /// Its offset in the results topic.
    pub offset: u64,
    /// The result.
    pub answer: Answer,
    /// When it came.
    pub at: Duration,
}

/// A read of several rows.
#[derive(Clone, Debug)]
pub struct Read {
    /// From the request to the answer.
    pub span: Range<Duration>,
    /// It claims to see exactly the events before this place.
    pub place: SerialPosition,
    /// Each key with its row, or with null.
    pub rows: Vec<(Key, Value)>,
}

/// An export of a snapshot.
#[derive(Clone, Debug)]
pub struct Export {
    /// From the call to its return.
    pub span: Range<Duration>,
    /// What it wrote.
    pub snapshot: Snapshot,
}

/// A source partition and its results, or a partition of posted events, as they stand after all faults.
#[derive(Clone, Debug)]
pub struct Partition {
    /// Its stream and number, to which [`Partition::POSTED`] is added if it holds posted events.
    pub name: (Stream, u32),
    /// Each input record. Offsets begin again where the source was replaced.
    pub inputs: Vec<Input>,
    /// Each result, with its offset in the results topic.
    pub results: Vec<(u64, Answer)>,
}

impl Partition {
    /// No source has so many partitions.
    pub const POSTED: u32 = 1 << 31;

    /// Puts records in front of its own, whose results move to higher offsets to make room.
    pub(super) fn prepend(&mut self, earlier: Partition) {
        let room = earlier.results.last().map_or(0, |(offset, _)| offset + 1);
        self.results.iter_mut().for_each(|result| result.0 += room);
        if self.is_posted() {
            self.inputs.iter_mut().for_each(|input| input.0 += room);
        }
        self.inputs.splice(..0, earlier.inputs);
        self.results.splice(..0, earlier.results);
    }

    /// Whether it holds posted events, each in one record with its result.
    pub fn is_posted(&self) -> bool {
        self.name.1 >= Self::POSTED
    }
}

/// The key of a row in one of Tallyway's tables.
#[derive(Clone, Debug)]
pub enum Key {
    /// In `wallets`.
    Wallet(u64),
    /// In `merchants`.
    Merchant(u64),
    /// In `limits`.
    Limit(u64),
    /// In `fx_positions`.
    FxPosition(&'static str),
    /// In `entries`.
    Entry(String),
}

impl Key {
    /// The key as `POST /v1/reads` takes it.
    pub(super) fn json(&self) -> Value {
        match self {
            Key::Wallet(id) => json!({"table": "wallets", "key": id}),
            Key::Merchant(id) => json!({"table": "merchants", "key": id}),
            Key::Limit(wallet) => json!({"table": "limits", "key": wallet}),
            Key::FxPosition(currency) => json!({"table": "fx_positions", "key": currency}),
            Key::Entry(id) => json!({"table": "entries", "key": id}),
        }
    }

    /// The model's row, as the HTTP API would give it.
    pub fn row_in(&self, model: &Model) -> Value {
        self.find_row(model).unwrap_or_default()
    }

    fn find_row(&self, model: &Model) -> Option<Value> {
        let account = |id: &u64, Account { currency, balance }| {
            let currency = format!("{currency:?}");
            json!({"id": id, "currency": currency, "balance": balance})
        };
        Some(match self {
            Key::Wallet(id) => account(id, model.wallet(*id)?),
            Key::Merchant(id) => account(id, model.merchant(*id)?),
            Key::Limit(wallet) => {
                let row = model.limit(*wallet)?;
                json!({
                    "wallet": wallet, "daily_limit": row.daily_limit,
                    "day": row.day, "spent": row.spent,
                })
            }
            Key::FxPosition(currency) => {
                let row = model.fx_position(Currency::parse(currency.as_bytes())?)?;
                json!({"currency": currency, "position": row.position, "floor": row.floor})
            }
            Key::Entry(id) => {
                let row = model.entry(EventId::parse(id.as_bytes())?)?;
                json!({
                    "id": id, "kind": row.kind.kind(),
                    "status": row.rejected.map_or("applied", Reason::name),
                    "payer": row.payer, "payee": row.payee,
                    "amount": row.amount, "credited": row.credited, "refunded": row.refunded,
                })
            }
        })
    }
}
