//! From certificate files to the settings of a TLS client or server.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::{Acceptor, Connector};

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
        self.client_config().map(Connector::tls)
    }

    /// The same client, for libraries that make their own connections.
    pub fn client_config(&self) -> Result<ClientConfig> {
        let builder = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.authorities()?);
        if self.certificate.is_none() && self.key.is_none() {
            return Ok(builder.with_no_client_auth());
        }
        let (chain, key) = self.identity()?;
        builder.with_client_auth_cert(chain, key).context(MISMATCH)
    }

    /// A server that takes any client.
    pub fn acceptor(&self) -> Result<Acceptor> {
        let (chain, key) = self.identity()?;
        let builder = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth();
        builder.with_single_cert(chain, key).context(MISMATCH).map(Acceptor::tls)
    }

    /// A server that takes only clients with a certificate from `ca`.
    pub fn mutual_acceptor(&self) -> Result<Acceptor> {
        ensure!(self.ca.is_some(), "give `ca`, the authority that signs the peers' certificates");
        let (authorities, (chain, key)) = (Arc::new(self.authorities()?), self.identity()?);
        let clients = WebPkiClientVerifier::builder_with_provider(authorities, provider());
        let builder = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(clients.build()?);
        builder.with_single_cert(chain, key).context(MISMATCH).map(Acceptor::tls)
    }

    fn authorities(&self) -> Result<RootCertStore> {
        let mut store = RootCertStore::empty();
        let Some(path) = &self.ca else {
            store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            ensure!(!store.is_empty(), "this system lists no certificate authorities; give `ca`");
            return Ok(store);
        };
        for certificate in certificates(path)? {
            store.add(certificate).with_context(|| format!("cannot use {}", path.display()))?;
        }
        Ok(store)
    }

    fn identity(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let (Some(certificate), Some(path)) = (&self.certificate, &self.key) else {
            bail!("give both `certificate` and `key`");
        };
        // The parser's error may quote the file.
        let key = PrivateKeyDer::from_pem_slice(&read(path)?)
            .map_err(|_| anyhow!("{} holds no unencrypted private key in PEM", path.display()))?;
        Ok((certificates(certificate)?, key))
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(path)?).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.with_context(|| format!("{} holds no certificates in PEM", path.display()))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}
