//! The serial model: one event at a time, on one map. It is what the cluster must equal, in both
//! simulators and on the real processes of `tools/fuzz`.
//!
//! It knows the rules of access and the size limits from the documents, and uses the application
//! only to turn its rows into their stored form for comparison.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{IndexSchema, LedgerTime, StreamId, TableSchema};
use ledgerline_protocol::Limits;

use crate::draft::{Draft, Ran};
use crate::indexes::Indexes;
use crate::resends::{Answer, Firsts};
use crate::script::{CLUMPED, Content, Key, NAMED, letter, logic_for, name};
use crate::timers::Schedule;
use crate::wide::table_name;

/// Stored keys and their rows.
pub type Tables = BTreeMap<Bytes, Bytes>;

/// What a script had seen at its end, or why it was rejected.
pub type Outcome = Result<u64, &'static str>;

#[derive(Clone, Debug, PartialEq)]
pub enum Row {
    Number(u64),
    Text(String),
    /// A wide row. Its padding repeats the letter of its value. The first version writes no `extra`.
    Wide {
        value: u32,
        letters: u32,
        extra: Option<u8>,
    },
}

/// What a transaction or an expiry has done to a row.
pub struct Change {
    pub key: Key,
    pub before: Option<Row>,
    pub after: Option<Row>,
}

pub struct Model {
    /// The changes that nobody has taken yet, if anybody does.
    changes: Option<Vec<Change>>,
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
    /// The same, soonest first.
    due: BTreeSet<(u64, Key)>,
    limits: Limits,
    firsts: Firsts,
    pub(crate) schedule: Schedule,
}

impl Model {
    pub fn new(application: Arc<Application>, rows: &[(Key, Row)], limits: Limits) -> Model {
        let (stored, has_verdicts, time, deadlines, due) = Default::default();
        let mut model = Model {
            changes: None,
            application,
            rows: BTreeMap::new(),
            stored,
            has_verdicts,
            hotfix: None,
            time,
            deadlines,
            due,
            limits,
            firsts: Firsts::default(),
            schedule: Schedule::default(),
        };
        rows.iter().for_each(|(key, row)| model.set(*key, Some(row.clone())));
        model
    }

    /// Goes on at this time with this version, and returns how many rows that expires.
    pub fn enter_epoch(&mut self, time: LedgerTime, application: Arc<Application>) -> usize {
        (self.time, self.application) = (time, application);
        let due = self.due.iter().take_while(|(deadline, _)| *deadline <= time.0);
        let expired: Vec<Key> = due.map(|(_, key)| *key).collect();
        expired.iter().for_each(|&key| self.set(key, None));
        expired.len()
    }

