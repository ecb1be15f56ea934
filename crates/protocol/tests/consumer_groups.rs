//! What lane 0 keeps of consumer groups.

use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::topics::GroupVerdict::{Fenced, Full, Written};
use ledgerline_protocol::topics::*;
use ledgerline_protocol::{Checkpoint, Epoch, Layout};
use ledgerline_release::Format;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
struct Lane {
    groups: ConsumerGroups,
    epoch: Epoch,
    time: LedgerTime,
    writes: u64,
    is_before_upgrade: bool,
}

impl Lane {
    fn format(&self) -> Format {
        if self.is_before_upgrade { Format::FIRST } else { Format::NINTH }
    }

    fn delete(&mut self, group: &str) {
        let deletion = self.edited(group, |write| write.removal = Some(Removal::Group));
        assert_eq!(self.order(&deletion), Written);
    }

    /// A commit that is first sent now.
    fn commit(&mut self, group: &str, offset: i64, note_bytes: usize) -> GroupRequest {
        let committed = Committed { offset, leader_epoch: -1, metadata: "x".repeat(note_bytes) };
        let offsets = [(PartitionId { topic: 1, index: 2 }, committed)].into();
        let write = GroupWrite { offsets, ..GroupWrite::default() };
        self.writes += 1;
        GroupRequest::Write { group: group.into(), id: self.writes, after: self.epoch, write }
    }

    fn order(&mut self, request: &GroupRequest) -> GroupVerdict {
        self.epoch = self.epoch.next();
        match self.groups.handle(request, (self.epoch, self.time), self.format()) {
            GroupAnswer::Write(verdict) => verdict,
            other => panic!("{other:?}"),
        }
    }

    fn write(&mut self, group: &str, offset: i64, note_bytes: usize) -> GroupVerdict {
        let commit = self.commit(group, offset, note_bytes);
        self.order(&commit)
    }

    fn edited(&mut self, group: &str, edit: impl FnOnce(&mut GroupWrite)) -> GroupRequest {
        let mut request = self.commit(group, 1, 0);
        let GroupRequest::Write { write, .. } = &mut request else { unreachable!() };
        edit(write);
        request
    }

    fn epochs(&mut self, group: &str) -> GroupEpochs {
        match self.groups.handle(
            &GroupRequest::Read(group.into()),
            (self.epoch, self.time),
            self.format(),
        ) {
            GroupAnswer::Read(_, epochs) => epochs,
            other => panic!("{other:?}"),
        }
    }

