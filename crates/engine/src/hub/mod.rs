//! Scheduling: an event that shares no row runs in its lane, and the others on the hub.
//!
//! ```text
//! lane --Keys--> owner --Loan--> lane --Work----> hub --HubOutcomes--> lane
//!                      --Supply-----------------> hub --LateReturn---> owner
//!                                lane --EarlyReturn------------------> owner
//! ```
//!
//! A batch is cut into [chunks](chunk), which are declared and run side by side. Each range of an owner
//! keeps [marks] of how the last few epochs use each key. From those it sees whether a row can go to its
//! event's lane, or is shared. The hub runs the events with [shared] rows in their serial order, and keeps
//! those rows for the next epochs. So no round trip lies between one epoch and the next.
//!
//! [`lane`], [`owner`] and [`host`] are the three roles as the engine's thread plays them. They handle
//! only names and buffers. All work on keys, rows and events is done in jobs.

mod by_cell;
mod calls;
mod cells;
mod chunk;
mod facts;
mod host;
mod keys;
mod lane;
mod lender;
mod loans;
mod look_ups;
mod mail;
mod marks;
mod opened;
mod owner;
mod parts;
mod private;
mod runner;
mod scoped;
mod scopes;
mod shared;
mod slice;
mod turnstile;
mod work;

use std::collections::BTreeMap;

use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::{Epoch, LaneId, Step};
use ledgerline_release::Format;

use self::facts::Facts;
use self::host::Host;
use self::lane::Passage;
use self::mail::{Awaited, MISSHAPEN, Mail, name};
use self::owner::Owner;
use self::runner::SpareFrames;
use crate::context::Context;
use crate::jobs::Work;
use crate::owner::rows::LentRange;
use crate::sequencer::declare::Declared;
use crate::shard::Shard;
use crate::{Fetched, Stop};

/// One shard's part in all open epochs.
pub(crate) struct Roles {
    mail: Mail,
    epochs: BTreeMap<Epoch, Duties>,
    /// The last epoch whose facts are known, and the last checkpoint up to that.
    known: Epoch,
    checkpoint: Epoch,
    owner: Owner,
    /// It has nothing to do unless this shard is the hub.
    host: Host,
    spares: SpareFrames,
}

struct Duties {
    keys: Option<Awaited>,
    /// As [`Facts::format`].
    format: Format,
    facts: Option<Facts>,
    batches: BTreeMap<LaneId, Passage>,
}

/// What a job has computed.
pub(crate) enum Product {
    /// A lane's chunk, by its number.
    Declared(LaneId, usize, Box<chunk::Chunk>),
    Ran(LaneId, usize, private::Ran),
    Ranges(Vec<owner::Travelling>),
    /// The hub's run is left for another thread to go on with.
    Nothing,
    /// It has parts that other threads can help with, and the job's sequel begins on those.
    Forked(parts::Fork),
    /// It waits for the answers to a round.
    Paused(Box<shared::Run>, shared::Parcels),
    /// It has had its turn, and the next run may be here. The job's [sequel](crate::Finished::take_sequel) is
    /// that run's turn, or else one half of finishing this one.
    Applied(shared::Applied, Option<Box<shared::Run>>),
    Finished(shared::Parcels),
    /// The ranges that the hub was lent for its look-ups, and what it has come to.
    WithRanges(Vec<LentRange>, Box<Product>),
}

impl Product {
    /// The work that should follow on the same thread, and its epoch.
    pub fn take_sequel(&mut self) -> Option<(Epoch, Work)> {
        match self {
            Product::Applied(applied, _) if applied.has_halves => Some(applied.returning()),
            Product::Applied(_, next) => {
                let next = next.take()?;
                Some((
                    next.epoch(),
                    Box::new(|setup, guard| Ok(next.take_turn(setup, guard)?.into())),
                ))
            }
            Product::Forked(fork) => {
                let fork = fork.clone();
                Some((fork.epoch, Box::new(|setup, guard| Ok(fork.help(setup, guard)?.into()))))
            }
            Product::WithRanges(_, product) => product.take_sequel(),
            _ => None,
        }
    }

    pub fn stage(&self) -> &'static str {
        match self {
            Product::Declared(..) => "declare",
            Product::Ran(..) => "lane",
            Product::Ranges(_) => "owner",
            _ => "hub",
        }
    }
}

