//! Reconfiguration changes a ledger's layout or version. It takes three conditional writes, and
//! needs no coordinator.
//!
//! 1. A *proposal* takes the next free configuration number. Nodes prepare for it, and nothing else
//!    changes.
//! 2. Its *verdict* approves or cancels it, for good.
//! 3. Once it is approved, the running configuration ends at its next checkpoint, whose manifest
//!    names it.
//!
//! A number is taken only when all since the running configuration's are cancelled. So a
//! configuration has at most one approved successor, and that was proposed with this configuration
//! in view.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::erased::TableId;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Epoch, Partition, Position, Replacement};
use serde::{Deserialize, Serialize};

use super::indexes::{Indexing, first_base};
use super::objects::REQUESTS_AT_ONCE;
use super::row_file::RowFile;
use super::{CONFIGURATIONS, CheckpointStore, CheckpointStoreError, Manifest, Result, document};

const FINAL: &str = "final.json";

/// A configuration that may follow the running one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The ledger's identity in that configuration.
    pub identity: Identity,
    /// The tables' names, by id.
    pub tables: Vec<String>,
    /// The tables whose rows end in a deadline.
    pub expiring: Vec<TableId>,
    /// Where the partitions of added streams begin.
    pub starts: Vec<(Partition, Position)>,
    /// The topics that `identity` has in place of lost ones.
    pub replacements: Vec<Replacement>,
    /// The indexes that it adds to tables which may have rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexes: Vec<TableId>,
    /// How its version was checked, if it activates one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked: Option<Checked>,
}

/// What a command has checked and been told before it proposed a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    /// The build that has passed the checks.
    pub build: u64,
    /// Whether added streams start after the records that their topics held, if the operator said.
    pub skips_records: Option<bool>,
    /// Whether the timers that were set after those checks are tried at the switch. It needs format 9.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tries_timers: bool,
}

impl Proposal {
    /// The number of the proposed configuration.
    pub fn configuration(&self) -> u32 {
        self.identity.configuration.number
    }

    pub(super) fn tries_timers(&self) -> bool {
        self.checked.is_some_and(|checked| checked.tries_timers)
    }

    /// Whether it can still be [refused](Indexing::Refused) once the configuration before it has ended.
    pub(super) fn may_be_refused(&self) -> bool {
        !self.indexes.is_empty() || self.tries_timers()
    }

    /// Nobody would read a manifest with an impossible layout, so such a proposal counts as cancelled.
    fn is_sound(&self) -> bool {
        self.identity.layout.is_sound()
    }
}

/// What was decided about a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The configuration will begin, or has begun.
    Approved,
    /// It never will.
    Cancelled,
}

pub(super) fn proposal_path(configuration: u32) -> String {
    format!("{CONFIGURATIONS}/{configuration:010}.proposal.json")
}

pub(super) fn verdict_path(configuration: u32) -> String {
    format!("{CONFIGURATIONS}/{configuration:010}.verdict.json")
}

impl CheckpointStore {
    /// The ledger's identity in a configuration that a manifest names.
    pub async fn identity_in(&self, configuration: u32) -> Result<Identity> {
        match configuration {
            0 => self.identity().await?.ok_or_else(|| self.holds_no_ledger()),
            _ => {
                let path = proposal_path(configuration);
                let proposal = self.find_identity::<Proposal>(configuration, &path).await?;
                Ok(proposal.ok_or_else(|| self.objects.missing(&path))?.identity)
            }
        }
    }

    /// How the version was checked that a configuration has activated, if it has activated one.
    pub async fn checked_for(&self, configuration: u32) -> Result<Option<Checked>> {
        let proposal = self.objects.find::<Proposal>(&proposal_path(configuration)).await?;
        Ok(proposal.and_then(|proposal| proposal.checked))
    }

    /// The ledger's identity after its newest complete checkpoint.
    pub async fn current_identity(&self) -> Result<Identity> {
        self.identity_in(self.newest_manifest().await?.configuration).await
    }

    /// As [`Self::current_identity`], once the manifests are [mended](Self::mend_manifests). No replica
    /// can run in a configuration whose successor has batches in the order log.
    pub async fn identity_to_run(&self) -> Result<Identity> {
        self.identity_in(self.mend_manifests().await?.configuration).await
    }

    /// The open or approved proposal that follows `configuration`, if there is one.
    pub async fn proposal_after(&self, configuration: u32) -> Result<Option<Proposal>> {
        Ok(self.find_proposal(configuration).await?.1)
    }

    /// As [`Self::proposal_after`], for a node that polls. It does not ask for the copy of each
    /// proposal that is not there, and leaves a lost one to the patrol.
    pub async fn poll_proposal_after(&self, configuration: u32) -> Result<Option<Proposal>> {
        Ok(self.search_proposals(configuration, false).await?.1)
    }

