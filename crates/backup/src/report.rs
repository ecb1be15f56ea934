//! What a follower tells its ledger, through a document in the ledger's own store.

use std::path::Path;

use anyhow::{Context, ensure};
use ledgerline_checkpoints::{CheckpointStore, Files, Result};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::Epoch;
use ledgerline_release::Release;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::Backup;

const REPORTS: &str = "backups/reports";
const SIGHTINGS: &str = "backups/sightings";

/// How far one backup reached when its follower last said so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Where it lies in the ledger's store.
    #[serde(skip)]
    pub path: String,
    /// Where the backup is.
    pub url: String,
    /// As [`Backup::token`](crate::Backup::token).
    #[serde(default)]
    pub token: Option<u64>,
    /// How its follower reaches it. Earlier releases do not say.
    #[serde(default)]
    pub access: Option<Access>,
    /// Its last epoch.
    pub epoch: Epoch,
    /// The epoch of its newest checkpoint, if it has one.
    #[serde(default)]
    pub checkpoint: Option<Epoch>,
    /// For each lane that there has been, the offset from which it lacks the records.
    pub offsets: Vec<i64>,
    /// It holds all that the ledger had answered by this time.
    pub current_to_ms: u64,
    /// When the follower wrote this, by the same clocks.
    pub written_ms: u64,
    /// Why that epoch cannot be restored, or not quickly, if that is so.
    pub problem: Option<String>,
    /// For how long the backup may lag before the ledger stops [archiving](crate::archive) for it.
    pub archive_seconds: u64,
    /// How large that archive may get.
    pub archive_bytes: u64,
    /// What its follower runs. Earlier releases do not say.
    #[serde(default)]
    pub release: Option<Release>,
}

/// The server of a backup's bucket. It names no secret, as the ledger's store must not tell a node which
/// of its files to read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Access {
    endpoint: Option<String>,
    region: Option<String>,
    anonymous: bool,
    has_credentials: bool,
}

impl Access {
    pub(crate) fn of(location: &CheckpointsConfig) -> Access {
        let CheckpointsConfig { endpoint, region, anonymous, credentials, .. } = location.clone();
        Access { endpoint, region, anonymous, has_credentials: credentials.is_some() }
    }
}

impl Backup {
    /// Where its follower writes its report, and where earlier releases did. It is named by the token,
    /// as two servers can have a backup at the same URL.
    pub(crate) fn report_paths(&self) -> [String; 2] {
        let by_url = xxh3_64(self.url().as_bytes());
        [self.token().unwrap_or(by_url), by_url].map(|name| format!("{REPORTS}/{name:016x}.json"))
    }
}

/// Where the follower of this report notes its [sightings](Report::sighting).
pub(crate) fn sighting_path(report_path: &str) -> String {
    report_path.replacen(REPORTS, SIGHTINGS, 1)
}

fn cloud_of(url: &str) -> Option<&str> {
    url.split_once("://").map(|(cloud, _)| cloud)
}

impl Report {
    /// Backups of the earliest releases have no token.
    pub(crate) fn is_of(&self, backup: &Backup) -> bool {
        match self.token {
            Some(token) => backup.token() == Some(token),
            None => self.url == backup.url(),
        }
    }

    /// How a node whose `own` store is this one can try to read the backup, if that is known. Its keys
    /// go to no server for which the follower has others.
    pub fn location(&self, own: &CheckpointsConfig) -> Option<CheckpointsConfig> {
        let (url, cloud) = (self.url.clone(), cloud_of(&self.url));
        if cloud.is_none() {
            return Some(CheckpointsConfig { url, ..Default::default() });
        }
        let usual = (cloud == cloud_of(&own.url)).then(|| Access::of(own));
        let Access { endpoint, region, anonymous, has_credentials } =
            self.access.clone().or(usual.clone())?;
        let is_own_server = usual.is_some_and(|usual| usual.endpoint == endpoint);
        // A machine's role means nothing to a server outside its cloud.
        let has_ambient_key = endpoint.is_none() || std::env::var_os("AWS_ACCESS_KEY_ID").is_some();
        let can_sign = is_own_server || !has_credentials && has_ambient_key;
        let (anonymous, credentials) =
            (anonymous || !can_sign, own.credentials.clone().filter(|_| is_own_server));
        Some(CheckpointsConfig { url, endpoint, region, anonymous, credentials, more: Vec::new() })
    }

    /// The files at that [location](Self::location).
    pub async fn open(&self, own: &CheckpointsConfig) -> anyhow::Result<Files> {
        let location = self.location(own).context("its server is unknown")?;
        let open = move || {
            // Opening a folder that is missing would create it.
            let url = &location.url;
            ensure!(
                url.contains("://") || Path::new(url).is_dir(),
                "this machine lacks that folder"
            );
            Ok(CheckpointStore::open(&location)?.files())
        };
        spawn_blocking(open).await?
    }

    /// A number that changes every few seconds while its follower sees the backup without a fence.
    pub async fn sighting(&self, store: &CheckpointStore) -> Option<u64> {
        store.files().once().find(&sighting_path(&self.path)).await.ok().flatten()
    }

    /// All that a ledger has just now.
    pub async fn all(store: &CheckpointStore) -> Result<Vec<Report>> {
        Report::read(store, &Report::list(store).await?).await
    }

    /// The paths of all that a ledger has.
    pub async fn list(store: &CheckpointStore) -> Result<Vec<String>> {
        Ok(store.files().list(REPORTS).await?.into_iter().map(|object| object.path).collect())
    }

    /// Those at these paths. A damaged one is left out, as its follower writes it again.
    pub async fn read(store: &CheckpointStore, paths: &[String]) -> Result<Vec<Report>> {
        let mut reports = Vec::new();
        for path in paths {
            match store.files().read::<Report>(path).await {
                Err(error) if error.is_damage() => {}
                report => reports.push(Report { path: path.clone(), ..report? }),
            }
        }
        Ok(reports)
    }
}
