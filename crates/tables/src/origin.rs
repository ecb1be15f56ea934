//! What an export or a copy says of its ledger, so that a new one can go on from it.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::LedgerSettings;
use ledgerline_protocol::topics::EarlierProducers;
use ledgerline_protocol::{Checkpoint, KeyWindow};
use serde::{Deserialize, Serialize};

/// The ledger that some tables were taken from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its id, in hexadecimal.
    pub ledger: String,
    /// Whether it is a cluster whose nodes have run.
    pub has_log_servers: bool,
    /// Whether it has ended with these tables, so that no event comes after them.
    pub is_final: bool,
    /// The `Idempotency-Time`s of the requests that it has run, as spans of milliseconds.
    pub request_times: Vec<(u64, u64)>,
    /// The ids that it and its forerunners have given to producers of native topics.
    #[serde(default)]
    pub producers: EarlierProducers,
    /// When the tables were taken, in milliseconds since 1970.
    pub taken_ms: u64,
    /// For how much longer it would then have recognized a client's retry.
    pub key_window_left_ms: u64,
    /// Its settings, if it has ended. Its successor inherits those that its own file leaves out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<LedgerSettings>,
}

impl Origin {
    /// The origin of the tables of this checkpoint.
    pub async fn of(checkpoint_store: &CheckpointStore, manifest: &Manifest) -> Result<Origin> {
        let lanes = &manifest.checkpoint.lanes;
        let left = lanes.iter().map(|lane| lane.keys.time_left(lane.time)).max();
        let is_final = checkpoint_store.is_final(manifest.epoch()).await?;
        let record = if is_final { checkpoint_store.settings().await? } else { None };
        Ok(Origin {
            ledger: format!("{:016x}", checkpoint_store.identity_in(0).await?.ledger),
            has_log_servers: checkpoint_store.has_used_log_servers().await?,
            is_final,
            settings: record.map(|record| record.current),
            request_times: KeyWindow::times_ever(lanes),
            producers: lanes[0].earlier_producers.and_own_through(manifest.epoch()),
            taken_ms: now_ms(),
            key_window_left_ms: left.unwrap_or_default().as_millis() as u64,
        })
    }

    /// Has a new ledger refuse the retries that name their time or their producer, however late they come.
    pub fn refuse_retries_in(&self, genesis: &mut Checkpoint) {
        let producers = self.producers.max(EarlierProducers::at(now_ms()));
        for lane in &mut genesis.lanes {
            lane.keys.refuse_times(&self.request_times);
            lane.earlier_producers = producers;
        }
    }

    /// Returns once clients must have given up their other retries. A new ledger, whose window is
    /// `key_window`, knows none of their keys and would run them again. It blocks.
    pub fn wait_out_retries(&self, key_window: Duration) {
        let since = Duration::from_millis(now_ms().saturating_sub(self.taken_ms));
        let left = key_window.min(Duration::from_millis(self.key_window_left_ms));
        let left = left.saturating_sub(since);
        if !left.is_zero() {
            tracing::info!(
                "waiting {} s for the idempotency window of the old ledger's last requests to end, \
                 so that no retry runs again",
                left.as_secs() + 1
            );
            std::thread::sleep(left);
        }
    }
}

pub(crate) fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
