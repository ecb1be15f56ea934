//! Decimals and timestamps are exact, and columns of the richer types outlast a version.

mod exact;
mod forms;
mod promises;

use ledgerline_api::{
    Application, ApplicationBuilder, Decimal, Event, Keys, Record, Rejection, Table, Timestamp,
    Transaction, Uuid,
};
use serde::{Deserialize, Serialize};

type Money = Decimal<2>;

#[derive(Deserialize)]
struct Idle;

impl Event for Idle {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct One<T> {
    value: T,
}

fn builder<K: Record, R: Record>(version: u32) -> ApplicationBuilder {
    let builder = Application::builder("club", version).stream::<Idle>("idle", 1);
    builder.table(Table::<K, R>::new("t", &["id"]))
}

#[test]
fn a_decimal_is_read_exactly_or_not_at_all() {
    let widest = format!("{}.99", "9".repeat(36));
    for (json, expected) in [
        (r#""-0.05""#, Some("-0.05")),
        (r#""+.5""#, Some("0.50")),
        (r#""1.2300""#, Some("1.23")),
        (r#""0E-8""#, Some("0.00")),
        ("19.99", Some("19.99")),
        ("18446744073709551615", Some("18446744073709551615.00")),
        (&format!("\"{widest}\""), Some(&widest)),
        (&format!("\"1{widest}\""), None),
        ("10000000000000000.01", None),
        ("0.001", None),
        (r#""1.005""#, None),
        (r#""1,50""#, None),
        (r#""1.23457E+11""#, None),
        (r#""--1""#, None),
        (r#"".""#, None),
        (r#""""#, None),
    ] {
        let read = serde_json::from_str::<Money>(json).ok().map(|it| it.to_string());
        assert_eq!(read.as_deref(), expected, "{json}");
    }
}

#[test]
fn a_half_is_rounded_to_the_even_neighbour_and_an_overflow_panics() {
    for (units, half) in [(1, 0), (3, 2), (5, 2), (-1, 0), (-3, -2), (-5, -2), (4, 2)] {
        let money = Money::from_units(units);
        assert_eq!(money.times(Decimal::<1>::from_units(5)).units(), half);
        assert_eq!(money.divided_by(Decimal::<3>::from(-2)).units(), -half);
        assert_eq!(Decimal::<3>::from_units(units * 5).round::<2>().units(), half);
    }
    assert_eq!(Money::from(2).divided_by(Money::from(3)).to_string(), "0.67");
    let (most, cent) = (Money::from_units(10i128.pow(38) - 1), Money::from_units(1));
    assert_eq!(most.checked_add(cent), None);
    assert!(std::panic::catch_unwind(|| -most - cent).is_err());
}

#[test]
fn a_timestamp_is_read_in_any_zone_but_not_without_one() {
    for (text, expected) in [
        ("2027-01-08T15:04:05Z", Some("2027-01-08T15:04:05Z")),
        ("2027-01-08 15:04:05.25+01", Some("2027-01-08T14:04:05.250Z")),
        ("2027-01-08 15:04:05-05:30", Some("2027-01-08T20:34:05Z")),
        ("2027-01-08 15:04:05 UTC", Some("2027-01-08T15:04:05Z")),
        ("1969-12-31T23:59:59.999999999Z", Some("1969-12-31T23:59:59.999999Z")),
        ("9999-12-31T23:59:59-01:00", None),
        ("2027-01-08 15:04:05", None),
        ("2027-02-30T00:00:00Z", None),
    ] {
        let read = text.parse::<Timestamp>().ok().map(|it| it.to_string());
        assert_eq!(read.as_deref(), expected, "{text}");
    }
}

#[test]
fn a_ledger_that_knew_its_uuids_as_text_keeps_its_identity() {
    let application = builder::<Uuid, One<Option<Uuid>>>(1).build().unwrap();
    // As cf65cf9 computes them.
    assert_eq!(
        (application.fingerprint(), application.stored_forms()),
        (0xf786a5c758d779a0, 0x55065d8a36df7489)
    );
}

#[test]
fn a_version_may_add_a_rich_column_but_not_change_one() {
    #[derive(Serialize, Deserialize)]
    struct Wider<T> {
        value: Vec<Timestamp>,
        #[serde(default)]
        added: One<Option<T>>,
    }
    #[derive(Serialize, Deserialize)]
    struct WithoutDefault {
        value: One<Uuid>,
        added: Money,
    }
    fn refusal<Old: Record, New: Record>() -> String {
        let earlier = builder::<u64, Old>(1).build().unwrap();
        let built = builder::<u64, New>(2).upgrades(earlier).build();
        built.err().map(|it| it.to_string()).unwrap_or_default()
    }
    assert_eq!(refusal::<One<Vec<Timestamp>>, Wider<Money>>(), "");
    assert!(refusal::<One<One<Uuid>>, WithoutDefault>().contains("needs #[serde(default)]"));
    for refusal in [
        refusal::<One<Money>, One<Decimal<3>>>(),
        refusal::<One<String>, One<Uuid>>(),
        refusal::<One<i64>, One<Timestamp>>(),
        refusal::<One<Vec<u32>>, One<Vec<i32>>>(),
        refusal::<Wider<Money>, Wider<Decimal<3>>>(),
        refusal::<One<One<Vec<Timestamp>>>, One<Wider<u8>>>(),
    ] {
        assert!(refusal.contains("must keep its place and its type"), "{refusal}");
    }
}

#[test]
fn a_type_that_contains_itself_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Tree {
        left: Vec<Tree>,
        right: Option<Box<Tree>>,
    }
    let refusal = builder::<u64, Tree>(1).build().err().unwrap().to_string();
    assert!(refusal.contains("nest at most 8 deep"), "{refusal}");
}

#[test]
fn a_nested_field_that_is_left_out_cannot_shift_the_others() {
    #[derive(Serialize, Deserialize)]
    struct Line {
        #[serde(skip_serializing_if = "Option::is_none")]
        discount: Option<u8>,
        count: u8,
        code: Vec<u8>,
    }
    let application = builder::<u64, One<Vec<Line>>>(1).build().unwrap();
    // Without its first field, this line has the bytes of a discount of 2 and a count of 7.
    let fields = ["1", r#"[{"count":1,"code":"\\x0700"}]"#];
    let stored = application.tables()[0].encode_text(fields, &mut Vec::new(), &mut Vec::new());
    assert!(stored.unwrap_err().to_string().contains("remove skip_serializing_if"));
}
