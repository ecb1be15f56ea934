//! An ordered table goes to the engine like any other, and can be scanned wherever its rows are.

use std::sync::Arc;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, TableId};
use ledgerline_engine::{Asker, RangeRows, Setup};
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::{Epoch, NodeId, RangeId, Scan, Settings, ShardId};
use ledgerline_state::{Resources, StateStore, Writer};
use tempfile::{TempDir, tempdir};

use crate::cache::keys;
use crate::fixture::*;

struct Rig {
    store: Arc<StateStore>,
    writer: Writer,
    model: Model,
    engine: Engine,
    _folder: TempDir,
}

impl Rig {
    /// The engine holds the table, which has 4,000 rows.
    fn new() -> Rig {
        let (folder, resources) =
            (tempdir().unwrap(), Resources { memory_bytes: AMPLE_BYTES, cores: 2 });
        let application = ordered_application();
        let store = StateStore::open(
            folder.path(),
            &narrow_identity(),
            ShardId(0),
            &application,
            resources,
        );
        let store = store.unwrap();
        let (model, engine) = Default::default();
        let mut rig = Rig { writer: store.writer(), store, model, engine, _folder: folder };
        rig.checkpoint(0..0, None);
        rig.checkpoint(0..4_000, Some(1));
        rig.engine.adopt(&rig.store);
        rig
    }

    /// Runs and stores an epoch that sets or deletes some rows.
    fn checkpoint(&mut self, numbers: std::ops::Range<u64>, value: Option<u8>) {
        let row = value.map(|value| vec![value; 10]);
        let changes =
            Changes::from_iter(keys(0, numbers).into_iter().map(|key| (key, row.clone())));
        let epoch = self.store.epoch().map_or(Epoch(0), Epoch::next);
        self.engine.run(epoch.0, &changes);
        self.writer.change(TableId(0), || rows(&changes)).unwrap();
        self.writer.commit(epoch).unwrap();
        apply(&mut self.model, &changes);
        self.engine.review(&self.store);
        self.store.wait_until_warm();
    }

    /// Scans each slot in both directions, as a replica without the table would.
    fn check_scans(&self) {
        let setup = Setup {
            application: Arc::new(ordered_application()),
            ledger: 7,
            configuration: 0,
            layout: narrow_identity().layout,
            node: NodeId { shard: ShardId(0), replica: 0 },
            settings: Settings::default(),
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let mut range = RangeRows::new(&setup, RangeId(0), 0..USED_SLOTS, 1);
        for (key, is_descending) in
            keys(0, 0..USED_SLOTS.into()).iter().flat_map(|it| [(it, false), (it, true)])
        {
            let scan = Scan::under(&key[..KEY_PREFIX_BYTES], is_descending, Scan::MAX_ROWS);
            let expected = self.model.range(scan.start.clone()..scan.end.clone());
            let mut expected = Vec::from_iter(expected.map(|(key, row)| (&key[..], &row[..])));
            if is_descending {
                expected.reverse();
            }
            range.scan((Epoch(1), LedgerTime::START), Asker::Client, vec![(0, scan)]);
            let fetched = self.store.fetch(&range.take_fetches()[0]).unwrap();
            let mut page = Reader(fetched.page().unwrap());
            let next =
                || Some((page.bytes().ok().filter(|key| !key.is_empty())?, page.bytes().ok()?));
            assert_eq!(Vec::from_iter(std::iter::from_fn(next)), expected);
        }
    }

    fn is_whole(&self) -> bool {
        self.store.report().tables[0].whole
    }
}

#[test]
fn a_scan_sees_the_rows_that_came_back_before_and_after_they_are_written_out() {
    let mut rig = Rig::new();
    rig.checkpoint(3_000..6_000, Some(2));
    rig.checkpoint(0..500, None);
    assert_eq!(rig.store.report().tables[0].disk_bytes, 0);
    rig.store.take_back_all(rig.engine.end());
    rig.check_scans();

    rig.engine.adopt(&rig.store);
    rig.checkpoint(400..700, Some(3));
    rig.engine.evict(&rig.store);
    rig.check_scans();
    rig.store.wait_until_warm();
    assert!(!rig.is_whole());
    rig.check_scans();
}

#[test]
fn a_table_that_has_left_returns_only_once_its_rows_are_read() {
    let mut rig = Rig::new();
    rig.engine.evict(&rig.store);
    for round in 0..3 {
        rig.checkpoint(4_000 + 500 * round..4_500 + 500 * round, Some(2));
        assert!(!rig.is_whole());
    }
    check(&rig.store, &rig.model, &keys(0, 0..4_000));
    rig.checkpoint(0..0, None);
    assert!(rig.is_whole());
}
