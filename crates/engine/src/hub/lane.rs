//! A lane's part in each epoch, on the engine's thread: it has its batch's [chunks](super::chunk) declared
//! and run, and joins what they make.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::limits::USUAL_OUTCOME_BYTES;
use ledgerline_protocol::{Epoch, LaneId, Name, ShardId, Spillable, Step};

use super::Product;
use super::chunk::{self, Chunk};
use super::facts::Facts;
use super::mail::{Awaited, MISSHAPEN, Mail, Pieces, name};
use super::private::{self, Ran};
use super::runner::{self, SpareFrames};
use crate::context::Urgency;
use crate::sequencer::answer::Outcomes;
use crate::sequencer::declare::Declared;
use crate::shard::Shard;
use crate::{Setup, Stop};

/// One batch, from when it is declared until it has all its outcomes.
pub(super) struct Passage {
    epoch: Epoch,
    lane: LaneId,
    stage: Stage,
    /// The shards that it has keys at.
    lenders: Vec<ShardId>,
    awaited: Option<Awaited>,
}

enum Stage {
    Declaring(Arc<Batch>, Vec<Option<Chunk>>),
    /// Each chunk's transactions are apart from it, as they may be spilled.
    Borrowing(Vec<(Chunk, Spillable)>),
    Running(Vec<Option<Ran>>),
    /// It has these outcomes, and has had so many bodies from the hub.
    AtHub(Outcomes, u32),
    Over,
}

impl Passage {
    /// Has a batch declared.
    pub fn begin(batch: Batch, Shard { context, .. }: &mut Shard) -> Passage {
        let (epoch, lane, batch) = (batch.header.epoch, batch.header.lane, Arc::new(batch));
        let cuts = chunk::cut(&batch, context.layout());
        let chunks = cuts.iter().map(|_| None).collect();
        let urgency = context.setup.urgency_for(batch.declaring_bytes() / cuts.len());
        for (index, cut) in cuts.into_iter().enumerate() {
            let batch = batch.clone();
            context.spawn_guarded(epoch, urgency, move |setup, guard| {
                let chunk = chunk::declare(setup, (&batch, &cut), guard)?;
                Ok(Product::Declared(lane, index, chunk.into()).into())
            });
        }
        let stage = Stage::Declaring(batch, chunks);
        Passage { epoch, lane, stage, lenders: Vec::new(), awaited: None }
    }

