//! The serial model follows the contract.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_trials::Stream;
use ledgerline_trials::model::{Event, Model, totals_in};
use serde_json::Value;

fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

#[test]
fn the_model_passes_the_conformance_vectors() {
    let (genesis, end) = (vectors().join("genesis"), vectors().join("final"));
    let mut model = Model::load(&genesis).unwrap();
    assert_eq!(model.compare(end.as_path()).unwrap().differences.len(), 5);

    for line in fs::read_to_string(vectors().join("events.jsonl")).unwrap().lines() {
        let vector: Value = serde_json::from_str(line).unwrap();
        let stream = Stream::named(vector["topic"].as_str().unwrap()).unwrap();
        let outcome = model.run(stream, vector["value"].as_str().unwrap_or("").as_bytes());
        let outcome: Value = serde_json::from_str(&format!("{{{outcome}}}")).unwrap();
        assert_eq!(outcome, vector["expect"], "{}", vector["note"]);
    }
    assert_eq!(model.compare(end.as_path()).unwrap().differences, [""; 0]);
    assert_eq!(model.totals(), totals_in(&genesis).unwrap());
}

#[test]
fn unknown_fields_may_hold_any_json_and_nothing_else() {
    let accepted = |extra: &[u8]| {
        let start = br#"{"id":"a","time":0,"from":1,"to":2,"amount":1,"currency":"USD","x":"#;
        Event::parse(Stream::Transfers, &[start, extra, b"}"].concat()).is_some()
    };
    for good in ["true", "-0.0e-0", "1E+9", "[ ]", "{ }", r#""\/\b\uD800é""#, r#"[{"a":null},2]"#]
    {
        assert!(accepted(good.as_bytes()), "{good}");
    }
    let bad_numbers = ["", "-", "1.", ".5", "1e", "+1", "-01", "NaN", "1 2"];
    let bad_others = ["tru", "[1,]", "[,]", "{1:2}", r#""\x""#, r#""\u12g4""#, "\"\t\"", "1,"];
    for bad in bad_numbers.into_iter().chain(bad_others) {
        assert!(!accepted(bad.as_bytes()), "{bad}");
    }
    assert!(!accepted(b"\"\xFF\""));
}
