//! The task that looks after one lane on one server.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_security::resources::{SHORTAGE_ADVICE, is_shortage};
use openraft::rt::WatchReceiver;
use openraft::{Instant as _, RaftMetrics, ServerState};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::copy::{Fate, LEASE, LaneCopy, Raft, WEDGED_AFTER};
use super::folder::Room;
use super::follower::Follower;
use super::leader::Leader;
use super::{Shared, membership, resume, start};
use crate::notes::Note;
use crate::raft::{LeaderId, StoredMembership, Types, is_majority};
use crate::store::{Store, files};
use crate::wire::Channel;
use crate::{Lane, Member};

/// How often a keeper looks at a group in which nothing is changing.
pub(super) const CALM_TICK: Duration = Duration::from_millis(100);
const REOPEN_PAUSE: Duration = Duration::from_millis(500);
/// The election timeout doubles with each new leader in this time, from the third.
const BACK_OFF_WINDOW: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: usize = 4;
const NOTE_COMMITTED_EVERY: Duration = Duration::from_secs(1);

/// Opens the lane's copy, and opens it again whenever it is retired or has failed.
pub(super) async fn keep(shared: Arc<Shared>, lane: Lane) {
    let (dir, mut bequest) = (shared.folder.lane(lane), None);
    while !shared.stopped.is_cancelled() {
        let (path, segment_bytes) = (dir.clone(), shared.config.tuning.segment_bytes);
        let shared_log = Some((shared.log.clone(), lane));
        let ended = match blocking(move || Store::open_with(&path, segment_bytes, shared_log)).await
        {
            Ok(store) => {
                let copy = LaneCopy::new(&shared, lane, store, bequest.take());
                run(&shared, Arc::new(copy), &mut bequest).await
            }
            Err(error) => Err(error),
        };
        let outcome = match ended {
            Ok(Fate::Continue | Fate::Reopen | Fate::Bequeath) => Ok(()),
            Ok(Fate::SetAside) => {
                tracing::warn!(
                    lane,
                    "this copy may hold records that the lane lacks; setting it aside"
                );
                patiently(&shared, lane, files::set_aside).await
            }
            Ok(Fate::Delete) => {
                tracing::info!(lane, "the lane has moved to other log servers");
                if let Err(error) = patiently(&shared, lane, files::delete).await {
                    shared.fail_on_disk(error);
                }
                shared.lanes.write().remove(&lane);
                return;
            }
            Err(error) => Err(error),
        };
        let Err(error) = outcome else { continue };
        if is_shortage(&error) {
            wait_out(&shared, lane, &error).await;
            continue;
        }
        if !is_out_of_space(&error) && !files::is_damage(&error) {
            return shared.fail_on_disk(error);
        }
        tracing::warn!(lane, "this copy failed, and will be opened again: {error}");
        shared.stopped.run_until_cancelled(sleep(REOPEN_PAUSE)).await;
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Does something to a lane's folder, and tries again after each shortage until the server stops.
async fn patiently(
    shared: &Shared,
    lane: Lane,
    act: fn(&Path) -> io::Result<()>,
) -> io::Result<()> {
    loop {
        let path = shared.folder.lane(lane);
        match blocking(move || act(&path)).await {
            Err(error) if is_shortage(&error) && !shared.stopped.is_cancelled() => {
                wait_out(shared, lane, &error).await;
            }
            outcome => return outcome,
        }
    }
}

async fn wait_out(shared: &Shared, lane: Lane, shortage: &io::Error) {
    tracing::warn!(lane, "this copy has to wait: {shortage}. {SHORTAGE_ADVICE}");
    shared.stopped.run_until_cancelled(sleep(REOPEN_PAUSE)).await;
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(work).await.map_err(io::Error::other)?
}

async fn run(
    shared: &Arc<Shared>,
    copy: Arc<LaneCopy>,
    bequest: &mut Option<Note>,
) -> io::Result<Fate> {
    let lane = copy.lane;
    if let Some(damage) = &copy.store.damage {
        tracing::warn!(lane, "this copy is damaged ({damage}); the group will fill it again");
    }
    if copy.is_awake() {
        tracing::info!(lane, "this copy holds all that it has acknowledged, and keeps its vote");
    } else if shared.notebook.get(lane).is_some_and(|note| note.last.is_some()) {
        tracing::warn!(lane, "this is not the copy that the server last used; it must catch up");
    }
    let publish = |copy| {
        shared.lanes.write().entry(lane).or_default().copy = copy;
        shared.publish_view();
    };
    publish(Some(copy.clone()));
    let ended = tokio::select! {
        biased;
        () = copy.retired.cancelled() => Ok(()),
        () = copy.store.closed.cancelled() => Ok(()),
        ended = steer(shared, &copy) => ended,
        () = membership::reconcile(shared, &copy) => Ok(()),
        () = super::home::keep(shared, &copy) => Ok(()),
        () = resume::watch_over(shared, &copy) => Ok(()),
    };
    publish(None);
    copy.close().await;
    let (ended, fate) = (copy.store.take_failure().map_or(ended, Err), *copy.fate.lock());
    // Any other failure may lie in Raft's state, which a new id leaves behind.
    let is_passing = |error: &io::Error| {
        is_out_of_space(error) || is_shortage(error) || error.kind() == io::ErrorKind::FileTooLarge
    };
    let is_sound = ended.as_ref().err().is_none_or(is_passing);
    if copy.is_awake() && !(fate == Fate::Continue && is_sound) {
        *bequest = shared.notebook.get(lane).filter(|_| fate == Fate::Bequeath && is_sound);
        shared.notebook.set(lane, None)?;
    }
    ended.map(|()| fate)
}

/// Acts on every change of role and every piece of news, until Raft fails.
async fn steer(shared: &Arc<Shared>, copy: &LaneCopy) -> io::Result<()> {
    let raft = start::until_awake(shared, copy).await?;
    let (mut changes, mut news) = (raft.server_metrics(), shared.heartbeats.news.subscribe());
    let mut keeper = Keeper::default();
    loop {
        let wait = keeper.step(shared, copy, raft).await?;
        tokio::select! {
            () = shared.pause(wait) => {}
            _ = news.changed() => {}
            changed = changes.changed() => changed.map_err(|_| stopped(raft))?,
        }
    }
}

fn stopped(raft: &Raft) -> io::Error {
    let state = raft.metrics().borrow_watched().running_state.clone();
    io::Error::other(format!("Raft stopped: {state:?}"))
}

#[derive(Default)]
struct Keeper {
    leader: Option<Leader>,
    follower: Follower,
    last_elected: Option<LeaderId>,
    last_term: u64,
    recent_terms: VecDeque<Instant>,
    /// What the leader had committed at some moment, which this copy has yet to reach.
    goal: Option<(Instant, u64)>,
    noted_at: Option<Instant>,
}

impl Keeper {
    /// Says how soon to look again.
    async fn step(
        &mut self,
        shared: &Arc<Shared>,
        copy: &LaneCopy,
        raft: &Raft,
    ) -> io::Result<Duration> {
        let metrics = raft.metrics().borrow_watched().clone();
        metrics.running_state.as_ref().map_err(|_| stopped(raft))?;
        let (vote, membership) = (metrics.vote, &metrics.membership_config);
        if vote.committed && self.last_elected.replace(vote.leader_id) != Some(vote.leader_id) {
            shared.lanes.write().entry(copy.lane).or_default().elections += 1;
            if vote.leader_id.node_id == copy.id {
                tracing::info!(
                    lane = copy.lane,
                    term = vote.leader_id.term,
                    "this server now leads"
                );
            }
        }
        let patience = self.patience(shared, vote.leader_id.term);
        if self.noted_at.is_none_or(|at| at.elapsed() > NOTE_COMMITTED_EVERY)
            && copy.store.note_committed(metrics.last_applied)
        {
            self.noted_at = Some(Instant::now());
        }

        copy.store.is_short_of_room.store(shared.folder.room() < Room::Plenty, Relaxed);

        let is_leader = metrics.state == ServerState::Leader && vote.committed;
        self.leader.take_if(|leader| !is_leader || leader.id != vote.leader_id);
        let (mut leads, mut followed) = (None, None);
        let wait = if is_leader {
            let leader = self.leader.get_or_insert_with(|| Leader::new(vote.leader_id));
            let answered = metrics.last_quorum_acked.map(|at| at.into_inner().elapsed());
            let unanswered = answered.unwrap_or(leader.since.elapsed());
            if has_majority(shared, copy, membership, unanswered) {
                leads = Some(vote.leader_id);
            }
            leader.step(shared, copy, raft, &metrics).await
        } else {
            let wait;
            (followed, wait) = self.follower.step(shared, copy, raft, membership, patience).await;
            wait
        };

        let current_at = match leads {
            Some(_) => Some(Instant::now()),
            None => self.caught_up_to(shared, copy, &metrics),
        };
        let servers = connect(shared, copy, membership);
        let (first, committed, delay_ms) =
            (copy.store.first(), copy.committed(), copy.delay_ms(shared));
        let is_full = is_full(shared, copy, membership);
        let follows =
            followed.as_ref().and_then(|it| shared.heartbeats.heard(it, copy.lane).beat?.leads);
        let mut standing = copy.standing.lock();
        let is_news = (standing.leads, standing.follows) != (leads, follows)
            || standing.servers != servers
            || standing.is_full != is_full;
        (standing.follows, standing.is_full) = (follows, is_full);
        standing.checked_at = Instant::now();
        standing.current_at = standing.current_at.max(current_at);
        (standing.leads, standing.leader) = (leads, followed);
        (standing.patience, standing.servers) = (patience, servers);
        (standing.first, standing.committed, standing.delay_ms) = (first, committed, delay_ms);
        drop(standing);
        if is_news {
            shared.heartbeats.lull.disturb();
            shared.publish_view();
        }
        Ok(wait)
    }

    /// The moment whose commits a follower has just reached, if any. It goes by the leader's last
    /// Raft message, since heartbeats also come from a leader that cannot send it entries.
    fn caught_up_to(
        &mut self,
        shared: &Shared,
        copy: &LaneCopy,
        metrics: &RaftMetrics<Types>,
    ) -> Option<Instant> {
        let contact =
            metrics.last_leader_contact.map(|at| Instant::now() - at.into_inner().elapsed());
        let newest = contact.zip(copy.leaders_beat(shared).map(|beat| beat.committed));
        let is_reached = |goal: &(Instant, u64)| goal.1 <= copy.committed();
        let reached = newest.filter(is_reached).or(self.goal.filter(is_reached));
        if reached.is_some() || self.goal.is_none() {
            self.goal = newest;
        }
        reached.map(|(moment, _)| moment)
    }

    fn patience(&mut self, shared: &Shared, term: u64) -> Duration {
        if std::mem::replace(&mut self.last_term, term) != term {
            self.recent_terms.push_back(Instant::now());
        }
        self.recent_terms.retain(|began| began.elapsed() < BACK_OFF_WINDOW);
        let doublings = self.recent_terms.len().saturating_sub(3).min(MOST_DOUBLINGS);
        shared.config.tuning.election_timeout * (1 << doublings)
    }
}

/// Whether a leader is in touch with a majority. `unanswered` is Raft's own view of that, which
/// lags under overload, and takes time to notice that ids have been retired.
fn has_majority(
    shared: &Shared,
    copy: &LaneCopy,
    membership: &StoredMembership,
    unanswered: Duration,
) -> bool {
    let is_in_touch = |id| {
        let Some(node) = membership.get_node(&id).filter(|_| id != copy.id) else { return true };
        let heard = shared.heartbeats.heard(&node.member.name, copy.lane);
        match heard.has_answered {
            true => heard.beat.is_some_and(|beat| beat.id == id) && unanswered < WEDGED_AFTER,
            false => unanswered < LEASE,
        }
    };
    membership.membership().get_joint_config().iter().all(|half| is_majority(half, is_in_touch))
}

/// Whether some voter's disk is full, and those that have room are no majority.
fn is_full(shared: &Shared, copy: &LaneCopy, membership: &StoredMembership) -> bool {
    let fullness = |id| match membership.get_node(&id).filter(|_| id != copy.id) {
        None => Some(shared.folder.room() < Room::Plenty),
        Some(node) => {
            let beat = shared.heartbeats.heard(&node.member.name, copy.lane).beat;
            beat.filter(|beat| beat.id == id).map(|beat| beat.is_full)
        }
    };
    membership.membership().get_joint_config().iter().any(|half| {
        half.iter().any(|&id| fullness(id) == Some(true))
            && !is_majority(half, |id| fullness(id) == Some(false))
    })
}

/// Lists the lane's servers, and keeps connections to them open, so that a failover need not dial.
fn connect(shared: &Shared, copy: &LaneCopy, membership: &StoredMembership) -> Vec<Member> {
    let mut servers = copy.assigned();
    for (_, node) in membership.nodes() {
        if !servers.iter().any(|server| server.name == node.member.name) {
            servers.push(node.member.clone());
        }
    }
    for server in servers.iter().filter(|server| server.name != shared.config.name) {
        shared.peers.learn(server);
        if shared.heartbeats.live(&server.name, copy.lane).is_some() {
            shared.peers.link(&server.name, Channel::Control);
            shared.peers.link(&server.name, Channel::Records(copy.lane));
        }
    }
    servers
}
