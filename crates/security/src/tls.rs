//! From certificate files to the settings of a TLS client or server.
//!
//! A renewal must pass more checks than the first load. At a start, a doubtful certificate is better
//! than none. Later there is one that works.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, TrustAnchor, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::certificate::Facts;
use crate::renewal::Validity;
use crate::{Acceptor, Connector, Renewed};

const MISMATCH: &str = "cannot use `key` with `certificate`; they must belong together";

/// The PEM files of one end of a TLS connection. Relative paths start at the configuration file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities that may sign the other end's certificate. By default, the system's.
    pub ca: Option<PathBuf>,
    /// This end's certificate, followed by any intermediate ones.
    pub certificate: Option<PathBuf>,
    /// That certificate's private key, not encrypted.
    pub key: Option<PathBuf>,
}

/// What a process does with some [`TlsFiles`]. It opens only those that this needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Client,
    Server,
    /// Both, toward others that have certificates from the same authority.
    Peer,
}

/// The settings that were made from one reading of the files.
#[derive(Default)]
pub(crate) struct Ends {
    client: Option<Arc<ClientConfig>>,
    server: Option<Arc<ServerConfig>>,
    /// The hosts that a server's certificate names.
    hosts: Vec<ServerName<'static>>,
    /// Empty unless these are a peer's.
    peers_authorities: Vec<TrustAnchor<'static>>,
}

impl Ends {
    pub fn trusts_peers_of(&self, earlier: &Ends) -> bool {
        earlier.peers_authorities.iter().all(|authority| self.peers_authorities.contains(authority))
    }

    pub fn client(&self) -> Arc<ClientConfig> {
        self.client.clone().expect("a connector is made for a client or a peer")
    }

    pub fn server(&self) -> Arc<ServerConfig> {
        self.server.clone().expect("an acceptor is made for a server or a peer")
    }
}

type Chain = Vec<CertificateDer<'static>>;

impl TlsFiles {
    /// Trusts this authority, and shows no certificate.
    pub fn trusting(ca: Option<PathBuf>) -> TlsFiles {
        TlsFiles { ca, ..TlsFiles::default() }
    }

    /// Makes relative paths start at `folder`.
    pub fn start_at(&mut self, folder: &Path) {
        for path in [&mut self.ca, &mut self.certificate, &mut self.key].into_iter().flatten() {
            *path = folder.join(&*path);
        }
    }

    /// A client that checks the server's certificate and name, and shows its own if it has one.
    pub fn connector(&self) -> Result<Connector> {
        Ok(Connector(Some(self.renewed(Part::Client)?)))
    }

