//! The same comparison for any events, on types that make awkward calls to serde.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::Ipv4Addr;
use std::num::NonZeroU8;

use ledgerline_api::{Application, Decimal, Timestamp, Uuid};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::ser::{self, SerializeSeq};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Replace, Sample, compare, compare_on, table};

/// The `index`th choice that a row makes from its number.
fn choice(number: u64, index: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), index)
}

/// Text of a length at which its stored form grows, or is refused.
fn text(number: u64) -> String {
    let edge = [3, 3, 3, 3, 3, 3, 3, 3, 128, 16_384, 32_768, 65_536][number as usize % 12];
    "\0é".to_owned() + &"x".repeat(edge - number as usize / 12 % 4)
}

#[derive(Debug, Serialize, Deserialize)]
enum Shape {
    Dot,
    Line(u8),
    Box { side: i32 },
}

/// It fails or panics for some values, and is otherwise written through `Display`.
#[derive(Debug, Deserialize)]
struct Moody(String);

impl Serialize for Moody {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &*self.0 {
            "0" => Err(ser::Error::custom("refused")),
            "1" => std::panic::resume_unwind(Box::new("on purpose")),
            text => serializer.collect_str(text),
        }
    }
}

macro_rules! items {
    (|$n:ident| $($kind:literal $name:ident($type:ty) = $value:expr,)*) => {
        #[derive(Debug, Serialize)]
        #[serde(untagged)]
        enum Item {
            $($name($type),)*
        }

        impl Item {
            const KINDS: u64 = [$($kind),*].len() as u64;

            fn new(kind: u64, $n: u64) -> Item {
                match kind % Item::KINDS {
                    $($kind => Item::$name($value),)*
                    _ => unreachable!(),
                }
            }

            fn read<'de, A: de::SeqAccess<'de>>(kind: u64, list: &mut A) -> Result<Option<Item>, A::Error> {
                match kind % Item::KINDS {
                    $($kind => Ok(list.next_element()?.map(Item::$name)),)*
                    _ => unreachable!(),
                }
            }
        }
    };
}

items! { |n|
    0 Byte(u8) = n as u8,
    1 Short(i16) = n as i16,
    2 Long(u64) = n >> (n % 64),
    3 Huge(i128) = i128::MIN >> (n % 128),
    4 Flag(bool) = n & 1 == 0,
    5 Text(String) = text(n),
    6 Maybe(Option<Option<u8>>) = [None, Some(None), Some(Some(1))][n as usize % 3],
    7 List(Vec<bool>) = vec![true; [0, 1, 127, 128][n as usize % 4]],
    8 Pair((u8, i64)) = (1, n as i64),
    9 Moody(Moody) = Moody((n % 8).to_string()),
    10 Shape(Shape) = match n % 4 { 0 => Shape::Line(1), 1 => Shape::Box { side: -1 }, _ => Shape::Dot },
    11 Float(f64) = [f64::NAN, -0.0, f64::INFINITY][n as usize % 3],
    12 Letter(char) = 'é',
    13 Map(BTreeMap<u8, u8>) = BTreeMap::from([(1, 2)]),
    14 Nothing(()) = (),
}

/// It passes for a list of numbers when its table is built. But its first number chooses the types of
/// the other items, and whether it reads other types back, miscounts them or ignores errors.
#[derive(Debug, Default)]
struct Wild(Option<u64>, Vec<Item>);

impl Wild {
    /// What tells the numbers of rows from those with which a table's type is tried.
    const MARK: u64 = 0xabcd << 48;

    fn new(number: u64) -> Wild {
        let plan = Wild::MARK | choice(number, 0) >> 16;
        let item = |index| Item::new(choice(plan, index), choice(!plan, index));
        Wild(Some(plan), (0..plan % 4).map(item).collect())
    }

    fn tolerating<T: Default, E>(plan: u64, result: Result<T, E>) -> Result<T, E> {
        if choice(plan, 10).is_multiple_of(4) { Ok(result.unwrap_or_default()) } else { result }
    }
}

