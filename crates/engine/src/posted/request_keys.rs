//! The keys that a lane remembers: an index in memory, and the records that checkpoints keep of it.
//!
//! The index holds no results, only their numbers. A key counts for as long as its cohort is in the
//! lane's [`KeyWindow`], so forgetting many keys is one step, and their memory is freed later.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::posted::{
    KeyWindow, Piece, Pieces, PostOutcome, Request, RequestKey, Seal, read_lines,
};
use ledgerline_protocol::{Checkpoint, Epoch, LaneId, LaneState, Layout, ShardId};

/// The pieces that one lane ordered in one epoch, as a checkpoint keeps them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRecords {
    /// The lane.
    pub lane: LaneId,
    /// The epoch.
    pub epoch: Epoch,
    records: Bytes,
}

/// The keys of one shard's lanes, on their way from a checkpoint into a new replica.
pub struct RestoredKeys {
    /// It has been given the records up to this epoch for an earlier checkpoint.
    earlier: Epoch,
    epoch: Epoch,
    lanes: BTreeMap<LaneId, (KeyTable, KeyWindow)>,
    /// By the lane that wrote them, and the id that their cohort had there.
    wanted: BTreeMap<(LaneId, u32), Wanted>,
}

/// The records that one lane has written for one cohort.
struct Wanted {
    from: Epoch,
    pieces: u64,
    found: u64,
    /// The lanes and cohorts of this shard that the keys belong to now, each with its slots.
    heirs: Vec<(Range<u16>, LaneId, u32)>,
}

/// A piece, and where its results are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Placed {
    pub key: RequestKey,
    pub stream: StreamId,
    pub first_line: u16,
    pub count: u16,
    /// The lane that ordered it, which may not have its key any more.
    pub lane: LaneId,
    /// How many results that lane had made for the stream's posted events before these.
    pub first: u64,
}

/// Keys by slot. Each slot's table is small, so growing or sweeping it holds up no epoch.
pub(crate) struct KeyTable {
    lane: LaneId,
    slots: BTreeMap<u16, Slot>,
    /// The next slot to sweep is this one, or the first after it.
    sweep_from: u16,
    /// The cohorts of which the checkpoint store had lost some records up to `restored`.
    incomplete: Vec<u32>,
    restored: Epoch,
}

#[derive(Default)]
struct Slot {
    entries: HashTable<Entry>,
    /// The pieces after the first, of the few requests that have any.
    later: BTreeMap<RequestKey, Vec<Placed>>,
}

/// A key and its first piece, in 48 bytes.
struct Entry {
    key: RequestKey,
    fingerprint: u128,
    first: u64,
    cohort: u32,
    count: u16,
    stream: StreamId,
}

/// What a lane knows of a request that it does not refuse.
#[derive(Clone, Copy, Default)]
pub(crate) struct Known<'a> {
    first: Option<Placed>,
    later: &'a [Placed],
}

impl Known<'_> {
    /// How many of its lines are in the order log.
    pub fn lines(&self) -> u16 {
        self.later.last().copied().or(self.first).map_or(0, |last| last.first_line + last.count)
    }

    pub fn includes(&self, piece: Placed) -> bool {
        let later = self.later.binary_search_by_key(&piece.first_line, |it| it.first_line);
        later.map_or(self.first, |index| Some(self.later[index])) == Some(piece)
    }

    pub fn pieces(&self) -> impl Iterator<Item = Placed> {
        self.first.into_iter().chain(self.later.iter().copied())
    }
}

impl KeyTable {
    fn new(lane: LaneId) -> KeyTable {
        let (slots, sweep_from, incomplete, restored) = Default::default();
        KeyTable { lane, slots, sweep_from, incomplete, restored }
    }

    /// Whether a cohort that is remembered lacks some keys.
    pub fn lacks_keys(&self, window: &KeyWindow) -> bool {
        self.incomplete.iter().any(|&id| window.index_of(id).is_some())
    }

    fn is_incomplete(&self, cohort: u32, window: &KeyWindow) -> bool {
        self.incomplete.contains(&cohort) && window.index_of(cohort).is_some()
    }

    /// What a batch with these pieces says as [`Pieces::cohorts`].
    pub fn cohorts_of(&self, pieces: &[Piece], window: &KeyWindow) -> Vec<(RequestKey, u32)> {
        let continued = pieces.iter().filter(|piece| piece.first_line > 0).map(|piece| piece.key);
        continued.filter_map(|key| Some((key, self.find(key, window)?.0.cohort))).collect()
    }

