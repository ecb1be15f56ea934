//! Connecting a new replica to its log, mesh, checkpointer and workers. They last until its next
//! state sync.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use crossbeam_channel::Receiver;
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_checkpoints::topics::Catalog;
use ledgerline_checkpoints::{CheckpointStore, Finding, Retention, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Budget, SettingsRecord};
use ledgerline_engine::{ExpiringRows, Input, Issuer, Replica, RestoredKeys, Setup, Spill};
use ledgerline_mesh::Mesh;
use ledgerline_protocol::topics::Sequences;
use ledgerline_protocol::{Build, Checkpoint, LaneId, Layout, NodeId, Partition, Pedigree};
use ledgerline_state::StateStore;
use ledgerline_support::{Bulletins, Inputs};
use tokio::task::spawn_blocking;

use super::prepare::Occasion;
use super::{KEPT_PAYLOADS_FOLDER, Node, ORDER_LOG_FOLDER, expiring, placements};
use crate::backup::archiver::Archiver;
use crate::calendar::{Duty, Timekeeper};
use crate::checkpoint::Checkpointer;
use crate::driver::{Copiers, Driver, Shell, SlowEpochs, Workers};
use crate::gateway::Running;
use crate::log::embedded::EmbeddedLog;
use crate::log::order::HaltedLog;
use crate::log::{Log, cluster};
use crate::poison::{Sentry, Tenure};
use crate::schemas::SchemaFinder;
use crate::settings::RegistryCheck;
use crate::spill::Spiller;
use crate::{checkpoint, topics};

/// How many requests for a report may wait for the engine's thread.
const MAX_QUESTIONS: usize = 256;

/// This node's part in one configuration.
pub(super) struct Role<'a> {
    pub identity: &'a Identity,
    pub id: NodeId,
    /// The configuration's version.
    pub application: &'a Arc<Application>,
    pub state_store: Arc<StateStore>,
    pub settings: &'a SettingsRecord,
    pub budget: Budget,
    pub occasion: Occasion,
    /// As [`cluster::Setup::has_deposed`].
    pub has_deposed: bool,
}

struct Office {
    sentry: Arc<Sentry>,
    issuer: Issuer,
    sequences: BTreeMap<Partition, Sequences>,
    catalogs: Vec<Catalog>,
}

/// All that a replica needs beside its tables, and that takes time to get.
pub(super) struct Links {
    office: Office,
    expiring: ExpiringRows,
    log: Arc<Log>,
    bulletins: Bulletins,
    inputs: Inputs,
    input_queue: Receiver<Result<Input>>,
}

impl Node {
    /// `None` if the checkpoint is no longer kept.
    pub(super) async fn link(
        &self,
        role @ Role { identity, occasion, .. }: &Role<'_>,
        checkpoint: &Checkpoint,
        store: &CheckpointStore,
    ) -> Result<Option<Links>> {
        let versions = (&self.application, role.application.version());
        let place = (&*self.own.name, &identity.configuration);
        let check_placements = placements::check(versions, place, *occasion, store);
        let room = (&*self.own.dir, role.budget.expiring_bytes());
        let expiring = expiring::restore(role, store, checkpoint.epoch, room);
        let take_office = self.take_office(role, checkpoint, store);
        let recorded = occasion.both(occasion.both(check_placements, expiring), take_office);
        let (inputs, input_queue) = Inputs::new();
        let bulletins = Bulletins::new(role.id);
        let note_start = async {
            let (build, backups) = (Build(crate::poison::build().await?), &self.gateway.backups);
            match self.only_replays {
                true => Ok(()),
                false => patiently(|| backups.note_start(store, checkpoint, build)).await,
            }
        };
        let log = self.start_log(role, store, checkpoint, &bulletins, &inputs);
        let ((((), expiring), office), ((), log)) =
            occasion.both(recorded, occasion.both(note_start, log)).await?;
        let links =
            |(office, expiring)| Links { office, expiring, log, bulletins, inputs, input_queue };
        Ok(office.zip(expiring).map(links))
    }

