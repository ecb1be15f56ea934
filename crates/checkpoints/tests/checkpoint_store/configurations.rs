//! Reconfigurations of the layout and of the tables, as the checkpoint store sees them.

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{Proposal, Verdict};
use ledgerline_protocol::{Epoch, LaneId, LaneState, Mark, Marks, ShardId, TopicOffset};

use crate::ledger::{
    Changes, IMPATIENT, Ledger, PARTITION, files_under, identity, key, open_folder, wait,
};

pub fn proposal(shards: u16, tables: &[&str]) -> Proposal {
    let tables = tables.iter().map(|&name| name.to_owned()).collect();
    Proposal {
        indexes: Vec::new(),
        checked: None,
        identity: identity(1, shards),
        tables,
        expiring: Vec::new(),
        starts: Vec::new(),
        replacements: Vec::new(),
    }
}

/// Ends the running configuration at the next checkpoint, and returns that.
pub fn reconfigure(ledger: &mut Ledger, proposal: Proposal) -> Epoch {
    let running = wait(ledger.checkpoint_store.newest_manifest()).unwrap().configuration;
    let proposal = wait(ledger.checkpoint_store.propose(running, proposal)).unwrap();
    wait(ledger.checkpoint_store.decide(proposal.configuration(), Verdict::Approved)).unwrap();
    ledger.ends_configuration = true;
    ledger.run(1);
    (ledger.ends_configuration, ledger.layout) = (false, proposal.identity.layout.clone());
    assert_eq!(wait(ledger.checkpoint_store.current_identity()).unwrap(), proposal.identity);
    ledger.newest()
}

pub const TABLES: &[&str] = &["accounts", "history"];

#[test]
fn a_configuration_has_one_successor_and_a_verdict_is_final() {
    let mut ledger = Ledger::in_folder(2, 1);
    let checkpoint_store = ledger.checkpoint_store.clone();
    let first = wait(checkpoint_store.propose(0, proposal(3, TABLES))).unwrap();
    assert_eq!(wait(checkpoint_store.propose(0, proposal(4, TABLES))).unwrap(), first);

    assert_eq!(wait(checkpoint_store.decide(1, Verdict::Cancelled)).unwrap(), Verdict::Cancelled);
    assert_eq!(wait(checkpoint_store.decide(1, Verdict::Approved)).unwrap(), Verdict::Cancelled);
    assert_eq!(wait(checkpoint_store.proposal_after(0)).unwrap(), None);

    reconfigure(&mut ledger, proposal(4, TABLES));
    assert_eq!(wait(checkpoint_store.decide(2, Verdict::Cancelled)).unwrap(), Verdict::Approved);
    let late = wait(checkpoint_store.propose(0, proposal(5, TABLES))).unwrap();
    assert_eq!((late.configuration(), late.identity.layout.shards), (2, 4));
}

#[test]
fn an_impossible_layout_is_never_proposed_approved_or_begun() {
    let mut ledger = Ledger::in_folder(2, 1);
    let checkpoint_store = ledger.checkpoint_store.clone();
    let mut impossible = proposal(3, TABLES);
    impossible.identity.layout.moved = vec![(PARTITION, LaneId(9))];
    assert!(wait(checkpoint_store.propose(0, impossible.clone())).is_err());
    assert_eq!(wait(checkpoint_store.proposal_after(0)).unwrap(), None);

    // An earlier release may have left such a proposal, even an approved one.
    let folder = std::path::Path::new(checkpoint_store.url()).join("configurations");
    std::fs::create_dir_all(&folder).unwrap();
    let plant = |name: &str, content: String| {
        let checksum = xxhash_rust::xxh3::xxh3_64(content.as_bytes());
        let document = format!(r#"{{"version":2,"checksum":{checksum},"content":{content}}}"#);
        std::fs::write(folder.join(name), document).unwrap();
    };
    for number in [1, 2] {
        impossible.identity.configuration.number = number;
        plant(&format!("{number:010}.proposal.json"), serde_json::to_string(&impossible).unwrap());
    }
    assert_eq!(wait(checkpoint_store.decide(1, Verdict::Approved)).unwrap(), Verdict::Cancelled);
    plant("0000000002.verdict.json", r#""approved""#.into());
    assert_eq!(wait(checkpoint_store.proposal_after(0)).unwrap(), None);
    reconfigure(&mut ledger, proposal(4, TABLES));
}

#[test]
fn no_configuration_begins_without_approval() {
    let mut ledger = Ledger::in_folder(1, 2);
    wait(ledger.checkpoint_store.propose(0, proposal(3, TABLES))).unwrap();
    ledger.ends_configuration = true;
    let (shard, part) = ledger.parts(&Changes::new()).remove(0);
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).is_err());
    assert_eq!(wait(ledger.checkpoint_store.checkpoints()).unwrap(), [Epoch(0)]);
}

