//! Frees a high watermark that waits for a sidelined broker.
//!
//! A leader also waits for a replica that is out of sync, if that was up to date a moment ago and so is
//! about to rejoin. When the moment has passed, the leader looks again only at its next append. But a
//! producer that is waiting for its acknowledgement sends nothing more until it times out, which
//! takes 30 s by default. So if a sideline catches its broker just then, we make the leader look.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Ends, LeaderChanges, TopicPartition};
use tokio::time::Instant;

use super::link::{Change, Link};
use super::view::View;

const STUCK_AFTER: Duration = Duration::from_millis(200);

/// The partitions that had records above their high watermarks at the last look, and since when.
#[derive(Default)]
pub struct Watermarks(BTreeMap<TopicPartition, (Ends, Instant)>);

impl Watermarks {
    /// A nudge for those partitions that the broker is out of, and whose watermarks stand still.
    pub async fn nudge(
        &mut self,
        link: &mut Link,
        view: &View,
        broker: BrokerId,
    ) -> Option<Change> {
        let led = &view.missed_by(broker);
        let answers = link.ask_each(led.keys().copied(), |leader| async move {
            let epoch = |name: &TopicPartition| (name.clone(), view.partitions[name].leader_epoch);
            leader.ends(&Vec::from_iter(led[&leader.broker()].iter().map(epoch))).await
        });
        let (answers, before) = (answers.await, std::mem::take(&mut self.0));
        let mut stuck = LeaderChanges::new();
        for (leader, answer) in answers {
            for (name, ends) in led[&leader].iter().zip(answer.unwrap_or_default()) {
                let Some(ends) = ends.ok().filter(|it| it.high_watermark < it.log_end) else {
                    continue;
                };
                let same = before.get(name).filter(|(before, _)| *before == ends);
                let (since, partition) =
                    (same.map_or(Instant::now(), |it| it.1), &view.partitions[name]);
                if since.elapsed() < STUCK_AFTER {
                    self.0.insert(name.clone(), (ends, since));
                } else {
                    stuck
                        .insert(name.clone(), (partition.leader_epoch, partition.replicas.clone()));
                }
            }
        }
        (!stuck.is_empty()).then_some(Change::Nudge(broker, stuck))
    }
}
