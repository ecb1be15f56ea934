//! The two example applications.

use std::fs;

use ledgerline_sql::{Arena, Kind, Value, compile};
use rand::prelude::*;
use serde_json::json;

use crate::memory::MemoryLedger;
use crate::postgres::Postgres;
use crate::{BANK, TALLYWAY, engine};

pub fn vectors(file: &str) -> String {
    fs::read_to_string(format!(
        "{}/../../examples/tallyway/vectors/{file}",
        env!("CARGO_MANIFEST_DIR")
    ))
    .unwrap()
}

fn load(ledger: &mut MemoryLedger, folder: &str) {
    for (table, rows) in ledger.program.tables.iter().zip(&mut ledger.contents.tables) {
        for line in vectors(&format!("{folder}/{}.csv", table.row.name)).lines().skip(1) {
            let values =
                line.split(',').zip(&table.row.fields).map(|(text, column)| match column.ty.kind {
                    Kind::Text => Value::Text(ledger.arena.text(text)),
                    _ => Value::Int(text.parse().unwrap()),
                });
            rows.push(ledger.arena.row(&values.collect::<Vec<_>>()));
        }
        rows.sort_by(|left, right| left[0].compare(&right[0]).unwrap());
    }
}

#[test]
fn tallyway_passes_its_contracts_vectors() {
    let program = compile(TALLYWAY).unwrap();
    let arena = Arena::default();
    let mut ledger = MemoryLedger::new(&program, &arena);
    load(&mut ledger, "genesis");
    let lines = vectors("events.jsonl");
    assert!(lines.lines().count() >= 80);
    for line in lines.lines() {
        let vector: serde_json::Value = serde_json::from_str(line).unwrap();
        let result =
            ledger.post(vector["topic"].as_str().unwrap(), vector["value"].as_str().unwrap_or(""));
        match vector["expect"]["reason"].as_str() {
            Some(reason) => assert_eq!(result.split(':').next(), Some(reason), "{line}"),
            None => assert_eq!(
                result,
                format!("applied {}", json!({"balance": vector["expect"]["balance"]})),
                "{line}"
            ),
        }
    }
    let mut expected = MemoryLedger::new(&program, &arena);
    load(&mut expected, "final");
    assert_eq!(ledger.contents.tables, expected.contents.tables);
}

const OPENING: &str = "
CREATE PROCEDURE opening(OUT _reason text) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 0..5 LOOP
        INSERT INTO wallets VALUES (i, CASE WHEN i < 4 THEN 'USD' ELSE 'EUR' END, 900);
        INSERT INTO merchants VALUES (i, CASE WHEN i < 4 THEN 'USD' ELSE 'EUR' END, 0);
        INSERT INTO limits VALUES (2 * i, 100, 0, 0);
    END LOOP;
    INSERT INTO fx_positions VALUES ('USD', 100, 0);
    INSERT INTO fx_positions VALUES ('EUR', 100, 0);
END $$;
CALL ledgerline.stream('opening');";

#[test]
fn the_examples_agree_with_postgresql() {
    let postgres = Postgres::start();
    let mut random = StdRng::seed_from_u64(1);
    let mut events = vec![("opening", "{}".to_string())];
    let mut payments = vec![(0, 0, 0)];
    for count in 0..1500_u64 {
        let stream = *["transfers", "payments", "refunds"].choose(&mut random).unwrap();
        let mut parties =
            (random.random_range(0..9000), random.random_range(0..7), random.random_range(0..7));
        let id = parties.0;
        match stream {
            "payments" => payments.push(parties),
            "refunds" => parties = *payments.choose(&mut random).unwrap(),
            _ => {}
        }
        let (payment, wallet, other) = parties;
        let fx = random
            .random_bool(0.2)
            .then(|| json!({"currency": "EUR", "amount": random.random_range(1..40)}));
        let event = json!({
            "id": format!("e{id}"), "time": count * 1_000_000, "from": wallet, "to": other, "wallet": wallet, "merchant": other,
            "payment": format!("e{payment}"), "amount": random.random_range(1..60), "currency": "USD", "fx": fx,
        });
        events.push((stream, event.to_string()));
    }
    let text = format!("{TALLYWAY}{OPENING}");
    engine::compare(&text, &events);
    let results = postgres.compare(&text, &events);
    assert_eq!(results.len(), 10, "every rule but the first must have been met: {results:?}");

    let mut events = Vec::new();
    for _ in 0..600 {
        let stream = *["open_account", "transfer", "transfer", "hold", "end_hold"]
            .choose(&mut random)
            .unwrap();
        let mut below = |most: u32| random.random_range(0..most);
        let legs: Vec<_> = (0..=below(3))
            .map(|_| json!({"payee": below(12), "amount": format!("{}.{}1", below(40), below(10))}))
            .collect();
        let event = json!({
            "account": below(11), "email": format!("{}@example.com", below(14)), "deposit": (below(4) > 0).then_some("300"),
            "id": format!("h{}", below(20)), "hold": format!("h{}", below(20)), "payer": below(12), "legs": legs,
            "amount": 12.5, "payee": (below(2) > 0).then(|| below(12)),
        });
        events.push((stream, event.to_string()));
    }
    engine::compare(&BANK.replace("'24 hours'", "NULL"), &events);
    let results = postgres.compare(BANK, &events);
    let reasons = [
        "account_exists",
        "already_held",
        "applied",
        "email_taken",
        "insufficient_funds",
        "unknown_account",
        "unknown_hold",
    ];
    assert!(results.keys().eq(reasons), "{results:?}");
}

#[test]
fn a_hold_sets_a_timer_whose_event_gives_the_money_back() {
    let program = compile(BANK).unwrap();
    let arena = Arena::default();
    let mut bank = MemoryLedger::new(&program, &arena);
    bank.post("open_account", r#"{"account":1,"email":"ada@example.com","deposit":"100"}"#);
    assert_eq!(bank.post("hold", r#"{"id":"h","payer":1,"amount":30}"#), "applied {}");
    let (due, event) = bank.contents.timers[&(3, "h")].clone();
    assert_eq!((due, &*event), ((bank.now_millis + 7 * 86_400_000) * 1000, r#"{"hold":"h"}"#));
    assert_eq!(bank.post("end_hold", &event), "applied {}");
    assert!(bank.contents.timers.is_empty());
    let mut notice = Vec::new();
    program.tables[3].write_json(bank.contents.tables[3][2], &mut notice);
    assert_eq!(notice, br#"{"account":1,"change":"30.00","balance":"100.00"}"#);
    let timers: Vec<_> = program.streams.iter().map(|stream| stream.has_timers).collect();
    assert_eq!(timers, [false, false, false, true]);
}
