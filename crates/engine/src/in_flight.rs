//! The batches that a sequencer has in flight. Each is declared on its way to the planner, answered
//! on its way back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use crate::batch::Batch;
use crate::context::{Context, Urgency};
use crate::jobs::{Answers, Declared, Outcomes, Passage, Product, answer, declare};
use crate::lane::{Cut, Ordered};
use crate::{Awaited, Epoch, LaneId, LaneState, LogCommand, NodeId, Results};

pub(crate) struct InFlight {
    /// Released answers to posted events, for their lanes to take.
    pub posted_answers: Vec<(Epoch, LaneId, Vec<Passage>)>,
    /// For each of this shard's lanes, the last epoch whose answers have left.
    released: BTreeMap<LaneId, Epoch>,
    batches: BTreeMap<(Epoch, LaneId), Stay>,
    /// This replica's batches by digest, from their cut on. `None` while one is being declared.
    early: BTreeMap<(Epoch, LaneId, u64), Option<Declared>>,
}

struct Stay {
    /// Whether this replica appended the batch.
    ours: bool,
    digest: u64,
    first_results: Vec<u64>,
    state_after: LaneState,
    stage: Stage,
}

enum Stage {
    Declaring,
    Running(Arc<Declared>),
    Answering,
    /// Waits for the lane's earlier epochs.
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
            early: BTreeMap::new(),
        }
    }

    /// Whether to declare a batch of this epoch now. One that is being declared may be of any size.
    pub fn has_room(&self, epoch: Epoch, context: &Context) -> bool {
        let most = context.layout().declared_bytes();
        let size = |it: &Declared| it.event_bytes.min(most) + it.batch_bytes;
        let bytes = |declared: Option<&Declared>| declared.map_or(most, size);
        let ordered = self.batches.values().map(|stay| match &stay.stage {
            Stage::Declaring => bytes(None),
            Stage::Running(declared) => bytes(Some(declared)),
            _ => 0,
        });
        let all = ordered.chain(self.early.values().map(|early| bytes(early.as_ref())));
        context.open.contains_key(&epoch)
            && (epoch == context.done.next() || all.sum::<usize>() < context.settings().ahead_bytes)
    }

    /// Declares a batch that may never count.
    pub fn handle_cut(&mut self, lane: LaneId, cut: Cut, context: &mut Context) {
        let Cut { epoch, digest, record } = cut;
        if self.has_room(epoch, context)
            && let Entry::Vacant(entry) = self.early.entry((epoch, lane, digest))
        {
            entry.insert(None);
            context.spawn_guarded(epoch, Urgency::RunsBeside, move |setup, guard| {
                let batch = Batch::decode(setup.ledger, &record)?.expect("this replica wrote it");
                let declared = declare::declare(setup, &batch, guard)?;
                Ok(Product::DeclaredEarly(lane, digest, declared))
            });
        }
    }

    /// Keeps an early declaration, or gives it back if its batch has counted meanwhile.
    pub fn handle_declared_early(
        &mut self,
        (epoch, lane, digest): (Epoch, LaneId, u64),
        declared: Declared,
    ) -> Option<Declared> {
        if self.batches.get(&(epoch, lane)).is_some_and(|stay| stay.digest == digest) {
            return Some(declared);
        }
        self.early.insert((epoch, lane, digest), Some(declared));
        None
    }

    /// Returns the batch's declaration if that is already made.
    pub fn handle_ordered(&mut self, ordered: Ordered, context: &mut Context) -> Option<Declared> {
        let Ordered { batch, first_results, state_after } = ordered;
        let (epoch, lane) = (batch.header.epoch, batch.header.lane);
        let ours = batch.header.leading_replica == context.setup.node.replica;
        let digest = batch.digest;
        let stay = Stay { ours, digest, first_results, state_after, stage: Stage::Declaring };
        self.batches.insert((epoch, lane), stay);
        let author = NodeId { replica: batch.header.leading_replica, ..context.setup.node };
        context.note_arrival(epoch, Awaited::Batch(lane, author));
        context.trace(epoch).logged = Some(context.now);
        context.trace(epoch).events += batch.events() as u32;
        if let Some(early) = self.early.remove(&(epoch, lane, digest)) {
            return early;
        }
        context.spawn_guarded(epoch, Urgency::RunsBeside, move |setup, guard| {
            Ok(Product::Declared(lane, declare::declare(setup, &batch, guard)?))
        });
        None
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
        let released = self.released.get_mut(&lane).expect("the lane is this sequencer's");
        while let Some(stay) = self.batches.get_mut(&(released.next(), lane))
            && let Stage::Answered(answers) = &mut stay.stage
            && !context.is_beyond_configuration(released.next())
        {
            *released = released.next();
            context.trace(*released).answered = Some(context.now);
            let posted = std::mem::take(&mut answers.posted);
            self.posted_answers.extend((!posted.is_empty()).then_some((*released, lane, posted)));
            stay.stage = Stage::Released(release(std::mem::take(answers), stay.ours, context));
        }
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
        self.early.retain(|(cut, ..), _| *cut > epoch);
        (states, all_results)
    }

    fn stay(&mut self, epoch: Epoch, lane: LaneId) -> &mut Stay {
        self.batches.get_mut(&(epoch, lane)).expect("a batch stays until its epoch is done")
    }
}

/// Sends answers on their way, and returns the results for the next checkpoint.
fn release(answers: Answers, leading: bool, context: &mut Context) -> Vec<Results> {
    for (node, replies) in answers.replies {
        context.reply(node, replies);
    }
    if context.settings().publishes && !answers.results.is_empty() {
        context.log(LogCommand::Publish { results: answers.results.clone(), leading });
    }
    answers.results
}
