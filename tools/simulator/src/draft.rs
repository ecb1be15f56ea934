//! One script under way in the serial model, by the rules of docs/concepts/applications.md and docs/reference/limits.md.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

use crate::indexes::{By, Indexes, Search};
use crate::model::{Outcome, Row};
use crate::scopes::{LETTERS, Listing, Scope, Sequel};
use crate::script::{Access, Key, Mischief, Put, Script, Step, first_seen, letter, stir};

const MOST_KEYS: usize = 10_000;
const MOST_LOOK_UPS: usize = 100;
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

impl Rights {
    fn add(&mut self, access: Access) {
        self.may_read |= access != Access::Write;
        self.may_write |= access != Access::Read;
    }
}

pub struct Draft<'a> {
    script: &'a Script,
    before: &'a BTreeMap<Key, Row>,
    declared: BTreeMap<Key, Rights>,
    scopes: BTreeMap<Scope, Rights>,
    indexes: Indexes,
    /// How many keys and scopes it has declared, with the scopes of entries that go with them.
    named: usize,
    /// The keys that it has used in those without naming them, and how often it has read there.
    unnamed: BTreeSet<Key>,
    look_ups: usize,
    /// The limit on either that has ended its script.
    excess: Option<&'static str>,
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
        indexes: Indexes,
    ) -> Result<Self, &'static str> {
        let mut declared = BTreeMap::<Key, Rights>::new();
        for (key, access) in script.all_declared().filter(|(key, _)| !key.is_too_long()) {
            declared.entry(key).or_default().add(access);
        }
        let mut scopes = BTreeMap::<Scope, Rights>::new();
        for (scope, access) in script.steps.iter().filter_map(Step::scope) {
            scopes.entry(scope).or_default().add(access);
        }
        let named = declared.len() + scopes.len() + indexes.scopes_of_entries(script);
        if script.steps.iter().any(|step| matches!(step, Step::InDeclare(Mischief::Panic))) {
            Err("panicked")
        } else if named > MOST_KEYS {
            Err("too_many_keys")
        } else if script.all_declared().any(|(key, _)| key.is_too_long()) {
            Err("too_large")
        } else {
            let (changes, put_bytes, is_too_large, is_undeclared) = Default::default();
            let (unnamed, look_ups, excess) = Default::default();
            Ok(Draft {
                script,
                before,
                declared,
                scopes,
                indexes,
                named,
                unnamed,
                look_ups,
                excess,
                changes,
                put_bytes,
                is_too_large,
                is_undeclared,
            })
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.declared.keys().copied()
    }

    /// Returns the result, and the changes that last.
    pub fn run(mut self, version: u32) -> (Ran, Changes) {
        let ran = self.take_steps(version);
        // Its result is measured only once the indexes are written.
        let has_ended = matches!(ran.outcome, Ok(_) | Err("refused" | "too_large"));
        let keys_left = MOST_KEYS.saturating_sub(self.named + self.unnamed.len());
        let refusal = self.indexes.refusal(self.before, &self.changes, keys_left);
        let ran = match (self.is_too_large, self.is_undeclared) {
            (true, _) => Ran::rejected("too_large"),
            _ if let Some(reason) = self.excess => Ran::rejected(reason),
            (_, true) => Ran::rejected("undeclared_access"),
            _ if let Some(reason) = refusal.filter(|_| has_ended) => Ran::rejected(reason),
            _ => ran,
        };
        let lasts = matches!(ran.outcome, Ok(_) | Err("refused"));
        (ran, if lasts { self.changes } else { Changes::new() })
    }

    fn take_steps(&mut self, version: u32) -> Ran {
        let (mut seen, mut named, mut letters) = (first_seen(self.script.id, version), None, 0);
        for step in self.script.all_steps() {
            match step.after(seen) {
                Step::List(listing) => seen = self.list(listing, seen),
                Step::Search(search) => seen = self.search(search, seen),
                Step::Claim(cell, value) => self.change(Key::Cell(cell), Some(Row::Number(value))),
                Step::Declare(..) | Step::Choose(..) => {}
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

    /// Returns what the script has seen afterwards.
    fn list(&mut self, listing: Listing, mut seen: u64) -> u64 {
        let (min, max) = listing.bounds.unwrap_or((0, u32::MAX));
        let note = |number| Key::Note(listing.account, number);
        let (mut all, may_read) = (Changes::new(), self.rights_in_scopes(note(0)).may_read);
        self.is_undeclared |= !may_read;
        if may_read && min <= max {
            self.count_look_up();
            let before = self.before.range(note(min)..=note(max));
            all.extend(before.map(|(&key, row)| (key, Some(row.clone()))));
            let own = self.changes.range(note(min)..=note(max));
            all.extend(own.map(|(&key, row)| (key, row.clone())));
        }
        let mut found = Vec::from_iter(all.into_iter().filter_map(|it| match it {
            (Key::Note(_, number), Some(row)) => Some((number, row.summed_up())),
            _ => None,
        }));
        if listing.is_descending {
            found.reverse();
        }
        for &(number, sum) in found.iter().take(listing.count) {
            seen = stir(seen ^ u64::from(number), Some(sum));
        }
        match (listing.then, found.first().map(|&(number, _)| number)) {
            (Sequel::Delete, Some(number)) => self.change(note(number), None),
            (Sequel::Append, number) => {
                let text = Row::Text(letter(seen).to_string().repeat(LETTERS));
                self.change(note(number.map_or(0, |it| it.wrapping_add(1))), Some(text));
            }
            _ => {}
        }
        seen
    }

    /// Returns what the script has seen afterwards.
    fn search(&mut self, search: Search, mut seen: u64) -> u64 {
        let found = search.rows(self.before, &self.changes);
        // A look-up makes the entries of the script's own writes, even of those that it later undoes.
        self.is_too_large |= search.by == By::Account
            && self.excess.is_none()
            && self.indexes.has_overlong_entry(&self.changes);
        self.count_look_up();
        if found
            .iter()
            .any(|(key, _)| !self.declared.contains_key(key) && !self.changes.contains_key(key))
        {
            self.count_look_up();
        }
        for (key, row) in &found {
            self.may(*key, |it| it.may_read);
            let key = match *key {
                Key::Cell(number) => xxh3_64(format!("cell-{number}").as_bytes()),
                Key::Note(account, number) => account << 32 | u64::from(number),
                Key::Account(id) | Key::Wide(_, id) => id,
            };
            seen = stir(seen ^ key, Some(row.summed_up()));
        }
        if let Some(&(key, _)) = found.first().filter(|_| search.deletes) {
            self.change(key, None);
        }
        seen
    }

    fn rights_in_scopes(&self, key: Key) -> Rights {
        let [one, other] = [Scope::of(key), Scope::of_table(key)]
            .map(|scope| self.scopes.get(&scope).copied().unwrap_or_default());
        Rights {
            may_read: one.may_read | other.may_read,
            may_write: one.may_write | other.may_write,
        }
    }

    /// Whether the script has a right on a key, which it then uses.
    fn may(&mut self, key: Key, right: fn(&Rights) -> bool) -> bool {
        if self.declared.get(&key).is_some_and(right) || self.excess.is_some() {
            return self.excess.is_none();
        }
        let is_in_scope = right(&self.rights_in_scopes(key));
        self.is_undeclared |= !is_in_scope;
        if key.is_too_long() {
            self.is_too_large |= self.scopes.contains_key(&Scope::of_table(key));
            return false;
        }
        self.unnamed.extend((is_in_scope && !self.declared.contains_key(&key)).then_some(key));
        if self.named + self.unnamed.len() > MOST_KEYS {
            self.excess = Some("too_many_keys");
        }
        is_in_scope && self.excess.is_none()
    }

    fn count_look_up(&mut self) {
        self.look_ups += 1;
        self.excess =
            self.excess.or((self.look_ups > MOST_LOOK_UPS).then_some("too_many_look_ups"));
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
        let may_read = self.may(key, |it| it.may_read);
        if may_read && !self.declared.contains_key(&key) {
            self.count_look_up();
        }
        self.before.get(&key).filter(|_| may_read).cloned()
    }

    fn change(&mut self, key: Key, row: Option<Row>) {
        let bytes = row.as_ref().map_or(0, Row::stored_bytes);
        if !self.may(key, |it| it.may_write) {
            return;
        }
        if bytes > MOST_ROW_BYTES || self.put_bytes + bytes > MOST_PUT_BYTES {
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
