//! The settings that each kind of topic needs. One table both creates and checks them.

use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{Settings, TRANSACTION_STATE_TOPIC, Topic};
use ledgerline_protocol::StreamTopic;

const MIB: i64 = 1 << 20;
const HOUR_MS: i64 = 3_600_000;
/// Stands for the value of a setting that Kafka does not show.
const HIDDEN: &str = "nothing";
const MAX_BATCH_BYTES: &str = "max.message.bytes";

/// A replica of a results partition has fewer records than this that are not fsynced. It is far
/// more than a batch holds, so that few results wait for an fsync.
pub const UNSYNCED_RESULTS: u64 = 5000;

/// What a topic is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Source,
    Results,
    Posted,
    Output,
    DeadLetters,
    /// Kafka's own topic, which decides whether a transactional producer's events count.
    TransactionState,
}

impl Role {
    pub fn of(topic: StreamTopic) -> Role {
        match topic {
            StreamTopic::Source(_) => Role::Source,
            StreamTopic::Results(_) => Role::Results,
            StreamTopic::Posted(_) => Role::Posted,
            StreamTopic::Output(id) if id.is_dead_letters() => Role::DeadLetters,
            StreamTopic::Output(_) => Role::Output,
        }
    }
}

struct Rule {
    name: &'static str,
    /// What a new topic gets, and what an error suggests.
    value: String,
    accepts: Accepts,
    /// Completes "…, so".
    harm: &'static str,
}

enum Accepts {
    OnlyThat,
    AtLeast(i64),
    UnlimitedOrAtLeast(i64),
    /// A topic with more raises an alert and gets fixed, but no command refuses it. Ledgers and
    /// topics from before this rule must be able to go on.
    PreferablyAtMost(i64),
    /// The setting helps, and no promise depends on it.
    Anything,
}

/// How many replicas must hold a record before it counts.
pub fn least_in_sync(config: &KafkaConfig) -> usize {
    if config.replication >= 3 { 2 } else { 1 }
}

fn rules(role: Role, config: &KafkaConfig) -> Vec<Rule> {
    use Accepts::{Anything, AtLeast, OnlyThat, PreferablyAtMost, UnlimitedOrAtLeast};
    let rule = |name, value: &dyn ToString, accepts, harm| Rule {
        name,
        value: value.to_string(),
        accepts,
        harm,
    };
    let in_sync = least_in_sync(config) as i64;
    let mut rules = vec![
        rule("min.insync.replicas", &in_sync, AtLeast(in_sync), "one lost disk can lose records"),
        rule("unclean.leader.election.enable", &false, OnlyThat, "an election can lose records"),
        rule("cleanup.policy", &"delete", OnlyThat, "compaction can remove records"),
    ];
    let synced = || rule("flush.messages", &1, OnlyThat, "a power cut can lose records");
    let retained = |harm| rule("retention.ms", &(168 * HOUR_MS), UnlimitedOrAtLeast(HOUR_MS), harm);
    let stamped = |accepts, harm| rule("message.timestamp.type", &"LogAppendTime", accepts, harm);
    match role {
        Role::Source => {
            let unlimited = |name| {
                let harm = "Kafka can delete events before the ledger reads them (to accept that, \
                            set `allow_event_loss_by_retention = true` under [kafka])";
                let allowed = config.allow_event_loss_by_retention;
                rule(name, &-1, if allowed { Anything } else { OnlyThat }, harm)
            };
            rules.extend([
                unlimited("retention.ms"),
                unlimited("retention.bytes"),
                rule("message.timestamp.type", &"CreateTime", Anything, ""),
                rule(MAX_BATCH_BYTES, &(2 * MIB), Anything, ""),
                // Each entry of the index dirties two more files, which the fsync then has to write.
                rule("index.interval.bytes", &(MIB / 4), Anything, ""),
            ]);
            let harm = "a power cut can lose events that Kafka acknowledged (to accept that, set \
                        `allow_event_loss_on_power_cut = true` under [kafka])";
            rules
                .extend((!config.allow_event_loss_on_power_cut).then(|| Rule { harm, ..synced() }));
        }
        Role::TransactionState => {
            let harm = "a power cut can abort a producer's committed transaction, or leave one open \
                        for ever, and the nodes read no transaction from the sources";
            rules.clear();
            rules
                .extend((!config.allow_event_loss_on_power_cut).then(|| Rule { harm, ..synced() }));
        }
        Role::Results | Role::Posted | Role::Output | Role::DeadLetters => rules.extend([
            retained("brokers can forget the publisher and take a result twice"),
            stamped(OnlyThat, "a slow clock can make brokers take a result twice"),
            rule(
                "flush.messages",
                &UNSYNCED_RESULTS,
                match config.allow_result_loss_on_power_cut {
                    true => Anything,
                    false => PreferablyAtMost(UNSYNCED_RESULTS as i64),
                },
                "a power cut can erase old results that a broker has just copied (to accept that, \
                 set `allow_result_loss_on_power_cut = true` under [kafka])",
            ),
            match role {
                // Escaped as a JSON string, an event of 1 MiB can grow to more than 7 MiB.
                Role::DeadLetters => {
                    rule(MAX_BATCH_BYTES, &(2 * MIB), AtLeast(2 * MIB), "large events do not fit")
                }
                Role::Posted | Role::Output => {
                    rule(MAX_BATCH_BYTES, &(8 * MIB), AtLeast(8 * MIB), "large events do not fit")
                }
                _ => {
                    rule(MAX_BATCH_BYTES, &(2 * MIB), AtLeast(MIB), "batches of results do not fit")
                }
            },
        ]),
    }
    rules
}