    /// The cohort of a lost key that its batch does not name, whose window ends no later than `latest`.
    /// Its first piece was still under way then, so it is the newest request, in the last of those.
    fn incomplete_cohort(&self, window: &KeyWindow, latest: LedgerTime) -> Option<u32> {
        let remembered = self.incomplete.iter().filter_map(|&id| window.index_of(id));
        let cohorts = remembered.map(|index| &window.cohorts()[index]);
        cohorts.max_by_key(|it| (it.ends <= latest, it.ends)).map(|it| it.id)
    }

    /// Whether a lost record may have said that some lines of this request have run. One without a
    /// client's key is never ordered before its gateway has received it.
    fn may_have_lost(&self, request: &Request, window: &KeyWindow) -> bool {
        let is_whole = |(_, known): (_, Known)| {
            known.pieces().map(|it| u32::from(it.count)).sum::<u32>() == u32::from(request.lines)
        };
        self.lacks_keys(window)
            && (request.is_keyed || request.after < self.restored)
            && !self.find(request.key, window).is_some_and(is_whole)
    }

    /// What is known of a request after the batch of epoch `logged`, or else why it must not run.
    /// A refusal without an outcome means that this replica cannot speak for the lane: it is too far
    /// behind, or lacks some keys.
    pub fn look_up(
        &self,
        request: &Request,
        window: &KeyWindow,
        logged: Epoch,
    ) -> Result<Known<'_>, Option<PostOutcome>> {
        if window.is_too_late_for(request) {
            return Err(Some(PostOutcome::Stale));
        }
        if self.may_have_lost(request, window) {
            return Err(None);
        }
        let Some((entry, known)) = self.find(request.key, window) else {
            let is_safe = !window.may_have_forgotten(request.key, request.sent_ms)
                && !self.may_be_sealed(request, window);
            return if is_safe { Ok(Known::default()) } else { Err(Some(PostOutcome::Expired)) };
        };
        // A copy from after the window may run anew where the key is already forgotten. So it must
        // not get the first answer here, nor be told that it has no effect.
        let ended = window.index_of(entry.cohort).and_then(|index| window.cohorts()[index].ended);
        if logged < request.after {
            Err(None)
        } else if ended.is_some_and(|end| end <= request.after) {
            Err(Some(PostOutcome::Expired))
        } else if entry.fingerprint != request.fingerprint {
            Err(Some(PostOutcome::KeyReused))
        } else if known.lines() < request.lines && self.may_be_sealed(request, window) {
            Err(Some(PostOutcome::Expired))
        } else {
            Ok(known)
        }
    }

    /// Whether no further line of a request may be ordered: it has a seal, or its seal may have been
    /// forgotten.
    fn may_be_sealed(&self, request: &Request, window: &KeyWindow) -> bool {
        let seal = Seal::entry(request.key, request.sent_ms);
        window.may_have_forgotten(seal, request.sent_ms)
            || request.is_keyed && self.find(seal, window).is_some()
    }

    /// The first piece of the request that has this key.
    pub fn first_piece(&self, key: RequestKey, window: &KeyWindow) -> Option<Placed> {
        self.find(key, window)?.1.first
    }

    fn find(&self, key: RequestKey, window: &KeyWindow) -> Option<(&Entry, Known<'_>)> {
        let slot = self.slots.get(&key.slot())?;
        let entry = slot.entries.find(hash(key), |entry| entry.key == key)?;
        let cohort = &window.cohorts()[window.index_of(entry.cohort)?];
        let lane = cohort.sources(self.lane).next()?.lane;
        let Entry { stream, count, first, .. } = *entry;
        let first = Some(Placed { key, stream, first_line: 0, count, lane, first });
        Some((entry, Known { first, later: slot.later.get(&key).map_or(&[], Vec::as_slice) }))
    }

    /// Takes in a batch's pieces and seals, and numbers the pieces' results. Returns the pieces with
    /// their places, and what a checkpoint must keep.
    pub fn record(
        &mut self,
        Pieces { retention, pieces, seals, cohorts }: &Pieces,
        (epoch, time): (Epoch, LedgerTime),
        state: &mut LaneState,
    ) -> (Vec<Placed>, KeyRecords) {
        let mut records = Vec::with_capacity(pieces.len() * Piece::BYTES);
        let place = |piece @ &Piece { key, fingerprint, stream, first_line, count, .. }| {
            let results = state.posted.entry(stream).or_default();
            let placed =
                Placed { key, stream, first_line, count, lane: state.lane, first: *results };
            *results += u64::from(count);
            let cohort = match first_line {
                0 => Some(state.keys.cohort_for(piece, *retention, (epoch, time))),
                // The key may have been forgotten while this piece was on its way into the log.
                // If it is lost instead, this piece must count once a backup brings it back.
                _ => (self.find(key, &state.keys).map(|(entry, _)| entry.cohort)).or_else(|| {
                    let latest = *retention.ends_for(piece, time).end();
                    match cohorts.iter().find(|(named, _)| *named == key) {
                        Some(&(_, id)) => self.is_incomplete(id, &state.keys).then_some(id),
                        None => self.incomplete_cohort(&state.keys, latest),
                    }
                }),
            };
            if let Some(cohort) = cohort {
                state.keys.count(cohort, piece, *retention);
                self.add(placed, fingerprint, cohort, &state.keys);
                write_record(&mut records, placed, fingerprint, cohort);
            }
            placed
        };
        let placed = pieces.iter().map(place).collect();
        for piece @ Piece { key, stream, count, .. } in seals.iter().map(Seal::as_piece) {
            let placed = Placed { key, stream, first_line: 0, count, lane: state.lane, first: 0 };
            let cohort = state.keys.cohort_for(&piece, *retention, (epoch, time));
            state.keys.count(cohort, &piece, *retention);
            self.add(placed, piece.fingerprint, cohort, &state.keys);
            write_record(&mut records, placed, piece.fingerprint, cohort);
        }
        (placed, KeyRecords { lane: state.lane, epoch, records: records.into() })
    }

    fn add(&mut self, placed: Placed, fingerprint: u128, cohort: u32, window: &KeyWindow) {
        let Placed { key, stream, count, first, first_line, .. } = placed;
        let slot = self.slots.entry(key.slot()).or_default();
        if first_line > 0 {
            return slot.later.entry(key).or_default().push(placed);
        }
        if slot.entries.len() == slot.entries.capacity() {
            slot.sweep(window);
        }
        slot.later.remove(&key);
        let entry = slot.entries.entry(hash(key), |entry| entry.key == key, |it| hash(it.key));
        entry.insert(Entry { key, fingerprint, first, cohort, count, stream });
    }

    /// Frees the forgotten keys of one slot, so that memory comes back when the rate falls.
    pub fn sweep(&mut self, window: &KeyWindow) {
        let Some((&number, slot)) = self.slots.range_mut(self.sweep_from..).next() else {
            return self.sweep_from = 0;
        };
        self.sweep_from = number + 1;
        // Keys lie in random order, so a few tell whether it is worth going through them all.
        if slot.entries.iter().take(2).all(|entry| window.index_of(entry.cohort).is_none()) {
            slot.sweep(window);
        }
        if slot.entries.is_empty() {
            self.slots.remove(&number);
        }
    }
}

