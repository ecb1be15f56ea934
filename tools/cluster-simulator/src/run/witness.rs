//! Hears what every process logs, and writes the run's report.
//!
//! It is the only thing that processes share. No thread waits while it holds the lock.

use std::fmt::{self, Write};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::Epoch;
use ledgerline_simulated_os as os;
use ledgerline_simulator::{Coverage, Failure, Promise};
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use crate::seeds::{REPORT_FILE, Report};

/// The field in which a node logs each epoch that it has done, beginning with its number and time.
const EPOCH_FIELD: &str = "trace";
/// A node logs this, and the epoch, when it sets a part aside.
const SET_ASIDE: &str = "a checkpoint waits on disk for the checkpoint store epoch=";
const LINE_CHARACTERS: usize = 400;
/// Lines of the log that show a rare path being taken, and the name that each is counted under.
const RARE_PATHS: &[(&str, &str)] = &[
    ("a table becomes resident", "tables made resident"),
    ("a resident table was evicted", "resident tables evicted"),
    ("forgetting rows from after", "rows from after a checkpoint"),
    ("a resident table leaves RocksDB", "tables that left RocksDB"),
    ("a table that left memory is in RocksDB", "tables written out"),
    ("wrote an image", "images written"),
    ("loaded an image", "images loaded"),
    ("and not from its image", "images refused or missing"),
    ("now mostly inserted into", "tables that turned to inserts"),
    ("no longer mostly inserted into", "tables that turned from inserts"),
    ("indexed a row file", "row files indexed"),
    ("folded a piece of a row file", "row files folded"),
    ("dropping an expired row file", "row files expired"),
    ("saved filter is of no use", "saved filters refused"),
    ("scanning a table for its filter", "filters rebuilt by a scan"),
    ("beginning a state sync", "state syncs"),
    ("restored the tables", "restores"),
    ("restoring the tables is delayed", "restores delayed"),
    ("another follower is at work", "followers overtaken"),
    ("a backup may get a gap", super::backup::ARCHIVE_GIVEN_UP),
    ("merged layers", "layers merged"),
    ("waiting to learn of a newer checkpoint", "reads of a trimmed order log"),
    ("opening the state store again", "state stores reopened"),
    ("setting corrupt tables aside", "state stores set aside"),
    ("the process was paused", "pauses noticed"),
    ("standing by", "standbys"),
    ("was removed from the layout", "nodes retired"),
    ("the leader is silent", "elections"),
    ("changing the membership", "log memberships changed"),
    ("all members run", super::proofs::RESUMED),
    ("and keeps its vote", "log copies proven"),
    ("this copy is damaged", "log copies damaged"),
    ("filling it from checkpoints", "results recalled"),
    ("closed the connection from", "mesh connections dropped"),
    (SET_ASIDE, "parts set aside"),
    ("spilling to a file", "pieces spilled"),
    ("kept payloads went to the disk", "kept payloads spilled"),
    ("flushed rows ahead", "generations flushed"),
    ("not taking results fast enough", "backpressure for the publisher"),
];
/// What an epoch's line says unless it took a rare path, and the name that this is counted under.
const USUAL_EPOCH: [(&str, &str); 4] = [
    (", events: 0,", "epochs with events"),
    ("later_slices: 0,", "epochs in slices"),
    ("unplanned: false", "epochs without a plan"),
    ("held_back: 0ns", "backpressure for a checkpoint"),
];
/// Alerts about a partition that Kafka denies or cannot serve, as no simulated broker does for long,
/// and about epochs that a restore could not check.
const FALSE_ALARMS: &[&str] =
    &["and the ledger's right to read", "settings and ACLs allow", "has no receipts to check"];

pub struct Witness {
    prints_trace: bool,
    /// Whether it reads each epoch's whole line, which takes a while.
    studies_epochs: bool,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    coverage: Coverage,
    waits: Option<String>,
    /// Each epoch that any node has done, with the ledger's time in it, and when that was.
    epochs: Vec<(Epoch, LedgerTime, Duration)>,
    newest_epoch: Epoch,
    newest_set_aside: Option<u64>,
    /// Reads are not among them. Each shard's share of an epoch is counted once.
    events_run: u64,
    counted: std::collections::BTreeSet<(String, Epoch)>,
}

