//! A ledger's record of its settings, and the ways in which that changes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{LIMITS, LedgerSettings};
use crate::Config;

/// A ledger's settings, and what it knows of its nodes' files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsRecord {
    /// What every node goes by.
    pub current: LedgerSettings,
    /// Whether the record began without `init`, and some node has yet to show its file. That file may
    /// keep more, so nothing is deleted meanwhile.
    pub is_provisional: bool,
    /// What each node's file said when it last started.
    files: BTreeMap<String, LedgerSettings>,
    /// The settings that the ledger has left behind. A file with one of their values is outdated.
    former: BTreeSet<LedgerSettings>,
    /// Whether all files have gone back to a former registry. Either they or the ledger may be right.
    #[serde(default)]
    is_registry_in_doubt: bool,
}

impl SettingsRecord {
    /// That of a new ledger, whose nodes will start with `file`.
    pub fn first(current: LedgerSettings, file: &Config) -> SettingsRecord {
        let files = file.nodes.iter().map(|node| (node.name.clone(), file.ledger_settings()));
        let mut record = SettingsRecord::provisional(file.ledger_settings());
        record.files = files.collect();
        record.replace(current);
        record
    }

    /// That of a ledger which has no record, and has seen only this file.
    pub fn provisional(current: LedgerSettings) -> SettingsRecord {
        let (files, former) = Default::default();
        SettingsRecord { current, is_provisional: true, files, former, is_registry_in_doubt: false }
    }

    /// The settings by which records may be deleted, unless those are not known yet.
    pub fn for_deleting(self) -> Option<LedgerSettings> {
        (!self.is_provisional).then_some(self.current)
    }

    /// The settings that a replica goes by. It asks no registry that may be the wrong one.
    pub fn for_replicas(&self) -> LedgerSettings {
        let mut settings = self.current.clone();
        settings.schema_registry.take_if(|_| self.is_registry_in_doubt);
        settings
    }

    /// Carries out an operator's command. No file that a node has now can undo it.
    pub fn replace(&mut self, wanted: LedgerSettings) {
        self.former.insert(std::mem::replace(&mut self.current, wanted));
        self.former.extend(self.files.values().cloned());
        (self.is_provisional, self.is_registry_in_doubt) = (false, false);
    }

    /// Takes note of the file with which one of the `members` runs.
    ///
    /// One file can only lengthen a limit to a new value, or name the first registry. The files of all
    /// members together can also return to a longer limit, end a risk, or name a new registry or risk.
    pub fn note_file(&mut self, node: &str, file: &LedgerSettings, members: &[&str]) {
        let (earlier, before) =
            (self.files.insert(node.into(), file.clone()), self.current.clone());
        self.files.retain(|name, _| members.contains(&&**name));
        let has_all = self.files.len() == members.len();
        for limit in &LIMITS {
            let wanted = (limit.of)(file);
            let differs = |other: &LedgerSettings| (limit.of)(other) != wanted;
            let all_agree =
                has_all && earlier.iter().any(differs) && !self.files.values().any(differs);
            if wanted > (limit.of)(&before) && (all_agree || self.former.iter().all(differs)) {
                (limit.copy)(&mut self.current, file);
            }
        }
        macro_rules! is_new {
            ($field:ident) => {
                self.former.iter().all(|old| old.$field != file.$field)
            };
        }
        // Files that have not changed since a command do not outvote it.
        macro_rules! all_agree {
            ($field:ident) => {
                has_all
                    && earlier.as_ref().is_none_or(|earlier| earlier.$field != file.$field)
                    && self.files.values().all(|other| other.$field == file.$field)
            };
        }
        macro_rules! settle_risk {
            ($field:ident) => {
                if all_agree!($field) && (!file.$field || is_new!($field)) {
                    self.current.$field = file.$field;
                }
            };
        }
        settle_risk!(allow_event_loss_on_power_cut);
        settle_risk!(allow_event_loss_by_skipped_markers);
        let allows_no_more = file.allow_repeated_events.is_subset(&before.allow_repeated_events);
        if all_agree!(allow_repeated_events) && (allows_no_more || is_new!(allow_repeated_events)) {
            self.current.allow_repeated_events.clone_from(&file.allow_repeated_events);
        }
        if file.schema_registry.is_some()
            && is_new!(schema_registry)
            && (before.schema_registry.is_none() || all_agree!(schema_registry))
        {
            self.current.schema_registry.clone_from(&file.schema_registry);
        }
        if file.schema_registry == self.current.schema_registry {
            self.is_registry_in_doubt = false;
        } else if file.schema_registry.is_some() && earlier.is_some() && all_agree!(schema_registry)
        {
            self.is_registry_in_doubt = true;
        }
        if self.is_provisional {
            self.drop_what_is_contested(file);
        }
        self.is_provisional &= !has_all;
        if self.current != before {
            self.former.insert(before);
        }
    }

    /// The file that began a provisional record may be the outdated one. So the ledger accepts only
    /// the risks that all files do, and has no registry until an operator has chosen between two.
    fn drop_what_is_contested(&mut self, file: &LedgerSettings) {
        let current = &mut self.current;
        current.allow_event_loss_on_power_cut &= file.allow_event_loss_on_power_cut;
        current.allow_event_loss_by_skipped_markers &= file.allow_event_loss_by_skipped_markers;
        current.allow_repeated_events.retain(|stream| file.allow_repeated_events.contains(stream));
        if file.schema_registry.is_some() && file.schema_registry != current.schema_registry {
            current.schema_registry = None;
            self.former.insert(file.clone());
        }
    }

    /// Whether `file` names no registry though the ledger has one, or one that the ledger has left.
    pub fn is_registry_outdated_in(&self, file: &LedgerSettings) -> bool {
        let (current, named) = (&self.current.schema_registry, &file.schema_registry);
        let is_former = self.former.iter().any(|old| old.schema_registry == *named);
        current.is_some() && named != current && (named.is_none() || is_former)
    }

    /// Whether some node's file names a registry that the ledger has never had, or none names the
    /// ledger's. Another may be the right one, so it proves nothing if the ledger's lacks a schema.
    pub fn is_registry_disputed(&self) -> bool {
        let known = || self.former.iter().chain([&self.current]);
        let named = || self.files.values().filter(|file| file.schema_registry.is_some());
        let is_deserted = named().all(|file| file.schema_registry != self.current.schema_registry);
        named().any(|file| {
            is_deserted || known().all(|had| had.schema_registry != file.schema_registry)
        })
    }
}
