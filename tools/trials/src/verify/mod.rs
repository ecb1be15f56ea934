//! Checks what a ledger was sent, what it answered and what it holds against the contract.
//!
//! A [`History`] is one partition's inputs and results, from Kafka or from a recording. Each is read,
//! paired and parsed on its own thread. One thread merges them by epoch and position, runs the
//! serial model, and stops at each snapshot's epoch to compare the tables. All cores fetch its rows
//! for it. Apart from the model's tables, memory does not grow with the length of the run.

mod history;
pub mod kafka;
mod merge;
mod odd_sources;
pub mod posted;
pub mod recording;
mod sieve;

use std::cmp::Reverse;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub(crate) use self::history::Step;
pub use self::history::{Feed, History, Record};
use self::merge::Merge;
pub use self::sieve::{SIGNATURE_HEADER, Sieve};
use crate::model::{Lines, Model, Outcome, Reason, SerialPosition, Totals};

/// The rows of so many steps are gathered together.
const WINDOW_STEPS: usize = 1 << 14;
/// A step's rows are asked for this many steps before it runs.
const STEPS_AHEAD: usize = 16;

/// A statement of the contract, or one of the ledger's guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// Every input record gets exactly one result, in input order.
    OneResultEach,
    /// A result has the fields that the contract gives, and its event's id as `id` and as its key.
    ResultForm,
    /// Epoch and position are unique, and rise within a partition.
    SerialOrder,
    /// Running the events one at a time in that order gives exactly these results.
    SerialResults,
    /// A snapshot equals the serial run at its epoch, and is no older than the call that took it.
    Snapshots,
    /// The money in each currency never changes.
    MoneyConserved,
    /// A result that a client has seen is never lost or changed.
    Durable,
    /// An event takes effect once at most for each time it is sent, and never if it was refused.
    AppliedOnce,
    /// All copies of a request with an idempotency key get the same bytes, and another body gets none.
    SameAnswer,
    /// An event that a source acknowledged gets its result.
    NothingLost,
    /// A read sees the serial run at one place.
    Reads,
    /// Whatever begins after something was seen comes later in the serial order.
    RealTimeOrder,
    /// Results flow whenever one replica of each shard works, and every node recovers.
    Progress,
}

/// A broken promise. Any other error from this module means that the check could not be made.
#[derive(Debug, thiserror::Error)]
#[error("the contract is broken ({promise:?}): {evidence}")]
pub struct Violation {
    /// What was promised.
    pub promise: Promise,
    /// What was found, and where.
    pub evidence: String,
}

impl Promise {
    pub(crate) fn broken<T>(self, evidence: String) -> Result<T> {
        Err(Violation { promise: self, evidence }.into())
    }
}

/// A folder of exported tables.
#[derive(Clone, Debug, Deserialize)]
pub struct Snapshot {
    epoch: u64,
    #[serde(skip)]
    folder: PathBuf,
}

impl Snapshot {
    /// Reads the folder's `snapshot.json`.
    pub fn open(folder: &Path) -> Result<Snapshot> {
        let path = folder.join("snapshot.json");
        let read = || anyhow::Ok(serde_json::from_slice::<Snapshot>(&std::fs::read(&path)?)?);
        let snapshot = read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Snapshot { folder: folder.to_owned(), ..snapshot })
    }

    /// The last epoch that it includes.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }
}

/// How much has been checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Checked {
    /// Input records, each with its result.
    pub events: u64,
    /// How many of them were rejected.
    pub rejected: u64,
    /// Snapshots.
    pub snapshots: u64,
    /// The rows in those snapshots.
    pub snapshot_rows: u64,
}

impl fmt::Display for Checked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Checked { events, rejected, snapshots, snapshot_rows } = self;
        write!(formatter, "{events} events ({rejected} rejected), ")?;
        write!(formatter, "{snapshots} snapshot(s) with {snapshot_rows} rows")
    }
}

/// The serial run that a ledger is held to.
pub struct SerialRun {
    model: Model,
    starting_totals: Totals,
    last_place: Option<SerialPosition>,
    /// Whether a snapshot has been compared since the last event.
    has_compared_the_end: bool,
    checked: Checked,
    verdicts: Vec<SerialPosition>,
}

impl SerialRun {
    /// Starts from the ledger's starting tables.
    pub fn new(model: Model) -> SerialRun {
        let starting_totals = model.totals();
        let (last_place, has_compared_the_end, checked, verdicts) = Default::default();
        SerialRun { model, starting_totals, last_place, has_compared_the_end, checked, verdicts }
    }

    /// Lets the events at these places, and no others, be rejected as poison.
    pub fn allow_poison_at(&mut self, places: impl IntoIterator<Item = SerialPosition>) {
        self.verdicts.extend(places);
    }

