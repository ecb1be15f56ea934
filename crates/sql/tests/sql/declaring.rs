//! Events declare no more than they must. That they declare enough, every other test checks.

use ledgerline_sql::{Arena, Scope, Value, compile};

use crate::memory::MemoryLedger;
use crate::{BANK, TALLYWAY};

/// The keys and then the scopes, each with `!` if it is written.
fn declared(text: &str, stream: &str, json: &str) -> String {
    let program = compile(text).unwrap();
    let arena = Arena::default();
    let ledger = MemoryLedger::new(&program, &arena);
    let (stream, event) = ledger.parse(stream, json).unwrap();
    let declared = ledger.declare(stream, event);
    let table = |table: usize| &program.tables[table].row.name;
    let list = |values: &[Value]| values.iter().map(Value::to_string).collect::<Vec<_>>().join(",");
    let keys = declared
        .keys()
        .iter()
        .map(|key| (format!("{}({})", table(key.table), list(key.key)), key.writes));
    let scopes = declared.scopes().iter().map(|&(scope, writes)| match scope {
        Scope::Table(number) | Scope::Output(number) => (table(number).clone(), writes),
        Scope::Parent(number, parent) => (format!("{}({},*)", table(number), list(parent)), writes),
        Scope::Index(index) => (program.indexes[index].name.clone(), writes),
        Scope::Entry(index, values) => {
            (format!("{}({})", program.indexes[index].name, list(values)), writes)
        }
        Scope::Timer(_, name) => (format!("timer({name})"), writes),
    });
    keys.chain(scopes)
        .map(|(name, writes)| name + if writes { "!" } else { "" })
        .collect::<Vec<_>>()
        .join(" ")
}

#[test]
fn the_examples_declare_only_what_they_need() {
    let transfer = r#"{"id":"t","time":0,"from":1,"to":2,"amount":5,"currency":"USD"}"#;
    assert_eq!(
        declared(TALLYWAY, "transfers", transfer),
        "wallets(1)! limits(1)! wallets(2)! entries(t)!"
    );
    let refund = r#"{"id":"r","time":0,"payment":"p","merchant":1,"wallet":2,"amount":5,"currency":"USD","fx":{"currency":"EUR","amount":4}}"#;
    assert_eq!(
        declared(TALLYWAY, "refunds", refund),
        "merchants(1)! entries(p)! wallets(2)! fx_positions(EUR)! fx_positions(USD)! entries(r)!"
    );
    assert_eq!(
        declared(BANK, "open_account", r#"{"account":1,"email":"e"}"#),
        "accounts(1)! email_taken(e)!"
    );
    let transfer = r#"{"id":"t","payer":1,"legs":[{"payee":2,"amount":1}]}"#;
    assert_eq!(
        declared(BANK, "transfer", transfer),
        "accounts(1)! accounts(2)! statements(1,*)! notices! statements(2,*)!"
    );
    assert_eq!(
        declared(BANK, "end_hold", r#"{"hold":"h"}"#),
        "holds(h)! accounts! statements! notices! timer(h)!"
    );
    assert_eq!(
        declared(BANK, "end_hold", r#"{"hold":"h","payee":2}"#),
        "holds(h)! accounts(2)! statements(2,*)! notices! timer(h)!"
    );
}

#[test]
fn unknown_conditions_take_both_arms_and_errors_end_only_their_path() {
    let cases = [
        (
            "IF FOUND THEN v := 7; DELETE FROM t WHERE k = v; ELSE DELETE FROM t WHERE k = v; END IF;",
            "t(0) t(7)! t(2)!",
        ),
        ("IF FOUND THEN v := 7; END IF; DELETE FROM t WHERE k = v;", "t(0) t!"),
        (
            "IF FOUND THEN v := 1 / (_x - 1); DELETE FROM t WHERE k = 8; END IF; DELETE FROM t WHERE k = 9;",
            "t(0) t(9)!",
        ),
        ("IF _x = 1 THEN RETURN; END IF; DELETE FROM t WHERE k = 9;", "t(0)"),
        ("IF FOUND AND _x = 2 THEN DELETE FROM t WHERE k = 9; END IF;", "t(0)"),
        (
            "DELETE FROM t WHERE k = _x + 0.5; DELETE FROM t WHERE k = _x + 3000000000; DELETE FROM t WHERE k = nullif(_x, 1);",
            "t(0)",
        ),
        ("DELETE FROM t WHERE k = _x * 1.00; DELETE FROM t WHERE k = v - 1;", "t(0) t(1)!"),
        (
            "FOR i IN 1..3 LOOP DELETE FROM t WHERE k = i; EXIT WHEN FOUND; END LOOP;",
            "t(0) t(1)! t(2)! t(3)!",
        ),
        (
            "FOR i IN 1..3 LOOP DELETE FROM t WHERE k = 0; EXIT WHEN FOUND; v := i; END LOOP; DELETE FROM t WHERE k = v;",
            "t(0)! t!",
        ),
        (
            "IF FOUND THEN FOR i IN 1..200000 LOOP NULL; END LOOP; END IF; FOR i IN 1..1 LOOP DELETE FROM t WHERE k = i; END LOOP;",
            "t(0) t!",
        ),
    ];
    for (body, expected) in cases {
        let text = format!(
            "CREATE TABLE t (k integer PRIMARY KEY);
             CREATE PROCEDURE p(_x integer) LANGUAGE plpgsql AS $$ DECLARE v integer := 2; r t;
             BEGIN SELECT * INTO r FROM t WHERE k = 0; {body} END $$; CALL ledgerline.stream('p');"
        );
        assert_eq!(declared(&text, "p", r#"{"x":1}"#), expected, "{body}");
    }
}
