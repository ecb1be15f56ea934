//! The sink's copy equals the ledger, or the sink says that it does not.

use std::fs;
use std::process::Command;

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, AlterConfig, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::producer::{FutureProducer, FutureRecord};
use serde_json::json;

use crate::histories::FEED;
use crate::site::{CONFIG, Process, Site, output_of};
use crate::{await_equal_copy, copied_epoch, eventually, export, pay};

const PROGRESS: &str = r#"bank."ledgerline.progress""#;
/// The table `first` is there for rows that come and go.
const TWO_FEEDS: &str = "--change-feed accounts,first";

/// Writes the row `id` of the table `first` with that code, or deletes it.
fn edit(site: &Site, event: u64, id: u32, code: Option<u32>) {
    let row = code.map(|code| json!({ "code": code }));
    pay(site, event, json!({ "edits": [[0, id, row]] }));
}

fn rows(site: &Site) -> String {
    site.sql("SELECT string_agg(id || '=' || code, ' ' ORDER BY id) FROM bank.first").unwrap()
}

/// The sink must end, and say these `words`.
pub fn await_refusal(site: &Site, mut sink: Process, words: &str) {
    assert!(!eventually("the sink ends", || sink.0.try_wait().unwrap()).success());
    let log = fs::read_to_string(site.path("commands.log")).unwrap();
    assert!(log.contains(words), "{log}");
    fs::write(site.path("commands.log"), "").unwrap();
}

pub fn delete_from_a_partitioned_table(site: &Site) {
    site.start(TWO_FEEDS);
    site.start_postgres();
    (1..=4).for_each(|id| edit(site, id.into(), id, Some(id)));
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    let key = site.sql("SELECT conname FROM pg_constraint WHERE conrelid = 'bank.first'::regclass");
    site.sql(&format!(
        r#"CREATE TABLE bank.rebuilt (LIKE bank.first) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF bank.rebuilt FOR VALUES FROM (0) TO (3);
        CREATE TABLE high PARTITION OF bank.rebuilt DEFAULT;
        INSERT INTO bank.rebuilt TABLE bank.first; DROP TABLE bank.first;
        ALTER TABLE bank.rebuilt RENAME TO first;
        ALTER TABLE bank.first ADD CONSTRAINT "{}" PRIMARY KEY (id), ADD note text;
        CREATE UNIQUE INDEX ON high (code)"#,
        key.unwrap()
    ))
    .unwrap();
    let sink = site.spawn(&site.sink());
    let trade = json!([[0, 1, null], [0, 3, { "code": 4 }], [0, 4, { "code": 3 }]]);
    pay(site, 5, json!({ "edits": trade }));
    await_equal_copy(site);
    assert_eq!(rows(site), "2=2 3=4 4=3");

    drop(sink);
    site.sql(&format!("DROP TABLE {PROGRESS}")).unwrap();
    edit(site, 6, 3, None);
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    assert_eq!(rows(site), "2=2 4=3");
    site.control_postgres("stop");
}

const TRIGGER_FUNCTIONS: &str = "
    CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE FUNCTION zero() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code = 0; RETURN NEW; END'";
/// What the user does to the table, what undoes that, and what the sink says.
const INTERFERENCES: [(&str, &str, &str); 6] = [
    (
        "ALTER TABLE bank.first ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY reads ON bank.first FOR SELECT USING (true);
        CREATE POLICY inserts ON bank.first FOR INSERT WITH CHECK (true);
        CREATE POLICY updates ON bank.first FOR UPDATE USING (true)",
        "ALTER TABLE bank.first NO FORCE ROW LEVEL SECURITY",
        "row-level security",
    ),
    (
        "CREATE TRIGGER mine BEFORE DELETE ON bank.first FOR EACH ROW EXECUTE FUNCTION skip()",
        "DROP TRIGGER mine ON bank.first",
        "the trigger mine",
    ),
    (
        "CREATE TRIGGER mine BEFORE INSERT ON bank.first FOR EACH ROW EXECUTE FUNCTION skip()",
        "DROP TRIGGER mine ON bank.first",
        "the trigger mine",
    ),
    (
        "CREATE TRIGGER mine BEFORE INSERT ON bank.first FOR EACH ROW EXECUTE FUNCTION zero()",
        "DROP TRIGGER mine ON bank.first",
        "the trigger mine",
    ),
    (
        "ALTER TABLE bank.first ALTER code TYPE real",
        "ALTER TABLE bank.first ALTER code TYPE numeric",
        "the column code is real, and not bigint",
    ),
    (
        "ALTER TABLE bank.first ALTER code TYPE bigint;
        CREATE RULE mine AS ON DELETE TO bank.first DO INSTEAD NOTHING",
        "DROP RULE mine ON bank.first",
        "it has rules",
    ),
];

