//! The state store's filter of its keys. Some processes have none, and others one that lets a few
//! or many absent keys through, and other ones each time that it is asked.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_engine::KeyFilter;

use super::process::ProcessId;
use crate::dice::Dice;

#[derive(Clone)]
pub struct Filter(Arc<Mutex<Keys>>);

struct Keys {
    /// Every key that a fetch may have found since the process started.
    stored: BTreeSet<Bytes>,
    dice: Dice,
    let_through_percent: u64,
    ruled_out: u64,
}

impl Filter {
    pub fn new(seed: u64, id: ProcessId) -> Filter {
        let mut dice = Dice::new(seed.rotate_left(16) ^ id as u64);
        let (stored, let_through_percent) = (BTreeSet::new(), dice.pick(&[0, 0, 10, 60, 100, 100]));
        Filter(Arc::new(Mutex::new(Keys { stored, dice, let_through_percent, ruled_out: 0 })))
    }

    /// The state store is given rows under these keys.
    pub fn add<'a>(&self, keys: impl IntoIterator<Item = &'a Bytes>) {
        self.0.lock().unwrap().stored.extend(keys.into_iter().cloned());
    }

    /// Whether it has ruled any key out since the last call.
    pub fn has_ruled_out(&self) -> bool {
        std::mem::take(&mut self.0.lock().unwrap().ruled_out) > 0
    }

    pub fn for_replica(&self) -> KeyFilter {
        let filter = self.clone();
        KeyFilter::new(move |keys| {
            let filter = &mut *filter.0.lock().unwrap();
            let rule_out = |&key: &&[u8]| {
                let is_ruled_out = !filter.stored.contains(key)
                    && !filter.dice.percent(filter.let_through_percent);
                filter.ruled_out += u64::from(is_ruled_out);
                is_ruled_out
            };
            keys.iter().map(rule_out).collect()
        })
    }
}
