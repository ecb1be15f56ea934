//! Finding the least key among many sorted layers, and of equal keys the newest layer's.
//!
//! It is a tree of the losers of each match, so a step takes one comparison a level. Keys are
//! compared as integers, as far as those reach: ids often begin alike, and differ only late.

use std::cmp::Reverse;

use super::row_file::leading_bytes;

/// How many bytes of a key, after its table, a [`Prefix`] has.
const PREFIX_BYTES: usize = 24;

/// A key's first bytes and its length, which order as the keys do unless both are longer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Prefix(u128, u128);

impl Prefix {
    /// After every key, since no slot is so high.
    const END: Prefix = Prefix(u128::MAX, 0);

    #[inline]
    pub fn of(key: &[u8]) -> Prefix {
        let word = |at: usize| u128::from(leading_bytes(key.get(1 + 8 * at..).unwrap_or_default()));
        let bytes = (key.len() - 1).min(PREFIX_BYTES + 1) as u128;
        Prefix(word(0) << 64 | word(1), word(2) << 64 | bytes)
    }

    #[inline]
    fn is_partial(self) -> bool {
        self.1 as u64 > PREFIX_BYTES as u64
    }
}

pub(super) struct Tournament {
    /// By layer, oldest first.
    prefixes: Vec<Prefix>,
    /// The winner, and then each match's loser. Match *n* is between the winners of 2*n* and 2*n* + 1,
    /// and the layers themselves follow the last match.
    layers: Vec<usize>,
}

impl Tournament {
    /// Each layer has a first key, unless it is empty. `key` gives a layer's current key in full.
    pub fn new<'a>(firsts: Vec<Option<Prefix>>, key: impl Fn(usize) -> &'a [u8]) -> Tournament {
        let count = firsts.len();
        let prefixes = firsts.into_iter().map(|first| first.unwrap_or(Prefix::END)).collect();
        let mut tournament = Tournament { prefixes, layers: vec![0; count] };
        let mut winners: Vec<_> = (0..count).chain(0..count).collect();
        for game in (1..count).rev() {
            let (left, right) = (winners[2 * game], winners[2 * game + 1]);
            (winners[game], tournament.layers[game]) = tournament.play(left, right, &key);
        }
        tournament.layers.iter_mut().take(1).for_each(|winner| *winner = winners[1]);
        tournament
    }

    /// The layer whose row is next, unless all have ended.
    #[inline]
    pub fn winner(&self) -> Option<(usize, Prefix)> {
        let layer = *self.layers.first()?;
        Some((layer, self.prefixes[layer])).filter(|(_, prefix)| *prefix != Prefix::END)
    }

    /// The winner has moved on to its next key, or has ended.
    #[inline]
    pub fn replace_winner<'a>(&mut self, next: Option<Prefix>, key: impl Fn(usize) -> &'a [u8]) {
        let mut winner = self.layers[0];
        self.prefixes[winner] = next.unwrap_or(Prefix::END);
        let mut game = (self.layers.len() + winner) / 2;
        while game > 0 {
            (winner, self.layers[game]) = self.play(winner, self.layers[game], &key);
            game /= 2;
        }
        self.layers[0] = winner;
    }

    /// The winner and the loser. The outcome cannot be foreseen, so it is found without a branch.
    #[inline]
    fn play<'a>(&self, a: usize, b: usize, key: impl Fn(usize) -> &'a [u8]) -> (usize, usize) {
        let (left, right) = (self.prefixes[a], self.prefixes[b]);
        let a_wins = if left.is_partial() && left == right {
            (key(a), Reverse(a)) < (key(b), Reverse(b))
        } else {
            let wins_the_rest = (left.1 < right.1) | ((left.1 == right.1) & (a > b));
            (left.0 < right.0) | ((left.0 == right.0) & wins_the_rest)
        };
        std::hint::select_unpredictable(a_wins, (a, b), (b, a))
    }
}
