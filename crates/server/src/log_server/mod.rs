//! The `log-server` role: one member of the Raft groups that hold a cluster's order log.
//!
//! The crate `ledgerline-order-log` does the work. This module finds out which ledger the server
//! belongs to, and gives it probes, a status and metrics over HTTP.

mod routes;

use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Config, LogServerConfig};
use ledgerline_mesh as mesh;
use ledgerline_order_log::{Arbiter, Server, ServerConfig, Tls};
use ledgerline_runtime::log::order::{ArbiterStore, follow_servers};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::http;

/// A copy of the ledger's id, so that a log server can restart while the checkpoint store is down.
const LEDGER_ID_FILE: &str = "ledger-id";
const DATA_FOLDER: &str = "lanes";
const STORE_PATIENCE: Duration = Duration::from_secs(2);
const STORE_RETRY: Duration = Duration::from_millis(250);

/// Runs the log server that `config` calls `name`, with its HTTP routes on `listener`, until
/// `shutdown` or an error that waiting does not cure. It follows a move of the checkpoint store, if
/// that is written into the `file` that `config` came from.
pub async fn run(
    config: &Config,
    file: Option<&Path>,
    name: &str,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let own = config.log_server(name)?;
    let address = &own.address;
    let (connector, acceptor) = mesh::protections(config, address)?;
    let own_listener = mesh::bind(address).with_context(|| {
        format!(
            "cannot listen at {address}; check that log server {name} is not running already, and \
             that its `address` is a free port of this machine"
        )
    })?;
    crate::server::remember_tokens(config, &own.dir)?;
    let (started, is_log_new) = (Arc::new(OnceLock::new()), Arc::<AtomicBool>::default());
    let peers = Arc::new(OnceLock::new());
    let router = routes::router(own, (started.clone(), peers.clone()), is_log_new.clone());
    let known_ledger = Arc::new(OnceLock::new());
    let serve = http::serve_routes(
        listener,
        router,
        (config, known_ledger.clone()),
        CancellationToken::new(),
    )?;
    let _http = AbortOnDropHandle::new(tokio::spawn(serve));

    let mut shutdown = std::pin::pin!(shutdown);
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    let ledger = tokio::select! {
        ledger = find_ledger(&checkpoint_store, own) => ledger?,
        () = &mut shutdown => return Ok(()),
    };
    known_ledger.get_or_init(|| ledger);
    let store = Arc::new(ArbiterStore::new(ledger, checkpoint_store, &config.checkpoints, file));
    let server = Server::start(ServerConfig {
        ledger,
        name: name.into(),
        dir: own.dir.join(DATA_FOLDER),
        listener: own_listener,
        servers: config.log_members(),
        tls: Tls { connector, acceptor },
        tuning: Default::default(),
        tmpfs: Some(config.order_log.tmpfs().to_owned()),
        arbiter: Some(arbiter(store.clone())),
    });
    let server = server.await?;
    let _only_a_copy = std::fs::write(own.dir.join(LEDGER_ID_FILE), format!("{ledger}\n"));
    tracing::info!("log server {name} is at {address}");
    let server = started.get_or_init(|| server);
    // Followers never talk to each other, so only asking shows whether they could elect a leader.
    let client = config.log_client(ledger)?;
    let peers = peers.get_or_init(|| client);
    let follow = async {
        loop {
            let in_use = store.store();
            let follow = follow_servers(&config.log_servers, &in_use, |servers| {
                is_log_new.store(servers.is_none(), Relaxed);
                if let Some(servers) = servers {
                    server.configure(&servers);
                    peers.configure(&servers);
                }
            });
            tokio::select! {
                never = follow => match never {},
                too_old = in_use.follow_format() => return anyhow::Error::new(too_old),
                never = raise_with(&in_use, server) => match never {},
                () = store.until_moved(|| server.label()) => {}
            }
        }
    };
    tokio::select! {
        error = follow => {
            server.stop().await;
            Err(error)
        }
        error = server.failed() => Err(error.into()),
        () = shutdown => {
            tracing::info!("shutting down");
            server.stop().await;
            Ok(())
        }
    }
}

/// Gives the server's folder the ledger's format, now and whenever that is raised.
async fn raise_with(store: &CheckpointStore, server: &Server) -> Infallible {
    let mut formats = store.format_changes();
    loop {
        let format = *formats.borrow_and_update();
        // A disk that is full for now must not stop the server, which does no harm in the earlier format.
        while let Err(error) = server.raise_format(format).await {
            tracing::warn!("cannot take up format {format} yet: {error}");
            sleep(STORE_PATIENCE).await;
        }
        formats.changed().await.expect("the store outlives this");
    }
}

fn arbiter(store: Arc<ArbiterStore>) -> Arbiter {
    Arc::new(move |question| {
        let store = store.clone();
        Box::pin(async move { store.settle(&question).await.map_err(|error| error.to_string()) })
    })
}

/// Waits until `init` has created the ledger, and returns its id.
async fn find_ledger(checkpoint_store: &CheckpointStore, own: &LogServerConfig) -> Result<u64> {
    let copy = std::fs::read_to_string(own.dir.join(LEDGER_ID_FILE)).ok();
    let copy = copy.and_then(|text| text.strip_suffix('\n')?.parse().ok());
    let mut last_reason = String::new();
    loop {
        let patience = if copy.is_some() { STORE_PATIENCE } else { Duration::MAX };
        let (reason, is_outage) = match timeout(patience, checkpoint_store.identity()).await {
            Ok(Ok(Some(identity))) => return Ok(identity.ledger),
            Ok(Ok(None)) => {
                (format!("`init` to create a ledger in {}", checkpoint_store.url()), false)
            }
            Ok(Err(error)) if error.is_retryable() => {
                (format!("the checkpoint store: {error}"), true)
            }
            Ok(Err(error)) => return Err(error).context("cannot read the ledger's identity"),
            Err(_) => ("the checkpoint store".into(), true),
        };
        if let Some(ledger) = copy.filter(|_| is_outage) {
            tracing::warn!("going on as a server of the same ledger as before, without {reason}");
            return Ok(ledger);
        }
        if reason != last_reason {
            tracing::warn!("waiting for {reason}");
            last_reason = reason;
        }
        sleep(STORE_RETRY).await;
    }
}
