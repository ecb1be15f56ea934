//! The sink beside a user's own tables and indexes, and through outages.

use std::fs;

use serde_json::json;

use crate::histories::FEED;
use crate::site::{CONFIG, Site, signal};
use crate::true_copy::await_refusal;
use crate::{ACCOUNTS, await_equal_copy, eventually, pay};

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

    // Nor may a reload, which deletes only the rows that the ledger lacks.
    site.sql("ALTER TABLE notes REPLICA IDENTITY FULL").unwrap();
    site.sql("INSERT INTO bank.accounts VALUES (777, 7); DROP TABLE bank.excluded").unwrap();
    pay(site, 30, json!({ "from": 1, "to": 0, "amount": 4 }));
    eventually("it is loaded", || site.sql("TABLE bank.excluded").ok());
    await_equal_copy(site);
    assert_eq!(site.sql("TABLE notes").unwrap(), "1");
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

/// Fails any change of a copied table's definition that does not come from `psql`.
pub const FORBID_ALTERING: &str = "
    CREATE FUNCTION bank.forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') <> 'psql' AND current_query() NOT LIKE '%.progress%'
        THEN RAISE 'altered'; END IF; END $$;
    CREATE EVENT TRIGGER forbid ON ddl_command_start WHEN tag IN ('ALTER TABLE', 'DROP INDEX')
        EXECUTE FUNCTION bank.forbid();
    ALTER EVENT TRIGGER forbid ENABLE ALWAYS";

const AS_AN_EARLIER_RELEASE: &str = r#"
    ALTER TABLE bank.accounts ADD note text; UPDATE bank.accounts SET note = 'kept';
    ALTER TABLE bank."ledgerline.progress" DROP IF EXISTS current_to;
    UPDATE bank."ledgerline.progress" SET state = regexp_replace(
        replace(state, '"format":2', '"format":1,"created":["accounts"]'),
        ',"(founder|history|is_estimate|current_to_ms|must_load)":[^,}]*', '', 'g');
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

pub fn keep_what_depends_on_an_index(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    pay(site, 0, json!({}));
    await_equal_copy(site);
    let depend = "DELETE FROM bank.accounts WHERE id > 1;
        ALTER TABLE bank.accounts ADD CONSTRAINT one UNIQUE (balance);
        ALTER TABLE bank.accounts REPLICA IDENTITY USING INDEX one;
        CREATE TABLE sums (sum bigint CONSTRAINT known REFERENCES bank.accounts (balance));
        CREATE PUBLICATION everything FOR ALL TABLES";
    site.sql(depend).unwrap();
    for (id, from, to) in [(1, 1, 0), (2, 0, 1)] {
        pay(site, id, json!({ "from": from, "to": to, "amount": 2 }));
        let richest =
            || site.sql("SELECT id FROM bank.accounts ORDER BY balance DESC LIMIT 1").ok();
        eventually("the rows trade", || richest().filter(|id| *id == to.to_string()));
    }
    assert!(site.sql("INSERT INTO sums VALUES (-1)").unwrap_err().contains("known"));
    assert_eq!(site.sql("SELECT count(*) FROM pg_index WHERE indisreplident").unwrap(), "1");
    site.control_postgres("stop");
}

pub fn spare_heirs_and_namesakes(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    let progress = r#"bank."ledgerline.progress""#;
    site.sql("CREATE TABLE archive () INHERITS (bank.accounts)").unwrap();
    // A table that has a column of the user's is reloaded in another way.
    for change in ["INSERT INTO archive VALUES (777, 7)", "ALTER TABLE bank.accounts ADD note text"]
    {
        site.sql(&format!("DROP TABLE {progress}")).unwrap();
        site.sql(change).unwrap();
        let _sink = site.spawn(&site.sink());
        eventually("it is loaded", || crate::copied_epoch(site));
        assert_eq!(site.sql("SELECT id FROM archive").unwrap(), "777");
    }

    // As if the user had added `balance`, and a later version of the application then did.
    let narrow = r#"SET state = replace(state, '"columns":2', '"columns":1')"#;
    site.sql(&format!("LOCK {progress}; UPDATE {progress} {narrow}")).unwrap();
    site.sql("UPDATE bank.accounts SET balance = 5").unwrap();
    pay(site, 0, json!({}));
    let _sink = site.spawn(&site.sink());
    await_log(site, "Rename or drop that column");
    assert_eq!(site.sql("SELECT DISTINCT balance FROM bank.accounts").unwrap(), "5");
    site.control_postgres("stop");
}

