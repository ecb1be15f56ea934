//! One slice's way through its three [steps](crate::executor), and the jobs that they make.

use ledgerline_protocol::codec::Malformed;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{ExecutorId, RangeId};

use crate::Setup;
use crate::executor::ahead::Ahead;
use crate::executor::holder::Requests;
use crate::executor::loading::{Forwards, Loaded};
use crate::executor::slices::Slices;
use crate::guard::{Guard, Unfinished};
use crate::jobs::Product;

/// A slice whose loans are loaded.
pub(crate) struct Run {
    slices: Box<Slices>,
    loaded: Loaded,
    ahead: Ahead,
}

impl Run {
    pub fn load(
        mut slices: Box<Slices>,
        loans: Vec<(RangeId, Opened)>,
        (setup, guard): (&Setup, &dyn Guard),
    ) -> Result<Box<Run>, Malformed> {
        let loaded = slices.load(&loans, setup)?;
        loans.iter().for_each(|(_, loan)| loan.check_again());
        let ahead = match slices.number {
            0 => Ahead::load(slices.caller(setup, guard), slices.next_stretches(), &loaded)?,
            _ => Ahead::default(),
        };
        Ok(Box::new(Run { slices, loaded, ahead }))
    }

    /// Uses the time until the forwarded rows come.
    pub fn parse_ahead(
        mut self: Box<Self>,
        (setup, guard): (&Setup, &dyn Guard),
    ) -> Result<Box<Run>, Unfinished> {
        self.ahead.prepare(self.slices.caller(setup, guard)).map(|()| self)
    }

    pub fn executor(&self) -> ExecutorId {
        self.slices.executor
    }

    /// Applies the events. If the next epoch has asked for rows by then, those leave before the slice
    /// is [finished](Self::finish).
    pub fn apply(
        mut self: Box<Self>,
        (forwards, requests): (Forwards, Requests),
        (setup, guard): (&Setup, &dyn Guard),
    ) -> Result<Product, Unfinished> {
        let forwarded = self.loaded.receive(&forwards)?;
        drop(forwards);
        let (caller, stretches) = (self.slices.caller(setup, guard), self.slices.next_stretches());
        self.ahead.run(caller, &self.loaded, &forwarded)?;
        let (holder, rows) = (self.executor(), (&self.loaded.rows, self.ahead.frame.as_deref()));
        if (self.ahead.can_forward || planted!("rows-leave-before-the-last-event"))
            && let Some(forwards) = requests.answer((caller.epoch.next(), holder), rows, setup)?
        {
            stretches.iter().for_each(|stretch| stretch.transactions.check_again());
            return Ok(Product::Forwarded(holder, forwards, Some(self)));
        }
        self.finish((setup, guard))
    }

    pub fn finish(self: Box<Self>, shell: (&Setup, &dyn Guard)) -> Result<Product, Unfinished> {
        self.slices.run(shell, self.loaded, self.ahead).map(Product::Executed)
    }
}
