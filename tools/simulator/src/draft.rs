//! One script under way in the serial model, by the rules of docs/applications.md and docs/limits.md.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::model::{Outcome, Row};
use crate::script::{Access, Key, Mischief, Put, Script, Step, first_seen, letter, stir};

const MOST_KEYS: usize = 10_000;
const MOST_ROW_BYTES: usize = 64 << 10;
const MOST_RESULT_BYTES: usize = 64 << 10;
const MOST_PUT_BYTES: usize = 64 << 20;

/// A row, or `None` for one that is deleted.
type Changes = BTreeMap<Key, Option<Row>>;

/// All that a result says.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ran {
    pub outcome: Outcome,
    /// The application's version, if the result names it.
    pub version: Option<u32>,
    /// What a script had seen when it rejected its event, if the result says that.
    pub seen: Option<u64>,
    /// How many letters it reports.
    pub letters: usize,
}

impl Ran {
    pub fn rejected(reason: &'static str) -> Ran {
        Ran { outcome: Err(reason), version: None, seen: None, letters: 0 }
    }
}

#[derive(Clone, Copy, Default)]
struct Rights {
    may_read: bool,
    may_write: bool,
}

pub struct Draft<'a> {
    script: &'a Script,
    before: &'a BTreeMap<Key, Row>,
    declared: BTreeMap<Key, Rights>,
    changes: Changes,
    put_bytes: usize,
    /// Either dooms the event, though its script runs on.
    is_too_large: bool,
    is_undeclared: bool,
}

impl<'a> Draft<'a> {
    /// The error is the reason for which the event is rejected before it runs.
    pub fn declare(
        script: &'a Script,
        before: &'a BTreeMap<Key, Row>,
    ) -> Result<Self, &'static str> {
        let mut declared = BTreeMap::<Key, Rights>::new();
        for (key, access) in script.all_declared().filter(|(key, _)| !key.is_too_long()) {
            let rights = declared.entry(key).or_default();
            rights.may_read |= access != Access::Write;
            rights.may_write |= access != Access::Read;
        }
        if script.steps.iter().any(|step| matches!(step, Step::InDeclare(Mischief::Panic))) {
            Err("panicked")
        } else if declared.len() > MOST_KEYS {
            Err("too_many_keys")
        } else if script.all_declared().any(|(key, _)| key.is_too_long()) {
            Err("too_large")
        } else {
            let (changes, put_bytes, is_too_large, is_undeclared) = Default::default();
            Ok(Draft { script, before, declared, changes, put_bytes, is_too_large, is_undeclared })
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.declared.keys().copied()
    }

    /// Returns the result, and the changes that last.
    pub fn run(mut self, version: u32) -> (Ran, Changes) {
        let ran = self.take_steps(version);
        let ran = match (self.is_too_large, self.is_undeclared) {
            (true, _) => Ran::rejected("too_large"),
            (_, true) => Ran::rejected("undeclared_access"),
            _ => ran,
        };
        let lasts = matches!(ran.outcome, Ok(_) | Err("refused"));
        (ran, if lasts { self.changes } else { Changes::new() })
    }

