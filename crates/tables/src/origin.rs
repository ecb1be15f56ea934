//! What an export says of its ledger, so that a new one can find that ledger's checkpoint.

use std::path::Path;

use anyhow::Result;
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::Checkpoint;
use ledgerline_protocol::topics::EarlierProducers;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// The ledger that some tables were taken from. An export's checksum covers its serialized form, so a
/// field that older exports lack must be left out while it has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its id, in hexadecimal.
    pub ledger: String,
    /// The version of the application that it ran. Exports of earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    /// The ids that it and its forerunners have given to producers of native topics.
    #[serde(default, skip_serializing_if = "EarlierProducers::is_empty")]
    pub producers: EarlierProducers,
    /// The locations of its checkpoint store. Exports of backups and of earlier releases name none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub store: Vec<StoreAddress>,
    /// As [`topics_in_use`]. Exports of earlier releases do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topics_in_use: Option<Vec<String>>,
    /// What else earlier releases wrote. Only the checksum needs it.
    #[serde(flatten)]
    retired: Map<String, Value>,
}

/// One location of a checkpoint store. It names no secret, as an export must not tell a command which
/// of its files to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreAddress {
    /// A relative folder starts at the export.
    url: String,
    endpoint: Option<String>,
    region: Option<String>,
    anonymous: bool,
}

impl StoreAddress {
    /// Every location of a `store`, for an export in the folder `out`.
    pub fn all_of(store: &CheckpointsConfig, out: &Path) -> Result<Vec<StoreAddress>> {
        let out = std::path::absolute(out)?;
        let address = |location: &CheckpointsConfig| {
            let CheckpointsConfig { mut url, endpoint, region, anonymous, .. } = location.clone();
            if !url.contains("://") {
                let folder = std::path::absolute(&url)?;
                let within = folder.strip_prefix(&out).ok().filter(|rest| !rest.starts_with(".."));
                url = within.unwrap_or(&folder).display().to_string();
            }
            Ok(StoreAddress { url, endpoint, region, anonymous })
        };
        store.locations().map(address).collect()
    }

    fn config(&self, export: &Path, own: &CheckpointsConfig) -> CheckpointsConfig {
        let StoreAddress { mut url, endpoint, region, anonymous } = self.clone();
        if !url.contains("://") {
            url = export.join(url).display().to_string();
        }
        let same_server = own.locations().find(|location| location.endpoint == endpoint);
        let credentials = same_server.and_then(|location| location.credentials.clone());
        let anonymous = anonymous || endpoint.is_some() && same_server.is_none();
        CheckpointsConfig { url, endpoint, region, anonymous, credentials, more: Vec::new() }
    }
}

/// The names of a ledger's topics in an outside Kafka, unless it has ended.
pub fn topics_in_use(identity: &Identity) -> Option<Vec<String>> {
    let kafka = identity.kafka.as_ref().filter(|_| !identity.configuration.has_ended)?;
    Some(kafka.topic_ids.keys().cloned().collect())
}

impl Origin {
    /// That of the tables of a checkpoint, from which this identity holds.
    pub fn of(identity: &Identity, checkpoint: &Checkpoint, store: &[StoreAddress]) -> Origin {
        Origin {
            topics_in_use: topics_in_use(identity),
            ledger: format!("{:016x}", identity.ledger),
            version: Some(identity.configuration.version),
            producers: checkpoint.lanes[0].earlier_producers.and_own_through(checkpoint.epoch),
            store: store.to_vec(),
            retired: Map::new(),
        }
    }

    /// Whether it is the ledger with this id.
    pub fn is(&self, ledger: u64) -> bool {
        self.ledger == format!("{ledger:016x}")
    }

    /// How a ledger whose `own` store is this one reaches the store that the `export` names, if it
    /// names any. Requests are signed only for the cloud itself, and for a server of `own`.
    pub fn find_store(&self, export: &Path, own: &CheckpointsConfig) -> Option<CheckpointsConfig> {
        let mut locations = self.store.iter().map(|address| address.config(export, own));
        let first = locations.next()?;
        Some(CheckpointsConfig { more: locations.collect(), ..first })
    }

