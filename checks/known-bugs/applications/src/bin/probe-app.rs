//! An application whose events write many rows of any size.

use ledgerline::{Application, BuildError, Event, Keys, Placement, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Row {
    v: u32,
    pad: String,
}
const FLAT: Table<u64, Row> = Table::new("flat", &["id"]);
const CLUMPED: Table<(u64, u64), Row> =
    Table::new("clumped", &["a", "b"]).placed_by(|(a, _)| Placement::of(a));

/// [table, op, first, stride, count, modulus, value, padding]; op 0 reads, 1 adds, 2 deletes, 3 puts blindly.
#[derive(Deserialize)]
struct Ops {
    ops: Vec<[u64; 8]>,
    abort: bool,
}
#[derive(Serialize)]
struct Sum {
    sum: u32,
}
fn ids(&[_, _, first, stride, count, modulus, ..]: &[u64; 8]) -> impl Iterator<Item = u64> {
    (0..count).map(move |i| (first + i * stride) % modulus)
}
fn name<K: ledgerline::Record>(keys: &mut Keys, table: Table<K, Row>, key: &K, op: u64) {
    match op {
        0 => keys.read(table, key),
        1 => keys.read_write(table, key),
        _ => keys.write(table, key),
    };
}
fn step<K: ledgerline::Record>(
    t: &mut Transaction,
    table: Table<K, Row>,
    key: &K,
    op: &[u64; 8],
    sum: u32,
) -> u32 {
    let old = if op[1] < 2 { t.get_or_default(table, key) } else { Row::default() };
    let v = old.v.wrapping_mul(31).wrapping_add(op[6] as u32).wrapping_add(sum) | 1;
    match op[1] {
        0 => {}
        2 => t.delete(table, key),
        _ => t.put(table, key, &Row { v, pad: "x".repeat(op[7] as usize) }),
    }
    old.v.wrapping_add(old.pad.len() as u32)
}
impl Event for Ops {
    type Output = Sum;
    fn declare(&self, keys: &mut Keys) {
        for op in &self.ops {
            ids(op).for_each(|id| {
                if op[0] == 0 {
                    name(keys, FLAT, &id, op[1])
                } else {
                    name(keys, CLUMPED, &(id % 13, id), op[1])
                }
            });
        }
    }
    fn apply(&self, t: &mut Transaction) -> Result<Sum, Rejection> {
        let mut sum = 0u32;
        for op in &self.ops {
            let before = sum;
            for (i, id) in ids(op).enumerate() {
                let seen = if op[0] == 0 {
                    step(t, FLAT, &id, op, before)
                } else {
                    step(t, CLUMPED, &(id % 13, id), op, before)
                };
                sum = sum.wrapping_add(seen.wrapping_mul(2 * i as u32 + 1));
            }
        }
        if self.abort { Err("abort".into()) } else { Ok(Sum { sum }) }
    }
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    Application::builder("probe", 1)
        .table(FLAT)
        .table(CLUMPED)
        .stream::<Ops>("ops", 1)
        .build()
        .map(ledgerline::main)
}
