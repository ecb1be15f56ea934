//! `INSERT`, `UPDATE` and `DELETE`, and the `INTO` that they share with `SELECT`.

use pg_query::protobuf::{self as pg, OnConflictAction};
use pg_query::{Node, NodeEnum};

use super::conversions::{Coercion, refuses_null};
use super::queries::{Shape, Subject};
use super::scope::{Translator, Typed};
use super::syntax::{is_plain, nodes};
use super::tables::{column_number, index_columns};
use crate::code::{Destination, Expr, Insert, List, OnConflict, Statement, Target};
use crate::diagnostic::{Compiled, refuse};
use crate::{Column, Kind, Type};

/// The variables after `INTO`, and whether it is `STRICT`.
pub(super) struct Targets {
    pub strict: bool,
    pub all: Vec<(Target, Type)>,
}

impl Translator<'_> {
    pub fn table_statement(
        &mut self,
        statement: &NodeEnum,
        into: Option<Targets>,
    ) -> Compiled<Statement> {
        let (relation, assignments, condition, returning) = match statement {
            NodeEnum::SelectStmt(select) => {
                let (query, shape) = self.select(select, true)?;
                let Some(into) = into else { refuse!(Unsupported, "give the SELECT an INTO") };
                return Ok(Statement::Select(Box::new(query), self.destination(into, &shape)?));
            }
            NodeEnum::InsertStmt(insert) if insert.with_clause.is_none() => {
                return self.insert(insert, into);
            }
            NodeEnum::UpdateStmt(update)
                if update.from_clause.is_empty() && update.with_clause.is_none() =>
            {
                (
                    &update.relation,
                    Some(&update.target_list),
                    &update.where_clause,
                    &update.returning_clause,
                )
            }
            NodeEnum::DeleteStmt(delete)
                if delete.using_clause.is_empty() && delete.with_clause.is_none() =>
            {
                (&delete.relation, None, &delete.where_clause, &delete.returning_clause)
            }
            _ => refuse!(Unsupported, "use one table in a statement"),
        };
        let subject = self.subject(relation, true)?;
        let (mut query, _) = self.search(subject, condition.as_deref(), false)?;
        let assignments = assignments.map(|list| self.assignments(list, subject)).transpose()?;
        let destination;
        (query.list, destination) = self.returning(returning, into, subject, query.row)?;
        Ok(Statement::Change(Box::new(query), assignments, destination))
    }

    /// Also leaves the query.
    fn returning(
        &mut self,
        clause: &Option<pg::ReturningClause>,
        into: Option<Targets>,
        subject: Subject,
        row: usize,
    ) -> Compiled<(List, Option<Destination>)> {
        let translated = match (clause, into) {
            (None, None) => (List::Whole, None),
            (Some(clause), Some(into)) if clause.options.is_empty() => {
                let (list, shape) = self.list(&clause.exprs, subject, row)?;
                (list, Some(self.destination(into, &shape)?))
            }
            _ => refuse!(Unsupported, "write RETURNING list INTO targets, or neither"),
        };
        self.leave_query();
        Ok(translated)
    }

    pub fn destination(&mut self, into: Targets, shape: &Shape) -> Compiled<Destination> {
        let result = self.temporary();
        let columns = &shape.columns.fields;
        let whole_row = match &into.all[..] {
            [(target, Type { kind: Kind::Row(row), .. })] if target.field.is_none() => {
                Some((*target, row))
            }
            all if all
                .iter()
                .any(|(target, ty)| target.field.is_none() && matches!(ty.kind, Kind::Row(_))) =>
            {
                refuse!(Syntax, "make a composite variable the only target")
            }
            _ => None,
        };
        let types: Vec<_> = match whole_row {
            Some((_, row)) => row.fields.iter().map(|field| &field.ty).collect(),
            None => into.all.iter().map(|(_, ty)| ty).collect(),
        };
        if types.len() != columns.len() {
            refuse!(
                WrongType,
                "give the {} targets as many values, not {}",
                types.len(),
                columns.len()
            );
        }
        let mut values = Vec::new();
        for ((column, &position), ty) in columns.iter().zip(&shape.positions).zip(types) {
            // Without a row the value is NULL, whatever the column's domain says.
            let held =
                if refuses_null(ty) { column.ty.kind.clone().into() } else { column.ty.clone() };
            values.push(self.coerce(
                Typed::new(Expr::Member(result, position), held),
                ty,
                Coercion::Column,
            )?);
        }
        let is_in_place = |(position, value): (usize, &Expr)| matches!(value, Expr::Member(_, field) if *field == position);
        let assignments = match whole_row {
            Some((target, _))
                if values.len() == shape.width && values.iter().enumerate().all(is_in_place) =>
            {
                vec![(target, Expr::Variable(result))]
            }
            Some((target, _)) => vec![(target, Expr::Row(values))],
            None => into.all.iter().map(|(target, _)| *target).zip(values).collect(),
        };
        Ok(Destination { strict: into.strict, result, width: shape.width, assignments })
    }

    /// A column's new value. `None` and `DEFAULT` mean its default.
    fn column_value(&mut self, node: Option<&Node>, column: &Column) -> Compiled<Expr> {
        match (
            node.filter(|node| !matches!(node.node, Some(NodeEnum::SetToDefault(_)))),
            &column.default,
        ) {
            (Some(node), _) => self.coerced(node, &column.ty, Coercion::Column),
            (None, Some(default)) => self.catalog.copy(default),
            (None, None) => {
                self.coerce(Typed::new(Expr::NULL, Kind::Literal), &column.ty, Coercion::Column)
            }
        }
    }

    /// In the order of the columns, which is the order in which PostgreSQL evaluates them.
    fn assignments(&mut self, list: &[Node], subject: Subject) -> Compiled<Vec<(usize, Expr)>> {
        let mut assignments = Vec::new();
        for (number, item) in listed_columns(list, subject)?.into_iter().enumerate() {
            let Some((_, item)) = item else { continue };
            let column = &subject.schema.row.fields[number];
            if subject.schema.key.contains(&number) {
                refuse!(
                    Unsupported,
                    "DELETE and INSERT the row to change {}, which is in its key",
                    column.name
                );
            }
            assignments.push((number, self.column_value(item.val.as_deref(), column)?));
        }
        Ok(assignments)
    }

    fn insert(&mut self, insert: &pg::InsertStmt, into: Option<Targets>) -> Compiled<Statement> {
        let subject = self.subject(&insert.relation, true)?;
        let schema = subject.schema;
        if schema.key.is_empty() && schema.output_partitions.is_none() {
            refuse!(NoKey, "give {} a PRIMARY KEY, or first make it an output", schema.row.name);
        }
        let written = match insert.select_stmt.as_ref().and_then(|source| source.node.as_ref()) {
            Some(NodeEnum::SelectStmt(source))
                if source.values_lists.len() == 1
                    && is_plain(source)
                    && source.limit_count.is_none() =>
            {
                &nodes!(source.values_lists, List)?[0].items
            }
            _ => refuse!(Unsupported, "INSERT one row of VALUES"),
        };
        let listed = listed_columns(&insert.cols, subject)?;
        if written.len() > listed.len()
            || !(insert.cols.is_empty() || insert.cols.len() == written.len())
        {
            refuse!(Syntax, "give one value for each column");
        }
        let mut values = Vec::new();
        for (number, column) in schema.row.fields.iter().enumerate() {
            let position = if insert.cols.is_empty() {
                Some(number)
            } else {
                listed[number].map(|(position, _)| position)
            };
            values.push(
                self.column_value(position.and_then(|position| written.get(position)), column)?,
            );
        }
        let row = self.show_row(subject.alias, &schema.row);
        let excluded = self.show_row("excluded", &schema.row);
        let on_conflict = insert
            .on_conflict_clause
            .as_ref()
            .map_or(Ok(OnConflict::Fail), |clause| self.on_conflict(clause, subject))?;
        self.hide_row();
        let (returning, destination) =
            self.returning(&insert.returning_clause, into, subject, row)?;
        let insert = Insert { table: subject.table, values, row, excluded, on_conflict, returning };
        Ok(Statement::Insert(Box::new(insert), destination))
    }

    fn on_conflict(
        &mut self,
        clause: &pg::OnConflictClause,
        subject: Subject,
    ) -> Compiled<OnConflict> {
        let target = clause.infer.as_ref().filter(|target| target.where_clause.is_none());
        let names = target.map_or(Ok(Vec::new()), |target| index_columns(&target.index_elems))?;
        let columns: Vec<_> = names
            .iter()
            .map(|name| column_number(&subject.schema.row, name))
            .collect::<Compiled<_>>()?;
        let key = &subject.schema.key;
        if key.is_empty()
            || key.len() != columns.len()
            || !key.iter().all(|column| columns.contains(column))
        {
            refuse!(Unsupported, "list the primary key's columns after ON CONFLICT");
        }
        if let Some(name) = names.iter().find(|name| self.variable(name).is_some()) {
            refuse!(AmbiguousName, "rename the variable {name}, which is also a column");
        }
        if clause.action() == OnConflictAction::OnconflictNothing {
            return Ok(OnConflict::Nothing);
        }
        let assignments = self.assignments(&clause.target_list, subject)?;
        let condition =
            clause.where_clause.as_ref().map(|condition| self.condition(condition)).transpose()?;
        Ok(OnConflict::Update { assignments, condition })
    }
}

/// For each of the table's columns, its position and item in a list that names it.
fn listed_columns<'n>(
    list: &'n [Node],
    subject: Subject,
) -> Compiled<Vec<Option<(usize, &'n pg::ResTarget)>>> {
    let mut listed = vec![None; subject.schema.row.fields.len()];
    for (position, item) in nodes!(list, ResTarget)?.into_iter().enumerate() {
        if listed[column_number(&subject.schema.row, &item.name)?]
            .replace((position, &**item))
            .is_some()
        {
            refuse!(Syntax, "name {} once", item.name);
        }
        if !item.indirection.is_empty() {
            refuse!(Unsupported, "give all of {} a value, not a part", item.name);
        }
    }
    Ok(listed)
}
