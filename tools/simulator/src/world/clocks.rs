//! Wall clocks, of which one machine's may be wrong, and how gateways judge a request's time by them.

use std::time::Duration;

use ledgerline_protocol::agreed_time_ms;

use super::World;
use super::machine::MachineId;

/// Late enough for a clock to be years behind.
const START: Duration = Duration::from_secs(50 * 365 * 24 * 3600);

impl World<'_> {
    /// Whether this machine's clock is wrong at the moment. An embedded ledger and its twin share one.
    pub(super) fn has_wrong_clock(&self, machine: MachineId) -> bool {
        self.scenario.wrong_clock.as_ref().is_some_and(|it| {
            let is_that =
                it.machine % self.machines.len() == machine || self.scenario.is_embedded();
            is_that && it.during.contains(&self.now)
        })
    }

    pub(super) fn wall_clock_ms(&self, is_wrong: bool) -> u64 {
        let Some(wrong) = &self.scenario.wrong_clock else { return self.now.as_millis() as u64 };
        let error_ms = if is_wrong { wrong.error_ms } else { 0 };
        ((START + self.now).as_millis() as u64).saturating_add_signed(error_ms)
    }

    /// Whether a gateway lets a request with this time through. The first three machines also have
    /// the log servers, of which one may be out of reach. An embedded ledger has only its own clock.
    pub(super) fn admits(&mut self, gateway: MachineId, sent_ms: u64) -> bool {
        let count = if self.scenario.is_embedded() { 1 } else { self.dice.pick(&[2, 3, 3]) };
        let clock_ms = |machine| self.wall_clock_ms(self.has_wrong_clock(machine));
        // Two machines that disagree are a tie, unless the gateway is on a third.
        let machines = (0..3).filter(|&it| count != 2 || it != gateway).take(count);
        let now_ms = agreed_time_ms(clock_ms(gateway), machines.map(clock_ms));
        let window_ms = self.shortest(|settings| settings.key_window).as_millis() as u64;
        let grace_ms = self.shortest(|settings| settings.key_grace).as_millis() as u64;
        (now_ms - window_ms..=now_ms + grace_ms).contains(&sent_ms)
    }
}
