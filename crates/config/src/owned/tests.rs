use super::*;

const NODES: [&str; 2] = ["a", "b"];

/// A file of two nodes, in which every limit is `limit`.
fn file(limit: u64, registry: &str, accepts_risks: bool) -> Config {
    let nodes = NODES.map(|name| format!("{{name = '{name}', shard = 0, dir = '', http = ''}}"));
    let text = format!(
        "nodes = [{}]
        checkpoints.url = 'store'
        topics = {{retention_seconds = {limit}, retention_mib = {limit}}}
        tuning.idempotency_window_s = {limit}
        schema_registry = {{url = 'https://{registry}', username = 'user'}}
        [kafka]
        brokers = []
        trim_sources_after_seconds = {limit}
        allow_event_loss_on_power_cut = {accepts_risks}
        allow_event_loss_by_skipped_markers = {accepts_risks}",
        nodes.join(", ")
    );
    toml::from_str(&text).unwrap()
}

fn settings(limit: u64, registry: &str, accepts_risks: bool) -> LedgerSettings {
    file(limit, registry, accepts_risks).ledger_settings()
}

fn created() -> SettingsRecord {
    SettingsRecord::first(settings(100, "first", false), &file(100, "first", false))
}

#[test]
fn an_outdated_file_changes_nothing_and_its_node_follows_the_ledger() {
    let (mut record, outdated) = (created(), file(5, "other", true));
    record.note_file("a", &outdated.ledger_settings(), &NODES);
    let followed = outdated.following(&record.current);
    assert_eq!(followed.ledger_settings(), settings(100, "first", false));
    assert_eq!(followed.schema_registry.unwrap().username, None);
    let changes = record.current.changes_to(&outdated.ledger_settings());
    assert_eq!((changes.len(), changes.iter().flat_map(|change| &change.loss).count()), (7, 4));
}

#[test]
fn one_file_lengthens_the_limits_unless_a_command_has_shortened_them_since() {
    let mut record = created();
    record.note_file("a", &settings(200, "first", false), &NODES);
    record.note_file("b", &settings(50, "first", false), &NODES);
    assert_eq!(record.current, settings(200, "first", false));
    record.replace(settings(10, "first", true));
    for limit in [200, 100, 200] {
        record.note_file("a", &settings(limit, "first", false), &NODES);
        record.note_file("b", &settings(50, "first", false), &NODES);
        assert_eq!(record.current, settings(10, "first", true));
    }
}

#[test]
fn all_files_together_return_to_a_longer_limit_but_only_by_changing() {
    let mut record = created();
    record.replace(settings(10, "first", false));
    for (limit, kept) in [(100, 10), (10, 10), (100, 100)] {
        for node in NODES {
            record.note_file(node, &settings(limit, "first", false), &NODES);
        }
        assert_eq!(record.current, settings(kept, "first", false));
    }
}

#[test]
fn the_registry_changes_once_all_files_agree_and_never_back() {
    let (mut record, next) = (created(), settings(100, "second", true));
    record.note_file("a", &next, &NODES);
    assert!(record.is_registry_disputed());
    record.note_file("b", &next, &NODES);
    assert_eq!(record.current, next);
    NODES.iter().for_each(|node| record.note_file(node, &settings(100, "first", false), &NODES));
    assert_eq!(record.current, settings(100, "second", false));
    assert_eq!(record.for_replicas().schema_registry, None);
    record.note_file("a", &next, &NODES);
    assert_eq!(record.for_replicas(), record.current);
    assert!(!record.is_registry_disputed());
    assert!(record.is_registry_outdated_in(&settings(100, "first", false)));
    assert!(!record.is_registry_outdated_in(&settings(100, "third", false)));
}

#[test]
fn a_ledger_without_a_record_deletes_nothing_that_any_of_its_nodes_would_keep() {
    for limits in [[5, 100], [100, 5]] {
        let [first, second] = limits.map(|limit| settings(limit, "first", false));
        let mut record = SettingsRecord::provisional(first.clone());
        record.note_file("a", &first, &NODES);
        assert_eq!(record.clone().for_deleting(), None);
        record.note_file("b", &second, &NODES);
        assert_eq!(record.for_deleting(), Some(settings(100, "first", false)));
    }
}

#[test]
fn a_restore_shortens_no_limit_and_inherits_no_risk() {
    let old = settings(100, "first", true);
    for (limit, kept) in [(5, 100), (200, 200)] {
        let restored = file(limit, "second", false).settings_restoring(Some(&old));
        assert_eq!(restored, settings(kept, "second", false));
    }
}

#[test]
fn a_ledger_without_a_record_takes_no_registry_or_risk_from_whichever_node_is_first() {
    let files = [settings(100, "first", true), settings(100, "second", false)];
    let mut record = SettingsRecord::provisional(files[0].clone());
    for (node, file) in NODES.iter().zip(&files).cycle().take(5) {
        record.note_file(node, file, &NODES);
    }
    assert_eq!(record.current, LedgerSettings { schema_registry: None, ..files[1].clone() });
}

#[test]
fn repeated_events_are_allowed_only_by_every_nodes_file_or_by_a_command() {
    let allowing = LedgerSettings {
        allow_repeated_events: ["transfers".into()].into(),
        ..settings(100, "first", false)
    };
    let mut record = created();
    for (node, is_allowed) in [("a", false), ("b", true)] {
        record.note_file(node, &allowing, &NODES);
        assert_eq!(record.current == allowing, is_allowed);
    }
    record.replace(settings(100, "first", false));
    NODES.iter().for_each(|node| record.note_file(node, &allowing, &NODES));
    assert!(record.current.allow_repeated_events.is_empty());
}
