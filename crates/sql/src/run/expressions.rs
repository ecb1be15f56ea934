//! Evaluates expressions, in PostgreSQL's order and with its laziness.

use std::cmp::Ordering;

use super::conditions::{Truth, leaf};
use super::operators::{integer, number};
use super::{Frame, Interpreter, World, with_frame};
use crate::Value;
use crate::code::{Binary, Check, Conversion, Expr};
use crate::outcome::{Ran, Stop};
use crate::value::MAX_VALUE_BYTES;

fn within_limit(value: Value) -> Ran<Value> {
    if value.size_bytes() > MAX_VALUE_BYTES { Err(Stop::TOO_LARGE) } else { Ok(value) }
}

/// The least or the greatest of two values, of which NULL is neither. A tie keeps the first.
pub(super) fn extreme<'a>(wanted: Ordering, first: Value<'a>, second: Value<'a>) -> Value<'a> {
    if first.is_null() || second.compare(&first) == Some(wanted) { second } else { first }
}

impl<'a, W: World<'a>> Interpreter<'a, W> {
    /// Most operands are leaves, and cost no call.
    #[inline(always)]
    pub(super) fn value(&mut self, expr: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, Value<'a>> {
        match expr {
            Expr::Variable(variable) => Ok(frame[*variable]),
            Expr::Constant(value) => Ok(*value),
            Expr::Text(text) => Ok(Value::Text(text)),
            Expr::Member(variable, field) => Ok(match frame[*variable] {
                Value::Row(row) => row[*field],
                absent => absent,
            }),
            _ => self.compute(expr, frame),
        }
    }

    /// Copies a leaf straight to its place.
    #[inline(always)]
    pub(super) fn evaluate_into(
        &mut self,
        place: &mut Value<'a>,
        expr: &'a Expr,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, ()> {
        match leaf(expr, frame) {
            Some(value) => *place = *value,
            None => *place = self.value(expr, frame)?,
        }
        Ok(())
    }

    #[inline]
    pub(super) fn is_true(&mut self, condition: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, bool> {
        Ok(self.truth(condition, frame)? == Truth::True)
    }

    #[inline]
    pub(super) fn values(
        &mut self,
        exprs: &'a [Expr],
        frame: &mut Frame<'a>,
    ) -> Ran<'a, &'a mut [Value<'a>]> {
        let values = self.arena.nulls(exprs.len())?;
        for (value, expr) in values.iter_mut().zip(exprs) {
            self.evaluate_into(value, expr, frame)?;
        }
        Ok(values)
    }

    /// Declares what expressions would read that an unknown value may keep from being evaluated.
    pub(super) fn perhaps(
        &mut self,
        exprs: impl IntoIterator<Item = &'a Expr>,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        for expr in exprs {
            // An error ends only a path that the rows may rule out.
            self.value(expr, frame).ok();
        }
        Ok(Value::Unknown)
    }

    fn compute(&mut self, expr: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, Value<'a>> {
        let is_unknown = |value: &Value| W::DECLARES && value.is_unknown();
        Ok(match expr {
            Expr::Compare(..) | Expr::Logic { .. } | Expr::IsNull { .. } => {
                self.truth(expr, frame)?.value()
            }
            Expr::Binary(operator, operands) => {
                let left = self.value(&operands[0], frame)?;
                // PostgreSQL does not evaluate the subscript of a NULL array.
                match (operator, left) {
                    (Binary::Element, Value::Null) => return Ok(left),
                    (Binary::Element, Value::Unknown) => {
                        return self.perhaps(&operands[1..], frame);
                    }
                    _ => {}
                }
                let right = self.value(&operands[1], frame)?;
                match (left, right) {
                    (Value::Null, _) | (_, Value::Null) => Value::Null,
                    _ if is_unknown(&left) || is_unknown(&right) => Value::Unknown,
                    _ => operator.apply(left, right, self.arena)?,
                }
            }
            Expr::Unary(operator, operand) => match self.value(operand, frame)? {
                absent @ (Value::Null | Value::Unknown) => absent,
                operand => operator.apply(operand, self.arena)?,
            },
            Expr::Case { arms, otherwise, has_query } => {
                for (position, [condition, result]) in arms.iter().enumerate() {
                    match self.truth(condition, frame)? {
                        Truth::True => return self.value(result, frame),
                        Truth::Unknown if !has_query => return Ok(Value::Unknown),
                        Truth::Unknown => {
                            let rest = arms[position..].iter().flatten().skip(1);
                            return self.perhaps(rest.chain([&**otherwise]), frame);
                        }
                        _ => {}
                    }
                }
                self.value(otherwise, frame)?
            }
            Expr::Coalesce(operands) => {
                for (position, operand) in operands.iter().enumerate() {
                    match self.value(operand, frame)? {
                        Value::Null => {}
                        Value::Unknown => return self.perhaps(&operands[position + 1..], frame),
                        value => return Ok(value),
                    }
                }
                Value::Null
            }
            _ => return self.compute_rarer(expr, frame),
        })
    }

    #[inline(never)]
    fn compute_rarer(&mut self, expr: &'a Expr, frame: &mut Frame<'a>) -> Ran<'a, Value<'a>> {
        Ok(match expr {
            Expr::LongNumeric(bytes, scale) => Value::LongNumeric(bytes, *scale),
            Expr::Now => self.world.now(),
            Expr::IsScheduled => Value::Bool(self.is_scheduled),
            Expr::Exists(query) => W::exists(self, query, frame)?,
            Expr::Convert(conversion, operand) => {
                let value = self.value(operand, frame)?;
                self.convert(conversion, value)?
            }
            Expr::Let(variable, parts) => {
                frame[*variable] = self.value(&parts[0], frame)?;
                self.value(&parts[1], frame)?
            }
            Expr::IsDistinct(pair)
            | Expr::IsAny(pair)
            | Expr::NullIf(pair)
            | Expr::Append(pair) => {
                let left = self.value(&pair[0], frame)?;
                let right = self.value(&pair[1], frame)?;
                self.combine(expr, left, right)?
            }
            Expr::Extreme(wanted, operands) => {
                let values = self.values(operands, frame)?;
                if values.iter().any(Value::is_unknown) {
                    return Ok(Value::Unknown);
                }
                values.iter().fold(Value::Null, |best, value| extreme(*wanted, best, *value))
            }
            Expr::Row(fields) => within_limit(Value::Row(self.values(fields, frame)?))?,
            Expr::Array(elements) => within_limit(Value::Array(self.values(elements, frame)?))?,
            Expr::Call(function, arguments) => self.call_function(function, arguments, frame)?,
            _ => unreachable!("the commoner expressions are evaluated first"),
        })
    }

    /// The operators that give NULL operands a meaning.
    fn combine(&self, expr: &Expr, left: Value<'a>, right: Value<'a>) -> Ran<'a, Value<'a>> {
        let equals_left = |value: &Value| left.compare(value) == Some(Ordering::Equal);
        Ok(match (expr, left, right) {
            (_, Value::Unknown, _) => Value::Unknown,
            (Expr::Append(_), ..) => {
                let elements = if let Value::Array(elements) = left { elements } else { &[] };
                within_limit(Value::Array(self.arena.append(elements, right)?))?
            }
            (.., Value::Unknown) => Value::Unknown,
            (Expr::IsDistinct(_), Value::Null, Value::Null) => Value::Bool(false),
            (Expr::IsDistinct(_), ..) => Value::Bool(!equals_left(&right)),
            (Expr::NullIf(_), ..) if !equals_left(&right) => left,
            (Expr::IsAny(_), _, Value::Array(elements)) => match () {
                () if elements.iter().any(equals_left) => Value::Bool(true),
                () if elements.iter().any(Value::is_unknown) => Value::Unknown,
                () if elements.iter().any(|element| element.is_null() || left.is_null()) => {
                    Value::Null
                }
                () => Value::Bool(false),
            },
            _ => Value::Null,
        })
    }

    pub(super) fn convert(
        &mut self,
        conversion: &'a Conversion,
        value: Value<'a>,
    ) -> Ran<'a, Value<'a>> {
        match (conversion, value) {
            (_, Value::Unknown) => Ok(value),
            (Conversion::Checks(checks), _) => self.check(checks, value).map(|()| value),
            (_, Value::Null) => Ok(value),
            (Conversion::Integer, Value::Int(value)) => integer(Some(value)),
            (Conversion::Integer, _) => integer(number(&value).integer().ok()),
            (Conversion::Bigint, _) => number(&value).integer().map(Value::Int),
            (Conversion::Numeric(None), _) => number(&value).value(self.arena),
            (&Conversion::Numeric(Some((precision, scale))), _) => {
                number(&value).fitted(precision, scale)?.value(self.arena)
            }
            (Conversion::Text, _) => self.arena.print(&value).map(Value::Text),
            (Conversion::Elements(steps), Value::Array(elements)) => {
                let converted = self.arena.copy(elements)?;
                for element in converted.iter_mut() {
                    *element = self.convert_in_steps(steps, *element)?;
                }
                Ok(Value::Array(converted))
            }
            (Conversion::Elements(_), _) => unreachable!("only an array has elements"),
        }
    }

    #[inline]
    pub(super) fn convert_in_steps(
        &mut self,
        steps: &'a [Conversion],
        value: Value<'a>,
    ) -> Ran<'a, Value<'a>> {
        steps.iter().try_fold(value, |value, step| self.convert(step, value))
    }

    #[inline]
    pub(super) fn check(&mut self, checks: &'a [Check], value: Value<'a>) -> Ran<'a, ()> {
        for check in checks {
            let holds = check.by_shortcut(&value).map_or_else(|| self.holds(check, value), Ok)?;
            if !holds {
                return Err(Stop(&check.name));
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn holds(&mut self, check: &'a Check, value: Value<'a>) -> Ran<'a, bool> {
        with_frame(check.frame_size, |frame| {
            frame[0] = value;
            Ok(self.truth(&check.condition, frame)? != Truth::False)
        })
    }
}
