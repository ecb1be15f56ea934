//! An event's values reach its handler exactly, and an event of an older batch runs as it first did.

use ledgerline_api::erased::{
    Declaration, Effects, EventHead, EventPayload, FIELDS_MAGIC, Frame, FrameSettings, Rules,
    StreamId, Unguarded,
};
use ledgerline_api::{Codec, Harness, Token};
use num_bigint::BigInt;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

type Coins = Decimal<18>;

/// Serde buffers a tagged enum, so its decimals see only doubles.
#[derive(Deserialize)]
#[serde(tag = "verb", rename_all = "snake_case")]
enum Request {
    Cents { amount: Money },
    Coins { amount: Coins },
    Double { amount: f64, beside: Option<Coins> },
    Moment { amount: Timestamp },
    Times { left: Coins, right: Coins },
}

impl Event for Request {
    type Output = One<String>;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<One<String>, Rejection> {
        let value = match *self {
            Request::Cents { amount } => amount.to_string(),
            Request::Coins { amount } => amount.to_string(),
            Request::Double { amount, beside } => {
                format!("{amount:e} {}", beside.unwrap_or_default())
            }
            Request::Moment { amount } => amount.to_string(),
            Request::Times { left, right } => left.times(right).to_string(),
        };
        Ok(One { value })
    }
}

/// The members of an event's result, which must not depend on whether it is parsed ahead.
fn result(rules: Rules, event: &str) -> String {
    let builder = Application::builder("desk", 1).stream::<Request>("requests", 1);
    let application = builder.parse_ahead::<Request>().build().unwrap();
    let mut declaration = Declaration::default();
    declaration.rules = rules;
    application.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
    if let Some(rejection) = declaration.rejection() {
        return rejection.read().unwrap().members();
    }
    let packed = declaration.packed();
    let mut frame = Frame::new(application.into());
    let [late, ahead] = [false, true].map(|prepares| {
        frame.begin(FrameSettings::default());
        let head = EventHead { stream: StreamId(0), position: 0, partition: 0, offset: 0 };
        frame.add_event(head, packed, []).unwrap();
        if prepares {
            frame.prepare(&Unguarded);
        }
        frame.apply(1, usize::MAX, None, &Unguarded);
        frame.outcome(0).read().unwrap().members()
    });
    assert_eq!(late, ahead);
    late
}

