//! The `[security]` section: who may reach a node's ports, and what commands show there.
//!
//! A port beyond loopback must be secured, unless the configuration says in so many words that it
//! need not be. Files are read by whoever needs them, so a machine holds only its own secrets.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_security::{Acceptor, Renewed, Secret, SecretSource, TestFiles, TlsFiles};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use serde::{Deserialize, Serialize};

/// How every error about a missing protection ends.
pub(crate) const OR_ALLOW: &str =
    "or, on a network that you trust, set `allow_insecure_network = true` in [security]";
const LEAST_TOKEN_BYTES: usize = 16;

/// How the nodes' ports are protected. By default they are not, and stay on loopback.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecurityConfig {
    /// Lets nodes listen beyond loopback without the protections below.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_insecure_network: bool,
    /// Mutual TLS between nodes. It needs all three fields, and whoever has a certificate from its
    /// `ca` is trusted as a node.
    pub mesh: Option<TlsFiles>,
    /// TLS for the HTTP API and for the nodes' Kafka ports. Commands check the nodes against its `ca`.
    pub http: Option<TlsFiles>,
    /// Bearer tokens for the HTTP API, which are also Kafka clients' passwords. With this section, only the health probes are open.
    pub tokens: Option<Tokens>,
}

/// Each role's tokens, one to a line. Commands send the first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tokens {
    /// May read only the metrics, which hold no row, key or event.
    pub metrics: Option<SecretSource>,
    /// May also read rows and the status.
    pub read: Option<SecretSource>,
    /// May also send events.
    pub write: Option<SecretSource>,
    /// May do everything, such as taking a checkpoint.
    pub admin: Option<SecretSource>,
    /// Tokens that may use only some streams: their topics, their routes under `/v1/streams`, and
    /// consumer groups named `STREAM.ANYTHING`. They can read no table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited: Vec<LimitedTokens>,
}

/// Tokens for some streams, one to a line.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitedTokens {
    /// The streams' names.
    pub streams: Vec<String>,
    /// May consume those streams' events and results, and look up their outcomes.
    pub read: Option<SecretSource>,
    /// May also send events to them.
    pub write: Option<SecretSource>,
}

/// What a token allows, and where.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// At a Kafka port, `Read` may consume, `Write` may produce too, and `Metrics` cannot log in.
    pub role: Role,
    /// If given, only these streams, and only the consumer groups whose names begin with one of
    /// these and a dot. Otherwise such a token could move the offsets of other streams' consumers.
    pub streams: Option<BTreeSet<String>>,
}

impl Grant {
    /// Whether it holds for this stream.
    pub fn covers(&self, stream: &str) -> bool {
        self.streams.as_ref().is_none_or(|streams| streams.contains(stream))
    }
}

/// Every token with its grant. The tokens follow their files.
#[derive(Clone)]
pub struct Keyring(Arc<[(Renewed<Vec<Secret>>, Grant)]>);

impl Keyring {
    /// A token that is listed several times gets its highest role, on all streams if it has that.
    pub fn grant_of(&self, token: &[u8]) -> Option<&Grant> {
        let holds = |all: &Renewed<Vec<Secret>>| all.current().iter().any(|it| it.matches(token));
        let grants = self.0.iter().filter(|(all, _)| holds(all)).map(|(_, grant)| grant);
        grants.max_by_key(|grant| (grant.role, grant.streams.is_none()))
    }
}

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reading the metrics.
    Metrics,
    /// Reading rows and the status.
    Read,
    /// Sending events.
    Write,
    /// Everything else.
    Admin,
}

impl Role {
    /// Its name in the configuration file.
    pub fn name(self) -> &'static str {
        match self {
            Role::Metrics => "metrics",
            Role::Read => "read",
            Role::Write => "write",
            Role::Admin => "admin",
        }
    }
}

impl SecurityConfig {
    /// Every protection, with certificates and tokens for trials.
    pub fn for_trials(files: &TestFiles) -> SecurityConfig {
        let [metrics, read, write, admin] = files.tokens().map(Some);
        SecurityConfig {
            allow_insecure_network: false,
            mesh: Some(files.node()),
            http: Some(files.node()),
            tokens: Some(Tokens { metrics, read, write, admin, limited: Vec::new() }),
        }
    }

