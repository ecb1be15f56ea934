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

pub(super) fn push_text(out: &mut Vec<u8>, prefix: &str, text: &str) {
    out.extend_from_slice(prefix.as_bytes());
    out.extend_from_slice(text.as_bytes());
}

pub(super) fn push_number(out: &mut Vec<u8>, prefix: &str, number: u64) {
    push_text(out, prefix, itoa::Buffer::new().format(number));
}

#[inline]
pub(super) fn uuid_bytes(random: u128) -> [u8; 16] {
    uuid::Builder::from_random_bytes(random.to_le_bytes()).into_uuid().into_bytes()
}

pub(super) fn uuid(random: u128) -> [u8; 36] {
    let mut text = [0; 36];
    uuid::Uuid::from_bytes(uuid_bytes(random)).hyphenated().encode_lower(&mut text);
    text
}
