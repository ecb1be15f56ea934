//! Indexes of the three tables, and scripts that find rows by them.
//!
//! The serial model has no indexes. It searches and compares all of its rows instead.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Found, Scan};
use serde::{Deserialize, Serialize};

use crate::dice::Dice;
use crate::model::{Model, Row, stored_key};
use crate::pages::NOTE_NUMBERS;
use crate::scopes::Scope;
use crate::script::{Access, Key, Script, Step};

/// Scripts contend for so many values of cells, from 0.
const CLAIMED_VALUES: u64 = 6;
const NAMES: [&str; 4] = ["by_balance", "by_value", "by_number", "by_account"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum By {
    /// Accounts by their balance.
    Balance,
    /// Cells by their value. It is unique.
    Value,
    /// Notes by their number.
    Number,
    /// Notes by their account, and then by their text. It is local.
    Account,
}

impl By {
    /// A value that rows may have. `number` is a key's.
    pub fn draw_value(self, dice: &mut Dice, number: u64) -> u64 {
        match self {
            By::Balance => dice.pick(&[0, 1, 2, 5, 100]),
            By::Value => dice.within(0..=CLAIMED_VALUES - 1),
            By::Number => dice.pick(&NOTE_NUMBERS).into(),
            By::Account => number,
        }
    }
}

/// The indexes that one run has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Indexes(u8);

/// Stirs the keys and rows that an index finds into `seen`. It declares its own value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Search {
    pub by: By,
    pub value: u64,
    pub is_descending: bool,
    pub count: usize,
    /// Whether the first row is then deleted.
    pub deletes: bool,
}

impl Indexes {
    pub fn draw(seed: u64) -> Indexes {
        Indexes(Dice::new(seed.rotate_left(12) ^ 464).within(1..=15) as u8)
    }

    pub fn of(application: &Application) -> Indexes {
        let names = NAMES.into_iter().enumerate();
        let has = |name| application.tables().iter().any(|table| table.name() == name);
        Indexes(names.map(|(bit, name)| u8::from(has(name)) << bit).sum())
    }

    pub fn has(self, by: By) -> bool {
        self.0 >> by as u8 & 1 == 1
    }

    /// Whether a note's text is part of an entry, so that no note can be large.
    pub fn hold_texts(self) -> bool {
        self.has(By::Account)
    }

    pub fn all(self) -> Vec<By> {
        Vec::from_iter(
            [By::Balance, By::Value, By::Number, By::Account]
                .into_iter()
                .filter(|&by| self.has(by)),
        )
    }

    /// May add steps to a script. `number` draws a key's number.
    pub fn change(self, script: &mut Script, dice: &mut Dice, number: impl Fn(&mut Dice) -> u64) {
        while self.0 != 0 && dice.one_in(3) {
            let (by, number) = (dice.pick(&self.all()), number(dice));
            let value = by.draw_value(dice, number);
            let step = if by == By::Value && dice.one_in(2) {
                script.declared.push((Key::Cell(number), Access::Write));
                Step::Claim(number, value)
            } else {
                let (is_descending, count) = (dice.one_in(2), dice.pick(&[1, 2, 20]));
                let deletes = by != By::Balance && dice.one_in(3);
                Step::Search(Search { by, value, is_descending, count, deletes })
            };
            script.steps.insert(dice.index(script.steps.len() + 1), step);
        }
    }

    /// How many scopes of entries a script declares, by its searches and along with its rows.
    pub fn scopes_of_entries(self, script: &Script) -> usize {
        let mut found = BTreeSet::from_iter(script.steps.iter().filter_map(|step| match step {
            Step::Search(search) => Some((search.by as u8, Some(search.value))),
            _ => None,
        }));
        let written = script.all_declared().filter(|(_, access)| *access != Access::Read);
        let written = written.map(|(key, access)| (Scope::of(key), access));
        for (scope, access) in written.chain(script.steps.iter().filter_map(Step::scope)) {
            let indexes: &[_] = match (scope, access) {
                (Scope::Accounts, _) => &[(By::Balance, None)],
                (Scope::Cells, _) => &[(By::Value, None)],
                (Scope::Notes, _) => &[(By::Account, None), (By::Number, None)],
                (Scope::NotesOf(account), Access::Read) => &[(By::Account, Some(account))],
                (Scope::NotesOf(account), _) => &[(By::Account, Some(account)), (By::Number, None)],
                (Scope::Wide(_), _) => &[],
            };
            let present = indexes.iter().filter(|(by, _)| self.has(*by));
            found.extend(present.map(|&(by, value)| (by as u8, value)));
        }
        found.len()
    }

    /// Why the indexes refuse a script's changes to these rows, if they do. Each entry that it adds
    /// or removes takes one of its `keys_left`.
    pub fn refusal(
        self,
        before: &BTreeMap<Key, Row>,
        changes: &Changes,
        keys_left: usize,
    ) -> Option<&'static str> {
        let mut values = BTreeSet::new();
        let repeats =
            |it| matches!(it, (Key::Cell(_), &Row::Number(value)) if !values.insert(value));
        let sets_a_cell = changes.keys().any(|key| matches!(key, Key::Cell(_)));
        if self.has(By::Value) && sets_a_cell && after(before, changes).any(repeats) {
            Some("not_unique")
        } else if self.has_overlong_entry(changes) {
            Some("too_large")
        } else {
            (self.moved_entries(before, changes) > keys_left).then_some("too_many_keys")
        }
    }

    pub fn has_overlong_entry(self, changes: &Changes) -> bool {
        let is_too_long = |(key, row): (&Key, &Option<Row>)| match (key, row) {
            (&Key::Note(account, number), Some(Row::Text(text))) => {
                entry_bytes(account, number, text) > 1024
            }
            _ => false,
        };
        self.has(By::Account) && changes.iter().any(is_too_long)
    }

    /// How many distinct entries these changes add or remove.
    fn moved_entries(self, before: &BTreeMap<Key, Row>, changes: &Changes) -> usize {
        let in_index = |by: By| {
            let rows = changes.iter().map(|(&key, row)| (key, [before.get(&key), row.as_ref()]));
            let moves = rows.map(|(key, rows)| rows.map(|row| by.entry(key, row?)));
            BTreeSet::from_iter(moves.filter(|[old, new]| old != new).flatten().flatten()).len()
        };
        self.all().into_iter().map(in_index).sum()
    }
}

