//! Looking up schemas for a replica, until the registry answers or the replica ends.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_config::SchemaRegistryConfig;
use ledgerline_engine::Input;
use ledgerline_protocol::LaneId;
use ledgerline_protocol::schemas::LIKELY_IDS;
use ledgerline_registry::{Found, Registry};
use ledgerline_support::{Alert, Inputs};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::settings::RegistryCheck;

/// A node has this many look-ups under way, and each keeps its turn for a while after its answer or
/// its failure. So strangers' ids cost a registry at most 800 look-ups a second from a node.
const AT_ONCE: usize = 8;
const AFTER_ANSWER: Duration = Duration::from_millis(10);
const AFTER_FAILURE: Duration = Duration::from_millis(500);
/// A registry's server may lag behind the one that gave a producer its id. So it must deny an id for this
/// long without a break. Later events with that id then wait for less.
const DENIAL: Duration = Duration::from_secs(90);
/// So many such ids are remembered, each for so long after its last denial. It may yet be given out.
const MOST_DENIED: usize = 4096;
const DENIAL_LASTS: Duration = Duration::from_secs(600);
const AFTER_DENIAL: Duration = Duration::from_secs(1);

pub(crate) struct SchemaFinder(Arc<Shared>);

/// Where a node's status finds the running replica's look-ups.
#[derive(Default)]
pub(crate) struct SchemaTroubles(Mutex<Weak<Shared>>);

struct Shared {
    config: Option<SchemaRegistryConfig>,
    /// Whether some node's file names another registry, which may have the schemas that this one lacks.
    is_disputed: bool,
    check: Option<RegistryCheck>,
    /// It is made anew after a failure, which takes up renewed certificates.
    client: Mutex<Option<Arc<Registry>>>,
    turns: Semaphore,
    /// The last failure of each look-up that is still open.
    failures: Mutex<BTreeMap<(u32, LaneId), String>>,
    /// The ids that the registry has denied for long enough, and when it last did.
    denied: Mutex<BTreeMap<u32, Instant>>,
    inputs: Inputs,
    ended: CancellationToken,
}

impl SchemaFinder {
    pub fn new(
        (config, is_disputed): (Option<SchemaRegistryConfig>, bool),
        check: Option<RegistryCheck>,
        inputs: Inputs,
        troubles: &SchemaTroubles,
    ) -> SchemaFinder {
        let ((client, failures, denied, ended), turns) =
            (Default::default(), Semaphore::new(AT_ONCE));
        let shared = Arc::new(Shared {
            config,
            is_disputed,
            check,
            client,
            turns,
            failures,
            denied,
            inputs,
            ended,
        });
        *troubles.0.lock() = Arc::downgrade(&shared);
        SchemaFinder(shared)
    }

    pub fn look_up(&self, lane: LaneId, id: u32, after: Duration) {
        let shared = self.0.clone();
        tokio::spawn(self.0.ended.clone().run_until_cancelled_owned(async move {
            sleep(after).await;
            let mut denied_since = None;
            while !shared.take_turn(lane, id, &mut denied_since).await {
                if denied_since.is_some() {
                    sleep(AFTER_DENIAL).await;
                }
            }
        }));
    }
}

impl Drop for SchemaFinder {
    fn drop(&mut self) {
        self.0.ended.cancel();
    }
}

impl Shared {
    /// Returns whether the replica has its answer.
    async fn take_turn(&self, lane: LaneId, id: u32, denied_since: &mut Option<Instant>) -> bool {
        let _turn = self.turns.acquire().await;
        match self.ask(id).await {
            Ok(Found::Missing(why)) if !self.believes_denial(id, denied_since) => {
                let why = format!("{why}. If it goes on saying so, those events are rejected");
                self.failures.lock().insert((id, lane), why);
                sleep(AFTER_ANSWER).await;
                false
            }
            Ok(found) => {
                let resolution = match found {
                    Found::Settled(resolution) => {
                        self.denied.lock().remove(&id);
                        resolution
                    }
                    Found::Missing(why) => Err(why),
                };
                self.failures.lock().remove(&(id, lane));
                self.inputs.send(Input::Schema { lane, id, resolution });
                sleep(AFTER_ANSWER).await;
                true
            }
            Err(error) => {
                *denied_since = None;
                if self.failures.lock().is_empty() {
                    tracing::warn!("events wait for schema {id}: {error:#}");
                }
                self.failures.lock().insert((id, lane), format!("{error:#}"));
                *self.client.lock() = None;
                sleep(AFTER_FAILURE).await;
                false
            }
        }
    }

    fn believes_denial(&self, id: u32, since: &mut Option<Instant>) -> bool {
        let mut denied = self.denied.lock();
        let since = *since.get_or_insert_with(Instant::now);
        let stands = denied.get(&id).is_some_and(|last| last.elapsed() < DENIAL_LASTS);
        // The wait grows back while no id is rejected, so strays take only a small share of the time.
        let patience = denied.values().max().filter(|_| stands).map_or(DENIAL, |latest| {
            let quiet_s = since.saturating_duration_since(*latest).as_secs();
            Duration::from_secs(quiet_s * DENIAL.as_secs() / DENIAL_LASTS.as_secs())
        });
        let is_believed = since.elapsed() >= patience;
        if is_believed {
            if denied.len() >= MOST_DENIED {
                denied.clear();
            }
            denied.insert(id, Instant::now());
        }
        is_believed || !LIKELY_IDS.contains(&id)
    }

