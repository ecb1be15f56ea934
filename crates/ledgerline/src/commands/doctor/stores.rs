//! The checkpoint store: whose ledger it holds, and how each of its locations behaves.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::Identity;

use super::processes::check_folder;
use super::report::{Kind, Server, Severity, Timing};
use super::{Exam, millis_since_1970, patiently, sample};
use crate::Application;

const OBJECT_BYTES: usize = 32 << 10;

/// The ledger's identity, or `None` before `init`. It is checked as a starting node would.
pub(super) async fn identity(
    exam: &Exam,
    application: &Arc<Application>,
) -> Result<Option<Identity>> {
    let config = &exam.config;
    if config.checkpoints.locations().any(is_missing_folder) {
        return Ok(None);
    }
    let store = CheckpointStore::open(&config.checkpoints)?;
    if store.identity().await?.is_none() {
        if let Err(occupied) = store.check_vacant().await {
            exam.find(Severity::Problem, occupied.to_string());
        }
        return Ok(None);
    }
    let identity = store.current_identity().await?;
    let holds_version = async {
        anyhow::Ok(store.check_forms(&identity, identity.version_in(application)?).await?)
    };
    let checks = [
        identity.check(application, config),
        holds_version.await,
        identity.check_not_ended(),
        store.check_not_halted().await.map_err(Into::into),
    ];
    for error in checks.into_iter().flat_map(Result::err) {
        exam.find(Severity::Problem, format!("{error:#}"));
    }
    if let Err(error) = identity.check_layout(application, config) {
        exam.find(Severity::Warning, format!("{error:#}"));
    }
    exam.report().initialized = true;
    Ok(Some(identity))
}

/// Opening such a location would create it.
fn is_missing_folder(location: &CheckpointsConfig) -> bool {
    !location.url.contains("://") && !Path::new(&location.url).exists()
}

pub(super) async fn check(exam: &Exam, location: &CheckpointsConfig) -> Result<()> {
    exam.report().unchecked.push(match location.url.contains("://") {
        true => format!(
            "whether {} fsyncs a write before it confirms it. If it does not, a power cut can lose \
             checkpoints. Amazon S3 does; SeaweedFS by default does not (docs/how-to/deploy-cluster.md)",
            location.url
        ),
        false => format!("whether the disk under {} really stores what it fsyncs", location.url),
    });
    if is_missing_folder(location) {
        return check_folder(exam, Kind::Store, location.url.as_ref()).await;
    }
    let store = CheckpointStore::open(&CheckpointsConfig { more: Vec::new(), ..location.clone() })?;
    let scratch = Arc::new(patiently(async { Ok(store.scratch(exam.id).await?) }).await?);
    let made = scratch.clone();
    exam.at_end(async move { Ok(made.delete().await?) });
    scratch.check_abilities().await?;
    let writes = sample(async || Ok(scratch.write(vec![1; OBJECT_BYTES]).await?)).await?;
    let written_ms = millis_since_1970(scratch.written().await?);
    let reads = sample(async || Ok(scratch.read().await?)).await?;
    let name = match &location.endpoint {
        Some(at) if !exam.config.checkpoints.more.is_empty() => format!("{} at {at}", location.url),
        _ => location.url.clone(),
    };
    exam.report().servers.push(Server {
        round_trip: Timing::of(reads.iter().map(|it| it.ms)),
        fsync: Timing::of(writes.iter().map(|it| it.ms)),
        // A store may round to a second either way, and a file's time lags by a tick of the kernel.
        clock_ms: writes.last().map(|it| it.clock_ms(written_ms - 1000, 2010)),
        ..Server::new(Kind::Store, name)
    });
    Ok(())
}
