//! What the engine makes of a procedure's rejections.

use ledgerline_api::erased::{Declaration, Effects, EventPayload, Rules, StreamId};
use ledgerline_sql::application;
use serde_json::json;

use crate::engine::harness;

const TEXT: &str = "CREATE TABLE t (k integer PRIMARY KEY CHECK (k > 0));
    CREATE PROCEDURE p(_why text, OUT _reason text) LANGUAGE plpgsql AS $$ BEGIN
        -- It's the caller's word.
        _reason := coalesce(nullif(_why, ''), 'no_reason');
    END $$;
    CREATE PROCEDURE arm(_name text) LANGUAGE plpgsql AS $$ BEGIN
        CALL ledgerline.set_timer('p', _name, now(), ROW('late'));
    END $$;
    CALL ledgerline.stream('p'); CALL ledgerline.stream('arm');";

#[test]
fn only_a_reason_that_is_not_made_from_data_labels_a_metric() {
    let version = application("test", TEXT).unwrap();
    for reason in ["no_reason", "t_pkey", "t_k_check", "malformed", "division_by_zero"] {
        assert_eq!(version.streams()[0].label_of(reason), reason);
    }
    assert_eq!(version.streams()[0].label_of("ada@example.com"), "other");
}

#[test]
fn an_event_whose_writes_stand_is_no_dead_letter_whatever_its_reason() {
    let version = application("test", TEXT).unwrap();
    let is_fault = |rules, event: &str| {
        let mut declaration = Declaration::default();
        let mut effects = Effects::default();
        declaration.rules = rules;
        version.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
        version.apply(StreamId(0), declaration.packed(), 0, &|_| None, &mut effects);
        declaration.rejection().unwrap_or(effects.outcome()).is_fault()
    };
    assert!(is_fault(Rules::Fourth, "no JSON"));
    assert!(!is_fault(Rules::Fourth, r#"{"why":"too_large"}"#));
    assert!(is_fault(Rules::Third, r#"{"why":"too_large"}"#));
}

#[test]
fn a_timers_name_may_have_1019_bytes_as_it_is_stored() {
    for (first, bytes, status) in [
        ("n", 1019, "applied"),
        ("n", 1020, "rejected"),
        ("~", 1018, "applied"),
        ("~", 1019, "rejected"),
    ] {
        let event = json!({"name": format!("{first:n<bytes$}")}).to_string();
        assert_eq!(harness(TEXT).send("arm", event)["status"], status, "{first} {bytes}");
    }
}
