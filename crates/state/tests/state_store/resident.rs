//! Which tables go to the engine, and what the state store answers when they come back.

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of};
use ledgerline_engine::packed::key_hash;
use ledgerline_engine::{Epoch, EvictedTable, ResidentTable};

use crate::cache::{Rig, keys};
use crate::fixture::*;

const FIRST: TableId = TableId(0);

/// Takes the tables that are on offer, and gives all but the first back.
fn take_first(rig: &Rig) -> Option<ResidentTable> {
    let (mut first, others): (Vec<_>, _) =
        rig.store.hand_over_tables().into_iter().partition(|it| it.table == FIRST);
    rig.store.take_back_all(others.into_iter().map(|it| evicted(it, 0)).collect());
    first.pop()
}

fn evicted(ResidentTable { table, slots, .. }: ResidentTable, epoch: u64) -> EvictedTable {
    EvictedTable { table, slots: Some(slots), epoch: Epoch(epoch) }
}

/// Writes rows as the engine does, and returns them as its checkpoint would.
fn write_in_place(table: &mut ResidentTable, keys: &[Vec<u8>], value: u8) -> Changes {
    for key in keys {
        let (slot, key) = (usize::from(slot_of(key)), &key[KEY_PREFIX_BYTES..]);
        assert!(table.slots[slot].set(key_hash(key), key, &[value; 10], slot));
    }
    keys.iter().map(|key| (key.clone(), Some(vec![value; 10]))).collect()
}

fn rig_with_rows(memory_bytes: u64) -> Rig {
    let mut rig = Rig::new(memory_bytes);
    rig.put(&keys(0, 0..10_000), 10);
    rig
}

#[test]
fn a_table_that_fits_is_in_memory_only_once_and_comes_back_warm() {
    let mut rig = rig_with_rows(AMPLE_BYTES);
    let mut table = take_first(&rig).unwrap();
    assert_eq!(table.slots.iter().map(|slot| slot.live().rows).sum::<usize>(), 10_000);
    assert!(rig.store.report().tables[0].resident && take_first(&rig).is_none());
    rig.write(&write_in_place(&mut table, &keys(0, 5_000..15_000), 2));
    assert_eq!(rig.misses(&keys(0, 0..20_000)), 20_000, "the cache has no copy");
    rig.store.take_back(evicted(table, 2));
    assert_eq!(rig.misses(&keys(0, 0..20_000)), 0);
}

#[test]
fn a_table_that_comes_back_without_its_rows_is_loaded_again() {
    let mut rig = rig_with_rows(AMPLE_BYTES);
    drop(take_first(&rig).unwrap());
    rig.put(&keys(0, 5_000..15_000), 20);
    rig.store.take_back(EvictedTable { table: FIRST, slots: None, epoch: Epoch(2) });
    rig.misses(&keys(0, 0..20_000));
    rig.store.wait_until_warm();
    assert_eq!(rig.misses(&keys(0, 0..20_000)), 0);
    assert!(take_first(&rig).is_none(), "it rests for a checkpoint");
    assert!(take_first(&rig).is_some());
}

#[test]
fn the_next_replica_never_sees_a_write_from_after_its_checkpoint() {
    let rig = rig_with_rows(AMPLE_BYTES);
    let mut table = take_first(&rig).unwrap();
    write_in_place(&mut table, &keys(0, 5_000..15_000), 2);
    rig.store.take_back_all(vec![evicted(table, 2)]);
    rig.store.forget_rows_after(Epoch(1));
    rig.misses(&keys(0, 0..20_000));
}

#[test]
fn a_replica_that_fell_behind_hands_its_tables_on() {
    let mut rig = rig_with_rows(AMPLE_BYTES);
    let mut table = take_first(&rig).unwrap();
    write_in_place(&mut table, &keys(0, 5_000..15_000), 2);
    rig.store.take_back_all(vec![evicted(table, 2)]);
    rig.store.forget_rows_after(Epoch(2));
    apply(
        &mut rig.model,
        &keys(0, 5_000..15_000).into_iter().map(|it| (it, Some(vec![2; 10]))).collect(),
    );
    assert_eq!(rig.misses(&keys(0, 0..20_000)), 0);
}

#[test]
fn a_table_is_recalled_when_its_memory_is_needed_and_then_gives_way() {
    let rig = rig_with_rows(2 << 20);
    let table = take_first(&rig).unwrap();
    assert_eq!(rig.store.recalled_tables(), []);
    rig.store.share_cache(USED_SLOTS.into(), 100 << 10);
    rig.store.trim_cache();
    assert_eq!(rig.store.recalled_tables(), [FIRST]);
    rig.store.take_back(evicted(table, 1));
    rig.store.wait_until_warm();
    assert!(rig.store.cache_bytes() <= 100 << 10);
    rig.misses(&keys(0, 0..20_000));
}

#[test]
fn tables_with_large_rows_no_room_or_mostly_absent_keys_stay() {
    let mut large = Rig::new(AMPLE_BYTES);
    large.put(&keys(0, 0..1_000), 1_000);
    let tight = rig_with_rows(400 << 10);
    let mut absent = rig_with_rows(AMPLE_BYTES);
    absent.misses(&keys(0, 100_000..120_000));
    absent.write(&Changes::new());
    for rig in [large, tight, absent] {
        assert!(rig.store.report().tables[0].whole && take_first(&rig).is_none());
    }
}
