//! Noticing that this node alone has lost Kafka, so that it cannot stand in for its sibling.
//!
//! If the whole shard has lost Kafka, its nodes stay ready. Posted events and reads need no Kafka, and
//! clients would have nowhere to go.

use std::time::Duration;

use ledgerline_support::Bulletins;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Replicas notice an outage, and its end, up to this long after one another.
const SKEW: Duration = Duration::from_secs(7);
const SILENCE: Duration = Duration::from_secs(3);
pub(super) const INTERVAL: Duration = Duration::from_millis(500);

const ALONE: &str = "it has lost Kafka, which another replica of its shard still reaches; check the \
                     network between this node and the brokers";

/// Since when this node has been without Kafka, and a sibling has not.
#[derive(Default)]
pub(super) struct KafkaReach(Mutex<Option<Instant>>);

impl KafkaReach {
    /// Tells the siblings whether this node reaches Kafka, and compares that with what they say.
    pub fn compare(&self, reaches_kafka: bool, bulletins: &Bulletins) {
        bulletins.amend(|notice| notice.reaches_kafka = reaches_kafka);
        let is_alone = !reaches_kafka
            && bulletins.notices().iter().any(|(node, (at, notice))| {
                node.shard == bulletins.own.shard && notice.reaches_kafka && at.elapsed() < SILENCE
            });
        let mut since = self.0.lock();
        *since = is_alone.then(|| since.unwrap_or_else(Instant::now));
    }

    pub fn problem(&self) -> Option<String> {
        self.0.lock().is_some_and(|since| since.elapsed() > SKEW).then(|| ALONE.into())
    }
}