pub fn refuse_writes_without_their_effect(site: &Site) {
    site.start(TWO_FEEDS);
    site.start_postgres();
    site.sql("CREATE ROLE plain LOGIN; GRANT CREATE ON DATABASE postgres TO plain").unwrap();
    site.sql(TRIGGER_FUNCTIONS).unwrap();
    let command = site.sink().replace("test@", "plain@");
    edit(site, 0, 0, Some(1));
    let mut sink = site.spawn(&command);
    await_equal_copy(site);
    for (id, (interference, cure, words)) in (1..).zip(INTERFERENCES) {
        let before = rows(site);
        site.sql(interference).unwrap();
        let edits = json!([[0, id - 1, null], [0, id, { "code": 123_456_789 }]]);
        pay(site, id, json!({ "edits": edits }));
        await_refusal(site, sink, words);
        site.sql(&format!("DROP TABLE {PROGRESS}")).unwrap();
        await_refusal(site, site.spawn(&command), words);
        site.sql(cure).unwrap();
        assert_eq!(rows(site).split('=').next(), before.split('=').next());
        sink = site.spawn(&command);
        await_equal_copy(site);
        assert_eq!(rows(site), format!("{id}=123456789"));
    }
    site.control_postgres("stop");
}

/// Both pasts have as many epochs and changes, in the same partitions.
pub fn notice_a_folder_that_was_put_back(site: &Site) {
    let copy = |from: &str, to: &str| {
        site.kill_nodes();
        let _ = fs::remove_dir_all(site.path(to));
        output_of(Command::new("cp").arg("-a").arg(site.path(from)).arg(site.path(to))).unwrap();
        site.start(TWO_FEEDS);
    };
    let loads = || {
        let log = fs::read_to_string(site.path("commands.log")).unwrap();
        log.matches("loading the snapshot").count()
    };
    site.start(TWO_FEEDS);
    site.start_postgres();
    // The lost change first reaches the copy in a snapshot, and then through the feed.
    for id in [1, 2] {
        copy("ledger", "nightly");
        edit(site, id.into(), id, Some(13));
        let sink = site.spawn(&site.sink());
        eventually("the copy has it", || {
            copied_epoch(site).filter(|_| rows(site).ends_with("=13"))
        });
        drop(sink);
        assert_eq!(loads(), id as usize, "a plain restart needs no reload");

        copy("nightly", "ledger");
        edit(site, id.into(), id, Some(7));
        export(site);
        (0..5).for_each(|more| pay(site, u64::from(10 * id + more), json!({})));
        let _sink = site.spawn(&site.sink());
        await_equal_copy(site);
        assert!(rows(site).ends_with(&format!("{id}=7")), "{}", rows(site));
    }
    site.control_postgres("stop");
}

fn is_current_after(site: &Site, time: &str) -> bool {
    site.sql(&format!("SELECT current_to > '{time}' FROM {PROGRESS}")).unwrap() == "t"
}

/// Makes a change that the sink cannot get, and returns a time after it, which the copy must not claim.
fn check_that_the_copy_stays_behind(site: &Site, event: u64) -> String {
    pay(site, event, json!({}));
    let changed_at = site.sql("SELECT now()").unwrap();
    let last_commit = || site.sql(&format!("SELECT xmin FROM {PROGRESS}")).unwrap();
    for _ in 0..4 {
        let before = last_commit();
        eventually("the sink commits", || (last_commit() != before).then_some(()));
    }
    assert!(!is_current_after(site, &changed_at));
    changed_at
}

fn await_current_copy(site: &Site, time: &str, balance: &str) {
    eventually("the copy is current", || is_current_after(site, time).then_some(()));
    assert_eq!(site.sql("SELECT balance FROM bank.accounts WHERE id = 1").unwrap(), balance);
}

