//! What never changes while a replica runs. Jobs share it with the replica.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::Application;

use crate::{KeyFilter, Layout, Name, NodeId, Payload, Settings, Spill, Threads};

/// What a replica is told once, at its start.
#[derive(Clone)]
pub struct Setup {
    /// The application.
    pub application: Arc<Application>,
    /// The ledger's id, which every batch carries.
    pub ledger: u64,
    /// The number of the configuration, whose application and layout these are. A replica must hear
    /// only from peers of its own configuration.
    pub configuration: u32,
    /// The ledger's shape.
    pub layout: Layout,
    /// This node.
    pub node: NodeId,
    /// Pacing and bounds.
    pub settings: Settings,
    /// Where the rows and results of oversized epochs wait for a checkpoint.
    pub spill: Spill,
    /// The threads that share the work on the shard's rows. Results never depend on them.
    pub threads: Threads,
    /// Tells which keys the state store has no row under.
    pub filter: KeyFilter,
}

impl Setup {
    /// Spills a body that one huge transaction has made far larger than a slice. A node may have to
    /// hold one for each executor at once.
    pub(crate) fn spill_if_huge(&self, body: impl Into<Bytes>) -> Bytes {
        let body = body.into();
        if body.len() > 2 * self.layout.limits.slice_bytes { self.spill.keep(body) } else { body }
    }

    /// A payload whose digest is taken before its body can be [spilled](Self::spill_if_huge).
    pub(crate) fn payload(&self, name: Name, body: Vec<u8>) -> Payload {
        let payload = Payload::new(name, body);
        Payload { body: self.spill_if_huge(payload.body), ..payload }
    }
}
