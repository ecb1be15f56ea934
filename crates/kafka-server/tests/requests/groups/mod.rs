//! Consumer groups.

mod commits;
pub mod deletion;

use bytes::Bytes;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::protocol::Encodable;
use ledgerline_protocol::topics::Membership;

use crate::rig::*;

pub const GROUP: &str = "audit";
/// A subscription of version 0 to the topic `t`.
const SUBSCRIPTION: &[u8] = b"\0\0\0\0\0\x01\0\x01t\xff\xff\xff\xff";

pub fn find(group: &str) -> FindCoordinatorRequest {
    FindCoordinatorRequest::default().with_key(text(group))
}

pub fn join(id: &str) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_name(text("range"));
    JoinGroupRequest::default()
        .with_group_id(text(GROUP))
        .with_member_id(text(id))
        .with_session_timeout_ms(10_000)
        .with_rebalance_timeout_ms(60_000)
        .with_protocol_type(text("consumer"))
        .with_protocols(vec![protocol.with_metadata(Bytes::from_static(SUBSCRIPTION))])
}

/// Each member is assigned its own id.
pub fn sync(joined: &JoinGroupResponse) -> SyncGroupRequest {
    let assignments = joined.members.iter().map(|member| {
        let assignment =
            SyncGroupRequestAssignment::default().with_member_id(member.member_id.clone());
        assignment.with_assignment(member.member_id.to_string().into())
    });
    let request = SyncGroupRequest::default()
        .with_group_id(text(GROUP))
        .with_assignments(assignments.collect());
    request.with_member_id(joined.member_id.clone()).with_generation_id(joined.generation_id)
}

pub fn commit(group: &str, id: &str, generation: i32, offset: i64) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(text(RESULTS))
        .with_partitions(vec![partition]);
    let request =
        OffsetCommitRequest::default().with_group_id(text(group)).with_topics(vec![topic]);
    request.with_member_id(text(id)).with_generation_id_or_member_epoch(generation)
}

pub fn offsets_of(group: &str) -> OffsetFetchRequest {
    OffsetFetchRequest::default().with_group_id(text(group)).with_topics(None)
}

pub fn coordinator(rig: &Rig) -> u16 {
    (rig.connect(0).ask(3, &find(GROUP)).node_id.0 / 10) as u16
}

fn committed(rig: &Rig) -> i64 {
    rig.connect(0).ask(7, &offsets_of(GROUP)).topics[0].partitions[0].committed_offset
}

fn describe(rig: &Rig) -> (String, usize) {
    let request = DescribeGroupsRequest::default().with_groups(vec![text(GROUP)]);
    let group = &rig.connect(coordinator(rig)).ask(5, &request).groups[0];
    (group.group_state.to_string(), group.members.len())
}

struct Consumer<'r> {
    client: Client<'r>,
    joined: JoinGroupResponse,
    instance: Option<&'static str>,
}

impl<'r> Consumer<'r> {
    fn new(rig: &'r Rig) -> Consumer<'r> {
        Consumer {
            client: rig.connect(coordinator(rig)),
            joined: Default::default(),
            instance: None,
        }
    }

    fn join(&mut self) {
        let request = join(&self.joined.member_id).with_group_instance_id(self.instance.map(text));
        self.client.send(9, &request);
    }

    fn heartbeat(&mut self) -> Result<(), ResponseError> {
        let request = HeartbeatRequest::default()
            .with_group_id(text(GROUP))
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance.map(text))
            .with_generation_id(self.joined.generation_id);
        outcome(self.client.ask(4, &request).error_code)
    }

    fn commit(&mut self, offset: i64) -> Result<(), ResponseError> {
        let request = commit(GROUP, &self.joined.member_id, self.joined.generation_id, offset);
        outcome(self.client.ask(8, &request).topics[0].partitions[0].error_code)
    }
}

/// Takes consumers that have all asked to join through to their assignments. Returns the generation.
fn settle(rig: &Rig, consumers: &mut [&mut Consumer]) -> i32 {
    rig.commit();
    rig.pass(400);
    consumers.iter_mut().for_each(|it| it.joined = it.client.receive());
    assert_eq!(consumers.iter().map(|it| it.joined.members.len()).sum::<usize>(), consumers.len());
    consumers.iter_mut().rev().for_each(|it| it.client.send(5, &sync(&it.joined)));
    for consumer in consumers.iter_mut() {
        let assignment = consumer.client.receive::<SyncGroupResponse>().assignment;
        assert_eq!(assignment, consumer.joined.member_id.as_bytes());
        assert_eq!(consumer.heartbeat(), Ok(()));
    }
    consumers[0].joined.generation_id
}

