//! Emitted records, the change feed and the PostgreSQL sink, on real processes that are killed under load.
//!
//! The tests start this same executable as their nodes, so they have their own `main`.

mod application;
mod foreign_keys;
#[path = "../harness/mod.rs"]
mod harness;
mod histories;
mod other_writers;
mod sink;
mod site;
mod slow_link;
mod true_copy;

use std::collections::BTreeMap;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use ledgerline_local::sorted_rows;
use serde_json::{Value, json};

use self::site::{CONFIG, Process, Site, output_of};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(240);
const ACCOUNTS: u64 = 23;
const BALANCE: u64 = 100;
const BATCH: u64 = 20;
const MEMOS: [&str; 6] =
    ["", "'; DROP TABLE accounts; --", "a\0", "a\u{ffff}0", "a\\u0000", "\"é\n\\\0"];

/// Its name, its [brokers](Site::brokers), and its story.
type Test = (&'static str, Option<u16>, fn(&Site));

const WAVES: [&[Test]; 5] = [
    &[
        ("embedded_outputs_and_their_copy_outlast_kills", None, outlast_kills),
        ("native_outputs_and_their_copy_outlast_kills", Some(0), outlast_kills),
        ("kafka_outputs_and_their_copy_outlast_kills", Some(1), outlast_kills),
        ("the_sink_hears_a_slow_answer_out", None, slow_link::hear_a_slow_answer_out),
    ],
    &[
        (
            "native_readers_outlast_changes_of_history",
            Some(0),
            histories::outlast_changes_of_history,
        ),
        (
            "kafka_readers_outlast_changes_of_history",
            Some(1),
            histories::outlast_changes_of_history,
        ),
        (
            "the_sink_follows_from_the_end_of_a_shorter_replay",
            Some(1),
            histories::follow_from_the_end_of_a_shorter_replay,
        ),
        (
            "a_restart_at_the_end_of_a_shorter_replay_drops_no_record",
            Some(1),
            histories::restart_at_the_end_of_a_shorter_replay,
        ),
        ("embedded_readers_outlast_a_restore", None, histories::outlast_a_restore),
        ("the_sink_touches_only_its_own_tables", None, sink::touch_only_its_own_tables),
        ("the_sink_keeps_what_depends_on_an_index", None, sink::keep_what_depends_on_an_index),
        (
            "the_sink_spares_a_namesake_in_a_table_that_returns",
            None,
            sink::spare_a_namesake_in_a_table_that_returns,
        ),
        ("the_sink_spares_heirs_and_namesakes", None, sink::spare_heirs_and_namesakes),
        ("the_sink_outlasts_the_retention_in_a_load", None, sink::outlast_the_retention_in_a_load),
        ("the_sink_waits_out_outages", None, sink::wait_out_outages),
    ],
    &[
        ("a_reader_notices_that_kafka_moved_records", Some(1), other_writers::notice_moved_records),
        ("a_reader_passes_over_foreign_records", Some(1), other_writers::pass_over_foreign_records),
        (
            "a_reader_that_missed_nothing_gets_no_410",
            Some(1),
            other_writers::miss_only_records_of_the_ledger,
        ),
    ],
    &[
        ("the_sink_keys_may_be_random", None, foreign_keys::follow_under_random_keys),
        (
            "the_sink_keys_may_be_deferrable_without_the_privilege",
            None,
            foreign_keys::follow_under_deferrable_keys,
        ),
        (
            "the_sink_keys_are_refused_without_the_privilege",
            None,
            foreign_keys::refuse_keys_without_the_privilege,
        ),
        (
            "the_sink_keys_are_refused_if_they_act_on_the_copy",
            None,
            foreign_keys::refuse_actions_on_the_copy,
        ),
        (
            "the_sink_keys_leave_no_damage_in_the_copy",
            None,
            foreign_keys::repair_what_a_users_cascade_took,
        ),
        ("the_sink_keys_take_no_row_of_the_users", None, foreign_keys::leave_the_users_rows_alone),
        (
            "the_sink_fires_only_triggers_for_replicas",
            None,
            foreign_keys::fire_only_triggers_for_replicas,
        ),
        ("the_sink_lets_queries_run_in_a_reload", None, sink::let_queries_run_in_a_reload),
        ("the_sink_shows_in_the_status", None, sink::show_in_the_status),
    ],
    &[
        (
            "the_sink_deletes_from_a_partitioned_table",
            None,
            true_copy::delete_from_a_partitioned_table,
        ),
        (
            "the_sink_refuses_writes_without_their_effect",
            None,
            true_copy::refuse_writes_without_their_effect,
        ),
        (
            "the_sink_notices_a_folder_that_was_put_back",
            None,
            true_copy::notice_a_folder_that_was_put_back,
        ),
        (
            "the_sink_falls_behind_while_the_feed_is_off",
            None,
            true_copy::fall_behind_while_the_feed_is_off,
        ),
        (
            "the_sink_falls_behind_while_kafka_refuses_markers",
            Some(1),
            true_copy::fall_behind_while_kafka_refuses_markers,
        ),
        ("the_sink_reloads_beyond_the_databases_timeouts", None, sink::reload_beyond_timeouts),
        (
            "the_sink_reloads_under_queries_that_overlap",
            None,
            sink::reload_under_queries_that_overlap,
        ),
        (
            "the_sink_tells_of_rows_that_another_session_deleted",
            None,
            true_copy::tell_of_rows_that_another_session_deleted,
        ),
        (
            "the_sink_overlooks_another_sessions_update",
            None,
            true_copy::overlook_another_sessions_update,
        ),
        ("the_sink_takes_tls_from_the_environment", None, sink::take_tls_from_the_environment),
    ],
];

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if arguments.iter().any(|it| it == "--config" || it == "--dir" || it.starts_with("--from")) {
        return ledgerline::main(application::build());
    }
    let test =
        |&(name, brokers, story): &Test| harness::test(name, move || story(&Site::new(brokers)));
    harness::run(WAVES.into_iter().flatten().map(test))
}

