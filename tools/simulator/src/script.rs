//! The simulation's events: small programs over three tables.
//!
//! This file only says what they mean. The application runs them through the public API, and the
//! serial model runs them again on a plain map, with no code in common.
//!
//! A script carries a number, `seen`, that starts from its id and is stirred by all that it reads.
//! What it writes and reports depends on `seen`, so one stale read changes its result, and spreads.

use serde::{Deserialize, Serialize};

/// A row of one of the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// A balance. Only transfers change one, so their sum never does.
    Account(u64),
    /// A number under a text key.
    Cell(u64),
    /// A text that is placed with the account of its first number.
    Note(u64, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Read,
    Write,
    Both,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Stirs the row into `seen`.
    Read(Key),
    /// Writes `seen` to a cell without reading it.
    Set(u64),
    /// Adds this many letters to a note, or makes it. The letter follows from `seen`.
    Grow((u64, u32), usize),
    /// Deletes a cell or a note.
    Delete(Key),
    /// Takes from one account, aborts if that leaves less than nothing, and gives to another.
    Transfer { from: u64, to: u64, amount: i64 },
    /// Aborts if `seen` is even.
    MaybeAbort,
    /// Rejects the event if `seen` is even, but keeps its writes.
    MaybeRefuse,
    /// Panics if `seen` is even.
    MaybePanic,
    /// Reports more than a result can hold.
    Boast,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    pub id: u64,
    /// Keys may repeat, may go unused, and may be missing.
    pub declared: Vec<(Key, Access)>,
    pub steps: Vec<Step>,
}

/// A source record's value.
#[derive(Clone, Debug)]
pub enum Content {
    Script(Script),
    Garbage,
    Null,
    Oversized,
}

impl Content {
    /// The id that its result has.
    pub fn id(&self) -> Option<u64> {
        if let Content::Script(script) = self { Some(script.id) } else { None }
    }
}

/// What a script has seen at its start. It differs by version, so the wrong version's run shows.
pub fn first_seen(id: u64, version: u32) -> u64 {
    id + u64::from(version - 1)
}

/// What a script has seen after it also read a row that sums up as `row`.
pub fn stir(seen: u64, row: Option<u64>) -> u64 {
    let words = [seen, u64::from(row.is_some()), row.unwrap_or(0)].map(u64::to_le_bytes);
    xxhash_rust::xxh3::xxh3_64(words.as_flattened())
}

pub fn letter(seen: u64) -> char {
    char::from(b'a' + (seen % 26) as u8)
}

/// The version whose logic runs a script, under a hotfix that changes one script in so many.
pub fn logic_for(id: u64, version: u32, hotfix: Option<u64>) -> u32 {
    version + 100 * u32::from(hotfix.is_some_and(|one_in| id % one_in == one_in - 1))
}
