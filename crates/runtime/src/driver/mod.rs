//! The engine's thread: it gives the replica its inputs and the time, and hands out its outputs.
//!
//! The thread sleeps only when the replica has nothing to do. Everything that it hands out goes
//! into a queue, so no disk, socket or client can hold it up, unless memory is running out.

mod copiers;
mod copying;
mod imager;
mod lease_gate;
mod pool;
mod salvage;
mod slow_epochs;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, RecvError, TryRecvError, select_biased};
use ledgerline_checkpoints::CheckpointStoreError;
use ledgerline_engine::{
    Fetch, Input, Job, MeshCommand, Output, Replica, Report, Stop, TimerSearch,
};
use ledgerline_mesh::Mesh;
use ledgerline_protocol::Epoch;
use ledgerline_state::StateStore;
use ledgerline_support::Inputs;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub(crate) use self::copiers::Copiers;
use self::lease_gate::LeaseGate;
use self::pool::Pool;
pub use self::slow_epochs::SlowEpochs;
use crate::MemoryGauge;
use crate::calendar::Timekeeper;
use crate::checkpoint::Checkpointer;
use crate::gateway::Gateway;
use crate::log::Log;
use crate::poison::Sentry;
use crate::schemas::SchemaFinder;
use crate::spill::Spiller;

/// The replica is polled after at most this many inputs, so that a flood of them does not delay the
/// first.
const INPUTS_PER_POLL: usize = 32;
/// A fetch of this many bytes means that rows are large, since a fetch has about a thousand keys at
/// most.
const LARGE_FETCH_BYTES: usize = 2 << 20;
/// The hub runs so many jobs at once for each executor that the memory allows, and so up to 24.
const HUB_JOBS_PER_EXECUTOR: usize = 3;
/// While the replica waits for room, it answers questions this often.
const ROOM_POLL: Duration = Duration::from_millis(20);
/// It tries a disk that has refused writes this often.
const FULL_DISK_POLL: Duration = Duration::from_millis(200);
/// What fills that disk may be its own files, which a newer checkpoint has made needless. So after
/// this long it drops them all, by a state sync.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(30);

/// Where a replica's outputs go.
pub(crate) struct Shell {
    pub gateway: Arc<Gateway>,
    pub log: Arc<Log>,
    /// `None` for an embedded ledger.
    pub mesh: Option<Arc<Mesh>>,
    /// The commands of the replica's present step, which the mesh gets together.
    pub for_mesh: Vec<MeshCommand>,
    pub checkpointer: Checkpointer,
    pub workers: Workers,
    pub memory: MemoryGauge,
    pub spiller: Arc<Spiller>,
    pub state_store: Arc<StateStore>,
    pub slow_epochs: SlowEpochs,
    pub copiers: Copiers,
    /// It ends with the replica.
    pub _topics_upkeep: JoinSet<()>,
    pub timekeeper: Timekeeper,
    pub schemas: SchemaFinder,
}

/// The threads for a replica's jobs and fetches.
pub(crate) struct Workers {
    large_jobs: Pool<Job>,
    other_jobs: Pool<Job>,
    reads: Pool<StoreRead>,
    sentry: Arc<Sentry>,
}

/// What a replica asks of the state store.
enum StoreRead {
    Fetch(Fetch),
    Timers(TimerSearch),
}

impl Workers {
    pub fn start(
        cores: usize,
        executors: usize,
        state_store: Arc<StateStore>,
        memory: MemoryGauge,
        sentry: Arc<Sentry>,
        inputs: &Inputs,
    ) -> Result<Workers> {
        let (guard, halves) = (sentry.clone(), inputs.clone());
        let run = move |mut job: Job| loop {
            let Some(mut finished) = guard.run(job) else { return Ok(None) };
            let Some(sequel) = finished.take_sequel() else {
                return Ok(Some(Input::Finished(finished)));
            };
            halves.send(Input::Finished(finished));
            job = sequel;
        };
        let fetch = move |read| {
            let fetch = match read {
                StoreRead::Fetch(fetch) => fetch,
                StoreRead::Timers(search) => {
                    return Ok(Some(Input::TimersFound(state_store.find_timers(search)?)));
                }
            };
            let fetched = state_store.fetch(&fetch)?;
            if fetched.bytes() >= LARGE_FETCH_BYTES {
                memory.note_large_rows();
            }
            Ok(Some(Input::Fetched(fetched)))
        };
        let most_jobs = HUB_JOBS_PER_EXECUTOR * executors;
        Ok(Workers {
            large_jobs: Pool::start("large-job", cores.min(executors), inputs, run.clone())?,
            other_jobs: Pool::start("job", cores.min(most_jobs), inputs, run)?,
            // A fetch may wait for the disk, so there are more of these than cores.
            reads: Pool::start("fetch", (cores * 2).clamp(4, 16), inputs, fetch)?,
            sentry,
        })
    }
}

