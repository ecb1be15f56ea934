//! The hub's part in each epoch, on the engine's thread: it gathers the lanes' work and the owners'
//! supplies for a [run](super::shared), and sends out what comes of that.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_protocol::limits::HUB_KEY_BYTES;
use ledgerline_protocol::{Epoch, LaneId, Name, ShardId, Spillable, Step};

use super::cells::LateReturn;
use super::facts::Facts;
use super::mail::{Awaited, MISSHAPEN, Mail, name};
use super::parts::Fork;
use super::runner::SpareFrames;
use super::shared::{self, Applied, Parcels, Run};
use super::turnstile::Turnstile;
use super::{Product, calls};
use crate::Stop;
use crate::context::Urgency;
use crate::owner::rows::LentRange;
use crate::shard::Shard;

#[derive(Default)]
pub(super) struct Host {
    /// The epochs that have transactions, until the hub has sent all that it owes for them.
    epochs: BTreeMap<Epoch, Duty>,
    turnstile: Turnstile,
    tickets: u64,
    spares: SpareFrames,
    /// A run whose round has ended, and that waits to be lent the ranges.
    pub answered: Option<Answered>,
}

pub(super) type Answered = (Box<Run>, Vec<(usize, Bytes)>);

struct Duty {
    facts: Facts,
    /// The lanes that have transactions.
    lanes: Vec<LaneId>,
    /// First their work and every shard's supply, and then the answers of a round.
    awaited: Option<Awaited>,
    has_begun: bool,
    has_sent_half: bool,
    /// During a round, the run and the shards that it has asked.
    paused: Option<(Box<Run>, Vec<ShardId>)>,
    /// How many late returns each shard has been sent, and how many bodies of outcomes each lane.
    returns: Vec<u32>,
    outcomes: BTreeMap<LaneId, u32>,
}

impl Host {
    /// The next epoch has transactions in these lanes.
    pub fn handle_facts(
        &mut self,
        facts: Facts,
        lanes: Vec<LaneId>,
        mail: &mut Mail,
        shard: &mut Shard,
    ) {
        let duty = Duty {
            facts,
            returns: vec![0; shard.context.layout().shards.into()],
            awaited: None,
            lanes,
            has_begun: false,
            has_sent_half: false,
            paused: None,
            outcomes: BTreeMap::new(),
        };
        self.epochs.insert(facts.epoch, duty);
        self.admit(mail, shard);
    }

    /// Waits for the work of as many epochs as it has room for. Each lane keeps within its own node's
    /// memory, but all of them send here. What comes for a later epoch may be dropped, and asked for again.
    fn admit(&mut self, mail: &mut Mail, shard: &mut Shard) {
        let this = shard.context.shard().0;
        let (mut bytes, mut keys) = (0, 0);
        for (&epoch, duty) in &mut self.epochs {
            if !duty.has_begun && duty.awaited.is_none() {
                let work = duty.lanes.iter().map(|lane| name(epoch, Step::Work, lane.0, this));
                let shards = shard.context.layout().all_shards();
                let supplies = shards.map(|it| name(epoch, Step::Supply, it.0, this));
                duty.awaited = Some(mail.expect(work.chain(supplies), shard));
            }
            bytes += duty.facts.bytes;
            keys += duty.facts.keys;
            let settings = shard.context.settings();
            if bytes > settings.ahead_bytes || keys * HUB_KEY_BYTES > settings.window_bytes {
                break;
            }
        }
    }

    pub fn is_done_with(&self, epoch: Epoch) -> bool {
        !self.epochs.contains_key(&epoch)
    }

    /// Work or supplies may have come for an epoch.
    pub fn handle_payloads(
        &mut self,
        epoch: Epoch,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        // Tickets go out in the order of the epochs.
        let waits = self.epochs.range(..epoch).next_back().is_some_and(|(_, it)| !it.has_begun);
        let Some(duty) = self.epochs.get_mut(&epoch).filter(|_| !waits) else { return Ok(()) };
        let Some(mut payloads) = mail.collect_in_place(&mut duty.awaited, shard)? else {
            return Ok(());
        };
        let layout = shard.context.layout();
        let (ranges, each) =
            (usize::from(layout.ranges()), usize::from(layout.ranges() / layout.shards));
        let lanes = if duty.has_begun { 0 } else { duty.lanes.len() };
        let supplies = payloads.split_off(lanes);
        supplies.iter().all(|pieces| pieces.len() == each).then_some(()).ok_or(MISSHAPEN)?;
        let supplies = supplies.into_iter().flatten().map(Spillable::into_memory);
        if let Some((run, shards)) = duty.paused.take() {
            let first_ranges = shards.iter().map(|it| usize::from(it.0) * each);
            let answers = Vec::from_iter(first_ranges.flat_map(|it| it..it + each).zip(supplies));
            match calls::are_made(layout, &duty.facts) {
                true => self.answered = Some((run, answers)),
                false => resume((run, answers), Vec::new(), shard),
            }
            return Ok(());
        }
        duty.has_begun = true;
        shard.context.trace(epoch).borrowed = Some(shard.context.now);
        let of_lane = |(&lane, pieces): (&LaneId, Vec<Spillable>)| {
            pieces.into_iter().map(move |it| (lane, it))
        };
        let work = duty.lanes.iter().zip(payloads).flat_map(of_lane);
        let work = Vec::from_iter(work.filter(|(_, piece)| !piece.is_empty()));
        let facts = duty.facts;
        let later = self.epochs.range(epoch.next()..).next().map(|(&later, _)| later);
        mail.news.extend(later.filter(|_| !planted!("an-early-epoch-waits-for-news")));
        if work.is_empty() {
            let parcels = Parcels::new(Vec::new(), vec![LateReturn::default(); ranges], 0);
            return self.send(epoch, parcels, None, mail, shard);
        }
        let (turn, spares) = ((self.turnstile.clone(), self.tickets), self.spares.clone());
        let supplies = supplies.collect();
        self.tickets += 1;
        shard.context.spawn_guarded(epoch, Urgency::Serial, move |setup, guard| {
            Ok(shared::begin((setup, guard), (facts, spares), turn, (work, supplies))?.into())
        });
        Ok(())
    }

