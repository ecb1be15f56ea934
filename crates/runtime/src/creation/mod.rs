//! Creating a ledger, which `init`, `serve` and `local up` do alike. There are two operations.
//!
//! - To [load] is to begin at epoch 0 with bare tables, and positions in the sources.
//! - A [`Succession`] continues a checkpoint of a backup or of another ledger's store. So it keeps
//!   epochs, offsets, idempotency keys, producers, groups and records.
//!
//! The operator names which. Either one creates no topic until all else has succeeded, and writes the
//! ledger's identity last, so a creation that failed can simply be run again.

mod loading;
mod provenance;
mod succession;
mod topics;

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_kafka_connector::Start;

pub use self::loading::{BareTables, load};
pub use self::provenance::{CreationPlan, Provenance, StartingPoint, open_store};
pub use self::succession::Succession;
pub use self::topics::{check_same_start, fix_topics};

/// A ledger that is about to be created.
#[derive(Clone, Copy)]
pub struct NewLedger<'a> {
    /// Every version that the binary holds.
    pub application: &'a Arc<Application>,
    /// Its configuration file.
    pub config: &'a Config,
    /// Its checkpoint store, which must be vacant.
    pub store: &'a CheckpointStore,
    /// Its id.
    pub id: u64,
    /// Where it begins in the sources of an outside Kafka.
    pub start: Option<Start>,
    /// Whether to change the unsafe settings of topics that exist there.
    pub fixes_topics: bool,
}
