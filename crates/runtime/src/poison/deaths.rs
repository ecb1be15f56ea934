//! Naming the event on which the process ends without a chance to say so: it exits, is killed for
//! lack of memory, or crashes in foreign code.
//!
//! A process that starts from the same checkpoint as the one before it *marks* each call in a file,
//! until the next checkpoint. A mark that it leaves behind counts as a death in that call. But anyone
//! may kill a node at any moment. So it takes two deaths to make a suspect, and that is held only
//! for a while, in which an operator can have it tried. Then it runs again.
//!
//! ```text
//! calls/deaths.json   where the last process started, and the calls in which processes have ended
//! calls/N.mark        the call that thread N is in, after a byte that says whether it still is
//! ```
//!
//! Nothing here is synced, and errors are ignored. A loss costs more deaths, or one more hold.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_engine::CallId;
use ledgerline_protocol::Epoch;
use ledgerline_support::{Versioned, check_version};
use serde::{Deserialize, Serialize};

use super::suspect::{Glimpse, Scope, Suspect, WORDS};

const FOLDER: &str = "calls";
const VERSION: u32 = 1;
const RECORD_FILE: &str = "deaths.json";
/// For how many of the watchdog's ticks a call is held after so many deaths in it, or more.
const HOLD_TICKS: [u32; 6] = [0, 0, 10, 20, 40, 80];
/// Each death adds a call for each thread at most.
const MOST_CALLS: usize = 256;

#[derive(Serialize, Deserialize)]
struct Record {
    scope: Scope,
    checkpoint: Epoch,
    /// The call with the latest death is last.
    calls: Vec<Deaths>,
}

#[derive(Serialize, Deserialize)]
struct Deaths {
    suspect: Suspect<'static>,
    count: usize,
    /// For how long it is still to be held.
    ticks: u32,
}

impl Record {
    fn read(folder: &Path) -> Option<Record> {
        let json = fs::read(folder.join(RECORD_FILE)).ok()?;
        check_version(&json, VERSION).ok()?;
        serde_json::from_slice(&json).ok()
    }

    fn suspects(&self) -> impl Iterator<Item = &Suspect<'static>> {
        self.calls.iter().filter(|it| it.ticks > 0).map(|it| &it.suspect)
    }

    fn count(&mut self, suspect: Suspect<'static>) {
        let known = self.calls.extract_if(.., |it| it.suspect.call() == suspect.call());
        let count = 1 + known.map(|it| it.count).sum::<usize>();
        let ticks = HOLD_TICKS[count.min(HOLD_TICKS.len() - 1)];
        self.calls.push(Deaths { suspect, count, ticks });
        self.calls.drain(..self.calls.len().saturating_sub(MOST_CALLS));
    }
}

/// The suspects that are on record in a node's folder.
pub(super) fn read_suspects(dir: &Path) -> Vec<Suspect<'static>> {
    Record::read(&dir.join(FOLDER)).iter().flat_map(Record::suspects).cloned().collect()
}

/// What a process has found out about the ends of those before it.
pub(super) struct Inquest {
    folder: PathBuf,
    record: Record,
    /// Whether the process before it got to no later checkpoint.
    is_stuck: bool,
}

impl Inquest {
    /// Counts the marks in the node's folder. `suspect` is given each one's call, and how many cases
    /// its replica knew of.
    pub fn open(
        dir: &Path,
        (scope, checkpoint): (Scope, Epoch),
        suspect: impl Fn(Glimpse, usize) -> Suspect<'static>,
    ) -> Inquest {
        let folder = dir.join(FOLDER);
        let before = Record::read(&folder).filter(|it| it.scope == scope);
        let is_stuck = before.as_ref().is_some_and(|it| it.checkpoint == checkpoint);
        let mut marks = take_marks(&folder);
        marks.retain(|_| before.is_some());
        // Replicas of one process may have left two threads in the same call.
        marks.sort_by_key(|(glimpse, cases)| (glimpse.call(), usize::MAX - cases));
        marks.dedup_by_key(|(glimpse, _)| glimpse.call());
        let mut record = Record { scope, checkpoint, calls: before.map_or(vec![], |it| it.calls) };
        marks.into_iter().for_each(|(glimpse, cases)| record.count(suspect(glimpse, cases)));
        let inquest = Inquest { folder, record, is_stuck };
        inquest.save();
        inquest
    }

    fn save(&self) {
        let (path, new) = (self.folder.join(RECORD_FILE), self.folder.join("deaths.new"));
        let record = Versioned { version: VERSION, content: &self.record };
        let bytes = serde_json::to_vec(&record).expect("it has only plain values");
        let _ = fs::create_dir(&self.folder);
        let _ = fs::write(&new, bytes).and_then(|()| fs::rename(new, path));
    }

    /// Where a replica that starts from `checkpoint` is to mark its calls, if it is.
    pub fn marks_folder(&self, checkpoint: Epoch) -> Option<PathBuf> {
        (self.is_stuck && checkpoint == self.record.checkpoint).then(|| self.folder.clone())
    }

    /// The calls that are to be held for now.
    pub fn suspects(&self) -> impl Iterator<Item = &Suspect<'static>> {
        self.record.suspects()
    }

    /// Forgets the deaths in calls that no longer matter.
    pub fn retain(&mut self, matters: impl Fn(&Suspect) -> bool) {
        if self.record.calls.extract_if(.., |it| !matters(&it.suspect)).count() > 0 {
            self.save();
        }
    }

    /// A tick has passed. It counts only for the calls that the replay has come to.
    pub fn tick(&mut self, is_held: impl Fn(CallId) -> bool) {
        let mut has_lifted = false;
        for it in self.record.calls.iter_mut().filter(|it| it.ticks > 0) {
            it.ticks -= u32::from(is_held(it.suspect.call()));
            has_lifted |= it.ticks == 0;
        }
        if has_lifted {
            self.save();
        }
    }
}

/// Reads and deletes the marks of the calls that have not returned.
fn take_marks(folder: &Path) -> Vec<(Glimpse, usize)> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let take = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap_or_default();
        // A mark that stays would count again at each start.
        fs::remove_file(path).ok()?;
        let (&1, words) = bytes.split_first()? else { return None };
        let words: &[[u8; 8]; 1 + WORDS] = words.as_chunks().0.try_into().ok()?;
        let [cases, glimpse @ ..] = words.map(u64::from_le_bytes);
        Some((Glimpse(glimpse), cases as usize))
    };
    paths.filter(|path| path.extension().is_some_and(|it| it == "mark")).filter_map(take).collect()
}

/// One thread's mark. It is written and not mapped, since a failing disk kills a process that
/// writes to a mapped file.
pub(super) struct Mark(File);

impl Mark {
    pub fn create(folder: &Path) -> Option<Mark> {
        static NUMBER: AtomicU64 = AtomicU64::new(0);
        let path = folder.join(format!("{}.mark", NUMBER.fetch_add(1, Relaxed)));
        File::create(path).ok().map(Mark)
    }

    #[cold]
    pub fn set(&self, Glimpse(words): Glimpse, cases: usize) {
        let mut bytes = [1; 1 + 8 * (1 + WORDS)];
        let places = bytes[1..].as_chunks_mut().0.iter_mut();
        let words = [cases as u64].into_iter().chain(words);
        places.zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        let _ = self.0.write_at(&bytes, 0);
    }

    #[cold]
    pub fn clear(&self) {
        let _ = self.0.write_at(&[0], 0);
    }
}