fn pair(rig: &Rig) -> (Consumer<'_>, Consumer<'_>) {
    let (mut first, mut second) = (Consumer::new(rig), Consumer::new(rig));
    second.instance = Some("second");
    [&mut first, &mut second].into_iter().for_each(Consumer::join);
    assert_eq!(settle(rig, &mut [&mut first, &mut second]), 1);
    (first, second)
}

#[test]
fn members_commit_before_a_rebalance_and_are_fenced_after_it() {
    let rig = Rig::new();
    assert_eq!(describe(&rig), ("Dead".into(), 0));
    let ((mut first, mut second), mut third) = (pair(&rig), Consumer::new(&rig));
    third.join();
    assert_eq!((first.heartbeat(), first.commit(5)), (Err(RebalanceInProgress), Ok(())));
    [&mut first, &mut second].into_iter().for_each(Consumer::join);
    // Nobody hears of a generation before it is durable.
    rig.pass(400);
    first.client.assert_waiting();
    assert_eq!(settle(&rig, &mut [&mut first, &mut second, &mut third]), 2);
    first.joined.generation_id = 1;
    assert_eq!(
        (first.commit(6), Consumer::new(&rig).commit(7)),
        (Err(IllegalGeneration), Err(UnknownMemberId))
    );
    assert_eq!((committed(&rig), describe(&rig)), (5, ("Stable".into(), 3)));
}

#[test]
fn pipelined_commits_share_writes_and_the_last_one_counts() {
    let rig = Rig::new();
    let mut client = rig.connect(coordinator(&rig));
    (0..50).for_each(|offset| client.send(8, &commit(GROUP, "", -1, 100 - offset)));
    rig.commit();
    client.assert_waiting();
    for _ in 0..50 {
        assert_eq!(client.receive::<OffsetCommitResponse>().topics[0].partitions[0].error_code, 0);
    }
    assert_eq!(rig.ledger.state.lock().now.epoch.0, 2);
    assert_eq!((committed(&rig), describe(&rig)), (51, ("Empty".into(), 0)));
}

#[test]
fn a_new_coordinator_lets_the_members_commit_so_that_nobody_is_rewound() {
    let rig = Rig::new();
    let ((mut first, mut second), old) = (pair(&rig), coordinator(&rig));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    assert_eq!(first.heartbeat(), Err(NotCoordinator));
    [&mut first, &mut second].into_iter().for_each(|it| it.client = rig.connect(coordinator(&rig)));
    assert_eq!([first.heartbeat(), first.commit(8), second.heartbeat()], [Ok(()); 3]);
    first.join();
    rig.pass(5000);
    assert_eq!((second.heartbeat(), second.commit(9)), (Err(RebalanceInProgress), Ok(())));
    first.client.assert_waiting();
    second.join();
    assert_eq!((settle(&rig, &mut [&mut first, &mut second]), committed(&rig)), (2, 9));
}

#[test]
fn a_new_coordinator_rebalances_for_a_member_that_lacks_its_assignment() {
    let rig = Rig::new();
    let ((mut first, mut second), old) = (pair(&rig), coordinator(&rig));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    [&mut first, &mut second].into_iter().for_each(|it| it.client = rig.connect(coordinator(&rig)));
    let synced = first.client.ask(5, &sync(&first.joined));
    assert_eq!([outcome(synced.error_code), second.heartbeat()], [Err(RebalanceInProgress); 2]);
}

#[test]
fn a_new_coordinator_keeps_a_static_member_that_has_restarted_and_fences_its_past() {
    let rig = Rig::new();
    let ((_first, mut replaced), old) = (pair(&rig), coordinator(&rig));
    let mut again = Consumer { instance: Some("second"), ..Consumer::new(&rig) };
    again.join();
    again.joined = again.client.receive();
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    again.client = rig.connect(coordinator(&rig));
    replaced.client = rig.connect(coordinator(&rig));
    assert_eq!([again.heartbeat(), again.commit(100)], [Ok(()); 2]);
    assert_eq!(replaced.heartbeat(), Err(FencedInstanceId));
    assert_eq!((replaced.commit(10), committed(&rig)), (Err(UnknownMemberId), 100));
}

