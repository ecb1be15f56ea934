//! What the Kafka listener asks of the gateway: the replica's standing, and consumer groups.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_config::identity::Identity;
use ledgerline_engine::Input;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{GroupAnswer, GroupCall, GroupRequest};
use ledgerline_release::Format;
use ledgerline_support::Bulletins;
use tokio::time::timeout;

use super::{Gateway, Running, State};

/// How long to wait after each try. A try is lost with the replica that was to order it.
const GROUP_WAITS_MS: [u64; 8] = [150, 250, 500, 1000, 2000, 4000, 8000, 8000];
/// Well under the time after which a node takes itself for cut off, so a silent store closes no port.
const HALT_PATIENCE: Duration = Duration::from_millis(120);

/// Where the running replica stands.
pub(crate) struct Standing {
    pub identity: Arc<Identity>,
    /// That of the next configuration, once it is approved.
    pub successor: Option<Arc<Identity>>,
    pub application: Arc<Application>,
    /// The ledger's, as far as this node has seen.
    pub format: Format,
    pub bulletins: Bulletins,
    pub has_caught_up: bool,
    /// By this node itself, whatever it has heard of its peers' checkpoints.
    pub done: Epoch,
}

impl Gateway {
    /// `None` while the node has no replica.
    pub(crate) fn standing(&self) -> Option<Standing> {
        let (State::Running(running) | State::Draining(running)) = &*self.state.borrow() else {
            return None;
        };
        Some(Standing {
            identity: running.identity.clone(),
            successor: self
                .successor
                .lock()
                .clone()
                .filter(|next| next.configuration.number > running.configuration),
            application: running.application.clone(),
            format: running.checkpoint_store.format(),
            bulletins: running.bulletins.clone(),
            has_caught_up: *self.has_caught_up.borrow(),
            done: self.topics.shown_through(),
        })
    }

    pub(crate) fn note_successor(&self, next: &Identity) {
        *self.successor.lock() = Some(Arc::new(next.clone()));
    }

    /// Whether the ledger answers a read.
    ///
    /// Peers that fall silent may have stopped for a halt, which they first write to the store. A read
    /// would then add batches to the lanes that are whole, and the newer disks could not lift the halt.
    /// So while a lane that has resumed may yet prove short, the word of the lanes' leaders must do.
    pub(crate) async fn reaches_ledger(&self) -> bool {
        let ask = |running: &Running| {
            (running.checkpoint_store.clone(), running.log.order.has_unused_lane())
        };
        let Ok((store, has_unused_lane)) = self.with_replica(ask).await else { return false };
        let (marker, has_unused_lane) = tokio::join!(
            timeout(HALT_PATIENCE, store.check_no_halt_marker()),
            timeout(HALT_PATIENCE, has_unused_lane)
        );
        let is_halted = matches!(marker, Ok(Err(error)) if !error.is_retryable());
        !is_halted && (has_unused_lane == Ok(true) || self.read(&[]).await.is_ok())
    }

    /// Has lane 0 order the request. Returns its epoch and its answer, unless the ledger is stalled.
    pub(crate) async fn ask_groups(&self, request: GroupRequest) -> Option<(Epoch, GroupAnswer)> {
        let call = |ticket| Input::Group(GroupCall { ticket, request: request.clone() });
        GroupAnswer::decode(&self.ask(&GROUP_WAITS_MS, call).await.ok()?).ok()
    }
}
