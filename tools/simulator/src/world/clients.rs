//! Clients: producers of events, readers, and those who want a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::{Epoch, NodeId, Partition, Position, Read, ReadAnswer, Reply, Ticket};

use super::World;
use super::consumer_groups::{Coordinators, GroupQuestion};
use crate::dice::millis;
use crate::history::{PageQuestion, Question};
use crate::model::stored_key;
use crate::script::{Access, Content, Key, Script, Step};
use crate::verdict::{Verdict, broken, check};

pub(super) const ASK_AGAIN_AFTER: Duration = millis(700);

#[derive(Default)]
pub struct Clients {
    /// Every ticket ever given out. Its number is its index.
    tickets: Vec<(NodeId, Purpose)>,
    /// The keys of each reader that has had no answer yet.
    pub readers: BTreeMap<u64, Vec<Vec<u8>>>,
    readers_made: u64,
    /// The tickets of reads that have had an answer.
    pub answered_reads: BTreeSet<u64>,
    /// Events, reads and snapshots that are yet to be asked for.
    pub planned: u64,
    /// The newest epoch that somebody wants a snapshot of.
    pub wanted_checkpoint: Epoch,
    pub coordinators: Coordinators,
}

pub(super) enum Purpose {
    Decision,
    Group(GroupQuestion),
    /// The seal of the posted request with this index.
    Seal(usize),
    Read(u64, Question),
    Page(u64, PageQuestion),
    Search(u64, crate::history::SearchQuestion),
}

impl Clients {
    pub(super) fn add_reader(&mut self, keys: Vec<Vec<u8>>) -> u64 {
        self.readers_made += 1;
        self.readers.insert(self.readers_made, keys);
        self.readers_made
    }
}

