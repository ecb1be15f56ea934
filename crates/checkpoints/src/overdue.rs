//! Steps that keep failing. A node goes on trying them, but a command that runs nodes has somebody
//! waiting, and gives up.

use std::fmt::Display;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const OVERDUE_AFTER: Duration = Duration::from_secs(60);

static OVERDUE: Mutex<Option<String>> = Mutex::new(None);

/// Notes that a step, which has been tried in vain `since` then, has failed once more.
pub fn note_failure(step: &str, since: Instant, failure: &impl Display) {
    if since.elapsed() > OVERDUE_AFTER {
        *OVERDUE.lock() = Some(format!("{step} has failed for a minute: {failure}"));
    }
}

/// A step that some node of this process has tried in vain for a minute, and why it failed.
pub fn overdue_step() -> Option<String> {
    OVERDUE.lock().clone()
}
