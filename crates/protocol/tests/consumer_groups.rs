//! What lane 0 keeps of consumer groups.

use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::topics::GroupVerdict::{Fenced, Full, Written};
use ledgerline_protocol::topics::*;
use ledgerline_protocol::{Checkpoint, Epoch, Layout};

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
struct Lane {
    groups: ConsumerGroups,
    epoch: Epoch,
    time: LedgerTime,
    writes: u64,
}

impl Lane {
    /// A commit that is first sent now.
    fn commit(&mut self, group: &str, offset: i64, note_bytes: usize) -> GroupRequest {
        let committed = Committed { offset, leader_epoch: -1, metadata: "x".repeat(note_bytes) };
        let offsets = [(PartitionId { topic: 1, index: 2 }, committed)].into();
        let write = GroupWrite { generation: 0, offsets, next: None };
        self.writes += 1;
        GroupRequest::Write { group: group.into(), id: self.writes, after: self.epoch, write }
    }

    fn order(&mut self, request: &GroupRequest) -> GroupVerdict {
        self.epoch = self.epoch.next();
        match self.groups.handle(request, (self.epoch, self.time)) {
            GroupAnswer::Write(verdict) => verdict,
            other => panic!("{other:?}"),
        }
    }

    fn write(&mut self, group: &str, offset: i64, note_bytes: usize) -> GroupVerdict {
        let commit = self.commit(group, offset, note_bytes);
        self.order(&commit)
    }

    fn offset(&mut self, group: &str) -> Option<i64> {
        match self.groups.handle(&GroupRequest::Read(group.into()), (self.epoch, self.time)) {
            GroupAnswer::Read(record) => record.offsets.values().next().map(|it| it.offset),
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
