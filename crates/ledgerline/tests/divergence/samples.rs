//! No version is activated in which the engine would reject events that the ledger has run.

use std::fs;
use std::process::Command;

use ledgerline::{Application, ApplicationBuilder, Codec, Event, Keys, Rejection};
use ledgerline::{Table, Transaction};
use ledgerline_local::TestLedger;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::builds::{build, is_build, restart_as};
use crate::replay::Embedded;
use crate::upgrades::activate;

const FIRST: &str = "tills-first";
/// Its second version forgets to declare a key, on a path that only a rare event takes, and only
/// with the rows that it had.
const FORGETFUL: &str = "tills-forgetful";
const MENDED: &str = "tills-mended";
const DEPOSITS: &str = "/v1/streams/deposits/events";

#[derive(Default, Serialize, Deserialize)]
struct Till {
    cash: u64,
}

#[derive(Serialize, Deserialize)]
struct WiderTill {
    cash: u64,
    #[serde(default)]
    frozen: bool,
}

const TILLS: Table<u64, Till> = Table::new("tills", &["id"]);
const WIDER_TILLS: Table<u64, WiderTill> = Table::new("tills", &["id"]);

#[derive(Deserialize)]
struct Deposit {
    till: u64,
    #[serde(default)]
    closes: bool,
    #[serde(skip)]
    is_forgetful: bool,
}

impl Event for Deposit {
    type Output = Till;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(TILLS, &self.till);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Till, Rejection> {
        let till = Till { cash: transaction.get_or_default(TILLS, &self.till).cash + 1 };
        transaction.put(TILLS, &self.till, &till);
        if self.closes && till.cash > 1 {
            transaction.delete(TILLS, &(self.till + u64::from(self.is_forgetful)));
        }
        Ok(till)
    }
}

/// Ships events in another form than they come in, so a sample needs both calls of its event.
struct Compact {
    is_forgetful: bool,
}

impl Codec<Deposit> for Compact {
    fn parse(&self, value: &[u8]) -> Result<Deposit, Rejection> {
        serde_json::from_slice(value).map_err(|_| Rejection::MALFORMED.into())
    }

    fn pack(&self, event: &Deposit, _: &[u8], packed: &mut Vec<u8>) {
        packed.extend(event.till.to_le_bytes().into_iter().chain(event.closes.then_some(1)));
    }

    fn unpack(&self, packed: &[u8]) -> Option<Deposit> {
        let (till, rest) = packed.split_first_chunk()?;
        let (till, closes) = (u64::from_le_bytes(*till), !rest.is_empty());
        Some(Deposit { till, closes, is_forgetful: self.is_forgetful })
    }
}

fn streams(tables: ApplicationBuilder, is_forgetful: bool) -> ApplicationBuilder {
    tables.stream_with("deposits", 2, Compact { is_forgetful }).stream::<Deposit>("unused", 1)
}

/// The application of this executable, if it is one of the builds of these tests.
pub(crate) fn application() -> Option<Application> {
    if ![FIRST, FORGETFUL, MENDED].into_iter().any(is_build) {
        return None;
    }
    let first = streams(Application::builder("tills", 1).table(TILLS), false).build().ok()?;
    if is_build(FIRST) {
        return Some(first);
    }
    let second = streams(Application::builder("tills", 2).table(WIDER_TILLS), is_build(FORGETFUL));
    second.upgrades(first).build().ok()
}

/// One rare event among common ones, and one that never parsed.
fn send_traffic(post: impl Fn(&str, String) -> String) {
    let common = || (10..100).map(|till| format!("{{\"till\":{till}}}\n")).collect();
    post("/v1/streams/deposits/batch", common());
    post(DEPOSITS, "nonsense".into());
    assert!(post(DEPOSITS, r#"{"till":10,"closes":true}"#.into()).contains("applied"));
    post("/v1/streams/deposits/batch", common());
}

fn assert_is_refusal(said: &str) {
    let rare = r#"{"till":10,"closes":true}: undeclared_access"#;
    assert!(said.contains("nothing is activated") && said.contains(rare), "{said}");
}

pub fn an_embedded_ledger_refuses_a_version_that_would_reject_a_kept_event() {
    let mut site = Embedded::of(|folder| build(folder, FIRST));
    send_traffic(|path, body| site.post(path, body));
    // No replay sees those events again.
    site.checkpoint();
    let mut stop = Command::new("kill");
    assert!(stop.arg(site.server.as_ref().unwrap().id().to_string()).status().unwrap().success());
    site.server.as_mut().unwrap().wait().unwrap();

    restart_as(&mut site, FORGETFUL).unwrap();
    assert!(site.post(DEPOSITS, r#"{"till":11}"#.into()).contains(r#""cash":3"#));
    let said = String::from_utf8(activate(&site).output().unwrap().stderr).unwrap();
    assert_is_refusal(&said);
    assert!(said.contains("no samples: unused"), "{said}");
    let for_another = activate(&site).args(["--accept-rejections-in", "unused"]).output().unwrap();
    assert_is_refusal(&String::from_utf8(for_another.stderr).unwrap());

    restart_as(&mut site, MENDED).unwrap();
    let activated = activate(&site).output().unwrap();
    assert!(activated.status.success(), "{}", String::from_utf8_lossy(&activated.stderr));
    assert!(site.post(DEPOSITS, r#"{"till":11}"#.into()).contains(r#""cash":4"#));
}

pub fn a_cluster_refuses_a_version_that_would_reject_a_kept_event() {
    let (folder, no_tables) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let binary = folder.path().join("binary");
    let release = |name| {
        let _ = fs::remove_file(&binary);
        std::os::unix::fs::symlink(build(folder.path(), name), &binary).unwrap();
    };
    release(FIRST);
    let ledger = TestLedger::create(&binary, 3, 1, no_tables.path());
    release(FORGETFUL);
    ledger.start();
    send_traffic(|path, body| ledger.nodes[0].post(path, &body));
    assert_is_refusal(&ledger.run(&["version", "activate"]).unwrap_err());
    ledger.succeeds(&["version", "activate", "--accept-rejections-in", "deposits"]);
    assert!(ledger.nodes[1].post(DEPOSITS, r#"{"till":11}"#).contains(r#""cash":3"#));
}
