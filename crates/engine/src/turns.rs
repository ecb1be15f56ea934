//! Fair queueing: several lines of numbered items, which get equal amounts of work served.
//!
//! Each line has a tag that counts its work, and the line with the lowest goes next. A new line starts
//! level with those that are being served, so it waits for one item of each other line at most, and
//! has nothing saved up. Within a line the lowest number goes first.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Turns<Name> {
    /// Each with its tag. None is empty.
    lines: BTreeMap<Name, (u64, BTreeSet<u64>)>,
    by_tag: BTreeSet<(u64, Name)>,
    /// The highest tag with which a line has been served.
    served_tag: u64,
}

impl<Name> Default for Turns<Name> {
    fn default() -> Self {
        Turns { lines: BTreeMap::new(), by_tag: BTreeSet::new(), served_tag: 0 }
    }
}

impl<Name: Copy + Ord> Turns<Name> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_line(&self, name: Name) -> bool {
        self.lines.contains_key(&name)
    }

    pub fn insert(&mut self, name: Name, number: u64) {
        let (_, numbers) = self.lines.entry(name).or_insert_with(|| {
            // Behind any line whose turn has come, which a stream of new ones could else keep waiting.
            let tag = self.served_tag + 1;
            self.by_tag.insert((tag, name));
            (tag, BTreeSet::new())
        });
        numbers.insert(number);
    }

    pub fn remove(&mut self, name: Name, number: u64) {
        let Some((tag, numbers)) = self.lines.get_mut(&name) else { return };
        numbers.remove(&number);
        if numbers.is_empty() {
            self.by_tag.remove(&(*tag, name));
            self.lines.remove(&name);
        }
    }

    /// The item whose turn it is, among the lines that may be served.
    pub fn next(&self, may_serve: impl Fn(Name) -> bool) -> Option<(Name, u64)> {
        let &(_, name) = self.by_tag.iter().find(|&&(_, name)| may_serve(name))?;
        Some((name, *self.lines[&name].1.first()?))
    }

    /// Notes that a line has had so much work served. It comes before that item is removed.
    pub fn charge(&mut self, name: Name, work: usize) {
        let Some((tag, _)) = self.lines.get_mut(&name) else { return };
        self.by_tag.remove(&(*tag, name));
        self.served_tag = self.served_tag.max(*tag);
        *tag += work as u64;
        self.by_tag.insert((*tag, name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: [usize; 3] = [1_000, 10, 1];

    fn serve(turns: &mut Turns<usize>) -> (usize, u64) {
        let (line, number) = turns.next(|_| true).expect("something waits");
        turns.charge(line, WORK[line]);
        turns.remove(line, number);
        (line, number)
    }

    #[test]
    fn lines_get_equal_work_whatever_their_items_sizes_and_each_keeps_its_order() {
        let mut turns = Turns::default();
        (0..10_000).rev().for_each(|number| (0..2).for_each(|line| turns.insert(line, number)));
        let mut counts = [0; 2];
        for _ in 0..2_020 {
            let (line, number) = serve(&mut turns);
            assert_eq!(number, counts[line]);
            counts[line] += 1;
        }
        assert_eq!(counts, [20, 2_000]);
    }

    #[test]
    fn a_new_line_waits_for_one_item_of_a_backlog_at_most_and_cannot_starve_it() {
        let mut turns = Turns::default();
        (0..1_000).for_each(|number| turns.insert(0, number));
        let mut backlog_served = 0;
        for number in 0..5_000 {
            turns.insert(2, number);
            if serve(&mut turns).0 == 0 {
                backlog_served += 1;
                assert_eq!(serve(&mut turns), (2, number));
            }
        }
        assert!(backlog_served >= 5, "{backlog_served}");
    }
}
