//! Comparisons, arithmetic and the other operators.

use pg_query::protobuf::{self as pg, AExprKind};
use pg_query::{Node, NodeEnum};

use super::conversions::{Coercion, common_type};
use super::expressions::{boolean, is_bool, require_scalar};
use super::scope::{Translator, Typed};
use super::syntax::{interval_literal, interval_micros, present, string_literal, unqualified};
use crate::code::{Arithmetic, Binary, Comparison, Expr, Unary, Width};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::pattern::Pattern;
use crate::{Kind, Value};

const PATTERN_WORK: usize = 5000;

/// The count, if any, and the text of `[count *] interval '…'`.
fn interval(node: &Node) -> Option<(Option<&Node>, &str)> {
    let Some(NodeEnum::AExpr(product)) = &node.node else {
        return Some((None, interval_literal(node)?));
    };
    let count = product.lexpr.as_deref().filter(|_| unqualified(&product.name) == Ok("*"))?;
    Some((Some(count), interval_literal(product.rexpr.as_ref()?)?))
}

impl Translator<'_> {
    /// Two scalars that can be compared. Numbers keep their types, so that a column stays a column.
    fn comparable(&mut self, left: Typed, right: Typed) -> Compiled<Box<[Expr; 2]>> {
        require_scalar(&left.ty)?;
        require_scalar(&right.ty)?;
        let ty = common_type([&left.ty, &right.ty].into_iter())?;
        let mut operand = |value: Typed| match value.ty.kind {
            Kind::Literal => self.coerce(value, &ty, Coercion::Implicit),
            _ => Ok(value.expr),
        };
        Ok(Box::new([operand(left)?, operand(right)?]))
    }

    fn compared(&mut self, comparison: Comparison, left: Typed, right: Typed) -> Compiled<Expr> {
        let operands = self.comparable(left, right)?;
        Ok(self.folded(Expr::Compare(comparison, operands)))
    }

    pub fn compared_with(
        &mut self,
        comparison: Comparison,
        left: Typed,
        right: &Node,
    ) -> Compiled<Expr> {
        let right = self.expression(right)?;
        self.compared(comparison, left, right)
    }

    pub fn operation(&mut self, operation: &pg::AExpr) -> Compiled<Typed> {
        let symbol = unqualified(&operation.name)?;
        let right = present(&operation.rexpr)?;
        let Some(left) = &operation.lexpr else {
            let operand = self.expression(right)?;
            if !["-", "+"].contains(&symbol) || matches!(operand.ty.kind, Kind::Literal) {
                refuse!(Unsupported, "put only - or + before a value, and only before a number");
            }
            return self.arithmetic(
                symbol,
                Typed::new(Expr::Constant(Value::Int(0)), Kind::Integer),
                operand,
            );
        };
        let left = self.expression(left)?;
        let list = if let Some(NodeEnum::List(list)) = &right.node { &list.items[..] } else { &[] };
        match (operation.kind(), list) {
            (AExprKind::AexprOp, _) => self.operator(symbol, left, right),
            (kind @ (AExprKind::AexprDistinct | AExprKind::AexprNotDistinct), _) => {
                let right = self.expression(right)?;
                let operands = self.comparable(left, right)?;
                let distinct = self.folded(Expr::IsDistinct(operands));
                Ok(boolean(self.negated_if(kind == AExprKind::AexprNotDistinct, distinct)))
            }
            (AExprKind::AexprNullif, _) => {
                let right = self.expression(right)?;
                let common = common_type([&left.ty, &right.ty].into_iter())?;
                let keeps_type = common.width() == Some(Width::Bigint) && left.ty.width().is_some();
                let ty = if keeps_type { left.ty.base() } else { common };
                let left = Typed::new(self.coerce(left, &ty, Coercion::Implicit)?, ty.clone());
                let operands = self.comparable(left, right)?;
                Ok(Typed::new(self.folded(Expr::NullIf(operands)), ty))
            }
            (kind @ (AExprKind::AexprBetween | AExprKind::AexprNotBetween), [low, high]) => self
                .shared(left, |this, left| {
                    let above = this.compared_with(Comparison::AtLeast, left.clone(), low)?;
                    let below = this.unless_dead(is_bool(&above, false), |this| {
                        this.compared_with(Comparison::AtMost, left, high)
                    })?;
                    let between = this.logic(false, vec![above, below]);
                    Ok(boolean(this.negated_if(kind == AExprKind::AexprNotBetween, between)))
                }),
            (AExprKind::AexprIn, _) => {
                let is_in = self.is_in(left, list)?;
                Ok(boolean(self.negated_if(symbol == "<>", is_in)))
            }
            (AExprKind::AexprOpAny, _) if symbol == "=" => {
                let array = self.expression(right)?;
                let Kind::Array(element) = &array.ty.kind else {
                    refuse!(WrongType, "give ANY an array, not {}", array.ty);
                };
                let [sought, _] =
                    *self.comparable(left, Typed::new(Expr::NULL, (**element).clone()))?;
                Ok(boolean(Expr::IsAny(Box::new([sought, array.expr]))))
            }
            _ => refuse!(
                Unsupported,
                "rewrite this without {symbol}, which is not supported in this form"
            ),
        }
    }

    fn is_in(&mut self, sought: Typed, list: &[Node]) -> Compiled<Expr> {
        require_scalar(&sought.ty)?;
        let mut items = self.expressions(list)?;
        if items.len() == 1 || items.iter().any(|item| self.reads_columns(&item.expr)) {
            let any = self.shared(sought, |this, sought| {
                let tests = items
                    .into_iter()
                    .map(|item| this.compared(Comparison::Equal, sought.clone(), item));
                let tests = tests.collect::<Compiled<_>>()?;
                Ok(boolean(this.logic(true, tests)))
            });
            return Ok(any?.expr);
        }
        items.push(sought);
        let (mut items, _) = self.unify(items)?;
        let is_constant = items.iter().all(Expr::is_constant);
        let sought = items.pop().expect("it was pushed");
        let any = Expr::IsAny(Box::new([sought, Expr::Array(items)]));
        Ok(if is_constant { self.evaluated(any) } else { any })
    }

    fn operator(&mut self, symbol: &str, left: Typed, right: &Node) -> Compiled<Typed> {
        let comparison =
            match symbol {
                "=" => Comparison::Equal,
                "<>" => Comparison::NotEqual,
                "<" => Comparison::Less,
                "<=" => Comparison::AtMost,
                ">" => Comparison::Greater,
                ">=" => Comparison::AtLeast,
                "~" => {
                    let pattern = string_literal(right)
                        .ok_or_else(|| mistake!(Unsupported, "write the pattern as a literal"))?;
                    self.catalog.spend(PATTERN_WORK)?;
                    let text = self.coerce(left, &Kind::Text.into(), Coercion::Implicit)?;
                    return Ok(boolean(self.folded(Expr::Unary(
                        Unary::Matches(Pattern::new(pattern)?),
                        Box::new(text),
                    ))));
                }
                "+" | "-" if interval(right).is_some() => {
                    return self.shifted_time(symbol, left, right);
                }
                _ => {
                    let right = self.expression(right)?;
                    return if symbol == "||" {
                        self.concatenation(left, right)
                    } else {
                        self.arithmetic(symbol, left, right)
                    };
                }
            };
        self.compared_with(comparison, left, right).map(boolean)
    }

    fn shifted_time(&mut self, symbol: &str, time: Typed, by: &Node) -> Compiled<Typed> {
        let (count, step) = interval(by).expect("the caller has looked");
        if !matches!(time.ty.kind, Kind::Time) {
            refuse!(WrongType, "add an interval to a timestamptz, not to {}", time.ty);
        }
        let count = match count {
            Some(count) => self.coerced(count, &Kind::Bigint.into(), Coercion::Implicit)?,
            None => Expr::Constant(Value::Int(1)),
        };
        let step = interval_micros(step)? * if symbol == "-" { -1 } else { 1 };
        Ok(Typed::new(
            Expr::Binary(Binary::ShiftTime(step), Box::new([time.expr, count])),
            Kind::Time,
        ))
    }

    fn concatenation(&mut self, left: Typed, right: Typed) -> Compiled<Typed> {
        if ![&left, &right].iter().any(|side| matches!(side.ty.kind, Kind::Text | Kind::Literal)) {
            refuse!(WrongType, "make one side of || text");
        }
        let text = Kind::Text.into();
        let operands =
            [self.coerce(left, &text, Coercion::Cast)?, self.coerce(right, &text, Coercion::Cast)?];
        Ok(Typed::new(self.folded(Expr::Binary(Binary::Concatenate, Box::new(operands))), text))
    }

    fn arithmetic(&mut self, symbol: &str, left: Typed, right: Typed) -> Compiled<Typed> {
        let operation = match symbol {
            "+" => Arithmetic::Add,
            "-" => Arithmetic::Subtract,
            "*" => Arithmetic::Multiply,
            "/" => Arithmetic::Divide,
            "%" => Arithmetic::Remainder,
            _ => refuse!(Unsupported, "rewrite this without the operator {symbol}"),
        };
        let Some(width) = common_type([&left.ty, &right.ty].into_iter())?.width() else {
            if matches!(left.ty.kind, Kind::Time) {
                refuse!(
                    Unsupported,
                    "add or subtract only [integer *] interval 'N unit' to a timestamptz"
                );
            }
            refuse!(WrongType, "give {symbol} numbers, not {} and {}", left.ty, right.ty);
        };
        // Numeric arithmetic takes integers as they are.
        let operands = self.comparable(left, right)?;
        Ok(Typed::new(
            self.folded(Expr::Binary(Binary::Arithmetic(operation, width), operands)),
            width,
        ))
    }
}
