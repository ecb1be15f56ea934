//! Carries a server's [notes](crate::notes) across a clean stop, which tmpfs may not outlive.
//!
//! The notes move into the server's folder, under a *ticket* that an outside register has issued. A
//! backup of that folder would look just as clean, so the register lets each ticket be redeemed once.
//!
//! While a ticket is open, a backup can still resume its ids. Raft is safe against that, as against
//! any paused member, but a founding is not. So a server with an open ticket takes part in none.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::config::Settings;
use super::copy::Fate;
use super::folder::Folder;
use crate::Error;
use crate::notes::{self, Notebook, Notes, notes_path, warn_of_no_notes};
use crate::store::files::sync_dir;

const STOP_FILE: &str = "stopped";
/// How long a start or a stop waits for the register.
const REGISTER_PATIENCE: Duration = Duration::from_secs(2);
/// A process that has just been killed may give up its folder a moment before its notes.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

/// A durable register of clean stops, which is not restored together with any log server's disk.
pub trait Tickets: Send + Sync {
    /// Records a new ticket, and says whether that is known to be done.
    fn issue(&self, ticket: u64) -> BoxFuture<'_, bool>;

    /// Closes a ticket for good, however long that takes. It is true for at most one `start` ever,
    /// and only if the ticket was issued and has not been withdrawn.
    fn redeem(&self, ticket: u64, start: u64) -> BoxFuture<'_, bool>;

    /// Withdraws every ticket of this server that is still open.
    fn withdraw_all(&self) -> BoxFuture<'_, ()>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct CleanStop {
    ticket: u64,
    notes: Notes,
}

/// Opens the notes in tmpfs, or goes on without them.
pub(super) async fn open_notebook(config: &Settings) -> Result<Notebook, Error> {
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

impl CleanStop {
    /// The one in the folder. A file that is torn or damaged has no ticket that anybody could redeem.
    pub fn find(folder: &Folder, ledger: u64) -> io::Result<Option<CleanStop>> {
        match fs::read(folder.path.join(STOP_FILE)) {
            Ok(bytes) => Ok(notes::decode(&bytes, ledger)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn save(&self, folder: &Folder, ledger: u64) -> io::Result<()> {
        let mut file = File::create(folder.path.join(STOP_FILE))?;
        file.write_all(&notes::encode(self, ledger))?;
        file.sync_all()?;
        sync_dir(&folder.path)
    }
}

impl Shared {
    /// Settles the folder's clean stop. It waits only briefly, and the rest goes on in the background.
    pub async fn settle_tickets(self: &Arc<Self>, stop: Option<CleanStop>) {
        let (shared, (done, redeemed)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            let Some(tickets) = &shared.config.tickets else { return };
            if let Some(stop) = stop
                && let Err(error) = shared.redeem(tickets.as_ref(), stop).await
            {
                return shared.fail_on_disk(error);
            }
            _ = done.send(());
            // A folder that this one has replaced must not pass for the true one later.
            tickets.withdraw_all().await;
        });
        _ = timeout(REGISTER_PATIENCE, redeemed).await;
    }

    /// Takes the notes of the last clean stop, if this is the first start to ask for them.
    async fn redeem(&self, tickets: &dyn Tickets, stop: CleanStop) -> io::Result<()> {
        let is_first = tickets.redeem(stop.ticket, self.process).await;
        if is_first || planted!("a-ticket-is-redeemed-twice") {
            self.notebook.adopt(stop.notes)?;
            // If the register was slow, the copies have been opened under new ids meanwhile.
            for copy in self.copies() {
                if !copy.is_awake() && self.proven_id(copy.lane, &copy.store).is_some() {
                    copy.retire(Fate::Continue);
                }
            }
        } else {
            tracing::warn!(
                "the clean stop that this folder records has been used already; the folder may be \
                 a copy, or restored from a backup"
            );
        }
        _ = fs::remove_file(self.folder.path.join(STOP_FILE));
        self.has_open_ticket.store(false, SeqCst);
        Ok(())
    }

    /// Why this server may take part in no founding just now.
    pub fn open_ticket(&self) -> Option<String> {
        let is_open = self.has_open_ticket.load(SeqCst);
        (is_open && !planted!("a-lane-is-founded-beside-an-open-ticket")).then(|| {
            format!(
                "log server {} must confirm its last clean stop in the checkpoint store; check that \
                 it can write there",
                self.config.name
            )
        })
    }

    /// Gives none if the notes are to stay in tmpfs.
    pub async fn issue_ticket(&self) -> Option<u64> {
        let (tickets, ticket) = (self.config.tickets.as_ref()?, rand::random());
        // The folder has room for one ticket, and must not forget an open one.
        if self.has_open_ticket.load(SeqCst) || self.notebook.is_empty() {
            return None;
        }
        (timeout(REGISTER_PATIENCE, tickets.issue(ticket)).await == Ok(true)).then_some(ticket)
    }

    /// Moves the notes from tmpfs to the folder. Every copy must be closed.
    pub async fn leave_notes(self: Arc<Self>, ticket: u64) {
        let leave = move || {
            let path = self.folder.path.join(STOP_FILE);
            // A full disk shows here, while the notes can still stay where they are.
            File::create(path)?.write_all(&[0])?;
            CleanStop { ticket, notes: self.notebook.take()? }
                .save(&self.folder, self.config.ledger)
        };
        if let Ok(Err(error)) = spawn_blocking(leave).await {
            tracing::warn!("cannot record this clean stop: {error}");
        }
    }
}
