//! The processes that this one has started, so that an interrupted command can end them all.

use std::io;
use std::process::{Command, Output, Stdio};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

/// A killed process ends at once, unless it is stuck in the kernel on a slow disk.
const KILL_PATIENCE: Duration = Duration::from_secs(30);

static CHILDREN: Mutex<Children> = Mutex::new(Children { running: Vec::new(), are_killed: false });
static ONE_ENDED: Condvar = Condvar::new();

struct Children {
    running: Vec<Pid>,
    are_killed: bool,
}

/// A child process that [`Child::kill_all`] knows of. Somebody must [`wait`](Self::wait) for it.
#[derive(Debug)]
pub struct Child(std::process::Child);

impl Child {
    /// Starts `command`, unless the children have been killed.
    pub fn spawn(command: &mut Command) -> io::Result<Child> {
        let mut children = children();
        if children.are_killed {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let child = command.spawn()?;
        children.running.push(Pid::from_child(&child));
        Ok(Child(child))
    }

    /// Runs `command` to its end, and captures what it prints.
    pub(crate) fn output(command: &mut Command) -> io::Result<Output> {
        Child::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped()))?.wait()
    }

    /// Waits for it to end.
    pub fn wait(self) -> io::Result<Output> {
        let pid = Pid::from_child(&self.0);
        let output = self.0.wait_with_output();
        children().running.retain(|&running| running != pid);
        ONE_ENDED.notify_all();
        output
    }

    /// Kills every child, waits until they are gone, and lets no more start. Says if there were any.
    pub fn kill_all() -> bool {
        let mut children = children();
        children.are_killed = true;
        // A kill fails only if the process has just ended.
        children.running.iter().for_each(|&pid| _ = kill_process(pid, Signal::KILL));
        let had_any = !children.running.is_empty();
        drop(ONE_ENDED.wait_timeout_while(children, KILL_PATIENCE, |it| !it.running.is_empty()));
        had_any
    }
}

fn children() -> MutexGuard<'static, Children> {
    CHILDREN.lock().unwrap_or_else(PoisonError::into_inner)
}
