//! What never changes while a replica runs. Jobs share it with the replica.

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{TableSchema, table_of};
use ledgerline_protocol::receipt::Round;
use ledgerline_protocol::{Build, Epoch, Layout, Name, NodeId, Payload, Scan, Settings, Spillable};

use crate::context::Urgency;
use crate::{KeyFilter, Spill};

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
    /// Tells which keys the state store has no row under.
    pub filter: KeyFilter,
    /// What its [receipts](ledgerline_protocol::Receipt) say of it.
    pub issuer: Issuer,
}

/// The build that runs, and the operators' decisions that void earlier [receipts](ledgerline_protocol::Receipt).
#[derive(Clone, Debug, Default)]
pub struct Issuer {
    /// Names the executable.
    pub build: Build,
    /// Whether the replica before this one [regrouped](crate::Replica::regroups), so that its peers
    /// are worth waiting for.
    pub has_regrouped: bool,
    /// How this build is known to disagree with the ledger. It then claims no lane.
    pub refusal: Option<String>,
    /// How many times they have accepted changed results, or a loss from the order log.
    pub waivers: u64,
    /// What those mean for native topics.
    pub histories: ledgerline_protocol::topics::Histories,
    /// Where the outputs' partitions ended in an outside Kafka when they last accepted changed results.
    pub published_ends: Vec<(ledgerline_protocol::Partition, ledgerline_protocol::PublishedEnd)>,
    /// The epochs of the events that they have rejected as poison. A verdict changes all that follows.
    pub verdicts: Vec<Epoch>,
    /// Whether they are judging an event now, and so must know of every receipt in the log.
    pub is_fenced: bool,
}

impl Issuer {
    /// The round in which this replica runs `epoch`. Receipts of earlier ones do not count.
    pub(crate) fn round(&self, epoch: Epoch) -> Round {
        let verdicts = self.verdicts.iter().filter(|&&it| it <= epoch).count() as u64;
        Round { waivers: self.waivers, verdicts }
    }
}

impl Setup {
    /// Whether a scan is sound, and of one of the application's ordered tables.
    pub(crate) fn can_scan(&self, scan: &Scan) -> bool {
        let table = || self.application.tables().get(usize::from(table_of(&scan.start).0));
        scan.is_sound() && table().is_some_and(TableSchema::is_ordered)
    }

    /// Spills a body that one huge transaction has made far larger than a slice. A node may have to
    /// hold several at once.
    pub(crate) fn spill_if_huge(&self, body: impl Into<Spillable>) -> Spillable {
        let body = body.into();
        if self.is_huge(body.len()) { self.spill.keep(body) } else { body }
    }

    pub(crate) fn is_huge(&self, bytes: usize) -> bool {
        bytes > 2 * self.layout.limits.slice_bytes
    }

    /// What one batch's events, outcomes, results or emitted records may each take in memory. The
    /// sequencer aims below that, but it never splits a producer's batch, and cannot foresee results.
    pub(crate) fn batch_share_bytes(&self) -> usize {
        self.settings.batch_work_bytes.max(self.layout.limits.slice_bytes / 64)
    }

    /// Spills a part of a batch that is over the [batch's share](Self::batch_share_bytes).
    pub(crate) fn spill_if_over_share(&self, bytes: impl Into<Spillable>) -> Spillable {
        let bytes = bytes.into();
        let stays = bytes.len() <= self.batch_share_bytes() || bytes.is_spilled();
        if stays { bytes } else { self.spill.keep(bytes) }
    }

    /// The same for a part that comes in pieces.
    pub(crate) fn spill_pieces_if_over_share(&self, pieces: &mut [Spillable]) {
        let loose = pieces.iter_mut().filter(|piece| !piece.is_spilled());
        self.spill.keep_together(loose.collect(), self.batch_share_bytes());
    }

    /// A payload of one batch, which is spilled likewise.
    pub(crate) fn batch_payload(&self, name: Name, body: Vec<u8>) -> Payload {
        let payload = Payload::new(name, body);
        Payload { body: self.spill_if_over_share(payload.body), ..payload }
    }

    /// How to run a job that goes through so many bytes of one batch.
    pub(crate) fn urgency_for(&self, bytes: usize) -> Urgency {
        match bytes > self.batch_share_bytes().max(self.layout.limits.results_bytes()) {
            true => Urgency::TakesTurns,
            false => Urgency::RunsBeside,
        }
    }

    /// A payload whose digest is taken before its body can be [spilled](Self::spill_if_huge).
    pub(crate) fn payload(&self, name: Name, body: Vec<u8>) -> Payload {
        let payload = Payload::new(name, body);
        Payload { body: self.spill_if_huge(payload.body), ..payload }
    }
}
