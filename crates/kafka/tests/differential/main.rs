//! Our batch reader against Java's, on random batches that bend the format's rules.
//!
//! A real broker decides which of them can be in a log. Those must be read exactly as a real Java
//! consumer reads them. The others, which an older broker or a compaction might leave, are compared
//! with the consumer's decoder. For a long run, set `LEDGERLINE_FUZZ_BATCHES` and `LEDGERLINE_FUZZ_SEED`.

mod codecs;
#[path = "../forgery/mod.rs"]
mod forgery;
mod records;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::ops::ControlFlow::{Break, Continue};
use std::process::{Child, ChildStdout, Stdio};
use std::time::Duration;

use ledgerline_kafka::*;
use ledgerline_local::{Jars, TestCluster};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The oracle's classes move from release to release. Earlier brokers also store the formats of
/// Zstandard from before 1.0, for which docs/reference/outside-kafka.md says that a batch is held.
const KAFKA: &str = "4.4-unmended";
const TOPIC: &str = "odd";
const FAULT: &str = "fault";

/// Random choices, and the names of the oddities that they led to.
struct Dice {
    random: StdRng,
    oddities: Vec<&'static str>,
}

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end.max(1))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn noise(&mut self, most_bytes: usize) -> Vec<u8> {
        (0..=self.below(most_bytes)).map(|_| self.random.random()).collect()
    }

    /// True once in `times`.
    fn odd(&mut self, name: &'static str, times: usize) -> bool {
        let is_odd = self.below(times) == 0;
        self.oddities.extend(is_odd.then_some(name));
        is_odd
    }
}

