//! Which brokers get a new topic's partitions.
//!
//! A request costs a broker far more than a record does. If one broker leads all of a lane's
//! sources and results, the lane's home needs one fetch and one produce an epoch, and not one for
//! every broker. So the lanes are laid end to end, and that line is cut into a piece for each broker.
//!
//! Every epoch waits for every lane, so a hiccup of any broker that holds the order log delays all
//! events. Where there are enough brokers, a few therefore hold the order log and nothing else.

use ledgerline_engine::LaneId;
use ledgerline_kafka::BrokerId;

/// The brokers for the order log, and those for sources and results.
pub(super) fn divide(brokers: &[BrokerId], copies: usize) -> (&[BrokerId], &[BrokerId]) {
    if brokers.len() < 3 * copies {
        return (brokers, brokers);
    }
    let (others, order) = brokers.split_at(brokers.len() - copies.max(brokers.len() / 4));
    (order, others)
}

/// Each partition's leader. `lane_of` must deal the partitions out in turn.
pub(super) fn leaders(
    partitions: u32,
    (lanes, lane_of): (u16, impl Fn(u32) -> LaneId),
    brokers: &[BrokerId],
) -> Vec<BrokerId> {
    let (lanes, per_lane) = (usize::from(lanes), partitions.div_ceil(lanes.into()) as usize);
    let leader_of = |partition: u32| {
        let place = usize::from(lane_of(partition).0) * per_lane + partition as usize / lanes;
        brokers[(2 * place + 1) * brokers.len() / (2 * per_lane * lanes)]
    };
    (0..partitions).map(leader_of).collect()
}

/// A partition's replicas, its leader first.
pub(super) fn replicas(
    leader: BrokerId,
    lane: LaneId,
    brokers: &[BrokerId],
    copies: usize,
) -> Vec<BrokerId> {
    let from_leader = brokers.iter().copied().cycle().skip_while(|&broker| broker != leader);
    let mut replicas: Vec<_> = from_leader.take(copies).collect();
    // When a leader fails, its lanes then go to different brokers.
    replicas[1..].rotate_left(usize::from(lane.0) % (copies - 1).max(1));
    replicas
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_are_spread_evenly_and_a_lane_has_few() {
        for count in 3..=16 {
            let brokers: Vec<_> = (0..count).collect();
            let placed = leaders(64, (8, |index| LaneId(index as u16 % 8)), &brokers);
            for broker in &brokers {
                let led = placed.iter().filter(|&leader| leader == broker).count();
                assert!(led.abs_diff(64 / brokers.len()) <= 1, "{led} of 64 on {count} brokers");
            }
            for lane in 0..8 {
                let mut leaders: Vec<_> = placed[lane..].iter().step_by(8).collect();
                leaders.dedup();
                assert!(leaders.len() <= brokers.len().div_ceil(8) + 1);
            }
        }
    }
}
