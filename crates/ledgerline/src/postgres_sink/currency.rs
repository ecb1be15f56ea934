//! Up to what time the copy is known to have the ledger's changes.
//!
//! A feed that is silent proves nothing: it may be off, or Kafka may refuse its markers. So the sink asks the
//! nodes that make the markers how far the ledger is. Once the copy has got there, it is current to the
//! moment at which it asked.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use ledgerline_backup::now_ms;
use ledgerline_config::NodeConfig;
use ledgerline_protocol::Epoch;
use ledgerline_runtime::status::{Status, accepted};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::feed::{FAILURES_PER_LOOK, Feed};
use crate::snapshot::take_checkpoint;

const SAMPLE_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_SAMPLES: usize = 4096;
/// The sequencer of lane 0.
const MARKING_SHARD: u16 = 0;

/// How far the ledger was at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub at_ms: u64,
    pub configuration: u32,
    /// No later epoch had begun.
    begun: Epoch,
    /// The epochs up to this one have had so many `markers`.
    done: Epoch,
    markers: u64,
}

/// The samples that the copy has yet to reach, oldest first.
#[derive(Default)]
pub(super) struct Samples(Vec<Sample>);

impl Samples {
    fn add(&mut self, sample: Sample) {
        if self.0.len() >= MOST_SAMPLES {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        self.0.push(sample);
    }

    pub fn take_from(&mut self, other: &mut Samples) {
        other.0.drain(..).for_each(|sample| self.add(sample));
    }

    /// Takes out those that a copy has reached, whose last marker is of `epoch`. It has had at least so many
    /// `markers`, which this raises if the samples show more.
    pub fn newest_reached(&mut self, epoch: Epoch, markers: &mut u64) -> Option<Sample> {
        let passed = self.0.iter().filter(|sample| sample.done <= epoch);
        let counts = passed.map(|sample| sample.markers + u64::from(sample.done < epoch));
        *markers = counts.fold(*markers, u64::max);
        let without_news = self.0.iter().filter(|sample| sample.markers <= *markers);
        let complete = without_news.map(|sample| sample.done).fold(epoch, Epoch::max);
        let newest = self.0.iter().rposition(|sample| sample.begun <= complete)?;
        self.0.drain(..=newest).next_back()
    }
}

/// Adds samples for a copy that is known to fit that `configuration`.
pub(super) async fn keep_sampling(
    feed: &Feed,
    mut configuration: Option<u32>,
    samples: &Mutex<Samples>,
) -> Result<Infallible> {
    let mut failures: usize = 0;
    let mut client = feed.new_client(&*feed.config().await)?;
    loop {
        let attempt = async {
            let sample = sample(feed, &client).await?;
            if configuration == Some(sample.configuration) {
                samples.lock().add(sample);
            } else {
                // The feed may have been off, or have other columns. The checkpoint's marker will show that.
                let identity = feed.store.current_identity().await?;
                take_checkpoint(&identity, &*feed.config().await).await?;
                configuration = Some(sample.configuration);
                feed.look_up_nodes().await?;
            }
            anyhow::Ok(())
        };
        match attempt.await {
            Ok(()) => failures = 0,
            Err(error) => {
                failures += 1;
                if failures == FAILURES_PER_LOOK {
                    tracing::warn!("cannot tell whether the copy is current: {error:#}");
                }
                if failures.is_multiple_of(FAILURES_PER_LOOK) {
                    feed.look_up_nodes().await?;
                    client = feed.new_client(&*feed.config().await)?;
                }
            }
        }
        sleep(SAMPLE_EVERY).await;
    }
}

/// Asks every replica, since one may lag without knowing it.
async fn sample(feed: &Feed, client: &reqwest::Client) -> Result<Sample> {
    let config = feed.config().await;
    let ask = async |node: &NodeConfig| {
        let request = client.get(format!("{}/v1/status", config.security.url(&node.http)));
        anyhow::Ok(accepted(request.timeout(PATIENCE).send().await?)?.json::<Status>().await?)
    };
    let at_ms = now_ms();
    let nodes = config.nodes.iter().filter(|node| node.shard == MARKING_SHARD);
    let statuses = Vec::from_iter(join_all(nodes.map(ask)).await.into_iter().flatten());
    let reports = || statuses.iter().filter_map(|status| Some((status, status.engine.as_ref()?)));
    let (status, report) = reports()
        .filter(|(status, _)| status.is_ready() && status.shard == MARKING_SHARD)
        .max_by_key(|(_, report)| report.done)
        .context("no node of shard 0 is ready; see `status`")?;
    let markers = *status.output_records.get(&feed.markers).context("the change feed is off")?;
    let configuration = status.configuration.context("the node has no replica")?;
    ensure!(
        statuses.iter().all(|other| other.configuration <= status.configuration),
        "the ledger is changing its configuration"
    );
    let begun = reports().map(|(_, report)| report.begun).fold(report.done, Epoch::max);
    Ok(Sample { at_ms, configuration, begun, done: report.done, markers })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each has its `begun`, `done` and `markers`, and its place as its time.
    fn samples(all: &[(u64, u64, u64)]) -> Samples {
        let sample = |(at_ms, &(begun, done, markers))| Sample {
            at_ms,
            configuration: 0,
            begun: Epoch(begun),
            done: Epoch(done),
            markers,
        };
        Samples((0..).zip(all).map(sample).collect())
    }

    fn reached(samples: &mut Samples, epoch: u64, mut markers: u64) -> Option<u64> {
        samples.newest_reached(Epoch(epoch), &mut markers).map(|sample| sample.at_ms)
    }

    #[test]
    fn a_copy_that_is_behind_is_current_only_to_what_it_has_reached() {
        let mut samples = samples(&[(12, 10, 10), (22, 20, 20), (32, 30, 30)]);
        assert_eq!(reached(&mut samples, 11, 11), None);
        assert_eq!(reached(&mut samples, 31, 31), Some(1));
        assert_eq!(reached(&mut samples, 31, 31), None);
    }

    #[test]
    fn epochs_without_markers_count_once_they_are_done() {
        assert_eq!(reached(&mut samples(&[(12, 10, 3), (22, 20, 3)]), 5, 3), Some(0));
        assert_eq!(reached(&mut samples(&[(12, 10, 3), (20, 20, 4)]), 5, 3), None);
    }

    #[test]
    fn a_count_of_markers_that_is_too_low_is_put_right() {
        assert_eq!(reached(&mut samples(&[(10, 10, 7), (20, 20, 8)]), 15, 0), Some(1));
    }
}
