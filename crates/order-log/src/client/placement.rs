//! Which servers hold each lane, which of them leads it, and by which steps a lane moves.
//!
//! A group bears the loss of a zone if fewer than half of its servers stand there. That holds for
//! every group that is chosen here, and for every step between two such groups.

use std::collections::BTreeMap;

use crate::{Error, Member};

/// The zone of each server that has one, by the server's name.
#[derive(Clone, Debug, Default)]
pub struct Zones(BTreeMap<String, String>);

impl FromIterator<(String, String)> for Zones {
    fn from_iter<T: IntoIterator<Item = (String, String)>>(servers: T) -> Zones {
        Zones(servers.into_iter().collect())
    }
}

impl Zones {
    /// How many of a group's servers one zone may hold.
    pub fn most_of(group_size: usize) -> usize {
        group_size.saturating_sub(1) / 2
    }

    /// How many of these servers a group of this size could not take, as their zones are full.
    pub fn excess<'a>(&self, servers: impl IntoIterator<Item = &'a str>, size: usize) -> usize {
        let mut held = BTreeMap::<_, usize>::new();
        for zone in servers.into_iter().filter_map(|server| self.0.get(server)) {
            *held.entry(zone).or_default() += 1;
        }
        held.values().map(|count| count.saturating_sub(Zones::most_of(size))).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Refuses servers of which no group of this size can be made.
    pub(super) fn check(&self, servers: &[Member], size: usize) -> Result<(), Error> {
        let count = servers.len();
        if ![1, 3, 5].contains(&size) || size > count {
            return Err(Error::Invalid(format!(
                "groups of {size} cannot be made from {count} log servers; a group has 3 or 5 \
                 servers, or 1 for a trial"
            )));
        }
        if count - self.excess(names(servers), size) < size {
            return Err(Error::Invalid(format!(
                "every group of {size} of these log servers would lose its majority with one zone; \
                 spread them over three zones, with at least {} in two of those",
                Zones::most_of(size)
            )));
        }
        Ok(())
    }
}

fn names(servers: &[Member]) -> impl Iterator<Item = &str> {
    servers.iter().map(|server| server.name.as_str())
}

/// Gives each lane `group_size` of the servers, its leader first. Copies are spread as evenly as the
/// zones allow, and few move. The result depends on nothing but the arguments.
pub(super) fn place(
    current: &[Vec<String>],
    servers: &[&str],
    zones: &Zones,
    group_size: usize,
) -> Vec<Vec<usize>> {
    let index = |name: &String| servers.iter().position(|server| server == name);
    let mut groups: Vec<Vec<usize>> =
        current.iter().map(|group| group.iter().filter_map(index).collect()).collect();
    let mut copies = vec![0usize; servers.len()];
    groups.iter().flatten().for_each(|&server| copies[server] += 1);
    // The excess of a group in which one server leaves, or one joins, or both.
    let excess = |group: &[usize], leaving: Option<usize>, joining: Option<usize>| {
        let staying = group.iter().copied().filter(|&server| Some(server) != leaving);
        zones.excess(staying.chain(joining).map(|server| servers[server]), group_size)
    };
    let admits = |group: &[usize], leaving, joining| {
        !group.contains(&joining) && excess(group, leaving, Some(joining)) == 0
    };

    for group in &mut groups {
        while group.len() > group_size || excess(group, None, None) > 0 {
            let crowded = excess(group, None, None);
            let rank = |it: usize| (excess(group, Some(it), None) < crowded, copies[it]);
            let busiest = (0..group.len()).max_by_key(|&at| rank(group[at])).unwrap_or(0);
            copies[group.remove(busiest)] -= 1;
        }
        while group.len() < group_size {
            let others = (0..servers.len()).filter(|&server| admits(group, None, server));
            let Some(idlest) = others.min_by_key(|&server| copies[server]) else { break };
            copies[idlest] += 1;
            group.push(idlest);
        }
    }
    loop {
        let mut ranked = Vec::from_iter(0..servers.len());
        ranked.sort_by_key(|&server| copies[server]);
        let pairs =
            ranked.iter().rev().flat_map(|&busy| ranked.iter().map(move |&idle| (busy, idle)));
        let mut uneven = pairs.filter(|&(busy, idle)| copies[busy] > copies[idle] + 1);
        let relief = uneven.find_map(|(busy, idle)| {
            let can_move = |it: &Vec<usize>| it.contains(&busy) && admits(it, Some(busy), idle);
            Some((groups.iter().position(can_move)?, busy, idle))
        });
        let Some((lane, busy, idle)) = relief else { break };
        groups[lane].iter_mut().filter(|server| **server == busy).for_each(|copy| *copy = idle);
        copies[busy] -= 1;
        copies[idle] += 1;
    }
    spread_leaders(&mut groups, servers.len());
    groups
}

