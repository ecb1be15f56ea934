//! The `[security]` section: who may reach a node's ports, and what commands show there.
//!
//! A port beyond loopback must be secured, unless the configuration says in so many words that it
//! need not be. Files are read by whoever needs them, so a machine holds only its own secrets.

mod grants;
mod token_files;
mod token_lengths;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_security::{
    Acceptor, Connector, Renewed, Secret, SecretSource, TestFiles, TlsFiles, renewal,
};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use serde::{Deserialize, Serialize};

pub use self::grants::{Grant, GroupUse};
use self::token_files::TokenFile;

/// How every error about a missing protection ends.
pub(crate) const OR_ALLOW: &str =
    "or, on a network that you trust, set `allow_insecure_network = true` in [security]";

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
    /// Bearer tokens for the HTTP API, which are also Kafka clients' passwords. With this section, only the health probes and the console's page are open.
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
    /// The consumer groups that the `read` tokens may join. They can join no other.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_groups: Vec<String>,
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
    /// Consumer groups of any name that these tokens may use. No other token but `admin` may then
    /// join them or move their offsets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// May consume those streams' events and results, and look up their outcomes.
    pub read: Option<SecretSource>,
    /// May also send events to them.
    pub write: Option<SecretSource>,
}

/// A client of the nodes' HTTP API that follows renewals of its token and its authority.
pub struct RenewedClient {
    security: SecurityConfig,
    role: Role,
    /// With the count of renewals at which it was made.
    kept: Mutex<Option<(u64, reqwest::Client)>>,
}

impl RenewedClient {
    /// One that may do what `role` allows. It reads no file before its first use.
    pub fn new(security: SecurityConfig, role: Role) -> RenewedClient {
        RenewedClient { security, role, kept: Mutex::default() }
    }

    /// The client for the next request.
    pub fn current(&self) -> Result<reqwest::Client> {
        let mut kept = self.kept.lock().unwrap_or_else(PoisonError::into_inner);
        let renewals = renewal::count();
        Ok(match &mut *kept {
            Some((count, client)) if *count == renewals => client.clone(),
            stale => stale.insert((renewals, self.security.client(self.role)?.build()?)).1.clone(),
        })
    }
}

/// Every token with its grant. The tokens follow their files.
#[derive(Clone)]
pub struct Keyring(Arc<[(Renewed<TokenFile>, Grant)]>);

impl Keyring {
    /// A token that is listed several times gets its highest role, on all streams if it has that.
    pub fn grant_of(&self, token: &[u8]) -> Option<&Grant> {
        let holds =
            |all: &Renewed<TokenFile>| all.current().tokens().iter().any(|it| it.matches(token));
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
            tokens: Some(Tokens { metrics, read, write, admin, ..Tokens::default() }),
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

    /// The TLS with which to dial those ports. It shows no certificate.
    pub fn client_connector(&self) -> Result<Connector> {
        let trusted = self.http.as_ref().map(|files| TlsFiles::trusting(files.ca.clone()));
        let connector = trusted.as_ref().map(TlsFiles::connector).transpose();
        Ok(connector.context("in [security.http]")?.unwrap_or_default())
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
        if let Some(Tokens { metrics, read, write, admin, limited, .. }) = &mut self.tokens {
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
        let read =
            |(grant, source): (Grant, _)| Ok((TokenFile::renewed(grant.role, source)?, grant));
        let all: Arc<[_]> = self.grants().map(read).collect::<Result<_>>()?;
        ensure!(!all.is_empty(), "[security.tokens] is empty; give `read`, `write` or `admin`");
        ensure!(
            all.iter().any(|(file, _)| !file.current().tokens().is_empty()),
            "every file of [security.tokens] is empty; `openssl rand -hex 24` makes a token"
        );
        Ok(Keyring(all))
    }

    /// Fails if a file seems cut short since the process that owns `folder` last read it. From now on,
    /// that folder has the tokens' lengths.
    pub fn remember_in(&self, folder: &Path) -> Result<()> {
        self.grants().try_for_each(|(grant, source)| {
            TokenFile::renewed(grant.role, source)?.current().remember_in(folder, source)
        })
    }

    fn grants(&self) -> impl Iterator<Item = (Grant, &SecretSource)> {
        let unlimited = self.sources().map(|(role, source)| (self.grant(role, None), source));
        let limited = self.limited.iter().flat_map(|limits| {
            let sources = [(Role::Read, &limits.read), (Role::Write, &limits.write)].into_iter();
            sources.filter_map(|(role, source)| {
                Some((self.grant(role, Some(limits)), source.as_ref()?))
            })
        });
        unlimited.chain(limited)
    }

    /// The weakest token at hand that allows `needed`.
    pub fn least(&self, needed: Role) -> Result<Secret> {
        let mut first_failure = None;
        for (role, source) in self.sources().filter(|(role, _)| *role >= needed) {
            let first = |file: Renewed<TokenFile>| {
                file.current()
                    .tokens()
                    .first()
                    .cloned()
                    .with_context(|| format!("{source} is empty"))
            };
            match TokenFile::renewed(role, source).and_then(first) {
                Ok(token) => return Ok(token),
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
