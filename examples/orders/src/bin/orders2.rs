//! The warehouse's second release. It holds both versions, so it can take over a running ledger.

use std::process::ExitCode;

use orders::shipping;

fn main() -> Result<ExitCode, ledgerline::BuildError> {
    Ok(ledgerline::main_among([shipping::application()?, shipping::without_notes()?]))
}