impl By {
    /// A row's value in this index, what it is sorted by, and its key unless the index is unique.
    fn entry(self, key: Key, row: &Row) -> Option<(u64, &str, Option<Key>)> {
        Some(match (self, key, row) {
            (By::Balance, Key::Account(_), &Row::Number(value)) => (value, "", Some(key)),
            (By::Value, Key::Cell(_), &Row::Number(value)) => (value, "", None),
            (By::Number, Key::Note(_, number), _) => (number.into(), "", Some(key)),
            (By::Account, Key::Note(account, _), Row::Text(text)) => (account, text, Some(key)),
            _ => return None,
        })
    }
}

/// May leave a script room for only a few more keys, or have it look up beside an overlong entry that
/// it then deletes.
pub fn approach_limits(script: &mut Script, dice: &mut Dice) {
    if dice.one_in(3) {
        // Either reason is right for a script that also repeats a unique value, so none may.
        let mut cells = 0;
        script.steps.retain(|step| {
            cells += usize::from(matches!(step, Step::Set(_)));
            !matches!(step, Step::Claim(..)) && (cells < 2 || !matches!(step, Step::Set(_)))
        });
        let spare = script.declared.len() as u64 + dice.within(0..=8);
        script.declared.extend((spare..10_000).map(|id| (Key::Account(1_000 + id), Access::Read)));
    } else if dice.one_in(3) {
        script.declared.push((Key::Note(0, 1), Access::Both));
        script.steps.insert(0, Step::Grow((0, 1), 1_100));
        script.steps.push(Step::Delete(Key::Note(0, 1)));
    }
}

type Changes = BTreeMap<Key, Option<Row>>;

fn after<'a>(
    before: &'a BTreeMap<Key, Row>,
    changes: &'a Changes,
) -> impl Iterator<Item = (Key, &'a Row)> {
    let put = changes.iter().filter_map(|(key, row)| Some((key, row.as_ref()?)));
    before
        .iter()
        .filter(|(key, _)| !changes.contains_key(key))
        .chain(put)
        .map(|(&key, row)| (key, row))
}

/// The size of a note's key in the local index. Each zero in its three columns takes two bytes.
fn entry_bytes(account: u64, number: u32, text: &str) -> usize {
    let account = postcard::to_stdvec(&account).expect("it is a number");
    let digits = number.to_be_bytes().into_iter().skip_while(|&digit| digit == 0);
    let escaped = account.into_iter().chain(digits).map(|byte| 1 + usize::from(byte == 0));
    let (table_and_slot, ends_of_columns, end_of_text, count_of_digits) = (3, 6, 4, 1);
    table_and_slot
        + ends_of_columns
        + text.len()
        + end_of_text
        + count_of_digits
        + escaped.sum::<usize>()
}

impl Search {
    /// What declaring it lets the script do with its table.
    pub fn scope(self) -> (Scope, Access) {
        let scope = match self.by {
            By::Balance => Scope::Accounts,
            By::Value => Scope::Cells,
            By::Number => Scope::Notes,
            By::Account => Scope::NotesOf(self.value),
        };
        (scope, if self.deletes { Access::Both } else { Access::Read })
    }

    /// What a client asks for.
    pub fn scan(self, application: &Application, most_bytes: usize) -> Scan {
        let index = application.tables().iter().find(|it| it.name() == NAMES[self.by as usize]);
        let prefix = index.and_then(|index| {
            let table = application.table_of_index(index)?;
            index.prefix_of_value(table, &[self.value.to_string()]).ok()
        });
        let scan = Scan::under(&prefix.expect("it has the index"), self.is_descending, self.count);
        Scan { most_bytes, ..scan }
    }

    /// Whether the model now has just the rows that a client has found.
    pub fn finds(
        self,
        (found, most_bytes): (&Found, usize),
        model: &Model,
        application: &Application,
    ) -> bool {
        let all = Search { count: usize::MAX, ..self }.rows(model.rows(), &Changes::new());
        let (mut rows, mut written) = (Vec::new(), Vec::new());
        for &(key, _) in all.iter().take(self.count) {
            if written.len() < most_bytes {
                let key = Bytes::from(stored_key(application, key));
                let row = model.stored[&key].clone();
                [&key, &row].into_iter().for_each(|part| written.put_bytes(part));
                rows.push((key, row));
            }
        }
        found.last_entry.is_some() == (rows.len() < all.len()) && found.rows == rows
    }

    pub fn rows(self, before: &BTreeMap<Key, Row>, changes: &Changes) -> Vec<(Key, Row)> {
        let mut found = Vec::from_iter(after(before, changes).filter_map(|(key, row)| {
            let (value, order, _) = self.by.entry(key, row)?;
            (value == self.value).then_some((order, key, row))
        }));
        // A cell's key is text, so 19 comes before 4.
        let text =
            |key| if let Key::Cell(number) = key { number.to_string() } else { String::new() };
        found.sort_by_key(|&(order, key, _)| (order, text(key), key));
        if self.is_descending {
            found.reverse();
        }
        found.into_iter().take(self.count).map(|(_, key, row)| (key, row.clone())).collect()
    }
}
