//! Watches the topics while a node runs: for new source partitions, and for a topic that is gone.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Input, Partition};
use ledgerline_kafka::{BrokerId, Client, ErrorCode, Metadata};
use ledgerline_support::Inputs;
use tokio::time::Instant;

use super::{MISSING_PATIENCE, Topics, missing, replaced};

/// Announces each source partition once its results partition exists. Ends only with an error.
pub async fn watch(client: Client, topics: Arc<Topics>, inputs: Inputs) -> anyhow::Result<()> {
    let mut updates = client.watch_metadata();
    let mut missing_since = BTreeMap::new();
    let mut announced: BTreeMap<StreamId, u32> = BTreeMap::new();
    loop {
        let metadata = updates.borrow_and_update().clone();
        check_ids(&metadata, &topics, &mut missing_since)?;
        let count = |name| metadata.topic(name).map(|topic| topic.partitions.len() as u32);
        let mut lacking = Vec::new();
        for stream in topics.names.streams() {
            let results = topics.names.results(stream);
            let (Ok(sources), Ok(ready)) = (count(topics.names.source(stream)), count(results))
            else {
                continue;
            };
            let announced = announced.entry(stream).or_default();
            while *announced < sources.min(ready) {
                inputs.send(Input::Partition(Partition { stream, index: *announced }));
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

/// A topic counts as missing once it has been so for a while, and in several views in a row.
fn check_ids<'a>(
    metadata: &Metadata,
    topics: &'a Topics,
    missing_since: &mut BTreeMap<&'a str, (Instant, u32)>,
) -> anyhow::Result<()> {
    for (name, checked) in &topics.checked {
        match metadata.topic(name) {
            Ok(topic) => {
                ensure!(topic.id == checked.id, replaced(name));
                missing_since.remove(name.as_str());
            }
            Err(error) if error.code() == Some(ErrorCode::UnknownTopicOrPartition) => {
                let (since, views) = missing_since.entry(name).or_insert((Instant::now(), 0));
                *views += 1;
                ensure!(*views < 4 || since.elapsed() < MISSING_PATIENCE, missing(name));
            }
            Err(_) => {}
        }
    }
    Ok(())
}