/// A fenced consumer stops for good, and release 0.2 did not record a static member's new id.
#[test]
fn an_id_that_an_earlier_release_recorded_fences_nobody() {
    let rig = Rig::new();
    let ((_first, mut second), old) = (pair(&rig), coordinator(&rig));
    {
        let mut state = rig.ledger.state.lock();
        let members = &mut state.groups.get_mut(GROUP).unwrap().membership.members;
        let record = members.remove(second.joined.member_id.as_str()).unwrap();
        members.insert("test-00000000000000ff".into(), record);
    }
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    second.client = rig.connect(coordinator(&rig));
    assert_eq!(second.heartbeat(), Err(UnknownMemberId));
}

/// librdkafka forgets its id when its session ends, and then sends a commit that it had put off.
#[test]
fn a_static_member_that_has_forgotten_its_id_is_not_fenced() {
    let rig = Rig::new();
    let (_first, mut second) = pair(&rig);
    let request = commit(GROUP, "", 1, 5).with_group_instance_id(second.instance.map(text));
    let error = second.client.ask(8, &request).topics[0].partitions[0].error_code;
    assert_eq!(outcome(error), Err(UnknownMemberId));
}

fn join_for_results(instance: &str) -> JoinGroupRequest {
    let mut subscription = vec![0, 0];
    let topics = ConsumerProtocolSubscription::default().with_topics(vec![text(RESULTS)]);
    topics.encode(&mut subscription, 0).unwrap();
    let mut request = join("").with_group_instance_id(Some(text(instance)));
    request.protocols[0].metadata = subscription.into();
    request
}

/// The first round of a cooperative rebalance assigns a partition that moves to nobody.
#[test]
fn a_static_member_that_restarts_between_two_rounds_strands_no_partition() {
    let rig = Rig::new();
    let (mut leader, mut other) = (Consumer::new(&rig), Consumer::new(&rig));
    leader.client.send(9, &join_for_results("leader"));
    other.client.send(9, &join_for_results("other"));
    settle(&rig, &mut [&mut leader, &mut other]);
    assert_eq!(leader.joined.leader, leader.joined.member_id);
    let mut again = rig.connect(coordinator(&rig));
    again.send(9, &join_for_results("other"));
    assert_eq!(leader.heartbeat(), Err(RebalanceInProgress));
}

#[test]
fn a_static_leader_that_restarts_still_leads_and_misses_no_new_partition() {
    let (rig, request) = (Rig::new(), join_for_results("only"));
    let start = |version| {
        let mut client = rig.connect(coordinator(&rig));
        client.send(version, &request);
        rig.commit();
        rig.pass(400);
        let joined: JoinGroupResponse = client.receive();
        let all = TopicPartition::default()
            .with_topic(text(RESULTS))
            .with_partitions((0..PARTITIONS as i32).collect());
        let (mut sync, mut bytes) = (sync(&joined), vec![0, 0]);
        let assignment = ConsumerProtocolAssignment::default().with_assigned_partitions(vec![all]);
        assignment.encode(&mut bytes, 0).unwrap();
        sync.assignments.iter_mut().for_each(|own| own.assignment = bytes.clone().into());
        assert_eq!(client.ask(5, &sync).assignment, bytes);
        assert_eq!((&joined.leader, joined.members.len()), (&joined.member_id, 1));
        (joined.generation_id, joined.skip_assignment)
    };
    assert_eq!([start(9), start(9), start(5)], [(1, false), (1, true), (1, false)]);
    rig.ledger.edit_cluster(|cluster| cluster.topics[1].replicas.push(vec![0, 1]));
    assert_eq!(start(9), (2, false));
}

#[test]
fn a_coordinator_that_missed_a_generation_does_not_throw_its_members_out() {
    let rig = Rig::new();
    let (mut first, _second) = pair(&rig);
    rig.ledger.state.lock().groups.get_mut(GROUP).unwrap().membership.generation = 2;
    first.joined.generation_id = 2;
    assert_eq!([first.heartbeat(), first.commit(4)], [Ok(()); 2]);
}

