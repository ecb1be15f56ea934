//! Creating topics, with as many of their settings as the cluster's policy allows.

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Creation};
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{BrokerId, Client, Error, ErrorCode, NewTopic, Topic};
use ledgerline_protocol::{Layout, StreamTopic};

use super::placement::Wanted;
use super::settings::{self, Role};
use super::{TopicNames, UNREACHABLE, find, visible_settings};

type Placement = Option<Vec<Vec<BrokerId>>>;

pub(super) struct Creator<'a> {
    pub client: Client,
    pub config: &'a KafkaConfig,
    pub names: TopicNames,
    application: &'a Application,
    layout: &'a Layout,
    /// Where the topics that it creates are noted.
    store: Option<&'a CheckpointStore>,
}

/// Creates the sources and results topics that a ledger would have, for a trial without one.
pub async fn create_for_trial(
    config: &KafkaConfig,
    application: &Application,
    layout: &Layout,
) -> Result<()> {
    let creator = Creator::new(config, (application, layout), None)?;
    for topic in creator.names.topics() {
        if matches!(topic, StreamTopic::Source(_) | StreamTopic::Results(_)) {
            creator.create(topic, creator.partitions_of(topic).await?).await?;
        }
    }
    Ok(())
}

impl<'a> Creator<'a> {
    pub fn new(
        config: &'a KafkaConfig,
        (application, layout): (&'a Application, &'a Layout),
        store: Option<&'a CheckpointStore>,
    ) -> Result<Self> {
        let names = TopicNames::new(config, application, layout);
        Ok(Creator { client: config.client()?, config, names, application, layout, store })
    }

    /// How many partitions a new topic needs.
    pub async fn partitions_of(&self, topic: StreamTopic) -> Result<u32> {
        Ok(match (topic, self.source_beside(topic).await?) {
            (_, Some(source)) => source.partitions.len() as u32,
            (StreamTopic::Source(stream) | StreamTopic::Results(stream), _) => {
                self.application.streams()[usize::from(stream.0)].partitions
            }
            (StreamTopic::Posted(_), _) => self.layout.lanes_ever().into(),
            (StreamTopic::Output(id), _) => self.layout.output(id).map_or(1, |it| it.partitions),
        })
    }

    /// The source of a results topic, if it exists.
    async fn source_beside(&self, topic: StreamTopic) -> Result<Option<Topic>> {
        let StreamTopic::Results(stream) = topic else { return Ok(None) };
        let source = self.names.source(stream);
        Ok(self.client.describe(&[source]).await.context(UNREACHABLE)?.topic(source).ok().cloned())
    }

    /// Creates a topic unless it exists. A results partition goes where its source is.
    pub async fn create(&self, topic: StreamTopic, partitions: u32) -> Result<Topic> {
        let Creator { client, config, layout, .. } = self;
        let (name, role) = (self.names.of(topic), Role::of(topic));
        // Looking first lets `init` work where somebody else must create the topics.
        let metadata = client.describe(&[name]).await.context(UNREACHABLE)?;
        if let Ok(found) = metadata.topic(name) {
            return Ok(found.clone());
        }
        let sources = self.source_beside(topic).await?.into_iter().flat_map(|it| it.partitions);
        let settled = sources.take(partitions as usize).map(|it| it.replicas).collect();
        let lane_of = &|index| layout.lane_of(topic.partition(index));
        let wanted = Wanted { role, partitions, lanes: layout.lanes, lane_of, settled };
        let brokers: Vec<_> = metadata.brokers().map(|(id, _)| (id, metadata.rack(id))).collect();
        let placement = wanted.place(&brokers, config.replication.into());
        let new = NewTopic {
            name: name.to_owned(),
            partitions: partitions as i32,
            replicas: config.replication.into(),
            settings: settings::for_new_topic(role, config),
        };
        let placement = placement.filter(|_| !config.let_kafka_place_partitions);
        let (new, placement) = within_policy(client, config, role, (new, placement)).await?;
        if let Some(store) = self.store.filter(|_| role != Role::Posted) {
            store.note_creation(name, &Creation::Asked(new.settings.clone())).await?;
        }
        if let Err(error) = client.create_topic_on(&new, placement).await {
            if let Some(store) = self.store.filter(|_| role != Role::Posted && !error.may_pass()) {
                store.note_creation(name, &Creation::Refused).await?;
            }
            return Err(self.explain(name, error));
        }
        find(client, name).await
    }

