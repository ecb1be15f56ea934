//! Fuzzing of everything that the engine decodes: messages, plans, payloads and batches, each
//! changed in the middle of a real run and given a valid digest. `FORGERY_SEEDS` sets how many runs
//! there are.

use std::cell::RefCell;
use std::collections::BTreeMap;

use ledgerline_simulator::Scenario;
use rayon::prelude::*;

thread_local! {
    static PANIC: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

/// Where the run panicked and why, and whether it noticed that anything was wrong.
fn run(seed: u64, has_outputs: bool) -> (Option<(String, String)>, bool) {
    let mut scenario = Scenario::with_shape(seed, 1 + (seed % 5) as u16, 1 + (seed % 7 / 5) as u8);
    scenario.forged_one_in = Some([10, 60, 400][(seed % 3) as usize]);
    scenario.has_outputs = has_outputs;
    let noticed = scenario.run().is_err();
    (PANIC.take(), noticed)
}

#[test]
fn no_forged_message_or_batch_makes_the_engine_panic() {
    let seeds = std::env::var("FORGERY_SEEDS").map_or(5000, |count| count.parse().unwrap());
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        PANIC.set(Some((place, panic.payload_as_str().unwrap_or_default().into())));
    }));
    let runs: Vec<_> = (0..seeds).into_par_iter().map(|seed| run(seed, false)).collect();
    let with_outputs: Vec<_> =
        (seeds..seeds * 9 / 8).into_par_iter().map(|seed| run(seed, true)).collect();
    std::panic::set_hook(usual_hook);

    let noticed = runs.iter().filter(|(_, noticed)| *noticed).count() as u64;
    assert!(noticed > seeds / 2, "forgeries disturbed only {noticed} runs");
    let panics =
        runs.into_iter().chain(with_outputs).enumerate().filter_map(|(seed, (panic, _))| {
            panic.map(|(place, text)| (place, format!("seed {seed}: {text}")))
        });
    // The simulated world trusts the engine's output, and may well trip over it here.
    let panics: BTreeMap<_, _> = panics.filter(|(place, _)| !place.contains("simulator")).collect();
    assert!(panics.is_empty(), "{panics:#?}");
}
