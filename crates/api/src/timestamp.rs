//! A moment in calendar time.

use std::fmt::{self, Debug, Display};
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, FixedOffset, SecondsFormat};
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::rules::Rules;

const EXPECTED: &str = "a time with its offset from UTC, such as 2027-01-08T15:04:05Z";

/// A moment in UTC, to the microsecond, in the years 0 to 9999. Arithmetic stops at those ends.
///
/// In JSON and CSV it is RFC 3339 text. Parsing drops any digits beyond the microsecond.
///
/// ```
/// # use std::time::Duration;
/// # use ledgerline_api::Timestamp;
/// let noon: Timestamp = "2027-01-08T13:00:00+01:00".parse()?;
/// assert_eq!((noon + Duration::from_millis(1500)).to_string(), "2027-01-08T12:00:01.500Z");
/// # Ok::<(), ledgerline_api::ParseTimestampError>(())
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(i64);

/// Text is not a [`Timestamp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {EXPECTED}")]
pub struct ParseTimestampError;

impl Timestamp {
    /// The start of 1970, and the default.
    pub const UNIX_EPOCH: Timestamp = Timestamp(0);
    /// The start of the year 0.
    pub const MIN: Timestamp = Timestamp(-62_167_219_200_000_000);
    /// The end of the year 9999.
    pub const MAX: Timestamp = Timestamp(253_402_300_799_999_999);
    /// The name under which serde formats see it.
    pub(crate) const NAME: &str = "$ledgerline::Timestamp";

    /// So many microseconds after the start of 1970.
    pub const fn from_unix_micros(micros: i64) -> Timestamp {
        match micros {
            _ if micros < Self::MIN.0 => Self::MIN,
            _ if micros > Self::MAX.0 => Self::MAX,
            _ => Timestamp(micros),
        }
    }

    /// So many milliseconds after the start of 1970.
    pub const fn from_unix_millis(millis: i64) -> Timestamp {
        Self::from_unix_micros(millis.saturating_mul(1000))
    }

    /// The microseconds since the start of 1970.
    pub const fn unix_micros(self) -> i64 {
        self.0
    }

    /// The milliseconds since the start of 1970, rounded down.
    pub const fn unix_millis(self) -> i64 {
        self.0.div_euclid(1000)
    }

    /// The time since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros((self.0 - earlier.0).try_into().unwrap_or(0))
    }

    /// Reads RFC 3339 or SQL's spelling, and says whether no digit was dropped.
    pub(crate) fn parse(text: &str) -> Option<(Timestamp, bool)> {
        // chrono would take `27-01-08` for a day in the year 27.
        if text.trim_start().find('-')? < 4 && !Rules::are_first() {
            return None;
        }
        // PostgreSQL and DuckDB leave out the offset's minutes.
        let as_sql = |_| DateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f%#z");
        let time = text.parse::<DateTime<FixedOffset>>().or_else(as_sql).ok()?;
        let is_exact = time.timestamp_subsec_nanos().is_multiple_of(1000);
        Some((Self::checked(time.timestamp_micros())?, is_exact))
    }

    fn checked(micros: i64) -> Option<Timestamp> {
        Some(Self::from_unix_micros(micros)).filter(|it| it.0 == micros)
    }
}

fn micros_of(span: Duration) -> i64 {
    span.as_micros().try_into().unwrap_or(i64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, span: Duration) -> Timestamp {
        Self::from_unix_micros(self.0.saturating_add(micros_of(span)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, span: Duration) -> Timestamp {
        Self::from_unix_micros(self.0.saturating_sub(micros_of(span)))
    }
}

impl FromStr for Timestamp {
    type Err = ParseTimestampError;

    fn from_str(text: &str) -> Result<Timestamp, ParseTimestampError> {
        Self::parse(text).map(|(time, _)| time).ok_or(ParseTimestampError)
    }
}

impl Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let time = DateTime::from_timestamp_micros(self.0).expect("its year has four digits");
        formatter.pad(&time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
    }
}

impl Debug for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => serializer.serialize_i64(self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        deserializer.deserialize_newtype_struct(Self::NAME, TimestampVisitor)
    }
}

struct TimestampVisitor;

impl<'de> Visitor<'de> for TimestampVisitor {
    type Value = Timestamp;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(EXPECTED)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<Timestamp, D::Error> {
        if inner.is_human_readable() {
            return inner.deserialize_str(self);
        }
        let time = Timestamp::checked(i64::deserialize(inner)?);
        time.ok_or_else(|| D::Error::custom("the time is out of range"))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Timestamp, E> {
        text.parse().map_err(|error| E::custom(format!("{error}, found \"{text:.80}\"")))
    }
}
