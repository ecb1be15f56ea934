//! The route by which `doctor` measures a node's or a log server's disk and clock.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use axum::{Extension, Json};
use ledgerline_support::folders::time_fsync;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::ToSchema;

use super::error::{Error, Kind};

/// A process's answer to `POST /v1/probe`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Probe {
    /// The process's name in the configuration file.
    pub name: String,
    /// How long a small write and its fsync took in the process's folder.
    pub fsync_us: u64,
    /// How long the process held the request, that fsync included.
    pub held_us: u64,
    /// Its wall clock when it answered, in milliseconds since 1970.
    pub time_ms: u64,
}

/// The process that is probed.
pub(crate) struct Probed {
    name: String,
    /// Locked, so that probes add at most one fsync at a time to the disk's load.
    dir: Arc<Mutex<PathBuf>>,
}

impl Probed {
    pub fn new(name: &str, dir: &Path) -> Extension<Arc<Probed>> {
        Extension(Arc::new(Probed { name: name.into(), dir: Arc::new(Mutex::new(dir.into())) }))
    }
}

/// Time one fsync, and read the clock
///
/// It writes to a file without a name in this process's folder. `doctor` uses it.
#[utoipa::path(
    post,
    path = "/v1/probe",
    responses(
        (status = 200, body = Probe, description = "The write is on the disk"),
        (status = "default", body = Error),
    ),
)]
pub(crate) async fn probe(Extension(probed): Extension<Arc<Probed>>) -> Result<Json<Probe>, Error> {
    let started = Instant::now();
    let dir = probed.dir.clone().lock_owned().await;
    let fsync = tokio::task::spawn_blocking(move || time_fsync(&dir)).await;
    let fsync = fsync.unwrap_or_else(|error| Err(error.into()));
    let fsync = fsync.map_err(|error| Kind::Unavailable.because(error.to_string()))?;
    Ok(Json(Probe {
        name: probed.name.clone(),
        fsync_us: fsync.as_micros() as u64,
        held_us: started.elapsed().as_micros() as u64,
        time_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
    }))
}
