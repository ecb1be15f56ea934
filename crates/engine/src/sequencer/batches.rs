//! A shard's batches, from when its lanes read them until their epochs are done.
//!
//! ```text
//! Waiting -> Declaring -> Running -> Answering -> Answered -> Released
//! ```

use std::collections::BTreeMap;

use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{Epoch, LaneId, LaneState, NodeId, Results, Spillable};

use crate::context::Context;
use crate::exchange::Exchange;
use crate::jobs::Product;
use crate::posted::lines::Passage;
use crate::sequencer::answer::{self, Answers, Outcomes};
use crate::sequencer::declare::Declared;
use crate::sequencer::pages::Pages;
use crate::sequencer::receipts::ReceiptBook;
use crate::{Awaited, LogCommand, Stop};

pub(crate) struct Batches {
    /// Released answers to posted events, for their lanes to take.
    pub posted_answers: Vec<(Epoch, LaneId, Vec<Passage>)>,
    lanes: BTreeMap<LaneId, Cursors>,
    batches: BTreeMap<(Epoch, LaneId), Stay>,
}

/// How far one lane's batches have got.
struct Cursors {
    /// The last epoch whose batch has begun to be declared.
    begun: Epoch,
    /// The size of the batches after that.
    waiting_bytes: usize,
    /// The last epoch whose answers have left.
    released: Epoch,
}

#[derive(Default)]
struct Stay {
    /// Whether this replica appended the batch.
    ours: bool,
    /// What ends with the epoch, as the order log has it.
    logged: Boundary,
    /// For each run, how many results its partition had before it.
    first_results: Vec<u64>,
    state_after: LaneState,
    /// What the lane and the hub have come to, until its pages are here too.
    outcomes: Option<Outcomes>,
    /// How many slices of its outcomes the hub has sent with more to follow.
    slices: usize,
    pages: Pages,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    /// Waits for room in the window and the memory.
    Waiting(Batch),
    #[default]
    Declaring,
    Running(Declared),
    Answering,
    /// Waits for its receipt, and for the lane's earlier epochs.
    Answered(Answers),
    Released(Vec<Results>),
}

impl Batches {
    pub fn new(context: &Context) -> Batches {
        let cursors = || Cursors { begun: context.done, waiting_bytes: 0, released: context.done };
        let lanes = context.layout().lanes_of(context.shard()).map(|lane| (lane, cursors()));
        Batches { posted_answers: Vec::new(), lanes: lanes.collect(), batches: BTreeMap::new() }
    }

    /// Takes a lane's next batch that counts, with its state after that.
    pub fn handle_ordered(
        &mut self,
        batch: Batch,
        logged: Boundary,
        first_results: Vec<u64>,
        state_after: LaneState,
    ) {
        self.cursors(batch.header.lane).waiting_bytes += batch.bytes;
        let stay = self.batches.entry((batch.header.epoch, batch.header.lane)).or_default();
        (stay.first_results, stay.state_after) = (first_results, state_after);
        stay.logged = logged;
        stay.stage = Stage::Waiting(batch);
    }

    /// The size of a lane's batches that wait to be declared.
    pub fn waiting_bytes(&self, lane: LaneId) -> usize {
        self.lanes[&lane].waiting_bytes
    }

    /// Whether to declare a lane's batch of this epoch now.
    ///
    /// Only the batches before it count, and each as the most that it may yet take. So the answer
    /// can only change to yes, and does not depend on the order in which lanes are read. A verdict
    /// on a poison event needs that, as the replay must get as far as the first run did.
    fn has_room(&self, (epoch, lane): (Epoch, LaneId), context: &Context) -> bool {
        if !context.open.contains_key(&epoch) {
            return false;
        }
        let most_keys = context.layout().declared_bytes();
        let most = most_keys.saturating_add(context.settings().batch_bytes);
        let bytes = |batch| match self.batches.get(&batch).map(|stay| &stay.stage) {
            None | Some(Stage::Waiting(_) | Stage::Declaring) => most,
            Some(Stage::Running(it)) => most.min(it.event_bytes.min(most_keys) + it.batch_bytes),
            Some(_) => 0,
        };
        let of_epoch = |&epoch: &Epoch| self.lanes.keys().map(move |&lane| (epoch, lane));
        let earlier = context.open.keys().flat_map(of_epoch).take_while(|&it| it < (epoch, lane));
        // A widened window is of use only if its next epoch can be lent, which takes every lane.
        let is_next = epoch <= context.window_widened_to
            && earlier.clone().all(|batch| batch.0 == epoch || bytes(batch) == 0);
        epoch == context.done.next()
            || is_next
            || earlier.map(bytes).fold(0, usize::saturating_add) < context.settings().ahead_bytes
    }

