//! Events, and rule 1: what is not an event is malformed.

use std::fmt;

use super::json::Scanner;
use crate::Stream;
use crate::load::AgedEntry;

const MAX_ACCOUNT_OR_TIME: u64 = (1 << 53) - 1;
const MAX_AMOUNT: u64 = 1_000_000_000_000_000;

/// An event's id, as a 128-bit digest of its text, so that 150 million of them fit in memory.
/// An aged entry's id is kept as its number instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EventId(pub(super) [u64; 2]);

impl EventId {
    /// The id with this text, if the text is a valid id.
    pub fn parse(text: &[u8]) -> Option<EventId> {
        // Most ids are UUIDs, and the same steps take far less time if the length is a constant.
        match <&[u8; 36]>::try_from(text) {
            Ok(uuid) => EventId::is_valid(uuid).then(|| EventId::of_valid(uuid)),
            Err(_) => EventId::is_valid(text).then(|| EventId::of_valid(text)),
        }
    }

    #[inline(always)]
    fn is_valid(text: &[u8]) -> bool {
        // No short circuits: on random ids a branch per character is mostly mispredicted.
        let allowed = |byte: u8| {
            ((byte | 0x20).wrapping_sub(b'a') < 26)
                | (byte.wrapping_sub(b'0') < 10)
                | (byte == b'_')
                | (byte == b'.')
                | (byte == b':')
                | (byte == b'-')
        };
        let valid = text.iter().fold(true, |valid, &byte| valid & allowed(byte));
        valid && (1..=64).contains(&text.len())
    }

    /// The id with a text that is known to be valid.
    #[inline(always)]
    pub(crate) fn of_valid(text: &[u8]) -> EventId {
        if let Some(number) = AgedEntry::number_of(text) {
            return EventId::aged(number);
        }
        let digest = xxhash_rust::xxh3::xxh3_128(text);
        EventId([digest as u64, (digest >> 64) as u64])
    }

    pub(super) fn aged(number: u64) -> EventId {
        EventId([xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()), number])
    }

    pub(super) fn aged_number(self) -> Option<u64> {
        (self == Self::aged(self.0[1])).then_some(self.0[1])
    }
}

/// Three capital letters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Currency([u8; 3]);

impl Currency {
    /// The currency with this code, if the code is valid.
    pub fn parse(text: &[u8]) -> Option<Currency> {
        let letters: [u8; 3] = text.try_into().ok()?;
        letters.iter().all(u8::is_ascii_uppercase).then_some(Currency(letters))
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.0.escape_ascii())
    }
}

/// An amount in a currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Money {
    /// The currency.
    pub currency: Currency,
    /// Minor units.
    pub amount: i64,
}

/// A well-formed event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// The stream that it came in.
    pub stream: Stream,
    /// Its id.
    pub id: EventId,
    /// Milliseconds since 1970.
    pub time_ms: u64,
    /// The account that pays.
    pub payer: u64,
    /// The account that is paid.
    pub payee: u64,
    /// What leaves the payer.
    pub debit: Money,
    /// What reaches the payee. Its currency differs from the debit's exactly when there is `fx`.
    pub credit: Money,
    /// The payment that a refund gives back.
    pub payment: Option<EventId>,
}

impl Event {
    /// The event in a record's value, or `None` if the value is malformed.
    pub fn parse(stream: Stream, value: &[u8]) -> Option<Event> {
        let (payer_field, payee_field) = stream.party_fields();
        let (mut id, mut time_ms, mut payer, mut payee) = (None, None, None, None);
        let (mut amount, mut currency, mut fx, mut payment) = (None, None, None, None);
        Scanner::document(value, |json, name| match name {
            b"id" => once(&mut id, EventId::parse(&json.string()?)?),
            b"time" => once(&mut time_ms, account_or_time(json)?),
            b"amount" => once(&mut amount, minor_units(json)?),
            b"currency" => once(&mut currency, Currency::parse(&json.string()?)?),
            b"fx" => once(&mut fx, if json.null() { None } else { Some(money(json)?) }),
            b"payment" if stream == Stream::Refunds => {
                once(&mut payment, EventId::parse(&json.string()?)?)
            }
            _ if name == payer_field.as_bytes() => once(&mut payer, account_or_time(json)?),
            _ if name == payee_field.as_bytes() => once(&mut payee, account_or_time(json)?),
            _ => json.skip(),
        })?;
        let debit = Money { currency: currency?, amount: amount? };
        let credit = match fx.flatten() {
            Some(fx) if fx.currency == debit.currency => return None,
            Some(fx) => fx,
            None => debit,
        };
        if stream == Stream::Refunds && payment.is_none() {
            return None;
        }
        let (id, time_ms, payer, payee) = (id?, time_ms?, payer?, payee?);
        Some(Event { stream, id, time_ms, payer, payee, debit, credit, payment })
    }

    /// Whether the event has `fx`.
    pub fn crosses_currencies(&self) -> bool {
        self.debit.currency != self.credit.currency
    }
}

/// Fills a known field, which may appear only once.
pub(super) fn once<T>(field: &mut Option<T>, value: T) -> Option<()> {
    field.replace(value).is_none().then_some(())
}

fn account_or_time(json: &mut Scanner) -> Option<u64> {
    json.whole_number().filter(|&number| number <= MAX_ACCOUNT_OR_TIME)
}

fn minor_units(json: &mut Scanner) -> Option<i64> {
    json.whole_number().filter(|amount| (1..=MAX_AMOUNT).contains(amount))?.try_into().ok()
}

fn money(json: &mut Scanner) -> Option<Money> {
    let (mut currency, mut amount) = (None, None);
    json.object(|json, name| match name {
        b"currency" => once(&mut currency, Currency::parse(&json.string()?)?),
        b"amount" => once(&mut amount, minor_units(json)?),
        _ => json.skip(),
    })?;
    Some(Money { currency: currency?, amount: amount? })
}
