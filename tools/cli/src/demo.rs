//! `demo`: a throwaway embedded ledger under Tallyway's standard load, audited while it runs.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline::Application;
use ledgerline::embedded::{DEFAULT_ADDRESS, EmbeddedLedger, Options};
use ledgerline::snapshot::{self, Format};
use ledgerline_config::Config;
use ledgerline_config::security::{Role, SecurityConfig};
use ledgerline_trials::bench::{Bench, HttpTarget, Part, Plan, Progress, Target};
use ledgerline_trials::load::{Accounts, CURRENCIES, Load, fresh_seed};
use ledgerline_trials::model::{Totals, totals_in};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

const AUDIT_INTERVAL: Duration = Duration::from_secs(10);
const KCAT_PATIENCE: Duration = Duration::from_secs(10);
const MEMORY_MIB: u64 = 1024;

#[derive(clap::Args)]
pub struct Demo {
    /// Events a second
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    /// How long to run; Ctrl-C ends it sooner
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How many wallets there are
    #[arg(long, default_value_t = 100_000)]
    wallets: u64,
    /// The address of the HTTP API [default: 127.0.0.1:7070, or any free port]
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// The address for Kafka clients; port 0 is any free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    kafka_listen: String,
    /// Lets those name an address beyond loopback, where anyone may then use the ledger
    #[arg(long)]
    allow_insecure_network: bool,
    /// Does not open the console in a browser
    #[arg(long)]
    no_browser: bool,
}

impl Demo {
    pub async fn run(self, application: Arc<Application>) -> Result<()> {
        let folder = tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?;
        let (accounts, tables) = (Accounts::new(self.wallets)?, folder.path().join("tables"));
        accounts.write_tables(&tables)?;
        let options = Options {
            tune: Vec::new(),
            accept_missing_results: false,
            accept_missing_events: false,
            tables_only: false,
            change_feed: Vec::new(),
            application_unchanged: false,
            dir: folder.path().join("ledger"),
            from: Some(tables.clone()),
            listen: Some(self.listen.clone().unwrap_or_else(free_address)),
            kafka_listen: Some(self.kafka_listen.clone()),
            allow_insecure_network: self.allow_insecure_network,
            memory_mib: Some(MEMORY_MIB),
        };
        let ledger = EmbeddedLedger::open(application.clone(), &options).await?;
        let url = format!("http://{}", ledger.address());
        let auditor = Auditor::new(application, ledger.config(), &tables, folder.path())?;
        let kafka = ledger.config().nodes[0].kafka.clone().expect("it was given an address");
        introduce(accounts, &url);
        if !self.no_browser && std::io::stdout().is_terminal() {
            open_in_browser(&url);
        }

        let (finished, shutdown) = oneshot::channel();
        let show = async {
            pay_with_kcat(&kafka).await;
            let outcome = self.show(accounts, url, &auditor).await;
            let _ = finished.send(());
            Ok(outcome)
        };
        let (outcome, ()) = tokio::try_join!(show, ledger.run(async { drop(shutdown.await) }))?;
        outcome
    }

    async fn show(&self, accounts: Accounts, url: String, auditor: &Auditor) -> Result<()> {
        auditor.audit().await?;
        let plan = Plan {
            name: "standard".into(),
            load: Load::STANDARD,
            accounts,
            seed: fresh_seed(),
            rate: self.rate,
            warmup_seconds: 0,
            seconds: self.seconds,
            burst: None,
            part: Part::WHOLE,
        };
        let client = SecurityConfig::default().client(Role::Write)?.build()?;
        let bench = Bench::new(Target::Http(HttpTarget {
            urls: vec![url],
            client,
            recording: None,
            hedge_after: None,
            keeps_budget: true,
            clients: HttpTarget::USUAL_CLIENTS,
        }));
        let (traffic_ended, mut ended) = oneshot::channel();
        let traffic = async {
            let report = tokio::select! {
                report = bench.run(plan, show_second) => Some(report?),
                () = ledgerline::shutdown_signal() => None,
            };
            let _ = traffic_ended.send(());
            anyhow::Ok(report)
        };
        let audits = async {
            while tokio::time::timeout(AUDIT_INTERVAL, &mut ended).await.is_err() {
                auditor.audit().await?;
            }
            auditor.audit().await
        };
        let (Some(report), ()) = tokio::try_join!(traffic, audits)? else { return Ok(()) };
        let summary = &report.summary;
        println!(
            "\n{} events at {} a second, each on disk before its result: p50 {:.1} ms, p99 {:.1} ms",
            summary.events, summary.results_per_second, summary.p50_ms, summary.p99_ms,
        );
        if let Some(reason) = &report.stopped {
            println!("The traffic stopped early: {reason}");
        }
        report.check()
    }
}