    /// A lane's next batch, if there is room to declare it.
    pub fn next_to_declare(&mut self, lane: LaneId, context: &mut Context) -> Option<Batch> {
        let epoch = self.lanes[&lane].begun.next();
        let stage = self.batches.get(&(epoch, lane)).map(|stay| &stay.stage);
        if !matches!(stage, Some(Stage::Waiting(_))) || !self.has_room((epoch, lane), context) {
            return None;
        }
        let stay = self.stay(epoch, lane);
        let Stage::Waiting(batch) = std::mem::replace(&mut stay.stage, Stage::Declaring) else {
            unreachable!("it was waiting just now");
        };
        let author = NodeId { replica: batch.header.leading_replica, ..context.setup.node };
        stay.ours = author == context.setup.node;
        stay.pages = Pages::of(&batch, context.layout());
        let cursors = self.cursors(lane);
        (cursors.begun, cursors.waiting_bytes) = (epoch, cursors.waiting_bytes - batch.bytes);
        context.note_arrival(epoch, Awaited::Batch(lane, author));
        context.trace(epoch).logged = Some(context.now);
        context.trace(epoch).events += batch.events() as u32;
        Some(batch)
    }

    pub fn handle_declared(&mut self, (epoch, lane): (Epoch, LaneId), declared: Declared) {
        self.stay(epoch, lane).stage = Stage::Running(declared);
    }

    /// A batch's transactions have run in its lane and on the hub.
    pub fn handle_outcomes(&mut self, (epoch, lane): (Epoch, LaneId), outcomes: Outcomes) {
        self.stay(epoch, lane).outcomes = Some(outcomes);
    }

    pub fn note_slices(&mut self, (epoch, lane): (Epoch, LaneId), slices: usize) {
        self.stay(epoch, lane).slices = slices;
    }

