//! The parts of a replica that every role in an epoch works with.

use ledgerline_protocol::{Malformed, Name, Payload};

use crate::Stop;
use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::owner::rows::Rows;
use crate::sequencer::batches::Batches;
use crate::timers::Timers;

pub(crate) struct Shard {
    pub context: Context,
    pub exchange: Exchange,
    pub rows: Rows,
    pub timers: Option<Timers>,
    pub batches: Batches,
}

impl Shard {
    pub fn send(&mut self, payload: Payload) -> Result<(), Stop> {
        self.exchange.send(payload, &mut self.context)
    }

    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>) -> Gather {
        self.exchange.gather(names, &self.context)
    }
}

/// An owner and an executor may have used different replicas' copies of a plan. If those differ, a
/// payload that does not fit can show it before the copies are compared.
impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Stop {
        Stop::Diverged(format!("a payload does not fit its epoch, as {error}"))
    }
}
