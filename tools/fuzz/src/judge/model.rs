//! Runs programs one at a time, by the rules of docs/applications.md and docs/limits.md.

use std::collections::HashMap;

use crate::programs::{EXPIRING, End, Kind, Kind::*, Op, Program, is_too_long};

const MOST_KEYS: usize = 10_000;
const MOST_ROW_BYTES: u64 = 64 << 10;
const MOST_RESULT_BYTES: u64 = 64 << 10;
const MOST_EVENT_ROW_BYTES: u64 = 64 << 20;

/// A table's number and a row's id.
pub type Key = (u64, u64);

/// A row as a read or an export shows it. Its padding repeats one letter, so the length is enough.
#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Shown {
    v: u32,
    padding: u32,
    extra: u32,
}

impl Shown {
    pub fn new(v: u64, pad: &str, extra: u64) -> Shown {
        let is_whole = pad.bytes().all(|byte| u64::from(byte) == u64::from(b'a') + v % 26);
        let padding = if is_whole { pad.len() as u32 } else { u32::MAX };
        Shown { v: v as u32, padding, extra: extra as u32 }
    }
}

#[derive(Clone, Copy)]
struct Row {
    v: u32,
    padding: u32,
    /// Whether the second version wrote it.
    has_extra: bool,
    deadline_ms: u64,
}

impl Row {
    fn extra(self) -> u32 {
        if self.has_extra { self.v & 255 } else { 0 }
    }

    fn digest(self) -> u32 {
        let letters = self.padding * (u32::from(b'a') + self.v % 26);
        self.v.wrapping_mul(31).wrapping_add(7).wrapping_add(letters).wrapping_add(self.extra())
    }

    fn stored_bytes(self) -> u64 {
        let varint = |number: u32| u64::from((32 - number.leading_zeros()).div_ceil(7).max(1));
        varint(self.v) + varint(self.padding) + u64::from(self.padding) + u64::from(self.has_extra)
    }
}

/// What a result says. What it does not say is zero.
#[derive(Clone, Copy, PartialEq, Debug, Default)]
pub struct Outcome {
    /// `applied`, or the reason for the rejection.
    pub status: &'static str,
    pub version: u8,
    pub sum: u32,
    pub padding: u32,
}

#[derive(Default)]
pub struct Model {
    rows: HashMap<Key, Row>,
    pub version: u8,
    pub time_ms: u64,
    /// Of the rows of the table [`EXPIRING`].
    pub lifetime_ms: Option<u64>,
}

/// A declared key.
#[derive(Clone, Copy, Default)]
struct Access {
    may_read: bool,
    may_write: bool,
    /// The row that the program has put, or `Some(None)` if it has deleted it.
    written: Option<Option<Row>>,
}

#[derive(Default)]
struct Transaction {
    keys: HashMap<Key, Access>,
    sum: u32,
    put_bytes: u64,
    is_too_large: bool,
    is_undeclared: bool,
}

impl Transaction {
    fn get(&mut self, key: Key, stored: Option<Row>) -> u32 {
        let access = self.keys.get(&key).copied().unwrap_or_default();
        self.is_undeclared |= !access.may_read && access.written.is_none();
        access.written.unwrap_or(stored.filter(|_| access.may_read)).map_or(1, Row::digest)
    }

    fn write(&mut self, key: Key, row: Option<Row>) {
        let bytes = row.map_or(0, Row::stored_bytes);
        let Some(access) = self.keys.get_mut(&key).filter(|access| access.may_write) else {
            self.is_undeclared = true;
            return;
        };
        if bytes > MOST_ROW_BYTES || self.put_bytes + bytes > MOST_EVENT_ROW_BYTES {
            self.is_too_large = true;
        } else {
            self.put_bytes += bytes;
            access.written = Some(row);
        }
    }
}

fn declares_a_read(kind: Kind) -> bool {
    matches!(
        kind,
        Read | Update | UpdateOrDelete | UpdateDeclaredTwice | PutDeclaredAsRead | Resize
    )
}

impl Model {
    pub fn new(lifetime_ms: Option<u64>) -> Model {
        Model { version: 1, lifetime_ms, ..Model::default() }
    }

    fn row(&self, key: Key) -> Option<Row> {
        self.rows.get(&key).copied().filter(|row| row.deadline_ms > self.time_ms)
    }

    pub fn shown(&self, key: Key) -> Option<Shown> {
        self.row(key).map(|row| Shown { v: row.v, padding: row.padding, extra: row.extra() })
    }

