//! A stream's procedure as a list of steps, which is how the engine applies it. Applying is the hub's serial
//! work, and a step costs a fraction of a visit to a tree's node.
//!
//! Steps cover only what is common. They share their frame with the interpreter, and hand it whatever else
//! there is. A `base` is where the variables of the routine in question begin.

use super::conditions::{Truth, compare, null_test};
use super::control::Flow;
use super::{Applier, Frame, Interpreter};
use crate::code::{Binary, Comparison, Conversion, Expr, Insert, Query, Statement};
use crate::outcome::{Ran, Stop};
use crate::{Row, Rows, Slot, Value};

pub(super) const MEMOS: usize = 16;

pub(crate) struct Flat<'p> {
    /// With room for every inlined call, and for intermediate values.
    pub frame_size: usize,
    pub(super) steps: Vec<Step<'p>>,
}

pub(super) struct Step<'p> {
    pub action: Action<'p>,
    /// The step that follows if this one jumps. It is always a later one.
    pub target: usize,
}

/// A value that needs no evaluation.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Operand<'p> {
    Variable(usize),
    Member(usize, usize),
    Constant(Value<'p>),
}

/// A test jumps if its outcome is `jumps_if`. NULL counts as false.
#[repr(u8)]
pub(super) enum Action<'p> {
    Set {
        to: usize,
        from: Operand<'p>,
    },
    /// Unless the operand is NULL, it sets and jumps.
    Coalesce {
        to: usize,
        from: Operand<'p>,
    },
    Binary {
        to: usize,
        operator: Binary,
        operands: [Operand<'p>; 2],
    },
    Convert {
        to: usize,
        conversions: &'p [Conversion],
        from: Operand<'p>,
    },
    Evaluate {
        to: usize,
        base: usize,
        expr: &'p Expr,
    },
    Jump,
    Compare {
        comparison: Comparison,
        operands: [Operand<'p>; 2],
        jumps_if: bool,
    },
    IsNull {
        negated: bool,
        operand: Operand<'p>,
        jumps_if: bool,
    },
    Is {
        wanted: bool,
        operand: Operand<'p>,
        jumps_if: bool,
    },
    /// Sets an inlined routine's parameters and `FOUND`.
    Enter {
        base: usize,
        arguments: Vec<Operand<'p>>,
    },
    /// It jumps if the statement returns.
    Run {
        base: usize,
        found: usize,
        statement: &'p Statement,
    },
    /// Puts the row with a query's primary key in the query's variable, or else jumps.
    Find {
        base: usize,
        query: &'p Query,
    },
    /// Likewise, if the key is a `bigint` or `text` parameter that never changes. The steps that seek the same
    /// row have the same `memo`, and only the first of them looks it up.
    FindOnce {
        table: usize,
        key: usize,
        row: usize,
        memo: usize,
    },
    /// Changes the row that was found last, which is in the variable `row`.
    Update {
        table: usize,
        row: usize,
        assignments: Vec<(usize, Operand<'p>)>,
    },
    Delete,
    /// Puts the row that it writes in the statement's variable, or else jumps.
    Insert {
        base: usize,
        insert: &'p Insert,
        values: Vec<Operand<'p>>,
    },
    MakeRow {
        to: usize,
        fields: Vec<Operand<'p>>,
    },
    /// Sets a statement's `FOUND` and any result, and jumps.
    Conclude {
        found: usize,
        is_found: bool,
        result: Option<(usize, Operand<'p>)>,
    },
    Fail(&'static str),
}

impl<'a> Operand<'a> {
    #[inline(always)]
    fn of<'f>(&'f self, frame: &'f Frame<'a>) -> &'f Value<'a> {
        match self {
            Operand::Variable(variable) => &frame[*variable],
            Operand::Constant(value) => value,
            Operand::Member(variable, field) => match &frame[*variable] {
                Value::Row(row) => &row[*field],
                absent => absent,
            },
        }
    }
}

impl<'a, R: Rows<'a>> Interpreter<'a, Applier<'a, '_, R>> {
    pub(super) fn run_flat(&mut self, flat: &'a Flat<'a>, frame: &mut Frame<'a>) -> Ran<'a, ()> {
        let mut last_found: (Slot, Row) = (Slot(usize::MAX), &[]);
        let mut memos = [None; MEMOS];
        let mut steps = flat.steps.iter();
        while let Some(step) = steps.next() {
            let jumps = match &step.action {
                Action::Set { to, from } => {
                    frame[*to] = *from.of(frame);
                    continue;
                }
                Action::Coalesce { to, from } => {
                    if from.of(frame).is_null() {
                        continue;
                    }
                    frame[*to] = *from.of(frame);
                    true
                }
                Action::Binary { to, operator, operands: [left, right] } => {
                    match (operator, left.of(frame), right.of(frame)) {
                        (
                            &Binary::Arithmetic(operation, width),
                            &Value::Int(left),
                            &Value::Int(right),
                        ) if width.is_integer() => {
                            frame[*to] = Value::Int(operation.on_integers(width, left, right)?);
                        }
                        (_, Value::Null, _) | (_, _, Value::Null) => frame[*to] = Value::Null,
                        (_, &left, &right) => {
                            frame[*to] = operator.apply_rarer(left, right, self.arena)?
                        }
                    }
                    continue;
                }
                Action::Jump => true,
                Action::Compare { comparison, operands: [left, right], jumps_if } => {
                    (compare(*comparison, left.of(frame), right.of(frame)) == Truth::True)
                        == *jumps_if
                }
                Action::IsNull { negated, operand, jumps_if } => {
                    (null_test(operand.of(frame), *negated) == Truth::True) == *jumps_if
                }
                Action::Is { wanted, operand, jumps_if } => {
                    matches!(operand.of(frame), Value::Bool(value) if value == wanted) == *jumps_if
                }
                Action::Enter { base, arguments } => {
                    let (callers, own) = frame.split_at_mut(*base);
                    for (parameter, argument) in own.iter_mut().zip(arguments) {
                        *parameter = *argument.of(callers);
                    }
                    continue;
                }
                Action::Find { base, query } => {
                    let frame = &mut frame[*base..];
                    let key = self.key(self.world.program, query, frame)?;
                    let slot = key.map(|key| self.world.slot(query.table, key)).transpose()?;
                    if let Some(found) =
                        slot.and_then(|slot| Some((slot, self.world.rows.read(slot)?)))
                    {
                        last_found = found;
                        frame[query.row] = Value::Row(found.1);
                        continue;
                    }
                    true
                }
                &Action::FindOnce { table, key, row, memo } => {
                    let memo = &mut memos[memo % MEMOS];
                    if memo.is_none() && !frame[key].is_null() {
                        let key = self.arena.one(&frame[key])?;
                        *memo = Some(self.world.rows.look_up_anew(table, key).map_err(Stop)?);
                    }
                    if let Some(found) =
                        memo.and_then(|slot| Some((slot, self.world.rows.read(slot)?)))
                    {
                        last_found = found;
                        frame[row] = Value::Row(found.1);
                        continue;
                    }
                    true
                }
                Action::Update { table, row, assignments } => {
                    let (slot, old) = last_found;
                    let new = self.arena.copy(old)?;
                    for (column, value) in assignments {
                        new[*column] = *value.of(frame);
                    }
                    self.replace(*table, slot, old, new)?;
                    frame[*row] = Value::Row(new);
                    continue;
                }
                Action::Insert { base, insert, values } => {
                    let new = self.make_row(values, frame)?;
                    let frame = &mut frame[*base..];
                    let written = self.insert_row(insert, new, frame)?;
                    written.map(|row| frame[insert.row] = Value::Row(row)).is_none()
                }
                Action::Conclude { found, is_found, result } => {
                    if let Some((to, from)) = result {
                        frame[*to] = *from.of(frame);
                    }
                    frame[*found] = Value::Bool(*is_found);
                    true
                }
                rarer => self.take_rarer_step(rarer, last_found.0, frame)?,
            };
            if jumps {
                steps = flat.steps[step.target..].iter();
            }
        }
        Ok(())
    }

    /// Returns whether it jumps.
    #[inline(never)]
    fn take_rarer_step(
        &mut self,
        action: &'a Action<'a>,
        last_found: Slot,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, bool> {
        match action {
            Action::Convert { to, conversions, from } => {
                frame[*to] = self.convert_in_steps(conversions, *from.of(frame))?;
            }
            Action::Evaluate { to, base, expr } => {
                frame[*to] = self.value(expr, &mut frame[*base..])?;
            }
            Action::Run { base, found, statement } => {
                let statements = std::slice::from_ref(*statement);
                return Ok(self.block(statements, &mut frame[*base..], *found)? == Flow::Return);
            }
            Action::Delete => self.world.rows.write(last_found, None).map_err(Stop)?,
            Action::MakeRow { to, fields } => {
                frame[*to] = Value::Row(self.make_row(fields, frame)?)
            }
            Action::Fail(reason) => return Err(Stop(reason)),
            _ => unreachable!("the commoner steps are taken first"),
        }
        Ok(false)
    }

    #[inline(always)]
    fn make_row(&self, fields: &'a [Operand<'a>], frame: &Frame<'a>) -> Ran<'a, Row<'a>> {
        let row = self.arena.nulls(fields.len())?;
        for (value, field) in row.iter_mut().zip(fields) {
            *value = *field.of(frame);
        }
        Ok(row)
    }
}
