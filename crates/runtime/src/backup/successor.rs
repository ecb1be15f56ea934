//! Making a new ledger of its predecessor's checkpoint.
//!
//! The step is that of a reconfiguration: only the checkpoint's manifest is rewritten for the new
//! layout. So epochs, offsets, keys and sequences go on as they were, in an order log that is empty.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use ledgerline_backup::{Backup, Moment};
use ledgerline_checkpoints::{CheckpointStore, KnownIndexes, Manifest, Publication};
use ledgerline_config::identity::{Ancestry, Identity, KafkaIdentity};
use ledgerline_config::{CheckpointsConfig, Config, LedgerSettings};
use ledgerline_protocol::{
    Checkpoint, LaneState, Layout, Mark, Partition, Position, Replacement, StreamTopic,
};
use ledgerline_registry::{Derivation, derive_layout, schema_sections, withdrawals};

use super::beginning::Beginning;
use super::copying::{Leniency, copy};
use super::{Positions, Predecessor};

/// That of every restored ledger's first epochs.
const CONFIGURATION: u32 = 1;

impl Predecessor {
    /// The layout that `config` gives the new ledger. It keeps all that the file does not mention.
    /// It refuses whatever would keep that ledger from starting.
    pub async fn layout(&self, config: &Config) -> Result<Layout> {
        let old = self.identity().await?;
        let version = old.version_in(self.application())?;
        self.store().check_forms(&old, version).await?;
        let derivation = Derivation::Restore(&old.layout);
        let layout = derive_layout(config, (self.application(), version), derivation).await?;
        let registry = self.inherited_settings(config).await?.schema_registry;
        ensure!(
            registry.is_some() || layout.routes.iter().all(|route| !route.uses_registry),
            "the ledger decodes events by a schema registry, whose address it has not recorded. \
             Add [schema_registry] to the new ledger's configuration file"
        );
        let old_registry = self.settings().await?.and_then(|old| old.schema_registry);
        // A failover names its region's mirror of the registry, which has the same ids.
        let is_failover = matches!(self, Predecessor::Backup(_));
        if !is_failover && old_registry.is_some() && old_registry != registry {
            for name in schema_sections(&layout, version).keys() {
                ensure!(
                    config.schemas.contains_key(name),
                    "the old ledger writes `{name}` in a schema of another registry than the new file \
                     names, where its id may mean another schema. Add [schemas.\"{name}\"] to that file"
                );
            }
        }
        Ok(layout)
    }

    async fn inherited_settings(&self, config: &Config) -> Result<LedgerSettings> {
        Ok(config.settings_restoring(self.settings().await?.as_ref()))
    }

    /// A configuration `file` as it is written, with all that the new ledger inherits added.
    pub async fn complete(&self, file: &Config, layout: &Layout) -> Result<Config> {
        let version = self.identity().await?.version_in(self.application())?;
        let mut file =
            file.inheriting(layout, version).following(&self.inherited_settings(file).await?);
        if file.schema_registry.is_some() {
            for (name, section) in schema_sections(layout, version) {
                file.schemas.entry(name).or_insert(section);
            }
        }
        Ok(file)
    }

    /// Once it is [reached](Self::reach), refuses to replace the original by a ledger of `config` that
    /// would lack records which consumers may still be waiting for.
    pub async fn check_leaves_nothing_unread(&self, config: &Config) -> Result<()> {
        let Some(loss) = self.records_left_behind(config).await? else { return Ok(()) };
        let lanes = self.manifest().await?.checkpoint.lanes;
        // Whoever has posted an event has had its result, but nobody has had a timer's.
        let has_timers = self.application().has_timers()
            || self.identity().await?.version_in(self.application())?.has_timers();
        let was_answered = |(partition, count): (Partition, u64)| {
            count == 0 || partition.is_posted() && !has_timers
        };
        let is_harmless = !self.is_original_gone().await?
            || config.kafka.is_some()
                && lanes.iter().flat_map(LaneState::result_counts).all(was_answered)
                && lanes[0].consumer_groups.offsets().next().is_none();
        ensure!(
            is_harmless,
            "{loss}. No ledger was created. Restore to the same kind of topics, or pass \
             --accept-missing-results"
        );
        Ok(())
    }

