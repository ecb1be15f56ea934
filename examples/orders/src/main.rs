//! The warehouse as it was first released.

use std::process::ExitCode;

fn main() -> Result<ExitCode, ledgerline::BuildError> {
    orders::application().map(ledgerline::main)
}
