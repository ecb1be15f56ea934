//! What a server says about itself: to peers, to a founder, and to an operator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::ServerState;
use tokio::time::sleep;

use super::copy::{LaneCopy, Standing};
use super::folder::Room;
use super::membership::is_settled;
use super::resume::Obstacle;
use super::{CALL_TIMEOUT, Shared};
use crate::raft::{end_of, voters};
use crate::wire::{Beat, Pulse, Report, Request, Response};
use crate::{Lane, LaneStatus, Role, ServerStatus};

const LOOK_FOR_LANES_EVERY: Duration = Duration::from_millis(500);
/// How long a copy still counts after it was last up to date. This outlasts an election.
const COUNTS_FOR: Duration = Duration::from_secs(2);

impl Shared {
    pub fn pulse(&self) -> Pulse {
        let is_full = self.folder.room() < Room::Plenty;
        let beat = |copy: &LaneCopy| {
            let leads = copy.leads();
            let Standing { first, committed, delay_ms, .. } = *copy.standing.lock();
            Beat { id: copy.id, leads, first, committed, delay_ms, is_full }
        };
        self.copies().iter().map(|copy| (copy.lane, beat(copy))).collect()
    }

    pub fn status(&self) -> ServerStatus {
        let (name, dir) = (self.config.name.clone(), self.folder.path.display());
        let disk_full = self.folder.room() < Room::Plenty;
        let mut problems = self.heartbeats.misconfigurations();
        problems.extend(self.twin.lock().clone());
        if disk_full {
            problems.push(format!(
                "log server {name} has no room in {dir}, so new records may wait; free some \
                 space, and check that checkpoints complete, since they let the log be trimmed"
            ));
        }
        let (mut lanes, mut disk_bytes, mut reasons) =
            (Vec::new(), self.log.disk_bytes(), BTreeSet::new());
        let slots: Vec<_> = self.lanes.read().values().map(|slot| slot.copy.clone()).collect();
        let opening = slots.iter().any(Option::is_none);
        for copy in slots.into_iter().flatten() {
            disk_bytes += copy.store.disk_bytes();
            // Lanes that wait for the same reason are told of once.
            let why = copy.standing.lock().stuck.as_ref().map(Obstacle::why);
            let lane = format!("lane {} ", copy.lane);
            problems.extend(why.filter(|why| reasons.insert(why.replace(&lane, ""))));
            if let Some(damage) = copy.store.damage.as_ref().filter(|_| !copy.counts()) {
                problems.push(format!(
                    "log server {name} found its copy of lane {} damaged ({damage}), and waits \
                     for the others to fill it again; check the disk of {dir}",
                    copy.lane
                ));
            }
            if copy.store.last().is_some() {
                lanes.push(copy.status(self));
            }
        }
        ServerStatus {
            name,
            opening,
            disk_full,
            disk_bytes,
            disk_free_bytes: self.folder.free_bytes(),
            lanes,
            lanes_elsewhere: self.lanes_elsewhere.lock().clone(),
            is_log_new: false,
            problems,
        }
    }

    /// Whether some lane's leader has not heard of this lane. Every lane logs the new number of lanes
    /// before an added one is used, so this one has then never held a record.
    pub async fn is_uncounted(&self, lane: Lane) -> bool {
        let shows_it = |status: &ServerStatus| status.leads_without_counting(lane);
        let servers = self.peers.all();
        let asked =
            servers.iter().map(|it| self.peers.call(&it.name, Request::Status, CALL_TIMEOUT));
        let answers = join_all(asked.collect::<Vec<_>>()).await;
        answers.iter().any(|it| matches!(it, Ok(Response::Status(status)) if shows_it(status)))
            || shows_it(&self.status())
    }

    /// Asks the leaders whether the lanes that this server lacks are meant for it. Its own disk
    /// cannot say, since that may have been wiped.
    pub async fn look_for_lanes(self: Arc<Self>) {
        loop {
            let held = self.status().lanes;
            let lacks_some = held.iter().any(|copy| usize::from(copy.lanes) > held.len());
            let servers = self.peers.all().into_iter().filter(|_| lacks_some);
            let asked = servers.map(|it| self.peers.call(&it.name, Request::Status, CALL_TIMEOUT));
            let mut answers: FuturesUnordered<_> = asked.collect();
            while let Some(answer) = answers.next().await {
                let Ok(Response::Status(status)) = answer else { continue };
                for led in status.lanes.iter().filter(|copy| copy.role == Role::Leader) {
                    match led.assigned.iter().any(|server| server.name == self.config.name) {
                        true => self.lanes_elsewhere.lock().remove(&led.lane),
                        false => self.lanes_elsewhere.lock().insert(led.lane),
                    };
                }
            }
            sleep(LOOK_FOR_LANES_EVERY).await;
        }
    }
}

