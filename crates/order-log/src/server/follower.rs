//! When a follower calls an election, and when it supports another's.

use std::time::{Duration, Instant};

use openraft::raft::TransferLeaderRequest;

use super::Shared;
use super::copy::{LEASE, LaneCopy, Raft};
use super::keeper::CALM_TICK;
use crate::raft::{NOBODY, RaftId, StoredMembership, voters};

const LONGEST_RETRY: Duration = Duration::from_millis(200);
/// A full network delays heartbeats and loses some, and TCP takes a few round trips to mend that. An
/// election would only add to the load. So a leader may be silent for this many, up to a limit.
const ROUND_TRIPS: u32 = 6;
const LONGEST_PATIENCE: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(super) struct Follower {
    /// When it will next ask for pre-votes, and how long it will wait after that.
    campaign: Option<(Instant, Duration)>,
}

impl Follower {
    /// Gives the leader, if it answers, and says how soon to look again.
    pub async fn step(
        &mut self,
        shared: &Shared,
        copy: &LaneCopy,
        raft: &Raft,
        membership: &StoredMembership,
        patience: Duration,
    ) -> (Option<String>, Duration) {
        let tuning = &shared.config.tuning;
        match judge(shared, copy, patience) {
            Leadership::Alive(name) => {
                self.campaign = None;
                let heard = shared.heartbeats.heard(&name, copy.lane);
                let leading = heard.beat.filter(|beat| beat.leads.is_some());
                // The trim point travels with the heartbeats, so it also reaches a follower whose
                // disk is too full to take entries.
                if let Some(beat) = leading {
                    copy.trim(beat.first).await;
                }
                let is_calm = leading.is_some() && heard.silence < tuning.election_timeout;
                return (Some(name), if is_calm { CALM_TICK } else { tuning.heartbeat });
            }
            Leadership::Undecided(_) => {
                self.campaign = None;
                return (None, tuning.heartbeat);
            }
            Leadership::Gone => {}
        }
        // The voters that still answer take turns, so that they seldom split the vote. The order
        // differs by lane, so that they share a failed server's lanes.
        let turn = |id: RaftId| id.rotate_left(u32::from(copy.lane));
        let ahead = voters(membership.membership()).filter(|(id, node)| {
            turn(*id) < turn(copy.id)
                && node.member.name != shared.config.name
                && shared.heartbeats.live(&node.member.name, copy.lane).is_some_and(|b| b.id == *id)
        });
        let first = Instant::now() + tuning.heartbeat * ahead.count() as u32;
        let (due, retry) = self.campaign.get_or_insert((first, tuning.heartbeat));
        if Instant::now() >= *due {
            if *retry == tuning.heartbeat && copy.counts() {
                tracing::info!(lane = copy.lane, "the leader is silent; campaigning");
            }
            end_lease(copy, raft).await;
            _ = raft.trigger().elect(true).await;
            *due = Instant::now() + retry.mul_f64(rand::random_range(1.0..1.5));
            *retry = (*retry * 3 / 2).min(LONGEST_RETRY.max(tuning.election_timeout));
        }
        (None, due.saturating_duration_since(Instant::now()))
    }
}

enum Leadership {
    /// The leader that this copy follows answers, and says that it leads.
    Alive(String),
    /// This candidate, or new leader, has not had time to show itself.
    Undecided(RaftId),
    Gone,
}

fn judge(shared: &Shared, copy: &LaneCopy, patience: Duration) -> Leadership {
    let (Some(vote), voted_at) = copy.store.vote() else { return Leadership::Gone };
    let (chosen, is_recent) = (vote.leader_id.node_id, voted_at.elapsed() < patience);
    let node = copy.inspect(|metrics| metrics.membership_config.get_node(&chosen).cloned());
    let Some(node) = node.flatten().filter(|_| vote.committed && chosen != copy.id) else {
        return if is_recent { Leadership::Undecided(chosen) } else { Leadership::Gone };
    };
    let heard = shared.heartbeats.heard(&node.member.name, copy.lane);
    let claims = heard.beat.is_some_and(|beat| beat.leads == Some(vote.leader_id));
    let patience = patience.max((heard.round_trip * ROUND_TRIPS).min(LONGEST_PATIENCE));
    // On a machine that is short of CPU, commits may get through when heartbeats do not.
    let is_heard =
        heard.silence < patience || (claims && commits_for(shared, &node.member.name, patience));
    // A new leader's claim takes a moment to get into its heartbeats, and longer under load.
    let is_new = voted_at.elapsed() < LEASE && heard.beat.is_some_and(|beat| beat.id == chosen);
    if is_heard && (claims || is_new || is_recent || !heard.has_answered) {
        Leadership::Alive(node.member.name)
    } else if is_recent {
        Leadership::Undecided(chosen)
    } else {
        Leadership::Gone
    }
}

/// Whether any lane that this leader leads has had a commit within that time.
fn commits_for(shared: &Shared, leader: &str, time: Duration) -> bool {
    shared.copies().iter().any(|copy| {
        copy.machine.progressed_at.lock().is_some_and(|at| at.elapsed() < time)
            && copy.standing.lock().leader.as_deref() == Some(leader)
    })
}

/// Whether this copy also misses its leader. It is a little quicker to agree than to campaign,
/// because its last heartbeat may have come later than the candidate's.
pub(super) fn supports_election(shared: &Shared, copy: &LaneCopy, candidate: RaftId) -> bool {
    let patience = copy.standing.lock().patience;
    match judge(shared, copy, patience * 3 / 5) {
        Leadership::Alive(_) if planted!("every-pre-vote-is-supported") => true,
        Leadership::Alive(_) => false,
        Leadership::Undecided(chosen) => chosen == candidate,
        Leadership::Gone => copy.leads().is_none(),
    }
}

/// Ends the leader's lease on this copy, by handing leadership over to nobody. openraft neither
/// votes nor campaigns during that lease, in order to protect lease reads. We make no lease reads,
/// so ending it early is safe.
pub(super) async fn end_lease(copy: &LaneCopy, raft: &Raft) {
    if let Some(vote) = copy.store.vote().0.filter(|vote| vote.leader_id.node_id != copy.id) {
        _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NOBODY, None)).await;
    }
}
