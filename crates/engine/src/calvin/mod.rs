//! Calvin as published: ordered per-row locks, and participants that swap reads and all run the
//! logic, with no two-phase commit.
//!
//! Rows are fetched before any lock is requested, and epochs overlap freely. A shard works until
//! nothing more can run, and then sends each other shard all the reads that it owes in one batch.
//! How reads fall into batches depends on timing, so they are not named data. They go to the
//! replica with the same number, and a shard that is stuck asks everybody for them again.

mod dispatch;
mod locks;
mod share;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::Effects;

use self::locks::{Holder, Locks};
use self::share::{MemberKey, Share};
use crate::exchange::Gather;
use crate::home::{Declared, Outcomes};
use crate::scheduler::{Schedule, Shard};
use crate::{Data, Epoch, LaneId, MeshCommand, Message, Name, NodeId, ShardId, Step, Stop};

#[derive(Default)]
pub(crate) struct Calvin {
    epochs: BTreeMap<Epoch, Duties>,
    /// The last epoch that has its cells, has requested its locks, and has run, in that order.
    reserved: Epoch,
    locked: Epoch,
    finished: Epoch,
    locks: Locks,
    /// Members that have just got their last lock.
    granted: VecDeque<Holder>,
    /// Members that have their locks and their rows.
    runnable: VecDeque<Holder>,
    /// Every batch of reads since the complete checkpoint, by its receiver.
    sent: BTreeMap<Epoch, Vec<(ShardId, Bytes)>>,
    ask_at: Option<Duration>,
    effects: Effects,
}

#[derive(Default)]
struct Duties {
    dispatches: Option<Gather>,
    dispatched: Option<Vec<Bytes>>,
    share: Share,
    /// Reads that came before the locks were requested.
    early_reads: Vec<(ShardId, Bytes)>,
    /// For each shard, the reads that are not yet sent.
    batches: Vec<Vec<u8>>,
    /// As a home, it waits for each lane's outcomes.
    outcomes: Vec<(LaneId, Option<Gather>, Vec<u16>)>,
}

impl Calvin {
    pub fn new(done: Epoch) -> Calvin {
        Calvin { reserved: done, locked: done, finished: done, ..Calvin::default() }
    }

    fn reserve(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        // Cells don't outlive their generation, so nothing is reserved past a checkpoint.
        let behind_checkpoint =
            self.reserved > self.finished && self.epochs[&self.reserved].share.checkpoint;
        let epoch = self.reserved.next();
        let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(false) };
        let blocked = behind_checkpoint || shard.rows.await_store(&shard.context);
        let Some(dispatches) = duties.dispatched.take_if(|_| !blocked) else { return Ok(false) };
        duties.share = Share::read(epoch, &dispatches, shard)?;
        shard.context.trace(epoch).planned = Some(shard.context.now);
        self.reserved = epoch;
        Ok(true)
    }

    fn request_locks(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let epoch = self.locked.next();
        if epoch > self.reserved || !shard.rows.are_fetched(epoch) {
            return Ok(false);
        }
        let Duties { share, early_reads, .. } = duties(&mut self.epochs, epoch);
        for (from, batch) in early_reads.drain(..) {
            share.take_reads(from, &batch, |_| {})?;
        }
        for (index, member) in (0..).zip(&mut share.members) {
            for key in &share.keys[member.keys.clone()] {
                let request = |cell| self.locks.request(cell, (epoch, index), key.writes);
                member.missing_locks -= u32::from(key.cell().is_some_and(request));
            }
            if member.missing_locks == 0 {
                self.granted.push_back((epoch, index));
            }
        }
        shard.context.trace(epoch).lent = Some(shard.context.now);
        self.locked = epoch;
        Ok(true)
    }

    /// Runs all that can run, and then sends the reads that this has made ready.
    fn work(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if self.granted.is_empty() && self.runnable.is_empty() {
            return Ok(false);
        }
        loop {
            if let Some((epoch, index)) = self.granted.pop_front() {
                let Duties { share, batches, .. } = duties(&mut self.epochs, epoch);
                share.serve_reads(index as usize, batches, shard);
                if share.members[index as usize].missing_rows == 0 {
                    self.runnable.push_back((epoch, index));
                }
            } else if let Some(holder) = self.runnable.pop_front() {
                self.run(holder, shard)?;
            } else {
                break;
            }
        }
        let replica = shard.context.setup.node.replica;
        for (&epoch, duties) in self.epochs.range_mut(..=self.locked) {
            for (to, batch) in (0..).map(ShardId).zip(&mut duties.batches) {
                if !batch.is_empty() {
                    let batch = Bytes::from(std::mem::take(batch));
                    self.sent.entry(epoch).or_default().push((to, batch.clone()));
                    shard
                        .context
                        .tell([NodeId { shard: to, replica }], Message::Reads(epoch, batch));
                }
            }
        }
        self.ask_at = None;
        Ok(true)
    }

    #[inline]
    fn run(&mut self, (epoch, index): Holder, shard: &mut Shard) -> Result<(), Stop> {
        let share = &mut duties(&mut self.epochs, epoch).share;
        share.run(index as usize, &mut self.effects, shard)?;
        let mut granted = Vec::new();
        let keys = &share.keys[share.members[index as usize].keys.clone()];
        for cell in keys.iter().filter_map(MemberKey::cell) {
            self.locks.release(cell, |holder| granted.push(holder));
        }
        for (epoch, index) in granted {
            let member = &mut duties(&mut self.epochs, epoch).share.members[index as usize];
            member.missing_locks -= 1;
            if member.missing_locks == 0 {
                self.granted.push_back((epoch, index));
            }
        }
        Ok(())
    }

    fn finish(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let epoch = self.finished.next();
        if epoch > self.locked || self.epochs[&epoch].share.unfinished > 0 {
            return Ok(false);
        }
        let share = std::mem::take(&mut duties(&mut self.epochs, epoch).share);
        share.report(epoch, shard)?;
        if share.checkpoint {
            shard.rows.seal(epoch);
        }
        shard.context.trace(epoch).returned = Some(shard.context.now);
        self.finished = epoch;
        // A peer that is nearly caught up may still need reads from a little before the checkpoint.
        let oldest = shard.context.complete.minus(shard.context.settings().window_epochs);
        self.sent = self.sent.split_off(&oldest);
        Ok(true)
    }

    fn ask_if_stuck(&mut self, shard: &mut Shard) {
        let context = &mut shard.context;
        let later = context.now + context.settings().ask_after;
        if self.finished == self.locked {
            self.ask_at = None;
        } else if *self.ask_at.get_or_insert(later) <= context.now {
            self.ask_at = Some(later);
            context.tell_everyone(Message::WantReads(self.finished.next(), self.locked));
        }
    }
}

