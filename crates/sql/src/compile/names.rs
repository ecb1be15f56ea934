//! Names of types and constraints, as PostgreSQL resolves and generates them.

use std::collections::HashSet;
use std::sync::LazyLock;

use pg_query::protobuf as pg;

use super::Catalog;
use super::syntax::{MAX_NAME_BYTES, integer_literal, words};
use crate::diagnostic::{Compiled, refuse};
use crate::{Kind, Type};

/// The names in PostgreSQL 18's `pg_type` and `pg_proc`, except those that begin with `pg_`.
static BUILT_IN_TYPES: LazyLock<HashSet<&str>> =
    LazyLock::new(|| include_str!("built_in_types.txt").split_whitespace().collect());
static BUILT_IN_ROUTINES: LazyLock<HashSet<&str>> =
    LazyLock::new(|| include_str!("built_in_routines.txt").split_whitespace().collect());

fn is_listed(list: &HashSet<&str>, name: &str) -> bool {
    name.starts_with("pg_") || list.contains(name)
}

pub(super) fn is_built_in_routine(name: &str) -> bool {
    is_listed(&BUILT_IN_ROUTINES, name)
}

/// A name such as `accounts_balance_check`, shortened and numbered as PostgreSQL would.
pub(super) fn generated(
    owner: &str,
    columns: &str,
    label: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let candidates = (0..).map(|number| {
        let label = if number == 0 { label.into() } else { format!("{label}{number}") };
        let separator = if columns.is_empty() { "" } else { "_" };
        let mut lengths = [owner.len(), columns.len()];
        while lengths[0] + separator.len() + lengths[1] + 1 + label.len() > MAX_NAME_BYTES {
            lengths[usize::from(lengths[0] <= lengths[1])] -= 1;
        }
        let owner = &owner[..owner.floor_char_boundary(lengths[0])];
        format!("{owner}{separator}{}_{label}", &columns[..columns.floor_char_boundary(lengths[1])])
    });
    { candidates }.find(|name| !is_taken(name)).expect("there are numbers enough")
}

impl Catalog {
    pub(super) fn claim(&mut self, name: &str) -> Compiled<()> {
        if !self.names.insert(name.into()) {
            refuse!(
                AmbiguousName,
                "choose another name than {name}, which a type, table or index has"
            );
        }
        Ok(())
    }

    pub(super) fn claim_type(&mut self, name: &str) -> Compiled<()> {
        if is_listed(&BUILT_IN_TYPES, name) {
            refuse!(
                Unsupported,
                "choose another name than {name}, which is one of PostgreSQL's types"
            );
        }
        self.claim(name)
    }

    pub(super) fn resolve_type(&self, written: &pg::TypeName) -> Compiled<Type> {
        let name = match words(&written.names)?[..] {
            [name] | ["pg_catalog", name] if !written.setof && !written.pct_type => name,
            _ => refuse!(Unsupported, "name a type, without a schema, SETOF or %TYPE"),
        };
        let size: Vec<_> = written.typmods.iter().map(integer_literal).collect();
        let element: Type = match (name, &size[..]) {
            ("bool", []) => Kind::Boolean.into(),
            ("int4", []) => Kind::Integer.into(),
            ("int8", []) => Kind::Bigint.into(),
            ("text", []) => Kind::Text.into(),
            ("uuid", []) => Kind::Uuid.into(),
            ("timestamptz", []) => Kind::Time.into(),
            ("numeric", []) => Kind::Numeric(None).into(),
            ("numeric", &[Some(digits @ 1..=38)]) => Kind::Numeric(Some((digits as u8, 0))).into(),
            ("numeric", &[Some(digits @ 1..=38), Some(scale @ 0..=30)]) if scale <= digits => {
                Kind::Numeric(Some((digits as u8, scale as u8))).into()
            }
            ("numeric", _) => {
                refuse!(Unsupported, "write numeric(p,s) with p up to 38, and s up to p and 30")
            }
            _ if !size.is_empty() || is_listed(&BUILT_IN_TYPES, name) => refuse!(
                Unsupported,
                "in place of PostgreSQL's {name}, use boolean, integer, bigint, numeric, text, uuid or timestamptz"
            ),
            _ => match self.types.get(name) {
                Some(ty) => ty.clone(),
                None => {
                    refuse!(UnknownName, "create the type {name} before this, or correct the name")
                }
            },
        };
        match written.array_bounds.len() {
            0 => Ok(element),
            1 => Ok(element.array()),
            _ => refuse!(Unsupported, "give the array one dimension"),
        }
    }
}