    /// Takes a declared chunk. With the last, it sends every shard its keys, and returns the whole.
    pub fn handle_declared(
        &mut self,
        (index, chunk): (usize, Chunk),
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<Option<Declared>, Stop> {
        let Stage::Declaring(batch, chunks) = &mut self.stage else {
            panic!("it is declared once")
        };
        chunks[index] = Some(chunk);
        let Some(mut chunks) = super::take_all(chunks) else { return Ok(None) };
        let (epoch, lane, setup) = (self.epoch, self.lane, shard.context.setup.clone());
        let mut declared = Declared::of(&setup, batch);
        let mut facts = Facts {
            boundary: batch.header.boundary,
            time: if lane == LaneId(0) { batch.header.time } else { LedgerTime::START },
            calendar: batch.calendar,
            ..Facts::default()
        };
        for chunk in &mut chunks {
            facts.join(&chunk.facts);
            shard.context.trace(epoch).sample.append(&mut chunk.sample);
            declared.event_keys += chunk.event_keys;
            declared.event_bytes += chunk.event_bytes;
            declared.envelopes.append(&mut chunk.envelopes);
            declared.records.append(&mut chunk.records);
        }
        setup.spill_pieces_if_over_share(&mut declared.envelopes);
        let mut scans = vec![Vec::new(); setup.layout.shards.into()];
        for (_, scan) in batch.scans() {
            scans[usize::from(setup.layout.owner_of(&scan.start).0)].push(scan);
        }
        for (to, scans) in setup.layout.all_shards().zip(scans) {
            let mut pieces = vec![Bytes::from(facts.write(&scans))];
            pieces.extend(for_shard(chunks.iter().map(|chunk| &chunk.keys.pieces), to, shard));
            match pieces[1..].iter().all(Bytes::is_empty) {
                true => pieces.truncate(1),
                false => self.lenders.push(to),
            }
            mail.send(name(epoch, Step::Keys, lane.0, to.0), pieces, shard)?;
        }
        chunks.iter_mut().for_each(|chunk| chunk.keys.pieces = Pieces::new());
        let loans = self.lenders.iter().map(|from| name(epoch, Step::Loan, from.0, lane.0));
        self.awaited = Some(mail.expect(loans, shard));
        mail.news.insert(epoch);
        self.stage = Stage::Borrowing(set_aside(chunks, &setup));
        Ok(Some(declared))
    }

    /// Goes on with what has come. Returns the batch's outcomes once it has them all.
    pub fn handle_payloads(
        &mut self,
        (facts, spares): (Facts, &SpareFrames),
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<Option<Outcomes>, Stop> {
        while let Some(mut payloads) = mail.collect(&mut self.awaited, shard)? {
            match std::mem::replace(&mut self.stage, Stage::Over) {
                Stage::Borrowing(chunks)
                    if chunks.iter().all(|(chunk, _)| chunk.facts.transactions == 0) =>
                {
                    return Ok(Some(Outcomes::default()));
                }
                Stage::Borrowing(chunks) => self.run(chunks, payloads, (facts, spares), shard)?,
                Stage::AtHub(mut outcomes, slice) => {
                    let Some(mut pieces) = payloads.pop() else { return Ok(Some(outcomes)) };
                    let has_more = pieces.len() == 3 && pieces.pop().is_some();
                    let more =
                        runner::Outcomes::from_pieces(pieces.try_into().or(Err(MISSHAPEN))?)?;
                    add(&mut outcomes, 1, more, has_more, shard);
                    shard.batches.note_slices(
                        (self.epoch, self.lane),
                        slice as usize + usize::from(has_more),
                    );
                    self.await_hub(has_more.then_some(slice + 1), mail, shard);
                    self.stage = Stage::AtHub(outcomes, slice + 1);
                }
                _ => unreachable!("only those two stages wait"),
            }
        }
        Ok(None)
    }

    fn run(
        &mut self,
        chunks: Vec<(Chunk, Spillable)>,
        loans: Vec<Pieces>,
        (facts, spares): (Facts, &SpareFrames),
        Shard { context, .. }: &mut Shard,
    ) -> Result<(), Stop> {
        let (layout, lane) = (context.layout(), self.lane);
        let (ranges, limits) = (usize::from(layout.ranges()), layout.limits);
        let each = ranges / usize::from(layout.shards);
        loans.iter().all(|it| it.len() == chunks.len() * each).then_some(()).ok_or(MISSHAPEN)?;
        let share_bytes = limits.slice_bytes / chunks.len();
        self.stage = Stage::Running(chunks.iter().map(|_| None).collect());
        for (index, (mut chunk, transactions)) in chunks.into_iter().enumerate() {
            let mut by_range = vec![Bytes::new(); ranges];
            for (lender, pieces) in self.lenders.iter().zip(&loans) {
                let own = &pieces[index * each..][..each];
                by_range[usize::from(lender.0) * each..][..each].clone_from_slice(own);
            }
            let room_bytes = share_bytes.max(2 * limits.small_row_bytes * chunk.facts.keys);
            let spares = spares.clone();
            context.spawn_guarded(self.epoch, Urgency::RunsBeside, move |setup, guard| {
                chunk.transactions = transactions.into_memory();
                let mut ran = private::run(
                    (setup, &spares, guard),
                    (facts, lane, room_bytes),
                    &chunk,
                    &by_range,
                )?;
                // Any number of chunks may wait for the batch's last.
                ran.set_aside(share_bytes.max(setup.batch_share_bytes()), setup);
                Ok(Product::Ran(lane, index, ran).into())
            });
        }
        Ok(())
    }

    /// Takes a chunk that has run. With the last, the hub gets its work, and the owners their early returns.
    pub fn handle_ran(
        &mut self,
        (index, ran): (usize, Ran),
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let Stage::Running(chunks) = &mut self.stage else { panic!("a chunk runs once") };
        chunks[index] = Some(ran);
        let Some(chunks) = super::take_all(chunks) else { return Ok(()) };
        let (epoch, LaneId(lane), hub) = (self.epoch, self.lane, shard.context.layout().hub());
        let work = Vec::from_iter(chunks.iter().map(|chunk| chunk.work.clone()));
        let has_passed_any = work.iter().any(|piece| !piece.is_empty());
        mail.send(name(epoch, Step::Work, lane, hub.0), work, shard)?;
        for &to in &self.lenders {
            let pieces = for_shard(chunks.iter().map(|chunk| &chunk.early), to, shard);
            mail.send(name(epoch, Step::EarlyReturn, lane, to.0), pieces, shard)?;
        }
        let mut outcomes = Outcomes { bodies: vec![Vec::new(); 2], ..Outcomes::default() };
        let own = Vec::from_iter(chunks.iter().map(|chunk| chunk.outcomes.bodies.clone().into()));
        Mail::compare(name(epoch, Step::OwnOutcomes, lane, lane), &own, shard)?;
        chunks.iter().for_each(|chunk| outcomes.body_of.extend_from_slice(&chunk.runner_of));
        chunks.into_iter().for_each(|chunk| add(&mut outcomes, 0, chunk.outcomes, false, shard));
        shard.context.setup.spill_pieces_if_over_share(&mut outcomes.bodies[0]);
        self.stage = Stage::AtHub(outcomes, 0);
        self.await_hub(has_passed_any.then_some(0), mail, shard);
        Ok(())
    }

    /// Waits for the hub's body of outcomes with this number, or else for nothing.
    fn await_hub(&mut self, slice: Option<u32>, mail: &mut Mail, shard: &mut Shard) {
        let first =
            name(self.epoch, Step::HubOutcomes, shard.context.layout().hub().0, self.lane.0);
        self.awaited = Some(mail.expect(slice.map(|slice| Name { slice, ..first }), shard));
        mail.news.insert(self.epoch);
    }
}

/// Takes the chunks' transactions out. If those are over their batch's share, they wait on disk together.
fn set_aside(mut chunks: Vec<Chunk>, setup: &Setup) -> Vec<(Chunk, Spillable)> {
    let take = |chunk: &mut Chunk| std::mem::take(&mut chunk.transactions).into();
    let mut all: Vec<Spillable> = chunks.iter_mut().map(take).collect();
    setup.spill_pieces_if_over_share(&mut all);
    chunks.into_iter().zip(all).collect()
}

/// The pieces for one shard's ranges, from chunks that each have one for every range.
fn for_shard<'a, Piece: Clone + 'a>(
    chunks: impl Iterator<Item = &'a Vec<Piece>>,
    to: ShardId,
    shard: &Shard,
) -> Vec<Piece> {
    let each = usize::from(shard.context.layout().ranges() / shard.context.layout().shards);
    chunks.flat_map(|all| all[usize::from(to.0) * each..][..each].iter().cloned()).collect()
}

/// Adds to the outcomes of the lane or the hub. Unusually large ones wait on disk.
fn add(all: &mut Outcomes, runner: usize, more: runner::Outcomes, has_more: bool, shard: &Shard) {
    let (setup, mut body) = (&shard.context.setup, Spillable::from(more.bodies));
    let usual_bytes = all.body_of.len() * USUAL_OUTCOME_BYTES;
    if has_more || body.len() > usual_bytes.min(setup.batch_share_bytes()) {
        body = setup.spill.keep(body);
    }
    all.bodies[runner].extend(Some(body).filter(|body| !body.is_empty()));
    all.weight = all.weight.saturating_add(more.weight);
    all.writes = all.writes.wrapping_add(more.writes);
}
