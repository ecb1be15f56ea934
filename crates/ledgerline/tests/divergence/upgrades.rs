//! No version or build runs that would misread a stored row.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::process::{Command, exit};

use ledgerline::reconfiguration::activate_version;
use ledgerline::{Application, ApplicationBuilder, Event, Keys, Rejection, Table, Transaction};
use ledgerline_backup::Backup;
use ledgerline_checkpoints::{CheckpointStore, Verdict};
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_local::Reaper;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64;

use crate::builds::{build, is_build, restart_as};
use crate::replay::{Embedded, wait_until};

const FIRST: &str = "hosts-first";
const RETYPED: &str = "hosts-retyped";
const STRICT: &str = "hosts-strict";
const LENIENT: &str = "hosts-lenient";
const ALONE: &str = "hosts-alone";
const OTHER_FORM: &str = "stores a column in another form";
const UNCHANGED: &str = "--application-unchanged";
const MISREAD: &str = "does not read every stored row as version 1 does";

#[derive(Serialize, Deserialize)]
struct Host<Name, Address> {
    name: Name,
    address: Option<Address>,
}

#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct CheckedName(String);

impl TryFrom<String> for CheckedName {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        if name.is_empty() && (is_build(STRICT) || is_build(ALONE)) {
            Err("it is empty")
        } else {
            Ok(Self(name))
        }
    }
}

const fn hosts<Row>() -> Table<u32, Row> {
    Table::new("hosts", &["id"])
}

/// Puts a row, and returns the one that was there.
#[derive(Deserialize)]
struct Swap<Row>(Row);

impl<Row: ledgerline::Record> Event for Swap<Row> {
    type Output = Option<Row>;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(hosts::<Row>(), &1);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Option<Row>, Rejection> {
        let old = transaction.get(hosts(), &1);
        transaction.put(hosts(), &1, &self.0);
        Ok(old)
    }
}

fn version<Row: ledgerline::Record>(number: u32) -> ApplicationBuilder {
    Application::builder("hosts", number).table(hosts::<Row>()).stream::<Swap<Row>>("swaps", 1)
}

/// The application of this executable, if it is one of the builds of these tests.
pub(crate) fn application() -> Option<Application> {
    let first = || version::<Host<String, Ipv4Addr>>(1);
    let builder = if is_build(FIRST) {
        first()
    } else if is_build(RETYPED) {
        version::<Host<String, IpAddr>>(1)
    } else if is_build(STRICT) || is_build(LENIENT) {
        version::<Host<CheckedName, Ipv4Addr>>(2).upgrades(first().build().unwrap())
    } else if is_build(ALONE) {
        version::<Host<CheckedName, Ipv4Addr>>(2)
    } else {
        return None;
    };
    Some(builder.build().unwrap())
}

fn start() -> Embedded {
    Embedded::of(|folder| build(folder, FIRST))
}

fn swap(site: &Embedded, name: &str) -> String {
    site.post("/v1/streams/swaps/events", json!({"name": name, "address": "0.1.2.3"}).to_string())
}

pub(crate) fn activate(site: &Embedded) -> Command {
    let mut activate = Command::new(&site.binary);
    activate.args(["version", "activate", "--config"]).arg(site.path("ledger/ledgerline.toml"));
    activate
}

pub fn a_build_that_stores_a_column_in_another_form_is_refused() {
    let mut site = start();
    swap(&site, "a");
    site.checkpoint();
    let refusal = restart_as(&mut site, RETYPED).unwrap_err();
    assert!(refusal.contains("has other tables or streams"), "{refusal}");
}

/// A stopped ledger with a row, whose identity lacks the hash of the stored forms, as 61cd04c's did.
fn older_ledger() -> Embedded {
    let mut site = start();
    swap(&site, "a");
    site.checkpoint();
    site.kill();
    let config = Config::load(&site.path("ledger/ledgerline.toml")).unwrap();
    let path = format!("{}/ledger.json", config.checkpoints.url);
    let mut document: serde_json::Value =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let configuration = document["content"]["identity"]["configuration"].as_object_mut().unwrap();
    configuration.remove("stored_forms").unwrap();
    document["version"] = 2.into();
    document["checksum"] = xxh3_64(document["content"].to_string().as_bytes()).into();
    fs::write(path, document.to_string()).unwrap();
    site
}

