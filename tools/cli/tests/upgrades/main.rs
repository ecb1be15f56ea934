//! Rolling upgrades from the real binary to the next release.
//!
//! Under the name `ledgerline-next` this executable is that release, with Tallyway. It costs no second build
//! of the server, since only its encodings are its own.

mod embedded;
mod rolling;
#[path = "../embedded/support.rs"]
#[expect(dead_code, reason = "it serves another suite too")]
mod support;

use std::path::{Path, PathBuf};
use std::process::Command;

use clap::Parser;
use libtest_mimic::Trial;

const OLD: &str = env!("CARGO_BIN_EXE_ledgerline");
const NEXT: &str = "ledgerline-next";

#[derive(Parser)]
#[command(name = "ledgerline", version = ledgerline::version())]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    versions: u32,
    #[command(subcommand)]
    command: ledgerline::Command,
}

/// Puts the next release into `folder`.
fn next_release(folder: &Path) -> PathBuf {
    // Another process copies it, as a file that this one has open for writing could not be run.
    let mut copy = Command::new("cp");
    assert!(
        copy.arg(std::env::current_exe().unwrap())
            .arg(folder.join(NEXT))
            .status()
            .unwrap()
            .success()
    );
    folder.join(NEXT)
}

macro_rules! tests {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || Ok($test()))),*]
    };
}

fn main() {
    if std::env::current_exe().unwrap().ends_with(NEXT) {
        ledgerline_upgrades::become_next_release();
        let Arguments { versions, command } = Arguments::parse();
        ledgerline::run(command.run(tallyway::in_versions(versions).into()));
    }
    let tests = tests![
        embedded::an_embedded_ledger_can_go_back_until_it_is_finished_and_then_turns_old_binaries_away,
        embedded::a_ledger_that_the_next_release_creates_has_its_format,
        embedded::version_and_status_tell_builds_apart,
        rolling::a_cluster_goes_forward_back_and_forward_under_load,
        rolling::it_does_so_with_a_kill_at_each_step,
        rolling::it_does_so_with_a_power_cut_at_each_step,
        rolling::it_does_so_with_a_split_at_each_step,
    ];
    let conclusion = libtest_mimic::run(&libtest_mimic::Arguments::from_args(), tests);
    // Exit handlers would free OpenSSL's globals, which librdkafka's threads may still be using.
    signal_hook::low_level::exit(if conclusion.has_failed() { 101 } else { 0 })
}
