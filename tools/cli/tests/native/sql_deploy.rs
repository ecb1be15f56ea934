//! `deploy`, while clients go on sending.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::reconfiguration::activate_version;
use ledgerline_local::sorted_rows;
use serde_json::{Value, json};

use crate::sql::{Bank, serve, spawn};
use crate::stage::{CONFIG, Site, json as parse, wait_until};

const FIRST: &str = "
CREATE TABLE tills (id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE members (name text PRIMARY KEY);
CREATE PROCEDURE pay(_id text, _till bigint, _amount bigint, OUT _version integer) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO tills (id, total) VALUES (_till, _amount) ON CONFLICT (id) DO UPDATE SET total = tills.total + _amount;
    _version := 1;
END $$;
CREATE PROCEDURE enrol(_name text) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO members (name) VALUES (_name) ON CONFLICT (name) DO NOTHING;
    CALL ledgerline.set_timer('enrol', _name, now() + interval '300 days', ROW(_name));
END $$;
CALL ledgerline.stream('pay', partitions => 2, once_per_id => '24 hours');
CALL ledgerline.stream('enrol');
CREATE PROCEDURE greet(_guest text) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
CALL ledgerline.stream('greet');
";

/// It adds one of everything, in front of what was there.
fn second() -> String {
    let added = "
CREATE TABLE sales (till bigint, id text, PRIMARY KEY (till, id));
CALL ledgerline.ordered('sales');
CREATE TABLE echoes (word text NOT NULL);
CALL ledgerline.output('echoes');
CREATE PROCEDURE echo(_id text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO echoes VALUES (_id); END $$;
CALL ledgerline.stream('echo', once_per_id => '1 hour');";
    let changed = FIRST
        .replace("total bigint NOT NULL", "total bigint NOT NULL, label text NOT NULL DEFAULT 'old'")
        .replace("name text PRIMARY KEY);", "name text PRIMARY KEY, rank integer NOT NULL DEFAULT 7, note text);\nCREATE INDEX by_rank ON members (rank);")
        .replace("_version := 1;", "_version := 2; INSERT INTO sales VALUES (_till, _id);");
    format!("{added}{changed}")
}

fn third() -> String {
    second().replace("_version := 2", "_version := 3")
}

fn site() -> Site {
    let site = Site::new();
    for (name, text) in
        [("shop.sql", FIRST.into()), ("second.sql", second()), ("third.sql", third())]
    {
        fs::write(site.path(name), text).unwrap();
    }
    site
}

fn deploy(site: &Site, file: &str) -> Result<String, String> {
    site.run(&format!("deploy {file} --config {CONFIG}"))
}

/// Resends until it has a result, and returns the version that gave that.
fn pay(shop: &Bank, number: u64) -> u64 {
    let payment = json!({"id": format!("p{number}"), "till": number % 5, "amount": number});
    let mut result = Value::Null;
    wait_until("the payment has a result", || {
        let answer = shop.request("/v1/streams/pay/events", Some(payment.clone()));
        answer.map(|answer| result = parse(&answer)).is_ok()
    });
    result["version"].as_u64().unwrap_or_else(|| panic!("{payment}: {result}"))
}

/// Returns the version that ran each payment.
fn deploy_twice_under_load(site: &Site, shop: &Bank) -> Vec<u64> {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }

    assert_eq!(shop.post("enrol", json!({"name": "ada"}))["status"], "applied");
    let (mut versions, is_over) = (vec![pay(shop, 0)], AtomicBool::new(false));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                versions.push(pay(shop, versions.len() as u64));
            }
        });
        let _stop = StopOnDrop(&is_over);
        assert!(deploy(site, "second.sql").unwrap().contains("runs version 2"));
        assert_eq!(shop.post("echo", json!({"id": "hello"}))["status"], "applied");
        assert!(deploy(site, "second.sql").unwrap().contains("runs this version already"));
        assert!(deploy(site, "third.sql").unwrap().contains("runs version 3"));
    });
    versions.push(pay(shop, versions.len() as u64));
    assert!(
        versions.is_sorted() && versions[0] == 1 && versions.last() == Some(&3),
        "{versions:?}"
    );
    versions
}

fn remembers(shop: &Bank, versions: &[u64]) {
    for number in [0, versions.len() / 2, versions.len() - 1] {
        assert_eq!(pay(shop, number as u64), versions[number]);
    }
    let mut totals = BTreeMap::<u64, u64>::new();
    (0..versions.len() as u64).for_each(|number| *totals.entry(number % 5).or_default() += number);
    for (till, total) in totals {
        let row = json!({"id": till, "total": total, "label": "old"});
        assert_eq!(shop.get(&format!("/v1/tables/tills/rows/{till}")), row);
    }
    let ada = json!([{"name": "ada", "rank": 7, "note": null}]);
    assert_eq!(shop.get("/v1/indexes/by_rank/rows?value=7")["rows"], ada);
    assert_eq!(shop.post("echo", json!({"id": "hello"}))["repeat"], true);
}