    /// The same client as it is now, for libraries that make their own connections.
    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::clone(&self.renewed(Part::Client)?.current().client()))
    }

    /// A server that takes any client.
    pub fn acceptor(&self) -> Result<Acceptor> {
        Ok(Acceptor(Some(self.renewed(Part::Server)?)))
    }

    /// A server that takes only clients with a certificate from `ca`.
    pub fn mutual_acceptor(&self) -> Result<Acceptor> {
        Ok(Acceptor(Some(self.renewed(Part::Peer)?)))
    }

    /// A client of such servers, which is renewed together with this process's own.
    pub fn mutual_connector(&self) -> Result<Connector> {
        Ok(Connector(Some(self.renewed(Part::Peer)?)))
    }

    fn renewed(&self, part: Part) -> Result<Renewed<Ends>> {
        let (this, ca) = (self.clone(), self.ca.as_ref().filter(|_| part != Part::Server));
        let files = self.certificate.iter().chain(&self.key).chain(ca).cloned().collect();
        Renewed::watch(&format!("{part:?}"), files, move |in_use| this.load(part, in_use))
    }

    fn load(&self, part: Part, in_use: Option<&Ends>) -> Result<(Ends, Vec<Validity>)> {
        let has_authority = part != Part::Peer || self.ca.is_some();
        ensure!(has_authority, "give `ca`, the authority that signs the peers' certificates");
        let (mut validities, mut authorities) = (Vec::new(), Arc::new(RootCertStore::empty()));
        if part != Part::Server {
            authorities = Arc::new(self.authorities(&mut validities)?);
        }
        let client = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities.clone());
        if part == Part::Client && self.certificate.is_none() && self.key.is_none() {
            let client = Some(Arc::new(client.with_no_client_auth()));
            return Ok((Ends { client, ..Ends::default() }, validities));
        }

        let (chain, key) = self.identity(&mut validities)?;
        let mut ends = Ends::default();
        if part != Part::Server {
            let client = client.with_client_auth_cert(chain.clone(), key.clone_key());
            ends.client = Some(Arc::new(client.context(MISMATCH)?));
        }
        in_use.map(|in_use| check_successor(&chain[0], in_use)).transpose()?;
        let server = ServerConfig::builder_with_provider(provider());
        let server = match part {
            Part::Client => return Ok((ends, validities)),
            Part::Server => {
                in_use.map(|_| self.check_trusted(&chain)).transpose()?;
                server.with_safe_default_protocol_versions()?.with_no_client_auth()
            }
            Part::Peer => {
                ends.peers_authorities = authorities.roots.clone();
                let peers = WebPkiClientVerifier::builder_with_provider(authorities, provider());
                let peers = peers.build()?;
                if in_use.is_some() {
                    let verified =
                        peers.verify_client_cert(&chain[0], &chain[1..], UnixTime::now());
                    verified.context("a peer with this `ca` would refuse `certificate`")?;
                }
                let server = server.with_protocol_versions(&[&rustls::version::TLS13])?;
                server.with_client_cert_verifier(peers)
            }
        };
        ends.hosts = Facts::of(&chain[0])?.hosts;
        ends.server = Some(Arc::new(server.with_single_cert(chain, key).context(MISMATCH)?));
        Ok((ends, validities))
    }

    /// Fails if clients that go by `ca` would refuse this server. Its machine need not have that file.
    fn check_trusted(&self, chain: &Chain) -> Result<()> {
        let authorities = self.ca.as_ref().and_then(|_| self.authorities(&mut Vec::new()).ok());
        let Some(authorities) = authorities else { return Ok(()) };
        verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(&chain[0])?,
            &authorities,
            &chain[1..],
            UnixTime::now(),
            provider().signature_verification_algorithms.all,
        )
        .context("a client with this `ca` would refuse `certificate`")
    }

    fn authorities(&self, validities: &mut Vec<Validity>) -> Result<RootCertStore> {
        let mut store = RootCertStore::empty();
        let Some(path) = &self.ca else {
            store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            ensure!(!store.is_empty(), "this system lists no certificate authorities; give `ca`");
            return Ok(store);
        };
        let all = certificates(path)?;
        // While authorities are changed, the file also holds one that is about to expire.
        validities.extend(validities_of(path, &all).max());
        for certificate in all {
            store.add(certificate).with_context(|| format!("cannot use {}", path.display()))?;
        }
        Ok(store)
    }

    fn identity(&self, validities: &mut Vec<Validity>) -> Result<(Chain, PrivateKeyDer<'static>)> {
        let (Some(certificate), Some(path)) = (&self.certificate, &self.key) else {
            bail!("give both `certificate` and `key`");
        };
        // The parser's error may quote the file.
        let key = PrivateKeyDer::from_pem_slice(&read(path)?)
            .map_err(|_| anyhow!("{} holds no unencrypted private key in PEM", path.display()))?;
        let chain = certificates(certificate)?;
        validities.extend(validities_of(certificate, &chain).min());
        Ok((chain, key))
    }
}

/// Fails if a renewed certificate would be refused where the one in use is not.
fn check_successor(certificate: &CertificateDer, in_use: &Ends) -> Result<()> {
    let (facts, now) = (Facts::of(certificate)?, UnixTime::now().as_secs() as i64);
    ensure!(facts.not_before <= now, "`certificate` is not valid yet");
    ensure!(now <= facts.not_after, "`certificate` has expired");
    if let Some(first) = in_use.hosts.first() {
        let parsed = ParsedCertificate::try_from(certificate)?;
        ensure!(
            in_use.hosts.iter().any(|host| verify_server_name(&parsed, host).is_ok()),
            "`certificate` names none of the earlier one's hosts, such as {}. If that is meant, \
             restart this process",
            first.to_str()
        );
    }
    Ok(())
}

fn validities_of(file: &Path, all: &Chain) -> impl Iterator<Item = Validity> {
    all.iter().flat_map(|it| Facts::of(it)).map(|Facts { not_before, not_after, .. }| Validity {
        file: file.to_owned(),
        not_after,
        not_before,
    })
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn certificates(path: &Path) -> Result<Chain> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(path)?).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.with_context(|| format!("{} holds no certificates in PEM", path.display()))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}
