//! One damaged document keeps no ledger down, and stops no collection for good.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::Finding;
use ledgerline_engine::{CallId, CallKind};
use ledgerline_protocol::{Epoch, ShardId};

use crate::configurations::{TABLES, proposal, reconfigure};
use crate::ledger::*;

const DAMAGES: [fn(&mut Vec<u8>); 4] = [
    |bytes| bytes.clear(),
    |bytes| bytes.truncate(bytes.len() / 2),
    |bytes| *bytes.iter_mut().rfind(|it| it.is_ascii_alphanumeric()).unwrap() ^= 1,
    // The format's version.
    |bytes| *bytes.iter_mut().find(|it| it.is_ascii_digit()).unwrap() ^= 1,
];

/// Returns what the file held.
fn damage(file: &Path, how: fn(&mut Vec<u8>)) -> Vec<u8> {
    let original = fs::read(file).unwrap();
    let mut bytes = original.clone();
    how(&mut bytes);
    fs::write(file, bytes).unwrap();
    original
}

fn last_in(ledger: &Ledger, folder: &str) -> PathBuf {
    files_under(&ledger.folder().join(folder)).pop().unwrap()
}

#[test]
fn a_corrupt_newest_manifest_is_made_again_as_it_was() {
    let mut ledger = Ledger::in_folder(2, 1);
    let steps: [fn(&mut Ledger); 4] = [
        |_| {},
        |ledger| ledger.run(2),
        |ledger| _ = reconfigure(ledger, proposal(3, TABLES)),
        |ledger| ledger.run(1),
    ];
    for step in steps {
        step(&mut ledger);
        ledger.compact_and_collect(PATIENT);
        let newest = wait(ledger.checkpoint_store.newest_manifest()).unwrap();
        for how in DAMAGES {
            let file = last_in(&ledger, "manifests");
            let original = damage(&file, how);
            assert_eq!(wait(ledger.checkpoint_store.newest_manifest()).unwrap(), newest);
            assert_eq!(fs::read(file).unwrap(), original);
        }
    }
}

#[test]
fn a_corrupt_part_of_an_unfinished_checkpoint_is_uploaded_again() {
    let mut ledger = Ledger::in_folder(2, 2);
    let changes = ledger.random_changes(30, 20);
    let parts = ledger.parts(&changes);
    let upload = |shard: usize| {
        wait(ledger.checkpoint_store.upload_part(parts[shard].0, &parts[shard].1)).unwrap()
    };
    assert!(!upload(0));
    damage(&last_in(&ledger, "parts"), DAMAGES[1]);
    damage(&last_in(&ledger, "copies/parts"), DAMAGES[1]);
    assert!(!upload(1));
    assert!(upload(0));
    ledger.checkpoint(changes);
    ledger.assert_kept_checkpoints_restore();
}

/// Nodes go on past damage, and stop at a refusal.
#[test]
fn a_document_that_claims_another_format_than_its_ledgers_counts_as_damaged() {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(2);
    damage(&files_under(&ledger.folder().join("manifests"))[0], DAMAGES[3]);
    let oldest = wait(ledger.checkpoint_store.checkpoints()).unwrap()[0];
    let error = wait(ledger.checkpoint_store.manifest(oldest)).unwrap_err();
    assert!(error.is_damage(), "{error}");
}

#[test]
fn a_corrupt_old_part_hides_no_other_results_and_keeps_no_other_garbage() {
    let mut ledger = Ledger::in_folder(1, 3);
    ledger.run(12);
    ledger.merge(ShardId(0));
    ledger.run(3);
    let (store, parts) = (&ledger.checkpoint_store, files_under(&ledger.folder().join("parts")));
    damage(&parts[5], DAMAGES[2]);
    damage(&files_under(&ledger.folder().join("copies/parts"))[5], DAMAGES[2]);

    assert_eq!(wait(store.results_from(PARTITION, 0)).unwrap()[0].first, 0);
    let lost = wait(store.results_from(PARTITION, 5 * RESULTS_PER_CHECKPOINT)).unwrap_err();
    assert!(lost.to_string().contains(parts[5].to_str().unwrap()), "{lost}");

    ledger.compact_and_collect(PATIENT);
    assert!(!parts[4].exists() && parts[5].exists() && !parts[6].exists());
    ledger.assert_kept_checkpoints_restore();
}