impl Slot {
    /// Builds a new table, since deleted entries would keep taking up room in the old one.
    fn sweep(&mut self, window: &KeyWindow) {
        let is_kept = |entry: &Entry| window.index_of(entry.cohort).is_some();
        let kept: Vec<Entry> = self.entries.drain().filter(is_kept).collect();
        self.entries = HashTable::with_capacity(kept.len() + kept.len() / 4 + 1);
        for entry in kept {
            self.entries.insert_unique(hash(entry.key), entry, |entry| hash(entry.key));
        }
        self.later.retain(|&key, _| self.entries.find(hash(key), |it| it.key == key).is_some());
    }
}

/// A key is a hash already, and its first half chooses the slot.
fn hash(key: RequestKey) -> u64 {
    key.0[1]
}

fn write_record(out: &mut Vec<u8>, placed: Placed, fingerprint: u128, cohort: u32) {
    placed.key.write(out);
    out.extend_from_slice(&fingerprint.to_le_bytes());
    out.put_number(cohort.into());
    out.put_number(placed.stream.0.into());
    out.put_number(placed.first_line.into());
    out.put_number(placed.count.into());
    out.put_number(placed.first);
}

fn read_record(reader: &mut Reader, lane: LaneId) -> Result<(Placed, u128, u32), Malformed> {
    let (key, fingerprint, cohort) =
        (RequestKey::read(reader)?, reader.fixed_wide()?, reader.number()?);
    let (stream, (first_line, count)) = (StreamId(reader.number()?), read_lines(reader)?);
    let placed = Placed { key, stream, first_line, count, lane, first: reader.number()? };
    Ok((placed, fingerprint, cohort))
}

impl KeyRecords {
    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    /// Appends the form that [`KeyRecords::decode_all`] reads. The caller adds a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.lane.0.into());
        out.put_number(self.epoch.0);
        out.put_bytes(&self.records);
    }

    /// Reads back any number of encoded records.
    pub fn decode_all(bytes: &Bytes) -> Result<Vec<KeyRecords>, Malformed> {
        let (mut reader, mut all) = (Reader(bytes), Vec::new());
        while !reader.is_empty() {
            let (lane, epoch) = (LaneId(reader.number()?), Epoch(reader.number()?));
            all.push(KeyRecords { lane, epoch, records: bytes.slice_ref(reader.bytes()?) });
        }
        Ok(all)
    }
}