impl Roles {
    pub fn new(shard: &Shard) -> Roles {
        Roles {
            mail: Mail::default(),
            epochs: BTreeMap::new(),
            known: shard.context.done,
            checkpoint: shard.context.done,
            owner: Owner::new(shard),
            host: Host::default(),
            spares: SpareFrames::default(),
        }
    }

    /// An epoch has begun and fits into the window. Epochs open and close in order.
    pub fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        let this = shard.context.shard().0;
        let keys = shard.context.layout().all_lanes().map(|it| name(epoch, Step::Keys, it.0, this));
        let keys = Some(self.mail.expect(keys, shard));
        self.epochs.insert(
            epoch,
            Duties { keys, format: Format::default(), facts: None, batches: BTreeMap::new() },
        );
    }

    /// The newest open or done epoch that is sure to run in this configuration. The facts of all before
    /// it are known, and none of those ends the configuration.
    pub fn last_final(&self, context: &Context) -> Epoch {
        let newest = self.epochs.last_key_value().map_or(context.done, |(&epoch, _)| epoch);
        let newest = newest.min(self.known.next());
        context.last.map_or(newest, |last| last.min(newest))
    }

    /// The last epoch whose rows have all come back.
    pub fn returned(&self) -> Epoch {
        self.owner.settled
    }

    /// Has one of this sequencer's batches declared.
    pub fn declare(&mut self, batch: Batch, shard: &mut Shard) {
        let duties = self.epochs.get_mut(&batch.header.epoch).expect("its epoch is open");
        if batch.header.lane == LaneId(0) {
            duties.format = batch.header.format;
        }
        duties.batches.insert(batch.header.lane, Passage::begin(batch, shard));
    }

    /// Takes what a job has computed. Returns a batch if that has completed its declaration.
    pub fn handle_product(
        &mut self,
        epoch: Epoch,
        product: Product,
        shard: &mut Shard,
    ) -> Result<Option<(LaneId, Declared)>, Stop> {
        let Roles { mail, epochs, owner, host, .. } = self;
        match product {
            Product::Declared(lane, index, chunk) => {
                let batch = batch_of(epochs, epoch, lane);
                return Ok(batch
                    .handle_declared((index, *chunk), mail, shard)?
                    .map(|it| (lane, it)));
            }
            Product::Ran(lane, index, ran) => {
                batch_of(epochs, epoch, lane).handle_ran((index, ran), mail, shard)?;
            }
            Product::Ranges(ranges) => owner.handle_back(ranges, mail, shard)?,
            Product::Nothing => {}
            Product::WithRanges(ranges, product) => {
                owner.take_all_back(ranges, shard);
                return self.handle_product(epoch, *product, shard);
            }
            Product::Forked(fork) => Host::handle_forked(fork, shard),
            Product::Paused(run, parcels) => host.send(epoch, parcels, Some(run), mail, shard)?,
            Product::Applied(applied, next) => Host::handle_applied(epoch, applied, next, shard),
            Product::Finished(parcels) => host.send(epoch, parcels, None, mail, shard)?,
        }
        Ok(None)
    }

    /// An epoch in which something has come from this shard itself.
    pub fn next_news(&mut self) -> Option<Epoch> {
        self.mail.news.pop_first()
    }

    /// Payloads may have arrived for an epoch.
    pub fn handle_payloads(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        // Nothing may run beyond the configuration's end, where a verdict on a poison event could come
        // to name another event.
        if epoch == self.known.next() && !shard.context.is_beyond_configuration(epoch) {
            self.learn_facts(epoch, shard)?;
        }
        let Roles { mail, epochs, owner, host, spares, .. } = self;
        let Some(Duties { facts: Some(facts), batches, .. }) = epochs.get_mut(&epoch) else {
            return Ok(());
        };
        owner.handle_payloads(epoch, mail, shard)?;
        host.handle_payloads(epoch, mail, shard)?;
        for (&lane, batch) in batches {
            if let Some(outcomes) = batch.handle_payloads((*facts, spares), mail, shard)? {
                shard.batches.handle_outcomes((epoch, lane), outcomes);
            }
        }
        shard.batches.advance(epoch, &mut shard.exchange, &mut shard.context)
    }

    /// Takes every lane's keys for the next epoch, if they are here.
    fn learn_facts(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        let Some(lanes) = self.mail.collect_in_place(&mut duties.keys, shard)? else {
            return Ok(());
        };
        let lent_epochs = shard.context.layout().lent_epochs;
        let window_start = epoch.minus(lent_epochs.into());
        // A checkpoint empties the window, so a replica that starts from it lacks no mark.
        let lent_after = window_start.max(self.checkpoint);
        let mut facts = Facts { epoch, lent_after, format: duties.format, ..Facts::default() };
        let (mut keys, mut scans, mut busy_lanes) = (Vec::new(), Vec::new(), Vec::new());
        for (lane, pieces) in (0..).map(LaneId).zip(&lanes) {
            let (first, rest) = pieces.split_first().ok_or(MISSHAPEN)?;
            let (transactions, its_scans) = first.read(|first| facts.add(first))?;
            keys.push(rest.to_vec());
            scans.extend(its_scans.into_iter().map(|scan| (lane, scan)));
            busy_lanes.extend((transactions > 0).then_some(lane));
        }
        let has_scans = !scans.is_empty();
        (duties.facts, self.known) = (Some(facts), epoch);
        self.owner.handle_keys(facts, (keys, scans), shard)?;
        if facts.boundary.is_checkpoint() && !planted!("marks-outlast-a-checkpoint") {
            self.checkpoint = epoch;
        }
        if facts.boundary.is_checkpoint() || facts.may_have_scopes() || has_scans {
            shard.context.note_serial(epoch);
        }
        shard.learn_of(epoch, facts.boundary, (facts.time, facts.calendar));
        let trace = shard.context.trace(epoch);
        trace.lent_epochs = lent_epochs.into();
        trace.has_undeclared = facts.has_undeclared;
        trace.all_events = facts.transactions as u32;
        if facts.transactions > 0 && shard.context.shard() == shard.context.layout().hub() {
            self.host.handle_facts(facts, busy_lanes, &mut self.mail, shard);
        }
        self.mail.news.insert(epoch.next());
        Ok(())
    }

    /// The state store has read rows, or a page.
    pub fn handle_fetched(&mut self, fetched: Fetched, shard: &mut Shard) -> Result<(), Stop> {
        self.owner.handle_fetched(fetched, shard)
    }

    /// Takes one step as an owner, and says whether there was one to take.
    pub fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if shard.rows.make_room(&mut shard.context) {
            return Ok(true);
        }
        if shard.rows.wants_all_home(&shard.context) {
            return Ok(false);
        }
        // A round that asks for nothing waits for no range, so its end says nothing of the epoch before.
        let may_call = |(run, _): &host::Answered| {
            is_turn_of(run.epoch(), self.owner.settled) || planted!("a-call-overtakes-a-return")
        };
        if !self.host.answered.as_ref().is_some_and(may_call) {
            return self.owner.step(&mut self.mail, shard);
        }
        let lent = self
            .owner
            .lend_all(shard)
            .and_then(|ranges| Some((self.host.answered.take()?, ranges)));
        Ok(lent.map(|(answered, ranges)| host::resume(answered, ranges, shard)).is_some())
    }

    /// Forgets the oldest epoch if no duty in it is left, and says whether it did.
    pub fn close(&mut self, epoch: Epoch) -> bool {
        let is_done = self.owner.settled >= epoch
            && self.owner.scans.are_answered(epoch)
            && self.host.is_done_with(epoch);
        is_done && self.epochs.remove(&epoch).is_some()
    }
}

/// Whether rows that have settled up to an epoch are those that the hub must see in `epoch`. It is the one
/// condition for all that reads rows in the serial order: rounds, later slices, calls and clients' scans.
fn is_turn_of(epoch: Epoch, settled: Epoch) -> bool {
    epoch <= settled.next()
}

fn batch_of(epochs: &mut BTreeMap<Epoch, Duties>, epoch: Epoch, lane: LaneId) -> &mut Passage {
    let batch = epochs.get_mut(&epoch).and_then(|duties| duties.batches.get_mut(&lane));
    batch.expect("a batch stays until its epoch is done")
}

/// Takes the parts that several jobs make, once they are all here.
fn take_all<T>(parts: &mut [Option<T>]) -> Option<Vec<T>> {
    parts.iter().all(Option::is_some).then(|| parts.iter_mut().flat_map(Option::take).collect())
}