    /// Connects a new replica to everything around it.
    pub(super) fn start_replica(
        &self,
        role: &Role<'_>,
        (checkpoint, keys): (Checkpoint, RestoredKeys),
        Links { office, expiring, log, bulletins, inputs, input_queue }: Links,
        checkpoint_store: &CheckpointStore,
    ) -> Result<(Driver, Inputs, Arc<Sentry>)> {
        let Role { identity, id: node, application, ref state_store, settings, .. } = *role;
        let Office { sentry, issuer, sequences, catalogs } = office;
        self.has_regrouped.store(false, Relaxed);
        let followed = self.config.following(&settings.for_replicas());
        self.gateway.clocks.set_window(followed.idempotency_window());
        let configuration = identity.configuration.number;
        if self.config.layout(application).after(&identity.layout).outputs
            != identity.layout.outputs
            && self.replay.backup.is_none()
        {
            tracing::warn!(
                "the ledger has other outputs than the file that this node started with. If you have \
                 edited [change_feed] and not applied it, run `layout apply`"
            );
        }
        let (ledger, application) = (identity.ledger, application.clone());
        if issuer.refusal.is_none() {
            if node.shard.0 == 0 && !self.only_replays {
                let members = identity.configuration.members.iter();
                self.gateway
                    .samples
                    .adopt_all_but(members.map(|member| member.name.clone()).collect());
            }
            self.gateway.samples.note_running(issuer.build, application.clone(), checkpoint.epoch);
        }
        let (logs, topics_bytes) = (&self.gateway.topics, role.budget.topics_bytes());
        let upkeep = topics::Upkeep {
            logs: logs.clone(),
            store: checkpoint_store.clone(),
            configuration,
            shard: node.shard,
            room_bytes: topics_bytes,
            gateway: (!self.only_replays).then(|| self.gateway.clone()),
        };
        let pedigree = Pedigree { build: issuer.build, since: checkpoint.epoch };
        let mesh = self.start_mesh(role, (sentry.cases, pedigree), bulletins.clone(), &inputs)?;
        let spiller = Arc::new(Spiller::new(
            self.own.dir.join(KEPT_PAYLOADS_FOLDER),
            role.budget.spill_bytes(),
            self.memory(),
            inputs.clone(),
        ));
        let duty = match self.only_replays {
            true => Duty::None,
            false => {
                Duty::of(identity.layout.lanes_of(node.shard).next(), application.has_timers())
            }
        };
        let registry = (followed.schema_registry.clone(), settings.is_registry_disputed());
        let check = RegistryCheck::of(settings, &self.config.ledger_settings(), checkpoint_store);
        let shell = Shell {
            for_mesh: Vec::new(),
            schemas: SchemaFinder::new(
                registry,
                check,
                checkpoint_store.clone(),
                inputs.clone(),
                &self.gateway.schemas,
            ),
            timekeeper: Timekeeper::new(
                self.gateway.calendar.clone(),
                (duty, application.has_timers().then(|| checkpoint.calendar())),
                (&self.own.dir, checkpoint_store),
                (bulletins.clone(), identity.layout.all_nodes()),
            ),
            gateway: self.gateway.clone(),
            log: log.clone(),
            mesh: mesh.clone(),
            memory: self.memory(),
            spiller: spiller.clone(),
            state_store: state_store.clone(),
            slow_epochs: SlowEpochs::new(identity.configuration.members.clone()),
            copiers: Copiers::start(state_store.clone(), checkpoint_store.clone()),
            checkpointer: self.start_checkpointer(role, checkpoint_store, catalogs, &log, &inputs),
            _topics_upkeep: upkeep.start(self.gateway.completions()),
            workers: Workers::start(
                self.config.cores(),
                role.budget.executors_at_once(),
                state_store.clone(),
                self.memory(),
                sentry.clone(),
                &inputs,
            )?,
        };
        let mut setup = Setup {
            application: application.clone(),
            ledger,
            configuration,
            layout: identity.layout.clone(),
            node,
            settings: followed.settings(role.budget),
            spill: Spill::shared(spiller),
            filter: state_store.key_filter(),
            issuer,
        };
        if let Some(scaled_down) = self.config.tuning.scaled_down {
            setup.layout.limits = scaled_down.limits;
        }
        if self.only_replays {
            setup.settings.source_buffer_bytes = 0;
        }
        if !setup.settings.publishes {
            release_posted_results(checkpoint_store, &identity.layout);
        }
        let (questions, question_queue) = crossbeam_channel::bounded(MAX_QUESTIONS);
        let (state_store, own_inputs) = (state_store.clone(), inputs.clone());
        let members = identity.configure(&self.config).nodes;
        let (request_bytes, cores) = (self.config.request_memory_bytes(), self.config.cores());
        self.gateway.window.fit(&setup.settings, &setup.layout, request_bytes, cores);
        self.gateway.open(Running {
            configuration,
            node,
            members,
            identity: Arc::new(identity.clone()),
            bulletins,
            awaited_feed: self.awaited_feed(role),
            application,
            inputs,
            questions,
            log,
            mesh,
            state_store,
            checkpoint_store: checkpoint_store.clone(),
        });
        tracing::info!(node = self.own.name, epoch = %checkpoint.epoch, "running from a checkpoint");
        let replica = Replica::resume(setup, &checkpoint, keys, Duration::ZERO)
            .with_format(checkpoint_store.format())
            .with_sequences(sequences)
            .with_expiring(expiring);
        let driver = Driver::new(replica, checkpoint.epoch, input_queue, question_queue, shell);
        Ok((driver, own_inputs, sentry))
    }

