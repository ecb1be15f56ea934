//! Certificates and secrets that follow their files, so that renewing them takes no restart.
//!
//! One thread reads every such file twice a second, by its path. So it makes no difference whether
//! a file is written over, renamed into place, or behind a symlink that is swapped. A change is
//! taken once two looks in a row have found the same bytes, and only if it loads. Until then the
//! old value stays in use, and the [`report`] says why.
//!
//! A process keeps one value for each use of some files, for as long as it lives. So whatever asks
//! for it again in the middle of a renewal gets the last good one.

use std::any::Any;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

static WATCHED: Mutex<BTreeMap<String, Arc<dyn Watched>>> = Mutex::new(BTreeMap::new());
static RENEWALS: AtomicU64 = AtomicU64::new(0);

/// A value that was made from files, and is made again when they change. Clones share it.
pub struct Renewed<T>(Arc<Entry<T>>);

/// When the certificates that were taken from a file are valid, in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Validity {
    /// The file.
    pub file: PathBuf,
    /// When they expire.
    pub not_after: i64,
    /// When the one that expires then began.
    pub not_before: i64,
}

/// What this process uses, and what it could not.
#[derive(Debug, Default)]
pub struct Report {
    /// The certificates in use, which may be older than those in their files.
    pub certificates: Vec<Validity>,
    /// By the files' names, why what they now hold is not used.
    pub refusals: BTreeMap<String, String>,
}

/// Makes a value from its files, given the one in use unless it is the first.
type Load<T> = dyn Fn(Option<&T>) -> Result<(T, Vec<Validity>)> + Send + Sync;

struct Entry<T> {
    files: Vec<PathBuf>,
    load: Box<Load<T>>,
    current: RwLock<Arc<T>>,
    state: Mutex<State<T>>,
}

struct State<T> {
    /// The digest of the files that the value was made from.
    loaded: u64,
    /// The same at the last look.
    seen: u64,
    certificates: Vec<Validity>,
    /// Why the files cannot be loaded.
    refusal: Option<String>,
    /// The last value that the other end has accepted.
    proven: Option<Arc<T>>,
    /// Why the other end has refused a later one.
    rejection: Option<String>,
}

trait Watched: Any + Send + Sync {
    fn look(&self);
    fn describe(&self, report: &mut Report);
}

impl<T: Send + Sync + 'static> Renewed<T> {
    /// Loads a secret from `files`, unless this process has already for the same `purpose`.
    /// That must tell apart any two calls that would load other values from the same files.
    pub fn secret(
        purpose: &str,
        files: Vec<PathBuf>,
        load: impl Fn() -> Result<T> + Send + Sync + 'static,
    ) -> Result<Renewed<T>> {
        Self::successive(purpose, files, move |_| load())
    }

    /// As [`Self::secret`], for a `load` that judges a renewal by the value in use.
    pub fn successive(
        purpose: &str,
        files: Vec<PathBuf>,
        load: impl Fn(Option<&T>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Renewed<T>> {
        Self::watch(purpose, files, move |in_use| Ok((load(in_use)?, Vec::new())))
    }

    pub(crate) fn watch(
        purpose: &str,
        files: Vec<PathBuf>,
        load: impl Fn(Option<&T>) -> Result<(T, Vec<Validity>)> + Send + Sync + 'static,
    ) -> Result<Renewed<T>> {
        let (name, mut watched) = (format!("{purpose} {files:?}"), WATCHED.lock());
        let known = watched.get(&name).map(|it| it.clone() as Arc<dyn Any + Send + Sync>);
        if let Some(entry) = known.and_then(|it| it.downcast().ok()) {
            return Ok(Renewed(entry));
        }
        let loaded = digest(&files);
        let (value, certificates) = load(None)?;
        let (refusal, proven, rejection) = (None, None, None);
        let state = State { loaded, seen: loaded, certificates, refusal, proven, rejection };
        let (current, state) = (RwLock::new(Arc::new(value)), Mutex::new(state));
        let entry = Arc::new(Entry { files, load: Box::new(load), current, state });
        if watched.is_empty() {
            let thread = std::thread::Builder::new().name("renewals".into());
            thread.spawn(keep_looking).context("cannot start the thread that watches secrets")?;
        }
        watched.insert(name, entry.clone());
        Ok(Renewed(entry))
    }
}

impl<T> Renewed<T> {
    /// The newest value that could be loaded. It reads no file.
    pub fn current(&self) -> Arc<T> {
        self.0.current.read().clone()
    }

    /// The last value that the other end has accepted.
    pub fn accepted(&self) -> Option<Arc<T>> {
        self.0.state.lock().proven.clone()
    }

    /// Notes that the other end has accepted this value.
    pub fn note_accepted(&self, value: &Arc<T>) {
        let mut state = self.0.state.lock();
        state.rejection.take_if(|_| Arc::ptr_eq(value, &self.current()));
        state.proven = Some(value.clone());
    }

    /// Notes that the other end has refused this value. Returns an earlier one that it has accepted.
    pub fn note_refused(&self, value: &Arc<T>, why: &str) -> Option<Arc<T>> {
        let mut state = self.0.state.lock();
        let earlier = state.proven.clone().filter(|it| !Arc::ptr_eq(it, value))?;
        if state.rejection.replace(why.to_owned()).is_none() {
            self.0.warn(why);
        }
        Some(earlier)
    }
}

impl<T> Clone for Renewed<T> {
    fn clone(&self) -> Self {
        Renewed(self.0.clone())
    }
}

impl<T> std::fmt::Debug for Renewed<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Renewed").field(&self.0.files).finish()
    }
}