/// Adds up the money in snapshots of the running ledger.
struct Auditor {
    application: Arc<Application>,
    config: Config,
    out: PathBuf,
    starting_totals: Totals,
}

impl Auditor {
    fn new(
        application: Arc<Application>,
        config: &Config,
        tables: &Path,
        scratch: &Path,
    ) -> Result<Auditor> {
        let (config, out) = (config.clone(), scratch.join("snapshot"));
        Ok(Auditor { application, config, out, starting_totals: totals_in(tables)? })
    }

    async fn audit(&self) -> Result<()> {
        let export = snapshot::export_running(
            self.application.clone(),
            &self.config,
            &self.out,
            Format::Csv,
        );
        let snapshot = export.await.context("cannot take a snapshot")?;
        let out = self.out.clone();
        let totals = spawn_blocking(move || totals_in(&out)).await??;
        ensure!(
            totals == self.starting_totals,
            "money is not conserved at epoch {}: {:?} became {totals:?}",
            snapshot.epoch,
            self.starting_totals,
        );
        println!(
            "       money is conserved in all {} currencies, in a snapshot of {} rows at epoch {}",
            totals.len(),
            snapshot.rows.values().sum::<u64>(),
            snapshot.epoch,
        );
        Ok(())
    }
}

fn show_second(progress: Progress) {
    if progress.second > 0 {
        println!("{progress}");
    }
}

fn free_address() -> String {
    let usual_is_free = std::net::TcpListener::bind(DEFAULT_ADDRESS).is_ok();
    if usual_is_free { DEFAULT_ADDRESS } else { "127.0.0.1:0" }.into()
}

/// Without a desktop, `xdg-open` would start a text browser. If it fails, the address is printed.
fn open_in_browser(url: &str) {
    let has_desktop =
        ["DISPLAY", "WAYLAND_DISPLAY"].map(std::env::var_os).iter().any(Option::is_some);
    let opener =
        if cfg!(target_os = "macos") { Some("open") } else { has_desktop.then_some("xdg-open") };
    if let Some(mut command) = opener.map(tokio::process::Command::new) {
        let _ = command
            .arg(url)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn();
    }
}

/// Shows a payment's way through a stock Kafka client, and runs the commands if `kcat` is installed.
async fn pay_with_kcat(kafka: &str) {
    let (wallet, merchant, currency) = (Accounts::id(0), Accounts::id(0), Accounts::currency(0));
    let payment = format!(
        r#"{{"id":"by-kcat","time":0,"wallet":{wallet},"merchant":{merchant},"amount":450,"currency":"{currency}"}}"#
    );
    println!("It also serves its topics to any Kafka client, at $KAFKA:\n\n  KAFKA={kafka}");
    for line in [
        format!("echo '{payment}' | kcat -b $KAFKA -P -t payments"),
        "kcat -b $KAFKA -C -t payments.results -c 1".into(),
    ] {
        println!("  {line}");
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-fc", &line]).env("KAFKA", kafka).stdin(Stdio::null()).kill_on_drop(true);
        if let Ok(Ok(output)) = tokio::time::timeout(KCAT_PATIENCE, shell.output()).await {
            String::from_utf8_lossy(&output.stdout).lines().for_each(|it| println!("  # {it}"));
        }
    }
    println!();
}

fn introduce(accounts: Accounts, url: &str) {
    let same_currency = CURRENCIES.len() as u64;
    let (from, to, currency) =
        (Accounts::id(0), Accounts::id(same_currency), Accounts::currency(0));
    println!(
        r#"
Tallyway, a payments network with {} wallets and {} merchants, is running.
Its console is at {url}/ and, in another terminal, you can try:

  curl {url}/v1/streams/transfers/events \
    -d '{{"id":"my-first","time":0,"from":{from},"to":{to},"amount":1200,"currency":"{currency}"}}'
  curl {url}/v1/tables/entries/rows/my-first
"#,
        accounts.wallets(),
        accounts.merchants(),
    );
}
