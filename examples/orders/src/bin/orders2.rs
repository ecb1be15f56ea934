//! The warehouse's second release. It holds both versions, so it can take over a running ledger.

use std::process::ExitCode;

fn main() -> Result<ExitCode, ledgerline::BuildError> {
    orders::shipping::application().map(ledgerline::main)
}
