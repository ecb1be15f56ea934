use ledgerline::Harness;
use serde_json::{Value, json};

use super::*;

fn ledger() -> Harness {
    let mut ledger = Harness::new(application().unwrap());
    ledger.load_csv("cards", include_str!("../tables/cards.csv")).unwrap();
    ledger
}

fn send(ledger: &mut Harness, action: &str, hold: u128, amount: &str) -> Value {
    let hold = Uuid::from_u128(hold);
    let event =
        json!({"card": 1, "hold": hold, "action": action, "merchant": "inn", "amount": amount});
    ledger.send("card_events", event.to_string())
}

/// What card 1 has available, and what it holds.
fn funds(ledger: &Harness) -> String {
    let card = ledger.get(CARDS, &1).unwrap();
    format!("{} {}", card.available, card.held)
}

fn notices(ledger: &mut Harness) -> Vec<Value> {
    ledger.take_emitted(NOTICES).iter().map(|it| it.json()["state"].clone()).collect()
}

#[test]
fn a_hold_that_expires_gives_its_money_back_and_tells_the_merchant() {
    let mut ledger = ledger();
    send(&mut ledger, "authorise", 1, "30.50");
    assert_eq!(send(&mut ledger, "expire", 1, "")["reason"], "not_due");
    ledger.pass_time(7 * DAY - Duration::from_millis(1));
    assert_eq!(funds(&ledger), "69.50 30.50");
    ledger.pass_time(Duration::from_millis(1));
    assert_eq!(funds(&ledger), "100.00 0.00");
    assert_eq!(notices(&mut ledger), ["authorised", "expired"]);
    let changes = ledger.take_changes(HOLDS);
    assert_eq!(Vec::from_iter(changes.iter().map(|it| it.after.is_some())), [true, false]);
}

#[test]
fn a_capture_pays_the_merchant_once_and_gives_the_rest_back() {
    let mut ledger = ledger();
    send(&mut ledger, "authorise", 1, "30");
    send(&mut ledger, "capture", 1, "25");
    assert_eq!(send(&mut ledger, "capture", 1, "25")["repeat"], true);
    assert_eq!(ledger.pass_time(30 * DAY), [json!({"status": "applied", "balance": "25.00"})]);
    assert_eq!(funds(&ledger), "75.00 0.00");
    assert_eq!(notices(&mut ledger), ["authorised", "captured"]);
}

#[test]
fn no_money_moves_beyond_a_hold() {
    let mut ledger = ledger();
    assert_eq!(send(&mut ledger, "authorise", 1, "100.01")["reason"], "insufficient_funds");
    assert_eq!(send(&mut ledger, "authorise", 2, "-1")["reason"], "bad_amount");
    send(&mut ledger, "authorise", 3, "30");
    assert_eq!(send(&mut ledger, "capture", 3, "30.01")["reason"], "bad_amount");
    send(&mut ledger, "void", 3, "");
    assert_eq!(
        ledger.send("payouts", r#"{"merchant":"inn","amount":"1"}"#)["reason"],
        "not_captured"
    );
    assert!(ledger.pass_time(30 * DAY).is_empty());
    assert_eq!(funds(&ledger), "100.00 0.00");
    assert_eq!(notices(&mut ledger), ["authorised", "voided"]);
}

#[test]
fn the_limit_slides_with_the_ledgers_time() {
    let mut ledger = ledger();
    let passed = (0..9).map(|hold| {
        ledger.pass_time(Duration::from_secs(9));
        send(&mut ledger, "authorise", hold, "1")["status"] == "applied"
    });
    assert_eq!(Vec::from_iter(passed), [true, true, true, true, true, false, false, true, true]);
}

/// The amounts on a card's statement, each with what the card then had.
fn statement(ledger: &Harness, card: u64) -> Vec<String> {
    let lines = (1..).map_while(|number| ledger.get(statements::STATEMENTS, &(card, number)));
    lines.map(|line| format!("{} {}", line.amount, line.balance)).collect()
}

#[test]
fn a_refund_names_only_its_payment_and_never_returns_more_than_that() {
    let mut ledger = ledger();
    send(&mut ledger, "authorise", 1, "30");
    let payment = send(&mut ledger, "capture", 1, "25")["payment"].clone();
    ledger.pass_time(Duration::ZERO);
    let mut refund = |id: &str, payment: &Value, amount: &str| {
        ledger.send("refunds", json!({"id": id, "payment": payment, "amount": amount}).to_string())
    };
    assert_eq!(refund("a", &payment, "20")["refunded"], "20.00");
    assert_eq!(refund("a", &payment, "20")["repeat"], true);
    assert_eq!(refund("b", &payment, "5.01")["reason"], "bad_amount");
    assert_eq!(refund("c", &json!("none"), "1")["reason"], "unknown_payment");
    assert_eq!(ledger.to_csv("merchants"), "name,balance\ninn,5.00\n");
    assert_eq!(statement(&ledger, 1), ["-25.00 75.00", "20.00 95.00"]);
}

#[test]
fn a_gift_follows_an_email_address_that_only_one_customer_may_have() {
    let mut ledger = ledger();
    let mut register = |customer: u64, email: &str| {
        let event = json!({"customer": customer, "email": email, "name": "Ada", "card": customer});
        ledger.send("registrations", event.to_string())
    };
    register(1, "ada@example.com");
    assert_eq!(register(2, "Ada@example.com")["reason"], "not_unique");
    register(1, "lovelace@example.com");
    register(2, "Ada@example.com");
    let mut give = |to: &str| {
        ledger.send("gifts", json!({"id": to, "card": 1, "to": to, "amount": "10"}).to_string())
    };
    assert_eq!(give("nobody@example.com")["reason"], "unknown_email");
    assert_eq!(give("lovelace@example.com")["status"], "applied");
    assert_eq!(give("ada@example.com")["status"], "applied");
    assert_eq!(statement(&ledger, 1), ["-10.00 90.00", "10.00 100.00", "-10.00 90.00"]);
    assert_eq!(statement(&ledger, 2), ["10.00 260.00"]);
}
