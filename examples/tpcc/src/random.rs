//! The specification's random values, from its clauses 2.1.6 and 4.3.2.

use std::ops::RangeInclusive;

use rand::distr::Alphanumeric;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::tables::{CUSTOMERS, ITEMS, Money, Name, Rate};

const SYLLABLES: [&str; 10] =
    ["BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"];
/// NURand's constants. Those for last names differ as clause 2.1.6.1 asks, and
/// postgres/procedures.sql has the same.
const C_LOADED_NAME: u32 = 157;
const C_NAME: u32 = 223;
const C_CUSTOMER: u32 = 259;
const C_ITEM: u32 = 7911;

pub struct Random(pub Xoshiro256PlusPlus);

/// The last name with a number from 0 to 999.
pub fn last_name(number: u32) -> Name {
    Name::cut(&[100, 10, 1].map(|place| SYLLABLES[(number / place % 10) as usize]).concat())
}

impl Random {
    /// One of several independent sequences of a seed.
    pub fn new(seed: u64, sequence: u64) -> Random {
        Random(Xoshiro256PlusPlus::seed_from_u64(seed ^ sequence.rotate_right(24)))
    }

    pub fn within(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        self.within(1..=100) <= chance
    }

    /// NURand.
    fn skewed(&mut self, a: u32, c: u32, range: RangeInclusive<u32>) -> u32 {
        let (low, count) = (*range.start(), range.end() - range.start() + 1);
        ((self.within(0..=a) | self.within(range)) + c) % count + low
    }

    pub fn customer(&mut self) -> u32 {
        self.skewed(1023, C_CUSTOMER, 1..=CUSTOMERS)
    }

    pub fn item(&mut self) -> u32 {
        self.skewed(8191, C_ITEM, 1..=ITEMS)
    }

    pub fn name_to_load(&mut self) -> Name {
        last_name(self.skewed(255, C_LOADED_NAME, 0..=999))
    }

    pub fn name_to_find(&mut self) -> Name {
        last_name(self.skewed(255, C_NAME, 0..=999))
    }

    pub fn cents(&mut self, range: RangeInclusive<u32>) -> Money {
        Money::from_units(self.within(range).into())
    }

    /// From 0 to so many ten-thousandths.
    pub fn rate(&mut self, most: u32) -> Rate {
        Rate::from_units(self.within(0..=most).into())
    }

    pub fn letters(&mut self, lengths: RangeInclusive<u32>) -> String {
        (0..self.within(lengths)).map(|_| char::from(self.0.sample(Alphanumeric))).collect()
    }

    pub fn digits(&mut self, count: usize) -> String {
        (0..count).map(|_| self.0.random_range('0'..='9')).collect()
    }

    /// The fields for two lines of a street, a city, a state and a zip code.
    pub fn address(&mut self) -> String {
        let parts = [10..=20, 10..=20, 10..=20, 2..=2].map(|lengths| self.letters(lengths));
        format!("{},{}11111", parts.join(","), self.digits(4))
    }

    /// `i_data` or `s_data`.
    pub fn data(&mut self) -> String {
        let mut data = self.letters(26..=50);
        if self.percent(10) {
            let start = self.within(0..=data.len() as u32 - 8) as usize;
            data.replace_range(start..start + 8, "ORIGINAL");
        }
        data
    }
}
