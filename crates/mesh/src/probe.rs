//! Finding out, before a reconfiguration is approved, whether its nodes can reach each other.
//!
//! A probe goes the way of a real connection: to the same address, through the same TLS, and up to
//! the verdict on a hello. A running mesh answers it, and so does a node that only stands by.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::NodeId;
use ledgerline_security::Strangers;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::handshake::{Credentials, blame_certificates};
use super::inbound::{Listener, strangers_beside};
use super::link::{SILENT, dial};
use super::{mesh_addresses, protections};

const PATIENCE: Duration = Duration::from_secs(3);

/// Fails unless `peer` itself answers where the node `own` would dial it in this configuration.
pub async fn probe(config: &Config, identity: &Identity, own: NodeId, peer: NodeId) -> Result<()> {
    let (connector, _) = protections(config, &address_of(config, own)?)?;
    let address = address_of(config, peer)?;
    let socket = dial(&address, PATIENCE).await?;
    let ask = async {
        let mut socket = connector.secure(socket, &address).await?;
        Credentials::new((identity, 0, Default::default()), peer).ask_for(&mut socket).await
    };
    timeout(PATIENCE, ask).await.ok().context(SILENT)?.map_err(blame_certificates)
}

/// Takes the port of a node that has no mesh yet. What it returns answers probes there while it is
/// polled, and frees the port when it is dropped.
pub fn answer_probes(
    config: &Config,
    identity: &Identity,
    own: NodeId,
) -> Result<impl Future<Output = Infallible> + use<>> {
    let address = address_of(config, own)?;
    let (_, acceptor) = protections(config, &address)?;
    let listener = Listener::bind(&address)?;
    let door = Arc::new((acceptor, Credentials::new((identity, 0, Default::default()), own)));
    let mut strangers = Strangers::new(strangers_beside(config.nodes.len()));
    Ok(async move {
        let mut handshakes = JoinSet::new();
        loop {
            let ((socket, from), door) = (listener.accept().await, door.clone());
            let answer =
                async move { door.1.answer_probe(&mut door.0.secure(socket).await?).await };
            strangers.seat(from.ip(), || handshakes.spawn(timeout(PATIENCE, answer))).await;
            while handshakes.try_join_next().is_some() {}
        }
    })
}

fn address_of(config: &Config, node: NodeId) -> Result<String> {
    mesh_addresses(config)?.remove(&node).with_context(|| format!("{node} is not configured"))
}