fn outlast_kills(site: &Site) {
    site.start("");
    site.start_postgres();
    let sink = site.sink();
    assert!(site.run(&sink).unwrap_err().contains("has no change feed"));

    let sent = AtomicU64::new(0);
    let (applied, _sink) = thread::scope(|scope| {
        let story = scope.spawn(|| disturb(site, &sink, &sent));
        let (mut applied, mut sums) = (Vec::new(), 0);
        while !story.is_finished() {
            applied.extend(transfer(site, sent.fetch_add(BATCH, Relaxed)));
            if let Ok(sum) = site.sql("SELECT sum(balance) FROM bank.accounts") {
                assert_eq!(sum, (ACCOUNTS * BALANCE).to_string());
                sums += 1;
            }
        }
        let sink = story.join().unwrap();
        assert!(sums >= 10, "the copy was summed only {sums} times");
        (applied, sink)
    });
    let last_session = format!("/v1/tables/sessions/rows/{}", applied.last().unwrap());
    eventually("a session expires", || (site.get(&last_session).0 == 404).then_some(()));
    let applied = [applied, transfer(site, sent.into_inner())].concat();
    site.run(&format!("snapshot export {CONFIG} --out last")).unwrap();

    check_notices(site, &applied);
    check_feed(site);
    check_copy(site);
    check_refusals(site, &sink);
    check_largest_records(site, applied.len());
    site.control_postgres("stop");
}

/// Turns the feed on, and then kills everything in turn. Returns the sink that is left running.
fn disturb(site: &Site, sink: &str, sent: &AtomicU64) -> Process {
    let let_events_run = || {
        let goal = sent.load(Relaxed) + 5 * BATCH;
        eventually("events run", || (sent.load(Relaxed) > goal).then_some(()));
    };
    let let_copy_advance = || {
        let before = copied_epoch(site);
        let_events_run();
        eventually("the copy advances", || (copied_epoch(site) > before).then_some(()));
    };
    let_events_run();
    site.start("--change-feed accounts,sessions");
    let has_feed = |table: &str| {
        site.get(&format!("/v1/outputs/{table}.changes/partitions/0/records")).0 == 200
    };
    eventually("the feed is on", || has_feed("accounts").then_some(()));
    site.run(&format!("snapshot export {CONFIG} --out first")).unwrap();
    let first_sink = site.spawn(sink);
    let_copy_advance();
    let second_sink = site.spawn(sink);
    let_copy_advance();
    drop(first_sink);
    site.kill_nodes();
    site.start("");
    let_copy_advance();
    site.control_postgres("restart");
    if site.brokers.is_some() {
        site.run("local resize --dir ledger --shards 3 --lanes 3").unwrap();
    }
    let_copy_advance();
    let file = site.path("ledger/ledgerline.toml");
    let wider = std::fs::read_to_string(&file)
        .unwrap()
        .replace("tables = [", "schemas = true\ntables = [\"memos\", ");
    std::fs::write(site.path("ledger/wider.toml"), wider).unwrap();
    std::fs::rename(site.path("ledger/wider.toml"), file).unwrap();
    site.run(&format!("layout apply {CONFIG}")).unwrap();
    eventually("the copy has memos", || site.sql("SELECT 1 FROM bank.memos").ok());
    let_copy_advance();
    second_sink
}

