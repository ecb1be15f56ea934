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
use ledgerline_support::HistoryName;
use reqwest::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::failures::{MustLoad, Passing};

const WAIT_MS: u64 = 1000;
const PAGE_RECORDS: u64 = 10_000;
/// A node that is silent for this long is left for the next. A page may take longer on a slow link.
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
    /// What the offset refers to. Earlier releases stored none.
    #[serde(default)]
    pub history: Option<HistoryName>,
    /// Whether the offset was worked out from a snapshot, and no change has been found after it yet.
    /// Records of that snapshot's epochs may then lie ahead.
    #[serde(default)]
    pub is_estimate: bool,
    /// Whether that was by this process, which has yet to search for the true offset.
    #[serde(skip)]
    pub is_fresh: bool,
}

impl Cursor {
    /// Goes back to the oldest record if the offset may just have been a bad estimate.
    fn give_up_offset(&mut self, why: String) -> Result<(), MustLoad> {
        let may_search = self.is_estimate && self.is_fresh;
        (self.offset, self.is_fresh) = (None, false);
        may_search.then_some(()).ok_or(MustLoad(why))
    }

    fn pass<Value>(&mut self, page: &Page<Value>) -> Result<(), MustLoad> {
        let is_first = page.history.history == 0 && !page.history.is_of_later_topic();
        if !self.history.map_or(is_first, |known| known == page.history) {
            return Err(MustLoad("the ledger has begun another history".into()));
        }
        (self.offset, self.history) = (Some(page.next_offset), Some(page.history));
        Ok(())
    }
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
    history: HistoryName,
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

    /// Waits a little for markers of epochs `after` this one. Returns the last of those that have come, or
    /// the first with which they have `most_changes`, and whether no more were waiting.
    pub async fn next_marker(
        &self,
        cursor: &mut Cursor,
        after: Epoch,
        most_changes: u64,
    ) -> Result<(Option<Marker>, bool)> {
        let body = self.read((&self.markers, 0), cursor, PAGE_RECORDS).await?;
        let page: Page<Marker> = parse(&body, &self.markers)?;
        let is_full = page.records.len() as u64 >= PAGE_RECORDS;
        let (mut changes, mut last) = (0, None);
        cursor.pass(&page)?;
        let mut markers = page.records.into_iter().filter(|record| record.value.epoch > after);
        for Record { offset, value, .. } in &mut markers {
            changes += value.event_count;
            (cursor.offset, cursor.is_estimate, last) = (Some(offset + 1), false, Some(value));
            if changes >= most_changes {
                break;
            }
        }
        Ok((last, !is_full && markers.next().is_none()))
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
        let (count_before, was_fresh) = (cursor.count, cursor.is_fresh);
        let lack =
            || format!("partition {partition} of {topic} lacks changes up to epoch {through}");
        while cursor.count < count {
            let limit = if cursor.is_estimate { PAGE_RECORDS } else { count - cursor.count };
            let body = self.read((&topic, partition), cursor, limit).await?;
            let page: Page<&RawValue> = parse(&body, &topic)?;
            // A search from the oldest record has come to the end, so retention has outrun the load.
            let is_searching = was_fresh && !cursor.is_fresh;
            ensure!(!is_searching || cursor.offset != Some(page.next_offset), MustLoad(lack()));
            cursor.pass(&page)?;
            for Record { offset, key, value } in page.records {
                let value: Change = parse(payload(value, &topic)?, &topic)?;
                if value.source.epoch <= after {
                    continue;
                }
                if value.source.epoch > through {
                    cursor.give_up_offset(lack())?;
                    cursor.count = count_before;
                    break;
                }
                let row = value.after.or(value.before).context("a change has no row")?.to_owned();
                last.insert(
                    payload(key, &topic)?.to_owned(),
                    LastChange { row, is_deleted: value.after.is_none() },
                );
                cursor.count += 1;
                if cursor.count == count {
                    (cursor.offset, cursor.is_estimate) = (Some(offset + 1), false);
                    break;
                }
            }
        }
        Ok(last.into_values().collect())
    }

    /// Asks one node after another, until one answers or refuses.
    async fn read(
        &self,
        (topic, partition): (&str, u32),
        cursor: &mut Cursor,
        limit: u64,
    ) -> Result<String> {
        loop {
            let mut query = format!("wait_ms={WAIT_MS}&limit={}", limit.min(PAGE_RECORDS));
            query.extend(cursor.offset.map(|offset| format!("&offset={offset}")));
            query.extend(cursor.history.map(|history| format!("&history={history}")));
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
                Ok((StatusCode::GONE | StatusCode::CONFLICT, body)) => {
                    cursor.give_up_offset(format!("cannot go on in {topic}: {}", body.trim()))?;
                    continue;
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
                    ensure!(
                        now.ledger == self.ledger,
                        Passing("the store holds another ledger now")
                    );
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
        Ok((kept.insert(client.read_timeout(NODE_PATIENCE).build()?).clone(), true))
    }
}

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
