//! What an event may touch.

use std::collections::{HashMap, HashSet};

use smallvec::SmallVec;

use crate::value::are_same;
use crate::{Row, Value};

/// Up to so many keys, comparing with each is faster than hashing.
const FEW_KEYS: usize = 16;

/// A row that an event names in advance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeclaredKey<'a> {
    /// A position in [`Program::tables`](crate::Program::tables).
    pub table: usize,
    /// The primary key's columns, exactly as they would be stored.
    pub key: Row<'a>,
    /// Whether the event may write it.
    pub writes: bool,
}

/// Something other than one row that an event may read or write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scope<'a> {
    /// Any row of a table.
    Table(usize),
    /// Any row under one parent of an ordered table.
    Parent(usize, Row<'a>),
    /// Any entry of an index. An event that declares nothing of an index leaves it alone.
    Index(usize),
    /// The entries of an index that have these values.
    Entry(usize, Row<'a>),
    /// A stream's timer.
    Timer(usize, &'a str),
    /// An output.
    Output(usize),
}

/// An event's keys and scopes, in the order in which its procedure meets them.
#[derive(Debug, Default)]
pub struct Declared<'a> {
    keys: SmallVec<[DeclaredKey<'a>; FEW_KEYS]>,
    /// The positions of the keys after the first few.
    later_keys: HashMap<(usize, Row<'a>), usize>,
    scopes: Vec<(Scope<'a>, bool)>,
    later_scopes: HashSet<(Scope<'a>, bool)>,
}

impl<'a> Declared<'a> {
    /// The keys, each once.
    pub fn keys(&self) -> &[DeclaredKey<'a>] {
        &self.keys
    }

    /// The scopes, and whether each is written. One may be listed both as read and as written.
    pub fn scopes(&self) -> &[(Scope<'a>, bool)] {
        &self.scopes
    }

    #[inline]
    fn position(&self, table: usize, key: &[Value<'a>]) -> Option<usize> {
        let mut first = self.keys.iter().take(FEW_KEYS);
        match first.position(|declared| declared.table == table && are_same(declared.key, key)) {
            None if self.keys.len() > FEW_KEYS => {
                let later: &HashMap<(usize, Row), usize> = &self.later_keys;
                later.get(&(table, key)).copied()
            }
            position => position,
        }
    }

    pub(crate) fn clear(&mut self) {
        self.keys.clear();
        self.later_keys.clear();
        self.scopes.clear();
        self.later_scopes.clear();
    }

    #[inline]
    pub(crate) fn add_key(&mut self, table: usize, key: Row<'a>, writes: bool) {
        if let Some(position) = self.position(table, key) {
            self.keys[position].writes |= writes;
            return;
        }
        if self.keys.len() >= FEW_KEYS {
            self.later_keys.insert((table, key), self.keys.len());
        }
        self.keys.push(DeclaredKey { table, key, writes });
    }

    pub(crate) fn add_scope(&mut self, scope: Scope<'a>, writes: bool) {
        let entry = (scope, writes);
        if !self.scopes.iter().take(FEW_KEYS).any(|listed| *listed == entry)
            && (self.scopes.len() < FEW_KEYS || self.later_scopes.insert(entry))
        {
            self.scopes.push(entry);
        }
    }
}
