//! Beginning a ledger where another's checkpoint ends.

use std::sync::Arc;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_protocol::Layout;
use ledgerline_tables::source_positions;

use super::NewLedger;
use super::topics::OutsideTopics;
use crate::backup::{Positions, Predecessor};

/// A new ledger that has passed its checks, and will continue its predecessor's checkpoint.
pub struct Succession<'a> {
    /// The version of the application that it inherits.
    pub version: &'a Arc<Application>,
    /// Its layout, which keeps all that its file does not mention.
    pub layout: Layout,
    /// What it continues.
    pub predecessor: Predecessor,
    new: NewLedger<'a>,
    topics: Option<OutsideTopics<'a>>,
}

impl<'a> Succession<'a> {
    /// Does whatever may be refused, and most of the copying.
    pub async fn prepare(
        new: NewLedger<'a>,
        mut predecessor: Predecessor,
        accepts_missing_results: bool,
    ) -> Result<Succession<'a>> {
        new.store.check_vacant().await?;
        let old = predecessor.identity().await?;
        let version = old.version_in(new.application)?;
        let layout = predecessor.layout(new.config).await?;
        predecessor.claim(new.store).await?;
        let mut topics = OutsideTopics::check(new, version, &layout).await?;
        predecessor.reach(&new.config.tuning, new.store, accepts_missing_results).await?;
        if !accepts_missing_results {
            predecessor.check_leaves_nothing_unread(new.config).await?;
        }
        if let Some(topics) = &mut topics {
            let checkpoint = predecessor.manifest().await?.checkpoint;
            topics.begin_after(source_positions(version, &old, &checkpoint)).await?;
        }
        Ok(Succession { version, layout, predecessor, new, topics })
    }

    /// Creates the ledger, and returns what to tell the operator.
    pub async fn finish(self) -> Result<String> {
        let Succession { predecessor, new, topics, .. } = self;
        let mut created = None;
        if let Some(topics) = topics {
            created = Some(topics.create(predecessor.topics_in_use().await?.as_deref()).await?);
        }
        let repeats = predecessor.create_ledger((new.config, new.store), new.id, created).await?;
        let repeats = repeats.map(|caution| format!("\n{caution}")).unwrap_or_default();
        let positions = Positions::load(new.store).await?;
        let caution = match predecessor.takes_over() {
            true => "",
            false => "\nIt is a copy, so nothing keeps its original from answering too.",
        };
        Ok(format!("Restored {}.\n{positions}{caution}{repeats}", predecessor.describe()))
    }
}
