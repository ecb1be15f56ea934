//! `proxy`: Kafka's protocol beside the clients, at addresses that outlast any node.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ledgerline_config::Config;
use ledgerline_config::security::Role;
use ledgerline_kafka_server::{ProxySettings, TokenSource};
use ledgerline_security::TlsFiles;

use crate::process::shutdown_of_a_service;

/// Where to serve.
#[derive(Debug, clap::Args)]
pub struct Proxy {
    /// The ledger's configuration file. One of its nodes must still run; the proxy learns the others.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The clients' bootstrap address, such as 127.0.0.1:9092. The ports after it serve the nodes.
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// The host that clients are sent to. By default it is the IP address that each connected to.
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
}

impl Proxy {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let Config { nodes, security, .. } = Config::load(&self.config)?;
        let seeds = Vec::from_iter(nodes.into_iter().filter_map(|node| node.kafka));
        ensure!(
            !seeds.is_empty(),
            "no node in {} has a `kafka` address. The proxy serves only native topics",
            self.config.display()
        );
        let listener = ledgerline_server::listen(&self.listen).await?;
        security.check_client_port("the proxy", listener.local_addr()?)?;
        let trusted = security.http.as_ref().map(|files| TlsFiles::trusting(files.ca.clone()));
        let connector = trusted.as_ref().map(TlsFiles::connector).transpose();
        let acceptor = security.client_acceptor()?;
        if let Some(tokens) = &security.tokens {
            tokens.least(Role::Read).context("the proxy logs in to ask for the nodes")?;
        }
        let settings = ProxySettings {
            seeds,
            host: self.advertise,
            acceptor,
            connector: connector.context("in [security.http]")?.unwrap_or_default(),
            token: security.tokens.map(|tokens| {
                Arc::new(move || tokens.least(Role::Read).map_err(io::Error::other)) as TokenSource
            }),
        };
        tracing::info!("the proxy listens at {}", listener.local_addr()?);
        tokio::select! {
            outcome = ledgerline_kafka_server::proxy(listener, settings) => Ok(outcome?),
            () = shutdown_of_a_service() => Ok(()),
        }
    }
}
