//! Asks every node for metadata many times a second, which shows both that it serves and who its peers are.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use kafka_protocol::messages::{
    ApiKey, MetadataRequest, RequestHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Encodable, Request};
use ledgerline_config::LONGEST_PAUSE;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Proxy;
use super::link::{Frames, decode_response, dial};
use super::routes::Health;
use crate::wire::text;

const INTERVAL: Duration = Duration::from_millis(25);
/// A move repeats only what is unanswered, so a false alarm is cheap.
const SILENCE: Duration = Duration::from_millis(100);
/// A new connection then escapes the old one's doubled timeouts.
const PATIENCE: Duration = Duration::from_secs(1);
const SETTLING: Duration = Duration::from_secs(10);
/// The topics show which nodes are replicas of each other. Other probes ask only for the brokers.
const TOPICS_EVERY: Duration = Duration::from_secs(1);
const SEEDS_EVERY: Duration = Duration::from_millis(250);
const WARN_EVERY: Duration = Duration::from_secs(30);
const METADATA_VERSION: i16 = 9;

/// Asks the seeds whenever no known node answers.
pub(super) async fn find_nodes(proxy: Arc<Proxy>) {
    let mut warn_at = Instant::now();
    loop {
        if !proxy.routes.borrow().has_a_node_up() {
            let ask =
                async |seed: &String| timeout(PATIENCE, ask(&proxy, seed, &mut None, true)).await?;
            let outcomes = join_all(proxy.settings.seeds.iter().map(ask)).await;
            if outcomes.iter().all(Result::is_err) && warn_at <= Instant::now() {
                warn_at = Instant::now() + WARN_EVERY;
                for (seed, outcome) in proxy.settings.seeds.iter().zip(outcomes) {
                    _ = outcome.inspect_err(|error| tracing::warn!("no node at {seed}: {error}"));
                }
            }
        }
        sleep(SEEDS_EVERY).await;
    }
}

/// Keeps one node's health current, until it has left the ledger.
async fn watch(proxy: Arc<Proxy>, node: u16) {
    let set = |health: Health| {
        let was_up = proxy.routes.borrow().health(node).is_up();
        proxy.routes.send_if_modified(|routes| routes.set_health(node, health));
        if was_up != health.is_up() {
            tracing::info!(node, ?health, "a node's health has changed");
        }
    };
    let mut connection = None;
    let [mut reacted_at, mut settles_at, mut topics_at] = [Instant::now(); 3];
    loop {
        let began = Instant::now();
        let Some(address) = proxy.routes.borrow().address(node) else { return };
        let wants_topics = topics_at <= began;
        let outcome = {
            let asking = ask(&proxy, &address, &mut connection, wants_topics);
            let mut asking = pin!(timeout(PATIENCE, asking));
            match timeout(SILENCE, &mut asking).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    if proxy.routes.borrow().health(node).is_up() {
                        set(Health::Silent);
                    }
                    asking.await
                }
            }
        };
        let now = Instant::now();
        let health = match outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(()) if now > began + SILENCE => Health::Silent,
            Ok(()) if now < settles_at => Health::Up,
            Ok(()) => Health::Settled,
            Err(error) if !is_silence(&error) => Health::Closed,
            Err(_) if now > reacted_at + LONGEST_PAUSE => Health::Lost,
            Err(_) => Health::Silent,
        };
        if connection.is_some() || health == Health::Closed {
            reacted_at = now;
        }
        if !health.is_up() {
            settles_at = now + SETTLING;
        } else if wants_topics {
            topics_at = now + TOPICS_EVERY;
        }
        set(health);
        if proxy.routes.send_if_modified(|routes| routes.forget_if_gone(node, now)) {
            return tracing::info!(node, "the node at {address} has left the ledger");
        }
        sleep_until(began + INTERVAL).await;
    }
}

fn is_silence(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable)
}

/// Learns from one node's metadata. The connection is kept only if that succeeds.
async fn ask(
    proxy: &Arc<Proxy>,
    address: &str,
    kept: &mut Option<(String, Frames)>,
    wants_topics: bool,
) -> io::Result<()> {
    let mut frames = match kept.take() {
        Some((dialled, frames)) if dialled == address => frames,
        _ => log_in(proxy, address).await?,
    };
    let request = MetadataRequest::default().with_topics((!wants_topics).then(Vec::new));
    let metadata = call(&mut frames, &request, METADATA_VERSION).await?;
    *kept = Some((address.into(), frames));
    let mut newcomers = Vec::new();
    proxy.routes.send_if_modified(|routes| {
        newcomers = routes.learn(&metadata, Instant::now());
        !newcomers.is_empty()
    });
    for node in newcomers {
        start_watching(proxy.clone(), node);
    }
    Ok(())
}

/// Clients may remember the node's port from an earlier process, so that opens at once.
fn start_watching(proxy: Arc<Proxy>, node: u16) {
    match proxy.port_of(node) {
        Ok(port) => tracing::info!(node, "serving a node at port {port}"),
        Err(error) => tracing::warn!(node, "cannot open a port for a node: {error}"),
    }
    tokio::spawn(watch(proxy, node));
}

async fn log_in(proxy: &Proxy, address: &str) -> io::Result<Frames> {
    let mut frames = dial(&proxy.settings.connector, address).await?;
    let Some(token) = &proxy.settings.token else { return Ok(frames) };
    call(&mut frames, &SaslHandshakeRequest::default().with_mechanism(text("PLAIN")), 1).await?;
    let login = format!("\0proxy\0{}", token()?.expose());
    let request = SaslAuthenticateRequest::default().with_auth_bytes(login.into());
    match call(&mut frames, &request, 1).await?.error_code {
        0 => Ok(frames),
        _ => Err(io::Error::other("it refuses this proxy's token; check [security.tokens]")),
    }
}

async fn call<R: Request>(
    frames: &mut Frames,
    request: &R,
    version: i16,
) -> io::Result<R::Response> {
    let key = ApiKey::try_from(R::KEY).expect("every request has a key");
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_client_id(Some(text("ledgerline-proxy")));
    let mut frame = BytesMut::new();
    header
        .encode(&mut frame, key.request_header_version(version))
        .and_then(|()| request.encode(&mut frame, version))
        .map_err(io::Error::other)?;
    frames.send(frame.freeze()).await?;
    let response = frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
    decode_response(response.freeze(), key, version)
}
