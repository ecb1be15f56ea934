//! What troubles expiry: clocks that leap, and disks that drop expired rows whenever they please.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::Epoch;

use super::World;
use crate::dice::millis;
use crate::model::has_expired;
use crate::verdict::{Verdict, check};

const IDLE: Duration = millis(40_000);
const LONGEST_LEAP: Duration = Duration::from_secs(365 * 24 * 3600);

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
