//! A batch that is damaged to claim the next leader epoch, on a broker that has crashed and believes it.

use rdkafka::producer::{BaseRecord, Producer as _};

use super::odd_sources::{CODEC_AT, FORMAT_AT, HEADER_BYTES, keep_only, plain, sealed, set};
use super::*;

const START: Position = Position::START;
/// The attribute with which the cleaner marks a batch that it has rewritten.
const CLEANED: u8 = 0x40;

/// A source of `a | b | c | d e f | g`, in which `g` begins a new leader epoch.
struct Source {
    ledger: Ledger,
    /// Its batches as the broker has stored them.
    healthy: Vec<Vec<u8>>,
    /// Where a reader of that log stood after `f`.
    after_f: Position,
}

impl Source {
    async fn new() -> Source {
        let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
        let path = first_segment(&ledger.kafka, ledger.source());
        let (mut healthy, mut after_f) = (Vec::<Vec<u8>>::new(), START);
        for values in [&["a"][..], &["b"], &["c"], &["d", "e", "f"], &["g"]] {
            if values == ["g"] {
                ledger.following().await.values_until(&mut after_f, "f");
                ledger.kafka.kill_broker(0);
                ledger.kafka.restart();
            }
            ledger.send_batch(values);
            healthy.push(std::fs::read(&path).unwrap().split_off(healthy.concat().len()));
        }
        assert_eq!(healthy[3].len(), plain(&["d", "e", "f"]).len());
        Source { ledger, healthy, after_f }
    }

    /// The batches, with `c` in the leader epoch of `g`.
    fn damaged(&self) -> Vec<Vec<u8>> {
        let mut batches = self.healthy.clone();
        batches[2][FORMAT_AT - 1] = batches[4][FORMAT_AT - 1];
        batches
    }

    /// Changes the log under a running broker. Each batch must keep its size.
    fn write(&self, batches: &[Vec<u8>]) {
        let path = first_segment(&self.ledger.kafka, self.ledger.source());
        let mut file = std::fs::File::options().write(true).open(path).unwrap();
        std::io::Write::write_all(&mut file, &batches.concat()).unwrap();
    }

    fn crash_with(&self, batches: &[Vec<u8>]) {
        let path = first_segment(&self.ledger.kafka, self.ledger.source());
        self.ledger.kafka.kill_broker(0);
        std::fs::write(&path, batches.concat()).unwrap();
        std::fs::remove_file(path.with_file_name("leader-epoch-checkpoint")).unwrap();
        self.ledger.kafka.restart();
    }

    async fn assert_held_from(&self, at: Position) {
        let node = self.ledger.start().await;
        node.follow(0, at);
        node.assert_held_by_a_leader_epoch();
    }
}

impl Ledger {
    /// The records share one timestamp, so that the batch's size does not depend on timing.
    fn send_batch(&self, values: &[&str]) {
        let count = values.len().to_string();
        let producer = self.producer(&[
            ("enable.idempotence", "true"),
            ("linger.ms", "60000"),
            ("batch.num.messages", &count),
        ]);
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        for value in values {
            let record = BaseRecord::<(), str>::to(self.source()).partition(0).payload(value);
            producer.inner.send(record.timestamp(now_ms)).unwrap();
        }
        producer.inner.flush(PATIENCE).unwrap();
    }
}

impl Node {
    #[track_caller]
    fn assert_held_by_a_leader_epoch(&self) {
        let alert = self.wait_for_alert("source_damaged");
        self.assert_nothing_read();
        assert_says(alert, &["leader epoch"]);
    }
}

