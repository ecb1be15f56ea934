//! The one setting of the brokers themselves that a promise rests on.
//!
//! A broker that has forgotten the publishers' producer id takes any batch, so a publisher writes
//! only on an end that it has just read on the same connection. That makes an idle partition safe
//! whenever its producer expires. What is left is a node that pauses just before it writes: its
//! connection must be closed before its sibling's batches are forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_kafka::{BrokerId, Client, Connection};
use tokio::time::timeout;

const EXPIRY: &str = "producer.id.expiration.ms";
const IDLE: &str = "connections.max.idle.ms";
/// Kafka's default producer id expiry, and the least that is accepted of a broker that never closes
/// idle connections.
const DAY_MS: i64 = 86_400_000;
/// A publisher may write on what a broker told it for this long, and may then be paused.
const TRUSTED_MS: i64 = 50_000;
/// The same, with some slack.
const REPEATS_MS: i64 = 60_000;
/// A paused broker must not hold up a node's start. It is checked at a later one.
const PATIENCE: Duration = Duration::from_secs(2);

/// The brokers that answer, each with what is unsafe about it and the fix.
pub async fn problems(client: &Client) -> BTreeMap<BrokerId, Option<String>> {
    let check = |broker| async move {
        match timeout(PATIENCE, client.broker_settings(broker)).await {
            Ok(Ok(settings)) => return Some((broker, problem(broker, &settings))),
            Ok(Err(error)) => tracing::warn!("cannot check {EXPIRY} of broker {broker}: {error}"),
            Err(_) => tracing::warn!("cannot check {EXPIRY} of broker {broker}: it is silent"),
        }
        None
    };
    let brokers: Vec<_> = client.metadata().brokers().map(|(broker, _)| broker).collect();
    join_all(brokers.into_iter().map(check)).await.into_iter().flatten().collect()
}

/// How long a broker remembers a producer, which is taken to be the default if it will not say.
pub async fn producer_expiry_ms(broker: &Connection) -> ledgerline_kafka::Result<i64> {
    match broker.broker_settings(&[EXPIRY]).await {
        Ok(it) => Ok(it.effective.get(EXPIRY).and_then(|ms| ms.parse().ok()).unwrap_or(DAY_MS)),
        Err(error) if error.is_retriable() => Err(error),
        Err(_) => Ok(DAY_MS),
    }
}

/// The age below which a batch is far enough from this expiry to be sent again, even by a publisher
/// that is as late as it may be and then pauses until its connection is nearly closed.
pub fn young_below_ms(expiry_ms: i64) -> i64 {
    let half_ms = expiry_ms / 2;
    half_ms.min(half_ms.max(REPEATS_MS) - TRUSTED_MS)
}

pub(super) fn problem(broker: i32, settings: &BTreeMap<String, String>) -> Option<String> {
    let number = |name| settings.get(name)?.parse::<i64>().ok();
    let (expiry_ms, idle_ms) = (number(EXPIRY)?, number(IDLE)?);
    let least_ms = idle_ms.saturating_add(idle_ms.max(REPEATS_MS));
    let least_ms = if idle_ms > 0 { least_ms.min(DAY_MS) } else { DAY_MS };
    (expiry_ms < least_ms).then(|| {
        format!(
            "broker {broker} has {EXPIRY}={expiry_ms} and {IDLE}={idle_ms}, so a paused node can \
             write a result twice. Fix: set {EXPIRY}={DAY_MS} on every broker"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_that_passes_the_check_remembers_a_young_batch_until_its_latest_repeat() {
        let trusted_ms = ledgerline_publisher::Settings::default().remembered_for.as_millis();
        assert_eq!(trusted_ms as i64, TRUSTED_MS);
        for (expiry_ms, idle_ms) in [(61_000, 1000), (120_000, 60_000), (1_200_000, 600_000)] {
            let settings = [(EXPIRY, expiry_ms), (IDLE, idle_ms)];
            let settings = settings.map(|(name, ms)| (name.to_owned(), ms.to_string()));
            assert_eq!(problem(0, &settings.into()), None);
            assert_eq!(young_below_ms(expiry_ms) + TRUSTED_MS + idle_ms, expiry_ms);
        }
    }
}
