//! An application whose events are small programs over tables of every kind. The judge loads it and
//! checks it against a serial model, and `fuzz.py` runs both on real processes under faults.
//!
//! README.md describes the programs, and the environment that all processes of one ledger must share.

use std::hint::black_box;
use std::marker::PhantomData;
use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Duration;

use ledgerline::{
    Application, BuildError, Event, Keys, Placement, Record, Rejection, Table, Transaction,
};
use serde::{Deserialize, Serialize};

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok()?.parse().ok()
}

/// A row of the first version.
#[derive(Serialize, Deserialize)]
struct Old {
    v: u32,
    pad: String,
}

/// A row of the second version.
#[derive(Serialize, Deserialize)]
struct New {
    v: u32,
    pad: String,
    #[serde(default)]
    extra: u8,
}

trait Row: Record {
    const VERSION: u32;
    fn new(v: u32, pad: String) -> Self;
    /// Depends on every byte, so that a result shows what its event has read.
    fn digest(&self) -> u32;
}

fn digest(v: u32, pad: &str) -> u32 {
    pad.bytes().fold(v.wrapping_mul(31).wrapping_add(7), |sum, byte| sum.wrapping_add(byte.into()))
}

impl Row for Old {
    const VERSION: u32 = 1;

    fn new(v: u32, pad: String) -> Old {
        Old { v, pad }
    }

    fn digest(&self) -> u32 {
        digest(self.v, &self.pad)
    }
}

impl Row for New {
    const VERSION: u32 = 2;

    fn new(v: u32, pad: String) -> New {
        New { v, pad, extra: v as u8 }
    }

    fn digest(&self) -> u32 {
        digest(self.v, &self.pad).wrapping_add(self.extra.into())
    }
}

const NAMED: u64 = 2;
const CLUMPED: u64 = 3;
const EXPIRING: u64 = 6;

fn plain<R>(table: u64) -> Table<u64, R> {
    static NAMES: LazyLock<Vec<String>> =
        LazyLock::new(|| (0..256).map(|number| format!("t{number}")).collect());
    Table::new(&NAMES[table as usize], &["id"])
}

fn named<R>() -> Table<String, R> {
    Table::new("t2", &["id"])
}

/// All its rows lie in three slots.
fn clumped<R>() -> Table<(u64, u64), R> {
    Table::new("t3", &["a", "id"]).placed_by(|(a, _)| Placement::of(a))
}

/// Some names are empty, some awkward, some as long as a key may be, and some a byte longer.
fn name(id: u64) -> String {
    const ODD: [&str; 8] = ["", ",", "\"", "\n", "\r\n", " é", "\0", "\u{feff}#"];
    let text = if id == 0 { String::new() } else { format!("{}{id}", ODD[id as usize % 8]) };
    let length: usize = match id % 1009 {
        5 => 1019,
        6 if id > 50_000 => 1020,
        7 => 57,
        8 => 58,
        9 => 59,
        _ => 0,
    };
    "k".repeat(length.saturating_sub(text.len())) + &text
}

// The kinds of operation. Kind 7 declares a write and does nothing.
const READ: u64 = 0;
const UPDATE: u64 = 1;
const DELETE: u64 = 2;
const PUT: u64 = 3;
const UPDATE_OR_DELETE: u64 = 4;
const UPDATE_DECLARED_TWICE: u64 = 5;
const PUT_AND_READ: u64 = 6;
const READ_DECLARED_AS_WRITE: u64 = 8;
const PUT_DECLARED_AS_READ: u64 = 9;
const PUT_DELETE_AND_READ: u64 = 10;
const RESIZE: u64 = 11;
const READ_UNDECLARED: u64 = 12;

/// One kind of operation on `count` rows of a table. An event gives it as an array of these numbers.
#[derive(Deserialize)]
struct Op {
    table: u64,
    kind: u64,
    first: u64,
    stride: u64,
    count: u64,
    modulus: u64,
    value: u64,
    padding: u64,
}

impl Op {
    fn ids(&self) -> impl Iterator<Item = u64> {
        (0..self.count).map(|step| (self.first + step * self.stride) % self.modulus)
    }

    fn declare<K: Record, R: Row>(&self, keys: &mut Keys, table: Table<K, R>, key: &K) {
        match self.kind {
            READ | PUT_DECLARED_AS_READ => keys.read(table, key),
            UPDATE | UPDATE_OR_DELETE | RESIZE => keys.read_write(table, key),
            UPDATE_DECLARED_TWICE => keys.write(table, key).read(table, key),
            READ_UNDECLARED => keys,
            _ => keys.write(table, key),
        };
    }

