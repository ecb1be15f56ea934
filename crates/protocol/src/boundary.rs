//! What ends with an epoch. Lane 0's batch says so, and the plan tells every shard.
//!
//! A *configuration* is a stretch of epochs with one layout and one version of the application. It
//! ends in a checkpoint, from which the next configuration's replicas start like any others. Lanes
//! other than lane 0 learn of the end too late to stop there, but batches mean the same in every
//! configuration: the old replicas lend no rows and release no answers for them, and the new ones
//! run them. Only if the lanes are [dealt anew](crate::dealing) do those batches not count.

use crate::codec::{Malformed, Reader};

/// What ends with an epoch, as lane 0's batch says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Boundary {
    /// Nothing.
    #[default]
    None,
    /// A checkpoint.
    Checkpoint,
    /// A checkpoint that is the last of its configuration.
    Configuration,
}

impl Boundary {
    /// Whether a checkpoint is taken after the epoch.
    pub fn is_checkpoint(self) -> bool {
        self != Boundary::None
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Boundary, Malformed> {
        reader.one_of([Boundary::None, Boundary::Checkpoint, Boundary::Configuration])
    }
}