#[test]
fn a_coordinator_that_was_replaced_unawares_confirms_no_commit() {
    let rig = Rig::new();
    let (mut first, _second) = pair(&rig);
    assert_eq!(first.commit(3), Ok(()));
    let elsewhere = Membership { generation: 2, ..Membership::default() };
    rig.ledger.state.lock().groups.get_mut(GROUP).unwrap().membership = elsewhere;
    assert_eq!([first.commit(4), first.commit(4)], [Err(NotCoordinator), Err(UnknownMemberId)]);
    assert_eq!(committed(&rig), 3);
}

#[test]
fn a_member_that_is_silent_or_will_not_join_or_has_hung_up_is_dropped() {
    let rig = Rig::new();
    let (mut first, mut second) = pair(&rig);
    rig.pass(9000);
    assert_eq!(first.heartbeat(), Ok(()));
    rig.pass(1000);
    assert_eq!(
        (first.heartbeat(), second.heartbeat()),
        (Err(RebalanceInProgress), Err(UnknownMemberId))
    );
    Consumer::new(&rig).join();
    let mut third = Consumer::new(&rig);
    third.join();
    for _ in 0..12 {
        assert_eq!(first.heartbeat(), Err(RebalanceInProgress));
        third.client.assert_waiting();
        rig.pass(5000);
    }
    assert_eq!((settle(&rig, &mut [&mut third]), first.heartbeat()), (2, Err(UnknownMemberId)));
}

#[test]
fn a_group_that_all_have_left_makes_no_later_coordinator_wait() {
    let rig = Rig::new();
    let (mut first, _second) = pair(&rig);
    let by_id = MemberIdentity::default().with_member_id(first.joined.member_id.clone());
    let by_instance = MemberIdentity::default().with_group_instance_id(Some(text("second")));
    let leavers = vec![by_id.clone(), by_instance, MemberIdentity::default()];
    let left = first
        .client
        .ask(5, &LeaveGroupRequest::default().with_group_id(text(GROUP)).with_members(leavers));
    assert_eq!(
        Vec::from_iter(left.members.iter().map(|it| outcome(it.error_code))),
        [Ok(()), Ok(()), Err(UnknownMemberId)]
    );
    let old = usize::from(coordinator(&rig));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[old].is_up = false);
    let mut third = Consumer::new(&rig);
    third.join();
    assert_eq!(settle(&rig, &mut [&mut third]), 3);
}

#[test]
fn a_static_member_restarts_without_a_rebalance_and_fences_its_past() {
    let rig = Rig::new();
    let (mut first, mut second) = pair(&rig);
    let mut again = Consumer { instance: Some("second"), ..Consumer::new(&rig) };
    again.join();
    again.joined = again.client.receive();
    assert_eq!(
        again.client.ask(5, &sync(&again.joined)).assignment,
        second.joined.member_id.as_bytes()
    );
    assert_eq!(
        [&mut first, &mut again, &mut second].map(Consumer::heartbeat),
        [Ok(()), Ok(()), Err(FencedInstanceId)]
    );
}

#[test]
fn a_joiner_that_does_not_fit_is_refused_and_disturbs_nobody() {
    let rig = Rig::with(|settings| settings.memory_bytes = 16 << 20);
    let (mut first, _second) = pair(&rig);
    let (mut other, mut huge) = (join(""), join(""));
    other.protocols[0].name = text("sticky");
    huge.protocols[0].metadata = vec![0; 800_000].into();
    let cases = [
        (other, InconsistentGroupProtocol),
        (join("").with_protocol_type(text("connect")), InconsistentGroupProtocol),
        (join("").with_session_timeout_ms(0), InvalidSessionTimeout),
        (join("").with_group_id(text("")), InvalidGroupId),
        (join("nobody"), UnknownMemberId),
        (huge, CoordinatorNotAvailable),
    ];
    for (request, error) in cases {
        assert_eq!(outcome(rig.connect(coordinator(&rig)).ask(9, &request).error_code), Err(error));
    }
    assert_eq!(first.heartbeat(), Ok(()));
}

