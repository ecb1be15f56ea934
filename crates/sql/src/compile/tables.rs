//! Domains, composites, tables and indexes.

use std::sync::Arc;

use pg_query::protobuf::{self as pg, ConstrType};
use pg_query::{Node, NodeEnum};

use super::Catalog;
use super::conversions::Coercion;
use super::names::generated;
use super::scope::{Place, Translator};
use super::syntax::{nodes, present, relation_name, unqualified, words};
use crate::code::{Check, Expr, Shortcut};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::value::MAX_COLUMNS;
use crate::{Column, Composite, Domain, IndexSchema, Kind, TableSchema, Type};

/// Of one table, or of one domain and those below it.
const MAX_CONSTRAINTS: usize = 200;

/// A table's constraint, and the column on which it was written.
type Written<'t> = (&'t pg::Constraint, Option<usize>);

fn require_plain(constraint: &pg::Constraint) -> Compiled<()> {
    let is_unenforced = constraint.contype() == ConstrType::ConstrCheck && !constraint.is_enforced;
    if constraint.deferrable
        || is_unenforced
        || constraint.nulls_not_distinct
        || constraint.without_overlaps
        || constraint.including.len()
            + constraint.options.len()
            + constraint.indexspace.len()
            + constraint.indexname.len()
            > 0
    {
        refuse!(Unsupported, "write the constraint without options");
    }
    Ok(())
}

pub(super) fn column_number(row: &Composite, name: &str) -> Compiled<usize> {
    let position = row.position(name);
    let owner = if row.name.is_empty() { "the record" } else { &row.name };
    position
        .ok_or_else(|| mistake!(UnknownName, "correct the name {name}: {owner} has no such column"))
}

fn key_columns(row: &Composite, names: &[&str]) -> Compiled<Vec<usize>> {
    let columns: Vec<_> =
        names.iter().map(|name| column_number(row, name)).collect::<Compiled<_>>()?;
    for (position, column) in columns.iter().enumerate() {
        if position == 32
            || !row.fields[*column].ty.is_scalar()
            || columns[..position].contains(column)
        {
            refuse!(Unsupported, "make a key or an index of up to 32 different scalar columns");
        }
    }
    Ok(columns)
}

pub(super) fn index_columns(elements: &[Node]) -> Compiled<Vec<&str>> {
    let elements = nodes!(elements, IndexElem)?;
    let is_plain = |element: &pg::IndexElem| {
        !element.name.is_empty()
            && element.collation.len() + element.opclass.len() == 0
            && element.ordering() == pg::SortByDir::SortbyDefault
            && element.nulls_ordering() == pg::SortByNulls::SortbyNullsDefault
    };
    if !elements.iter().all(|element| is_plain(element)) {
        refuse!(Unsupported, "list only the names of columns");
    }
    Ok(elements.iter().map(|element| &*element.name).collect())
}

impl Catalog {
    pub(super) fn define_domain(&mut self, written: &pg::CreateDomainStmt) -> Compiled<()> {
        let name = unqualified(&written.domainname)?;
        let base = self.resolve_type(present(&written.type_name)?)?;
        self.claim_type(name)?;
        let mut checks = base.domain.as_ref().map_or(Vec::new(), |domain| domain.checks.to_vec());
        if !base.is_scalar()
            || written.coll_clause.is_some()
            || checks.len() + written.constraints.len() > MAX_CONSTRAINTS
        {
            refuse!(
                Unsupported,
                "make a domain of a scalar type, with at most {MAX_CONSTRAINTS} CHECKs"
            );
        }
        let mut own = Vec::new();
        for constraint in nodes!(written.constraints, Constraint)? {
            if constraint.contype() != ConstrType::ConstrCheck {
                refuse!(Unsupported, "give a domain only CHECKs");
            }
            let mut translator = Translator::new(self, Place::Check);
            translator.add_variable("value", Some(base.clone()));
            let check = translator.check(constraint)?;
            self.check_depth = translator.deepest.max(self.check_depth);
            self.add_check(check, name, "", &mut own)?;
        }
        checks.extend(own);
        let domain = Domain { name: name.into(), checks: checks.into() };
        self.add_type(name, Type { kind: base.kind, domain: Some(Arc::new(domain)) });
        Ok(())
    }

