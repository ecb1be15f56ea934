//! A cluster with every protection on, and the refusal to run in the open by accident.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use ledgerline_local::{Ports, TempDir};
use reqwest::Method;
use reqwest::blocking::Client;
use serde_json::Value;

const CONFIG: &str = "--config cluster/ledgerline.toml";
const PATIENCE: Duration = Duration::from_secs(120);
const SETTING: &str = "`allow_insecure_network = true` in [security]";

/// A folder in which commands run with every log line on, and all that they print is kept.
struct Folder(TempDir);

impl Folder {
    fn new() -> Folder {
        Folder(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap().trim().to_owned()
    }

    fn run(&self, line: &str) -> (bool, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        command
            .current_dir(self.0.path())
            .env("LEDGERLINE_LOG", "trace")
            .args(line.split_whitespace());
        let output = command.output().unwrap();
        let printed =
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let log =
            tempfile::Builder::new().suffix(".log").disable_cleanup(true).tempfile_in(&self.0);
        fs::write(log.unwrap(), &printed).unwrap();
        (output.status.success(), printed)
    }

    fn succeeds(&self, line: &str) -> String {
        let (succeeded, printed) = self.run(line);
        assert!(succeeded, "{line}: {printed}");
        printed
    }

    fn fails(&self, line: &str, saying: &str) -> String {
        let (succeeded, printed) = self.run(line);
        assert!(!succeeded && printed.contains(saying), "{line}: {printed}");
        printed
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.run("local down --dir cluster");
    }
}

fn logs_under(folder: &Path) -> String {
    let read = |path: PathBuf| match path.extension() {
        _ if path.is_dir() => logs_under(&path),
        Some(it) if it == "log" => {
            String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into()
        }
        _ => String::new(),
    };
    fs::read_dir(folder).unwrap().map(|entry| read(entry.unwrap().path())).collect()
}

fn client_trusting(ca: &str) -> Client {
    let ca = reqwest::Certificate::from_pem(ca.as_bytes()).unwrap();
    Client::builder().no_proxy().timeout(PATIENCE).tls_certs_only([ca]).build().unwrap()
}

#[track_caller]
fn eventually(what: &str, holds: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, holds);
}

/// Tries every route that the API describes, so that a later one is covered too.
fn check_the_scraper_gets_only_metrics(folder: &Folder, url: &str) {
    let client = client_trusting(&folder.read("cluster/secrets/ca.pem"));
    let send = |method: Method, path: &str, role: &str| {
        let token = folder.read(&format!("cluster/secrets/{role}.token"));
        client.request(method, format!("{url}{path}")).bearer_auth(token).send().unwrap()
    };
    let document: Value = send(Method::GET, "/openapi.json", "read").json().unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let status = send(method.to_uppercase().parse().unwrap(), path, "metrics").status();
            let is_open = ["/healthz", "/readyz", "/metrics"].contains(&&**path);
            assert_eq!(status, if is_open { 200 } else { 403 }, "{method} {path}");
        }
    }
}

fn check_roles(folder: &Folder, url: &str) {
    let client = client_trusting(&folder.read("cluster/secrets/ca.pem"));
    let [read, write, admin] = ["read", "write", "admin"]
        .map(|role| folder.read(&format!("cluster/secrets/{role}.token")));
    let tokens = [None, Some(&admin[1..]), Some(&read[..]), Some(&write[..]), Some(&admin[..])];
    for (method, path, expected) in [
        (Method::GET, "/healthz", [200; 5]),
        (Method::GET, "/readyz", [200; 5]),
        (Method::GET, "/metrics", [401, 401, 200, 200, 200]),
        (Method::GET, "/v1/status", [401, 401, 200, 200, 200]),
        (Method::GET, "/v1/tables/wallets/rows/1", [401, 401, 404, 404, 404]),
        (Method::POST, "/v1/reads", [401, 401, 400, 400, 400]),
        (Method::POST, "/v1/streams/transfers/batch", [401, 401, 403, 200, 200]),
        (Method::POST, "/v1/streams/none/events", [401, 401, 403, 404, 404]),
        (Method::POST, "/v1/checkpoints?wait_ms=300000", [401, 401, 403, 403, 200]),
        (Method::POST, "/v1/probe", [401, 401, 403, 403, 200]),
        (Method::POST, "/v1/decisions", [401, 401, 403, 403, 400]),
        (Method::POST, "/v1/poison/look", [401, 401, 403, 403, 200]),
    ] {
        let statuses = tokens.map(|token| {
            let request = client.request(method.clone(), format!("{url}{path}"));
            let request = token.into_iter().fold(request, |it, token| it.bearer_auth(token));
            request.send().unwrap().status().as_u16()
        });
        assert_eq!(statuses, expected, "{method} {path}");
    }
    assert!(client.get(format!("{url}/healthz").replace("https", "http")).send().is_err());
}

