//! What a replica hands over when the order log names a checkpoint.

use std::sync::Arc;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::{Build, Epoch, LaneState, Results};

use crate::{Changes, KeyRecords, TopicsPart};

/// One shard's share of a checkpoint. Its content is the same on all of the shard's replicas.
///
/// Cloning is cheap. Dropping the last clone frees much memory, so do it off the engine's thread.
#[derive(Clone)]
pub struct Part {
    /// The last epoch that it includes.
    pub epoch: Epoch,
    /// The checkpoint before it.
    pub previous: Epoch,
    /// The ledger's time in `epoch`.
    pub time: LedgerTime,
    /// Whether it is the last of its configuration, so that its manifest must name the next.
    pub ends_configuration: bool,
    /// The lanes that this shard is the sequencer of, as of `epoch`.
    pub lanes: Vec<LaneState>,
    /// Those lanes' results since `previous`, by epoch. A ledger that publishes none keeps only
    /// those of posted events.
    pub results: Vec<Results>,
    /// The keys of the requests that those lanes have ordered since `previous`, by epoch.
    pub keys: Vec<KeyRecords>,
    /// Those lanes' native topics, if they serve any.
    pub topics: Option<Arc<TopicsPart>>,
    /// The shard's other replicas that this one has not heard from of late, which need not be given
    /// time to upload. It is only a hint.
    pub silent_replicas: Vec<u8>,
    /// The build that computed it alone. `None` if it used another's payloads. A part that differs
    /// from the checkpoint store's halts the ledger only if both are of one build.
    pub build: Option<Build>,
    /// The rows written since `previous`, or since the last [flush](crate::Output::Flush) after it.
    pub rows: Changes,
}

/// Which parts the replica would like to be [set aside](crate::Output::SetAside).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetAside {
    /// The last of them.
    pub up_to: Epoch,
    /// Whether some node has set a part aside already, so that no checkpoint can be complete soon.
    pub outage_is_known: bool,
}
