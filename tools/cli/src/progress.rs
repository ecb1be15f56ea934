//! A line of progress on standard error: live on a terminal, and now and then in a log.

use std::fmt::Display;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;

const LOG_INTERVAL: Duration = Duration::from_millis(4_900);

pub struct ProgressLine {
    spinner: ProgressBar,
    logged_at: Instant,
}

impl ProgressLine {
    pub fn new() -> ProgressLine {
        ProgressLine { spinner: ProgressBar::new_spinner(), logged_at: Instant::now() }
    }

    pub fn show(&mut self, progress: impl Display) {
        if !self.spinner.is_hidden() {
            self.spinner.set_message(progress.to_string());
            self.spinner.tick();
        } else if self.logged_at.elapsed() >= LOG_INTERVAL {
            self.logged_at = Instant::now();
            eprintln!("{progress}");
        }
    }
}
