//! Asks every node for metadata many times a second, which shows both that it serves and who its peers are.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::messages::MetadataResponse;
use ledgerline_config::LONGEST_PAUSE;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::ownership::Claim;
use super::routes::Health;
use super::{Directions, Proxy};
use crate::line::Line;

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

/// Asks the file's nodes whenever no known node answers.
pub(super) async fn find_nodes(proxy: Arc<Proxy>) {
    let mut directions = Directions::default();
    let mut warn_at = Instant::now();
    loop {
        if !proxy.routes.borrow().has_a_node_up() {
            // A file that is being edited is no reason to forget what it said.
            let unreadable = (proxy.settings.directions)().map(|read| directions = read).err();
            let failures = ask_seeds(&proxy, &directions).await;
            if !failures.is_empty() && warn_at <= Instant::now() {
                warn_at = Instant::now() + WARN_EVERY;
                unreadable.inspect(|error| tracing::warn!("cannot read the file again: {error}"));
                for (seed, error) in failures {
                    tracing::warn!("no node at {seed}: {error}");
                }
            }
        }
        sleep(SEEDS_EVERY).await;
    }
}

/// Learns from a seed that is of the proxy's ledger. If there is none, returns what is wrong with each.
async fn ask_seeds<'a>(
    proxy: &Arc<Proxy>,
    Directions { seeds, whereabouts }: &'a Directions,
) -> Vec<(&'a String, io::Error)> {
    let ask = |seed: &'a String| async move {
        let answer = timeout(PATIENCE, async { log_in(proxy, seed).await?.metadata(true).await });
        (seed, answer.await.unwrap_or_else(|elapsed| Err(elapsed.into())))
    };
    let mut asking = FuturesUnordered::from_iter(seeds.iter().map(ask));
    let mut answers = Vec::new();
    let mut failures = Vec::new();
    while let Some((seed, outcome)) = asking.next().await {
        match outcome {
            Ok(metadata) => {
                let is_certain =
                    proxy.ownership.lock().is_certain(&Claim::of(&metadata), whereabouts);
                answers.push((seed, metadata));
                if is_certain {
                    break;
                }
            }
            Err(error) => failures.push((seed, error)),
        }
    }
    let claims = Vec::from_iter(answers.iter().map(|(_, metadata)| Claim::of(metadata)));
    proxy.ownership.lock().choose(&claims, whereabouts);
    for (seed, metadata) in answers {
        match learn(proxy, &metadata) {
            Ok(()) => return Vec::new(),
            Err(error) => failures.push((seed, error)),
        }
    }
    failures
}

/// Keeps one node's health current, until it has left the ledger.
async fn watch(proxy: Arc<Proxy>, node: u16) {
    let set = |health: Health, error: Option<&io::Error>| {
        let was_up = proxy.routes.borrow().health(node).is_up();
        proxy.routes.send_if_modified(|routes| routes.set_health(node, health));
        if was_up != health.is_up() {
            let error = error.map(tracing::field::display);
            tracing::info!(node, ?health, error, "a node's health has changed");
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
                        set(Health::Silent, None);
                    }
                    asking.await
                }
            }
        };
        let now = Instant::now();
        let outcome = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let health = match &outcome {
            Ok(()) if now > began + SILENCE => Health::Silent,
            Ok(()) if now < settles_at => Health::Up,
            Ok(()) => Health::Settled,
            Err(error) if !is_silence(error) => Health::Closed,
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
        set(health, outcome.as_ref().err());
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
    kept: &mut Option<(String, Line)>,
    wants_topics: bool,
) -> io::Result<()> {
    let mut line = match kept.take() {
        Some((dialled, line)) if dialled == address => line,
        _ => log_in(proxy, address).await?,
    };
    learn(proxy, &line.metadata(wants_topics).await?)?;
    *kept = Some((address.into(), line));
    Ok(())
}

fn learn(proxy: &Arc<Proxy>, metadata: &MetadataResponse) -> io::Result<()> {
    proxy.ownership.lock().check(Claim::of(metadata))?;
    let mut newcomers = Vec::new();
    proxy.routes.send_if_modified(|routes| {
        newcomers = routes.learn(metadata, Instant::now());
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

async fn log_in(proxy: &Proxy, address: &str) -> io::Result<Line> {
    // A probe has one response at a time. It must not wait behind the clients', or its node would seem silent.
    let mut line = Line::dial(&proxy.settings.connector, address, None).await?;
    if let Some(token) = &proxy.settings.token {
        line.log_in(token()?.expose().as_bytes()).await?;
    }
    Ok(line)
}