    fn add_type(&mut self, name: &str, ty: Type) {
        self.program.types.push((name.into(), ty.clone()));
        self.types.insert(name.into(), ty);
    }

    /// Names a check if it has no name, and keeps the list in the order of the names.
    fn add_check(
        &mut self,
        mut check: Check,
        owner: &str,
        column: &str,
        checks: &mut Vec<Check>,
    ) -> Compiled<()> {
        if check.name.is_empty() {
            check.name =
                generated(owner, column, "check", |name| self.constraint_names.contains(name));
        }
        self.constraint_names.insert(check.name.clone());
        let Err(position) = checks.binary_search_by(|other| other.name.cmp(&check.name)) else {
            refuse!(AmbiguousName, "rename one of the constraints called {}", check.name);
        };
        checks.insert(position, check);
        Ok(())
    }

    fn add_column(&self, written: &pg::ColumnDef, columns: &mut Vec<Column>) -> Compiled<()> {
        let name = &*written.colname;
        if columns.iter().any(|column| column.name == name) {
            refuse!(AmbiguousName, "rename one of the columns called {name}");
        }
        if columns.len() == MAX_COLUMNS
            || written.coll_clause.is_some()
            || written.compression.len() + written.storage_name.len() > 0
        {
            refuse!(
                Unsupported,
                "define at most {MAX_COLUMNS} columns, without COLLATE, COMPRESSION or STORAGE"
            );
        }
        columns.push(Column::new(name, self.resolve_type(present(&written.type_name)?)?));
        Ok(())
    }

    pub(super) fn define_composite(&mut self, written: &pg::CompositeTypeStmt) -> Compiled<()> {
        let name = relation_name(&written.typevar)?;
        let mut fields = Vec::new();
        for field in nodes!(written.coldeflist, ColumnDef)? {
            self.add_column(field, &mut fields)?;
        }
        if fields.is_empty() || !fields.iter().all(|field| field.ty.is_scalar()) {
            refuse!(Unsupported, "give a composite one or more scalar fields");
        }
        self.claim_type(name)?;
        self.add_type(name, Kind::Row(Arc::new(Composite { name: name.into(), fields })).into());
        Ok(())
    }

    fn require_storable(&self, column: &str, ty: &Type) -> Compiled<()> {
        match &ty.kind {
            Kind::Numeric(None) => refuse!(
                Unsupported,
                "give the numeric in {column} a precision and scale, such as numeric(18,2)"
            ),
            Kind::Array(element) => self.require_storable(column, element),
            Kind::Row(row) if self.tables.contains_key(&row.name) => {
                refuse!(Unsupported, "give {column} a composite type, not a table's")
            }
            Kind::Row(row) => {
                row.fields.iter().try_for_each(|field| self.require_storable(column, &field.ty))
            }
            _ => Ok(()),
        }
    }

