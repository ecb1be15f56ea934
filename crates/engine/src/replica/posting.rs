//! Carrying posted requests and their replies between the gateway, the lanes and other nodes.

use ledgerline_protocol::mark::Published;
use ledgerline_protocol::{Inquiry, LaneId, Message, Post, PostReply, Request, Seal};

use super::Replica;
use crate::posted::gateway::Sending;
use crate::sequencer::lane::Lane;

/// A message of replies is closed once it has about this much.
const MESSAGE_BYTES: usize = 256 << 10;

impl Replica {
    /// Delivers what the gateway and the lanes have to say, and returns whether there was anything.
    pub(super) fn carry_posts(&mut self) -> bool {
        let context = &mut self.shard.context;
        self.gateway.keep_time(context);
        let replies = std::mem::take(&mut context.post_replies);
        let has_carried = !replies.is_empty() || !self.gateway.outbox.is_empty();
        for (node, replies) in replies {
            if node == context.setup.node {
                self.gateway.handle_replies(replies, context);
            } else if context.layout().contains(node) {
                let mut bytes = 0;
                let is_joined = |last: &PostReply, _: &PostReply| {
                    bytes += last.outcome.text_bytes();
                    bytes < MESSAGE_BYTES || std::mem::take(&mut bytes) == 0
                };
                for some in replies.chunk_by(is_joined) {
                    context.tell([node], Message::PostReplies(some.to_vec()));
                }
            }
        }
        for (lane, sending) in std::mem::take(&mut self.gateway.outbox) {
            let context = &mut self.shard.context;
            let replicas = context.layout().nodes_of(context.layout().sequencer_of(lane));
            match sending {
                Sending::Post(post) => {
                    context.tell(replicas, Message::Post(post.clone()));
                    self.queue_post(post);
                }
                Sending::Inquiries(inquiries) => {
                    context.tell(replicas, Message::Inquiries(inquiries.clone()));
                    self.answer_inquiries(inquiries);
                }
            }
        }
        has_carried
    }

    pub(super) fn queue_post(&mut self, post: Post) {
        if let Some(index) = self.lane_for(&post.request) {
            self.lanes[index].handle_post(post, &mut self.shard.context);
        }
    }

    pub(super) fn queue_seal(&mut self, seal: Seal) {
        let id = self.shard.context.layout().lane_of_key(seal.key);
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.id() == id) {
            lane.sequencer.intakes.posts.handle_seal(seal);
        }
    }

    pub(super) fn answer_inquiries(&mut self, inquiries: Vec<Inquiry>) {
        for inquiry in inquiries {
            if let Some(index) = self.lane_for(&inquiry.request) {
                self.lanes[index].handle_inquiry(inquiry, &mut self.shard.context);
            }
        }
    }

    /// Hands the lanes the answers that have been released.
    pub(super) fn answer_posts(&mut self) {
        for (epoch, id, passages) in std::mem::take(&mut self.shard.batches.posted_answers) {
            let lane = self.lanes.iter_mut().find(|lane| lane.id() == id);
            let lane = lane.expect("only this shard's lanes are answered");
            lane.handle_answered(epoch, passages, &mut self.shard.context);
        }
    }

    /// Notes how far this replica, or a sibling, has seen posted events reach Kafka.
    pub(super) fn note_published(&mut self, all: &[Published]) {
        for Published { partition, count, .. } in all.iter().filter(|it| it.partition.is_posted()) {
            let id = LaneId(partition.index as u16);
            if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.id() == id) {
                lane.sequencer.intakes.posts.handle_published(partition.stream, *count);
            }
        }
    }

    /// Which of this replica's lanes takes a request, if any does and its stream exists.
    fn lane_for(&self, request: &Request) -> Option<usize> {
        let context = &self.shard.context;
        let id = context.layout().lane_of_key(request.key);
        let is_known = usize::from(request.stream.0) < context.setup.application.streams().len();
        self.lanes.iter().map(Lane::id).position(|lane| is_known && lane == id)
    }
}
