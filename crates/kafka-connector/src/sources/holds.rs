//! Source partitions that cannot be read: the alerts about them, and the decisions that release them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use ledgerline_kafka::{Cause, Landmark, Obstacle, TopicPartition};
use ledgerline_protocol::{Decision, Partition, Position};
use ledgerline_support::Alert;
use parking_lot::Mutex;

use super::sequences::Gap;

/// How long `status` tells of records that Kafka lost.
const LOSS_SHOWN_FOR: Duration = Duration::from_secs(3600);

/// The arguments with which `skip-input` gives up these offsets. An alert that holds them is the
/// command's proof that the ledger waits exactly there.
pub fn skip_arguments(partition: &TopicPartition, offsets: &Range<i64>) -> String {
    format!("--partition {} --offsets {offsets:?}`", short(partition))
}

/// A partition as Kafka's tools write it.
fn short(partition: &TopicPartition) -> String {
    format!("{}-{}", partition.topic, partition.index)
}

#[derive(Default)]
pub(super) struct Holds {
    held: Mutex<BTreeMap<TopicPartition, Alert>>,
    losses: Mutex<BTreeMap<TopicPartition, (Instant, Alert)>>,
    producer_gaps: Mutex<BTreeMap<TopicPartition, (Instant, Alert)>>,
    decisions: Mutex<Vec<Decision>>,
}

impl Holds {
    pub fn alerts(&self) -> Vec<Alert> {
        let mut alerts = Vec::from_iter(self.held.lock().values().cloned());
        for losses in [&self.losses, &self.producer_gaps] {
            let mut losses = losses.lock();
            losses.retain(|_, (since, _)| since.elapsed() < LOSS_SHOWN_FOR);
            alerts.extend(losses.values().map(|(_, alert)| alert.clone()));
        }
        alerts
    }

    pub fn report_producer_gap(&self, name: &TopicPartition, gap: Gap) {
        let Gap { producer_id, numbers, offset } = gap;
        let message = format!(
            "{name} lacks the records that producer {producer_id} numbered {numbers:?}, which belong \
             before offset {offset}. Unless that producer reported them as failed, Kafka has lost \
             them. Send again the events that have no result, and see docs/how-to/patch-kafka.md"
        );
        let alert = Alert { kind: "producer_gap".into(), subject: short(name), message };
        let mut gaps = self.producer_gaps.lock();
        if gaps.get(name).is_none_or(|(since, _)| since.elapsed() > Duration::from_secs(1)) {
            tracing::warn!("{}", alert.message);
            gaps.insert(name.clone(), (Instant::now(), alert));
        }
    }

    pub fn decide(&self, decision: &Decision) {
        self.decisions.lock().push(decision.clone());
    }

    /// How far a reader that has come to `position`, and cannot read `offset`, may skip.
    pub fn skip_end(&self, source: Partition, position: Position, offset: i64) -> Option<i64> {
        let end = |decision: &Decision| match decision {
            Decision::SkipInput { partition, offsets, leader_epoch } if *partition == source => {
                let applies = offsets.contains(&offset) && position.leader_epoch <= *leader_epoch;
                applies.then_some(offsets.end)
            }
            _ => None,
        };
        self.decisions.lock().iter().filter_map(end).max()
    }

    /// Whether a gap is among `old_gaps`, or an operator has given it up.
    pub fn may_pass(
        &self,
        source: Partition,
        old_gaps: &[Range<i64>],
        position: Position,
        gap: &Range<i64>,
    ) -> bool {
        let old = old_gaps.get(old_gaps.partition_point(|old| old.end < gap.end));
        old.is_some_and(|old| old.start <= gap.start)
            || self.skip_end(source, position, gap.start).is_some_and(|end| gap.end <= end)
    }

    /// The leader epoch with which to fetch from `position`.
    ///
    /// A skip moves a position's offset and not its epoch. If a later leader wrote the skipped
    /// records, the broker would take that for a lost tail, and send the reader back to them.
    pub fn leader_epoch_at(&self, source: Partition, position: Position) -> i32 {
        let skipped_under = |decision: &Decision| match decision {
            Decision::SkipInput { partition, offsets, leader_epoch } => {
                let follows_skip = offsets.contains(&(position.offset - 1));
                (*partition == source && follows_skip).then_some(*leader_epoch)
            }
            Decision::ReleaseResults { .. } => None,
        };
        self.decisions.lock().iter().filter_map(skipped_under).fold(position.leader_epoch, i32::max)
    }

