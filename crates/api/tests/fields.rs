//! A key that is a field of its event means what a copy of it means.

use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Table, Transaction};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Count {
    count: u32,
}

const TABLES: [Table<u8, Count>; 2] = [Table::new("left", &["id"]), Table::new("right", &["id"])];
/// More than are found by scanning.
const KEYS: usize = 24;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Script {
    fields: [u8; KEYS],
    declared: Vec<(Mention, Right)>,
    /// Each is one of `declared` if there are that many, and says whether it names it by a copy.
    steps: Vec<(usize, bool, Step)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Mention {
    table: usize,
    field: usize,
    is_copy: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Right {
    Read,
    Write,
    Both,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Step {
    Get,
    Put(u32),
    Delete,
}

impl Event for Script {
    type Output = Vec<Option<u32>>;

    fn declare(&self, keys: &mut Keys) {
        for &(Mention { table, field, is_copy }, right) in &self.declared {
            let copy = self.fields[field];
            let key = if is_copy { &copy } else { &self.fields[field] };
            match right {
                Right::Read => keys.read(TABLES[table], key),
                Right::Write => keys.write(TABLES[table], key),
                Right::Both => keys.read_write(TABLES[table], key),
            };
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Self::Output, Rejection> {
        let mut seen = Vec::new();
        for &(index, is_copy, step) in &self.steps {
            let declared = self.declared.get(index).map(|(it, _)| (it.table, it.field));
            let (table, field) = declared.unwrap_or((index % 2, index));
            let (table, copy) = (TABLES[table], self.fields[field]);
            let key = if is_copy { &copy } else { &self.fields[field] };
            match step {
                Step::Get => seen.push(transaction.get(table, key).map(|row| row.count)),
                Step::Put(count) => transaction.put(table, key, &Count { count }),
                Step::Delete => transaction.delete(table, key),
            }
        }
        Ok(seen)
    }
}

fn scripts() -> impl Strategy<Value = Script> {
    let (table, field, is_copy) = (0..2_usize, 0..KEYS, || prop::bool::weighted(0.15));
    let mention = (table, field, is_copy()).prop_map(|(table, field, is_copy)| Mention {
        table,
        field,
        is_copy,
    });
    let right =
        prop_oneof![1 => Just(Right::Read), 1 => Just(Right::Write), 8 => Just(Right::Both)];
    let step = prop_oneof![Just(Step::Get), any::<u32>().prop_map(Step::Put), Just(Step::Delete)];
    let declared = prop::collection::vec((mention, right), 0..KEYS);
    let steps =
        prop::collection::vec((prop_oneof![9 => 0..4_usize, 1 => 0..KEYS], is_copy(), step), 0..8);
    (prop::array::uniform(0..100_u8), declared, steps)
        .prop_map(|(fields, declared, steps)| Script { fields, declared, steps })
}

fn ledger() -> Harness {
    let tables = Application::builder("fields", 1).table(TABLES[0]).table(TABLES[1]);
    Harness::new(tables.stream::<Script>("scripts", 1).build().unwrap())
}

proptest! {
    #[test]
    fn fields_give_the_results_and_rows_that_copies_give(scripts in prop::collection::vec(scripts(), 60)) {
        let (mut mixed, mut copied) = (ledger(), ledger());
        for mut script in scripts {
            let result = mixed.send("scripts", serde_json::to_vec(&script).unwrap());
            script.declared.iter_mut().for_each(|(mention, _)| mention.is_copy = true);
            script.steps.iter_mut().for_each(|(_, is_copy, _)| *is_copy = true);
            prop_assert_eq!(result, copied.send("scripts", serde_json::to_vec(&script).unwrap()));
        }
        for table in TABLES {
            prop_assert_eq!(mixed.to_csv(table.name()), copied.to_csv(table.name()));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Counted(u8);

const COUNTS: Table<Counted, Count> = Table::new("counts", &["id"]);

#[derive(Deserialize)]
struct Bump {
    key: Counted,
    /// Reads through a table of the same name whose key is at the same address, but of another type.
    #[serde(default)]
    cheats: bool,
}

impl Event for Bump {
    type Output = Count;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(COUNTS, &self.key);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Count, Rejection> {
        if self.cheats {
            transaction.get(Table::<u8, Count>::new("counts", &["id"]), &self.key.0);
        }
        let row = Count { count: transaction.get_or_default(COUNTS, &self.key).count + 1 };
        transaction.put(COUNTS, &self.key, &row);
        Ok(row)
    }
}

fn counter() -> Harness {
    let builder = Application::builder("counter", 1).table(COUNTS).stream::<Bump>("bumps", 1);
    Harness::new(builder.build().unwrap())
}

#[test]
fn a_field_is_not_reached_through_a_table_of_other_types() {
    let result = counter().send("bumps", r#"{"key":7,"cheats":true}"#);
    assert_eq!(result["reason"], "undeclared_access");
}
