//! A well-behaved application whose tiny events use rows, keys and results as large as documented.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;

use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

const NOTES: Table<String, Note> = Table::new("notes", &["name"]);
/// What each chore saw, by its id.
const MARKS: Table<u64, Mark> = Table::new("marks", &["id"]);
pub const PARTITIONS: u32 = 8;

#[derive(Serialize, Deserialize)]
struct Note {
    text: String,
}

#[derive(Serialize, Deserialize)]
struct Mark {
    seen: u64,
}

/// Reads some notes, and writes others with a letter that depends on all that it read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chore {
    pub id: u64,
    pub reads: Range<u64>,
    pub writes: Range<u64>,
    pub key_bytes: usize,
    pub row_bytes: usize,
    pub output_bytes: usize,
}

#[derive(Serialize)]
pub struct Report {
    seen: u64,
    text: String,
}

impl Chore {
    fn name(&self, number: u64) -> String {
        format!("{number:0width$}", width = self.key_bytes)
    }
}

impl Event for Chore {
    type Output = Report;

    fn id(&self) -> Option<impl Display> {
        Some(self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.write(MARKS, &self.id);
        self.reads.clone().for_each(|number| _ = keys.read(NOTES, &self.name(number)));
        self.writes.clone().for_each(|number| _ = keys.write(NOTES, &self.name(number)));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Report, Rejection> {
        let mut seen = self.id;
        for number in self.reads.clone() {
            let note = transaction.get(NOTES, &self.name(number));
            seen = stir(seen, note.map(|it| (it.text.as_bytes()[0], it.text.len())));
        }
        let note = Note { text: char::from(letter(seen)).to_string().repeat(self.row_bytes) };
        self.writes.clone().for_each(|number| transaction.put(NOTES, &self.name(number), &note));
        transaction.put(MARKS, &self.id, &Mark { seen });
        Ok(Report { seen, text: "!".repeat(self.output_bytes) })
    }
}

pub fn build() -> Application {
    let tables = Application::builder("notes", 1).table(NOTES).table(MARKS);
    tables.stream::<Chore>("chores", PARTITIONS).build().unwrap()
}

/// The serial run: each note's letter and length, by its key's length and its number.
#[derive(Default)]
pub struct Model(pub BTreeMap<(usize, u64), (u8, usize)>);

impl Model {
    /// Returns what the chore sees, or `None` if it is too large. No test comes so close to the
    /// limit that a row's framing would matter.
    pub fn run(&mut self, chore: &Chore) -> Option<u64> {
        let note = |number| self.0.get(&(chore.key_bytes, number)).copied();
        let declared = chore.reads.clone().chain(chore.writes.clone());
        let declared_bytes: usize = declared.filter_map(note).map(|(_, bytes)| bytes).sum();
        if declared_bytes.max(chore.writes.clone().count() * chore.row_bytes) > 64 << 20 {
            return None;
        }
        let seen = chore.reads.clone().map(note).fold(chore.id, stir);
        let note = (letter(seen), chore.row_bytes);
        self.0.extend(chore.writes.clone().map(|number| ((chore.key_bytes, number), note)));
        Some(seen)
    }
}

fn stir(seen: u64, note: Option<(u8, usize)>) -> u64 {
    let (letter, bytes) = note.unwrap_or_default();
    (seen * 31 + u64::from(letter) * 65_537 + bytes as u64) % 1_000_000_007
}

fn letter(seen: u64) -> u8 {
    b'a' + (seen % 26) as u8
}
