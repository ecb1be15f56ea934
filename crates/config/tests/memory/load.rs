//! An application whose events can have any shape within the limits, and its serial model.

use std::collections::HashMap;

use ledgerline_api::{Application, Event, Keys, Placement, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

/// The first column decides a row's shard.
type Key = (u32, u64);

const COUNTERS: Table<Key, Row> =
    Table::new("counters", &["group", "id"]).placed_by(|(group, _)| Placement::of(group));
const PAGES: Table<Key, Row> = Table::new("pages", &["book", "page"]).ordered_under(1);
/// The state store has a row under every key of this one.
pub const STOCK: Table<u64, Row> = Table::new("stock", &["id"]);

#[derive(Default, Serialize, Deserialize)]
pub struct Row {
    count: u64,
    text: String,
}

pub fn application(partitions: u16) -> Application {
    let tables = Application::builder("shapes", 1).table(COUNTERS).table(PAGES).table(STOCK);
    tables.stream::<Job>("jobs", partitions.into()).build().unwrap()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Kind {
    /// Names its rows, and counts itself in each.
    Count,
    /// Puts new rows under a parent of its own.
    Append,
    /// Reads stock in so many steps, the keys of each following from the rows before.
    LookUp(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub kind: Kind,
    /// No two events have the same.
    pub number: u64,
    pub rows: u64,
    /// How many ids all events draw from, and over how many groups those are spread.
    pub ids: u64,
    pub groups: u32,
    /// The size of the rows that it puts.
    pub letters: usize,
    pub padding: String,
}

impl Job {
    fn keys(&self) -> impl Iterator<Item = Key> {
        let first = self.number * self.rows;
        let ids = (first..first + self.rows).map(|id| id % self.ids);
        ids.map(|id| ((id % u64::from(self.groups)) as u32, id))
    }

    /// What it reports, given the counts so far.
    pub fn run_serially(&self, counts: &mut HashMap<Key, u64>) -> u64 {
        let count = |key| *counts.entry(key).and_modify(|count| *count += 1).or_insert(1);
        match self.kind {
            Kind::Count => self.keys().map(count).sum::<u64>() + self.padding.len() as u64,
            Kind::Append => 0,
            Kind::LookUp(steps) => steps * self.rows,
        }
    }
}

impl Event for Job {
    type Output = u64;

    fn declare(&self, keys: &mut Keys) {
        match self.kind {
            Kind::Count => self.keys().for_each(|key| _ = keys.read_write(COUNTERS, &key)),
            Kind::Append => _ = keys.write_under(PAGES, &(self.number as u32)),
            Kind::LookUp(_) => _ = keys.read_any(STOCK),
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<u64, Rejection> {
        let (mut row, mut sum) = (Row { count: 0, text: "x".repeat(self.letters) }, 0);
        match self.kind {
            Kind::Count => {
                for key in self.keys() {
                    row.count = transaction.get(COUNTERS, &key).unwrap_or_default().count + 1;
                    transaction.put(COUNTERS, &key, &row);
                    sum += row.count;
                }
                sum += self.padding.len() as u64;
            }
            Kind::Append => {
                let book = self.number as u32;
                (0..self.rows).for_each(|page| transaction.put(PAGES, &(book, page), &row));
            }
            Kind::LookUp(steps) => {
                for step in 0..steps {
                    let first = ((self.number * steps + step) + sum * 7_919) * self.rows;
                    let ids = (first..first + self.rows).map(|id| id * 104_729 % self.ids);
                    let found = transaction.get_many(STOCK, ids).into_iter().flatten();
                    sum += found.map(|row| row.count).sum::<u64>();
                }
            }
        }
        Ok(sum)
    }
}
