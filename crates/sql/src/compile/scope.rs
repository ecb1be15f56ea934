//! What names mean within one routine or check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Catalog;
use super::streams::TimerUse;
use super::tables::column_number;
use crate::code::{Check, Expr, Target};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Composite, Kind, Type};

/// How deep statements, expressions and calls may nest in all, which bounds the evaluator's stack.
const MAX_DEPTH: usize = 200;
const MAX_FRAME_SIZE: usize = 2000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Check,
    Function,
    Procedure,
}

/// An expression and its type.
#[derive(Clone)]
pub(super) struct Typed {
    pub expr: Expr,
    pub ty: Type,
}

impl Typed {
    pub fn new(expr: Expr, ty: impl Into<Type>) -> Typed {
        Typed { expr, ty: ty.into() }
    }
}

#[derive(Clone)]
pub(super) struct Variable {
    pub name: String,
    pub slot: usize,
    /// A `record` has none outside its loop.
    pub ty: Option<Type>,
}

/// A table's row, under the name by which a statement knows it.
struct VisibleRow {
    name: String,
    slot: usize,
    row: Arc<Composite>,
}

/// Translates one routine or check.
pub(super) struct Translator<'c> {
    pub catalog: &'c Catalog,
    pub place: Place,
    /// The routine's own name, which it may not call.
    pub name: &'c str,
    pub result: Option<Type>,
    /// Later ones hide earlier ones.
    pub variables: Vec<Variable>,
    rows: Vec<VisibleRow>,
    pub found: usize,
    pub free_slot: usize,
    pub frame_size: usize,
    depth: usize,
    pub deepest: usize,
    pub loops: usize,
    pub is_in_query: bool,
    /// The statement's first constant expression that fails. PostgreSQL meets it in planning.
    pub failure: Option<Expr>,
    /// Whether its value can depend on the event other than through its parameters.
    pub reads_context: bool,
    pub columns_read: BTreeSet<usize>,
    pub reads_time: bool,
    /// The tables that it touches, and whether it writes each.
    pub tables: BTreeMap<usize, bool>,
    pub timers: Vec<TimerUse>,
    pub assertions: Vec<Check>,
    pub first_assertion_line: Option<usize>,
}

impl<'c> Translator<'c> {
    pub fn new(catalog: &'c Catalog, place: Place) -> Self {
        Translator {
            catalog,
            place,
            name: "",
            result: None,
            variables: Vec::new(),
            rows: Vec::new(),
            found: 0,
            free_slot: 0,
            frame_size: 0,
            depth: 0,
            deepest: 0,
            loops: 0,
            is_in_query: false,
            failure: None,
            reads_context: false,
            columns_read: BTreeSet::new(),
            reads_time: false,
            tables: BTreeMap::new(),
            timers: Vec::new(),
            assertions: Vec::new(),
            first_assertion_line: None,
        }
    }

    /// A slot that is free again after the statement.
    pub fn temporary(&mut self) -> usize {
        self.free_slot += 1;
        self.frame_size = self.frame_size.max(self.free_slot);
        self.free_slot - 1
    }

    pub fn add_variable(&mut self, name: &str, ty: Option<Type>) -> usize {
        let slot = self.temporary();
        self.variables.push(Variable { name: name.into(), slot, ty });
        slot
    }

    pub fn show_row(&mut self, name: &str, row: &Arc<Composite>) -> usize {
        let slot = self.temporary();
        self.rows.push(VisibleRow { name: name.into(), slot, row: row.clone() });
        slot
    }

    pub fn hide_row(&mut self) {
        self.rows.pop();
    }

    /// Notes that evaluation goes so much deeper from here.
    pub fn reach(&mut self, further: usize) -> Compiled<()> {
        self.deepest = self.deepest.max(self.depth + further);
        if self.deepest > MAX_DEPTH {
            refuse!(
                Unsupported,
                "nest statements, expressions and calls at most {MAX_DEPTH} deep in all"
            );
        }
        if self.frame_size > MAX_FRAME_SIZE {
            refuse!(
                Unsupported,
                "split this routine, which needs more than {MAX_FRAME_SIZE} variables"
            );
        }
        Ok(())
    }

    pub fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Compiled<T>) -> Compiled<T> {
        self.reach(1)?;
        self.depth += 1;
        let result = inner(self);
        self.depth -= 1;
        result
    }

    pub fn variable(&self, name: &str) -> Option<&Variable> {
        self.variables.iter().rfind(|variable| variable.name == name)
    }

    /// A variable, or a field of one.
    pub fn target(&self, name: &str, field: Option<&str>) -> Compiled<(Target, Type)> {
        let variable = self
            .variable(name)
            .ok_or_else(|| mistake!(UnknownName, "declare {name}, or correct the name"))?;
        let Some(ty) = &variable.ty else {
            refuse!(Unsupported, "use the record {name} only within a FOR over a query");
        };
        match (field, &ty.kind) {
            (None, _) => Ok((Target { variable: variable.slot, field: None }, ty.clone())),
            (Some(field), Kind::Row(row)) => {
                let number = column_number(row, field)?;
                let target =
                    Target { variable: variable.slot, field: Some((number, row.fields.len())) };
                Ok((target, row.fields[number].ty.clone()))
            }
            (Some(field), _) => {
                refuse!(UnknownName, "correct {name}.{field}: {name} is {ty}, which has no fields")
            }
        }
    }

    pub fn reference(&mut self, path: &[&str]) -> Compiled<Typed> {
        let (first, field) = match *path {
            [name] => (name, None),
            [name, field] => (name, Some(field)),
            _ => refuse!(
                Unsupported,
                "put parentheses around all but the last name of {}",
                path.join(".")
            ),
        };
        let name = field.unwrap_or(first);
        let rows = self.rows.iter().filter(|visible| field.is_none() || visible.name == first);
        let columns: Vec<_> =
            rows.filter_map(|visible| Some((visible, visible.row.position(name)?))).collect();
        let named_row = self.rows.iter().find(|visible| visible.name == first);
        match (&columns[..], self.target(first, field), named_row) {
            ([_, _, ..], ..) => {
                refuse!(AmbiguousName, "qualify {name} with the table's name or with excluded")
            }
            ([_], Ok(_), _) => refuse!(
                AmbiguousName,
                "rename the variable {first}, as {} is also a column",
                path.join(".")
            ),
            ([], Ok(_), Some(_)) if field.is_none() => refuse!(
                AmbiguousName,
                "rename the variable {first}, which is also the table's name"
            ),
            (&[(visible, column)], ..) => {
                self.columns_read.insert(column);
                Ok(Typed::new(
                    Expr::Member(visible.slot, column),
                    visible.row.fields[column].ty.clone(),
                ))
            }
            ([], Ok((Target { variable, field }, ty)), _) => Ok(Typed::new(
                field.map_or(Expr::Variable(variable), |(field, _)| Expr::Member(variable, field)),
                ty,
            )),
            ([], Err(_), _) if !self.rows.is_empty() && self.variable(first).is_none() => {
                refuse!(
                    UnknownName,
                    "correct {}, which is neither a column nor a variable",
                    path.join(".")
                )
            }
            ([], Err(mistake), _) => Err(mistake),
        }
    }

    /// Whether an expression reads a column of the statement's table.
    pub fn reads_columns(&self, expr: &Expr) -> bool {
        self.rows.iter().any(|visible| expr.reads(visible.slot))
    }
}
