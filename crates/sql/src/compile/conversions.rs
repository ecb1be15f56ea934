//! Literals, conversions between types, and the folding of constants.

use ledgerline_api::Timestamp;
use pg_query::protobuf::{self as pg, a_const};
use pg_query::{Node, NodeEnum};

use super::scope::{Translator, Typed};
use crate::code::{Conversion, Expr};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::numeric::{Numeric, Rounding};
use crate::value::YEARS;
use crate::{Arena, Kind, Type, Value, json, run};

/// Where a value is converted. Each allows more than those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Coercion {
    /// An argument or an operand, which is only ever widened.
    Implicit,
    Column,
    Variable,
    Cast,
}

impl Expr {
    pub(super) fn is_constant(&self) -> bool {
        matches!(self, Expr::Constant(_) | Expr::Text(_) | Expr::LongNumeric(..))
    }

    pub(super) fn is_null(&self) -> bool {
        matches!(self, Expr::Constant(Value::Null))
    }

    fn of_scalar(value: Value) -> Option<Expr> {
        Some(Expr::Constant(match value {
            Value::Text(text) => return Some(Expr::Text(text.into())),
            Value::LongNumeric(bytes, scale) => {
                return Some(Expr::LongNumeric(bytes.into(), scale));
            }
            Value::Null => Value::Null,
            Value::Bool(value) => Value::Bool(value),
            Value::Int(value) => Value::Int(value),
            Value::Numeric(bytes, scale) => Value::Numeric(bytes, scale),
            Value::Uuid(value) => Value::Uuid(value),
            Value::Time(value) => Value::Time(value),
            Value::Unknown | Value::Row(_) | Value::Array(_) => return None,
        }))
    }
}

/// As SQL writes them: also `.5`, `5.` and `1.5e3`.
fn numeric_literal(text: &str) -> Option<Expr> {
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let exponent = exponent.parse::<i16>().ok()?;
    let (sign, digits) = digits.strip_prefix('-').map_or(("", digits), |digits| ("-", digits));
    let (whole, decimals) = digits.split_once('.').unwrap_or((digits, ""));
    let point = if decimals.is_empty() { "" } else { "." };
    let number = Numeric::parse(&format!("{sign}0{whole}{point}{decimals}"))
        .filter(|_| whole.len() + decimals.len() > 0)?
        .ok()?;
    let zeros = "0".repeat(exponent.unsigned_abs().saturating_sub(1).into());
    let factor = match exponent {
        0 => "1".into(),
        1.. => format!("10{zeros}"),
        _ => format!("0.{zeros}1"),
    };
    let scale = (decimals.len() as i64 - i64::from(exponent)).max(0);
    let number = number.times(&Numeric::parse(&factor)?.ok()?).rounded(scale, Rounding::HalfAway);
    Expr::of_scalar(number.value(&Arena::default()).ok()?)
}

/// RFC 3339, or its date alone, or with a space, no offset, or an offset in whole hours.
fn time_literal(text: &str) -> Option<i64> {
    let fraction = text
        .split_once('.')
        .map_or(0, |(_, rest)| rest.bytes().take_while(u8::is_ascii_digit).count());
    let text = text.replacen(' ', "T", 1);
    let time: Timestamp = ["", "Z", ":00", "T00:00:00Z"]
        .iter()
        .find_map(|rest| format!("{text}{rest}").parse().ok())?;
    Some(time.unix_micros()).filter(|time| fraction <= 6 && YEARS.contains(time))
}

pub(super) fn literal(constant: &pg::AConst) -> Compiled<Typed> {
    let integer = |value: i64| {
        let kind = if i32::try_from(value).is_ok() { Kind::Integer } else { Kind::Bigint };
        Typed::new(Expr::Constant(Value::Int(value)), kind)
    };
    Ok(match &constant.val {
        None => Typed::new(Expr::NULL, Kind::Literal),
        Some(a_const::Val::Sval(text)) => {
            Typed::new(Expr::Text(text.sval.as_str().into()), Kind::Literal)
        }
        Some(a_const::Val::Boolval(value)) => {
            Typed::new(Expr::Constant(Value::Bool(value.boolval)), Kind::Boolean)
        }
        Some(a_const::Val::Ival(value)) => integer(value.ival.into()),
        Some(a_const::Val::Fval(number)) => {
            let digits = number.fval.replace('_', "");
            let numeric = || Some(Typed::new(numeric_literal(&digits)?, Kind::Numeric(None)));
            let number = digits.parse().ok().map(integer).or_else(numeric);
            number.ok_or_else(|| {
                mistake!(Unsupported, "write a decimal number of at most 1,000 digits")
            })?
        }
        Some(a_const::Val::Bsval(_)) => refuse!(Unsupported, "use text in place of a bit string"),
    })
}

