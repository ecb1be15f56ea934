//! Tallyway as `examples/tallyway/README.md` describes it, checked through the test harness.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use ledgerline_api::Harness;
use ledgerline_api::erased::{Declaration, EventPayload, slot_of, table_of};
use proptest::prelude::*;
use serde_json::{Value, json};

const TABLES: [&str; 5] = ["wallets", "merchants", "limits", "fx_positions", "entries"];

fn vector(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("vectors").join(path)).unwrap()
}

fn genesis() -> Harness {
    let mut ledger = Harness::new(tallyway::application());
    for table in TABLES {
        ledger.load_csv(table, &vector(&format!("genesis/{table}.csv"))).unwrap();
    }
    ledger
}

fn transfer(id: &str, from: u64, to: u64, amount: u64) -> String {
    json!({"id": id, "time": 0, "from": from, "to": to, "amount": amount, "currency": "USD"})
        .to_string()
}

/// The table and slot of each key that an event declares.
fn declared(stream: &str, event: &str) -> Vec<(&'static str, u16)> {
    let application = tallyway::application();
    let mut declaration = Declaration::default();
    let stream = application.stream_named(stream).unwrap();
    application.declare(stream, EventPayload::Value(event.as_bytes()), &mut declaration);
    let name = |key| application.tables()[usize::from(table_of(key).0)].name();
    declaration.keys().map(|(key, _)| (name(key), slot_of(key))).collect()
}

#[test]
fn every_conformance_vector_gets_its_result_and_the_tables_end_as_given() {
    let mut ledger = genesis();
    let events = vector("events.jsonl");
    assert!(!events.is_empty());
    for line in events.lines() {
        let vector: Value = serde_json::from_str(line).unwrap();
        let payload = vector["value"]
            .as_str()
            .map_or(EventPayload::Null, |value| EventPayload::Value(value.as_bytes()));
        let mut result = ledger.send_payload(vector["topic"].as_str().unwrap(), payload);
        let members = result.as_object_mut().unwrap();
        let malformed = vector["expect"]["reason"] == "malformed";
        assert_eq!(members.remove("id").is_none(), malformed, "{line}");
        assert_eq!(members.remove("detail").is_some(), malformed, "{line}");
        assert_eq!(result, vector["expect"], "{line}");
    }
    for table in TABLES {
        let expected = vector(&format!("final/{table}.csv"));
        let mut lines: Vec<&str> = expected.split_inclusive('\n').collect();
        lines[1..].sort();
        assert_eq!(ledger.to_csv(table), lines.concat());
    }
}

#[test]
fn a_malformed_result_names_the_field() {
    let result =
        genesis().send("transfers", r#"{"id":"a","time":0,"from":1,"to":2,"currency":"USD"}"#);
    assert_eq!(result["detail"], "amount is missing");
}

#[test]
fn a_bad_starting_row_is_refused_with_its_column() {
    for (table, row, column) in [
        ("wallets", "9007199254740992,USD,0", "id"),
        ("wallets", "-1,USD,0", "id"),
        ("wallets", "1,usd,0", "currency"),
        ("wallets", "1,USD,1.5", "balance"),
        ("wallets", "1,USD", "balance"),
        ("merchants", "1,USD,1152921504606846977", "balance"),
        ("limits", "1,5,,0", "day"),
        ("fx_positions", "EURO,0,0", "currency"),
        ("fx_positions", "EUR,0,-1152921504606846977", "floor"),
        ("entries", "a b,payment,applied,1,2,3,3,0", "id"),
        ("entries", "a,gift,applied,1,2,3,3,0", "kind"),
        ("entries", "a,payment,pending,1,2,3,3,0", "status"),
    ] {
        let mut ledger = Harness::new(tallyway::application());
        let csv = ledger.to_csv(table) + row;
        assert_eq!(ledger.load_csv(table, &csv).unwrap_err().column, Some(column), "{row}");
    }
}

#[test]
fn a_balance_may_grow_past_the_bound_on_starting_data() {
    let mut ledger = Harness::new(tallyway::application());
    let wallets = format!("id,currency,balance\n1,USD,5\n2,USD,{}\n", 1_u64 << 60);
    ledger.load_csv("wallets", &wallets).unwrap();
    assert_eq!(ledger.send("transfers", transfer("in", 1, 2, 5))["balance"], 0);
    assert_eq!(ledger.send("transfers", transfer("out", 2, 1, 1))["balance"], (1_u64 << 60) + 4);
}

#[test]
fn a_wallet_and_its_limit_share_a_slot() {
    for wallet in 1..20 {
        let keys = declared("transfers", &transfer("t", wallet, 0, 1));
        // The payee, wallet 0, sorts before the payer.
        let slot = |table| keys.iter().rfind(|key| key.0 == table).unwrap().1;
        assert_eq!(slot("wallets"), slot("limits"));
    }
}

#[test]
fn an_event_declares_only_rows_that_it_could_change() {
    let tables =
        |stream, event: &str| Vec::from_iter(declared(stream, event).into_iter().map(|key| key.0));
    assert_eq!(tables("transfers", &transfer("t", 1, 1, 1)), ["entries"]);
    assert_eq!(
        tables("transfers", &transfer("t", 1, 2, 1)),
        ["wallets", "wallets", "limits", "entries"]
    );
    let refund =
        r#"{"id":"r","time":0,"payment":"p","merchant":1,"wallet":1,"amount":1,"currency":"USD"}"#;
    assert_eq!(tables("refunds", refund), ["wallets", "merchants", "entries", "entries"]);
}

/// Ids around the edges of the compact form, each with the ids that it could be confused with.
fn confusable_ids() -> impl Strategy<Value = Vec<String>> {
    ("[A-Za-z0-9_.:-]{16}", "[A-Za-z0-9_.:-]{1,64}", 0..36_usize, "[0-9a-gA-F:-]").prop_map(
        |(short, any, place, character)| {
            // The UUID whose 16 bytes are the text of `short`.
            let mut uuid: String = short.bytes().map(|byte| format!("{byte:02x}")).collect();
            [8, 13, 18, 23].into_iter().for_each(|dash| uuid.insert(dash, '-'));
            let mut altered = uuid.clone();
            altered.replace_range(place..=place, &character);
            vec![
                format!("{short}0"),
                short,
                uuid.to_uppercase(),
                uuid.replace('-', ""),
                uuid,
                altered,
                any,
            ]
        },
    )
}

proptest! {
    #[test]
    fn distinct_ids_are_distinct_entries_and_keep_their_spelling(ids in confusable_ids()) {
        let mut ledger = Harness::new(tallyway::application());
        let mut seen = BTreeSet::new();
        for id in ids.iter().chain(&ids) {
            let result = ledger.send("transfers", transfer(id, 1, 1, 1));
            prop_assert_eq!(&result["id"], id.as_str());
            prop_assert_eq!(result["reason"] == "duplicate", !seen.insert(id.as_str()));
        }
        let entries = ledger.to_csv("entries");
        let exported = entries.lines().skip(1).map(|line| line.split(',').next().unwrap());
        prop_assert_eq!(BTreeSet::from_iter(exported), seen);
    }
}
