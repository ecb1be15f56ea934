//! The marks of scopes, and of the rows within them.
//!
//! A scope is always shared. A row within one is *withheld* if the window may write it through that scope,
//! or if its epoch both has that scope and may write the row. The hub then asks for it in its turn, when
//! the epoch before has settled.
//!
//! A parent's scope is a key of its rows' range. Every range learns of a table's from the epoch's facts.

use std::sync::Arc;

use hashbrown::HashTable;
use ledgerline_api::Application;
use ledgerline_api::erased::table_of;
use ledgerline_protocol::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::marks::{Marked, State};
use crate::Setup;

pub(super) struct ScopeMarks {
    application: Arc<Application>,
    seed: u64,
    /// For each table, the last epoch that had a scope there, and the last that might write any of its rows.
    scoped_in: Vec<Epoch>,
    wholly_written_in: Vec<Epoch>,
}

impl ScopeMarks {
    pub fn new(Setup { application, ledger, .. }: &Setup) -> ScopeMarks {
        let never = vec![Epoch(0); application.tables().len()];
        let (application, scoped_in) = (application.clone(), never.clone());
        ScopeMarks { application, seed: *ledger, scoped_in, wholly_written_in: never }
    }

    /// Finds an epoch's scopes, and withholds its rows that conflict with any of those, or of its window.
    pub fn mark<'a>(&mut self, marked: &mut Marked, window: impl Iterator<Item = &'a Marked>) {
        let Marked { facts, keys, cells, scopes, .. } = marked;
        let tables = self.application.tables();
        for (index, table) in tables.iter().enumerate().filter(|_| facts.may_have_scopes()) {
            if facts.has_undeclared || facts.scoped.contains(table.id()) {
                self.scoped_in[index] = facts.epoch;
            }
            if facts.has_undeclared || facts.wholly_written.contains(table.id()) {
                self.wholly_written_in[index] = facts.epoch;
            }
        }
        let forgets = planted!("a-scope-conflicts-only-in-its-epoch");
        let is_in_window =
            |epoch: Epoch| epoch > facts.lent_after && (!forgets || epoch == facts.epoch);
        if !self.scoped_in.iter().copied().any(is_in_window) {
            return;
        }
        let mut children = Vec::new();
        for (cell, mark) in (0..).zip(&mut *cells) {
            let (key, table) = (mark.key(keys), usize::from(table_of(mark.key(keys)).0));
            let Some(schema) = tables.get(table).filter(|_| is_in_window(self.scoped_in[table]))
            else {
                continue;
            };
            if schema.is_scope(key) {
                mark.state = State::Scope;
                scopes.push(cell);
            } else if is_in_window(self.wholly_written_in[table])
                || mark.may_write && facts.wholly_scoped.contains(schema.id())
            {
                mark.state = State::Withheld;
            } else {
                children.extend(schema.parent_of(key).map(|parent| (cell, parent)));
            }
        }
        if children.is_empty() || planted!("a-named-key-is-a-phantom") {
            return;
        }
        // Each parent that this epoch uses or an earlier one may write, with whether any may write it.
        let (mut parents, hash) =
            (HashTable::<(&[u8], bool)>::new(), |key: &[u8]| xxh3_64_with_seed(key, self.seed));
        let own = scopes.iter().map(|&cell| (cells[cell as usize], &keys[..]));
        let earlier =
            window.filter(|_| !forgets).flat_map(|Marked { keys, cells, scopes, .. }| {
                scopes
                    .iter()
                    .map(|&cell| (cells[cell as usize], &keys[..]))
                    .filter(|(mark, _)| mark.may_write)
            });
        let mut add = |key, may_write| {
            let entry = parents.entry(hash(key), |it| it.0 == key, |it| hash(it.0));
            entry.or_insert((key, false)).get_mut().1 |= may_write;
        };
        own.for_each(|(mark, keys)| add(mark.key(keys), mark.may_write));
        earlier.for_each(|(mark, keys)| add(mark.key(keys), true));
        for (cell, parent) in children {
            let mark = &mut cells[cell as usize];
            let may_write = mark.may_write && !planted!("a-look-up-runs-beside-a-private-writer");
            if parents.find(hash(parent), |it| it.0 == parent).is_some_and(|it| it.1 || may_write) {
                mark.state = State::Withheld;
            }
        }
    }
}
