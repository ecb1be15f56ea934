//! The server, with all of Ledgerline's commands. The tables and events are in `rules/`.

use std::process::ExitCode;

fn main() -> Result<ExitCode, ledgerline::BuildError> {
    rules::application().map(ledgerline::main)
}
