//! Restores that cross versions, meet other logic, or bring timers along.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::embedded::{EmbeddedLedger, Options, StartingPoint};
use ledgerline::reconfiguration::{Activation, activate_version};
use ledgerline::{Application, Event, Keys, Rejection, Table, Timers, Transaction};
use ledgerline_backup::{Backup, Keep, Moment, Settings};
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::backup::follow;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{sleep, timeout};

const SUMS: Table<u32, Sum> = Table::new("sums", &["id"]);
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(240);

#[derive(Serialize, Deserialize)]
struct Sum {
    sum: u64,
}

/// Adds so many times `FACTOR`, and perhaps adds 1,000 times as much some seconds later.
#[derive(Serialize, Deserialize)]
struct Add<const FACTOR: u64> {
    amount: u64,
    again_in_s: Option<u64>,
}

impl<const FACTOR: u64> Event for Add<FACTOR> {
    type Output = Sum;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(SUMS, &0).timer(Timers::<Self>::of("adds"), 0);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Sum, Rejection> {
        let sum = transaction.get(SUMS, &0).map_or(0, |row| row.sum) + FACTOR * self.amount;
        transaction.put(SUMS, &0, &Sum { sum });
        if let Some(seconds) = self.again_in_s {
            let due = transaction.now() + Duration::from_secs(seconds);
            let again = Self { amount: 1000 * self.amount, again_in_s: None };
            transaction.set_timer(Timers::of("adds"), 0, due, &again);
        }
        Ok(Sum { sum })
    }
}

fn version<const FACTOR: u64>(number: u32, earlier: Option<Application>) -> Application {
    let builder = Application::builder("sums", number).table(SUMS).stream::<Add<FACTOR>>("adds", 1);
    let builder = builder.timers(Timers::<Add<FACTOR>>::of("adds"));
    earlier.into_iter().fold(builder, |builder, earlier| builder.upgrades(earlier)).build().unwrap()
}

fn both_versions() -> Application {
    version::<10>(2, Some(version::<1>(1, None)))
}

fn backup_in(site: &Path) -> CheckpointsConfig {
    CheckpointsConfig { url: site.join("backup").display().to_string(), ..Default::default() }
}

async fn eventually<T>(look: impl AsyncFn() -> Option<T>) -> T {
    let looks = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, looks).await.unwrap()
}

/// Returns the sum after the event, and its epoch.
async fn add(config: &Config, event: &'static str) -> (u64, Epoch) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("http://{}/v1/streams/adds/events", config.nodes[0].http);
    let key = rand::random::<u64>().to_string();
    let post = || client.post(&url).header("Idempotency-Key", &key).body(event).send();
    let answer = eventually(async || post().await.ok()?.error_for_status().ok()).await;
    let answer: Value = answer.json().await.unwrap();
    (answer["sum"].as_u64().unwrap(), Epoch(answer["epoch"].as_u64().unwrap()))
}

