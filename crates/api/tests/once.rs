//! A stream that runs each id once.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::{Declaration, Effects, EventPayload, Outcome, StreamId};
use ledgerline_api::erased::{MAX_KEYS, MAX_RESULT_BYTES};
use ledgerline_api::{Application, ApplicationBuilder, Event, Harness, Keys, Rejection};
use ledgerline_api::{Table, Transaction};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MINUTE: Duration = Duration::from_secs(60);
const POTS: Table<usize, Pot> = Table::new("pots", &["id"]);

#[derive(Default, Serialize, Deserialize)]
struct Pot {
    total: i64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Add {
    id: Option<String>,
    amount: i64,
    /// How many further keys it declares.
    keys: usize,
    fails: String,
    says: Option<Value>,
}

impl Event for Add {
    type Output = Value;

    fn id(&self) -> Option<impl std::fmt::Display> {
        self.id.as_ref()
    }

    fn declare(&self, keys: &mut Keys) {
        assert!(self.fails != "in declare");
        (0..=self.keys).for_each(|pot| _ = keys.read_write(POTS, &pot));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Value, Rejection> {
        let total = transaction.get_or_default(POTS, &0).total + self.amount;
        transaction.put(POTS, &0, &Pot { total });
        match &*self.fails {
            "in apply" => panic!("it was told to"),
            "undeclared" => transaction.delete(POTS, &usize::MAX),
            "keeping" => return Err(Rejection::new("kept").keeping_writes()),
            _ if total < 0 => return Err(Rejection::new("overdrawn").with_detail("by \"much\"")),
            _ => {}
        }
        Ok(self.says.clone().unwrap_or(json!({"total": total})))
    }
}

fn streams(version: u32) -> ApplicationBuilder {
    let tables = Application::builder("pots", version).table(POTS);
    tables.stream::<Add>("adds", 2).stream::<Add>("others", 1)
}

fn ledger() -> Harness {
    let both = streams(1).once_per_id("adds", MINUTE).once_per_id("others", MINUTE * 2);
    Harness::new(both.build().unwrap())
}

fn send(ledger: &mut Harness, event: Value) -> Value {
    ledger.send("adds", event.to_string())
}

fn total(ledger: &Harness) -> i64 {
    ledger.get(POTS, &0).unwrap_or_default().total
}

fn repeat_of(mut result: Value) -> Value {
    result["repeat"] = true.into();
    result
}

#[test]
fn a_repeat_gets_the_first_outcome_until_the_window_from_the_first_has_passed() {
    let (mut ledger, event) = (ledger(), json!({"id": "a", "amount": 5}));
    assert_eq!(ledger.outcome("adds", "a"), None);
    let first = send(&mut ledger, event.clone());
    assert_eq!(first, json!({"id": "a", "status": "applied", "total": 5}));
    assert_eq!(ledger.send("others", event.to_string())["total"], 10);

    ledger.pass_time(MINUTE - Duration::from_millis(1));
    assert_eq!(send(&mut ledger, event.clone()), repeat_of(first.clone()));
    assert_eq!((ledger.outcome("adds", "a"), total(&ledger)), (Some(first), 10));

    ledger.pass_time(Duration::from_millis(1));
    assert_eq!(ledger.outcome("adds", "a"), None);
    assert_eq!(ledger.send("others", event.to_string())["repeat"], true);
    assert_eq!(send(&mut ledger, event), json!({"id": "a", "status": "applied", "total": 15}));
}

#[test]
fn every_rejection_of_an_event_with_an_id_is_final_whatever_body_comes_under_that_id_later() {
    let long = "x".repeat(MAX_RESULT_BYTES);
    for (mut event, reason) in [
        (json!({"amount": -1}), "overdrawn"),
        (json!({"amount": 1, "fails": "keeping"}), "kept"),
        (json!({"amount": 1, "fails": "in apply"}), "panicked"),
        (json!({"amount": 1, "fails": "in declare"}), "panicked"),
        (json!({"amount": 1, "fails": "undeclared"}), "undeclared_access"),
        (json!({"amount": 1, "keys": MAX_KEYS - 1}), "too_many_keys"),
        (json!({"amount": 1, "says": long}), "too_large"),
    ] {
        let mut ledger = ledger();
        event["id"] = "a".into();
        let first = send(&mut ledger, event.clone());
        assert_eq!(first["reason"], reason);
        send(&mut ledger, json!({"amount": 100}));
        assert_eq!(send(&mut ledger, event.clone()), repeat_of(first.clone()));

        let mut other = send(&mut ledger, json!({"id": "a", "amount": 7}));
        assert_eq!(other.as_object_mut().unwrap().remove("body_differs"), Some(true.into()));
        assert_eq!(other, repeat_of(first));
        assert_eq!(total(&ledger), 100 + i64::from(reason == "kept"));

        // Nor does an event that cannot run hide that its id was applied.
        send(&mut ledger, json!({"id": "b", "says": {}}));
        event["id"] = "b".into();
        let marked = json!({"id": "b", "status": "applied", "repeat": true, "body_differs": true});
        assert_eq!(send(&mut ledger, event), marked);
    }
}

#[test]
fn events_that_cannot_be_declared_are_told_apart_by_their_bodies() {
    for mut event in [json!({"fails": "in declare"}), json!({"keys": MAX_KEYS - 1})] {
        let mut ledger = ledger();
        event["id"] = "a".into();
        let mut repeat = repeat_of(send(&mut ledger, event.clone()));
        assert_eq!(send(&mut ledger, event.clone()), repeat);
        (event["amount"], repeat["body_differs"]) = (7.into(), true.into());
        assert_eq!(send(&mut ledger, event), repeat);
    }
}

#[test]
fn an_older_batch_keeps_the_digest_of_the_rejection_which_a_new_copy_still_matches() {
    let application = streams(1).once_per_id("adds", MINUTE).build().unwrap();
    let run = |digests_rejections, amount, row: Option<&[u8]>| {
        let event = json!({"id": "a", "keys": MAX_KEYS, "amount": amount}).to_string();
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        declaration.digests_rejections = digests_rejections;
        application.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
        application.apply(StreamId(0), declaration.packed(), 1, &|_| row, &mut effects);
        let differs = effects.outcome().read().unwrap().members().contains("body_differs");
        (effects.writes().find_map(|(_, row)| row.map(<[u8]>::to_vec)), differs)
    };
    let (old, new) = (run(true, 1, None).0, run(false, 1, None).0);
    assert!(old == run(true, 2, None).0 && old != new);
    assert!(!run(true, 2, old.as_deref()).1 && !run(false, 1, old.as_deref()).1);
    assert!(run(false, 2, new.as_deref()).1);
}

#[test]
fn a_copy_of_a_poison_event_gets_its_rejection_and_is_not_run_even_to_try_a_version() {
    let application = streams(1).once_per_id("adds", MINUTE).build().unwrap();
    let (stream, event) = (StreamId(0), br#"{"id":"a","fails":"undeclared"}"#);
    let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
    application.declare(stream, EventPayload::Value(event), &mut declaration);
    let (packed, poison) = (declaration.packed(), Outcome::rejected("poison", b""));
    application.reject(stream, packed, poison, &|_| None, &mut effects);
    let [(1, Some(first))] = Vec::from_iter(effects.writes())[..] else {
        panic!("only the id's outcome is written");
    };
    let first = first.to_vec();

    application.apply(stream, packed, 2, &|index| (index == 1).then_some(&first), &mut effects);
    assert_eq!(effects.outcome().read(), Some(Outcome { is_repeat: true, ..poison }));
    let row = |key: &[u8]| Some(application.is_outcome(key).then_some(&first[..]));
    assert_eq!(application.fault_in(stream, (None, event), row), None);
    assert!(application.fault_in(stream, (None, event), |_| Some(None)).is_some());
}

#[test]
fn an_event_without_an_id_always_runs_and_an_unusable_id_never() {
    let mut ledger = ledger();
    for round in 1..=2 {
        assert_eq!(
            send(&mut ledger, json!({"amount": 1})),
            json!({"status": "applied", "total": round})
        );
        for (bytes, reason) in [(0, "malformed"), (1020, "too_large")] {
            let result = send(&mut ledger, json!({"id": "x".repeat(bytes), "amount": 1}));
            assert_eq!((&result["reason"], &result["repeat"]), (&reason.into(), &Value::Null));
        }
    }
    assert_eq!(send(&mut ledger, json!({"id": "x".repeat(1019)}))["status"], "applied");
}

#[test]
fn the_largest_result_is_remembered_and_no_output_passes_for_a_mark() {
    let mut ledger = ledger();
    let around = r#""status":"applied","output":"""#.len();
    let event = json!({"id": "a", "says": "x".repeat(MAX_RESULT_BYTES - around)});
    let first = send(&mut ledger, event.clone());
    assert_eq!(
        (&first["status"], send(&mut ledger, event)),
        (&"applied".into(), repeat_of(first.clone()))
    );
    for name in ["repeat", "body_differs"] {
        let result = send(&mut ledger, json!({"id": name, "says": {name: true}}));
        assert_eq!(result, json!({"id": name, "status": "applied", "output": {name: true}}));
    }
    let mut plain = Harness::new(streams(1).build().unwrap());
    assert_eq!(send(&mut plain, json!({"says": {"repeat": 3}}))["repeat"], 3);
}

#[test]
fn a_file_of_outcomes_is_loaded_only_if_its_results_would_be_json() {
    let header = "id,format,digest,applied,reason,fields";
    let mut ledger = ledger();
    for row in ["a,2,0,true,,", "a,1,0,true,,\"total\":", "a,1,0,true,, "] {
        assert!(ledger.load_csv("adds_outcomes", &format!("{header}\n{row}")).is_err(), "{row}");
    }
    ledger.load_csv("adds_outcomes", &format!("{header}\na,1,0,true,,\"total\":3")).unwrap();
    assert_eq!(send(&mut ledger, json!({"id": "a", "amount": 1}))["total"], 3);
}

#[test]
fn a_definition_that_would_not_keep_the_promise_is_refused() {
    #[derive(Deserialize)]
    struct Nameless;
    impl Event for Nameless {
        type Output = ();
        fn declare(&self, _: &mut Keys) {}
        fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
            Ok(())
        }
    }
    let first = || streams(1).once_per_id("others", MINUTE).build().unwrap();
    let added = Table::<u8, Pot>::new("added", &["id"]);
    for (builder, expected) in [
        (streams(1).stream::<Nameless>("x", 1).once_per_id("x", MINUTE), "implement Event::id"),
        (streams(1).once_per_id("typo", MINUTE), "no stream typo"),
        (streams(1).once_per_id("adds", Duration::ZERO), "a millisecond"),
        (streams(1).once_per_id("adds", MINUTE).once_per_id("adds", MINUTE), "twice"),
        (streams(2).upgrades(first()), "once_per_id"),
        (streams(2).table(added).once_per_id("others", MINUTE).upgrades(first()), "once_per_id"),
    ] {
        let error = builder.build().err().expect(expected).to_string();
        assert!(error.contains(expected), "{error}");
    }
    let later =
        streams(2).once_per_id("others", MINUTE * 9).table(added).once_per_id("adds", MINUTE);
    later.upgrades(first()).build().unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(32) })]

    #[test]
    fn any_events_come_to_what_the_first_of_each_id_in_each_window_does(
        events in prop::collection::vec((0..6_u8, -3..4_i64, 0..25_u64), 1..60),
    ) {
        let (mut ledger, mut now, mut expected_total) = (ledger(), 0, 0);
        let mut firsts = BTreeMap::<u8, (u64, i64, Option<i64>)>::new();
        for (id, amount, seconds) in events {
            now += seconds;
            ledger.pass_time(Duration::from_secs(seconds));
            firsts.retain(|_, (ran, ..)| now < *ran + MINUTE.as_secs());
            let is_repeat = firsts.contains_key(&id);
            let (_, first_amount, reported) = *firsts.entry(id).or_insert_with(|| {
                let reported = Some(expected_total + amount).filter(|total| *total >= 0);
                expected_total = reported.unwrap_or(expected_total);
                (now, amount, reported)
            });
            let result = send(&mut ledger, json!({"id": id.to_string(), "amount": amount}));
            prop_assert_eq!(result["total"].as_i64(), reported);
            prop_assert_eq!(result["repeat"] == true, is_repeat);
            prop_assert_eq!(result["body_differs"] == true, first_amount != amount);
            prop_assert_eq!(total(&ledger), expected_total);
        }
    }
}
