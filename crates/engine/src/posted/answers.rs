//! The answers to a lane's posted events, from their epoch's end until a checkpoint holds them.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Epoch, LaneId, LaneState, LineResults, Partition, PostOutcome};

use crate::posted::lines::Passage;
use crate::posted::request_keys::Placed;

pub(crate) struct Answers {
    lane: LaneId,
    streams: BTreeMap<StreamId, Recent>,
    pub lost_topics: Vec<StreamId>,
}

#[derive(Default)]
struct Recent {
    /// How many of the stream's posted events have a result.
    answered: u64,
    /// How many of them some replica has seen in Kafka, or had a result before this one started.
    published: u64,
    /// The newest answers, each with its first result's number.
    passages: VecDeque<(Epoch, u64, Passage)>,
}

impl Answers {
    pub fn new(state: &LaneState) -> Answers {
        let recent = |answered| Recent { answered, published: answered, passages: VecDeque::new() };
        let streams = state.posted.iter().map(|(&stream, &count)| (stream, recent(count)));
        Answers { lane: state.lane, streams: streams.collect(), lost_topics: Vec::new() }
    }

    /// Takes a piece's passages off the front of `passages`.
    pub fn add(
        &mut self,
        epoch: Epoch,
        piece: Placed,
        passages: &mut impl Iterator<Item = Passage>,
    ) {
        let recent = self.streams.entry(piece.stream).or_default();
        while recent.answered < piece.first + u64::from(piece.count) {
            let passage = passages.next().expect("every posted event has its line");
            let first = recent.answered;
            recent.answered += u64::from(passage.count);
            recent.passages.push_back((epoch, first, passage));
        }
    }

    /// What to tell a client of a piece's lines from `from_line` on, once the piece has run.
    pub fn of(&self, piece: Placed, from_line: u16) -> Option<impl Iterator<Item = PostOutcome>> {
        // Another lane's piece ran before the checkpoint in which this lane got its key.
        let passages = match self.streams.get(&piece.stream) {
            _ if piece.lane != self.lane => const { &VecDeque::new() },
            recent => &recent.filter(|it| piece.first < it.answered)?.passages,
        };
        let skipped = from_line.saturating_sub(piece.first_line).min(piece.count);
        let numbers = piece.first + u64::from(skipped)..piece.first + u64::from(piece.count);
        let ran = move |first: u64, count, results| {
            let first_line = piece.first_line + (first - piece.first) as u16;
            PostOutcome::Ran { first_line, count, results }
        };
        let index_of = |number| passages.partition_point(|(_, first, _)| *first < number);
        let kept = passages.range(index_of(numbers.start)..index_of(numbers.end));
        let stored = (kept.len() == 0 && !numbers.is_empty()).then(|| {
            let is_confused = planted!("an-inherited-answer-comes-from-the-new-lane");
            let lane = if is_confused { self.lane } else { piece.lane };
            let (partition, first) = (Partition::posted(piece.stream, lane), numbers.start);
            ran(first, piece.count - skipped, LineResults::Stored { partition, first })
        });
        let texts = kept
            .map(move |(_, first, it)| ran(*first, it.count, LineResults::Text(it.text.clone())));
        Some(texts.chain(stored))
    }

    pub fn handle_published(&mut self, stream: StreamId, count: u64) {
        self.streams.entry(stream).and_modify(|it| it.published = it.published.max(count));
    }

    /// How many results wait to be published, in topics that exist.
    pub fn unpublished(&self) -> u64 {
        let streams = self.streams.iter().filter(|(stream, _)| !self.lost_topics.contains(stream));
        streams.map(|(_, it)| it.answered.saturating_sub(it.published)).sum()
    }

    /// Drops what a complete checkpoint holds.
    pub fn retire(&mut self, complete: Epoch) {
        for Recent { passages, .. } in self.streams.values_mut() {
            passages.drain(..passages.partition_point(|(epoch, ..)| *epoch <= complete));
        }
    }
}
