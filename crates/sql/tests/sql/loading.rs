//! Rows that come from files.

use ledgerline_api::erased::{MAX_ROW_BYTES, TableSchema};
use ledgerline_api::{Application, Harness};
use ledgerline_sql::application;

use crate::postgres::Postgres;

const STREAM: &str = "CREATE PROCEDURE p(_id bigint) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$; CALL ledgerline.stream('p');";

fn with_table(definitions: &str) -> Application {
    application("test", &format!("{definitions} {STREAM}")).unwrap()
}

fn loads(table: &TableSchema, fields: &[&str]) -> bool {
    table.encode_text(fields.iter().copied(), &mut Vec::new(), &mut Vec::new()).is_ok()
}

#[test]
fn a_null_in_a_file_meets_its_domain_as_in_postgres() {
    let definitions = "CREATE DOMAIN cash AS bigint CHECK (VALUE IS NOT NULL);
        CREATE DOMAIN small AS bigint CHECK (VALUE < 10);
        CREATE TABLE t (id bigint PRIMARY KEY, a cash, b small, c cash[]);";
    let (version, postgres) = (with_table(definitions), Postgres::start());
    let table = &version.tables()[0];
    let laxer = with_table(&definitions.replace("IS NOT NULL", "> 0"));
    for (fields, expected) in [
        (["1", "5", "", ""], true),
        (["1", "5", "9", "[1]"], true),
        (["1", "", "9", ""], false),
        (["1", "5", "9", "[null]"], false),
    ] {
        assert_eq!(loads(table, &fields), expected, "{fields:?}");
        let line = fields.join(",").replace('[', "{").replace(']', "}");
        let script = format!("{definitions}\nCOPY t FROM STDIN CSV;\n{line}\n\\.\n");
        assert_eq!(postgres.accepts(&script), expected, "{line}");
        assert!(loads(&table.for_export_of(table), &fields));
        assert_eq!(loads(&table.for_export_of(&laxer.tables()[0]), &fields), expected);
    }
}

#[test]
fn a_table_that_had_only_its_key_takes_its_earlier_rows() {
    let later =
        with_table("CREATE TABLE t (id bigint PRIMARY KEY, why text NOT NULL DEFAULT 'none');");
    let (table, mut key, mut row) = (&later.tables()[0], Vec::new(), Vec::new());
    table.with_first_columns(1).unwrap().encode_text(["7"], &mut key, &mut row).unwrap();
    let mut json = Vec::new();
    table.row_to_json(&key, &row, &mut json).unwrap();
    assert_eq!(json, br#"{"id":7,"why":"none"}"#);
}

#[test]
fn a_row_that_fitted_before_a_column_was_added_still_loads_and_takes_updates() {
    let text = "CREATE TABLE t (id bigint PRIMARY KEY, n bigint NOT NULL, body text NOT NULL,
            state text NOT NULL DEFAULT 'not yet reviewed', note text);
        CREATE INDEX by_state ON t (state);
        CREATE PROCEDURE p(_state text DEFAULT NULL) LANGUAGE plpgsql AS $$ BEGIN
            UPDATE t SET n = n + 1, state = coalesce(_state, state) WHERE id = 1;
        END $$; CALL ledgerline.stream('p');";
    let mut ledger = Harness::new(application("test", text).unwrap());
    let body = "x".repeat(MAX_ROW_BYTES - 8);
    let csv = |n, state| format!("id,n,body,state,note\n1,{n},{body},{state},\n");
    assert!(ledger.load_csv("t", &csv(0, "reviewed by two")).is_err());
    ledger.load_csv("t", &csv(0, "not yet reviewed")).unwrap();
    assert_eq!(ledger.send("p", "{}")["status"], "applied");
    assert_eq!(ledger.send("p", r#"{"state":"reviewed by two"}"#)["reason"], "too_large");
    assert!(ledger.to_csv("t") == csv(1, "not yet reviewed"));
    assert_eq!(ledger.send("p", r#"{"state":"ok"}"#)["status"], "applied");
    assert!(ledger.to_csv("t") == csv(2, "ok"));
}
