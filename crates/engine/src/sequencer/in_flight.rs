//! The batches that a sequencer has in flight. Each is declared on its way to the planner, answered
//! on its way back.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{Epoch, LaneId, LaneState, NodeId, Results};

use crate::context::{Context, Urgency};
use crate::jobs::Product;
use crate::posted::lines::Passage;
use crate::sequencer::answer::{Answers, Outcomes};
use crate::sequencer::declare::Declared;
use crate::sequencer::lane::Ordered;
use crate::sequencer::receipts::ReceiptBook;
use crate::sequencer::{answer, declare};
use crate::{Awaited, LogCommand, Stop};

pub(crate) struct InFlight {
    /// Released answers to posted events, for their lanes to take.
    pub posted_answers: Vec<(Epoch, LaneId, Vec<Passage>)>,
    /// For each of this shard's lanes, the last epoch whose answers have left.
    released: BTreeMap<LaneId, Epoch>,
    batches: BTreeMap<(Epoch, LaneId), Stay>,
}

struct Stay {
    /// Whether this replica appended the batch.
    ours: bool,
    first_results: Vec<u64>,
    state_after: LaneState,
    stage: Stage,
}

enum Stage {
    Declaring,
    Running(Arc<Declared>),
    Answering,
    /// Waits for its receipt, and for the lane's earlier epochs.
    Answered(Answers),
    Released(Vec<Results>),
}

impl InFlight {
    pub fn new(context: &Context) -> InFlight {
        let lanes = context.layout().lanes_of(context.shard());
        InFlight {
            posted_answers: Vec::new(),
            released: lanes.map(|lane| (lane, context.done)).collect(),
            batches: BTreeMap::new(),
        }
    }

    /// Whether to declare a lane's batch of this epoch now.
    ///
    /// Only the batches before it count, and each as the most that it may yet take. So the answer
    /// can only change to yes, and does not depend on the order in which lanes are read. A verdict
    /// on a poison event needs that, as the replay must get as far as the first run did.
    pub fn has_room(&self, (epoch, lane): (Epoch, LaneId), context: &Context) -> bool {
        if !context.open.contains_key(&epoch) {
            return false;
        }
        let most_keys = context.layout().declared_bytes();
        let most = most_keys.saturating_add(context.settings().batch_bytes);
        let bytes = |batch| match self.batches.get(&batch).map(|stay| &stay.stage) {
            None | Some(Stage::Declaring) => most,
            Some(Stage::Running(it)) => most.min(it.event_bytes.min(most_keys) + it.batch_bytes),
            Some(_) => 0,
        };
        let of_epoch = |&epoch: &Epoch| self.released.keys().map(move |&lane| (epoch, lane));
        let earlier = context.open.keys().flat_map(of_epoch).take_while(|&it| it < (epoch, lane));
        epoch == context.done.next()
            || earlier.map(bytes).fold(0, usize::saturating_add) < context.settings().ahead_bytes
    }

    /// Has a batch declared.
    pub fn handle_ordered(&mut self, ordered: Ordered, context: &mut Context) {
        let Ordered { batch, first_results, state_after } = ordered;
        let (epoch, lane) = (batch.header.epoch, batch.header.lane);
        let ours = batch.header.leading_replica == context.setup.node.replica;
        let stay = Stay { ours, first_results, state_after, stage: Stage::Declaring };
        self.batches.insert((epoch, lane), stay);
        let author = NodeId { replica: batch.header.leading_replica, ..context.setup.node };
        context.note_arrival(epoch, Awaited::Batch(lane, author));
        context.trace(epoch).logged = Some(context.now);
        context.trace(epoch).events += batch.events() as u32;
        context.spawn_guarded(epoch, Urgency::RunsBeside, move |setup, guard| {
            Ok(Product::Declared(lane, declare::declare(setup, &batch, guard)?))
        });
    }

    pub fn handle_declared(&mut self, epoch: Epoch, lane: LaneId, declared: Arc<Declared>) {
        self.stay(epoch, lane).stage = Stage::Running(declared);
    }

    pub fn handle_outcomes(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        outcomes: Outcomes,
        context: &mut Context,
    ) {
        let stay = self.stay(epoch, lane);
        let Stage::Running(declared) = std::mem::replace(&mut stay.stage, Stage::Answering) else {
            panic!("outcomes come once, for a declared batch");
        };
        let first_results = std::mem::take(&mut stay.first_results);
        context.spawn(epoch, Urgency::RunsBeside, move |setup| {
            let answers =
                answer::answer(setup, (epoch, lane), &declared, &first_results, &outcomes)?;
            Ok(Product::Answers(lane, answers))
        });
    }

    pub fn handle_answers(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        mut answers: Answers,
        context: &mut Context,
    ) {
        for (reason, count) in std::mem::take(&mut answers.rejections) {
            *context.trace(epoch).rejections.entry(reason).or_default() += count;
        }
        self.stay(epoch, lane).stage = Stage::Answered(answers);
    }

    /// Lets out, in order, those of a lane's answers that have their receipts.
    pub fn release(
        &mut self,
        lane: LaneId,
        receipts: &mut ReceiptBook,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let released = self.released.get_mut(&lane).expect("the lane is this sequencer's");
        let mut epoch = released.next();
        while let Some(stay) = self.batches.get_mut(&(epoch, lane))
            && let Stage::Answered(answers) = &mut stay.stage
            && !context.is_beyond_configuration(epoch)
        {
            let covered = answers.digest.map(|digest| receipts.cover(epoch, digest, context));
            if covered.unwrap_or(Ok(true))? && epoch == released.next() {
                *released = epoch;
                context.trace(epoch).answered = Some(context.now);
                let posted = std::mem::take(&mut answers.posted);
                self.posted_answers.extend((!posted.is_empty()).then_some((epoch, lane, posted)));
                stay.stage = Stage::Released(send(std::mem::take(answers), stay.ours, context));
            }
            epoch = epoch.next();
        }
        Ok(())
    }

    pub fn released(&self) -> impl Iterator<Item = (LaneId, Epoch)> {
        self.released.iter().map(|(&lane, &epoch)| (lane, epoch))
    }

    pub fn is_done_with(&self, epoch: Epoch) -> bool {
        self.released.values().all(|&released| released >= epoch)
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

    fn stay(&mut self, epoch: Epoch, lane: LaneId) -> &mut Stay {
        self.batches.get_mut(&(epoch, lane)).expect("a batch stays until its epoch is done")
    }
}

/// Sends answers on their way, and returns the results for the next checkpoint.
fn send(answers: Answers, leading: bool, context: &mut Context) -> Vec<Results> {
    for (node, replies) in answers.replies {
        context.reply(node, replies);
    }
    if context.settings().publishes && !answers.results.is_empty() {
        context.log(LogCommand::Publish { results: answers.results.clone(), leading });
    }
    answers.results
}