    /// Checks the histories, which together hold every event, and snapshots taken at any time.
    /// `progress` is called now and then.
    pub fn replay(
        &mut self,
        histories: Vec<History>,
        mut snapshots: Vec<Snapshot>,
        mut progress: impl FnMut(Checked),
    ) -> Result<()> {
        snapshots.sort_by_key(|snapshot| Reverse(snapshot.epoch));
        std::thread::scope(|threads| {
            let mut merge = Merge::start(histories, threads)?;
            let mut window = Vec::with_capacity(WINDOW_STEPS);
            while merge.refill(&mut window, WINDOW_STEPS)? {
                let event = |index: usize| window.get(index)?.1.event.as_ref().ok();
                self.model.gather((0..window.len()).filter_map(event));
                for (index, (history, step)) in window.iter().enumerate() {
                    event(index + STEPS_AHEAD).inspect(|it| self.model.warm(it));
                    event(index + STEPS_AHEAD / 2).inspect(|it| self.model.warm_payment(it));
                    let epoch = step.answer.place.epoch;
                    while let Some(snapshot) = snapshots.pop_if(|next| next.epoch < epoch) {
                        self.compare(&snapshot)?;
                    }
                    self.run(merge.name(*history), step)?;
                }
                if self.checked.events.is_multiple_of(1 << 16) {
                    progress(self.checked);
                }
            }
            snapshots.iter().try_for_each(|snapshot| self.compare(snapshot))
        })
    }

    /// Checks a snapshot that was asked for after every replayed result was seen.
    pub fn check_final(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.check_final_lines(&snapshot.folder.display(), snapshot.epoch, &*snapshot.folder)
    }

    /// As [`check_final`](Self::check_final), for a snapshot that need not be in a folder.
    pub fn check_final_lines(
        &mut self,
        name: &dyn fmt::Display,
        epoch: u64,
        tables: &(impl Lines + ?Sized),
    ) -> Result<()> {
        if let Some(last) = self.last_place.filter(|last| last.epoch > epoch) {
            return Promise::Snapshots
                .broken(format!("{name} is of epoch {epoch}, yet {last} was seen before it"));
        }
        self.compare_lines(name, epoch, tables)
    }

    /// What has been checked so far.
    pub fn checked(&self) -> Checked {
        self.checked
    }

    /// Whether some snapshot has shown the tables as they are after the last replayed event.
    pub fn has_compared_the_end(&self) -> bool {
        self.has_compared_the_end
    }

    /// The tables after the last replayed event.
    pub fn model(&self) -> &Model {
        &self.model
    }

    pub(crate) fn run(&mut self, history: &str, Step { event, answer }: &Step) -> Result<()> {
        let at = || match answer.offset {
            Some(offset) => format!("{history}, offset {offset}, at {}", answer.place),
            None => format!("{history}, at {}", answer.place),
        };
        if self.last_place.replace(answer.place) >= Some(answer.place) {
            return Promise::SerialOrder.broken(format!("{}: another event has that place", at()));
        }
        let poison = Outcome::Rejected(Reason::Poison);
        let serial = match event {
            _ if answer.outcome == poison && self.verdicts.contains(&answer.place) => poison,
            Ok(event) => self.model.apply(event),
            Err(reason) => Outcome::Rejected(*reason),
        };
        if serial != answer.outcome {
            return Promise::SerialResults.broken(format!(
                "{}: the ledger answered {}, but the serial run {serial}, to {event:?}",
                at(),
                answer.outcome
            ));
        }
        self.has_compared_the_end = false;
        self.checked.events += 1;
        self.checked.rejected += u64::from(matches!(serial, Outcome::Rejected(_)));
        Ok(())
    }

    pub(crate) fn compare(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.compare_lines(&snapshot.folder.display(), snapshot.epoch, &*snapshot.folder)
    }

    fn compare_lines(
        &mut self,
        name: &dyn fmt::Display,
        epoch: u64,
        tables: &(impl Lines + ?Sized),
    ) -> Result<()> {
        let found = self.model.compare(tables)?;
        let name = format!("{name} (epoch {epoch})");
        let differences = found.differences.join("; ");
        if found.totals != self.starting_totals {
            let (found, start) = (&found.totals, &self.starting_totals);
            return Promise::MoneyConserved
                .broken(format!("{name} holds {found:?}, and the start {start:?}; {differences}"));
        }
        if !differences.is_empty() {
            return Promise::Snapshots.broken(format!("in {name}, {differences}"));
        }
        self.has_compared_the_end = true;
        self.checked.snapshots += 1;
        self.checked.snapshot_rows += found.rows;
        Ok(())
    }
}
