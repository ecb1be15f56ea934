//! Seeded random programs, numbers and patterns, beside PostgreSQL. `SQL_SEEDS=FIRST..END` tries others.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::json;

use crate::postgres::Postgres;
use crate::{engine, generator};

#[test]
fn random_programs_agree_with_postgresql() {
    let seeds = std::env::var("SQL_SEEDS").unwrap_or("0..120".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let postgres = Postgres::start();
    let mut results = BTreeMap::<String, usize>::new();
    // These three once differed.
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain([1092, 2185, 2914]) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let text = generator::application(random);
        let events: Vec<_> = (0..90)
            .map(|count| (["first", "second", "third"][count % 3], generator::event(random)))
            .collect();
        engine::compare(&text, &events);
        for (result, count) in postgres.compare(&text, &events) {
            *results.entry(result).or_default() += count;
        }
    }
    println!("{results:?}");
    assert!(results["applied"] * 3 > results.values().sum(), "too few events got to the end");
    for reason in [
        "a_t_key",
        "s_pkey",
        "zero",
        "kept",
        "no",
        "no_data_found",
        "not_null_violation",
        "division_by_zero",
    ] {
        assert!(results.contains_key(reason), "no event was rejected as {reason}");
    }
}

const CALCULATOR: &str = "
CREATE PROCEDURE calculate(_x numeric, _y numeric, _places integer, OUT _all numeric[], OUT _less boolean) LANGUAGE plpgsql AS $$
BEGIN
    _all := ARRAY[_x + _y, _x - _y, _x * _y, _x / _y, _x % _y, round(_x, _places), trunc(_x, _places), floor(_x), ceil(_x), -_x];
    _less := _x < _y;
END $$;
CALL ledgerline.stream('calculate');";

#[test]
fn numerics_and_patterns_agree_with_postgresql() {
    let postgres = Postgres::start();
    let random = &mut StdRng::seed_from_u64(2);
    let events = (0..5000).map(|count| {
        let [x, y] = [[2, 6, 20, 60][count % 4], [2, 9, 40][count % 3]]
            .map(|digits| generator::decimal(random, digits));
        ("calculate", json!({"x": x, "y": y, "places": random.random_range(-45..45)}).to_string())
    });
    assert!(postgres.compare(CALCULATOR, &events.collect::<Vec<_>>())["applied"] > 3000);

    let pieces = ["a", "b", "-", "]", " ", "[ab]", "[^a]", "[]a]", "[a-]", "[ -b]", "[^]-]"];
    let repeats = ["", "", "", "*", "+", "?", "{2}", "{0,2}", "{1,}"];
    let tests = (0..300).map(|_| {
        let middle: String = (0..random.random_range(1..4))
            .flat_map(|_| [*pieces.choose(random).unwrap(), *repeats.choose(random).unwrap()])
            .collect();
        format!(
            "_t ~ '{}{middle}{}'",
            ["", "^", "^"].choose(random).unwrap(),
            ["", "$", "$"].choose(random).unwrap()
        )
    });
    let text = format!(
        "CREATE PROCEDURE matches(_t text, OUT _all boolean[]) LANGUAGE plpgsql AS $$ BEGIN _all := ARRAY[{}]; END $$;
         CALL ledgerline.stream('matches');",
        tests.collect::<Vec<_>>().join(", ")
    );
    let events = (0..100).map(|count| {
        let text: String = (0..count % 5)
            .map(|_| ['a', 'a', 'b', '-', ']', ' ', 'é', '\n'].choose(random).unwrap())
            .collect();
        ("matches", json!({"t": text}).to_string())
    });
    assert_eq!(postgres.compare(&text, &events.collect::<Vec<_>>())["applied"], 100);
}
