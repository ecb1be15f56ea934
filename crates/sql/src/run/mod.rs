//! The evaluator. One interpreter runs expressions and control flow in three worlds: with rows
//! ([`Applier`]), with rows unknown ([`Declarer`]), and with no tables at all.

mod apply;
mod conditions;
mod control;
mod declare;
mod expressions;
mod flat;
mod flatten;
mod operators;

pub(crate) use self::apply::Applier;
pub(crate) use self::declare::Declarer;
pub(crate) use self::flat::Flat;
use crate::code::{Access, Check, Expr, Query, Statement};
use crate::numeric::Numeric;
use crate::outcome::{Ran, Stop};
use crate::{Arena, Kind, Program, Row, Type, Value};

const MAX_ITERATIONS: u32 = 100_000;
/// Without it, sixty functions that each call the last one twice would never end.
const MAX_CALLS: u32 = 1_000_000;

type Frame<'a> = [Value<'a>];

/// Lends out a frame of NULLs, which for most routines is on the stack.
#[inline(always)]
pub(crate) fn with_frame<'a, T>(size: usize, work: impl FnOnce(&mut Frame<'a>) -> T) -> T {
    let mut small;
    let mut medium;
    let mut large;
    work(if size <= 12 {
        small = [Value::Null; 12];
        &mut small
    } else if size <= 32 {
        medium = [Value::Null; 32];
        &mut medium
    } else {
        large = vec![Value::Null; size];
        &mut large
    })
}

/// What tables and the clock are to a running routine.
trait World<'a>: Sized {
    /// Whether values can be [`Value::Unknown`].
    const DECLARES: bool = false;

    fn now(&self) -> Value<'a> {
        unreachable!("the compiler allows now() only in routines")
    }

    fn exists(
        _: &mut Interpreter<'a, Self>,
        _: &'a Query,
        _: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        unreachable!("the compiler allows tables only in procedures")
    }

    /// What a query gives a loop: an array of rows.
    fn select_all(
        _: &mut Interpreter<'a, Self>,
        _: &'a Query,
        _: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        unreachable!("the compiler allows tables only in procedures")
    }

    /// Runs a statement on a table or a timer, and returns the new value of `FOUND`, if any.
    fn touch(
        _: &mut Interpreter<'a, Self>,
        _: &'a Statement,
        _: &mut Frame<'a>,
    ) -> Ran<'a, Option<Value<'a>>> {
        unreachable!("the compiler allows tables only in procedures")
    }
}

struct NoTables;

impl World<'_> for NoTables {}

struct Interpreter<'a, W> {
    world: W,
    arena: &'a Arena,
    is_scheduled: bool,
    iterations: u32,
    calls: u32,
    /// Of the `RAISE` that stopped it.
    detail: Option<&'a str>,
    /// What the last function returned.
    returned: Value<'a>,
    /// The jumps that unknown conditions may have taken.
    maybe: control::Jumps,
}

impl<'a, W> Interpreter<'a, W> {
    #[inline]
    fn new(world: W, arena: &'a Arena, is_scheduled: bool) -> Self {
        let maybe = control::Jumps::default();
        Interpreter {
            world,
            arena,
            is_scheduled,
            iterations: 0,
            calls: 0,
            detail: None,
            returned: Value::Null,
            maybe,
        }
    }

    fn is_exhausted(&self) -> bool {
        self.iterations > MAX_ITERATIONS || self.calls > MAX_CALLS || self.arena.is_exhausted()
    }
}

impl<'a, W: World<'a>> Interpreter<'a, W> {
    /// What a query looks for, as it would be stored. `None` if no row can have it.
    #[inline]
    fn key(
        &mut self,
        program: &'a Program,
        query: &'a Query,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Option<Row<'a>>> {
        let schema = &program.tables[query.table];
        // Most keys are one variable that needs no conversion.
        if let ([Expr::Variable(variable)], Access::Key) = (&query.key[..], query.access)
            && let (Value::Int(_), Kind::Bigint) | (Value::Text(_), _) =
                (&frame[*variable], &schema.row.fields[schema.key[0]].ty.kind)
        {
            return Ok(Some(self.arena.one(&frame[*variable])?));
        }
        let columns = match query.access {
            Access::Index(index) => &program.indexes[index].columns,
            _ => &schema.key,
        };
        let key = self.values(&query.key, frame)?;
        for (value, &column) in key.iter_mut().zip(columns) {
            let ty = &schema.row.fields[column].ty;
            if matches!(
                (&*value, &ty.kind),
                (Value::Int(_), Kind::Bigint) | (Value::Text(_) | Value::Unknown, _)
            ) {
                continue;
            }
            match as_stored(*value, ty, self.arena) {
                Some(stored) => *value = stored,
                None => return Ok(None),
            }
        }
        Ok(Some(key))
    }
}

/// Evaluates an expression that uses neither tables nor the clock.
#[inline]
pub(crate) fn evaluate<'a>(
    expr: &'a Expr,
    frame: &mut Frame<'a>,
    arena: &'a Arena,
) -> Ran<'a, Value<'a>> {
    Interpreter::new(NoTables, arena, false).value(expr, frame)
}

/// Stops with the name of the first check that is false.
#[inline]
pub(crate) fn check<'a>(checks: &'a [Check], value: Value<'a>, arena: &'a Arena) -> Ran<'a, ()> {
    Interpreter::new(NoTables, arena, false).check(checks, value)
}

/// The value of a column that equals this one, if the column can hold any.
fn as_stored<'a>(value: Value<'a>, ty: &Type, arena: &'a Arena) -> Option<Value<'a>> {
    let stored = match (value, &ty.kind) {
        (Value::Int(integer), Kind::Integer) => return operators::integer(Some(integer)).ok(),
        (Value::Null, _) => return None,
        (_, Kind::Integer) => operators::integer(Numeric::of(&value)?.integer().ok()),
        (_, Kind::Bigint) => Numeric::of(&value)?.integer().map(Value::Int),
        (_, &Kind::Numeric(Some((precision, scale)))) => {
            Numeric::of(&value)?.fitted(precision, scale).and_then(|number| number.value(arena))
        }
        _ => Ok::<_, Stop>(value),
    };
    stored.ok().filter(|stored| stored.compare(&value).is_some_and(|order| order.is_eq()))
}

/// The values of some of a row's columns.
#[inline]
fn project<'a>(row: &[Value<'a>], columns: &[usize], arena: &'a Arena) -> Ran<'a, &'a [Value<'a>]> {
    let values = arena.nulls(columns.len())?;
    for (value, &column) in values.iter_mut().zip(columns) {
        *value = row[column];
    }
    Ok(values)
}
