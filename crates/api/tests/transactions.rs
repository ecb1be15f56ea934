//! What a transaction promises, tested with an event that spells out its own keys and steps.

use std::collections::BTreeMap;
use std::fmt::Display;

use ledgerline_api::erased::{
    Declaration, Effects, EventPayload, MAX_EVENT_BYTES, MAX_ID_BYTES, MAX_KEY_BYTES, MAX_KEYS,
    MAX_RESULT_BYTES, MAX_ROW_BYTES, StreamId,
};
use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Table, Transaction};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Default, Serialize, Deserialize)]
struct Note {
    text: String,
}

/// The last table is not part of the application.
const TABLES: [Table<String, Note>; 3] = [
    Table::new("left", &["name"]),
    Table::new("right", &["name"]),
    Table::new("stranger", &["name"]),
];

/// An index into `TABLES`, and a key.
type Place = (usize, String);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
struct Script {
    id: Option<String>,
    read: Vec<Place>,
    write: Vec<Place>,
    both: Vec<Place>,
    steps: Vec<Step>,
    /// Replaces the usual output, which is a list of what was read.
    output: Option<Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    Get(Place),
    Put(Place, String),
    Delete(Place),
    Abort,
    RejectAndKeep,
    Panic,
    PanicWithAddress,
}

impl Event for Script {
    type Output = Value;

    fn id(&self) -> Option<impl Display> {
        self.id.as_ref()
    }

    fn declare(&self, keys: &mut Keys) {
        self.read.iter().for_each(|(table, key)| _ = keys.read(TABLES[*table], key));
        self.write.iter().for_each(|(table, key)| _ = keys.write(TABLES[*table], key));
        self.both.iter().for_each(|(table, key)| _ = keys.read_write(TABLES[*table], key));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Value, Rejection> {
        let mut seen = Vec::new();
        for step in &self.steps {
            match step {
                Step::Get((table, key)) => {
                    seen.push(transaction.get(TABLES[*table], key).map(|note| note.text))
                }
                Step::Put((table, key), text) => {
                    transaction.put(TABLES[*table], key, &Note { text: text.clone() })
                }
                Step::Delete((table, key)) => transaction.delete(TABLES[*table], key),
                Step::Abort => return Err("aborted".into()),
                Step::RejectAndKeep => return Err(Rejection::new("kept").keeping_writes()),
                Step::Panic => panic!("the script says so"),
                Step::PanicWithAddress => panic!("at {self:p}"),
            }
        }
        Ok(self.output.clone().unwrap_or(json!({"seen": seen})))
    }
}

fn application() -> Application {
    let tables = Application::builder("scripts", 1).table(TABLES[0]).table(TABLES[1]);
    tables.stream::<Script>("scripts", 1).build().unwrap()
}

fn run(script: Value) -> (Value, String) {
    let mut ledger = Harness::new(application());
    (ledger.send("scripts", script.to_string()), ledger.to_csv("left"))
}

const NO_ROWS: &str = "name,text\n";

/// What a script should do, worked out on a plain map: the values it sees, or why it is rejected.
fn model(
    rows: &mut BTreeMap<Place, String>,
    script: &Script,
) -> Result<Vec<Option<String>>, &'static str> {
    let mut readable = [&script.read[..], &script.both].concat();
    let writable = [&script.write[..], &script.both].concat();
    let (mut draft, mut seen) = (rows.clone(), Vec::new());
    for step in &script.steps {
        match step {
            Step::Get(place) if readable.contains(place) => seen.push(draft.get(place).cloned()),
            Step::Put(place, text) if writable.contains(place) => {
                draft.insert(place.clone(), text.clone());
                readable.push(place.clone());
            }
            Step::Delete(place) if writable.contains(place) => {
                draft.remove(place);
                readable.push(place.clone());
            }
            Step::Get(_) | Step::Put(..) | Step::Delete(_) => return Err("undeclared_access"),
            Step::Abort => return Err("aborted"),
            Step::Panic | Step::PanicWithAddress => return Err("panicked"),
            Step::RejectAndKeep => {
                *rows = draft;
                return Err("kept");
            }
        }
    }
    *rows = draft;
    Ok(seen)
}

