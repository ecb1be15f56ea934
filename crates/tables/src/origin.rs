//! What an export or a copy says of its ledger, so that a new one can go on from it.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::LedgerSettings;
use ledgerline_protocol::topics::EarlierProducers;
use ledgerline_protocol::{Checkpoint, KeyWindow};
use serde::{Deserialize, Serialize};

/// The ledger that some tables were taken from. An export's checksum covers its serialized form, so a
/// field that older exports lack must be left out while it has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its id, in hexadecimal.
    pub ledger: String,
    /// The version of the application that it ran. Exports of earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    /// Whether it is a cluster whose nodes have run.
    pub has_log_servers: bool,
    /// Whether it has ended with these tables, so that no event comes after them.
    pub is_final: bool,
    /// Whether an operator has accepted that these tables lack its last events, in order to replace it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
    /// A consumer group that had unread records when it ended, unless an operator has accepted that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unread_by: Option<String>,
    /// The `Idempotency-Time`s of the requests that it has run, as spans of milliseconds.
    pub request_times: Vec<(u64, u64)>,
    /// The ids that it and its forerunners have given to producers of native topics.
    #[serde(default, skip_serializing_if = "are_unknown")]
    pub producers: EarlierProducers,
    /// When the tables were taken, in milliseconds since 1970.
    pub taken_ms: u64,
    /// For how much longer it would then have recognized a client's retry.
    pub key_window_left_ms: u64,
    /// Its settings, if it has ended or is given up. A successor inherits those that its file leaves out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<LedgerSettings>,
}

fn are_unknown(producers: &EarlierProducers) -> bool {
    *producers == EarlierProducers::default()
}

impl Origin {
    /// The origin of the tables of this checkpoint.
    pub async fn of(checkpoint_store: &CheckpointStore, manifest: &Manifest) -> Result<Origin> {
        let lanes = &manifest.checkpoint.lanes;
        let left = lanes.iter().map(|lane| lane.keys.time_left(lane.time)).max();
        let is_final = checkpoint_store.is_final(manifest.epoch()).await?;
        let record = if is_final { checkpoint_store.settings().await? } else { None };
        let unread_by =
            if is_final { checkpoint_store.stranded_group(manifest).await? } else { None };
        let identity = checkpoint_store.identity_in(manifest.configuration).await?;
        Ok(Origin {
            version: Some(identity.configuration.version),
            ledger: format!("{:016x}", identity.ledger),
            has_log_servers: checkpoint_store.has_used_log_servers().await?,
            is_final,
            is_given_up: false,
            unread_by,
            settings: record.map(|record| record.current),
            request_times: KeyWindow::times_ever(lanes),
            producers: lanes[0].earlier_producers.and_own_through(manifest.epoch()),
            taken_ms: now_ms(),
            key_window_left_ms: left.unwrap_or_default().as_millis() as u64,
        })
    }

    /// The version that a new ledger begins with. A later one has not passed the checks of an activation,
    /// so it is taken only if the binary lacks the old ledger's.
    pub fn version_in<'a>(&self, application: &'a Arc<Application>) -> &'a Arc<Application> {
        let same = application.versions().find(|held| Some(held.version()) == self.version);
        let first = same.unwrap_or(application);
        if application.earlier().is_some() {
            let (first, newest) = (first.version(), application.version());
            tracing::info!("the new ledger runs version {first}; this binary's newest is {newest}");
        }
        first
    }

    /// Refuses to start over from a ledger whose consumers had not finished, unless that `is_accepted`.
    pub fn check_nothing_is_unread(&self, is_accepted: bool) -> Result<()> {
        match &self.unread_by {
            Some(group) if !is_accepted => anyhow::bail!(
                "consumer group `{group}` had unread records when the old ledger ended, and a ledger that \
                 starts from its tables does not serve those. To keep them, restore its backup, which \
                 `backup follow` can still make. To go on without them, pass --accept-missing-results"
            ),
            _ => Ok(()),
        }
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
    ///
    /// Two machines' clocks need not agree on the export's age. So that does not shorten the wait.
    pub fn wait_out_retries(&self, key_window: Duration) {
        let left = key_window.min(Duration::from_millis(self.key_window_left_ms));
        if !left.is_zero() {
            tracing::info!(
                "waiting {} s for the idempotency window of the old ledger's last requests to end, \
                 so that no retry runs again. If they are long past, you may create the ledger with a \
                 shorter `idempotency_window_s`, and raise that afterwards",
                left.as_secs() + 1
            );
            std::thread::sleep(left);
        }
    }
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_origin_in_an_older_export_is_written_as_it_was_read() {
        let text = r#"{"ledger":"1","has_log_servers":true,"is_final":true,"request_times":[],"taken_ms":5,"key_window_left_ms":0}"#;
        let origin: Origin = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&origin).unwrap(), text);
    }

    #[test]
    fn an_export_whose_clock_was_behind_does_not_shorten_the_wait_for_retries() {
        let origin = Origin { taken_ms: 0, key_window_left_ms: 200, ..Origin::default() };
        let began = std::time::Instant::now();
        origin.wait_out_retries(Duration::from_secs(120));
        assert!(began.elapsed() >= Duration::from_millis(200));
    }
}