struct Oracle {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Oracle {
    fn start(kafka: &TestCluster) -> Oracle {
        let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/differential/Oracle.java");
        let mut java = Jars::locate().unwrap().java_with_kafka_of(KAFKA).unwrap();
        java.args(["-Xmx512m", "-XX:+UseSerialGC", "-Dlog4j2.level=OFF", program]);
        java.args([&kafka.bootstrap(), TOPIC]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = java.spawn().unwrap();
        Oracle { answers: BufReader::new(process.stdout.take().unwrap()), process }
    }

    /// What the decoder reads, and what the consumer does.
    fn ask(&mut self, batch: &[u8], is_stored: bool) -> [Vec<String>; 2] {
        let question = [&(batch.len() as u32).to_be_bytes(), batch, &[is_stored.into()]].concat();
        self.process.stdin.as_ref().unwrap().write_all(&question).unwrap();
        [(); 2].map(|()| {
            let mut line = String::new();
            assert!(self.answers.read_line(&mut line).unwrap() > 0, "the oracle has stopped");
            line.split_whitespace().map(str::to_owned).collect()
        })
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn describe(record: &Record) -> String {
    let digest = |bytes: Option<&[u8]>| {
        bytes.map_or("null".into(), |it| format!("{}/{}", it.len(), crc_fast::crc32_iso_hdlc(it)))
    };
    let giant = record.skipped_value_bytes.map(|bytes| format!("giant{bytes}"));
    format!("{}:{}:{}", record.offset, digest(record.key), giant.unwrap_or(digest(record.value)))
}

/// Reads the batch at once, or else in random pieces, some of them on a node that has just started.
fn read(bytes: &[u8], scratch: &mut Scratch, mut dice: Option<&mut Dice>) -> Result<Vec<String>> {
    let batch = Batches::new(bytes).next().unwrap()?;
    let (mut records, mut from) = (Vec::new(), 0);
    loop {
        let (mut budget_bytes, mut count) = (u64::MAX, usize::MAX);
        if let Some(dice) = &mut dice {
            (budget_bytes, count) = (dice.pick(&[10, 3000, u64::MAX]), dice.pick(&[1, 2, 100]));
            if dice.below(4) == 0 {
                *scratch = Scratch::default();
            }
        }
        let ending = batch.read_within(scratch, from, &mut budget_bytes, |record| {
            records.push(describe(&record));
            (from, count) = (record.offset + 1, count - 1);
            if count == 0 { Break(()) } else { Continue(()) }
        })?;
        match ending {
            Ending::Paused
                if from < batch.end_offset() || batch.first_offset().is_none() && from == 0 => {}
            Ending::Paused | Ending::Complete => return Ok(records),
            Ending::Fault { offset, .. } => {
                assert!(offset <= from.max(batch.base_offset()), "a fault leaves offsets out");
                return Ok([records, vec![FAULT.into()]].concat());
            }
        }
    }
}

/// A broker, and a Java consumer of its one partition.
struct Rig {
    oracle: Oracle,
    client: Client,
    connection: Connection,
    _kafka: TestCluster,
}

impl Rig {
    async fn start() -> Rig {
        let kafka = TestCluster::builder().steady_broker().version(KAFKA).start();
        let client = Client::new([kafka.bootstrap()]);
        let topic =
            NewTopic { name: TOPIC.into(), partitions: 1, replicas: 1, settings: Vec::new() };
        client.create_topic(&topic).await.unwrap();
        client.offsets(TOPIC, OffsetOf::End).await.unwrap();
        let connection = client.connect_to_leader(&TopicPartition::new(TOPIC, 0)).await.unwrap();
        Rig { oracle: Oracle::start(&kafka), client, connection, _kafka: kafka }
    }

    /// The batch as the broker stored it, unless it refused it.
    async fn store(&mut self, batch: &[u8]) -> Option<Vec<u8>> {
        let partition = TopicPartition::new(TOPIC, 0);
        let offset = match self.connection.produce_one(&partition, batch.to_vec().into()).await {
            Ok(offset) => offset,
            // A batch that claims gigabytes can kill the broker, which would then refuse all others.
            Err(Error::Unreachable { .. }) => {
                *self = Rig::start().await;
                return None;
            }
            Err(error) => {
                let is_verdict =
                    !error.is_retriable() || error.code() == Some(ErrorCode::CorruptMessage);
                assert!(is_verdict, "the broker is unwell: {error}");
                return None;
            }
        };
        let (topic_id, from) =
            (self.client.metadata().topic(TOPIC).unwrap().id, Position::at(offset));
        let asked = FetchPartition { partition, topic_id, current_leader_epoch: -1, from };
        let limits =
            FetchLimits { wait: Duration::from_secs(60), partition_bytes: 1, total_bytes: 1 };
        match self.connection.fetch(&[asked], limits).await.unwrap().remove(0).unwrap() {
            FetchOutcome::Records(fetched) => Some(fetched.bytes.into()),
            FetchOutcome::Diverged(_) => unreachable!("no leader epoch was named"),
        }
    }
}

/// Numbers the records of a batch without gaps by counting them, as its broker did.
fn counted(bytes: &[u8], records: &[String]) -> Vec<String> {
    let batch = Batches::new(bytes).next().unwrap().unwrap();
    let span = (batch.end_offset() - batch.base_offset()) as u32;
    let is_dense = bytes[16] == 2 && bytes[57..61] == span.to_be_bytes();
    let renumber = |(offset, record): (i64, &String)| match record.split_once(':') {
        Some((_, fields)) if is_dense => format!("{offset}:{fields}"),
        _ => record.clone(),
    };
    (batch.base_offset()..).zip(records).map(renumber).collect()
}

/// Says what became of the batch, or how we differ from Java.
fn compare(
    (batch, is_stored): (&[u8], bool),
    oracle: &mut Oracle,
    scratch: &mut Scratch,
    dice: &mut Dice,
) -> Result<&'static str, String> {
    let [decoded, consumed] = oracle.ask(batch, is_stored);
    let ours = match read(batch, scratch, None) {
        // No broker writes an offset outside its batch, so no result could name it.
        Err(Error::Unsupported(why))
            if !is_stored
                && (why.contains("offset lies")
                    || decoded.last().is_some_and(|it| it == FAULT)) =>
        {
            return Ok("held");
        }
        ours => ours.map_err(|error| error.to_string())?,
    };
    if decoded == ["too-large"] {
        return Ok("beyond the oracle's heap");
    }
    let differ = |what, theirs: &[String]| {
        let same = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
        Err(format!(
            "after {same} records, we read {:?} and {what} {:?}",
            ours.get(same),
            theirs.get(same)
        ))
    };
    // A fault after the last offset has no offset to show at.
    let good =
        |records: &[String]| records.iter().filter(|it| *it != FAULT).cloned().collect::<Vec<_>>();
    let in_pieces = read(batch, scratch, Some(dice)).map_err(|error| error.to_string())?;
    if good(&in_pieces) != good(&ours) {
        return differ("in pieces", &in_pieces);
    } else if counted(batch, &decoded) != ours {
        return differ("Java's decoder", &counted(batch, &decoded));
    } else if decoded != ours {
        // The consumer drops some of these records, and we do not.
        let mut ours = ours.iter().map(|record| record.split_once(':').map(|it| it.1));
        let is_read = |it: &String| ours.any(|ours| ours == it.split_once(':').map(|it| it.1));
        return good(&consumed)
            .iter()
            .all(is_read)
            .then_some("misnumbered")
            .ok_or("a record is missing".into());
    } else if is_stored && good(&consumed) != good(&ours) {
        return differ("Java's consumer", &consumed);
    }
    Ok(if ours.last().is_some_and(|last| last == FAULT) { "faulty" } else { "whole" })
}

fn batch_of_one() -> Vec<u8> {
    let mut writer = BatchWriter::default();
    writer.push(None, None, &[]);
    writer.finish(None, Compression::None).into()
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

#[tokio::test(flavor = "multi_thread")]
async fn random_odd_batches_are_read_as_java_reads_them() {
    let (first_seed, batches) =
        (setting("LEDGERLINE_FUZZ_SEED", 0), setting("LEDGERLINE_FUZZ_BATCHES", 2000));
    let (mut rig, mut scratch) = (Rig::start().await, Scratch::default());
    let (mut outcomes, mut differences) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in first_seed..first_seed + batches {
        let dice = &mut Dice { random: StdRng::seed_from_u64(seed), oddities: Vec::new() };
        let (sent, stored) = if dice.odd("old format", 6) {
            (records::old_message(dice), None)
        } else {
            let batch = records::batch(dice);
            let stored = rig.store(&batch).await;
            (batch, stored)
        };
        let place = if stored.is_some() { "stored" } else { "not stored" };
        let batch = (stored.as_deref().unwrap_or(&sent), stored.is_some());
        match compare(batch, &mut rig.oracle, &mut scratch, dice) {
            Ok(outcome) => *outcomes.entry((place, outcome)).or_default() += 1,
            Err(difference) => {
                dice.oddities.sort_unstable();
                dice.oddities.dedup();
                differences
                    .push(format!("seed {seed}, {place}, {:?}: {difference}", dice.oddities));
            }
        }
    }
    println!("{outcomes:?}");
    let is_well = rig.store(&batch_of_one()).await.is_some();
    assert!(is_well, "the broker refuses even a plain batch, so its verdicts mean nothing");
    assert!(
        differences.is_empty(),
        "{} differences:\n{}",
        differences.len(),
        differences.join("\n")
    );
    for outcome in ["whole", "faulty", "misnumbered"].into_iter().filter(|_| batches >= 2000) {
        assert!(outcomes.contains_key(&("stored", outcome)), "no stored batch was {outcome}");
    }
}