    async fn ask(&self, id: u32) -> Result<Found> {
        let config = self
            .config
            .as_ref()
            .context("it is not settled which [schema_registry] to ask; run `settings apply`")?;
        let client = match &mut *self.client.lock() {
            Some(client) => client.clone(),
            none => none.insert(Arc::new(Registry::new(config)?)).clone(),
        };
        let found = client.look_up(id).await?;
        anyhow::ensure!(
            matches!(found, Found::Settled(Ok(_))) || !self.is_disputed,
            "{} does not give it, and the nodes' files name different registries; run `settings \
             apply` with the right file",
            config.url
        );
        if let Some(check) = self.check.as_ref().filter(|_| matches!(found, Found::Settled(_))) {
            check.confirm().await?;
        }
        Ok(found)
    }
}

impl SchemaTroubles {
    pub fn alert(&self, node: &str) -> Option<Alert> {
        let shared = self.0.lock().upgrade()?;
        let failures = shared.failures.lock();
        let ((id, _), error) = failures.first_key_value()?;
        Some(Alert {
            kind: "schema_awaited".into(),
            subject: node.into(),
            message: format!(
                "{node} cannot look up schema {id}, so partitions wait at their first event that \
                 needs it. They go on by themselves once it can: {error}"
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_checkpoints::CheckpointStore;
    use ledgerline_config::SettingsRecord;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    use super::*;

    const DENY: &[u8] = b"HTTP/1.1 404 -\r\nconnection: close\r\n\r\n{\"error_code\":40403}";
    const GIVE: &[u8] = b"HTTP/1.1 200 -\r\nconnection: close\r\n\r\n{\"schema\":\"\\\"int\\\"\"}";

    async fn answer_every_id(listener: tokio::net::TcpListener, answer: &[u8]) {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut socket).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            socket.write_all(answer).await.unwrap();
        }
    }

    #[tokio::test]
    async fn no_id_counts_as_missing_while_the_nodes_files_name_different_registries() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, DENY));
        let config = SchemaRegistryConfig { url, ..SchemaRegistryConfig::default() };
        let (troubles, (inputs, _queue)) = (SchemaTroubles::default(), Inputs::new());
        let finder = SchemaFinder::new((Some(config), true), None, inputs, &troubles);
        assert!(!finder.0.take_turn(LaneId(0), 1 << 30, &mut None).await);
        assert!(troubles.alert("node").unwrap().message.contains("different registries"));
    }

    #[tokio::test]
    async fn no_schema_is_taken_from_a_registry_that_the_ledger_has_just_left() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, GIVE));
        let folder = tempfile::tempdir().unwrap();
        let at = serde_json::json!({"url": folder.path()});
        let store = CheckpointStore::open(&serde_json::from_value(at).unwrap()).unwrap();
        let [first, second] = [&url, "http://second"].map(|url| {
            let settings = serde_json::json!({
                "retention_seconds": 1, "idempotency_window_s": 1, "schema_registry": url,
                "allow_event_loss_on_power_cut": false, "allow_event_loss_by_skipped_markers": false,
            });
            SettingsRecord::provisional(serde_json::from_value(settings).unwrap())
        });
        store.update_settings(|_| first.clone()).await.unwrap();
        let check = RegistryCheck::of(&first, &second.current, &store);
        let config = SchemaRegistryConfig { url, ..SchemaRegistryConfig::default() };
        let (troubles, (inputs, _queue)) = (SchemaTroubles::default(), Inputs::new());
        let finder = SchemaFinder::new((Some(config), false), check, inputs, &troubles);
        assert!(finder.0.take_turn(LaneId(0), 1, &mut None).await);
        store.update_settings(|_| second.clone()).await.unwrap();
        assert!(!finder.0.take_turn(LaneId(0), 2, &mut None).await);
    }

    #[test]
    fn the_wait_for_an_id_that_was_rejected_grows_back() {
        let (troubles, (inputs, _queue)) = (SchemaTroubles::default(), Inputs::new());
        let finder = SchemaFinder::new((None, false), None, inputs, &troubles);
        finder.0.denied.lock().insert(7, Instant::now() - DENIAL_LASTS / 2);
        let mut since = None;
        assert!(!finder.0.believes_denial(7, &mut since));
        assert!(finder.0.believes_denial(7, &mut since.map(|since| since - DENIAL / 2)));
    }

    #[tokio::test]
    async fn an_id_counts_as_missing_only_once_the_registry_has_denied_it_for_long() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, DENY));
        let config = serde_json::from_value(serde_json::json!({"url": url})).unwrap();
        let (troubles, (inputs, _queue)) = (SchemaTroubles::default(), Inputs::new());
        let finder = SchemaFinder::new((Some(config), false), None, inputs, &troubles);
        let mut denied_since = None;
        assert!(!finder.0.take_turn(LaneId(0), 7, &mut denied_since).await);
        assert!(troubles.alert("node").unwrap().message.contains("has no schema 7"));
        assert!(
            finder.0.take_turn(LaneId(0), 7, &mut denied_since.map(|since| since - DENIAL)).await
        );
        assert!(finder.0.take_turn(LaneId(1), 7, &mut None).await, "later events wait again");
        finder.0.denied.lock().insert(8, Instant::now() - DENIAL_LASTS);
        assert!(!finder.0.believes_denial(8, &mut None));
        assert!(finder.0.take_turn(LaneId(0), 1 << 30, &mut None).await);
        assert!(troubles.alert("node").is_none());
    }
}
