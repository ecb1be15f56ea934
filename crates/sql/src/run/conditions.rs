//! Conditions, which are most of what a procedure evaluates. They compare values where those lie,
//! and give a byte, because copying a value that has just been written stalls the processor.

use ledgerline_api::erased::are_equal;

use super::{Frame, Interpreter, World};
use crate::Value;
use crate::code::{Comparison, Expr};
use crate::outcome::Ran;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Truth {
    False,
    True,
    Null,
    Unknown,
}

impl Truth {
    #[inline(always)]
    fn of(holds: bool) -> Truth {
        if holds { Truth::True } else { Truth::False }
    }

    #[inline]
    pub fn value(self) -> Value<'static> {
        match self {
            Truth::False | Truth::True => Value::Bool(self == Truth::True),
            Truth::Null => Value::Null,
            Truth::Unknown => Value::Unknown,
        }
    }
}

/// The value of an expression that needs no evaluation.
#[inline(always)]
pub(super) fn leaf<'a, 'f>(expr: &'a Expr, frame: &'f Frame<'a>) -> Option<&'f Value<'a>> {
    match expr {
        Expr::Variable(variable) => Some(&frame[*variable]),
        Expr::Constant(value) => Some(value),
        Expr::Member(variable, field) => match &frame[*variable] {
            Value::Row(row) => Some(&row[*field]),
            absent => Some(absent),
        },
        _ => None,
    }
}

#[inline(always)]
pub(super) fn compare(comparison: Comparison, left: &Value, right: &Value) -> Truth {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => Truth::of(comparison.holds(left.cmp(right))),
        (Value::Text(left), Value::Text(right))
            if matches!(comparison, Comparison::Equal | Comparison::NotEqual) =>
        {
            let is_equal = are_equal(left.as_bytes(), right.as_bytes());
            Truth::of(is_equal == (comparison == Comparison::Equal))
        }
        (Value::Null, _) | (_, Value::Null) => Truth::Null,
        (Value::Unknown, _) | (_, Value::Unknown) => Truth::Unknown,
        _ => Truth::of(left.compare(right).is_some_and(|order| comparison.holds(order))),
    }
}

#[inline(always)]
pub(super) fn null_test(value: &Value, negated: bool) -> Truth {
    match value {
        Value::Unknown => Truth::Unknown,
        Value::Row(row) if row.iter().any(Value::is_unknown) => Truth::Unknown,
        Value::Row(row) => Truth::of(row.iter().all(|field| field.is_null() != negated)),
        _ => Truth::of(value.is_null() != negated),
    }
}

impl<'a, W: World<'a>> Interpreter<'a, W> {
    /// A test of leaves costs no call.
    #[inline(always)]
    pub(super) fn truth(&mut self, condition: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, Truth> {
        match condition {
            Expr::Compare(comparison, operands) => {
                if let Some(left) = leaf(&operands[0], frame) {
                    if let Expr::Text(text) = &operands[1] {
                        return Ok(compare(*comparison, left, &Value::Text(text)));
                    }
                    if let Some(right) = leaf(&operands[1], frame) {
                        return Ok(compare(*comparison, left, right));
                    }
                }
            }
            Expr::IsNull { negated, operand } => {
                if let Some(value) = leaf(operand, frame) {
                    return Ok(null_test(value, *negated));
                }
            }
            _ => {}
        }
        self.compute_truth(condition, frame)
    }

    fn compute_truth(&mut self, condition: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, Truth> {
        Ok(match condition {
            Expr::Compare(comparison, operands) => {
                let left = self.value(&operands[0], frame)?;
                compare(*comparison, &left, &self.value(&operands[1], frame)?)
            }
            Expr::IsNull { negated, operand } => null_test(&self.value(operand, frame)?, *negated),
            Expr::Logic { stop_at, operands } => {
                let mut result = Truth::of(!stop_at);
                for operand in operands {
                    match self.truth(operand, frame) {
                        Ok(truth) if truth == Truth::of(*stop_at) => return Ok(truth),
                        Ok(Truth::False | Truth::True) => {}
                        // An error here ends only a path that the rows may rule out.
                        _ if result == Truth::Unknown => {}
                        other => result = other?,
                    }
                }
                result
            }
            _ => match self.value(condition, frame)? {
                Value::Bool(holds) => Truth::of(holds),
                Value::Unknown => Truth::Unknown,
                _ => Truth::Null,
            },
        })
    }
}
