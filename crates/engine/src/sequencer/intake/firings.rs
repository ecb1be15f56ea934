//! The intake for the timers that owners [offer](crate::timers) as due.
//!
//! A batch's firings of one stream are a piece of its posted events, which no client waits for. So
//! their results are numbered, saved and published as those are. They run after the clients' events,
//! in a new run at each change of stream, which keeps the earliest first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{EventPayload, Firing, SLOTS, StreamId};
use ledgerline_protocol::codec::{Reader, is_stored_key};
use ledgerline_protocol::posted::Piece;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{
    ChunkBuilder, DueTimers, Epoch, Partition, Position, Request, RequestKey, ShardId,
};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::{Draft, Intake, Ordered, Room, Turn};
use crate::context::Context;
use crate::sequencer::head::Head;

/// Each run has its own results, so many tiny ones would take more memory than is counted.
const MOST_RUNS: usize = 1024;

pub(crate) struct Firings {
    /// The newest offer of each shard.
    offers: BTreeMap<ShardId, Offer>,
    /// The shard whose firings were cut last. The next batch begins after it.
    last_cut: ShardId,
    /// The timers in batches that are under way, by the hashes of their keys.
    under_way: BTreeSet<u64>,
    /// Those in the batches after `forgotten`, each with its last epoch; and the same, oldest first.
    ordered: BTreeMap<u64, Epoch>,
    by_age: VecDeque<(Epoch, u64)>,
    forgotten: Epoch,
}

#[derive(Default)]
struct Offer {
    after: Epoch,
    /// Those that are in no batch after that epoch, earliest first.
    waiting: VecDeque<Waiting>,
    /// When the lane last ordered one of the shard's firings, or had none to order.
    served_at: Duration,
}

struct Waiting {
    hash: u64,
    stream: StreamId,
    firing: Bytes,
}

impl Firings {
    pub fn new(context: &Context) -> Firings {
        let (offers, last_cut, under_way, ordered, by_age) = Default::default();
        Firings { offers, last_cut, under_way, ordered, by_age, forgotten: context.done }
    }

    pub fn handle_offer(&mut self, from: ShardId, due: &DueTimers, context: &Context) {
        let offer = self.offers.entry(from).or_default();
        if due.after < offer.after.max(self.forgotten) {
            return;
        }
        if offer.waiting.is_empty() {
            offer.served_at = context.now;
        }
        offer.after = due.after;
        offer.waiting.clear();
        let mut reader = Reader(&due.firings);
        // Whatever enters the order log is replayed for ever, so it must be sound.
        while let Ok(bytes) = reader.bytes()
            && let Some(Firing { key, .. }) = Firing::read(bytes).filter(|it| is_stored_key(it.key))
            && let Some(stream) = context.setup.application.stream_of_timer(key)
        {
            let hash = xxh3_64_with_seed(key, context.setup.ledger);
            let is_ordered = self.ordered.get(&hash).is_some_and(|epoch| *epoch > due.after);
            if !is_ordered && !self.under_way.contains(&hash) {
                let firing = due.firings.slice_ref(bytes);
                offer.waiting.push_back(Waiting { hash, stream, firing });
            }
        }
    }
}

