//! How a leader brings its group's voters in line with the servers that are assigned to the lane.
//!
//! A restart, a wiped disk and an operator's change all look alike: an assigned server has a copy
//! whose id has no vote. The leader adds it as a learner, and swaps it in once it has caught up.
//! Raft commits the swap only with a majority of the old voters, among which the new id is not.
//! Each step is worked out from the log, so any later leader can carry on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use openraft::raft::Precondition;
use openraft::{ChangeMembers, RaftMetrics, ReadPolicy};

use super::copy::LaneCopy;
use super::keeper::CALM_TICK;
use super::{CALL_TIMEOUT, Shared, pair};
use crate::Member;
use crate::raft::{Node, RaftId, Snapshot, TERMS_PER_HISTORY, Types, end_of, is_majority, voters};
use crate::wire::{Report, Request, Response};

/// A learner has caught up when it holds all that was committed at most this long ago.
const CATCH_UP_ROUND: Duration = Duration::from_millis(500);

type Change = ChangeMembers<RaftId, Node>;

pub(super) async fn reconcile(shared: &Shared, copy: &LaneCopy) {
    let mut round = (Instant::now(), u64::MAX);
    let mut news = shared.heartbeats.news.subscribe();
    loop {
        if round.0.elapsed() > CATCH_UP_ROUND || round.1 == u64::MAX {
            round = (Instant::now(), copy.committed());
        }
        let metrics = copy.leads().and_then(|_| copy.inspect(RaftMetrics::clone));
        // Until it has committed an entry of its own, a leader may not know the assignment.
        let is_current = |m: &RaftMetrics<Types>| {
            m.state.is_leader() && m.last_applied.is_some_and(|id| id.leader_id == m.vote.leader_id)
        };
        let mut wait = CALM_TICK;
        if let (Some(raft), Some(metrics)) = (copy.raft(), metrics.filter(is_current)) {
            if metrics.membership_config.membership().non_write_voter_ids().next().is_some() {
                wait = shared.config.tuning.heartbeat;
            }
            if let Some(change) = next_change(shared, copy, &metrics, round.1).await {
                tracing::debug!(lane = copy.lane, "changing the membership: {change}");
                let last_membership_log_id = *metrics.membership_config.log_id();
                let unchanged = [Precondition::LastMembershipLogId { last_membership_log_id }];
                _ = raft.change_membership_if(change, false, unchanged).await;
                wait = Duration::from_millis(1);
            }
        }
        tokio::select! {
            () = shared.pause(wait) => {}
            _ = news.changed() => {}
        }
    }
}

async fn next_change(
    shared: &Shared,
    copy: &LaneCopy,
    metrics: &RaftMetrics<Types>,
    caught_up_at: u64,
) -> Option<Change> {
    let (stored, assigned) = (&metrics.membership_config, copy.assigned());
    let membership = stored.membership();
    let current = match membership.get_joint_config().as_slice() {
        [current] => current,
        halves => return halves.last().cloned().map(Change::ReplaceAllVoters),
    };
    let live_id = |name: &str| match name == shared.config.name {
        true => Some(copy.id),
        false => shared.heartbeats.live(name, copy.lane).map(|beat| beat.id),
    };
    let name_of = |id: RaftId| membership.get_node(&id).map_or("", |node| &node.member.name);
    let is_live = |id: RaftId| live_id(name_of(id)) == Some(id);
    let is_assigned = |id: RaftId| assigned.iter().any(|server| server.name == name_of(id));

    let is_useless = |&id: &RaftId| {
        !is_assigned(id) || live_id(name_of(id)).is_some_and(|successor| successor != id)
    };
    let useless: BTreeSet<_> = membership.non_write_voter_ids().filter(is_useless).collect();
    if !useless.is_empty() {
        return Some(Change::RemoveNodes(useless));
    }

    let needed = caught_up_at.max(end_of(*stored.log_id()));
    let matched = |id: RaftId| *metrics.replication.as_ref()?.get(&id)?;
    // Four voters in three zones would not bear the loss of one zone. So a group goes between three
    // and five in one step, unless a newcomer is down.
    let is_down = |name: &str| shared.heartbeats.is_down(name, copy.lane);
    let stays = |id| {
        let is_replaced = || live_id(name_of(id)).is_some_and(|successor| successor != id);
        is_assigned(id) && (id == copy.id || !(is_down(name_of(id)) || is_replaced()))
    };
    let newcomers = assigned.iter().filter(|it| current.iter().all(|&id| name_of(id) != it.name));
    let grows_by_two = (current.len(), assigned.len()) == (3, 5)
        && current.iter().all(|&id| stays(id))
        && newcomers.filter(|it| !is_down(&it.name)).count() == 2;
    let joining = if grows_by_two { 2 } else { 1 };
    let leaving = if (current.len(), assigned.len()) == (5, 3) { 2 } else { 1 };

    let mut next = current.clone();
    let has_caught_up = |&id: &RaftId| is_live(id) && end_of(matched(id)) >= needed;
    let learners = Vec::from_iter(membership.non_write_voter_ids().filter(has_caught_up));
    for &learner in learners.get(..joining).unwrap_or_default() {
        next.retain(|&id| name_of(id) != name_of(learner));
        next.insert(learner);
    }
    // A leader that is no longer assigned hands over, and its successor removes it.
    let mut spare =
        Vec::from_iter(next.iter().copied().filter(|&id| !is_assigned(id) && id != copy.id));
    spare.sort_by_key(|&id| is_live(id));
    if next.len() > assigned.len() {
        let leaving = if next.len() == 5 { leaving } else { 1 };
        spare.get(..leaving).unwrap_or_default().iter().for_each(|id| _ = next.remove(id));
    }
    // A pair whose third server is still dead stays a pair, so a newcomer takes a voter's place.
    // A leader that has only just joined cannot have missed that server for long.
    let is_dropped = |server: &Member| {
        next.iter().all(|&id| name_of(id) != server.name) && live_id(&server.name).is_none()
    };
    if (current.len(), next.len(), assigned.len()) == (2, 3, 3) && assigned.iter().any(is_dropped) {
        match spare.first() {
            Some(spare) => _ = next.remove(spare),
            None if !is_assigned(copy.id) => return None,
            None => {}
        }
    }
    if next != *current && is_majority(&next, is_live) {
        return Some(Change::ReplaceAllVoters(next));
    }

    if let Some(dead) = pair::voter_to_drop(shared, copy, membership).await {
        return Some(Change::RemoveVoters(BTreeSet::from([dead])));
    }

    for server in assigned.iter().filter(|server| server.name != shared.config.name) {
        let heard = shared.heartbeats.heard(&server.name, copy.lane);
        let is_member = heard.beat.is_some_and(|beat| membership.get_node(&beat.id).is_some());
        if heard.has_answered
            && heard.silence < shared.config.tuning.election_timeout
            && !is_member
            && let Some(report) = admit(shared, copy, metrics, server).await
            && membership.get_node(&report.id).is_none()
        {
            let node = Node { member: server.clone(), disk: report.disk };
            return Some(Change::AddNodes(BTreeMap::from([(report.id, node)])));
        }
    }
    None
}