#[test]
fn a_new_coordinator_lets_no_joiner_with_another_assignor_evict_the_members() {
    let rig = Rig::new();
    let ((mut first, mut second), old) = (pair(&rig), coordinator(&rig));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    [&mut first, &mut second]
        .into_iter()
        .for_each(|own| own.client = rig.connect(coordinator(&rig)));
    let (mut newcomer, mut request) = (rig.connect(coordinator(&rig)), join(""));
    request.protocols[0].name = text("sticky");
    newcomer.send(9, &request);
    [&mut first, &mut second].into_iter().for_each(Consumer::join);
    let refusal = newcomer.receive::<JoinGroupResponse>().error_code;
    assert_eq!(outcome(refusal), Err(InconsistentGroupProtocol));
    assert_eq!(settle(&rig, &mut [&mut first, &mut second]), 2);
}

fn stored_members(rig: &Rig) -> usize {
    rig.ledger.state.lock().groups[GROUP].membership.members.len()
}

#[test]
fn members_that_die_with_their_coordinator_leave_though_nobody_asks_for_their_group() {
    let rig = Rig::new();
    let (_, old) = (pair(&rig), coordinator(&rig));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[usize::from(old)].is_up = false);
    for (seconds, expected) in [(20, 2), (10, 0)] {
        (0..seconds).for_each(|_| _ = (rig.pass(1000), rig.commit()));
        assert_eq!(stored_members(&rig), expected);
    }
}

#[test]
fn a_node_that_is_cut_off_from_a_coordinator_evicts_none_of_its_members() {
    let rig = Rig::new();
    let ((mut first, mut second), coordinator) = (pair(&rig), coordinator(&rig));
    rig.ledger.state.lock().cut_off = Some(coordinator);
    for _ in 0..100 {
        rig.pass(1000);
        rig.commit();
        assert_eq!([first.heartbeat(), second.heartbeat()], [Ok(()); 2]);
    }
    assert_eq!((first.commit(1), stored_members(&rig)), (Ok(()), 2));
}

/// A consumer that hears `GROUP_MAX_SIZE_REACHED` stops for good.
#[test]
fn a_full_group_turns_away_only_its_newcomer() {
    let rig = Rig::new();
    let ((mut first, mut second), mut third) = (pair(&rig), Consumer::new(&rig));
    rig.ledger.state.lock().most_group_entries = Some(2);
    [&mut third, &mut first, &mut second].into_iter().for_each(Consumer::join);
    let answers = [&mut first, &mut second, &mut third]
        .map(|consumer| outcome(consumer.client.receive::<JoinGroupResponse>().error_code));
    assert_eq!(answers, [Err(NotCoordinator), Err(NotCoordinator), Err(GroupMaxSizeReached)]);
    [&mut first, &mut second].into_iter().for_each(Consumer::join);
    assert_eq!(settle(&rig, &mut [&mut first, &mut second]), 2);
}

#[test]
fn a_commit_that_finds_no_room_turns_no_member_away() {
    let rig = Rig::new();
    let (mut first, mut second) = pair(&rig);
    rig.ledger.state.lock().most_group_entries = Some(2);
    first.join();
    assert_eq!(second.commit(1), Err(InvalidCommitOffsetSize));
    let answer = first.client.receive::<JoinGroupResponse>();
    assert_eq!(outcome(answer.error_code), Err(NotCoordinator));
}

#[test]
fn a_static_member_that_restarts_keeps_its_place_in_a_full_group() {
    let rig = Rig::new();
    let ((mut first, _second), mut third) = (pair(&rig), Consumer::new(&rig));
    let mut again = Consumer { instance: Some("second"), ..Consumer::new(&rig) };
    rig.ledger.state.lock().most_group_entries = Some(2);
    [&mut third, &mut again, &mut first].into_iter().for_each(Consumer::join);
    let answers = [&mut again, &mut third]
        .map(|consumer| outcome(consumer.client.receive::<JoinGroupResponse>().error_code));
    assert_eq!(answers, [Err(NotCoordinator), Err(GroupMaxSizeReached)]);
}

#[test]
fn a_group_whose_offsets_cannot_be_read_is_not_called_dead() {
    let rig = Rig::new();
    let mut client = rig.connect(coordinator(&rig));
    client.ask(8, &commit(GROUP, "", -1, 5));
    rig.ledger.state.lock().are_groups_unreadable = true;
    let described = client.ask(5, &DescribeGroupsRequest::default().with_groups(vec![text(GROUP)]));
    assert_eq!(outcome(described.groups[0].error_code), Err(CoordinatorLoadInProgress));
}