pub fn spare_a_namesake_in_a_table_that_returns(site: &Site) {
    site.start("--change-feed accounts,memos");
    site.start_postgres();
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    // As if the user had added `balance`, and a version then did while the table was out of the feed.
    let progress = r#"bank."ledgerline.progress""#;
    let narrow = r#"SET state = replace(state, '"columns":2', '"columns":1')"#;
    site.sql(&format!("LOCK {progress}; UPDATE {progress} {narrow}")).unwrap();
    site.sql("UPDATE bank.accounts SET balance = 5").unwrap();
    let feed = |tables: &[&str]| {
        let file = site.path("ledger/ledgerline.toml");
        let settings = fs::read_to_string(&file).unwrap();
        let old = settings.lines().find(|line| line.starts_with("tables = ")).unwrap();
        fs::write(&file, settings.replace(old, &format!("tables = {tables:?}"))).unwrap();
        let refusal = site.run(&format!("layout apply {CONFIG}")).unwrap_err();
        assert!(
            refusal.contains(".changes`") && refusal.contains("--accept-data-loss"),
            "{refusal}"
        );
        site.run(&format!("layout apply {CONFIG} --accept-data-loss")).unwrap();
    };
    for (id, table) in (1..).zip(["sessions", "excluded"]) {
        feed(&["memos", table]);
        pay(site, id, json!({}));
        let _sink = site.spawn(&site.sink());
        eventually("it is loaded", || site.sql(&format!("TABLE bank.{table}")).ok());
    }
    feed(&["memos", "accounts"]);
    let mut sink = site.spawn(&site.sink());
    pay(site, 3, json!({}));
    eventually("the sink ends", || {
        let has_ended = sink.0.try_wait().unwrap();
        assert_eq!(site.sql("SELECT DISTINCT balance FROM bank.accounts").unwrap(), "5");
        has_ended
    });
    await_log(site, "Rename or drop that column");
    site.sql("ALTER TABLE bank.accounts ALTER balance DROP NOT NULL").unwrap();
    site.sql("ALTER TABLE bank.accounts RENAME balance TO mine").unwrap();
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    assert_eq!(site.sql("SELECT DISTINCT mine FROM bank.accounts").unwrap(), "5");
    site.control_postgres("stop");
}

/// Holds a load up until the table `gate` has a row.
const HOLD_LOADS: &str = "CREATE TABLE gate ();
    CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT EXISTS (TABLE gate) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END $$;
    CREATE TRIGGER hold AFTER DELETE ON bank.accounts EXECUTE FUNCTION hold();
    ALTER TABLE bank.accounts ENABLE ALWAYS TRIGGER hold;
    DROP TABLE bank.memos";

fn await_held_load(site: &Site) {
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    eventually("the load is held", || site.sql(sleepers).ok().filter(|count| count == "1"));
}

