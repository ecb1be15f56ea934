//! The simulation's events: small programs over three tables, or over the wide ones.
//!
//! This file only says what they mean. The application runs them through the public API, and the
//! serial model runs them again on a plain map, with no code in common.
//!
//! A script carries a number, `seen`, that starts from its id and is stirred by all that it reads.
//! What it writes and reports depends on `seen`, so one stale read changes its result, and spreads.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::indexes::Search;
use crate::scopes::{Choice, Listing, Scope};
use crate::sweep::Sweep;
use crate::wide::table_name;

/// The wide table whose keys are [names](name).
pub const NAMED: u8 = 2;
/// The wide table whose key has two columns, and puts all rows into three slots.
pub const CLUMPED: u8 = 3;
/// The wide table whose rows may expire.
pub const EXPIRING: u8 = 6;

/// A row of one of the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// A balance. Only transfers change one, so their sum never does.
    Account(u64),
    /// A number under a text key.
    Cell(u64),
    /// A text that is placed with the account of its first number.
    Note(u64, u32),
    /// A number and its padding, in the wide table of the first number.
    Wide(u8, u64),
}

impl Key {
    /// As a read over HTTP asks for it.
    pub fn to_json(self) -> Value {
        let (table, key) = match self {
            Key::Account(id) => ("accounts", json!(id)),
            Key::Cell(number) => ("cells", json!(format!("cell-{number}"))),
            Key::Note(account, number) => ("notes", json!([account, number])),
            Key::Wide(NAMED, id) => (table_name(NAMED), json!(name(id))),
            Key::Wide(CLUMPED, id) => (table_name(CLUMPED), json!([id % 3, id])),
            Key::Wide(table, id) => (table_name(table), json!(id)),
        };
        json!({"table": table, "key": key})
    }

    /// Whether it is a byte longer than a key may be.
    pub fn is_too_long(self) -> bool {
        matches!(self, Key::Wide(NAMED, id) if id % 1009 == 6 && id > 50_000)
    }
}

/// Some names are empty, some awkward, some as long as a key may be, and some a byte longer.
pub fn name(id: u64) -> String {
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
    /// Deletes a row.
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
    /// Writes a row of a wide table without reading it. Its number follows from `seen`.
    Put { table: u8, id: u64, letters: u32, fill: Fill },
    /// Stands for the steps and the declarations of [`Sweep`].
    Sweep(Sweep),
    /// Reports the application's version, and so many letters.
    Report(usize),
    /// Rejects the event if `one_in` divides `seen`, with the version and `seen` as its detail.
    Reject { one_in: u64, keeps_writes: bool },
    /// Does this in `apply`.
    InApply(Mischief),
    /// Does this in `declare`.
    InDeclare(Mischief),
    /// Declares a scope, wherever it stands among the steps.
    Declare(Scope, Access),
    /// Stands for another step, on one of so many keys.
    Choose(Choice, u64),
    /// Scans some notes.
    List(Listing),
    /// Writes this value to a cell without reading it.
    Claim(u64, u64),
    /// Finds rows by an index.
    Search(Search),
}

/// How a put uses its number of letters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Fill {
    Exactly,
    /// It takes any number up to that.
    UpTo,
    /// One time in three it deletes the row instead, and one time in three it does nothing.
    ByChance,
}

/// What a badly written application does. Only real processes survive more than the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mischief {
    Panic,
    SleepMs(u64),
    Hang,
    Abort,
    OverflowStack,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    pub id: u64,
    /// Keys may repeat, may go unused, and may be missing.
    pub declared: Vec<(Key, Access)>,
    pub steps: Vec<Step>,
}

impl Script {
    /// With those of its sweeps.
    pub fn all_declared(&self) -> impl Iterator<Item = (Key, Access)> {
        self.declared.iter().copied().chain(self.sweeps().flat_map(Sweep::declared))
    }

    /// Each sweep is followed by the steps that it stands for.
    pub fn all_steps(&self) -> impl Iterator<Item = Step> {
        self.steps.iter().flat_map(|&step| {
            std::iter::once(step).chain(step.sweep().into_iter().flat_map(Sweep::steps))
        })
    }

    pub fn sweeps(&self) -> impl Iterator<Item = Sweep> {
        self.steps.iter().filter_map(|step| step.sweep())
    }
}

impl Step {
    /// What it does once the script has `seen` this.
    pub fn after(self, seen: u64) -> Step {
        if let Step::Choose(choice, keys) = self { choice.after(seen, keys) } else { self }
    }

    /// The scope that it declares, if any.
    pub(crate) fn scope(&self) -> Option<(Scope, Access)> {
        match *self {
            Step::Declare(scope, access) => Some((scope, access)),
            Step::Search(search) => Some(search.scope()),
            _ => None,
        }
    }

    fn sweep(self) -> Option<Sweep> {
        if let Step::Sweep(sweep) = self { Some(sweep) } else { None }
    }
}

/// What a [`Step::Put`] does after `seen`.
pub enum Put {
    Row { value: u32, letters: u32 },
    Delete,
    Nothing,
}

impl Put {
    pub fn after(seen: u64, id: u64, letters: u32, fill: Fill) -> Put {
        let chance = stir(seen, Some(id));
        // Numbers of every length, as they are stored in as few bytes as they need.
        let value = chance as u32 >> ((chance >> 32) % 4 * 8);
        match (fill, chance % 3) {
            (Fill::ByChance, 0) => Put::Delete,
            (Fill::ByChance, 1) => Put::Nothing,
            (Fill::UpTo, _) => Put::Row { value, letters: (chance >> 34) as u32 % (letters + 1) },
            _ => Put::Row { value, letters },
        }
    }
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
