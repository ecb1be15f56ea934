//! Runs checks/run.sh on free ports.

use std::process::Command;

use ledgerline_local::Ports;

#[test]
fn snapshots_under_faults_are_consistent_and_postgresql_replays_them_alike() {
    let ports = Ports::reserve(20).unwrap();
    let mut check = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/checks/run.sh"));
    let status = check.arg(env!("CARGO_BIN_EXE_tpcc")).arg(ports.base().to_string()).status();
    assert!(status.unwrap().success());
}
