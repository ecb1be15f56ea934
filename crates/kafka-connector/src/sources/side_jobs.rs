//! Slow work for one source partition, which the others must not wait for, and what comes of it.

use std::ops::Range;
use std::time::Duration;

use ledgerline_kafka::{self as kafka, Cause, Content, Obstacle, Scratch, TopicPartition};
use ledgerline_protocol::{ChunkBuilder, Partition, Position};
use tokio::task;

use super::cutter::Cut;
use super::markers::Marked;
use super::{HELD_PACE, PROBE_PACE, Source, Sources};

/// How many times, at [`HELD_PACE`], a source must look restored before that raises an alert. A
/// leader that has not heard that it was deposed looks the same.
const MISTRUSTS: u32 = 3;
/// How many times the consumer must be stuck where a probe finds nothing, before that raises an
/// alert. The trouble has usually passed between the two.
const VAIN_PROBES: u32 = 3;

/// What a side job found.
pub(super) enum Finding {
    /// The cut of a fetch that began at this position, and the reading that it put aside.
    Cut(kafka::Position, Cut, Box<Scratch>),
    /// What the leader says is in the way at this position.
    Obstacle(kafka::Position, kafka::Result<Option<Obstacle>>),
    /// What the checkpoint store says of [`Source::old_gaps`].
    OldGaps(anyhow::Result<Vec<Range<i64>>>),
    /// Nothing. A fetch from this position has waited for a transaction's record at this offset.
    Waited(kafka::Position, i64),
    /// What the log after this fetch says of its transactions, unless the leader has failed.
    Marked(kafka::Fetched, Option<Marked>),
    /// Nothing. It is time to try again.
    Rested,
    /// What the landmarks say of the log behind this connection of the consumer's, which brought this.
    /// The position was in this leader epoch.
    Overwritten((u64, i32), Content, kafka::Result<Option<kafka::Landmark>>),
    /// The leader says that it has lost the records up to this offset, but may only believe a damaged
    /// leader epoch. Going back would then repeat them.
    DoubtfulLoss(i64),
}

impl Sources {
    pub(super) fn look_for_obstacle(
        &mut self,
        name: &TopicPartition,
        at: kafka::Position,
        delay: Duration,
    ) {
        let (client, partition) = (self.client.clone(), name.clone());
        self.start_side_job(name, async move {
            tokio::time::sleep(delay).await;
            Finding::Obstacle(at, client.obstacle(&partition, at.offset).await)
        });
    }

    pub(super) fn check_landmarks(
        &mut self,
        name: &TopicPartition,
        connection: u64,
        content: Content,
    ) {
        let (landmarks, partition) = (self.landmarks.clone(), name.clone());
        let position = self.followed[name].position;
        self.start_side_job(name, async move {
            let mut lost = landmarks.overwritten(&partition, position.trail).await;
            if let (Ok(None), Content::Diverged { to, .. }) = (&lost, &content) {
                match landmarks.doubts_loss(&partition, position, to.offset).await {
                    Ok(true) => return Finding::DoubtfulLoss(position.offset - 1),
                    other => lost = other.map(|_| None),
                }
            }
            Finding::Overwritten((connection, position.leader_epoch), content, lost)
        });
        let source = self.source(name);
        (source.is_checking, source.marked) = (true, Marked::default());
    }

    pub(super) fn rest(&mut self, name: &TopicPartition, delay: Duration) {
        self.start_side_job(name, async move {
            tokio::time::sleep(delay).await;
            Finding::Rested
        });
    }

    fn load_old_gaps(&mut self, name: &TopicPartition) {
        let (store, index) = (self.checkpoint_store.clone(), name.index);
        let topic_id = self.topics.id(&name.topic).to_string();
        self.start_side_job(name, async move {
            Finding::OldGaps(store.old_gaps(&topic_id, index).await.map_err(Into::into))
        });
    }

    pub(super) fn start_side_job(
        &mut self,
        name: &TopicPartition,
        job: impl Future<Output = Finding> + Send + 'static,
    ) {
        self.consumer.set_paused(name, true);
        let partition = name.clone();
        let job = self.side_jobs.spawn(async move { (partition, job.await) });
        self.source(name).side_job.replace(job).inspect(|earlier| earlier.abort());
    }

