//! A register of clean stops, in a folder that a test can put out of reach.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_order_log::Tickets;

/// While a file of this name is in the folder, the register does not answer.
pub const OUTAGE: &str = "outage";

pub struct FolderTickets(pub PathBuf);

impl FolderTickets {
    async fn reach(&self, ticket: u64) -> PathBuf {
        while self.0.join(OUTAGE).exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.0.join(format!("{ticket}.ticket"))
    }
}

impl Tickets for FolderTickets {
    fn issue(&self, ticket: u64) -> BoxFuture<'_, bool> {
        self.reach(ticket).map(|path| fs::write(path, "").is_ok()).boxed()
    }

    fn redeem(&self, ticket: u64, _: u64) -> BoxFuture<'_, bool> {
        self.reach(ticket).map(|path| fs::remove_file(path).is_ok()).boxed()
    }

    /// The servers must be safe without this, as nothing waits for it.
    fn withdraw_all(&self) -> BoxFuture<'_, ()> {
        async {}.boxed()
    }
}