    /// The columns with their `NOT NULL`s and defaults, and the other constraints.
    fn columns<'t>(&self, elements: &'t [Node]) -> Compiled<(Vec<Column>, Vec<Written<'t>>)> {
        let mut columns = Vec::new();
        let mut constraints = Vec::new();
        for element in elements {
            let written = match present(&element.node)? {
                NodeEnum::ColumnDef(column) => column,
                NodeEnum::Constraint(constraint) => {
                    constraints.push((&**constraint, None));
                    continue;
                }
                _ => refuse!(Unsupported, "list the table's columns"),
            };
            self.add_column(written, &mut columns)?;
            let number = columns.len() - 1;
            let column = &mut columns[number];
            self.require_storable(&column.name, &column.ty)?;
            if ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"].contains(&&*column.name) {
                refuse!(
                    Unsupported,
                    "rename {}, which is one of PostgreSQL's system columns",
                    column.name
                );
            }
            for constraint in nodes!(written.constraints, Constraint)? {
                match constraint.contype() {
                    ConstrType::ConstrNotnull => column.not_null = true,
                    ConstrType::ConstrDefault if column.default.is_none() => {
                        let default = present(&constraint.raw_expr)?;
                        column.default =
                            Some(Translator::constant(self, default, &column.ty, true)?.0);
                    }
                    _ => constraints.push((&**constraint, Some(number))),
                }
            }
        }
        Ok((columns, constraints))
    }

    pub(super) fn define_table(&mut self, written: &pg::CreateStmt) -> Compiled<()> {
        let name = relation_name(&written.relation)?;
        let (fields, constraints) = self.columns(&written.table_elts)?;
        let options = written.inh_relations.len()
            + written.options.len()
            + written.tablespacename.len()
            + written.access_method.len();
        if options > 0
            || written.partspec.is_some()
            || written.if_not_exists
            || fields.is_empty()
            || constraints.len() > MAX_CONSTRAINTS
        {
            refuse!(
                Unsupported,
                "give the table columns, at most {MAX_CONSTRAINTS} constraints, and no options"
            );
        }
        self.claim(name)?;
        let mut row = Composite { name: name.into(), fields };
        let mut keys: Vec<(&pg::Constraint, Vec<usize>)> = Vec::new();
        for &(constraint, column) in &constraints {
            require_plain(constraint)?;
            let columns = match (constraint.contype(), column) {
                (ConstrType::ConstrCheck, _) => continue,
                (ConstrType::ConstrPrimary | ConstrType::ConstrUnique, Some(column)) => {
                    key_columns(&row, &[&row.fields[column].name])?
                }
                (ConstrType::ConstrPrimary | ConstrType::ConstrUnique, None) => {
                    key_columns(&row, &words(&constraint.keys)?)?
                }
                _ => refuse!(
                    Unsupported,
                    "use only PRIMARY KEY, UNIQUE, NOT NULL, CHECK and one DEFAULT"
                ),
            };
            let is_primary = constraint.contype() == ConstrType::ConstrPrimary;
            if keys.iter().any(|(other, same)| {
                *same == columns || (is_primary && other.contype() == ConstrType::ConstrPrimary)
            }) {
                refuse!(
                    Unsupported,
                    "give the table one primary key, and no two keys with the same columns"
                );
            }
            for &column in &columns {
                row.fields[column].not_null |= is_primary;
            }
            keys.insert(if is_primary { 0 } else { keys.len() }, (constraint, columns));
        }
        let row = Arc::new(row);
        let checks = self.table_checks(&row, &constraints)?;
        let table = self.program.tables.len();
        self.tables.insert(name.into(), table);
        self.types.insert(name.into(), Kind::Row(row.clone()).into());
        self.program.tables.push(TableSchema {
            row,
            key: Vec::new(),
            parent_columns: None,
            output_partitions: None,
            indexes: Vec::new(),
            key_name: String::new(),
            checks,
        });
        keys.into_iter()
            .try_for_each(|(constraint, columns)| self.add_key(table, constraint, columns))
    }

    fn table_checks(
        &mut self,
        row: &Arc<Composite>,
        constraints: &[Written],
    ) -> Compiled<Vec<Check>> {
        let mut checks = Vec::new();
        for (constraint, _) in
            constraints.iter().filter(|(written, _)| written.contype() == ConstrType::ConstrCheck)
        {
            let mut translator = Translator::new(self, Place::Check);
            translator.show_row(&row.name, row);
            let check = translator.check(constraint)?;
            let column = match translator.columns_read.first() {
                Some(&column) if translator.columns_read.len() == 1 => &row.fields[column].name,
                _ => "",
            };
            self.add_check(check, &row.name, column, &mut checks)?;
        }
        Ok(checks)
    }

    fn add_key(
        &mut self,
        table: usize,
        constraint: &pg::Constraint,
        columns: Vec<usize>,
    ) -> Compiled<()> {
        let schema = &self.program.tables[table];
        let is_primary = constraint.contype() == ConstrType::ConstrPrimary;
        let is_taken =
            |name: &str| self.names.contains(name) || self.constraint_names.contains(name);
        let name = match &*constraint.conname {
            "" if is_primary => generated(&schema.row.name, "", "pkey", is_taken),
            "" => {
                let names: Vec<_> =
                    columns.iter().map(|&column| &*schema.row.fields[column].name).collect();
                generated(&schema.row.name, &names.join("_"), "key", is_taken)
            }
            given if schema.checks.iter().any(|check| check.name == given) => {
                refuse!(AmbiguousName, "rename one of the constraints called {given}")
            }
            given => given.into(),
        };
        self.constraint_names.insert(name.clone());
        if !is_primary {
            return self.add_index(IndexSchema { name, table, columns, unique: true });
        }
        self.claim(&name)?;
        self.program.tables[table].key = columns;
        self.program.tables[table].key_name = name;
        Ok(())
    }

    fn add_index(&mut self, index: IndexSchema) -> Compiled<()> {
        self.claim(&index.name)?;
        let table = &mut self.program.tables[index.table];
        if table.key.is_empty() {
            refuse!(NoKey, "give {} a PRIMARY KEY", table.row.name);
        }
        table.indexes.push(self.program.indexes.len());
        self.program.indexes.push(index);
        Ok(())
    }

    pub(super) fn define_index(&mut self, written: &pg::IndexStmt) -> Compiled<()> {
        let table = self.table(relation_name(&written.relation)?)?;
        if written.idxname.is_empty()
            || written.access_method != "btree"
            || written.where_clause.is_some()
            || written.index_including_params.len()
                + written.options.len()
                + written.table_space.len()
                > 0
            || written.nulls_not_distinct
            || written.concurrent
            || written.if_not_exists
        {
            refuse!(
                Unsupported,
                "write CREATE [UNIQUE] INDEX name ON table (columns), and no more"
            );
        }
        let columns =
            key_columns(&self.program.tables[table].row, &index_columns(&written.index_params)?)?;
        self.add_index(IndexSchema {
            name: written.idxname.clone(),
            table,
            columns,
            unique: written.unique,
        })
    }
}

