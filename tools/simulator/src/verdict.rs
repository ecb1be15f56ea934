//! How a run ends.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Something that the ledger promises, and that a run can show to be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A result never changes, whichever replica gives it and whatever has crashed since.
    Durable,
    /// Results are those of one serial run.
    Serial,
    /// Reads and checkpoints show that run at one point, and so conserve money.
    Atomic,
    /// An event or read that starts after an answer was given comes after it in that run.
    RealTime,
    /// A partition's events take effect in input order.
    InputOrder,
    /// Each event has one result, which is in its results partition once.
    ExactlyOnce,
    /// Every event and read is answered while each shard has one healthy replica.
    Progress,
    /// Replicas of a deterministic application agree, and no node stops or panics.
    Agreement,
    /// Replicas that disagree stop the ledger.
    Halts,
    /// The ledger's time passes, in bounded steps, and no faster than real time.
    Time,
    /// A timer that is left set fires once, and never early. Enqueued events of a key keep their order.
    Timers,
    /// No message is larger than its limits and one transaction allow.
    Bounded,
    /// The engine keeps to the rules of its interface, and rests when it has no work.
    Conduct,
}

/// A promise was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Which one.
    pub promise: Promise,
    /// What was seen.
    pub evidence: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "broke {:?}: {}", self.promise, self.evidence)
    }
}

impl std::error::Error for Failure {}

pub(crate) type Verdict<T = ()> = Result<T, Failure>;

/// Returns a [`Failure`] from the enclosing function.
macro_rules! broken {
    ($promise:ident, $($evidence:tt)+) => {
        return Err($crate::Failure {
            promise: $crate::Promise::$promise,
            evidence: format!($($evidence)+),
        })
    };
}

/// Returns a [`Failure`] from the enclosing function unless the condition holds.
macro_rules! check {
    ($holds:expr, $promise:ident, $($evidence:tt)+) => {
        if !$holds {
            $crate::verdict::broken!($promise, $($evidence)+);
        }
    };
}

pub(crate) use {broken, check};

/// How often each thing of note happened. It shows that the rare paths are really taken.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<&'static str, u64>);

impl Coverage {
    /// Counts one more of something.
    pub fn note(&mut self, what: &'static str) {
        *self.0.entry(what).or_default() += 1;
    }

    /// Adds another run's counts.
    pub fn add(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(what, count)| *self.0.entry(what).or_default() += count);
    }
}

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// A hash of what every node did, and when.
    pub trace_digest: u64,
    /// How long it took on the simulated clock.
    pub simulated: Duration,
    /// The longest time from an event's sending until its result was committed.
    pub longest_wait: Duration,
    /// For each epoch that a [`Scenario::fan_out`](crate::Scenario::fan_out) counted, the most messages
    /// that one node sent and was sent. Sorted.
    pub busiest_node_messages: Vec<u32>,
    /// What happened in it.
    pub coverage: Coverage,
}
