//! Joining transactions into groups, and packing whole groups into bins of about equal size, one
//! for each executor.

use ledgerline_protocol::Layout;
use ledgerline_protocol::batch::Planning;

/// A union-find forest of transactions, in which a parent always comes before its child.
pub(crate) struct Groups {
    parents: Vec<u32>,
}

/// Where each transaction runs.
pub(crate) struct Packing {
    pub bins: usize,
    pub bin_of: Vec<u16>,
    pub largest_group: u32,
}

impl Packing {
    /// For an epoch that is too large to be planned. Finding its groups would take memory in vain.
    pub fn as_one_group(transactions: usize) -> Packing {
        Packing { bins: 1, bin_of: vec![0; transactions], largest_group: transactions as u32 }
    }
}

impl Groups {
    /// Each transaction starts in a group of its own.
    pub fn new(transactions: usize) -> Groups {
        Groups { parents: (0..transactions as u32).collect() }
    }

    #[inline]
    pub fn join(&mut self, one: u32, other: u32) {
        let (one, other) = (self.root(one), self.root(other));
        self.parents[one.max(other) as usize] = one.min(other);
    }

    #[inline]
    fn root(&mut self, mut node: u32) -> u32 {
        let parents = &mut self.parents;
        while parents[node as usize] != node {
            parents[node as usize] = parents[parents[node as usize] as usize];
            node = parents[node as usize];
        }
        node
    }

    /// Spreads the groups evenly over as many bins as can be kept busy.
    pub fn pack(self, most_bins: usize, layout: &Layout, planning: Planning) -> Packing {
        // Each transaction's group is named by the group's first transaction.
        let mut groups = self.parents;
        let mut sizes = vec![0usize; groups.len()];
        for transaction in 0..groups.len() {
            groups[transaction] = groups[groups[transaction] as usize];
            sizes[groups[transaction] as usize] += 1;
        }
        let largest = sizes.iter().copied().max().unwrap_or(0);
        // The largest group fills one bin. The next epoch also waits for the rows of all others, so
        // those are no larger than is worth an executor's messages.
        let worth = layout.events_per_executor as usize;
        let weight = match planning {
            Planning::First if largest >= 2 * worth => largest / 2,
            Planning::First => largest,
            Planning::Second => largest.min(worth),
        };
        let share = weight.max(worth).max(1);
        let bins = (groups.len() - largest + weight).div_ceil(share).clamp(1, most_bins);
        let mut bin_of = vec![0u16; groups.len()];
        if bins > 1 {
            let others = (groups.len() - largest).div_ceil(bins - 1);
            fill_bins(&sizes, (bins, others.min(groups.len().div_ceil(bins))), &mut bin_of);
            for (transaction, &group) in groups.iter().enumerate() {
                bin_of[transaction] = bin_of[group as usize];
            }
        }
        let bins = bin_of.iter().max().map_or(1, |&last| usize::from(last) + 1);
        Packing { bins, bin_of, largest_group: largest as u32 }
    }
}

/// Chooses a bin for each group, given the sizes of the groups by their names.
fn fill_bins(sizes: &[usize], (bins, even_share): (usize, usize), bin_of: &mut [u16]) {
    let (mut large, small): (Vec<_>, Vec<_>) = (0..sizes.len())
        .filter(|&group| sizes[group] > 0)
        .partition(|&group| sizes[group] > even_share / 16);
    large.sort_by_key(|&group| std::cmp::Reverse(sizes[group]));
    let mut loads = vec![0; bins];
    for group in large {
        let idlest = (0..bins).min_by_key(|&bin| loads[bin]).unwrap_or(0);
        bin_of[group] = idlest as u16;
        loads[idlest] += sizes[group];
    }
    // Filling one bin after another keeps most of a lane together.
    let mut filling = 0;
    for group in small {
        while loads[filling] >= even_share && filling + 1 < bins {
            filling += 1;
        }
        bin_of[group] = filling as u16;
        loads[filling] += sizes[group];
    }
}
