//! The simulation's only source of chance. It gives the same numbers on every platform.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// An index into `length` things.
    pub fn index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length as u64) as usize
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.within(1..=count) == 1
    }

    pub fn percent(&mut self, percent: u64) -> bool {
        percent > 0 && self.within(1..=100) <= percent
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())]
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.within(0..=longest.as_micros() as u64))
    }

    /// Like [`Dice::up_to`], but short spans are as likely as long ones, over three powers of ten.
    pub fn any_scale_up_to(&mut self, longest: Duration) -> Duration {
        let divisor = 1 << self.within(0..=9);
        self.up_to(longest / divisor)
    }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