impl Witness {
    pub fn start(prints_trace: bool, studies_epochs: bool) -> &'static Witness {
        Box::leak(Box::new(Witness { prints_trace, studies_epochs, seen: Mutex::default() }))
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.try_lock().expect("nobody waits while holding this")
    }

    /// How many events the epochs so far have held. It stays 0 unless this studies epochs.
    pub fn events_run(&self) -> u64 {
        self.seen().events_run
    }

    /// Takes the log and the panics of the calling process.
    pub fn watch_process(&'static self, name: &str) {
        let (listener, name) = (Listener { witness: self, name: name.into() }, name.to_owned());
        // This allocates its buffer, so that printing a trace allocates nothing more.
        let _ = std::io::stdout();
        tracing::subscriber::set_global_default(listener).expect("the process is new");
        std::panic::set_hook(Box::new(move |panic| {
            if self.prints_trace {
                println!("{}", std::backtrace::Backtrace::force_capture());
            }
            let evidence = format!("{name} {}", panic.to_string().replace('\n', " "));
            self.conclude(Some(Failure { promise: Promise::Agreement, evidence }))
        }));
    }

    pub fn say(&self, line: fmt::Arguments) {
        if self.prints_trace {
            println!("{:>10.6} {line}", os::now().as_secs_f64());
        }
    }

    pub fn note(&self, what: &'static str) {
        self.seen().coverage.note(what);
    }

    pub fn report_waits(&self, waits: String) {
        self.seen().waits = Some(waits);
    }

    pub fn add(&self, coverage: &Coverage) {
        self.seen().coverage.add(coverage);
    }

    pub fn has_noted(&self, what: &str) -> bool {
        self.seen().coverage.0.contains_key(what)
    }

    pub fn count(&self, what: &str) -> u64 {
        self.seen().coverage.0.get(what).copied().unwrap_or(0)
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.seen().newest_epoch
    }

    /// The newest checkpoint of which some node has set its part aside.
    pub fn newest_set_aside(&self) -> Option<u64> {
        self.seen().newest_set_aside
    }

    pub fn take_epochs(&self) -> Vec<(Epoch, LedgerTime, Duration)> {
        std::mem::take(&mut self.seen().epochs)
    }

    /// Ends the run.
    pub fn conclude(&self, failure: Option<Failure>) -> ! {
        let (simulated, digest) = (os::now(), os::digest());
        let failure = failure.map(|Failure { promise, evidence }| {
            Failure { promise, evidence: format!("at {simulated:.3?}, {evidence}") }.to_string()
        });
        let coverage = self.seen().coverage.0.iter().map(|(&it, &n)| (it.into(), n)).collect();
        let waits = self.seen().waits.take();
        let report = serde_json::to_vec(&Report { failure, digest, simulated, coverage, waits });
        os::exit(|| std::fs::write(REPORT_FILE, report?))
    }
}

struct Listener {
    witness: &'static Witness,
    name: String,
}

#[derive(Default)]
struct Line {
    text: String,
    is_epoch: bool,
    epoch_characters: usize,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.is_epoch |= field.name() == EPOCH_FIELD;
        // This stops early, once the line is long enough.
        let _ = match field.name() {
            "message" | EPOCH_FIELD => write!(self, "{value:?}"),
            name => write!(self, " {name}={value:?}"),
        };
    }
}

impl Write for Line {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        self.text.push_str(more);
        let most = if self.is_epoch { self.epoch_characters } else { LINE_CHARACTERS };
        if self.text.len() < most { Ok(()) } else { Err(fmt::Error) }
    }
}

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        let is_wanted =
            *metadata.level() <= Level::DEBUG || metadata.fields().field(EPOCH_FIELD).is_some();
        metadata.is_event() && metadata.target().starts_with("ledgerline") && is_wanted
    }

    fn event(&self, event: &Event) {
        let Listener { witness, name } = self;
        let epoch_characters = if witness.studies_epochs { usize::MAX } else { 80 };
        let mut line = Line { epoch_characters, ..Line::default() };
        event.record(&mut line);
        let Line { text, is_epoch, .. } = line;
        if is_epoch && name == super::backup::RESTORER {
            return;
        } else if is_epoch {
            let mut numbers = text.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse);
            let [epoch, time] = [(); 2].map(|()| numbers.next().expect("it names both"));
            let mut seen = witness.seen();
            seen.epochs.push((Epoch(epoch), LedgerTime(time), os::now()));
            // A node's name ends with its replica's number.
            let shard = name.trim_end_matches(|it: char| it.is_ascii_digit());
            if let Some((_, rest)) =
                text.split_once(", events: ").filter(|_| witness.studies_epochs)
                && seen.counted.insert((shard.into(), Epoch(epoch)))
            {
                let count = rest.split(',').next().and_then(|it| it.parse::<u64>().ok());
                seen.events_run += count.unwrap_or(0);
            }
            seen.newest_epoch = seen.newest_epoch.max(Epoch(epoch));
            drop(seen);
            let paths = USUAL_EPOCH
                .iter()
                .filter(|(words, _)| witness.studies_epochs && !text.contains(words));
            paths.for_each(|(_, what)| witness.note(what));
            return witness.say(format_args!("{name}: did epoch {epoch}"));
        }
        if FALSE_ALARMS.iter().any(|words| text.contains(words)) {
            let evidence = format!("{name} raises a false alarm: {text}");
            witness.conclude(Some(Failure { promise: Promise::Progress, evidence }));
        }
        if let Some((_, rest)) = text.split_once(SET_ASIDE) {
            let epoch = rest.split(' ').next().and_then(|epoch| epoch.parse().ok());
            let mut seen = witness.seen();
            seen.newest_set_aside = seen.newest_set_aside.max(epoch);
        }
        let paths = RARE_PATHS.iter().filter(|(words, _)| text.contains(words));
        paths.for_each(|(_, what)| witness.note(what));
        witness.say(format_args!("{name}: {text}"));
    }

    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
