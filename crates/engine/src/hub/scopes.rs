//! The marks of scopes, and of the rows within them.
//!
//! A parent's scope is *private* if one transaction may write under it, and nothing else in its epoch reaches
//! a row there. It is lent like an absent row, and the lane runs that transaction if it looks nothing up. Earlier
//! epochs don't matter then, since such writes depend on no row, and epochs are stored in order.
//!
//! Any other scope is shared. A row within a scope is *withheld* if the window may write it through that scope,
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

use super::cells::Cell;
use super::marks::{Marked, State};
use crate::Setup;

pub(super) struct ScopeMarks {
    application: Arc<Application>,
    seed: u64,
    /// For each table, the last epoch that had a scope there, and the last that might write any of its rows.
    scoped_in: Vec<Epoch>,
    wholly_written_in: Vec<Epoch>,
}

/// A parent that an epoch uses, or that an earlier one of its window may write under.
struct Parent<'a> {
    key: &'a [u8],
    /// Its cell, if the epoch uses it.
    cell: Option<Cell>,
    /// Whether any of those epochs may write under it.
    may_write: bool,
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
                let is_table_scoped = facts.wholly_scoped.contains(schema.id())
                    && !planted!("a-private-append-escapes-a-tables-scope");
                let is_table_used = is_table_scoped || is_in_window(self.wholly_written_in[table]);
                let is_private = mark.may_write && mark.uses == 1 && !is_table_used;
                mark.state = if is_private { State::Read } else { State::Scope };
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
        let (mut parents, hash) =
            (HashTable::<Parent>::new(), |key: &[u8]| xxh3_64_with_seed(key, self.seed));
        let mut add = |key, cell, may_write| {
            let entry = parents.entry(hash(key), |it| it.key == key, |it| hash(it.key));
            entry.or_insert(Parent { key, cell, may_write }).get_mut().may_write |= may_write;
        };
        for &cell in &*scopes {
            let mark = cells[cell as usize];
            add(mark.key(keys), Some(cell), mark.may_write);
        }
        for key in window.filter(|_| !forgets).flat_map(Marked::written_scopes) {
            add(key, None, true);
        }
        for (cell, key) in children {
            let Some(parent) = parents.find(hash(key), |parent| parent.key == key) else {
                continue;
            };
            let mark = &mut cells[cell as usize];
            let may_write = mark.may_write && !planted!("a-look-up-runs-beside-a-private-writer");
            if parent.may_write || may_write {
                mark.state = State::Withheld;
            }
            if let Some(cell) =
                parent.cell.filter(|_| !planted!("a-private-append-passes-a-named-row"))
            {
                cells[cell as usize].state = State::Scope;
            }
        }
    }
}