impl RestoredKeys {
    /// No keys yet, for a replica of `shard` that resumes after `checkpoint`.
    pub fn new(checkpoint: &Checkpoint, layout: &Layout, shard: ShardId) -> RestoredKeys {
        let (mut lanes, mut wanted) = (BTreeMap::new(), BTreeMap::new());
        let ours = checkpoint.lanes.iter().filter(|state| layout.sequencer_of(state.lane) == shard);
        for &LaneState { lane, ref keys, .. } in ours {
            lanes.insert(lane, (KeyTable::new(lane), keys.clone()));
            for cohort in keys.cohorts() {
                for source in cohort.sources(lane) {
                    let (from, pieces) = (cohort.first, source.pieces);
                    let new = Wanted { from, pieces, found: 0, heirs: Vec::new() };
                    let wanted = wanted.entry((source.lane, source.cohort)).or_insert(new);
                    wanted.heirs.push((cohort.slots(), lane, cohort.id));
                }
            }
        }
        RestoredKeys { earlier: Epoch(0), epoch: checkpoint.epoch, lanes, wanted }
    }

    /// Takes over what was read for an earlier checkpoint of the same configuration, so that only
    /// the records since then are needed. Nothing must have been added yet.
    pub fn going_on_from(mut self, earlier: RestoredKeys) -> RestoredKeys {
        if earlier.epoch > self.epoch {
            return self;
        }
        self.earlier = earlier.epoch;
        for (lane, (table, _)) in earlier.lanes {
            self.lanes.get_mut(&lane).expect("a configuration keeps its lanes").0 = table;
        }
        for (source, wanted) in &mut self.wanted {
            wanted.found = earlier.wanted.get(source).map_or(0, |it| it.found);
        }
        self
    }

    /// The checkpoint that they are for.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The first epoch from which on it needs the records that a lane wrote, if it needs any. That
    /// may be another shard's lane, or a retired one.
    pub fn needed_from(&self, lane: LaneId) -> Option<Epoch> {
        let lacking = self.wanted.range((lane, 0)..=(lane, u32::MAX)).map(|(_, wanted)| wanted);
        let from = lacking.filter(|it| it.found < it.pieces).map(|it| it.from).min()?;
        Some(from.max(self.earlier.next()))
    }

    /// Takes in records, which must come in the order of their epochs. Those of other shards' keys,
    /// of later epochs and of forgotten keys are ignored.
    pub fn add(&mut self, records: &KeyRecords) -> Result<(), Malformed> {
        let mut reader = Reader(&records.records);
        while !reader.is_empty() && (self.earlier.next()..=self.epoch).contains(&records.epoch) {
            let (placed, fingerprint, cohort) = read_record(&mut reader, records.lane)?;
            let Some(wanted) = self.wanted.get_mut(&(records.lane, cohort)) else { continue };
            wanted.found += 1;
            let heir = wanted.heirs.iter().find(|(slots, ..)| slots.contains(&placed.key.slot()));
            let is_left_out =
                planted!("a-key-is-forgotten-in-recovery") && records.epoch >= self.epoch;
            if let Some(&(_, lane, cohort)) = heir.filter(|_| !is_left_out) {
                let (table, window) = self.lanes.get_mut(&lane).expect("an heir is of this shard");
                table.add(placed, fingerprint, cohort, window);
            }
        }
        Ok(())
    }

    /// Goes on without the records that it lacks. Until their cohorts are forgotten, the lanes that
    /// had them run no request that may be among them.
    pub fn give_up_missing(&mut self) {
        for wanted in self.wanted.values_mut().filter(|wanted| wanted.found != wanted.pieces) {
            wanted.pieces = wanted.found;
            for (_, lane, cohort) in &wanted.heirs {
                let (table, _) = self.lanes.get_mut(lane).expect("an heir is of this shard");
                table.incomplete.push(*cohort);
                table.restored = self.epoch;
            }
        }
    }

    /// Whether it holds every piece that the checkpoint counts, apart from those that were
    /// [given up](Self::give_up_missing). A replica starts from nothing less.
    pub fn is_complete(&self) -> bool {
        self.wanted.values().all(|wanted| wanted.found == wanted.pieces)
    }

    pub(crate) fn take(&mut self, lane: LaneId) -> KeyTable {
        self.lanes.remove(&lane).expect("the keys were restored for this shard").0
    }
}
