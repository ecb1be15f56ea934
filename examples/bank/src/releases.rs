//! The bank's executable: the tutorial's program, which also opens the ledgers of release 0.1.

#[expect(dead_code, reason = "its `main` is for the tutorial's readers")]
mod tutorial {
    include!("main.rs");

    pub mod without_ids;
}

fn main() -> Result<std::process::ExitCode, ledgerline::BuildError> {
    tutorial::without_ids::after_current().map(ledgerline::main_among)
}
