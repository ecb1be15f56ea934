//! JoinGroup, SyncGroup, Heartbeat, LeaveGroup, DescribeGroups and ListGroups, between the wire's
//! types and a group's.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatResponse, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    LeaveGroupResponse, ListGroupsRequest, ListGroupsResponse, SyncGroupRequest, SyncGroupResponse,
};
use kafka_protocol::protocol::StrBytes;
use ledgerline_protocol::topics::{GroupSummary, MemberRecord};

use super::ask;
use super::member::{Caller, Description, Joiner, Member, RECORDED_STATIC_ID, Request};
use crate::access::MOST_NAME_BYTES;
use crate::connection::Asker;
use crate::wire::{code, millis, text};

const SESSION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(1800);
/// Clients offer two or three. A rebalance compares them with every other member's.
const MOST_PROTOCOLS: usize = 16;
const CLIENT_ID_BYTES: usize = 128;

pub(super) fn caller(
    id: &str,
    instance: &Option<StrBytes>,
    generation: i32,
) -> Result<Caller, ResponseError> {
    let instance = instance.as_deref().filter(|it| !it.is_empty()).map(name).transpose()?;
    Ok(Caller { id: name(id)?, instance, generation })
}

fn name(text: &str) -> Result<String, ResponseError> {
    (text.len() <= MOST_NAME_BYTES).then(|| text.into()).ok_or(ResponseError::InvalidRequest)
}

pub(crate) fn join(
    asker: &Asker,
    request: JoinGroupRequest,
    client_id: &str,
    from: IpAddr,
) -> impl Future<Output = JoinGroupResponse> + use<> {
    let joiner = || {
        let Caller { id, instance, .. } =
            caller(&request.member_id, &request.group_instance_id, 0)?;
        let session_timeout = millis(request.session_timeout_ms);
        if !SESSION_TIMEOUTS.contains(&session_timeout) {
            return Err(ResponseError::InvalidSessionTimeout);
        } else if request.protocols.len() > MOST_PROTOCOLS || request.protocol_type.is_empty() {
            return Err(ResponseError::InconsistentGroupProtocol);
        }
        // Version 0 has no rebalance timeout.
        let rebalance_timeout = match millis(request.rebalance_timeout_ms) {
            Duration::ZERO => session_timeout,
            given => given,
        };
        let protocols = request
            .protocols
            .iter()
            .map(|it| Ok((name(&it.name)?, Bytes::copy_from_slice(&it.metadata))));
        let client_id = &client_id[..client_id.floor_char_boundary(CLIENT_ID_BYTES)];
        let suffix = if instance.is_some() { RECORDED_STATIC_ID } else { "" };
        let member = Member {
            client_id: client_id.into(),
            host: format!("/{from}"),
            protocols: protocols.collect::<Result<_, ResponseError>>()?,
            ..Member::inherited(
                MemberRecord { instance, session_timeout, rebalance_timeout },
                Duration::ZERO,
            )
        };
        let is_new = id.is_empty();
        let id =
            if is_new { format!("{client_id}-{:016x}{suffix}", asker.broker.serial()) } else { id };
        let cluster = asker.broker.ledger.cluster();
        Ok(Joiner { id, is_new, protocol_type: name(&request.protocol_type)?, member, cluster })
    };
    // An older leader computes assignments anyway, and the group ignores them.
    let can_skip = asker.version >= 9;
    let joined = ask(asker, &request.group_id, |answer| Ok(Request::Join(joiner()?, answer)));
    joined.map(move |joined| {
        let response = JoinGroupResponse::default().with_error_code(code(&joined));
        let Ok(joined) = joined else { return response.with_member_id(request.member_id) };
        let members = joined.members.into_iter().map(|member| {
            JoinGroupResponseMember::default()
                .with_member_id(text(member.id))
                .with_group_instance_id(member.instance.map(text))
                .with_metadata(member.metadata)
        });
        response
            .with_skip_assignment(can_skip && joined.is_assigned && joined.leader == joined.id)
            .with_member_id(text(joined.id))
            .with_generation_id(joined.generation)
            .with_protocol_type(Some(text(joined.protocol_type)))
            .with_protocol_name(Some(text(joined.protocol)))
            .with_leader(text(joined.leader))
            .with_members(members.collect())
    })
}

pub(crate) fn sync(
    asker: Asker,
    request: SyncGroupRequest,
) -> impl Future<Output = SyncGroupResponse> {
    let assigned = ask(&asker, &request.group_id, |answer| {
        let caller = caller(&request.member_id, &request.group_instance_id, request.generation_id)?;
        let assignments = request.assignments.iter();
        let copied = assignments
            .map(|it| (it.member_id.to_string(), Bytes::copy_from_slice(&it.assignment)));
        Ok(Request::Sync(caller, copied.collect(), answer))
    });
    // The generation matched, so the protocol is the one that the member was told.
    assigned.map(move |assigned| {
        SyncGroupResponse::default()
            .with_error_code(code(&assigned))
            .with_protocol_type(request.protocol_type)
            .with_protocol_name(request.protocol_name)
            .with_assignment(assigned.unwrap_or_default())
    })
}

