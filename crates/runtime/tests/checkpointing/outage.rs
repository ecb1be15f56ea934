//! Parts that wait on the node's disk while the checkpoint store is down.

use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Input, Part, SetAside};
use ledgerline_protocol::{Epoch, LaneId, Partition, Results};
use tempfile::tempdir;

use crate::fixture::*;
use crate::ledger::*;

async fn set_aside(replica: &Replica, part: Part) {
    let up_to = part.epoch;
    replica.checkpointer.save(part);
    replica.checkpointer.set_aside(SetAside { up_to, outage_is_known: false });
    let answer = next(&replica.received).await;
    assert!(matches!(answer, Ok(Input::CheckpointSetAside(epoch)) if epoch == up_to));
}

#[tokio::test]
async fn parts_that_were_set_aside_are_read_meanwhile_and_uploaded_in_order() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let replica = ledger.replica(0).await;
    let obstacle = Obstacle::at(folder.path().join("checkpoints"));
    let partition = Partition::posted(StreamId(0), LaneId(0));
    let result = |it| Results::new(partition, Epoch(it), it - 1, [(None, &b"a result"[..])]);
    for epoch in 1..=4 {
        let part = Part { results: vec![result(epoch)], ..ledger.part(epoch, &changes_at(epoch)) };
        set_aside(&replica, part).await;
    }
    assert_eq!(ledger.checkpoint_store.results_from(partition, 1).await.unwrap(), [result(2)]);

    replica.checkpointer.save(ledger.part(5, &changes_at(5)));
    drop(obstacle);
    for epoch in 1..=5 {
        assert_eq!(replica.stored().await.unwrap(), epoch);
    }
    check_holds(&replica.state_store, 5);
    let newest = ledger.checkpoint_store.newest_manifest().await.unwrap();
    assert!(newest.lineage.includes(replica.state_store.newest()));
    check_holds(&ledger.replica(1).await.state_store, 5);
}

#[tokio::test]
async fn rows_that_were_set_aside_do_not_outlive_a_restart_midway_through_catching_up() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 2).await;
    let replica = ledger.replica(0).await;
    let obstacle = Obstacle::at(folder.path().join("checkpoints"));
    for epoch in 1..=2 {
        set_aside(&replica, ledger.part(epoch, &own_changes(&ledger, epoch))).await;
    }
    drop(obstacle);
    // The other shard never uploads its second part.
    let other = ledgerline_checkpoints::SortedPart::new(&empty_part(1));
    ledger.checkpoint_store.upload_part(ledgerline_protocol::ShardId(1), &other).await.unwrap();
    assert_eq!(replica.stored().await.unwrap(), 1);

    let Replica { state_store, checkpointer, .. } = replica;
    drop(checkpointer);
    assert_eq!(ledger.restore(&state_store).await, 1);
    let mut model = Model::new();
    apply(&mut model, &own_changes(&ledger, 1));
    check(&state_store, &model, &Vec::from_iter(own_changes(&ledger, 2).into_keys()));
}

fn own_changes(ledger: &Ledger, epoch: u64) -> Changes {
    let mut changes = changes_at(epoch);
    changes.retain(|key, _| ledger.identity.layout.owner_of(key).0 == 0);
    changes
}
