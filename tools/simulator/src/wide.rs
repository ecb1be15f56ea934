//! The wide tables `t0` to `t255`, whose rows have any size up to the limit, and one more column in
//! the second version. `tools/fuzz` runs scripts over them on real processes.

use std::sync::LazyLock;
use std::time::Duration;

use ledgerline_api::{ApplicationBuilder, Keys, Placement, Record, Table, Transaction};
use serde::{Deserialize, Serialize};

use crate::application::{declare, declare_any, in_either_form};
use crate::script::{Access, CLUMPED, EXPIRING, NAMED, letter, name};

/// A row of the first version.
#[derive(Serialize, Deserialize)]
pub struct Old {
    #[serde(serialize_with = "in_either_form")]
    value: u32,
    padding: String,
}

/// A row of the second version.
#[derive(Serialize, Deserialize)]
pub struct New {
    #[serde(serialize_with = "in_either_form")]
    value: u32,
    padding: String,
    #[serde(default)]
    extra: u8,
}

pub trait WideRow: Record {
    fn new(value: u32, padding: String) -> Self;
    /// Depends on every byte, so that a result shows what its event has read.
    fn summed_up(&self) -> u64;
}

fn sum_up(value: u32, padding: &str, extra: u8) -> u64 {
    (u64::from(value) << 32) + padding.bytes().chain([extra]).map(u64::from).sum::<u64>()
}

impl WideRow for Old {
    fn new(value: u32, padding: String) -> Old {
        Old { value, padding }
    }

    fn summed_up(&self) -> u64 {
        sum_up(self.value, &self.padding, 0)
    }
}

impl WideRow for New {
    fn new(value: u32, padding: String) -> New {
        New { value, padding, extra: value as u8 }
    }

    fn summed_up(&self) -> u64 {
        sum_up(self.value, &self.padding, self.extra)
    }
}

pub fn table_name(table: u8) -> &'static str {
    static NAMES: LazyLock<Vec<String>> =
        LazyLock::new(|| (0..=u8::MAX).map(|number| format!("t{number}")).collect());
    &NAMES[usize::from(table)]
}

fn plain<R>(table: u8) -> Table<u64, R> {
    Table::new(table_name(table), &["id"])
}

fn named<R>() -> Table<String, R> {
    Table::new(table_name(NAMED), &["id"])
}

fn clumped<R>() -> Table<(u64, u64), R> {
    Table::new(table_name(CLUMPED), &["clump", "id"]).placed_by(|(clump, _)| Placement::of(clump))
}

/// Evaluates `$act` with a row's typed table and key, whose types differ from table to table.
macro_rules! with_row {
    ($number:expr, $id:expr, |$table:ident, $key:ident| $act:expr) => {
        match $number {
            NAMED => with_row!(@ named::<R>(), name($id), $table, $key, $act),
            CLUMPED => with_row!(@ clumped::<R>(), ($id % 3, $id), $table, $key, $act),
            number => with_row!(@ plain::<R>(number), $id, $table, $key, $act),
        }
    };
    (@ $typed_table:expr, $typed_key:expr, $table:ident, $key:ident, $act:expr) => {{
        let ($table, $key) = ($typed_table, &$typed_key);
        $act
    }};
}

/// What a script can do to the wide tables, whichever row type its version has.
pub trait Tables: Sync {
    fn add(
        &self,
        to: ApplicationBuilder,
        count: usize,
        lifetime: Option<Duration>,
    ) -> ApplicationBuilder;
    fn declare(&self, keys: &mut Keys, table: u8, id: u64, access: Access);
    fn declare_any(&self, keys: &mut Keys, table: u8, access: Access);
    fn read(&self, rows: &mut Transaction, table: u8, id: u64) -> Option<u64>;
    fn put(&self, rows: &mut Transaction, table: u8, id: u64, value: u32, letters: u32);
    fn delete(&self, rows: &mut Transaction, table: u8, id: u64);
}

struct Of<R>(std::marker::PhantomData<fn() -> R>);

pub fn tables(version: u32) -> &'static dyn Tables {
    match version {
        1 => &Of::<Old>(std::marker::PhantomData),
        _ => &Of::<New>(std::marker::PhantomData),
    }
}

impl<R: WideRow> Tables for Of<R> {
    fn add(
        &self,
        to: ApplicationBuilder,
        count: usize,
        lifetime: Option<Duration>,
    ) -> ApplicationBuilder {
        (0..=u8::MAX).take(count).fold(to, |builder, number| match (number, lifetime) {
            (NAMED, _) => builder.table(named::<R>()),
            (CLUMPED, _) => builder.table(clumped::<R>()),
            (EXPIRING, Some(lifetime)) => builder.table(plain::<R>(number).expires_after(lifetime)),
            _ => builder.table(plain::<R>(number)),
        })
    }

    fn declare(&self, keys: &mut Keys, table: u8, id: u64, access: Access) {
        with_row!(table, id, |table, key| declare(keys, table, key, access));
    }

    fn declare_any(&self, keys: &mut Keys, table: u8, access: Access) {
        with_row!(table, 1, |table, _key| declare_any(keys, table, access));
    }

    fn read(&self, rows: &mut Transaction, table: u8, id: u64) -> Option<u64> {
        with_row!(table, id, |table, key| rows.get(table, key)).map(|row| row.summed_up())
    }

    fn put(&self, rows: &mut Transaction, table: u8, id: u64, value: u32, letters: u32) {
        let row = R::new(value, letter(value.into()).to_string().repeat(letters as usize));
        with_row!(table, id, |table, key| rows.put(table, key, &row));
    }

    fn delete(&self, rows: &mut Transaction, table: u8, id: u64) {
        with_row!(table, id, |table, key| rows.delete(table, key));
    }
}
