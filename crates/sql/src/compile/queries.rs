//! `SELECT`, and the choice of a key for any `WHERE`.

use std::cmp::Ordering;
use std::sync::Arc;

use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};

use super::conversions::Coercion;
use super::expressions::record;
use super::scope::{Place, Translator, Typed};
use super::syntax::{integer_literal, is_plain, nodes, present, relation_name, unqualified, words};
use super::{builtins, item_names};
use crate::code::{Access, Aggregate, Comparison, Conversion, Expr, List, Query, Width};
use crate::diagnostic::{Compiled, refuse};
use crate::{Column, Composite, Kind, TableSchema, Type};

/// The columns that a list gives.
pub(super) struct Shape {
    pub columns: Arc<Composite>,
    /// Where each is in the row that the list makes, and how wide that is.
    pub positions: Vec<usize>,
    pub width: usize,
    /// The items that only PostgreSQL [names](item_names), by their places among the columns.
    pub unnamed: Vec<(usize, String)>,
}

/// A statement's table.
#[derive(Clone, Copy)]
pub(super) struct Subject<'c> {
    pub table: usize,
    pub schema: &'c TableSchema,
    pub alias: &'c str,
}

/// `column comparison value`, if a condition can be read so.
fn constraint(condition: &Expr, row: usize) -> Option<(usize, Comparison, &Expr)> {
    let Expr::Compare(comparison, operands) = condition else { return None };
    let mirrored = match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::AtMost => Comparison::AtLeast,
        Comparison::Greater => Comparison::Less,
        Comparison::AtLeast => Comparison::AtMost,
        symmetric => *symmetric,
    };
    match &**operands {
        [Expr::Member(slot, column), value] if *slot == row && !value.reads(row) => {
            Some((*column, *comparison, value))
        }
        [value, Expr::Member(slot, column)] if *slot == row && !value.reads(row) => {
            Some((*column, mirrored, value))
        }
        _ => None,
    }
}

fn conjuncts(condition: Expr, all: &mut Vec<Expr>) {
    match condition {
        Expr::Logic { stop_at: false, operands } => {
            operands.into_iter().for_each(|operand| conjuncts(operand, all))
        }
        other => all.push(other),
    }
}

