//! A table that expires, in a real embedded ledger: its rows go, and so does the room that they took.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline::embedded::{EmbeddedLedger, Options};
use ledgerline::snapshot::{self, Format};
use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::Checkpoint;
use ledgerline_state::StateStoreReport;
use ledgerline_tables as tables;
use rand::distr::{Alphanumeric, SampleString};
use reqwest::{Client, StatusCode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const BRIEF: Table<u64, Note> =
    Table::new("brief", &["id"]).expires_after(Duration::from_millis(20));
const LASTING: Table<u64, Note> =
    Table::new("lasting", &["id"]).expires_after(Duration::from_secs(24 * 3600));

const NOTE_BYTES: u64 = 50_000;
const NOTES_PER_ROUND: u64 = 20;
const ROUNDS: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct Note {
    text: String,
}

/// Puts the texts under the ids from `first` on, and reports what was under `first` before.
#[derive(Deserialize)]
struct Write {
    lasts: bool,
    first: u64,
    texts: Vec<String>,
}

impl Write {
    fn table(&self) -> Table<u64, Note> {
        if self.lasts { LASTING } else { BRIEF }
    }
}

impl Event for Write {
    type Output = Value;

    fn declare(&self, keys: &mut Keys) {
        for (id, _) in (self.first..).zip(&self.texts) {
            keys.read_write(self.table(), &id);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Value, Rejection> {
        let before = transaction.get(self.table(), &self.first).map(|note| note.text);
        for (id, text) in (self.first..).zip(&self.texts) {
            transaction.put(self.table(), &id, &Note { text: text.clone() });
        }
        Ok(json!({"before": before}))
    }
}

fn application() -> Arc<Application> {
    let tables = Application::builder("notes", 1).table(BRIEF).table(LASTING);
    Arc::new(tables.stream::<Write>("writes", 1).build().unwrap())
}

struct Ledger {
    client: Client,
    url: String,
    config: Config,
}

impl Ledger {
    /// Runs the ledger in `folder` for as long as `work` takes.
    async fn run(folder: &Path, work: impl AsyncFnOnce(Ledger)) {
        let (dir, from) = (folder.join("ledger"), Some(folder.join("tables")));
        let listen = Some("127.0.0.1:0".into());
        let options = Options { dir, from, listen, ..Options::default() };
        let running = EmbeddedLedger::open(application(), &options).await.unwrap();
        let (url, config) = (format!("http://{}", running.address()), running.config().clone());
        let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
        let ledger = Ledger { client: Client::builder().no_proxy().build().unwrap(), url, config };
        let work = async {
            eventually("the ledger serves", async || {
                ledger.get("/v1/tables/lasting/rows/1").await.0 == StatusCode::OK
            })
            .await;
            work(ledger).await;
            drop(stop);
        };
        tokio::join!(running.run(async { _ = stopped.await }), work).0.unwrap();
    }

    async fn get(&self, path: &str) -> (StatusCode, Value) {
        let response = self.client.get(format!("{}{path}", self.url)).send().await.unwrap();
        (response.status(), serde_json::from_slice(&response.bytes().await.unwrap()).unwrap())
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        let request = self.client.post(format!("{}{path}", self.url)).body(body.to_string());
        let response = request.send().await.unwrap().error_for_status().unwrap();
        serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
    }

    async fn write(&self, lasts: bool, first: u64, texts: &[impl Serialize]) -> Value {
        let event = json!({"lasts": lasts, "first": first, "texts": texts});
        let result = self.post("/v1/streams/writes/events", event).await;
        assert_eq!(result["status"], "applied", "{result}");
        result["before"].clone()
    }

    async fn await_expiry(&self, id: u64) {
        let path = format!("/v1/tables/brief/rows/{id}");
        eventually("a row expires", async || self.get(&path).await.0 == StatusCode::NOT_FOUND)
            .await;
    }

    /// The bytes of RocksDB, the cache and the checkpoint store.
    async fn room_taken(&self) -> [u64; 3] {
        let store = self.get("/v1/status").await.1["state_store"].take();
        let brief = &serde_json::from_value::<StateStoreReport>(store).unwrap().tables[0];
        let checkpoint_store = self.config.nodes[0].dir.join("checkpoints");
        [brief.disk_bytes, brief.cache_bytes, bytes_under(&checkpoint_store)]
    }
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Files may be collected meanwhile.
fn bytes_under(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

fn folder_with_starting_rows() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let tables = folder.path().join("tables");
    std::fs::create_dir(&tables).unwrap();
    for table in ["brief.csv", "lasting.csv"] {
        std::fs::write(tables.join(table), "id,text\n1,start\n").unwrap();
    }
    folder
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_row_is_gone_for_events_reads_and_snapshots_also_after_a_restart() {
    let folder = folder_with_starting_rows();
    Ledger::run(folder.path(), async |ledger| {
        ledger.await_expiry(1).await;
        assert_eq!(ledger.write(false, 1, &["again", "new"]).await, Value::Null);
        assert_eq!(ledger.write(true, 2, &["kept"]).await, Value::Null);
        ledger.await_expiry(2).await;
    })
    .await;
    Ledger::run(folder.path(), async |ledger| {
        assert_eq!(ledger.get("/v1/tables/brief/rows/2").await.0, StatusCode::NOT_FOUND);
        assert_eq!(ledger.write(true, 2, &["renewed"]).await, "kept");
        let out = folder.path().join("out");
        let snapshot = snapshot::export(application(), &ledger.config, &out, Format::Csv).await;
        assert_eq!(snapshot.unwrap().rows["brief"], 0);
        let lasting = std::fs::read_to_string(out.join("lasting.csv")).unwrap();
        let mut lines: Vec<_> = lasting.lines().collect();
        lines.sort_unstable();
        assert_eq!(lines, ["1,start", "2,renewed", "id,text"]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_made_from_a_checkpoint_goes_on_from_its_time() {
    let folder = folder_with_starting_rows();
    Ledger::run(folder.path(), async |ledger| {
        ledger.await_expiry(1).await;
        ledger.post("/v1/checkpoints?wait_ms=300000", Value::Null).await;
    })
    .await;
    let [old, new] = ["ledger/checkpoints", "copy"].map(|name| {
        let url = folder.path().join(name).display().to_string();
        CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() }).unwrap()
    });
    let identity = old.identity().await.unwrap().unwrap();
    let copy = || tables::copy_checkpoint(&application(), &identity.layout, &old, None, &new);
    let (rows, _) = tokio::task::block_in_place(copy).unwrap();
    new.create_ledger(&identity, &Checkpoint::genesis(&identity.layout, []), &rows).await.unwrap();
    let time = async |checkpoint_store: &CheckpointStore| {
        checkpoint_store.newest_manifest().await.unwrap().checkpoint.time()
    };
    assert!(time(&old).await.0 >= 20 && time(&new).await == time(&old).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn ever_new_rows_of_an_expiring_table_take_bounded_room_and_live_rows_stay() {
    let folder = folder_with_starting_rows();
    Ledger::run(folder.path(), async |ledger| {
        let text = |_| Alphanumeric.sample_string(&mut rand::rng(), NOTE_BYTES as usize);
        for first in (0..ROUNDS).map(|round| round * NOTES_PER_ROUND) {
            ledger.write(false, first, &Vec::from_iter((0..NOTES_PER_ROUND).map(text))).await;
            ledger.write(true, first, &["kept"]).await;
            ledger.await_expiry(first).await;
            ledger.post("/v1/checkpoints?wait_ms=300000", Value::Null).await;
        }
        let most_bytes = ROUNDS * NOTES_PER_ROUND * NOTE_BYTES / 4;
        let is_bounded = async || {
            let taken = ledger.room_taken().await;
            println!("RocksDB, the cache and the checkpoint store take {taken:?} bytes");
            // A read is an epoch, without which there would be no new checkpoint.
            ledger.await_expiry(0).await;
            ledger.post("/v1/checkpoints?wait_ms=300000", Value::Null).await;
            taken.iter().all(|&bytes| bytes < most_bytes)
        };
        eventually("a quarter of what was written is left at most", is_bounded).await;
    })
    .await;
    // After a restart, rows come from what compaction and merging have left.
    Ledger::run(folder.path(), async |ledger| {
        let out = folder.path().join("out");
        let snapshot = snapshot::export(application(), &ledger.config, &out, Format::Csv).await;
        assert_eq!(snapshot.unwrap().rows["lasting"], ROUNDS + 1);
        for first in (0..ROUNDS).map(|round| round * NOTES_PER_ROUND) {
            assert_eq!(ledger.write(true, first, &["renewed"]).await, "kept");
        }
    })
    .await;
}