async fn sum(config: &Config) -> u64 {
    add(config, r#"{"amount":0}"#).await.0
}

/// Runs the ledger in the folder `name` for as long as `work` takes.
async fn run<T>(
    (site, name): (&Path, &str),
    application: Application,
    moment: Option<Moment>,
    work: impl AsyncFnOnce(&Config) -> T,
) -> Result<T, String> {
    let (dir, listen) = (site.join(name), Some("127.0.0.1:0".into()));
    let options = Options {
        dir,
        listen,
        memory_mib: Some(1024),
        accept_missing_events: true,
        ..Options::default()
    };
    let from = moment.map(|moment| StartingPoint::Backup(backup_in(site).into(), moment));
    let ledger =
        EmbeddedLedger::open_from(Arc::new(application), &options, from.unwrap_or_default()).await;
    let ledger = ledger.map_err(|error| format!("{error:#}"))?;
    let (config, mut done) = (ledger.config().clone(), None);
    ledger.run(Box::pin(async { done = Some(work(&config).await) })).await.unwrap();
    Ok(done.unwrap())
}

/// Follows the ledger until the backup has the last of the epochs that `work` returns.
async fn back_up(
    site: &Path,
    config: &Config,
    work: impl AsyncFnOnce() -> Vec<Epoch>,
) -> Vec<Epoch> {
    let (location, mut epochs) = (backup_in(site), Vec::new());
    let route = async |moment| Backup::open(&location).await.ok()?.route_to(moment).await.ok();
    let settings = Settings {
        keep: Keep::Unchanged,
        archive_for: Duration::ZERO,
        archive_bytes: 0,
        has_chosen_on_lease: true,
    };
    let until_done = async {
        eventually(async || route(Moment::Latest).await).await;
        epochs = work().await;
        eventually(async || route(Moment::Epoch(epochs[epochs.len() - 1])).await).await;
    };
    follow(config, &location, settings, until_done).await.unwrap();
    // With only the first checkpoint, every restore replays all of the log.
    for folder in ["backup/copies/points", "backup/points"] {
        let points = site.join(folder).read_dir().unwrap();
        let mut points = Vec::from_iter(points.map(|point| point.unwrap().path()));
        points.sort();
        points[1..].iter().for_each(|point| std::fs::remove_file(point).unwrap());
    }
    epochs
}

#[tokio::test(flavor = "multi_thread")]
async fn each_epoch_is_replayed_by_its_own_version_and_a_binary_without_that_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let site = folder.path();
    run((site, "old"), version::<1>(1, None), None, async |_| ()).await.unwrap();
    let history = async |config: &Config| {
        let work = async || {
            let before = add(config, r#"{"amount":3}"#).await.1;
            let both = Arc::new(both_versions());
            activate_version(&both, config, Activation::default(), |_| {}).await.unwrap();
            vec![before, add(config, r#"{"amount":4}"#).await.1]
        };
        back_up(site, config, work).await
    };
    let epochs = run((site, "old"), both_versions(), None, history).await.unwrap();
    let [before, after] = [0, 1].map(|index| Some(Moment::Epoch(epochs[index])));

    assert_eq!(run((site, "a"), both_versions(), after, sum).await, Ok(43));
    let add_one = async |config: &Config| add(config, r#"{"amount":1}"#).await.0;
    assert_eq!(run((site, "b"), both_versions(), before, add_one).await, Ok(4));
    assert_eq!(run((site, "c"), version::<1>(1, None), before, sum).await, Ok(3));
    for (binary, lacked) in [(version::<1>(1, None), 2), (version::<10>(2, None), 1)] {
        let refusal = run((site, "d"), binary, after, sum).await.unwrap_err();
        assert!(refusal.contains(&format!("needs version {lacked}")), "{refusal}");
    }
    let other = Application::builder("other", 1).table(SUMS).stream::<Add<1>>("adds", 1);
    let refusal = run((site, "d"), other.build().unwrap(), after, sum).await.unwrap_err();
    assert!(refusal.contains("the application `sums`") && !site.join("d").exists(), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_would_change_an_answer_restores_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let site = folder.path();
    let history = async |config: &Config| {
        back_up(site, config, async || vec![add(config, r#"{"amount":3}"#).await.1]).await[0]
    };
    let epoch = run((site, "old"), version::<1>(1, None), None, history).await.unwrap();
    let refusal = run((site, "new"), version::<2>(1, None), Some(Moment::Latest), sum).await;
    let refusal = refusal.unwrap_err();
    assert!(refusal.contains(&format!("epoch {epoch} gives other results")), "{refusal}");
    assert!(refusal.contains("were run by build ") && !site.join("new").exists(), "{refusal}");
    assert!(refusal.contains("`--epoch` then restores any moment before it"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timer_that_was_set_before_the_moment_fires_once_in_the_restored_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let site = folder.path();
    let fired = async |config: &Config| {
        eventually(async || Some(sum(config).await).filter(|&it| it > 2)).await
    };
    let history = async |config: &Config| {
        let work = async || {
            let set = add(config, r#"{"amount":2,"again_in_s":1}"#).await.1;
            fired(config).await;
            vec![set, add(config, r#"{"amount":0}"#).await.1]
        };
        back_up(site, config, work).await
    };
    for epoch in run((site, "old"), version::<1>(1, None), None, history).await.unwrap() {
        let (name, moment) = (epoch.to_string(), Some(Moment::Epoch(epoch)));
        assert_eq!(run((site, &name), version::<1>(1, None), moment, fired).await, Ok(2002));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_restore_of_one_backup_begins_a_history_of_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let site = folder.path();
    let one_event = async |config: &Config| {
        back_up(site, config, async || vec![add(config, r#"{"amount":3}"#).await.1]).await
    };
    let epoch = run((site, "old"), version::<1>(1, None), None, one_event).await.unwrap()[0];
    let history = async |config: &Config| {
        let store = ledgerline_checkpoints::CheckpointStore::open(&config.checkpoints).unwrap();
        store.histories().await.unwrap().current
    };
    let moment = Some(Moment::Epoch(epoch));
    let first = run((site, "a"), version::<1>(1, None), moment, history).await.unwrap();
    let second = run((site, "b"), version::<1>(1, None), moment, history).await.unwrap();
    assert!(0 < first && first < second, "{first}, {second}");
    std::fs::remove_file(site.join("b/checkpoints/answers/reruns.json")).unwrap();
    assert_eq!(run((site, "b"), version::<1>(1, None), None, history).await, Ok(second));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_starts_from_an_export_keeps_its_version() {
    use ledgerline::snapshot::{Format, export_running};
    let folder = tempfile::tempdir().unwrap();
    let (site, out) = (folder.path(), folder.path().join("export"));
    let history = async |config: &Config| {
        add(config, r#"{"amount":3}"#).await;
        export_running(both_versions().into(), config, &out, Format::Csv).await.unwrap();
    };
    run((site, "old"), version::<1>(1, None), None, history).await.unwrap();

    let (dir, listen, from) = (site.join("new"), Some("127.0.0.1:0".into()), Some(out));
    let options = Options {
        dir,
        listen,
        from,
        tables_only: true,
        memory_mib: Some(1024),
        ..Options::default()
    };
    drop(EmbeddedLedger::open(both_versions().into(), &options).await.unwrap());
    let add_one = async |config: &Config| add(config, r#"{"amount":1}"#).await.0;
    assert_eq!(run((site, "new"), both_versions(), None, add_one).await, Ok(4));
}
