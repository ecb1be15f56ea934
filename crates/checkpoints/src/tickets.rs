//! The tickets of log servers' clean stops. A server's folder names one, and only the first start
//! to redeem it may trust that folder, so that no backup of it passes for the original.
//!
//! ```text
//! tickets/open/SERVER/TICKET.json         issued at a stop, and deleted at the next start
//! tickets/open/SERVER/TICKET.stamp.json   when the store made that object
//! tickets/redeemed/TICKET.json            kept for ever, as a late request may issue it again
//! ```
//!
//! A backup of the store has open tickets that have been redeemed since. Restoring it makes their
//! objects anew, so they no longer match their stamps.

use bytes::Bytes;

use super::{CheckpointStore, Result, document};

fn open_folder(server: &str) -> String {
    format!("tickets/open/{server}")
}

fn open_path(server: &str, ticket: u64) -> String {
    format!("{}/{ticket:016x}.json", open_folder(server))
}

fn stamp_path(server: &str, ticket: u64) -> String {
    format!("{}/{ticket:016x}.stamp.json", open_folder(server))
}

impl CheckpointStore {
    /// Records a ticket for a log server that is stopping.
    pub async fn issue_ticket(&self, server: &str, ticket: u64) -> Result<()> {
        let path = open_path(server, ticket);
        self.objects.create(&path, document::encode(&ticket)).await?;
        let stamp = self.stamp_of(&path).await?.ok_or_else(|| self.objects.missing(&path))?;
        self.objects.create(&stamp_path(server, ticket), stamp).await.map(drop)
    }

    /// Closes a ticket, and says whether it was open. `start` is random, and the same in each retry.
    pub async fn redeem_ticket(&self, server: &str, ticket: u64, start: u64) -> Result<bool> {
        let (path, own) =
            (format!("tickets/redeemed/{ticket:016x}.json"), document::encode(&start));
        let (path_of_ticket, path_of_stamp) =
            (open_path(server, ticket), stamp_path(server, ticket));
        let (first, found, issued) = tokio::try_join!(
            self.objects.create(&path, own.clone()),
            self.stamp_of(&path_of_ticket),
            self.objects.get(&path_of_stamp),
        )?;
        Ok(first == own && found.is_some() && found == issued)
    }

    async fn stamp_of(&self, path: &str) -> Result<Option<Bytes>> {
        Ok(self.objects.made_at(path).await?.map(|time| document::encode(&time)))
    }

    /// Withdraws all of a server's tickets, also those of folders that it no longer has.
    pub async fn withdraw_tickets(&self, server: &str) -> Result<()> {
        let open = self.objects.list(&open_folder(server)).await?;
        self.objects.delete(open.into_iter().map(|it| it.path).collect()).await
    }
}
