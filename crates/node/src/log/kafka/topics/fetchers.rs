//! Keeping sources and results off the threads that copy the order log.
//!
//! A follower copies a leader's partitions on a few threads, and a thread that is fsyncing the order
//! log copies nothing else. A stock producer waits for the copies once for each partition in turn,
//! so it meets that delay many times over. A partition's thread follows from its name and its
//! leader, and the leader is ours to choose. Only speed depends on our reading Kafka rightly here.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_kafka::{BrokerId, Client};

/// The threads that copy the order log, each named by the leader that it copies from and its number.
#[derive(Default)]
pub(super) struct SyncingFetchers {
    per_leader: u32,
    taken: BTreeSet<(BrokerId, u32)>,
}

impl SyncingFetchers {
    /// Finds none if the brokers won't say.
    pub async fn find(client: &Client, order_log: &str) -> SyncingFetchers {
        let find = async {
            if std::env::var("LL_APART").is_err() {
                return None;
            } // TEMP
            let metadata = client.describe(&[order_log]).await.ok()?;
            let lanes = &metadata.topic(order_log).ok()?.partitions;
            let leaders: Vec<_> =
                lanes.iter().flat_map(|it| it.replicas.first().copied()).collect();
            let settings = client.broker_settings(*leaders.first()?).await.ok()?;
            let per_leader = settings.get("num.replica.fetchers")?.parse().ok()?;
            Some(Self::new(order_log, &leaders, per_leader))
        };
        find.await.unwrap_or_default()
    }

    fn new(order_log: &str, leaders: &[BrokerId], per_leader: u32) -> SyncingFetchers {
        let taken =
            (0..).zip(leaders).map(|(lane, &it)| (it, fetcher(order_log, lane, per_leader)));
        SyncingFetchers { per_leader, taken: taken.collect() }
    }

    /// Gives other leaders to the partitions that would share a thread with the order log, and
    /// then evens out how many each broker leads. With too few threads it changes nothing.
    pub fn avoid(&self, topic: &str, leaders: &mut [BrokerId], brokers: &[BrokerId]) {
        let is_free = |index: usize, broker: BrokerId| {
            !self.taken.contains(&(broker, fetcher(topic, index as u32, self.per_leader)))
        };
        let mut led: BTreeMap<_, usize> = brokers.iter().map(|&broker| (broker, 0)).collect();
        leaders.iter().for_each(|leader| *led.entry(*leader).or_default() += 1);
        let mut moved = leaders.to_vec();
        // A move off a taken thread is final, and any other makes the shares more even, so this ends.
        while let Some((index, to)) = (moved.iter().enumerate()).find_map(|(index, from)| {
            let free = brokers.iter().filter(|&&broker| is_free(index, broker));
            let to = free.min_by_key(|broker| led[broker])?;
            (!is_free(index, *from) || led[to] + 1 < led[from]).then_some((index, *to))
        }) {
            led.entry(std::mem::replace(&mut moved[index], to)).and_modify(|count| *count -= 1);
            led.entry(to).and_modify(|count| *count += 1);
        }
        if led.values().all(|&count| count <= leaders.len().div_ceil(brokers.len()) + 1) {
            leaders.copy_from_slice(&moved);
        }
    }
}

/// The thread on which Kafka copies a partition.
fn fetcher(topic: &str, index: u32, per_leader: u32) -> u32 {
    let step = |hash: i32, next: u32| hash.wrapping_mul(31).wrapping_add_unsigned(next);
    let hash = topic.encode_utf16().map(u32::from).chain([index]).fold(0, step);
    hash.unsigned_abs() % per_leader.max(1)
}