    fn offset(&mut self, group: &str) -> Option<i64> {
        match self.groups.handle(
            &GroupRequest::Read(group.into()),
            (self.epoch, self.time),
            self.format(),
        ) {
            GroupAnswer::Read(record, _) => record.offsets.values().next().map(|it| it.offset),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_late_copy_of_a_commit_never_undoes_a_newer_one() {
    let mut lane = Lane::default();
    let (first, abandoned) = (lane.commit("audit", 1, 0), lane.commit("audit", 2, 0));
    assert_eq!([lane.order(&first), lane.order(&first), lane.write("audit", 3, 0)], [Written; 3]);
    assert_eq!([lane.order(&first), lane.order(&abandoned)], [Fenced; 2]);
    assert_eq!(lane.offset("audit"), Some(3));
}

#[test]
fn a_commit_of_an_earlier_generation_is_fenced() {
    let mut lane = Lane::default();
    let mut advance = lane.commit("audit", 1, 0);
    let GroupRequest::Write { write, .. } = &mut advance else { unreachable!() };
    write.next = Some(Membership { generation: 1, ..Membership::default() });
    assert_eq!([lane.order(&advance), lane.order(&advance)], [Written; 2]);
    assert_eq!((lane.write("audit", 2, 0), lane.offset("audit")), (Fenced, Some(1)));
}

#[test]
fn a_step_back_is_stored_until_the_next_generation() {
    let mut lane = Lane::default();
    let step_back = lane.edited("audit", |write| write.steps_back = true);
    assert_eq!([lane.order(&step_back), lane.write("audit", 2, 0)], [Written; 2]);
    lane.groups = serde_json::from_value(serde_json::to_value(&lane.groups).unwrap()).unwrap();
    let GroupEpochs { written, stepped_back, .. } = lane.epochs("audit");
    assert_eq!((written, stepped_back), (Some(Epoch(2)), Some(Epoch(1))));
    let next = Membership { generation: 1, ..Membership::default() };
    let advance = lane.edited("audit", |write| write.next = Some(next));
    assert_eq!((lane.order(&advance), lane.epochs("audit").stepped_back), (Written, None));
}

#[test]
fn a_deletion_frees_its_room_and_late_copies_neither_undo_nor_repeat_it() {
    let mut lane = Lane::default();
    let commit = lane.commit("job", 1, 900_000);
    assert_eq!((lane.order(&commit), lane.groups.used_percent()), (Written, 14));
    let deletion = lane.edited("job", |write| write.removal = Some(Removal::Group));
    assert_eq!([lane.order(&deletion), lane.order(&deletion)], [Written; 2]);
    assert_eq!((lane.order(&commit), lane.epochs("job").written), (Fenced, None));
    let listed = lane.groups.handle(&GroupRequest::List, (lane.epoch, lane.time), lane.format());
    assert_eq!((listed, lane.groups.used_percent()), (GroupAnswer::List(Vec::new()), 0));
    assert_eq!([lane.write("job", 2, 0), lane.order(&deletion)], [Written, Fenced]);
    assert_eq!(lane.offset("job"), Some(2));
}

#[test]
fn a_deletion_fences_no_other_groups_first_write_once_the_upgrade_is_finished() {
    for (is_before_upgrade, verdict) in [(true, Fenced), (false, Written)] {
        let mut lane = Lane { is_before_upgrade, ..Lane::default() };
        lane.write("old", 1, 0);
        let first = lane.commit("new", 1, 0);
        lane.delete("old");
        assert_eq!(lane.order(&first), verdict);
    }
}

#[test]
fn a_deleted_group_stays_deleted_however_many_follow_and_however_late_a_copy_comes() {
    let stored_bytes = |lane: &Lane| serde_json::to_vec(&lane.groups).unwrap().len();
    let mut lane = Lane::default();
    let commits = Vec::from_iter((0..2000).map(|number| {
        let name = format!("job-{number}");
        let commit = lane.commit(&name, 1, 0);
        assert_eq!(lane.order(&commit), Written);
        lane.delete(&name);
        commit
    }));
    assert!(stored_bytes(&lane) < 1 << 19);
    for wait in [Duration::ZERO, DAY] {
        lane.time = lane.time.plus(wait);
        assert!(commits.iter().all(|commit| lane.order(commit) == Fenced));
    }
    assert!(stored_bytes(&lane) < 200);
}

#[test]
fn the_requests_that_earlier_releases_logged_replay() {
    let write = [1, 1, b'g', 9, 0, 0, 1, 1, 2, 14, 1, 0, 0];
    let mut lane = Lane::default();
    assert_eq!(lane.order(&postcard::from_bytes(&write).unwrap()), Written);
    assert_eq!(postcard::from_bytes(&[2]), Ok(GroupRequest::List));
    let stored = r#"{"g":{"record":{"membership":{"generation":0,"protocol_type":"","members":{}},
        "offsets":[[1,2,7,-1,""]]},"write":9,"epoch":1,"time":0}}"#;
    assert_eq!(serde_json::to_string(&lane.groups).unwrap(), stored.replace(['\n', ' '], ""));
}

#[test]
fn new_groups_cannot_crowd_out_those_that_exist_and_idle_ones_make_room_after_a_week() {
    let mut lane = Lane::default();
    assert_eq!([lane.write("audit", 1, 0), lane.write("huge", 1, 2 << 20)], [Written, Full]);
    let made = (0..1000).take_while(|it| lane.write(&it.to_string(), 1, 100_000) == Written);
    assert_eq!(made.count(), 62);
    lane.time = lane.time.plus(6 * DAY);
    assert_eq!([lane.write("audit", 2, 200_000), lane.write("new", 1, 100_000)], [Written, Full]);
    lane.time = lane.time.plus(DAY);
    assert_eq!(lane.write("new", 1, 100_000), Written);
    assert_eq!([lane.offset("audit"), lane.offset("0")], [Some(2), None]);
}

#[test]
fn groups_outlast_a_manifest_and_a_change_of_lanes() {
    let mut lane = Lane::default();
    assert_eq!(lane.write("audit \"é\"", 7, 3), Written);
    let [before, after] = [4, 2].map(|lanes| Layout { lanes, ..Layout::default() });
    let mut checkpoint = Checkpoint::genesis(&before, []);
    checkpoint.lanes[0].consumer_groups = lane.groups.clone();
    checkpoint.deal_lanes(&before, &after, 1);
    let read: Checkpoint =
        serde_json::from_slice(&serde_json::to_vec(&checkpoint).unwrap()).unwrap();
    assert_eq!(read.lanes[0].consumer_groups, lane.groups);
}

#[test]
fn restored_groups_leave_as_little_room_as_before() {
    let mut lane = Lane::default();
    while lane.write(&lane.writes.to_string(), 1, 100_000) == Written {}
    let saved = serde_json::to_value(&lane.groups).unwrap();
    assert_eq!(saved["0"].as_object().unwrap().len(), 4, "no size is stored");
    lane.groups = serde_json::from_value(saved).unwrap();
    assert_eq!([lane.write("new", 1, 100_000), lane.write("0", 2, 100_000)], [Full, Written]);
}
