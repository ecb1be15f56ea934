//! Placement can put a whole resident table into one slot. This test measures the process's memory,
//! so it has a binary of its own.
#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "the state store's other tests use the rest")]
#[path = "state_store/fixture.rs"]
mod fixture;

use crate::fixture::*;

const MEMORY_BYTES: u64 = 128 << 20;
const CHECKPOINTS: u64 = 39;

fn peak_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() << 10
}

#[test]
fn a_slot_that_every_checkpoint_rewrites_is_written_out_and_loaded_within_the_memory() {
    for rows in [40_000, 120_000] {
        let folder = tempfile::tempdir().unwrap();
        let open = || open(folder.path(), &narrow_identity(), MEMORY_BYTES).unwrap();
        let mut changes: Changes = (0..rows).map(|row| (key_in_slot(0, 0, row), None)).collect();
        let (store, mut engine) = (open(), Engine::default());
        for epoch in 0..=CHECKPOINTS {
            changes.values_mut().for_each(|row| *row = Some(vec![epoch as u8; 10]));
            engine.run(epoch, &changes);
            write(&store.writer(), epoch, &changes);
            engine.adopt(&store);
            // The first checkpoint only inserts.
            assert!(epoch == 0 || store.report().tables[0].resident);
        }
        engine.evict(&store);
        engine.review(&store);
        store.wait_until_warm();
        store.writer().commit(store.epoch().unwrap()).unwrap();
        drop(store);

        let (store, mut model) = (open(), Model::new());
        store.writer().commit(store.epoch().unwrap()).unwrap();
        store.wait_until_warm();
        apply(&mut model, &changes);
        assert_eq!(check(&store, &model, &Vec::from_iter(changes.into_keys())), 0);
        assert!(peak_bytes() <= MEMORY_BYTES, "{rows} rows took {} MiB", peak_bytes() >> 20);
    }
}
