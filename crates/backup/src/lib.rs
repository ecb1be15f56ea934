//! A ledger's backup in a second store.
//!
//! A checkpoint, the order log after it and a few documents determine everything. So a backup holds
//! all of the order log, and a checkpoint now and then. Any moment is a replay away from one of those.
//!
//! ```text
//! backup.json   whose backup it is
//! stretches/    where each unbroken stretch of the order log begins, and why
//! log/          each stretch's epochs, in chunks
//! reruns/       new receipts for epochs that ran again
//! reach/        how far each stretch is known to go, and up to what time nothing else had happened
//! points/       the checkpoints that a restore can start from
//! indexes/      their parts' and layers' documents
//! data/ topics/ their files, under the names that they have in the ledger's store
//! documents/    the identity, configurations and verdicts, in bundles that are each stored twice
//! settings.json the ledger's settings
//! samples.json  its samples, on which a build is tried before it answers
//! keep.json     for how long it keeps every moment
//! renewals/     the last renewals of its lease
//! lease*.json   the lease that binds the ledger's nodes, if any, and that it has ended
//! fence*.json   that it is fenced, and where it ends
//! standing.json whether it is the ledger's first backup, and which others that has
//! heir.json     which ledger has taken over
//! ```
//!
//! Whatever is named is written before what names it. No epoch or checkpoint ever changes, and
//! `reach/` only saves a search. So a [`Follower`] may be killed at any point, and two may run at once.

#[macro_use]
extern crate ledgerline_planted;

pub mod archive;
mod chunk;
mod dating;
mod fence;
mod follow;
mod heir;
mod log;
mod lost;
mod moments;
mod points;
mod renewals;
mod report;
mod reruns;
mod retention;
mod settings;
mod standing;
mod stretches;
mod verdicts;
mod verify;

use std::path::Path;
use std::sync::{Arc, Once};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use ledgerline_api::Timestamp;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Files};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::{Identity, SqlFile};
use ledgerline_order_log::Records;
use ledgerline_protocol::LaneId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::chunk::{LoggedBatch, LoggedEpoch};
pub use self::fence::{Fence, Replaced, shows_fence, shows_no_fence};
pub use self::follow::{Follower, Keep, Settings, Totals};
pub use self::heir::Heir;
pub use self::log::LogReader;
pub use self::lost::LostEvent;
pub use self::moments::{Moment, Route, Span};
pub use self::points::Point;
pub use self::renewals::RENEWAL;
pub use self::report::{Access, Report};
pub use self::verify::Findings;

const ROOT: &str = "backup.json";
/// With this copy, a backup that has lost its root can still be fenced and restored. One whose root is
/// damaged can be followed too.
const SPARE_ROOT: &str = "documents/backup.copy.json";
/// Raise it in each release that stores anything here which the one before would misread.
const FORMAT: u32 = 1;
/// How many files are read or copied at a time. Each takes up to about 16 MiB of memory.
pub const FILES_AT_ONCE: usize = 16;

/// A running ledger's order log.
pub trait LogSource: Send + Sync {
    /// A lane's durable records as they are stored, from an offset on. It waits through outages. An
    /// error is a [`ReadError`](ledgerline_order_log::ReadError) if the records are gone.
    fn read(&self, lane: LaneId, offset: i64) -> BoxStream<'static, anyhow::Result<Records>>;

    /// An offset beyond every record of the lane that was durable before this call. It asks anew each
    /// time, and waits through outages.
    fn end(&self, lane: LaneId) -> BoxFuture<'static, anyhow::Result<i64>>;

    /// The time by the clocks that date the ledger's batches, in milliseconds since 1970, unless
    /// they are out of reach.
    fn now_ms(&self) -> Option<u64>;
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Root {
    format: u32,
    ledger: u64,
    application: String,
    /// Its source, if it is written in SQL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sql: Option<ledgerline_api::erased::SqlSource>,
    #[serde(default)]
    token: Option<u64>,
    /// Whether it and every bundle of documents are stored twice. Earlier releases stored each once.
    #[serde(default)]
    has_spares: bool,
}

impl Root {
    /// The root in these files, or its copy if it is lost or damaged.
    async fn find(files: &Files) -> Result<Option<Root>, CheckpointStoreError> {
        let root = files.find(ROOT).await;
        if root.as_ref().map_or_else(CheckpointStoreError::is_damage, Option::is_none)
            && let spare @ Ok(Some(_)) = files.find(SPARE_ROOT).await
        {
            // A follower comes here every second.
            static WARNING: Once = Once::new();
            let root = files.locate(ROOT);
            WARNING.call_once(|| {
                tracing::warn!("{root} is lost or damaged; copy {SPARE_ROOT} over it")
            });
            return spare;
        }
        root
    }
}

/// One ledger's backup. Cloning is cheap.
#[derive(Clone)]
pub struct Backup {
    /// The files of checkpoints lie where a checkpoint store has them, so that one can read them.
    store: CheckpointStore,
    files: Files,
    location: Arc<CheckpointsConfig>,
    root: Root,
    fence: Option<Arc<Fence>>,
}

impl Backup {
    /// Opens a backup that exists, for a command that may take long. It writes nothing.
    pub async fn open(location: &CheckpointsConfig) -> anyhow::Result<Backup> {
        let url = &location.url;
        let lacking = || format!("{url} holds no backup; name what `backup follow --to` was given");
        ensure!(url.contains("://") || Path::new(url).is_dir(), lacking());
        let store = CheckpointStore::open(location)?.for_a_long_command();
        let root = Root::find(&store.files()).await.map_err(of_backup)?;
        let backup = Backup::of(
            store,
            location,
            root.with_context(|| format!("{}. It has no {ROOT}", lacking()))?,
        )?;
        let fence = backup.files.find(fence::FENCE).await.map_err(of_backup)?;
        Ok(Backup { fence: fence.map(Arc::new), ..backup })
    }

