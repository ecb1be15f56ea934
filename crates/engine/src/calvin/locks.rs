//! Ordered per-row locks: each row's lock is granted strictly in the order of the requests.

use std::collections::VecDeque;

use hashbrown::HashMap;

use crate::Epoch;
use crate::generation::CellId;

/// A transaction, by its epoch and its index among this shard's transactions of that epoch.
pub(super) type Holder = (Epoch, u32);

#[derive(Default)]
pub(super) struct Locks {
    /// Only rows that are held. The map is never iterated, so its order cannot matter.
    held: HashMap<CellId, Lock>,
}

struct Lock {
    holders: u32,
    exclusive: bool,
    waiting: VecDeque<(Holder, bool)>,
}

impl Locks {
    /// Requests a lock, and says whether it was granted at once.
    #[inline]
    pub fn request(&mut self, cell: CellId, holder: Holder, exclusive: bool) -> bool {
        let free = || Lock { holders: 0, exclusive, waiting: VecDeque::new() };
        let lock = self.held.entry(cell).or_insert_with(free);
        let granted = lock.waiting.is_empty() && lock.admit(exclusive);
        if !granted {
            lock.waiting.push_back((holder, exclusive));
        }
        granted
    }

    /// Releases a lock, and reports each request that is granted in turn.
    #[inline]
    pub fn release(&mut self, cell: CellId, mut granted: impl FnMut(Holder)) {
        let lock = self.held.get_mut(&cell).expect("only held locks are released");
        lock.holders -= 1;
        while let Some(&(holder, exclusive)) = lock.waiting.front()
            && lock.admit(exclusive)
        {
            lock.waiting.pop_front();
            granted(holder);
        }
        if lock.holders == 0 {
            self.held.remove(&cell);
        }
    }
}

impl Lock {
    fn admit(&mut self, exclusive: bool) -> bool {
        let admitted = self.holders == 0 || !(exclusive || self.exclusive);
        if admitted {
            self.holders += 1;
            self.exclusive = exclusive;
        }
        admitted
    }
}
