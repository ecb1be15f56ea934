//! When a leader hands its lane over to another voter.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::RaftMetrics;

use super::Shared;
use super::copy::{LaneCopy, Raft};
use super::folder::Room;
use super::keeper::CALM_TICK;
use crate::raft::{LeaderId, RaftId, Types, end_of, voters};

/// A leader is slow if its disk and network take this much longer than four times a follower's.
const SLOW_MARGIN_MS: u32 = 20;
/// A leader hands over only after being slow for this many election timeouts, because a handover
/// stalls the lane for two round trips and an fsync.
const SLOW_FOR_TIMEOUTS: u32 = 6;
const FIRST_CHOICE_HEALTHY_FOR: Duration = Duration::from_secs(5);
/// However slow all servers are, a lane changes hands no more often than this.
const SHORTEST_TENURE: Duration = Duration::from_secs(2);
const RETRY_HANDOVER: Duration = Duration::from_millis(200);
/// A successor lacks no more than this, so that it can take over at once.
const SUCCESSOR_LAG_BYTES: u64 = 2 << 20;
const UNFIT_DELAY_MS: u32 = 3_600_000;

pub(super) struct Leader {
    pub id: LeaderId,
    pub since: Instant,
    slow_since: Option<Instant>,
    first_choice_healthy_since: Option<Instant>,
    /// When a handover was last tried, and to whom. From the first, the leader takes no appends.
    handover: Option<(Instant, RaftId)>,
}

struct Successor {
    id: RaftId,
    /// Its place among the assigned servers.
    rank: Option<usize>,
    delay_ms: u32,
    is_caught_up: bool,
}

impl Successor {
    fn is_fit(&self) -> bool {
        self.delay_ms < UNFIT_DELAY_MS
    }
}

impl Leader {
    pub fn new(id: LeaderId) -> Leader {
        let since = Instant::now();
        Leader { id, since, slow_since: None, first_choice_healthy_since: None, handover: None }
    }

    /// Says how soon to look again.
    pub async fn step(
        &mut self,
        shared: &Shared,
        copy: &LaneCopy,
        raft: &Raft,
        metrics: &RaftMetrics<Types>,
    ) -> Duration {
        if let Some(successor) = self.choose(shared, copy, successors(shared, copy, metrics)) {
            tracing::info!(
                lane = copy.lane,
                delay_ms = copy.delay_ms(shared),
                "handing the lane over"
            );
            self.handover = Some((Instant::now(), successor));
            _ = raft.trigger().transfer_leader(successor).await;
        }
        CALM_TICK
    }

    fn choose(
        &mut self,
        shared: &Shared,
        copy: &LaneCopy,
        mut successors: Vec<Successor>,
    ) -> Option<RaftId> {
        if let Some((tried_at, tried)) = self.handover {
            let other = successors.iter().find(|other| other.id != tried).or(successors.first());
            return other.map(|other| other.id).filter(|_| tried_at.elapsed() > RETRY_HANDOVER);
        }
        successors.retain(|successor| successor.is_caught_up && successor.rank.is_some());
        let delay_ms = copy.delay_ms(shared);
        let is_much_slower =
            |a: u32, b: u32| a > b.saturating_mul(4).saturating_add(SLOW_MARGIN_MS);
        let best = successors.first();
        let is_slow = best.is_some_and(|best| is_much_slower(delay_ms, best.delay_ms));
        let first_choice = successors.iter().find(|successor| {
            successor.rank == Some(0) && successor.delay_ms <= 2 * delay_ms + SLOW_MARGIN_MS / 2
        });
        let slow_for = shared.config.tuning.election_timeout * SLOW_FOR_TIMEOUTS;
        let was_slow = has_lasted(&mut self.slow_since, is_slow, slow_for);
        let since = &mut self.first_choice_healthy_since;
        let was_healthy = has_lasted(since, first_choice.is_some(), FIRST_CHOICE_HEALTHY_FOR);

        let is_assigned = copy.assigned().iter().any(|server| server.name == shared.config.name);
        let successor = if !is_assigned {
            first_choice.or(best)
        } else if shared.is_leaving.load(Relaxed) {
            best.filter(|best| best.is_fit())
        } else if was_slow && self.since.elapsed() > SHORTEST_TENURE {
            best
        } else {
            first_choice.filter(|_| was_healthy)
        };
        successor.map(|successor| successor.id)
    }
}

fn has_lasted(since: &mut Option<Instant>, holds: bool, duration: Duration) -> bool {
    *since = holds.then(|| since.unwrap_or_else(Instant::now));
    since.is_some_and(|since| since.elapsed() >= duration)
}

/// The other voters that answer, the quickest first.
fn successors(shared: &Shared, copy: &LaneCopy, metrics: &RaftMetrics<Types>) -> Vec<Successor> {
    let (assigned, membership) = (copy.assigned(), metrics.membership_config.membership());
    let uncommitted_bytes = copy.store.bytes_from(copy.committed());
    let others = voters(membership).filter(|(_, node)| node.member.name != shared.config.name);
    let mut successors: Vec<_> = others
        .filter_map(|(id, node)| {
            let beat = shared.heartbeats.live(&node.member.name, copy.lane)?;
            let matched = *metrics.replication.as_ref()?.get(&id)?;
            let lag_bytes = copy.store.bytes_from(end_of(matched));
            (beat.id == id).then(|| Successor {
                id,
                rank: assigned.iter().position(|server| server.name == node.member.name),
                delay_ms: beat.delay_ms,
                is_caught_up: matched.is_some()
                    && lag_bytes.saturating_sub(uncommitted_bytes) <= SUCCESSOR_LAG_BYTES,
            })
        })
        .collect();
    successors.sort_by_key(|successor| successor.delay_ms);
    successors
}

impl LaneCopy {
    /// How long this server's disk and network take just now. One that is full or about to stop
    /// is unfit to lead, and one that has used up its reserve gives way even to those.
    pub fn delay_ms(&self, shared: &Shared) -> u32 {
        if shared.folder.room() < Room::Reserve {
            return 8 * UNFIT_DELAY_MS;
        }
        if shared.folder.room() < Room::Plenty || shared.is_leaving.load(Relaxed) {
            return UNFIT_DELAY_MS;
        }
        let delay = self.store.delay().max(shared.log.delay()) + shared.heartbeats.round_trip();
        delay.as_millis().min(u128::from(UNFIT_DELAY_MS)) as u32
    }

    /// Whether it leads, and another voter could.
    pub fn can_hand_over(&self, shared: &Shared) -> bool {
        let metrics = self.inspect(RaftMetrics::clone).filter(|metrics| metrics.state.is_leader());
        metrics
            .is_some_and(|metrics| successors(shared, self, &metrics).iter().any(Successor::is_fit))
    }
}
