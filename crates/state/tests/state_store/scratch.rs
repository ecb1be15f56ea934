use ledgerline_engine::SortedStore;
use ledgerline_state::ScratchStore;

#[test]
fn a_scratch_store_holds_more_than_its_memory_in_order_and_leaves_nothing_behind() {
    let root = tempfile::tempdir().unwrap();
    let parent = root.path().join("scratch");
    std::fs::create_dir_all(parent.join("left by a crash")).unwrap();
    let (mut store, key) = (ScratchStore::new(&parent, 1 << 20), u32::to_be_bytes);
    assert!(!parent.exists() && store.first_from(&[]).unwrap().is_none());

    (0..4000).rev().for_each(|it| store.set(&key(it), Some(&key(it).repeat(250))).unwrap());
    (0..2000).for_each(|it| store.set(&key(it * 2), None).unwrap());
    for number in 0..4000 {
        let odd = [key(number | 1).to_vec(), key(number | 1).repeat(250)];
        assert_eq!(store.get(&key(number)).unwrap(), (number % 2 == 1).then(|| odd[1].clone()));
        assert_eq!(store.first_from(&key(number)).unwrap(), Some(odd));
    }
    drop(store);
    assert_eq!(parent.read_dir().unwrap().count(), 0);
}
