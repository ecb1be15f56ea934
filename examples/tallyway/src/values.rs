//! Account ids, currencies and event ids: always valid, never on the heap, and small when stored.

use std::fmt::{self, Debug, Display, Formatter};
use std::ops::Range;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The largest integer that every JSON reader holds exactly.
pub(crate) const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;
const ACCOUNT_ID_BYTES: usize = 7;

/// The number of a wallet or of a merchant, from 0 to 2^53 - 1.
///
/// It is stored as seven plain bytes, which are much quicker to write than a long varint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountId(pub(crate) u64);

impl TryFrom<u64> for AccountId {
    type Error = &'static str;

    #[inline]
    fn try_from(number: u64) -> Result<Self, Self::Error> {
        if number <= MAX_SAFE_INTEGER {
            Ok(Self(number))
        } else {
            Err("an account id is at most 2^53 - 1")
        }
    }
}

impl From<AccountId> for u64 {
    #[inline]
    fn from(id: AccountId) -> u64 {
        id.0
    }
}

impl Serialize for AccountId {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_u64(self.0)
        } else {
            serializer.serialize_bytes(&self.0.to_le_bytes()[..ACCOUNT_ID_BYTES])
        }
    }
}

impl<'de> Deserialize<'de> for AccountId {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = if deserializer.is_human_readable() {
            u64::deserialize(deserializer)?
        } else {
            deserializer.deserialize_bytes(Checked("seven bytes", |stored: &[u8]| {
                // Widening the bytes in memory would stall the processor.
                let stored: &[u8; ACCOUNT_ID_BYTES] = stored.try_into().ok()?;
                let half = |bytes: &[u8; 4]| u64::from(u32::from_le_bytes(*bytes));
                Some(half(stored.first_chunk()?) | half(stored.last_chunk()?) << 24)
            }))?
        };
        number.try_into().map_err(Error::custom)
    }
}

/// Three capital letters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Currency([u8; 3]);

impl Currency {
    /// The currency with this code, if it is three capital letters.
    #[inline]
    pub fn new(code: &[u8]) -> Option<Self> {
        let code: [u8; 3] = code.try_into().ok()?;
        code.iter().all(u8::is_ascii_uppercase).then_some(Self(code))
    }
}

impl Debug for Currency {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str(ascii(&self.0))
    }
}

impl Serialize for Currency {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(ascii(&self.0))
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Currency {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "three capital letters";
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(Checked(EXPECTED, Self::new))
        } else {
            Self::new(&<[u8; 3]>::deserialize(deserializer)?).ok_or_else(|| Error::custom(EXPECTED))
        }
    }
}

const MAX_ID_BYTES: usize = 64;
const UUID_BYTES: usize = 16;
const UUID_TEXT_BYTES: usize = 36;
/// Where each of a UUID's five groups is in its text, and among its 32 digits.
const UUID_GROUPS: [(Range<usize>, Range<usize>); 5] =
    [(0..8, 0..8), (9..13, 8..12), (14..18, 12..16), (19..23, 16..20), (24..36, 20..32)];
const UUID_DASHES: [usize; 4] = [8, 13, 18, 23];
/// The two digits of each byte.
const HEX_PAIRS: [[u8; 2]; 256] = {
    let (mut pairs, mut byte) = ([[0; 2]; 256], 0);
    while byte < pairs.len() {
        pairs[byte] = [b"0123456789abcdef"[byte / 16], b"0123456789abcdef"[byte % 16]];
        byte += 1;
    }
    pairs
};

/// The id of an event: 1 to 64 characters of `A-Z a-z 0-9 _ . : -`.
///
/// Ids are most of a ledger's size, so a UUID in its usual lower-case spelling is stored as its
/// 16 bytes. Any other id is stored as its text, with a zero byte added if that has 16 characters.
/// So the length tells the two forms apart, and no two ids are stored alike.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct EventId {
    length: u8,
    /// Zero past `length`.
    stored: [u8; MAX_ID_BYTES],
}