pub(crate) fn heartbeat(
    asker: Asker,
    request: HeartbeatRequest,
) -> impl Future<Output = HeartbeatResponse> {
    let caller = caller(&request.member_id, &request.group_instance_id, request.generation_id);
    let heard = ask(&asker, &request.group_id, |answer| Ok(Request::Heartbeat(caller?, answer)));
    heard.map(|heard| HeartbeatResponse::default().with_error_code(code(&heard)))
}

/// The answer of a Kafka broker that has the group protocol of KIP-848 turned off.
pub(crate) fn refuse_new_protocol() -> ConsumerGroupHeartbeatResponse {
    let why = "a ledger has only classic consumer groups; set `group.protocol=classic`";
    ConsumerGroupHeartbeatResponse::default()
        .with_error_code(ResponseError::UnsupportedVersion.code())
        .with_error_message(Some(text(why)))
}

pub(crate) fn leave(
    asker: Asker,
    request: LeaveGroupRequest,
) -> impl Future<Output = LeaveGroupResponse> {
    let is_list = asker.version >= 3;
    let leavers = match is_list {
        true => request.members,
        false => vec![MemberIdentity::default().with_member_id(request.member_id)],
    };
    let leave = |leaver: &MemberIdentity| {
        let caller = caller(&leaver.member_id, &leaver.group_instance_id, 0);
        ask(&asker, &request.group_id, |answer| Ok(Request::Leave(caller?, answer)))
    };
    join_all(leavers.iter().map(leave)).map(move |outcomes| {
        use ResponseError::{FencedInstanceId, UnknownMemberId};
        let is_of_group = |it: &&Result<(), _>| {
            !is_list || !matches!(it, Ok(()) | Err(UnknownMemberId | FencedInstanceId))
        };
        let error = outcomes.iter().find(is_of_group).map_or(0, code);
        let members =
            leavers.into_iter().zip(&outcomes).filter(|_| is_list).map(|(leaver, outcome)| {
                MemberResponse::default()
                    .with_member_id(leaver.member_id)
                    .with_group_instance_id(leaver.group_instance_id)
                    .with_error_code(code(outcome))
            });
        LeaveGroupResponse::default().with_error_code(error).with_members(members.collect())
    })
}

pub(crate) async fn describe(
    asker: Asker,
    request: DescribeGroupsRequest,
) -> DescribeGroupsResponse {
    let groups =
        BTreeSet::from_iter(request.groups).into_iter().map(|name| describe_one(&asker, name));
    DescribeGroupsResponse::default().with_groups(join_all(groups).await)
}

async fn describe_one(asker: &Asker, name: GroupId) -> DescribedGroup {
    let found = find(asker, &name).await;
    let group = DescribedGroup::default().with_error_code(code(&found)).with_group_id(name);
    let Ok(found) = found else { return group };
    let members = found.members.into_iter().map(|member| {
        DescribedGroupMember::default()
            .with_member_id(text(member.id))
            .with_group_instance_id(member.instance.map(text))
            .with_client_id(text(member.client_id))
            .with_client_host(text(member.host))
            .with_member_metadata(member.metadata)
            .with_member_assignment(member.assignment)
    });
    group
        .with_group_state(text(found.state))
        .with_protocol_type(text(found.protocol_type))
        .with_protocol_data(text(found.protocol))
        .with_members(members.collect())
}

async fn find(asker: &Asker, name: &str) -> Result<Description, ResponseError> {
    let found = ask(asker, name, |answer| Ok(Request::Describe(answer))).await?;
    if found.is_written || !found.members.is_empty() {
        return Ok(found);
    }
    // A group that has never had a generation exists only if somebody has committed for it.
    let stored = asker.broker.ledger.read_group(name).await;
    let (_, record) = stored.map_err(|_| ResponseError::CoordinatorLoadInProgress)?;
    Ok(if record.offsets.is_empty() { Description { state: "Dead", ..found } } else { found })
}

/// Tools ask every broker, so each node lists only the groups that it coordinates.
pub(crate) async fn list(asker: Asker, request: ListGroupsRequest) -> ListGroupsResponse {
    let (broker, response) = (&asker.broker, ListGroupsResponse::default());
    let Ok(groups) = broker.ledger.groups().await else {
        return response.with_error_code(ResponseError::CoordinatorNotAvailable.code());
    };
    let cluster = broker.ledger.cluster();
    let passes = |filter: &[StrBytes], value: &str| {
        filter.is_empty() || filter.iter().any(|it| it.eq_ignore_ascii_case(value))
    };
    let listed =
        groups.into_iter().filter_map(|GroupSummary { name, protocol_type, has_members }| {
            let unloaded = if has_members { "Stable" } else { "Empty" };
            let state = broker.groups.state_of(&name).unwrap_or(unloaded);
            let is_listed = cluster.is_coordinator(&name)
                && asker.grant.check_group(&name).is_ok()
                && passes(&request.states_filter, state)
                && passes(&request.types_filter, "classic");
            let group = ListedGroup::default()
                .with_group_id(text(name).into())
                .with_group_type(text("classic"));
            is_listed.then(|| {
                group.with_protocol_type(text(protocol_type)).with_group_state(text(state))
            })
        });
    response.with_groups(listed.collect())
}
