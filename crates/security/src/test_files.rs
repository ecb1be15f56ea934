//! A folder with everything that a secured trial needs: certificates, tokens and a password.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};

use crate::{SecretSource, TlsFiles};

const CA: &str = "ca.pem";
const NODE: &str = "node";
const BROKER: &str = "broker";
const KAFKA_PASSWORD: &str = "kafka.password";
const ROLES: [&str; 4] = ["metrics", "read", "write", "admin"];
const SECRET_BYTES: usize = 24;

/// Certificates and secrets for trials. They never expire, and the authority's key is thrown away.
#[derive(Clone, Debug)]
pub struct TestFiles {
    dir: PathBuf,
}

impl TestFiles {
    /// The files in `dir`, which is not touched.
    pub fn at(dir: impl Into<PathBuf>) -> TestFiles {
        TestFiles { dir: dir.into() }
    }

    /// Makes a new authority, and certificates for these names or addresses. Overwrites nothing.
    pub fn create(dir: &Path, hosts: &[String]) -> Result<TestFiles> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let files = TestFiles::at(dir);
        let mut params = named("Ledgerline test authority", &[])?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
        files.write(CA, &authority.pem(), 0o644)?;

        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        for (name, uses) in [(NODE, vec![ServerAuth, ClientAuth]), (BROKER, vec![ServerAuth])] {
            let (mut params, key) = (named(name, hosts)?, KeyPair::generate()?);
            params.extended_key_usages = uses;
            params.use_authority_key_identifier_extension = true;
            let certificate = params.signed_by(&key, &authority)?;
            files.write(&format!("{name}.pem"), &certificate.pem(), 0o644)?;
            files.write(&format!("{name}.key"), &key.serialize_pem(), 0o600)?;
        }
        for role in ROLES {
            files.write(&format!("{role}.token"), &random_secret()?, 0o600)?;
        }
        files.write(KAFKA_PASSWORD, &random_secret()?, 0o600)?;
        for folder in std::path::absolute(dir)?.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(files)
    }

    /// The files of a client that shows no certificate.
    pub fn client(&self) -> TlsFiles {
        TlsFiles::trusting(Some(self.dir.join(CA)))
    }

    /// A node's files, for the mesh and for HTTP.
    pub fn node(&self) -> TlsFiles {
        self.holder(NODE)
    }

    /// A broker's files. Its certificate is a server's only.
    pub fn broker(&self) -> TlsFiles {
        self.holder(BROKER)
    }

    /// The tokens of the roles `metrics`, `read`, `write` and `admin`.
    pub fn tokens(&self) -> [SecretSource; 4] {
        ROLES.map(|role| SecretSource::File(self.dir.join(format!("{role}.token"))))
    }

    /// A password for Kafka.
    pub fn kafka_password(&self) -> SecretSource {
        SecretSource::File(self.dir.join(KAFKA_PASSWORD))
    }

    fn holder(&self, name: &str) -> TlsFiles {
        let file = |extension| Some(self.dir.join(name).with_extension(extension));
        TlsFiles { certificate: file("pem"), key: file("key"), ..self.client() }
    }

    fn write(&self, name: &str, text: &str, mode: u32) -> Result<()> {
        let path = self.dir.join(name);
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(mode).open(&path)?;
            writeln!(file, "{}", text.trim_end())?;
            file.sync_all()
        };
        write().with_context(|| format!("cannot create {}; name a new folder", path.display()))
    }
}

fn named(name: &str, hosts: &[String]) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts).context("a host is no name or IP address")?;
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}

fn random_secret() -> Result<String> {
    let mut bytes = [0; SECRET_BYTES];
    aws_lc_rs::rand::fill(&mut bytes).map_err(|_| anyhow!("the system gives no random bytes"))?;
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}
