//! Decimals, whose digits both formats hold as one big-endian number in two's complement.

use ledgerline_api::Token;
use ledgerline_api::erased::format_decimal;
use num_bigint::BigInt;

use crate::{Rules, Unreadable};

pub(crate) const MOST_PLACES: u8 = 38;
/// These hold any decimal that PostgreSQL can declare, and bound the time that printing one takes.
const MOST_WIDE_BYTES: usize = 512;
pub(crate) const MOST_WIDE_PLACES: u32 = 1000;

/// Appends a decimal as text. One beyond all bounds stays bytes, which only an event that reads it refuses.
pub(crate) fn read(
    digits: &[u8],
    places: i64,
    rules: Rules,
    out: &mut Vec<u8>,
) -> Result<(), Unreadable> {
    let text = match narrow_text(digits, places) {
        None if rules == Rules::First => return Err("a decimal in it has over 38 digits"),
        None => wide_text(digits, places),
        text => text,
    };
    text.as_ref().map_or(Token::Bytes(digits), |text| Token::Text(text.as_bytes())).write(out);
    Ok(())
}

fn narrow_text(digits: &[u8], places: i64) -> Option<String> {
    let places = u8::try_from(places).ok().filter(|&places| places <= MOST_PLACES)?;
    let sign = -i128::from(digits.first().is_some_and(|&byte| byte >= 0x80));
    let append = |sum: i128, &byte: &u8| sum.checked_mul(256)?.checked_add(byte.into());
    let units = digits.iter().try_fold(sign, append)?;
    Some(std::fmt::from_fn(|formatter| format_decimal(units, places, formatter)).to_string())
}

/// It has no zeros at the end of its fraction.
#[cold]
fn wide_text(digits: &[u8], places: i64) -> Option<String> {
    if digits.len() > MOST_WIDE_BYTES || places.unsigned_abs() > MOST_WIDE_PLACES.into() {
        return None;
    }
    let units = BigInt::from_signed_bytes_be(digits) * BigInt::from(10).pow(-places.min(0) as u32);
    let (sign, places) = (if units < BigInt::ZERO { "-" } else { "" }, places.max(0) as usize);
    let all = format!("{:01$}", units.magnitude(), places + 1);
    let (whole, fraction) = all.split_at(all.len() - places);
    Some(match fraction.trim_end_matches('0') {
        "" => format!("{sign}{whole}"),
        fraction => format!("{sign}{whole}.{fraction}"),
    })
}

/// As [`digits`], with so many zeros after those of `units`.
pub(crate) fn shifted_digits(units: i128, zeros: u32, least_bytes: usize) -> Vec<u8> {
    if zeros == 0 {
        return digits(units, least_bytes);
    }
    let digits = (BigInt::from(10).pow(zeros) * units).to_signed_bytes_be();
    let sign = if units < 0 { u8::MAX } else { 0 };
    [vec![sign; least_bytes.saturating_sub(digits.len())], digits].concat()
}

/// A decimal's digits, in as few bytes as hold them but at least `least_bytes`.
pub(crate) fn digits(units: i128, least_bytes: usize) -> Vec<u8> {
    let bits = 129 - (units ^ units >> 127).leading_zeros() as usize;
    let bytes = 0..bits.div_ceil(8).max(least_bytes);
    bytes.rev().map(|byte| (units >> (8 * byte).min(127)) as u8).collect()
}