impl EventId {
    /// The id with this text, if the text is legal.
    #[inline]
    pub fn new(text: &[u8]) -> Option<Self> {
        if let Some(uuid) = parse_uuid(text) {
            return Self::from_stored(&uuid);
        }
        if !text.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_.:-".contains(byte)) {
            return None;
        }
        let mut id = Self::from_stored(text)?;
        id.length += u8::from(text.len() == UUID_BYTES);
        Some(id)
    }

    #[inline]
    fn from_stored(bytes: &[u8]) -> Option<Self> {
        let mut stored = [0; MAX_ID_BYTES];
        stored.get_mut(..bytes.len())?.copy_from_slice(bytes);
        (!bytes.is_empty()).then_some(Self { length: bytes.len() as u8, stored })
    }

    /// Like [`from_stored`](Self::from_stored), for bytes that may not have come from an id.
    #[inline]
    fn from_unchecked(bytes: &[u8]) -> Option<Self> {
        if bytes.len() == UUID_BYTES {
            return Self::from_stored(bytes);
        }
        Self::new(bytes.strip_suffix(&[0]).unwrap_or(bytes)).filter(|id| id.stored() == bytes)
    }

    #[inline]
    fn stored(&self) -> &[u8] {
        &self.stored[..usize::from(self.length)]
    }

    #[inline]
    fn with_text<T>(&self, read: impl FnOnce(&str) -> T) -> T {
        let stored = self.stored();
        match stored.try_into() {
            Ok(uuid) => read(ascii(&spell_uuid(uuid))),
            Err(_) => read(ascii(stored.strip_suffix(&[0]).unwrap_or(stored))),
        }
    }
}

/// Its loops have no branches or tables, so that they compile to vector instructions.
#[inline]
fn parse_uuid(text: &[u8]) -> Option<[u8; UUID_BYTES]> {
    let text: &[u8; UUID_TEXT_BYTES] = text.try_into().ok()?;
    let mut digits = [0_u8; 2 * UUID_BYTES];
    for (in_text, in_digits) in UUID_GROUPS {
        digits[in_digits].copy_from_slice(&text[in_text]);
    }
    let mut is_uuid = UUID_DASHES.iter().all(|&dash| text[dash] == b'-');
    for digit in &mut digits {
        let (decimal, letter) = (digit.wrapping_sub(b'0'), digit.wrapping_sub(b'a'));
        is_uuid &= (decimal < 10) | (letter < 6);
        *digit = decimal.min(letter.wrapping_add(10));
    }
    let mut uuid = [0; UUID_BYTES];
    for (byte, pair) in uuid.iter_mut().zip(digits.as_chunks().0) {
        let pair = u16::from_le_bytes(*pair);
        *byte = (pair << 4 | pair >> 8) as u8;
    }
    is_uuid.then_some(uuid)
}

#[inline]
fn spell_uuid(uuid: &[u8; UUID_BYTES]) -> [u8; UUID_TEXT_BYTES] {
    let mut digits = [0; 2 * UUID_BYTES];
    for (&byte, pair) in uuid.iter().zip(digits.as_chunks_mut().0) {
        *pair = HEX_PAIRS[usize::from(byte)];
    }
    let mut text = [b'-'; UUID_TEXT_BYTES];
    for (in_text, in_digits) in UUID_GROUPS {
        text[in_text].copy_from_slice(&digits[in_digits]);
    }
    text
}

impl Display for EventId {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.with_text(|text| formatter.write_str(text))
    }
}

impl Debug for EventId {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl Serialize for EventId {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.with_text(|text| serializer.serialize_str(text))
        } else {
            serializer.serialize_bytes(self.stored())
        }
    }
}

impl<'de> Deserialize<'de> for EventId {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const EXPECTED: &str = "1 to 64 characters of A-Z a-z 0-9 _ . : -";
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(Checked(EXPECTED, Self::new))
        } else {
            deserializer.deserialize_bytes(Checked(EXPECTED, Self::from_unchecked))
        }
    }
}

/// Passes text or bytes to a constructor, and says what was expected if that refuses them.
struct Checked<F>(&'static str, F);

impl<T, F: Fn(&[u8]) -> Option<T>> Visitor<'_> for Checked<F> {
    type Value = T;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str(self.0)
    }

    #[inline]
    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        self.1(text.as_bytes()).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }

    #[inline]
    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<T, E> {
        self.1(bytes).ok_or_else(|| E::invalid_value(Unexpected::Bytes(bytes), &self))
    }
}

#[inline]
fn ascii(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("currencies and ids are checked to be ASCII")
}
