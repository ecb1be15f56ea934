//! The settings that a ledger owns, because they decide what it keeps or answers.
//!
//! Any machine's file may be outdated. So nodes go by the [`SettingsRecord`] in the checkpoint store,
//! and take from their own files only what concerns their own machines.

mod kinds;
mod record;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::record::SettingsRecord;
use crate::{Config, SchemaRegistryConfig};

/// The values of those settings, with the defaults filled in. The layout holds the others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerSettings {
    /// As under `[topics]`.
    pub retention_seconds: u64,
    /// As under `[topics]`.
    pub retention_mib: Option<u64>,
    /// As under `[tuning]`.
    pub idempotency_window_s: u64,
    /// As under `[kafka]`, if there is that section.
    pub trim_sources_after_seconds: Option<u64>,
    /// As under `[kafka]`.
    pub allow_event_loss_on_power_cut: bool,
    /// As under `[kafka]`.
    pub allow_event_loss_by_skipped_markers: bool,
    /// The `url` under `[schema_registry]`.
    pub schema_registry: Option<String>,
    /// As under `[topics]`. The release of format 8 ignores it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub allow_repeated_events: BTreeSet<String>,
}

/// One setting whose value would change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingChange {
    /// Its name in the file.
    pub name: &'static str,
    /// Its value before.
    pub from: String,
    /// Its value afterwards.
    pub to: String,
    /// What the ledger would no longer keep, if anything.
    pub loss: Option<String>,
}

impl fmt::Display for SettingChange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "`{}` changes from {} to {}", self.name, self.from, self.to)?;
        self.loss.iter().try_for_each(|loss| write!(out, ", so {loss}"))
    }
}

impl LedgerSettings {
    /// For how long a request with a key may be sent again.
    pub fn idempotency_window(&self) -> Duration {
        Duration::from_secs(self.idempotency_window_s)
    }