/// Why a replica ended, if not by an error of the shell.
pub(crate) enum Ending {
    /// Nobody is left to ask for its reports: the node is shutting down.
    Dismissed,
    /// It is too far behind, and must start again from the newest checkpoint.
    StateSync {
        /// As [`Replica::regroups`].
        regroups: bool,
    },
    /// The order log shows that a later configuration has begun.
    Superseded,
    /// It can't go on. The checkpoint that it stored last is the newest that it can vouch for.
    Stop(Stop, Epoch),
}

/// One replica, and all that it is connected to.
pub(crate) struct Driver {
    replica: Replica,
    /// The last checkpoint that it knows to be stored.
    stored: Epoch,
    started: Instant,
    inputs: Receiver<Result<Input>>,
    questions: Receiver<oneshot::Sender<Report>>,
    shell: Shell,
}

impl Driver {
    /// The replica runs for as long as `questions` has a sender. Its time must start at zero.
    pub fn new(
        replica: Replica,
        stored: Epoch,
        inputs: Receiver<Result<Input>>,
        questions: Receiver<oneshot::Sender<Report>>,
        shell: Shell,
    ) -> Driver {
        Driver { replica, stored, started: Instant::now(), inputs, questions, shell }
    }

    /// Drives the replica on a thread of its own. Once this returns, the shell has been dropped.
    /// The epoch is the last that the replica has [vouched](Replica::vouched) for.
    pub async fn run(self) -> Result<(Ending, Epoch)> {
        let (sender, ending) = oneshot::channel();
        let runtime = tokio::runtime::Handle::current();
        let drive = move || {
            let _may_spawn_tasks = runtime.enter();
            drop(sender.send(self.drive()));
        };
        let thread = std::thread::Builder::new().name("engine".into());
        thread.spawn(drive).context("could not start the engine's thread")?;
        ending.await.ok().context("the engine panicked. This is a bug; restart the node")?
    }

    fn drive(mut self) -> Result<(Ending, Epoch)> {
        let ending = self.drive_to_end();
        self.shell.workers.sentry.note_end(&self.replica.report());
        let vouched = self.replica.vouched();
        self.shell.state_store.take_back_all(self.replica.into_tables());
        Ok((ending?, vouched))
    }

    /// Tells the replica which tables should be resident, and how much room they have.
    fn review_tables(&mut self) {
        let Shell { state_store, copiers, .. } = &self.shell;
        for input in state_store.review_tables(self.stored, |it| self.replica.resident_bytes(it)) {
            self.replica.handle(input, self.started.elapsed());
        }
        copiers.note_stored(self.stored, state_store.newest());
    }

    /// Holds the replica while its memory is being freed. A slow disk can make that long, so the
    /// node still reports and can be shut down.
    fn wait_for_room(&self) -> ControlFlow<Ending> {
        self.shell.memory.wait_for_room();
        while self.shell.mesh.as_ref().is_some_and(|mesh| !mesh.has_room_within(ROOM_POLL)) {
            self.answer_questions()?;
        }
        if !self.shell.is_out_of_room() {
            return ControlFlow::Continue(());
        }
        self.shell.gateway.disk.note_out_of_room(true);
        let outcome = self.wait_for_full_disk();
        self.shell.gateway.disk.note_out_of_room(false);
        outcome
    }

    fn wait_for_full_disk(&self) -> ControlFlow<Ending> {
        let began = Instant::now();
        while self.shell.is_out_of_room() {
            if began.elapsed() > FULL_DISK_PATIENCE {
                return ControlFlow::Break(Ending::StateSync { regroups: false });
            }
            self.answer_questions()?;
            std::thread::sleep(FULL_DISK_POLL);
        }
        ControlFlow::Continue(())
    }

