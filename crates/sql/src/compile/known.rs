//! Finds out what follows from the event alone: every timer's name must, and keys may. It follows the rules
//! by which keys are declared, but for all events at once, so whatever it finds known is known to them too.

use super::reach::Reach;
use crate::code::{Expr, Loop, Routine, Sequence, Statement};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Program, Stream};

/// Calls and nested loops multiply the work, which is counted in variables looked at.
const MAX_WORK: usize = 50_000_000;

pub(super) fn check_timer_names(streams: &[Stream]) -> Compiled<()> {
    let mut tracer = Tracer { work: 0, may_jump: false, may_return: false, reach: None };
    streams.iter().try_for_each(|stream| {
        tracer.routine(&stream.procedure, &mut vec![false; stream.procedure.frame_size])
    })
}

/// All that some event of a stream may declare.
pub(super) fn trace_reach<'p>(program: &'p Program, stream: &Stream) -> Option<Reach<'p>> {
    let reach = Some(Reach::new(program));
    let mut tracer = Tracer { work: 0, may_jump: false, may_return: false, reach };
    tracer.routine(&stream.procedure, &mut vec![false; stream.procedure.frame_size]).ok()?;
    tracer.reach
}

/// A frame here says of each variable whether it may be unknown.
struct Tracer<'p> {
    reach: Option<Reach<'p>>,
    work: usize,
    /// Whether an unknown condition guards an `EXIT` or a `CONTINUE` of this loop, or a `RETURN`.
    may_jump: bool,
    may_return: bool,
}

pub(super) fn is_unknown(expr: &Expr, frame: &mut [bool]) -> bool {
    match expr {
        Expr::Variable(variable) | Expr::Member(variable, _) => frame[*variable],
        Expr::Now | Expr::Exists(_) => true,
        Expr::Call(function, _) if function.reads_time => true,
        Expr::Let(variable, parts) => {
            frame[*variable] = is_unknown(&parts[0], frame);
            is_unknown(&parts[1], frame)
        }
        _ => expr.operands().into_iter().any(|operand| is_unknown(operand, frame)),
    }
}

fn merge(frame: &mut [bool], other: &[bool]) {
    frame.iter_mut().zip(other).for_each(|(unknown, other)| *unknown |= other);
}

/// The frames with which control may leave a loop's body or a routine early.
struct Departures {
    looping: Vec<bool>,
    returning: Vec<bool>,
}

impl Tracer<'_> {
    fn routine(&mut self, routine: &Routine, frame: &mut [bool]) -> Compiled<()> {
        let outer = std::mem::take(&mut self.may_return);
        let mut departures =
            Departures { looping: vec![false; frame.len()], returning: vec![false; frame.len()] };
        self.block(&routine.body, frame, routine.parameters, false, &mut departures)?;
        merge(frame, &departures.returning);
        if std::mem::replace(&mut self.may_return, outer) {
            frame.fill(true);
        }
        Ok(())
    }

    fn block(
        &mut self,
        statements: &[Statement],
        frame: &mut [bool],
        found: usize,
        is_guarded: bool,
        departures: &mut Departures,
    ) -> Compiled<()> {
        for statement in statements {
            self.work += 50 + frame.len();
            if self.work > MAX_WORK {
                refuse!(
                    Unsupported,
                    "use fewer nested loops and calls, so that the names of timers can be traced"
                );
            }
            if let Some(reach) = &mut self.reach {
                reach.note(statement, frame);
            }
            match statement {
                Statement::Assign(target, value) => {
                    frame[target.variable] = is_unknown(value, frame)
                        || (target.field.is_some() && frame[target.variable]);
                }
                Statement::If { condition, arms, assigned } => {
                    let is_open = is_unknown(condition, frame);
                    let mut other = frame.to_vec();
                    self.block(&arms[0], frame, found, is_guarded || is_open, departures)?;
                    self.block(&arms[1], &mut other, found, is_guarded || is_open, departures)?;
                    merge(frame, &other);
                    assigned.iter().for_each(|&variable| frame[variable] |= is_open);
                }
                Statement::Loop(repeat) => {
                    self.repeat(repeat, frame, found, is_guarded, departures)?
                }
                Statement::Exit | Statement::Continue => {
                    self.may_jump |= is_guarded;
                    merge(&mut departures.looping, frame);
                }
                Statement::Return(_) => {
                    self.may_return |= is_guarded || self.may_jump;
                    merge(&mut departures.returning, frame);
                }
                Statement::Raise { .. } => {}
                Statement::Call { procedure, arguments, outputs } => {
                    let mut callee: Vec<_> =
                        arguments.iter().map(|argument| is_unknown(argument, frame)).collect();
                    callee.resize(procedure.frame_size, false);
                    let outer = std::mem::take(&mut self.may_jump);
                    self.routine(procedure, &mut callee)?;
                    self.may_jump = outer;
                    outputs
                        .iter()
                        .for_each(|&(parameter, variable, _)| frame[variable] = callee[parameter]);
                }
                Statement::Timer { name, line, .. } if is_unknown(name, frame) => {
                    return Err(mistake!(
                        NoKey,
                        "name the timer from the event alone, not from rows or now()"
                    )
                    .at(*line));
                }
                Statement::Timer { .. } => {}
                Statement::Select(..) | Statement::Insert(..) | Statement::Change(..) => {
                    statement.targets().chain([found]).for_each(|variable| frame[variable] = true);
                }
            }
        }
        Ok(())
    }

    fn repeat(
        &mut self,
        repeat: &Loop,
        frame: &mut [bool],
        found: usize,
        is_guarded: bool,
        departures: &mut Departures,
    ) -> Compiled<()> {
        let is_open = match &repeat.over {
            Sequence::Array(array) => is_unknown(array, frame),
            Sequence::Range { bounds, .. } => bounds.iter().any(|bound| is_unknown(bound, frame)),
            Sequence::Query(_) => true,
        };
        let outer_jump = std::mem::replace(&mut self.may_jump, is_open);
        let outer_frame = std::mem::replace(&mut departures.looping, vec![false; frame.len()]);
        loop {
            let before = (frame.to_vec(), self.may_jump);
            repeat.assigned.iter().for_each(|&variable| frame[variable] |= self.may_jump);
            let mut pass = frame.to_vec();
            pass[repeat.item] = is_open;
            self.block(&repeat.body, &mut pass, found, is_guarded || outer_jump, departures)?;
            merge(frame, &pass);
            merge(frame, &departures.looping);
            if before == (frame.to_vec(), self.may_jump) {
                break;
            }
        }
        frame[found] = is_open;
        self.may_jump = outer_jump;
        departures.looping = outer_frame;
        Ok(())
    }
}
