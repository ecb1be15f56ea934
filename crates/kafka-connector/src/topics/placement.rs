//! Which brokers get a new topic's partitions.
//!
//! Kafka waits for every in-sync replica, and a request waits for every partition in it. So a slow
//! broker delays all partitions that share a leader with one of its own, which under Kafka's placement
//! is nearly all. Here the brokers form disjoint *groups*, usually triples, and a lane's sources and
//! results all lie in one group. The other groups then never notice.
//!
//! A request also costs a broker far more than a record does. So within a group the lanes are laid end
//! to end, and that line is cut into a piece for each broker to lead. A lane then needs few requests.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_kafka::BrokerId;
use ledgerline_protocol::LaneId;

use super::settings::Role;

/// A topic that is about to be created.
pub(super) struct Wanted<'a> {
    pub role: Role,
    pub partitions: u32,
    pub lanes: u16,
    /// It must deal the partitions out in turn.
    pub lane_of: &'a (dyn Fn(u32) -> LaneId + Sync),
    /// The replicas of the first partitions, where that is settled already.
    pub settled: Vec<Vec<BrokerId>>,
}

/// A live broker, with its rack if it names one.
pub(super) type Broker<'a> = (BrokerId, Option<&'a str>);

impl Wanted<'_> {
    /// Each partition's replicas, its leader first. `None` leaves the choice to Kafka, as there are
    /// too few brokers, or the groups would put copies into fewer racks than Kafka can.
    pub fn place(&self, brokers: &[Broker], copies: usize) -> Option<Vec<Vec<BrokerId>>> {
        let groups = groups(brokers, copies)?;
        let group_of = |index| self.slot(index, groups.len()) % groups.len();
        let mut line: Vec<u32> = (0..self.partitions).collect();
        // With a single group, a producer that writes every fourth partition would otherwise get
        // only one broker, which takes its requests one at a time.
        let deals_in_turn = self.role == Role::Source && groups.len() == 1;
        line.sort_by_key(|&index| (group_of(index), (self.lane_of)(index), index));
        let mut placed = vec![Vec::new(); line.len()];
        for piece in line.chunk_by(|&a, &b| group_of(a) == group_of(b)) {
            let group = &groups[group_of(piece[0])];
            for (place, &index) in piece.iter().enumerate() {
                let in_line = (2 * place + 1) * group.len() / (2 * piece.len());
                let leader = if deals_in_turn { index as usize } else { in_line };
                let mut replicas: Vec<_> =
                    group.iter().cycle().skip(leader).take(copies).copied().collect();
                // When a leader fails, its partitions then go to different brokers.
                replicas[1..].rotate_left(place % (copies - 1).max(1));
                placed[index as usize] = replicas.iter().map(|(id, _)| *id).collect();
                if racks(&replicas) < racks(brokers).min(copies) {
                    return None;
                }
            }
        }
        let is_live = |id: &BrokerId| brokers.iter().any(|(live, _)| live == id);
        if self.settled.iter().all(|it| it.len() == copies && it.iter().all(is_live)) {
            let set = |replicas: &[BrokerId]| BTreeSet::from_iter(replicas.iter().copied());
            let moved = placed.iter_mut().zip(&self.settled).filter(|(a, b)| set(a) != set(b));
            moved.for_each(|(placed, settled)| placed.clone_from(settled));
        }
        Some(placed)
    }

    /// A partition's lane, unless there are more groups than lanes, which then each use several.
    fn slot(&self, index: u32, groups: usize) -> usize {
        let (lanes, lane) = (usize::from(self.lanes), usize::from((self.lane_of)(index).0));
        if groups <= lanes { lane } else { lane + index as usize / lanes * lanes }
    }
}