fn typed_literal(text: &str, to: &Type) -> Compiled<Expr> {
    let trimmed = text.trim_ascii();
    let value = match to.kind {
        Kind::Text | Kind::Literal => Some(Expr::Text(text.into())),
        Kind::Boolean => match &*trimmed.to_ascii_lowercase() {
            "true" | "t" | "yes" | "y" | "on" | "1" => Some(Expr::Constant(Value::Bool(true))),
            "false" | "f" | "no" | "n" | "off" | "0" => Some(Expr::Constant(Value::Bool(false))),
            _ => None,
        },
        Kind::Integer => {
            trimmed.parse::<i32>().ok().map(|value| Expr::Constant(Value::Int(value.into())))
        }
        Kind::Bigint => trimmed.parse().ok().map(|value| Expr::Constant(Value::Int(value))),
        Kind::Numeric(_) => numeric_literal(trimmed),
        Kind::Uuid => json::read_uuid(text).map(Expr::Constant),
        Kind::Time => time_literal(trimmed).map(|time| Expr::Constant(Value::Time(time))),
        Kind::Array(_) if trimmed == "{}" => Some(Expr::Array(Vec::new())),
        Kind::Array(_) | Kind::Row(_) => {
            refuse!(Unsupported, "write ARRAY[…] or ROW(…) in place of '{text:.40}'")
        }
    };
    value.ok_or_else(|| mistake!(WrongType, "write a valid {to} in place of '{text:.40}'"))
}

/// The type that PostgreSQL gives the arms of a `CASE` and the like.
pub(super) fn common_type<'t>(types: impl Iterator<Item = &'t Type>) -> Compiled<Type> {
    let mut common: Option<Type> = None;
    for ty in types.filter(|ty| !matches!(ty.kind, Kind::Literal)) {
        let so_far = common.unwrap_or_else(|| ty.base());
        common = Some(match (so_far.width().zip(ty.width()), &so_far.kind, &ty.kind) {
            (Some((left, right)), ..) => left.max(right).into(),
            (_, _, Kind::Row(row)) if row.name.is_empty() => {
                refuse!(WrongType, "cast the ROW to a composite type")
            }
            _ if so_far.has_kind_of(ty) => so_far,
            (_, Kind::Array(left), Kind::Array(right)) => {
                common_type([&**left, right].into_iter())?.array()
            }
            _ => refuse!(WrongType, "make the types agree: {so_far} and {ty} do not"),
        });
    }
    Ok(common.unwrap_or(Kind::Text.into()))
}

/// Whether one of its checks is false for NULL.
pub(super) fn refuses_null(ty: &Type) -> bool {
    ty.domain
        .as_ref()
        .is_some_and(|domain| run::check(&domain.checks, Value::Null, &Arena::default()).is_err())
}

