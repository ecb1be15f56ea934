//! Reading the change feed over HTTP, which every kind of ledger offers on every node.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_config::security::Role;
use ledgerline_protocol::Epoch;
use ledgerline_runtime::status::addressed_to;
use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::Mutex;
use tokio::time::timeout;

const WAIT_MS: u64 = 1000;
/// A node that takes this long is left for the next.
const NODE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// After so many failures the nodes are looked up again, as a reconfiguration may have replaced them.
const FAILURES_PER_LOOK: usize = 10;

/// A place in one partition.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The next offset to read, or `None` for the oldest.
    pub offset: Option<u64>,
    /// How many of the partition's changes have been taken.
    pub count: u64,
}

#[derive(Deserialize)]
pub(super) struct Marker {
    pub epoch: Epoch,
    pub version: u32,
    event_count: u64,
    pub data_collections: Vec<Collection>,
}

#[derive(Deserialize)]
pub(super) struct Collection {
    pub data_collection: String,
    pub interruptions: u32,
    pub counts: Vec<u64>,
}

/// What some epochs have left of one row.
pub(super) struct LastChange {
    /// The row as it is now, or else as it was last.
    pub row: Box<RawValue>,
    pub is_deleted: bool,
}

#[derive(Deserialize)]
struct Page<'a, Value> {
    #[serde(borrow)]
    records: Vec<Record<'a, Value>>,
    next_offset: u64,
}

#[derive(Deserialize)]
struct Record<'a, Value> {
    offset: u64,
    #[serde(borrow)]
    key: &'a RawValue,
    value: Value,
}

#[derive(Deserialize)]
struct Change<'a> {
    #[serde(borrow)]
    before: Option<&'a RawValue>,
    #[serde(borrow)]
    after: Option<&'a RawValue>,
    source: Source,
}

#[derive(Deserialize)]
struct Source {
    epoch: Epoch,
}

pub(super) struct Feed {
    /// With the nodes that the `store` named last.
    config: Mutex<Arc<Config>>,
    store: CheckpointStore,
    ledger: u64,
    markers: String,
    /// It is made anew after a failure, in case a token or a certificate has been renewed.
    client: Mutex<Option<reqwest::Client>>,
    /// Counts the nodes that have failed, and so says which to ask.
    turn: AtomicUsize,
}

impl Feed {
    pub fn new(identity: &Identity, config: &Config, store: CheckpointStore) -> Feed {
        let (markers, (client, turn)) =
            (format!("{}.epochs", identity.application), Default::default());
        let config = Mutex::new(identity.configure(config).into());
        Feed { config, store, ledger: identity.ledger, markers, client, turn }
    }

    /// Waits for markers of epochs `after` this one, and returns the last of those that have come, or
    /// the first with which they have `most_changes`.
    pub async fn next_marker(
        &self,
        cursor: &mut Cursor,
        after: Epoch,
        most_changes: u64,
    ) -> Result<Marker> {
        loop {
            let body = self.read((&self.markers, 0), cursor.offset, 10_000).await?;
            let page: Page<Marker> = parse(&body, &self.markers)?;
            let (mut changes, mut last) = (0, None);
            cursor.offset = Some(page.next_offset);
            for Record { offset, value, .. } in
                page.records.into_iter().filter(|it| it.value.epoch > after)
            {
                changes += value.event_count;
                (cursor.offset, last) = (Some(offset + 1), Some(value));
                if changes >= most_changes {
                    break;
                }
            }
            if let Some(marker) = last {
                return Ok(marker);
            }
        }
    }

