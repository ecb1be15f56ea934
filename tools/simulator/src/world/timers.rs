//! The shell's part in timers: telling a replica the calendar time, and searching its disk.

use std::convert::Infallible;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Input, TimerSearch};
use ledgerline_protocol::{LaneId, Partition};

use super::World;
use super::process::ProcessId;
use crate::dice::{Dice, millis};
use crate::timers::LONGEST_DELAY_MS;
use crate::times::{LONGEST_LAG_MS, calendar_at};
use crate::verdict::Verdict;

impl World<'_> {
    /// Any other run creates a posted partition when a client first needs it.
    pub(super) fn create_topics_for_firings(&mut self) {
        for stream in (0..).map(StreamId).take(self.scenario.timed_streams) {
            for lane in (0..).map(LaneId).take(self.lanes.len()) {
                self.results.create(Partition::posted(stream, lane), &mut self.dice);
            }
        }
    }

    /// A process learns the time a while after its start, and always a little late.
    pub(super) fn tell_calendar(&mut self, id: ProcessId) {
        if self.scenario.timed_streams == 0 {
            return;
        }
        let (dice, now) = (&mut Dice::new(self.scenario.seed ^ id as u64), self.now);
        let (wait, lag_ms) = (millis(dice.pick(&[0, 0, 300])), dice.within(0..=LONGEST_LAG_MS));
        let process = self.process(id);
        let time = (now >= process.started_at + wait).then(|| calendar_at(now, lag_ms));
        let time = time.map(|time| time..=time);
        process
            .replica
            .handle(Input::Calendar(time), now + process.clock_lead + process.clock_leap);
    }

    /// Reads whatever the disk holds by now, and answers much later.
    pub(super) fn find_timers(&mut self, id: ProcessId, search: TimerSearch) -> Verdict {
        let machine = self.machine_of(id).expect("only a live process has tasks");
        let stored = self.checkpoint_store.tables(machine.disk.expect("its disk is full"));
        let flushed = &self.processes[id].as_ref().expect("it is live").checkpointer.flushed;
        let stored = stored.iter().filter(|(key, _)| !flushed.contains_key(*key));
        let rows = stored.chain(flushed.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))));
        let rows = rows.filter(|(key, _)| self.layout_of(id).owner_of(key) == machine.node.shard);
        let Ok(found) = search.run(|table, each| {
            rows.clone().filter(|(key, _)| key[0] == table.0).for_each(|(key, row)| each(key, row));
            Ok::<_, Infallible>(())
        });
        self.coverage.note("searches for timers");
        let delay = self.delay(self.scenario.latencies.fetch);
        self.give_later(id, delay, Input::TimersFound(found));
        Ok(())
    }

    /// With no traffic, waits until no timer has fired for long. The serial run must then have none left.
    pub(super) fn let_timers_fire(&mut self) -> Verdict {
        let mut events = 0;
        while self.scenario.timed_streams > 0 && events < self.history.next_id() {
            events = self.history.next_id();
            self.pass(millis(LONGEST_DELAY_MS * 8))?;
        }
        Ok(())
    }
}
