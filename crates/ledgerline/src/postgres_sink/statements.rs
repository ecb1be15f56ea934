//! The SQL for one table. Rows reach it only as a parameter, which is a JSON array of objects.

use anyhow::{Result, ensure};
use ledgerline_api::erased::{Column, ColumnKind, TableSchema};
use tokio_postgres::Transaction;
use xxhash_rust::xxh3::xxh3_64;

use super::session::{Alteration, TRIGGER_FIRES};

/// PostgreSQL silently cuts longer names short.
const MAX_NAME_BYTES: usize = 63;
/// No table may have a column of these names.
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"];

/// The names of the columns of the table `$1`, or null if there is no such table.
pub(super) const LIST_COLUMNS: &str =
    "SELECT array_agg(attname::text) FROM pg_catalog.pg_attribute WHERE attrelid = to_regclass($1)";

/// Counts those of the tables `$2` in the schema `$1` that the sink has created.
/// It knows its own by the names of their primary keys, which begin with `$3`. Those outlast a dump
/// and a restore, and a copy that is made with `LIKE` does not get them.
pub(super) const COUNT_TABLES: &str = "SELECT count(*)
    FROM unnest($2::text[], $3::text[]) AS wanted (name, mark)
    JOIN pg_catalog.pg_constraint ON conrelid = to_regclass(format('%I.%I', $1::text, name))
        AND contype = 'p' AND conname LIKE mark || '%'";

/// How the name of the primary key of one of the sink's tables begins.
pub(super) fn mark_of(table: &str) -> String {
    format!("ledgerline.{:016x}.", xxh3_64(table.as_bytes()))
}

/// A new such name. A table that was renamed may still have an earlier one.
pub(super) fn key_name(table: &str) -> String {
    quoted(&format!("{}{:08x}", mark_of(table), rand::random::<u32>()))
}

pub(super) struct Statements<'a> {
    schema: String,
    pub name: String,
    pub table: &'a TableSchema,
    /// The columns that a load is adding. Each has a [`hidden_name`] until the commit that fills it.
    added: Vec<&'a Column>,
    is_partitioned: bool,
    interference: Option<String>,
}

impl<'a> Statements<'a> {
    pub fn new(schema: &str, table: &'a TableSchema) -> Result<Statements<'a>> {
        for name in table.columns().iter().map(|it| it.name).chain([table.name(), schema]) {
            ensure!(name.len() <= MAX_NAME_BYTES, "`{name}` is too long for a name in PostgreSQL");
        }
        let schema = quoted(schema);
        let name = format!("{schema}.{}", quoted(table.name()));
        Ok(Statements {
            name,
            schema,
            table,
            added: Vec::new(),
            is_partitioned: false,
            interference: None,
        })
    }

    /// Looks at what the user has made of the table, which must be locked.
    pub async fn fit_to_table(&mut self, transaction: &Transaction<'_>) -> Result<()> {
        let look = format!(
            "SELECT relkind = 'p', coalesce(
                (SELECT format('the column %I is %s, and not %s', attname, format_type(atttypid, atttypmod), kind)
                    FROM unnest($2::text[], $3::text[]) AS own (name, kind)
                    JOIN pg_catalog.pg_attribute ON attrelid = class.oid AND attname = name
                    WHERE atttypid <> kind::regtype OR atttypmod <> -1 LIMIT 1),
                (SELECT format('it has the trigger %I', tgname) FROM pg_catalog.pg_trigger
                    WHERE tgrelid = class.oid AND NOT tgisinternal AND {TRIGGER_FIRES} LIMIT 1),
                CASE WHEN relhasrules THEN 'it has rules'
                    WHEN relhassubclass OR relkind <> 'r' THEN 'it has partitions or child tables' END)
            FROM pg_catalog.pg_class AS class WHERE oid = to_regclass($1)"
        );
        let columns = self.table.columns();
        let names = Vec::from_iter(columns.iter().map(|column| self.stored_name(column)));
        let types = Vec::from_iter(columns.iter().map(sql_type));
        let found = transaction.query_one(&look, &[&self.name, &names, &types]).await?;
        self.is_partitioned = found.get(0);
        self.interference = found.get(1);
        Ok(())
    }

    /// Why a statement might succeed without its effect, if there is a reason.
    pub fn interference(&self) -> Option<&str> {
        self.interference.as_deref()
    }

    pub fn own_rows(&self) -> String {
        own_rows(&self.name, self.is_partitioned)
    }

    /// A new name for a table that lasts for part of a transaction.
    pub fn scratch_name(&self) -> String {
        format!("{}.{}", self.schema, key_name(self.table.name()))
    }

