//! An application that is one SQL file, from its check to its restore. Only the first command gets the file.

use std::fs;
use std::process::{Child, Stdio};

use ledgerline_local::{BUCKET, TestCluster, sorted_rows};
use serde_json::{Value, json};

use crate::stage::{CONFIG, PATIENCE, Site, json as parse, wait_until};

/// Has a column of every type, and a table with nothing but a key, which is named as pandas names an index.
const KINDS: &str = "
CREATE TABLE kinds (
    flag boolean, n integer, id uuid PRIMARY KEY, note text, at timestamptz, best leg, legs leg[], tags text[]
);
CREATE TABLE seen (__index_level_0__ uuid PRIMARY KEY);
CREATE PROCEDURE keep(_id uuid, _legs leg[], _note text DEFAULT NULL) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO kinds VALUES (true, -1, _id, _note, '2027-01-08T15:04:05Z', _legs[1], _legs, ARRAY[_note, 'x']);
    INSERT INTO seen VALUES (_id);
END $$;
CALL ledgerline.stream('keep');
";
const TABLES: [&str; 5] = ["accounts", "statements", "holds", "kinds", "seen"];

/// Dropping it is `kill -9`.
pub struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

pub struct Bank(pub String);

impl Bank {
    pub fn request(&self, path: &str, body: Option<Value>) -> reqwest::Result<String> {
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(PATIENCE).build()?;
        let url = format!("http://{}{path}", self.0);
        let request =
            body.map_or_else(|| http.get(&url), |body| http.post(&url).body(body.to_string()));
        request.send()?.error_for_status()?.text()
    }

    pub fn at(address: String) -> Bank {
        let bank = Bank(address);
        wait_until("the ledger is ready", || bank.request("/readyz", None).is_ok());
        bank
    }

    pub fn get(&self, path: &str) -> Value {
        parse(&self.request(path, None).unwrap())
    }

    pub fn post(&self, stream: &str, event: Value) -> Value {
        parse(&self.request(&format!("/v1/streams/{stream}/events"), Some(event)).unwrap())
    }

    fn balance(&self, account: u64) -> Value {
        self.get(&format!("/v1/tables/accounts/rows/{account}"))["balance"].clone()
    }

    /// Leaves 80.10 in account 1, and 19.90 in account 2.
    fn do_business(&self) {
        let open = |event| self.post("open_account", event);
        assert_eq!(
            open(json!({"account": 1, "email": "ada@x", "deposit": "100"}))["status"],
            "applied"
        );
        assert_eq!(open(json!({"account": 2, "email": "ada@x"}))["reason"], "email_taken");
        assert_eq!(open(json!({"account": 2, "email": "bob@x"}))["status"], "applied");
        assert_eq!(self.post("transfer", transfer("t-1", "19.90"))["balance"], "80.10");
        assert_eq!(self.post("transfer", transfer("t-2", "81"))["reason"], "insufficient_funds");
        assert_eq!(self.post("transfer", transfer("t-3", "0.001"))["reason"], "malformed");
        let legs = json!([{"payee": 2, "amount": 1.5}]);
        for (digit, legs, note) in [(1, legs, json!("a, \"b\"\n")), (2, json!([]), Value::Null)] {
            let id = format!("00000000-0000-0000-0000-00000000000{digit}");
            assert_eq!(
                self.post("keep", json!({"id": id, "legs": legs, "note": note}))["status"],
                "applied"
            );
        }
    }

    fn remembers_its_business(&self) {
        let again = self.post("transfer", transfer("t-1", "19.9"));
        assert_eq!((&again["balance"], &again["repeat"]), (&json!("80.10"), &json!(true)));
        assert_eq!(self.post("transfer", transfer("t-1", "20"))["reason"], "id_reused");
        assert_eq!([self.balance(1), self.balance(2)], ["80.10", "19.90"]);
        assert_eq!(self.get("/v1/indexes/email_taken/rows?value=bob@x")["rows"][0]["id"], 2);
    }
}

fn transfer(id: &str, amount: &str) -> Value {
    json!({"id": id, "payer": 1, "legs": [{"payee": 2, "amount": amount}]})
}

/// Its holds lapse after a second.
fn site() -> Site {
    let site = Site::new().with_example("bank.sql");
    fs::write(site.path("bank.sql"), site.read("bank.sql").replace("7 days", "1 second") + KINDS)
        .unwrap();
    site
}

pub fn spawn(site: &Site, words: &str) -> Process {
    Process(site.command(words).stdout(Stdio::null()).spawn().unwrap())
}