    /// The JSON that an export's checksum covers.
    pub(super) fn covered_json(&self) -> String {
        in_covered_order(&serde_json::to_value(self).expect("it is plain data"), &[])
    }
}

/// Writes the value at `path` of an origin. Members that have no fixed place follow, sorted by name.
fn in_covered_order(value: &Value, path: &[&str]) -> String {
    let Value::Object(members) = value else { return value.to_string() };
    let order = match path {
        [] => {
            "ledger version has_log_servers is_embedded is_final is_given_up unread_by \
             request_times producers taken_ms key_window_left_ms settings sections"
        }
        ["settings"] => {
            "retention_seconds retention_mib idempotency_window_s trim_sources_after_seconds \
             allow_event_loss_on_power_cut allow_event_loss_by_skipped_markers schema_registry"
        }
        ["sections"] => "streams change_feed schemas",
        ["sections", "streams", _] => "topic results posted dead_letters copy_headers registry",
        ["sections", "change_feed"] => "tables schemas partitions",
        ["sections", "schemas", _] => "file subject id message",
        _ => "",
    };
    let place = |name: &str| order.split_whitespace().position(|known| known == name);
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|(name, _)| (place(name).unwrap_or(usize::MAX), *name));
    let texts = members.into_iter().map(|(name, member)| {
        let text = in_covered_order(member, &[path, &[name]].concat());
        format!("{}:{text}", Value::from(name.as_str()))
    });
    format!("{{{}}}", Vec::from_iter(texts).join(","))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_checksum_covers_an_older_origin_as_its_release_wrote_it() {
        let least = r#"{"ledger":"1","has_log_servers":true,"is_final":true,"request_times":[],"taken_ms":5,"key_window_left_ms":0}"#;
        let everything = concat!(
            r#"{"ledger":"1","version":2,"has_log_servers":true,"is_embedded":true,"is_final":true,"#,
            r#""is_given_up":true,"unread_by":"readers","request_times":[[1,2]],"producers":7,"#,
            r#""taken_ms":5,"key_window_left_ms":0,"settings":{"retention_seconds":1,"#,
            r#""retention_mib":null,"idempotency_window_s":2,"trim_sources_after_seconds":3,"#,
            r#""allow_event_loss_on_power_cut":false,"allow_event_loss_by_skipped_markers":true,"#,
            r#""schema_registry":"http://old"},"sections":"#,
            r#"{"streams":{"gone":{"topic":"gone.v1","results":null,"posted":null,"dead_letters":null},"#,
            r#""topic":{"topic":"incoming","results":null,"posted":false,"dead_letters":"dead","#,
            r#""copy_headers":["trace"],"registry":true}},"#,
            r#""change_feed":{"tables":["gone","wallets"],"schemas":true,"partitions":3},"#,
            r#""schemas":{"incoming.results":{"file":null,"subject":null,"id":7,"message":null}}}}"#
        );
        for text in [least, everything] {
            assert_eq!(serde_json::from_str::<Origin>(text).unwrap().covered_json(), text);
        }
    }

    #[test]
    fn an_export_gets_no_request_signed_for_a_server_that_the_new_ledger_does_not_use() {
        let bucket_at = |endpoint: &str| -> CheckpointsConfig {
            let key = json!({"access_key_id": {"env": "ID"}, "secret_access_key": {"env": "KEY"}});
            let store = json!({"url": "s3://bucket/a", "endpoint": endpoint, "credentials": key});
            serde_json::from_value(store).unwrap()
        };
        let export = Path::new("export");
        let store = StoreAddress::all_of(&bucket_at("http://old"), export).unwrap();
        let origin = Origin { store, ..Origin::default() };
        assert!(!origin.covered_json().contains("KEY"));
        let near = origin.find_store(export, &bucket_at("http://old")).unwrap();
        assert!(!near.anonymous && near.credentials.is_some());
        let far = origin.find_store(export, &bucket_at("http://new")).unwrap();
        assert!(far.anonymous && far.credentials.is_none());
    }
}
