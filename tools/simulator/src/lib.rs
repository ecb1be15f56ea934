//! Deterministic simulation of a whole cluster, and checks of what it did.
//!
//! The engine's `Replica` and `Publisher` have no sockets, clocks or threads, so one thread can run
//! a cluster of them against a simulated Kafka, object store and network. A seed decides the
//! layout, the settings, the traffic, every delay and every fault, so a failure replays exactly.
//!
//! ```
//! use ledgerline_simulator::Scenario;
//!
//! let summary = Scenario::from_seed(7).run().expect("the ledger keeps its promises");
//! assert_eq!(Scenario::from_seed(7).run().unwrap().trace_digest, summary.trace_digest);
//! ```
//!
//! `README.md` describes a run, and says which check holds which promise.

#![expect(missing_docs, reason = "much of `shared` is plain, and serves two other tools")]

mod application;
mod dice;
mod draft;
mod fault;
mod history;
mod indexes;
mod model;
mod outputs;
mod pages;
mod poison;
mod resends;
mod scenario;
mod scopes;
mod script;
mod sweep;
mod timers;
mod times;
mod verdict;
mod wide;
mod workload;
mod world;

/// The application, traffic and checks, which the simulator of real nodes and `tools/fuzz` use too.
#[doc(hidden)]
pub mod shared {
    pub use crate::application::{build_upgrading, build_wide};
    pub use crate::dice::{Dice, millis};
    pub use crate::draft::Ran;
    pub use crate::history::History;
    pub use crate::model::{Model, Row, Tables, locate, stored_key};
    pub use crate::pages::NoteScan;
    pub use crate::scenario::draw_small_limits;
    pub use crate::scopes::Scope;
    pub use crate::script::{
        Access, CLUMPED, Content, EXPIRING, Key, Mischief, NAMED, Script, Step, letter, name,
    };
    pub use crate::sweep::{Kind, Sweep};
    pub use crate::workload::Workload;
    pub use crate::world::value_of;
}

pub use application::Flaw;
pub use fault::Fault;
pub use scenario::{Reconfiguration, Scenario};
pub use verdict::{Coverage, Failure, Promise, Summary};
