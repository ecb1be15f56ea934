//! Operators on values that are neither NULL nor unknown. The compiler has checked their types.

use std::cmp::Ordering;

use chrono::{DateTime, Datelike};

use crate::code::{Arithmetic, Binary, Comparison, Unary, Width};
use crate::numeric::Numeric;
use crate::outcome::{Ran, Stop};
use crate::value::YEARS;
use crate::{Arena, Value};

const DAY_MICROS: i64 = 86_400_000_000;

#[inline]
pub(super) fn integer(value: Option<i64>) -> Ran<'static, Value<'static>> {
    within(Width::Integer, value).map(Value::Int)
}

pub(super) fn number(value: &Value) -> Numeric {
    Numeric::of(value).expect("the compiler has checked that it is a number")
}

#[inline(always)]
fn within(width: Width, value: Option<i64>) -> Ran<'static, i64> {
    let fits = |&value: &i64| width != Width::Integer || i32::try_from(value).is_ok();
    value.filter(fits).ok_or(Stop::OUT_OF_RANGE)
}

impl Comparison {
    #[inline(always)]
    pub(super) fn holds(self, order: Ordering) -> bool {
        (self as u8) >> (order as i8).wrapping_add(1) & 1 == 1
    }

    /// The one that is true where this one is false.
    pub(super) fn opposite(self) -> Comparison {
        match self {
            Comparison::Equal => Comparison::NotEqual,
            Comparison::NotEqual => Comparison::Equal,
            Comparison::Less => Comparison::AtLeast,
            Comparison::AtMost => Comparison::Greater,
            Comparison::Greater => Comparison::AtMost,
            Comparison::AtLeast => Comparison::Less,
        }
    }
}

impl Width {
    #[inline(always)]
    pub(super) fn is_integer(self) -> bool {
        self != Width::Numeric
    }
}

impl Arithmetic {
    #[inline(always)]
    pub(super) fn on_integers(self, width: Width, left: i64, right: i64) -> Ran<'static, i64> {
        let result = match self {
            Arithmetic::Add => left.checked_add(right),
            Arithmetic::Subtract => left.checked_sub(right),
            Arithmetic::Multiply => left.checked_mul(right),
            _ if right == 0 => return Err(Stop::DIVISION_BY_ZERO),
            Arithmetic::Divide => left.checked_div(right),
            Arithmetic::Remainder => Some(left.wrapping_rem(right)),
        };
        within(width, result)
    }
}

impl Unary {
    pub(super) fn apply<'a>(&self, operand: Value<'a>, arena: &'a Arena) -> Ran<'a, Value<'a>> {
        Ok(match (self, operand) {
            (Unary::Not, Value::Bool(value)) => Value::Bool(!value),
            (Unary::Matches(pattern), Value::Text(text)) => Value::Bool(pattern.matches(text)),
            (Unary::Abs(width), Value::Int(value)) => {
                Value::Int(within(*width, value.checked_abs())?)
            }
            (Unary::Abs(_), _) => number(&operand).magnitude().value(arena)?,
            (Unary::Length, Value::Text(text)) => Value::Int(text.chars().count() as i64),
            (Unary::Length, Value::Array(elements)) => Value::Int(elements.len() as i64),
            (Unary::Field(field), Value::Row(row)) => row[*field],
            (Unary::TruncateTime(step), Value::Time(time)) => {
                Value::Time(time - time.rem_euclid(*step))
            }
            (Unary::TruncateToMonth, Value::Time(time)) => {
                let day = DateTime::from_timestamp_micros(time).ok_or(Stop::TOO_LARGE)?.day0();
                Value::Time(time - time.rem_euclid(DAY_MICROS) - i64::from(day) * DAY_MICROS)
            }
            _ => unreachable!("the compiler allows no {self:?} of {operand:?}"),
        })
    }
}

impl Binary {
    #[inline]
    pub(super) fn apply<'a>(
        self,
        left: Value<'a>,
        right: Value<'a>,
        arena: &'a Arena,
    ) -> Ran<'a, Value<'a>> {
        match (self, left, right) {
            (Binary::Arithmetic(operation, width), Value::Int(left), Value::Int(right))
                if width.is_integer() =>
            {
                operation.on_integers(width, left, right).map(Value::Int)
            }
            _ => self.apply_rarer(left, right, arena),
        }
    }

    #[inline(never)]
    pub(super) fn apply_rarer<'a>(
        self,
        left: Value<'a>,
        right: Value<'a>,
        arena: &'a Arena,
    ) -> Ran<'a, Value<'a>> {
        match (self, left, right) {
            (Binary::Arithmetic(operation, _), ..) => {
                let left = number(&left);
                let right = number(&right);
                let result = match operation {
                    Arithmetic::Add => left.plus(&right),
                    Arithmetic::Subtract => left.minus(&right),
                    Arithmetic::Multiply => left.times(&right),
                    Arithmetic::Divide => left.quotient(&right)?,
                    Arithmetic::Remainder => left.remainder(&right)?,
                };
                result.value(arena)
            }
            (Binary::Concatenate, Value::Text(left), Value::Text(right)) => {
                arena.join(left, right).map(Value::Text)
            }
            (Binary::Element, Value::Array(elements), Value::Int(position)) => {
                let element = usize::try_from(position - 1).ok().and_then(|at| elements.get(at));
                Ok(element.copied().unwrap_or(Value::Null))
            }
            (Binary::Round(rounding), _, Value::Int(places)) => {
                number(&left).rounded(places, rounding).value(arena)
            }
            (Binary::ShiftTime(step), Value::Time(time), Value::Int(count)) => {
                let shifted = count.checked_mul(step).and_then(|micros| time.checked_add(micros));
                shifted.filter(|time| YEARS.contains(time)).map(Value::Time).ok_or(Stop::TOO_LARGE)
            }
            _ => unreachable!("the compiler allows no {self:?} of {left:?} and {right:?}"),
        }
    }
}
