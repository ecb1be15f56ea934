//! Which brokers get a new topic's partitions.
//!
//! A request costs a broker far more than a record does. If one broker leads all of a lane's
//! sources and results, the lane's home needs one fetch and one produce an epoch, and not one for
//! every broker. So the lanes are laid end to end, and that line is cut into a piece for each broker.
//!
//! With few brokers that saves little, and sources are dealt out in turn. A producer that writes
//! every fourth partition then uses all of the brokers, each of which takes one request at a time.
//!
//! Every epoch waits for every lane, so a hiccup of any broker that holds the order log delays all
//! events. Where there are enough brokers, a few therefore hold the order log and nothing else.

use ledgerline_engine::LaneId;
use ledgerline_kafka::BrokerId;

use super::fetchers::SyncingFetchers;
use super::settings::Role;

/// Up to this many brokers are few.
const FEW_BROKERS: usize = 3;

/// A topic that is about to be created.
pub(super) struct Wanted<'a> {
    pub name: &'a str,
    pub role: Role,
    pub partitions: u32,
    pub lanes: u16,
    /// It must deal the partitions out in turn.
    pub lane_of: &'a (dyn Fn(u32) -> LaneId + Sync),
}

impl Wanted<'_> {
    /// Each partition's replicas, its leader first. `None` if there are too few brokers.
    pub fn place(
        &self,
        brokers: &[BrokerId],
        copies: usize,
        syncing: &SyncingFetchers,
    ) -> Option<Vec<Vec<BrokerId>>> {
        let brokers = Some(self.share_of(brokers, copies)).filter(|it| it.len() >= copies)?;
        let mut leaders: Vec<_> =
            (0..self.partitions).map(|index| brokers[self.leader(index, brokers.len())]).collect();
        syncing.avoid(self.name, &mut leaders, brokers);
        let replicas_of = |(leader, index)| {
            let from_leader = brokers.iter().copied().cycle().skip_while(|&it| it != leader);
            let mut replicas: Vec<_> = from_leader.take(copies).collect();
            // When a leader fails, its lanes then go to different brokers.
            replicas[1..].rotate_left(usize::from((self.lane_of)(index).0) % (copies - 1).max(1));
            replicas
        };
        Some(leaders.into_iter().zip(0..).map(replicas_of).collect())
    }

    fn share_of<'b>(&self, brokers: &'b [BrokerId], copies: usize) -> &'b [BrokerId] {
        if brokers.len() < 3 * copies {
            return brokers;
        }
        let (others, order) = brokers.split_at(brokers.len() - copies.max(brokers.len() / 4));
        if self.role == Role::Order { order } else { others }
    }

    /// Which of so many brokers should lead a partition.
    fn leader(&self, index: u32, brokers: usize) -> usize {
        if self.role == Role::Source && brokers <= FEW_BROKERS {
            return index as usize % brokers;
        }
        let lanes = usize::from(self.lanes);
        let per_lane = (self.partitions as usize).div_ceil(lanes);
        let place = usize::from((self.lane_of)(index).0) * per_lane + index as usize / lanes;
        (2 * place + 1) * brokers / (2 * per_lane * lanes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn leaders(role: Role, lanes: u16, brokers: i32, syncing: &SyncingFetchers) -> Vec<BrokerId> {
        let (name, partitions) =
            if role == Role::Order { ("log", lanes.into()) } else { ("a", 64) };
        let lane_of = &|index| LaneId(index as u16 % lanes);
        let brokers: Vec<_> = (0..brokers).collect();
        let placed = Wanted { name, role, partitions, lanes, lane_of }.place(&brokers, 3, syncing);
        placed.unwrap().iter().map(|replicas| replicas[0]).collect()
    }

    fn assert_even(leaders: &[BrokerId], brokers: usize) {
        for broker in 0..brokers as BrokerId {
            let led = leaders.iter().filter(|&&leader| leader == broker).count();
            assert!(led.abs_diff(64 / brokers) <= 1, "{led} of 64 on {brokers} brokers");
        }
    }

    fn of_every(step: usize, first: usize, leaders: &[BrokerId]) -> BTreeSet<BrokerId> {
        leaders[first..].iter().step_by(step).copied().collect()
    }

    #[test]
    fn leaders_are_spread_evenly_and_a_lane_has_few() {
        for brokers in 3..=16 {
            let leaders = leaders(Role::Results, 8, brokers, &SyncingFetchers::default());
            let used = of_every(1, 0, &leaders).len();
            assert_even(&leaders, used);
            assert!((0..8).all(|lane| of_every(8, lane, &leaders).len() <= used.div_ceil(8) + 1));
        }
    }

    #[test]
    fn no_source_is_copied_by_a_thread_that_syncs_unless_threads_are_too_few() {
        let lanes = leaders(Role::Order, 4, 3, &SyncingFetchers::default());
        for per_leader in 1..=8 {
            let syncing = SyncingFetchers::new("log", &lanes, per_leader);
            let sources = leaders(Role::Source, 4, 3, &syncing);
            assert_even(&sources, 3);
            assert!((0..4).all(|producer| of_every(4, producer, &sources).len() > 1));
            let mut indexed = (0..).zip(sources);
            let are_apart = indexed.all(|(index, leader)| syncing.is_free("a", index, leader));
            assert!(are_apart || per_leader < 4, "with {per_leader} threads");
        }
    }
}
