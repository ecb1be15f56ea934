//! Batches that no stock producer writes, and batches that a disk has damaged.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use ledgerline_kafka::{BatchWriter, Compression, TopicPartition};

use super::*;

const START: Position = Position::START;
pub const HEADER_BYTES: usize = 61;
const ZSTD: u8 = 4;
const OFFSET_AT: usize = 7;
pub const FORMAT_AT: usize = 16;
pub const CODEC_AT: usize = 22;
const LAST_OFFSET_DELTA_AT: usize = 26;
const COUNT_AT: usize = 60;

pub fn plain(values: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut writer = BatchWriter::default();
    values.iter().for_each(|value| writer.push(None, Some(value.as_ref()), &[]));
    writer.finish(None, Compression::None).into()
}

/// Makes the length and the checksum match.
pub fn sealed(mut batch: Vec<u8>) -> Vec<u8> {
    let length = batch.len() as u32 - 12;
    batch[8..12].copy_from_slice(&length.to_be_bytes());
    let checksum = crc_fast::crc32_iscsi(&batch[21..]);
    batch[17..21].copy_from_slice(&checksum.to_be_bytes());
    batch
}

fn compressed(mut batch: Vec<u8>) -> Vec<u8> {
    let records = batch.split_off(HEADER_BYTES);
    batch[CODEC_AT] = ZSTD;
    sealed([batch, zstd::encode_all(&records[..], 1).unwrap()].concat())
}

/// The record at `index` claims a wrong size. Brokers do not check that in a compressed batch.
fn with_fault(values: &[impl AsRef<[u8]>], index: usize) -> Vec<u8> {
    let mut batch = plain(values);
    batch[plain(&values[..index]).len()] ^= 2;
    compressed(batch)
}

impl Ledger {
    async fn append(&self, batch: Vec<u8>) {
        let partition = TopicPartition::new(self.source(), 0);
        let connection = self.client.connect_to_leader(&partition).await.unwrap();
        connection.produce_one(&partition, batch.into()).await.unwrap();
    }

    /// Appends `a b | c d e | f g`, and returns a way to rewrite the middle batch on disk.
    async fn three_batches(&self) -> impl Fn(&dyn Fn(Vec<u8>) -> Vec<u8>) + use<> {
        let batches = [plain(&["a", "b"]), plain(&["c", "d", "e"]), plain(&["f", "g"])];
        for batch in &batches {
            self.append(batch.clone()).await;
        }
        let path = first_segment(&self.kafka, self.source());
        let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        let (at, mut stored) = (batches[0].len() as u64, batches[1].clone());
        file.read_exact_at(&mut stored, at).unwrap();
        move |change| file.write_all_at(&change(stored.clone()), at).unwrap()
    }

    pub async fn following(&self) -> Node {
        let node = self.start().await;
        node.catch_up();
        node.follow(0, START);
        node
    }
}

