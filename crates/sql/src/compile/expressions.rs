//! Gives expressions their types, and translates them.

use std::cmp::Ordering;
use std::sync::Arc;

use pg_query::protobuf::{self as pg, AExprKind, BoolExprType};
use pg_query::{Node, NodeEnum};

use super::conversions::{Coercion, common_type, literal};
use super::scope::{Translator, Typed};
use super::syntax::{
    interval_literal, interval_micros, nodes, present, string_literal, unqualified, words,
};
use super::tables::column_number;
use crate::code::{Arithmetic, Binary, Comparison, Expr, Unary, Width};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::pattern::Pattern;
use crate::value::MAX_COLUMNS;
use crate::{Column, Composite, Kind, Type, Value};

fn boolean(expr: Expr) -> Typed {
    Typed::new(expr, Kind::Boolean)
}

fn is_bool(expr: &Expr, wanted: bool) -> bool {
    matches!(expr, Expr::Constant(Value::Bool(value)) if *value == wanted)
}

/// The count, if any, and the text of `[count *] interval '…'`.
fn interval(node: &Node) -> Option<(Option<&Node>, &str)> {
    let Some(NodeEnum::AExpr(product)) = &node.node else {
        return Some((None, interval_literal(node)?));
    };
    let count = product.lexpr.as_deref().filter(|_| unqualified(&product.name) == Ok("*"))?;
    Some((Some(count), interval_literal(product.rexpr.as_ref()?)?))
}

/// The type of `ROW(…)` or of a query's result.
pub(super) fn record(fields: Vec<Column>) -> Compiled<Arc<Composite>> {
    if fields.len() > MAX_COLUMNS {
        refuse!(Unsupported, "list at most {MAX_COLUMNS} values");
    }
    Ok(Arc::new(Composite { name: String::new(), fields }))
}

