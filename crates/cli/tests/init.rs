//! `init`, against a real broker.

use std::fs;
use std::path::Path;
use std::process::Command;

use ledgerline_local::TestCluster;

const WALLETS: &str = "id,currency,balance\n7,USD,100\n";

fn write_config(dir: &Path, kafka: &str) {
    let node = "name = 'a'\nshard = 0\ndir = 'a'\nmesh = 'localhost:1'\nhttp = 'localhost:2'";
    let text = format!("[store]\nurl = 'store'\n{kafka}\n[[nodes]]\n{node}\n");
    fs::write(dir.join("ledgerline.toml"), text).unwrap();
}

/// What the command printed: its output if it succeeded, and its error if not.
fn run(dir: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    command.current_dir(dir).args(arguments.split(' ')).args(["--config", "ledgerline.toml"]);
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[track_caller]
fn assert_says(message: String, part: &str) {
    assert!(message.contains(part), "`{part}` is not in: {message}");
}

#[test]
fn init_leaves_no_half_made_ledger_and_never_changes_a_made_one() {
    let kafka = TestCluster::kafka(1);
    let dir = kafka.dir();
    let section = format!("[kafka]\nbrokers = ['{}']\nreplication = 1", kafka.bootstrap());
    let init_from = |wallets: &str| {
        fs::create_dir_all(dir.join("tables")).unwrap();
        fs::write(dir.join("tables/wallets.csv"), wallets).unwrap();
        run(dir, "init --from tables")
    };
    let export = || run(dir, "snapshot export --last-checkpoint --out out");

    write_config(dir, "");
    assert_says(init_from(WALLETS).unwrap_err(), "no [kafka] section");

    write_config(dir, &section);
    assert_says(init_from("id,currency,balance\n7,USD,much\n").unwrap_err(), "wallets.csv");
    assert_says(export().unwrap_err(), "no ledger");
    assert_says(init_from(WALLETS).unwrap(), "payments.results");

    assert_says(init_from("id,currency,balance\n8,EUR,1\n").unwrap(), "No tables were loaded");
    export().unwrap();
    assert_eq!(fs::read_to_string(dir.join("out/wallets.csv")).unwrap(), WALLETS);

    write_config(dir, &format!("{section}\nlanes = 2"));
    assert_says(run(dir, "init").unwrap_err(), "8 lanes");
    write_config(dir, &format!("{section}\nsync_inputs = true"));
    assert_says(run(dir, "init").unwrap_err(), "--add-config flush.messages=1");
}