    fn answer_questions(&self) -> ControlFlow<Ending> {
        loop {
            match self.questions.try_recv() {
                Ok(asker) => drop(asker.send(self.replica.report())),
                Err(TryRecvError::Empty) => return ControlFlow::Continue(()),
                Err(TryRecvError::Disconnected) => return ControlFlow::Break(Ending::Dismissed),
            }
        }
    }

    fn drive_to_end(&mut self) -> Result<Ending> {
        let (mut has_caught_up, mut reviewed) = (false, None);
        let (mut first, mut wake_by) = (None, self.started.elapsed());
        let mut gate = LeaseGate::new(self.shell.gateway.backups.clone());
        let (mut ran, mut progress) = (self.stored, None);
        loop {
            let woke_at = self.started.elapsed();
            self.shell.slow_epochs.note_standstill(wake_by, woke_at, false);
            if let ControlFlow::Break(ending) = self.wait_for_room() {
                return Ok(ending);
            }
            for input in
                first.take().into_iter().chain(self.inputs.try_iter()).take(INPUTS_PER_POLL)
            {
                if let Ok(Input::CheckpointStored(epoch)) = input {
                    self.stored = epoch;
                }
                if let Ok(Input::CheckpointSetAside(epoch)) = input {
                    self.shell.log.sink.iter().for_each(|sink| sink.set_aside(epoch));
                    reviewed = None;
                }
                let input = input.or_else(stop_for_divergence)?;
                gate.handle(&mut self.replica, input, self.started.elapsed());
            }
            // After the inputs, so that no event gets a time from before it arrived.
            let now = self.started.elapsed();
            if let Some(time) = self.shell.timekeeper.poll(&*self.shell.log.order) {
                self.replica.handle(time, now);
            }
            if reviewed.replace(self.stored) != Some(self.stored)
                || self.shell.state_store.has_news_of_tables()
            {
                self.review_tables();
            }
            while let Some(output) = gate.poll(&mut self.replica, self.started.elapsed()) {
                // The next step may be a long one on a later epoch's rows, and inputs may be more pressing.
                let may_yield = matches!(output, Output::Fetch(_))
                    || matches!(output, Output::Job(_)) && !self.replica.has_output();
                if let Output::Done(trace) = &output
                    && has_caught_up
                {
                    let (now, slow_epochs) = (self.started.elapsed(), &mut self.shell.slow_epochs);
                    slow_epochs.note_standstill(woke_at, now, true);
                    if let Some(line) = slow_epochs.judge(trace, now, &*self.shell.log.order) {
                        tracing::warn!("{line}");
                    }
                }
                let outcome = self.shell.carry_out(output, &mut self.replica, self.stored);
                if outcome.is_break() || !self.replica.has_output() {
                    self.shell.flush_mesh();
                }
                if let ControlFlow::Break(ending) = outcome {
                    return Ok(ending);
                }
                if may_yield && !self.inputs.is_empty() {
                    break;
                }
            }
            self.shell.flush_mesh();
            if ran < self.replica.last_run() {
                ran = self.replica.last_run();
                self.shell.log.order.ran(ran);
            }
            let is_busy = self.replica.has_unfinished_epochs();
            if progress.replace((ran, is_busy)) != Some((ran, is_busy)) {
                self.shell.gateway.producers.note_progress(is_busy);
            }
            if !has_caught_up && self.replica.is_caught_up() {
                has_caught_up = true;
                self.shell.gateway.note_caught_up();
            }
            let now = self.started.elapsed();
            self.shell.slow_epochs.note_standstill(woke_at, now, true);
            let longest_sleep = self
                .shell
                .slow_epochs
                .longest_sleep(now)
                .min(gate.longest_sleep())
                .min(self.shell.timekeeper.longest_sleep());
            wake_by = self.replica.deadline().clamp(now, now + longest_sleep);
            // Unlike the channel's other ways to wait, this does not spin and yield first.
            select_biased! {
                recv(self.questions) -> question => match question {
                    Ok(asker) => drop(asker.send(self.replica.report())),
                    Err(RecvError) => return Ok(Ending::Dismissed),
                },
                recv(self.shell.copiers.requests) -> request => request.into_iter().for_each(|it| it.answer(&self.replica)),
                recv(self.inputs) -> input => first = input.ok(),
                default(wake_by - now) => {}
            }
        }
    }
}

