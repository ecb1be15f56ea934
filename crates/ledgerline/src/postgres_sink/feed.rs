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
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use super::failures::{MustLoad, Passing};
use super::room::Room;
use super::witnesses::Witness;

const WAIT_MS: u64 = 1000;
const PAGE_RECORDS: u64 = 10_000;
/// Each takes about 1 MiB.
const PAGES_AT_ONCE: usize = 64;
/// A node that is silent for this long is left for the next. A page may take longer on a slow link.
const NODE_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// After so many failures the nodes are looked up again, as a reconfiguration may have replaced them.
pub(super) const FAILURES_PER_LOOK: usize = 10;

/// A place in one partition.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The next offset to read, or `None` for the oldest.
    pub offset: Option<u64>,
    /// How many of the partition's changes have been taken. Of markers, at least so many have.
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
    /// The last record that was taken.
    #[serde(default)]
    pub witness: Option<Witness>,
}

impl Cursor {
    /// Goes back to the oldest record if the offset may just have been a bad estimate.
    fn give_up_offset(&mut self, why: String) -> Result<(), MustLoad> {
        let may_search = self.is_estimate && self.is_fresh;
        (self.offset, self.is_fresh) = (None, false);
        may_search.then_some(()).ok_or(MustLoad(why))
    }

    fn take_through(&mut self, offset: u64, epoch: Epoch, value: &RawValue) {
        self.offset = Some(offset + 1);
        self.is_estimate = false;
        self.witness = Some(Witness::new(offset, epoch, value));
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
    /// Whether there was no such row before those epochs.
    pub is_new: bool,
}

/// What a partition has at one offset.
#[derive(PartialEq)]
pub(super) enum Found {
    Record(Witness),
    /// By retention.
    Deleted,
    Nothing,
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
    pub store: CheckpointStore,
    pub ledger: u64,
    /// The topic's name.
    pub markers: String,
    /// Whether the nodes hold the topics.
    pub is_native: bool,
    pages: Semaphore,
    /// It is made anew after a failure, in case a token or a certificate has been renewed.
    client: Mutex<Option<reqwest::Client>>,
    /// Counts the nodes that have failed, and so says which to ask.
    turn: AtomicUsize,
}

impl Feed {
    pub fn new(identity: &Identity, config: &Config, store: CheckpointStore) -> Feed {
        Feed {
            config: Mutex::new(identity.configure(config).into()),
            store,
            ledger: identity.ledger,
            markers: format!("{}.epochs", identity.application),
            is_native: identity.kafka.is_none(),
            pages: Semaphore::new(PAGES_AT_ONCE),
            client: Mutex::default(),
            turn: AtomicUsize::default(),
        }
    }

    /// Waits a little for markers of epochs `after` this one. Returns the last of those that have come, or
    /// the first with which they have `most_changes`, and how many that makes.
    pub async fn next_marker(
        &self,
        cursor: &mut Cursor,
        after: Epoch,
        most_changes: u64,
    ) -> Result<Option<(Marker, u64)>> {
        let body = self.read((&self.markers, 0), cursor, PAGE_RECORDS).await?;
        let page: Page<&RawValue> = parse(&body, &self.markers)?;
        cursor.pass(&page)?;
        let count_before = cursor.count;
        let mut changes = 0;
        let mut last: Option<Marker> = None;
        for Record { offset, value, .. } in page.records {
            let marker: Marker = parse(value.get(), &self.markers)?;
            if marker.epoch <= last.as_ref().map_or(after, |last| last.epoch) {
                continue;
            }
            changes += marker.event_count;
            cursor.count += 1;
            cursor.take_through(offset, marker.epoch, value);
            last = Some(marker);
            if changes >= most_changes {
                break;
            }
        }
        Ok(last.map(|marker| (marker, cursor.count - count_before)))
    }

    /// Reads on until a partition has had `count` changes, which are those `after` one epoch and
    /// `through` another. Returns each key's last.
    pub async fn last_changes(
        &self,
        (table, partition): (&str, u32),
        cursor: &mut Cursor,
        (after, through): (Epoch, Epoch),
        (count, room): (u64, &Room),
    ) -> Result<Vec<LastChange>> {
        let topic = topic_of(table);
        let mut last = HashMap::<String, LastChange>::new();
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
            for Record { offset, key, value: whole } in page.records {
                let value: Change = parse(payload(whole, &topic)?, &topic)?;
                if value.source.epoch <= after {
                    continue;
                }
                if value.source.epoch > through {
                    cursor.give_up_offset(lack())?;
                    cursor.count = count_before;
                    break;
                }
                let row = value.after.or(value.before).context("a change has no row")?.to_owned();
                let key = payload(key, &topic)?;
                let bytes = key.len() + row.get().len();
                let is_new = last.get(key).map_or(value.before.is_none(), |earlier| earlier.is_new);
                let change = LastChange { row, is_deleted: value.after.is_none(), is_new };
                let replaced = last.insert(key.to_owned(), change);
                let freed = replaced.map_or(0, |old| key.len() + old.row.get().len());
                room.take(bytes.saturating_sub(freed))?;
                cursor.count += 1;
                if cursor.count == count {
                    cursor.take_through(offset, value.source.epoch, whole);
                    break;
                }
            }
        }
        Ok(last.into_values().collect())
    }

