//! What troubles expiry: clocks that leap, and disks that drop expired rows whenever they please.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{ExpiringRows, SortedStore};
use ledgerline_protocol::Epoch;

use super::World;
use crate::dice::millis;
use crate::model::has_expired;
use crate::verdict::{Verdict, check};

const IDLE: Duration = millis(40_000);
const LONGEST_LEAP: Duration = Duration::from_secs(365 * 24 * 3600);

/// A process has memory for none, a few or all of its feeds' rows.
pub(super) fn rows_of(seed: u64, process: usize) -> ExpiringRows {
    let memory_bytes = [0, 500, 3000, usize::MAX][(seed as usize ^ process) % 4];
    ExpiringRows::within(memory_bytes, Scratch::default())
}

#[derive(Default)]
struct Scratch(BTreeMap<Vec<u8>, Vec<u8>>);

impl SortedStore for Scratch {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn first_from(&self, key: &[u8]) -> io::Result<Option<[Vec<u8>; 2]>> {
        Ok(self.0.range(key.to_vec()..).next().map(|(key, value)| [key.clone(), value.clone()]))
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        self.0.remove(key);
        self.0.extend(value.map(|value| (key.into(), value.into())));
        Ok(())
    }
}

impl World<'_> {
    pub(super) fn plan_leaps(&mut self) {
        let leaps = self.scenario.lifetime.map_or(0, |_| self.dice.pick(&[0, 0, 1, 5]));
        for _ in 0..leaps {
            let at = self.dice.up_to(self.scenario.storm);
            self.after(at, |world| {
                let Some(id) = world.any_process() else { return Ok(()) };
                world.within(id, move |world| {
                    world.coverage.note("clock leaps");
                    world.history.times.leaps += 1;
                    let leap = world.dice.pick(&[millis(3_000), LONGEST_LEAP]);
                    world.process(id).clock_leap += leap;
                    world.poll(id)
                })
            });
        }
    }

    /// A row on a disk that holds this checkpoint. If it had expired by then, it may be gone.
    pub(super) fn row_on_disk(&mut self, disk: Epoch, key: &[u8]) -> Option<Bytes> {
        let row = self.checkpoint_store.tables(disk).get(key)?.clone();
        if has_expired(&self.application, key, &row, self.checkpoint_store.checkpoint(disk).time())
        {
            if self.dice.one_in(2) {
                self.coverage.note("expired rows dropped");
                return None;
            }
            self.coverage.note("expired rows fetched");
        }
        Some(row)
    }

    /// With no traffic at all, checkpoints must still show the time passing if tables expire.
    pub(super) fn expect_time_to_pass(&mut self) -> Verdict {
        if self.scenario.lifetime.is_none() {
            return Ok(());
        }
        let time = |world: &World| {
            world.checkpoint_store.checkpoint(world.checkpoint_store.newest()).time()
        };
        let before = time(self);
        self.pass(IDLE)?;
        let after = time(self);
        check!(after >= before.plus(IDLE / 2), Time, "idle, it went from {before:?} to {after:?}");
        Ok(())
    }
}
