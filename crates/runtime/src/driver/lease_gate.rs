//! Holds a replica's answers back while its node's lease has lapsed.
//!
//! A batch that was appended in time may be committed, run or answered any time later, when another
//! ledger has taken over. So the lease is checked as each answer leaves. The replica is also given
//! nothing more of the order log, so that what is held stays small even if other nodes go on.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Input, LogCommand, Output, Replica};

use crate::backup::Backups;

const RENEWAL_POLL: Duration = Duration::from_millis(20);
/// Clients' retries add answers without end. Beyond this many, the replica starts again without them.
const MOST_HELD: usize = 16_384;

pub(super) struct LeaseGate {
    backups: Arc<Backups>,
    /// At most one for each lane, as the replica asks again only once it has its answer.
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
    /// What the replica was last told of the lease, and when that was looked at.
    told: (bool, Duration),
}

impl LeaseGate {
    pub fn new(backups: Arc<Backups>) -> LeaseGate {
        LeaseGate {
            backups,
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
            told: Default::default(),
        }
    }

    /// As [`Replica::handle`], unless the input must wait for a renewal.
    pub fn handle(&mut self, replica: &mut Replica, input: Input, now: Duration) {
        match matches!(input, Input::Log { .. }) && self.is_shut() {
            true => self.inputs.push_back(input),
            false => replica.handle(input, now),
        }
    }

    /// As [`Replica::poll`], without the outputs that must wait. Those come in order after a renewal.
    pub fn poll(&mut self, replica: &mut Replica, now: Duration) -> Option<Output> {
        if self.told.1 + RENEWAL_POLL <= now {
            let has_lapsed = self.backups.lease.has_lapsed();
            if std::mem::replace(&mut self.told, (has_lapsed, now)).0 != has_lapsed {
                replica.handle(Input::LeaseHasLapsed(has_lapsed), now);
            }
        }
        if self.holds_any() && !self.backups.lease.has_lapsed() {
            if let Some(output) = self.outputs.pop_front() {
                return Some(output);
            }
            self.inputs.drain(..).for_each(|input| replica.handle(input, now));
        }
        while self.outputs.len() < MOST_HELD {
            match replica.poll(now)? {
                output if may_reach_clients(&output) && self.is_shut() => {
                    self.outputs.push_back(output);
                }
                output => return Some(output),
            }
        }
        Some(Output::StateSync)
    }

    /// How soon to poll again, even if the replica has nothing to do.
    pub fn longest_sleep(&self) -> Duration {
        if self.holds_any() { RENEWAL_POLL } else { Duration::MAX }
    }

    fn holds_any(&self) -> bool {
        !self.inputs.is_empty() || !self.outputs.is_empty()
    }

    /// Nothing may overtake what is held.
    fn is_shut(&self) -> bool {
        self.holds_any() || self.backups.lease.has_lapsed()
    }
}

/// Whether an output tells a client anything, or must stay in order with one that does. Results are
/// also published and served from checkpoints.
fn may_reach_clients(output: &Output) -> bool {
    match output {
        Output::Log(command) => matches!(
            command,
            LogCommand::Publish { .. } | LogCommand::PublishedElsewhere(_) | LogCommand::Decided(_)
        ),
        Output::Replies(_)
        | Output::Posted(_)
        | Output::Produced(_)
        | Output::Shown(_)
        | Output::Save(_)
        | Output::SetAside(_)
        | Output::Flush(_)
        | Output::Complete(_)
        | Output::Done(_) => true,
        Output::Mesh(_)
        | Output::Job(_)
        | Output::Fetch(_)
        | Output::FindTimers(_)
        | Output::LookUpSchema { .. }
        | Output::ReadyForTables
        | Output::Evicted(_)
        | Output::StateSync
        | Output::Stop(_) => false,
    }
}
