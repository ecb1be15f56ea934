//! Which servers hold each lane, and which of them leads it.

/// Gives each lane `group_size` of the servers, its leader first. Copies are spread evenly, and
/// as few move as that allows. The result depends on nothing but the arguments.
pub(super) fn place(
    current: &[Vec<String>],
    servers: &[&str],
    group_size: usize,
) -> Vec<Vec<usize>> {
    let index = |name: &String| servers.iter().position(|server| server == name);
    let mut groups: Vec<Vec<usize>> =
        current.iter().map(|group| group.iter().filter_map(index).collect()).collect();
    let mut copies = vec![0usize; servers.len()];
    groups.iter().flatten().for_each(|&server| copies[server] += 1);

    for group in &mut groups {
        while group.len() > group_size {
            let busiest = (0..group.len()).max_by_key(|&at| copies[group[at]]).unwrap_or(0);
            copies[group.remove(busiest)] -= 1;
        }
        while group.len() < group_size {
            let others = (0..servers.len()).filter(|server| !group.contains(server));
            let Some(idlest) = others.min_by_key(|&server| copies[server]) else { break };
            copies[idlest] += 1;
            group.push(idlest);
        }
    }
    loop {
        let by_copies = |&server: &usize| copies[server];
        let busiest = (0..servers.len()).max_by_key(by_copies).unwrap_or(0);
        let idlest = (0..servers.len()).min_by_key(by_copies).unwrap_or(0);
        if copies[busiest] <= copies[idlest] + 1 {
            break;
        }
        let movable = groups.iter_mut().filter(|group| !group.contains(&idlest)).flatten();
        let Some(copy) = movable.into_iter().find(|server| **server == busiest) else { break };
        *copy = idlest;
        copies[busiest] -= 1;
        copies[idlest] += 1;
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::place;

    const NAMES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

    fn placed(current: &[Vec<String>], servers: &[&str], size: usize) -> Vec<Vec<String>> {
        let names = |group: Vec<usize>| group.iter().map(|&at| servers[at].to_owned()).collect();
        place(current, servers, size).into_iter().map(names).collect()
    }

    #[test]
    fn three_servers_share_the_leaders_and_a_replacement_moves_only_its_own_copies() {
        let before = placed(&vec![vec![]; 8], &NAMES[..3], 3);
        let led = NAMES[..3].iter().map(|name| before.iter().filter(|g| g[0] == *name).count());
        assert!(led.into_iter().all(|lanes| (2..=3).contains(&lanes)));
        for mut group in placed(&before, &["a", "b", "d"], 3) {
            group.sort();
            assert_eq!(group, ["a", "b", "d"]);
        }
    }

    proptest! {
        #[test]
        fn copies_are_even_and_placing_again_changes_nothing(
            lanes in 1..65usize,
            before in proptest::sample::subsequence(NAMES.to_vec(), 3..=9),
            after in proptest::sample::subsequence(NAMES.to_vec(), 5..=9),
            size in proptest::sample::select(vec![1, 3, 5]),
        ) {
            let groups = placed(&placed(&vec![vec![]; lanes], &before, 3), &after, size);
            let held = |name: &&str| groups.iter().filter(|g| g.iter().any(|n| n == name)).count();
            let copies: Vec<_> = after.iter().map(held).collect();
            prop_assert_eq!(copies.iter().sum::<usize>(), lanes * size);
            prop_assert!(copies.iter().max().unwrap() - copies.iter().min().unwrap() <= 1);
            prop_assert_eq!(&placed(&groups, &after, size), &groups);
        }
    }
}
