//! What each stage would take if it only moved and hashed its bytes, and reached its rows.

use std::collections::BTreeMap;
use std::hint::black_box;

use xxhash_rust::xxh3::xxh3_64;

use crate::cpu_time;

/// About the sizes of Tallyway's rows and results.
const ROW: [u8; 16] = [1; _];
const RESULT: [u8; 120] = [1; _];
const ROUNDS: u64 = 20;

/// An event as it was posted, and its keys.
pub struct Specimen {
    pub json: String,
    pub keys: Vec<Vec<u8>>,
}

/// Each stage's floor on this machine, in ns an event.
pub fn measure(events: &[Specimen]) -> BTreeMap<&'static str, u128> {
    let keys = || events.iter().flat_map(|event| &event.keys);
    let hashes = Vec::from_iter(keys().map(|key| xxh3_64(key)));
    let (mut cache, mut memory, mut out) = (vec![1; 1 << 16], vec![1; 1 << 27], Vec::new());
    let (mut texts, rows) = (Vec::new(), || hashes.iter().map(|_| black_box(&ROW[..])));
    texts.extend(events.iter().map(|event| event.json.as_bytes()));
    let mut floors = BTreeMap::new();
    let mut time = |stage, work: &mut dyn FnMut(u64)| {
        let once = |round| {
            let start = cpu_time();
            work(round);
            (cpu_time() - start).as_nanos() / events.len() as u128
        };
        floors.extend((0..ROUNDS).map(once).min().map(|best| (stage, best)));
    };
    time("declare", &mut |_| {
        pass_on(texts.iter().copied(), &mut out);
        pass_on(keys().map(Vec::as_slice), &mut out);
    });
    time("plan", &mut |round| change(keys().map(|key| xxh3_64(key)), round, &mut cache));
    time("engine's thread", &mut |round| {
        pass_on(texts.iter().copied(), &mut out);
        change(hashes.iter().copied(), round, &mut memory);
    });
    time("load", &mut |_| {
        out.clear();
        rows().for_each(|row| out.extend_from_slice(row));
    });
    time("apply", &mut |round| change(hashes.iter().copied(), round, &mut cache));
    time("execute", &mut |_| pass_on(rows(), &mut out));
    time("answer", &mut |_| pass_on(events.iter().map(|_| black_box(&RESULT[..])), &mut out));
    floors
}

/// Copies and hashes each item.
fn pass_on<'a>(items: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
    out.clear();
    for item in items {
        out.extend_from_slice(item);
        black_box(xxh3_64(item));
    }
}

/// Changes one word for each hash, and another in each round.
fn change(hashes: impl Iterator<Item = u64>, round: u64, words: &mut [u64]) {
    let (mask, shift) = (words.len() - 1, xxh3_64(&round.to_le_bytes()));
    hashes.for_each(|hash| words[(hash ^ shift) as usize & mask] ^= hash);
    black_box(words);
}
