//! Runs statements.
//!
//! While declaring, an unknown condition takes both arms, and what they assign becomes unknown. An
//! error ends only its own path. A jump in such an arm may or may not happen, so the run carries
//! on, and forgets whatever the jump could have skipped.

use smallvec::SmallVec;

use super::conditions::Truth;
use super::{Frame, Interpreter, MAX_CALLS, MAX_ITERATIONS, World, with_frame};
use crate::Value;
use crate::code::{Expr, Loop, Routine, Sequence, Statement, Target};
use crate::outcome::{Ran, Stop};

/// Where a statement sends control. Each skips more than those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Next,
    Continue,
    Exit,
    Return,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Jumps {
    continued: bool,
    exited: bool,
    returned: bool,
}

fn forget(variables: &[usize], frame: &mut Frame) {
    for &variable in variables {
        frame[variable] = Value::Unknown;
    }
}

impl<'a, W: World<'a>> Interpreter<'a, W> {
    /// Runs a routine whose arguments are in its frame.
    #[inline]
    pub(super) fn enter(&mut self, routine: &'a Routine, frame: &mut Frame<'a>) -> Ran<'a, ()> {
        self.calls += 1;
        if self.calls > MAX_CALLS {
            return Err(Stop::TOO_LARGE);
        }
        let found = routine.parameters;
        frame[found] = Value::Bool(false);
        if !W::DECLARES {
            return self.block(&routine.body, frame, found).map(drop);
        }
        let callers = std::mem::take(&mut self.maybe);
        let ended = self.block(&routine.body, frame, found);
        if std::mem::replace(&mut self.maybe, callers).returned {
            frame[..found].fill(Value::Unknown);
            self.returned = Value::Unknown;
            return Ok(());
        }
        ended.map(drop)
    }

    /// Calls a routine, and lets `finish` read its frame.
    #[inline(never)]
    fn call(
        &mut self,
        routine: &'a Routine,
        arguments: &'a [Expr],
        caller: &mut Frame<'a>,
        finish: impl FnOnce(&mut Self, &Frame<'a>, &mut Frame<'a>) -> Ran<'a, ()>,
    ) -> Ran<'a, ()> {
        with_frame(routine.frame_size, |callee| {
            for (parameter, argument) in callee.iter_mut().zip(arguments) {
                self.evaluate_into(parameter, argument, caller)?;
            }
            self.enter(routine, callee)?;
            finish(self, callee, caller)
        })
    }

    pub(super) fn call_function(
        &mut self,
        function: &'a Routine,
        arguments: &'a [Expr],
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        self.call(function, arguments, frame, |_, _, _| Ok(()))?;
        Ok(self.returned)
    }

    #[inline]
    pub(super) fn assign(
        &mut self,
        target: Target,
        expr: &'a Expr,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, ()> {
        let value = self.value(expr, frame)?;
        let variable = &mut frame[target.variable];
        let Some((field, width)) = target.field else {
            *variable = value;
            return Ok(());
        };
        let row = match *variable {
            Value::Row(row) => self.arena.copy(row)?,
            absent => {
                let row = self.arena.nulls(width)?;
                row.fill(absent);
                row
            }
        };
        row[field] = value;
        *variable = Value::Row(row);
        Ok(())
    }

    pub(super) fn block(
        &mut self,
        statements: &'a [Statement],
        frame: &mut Frame<'a>,
        found: usize,
    ) -> Ran<'a, Flow> {
        for statement in statements {
            let mut flow = Flow::Next;
            match statement {
                Statement::Assign(target, expr) => self.assign(*target, expr, frame)?,
                Statement::If { condition, arms, assigned } => {
                    flow = match self.truth(condition, frame)? {
                        Truth::True => self.block(&arms[0], frame, found)?,
                        Truth::Unknown if W::DECLARES => self.both(arms, assigned, frame, found)?,
                        _ if arms[1].is_empty() => Flow::Next,
                        _ => self.block(&arms[1], frame, found)?,
                    };
                }
                Statement::Loop(repeat) => flow = self.repeat(repeat, frame, found)?,
                Statement::Exit => flow = Flow::Exit,
                Statement::Continue => flow = Flow::Continue,
                Statement::Return(result) => {
                    if let Some(result) = result {
                        self.returned = self.value(result, frame)?;
                    }
                    flow = Flow::Return;
                }
                Statement::Raise { reason, detail } => {
                    match detail.as_ref().map(|detail| self.value(detail, frame)).transpose()? {
                        Some(Value::Null) => return Err(Stop::NULL_NOT_ALLOWED),
                        Some(Value::Text(detail)) => self.detail = Some(detail),
                        _ => {}
                    }
                    return Err(Stop(reason));
                }
                Statement::Call { procedure, arguments, outputs } => {
                    self.call(procedure, arguments, frame, |this, callee, caller| {
                        for (parameter, variable, steps) in outputs {
                            caller[*variable] = this.convert_in_steps(steps, callee[*parameter])?;
                        }
                        Ok(())
                    })?;
                }
                _ => {
                    if let Some(is_found) = W::touch(self, statement, frame)? {
                        frame[found] = is_found;
                    }
                }
            }
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    #[inline(never)]
    fn both(
        &mut self,
        arms: &'a [Vec<Statement>; 2],
        assigned: &[usize],
        frame: &mut Frame<'a>,
        found: usize,
    ) -> Ran<'a, Flow> {
        let before: SmallVec<[Value; 8]> =
            assigned.iter().map(|&variable| frame[variable]).collect();
        let first = self.block(&arms[0], frame, found);
        for (&variable, value) in assigned.iter().zip(before) {
            frame[variable] = value;
        }
        let second = self.block(&arms[1], frame, found);
        forget(assigned, frame);
        for flow in [first, second] {
            self.maybe.continued |= flow == Ok(Flow::Continue);
            self.maybe.exited |= flow == Ok(Flow::Exit);
            self.maybe.returned |= flow == Ok(Flow::Return);
        }
        match (first, second) {
            (Ok(first), Ok(second)) => Ok(first.min(second)),
            _ => first.or(second),
        }
    }

    #[inline(never)]
    fn repeat(&mut self, repeat: &'a Loop, frame: &mut Frame<'a>, found: usize) -> Ran<'a, Flow> {
        let items = match &repeat.over {
            Sequence::Array(array) => self.value(array, frame)?,
            Sequence::Query(query) => W::select_all(self, query, frame)?,
            Sequence::Range { bounds, reverse } => {
                let mut bound = |position: usize| match self.value(&bounds[position], frame)? {
                    Value::Null => Err(Stop::NULL_NOT_ALLOWED),
                    value => Ok(value),
                };
                if let (Value::Int(first), Value::Int(last)) = (bound(0)?, bound(1)?) {
                    let step = if *reverse { -1 } else { 1 };
                    let items =
                        (0..=(last - first) * step).map(|count| Value::Int(first + count * step));
                    return self.iterate(repeat, items, false, frame, found);
                }
                Value::Unknown
            }
        };
        match items {
            Value::Array(items) => self.iterate(repeat, items.iter().copied(), false, frame, found),
            Value::Unknown => {
                // One pass, with all that the loop assigns unknown, stands for any number of them.
                forget(&repeat.assigned, frame);
                self.iterate(repeat, [Value::Unknown].into_iter(), true, frame, found)
            }
            _ => Err(Stop::NULL_NOT_ALLOWED),
        }
    }

    fn iterate(
        &mut self,
        repeat: &'a Loop,
        items: impl Iterator<Item = Value<'a>>,
        may_be_empty: bool,
        frame: &mut Frame<'a>,
        found: usize,
    ) -> Ran<'a, Flow> {
        let outer = self.maybe;
        self.maybe = Jumps { continued: false, exited: may_be_empty, ..outer };
        let mut ended = Ok(Flow::Next);
        let mut is_found = false;
        for item in items {
            is_found = true;
            self.iterations += 1;
            if self.iterations > MAX_ITERATIONS {
                ended = Err(Stop::TOO_LARGE);
                break;
            }
            frame[repeat.item] = item;
            let flow = self.block(&repeat.body, frame, found);
            if W::DECLARES && std::mem::take(&mut self.maybe.continued) {
                self.maybe.exited |= flow == Ok(Flow::Exit);
                self.maybe.returned |= flow == Ok(Flow::Return);
                forget(&repeat.assigned, frame);
            } else if !matches!(flow, Ok(Flow::Next | Flow::Continue)) {
                ended = flow.map(|flow| if flow == Flow::Exit { Flow::Next } else { flow });
                break;
            }
        }
        if W::DECLARES && self.maybe.exited {
            self.maybe.returned |= ended == Ok(Flow::Return);
            forget(&repeat.assigned, frame);
            ended = Ok(Flow::Next);
        }
        self.maybe = Jumps { returned: self.maybe.returned, ..outer };
        frame[found] = if may_be_empty { Value::Unknown } else { Value::Bool(is_found) };
        ended
    }
}