impl<'c> Translator<'c> {
    pub fn subject<'r>(
        &mut self,
        relation: &'r Option<pg::RangeVar>,
        writes: bool,
    ) -> Compiled<Subject<'r>>
    where
        'c: 'r,
    {
        if self.place != Place::Procedure || self.is_in_query {
            refuse!(
                Unsupported,
                "use tables only in procedures, and EXISTS only outside queries and writes"
            );
        }
        let name = relation_name(relation)?;
        let table = self.catalog.table(name)?;
        let alias = match &present(relation)?.alias {
            Some(alias) if !alias.colnames.is_empty() => {
                refuse!(Unsupported, "give the table an alias without columns")
            }
            Some(alias) => &alias.aliasname,
            None => name,
        };
        *self.tables.entry(table).or_default() |= writes;
        self.catalog.spend(self.catalog.program.tables[table].row.fields.len())?;
        self.is_in_query = true;
        Ok(Subject { table, schema: &self.catalog.program.tables[table], alias })
    }

    /// Ends what [`Self::subject`] and [`Self::show_row`] began.
    pub fn leave_query(&mut self) {
        self.hide_row();
        self.is_in_query = false;
    }

    /// Chooses the key, parent or index of a `WHERE`, and makes the table's row visible.
    /// Also returns the columns that it equates.
    pub fn search(
        &mut self,
        subject: Subject,
        condition: Option<&Node>,
        may_scan: bool,
    ) -> Compiled<(Query, Vec<usize>)> {
        let Subject { table, schema, alias } = subject;
        let row = self.show_row(alias, &schema.row);
        let mut conditions = Vec::new();
        if let Some(condition) = condition {
            conjuncts(self.condition(condition)?, &mut conditions);
        }
        let equality = |condition: &Expr| {
            constraint(condition, row)
                .filter(|found| found.1 == Comparison::Equal)
                .map(|found| found.0)
        };
        let equated: Vec<_> = conditions.iter().filter_map(equality).collect();
        let prefix = schema.key.iter().take_while(|column| equated.contains(column)).count();
        let indexes = &self.catalog.program.indexes;
        let index = |unique: bool| {
            let fits = |&&index: &&usize| {
                indexes[index].unique == unique
                    && indexes[index].columns.iter().all(|column| equated.contains(column))
            };
            schema
                .indexes
                .iter()
                .find(fits)
                .map(|&index| (Access::Index(index), &indexes[index].columns[..]))
        };
        let whole =
            (prefix == schema.key.len() && prefix > 0).then_some((Access::Key, &schema.key[..]));
        let parent = schema
            .parent_columns
            .filter(|&parent| parent <= prefix)
            .map(|_| (Access::Parent, &schema.key[..prefix]));
        let scan = parent.or_else(|| index(false)).filter(|_| may_scan);
        let Some((access, columns)) = whole.or_else(|| index(true)).or(scan) else {
            let name = &schema.row.name;
            let key: Vec<_> =
                schema.key.iter().map(|&column| &*schema.row.fields[column].name).collect();
            match () {
                () if schema.output_partitions.is_some() => {
                    refuse!(Unsupported, "only INSERT into {name}, which is an output")
                }
                () if key.is_empty() => refuse!(NoKey, "give {name} a PRIMARY KEY"),
                () => refuse!(
                    NoKey,
                    "make the WHERE equate the key of {name} ({}) or a unique index, or in a SELECT an ordered table's parent or any index",
                    key.join(", ")
                ),
            }
        };
        let mut key = Vec::new();
        for &column in columns {
            let position =
                conditions.iter().position(|condition| equality(condition) == Some(column));
            let condition = conditions.remove(position.expect("it is equated"));
            key.extend(constraint(&condition, row).map(|found| found.2.clone()));
        }
        let mut bounds = [Vec::new(), Vec::new()];
        for (column, comparison, value) in
            conditions.iter().filter_map(|condition| constraint(condition, row))
        {
            if access == Access::Parent
                && column == schema.key[prefix]
                && comparison != Comparison::NotEqual
            {
                let side = usize::from(matches!(comparison, Comparison::Less | Comparison::AtMost));
                let is_inclusive = matches!(comparison, Comparison::AtLeast | Comparison::AtMost);
                bounds[side].push((value.clone(), is_inclusive));
            }
        }
        let (filters, gates) = conditions.into_iter().partition(|condition| condition.reads(row));
        let query = Query {
            table,
            row,
            access,
            key,
            gates,
            filters,
            bounds,
            descending: false,
            limit: None,
            list: List::Whole,
        };
        Ok((query, equated))
    }

    pub fn select(
        &mut self,
        select: &pg::SelectStmt,
        needs_order: bool,
    ) -> Compiled<(Query, Shape)> {
        let relation = match &select.from_clause[..] {
            [Node { node: Some(NodeEnum::RangeVar(table)) }] if is_plain(select) => {
                Some(table.clone())
            }
            _ => refuse!(
                Unsupported,
                "SELECT from exactly one table, with only WHERE, ORDER BY, LIMIT and FOR UPDATE"
            ),
        };
        let subject = self.subject(&relation, false)?;
        let limit = select
            .limit_count
            .as_ref()
            .map(|limit| self.coerced(limit, &Kind::Bigint.into(), Coercion::Column))
            .transpose()?;
        let (mut query, equated) = self.search(subject, select.where_clause.as_deref(), true)?;
        query.limit = limit;
        let is_for_update = |lock: &&pg::LockingClause| {
            lock.strength() == pg::LockClauseStrength::LcsForupdate
                && lock.wait_policy() == pg::LockWaitPolicy::LockWaitBlock
                && lock.locked_rels.is_empty()
        };
        if !nodes!(select.locking_clause, LockingClause)?.iter().all(is_for_update) {
            refuse!(Unsupported, "lock with a plain FOR UPDATE, or not at all");
        }
        let shape;
        if let Some(aggregates) = self.aggregates(&select.target_list)? {
            if select.sort_clause.len() + select.locking_clause.len() > 0 {
                refuse!(Unsupported, "use aggregates without ORDER BY or FOR UPDATE");
            }
            (query.list, shape) = aggregates;
        } else {
            (query.list, shape) = self.list(&select.target_list, subject, query.row)?;
            let order = self.order(&select.sort_clause, &query, &shape)?;
            let is_unique = |index: usize| self.catalog.program.indexes[index].unique;
            if needs_order
                && !matches!(query.access, Access::Key)
                && !matches!(query.access, Access::Index(index) if is_unique(index))
            {
                query.descending = direction(subject.schema, &equated, order)?;
                if self.catalog.is_new {
                    check_sorted_names(&select.sort_clause, (&query, &shape), subject, &equated)?;
                }
            }
        }
        self.leave_query();
        Ok((query, shape))
    }

    /// The column of each item of an `ORDER BY`, if it is one, and whether it descends.
    fn order(
        &mut self,
        items: &[Node],
        query: &Query,
        shape: &Shape,
    ) -> Compiled<Vec<(Option<usize>, bool)>> {
        let mut order = Vec::new();
        for item in nodes!(items, SortBy)? {
            let node = present(&item.node)?;
            // As in PostgreSQL, a bare name or a number means an item of the list first.
            let listed = match (&node.node, integer_literal(node)) {
                (Some(NodeEnum::ColumnRef(name)), _) => {
                    unqualified(&name.fields).ok().and_then(|name| shape.columns.position(name))
                }
                (_, number) => {
                    number.and_then(|number| usize::try_from(i64::from(number) - 1).ok())
                }
            };
            let expr = match (listed.and_then(|listed| shape.positions.get(listed)), &query.list) {
                (Some(&position), List::Items(items)) => items[position].clone(),
                (Some(&position), _) => Expr::Member(query.row, position),
                (None, _) => self.expression(node)?.expr,
            };
            let column = match expr {
                Expr::Member(slot, column) if slot == query.row && item.use_op.is_empty() => {
                    Some(column)
                }
                _ => None,
            };
            order.push((column, item.sortby_dir() == pg::SortByDir::SortbyDesc));
        }
        Ok(order)
    }

    /// The list of a `SELECT` or a `RETURNING`.
    pub fn list(
        &mut self,
        items: &[Node],
        subject: Subject,
        row: usize,
    ) -> Compiled<(List, Shape)> {
        let fields = &subject.schema.row.fields;
        let mut columns = Vec::new();
        let mut exprs = Vec::new();
        let mut unnamed = Vec::new();
        for item in nodes!(items, ResTarget)? {
            let node = present(&item.val)?;
            let path = if let Some(NodeEnum::ColumnRef(path)) = &node.node {
                &path.fields[..]
            } else {
                &[]
            };
            if let [table @ .., Node { node: Some(NodeEnum::AStar(_)) }] = path {
                if !table.is_empty() && words(table)? != [subject.alias] {
                    refuse!(UnknownName, "write {}.* or *", subject.alias);
                }
                columns.extend(fields.iter().cloned());
                exprs.extend((0..fields.len()).map(|column| Expr::Member(row, column)));
                record(columns.clone())?;
                continue;
            }
            let Typed { expr, mut ty } = self.expression(node)?;
            if matches!(ty.kind, Kind::Literal) && !expr.is_null() {
                ty = Kind::Text.into();
            }
            if matches!(&ty.kind, Kind::Row(row) if row.name.is_empty()) {
                refuse!(Unsupported, "list a record's fields, or cast the ROW to a composite type");
            }
            let own_name = match &node.node {
                Some(NodeEnum::FuncCall(call)) => words(&call.funcname)?.pop(),
                _ => words(path)?.pop(),
            };
            if item.name.is_empty() && own_name.is_none() {
                unnamed
                    .extend(item_names::in_postgres(node).map(|name| (columns.len(), name.into())));
            }
            columns.push(Column::new(
                if item.name.is_empty() { own_name.unwrap_or("") } else { &item.name },
                ty,
            ));
            exprs.push(expr);
        }
        let columns = record(columns)?;
        let column = |expr: &Expr| {
            if let Expr::Member(slot, column) = *expr
                && slot == row
            {
                Some(column)
            } else {
                None
            }
        };
        Ok(match exprs.iter().map(column).collect() {
            Some(positions) => {
                (List::Whole, Shape { columns, positions, width: fields.len(), unnamed })
            }
            None => (List::Items(exprs), Shape { unnamed, ..Shape::of(columns) }),
        })
    }

    /// `None` unless all the items are aggregates.
    fn aggregates(&mut self, items: &[Node]) -> Compiled<Option<(List, Shape)>> {
        let mut calls = Vec::new();
        for item in nodes!(items, ResTarget)? {
            let Some(NodeEnum::FuncCall(call)) = &present(&item.val)?.node else { return Ok(None) };
            let [name @ ("count" | "sum" | "min" | "max")] = words(&call.funcname)?[..] else {
                return Ok(None);
            };
            calls.push((name, call, if item.name.is_empty() { name } else { &item.name }));
        }
        let mut aggregates = Vec::new();
        let mut columns = Vec::new();
        for (name, call, alias) in calls {
            let argument = match &call.args[..] {
                [] if name == "count" && call.agg_star && builtins::is_plain(call) => {
                    Typed::new(Expr::Constant(crate::Value::Int(1)), Kind::Integer)
                }
                [argument] if builtins::is_plain(call) => self.expression(argument)?,
                _ => refuse!(
                    Unsupported,
                    "give {name} one argument, without DISTINCT, FILTER, ORDER BY or OVER"
                ),
            };
            let (aggregate, ty): (_, Type) = match (name, &argument.ty.kind) {
                ("count", _) => (Aggregate::Count, Kind::Bigint.into()),
                ("sum", Kind::Integer) => (Aggregate::Sum(Width::Bigint), Kind::Bigint.into()),
                ("sum", Kind::Bigint | Kind::Numeric(_)) => {
                    (Aggregate::Sum(Width::Numeric), Width::Numeric.into())
                }
                (
                    "min" | "max",
                    Kind::Integer | Kind::Bigint | Kind::Numeric(_) | Kind::Text | Kind::Time,
                ) => (
                    Aggregate::Extreme(if name == "min" {
                        Ordering::Less
                    } else {
                        Ordering::Greater
                    }),
                    argument.ty.base(),
                ),
                _ => {
                    refuse!(WrongType, "correct the argument: there is no {name}({})", argument.ty)
                }
            };
            let argument = if name == "sum" {
                self.coerce(argument, &ty, Coercion::Implicit)?
            } else {
                argument.expr
            };
            aggregates.push((aggregate, argument));
            columns.push(Column::new(alias, ty));
        }
        let shape = Shape::of(record(columns)?);
        Ok((!aggregates.is_empty()).then_some((List::Aggregates(aggregates), shape)))
    }

    pub fn exists(&mut self, link: &pg::SubLink) -> Compiled<Expr> {
        let (pg::SubLinkType::ExistsSublink, Some(NodeEnum::SelectStmt(select))) =
            (link.sub_link_type(), &present(&link.subselect)?.node)
        else {
            refuse!(Unsupported, "use SELECT … INTO in place of this subquery");
        };
        let (mut query, _) = self.select(select, false)?;
        if let List::Items(_) = query.list {
            query.list = List::Whole;
        }
        Ok(Expr::Exists(Box::new(query)))
    }
}

