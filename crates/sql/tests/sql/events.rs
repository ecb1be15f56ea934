//! The rules for events' JSON, and the limits on an event.

use ledgerline_sql::{Arena, compile};

use crate::memory::MemoryLedger;

fn post(definitions: &str, parameters: &str, body: &str, json: &str) -> String {
    let text = format!(
        "{definitions} CREATE PROCEDURE p({parameters}) LANGUAGE plpgsql AS $$ BEGIN {body} END $$; CALL ledgerline.stream('p');"
    );
    let program = compile(&text).unwrap();
    MemoryLedger::new(&program, &Arena::default()).post("p", json)
}

#[test]
fn a_value_arrives_exactly_or_its_event_is_malformed() {
    let types = "CREATE DOMAIN cents AS numeric(4,2) CHECK (VALUE > 0); CREATE TYPE pair AS (a integer, _b text);";
    let uuid = r#""0A000000-0000-0000-0000-00000000000b""#;
    type Case<'a> = (&'a str, &'a [(&'a str, &'a str)], &'a [&'a str]);
    let cases: &[Case] = &[
        ("boolean", &[("true", "true")], &["1", r#""true""#, "tru", "null"]),
        (
            "integer",
            &[("-2147483648", "-2147483648")],
            &["2147483648", "-0", "1.0", "1e3", r#""1""#, "01", "+1"],
        ),
        (
            "bigint",
            &[("9223372036854775807", "9223372036854775807")],
            &["9223372036854775808", "-"],
        ),
        (
            "numeric",
            &[("1.50", r#""1.50""#), (r#""-0.0""#, r#""0.0""#)],
            &["1e3", r#""1e3""#, r#""NaN""#, r#""""#, r#""1.""#, r#"" 1""#],
        ),
        ("cents", &[("1.5", r#""1.50""#), (r#""1.2300""#, r#""1.23""#)], &["1.234", "100", "0"]),
        (
            "text",
            &[(r#""\u00e9\ud83d\ude00\n""#, r#""é😀\n""#)],
            &[r#""\u0000""#, r#""\ud800""#, r#""\x""#, "\"\n\"", "1"],
        ),
        ("uuid", &[(uuid, &uuid.to_lowercase())], &[&uuid.replace('-', "")]),
        (
            "timestamptz",
            &[(r#""2027-01-08T16:04:05.25+01:00""#, r#""2027-01-08T15:04:05.250Z""#)],
            &[r#""2027-01-08""#, r#""0000-01-01T00:00:00Z""#],
        ),
        (
            "pair",
            &[(r#"{"_b":"","c":["\ud800"],"c":1e9,"\u0061":1}"#, r#"{"a":1,"_b":""}"#)],
            &[r#"{"a":1}"#, r#"{"a":1,"_b":null}"#, r#"{"a":1,"a":1,"_b":""}"#, "[]"],
        ),
        (
            "cents[]",
            &[("[ ]", "[]"), ("[1 , 2]", r#"["1.00","2.00"]"#)],
            &["[null]", "[[1]]", "[1,]", "[0]"],
        ),
    ];
    for (ty, good, bad) in cases {
        let echo = |value: &str| {
            post(types, &format!("INOUT _x {ty}"), "", &format!(r#"{{"x":{value}}}"#))
        };
        good.iter().for_each(|(value, echoed)| {
            assert_eq!(echo(value), format!(r#"applied {{"x":{echoed}}}"#))
        });
        bad.iter()
            .for_each(|value| assert!(echo(value).starts_with("malformed: "), "{ty} took {value}"));
    }
}

#[test]
fn members_take_defaults_and_assertions_make_events_malformed() {
    let post = |json: &str| {
        post("", "INOUT __x integer DEFAULT 7", "ASSERT __x <> 1, 'not one'; ASSERT __x > 0;", json)
    };
    let nested = |depth| format!(r#"{{"x":{}{}}}"#, "[".repeat(depth), "]".repeat(depth));
    for json in ["{}", r#" {"_x" : null} "#, &nested(63)] {
        assert_eq!(post(json), r#"applied {"_x":7}"#);
    }
    for json in
        ["", "[]", "{}{}", "\u{feff}{}", r#"{"_x":null,"_x":2}"#, &nested(64), &nested(400_000)]
    {
        assert!(post(json).starts_with("malformed: "), "{json:.40}");
    }
    assert_eq!(post(r#"{"_x":1}"#), "malformed: not one");
    assert_eq!(post(r#"{"_x":0}"#), "malformed: __x > 0 is not true");
    let timer = "CALL ledgerline.set_timer('p', 'name', now(), ROW(_x - 1));";
    let set = |json| self::post("", "_x integer", &format!("ASSERT _x > 0; {timer}"), json);
    assert_eq!([set(r#"{"x":2}"#), set(r#"{"x":1}"#)], ["applied {}", "encoding_failed"]);
}

#[test]
fn an_event_is_too_large_just_beyond_each_limit() {
    let table =
        "CREATE TABLE t (g integer, k integer, PRIMARY KEY (g, k)); CALL ledgerline.ordered('t');";
    let cases = [
        ("FOR i IN 1.._x LOOP NULL; END LOOP;", 100_000),
        (
            "FOR i IN 1.._x LOOP INSERT INTO t VALUES (1, i); END LOOP; SELECT count(*) INTO _n FROM t WHERE g = 1;",
            1000,
        ),
        ("_n := 1; FOR i IN 1.._x LOOP _n := _n * 10; END LOOP;", 999),
        ("_t := 'x'; FOR i IN 1.._x LOOP _t := _t || _t; END LOOP;", 20),
        ("IF '9999-12-01'::timestamptz + _x * interval '1 day' IS NULL THEN NULL; END IF;", 30),
    ];
    for (body, most) in cases {
        let post = |x: i32| {
            post(table, "_x integer, OUT _n numeric, OUT _t text", body, &format!(r#"{{"x":{x}}}"#))
        };
        assert!(post(most).starts_with("applied"), "{body}");
        assert_eq!(post(most + 1), "too_large", "{body}");
    }
    let doubling = (0..25).map(|level| {
        let result = if level == 0 { "x".into() } else { format!("f{0}(x) + f{0}(x)", level - 1) };
        format!("CREATE FUNCTION f{level}(x integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN {result}; END $$;")
    });
    assert_eq!(
        post(&doubling.collect::<String>(), "OUT _n integer", "_n := f24(0);", "{}"),
        "too_large"
    );
}
