//! Types and tables, as plain descriptions.

use std::fmt;
use std::sync::Arc;

use crate::code::{Check, Conversion, Expr, Width};

/// The type of a column, variable or expression.
#[derive(Clone, Debug)]
pub struct Type {
    /// What its values are.
    pub kind: Kind,
    /// The domain that restricts them.
    pub domain: Option<Arc<Domain>>,
}

/// A type without its domain.
#[derive(Clone, Debug)]
pub enum Kind {
    /// `boolean`.
    Boolean,
    /// `integer`.
    Integer,
    /// `bigint`.
    Bigint,
    /// `numeric`, with its precision and scale if it has them.
    Numeric(Option<(u8, u8)>),
    /// `text`.
    Text,
    /// `uuid`.
    Uuid,
    /// `timestamptz`.
    Time,
    /// A composite, or a table's row.
    Row(Arc<Composite>),
    /// An array with these elements.
    Array(Arc<Type>),
    /// A quoted literal or NULL whose context has not yet given it a type. No column has it.
    Literal,
}

/// A scalar type with checks.
#[derive(Debug)]
pub struct Domain {
    /// Its name.
    pub name: String,
    /// In the order in which they are checked, beginning with those of the domain below it.
    pub(crate) checks: Arc<[Check]>,
}

/// A named list of fields.
#[derive(Debug)]
pub struct Composite {
    /// Its name, which is empty for `ROW(…)` and a query's result.
    pub name: String,
    /// Its fields in order.
    pub fields: Vec<Column>,
}

/// A column, a composite's field, or a stream's input or output.
#[derive(Clone, Debug)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub ty: Type,
    /// Whether NULL is refused.
    pub not_null: bool,
    /// Already converted to the type.
    pub(crate) default: Option<Expr>,
    /// Whether JSON spells its name without escapes.
    pub(crate) is_plain: bool,
}

/// A table, or an output if it has no key.
#[derive(Debug)]
pub struct TableSchema {
    /// Its name and columns.
    pub row: Arc<Composite>,
    /// The columns of its primary key.
    pub key: Vec<usize>,
    /// If it is ordered, how many of the key's columns make the parent.
    pub parent_columns: Option<usize>,
    /// If it is an output, its partitions. A record's key is its first column as text.
    pub output_partitions: Option<u32>,
    /// Its indexes, as positions in [`Program::indexes`](crate::Program::indexes).
    pub indexes: Vec<usize>,
    pub(crate) key_name: String,
    /// By name, which is the order in which they are checked.
    pub(crate) checks: Vec<Check>,
}

/// An index or a `UNIQUE` constraint. A row with NULL in one of its columns has no entry.
#[derive(Debug)]
pub struct IndexSchema {
    /// Its name, given or generated.
    pub name: String,
    /// A position in [`Program::tables`](crate::Program::tables).
    pub table: usize,
    /// Its columns.
    pub columns: Vec<usize>,
    /// Whether two rows may not share an entry.
    pub unique: bool,
}

impl Column {
    pub(crate) fn new(name: &str, ty: Type) -> Column {
        let is_plain = name.bytes().all(|byte| byte > b'"' && byte != b'\\');
        Column { name: name.into(), ty, not_null: false, default: None, is_plain }
    }
}

impl Composite {
    pub(crate) fn position(&self, name: &str) -> Option<usize> {
        self.fields.iter().position(|field| field.name == name)
    }
}

impl From<Kind> for Type {
    fn from(kind: Kind) -> Type {
        Type { kind, domain: None }
    }
}

impl Type {
    pub(crate) fn is_scalar(&self) -> bool {
        !matches!(self.kind, Kind::Row(_) | Kind::Array(_))
    }

    pub(crate) fn width(&self) -> Option<Width> {
        match self.kind {
            Kind::Integer => Some(Width::Integer),
            Kind::Bigint => Some(Width::Bigint),
            Kind::Numeric(_) => Some(Width::Numeric),
            _ => None,
        }
    }

    /// Whether PostgreSQL has one type for both, which may differ in `(p,s)`.
    pub(crate) fn is(&self, other: &Type) -> bool {
        match (&self.domain, &other.domain) {
            (Some(left), Some(right)) => Arc::ptr_eq(left, right),
            (None, None) => self.has_kind_of(other),
            _ => false,
        }
    }

    pub(crate) fn has_kind_of(&self, other: &Type) -> bool {
        match (&self.kind, &other.kind) {
            (Kind::Row(left), Kind::Row(right)) => Arc::ptr_eq(left, right),
            (Kind::Array(left), Kind::Array(right)) => left.is(right),
            (left, right) => std::mem::discriminant(left) == std::mem::discriminant(right),
        }
    }

    /// Without its domain and `(p,s)`.
    pub(crate) fn base(&self) -> Type {
        match &self.kind {
            Kind::Numeric(_) => Kind::Numeric(None).into(),
            Kind::Array(element) if element.domain.is_none() => element.base().array(),
            kind => kind.clone().into(),
        }
    }

    pub(crate) fn array(self) -> Type {
        Kind::Array(Arc::new(self)).into()
    }

    pub(crate) fn checks(&self) -> Option<Conversion> {
        self.domain.as_ref().map(|domain| Conversion::Checks(domain.checks.clone()))
    }
}

impl From<Width> for Type {
    fn from(width: Width) -> Type {
        Type::from(match width {
            Width::Integer => Kind::Integer,
            Width::Bigint => Kind::Bigint,
            Width::Numeric => Kind::Numeric(None),
        })
    }
}

impl fmt::Display for Type {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if let Some(domain) = &self.domain {
            return out.write_str(&domain.name);
        }
        out.write_str(match &self.kind {
            Kind::Boolean => "boolean",
            Kind::Integer => "integer",
            Kind::Bigint => "bigint",
            Kind::Numeric(None) => "numeric",
            Kind::Numeric(Some((digits, scale))) => {
                return write!(out, "numeric({digits},{scale})");
            }
            Kind::Text => "text",
            Kind::Uuid => "uuid",
            Kind::Time => "timestamptz",
            Kind::Row(row) if row.name.is_empty() => "record",
            Kind::Row(row) => &row.name,
            Kind::Array(element) => return write!(out, "{element}[]"),
            Kind::Literal => "a literal",
        })
    }
}