    fn take_steps(&mut self, version: u32) -> Ran {
        let (mut seen, mut named, mut letters) = (first_seen(self.script.id, version), None, 0);
        for step in self.script.all_steps() {
            match step {
                Step::Read(key) => seen = stir(seen, self.look(key).map(|row| row.summed_up())),
                Step::Set(cell) => self.change(Key::Cell(cell), Some(Row::Number(seen))),
                Step::Delete(key) => self.change(key, None),
                Step::Grow((account, number), letters) => {
                    self.grow(Key::Note(account, number), letter(seen).to_string().repeat(letters));
                }
                Step::Put { table, id, letters, fill } => match Put::after(seen, id, letters, fill)
                {
                    Put::Row { value, letters } => {
                        let extra = (version > 1).then_some(value as u8);
                        self.change(
                            Key::Wide(table, id),
                            Some(Row::Wide { value, letters, extra }),
                        );
                    }
                    Put::Delete => self.change(Key::Wide(table, id), None),
                    Put::Nothing => {}
                },
                Step::Transfer { from, to, amount } => match self.transfer(from, to, amount as u64)
                {
                    Ok(left) => seen = stir(seen, Some(left)),
                    Err(reason) => return Ran::rejected(reason),
                },
                Step::Boast => letters = MOST_RESULT_BYTES,
                Step::Report(count) => (named, letters) = (Some(version), count),
                Step::Reject { one_in, keeps_writes } if seen.is_multiple_of(one_in) => {
                    let ran = Ran::rejected(if keeps_writes { "refused" } else { "aborted" });
                    return Ran { version: Some(version), seen: Some(seen), ..ran };
                }
                Step::InApply(Mischief::Panic) => return Ran::rejected("panicked"),
                Step::Reject { .. } | Step::InApply(_) | Step::InDeclare(_) | Step::Sweep(_) => {}
                _ if seen % 2 == 1 => {}
                Step::MaybeAbort => return Ran::rejected("aborted"),
                Step::MaybeRefuse => return Ran::rejected("refused"),
                Step::MaybePanic => return Ran::rejected("panicked"),
            }
        }
        let members =
            || format!(r#""status":"applied","version":{version},"seen":{seen},"boast":"""#);
        if letters > 0 && members().len() + letters > MOST_RESULT_BYTES {
            return Ran::rejected("too_large");
        }
        Ran { outcome: Ok(seen), version: named, seen: None, letters }
    }

    fn grow(&mut self, key: Key, more: String) {
        let text = match self.look(key) {
            Some(Row::Text(text)) => text + &more,
            _ => more,
        };
        self.change(key, Some(Row::Text(text)));
    }

    /// Returns what the payer has left before the payee, who may be the same, is paid.
    fn transfer(&mut self, from: u64, to: u64, amount: u64) -> Outcome {
        let left = self.balance(from)?.checked_sub(amount);
        self.change(Key::Account(from), left.map(Row::Number));
        let left = left.ok_or("insufficient_funds")?;
        let raised = self.balance(to)? + amount;
        self.change(Key::Account(to), Some(Row::Number(raised)));
        Ok(left)
    }

    fn balance(&mut self, id: u64) -> Outcome {
        match self.look(Key::Account(id)) {
            Some(Row::Number(balance)) => Ok(balance),
            _ => Err("unknown_account"),
        }
    }

    /// A script may always read back what it wrote.
    fn look(&mut self, key: Key) -> Option<Row> {
        if let Some(row) = self.changes.get(&key) {
            return row.clone();
        }
        let may_read = self.declared.get(&key).is_some_and(|it| it.may_read);
        self.is_undeclared |= !may_read;
        self.before.get(&key).filter(|_| may_read).cloned()
    }

    fn change(&mut self, key: Key, row: Option<Row>) {
        let bytes = row.as_ref().map_or(0, Row::stored_bytes);
        if !self.declared.get(&key).is_some_and(|it| it.may_write) {
            self.is_undeclared = true;
        } else if bytes > MOST_ROW_BYTES || self.put_bytes + bytes > MOST_PUT_BYTES {
            self.is_too_large = true;
        } else {
            self.put_bytes += bytes;
            self.changes.insert(key, row);
        }
    }
}

impl Row {
    /// What a read of it stirs into `seen`.
    fn summed_up(&self) -> u64 {
        match *self {
            Row::Number(number) => number,
            Row::Text(ref text) => xxh3_64(text.as_bytes()),
            Row::Wide { value, letters, extra } => {
                let padding = u64::from(letters) * u64::from(letter(value.into()));
                (u64::from(value) << 32) + padding + u64::from(extra.unwrap_or(0))
            }
        }
    }

    /// Numbers and lengths are stored with seven bits to a byte.
    fn stored_bytes(&self) -> usize {
        let varint = |number: u64| (64 - number.leading_zeros()).div_ceil(7).max(1) as usize;
        let text = |length: usize| varint(length as u64) + length;
        match *self {
            Row::Number(number) => varint(number),
            Row::Text(ref letters) => text(letters.len()),
            Row::Wide { value, letters, extra } => {
                varint(value.into()) + text(letters as usize) + usize::from(extra.is_some())
            }
        }
    }
}
