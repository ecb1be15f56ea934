//! A stream that runs each id once.

mod retries;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::{Declaration, Effects, EventPayload, Outcome, StreamId};
use ledgerline_api::erased::{MAX_KEYS, MAX_RESULT_BYTES, Rules};
use ledgerline_api::{Application, ApplicationBuilder, Event, Harness, Keys, Rejection};
use ledgerline_api::{Codec, Table, Transaction};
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

fn reuse_of(first: &Value) -> Value {
    let fate =
        first["reason"].as_str().map_or("applied".into(), |why| format!("rejected as {why}"));
    json!({
        "id": first["id"], "status": "rejected", "reason": "id_reused", "repeat": true, "body_differs": true,
        "detail": format!("the first event with this id was {fate}"),
    })
}

/// What `second` is told after `first`: `same`, `alike` if it gets the first outcome with
/// `body_differs`, or `reused`.
fn verdict(first: impl AsRef<[u8]>, second: impl AsRef<[u8]>) -> &'static str {
    let (first, mut ledger) = (first.as_ref(), ledger());
    let mut repeat = repeat_of(ledger.send("adds", first));
    assert_eq!(repeat["status"], "applied", "{}", first.escape_ascii());
    let total_before = total(&ledger);
    let answer = ledger.send("adds", second);
    assert_eq!((ledger.send("adds", first), total(&ledger)), (repeat.clone(), total_before));
    if answer == repeat {
        return "same";
    }
    repeat["body_differs"] = true.into();
    if answer == repeat {
        return "alike";
    }
    assert_eq!(answer, reuse_of(&repeat));
    "reused"
}

