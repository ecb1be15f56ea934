//! The parts of a replica that every role in an epoch works with.

use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::home::Home;
use crate::rows::Rows;
use crate::{Data, Malformed, Name, Stop};

pub(crate) struct Shard {
    pub context: Context,
    pub exchange: Exchange,
    pub rows: Rows,
    pub home: Home,
}

impl Shard {
    pub fn send(&mut self, data: Data) -> Result<(), Stop> {
        self.exchange.send(data, &mut self.context)
    }

    pub fn confirm(&mut self, data: Data) -> Result<(), Stop> {
        self.exchange.confirm(data, &mut self.context)
    }

    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>) -> Gather {
        self.exchange.gather(names, &self.context)
    }
}

impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Stop {
        Stop::Corrupt(format!("an epoch's data is bad: {error}"))
    }
}