fn duties(epochs: &mut BTreeMap<Epoch, Duties>, epoch: Epoch) -> &mut Duties {
    epochs.get_mut(&epoch).expect("only open epochs are worked on")
}

impl Schedule for Calvin {
    fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        let (layout, to) = (shard.context.layout(), shard.context.shard().0);
        let names =
            layout.all_lanes().map(|lane| Name { epoch, step: Step::Events, from: lane.0, to });
        let batches = vec![Vec::new(); layout.shards.into()];
        let dispatches = Some(shard.gather(names));
        self.epochs.insert(epoch, Duties { dispatches, batches, ..Duties::default() });
    }

    fn handle_declared(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        declared: Arc<Declared>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let dispatch =
            dispatch::dispatch(&declared, shard.context.layout(), shard.context.shard())?;
        for (to, body) in (0..).zip(dispatch.bodies) {
            shard.send(Data::new(Name { epoch, step: Step::Events, from: lane.0, to }, body))?;
        }
        let name = |from: &ShardId| Name { epoch, step: Step::Outcomes, from: from.0, to: lane.0 };
        let outcomes = Some(shard.gather(dispatch.reporters.iter().map(name)));
        duties(&mut self.epochs, epoch).outcomes.push((lane, outcomes, dispatch.reporter_of));
        self.handle_data(epoch, shard)
    }

    fn handle_data(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        if let Some(dispatches) = shard.exchange.collect(&mut duties.dispatches) {
            duties.dispatched = Some(dispatches);
        }
        // Even a batch with nothing to run is answered only once every lane's batch is in the log.
        // Otherwise an event sent after its results could still get an earlier place in the epoch.
        if duties.dispatches.is_some() {
            return Ok(());
        }
        for (lane, gather, reporter_of) in &mut duties.outcomes {
            if let Some(bodies) = shard.exchange.collect(gather) {
                let outcomes = Outcomes { bodies, body_of: std::mem::take(reporter_of) };
                shard.home.handle_outcomes(epoch, *lane, outcomes, &mut shard.context);
            }
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        message: Message,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        match message {
            Message::Reads(epoch, batch) if epoch > self.finished => {
                let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(()) };
                if epoch > self.locked {
                    duties.early_reads.push((from.shard, batch));
                } else {
                    let runnable = |index| self.runnable.push_back((epoch, index as u32));
                    duties.share.take_reads(from.shard, &batch, runnable)?;
                }
            }
            Message::WantReads(first, last) if first <= last => {
                for (&epoch, batches) in self.sent.range(first..=last) {
                    let theirs = batches.iter().filter(|(to, _)| *to == from.shard);
                    let all: Vec<u8> = theirs.flat_map(|(_, batch)| batch).copied().collect();
                    if !all.is_empty() {
                        let reads = Message::Reads(epoch, all.into());
                        shard.context.mesh(MeshCommand::Send(from, reads));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let stepped = self.work(shard)?
            || self.finish(shard)?
            || self.request_locks(shard)?
            || self.reserve(shard)?;
        self.ask_if_stuck(shard);
        Ok(stepped)
    }

    fn deadline(&self) -> Duration {
        self.ask_at.unwrap_or(Duration::MAX)
    }

    fn close(&mut self, epoch: Epoch) -> bool {
        self.finished >= epoch && self.epochs.remove(&epoch).is_some()
    }
}