    /// The rows as a checkpoint should hold them, with their deadlines and their entries in any indexes.
    pub fn checkpoint(&self) -> Tables {
        let mut tables = self.stored.clone();
        for (&key, deadline) in &self.deadlines {
            let row = tables.entry(stored_key(&self.application, key).into()).or_default();
            *row = [&row[..], &deadline.to_le_bytes()].concat().into();
        }
        for index in self.application.tables() {
            let Some(table) = self.application.table_of_index(index) else { continue };
            for (key, row) in self.stored.iter().filter(|(key, _)| key[0] == table.id().0) {
                let (entry_key, mut entry) = (index.entry_for(table, (key, row)), Vec::new());
                IndexSchema::append_entry(key, &mut entry);
                entry.extend_from_slice(&tables[key][row.len()..]);
                tables.insert(entry_key.ok().flatten().expect("it fits").into(), entry.into());
            }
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
        let (timers, others): (Vec<_>, Vec<_>) = others
            .into_iter()
            .partition(|(key, _)| self.application.stream_of_timer(key).is_some());
        let mut timers = Vec::from_iter(timers.into_iter().map(|(_, row)| row.to_vec()));
        timers.sort();
        timers == self.schedule.rows()
            && outcomes.len() == self.firsts.count(self.time)
            && others.into_iter().eq(&self.checkpoint())
    }

    /// Runs an event of a stream, unless it is a repeat.
    pub fn answer(&mut self, stream: StreamId, content: &Content) -> Answer {
        let script = if let Content::Script(script) = content { Some(script) } else { None };
        if let Some(repeat) = script.and_then(|it| self.firsts.repeat(stream, it, self.time)) {
            self.schedule.finish(None);
            return repeat;
        }
        let outcome = self.run(content).outcome;
        self.schedule.finish(script.filter(|_| matches!(outcome, Ok(_) | Err("refused"))));
        if let Some(script) = script {
            self.firsts.note((&self.application, stream), (script, outcome), self.time);
        }
        Answer { outcome, is_repeat: false, body_differs: false }
    }

    /// The changes since the last call. They are kept from the first call on.
    pub fn take_changes(&mut self) -> Vec<Change> {
        self.changes.replace(Vec::new()).unwrap_or_default()
    }

    pub fn rows(&self) -> &BTreeMap<Key, Row> {
        &self.rows
    }

    pub fn run(&mut self, content: &Content) -> Ran {
        let is_condemned = self.has_verdicts && crate::poison::is_condemned(content);
        let script = match content {
            Content::Script(script) => script,
            _ if is_condemned => return Ran::rejected("poison"),
            Content::Garbage | Content::Null => return Ran::rejected("malformed"),
            Content::Oversized => return Ran::rejected("too_large"),
        };
        let draft = match Draft::declare(script, &self.rows, Indexes::of(&self.application)) {
            Err(reason) => return Ran::rejected(reason),
            // The application is never called for such an event, so it cannot be found to be poison.
            Ok(draft) if self.declares_too_much(script, &draft) => {
                return Ran::rejected("too_large");
            }
            Ok(_) if is_condemned => return Ran::rejected("poison"),
            Ok(draft) => draft,
        };
        let (ran, changes) =
            draft.run(logic_for(script.id, self.application.version(), self.hotfix));
        changes.into_iter().for_each(|(key, row)| self.set(key, row));
        ran
    }

    fn declares_too_much(&self, script: &crate::script::Script, draft: &Draft) -> bool {
        let row = |key| self.stored.get(stored_key(&self.application, key).as_slice());
        let bytes: usize = draft.keys().filter_map(row).map(Bytes::len).sum();
        bytes + self.schedule.declared_bytes(script) > self.limits.transaction_bytes
    }

    fn set(&mut self, key: Key, row: Option<Row>) {
        let before = self.rows.get(&key);
        if let Some(changes) = self.changes.as_mut().filter(|_| before != row.as_ref()) {
            changes.push(Change { key, before: before.cloned(), after: row.clone() });
        }
        if let Some(deadline) = self.deadlines.remove(&key) {
            self.due.remove(&(deadline, key));
        }
        let Some(row) = row else {
            self.stored.remove(stored_key(&self.application, key).as_slice());
            self.rows.remove(&key);
            return;
        };
        let (table, key_text) = locate(&self.application, key);
        let values = match &row {
            Row::Number(number) => vec![number.to_string()],
            Row::Text(text) => vec![text.clone()],
            &Row::Wide { value, letters, extra } => {
                let padding = letter(value.into()).to_string().repeat(letters as usize);
                [value.to_string(), padding]
                    .into_iter()
                    .chain(extra.map(|it| it.to_string()))
                    .collect()
            }
        };
        let (mut key_bytes, mut row_bytes) = (Vec::new(), Vec::new());
        let key_cells = key_text.splitn(table.key_columns().len(), ',');
        let cells = key_cells.chain(values.iter().map(String::as_str));
        table.encode_text(cells, &mut key_bytes, &mut row_bytes).expect("the row fits its table");
        self.stored.insert(key_bytes.into(), row_bytes.into());
        self.rows.insert(key, row);
        if let Some(lifetime) = table.lifetime() {
            let deadline = self.time.0 + lifetime.as_millis() as u64;
            self.deadlines.insert(key, deadline);
            self.due.insert((deadline, key));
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
        Key::Wide(NAMED, id) => (table_name(NAMED), name(id)),
        Key::Wide(CLUMPED, id) => (table_name(CLUMPED), format!("{},{id}", id % 3)),
        Key::Wide(table, id) => (table_name(table), id.to_string()),
    };
    (application.table_named(table).expect("the application has this table"), text)
}
