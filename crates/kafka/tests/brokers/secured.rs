//! A broker that asks for TLS and a login.

use ledgerline_kafka::{Consumer, ConsumerOptions, Login, Mechanism, Position, Security};
use ledgerline_local::{KAFKA_USER, TestCluster};
use ledgerline_security::{SecretSource, TestFiles, renewal};

use super::*;

const MECHANISMS: [Mechanism; 3] =
    [Mechanism::Plain, Mechanism::ScramSha256, Mechanism::ScramSha512];

fn security(files: &TestFiles, mechanism: Mechanism) -> Security {
    let (username, password) = (KAFKA_USER.into(), files.kafka_password().renewed().unwrap());
    Security {
        tls: Some(files.client()),
        login: Some(Login { mechanism, username, password }),
        bearer: None,
    }
}

/// Why the broker never describes a topic to this client.
async fn refusal(kafka: &TestCluster, security: Security) -> String {
    let client = Client::secured([kafka.bootstrap()], &security).unwrap();
    client.describe(&["any"]).await.map(drop).unwrap_err().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_mechanism_logs_in_and_nobody_else_gets_in() {
    let folder = tempfile::tempdir().unwrap();
    let [files, foreign] = ["ours", "foreign"]
        .map(|name| TestFiles::create(&folder.path().join(name), &["127.0.0.1".into()]).unwrap());
    let kafka = TestCluster::builder().steady_broker().secured(&files).start();

    let large = "x".repeat(500_000);
    for mechanism in MECHANISMS {
        let client = Client::secured([kafka.bootstrap()], &security(&files, mechanism)).unwrap();
        let partition = create(&client, mechanism.name(), 1, 1).await;
        append(&client, &partition, &[&large, "last"]).await;
        let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
        consumer.assign(&partition, Position::at(0));
        assert!(read_until(&mut deliveries, "last").await == [&large, "last"]);
    }

    let right = security(&files, Mechanism::ScramSha256);
    let wrong_password =
        |mechanism| Security { tls: right.tls.clone(), ..security(&foreign, mechanism) };
    let mut cases = MECHANISMS.map(|it| (wrong_password(it), "Authentication failed")).to_vec();
    cases.extend([
        (Security { tls: Some(foreign.client()), ..right.clone() }, "invalid peer certificate"),
        (Security { login: None, ..right.clone() }, "SASL"),
        (Security::default(), "TLS"),
    ]);
    let refusals = cases.iter().map(|(security, _)| refusal(&kafka, security.clone()));
    let guess = foreign.kafka_password().read().unwrap();
    for (said, (_, reason)) in futures::future::join_all(refusals).await.iter().zip(&cases) {
        assert!(said.contains(reason) && !said.contains(guess.expose()), "{reason}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_password_is_used_and_one_that_the_broker_refuses_leaves_the_old_in_use() {
    let folder = tempfile::tempdir().unwrap();
    let files = TestFiles::create(folder.path(), &["127.0.0.1".into()]).unwrap();
    let kafka = TestCluster::builder().steady_broker().secured(&files).start();
    let (right, file) = (files.kafka_password().read().unwrap(), folder.path().join("renewed"));
    std::fs::write(&file, "too early").unwrap();
    let password = SecretSource::File(file.clone()).renewed().unwrap();
    let renew = async |text: &str| {
        std::fs::write(&file, text).unwrap();
        while password.current().expose() != text {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let (mechanism, username) = (Mechanism::ScramSha512, KAFKA_USER.into());
    let login = Some(Login { mechanism, username, password: password.clone() });
    let security = Security { tls: Some(files.client()), login, bearer: None };
    let client = Client::secured([kafka.bootstrap()], &security).unwrap();
    assert!(client.describe(&["any"]).await.is_err());

    renew(right.expose()).await;
    let partition = create(&client, "renewed", 1, 1).await;
    let complaint = || renewal::report().refusals.remove(file.to_str().unwrap());
    assert_eq!(complaint(), None);

    renew("not yet known to the broker").await;
    append(&client, &partition, &["on a new connection"]).await;
    assert!(complaint().unwrap().contains("Authentication failed"));
}
