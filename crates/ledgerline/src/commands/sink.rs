//! `sink`: copying the tables that have a change feed into another database.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use tokio_postgres::config::{Host, SslMode};

use crate::postgres_sink::{PostgresSink, Reporter, announce_sinks};
use crate::{Application, shutdown_signal};

/// Where to copy the tables.
#[derive(Debug, clap::Subcommand)]
pub enum Sink {
    /// Keeps a PostgreSQL schema up to date, until it is stopped.
    ///
    /// It loads a snapshot, and then commits whole epochs. Its position is stored with the rows, so it
    /// resumes where it was.
    Postgres {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The database, as `postgresql://USER@HOST/DATABASE`. The password may be in `PGPASSWORD`.
        #[arg(long)]
        url: String,
        /// The schema for the tables, which is created if need be. By default, the application's name.
        #[arg(long)]
        schema: Option<String>,
        /// The authority that signed the server's certificate. With this, or with `sslmode=require`
        /// in the URL, the connection uses TLS and the certificate is checked.
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
        /// What `status` and the alerts call this copy. By default, `HOST:PORT/DATABASE/SCHEMA`. Sinks that
        /// stand by for each other need the same.
        #[arg(long)]
        name: Option<String>,
    },
    /// Takes a sink that was stopped for good out of `status` and the alerts. Its copy stays.
    Forget {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The sink's name, as `status` shows it.
        name: String,
    },
}

impl Sink {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        let (config, url, schema, ca, name) = match self {
            Sink::Postgres { config, url, schema, ca, name } => (config, url, schema, ca, name),
            Sink::Forget { config, name } => return forget(&config, &name).await,
        };
        let mut database: tokio_postgres::Config =
            url.parse().context("cannot understand --url")?;
        if let (None, Ok(password)) = (database.get_password(), std::env::var("PGPASSWORD")) {
            database.password(password);
        }
        // The parser cannot say whether `prefer` is only its default.
        let names_mode =
            database.get_ssl_mode() != SslMode::Prefer || url.contains("sslmode=prefer");
        if !names_mode && requires_tls(&std::env::var("PGSSLMODE").unwrap_or_default())? {
            database.ssl_mode(SslMode::Require);
        }
        let ca = ca.or_else(|| {
            let file = std::env::var_os("PGSSLROOTCERT")?;
            let is_wanted = database.get_ssl_mode() == SslMode::Require;
            (is_wanted && !file.is_empty() && file != "system").then(|| file.into())
        });
        let schema = schema.unwrap_or_else(|| application.name().into());
        let reporter = Reporter::new(name.unwrap_or_else(|| usual_name(&database, &schema)));
        let config = Config::load(&config)?;
        let sink = PostgresSink { application, config, database, ca, schema, reporter };
        tokio::select! {
            error = sink.run() => Err(error),
            () = shutdown_signal() => Ok(()),
        }
    }
}

/// What a value of `PGSSLMODE` asks for. With TLS, the sink always checks the certificate and its name.
fn requires_tls(mode: &str) -> Result<bool> {
    match mode {
        "require" | "verify-ca" | "verify-full" => Ok(true),
        "" | "disable" | "allow" | "prefer" => Ok(false),
        _ => bail!(
            "PGSSLMODE is {mode:?}, which PostgreSQL does not know; set it to `require` for TLS"
        ),
    }
}

/// Where the copy is, without the user or the password.
fn usual_name(database: &tokio_postgres::Config, schema: &str) -> String {
    let host = match database.get_hosts().first() {
        Some(Host::Tcp(name)) => name,
        _ => "localhost",
    };
    let port = database.get_ports().first().unwrap_or(&5432);
    let name = database.get_dbname().or(database.get_user()).unwrap_or_default();
    format!("{host}:{port}/{name}/{schema}")
}

async fn forget(config: &Path, name: &str) -> Result<()> {
    let config = Config::load(config)?;
    let store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
    let known = Vec::from_iter(store.sink_reports().await?.into_iter().map(|report| report.name));
    ensure!(
        known.iter().any(|known| known == name),
        "the ledger knows no sink named {name:?}; its sinks are {known:?}"
    );
    store.forget_sink(name).await?;
    announce_sinks(&config, &store).await;
    println!("Forgot the sink {name}. If it still runs, it will report again.");
    Ok(())
}