    /// The URL of the HTTP API at `host:port`.
    pub fn url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}", if self.http.is_some() { "https" } else { "http" })
    }

    /// A client of the nodes' HTTP API, which may do what `role` allows. It keeps the authority and
    /// the token that it is made with.
    pub fn client(&self, role: Role) -> Result<reqwest::ClientBuilder> {
        let mut client = reqwest::Client::builder().no_proxy();
        client = match &self.http {
            Some(files) => {
                let tls = TlsFiles::trusting(files.ca.clone()).client_config();
                client.tls_backend_preconfigured(tls.context("in [security.http]")?)
            }
            None => client.tls_certs_only([]),
        };
        let Some(tokens) = &self.tokens else { return Ok(client) };
        let mut value = HeaderValue::try_from(format!("Bearer {}", tokens.least(role)?.expose()))?;
        value.set_sensitive(true);
        Ok(client.default_headers(HeaderMap::from_iter([(AUTHORIZATION, value)])))
    }

    /// Fails if the HTTP API would listen there without the protections that it needs.
    pub fn check_http(&self, address: SocketAddr) -> Result<()> {
        self.check_client_port("the HTTP API", address)
    }

    /// The same for any port that clients use, which `port` names.
    pub fn check_client_port(&self, port: &str, address: SocketAddr) -> Result<()> {
        let secured = self.http.is_some() && self.tokens.is_some();
        ensure!(
            secured || self.allow_insecure_network || address.ip().is_loopback(),
            "{port} would listen at {address}, beyond loopback, without both TLS and tokens; \
             add [security.http] and [security.tokens] to the configuration, {OR_ALLOW}"
        );
        Ok(())
    }

    /// The TLS of the ports that clients use, whose certificate follows its files.
    pub fn client_acceptor(&self) -> Result<Acceptor> {
        let acceptor = self.http.as_ref().map(TlsFiles::acceptor).transpose();
        Ok(acceptor.context("in [security.http]")?.unwrap_or_default())
    }

    /// Fails if the mesh would listen there without the protections that it needs.
    pub fn check_mesh(&self, address: &str, is_loopback: bool) -> Result<()> {
        ensure!(
            self.mesh.is_some() || self.allow_insecure_network || is_loopback,
            "the mesh would listen at {address}, beyond loopback, without TLS; \
             add [security.mesh] to the configuration, {OR_ALLOW}"
        );
        Ok(())
    }

    pub(crate) fn is_default(&self) -> bool {
        matches!(self, Self { allow_insecure_network: false, mesh: None, http: None, tokens: None })
    }

    pub(crate) fn start_at(&mut self, folder: &Path) {
        self.mesh.iter_mut().chain(&mut self.http).for_each(|files| files.start_at(folder));
        if let Some(Tokens { metrics, read, write, admin, limited }) = &mut self.tokens {
            [metrics, read, write, admin]
                .into_iter()
                .chain(limited.iter_mut().flat_map(|it| [&mut it.read, &mut it.write]))
                .flatten()
                .for_each(|source| source.start_at(folder));
        }
    }
}

impl Tokens {
    /// Reads them all.
    pub fn renewed(&self) -> Result<Keyring> {
        let unlimited =
            self.sources().map(|(role, source)| (Grant { role, streams: None }, source));
        let limited = self.limited.iter().flat_map(|LimitedTokens { streams, read, write }| {
            [(Role::Read, read), (Role::Write, write)].into_iter().filter_map(|(role, source)| {
                let streams = Some(streams.iter().cloned().collect());
                Some((Grant { role, streams }, source.as_ref()?))
            })
        });
        let read = |(grant, source): (Grant, _)| Ok((renewed_tokens(grant.role, source)?, grant));
        let all: Arc<[_]> = unlimited.chain(limited).map(read).collect::<Result<_>>()?;
        ensure!(!all.is_empty(), "[security.tokens] is empty; give `read`, `write` or `admin`");
        Ok(Keyring(all))
    }

    /// The weakest token at hand that allows `needed`.
    pub(crate) fn least(&self, needed: Role) -> Result<Secret> {
        let mut first_failure = None;
        for (role, source) in self.sources().filter(|(role, _)| *role >= needed) {
            match renewed_tokens(role, source) {
                Ok(tokens) => return Ok(tokens.current()[0].clone()),
                Err(error) => first_failure = first_failure.or(Some(error)),
            }
        }
        match first_failure {
            Some(error) => Err(error),
            None => bail!("this needs a token; give `{}` in [security.tokens]", needed.name()),
        }
    }

    fn sources(&self) -> impl Iterator<Item = (Role, &SecretSource)> {
        let all = [
            (Role::Metrics, &self.metrics),
            (Role::Read, &self.read),
            (Role::Write, &self.write),
            (Role::Admin, &self.admin),
        ];
        all.into_iter().filter_map(|(role, source)| Some((role, source.as_ref()?)))
    }
}

fn renewed_tokens(role: Role, source: &SecretSource) -> Result<Renewed<Vec<Secret>>> {
    let (purpose, source) = (format!("tokens from {source}"), source.clone());
    Renewed::secret(&purpose, Vec::from_iter(source.file()), move || read_tokens(role, &source))
}

/// Returns at least one.
fn read_tokens(role: Role, source: &SecretSource) -> Result<Vec<Secret>> {
    let text = source.read().with_context(|| format!("cannot get the `{}` token", role.name()))?;
    let tokens: Vec<_> = text.expose().lines().map(str::trim).filter(|it| !it.is_empty()).collect();
    let is_sound = |token: &&str| {
        token.len() >= LEAST_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic())
    };
    ensure!(
        !tokens.is_empty() && tokens.iter().all(is_sound),
        "each line of {source} must be a token of at least {LEAST_TOKEN_BYTES} ASCII characters \
         without spaces; `openssl rand -hex 24` makes one"
    );
    Ok(tokens.into_iter().map(Secret::from).collect())
}
