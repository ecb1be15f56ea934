//! The tickets of log servers' clean stops. A server's folder names one, and only the first start
//! to redeem it may trust that folder, so that no backup of it passes for the original.
//!
//! ```text
//! tickets/open/SERVER/TICKET.json   issued at a stop, and deleted at the next start
//! tickets/redeemed/TICKET.json      kept for ever, as a request that comes late may issue it again
//! ```

use super::{CheckpointStore, Result, document};

fn open_folder(server: &str) -> String {
    format!("tickets/open/{server}")
}

fn open_path(server: &str, ticket: u64) -> String {
    format!("{}/{ticket:016x}.json", open_folder(server))
}

impl CheckpointStore {
    /// Records a ticket for a log server that is stopping.
    pub async fn issue_ticket(&self, server: &str, ticket: u64) -> Result<()> {
        self.objects.create(&open_path(server, ticket), document::encode(&ticket)).await.map(drop)
    }

    /// Closes a ticket, and says whether it was open. `start` is random, and the same in each retry.
    pub async fn redeem_ticket(&self, server: &str, ticket: u64, start: u64) -> Result<bool> {
        let (path, own) =
            (format!("tickets/redeemed/{ticket:016x}.json"), document::encode(&start));
        let is_first = self.objects.create(&path, own.clone()).await? == own;
        Ok(is_first && self.objects.get(&open_path(server, ticket)).await?.is_some())
    }

    /// Withdraws all of a server's tickets, also those of folders that it no longer has.
    pub async fn withdraw_tickets(&self, server: &str) -> Result<()> {
        let open = self.objects.list(&open_folder(server)).await?;
        self.objects.delete(open.into_iter().map(|it| it.path).collect()).await
    }
}
