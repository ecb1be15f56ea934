//! The serial model: one event at a time, on one map. It is what the cluster must equal.
//!
//! It knows the rules of access and the size limits from the documents, and uses the application
//! only to turn its rows into their stored form for comparison.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, StreamId, TableSchema};
use ledgerline_protocol::Limits;
use xxhash_rust::xxh3::xxh3_64;

use crate::resends::{Answer, Firsts};
use crate::script::{Access, Content, Key, Script, Step, first_seen, letter, logic_for, stir};

/// A row is at most 64 KiB, and a text of about that length is stored after three bytes.
const LONGEST_TEXT: usize = 65_536 - 3;

/// Stored keys and their rows.
pub type Tables = BTreeMap<Bytes, Bytes>;

/// What a script had seen at its end, or why it was rejected.
pub type Outcome = Result<u64, &'static str>;

#[derive(Clone, Debug)]
pub enum Row {
    Number(u64),
    Text(String),
}

pub struct Model {
    application: Arc<Application>,
    rows: BTreeMap<Key, Row>,
    /// The same rows as reads should give them.
    pub stored: Tables,
    /// Whether some events are rejected as poison.
    pub has_verdicts: bool,
    /// As [`Flaw::Hotfix`](crate::Flaw::Hotfix), if such a build runs the next event.
    pub hotfix: Option<u64>,
    time: LedgerTime,
    /// When each row of an expiring table goes.
    deadlines: BTreeMap<Key, u64>,
    limits: Limits,
    firsts: Firsts,
}

impl Model {
    pub fn new(application: Arc<Application>, rows: &[(Key, Row)], limits: Limits) -> Model {
        let (stored, has_verdicts, time, deadlines) = Default::default();
        let mut model = Model {
            application,
            rows: BTreeMap::new(),
            stored,
            has_verdicts,
            hotfix: None,
            time,
            deadlines,
            limits,
            firsts: Firsts::default(),
        };
        rows.iter().for_each(|(key, row)| model.set(*key, Some(row.clone())));
        model
    }

    /// Goes on at this time with this version, and returns how many rows that expires.
    pub fn enter_epoch(&mut self, time: LedgerTime, application: Arc<Application>) -> usize {
        (self.time, self.application) = (time, application);
        let due = self.deadlines.iter().filter(|(_, deadline)| **deadline <= time.0);
        let expired: Vec<Key> = due.map(|(key, _)| *key).collect();
        expired.iter().for_each(|&key| self.set(key, None));
        expired.len()
    }

    /// The rows as a checkpoint should hold them, with their deadlines.
    pub fn checkpoint(&self) -> Tables {
        let mut tables = self.stored.clone();
        for (&key, deadline) in &self.deadlines {
            let row = tables.entry(stored_key(&self.application, key).into()).or_default();
            *row = [&row[..], &deadline.to_le_bytes()].concat().into();
        }
        tables
    }

    /// Whether a checkpoint's rows are these, apart from any that have expired.
    pub fn equals(&self, tables: &Tables) -> bool {
        let live =
            tables.iter().filter(|(key, row)| !has_expired(&self.application, key, row, self.time));
        // What those rows hold shows in the results of repeats.
        let is_outcome = |key: &[u8]| {
            self.application.tables()[usize::from(key[0])].name().ends_with("_outcomes")
        };
        let (outcomes, others): (Vec<_>, Vec<_>) = live.partition(|(key, _)| is_outcome(key));
        outcomes.len() == self.firsts.count(self.time) && others.into_iter().eq(&self.checkpoint())
    }

    /// Runs an event of a stream, unless it is a repeat.
    pub fn answer(&mut self, stream: StreamId, content: &Content) -> Answer {
        let script = if let Content::Script(script) = content { Some(script) } else { None };
        if let Some(repeat) = script.and_then(|it| self.firsts.repeat(stream, it, self.time)) {
            return repeat;
        }
        let outcome = self.run(content);
        if let Some(script) = script {
            self.firsts.note((&self.application, stream), (script, outcome), self.time);
        }
        Answer { outcome, is_repeat: false, body_differs: false }
    }

    pub fn run(&mut self, content: &Content) -> Outcome {
        let script = match content {
            // The application is never called for such an event, so it cannot be found to be poison.
            Content::Script(script) if self.declares_too_much(script) => return Err("too_large"),
            _ if self.has_verdicts && crate::poison::is_condemned(content) => return Err("poison"),
            Content::Script(script) => script,
            Content::Garbage | Content::Null => return Err("malformed"),
            Content::Oversized => return Err("too_large"),
        };
        let mut draft = Draft { script, before: &self.rows, changes: BTreeMap::new() };
        let outcome = draft.run(logic_for(script.id, self.application.version(), self.hotfix));
        if matches!(outcome, Ok(_) | Err("refused")) {
            draft.changes.into_iter().for_each(|(key, row)| self.set(key, row));
        }
        outcome
    }

    fn declares_too_much(&self, script: &Script) -> bool {
        let keys: BTreeSet<Key> = script.declared.iter().map(|(key, _)| *key).collect();
        let row = |key| self.stored.get(stored_key(&self.application, key).as_slice());
        let bytes: usize = keys.into_iter().filter_map(row).map(Bytes::len).sum();
        bytes > self.limits.transaction_bytes
    }

