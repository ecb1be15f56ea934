//! A group of three that has dropped a dead voter.
//!
//! With one server dead, another that comes back without a proof leaves no majority. Nor can the third
//! found the group again, as the other two may have committed records without it. So once both others
//! have long missed a server, the leader takes its vote. Every commit is then on both voters, and
//! either one that has run without a break is *whole*: it has them all.
//!
//! A whole voter can found the group again, and no timeline need begin. It can do so with the other
//! voter, whatever became of that disk, or else with the dropped server, should that return. Those two
//! foundings share no server that can be trusted to remember, so the [arbiter](super::Arbiter) allows only one.
//!
//! Servers may have been given different arbiters, as when one has missed a move of the checkpoint
//! store. So each server of a founding asks its own, and a voter obeys only the pair's [home](super::home).

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::timeout;

use super::copy::LaneCopy;
use super::home::{self, NOT_HOME};
use super::resume::{Obstacle, Reports};
use super::{CALL_TIMEOUT, Question, Shared};
use crate::Lane;
use crate::raft::{Membership, RaftId, Snapshot, voters};
use crate::wire::{Report, Request, Response};

pub(super) const ARBITER_PATIENCE: Duration = Duration::from_secs(10);
/// How a founding with both voters is named to the arbiter.
const BOTH: &str = "both voters";

/// The voter that a leader should drop, if any. Both others must have missed it, so that one bad link
/// costs no vote, and all lanes drop the same server.
pub(super) async fn voter_to_drop(
    shared: &Shared,
    copy: &LaneCopy,
    membership: &Membership,
) -> Option<RaftId> {
    shared.config.arbiter.as_ref()?;
    let assigned = copy.assigned();
    let all = Vec::from_iter(voters(membership).map(|(id, node)| (id, &node.member.name)));
    let is_assigned = |name: &String| assigned.iter().any(|server| server.name == *name);
    if (all.len(), assigned.len()) != (3, 3) || !all.iter().all(|(_, name)| is_assigned(name)) {
        return None;
    }
    let others = || all.iter().filter(|(id, _)| *id != copy.id);
    let &(dead, name) = others().find(|(_, name)| shared.has_long_missed(name))?;
    let &(_, witness) = others().find(|(id, name)| {
        *id != dead && shared.heartbeats.live(name, copy.lane).is_some_and(|beat| beat.id == *id)
    })?;
    let request = Request::HasLongMissed { name: name.clone() };
    shared.peers.call(witness, request, CALL_TIMEOUT).await.ok().map(|_| dead)
}

impl Shared {
    pub fn has_long_missed(&self, name: &str) -> bool {
        self.heartbeats.silence_of(name) >= self.config.tuning.drop_voter_after
    }
}

/// Whether the group has two voters, and some further server is assigned to it.
pub(super) fn is_pair(state: &Snapshot) -> bool {
    let halves = state.meta.last_membership.membership().get_joint_config();
    matches!(&halves[..], [voters] if voters.len() == 2) && state.assigned.len() > 2
}

/// How a pair is founded again.
pub(super) struct Founding {
    /// The servers that it needs.
    pub servers: BTreeSet<String>,
    /// Whether one of them has every committed record.
    pub is_whole: bool,
}

/// The founding that these reports and the arbiter allow. One on all servers needs no permission.
/// If the lane `is_unused`, every voter is whole.
pub(super) async fn founding(
    shared: &Shared,
    lane: Lane,
    latest: &Snapshot,
    reports: &Reports,
    is_unused: bool,
) -> Result<Founding, Obstacle> {
    let stored = &latest.meta.last_membership;
    let pair = || voters(stored.membership()).map(|(id, node)| (id, &node.member.name));
    let both = BTreeSet::from_iter(pair().map(|(_, name)| name.clone()));
    if shared.config.arbiter.is_none() {
        return Ok(Founding { servers: both, is_whole: false });
    }
    let all = &both | &latest.assigned.iter().map(|server| server.name.clone()).collect();
    let present = &all & &reports.keys().cloned().collect();
    let whole = pair()
        .find(|&(id, name)| reports.get(name).is_some_and(|it| is_unused || it.speaks_for(id)));
    let proposal = match (both.is_subset(&present), whole) {
        (true, Some((id, _))) => format!("{BOTH}, of which {id} is whole"),
        (true, None) => BOTH.to_owned(),
        (false, Some((id, _))) if present.len() > 1 => alone(id),
        (false, _) => return Ok(Founding { servers: both, is_whole: false }),
    };
    let question = question(lane, latest, &proposal);
    let ruling = settle(lane, home::ruling(shared, question.clone())).await?;
    if ruling == NOT_HOME {
        return Ok(Founding { servers: all, is_whole: false });
    }
    if present != all {
        let others =
            rulings_of(shared, present.iter(), Question { proposal: ruling.clone(), ..question });
        if others.await?.iter().any(|other| *other != ruling) {
            return Ok(Founding { servers: all, is_whole: false });
        }
    }
    // Another whole id than the first that was named may be one whose note was left on an old machine.
    let is_whole = whole.is_some() && ruling == proposal;
    let is_allowed = is_whole || (ruling.starts_with(BOTH) && proposal.starts_with(BOTH));
    Ok(Founding { servers: if is_allowed { present } else { all }, is_whole })
}

