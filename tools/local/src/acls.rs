//! Secured brokers that enforce ACLs, with a second user who has only the rights that a test grants.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_security::TestFiles;

use crate::{KAFKA_USER, Server, Servers};

/// The user who starts with no rights. It logs in with PLAIN, and the password of [`KAFKA_USER`].
pub const LIMITED_USER: &str = "limited";

const PATIENCE: Duration = Duration::from_secs(60);
/// Kafka numbers them from 3.
const OPERATIONS: [&str; 9] = [
    "Read",
    "Write",
    "Create",
    "Delete",
    "Alter",
    "Describe",
    "ClusterAction",
    "DescribeConfigs",
    "AlterConfigs",
];

/// What an ACL is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource<'a> {
    /// Every topic whose name begins so.
    Topics(&'a str),
    /// Every group whose name begins so.
    Groups(&'a str),
    /// The cluster.
    Cluster,
}

pub(crate) fn enforce(servers: &mut Servers, files: &TestFiles) -> Result<()> {
    let password = files.kafka_password().read()?;
    let password = password.expose();
    // Brokers reach their controllers without a login.
    let settings = [
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer".into(),
        format!("super.users=User:{KAFKA_USER};User:ANONYMOUS"),
        format!(
            "listener.name.sasl_ssl.plain.sasl.jaas.config=\
             org.apache.kafka.common.security.plain.PlainLoginModule required \
             username=\"{KAFKA_USER}\" password=\"{password}\" user_{KAFKA_USER}=\"{password}\" \
             user_{LIMITED_USER}=\"{password}\";"
        ),
    ];
    for server in servers.brokers.iter_mut().chain(&mut servers.controllers) {
        server.settings.extend(settings.clone());
    }
    Ok(())
}

/// Creates or deletes one ACL, and waits until every broker knows.
pub(crate) fn set(brokers: &[Server], on: Resource, operation: &str, allow: bool) -> Result<()> {
    const DESCRIBE_ACLS: i16 = 29;
    const CREATE_ACLS: i16 = 30;
    const DELETE_ACLS: i16 = 31;
    const LITERAL: u8 = 3;
    const PREFIXED: u8 = 4;
    const ALLOW: u8 = 3;
    let (kind, name, pattern) = match on {
        Resource::Topics(prefix) => (2, prefix, PREFIXED),
        Resource::Groups(prefix) => (3, prefix, PREFIXED),
        Resource::Cluster => (4, "kafka-cluster", LITERAL),
    };
    let number = 3 + OPERATIONS.iter().position(|it| *it == operation).expect("an operation") as u8;
    let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    let principal = text(&format!("User:{LIMITED_USER}"));
    let acl = [vec![kind], text(name), vec![pattern], principal, text("*"), vec![number, ALLOW]];
    let acl = acl.concat();
    let change = if allow { CREATE_ACLS } else { DELETE_ACLS };
    brokers[0].ask(change, 1, &[&1u32.to_be_bytes()[..], &acl].concat())?;
    let deadline = Instant::now() + PATIENCE;
    for broker in brokers {
        // An answer without a match ends with the length of an empty list.
        while broker.ask(DESCRIBE_ACLS, 1, &acl)?.ends_with(&[0; 4]) == allow {
            ensure!(Instant::now() < deadline, "{operation} on {on:?} has not changed");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(())
}