fn check_sales(site: &Site, versions: &[u64], origin: &str) -> bool {
    let later = versions.iter().filter(|&&version| version > 1).count();
    site.run(&format!("snapshot export {origin} --out export")).is_ok()
        && site.path("export/sales.csv").exists()
        && sorted_rows(&site.path("export"), "sales").len() == later
}

#[test]
fn an_embedded_ledger_takes_new_versions_and_its_backup_has_them() {
    let site = site();
    let (process, shop) = serve(&site, 0, "shop.sql --dir ledger");
    let follower = spawn(&site, &format!("backup follow --config {CONFIG} --to backup --no-lease"));
    wait_until("the backup has begun", || {
        site.run("snapshot export --from-backup backup --out first").is_ok()
    });
    let versions = deploy_twice_under_load(&site, &shop);
    remembers(&shop, &versions);
    wait_until("the backup has every event", || {
        check_sales(&site, &versions, "--from-backup backup")
    });
    assert!(check_sales(&site, &versions, &format!("--config {CONFIG}")));
    drop((follower, process));

    assert!(site.run("serve shop.sql --dir ledger").unwrap_err().contains("use `deploy`"));
    let only = "--tables-only --accept-missing-events";
    let refusal = site.run(&format!(
        "serve shop.sql --dir old --listen 127.0.0.1:0 --from-store {CONFIG} {only}"
    ));
    assert!(refusal.as_ref().is_err_and(|said| said.contains("of version 3")), "{refusal:?}");
    let origins = ["--from-backup backup", &format!("--from-store {CONFIG}"), "--from export"];
    for origin in origins {
        let refusal = site.run(&format!(
            "serve shop.sql --dir outdated --listen 127.0.0.1:0 {origin} --accept-missing-events"
        ));
        assert!(refusal.as_ref().is_err_and(|said| said.contains("differs from")), "{refusal:?}");
    }
    let past = serve(&site, 1, "shop.sql --dir past --from-backup backup --epoch 0");
    assert_eq!(pay(&past.1, 0), 1);
    drop(past);
    for words in [
        "third.sql --dir ledger",
        "third.sql --dir named --from-backup backup --accept-missing-events",
        "--dir restored --from-backup backup --accept-missing-events",
        &format!("--dir loaded --from export {only}"),
        &format!("--dir copied --from-store {CONFIG} {only}"),
        &format!("third.sql --dir alike --from-store {CONFIG} {only}"),
    ] {
        let (_process, shop) = serve(&site, 1, words);
        remembers(&shop, &versions);
    }
}

#[test]
fn a_version_that_fails_a_check_changes_nothing() {
    let site = site();
    let (_process, shop) = serve(&site, 0, "shop.sql --dir ledger");
    assert_eq!(pay(&shop, 0), 1);
    assert_eq!(shop.post("greet", json!({"guest": "cy"}))["status"], "applied");
    for name in ["ada", "bob"] {
        assert_eq!(shop.post("enrol", json!({"name": name}))["status"], "applied");
    }
    for (text, refusal) in [
        (FIRST.replace("total bigint", "total integer"), "bad.sql:2: incompatible: "),
        (FIRST.replace("_amount bigint", "_amount bigint, _payer text"), "retries lack it"),
        (FIRST.replace("_guest text", "_guest text, _payer text"), "payer is missing"),
        (
            FIRST
                .replace("(_name text)", "(_name text, _age integer)")
                .replace("ROW(_name", "ROW(_name, 1"),
            "timer",
        ),
        (second().replace("CREATE INDEX", "CREATE UNIQUE INDEX"), "by_rank"),
    ] {
        fs::write(site.path("bad.sql"), text).unwrap();
        let said = deploy(&site, "bad.sql").unwrap_err();
        assert!(said.contains(refusal), "{said}");
    }
    assert_eq!(pay(&shop, 1), 1);
    assert!(deploy(&site, "third.sql").unwrap().contains("runs version 2"));
    assert_eq!(pay(&shop, 2), 3);
}

#[test]
fn a_stream_that_remembers_ids_gains_an_input_only_if_no_client_sends_it() {
    let site = site();
    let (_process, shop) = serve(&site, 0, "shop.sql --dir ledger");
    let send = |attempt: u32| {
        let payment = json!({"id": "a", "till": 1, "amount": 1, "note": "rent", "try": attempt});
        shop.post("pay", payment)
    };
    assert_eq!(send(1)["status"], "applied");
    for name in ["note", "memo"] {
        let added = format!("OUT _version integer, _{name} text DEFAULT NULL");
        fs::write(site.path(&format!("{name}.sql")), FIRST.replace("OUT _version integer", &added))
            .unwrap();
    }
    let refusal = deploy(&site, "note.sql");
    assert_eq!(send(2)["status"], "applied");
    assert!(refusal.as_ref().is_err_and(|said| said.contains("pay.note")), "{refusal:?}");
    assert!(deploy(&site, "note.sql --unsent-inputs pay.memo").is_err());
    for said in ["runs version 2", "runs this version already"] {
        assert!(deploy(&site, "memo.sql --unsent-inputs pay.memo").unwrap().contains(said));
    }
    assert_eq!(send(3)["status"], "applied");
}

