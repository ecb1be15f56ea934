//! Poison events: those on which the application loops for ever, overflows its stack or aborts.
//!
//! 1. **Suspect.** Each job's thread shows which call it is in (`sentry`). A watchdog names a call
//!    that lasts, and a crash leaves a note for the next process (`crash`). Any other end of
//!    the process is traced to its call if it recurs (`deaths`). A replica that starts
//!    later *holds* a suspect: it gives up that job, and runs all that does not depend on it.
//! 2. **Fence.** `poison reject` opens a [`Case`] in the checkpoint store. A node that sees it
//!    drops its replica, and starts one that holds the call. Replicas talk only to those that know
//!    of as many cases, so nothing that was computed before the fence gets through it.
//! 3. **Judge.** The command hears every node's [`Testimony`], tries the [`Exhibit`] in a process
//!    of its own, and writes a [`Finding`]. Every replica reads the findings before it starts.

mod crash;
mod deaths;
mod sentry;
mod suspect;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_checkpoints::{Case, CheckpointStore, CheckpointStoreError, Finding, patiently};
use ledgerline_engine::{CallId, Report, Ruling};
use ledgerline_protocol::{Epoch, LaneId};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};
use tokio::time::sleep;

use self::deaths::Inquest;
use self::sentry::Hang;
pub(crate) use self::sentry::{Sentry, Tenure};
pub use self::suspect::Exhibit;
use self::suspect::{Cause, Suspect};

/// The kind of the alert that names a suspect.
pub const ALERT: &str = "poison_event";
/// What `/readyz` says meanwhile. It needs no token, and so tells nothing of the event.
pub const UNREADY: &str = "the application hangs or crashes on an event, which `status` names";
/// A call is suspected once the watchdog has found it still running on this many further checks, a
/// second apart. Checks are counted instead of time, so that a process that was paused suspects
/// nothing.
const PATIENCE_TICKS: u32 = 3;
const TICK: Duration = Duration::from_secs(1);
/// The command prompts nodes to look for cases. These are for the nodes that it misses.
const IDLE_POLL: Duration = Duration::from_secs(10);
const OPEN_POLL: Duration = Duration::from_millis(500);

/// A digest of this process's executable.
pub async fn build() -> Result<u64> {
    static BUILD: OnceCell<u64> = OnceCell::const_new();
    let read = async || anyhow::Ok(tokio::task::spawn_blocking(ledgerline_release::build).await??);
    BUILD.get_or_try_init(read).await.copied().context("cannot read this program's own file")
}

/// The event that a node's folder blames for its last crash, if any.
pub(crate) fn last_crash(dir: &Path) -> Option<Suspect<'static>> {
    crash::read_notes(dir).pop().or_else(|| deaths::read_suspects(dir).pop())
}

/// What a node can say in a case.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// The node's name.
    pub name: String,
    /// Its [`build`], once it has started a replica.
    pub build: Option<u64>,
    /// How many cases there were when its newest replica started. All before that one have ended.
    pub cases: usize,
    /// The calls that it suspects or holds, each with whether it holds it.
    pub suspects: Vec<(CallId, bool)>,
    /// Those of them on which it has overflowed its stack or aborted.
    #[serde(default)]
    pub crashes: Vec<CallId>,
    /// The open case's call, if its replica has come to that.
    pub exhibit: Option<Exhibit>,
    /// How far the process's earlier replicas got.
    pub before: Reach,
    /// How far the newest has got, while it runs.
    pub now: Option<Reach>,
}

/// How far replicas have got, and so what they may have let out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reach {
    /// The last epoch that a part of a checkpoint can have been made for.
    pub done: Epoch,
    /// For each lane, the last epoch whose results and HTTP answers have left.
    pub released: BTreeMap<LaneId, Epoch>,
    /// See [`Report::answered_earlier`].
    #[serde(default)]
    pub answered_earlier: Vec<(LaneId, Epoch)>,
}

