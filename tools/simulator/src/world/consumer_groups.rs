//! Coordinators of consumer groups, which may be rivals. Each reads its group's offset and commits
//! the next, through any nodes, and sends either request again until it is answered.
//!
//! So an offset must never fall below one that somebody was told of before the read began.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::topics::{
    Committed, GroupAnswer, GroupCall, GroupRequest, GroupVerdict, GroupWrite, PartitionId,
};

use super::World;
use super::clients::Purpose;
use crate::dice::millis;
use crate::verdict::{Verdict, broken, check};

const ASK_AGAIN_AFTER: Duration = millis(150);
const LONGEST_WAIT: Duration = millis(1_200);
const PARTITION: PartitionId = PartitionId { topic: 1, index: 0 };
const GROUP: &str = "audit";

#[derive(Default)]
pub struct Coordinators {
    /// The requests that have had no answer yet, by their numbers.
    waiting: BTreeMap<u64, GroupRequest>,
    requests_made: u64,
    confirmed: i64,
    highest_sent: i64,
}

/// One copy of a request, and the offset that was confirmed when it was sent.
#[derive(Clone, Copy)]
pub(super) struct GroupQuestion {
    request: u64,
    confirmed: i64,
}

impl World<'_> {
    pub(super) fn plan_commits(&mut self, count: u64, span: Duration) {
        for _ in 0..count {
            self.plan(span, |world| world.make_group_request(GroupRequest::Read(GROUP.into())));
        }
    }

    /// A read counts twice, as its commit is still to come.
    pub(super) fn commits_left(&self) -> u64 {
        let steps = |it: &GroupRequest| 1 + u64::from(matches!(it, GroupRequest::Read(_)));
        self.clients.coordinators.waiting.values().map(steps).sum()
    }

    fn make_group_request(&mut self, request: GroupRequest) {
        let coordinators = &mut self.clients.coordinators;
        coordinators.requests_made += 1;
        let number = coordinators.requests_made;
        coordinators.waiting.insert(number, request);
        self.ask_about_group(number, ASK_AGAIN_AFTER);
    }

    fn ask_about_group(&mut self, number: u64, wait: Duration) {
        let Coordinators { waiting, confirmed, .. } = &self.clients.coordinators;
        let Some(request) = waiting.get(&number).cloned() else { return };
        let question = GroupQuestion { request: number, confirmed: *confirmed };
        if let Some(id) = self.any_process() {
            let node = self.process(id).node;
            let ticket = self.ticket(node, Purpose::Group(question));
            let delay = self.delay(millis(1));
            self.give_later(id, delay, Input::Group(GroupCall { ticket, request }));
        }
        self.after(wait, move |world| {
            world.ask_about_group(number, LONGEST_WAIT.min(2 * wait));
            Ok(())
        });
    }

    pub(super) fn take_group_answer(&mut self, question: GroupQuestion, body: &[u8]) -> Verdict {
        let coordinators = &mut self.clients.coordinators;
        let request = coordinators.waiting.remove(&question.request);
        match (GroupAnswer::decode(body), request) {
            (Ok((after, GroupAnswer::Read(record, _))), request) => {
                let offset = record.offsets.get(&PARTITION).map_or(0, |it| it.offset);
                let possible = question.confirmed..=coordinators.highest_sent;
                check!(
                    possible.contains(&offset),
                    Durable,
                    "a group is at {offset}, not in {possible:?}"
                );
                coordinators.confirmed = coordinators.confirmed.max(offset);
                if request.is_some() {
                    coordinators.highest_sent = coordinators.highest_sent.max(offset + 1);
                    let next =
                        Committed { offset: offset + 1, leader_epoch: -1, metadata: String::new() };
                    let write =
                        GroupWrite { offsets: [(PARTITION, next)].into(), ..GroupWrite::default() };
                    let (group, id) = (GROUP.into(), question.request);
                    self.make_group_request(GroupRequest::Write { group, id, after, write });
                }
            }
            (
                Ok((_, GroupAnswer::Write(GroupVerdict::Written))),
                Some(GroupRequest::Write { write, .. }),
            ) => {
                coordinators.confirmed =
                    coordinators.confirmed.max(write.offsets[&PARTITION].offset);
                self.coverage.note("commits confirmed");
            }
            (Ok((_, GroupAnswer::Write(GroupVerdict::Written))), None) => {}
            (Ok((_, GroupAnswer::Write(GroupVerdict::Fenced))), _) => {
                self.coverage.note("commits fenced")
            }
            (answer, request) => broken!(Conduct, "{request:?} got the answer {answer:?}"),
        }
        Ok(())
    }
}
