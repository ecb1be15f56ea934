//! Which schema ids a lane's next batch may use, and asking the shell about the others.
//!
//! Only the replica that cuts a batch asks. Its siblings learn the answers from the log.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::schemas::{LaneSchemas, MOST_PRODUCED_IDS, Resolution, Schema, stored};
use ledgerline_protocol::{LaneId, LaneState};

use crate::Output;
use crate::context::Context;

/// That the registry lacks an id counts only for events that were here this long before it was asked.
/// Their producers had registered by then. The shell passes a denial on only at an operator's word.
const REGISTRY_LAG: Duration = Duration::from_secs(1);
/// A batch takes no event with a new id once it carries this much.
const CARRIED_BYTES: usize = 256 << 10;
/// All answers are forgotten when they take this much. Those that still matter are asked for again.
/// All that one produced batch needs must fit, or it would wait for ever.
const ANSWER_BYTES: usize = 2 * MOST_PRODUCED_IDS * Schema::MOST_BYTES;
const OVERHEAD_BYTES: usize = 128;
/// With this many look-ups open, only a source partition's first event gets another.
const MOST_OPEN: usize = 4 * MOST_PRODUCED_IDS;

#[derive(Default)]
pub(crate) struct SchemaGate {
    lane: LaneId,
    /// What the lane will remember after this replica's batches under way.
    remembered: LaneSchemas,
    /// What the batch that is being cut must carry, and its size.
    carried: BTreeMap<u32, Resolution>,
    carried_bytes: usize,
    /// Each with the time before which the registry was not asked.
    answers: BTreeMap<u32, (Resolution, Duration)>,
    answer_bytes: usize,
    open: BTreeMap<u32, Duration>,
}

impl SchemaGate {
    pub fn new(state: &LaneState) -> SchemaGate {
        SchemaGate { lane: state.lane, remembered: state.schemas.clone(), ..SchemaGate::default() }
    }

    /// Whether an event with this id, which was here by that time, can be decoded or rejected.
    pub fn knows(&self, id: u32, arrived_by: Duration) -> bool {
        let holds = |(it, asked_at): &(Resolution, _)| {
            it.is_ok()
                || arrived_by + REGISTRY_LAG <= *asked_at
                || planted!("a-missing-schema-stays-missing")
        };
        self.remembers(id) || self.answers.get(&id).is_some_and(holds)
    }

    /// Whether it has the schema itself.
    pub fn has(&self, id: u32) -> bool {
        self.remembers(id) || self.answers.get(&id).is_some_and(|answer| answer.0.is_ok())
    }

    /// A schema that an earlier release has compiled serves only the batches of that release.
    fn remembers(&self, id: u32) -> bool {
        self.remembered.get(id).is_some_and(|schema| !schema.is_outdated())
    }

    /// Has the batch carry what it needs for events with these [known](Self::knows) ids, unless it is
    /// too full for that.
    pub fn admit(&mut self, ids: &[u32]) -> bool {
        let has_room = self.carried_bytes < CARRIED_BYTES;
        for id in ids {
            if !self.remembers(*id) && !self.carried.contains_key(id) {
                if !has_room {
                    return false;
                }
                let (resolution, _) = &self.answers[id];
                self.carried_bytes += stored(resolution).len() + OVERHEAD_BYTES;
                self.carried.insert(*id, resolution.clone());
            }
        }
        true
    }

    pub fn may_ask(&self) -> bool {
        self.open.len() < MOST_OPEN
    }

    /// Asks about an id for an event that was here by that time, unless there is no need.
    pub fn ask(&mut self, id: u32, arrived_by: Duration, context: &mut Context) {
        if !self.open.contains_key(&id) && !self.knows(id, arrived_by) {
            let was_missing = self.answers.contains_key(&id);
            let at =
                if was_missing { context.now.max(arrived_by + REGISTRY_LAG) } else { context.now };
            self.open.insert(id, at);
            context.output(Output::LookUpSchema { lane: self.lane, id, after: at - context.now });
        }
    }

    /// Since when the registry has owed an answer about an id.
    pub fn awaited_since(&self, id: u32) -> Option<Duration> {
        self.open.get(&id).copied()
    }

    pub fn handle_answer(&mut self, id: u32, resolution: Resolution) {
        let Some(asked_at) = self.open.remove(&id) else { return };
        // An outdated schema still serves, if the registry no longer has its text.
        let resolution = resolution.or_else(|why| self.remembered.get(id).cloned().ok_or(why));
        if self.answer_bytes >= ANSWER_BYTES {
            (self.answers, self.answer_bytes) = Default::default();
        }
        self.answer_bytes += stored(&resolution).len() + OVERHEAD_BYTES;
        self.answers.insert(id, (resolution, asked_at));
    }

    /// Forgets that it has asked, so that ids which nothing waits for leave room for other look-ups.
    pub fn close_look_up(&mut self, id: u32) {
        self.open.remove(&id);
    }

    /// Ends a batch, and returns what it must carry.
    pub fn finish_batch(&mut self) -> Vec<(u32, Resolution)> {
        let carried = Vec::from_iter(std::mem::take(&mut self.carried));
        self.carried_bytes = 0;
        self.remembered.learn(&carried);
        carried
    }

    /// A sibling's batch has counted, so none of this replica's is under way.
    pub fn follow(&mut self, state: &LaneState) {
        if !planted!("a-losing-batch-keeps-its-schemas") {
            self.remembered = state.schemas.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schema_that_an_earlier_release_compiled_is_replaced_if_the_registry_still_has_it() {
        let [old, new] = [1, 2].map(|version| Schema::from_stored(&[version, 1, 1, 0, 0]).unwrap());
        let mut gate = SchemaGate::default();
        gate.remembered.learn(&[(7, Ok(old.clone()))]);
        assert!(!gate.knows(7, Duration::ZERO));
        gate.open.insert(7, Duration::ZERO);
        gate.handle_answer(7, Err("the registry has lost it".into()));
        assert!(gate.knows(7, Duration::ZERO) && gate.admit(&[7]));
        assert_eq!(gate.finish_batch(), [(7, Ok(old))]);
        gate.open.insert(7, Duration::ZERO);
        gate.handle_answer(7, Ok(new.clone()));
        assert!(gate.knows(7, Duration::ZERO) && gate.admit(&[7]));
        assert_eq!(gate.finish_batch(), [(7, Ok(new))]);
        assert!(gate.remembers(7));
    }
}