impl Translator<'_> {
    fn check(&mut self, constraint: &pg::Constraint) -> Compiled<Check> {
        let condition = self.standalone(
            present(&constraint.raw_expr)?,
            &Kind::Boolean.into(),
            Coercion::Implicit,
        )?;
        if self.reads_context {
            refuse!(Unsupported, "keep now() and is_scheduled() out of a CHECK");
        }
        let shortcut = Shortcut::of(&condition);
        Ok(Check {
            name: constraint.conname.clone(),
            shortcut,
            condition,
            frame_size: self.frame_size,
        })
    }

    /// A `DEFAULT`, and how deep it nests. Its domain is checked when it is used.
    pub(super) fn constant(
        catalog: &Catalog,
        node: &Node,
        ty: &Type,
        allows_now: bool,
    ) -> Compiled<(Expr, usize)> {
        let mut translator = Translator::new(catalog, Place::Function);
        let expr = translator.coerced(node, ty, Coercion::Column)?;
        let varies = |expr: &Expr| {
            matches!(expr, Expr::Call(..) | Expr::Let(..) | Expr::Now | Expr::IsScheduled)
        };
        let mut inner = &expr;
        while let Expr::Convert(_, operand) = inner {
            inner = operand;
        }
        let is_now = allows_now && matches!(inner, Expr::Now);
        if translator.failure.is_some() || (expr.any(&varies) && !is_now) {
            refuse!(
                Unsupported,
                "make the DEFAULT a constant that fits its type, or for a column now()"
            );
        }
        Ok((expr, translator.deepest))
    }
}
