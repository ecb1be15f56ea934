//! Exact numbers with a fixed count of decimal places.

use std::fmt::{self, Debug, Display};
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub, SubAssign};
use std::str::FromStr;

use num_bigint::BigInt;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::numbers;
use crate::rules::Rules;

/// Serde formats see a decimal under this name, cut off after one zero for each of its places.
const NAME: &str = "$ledgerline::Decimal.000000000000000000000000000000";
const MOST_PLACES: u8 = 30;
const STEM_BYTES: usize = NAME.len() - MOST_PLACES as usize;
/// Parquet's readers and most databases hold 38 digits.
const MOST_UNITS: u128 = 10u128.pow(38) - 1;
/// By the [first rules](Rules::First), a float gives no more units than these.
const MOST_UNITS_OF_FLOAT: u128 = 10u128.pow(15) - 1;
const OVERFLOW: &str = "a decimal has more than 38 digits";
const TOO_LONG_FOR_FLOAT: &str = "write a decimal of more than 15 digits as a string";

/// An exact number of up to 38 digits, `PLACES` of them after the point, like SQL's
/// `DECIMAL(38, PLACES)`. `PLACES` is at most 30.
///
/// In JSON it is written as a string. An event may also give it as a number. A value with more places is
/// refused, never rounded. A result of more than 38 digits panics, which rejects the event.
///
/// ```
/// # use ledgerline_api::Decimal;
/// let price: Decimal<2> = "19.9".parse()?;
/// let tax = (price * 3).times(Decimal::<3>::from_units(75));
/// assert_eq!((price * 3 + tax).to_string(), "64.18");
/// # Ok::<(), ledgerline_api::ParseDecimalError>(())
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Decimal<const PLACES: u8>(i128);

/// Text is not a [`Decimal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a plain number of up to 38 digits, at most {0} of them after a point")]
pub struct ParseDecimalError(pub(crate) u8);

impl<const PLACES: u8> Decimal<PLACES> {
    /// Zero, and the default.
    pub const ZERO: Self = Self(0);
    const NAME: &str = {
        assert!(PLACES <= MOST_PLACES, "a Decimal has at most 30 places");
        NAME.split_at(STEM_BYTES + PLACES as usize).0
    };

    /// So many of its smallest units: cents, if it has two places. It panics beyond 38 digits.
    pub const fn from_units(units: i128) -> Self {
        Self::checked(Some(units)).expect(OVERFLOW)
    }

    /// How many of its smallest units it is.
    pub const fn units(self) -> i128 {
        self.0
    }

    /// The sum, unless it has more than 38 digits.
    pub const fn checked_add(self, other: Self) -> Option<Self> {
        Self::checked(self.0.checked_add(other.0))
    }

    /// The product, with a half rounded to the even neighbour.
    #[must_use]
    pub fn times<const OTHER: u8>(self, factor: Decimal<OTHER>) -> Self {
        Self::scaled(self.0, factor.0, unit(OTHER))
    }

    /// The quotient, with a half rounded to the even neighbour. It panics if `divisor` is zero.
    #[must_use]
    pub fn divided_by<const OTHER: u8>(self, divisor: Decimal<OTHER>) -> Self {
        Self::scaled(self.0, unit(OTHER) * divisor.0.signum(), divisor.0.abs())
    }

    /// The same with other places, and a half rounded to the even neighbour.
    pub fn round<const OTHER: u8>(self) -> Decimal<OTHER> {
        let factor = unit(OTHER.saturating_sub(PLACES));
        Decimal::scaled(self.0, factor, unit(PLACES.saturating_sub(OTHER)))
    }

    /// `units * factor / divisor`, rounded once. The divisor is not negative.
    fn scaled(units: i128, factor: i128, divisor: i128) -> Self {
        let (floor, rest) = match units.checked_mul(factor) {
            Some(product) => (product.div_euclid(divisor), product.rem_euclid(divisor)),
            None => divide_wide_product(units, factor, divisor).expect(OVERFLOW),
        };
        Self::from_units(floor.saturating_add(((rest, floor & 1) > (divisor - rest, 0)).into()))
    }

    const fn checked(units: Option<i128>) -> Option<Self> {
        match units {
            Some(units) if units.unsigned_abs() <= MOST_UNITS => Some(Self(units)),
            _ => None,
        }
    }
}

/// The floor and the remainder, for a product that outgrows 128 bits. `None` if the floor does too.
#[inline(never)]
fn divide_wide_product(units: i128, factor: i128, divisor: i128) -> Option<(i128, i128)> {
    if Rules::are_first() {
        return None;
    }
    let product = BigInt::from(units) * factor;
    let rest = i128::try_from(&product % divisor).ok()?.rem_euclid(divisor);
    Some((((product - rest) / divisor).try_into().ok()?, rest))
}

fn unit(places: u8) -> i128 {
    10i128.checked_pow(places.into()).expect(OVERFLOW)
}

/// The places of the decimal that serde formats see under this name.
pub(crate) fn places_named(name: &str) -> Option<u8> {
    name.strip_prefix(&NAME[..STEM_BYTES])?.len().try_into().ok()
}

/// The units of a number that has `from` places as one with `to` places, if it loses no digit.
pub(crate) fn rescale(units: i128, from: u32, to: u8) -> Option<i128> {
    let units = match from.checked_sub(to.into()) {
        Some(extra) => 10i128.checked_pow(extra).filter(|it| units % it == 0).map(|it| units / it),
        None => units.checked_mul(10i128.checked_pow(u32::from(to) - from)?),
    };
    units.filter(|it| it.unsigned_abs() <= MOST_UNITS)
}

