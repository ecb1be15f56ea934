//! What follows from a configuration and the machine.

use ledgerline_config::Config;

fn load(tuning: &str, hosts: &[&str]) -> anyhow::Result<Config> {
    let mut text =
        format!("[checkpoints]\nurl = 'a'\n[kafka]\nbrokers = ['b:1']\n[tuning]\n{tuning}\n");
    for (shard, host) in hosts.iter().enumerate() {
        text += &format!("[[nodes]]\nname = 'n{shard}'\nshard = {shard}\ndir = 'n{shard}'\n");
        text += &format!("mesh = '{host}:1{shard}'\nhttp = '{host}:2{shard}'\n");
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Config::load(file.path())
}

fn config(tuning: &str, hosts: &[&str]) -> Config {
    load(tuning, hosts).unwrap()
}

fn memories(config: &Config) -> Vec<u64> {
    config.nodes.iter().map(|node| config.memory_bytes_of(node)).collect()
}

#[test]
fn nodes_on_one_machine_share_what_one_alone_would_take() {
    // So many that their share of the machine is below any container's limit.
    let mut hosts = vec!["alone", "localhost", "127.0.0.2", "[::1]"];
    hosts.extend(["127.0.0.1"; 497]);
    hosts.extend(["crowded"; 500]);
    let config = config("", &hosts);
    let memories = memories(&config);
    assert_eq!(memories[0], config.memory_bytes());
    assert!(memories[1] < memories[0] && memories[1..].iter().all(|&it| it == memories[1]));
}

#[test]
fn a_memory_that_is_set_is_each_nodes_own() {
    assert_eq!(memories(&config("memory_mib = 700", &["same"; 3])), [700 << 20; 3]);
}

#[test]
fn a_memory_too_small_for_the_largest_event_is_refused_with_the_least_that_works() {
    let error = config("memory_mib = 511", &["host"]).check_memory(16).unwrap_err().to_string();
    assert!(error.contains("at least 512"), "{error}");
    config("memory_mib = 512", &["host"]).check_memory(16).unwrap();
    let error = config("memory_mib = 512", &["host"]).check_memory(250).unwrap_err().to_string();
    assert!(error.contains("at least 980"), "{error}");
}

#[test]
fn tuning_that_no_ledger_could_run_with_is_refused_by_its_line_and_field() {
    let mistakes = [("lent_epochs", 0), ("cores", 0), ("cores", 100_000), ("memory_mib", 63)];
    for (field, value) in mistakes {
        let error = load(&format!("{field} = {value}"), &["host"]).unwrap_err().to_string();
        assert!(error.contains(&format!("line 6, field `{field}`: give")), "{error}");
    }
}
