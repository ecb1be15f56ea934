//! A retry finds its first outcome, though it is spelled otherwise or meets other code.

use std::collections::BTreeMap;
use std::fmt::Display;

use ledgerline_api::erased::{Declaration, Effects, EventPayload, Rules, StreamId};
use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Transaction, Uuid};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::MINUTE;

const UUID: &str = "51817d42-937f-49ad-9e79-551a6d606c81";

/// An event with these fields, which does nothing.
#[derive(Deserialize)]
#[expect(dead_code, reason = "only reading the body matters")]
struct Pay<Body, Id = String> {
    #[serde(alias = "payment")]
    id: Id,
    body: Body,
}

impl<Body: 'static, Id: Display + 'static> Event for Pay<Body, Id> {
    type Output = ();

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

fn application<E: Event + DeserializeOwned>() -> Application {
    let builder = Application::builder("shop", 1).stream::<E>("pay", 1);
    builder.once_per_id("pay", MINUTE).build().unwrap()
}

/// Whether two events with these bodies are taken for one, whichever comes first.
fn are_one<Body: DeserializeOwned + 'static>(one: Value, other: Value) -> bool {
    let is_repeat = |first: &Value, second: &Value| {
        let mut ledger = Harness::new(application::<Pay<Body>>());
        let mut send = |body| ledger.send("pay", json!({"id": "a", "body": body}).to_string());
        assert_eq!(send(first)["status"], "applied", "{first}");
        let answer = send(second);
        assert_eq!(answer["repeat"], true, "{answer}");
        answer["status"] == "applied"
    };
    let verdict = is_repeat(&one, &other);
    assert_eq!(verdict, is_repeat(&other, &one), "{one} {other}");
    verdict
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Leg {
    amount: u64,
    fee: Option<u64>,
}

#[test]
fn a_member_that_the_stream_ignores_makes_no_other_event_at_any_depth() {
    #[derive(Deserialize)]
    #[serde(tag = "kind")]
    #[expect(dead_code, reason = "only reading it matters")]
    enum Tagged {
        Move { leg: Leg },
    }
    #[derive(Deserialize)]
    #[expect(dead_code, reason = "only reading it matters")]
    struct Flat {
        #[serde(flatten)]
        leg: Option<Leg>,
    }

    let first = json!({"amount": 5, "meta": {"attempt": 1}});
    for (retry, expected) in [
        (json!({"amount": 5, "meta": {"attempt": 2}}), true),
        (json!({"amount": 5, "trace": [{"span": 1}]}), true),
        (json!({"amount": 6, "meta": {"attempt": 1}}), false),
        (json!({"amount": 5, "fee": 1, "meta": {"attempt": 2}}), false),
    ] {
        let tagged = |leg: &Value| json!({"kind": "Move", "leg": leg});
        assert_eq!(are_one::<Leg>(first.clone(), retry.clone()), expected, "{retry}");
        assert_eq!(are_one::<Flat>(first.clone(), retry.clone()), expected, "{retry}");
        assert_eq!(are_one::<Tagged>(tagged(&first), tagged(&retry)), expected, "{retry}");
        assert_eq!(are_one::<Vec<Leg>>(json!([{}, first]), json!([{}, retry])), expected);
    }
    assert!(!are_one::<Vec<Leg>>(json!([{}, first]), json!([first, {}])));
    assert!(are_one::<Leg>(json!({"x": null}), json!({"fee": null})));
}

#[test]
fn a_member_that_any_type_takes_in_still_makes_another_event() {
    #[derive(Deserialize)]
    #[serde(untagged)]
    #[expect(dead_code, reason = "only reading it matters")]
    enum Order {
        Limit { price: u64, size: u64 },
        Market { size: u64 },
    }
    #[derive(Deserialize)]
    #[expect(dead_code, reason = "only reading it matters")]
    struct WithRest {
        #[serde(flatten)]
        rest: BTreeMap<String, Value>,
    }
    #[derive(Deserialize)]
    enum Means {
        Card,
        Wallet,
    }

    let [one, other] = [1, 2].map(|price| json!({"price": price, "size": 1}));
    assert!(!are_one::<Order>(one.clone(), other.clone()));
    assert!(!are_one::<Order>(one.clone(), json!({"size": 1})));
    assert!(!are_one::<WithRest>(one.clone(), other.clone()));
    assert!(!are_one::<BTreeMap<String, u64>>(one.clone(), other.clone()));
    assert!(!are_one::<Value>(one, other));
    assert!(!are_one::<Means>(json!({"Card": null}), json!({"Wallet": null})));
}

#[test]
fn an_event_of_very_many_members_may_differ_in_ignored_ones() {
    let event = |amount: u64, attempt: u64| {
        let unread: String = (0..500).map(|number| format!(r#""m{number}":{attempt},"#)).collect();
        format!(r#"{{{unread}"id":"a","body":{amount}}}"#)
    };
    let mut ledger = Harness::new(application::<Pay<u64>>());
    ledger.send("pay", event(5, 1));
    assert_eq!(ledger.send("pay", event(5, 2))["status"], "applied");
    assert_eq!(ledger.send("pay", event(6, 2))["reason"], "id_reused");
}

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Runs an event on rows that other code may have written.
fn run<E: Event + DeserializeOwned>(rules: Rules, event: &Value, rows: &mut Rows) -> Value {
    let (application, event) = (application::<E>(), event.to_string());
    let mut declaration = Declaration::default();
    let mut effects = Effects::default();
    declaration.rules = rules;
    application.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
    let keys = Vec::from_iter(declaration.keys().map(|(key, _)| key));
    if declaration.rejection().is_none() {
        let row = |index: usize| rows.get(keys[index]).map(Vec::as_slice);
        application.apply(StreamId(0), declaration.packed(), keys.len(), &row, &mut effects);
    }
    rows.extend(effects.writes().map(|(index, row)| (keys[index].into(), row.unwrap().into())));
    let frame = declaration.rejection().unwrap_or(effects.outcome());
    let members = frame.read().unwrap().members();
    let mut result: Value = serde_json::from_str(&format!("{{{members}}}")).unwrap();
    if let Some(id) = frame.id() {
        result["id"] = str::from_utf8(id).unwrap().into();
    }
    result
}

#[test]
fn a_retry_that_newer_code_cannot_parse_gets_its_first_outcome() {
    type Lenient = Pay<u64, Uuid>;
    type Strict = Pay<u8, Uuid>;
    for (member, first_rules) in [("id", Rules::Third), ("payment", Rules::Fourth)] {
        let event = |amount, attempt| json!({"attempt": attempt, "body": amount, "from": "ann", member: UUID.to_uppercase()});
        let rows = &mut Rows::new();
        let unknown = run::<Strict>(Rules::Fourth, &event(500, 1), rows);
        assert_eq!(
            (&unknown["reason"], unknown.get("id"), rows.len()),
            (&"malformed".into(), None, 0)
        );
        let warns = unknown["detail"].as_str().unwrap().ends_with("may have been applied");
        assert_eq!(warns, member != "id");

        run::<Lenient>(first_rules, &event(500, 1), rows);
        let first = json!({"id": UUID, "status": "applied", "repeat": true});
        assert_eq!(run::<Strict>(Rules::Fourth, &event(500, 1), rows), first);
        assert_eq!(run::<Strict>(Rules::Fourth, &event(500, 2), rows)["status"], "applied");
        assert_eq!(run::<Strict>(Rules::Third, &event(500, 1), rows)["reason"], "malformed");

        let other = run::<Strict>(Rules::Fourth, &event(501, 1), rows);
        assert_eq!((&other["reason"], other.get("id")), (&"malformed".into(), None));
        assert!(other["detail"].as_str().unwrap().ends_with(&format!("{UUID} was applied")));
    }
}

#[test]
fn the_third_rules_keep_their_rows_and_their_answers() {
    let event = |attempt| json!({"id": "a", "body": {"amount": 5, "attempt": attempt}});
    let rows = &mut Rows::new();
    run::<Pay<Leg>>(Rules::Third, &event(1), rows);
    assert_eq!(rows.values().next().unwrap()[0], 3, "the row's format");
    assert_eq!(
        run::<Pay<Leg>>(Rules::Third, &event(2), rows),
        json!({"status": "rejected", "reason": "id_reused", "repeat": true, "body_differs": true})
    );
}

#[test]
fn an_outline_survives_an_export() {
    let event = |attempt| json!({"id": "a", "body": {"amount": 5, "attempt": attempt}}).to_string();
    let [mut ledger, mut copy] = [(); 2].map(|()| Harness::new(application::<Pay<Leg>>()));
    ledger.send("pay", event(1));
    copy.load_csv("pay_outcomes", &ledger.to_csv("pay_outcomes")).unwrap();
    assert_eq!(copy.send("pay", event(2))["status"], "applied");
}

#[test]
fn an_outcome_is_found_by_any_spelling_that_the_ids_type_reads_as_that_id() {
    #[derive(Deserialize)]
    struct Own(Uuid);
    impl Display for Own {
        fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            self.0.fmt(formatter)
        }
    }
    fn is_found<Id: Display + DeserializeOwned + 'static>(sent: Value, asked: &str) -> bool {
        let mut ledger = Harness::new(application::<Pay<(), Id>>());
        ledger.send("pay", json!({"id": sent, "body": null}).to_string());
        ledger.outcome("pay", asked).is_some()
    }

    let capitals = UUID.to_uppercase();
    assert!(is_found::<Uuid>(json!(capitals), &capitals));
    assert!(is_found::<Uuid>(json!(UUID), &UUID.replace('-', "")));
    assert!(is_found::<Own>(json!(capitals), &capitals));
    assert!(is_found::<u64>(json!(7), "007"));
    assert!(is_found::<String>(json!(capitals), &capitals));
    assert!(!is_found::<String>(json!(UUID), &capitals));
    assert!(!is_found::<String>(json!("7"), "007"));
}

#[test]
#[should_panic(expected = "may have been applied")]
fn a_computed_id_is_found_once_its_event_no_longer_parses() {
    #[derive(Deserialize)]
    struct Joined(String, u64);
    impl Display for Joined {
        fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "{}-{}", self.0, self.1)
        }
    }
    let (event, rows) = (json!({"payment": ["shop", 1], "body": 500}), &mut Rows::new());
    run::<Pay<u64, Joined>>(Rules::Fourth, &event, rows);
    let answer = run::<Pay<u8, Joined>>(Rules::Fourth, &event, rows);
    assert_eq!(answer["repeat"], true, "{answer}");
}

#[test]
fn an_ignored_member_may_be_zero_in_either_event() {
    #[derive(Deserialize)]
    struct Void {
        id: String,
        #[serde(flatten)]
        _rest: Leg,
    }
    impl Event for Void {
        type Output = ();

        fn id(&self) -> Option<impl Display> {
            Some(&self.id)
        }

        fn declare(&self, _: &mut Keys) {}

        fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
            Ok(())
        }
    }

    for (name, status) in [("tip", "applied"), ("amount", "rejected")] {
        for [first, second] in [[5, 0], [0, 5]] {
            let mut ledger = Harness::new(application::<Void>());
            let mut send = |value| ledger.send("pay", json!({"id": "a", name: value}).to_string());
            assert_eq!(send(first)["status"], "applied");
            assert_eq!(send(second)["status"], status, "{name}: {first}, then {second}");
        }
    }
}
