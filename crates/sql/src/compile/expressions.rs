//! Gives expressions their types, and translates them.

use std::cmp::Ordering;
use std::sync::Arc;

use pg_query::protobuf::{self as pg, BoolExprType};
use pg_query::{Node, NodeEnum};

use super::conversions::{Coercion, literal};
use super::scope::{Translator, Typed};
use super::syntax::{nodes, present, words};
use super::tables::column_number;
use crate::code::{Binary, Comparison, Expr, Unary};
use crate::diagnostic::{Compiled, refuse};
use crate::value::MAX_COLUMNS;
use crate::{Column, Composite, Kind, Type, Value};

pub(super) fn boolean(expr: Expr) -> Typed {
    Typed::new(expr, Kind::Boolean)
}

pub(super) fn is_bool(expr: &Expr, wanted: bool) -> bool {
    matches!(expr, Expr::Constant(Value::Bool(value)) if *value == wanted)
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
    pub fn unless_dead<T>(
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

    pub fn logic(&mut self, stop_at: bool, mut operands: Vec<Expr>) -> Expr {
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
    pub fn shared(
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
}

pub(super) fn require_scalar(ty: &Type) -> Compiled<()> {
    if !ty.is_scalar() {
        refuse!(Unsupported, "compare scalars, not {ty}");
    }
    Ok(())
}
