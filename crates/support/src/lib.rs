//! What the parts around the engine share, so that none of them has to import another.
//!
//! They hand the engine its inputs through [`Inputs`], and report trouble as an [`Alert`]. Work that
//! no event waits for runs on [`background`] threads, at a [`Pace`], and takes turns at the [`disk`].

mod alert;
pub mod background;
mod bulletins;
mod caught_up;
pub mod disk;
pub mod folders;
mod inputs;
pub mod pace;
mod tasks;
mod time_split;

pub use alert::{Alert, HeldResults, SourceLag};
pub use bulletins::Bulletins;
pub use caught_up::CaughtUp;
pub use inputs::{Inputs, STACK_BYTES};
pub use pace::Pace;
pub use tasks::{Tasks, supervise};
pub use time_split::{BrokerTimes, KafkaTimes, Percentiles, TimeSplit, TripleTimes};

/// Whether the variable `TRIAL` names this switch. It is only for measurements.
pub fn trial(name: &str) -> bool {
    std::env::var("TRIAL").is_ok_and(|names| names.split(',').any(|it| it == name))
}
