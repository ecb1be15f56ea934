//! The throttles that an earlier release left in Kafka, if it was stopped with a broker sidelined.
//!
//! Nothing removes them any more, and they keep a healthy broker out of sync. Each of their values
//! begins with `00`, which tells them from an operator's.

use ledgerline_kafka::{BrokerId, Settings};

const MARK: &str = "00";
const TOPIC_KEYS: [&str; 2] =
    ["follower.replication.throttled.replicas", "leader.replication.throttled.replicas"];
pub const BROKER_KEYS: [&str; 3] = [
    "follower.replication.throttled.rate",
    "leader.replication.throttled.rate",
    "num.replica.fetchers",
];

/// What is left in a topic's settings, with the fix.
pub fn in_topic(name: &str, settings: &Settings) -> Option<String> {
    finding(&format!("topic `{name}`"), &format!("--topic {name}"), &TOPIC_KEYS, settings)
}

/// The same for the settings that were given to one broker while it ran.
pub fn in_broker(id: BrokerId, overrides: &Settings) -> Option<String> {
    finding(&format!("broker {id}"), &format!("--broker {id}"), &BROKER_KEYS, overrides)
}

fn finding(subject: &str, option: &str, keys: &[&str], settings: &Settings) -> Option<String> {
    let is_marked = |value: &String| value.split(',').any(|item| item.starts_with(MARK));
    let left = keys.iter().copied().filter(|key| settings.get(*key).is_some_and(is_marked));
    let left = Vec::from_iter(left).join(",");
    (!left.is_empty()).then(|| {
        format!(
            "{subject} has a throttle that an earlier release left when it sidelined a broker, \
             which can keep a healthy broker out of sync. Fix: run that release's `kafka restore`, \
             or `kafka-configs.sh --bootstrap-server BROKER --alter {option} --delete-config {left}`"
        )
    })
}
