//! The consumer groups that this node coordinates.
//!
//! Offsets, the generation and its members' ids are in the ledger, and the rest is in memory. There
//! is one way out of any trouble: forget the group. Its waiting clients are told to look for their
//! coordinator, and their next request loads it again.
//!
//! A group whose members have all died sends no request, so its coordinator also *adopts* it unasked.
//! After a cut link two nodes each take themselves for that coordinator, and only one hears the
//! members. So that one writes the group often while any node is missed, which fences the other.

mod commit_order;
mod deletion;
mod group;
mod member;
mod membership;
mod positions;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{self, BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kafka_protocol::ResponseError;
use ledgerline_config::security::GroupUse;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{GroupEpochs, GroupRecord, GroupVerdict};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::commit_order::ConnectionNumber;
pub(crate) use self::deletion::{delete_groups, delete_offsets};
use self::group::{Group, LedgerCall};
use self::member::{Answer, Request};
pub(crate) use self::membership::{
    describe, heartbeat, join, leave, list, refuse_new_protocol, sync,
};
pub(crate) use self::positions::{commit_offsets, fetch_offsets};
use crate::Broker;
use crate::broker::Misuse;
use crate::connection::Asker;

/// How often sessions and deadlines are looked at, while there is a group.
const TICK: Duration = Duration::from_millis(100);
/// How often it looks for groups to adopt.
const ADOPT_EVERY: Duration = Duration::from_secs(3);

pub(crate) struct Groups {
    room_bytes: usize,
    state: Mutex<State>,
    touched: Notify,
}

#[derive(Default)]
struct State {
    /// Each with a number of its own, by which a reply to a forgotten one is recognised.
    groups: BTreeMap<String, (u64, Group)>,
    /// Those that may want something of the ledger.
    touched: BTreeSet<String>,
    /// Exact at each tick, and too high between.
    used_bytes: usize,
}

enum Replied {
    Loaded(GroupEpochs, GroupRecord),
    Written(Epoch),
    /// The ledger has no room for the write.
    Full,
    /// Another node has written the group, or the ledger cannot say.
    Failed,
}

impl Groups {
    pub fn new(room_bytes: usize) -> Groups {
        Groups { room_bytes, state: Mutex::default(), touched: Notify::new() }
    }

    pub async fn run(&self, broker: &Broker) {
        let (mut calls, mut tick) = (FuturesUnordered::new(), None);
        let next_adoption = || broker.clock.sleep_until(broker.clock.now() + ADOPT_EVERY);
        let mut adoption = next_adoption();
        loop {
            calls.extend(self.state.lock().calls(broker));
            if tick.is_none() && !self.state.lock().groups.is_empty() {
                tick = Some(broker.clock.sleep_until(broker.clock.now() + TICK));
            }
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(tick.as_mut()) => {
                    tick = None;
                    self.state.lock().tick(broker);
                }
                Some((name, number, replied)) = calls.next() => {
                    self.state.lock().handle_reply(name, number, replied, broker);
                }
                () = &mut adoption => {
                    adoption = next_adoption();
                    self.adopt(broker);
                }
                () = self.touched.notified() => {}
            }
        }
    }

    fn adopt(&self, broker: &Broker) {
        let (cluster, occupied) = (broker.ledger.cluster(), broker.ledger.occupied_groups());
        let state = &mut *self.state.lock();
        for name in occupied.iter().filter(|name| cluster.is_coordinator(name)) {
            // Groups that clients ask for need the rest of the room.
            if !state.groups.contains_key(&**name) && state.used_bytes < self.room_bytes / 4 {
                let group = Group::adopted();
                state.used_bytes += group.memory_bytes();
                state.groups.insert(name.to_string(), (broker.serial(), group));
                state.touched.insert(name.to_string());
            }
        }
    }

    fn hand_over(
        &self,
        broker: &Broker,
        name: &str,
        request: Request,
    ) -> Result<(), ResponseError> {
        let state = &mut *self.state.lock();
        if state.groups.get(name).is_some_and(|(_, group)| group.is_outdated_by(&request)) {
            state.groups.remove(name);
        }
        // A group that is loaded answers heartbeats at once, so those need no room.
        let is_loaded = state.groups.get(name).is_some_and(|(_, group)| group.state().is_some());
        if !(is_loaded && matches!(request, Request::Heartbeat(..) | Request::Describe(_))) {
            let used_bytes = state.used_bytes + request.memory_bytes();
            // Joiners leave a quarter to those who are in a group already.
            let is_newcomer = matches!(&request, Request::Join(joiner, _) if joiner.is_new);
            if used_bytes > self.room_bytes / 4 * if is_newcomer || !is_loaded { 3 } else { 4 } {
                return Err(ResponseError::CoordinatorNotAvailable);
            }
            state.used_bytes = used_bytes;
            state.touched.insert(name.into());
            self.touched.notify_one();
        }
        let (_, group) =
            state.groups.entry(name.into()).or_insert_with(|| (broker.serial(), Group::default()));
        group.handle_request(request, broker.clock.now());
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.state.lock().groups.len()
    }

