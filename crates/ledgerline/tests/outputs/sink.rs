//! The sink beside a user's own tables and indexes, and through outages.

use std::fs;

use serde_json::json;

use crate::histories::FEED;
use crate::site::{CONFIG, Site, signal};
use crate::{await_equal_copy, eventually, pay};

fn await_log(site: &Site, words: &str) {
    let log = || fs::read_to_string(site.path("commands.log")).ok();
    eventually(words, || log().filter(|log| log.contains(words)));
}

pub fn touch_only_its_own_tables(site: &Site) {
    site.start(&format!("{FEED},excluded,excluded_pkey"));
    site.start_postgres();
    site.sql("CREATE PUBLICATION everything FOR ALL TABLES").unwrap();
    let sink = site.spawn(&site.sink());
    (0..2).for_each(|id| pay(site, id, json!({})));
    await_equal_copy(site);

    // Two rows trade their values, in a commit that would fit the user's index.
    site.sql("CREATE UNIQUE INDEX ON bank.accounts (balance) WHERE id < 2").unwrap();
    pay(site, 2, json!({ "from": 1, "to": 0, "amount": 4 }));
    await_equal_copy(site);
    assert_eq!(site.sql("SELECT balance FROM bank.excluded WHERE xmin$ = 0").unwrap(), "4");

    // An earlier release's schema is taken up without a load, which would empty this column.
    drop(sink);
    site.sql(AS_AN_EARLIER_RELEASE).unwrap();
    // Nor may another trade empty it, or cascade into the user's table.
    let hang_on = "ALTER TABLE bank.accounts ADD EXCLUDE (balance WITH =) WHERE (id < 2);
        CREATE TABLE notes (id numeric REFERENCES bank.accounts ON DELETE CASCADE);
        INSERT INTO notes VALUES (1)";
    site.sql(hang_on).unwrap();
    let mut sink = site.spawn(&site.sink());
    pay(site, 3, json!({ "amount": 4 }));
    await_equal_copy(site);
    assert_eq!(site.sql("TABLE notes").unwrap(), "1");
    assert_eq!(
        site.sql("SELECT count(*) FROM pg_indexes WHERE tablename = 'accounts'").unwrap(),
        "3"
    );
    assert_eq!(site.sql("SELECT DISTINCT note FROM bank.accounts").unwrap(), "kept");

    // A reload must not alter a table that has all its columns, as that would shut out all queries.
    site.sql(FORBID_ALTERING).unwrap();
    for (id, statement) in
        (4..).zip(["DROP TABLE bank.accounts CASCADE", "DROP SCHEMA bank CASCADE"])
    {
        eventually(statement, || site.sql(statement).ok());
        pay(site, id, json!({}));
        await_equal_copy(site);
    }

    let take_name = "ALTER TABLE bank.accounts RENAME TO old;
        CREATE TABLE bank.accounts (LIKE bank.old INCLUDING ALL); INSERT INTO bank.accounts VALUES (1, 7)";
    site.sql(take_name).unwrap();
    pay(site, 6, json!({}));
    assert!(!eventually("the sink ends", || sink.0.try_wait().unwrap()).success());
    assert!(site.run(&site.sink()).unwrap_err().contains("accounts already exists"));
    assert_eq!(site.sql("TABLE bank.accounts").unwrap(), "1|7");
    check_headers_of_a_dead_letter(site);
    site.control_postgres("stop");
}

const FORBID_ALTERING: &str = "
    CREATE FUNCTION bank.forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'altered'; END $$;
    CREATE EVENT TRIGGER forbid ON ddl_command_start WHEN tag IN ('ALTER TABLE') EXECUTE FUNCTION bank.forbid()";

const AS_AN_EARLIER_RELEASE: &str = r#"
    ALTER TABLE bank.accounts ADD note text; UPDATE bank.accounts SET note = 'kept';
    UPDATE bank."ledgerline.progress" SET state = regexp_replace(
        replace(state, '"format":2', '"format":1,"created":["accounts"]'),
        ',"(founder|history|is_estimate)":[^,}]*', '', 'g');
    DO $$ DECLARE own record; BEGIN
        FOR own IN SELECT oid, conname, conrelid FROM pg_constraint WHERE conname LIKE 'ledgerline.%' LOOP
            EXECUTE format('ALTER TABLE %s RENAME CONSTRAINT %I TO key%s',
                own.conrelid::regclass, own.conname, own.oid);
        END LOOP;
    END $$"#;

fn check_headers_of_a_dead_letter(site: &Site) {
    let file = site.path("ledger/ledgerline.toml");
    let settings =
        fs::read_to_string(&file).unwrap() + "\n[streams.transfers]\ndead_letters = \"dead\"\n";
    fs::write(site.path("ledger/next.toml"), settings).unwrap();
    fs::rename(site.path("ledger/next.toml"), file).unwrap();
    site.run(&format!("layout apply {CONFIG}")).unwrap();
    crate::post(site, u64::MAX, "{}");
    let headers = &crate::read(site, "dead", 0, |all| !all.is_empty())[0]["headers"];
    let reason = json!(["ledgerline-reason", "malformed"]);
    assert!(headers.as_array().unwrap().contains(&reason), "{headers}");
}

pub fn wait_out_outages(site: &Site) {
    site.start(FEED);
    site.kill_nodes();
    let first = site.spawn(&site.sink());
    await_log(site, "trying again: cannot connect to PostgreSQL");
    site.start_postgres();
    await_log(site, "trying again: no node can make a checkpoint");
    site.start(FEED);
    await_equal_copy(site);

    site.restart_postgres_as_standby();
    pay(site, 0, json!({}));
    await_log(site, "read-only transaction");
    site.control_postgres("promote");
    await_equal_copy(site);

    // A frozen sink closes no connection, like one whose machine has lost power.
    let _second = site.spawn(&site.sink());
    signal("STOP", &[first.0.id().to_string()]);
    pay(site, 1, json!({}));
    await_equal_copy(site);
    site.control_postgres("stop");
}