    pub(super) fn take_finding(
        &mut self,
        name: &TopicPartition,
        job: task::Id,
        finding: Finding,
        caught_up: impl Fn(Partition) -> bool,
    ) {
        if self.source(name).side_job.as_ref().is_none_or(|wanted| wanted.id() != job) {
            return;
        }
        self.source(name).is_checking = false;
        match finding {
            Finding::Cut(fetched_from, cut, scratch) => {
                self.scratch.merge(*scratch);
                self.hand_over(name, fetched_from, cut);
            }
            Finding::Obstacle(_, Ok(Some(Obstacle { cause: Cause::Gap, .. })))
                if self.followed[name].old_gaps.is_none() =>
            {
                self.load_old_gaps(name);
            }
            Finding::Waited(at, offset) => self.take_up_transaction(name, at, offset, caught_up),
            Finding::Marked(fetched, Some(marked)) => {
                self.source(name).marked = marked;
                self.take_records(name, fetched);
            }
            Finding::Marked(_, None) => self.rest(name, PROBE_PACE),
            Finding::Rested => self.seek(name),
            // A sibling has ordered another leader's records, which need a check of their own.
            Finding::Overwritten((_, leader_epoch), _, Ok(None))
                if leader_epoch != self.followed[name].position.leader_epoch =>
            {
                self.seek(name);
            }
            Finding::Overwritten((connection, _), content, Ok(None)) => {
                let source = self.source(name);
                (source.trusted, source.mistrusts) = (Some(connection), 0);
                // Another fetch might come on yet another connection, and so on for ever.
                match content {
                    Content::Records(fetched) if !source.overtaken && !fetched.is_blocked() => {
                        self.take_records(name, fetched);
                    }
                    Content::Diverged { from, to } if !source.overtaken => {
                        self.go_back(name, from, to);
                    }
                    _ => self.seek(name),
                }
            }
            Finding::Overwritten(_, _, Ok(Some(landmark))) => {
                self.source(name).mistrusts += 1;
                if self.followed[name].mistrusts >= MISTRUSTS {
                    self.holds.hold_restored(name, landmark);
                }
                self.rest(name, HELD_PACE);
            }
            Finding::DoubtfulLoss(offset) => {
                self.holds.hold_doubtful_loss(name, offset);
                self.rest(name, HELD_PACE);
            }
            // The leader has changed or failed, which the consumer finds out too.
            Finding::Overwritten(_, _, Err(_)) => self.rest(name, PROBE_PACE),
            Finding::OldGaps(loaded) => {
                let offset = self.followed[name].position.offset;
                match loaded {
                    Ok(gaps) => self.source(name).old_gaps = Some(gaps.into()),
                    Err(error) => self.holds.hold_unreadable(name, offset, &format!("{error:#}")),
                }
                self.seek(name);
            }
            Finding::Obstacle(at, Ok(Some(obstacle))) => {
                self.skip_or_hold(name, at, &obstacle, caught_up(self.followed[name].partition));
            }
            // An election or an outage has an alert of its own, if it lasts.
            Finding::Obstacle(at, Err(error))
                if error.is_retriable()
                    && error.code() != Some(kafka::ErrorCode::KafkaStorageError) =>
            {
                self.fetch_from(name, at)
            }
            Finding::Obstacle(at, Err(error)) => {
                self.holds.hold_unreadable(name, at.offset, &error.to_string());
                self.fetch_from(name, at);
            }
            Finding::Obstacle(at, Ok(None)) => {
                let probes = &mut self.source(name).vain_probes;
                *probes = probes.saturating_add(1);
                if *probes >= VAIN_PROBES {
                    let why = "its leader does not serve that offset";
                    self.holds.hold_unreadable(name, at.offset, why);
                }
                self.fetch_from(name, at);
            }
        }
    }

    /// Reads on from where the leader's log differs from the one that was read.
    fn go_back(&mut self, name: &TopicPartition, from: kafka::Position, to: kafka::Position) {
        let position = self.followed[name].position;
        self.source(name).lost_before = Some(position);
        // A log that has an earlier leader's records there has lost at least the last one.
        let is_older = to.leader_epoch.is_some_and(|it| it < position.leader_epoch);
        if to.offset < from.offset || is_older {
            self.holds.report_lost_tail(name, to.offset.min(from.offset - 1)..from.offset);
        }
        self.fetch_from(name, to);
    }

    /// Gives up only offsets that cannot be read even now, and that an operator has named or that
    /// were missing before the ledger's start.
    fn skip_or_hold(
        &mut self,
        name: &TopicPartition,
        at: kafka::Position,
        obstacle: &Obstacle,
        is_caught_up: bool,
    ) {
        let Source { partition, position, ref old_gaps, .. } = self.followed[name];
        let old_gaps = old_gaps.as_deref().unwrap_or_default();
        let is_excused = self.holds.may_pass(partition, old_gaps, position, &obstacle.offsets);
        let decided = self.holds.skip_end(partition, position, at.offset);
        let Some(end) = decided.or(is_excused.then_some(obstacle.offsets.end)) else {
            // A replica that is behind its lane will be told to follow from further on.
            if is_caught_up {
                self.holds.hold(name, obstacle);
            }
            return self.fetch_from(name, at);
        };
        let end = end.min(obstacle.offsets.end);
        tracing::warn!("going on without offsets {}..{end} of {name}", at.offset);
        if end > position.offset {
            let to = Position { offset: end, ..position };
            self.send(ChunkBuilder::default().finish(partition, position, to));
            self.source(name).position = to;
        }
        self.holds.release(name);
        self.fetch_from(name, kafka::Position::at(end));
    }
}