#[test]
fn of_two_coordinators_after_a_cut_link_only_one_confirms_commits() {
    let rig = Rig::new();
    let ((mut first, second), old) = (pair(&rig), coordinator(&rig));
    rig.ledger.state.lock().cut_off = Some(old);
    let rival = rig.connect((old + 1) % NODES).ask(3, &find(GROUP)).node_id.0 / 10;
    let mut third = Consumer { client: rig.connect(rival as u16), ..Consumer::new(&rig) };
    third.join();
    rig.commit();
    // The old coordinator still hears its members, while the rival drops them.
    assert_eq!(first.heartbeat(), Ok(()));
    let leavers = [first.joined.member_id.clone(), second.joined.member_id.clone()];
    let leavers = leavers.map(|id| MemberIdentity::default().with_member_id(id));
    let leave = LeaveGroupRequest::default().with_group_id(text(GROUP));
    rig.connect(rival as u16).ask(5, &leave.with_members(leavers.into()));
    assert_eq!((settle(&rig, &mut [&mut third]), third.commit(100)), (2, Ok(())));
    assert_eq!([first.commit(10), first.commit(10)], [Err(NotCoordinator), Err(UnknownMemberId)]);
    assert_eq!(committed(&rig), 100);
}

/// A known issue. The ledger does not hold when a member was last heard. Sessions last 10 s here.
#[test]
#[should_panic = "the dead member has a new session"]
fn a_dead_members_session_runs_on_through_a_change_of_coordinator() {
    let rig = Rig::new();
    let ((mut first, _dead), node) = (pair(&rig), usize::from(coordinator(&rig)));
    rig.pass(9000);
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
    first.reconnect(&rig);
    assert_eq!(first.heartbeat(), Ok(()));
    rig.pass(9000);
    assert_eq!(first.heartbeat(), Err(RebalanceInProgress), "the dead member has a new session");
}

/// A known issue. This is what `rd_kafka_list_groups` does, and no request says which id it is meant for.
#[test]
#[should_panic = "a group is listed several times"]
fn the_brokers_that_librdkafka_sees_together_list_each_group_once() {
    let rig = Rig::new();
    let connect = |node| {
        let mut client = rig.connect(node);
        client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text("librdkafka")));
        client
    };
    connect(coordinator(&rig)).ask(8, &commit(GROUP, "", -1, 5));
    let brokers = connect(0).ask(13, &MetadataRequest::default()).brokers;
    let lists = brokers.iter().flat_map(|broker| {
        connect((broker.node_id.0 / 10) as u16).ask(0, &ListGroupsRequest::default()).groups
    });
    assert!(lists.count() <= 1, "a group is listed several times");
}

#[test]
fn a_rebalance_ends_at_its_timeout_though_a_dead_member_has_a_longer_session() {
    let rig = Rig::new();
    let request = join("").with_session_timeout_ms(300_000).with_rebalance_timeout_ms(10_000);
    let (mut dead, mut newcomer) = (Consumer::new(&rig), Consumer::new(&rig));
    dead.client.send(9, &request.clone().with_group_instance_id(Some(text("dead"))));
    settle(&rig, &mut [&mut dead]);
    newcomer.client.send(9, &request);
    rig.pass(9000);
    rig.commit();
    newcomer.client.assert_waiting();
    rig.pass(1000);
    assert_eq!(settle(&rig, &mut [&mut newcomer]), 2);
}

#[test]
fn librdkafka_is_offered_the_new_group_protocol_so_that_it_hears_a_refusal() {
    let rig = Rig::new();
    for (software, is_offered) in [("librdkafka", true), ("kgo", false)] {
        let hello = ApiVersionsRequest::default().with_client_software_name(text(software));
        let offers = rig.connect(0).ask(3, &hello).api_keys;
        let key = ApiKey::ConsumerGroupHeartbeat as i16;
        assert_eq!(offers.iter().any(|offer| offer.api_key == key), is_offered);
    }
    let refusal = rig.connect(0).ask(1, &ConsumerGroupHeartbeatRequest::default());
    assert_eq!(outcome(refusal.error_code), Err(UnsupportedVersion));
}