/// As many disjoint groups as can each hold all copies. The last takes the brokers that are left over.
fn groups<'a>(brokers: &[Broker<'a>], copies: usize) -> Option<Vec<Vec<Broker<'a>>>> {
    let count = Some(brokers.len() / copies).filter(|count| *count > 0)?;
    let mut seen: BTreeMap<_, usize> = BTreeMap::new();
    let mut turn_of = |rack| *seen.entry(rack).and_modify(|turn| *turn += 1).or_default();
    let mut in_turn: Vec<_> = brokers.iter().map(|&(id, rack)| (turn_of(rack), rack, id)).collect();
    in_turn.sort_unstable();
    let mut groups = vec![Vec::new(); count];
    for (place, (_, rack, id)) in in_turn.into_iter().enumerate() {
        groups[(place / copies).min(count - 1)].push((id, rack));
    }
    Some(groups)
}

fn racks(brokers: &[Broker]) -> usize {
    brokers.iter().map(|(_, rack)| rack).collect::<BTreeSet<_>>().len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(
        role: Role,
        racks: &[Option<&str>],
        settled: Vec<Vec<BrokerId>>,
    ) -> Option<Vec<Vec<BrokerId>>> {
        let (brokers, lane_of): (Vec<_>, _) =
            ((0..).zip(racks.iter().copied()).collect(), &|index| LaneId(index as u16 % 8));
        Wanted { role, partitions: 64, lanes: 8, lane_of, settled }.place(&brokers, 3)
    }

    fn sorted(replicas: &[BrokerId]) -> BTreeSet<BrokerId> {
        replicas.iter().copied().collect()
    }

    #[test]
    fn a_lanes_sources_and_results_share_one_triple_and_every_broker_leads_its_share() {
        for brokers in (3..=24).step_by(3) {
            let sources = place(Role::Source, &vec![None; brokers], Vec::new()).unwrap();
            let results = place(Role::Results, &vec![None; brokers], sources.clone()).unwrap();
            for (index, (source, results)) in sources.iter().zip(&results).enumerate() {
                let first = (index % 8 % (brokers / 3) * 3) as BrokerId;
                assert_eq!(sorted(source), (first..first + 3).collect());
                assert_eq!(sorted(results), sorted(source));
            }
            for (placed, broker) in [&sources, &results]
                .into_iter()
                .flat_map(|it| (0..brokers as BrokerId).map(move |id| (it, id)))
            {
                let held = placed.iter().filter(|it| it.contains(&broker)).count();
                let led = placed.iter().filter(|it| it[0] == broker).count();
                assert!(led > 0 && led.abs_diff(held / 3) <= 1, "{led} of {held}");
            }
        }
    }

    #[test]
    fn any_number_of_brokers_is_used_in_full() {
        assert_eq!(place(Role::Source, &[None; 2], Vec::new()), None);
        for brokers in 3..=40 {
            let placed = place(Role::Source, &vec![None; brokers], Vec::new()).unwrap();
            assert!(placed.iter().all(|replicas| sorted(replicas).len() == 3));
            assert_eq!(sorted(&placed.concat()).len(), brokers);
        }
    }

    #[test]
    fn copies_lie_in_different_racks_or_kafka_chooses() {
        let racks = ["a", "a", "b", "b", "c", "c"].map(Some);
        let triples = BTreeSet::from([sorted(&[0, 2, 4]), sorted(&[1, 3, 5])]);
        let placed = place(Role::Source, &racks, Vec::new()).unwrap();
        assert_eq!(placed.iter().map(|it| sorted(it)).collect::<BTreeSet<_>>(), triples);
        assert_eq!(
            place(Role::Source, &["a", "a", "a", "a", "b", "c"].map(Some), Vec::new()),
            None
        );
    }

    #[test]
    fn results_follow_a_source_that_somebody_else_placed() {
        let source: Vec<_> = (0..64).map(|n| vec![n % 6, (n + 2) % 6, (n + 3) % 6]).collect();
        assert_eq!(place(Role::Results, &[None; 6], source.clone()), Some(source));
    }
}