pub fn an_older_ledger_refuses_another_form_once_it_has_run() {
    let mut site = older_ledger();
    site.restart_with(&[UNCHANGED]).unwrap();
    let refusal = restart_as(&mut site, RETYPED).unwrap_err();
    assert!(refusal.contains(OTHER_FORM), "{refusal}");
    let refusal = site.restart_with(&[UNCHANGED]).unwrap_err();
    assert!(refusal.contains(OTHER_FORM), "{refusal}");
    let retyped = site.binary.clone();
    let assert_export_is_refused = |site: &Embedded, flag| {
        let mut export = Command::new(&retyped);
        export.args(["snapshot", "export", flag, "--out"]).arg(site.path("out"));
        let export = export.arg("--config").arg(site.path("ledger/ledgerline.toml"));
        let refusal = String::from_utf8(export.output().unwrap().stderr).unwrap();
        assert!(refusal.contains(OTHER_FORM), "{refusal}");
    };
    assert_export_is_refused(&site, "--accept-missing-events");
    restart_as(&mut site, FIRST).unwrap();
    // It must be refused before it has had the node end the ledger.
    assert_export_is_refused(&site, "--final");
    site.restart().unwrap();
    assert!(swap(&site, "b").contains("0.1.2.3"));
}

pub fn an_older_ledger_is_not_restored_in_another_form() {
    let mut site = older_ledger();
    site.restart_with(&[UNCHANGED]).unwrap();
    let (backup, reaper) = (site.path("backup"), Reaper::start().unwrap());
    let mut follow = Command::new(&site.binary);
    follow
        .args(["backup", "follow", "--no-lease", "--config"])
        .arg(site.path("ledger/ledgerline.toml"));
    reaper.adopt(follow.arg("--to").arg(&backup));
    let (mut follower, mut first_epoch) = (follow.spawn().unwrap(), None);
    let location = CheckpointsConfig { url: backup.display().to_string(), ..Default::default() };
    let runtime = Runtime::new().unwrap();
    wait_until("the backup has a moment", || {
        let spans = runtime.block_on(async { Backup::open(&location).await?.spans().await });
        first_epoch =
            spans.ok().and_then(|spans| Some(spans.first()?.epochs.start().0.to_string()));
        first_epoch.is_some()
    });
    _ = (follower.kill(), follower.wait());
    site.kill();
    fs::remove_dir_all(site.path("ledger")).unwrap();

    // That moment is a checkpoint, so no replica starts for a replay.
    let moment = ["--from-backup", backup.to_str().unwrap(), "--epoch", &first_epoch.unwrap()];
    site.binary = build(&site.path(""), RETYPED);
    let refusal = site.restart_with(&moment).unwrap_err();
    assert!(refusal.contains(OTHER_FORM), "{refusal}");
    site.binary = build(&site.path(""), FIRST);
    site.restart_with(&moment).unwrap();
    assert!(swap(&site, "b").contains("0.1.2.3"));
}

pub fn an_older_ledger_refuses_its_first_start_until_the_application_is_confirmed_unchanged() {
    let mut site = older_ledger();
    let config = site.path("ledger/ledgerline.toml");
    for build in [RETYPED, FIRST] {
        let refusal = restart_as(&mut site, build).unwrap_err();
        assert!(refusal.contains(UNCHANGED), "{refusal}");
        let mut export = Command::new(&site.binary);
        export.args(["snapshot", "export", "--accept-missing-events", "--config"]).arg(&config);
        let refusal = export.arg("--out").arg(site.path("out")).output().unwrap().stderr;
        assert!(String::from_utf8(refusal).unwrap().contains(UNCHANGED));
    }
    let mut confirm = Command::new(&site.binary);
    confirm.args(["version", "confirm-unchanged", "--config"]).arg(&config);
    assert!(confirm.output().unwrap().status.success());
    site.restart().unwrap();
    assert!(swap(&site, "b").contains("0.1.2.3"));
}

