//! Guarding one replica's calls of the application.
//!
//! Before a call, its thread stores a few words that only it writes, with no lock and no clock.
//! Others read them once a second, or when the process crashes.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_checkpoints::{self as checkpoint_store, CheckpointStore, Sample};
use ledgerline_engine::{Call, CallId, Finished, Guard, Job, Report, Ruling};
use ledgerline_protocol::Epoch;
use parking_lot::Mutex;

use super::crash::{self, NoteFile, SignalStack};
use super::deaths::Mark;
use super::suspect::{Cause, Exhibit, Glimpse, Scope, Suspect, WORDS};
use super::{PATIENCE_TICKS, Quarantine, TICK};
use crate::samples::Samples;

/// What a replica runs, and where its cases are.
pub struct Tenure {
    pub ledger: u64,
    pub configuration: u32,
    pub application: Arc<Application>,
    pub checkpoint_store: CheckpointStore,
    pub samples: Arc<Samples>,
}

pub struct Sentry {
    quarantine: Arc<Quarantine>,
    tenure: Tenure,
    pub(super) notes: NoteFile,
    scope: Scope,
    /// How many cases there were when the replica started. Its peers must know of as many.
    pub cases: usize,
    /// They never change: other rulings take another replica.
    rulings: BTreeMap<CallId, Ruling>,
    watched: Mutex<Vec<Watched>>,
    /// Where it marks its calls, if it does, and the checkpoint that it has to get past.
    marks: Option<(PathBuf, Epoch)>,
    is_marking: AtomicBool,
}

/// Where one thread shows its call. It shares no cache line with another's.
#[derive(Default)]
#[repr(align(128))]
struct Slot {
    /// Counts the starts and ends of calls, so it is odd during one.
    steps: AtomicU64,
    glimpse: [AtomicU64; WORDS],
    /// The value of `steps` during the last call that was suspected.
    suspected: AtomicU64,
}

impl Slot {
    fn glimpse(&self) -> Glimpse {
        Glimpse::from_words(self.glimpse.each_ref().map(|word| word.load(Relaxed)))
    }
}

/// A slot as the watchdog last saw it.
struct Watched {
    slot: Arc<Slot>,
    thread: ThreadId,
    steps: u64,
    ticks: u32,
}

/// A suspected call, and the thread that is in it.
pub(super) struct Hang {
    pub suspect: Suspect<'static>,
    slot: Arc<Slot>,
    thread: ThreadId,
    steps: u64,
}

impl Hang {
    pub fn lasts(&self) -> bool {
        self.slot.steps.load(Acquire) == self.steps
    }

    /// A thread cannot be ended from outside, so this one gets only the CPU that no other wants.
    pub fn abandon(self) {
        if self.lasts() {
            let call = self.suspect.call();
            tracing::warn!("a thread stays in event {call}; restart this node when it suits you");
            #[cfg(target_os = "linux")]
            let _ = rustix::process::setpriority_process(self.thread, 19);
        }
    }
}

type ThreadId = Option<rustix::process::Pid>;

fn this_thread() -> ThreadId {
    #[cfg(target_os = "linux")]
    return Some(rustix::thread::gettid());
    #[cfg(not(target_os = "linux"))]
    None
}

impl Sentry {
    pub(super) fn new(
        quarantine: Arc<Quarantine>,
        tenure: Tenure,
        (dir, marks): (&Path, Option<(PathBuf, Epoch)>),
        (scope, cases): (Scope, usize),
        rulings: BTreeMap<CallId, Ruling>,
    ) -> Result<Sentry> {
        let (notes, watched) = (NoteFile::new(dir)?, Mutex::default());
        let is_marking = marks.is_some().into();
        Ok(Sentry { quarantine, tenure, notes, scope, cases, rulings, watched, marks, is_marking })
    }