#[test]
fn every_command_works_on_a_secured_cluster_and_no_log_holds_a_secret() {
    let (ports, folder) = (Ports::reserve(13).unwrap(), Folder::new());
    let url = format!("https://127.0.0.1:{}", ports.port(3));
    folder.succeeds("generate --wallets 2000 --out tables");
    let shape = format!("--shards 2 --replicas 1 --brokers 1 --port-base {}", ports.base());
    folder.succeeds(&format!("local up --dir cluster --secure --from tables {shape}"));
    check_roles(&folder, &url);
    check_the_scraper_gets_only_metrics(&folder, &url);
    assert!(folder.succeeds(&format!("status {CONFIG}")).contains("Every node is ready"));
    let bench = format!("bench {CONFIG} --wallets 2000 --rate 500 --seconds 1 --warmup 0");
    let bench = format!("{bench} --max-wait 120 --patience 120");
    folder.succeeds(&bench);
    folder.succeeds(&format!("{bench} --url {url}"));
    folder.succeeds(&format!("verify {CONFIG} --from tables --final-snapshot snapshot"));

    let config = folder.read("cluster/ledgerline.toml");
    fs::write(folder.path("cluster/wrong.toml"), config.replace("kafka.password", "admin.token"))
        .unwrap();
    folder.fails("init --config cluster/wrong.toml", "cannot log in as `ledgerline`");

    folder.succeeds("local down --dir cluster");
    let logs = logs_under(folder.0.path());
    assert!(logs.contains("TRACE") && logs.contains("connected to a peer"));
    for file in ["read.token", "write.token", "admin.token", "kafka.password", "node.key"] {
        let text = folder.read(&format!("cluster/secrets/{file}"));
        let secret = text.lines().find(|line| !line.starts_with('-')).unwrap();
        assert!(!logs.contains(&secret[1..]), "a log holds {file}");
    }
}

