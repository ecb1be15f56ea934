//! Opening a server's [notes] as it starts.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::config::Settings;
use crate::Error;
use crate::notes::{self, Notebook, notes_path, warn_of_no_notes};

/// A process that has just been killed may give up its folder a moment before its notes.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

/// Opens the notes in tmpfs, or goes on without them.
pub(super) async fn open(config: &Settings) -> Result<Notebook, Error> {
    let Some(tmpfs) = &config.tmpfs else { return Ok(Notebook::default()) };
    let (path, end) =
        (notes_path(tmpfs, config.ledger, &config.name), Instant::now() + LOCK_PATIENCE);
    loop {
        match Notebook::open(&path) {
            Ok(notebook) => return Ok(notebook),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && Instant::now() < end => {
                sleep(LOCK_PATIENCE / 50).await;
            }
            Err(error) => {
                // A process that holds the lock keeps the notes up.
                if error.kind() != io::ErrorKind::WouldBlock {
                    notes::discard(&path).map_err(|cause| {
                        Error::Invalid(format!(
                            "cannot use or delete {}: {cause}. Notes that fall behind could later \
                             prove an old disk whole, so make that tmpfs writable",
                            path.display()
                        ))
                    })?;
                }
                warn_of_no_notes(&path, &error);
                return Ok(Notebook::default());
            }
        }
    }
}