    /// Returns the digest of what it read. What it writes depends on `sum`, which covers all earlier reads.
    fn apply<K: Record, R: Row>(
        &self,
        transaction: &mut Transaction,
        table: Table<K, R>,
        key: &K,
        sum: u32,
    ) -> u32 {
        let get = |it: &mut Transaction| it.get(table, key).map_or(1, |row| row.digest());
        let put = |it: &mut Transaction, seen: u32, padding: u64| {
            let mixed = (seen ^ sum).wrapping_mul(0x9E37_79B1).wrapping_add(self.value as u32);
            let v = mixed >> (self.value % 4 * 8);
            let letter = char::from(b'a' + (v % 26) as u8).to_string();
            it.put(table, key, &R::new(v, letter.repeat(padding as usize)));
        };
        let seen = match self.kind {
            READ | UPDATE | UPDATE_OR_DELETE | UPDATE_DECLARED_TWICE | RESIZE => get(transaction),
            READ_DECLARED_AS_WRITE | READ_UNDECLARED => get(transaction),
            _ => 0,
        };
        match self.kind {
            UPDATE | PUT | UPDATE_DECLARED_TWICE | PUT_DECLARED_AS_READ => {
                put(transaction, seen, self.padding);
            }
            DELETE => transaction.delete(table, key),
            UPDATE_OR_DELETE if seen % 3 == 0 => transaction.delete(table, key),
            UPDATE_OR_DELETE if seen % 3 == 1 => put(transaction, seen, self.padding),
            PUT_AND_READ | PUT_DELETE_AND_READ => {
                put(transaction, 0, self.padding);
                if self.kind == PUT_DELETE_AND_READ {
                    transaction.delete(table, key);
                }
                return get(transaction);
            }
            RESIZE => put(transaction, seen, u64::from(seen ^ sum) % (self.padding + 1)),
            _ => {}
        }
        seen
    }
}

#[derive(Deserialize)]
#[serde(bound = "")]
struct Program<R> {
    ops: Vec<Op>,
    /// How it ends; see README.md.
    #[serde(default)]
    end: u8,
    /// The bytes of padding in the result.
    #[serde(default)]
    out: usize,
    /// For how long it computes, in milliseconds.
    #[serde(default)]
    slow: u64,
    #[serde(skip)]
    row: PhantomData<fn() -> R>,
}

#[derive(Serialize)]
struct Output {
    version: u32,
    sum: u32,
    #[serde(skip_serializing_if = "String::is_empty")]
    pad: String,
}

fn overflow_the_stack(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if depth == u64::MAX { 0 } else { overflow_the_stack(depth + 1) ^ black_box(frame)[7] }
}

/// Hangs, aborts, or overflows the stack.
fn poison(how: u8) {
    match how {
        0 => loop {
            std::thread::sleep(Duration::from_secs(1));
        },
        1 => std::process::abort(),
        _ => _ = black_box(overflow_the_stack(0)),
    }
}

impl<R: Row> Event for Program<R> {
    type Output = Output;

    fn declare(&self, keys: &mut Keys) {
        for op in &self.ops {
            for id in op.ids() {
                match op.table {
                    NAMED => op.declare(keys, named::<R>(), &name(id)),
                    CLUMPED => op.declare(keys, clumped::<R>(), &(id % 3, id)),
                    table => op.declare(keys, plain::<R>(table), &id),
                }
            }
        }
        match self.end {
            6 => panic!("in declare"),
            20..=22 => poison(self.end - 20),
            _ => {}
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Output, Rejection> {
        let mut sum = 0u32;
        for op in &self.ops {
            for id in op.ids() {
                let seen = match op.table {
                    NAMED => op.apply(transaction, named::<R>(), &name(id), sum),
                    CLUMPED => op.apply(transaction, clumped::<R>(), &(id % 3, id), sum),
                    table => op.apply(transaction, plain::<R>(table), &id, sum),
                };
                sum = sum.wrapping_mul(33).wrapping_add(seen);
            }
        }
        if self.slow > 0 {
            std::thread::sleep(Duration::from_millis(self.slow));
        }
        let rejection = |why| Rejection::new(why).with_detail(format!("{} {sum}", R::VERSION));
        match self.end {
            1 => return Err(rejection("abort")),
            2 => return Err(rejection("kept").keeping_writes()),
            3 => panic!("in apply"),
            4 if sum.is_multiple_of(3) => return Err(rejection("abort")),
            10..=12 => poison(self.end - 10),
            _ => {}
        }
        Ok(Output { version: R::VERSION, sum, pad: "o".repeat(self.out) })
    }
}

fn version<R: Row>(earlier: Option<Application>) -> Result<Application, BuildError> {
    let mut builder = Application::builder("fuzz", R::VERSION);
    let lifetime = setting("FUZZ_EXPIRY_MS").map(Duration::from_millis);
    for table in 0..setting("FUZZ_TABLES").unwrap_or(8) {
        builder = match (table, lifetime) {
            (NAMED, _) => builder.table(named::<R>()),
            (CLUMPED, _) => builder.table(clumped::<R>()),
            (EXPIRING, Some(lifetime)) => builder.table(plain::<R>(table).expires_after(lifetime)),
            _ => builder.table(plain::<R>(table)),
        };
    }
    builder = builder.stream::<Program<R>>("a", 2).stream::<Program<R>>("b", 3);
    if let Some(earlier) = earlier {
        builder = builder.upgrades(earlier);
    }
    builder.build()
}

fn main() -> Result<ExitCode, BuildError> {
    let mut application = version::<Old>(None)?;
    if setting("FUZZ_VERSION") == Some(2) {
        application = version::<New>(Some(application))?;
    }
    Ok(ledgerline::main(application))
}
