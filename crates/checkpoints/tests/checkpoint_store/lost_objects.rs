//! Any one object of the store may go missing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, SystemTime};

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{
    CheckpointStore, Deposition, Files, Finding, Result, Retention, Verdict,
};
use ledgerline_config::LogServers;
use ledgerline_engine::{CallId, CallKind};
use ledgerline_protocol::{Epoch, ShardId};
use serde_json::value::RawValue;

use crate::configurations::{TABLES, proposal, reconfigure};
use crate::ledger::*;

async fn make_decisions(store: &CheckpointStore) -> Result<()> {
    let mut servers = LogServers::default();
    store.mark_order_log(&servers).await?;
    store.replace_log_servers(&mut servers).await?;
    for position in 0..2 {
        let call = CallId { epoch: Epoch(1), position, kind: CallKind::Apply };
        store.close_case(store.open_case(call).await?, Finding::Poison).await?;
    }
    store.lift_order_log_halt(true).await?;
    store.accept_changed_results(&[]).await?;
    store.settle_founding("lane-0", "the first").await?;
    store.end_timeline(5).await?;
    store.mark_move(6).await?;
    store.retire_label(0, 7).await?;
    store.depose("node", 1, &(Deposition::Reading(vec![8]), Epoch(0))).await?;
    store.mark_all_published(Epoch(9)).await?;
    store.mark_final(Epoch(9)).await
}

/// All that a process which has just started is told, also when it tries to decide otherwise.
async fn decisions(store: &CheckpointStore) -> Result<String> {
    let log = (
        store.log_servers().await?.map(|servers| servers.revision),
        store.settle_founding("lane-0", "a rival").await?,
        store.ended_timelines().await?,
        store.missing_marks_of_move(6).await?,
        store.is_label_retired(0, 7).await?,
        matches!(store.deposition("node", 1).await?, (Deposition::Reading(_), _)),
        store.log_losses().await?,
    );
    let ledger = (
        store.decide(1, Verdict::Cancelled).await?,
        store.identity().await?,
        store.identity_to_run().await?,
        store.cases(&[]).await?,
        store.accepted_changes().await?,
        store.histories().await?.current,
        store.all_published().await?,
        store.is_final(Epoch(9)).await?,
    );
    Ok(format!("{log:?} {ledger:?}"))
}

#[test]
fn a_lost_object_changes_nothing_unless_it_is_a_file_of_rows_and_that_is_named() {
    let mut ledger = Ledger::in_folder(2, 1);
    ledger.run(1);
    reconfigure(&mut ledger, proposal(1, TABLES));
    ledgerline_checkpoints::block_on(make_decisions(&ledger.checkpoint_store)).unwrap();
    let (decided, mut kinds) =
        (wait(decisions(&ledger.checkpoint_store)).unwrap(), BTreeSet::new());
    for file in files_under(ledger.folder()) {
        let (content, name) = (fs::read(&file).unwrap(), file.to_str().unwrap());
        kinds.extend(
            file.strip_prefix(ledger.folder()).unwrap().iter().next().map(|top| top.to_owned()),
        );
        fs::remove_file(&file).unwrap();
        let store = open_folder(ledger.folder());
        assert_eq!(wait(decisions(&store)).expect(name), decided, "{name}");
        wait(store.put_back_lost_documents()).unwrap();
        match ledger.restore(0..SLOTS, None, ledger.newest()) {
            Ok(tables) => assert!(tables == ledger.history[&ledger.newest()], "{name}"),
            Err(error) => assert!(name.ends_with(".rows") && error.to_string().contains(name)),
        }
        for count in (0..ledger.result_count()).step_by(RESULTS_PER_CHECKPOINT as usize) {
            assert_eq!(wait(store.results_from(PARTITION, count)).expect(name)[0].first, count);
        }
        fs::write(&file, content).unwrap();
    }
    assert!(kinds.len() >= 19, "{kinds:?}");
}

