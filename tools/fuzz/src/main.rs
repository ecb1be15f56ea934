//! The simulators' application, with its wide tables, as a real binary. The judge loads it and checks
//! it against the simulators' serial model, and `fuzz.py` runs both under faults.
//!
//! README.md describes the environment that all processes of one ledger must share.

mod settings;

fn main() -> std::process::ExitCode {
    ledgerline::main(settings::application(settings::setting("FUZZ_VERSION").unwrap_or(1) as u32))
}