pub fn serve(site: &Site, port: u16, words: &str) -> (Process, Bank) {
    let address = format!("127.0.0.1:{}", site.ports.port(port));
    let mut process = spawn(site, &format!("serve --memory-mib 512 --listen {address} {words}"));
    let bank = Bank(address);
    wait_until("the ledger is ready", || {
        assert_eq!(process.0.try_wait().unwrap(), None, "`serve {words}` has ended");
        bank.request("/readyz", None).is_ok()
    });
    (process, bank)
}

fn export(site: &Site, dir: &str) -> [Vec<String>; 5] {
    site.succeeds(&format!("snapshot export --config {dir}/ledgerline.toml --out {dir}-csv"));
    TABLES.map(|table| sorted_rows(&site.path(&format!("{dir}-csv")), table))
}

#[test]
fn a_bad_file_gets_its_line_and_changes_nothing() {
    let site = site();
    assert!(site.succeeds("check bank.sql").contains("scopes of whole tables: accounts"));
    assert!(site.succeeds("prelude").contains("CREATE SCHEMA ledgerline"));
    let text = site.read("bank.sql");
    let line = text.lines().position(|line| line.contains("lines = lines + 1")).unwrap() + 1;
    fs::write(site.path("bad.sql"), text.replace("lines + 1", "lnies + 1")).unwrap();
    fs::write(site.path("latin.sql"), b"\n-- caf\xe9").unwrap();
    for (words, refusal) in [
        ("check bad.sql", format!("bad.sql:{line}: unknown_name: ")),
        ("serve bad.sql --dir ledger", format!("bad.sql:{line}: unknown_name: ")),
        ("init bad.sql --config none.toml", format!("bad.sql:{line}: unknown_name: ")),
        ("local up --app bad.sql --dir ledger", format!("bad.sql:{line}: unknown_name: ")),
        ("serve latin.sql --dir ledger", "latin.sql:2: syntax: save the file as UTF-8".into()),
        ("serve none.sql --dir ledger", "error: cannot read none.sql".into()),
    ] {
        let output = site.command(words).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.starts_with(&refusal), "{words}: {said}");
        assert!(!site.path("ledger").exists());
    }
}

