//! `sink`: copying the tables that have a change feed into another database.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_config::Config;

use crate::postgres_sink::PostgresSink;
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
    },
}

impl Sink {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        let Sink::Postgres { config, url, schema, ca } = self;
        let mut database: tokio_postgres::Config =
            url.parse().context("cannot understand --url")?;
        if let (None, Ok(password)) = (database.get_password(), std::env::var("PGPASSWORD")) {
            database.password(password);
        }
        let schema = schema.unwrap_or_else(|| application.name().into());
        let sink =
            PostgresSink { application, config: Config::load(&config)?, database, ca, schema };
        tokio::select! {
            error = sink.run() => Err(error),
            () = shutdown_signal() => Ok(()),
        }
    }
}
