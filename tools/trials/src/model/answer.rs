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

const UUID_BYTES: usize = 36;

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
        Answer::parse_usual(result).map_or_else(|| Answer::parse_any(result), Ok)
    }

    /// Reads an applied event's result as Ledgerline spells it, in a quarter of the time.
    #[inline]
    fn parse_usual(result: &[u8]) -> Option<Answer> {
        let mut rest = result.strip_prefix(b"{")?;
        let offset = match rest.starts_with(br#""offset":"#) {
            true => Some(take_number(&mut rest, br#""offset":"#, b',')?),
            false => None,
        };
        let epoch = take_number(&mut rest, br#""epoch":"#, b',')?;
        let position = take_number(&mut rest, br#""position":"#, b',')?;
        let id;
        (id, rest) = rest.strip_prefix(br#""id":""#)?.split_at_checked(UUID_BYTES)?;
        let balance = take_number(&mut rest, br#"","status":"applied","balance":"#, b'}')? as i64;
        let (place, id) = (SerialPosition { epoch, position }, Some(EventId::parse(id)?));
        rest.is_empty().then_some(Answer {
            offset,
            place,
            id,
            outcome: Outcome::Applied { balance },
        })
    }

    fn parse_any(result: &[u8]) -> Result<Answer, &'static str> {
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

/// Takes a number of up to 18 digits, with the text before it and the byte after it.
#[inline(always)]
fn take_number<const N: usize>(text: &mut &[u8], before: &[u8; N], after: u8) -> Option<u64> {
    let start = text.strip_prefix(before)?;
    let (mut number, mut digits) = (0u64, 0);
    while let Some(digit @ b'0'..=b'9') = start.get(digits) {
        number = number.wrapping_mul(10).wrapping_add(u64::from(digit & 15));
        digits += 1;
    }
    *text = start[digits..].strip_prefix(&[after])?;
    (digits == 1 || (2..=18).contains(&digits) && start[0] != b'0').then_some(number)
}

#[test]
fn the_quick_reading_takes_nothing_that_the_full_one_reads_otherwise() {
    let rest = r#""epoch":10,"position":0,"id":"0f8fad5b-d9cb-469f-a165-70867728950e","status":"applied","balance":922337203685477580}"#;
    for usual in [format!("{{{rest}"), format!(r#"{{"offset":7,{rest}"#)].map(String::into_bytes) {
        assert!(Answer::parse_usual(&usual).is_some());
        for (at, byte) in (0..=usual.len()).flat_map(|at| (0..=u8::MAX).map(move |it| (at, it))) {
            let (before, after) = usual.split_at(at);
            let later = after.get(1..).unwrap_or_default();
            for text in [[before, &[byte], after], [before, &[byte], later], [before, &[], later]] {
                let text = text.concat();
                assert_eq!(Answer::parse(&text), Answer::parse_any(&text));
            }
        }
    }
}
