//! Exact decimals with PostgreSQL's scales: an integer, and how many of its digits are decimals.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::BigInt;

use crate::outcome::{Ran, Stop};
use crate::{Arena, Value};

const MAX_DIGITS: u32 = 1000;

/// An integer of any size. It is `Long` only if it does not fit an `i128`.
#[derive(Clone, Debug)]
enum Units {
    Short(i128),
    Long(BigInt),
}

impl Units {
    fn of(long: BigInt) -> Units {
        i128::try_from(&long).map_or(Units::Long(long), Units::Short)
    }

    fn long(&self) -> BigInt {
        match self {
            Units::Short(short) => BigInt::from(*short),
            Units::Long(long) => long.clone(),
        }
    }

    #[inline]
    fn combine(
        &self,
        other: &Units,
        short: impl Fn(i128, i128) -> Option<i128>,
        long: impl Fn(BigInt, BigInt) -> BigInt,
    ) -> Units {
        if let (Units::Short(left), Units::Short(right)) = (self, other)
            && let Some(result) = short(*left, *right)
        {
            return Units::Short(result);
        }
        Units::of(long(self.long(), other.long()))
    }

    fn power_of_ten(exponent: u32) -> Units {
        let long = || Units::Long(BigInt::from(10).pow(exponent));
        10_i128.checked_pow(exponent).map_or_else(long, Units::Short)
    }

    fn plus(&self, other: &Units) -> Units {
        self.combine(other, i128::checked_add, |left, right| left + right)
    }

    fn minus(&self, other: &Units) -> Units {
        self.combine(other, i128::checked_sub, |left, right| left - right)
    }

    fn times(&self, other: &Units) -> Units {
        self.combine(other, i128::checked_mul, |left, right| left * right)
    }

    fn quotient(&self, other: &Units) -> Units {
        self.combine(other, i128::checked_div, |left, right| left / right)
    }

    fn remainder(&self, other: &Units) -> Units {
        self.combine(other, i128::checked_rem, |left, right| left % right)
    }

    #[inline]
    fn shifted(&self, digits: u32) -> Units {
        if digits == 0 { self.clone() } else { self.times(&Units::power_of_ten(digits)) }
    }

    fn sign(&self) -> i128 {
        match self {
            Units::Short(short) => short.signum(),
            Units::Long(long) if *long < BigInt::ZERO => -1,
            Units::Long(_) => 1,
        }
    }

    fn magnitude(&self) -> Units {
        self.times(&Units::Short(self.sign()))
    }

    fn digits(&self) -> u32 {
        match self {
            Units::Short(short) => short.unsigned_abs().checked_ilog10().map_or(0, |log| log + 1),
            Units::Long(long) => long.magnitude().to_string().len() as u32,
        }
    }

    fn divided(&self, divisor: &Units, rounding: Rounding) -> Units {
        let remainder = self.remainder(divisor);
        let sign = remainder.sign() * divisor.sign();
        let moves = match rounding {
            Rounding::TowardZero => false,
            Rounding::Down => sign < 0,
            Rounding::Up => sign > 0,
            Rounding::HalfAway => {
                let remainder = remainder.magnitude();
                remainder.minus(&divisor.magnitude().minus(&remainder)).sign() >= 0
            }
        };
        self.quotient(divisor).plus(&Units::Short(if moves { sign } else { 0 }))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Rounding {
    HalfAway,
    TowardZero,
    Down,
    Up,
}

#[derive(Clone, Debug)]
pub(crate) struct Numeric {
    units: Units,
    scale: u32,
}

impl Numeric {
    /// The number that a value holds, if it holds one.
    #[inline]
    pub fn of(value: &Value) -> Option<Numeric> {
        let (units, scale) = match *value {
            Value::Int(integer) => (Units::Short(integer.into()), 0),
            Value::Numeric(bytes, scale) => (Units::Short(i128::from_le_bytes(bytes)), scale),
            Value::LongNumeric(bytes, scale) => {
                (Units::Long(BigInt::from_signed_bytes_le(bytes)), scale)
            }
            _ => return None,
        };
        Some(Numeric { units, scale: scale.into() })
    }

    /// Reads digits, with an optional minus and an optional point between digits.
    pub fn parse(text: &str) -> Option<Ran<'static, Numeric>> {
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, decimals) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = || whole.trim_start_matches('0').bytes().chain(decimals.bytes());
        if whole.is_empty() || unsigned.ends_with('.') || !digits().all(|c| c.is_ascii_digit()) {
            return None;
        }
        if digits().count() > MAX_DIGITS as usize {
            return Some(Err(Stop::TOO_LARGE));
        }
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let units = digits().fold(Units::Short(0), |units, digit| {
            units.times(&Units::Short(10)).plus(&Units::Short(sign * i128::from(digit - b'0')))
        });
        Some(Ok(Numeric { units, scale: decimals.len() as u32 }))
    }

    #[inline]
    pub fn value(self, arena: &Arena) -> Ran<'static, Value<'_>> {
        match &self.units {
            _ if self.scale > MAX_DIGITS => Err(Stop::TOO_LARGE),
            Units::Short(short) => Ok(Value::Numeric(short.to_le_bytes(), self.scale as u16)),
            Units::Long(_) if self.units.digits() > MAX_DIGITS => Err(Stop::TOO_LARGE),
            Units::Long(long) => {
                Ok(Value::LongNumeric(arena.bytes(&long.to_signed_bytes_le())?, self.scale as u16))
            }
        }
    }

