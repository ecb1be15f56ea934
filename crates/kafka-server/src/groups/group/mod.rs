//! One consumer group, as a state machine. It speaks Kafka's classic protocol.
//!
//! ```text
//! Loading → Empty ⇄ Joining → Advancing → Syncing → Stable → Joining …
//!             ↓
//!          Deleting
//! ```
//!
//! Each generation is written to the ledger before any member hears of it, and a write fails if
//! another node has written since. So of two nodes that both think they coordinate a group, only one gets on.
//! The new id of a static member that has restarted is written before its answer too.
//! A node that takes a group over begins at Stable, so that its consumers need not stop.
//! One write is under way at a time, and the commits that come meanwhile share the next.

mod removal;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{
    Committed, GroupEpochs, GroupRecord, GroupWrite, Membership, PartitionId, Removal,
};

use super::commit_order::{CommitOrder, ConnectionNumber};
use super::member::{
    Answer, Caller, Commit, Description, Joined, Joiner, Member, OVERTAKEN, RECORDED_STATIC_ID,
    Request, refuse,
};
use crate::Cluster;

/// Consumers that start together then need only one rebalance.
const FIRST_REBALANCE_DELAY: Duration = Duration::from_millis(300);
/// An empty group stays in memory this long, for consumers that commit without joining.
const LINGER: Duration = Duration::from_secs(60);
/// A group with members is written at least this often, so that the ledger never forgets it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// How long the end of a connection that its client has given up may take to follow its last request.
const HANG_UP_PATIENCE: Duration = Duration::from_secs(1);
/// What a group takes with no members, and a request that waits in one.
pub(super) const OVERHEAD_BYTES: usize = 512;

/// What the group wants of the ledger.
pub(super) enum LedgerCall {
    Read,
    Write(Epoch, GroupWrite),
}

#[derive(Default)]
enum Phase {
    /// The ledger's record has not come yet.
    #[default]
    Loading,
    Empty,
    /// Members are joining the next generation.
    Joining {
        not_before: Duration,
        deadline: Duration,
    },
    /// They all have, and it is being written.
    Advancing,
    /// They wait for their leader's assignments.
    Syncing {
        deadline: Duration,
    },
    Stable,
    /// It was empty, and is to be deleted. Those who ask meanwhile must ask again.
    Deleting,
}

#[derive(Default)]
pub(super) struct Group {
    phase: Phase,
    /// When this node last read or wrote the ledger's record.
    known_at: Epoch,
    /// Whether the ledger had a record of it then.
    is_stored: bool,
    generation: i32,
    protocol_type: String,
    protocol: String,
    leader: String,
    members: BTreeMap<String, Member>,
    last_used: Duration,
    /// When `known_at` was last set.
    known_since: Duration,
    /// Whether another node may have adopted the group, and be waiting for its members in vain.
    may_have_rival: bool,
    /// Whether it was loaded only so that dead members leave.
    is_adopted: bool,
    /// Requests that came while it was loading, or while a generation was being written.
    deferred: Vec<Request>,
    /// The commits for the next write.
    offsets: BTreeMap<PartitionId, Committed>,
    steps_back: bool,
    removal: Option<Removal>,
    committers: Vec<Answer<()>>,
    commit_order: CommitOrder,
    /// Commits that count only if their clients are still there at these times. Oldest first.
    doubted: Vec<(Duration, Commit)>,
    /// The new ids of static members that have restarted, for the next write.
    restarted: Vec<String>,
    call: Option<CallUnderWay>,
}

#[derive(Default)]
struct CallUnderWay {
    committers: Vec<Answer<()>>,
    restarted: Vec<String>,
    advances: bool,
    has_offsets: bool,
    deletes: bool,
}

impl Group {
    pub fn adopted() -> Group {
        Group { is_adopted: true, ..Group::default() }
    }

    pub fn handle_request(&mut self, request: Request, now: Duration) {
        self.last_used = now;
        let changes_members = matches!(request, Request::Join(..) | Request::Leave(..));
        match (&self.phase, request) {
            (Phase::Loading | Phase::Deleting, request) => self.deferred.push(request),
            (Phase::Advancing, request) if changes_members => self.deferred.push(request),
            (_, Request::Join(joiner, answer)) => self.join(joiner, answer, now),
            (_, Request::Sync(caller, assignments, answer)) => {
                self.sync(&caller, assignments, answer, now)
            }
            (_, Request::Heartbeat(caller, answer)) => {
                _ = answer.send(self.heartbeat(&caller, now))
            }
            (_, Request::Leave(caller, answer)) => _ = answer.send(self.leave(&caller, now)),
            (_, Request::Commit(commit)) => self.commit(commit, now),
            (_, Request::Describe(answer)) => _ = answer.send(Ok(self.describe())),
            (_, Request::Delete(answer)) => self.delete(answer),
            (_, Request::DeleteOffsets { partitions, spared, answer }) => {
                self.delete_offsets(partitions, spared, answer)
            }
        }
        self.advance_if_ready(now);
    }

