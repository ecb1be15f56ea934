//! How far a replica has read a lane, which is where its next batch must attach.

use ledgerline_protocol::{Epoch, LaneState};

/// The lane after the last batch that counted.
pub(crate) struct Head {
    pub epoch: Epoch,
    pub state: LaneState,
    /// Whether this is the lane's last batch, as far as this replica can know.
    pub at_end: bool,
    /// The last batch that the lane held when this replica first read it.
    /// An earlier run may have answered any lane's events up to that epoch.
    pub replayed: Epoch,
}
