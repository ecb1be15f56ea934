//! Finding the least key among many sorted layers, and of equal keys the newest layer's.
//!
//! It is a tree of the losers of each match, so a step takes one comparison a level, and nearly
//! always one of two integers.

use std::cmp::Reverse;

use super::row_file::leading_bytes;

/// How many bytes of a key, after its table, a [`Head`] has.
const PREFIX_BYTES: usize = 12;
const LAYER_BITS: u32 = 24;
const LAYER_MASK: u128 = (1 << LAYER_BITS) - 1;

/// A layer's current row: its key's first bytes, then their number or one more if the key goes on,
/// and then the layer's number, inverted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Head(u128);

impl Head {
    /// After every row, since no slot is so high. Its key does not go on.
    pub const END: Head = Head(u128::MAX << 32);

    #[inline]
    pub fn new(key: &[u8], layer: usize) -> Head {
        let rest = key.get(9..).unwrap_or_default();
        let byte = |at: usize| rest.get(at).copied().unwrap_or(0);
        let prefix = u128::from(leading_bytes(&key[1..])) << 32
            | u128::from(u32::from_be_bytes([0, 1, 2, 3].map(byte)));
        let bytes = (key.len() - 1).min(PREFIX_BYTES + 1) as u128;
        Head(prefix << 32 | bytes << LAYER_BITS | !(layer as u128) & LAYER_MASK)
    }

    /// `None` if only the whole keys can tell.
    #[inline]
    pub fn is_same_key(self, other: Head) -> Option<bool> {
        let is_alike = self.0 ^ other.0 <= LAYER_MASK;
        let goes_on = usize::from((self.0 >> LAYER_BITS) as u8) > PREFIX_BYTES;
        (!(is_alike & goes_on)).then_some(is_alike)
    }

    #[inline]
    fn layer(self) -> usize {
        (!self.0 & LAYER_MASK) as usize
    }
}

/// The winner, and then each match's loser. Match *n* is between the winners of 2*n* and 2*n* + 1,
/// and the layers themselves follow the last match.
pub(super) struct Tournament(Vec<Head>);

impl Tournament {
    /// The layers come oldest first. `key` gives a layer's current key in full.
    pub fn new<'a>(heads: Vec<Head>, key: impl Fn(usize) -> &'a [u8]) -> Tournament {
        let (mut winners, mut losers) = (heads.repeat(2), heads);
        for game in (1..losers.len()).rev() {
            (winners[game], losers[game]) = play(winners[2 * game], winners[2 * game + 1], &key);
        }
        losers.iter_mut().take(1).for_each(|winner| *winner = winners[1]);
        Tournament(losers)
    }

    /// The layer whose row is next, unless all have ended.
    #[inline]
    pub fn winner(&self) -> Option<(usize, Head)> {
        self.0.first().filter(|&&head| head != Head::END).map(|&head| (head.layer(), head))
    }

    /// The winner's layer has moved on to its next row, or has ended.
    #[inline]
    pub fn replace<'a>(&mut self, layer: usize, mut head: Head, key: impl Fn(usize) -> &'a [u8]) {
        let mut game = (self.0.len() + layer) / 2;
        while game > 0 {
            (head, self.0[game]) = play(head, self.0[game], &key);
            game /= 2;
        }
        self.0[0] = head;
    }
}

/// The winner and the loser. The outcome cannot be foreseen, so it is found without a branch.
#[inline]
fn play<'a>(a: Head, b: Head, key: impl Fn(usize) -> &'a [u8]) -> (Head, Head) {
    if a.is_same_key(b).is_none() {
        std::hint::cold_path();
        let rank = |head: Head| (key(head.layer()), Reverse(head.layer()));
        return if rank(a) < rank(b) { (a, b) } else { (b, a) };
    }
    let winner = std::hint::select_unpredictable(a.0 < b.0, a.0, b.0);
    (Head(winner), Head(a.0 ^ b.0 ^ winner))
}
