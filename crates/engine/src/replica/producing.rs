//! Carrying produced batches and their verdicts between the courier, the lanes and other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::topics::Sequences;
use ledgerline_protocol::{Epoch, Message, NodeId, Partition};

use super::Replica;
use super::route::find;

impl Replica {
    /// Gives a replica that has just resumed the producers that its checkpoint holds.
    pub fn with_sequences(mut self, mut sequences: BTreeMap<Partition, Sequences>) -> Replica {
        sequences.retain(|_, _| !planted!("a-restart-forgets-the-sequences"));
        for (partition, table) in sequences {
            let lane = self.shard.context.layout().lane_of(partition);
            if let Some(lane) = find(&mut self.lanes, lane) {
                let context = &self.shard.context;
                let time = lane.time();
                let intake = &mut lane.sequencer.intakes.produced;
                if let Some(last) = table.last_unsequenced() {
                    let age = Duration::from_millis(time.0.saturating_sub(last.0));
                    intake.unsequenced.note(partition.stream, age, context.now);
                }
                intake.sequences.insert(partition, (context.done, table));
            }
        }
        self
    }

    /// Delivers what the courier and the lanes have to say, and returns whether there was anything.
    pub(super) fn carry_produced(&mut self) -> bool {
        let (context, mut own) = (&mut self.shard.context, Vec::new());
        let (this, last_final) = (context.setup.node, self.roles.last_final(context));
        let mut sendings = self.producers.poll(context);
        for lane in &mut self.lanes {
            let (id, intake) = (lane.id(), &mut lane.sequencer.intakes.produced);
            intake.release(last_final, context);
            let replies = std::mem::take(&mut intake.replies).into_iter();
            let replies = replies.filter(|(node, _)| context.layout().contains(*node));
            sendings
                .extend(replies.map(|(to, it)| (id, Some(to), Message::ProduceReplies(id, it))));
        }
        let has_carried = !sendings.is_empty();
        for (lane, to, message) in sendings {
            let sequencer = context.layout().sequencer_of(lane);
            match to {
                Some(node) if node == this => own.push(message),
                Some(node) => context.mesh(crate::MeshCommand::Send(node, message)),
                None => {
                    own.extend((sequencer == this.shard).then(|| message.clone()));
                    context.tell(context.layout().nodes_of(sequencer), message);
                }
            }
        }
        own.into_iter().for_each(|message| self.handle_produce_message(this, message));
        has_carried
    }

    pub(super) fn handle_produce_message(&mut self, from: NodeId, message: Message) {
        let context = &mut self.shard.context;
        match message {
            Message::Produce(copies) => {
                // Whatever enters the order log is replayed for ever, so it must be sound.
                for copy in copies.iter().filter(|it| it.is_sound(context.layout())) {
                    let lane = find(&mut self.lanes, context.layout().lane_of(copy.partition));
                    if let Some(lane) = lane {
                        let intakes = &mut lane.sequencer.intakes;
                        intakes.produced.push(copy.clone(), &mut intakes.shares, context);
                    }
                }
            }
            Message::ProduceInquiry(lane, copies) => {
                if let Some(lane) = find(&mut self.lanes, lane) {
                    let intake = &mut lane.sequencer.intakes.produced;
                    intake.handle_inquiry(from, copies, self.roles.last_final(context), context);
                }
            }
            Message::ProduceWithdrawal(lane, numbers) => {
                if let Some(lane) = find(&mut self.lanes, lane) {
                    lane.sequencer.intakes.produced.withdraw(from, numbers);
                }
            }
            Message::ProduceReplies(lane, replies) => {
                self.producers.handle_replies((from, lane), replies, context);
            }
            _ => unreachable!("no other message is routed here"),
        }
    }

    /// Completes the part of an epoch that is done, if it has one, with the lanes' producers.
    pub(super) fn close_topics(&mut self, epoch: Epoch, time_ms: u64) {
        let intakes = self.lanes.iter().map(|lane| &lane.sequencer.intakes.produced);
        if let Some((part, shown)) = self.saving.part_with_topics(epoch) {
            let sequences = intakes.flat_map(|intake| intake.sequences_at(epoch)).collect();
            part.topics = Some(Arc::new(crate::TopicsPart { time_ms, shown, sequences }));
        }
        self.lanes.iter_mut().for_each(|lane| lane.sequencer.intakes.produced.settle(epoch));
    }
}
