//! Kafka with TLS and SASL on every broker's only port, for clients and for other brokers alike.
//!
//! There is one user, who may log in with PLAIN or either SCRAM. Controllers stay open.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use ledgerline_security::TestFiles;

/// The user of a secured broker. The password is among its [`TestFiles`].
pub const KAFKA_USER: &str = "ledgerline";

/// A secured broker's settings, which include its key and the password.
pub(crate) fn broker_properties(files: &TestFiles) -> Result<String> {
    let (tls, password) = (files.broker(), files.kafka_password().read()?);
    let password = password.expose();
    Ok(format!(
        "inter.broker.listener.name=SASL_SSL\n\
         ssl.keystore.type=PEM\n\
         ssl.keystore.key={}\n\
         ssl.keystore.certificate.chain={}\n\
         ssl.truststore.type=PEM\n\
         ssl.truststore.certificates={}\n\
         sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512\n\
         sasl.mechanism.inter.broker.protocol=PLAIN\n\
         listener.name.sasl_ssl.plain.sasl.jaas.config={MODULES}.plain.PlainLoginModule required \
         username=\"{KAFKA_USER}\" password=\"{password}\" user_{KAFKA_USER}=\"{password}\";\n\
         listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config={MODULES}.scram.ScramLoginModule required;\n\
         listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config={MODULES}.scram.ScramLoginModule required;\n",
        one_line(tls.key)?,
        one_line(tls.certificate)?,
        one_line(tls.ca)?,
    ))
}

const MODULES: &str = "org.apache.kafka.common.security";

/// SCRAM users live in the cluster's metadata, so they are added when a controller is formatted.
/// These are lines for a file of Java's arguments, as every user can read a command line.
pub(crate) fn format_arguments(files: &TestFiles) -> Result<String> {
    let password = files.kafka_password().read()?;
    let user = format!("[name={KAFKA_USER},password={}]", password.expose());
    Ok([256, 512].map(|bits| format!("\"--add-scram=SCRAM-SHA-{bits}={user}\"\n")).concat())
}

/// The bodies of the two requests that log in with PLAIN.
pub(crate) fn login_bodies(files: &TestFiles) -> Result<[Vec<u8>; 2]> {
    let login = format!("\0{KAFKA_USER}\0{}", files.kafka_password().read()?.expose());
    let length = (login.len() as u32).to_be_bytes();
    Ok([b"\0\x05PLAIN".to_vec(), [&length, login.as_bytes()].concat()])
}

fn one_line(pem_file: Option<PathBuf>) -> Result<String> {
    let path = pem_file.context("a broker needs an authority, a certificate and a key")?;
    let text =
        fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(text.replace('\n', "\\n"))
}