    /// Reads what else the ledger has recorded for a replica that resumes from `checkpoint`.
    async fn take_office(
        &self,
        role @ Role { identity, occasion, .. }: &Role<'_>,
        checkpoint: &Checkpoint,
        store: &CheckpointStore,
    ) -> Result<Option<Office>> {
        self.gateway.note_complete(checkpoint.epoch);
        let tenure = Tenure {
            ledger: identity.ledger,
            configuration: identity.configuration.number,
            application: role.application.clone(),
            checkpoint_store: store.clone(),
            samples: self.gateway.samples.clone(),
        };
        let own = (&*self.own.name, &*self.own.dir);
        let sentry = self.gateway.quarantine.sentry(own, tenure, checkpoint.epoch).await?;
        let look_for_lease = async {
            match self.only_replays {
                true => Ok(()),
                false => patiently(|| self.gateway.backups.look_for_lease(store)).await,
            }
        };
        let build = Build(crate::poison::build().await?);
        let issuer = issuer(store, build, self.has_regrouped.load(Relaxed));
        let refusal = self.refusal((build, role), checkpoint, store);
        let (((), issuer), refusal) =
            occasion.both(occasion.both(look_for_lease, issuer), refusal).await?;
        let (place, histories) = ((checkpoint.epoch, role.id.shard), issuer.histories.clone());
        let (logs, room_bytes) = (&self.gateway.topics, role.budget.topics_bytes());
        let topics = topics::restore(logs, store, place, histories, room_bytes).await?;
        let issuer = Issuer { refusal, ..issuer };
        Ok(topics.map(|(sequences, catalogs)| Office { sentry, issuer, sequences, catalogs }))
    }

    /// `serve` turns on the feeds that its file lists. An export from before then would miss changes.
    fn awaited_feed(&self, Role { identity, application, .. }: &Role) -> Option<String> {
        let is_off = |name: &&String| {
            let table = application.table_named(name);
            table.is_some_and(|table| identity.layout.feed_of(table.id()).is_none())
        };
        let table = self.config.change_feed.tables.iter().find(is_off);
        let has_had_feeds = self.has_had_feeds.fetch_or(table.is_none(), Relaxed);
        let waits = !(has_had_feeds || self.config.is_cluster() || self.only_replays);
        table.filter(|_| waits).map(|table| format!("{table}.changes"))
    }

