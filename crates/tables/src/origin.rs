//! What an export or a copy says of its ledger, so that a new one can go on from it.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::{Config, LedgerSettings, SettingsRecord, TopicSections};
use ledgerline_protocol::topics::EarlierProducers;
use ledgerline_protocol::{Checkpoint, KeyWindow};
use ledgerline_registry::schema_sections;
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
    /// Whether it is an embedded ledger. Exports of earlier releases do not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_embedded: bool,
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
    /// Likewise its streams, feeds and schemas. Exports of earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sections: Option<TopicSections>,
}

fn are_unknown(producers: &EarlierProducers) -> bool {
    *producers == EarlierProducers::default()
}

impl Origin {
    /// The origin of the tables of this checkpoint, from which `version` runs.
    pub async fn of(
        (checkpoint_store, is_given_up): (&CheckpointStore, bool),
        manifest: &Manifest,
        version: &Application,
    ) -> Result<Origin> {
        let lanes = &manifest.checkpoint.lanes;
        let is_final = checkpoint_store.is_final(manifest.epoch()).await?;
        let is_replaced = is_final || is_given_up;
        let record = checkpoint_store.settings().await?;
        // Lanes keep keys for longer than clients may retry.
        let window = record.as_ref().and_then(SettingsRecord::longest_idempotency_window);
        let window = window.unwrap_or(Duration::MAX);
        let left = lanes.iter().map(|lane| lane.keys.time_left(lane.time).min(window)).max();
        let unread_by =
            if is_final { checkpoint_store.stranded_group(manifest).await? } else { None };
        let identity = checkpoint_store.identity_in(manifest.configuration).await?;
        let layout = &identity.layout;
        let sections = TopicSections::of(layout, version, schema_sections(layout, version));
        Ok(Origin {
            version: Some(identity.configuration.version),
            ledger: format!("{:016x}", identity.ledger),
            has_log_servers: checkpoint_store.has_used_log_servers().await?,
            is_embedded: !identity.is_cluster(),
            is_final,
            is_given_up,
            unread_by,
            settings: record.filter(|_| is_replaced).map(|record| record.current),
            sections: Some(sections).filter(|own| is_replaced && *own != TopicSections::default()),
            request_times: KeyWindow::times_ever(lanes),
            producers: lanes[0].earlier_producers.and_own_through(manifest.epoch()),
            taken_ms: now_ms(),
            key_window_left_ms: left.unwrap_or_default().as_millis() as u64,
        })
    }

    /// The same, but it leaves a new ledger none of its streams, feeds and schemas if `is_accepted`.
    pub fn giving_up_topics(self, is_accepted: bool) -> Origin {
        Origin { sections: self.sections.filter(|_| !is_accepted), ..self }
    }

