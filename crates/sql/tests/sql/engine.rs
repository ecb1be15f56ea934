//! Programs as applications of the engine: with stored rows, its indexes, its timers and its limits.

use std::time::Duration;

use ledgerline_api::{Harness, Output};
use ledgerline_sql::{Arena, Value, application, compile};
use serde_json::{Value as Json, json};

use crate::applications::vectors;
use crate::memory::MemoryLedger;
use crate::{BANK, TALLYWAY};

pub fn harness(text: &str) -> Harness {
    Harness::new(application("test", text).unwrap_or_else(|mistake| panic!("{mistake}\n{text}")))
}

/// Runs events in the engine and in the ledger in memory, which other tests compare with PostgreSQL.
/// Results, tables, records and timers must agree. Returns the results.
pub fn compare(text: &str, events: &[(&str, String)]) -> Vec<Json> {
    let program = compile(text).unwrap();
    let arena = Arena::default();
    let mut model = MemoryLedger::new(&program, &arena);
    let mut engine = harness(text);
    model.now_millis = engine.now().unix_millis();
    let results = events.iter().map(|(stream, event)| {
        let mut result = engine.send(stream, event);
        result.as_object_mut().unwrap().remove("id");
        let expected = model.post(stream, event);
        let mut wanted = match (expected.strip_prefix("applied "), expected.split_once(": ")) {
            (Some(outputs), _) => serde_json::from_str(outputs).unwrap(),
            (None, Some((reason, detail))) => json!({"reason": reason, "detail": detail}),
            (None, None) => json!({"reason": expected}),
        };
        wanted["status"] =
            json!(if expected.starts_with("applied ") { "applied" } else { "rejected" });
        assert_eq!(result, wanted, "{text}\n{stream} {event}");
        result
    });
    let results = results.collect();
    for (table, rows) in program.tables.iter().zip(&model.contents.tables) {
        let json = |row: &&[Value]| {
            let mut json = Vec::new();
            table.write_json(row, &mut json);
            String::from_utf8(json).unwrap()
        };
        if table.output_partitions.is_some() {
            let emitted = engine.take_emitted(Output::<()>::new(table.row.name.clone().leak()));
            let emitted = emitted
                .into_iter()
                .map(|record| (record.key, String::from_utf8(record.value).unwrap()));
            assert!(emitted.eq(rows.iter().map(|row| (row[0].to_string(), json(row)))), "{text}");
            continue;
        }
        let others = (0..table.row.fields.len()).filter(|column| !table.key.contains(column));
        let order = Vec::from_iter(table.key.iter().copied().chain(others));
        let line = |row: &&[Value]| {
            let json: Json = serde_json::from_str(&json(row)).unwrap();
            let field = |&column: &usize| match row[column] {
                Value::Row(_) | Value::Array(_) => {
                    unordered(&json[&table.row.fields[column].name].to_string())
                }
                scalar => unordered(&scalar.to_string()),
            };
            unordered(&Vec::from_iter(order.iter().map(field)).join(","))
        };
        let mut expected = Vec::from_iter(rows.iter().map(line));
        let mut found =
            Vec::from_iter(engine.to_csv(&table.row.name).lines().skip(1).map(unordered));
        expected.sort();
        found.sort();
        assert_eq!(found, expected, "{text}");
    }
    for (number, stream) in
        program.streams.iter().enumerate().filter(|(_, stream)| stream.has_timers)
    {
        let timers = model.contents.timers.iter().filter(|((of, _), _)| *of == number);
        let timers = timers.map(|((_, name), (due, event))| {
            format!("{name},1,{},{event}", u64::try_from(*due).unwrap_or(0).div_ceil(1000))
        });
        let mut expected = Vec::from_iter(timers);
        expected.sort();
        let found = engine.to_csv(&format!("{}_timers", stream.name));
        assert_eq!(Vec::from_iter(found.lines().skip(1)), expected, "{text}");
    }
    results
}

/// A line with the members of each object sorted, since `serde_json` may reorder those.
fn unordered(line: &str) -> String {
    let parts = line.split(['{', '}']).enumerate().map(|(number, part)| {
        let mut members = Vec::from_iter(part.split(','));
        if number % 2 == 1 {
            members.sort_unstable();
        }
        members.join(",") + ["{", "}"][number % 2]
    });
    let mut line = String::from_iter(parts);
    line.pop();
    line
}