/// Nobody writes it again.
#[test]
fn a_corrupt_count_of_a_removed_shards_results_stops_no_collection() {
    let mut ledger = Ledger::in_folder(2, 4);
    reconfigure(&mut ledger, proposal(1, TABLES));
    ledger.run(3);
    fs::create_dir(ledger.folder().join("released")).unwrap();
    fs::write(ledger.folder().join("released/1.json"), "{").unwrap();
    ledger.compact_and_collect(PATIENT);
}

#[test]
fn a_patrol_puts_back_the_identities_without_which_no_node_starts() {
    let mut ledger = Ledger::in_folder(2, 5);
    let epoch = reconfigure(&mut ledger, proposal(1, TABLES));
    let store = &ledger.checkpoint_store;
    wait(store.identity()).unwrap();
    let own = wait(store.newest_manifest()).unwrap().lineage.stamp(epoch);
    let patrol = || wait(store.patrol(0..SLOTS).step(own, |all_bytes| all_bytes)).unwrap();
    for name in ["ledger.json", "configurations/0000000001.proposal.json"] {
        let file = ledger.folder().join(name);
        for how in DAMAGES {
            let original = damage(&file, how);
            patrol();
            assert_eq!(fs::read(&file).unwrap(), original);
        }
        fs::remove_file(&file).unwrap();
        patrol();
        assert!(file.exists());
    }
}

#[test]
fn a_new_case_never_inherits_the_finding_of_a_lost_one() {
    let ledger = Ledger::in_folder(1, 6);
    let store = &ledger.checkpoint_store;
    let call = |position| CallId { epoch: Epoch(1), position, kind: CallKind::Apply };
    wait(store.close_case(wait(store.open_case(call(0))).unwrap(), Finding::Poison)).unwrap();
    fs::remove_file(ledger.folder().join("poison/0000000000.case.json")).unwrap();
    fs::remove_file(ledger.folder().join("copies/poison/0000000000.case.json")).unwrap();
    assert!(wait(store.open_case(call(1))).is_err());
    assert_eq!(wait(store.cases(&[])).unwrap(), []);
}