    /// If the earlier coordinator was in the middle of a rebalance, its members ask to join or to
    /// sync here, and that begins it again.
    pub fn handle_loaded(
        &mut self,
        epochs: GroupEpochs,
        GroupRecord { membership, offsets }: GroupRecord,
        next_connection: ConnectionNumber,
        now: Duration,
    ) {
        self.known_at = epochs.read;
        self.is_stored = epochs.written.is_some();
        self.commit_order = CommitOrder::loaded(&offsets, epochs, next_connection);
        let members = membership.members.into_iter();
        self.members = members.map(|(id, record)| (id, Member::inherited(record, now))).collect();
        // A member can take a whole session to notice that its coordinator is silent.
        for member in self.members.values_mut().filter(|_| self.is_adopted) {
            member.expires += member.record.session_timeout;
        }
        (self.generation, self.protocol_type) = (membership.generation, membership.protocol_type);
        self.phase = if self.members.is_empty() { Phase::Empty } else { Phase::Stable };
        (self.call, self.known_since) = (None, now);
        self.resume(now);
    }

    pub fn handle_written(&mut self, epoch: Epoch, now: Duration) {
        self.known_at = epoch;
        self.is_stored = true;
        let call = self.call.take().expect("a write was under way");
        call.committers.into_iter().for_each(|answer| _ = answer.send(Ok(())));
        self.known_since = now;
        // If a rebalance has begun meanwhile, they count as having joined that.
        for id in call.restarted.iter().filter(|_| matches!(self.phase, Phase::Stable)) {
            if let Some(answer) = self.members.get_mut(id).and_then(|member| member.joining.take())
            {
                let _ = answer.send(Ok(self.joined(id)));
            }
        }
        if call.advances {
            self.begin_generation(now);
            self.resume(now);
        }
    }

    /// The ledger has no room for the write under way. Clients give up on hearing that, so it is said
    /// only to those who most likely made the group grow. The others ask again.
    pub fn turn_away(mut self) {
        let call = self.call.expect("a write was under way");
        let has_extra = call.advances && self.members.values().any(|member| member.is_extra);
        let has_new_id =
            |id: &String, member: &Member| member.is_new || call.restarted.contains(id);
        if has_extra {
            self.members.retain(|_, member| member.is_extra);
        } else if call.has_offsets {
            let error = ResponseError::InvalidCommitOffsetSize;
            return call.committers.into_iter().for_each(|answer| refuse(answer, error));
        } else if self.members.iter().any(|(id, member)| has_new_id(id, member)) {
            self.members.retain(|id, member| has_new_id(id, member));
        }
        self.members.values_mut().for_each(|it| it.turn_away(ResponseError::GroupMaxSizeReached));
    }

    pub fn handle_tick(&mut self, now: Duration, may_have_rival: bool) {
        self.may_have_rival = may_have_rival;
        self.deferred.retain(|request| !request.is_abandoned());
        self.committers.retain(|answer| !answer.is_canceled());
        self.doubted.retain(|(_, commit)| !commit.answer.is_canceled());
        if matches!(self.phase, Phase::Deleting) {
            return;
        }
        for (_, commit) in Vec::from_iter(self.doubted.extract_if(.., |(due, _)| *due <= now)) {
            match self.may_commit(&commit.caller, now) {
                Ok(()) => self.take(commit),
                Err(error) => refuse(commit.answer, error),
            }
        }
        let is_overdue = match self.phase {
            Phase::Loading | Phase::Advancing | Phase::Deleting => return,
            Phase::Joining { deadline, .. } | Phase::Syncing { deadline } => now >= deadline,
            Phase::Empty | Phase::Stable => false,
        };
        let before = self.members.len();
        self.members
            .retain(|_, member| member.is_waiting(now) || (!is_overdue && now < member.expires));
        if self.members.len() < before {
            self.rebalance(now);
        }
        self.advance_if_ready(now);
    }