    #[inline]
    fn aligned(&self, other: &Numeric, operation: fn(&Units, &Units) -> Units) -> Numeric {
        let scale = self.scale.max(other.scale);
        let left = self.units.shifted(scale - self.scale);
        Numeric { units: operation(&left, &other.units.shifted(scale - other.scale)), scale }
    }

    pub fn plus(&self, other: &Numeric) -> Numeric {
        self.aligned(other, Units::plus)
    }

    pub fn minus(&self, other: &Numeric) -> Numeric {
        self.aligned(other, Units::minus)
    }

    pub fn times(&self, other: &Numeric) -> Numeric {
        Numeric { units: self.units.times(&other.units), scale: self.scale + other.scale }
    }

    pub fn remainder(&self, divisor: &Numeric) -> Ran<'static, Numeric> {
        if divisor.units.sign() == 0 {
            return Err(Stop::DIVISION_BY_ZERO);
        }
        Ok(self.aligned(divisor, Units::remainder))
    }

    /// Has at least 16 significant digits, as PostgreSQL estimates them in base 10,000.
    pub fn quotient(&self, divisor: &Numeric) -> Ran<'static, Numeric> {
        if divisor.units.sign() == 0 {
            return Err(Stop::DIVISION_BY_ZERO);
        }
        let (position, group) = self.leading_group();
        let (divisor_position, divisor_group) = divisor.leading_group();
        let weight = position - divisor_position - i64::from(group <= divisor_group);
        let scale = (16 - 4 * weight).max(self.scale.max(divisor.scale).into());
        let scale = scale.min(MAX_DIGITS.into()) as u32;
        let dividend = self.units.shifted(scale + divisor.scale - self.scale);
        Ok(Numeric { units: dividend.divided(&divisor.units, Rounding::HalfAway), scale })
    }

    /// The position and value of the first nonzero group of four digits, counted from the point.
    fn leading_group(&self) -> (i64, i128) {
        let digits = i64::from(self.units.digits());
        if digits == 0 {
            return (0, 0);
        }
        let position = (digits - 1 - i64::from(self.scale)).div_euclid(4);
        let dropped = position * 4 + i64::from(self.scale);
        let units = self.units.magnitude().shifted((-dropped).max(0) as u32);
        match units.quotient(&Units::power_of_ten(dropped.max(0) as u32)) {
            Units::Short(group) => (position, group),
            Units::Long(_) => unreachable!("a group has four digits"),
        }
    }

    pub fn compare(&self, other: &Numeric) -> Ordering {
        self.minus(other).units.sign().cmp(&0)
    }

    pub fn magnitude(&self) -> Numeric {
        Numeric { units: self.units.magnitude(), scale: self.scale }
    }

    /// With exactly so many decimals. Negative places round to tens, hundreds and so on.
    pub fn rounded(&self, places: i64, rounding: Rounding) -> Numeric {
        // Beyond these bounds every number becomes zero, or too large.
        let places = places.clamp(-i64::from(MAX_DIGITS) - 1, i64::from(MAX_DIGITS) + 1);
        let dropped = i64::from(self.scale) - places;
        let units = match u32::try_from(dropped) {
            Ok(1..) => self.units.divided(&Units::power_of_ten(dropped as u32), rounding),
            _ => self.units.shifted(-dropped as u32),
        };
        Numeric { units: units.shifted((-places).max(0) as u32), scale: places.max(0) as u32 }
    }

    /// As a `numeric(precision, scale)` holds it.
    pub fn fitted(&self, precision: u8, scale: u8) -> Ran<'static, Numeric> {
        let rounded = self.rounded(scale.into(), Rounding::HalfAway);
        if rounded.units.digits() > precision.into() {
            Err(Stop::OUT_OF_RANGE)
        } else {
            Ok(rounded)
        }
    }

    /// How many units of this scale it is, or the nearest `i128`.
    pub fn saturating_units(&self, scale: u8, rounding: Rounding) -> i128 {
        match self.rounded(scale.into(), rounding).units {
            Units::Short(short) => short,
            long => long.sign() * i128::MAX,
        }
    }

    pub fn integer(&self) -> Ran<'static, i64> {
        match self.rounded(0, Rounding::HalfAway).units {
            Units::Short(short) => i64::try_from(short).map_err(|_| Stop::OUT_OF_RANGE),
            Units::Long(_) => Err(Stop::OUT_OF_RANGE),
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut buffer = itoa::Buffer::new();
        let long_digits;
        let digits = match &self.units {
            Units::Short(short) => buffer.format(short.unsigned_abs()),
            Units::Long(long) => {
                long_digits = long.magnitude().to_string();
                &long_digits
            }
        };
        let scale = self.scale as usize;
        let (whole, decimals) = digits.split_at(digits.len().saturating_sub(scale));
        write!(out, "{}{whole:0>1}", if self.units.sign() < 0 { "-" } else { "" })?;
        if scale == 0 { Ok(()) } else { write!(out, ".{decimals:0>scale$}") }
    }
}
