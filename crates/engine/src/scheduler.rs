//! The layout's choice between the two ways in which events get their rows.

use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::{self as protocol, Epoch};

use crate::context::Context;
use crate::groups::Groups;
use crate::shard::Shard;
use crate::{Fetched, Stop, hub};

pub(crate) enum Scheduler {
    Planner(Box<Groups>),
    Hub(Box<hub::Roles>),
}

/// Calls the method of whichever it is.
macro_rules! either {
    ($scheduler:expr, $($call:tt)*) => {
        match $scheduler {
            Scheduler::Planner(groups) => groups.$($call)*,
            Scheduler::Hub(roles) => roles.$($call)*,
        }
    };
}

impl Scheduler {
    pub fn new(shard: &Shard) -> Scheduler {
        match shard.context.layout().scheduler {
            protocol::Scheduler::Planner => {
                Scheduler::Planner(Groups::new(shard.context.done).into())
            }
            protocol::Scheduler::Hub => Scheduler::Hub(hub::Roles::new(shard).into()),
        }
    }

    /// For the product of one of the planner's jobs.
    pub fn planner(&mut self) -> &mut Groups {
        let Scheduler::Planner(groups) = self else { unreachable!("the hub has no such job") };
        groups
    }

    /// For the product of one of the hub's jobs.
    pub fn hub(&mut self) -> &mut hub::Roles {
        let Scheduler::Hub(roles) = self else { unreachable!("the planner has no such job") };
        roles
    }

    /// An epoch in which something has come, or can go on.
    pub fn next_news(&mut self, shard: &mut Shard) -> Option<Epoch> {
        let own = || if let Scheduler::Hub(roles) = self { roles.next_news() } else { None };
        shard.exchange.next_news().or_else(own)
    }

    pub fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        either!(self, open(epoch, shard));
    }

    pub fn declare(&mut self, batch: Batch, shard: &mut Shard) {
        either!(self, declare(batch, shard));
    }

    pub fn last_final(&self, context: &Context) -> Epoch {
        either!(self, last_final(context))
    }

    pub fn returned(&self) -> Epoch {
        either!(self, returned())
    }

    pub fn handle_payloads(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        either!(self, handle_payloads(epoch, shard))
    }

    pub fn handle_fetched(&mut self, fetched: Fetched, shard: &mut Shard) -> Result<(), Stop> {
        either!(self, handle_fetched(fetched, shard))
    }

    pub fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        either!(self, step(shard))
    }

    pub fn close(&mut self, epoch: Epoch) -> bool {
        either!(self, close(epoch))
    }
}
