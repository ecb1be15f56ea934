//! A node's side of a reconfiguration.
//!
//! Beside its replica, a node watches the checkpoint store for a [`Proposal`]. If the proposed
//! configuration has a part for it, it preloads that part's slots and follows the checkpoints, so
//! that at the switch only the last delta is left to load. Once the configuration is approved, it
//! has the replica end its own. Nothing here can fail the running replica: trouble is reported, and
//! tried again.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, try_join_all};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Proposal, Verdict, patiently};
use ledgerline_config::identity::{Identity, Member};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_engine::Input;
use ledgerline_mesh as mesh;
use ledgerline_protocol::{Build, Epoch, NodeId};
use ledgerline_state::StateStore;
use ledgerline_support::Inputs;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::checkpoint::{self, NoRoom, Room};
use crate::gateway::Gateway;
use crate::state_stores::StateStores;
use crate::status::{Preparation, Stage};
use crate::switch::{Switch, check_placements_ahead};

/// The commands that reconfigure a ledger prompt its nodes to look. This is for those that they
/// miss.
const IDLE_POLL: Duration = Duration::from_secs(10);
/// These looks also tell `status` whether this node reaches the store, so they never rest for long.
const LONGEST_CALM: Duration = Duration::from_secs(15);
const OPEN_POLL: Duration = Duration::from_millis(500);
/// Events wait while the switch goes unnoticed, so it is looked for often, for a while. Replicas also hear of
/// it from their peers, and a node that stands by does not.
const SWITCH_POLL: Duration = Duration::from_millis(40);
const STANDBY_SWITCH_POLL: Duration = Duration::from_millis(4);
const USUAL_SWITCH: Duration = Duration::from_secs(10);
/// A read that misses the last epoch waits to be sent again, so those under way get this long to reach a lane.
const DRAIN_PATIENCE: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A newcomer listens only once it has seen the proposal, so a probe is repeated for this long.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const STATE_STORE_POLL: Duration = Duration::from_millis(50);
/// How long nodes that leave get to answer their clients, before any node ends the configuration.
const NOTICE: Duration = Duration::from_millis(150);
const END_CONFIGURATION_INTERVAL: Duration = Duration::from_millis(200);

/// For a replica that has read a batch of a later configuration. If the store shows none, the next
/// replica would only meet that batch again.
pub(crate) async fn check_successor_exists(own: &Identity, store: &CheckpointStore) -> Result<()> {
    let number = own.configuration.number;
    ensure!(
        patiently(|| store.identity_to_run()).await?.configuration.number != number,
        "the order log has gone beyond configuration {number}, but {} lacks the checkpoint that \
         ended it. If the store was moved, give this node the new [checkpoints]. Otherwise put the \
         newest objects under manifests/ and parts/ back, or fail over to a backup",
        store.url()
    );
    Ok(())
}

/// One node's watch over one configuration.
pub(crate) struct Watch<'a> {
    pub own: &'a NodeConfig,
    pub switch: &'a Switch,
    pub config: &'a Config,
    /// The newest version in this binary.
    pub application: &'a Arc<Application>,
    pub identity: &'a Identity,
    pub checkpoint_store: &'a CheckpointStore,
    pub state_stores: &'a Arc<StateStores>,
    pub gateway: &'a Gateway,
    /// The way to the replica; `None` on a standby.
    pub inputs: Option<Inputs>,
}