#[test]
fn any_slots_restore_and_garbage_goes_across_many_layouts() {
    let mut ledger = Ledger::in_folder(4, 3);
    let mut last_reconfiguration = Epoch(0);
    for (shards, checkpoints) in [(8, 3), (3, 1), (1, 11), (7, 0), (4, 30)] {
        let before = ledger.newest();
        last_reconfiguration = reconfigure(&mut ledger, proposal(shards, TABLES));
        for _ in 0..checkpoints {
            ledger.run(1);
            ledger.compact_and_collect(IMPATIENT);
            ledger.assert_kept_checkpoints_restore();
        }
        for slots in ledger.layout.all_shards().map(|shard| ledger.layout.slots_of(shard)) {
            ledger.assert_restores(slots, Some(before), ledger.newest());
        }
    }
    for file in files_under(ledger.folder()) {
        let name = file.file_name().unwrap().to_string_lossy();
        let epoch = name.split_once('_').and_then(|(epoch, _)| epoch.parse().ok()).map(Epoch);
        assert!(epoch.is_none_or(|epoch| epoch > last_reconfiguration), "{name} is left over");
    }
}

#[test]
fn an_added_table_starts_empty_and_is_kept_like_the_others() {
    let mut ledger = Ledger::in_folder(2, 4);
    ledger.run(2);
    let before = ledger.newest();
    reconfigure(&mut ledger, proposal(2, &["accounts", "history", "added"]));
    for number in 0..20 {
        ledger.assert_kept_checkpoints_restore();
        ledger.checkpoint(Changes::from([(key(2, number), Some(vec![1]))]));
        ledger.compact_and_collect(IMPATIENT);
        ledger.assert_restores(0..SLOTS, Some(before), ledger.newest());
    }
}

#[test]
fn a_late_part_of_the_configuration_before_is_still_compared() {
    let mut ledger = Ledger::in_folder(2, 5);
    let (shard, wrong) = ledger.parts(&Changes::new()).remove(1);
    reconfigure(&mut ledger, proposal(1, TABLES));
    let error = wait(ledger.checkpoint_store.upload_part(shard, &wrong)).unwrap_err();
    assert!(error.to_string().contains("disagree"), "{error}");
}

#[test]
fn a_publisher_that_catches_up_gets_the_results_of_many_small_checkpoints_at_once() {
    let mut ledger = Ledger::in_folder(1, 7);
    ledger.run(12);
    let first = wait(ledger.checkpoint_store.results_from(PARTITION, 0)).unwrap().pop().unwrap();
    let rest = ledger.checkpoint_store.results_after(PARTITION, first.end(), Some(first.epoch));
    let end = wait(rest).unwrap().iter().fold(first.end(), |next, results| {
        assert_eq!(results.first, next);
        results.end()
    });
    assert_eq!(end, ledger.result_count());
}

#[test]
fn results_of_an_earlier_layout_stay_until_their_new_sequencer_releases_them() {
    let mut ledger = Ledger::in_folder(1, 6);
    reconfigure(&mut ledger, proposal(2, TABLES));
    ledger.run(12);
    ledger.layout.all_shards().for_each(|shard| _ = ledger.merge(shard));
    ledger.run(2);
    let (collector, sequencer) = (open_folder(ledger.folder()), open_folder(ledger.folder()));
    wait(collector.collect_garbage(ShardId(0), IMPATIENT)).unwrap();
    assert_eq!(wait(sequencer.results_from(PARTITION, 0)).unwrap()[0].first, 0);

    sequencer.release_results(PARTITION, ledger.result_count());
    wait(sequencer.collect_garbage(ShardId(1), IMPATIENT)).unwrap();
    wait(collector.collect_garbage(ShardId(0), IMPATIENT)).unwrap();
    assert!(wait(sequencer.results_from(PARTITION, 0)).unwrap_err().is_missing());
}

#[test]
fn a_lane_that_is_dealt_a_partition_finds_its_newest_marks() {
    let dir = tempfile::tempdir().unwrap();
    let lane = |lane, dealt_in| {
        let mut state = LaneState { dealt_in, ..LaneState::empty(LaneId(lane)) };
        state.source_mut(PARTITION);
        state
    };
    let mut newest = Vec::new();
    for (state, count) in [(lane(1, 0), 5), (lane(0, 1), 7), (lane(1, 2), 9)] {
        let store = open_folder(dir.path());
        assert_eq!(wait(store.load_marks(&state)).unwrap(), newest);
        let place = TopicOffset { offset: count, leader_epoch: None };
        let mark = Mark { count, place, ..Mark::default() };
        newest = vec![(PARTITION, Marks { newest: mark, settled: mark })];
        store.note_marks(&state, PARTITION, newest[0].1);
        wait(store.save_marks()).unwrap();
    }
}