    pub async fn record_at(&self, (topic, partition): (&str, u32), offset: u64) -> Result<Found> {
        let body = match self.ask((topic, partition), &format!("limit=1&offset={offset}")).await? {
            (StatusCode::OK, body) => body,
            (StatusCode::GONE, _) => return Ok(Found::Deleted),
            _ => return Ok(Found::Nothing),
        };
        let page: Page<&RawValue> = parse(&body, topic)?;
        let Some(&Record { value, .. }) =
            page.records.first().filter(|first| first.offset == offset)
        else {
            return Ok(Found::Nothing);
        };
        let epoch = match topic == self.markers {
            true => parse::<Marker>(value.get(), topic)?.epoch,
            false => parse::<Change>(payload(value, topic)?, topic)?.source.epoch,
        };
        Ok(Found::Record(Witness::new(offset, epoch, value)))
    }

    /// The page at a cursor.
    async fn read(&self, place: (&str, u32), cursor: &mut Cursor, limit: u64) -> Result<String> {
        loop {
            let mut query = format!("wait_ms={WAIT_MS}&limit={}", limit.min(PAGE_RECORDS));
            query.extend(cursor.offset.map(|offset| format!("&offset={offset}")));
            query.extend(cursor.history.map(|history| format!("&history={history}")));
            let (status, body) = self.ask(place, &query).await?;
            if status == StatusCode::OK {
                return Ok(body);
            }
            cursor.give_up_offset(format!("cannot go on in {}: {}", place.0, body.trim()))?;
        }
    }

    /// Asks one node after another, until one has a page, lacks that offset, or refuses.
    async fn ask(
        &self,
        (topic, partition): (&str, u32),
        query: &str,
    ) -> Result<(StatusCode, String)> {
        let _place = self.pages.acquire().await?;
        loop {
            let turn = self.failures();
            let config = self.config().await;
            let node = &config.nodes[turn % config.nodes.len()];
            let base = config.security.url(&node.http);
            let url = format!("{base}/v1/outputs/{topic}/partitions/{partition}/records?{query}");
            let (client, is_new) = self.client(&config).await?;
            let answer = async {
                let response = client.get(url).send().await?;
                Ok::<_, reqwest::Error>((response.status(), response.text().await?))
            };
            let problem = match answer.await {
                Ok(answer @ (StatusCode::OK | StatusCode::GONE | StatusCode::CONFLICT, _)) => {
                    return Ok(answer);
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
                if (turn + 1).is_multiple_of(FAILURES_PER_LOOK) {
                    self.look_up_nodes().await?;
                }
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// How often a node has failed to answer.
    pub fn failures(&self) -> usize {
        self.turn.load(Relaxed)
    }

    pub async fn config(&self) -> Arc<Config> {
        self.config.lock().await.clone()
    }

    /// Takes the nodes that the store names, if it answers.
    pub async fn look_up_nodes(&self) -> Result<()> {
        if let Ok(Ok(now)) = timeout(NODE_PATIENCE, self.store.current_identity()).await {
            ensure!(now.ledger == self.ledger, Passing("the store holds another ledger now"));
            let mut config = self.config.lock().await;
            *config = now.configure(&config).into();
        }
        Ok(())
    }

    /// A client with the present token and certificate.
    pub fn new_client(&self, config: &Config) -> Result<reqwest::Client> {
        let client = config.security.client(Role::Read)?.default_headers(addressed_to(self.ledger));
        Ok(client.read_timeout(NODE_PATIENCE).build()?)
    }

    /// The client, and whether it has just been made.
    async fn client(&self, config: &Config) -> Result<(reqwest::Client, bool)> {
        let mut kept = self.client.lock().await;
        if let Some(client) = &*kept {
            return Ok((client.clone(), false));
        }
        Ok((kept.insert(self.new_client(config)?).clone(), true))
    }
}

pub(super) fn topic_of(table: &str) -> String {
    format!("{table}.changes")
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