    /// Which records the ledger of `config` would not get, if any.
    async fn records_left_behind(&self, config: &Config) -> Result<Option<&'static str>> {
        let (old, manifest) = (self.identity().await?, self.manifest().await?);
        let loss = match (&old.kafka, &config.kafka) {
            (None, Some(_)) if !manifest.topics.is_empty() => {
                "the records of native topics are not copied to an outside Kafka, so consumers will not \
                 find their unread results and outputs there"
            }
            (Some(_), None) if self.publication().await? != Some(Publication::All) => {
                "results and outputs that were still unpublished are not copied to native topics"
            }
            _ => return Ok(None),
        };
        let mut counts = manifest.checkpoint.lanes.iter().flat_map(LaneState::result_counts);
        Ok(counts.any(|(_, count)| count > 0).then_some(loss))
    }

    /// Once it is [reached](Self::reach), creates the ledger that `config` describes in the `target`, which the
    /// caller has claimed. One with an outside Kafka needs its topics, and where to begin its sources.
    /// It returns a caution for the operator, if consumers may get records again.
    pub async fn create_ledger(
        &self,
        (config, target): (&Config, &CheckpointStore),
        ledger: u64,
        kafka: Option<(KafkaIdentity, Vec<(Partition, Position)>)>,
    ) -> Result<Option<String>> {
        let (store, old, layout) =
            (self.store(), self.identity().await?, self.layout(config).await?);
        let (topics, starts) = kafka.unzip();
        // The records of native topics never move to Kafka.
        let known =
            if old.kafka.is_some() { self.publication().await? } else { Some(Publication::All) };
        let republishes = topics.is_some() && known != Some(Publication::All);
        let manifest = self.manifest().await?;
        let epoch = manifest.epoch();
        let version = old.version_in(self.application())?;
        crate::node::array_keys::check_widths(version, &old, store).await?;
        crate::defaults::check(store, version).await?;
        target.note_defaults(version, &store.defaults_of(version).await?).await?;
        let ends = store.ends_of_topics(&manifest).await?;
        Positions::at((&manifest.checkpoint, &ends), &old, version).save(target).await?;
        let (mut contents, _hold) =
            store.contents(manifest, republishes, &mut KnownIndexes::default()).await?;

        let kept = contents.oldest_results(&store.files())?;
        let manifest = &mut contents.manifest;
        let beginning = Beginning::of(&manifest.checkpoint, known.as_ref(), &kept);
        let caution = topics.as_ref().and_then(|_| beginning.caution(&layout, version));
        let past = store.histories().await?.up_to(&manifest.checkpoint);
        start_afresh(&mut manifest.checkpoint, (&old.layout, &layout));
        (manifest.configuration, manifest.layout) = (CONFIGURATION, layout.clone());
        if let Some(starts) = starts {
            move_to_kafka(manifest, starts, &beginning)?;
        } else if old.kafka.is_some() {
            // A native topic goes on at its count of results, which Kafka's offsets may be ahead of.
            for source in manifest.checkpoint.lanes.iter_mut().flat_map(|lane| &mut lane.sources) {
                source.results = source.results.max(source.position.offset.try_into().unwrap_or(0));
            }
        }
        if let Some(loss) = self.records_left_behind(config).await? {
            tracing::warn!("{loss}");
        }
        for withdrawal in withdrawals(version, &old.layout, &layout) {
            tracing::warn!("as its file asks, the restored ledger {withdrawal}");
        }

        let mut files = contents.files(&store.files())?;
        files.extend(store.segments_of(contents.manifest.segment_epochs()).await?);
        let holes = target.holes().await?;
        files.retain(|file| !holes.contains(&file.path));
        copy(files, (store, target), Leniency::as_last_resort(false)).await?;

        if self.settings().await?.is_none() {
            tracing::warn!(
                "the old ledger's settings are not known, so the retention and the \
                 idempotency window are those of the new file; check them with `settings show`"
            );
        }
        target.begin_settings(self.inherited_settings(config).await?, config).await?;
        let (evidence, claim) = self.evidence().await?;
        let named = (!claim.is_first()).then_some(claim.build);
        // A copy of a moment before the first claim may be older than the build that gave the evidence.
        if named.is_some() || self.takes_over() {
            target.inherit(evidence, version.version(), named).await?;
        }
        let drawn = Identity::draw(version, config, topics);
        let mut identity = Identity { ledger, layout, ..drawn };
        identity.configuration.number = CONFIGURATION;
        identity.configuration.ancestry = Some(Ancestry {
            parent: old.ledger,
            epoch,
            founder: old.founder(),
            has_taken_over: Some(self.takes_over()),
        });
        if self.takes_over() {
            self.appoint_heir(target).await?;
        }
        let is_last = old.configuration.has_ended || store.is_final(epoch).await?;
        target.create_restored_ledger(&identity, contents, past, is_last).await?;
        Ok(caution)
    }
}