impl Watch<'_> {
    /// Returns once a later configuration has begun.
    pub async fn until_configuration_ends(&self) {
        // A standby keeps the tables of a part that it once had, unless it was to get a new one.
        let mut has_discarded = self.inputs.is_none() && !self.was_proposed().await;
        let mut poller = self.checkpoint_store.poller();
        loop {
            let proposal = self
                .ask(|| {
                    self.checkpoint_store.poll_proposal_after(self.identity.configuration.number)
                })
                .await;
            let Some(proposal) = proposal else {
                self.gateway.note_preparation(None);
                if !std::mem::replace(&mut has_discarded, true) {
                    self.discard_other_stores(None).await;
                }
                let news = async {
                    sleep(IDLE_POLL).await;
                    poller.until_news(LONGEST_CALM).await;
                };
                tokio::select! {
                    () = self.gateway.prompted() => {}
                    () = news => {}
                }
                continue;
            };
            has_discarded = false;
            let (newest, checkpoints) = watch::channel(Epoch(0));
            let verdict = tokio::select! {
                verdict = self.follow(&proposal, newest) => verdict,
                never = self.prepare(&proposal.identity, checkpoints) => match never {},
            };
            if verdict == Verdict::Approved {
                return self.gateway.note_preparation(None);
            }
            tracing::info!("the proposed configuration {} was cancelled", proposal.configuration());
        }
    }

    /// Whether a proposal to follow this configuration has named this node. It may have been
    /// cancelled while the node was down.
    async fn was_proposed(&self) -> bool {
        let all = self.ask(|| self.checkpoint_store.all_identities()).await;
        all.iter().map(|identity| &identity.configuration).any(|it| {
            it.number > self.identity.configuration.number && it.id_of(&self.own.name).is_some()
        })
    }

    /// Passes on each new checkpoint, until the proposal is cancelled or its configuration has
    /// begun.
    async fn follow(&self, proposal: &Proposal, newest: watch::Sender<Epoch>) -> Verdict {
        loop {
            match self.ask(|| self.checkpoint_store.verdict(proposal.configuration())).await {
                Some(Verdict::Approved) => break,
                Some(Verdict::Cancelled) => return Verdict::Cancelled,
                None if self.has_ended(&newest).await => return Verdict::Approved,
                None => drop(timeout(OPEN_POLL, self.gateway.prompted()).await),
            }
        }
        let approved_at = Instant::now();
        let ended = async {
            let mut completions = self.gateway.completions();
            while !self.has_ended(&newest).await {
                let poll = match self.inputs {
                    _ if approved_at.elapsed() > USUAL_SWITCH => OPEN_POLL,
                    Some(_) => SWITCH_POLL,
                    None => STANDBY_SWITCH_POLL,
                };
                _ = timeout(poll, completions.changed()).await;
            }
        };
        tokio::select! {
            () = ended => Verdict::Approved,
            never = self.end_configuration(&proposal.identity) => match never {},
        }
    }

    async fn has_ended(&self, newest: &watch::Sender<Epoch>) -> bool {
        let listed = self.ask(|| self.checkpoint_store.checkpoints()).await;
        let Some(&epoch) = listed.last().filter(|&&epoch| epoch > *newest.borrow()) else {
            return false;
        };
        // If this fails, the next call looks again.
        let Ok(manifest) = self.checkpoint_store.manifest(epoch).await else { return false };
        newest.send_replace(epoch);
        self.switch.note_end(epoch);
        manifest.configuration != self.identity.configuration.number
    }

    /// New requests wait for the next replica, which is also given those under way. A node that leaves
    /// sees its own through first, as no replica could answer them afterwards.
    async fn end_configuration(&self, next: &Identity) -> Infallible {
        let Watch { switch, checkpoint_store, gateway, .. } = self;
        switch.hasten(checkpoint_store, self.config);
        let Some(inputs) = &self.inputs else {
            return switch.keep_reading_ahead(next, checkpoint_store).await;
        };
        tracing::info!("configuration {} is approved; ending this one", next.configuration.number);
        gateway.note_successor(next);
        tokio::select! {
            () = self.shorten_last_delta(next, inputs) => {}
            never = switch.keep_reading_ahead(next, checkpoint_store) => match never {},
        }
        let leaves = |name: &str| next.configuration.member(name).is_none();
        let some_leave =
            self.identity.configuration.members.iter().any(|member| leaves(&member.name));
        let notice = sleep(NOTICE * u32::from(some_leave));
        if next.configuration.has_ended || leaves(&self.own.name) {
            tokio::join!(gateway.drain(), notice);
        } else {
            notice.await;
            _ = timeout(DRAIN_PATIENCE, gateway.drain()).await;
        }
        loop {
            inputs.send(Input::EndConfiguration);
            sleep(END_CONFIGURATION_INTERVAL).await;
        }
    }

    /// Events wait while the last checkpoint is saved and restored, and also for any that is under way before
    /// it. So it begins just as another is complete, and holds only the events that ran during that one.
    async fn shorten_last_delta(&self, next: &Identity, inputs: &Inputs) {
        let mut completions = self.gateway.completions();
        // Every node asks for the same one.
        let wanted = completions.borrow().next();
        while !next.configuration.has_ended && *completions.borrow_and_update() < wanted {
            inputs.send(Input::WantCheckpoint(wanted));
            _ = timeout(END_CONFIGURATION_INTERVAL, completions.changed()).await;
        }
    }

    async fn prepare(&self, next: &Identity, mut newest: watch::Receiver<Epoch>) -> Infallible {
        self.discard_other_stores(Some(next)).await;
        let Some(id) = next.configuration.id_of(&self.own.name) else { return pending().await };
        let mut answering = None;
        while self.inputs.is_none() && answering.is_none() {
            match mesh::answer_probes(&next.configure(self.config), next, id) {
                Ok(listener) => answering = Some(listener),
                Err(error) => self.report_and_pause(next, error).await,
            }
        }
        let get_ready = async {
            while let Err(error) = self.get_ready(next, id, &mut newest).await {
                self.report_and_pause(next, error).await;
            }
        };
        tokio::join!(OptionFuture::from(answering), get_ready);
        pending().await
    }

    async fn report_and_pause(&self, next: &Identity, error: anyhow::Error) {
        let number = next.configuration.number;
        tracing::warn!("cannot get ready for configuration {number}: {error:#}");
        let refusal = error.downcast_ref::<NoRoom>();
        self.note_with(next, Stage::Failing(format!("{error:#}")), refusal.is_some()).await;
        sleep(RETRY_INTERVAL).await;
        while let Some(refusal) = refusal
            && !self.room().await.fits(refusal)
        {
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn room(&self) -> Room {
        self.state_stores.room_beside(self.identity.slots_of(&self.own.name)).await
    }

    /// Checks all that the node will need at the switch, and keeps its next state store up to date.
    async fn get_ready(
        &self,
        next: &Identity,
        id: NodeId,
        newest: &mut watch::Receiver<Epoch>,
    ) -> Result<()> {
        let application = next.version_in(self.application)?;
        if let Some(kafka) = &self.config.kafka {
            ledgerline_kafka_connector::check(kafka, application, next).await?;
        }
        if self.inputs.is_none() {
            self.switch.enroll((self.own, next), self.checkpoint_store, self.config).await;
        }
        if self.identity.slots_of(&self.own.name) == next.slots_of(&self.own.name) {
            self.until_linked(next, id).await;
            loop {
                newest.mark_unchanged();
                self.try_next_version(next).await;
                self.note(next, Stage::Ready(None)).await;
                newest.changed().await?;
            }
        }
        let followed = self.follow_checkpoints(next, id, newest).await;
        if followed.is_err() {
            // Outages are waited out, so the state store itself may be at fault.
            self.discard_other_stores(None).await;
        }
        followed
    }

    async fn try_next_version(&self, next: &Identity) {
        let runs = self.identity.configuration.version;
        if next.configuration.version != runs
            && let Err(error) =
                check_placements_ahead((self.application, runs), self.checkpoint_store).await
        {
            tracing::debug!("the stored keys are tried at the switch: {error:#}");
        }
    }

    /// It comes after the loading of tables, which need not wait for a peer that starts late.
    async fn until_linked(&self, next: &Identity, own: NodeId) {
        while let Err(error) = self.check_links(next, own).await {
            self.report_and_pause(next, error).await;
        }
    }

    /// Dials this node's peers just as its next mesh will: where its own file says, which may be a
    /// proxy, and with its own certificate.
    ///
    /// A ledger can run with a broken link between siblings, or to a shard that has another replica.
    /// Any change of the nodes may end that, so every link between shards is tried, and a newcomer's.
    async fn check_links(&self, next: &Identity, own: NodeId) -> Result<()> {
        if next.configuration.has_members_of(&self.identity.configuration) {
            return Ok(());
        }
        let config = &next.configure(self.config);
        let is_new = |name: &str| self.identity.configuration.member(name).is_none();
        let mut peers = Vec::from_iter(next.configuration.members.iter().zip(&config.nodes));
        peers.retain(|(peer, _)| {
            peer.id != own
                && (peer.id.shard != own.shard || is_new(&self.own.name) || is_new(&peer.name))
        });
        let probes = peers.into_iter().map(|(Member { id, name, mesh, .. }, listed)| async move {
            let began = Instant::now();
            let mut probed = mesh::probe(config, next, own, *id).await;
            while probed.is_err() && began.elapsed() < PROBE_PATIENCE {
                sleep(PROBE_INTERVAL).await;
                probed = mesh::probe(config, next, own, *id).await;
            }
            let [dialled, proposed] = [&listed.mesh, mesh].map(|at| at.as_deref().unwrap_or(""));
            probed.with_context(|| match dialled == proposed {
                true => format!("it cannot reach `{name}` at {dialled}"),
                false => format!(
                    "its configuration file has `{name}` at {dialled}, and not at {proposed}; \
                     restart this node with the new file"
                ),
            })
        });
        try_join_all(Vec::from_iter(probes)).await.map(drop)
    }

    async fn follow_checkpoints(
        &self,
        next: &Identity,
        id: NodeId,
        newest: &mut watch::Receiver<Epoch>,
    ) -> Result<()> {
        let state_store = self.state_stores.of(next, id.shard).await?;
        let load_and_warm = async {
            let loaded = self.preload(&state_store).await;
            while state_store.report().warming {
                sleep(STATE_STORE_POLL).await;
            }
            loaded
        };
        let mut loaded = tokio::select! {
            loaded = load_and_warm => loaded?,
            never = self.tell_of_loading(next, &state_store) => match never {},
        };
        self.until_linked(next, id).await;
        while let Some(epoch) = loaded {
            self.note(next, Stage::Ready(Some(epoch))).await;
            newest.wait_for(|&newest| newest > epoch).await?;
            loaded = self.preload(&state_store).await?;
        }
        Ok(())
    }

    /// Returns the checkpoint that the state store then holds, or `None` if the configuration has
    /// ended.
    async fn preload(&self, state_store: &Arc<StateStore>) -> Result<Option<Epoch>> {
        let reached = checkpoint::preload(
            state_store,
            self.checkpoint_store,
            self.identity.configuration.number,
            self.room().await,
        )
        .await?;
        while state_store.is_worth_waiting_for() {
            sleep(STATE_STORE_POLL).await;
        }
        Ok(reached.map(|checkpoint| checkpoint.epoch))
    }

    async fn tell_of_loading(&self, next: &Identity, state_store: &StateStore) -> Infallible {
        loop {
            let report = state_store.report();
            let bytes = report.tables.iter().map(|table| table.disk_bytes).sum();
            self.note(next, if report.warming { Stage::Warming } else { Stage::Loading { bytes } })
                .await;
            sleep(OPEN_POLL).await;
        }
    }

    async fn note(&self, next: &Identity, stage: Stage) {
        self.note_with(next, stage, false).await;
    }

    async fn note_with(&self, next: &Identity, stage: Stage, lacks_room: bool) {
        let build = crate::poison::build().await.ok().map(|it| Build(it).to_string());
        self.gateway.note_preparation(Some(Preparation {
            configuration: next.configuration.number,
            stage,
            build,
            lacks_room,
        }));
    }

    async fn discard_other_stores(&self, next: Option<&Identity>) {
        let configurations = [self.identity].into_iter().chain(next);
        self.state_stores
            .keep_only(
                configurations
                    .filter_map(|configuration| configuration.slots_of(&self.own.name))
                    .collect(),
            )
            .await;
    }

    async fn ask<T, F: Future<Output = Result<T, CheckpointStoreError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> T {
        loop {
            let answer = ask().await;
            self.gateway.note_checkpoint_store_error(
                answer.as_ref().err().map(CheckpointStoreError::to_string),
            );
            match answer {
                Ok(answer) => return answer,
                Err(error) => tracing::warn!("cannot look for a reconfiguration: {error}"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