#[test]
fn an_embedded_ledger_serves_every_interface_and_keeps_its_text() {
    let site = site();
    let topics = format!("--kafka-listen 127.0.0.1:{}", site.ports.port(1));
    let (process, bank) =
        serve(&site, 0, &format!("bank.sql --dir ledger {topics} --change-feed accounts"));
    bank.do_business();
    assert_eq!(
        bank.post("hold", json!({"id": "h", "payer": 1, "amount": 30}))["status"],
        "applied"
    );
    wait_until("the hold lapses", || bank.balance(1) == "80.10");
    let page = bank.get("/v1/tables/statements/rows?prefix=1&order=desc");
    let changes =
        Vec::from_iter(page["rows"].as_array().unwrap().iter().map(|row| row["change"].clone()));
    assert_eq!(changes, ["30.00", "-30.00", "-19.90", "100.00"]);
    assert_eq!(
        bank.get("/v1/tables/kinds/rows/00000000-0000-0000-0000-000000000002"),
        json!({"id": "00000000-0000-0000-0000-000000000002", "flag": true, "n": -1, "note": null,
               "at": "2027-01-08T15:04:05Z", "best": null, "legs": [], "tags": [null, "x"]})
    );

    for (route, body) in [("events", "\u{feff}{}"), ("batch", "\u{feff}{}\n{}\n")] {
        let url = format!("http://{}/v1/streams/keep/{route}", bank.0);
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let results = http.post(url).body(body).send().unwrap().text().unwrap();
        assert!(results.lines().all(|line| line.contains("id is missing")), "{results}");
    }

    assert!(site.kcat("-P -t open_account", r#"{"account":3,"email":"cy@x","deposit":7}"#).0);
    let has = |topic, wanted: &str| {
        site.kcat(&format!("-C -e -t {topic}"), "").1.iter().any(|line| line.contains(wanted))
    };
    wait_until("the result is there", || has("open_account.results", r#""status":"applied""#));
    wait_until("the notice is there", || {
        has("notices", r#"{"account":3,"change":"7.00","balance":"7.00"}"#)
    });
    wait_until("the change is there", || {
        has("accounts.changes", r#""email":"cy@x","balance":"7.00""#)
    });
    drop(process);

    let text = site.read("bank.sql");
    fs::write(site.path("bank.sql"), text.replace("1 AND 20", "1 AND 21")).unwrap();
    let line = text.lines().position(|line| line.contains("1 AND 20")).unwrap() + 1;
    let refusal = site.run("serve bank.sql --dir ledger").unwrap_err();
    assert!(
        refusal.contains(&format!("differs from line {line} on. Nothing was changed")),
        "{refusal}"
    );
    fs::remove_file(site.path("bank.sql")).unwrap();
    let (process, bank) = serve(&site, 0, "--dir ledger");
    bank.remembers_its_business();
    drop(process);
    fs::write(site.path("renamed.sql"), text).unwrap();
    let (_process, bank) = serve(&site, 0, "renamed.sql --dir ledger");
    bank.remembers_its_business();
}

#[test]
fn a_ledger_in_rust_refuses_a_file() {
    let site = site();
    drop(serve(&site, 0, "--dir ledger"));
    assert!(site.run("serve bank.sql --dir ledger").unwrap_err().contains("is written in Rust"));
}

#[test]
fn exports_and_backups_need_no_other_file() {
    let site = site();
    let (process, bank) = serve(&site, 0, "bank.sql --dir ledger");
    let text = site.read("bank.sql");
    fs::remove_file(site.path("bank.sql")).unwrap();
    let follower = spawn(&site, &format!("backup follow --config {CONFIG} --to backup --no-lease"));
    bank.do_business();
    let tables = export(&site, "ledger");
    site.succeeds(&format!("snapshot export --config {CONFIG} --out parquet --format parquet"));
    wait_until("the backup has every event", || {
        site.run("snapshot export --from-backup backup --out saved").is_ok()
            && TABLES.map(|table| sorted_rows(&site.path("saved"), table)) == tables
    });
    drop((follower, process));
    fs::remove_dir_all(site.path("ledger")).unwrap();
    site.succeeds("backup verify --from backup");

    fs::write(site.path("next.sql"), text.replace("1 AND 20", "1 AND 21")).unwrap();
    let refusal = site.run("serve next.sql --dir other --listen 127.0.0.1:0 --from-backup backup --accept-missing-events");
    assert!(
        refusal.as_ref().is_err_and(|said| said.contains("this is another application")),
        "{refusal:?}"
    );
    for (dir, origin) in [
        ("restored", "--from-backup backup --accept-missing-events"),
        ("copied", "--from parquet --tables-only --accept-missing-events"),
        ("changed", "next.sql --from ledger-csv --tables-only --accept-missing-events"),
    ] {
        let (_process, bank) = serve(&site, 2, &format!("--dir {dir} {origin}"));
        assert_eq!(export(&site, dir), tables, "{dir}");
        bank.remembers_its_business();
    }
}

#[test]
fn a_cluster_restarts_and_resizes_without_the_file() {
    let site = site();
    let up = "local up --dir ledger";
    site.succeeds(&format!(
        "{up} --app bank.sql --brokers 0 --shards 1 --tune memory_mib=1024 --port-base {}",
        site.ports.base()
    ));
    let bank = || Bank::at(site.config().nodes[0].http.clone());
    bank().do_business();
    site.succeeds("local down --dir ledger");
    fs::write(site.path("bank.sql"), site.read("bank.sql") + "\n").unwrap();
    assert!(site.run(&format!("{up} --app bank.sql")).unwrap_err().contains("Nothing was changed"));
    fs::remove_file(site.path("bank.sql")).unwrap();
    site.succeeds(&format!("{up} --change-feed accounts"));
    site.succeeds("local resize --dir ledger --shards 2");
    bank().remembers_its_business();
}

#[test]
fn a_node_finds_the_text_once_its_store_is_back() {
    let servers = TestCluster::s3();
    let endpoint = servers.s3_endpoint();
    let site = site();
    let [http, mesh, log_http, log] =
        [0, 1, 2, 3].map(|place| format!("127.0.0.1:{}", site.ports.port(place)));
    let config = format!(
        "[checkpoints]\nurl = 's3://{BUCKET}/ledger'\nendpoint = '{endpoint}'\nanonymous = true\n\
         [tuning]\nmemory_mib = 1024\n\
         [[nodes]]\nname = 'node'\nshard = 0\ndir = 'node'\nhttp = '{http}'\nmesh = '{mesh}'\n\
         [[log_servers]]\nname = 'log'\ndir = 'log'\nhttp = '{log_http}'\naddress = '{log}'\n"
    );
    fs::write(site.path("cluster.toml"), config).unwrap();
    site.succeeds("init bank.sql --config cluster.toml");
    let _log = spawn(&site, "log-server --config cluster.toml --name log");
    servers.s3_process().pause_and_wait();
    let mut node = spawn(&site, "node --config cluster.toml --name node");
    let early = Bank(http.clone());
    wait_until("the node listens", || {
        assert_eq!(node.0.try_wait().unwrap(), None);
        early.request("/healthz", None).is_ok()
    });
    servers.s3_process().resume();
    Bank::at(http).do_business();
}