    pub fn hold(&self, name: &TopicPartition, Obstacle { offsets, cause, .. }: &Obstacle) {
        let (kind, what) = match cause {
            Cause::Deleted => (
                "source_deleted",
                "were deleted before the ledger read them. Find out what deleted them".to_owned(),
            ),
            Cause::Gap => (
                "source_gap",
                "hold no records. Either the topic was compacted, or its leader's disk is damaged. \
                 Check `cleanup.policy`, and first move the leadership to another replica"
                    .to_owned(),
            ),
            Cause::Damaged(why) => (
                "source_damaged",
                format!(
                    "are damaged on the leader's disk or on their way ({why}). They are fetched \
                     again and again, so first move the leadership to another replica"
                ),
            ),
            Cause::Unsupported(why) => (
                "source_unsupported",
                format!(
                    "may be valid, but this build of Ledgerline cannot read them ({why}). First \
                     try another leader, and a newer build"
                ),
            ),
        };
        let message = format!(
            "{name} is held, because its offsets {offsets:?} {what}. To go on without those events, \
             which then get no result and are safe to resend, run `skip-input --config FILE {}",
            skip_arguments(name, offsets),
        );
        self.raise(name, kind, message);
    }

    /// A hold that no decision releases, as the records may be there.
    pub fn hold_unreadable(&self, name: &TopicPartition, offset: i64, why: &str) {
        let message = format!(
            "{name} is held at offset {offset}: {why}. Check its leader, and the ledger's right to \
             read the topic; reading goes on by itself once it can"
        );
        self.raise(name, "source_unreadable", message);
    }

    pub fn hold_falling_epoch(&self, name: &TopicPartition, offset: i64) {
        let message = format!(
            "{name} is held at offset {offset}, because the batch there has a lower leader epoch \
             than the one before it, so the leader's disk is damaged. Move the leadership to \
             another replica. If all have the damage, save the records from there on, delete the \
             topic, run `topics replace`, and send them again"
        );
        self.raise(name, "source_damaged", message);
    }

    pub fn hold_doubtful_loss(&self, name: &TopicPartition, offset: i64) {
        let message = format!(
            "{name} is held, because its leader says that it has lost records that were read, up to \
             offset {offset}, but may still have them under a damaged leader epoch. Move the \
             leadership to another replica. If all say so, save the records that have no result, \
             delete the topic, run `topics replace`, and send them again"
        );
        self.raise(name, "source_damaged", message);
    }

    pub fn hold_restored(&self, name: &TopicPartition, lost: Landmark) {
        let Landmark { leader_epoch, offset, .. } = lost;
        let message = format!(
            "{name} is held, because Kafka has lost the records that were read at offset {offset}, \
             and may have others under their leader epoch {leader_epoch} or an earlier one, as after \
             a restore from a backup. New events there would pass for old ones. Stop the producers, \
             save the records that came after the restore, delete the topic, run `topics replace \
             --config FILE --topic {}`, and send them again",
            name.topic
        );
        self.raise(name, "source_restored", message);
    }

    pub fn wait_for_transaction(&self, name: &TopicPartition, offset: i64) {
        let message = format!(
            "{name} waits at offset {offset} for a producer to commit or abort its transaction. \
             Reading goes on by itself once that ends. If it outlasts the producer's \
             `transaction.timeout.ms`, Kafka may have lost the marker of a transaction that was \
             committed, so read \"LedgerlineOpenTransaction\" in docs/reference/runbooks.md before you \
             abort it"
        );
        self.raise(name, "open_transaction", message);
    }

    pub fn hold_transaction(&self, name: &TopicPartition, offset: i64, why: &str) {
        let message = format!(
            "{name} is held at offset {offset}, which belongs to a producer's transaction, because \
             {why}"
        );
        self.raise(name, "source_transaction_unsafe", message);
    }

    pub fn is_held(&self, name: &TopicPartition) -> bool {
        self.held.lock().contains_key(name)
    }

    pub fn release(&self, name: &TopicPartition) {
        if self.held.lock().remove(name).is_some() {
            tracing::info!("{name} is no longer held");
        }
    }

    pub fn report_lost_tail(&self, name: &TopicPartition, offsets: Range<i64>) {
        let message = format!(
            "Kafka lost offsets {offsets:?} of {name} and will reuse them. Whatever of them is in \
             the order log still counts; an event without a result is safe to resend"
        );
        tracing::warn!("{message}");
        let alert = Alert { kind: "source_lost_tail".into(), subject: short(name), message };
        self.losses.lock().insert(name.clone(), (Instant::now(), alert));
    }

    fn raise(&self, name: &TopicPartition, kind: &str, message: String) {
        let alert = Alert { kind: kind.into(), subject: short(name), message };
        if self.held.lock().insert(name.clone(), alert.clone()).as_ref() != Some(&alert) {
            tracing::error!("{}", alert.message);
        }
    }
}
