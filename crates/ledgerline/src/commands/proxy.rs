//! `proxy`: Kafka's protocol beside the clients, at addresses that outlast any node.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ledgerline_config::Config;
use ledgerline_config::security::Role;
use ledgerline_kafka_server::{Directions, ProxySettings, TokenSource};

use crate::process::shutdown_of_a_service;

/// A quarter of it is for batches on their way, which holds the largest request.
const MEMORY_BYTES: usize = 512 << 20;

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
        let config = Config::load(&self.config)?;
        ensure!(
            !Directions::of(&config).seeds.is_empty(),
            "no node in {} has a `kafka` address. The proxy serves only native topics",
            self.config.display()
        );
        let security = config.security;
        let listener = ledgerline_server::listen(&self.listen).await?;
        security.check_client_port("the proxy", listener.local_addr()?)?;
        let acceptor = security.client_acceptor()?;
        if let Some(tokens) = &security.tokens {
            tokens.least(Role::Read).context("the proxy logs in to ask for the nodes")?;
        }
        let settings = ProxySettings {
            directions: Arc::new(move || match Config::load(&self.config) {
                Ok(config) => Ok(Directions::of(&config)),
                Err(error) => Err(io::Error::other(format!("{error:#}"))),
            }),
            memory_bytes: MEMORY_BYTES,
            host: self.advertise,
            acceptor,
            connector: security.client_connector()?,
            token: security.tokens.map(|tokens| {
                Arc::new(move || tokens.least(Role::Read).map_err(io::Error::other)) as TokenSource
            }),
        };
        tracing::info!("the proxy listens at {}", listener.local_addr()?);
        Ok(ledgerline_kafka_server::proxy(listener, settings, shutdown_of_a_service()).await?)
    }
}
