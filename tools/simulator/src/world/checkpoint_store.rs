//! The object store, and each process's checkpointer.
//!
//! A local disk changes only by taking in a complete checkpoint, so a disk is just an epoch here,
//! and its rows are looked up in the checkpoint store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, table_of};
use ledgerline_checkpoints::Delta;
use ledgerline_engine::RestoredKeys;
use ledgerline_engine::{Changes, Input, KeyRecords, Part, SetAside};
use ledgerline_protocol::{
    Build, Checkpoint, Epoch, LaneState, Layout, Partition, Results, ShardId,
};
use ledgerline_publisher as publisher;

use super::World;
use super::machine::MachineId;
use super::native_topics::SavedTopics;
use super::process::ProcessId;
use crate::dice::millis;
use crate::model::{Tables, money};
use crate::verdict::{Verdict, check};

const TRY_AGAIN_AFTER: Duration = millis(200);
const SETTING_ASIDE: Duration = millis(30);
const POLL_INTERVAL: Duration = millis(1_000);

#[derive(Default)]
pub struct CheckpointStore {
    /// What any replica has made, whether or not it is uploaded.
    parts: BTreeMap<(Epoch, ShardId), Saved>,
    complete: BTreeMap<Epoch, (Checkpoint, Tables)>,
    /// The results of complete checkpoints.
    results: BTreeMap<Partition, Vec<Results>>,
    /// And their keys.
    keys: Vec<KeyRecords>,
    /// How many faults keep the checkpoint store down.
    pub outages: u32,
}

struct Saved {
    content: Content,
    build: Option<Build>,
    is_uploaded: bool,
    was_set_aside: bool,
}

#[derive(PartialEq)]
struct Content {
    previous: Epoch,
    time: LedgerTime,
    ends_configuration: bool,
    lanes: Vec<LaneState>,
    results: Vec<Results>,
    keys: Vec<KeyRecords>,
    topics: Option<SavedTopics>,
    changes: BTreeMap<Bytes, Option<Bytes>>,
}

pub struct Checkpointer {
    /// Parts that are saved and not yet in the state store.
    pending: VecDeque<Epoch>,
    pub complete: Epoch,
    is_storing: bool,
    /// The last part that it has set aside.
    set_aside: Epoch,
    /// The rows on its disk that are ahead of the stored checkpoint.
    pub flushed: BTreeMap<Bytes, Option<Bytes>>,
}

impl Checkpointer {
    pub fn new(complete: Epoch) -> Checkpointer {
        Checkpointer {
            pending: VecDeque::new(),
            complete,
            is_storing: false,
            set_aside: Epoch(0),
            flushed: BTreeMap::new(),
        }
    }
}

fn copy_of(rows: &Changes) -> BTreeMap<Bytes, Option<Bytes>> {
    let (copy, ranges) = (Bytes::copy_from_slice, rows.ranges());
    let rows = ranges.iter().flat_map(|range| &range.tables).flat_map(|table| table.iter());
    rows.map(|(key, row)| (copy(key), row.map(copy))).collect()
}

impl CheckpointStore {
    pub fn begin(&mut self, genesis: Checkpoint, tables: Tables) {
        self.complete.insert(genesis.epoch, (genesis, tables));
    }

    pub fn newest(&self) -> Epoch {
        *self.complete.keys().next_back().expect("epoch 0 is complete")
    }

    pub fn checkpoint(&self, epoch: Epoch) -> &Checkpoint {
        &self.complete[&epoch].0
    }

    pub fn tables(&self, epoch: Epoch) -> &Tables {
        &self.complete[&epoch].1
    }

    pub fn results_of(&self, partition: Partition) -> &[Results] {
        self.results.get(&partition).map_or(&[], Vec::as_slice)
    }

    /// Those results, and then the ones that wait on some node's disk to follow them.
    pub fn results_saved(&self, partition: Partition) -> impl Iterator<Item = &Results> {
        let later = self.parts.range((self.newest().next(), ShardId(0))..).map(|(_, part)| part);
        let later = later.filter(|part| part.was_set_aside).flat_map(|part| &part.content.results);
        self.results_of(partition).iter().chain(later.filter(move |it| it.partition == partition))
    }

    /// How many parts were set aside and are in no complete checkpoint yet.
    pub fn parts_on_disks(&self) -> u64 {
        let later = self.parts.range((self.newest().next(), ShardId(0))..);
        later.filter(|(_, part)| part.was_set_aside).count() as u64
    }

