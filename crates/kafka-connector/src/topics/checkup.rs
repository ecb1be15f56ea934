//! What `doctor` asks of Kafka: the checks of `init` on whatever exists, the rights that the ledger
//! needs, and a scratch topic that is placed and set like the sources.

use std::collections::BTreeMap;

use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka::Operation::{self, *};
use ledgerline_kafka::{BrokerId, Client, ErrorCode, NewTopic, TRANSACTION_STATE_TOPIC};
use ledgerline_protocol::{LaneId, StreamTopic};

use super::creation::within_policy;
use super::placement::Wanted;
use super::settings::{self, Role};
use super::{TopicNames, check_unused, is_lost, leftovers, recorded_id};

/// What is wrong with Kafka, each with its fix.
#[derive(Debug, Default)]
pub struct Checkup {
    /// What stops `init`, a node or a partition.
    pub problems: Vec<String>,
    /// What the nodes would only warn of.
    pub warnings: Vec<String>,
}

impl Checkup {
    /// Checks the ledger's topics. Before `init` there is no `identity`, and they may be missing.
    pub async fn topics(
        &mut self,
        client: &Client,
        config: &KafkaConfig,
        names: &TopicNames,
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<()> {
        let mut all: Vec<_> = names.all().map(|(name, _)| name).collect();
        let metadata = client.describe(&all).await?;
        all.push(TRANSACTION_STATE_TOPIC);
        let actual = client.settings_of(&all).await?;
        let mut out_of_sync = BTreeMap::<BrokerId, usize>::new();
        for (name, role) in names.all() {
            if let Some(identity) = identity
                && is_lost(&metadata, name, recorded_id(identity, name)?)
            {
                self.problems.push(format!(
                    "topic `{name}` was deleted, or `brokers` under [kafka] names another cluster. \
                     Fix: correct that, or run `topics replace --config FILE --topic {name}`"
                ));
                continue;
            }
            let (Ok(topic), Some(actual)) = (metadata.topic(name), actual.get(name)) else {
                continue;
            };
            let problems = settings::problems(name, role, config, topic, actual);
            let all = settings::unsafe_settings(name, role, config, actual);
            self.warnings.extend(all.into_iter().filter(|it| !problems.contains(it)));
            self.problems.extend(problems);
            self.problems.extend(leftovers::in_topic(name, actual));
            for partition in &topic.partitions {
                let lagging =
                    partition.replicas.iter().filter(|it| !partition.in_sync.contains(it));
                lagging.for_each(|broker| *out_of_sync.entry(*broker).or_default() += 1);
            }
            if identity.is_none() && role != Role::Source {
                self.problems
                    .extend(check_unused(client, name).await.err().map(|it| it.to_string()));
            }
        }
        self.warnings.extend(
            names.with_unused_partitions(&metadata).into_iter().map(|(_, warning)| warning),
        );
        for (broker, count) in out_of_sync {
            let lack = format!("so {count} of the ledger's partitions lack a copy");
            match metadata.is_alive(broker) {
                true => {
                    self.warnings.push(format!("broker {broker} is behind or catching up, {lack}"))
                }
                false => {
                    self.problems.push(format!("broker {broker} is down, {lack}. Fix: start it"))
                }
            }
        }
        if let Some(actual) = actual.get(TRANSACTION_STATE_TOPIC) {
            let (name, role) = (TRANSACTION_STATE_TOPIC, Role::TransactionState);
            self.warnings.extend(settings::unsafe_settings(name, role, config, actual));
        }
        Ok(())
    }

    /// Checks the rights that docs/reference/outside-kafka.md lists.
    pub async fn rights(
        &mut self,
        client: &Client,
        config: &KafkaConfig,
        names: &TopicNames,
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<()> {
        let all: Vec<_> = names.all().map(|(name, _)| name).collect();
        let (metadata, cluster) = (client.describe(&all).await?, client.cluster_rights().await?);
        // The topics that lack each right, by whether the ledger can run without it, and the harm.
        let mut lacking = BTreeMap::<(bool, Operation, &str), Vec<_>>::new();
        for (topic, rights) in names.topics().zip(client.topic_rights(&all).await?) {
            let name = names.of(topic);
            let is_new = identity.is_none() && metadata.topic(name).is_err();
            let is_trimmed = matches!(topic, StreamTopic::Source(_))
                && identity.map_or(is_new, |it| it.created_sources.contains(name));
            let is_results = matches!(topic, StreamTopic::Results(_));
            let needs = [
                (true, (true, Read, "no node can run")),
                (!matches!(topic, StreamTopic::Source(_)), (true, Write, "no node can run")),
                (
                    !config.allow_loss_by_unchecked_settings,
                    (true, DescribeConfigs, "unsafe settings go unnoticed"),
                ),
                (is_new && !cluster.allow(Create), (true, Create, "`init` fails")),
                (is_trimmed, (false, Delete, "the sources grow for ever")),
                (is_results, (false, Alter, "the nodes cannot follow new source partitions")),
            ];
            for (_, need) in needs.into_iter().filter(|it| it.0 && !rights.allow(it.1.1)) {
                lacking.entry(need).or_default().push(format!("`{name}`"));
            }
        }
        for ((is_vital, operation, harm), topics) in lacking {
            let topics = match topics.len() {
                1 => format!("topic {}", topics[0]),
                count if count == all.len() => "all of the ledger's topics".into(),
                _ => format!("the topics {}", topics.join(", ")),
            };
            let list = if is_vital { &mut self.problems } else { &mut self.warnings };
            list.push(denied(operation, &topics, harm));
        }
        if !client.may_read_group(names.group()).await? {
            let group = format!("group `{}`", names.group());
            self.warnings.push(denied(Read, &group, "lag monitors see nothing"));
        }
        Ok(())
    }

    /// Checks a broker's settings, and returns them unless they are denied.
    pub async fn broker(
        &mut self,
        client: &Client,
        broker: BrokerId,
    ) -> anyhow::Result<Option<ledgerline_kafka::Settings>> {
        match client.broker_settings(broker).await {
            Err(error) if error.code() == Some(ErrorCode::ClusterAuthorizationFailed) => {
                let harm = "the brokers' settings cannot be checked";
                self.warnings.push(denied(DescribeConfigs, "the cluster", harm));
                Ok(None)
            }
            answer => {
                let settings = answer?;
                // Brokers that are set alike then give one finding between them.
                let unnamed = |it: String| it.replacen(&format!("broker {broker}"), "a broker", 1);
                self.problems.extend(super::brokers::problem(broker, &settings).map(unnamed));
                let own = client.connect(broker)?.broker_settings(&leftovers::BROKER_KEYS).await?;
                self.problems.extend(leftovers::in_broker(broker, &own.overrides));
                Ok(Some(settings))
            }
        }
    }
}

fn denied(operation: Operation, resource: &str, harm: &str) -> String {
    format!(
        "Kafka denies `{operation:?}` on {resource}, so {harm}. Fix: allow it with kafka-acls.sh \
         (docs/reference/outside-kafka.md)"
    )
}

/// Creates a topic on these brokers that is placed and fsynced as the sources are, and whose
/// records get the brokers' time.
pub async fn create_scratch_topic(
    client: &Client,
    config: &KafkaConfig,
    (name, partitions): (&str, u32),
    brokers: &[BrokerId],
) -> anyhow::Result<()> {
    let (role, lanes, metadata) = (Role::Source, config.lanes, client.metadata());
    let lane_of = &|index| LaneId((index % u32::from(lanes)) as u16);
    let wanted = Wanted { role, partitions, lanes, lane_of, settled: Vec::new() };
    let brokers: Vec<_> = brokers.iter().map(|&id| (id, metadata.rack(id))).collect();
    let copies = brokers.len().min(config.replication.into());
    let placement = wanted.place(&brokers, copies).filter(|_| !config.let_kafka_place_partitions);
    let mut settings = BTreeMap::from_iter(settings::for_new_topic(role, config));
    settings.insert("message.timestamp.type".into(), "LogAppendTime".into());
    settings.insert("min.insync.replicas".into(), copies.min(2).to_string());
    let topic = NewTopic {
        name: name.into(),
        partitions: partitions as i32,
        replicas: copies as i16,
        settings: settings.into_iter().collect(),
    };
    let (topic, placement) = within_policy(client, config, role, (topic, placement)).await?;
    Ok(client.create_topic_on(&topic, placement).await?)
}
