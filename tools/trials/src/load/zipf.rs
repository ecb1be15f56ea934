//! Zipf's distribution, by rejection sampling.
//!
//! It makes the very draws that `rand_distr::Zipf` makes, with one power where that needs three:
//! nearly every candidate passes a bound that is cheaper than the exact test.

use rand::{Rng, RngExt};

/// Far more than the exact test's rounding errors.
const MARGIN: f64 = 1e-9;

pub(super) struct Zipf {
    skew: f64,
    /// The area under the curve from which candidates are drawn.
    area: f64,
    /// Not used at a skew of 1.
    exponent: f64,
}

impl Zipf {
    /// Of the ranks from 1 to `count`, which is at least 1. The skew is from 0 to 10.
    pub fn new(count: u64, skew: f64) -> Zipf {
        let (count, exponent) = (count as f64, 1.0 / (1.0 - skew));
        let area =
            if skew == 1.0 { 1.0 + count.ln() } else { (count.powf(1.0 - skew) - skew) * exponent };
        Zipf { skew, area, exponent }
    }

    #[inline]
    pub fn rank(&self, random: &mut impl Rng) -> u64 {
        let Zipf { skew, area, exponent } = *self;
        loop {
            let point = match random.random::<f64>() * area {
                part if part <= 1.0 => part,
                part if skew == 1.0 => (part - 1.0).exp(),
                part => (part * (1.0 - skew) + skew).powf(exponent),
            };
            // Processors convert signed numbers sooner.
            let (whole, toss) = ((point + 1.0) as i64, random.random::<f64>());
            let rank = whole as f64;
            // The point is within 1 of its rank, so the exact ratio is at least this bound.
            let passes_bound = (1.0 - MARGIN - toss) * rank > skew.max(1.0);
            if passes_bound || whole == 1 || toss < rank.powf(-skew) * point.powf(skew) {
                return whole as u64;
            }
        }
    }
}

#[test]
fn the_draws_are_those_of_the_library() {
    use rand::SeedableRng;

    for count in [1, 7, 1_000, 40_000_000, 1 << 32] {
        for skew in [0.0, 0.6, 0.99, 1.0, 1.5, 10.0] {
            let (ours, theirs) =
                (Zipf::new(count, skew), rand_distr::Zipf::new(count as f64, skew).unwrap());
            let [mut one, mut other] =
                [count; 2].map(rand::rngs::Xoshiro256PlusPlus::seed_from_u64);
            for _ in 0..100_000 {
                assert_eq!(ours.rank(&mut one), other.sample(theirs) as u64, "{count} {skew}");
            }
        }
    }
}
