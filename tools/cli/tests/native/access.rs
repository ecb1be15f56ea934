//! Tokens mean the same at both ports.

use std::fs;

use crate::programs::Running;
use crate::stage::{CONFIG, Site, json, wait_until};
use crate::tools::TRANSFER;

const TOKENS: &str = r#"
[security.tokens]
admin = { file = "../admin" }
[[security.tokens.limited]]
streams = ["transfers"]
read = { file = "../reader" }
write = { file = "../writer" }
"#;

fn token(name: &str) -> String {
    format!("the-token-of-the-{name}")
}

fn login(name: &str) -> String {
    let mechanism = "-X security.protocol=sasl_plaintext -X sasl.mechanism=PLAIN";
    format!("{mechanism} -X sasl.username=any -X sasl.password={}", token(name))
}

fn guarded() -> Site {
    let mut site = Site::embedded();
    for name in ["admin", "reader", "writer"] {
        fs::write(site.path(name), token(name)).unwrap();
    }
    fs::write(site.path(CONFIG), site.read(CONFIG) + TOKENS).unwrap();
    site.serve("");
    site
}

#[test]
fn a_limited_token_reaches_only_its_streams_at_either_port() {
    let site = guarded();
    let sends = |name, topic| site.kcat(&format!("{} -P -t {topic} {CONFIG}", login(name)), "").0;
    let reads = |name, topic| site.kcat(&format!("{} -C -t {topic} -e", login(name)), "");
    assert!(sends("writer", "transfers") && sends("admin", "payments"));
    assert!(!sends("writer", "payments") && !sends("reader", "transfers"));
    wait_until("the result has come", || reads("reader", "transfers.results").1.len() == 1);
    assert_eq!(reads("reader", "payments.results"), (false, Vec::new()));

    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let address = &site.config().nodes[0].http;
    for (name, method, path, expected) in [
        ("writer", "POST", "/v1/streams/transfers/events", 200),
        ("reader", "POST", "/v1/streams/transfers/events", 403),
        ("writer", "POST", "/v1/streams/payments/events", 403),
        ("writer", "POST", "/v1/streams/p%61yments/batch", 403),
        ("writer", "GET", "/v1/streams/payments/outcomes/t-1", 403),
        ("writer", "GET", "/v1/tables/wallets/rows/1", 403),
        ("writer", "POST", "/v1/reads", 403),
        ("writer", "GET", "/v1/status", 403),
        ("admin", "GET", "/v1/tables/wallets/rows/1", 200),
    ] {
        let request = http.request(method.parse().unwrap(), format!("http://{address}{path}"));
        let request = request.body(if method == "POST" { TRANSFER } else { "" });
        assert_eq!(
            request.bearer_auth(token(name)).send().unwrap().status(),
            expected,
            "{name} {path}"
        );
    }
}

#[test]
fn a_token_that_is_replaced_ends_its_connections_without_a_restart() {
    let site = guarded();
    let mut kcat = std::process::Command::new("kcat");
    kcat.args(["-q", "-E", "-C", "-t", "transfers", "-b", &site.bootstrap()]);
    let _consumer =
        Running::process(kcat.args(login("reader").split(' ')).stderr(std::process::Stdio::null()));
    let connections = || {
        let status = json(&site.succeeds(&format!("status --json --config {CONFIG}")));
        status["nodes"][0]["status"]["listener"]["connections"].as_u64()
    };
    wait_until("the consumer is in", || connections() > Some(0));
    fs::write(site.path("reader"), token("successor")).unwrap();
    wait_until("the consumer is out", || connections() == Some(0));
    assert!(site.kcat(&format!("{} -C -t transfers -e", login("successor")), "").0);
}