fn amount(verb: &str, number: &str) -> String {
    format!(r#"{{"note":"\"1.5","verb":"{verb}","amount":{number}}}"#)
}

#[test]
fn every_double_arrives_as_it_was_sent() {
    let doubles = (1..2000_u64).map(|n| f64::from_bits(n.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    for double in doubles.filter(|double| double.is_finite()) {
        for text in [format!("{double:e}"), format!("{double}")] {
            let said = result(Rules::Second, &amount("double", &text));
            assert!(said.contains(&format!("\"{double:e} ")), "{text} gave {said}");
        }
    }
}

#[test]
fn every_spelling_of_the_largest_double_arrives() {
    let most = f64::MAX;
    for text in [format!("{most}"), format!("{most:.1}"), "1.7976931348623158e308".into()] {
        let said = result(Rules::Second, &amount("double", &text));
        assert!(said.contains(&format!("\"{most:e} ")), "{text} gave {said}");
    }
    assert!(result(Rules::First, &amount("double", &format!("{most}"))).contains("malformed"));
    for text in ["1.8e308".into(), format!("{most},"), format!("{most} /* no JSON */")] {
        assert!(result(Rules::Second, &amount("double", &text)).contains("malformed"), "{text}");
    }
}

#[test]
fn new_events_are_exact_and_older_ones_keep_their_answers() {
    let product = r#"{"verb":"times","left":"20","right":"10"}"#;
    for (event, first, second) in [
        (amount("cents", "19.990000000000000001"), r#""19.99""#, "malformed"),
        (amount("double", "250.28971962616822"), "\"2.5028971962616825", "\"2.5028971962616822"),
        (
            amount("double", r#"1,"beside":250.28971962616822"#),
            "15 digits",
            "\"1e0 250.289719626168220",
        ),
        (amount("moment", r#""27-01-08 15:04:05Z""#), "\"0027-01-08", "malformed"),
        (amount("moment", r#""0027-01-08 15:04:05Z""#), "\"0027-01-08", "\"0027-01-08"),
        (amount("cents", "1e-400"), r#""0.00""#, "malformed"),
        (amount("cents", "1.50E+2"), r#""150.00""#, r#""150.00""#),
        (amount("cents", "100000000000000000001"), "15 digits", r#""100000000000000000001.00""#),
        (amount("coins", "0.5"), "15 digits", r#""0.500000000000000000""#),
        (product.into(), "panicked", r#""200.000000000000000000""#),
        (format!("\u{feff}{}", amount("cents", "1")), "malformed", r#""1.00""#),
    ] {
        for (rules, expected) in [(Rules::First, first), (Rules::Second, second)] {
            let result = result(rules, &event);
            assert!(result.contains(expected), "{event} by {rules:?}: {result}");
            assert_eq!(result.contains("applied"), expected.starts_with('"'), "{result}");
        }
    }
}

#[test]
fn numbers_that_share_a_double_are_not_taken_for_each_other() {
    let event = r#"{"verb":"times","left":1.000000000000000001,"right":1.000000000000000002}"#;
    assert!(result(Rules::Second, event).contains("as a string"));
}

#[test]
fn only_the_whole_of_a_sum_has_to_fit() {
    let most = Money::from_units(10i128.pow(38) - 1);
    assert_eq!([most, most, most, -most, -most].into_iter().sum::<Money>(), most);
    assert!(std::panic::catch_unwind(|| [most; 4].into_iter().sum::<Money>()).is_err());
}

fn units() -> impl Strategy<Value = i128> {
    (any::<i128>(), 1..=38u32).prop_map(|(units, digits)| units % 10i128.pow(digits))
}

/// Checks that `compute` gives the integer nearest to a fraction, or panics if that has 39 digits.
fn check_nearest(compute: impl Fn() -> Coins, dividend: BigInt, divisor: BigInt) {
    let computed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(compute));
    let Ok(units) = computed.map(Coins::units) else {
        let limit = (BigInt::from(10).pow(38) * 2u8 - 1u8) * divisor;
        return assert!(dividend.magnitude() * 2u8 >= *limit.magnitude());
    };
    let twice_error = (dividend - &divisor * units).magnitude() * 2u8;
    assert!(
        twice_error < *divisor.magnitude() || twice_error == *divisor.magnitude() && units % 2 == 0
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..ProptestConfig::default() })]

    #[test]
    fn a_product_or_quotient_is_exact_whenever_it_fits(left in units(), right in units()) {
        let (one, [a, b]) = (BigInt::from(10).pow(18), [left, right].map(Coins::from_units));
        check_nearest(|| a.times(b), BigInt::from(left) * right, one.clone());
        check_nearest(|| a.divided_by(b), one * left, right.into());
    }

    #[test]
    fn a_json_number_is_read_from_its_text(units in units()) {
        let plain = Coins::from_units(units).to_string();
        for number in [format!("{plain}000"), format!("{units}E-18"), plain.clone()] {
            let result = result(Rules::Second, &amount("coins", &number));
            prop_assert!(result.contains(&format!(r#""value":"{plain}""#)), "{number}: {result}");
        }
        let longer = amount("coins", &format!("{plain}1"));
        prop_assert!(result(Rules::Second, &longer).contains("malformed"));
    }
}

#[derive(Deserialize)]
struct Order<const PANICS: bool> {
    id: String,
}

impl<const PANICS: bool> Event for Order<PANICS> {
    type Output = ();

    fn id(&self) -> Option<impl std::fmt::Display> {
        Some(&self.id)
    }

    fn declare(&self, _: &mut Keys) {
        if PANICS {
            panic!("this version cannot declare it");
        }
    }

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

struct OwnJson;

impl<E: serde::de::DeserializeOwned> Codec<E> for OwnJson {
    fn parse(&self, value: &[u8]) -> Result<E, Rejection> {
        serde_json::from_slice(value).map_err(|_| Rejection::MALFORMED.into())
    }
}

fn orders<const PANICS: bool>() -> Application {
    let builder =
        Application::builder("shop", 1).stream_with::<Order<PANICS>>("orders", 1, OwnJson);
    builder.once_per_id("orders", std::time::Duration::from_secs(60)).build().unwrap()
}

#[test]
fn a_byte_order_mark_that_a_codec_refuses_is_named() {
    let result = Harness::new(orders::<false>()).send("orders", "\u{feff}{\"id\":\"a\"}");
    assert_eq!(result["detail"], "the event begins with a UTF-8 byte-order mark");
}

#[test]
fn a_decoded_event_has_one_digest_whether_or_not_it_can_be_declared() {
    let mut event = FIELDS_MAGIC.to_vec();
    for token in [Token::Object, Token::Text(b"id"), Token::Text(b"a"), Token::End] {
        token.write(&mut event);
    }
    let run = |application: Application, row: Option<&[u8]>| {
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        application.declare(StreamId(0), EventPayload::Value(&event), &mut declaration);
        application.apply(StreamId(0), declaration.packed(), 1, &|_| row, &mut effects);
        effects
    };
    let first = run(orders::<true>(), None);
    let repeat = run(orders::<false>(), first.writes().next().unwrap().1);
    let members = repeat.outcome().read().unwrap().members();
    assert!(members.contains("repeat") && !members.contains("body_differs"), "{members}");
}

#[test]
fn a_byte_order_mark_does_not_let_a_record_pose_as_decoded() {
    let mut record = ["\u{feff}".as_bytes(), FIELDS_MAGIC].concat();
    Token::Null.write(&mut record);
    let mut ledger = Harness::new(builder::<u8, One<u8>>(1).build().unwrap());
    assert_eq!(ledger.send("idle", record)["reason"], "malformed");
}