pub fn set(at: usize, byte: u8) -> impl Fn(Vec<u8>) -> Vec<u8> {
    move |mut batch| {
        batch[at] = byte;
        batch
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_before_a_fault_arrive_and_the_rest_are_unreadable_wherever_reading_begins() {
    let ledger = Ledger::new().await;
    ledger.append(plain(&["a"])).await;
    ledger.append(with_fault(&["b", "c", "d", "e"], 2)).await;
    // A key's length in five bytes, of which Java drops the upper bits and so reads 0.
    let odd_key = b"\x16\0\0\0\x80\x80\x80\x80\x10\x02f\0";
    ledger.append(sealed([&plain(&["f"])[..HEADER_BYTES], odd_key].concat())).await;
    ledger.append(plain(&["g"])).await;
    let expected = ["a", "b", "c", UNREADABLE, UNREADABLE, "f", "g"];
    for offset in 0..expected.len() {
        let (node, mut at) = (ledger.start().await, Position::new(0, offset as i64));
        node.follow(0, at);
        assert_eq!(node.values_until(&mut at, "g"), expected[offset..]);
        assert_eq!(node.source_alerts(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_after_giant_records_lies_at_the_same_offset_for_a_reader_that_begins_behind_them()
{
    let ledger = Ledger::new().await;
    let (giant, large) = ("x".repeat(40 << 20), "y".repeat(900_000));
    let values: Vec<_> = [&*giant].into_iter().chain([&*large; 40]).chain(["z"; 3]).collect();
    ledger.append(with_fault(&values, 42)).await;
    ledger.append(plain(&["last"])).await;
    let expected = [&values[..42], &[UNREADABLE, UNREADABLE, "last"]].concat();
    for offset in [0, 30, 43] {
        let (node, mut at) = (ledger.start().await, Position::new(0, offset));
        node.follow(0, at);
        let events = node.events_until(&mut at, "last");
        let expected = (0..).zip(&expected).map(|(at, value)| (at, (at > 0).then_some(*value)));
        assert!(events.iter().map(|it| (it.0, it.1.as_deref())).eq(expected.skip(offset as usize)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_batch_holds_only_its_partition_and_is_read_once_it_is_whole_again() {
    let ledger = Ledger::new().await;
    let rewrite = ledger.three_batches().await;
    rewrite(&set(HEADER_BYTES + 6, b'!'));
    let (node, mut at) = (ledger.following().await, START);
    assert_eq!(node.values_until(&mut at, "b"), ["a", "b"]);
    assert_says(node.wait_for_alert("source_damaged"), &["checksum", "--offsets 2..5`"]);
    node.follow(1, START);
    ledger.send(1, &["elsewhere"]);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);

    rewrite(&|batch| batch);
    assert_eq!(node.values_until(&mut at, "g"), ["c", "d", "e", "f", "g"]);
}

async fn holds_and_skips_only_the_middle_batch(kind: &str, damage: &dyn Fn(Vec<u8>) -> Vec<u8>) {
    let ledger = Ledger::new().await;
    ledger.three_batches().await(damage);
    let (node, mut at) = (ledger.following().await, START);
    assert_eq!(node.values_until(&mut at, "b"), ["a", "b"]);
    assert_says(node.wait_for_alert(kind), &["--offsets 2..5`"]);
    node.log.handle(LogCommand::Decided(skip(2..5)));
    assert_eq!(node.values_until(&mut at, "g"), ["f", "g"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn skipping_a_damaged_batch_gives_up_only_its_offsets_whatever_its_header_claims() {
    for (at, byte) in [(LAST_OFFSET_DELTA_AT, 4), (LAST_OFFSET_DELTA_AT, 0), (COUNT_AT, 9)] {
        holds_and_skips_only_the_middle_batch("source_damaged", &set(at, byte)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_that_no_checksum_covers_hides_no_good_record() {
    let leader_epoch_at = FORMAT_AT - 1;
    holds_and_skips_only_the_middle_batch("source_damaged", &set(leader_epoch_at, 7)).await;
    // It would be read under the epoch before it, and then once more from a healthy copy.
    holds_and_skips_only_the_middle_batch("source_damaged", &set(leader_epoch_at - 3, 0x80)).await;

    let ledger = Ledger::new().await;
    let rewrite = ledger.three_batches().await;
    rewrite(&set(OFFSET_AT, 4));
    let (node, mut at) = (ledger.following().await, START);
    node.wait_for_alert("source_damaged");
    rewrite(&|batch| batch);
    assert_eq!(node.values_until(&mut at, "g"), ["a", "b", "c", "d", "e", "f", "g"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_leader_epoch_that_some_leader_has_had_neither_drops_nor_repeats_a_record() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let path = first_segment(&ledger.kafka, ledger.source());
    let file = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    let restart = || (ledger.kafka.kill_broker(0), ledger.kafka.restart());
    let mut places = Vec::new();
    for values in [&["a"][..], &["b", "c", "d"], &["e"]] {
        restart();
        for value in values {
            places.push(path.metadata().unwrap().len() + FORMAT_AT as u64 - 1);
            ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
        }
    }
    let epoch_of = |offset: usize| {
        let mut epoch = [0];
        file.read_exact_at(&mut epoch, places[offset]).map(|()| epoch[0]).unwrap()
    };
    let set_epoch = |offset: usize, epoch| file.write_all_at(&[epoch], places[offset]).unwrap();
    let all = ["a", "b", "c", "d", "e"];

    // Too low, too high, and as low as that of the batch before it.
    for (offset, wrong) in [(2, epoch_of(0)), (2, epoch_of(4)), (1, epoch_of(0))] {
        let right = epoch_of(offset);
        set_epoch(offset, wrong);
        let (node, mut at) = (ledger.following().await, START);
        assert_eq!(node.values_until(&mut at, all[offset - 1]), all[..offset]);
        let offsets = format!("--offsets {offset}..{}`", offset + 1);
        assert_says(node.wait_for_alert("source_damaged"), &["leader epoch", &offsets]);
        set_epoch(offset, right);
        assert_eq!(node.values_until(&mut at, "e"), all[offset..]);
    }

    // After a crash the broker takes the epochs from the damaged log, and so has the same error.
    let (right, mut at) = (epoch_of(2), Position::new(epoch_of(1).into(), 2));
    set_epoch(2, epoch_of(0));
    restart();
    let node = ledger.start().await;
    node.catch_up();
    node.follow(0, at);
    assert_says(node.wait_for_alert("source_damaged"), &["leader epoch"]);
    node.assert_nothing_read();
    set_epoch(2, right);
    restart();
    assert_eq!(node.values_until(&mut at, "e"), all[2..]);
}

/// A broker that has crashed takes such a batch for the start of an epoch. A reader that did so too
/// would pass over the batches after it, also in a healthy copy of the log.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_epoch_that_is_too_high_drops_nothing_though_the_broker_believes_it() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let path = first_segment(&ledger.kafka, ledger.source());
    let file = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    send("a");
    let (place, mut right) = (path.metadata().unwrap().len() + FORMAT_AT as u64 - 1, [0]);
    for value in ["b", "c", "d"] {
        send(value);
    }
    file.read_exact_at(&mut right, place).unwrap();
    let restart_with = |epoch| {
        ledger.kafka.kill_broker(0);
        file.write_all_at(&[epoch], place).unwrap();
        std::fs::remove_file(path.with_file_name("leader-epoch-checkpoint")).unwrap();
        ledger.kafka.restart();
    };

    restart_with(right[0] + 1);
    let (node, mut at) = (ledger.following().await, START);
    assert_says(node.wait_for_alert("source_damaged"), &["leader epoch", "--offsets 1..2`"]);
    restart_with(right[0]);
    send("e");
    assert_eq!(node.values_until(&mut at, "e"), ["a", "b", "c", "d", "e"]);
}

/// No batch follows that could show the epoch to be wrong.
#[tokio::test(flavor = "multi_thread")]
async fn a_last_batch_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let path = first_segment(&ledger.kafka, ledger.source());
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    send("a");
    let place = path.metadata().unwrap().len() + FORMAT_AT as u64 - 1;
    send("b");
    let mut at = START;
    ledger.following().await.values_until(&mut at, "b");

    ledger.kafka.kill_broker(0);
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&[at.leader_epoch as u8 + 1], place).unwrap();
    std::fs::remove_file(path.with_file_name("leader-epoch-checkpoint")).unwrap();
    ledger.kafka.restart();
    send("c");
    let node = ledger.start().await;
    let mut ordered = at;
    node.follow(0, at);
    assert_eq!(node.values_until(&mut at, "c"), ["c"]);

    // This reader has not heard that its sibling ordered the batch, and goes back when it does.
    let (node, mut at) = (ledger.following().await, START);
    node.values_until(&mut at, "c");
    node.log.handle(LogCommand::Rewind { partition: partition(0), from: ordered });
    assert_eq!(node.values_until(&mut ordered, "c"), ["c"]);
}

/// The broker then says that the reader's leader epoch has ended before that batch.
#[tokio::test(flavor = "multi_thread")]
async fn a_last_batch_but_one_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let path = first_segment(&ledger.kafka, ledger.source());
    let file = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    let send = |value| {
        let place = path.metadata().unwrap().len() + FORMAT_AT as u64 - 1;
        ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
        place
    };
    let [_, place, _] = ["a", "b", "c"].map(send);
    let (mut at, mut later) = (START, [0]);
    ledger.following().await.values_until(&mut at, "c");
    let restart_with = |epoch| {
        ledger.kafka.kill_broker(0);
        file.write_all_at(&[epoch], place).unwrap();
        std::fs::remove_file(path.with_file_name("leader-epoch-checkpoint")).unwrap();
        ledger.kafka.restart();
    };
    let right = at.leader_epoch as u8;
    restart_with(right);
    file.read_exact_at(&mut later, send("d")).unwrap();

    restart_with(later[0]);
    let node = ledger.start().await;
    node.follow(0, at);
    assert_says(node.wait_for_alert("source_damaged"), &["offset 2", "leader epoch"]);
    restart_with(right);
    assert_eq!(node.values_until(&mut at, "d"), ["d"]);
}

/// With the first two offsets, the batch seems to hold its records at other offsets. With the
/// others, the broker passes over it.
#[tokio::test(flavor = "multi_thread")]
async fn a_base_offset_that_is_too_low_neither_shifts_records_nor_passes_for_a_gap() {
    for base_offset in [4, 3, 2, 0] {
        let ledger = Ledger::new().await;
        let first = plain(&["0", "1", "2", "3", "4"]);
        for batch in [first.clone(), plain(&["c", "d", "e"]), plain(&["f"])] {
            ledger.append(batch).await;
        }
        let path = first_segment(&ledger.kafka, ledger.source());
        let file = std::fs::File::options().write(true).open(path).unwrap();
        let set_offset = |to| file.write_all_at(&[to], (first.len() + OFFSET_AT) as u64).unwrap();
        set_offset(base_offset);
        let (node, mut at) = (ledger.following().await, START);
        assert_eq!(node.values_until(&mut at, "4").len(), 5);
        assert_says(node.wait_for_alert("source_damaged"), &["--offsets 5..8`"]);
        set_offset(5);
        assert_eq!(node.values_until(&mut at, "f"), ["c", "d", "e", "f"]);
    }
}

/// The skip leaves a position whose leader epoch ended before its offset, as after a lost tail.
#[tokio::test(flavor = "multi_thread")]
async fn skipped_events_never_run_though_a_later_leader_wrote_them_and_they_become_readable() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.send(0, &["a"]);
    let path = first_segment(&ledger.kafka, ledger.source());
    let value_at = path.metadata().unwrap().len() + HEADER_BYTES as u64 + 6;
    ledger.kafka.kill_broker(0);
    ledger.kafka.restart();
    ledger.send(0, &["b"]);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"!", value_at).unwrap();

    let (node, mut at) = (ledger.following().await, START);
    node.values_until(&mut at, "a");
    node.wait_for_alert("source_damaged");
    let obstacle = ledger.client.obstacle(&TopicPartition::new(ledger.source(), 0), 1).await;
    let ledgerline_kafka::Obstacle { offsets, leader_epoch, .. } = obstacle.unwrap().unwrap();
    let decision = Decision::SkipInput { partition: partition(0), offsets, leader_epoch };
    node.log.handle(LogCommand::Decided(decision.clone()));
    at = node.wait_for(|it| if let Input::Source(it) = it { Some(it.span().end) } else { None });
    drop(node);

    file.write_all_at(b"b", value_at).unwrap();
    ledger.created.as_mut().unwrap().1.lanes[0].decisions.push(decision);
    let restarted = ledger.start().await;
    restarted.follow(0, at);
    ledger.send(0, &["b, sent again"]);
    assert_eq!(restarted.values_until(&mut at, "b, sent again"), ["b, sent again"]);
    assert_eq!(restarted.source_alerts(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_in_an_unknown_codec_or_format_is_held_and_never_called_malformed() {
    let unknown_codec = |batch| sealed(set(CODEC_AT, 5)(batch));
    holds_and_skips_only_the_middle_batch("source_unsupported", &unknown_codec).await;
    holds_and_skips_only_the_middle_batch("source_unsupported", &set(FORMAT_AT, 3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_too_large_to_fetch_holds_only_its_partition_until_it_is_skipped() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.append(plain(&["a"])).await;
    // A broker takes such a batch only with limits far above its defaults.
    ledger.kafka.kill_broker(0);
    let mut huge = set(OFFSET_AT, 1)(plain(&["x".repeat(257 << 20)]));
    huge[12..16].fill(0);
    let path = first_segment(&ledger.kafka, ledger.source());
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&huge, file.metadata().unwrap().len()).unwrap();
    ledger.kafka.restart();
    ledger.send(0, &["b"]);

    let (node, mut at) = (ledger.following().await, START);
    node.values_until(&mut at, "a");
    node.follow(1, START);
    assert_says(node.wait_for_alert("source_unsupported"), &["256 MiB", "--offsets 1..2`"]);
    ledger.send(1, &["elsewhere"]);
    node.values_until(&mut { START }, "elsewhere");
    let (partition, offsets, leader_epoch) = (partition(0), 1..2, 0);
    node.log.handle(LogCommand::Decided(Decision::SkipInput { partition, offsets, leader_epoch }));
    assert_eq!(node.values_until(&mut at, "b"), ["b"]);
}

/// Rewrites a batch of three records as compaction would if it kept only the one at `delta`.
pub fn keep_only(delta: u8) -> impl Fn(Vec<u8>) -> Vec<u8> {
    move |stored| {
        // One record takes the room of the three.
        let mut record = plain(&["c".repeat(17)]).split_off(HEADER_BYTES);
        record[3] = 2 * delta;
        sealed(set(COUNT_AT, 1)([&stored[..HEADER_BYTES], &record].concat()))
    }
}

impl Node {
    /// Waits until the partition is held by exactly these offsets, and returns the offsets of the
    /// records that came before.
    fn offsets_until_gap(&self, at: &mut Position, gap: Range<i64>) -> Vec<i64> {
        let mut offsets = Vec::new();
        while at.offset < gap.start {
            let chunk =
                self.wait_for(|it| if let Input::Source(it) = it { Some(it) } else { None });
            assert_eq!(chunk.span().start, *at);
            *at = chunk.span().end;
            offsets.extend(chunk.records().map(|(offset, _)| offset));
        }
        assert_eq!(at.offset, gap.start, "the reader went past {gap:?}");
        assert_says(self.wait_for_alert("source_gap"), &[&format!("--offsets {gap:?}`")]);
        assert!(!self.inputs.try_iter().any(|it| matches!(it, Ok(Input::Source(_)))));
        offsets
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_gap_in_a_batch_holds_its_partition_through_restarts_until_a_decision_names_it() {
    let mut ledger = Ledger::new().await;
    ledger.three_batches().await(&keep_only(1));
    let (node, mut at) = (ledger.following().await, START);
    assert_eq!(node.offsets_until_gap(&mut at, 2..3), [0, 1]);
    node.follow(1, START);
    ledger.send(1, &["elsewhere"]);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);
    node.log.handle(LogCommand::Decided(skip(2..3)));
    assert_eq!(node.offsets_until_gap(&mut at, 4..5), [3]);

    ledger.created.as_mut().unwrap().1.lanes[0].decisions.push(skip(2..3));
    let (restarted, mut at) = (ledger.following().await, START);
    assert_eq!(restarted.offsets_until_gap(&mut at, 4..5), [0, 1, 3]);
    restarted.log.handle(LogCommand::Decided(skip(4..5)));
    assert_eq!(restarted.values_until(&mut at, "g"), ["f", "g"]);
}

/// Nothing before the batch shows that its offset is out of place, so the broker just hides it.
#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_offset_at_a_segments_start_holds_its_partition_whether_or_not_records_follow() {
    let ledger = Ledger::new().await;
    let quick_roll = [("segment.ms".to_owned(), "1".to_owned())];
    ledger.client.alter_topic(ledger.source(), &quick_roll).await.unwrap();
    let (mut start, folder) = (0, first_segment(&ledger.kafka, ledger.source()));
    let segment = loop {
        ledger.append(plain(&["a", "b"])).await;
        match folder.with_file_name(format!("{start:020}.log")) {
            segment if start >= 4 && segment.exists() => break segment,
            _ => start += 2,
        }
    };
    let file = std::fs::File::options().write(true).open(segment).unwrap();
    file.write_all_at(&0_i64.to_be_bytes(), 0).unwrap();
    ledger.following().await.offsets_until_gap(&mut { START }, start..start + 2);

    ledger.append(plain(&["last"])).await;
    let (node, mut at) = (ledger.following().await, START);
    node.offsets_until_gap(&mut at, start..start + 2);
    file.write_all_at(&start.to_be_bytes(), 0).unwrap();
    assert_eq!(node.values_until(&mut at, "last"), ["a", "b", "last"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn gaps_from_before_the_ledgers_start_hold_nothing_and_later_ones_among_them_do() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    ledger.create_topic(ledger.source(), 2, &retention::SAFE_SOURCE).await;
    let rewrite = ledger.three_batches().await;
    rewrite(&keep_only(1));
    ledger.create().await.unwrap();
    let node = ledger.following().await;
    let offsets: Vec<_> = node.events_until(&mut { START }, "g").iter().map(|it| it.0).collect();
    assert_eq!((offsets, node.source_alerts()), (vec![0, 1, 3, 5, 6], vec![]));

    rewrite(&keep_only(2));
    ledger.following().await.offsets_until_gap(&mut { START }, 2..4);
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_from_an_export_refuses_a_gap_that_it_lacks_unless_told_to_skip_what_is_lost() {
    let ledger = Ledger::new().await;
    ledger.three_batches().await(&keep_only(0));
    let Ledger { config, application, .. } = &ledger;
    let store = ledger.checkpoint_store();
    let prepared = kafka::prepare(config, (application, &ledger.layout), &store).await.unwrap();
    let start_at = async |start, offset| {
        let topic = ledger.source().to_owned();
        let topic_id = prepared.identity.topic_ids[&topic].clone();
        let partitions = [(0, Position::new(0, offset))].into();
        let positions =
            ledgerline_tables::TopicPositions { topic, topic_id, partitions, is_trimmed: true };
        let exported = [("notes".to_owned(), positions)].into();
        prepared.starts_at(config, application, Some(start), &exported, &store).await
    };
    let refusal = start_at(kafka::Start::Export, 2).await.unwrap_err();
    assert_says(refusal, &["3..5", "export-skipping-lost"]);
    start_at(kafka::Start::Export, 5).await.unwrap();
    start_at(kafka::Start::ExportSkippingLost, 2).await.unwrap();
    let node = ledger.following().await;
    assert_eq!(node.events_until(&mut { START }, "g").len(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_has_another_name_than_in_the_export_goes_on_in_its_topic() {
    let ledger = Ledger::new().await;
    ledger.producer(&[]).send(0, &["applied", "waiting"]);
    let Ledger { config, application, .. } = &ledger;
    let store = ledger.checkpoint_store();
    let prepared = kafka::prepare(config, (application, &ledger.layout), &store).await.unwrap();
    let start_in = async |topic_id: &str| {
        let positions = ledgerline_tables::TopicPositions {
            topic: ledger.source().to_owned(),
            topic_id: topic_id.into(),
            partitions: [(0, Position::new(0, 1))].into(),
            is_trimmed: true,
        };
        let exported = [("former".to_owned(), positions)].into();
        prepared.starts_at(config, application, Some(kafka::Start::Export), &exported, &store).await
    };
    let starts = start_in(&prepared.identity.topic_ids[ledger.source()]).await.unwrap();
    assert_eq!(starts[0].1.offset, 1);
    assert_says(start_in("that of a mirror's original").await.unwrap_err(), &["is not the one"]);
}
