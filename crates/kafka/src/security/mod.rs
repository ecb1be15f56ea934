//! How a client proves who it is, and checks who the brokers are: TLS first, then SASL.

mod scram;

use std::io;

use anyhow::Context;
use bytes::Bytes;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::StrBytes;
use ledgerline_security::{Connector, Secret, Socket, TlsFiles};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

use self::scram::{Hash, Scram};
use crate::transport::exchange;

/// A way to log in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mechanism {
    /// Sends the password itself.
    #[serde(rename = "PLAIN")]
    Plain,
    /// Proves that both sides know the password, with SHA-256.
    #[serde(rename = "SCRAM-SHA-256")]
    ScramSha256,
    /// Proves that both sides know the password, with SHA-512.
    #[serde(rename = "SCRAM-SHA-512")]
    ScramSha512,
}

impl Mechanism {
    /// Its name in Kafka's settings.
    pub fn name(self) -> &'static str {
        match self {
            Mechanism::Plain => "PLAIN",
            Mechanism::ScramSha256 => "SCRAM-SHA-256",
            Mechanism::ScramSha512 => "SCRAM-SHA-512",
        }
    }
}

/// A user of the cluster.
#[derive(Clone, Debug)]
pub struct Login {
    /// How the password is proved.
    pub mechanism: Mechanism,
    /// The user's name.
    pub username: String,
    /// The user's password.
    pub password: Secret,
}

/// What a cluster asks of its clients. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Security {
    /// Encrypts every connection.
    pub tls: Option<TlsFiles>,
    /// Logs in on every connection.
    pub login: Option<Login>,
}

/// [`Security`] with its files read.
#[derive(Default)]
pub(crate) struct Handshake {
    connector: Connector,
    login: Option<Login>,
}

impl Handshake {
    pub fn new(security: &Security) -> anyhow::Result<Handshake> {
        let connector = security.tls.as_ref().map(TlsFiles::connector).transpose();
        let connector = connector.context("cannot set up TLS to Kafka")?.unwrap_or_default();
        Ok(Handshake { connector, login: security.login.clone() })
    }

    pub async fn perform(&self, socket: TcpStream, address: &str) -> io::Result<Socket> {
        let mut socket = self.connector.secure(socket, address).await.map_err(|error| {
            io::Error::other(format!("TLS failed: {error}; check the broker's port and the `ca`"))
        })?;
        if let Some(login) = &self.login {
            login.perform(&mut socket).await.map_err(|error| {
                let (name, mechanism) = (&login.username, login.mechanism.name());
                io::Error::other(format!("cannot log in as `{name}` with {mechanism}: {error:#}"))
            })?;
        }
        Ok(socket)
    }
}

impl Login {
    async fn perform(&self, socket: &mut Socket) -> anyhow::Result<()> {
        let name = StrBytes::from_static_str(self.mechanism.name());
        let offer = exchange(socket, &SaslHandshakeRequest::default().with_mechanism(name)).await?;
        anyhow::ensure!(offer.error_code == 0, "the broker offers {:?}", offer.mechanisms);
        let hash = match self.mechanism {
            Mechanism::ScramSha256 => Hash::Sha256,
            Mechanism::ScramSha512 => Hash::Sha512,
            Mechanism::Plain => {
                let message = format!("\0{}\0{}", self.username, self.password.expose());
                return step(socket, message).await.map(drop);
            }
        };
        let scram = Scram::new(hash, &self.username)?;
        let challenge = step(socket, scram.greeting()).await?;
        let (proof, expected) = scram.answer(&challenge, &self.password)?;
        expected.check(&step(socket, proof).await?)
    }
}

async fn step(socket: &mut Socket, message: String) -> anyhow::Result<Bytes> {
    let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
    let response = exchange(socket, &request).await?;
    let reason = response.error_message.as_deref().unwrap_or("the broker refused");
    anyhow::ensure!(response.error_code == 0, "{reason}");
    Ok(response.auth_bytes)
}
