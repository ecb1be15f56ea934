//! How a client proves who it is, and checks who the brokers are: TLS first, then SASL.

mod bearer;
mod msk;
mod scram;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::StrBytes;
use ledgerline_security::{Connector, Renewed, Secret, Socket, TlsFiles, without_secrets};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;

pub use self::bearer::{Bearer, ClientCredentials};
use self::scram::{Hash, Scram};
use crate::transport::exchange;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// For TLS, and again for the login.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

const OAUTHBEARER: &str = "OAUTHBEARER";

/// A way to log in with a password.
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
    pub password: Renewed<Secret>,
}

/// What a cluster asks of its clients. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Security {
    /// Encrypts every connection.
    pub tls: Option<TlsFiles>,
    /// Logs in on every connection.
    pub login: Option<Login>,
    /// Logs in with a token instead.
    pub bearer: Option<Bearer>,
}

/// [`Security`] with its files read.
#[derive(Default)]
pub(crate) struct Handshake {
    connector: Connector,
    bearer: Option<Bearer>,
    login: Option<Login>,
}

impl Handshake {
    pub fn new(security: &Security) -> anyhow::Result<Handshake> {
        let connector = security.tls.as_ref().map(TlsFiles::connector).transpose();
        let connector = connector.context("cannot set up TLS to Kafka")?.unwrap_or_default();
        Ok(Handshake { connector, bearer: security.bearer.clone(), login: security.login.clone() })
    }

    /// Dials a broker and logs in. A password's file and the brokers cannot change at the same
    /// moment, so if a renewed password is refused, the last one that worked gets a try.
    pub async fn connect(&self, address: &str) -> io::Result<Socket> {
        let mut socket = self.dial(address).await?;
        if let Some(bearer) = &self.bearer {
            let shown = timeout(HANDSHAKE_TIMEOUT, show_token(&mut socket, bearer)).await?;
            shown.map_err(|why| {
                io::Error::other(format!("cannot log in with {OAUTHBEARER}: {why:#}"))
            })?;
        }
        let Some(login) = &self.login else { return Ok(socket) };
        let password = login.password.current();
        let Err(error) = login.perform(&mut socket, &password).await else { return Ok(socket) };
        let refusal = error.get_ref().filter(|_| error.kind() == io::ErrorKind::PermissionDenied);
        let earlier =
            refusal.and_then(|why| login.password.note_refused(&password, &why.to_string()));
        let earlier = earlier.ok_or(error)?;
        let mut socket = self.dial(address).await?;
        login.perform(&mut socket, &earlier).await.map(|()| socket)
    }

    async fn dial(&self, address: &str) -> io::Result<Socket> {
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        socket.set_nodelay(true)?;
        timeout(HANDSHAKE_TIMEOUT, self.connector.secure(socket, address)).await?.map_err(|error| {
            io::Error::other(format!("TLS failed: {error}; check the broker's port and the `ca`"))
        })
    }
}

/// A broker's own word that a login has failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

impl Login {
    async fn perform(&self, socket: &mut Socket, password: &Arc<Secret>) -> io::Result<()> {
        timeout(HANDSHAKE_TIMEOUT, self.prove(socket, password)).await?.map_err(|error| {
            let (name, mechanism) = (&self.username, self.mechanism.name());
            let kind = match error.is::<Refusal>() {
                true => io::ErrorKind::PermissionDenied,
                false => io::ErrorKind::Other,
            };
            let why = without_secrets(&format!("{error:#}"), [password.expose()]);
            io::Error::new(kind, format!("cannot log in as `{name}` with {mechanism}: {why}"))
        })?;
        self.password.note_accepted(password);
        Ok(())
    }

    async fn prove(&self, socket: &mut Socket, password: &Secret) -> anyhow::Result<()> {
        choose(socket, self.mechanism.name()).await?;
        let hash = match self.mechanism {
            Mechanism::ScramSha256 => Hash::Sha256,
            Mechanism::ScramSha512 => Hash::Sha512,
            Mechanism::Plain => {
                let message = format!("\0{}\0{}", self.username, password.expose());
                return step(socket, message).await.map(drop);
            }
        };
        let scram = Scram::new(hash, &self.username)?;
        let challenge = step(socket, scram.greeting()).await?;
        let (proof, expected) = scram.answer(&challenge, password)?;
        expected.check(&step(socket, proof).await?)
    }
}

async fn choose(socket: &mut Socket, mechanism: &'static str) -> anyhow::Result<()> {
    let name = StrBytes::from_static_str(mechanism);
    let offer = exchange(socket, &SaslHandshakeRequest::default().with_mechanism(name)).await?;
    anyhow::ensure!(offer.error_code == 0, "the broker offers {:?}", offer.mechanisms);
    Ok(())
}

async fn show_token(socket: &mut Socket, bearer: &Bearer) -> anyhow::Result<()> {
    choose(socket, OAUTHBEARER).await?;
    let token = bearer.token().await?;
    // In this mechanism, any answer but an empty one is a refusal.
    let answer = step(socket, bearer.greeting(&token)).await.and_then(|refusal| {
        anyhow::ensure!(refusal.is_empty(), Refusal(String::from_utf8_lossy(&refusal).into()));
        Ok(())
    });
    if answer.as_ref().is_err_and(|error| error.is::<Refusal>()) {
        bearer.note_refused().await;
    }
    answer.map_err(|error| anyhow::anyhow!(without_secrets(&format!("{error:#}"), [&*token])))
}

async fn step(socket: &mut Socket, message: String) -> anyhow::Result<Bytes> {
    let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
    let response = exchange(socket, &request).await?;
    let reason = response.error_message.as_deref().unwrap_or("the broker refused");
    anyhow::ensure!(response.error_code == 0, Refusal(reason.to_owned()));
    Ok(response.auth_bytes)
}
