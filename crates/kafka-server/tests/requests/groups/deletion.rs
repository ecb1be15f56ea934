//! Deleting groups and their offsets.

use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};

use super::*;

pub fn deletion() -> DeleteGroupsRequest {
    DeleteGroupsRequest::default().with_groups_names(vec![text(GROUP)])
}

fn delete(client: &mut Client) -> Result<(), ResponseError> {
    outcome(client.ask(2, &deletion()).results[0].error_code)
}

pub fn offset_deletion(topic: &str) -> OffsetDeleteRequest {
    let partitions = vec![OffsetDeleteRequestPartition::default()];
    let topic = OffsetDeleteRequestTopic::default().with_name(text(topic));
    let request = OffsetDeleteRequest::default().with_group_id(text(GROUP));
    request.with_topics(vec![topic.with_partitions(partitions)])
}

fn delete_offset(rig: &Rig, topic: &str) -> Result<(), ResponseError> {
    let response = rig.connect(coordinator(rig)).ask(0, &offset_deletion(topic));
    outcome(response.error_code)?;
    outcome(response.topics[0].partitions[0].error_code)
}

fn has_offsets(rig: &Rig) -> bool {
    !rig.connect(0).ask(7, &offsets_of(GROUP)).topics.is_empty()
}

#[test]
fn only_a_group_without_members_is_deleted_and_its_name_then_begins_anew() {
    let rig = Rig::new();
    let mut tool = rig.connect(coordinator(&rig));
    assert_eq!(delete(&mut tool), Err(GroupIdNotFound));
    let (mut first, _second) = pair(&rig);
    assert_eq!((first.commit(7), delete(&mut tool)), (Ok(()), Err(NonEmptyGroup)));
    rig.pass(11_000);
    rig.commit();
    assert_eq!([delete(&mut tool), delete(&mut tool)], [Ok(()), Err(GroupIdNotFound)]);
    assert_eq!((describe(&rig).0, has_offsets(&rig)), ("Dead".into(), false));
    assert_eq!(first.commit(8), Err(UnknownMemberId));
    pair(&rig);
}

#[test]
fn a_commit_that_comes_during_a_deletion_is_not_confirmed_and_then_deleted() {
    let rig = Rig::new();
    let [mut tool, mut reader] = [(); 2].map(|()| rig.connect(coordinator(&rig)));
    reader.ask(8, &commit(GROUP, "", -1, 7));
    tool.send(2, &deletion());
    tool.assert_waiting();
    reader.send(8, &commit(GROUP, "", -1, 8));
    assert_eq!(tool.receive::<DeleteGroupsResponse>().results[0].error_code, 0);
    let answer = reader.receive::<OffsetCommitResponse>();
    assert_eq!(outcome(answer.topics[0].partitions[0].error_code), Err(NotCoordinator));
    reader.ask(8, &commit(GROUP, "", -1, 8));
    assert_eq!(committed(&rig), 8);
}

#[test]
fn only_offsets_of_topics_that_no_member_reads_are_deleted() {
    let rig = Rig::new();
    assert_eq!(delete_offset(&rig, RESULTS), Err(GroupIdNotFound));
    let mut reader = Consumer::new(&rig);
    reader.instance = Some("reader");
    reader.client.send(9, &join_for_results("reader"));
    settle(&rig, &mut [&mut reader]);
    assert_eq!(reader.commit(7), Ok(()));
    assert_eq!(delete_offset(&rig, RESULTS), Err(GroupSubscribedToTopic));
    assert_eq!(delete_offset(&rig, "other"), Err(UnknownTopicOrPartition));
    assert_eq!((delete_offset(&rig, SOURCE), committed(&rig)), (Ok(()), 7));
    // It now subscribes to another topic.
    reader.join();
    settle(&rig, &mut [&mut reader]);
    assert_eq!((delete_offset(&rig, RESULTS), has_offsets(&rig)), (Ok(()), false));
}
