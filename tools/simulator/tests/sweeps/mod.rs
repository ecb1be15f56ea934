//! Running many seeds.

use ledgerline_simulator::{Coverage, Scenario};
use rayon::prelude::*;

/// Runs the scenarios on all cores, and names every one that fails.
pub fn run_all(scenarios: impl IntoIterator<Item = Scenario>) -> Coverage {
    let scenarios: Vec<_> = scenarios.into_iter().collect();
    let verdicts: Vec<_> = scenarios.par_iter().with_max_len(1).map(Scenario::run).collect();
    let (mut coverage, mut failures) = (Coverage::default(), Vec::new());
    for (Scenario { seed, shards, flaw, .. }, verdict) in scenarios.iter().zip(verdicts) {
        match verdict {
            Ok(summary) => coverage.add(&summary.coverage),
            Err(failure) => {
                failures.push(format!("seed {seed} ({shards} shards, {flaw:?}) {failure}"))
            }
        }
    }
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    coverage
}
