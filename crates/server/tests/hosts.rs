//! The names under which a node without tokens answers.

use std::sync::Arc;

use ledgerline_config::Config;
use ledgerline_server::Server;

/// Asks a node on loopback, which is configured as `ledger.example`, once with each `Host`, as a
/// browser would.
async fn statuses<const N: usize>(security: &str, hosts: [&str; N]) -> [u16; N] {
    let config = format!(
        "checkpoints.url = 'unused'\n[security]\n{security}\n\
         [[nodes]]\nname = 'node'\nshard = 0\ndir = 'unused'\nhttp = 'Ledger.example:7070'"
    );
    let config: Config = toml::from_str(&config).unwrap();
    let listener = ledgerline_server::listen("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/v1/status", listener.local_addr().unwrap());
    let _node = Server::new(Arc::new(tallyway::application()), config, "node", listener).unwrap();

    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let mut statuses = [0; N];
    for (status, host) in statuses.iter_mut().zip(hosts) {
        *status = client
            .get(&url)
            .header("host", host)
            .header("accept-language", "en")
            .send()
            .await
            .unwrap()
            .status()
            .as_u16();
    }
    statuses
}

#[tokio::test]
async fn a_node_answers_to_its_configured_host_in_any_spelling_and_to_no_lookalike() {
    let own = ["ledger.example:7070", "ledger.example", "LEDGER.EXAMPLE.:80"];
    assert_eq!(statuses("", own).await, [200; 3]);
    let lookalikes = ["my.ledger.example", "ledger.example.stranger.example", "myledger.example"];
    assert_eq!(statuses("", lookalikes).await, [403; 3]);
}

#[tokio::test]
async fn a_node_that_trusts_its_network_answers_to_any_host() {
    assert_eq!(statuses("allow_insecure_network = true", ["stranger.example"]).await, [200]);
}

#[tokio::test]
async fn a_browser_cannot_ask_under_a_name_that_somebody_on_the_local_network_may_own() {
    assert_eq!(
        statuses("", ["printer:7070", "localhost:7070", "[::1]:7070"]).await,
        [403, 200, 200]
    );
}