    /// Reads on until a partition has had `count` changes, which are those `after` one epoch and
    /// `through` another. Returns each key's last.
    pub async fn last_changes(
        &self,
        (table, partition): (&str, u32),
        cursor: &mut Cursor,
        (after, through): (Epoch, Epoch),
        count: u64,
    ) -> Result<Vec<LastChange>> {
        let (topic, mut last) = (format!("{table}.changes"), HashMap::new());
        while cursor.count < count {
            let body = self.read((&topic, partition), cursor.offset, count - cursor.count).await?;
            let page: Page<&RawValue> = parse(&body, &topic)?;
            cursor.offset = Some(page.next_offset);
            for Record { key, value, .. } in page.records {
                let value: Change = parse(payload(value, &topic)?, &topic)?;
                if value.source.epoch <= after {
                    continue;
                }
                ensure!(
                    value.source.epoch <= through,
                    "partition {partition} of {topic} lacks changes up to epoch {through}; {START_OVER}"
                );
                let row = value.after.or(value.before).context("a change has no row")?.to_owned();
                last.insert(
                    payload(key, &topic)?.to_owned(),
                    LastChange { row, is_deleted: value.after.is_none() },
                );
                cursor.count += 1;
            }
        }
        Ok(last.into_values().collect())
    }

    /// Asks one node after another, until one answers or refuses.
    async fn read(
        &self,
        (topic, partition): (&str, u32),
        offset: Option<u64>,
        limit: u64,
    ) -> Result<String> {
        let offset = offset.map(|it| format!("&offset={it}")).unwrap_or_default();
        let query = format!("wait_ms={WAIT_MS}&limit={}{offset}", limit.min(10_000));
        loop {
            let (turn, config) = (self.turn.load(Relaxed), self.config.lock().await.clone());
            let node = &config.nodes[turn % config.nodes.len()];
            let base = config.security.url(&node.http);
            let url = format!("{base}/v1/outputs/{topic}/partitions/{partition}/records?{query}");
            let (client, is_new) = self.client(&config).await?;
            let answer = async {
                let response = client.get(url).send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.text().await?))
            };
            let problem = match answer.await {
                Ok((StatusCode::OK, body)) => return Ok(body),
                Ok((StatusCode::GONE, body)) => {
                    bail!("the sink is too far behind; {START_OVER}: {body}")
                }
                Ok((StatusCode::BAD_REQUEST, body)) => bail!("cannot read {topic}: {body}"),
                Ok((StatusCode::UNAUTHORIZED, body)) if is_new => {
                    bail!("{} refuses the sink: {body}", node.name)
                }
                Ok((_, body)) => body,
                Err(error) => anyhow::Error::from(error).root_cause().to_string(),
            };
            if self.turn.compare_exchange(turn, turn + 1, Relaxed, Relaxed).is_ok() {
                tracing::warn!("cannot read {topic} from {}: {problem}", node.name);
                *self.client.lock().await = None;
                if (turn + 1).is_multiple_of(FAILURES_PER_LOOK)
                    && let Ok(Ok(now)) = timeout(NODE_PATIENCE, self.store.current_identity()).await
                {
                    *self.config.lock().await = now.configure(&config).into();
                }
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// The client, and whether it has just been made.
    async fn client(&self, config: &Config) -> Result<(reqwest::Client, bool)> {
        let mut kept = self.client.lock().await;
        if let Some(client) = &*kept {
            return Ok((client.clone(), false));
        }
        let client = config.security.client(Role::Read)?.default_headers(addressed_to(self.ledger));
        Ok((kept.insert(client.timeout(NODE_PATIENCE).build()?).clone(), true))
    }
}

const START_OVER: &str = "drop the schema, and the sink will load a new snapshot";

/// A key or a value without the schema that the feed may have put around it.
fn payload<'a>(json: &'a RawValue, topic: &str) -> Result<&'a str> {
    #[derive(Deserialize)]
    struct Wrapped<'a> {
        #[serde(borrow)]
        payload: &'a RawValue,
    }
    Ok(match json.get() {
        wrapped if wrapped.starts_with(r#"{"schema":{"fields":["#) => {
            parse::<Wrapped>(wrapped, topic)?.payload.get()
        }
        plain => plain,
    })
}

fn parse<'a, T: Deserialize<'a>>(body: &'a str, topic: &str) -> Result<T> {
    serde_json::from_str(body)
        .with_context(|| format!("{topic} has a record that is not the ledger's"))
}
