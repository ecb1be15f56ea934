//! What a later version may change.

use ledgerline_api::Application;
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