impl World<'_> {
    /// Plans about this many events over this time, in bursts and one by one, and reads among them.
    pub(super) fn plan_traffic(&mut self, events: u64, span: Duration) {
        let largest_burst = self.dice.pick(&[1, 3, 8, 30, events.max(1)]);
        let mut planned = 0;
        while planned < events {
            let count = self.dice.within(1..=largest_burst);
            planned += count;
            self.plan(span, move |world| world.send_burst(count));
        }
        for _ in 0..self.dice.within(1..=events / 12 + 1) {
            self.plan(span, |world| world.start_reader());
        }
        if self.scenario.has_native_topics {
            self.plan_commits((events / 8).clamp(1, 40), span);
        }
        for _ in 0..if self.scenario.workload.has_pages { events / 8 + 1 } else { 0 } {
            self.plan(span, |world| world.start_scanners());
        }
        if self.dice.one_in(3) {
            self.plan(span, |world| world.want_snapshot());
        }
        if self.dice.one_in(3) {
            self.plan(span, |world| world.add_partition());
        }
    }

    pub(super) fn plan(&mut self, span: Duration, deed: impl FnOnce(&mut World) + 'static) {
        self.clients.planned += 1;
        let delay = self.dice.up_to(span);
        self.after(delay, move |world| {
            world.clients.planned -= 1;
            deed(world);
            Ok(())
        });
    }

    fn has_sources(&self) -> bool {
        self.publishes() || self.scenario.has_native_topics
    }

    fn add_partition(&mut self) {
        self.coverage.note("late partitions");
        let stream = self.any_partition().stream;
        let index = self.sources.keys().filter(|known| known.stream == stream).count() as u32;
        self.create_partition(Partition::of_source(stream, index), Position::START);
        self.send_event(Partition::of_source(stream, index));
    }

    /// Some bursts come with a posted batch. An embedded ledger has no sources, and only those.
    pub(super) fn send_burst(&mut self, count: u64) {
        if count > 0 && (!self.has_sources() || self.dice.one_in(4)) {
            self.post_request(count.min(if self.has_sources() { 30 } else { 1_000 }));
        }
        if !self.has_sources() {
            return;
        }
        let only = self.dice.one_in(3).then(|| self.any_partition());
        for _ in 0..count {
            let partition = only.unwrap_or_else(|| self.any_partition());
            self.send_event(partition);
        }
    }

    fn send_event(&mut self, partition: Partition) {
        if !self.has_sources() {
            return self.post_request(1);
        }
        let (id, needs_id) = (self.history.next_id(), self.reuses_offset(partition));
        let resend = (self.scenario.resends.is_some() && !needs_id).then(|| self.draw_resend());
        let new = || self.scenario.workload.content(&mut self.dice, id as u64, needs_id);
        let content = resend.flatten().unwrap_or_else(new);
        self.produce(partition, content);
    }

    /// Perhaps an earlier event, which may have been posted, or another one with its id.
    fn draw_resend(&mut self) -> Option<Content> {
        let back = self.dice.pick(&[2, 10, 200]);
        let earlier = self.history.next_id().checked_sub(self.dice.index(back) + 1)?;
        let content = self.history.event(earlier).content.clone();
        match (content.id().filter(|&id| !crate::timers::is_scheduled(id))?, self.dice.index(6)) {
            (id, 0) => Some(self.scenario.workload.content(&mut self.dice, id, true)),
            (_, 1 | 2) => Some(content),
            _ => None,
        }
    }

    pub(super) fn send_script(&mut self, declared: Vec<(Key, Access)>, steps: Vec<Step>) {
        let (id, partition) = (self.history.next_id() as u64, self.any_partition());
        self.produce(partition, Content::Script(Script { id, declared, steps }));
    }

    pub(super) fn ticket(&mut self, node: NodeId, purpose: Purpose) -> Ticket {
        self.clients.tickets.push((node, purpose));
        Ticket { node, number: self.clients.tickets.len() as u64 - 1 }
    }

    fn start_reader(&mut self) {
        let keys = self.scenario.workload.read(&mut self.dice);
        self.sizes.note_reader(&keys);
        let keys = keys.into_iter().map(|key| stored_key(&self.application, key)).collect();
        let reader = self.clients.add_reader(keys);
        self.read(reader);
    }

    /// Asks any node, and then another with a new ticket, until one answers.
    fn read(&mut self, reader: u64) {
        let Some(keys) = self.clients.readers.get(&reader).cloned() else { return };
        if let Some(id) = self.any_process() {
            self.sizes.note_read(keys.len());
            let node = self.process(id).node;
            let ticket = self.ticket(node, Purpose::Read(reader, self.history.ask(keys.clone())));
            self.give_later(id, Duration::ZERO, Input::Read(Read::of_keys(ticket, keys)));
        }
        self.after(ASK_AGAIN_AFTER, move |world| {
            world.read(reader);
            Ok(())
        });
    }

    /// Wants a checkpoint that holds everything answered so far.
    pub(super) fn want_snapshot(&mut self) {
        self.clients.wanted_checkpoint = self.history.newest_epoch();
        self.ask_for_checkpoint(self.clients.wanted_checkpoint);
    }

    fn ask_for_checkpoint(&mut self, epoch: Epoch) {
        if self.checkpoint_store.newest() >= epoch {
            return;
        }
        if let Some(id) = self.any_process() {
            self.give_later(id, Duration::ZERO, Input::WantCheckpoint(epoch));
        }
        self.after(ASK_AGAIN_AFTER / 2, move |world| {
            world.ask_for_checkpoint(epoch);
            Ok(())
        });
    }

    pub(super) fn replied(&mut self, node: NodeId, replies: Vec<Reply>) -> Verdict {
        for Reply { number, body } in replies.into_iter().filter(|_| self.scenario.flaw.is_none()) {
            let Some((asker, purpose)) = self.clients.tickets.get(number as usize) else {
                broken!(Conduct, "{node} got a reply to ticket {number}, which nobody has");
            };
            check!(*asker == node, Conduct, "{node} got a reply that is meant for {asker}");
            match purpose {
                Purpose::Decision => {}
                &Purpose::Group(question) => {
                    self.clients.answered_reads.insert(number);
                    self.take_group_answer(question, &body.open())?;
                }
                &Purpose::Seal(request) => self.take_seal(request),
                Purpose::Page(reader, question) => {
                    self.clients.answered_reads.insert(number);
                    self.take_page(*reader, question.clone(), &body.open())?;
                }
                Purpose::Read(..) | Purpose::Search(..)
                    if ReadAnswer::is_deferred(&body.open()) =>
                {
                    self.coverage.note("reads deferred");
                    self.clients.answered_reads.insert(number);
                }
                &Purpose::Search(reader, question) => {
                    self.clients.answered_reads.insert(number);
                    self.take_found(reader, question, &body.open())?;
                }
                Purpose::Read(reader, question) => {
                    self.coverage.note("reads answered");
                    let Ok(answer) = ReadAnswer::decode(&body.open()) else {
                        broken!(Atomic, "the answer to ticket {number} cannot be read");
                    };
                    self.clients.readers.remove(reader);
                    self.clients.answered_reads.insert(number);
                    self.history.answered(question.clone(), answer)?;
                }
            }
        }
        Ok(())
    }
}
