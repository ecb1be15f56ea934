//! Changing a ledger's layout or version: three conditional writes, and nobody in charge.
//!
//! 1. A *proposal* takes the next free era number. Nodes prepare for it, and nothing else changes.
//! 2. Its *verdict* approves or cancels it, for good.
//! 3. Once it is approved, the running era ends at its next checkpoint, whose manifest names it.
//!
//! A number is taken only when all since the running era's are cancelled. So an era has at most one
//! approved successor, and that was proposed with this era in view.

use std::collections::BTreeMap;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Epoch, Partition, Position};
use serde::{Deserialize, Serialize};

use super::layer::LayerName;
use super::row_file::RowFile;
use super::{ADDED_TOPICS, Archive, ArchiveError, ERAS, Manifest, Result, document};

/// An era that may follow the running one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The ledger's identity in that era.
    pub identity: Identity,
    /// The tables' names, by id.
    pub tables: Vec<String>,
    /// The tables whose rows end in a deadline.
    #[serde(default)]
    pub expiring: Vec<TableId>,
    /// Where the partitions of added streams begin.
    pub starts: Vec<(Partition, Position)>,
}

impl Proposal {
    /// The number of the proposed era.
    pub fn era(&self) -> u32 {
        self.identity.era.number
    }
}

/// What was decided about a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The era will begin, or has begun.
    Approved,
    /// It never will.
    Cancelled,
}

fn proposal_path(era: u32) -> String {
    format!("{ERAS}/{era:010}.proposal.json")
}

fn verdict_path(era: u32) -> String {
    format!("{ERAS}/{era:010}.verdict.json")
}

impl Archive {
    /// The ledger's identity in an era that a manifest names.
    pub async fn identity_in(&self, era: u32) -> Result<Identity> {
        let mut identity = match era {
            0 => self.identity().await?.ok_or_else(|| self.holds_no_ledger())?,
            _ => self.objects.read::<Proposal>(&proposal_path(era)).await?.identity,
        };
        if let Some(kafka) = &mut identity.kafka {
            let added: Option<BTreeMap<String, String>> = self.objects.find(ADDED_TOPICS).await?;
            kafka.topic_ids.extend(added.unwrap_or_default());
        }
        Ok(identity)
    }

    /// Records the ids of topics that the ledger was created without. Only the first call counts.
    pub async fn add_topics(&self, ids: &BTreeMap<String, String>) -> Result<()> {
        self.objects.create(ADDED_TOPICS, document::encode(ids)).await.map(drop)
    }

    /// The ledger's identity after its newest complete checkpoint.
    pub async fn current_identity(&self) -> Result<Identity> {
        self.identity_in(self.newest_manifest().await?.era).await
    }

    /// The open or approved proposal that follows `era`, if there is one.
    pub async fn proposal_after(&self, era: u32) -> Result<Option<Proposal>> {
        Ok(self.find_proposal(era).await?.1)
    }

    /// Whether anybody has ever proposed a change.
    pub async fn has_proposals(&self) -> Result<bool> {
        Ok(self.objects.get(&proposal_path(1)).await?.is_some())
    }

    /// Proposes a successor to `era`, under the next free number. Returns the proposal that then
    /// follows `era`, which may be somebody else's.
    pub async fn propose(&self, era: u32, mut proposal: Proposal) -> Result<Proposal> {
        let (number, found) = self.find_proposal(era).await?;
        if let Some(found) = found {
            return Ok(found);
        }
        proposal.identity.era.number = number;
        let path = proposal_path(number);
        self.objects.decode(&path, &self.objects.create(&path, document::encode(&proposal)).await?)
    }

    /// What was decided about a proposed era, if anything.
    pub async fn verdict(&self, era: u32) -> Result<Option<Verdict>> {
        let verdict = self.objects.find(&verdict_path(era)).await?;
        if verdict.is_some() {
            self.objects.settle(ERAS).await?;
        }
        Ok(verdict)
    }

    /// Decides about a proposed era unless somebody has, and returns the verdict that stands.
    pub async fn decide(&self, era: u32, verdict: Verdict) -> Result<Verdict> {
        let path = verdict_path(era);
        self.objects.decode(&path, &self.objects.create(&path, document::encode(&verdict)).await?)
    }

    /// The first number after `era` that is not cancelled, with its proposal if it is taken.
    async fn find_proposal(&self, era: u32) -> Result<(u32, Option<Proposal>)> {
        let mut number = era + 1;
        loop {
            let proposal = self.objects.find(&proposal_path(number)).await?;
            if proposal.is_none() || self.verdict(number).await? != Some(Verdict::Cancelled) {
                return Ok((number, proposal));
            }
            number += 1;
        }
    }

    /// Turns the manifest of an era's last checkpoint into the next era's first.
    pub(super) async fn open_next_era(&self, last: Manifest) -> Result<Manifest> {
        let Manifest { mut checkpoint, era, tables: earlier_tables, lineage, .. } = last;
        let (number, proposal) = self.find_proposal(era).await?;
        let is_approved = self.verdict(number).await? == Some(Verdict::Approved);
        let Some(Proposal { identity, tables, expiring, starts }) =
            proposal.filter(|_| is_approved)
        else {
            return Err(ArchiveError::Missing { what: self.objects.locate(&verdict_path(number)) });
        };
        for table in (0..=u8::MAX).take(tables.len()).skip(earlier_tables.len()) {
            self.write_empty_base(table, checkpoint.epoch).await?;
        }
        checkpoint.add_sources(&identity.layout, starts);
        Ok(Manifest { checkpoint, era: number, layout: identity.layout, tables, expiring, lineage })
    }

    async fn write_empty_base(&self, table: u8, to: Epoch) -> Result<()> {
        let name = LayerName { from: None, to, slots: 0..SLOTS, table: Some(table), attempt: 0 };
        self.objects.put(&name.index_path(), document::encode(&Vec::<RowFile>::new())).await
    }
}