/// Scripts over 24 rows, so that some declare more keys than are found by scanning.
fn scripts() -> impl Strategy<Value = Script> {
    let place = || (0..2_usize, "[a-l]");
    let places = |most| prop::collection::vec(place(), 0..most);
    let step = prop_oneof![
        10 => place().prop_map(Step::Get),
        10 => (place(), "[a-z]{0,3}").prop_map(|(place, text)| Step::Put(place, text)),
        4 => place().prop_map(Step::Delete),
        1 => Just(Step::Abort),
        1 => Just(Step::RejectAndKeep),
        1 => Just(Step::Panic),
    ];
    (places(20), places(20), places(60), prop::collection::vec(step, 0..8)).prop_map(
        |(read, write, both, steps)| Script { read, write, both, steps, ..Script::default() },
    )
}

proptest! {
    #[test]
    fn random_transactions_over_several_tables_match_a_serial_model(scripts in prop::collection::vec(scripts(), 40)) {
        let (mut ledger, mut rows) = (Harness::new(application()), BTreeMap::new());
        for script in scripts {
            let result = ledger.send("scripts", serde_json::to_vec(&script).unwrap());
            match model(&mut rows, &script) {
                Ok(seen) => prop_assert_eq!(result, json!({"status": "applied", "seen": seen})),
                Err(reason) => prop_assert_eq!(&result["reason"], reason),
            }
            for (index, table) in TABLES[..2].iter().enumerate() {
                let rows = rows.iter().filter(|(place, _)| place.0 == index);
                let lines: String = rows.map(|((_, key), text)| format!("{key},{text}\n")).collect();
                prop_assert_eq!(ledger.to_csv(table.name()), NO_ROWS.to_owned() + &lines);
            }
        }
    }

    #[test]
    fn any_bytes_get_a_result(bytes in prop::collection::vec(any::<u8>(), 0..50)) {
        prop_assert!(Harness::new(application()).send("scripts", bytes)["status"].is_string());
    }
}

#[test]
fn a_key_declared_twice_is_one_row_with_the_rights_of_both() {
    let script =
        json!({"read": [[0, "b"], [0, "a"], [0, "b"]], "write": [[0, "a"], [1, "a"]]}).to_string();
    let mut declaration = Declaration::default();
    application().declare(StreamId(0), EventPayload::Value(script.as_bytes()), &mut declaration);
    let keys = declaration.keys().map(|(key, writes)| (key[0], key[key.len() - 1], writes));
    let mut keys = Vec::from_iter(keys);
    keys.sort();
    assert_eq!(keys, [(0, b'a', true), (0, b'b', false), (1, b'a', true)]);
}

#[test]
fn the_limit_on_keys_counts_distinct_keys() {
    let places = |count: usize| Vec::from_iter((0..count).map(|key| (0, key.to_string())));
    let steps =
        Vec::from_iter(places(MAX_KEYS).into_iter().map(|place| Step::Put(place, "x".into())));
    let (result, rows) =
        run(json!({"read": places(MAX_KEYS), "write": places(MAX_KEYS), "steps": steps}));
    assert_eq!((&result["status"], rows.lines().count()), (&json!("applied"), 1 + MAX_KEYS));
    assert_eq!(run(json!({"read": places(MAX_KEYS + 1)})).0["reason"], "too_many_keys");
}

#[test]
fn an_undeclared_access_names_the_table_and_the_key() {
    let (result, _) = run(json!({"read": [[1, "a"]], "steps": [{"delete": [1, "a"]}]}));
    assert_eq!(
        result["detail"],
        r#"the event did not declare that it would write key "a" of right"#
    );
    let (result, _) = run(json!({"id": "7", "read": [[2, "a"]]}));
    assert_eq!(
        result["detail"],
        "the application has no table stranger with this key and row type"
    );
    assert_eq!(result["id"], "7");
}