/// Rewrites a document as a release with that format would have written it.
fn rewrite_in_format(file: &Path, version: u64) {
    let text = fs::read_to_string(file).unwrap();
    let content = text.split_once(r#""content":"#).unwrap().1.strip_suffix('}').unwrap();
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(content.as_bytes(), version - 2);
    let document = format!(r#"{{"version":{version},"checksum":{checksum},"content":{content}}}"#);
    fs::write(file, document).unwrap();
}

const IDENTITIES: [&str; 2] = ["ledger.json", "configurations/0000000001.proposal.json"];

#[test]
fn what_a_later_release_wrote_is_refused_and_never_mended() {
    let mut ledger = Ledger::in_folder(2, 7);
    let epoch = reconfigure(&mut ledger, proposal(1, TABLES));
    let store = &ledger.checkpoint_store;
    wait(store.raise_format(1, store.format())).unwrap();
    let own = wait(store.newest_manifest()).unwrap().lineage.stamp(epoch);
    let identities = IDENTITIES.map(|name| ledger.folder().join(name));
    for file in identities.into_iter().chain([last_in(&ledger, "manifests")]) {
        let original = fs::read(&file).unwrap();
        rewrite_in_format(&file, u64::from(ledgerline_release::Formats::own().newest.0) + 1);
        let later = fs::read(&file).unwrap();
        let error =
            wait(store.identity()).and_then(|_| wait(store.current_identity())).unwrap_err();
        assert!(!error.is_damage() && error.to_string().contains("a later release"), "{error}");
        let _ = wait(store.raise_format(1, store.format()));
        let _ = wait(store.patrol(0..SLOTS).step(own, |all_bytes| all_bytes));
        assert_eq!(fs::read(&file).unwrap(), later);
        fs::write(&file, original).unwrap();
    }
}

#[test]
fn an_earlier_format_is_raised_for_good_and_nothing_else_changes() {
    let mut ledger = Ledger::in_folder(2, 8);
    let epoch = reconfigure(&mut ledger, proposal(1, TABLES));
    let store = &ledger.checkpoint_store;
    let files = IDENTITIES.map(|name| ledger.folder().join(name));
    let read = || files.clone().map(|file| fs::read_to_string(file).unwrap());
    let raised = read();
    assert!(raised.iter().all(|text| !text.starts_with(r#"{"version":2,"#)));
    files.iter().for_each(|file| rewrite_in_format(file, 2));
    wait(store.all_identities()).unwrap();

    wait(store.raise_format(1, store.format())).unwrap();
    assert_eq!(read(), raised);
    let own = wait(store.newest_manifest()).unwrap().lineage.stamp(epoch);
    for file in &files {
        damage(file, DAMAGES[0]);
        wait(store.patrol(0..SLOTS).step(own, |all_bytes| all_bytes)).unwrap();
    }
    assert_eq!(read(), raised);
}

#[test]
fn a_first_lease_survives_a_raise_of_the_format_at_the_same_time() {
    for seed in 0..5 {
        let ledger = Ledger::in_folder(1, seed);
        rewrite_in_format(&ledger.folder().join("ledger.json"), 2);
        let [follower, node] = [(); 2].map(|()| open_folder(ledger.folder()));
        let raise = node.raise_format(0, node.format());
        wait(futures::future::try_join(raise, follower.note_lease())).unwrap();
        assert!(wait(node.has_had_lease()).unwrap());
        assert_eq!(wait(node.recorded_format()).unwrap(), node.format());
    }
}

#[test]
fn whoever_overwrites_the_identity_from_an_old_read_puts_back_what_the_other_wrote() {
    let ledger = Ledger::in_folder(1, 9);
    let (store, file) = (&ledger.checkpoint_store, ledger.folder().join("ledger.json"));
    let (format, without_lease) = (store.format(), fs::read(&file).unwrap());
    wait(store.note_lease()).unwrap();
    let with_both = fs::read(&file).unwrap();

    fs::write(&file, without_lease).unwrap();
    wait(store.finish_upgrade(0, format)).unwrap();
    assert_eq!(fs::read(&file).unwrap(), with_both);

    rewrite_in_format(&file, 2);
    wait(store.note_lease()).unwrap();
    assert_eq!(fs::read(&file).unwrap(), with_both);
}

#[test]
fn the_next_checkpoint_makes_lost_manifests_again_as_they_were() {
    let mut ledger = Ledger::in_folder(2, 1);
    let steps: [fn(&mut Ledger); 2] =
        [|ledger| ledger.run(2), |ledger| _ = reconfigure(ledger, proposal(3, TABLES))];
    for (step, count) in steps.into_iter().flat_map(|step| [(step, 1), (step, 2)]) {
        step(&mut ledger);
        ledger.compact_and_collect(PATIENT);
        let lose = |_| {
            let file = last_in(&ledger, "manifests");
            let original = fs::read(&file).unwrap();
            fs::remove_file(&file).unwrap();
            (file, original)
        };
        let lost = Vec::from_iter((0..count).map(lose));
        ledger.run(1);
        lost.iter().for_each(|(file, original)| assert_eq!(fs::read(file).unwrap(), *original));
        ledger.assert_kept_checkpoints_restore();
    }
}

#[test]
fn a_node_that_starts_finds_the_configuration_whose_first_manifest_is_lost() {
    let mut ledger = Ledger::in_folder(2, 1);
    ledger.run(1);
    reconfigure(&mut ledger, proposal(3, TABLES));
    // The checkpoint after it lacks a part, and must stay incomplete.
    let (shard, part) = ledger.parts(&Changes::new()).remove(0);
    wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap();
    fs::remove_file(last_in(&ledger, "manifests")).unwrap();
    assert_eq!(wait(open_folder(ledger.folder()).identity_to_run()).unwrap().layout.shards, 3);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_manifest_that_is_being_discarded_after_a_disagreement_is_not_made_again() {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(1);
    let (store, trusted) = (ledger.checkpoint_store.clone(), ledger.newest());
    ledger.run(1);
    wait(store.halt_and_dispute("replicas disagree", trusted)).unwrap();
    fs::remove_file(ledger.folder().join("HALTED")).unwrap();
    fs::remove_file(last_in(&ledger, "manifests")).unwrap();
    assert_eq!(wait(store.mend_manifests()).unwrap().epoch(), trusted);
}

#[test]
fn accepting_changed_results_covers_the_checkpoints_in_doubt_and_ends_only_their_halt() {
    for is_log_in_doubt in [false, true] {
        let mut ledger = Ledger::in_folder(1, 1);
        ledger.run(1);
        let (store, trusted) = (ledger.checkpoint_store.clone(), ledger.newest());
        ledger.run(1);
        if is_log_in_doubt {
            wait(store.halt_for_order_log("a lane is short", None)).unwrap();
        }
        wait(store.halt_and_dispute("replicas disagree", trusted)).unwrap();
        ledgerline_checkpoints::block_on(store.accept_changed_results(&[])).unwrap();
        assert_eq!(wait(store.histories()).unwrap().reruns[0].after, trusted);
        assert_eq!(wait(store.check_no_halt_marker()).is_err(), is_log_in_doubt);
    }
}
