//! What a later version may change.

use ledgerline_api::erased::StreamId;
use ledgerline_api::{Application, Harness};
use ledgerline_sql::{application, next_version, stored_version};

const FIRST: &str = "CREATE DOMAIN small AS integer CHECK (VALUE < 10);
CREATE FUNCTION fits(_n integer) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN _n > 0; END $$;
CREATE TABLE t (g integer, k integer, n small NOT NULL DEFAULT 1 CHECK (fits(n)), PRIMARY KEY (g, k));
CREATE INDEX by_n ON t (n);
CREATE TABLE told (k text NOT NULL);
CALL ledgerline.output('told');
CREATE PROCEDURE p(_id text) LANGUAGE plpgsql AS $$ BEGIN CALL ledgerline.cancel_timer('p', _id); END $$;
CALL ledgerline.stream('p', once_per_id => '1 hour');
";

fn names(version: &Application) -> String {
    let tables = version.tables().iter().map(|table| table.name());
    let streams = version.streams().iter().map(|stream| &*stream.name);
    let outputs = version.outputs().iter().map(|output| output.name);
    Vec::from_iter(tables.chain(streams).chain(outputs)).join(" ")
}

#[test]
fn what_a_version_has_kept_keeps_its_number() {
    let added = |name: &str| {
        format!(
            "CREATE TABLE {name}_rows (k integer PRIMARY KEY, v integer UNIQUE);
             CREATE TABLE {name}_out (k text NOT NULL); CALL ledgerline.output('{name}_out');
             CREATE PROCEDURE {name}() LANGUAGE plpgsql AS $$ BEGIN NULL; END $$; CALL ledgerline.stream('{name}');\n"
        )
    };
    let without_timers = FIRST.replace("CALL ledgerline.cancel_timer('p', _id)", "NULL");
    let second =
        next_version(&application("test", FIRST).unwrap(), &(added("a") + &without_timers));
    let third =
        next_version(&second.unwrap(), &(added("b") + &added("a") + &without_timers)).unwrap();
    assert_eq!(
        names(&third),
        "t by_n p_outcomes p_timers a_rows a_rows_v_key b_rows b_rows_v_key p a b told a_out b_out"
    );
    let stored = stored_version("test", third.sql().unwrap()).unwrap();
    assert_eq!((stored.version(), stored.fingerprint()), (3, third.fingerprint()));
}

#[test]
fn any_other_change_is_incompatible() {
    let first = application("test", FIRST).unwrap();
    let appended = |column: &str| format!("{column}, PRIMARY KEY");
    for (old, new, refusal) in [
        ("< 10", "< 11", "1: incompatible: leave the type small"),
        ("_n > 0", "_n > 1", "3: incompatible: keep the CHECKs of t"),
        (
            "k integer,",
            "k bigint,",
            "3: incompatible: keep the place, type, NOT NULL and DEFAULT of t.k",
        ),
        ("DEFAULT 1", "DEFAULT 2", "3: incompatible: keep the place"),
        ("g integer,", "g integer, first text,", "3: incompatible: keep the place"),
        ("PRIMARY KEY", &appended("x text NOT NULL"), "3: incompatible: give the new column t.x"),
        ("PRIMARY KEY", &appended("x timestamptz DEFAULT now()"), "3: incompatible: give the new"),
        ("PRIMARY KEY", &appended("x integer CHECK (x > 0)"), "3: incompatible: keep the CHECKs"),
        ("(g, k)", "(k, g)", "3: incompatible: keep the primary key"),
        (
            "CREATE INDEX",
            "CALL ledgerline.ordered('t'); CREATE INDEX",
            "3: incompatible: keep the call",
        ),
        ("CREATE INDEX", "CREATE UNIQUE INDEX", "4: incompatible: leave the index by_n"),
        ("by_n", "by_number", "1: incompatible: keep the index by_n"),
        ("told", "said", "1: incompatible: keep the table told"),
        ("output('told')", "output('told', 2)", "5: incompatible: keep the call"),
        ("'1 hour'", "'2 hours'", "8: incompatible: keep the partitions and once_per_id"),
    ] {
        let refused = next_version(&first, &FIRST.replace(old, new)).err().unwrap().to_string();
        assert!(refused.starts_with(refusal), "{new}: {refused}");
    }
    let wider = FIRST.replace("PRIMARY KEY", &appended("x text[], y small NOT NULL DEFAULT 3"));
    assert_eq!(next_version(&first, &format!("-- moved\n{wider}")).unwrap().version(), 2);
}