    fn explain(&self, name: &str, error: Error) -> anyhow::Error {
        match error.code() {
            Some(ErrorCode::InvalidReplicationFactor) => {
                too_few_brokers(self.config, name, self.client.metadata().brokers().len())
            }
            Some(ErrorCode::UnknownTopicOrPartition) => anyhow!(error).context(format!(
                "topic `{name}` was created, but a broker has not learned of it in two minutes. Its \
                 disk or host is probably overloaded. It is safe to repeat the command"
            )),
            _ => anyhow!(error).context(format!("cannot create topic `{name}`")),
        }
    }

    /// Gives a topic that the ledger writes to the partitions that it needs.
    pub async fn grow(&self, topic: StreamTopic, count: u32, needed: u32) -> Result<()> {
        let name = self.names.of(topic);
        ensure!(
            count <= needed || Role::of(topic) != Role::Output,
            "topic `{name}` has {count} partitions, but its records are spread over {needed}. Create \
             it again with as many"
        );
        if count < needed {
            let grown = self.client.grow_topic(name, needed as i32).await;
            grown.with_context(|| {
                format!("topic `{name}` needs {needed} partitions, and has {count}")
            })?;
        }
        Ok(())
    }

    /// Whether this ledger has created a topic, now or in a command that was interrupted.
    pub async fn has_created(&self, name: &str) -> Result<bool> {
        let Some(store) = self.store else { return Ok(false) };
        let id = find(&self.client, name).await?.id.to_string();
        match store.creation_of(name).await? {
            Some(Creation::Done(created)) => Ok(created == id),
            Some(Creation::Asked(asked)) => {
                let actual = visible_settings(&self.client, name).await?;
                let is_ours = !actual.is_empty()
                    && asked
                        .iter()
                        .all(|(name, value)| actual.get(name).is_none_or(|it| it == value));
                store
                    .note_creation(
                        name,
                        &if is_ours { Creation::Done(id) } else { Creation::Refused },
                    )
                    .await?;
                Ok(is_ours)
            }
            Some(Creation::Refused) | None => Ok(false),
        }
    }
}

/// Leaves out whatever a managed service forbids, and fails if a promise needs that.
pub(super) async fn within_policy(
    client: &Client,
    config: &KafkaConfig,
    role: Role,
    (wanted, placement): (NewTopic, Placement),
) -> Result<(NewTopic, Placement)> {
    use ErrorCode::{InvalidConfig, InvalidRequest, PolicyViolation};
    let refusal = async |topic: &NewTopic, placement: &Placement| {
        let error = client.try_topic(topic, placement.clone()).await.err();
        error.filter(|it| {
            matches!(it.code(), Some(InvalidConfig | InvalidRequest | PolicyViolation))
        })
    };
    let mut allowed = NewTopic { settings: Vec::new(), ..wanted.clone() };
    if refusal(&wanted, &placement).await.is_none() || refusal(&allowed, &None).await.is_some() {
        return Ok((wanted, placement));
    }
    let mut lost = Vec::new();
    for (name, value) in wanted.settings {
        allowed.settings.push((name.clone(), value.clone()));
        if refusal(&allowed, &None).await.is_some() {
            allowed.settings.pop();
            let harm = settings::harm_of_the_default(role, config, &name);
            lost.extend(harm.map(|harm| format!("{name}={value}, so {harm}")));
        }
    }
    if !lost.is_empty() {
        bail!("Kafka forbids these settings of topic `{}`:\n- {}", allowed.name, lost.join("\n- "));
    }
    let may_place = refusal(&allowed, &placement).await.is_none();
    Ok((allowed, placement.filter(|_| may_place)))
}

pub(super) fn too_few_brokers(config: &KafkaConfig, name: &str, brokers: usize) -> anyhow::Error {
    anyhow!(
        "cannot keep {} copies of topic `{name}` on {brokers} brokers; start more brokers, or lower \
         `replication` under [kafka]",
        config.replication,
    )
}
