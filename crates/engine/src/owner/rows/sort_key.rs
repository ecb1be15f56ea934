//! A key as a tree of ordered rows holds it. Most need no allocation, and compare as one number.

const HEAD_BYTES: usize = 15;

/// Sorts as its bytes do.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SortKey {
    /// The first bytes, padded with zeros, and then how many they are.
    head: u128,
    tail: Box<[u8]>,
}

impl SortKey {
    #[inline]
    pub fn new(key: &[u8]) -> SortKey {
        let (first, tail) = key.split_at(key.len().min(HEAD_BYTES));
        let mut head = [0; HEAD_BYTES + 1];
        head[..first.len()].copy_from_slice(first);
        head[HEAD_BYTES] = first.len() as u8;
        SortKey { head: u128::from_be_bytes(head), tail: tail.into() }
    }

    /// What it takes outside itself.
    pub fn tail_bytes(&self) -> usize {
        self.tail.len()
    }

    /// What a key takes in a tree whose nodes are half full.
    pub fn bytes_in_tree(key: &[u8]) -> usize {
        2 * (size_of::<SortKey>() + size_of::<u32>()) + key.len().saturating_sub(HEAD_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_bytes_do_on_both_sides_of_the_head() {
        let ends: [&[u8]; 6] = [&[], &[0], &[1], &[255], &[0, 255], &[1, 0]];
        let with_ends = |zeros| ends.map(|end| [&vec![0; zeros], end].concat());
        let keys = Vec::from_iter((0..=HEAD_BYTES + 2).flat_map(with_ends));
        for (one, other) in keys.iter().flat_map(|one| keys.iter().map(move |it| (one, it))) {
            assert_eq!(SortKey::new(one).cmp(&SortKey::new(other)), one.cmp(other));
        }
    }
}