    async fn start_log(
        &self,
        role @ Role { identity, id, application, .. }: &Role<'_>,
        checkpoint_store: &CheckpointStore,
        checkpoint: &Checkpoint,
        bulletins: &Bulletins,
        inputs: &Inputs,
    ) -> Result<Arc<Log>> {
        if let Some((_, epochs)) = &self.replay.backup {
            return Ok(Arc::new(Log::of(
                epochs.open((identity, id.shard), checkpoint, inputs).await?,
            )));
        }
        if self.config.is_cluster() {
            let setup = cluster::Setup {
                config: self.config.following(&role.settings.current),
                budget: role.budget,
                application: Arc::clone(application),
                identity: Identity::clone(identity),
                own: self.own.clone(),
                shard: id.shard,
                bulletins: bulletins.clone(),
                only_replays: self.only_replays,
                has_deposed: role.has_deposed,
                replay: self.replay.clone(),
                checkpoint: checkpoint.clone(),
                checkpoint_store: checkpoint_store.clone(),
                inputs: inputs.clone(),
            };
            return Ok(match self.replay.ends_after {
                Some(last) => Arc::new(Log::of(HaltedLog::start(setup, last).await?)),
                None => Arc::new(cluster::start(setup).await?),
            });
        }
        let (folder, ledger, inputs) =
            (self.own.dir.join(ORDER_LOG_FOLDER), identity.ledger, inputs.clone());
        let lenders = checkpoint_store.lenders();
        let start = move || EmbeddedLog::start_lending(&folder, ledger, &inputs, lenders);
        Ok(Arc::new(Log::of(spawn_blocking(start).await??)))
    }

    fn start_checkpointer(
        &self,
        role: &Role,
        checkpoint_store: &CheckpointStore,
        catalogs: Vec<Catalog>,
        log: &Arc<Log>,
        inputs: &Inputs,
    ) -> Checkpointer {
        let archiver = Archiver {
            config: self.config.clone(),
            ledger: role.identity.ledger,
            layout: role.identity.layout.clone(),
            shard: role.id.shard,
            store: checkpoint_store.clone(),
            log: Arc::downgrade(log),
        };
        let (topics, room_bytes) = (self.gateway.topics.clone(), role.budget.topics_bytes());
        Checkpointer::start(checkpoint::Setup {
            state_store: role.state_store.clone(),
            checkpoint_store: checkpoint_store.clone(),
            layout: role.identity.layout.clone(),
            node: role.id,
            outage_dir: self.own.dir.join(KEPT_PAYLOADS_FOLDER),
            catalogs,
            adopt_catalogs: Box::new(move |epoch, all| topics.adopt(epoch, true, all, room_bytes)),
            retention: Retention::default(),
            inputs: inputs.clone(),
            retire: archiver.start(),
            samples: self.gateway.samples.clone(),
        })
    }

    fn start_mesh(
        &self,
        role: &Role,
        (cases, pedigree): (usize, Pedigree),
        bulletins: Bulletins,
        inputs: &Inputs,
    ) -> Result<Option<Arc<Mesh>>> {
        let folder = self.own.dir.join(KEPT_PAYLOADS_FOLDER);
        let mut config = role.identity.configure(&self.config);
        // The nodes' certificates need not name the loopback address.
        config.security.mesh.take_if(|_| self.only_replays);
        let start = || {
            Mesh::start(
                &config,
                (role.identity, cases, pedigree),
                bulletins,
                &folder,
                inputs.clone(),
            )
        };
        Ok(self.config.is_cluster().then(start).transpose()?.map(Arc::new))
    }
}

async fn issuer(store: &CheckpointStore, build: Build, has_regrouped: bool) -> Result<Issuer> {
    let (changes, losses, cases, histories, published_ends) = tokio::try_join!(
        patiently(|| store.accepted_changes()),
        patiently(|| store.log_losses()),
        patiently(|| store.cases(&[])),
        patiently(|| store.histories()),
        patiently(|| store.published_ends()),
    )?;
    let rejected = cases.iter().filter(|case| case.finding == Some(Finding::Poison));
    let verdicts = rejected.map(|case| case.call.epoch).collect();
    let is_fenced = cases.last().is_some_and(|case| case.finding.is_none());
    Ok(Issuer {
        build,
        has_regrouped,
        refusal: None,
        waivers: changes + losses.accepted,
        histories,
        published_ends,
        verdicts,
        is_fenced,
    })
}

/// With no Kafka to wait for, results are kept only for as long as their requests' keys.
fn release_posted_results(checkpoint_store: &CheckpointStore, layout: &Layout) {
    for stream in (0..).map(StreamId).take(layout.first_lanes.len()) {
        for lane in (0..layout.lanes_ever()).map(LaneId) {
            checkpoint_store.release_results(Partition::posted(stream, lane), u64::MAX);
        }
    }
}