/// Fails if a voter that is to be given up was allowed to go on with the dropped server, and that
/// server's disk is empty now. No copy that is left would have what those two committed.
pub(super) async fn check_none_went_on(
    shared: &Shared,
    lane: Lane,
    latest: &Snapshot,
    reports: &Reports,
    given_up: &[String],
) -> Result<(), Obstacle> {
    let empty = reports.iter().find(|(_, report)| report.last.is_none());
    let mut pair = voters(latest.meta.last_membership.membership());
    let gone = pair.find(|(_, node)| given_up.contains(&node.member.name));
    let (Some(_), Some((empty, _)), Some((id, node))) = (&shared.config.arbiter, empty, gone)
    else {
        return Ok(());
    };
    let question = question(lane, latest, BOTH);
    let may_have_gone_on = |ruling: &String| *ruling == alone(id) || ruling == NOT_HOME;
    if may_have_gone_on(&settle(lane, home::ruling(shared, question.clone())).await?)
        || rulings_of(shared, reports.keys(), question).await?.iter().any(may_have_gone_on)
    {
        return Err(Obstacle::Lost(format!(
            "the copy of lane {lane} on log server {empty} is empty, and {} may have committed \
             records with only that server; put either disk back, or follow \"Losing a majority\" \
             in docs/how-to/recover-order-log.md",
            node.member.name
        )));
    }
    Ok(())
}

/// How a founding by this voter and the dropped server is named to the arbiter.
pub(super) fn alone(id: RaftId) -> String {
    format!("only voter {id}")
}

/// What the pair of these voters is called. The lower id comes first.
pub(super) fn name(lane: Lane, ids: impl IntoIterator<Item = RaftId>) -> String {
    ids.into_iter().fold(format!("lane-{lane}"), |name, id| format!("{name}-{id:016x}"))
}

/// How to ask which founding of this pair was proposed first.
fn question(lane: Lane, latest: &Snapshot, proposal: &str) -> Question {
    // The voters' logs may end in different memberships, as learners come and go, but of the same ids.
    let name = name(lane, voters(latest.meta.last_membership.membership()).map(|(id, _)| id));
    Question { lane, label: latest.label, name, proposal: proposal.into(), is_seconded: false }
}

/// What the arbiters of the others among these servers rule.
async fn rulings_of(
    shared: &Shared,
    servers: impl Iterator<Item = &String>,
    question: Question,
) -> Result<Vec<String>, Obstacle> {
    let (lane, mut rulings) = (question.lane, Vec::new());
    let request = Request::Settle(Question { is_seconded: true, ..question });
    for name in Vec::from_iter(servers.filter(|name| **name != shared.config.name)) {
        let ask = async {
            match shared.peers.call(name, request.clone(), ARBITER_PATIENCE).await {
                Ok(Response::Ruling(ruling)) => Ok(ruling),
                Ok(_) => Err(format!("log server {name} gives no ruling")),
                Err(failure) => Err(format!("log server {name} cannot ask it: {failure}")),
            }
        };
        rulings.push(settle(lane, ask).await?);
    }
    Ok(rulings)
}

async fn settle(
    lane: Lane,
    ruling: impl Future<Output = Result<String, String>>,
) -> Result<String, Obstacle> {
    let ruling = timeout(ARBITER_PATIENCE, ruling).await;
    ruling.unwrap_or_else(|_| Err("it does not answer".to_owned())).map_err(|why| {
        Obstacle::Stuck(format!(
            "lane {lane} has no majority, and needs the checkpoint store to go on: {why}"
        ))
    })
}

impl Report {
    /// Whether this copy holds all that the id has ever acknowledged.
    fn speaks_for(&self, id: RaftId) -> bool {
        self.id == id || (self.heir_of == Some(id) && !self.awake)
    }
}
