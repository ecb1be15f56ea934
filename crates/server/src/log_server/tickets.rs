//! The checkpoint store, as the register of a log server's clean stops.

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError};
use ledgerline_order_log::Tickets;
use tokio::time::sleep;

use super::STORE_PATIENCE;

pub(super) struct StoreTickets {
    pub store: CheckpointStore,
    pub ledger: u64,
    pub server: String,
}

impl StoreTickets {
    /// A location that holds no ledger, or another one, must be left as it is.
    async fn is_ours(&self) -> Result<bool, CheckpointStoreError> {
        Ok(self.store.identity().await?.is_some_and(|it| it.ledger == self.ledger))
    }
}

impl Tickets for StoreTickets {
    fn issue(&self, ticket: u64) -> BoxFuture<'_, bool> {
        let issue = async move {
            let is_ours = self.is_ours().await.unwrap_or(false);
            let issued = async { self.store.issue_ticket(&self.server, ticket).await };
            let warn = |error: &_| tracing::warn!("cannot record this clean stop: {error}");
            is_ours && issued.await.inspect_err(warn).is_ok()
        };
        issue.boxed()
    }

    fn redeem(&self, ticket: u64, start: u64) -> BoxFuture<'_, bool> {
        let redeem = async move {
            loop {
                match self.store.redeem_ticket(&self.server, ticket, start).await {
                    Ok(was_open) => return was_open,
                    Err(error) => tracing::warn!("cannot confirm the last clean stop: {error}"),
                }
                sleep(STORE_PATIENCE / 2).await;
            }
        };
        redeem.boxed()
    }

    fn withdraw_all(&self) -> BoxFuture<'_, ()> {
        let withdraw = async {
            while self.store.withdraw_tickets(&self.server).await.is_err_and(|it| it.is_retryable())
            {
                sleep(STORE_PATIENCE).await;
            }
        };
        withdraw.boxed()
    }
}