fn spread_leaders(groups: &mut [Vec<usize>], servers: usize) {
    let mut led = vec![0usize; servers];
    groups.iter().for_each(|group| led[group[0]] += 1);
    let mut is_improving = true;
    while std::mem::take(&mut is_improving) {
        for group in groups.iter_mut() {
            let idlest = (0..group.len()).min_by_key(|&at| led[group[at]]).unwrap_or(0);
            if led[group[0]] > led[group[idlest]] + 1 {
                led[group[0]] -= 1;
                led[group[idlest]] += 1;
                group.swap(0, idlest);
                is_improving = true;
            }
        }
    }
}

/// The group for one more lane: the servers with the fewest copies, led by the one that leads least.
pub(super) fn place_next(
    current: &[&Vec<String>],
    servers: &[Member],
    zones: &Zones,
    group_size: usize,
) -> Vec<Member> {
    let mut servers = servers.to_vec();
    servers.sort();
    servers.sort_by_key(|server| current.iter().filter(|it| it.contains(&server.name)).count());
    let mut group = Vec::new();
    for server in servers {
        group.push(server);
        if group.len() > group_size || zones.excess(names(&group), group_size) > 0 {
            group.pop();
        }
    }
    group
        .sort_by_key(|server| current.iter().filter(|it| it.first() == Some(&server.name)).count());
    group
}

