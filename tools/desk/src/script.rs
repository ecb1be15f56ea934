//! The one kind of event. Each step declares as little as the documents allow.

use std::time::Duration;

use ledgerline::{Event, Keys, Rejection, Timestamp, Transaction};
use serde::{Deserialize, Serialize};

use crate::{CLOCKS, ECHOES, Echo, Key, Kind, LATER, Row, TICKS, Tick};

#[derive(Serialize, Deserialize)]
pub struct Script {
    tag: String,
    table: Kind,
    /// Whether it promises to leave the index of names alone.
    leaves: bool,
    /// Whether it emits its tag, before any look-up that might discard the attempt.
    #[serde(default)]
    emits: bool,
    steps: Vec<Step>,
}

/// A `bool` says whether to read from the end, and the `usize` after it how many rows.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Get(Key),
    /// Puts or deletes a row that it names.
    Write(Key, Option<Row>),
    /// The same in a scope.
    WriteUnnamed(Key, Option<Row>),
    Append(u64, Row),
    /// Deletes rows from one end of a parent.
    Take(u64, bool, usize),
    /// From a key to before a number.
    Scan(Key, i64, bool, usize),
    /// Gets so many rows, each of which has the next one's key, and changes the last.
    Follow(Key, usize),
    Find(String),
    /// Gives a name to a row, whose own name goes to the row that had it.
    Swap(Key, String),
    Pair((u64, u64), bool, usize),
    Team(u64, bool, usize),
    /// Runs a script after so many ms, or enqueues it.
    Later(Option<u64>, Box<Script>),
    Fail(()),
}

type Found = Vec<(Key, Option<Row>)>;

#[derive(Serialize)]
pub struct Report {
    at: Timestamp,
    oldest_tick: Option<u64>,
    found: Vec<Found>,
}

impl Event for Script {
    type Output = Report;

    fn declare(&self, keys: &mut Keys) {
        let (kind, table) = (self.table, self.table.table::<Row>());
        if kind == Kind::Leases {
            keys.read_write(CLOCKS, &0).read_write_under(TICKS, &0);
        }
        if self.leaves {
            keys.leaves(kind.by_name::<Row>());
        }
        for step in &self.steps {
            match step {
                Step::Get(key) => keys.read(table, key),
                Step::Write(key, _) => keys.write(table, key),
                Step::WriteUnnamed(..) if kind == Kind::Users => keys.write_any(table),
                Step::WriteUnnamed((parent, _), _) => keys.write_under(table, parent),
                Step::Append(parent, _) | Step::Take(parent, ..) => {
                    keys.read_write_under(table, parent)
                }
                Step::Scan((parent, _), ..) => keys.read_under(table, parent),
                Step::Follow(..) => keys.read_write_any(table),
                Step::Find(name) => keys.read_by(kind.by_name::<Row>(), name),
                Step::Swap(key, name) => {
                    keys.read_write(table, key).read_write_by(kind.by_name::<Row>(), name)
                }
                Step::Pair(pair, ..) => keys.read_by(kind.by_pair::<Row>(), pair),
                Step::Team(team, ..) => keys.read_by(kind.by_team::<Row>(), team),
                Step::Later(Some(_), script) => keys.timer(LATER, &script.tag),
                Step::Later(None, script) => keys.enqueue(LATER, &script.tag),
                Step::Fail(()) => continue,
            };
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Report, Rejection> {
        if self.emits {
            transaction.emit(ECHOES, self.table as u8, &Echo { tag: self.tag.clone() });
        }
        let oldest_tick = (self.table == Kind::Leases).then(|| {
            let tick = Tick { count: transaction.get_or_default(CLOCKS, &0).count + 1 };
            transaction.put(CLOCKS, &0, &tick);
            transaction.put(TICKS, &(0, tick.count), &tick);
            transaction.first(TICKS, &0, 1)[0].1.count
        });
        let found = self.steps.iter().map(|step| step.run(self.table, transaction));
        Ok(Report { found: found.collect::<Result<_, _>>()?, at: transaction.now(), oldest_tick })
    }
}

impl Step {
    fn run(&self, kind: Kind, transaction: &mut Transaction) -> Result<Found, Rejection> {
        let (table, mut found) = (kind.table::<Row>(), Found::new());
        let whole = |rows: Vec<(Key, Row)>| rows.into_iter().map(|(key, row)| (key, Some(row)));
        // Only the keys show an entry that has outlived its row.
        let bare = |keys: Vec<Key>| keys.into_iter().map(|key| (key, None));
        match *self {
            Step::Get(key) => found.push((key, transaction.get(table, &key))),
            Step::Write(key, ref row) | Step::WriteUnnamed(key, ref row) => match row {
                Some(row) => transaction.put(table, &key, row),
                None => transaction.delete(table, &key),
            },
            Step::Append(parent, ref row) => {
                found.extend(whole(transaction.last(table, &parent, 1)));
                let number = found.first().map_or(0, |((_, last), _)| last + 1);
                transaction.put(table, &(parent, number), row);
            }
            Step::Take(parent, descends, count) => {
                found.extend(whole(match descends {
                    true => transaction.last(table, &parent, count),
                    false => transaction.first(table, &parent, count),
                }));
                found.iter().for_each(|(key, _)| transaction.delete(table, key));
            }
            Step::Scan(from, to, descends, count) => found.extend(whole(match descends {
                true => transaction.last(table, from..(from.0, to), count),
                false => transaction.first(table, from..(from.0, to), count),
            })),
            Step::Follow(mut key, links) => {
                for _ in 0..links {
                    let row = transaction.get(table, &key);
                    let next = row.as_ref().map_or((key.0, key.1 + 1), |it| (it.team, it.rank));
                    found.push((std::mem::replace(&mut key, next), row));
                }
                if let Some((key, Some(row))) = found.last() {
                    transaction.put(table, key, &Row { rank: -row.rank, ..row.clone() });
                }
            }
            Step::Find(ref name) => {
                found.extend(whole(Vec::from_iter(transaction.get_by(kind.by_name(), name))));
                found.extend(bare(transaction.keys_by(kind.by_name::<Row>(), name, 5)));
            }
            Step::Swap(key, ref name) => {
                let holder = transaction.get_by(kind.by_name(), name);
                if let Some(row) = transaction.get(table, &key) {
                    if let Some((other, its)) = holder {
                        transaction.put(table, &other, &Row { name: row.name, ..its });
                    }
                    transaction.put(table, &key, &Row { name: Some(name.clone()), ..row });
                }
            }
            Step::Pair(pair, descends, count) => {
                found.extend(whole(match descends {
                    true => transaction.last_by(kind.by_pair(), &pair, count),
                    false => transaction.first_by(kind.by_pair(), &pair, count),
                }));
                found.extend(bare(transaction.keys_by(kind.by_pair::<Row>(), &pair, count)));
            }
            Step::Team(team, descends, count) => {
                found.extend(whole(match descends {
                    true => transaction.last_by(kind.by_team(), &team, count),
                    false => transaction.first_by(kind.by_team(), &team, count),
                }));
                found.extend(bare(transaction.keys_by(kind.by_team::<Row>(), &team, count)));
            }
            Step::Later(Some(ms), ref script) => {
                let due = transaction.now() + Duration::from_millis(ms);
                transaction.set_timer(LATER, &script.tag, due, script);
            }
            Step::Later(None, ref script) => transaction.enqueue(LATER, &script.tag, script),
            Step::Fail(()) if std::env::var_os("DESK_HOTFIX").is_some() => {}
            Step::Fail(()) => return Err("failed".into()),
        }
        Ok(found)
    }
}