/// Forgets all that refers to the original's order log, configurations and topics in Kafka.
fn start_afresh(checkpoint: &mut Checkpoint, (before, layout): (&Layout, &Layout)) {
    checkpoint.deal_lanes(before, layout, CONFIGURATION);
    for lane in &mut checkpoint.lanes {
        (lane.dealt_in, lane.log_offset, lane.claim) = (CONFIGURATION, 0, Default::default());
        lane.retired.iter_mut().for_each(|retired| retired.log_offset = 0);
        lane.decisions.clear();
        lane.replacements.clear();
    }
}

/// Has new topics take each partition's results from its `beginning` on.
fn move_to_kafka(
    Manifest { checkpoint, layout, topics, .. }: &mut Manifest,
    starts: Vec<(Partition, Position)>,
    beginning: &Beginning,
) -> Result<()> {
    topics.clear();
    let there = BTreeSet::from_iter(starts.iter().map(|(partition, _)| *partition));
    for lane in &mut checkpoint.lanes {
        (lane.topics_history, lane.consumer_groups) = Default::default();
        lane.sources.retain(|source| source.results > 0 || there.contains(&source.partition));
        if let Some(lacking) = lane.sources.iter().rfind(|it| !there.contains(&it.partition)) {
            let Partition { stream, index, .. } = lacking.partition;
            bail!(
                "the ledger has read partition {index} of its stream number {}, whose source here has \
                 fewer; add partitions to that topic, and run this command again",
                stream.0
            );
        }
    }
    let mut origins = BTreeMap::<_, Vec<_>>::new();
    for (partition, count) in checkpoint.lanes.iter().flat_map(LaneState::result_counts) {
        let first = beginning.first_of(partition).unwrap_or(count);
        let mark = Mark { count: first, ..Mark::default() };
        origins.entry(StreamTopic::for_results_of(partition)).or_default().push((partition, mark));
    }
    for (topic, origins) in origins {
        checkpoint
            .replace_topic(layout, &Replacement { topic, after: 0, origins, read_to: Vec::new() });
    }
    checkpoint.add_sources(layout, starts);
    Ok(())
}

/// A command that has restored a ledger may be repeated. This refuses a `target` that holds any
/// other ledger. For a `restart`, the backup may be gone, or have later epochs by now. But once it is
/// fenced, the copy that a drill has left must not pass for the ledger that takes over.
pub async fn check_restored(
    target: &CheckpointStore,
    (location, moment): (&CheckpointsConfig, Moment),
    is_restart: bool,
) -> Result<Ancestry> {
    let refusal = format!(
        "{} is not empty: it holds a ledger, which was not restored from {moment} of {}. Nothing was \
         restored. Name an empty location, or to use that ledger, leave out --from-backup",
        target.url(),
        location.url
    );
    let Some(ancestry) = target.identity_in(0).await?.configuration.ancestry else {
        bail!(refusal)
    };
    let is_same = async {
        let backup = Backup::open(location).await?;
        anyhow::Ok(match moment {
            _ if backup.ledger() != ancestry.parent => false,
            // A takeover that was interrupted leaves its token in the store, for any later ledger.
            Moment::Latest if backup.fence().is_some() => {
                ancestry.has_taken_over != Some(false) && backup.is_heir(target).await?
            }
            Moment::Latest if is_restart => true,
            _ => backup.route_to(moment).await?.epoch == ancestry.epoch,
        })
    };
    let may_be_mistaken =
        matches!(moment, Moment::Latest) && ancestry.has_taken_over == Some(false);
    let is_same = match is_same.await {
        _ if matches!(moment, Moment::Epoch(epoch) if epoch != ancestry.epoch) => false,
        Err(error) if is_restart && may_be_mistaken => {
            return Err(error.context(format!(
                "{} holds only a copy as of epoch {}, and {} cannot be read to see whether a failover \
                 has begun. To take over, name an empty location and a readable backup. To run the \
                 copy, leave out --from-backup",
                target.url(),
                ancestry.epoch,
                location.url
            )));
        }
        Err(_) if is_restart => true,
        known => known?,
    };
    ensure!(is_same, refusal);
    // The command that made it may have been killed before it wrote the first manifest.
    target.newest_manifest().await?;
    Ok(ancestry)
}
