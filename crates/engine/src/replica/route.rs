//! Handing each input, message and finished job to the part of the replica that it concerns.

use ledgerline_api::erased::table_of;
use ledgerline_protocol::codec::is_stored_key;
use ledgerline_protocol::topics::GroupCall;
use ledgerline_protocol::{Epoch, LaneId, Layout, Message, NodeId, Pedigree, Proposal, Read};

use super::Replica;
use crate::jobs::Product;
use crate::sequencer::declare::Declared;
use crate::sequencer::intake::{Flow, work_of};
use crate::sequencer::lane::Lane;
use crate::shard::Shard;
use crate::{Awaited, Finished, Input, LogCommand, MeshCommand, Output, Stop};

impl Replica {
    pub(super) fn route(&mut self, input: Input) -> Result<(), Stop> {
        let context = &mut self.shard.context;
        match input {
            Input::Partition(partition) => {
                if let Some(lane) = find(&mut self.lanes, context.layout().lane_of(partition)) {
                    lane.sequencer.intakes.sources.queue(partition);
                }
            }
            Input::Source(chunk) => {
                let lane = find(&mut self.lanes, context.layout().lane_of(chunk.partition));
                let intakes =
                    &mut lane.expect("only followed partitions are read").sequencer.intakes;
                intakes.sources.queue(chunk.partition).push(chunk, context.now)?;
            }
            Input::Log { lane, records, at_end } => {
                let lane =
                    find(&mut self.lanes, lane).expect("only this sequencer's lanes are read");
                lane.handle_records(records, at_end, &mut self.shard.batches, context)?;
                self.shard.batches.release(
                    lane.id(),
                    &mut lane.receipts,
                    &mut self.shard.exchange,
                    context,
                )?;
                self.answer_posts();
                self.review_build();
            }
            Input::Peer(from, pedigree, message) if context.layout().contains(from) => {
                self.handle_message(from, pedigree, message)?;
            }
            Input::Peer(..) => {}
            Input::Connected(peer) => {
                self.leavers.forget(peer);
                self.shard.exchange.ask_again(peer, context);
                let progress = self.progress();
                self.shard.context.tell([peer], Message::Progress(progress));
            }
            Input::Finished(finished) => self.handle_finished(finished)?,
            Input::Fetched(fetched) => {
                context.trace(fetched.epoch).fetched = Some(context.now);
                context.note_arrival(fetched.epoch, Awaited::Rows);
                self.roles.handle_fetched(fetched, &mut self.shard)?;
            }
            Input::TimersFound(found) => {
                self.shard.timers.as_mut().expect("it has searched").handle_found(found, context);
            }
            Input::Schema { lane, id, resolution } => {
                let lane = find(&mut self.lanes, lane).expect("only this sequencer's lanes ask");
                lane.sequencer.intakes.handle_schema(id, Some(resolution), context.now);
            }
            Input::SchemaUnsettled { lane, id } => {
                let lane = find(&mut self.lanes, lane).expect("only this sequencer's lanes ask");
                lane.sequencer.intakes.handle_schema(id, None, context.now);
            }
            Input::Calendar(time) => {
                context.awaits_calendar = time.is_none();
                context.calendar = time.as_ref().map(|time| *time.end());
                context.surely_come = time.map_or(context.surely_come, |time| *time.start());
            }
            Input::Format(format) => context.note_format(format),
            Input::TablesOffered => self.shard.rows.handle_offer(),
            Input::Room(table, spare) => self.shard.rows.handle_room(table, spare, context),
            Input::Read(read) => {
                let sequencer = context.layout().sequencer_of(lane_for(&read, context.layout()));
                context.tell(context.layout().nodes_of(sequencer), Message::Read(read.clone()));
                self.queue_read(read);
            }
            Input::Post { post, is_new } => self.gateway.handle_post(post, is_new, context),
            Input::Withdraw(number) => self.gateway.handle_withdrawn(number),
            Input::Produce(batches) => self.producers.handle_batches(batches, context),
            Input::WithdrawProduced(numbers) => self.producers.handle_withdrawn(numbers, context),
            Input::Seal(seal) => {
                let sequencer =
                    context.layout().sequencer_of(context.layout().lane_of_key(seal.key));
                context.tell(context.layout().nodes_of(sequencer), Message::Seal(seal));
                self.queue_seal(seal);
            }
            Input::Propose(proposal) if context.layout().knows(proposal.decision.partition()) => {
                let lane = context.layout().lane_of(proposal.decision.partition());
                let sequencer = context.layout().nodes_of(context.layout().sequencer_of(lane));
                context.tell(sequencer, Message::Propose(proposal.clone()));
                self.queue_proposal(proposal);
            }
            Input::Propose(_) => {}
            Input::Group(call) => {
                let sequencer = context.layout().sequencer_of(LaneId(0));
                context.tell(context.layout().nodes_of(sequencer), Message::Group(call.clone()));
                self.queue_group_call(call);
            }
            Input::WantCheckpoint(epoch) => self.want_checkpoint(epoch),
            Input::Leave(hold) => {
                self.leavers.note(context.setup.node, hold, context.now);
                context.tell_everyone(Message::Leaving(hold));
                self.review_build();
            }
            Input::EndConfiguration => {
                let sequencer = context.layout().sequencer_of(LaneId(0));
                context.tell(context.layout().nodes_of(sequencer), Message::EndConfiguration);
                self.ends_configuration = true;
            }
            Input::CheckpointComplete(epoch) => self.handle_complete(epoch),
            Input::CheckpointStored(epoch) => {
                if self.shard.rows.must_await_store(context) {
                    context.note_arrival(context.done.next(), Awaited::Ingestion);
                }
                self.saving.stored = self.saving.stored.max(epoch);
                self.shard.rows.forget_stored(epoch);
            }
            Input::CheckpointSetAside(epoch) => {
                self.saving.handle_set_aside(epoch, &mut self.shard);
                self.lanes.iter_mut().for_each(|lane| lane.sequencer.intakes.posts.retire(epoch));
                self.refresh_progress();
                self.tell_everyone_of_progress();
            }
            Input::Flushed => self.shard.rows.handle_flushed(),
            Input::Published(counts) => {
                context.tell(context.siblings(), Message::Published(counts.clone()));
                self.note_published(&counts);
            }
            Input::PostedTopicsLost(streams) => {
                self.lanes
                    .iter_mut()
                    .for_each(|it| it.sequencer.intakes.posts.handle_lost_topics(&streams));
            }
            Input::Backlog(backlog) => self.backlog = backlog,
            Input::LogIsFull(is_full) => self.log_is_full = is_full,
            Input::LogIsReached(is_reached) => self.log_is_reached = is_reached,
            Input::LeaseHasLapsed(has_lapsed) => self.lease_has_lapsed = has_lapsed,
            Input::LogEndsAt(last) => self.lanes.iter_mut().for_each(|it| it.ends_at = Some(last)),
            Input::Stop(stop) => self.stop(stop),
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        pedigree: Pedigree,
        message: Message,
    ) -> Result<(), Stop> {
        let Shard { context, exchange, .. } = &mut self.shard;
        match message {
            Message::Payload(_) | Message::Digests(_) | Message::Offer(..)
                if !context.builds.takes_from(from, pedigree) => {}
            Message::Payload(payload) => {
                exchange.receive(
                    from,
                    (payload.name, payload.digest),
                    Some(payload.body),
                    context,
                )?;
            }
            Message::Digests(digests) => {
                digests
                    .into_iter()
                    .try_for_each(|seen| exchange.receive(from, seen, None, context))?;
            }
            Message::Offer(name, digest, bytes) => {
                exchange.handle_offer(from, (name, digest), bytes, context)?;
            }
            Message::Cover => exchange.peers.cover(from, context.now),
            Message::Want(names) => context.mesh(MeshCommand::Resend(from, names)),
            Message::Progress(progress) => self.handle_progress(from, pedigree, progress),
            Message::Begun(epoch) => context.learn_begun(epoch),
            Message::Appending(lane, epoch) => {
                context.learn_begun(epoch);
                if let Some(lane) = find(&mut self.lanes, lane) {
                    lane.sequencer.handle_announced(epoch, lane.logged(), context);
                }
            }
            Message::Published(counts) => {
                context.log(LogCommand::PublishedElsewhere(counts.clone()));
                self.note_published(&counts);
            }
            Message::Read(read) => self.queue_read(read),
            Message::Post(post) => self.queue_post(post),
            Message::Inquiries(inquiries) => self.answer_inquiries(inquiries),
            Message::PostReplies(replies) => self.gateway.handle_replies(replies, context),
            Message::Produce(_)
            | Message::ProduceInquiry(..)
            | Message::ProduceReplies(..)
            | Message::ProduceWithdrawal(..) => {
                self.handle_produce_message(from, message);
            }
            Message::Seal(seal) => self.queue_seal(seal),
            Message::Propose(proposal) => self.queue_proposal(proposal),
            Message::Group(call) => self.queue_group_call(call),
            Message::DueTimers(due) => self.queue_firings(from, &due),
            Message::Alarm(time) => self.set_alarm(from, time),
            Message::WantCheckpoint(epoch) => {
                self.checkpoint_wanted = self.checkpoint_wanted.max(epoch);
            }
            Message::Leaving(hold) => self.leavers.note(from, hold, context.now),
            Message::LightestFlow(lane, weight) => {
                super::sharing::handle_lightest(&mut self.lanes, (lane, weight), context);
            }
            Message::EndConfiguration => self.ends_configuration = true,
            Message::Replies(replies) => context.output(Output::Replies(replies)),
            Message::Bulletin(_) | Message::Record(..) => {}
            Message::Diverged(reason) => self.stop(Stop::Diverged(reason)),
        }
        Ok(())
    }

    fn handle_finished(&mut self, mut finished: Finished) -> Result<(), Stop> {
        let shard = &mut self.shard;
        shard.context.outputs.extend(finished.take_sequel().map(Output::Job));
        let Finished { epoch, product, is_counted, .. } = finished;
        if is_counted {
            shard.context.open_epoch(epoch).running_jobs -= 1;
        }
        shard.context.note_arrival(epoch, Awaited::Job);
        match product? {
            Product::Hub(product) => match self.roles.handle_product(epoch, product, shard)? {
                Some((lane, declared)) => self.handle_declared((epoch, lane), declared),
                None => Ok(()),
            },
            Product::Answers(lane, answers) => {
                let lane = find(&mut self.lanes, lane).expect("only its own lanes are answered");
                lane.sequencer.handle_ran(epoch, answers.ran, &shard.context);
                shard.batches.handle_answers(epoch, lane.id(), answers, &mut shard.context);
                let Shard { batches, exchange, context, .. } = shard;
                batches.release(lane.id(), &mut lane.receipts, exchange, context)?;
                self.answer_posts();
                self.review_build();
                Ok(())
            }
            Product::Merged(merged) => {
                let outputs = self.outputs.as_mut().expect("only a holder of outputs merges");
                outputs.handle_merged(epoch, merged, shard)
            }
        }
    }

    fn handle_declared(
        &mut self,
        (epoch, lane): (Epoch, LaneId),
        declared: Declared,
    ) -> Result<(), Stop> {
        let shard = &mut self.shard;
        shard.context.trace(epoch).declared = Some(shard.context.now);
        if let Some(lane) = find(&mut self.lanes, lane) {
            let size = (declared.event_keys, declared.event_bytes);
            lane.sequencer.handle_declared(declared.events(), size, &shard.context);
        }
        shard.batches.handle_declared((epoch, lane), declared);
        self.roles.handle_payloads(epoch, shard)
    }

    pub(super) fn handle_complete(&mut self, epoch: Epoch) {
        if self.saving.handle_complete(epoch, &mut self.shard.context) {
            if planted!("rows-are-dropped-before-they-are-stored") {
                self.shard.rows.forget_stored(epoch.min(self.shard.context.done));
            }
            self.saving.hand_over(self.vouched(), &mut self.shard.context);
            self.lanes.iter_mut().for_each(|lane| lane.sequencer.intakes.posts.retire(epoch));
            let progress = self.refresh_progress();
            self.shard.context.tell_everyone(Message::Progress(progress));
        }
    }

    fn queue_group_call(&mut self, call: GroupCall) {
        if let Some(lane) = find(&mut self.lanes, LaneId(0)) {
            lane.sequencer.intakes.group_calls.push(call);
        }
    }

    fn queue_proposal(&mut self, proposal: Proposal) {
        let (layout, partition) = (self.shard.context.layout(), proposal.decision.partition());
        if layout.knows(partition)
            && proposal.decision.is_sound()
            && let Some(lane) = find(&mut self.lanes, layout.lane_of(partition))
        {
            lane.sequencer.intakes.decisions.push(proposal);
        }
    }

    fn queue_read(&mut self, read: Read) {
        // Whatever enters the order log is replayed for ever, so it must be sound.
        let tables = self.shard.context.setup.application.tables().len();
        let is_sound = |key: &Vec<u8>| is_stored_key(key) && usize::from(table_of(key).0) < tables;
        if read.keys.len() <= Read::MAX_KEYS
            && read.keys.iter().all(is_sound)
            && read.scan.as_ref().is_none_or(|scan| self.shard.context.setup.can_scan(scan))
            && let Some(lane) = find(&mut self.lanes, lane_for(&read, self.shard.context.layout()))
        {
            let (intakes, now) = (&mut lane.sequencer.intakes, self.shard.context.now);
            intakes.shares.note_arrival(Flow::of_read(&read), work_of(&read), now);
            intakes.reads.push(read, now);
        }
    }
}

pub(super) fn find(lanes: &mut [Lane], id: LaneId) -> Option<&mut Lane> {
    lanes.iter_mut().find(|lane| lane.id() == id)
}

/// Tickets count up, so reads take the lanes in turn.
fn lane_for(read: &Read, layout: &Layout) -> LaneId {
    LaneId((read.ticket.number % u64::from(layout.lanes)) as u16)
}