    /// Those of the rows that have not expired.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.rows.keys().copied().filter(|&key| self.row(key).is_some())
    }

    pub fn run(&mut self, program: &Program) -> Outcome {
        self.try_to_run(program).unwrap_or_else(|status| Outcome { status, ..Outcome::default() })
    }

    /// The error is the reason for which the engine itself rejects the program.
    fn try_to_run(&mut self, program: &Program) -> Result<Outcome, &'static str> {
        let mut transaction = self.declare(program)?;
        for op in &program.ops {
            op.ids().for_each(|id| self.step(&mut transaction, op, (op.table, id)));
        }
        if transaction.is_too_large {
            return Err("too_large");
        }
        if transaction.is_undeclared {
            return Err("undeclared_access");
        }
        let sum = transaction.sum;
        let aborted = Outcome { status: "abort", version: self.version, sum, padding: 0 };
        let result = format!(r#""status":"applied","version":1,"sum":{sum},"pad":"""#);
        let outcome = match program.end {
            End::PanicInApply => return Err("panicked"),
            End::Rejected => return Ok(aborted),
            End::RejectedByChance if sum.is_multiple_of(3) => return Ok(aborted),
            End::RejectedKeepingWrites => Outcome { status: "kept", ..aborted },
            _ if result.len() as u64 + program.out > MOST_RESULT_BYTES => return Err("too_large"),
            _ => Outcome { status: "applied", padding: program.out as u32, ..aborted },
        };
        for (key, access) in transaction.keys {
            match access.written {
                Some(Some(row)) => _ = self.rows.insert(key, row),
                Some(None) => _ = self.rows.remove(&key),
                None => {}
            }
        }
        Ok(outcome)
    }

    fn declare(&self, program: &Program) -> Result<Transaction, &'static str> {
        let (mut keys, mut has_long_key) = (HashMap::<Key, Access>::new(), false);
        for op in program.ops.iter().filter(|op| op.kind != ReadUndeclared) {
            for id in op.ids() {
                if is_too_long(op.table, id) {
                    has_long_key = true;
                    continue;
                }
                let access = keys.entry((op.table, id)).or_default();
                access.may_read |= declares_a_read(op.kind);
                access.may_write |= !matches!(op.kind, Read | PutDeclaredAsRead);
            }
        }
        let bytes: u64 = keys.keys().filter_map(|&key| self.row(key)).map(Row::stored_bytes).sum();
        if program.end == End::PanicInDeclare {
            Err("panicked")
        } else if keys.len() > MOST_KEYS {
            Err("too_many_keys")
        } else if has_long_key || bytes > MOST_EVENT_ROW_BYTES {
            Err("too_large")
        } else {
            Ok(Transaction { keys, ..Transaction::default() })
        }
    }

    fn step(&self, transaction: &mut Transaction, op: &Op, key: Key) {
        let stored = self.row(key);
        let mut seen = match op.kind {
            Delete | Put | PutAndRead | Nothing | PutDeclaredAsRead | PutDeleteAndRead => 0,
            _ => transaction.get(key, stored),
        };
        let row = Some(self.new_row(op, seen ^ transaction.sum));
        match op.kind {
            Read | Nothing | ReadDeclaredAsWrite | ReadUndeclared => {}
            Delete => transaction.write(key, None),
            UpdateOrDelete => match seen % 3 {
                0 => transaction.write(key, None),
                1 => transaction.write(key, row),
                _ => {}
            },
            PutDeleteAndRead => {
                transaction.write(key, row);
                transaction.write(key, None);
            }
            Update | Put | UpdateDeclaredTwice | PutAndRead | PutDeclaredAsRead | Resize => {
                transaction.write(key, row);
            }
        }
        if matches!(op.kind, PutAndRead | PutDeleteAndRead) {
            seen = transaction.get(key, stored);
        }
        transaction.sum = transaction.sum.wrapping_mul(33).wrapping_add(seen);
    }

    /// `reads` stands for all that the program has read so far.
    fn new_row(&self, op: &Op, reads: u32) -> Row {
        let v = reads.wrapping_mul(0x9E37_79B1).wrapping_add(op.value as u32) >> (op.value % 4 * 8);
        let padding = match op.kind {
            Resize => u64::from(reads) % (op.padding + 1),
            _ => op.padding,
        };
        let lifetime_ms = self.lifetime_ms.filter(|_| op.table == EXPIRING);
        let deadline_ms = lifetime_ms.map_or(u64::MAX, |lifetime_ms| self.time_ms + lifetime_ms);
        Row { v, padding: padding as u32, has_extra: self.version == 2, deadline_ms }
    }
}
