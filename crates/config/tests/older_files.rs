//! A configuration file that was written for an earlier release still loads.

use ledgerline_config::{CheckpointsConfig, Config};

const OLDER_FILE: &str = "
[store]
url = 's3://first'
[[store.more]]
url = 's3://second'
[tuning]
guess_from_events = 7
[[nodes]]
name = 'only'
shard = 0
dir = 'only'
http = 'localhost:1'
";

#[test]
fn older_names_of_settings_mean_what_they_did() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, OLDER_FILE).unwrap();
    let config = Config::load(file.path()).unwrap();
    assert_eq!(config.tuning.speculate_from_events, Some(7));
    for checkpoints in [config.checkpoints, CheckpointsConfig::load(file.path()).unwrap()] {
        let urls: Vec<_> = checkpoints.locations().map(|location| &location.url).collect();
        assert_eq!(urls, ["s3://first", "s3://second"]);
    }
}
