//! Changing the layout while faults strike, as an operator would: by running the command.
//!
//! Each reconfiguration gives every node the next shard. So all must load other slots and take
//! other ids, while their configuration files grow stale, and the same processes stay each other's
//! siblings.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result};

use super::{POLL_INTERVAL, Stage};
use crate::verify::Promise;

/// A `layout apply` that runs, or ran. It is killed when this is dropped.
pub(super) struct Applying(Child);

impl Drop for Applying {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Stage {
    /// Begins a reconfiguration, or kills the command of an unfinished one and runs it again.
    pub fn begin_reconfiguration(&mut self) -> Result<()> {
        if self.applying.take().is_none() {
            self.shard_shift = (self.shard_shift + 1) % self.shape.shards;
        }
        let file = self.trial.dir.join("next.toml");
        fs::write(&file, self.config(None))?;
        let log = File::options().create(true).append(true).open(file.with_extension("log"))?;
        let mut command = Command::new(&self.trial.binary);
        command.args(["layout", "apply", "--config"]).arg(file);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.reaper.adopt(&mut command);
        self.applying = Some(Applying(command.spawn().context("cannot run `layout apply`")?));
        Ok(())
    }

    /// Sees the reconfiguration through, if there is one. A command that a fault made fail is
    /// repeated.
    pub fn finish_reconfiguration(&mut self) -> Result<()> {
        let (patience, started) = (self.trial.patience, Instant::now());
        while let Some(Applying(command)) = &mut self.applying {
            match command.try_wait()? {
                Some(status) if status.success() => self.applying = None,
                _ if started.elapsed() > patience => {
                    let problem =
                        format!("a reconfiguration is unfinished after {patience:?}; see next.log");
                    return Promise::Progress.broken(problem);
                }
                Some(_) => self.begin_reconfiguration()?,
                None => self.supervise()?,
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