#[test]
fn a_damaged_object_changes_no_decision() {
    let mut ledger = Ledger::in_folder(2, 1);
    ledger.run(1);
    reconfigure(&mut ledger, proposal(1, TABLES));
    ledgerline_checkpoints::block_on(make_decisions(&ledger.checkpoint_store)).unwrap();
    let decided = wait(decisions(&ledger.checkpoint_store)).unwrap();
    for file in files_under(ledger.folder()) {
        let (content, name) = (fs::read(&file).unwrap(), file.to_str().unwrap());
        let mut flipped = content.clone();
        flipped.iter_mut().skip(content.len() / 2).take(1).for_each(|byte| *byte ^= 1);
        for left in [flipped, Vec::new()] {
            fs::write(&file, left).unwrap();
            let store = open_folder(ledger.folder());
            assert_eq!(wait(decisions(&store)).expect(name), decided, "{name}");
            if name.ends_with(".json") && !name.contains("/manifests/") {
                let tables = ledger.restore(0..SLOTS, None, ledger.newest()).expect(name);
                assert!(tables == ledger.history[&ledger.newest()], "{name}");
            }
        }
        fs::write(&file, content).unwrap();
    }
}

#[test]
fn raising_the_format_copies_what_an_earlier_release_stored_once() {
    let mut ledger = Ledger::in_folder(2, 1);
    ledger.run(1);
    ledgerline_checkpoints::block_on(make_decisions(&ledger.checkpoint_store)).unwrap();
    let (copies, identity) = (ledger.folder().join("copies"), ledger.folder().join("ledger.json"));
    let expected = files_under(&copies);
    fs::remove_dir_all(&copies).unwrap();
    let envelope: BTreeMap<String, Box<RawValue>> =
        serde_json::from_slice(&fs::read(&identity).unwrap()).unwrap();
    fs::write(&identity, Files::encode(&envelope["content"])).unwrap();
    wait(open_folder(ledger.folder()).raise_format(0, Default::default())).unwrap();
    assert_eq!(files_under(&copies), expected);
}

#[test]
fn a_resize_outlives_the_loss_of_its_manifest_and_its_parts() {
    let mut ledger = Ledger::in_folder(2, 1);
    reconfigure(&mut ledger, proposal(3, TABLES));
    fs::remove_file(files_under(&ledger.folder().join("manifests")).pop().unwrap()).unwrap();
    fs::remove_dir_all(ledger.folder().join("parts")).unwrap();
    assert_eq!(wait(open_folder(ledger.folder()).identity_to_run()).unwrap().layout.shards, 3);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn what_is_collected_or_discarded_never_comes_back() {
    let mut ledger = Ledger::in_folder(1, 1);
    for _ in 0..12 {
        ledger.run(1);
        ledger.compact_and_collect(PATIENT);
    }
    let (store, trusted) = (ledger.checkpoint_store.clone(), ledger.newest());
    ledger.run(1);
    wait(store.halt_and_dispute("replicas disagree", trusted)).unwrap();
    fs::remove_file(ledger.folder().join("HALTED")).unwrap();
    wait(store.settle_disputes("node")).unwrap();
    assert!(!wait(store.put_back_lost_documents()).unwrap());
    assert_eq!(wait(store.mend_manifests()).unwrap().epoch(), trusted);
}

#[test]
fn documents_that_a_killed_node_left_half_written_are_swept() {
    let mut ledger = Ledger::in_folder(1, 1);
    wait(ledger.checkpoint_store.save_samples("node", &[])).unwrap();
    let folder = ledger.folder().join("samples");
    for name in ["node.json#1", "notes#1"] {
        let file = fs::File::create(folder.join(name)).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(600)).unwrap();
    }
    ledger.run(1);
    ledger.compact_and_collect(IMPATIENT);
    assert_eq!(files_under(&folder), ["node.json", "notes#1"].map(|name| folder.join(name)));
}

#[test]
fn the_marks_of_earlier_lanes_go_once_every_lane_has_its_own() {
    let mut ledger = Ledger::in_folder(1, 1);
    let (store, folder) = (ledger.checkpoint_store.clone(), ledger.folder().join("marks"));
    let mut next = proposal(1, TABLES);
    next.identity.layout.lanes = 2;
    reconfigure(&mut ledger, next);
    wait(store.load_marks(&wait(store.newest_manifest()).unwrap().checkpoint.lanes[0])).unwrap();
    let add_and_collect = |names: &[&str]| {
        fs::create_dir_all(&folder).unwrap();
        names.iter().for_each(|name| fs::write(folder.join(name), "").unwrap());
        wait(store.collect_garbage(ShardId(0), Retention { checkpoints: 1, ..PATIENT })).unwrap();
        files_under(&folder)
    };
    assert_eq!(add_and_collect(&["0.json", "0-since-1.json", "notes.json"]).len(), 3);
    let kept = ["0-since-1.json", "1-since-1.json", "notes.json"].map(|name| folder.join(name));
    assert_eq!(add_and_collect(&["1-since-1.json"]), kept);
}
