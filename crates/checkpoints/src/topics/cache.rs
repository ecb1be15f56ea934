//! The blocks or the indexes that a shelf has read last. Readers move on, so the oldest go first.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use super::catalog::Link;

/// A segment's digest, and a position in it.
type Key = (u64, u64);

pub(super) struct Cache<T> {
    room_bytes: usize,
    used_bytes: usize,
    entries: HashMap<Key, Arc<[T]>>,
    /// Each with its size, oldest first.
    order: VecDeque<(Key, usize)>,
}

impl<T> Cache<T> {
    pub fn new(room_bytes: usize) -> Self {
        Cache { room_bytes, used_bytes: 0, entries: HashMap::new(), order: VecDeque::new() }
    }

    pub fn get(&self, link: &Link) -> Option<Arc<[T]>> {
        self.entries.get(&(link.segment.digest, link.position)).cloned()
    }

    pub fn insert(&mut self, link: &Link, items: Arc<[T]>) {
        let key = (link.segment.digest, link.position);
        let bytes = link.raw_bytes as usize + size_of_val(&*items) + 4 * size_of::<Key>();
        if self.entries.insert(key, items).is_none() {
            self.order.push_back((key, bytes));
            self.used_bytes += bytes;
        }
        while self.used_bytes > self.room_bytes
            && let Some((oldest, bytes)) = self.order.pop_front()
        {
            self.entries.remove(&oldest);
            self.used_bytes -= bytes;
        }
    }
}