pub fn let_queries_run_in_a_reload(site: &Site) {
    site.start("--change-feed accounts,memos");
    site.start_postgres();
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    // As if a new version had added `balance`. The ledger lacks the account 777.
    site.sql(
        r#"UPDATE bank."ledgerline.progress" SET state = replace(state, '"columns":2', '"columns":1');
        ALTER TABLE bank.accounts DROP balance; INSERT INTO bank.accounts VALUES (777);
        CREATE VIEW ids AS SELECT id FROM bank.accounts; CREATE INDEX mine ON bank.accounts ((-id));
        CREATE ROLE reader; GRANT SELECT ON bank.accounts TO reader"#,
    )
    .unwrap();
    site.sql(HOLD_LOADS).unwrap();
    let query = |text: &str| {
        let rows = site.sql(&format!("SET lock_timeout = '10s'; {text}"))?;
        Ok::<_, String>(rows.trim_start_matches("SET\n").to_owned())
    };
    let sink = site.spawn(&site.sink());
    await_held_load(site);
    assert_eq!(query("SELECT count(*) FROM ids"), Ok((ACCOUNTS + 1).to_string()));
    assert!(query("SELECT balance FROM bank.accounts").unwrap_err().contains("does not exist"));

    // The next sink finishes the reload. It waits for a long query, and other queries do not.
    drop(sink);
    let _sink = site.spawn(&site.sink());
    let long_query = "DO $$ BEGIN PERFORM count(*) FROM ids;
        WHILE (SELECT count(*) FROM gate) < 2 LOOP PERFORM pg_sleep(0.1); END LOOP; END $$";
    std::thread::scope(|scope| {
        scope.spawn(|| site.sql(long_query).unwrap());
        let holders = "SELECT 1 FROM pg_locks WHERE relation = 'ids'::regclass";
        eventually("the query runs", || site.sql(holders).ok().filter(|rows| !rows.is_empty()));
        site.sql("INSERT INTO gate DEFAULT VALUES").unwrap();
        await_log(site, "waiting for the queries");
        let count = query("SELECT count(*) FROM ids");
        site.sql("INSERT INTO gate DEFAULT VALUES").unwrap();
        assert_eq!(count, Ok((ACCOUNTS + 1).to_string()));
    });
    await_equal_copy(site);
    let kept = "SELECT count(*), has_table_privilege('reader', 'bank.accounts', 'SELECT'),
        to_regclass('bank.mine') FROM ids";
    assert_eq!(site.sql(kept).unwrap(), format!("{ACCOUNTS}|t|bank.mine"));
    assert_eq!(site.sql("SELECT * FROM bank.accounts WHERE id = 0").unwrap(), "0|100");
    site.control_postgres("stop");
}

/// Loads the copy, and then leaves it as if a new version had added `balance`.
fn make_a_copy_without_a_column(site: &Site, sink: &str) {
    site.start(FEED);
    let sink = site.spawn(sink);
    await_equal_copy(site);
    drop(sink);
    site.sql(r#"DROP TABLE bank."ledgerline.progress"; ALTER TABLE bank.accounts DROP balance"#)
        .unwrap();
}

pub fn reload_beyond_timeouts(site: &Site) {
    site.start_postgres();
    site.sql("CREATE ROLE hasty LOGIN SUPERUSER").unwrap();
    let sink = site.sink().replace("test@", "hasty@");
    make_a_copy_without_a_column(site, &sink);
    site.sql(
        "ALTER ROLE hasty SET statement_timeout = 200;
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END';
        CREATE TRIGGER slow AFTER DELETE ON bank.accounts EXECUTE FUNCTION slow();
        ALTER TABLE bank.accounts ENABLE ALWAYS TRIGGER slow",
    )
    .unwrap();
    let _sink = site.spawn(&sink);
    await_equal_copy(site);
    site.control_postgres("stop");
}

pub fn reload_under_queries_that_overlap(site: &Site) {
    site.start_postgres();
    make_a_copy_without_a_column(site, &site.sink());
    // A query ends when a newer one has the table, or when the sink has waited for it for 0.8 s.
    let query = "DO $$ BEGIN PERFORM FROM bank.accounts; LOOP
        PERFORM pg_stat_clear_snapshot(), pg_sleep(0.05);
        EXIT WHEN EXISTS (TABLE gate) OR EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE relation = 'bank.accounts'::regclass AND CASE mode
                WHEN 'AccessShareLock' THEN granted AND xact_start > now() AND clock_timestamp() > now() + '0.5 s'
                WHEN 'AccessExclusiveLock' THEN query_start < clock_timestamp() - '0.8 s'::interval END);
        END LOOP; END $$";
    site.sql("CREATE TABLE gate ()").unwrap();
    std::thread::scope(|scope| {
        let keep_querying = || {
            while site.sql("SELECT 1 FROM gate").is_ok_and(|rows| rows.is_empty()) {
                let _may_lose_a_deadlock = site.sql(query);
            }
        };
        scope.spawn(keep_querying);
        scope.spawn(keep_querying);
        let story = scope.spawn(|| {
            let holders = "SELECT 1 FROM pg_locks WHERE relation = 'bank.accounts'::regclass";
            eventually("a query runs", || site.sql(holders).ok().filter(|rows| !rows.is_empty()));
            let _sink = site.spawn(&site.sink());
            await_equal_copy(site);
        });
        let outcome = story.join();
        site.sql("INSERT INTO gate DEFAULT VALUES").unwrap();
        outcome.unwrap();
    });
    site.control_postgres("stop");
}

