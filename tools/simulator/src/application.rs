//! The application that the simulated cluster runs: an interpreter of scripts, on the public API.

use std::fmt::Display;
use std::hint::black_box;
use std::time::Duration;

use ledgerline_api::erased::MAX_RESULT_BYTES;
use ledgerline_api::{Application, ApplicationBuilder, Codec, Event, Keys, Placement, Record};
use ledgerline_api::{Index, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::indexes::{By, Indexes, Search};
use crate::resends::Resends;
use crate::scopes::{LETTERS, Listing, Scope, Sequel};
use crate::script::{
    Access, Key, Mischief, Put, Script, Step, first_seen, letter, logic_for, stir,
};
use crate::{outputs, timers, wide};

#[derive(Serialize, Deserialize)]
struct Account {
    balance: i64,
}

#[derive(Serialize, Deserialize)]
struct Cell {
    #[serde(serialize_with = "in_either_form")]
    value: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Note {
    text: String,
}

/// Stores a number as usual, but one in three by another of serde's methods than reads it. The
/// bytes are the same, so its row must be stored all the same.
pub fn in_either_form<N, S>(number: &N, serializer: S) -> Result<S::Ok, S::Error>
where
    N: Copy + Into<u128> + Serialize,
    S: Serializer,
{
    match (*number).into() {
        wide if wide % 3 == 0 && !serializer.is_human_readable() => serializer.serialize_u128(wide),
        _ => number.serialize(serializer),
    }
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
const CELLS: Table<String, Cell> = Table::new("cells", &["name"]);
const NOTES: Table<(u64, u32), Note> =
    Table::new("notes", &["account", "number"]).placed_by(|(account, _)| Placement::of(account));
const ORDERED_NOTES: Table<(u64, u32), Note> =
    Table::new("notes", &["account", "number"]).ordered_under(1);
const BY_BALANCE: Index<u64, Account, i64> = Index::new("by_balance", ACCOUNTS, &["balance"]);
const BY_VALUE: Index<String, Cell, u64> = Index::new("by_value", CELLS, &["value"]).unique();
const BY_NUMBER: Index<(u64, u32), Note, u32> = Index::new("by_number", NOTES, &["number"]);
const BY_ACCOUNT: Index<(u64, u32), Note, u64> =
    Index::new("by_account", NOTES, &["account"]).sorted_by(&["text"]);

/// What the three tables are like.
#[derive(Clone, Copy, Default)]
pub struct Shape {
    /// Whether notes are ordered.
    pub has_pages: bool,
    pub indexes: Indexes,
}

/// A way for an application to differ from one replica to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It declares a key that it does not use.
    Keys,
    /// It writes another value to a row that is never read again.
    Rows,
    /// It reports another result.
    Results,
    /// It is a hotfix, with other logic for one script in so many.
    Hotfix(u64),
}

impl Flaw {
    /// Every flaw that shows in any script.
    pub const ALL: [Flaw; 3] = [Flaw::Keys, Flaw::Rows, Flaw::Results];
}

/// An application with one stream for each of these counts of partitions. With a `lifetime`, cells
/// and notes expire, and the sooner the later the version.
pub fn build(
    version: u32,
    partitions: &[u32],
    lifetime: Option<Duration>,
    flaw: Option<Flaw>,
) -> Application {
    build_upgrading(None, version, partitions, (lifetime, Shape::default()), flaw)
}

/// The same, in a binary that also holds the `earlier` versions.
pub fn build_upgrading(
    earlier: Option<Application>,
    version: u32,
    partitions: &[u32],
    (lifetime, shape): (Option<Duration>, Shape),
    flaw: Option<Flaw>,
) -> Application {
    let streams = tables_and_streams((version, false), partitions, (lifetime, shape), flaw, 0);
    let versions = earlier.into_iter().fold(streams, |builder, it| builder.upgrades(it));
    versions.build().expect("the application is well formed")
}

/// As [`build`], with streams that run each id once if the version is late enough for `resends`.
/// The first `timed_streams` have timers.
pub fn build_for(
    resends: Option<Resends>,
    timed_streams: usize,
    (version, emits): (u32, bool),
    partitions: &[u32],
    (lifetime, shape): (Option<Duration>, Shape),
    flaw: Option<Flaw>,
) -> Application {
    let mut builder =
        tables_and_streams((version, emits), partitions, (lifetime, shape), flaw, timed_streams);
    builder = timers::OF_STREAMS
        .into_iter()
        .take(timed_streams)
        .fold(builder, ApplicationBuilder::timers);
    if emits {
        builder = outputs::add_to(builder, version);
    }
    if let Some(Resends { window, .. }) = resends.filter(|it| it.from_version <= version) {
        for stream in 0..partitions.len() {
            builder = builder.once_per_id(&format!("stream-{stream}"), window / version);
        }
    }
    builder.build().expect("the application is well formed")
}

fn tables_and_streams(
    (version, emits): (u32, bool),
    partitions: &[u32],
    (lifetime, shape): (Option<Duration>, Shape),
    flaw: Option<Flaw>,
    timed_streams: usize,
) -> ApplicationBuilder {
    let notes = if shape.has_pages { ORDERED_NOTES } else { NOTES };
    let (cells, notes) = match lifetime.map(|lifetime| lifetime / version) {
        Some(lifetime) => (CELLS.expires_after(lifetime), notes.expires_after(lifetime * 3)),
        None => (CELLS, notes),
    };
    let tables = Application::builder("scripts", version).table(ACCOUNTS).table(cells).table(notes);
    let tables = shape.indexes.all().into_iter().fold(tables, |builder, by| match by {
        By::Balance => builder.index(BY_BALANCE),
        By::Value => builder.index(BY_VALUE),
        By::Number => builder.index(BY_NUMBER),
        By::Account => builder.index(BY_ACCOUNT),
    });
    partitions.iter().enumerate().fold(tables, |builder, (stream, &partitions)| {
        let codec = Scripts { packs: stream % 2 == 1, emits, version, flaw, timed_streams };
        builder.stream_with(&format!("stream-{stream}"), partitions, codec)
    })
}

/// This version and those before it, with so many wide tables, and the streams `a` and `b`.
pub fn build_wide(version: u32, tables: usize, lifetime: Option<Duration>) -> Application {
    let codec = |packs| Scripts { packs, emits: false, version, flaw: None, timed_streams: 0 };
    let builder =
        wide::tables(version).add(Application::builder("fuzz", version), tables, lifetime);
    let builder = builder.stream_with("a", 2, codec(false)).stream_with("b", 3, codec(true));
    let earlier = (version > 1).then(|| build_wide(version - 1, tables, lifetime));
    let versions = earlier.into_iter().fold(builder, |builder, it| builder.upgrades(it));
    versions.build().expect("the application is well formed")
}

struct Scripts {
    /// Whether events travel to their frames in a compact form, or as they came.
    packs: bool,
    emits: bool,
    timed_streams: usize,
    version: u32,
    flaw: Option<Flaw>,
}

impl Codec<Run> for Scripts {
    fn parse(&self, value: &[u8]) -> Result<Run, Rejection> {
        let script = serde_json::from_slice(value).map_err(|_| Rejection::MALFORMED)?;
        Ok(Run {
            script,
            emits: self.emits,
            version: self.version,
            flaw: self.flaw,
            timed_streams: self.timed_streams,
        })
    }

    fn pack(&self, run: &Run, value: &[u8], packed: &mut Vec<u8>) {
        if self.packs {
            packed.extend(postcard::to_stdvec(&run.script).expect("a script is plain data"));
        } else {
            packed.extend_from_slice(value);
        }
    }

    fn unpack(&self, packed: &[u8]) -> Option<Run> {
        if !self.packs {
            return self.parse(packed).ok();
        }
        Some(Run {
            script: postcard::from_bytes(packed).ok()?,
            emits: self.emits,
            version: self.version,
            flaw: self.flaw,
            timed_streams: self.timed_streams,
        })
    }
}

struct Run {
    script: Script,
    emits: bool,
    timed_streams: usize,
    version: u32,
    flaw: Option<Flaw>,
}

#[derive(Serialize)]
struct Report {
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u32>,
    seen: u64,
    #[serde(skip_serializing_if = "String::is_empty")]
    boast: String,
}

impl Event for Run {
    type Output = Report;

    /// The id needs escaping on its way into a result.
    fn id(&self) -> Option<impl Display> {
        Some(format!("\"{}\"", self.script.id))
    }

    fn declare(&self, keys: &mut Keys) {
        timers::plans_of(self.script.id, self.timed_streams).iter().for_each(|it| it.declare(keys));
        for (key, access) in self.script.all_declared() {
            match key {
                Key::Account(id) => declare(keys, ACCOUNTS, &id, access),
                Key::Cell(number) => declare(keys, CELLS, &cell_name(number), access),
                Key::Note(account, number) => declare(keys, NOTES, &(account, number), access),
                Key::Wide(table, id) => wide::tables(self.version).declare(keys, table, id, access),
            }
        }
        for step in &self.script.steps {
            match *step {
                Step::InDeclare(mischief) => mischief.make(),
                Step::Declare(scope, access) => declare_scope(keys, self.version, scope, access),
                Step::Search(search @ Search { by, value, .. }) => match by {
                    By::Balance => search.declare(keys, BY_BALANCE, value as i64),
                    By::Value => search.declare(keys, BY_VALUE, value),
                    By::Number => search.declare(keys, BY_NUMBER, value as u32),
                    By::Account => search.declare(keys, BY_ACCOUNT, value),
                },
                _ => {}
            }
        }
        if self.flaw == Some(Flaw::Keys) {
            keys.read(ACCOUNTS, &u64::MAX);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Report, Rejection> {
        let one_in = if let Some(Flaw::Hotfix(one_in)) = self.flaw { Some(one_in) } else { None };
        let version = logic_for(self.script.id, self.version, one_in);
        let mut report = Report {
            version: None,
            seen: first_seen(self.script.id, version),
            boast: String::new(),
        };
        if self.emits {
            outputs::emit_start(transaction, self.script.id);
        }
        for plan in timers::plans_of(self.script.id, self.timed_streams) {
            plan.carry_out(&self.script, transaction);
        }
        for step in self.script.all_steps() {
            self.take(step.after(report.seen), transaction, &mut report)?;
        }
        if self.emits {
            outputs::emit_ends(transaction, self.version, report.seen);
        }
        report.seen ^= u64::from(self.flaw == Some(Flaw::Results));
        Ok(report)
    }
}

impl Run {
    fn take(&self, step: Step, rows: &mut Transaction, out: &mut Report) -> Result<(), Rejection> {
        let (is_even, wide) = (out.seen.is_multiple_of(2), wide::tables(self.version));
        match step {
            Step::Read(key) => out.seen = stir(out.seen, read(rows, wide, key)),
            Step::Set(number) => {
                let value = out.seen ^ u64::from(self.flaw == Some(Flaw::Rows));
                rows.put(CELLS, &cell_name(number), &Cell { value });
            }
            Step::Grow(key, letters) => {
                let mut note = rows.get_or_default(NOTES, &key);
                note.text.extend(std::iter::repeat_n(letter(out.seen), letters));
                rows.put(NOTES, &key, &note);
            }
            Step::Delete(Key::Account(id)) => rows.delete(ACCOUNTS, &id),
            Step::Delete(Key::Cell(number)) => rows.delete(CELLS, &cell_name(number)),
            Step::Delete(Key::Note(account, number)) => rows.delete(NOTES, &(account, number)),
            Step::Delete(Key::Wide(table, id)) => wide.delete(rows, table, id),
            Step::Put { table, id, letters, fill } => match Put::after(out.seen, id, letters, fill)
            {
                Put::Row { value, letters } => wide.put(rows, table, id, value, letters),
                Put::Delete => wide.delete(rows, table, id),
                Put::Nothing => {}
            },
            Step::Transfer { from, to, amount } => {
                let left = add(rows, from, -amount)?;
                if left < 0 {
                    return Err("insufficient_funds".into());
                }
                add(rows, to, amount)?;
                out.seen = stir(out.seen, Some(left as u64));
            }
            Step::MaybeAbort if is_even => return Err("aborted".into()),
            Step::MaybeRefuse if is_even => return Err(Rejection::new("refused").keeping_writes()),
            Step::MaybePanic if is_even => Mischief::Panic.make(),
            Step::MaybeAbort | Step::MaybeRefuse | Step::MaybePanic => {}
            Step::Boast => out.boast = "!".repeat(MAX_RESULT_BYTES),
            Step::Report(letters) => {
                (out.version, out.boast) = (Some(self.version), "!".repeat(letters))
            }
            Step::Reject { one_in, keeps_writes } if out.seen.is_multiple_of(one_in) => {
                let rejection = match keeps_writes {
                    true => Rejection::new("refused").keeping_writes(),
                    false => Rejection::new("aborted"),
                };
                return Err(rejection.with_detail(format!("{} {}", self.version, out.seen)));
            }
            Step::InApply(mischief) => mischief.make(),
            Step::Claim(number, value) => rows.put(CELLS, &cell_name(number), &Cell { value }),
            Step::Search(search) => search.run(rows, &mut out.seen),
            Step::List(listing) => list(rows, listing, &mut out.seen),
            Step::Reject { .. } | Step::Sweep(_) | Step::InDeclare(_) => {}
            Step::Declare(..) | Step::Choose(..) => {}
        }
        Ok(())
    }
}

impl Mischief {
    fn make(self) {
        match self {
            // Unlike `panic!`, this prints nothing.
            Mischief::Panic => std::panic::resume_unwind(Box::new("on purpose")),
            Mischief::SleepMs(ms) => std::thread::sleep(Duration::from_millis(ms)),
            Mischief::Hang => std::thread::sleep(Duration::MAX),
            Mischief::Abort => std::process::abort(),
            Mischief::OverflowStack => _ = black_box(overflow_the_stack(0)),
        }
    }
}

fn overflow_the_stack(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if depth == u64::MAX { 0 } else { overflow_the_stack(depth + 1) ^ black_box(frame)[7] }
}

pub fn declare<K: Record, R: Record>(keys: &mut Keys, table: Table<K, R>, key: &K, access: Access) {
    match access {
        Access::Read => keys.read(table, key),
        Access::Write => keys.write(table, key),
        Access::Both => keys.read_write(table, key),
    };
}

pub fn declare_any<K: Record, R: Record>(keys: &mut Keys, table: Table<K, R>, access: Access) {
    match access {
        Access::Read => keys.read_any(table),
        Access::Write => keys.write_any(table),
        Access::Both => keys.read_write_any(table),
    };
}

fn declare_scope(keys: &mut Keys, version: u32, scope: Scope, access: Access) {
    match (scope, access) {
        (Scope::Accounts, _) => declare_any(keys, ACCOUNTS, access),
        (Scope::Cells, _) => declare_any(keys, CELLS, access),
        (Scope::Notes, _) => declare_any(keys, NOTES, access),
        (Scope::Wide(table), _) => wide::tables(version).declare_any(keys, table, access),
        (Scope::NotesOf(account), Access::Read) => _ = keys.read_under(NOTES, &account),
        (Scope::NotesOf(account), Access::Write) => _ = keys.write_under(NOTES, &account),
        (Scope::NotesOf(account), Access::Both) => _ = keys.read_write_under(NOTES, &account),
    }
}

impl Search {
    fn declare<K: Record, R: Record, V: Record>(
        self,
        keys: &mut Keys,
        by: Index<K, R, V>,
        value: V,
    ) {
        _ = if self.deletes { keys.read_write_by(by, &value) } else { keys.read_by(by, &value) };
    }

    fn run(self, rows: &mut Transaction, seen: &mut u64) {
        let account = |(id, row): (u64, Account)| (id, row.balance as u64);
        let cell = |(name, row): (String, Cell)| (xxh3_64(name.as_bytes()), row.value);
        let note = |((account, number), row): ((u64, u32), Note)| {
            (account << 32 | u64::from(number), xxh3_64(row.text.as_bytes()))
        };
        let found: Vec<_> = match self.by {
            By::Balance => self.find(rows, BY_BALANCE, self.value as i64).map(account).collect(),
            By::Value => self.find(rows, BY_VALUE, self.value).map(cell).collect(),
            By::Number => self.find(rows, BY_NUMBER, self.value as u32).map(note).collect(),
            By::Account => self.find(rows, BY_ACCOUNT, self.value).map(note).collect(),
        };
        found.into_iter().for_each(|(key, row)| *seen = stir(*seen ^ key, Some(row)));
    }

    fn find<K: Record, R: Record, V: Record>(
        self,
        rows: &mut Transaction,
        by: Index<K, R, V>,
        value: V,
    ) -> std::vec::IntoIter<(K, R)> {
        let found = match self.is_descending {
            true => rows.last_by(by, &value, self.count),
            false => rows.first_by(by, &value, self.count),
        };
        if let Some((key, _)) = found.first().filter(|_| self.deletes) {
            rows.delete(by.table(), key);
        }
        found.into_iter()
    }
}

fn list(rows: &mut Transaction, listing: Listing, seen: &mut u64) {
    let Listing { account, count, .. } = listing;
    let found = match (listing.bounds, listing.is_descending) {
        (None, false) => rows.first(NOTES, &account, count),
        (None, true) => rows.last(NOTES, &account, count),
        (Some((min, max)), false) => rows.first(NOTES, (account, min)..=(account, max), count),
        (Some((min, max)), true) => rows.last(NOTES, (account, min)..=(account, max), count),
    };
    for ((_, number), note) in &found {
        *seen = stir(*seen ^ u64::from(*number), Some(xxh3_64(note.text.as_bytes())));
    }
    match (listing.then, found.first().map(|(key, _)| key)) {
        (Sequel::Delete, Some(key)) => rows.delete(NOTES, key),
        (Sequel::Append, key) => {
            let next = key.map_or(0, |(_, number)| number.wrapping_add(1));
            let text = letter(*seen).to_string().repeat(LETTERS);
            rows.put(NOTES, &(account, next), &Note { text });
        }
        _ => {}
    }
}

fn read(rows: &mut Transaction, wide: &dyn wide::Tables, key: Key) -> Option<u64> {
    Some(match key {
        Key::Account(id) => rows.get(ACCOUNTS, &id)?.balance as u64,
        Key::Cell(number) => rows.get(CELLS, &cell_name(number))?.value,
        Key::Note(account, number) => xxh3_64(rows.get(NOTES, &(account, number))?.text.as_bytes()),
        Key::Wide(table, id) => wide.read(rows, table, id)?,
    })
}

fn add(rows: &mut Transaction, id: u64, amount: i64) -> Result<i64, Rejection> {
    let balance = rows.get(ACCOUNTS, &id).ok_or("unknown_account")?.balance + amount;
    rows.put(ACCOUNTS, &id, &Account { balance });
    Ok(balance)
}

fn cell_name(number: u64) -> String {
    format!("cell-{number}")
}