    pub fn poll_call(&mut self) -> Option<LedgerCall> {
        let advances = matches!(self.phase, Phase::Advancing);
        let renews = self.is_due_for_renewal();
        self.restarted
            .retain(|id| matches!(self.phase, Phase::Stable) && self.members.contains_key(id));
        let has_new_ids = advances || !self.restarted.is_empty();
        if self.call.is_some() {
            return None;
        } else if matches!(self.phase, Phase::Loading) {
            self.call = Some(CallUnderWay::default());
            return Some(LedgerCall::Read);
        } else if !has_new_ids
            && !renews
            && self.committers.is_empty()
            && self.offsets.is_empty()
            && self.removal.is_none()
        {
            return None;
        }
        self.call = Some(CallUnderWay {
            committers: std::mem::take(&mut self.committers),
            restarted: std::mem::take(&mut self.restarted),
            advances,
            has_offsets: !self.offsets.is_empty(),
            deletes: self.removal == Some(Removal::Group),
        });
        let next = has_new_ids.then(|| Membership {
            generation: if advances { self.next_generation() } else { self.generation },
            protocol_type: self.protocol_type.clone(),
            members: self.members.iter().map(|(id, it)| (id.clone(), it.record.clone())).collect(),
        });
        let write = GroupWrite {
            generation: self.generation,
            offsets: std::mem::take(&mut self.offsets),
            next,
            steps_back: std::mem::take(&mut self.steps_back),
            removal: self.removal.take(),
        };
        Some(LedgerCall::Write(self.known_at, write))
    }

    fn is_due_for_renewal(&self) -> bool {
        let waited = self.last_used.saturating_sub(self.known_since);
        let may_expire = |member: &Member| waited >= member.record.session_timeout / 2;
        (!self.members.is_empty() && waited >= RENEWAL_INTERVAL)
            || (self.may_have_rival && self.members.values().any(may_expire))
    }

    /// Whether the caller may come from a node that has coordinated the group meanwhile.
    pub fn is_outdated_by(&self, request: &Request) -> bool {
        if self.is_adopted {
            return true;
        }
        let (Request::Sync(caller, ..)
        | Request::Heartbeat(caller, _)
        | Request::Commit(Commit { caller, .. })) = request
        else {
            return false;
        };
        self.state().is_some() && caller.generation > self.generation
    }

    pub fn is_unused(&self, now: Duration) -> bool {
        matches!(self.phase, Phase::Empty) && self.call.is_none() && now - self.last_used >= LINGER
    }

    pub fn memory_bytes(&self) -> usize {
        let members = self.members.values().map(Member::memory_bytes);
        let offsets = self.offsets.values().map(|it| size_of::<Committed>() + it.metadata.len());
        let waiting = members.chain(offsets).chain(self.deferred.iter().map(Request::memory_bytes));
        let doubted = self.doubted.iter().map(|(_, commit)| OVERHEAD_BYTES + commit.memory_bytes());
        OVERHEAD_BYTES * (1 + self.committers.len()) + waiting.chain(doubted).sum::<usize>()
    }