    /// The keys for a new replica. Records from before those that it asks for may be collected.
    pub fn keys_at(
        &self,
        checkpoint: &Checkpoint,
        layout: &Layout,
        shard: ShardId,
    ) -> Verdict<RestoredKeys> {
        let mut keys = RestoredKeys::new(checkpoint, layout, shard);
        for records in &self.keys {
            if keys.needed_from(records.lane).is_some_and(|oldest| oldest <= records.epoch) {
                check!(keys.add(records).is_ok(), Conduct, "{records:?} cannot be read");
            }
        }
        check!(keys.is_complete(), ExactlyOnce, "checkpoint {} lacks keys", checkpoint.epoch);
        Ok(keys)
    }

    pub fn all_tables(&self) -> impl Iterator<Item = (Epoch, &Tables)> {
        self.complete.iter().map(|(&epoch, (_, tables))| (epoch, tables))
    }
}

impl World<'_> {
    pub(super) fn reaches_store(&self, machine: MachineId) -> bool {
        self.checkpoint_store.outages == 0 && self.machines[machine].store_cuts == 0
    }

    /// Runs a request of a process to the checkpoint store, as soon as that can be reached.
    pub(super) fn at_store(
        &mut self,
        id: ProcessId,
        request: impl FnOnce(&mut World) -> Verdict + 'static,
    ) {
        let machine = self.process(id).machine;
        let usual = self.scenario.latencies.store;
        let delay = if self.reaches_store(machine) { self.delay(usual) } else { TRY_AGAIN_AFTER };
        self.later(id, delay, move |world| {
            if world.reaches_store(machine) {
                return request(world);
            }
            world.at_store(id, request);
            Ok(())
        });
    }

    /// The disk changes some time before the replica hears of it.
    pub(super) fn flush(&mut self, id: ProcessId, rows: &Changes) -> Verdict {
        self.coverage.note("rows flushed");
        let Checkpointer { pending, is_storing, .. } = &self.process(id).checkpointer;
        check!(pending.is_empty() && !is_storing, Conduct, "a flush overtakes a checkpoint");
        let (rows, delay) = (copy_of(rows), self.delay(self.scenario.latencies.fetch));
        self.later(id, delay, move |world| {
            world.process(id).residence.follow(&rows);
            world.process(id).filter.add(rows.keys());
            world.process(id).checkpointer.flushed.extend(rows);
            world.give_later(id, delay, Input::Flushed);
            Ok(())
        });
        Ok(())
    }

    /// Sets the wanted parts aside one by one, while the checkpoint store is down or said to be.
    pub(super) fn set_aside(&mut self, id: ProcessId, wish: SetAside) {
        self.later(id, SETTING_ASIDE, move |world| {
            let machine = world.process(id).machine;
            let is_down = wish.outage_is_known || !world.reaches_store(machine);
            let process = world.processes[id].as_mut().expect("only a live process has tasks");
            let checkpointer = &mut process.checkpointer;
            let next = checkpointer.pending.iter().find(|&&it| it > checkpointer.set_aside);
            let Some(&epoch) = next.filter(|&&it| it <= wish.up_to) else { return Ok(()) };
            if is_down && !checkpointer.is_storing {
                let saved = world.checkpoint_store.parts.get_mut(&(epoch, process.node.shard));
                let saved = saved.expect("it has been saved");
                (checkpointer.set_aside, saved.was_set_aside) = (epoch, true);
                checkpointer.flushed.extend(saved.content.changes.clone());
                process.residence.follow(&saved.content.changes);
                process.filter.add(saved.content.changes.keys());
                world.coverage.note("parts set aside");
                world.give_publisher(id, publisher::Input::Checkpointed(epoch));
                world.queue(id, Input::CheckpointSetAside(epoch), Duration::ZERO);
                world.offer_tables(id);
            }
            world.set_aside(id, wish);
            Ok(())
        });
    }

    pub(super) fn save(&mut self, id: ProcessId, part: &Part) -> Verdict {
        let (node, epoch) = (self.process(id).node, part.epoch);
        let (own, checkpointer) = (copy_of(&part.rows), &self.process(id).checkpointer);
        let is_first = checkpointer.pending.is_empty() && !checkpointer.is_storing;
        let flushed = checkpointer.flushed.clone().into_iter().filter(|_| is_first);
        let content = Content {
            previous: part.previous,
            time: part.time,
            ends_configuration: part.ends_configuration,
            lanes: part.lanes.clone(),
            results: part.results.clone(),
            keys: part.keys.clone(),
            topics: part.topics.as_deref().map(SavedTopics::of),
            changes: flushed.chain(own.clone()).collect(),
        };
        let ever_resident = &self.process(id).residence.ever_resident;
        let is_stored = |key: &[u8]| !ever_resident.contains(&table_of(key).0);
        // A new row is logged, and changes in place from its second write on.
        let mut copies = BTreeMap::<&[u8], usize>::new();
        part.rows.iter().for_each(|(key, _)| *copies.entry(key).or_default() += 1);
        let is_compact = copies.iter().all(|(key, &copies)| copies <= 2 || !is_stored(key));
        let owned =
            content.changes.keys().all(|key| self.layout_of(id).owner_of(key) == node.shard);
        check!(is_compact && owned, Conduct, "{node} kept a row thrice, or another shard's");
        // As on a real node, one replica's sum comes from its writes, and the other's from what it uploads.
        let delta = Delta::of_ranges(part.rows.ranges());
        let unsorted_sum = delta.row_sum(1);
        let is_distinct = delta.rows().eq(own.iter().map(|(key, row)| (&key[..], row.as_deref())));
        let is_same = Delta::new(delta.rows()).row_sum(1) == unsorted_sum;
        check!(is_distinct && is_same, Conduct, "{node} saved a row twice, or not its last value");
        let first = self.checkpoint_store.parts.get(&(epoch, node.shard));
        let agrees = first.is_none_or(|first| first.content == content);
        if !agrees && first.is_some_and(|first| part.build.is_none() || first.build != part.build) {
            return self.exit_alone(id, "its part differs");
        }
        let is_excused = self.scenario.flaw.is_some();
        check!(agrees || is_excused, Agreement, "{node} saved another part of {epoch} than before");
        if !self.publishes() && !self.scenario.has_native_topics {
            // With outputs a ledger keeps topics, so it saves a posted event along with its result.
            part.results.iter().try_for_each(|results| match self.scenario.has_outputs {
                true => self.history.publishing(results),
                false => self.history.saving(results),
            })?;
        }
        let saved = Saved { content, build: part.build, is_uploaded: false, was_set_aside: false };
        self.checkpoint_store.parts.entry((epoch, node.shard)).or_insert(saved);
        self.process(id).checkpointer.pending.push_back(epoch);
        self.store_next(id);
        self.at_store(id, move |world| {
            world
                .checkpoint_store
                .parts
                .entry((epoch, node.shard))
                .and_modify(|part| part.is_uploaded = true);
            world.at_store(id, move |world| world.look_for_completion(id, epoch));
            Ok(())
        });
        Ok(())
    }

    /// Whoever sees all parts writes the manifest. Others hear of it, or find it by slow polling.
    fn look_for_completion(&mut self, id: ProcessId, epoch: Epoch) -> Verdict {
        let parts = &self.checkpoint_store.parts;
        // A checkpointer uploads its parts in order.
        let counts = |part: &Saved| {
            part.is_uploaded && part.content.previous <= self.checkpoint_store.newest()
        };
        let is_uploaded = |shard| parts.get(&(epoch, shard)).is_some_and(counts);
        if epoch > self.checkpoint_store.newest() && self.layout.all_shards().all(is_uploaded) {
            self.write_manifest(epoch)?;
        }
        if self.checkpoint_store.complete.contains_key(&epoch) {
            let delay = self.delay(self.scenario.latencies.store);
            self.give_later(id, delay, Input::CheckpointComplete(epoch));
        } else {
            self.later(id, POLL_INTERVAL, move |world| {
                world.at_store(id, move |world| world.look_for_completion(id, epoch));
                Ok(())
            });
        }
        Ok(())
    }

    fn write_manifest(&mut self, epoch: Epoch) -> Verdict {
        self.coverage.note("checkpoints");
        let newest = self.checkpoint_store.newest();
        let (mut tables, mut lanes) = (self.checkpoint_store.tables(newest).clone(), Vec::new());
        let ends_configuration =
            self.checkpoint_store.parts[&(epoch, ShardId(0))].content.ends_configuration;
        let may_end = self.approved_configuration > self.configuration();
        check!(
            may_end || !ends_configuration,
            Conduct,
            "checkpoint {epoch} ends a configuration unasked"
        );
        for shard in self.layout.all_shards() {
            let part = &self.checkpoint_store.parts[&(epoch, shard)].content;
            check!(
                part.ends_configuration == ends_configuration,
                Agreement,
                "shards differ on how {epoch} ends"
            );
            check!(part.previous == newest, Conduct, "checkpoint {epoch} does not follow {newest}");
            lanes.extend(part.lanes.iter().cloned());
            for (key, row) in &part.changes {
                match row {
                    Some(row) => tables.insert(key.clone(), row.clone()),
                    None => tables.remove(key),
                };
            }
            self.checkpoint_store.keys.extend(part.keys.iter().cloned());
            for results in &part.results {
                self.checkpoint_store
                    .results
                    .entry(results.partition)
                    .or_default()
                    .push(results.clone());
            }
        }
        let sums = [&tables, self.checkpoint_store.tables(newest)]
            .map(|all| money(&self.application, all));
        check!(
            sums[0] == sums[1],
            Atomic,
            "checkpoint {epoch} has {} of {} in money",
            sums[0],
            sums[1]
        );
        let is_whole = lanes.iter().map(|state| state.lane).eq(self.layout.all_lanes());
        check!(is_whole, Conduct, "checkpoint {epoch} does not hold each lane once");
        self.check_checkpointed_results(&lanes)?;
        if self.scenario.has_native_topics {
            let parts =
                self.layout.all_shards().map(|it| &self.checkpoint_store.parts[&(epoch, it)]);
            let parts = parts.filter_map(|part| part.content.topics.clone()).collect();
            self.topics.complete(epoch, parts, &lanes)?;
        }
        let mut checkpoint = Checkpoint { epoch, lanes };
        let mut parts =
            self.layout.all_shards().map(|shard| &self.checkpoint_store.parts[&(epoch, shard)]);
        let agree = parts.all(|part| part.content.time == checkpoint.time());
        check!(agree, Agreement, "shards differ on the time of checkpoint {epoch}");
        if ends_configuration {
            self.begin_configuration(&mut checkpoint);
        }
        self.checkpoint_store.complete.insert(epoch, (checkpoint, tables));
        Ok(())
    }

    /// Any result that a checkpoint counts must be there to be recalled.
    fn check_checkpointed_results(&self, lanes: &[LaneState]) -> Verdict {
        for (partition, count) in lanes.iter().flat_map(LaneState::result_counts) {
            let mut all = self.checkpoint_store.results_of(partition).iter();
            let end = all.try_fold(0, |end, results| (results.first == end).then(|| results.end()));
            check!(end == Some(count), ExactlyOnce, "{partition:?} has {end:?} of {count} results");
        }
        Ok(())
    }

    pub(super) fn learn_complete(&mut self, id: ProcessId, epoch: Epoch) -> Verdict {
        let exists = self.checkpoint_store.complete.contains_key(&epoch);
        check!(exists, Conduct, "checkpoint {epoch} is said to be complete, and is not");
        let checkpointer = &mut self.process(id).checkpointer;
        checkpointer.complete = checkpointer.complete.max(epoch);
        self.give_publisher(id, publisher::Input::Checkpointed(epoch));
        self.store_next(id);
        Ok(())
    }

    /// A part is compared with the checkpoint store's before it is stored. The disk changes some
    /// time before the replica hears of it.
    fn store_next(&mut self, id: ProcessId) {
        let Checkpointer { pending, complete, is_storing, .. } = &mut self.process(id).checkpointer;
        let Some(epoch) = pending.pop_front_if(|epoch| !*is_storing && epoch <= complete) else {
            return;
        };
        *is_storing = true;
        let telling = self.delay(self.scenario.latencies.store / 2);
        self.at_store(id, move |world| {
            let machine = world.process(id).machine;
            world.machines[machine].disk = Some(epoch);
            let process = world.processes[id].as_mut().expect("only a live process has tasks");
            let saved = &world.checkpoint_store.parts[&(epoch, process.node.shard)];
            if epoch > process.checkpointer.set_aside {
                process.residence.follow(&saved.content.changes);
                process.filter.add(saved.content.changes.keys());
            }
            if epoch >= process.checkpointer.set_aside {
                process.checkpointer.flushed.clear();
            }
            world.later(id, telling, move |world| {
                world.process(id).checkpointer.is_storing = false;
                world.store_next(id);
                world.queue(id, Input::CheckpointStored(epoch), Duration::ZERO);
                world.offer_tables(id);
                Ok(())
            });
            Ok(())
        });
    }

    pub(super) fn recall(&mut self, id: ProcessId, partition: Partition, first: u64) {
        self.coverage.note("results recalled");
        let (machine, most) = (self.process(id).machine, self.dice.pick(&[1, 1_000]));
        let all =
            self.checkpoint_store.results.get(&partition).filter(|_| self.reaches_store(machine));
        let wanted = all.into_iter().flatten().skip_while(|results| results.end() <= first);
        let recalled = publisher::Input::Recalled(partition, wanted.take(most).cloned().collect());
        let delay = self.delay(self.scenario.latencies.store);
        self.answer_publisher(id, delay, recalled);
    }
}
