//! Rule 1: from a record's value to a [`Movement`], or to the reason why it is malformed.
//!
//! A sequencer parses the JSON once. Executors get the movement packed, at under a third of the
//! size.

use std::ops::RangeInclusive;

use ledgerline_api::{Codec, Fields, Rejection};

use crate::input::Input;
use crate::json::{Invalid, Reader};
use crate::values::MAX_SAFE_INTEGER;
use crate::{AccountId, Credit, Currency, EventId, Kind, Movement};

const MAX_AMOUNT: u64 = 10_u64.pow(15);
const NOT_SAFE_INTEGER: &str = "must be plain digits, from 0 to 2^53 - 1";
const DAY_MS: u64 = 86_400_000;
/// More than two ids and all other fields at their longest.
const MAX_PACKED_BYTES: usize = 200;

/// Reads the events of one of the three streams.
#[derive(Clone, Copy, Debug)]
pub struct MovementCodec(pub Kind);

impl Codec<Movement> for MovementCodec {
    fn parse(&self, value: &[u8]) -> Result<Movement, Rejection> {
        let mut reader = Reader::new(value);
        let fields = Fields::of(value);
        let movement = match fields {
            Some(mut fields) => read_movement(self.0, &mut fields),
            None => read_movement(self.0, &mut reader),
        };
        movement.map_err(|malformed| {
            Rejection::new(Rejection::MALFORMED).with_detail(match malformed {
                Malformed::Field(name, problem) => format!("{name} {problem}"),
                Malformed::Json if fields.is_some() => "expected a record or a message".into(),
                Malformed::Json => format!(
                    "expected one JSON object in UTF-8, nested at most 64 deep; stopped near byte {}",
                    value.len() - reader.unread_bytes()
                ),
            })
        })
    }

    fn reads_only_text(&self) -> bool {
        true
    }

    fn reads_fields(&self) -> bool {
        true
    }

    fn pack(&self, movement: &Movement, _: &[u8], packed: &mut Vec<u8>) {
        let mut buffer = [0; MAX_PACKED_BYTES];
        let bytes =
            postcard::to_slice(movement, &mut buffer).expect("any movement fits the buffer");
        packed.extend_from_slice(bytes);
    }

    fn unpack(&self, packed: &[u8]) -> Option<Movement> {
        postcard::from_bytes(packed).ok()
    }
}

enum Malformed {
    Json,
    /// A field's name, and the rest of a sentence about it.
    Field(&'static str, &'static str),
}

impl From<Invalid> for Malformed {
    fn from(_: Invalid) -> Self {
        Self::Json
    }
}

fn read_movement(kind: Kind, reader: &mut impl Input) -> Result<Movement, Malformed> {
    let (payer_name, payee_name) = match kind {
        Kind::Transfer => ("from", "to"),
        Kind::Payment => ("wallet", "merchant"),
        Kind::Refund => ("merchant", "wallet"),
    };
    let (mut id, mut payment) = (Field::named("id"), Field::named("payment"));
    let (mut payer, mut payee) = (Field::named(payer_name), Field::named(payee_name));
    let (mut amount, mut currency) = (Field::named("amount"), Field::named("currency"));
    let (mut day, mut fx) = (Field::named("time"), Field::named("fx"));
    if !reader.begin_object() {
        return Err(Malformed::Json);
    }
    reader.each_member(|reader, name| match (name, kind) {
        (b"id", _) => id.set(read_id(reader)?),
        (b"time", _) => day.set(read_day(reader)),
        (b"amount", _) => amount.set(read_amount(reader)),
        (b"currency", _) => currency.set(read_currency(reader)?),
        (b"fx", _) => fx.set(read_fx(reader)?),
        (b"payment", Kind::Refund) => payment.set(read_id(reader)?),
        (b"from", Kind::Transfer) | (b"wallet", Kind::Payment) | (b"merchant", Kind::Refund) => {
            payer.set(read_account(reader))
        }
        (b"to", Kind::Transfer) | (b"merchant", Kind::Payment) | (b"wallet", Kind::Refund) => {
            payee.set(read_account(reader))
        }
        _ => Ok(reader.ignore(1)?),
    })?;
    reader.end()?;
    let movement = Movement {
        id: id.required()?,
        kind,
        day: day.required()?,
        payer: payer.required()?,
        payee: payee.required()?,
        amount: amount.required()?,
        currency: currency.required()?,
        fx: fx.value.flatten(),
        payment: if kind == Kind::Refund { Some(payment.required()?) } else { None },
    };
    if movement.fx.is_some_and(|fx| fx.currency == movement.currency) {
        return Err(Malformed::Field("fx.currency", "must differ from currency"));
    }
    Ok(movement)
}

