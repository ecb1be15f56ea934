//! Stops a source at the first record of a transaction whose outcome Kafka may have got wrong.

use ledgerline_kafka::{self as kafka, Batches, Fetched, TopicPartition};
use ledgerline_protocol::{Partition, Position};

use super::coordinators::Doubt;
use super::markers::{Marked, Scan};
use super::side_jobs::Finding;
use super::{HELD_PACE, PROBE_PACE, Source, Sources};

/// How many times, at [`PROBE_PACE`], a transaction waits for the brokers' answers before that
/// raises an alert.
const UNANSWERED_PROBES: u32 = 200;

const MARKER_IS_MISSING: &str = "Kafka has skipped that transaction's marker: its producer writes \
    under a later epoch before there is one. So the next transaction's marker would decide for \
    both. docs/reference/outside-kafka.md says under \"Transactions\" how to go on without a loss. To read on and \
    accept that marker, set `allow_event_loss_by_skipped_markers = true` under [kafka], and run \
    `settings apply`";

impl Sources {
    /// Where the first new batch of a transaction begins, if it may not be read. That goes for
    /// aborted ones too, as they may have been committed. It fails if only later batches can tell.
    pub(super) fn first_doubted(
        &mut self,
        name: &TopicPartition,
        fetched: &Fetched,
    ) -> Result<Option<i64>, Scan> {
        let Source { position, mut marked, .. } = self.followed[name];
        let first = Batches::new(&fetched.bytes).flatten().find(|batch| {
            let end = Position::new(batch.leader_epoch(), batch.end_offset());
            let is_new = end > position || end.offset > position.offset;
            batch.is_transactional() && !batch.is_control() && is_new
        });
        let Some(first) = first.map(|it| it.base_offset()) else { return Ok(None) };
        if self.coordinators.check(name, first).is_err() {
            return Ok(Some(first));
        }
        if self.coordinators.accepts_skipped_markers() {
            return Ok(None);
        }
        let end = fetched.next.offset;
        if marked.before < if marked.is_missing { first } else { end } {
            let scan = Scan::of(fetched, first.max(marked.before));
            marked = scan.marked(end).ok_or(scan)?;
            self.source(name).marked = marked;
        }
        Ok(Some(marked.before).filter(|at| marked.is_missing && *at < end))
    }

    pub(super) fn look_for_markers(&mut self, name: &TopicPartition, scan: Scan, fetched: Fetched) {
        let (landmarks, partition) = (self.landmarks.clone(), name.clone());
        let topic_id = self.topics.id(&name.topic);
        self.start_side_job(name, async move {
            let marked = scan.finish(&landmarks, (&partition, topic_id), &fetched).await;
            Finding::Marked(fetched, marked)
        });
    }

    pub(super) fn wait_at_transaction(
        &mut self,
        name: &TopicPartition,
        at: kafka::Position,
        offset: i64,
    ) {
        self.start_side_job(name, async move {
            tokio::time::sleep(PROBE_PACE).await;
            Finding::Waited(at, offset)
        });
    }

    /// Goes on after a wait at a transaction, or waits again.
    pub(super) fn take_up_transaction(
        &mut self,
        name: &TopicPartition,
        at: kafka::Position,
        offset: i64,
        caught_up: impl Fn(Partition) -> bool,
    ) {
        let Marked { before, is_missing } = self.followed[name].marked;
        if is_missing && before == offset {
            if caught_up(self.followed[name].partition) {
                self.holds.hold_transaction(name, offset, MARKER_IS_MISSING);
            }
            // Another leader's log may lack the whole transaction, which only a fetch would show.
            return self.rest(name, HELD_PACE);
        }
        let Err(doubt) = self.coordinators.check(name, offset) else {
            return self.fetch_from(name, at);
        };
        let source = self.source(name);
        // A replica that is behind its lane will be told to follow from further on.
        let probes = source.refusals.get_or_insert(0);
        *probes = probes.saturating_add(caught_up(source.partition).into());
        match (doubt, *probes) {
            (Doubt::Lasting(why), 1..) | (Doubt::Pending(why), UNANSWERED_PROBES..) => {
                self.holds.hold_transaction(name, offset, &why);
            }
            _ => {}
        }
        self.wait_at_transaction(name, at, offset);
    }
}
