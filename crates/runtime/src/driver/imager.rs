//! The thread that writes the resident tables' [images](ledgerline_state::Image).

use std::io;
use std::time::Duration;

use ledgerline_api::erased::TableId;
use ledgerline_protocol::Epoch;
use ledgerline_state::{Image, StateStore};
use ledgerline_support::background;

use super::copying::Source;

/// An image counts only after the next checkpoint, so several wait for that together. Each keeps a file open,
/// and takes its room on the disk beside the image before it.
const MOST_WAITING_IMAGES: usize = 16;
const MOST_WAITING_BYTES: u64 = 64 << 20;

/// Runs until the replica ends.
pub(super) fn run(state_store: &StateStore, mut source: Source) {
    background::lower_priority();
    loop {
        let has_written = write_some(state_store, &mut source).unwrap_or_else(|error| {
            tracing::warn!(
                "cannot write a table's image: {error}. Check that the disk has room. Until it \
                 has, a restart takes longer"
            );
            source.stored();
            false
        });
        if !has_written && source.rest(Duration::MAX).is_none() {
            return;
        }
    }
}

/// Writes the images that have waited longest, and says whether there were any. A table that fails
/// does not cost the others theirs.
fn write_some(state_store: &StateStore, source: &mut Source) -> io::Result<bool> {
    let mut images: Vec<(TableId, Image)> = Vec::new();
    let mut written = Epoch(0);
    let mut outcome = Ok(false);
    while images.len() < MOST_WAITING_IMAGES
        && images.iter().map(|(_, image)| image.bytes()).sum::<u64>() < MOST_WAITING_BYTES
        && let Some(table) = state_store.table_due_for_image()
        && images.iter().all(|&(waiting, _)| waiting != table)
    {
        match copy(state_store, table, source, &mut written) {
            Ok(Some(image)) => images.push((table, image)),
            Ok(None) => break,
            Err(error) => {
                outcome = Err(error);
                break;
            }
        }
    }
    let Some(newest) = source.until_stored(written) else { return outcome };
    for (_, image) in images {
        let finished = image.finish(newest);
        outcome = outcome.and(finished).map(|()| true);
    }
    outcome
}

/// Raises `written` to the last epoch that a row may be from. It is `None` if the table has left or the
/// replica has ended.
fn copy<'a>(
    state_store: &'a StateStore,
    table: TableId,
    source: &mut Source,
    written: &mut Epoch,
) -> io::Result<Option<Image<'a>>> {
    let mut image = state_store.begin_image(table, source.stored())?;
    while !image.slots_left().is_empty() {
        let Some(copies) = source.copy_slots(table, image.slots_left()) else { return Ok(None) };
        image.push(&copies.slots)?;
        *written = copies.written.max(*written);
    }
    Ok(Some(image))
}