    fn set(&mut self, key: Key, row: Option<Row>) {
        let Some(row) = row else {
            self.stored.remove(stored_key(&self.application, key).as_slice());
            self.rows.remove(&key);
            self.deadlines.remove(&key);
            return;
        };
        let (table, key_text) = locate(&self.application, key);
        let value = match &row {
            Row::Number(number) => number.to_string(),
            Row::Text(text) => text.clone(),
        };
        let (mut key_bytes, mut row_bytes) = (Vec::new(), Vec::new());
        let cells = key_text.split(',').chain([value.as_str()]);
        table.encode_text(cells, &mut key_bytes, &mut row_bytes).expect("the row fits its table");
        self.stored.insert(key_bytes.into(), row_bytes.into());
        self.rows.insert(key, row);
        if let Some(lifetime) = table.lifetime() {
            self.deadlines.insert(key, self.time.0 + lifetime.as_millis() as u64);
        }
    }
}

pub fn stored_key(application: &Application, key: Key) -> Vec<u8> {
    let (table, text) = locate(application, key);
    table.key_from_text(&text).expect("the key fits its table")
}

pub fn has_expired(application: &Application, key: &[u8], row: &[u8], time: LedgerTime) -> bool {
    application.expiring_tables().any(|table| table.0 == key[0])
        && row.last_chunk().is_some_and(|&deadline| u64::from_le_bytes(deadline) <= time.0)
}

/// The sum of all balances in stored tables.
pub fn money(application: &Application, tables: &Tables) -> i64 {
    let accounts = locate(application, Key::Account(0)).0.id();
    let rows = tables.iter().filter(|(key, _)| key[0] == accounts.0);
    rows.filter_map(|(_, row)| postcard::from_bytes(row).ok()).fold(0, i64::wrapping_add)
}

pub fn locate(application: &Application, key: Key) -> (&TableSchema, String) {
    let (table, text) = match key {
        Key::Account(id) => ("accounts", id.to_string()),
        Key::Cell(number) => ("cells", format!("cell-{number}")),
        Key::Note(account, number) => ("notes", format!("{account},{number}")),
    };
    (application.table_named(table).expect("the application has this table"), text)
}

/// One script under way.
struct Draft<'a> {
    script: &'a Script,
    before: &'a BTreeMap<Key, Row>,
    changes: BTreeMap<Key, Option<Row>>,
}

impl Draft<'_> {
    fn run(&mut self, version: u32) -> Outcome {
        let (mut seen, mut boasted) = (first_seen(self.script.id, version), false);
        for &step in &self.script.steps {
            match step {
                Step::Read(key) => {
                    let summed_up = self.look(key)?.map(|row| match row {
                        Row::Number(number) => number,
                        Row::Text(text) => xxh3_64(text.as_bytes()),
                    });
                    seen = stir(seen, summed_up);
                }
                Step::Set(cell) => self.change(Key::Cell(cell), Some(Row::Number(seen)))?,
                Step::Delete(key) => self.change(key, None)?,
                Step::Grow((account, number), letters) => {
                    self.grow(
                        Key::Note(account, number),
                        letter(seen).to_string().repeat(letters),
                    )?;
                }
                Step::Transfer { from, to, amount } => {
                    seen = stir(seen, Some(self.transfer(from, to, amount as u64)?));
                }
                Step::Boast => boasted = true,
                _ if seen % 2 == 1 => {}
                Step::MaybeAbort => return Err("aborted"),
                Step::MaybeRefuse => return Err("refused"),
                Step::MaybePanic => return Err("panicked"),
            }
        }
        if boasted { Err("too_large") } else { Ok(seen) }
    }

    fn grow(&mut self, key: Key, more: String) -> Result<(), &'static str> {
        let text = match self.look(key)? {
            Some(Row::Text(text)) => text + &more,
            _ => more,
        };
        let fits = text.len() <= LONGEST_TEXT;
        self.change(key, Some(Row::Text(text)))?;
        if fits { Ok(()) } else { Err("too_large") }
    }

    /// Returns what the payer has left before the payee, who may be the same, is paid.
    fn transfer(&mut self, from: u64, to: u64, amount: u64) -> Outcome {
        let left = self.balance(from)?.checked_sub(amount);
        self.change(Key::Account(from), left.map(Row::Number))?;
        let left = left.ok_or("insufficient_funds")?;
        let raised = self.balance(to)? + amount;
        self.change(Key::Account(to), Some(Row::Number(raised)))?;
        Ok(left)
    }

    fn balance(&self, id: u64) -> Outcome {
        match self.look(Key::Account(id))? {
            Some(Row::Number(balance)) => Ok(balance),
            _ => Err("unknown_account"),
        }
    }

    /// A script may always read back what it wrote.
    fn look(&self, key: Key) -> Result<Option<Row>, &'static str> {
        if let Some(row) = self.changes.get(&key) {
            return Ok(row.clone());
        }
        self.require(key, Access::Read).map(|()| self.before.get(&key).cloned())
    }

    fn change(&mut self, key: Key, row: Option<Row>) -> Result<(), &'static str> {
        self.require(key, Access::Write)?;
        self.changes.insert(key, row);
        Ok(())
    }

    fn require(&self, key: Key, access: Access) -> Result<(), &'static str> {
        let has = |access| self.script.declared.contains(&(key, access));
        if has(access) || has(Access::Both) { Ok(()) } else { Err("undeclared_access") }
    }
}
