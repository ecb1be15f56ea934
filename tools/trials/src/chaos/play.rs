//! The steps of a trial on its own cluster. A round strikes, waits, mends, and expects results.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

use super::clients::Clients;
use super::operator::Operator;
use super::stage::Stage;
use super::{Operation, Round, Shape, Step};

const WARMUP: Duration = Duration::from_secs(3);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);
/// The disks are copied every so many rounds, so an old disk may be of any age up to that.
const ROUNDS_PER_DISK_COPY: usize = 8;
/// About how long an undisturbed reconfiguration of small tables takes.
const LATEST_FAULT_IN_RECONFIGURATION_MS: u64 = 3_000;

pub(super) struct Play<'a> {
    pub shape: &'a Shape,
    pub stage: &'a mut Stage,
    pub clients: &'a mut Clients,
    pub news: &'a dyn Fn(String),
}

impl Play<'_> {
    pub fn all(&mut self, steps: &[Step]) -> Result<()> {
        self.wait(WARMUP)?;
        let (mut recovered, mut number) = (true, 0);
        for step in steps {
            match step {
                Step::Round(round) => {
                    if number % ROUNDS_PER_DISK_COPY == 0 {
                        self.stage.copy_disks()?;
                    }
                    if self.stage.may_bypass_relays
                        && round.faults.iter().any(|it| it.needs_relays())
                    {
                        self.recover()?;
                        self.tell("restarting every process with new relays".into());
                        self.stage.return_to_relays()?;
                        recovered = true;
                    }
                    number += 1;
                    self.round(round, recovered).with_context(|| format!("in round {number}"))?;
                    recovered = round.respite.is_none();
                }
                &Step::Operation(operation, seed) => {
                    if !std::mem::replace(&mut recovered, true) {
                        self.recover()?;
                    }
                    self.operate(operation, seed).with_context(|| format!("in {operation}"))?;
                }
            }
        }
        self.recover()?;
        self.end()
    }

    /// Ends the load on a cluster that has recovered.
    pub fn end(&mut self) -> Result<()> {
        self.clients.expect_answers("at the end of the load", || self.stage.supervise())?;
        self.clients.end_load()?;
        self.expect_results("after the load")
    }

    fn operate(&mut self, operation: Operation, seed: u64) -> Result<()> {
        self.tell(format!("{operation} begins"));
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut operator = Operator { stage: self.stage, random, clients: Some(self.clients) };
        let done = operator.operate(operation)?;
        self.tell(format!("{operation} is done: {done}"));
        Ok(())
    }

    /// A fault need be masked only if it is alone, but for a slow broker, and finds the cluster `recovered`.
    fn round(&mut self, round: &Round, recovered: bool) -> Result<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(round.seed);
        if self.shape.reconfigure {
            self.stage.begin_rotation()?;
            self.tell("changing the layout".into());
            self.wait(Duration::from_millis(round.seed % LATEST_FAULT_IN_RECONFIGURATION_MS))?;
        }
        for (index, &fault) in round.faults.iter().enumerate() {
            let victim = self.stage.strike(fault, &mut random)?;
            self.tell(format!("{fault}: {victim}"));
            self.wait(round.hold)?;
            let is_alone = index == 0 || round.faults[0].slows_a_broker();
            if recovered && is_alone && fault.is_masked(self.shape) {
                self.expect_results(&format!("during {fault} of {victim}"))?;
            }
        }
        self.tell("mending".into());
        self.stage.repair()?;
        match round.respite {
            Some(respite) => self.wait(respite),
            None => self.recover(),
        }
    }

    pub fn recover(&mut self) -> Result<()> {
        self.expect_results("after all was mended")?;
        self.stage.finish_reconfiguration()?;
        self.stage.await_recovery()?;
        self.clients.expect_http("after all was mended", || self.stage.supervise())?;
        self.tell(format!("recovered; {}", self.clients));
        Ok(())
    }

    fn expect_results(&mut self, when: &str) -> Result<()> {
        self.clients.expect_results(when, |_| true, || self.stage.supervise())
    }

    pub fn wait(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < time {
            std::thread::sleep(SUPERVISION_INTERVAL);
            self.stage.supervise()?;
        }
        self.clients.check()
    }

    pub fn tell(&self, what: String) {
        (self.news)(format!("{:6.1} s  {what}", self.clients.elapsed().as_secs_f64()));
    }
}