    /// Runs a job, unless it comes to a call that is held. The thread must serve no other replica.
    pub fn run(&self, job: Job) -> Option<Finished> {
        type Own = (Arc<Slot>, Option<Mark>, SignalStack);
        thread_local!(static OWN: OnceCell<Own> = const { OnceCell::new() });
        OWN.with(|own| {
            let (slot, mark, _) = own.get_or_init(|| {
                let (slot, thread) = (Arc::<Slot>::default(), this_thread());
                self.watched.lock().push(Watched {
                    slot: slot.clone(),
                    thread,
                    steps: 0,
                    ticks: 0,
                });
                let mark = self.marks.as_ref().and_then(|(folder, _)| Mark::create(folder));
                (slot, mark, SignalStack::install())
            });
            let mark = mark.as_ref().filter(|_| self.is_marking.load(Relaxed));
            let post = Post { sentry: self, slot, mark, taken: RefCell::default() };
            crash::noting(&post, || job.run_guarded(&post))
        })
    }

    /// A checkpoint is complete. Marking calls is slow, and ends once the ledger has moved on.
    pub fn note_complete(&self, checkpoint: Epoch) {
        self.tenure.samples.save_soon(checkpoint);
        if self.marks.as_ref().is_some_and(|(_, start)| checkpoint > *start) {
            self.is_marking.store(false, Relaxed);
        }
    }

    /// The replica has ended, with this as its last report.
    pub fn note_end(&self, report: &Report) {
        self.quarantine.state.lock().before.extend(report);
    }

    pub(super) fn checkpoint_store(&self) -> &CheckpointStore {
        &self.tenure.checkpoint_store
    }

    pub(super) fn has_ruling_on(&self, call: CallId) -> bool {
        self.rulings.contains_key(&call)
    }

    /// Whether there is a new case, or a call that this replica holds may go on.
    pub(super) fn is_outdated(&self, cases: usize, rulings: &BTreeMap<CallId, Ruling>) -> bool {
        let is_lifted = |(call, own): (&CallId, &Ruling)| rulings.get(call) != Some(own);
        cases != self.cases || self.rulings.iter().any(is_lifted)
    }

    /// Takes the watchdog's next look, and returns the calls that have now lasted too long.
    pub(super) fn find_hangs(&self) -> Vec<Hang> {
        let look = |watched: &mut Watched| {
            let (steps, glimpse) = (watched.slot.steps.load(Acquire), watched.slot.glimpse());
            let is_same = std::mem::replace(&mut watched.steps, steps) == steps && steps % 2 == 1;
            watched.ticks = if is_same { watched.ticks.saturating_add(1) } else { 0 };
            (watched.ticks == PATIENCE_TICKS).then(|| {
                watched.slot.suspected.store(steps, Relaxed);
                let suspect = self.suspect(Cause::Hang, glimpse).into_owned();
                tracing::error!("{suspect}");
                Hang { suspect, slot: watched.slot.clone(), thread: watched.thread, steps }
            })
        };
        self.watched.lock().iter_mut().filter_map(look).collect()
    }

    fn suspect(&self, cause: Cause, glimpse: Glimpse) -> Suspect<'_> {
        Suspect::new(cause, glimpse, &self.tenure.application, (self.scope, self.cases))
    }

    /// Whether a later attempt at the event is the suspect. Only that one has the rows to try it on.
    #[cold]
    fn precedes_suspect(&self, call: &Call) -> bool {
        let state = self.quarantine.state.lock();
        let mut own = state.suspects().filter(|suspect| suspect.call() == call.id);
        call.attempt.is_some_and(|it| own.any(|suspect| suspect.glimpse.round() > it.round.into()))
    }

    #[cold]
    fn hold(&self, call: &Call) {
        let held = self.suspect(Cause::Held, Glimpse::of(call)).into_owned();
        let exhibit = Exhibit::of(call, self.tenure.application.version());
        let mut state = self.quarantine.state.lock();
        // A job can outlast its replica, and must not change the state of the replica that came
        // after.
        if state.fence == self.cases {
            let known = state.suspects().find(|suspect| suspect.call() == call.id);
            tracing::warn!("holding an event back: {}", known.unwrap_or(&held));
            state.held.insert(call.id, (held, exhibit));
        }
    }

    /// Records in the checkpoint store that a slow call has returned, before its outcome leaves
    /// this thread. Otherwise a call that is merely slow could fail its trial and be rejected after
    /// its result was out.
    ///
    /// Returns whether a case has been opened meanwhile. That case's command may have looked before
    /// the record was written, or may have given up on this node.
    #[cold]
    fn note_finished(&self, call: CallId) -> bool {
        tracing::info!("the application has returned from event {call} after all");
        let note = async || {
            self.checkpoint_store().note_finished(call).await?;
            self.checkpoint_store().cases(&[]).await
        };
        loop {
            match checkpoint_store::block_on(note()) {
                Ok(cases) => return cases.len() != self.cases,
                Err(error) => tracing::warn!("event {call} waits until that is recorded: {error}"),
            }
            std::thread::sleep(TICK);
        }
    }
}

