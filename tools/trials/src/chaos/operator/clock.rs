//! One machine's wrong clock. Its processes get a C library that adds an error to the time of day.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline_local::build_preload_library;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Operator, names};
use crate::chaos::clients::WrongClock;
use crate::chaos::stage::Act;

const SHIM: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_ERROR_S"));
    return failed;
}"#;
/// Long enough for a few checkpoints.
const WRONG_FOR: Duration = Duration::from_secs(6);

impl Operator<'_> {
    pub(super) fn set_wrong_clock(&mut self, is_ahead: bool) -> Result<String> {
        let hours = self.random.random_range(2..48) * if is_ahead { 1 } else { -1 };
        let machine = [&self.stage.nodes, &self.stage.log_servers]
            .map(|all| names(all).choose(self.random).cloned().unwrap_or_default());
        let shim = build_preload_library(&self.stage.trial.dir.join("clock.c"), SHIM)?;
        let environment = vec![
            ("LD_PRELOAD", shim.display().to_string()),
            ("CLOCK_ERROR_S", (hours * 3600).to_string()),
        ];
        let node = self.stage.process(&machine[0])?.url();
        self.stage.act(Act::Stop, &machine)?;
        self.clients()?.set_wrong_clock(Some(WrongClock { node, error_ms: hours * 3_600_000 }));
        self.start_machine(&machine, environment)?;
        sleep(WRONG_FOR);
        if self.stage.nodes.len() > 1 {
            self.expect_service("while one clock was wrong")?;
            for name in &machine {
                let what = format!("the clock of {name}");
                self.await_alert(&what, |it| {
                    it["kind"] == "wrong_clock" && it["subject"] == **name
                })?;
            }
        }
        self.stage.await_log_servers()?;
        self.stage.act(Act::Stop, &machine)?;
        self.clients()?.set_wrong_clock(None);
        self.start_machine(&machine, Vec::new())?;
        Ok(format!("{hours:+} hours on {}", machine.join(" and ")))
    }

    fn start_machine(&mut self, names: &[String], with: Vec<(&'static str, String)>) -> Result<()> {
        for name in names {
            self.stage.process(name)?.environment = with.clone();
        }
        self.stage.act(Act::Start, names)
    }
}