pub fn take_tls_from_the_environment(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    for (mode, words) in [("require", "TLS"), ("verify-full", "TLS"), ("required", "PGSSLMODE")] {
        await_refusal(site, site.spawn_with(&[("PGSSLMODE", mode)], &site.sink()), words);
    }
    assert_eq!(crate::copied_epoch(site), None);
    let _sink =
        site.spawn_with(&[("PGSSLMODE", "require")], &format!("{}?sslmode=disable", site.sink()));
    await_equal_copy(site);
    site.control_postgres("stop");
}

pub fn show_in_the_status(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let await_status = |wanted: &dyn Fn(&str) -> bool| {
        let status = || site.run(&format!("status {CONFIG}")).ok();
        eventually("the status says so", || status().filter(|status| wanted(status)))
    };
    let metrics = || site.http.get(site.url("/metrics").unwrap()).send().unwrap().text().unwrap();
    let mut sink = site.spawn(&format!("{} --name reports", site.sink()));
    await_status(&|status| status.contains("The sink reports lags"));
    await_equal_copy(site);
    assert!(metrics().contains(r#"ledgerline_sink_lag_seconds{sink="reports"}"#));
    assert!(!metrics().contains("sink_behind"));

    // The time goes on while the ledger is idle.
    let now = site.sql("SELECT now()").unwrap();
    let is_later = format!(r#"SELECT current_to > '{now}' FROM bank."ledgerline.progress""#);
    eventually("the time moves", || site.sql(&is_later).ok().filter(|answer| answer == "t"));

    let constraint = "ALTER TABLE bank.accounts ADD CONSTRAINT modest CHECK (balance <= 100)";
    site.sql(constraint).unwrap();
    pay(site, 0, json!({}));
    eventually("the sink ends", || sink.0.try_wait().unwrap());
    let status = await_status(&|status| status.contains("the sink reports has ended"));
    assert!(status.contains("modest") && metrics().contains("sink_behind"), "{status}");

    let forget = |name: &str| site.run(&format!("sink forget {CONFIG} {name}"));
    assert!(forget("other").unwrap_err().contains("reports"));
    forget("reports").unwrap();
    await_status(&|status| !status.contains("sink"));
    assert!(!metrics().contains("sink_behind"));
    site.control_postgres("stop");
}

pub fn outlast_the_retention_in_a_load(site: &Site) {
    site.start("--change-feed accounts,memos");
    site.start_postgres();
    let file = site.path("ledger/ledgerline.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap() + "\n[topics]\nretention_seconds = 5\n")
        .unwrap();
    site.run(&format!("settings apply {CONFIG} --accept-data-loss")).unwrap();
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    site.sql(HOLD_LOADS).unwrap();
    let _sink = site.spawn(&site.sink());
    await_held_load(site);
    pay(site, 1, json!({}));
    let mut keys = 2..;
    for table in ["accounts", "memos"] {
        eventually("the changes are deleted", || {
            crate::post(site, keys.next()?, "{}");
            site.http.post(site.url("/v1/checkpoints")?).send().ok()?;
            let page =
                |partition| format!("/v1/outputs/{table}.changes/partitions/{partition}/records");
            let pages = (0..).map(|partition| site.get(&page(partition)));
            pages
                .take_while(|page| page.0 != 404)
                .all(|page| page.1["records"] == json!([]))
                .then_some(())
        });
    }
    site.sql("INSERT INTO gate DEFAULT VALUES").unwrap();
    await_equal_copy(site);
    site.control_postgres("stop");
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