/// The units of a number in text. Only a negative exponent is read, as a spreadsheet writes a
/// positive one for a number that it has rounded.
pub fn parse(text: &str, places: u8) -> Option<i128> {
    let (number, shift) = match text.split_once(['e', 'E']) {
        Some((number, exponent)) => (number, exponent.strip_prefix('-')?.parse::<u8>().ok()?),
        None => (text, 0),
    };
    let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.is_empty() && fraction.is_empty() {
        return None;
    }
    let fraction = fraction.trim_end_matches('0');
    let append = |sum: i128, it: char| sum.checked_mul(10)?.checked_add(it.to_digit(10)?.into());
    let units = whole.chars().chain(fraction.chars()).try_fold(0, append)?;
    let from = u32::try_from(fraction.len() + usize::from(shift)).ok()?;
    rescale(if number.starts_with('-') { -units } else { units }, from, places)
}

/// The units of a float, if it has so few digits that it cannot have been rounded.
pub fn of_float(value: f64, places: u8, rules: Rules) -> Option<i128> {
    let units = parse(&numbers::unrounded_text(value)?, places)?;
    (rules != Rules::First || units.unsigned_abs() <= MOST_UNITS_OF_FLOAT).then_some(units)
}

/// Shows so many units of the last of these places.
pub fn format(units: i128, places: u8, formatter: &mut fmt::Formatter) -> fmt::Result {
    let places = usize::from(places);
    let mut digits = format!("{:01$}", units.unsigned_abs(), places + 1);
    if places > 0 {
        digits.insert(digits.len() - places, '.');
    }
    formatter.pad_integral(units >= 0, "", &digits)
}

impl<const PLACES: u8> From<i64> for Decimal<PLACES> {
    /// That whole number.
    fn from(whole: i64) -> Self {
        Decimal::<0>(whole.into()).round()
    }
}

impl<const PLACES: u8> Add for Decimal<PLACES> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.checked_add(other).expect(OVERFLOW)
    }
}

impl<const PLACES: u8> Sub for Decimal<PLACES> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(-other)
    }
}

impl<const PLACES: u8> Neg for Decimal<PLACES> {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl<const PLACES: u8> Mul<i64> for Decimal<PLACES> {
    type Output = Self;

    fn mul(self, count: i64) -> Self {
        self.times(Decimal::<0>(count.into()))
    }
}

impl<const PLACES: u8> AddAssign for Decimal<PLACES> {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl<const PLACES: u8> SubAssign for Decimal<PLACES> {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl<const PLACES: u8> Sum for Decimal<PLACES> {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        if Rules::are_first() {
            return terms.fold(Self::ZERO, Add::add);
        }
        // Only the whole sum has to fit, so that the order of its terms does not matter.
        let (mut sum, mut carried) = (0i128, BigInt::ZERO);
        for Self(units) in terms {
            sum = sum.checked_add(units).unwrap_or_else(|| {
                carried += sum;
                units
            });
        }
        if carried != BigInt::ZERO {
            sum = (carried + sum).try_into().expect(OVERFLOW);
        }
        Self::from_units(sum)
    }
}

impl<const PLACES: u8> FromStr for Decimal<PLACES> {
    type Err = ParseDecimalError;

    fn from_str(text: &str) -> Result<Self, ParseDecimalError> {
        parse(text, PLACES).map(Self).ok_or(ParseDecimalError(PLACES))
    }
}

impl<const PLACES: u8> Display for Decimal<PLACES> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        format(self.0, PLACES, formatter)
    }
}

impl<const PLACES: u8> Debug for Decimal<PLACES> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl<const PLACES: u8> Serialize for Decimal<PLACES> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => serializer.serialize_i128(self.0),
        }
    }
}

impl<'de, const PLACES: u8> Deserialize<'de> for Decimal<PLACES> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(Self::NAME, Units(PLACES)).map(Self)
    }
}

/// Reads the units of a decimal with so many places.
struct Units(u8);

impl Units {
    fn refusal<E: Error>(&self, found: impl Display) -> E {
        E::custom(format!("{}, found \"{:.80}\"", ParseDecimalError(self.0), found.to_string()))
    }
}

impl<'de> Visitor<'de> for Units {
    type Value = i128;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a decimal number")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<i128, D::Error> {
        if inner.is_human_readable() {
            return inner.deserialize_any(self);
        }
        let units = Decimal::<0>::checked(Some(i128::deserialize(inner)?));
        units.map(Decimal::units).ok_or_else(|| D::Error::custom(OVERFLOW))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<i128, E> {
        parse(text, self.0).ok_or_else(|| self.refusal(text))
    }

    fn visit_i64<E: Error>(self, whole: i64) -> Result<i128, E> {
        rescale(whole.into(), 0, self.0).ok_or_else(|| self.refusal(whole))
    }

    fn visit_u64<E: Error>(self, whole: u64) -> Result<i128, E> {
        rescale(whole.into(), 0, self.0).ok_or_else(|| self.refusal(whole))
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<i128, E> {
        if !Rules::are_first() {
            let text = numbers::text_behind(value).ok_or_else(|| E::custom(TOO_LONG_FOR_FLOAT))?;
            return self.visit_str(&text);
        }
        let units = of_float(value, self.0, Rules::First);
        units.ok_or_else(|| match parse(&value.to_string(), self.0) {
            Some(_) => E::custom(TOO_LONG_FOR_FLOAT),
            None => self.refusal(value),
        })
    }
}
