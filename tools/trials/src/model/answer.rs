//! Results, as a client reads them.

use std::fmt;

use super::event::{EventId, once};
use super::json::Scanner;

/// Why an event was rejected, in the order of the contract's rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason {
    /// Rule 1.
    Malformed,
    /// Rule 2.
    Duplicate,
    /// Rule 3.
    SameAccount,
    /// Rule 4.
    UnknownAccount,
    /// Rule 5.
    CurrencyMismatch,
    /// Rule 6.
    UnknownPayment,
    /// Rule 7.
    RefundExceedsPayment,
    /// Rule 8.
    InsufficientFunds,
    /// Rule 9.
    LimitExceeded,
    /// Rule 10.
    FxUnavailable,
    /// No rule: an operator rejected the event with `poison reject`.
    Poison,
    /// No rule: the engine does not read a record of more than 1 MiB.
    TooLarge,
}

const REASONS: [(Reason, &str); 12] = [
    (Reason::Malformed, "malformed"),
    (Reason::Duplicate, "duplicate"),
    (Reason::SameAccount, "same_account"),
    (Reason::UnknownAccount, "unknown_account"),
    (Reason::CurrencyMismatch, "currency_mismatch"),
    (Reason::UnknownPayment, "unknown_payment"),
    (Reason::RefundExceedsPayment, "refund_exceeds_payment"),
    (Reason::InsufficientFunds, "insufficient_funds"),
    (Reason::LimitExceeded, "limit_exceeded"),
    (Reason::FxUnavailable, "fx_unavailable"),
    (Reason::Poison, "poison"),
    (Reason::TooLarge, "too_large"),
];

impl Reason {
    /// The reason as a result spells it.
    pub fn name(self) -> &'static str {
        REASONS[self as usize].1
    }

    /// Undoes a cast to a number.
    pub(super) fn numbered(number: usize) -> Reason {
        REASONS[number].0
    }

    /// The reason with this spelling.
    pub fn parse(text: &[u8]) -> Option<Reason> {
        REASONS.iter().find(|(_, name)| name.as_bytes() == text).map(|(reason, _)| *reason)
    }
}

/// What became of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was applied.
    Applied {
        /// The payer's balance afterwards.
        balance: i64,
    },
    /// It was rejected.
    Rejected(Reason),
}

/// The members of a result that state this outcome.
impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Applied { balance } => {
                write!(formatter, r#""status":"applied","balance":{balance}"#)
            }
            Outcome::Rejected(reason) => {
                write!(formatter, r#""status":"rejected","reason":"{}""#, reason.name())
            }
        }
    }
}

/// A place in the serial order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SerialPosition {
    /// The epoch.
    pub epoch: u64,
    /// The position within it.
    pub position: u64,
}

impl fmt::Display for SerialPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "epoch {}, position {}", self.epoch, self.position)
    }
}

/// A result that has the form that the contract gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The input record's offset. A posted event has none.
    pub offset: Option<u64>,
    /// The event's place in the serial order.
    pub place: SerialPosition,
    /// The event's id, unless it was malformed.
    pub id: Option<EventId>,
    /// What became of the event.
    pub outcome: Outcome,
}

impl Answer {
    /// Reads a result, or says what is wrong with its form.
    pub fn parse(result: &[u8]) -> Result<Answer, &'static str> {
        let (mut offset, mut epoch, mut position, mut id) = (None, None, None, None);
        let (mut status, mut balance, mut reason) = (None, None, None);
        let number = |json: &mut Scanner| json.whole_number().filter(|number| number >> 63 == 0);
        Scanner::document(result, |json, name| match name {
            b"offset" => once(&mut offset, number(json)?),
            b"epoch" => once(&mut epoch, number(json)?),
            b"position" => once(&mut position, number(json)?),
            b"id" => once(&mut id, EventId::parse(&json.string()?)?),
            b"status" => once(&mut status, json.string()?),
            b"balance" => once(&mut balance, number(json)? as i64),
            b"reason" => once(&mut reason, Reason::parse(&json.string()?)?),
            _ => json.skip(),
        })
        .ok_or("it is not a JSON object, or a field is repeated or has an impossible value")?;
        let outcome = match (status.as_deref(), balance, reason) {
            (Some(b"applied"), Some(balance), None) => Outcome::Applied { balance },
            (Some(b"rejected"), None, Some(reason)) => Outcome::Rejected(reason),
            _ => return Err("it is neither applied with a balance, nor rejected with a reason"),
        };
        let place = SerialPosition {
            epoch: epoch.ok_or("it has no epoch")?,
            position: position.ok_or("it has no position")?,
        };
        Ok(Answer { offset, place, id, outcome })
    }
}
