//! Decimals, whose digits both formats hold as one big-endian number in two's complement.

use ledgerline_api::Token;
use ledgerline_api::erased::format_decimal;

use crate::Unreadable;

pub(crate) const MOST_PLACES: u8 = 38;

/// Appends a decimal as text.
pub(crate) fn read(digits: &[u8], places: u64, out: &mut Vec<u8>) -> Result<(), Unreadable> {
    let sign = -i128::from(digits.first().is_some_and(|&byte| byte >= 0x80));
    let append = |sum: i128, &byte: &u8| sum.checked_mul(256)?.checked_add(byte.into());
    let units = digits.iter().try_fold(sign, append).filter(|_| places <= MOST_PLACES.into());
    let units = units.ok_or("a decimal in it has over 38 digits")?;
    let text = std::fmt::from_fn(|it| format_decimal(units, places as u8, it)).to_string();
    Token::Text(text.as_bytes()).write(out);
    Ok(())
}

/// A decimal's digits, in as few bytes as hold them but at least `least_bytes`.
pub(crate) fn digits(units: i128, least_bytes: usize) -> Vec<u8> {
    let bits = 129 - (units ^ units >> 127).leading_zeros() as usize;
    let bytes = 0..bits.div_ceil(8).max(least_bytes);
    bytes.rev().map(|byte| (units >> (8 * byte).min(127)) as u8).collect()
}