/// A value, or the rest of a sentence that says what its field should hold.
type Checked<T> = Result<T, &'static str>;

/// A known field, which may appear once.
struct Field<T> {
    name: &'static str,
    value: Option<T>,
}

impl<T> Field<T> {
    fn named(name: &'static str) -> Self {
        Self { name, value: None }
    }

    #[inline(always)]
    fn set(&mut self, value: Checked<T>) -> Result<(), Malformed> {
        if self.value.is_some() {
            return Err(Malformed::Field(self.name, "is repeated"));
        }
        self.value = Some(value.map_err(|problem| Malformed::Field(self.name, problem))?);
        Ok(())
    }

    #[inline(always)]
    fn required(self) -> Result<T, Malformed> {
        self.value.ok_or(Malformed::Field(self.name, "is missing"))
    }
}

fn read_fx(reader: &mut impl Input) -> Result<Checked<Option<Credit>>, Malformed> {
    if !reader.begin_object() {
        return Ok(if reader.take_null() { Ok(None) } else { Err("must be an object or null") });
    }
    let (mut amount, mut currency) = (Field::named("fx.amount"), Field::named("fx.currency"));
    reader.each_member(|reader, name| match name {
        b"amount" => amount.set(read_amount(reader)),
        b"currency" => currency.set(read_currency(reader)?),
        _ => Ok(reader.ignore(2)?),
    })?;
    Ok(Ok(Some(Credit { currency: currency.required()?, amount: amount.required()? })))
}

#[inline(always)]
fn read_id(reader: &mut impl Input) -> Result<Checked<EventId>, Invalid> {
    let id = reader.string(EventId::new)?;
    Ok(id.ok_or("must be a string of 1 to 64 characters of A-Z a-z 0-9 _ . : -"))
}

#[inline(always)]
fn read_currency(reader: &mut impl Input) -> Result<Checked<Currency>, Invalid> {
    let currency = reader.string(Currency::new)?;
    Ok(currency.ok_or("must be a string of three capital letters"))
}

#[inline(always)]
fn read_amount(reader: &mut impl Input) -> Checked<i64> {
    let amount =
        read_number(reader, 1..=MAX_AMOUNT).ok_or("must be plain digits, from 1 to 10^15")?;
    Ok(amount.cast_signed())
}

#[inline(always)]
fn read_account(reader: &mut impl Input) -> Checked<AccountId> {
    read_safe_integer(reader).map(AccountId)
}

#[inline(always)]
fn read_day(reader: &mut impl Input) -> Checked<i64> {
    let time_ms = reader.time_ms().filter(|&it| it <= MAX_SAFE_INTEGER).ok_or(NOT_SAFE_INTEGER);
    time_ms.map(|time_ms| (time_ms / DAY_MS).cast_signed())
}

#[inline(always)]
fn read_safe_integer(reader: &mut impl Input) -> Checked<u64> {
    read_number(reader, 0..=MAX_SAFE_INTEGER).ok_or(NOT_SAFE_INTEGER)
}

#[inline(always)]
fn read_number(reader: &mut impl Input, range: RangeInclusive<u64>) -> Option<u64> {
    reader.number().filter(|number| range.contains(number))
}
