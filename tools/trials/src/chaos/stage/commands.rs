//! The commands of an operator. What each one prints is kept in the folder `commands`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use ledgerline_local::Reaper;

use super::Stage;
use crate::verify::Promise;

/// Starts the binary, and lets nothing that it starts outlive the stage.
pub(in crate::chaos) struct Launcher {
    pub binary: PathBuf,
    /// How many versions of the application the binary is to hold.
    pub versions: u32,
    pub reaper: Reaper,
}

impl Launcher {
    pub fn command(&self) -> Command {
        self.command_of(&self.binary)
    }

    pub fn command_of(&self, binary: &Path) -> Command {
        let mut command = Command::new(binary);
        self.reaper.adopt(command.args(["--versions", &self.versions.to_string()]));
        command
    }
}

/// A command that runs, or ran. It is killed when this is dropped.
pub(in crate::chaos) struct Running {
    pub child: Child,
    /// What it prints.
    pub output: PathBuf,
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

impl Stage {
    /// Starts a command, with a file that lists the nodes and log servers as they now should be.
    pub fn begin_command(&self, words: &[&str]) -> Result<Running> {
        let (folder, file) = (self.trial.dir.join("commands"), self.trial.dir.join("next.toml"));
        fs::create_dir_all(&folder)?;
        fs::write(&file, self.config(None))?;
        let output = folder.join(format!("{:03}-{}.log", folder.read_dir()?.count(), words[0]));
        let log = File::create(&output)?;
        let mut command = self.launcher.command();
        command.args(words).arg("--config").arg(file);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run `{}`", words.join(" ")))?;
        Ok(Running { child, output })
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn command(&mut self, words: &[&str]) -> Result<String> {
        let (mut running, line) = (self.begin_command(words)?, words.join(" "));
        let unfinished = format!("`{line}` has not ended; see {}", running.output.display());
        self.wait_while(|_| Ok(running.child.try_wait()?.is_none().then(|| unfinished.clone())))?;
        let said = fs::read_to_string(&running.output)?;
        if !running.child.wait()?.success() {
            return Promise::Progress.broken(format!("`{line}` failed: {said}"));
        }
        Ok(said)
    }
}
