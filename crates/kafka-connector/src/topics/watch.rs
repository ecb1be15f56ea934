//! Watches the topics while a node runs: for new source partitions, and for a topic that is gone.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::Input;
use ledgerline_kafka::{BrokerId, Client, Metadata};
use ledgerline_protocol::{Partition, StreamTopic};
use ledgerline_support::Inputs;
use tokio::time::Instant;

use super::{MISSING_PATIENCE, Topics};

/// Announces each source partition once its results partition exists. Never ends.
pub async fn watch(client: Client, topics: Arc<Topics>, inputs: Inputs) -> anyhow::Result<()> {
    let mut updates = client.watch_metadata();
    let mut missing_since = BTreeMap::new();
    let mut announced: BTreeMap<StreamId, u32> = BTreeMap::new();
    loop {
        let metadata = updates.borrow_and_update().clone();
        note_losses(&metadata, &topics, &mut missing_since, &inputs);
        let count = |name| topics.find(&metadata, name).map(|topic| topic.partitions.len() as u32);
        let mut lacking = Vec::new();
        for stream in topics.names.streams() {
            let source = topics.names.source(stream);
            // Without results, a partition waits for no other.
            let results = topics.names.results(stream).unwrap_or(source);
            let (Some(sources), Some(ready)) = (count(source), count(results)) else {
                continue;
            };
            let announced = announced.entry(stream).or_default();
            while *announced < sources.min(ready) {
                inputs.send(Input::Partition(Partition::of_source(stream, *announced)));
                *announced += 1;
            }
            lacking.extend((ready < sources).then_some((stream, results, sources)));
        }
        for (stream, results, count) in lacking {
            let placement = beside_sources(&metadata, topics.names.source(stream), results);
            if let Err(error) = client.grow_topic_on(results, count as i32, placement).await {
                tracing::warn!(
                    "new source partitions wait until topic `{results}` has {count} partitions; \
                     add them by hand if this goes on: {error}"
                );
                tokio::time::sleep(MISSING_PATIENCE).await;
            }
        }
        updates.changed().await?;
    }
}

/// The replicas of the source partitions that lack results partitions, if those can have the same.
fn beside_sources(metadata: &Metadata, source: &str, results: &str) -> Option<Vec<Vec<BrokerId>>> {
    let results = &metadata.topic(results).ok()?.partitions;
    let added = metadata.topic(source).ok()?.partitions.get(results.len()..)?;
    let copies = results.first()?.replicas.len();
    added.iter().map(|it| (it.replicas.len() == copies).then(|| it.replicas.clone())).collect()
}

/// A topic is reported as lost once it has been so for a while, and in several views in a row.
fn note_losses(
    metadata: &Metadata,
    topics: &Topics,
    missing_since: &mut BTreeMap<StreamTopic, (Instant, u32)>,
    inputs: &Inputs,
) {
    let (mut lost, mut posted) = (BTreeMap::new(), Vec::new());
    for topic in topics.names.topics() {
        let Some(alert) = topics.loss(metadata, topic) else {
            missing_since.remove(&topic);
            continue;
        };
        let (since, views) = missing_since.entry(topic).or_insert((Instant::now(), 0));
        *views = views.saturating_add(1);
        if *views >= 4 && since.elapsed() >= MISSING_PATIENCE {
            posted.extend(topic.stream().filter(|_| matches!(topic, StreamTopic::Posted(_))));
            lost.insert(alert.subject.clone(), alert);
        }
    }
    let mut known = topics.lost.lock();
    if *known != lost {
        let news = lost.iter().filter(|(name, _)| !known.contains_key(*name));
        news.for_each(|(_, alert)| tracing::error!("{}", alert.message));
        inputs.send(Input::PostedTopicsLost(posted));
        *known = lost;
    }
}