pub fn fall_behind_while_the_feed_is_off(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    let file = site.path("ledger/ledgerline.toml");
    let with_feed = fs::read_to_string(&file).unwrap();
    fs::write(&file, with_feed.replace(r#"tables = ["accounts"]"#, "tables = []")).unwrap();
    site.run(&format!("layout apply {CONFIG} --accept-data-loss")).unwrap();
    let changed_at = check_that_the_copy_stays_behind(site, 0);

    // No event follows, which would bring a marker.
    fs::write(&file, with_feed).unwrap();
    site.run(&format!("layout apply {CONFIG}")).unwrap();
    await_current_copy(site, &changed_at, "101");
    site.control_postgres("stop");
}

pub fn fall_behind_while_kafka_refuses_markers(site: &Site) {
    site.start(&format!("{FEED} --shards 1 --replicas 1 --log-servers 1"));
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    await_current_copy(site, &site.sql("SELECT now()").unwrap(), "100");

    let mut settings = rdkafka::ClientConfig::new();
    settings.set("bootstrap.servers", site.json("ledger/cluster.json")["kafka"].as_str().unwrap());
    let admin: AdminClient<DefaultClientContext> = settings.create().unwrap();
    let topic = || ResourceSpecifier::Topic("bank.epochs");
    let options = AdminOptions::new();
    let described = block_on(admin.describe_configs([&topic()], &options));
    let usual = described.unwrap().remove(0).unwrap();
    let limit_batches = |bytes: &str| {
        let own = usual.entries.iter().filter(|entry| !entry.is_default);
        let own = own.filter_map(|entry| Some((entry.name.as_str(), entry.value.as_deref()?)));
        let change = own.fold(AlterConfig::new(topic()), |all, (name, value)| all.set(name, value));
        let change = change.set("max.message.bytes", bytes);
        let altered = block_on(admin.alter_configs([&change], &options));
        altered.unwrap().remove(0).unwrap();
    };
    limit_batches("100");
    let producer: FutureProducer = settings.create().unwrap();
    eventually("the broker refuses such records", || {
        let record = FutureRecord::<(), _>::to("bank.epochs").payload(&[b'x'; 200]);
        let (error, _) = block_on(producer.send_result(record).ok()?).ok()?.err()?;
        (error.rdkafka_error_code() == Some(RDKafkaErrorCode::MessageSizeTooLarge)).then_some(())
    });
    let changed_at = check_that_the_copy_stays_behind(site, 0);
    limit_batches(usual.get("max.message.bytes").unwrap().value.as_ref().unwrap());
    await_current_copy(site, &changed_at, "101");
    site.control_postgres("stop");
}

pub fn tell_of_rows_that_another_session_deleted(site: &Site) {
    site.start(TWO_FEEDS);
    site.start_postgres();
    (1..=3).for_each(|id| edit(site, id.into(), id, Some(id)));
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);
    drop(sink);
    // In one commit, a row comes and goes, one goes and comes, and one goes.
    let edits = [(4, Some(4)), (4, None), (1, None), (1, Some(5)), (2, None), (6, Some(6))];
    (10..).zip(edits).for_each(|(event, (id, code))| edit(site, event, id, code));
    let sink = site.spawn(&site.sink());
    await_equal_copy(site);

    drop(sink);
    site.sql("DELETE FROM bank.first WHERE id = 3").unwrap();
    let _sink = site.spawn(&site.sink());
    let is_noted = format!("SELECT state LIKE '%1 rows fewer%' FROM {PROGRESS}");
    eventually("the sink notices", || site.sql(&is_noted).ok().filter(|answer| answer == "t"));
    let changed_at = check_that_the_copy_stays_behind(site, 20);
    // The ledger writes the row again, which mends the copy.
    edit(site, 21, 3, Some(7));
    await_current_copy(site, &changed_at, "111");
    assert_eq!(rows(site), "1=5 3=7 6=6");
    site.control_postgres("stop");
}

/// An open bug, so this test expects the wrong row.
pub fn overlook_another_sessions_update(site: &Site) {
    site.start(FEED);
    site.start_postgres();
    let _sink = site.spawn(&site.sink());
    await_equal_copy(site);
    let changed_at = site.sql("WITH wrong AS (UPDATE bank.accounts SET balance = 5) SELECT now()");
    await_current_copy(site, &changed_at.unwrap(), "5");
    site.control_postgres("stop");
}
