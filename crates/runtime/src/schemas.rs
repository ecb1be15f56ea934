//! Looking up schemas for a replica, until the registry answers or the replica ends.
//!
//! No answer of a registry tells an id that was never given out from one that it has yet to hear of, or has
//! lost for a while. So its denial rejects no event, unless an operator has named that id.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::SchemaRegistryConfig;
use ledgerline_engine::Input;
use ledgerline_protocol::LaneId;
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
/// A look-up ends after so long a denial, and producers of that id are then refused and no longer put off.
const LONG_DENIAL: Duration = Duration::from_secs(90);
/// They are refused for only so long after the registry last said so. Their next batch has it asked again.
const DENIAL_IS_FRESH: Duration = Duration::from_secs(3);
/// So many denials are remembered, each for so long after it was last repeated.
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
    denials: Mutex<BTreeMap<u32, Denial>>,
    store: CheckpointStore,
    inputs: Inputs,
    ended: CancellationToken,
}

/// When the registry began to deny an id, and when it last did.
#[derive(Clone, Copy)]
struct Denial {
    since: Instant,
    latest: Instant,
}

impl SchemaFinder {
    pub fn new(
        (config, is_disputed): (Option<SchemaRegistryConfig>, bool),
        check: Option<RegistryCheck>,
        store: CheckpointStore,
        inputs: Inputs,
        troubles: &SchemaTroubles,
    ) -> SchemaFinder {
        let shared = Arc::new(Shared {
            config,
            is_disputed,
            check,
            client: Mutex::default(),
            turns: Semaphore::new(AT_ONCE),
            failures: Mutex::default(),
            denials: Mutex::default(),
            store,
            inputs,
            ended: CancellationToken::new(),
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
    /// Returns whether the look-up has ended. `denied_since` is when it first met a denial.
    async fn take_turn(&self, lane: LaneId, id: u32, denied_since: &mut Option<Instant>) -> bool {
        let _turn = self.turns.acquire().await;
        match self.ask(id).await {
            Ok(Found::Missing(why)) => {
                self.note_denial(id);
                let has_ended =
                    denied_since.get_or_insert_with(Instant::now).elapsed() >= LONG_DENIAL;
                if has_ended {
                    self.failures.lock().remove(&(id, lane));
                    self.inputs.send(Input::SchemaUnsettled { lane, id });
                } else {
                    let advice = format!(
                        "{why}. Register it with that id, or have its events rejected with \
                         `reject-schemas --ids {id}`"
                    );
                    self.failures.lock().insert((id, lane), advice);
                }
                sleep(AFTER_ANSWER).await;
                has_ended
            }
            Ok(Found::Settled(resolution)) => {
                self.denials.lock().remove(&id);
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

    fn note_denial(&self, id: u32) {
        let mut denials = self.denials.lock();
        if denials.len() >= MOST_DENIED {
            denials.clear();
        }
        let now = Instant::now();
        let standing = denials.get(&id).filter(|denial| denial.latest.elapsed() < DENIAL_LASTS);
        let since = standing.map_or(now, |denial| denial.since);
        denials.insert(id, Denial { since, latest: now });
    }

    /// Whether an operator has said that the id names no schema. No registry gives out 0.
    async fn is_unknown(&self, id: u32) -> Result<bool> {
        if id == 0 {
            return Ok(true);
        }
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        let named = self.store.unknown_schemas().await?;
        Ok(named.iter().any(|word| word.ids.contains(&id) && now_ms < word.until_ms.into()))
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
        let found = match client.look_up(id).await? {
            Found::Missing(why) if self.is_unknown(id).await? => Found::Settled(Err(why)),
            found => found,
        };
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
    /// Whether the registry has denied this id for long, and has just done so again.
    pub fn is_denied(&self, id: u32) -> bool {
        let denial =
            self.0.lock().upgrade().and_then(|shared| shared.denials.lock().get(&id).copied());
        denial.is_some_and(|Denial { since, latest }| {
            latest - since >= LONG_DENIAL && latest.elapsed() < DENIAL_IS_FRESH
        })
    }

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
    use ledgerline_checkpoints::UnknownSchemas;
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

    fn store_in(folder: &tempfile::TempDir) -> CheckpointStore {
        let at = serde_json::json!({"url": folder.path()});
        CheckpointStore::open(&serde_json::from_value(at).unwrap()).unwrap()
    }

    #[tokio::test]
    async fn no_id_counts_as_missing_while_the_nodes_files_name_different_registries() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, DENY));
        let config = SchemaRegistryConfig { url, ..SchemaRegistryConfig::default() };
        let (troubles, (inputs, _queue)) = (SchemaTroubles::default(), Inputs::new());
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder);
        let finder = SchemaFinder::new((Some(config), true), None, store, inputs, &troubles);
        assert!(!finder.0.take_turn(LaneId(0), 0, &mut None).await);
        assert!(troubles.alert("node").unwrap().message.contains("different registries"));
    }

    #[tokio::test]
    async fn no_schema_is_taken_from_a_registry_that_the_ledger_has_just_left() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, GIVE));
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder);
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
        let finder =
            SchemaFinder::new((Some(config), false), check, store.clone(), inputs, &troubles);
        assert!(finder.0.take_turn(LaneId(0), 1, &mut None).await);
        store.update_settings(|_| second.clone()).await.unwrap();
        assert!(!finder.0.take_turn(LaneId(0), 2, &mut None).await);
    }

    #[tokio::test]
    async fn a_denial_rejects_no_event_however_long_it_lasts_unless_an_operator_names_the_id() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(answer_every_id(listener, DENY));
        let config = serde_json::from_value(serde_json::json!({"url": url})).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder);
        let troubles = SchemaTroubles::default();
        let (inputs, queue) = Inputs::new();
        let finder =
            SchemaFinder::new((Some(config), false), None, store.clone(), inputs, &troubles);
        let long_ago = Instant::now() - LONG_DENIAL;

        for id in [7, 1 << 30] {
            assert!(!finder.0.take_turn(LaneId(0), id, &mut None).await);
            assert!(troubles.alert("node").unwrap().message.contains(&format!("--ids {id}")));
            assert!(!troubles.is_denied(id));
            finder.0.denials.lock().get_mut(&id).unwrap().since = long_ago;
            assert!(finder.0.take_turn(LaneId(0), id, &mut Some(long_ago)).await);
            assert!(matches!(queue.try_recv(), Ok(Ok(Input::SchemaUnsettled { .. }))));
            assert!(troubles.is_denied(id));
        }

        for (ids, until_ms) in [(7..8, u64::MAX), (8..9, 1)] {
            store.add_unknown_schemas(UnknownSchemas { ids, until_ms }, 0).await.unwrap();
        }
        assert!(finder.0.take_turn(LaneId(0), 7, &mut None).await);
        assert!(matches!(queue.try_recv(), Ok(Ok(Input::Schema { resolution: Err(_), .. }))));
        assert!(troubles.alert("node").is_none() && !troubles.is_denied(7));
        assert!(!finder.0.take_turn(LaneId(0), 8, &mut None).await, "that word has lapsed");
    }
}
