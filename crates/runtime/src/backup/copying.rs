//! Copying a checkpoint's files to a new ledger's store.
//!
//! The segments of topics are the only files that a ledger can do without. Those that it lacks are its
//! *holes*. An operator accepts each once, and all later successors inherit that.

use std::collections::HashSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_backup::{FILES_AT_ONCE, of_backup};
use ledgerline_checkpoints::topics::Holes;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, DataFile};
use ledgerline_protocol::Epoch;

/// A segment is missing or damaged, and cannot be made again.
#[derive(Debug, thiserror::Error)]
#[error(
    "some records of the old ledger's topics are lost, and consumers would stop at them: {0}. No \
     ledger was created. Put the file back, take over from a backup that has it, or pass \
     --accept-missing-results"
)]
pub(super) struct LostSegment(String);

/// What to do about a segment that cannot be read.
#[derive(Clone, Copy)]
pub(super) struct Leniency {
    /// Whether the operator accepts new holes.
    pub accepts_holes: bool,
    /// A replay can make the segments of later checkpoints again, so their damage is an ordinary error.
    pub lost_up_to: Epoch,
}

impl Leniency {
    /// With no replay to fall back on.
    pub fn as_last_resort(accepts_holes: bool) -> Leniency {
        Leniency { accepts_holes, lost_up_to: Epoch(u64::MAX) }
    }
}

/// Copies those of `files` that `target` lacks, and checks each on its way. It returns the holes.
pub(super) async fn copy(
    mut files: Vec<DataFile>,
    (source, target): (&CheckpointStore, &CheckpointStore),
    leniency: Leniency,
) -> Result<Holes> {
    let (from, to) = (&source.files(), &target.files());
    let (data, topics, inherited) =
        tokio::try_join!(to.list("data"), to.list("topics"), source.holes())?;
    let held = HashSet::<String>::from_iter(data.into_iter().chain(topics).map(|file| file.path));
    files.retain(|file| !held.contains(&file.path));
    let inherited = &inherited;
    let copies = stream::iter(files).map(|file| async move {
        let is_lost = |error: &CheckpointStoreError| {
            error.is_damage()
                && file.segment_epoch().is_some_and(|epoch| epoch <= leniency.lost_up_to)
        };
        let bytes = match file.read(from).await {
            Err(error) if error.is_damage() && inherited.contains(&file.path) => {
                return Ok(Some(file.path));
            }
            Err(error) if is_lost(&error) && leniency.accepts_holes => return Ok(Some(file.path)),
            Err(error) if is_lost(&error) => {
                return Err(LostSegment(of_backup(error).to_string()).into());
            }
            read => read?,
        };
        if let Some(spare) = file.spare() {
            to.upload(&spare, bytes.clone()).await?;
        }
        to.upload(&file.path, bytes).await?;
        anyhow::Ok(None)
    });
    let holes: Vec<_> = copies.buffer_unordered(2 * FILES_AT_ONCE).try_collect().await?;
    Ok(holes.into_iter().flatten().collect())
}

/// As [`copy`], also for the `linked` segments that `files` lack, since a listing hides a loss. Finding
/// those can take minutes, so it is done meanwhile.
pub(super) async fn copy_with_linked(
    files: &[DataFile],
    linked: impl Future<Output = Result<Vec<DataFile>>>,
    (source, target): (&CheckpointStore, &CheckpointStore),
    leniency: Leniency,
) -> Result<Holes> {
    let unlisted = async {
        let listed = HashSet::<&str>::from_iter(files.iter().map(|file| file.path.as_str()));
        let mut linked = linked.await?;
        linked.retain(|segment| !listed.contains(segment.path.as_str()));
        copy(linked, (source, target), leniency).await
    };
    let (mut holes, more) =
        tokio::try_join!(copy(files.to_vec(), (source, target), leniency), unlisted)?;
    holes.extend(more);
    Ok(holes)
}
