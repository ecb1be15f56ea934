//! The parts of a replica that every role in an epoch works with.

use ledgerline_api::erased::{CalendarTime, LedgerTime};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{Epoch, Malformed, Name, Payload};

use crate::Stop;
use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::owner::rows::{LentRange, Rows};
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
    /// Takes a range back from its job.
    pub fn put_back(&mut self, range: LentRange) {
        self.rows.put_back(range, self.timers.as_mut(), &mut self.context);
    }

    /// Notes what all lanes' batches together say of an epoch.
    pub fn learn_of(
        &mut self,
        epoch: Epoch,
        boundary: Boundary,
        (time, calendar): (LedgerTime, CalendarTime),
    ) {
        let Shard { context, timers, .. } = self;
        if boundary == Boundary::Configuration {
            context.last = Some(epoch);
        }
        if boundary.is_checkpoint() && context.builds.regroups {
            context.builds.cut.get_or_insert(epoch);
        }
        let now = context.now;
        timers.iter_mut().for_each(|timers| timers.handle_plan(calendar, now));
        let trace = context.trace(epoch);
        (trace.gathered, trace.time, trace.calendar) = (Some(now), time, calendar);
    }

    pub fn send(&mut self, payload: Payload) -> Result<(), Stop> {
        self.exchange.send(payload, &mut self.context)
    }

    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>) -> Gather {
        self.exchange.gather(names, &self.context)
    }
}

/// An owner and the hub may have used different replicas' copies of a lane's payloads. If those differ, a
/// payload that does not fit can show it before the copies are compared.
impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Stop {
        Stop::Diverged(format!("a payload does not fit its epoch, as {error}"))
    }
}