impl Reach {
    fn extend(&mut self, report: &Report) {
        self.done = self.done.max(report.done);
        for &(lane, epoch) in &report.released {
            let released = self.released.entry(lane).or_default();
            *released = epoch.max(*released);
        }
    }

    pub(crate) fn of(report: &Report) -> Reach {
        let (done, answered_earlier) = (report.done, report.answered_earlier.clone());
        Reach { done, released: report.released.iter().copied().collect(), answered_earlier }
    }
}

/// What a process knows of poison events. It outlasts replicas.
#[derive(Default)]
pub struct Quarantine {
    state: Mutex<State>,
    prompt: Notify,
}

#[derive(Default)]
struct State {
    build: Option<u64>,
    cases: Vec<Case>,
    /// How many there were when the newest replica started.
    fence: usize,
    /// From the notes of earlier processes.
    crashes: Vec<Suspect<'static>>,
    /// From their marks, once a replica has started.
    inquest: Option<Inquest>,
    /// Calls that are still running in this one.
    hangs: Vec<Hang>,
    /// What the newest replica has held.
    held: BTreeMap<CallId, (Suspect<'static>, Exhibit)>,
    before: Reach,
}

impl State {
    fn open_case(&self) -> Option<CallId> {
        self.cases.last().filter(|case| case.finding.is_none()).map(|case| case.call)
    }

    fn suspects(&self) -> impl Iterator<Item = &Suspect<'static>> {
        let deaths = self.inquest.iter().flat_map(Inquest::suspects);
        deaths.chain(&self.crashes).chain(self.hangs.iter().map(|hang| &hang.suspect))
    }

    fn rulings(&self) -> BTreeMap<CallId, Ruling> {
        let suspected = self.suspects().filter(|it| !it.is_judged(&self.cases)).map(Suspect::call);
        let held = suspected.chain(self.open_case());
        let rejected = self.cases.iter().filter(|case| case.finding == Some(Finding::Poison));
        // Of two entries for a call, the later stays.
        held.map(|call| (call, Ruling::Hold))
            .chain(rejected.map(|case| (case.call, Ruling::Reject)))
            .collect()
    }
}

impl Quarantine {
    /// Reads the cases and the notes in `dir`, and makes the guard of a replica that is to start
    /// from `checkpoint`. The replica before it must have ended.
    pub async fn sentry(
        self: &Arc<Self>,
        (node, dir): (&str, &Path),
        tenure: Tenure,
        checkpoint: Epoch,
    ) -> Result<Arc<Sentry>> {
        let (build, checkpoint_store) = (build().await?, &tenure.checkpoint_store);
        if self.state.lock().build.is_none() {
            patiently(|| checkpoint_store.note_build(node, build, checkpoint)).await?;
        }
        patiently(|| self.read_cases(checkpoint_store)).await?;
        let state = &mut *self.state.lock();
        let scope = (tenure.ledger, tenure.configuration, build);
        let is_open = |suspect: &Suspect| {
            suspect.scope == scope
                && suspect.call().epoch > checkpoint
                && !suspect.is_judged(&state.cases)
        };
        state.crashes = crash::keep_notes(dir, is_open);
        let suspect = |glimpse, cases| {
            Suspect::new(Cause::Death, glimpse, &tenure.application, (scope, cases)).into_owned()
        };
        let inquest =
            state.inquest.get_or_insert_with(|| Inquest::open(dir, (scope, checkpoint), suspect));
        inquest.retain(is_open);
        let dirs = (dir, inquest.marks_folder(checkpoint).map(|folder| (folder, checkpoint)));
        state.hangs.extract_if(.., |hang| !is_open(&hang.suspect)).for_each(Hang::abandon);
        (state.build, state.fence) = (Some(build), state.cases.len());
        state.held.clear();
        Sentry::new(self.clone(), tenure, dirs, (scope, state.fence), state.rulings()).map(Arc::new)
    }