/// Has the server open a copy, and gives its report if that copy can join.
///
/// Only after data was lost can a copy belong to another history than the leader's. Then the
/// later history wins, and what a copy had committed in the earlier one is set aside.
async fn admit(
    shared: &Shared,
    copy: &LaneCopy,
    metrics: &RaftMetrics<Types>,
    server: &Member,
) -> Option<Report> {
    let (lane, term) = (copy.lane, metrics.current_term);
    let asked = shared.peers.call(&server.name, Request::Report { lane, open: true }, CALL_TIMEOUT);
    let Ok(Response::Report(Some(report))) = asked.await else { return None };
    let (theirs, ours) = (report.term / TERMS_PER_HISTORY, term / TERMS_PER_HISTORY);
    let snapshot = copy.store.snapshot();
    let is_foreign = report.creation.is_some_and(|creation| creation != snapshot.history.creation);
    if theirs > ours && !is_foreign {
        return None;
    }
    let has_diverged =
        is_foreign || copy.lacks_commits_of(&report) || copy.has_resumed_without(&report);
    let has_diverged = has_diverged && !(is_foreign && planted!("an-earlier-creation-is-taken-in"));
    if has_diverged {
        // A leader that has been deposed also lacks committed entries.
        copy.raft()?.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
    }
    if has_diverged || (theirs < ours && report.awake && report.last.is_some()) {
        let retire = Request::Retire { lane, id: report.id, set_aside: has_diverged };
        _ = shared.peers.call(&server.name, retire, CALL_TIMEOUT).await;
        return None;
    }
    Some(report)
}

/// Whether the assigned servers, and no others, are the voters.
pub(super) fn is_settled(state: &Snapshot) -> bool {
    let membership = state.meta.last_membership.membership();
    let names: BTreeSet<_> = voters(membership).map(|(_, node)| &node.member.name).collect();
    membership.get_joint_config().len() == 1
        && names == state.assigned.iter().map(|server| &server.name).collect()
}

impl LaneCopy {
    /// Whether another assigned server runs, and needs this one's vote to count again.
    pub fn awaits_member(&self, shared: &Shared) -> bool {
        let committed = self.machine.committed.borrow().clone();
        let halves = committed.meta.last_membership.membership().get_joint_config();
        let mut others = committed.assigned.iter().filter(|other| other.name != shared.config.name);
        let has_leader = self.leads().is_some() || self.standing.lock().leader.is_some();
        let is_catching_up = |other: &Member| {
            let heard = shared.heartbeats.heard(&other.name, self.lane);
            let votes = |id| halves.iter().all(|half| half.contains(&id));
            heard.has_answered && !heard.beat.is_some_and(|beat| votes(beat.id))
        };
        has_leader && self.counts() && others.any(is_catching_up)
    }
}