impl Translator<'_> {
    pub fn expression(&mut self, node: &Node) -> Compiled<Typed> {
        self.nested(|this| this.translate(present(&node.node)?))
    }

    pub fn expressions(&mut self, nodes: &[Node]) -> Compiled<Vec<Typed>> {
        nodes.iter().map(|node| self.expression(node)).collect()
    }

    pub fn condition(&mut self, node: &Node) -> Compiled<Expr> {
        self.coerced(node, &Kind::Boolean.into(), Coercion::Implicit)
    }

    /// Translates something that a constant may have made unreachable, and that then cannot fail.
    fn unless_dead<T>(
        &mut self,
        is_dead: bool,
        translate: impl FnOnce(&mut Self) -> Compiled<T>,
    ) -> Compiled<T> {
        let failure = self.failure.clone();
        let translated = translate(self);
        if is_dead {
            self.failure = failure;
        }
        translated
    }

    fn translate(&mut self, node: &NodeEnum) -> Compiled<Typed> {
        Ok(match node {
            NodeEnum::AConst(constant) => literal(constant)?,
            NodeEnum::ColumnRef(reference) => self.reference(&words(&reference.fields)?)?,
            NodeEnum::AExpr(operation) => self.operation(operation)?,
            NodeEnum::FuncCall(call) => self.function_call(call)?,
            NodeEnum::CaseExpr(case) => self.case(case)?,
            NodeEnum::SubLink(link) => boolean(self.exists(link)?),
            NodeEnum::TypeCast(cast) => {
                let ty = self.catalog.resolve_type(present(&cast.type_name)?)?;
                Typed::new(self.coerced(present(&cast.arg)?, &ty, Coercion::Cast)?, ty)
            }
            NodeEnum::BoolExpr(logic) => {
                let stop_at = logic.boolop() == BoolExprType::OrExpr;
                let mut operands = Vec::new();
                let mut is_dead = false;
                for operand in &logic.args {
                    let operand = self.unless_dead(is_dead, |this| this.condition(operand))?;
                    is_dead |= is_bool(&operand, stop_at);
                    operands.push(operand);
                }
                let joined = self.logic(stop_at, operands);
                boolean(self.negated_if(logic.boolop() == BoolExprType::NotExpr, joined))
            }
            NodeEnum::NullTest(test) => {
                let operand = self.expression(present(&test.arg)?)?;
                boolean(self.null_test(operand, test.nulltesttype() == pg::NullTestType::IsNotNull))
            }
            NodeEnum::CoalesceExpr(coalesce) => {
                let mut operands: Vec<Typed> = Vec::new();
                let mut is_dead = false;
                for operand in &coalesce.args {
                    let operand = self.unless_dead(is_dead, |this| this.expression(operand))?;
                    is_dead |= operand.expr.is_constant() && !operand.expr.is_null();
                    operands.push(operand);
                }
                let (mut operands, ty) = self.unify(operands)?;
                operands.retain(|operand| !operand.is_null());
                if operands.first().is_some_and(Expr::is_constant) {
                    operands.truncate(1);
                }
                Typed::new(self.folded(Expr::Coalesce(operands)), ty)
            }
            NodeEnum::MinMaxExpr(extreme) => {
                let operands = self.expressions(&extreme.args)?;
                let (operands, ty) = self.unify(operands)?;
                require_scalar(&ty)?;
                let wanted = if extreme.op() == pg::MinMaxOp::IsLeast {
                    Ordering::Less
                } else {
                    Ordering::Greater
                };
                Typed::new(self.folded(Expr::Extreme(wanted, operands)), ty)
            }
            NodeEnum::AArrayExpr(array) => {
                let elements = self.expressions(&array.elements)?;
                match self.unify(elements)? {
                    (elements, _) if elements.is_empty() => {
                        refuse!(WrongType, "cast the empty array, as in ARRAY[]::text[]")
                    }
                    (_, Type { kind: Kind::Array(_), .. }) => {
                        refuse!(Unsupported, "give the array one dimension")
                    }
                    (elements, ty) => Typed::new(Expr::Array(elements), ty.array()),
                }
            }
            NodeEnum::RowExpr(row) => {
                let values = self.expressions(&row.args)?;
                let fields = values.iter().map(|value| Column::new("", value.ty.clone())).collect();
                Typed::new(
                    Expr::Row(values.into_iter().map(|value| value.expr).collect()),
                    Kind::Row(record(fields)?),
                )
            }
            NodeEnum::AIndirection(path) => {
                let whole = self.expression(present(&path.arg)?)?;
                path.indirection.iter().try_fold(whole, |whole, step| self.part(whole, step))?
            }
            _ => refuse!(
                Unsupported,
                "rewrite this expression with the supported operators and functions"
            ),
        })
    }

    /// PostgreSQL tests a `ROW(…)` field by field, and so may leave later fields unevaluated.
    fn null_test(&mut self, operand: Typed, negated: bool) -> Expr {
        let operands = match (operand.expr, &operand.ty.kind) {
            (Expr::Row(fields), Kind::Row(row))
                if row.fields.iter().all(|field| !matches!(field.ty.kind, Kind::Row(_))) =>
            {
                fields
            }
            (whole, _) => vec![whole],
        };
        let tests = operands
            .into_iter()
            .map(|operand| self.folded(Expr::IsNull { negated, operand: Box::new(operand) }));
        let tests = tests.collect();
        self.logic(false, tests)
    }

    fn part(&mut self, whole: Typed, step: &Node) -> Compiled<Typed> {
        Ok(match (present(&step.node)?, &whole.ty.kind) {
            (NodeEnum::String(field), Kind::Row(row)) => {
                let field = column_number(row, &field.sval)?;
                let expr = match whole.expr {
                    // PostgreSQL does not evaluate the other fields.
                    Expr::Row(mut fields) => fields.swap_remove(field),
                    whole => Expr::Unary(Unary::Field(field), Box::new(whole)),
                };
                Typed::new(expr, row.fields[field].ty.clone())
            }
            (NodeEnum::AIndices(index), Kind::Array(element)) if !index.is_slice => {
                let position =
                    self.coerced(present(&index.uidx)?, &Kind::Integer.into(), Coercion::Column)?;
                Typed::new(
                    Expr::Binary(Binary::Element, Box::new([whole.expr, position])),
                    (**element).clone(),
                )
            }
            (NodeEnum::AIndices(index), _) if index.is_slice => {
                refuse!(Unsupported, "take one element, not a slice")
            }
            _ => refuse!(
                WrongType,
                "take a field of a composite or an element of an array, not of {}",
                whole.ty
            ),
        })
    }

    fn logic(&mut self, stop_at: bool, mut operands: Vec<Expr>) -> Expr {
        if operands.iter().any(|operand| is_bool(operand, stop_at)) {
            return Expr::Constant(Value::Bool(stop_at));
        }
        if operands.len() == 1 {
            operands.remove(0)
        } else {
            self.folded(Expr::Logic { stop_at, operands })
        }
    }

    pub fn negated_if(&mut self, negated: bool, condition: Expr) -> Expr {
        if negated { self.folded(Expr::Unary(Unary::Not, Box::new(condition))) } else { condition }
    }

    /// Lets `build` use a value several times, although it is evaluated once.
    fn shared(
        &mut self,
        value: Typed,
        build: impl FnOnce(&mut Self, Typed) -> Compiled<Typed>,
    ) -> Compiled<Typed> {
        if value.expr.is_constant() || matches!(value.expr, Expr::Variable(_) | Expr::Member(..)) {
            return build(self, value);
        }
        let slot = self.temporary();
        let built = build(self, Typed::new(Expr::Variable(slot), value.ty))?;
        Ok(Typed::new(Expr::Let(slot, Box::new([value.expr, built.expr])), built.ty))
    }

    fn case(&mut self, case: &pg::CaseExpr) -> Compiled<Typed> {
        let Some(subject) = &case.arg else { return self.arms(case, None) };
        let mut subject = self.expression(subject)?;
        if matches!(subject.ty.kind, Kind::Literal) {
            subject.ty = Kind::Text.into();
        }
        self.shared(subject, |this, subject| this.arms(case, Some(subject)))
    }

    fn arms(&mut self, case: &pg::CaseExpr, subject: Option<Typed>) -> Compiled<Typed> {
        let mut conditions = Vec::new();
        let mut results = Vec::new();
        let mut is_decided = false;
        for arm in nodes!(case.args, CaseWhen)? {
            let test = present(&arm.expr)?;
            let condition = self.unless_dead(is_decided, |this| match &subject {
                Some(subject) => this.compared_with(Comparison::Equal, subject.clone(), test),
                None => this.condition(test),
            })?;
            let is_dead = is_decided || (condition.is_constant() && !is_bool(&condition, true));
            results.push(self.unless_dead(is_dead, |this| this.expression(present(&arm.result)?))?);
            is_decided |= is_bool(&condition, true);
            conditions.push(Some(condition).filter(|_| !is_dead));
        }
        results.push(match &case.defresult {
            Some(otherwise) => self.unless_dead(is_decided, |this| this.expression(otherwise))?,
            None => Typed::new(Expr::NULL, Kind::Literal),
        });
        let (mut results, ty) = self.unify(results)?;
        let mut otherwise = results.pop().expect("it was pushed");
        let arms = conditions
            .into_iter()
            .zip(results)
            .filter_map(|(condition, result)| Some([condition?, result]));
        let mut arms: Vec<_> = arms.collect();
        if let Some([_, result]) = arms.pop_if(|_| is_decided) {
            otherwise = result;
        }
        if arms.is_empty() {
            return Ok(Typed::new(otherwise, ty));
        }
        let has_query = arms
            .iter()
            .flatten()
            .chain([&otherwise])
            .any(|expr| expr.any(&|inner| matches!(inner, Expr::Exists(_))));
        Ok(Typed::new(Expr::Case { arms, otherwise: Box::new(otherwise), has_query }, ty))
    }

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

    fn compared_with(
        &mut self,
        comparison: Comparison,
        left: Typed,
        right: &Node,
    ) -> Compiled<Expr> {
        let right = self.expression(right)?;
        self.compared(comparison, left, right)
    }

    fn operation(&mut self, operation: &pg::AExpr) -> Compiled<Typed> {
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

pub(super) fn require_scalar(ty: &Type) -> Compiled<()> {
    if !ty.is_scalar() {
        refuse!(Unsupported, "compare scalars, not {ty}");
    }
    Ok(())
}