/// The sibling whose checkpoint differs may be the faulty one, so it must hear at once and stop too.
fn stop_for_divergence(error: anyhow::Error) -> Result<Input> {
    if let Some(cause @ CheckpointStoreError::OfAnotherBuild { .. }) = error.downcast_ref() {
        return Ok(Input::Stop(Stop::Disagrees(cause.to_string())));
    }
    let Some(CheckpointStoreError::Diverged { shard, epoch, what, .. }) = error.downcast_ref()
    else {
        return Err(error);
    };
    let reason = format!("those of shard {} differ on {what} at epoch {epoch}", shard.0);
    Ok(Input::Stop(Stop::Diverged(reason)))
}

impl Shell {
    /// Whether the memory is full of what the disk refuses. Until then the replica runs on, since
    /// the checkpoint that frees both may be near.
    fn is_out_of_room(&self) -> bool {
        self.memory.is_full()
            && (self.mesh.as_ref().is_some_and(|mesh| mesh.is_disk_failing())
                || self.spiller.is_disk_failing())
    }

    fn flush_mesh(&mut self) {
        let commands = self.for_mesh.drain(..);
        if let Some(mesh) = &self.mesh {
            mesh.handle_all(commands);
        }
    }

    fn carry_out(
        &mut self,
        output: Output,
        replica: &mut Replica,
        stored: Epoch,
    ) -> ControlFlow<Ending> {
        match output {
            Output::Log(command) if self.gateway.backups.lease.forbids(&command) => {}
            Output::Log(command) => self.log.handle(command),
            Output::Mesh(command) => self.for_mesh.push(command),
            Output::Job(job) if job.is_large() => self.workers.large_jobs.run(job),
            Output::Job(job) => {
                let rank = job.rank();
                self.workers.other_jobs.run_before(job, |queued| queued.rank() > rank);
            }
            Output::Fetch(fetch) => {
                // An executor that waits for a round must not wait for later epochs' prefetches too.
                let epoch = fetch.epoch();
                let is_later = |it: &_| matches!(it, StoreRead::Fetch(it) if it.epoch() > epoch);
                self.workers.reads.run_before(StoreRead::Fetch(fetch), is_later);
            }
            Output::FindTimers(search) => self.workers.reads.run(StoreRead::Timers(search)),
            Output::LookUpSchema { lane, id, after } => self.schemas.look_up(lane, id, after),
            Output::ReadyForTables => self.state_store.hand_over_tables(|it| replica.adopt(it)),
            Output::Evicted(table) => self.state_store.take_back(table),
            Output::Replies(replies) => self.gateway.tickets.deliver(replies),
            Output::Posted(replies) => self.gateway.posts.deliver(replies),
            Output::Produced(verdicts) => self.gateway.producers.deliver(verdicts),
            Output::Shown(shown) => self.gateway.topics.show(&shown),
            Output::Save(part) => self.checkpointer.save(part),
            Output::SetAside(wish) => self.checkpointer.set_aside(wish),
            Output::Flush(rows) => self.checkpointer.flush(rows),
            Output::Complete(epoch) => {
                self.checkpointer.completed(epoch);
                self.log.sink.iter().for_each(|sink| sink.completed(epoch));
                self.gateway.note_complete(epoch);
                self.workers.sentry.note_complete(epoch);
            }
            Output::Done(mut trace) => {
                self.gateway.note_logged(trace.epoch);
                self.gateway.topics.note_done(trace.epoch);
                let answered = std::mem::take(&mut trace.sources);
                if let Some(sources) = &self.log.sources {
                    sources.answered(answered);
                }
                // The sample holds row keys, which are clients' data. Take it out before the trace
                // is logged.
                self.gateway.metrics.record_sample(std::mem::take(&mut trace.sample));
                // The simulator of real nodes reads each epoch's number and time from this line.
                tracing::trace!(?trace);
                self.gateway.metrics.record_epoch(&trace);
            }
            Output::StateSync if replica.has_met_successor() => {
                return ControlFlow::Break(Ending::Superseded);
            }
            Output::StateSync => {
                return ControlFlow::Break(Ending::StateSync { regroups: replica.regroups() });
            }
            Output::Stop(stop) => return ControlFlow::Break(Ending::Stop(stop, stored)),
        }
        ControlFlow::Continue(())
    }
}
