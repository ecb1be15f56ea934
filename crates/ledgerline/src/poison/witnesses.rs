//! Asking every node how far it has got, and checking that against Kafka and the checkpoint store.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::security::{RenewedClient, Role};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_engine::CallId;
use ledgerline_kafka_connector::Published;
use ledgerline_protocol::{Epoch, NodeId};
use ledgerline_runtime::poison::{self, Exhibit, Reach, Testimony};
use ledgerline_runtime::status::{accepted, addressed_to};

use crate::Application;

const PATIENCE: Duration = Duration::from_secs(10);
const DEPENDS: &str = "so that may depend on it. If the nodes are still replaying, try again";

pub(super) struct Witnesses<'a> {
    application: &'a Arc<Application>,
    config: &'a Config,
    checkpoint_store: &'a CheckpointStore,
    /// The names of the nodes that the operator says are gone.
    gone: &'a [String],
    client: RenewedClient,
}

/// An answer from every node of the newest configuration that is not gone.
pub(super) struct Heard<'a> {
    witnesses: &'a Witnesses<'a>,
    identity: Identity,
    pub testimonies: Vec<(NodeId, Testimony)>,
}

impl<'a> Witnesses<'a> {
    pub fn new(
        application: &'a Arc<Application>,
        config: &'a Config,
        checkpoint_store: &'a CheckpointStore,
        gone: &'a [String],
    ) -> Result<Self> {
        let client = RenewedClient::new(config.security.clone(), Role::Admin);
        client.current()?;
        Ok(Witnesses { application, config, checkpoint_store, gone, client })
    }

    /// Asks every node of the newest configuration. Nodes of an even later one need not be asked:
    /// they start after this call has begun, and so find any case that was opened before it.
    pub async fn hear(&self) -> Result<Heard<'_>> {
        let identity = self.checkpoint_store.current_identity().await?;
        for name in self.gone {
            ensure!(
                identity.configuration.id_of(name).is_some(),
                "the ledger has no node `{name}`"
            );
        }
        let (nodes, ledger) = (identity.configure(self.config).nodes, identity.ledger);
        let members = identity.configuration.members.iter().map(|member| member.id).zip(&nodes);
        let present = members.filter(|(_, node)| !self.gone.contains(&node.name));
        let asks = present.map(async |(id, node)| {
            let testimony = self.ask(node, ledger).await.map_err(|error| {
                let NodeConfig { name, http, .. } = node;
                anyhow::anyhow!(
                    "{name} at {http} cannot be fenced ({}), and may yet give a result for the \
                     event. Start it, or if it is gone for good, pass --risk-unfenced-node {name}",
                    error.root_cause()
                )
            });
            testimony.map(|testimony| (id, testimony))
        });
        let testimonies = try_join_all(asks).await?;
        Ok(Heard { witnesses: self, identity, testimonies })
    }

    async fn ask(&self, node: &NodeConfig, ledger: u64) -> Result<Testimony> {
        let url = format!("{}/v1/poison/look", self.config.security.url(&node.http));
        let request =
            self.client.current()?.post(url).timeout(PATIENCE).headers(addressed_to(ledger));
        let answer: Testimony = accepted(request.send().await?)?.json().await?;
        ensure!(answer.name == node.name, "`{}` answers there instead", answer.name);
        Ok(answer)
    }
}

impl Heard<'_> {
    fn all(&self) -> impl Iterator<Item = &Testimony> {
        self.testimonies.iter().map(|(_, testimony)| testimony)
    }

    pub fn exhibit(&self) -> Option<&Exhibit> {
        // A node that does not know which attempt at an event has failed holds the first.
        self.all().filter_map(|testimony| testimony.exhibit.as_ref()).max_by_key(|it| it.round)
    }

    /// A node that has yet to read which events it crashed on, if there is one.
    pub fn starting(&self) -> Option<&str> {
        self.all().find(|it| it.build.is_none()).map(|it| &*it.name)
    }

    /// Whether a node has overflowed its stack or aborted in this call.
    pub fn has_crashed_in(&self, call: CallId) -> bool {
        self.all().any(|it| it.crashes.contains(&call))
    }

    pub fn check_fenced(&self, case: usize) -> Result<()> {
        self.all().try_for_each(|Testimony { name, cases, now, .. }| {
            ensure!(
                *cases > case && now.is_some(),
                "{name} has yet to begin its replay; see `status`"
            );
            Ok(())
        })
    }

    pub async fn check_builds(&self) -> Result<()> {
        let own = poison::build().await?;
        self.all().try_for_each(|Testimony { name, build, .. }| {
            ensure!(
                build.is_none_or(|build| build == own),
                "{name} runs another build than this command; use one executable for all of them"
            );
            Ok(())
        })
    }

    /// A node on which an earlier build may have run the event, if there is one.
    pub async fn with_earlier_build(&self) -> Result<Option<String>> {
        for member in &self.identity.configuration.members {
            if self.witnesses.checkpoint_store.had_another_build(&member.name).await? {
                return Ok(Some(member.name.clone()));
            }
        }
        Ok(None)
    }

    /// Fails unless the fenced nodes have got as far as anything that is out after `checkpoint`.
    pub async fn check_nothing_depends(&self, checkpoint: Epoch) -> Result<()> {
        let Witnesses { application, config, checkpoint_store, .. } = self.witnesses;
        let replays = self.testimonies.iter().filter_map(|(id, it)| Some((*id, it.now.as_ref()?)));
        let replays: Vec<(NodeId, &Reach)> = replays.collect();
        let is_reached =
            |lane, epoch| replays.iter().any(|(_, now)| now.released.get(&lane) >= Some(&epoch));

        let mut answered: Vec<_> = self.all().flat_map(|it| it.before.released.clone()).collect();
        if let Some(kafka) = &config.kafka {
            let version = self.identity.version_in(application)?;
            let published = Published::new(kafka, version, &self.identity)?;
            let lasts = tokio::time::timeout(3 * PATIENCE, published.last_results()).await;
            let lasts = lasts.context("Kafka does not say which results are published")?;
            answered.extend(lasts.into_iter().map(|(_, last)| (last.read.lane, last.epoch)));
        }
        for (lane, epoch) in answered.into_iter().filter(|(_, epoch)| *epoch > checkpoint) {
            ensure!(
                is_reached(lane, epoch),
                "lane {lane} has given results of epoch {epoch}, which the nodes do not reach \
                 without the event, {DEPENDS}"
            );
        }

        let layout = &self.identity.layout;
        let parts =
            checkpoint_store.uploaded_parts().await?.into_iter().flat_map(|(slot, epoch)| {
                let owners =
                    layout.all_shards().filter(move |&it| layout.slots_of(it).contains(&slot));
                owners.map(move |shard| (shard, epoch))
            });
        let done = self.testimonies.iter().map(|(id, it)| (id.shard, it.before.done));
        for (shard, epoch) in parts.chain(done).filter(|(_, epoch)| *epoch > checkpoint) {
            ensure!(
                replays.iter().any(|(id, now)| id.shard == shard && now.done >= epoch),
                "shard {shard} has finished epoch {epoch}, which it does not reach without the \
                 event, {DEPENDS}"
            );
        }

        // Receipts outlast the process that gave them.
        for &(lane, epoch) in replays.iter().flat_map(|(_, now)| &now.answered_earlier) {
            ensure!(
                is_reached(lane, epoch),
                "this build has answered a batch of epoch {epoch}, which the nodes do not reach \
                 without the event, {DEPENDS}"
            );
        }
        Ok(())
    }
}
