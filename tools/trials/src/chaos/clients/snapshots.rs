//! Snapshots, exported as an operator would: by running the command.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::process::Command;

use super::Shared;
use crate::chaos::Export;
use crate::verify::{Promise, Snapshot};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const DRAFT: &str = ".ledgerline-draft";
/// While this exists, the next command to use the folder finishes moving a whole export into it.
const COMMIT_RECORD: &str = "commit.json";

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
    let mut command = command(shared, &folder);
    let start = shared.now();
    let output = command.output().await.context("cannot run `snapshot export`")?;
    if !output.status.success() {
        return Ok(Err(String::from_utf8_lossy(&output.stderr).into()));
    }
    let export = Export { span: start..shared.now(), snapshot: Snapshot::open(&folder)? };
    shared.record.lock().exports.push(export);
    Ok(Ok(()))
}

/// Exports to one folder twice in each interval, and kills the second export at a random point of
/// its writing. Whatever that leaves is held to the same promises as any snapshot.
pub(super) async fn interrupt_regularly(shared: Arc<Shared>) -> Result<()> {
    let folder = shared.trial.snapshots_dir().join("replaced");
    let start = || {
        let mut command = command(&shared, &folder);
        command.arg("--accept-missing-events").stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().context("cannot run `snapshot export`")
    };
    let mut usual_time = None;
    for number in 0.. {
        if !shared.rest(shared.trial.snapshot_interval / 2).await {
            break;
        }
        let mut export = start()?;
        // Most of a small export's time passes before it writes anything.
        while !folder.join(DRAFT).exists()
            && export.try_wait()?.is_none()
            && shared.rest(POLL_INTERVAL).await
        {}
        let started = Instant::now();
        let Some(time) = usual_time.take() else {
            let status = shared.load_ended.run_until_cancelled(export.wait()).await.transpose()?;
            usual_time = status.filter(|status| status.success()).map(|_| started.elapsed());
            continue;
        };
        shared.rest(Duration::mul_f64(time, rand::random())).await;
        export.kill().await?;
        if folder.join("snapshot.json").exists() {
            let kept = shared.trial.snapshots_dir().join(format!("interrupted-{number}"));
            let (from, to) = (folder.clone(), kept.clone());
            tokio::task::spawn_blocking(move || copy_files(&from, &to)).await??;
            // It is as old as some checkpoint, so nothing counts as seen before it began.
            let export =
                Export { span: Duration::ZERO..shared.now(), snapshot: Snapshot::open(&kept)? };
            shared.exports_begun.fetch_add(1, Ordering::Relaxed);
            shared.record.lock().exports.push(export);
        } else if !folder.join(DRAFT).join(COMMIT_RECORD).exists() {
            let problem = format!("a killed export destroyed the one in {}", folder.display());
            return Promise::Snapshots.broken(problem);
        }
    }
    Ok(())
}

fn command(shared: &Shared, out: &Path) -> Command {
    let mut command = Command::from(shared.trial.command());
    command.args(["snapshot", "export", "--config"]).arg(&shared.ledger.config);
    command.arg("--out").arg(out).kill_on_drop(true);
    command
}

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