    /// What to add to the error of a new ledger that cannot have the topics of its file.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        match self.sections {
            Some(_) => error.context(
                "the new ledger cannot have its topics, which include the old ledger's streams, feeds \
                 and schemas. To have only those of its own file, pass --accept-changed-topics",
            ),
            None => error,
        }
    }

    /// A new ledger's `file`, with all that it leaves out and inherits from this one.
    pub fn complete(&self, file: &Config, version: &Application) -> Result<Config> {
        let settings = file.settings_after(self.settings.as_ref());
        let file = file.following(&settings);
        let Some(sections) = &self.sections else { return Ok(file) };
        let whole = file.inheriting_sections(sections, version);
        ensure!(
            whole.schema_registry.is_some()
                || whole.schemas.is_empty()
                    && whole.streams.values().all(|own| !own.uses_registry()),
            "the old ledger uses a schema registry, whose address it has not recorded. Add \
             [schema_registry] to the new ledger's configuration file"
        );
        let old_registry = self.settings.as_ref().and_then(|old| old.schema_registry.as_ref());
        if let Some(name) = whole.schemas.keys().find(|name| !file.schemas.contains_key(*name)) {
            ensure!(
                old_registry.is_none_or(|old| Some(old) == settings.schema_registry.as_ref()),
                "the old ledger writes `{name}` in a schema of another registry than the new file \
                 names, where its id may mean another schema. Add [schemas.\"{name}\"] to that file"
            );
        }
        Ok(whole)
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

    /// Returns once clients must have given up their other retries. A new ledger knows none of their
    /// keys and would run them again. It blocks.
    ///
    /// Clients go by the old ledger's window, so the new one's does not shorten the wait. Nor does the
    /// export's age, on which two machines' clocks need not agree.
    ///
    /// If the new ledger listens already, the last retry may be `held` there for that much longer.
    pub fn wait_out_retries(&self, held: Duration) {
        if self.key_window_left_ms > 0 {
            let left = Duration::from_millis(self.key_window_left_ms) + held;
            tracing::info!(
                "waiting {} s for the idempotency window of the old ledger's last requests to end, \
                 so that no retry runs again. If they are long past, or this is a copy that their \
                 clients never reach, you may start again with --accept-repeated-requests",
                left.as_millis().div_ceil(1000)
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
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_origin_in_an_older_export_is_written_as_it_was_read() {
        let text = r#"{"ledger":"1","has_log_servers":true,"is_final":true,"request_times":[],"taken_ms":5,"key_window_left_ms":0}"#;
        let origin: Origin = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&origin).unwrap(), text);
    }

    /// Sections with one of everything, as an export holds them.
    const SECTIONS: &str = concat!(
        r#"{"streams":{"gone":{"topic":"gone.v1","results":null,"posted":null,"dead_letters":null},"#,
        r#""transfers":{"topic":"incoming","results":null,"posted":false,"dead_letters":"dead","#,
        r#""copy_headers":["trace"],"registry":true}},"#,
        r#""change_feed":{"tables":["gone","wallets"],"schemas":true,"partitions":3},"#,
        r#""schemas":{"incoming.results":{"file":null,"subject":null,"id":7,"message":null}}}"#
    );

    fn file(mut sections: Value) -> Config {
        sections["nodes"] = json!([{"name": "node", "shard": 0, "dir": "", "http": ""}]);
        sections["checkpoints"] = json!({"url": "store"});
        serde_json::from_value(sections).unwrap()
    }

    fn origin_with_everything() -> Origin {
        let old = file(json!({"schema_registry": {"url": "http://old"}}));
        let sections = serde_json::from_str(SECTIONS).unwrap();
        Origin { settings: Some(old.ledger_settings()), sections, ..Origin::default() }
    }

    #[test]
    fn the_sections_in_an_export_are_written_as_they_were_read() {
        assert_eq!(serde_json::to_string(&origin_with_everything().sections).unwrap(), SECTIONS);
    }

    #[test]
    fn a_successor_inherits_what_its_file_leaves_out_and_its_application_has() {
        let (origin, version) = (origin_with_everything(), tallyway::application());
        let renaming = file(json!({"streams": {"transfers": {"topic": "renamed"}}}));
        let whole = origin.complete(&renaming, &version).unwrap();
        let expected = file(json!({
            "schema_registry": {"url": "http://old"},
            "streams": {"transfers": {"topic": "renamed", "posted": false, "dead_letters": "dead",
                "copy_headers": ["trace"], "registry": true}},
            "change_feed": {"tables": ["wallets"], "schemas": true, "partitions": 3},
            "schemas": {"renamed.results": {"id": 7}},
        }));
        assert_eq!(json!(whole), json!(expected));
    }

    #[test]
    fn a_successor_takes_no_schemas_id_to_another_registry_or_to_none() {
        let (origin, version) = (origin_with_everything(), tallyway::application());
        let mut moved = json!({"schema_registry": {"url": "http://new"}});
        let refusal = origin.complete(&file(moved.clone()), &version).unwrap_err();
        assert!(refusal.to_string().contains(r#"Add [schemas."incoming.results"]"#), "{refusal}");
        moved["schemas"] = json!({"incoming.results": {"id": 9}});
        let whole = origin.complete(&file(moved), &version).unwrap();
        assert_eq!(whole.schemas["incoming.results"].id, Some(9));

        let unrecorded = Origin { settings: None, ..origin };
        let refusal = unrecorded.complete(&file(json!({})), &version).unwrap_err();
        assert!(refusal.to_string().contains("Add [schema_registry]"), "{refusal}");
    }

    #[test]
    fn an_export_whose_clock_was_behind_does_not_shorten_the_wait_for_retries() {
        let origin = Origin { taken_ms: 0, key_window_left_ms: 200, ..Origin::default() };
        let began = std::time::Instant::now();
        origin.wait_out_retries(Duration::ZERO);
        assert!(began.elapsed() >= Duration::from_millis(200));
    }
}