impl Translator<'_> {
    /// Evaluates an operation whose operands are constants, as PostgreSQL's planner does.
    pub fn folded(&mut self, expr: Expr) -> Expr {
        let operands = expr.operands();
        let is_strict = matches!(expr, Expr::Unary(..) | Expr::Binary(..) | Expr::Compare(..));
        // In a query, `key = NULL` must still name its key.
        let may_be_key =
            self.is_in_query && matches!(expr, Expr::Compare(..)) && self.reads_columns(&expr);
        if is_strict && !may_be_key && operands.iter().any(|operand| operand.is_null()) {
            return Expr::NULL;
        }
        if matches!(expr, Expr::Convert(Conversion::Checks(_) | Conversion::Elements(_), _))
            || !operands.iter().all(|operand| operand.is_constant())
        {
            return expr;
        }
        self.evaluated(expr)
    }

    /// The value of an expression without variables, if that is a short scalar.
    pub fn evaluated(&mut self, expr: Expr) -> Expr {
        let arena = Arena::default();
        let folded = match run::evaluate(&expr, &mut [], &arena) {
            Ok(Value::Text(text)) if text.len() > 1000 => None,
            Ok(value) => Expr::of_scalar(value),
            Err(_) => {
                self.failure.get_or_insert_with(|| expr.clone());
                None
            }
        };
        folded.unwrap_or(expr)
    }

    /// An expression that PL/pgSQL evaluates by itself, outside any query.
    pub fn standalone(&mut self, node: &Node, to: &Type, coercion: Coercion) -> Compiled<Expr> {
        let expr = self.coerced(node, to, coercion)?;
        Ok(self.failure.take().unwrap_or(expr))
    }

    pub fn coerced(&mut self, node: &Node, to: &Type, coercion: Coercion) -> Compiled<Expr> {
        if let (Some(NodeEnum::AArrayExpr(array)), Kind::Array(element)) = (&node.node, &to.kind)
            && (coercion == Coercion::Cast
                || (coercion == Coercion::Variable
                    && !element.is_scalar()
                    && !array.elements.is_empty()))
        {
            let elements = array
                .elements
                .iter()
                .map(|node| self.nested(|this| this.coerced(node, element, coercion)));
            return elements.collect::<Compiled<_>>().map(Expr::Array);
        }
        let typed = self.expression(node)?;
        self.coerce(typed, to, coercion)
    }

    pub fn coerce(&mut self, from: Typed, to: &Type, coercion: Coercion) -> Compiled<Expr> {
        let (expr, ty) = match (from.expr, &from.ty.kind, &to.kind) {
            (Expr::Text(text), Kind::Literal, _) => (typed_literal(&text, to)?, to.base()),
            (null, Kind::Literal, _) => (null, to.kind.clone().into()),
            (Expr::Row(values), Kind::Row(written), Kind::Row(row)) if written.name.is_empty() => {
                if values.len() != row.fields.len() {
                    refuse!(WrongType, "give the ROW {} values, as {to} has", row.fields.len());
                }
                let fields = values.into_iter().zip(&written.fields).zip(&row.fields);
                let fields = fields.map(|((value, from), to)| {
                    self.coerce(Typed::new(value, from.ty.clone()), &to.ty, coercion)
                });
                return fields.collect::<Compiled<_>>().map(Expr::Row);
            }
            (expr, ..) => (expr, from.ty),
        };
        let steps = self.conversions(&ty, to, coercion)?;
        Ok(steps
            .into_iter()
            .fold(expr, |expr, step| self.folded(Expr::Convert(step, Box::new(expr)))))
    }

    pub fn conversions(
        &mut self,
        from: &Type,
        to: &Type,
        coercion: Coercion,
    ) -> Compiled<Vec<Conversion>> {
        let narrows = from.width() > to.width() && to.width().is_some();
        let step = match (&from.kind, &to.kind) {
            _ if narrows && coercion == Coercion::Implicit => {
                refuse!(WrongType, "cast the {from} to {to}")
            }
            (Kind::Integer, Kind::Bigint) => None,
            (Kind::Bigint | Kind::Numeric(_), Kind::Integer) => Some(Conversion::Integer),
            (Kind::Numeric(_), Kind::Bigint) => Some(Conversion::Bigint),
            (Kind::Numeric(held), Kind::Numeric(size)) if held == size || size.is_none() => None,
            (Kind::Integer | Kind::Bigint | Kind::Numeric(_), Kind::Numeric(size)) => {
                Some(Conversion::Numeric(*size))
            }
            (Kind::Integer | Kind::Bigint | Kind::Numeric(_) | Kind::Uuid, Kind::Text)
                if coercion == Coercion::Cast =>
            {
                Some(Conversion::Text)
            }
            (Kind::Array(from), Kind::Array(to)) => {
                let steps = self.conversions(from, to, coercion)?;
                (!steps.is_empty()).then_some(Conversion::Elements(steps))
            }
            _ if from.has_kind_of(to) => None,
            _ => refuse!(WrongType, "give a value of type {to} here, not {from}"),
        };
        let checks = to.checks().filter(|_| !from.is(to));
        if checks.is_some() {
            self.reach(self.catalog.check_depth + 1)?;
        }
        Ok(step.into_iter().chain(checks).collect())
    }

    /// Converts values to the type that they have in common.
    pub fn unify(&mut self, values: Vec<Typed>) -> Compiled<(Vec<Expr>, Type)> {
        let ty = common_type(values.iter().map(|value| &value.ty))?;
        let exprs = values.into_iter().map(|value| self.coerce(value, &ty, Coercion::Implicit));
        Ok((exprs.collect::<Compiled<_>>()?, ty))
    }
}
