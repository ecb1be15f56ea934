//! How an event ends.

use std::borrow::Cow;

use crate::Row;

/// An event that was rejected, and whose writes, records and timers must be undone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal<'a> {
    /// A raised reason, a constraint's name, or the name of one of PostgreSQL's conditions.
    pub reason: &'a str,
    /// Free text.
    pub detail: Option<Cow<'a, str>>,
}

/// How a procedure returned. Its writes, records and timers are kept either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict<'a> {
    /// With a value for each of [`Stream::outputs`](crate::Stream::outputs).
    Applied(Row<'a>),
    /// With this in `OUT _reason`.
    Rejected(&'a str),
}

/// Why evaluation stopped. It is small, because every expression can return one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stop<'a>(pub &'a str);

pub(crate) type Ran<'a, T> = Result<T, Stop<'a>>;

impl Stop<'static> {
    pub const OUT_OF_RANGE: Self = Stop("numeric_value_out_of_range");
    pub const DIVISION_BY_ZERO: Self = Stop("division_by_zero");
    pub const NULL_NOT_ALLOWED: Self = Stop("null_value_not_allowed");
    pub const TOO_LARGE: Self = Stop("too_large");
}

impl<'a> Refusal<'a> {
    pub(crate) fn malformed(detail: impl Into<Cow<'a, str>>) -> Self {
        Refusal { reason: "malformed", detail: Some(detail.into()) }
    }
}

impl<'a> From<Stop<'a>> for Refusal<'a> {
    fn from(stop: Stop<'a>) -> Self {
        Refusal { reason: stop.0, detail: None }
    }
}
