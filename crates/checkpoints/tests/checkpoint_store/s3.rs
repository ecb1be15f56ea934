//! The same promises on a real S3 server.

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError};
use ledgerline_config::CheckpointsConfig;
use ledgerline_local::{BUCKET, TestCluster};

use crate::ledger::*;

#[test]
fn a_bucket_holds_a_ledger_through_races_collection_and_an_outage() {
    let server = TestCluster::s3();
    let (url, endpoint) = (format!("s3://{BUCKET}/some/prefix"), Some(server.s3_endpoint()));
    let config = CheckpointsConfig { url, endpoint, anonymous: true, ..Default::default() };
    let mut ledger = Ledger::new(CheckpointStore::open(&config).unwrap(), 2, 1);
    let second_creation = create(&ledger.checkpoint_store, &identity(2, 1));
    assert!(
        matches!(second_creation, Err(CheckpointStoreError::Refused(_))),
        "{second_creation:?}"
    );

    let large = ledger.random_changes(2500, 16 << 10);
    let first = ledger.checkpoint(large);
    for _ in 0..20 {
        let changes = ledger.random_changes(30, 20);
        let (parts, checkpoint_store) = (ledger.parts(&changes), &ledger.checkpoint_store);
        std::thread::scope(|scope| {
            for (shard, part) in parts.iter().chain(&parts) {
                scope.spawn(move || wait(checkpoint_store.upload_part(*shard, part)).unwrap());
            }
        });
        assert_eq!(wait(checkpoint_store.newest_manifest()).unwrap().epoch(), parts[0].1.epoch);
        ledger.checkpoint(changes);
        ledger.compact_and_collect(PATIENT);
    }
    assert_eq!(wait(ledger.checkpoint_store.checkpoints()).unwrap().len(), PATIENT.checkpoints);
    assert!(wait(ledger.checkpoint_store.results_from(PARTITION, 0)).unwrap_err().is_missing());

    let changes = ledger.random_changes(30, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    server.s3_process().kill();
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap_err().is_retryable());
    server.restart();
    ledger.checkpoint(changes);
    ledger.assert_kept_checkpoints_restore();
    ledger.assert_restores(100..SLOTS - 100, Some(first), ledger.newest());
}