#[test]
fn a_running_cluster_moves_to_a_new_authority_and_new_tokens() {
    let (ports, folder) = (Ports::reserve(13).unwrap(), Folder::new());
    let shape = format!("--shards 1 --replicas 2 --brokers 1 --port-base {}", ports.base());
    folder.succeeds("generate --wallets 2000 --out tables");
    folder.succeeds(&format!("local up --dir cluster --secure --from tables {shape}"));
    folder.succeeds("certificates --out new");
    let listing: Value = serde_json::from_str(&folder.read("cluster/cluster.json")).unwrap();
    let processes = listing["processes"].as_array().unwrap();
    let all = Vec::from_iter(processes.iter().filter_map(|it| it["http"].as_str()));
    assert_eq!(all.len(), 5);
    let (old_ca, old_token) =
        (folder.read("cluster/secrets/ca.pem"), folder.read("cluster/secrets/read.token"));
    let (new_ca, new_token) = (folder.read("new/ca.pem"), folder.read("new/read.token"));
    let (old, new) = (client_trusting(&old_ca), client_trusting(&new_ca));
    let get = |client: &Client, token: &str, address: &str, path: &str| {
        let answer = client.get(format!("https://{address}{path}")).bearer_auth(token).send();
        answer.and_then(|it| it.error_for_status()?.text()).unwrap_or_default()
    };
    let is_healthy = |overview: String| overview.starts_with(r#"{"healthy":true"#);
    let node = processes.iter().find(|it| it["role"] == "node").unwrap()["http"].as_str().unwrap();
    eventually("all are ready", || is_healthy(get(&old, &old_token, node, "/v1/overview")));
    let renew = |name: &str| {
        fs::copy(folder.path("new").join(name), folder.path("cluster/secrets").join(name)).unwrap();
    };

    // The broker keeps its certificate from the old authority.
    fs::write(folder.path("cluster/secrets/ca.pem"), format!("{old_ca}\n{new_ca}\n")).unwrap();
    renew("node.pem");
    let refuses = |it: &&str| get(&old, &old_token, it, "/metrics").contains("renewal_refused");
    eventually("all name the key that does not fit", || all.iter().all(refuses));
    let (_, status) = folder.run(&format!("status {CONFIG} --json"));
    assert!(status.contains("must belong together"), "{status}");
    assert!(!status.replace(' ', "").contains(r#""safe_to_restart":true"#), "{status}");

    ["node.key", "read.token"].into_iter().for_each(renew);
    eventually("all have the new certificate and token", || {
        all.iter().map(|it| get(&new, &new_token, it, "/metrics")).all(|metrics| {
            metrics.contains("ledgerline_certificate_expiry_timestamp_seconds{")
                && !metrics.contains("renewal_refused")
        })
    });
    assert!(all.iter().all(|it| get(&new, &old_token, it, "/v1/status").is_empty()));
    eventually("a node asks the others", || {
        is_healthy(get(&new, &new_token, node, "/v1/overview"))
    });

    // These two now need peers that trust the new authority.
    for name in ["log-0", "node-0-1"] {
        let pid = &processes.iter().find(|it| it["name"] == name).unwrap()["pid"];
        assert!(ledgerline_local::send_signal("KILL", pid.as_u64().unwrap() as u32));
    }
    eventually("they are down", || !is_healthy(get(&new, &new_token, node, "/v1/overview")));
    folder.succeeds("local up --dir cluster");
    let bench = format!("bench {CONFIG} --wallets 2000 --rate 500 --seconds 1 --warmup 0");
    folder.succeeds(&format!("{bench} --max-wait 120 --patience 120"));
    eventually("all are ready again", || is_healthy(get(&new, &new_token, node, "/v1/overview")));
}

#[test]
fn listening_beyond_loopback_unsecured_names_the_setting_that_allows_it() {
    let folder = Folder::new();
    folder.fails("serve --dir ledger --listen 0.0.0.0:0", SETTING);
    assert!(!folder.path("ledger").exists());

    folder.succeeds("certificates --out secrets");
    let tls =
        "{ ca = 'secrets/ca.pem', certificate = 'secrets/node.pem', key = 'secrets/node.key' }";
    let (mesh, http) = (format!("mesh = {tls}\n"), format!("http = {tls}\n"));
    let tokens = "tokens.read.file = 'secrets/read.token'\n";
    let accepted = "holds no ledger";
    for (security, saying) in [
        (format!("{mesh}{http}"), "the HTTP API would listen at 0.0.0.0"),
        (format!("{mesh}{tokens}"), SETTING),
        (format!("{http}{tokens}"), "the mesh would listen at 0.0.0.0"),
        (format!("{mesh}{http}{tokens}"), accepted),
        ("allow_insecure_network = true".into(), accepted),
    ] {
        let node = "name = 'n', shard = 0, dir = 'n', mesh = '0.0.0.0:0', http = '0.0.0.0:0'";
        let ledger = "checkpoints.url = 'store'\nkafka.brokers = ['localhost:1']";
        let config = format!("nodes = [{{ {node} }}]\n{ledger}\n[security]\n{security}");
        fs::write(folder.path("open.toml"), config).unwrap();
        folder.fails("node --config open.toml --name n", saying);
    }
}

#[test]
fn a_secret_written_into_the_configuration_is_refused_and_not_repeated() {
    let folder = Folder::new();
    for mistake in [
        "[kafka.sasl]\npassword = 'hunter2'",
        "[kafka]\nsasl = 'user:hunter2'",
        "[security.tokens]\nadmin = ['hunter2']",
        "[security.tokens]\nadmin = hunter2",
    ] {
        fs::write(folder.path("mistaken.toml"), mistake).unwrap();
        let printed = folder.fails("status --config mistaken.toml", "mistaken.toml, line 2");
        assert!(!printed.contains("hunter2"), "{printed}");
    }
}
