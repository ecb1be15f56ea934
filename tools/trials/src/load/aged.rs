//! Aged data: the entries of events that happened before the ledger began.
//!
//! Each follows from its number, and its number can be read back from its id. So billions of them
//! can be loaded, retried, refunded and checked, and nobody has to hold them.

use super::Accounts;
use super::accounts::CURRENCY_COUNT;
use super::draft::{Draft, Side, uuid, uuid_bytes};
use crate::Stream;

/// The last twelve digits of an id are its number, scrambled. The others are a hash of it.
const NUMBER_BITS: u32 = 48;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;
const FACTOR: u64 = 0x9E37_79B9_7F4B;
const INVERSE_FACTOR: u64 = inverse(FACTOR);
/// So few of all numbers that most other ids are told apart without computing a hash.
pub(super) const MAX_AGED_ENTRIES: u64 = 1 << 40;

/// An applied transfer or payment within one currency, of which nothing has been refunded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AgedEntry {
    /// The event's stream.
    pub kind: Stream,
    /// The id of the wallet that paid.
    pub payer: u64,
    /// The id of the account that was paid.
    pub payee: u64,
    /// What was both debited and credited.
    pub amount: u64,
}

impl AgedEntry {
    /// The id of aged entry `number`: a version 4 UUID that looks as random as any.
    pub fn id(number: u64) -> [u8; 36] {
        uuid(id_bits(number))
    }

    /// The bytes that this id spells.
    #[inline]
    pub fn id_bytes(number: u64) -> [u8; 16] {
        uuid_bytes(id_bits(number))
    }

    /// The number of the aged entry that would have this id, however many there are.
    #[inline]
    pub fn number_of(id: &[u8]) -> Option<u64> {
        let id: &[u8; 36] = id.try_into().ok()?;
        let digits = |from: usize| unhex(*id[from..].first_chunk().expect("it is within the id"));
        let number = unscramble((digits(20) << 32 | digits(28)) & NUMBER_MASK);
        (number < MAX_AGED_ENTRIES && Self::id(number) == *id).then_some(number)
    }
}

impl Accounts {
    /// Aged entry `number`, which is less than [`Accounts::aged_entries`].
    pub fn aged_entry(self, number: u64) -> AgedEntry {
        let Draft { stream, payer, payee, .. } = self.aged_event(number, 0);
        let (from, to) = (Self::id(payer.account), Self::id(payee.account));
        AgedEntry { kind: stream, payer: from, payee: to, amount: payer.amount }
    }

    /// The event behind an aged entry, with no partition yet.
    pub(super) fn aged_event(self, number: u64, time_ms: u64) -> Draft {
        let draw = |which: u64, bound: u64| {
            let random = mix(number | which << NUMBER_BITS);
            ((u128::from(random) * u128::from(bound)) >> 64) as u64
        };
        let (stream, payee) = match draw(3, 100) {
            0..37 => (Stream::Transfers, draw(4, self.rich_wallets())),
            _ => (Stream::Payments, draw(4, self.merchants())),
        };
        let currency = payee % CURRENCY_COUNT;
        let mut payer = draw(5, self.rich_wallets()) / CURRENCY_COUNT * CURRENCY_COUNT + currency;
        if payer == payee {
            payer = (payer + CURRENCY_COUNT) % self.rich_wallets();
        }
        let side = |account| Side { account, currency, amount: 1 + draw(6, 1_000) };
        let (id, payer, payee) = (id_bits(number), side(payer), side(payee));
        Draft { stream, partition: 0, id, time_ms, payer, payee, payment: None }
    }
}

/// The value of eight hexadecimal digits. Any other byte counts as some digit.
#[inline]
fn unhex(text: [u8; 8]) -> u64 {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    let word = u64::from_be_bytes(text);
    let digits = ((word & (15 * ONES)) + 9 * (word >> 6 & ONES)) & (15 * ONES);
    let digits = (digits | digits >> 4) & 0x00FF_00FF_00FF_00FF;
    let digits = (digits | digits >> 8) & 0x0000_FFFF_0000_FFFF;
    (digits | digits >> 16) & 0xFFFF_FFFF
}

#[inline]
fn id_bits(number: u64) -> u128 {
    let last = (mix(number | 2 << NUMBER_BITS) << NUMBER_BITS | scramble(number)).swap_bytes();
    u128::from(last) << 64 | u128::from(mix(number | 1 << NUMBER_BITS))
}

/// SplitMix64's finalizer.
#[inline]
fn mix(bits: u64) -> u64 {
    let bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

#[inline]
fn scramble(number: u64) -> u64 {
    let stir = |bits: u64| fold(bits.wrapping_mul(FACTOR) & NUMBER_MASK);
    stir(stir(number + 1))
}

#[inline]
fn unscramble(bits: u64) -> u64 {
    let undo = |bits: u64| fold(bits).wrapping_mul(INVERSE_FACTOR) & NUMBER_MASK;
    undo(undo(bits)).wrapping_sub(1)
}

/// Its own inverse.
#[inline]
fn fold(bits: u64) -> u64 {
    bits ^ bits >> (NUMBER_BITS / 2)
}

/// By Newton's method, in which each step doubles the number of bits that are right.
const fn inverse(odd: u64) -> u64 {
    let mut inverse = odd;
    while odd.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
    }
    inverse
}
