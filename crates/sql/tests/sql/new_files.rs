//! Files that only a new ledger or version refuses, since ledgers may run them already.

use ledgerline_api::erased::SqlSource;
use ledgerline_sql::{application, compile, next_version, stored_version};

use crate::postgres::Postgres;

fn with_lines(statement: &str) -> String {
    format!(
        "CREATE TABLE lines (account bigint, n bigint, PRIMARY KEY (account, n));
         CALL ledgerline.ordered('lines');
         CREATE PROCEDURE p(_account bigint, OUT _last text) LANGUAGE plpgsql AS $$
         DECLARE _other text; r record; _number numeric; BEGIN
             FOR i IN 1..12 LOOP INSERT INTO lines VALUES (_account, i); END LOOP;
             {statement}
         END $$;
         CALL ledgerline.stream('p');"
    )
}

fn sorted(list: &str, order: &str) -> String {
    with_lines(&format!(
        "SELECT {list} FROM lines WHERE account = _account ORDER BY {order} DESC LIMIT 1;"
    ))
}

fn assert_only_stored(text: &str, code: &str) {
    let refusal = application("test", text).err().expect(text).to_string();
    assert!(refusal.contains(code), "{refusal}");
    let stored = stored_version("test", &SqlSource { text: text.into(), lineage: None }).unwrap();
    assert!(next_version(stored, &format!("{text} ")).is_err());
}

#[test]
fn an_item_that_postgres_names_like_a_column_is_refused_where_that_matters() {
    for list in [
        "n::text",
        "CAST(lines.n AS text)",
        "n::numeric::text",
        "(CASE WHEN n > 10 THEN 0 ELSE n END)::text",
    ] {
        assert_only_stored(&sorted(&format!("{list} INTO _last"), "n"), "6: no_order");
    }
    let shadowed =
        "FOR r IN SELECT n::text, n FROM lines WHERE account = _account ORDER BY lines.n LOOP
        _last := r.n::text; END LOOP;";
    assert_only_stored(&with_lines(shadowed), "6: ambiguous_name");

    let mended = sorted("n::text INTO _last", "lines.n");
    let stored = SqlSource { text: sorted("n::text INTO _last", "n"), lineage: None };
    next_version(stored_version("test", &stored).unwrap(), &mended).unwrap();

    let postgres = Postgres::start();
    for text in [
        mended,
        sorted("n::text AS label INTO _last", "n"),
        sorted("(n + 0)::text INTO _last", "n"),
        sorted("n::numeric, n || '' INTO _number, _last", "n"),
        sorted("account::text, n || '' INTO _other, _last", "account DESC, n"),
    ] {
        postgres.compare(&text, &[("p", r#"{"account":1}"#.into())]);
    }
}

#[test]
fn the_checks_in_a_default_count_toward_the_depth() {
    let chain = |count| {
        let link = |n: usize| {
            format!(
                "CREATE FUNCTION f{n}(x int, y d{} DEFAULT 1) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN true; END $$;
                 CREATE DOMAIN d{n} AS int CHECK (f{n}(VALUE));",
                n - 1
            )
        };
        format!(
            "CREATE DOMAIN d0 AS int; {} {}",
            (1..=count).map(link).collect::<String>(),
            with_lines("")
        )
    };
    compile(&chain(20)).unwrap();
    assert_only_stored(&chain(200), "200 deep");
}