/// What to assign next to a lane that has these `voters`, on its way to the `target`.
///
/// A leader knows no zones, and would take its newcomers in any order. So a step leaves it no choice:
/// it swaps one server, or else only adds or only removes. The `silent` servers go first.
pub(super) fn next_step(
    voters: &[Member],
    target: &[Member],
    zones: &Zones,
    silent: &[String],
) -> Vec<Member> {
    let is_in = |group: &[Member], server: &Member| names(group).any(|name| name == server.name);
    let leaving = voters.iter().filter(|voter| !is_in(target, voter));
    let (all, size) = (Vec::from_iter(target.iter().chain(leaving)), target.len());
    let subset = |bits: u32| {
        let chosen = all.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
        Vec::from_iter(chosen.map(|(_, &server)| server.clone()))
    };
    let shared = |a: &[Member], b: &[Member]| a.iter().filter(|it| is_in(b, it)).count();
    let is_step = |group: &Vec<Member>| match voters.len() == size {
        true => shared(group, voters) + 1 == size && shared(group, target) > shared(voters, target),
        false => shared(group, voters) == voters.len().min(size),
    };
    let cost = |group: &Vec<Member>| {
        let silent = group.iter().filter(|server| silent.contains(&server.name)).count();
        (zones.excess(names(group), size), silent, size - shared(group, target))
    };
    let groups = (0..1u32 << all.len()).filter(|bits| bits.count_ones() as usize == size);
    groups.map(subset).filter(is_step).min_by_key(cost).unwrap_or_else(|| target.to_vec())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{select, subsequence};
    use proptest::test_runner::RngSeed;

    use super::{Member, Zones, names, next_step, place, place_next};

    const NAMES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

    fn placed(
        current: &[Vec<String>],
        servers: &[&str],
        zones: &Zones,
        size: usize,
    ) -> Vec<Vec<String>> {
        let names = |group: Vec<usize>| group.iter().map(|&at| servers[at].to_owned()).collect();
        place(current, servers, zones, size).into_iter().map(names).collect()
    }

    fn members(names: &[impl ToString]) -> Vec<Member> {
        names.iter().map(|name| Member { name: name.to_string(), ..Member::default() }).collect()
    }

    fn in_zones(numbers: &[u8]) -> Zones {
        NAMES.iter().zip(numbers).map(|(name, zone)| (name.to_string(), zone.to_string())).collect()
    }

    fn bears_any_loss(group: &[Member], zones: &Zones) -> bool {
        let outside = |zone: &String| names(group).filter(|name| zones.0[*name] != *zone).count();
        zones.0.values().all(|zone| 2 * outside(zone) > group.len())
    }

    #[test]
    fn three_servers_share_the_leaders_and_a_replacement_moves_only_its_own_copies() {
        let none = &Zones::default();
        let before = placed(&vec![vec![]; 8], &NAMES[..3], none, 3);
        let led = NAMES[..3].iter().map(|name| before.iter().filter(|g| g[0] == *name).count());
        assert!(led.into_iter().all(|lanes| (2..=3).contains(&lanes)));
        for mut group in placed(&before, &["a", "b", "d"], none, 3) {
            group.sort();
            assert_eq!(group, ["a", "b", "d"]);
        }
    }

    #[test]
    fn the_servers_of_a_zone_share_its_copies() {
        let (servers, zones) = (&NAMES[..7], &in_zones(&[0, 1, 1, 2, 2, 2, 2]));
        let unaware = placed(&vec![vec![]; 8], servers, &Zones::default(), 3);
        let groups = placed(&unaware, servers, zones, 3);
        let held = |name: &&str| groups.iter().flatten().filter(|it| it == name).count();
        assert_eq!(Vec::from_iter(servers.iter().map(held)), [8, 4, 4, 2, 2, 2, 2]);
    }

    #[test]
    fn a_silent_server_is_the_first_to_be_replaced() {
        let (old, new) = (members(&NAMES[..3]), members(&NAMES[3..6]));
        let step = next_step(&old, &new, &in_zones(&[0, 1, 2, 0, 1, 2]), &["b".into()]);
        assert_eq!(step, members(&["e", "a", "c"]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn copies_are_even_and_placing_again_changes_nothing(
            lanes in 1..65usize,
            before in subsequence(NAMES.to_vec(), 3..=9),
            after in subsequence(NAMES.to_vec(), 5..=9),
            size in select(vec![1, 3, 5]),
        ) {
            let none = &Zones::default();
            let groups = placed(&placed(&vec![vec![]; lanes], &before, none, 3), &after, none, size);
            let held = |name: &&str| groups.iter().filter(|g| g.iter().any(|n| n == name)).count();
            let copies: Vec<_> = after.iter().map(held).collect();
            prop_assert_eq!(copies.iter().sum::<usize>(), lanes * size);
            prop_assert!(copies.iter().max().unwrap() - copies.iter().min().unwrap() <= 1);
            prop_assert_eq!(&placed(&groups, &after, none, size), &groups);
        }

        #[test]
        fn every_group_and_every_step_between_two_bears_the_loss_of_any_zone(
            lanes in 1..17usize,
            zones in proptest::collection::vec(0..4u8, 9),
            before in subsequence(NAMES.to_vec(), 5..=9),
            after in subsequence(NAMES.to_vec(), 5..=9),
            old_size in select(vec![3, 5]),
            size in select(vec![3, 5]),
        ) {
            let zones = &in_zones(&zones);
            prop_assume!(zones.check(&members(&before), old_size).is_ok());
            prop_assume!(zones.check(&members(&after), size).is_ok());
            let old = placed(&vec![vec![]; lanes], &before, zones, old_size);
            let new = placed(&old, &after, zones, size);
            prop_assert_eq!(&placed(&new, &after, zones, size), &new);
            let added = place_next(&Vec::from_iter(&new), &members(&after), zones, size);
            prop_assert!(added.len() == size && bears_any_loss(&added, zones));
            for (old, new) in old.iter().zip(&new) {
                let (mut voters, target) = (members(old), members(new));
                for _ in 0..=size {
                    prop_assert!(bears_any_loss(&voters, zones), "{voters:?}");
                    let next = next_step(&voters, &target, zones, &[]);
                    let joining = next.iter().filter(|it| !voters.contains(it)).count();
                    prop_assert!(joining <= size.saturating_sub(voters.len()).max(1));
                    voters = next;
                }
                prop_assert!(voters.len() == size && bears_any_loss(&voters, zones));
                prop_assert_eq!(voters, target);
            }
        }
    }
}
