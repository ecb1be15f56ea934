//! The warehouse as it was first released.

use std::process::ExitCode;

fn main() -> Result<ExitCode, ledgerline::BuildError> {
    Ok(ledgerline::main_among([orders::application()?, orders::without_notes::application()?]))
}