    /// One of the `existing` columns that is not among the sink's first `own`, but has a later one's name.
    pub fn namesake(&self, existing: &[String], own: usize) -> Option<String> {
        self.table.columns().iter().skip(own).map(name_in_copy).find(|name| existing.contains(name))
    }

    /// Whether the ledger says what this column holds.
    pub fn has_column(&self, name: &str) -> bool {
        self.table.columns().iter().any(|column| self.target(column) == quoted(name))
    }

    pub fn create(&self) -> String {
        let define = |column: &Column| {
            let constraint = if column.nullable { "" } else { " NOT NULL" };
            format!("{} {}{constraint}", self.target(column), sql_type(column))
        };
        format!(
            "CREATE TABLE {} ({}, CONSTRAINT {} PRIMARY KEY ({}))",
            self.name,
            list(self.table.columns(), define),
            key_name(self.table.name()),
            self.key()
        )
    }

    /// Notes the columns that are not among the `existing` ones, and returns what adds those that no
    /// earlier load has begun. They allow nulls, as `NOT NULL` would be checked while queries wait.
    pub fn hide_new_columns(&mut self, existing: &[String]) -> Vec<Alteration> {
        let columns = self.table.columns().iter();
        self.added = columns.filter(|column| !existing.contains(&name_in_copy(column))).collect();
        let lacking = self.added.iter().filter(|column| !existing.contains(&hidden_name(column)));
        let add = |column: &&Column| Alteration {
            table: self.name.clone(),
            action: format!("ADD COLUMN {} {}", self.target(column), sql_type(column)),
        };
        lacking.map(add).collect()
    }

    /// What gives those columns their names.
    pub fn reveal_columns(&self) -> Vec<Alteration> {
        let rename = |column: &&Column| Alteration {
            table: self.name.clone(),
            action: format!("RENAME {} TO {}", self.target(column), quoted(&name_in_copy(column))),
        };
        self.added.iter().map(rename).collect()
    }

    /// A `FROM` clause for the rows that are in none of the arrays of a `scratch` table.
    pub fn rows_not_in(&self, scratch: &str) -> String {
        let rows = self.own_rows();
        let key = self.key();
        format!(
            "FROM {rows} WHERE ({key}) IN (SELECT {key} FROM {rows} \
             EXCEPT SELECT kept.* FROM {scratch} AS scratch, LATERAL ({}) AS kept)",
            select_from("scratch.json_rows", self.table.key_columns())
        )
    }

    pub fn insert(&self) -> String {
        let columns = self.table.columns();
        // Without the alias, a table named `excluded` could not be told from an upsert's new row.
        format!(
            "INSERT INTO {} AS target ({}) {}",
            self.name,
            self.targets(columns),
            select(columns)
        )
    }

    pub fn insert_missing(&self) -> String {
        format!("{} ON CONFLICT ({}) DO NOTHING", self.insert(), self.key())
    }

    /// Inserts the rows that have a former self in the table `aside`, from which the `users` columns come.
    pub fn put_back(&self, aside: &str, users: &[String]) -> String {
        let targets = self.targets(self.table.columns());
        let users = Vec::from_iter(users.iter().map(|name| quoted(name)));
        format!(
            "INSERT INTO {} ({targets}, {}) OVERRIDING SYSTEM VALUE SELECT fresh.*, former.{} \
             FROM ({}) AS fresh ({targets}) JOIN {aside} AS former USING ({})",
            self.name,
            users.join(", "),
            users.join(", former."),
            select(self.table.columns()),
            self.key()
        )
    }

    pub fn upsert(&self) -> String {
        let others = &self.table.columns()[self.table.key_columns().len()..];
        let updates = list(others, |column| format!("{0} = excluded.{0}", self.target(column)));
        let action = if others.is_empty() { "NOTHING" } else { "UPDATE SET" };
        format!("{} ON CONFLICT ({}) DO {action} {updates}", self.insert(), self.key())
    }

    pub fn delete(&self) -> String {
        format!("DELETE {}", self.given_rows())
    }

    /// A `FROM` clause for the rows that have the parameter's keys.
    pub fn given_rows(&self) -> String {
        let keys = select(self.table.key_columns());
        format!("FROM {} WHERE ({}) IN ({keys})", self.own_rows(), self.key())
    }