pub fn a_version_is_activated_only_if_it_reads_every_stored_row() {
    let mut site = start();
    restart_as(&mut site, STRICT).unwrap();
    swap(&site, "");
    let refusal = String::from_utf8(activate(&site).output().unwrap().stderr).unwrap();
    assert!(refusal.contains(MISREAD), "{refusal}");
    assert!(swap(&site, "a").contains(r#""name":"""#));
    // The row is gone, but the event that wrote it is kept.
    let refusal = String::from_utf8(activate(&site).output().unwrap().stderr).unwrap();
    assert!(!refusal.contains(MISREAD) && refusal.contains("malformed (it is empty"), "{refusal}");
    let activated = activate(&site).args(["--accept-rejections-in", "swaps"]).output().unwrap();
    assert!(activated.status.success());
    restart_as(&mut site, ALONE).unwrap();
    assert!(swap(&site, "b").contains(r#""name":"a""#));
}

pub fn a_version_does_not_begin_if_it_misreads_a_row_that_came_during_its_activation() {
    let mut site = start();
    restart_as(&mut site, STRICT).unwrap();
    swap(&site, "a");
    propose(&site);
    swap(&site, "");
    approve(&site);
    let log = site.log_after_switch(MISREAD);
    assert!(log.contains(MISREAD), "{log}");
    let refusal = restart_as(&mut site, ALONE).unwrap_err();
    assert!(refusal.contains("this build lacks version 1"), "{refusal}");
    restart_as(&mut site, LENIENT).unwrap();
    assert!(swap(&site, "b").contains(r#""name":"""#));
}

/// Runs `version activate` as far as its proposal.
pub(crate) fn propose(site: &Embedded) {
    let mut command = Command::new(&site.binary);
    command.args([PROPOSE, "--config"]).arg(site.path("ledger/ledgerline.toml"));
    assert!(command.status().unwrap().success());
}

/// The argument with which this executable only [proposes](propose) its newest version.
pub(crate) const PROPOSE: &str = "propose";

pub(crate) fn exit_at_proposal(application: Application) -> ! {
    let config = Config::load(std::env::args().next_back().unwrap().as_ref()).unwrap();
    let progress = |line: &str| _ = line.starts_with("changing from").then(|| exit(0));
    let application = application.into();
    let activate = activate_version(&application, &config, Default::default(), progress);
    panic!("the activation has ended: {:?}", Runtime::new().unwrap().block_on(activate));
}

/// Releases differ in whether a new layout deals timers.
pub fn a_resize_that_an_earlier_release_proposed_is_resumed() {
    let site = Embedded::new();
    let config = Config::load(&site.path("ledger/ledgerline.toml")).unwrap();
    let application = std::sync::Arc::new(crate::application());
    Runtime::new().unwrap().block_on(async {
        let store = CheckpointStore::open(&config.checkpoints).unwrap();
        let mut identity = store.current_identity().await.unwrap();
        identity.layout.deals_timers ^= true;
        let tables = Vec::from_iter(application.tables().iter().map(|table| table.name()));
        let proposal = serde_json::json!({
            "identity": identity, "tables": tables, "expiring": [], "starts": [], "replacements": [],
        });
        store.propose(0, serde_json::from_value(proposal).unwrap()).await.unwrap();
        let applied = ledgerline::reconfiguration::apply_layout(&application, &config, false, |_| ());
        assert!(applied.await.unwrap());
    });
}

/// Approves the pending proposal, as the command that made it would have.
pub(crate) fn approve(site: &Embedded) {
    let config = Config::load(&site.path("ledger/ledgerline.toml")).unwrap();
    Runtime::new().unwrap().block_on(async {
        let store = CheckpointStore::open(&config.checkpoints).unwrap();
        assert_eq!(store.decide(1, Verdict::Approved).await.unwrap(), Verdict::Approved);
    });
}