impl Serialize for Wild {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Wild(Some(plan), ref items) = *self else { return serializer.collect_seq(self.0) };
        let count = match choice(plan, 11) % 24 {
            lie @ 0..3 if plan >> 48 == Wild::MARK >> 48 => [None, Some(1), Some(9)][lie as usize],
            _ => Some(1 + items.len()),
        };
        let mut list = serializer.serialize_seq(count)?;
        list.serialize_element(&plan)?;
        items.iter().try_for_each(|item| Wild::tolerating(plan, list.serialize_element(item)))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Wild {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Wild, D::Error> {
        deserializer.deserialize_seq(Wild::default())
    }
}

impl<'de> de::Visitor<'de> for Wild {
    type Value = Wild;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<Wild, A::Error> {
        self.0 = list.next_element()?;
        let Some(plan) = self.0.filter(|plan| plan >> 48 == Wild::MARK >> 48) else {
            while let Some(number) = list.next_element()? {
                self.1.push(Item::Long(number));
            }
            return Ok(self);
        };
        for index in 0..plan % 4 {
            let is_misread = choice(plan, 20 + index).is_multiple_of(6);
            let kind = choice(plan, index + 30 * u64::from(is_misread));
            self.1.extend(Wild::tolerating(plan, Item::read(kind, &mut list))?);
        }
        Ok(self)
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Tier {
    Plain,
    #[serde(alias = "Silver")]
    Gold,
    #[serde(skip)]
    Secret,
}

#[derive(Debug, Serialize, Deserialize)]
struct Line {
    #[serde(skip)]
    _cache: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    price: Option<Decimal<4>>,
    tier: Tier,
}

row! { Untamed |n| wild: Wild = Wild::new(n), last: u8 = n as u8, }
row! { Derived |n|
    #[serde(default)] note: Option<String> = (n & 1 == 0).then(|| text(choice(n, 0))),
    #[serde(skip)] _cache: u64 = n,
    lines: Vec<Line> = Vec::from_iter((0..n % 3).map(|index| Line {
        _cache: n,
        price: (!choice(n, index).is_multiple_of(9)).then(|| Decimal::from_units(-i128::from(n))),
        tier: match choice(n, index) % 16 { 0 => Tier::Secret, 1..8 => Tier::Gold, _ => Tier::Plain },
    })),
    uuid: Uuid = Uuid::from_u128(u128::from(n) << (n % 65)),
    at: Timestamp = Timestamp::from_unix_micros(i64::from(n as i32)),
    bytes: [u8; 2] = [n as u8, 255],
    set: BTreeSet<i8> = BTreeSet::from([n as i8, -1]),
    address: Ipv4Addr = Ipv4Addr::from_bits(n as u32),
    count: Option<NonZeroU8> = NonZeroU8::new(n as u8),
}
row! { Earlier |n| #[serde(default)] note: Option<String> = Some(text(n)), }

#[test]
fn these_types_are_both_stored_and_refused() {
    for tally in [compare::<Untamed>(), compare::<Derived>()] {
        assert!((50..500).contains(&tally.put) && tally.failed > 30, "{tally:?}");
    }
}

#[test]
fn a_flattened_field_or_a_float_is_refused_at_once() {
    fn is_refused<R: Sample>() -> bool {
        let builder = Application::builder("twins", 1).table(table::<R>());
        builder.stream::<Replace<R>>("a", 1).build().is_err()
    }
    row! { Flat |n| #[serde(flatten)] inner: Earlier = Earlier::new(n), }
    row! { Float |n| value: f64 = n as f64, }
    assert!(is_refused::<Flat>() && is_refused::<Float>() && !is_refused::<Earlier>());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_events_store_what_postcard_would(
        events in prop::collection::vec((any::<u64>(), 0..4_u64), 1..40),
    ) {
        compare_on::<Untamed, Untamed>(events.iter().copied());
        compare_on::<Derived, Derived>(events.iter().copied());
    }
}
