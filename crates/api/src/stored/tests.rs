//! Postcard is the oracle. `tests/stored_rows` compares whole events, on types with awkward serde code.

use std::collections::BTreeMap;
use std::fmt::Debug;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::Deserialize;

use super::*;

fn padded(bytes: &[u8], padding: u8) -> Vec<u8> {
    [bytes, &[padding; PADDING_BYTES]].concat()
}

/// Reads the front of any bytes, and writes and compares what that gave, as postcard does.
fn check<T: Record + Debug>(bytes: &[u8]) {
    let mut oracle = postcard::Deserializer::from_bytes(bytes);
    let expected = T::deserialize(&mut oracle);
    let rest = oracle.finalize().unwrap();
    for padding in [0, 0xff] {
        let bytes = padded(bytes, padding);
        let mut unread = Padded::of(&bytes);
        let found = T::deserialize(&mut unread);
        assert_eq!((format!("{found:?}"), unread.value()), (format!("{expected:?}"), rest));
        let Ok(value) = found else { continue };
        let mut written = vec![7];
        append(&value, &mut written).unwrap();
        assert_eq!(written[1..], postcard::to_stdvec(&value).unwrap());
        let shorter = &written[1..written.len().max(2) - 1];
        for other in [&written[1..], shorter, &bytes[..bytes.len() - PADDING_BYTES]] {
            assert_eq!(equals(&value, Padded::of(&padded(other, padding))), *other == written[1..]);
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Shape {
    Dot,
    Line(i16),
    Pair(u8, bool),
    Box { side: Option<u32> },
}

fn check_all(bytes: &[u8]) {
    macro_rules! check_each {
        ($($type:ty),*) => { $(check::<$type>(bytes);)* };
    }
    check_each!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64, bool, char, String);
    check_each!(Shape, Vec<Shape>, Option<(u64, ((), i32))>, BTreeMap<u8, u16>, [u32; 3]);
}

#[test]
fn numbers_of_every_length_are_as_postcard_has_them() {
    for power in (0..u128::BITS).map(|bit| 1_u128 << bit) {
        for number in [power - 1, power, power + 1] {
            check_all(&postcard::to_stdvec(&number).unwrap());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5000,
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_bytes_are_read_as_postcard_reads_them(
        bytes in prop::collection::vec(prop_oneof![0..4_u8, Just(0x80), Just(0xff), any::<u8>()], 0..24),
    ) {
        check_all(&bytes);
    }
}