    /// The first identity, and that of every proposal, whatever became of it. The oldest comes first.
    pub async fn all_identities(&self) -> Result<Vec<Identity>> {
        let listed = self.objects.list(CONFIGURATIONS).await?;
        let proposed = listed.iter().filter_map(|object| {
            object.stem().parse().ok().filter(|&number| object.path == proposal_path(number))
        });
        let numbers: Vec<_> = [0].into_iter().chain(proposed).collect();
        let identities = stream::iter(numbers).map(|number| self.identity_in(number));
        identities.buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Proposes a successor to `configuration`, under the next free number. Returns the proposal
    /// that then follows `configuration`, which may be somebody else's.
    pub async fn propose(&self, configuration: u32, mut proposal: Proposal) -> Result<Proposal> {
        if !proposal.is_sound() {
            return Err(CheckpointStoreError::Refused(format!(
                "the layout {:?} is impossible, so it was not proposed",
                proposal.identity.layout
            )));
        }
        let (number, found) = self.find_proposal(configuration).await?;
        if let Some(found) = found {
            return Ok(found);
        }
        proposal.identity.configuration.number = number;
        let path = proposal_path(number);
        let stored = self.objects.create(&path, self.encode_identity(&proposal)).await?;
        self.objects.decode(&path, &stored)
    }

    /// What was decided about a proposed configuration, if anything.
    pub async fn verdict(&self, configuration: u32) -> Result<Option<Verdict>> {
        let verdict = self.objects.find(&verdict_path(configuration)).await?;
        if verdict.is_some() {
            self.objects.settle(CONFIGURATIONS).await?;
        }
        Ok(verdict)
    }

    /// Decides about a proposed configuration unless somebody has, and returns the verdict that
    /// stands.
    pub async fn decide(&self, configuration: u32, verdict: Verdict) -> Result<Verdict> {
        let proposal: Proposal = self.objects.read(&proposal_path(configuration)).await?;
        let verdict = if proposal.is_sound() { verdict } else { Verdict::Cancelled };
        let path = verdict_path(configuration);
        self.objects.decode(&path, &self.objects.create(&path, document::encode(&verdict)).await?)
    }

    /// Notes that the ledger has ended at this checkpoint, and that it has no more results to
    /// publish.
    pub async fn mark_final(&self, epoch: Epoch) -> Result<()> {
        self.objects.put(FINAL, document::encode(&epoch)).await
    }

    /// Whether this checkpoint is [marked as final](Self::mark_final).
    pub async fn is_final(&self, epoch: Epoch) -> Result<bool> {
        Ok(self.objects.find::<Epoch>(FINAL).await?.is_some_and(|marked| marked <= epoch))
    }

    /// The first number after `configuration` that is not cancelled, with its proposal if it is
    /// taken.
    async fn find_proposal(&self, configuration: u32) -> Result<(u32, Option<Proposal>)> {
        self.search_proposals(configuration, true).await
    }

    async fn search_proposals(
        &self,
        configuration: u32,
        with_copies: bool,
    ) -> Result<(u32, Option<Proposal>)> {
        let mut number = configuration + 1;
        loop {
            let path = proposal_path(number);
            let found = match with_copies {
                true => self.objects.get(&path).await?,
                false => self.objects.get_one(&path).await?,
            };
            let Some(bytes) = found else { return Ok((number, None)) };
            let proposal: Proposal = self.objects.decode(&path, &bytes)?;
            if proposal.is_sound() && self.verdict(number).await? != Some(Verdict::Cancelled) {
                return Ok((number, Some(proposal)));
            }
            number += 1;
        }
    }

    /// Turns the manifest of a configuration's last checkpoint into the next configuration's first.
    pub(super) async fn open_next_configuration(&self, last: Manifest) -> Result<Manifest> {
        let (number, proposal) = self.find_proposal(last.configuration).await?;
        let is_approved = self.verdict(number).await? == Some(Verdict::Approved);
        let Some(mut proposal) = proposal.filter(|_| is_approved) else {
            return Err(CheckpointStoreError::Missing {
                what: self.objects.locate(&verdict_path(number)),
            });
        };
        if let Indexing::Refused(reason) = self.build_indexes(&last, &proposal).await? {
            tracing::warn!("the version is not activated, and the old one runs on: {reason}");
            proposal = self.propose_again(&last, number + 1).await?;
        }
        let number = proposal.configuration();
        let Proposal { identity, tables, expiring, starts, replacements, indexes, .. } = proposal;
        let (mut checkpoint, mut indexed) = (last.checkpoint, last.indexed);
        let added = (0..=u8::MAX).take(tables.len()).skip(last.tables.len()).map(TableId);
        let empty = added.filter(|table| !indexes.contains(table));
        try_join_all(empty.map(|table| self.write_empty_base(table, checkpoint.epoch))).await?;
        indexed.extend(indexes.iter().map(|&table| (table, checkpoint.epoch)));
        checkpoint.deal_lanes(&last.layout, &identity.layout, number);
        checkpoint.add_sources(&identity.layout, starts);
        replacements.iter().for_each(|it| checkpoint.replace_topic(&identity.layout, it));
        let layout = identity.layout;
        Ok(Manifest {
            checkpoint,
            configuration: number,
            layout,
            tables,
            expiring,
            indexed,
            ..last
        })
    }

    /// Approves the configuration that ends with `last` once more, under another number. That is free,
    /// since the one before it is neither cancelled nor will ever begin.
    async fn propose_again(&self, last: &Manifest, number: u32) -> Result<Proposal> {
        let mut identity = self.identity_in(last.configuration).await?;
        (identity.configuration.number, identity.configuration.rows_compared) = (number, None);
        let (tables, expiring) = (last.tables.clone(), last.expiring.clone());
        let (starts, replacements, indexes, checked) = Default::default();
        let proposal =
            Proposal { identity, tables, expiring, starts, replacements, indexes, checked };
        self.objects.create(&proposal_path(number), self.encode_identity(&proposal)).await?;
        self.decide(number, Verdict::Approved).await?;
        Ok(proposal)
    }

    async fn write_empty_base(&self, table: TableId, to: Epoch) -> Result<()> {
        let path = first_base(table, to).index_path();
        self.objects.put(&path, document::encode(&Vec::<RowFile>::new())).await
    }
}
