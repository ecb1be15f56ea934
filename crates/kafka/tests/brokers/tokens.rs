//! A broker that asks for OAUTHBEARER, and closes connections whose tokens have expired.

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use ledgerline_kafka::{Bearer, ClientCredentials, Consumer, ConsumerOptions, Position, Security};
use ledgerline_local::TestCluster;
use ledgerline_security::TestFiles;

use super::*;

const LIFETIME_S: u64 = 4;
const LOGIN_MODULE: &str = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule \
    required unsecuredLoginStringClaim_sub=\"broker\";";

/// Serves the unsigned tokens that a broker accepts by default. Returns its URL and their count.
fn start_issuer(secret: &str) -> (String, Arc<AtomicUsize>) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, issued) =
        (format!("http://{}", listener.local_addr().unwrap()), Arc::<AtomicUsize>::default());
    let (login, count) = (BASE64_STANDARD.encode(format!("ledger:{secret}")), issued.clone());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let (mut request, mut byte) = (String::new(), [0]);
            while !request.ends_with("&scope=a%20b") && socket.read_exact(&mut byte).is_ok() {
                request.push(byte[0].into());
            }
            let expires = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + LIFETIME_S + 1;
            let parts = [r#"{"alg":"none"}"#.into(), format!(r#"{{"sub":"a","exp":{expires}}}"#)];
            let token = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
            let status = if request.contains(&login) { "200 OK" } else { "401 Unauthorized" };
            let body = format!(r#"{{"access_token":"{token}.","expires_in":{LIFETIME_S}}}"#);
            let _ = write!(socket, "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n{body}");
            count.fetch_add(1, Relaxed);
        }
    });
    (url, issued)
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_and_writing_outlast_many_tokens_and_a_refusal_says_whose_it_is() {
    let folder = tempfile::tempdir().unwrap();
    let files = TestFiles::create(&folder.path().join("ours"), &["127.0.0.1".into()]).unwrap();
    let kafka = (TestCluster::builder().steady_broker().secured(&files))
        .setting("sasl.enabled.mechanisms", "PLAIN,OAUTHBEARER")
        .setting("listener.name.sasl_ssl.oauthbearer.sasl.jaas.config", LOGIN_MODULE)
        .setting("listener.name.sasl_ssl.oauthbearer.connections.max.reauth.ms", "3600000")
        .start();
    let secret = files.kafka_password().renewed().unwrap();
    let (url, issued) = start_issuer(secret.current().expose());
    let client_with = |bearer| {
        let security = Security { tls: Some(files.client()), login: None, bearer: Some(bearer) };
        Client::secured([kafka.bootstrap()], &security).unwrap()
    };
    let issued_to = |id: &str| {
        let (url, secret, scope) = (url.clone(), secret.clone(), Some("a b".into()));
        let extensions = [("logicalCluster".into(), "lkc-1".into())].into();
        Bearer::issued(ClientCredentials { url, id: id.into(), secret, scope }, extensions).unwrap()
    };

    let client = client_with(issued_to("ledger"));
    let partition = create(&client, "events", 1, 1).await;
    let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
    consumer.assign(&partition, Position::at(0));
    for number in (0..).take_while(|_| issued.load(Relaxed) < 6).map(|it: u32| it.to_string()) {
        append(&client, &partition, &[&number]).await;
        assert_eq!(read_until(&mut deliveries, &number).await, [number]);
    }

    let refusal =
        async |bearer| client_with(bearer).describe(&["any"]).await.unwrap_err().to_string();
    let forged = Bearer::kept(secret.clone(), Default::default());
    let (by_issuer, by_broker) = tokio::join!(refusal(issued_to("stranger")), refusal(forged));
    assert!(by_issuer.contains("401 Unauthorized to the client `stranger`"), "{by_issuer}");
    assert!(by_broker.contains("invalid_token"), "{by_broker}");
    assert!(!by_broker.contains(secret.current().expose()));
}
