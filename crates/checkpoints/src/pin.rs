//! A pin asks collectors to keep a checkpoint that somebody is reading.
//!
//! A pin is a lease: it expires unless it is renewed, so a dead reader does not block garbage
//! collection for long. Safety does not depend on it: a reader whose pin lapsed or was never
//! written finds a file missing, and starts again.

use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use ledgerline_protocol::Epoch;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::PINS;
use super::objects::{Listed, Objects, detach, is_number};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

pub(super) struct Pin {
    release_on_drop: DropGuard,
    /// `None` in haste, when nothing waits for the pin to be written or deleted.
    keeper: Option<JoinHandle<()>>,
}

impl Pin {
    pub async fn new(objects: &Objects, epoch: Epoch) -> Self {
        let path = format!("{PINS}/{:020}.{:016x}", epoch.0, rand::random::<u64>());
        let is_in_haste = objects.recent.is_in_haste();
        if !is_in_haste {
            write(objects, &path).await;
        }
        let released = CancellationToken::new();
        let release_on_drop = released.clone().drop_guard();
        let objects = objects.clone();
        let keeper = detach(async move {
            if is_in_haste {
                write(&objects, &path).await;
            }
            while tokio::time::timeout(RENEWAL_INTERVAL, released.cancelled()).await.is_err() {
                write(&objects, &path).await;
            }
            if let Err(error) = objects.once().delete(vec![path]).await {
                tracing::debug!(%error, "a pin is left to lapse");
            }
        });
        Self { release_on_drop, keeper: (!is_in_haste).then_some(keeper) }
    }

    /// Like dropping it, but waits for the checkpoint store.
    pub async fn release(self) {
        drop(self.release_on_drop);
        OptionFuture::from(self.keeper).await;
    }

    /// `None` for an object that is no pin.
    pub fn epoch_of(pin: &Listed) -> Option<Epoch> {
        let (epoch, id) = pin.path.strip_prefix(PINS)?.strip_prefix('/')?.split_once('.')?;
        epoch.parse().ok().filter(|_| is_number(epoch, 20, 10) && is_number(id, 16, 16)).map(Epoch)
    }
}

async fn write(objects: &Objects, path: &str) {
    if let Err(error) = objects.once().put(path, Bytes::new()).await {
        tracing::debug!(%error, "reading without a pin");
    }
}