/// One thread's guard.
pub(super) struct Post<'a> {
    pub sentry: &'a Sentry,
    slot: &'a Slot,
    mark: Option<&'a Mark>,
    /// The samples of the call that it is in.
    taken: RefCell<Vec<Sample>>,
}

impl Post<'_> {
    /// Lets the watchdog and the handler of crashes see a call that is about to be made.
    #[inline]
    fn show(&self, call: &Call) {
        let Post { sentry, slot, mark, .. } = self;
        mark.inspect(|mark| mark.set(Glimpse::of(call), sentry.cases));
        Glimpse::write(call, |index, word| slot.glimpse[index].store(word, Relaxed));
        slot.steps.store(slot.steps.load(Relaxed) + 1, Release);
    }

    /// The call that the thread is in, if any.
    pub fn culprit(&self) -> Option<Suspect<'_>> {
        let is_calling = self.slot.steps.load(Acquire) % 2 == 1;
        is_calling.then(|| self.sentry.suspect(Cause::Crash, self.slot.glimpse()))
    }
}

impl Guard for Post<'_> {
    fn enter(&self, call: &Call) -> Ruling {
        let Post { sentry, taken, .. } = self;
        let ruling = match sentry.rulings.get(&call.id) {
            Some(Ruling::Hold) if sentry.precedes_suspect(call) => Ruling::Run,
            ruling => ruling.copied().unwrap_or(Ruling::Run),
        };
        match ruling {
            Ruling::Run => {
                if !call.attempt.is_some_and(|attempt| attempt.is_scout) {
                    sentry.tenure.samples.consider(call, &mut taken.borrow_mut());
                }
                self.show(call);
            }
            Ruling::Hold => sentry.hold(call),
            Ruling::Reject => {}
        }
        ruling
    }

    fn enter_ahead(&self, call: &Call) -> bool {
        let is_free = !self.sentry.has_ruling_on(call.id);
        if is_free {
            self.show(call);
        }
        is_free
    }

    fn show_round(&self, round: u32) {
        if self.slot.steps.load(Relaxed) % 2 == 1 {
            self.slot.glimpse[Glimpse::ROUND].store(round.into(), Relaxed);
            self.mark.inspect(|mark| mark.set(self.slot.glimpse(), self.sentry.cases));
        }
    }

    fn held_calls(&self) -> Vec<CallId> {
        let held = self.sentry.rulings.iter().filter(|(_, ruling)| **ruling == Ruling::Hold);
        held.map(|(&call, _)| call).collect()
    }

    fn leave(&self) -> bool {
        let steps = self.slot.steps.load(Relaxed);
        self.slot.steps.store(steps + 1, Release);
        self.mark.inspect(|mark| mark.clear());
        while let Some(sample) = self.taken.borrow_mut().pop() {
            self.sentry.tenure.samples.keep(sample);
        }
        let is_fenced = self.slot.suspected.load(Relaxed) == steps
            && self.sentry.note_finished(self.slot.glimpse().call());
        if is_fenced {
            self.sentry.quarantine.prompt.notify_one();
        }
        !is_fenced
    }
}