#[test]
fn tallyway_passes_its_contracts_vectors_in_the_engine() {
    let mut ledger = harness(TALLYWAY);
    let tables = ["wallets", "merchants", "limits", "fx_positions", "entries"];
    for table in tables {
        ledger.load_csv(table, &vectors(&format!("genesis/{table}.csv"))).unwrap();
    }
    for line in vectors("events.jsonl").lines() {
        let vector: Json = serde_json::from_str(line).unwrap();
        let mut result =
            ledger.send(vector["topic"].as_str().unwrap(), vector["value"].as_str().unwrap_or(""));
        result.as_object_mut().unwrap().retain(|name, _| name != "detail" && name != "id");
        assert_eq!(result, vector["expect"], "{line}");
    }
    for table in tables {
        let expected = vectors(&format!("final/{table}.csv"));
        let mut expected = Vec::from_iter(expected.lines());
        expected[1..].sort_unstable();
        assert_eq!(Vec::from_iter(ledger.to_csv(table).lines()), expected);
    }
}

#[test]
fn a_repeat_is_compared_by_value() {
    let mut bank = harness(&BANK.replace("_amount amount)", "_amount numeric DEFAULT NULL)"));
    bank.send("open_account", r#"{"account":1,"email":"ada@example.com","deposit":"100"}"#);
    let mut hold = |id, rest| bank.send("hold", format!(r#"{{"id":"{id}","payer":1{rest}}}"#));
    assert_eq!(hold("h", r#","amount":10"#), json!({"id": "h", "status": "applied"}));
    for same in [r#","amount":"10.00""#, r#","amount":10.0,"unread":true"#] {
        assert_eq!(hold("h", same), json!({"id": "h", "status": "applied", "repeat": true}));
    }
    let reused = |id, fate| {
        let detail = format!("the first event with this id was {fate}");
        json!({"id": id, "status": "rejected", "reason": "id_reused", "repeat": true, "body_differs": true, "detail": detail})
    };
    assert_eq!(hold("h", r#","amount":1"#), reused("h", "applied"));
    // For a Rust application, zero and absent are alike.
    assert_eq!(hold("none", "")["reason"], "not_null_violation");
    assert_eq!(hold("none", r#","amount":0"#), reused("none", "rejected as not_null_violation"));
}

fn with_id_of(id_type: &str, assertion: &str) -> Harness {
    harness(&format!(
        "CREATE PROCEDURE pay(_id {id_type}, _amount bigint) LANGUAGE plpgsql AS $$ BEGIN {assertion} END $$;
         CALL ledgerline.stream('pay', once_per_id => '1 hour');"
    ))
}

#[test]
fn an_id_is_looked_up_by_its_type() {
    let uuid = "51817D42-937F-49AD-9E79-551A6D606C81";
    for (id_type, sent, asked, is_found) in [
        ("uuid", json!(uuid), uuid, true),
        ("uuid", json!(uuid.to_lowercase()), uuid, true),
        ("bigint", json!(7), "007", true),
        ("text", json!(uuid), uuid, true),
        ("text", json!(uuid.to_lowercase()), uuid, false),
        ("text", json!("7"), "007", false),
    ] {
        let mut ledger = with_id_of(id_type, "NULL;");
        let first = ledger.send("pay", json!({"id": sent, "amount": 1}).to_string());
        assert_eq!(ledger.outcome("pay", asked), is_found.then_some(first), "{id_type} {asked}");
    }
}

#[test]
fn a_retry_gets_its_first_outcome_though_a_stricter_file_would_refuse_it() {
    let event = |amount: i64, attempt: i64| {
        let id = "51817D42-937F-49AD-9E79-551A6D606C81";
        json!({"id": id, "amount": amount, "attempt": attempt}).to_string()
    };
    let mut lenient = with_id_of("uuid", "NULL;");
    let mut repeat = lenient.send("pay", event(500, 1));
    repeat["repeat"] = true.into();
    let mut strict = with_id_of("uuid", "ASSERT _amount <= 100, 'too much';");
    let malformed = json!({"status": "rejected", "reason": "malformed", "detail": "too much"});
    assert_eq!(strict.send("pay", event(500, 1)), malformed);
    strict.load_csv("pay_outcomes", &lenient.to_csv("pay_outcomes")).unwrap();
    assert_eq!(
        [1, 2].map(|attempt| strict.send("pay", event(500, attempt))),
        [repeat.clone(), repeat]
    );
    let other = strict.send("pay", event(501, 1));
    assert_eq!(other["reason"], "malformed");
    assert!(other["detail"].as_str().unwrap().ends_with("was applied"), "{other}");
}

#[test]
fn a_timer_fires_its_stream_as_scheduled() {
    let text = BANK.replace(
        "coalesce(_payee, h.payer), h.amount, _hold",
        "h.payer, h.amount, CASE WHEN ledgerline.is_scheduled() THEN 'lapsed' END",
    );
    let mut bank = harness(&text);
    bank.send("open_account", r#"{"account":1,"email":"ada@example.com","deposit":"100"}"#);
    bank.send("hold", r#"{"id":"~h","payer":1,"amount":30}"#);
    assert!(bank.pass_time(Duration::from_secs(7 * 86_400 - 1)).is_empty());
    assert_eq!(bank.pass_time(Duration::from_secs(1)), [json!({"status": "applied"})]);
    assert!(bank.to_csv("statements").ends_with("1,3,2030-01-08T00:00:00Z,30.00,lapsed\n"));
    assert_eq!(bank.to_csv("end_hold_timers").lines().count(), 1);
}

const SCANS: &str = "
CREATE TABLE t (tag integer, k numeric(6,1), g text, PRIMARY KEY (g, k));
CALL ledgerline.ordered('t');
CREATE INDEX by_tag ON t (tag);
CREATE TABLE words (g integer, word text, PRIMARY KEY (g, word));
CALL ledgerline.ordered('words');
CREATE PROCEDURE fill(_first integer, _last integer) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN _first.._last LOOP INSERT INTO t VALUES (1, i * 0.5, 'g'); END LOOP;
END $$;
CREATE PROCEDURE total(_low numeric, _high numeric, OUT _closed numeric, OUT _open numeric, OUT _tagged bigint)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT sum(k * k + k) INTO _closed FROM t WHERE g = 'g' AND k >= _low AND k <= _high;
    SELECT sum(k * k + k) INTO _open FROM t WHERE g = 'g' AND k > _low AND k < _high;
    SELECT count(*) INTO _tagged FROM t WHERE tag = 1;
END $$;
CREATE PROCEDURE word(_word text, _keep boolean, OUT _known boolean, OUT _next text, OUT _last text) LANGUAGE plpgsql AS $$
BEGIN
    _known := EXISTS (SELECT 1 FROM words WHERE g = 1 AND word = _word);
    SELECT word INTO _next FROM words WHERE g = 1 AND word > _word ORDER BY word;
    SELECT word INTO _last FROM words WHERE g = 1 AND word <= _word ORDER BY word DESC;
    IF _keep THEN INSERT INTO words VALUES (1, _word); END IF;
END $$;
CALL ledgerline.stream('fill');
CALL ledgerline.stream('total');
CALL ledgerline.stream('word');";

#[test]
fn scans_agree_with_the_model_at_every_length_and_bound() {
    let huge = "9".repeat(50);
    let bounds = [
        format!("-{huge}"),
        "-1.04".into(),
        "-1".into(),
        "0.45".into(),
        "3.50".into(),
        "3.51".into(),
        huge,
    ];
    let mut events = Vec::new();
    for (first, last) in [(-7, 7), (8, 8), (9, 9), (10, 992), (993, 993)] {
        events.push(("fill", json!({"first": first, "last": last}).to_string()));
        let pairs = bounds.iter().flat_map(|low| bounds.iter().map(move |high| (low, high)));
        let pairs = pairs.step_by(if last > 100 { 6 } else { 1 });
        events.extend(
            pairs.map(|(low, high)| ("total", json!({"low": low, "high": high}).to_string())),
        );
    }
    for (word, keep) in
        [("a", true), ("b", true), (&"a".repeat(1000), true), (&"a".repeat(3000), false)]
    {
        events.push(("word", json!({"word": word, "keep": keep}).to_string()));
    }
    let results = compare(SCANS, &events);
    assert!(results.iter().any(|result| result["tagged"] == 1000));
    assert!(results.iter().any(|result| result["reason"] == "too_large"));
    let long = json!({"word": "a".repeat(3000), "keep": true}).to_string();
    assert_eq!(harness(SCANS).send("word", long)["reason"], "too_large");
}

#[test]
fn a_statement_counts_as_at_most_four_look_ups() {
    let mut ledger = harness(
        "CREATE TABLE t (k integer PRIMARY KEY, a integer UNIQUE, b integer UNIQUE, c integer UNIQUE, d integer UNIQUE);
         CREATE PROCEDURE add(_k integer) LANGUAGE plpgsql AS $$
         BEGIN INSERT INTO t VALUES (_k, _k, _k, _k, _k); END $$;
         CREATE PROCEDURE shift(_count integer) LANGUAGE plpgsql AS $$
         BEGIN FOR i IN 1.._count LOOP UPDATE t SET a = -i, b = -i, c = -i, d = -i WHERE a = i; END LOOP; END $$;
         CALL ledgerline.stream('add');
         CALL ledgerline.stream('shift');",
    );
    (1..=30).for_each(|key| drop(ledger.send("add", json!({"k": key}).to_string())));
    assert_eq!(ledger.send("shift", r#"{"count":30}"#)["reason"], "too_many_look_ups");
    assert_eq!(ledger.send("shift", r#"{"count":25}"#)["status"], "applied");
}

#[test]
fn a_starting_row_must_be_one_that_an_insert_could_make() {
    let text = "
        CREATE DOMAIN code AS text CHECK (VALUE ~ '^[A-Z]+$');
        CREATE TABLE t (n integer, k code PRIMARY KEY, m numeric(3,1) NOT NULL CHECK (m > n), l integer[]);
        CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
        CALL ledgerline.stream('p');";
    let load = |row: &str| {
        harness(text).load_csv("t", &format!("k,n,m,l\n{row}\n")).map_err(|error| error.to_string())
    };
    assert_eq!([load("A,1,2.5,[7]"), load("A,,2,")], [Ok(()), Ok(())]);
    for (row, problem) in [
        ("a,1,2,", "column k: it breaks code_check"),
        ("A,3000000000,2,", "column n: it breaks the range of integer"),
        ("A,1,100,", "column m: it breaks its precision"),
        ("A,1,2.55,", "column m: expected a plain number"),
        ("A,1,,", "column m: expected a plain number"),
        ("A,1,2,[3000000000]", "column l: it breaks the range of integer"),
        ("A,2,2,", "it breaks t_check"),
    ] {
        assert!(load(row).is_err_and(|error| error.starts_with(problem)), "{row}: {:?}", load(row));
    }
}

#[test]
fn what_the_engine_cannot_hold_is_refused_with_its_line() {
    let procedure = "CREATE PROCEDURE p(_id text) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;";
    let many = String::from_iter(
        (0..257).map(|number| format!("CREATE TABLE t{number} (k integer PRIMARY KEY);\n")),
    );
    for (text, refusal) in [
        ("", "1: unsupported: make a procedure a stream"),
        ("CREATE TABLE t (\"a b\" integer PRIMARY KEY);", "2: unsupported: spell a b"),
        ("CALL ledgerline.stream('p', partitions => 5000);", "2: unsupported: give p at most 4096"),
        (
            "CREATE TABLE p (k text NOT NULL);\nCALL ledgerline.output('p');\nCALL ledgerline.stream('p');",
            "2: ambiguous_name",
        ),
        (
            "CREATE TABLE p_outcomes (k text PRIMARY KEY);\nCALL ledgerline.stream('p', once_per_id => '1 hour');",
            "3: ambiguous_name",
        ),
        (&many, "258: unsupported: use at most 256 tables"),
    ] {
        let refused =
            application("test", &format!("{procedure}\n{text}")).err().unwrap().to_string();
        assert!(refused.starts_with(refusal), "{refused}");
    }
}

#[test]
fn an_author_is_told_which_streams_take_scopes() {
    let described = compile(BANK).unwrap().describe_keys();
    let (others, end_hold) = described.split_once("stream end_hold\n").unwrap();
    assert!(others.contains(
        "stream transfer\n  keys: accounts\n  scopes of parents: statements\n  outputs: notices\n"
    ));
    assert!(!others.contains("whole"), "{others}");
    assert!(
        end_hold.starts_with("  keys: holds\n  scopes of whole tables: accounts, statements\n"),
        "{end_hold}"
    );
}

#[test]
fn a_retry_is_a_repeat_after_the_parameters_have_changed() {
    let application = |parameters: &str| {
        harness(&format!(
            "CREATE PROCEDURE pay(_id text, {parameters}) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
             CALL ledgerline.stream('pay', once_per_id => '24 hours');"
        ))
    };
    let payment = json!({"id": "a", "from": 1, "to": 2, "amount": 5, "note": "rent"});
    let mut first = application("_from bigint, _to bigint, _amount bigint");
    first.send("pay", payment.to_string());
    let with = |changes: Json| {
        let mut event = payment.clone();
        event.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        event.to_string()
    };
    // An unread member may differ too, unless the change is to which members are read.
    for (parameters, retry) in [
        ("_from bigint, _to bigint, _amount bigint, _memo text DEFAULT ''", json!({"try": 2})),
        ("_from bigint, _to bigint, _amount numeric", json!({"try": 2, "amount": "5.00"})),
        ("_to bigint, _from bigint, _amount bigint", json!({"try": 2})),
        ("_from bigint, _to bigint, _amount bigint, _note text", json!({})),
        ("_from bigint, _to bigint", json!({})),
    ] {
        let mut changed = application(parameters);
        changed.load_csv("pay_outcomes", &first.to_csv("pay_outcomes")).unwrap();
        for same in [payment.to_string(), with(retry)] {
            let repeat = json!({"id": "a", "status": "applied", "repeat": true});
            assert_eq!(changed.send("pay", same), repeat, "{parameters}");
        }
        let opposite = changed.send("pay", with(json!({"from": 2, "to": 1})));
        assert_eq!(opposite["reason"], "id_reused", "{parameters}");
    }
}

#[test]
fn every_bound_narrows_a_scan() {
    let text = "
        CREATE TABLE t (g bigint, k integer, PRIMARY KEY (g, k));
        CALL ledgerline.ordered('t');
        CREATE PROCEDURE fill() LANGUAGE plpgsql AS $$
        BEGIN FOR i IN 1..1001 LOOP INSERT INTO t VALUES (1, i); END LOOP; END $$;
        CREATE PROCEDURE tally(_a integer, _b numeric, OUT _above bigint, OUT _below bigint) LANGUAGE plpgsql AS $$
        BEGIN
            SELECT count(*) INTO _above FROM t WHERE g = 1 AND k >= _a AND k > _b;
            SELECT count(*) INTO _below FROM t WHERE g = 1 AND k <= 1002 - _a AND k < 1002 - _b;
        END $$;
        CALL ledgerline.stream('fill');
        CALL ledgerline.stream('tally');";
    let tallies = [(0, 900), (900, 0), (1, 1)].map(|(a, b)| json!({"a": a, "b": b}));
    let events = tallies.iter().map(|event| ("tally", event.to_string()));
    let results = compare(text, &Vec::from_iter([("fill", "{}".into())].into_iter().chain(events)));
    for (result, count) in results[1..].iter().zip([101, 102, 1000]) {
        assert_eq!(*result, json!({"status": "applied", "above": count, "below": count}));
    }
}

#[test]
fn a_field_that_was_never_assigned_loads_whatever_its_domain_says() {
    let text = "
        CREATE DOMAIN code AS text CHECK (VALUE IS NOT NULL);
        CREATE TYPE address AS (country code);
        CREATE TABLE t (k integer PRIMARY KEY, country code, v address);
        CREATE PROCEDURE p() LANGUAGE plpgsql AS $$
        DECLARE unset address; BEGIN INSERT INTO t VALUES (1, unset.country, ROW(unset.country)); END $$;
        CALL ledgerline.stream('p');";
    let mut first = harness(text);
    assert_eq!(first.send("p", "{}")["status"], "applied");
    let (version, csv) = (application("test", text).unwrap(), first.to_csv("t"));
    let table = version.tables()[0].for_export_of(&version.tables()[0]);
    let (mut key, mut row, mut fields) = (Vec::new(), Vec::new(), Vec::new());
    let line = csv.lines().nth(1).unwrap();
    table.encode_text(line.split(','), &mut key, &mut row).unwrap();
    table.decode(&key, &row, |_, cell| fields.push(cell.to_string())).unwrap();
    assert_eq!(fields.join(","), line);
}

#[test]
fn a_file_may_begin_with_a_byte_order_mark() {
    assert_eq!(
        compile(&format!("\u{feff}{BANK}")).unwrap().streams.len(),
        compile(BANK).unwrap().streams.len()
    );
}
