//! A running ledger's order log, for those who only copy it.

use std::sync::Arc;

use anyhow::Result;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use ledgerline_backup::{LogSource, now_ms};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_order_log::{Client, ReadError, Reader, Records};
use ledgerline_protocol::LaneId;
use tokio_util::task::AbortOnDropHandle;

use crate::ORDER_LOG_FOLDER;
use crate::log::embedded::Tail;
use crate::log::order::{connect, follow_servers};

pub(super) async fn open(
    config: &Config,
    ledger: u64,
    store: &CheckpointStore,
) -> Result<Box<dyn LogSource>> {
    if !config.is_cluster() {
        return Ok(Box::new(tail(config, ledger)));
    }
    let client = connect(config, ledger, store).await?;
    let (own, listed, store) = (client.clone(), config.log_servers.clone(), store.clone());
    let following = tokio::spawn(async move {
        let configure = |servers: Option<Vec<_>>| servers.iter().for_each(|it| own.configure(it));
        match follow_servers(&listed, &store, configure).await {}
    });
    Ok(Box::new(LogServers { client, _following: AbortOnDropHandle::new(following) }))
}

/// The order log of a ledger that has stopped, with all that it may have acknowledged.
pub async fn open_whole_log(
    config: &Config,
    ledger: u64,
    store: &CheckpointStore,
) -> Result<Arc<dyn LogSource>> {
    match config.is_cluster() {
        true => Ok(open(config, ledger, store).await?.into()),
        false => Ok(Arc::new(Tail { ignores_note: true, ..tail(config, ledger) })),
    }
}

fn tail(config: &Config, ledger: u64) -> Tail {
    let folder = config.nodes[0].dir.join(ORDER_LOG_FOLDER);
    Tail { folder, ledger, ignores_note: false, counted: Arc::default() }
}

struct LogServers {
    client: Client,
    _following: AbortOnDropHandle<()>,
}

impl LogSource for LogServers {
    fn read(&self, LaneId(lane): LaneId, offset: i64) -> BoxStream<'static, Result<Records>> {
        let client = self.client.clone();
        let open = async move {
            let end = client.history(lane).await.end();
            if end < offset {
                return Err(ReadError::Lost { lane, wanted: offset, end }.into());
            }
            let next = |mut it: Reader| async move { anyhow::Ok(Some((it.next().await?, it))) };
            Ok(stream::try_unfold(client.read(lane, offset), next))
        };
        open.try_flatten_stream().boxed()
    }

    fn end(&self, LaneId(lane): LaneId) -> BoxFuture<'static, Result<i64>> {
        let client = self.client.clone();
        Box::pin(async move { Ok(client.history(lane).await.end()) })
    }

    /// What most of the log servers' clocks have reached. If only one answers, this machine's clock
    /// is the second opinion.
    fn now_ms(&self) -> Option<u64> {
        let mut times = Vec::from_iter(self.client.clocks().into_iter().map(|(_, time)| time));
        times.extend((times.len() == 1).then(now_ms));
        times.sort_unstable();
        Some(times[times.len().checked_sub(1)? / 2])
    }
}