    /// Each setting's name and value, in the order of the fields.
    pub fn listed(&self) -> [(&'static str, String); 8] {
        fn or_none(value: Option<impl ToString>) -> String {
            value.map_or("none".into(), |value| value.to_string())
        }
        [
            ("retention_seconds", self.retention_seconds.to_string()),
            ("retention_mib", or_none(self.retention_mib)),
            ("idempotency_window_s", self.idempotency_window_s.to_string()),
            ("trim_sources_after_seconds", or_none(self.trim_sources_after_seconds)),
            ("allow_event_loss_on_power_cut", self.allow_event_loss_on_power_cut.to_string()),
            (
                "allow_event_loss_by_skipped_markers",
                self.allow_event_loss_by_skipped_markers.to_string(),
            ),
            ("schema_registry.url", or_none(self.schema_registry.as_ref())),
            ("allow_repeated_events", format!("{:?}", Vec::from_iter(&self.allow_repeated_events))),
        ]
    }

    /// How `next` differs from these.
    pub fn changes_to(&self, next: &LedgerSettings) -> Vec<SettingChange> {
        let pairs = self.listed().into_iter().zip(next.listed()).filter(|(from, to)| from != to);
        let change = |((name, from), (_, to)): ((&'static str, String), (_, String))| {
            let limit = LIMITS.iter().find(|limit| limit.name == name);
            let shortened = limit.filter(|limit| (limit.of)(next) < (limit.of)(self));
            SettingChange { loss: shortened.map(|limit| (limit.loss)(&to)), name, from, to }
        };
        pairs.map(change).collect()
    }
}

/// A setting of which a larger value keeps more.
struct Limit {
    name: &'static str,
    of: fn(&LedgerSettings) -> u64,
    copy: fn(&mut LedgerSettings, &LedgerSettings),
    loss: fn(&str) -> String,
}

const LIMITS: [Limit; 4] = [
    Limit {
        name: "retention_seconds",
        of: |settings| settings.retention_seconds,
        copy: |to, from| to.retention_seconds = from.retention_seconds,
        loss: |limit| format!("native topics lose all records older than {limit} s, read or not"),
    },
    Limit {
        name: "retention_mib",
        of: |settings| settings.retention_mib.unwrap_or(u64::MAX),
        copy: |to, from| to.retention_mib = from.retention_mib,
        loss: |limit| format!("native topics lose all but their newest {limit} MiB, read or not"),
    },
    Limit {
        name: "idempotency_window_s",
        of: |settings| settings.idempotency_window_s,
        copy: |to, from| to.idempotency_window_s = from.idempotency_window_s,
        loss: |limit| {
            format!("new keys are forgotten after {limit} s, and a later retry can run again")
        },
    },
    Limit {
        name: "trim_sources_after_seconds",
        of: |settings| settings.trim_sources_after_seconds.unwrap_or(0),
        copy: |to, from| to.trim_sources_after_seconds = from.trim_sources_after_seconds,
        loss: |limit| format!("the sources lose all records that were ordered over {limit} s ago"),
    },
];

impl Config {
    /// This file, with the ledger's settings in place of its own.
    pub fn following(&self, ledger: &LedgerSettings) -> Config {
        let LedgerSettings {
            retention_seconds,
            retention_mib,
            idempotency_window_s,
            trim_sources_after_seconds,
            allow_event_loss_on_power_cut,
            allow_event_loss_by_skipped_markers,
            schema_registry,
            allow_repeated_events,
        } = ledger.clone();
        let (mut config, own) = (self.clone(), self.ledger_settings());
        // A default stays unwritten, since an embedded ledger saves the result as its file.
        if retention_seconds != own.retention_seconds {
            config.topics.retention_seconds = Some(retention_seconds);
        }
        if idempotency_window_s != own.idempotency_window_s {
            config.tuning.idempotency_window_s = Some(idempotency_window_s);
        }
        config.topics.retention_mib = retention_mib;
        config.topics.allow_repeated_events = allow_repeated_events;
        if let Some(kafka) = &mut config.kafka {
            kafka.trim_sources_after_seconds = trim_sources_after_seconds;
            kafka.allow_event_loss_on_power_cut = allow_event_loss_on_power_cut;
            kafka.allow_event_loss_by_skipped_markers = allow_event_loss_by_skipped_markers;
        }
        if schema_registry != own.schema_registry {
            // The password for one registry is not sent to another.
            let tls = config.schema_registry.take().and_then(|registry| registry.tls);
            config.schema_registry = schema_registry.map(|url| SchemaRegistryConfig {
                tls: tls.filter(|_| url.starts_with("https:")),
                url,
                ..SchemaRegistryConfig::default()
            });
        }
        config
    }

    /// The settings of a ledger that succeeds one with the `old` settings: this file's where it has
    /// any, and otherwise the old. Risks are accepted only by the file.
    fn settings_after(&self, old: Option<&LedgerSettings>) -> LedgerSettings {
        let own = self.ledger_settings();
        let Some(old) = old.cloned() else { return own };
        let trim = self
            .kafka
            .as_ref()
            .and_then(|kafka| kafka.trim_sources_after_seconds.or(old.trim_sources_after_seconds));
        LedgerSettings {
            retention_seconds: self.topics.retention_seconds.unwrap_or(old.retention_seconds),
            retention_mib: self.topics.retention_mib.or(old.retention_mib),
            idempotency_window_s: self
                .tuning
                .idempotency_window_s
                .unwrap_or(old.idempotency_window_s),
            trim_sources_after_seconds: trim.or(own.trim_sources_after_seconds),
            allow_event_loss_on_power_cut: own.allow_event_loss_on_power_cut,
            allow_event_loss_by_skipped_markers: own.allow_event_loss_by_skipped_markers,
            schema_registry: own.schema_registry.or(old.schema_registry),
            allow_repeated_events: own.allow_repeated_events,
        }
    }

    /// The settings of a ledger that takes over an `old` one's records and keys. It inherits those that
    /// this file leaves out, and shortens no limit, whatever the file says.
    pub fn settings_restoring(&self, old: Option<&LedgerSettings>) -> LedgerSettings {
        let mut settings = self.settings_after(old);
        for (limit, old) in LIMITS.iter().zip(old.into_iter().cycle()) {
            if (limit.of)(old) > (limit.of)(&settings) {
                (limit.copy)(&mut settings, old);
            }
        }
        settings.trim_sources_after_seconds.take_if(|_| self.kafka.is_none());
        settings
    }
}

#[cfg(test)]
mod tests;