/// Nothing shows whether `c` is too high or the batch after it too low, so `c` runs.
#[tokio::test(flavor = "multi_thread")]
async fn a_position_that_has_taken_on_a_damaged_leader_epoch_reads_on_in_a_healthy_copy() {
    let source = Source::new().await;
    source.crash_with(&source.damaged());
    let (running, mut after_c) = (source.ledger.following().await, START);
    assert_eq!(running.values_until(&mut after_c, "c"), ["a", "b", "c"]);
    running.assert_held_by_a_leader_epoch();

    // No position would remember this `c`, so it is the one that is held.
    let mut batches = source.damaged();
    batches[2] = sealed(set(CODEC_AT, CLEANED)(batches[2].clone()));
    source.write(&batches);
    let node = source.ledger.start().await;
    node.catch_up();
    node.follow(0, Position::new(source.after_f.leader_epoch, 2));
    assert_says(node.wait_for_alert("source_damaged"), &["--offsets 2..3`"]);

    source.crash_with(&source.healthy);
    let restarted = source.ledger.start().await;
    restarted.follow(0, after_c);
    for node in [running, restarted] {
        assert_eq!(node.values_until(&mut { after_c }, "g"), ["d", "e", "f", "g"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_a_damaged_leader_epoch_does_not_run_again_whatever_is_left_of_the_next() {
    let source = Source::new().await;
    let (mut batches, after_f) = (source.damaged(), source.after_f);
    source.crash_with(&batches);
    // A ledger that an earlier release has made has no trail.
    source.assert_held_from(Position::new(after_f.leader_epoch, after_f.offset)).await;

    // A batch of the order log may end before its trail does.
    source.assert_held_from(Position { offset: 3, ..after_f }).await;

    batches[3] = keep_only(1)(batches[3].clone());
    source.write(&batches);
    source.assert_held_from(after_f).await;

    batches.remove(3);
    source.crash_with(&batches);
    source.assert_held_from(after_f).await;

    // The batch was the last that was read, and was no landmark.
    batches[2] = sealed(set(CODEC_AT, CLEANED)(batches[2].clone()));
    source.write(&batches);
    source.assert_held_from(Position::new(after_f.leader_epoch, 3)).await;
}

/// It looks like a lost tail that a producer has sent again, but the source is synced.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_batches_do_not_run_again_though_all_of_them_claim_a_later_leader_epoch() {
    let source = Source::new().await;
    let (mut batches, after_f) = (source.damaged(), source.after_f);
    batches[3][FORMAT_AT - 1] = batches[4][FORMAT_AT - 1];
    source.crash_with(&batches);
    let mut held = Vec::new();
    // A ledger that an earlier release has made has no trail.
    for at in [after_f, Position::new(after_f.leader_epoch, after_f.offset)] {
        let node = source.ledger.start().await;
        node.follow(0, at);
        node.assert_held_by_a_leader_epoch();
        held.push((node, at));
    }

    source.crash_with(&source.healthy);
    for (node, mut at) in held {
        assert_eq!(node.values_until(&mut at, "g"), ["g"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_they_run_again_in_a_source_that_may_lose_its_tail() {
    let mut source = Source::new().await;
    source.ledger.config.allow_event_loss_on_power_cut = true;
    let mut batches = source.damaged();
    batches[3][FORMAT_AT - 1] = batches[4][FORMAT_AT - 1];
    source.crash_with(&batches);
    source.assert_held_from(source.after_f).await;
}

/// The reader has long trusted its connection when it hears what its sibling has read elsewhere.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_is_overtaken_does_not_go_back_for_a_batch_with_a_damaged_leader_epoch() {
    let source = Source::new().await;
    let mut batches = source.damaged();
    source.crash_with(&batches);
    batches[1][HEADER_BYTES + 6] = b'!';
    source.write(&batches);
    let node = source.ledger.following().await;
    node.values_until(&mut { START }, "a");
    node.wait_for_alert("source_damaged");

    node.follow(0, source.after_f);
    let is_held =
        async || node.source_alerts().iter().any(|it| it.message.contains("leader epoch"));
    super::retention::eventually("the partition is held by the leader epoch", is_held).await;
    node.assert_nothing_read();
}
