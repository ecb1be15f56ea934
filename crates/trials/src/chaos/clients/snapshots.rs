//! Snapshots, exported as an operator would: by running the command.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use tokio::process::Command;

use super::Shared;
use crate::chaos::Export;
use crate::verify::Snapshot;

/// An export may fail while faults last. Only one that claims success is held to anything.
pub(super) async fn export_regularly(shared: Arc<Shared>) -> Result<()> {
    while shared.rest(shared.trial.snapshot_interval).await {
        shared.load_ended.run_until_cancelled(export(&shared)).await.transpose()?;
    }
    Ok(())
}

/// Exports and records one snapshot, or returns what the command said.
pub(super) async fn export(shared: &Shared) -> Result<Result<(), String>> {
    let number = shared.exports_begun.fetch_add(1, Ordering::Relaxed);
    let folder = shared.trial.snapshots_dir().join(number.to_string());
    let mut command = Command::new(&shared.trial.binary);
    command.args(["snapshot", "export", "--config"]).arg(&shared.ledger.config);
    command.arg("--out").arg(&folder).kill_on_drop(true);
    let start = shared.now();
    let output = command.output().await.context("cannot run `snapshot export`")?;
    if !output.status.success() {
        return Ok(Err(String::from_utf8_lossy(&output.stderr).into()));
    }
    let export = Export { span: start..shared.now(), snapshot: Snapshot::open(&folder)? };
    shared.record.lock().exports.push(export);
    Ok(Ok(()))
}