impl Intake for Firings {
    fn is_due(&self, turn: &Turn, _: &Context) -> bool {
        turn.takes_firings && self.offers.values().any(|offer| !offer.waiting.is_empty())
    }

    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context) {
        if !self.is_due(turn, context) {
            return;
        }
        let (mut runs, mut count) = (Vec::<(StreamId, ChunkBuilder)>::new(), 0);
        let mut offers = Vec::from_iter(&mut self.offers);
        offers.sort_by_key(|(shard, _)| **shard <= self.last_cut);
        for (shard, offer) in offers {
            let Room { events, bytes } = &mut draft.room;
            while (count == 0 || *events > 0 && *bytes > 0 && count < Request::MAX_LINES)
                && runs.len() < MOST_RUNS
                && let Some(Waiting { hash, stream, firing }) = offer.waiting.pop_front()
            {
                let last = runs.pop_if(|(last, _)| *last == stream);
                let mut records = last.map(|(_, records)| records).unwrap_or_default();
                records.push_record(0, EventPayload::Firing(&firing), None);
                runs.push((stream, records));
                (*events, *bytes) = (events.saturating_sub(1), bytes.saturating_sub(firing.len()));
                (self.last_cut, count) = (*shard, count + 1);
                self.under_way.insert(hash);
            }
        }
        add_runs(draft, runs, turn.head, context);
    }

    fn handle_ordered(&mut self, ordered: Ordered, head: &mut Head, context: &mut Context) {
        if !context.setup.application.has_timers() {
            return;
        }
        let known = self.by_age.len();
        for run in ordered.batch.runs.iter().filter(|run| run.partition.is_posted()) {
            let mut reader = Reader(&run.records);
            while let Ok(Record { payload, .. }) = Record::read(&mut reader) {
                let EventPayload::Firing(bytes) = payload else { continue };
                let Some(Firing { key, .. }) = Firing::read(bytes) else { continue };
                let hash = xxh3_64_with_seed(key, context.setup.ledger);
                self.under_way.remove(&hash);
                self.ordered.insert(hash, head.epoch);
                self.by_age.push_back((head.epoch, hash));
                let owner = self.offers.entry(context.layout().owner_of(key));
                owner.and_modify(|offer| offer.served_at = context.now);
            }
        }
        if !ordered.is_ours && self.by_age.len() > known {
            for Offer { after, waiting, .. } in self.offers.values_mut() {
                waiting.retain(|it| self.ordered.get(&it.hash).is_none_or(|epoch| epoch <= after));
            }
        }
    }

    /// What is left of each offer lacks its beginning, and must not run before that. Owners repeat them.
    fn give_up_under_way(&mut self, _: Duration) {
        if !std::mem::take(&mut self.under_way).is_empty()
            && !planted!("a-lost-firing-is-overtaken")
        {
            self.offers.values_mut().for_each(|offer| offer.waiting.clear());
        }
    }

    fn advance(&mut self, context: &mut Context) {
        let old = context.done.minus(context.settings().window_epochs);
        while let Some((epoch, hash)) = self.by_age.pop_front_if(|(epoch, _)| *epoch <= old) {
            self.forgotten = epoch;
            if self.ordered.get(&hash) == Some(&epoch) {
                self.ordered.remove(&hash);
            }
        }
    }

    /// The bytes are judged by the first firing of each offer.
    fn backlog(&self) -> Room {
        self.offers.values().fold(Room::default(), |sum, Offer { waiting, .. }| Room {
            events: sum.events + waiting.len(),
            bytes: sum.bytes + waiting.front().map_or(0, |it| it.firing.len() * waiting.len()),
        })
    }

    fn is_neglected(&self, patience: Duration, turn: &Turn, context: &Context) -> bool {
        let has_waited =
            |it: &Offer| !it.waiting.is_empty() && it.served_at + patience <= context.now;
        turn.takes_firings && self.offers.values().any(has_waited)
    }
}

/// Adds the runs after the posted events, with one piece for each stream.
fn add_runs(
    draft: &mut Draft,
    runs: Vec<(StreamId, ChunkBuilder)>,
    head: &Head,
    context: &Context,
) {
    let mut streams = BTreeMap::new();
    for (stream, records) in runs {
        let partition = Partition::posted(stream, head.state.lane);
        let chunk = records.finish(partition, Position::START, Position::START);
        // No client knows this key. It only has to be new, and in one of the lane's slots.
        let hash = || (xxh3_128_with_seed(&chunk.records, head.state.digest), 0);
        streams.entry(stream).or_insert_with(hash).1 += chunk.count as u16;
        draft.runs.push(vec![chunk]);
    }
    let slot = context.layout().key_slots_of(head.state.lane).start;
    draft.posted.pieces.extend(streams.into_iter().map(|(stream, (hash, count))| {
        let first = hash as u64 / u64::from(SLOTS) * u64::from(SLOTS) + u64::from(slot);
        let key = RequestKey([first, (hash >> 64) as u64]);
        Piece { key, is_keyed: false, fingerprint: 0, stream, sent_ms: None, first_line: 0, count }
    }));
}