    /// Answers those of an epoch's batches that have run, and have their pages.
    pub fn advance(
        &mut self,
        epoch: Epoch,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Result<(), Stop> {
        for (&at, stay) in self.batches.range_mut((epoch, LaneId(0))..=(epoch, LaneId(u16::MAX))) {
            let has_pages = matches!(stay.stage, Stage::Running(_))
                && stay.pages.collect(at, exchange, context);
            let Some(outcomes) = stay.outcomes.take_if(|_| has_pages) else { continue };
            let Stage::Running(declared) = std::mem::replace(&mut stay.stage, Stage::Answering)
            else {
                unreachable!("it was running just now");
            };
            let first_results = std::mem::take(&mut stay.first_results);
            let pages = std::mem::take(&mut stay.pages);
            let parts = outcomes.bodies.iter().flatten().chain(&declared.envelopes);
            let urgency = context.setup.urgency_for(parts.map(Spillable::len).sum());
            context.spawn(epoch, urgency, move |setup| {
                let mut answers = answer::answer(setup, at, &declared, &first_results, &outcomes)
                    // A body that a bad disk has garbled must not pass for a peer's mistake.
                    .inspect_err(|_| {
                        outcomes.bodies.iter().flatten().for_each(|body| _ = body.open())
                    })?;
                pages.answer(setup, epoch, &mut answers)?;
                Ok(Product::Answers(at.1, answers))
            });
        }
        Ok(())
    }

    pub fn handle_answers(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        mut answers: Answers,
        context: &mut Context,
    ) {
        for (stream, own) in std::mem::take(&mut answers.streams) {
            let name = context.setup.application.streams()[usize::from(stream.0)].name.clone();
            let all = context.trace(epoch).streams.entry(name).or_default();
            all.events += own.events;
            all.misfits += own.misfits;
            own.rejections.iter().for_each(|(reason, &count)| all.count_rejections(reason, count));
        }
        self.stay(epoch, lane).stage = Stage::Answered(answers);
    }

    /// Lets out, in order, those of a lane's answers that have their receipts.
    pub fn release(
        &mut self,
        lane: LaneId,
        receipts: &mut ReceiptBook,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let released =
            &mut self.lanes.get_mut(&lane).expect("the lane is this sequencer's").released;
        let mut epoch = released.next();
        while let Some(stay) = self.batches.get_mut(&(epoch, lane))
            && let Stage::Answered(answers) = &mut stay.stage
            && !context.is_beyond_configuration(epoch)
        {
            let covered = answers.digest.map(|digest| {
                receipts.cover(epoch, (digest, answers.may_defer_otherwise), context)
            });
            if planted!("emits-leave-before-their-receipt") {
                exchange.send_all(std::mem::take(&mut answers.parcels), context)?;
            }
            if covered.unwrap_or(Ok(true))? && epoch == released.next() {
                *released = epoch;
                context.trace(epoch).answered = Some(context.now);
                exchange.send_all(std::mem::take(&mut answers.parcels), context)?;
                let posted = std::mem::take(&mut answers.posted);
                self.posted_answers.extend((!posted.is_empty()).then_some((epoch, lane, posted)));
                let Answers { replies, results, .. } = std::mem::take(answers);
                replies.into_iter().for_each(|(node, replies)| context.reply(node, replies));
                stay.publish(&results, context);
                stay.stage = Stage::Released(results);
            }
            epoch = epoch.next();
        }
        Ok(())
    }

    /// For each batch that runs, how many slices of its outcomes have come with more to follow.
    pub fn slices(&self) -> impl Iterator<Item = ((Epoch, LaneId), usize)> {
        let running =
            self.batches.iter().filter(|(_, stay)| matches!(stay.stage, Stage::Running(_)));
        running.map(|(&batch, stay)| (batch, stay.slices))
    }

    pub fn released(&self) -> impl Iterator<Item = (LaneId, Epoch)> {
        self.lanes.iter().map(|(&lane, cursors)| (lane, cursors.released))
    }

    /// Hands the records of a lane's outputs to their topics, along with its batch of an open epoch.
    pub fn publish(&self, batch: (Epoch, LaneId), records: &[Results], context: &mut Context) {
        self.batches[&batch].publish(records, context);
    }

    /// Whether the order log ends an open epoch in a checkpoint. One that a replay forces does not
    /// count. Only lane 0's sequencer may ask.
    pub fn ends_in_checkpoint(&self, epoch: Epoch) -> bool {
        self.batches[&(epoch, LaneId(0))].logged.is_checkpoint()
    }

    pub fn is_done_with(&self, epoch: Epoch) -> bool {
        self.lanes.values().all(|cursors| cursors.released >= epoch)
    }

    /// Forgets a done epoch. Returns each lane's state after it, and the results to save.
    pub fn close(&mut self, epoch: Epoch) -> (Vec<LaneState>, Vec<Results>) {
        let (mut states, mut all_results) = (Vec::new(), Vec::new());
        while let Some(entry) = self.batches.first_entry().filter(|entry| entry.key().0 == epoch) {
            let Stay { state_after, stage: Stage::Released(results), .. } = entry.remove() else {
                panic!("an epoch is closed only when its answers have left");
            };
            states.push(state_after);
            all_results.extend(results);
        }
        (states, all_results)
    }

    fn cursors(&mut self, lane: LaneId) -> &mut Cursors {
        self.lanes.get_mut(&lane).expect("the lane is this sequencer's")
    }

    fn stay(&mut self, epoch: Epoch, lane: LaneId) -> &mut Stay {
        self.batches.get_mut(&(epoch, lane)).expect("a batch stays until its epoch is done")
    }
}

impl Stay {
    /// Hands records of its lane and epoch to their topics, on the nodes or in Kafka.
    fn publish(&self, results: &[Results], context: &mut Context) {
        context.show_results(results, &self.state_after);
        if context.settings().publishes && !results.is_empty() {
            context.log(LogCommand::Publish { results: results.to_vec(), leading: self.ours });
        }
    }
}
