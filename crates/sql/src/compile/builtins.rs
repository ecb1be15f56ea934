//! PostgreSQL's functions that the subset has.

use pg_query::protobuf as pg;

use super::conversions::{Coercion, common_type};
use super::names::is_built_in_routine;
use super::scope::{Translator, Typed};
use super::syntax::words;
use crate::code::{Binary, Expr, Unary, Width};
use crate::diagnostic::{Compiled, refuse};
use crate::numeric::Rounding;
use crate::{Kind, Value};

/// Whether a call has none of the clauses of aggregates and windows, other than `*`.
pub(super) fn is_plain(call: &pg::FuncCall) -> bool {
    call.agg_order.is_empty()
        && call.agg_filter.is_none()
        && call.over.is_none()
        && !call.agg_distinct
        && !call.func_variadic
}

impl Translator<'_> {
    pub fn function_call(&mut self, call: &pg::FuncCall) -> Compiled<Typed> {
        let path = words(&call.funcname)?;
        if !is_plain(call) || call.agg_star || matches!(path[..], ["count" | "sum" | "min" | "max"])
        {
            refuse!(
                Unsupported,
                "use count, sum, min and max only plainly, and as all of a SELECT's list"
            );
        }
        self.reads_context |= matches!(path[..], ["now"] | ["ledgerline", "is_scheduled"]);
        match (&path[..], call.args.len()) {
            (["now"], 0) => {
                self.reads_time = true;
                Ok(Typed::new(Expr::Now, Kind::Time))
            }
            (["ledgerline", "is_scheduled"], 0) => Ok(Typed::new(Expr::IsScheduled, Kind::Boolean)),
            ([name], _) if is_built_in_routine(name) => {
                let arguments = self.expressions(&call.args)?;
                self.built_in(name, &arguments)
            }
            ([name], _) => self.own_function(name, call),
            _ => refuse!(Unsupported, "call a function without a schema"),
        }
    }

    fn built_in(&mut self, name: &str, arguments: &[Typed]) -> Compiled<Typed> {
        let mut unary = |operator, operand: &Typed, kind: Kind| {
            Ok(Typed::new(self.folded(Expr::Unary(operator, Box::new(operand.expr.clone()))), kind))
        };
        let kinds: Vec<_> = arguments.iter().map(|argument| &argument.ty.kind).collect();
        match (name, arguments, &kinds[..]) {
            ("abs", [number], _) if let Some(width) = number.ty.width() => {
                unary(Unary::Abs(width), number, number.ty.base().kind)
            }
            ("length", [whole], [Kind::Text | Kind::Literal])
            | ("cardinality", [whole], [Kind::Array(_)]) => {
                unary(Unary::Length, whole, Kind::Integer)
            }
            ("date_trunc", [unit, time], [_, Kind::Time]) => {
                let unit = if let Expr::Text(unit) = &unit.expr {
                    unit.to_ascii_lowercase()
                } else {
                    String::new()
                };
                let operator = match &*unit {
                    "hour" => Unary::TruncateTime(3_600_000_000),
                    "day" => Unary::TruncateTime(86_400_000_000),
                    "month" => Unary::TruncateToMonth,
                    _ => refuse!(Unsupported, "truncate to 'hour', 'day' or 'month'"),
                };
                unary(operator, time, Kind::Time)
            }
            (
                "round" | "trunc" | "floor" | "ceil",
                [number, places @ ..],
                [Kind::Numeric(_), ..],
            ) => {
                let places = match (name, places) {
                    (_, []) => Expr::Constant(Value::Int(0)),
                    ("round" | "trunc", [places]) => {
                        self.coerce(places.clone(), &Kind::Integer.into(), Coercion::Implicit)?
                    }
                    _ => refuse!(WrongType, "give {name} fewer arguments"),
                };
                let rounding = match name {
                    "round" => Rounding::HalfAway,
                    "trunc" => Rounding::TowardZero,
                    "floor" => Rounding::Down,
                    _ => Rounding::Up,
                };
                let rounded =
                    Expr::Binary(Binary::Round(rounding), Box::new([number.expr.clone(), places]));
                Ok(Typed::new(self.folded(rounded), Width::Numeric))
            }
            ("round" | "trunc" | "floor" | "ceil", ..) => refuse!(
                Unsupported,
                "cast the argument of {name} to numeric, or PostgreSQL would use a float"
            ),
            ("array_append", [array, element], [Kind::Array(held), _])
                if !matches!(element.ty.kind, Kind::Array(_)) =>
            {
                let ty = common_type([&**held, &element.ty].into_iter())?;
                let array = self.coerce(array.clone(), &ty.clone().array(), Coercion::Implicit)?;
                let element = self.coerce(element.clone(), &ty, Coercion::Implicit)?;
                Ok(Typed::new(Expr::Append(Box::new([array, element])), ty.array()))
            }
            ("abs" | "length" | "cardinality" | "date_trunc" | "array_append" | "now", ..) => {
                let types: Vec<_> =
                    arguments.iter().map(|argument| argument.ty.to_string()).collect();
                refuse!(
                    WrongType,
                    "correct the arguments: there is no {name}({})",
                    types.join(", ")
                )
            }
            _ => refuse!(Unsupported, "do without the function {name}"),
        }
    }
}