impl Shape {
    fn of(columns: Arc<Composite>) -> Shape {
        let width = columns.fields.len();
        Shape { columns, positions: (0..width).collect(), width, unnamed: Vec::new() }
    }

    /// Refuses a list in which PostgreSQL would find another item for a record's field, as it takes the first.
    pub fn check_field_names(&self) -> Compiled<()> {
        for (place, name) in &self.unnamed {
            if self.columns.position(name).is_some_and(|named| named > *place) {
                refuse!(AmbiguousName, "give the first item an alias, as two are named {name}");
            }
        }
        Ok(())
    }
}

/// Refuses an `ORDER BY` whose bare name stands for a column here, and for a computed item in PostgreSQL.
fn check_sorted_names(
    order: &[Node],
    (query, shape): (&Query, &Shape),
    subject: Subject,
    equated: &[usize],
) -> Compiled<()> {
    let List::Items(items) = &query.list else { return Ok(()) };
    for sorted in nodes!(order, SortBy)? {
        let Some(NodeEnum::ColumnRef(name)) = &present(&sorted.node)?.node else { continue };
        let Ok(name) = unqualified(&name.fields) else { continue };
        let column = subject.schema.row.position(name);
        let sorts_alike = |mut item: &Expr| {
            let mut keeps_order = true;
            while let Expr::Convert(conversion, operand) = item {
                keeps_order &=
                    matches!(conversion, Conversion::Numeric(None) | Conversion::Checks(_));
                item = operand;
            }
            matches!(*item, Expr::Member(slot, own) if slot == query.row
                && Some(own) == column
                && (keeps_order || equated.contains(&own)))
        };
        if shape.unnamed.iter().any(|(place, own)| own == name && !sorts_alike(&items[*place])) {
            refuse!(
                NoOrder,
                "write ORDER BY {}.{name}, as a bare {name} means the list's item, which sorts otherwise",
                subject.alias
            );
        }
    }
    Ok(())
}

/// Whether an `ORDER BY` of the key's remaining columns descends.
fn direction(
    schema: &TableSchema,
    equated: &[usize],
    mut order: Vec<(Option<usize>, bool)>,
) -> Compiled<bool> {
    order.retain(|(column, _)| !column.is_some_and(|column| equated.contains(&column)));
    let descending = order.first().is_some_and(|first| first.1);
    let remaining = schema.key.iter().filter(|column| !equated.contains(column));
    if !remaining.clone().map(|&column| (Some(column), descending)).eq(order) {
        let names: Vec<_> = remaining.map(|&column| &*schema.row.fields[column].name).collect();
        refuse!(NoOrder, "write ORDER BY {}, all ascending or all descending", names.join(", "));
    }
    Ok(descending)
}
