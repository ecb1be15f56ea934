//! Reading JSON numbers exactly. A decimal needs a number's text, of which serde passes on only a double.
//!
//! Under `flatten`, `tag` and `untagged`, serde has made that double before it knows the field's type,
//! so no deserializer could hand the text over. Instead, an event in which a decimal has met a double
//! is searched for numbers that their doubles misstate. If it has any, it is parsed again with those
//! numbers' texts at hand.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, IgnoredAny};

use crate::rules::Rules;
use crate::{Fields, short};

/// A double keeps any 15 digits.
const DIGITS_OF_DOUBLE: usize = 15;

/// The text behind each double, by its bits. It is `None` if different numbers share that double.
type Texts = BTreeMap<u64, Option<String>>;

thread_local! {
    static HAS_MET_DOUBLE: Cell<bool> = const { Cell::new(false) };
    static TEXTS: RefCell<Texts> = const { RefCell::new(Texts::new()) };
}

/// Parses JSON, with the nearest double for each number.
///
/// `serde_json` can miss that by a bit. Its feature that mends this would change the replay of older
/// batches, so an event with such a number is parsed again, by a fork that has the feature on.
pub(crate) fn from_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    // Checking all the text at once is much quicker than checking each string.
    let parsed = match short::text(json)
        .map_or_else(|| serde_json::from_slice(json), serde_json::from_str)
    {
        Ok(parsed) => parsed,
        Err(error) => return with_largest_double(json).ok_or(error),
    };
    let is_missed =
        |text| !is_short(text) && doubles_of(text).is_some_and(|[given, nearest]| given != nearest);
    if Rules::are_first() || !json_numbers(json).any(is_missed) {
        return Ok(parsed);
    }
    // The fork cannot make a `serde_json::value::RawValue`.
    Ok(serde_json_lenient::from_slice(json).unwrap_or(parsed))
}

/// Parses JSON in which `serde_json` has missed the largest double, and so found a number out of range.
#[cold]
fn with_largest_double<T: DeserializeOwned>(json: &[u8]) -> Option<T> {
    let is_missed = |text: &str| {
        text.parse::<serde_json::Number>().is_err() && text.parse().is_ok_and(f64::is_finite)
    };
    // The fork would also take comments and trailing commas.
    let is_json = || serde_json::from_slice::<IgnoredAny>(json).is_ok();
    let is_wanted = !Rules::are_first() && is_json() && json_numbers(json).any(is_missed);
    is_wanted.then(|| serde_json_lenient::from_slice(json).ok())?
}

/// Whether every parser finds the nearest double for this number, and that keeps its digits.
#[inline]
fn is_short(text: &str) -> bool {
    text.len() <= DIGITS_OF_DOUBLE && !text.bytes().any(|byte| matches!(byte, b'e' | b'E'))
}

/// The double that `serde_json` makes of a number, and the nearest one. An integer of 64 bits has none.
fn doubles_of(text: &str) -> Option<[f64; 2]> {
    let number = text.parse().ok().filter(serde_json::Number::is_f64)?;
    Some([number.as_f64()?, text.parse().ok()?])
}

/// What `parse` makes of `event`, when each decimal in it is read from its number's text.
#[inline]
pub(crate) fn exactly<T>(event: &[u8], parse: impl Fn() -> T) -> T {
    forget_doubles();
    let mut parsed = parse();
    mend(&mut parsed, event, parse);
    parsed
}

/// The first half of [`exactly`], for a caller that parses in between.
#[inline(always)]
pub(crate) fn forget_doubles() {
    HAS_MET_DOUBLE.set(false);
}

/// Its second half.
#[inline(always)]
pub(crate) fn mend<T>(parsed: &mut T, event: &[u8], parse: impl Fn() -> T) {
    if HAS_MET_DOUBLE.get()
        && let Some(again) = parse_again(event, parse)
    {
        *parsed = again;
    }
}

#[inline(never)]
fn parse_again<T>(event: &[u8], parse: impl Fn() -> T) -> Option<T> {
    struct ForgetTexts;
    impl Drop for ForgetTexts {
        fn drop(&mut self) {
            TEXTS.take();
        }
    }

    if Fields::of(event).is_some() || json_numbers(event).all(is_short) {
        return None;
    }
    let mut texts = Texts::new();
    for text in json_numbers(event) {
        for double in doubles_of(text).into_iter().flatten() {
            let plain = Some(without_exponent(text).unwrap_or_else(|| text.into()));
            let known = texts.entry(double.to_bits()).or_insert_with(|| plain.clone());
            if *known != plain {
                *known = None;
            }
        }
    }
    TEXTS.set(texts);
    let _forget = ForgetTexts;
    Some(parse())
}

/// The number that was sent as this double, unless it may have been rounded on its way.
pub(crate) fn text_behind(double: f64) -> Option<String> {
    HAS_MET_DOUBLE.set(true);
    let known = TEXTS.with_borrow(|texts| texts.get(&double.to_bits()).cloned());
    known.unwrap_or_else(|| unrounded_text(double))
}

/// A double's digits, if they are so few that it cannot have been rounded.
pub(crate) fn unrounded_text(double: f64) -> Option<String> {
    let text = double.to_string();
    let digits = text.bytes().filter(u8::is_ascii_digit).skip_while(|&digit| digit == b'0');
    (digits.count() <= DIGITS_OF_DOUBLE).then_some(text)
}

/// The text of each number in valid JSON, in order.
pub fn json_numbers(mut json: &[u8]) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        while !matches!(json.first()?, b'-' | b'0'..=b'9') {
            if *json.split_off_first()? == b'"' {
                json = after_string(json)?;
            }
        }
        let is_part = |byte: &&u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
        short::text(json.split_off(..json.iter().take_while(is_part).count())?)
    })
}

/// What follows a string whose opening quote has been taken.
#[inline]
fn after_string(mut json: &[u8]) -> Option<&[u8]> {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    loop {
        while let Some((word, rest)) = json.split_first_chunk() {
            // The lowest byte whose top bit this sets is the first that equals `byte`.
            let find = |byte: u8| {
                let difference = u64::from_le_bytes(*word) ^ (EACH * u64::from(byte));
                difference.wrapping_sub(EACH) & !difference & (EACH * 0x80)
            };
            match find(b'"') | find(b'\\') {
                0 => json = rest,
                found => {
                    json = &json[found.trailing_zeros() as usize / 8..];
                    break;
                }
            }
        }
        match *json.split_off_first()? {
            b'"' => return Some(json),
            byte => _ = json.split_off(..usize::from(byte == b'\\'))?,
        }
    }
}

/// A number in plain digits, the same for all its spellings. `None` if it is none, or far beyond any decimal.
pub fn without_exponent(text: &str) -> Option<String> {
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let sign = if number.starts_with('-') { "-" } else { "" };
    let number = number.strip_prefix(['-', '+']).unwrap_or(number);
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let all = [whole, fraction].concat();
    if all.is_empty() || !all.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let from_first = all.trim_start_matches('0');
    let digits = from_first.trim_end_matches('0');
    if digits.is_empty() {
        return Some("0".into());
    }
    let before_point =
        from_first.len() as i64 - fraction.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
    let width = usize::from(u8::try_from(before_point.abs()).ok()?);
    Some(match digits.split_at_checked(width) {
        _ if before_point <= 0 => format!("{sign}0.{:0<width$}{digits}", ""),
        Some((whole, fraction)) if !fraction.is_empty() => format!("{sign}{whole}.{fraction}"),
        _ => format!("{sign}{digits:0<width$}"),
    })
}
