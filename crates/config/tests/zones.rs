//! Which files with zones load, and how their replicas are numbered.

use ledgerline_config::Config;
use ledgerline_config::identity::Configuration;

/// A letter is a process in that zone, and `_` one in none. Spaces part the shards.
fn load(log_servers: &str, replication: usize, shards: &str) -> Result<Config, String> {
    let mut text = format!("[checkpoints]\nurl = 'a'\n[order_log]\nreplication = {replication}\n");
    let mut add = |head: String, name: String, zone: char| {
        text += &format!("{head} = '{name}:1'\nname = '{name}'\ndir = 'd'\nhttp = '{name}:2'\n");
        text.extend((zone != '_').then(|| format!("zone = '{zone}'\n")));
    };
    for (index, zone) in log_servers.chars().enumerate() {
        add("[[log_servers]]\naddress".into(), format!("log-{index}"), zone);
    }
    for (shard, zones) in shards.split(' ').enumerate() {
        for (index, zone) in zones.chars().enumerate() {
            add(format!("[[nodes]]\nshard = {shard}\nmesh"), format!("n-{shard}-{index}"), zone);
        }
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Config::load(file.path()).map_err(|error| error.to_string())
}

#[test]
fn a_file_is_refused_with_its_fix_if_a_zones_loss_would_stop_the_ledger() {
    for (log_servers, replication, shards, fix) in [
        ("aabb", 3, "ab", "Put log servers in at least three zones"),
        ("aaabc", 5, "ab", "no zone has more than two"),
        ("abc", 1, "ab", "with `replication = 3`"),
        ("abc", 3, "ab cc", "zone `c` holds every replica of shard 1"),
        ("abc", 3, "aaa", "Move `n-0-2` to another zone"),
        ("abc", 3, "a b", "Give each shard a second node"),
        ("ab_", 3, "ab", "`log-2` has none"),
        ("abc", 3, "ab _c", "`n-1-0` has none"),
        ("ab/", 3, "ab", "name the zone of log server `log-2`"),
    ] {
        let refusal = load(log_servers, replication, shards).unwrap_err();
        assert!(refusal.contains(fix), "{refusal}");
    }
    for (log_servers, replication, shards) in [
        ("abc", 3, "ab bc"),
        ("aabbc", 5, "aab"),
        ("aaaabc", 3, "xy"),
        ("___", 3, "_"),
        ("abc", 3, "__"),
    ] {
        load(log_servers, replication, shards).unwrap();
    }
}

/// Each shard's zones, in the order of its replicas' numbers.
fn numbered(configuration: &Configuration) -> String {
    let shards = configuration.members.chunk_by(|a, b| a.id.shard == b.id.shard);
    let zones = shards.map(|it| String::from_iter(it.iter().flat_map(|it| it.zone.as_deref())));
    Vec::from_iter(zones).join(" ")
}

#[test]
fn replicas_of_one_zone_get_one_number_where_the_count_allows() {
    let with = |before: &Configuration, shards| {
        let config = load("abc", 3, shards).unwrap();
        let next = before.with_members(&config);
        assert_eq!(next.with_members(&config), next);
        next
    };
    let none = Configuration::default();
    assert_eq!(numbered(&with(&none, "abc bca cab")), "abc abc abc");
    assert_eq!(numbered(&with(&none, "ab bc ca")), "ab bc ac");

    let unzoned = with(&none, "__ __ __");
    let zoned = with(&unzoned, "ba ba ab");
    assert_eq!(numbered(&zoned), "ba ba ba");
    assert_eq!(numbered(&with(&zoned, "ba ba ab ab")), "ba ba ba ba");
    assert_eq!(with(&zoned, "__ __ __"), zoned);
}