    fn state_of(&self, name: &str) -> Option<&'static str> {
        self.state.lock().groups.get(name)?.1.state()
    }
}

impl State {
    fn calls(&mut self, broker: &Broker) -> Vec<BoxFuture<'static, (String, u64, Replied)>> {
        let call = |name: String| {
            let (number, group) = self.groups.get_mut(&name)?;
            let replied = match group.poll_call()? {
                LedgerCall::Read => (broker.ledger.read_group(&name))
                    .map(|it| it.map_or(Replied::Failed, |(at, it)| Replied::Loaded(at, it)))
                    .boxed(),
                LedgerCall::Write(after, write) => (broker.ledger.write_group(&name, after, write))
                    .map(|verdict| match verdict {
                        Ok((at, GroupVerdict::Written)) => Replied::Written(at),
                        Ok((_, GroupVerdict::Full)) => Replied::Full,
                        Ok((_, GroupVerdict::Fenced)) | Err(_) => Replied::Failed,
                    })
                    .boxed(),
            };
            let number = *number;
            Some(replied.map(move |replied| (name, number, replied)).boxed())
        };
        std::mem::take(&mut self.touched).into_iter().filter_map(call).collect()
    }

    fn handle_reply(&mut self, name: String, number: u64, replied: Replied, broker: &Broker) {
        let Some((_, group)) = self.groups.get_mut(&name).filter(|it| it.0 == number) else {
            return;
        };
        let now = broker.clock.now();
        match replied {
            Replied::Loaded(epochs, record) => {
                group.handle_loaded(epochs, record, broker.next_connection(), now)
            }
            Replied::Written(epoch) if group.is_being_deleted() => {
                group.handle_written(epoch, now);
                self.groups.remove(&name);
            }
            Replied::Written(epoch) => group.handle_written(epoch, now),
            Replied::Full => self.groups.remove(&name).into_iter().for_each(|it| it.1.turn_away()),
            Replied::Failed => _ = self.groups.remove(&name),
        }
        self.touched.insert(name);
    }

    fn tick(&mut self, broker: &Broker) {
        let (cluster, now) = (broker.ledger.cluster(), broker.clock.now());
        self.groups
            .retain(|name, (_, group)| cluster.is_coordinator(name) && !group.is_unused(now));
        self.used_bytes = 0;
        let may_have_rival = cluster.may_be_missed || cluster.nodes.iter().any(|node| !node.is_up);
        for (name, (_, group)) in &mut self.groups {
            group.handle_tick(now, may_have_rival);
            self.used_bytes += group.memory_bytes();
            self.touched.insert(name.clone());
        }
    }
}

/// The responses have no place for a message, so the node's log says what to do.
fn explain_refusal(broker: &Broker, group: &str) {
    if broker.may_warn(Misuse::ClosedGroup) {
        tracing::warn!(
            ?group,
            "a Kafka client's token may not use this consumer group. To let `read` tokens join it, \
             add it to `read_groups` in [security.tokens], and restart the nodes. Resetting or \
             deleting offsets takes a `write` token, or a limited one that lists the group"
        );
    }
}

/// Hands a request to its group at once, and gives the answer later.
fn ask<T: Send + 'static>(
    asker: &Asker,
    group: &str,
    request: impl FnOnce(Answer<T>) -> Result<Request, ResponseError>,
) -> BoxFuture<'static, Result<T, ResponseError>> {
    let (broker, (answer, answered)) = (&asker.broker, oneshot::channel());
    let handed_over = asker.grant.check_group(group).and_then(|()| {
        if !broker.ledger.cluster().is_coordinator(group) {
            return Err(ResponseError::NotCoordinator);
        }
        let request = request(answer)?;
        let wanted = match &request {
            Request::Describe(_) => GroupUse::Look,
            Request::Commit(commit) if commit.caller.id.is_empty() => GroupUse::SetOffsets,
            Request::Delete(_) | Request::DeleteOffsets { .. } => GroupUse::SetOffsets,
            _ => GroupUse::Join,
        };
        let explain = |_: &ResponseError| explain_refusal(broker, group);
        asker.grant.check_use(wanted, group).inspect_err(explain)?;
        broker.groups.hand_over(broker, group, request)
    });
    match handed_over {
        Ok(()) => answered.map(|it| it.unwrap_or(Err(ResponseError::NotCoordinator))).boxed(),
        Err(error) => future::err(error).boxed(),
    }
}
