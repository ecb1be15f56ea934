//! A test harness for executables that are also their tests' nodes, and so have their own `main`.

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

/// A test that passes unless `story` panics.
pub fn test(name: impl Into<String>, story: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, || {
        story();
        Ok(())
    })
}

/// Lists or runs the tests that the command line picks, as Rust's own harness does.
pub fn run(tests: impl IntoIterator<Item = Trial>) -> ExitCode {
    libtest_mimic::run(&Arguments::from_args(), Vec::from_iter(tests)).exit_code()
}
