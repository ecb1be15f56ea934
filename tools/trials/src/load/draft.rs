//! A generated event, before and as it becomes JSON.

use super::Accounts;
use crate::Stream;

/// An event that is ready to be written out.
#[derive(Clone, Copy, Debug)]
pub struct Draft {
    /// The stream that it belongs in.
    pub stream: Stream,
    /// Its partition: by payer wallet, or for a refund by payment id.
    pub partition: u32,
    pub(super) id: u128,
    /// Milliseconds since 1970.
    pub time_ms: u64,
    /// Who pays, and how much.
    pub payer: Side,
    /// Who is paid, and how much.
    pub payee: Side,
    pub(super) payment: Option<u128>,
}

/// An account's number, and what the event takes from it or gives to it.
#[derive(Clone, Copy, Debug)]
pub struct Side {
    /// The number from which [`Accounts::id`] makes the id.
    pub account: u64,
    /// An index into the currencies.
    pub currency: u64,
    /// Minor units.
    pub amount: u64,
}

impl Draft {
    /// The event's id: a version 4 UUID.
    #[inline]
    pub fn id(&self) -> [u8; 36] {
        uuid(self.id)
    }

    /// The UUIDs of the event and of the payment that it refunds, as numbers.
    pub fn id_numbers(&self) -> (u128, Option<u128>) {
        let number = |id| u128::from_be_bytes(uuid_bytes(id));
        (number(self.id), self.payment.map(number))
    }

    /// The event as JSON on one line.
    pub fn json(&self) -> String {
        let mut json = Vec::new();
        self.write_json(&mut json);
        String::from_utf8(json).expect("events are ASCII")
    }

    /// Appends the event as JSON, with no line end.
    pub fn write_json(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(br#"{"id":""#);
        out.extend_from_slice(&self.id());
        push_number(out, r#"","time":"#, self.time_ms);
        if let Some(payment) = self.payment {
            out.extend_from_slice(br#","payment":""#);
            out.extend_from_slice(&uuid(payment));
            out.push(b'"');
        }
        let (payer_field, payee_field) = self.stream.party_fields();
        for (field, side) in [(payer_field, self.payer), (payee_field, self.payee)] {
            push_text(out, r#",""#, field);
            push_number(out, r#"":"#, Accounts::id(side.account));
        }
        push_number(out, r#","amount":"#, self.payer.amount);
        push_text(out, r#","currency":""#, Accounts::currency(self.payer.currency));
        if self.crosses_currencies() {
            push_text(out, r#"","fx":{"currency":""#, Accounts::currency(self.payee.currency));
            push_number(out, r#"","amount":"#, self.payee.amount);
            out.extend_from_slice(b"}}");
        } else {
            out.extend_from_slice(br#""}"#);
        }
    }

    /// As [`write_json`](Self::write_json), but a refund names only its payment and its amount.
    pub fn write_json_by_payment(&self, out: &mut Vec<u8>) {
        let Some(payment) = self.payment else { return self.write_json(out) };
        let parts: [&[u8]; 4] = [br#"{"id":""#, &self.id(), br#"","payment":""#, &uuid(payment)];
        parts.iter().for_each(|part| out.extend_from_slice(part));
        push_number(out, r#"","amount":"#, self.payer.amount);
        out.push(b'}');
    }

    /// Whether the event has `fx`.
    pub fn crosses_currencies(&self) -> bool {
        self.payer.currency != self.payee.currency
    }
}

#[inline(always)]
pub(super) fn push_text(out: &mut Vec<u8>, prefix: &str, text: &str) {
    out.extend_from_slice(prefix.as_bytes());
    out.extend_from_slice(text.as_bytes());
}

#[inline(always)]
pub(super) fn push_number(out: &mut Vec<u8>, prefix: &str, number: u64) {
    push_text(out, prefix, itoa::Buffer::new().format(number));
}

#[inline]
pub(super) fn uuid_bytes(random: u128) -> [u8; 16] {
    uuid::Builder::from_random_bytes(random.to_le_bytes()).into_uuid().into_bytes()
}

/// The UUID's text.
#[inline(always)]
pub(super) fn uuid(random: u128) -> [u8; 36] {
    let number = u128::from_be_bytes(uuid_bytes(random));
    let (first, second) = (hex((number >> 96) as u32), hex((number >> 64) as u32));
    let (third, last) = (hex((number >> 32) as u32), hex(number as u32));
    let mut text = [b'-'; 36];
    text[..8].copy_from_slice(&first);
    text[9..13].copy_from_slice(&second[..4]);
    text[14..18].copy_from_slice(&second[4..]);
    text[19..23].copy_from_slice(&third[..4]);
    text[24..28].copy_from_slice(&third[4..]);
    text[28..].copy_from_slice(&last);
    text
}

/// Spreads the digits over the bytes of a word, and spells them all at once.
#[inline]
fn hex(number: u32) -> [u8; 8] {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    let digits = (u64::from(number) | u64::from(number) << 16) & 0x0000_FFFF_0000_FFFF;
    let digits = (digits | digits << 8) & 0x00FF_00FF_00FF_00FF;
    let digits = (digits | digits << 4) & (15 * ONES);
    let letters = ((digits + 6 * ONES) >> 4) & ONES;
    (digits + u64::from(b'0') * ONES + letters * u64::from(b'a' - b'0' - 10)).to_be_bytes()
}

#[test]
fn a_uuid_is_spelled_as_the_library_spells_it() {
    for random in (0..10_000u64).map(|it| xxhash_rust::xxh3::xxh3_128(&it.to_le_bytes())) {
        let expected = uuid::Uuid::from_bytes(uuid_bytes(random)).hyphenated().to_string();
        assert_eq!(uuid(random), expected.as_bytes());
    }
}