impl Rule {
    fn is_met_by(&self, actual: &str) -> bool {
        let number = actual.parse::<i64>();
        match self.accepts {
            Accepts::OnlyThat => actual == self.value,
            Accepts::AtLeast(least) => number.is_ok_and(|n| n >= least),
            Accepts::UnlimitedOrAtLeast(least) => number.is_ok_and(|n| n < 0 || n >= least),
            Accepts::PreferablyAtMost(most) => number.is_ok_and(|n| n <= most),
            Accepts::Anything => true,
        }
    }
}

pub fn for_new_topic(role: Role, config: &KafkaConfig) -> Vec<(String, String)> {
    rules(role, config).into_iter().map(|rule| (rule.name.to_owned(), rule.value)).collect()
}

/// What a promise loses if this setting is left to Kafka, whose default for it is unsafe.
pub fn harm_of_the_default(role: Role, config: &KafkaConfig, name: &str) -> Option<&'static str> {
    let rule = rules(role, config).into_iter().find(|rule| rule.name == name)?;
    let is_unsafe = ["flush.messages", "retention.ms", "message.timestamp.type"].contains(&name);
    (is_unsafe && matches!(rule.accepts, Accepts::OnlyThat | Accepts::PreferablyAtMost(_)))
        .then_some(rule.harm)
}

/// The values that would make a topic's unsafe settings safe.
pub fn fixes(role: Role, config: &KafkaConfig, settings: &Settings) -> Vec<(String, String)> {
    broken_rules(role, config, settings)
        .map(|(rule, _)| (rule.name.to_owned(), rule.value))
        .collect()
}

fn broken_rules<'a>(
    role: Role,
    config: &KafkaConfig,
    settings: &'a Settings,
) -> impl Iterator<Item = (Rule, &'a str)> + use<'a> {
    let hidden = (!config.allow_loss_by_unchecked_settings).then_some(HIDDEN);
    rules(role, config).into_iter().filter_map(move |rule| {
        let actual = settings.get(rule.name).map(String::as_str).or(hidden)?;
        (!rule.is_met_by(actual)).then_some((rule, actual))
    })
}

/// Each unsafe setting of a topic, with its fix.
pub fn unsafe_settings(
    name: &str,
    role: Role,
    config: &KafkaConfig,
    settings: &Settings,
) -> Vec<String> {
    broken_rules(role, config, settings).map(|broken| describe(name, config, broken)).collect()
}

fn describe(name: &str, config: &KafkaConfig, (rule, actual): (Rule, &str)) -> String {
    let (Rule { name: setting, value, harm, .. }, brokers) = (rule, config.brokers.join(","));
    if actual == HIDDEN {
        return format!(
            "Kafka does not show whether topic `{name}` has {setting}={value}. Fix: allow \
             `DescribeConfigs` on it, or set `allow_loss_by_unchecked_settings = true` under [kafka]"
        );
    }
    format!(
        "topic `{name}` has {setting}={actual}, so {harm}. Fix: kafka-configs.sh \
         --bootstrap-server {brokers} --alter --topic {name} --add-config {setting}={value}"
    )
}

/// What is unsafe about Kafka's log of transactions, with its fix.
pub fn unsynced_transactions(config: &KafkaConfig, settings: &Settings) -> Option<String> {
    unsafe_settings(TRANSACTION_STATE_TOPIC, Role::TransactionState, config, settings).pop()
}

/// Everything about a topic that commands refuse, each with its fix.
pub fn problems(
    name: &str,
    role: Role,
    config: &KafkaConfig,
    topic: &Topic,
    settings: &Settings,
) -> Vec<String> {
    let mut problems = Vec::from_iter(too_few_replicas(name, config, topic));
    let broken = broken_rules(role, config, settings);
    let refused = broken.filter(|(rule, _)| !matches!(rule.accepts, Accepts::PreferablyAtMost(_)));
    problems.extend(refused.map(|broken| describe(name, config, broken)));
    problems
}

/// Whether a topic's settings can make its brokers forget the publishers' producer id.
pub fn may_double_results(role: Role, config: &KafkaConfig, settings: &Settings) -> bool {
    !matches!(role, Role::Source | Role::TransactionState)
        && broken_rules(role, config, settings)
            .any(|(rule, _)| ["retention.ms", "message.timestamp.type"].contains(&rule.name))
}

/// What to say if some partition of a topic has too few replicas.
pub fn too_few_replicas(name: &str, config: &KafkaConfig, topic: &Topic) -> Option<String> {
    let copies = topic.partitions.iter().map(|it| it.replicas.len()).min().unwrap_or(0);
    (copies < config.replication.into()).then(|| {
        format!(
            "topic `{name}` has a replication factor of {copies}, but `replication` under [kafka] \
             is {}. Fix: add replicas with kafka-reassign-partitions.sh",
            config.replication
        )
    })
}
