//! What the parts around the engine share, so that none of them has to import another.
//!
//! They hand the engine its inputs through [`Inputs`], and report trouble as an [`Alert`]. Work that
//! no event waits for runs on [`background`] threads, and takes turns at the [`disk`].

mod alert;
pub mod background;
mod bulletins;
mod caught_up;
pub mod disk;
pub mod folders;
mod inputs;
pub mod lenders;
mod output_pages;
pub mod packing;
mod tasks;
mod time_split;
pub mod uncached;
mod versioned;
mod wires;

pub use alert::{Alert, HeldResults, SourceLag};
pub use bulletins::{Beat, Bulletins, CountedTime, Notice, TimeBasis};
pub use caught_up::CaughtUp;
pub use inputs::{Inputs, STACK_BYTES};
pub use output_pages::{
    Bookmark, HistoryName, NextRecord, OutputPage, PUBLISHER_HEADERS, PageWanted, RecordNumbers,
};
pub use tasks::{Tasks, supervise};
pub use time_split::{BrokerTimes, KafkaTimes, Percentiles, TimeSplit, TripleTimes};
pub use versioned::{Versioned, check_version};
pub use wires::{MOST_WIRES, wire};