    /// How many cases there were when the newest replica started.
    pub(crate) fn fence(&self) -> usize {
        self.state.lock().fence
    }

    /// Watches a replica's calls and the cases. Returns once it must make way for another.
    pub async fn until_outdated(&self, sentry: &Sentry) {
        let watchdog = async {
            loop {
                sleep(TICK).await;
                let hangs = sentry.find_hangs();
                let state = &mut *self.state.lock();
                state.hangs.extend(hangs);
                state.hangs.retain(Hang::lasts);
                if let Some(inquest) = &mut state.inquest {
                    inquest.tick(|call| state.held.contains_key(&call));
                }
                if sentry.is_outdated(state.cases.len(), &state.rulings()) {
                    return;
                }
            }
        };
        tokio::select! {
            () = watchdog => {}
            () = self.until_a_hang_is_in_the_way(sentry) => {}
            never = self.follow_cases(sentry.checkpoint_store()) => match never {},
        }
        tracing::info!("replaying from the last checkpoint, for a poison event");
    }

    /// Another hanging call may occupy the thread that the open case needs. Restarting the replica
    /// frees it, as the replay holds that call back. But a call that has returned before is only
    /// slow, and the replay has to wait for it.
    async fn until_a_hang_is_in_the_way(&self, sentry: &Sentry) {
        loop {
            sleep(TICK).await;
            let calls: Vec<_> = {
                let state = self.state.lock();
                let hangs = state.hangs.iter().filter(|_| state.open_case().is_some());
                hangs.map(|it| it.suspect.call()).filter(|&it| !sentry.has_ruling_on(it)).collect()
            };
            for call in calls {
                if matches!(sentry.checkpoint_store().has_finished(call).await, Ok(false)) {
                    return;
                }
            }
        }
    }

    async fn follow_cases(&self, checkpoint_store: &CheckpointStore) -> Infallible {
        let mut poller = checkpoint_store.poller();
        loop {
            let is_open = self.state.lock().open_case().is_some();
            tokio::select! {
                () = self.prompt.notified() => {}
                () = sleep(OPEN_POLL), if is_open => {}
                () = poller.next(IDLE_POLL) => {}
            }
            if let Err(error) = self.read_cases(checkpoint_store).await {
                poller.repeat();
                tracing::debug!(%error, "cannot look for verdicts on poison events");
            }
        }
    }

    async fn read_cases(
        &self,
        checkpoint_store: &CheckpointStore,
    ) -> Result<(), CheckpointStoreError> {
        let known = self.state.lock().cases.clone();
        let cases = checkpoint_store.cases(&known).await?;
        self.state.lock().cases = cases;
        Ok(())
    }

    /// Has the node look for cases, and says what it knows so far, apart from its name and progress.
    pub fn testify(&self) -> Testimony {
        self.prompt.notify_one();
        let state = self.state.lock();
        let running = state.suspects().map(|suspect| (suspect.call(), false));
        Testimony {
            build: state.build,
            cases: state.fence,
            suspects: state.held.keys().map(|&call| (call, true)).chain(running).collect(),
            crashes: state.crashes.iter().map(Suspect::call).collect(),
            exhibit: state.open_case().and_then(|call| Some(state.held.get(&call)?.1.clone())),
            before: state.before.clone(),
            ..Testimony::default()
        }
    }

    /// One alert for each event after the `complete` checkpoint that is suspected or held.
    pub fn alerts(&self, complete: Epoch) -> Vec<Alert> {
        let state = self.state.lock();
        let all = state.held.values().map(|(suspect, _)| suspect).chain(state.suspects());
        let open = all.filter(|it| it.call().epoch > complete && !it.is_judged(&state.cases));
        let by_event: BTreeMap<_, _> = open.map(|it| (it.call().to_string(), it)).collect();
        let alert = |(subject, suspect): (String, &Suspect)| Alert {
            kind: ALERT.into(),
            subject,
            message: suspect.with_payload(),
        };
        by_event.into_iter().map(alert).collect()
    }
}