#[test]
fn an_id_is_rejected_as_reused_only_if_a_value_that_the_stream_reads_differs() {
    let first =
        r#"{"id":"a","amount":100,"says":{"to":"é","rate":1.5,"legs":[1,2],"fee":"0.10"},"try":1}"#;
    for (old, new, expected) in [
        (",", " ,\r\n\t", "same"),
        (r#""id":"a","amount":100"#, r#""amount":100,"id":"a""#, "same"),
        (r#""to":"é","rate":1.5"#, r#""rate":1.5,"to":"é""#, "same"),
        ("é", r"\u00e9", "same"),
        ("1.5", "15.00e-1", "same"),
        ("{", "\u{feff}{", "same"),
        (r#""try""#, r#""note":null,"try""#, "same"),
        (r#""try":1"#, r#""try":2"#, "alike"),
        (r#","try":1"#, "", "alike"),
        (r#""try""#, r#""trace":"x","try""#, "alike"),
        (r#""try""#, r#""fails":"","keys":0,"try""#, "alike"),
        (r#""0.10""#, r#""0.1""#, "alike"),
        (r#""0.10""#, "0.1", "alike"),
        ("100", "999", "reused"),
        ("100", "-100", "reused"),
        (r#""amount":100,"#, "", "reused"),
        (r#""amount":100"#, r#""keys":100"#, "reused"),
        (r#""try""#, r#""keys":1,"try""#, "reused"),
        ("1.5", "1.50000000000000000001", "reused"),
        ("[1,2]", "[2,1]", "reused"),
        ("[1,2]", "[1,2,0]", "reused"),
        ("[1,2]", "[[1],2]", "reused"),
        (r#""0.10""#, r#""00.10""#, "reused"),
        ("é", "e", "reused"),
    ] {
        let second = first.replacen(old, new, 1);
        assert_eq!(verdict(first, &second), expected, "{second}");
    }
    for held in ["0", "null"] {
        let variant = |name: &str| format!(r#"{{"id":"a","says":{{"of":{{"{name}":{held}}}}}}}"#);
        assert_eq!(verdict(variant("Card"), variant("Wallet")), "reused");
    }
}

#[test]
fn an_unread_member_that_no_type_could_hold_does_not_make_a_retry_another_event() {
    let deep = "[".repeat(200) + &"]".repeat(200);
    for memo in [r#""half an emoji \ud83d""#, "1e999", &deep] {
        let first = format!(r#"{{"id":"a","memo":{memo},"amount":100,"try":1}}"#);
        for (old, new, expected) in [
            (r#""amount":100"#, r#" "amount": 100"#, "same"),
            (r#""try":1"#, r#""try":2"#, "alike"),
            (memo, r#""whole""#, "alike"),
            ("100", "101", "reused"),
        ] {
            let second = first.replacen(old, new, 1);
            assert_eq!(verdict(&first, &second), expected, "{second}");
        }
    }
}

#[test]
fn an_unread_member_that_is_not_utf8_does_not_make_a_retry_another_event() {
    let event = |memo: &[u8], rest: &str| {
        [br#"{"id":"a","memo":["caf"#, memo, br#""],"#, rest.as_bytes(), b"}"].concat()
    };
    let first = event(b"\xe9", r#""amount":100,"try":1"#);
    for (memo, rest, expected) in [
        (&b"\xe9"[..], r#" "try": 1, "amount": 100"#, "same"),
        (b"\xe9", r#""amount":100,"try":2"#, "alike"),
        (b"\xe8", r#""amount":100,"try":1"#, "alike"),
        (b"\x7f", r#""amount":100,"try":1"#, "alike"),
        ("é".as_bytes(), r#""amount":100,"try":1"#, "alike"),
        (b"\xe9", r#""amount":101,"try":1"#, "reused"),
    ] {
        let second = event(memo, rest);
        assert_eq!([verdict(&first, &second), verdict(&second, &first)], [expected; 2], "{rest}");
    }
}

#[test]
fn an_only_member_that_is_null_or_zero_may_be_left_out_but_not_renamed() {
    let event = |object: &str| format!(r#"{{"id":"a","says":{{"of":[{object}]}},"amount":1}}"#);
    for (one, other, expected) in [
        (r#"{"x":null}"#, "{}", "alike"),
        (r#"{"x":0}"#, "{}", "alike"),
        (r#"{"x":0}"#, r#"{"x":0,"y":false}"#, "alike"),
        (r#"{"x":0}"#, r#"{"y":0}"#, "reused"),
        (r#"{"x":{}}"#, "{}", "reused"),
        (r#"{"x":{"y":0}}"#, r#"{"z":{}}"#, "reused"),
        (r#"{"x":null}"#, r#"{"x":1}"#, "reused"),
        (r#"{"x":null}"#, "null", "reused"),
        (r#"{"x":0},{"y":0}"#, r#"{"y":0},{"x":0}"#, "reused"),
    ] {
        let (one, other) = (event(one), event(other));
        assert_eq!([verdict(&one, &other), verdict(&other, &one)], [expected; 2], "{one} {other}");
    }
}

#[test]
fn an_event_with_very_many_members_or_the_largest_result_is_still_told_from_another() {
    let unread: String = (0..1000).map(|number| format!(r#""m{number}":1,"#)).collect();
    let longest = "x".repeat(MAX_RESULT_BYTES - r#""status":"applied","output":"""#.len());
    for members in [unread, format!(r#""says":"{longest}","#)] {
        let first = format!(r#"{{{members}"id":"a","amount":1}}"#);
        assert_eq!(verdict(&first, format!(r#"{{"amount":1, {members}"id":"a"}}"#)), "same");
        assert_eq!(verdict(&first, format!(r#"{{{members}"id":"a","amount":2}}"#)), "reused");
    }
}

/// Runs an event of id `a` on that id's row, and returns its result and the row that it writes.
fn run_by(
    application: &Application,
    rules: Rules,
    event: &str,
    row: Option<&[u8]>,
) -> (String, Option<Vec<u8>>) {
    let mut declaration = Declaration::default();
    let mut effects = Effects::default();
    declaration.rules = rules;
    application.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
    let rows = |index| row.filter(|_| index == 1);
    application.apply(StreamId(0), declaration.packed(), 2, &rows, &mut effects);
    let written = effects.writes().find(|(index, _)| *index == 1);
    (effects.outcome().read().unwrap().members(), written.map(|(_, row)| row.unwrap().to_vec()))
}

#[test]
fn an_id_that_was_stored_with_a_hash_of_its_bytes_keeps_its_answers() {
    let application = streams(1).once_per_id("adds", MINUTE).build().unwrap();
    let first = r#"{"id":"a","amount":100}"#;
    let (_, row) = run_by(&application, Rules::Second, first, None);
    assert_eq!(row.as_ref().unwrap()[0], 1, "the row's format");
    let same = r#""status":"applied","repeat":true,"total":100"#;
    let other = r#""status":"applied","repeat":true,"body_differs":true,"total":100"#;
    for rules in [Rules::Second, Rules::Third] {
        let answer = |event: &str| run_by(&application, rules, event, row.as_deref()).0;
        assert_eq!(answer(first), same);
        assert_eq!(answer(&first.replace(',', ", ")), other);
        assert_eq!(answer(&first.replace("100", "999")), other);
    }
}

/// Reads `ID,AMOUNT`, and packs it with `.0` between the two.
struct Commas(&'static str);

impl Codec<Add> for Commas {
    fn parse(&self, value: &[u8]) -> Result<Add, Rejection> {
        let (id, amount) = str::from_utf8(value).unwrap().split_once(',').unwrap();
        Ok(Add { id: Some(id.into()), amount: amount.trim().parse().unwrap(), ..Add::default() })
    }

    fn pack(&self, event: &Add, _: &[u8], packed: &mut Vec<u8>) {
        packed.extend(format!("{}{}{}", event.id.as_ref().unwrap(), self.0, event.amount).bytes());
    }
}

#[test]
fn a_codec_may_read_two_spellings_as_one_event_and_a_deploy_may_change_what_it_packs() {
    let build = |separator| {
        let streams = Application::builder("pots", 1).table(POTS);
        let streams = streams.stream_with("adds", 1, Commas(separator));
        streams.once_per_id("adds", MINUTE).build().unwrap()
    };
    let (before, after) = (build(","), build(",  "));
    let (_, row) = run_by(&before, Rules::Third, "a,100", None);
    let answer = |application, event| run_by(application, Rules::Third, event, row.as_deref()).0;
    let same = r#""status":"applied","repeat":true,"total":100"#;
    assert_eq!([answer(&before, "a, +100"), answer(&after, "a,100")], [same; 2]);
    assert!(answer(&before, "a,999").contains("id_reused"));
}

#[test]
fn a_stored_outcome_does_not_depend_on_which_members_the_build_reads() {
    #[derive(Deserialize)]
    struct Narrow {
        id: String,
    }
    impl Event for Narrow {
        type Output = Value;
        fn id(&self) -> Option<impl std::fmt::Display> {
            Some(&self.id)
        }
        fn declare(&self, keys: &mut Keys) {
            keys.read_write(POTS, &0);
        }
        fn apply(&self, _: &mut Transaction) -> Result<Value, Rejection> {
            Ok(json!({"total": 7}))
        }
    }
    let narrow = Application::builder("pots", 1).table(POTS).stream::<Narrow>("adds", 1);
    let [narrow, wide] = [narrow, streams(1)].map(|builder| {
        let application = builder.once_per_id("adds", MINUTE).build().unwrap();
        run_by(&application, Rules::Third, r#"{"id":"a","amount":7}"#, None).1.unwrap()
    });
    assert_eq!(narrow, wide);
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

        assert_eq!(send(&mut ledger, json!({"id": "a", "amount": 7})), reuse_of(&first));
        assert_eq!(ledger.outcome("adds", "a"), Some(first));
        assert_eq!(total(&ledger), 100 + i64::from(reason == "kept"));

        // Nor does an event that cannot run hide that its id was used.
        let applied = send(&mut ledger, json!({"id": "b", "says": {}}));
        event["id"] = "b".into();
        assert_eq!(send(&mut ledger, event), reuse_of(&applied));
    }
}

#[test]
fn events_that_cannot_be_declared_are_told_apart_by_their_bodies() {
    for mut event in [json!({"fails": "in declare"}), json!({"keys": MAX_KEYS - 1})] {
        let mut ledger = ledger();
        event["id"] = "a".into();
        let repeat = repeat_of(send(&mut ledger, event.clone()));
        assert_eq!(send(&mut ledger, event.clone()), repeat);
        event["amount"] = 7.into();
        assert_eq!(send(&mut ledger, event), reuse_of(&repeat));
    }
}

#[test]
fn an_older_batch_keeps_the_digest_of_the_rejection_which_a_new_copy_still_matches() {
    let application = streams(1).once_per_id("adds", MINUTE).build().unwrap();
    let run = |digests_rejections, amount, row: Option<&[u8]>| {
        let event = json!({"id": "a", "keys": MAX_KEYS, "amount": amount}).to_string();
        let (mut declaration, mut effects) = (Declaration::default(), Effects::default());
        declaration.digests_rejections = digests_rejections;
        declaration.rules = if digests_rejections { Rules::First } else { Rules::Second };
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
    for row in
        ["a,4,0,true,,", "a,3,0,true,,\"total\":3", "a,1,0,true,,\"total\":", "a,1,0,true,, "]
    {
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
            prop_assert_eq!(result["total"].as_i64(), reported.filter(|_| first_amount == amount));
            prop_assert_eq!(result["reason"] == "id_reused", first_amount != amount);
            prop_assert_eq!(result["repeat"] == true, is_repeat);
            prop_assert_eq!(result["body_differs"] == true, first_amount != amount);
            prop_assert_eq!(total(&ledger), expected_total);
        }
    }
}
