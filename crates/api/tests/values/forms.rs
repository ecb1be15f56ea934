//! Every type of key and column is recorded whole: an index equals a scan, and a changed form is noticed.

use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ledgerline_api::{Harness, Index};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use super::*;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Hash([u8; 3]);

/// Uses one type for a table's key and for the value of its index.
fn check_index<T: Record + Ord + Clone + Debug>(values: impl Strategy<Value = T> + Clone) {
    let table = Table::<T, One<T>>::new("t", &["id"]);
    let index = Index::<T, One<T>, T>::new("by_value", table, &["value"]);
    let rows = proptest::collection::btree_map(values.clone(), values, 0..60);
    let mut runner = TestRunner::deterministic();
    for _ in 0..10 {
        let rows = proptest::strategy::ValueTree::current(&rows.new_tree(&mut runner).unwrap());
        let new = || Harness::new(builder::<T, One<T>>(1).index(index).build().unwrap());
        let (mut ledger, mut loaded) = (new(), new());
        rows.iter().for_each(|(key, value)| ledger.put(table, key, &One { value: value.clone() }));
        loaded.load_csv("t", &ledger.to_csv("t")).unwrap();
        for (ledger, value) in rows.values().flat_map(|value| [(&ledger, value), (&loaded, value)])
        {
            let mut found =
                Vec::from_iter(ledger.rows_by(index, value).into_iter().map(|row| row.0));
            found.sort();
            let scanned = rows.iter().filter(|row| row.1 == value).map(|row| row.0.clone());
            assert_eq!(found, Vec::from_iter(scanned));
        }
    }
}

#[test]
fn an_index_finds_what_a_scan_does_for_every_type_of_key() {
    // Few values, so that many keys share their beginnings.
    let bytes = [0..3u8, 0..3, 0..3];
    let number =
        bytes.clone().prop_map(|[a, b, c]| i64::from_le_bytes([a, 0, b, 0, c, 0, 0, 0]) - 9);
    check_index(bytes.clone());
    check_index(bytes.clone().prop_map(Hash));
    check_index(bytes.clone().prop_map(|[a, b, _]| (a, b)));
    check_index(bytes.clone().prop_map(Vec::from));
    check_index(bytes.clone().prop_map(|[a, b, c]| Ipv4Addr::new(a, b, c, 1)));
    check_index(bytes.prop_map(|[a, b, c]| IpAddr::from([a, b, c, 1])));
    check_index(number.clone().prop_map(|number| number.to_string()));
    check_index(number.clone().prop_map(Money::from));
    check_index(number.clone().prop_map(Timestamp::from_unix_micros));
    check_index(number.clone().prop_map(|number| Uuid::from_u128(number as u128)));
    check_index(number);
}

#[test]
fn a_changed_width_or_nested_form_is_noticed() {
    #[derive(Serialize, Deserialize)]
    struct AfterUuid<T> {
        id: Uuid,
        value: T,
    }
    fn check<OldKey: Record, Old: Record, NewKey: Record, New: Record>() {
        let old = builder::<OldKey, One<Old>>(1).build().unwrap();
        assert!(!builder::<NewKey, One<New>>(1).build().unwrap().has_forms(old.stored_forms()));
        assert!(old.has_forms(old.stored_forms()) && old.has_forms(old.partial_forms()));
        assert!(builder::<NewKey, One<New>>(2).upgrades(old).build().is_err());
    }
    check::<[u8; 4], u8, [u8; 8], u8>();
    check::<Hash, u8, [u8; 2], u8>();
    check::<Ipv4Addr, u8, Ipv6Addr, u8>();
    check::<u8, [Uuid; 2], u8, [Uuid; 3]>();
    check::<u8, [[u8; 32]; 9], u8, [[u8; 32]; 10]>();
    check::<u8, AfterUuid<[u8; 4]>, u8, AfterUuid<[u8; 8]>>();
    check::<u8, Option<Vec<AfterUuid<Ipv4Addr>>>, u8, Option<Vec<AfterUuid<IpAddr>>>>();
}