    /// Sends for threads to help with a run's parts.
    pub fn handle_forked(fork: Fork, Shard { context, .. }: &mut Shard) {
        context.trace(fork.epoch).parts = fork.parts as u8;
        for fork in std::iter::repeat_n(fork.clone(), fork.parts - 1) {
            context.spawn_guarded(fork.epoch, Urgency::Serial, |setup, guard| {
                Ok(fork.help(setup, guard)?.into())
            });
        }
    }

    /// Has other threads do what a run's own has not gone on with.
    pub fn handle_applied(
        epoch: Epoch,
        applied: Applied,
        next: Option<Box<Run>>,
        shard: &mut Shard,
    ) {
        if let Some(next) = next {
            shard.context.spawn_guarded(next.epoch(), Urgency::Serial, |setup, guard| {
                Ok(next.take_turn(setup, guard)?.into())
            });
        }
        shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
            Ok(Product::Finished(applied.finish(setup)).into())
        });
    }

    /// Sends what a run has made. If it has only `paused`, the shards that get anything must answer.
    pub fn send(
        &mut self,
        epoch: Epoch,
        Parcels { outcomes, returns, ran, is_half }: Parcels,
        paused: Option<Box<Run>>,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let duty = self.epochs.get_mut(&epoch).expect("the hub owes something for the epoch");
        let (from, mut answers) = (shard.context.shard().0, Vec::new());
        let trace = shard.context.trace(epoch);
        trace.largest_group = ran as u32;
        if paused.is_some() {
            *if outcomes.is_empty() { &mut trace.rounds } else { &mut trace.later_slices } += 1;
        }
        let each = usize::from(shard.context.layout().ranges()) / duty.returns.len();
        for ((to, sent), returns) in (0..).zip(&mut duty.returns).zip(returns.chunks(each)) {
            let mut pieces = Vec::from_iter(returns.iter().map(|(piece, _)| piece.clone()));
            let late = Name { epoch, slice: *sent, step: Step::LateReturn, from, to };
            if paused.is_some() {
                if !returns.iter().any(|&(_, holds_any)| holds_any) {
                    continue;
                }
                pieces.push(Bytes::new());
                *sent += 1;
                answers.push(Name { epoch, slice: *sent, step: Step::Supply, from: to, to: from });
            }
            mail.send(late, pieces, shard)?;
        }
        for (lane, outcomes, has_more) in outcomes {
            let sent = duty.outcomes.entry(lane).or_default();
            let name = Name { epoch, slice: *sent, step: Step::HubOutcomes, from, to: lane.0 };
            let pieces = outcomes.into_pieces().into_iter().chain(has_more.then(Bytes::new));
            mail.send(name, pieces.collect(), shard)?;
            *sent += 1;
        }
        if is_half && !std::mem::replace(&mut duty.has_sent_half, true) {
            return Ok(());
        }
        let Some(run) = paused else {
            self.epochs.remove(&epoch);
            self.admit(mail, shard);
            return Ok(());
        };
        duty.paused = Some((run, answers.iter().map(|name| ShardId(name.from)).collect()));
        duty.awaited = Some(mail.expect(answers, shard));
        mail.news.insert(epoch);
        Ok(())
    }
}

/// Has a run go on after a round.
pub(super) fn resume((run, answers): Answered, ranges: Vec<LentRange>, shard: &mut Shard) {
    shard.context.spawn_guarded(run.epoch(), Urgency::Serial, move |setup, guard| {
        let product = run.resume((&answers, &ranges), setup, guard)?;
        Ok(if ranges.is_empty() { product } else { Product::WithRanges(ranges, product.into()) }
            .into())
    });
}