fn payer(id: u64) -> u64 {
    id % ACCOUNTS
}

fn payee(id: u64) -> u64 {
    id / 3 % ACCOUNTS
}

/// Runs a batch of transfers, and returns the ids of those that were applied.
fn transfer(site: &Site, first: u64) -> Vec<u64> {
    let event = |id: u64| {
        let memo = MEMOS[id as usize % MEMOS.len()];
        json!({ "id": id, "from": payer(id), "to": payee(id), "amount": id % 97, "memo": memo })
    };
    let body = String::from_iter((first..first + BATCH).map(|id| format!("{}\n", event(id))));
    let results = eventually("a batch is answered", || {
        let request = site.http.post(site.url("/v1/streams/transfers/batch")?).body(body.clone());
        request.send().ok()?.error_for_status().ok()?.text().ok()
    });
    (first..)
        .zip(results.lines())
        .filter(|it| it.1.contains(r#""applied""#))
        .map(|it| it.0)
        .collect()
}

fn post(site: &Site, key: u64, event: &str) -> String {
    eventually("an event is answered", || {
        let request = site.http.post(site.url("/v1/streams/transfers/events")?);
        let request = request.header("Idempotency-Key", key).body(event.to_owned());
        request.send().ok()?.error_for_status().ok()?.text().ok()
    })
}

/// Moves 1 from account 0 to account 1, unless `members` say otherwise.
fn pay(site: &Site, id: u64, members: Value) {
    let mut event = json!({ "id": id, "from": 0, "to": 1, "amount": 1, "memo": "paid" });
    event.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    let result = post(site, id, &event.to_string());
    assert!(result.contains(r#""applied""#), "{result}");
}

/// Exports the tables to the folder `now`, and returns their epoch.
fn export(site: &Site) -> u64 {
    let _ = std::fs::remove_dir_all(site.path("now"));
    site.run(&format!("snapshot export {CONFIG} --out now")).unwrap();
    epoch_of(site, "now")
}

/// Compares the copy with a new export, once it has reached that epoch, which it returns.
fn await_equal_copy(site: &Site) -> u64 {
    let epoch = export(site);
    let rows = sorted_rows(&site.path("now"), "accounts");
    eventually("the copy equals the export", || {
        copied_epoch(site).filter(|copied| *copied >= epoch)?;
        let copy = site.sql("SELECT id || ',' || balance FROM bank.accounts ORDER BY 1").ok()?;
        (Vec::from_iter(copy.lines()) == rows).then_some(epoch)
    })
}

/// Reads a partition over HTTP, a few records from each node in turn, until it `has_enough`.
fn read(
    site: &Site,
    topic: &str,
    partition: usize,
    has_enough: impl Fn(&[Value]) -> bool,
) -> Vec<Value> {
    let (mut records, mut offset) = (Vec::new(), json!(0));
    let mut history = String::new();
    eventually(&format!("{topic} has its records"), || {
        loop {
            let path = format!(
                "/v1/outputs/{topic}/partitions/{partition}/records?limit=150&offset={offset}{history}"
            );
            let (status, page) = site.get(&path);
            assert_eq!(status, 200, "{page}");
            history = format!("&history={}", page["history"].as_str().unwrap());
            records.extend(page["records"].as_array().unwrap().iter().cloned());
            if std::mem::replace(&mut offset, page["next_offset"].clone()) == offset {
                return has_enough(&records).then_some(());
            }
        }
    });
    records
}

/// One client has sent the transfers one after another, so each partition has them in rising order.
fn check_notices(site: &Site, applied: &[u64]) {
    let partitions = eventually("every notice is published", || {
        let partitions = [0, 1, 2].map(|partition| read(site, "notices", partition, |_| true));
        (partitions.iter().map(Vec::len).sum::<usize>() >= applied.len()).then_some(partitions)
    });
    let (mut ids, mut homes) = (Vec::new(), BTreeMap::new());
    for (partition, records) in partitions.iter().enumerate() {
        let (own, mut lines) =
            (Vec::from_iter(records.iter().map(|it| it["value"].as_u64().unwrap())), String::new());
        assert!(own.is_sorted());
        for ((offset, record), &id) in records.iter().enumerate().zip(&own) {
            let (key, payer) = (payee(id).to_string(), payer(id).to_string());
            assert_eq!(
                *record,
                json!({ "offset": offset, "key": key, "value": id, "headers": [["payer", payer]] })
            );
            lines += &format!("{offset} {key} {id} payer={payer}\n");
            assert_eq!(*homes.entry(key).or_insert(partition), partition);
        }
        ids.extend(own);
        if site.brokers.is_some() {
            let mut kcat = Command::new("kcat");
            kcat.args([
                "-C",
                "-q",
                "-e",
                "-t",
                "notices",
                "-f",
                "%o %k %s %h\n",
                "-p",
                &partition.to_string(),
            ]);
            let consumed = output_of(
                kcat.args(["-b", site.json("ledger/cluster.json")["kafka"].as_str().unwrap()]),
            );
            let without_ledgers_headers =
                |line: &str| format!("{}\n", line.split(",ledgerline-").next().unwrap());
            assert_eq!(
                String::from_iter(consumed.unwrap().lines().map(without_ledgers_headers)),
                lines
            );
        }
    }
    ids.sort();
    assert_eq!(ids, applied);
}

/// The first snapshot and the changes since make the last one.
fn check_feed(site: &Site) {
    let [first, last] = ["first", "last"].map(|name| epoch_of(site, name));
    let is_last = |marker: &Value| marker["value"]["epoch"] == last;
    let markers = read(site, "bank.epochs", 0, |all| all.iter().any(is_last));
    let marker = &markers.iter().find(|it| is_last(it)).unwrap()["value"];
    for (table, index, ops) in [("accounts", 0, "u"), ("sessions", 2, "cd")] {
        let line =
            |row: &Value| row.is_object().then(|| format!("{},{}", row["id"], row["balance"]));
        let with_id = |row: String| (row.split(',').next().unwrap().to_owned(), row);
        let rows_of = |name| {
            BTreeMap::from_iter(sorted_rows(&site.path(name), table).into_iter().map(with_id))
        };
        let (mut rows, mut seen_ops) = (rows_of("first"), std::collections::BTreeSet::new());
        for (partition, count) in
            marker["data_collections"][index]["counts"].as_array().unwrap().iter().enumerate()
        {
            let count = count.as_u64().unwrap() as usize;
            for record in
                &read(site, &format!("{table}.changes"), partition, |all| all.len() >= count)
                    [..count]
            {
                let [key, change] =
                    ["key", "value"].map(|it| record[it].get("payload").unwrap_or(&record[it]));
                if change["source"]["epoch"].as_u64().unwrap() > first {
                    assert_eq!(
                        rows.remove(&key["id"].to_string()),
                        line(&change["before"]),
                        "{change}"
                    );
                    rows.extend(line(&change["after"]).map(with_id));
                    seen_ops.insert(change["op"].as_str().unwrap().to_owned());
                }
            }
        }
        assert_eq!(rows, rows_of("last"));
        assert_eq!(String::from_iter(seen_ops), ops);
    }
}

fn check_copy(site: &Site) {
    let last = epoch_of(site, "last");
    eventually("the copy is up to date", || copied_epoch(site).filter(|&it| it >= last));
    let accounts = site.sql("SELECT id || ',' || balance FROM bank.accounts ORDER BY 1").unwrap();
    assert_eq!(Vec::from_iter(accounts.lines()), sorted_rows(&site.path("last"), "accounts"));

    let keys = (0..ACCOUNTS)
        .flat_map(|id| MEMOS.map(|text| json!({ "table": "memos", "key": [id, text] })));
    let request = site
        .http
        .post(site.url("/v1/reads").unwrap())
        .json(&json!({ "rows": Vec::from_iter(keys) }));
    let found: Value = request.send().unwrap().json().unwrap();
    let memos = found["rows"].as_array().unwrap().iter().filter(|it| it.is_object()).map(|row| {
        let text = row["text"]
            .as_str()
            .unwrap()
            .replace('\u{ffff}', "\u{ffff}\u{ffff}")
            .replace('\0', "\u{ffff}0");
        json!([row["number"], row["account"], text, row["small"], row["is_odd"]])
    });
    let mut memos = Vec::from_iter(memos);
    memos.sort_by_key(|memo| memo[0].as_u64());
    let copied = "SELECT json_agg(json_build_array(number, account, text, small, is_odd) ORDER BY number) FROM bank.memos";
    assert_eq!(serde_json::from_str::<Vec<Value>>(&site.sql(copied).unwrap()).unwrap(), memos);
    assert_eq!(
        site.sql("SELECT DISTINCT wide + 1, fee * 2, extract(epoch FROM at), uuid, bytes, accounts FROM bank.memos").unwrap(),
        format!(r#"{}|-2.50|0.000001|00000000-0000-0000-0000-000000000007|\x00ff|[{{"balance": 1}}]"#, i128::MIN + 1)
    );
    let counted = r#"SELECT fed->>'rows' FROM bank."ledgerline.progress",
        json_array_elements(state::json->'tables') AS fed WHERE fed->>'name' = 'memos'"#;
    assert_eq!(site.sql(counted).unwrap(), memos.len().to_string());
    let ancient = "SELECT DISTINCT extract(epoch FROM ancient)::bigint FROM bank.memos";
    assert_eq!(site.sql(ancient).unwrap(), "-62162121600");
}

fn check_refusals(site: &Site, sink: &str) {
    for (path, status) in [
        ("nothing/partitions/0/records", 404),
        ("notices/partitions/3/records", 404),
        ("notices/partitions/x/records", 400),
        ("notices/partitions/0/records?offset=-1", 400),
        ("notices/partitions/0/records?limit=10001", 400),
        ("notices/partitions/0/records?wait_ms=10001", 400),
        ("notices/partitions/0/records?offset=0&history=x", 400),
        ("notices/partitions/0/records?offset=0&history=0-0-0", 409),
        ("notices/partitions/0/records?offset=99999999&wait_ms=50", 409),
        ("notices/partitions/1/records?offset=99999999", 409),
        ("blobs/partitions/0/records", 400),
    ] {
        assert_eq!(site.get(&format!("/v1/outputs/{path}")).0, status, "{path}");
    }
    let blobs = site.get("/v1/outputs/blobs/partitions/0/records?format=base64&limit=1").1;
    assert_eq!(
        blobs["records"],
        json!([{ "offset": 0, "key": "", "value": "/w==", "headers": [] }])
    );
    assert_eq!(
        site.get("/v1/outputs").1["outputs"][0],
        json!({ "name": "notices", "partitions": 3 })
    );

    site.sql("CREATE TABLE accounts AS SELECT 7 AS theirs").unwrap();
    assert!(site.run(&format!("{sink} --schema public")).unwrap_err().contains("already exists"));
    assert_eq!(site.sql("TABLE accounts").unwrap(), "7");

    let file = std::fs::read_to_string(site.path("ledger/ledgerline.toml")).unwrap();
    std::fs::write(site.path("ledger/typo.toml"), file.replace("\"memos\"", "\"memo\"")).unwrap();
    let refusal = site.run("layout apply --config ledger/typo.toml").unwrap_err();
    assert!(refusal.contains("names the table `memo`"), "{refusal}");
}

/// One batch emits several slices of them, after the `earlier` small ones.
fn check_largest_records(site: &Site, earlier: usize) {
    let event = |(id, blobs)| json!({ "id": id, "from": 0, "to": 1, "amount": 0, "memo": "", "blobs": blobs });
    let body = String::from_iter(
        (1u64 << 40..).zip([7, 7, 7, 8, 7, 7]).map(|it| format!("{}\n", event(it))),
    );
    let request =
        site.http.post(site.url("/v1/streams/transfers/batch").unwrap()).timeout(PATIENCE);
    let results = request.body(body).send().unwrap().text().unwrap();
    assert_eq!((results.matches("applied").count(), results.matches("too_large").count()), (5, 1));
    for number in 0..5 * 8 {
        let path = format!(
            "/v1/outputs/blobs/partitions/0/records?format=base64&limit=1&offset={}",
            earlier + number
        );
        let letters = eventually("it is published", || {
            site.get(&path).1["records"][0]["value"].as_str().map(str::len)
        });
        assert_eq!(letters, if number % 8 == 0 { 4 } else { (512usize << 10).div_ceil(3) * 4 });
    }
}

fn copied_epoch(site: &Site) -> Option<u64> {
    site.sql(r#"SELECT epoch FROM bank."ledgerline.progress""#).ok()?.parse().ok()
}

fn epoch_of(site: &Site, snapshot: &str) -> u64 {
    site.json(&format!("{snapshot}/snapshot.json"))["epoch"].as_u64().unwrap()
}

fn eventually<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, PATIENCE, look)
}
