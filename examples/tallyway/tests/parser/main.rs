//! Fuzzes the event parser against a simple one. Set `FUZZ_EVENTS` for a longer run.

mod events;
mod reference;

use ledgerline_api::Codec;
use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tallyway::{Kind, MovementCodec};

const KINDS: [(Kind, &str); 3] =
    [(Kind::Transfer, "transfer"), (Kind::Payment, "payment"), (Kind::Refund, "refund")];

#[test]
fn the_parser_agrees_with_a_simple_one_and_packing_loses_nothing() {
    let count = std::env::var("FUZZ_EVENTS").map_or(200_000, |count| count.parse().unwrap());
    let mut events = events::Events(SmallRng::seed_from_u64(1));
    let mut accepted = 0;
    for (kind, name) in KINDS.into_iter().cycle().take(count) {
        let codec = MovementCodec(kind);
        let value = events.next(name);
        let parsed = codec.parse(&value);
        let found = parsed.as_ref().ok().map(|movement| serde_json::to_value(movement).unwrap());
        assert_eq!(found, reference::parse(name, &value), "{name}: {}", value.escape_ascii());
        match parsed {
            Ok(movement) => {
                let mut packed = Vec::new();
                codec.pack(&movement, &value, &mut packed);
                assert_eq!(codec.unpack(&packed), Some(movement));
                accepted += 1;
            }
            Err(rejection) => assert_eq!(rejection.reason(), "malformed"),
        }
    }
    assert!(
        (count / 10..count * 9 / 10).contains(&accepted),
        "the mix is lopsided: {accepted} accepted"
    );
}

#[test]
fn the_longest_event_can_be_packed() {
    let (id, most) = ("z".repeat(64), (1_u64 << 53) - 1);
    let value = format!(
        r#"{{"id":"{id}","payment":"{id}","time":{most},"wallet":{most},"merchant":{most},"currency":"USD",
            "amount":1000000000000000,"fx":{{"currency":"EUR","amount":1000000000000000}}}}"#
    );
    let codec = MovementCodec(Kind::Refund);
    let (movement, mut packed) = (codec.parse(value.as_bytes()).unwrap(), Vec::new());
    codec.pack(&movement, value.as_bytes(), &mut packed);
    assert_eq!(codec.unpack(&packed), Some(movement));
}

#[test]
fn a_megabyte_of_open_brackets_is_malformed_and_does_not_exhaust_the_stack() {
    let value = r#"{"x":"#.to_owned() + &"[".repeat(1 << 20);
    assert_eq!(
        MovementCodec(Kind::Payment).parse(value.as_bytes()).unwrap_err().reason(),
        "malformed"
    );
}

proptest! {
    #[test]
    fn no_bytes_make_the_codec_panic(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
        let codec = MovementCodec(Kind::Refund);
        let _ = (codec.parse(&bytes), codec.unpack(&bytes));
    }
}