impl<T> Entry<T> {
    fn names(&self) -> String {
        Vec::from_iter(self.files.iter().map(|it| it.display().to_string())).join(", ")
    }

    fn warn(&self, why: &str) {
        tracing::warn!("what was read earlier from {} stays in use: {why}", self.names());
    }
}

impl<T: Send + Sync + 'static> Watched for Entry<T> {
    fn look(&self) {
        let seen = digest(&self.files);
        {
            let mut state = self.state.lock();
            let is_settled = std::mem::replace(&mut state.seen, seen) == seen;
            if seen == state.loaded {
                state.refusal = None;
                return;
            }
            if !is_settled {
                return;
            }
        }
        // A refused change is tried at every look, since a certificate may only be early.
        let in_use = self.current.read().clone();
        let outcome = (self.load)(Some(&in_use));
        if digest(&self.files) != seen {
            return;
        }
        let mut state = self.state.lock();
        match outcome {
            Ok((value, certificates)) => {
                *self.current.write() = Arc::new(value);
                (state.loaded, state.certificates) = (seen, certificates);
                (state.refusal, state.rejection) = (None, None);
                RENEWALS.fetch_add(1, Relaxed);
                tracing::info!("now using the renewed {}", self.names());
            }
            Err(error) => {
                let why = format!("{error:#}");
                if state.refusal.replace(why.clone()).is_none() {
                    self.warn(&why);
                }
            }
        }
    }

    fn describe(&self, report: &mut Report) {
        let state = self.state.lock();
        report.certificates.extend_from_slice(&state.certificates);
        let why = state.refusal.clone().or_else(|| state.rejection.clone());
        report.refusals.extend(why.map(|why| (self.names(), why)));
    }
}

/// Describes everything that this process has loaded. It reads no file.
pub fn report() -> Report {
    let mut report = Report::default();
    all().iter().for_each(|it| it.describe(&mut report));
    // A file that has several uses counts with its earliest expiry.
    report.certificates.sort();
    report.certificates.dedup_by(|later, earlier| later.file == earlier.file);
    report
}

/// How many renewals this process has taken. Whatever holds a copy of a value is stale once it rises.
pub fn count() -> u64 {
    RENEWALS.load(Relaxed)
}

fn all() -> Vec<Arc<dyn Watched>> {
    WATCHED.lock().values().cloned().collect()
}

fn keep_looking() {
    loop {
        std::thread::sleep(LOOK_INTERVAL);
        all().iter().for_each(|it| it.look());
    }
}

/// A pipe is not read, as that would use it up or wait for a writer.
fn digest(files: &[PathBuf]) -> u64 {
    let of_file = |path: &PathBuf| {
        let bytes = path.is_file().then(|| std::fs::read(path).ok()).flatten();
        bytes.map_or(0, |it| xxh3_64(&it)).to_le_bytes()
    };
    xxh3_64(Vec::from_iter(files.iter().map(of_file)).as_flattened())
}