#[test]
fn a_panic_gives_the_same_result_everywhere() {
    assert_eq!(run(json!({"steps": ["panic"]})).0["detail"], "the script says so");
    let (result, _) = run(json!({"steps": ["panic_with_address"]}));
    assert_eq!(result["reason"], "panicked");
    assert!(!result.to_string().contains("0x"), "{result}");
    // There is no table 9, so this one panics while declaring.
    assert_eq!(run(json!({"read": [[9, "a"]]})).0["reason"], "panicked");
}

#[test]
fn anything_oversized_rejects_its_event_and_leaves_nothing() {
    let long = |bytes: usize| "x".repeat(bytes);
    let put = |text: &str| json!({"put": [[0, "a"], text]});
    for (what, mut script) in [
        ("the event", json!({"padding": long(MAX_EVENT_BYTES)})),
        ("the id", json!({"id": long(MAX_ID_BYTES + 1)})),
        ("a key of right", json!({"read": [[1, long(MAX_KEY_BYTES)]]})),
        (
            "a row of left",
            json!({"steps": [put("fits"), put(&long(MAX_ROW_BYTES)), "reject_and_keep"]}),
        ),
        ("the result", json!({"steps": [put("fits")], "output": long(MAX_RESULT_BYTES)})),
    ] {
        script["write"] = json!([[0, "a"]]);
        let (result, rows) = run(script);
        assert_eq!((&result["reason"], &*rows), (&json!("too_large"), NO_ROWS), "{what}");
        assert!(result["detail"].as_str().unwrap().starts_with(what), "{result}");
    }
}

#[test]
fn a_record_without_a_usable_value_is_rejected() {
    let mut ledger = Harness::new(application());
    assert_eq!(ledger.send_payload("scripts", EventPayload::Null)["reason"], "malformed");
    assert_eq!(
        ledger.send_payload("scripts", EventPayload::Oversized { bytes: 1 << 30 })["reason"],
        "too_large"
    );
    // The error quotes the value, which must not make the result huge.
    let result = ledger.send("scripts", json!({"read": "é".repeat(MAX_RESULT_BYTES)}).to_string());
    assert!(result["reason"] == "malformed" && result.to_string().len() < 2000);
}

#[test]
fn no_output_can_break_or_forge_a_result() {
    for merged in [json!({}), json!({"a": {"id": 1}, "b": ["id"], "c": "id", "d": "\",\"id\":["})] {
        let mut expected = merged.clone();
        expected["status"] = json!("applied");
        assert_eq!(run(json!({"output": merged})).0, expected);
    }
    let reserved =
        ["offset", "epoch", "position", "id", "status"].map(|name| json!({"a": "[\\", name: 1}));
    for nested in [json!(7), json!("{}"), json!([{}])].into_iter().chain(reserved) {
        assert_eq!(
            run(json!({"output": nested})).0,
            json!({"status": "applied", "output": nested})
        );
    }
}

#[test]
fn an_executor_rejects_what_does_not_match_the_declaration() {
    let script =
        json!({"both": [[0, "a"]], "steps": [{"get": [0, "a"]}, {"delete": [0, "a"]}]}).to_string();
    let mut declaration = Declaration::default();
    application().declare(StreamId(0), EventPayload::Value(script.as_bytes()), &mut declaration);
    let reason = |packed: &[u8], keys, row: &[u8]| {
        let mut effects = Effects::default();
        application().apply(StreamId(0), packed, keys, &|_| Some(row), &mut effects);
        assert_eq!(effects.writes().count(), 0);
        serde_json::from_str::<Value>(&format!(
            "{{{}}}",
            effects.outcome().read().unwrap().members()
        ))
        .unwrap()["reason"]
            .take()
    };
    assert_eq!(reason(declaration.packed(), 2, b"\x01x"), "undeclared_access");
    assert_eq!(reason(declaration.packed(), 1, b"\x01x and more"), "encoding_failed");
    assert_eq!(reason(b"not a script", 1, b"\x01x"), "encoding_failed");
}