#[test]
fn another_file_does_not_start_over_from_timers_that_it_cannot_parse() {
    let site = site();
    let (process, shop) = serve(&site, 0, "shop.sql --dir ledger");
    assert_eq!(shop.post("enrol", json!({"name": "ada"}))["status"], "applied");
    site.succeeds(&format!("snapshot export --config {CONFIG} --final --out export"));
    drop(process);
    fs::write(site.path("renamed.sql"), FIRST.replace("_name", "_member")).unwrap();
    let start_over = "--dir new --from export --tables-only";
    let refusal = site.run(&format!("serve renamed.sql --listen 127.0.0.1:0 {start_over}"));
    assert!(refusal.as_ref().is_err_and(|said| said.contains("enrol can't parse")), "{refusal:?}");
    fs::write(site.path("edited.sql"), FIRST.replace("300 days", "30 days")).unwrap();
    let (_process, shop) = serve(&site, 1, &format!("edited.sql {start_over}"));
    assert_eq!(shop.get("/v1/tables/enrol_timers/rows/ada")["name"], "ada");
}

/// A timer of `ring` has as many keys as its `count`, once the loop goes that far.
const ALARMS: &str = "
CREATE TABLE rung (n integer PRIMARY KEY);
CREATE PROCEDURE ring(_count integer) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 1..1 LOOP INSERT INTO rung VALUES (i); END LOOP;
END $$;
CREATE PROCEDURE arm(_count integer, OUT _version integer) LANGUAGE plpgsql AS $$
BEGIN
    CALL ledgerline.set_timer('ring', 'alarm', now() + interval '300 days', ROW(_count));
    _version := 1;
END $$;
CALL ledgerline.stream('ring');
CALL ledgerline.stream('arm');
";

/// The node runs in this process, as only its own executable may activate a version.
#[test]
fn a_timer_beyond_a_new_versions_limits_refuses_a_deploy_however_late_it_is_set() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    let first = Arc::new(ledgerline_sql::application("alarms", ALARMS).unwrap());
    let text = ALARMS.replace("1..1", "1.._count").replace("_version := 1", "_version := 2");
    let second = Arc::new(ledgerline_sql::next_version(&first, &text).unwrap());
    let options = Options {
        dir: site.path("ledger"),
        listen: Some(format!("127.0.0.1:{}", site.ports.base())),
        memory_mib: Some(512),
        ..Options::default()
    };
    let ledger = runtime.block_on(EmbeddedLedger::open(first, &options)).unwrap();
    let (address, config) = (ledger.address().to_string(), ledger.config().clone());
    let story = move || {
        let alarms = Bank::at(address);
        let arm = |count: u32| alarms.post("arm", json!({"count": count}))["version"].clone();
        let activate = |progress: &dyn Fn(&str)| {
            let activation = activate_version(&second, &config, Default::default(), progress);
            tokio::runtime::Runtime::new().unwrap().block_on(activation)
        };
        assert_eq!(arm(20_000), 1);
        let refusal = format!("{:#}", activate(&|_| ()).unwrap_err());
        assert!(refusal.contains("the timer `alarm` of ring"), "{refusal}");

        assert_eq!(arm(2), 1);
        let armed_by = OnceLock::new();
        // This line comes after the command's last look at the timers, and before its approval.
        let arm_late = |line: &str| {
            if line.starts_with("changing from") {
                std::thread::scope(|threads| _ = threads.spawn(|| armed_by.set(arm(20_000))));
            }
        };
        let refusal = format!("{:#}", activate(&arm_late).unwrap_err());
        assert!(refusal.contains("the timer `alarm` of ring"), "{refusal}");
        assert_eq!(armed_by.get(), Some(&json!(1)));

        assert_eq!(arm(2), 1);
        assert_eq!(activate(&|_| ()).unwrap(), Some(2));
        assert_eq!(arm(2), 2);
    };
    let (story, mut outcome) = (runtime.spawn_blocking(story), None);
    let ran = runtime.block_on(ledger.run(async { outcome = Some(story.await) }));
    runtime.shutdown_background();
    ran.unwrap();
    outcome.unwrap().unwrap();
}

#[test]
fn a_cluster_takes_new_versions_and_then_new_nodes() {
    let site = site();
    let up = "local up --dir ledger";
    let shape = "--brokers 0 --shards 2 --replicas 2 --tune memory_mib=1024";
    site.succeeds(&format!("{up} --app shop.sql {shape} --port-base {}", site.ports.base()));
    let shop = || Bank::at(site.config().nodes[0].http.clone());
    let versions = deploy_twice_under_load(&site, &shop());
    remembers(&shop(), &versions);
    site.succeeds("local down --dir ledger");
    site.succeeds(&format!("{up} --app third.sql --change-feed sales"));
    site.succeeds("local resize --dir ledger --shards 1");
    remembers(&shop(), &versions);
    assert!(check_sales(&site, &versions, &format!("--config {CONFIG}")));
}