    /// Selects the parameter's rows that the table lacks, or has with other values.
    pub fn find_lacking(&self) -> String {
        let columns = self.table.columns();
        let same_key = |column: &Column| format!("stored.{0} = wanted.{0}", self.target(column));
        let same_value = |column: &Column| {
            format!(
                "stored.{0}::{1} IS NOT DISTINCT FROM wanted.{0}",
                self.target(column),
                sql_type(column)
            )
        };
        let keys = self.table.key_columns().iter().map(same_key);
        format!(
            "SELECT FROM ({}) AS wanted ({}) WHERE NOT EXISTS (SELECT FROM {} AS stored WHERE {})",
            select(columns),
            self.targets(columns),
            self.own_rows(),
            Vec::from_iter(keys.chain(columns.iter().map(same_value))).join(" AND ")
        )
    }

    pub fn key(&self) -> String {
        self.targets(self.table.key_columns())
    }

    fn targets(&self, columns: &[Column]) -> String {
        list(columns, |column| self.target(column))
    }

    fn target(&self, column: &Column) -> String {
        quoted(&self.stored_name(column))
    }

    fn stored_name(&self, column: &Column) -> String {
        let is_added = self.added.iter().any(|added| added.name == column.name);
        if is_added { hidden_name(column) } else { name_in_copy(column) }
    }
}

/// A table with its partitions, but without the user's tables that inherit from it.
pub(super) fn own_rows(table: &str, is_partitioned: bool) -> String {
    format!("{}{table}", if is_partitioned { "" } else { "ONLY " })
}

fn name_in_copy(column: &Column) -> String {
    let suffix = if SYSTEM_COLUMNS.contains(&column.name) { "$" } else { "" };
    format!("{}{suffix}", column.name)
}

/// Under this name, no query takes a column's nulls for the ledger's values.
fn hidden_name(column: &Column) -> String {
    let definition = format!("{} {}", column.name, sql_type(column));
    format!("ledgerline.loading.{:016x}", xxh3_64(definition.as_bytes()))
}

/// Selects these columns of the parameter's rows.
fn select(columns: &[Column]) -> String {
    select_from("$1::text", columns)
}

fn select_from(array: &str, columns: &[Column]) -> String {
    let value = |it: &Column| match it.kind {
        ColumnKind::Bytes => format!("decode({}, 'base64')", quoted(it.name)),
        // PostgreSQL calls the year 0 "1 BC".
        ColumnKind::Timestamp => format!(
            "CASE WHEN {0} LIKE '0000%' THEN '0001' || substr({0}, 5) || ' BC' ELSE {0} END::timestamptz",
            quoted(it.name)
        ),
        _ => quoted(it.name),
    };
    let member = |it: &Column| {
        let is_converted = matches!(it.kind, ColumnKind::Bytes | ColumnKind::Timestamp);
        let kind = if is_converted { "text" } else { sql_type(it) };
        format!("{} {kind}", quoted(it.name))
    };
    format!(
        "SELECT {} FROM json_to_recordset({array}::json) AS given ({})",
        list(columns, value),
        list(columns, member)
    )
}

fn sql_type(column: &Column) -> &'static str {
    match column.kind {
        ColumnKind::Bool => "boolean",
        _ if column.fits_i64() => "bigint",
        ColumnKind::I64
        | ColumnKind::U64
        | ColumnKind::I128
        | ColumnKind::U128
        | ColumnKind::Decimal(_) => "numeric",
        ColumnKind::Text => "text",
        ColumnKind::Timestamp => "timestamptz",
        ColumnKind::Uuid => "uuid",
        ColumnKind::Bytes => "bytea",
        ColumnKind::List(_) | ColumnKind::Struct(_) => "jsonb",
    }
}

fn list(columns: &[Column], item: impl Fn(&Column) -> String) -> String {
    Vec::from_iter(columns.iter().map(item)).join(", ")
}

pub(super) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Takes rows until they come to `most_bytes`, and returns them as a statement's parameter.
///
/// PostgreSQL cannot store U+0000, so that becomes U+FFFF and `0`. U+FFFF is no character, and is
/// doubled, so that distinct keys stay distinct.
pub(super) fn array_of(rows: impl Iterator<Item = impl AsRef<str>>, most_bytes: usize) -> String {
    let mut array = String::new();
    for row in rows {
        array.push(if array.is_empty() { '[' } else { ',' });
        array += row.as_ref();
        if array.len() >= most_bytes {
            break;
        }
    }
    array.push(']');
    let escape =
        |part: &str| part.replace('\u{ffff}', "\u{ffff}\u{ffff}").replace(r"\u0000", "\u{ffff}0");
    Vec::from_iter(array.split(r"\\").map(escape)).join(r"\\")
}