    /// Opens this ledger's backup, or begins one in an empty location if it `may_begin`.
    pub async fn open_or_begin(
        location: &CheckpointsConfig,
        identity: &Identity,
        may_begin: bool,
    ) -> anyhow::Result<Backup> {
        let (store, url) = (CheckpointStore::open(location)?, &location.url);
        let files = store.files();
        // The root is read last, as a second follower may be beginning the same backup.
        let (found, mut root) = (files.any().await?, files.find(ROOT).await);
        if root.as_ref().is_err_and(CheckpointStoreError::is_damage) {
            root = Root::find(&files).await;
        }
        let root = match (root.map_err(of_backup)?, found) {
            (Some(root), _) => root,
            (None, Some(_)) if files.get(SPARE_ROOT).await.is_ok() => anyhow::bail!(
                "{url} is not empty, but has no {ROOT}. Check its mount. If it is the backup and has \
                 lost that file, copy {SPARE_ROOT} to {ROOT}"
            ),
            (None, Some(path)) => anyhow::bail!(
                "{url} is not empty, and is no backup: it holds {path}. Name an empty location"
            ),
            (None, None) => {
                ensure!(
                    may_begin,
                    "{url} holds no backup yet, and a new one needs a choice. With --lease TIME, a \
                     failover is safe even if the old region is only cut off, but the ledger stalls \
                     when no follower runs. With --no-lease it never depends on its backup, and you \
                     must stop its nodes before a failover. See docs/how-to/failover.md"
                );
                store.check_servers().await?;
                let Identity { ledger, application, configuration, .. } = identity.clone();
                let token = Some(rand::random());
                let own = Root {
                    format: FORMAT,
                    ledger,
                    application,
                    sql: configuration.sql,
                    token,
                    has_spares: true,
                };
                let own = Files::encode(&own);
                files.decode(ROOT, &files.create(ROOT, own).await?)?
            }
        };
        let backup = Backup::of(store, location, root)?;
        ensure!(
            backup.ledger() == identity.ledger,
            "{url} holds the backup of another ledger, {:016x}, and this one is {:016x}. Each needs a \
             location of its own, also one that was restored from the other. Name an empty location",
            backup.ledger(),
            identity.ledger
        );
        Ok(backup)
    }

    /// A document, unless it is missing or damaged.
    async fn find_whole<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<Option<T>> {
        match self.files.find(path).await {
            Err(error) if error.is_damage() => Ok(None),
            found => Ok(found?),
        }
    }

    fn of(
        store: CheckpointStore,
        location: &CheckpointsConfig,
        root: Root,
    ) -> anyhow::Result<Backup> {
        ensure!(
            root.format <= FORMAT,
            "the backup {} is in format {}, but this binary reads only up to {FORMAT}; run the \
             release that wrote it, or a newer one",
            store.url(),
            root.format
        );
        Ok(Backup {
            files: store.files(),
            store,
            location: Arc::new(location.clone()),
            root,
            fence: None,
        })
    }

    /// Where it is, for messages.
    pub fn url(&self) -> &str {
        self.store.url()
    }

    /// The id of its ledger.
    pub fn ledger(&self) -> u64 {
        self.root.ledger
    }

    /// Tells it from any other backup of that ledger at the same URL. Backups of earlier releases
    /// have none.
    pub fn token(&self) -> Option<u64> {
        self.root.token
    }

    /// The name of that ledger's application.
    pub fn application(&self) -> &str {
        &self.root.application
    }

    /// That application, if it is written in SQL.
    pub fn sql(&self) -> Option<SqlFile> {
        SqlFile::named(&self.root.application, self.root.sql.as_ref())
    }

    /// Where the files of its [points](Point) are read.
    pub fn files(&self) -> &Files {
        &self.files
    }
}

/// A file of a backup is missing or damaged.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damage(String);

/// A store's error, without the advice to turn to a backup.
pub fn of_backup(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    match error.downcast_ref() {
        Some(CheckpointStoreError::Missing { what }) => Damage(format!("{what} is missing")).into(),
        Some(CheckpointStoreError::Corrupt { object, problem }) => {
            Damage(format!("{object} is damaged: {problem}")).into()
        }
        _ => error,
    }
}

/// This machine's clock, in milliseconds since 1970.
pub fn now_ms() -> u64 {
    millis(SystemTime::now())
}

fn millis(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A time in milliseconds since 1970, as people write it.
pub fn shown(time_ms: u64) -> Timestamp {
    Timestamp::from_unix_millis(time_ms.try_into().unwrap_or(i64::MAX))
}
