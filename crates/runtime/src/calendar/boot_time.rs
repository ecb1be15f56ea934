//! A node's note of its count, in its folder, from which its next process counts on.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, Files};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Calendar;
use super::reckoning::{Count, Reckoning, TimeBounds};
use crate::uptime::since_boot;

const FILE: &str = "boot-time";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The next process cannot vouch for the uptime since the last note.
const NOTE_EVERY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct BootNote {
    uptime: Duration,
    earliest: Duration,
    latest: Duration,
    unconfirmed: Duration,
}

/// The file's first line. It is empty on a system without such ids, where every start counts as a reboot.
fn boot_id() -> String {
    std::fs::read_to_string(BOOT_ID).unwrap_or_default().trim().into()
}

/// What the node with this folder last knew. A note that is missing or damaged says nothing.
pub(super) fn read(folder: &Path, store: &CheckpointStore) -> Option<Reckoning> {
    let text = std::fs::read_to_string(folder.join(FILE)).ok()?;
    let (noted_in, document) = text.split_once('\n')?;
    let note: BootNote = store.files().decode(FILE, document.as_bytes()).ok()?;
    let is_this_boot = !noted_in.is_empty() && noted_in == boot_id() && note.uptime <= since_boot();
    let time = TimeBounds { earliest: note.earliest, latest: note.latest };
    let count = Count { time, unconfirmed: note.unconfirmed };
    Some(Reckoning::resuming(count, is_this_boot.then_some(note.uptime)))
}

/// Keeps the note current.
pub(super) async fn keep(calendar: Arc<Calendar>, folder: PathBuf) {
    let mut has_failed = false;
    loop {
        _ = timeout(NOTE_EVERY, calendar.has_changed.notified()).await;
        let uptime = since_boot();
        let Some(Count { time, unconfirmed }) = calendar.count(uptime) else { continue };
        let TimeBounds { earliest, latest } = time;
        let note = BootNote { uptime, earliest, latest, unconfirmed };
        let path = folder.join(FILE);
        let Ok(written) = spawn_blocking(move || write(&path, &note)).await else { return };
        if let Err(error) = &written
            && !has_failed
        {
            tracing::warn!("cannot note the time in {}: {error}", folder.display());
        }
        has_failed = written.is_err();
    }
}

/// A power cut leaves this note or an earlier one.
fn write(path: &Path, note: &BootNote) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = std::fs::File::create(&draft)?;
    file.write_all(&[boot_id().as_bytes(), b"\n", &Files::encode(note)].concat())?;
    file.sync_data()?;
    std::fs::rename(draft, path)
}