    /// Kafka's name for its phase, unless it is still loading.
    pub fn state(&self) -> Option<&'static str> {
        Some(match self.phase {
            Phase::Loading => return None,
            Phase::Empty | Phase::Deleting => "Empty",
            Phase::Joining { .. } | Phase::Advancing => "PreparingRebalance",
            Phase::Syncing { .. } => "CompletingRebalance",
            Phase::Stable => "Stable",
        })
    }

    fn resume(&mut self, now: Duration) {
        // A client that has given up on a commit may have made a newer one at another node.
        self.deferred.retain(|request| !request.is_abandoned());
        std::mem::take(&mut self.deferred).into_iter().for_each(|it| self.handle_request(it, now));
    }

    fn next_generation(&self) -> i32 {
        self.generation.checked_add(1).unwrap_or(1)
    }

    fn join(&mut self, joiner: Joiner, answer: Answer<Joined>, now: Duration) {
        let Joiner { id, is_new, protocol_type, mut member, cluster } = joiner;
        let instance = member.record.instance.clone();
        let earlier = match is_new {
            true => self.member_of(instance.as_deref()).cloned(),
            false => match self.member(&id, instance.as_deref()) {
                Ok(_) => Some(id.clone()),
                Err(error) => return refuse(answer, error),
            },
        };
        // Nobody knew an inherited member's protocols, so newcomers were let in with any.
        if earlier.as_ref().is_some_and(|id| self.members[id].is_inherited()) {
            let is_misfit = |other: &Member| {
                other.is_new && !member.protocols.iter().any(|(name, _)| other.supports(name))
            };
            for (_, mut misfit) in self.members.extract_if(.., |_, other| is_misfit(other)) {
                misfit.turn_away(ResponseError::InconsistentGroupProtocol);
            }
        }
        let others = || self.members.iter().filter(|(id, _)| Some(*id) != earlier.as_ref());
        let is_shared = |name: &str| others().all(|(_, other)| other.supports(name));
        let is_same_kind = others().next().is_none() || protocol_type == self.protocol_type;
        if !is_same_kind || !member.protocols.iter().any(|(name, _)| is_shared(name)) {
            return refuse(answer, ResponseError::InconsistentGroupProtocol);
        }
        // A member that restarts may have been due to ask for a rebalance: a leader for new
        // partitions, or a cooperative member for those that it was giving up.
        let may_go_on =
            is_new && matches!(self.phase, Phase::Stable) && self.assigns_every_partition(&cluster);
        if earlier.as_ref() == Some(&self.leader) {
            self.leader = id.clone();
        }
        let mut replaced = earlier.and_then(|id| self.members.remove(&id));
        let error = if is_new {
            ResponseError::FencedInstanceId
        } else {
            ResponseError::RebalanceInProgress
        };
        replaced.iter_mut().for_each(|member| member.turn_away(error));
        (member.expires, member.is_new) = (now + member.record.session_timeout, is_new);
        member.is_extra = replaced.as_ref().is_none_or(|earlier| earlier.is_extra);
        self.protocol_type = protocol_type;
        member.joining = Some(answer);
        // A static member that has restarted gets its partitions back, and disturbs nobody.
        if let Some(replaced) = replaced.filter(|_| may_go_on)
            && member.has_same_wishes(&replaced, &self.protocol)
        {
            (member.assignment, member.is_new) = (replaced.assignment, false);
            self.restarted.push(id.clone());
        } else {
            self.members.insert(id, member);
            return self.rebalance(now);
        }
        self.members.insert(id, member);
    }

    fn assigns_every_partition(&self, cluster: &Cluster) -> bool {
        let mut assigned = BTreeMap::<_, usize>::new();
        for (topic, count) in self.members.values().flat_map(Member::assigned_counts) {
            *assigned.entry(topic).or_default() += count;
        }
        let subscribed = self.members.values().filter_map(|member| member.topics(&self.protocol));
        subscribed.flatten().all(|name| {
            cluster
                .topic(&name)
                .is_none_or(|topic| assigned.get(&name) >= Some(&topic.replicas.len()))
        })
    }

    fn sync(
        &mut self,
        caller: &Caller,
        assignments: Vec<(String, Bytes)>,
        answer: Answer<Bytes>,
        now: Duration,
    ) {
        if let Err(error) = self.heartbeat(caller, now) {
            return refuse(answer, error);
        }
        let member = self.members.get_mut(&caller.id).expect("it was just heard");
        member.syncing = Some(answer);
        // Assignments were only in the earlier coordinator's memory.
        if member.is_inherited() {
            return self.rebalance(now);
        }
        if matches!(self.phase, Phase::Syncing { .. }) && caller.id == self.leader {
            for (id, assignment) in assignments {
                self.members.entry(id).and_modify(|member| member.assignment = assignment);
            }
            self.phase = Phase::Stable;
        }
        if matches!(self.phase, Phase::Stable) {
            self.members.values_mut().for_each(|member| member.send_assignment(now));
        }
    }

    fn heartbeat(&mut self, caller: &Caller, now: Duration) -> Result<(), ResponseError> {
        self.hear(caller, now)?;
        match self.phase {
            Phase::Joining { .. } | Phase::Advancing => Err(ResponseError::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    fn leave(&mut self, caller: &Caller, now: Duration) -> Result<(), ResponseError> {
        // An operator names a static member by its instance alone.
        let named = self.member_of(caller.instance.as_deref()).filter(|_| caller.id.is_empty());
        let id = named.unwrap_or(&caller.id).clone();
        self.member(&id, caller.instance.as_deref())?.turn_away(ResponseError::UnknownMemberId);
        self.members.remove(&id);
        self.rebalance(now);
        Ok(())
    }

    /// An operator's tool is no member, and may move a group back over any connection without ever
    /// asking twice. So such a commit is not refused, but waits to see whether its client has hung up.
    fn commit(&mut self, commit: Commit, now: Duration) {
        let is_overtaken = self.commit_order.is_overtaken(&commit.offsets, commit.by);
        let ahead = self.doubted.iter().find(|(_, earlier)| earlier.by == commit.by);
        let due = ahead.map(|(due, _)| *due).or(is_overtaken.then_some(now + HANG_UP_PATIENCE));
        match (self.may_commit(&commit.caller, now), due) {
            (Err(error), _) => refuse(commit.answer, error),
            (Ok(()), None) => self.take(commit),
            (Ok(()), Some(due)) if commit.caller.id.is_empty() => self.doubted.push((due, commit)),
            (Ok(()), Some(_)) => refuse(commit.answer, OVERTAKEN),
        }
    }

    fn take(&mut self, Commit { offsets, by, answer, .. }: Commit) {
        self.steps_back |= self.commit_order.note(&offsets, by);
        self.offsets.extend(offsets);
        self.committers.push(answer);
    }

    /// Members commit while they join, before their partitions go to others.
    fn may_commit(&mut self, caller: &Caller, now: Duration) -> Result<(), ResponseError> {
        if caller.generation < 0 && caller.id.is_empty() && self.members.is_empty() {
            return Ok(());
        }
        self.hear(caller, now)?;
        match self.phase {
            Phase::Advancing | Phase::Syncing { .. } => Err(ResponseError::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    fn hear(&mut self, caller: &Caller, now: Duration) -> Result<(), ResponseError> {
        let generation = self.generation;
        let member = self.member(&caller.id, caller.instance.as_deref())?;
        if caller.generation != generation {
            return Err(ResponseError::IllegalGeneration);
        }
        member.expires = now + member.record.session_timeout;
        Ok(())
    }

    fn member(&mut self, id: &str, instance: Option<&str>) -> Result<&mut Member, ResponseError> {
        let is_newest = |current: &String| {
            current.ends_with(RECORDED_STATIC_ID) || !self.members[current].is_inherited()
        };
        // Being fenced is fatal to a client, and one without an id has only given its session up.
        let is_rival = |current: &String| !id.is_empty() && current != id && is_newest(current);
        if self.member_of(instance).is_some_and(is_rival) {
            return Err(ResponseError::FencedInstanceId);
        }
        self.members.get_mut(id).ok_or(ResponseError::UnknownMemberId)
    }

    fn member_of(&self, instance: Option<&str>) -> Option<&String> {
        let instance = Some(instance?);
        self.members
            .iter()
            .find(|(_, it)| it.record.instance.as_deref() == instance)
            .map(|(id, _)| id)
    }

    fn rebalance(&mut self, now: Duration) {
        let delay = match self.phase {
            Phase::Joining { .. } => return,
            Phase::Empty => FIRST_REBALANCE_DELAY,
            _ => Duration::ZERO,
        };
        for answer in self.members.values_mut().filter_map(|member| member.syncing.take()) {
            refuse(answer, ResponseError::RebalanceInProgress);
        }
        self.phase = Phase::Joining { not_before: now + delay, deadline: self.deadline(now) };
    }

    fn deadline(&self, now: Duration) -> Duration {
        now + self.members.values().map(|it| it.record.rebalance_timeout).max().unwrap_or_default()
    }

    fn advance_if_ready(&mut self, now: Duration) {
        if matches!(self.phase, Phase::Joining { not_before, .. } if now >= not_before)
            && self.members.values().all(Member::has_joined)
        {
            self.phase = Phase::Advancing;
        }
    }

    fn begin_generation(&mut self, now: Duration) {
        self.generation = self.next_generation();
        self.commit_order.begin_generation();
        let Some((leader, first)) =
            self.members.get_key_value(&self.leader).or(self.members.first_key_value())
        else {
            self.phase = Phase::Empty;
            return;
        };
        let is_shared = |name: &&String| self.members.values().all(|member| member.supports(name));
        let protocol = first.protocols.iter().map(|(name, _)| name).find(is_shared);
        self.protocol = protocol.expect("each member joined with a protocol of all others").clone();
        self.leader = leader.clone();
        self.phase = Phase::Syncing { deadline: self.deadline(now) };
        let answers = self
            .members
            .iter_mut()
            .filter_map(|(id, it)| Some((id.clone(), it.enter_generation(now)?)));
        for (id, answer) in Vec::from_iter(answers) {
            let _ = answer.send(Ok(self.joined(&id)));
        }
    }

    fn joined(&self, id: &str) -> Joined {
        let everybody = self.members.iter().map(|(id, member)| member.describe(id, &self.protocol));
        Joined {
            id: id.into(),
            generation: self.generation,
            protocol_type: self.protocol_type.clone(),
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            members: if id == self.leader { everybody.collect() } else { Vec::new() },
            is_assigned: matches!(self.phase, Phase::Stable),
        }
    }

    fn describe(&self) -> Description {
        let protocol = if matches!(self.phase, Phase::Stable) { &self.protocol } else { "" };
        Description {
            state: self.state().unwrap_or_default(),
            is_written: self.generation > 0,
            protocol_type: self.protocol_type.clone(),
            protocol: protocol.into(),
            members: self.members.iter().map(|(id, it)| it.describe(id, protocol)).collect(),
        }
    }
}
