//! The PostgreSQL that Ledgerline is compared with does Tallyway's whole job.

use std::process::Command;

fn compare(runs: &str) -> String {
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/compare.sh"))
        .args(["--binary", env!("CARGO_BIN_EXE_compare"), "--runs", runs])
        .args("--wallets 2000 --memory-gib 1 --seconds 1 --warmup 1".split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn one_connection_gets_the_serial_models_answers() {
    assert!(compare("rules").contains("answers equal the serial model's"));
}

#[test]
fn batches_that_race_move_exactly_the_money_that_they_report() {
    assert_eq!(compare("100000:4:50").matches("balances agree").count(), 2);
}