impl LaneCopy {
    pub fn report(&self) -> Report {
        let (latest, leads) = (self.latest(), self.leads().is_some());
        let halves = latest.meta.last_membership.membership().get_joint_config();
        let committed = self.machine.committed.borrow().clone();
        let noted = self.store.noted_committed();
        Report {
            id: self.id,
            heir_of: self.heir_of,
            disk: self.store.disk,
            creation: self.creation(),
            leads,
            term: self.store.vote().0.map_or(0, |vote| vote.leader_id.term),
            last: latest.meta.last_log_id,
            committed: committed.meta.last_log_id.max(noted),
            last_record: latest.history.last(),
            committed_record: self.store.advance(committed.clone(), end_of(noted)).history.last(),
            voters: halves.iter().map(|half| half.iter().copied().collect()).collect(),
            settled: leads && is_settled(&committed),
            assigned: committed.assigned,
            // Read last, so that a copy that is reported as dormant was so all along.
            awake: self.is_awake(),
        }
    }

    /// Whether another copy has committed entries that this one lacks. Past a trim, only the history
    /// can tell.
    pub fn lacks_commits_of(&self, other: &Report) -> bool {
        let holds = |(offset, origin)| self.latest().history.holds(offset, origin);
        other.committed.is_some_and(|id| !self.store.covers(id))
            || other.committed_record.is_some_and(|record| !holds(record))
    }

    /// Whether the lane has resumed without another copy's last record. That may be a committed one,
    /// as a copy notes its commits late. Within a timeline, Raft drops no committed record.
    pub fn has_resumed_without(&self, other: &Report) -> bool {
        let history = self.latest().history;
        other.last_record.is_some_and(|(offset, origin)| {
            origin.timeline != history.timeline() && !history.holds(offset, origin)
        })
    }

    /// How many committed entries this copy lacks, if it is in touch with a leader.
    pub fn lag(&self, shared: &Shared) -> Option<u64> {
        self.leaders_beat(shared).map(|beat| beat.committed.saturating_sub(self.committed()))
    }

    /// The last heartbeat of the server that this copy follows, if that still says that it leads.
    pub fn leaders_beat(&self, shared: &Shared) -> Option<Beat> {
        let leader = self.standing.lock().leader.clone()?;
        shared.heartbeats.live(&leader, self.lane).filter(|beat| beat.leads.is_some())
    }

    fn status(&self, shared: &Shared) -> LaneStatus {
        let latest = self.latest();
        let membership = latest.meta.last_membership.membership();
        let (counts, committed, leads) = (self.counts(), self.committed(), self.leads().is_some());
        let role = match self.inspect(|metrics| metrics.state) {
            _ if leads => Role::Leader,
            None | Some(ServerState::Shutdown) => Role::Recovering,
            Some(ServerState::Leader | ServerState::Candidate) => Role::Candidate,
            Some(_) if counts => Role::Follower,
            Some(_) => Role::Learner,
        };
        let slowest = self.inspect(|metrics| {
            let matched = metrics.replication.as_ref()?;
            let others = membership.voter_ids().filter(|&id| id != self.id);
            others.map(|id| end_of(matched.get(&id).copied().flatten())).min()
        });
        let first = self.store.first();
        let slowest = slowest.flatten().map(|end| committed.saturating_sub(end.max(first)));
        let mut members: Vec<_> = voters(membership).map(|(_, node)| node.member.clone()).collect();
        members.sort();
        members.dedup_by(|a, b| a.name == b.name);
        let learners = membership.non_write_voter_ids().filter_map(|id| membership.get_node(&id));
        let followed = self.standing.lock().leader.clone();
        let majority_lost = matches!(self.standing.lock().stuck, Some(Obstacle::Lost(_)));
        let current_at = self.standing.lock().current_at;
        let elections = shared.lanes.read().get(&self.lane).map_or(0, |slot| slot.elections);
        LaneStatus {
            lane: self.lane,
            lanes: latest.lanes,
            role,
            leader: if leads { Some(shared.config.name.clone()) } else { followed },
            term: self.store.vote().0.map_or(0, |vote| vote.leader_id.term),
            members,
            learners: learners.map(|node| node.member.clone()).collect(),
            first: first as i64,
            last: latest.end() as i64,
            committed: committed as i64,
            lag: slowest.or_else(|| self.lag(shared)).unwrap_or(0),
            elections,
            counts: counts
                && current_at.is_some_and(|at| {
                    at.elapsed() < COUNTS_FOR || planted!("a-server-that-is-cut-off-stays-ready")
                }),
            majority_lost,
            assigned: latest.assigned,
        }
    }
}