/// An application whose stream `p` has these parameters, and begins with these statements.
fn with_stream(once_per_id: &str, (parameters, statements): (&str, &str)) -> String {
    format!(
        "CREATE DOMAIN given AS text CHECK (VALUE IS NOT NULL);
         CREATE PROCEDURE p({parameters}) LANGUAGE plpgsql AS $$ BEGIN {statements} NULL; END $$;
         CALL ledgerline.stream('p', once_per_id => {once_per_id});"
    )
}

#[test]
fn a_version_must_read_every_timer_that_the_last_could_set() {
    let text = |(parameters, statements): (&str, &str)| {
        let statements = format!("{statements} CALL ledgerline.cancel_timer('p', 'any');");
        with_stream("NULL", (parameters, &statements))
    };
    let (parameters, assertion) = ("_a bigint, _b bigint, _c bigint DEFAULT 1", "ASSERT _a > 0;");
    let first = application("test", &text((parameters, assertion))).unwrap();
    let event = (None, &br#"{"a":3000000000,"b":0}"#[..]);
    let fault = |version: &Application| version.fault_in_declaring(StreamId(0), event);
    assert_eq!(fault(&first), None);
    for change in [
        ("_a bigint, _b bigint, _new text, _c bigint DEFAULT 1", ""),
        ("_a bigint, _b bigint, _c bigint DEFAULT 1, _new given DEFAULT NULL", ""),
        ("_a integer, _b bigint, _c bigint DEFAULT 1", ""),
        ("_a bigint, _b bigint, _c bigint", ""),
        (parameters, "ASSERT _a > 0; ASSERT _b > 0;"),
        (parameters, "ASSERT _a < 0;"),
        ("_b bigint, _a bigint, _c bigint DEFAULT 1", "ASSERT _b > 0;"),
    ] {
        let Ok(alone) = application("test", &text(change)) else { panic!("{change:?}") };
        assert!(fault(&alone).is_some(), "{change:?}");
        let refused = next_version(&first, &text(change)).err().map(|it| it.to_string());
        let is_clear =
            |said: &String| said.starts_with("3: incompatible") && said.contains("timers");
        assert!(refused.as_ref().is_some_and(is_clear), "{change:?}: {refused:?}");
    }
    for change in [
        ("_a bigint, _b bigint, _c bigint DEFAULT 1, _new text DEFAULT NULL", assertion),
        ("_b bigint, _a bigint, OUT _d text, _c bigint DEFAULT 1", ""),
        (parameters, "ASSERT _a > 0, 'reworded'; _c := 2;"),
    ] {
        assert_eq!(fault(&next_version(&first, &text(change)).unwrap()), None, "{change:?}");
    }
    // Once a version has ceased to set timers, `deploy` sees all that are left.
    let second = next_version(&first, &with_stream("NULL", (parameters, ""))).unwrap();
    assert!(next_version(&second, &with_stream("NULL", ("_other text", ""))).is_ok());
}

#[test]
fn a_stream_that_remembers_ids_keeps_its_inputs_and_their_defaults() {
    let text = |window, rest: &str| with_stream(window, (&format!("_id text{rest}"), ""));
    let (none, zero, five) =
        (", _fee bigint", ", _fee bigint DEFAULT 0", ", _fee bigint DEFAULT 5");
    let follows = |window, earlier, later| {
        let earlier = application("test", &text(window, earlier)).unwrap();
        next_version(&earlier, &text(window, later)).map(drop).map_err(|it| it.to_string())
    };

    // What such a change would do.
    let harness = |rest| Harness::new(application("test", &text("'1 hour'", rest)).unwrap());
    let (mut first, mut changed) = (harness(zero), harness(five));
    first.send("p", r#"{"id":"a","fee":0}"#);
    changed.load_csv("p_outcomes", &first.to_csv("p_outcomes")).unwrap();
    assert_eq!(changed.send("p", r#"{"id":"a","fee":0}"#)["status"], "applied");
    assert_eq!(changed.send("p", r#"{"id":"a","fee":0,"try":2}"#)["reason"], "id_reused");
    assert_eq!(changed.send("p", r#"{"id":"a","fee":5}"#)["status"], "applied");

    for (earlier, later) in [(zero, five), (none, zero), (zero, none), (zero, ""), (none, "")] {
        let refused = follows("'1 hour'", earlier, later);
        let expected = "3: incompatible: keep the input fee of p";
        assert!(refused.as_ref().is_err_and(|said| said.starts_with(expected)), "{refused:?}");
        assert_eq!(follows("NULL", earlier, later), Ok(()));
    }
    for (earlier, later) in [("", five), (none, ", _fee numeric"), (zero, zero)] {
        assert_eq!(follows("'1 hour'", earlier, later), Ok(()));
    }
}

#[test]
fn a_version_is_refused_if_it_could_tell_a_retry_that_it_failed() {
    let text = |(input, statements): (&str, &str)| {
        let domains = "CREATE DOMAIN n5_2 AS numeric(5,2); CREATE DOMAIN n5_3 AS numeric(5,3); \
            CREATE DOMAIN n6_3 AS numeric(6,3); CREATE DOMAIN n11_2 AS numeric(11,2); \
            CREATE DOMAIN n12_2 AS numeric(12,2); CREATE DOMAIN n19_0 AS numeric(19,0); \
            CREATE DOMAIN price AS n5_2 CHECK (VALUE > 0); \
            CREATE DOMAIN total AS n12_2 CHECK (VALUE > 0); ";
        domains.to_owned() + &with_stream("'1 hour'", (&format!("_id text, {input}"), statements))
    };
    let compiled = |version| application("test", &text(version)).unwrap();
    let retry = |earlier, later, value: &str| {
        let event = |attempt| format!(r#"{{"id":"a","x":{value},"attempt":{attempt}}}"#);
        let mut first = Harness::new(compiled(earlier));
        assert_eq!(first.send("p", event(1))["status"], "applied");
        let mut changed = Harness::new(compiled(later));
        changed.load_csv("p_outcomes", &first.to_csv("p_outcomes")).unwrap();
        changed.send("p", event(2))
    };
    let uuid = r#""0000000A-0000-0000-0000-000000000000""#;
    for (earlier, later, value, reason) in [
        ("_x text", ("_x numeric", ""), r#""1.50""#, "id_reused"),
        ("_x numeric", ("_x text", ""), r#""1.50""#, "id_reused"),
        ("_x text", ("_x uuid", ""), uuid, "id_reused"),
        ("_x text", ("_x timestamptz", ""), r#""2027-01-08T16:04:05+01:00""#, "id_reused"),
        ("_x text[]", ("_x numeric[]", ""), r#"["1.50"]"#, "id_reused"),
        ("_x bigint", ("_x text", ""), "1", "malformed"),
        ("_x bigint", ("_x integer", ""), "3000000000", "malformed"),
        ("_x integer", ("_x n11_2", ""), "2000000000", "malformed"),
        ("_x n5_2", ("_x n5_3", ""), "100", "malformed"),
        ("_x n5_2", ("_x n19_0", ""), "0.01", "malformed"),
        ("_x n5_2", ("_x total", ""), "0", "applied"),
        ("_x bigint", ("_x bigint, _y bigint", ""), "1", "malformed"),
        ("_x bigint", ("_x bigint", "ASSERT _x > 1;"), "1", "applied"),
    ] {
        let answer = retry((earlier, ""), later, value);
        assert_eq!(answer.get("reason").unwrap_or(&answer["status"]), reason, "{later:?}");
        let refused = next_version(&compiled((earlier, "")), &text(later));
        let refused = refused.err().map(|mistake| mistake.to_string());
        let is_clear =
            |said: &String| said.starts_with("3: incompatible") && said.contains("retries");
        assert!(refused.as_ref().is_some_and(is_clear), "{earlier}, {later:?}: {refused:?}");
    }
    for (earlier, later, value) in [
        ("_x integer", "_x bigint", "-2147483648"),
        ("_x integer", "_x n12_2", "-2147483640"),
        ("_x bigint", "_x n19_0", "-9223372036854775800"),
        ("_x bigint", "_x numeric", "100"),
        ("_x n5_2", "_x n6_3", r#""-999.90""#),
        ("_x n5_2", "_x numeric", "0.00"),
        ("_x integer[]", "_x numeric[]", "[0,10]"),
        ("_x price", "_x total", "1.5"),
        ("_x given", "_x text", r#""1.50""#),
    ] {
        let answer = retry((earlier, ""), (later, ""), value);
        assert!(answer["status"] == "applied" && answer["repeat"] == true, "{later}: {answer}");
        assert!(next_version(&compiled((earlier, "")), &text((later, ""))).is_ok(), "{later}");
    }
}
