//! The check of `chaos` passes a correct history, and catches every fault that is planted in one.

use std::fs;
use std::time::Duration;

use clap::ValueEnum;
use ledgerline_trials::Stream;
use ledgerline_trials::chaos::{
    Export, Fate, Fault, Key, Keyed, KeyedCopy, Operation, Partition, Read, Record, Reply, Seen,
    Sent, Sources, Step, Verdict, check, interleave, schedule,
};
use ledgerline_trials::model::{Answer, Event, Model, Outcome, SerialPosition};
use ledgerline_trials::verify::{Promise, Snapshot, Violation};
use serde_json::json;
use tempfile::TempDir;

const PARTITION: (Stream, u32) = (Stream::Transfers, 0);
const WALLETS: &str = "id,currency,balance\n1,USD,100\n2,USD,0\n";

/// A correct ledger's history. Epoch *e* happens in second *e*.
struct Story {
    record: Record,
    partition: Partition,
    /// Where requests with a key are published.
    posted: Partition,
    sources: Sources,
    model: Model,
    epoch: u64,
    /// The starting tables, which are also a snapshot of epoch 0.
    tables: TempDir,
}

fn transfer(id: &str) -> Event {
    let event = json!({"id": id, "time": 0, "from": 1, "to": 2, "amount": 10, "currency": "USD"});
    Event::parse(PARTITION.0, event.to_string().as_bytes()).unwrap()
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

impl Story {
    /// `a` and `b` go through Kafka, a read follows, `c` and `d` are a batch over HTTP, and `e`
    /// goes through Kafka.
    fn correct() -> Story {
        let tables = TempDir::new().unwrap();
        fs::write(tables.path().join("wallets.csv"), WALLETS).unwrap();
        fs::write(tables.path().join("snapshot.json"), r#"{"epoch":0}"#).unwrap();
        let export =
            Export { span: ms(0)..ms(1), snapshot: Snapshot::open(tables.path()).unwrap() };
        let mut story = Story {
            record: Record { exports: vec![export], ..Record::default() },
            partition: Partition { name: PARTITION, inputs: Vec::new(), results: Vec::new() },
            posted: Partition {
                name: (PARTITION.0, Partition::POSTED),
                inputs: Vec::new(),
                results: Vec::new(),
            },
            sources: Sources::Whole,
            model: Model::load(tables.path()).unwrap(),
            epoch: 0,
            tables,
        };
        story.produce("a");
        story.produce("b");
        story.read();
        story.post(&["c", "d"]);
        story.produce("e");
        story
    }

    /// Then Kafka loses `e`, which has its result, and `lost`, which has none. `f` gets `e`'s offset.
    fn with_lost_tail() -> Story {
        let mut story = Story { sources: Sources::MayLoseTails, ..Story::correct() };
        story.send("lost", Fate::Acknowledged { partition: 0, offset: 5 });
        story.partition.inputs.pop();
        story.produce("f");
        story
    }

    /// Then the source loses all that it holds, with `unread`, which an operator skips. `f` follows.
    fn with_skipped_input() -> Story {
        let mut story = Story::correct();
        story.send("unread", Fate::Acknowledged { partition: 0, offset: 5 });
        story.partition.inputs.push((5, Some(transfer("unread"))));
        story.epoch += 1;
        story.run("f", 0);
        story.send("f", Fate::Acknowledged { partition: 0, offset: 6 });
        story.record.skipped.push((PARTITION, story.partition.inputs.remove(5)));
        let inputs = story.partition.inputs.drain(..5).collect();
        story.record.deleted.push(Partition { name: PARTITION, inputs, results: Vec::new() });
        story
    }

    /// Then the results topic is replaced, by a command that gives up the first two results.
    fn with_replaced_results() -> Story {
        let mut story = Story::correct();
        let results = story.partition.results.drain(..2).collect();
        story.partition.results.iter_mut().for_each(|result| result.0 -= 2);
        story.record.deleted.push(Partition { name: PARTITION, inputs: Vec::new(), results });
        story
    }

    /// Then the source is replaced, and `f` gets its first offset.
    fn with_replaced_source() -> Story {
        let mut story = Story::correct();
        let inputs = std::mem::take(&mut story.partition.inputs);
        story.record.deleted.push(Partition { name: PARTITION, inputs, results: Vec::new() });
        story.produce("f");
        story
    }

    /// Then `g` and `h` are sent under one key: twice in vain, and twice with an answer. So is `x`,
    /// which is refused.
    fn with_hedged_request() -> Story {
        let mut story = Story::correct();
        let results = story.publish(&["g", "h"]);
        let replies = [
            Reply::Unknown,
            results.clone(),
            Reply::Refused,
            results,
            Reply::KeyReused,
            Reply::Unknown,
        ];
        let copy = |(body, reply)| KeyedCopy { body, span: story.now(0)..story.now(500), reply };
        let copies = [0, 0, 0, 0, 1, 1].into_iter().zip(replies).map(copy).collect();
        let bodies = vec![vec![transfer("g"), transfer("h")], vec![transfer("x")]];
        story.record.keyed.push(Keyed { key: "key".into(), bodies, copies });
        story
    }

    /// Runs a posted request in a new epoch, and returns its answer.
    fn publish(&mut self, ids: &[&str]) -> Reply {
        self.epoch += 1;
        let mut lines = String::new();
        for (position, id) in ids.iter().enumerate() {
            let mut result = json!({"epoch": self.epoch, "position": position, "id": id});
            let (status, name, value) = match self.model.apply(&transfer(id)) {
                Outcome::Applied { balance } => ("applied", "balance", json!(balance)),
                Outcome::Rejected(reason) => ("rejected", "reason", json!(reason.name())),
            };
            (result["status"], result[name]) = (json!(status), value);
            let (offset, line) = (self.posted.inputs.len() as u64, format!("{result}\n"));
            self.posted.inputs.push((offset, Some(transfer(id))));
            self.posted.results.push((offset, Answer::parse(line.as_bytes()).unwrap()));
            lines += &line;
        }
        Reply::Results(lines.into())
    }

    fn reply(&mut self, copy: usize) -> &mut Reply {
        &mut self.record.keyed[0].copies[copy].reply
    }

    fn now(&self, plus_ms: u64) -> Duration {
        ms(self.epoch * 1000 + plus_ms)
    }

    fn send(&mut self, id: &str, fate: Fate) {
        self.record.sent.push(Sent { event: transfer(id), at: self.now(0), fate });
    }

    /// Adds an event to the source and its result to the results, unseen by any client.
    fn run(&mut self, id: &str, position: u64) -> Answer {
        let (event, Partition { inputs, results, .. }) = (transfer(id), &mut self.partition);
        let (offset, place) = (inputs.len() as u64, SerialPosition { epoch: self.epoch, position });
        let answer = Answer {
            offset: Some(offset),
            place,
            id: Some(event.id),
            outcome: self.model.apply(&event),
        };
        inputs.push((offset, Some(event)));
        results.push((results.len() as u64, answer));
        answer
    }

    fn produce(&mut self, id: &str) {
        self.epoch += 1;
        let (offset, answer) = (self.partition.results.len() as u64, self.run(id, 0));
        self.send(id, Fate::Acknowledged { partition: 0, offset: answer.offset.unwrap() });
        self.record.seen.push(Seen { partition: PARTITION, offset, answer, at: self.now(500) });
    }

    fn post(&mut self, ids: &[&str]) {
        self.epoch += 1;
        for (line, id) in ids.iter().enumerate() {
            let answer = self.run(id, line as u64);
            self.send(id, Fate::Answered { answer, at: self.now(500), line });
        }
    }

    fn read(&mut self) {
        self.epoch += 1;
        let keys = [Key::Wallet(1), Key::Wallet(2), Key::Entry("b".into()), Key::Entry("c".into())];
        let rows = keys.map(|key| (key.clone(), key.row_in(&self.model))).into();
        let place = SerialPosition { epoch: self.epoch, position: 0 };
        self.record.reads.push(Read { span: self.now(0)..self.now(500), place, rows });
    }

    /// Runs an event again in a new epoch, though nobody sent it again.
    fn repeat(&mut self, id: &str) {
        self.epoch += 1;
        self.run(id, 0);
    }

    /// Takes the last event and its result from the topics.
    fn forget_last(&mut self) {
        self.partition.inputs.pop();
        self.partition.results.pop();
    }

    fn check(&self) -> anyhow::Result<Verdict> {
        let model = Model::load(self.tables.path())?;
        check(&self.record, &[self.partition.clone(), self.posted.clone()], self.sources, model)
    }
}

type Plant = (&'static str, fn(&mut Story));

fn assert_caught(story: fn() -> Story, promise: Promise, plants: &[Plant]) {
    for (name, plant) in plants {
        let mut story = story();
        plant(&mut story);
        let error = story.check().err().unwrap_or_else(|| panic!("missed: {name}"));
        let broken = error.downcast_ref::<Violation>().map(|violation| violation.promise);
        assert_eq!(broken, Some(promise), "{name}: {error:#}");
    }
}

#[test]
fn a_correct_history_passes_whatever_became_of_attempts_in_doubt() {
    let mut story = Story::correct();
    story.send("never", Fate::Unknown);
    story.send("refused", Fate::Refused);
    story.send("a", Fate::Unknown);
    story.repeat("a");
    let Verdict { serial, reads, in_doubt, .. } = story.check().unwrap();
    assert_eq!(
        (serial.events, serial.rejected, serial.snapshots, reads, in_doubt),
        (6, 1, 1, 1, 2)
    );
}

#[test]
fn a_result_that_was_seen_and_then_lost_or_changed_is_caught() {
    let plants: [Plant; 4] = [
        ("a consumer's is lost with its input", Story::forget_last),
        ("a consumer's moves to a later epoch", |story| {
            story.partition.results[4].1.place.epoch += 1;
        }),
        ("an HTTP client's is lost", |story| {
            story.post(&["g"]);
            story.forget_last();
        }),
        ("an HTTP client's had another balance", |story| {
            let Fate::Answered { answer, .. } = &mut story.record.sent[2].fate else { panic!() };
            answer.outcome = Outcome::Applied { balance: 1 };
        }),
    ];
    assert_caught(Story::correct, Promise::Durable, &plants);
}

#[test]
fn an_event_that_ran_without_being_sent_so_is_caught() {
    let plants: [Plant; 3] = [
        ("one post reaches the source twice", |story| story.repeat("c")),
        ("a refused one takes effect", |story| {
            story.send("refused", Fate::Refused);
            story.repeat("refused");
        }),
        ("one is altered on its way", |story| story.record.sent[2].event.time_ms += 1),
    ];
    assert_caught(Story::correct, Promise::AppliedOnce, &plants);
}

#[test]
fn copies_of_a_request_that_are_not_answered_alike_are_caught() {
    let Verdict { serial, repeated_answers, keys_reused, .. } =
        Story::with_hedged_request().check().unwrap();
    assert_eq!((serial.events, repeated_answers, keys_reused), (7, 1, 1));
    let plants: [Plant; 6] = [
        ("a copy's answer has other bytes", |story| {
            let Reply::Results(lines) = story.reply(3) else { panic!() };
            *lines = [b" ", &lines[..]].concat().into();
        }),
        ("a forgotten key runs again", |story| *story.reply(3) = story.publish(&["g", "h"])),
        ("another body runs and is answered", |story| *story.reply(4) = story.publish(&["x"])),
        ("another body gets the first one's answer", |story| {
            *story.reply(4) = story.reply(1).clone()
        }),
        ("a true copy is taken for another body", |story| *story.reply(3) = Reply::KeyReused),
        ("a key expires within its window", |story| *story.reply(3) = Reply::Expired),
    ];
    assert_caught(Story::with_hedged_request, Promise::SameAnswer, &plants);
}

#[test]
fn a_request_with_a_key_must_be_in_the_topic_of_posted_events_once() {
    let plants: [Plant; 4] = [
        ("a copy whose answer was lost runs again", |story| drop(story.publish(&["g", "h"]))),
        ("its last line runs again", |story| drop(story.publish(&["h"]))),
        ("another body runs in silence", |story| drop(story.publish(&["x"]))),
        ("it runs twice and is never answered", |story| {
            (*story.reply(1), *story.reply(3)) = (Reply::Unknown, Reply::Unknown);
            story.publish(&["g", "h"]);
        }),
    ];
    assert_caught(Story::with_hedged_request, Promise::AppliedOnce, &plants);
    let lost: Plant = ("its last line is missing", |story| {
        story.posted.inputs.pop();
        story.posted.results.pop();
    });
    assert_caught(Story::with_hedged_request, Promise::Durable, &[lost]);
    let repeated: Plant = ("a record is published twice", |story| {
        story.posted.inputs.push((2, story.posted.inputs[1].1));
        story.posted.results.push((2, story.posted.results[1].1));
    });
    assert_caught(Story::with_hedged_request, Promise::SerialOrder, &[repeated]);
}

#[test]
fn a_request_that_runs_after_a_read_that_followed_its_expiry_is_caught() {
    fn expired() -> Story {
        let mut story = Story::correct();
        let copy = |span, reply| KeyedCopy { body: 0, span, reply };
        let first = copy(story.now(0)..story.now(500), Reply::Unknown);
        story.epoch += 130;
        let copies = vec![first, copy(story.now(0)..story.now(500), Reply::Expired)];
        let bodies = vec![vec![transfer("g")]];
        story.record.keyed.push(Keyed { key: "key".into(), bodies, copies });
        story
    }
    let mut story = expired();
    story.publish(&["g"]);
    story.read();
    story.check().unwrap();
    let late: Plant = ("it runs after the read", |story| {
        story.read();
        story.publish(&["g"]);
    });
    assert_caught(expired, Promise::RealTimeOrder, &[late]);
}

#[test]
fn a_source_that_is_synced_may_lose_nothing() {
    let whole: Plant = ("a result outlives its input", |story| story.sources = Sources::Whole);
    assert_caught(Story::with_lost_tail, Promise::OneResultEach, &[whole]);
    let lost: Plant = ("an acknowledged event vanishes", |story| {
        story.send("lost", Fate::Acknowledged { partition: 0, offset: 5 });
    });
    assert_caught(Story::correct, Promise::NothingLost, &[lost]);
}

#[test]
fn a_lost_tail_excuses_only_what_kafka_lost() {
    let Verdict { serial, lost_by_kafka, outlived_source, .. } =
        Story::with_lost_tail().check().unwrap();
    assert_eq!((serial.events, lost_by_kafka, outlived_source), (6, 2, 1));
    let plants: [Plant; 4] = [
        ("the record at a reused offset is skipped", |story| {
            story.record.seen.pop();
            story.partition.results.pop();
        }),
        ("the last record has no result", |story| {
            story.partition.inputs.push((5, Some(transfer("g"))));
        }),
        ("a record in the middle has none", |story| {
            story.record.sent.remove(3);
            story.partition.results.remove(3);
        }),
        ("a result is of an event that nobody sent", |story| {
            story.repeat("invented");
            story.partition.inputs.pop();
        }),
    ];
    assert_caught(Story::with_lost_tail, Promise::OneResultEach, &plants);
    let twice: Plant = ("a lost event is ordered twice", |story| {
        story.repeat("e");
        story.partition.inputs.pop();
    });
    assert_caught(Story::with_lost_tail, Promise::AppliedOnce, &[twice]);
}

#[test]
fn an_operator_excuses_only_what_a_command_gave_up() {
    assert_eq!(Story::with_skipped_input().check().unwrap().skipped, 1);
    let unnamed: Plant = ("a lost record was not named", |story| story.record.skipped.clear());
    assert_caught(Story::with_skipped_input, Promise::NothingLost, &[unnamed]);
    let plants: [Plant; 2] = [
        ("the record before the gap has no result", |story| {
            story.record.seen.pop();
            story.partition.results.remove(4);
        }),
        ("a skipped record runs", |story| {
            story.repeat("unread");
            story.partition.inputs.pop();
        }),
    ];
    assert_caught(Story::with_skipped_input, Promise::OneResultEach, &plants);

    Story::with_replaced_results().check().unwrap();
    let plants: [Plant; 2] = [
        ("one more result is not published again", |story| _ = story.partition.results.remove(0)),
        ("the last is not", |story| {
            story.record.seen.pop();
            story.partition.results.pop();
        }),
    ];
    assert_caught(Story::with_replaced_results, Promise::OneResultEach, &plants);

    Story::with_replaced_source().check().unwrap();
    let passed_over: Plant = ("the new source is read from the old offset", |story| {
        story.record.seen.pop();
        story.partition.results.pop();
    });
    assert_caught(Story::with_replaced_source, Promise::OneResultEach, &[passed_over]);
}

#[test]
fn events_out_of_their_input_order_are_caught() {
    let plants: [Plant; 2] = [
        ("a partition goes back", |story| {
            story.run("g", 0);
        }),
        ("a batch's lines are swapped", |story| {
            story.record.sent.swap(2, 3);
            for (index, sent) in story.record.sent[2..4].iter_mut().enumerate() {
                let Fate::Answered { line, .. } = &mut sent.fate else { panic!() };
                *line = index;
            }
        }),
    ];
    assert_caught(Story::correct, Promise::SerialOrder, &plants);
}

#[test]
fn results_reads_and_snapshots_that_the_serial_run_lacks_are_caught() {
    let reads: [Plant; 4] = [
        ("half a transfer", |story| story.record.reads[0].rows[1].1["balance"] = json!(10)),
        ("a row is missing", |story| story.record.reads[0].rows[2].1 = json!(null)),
        ("it lacks an event before its place", |story| {
            story.record.reads[0].place = SerialPosition { epoch: 4, position: 1 };
            story.record.reads[0].span.end = ms(4_500);
        }),
        ("one after the last event is stale", |story| {
            story.read();
            story.record.reads[1].rows = story.record.reads[0].rows.clone();
        }),
    ];
    assert_caught(Story::correct, Promise::Reads, &reads);
    let result: Plant = ("an event is applied to stale rows", |story| {
        story.model = Model::load(story.tables.path()).unwrap();
        story.produce("g");
    });
    assert_caught(Story::correct, Promise::SerialResults, &[result]);
    let snapshot: Plant = ("a snapshot lacks its epoch's event", |story| {
        fs::write(story.tables.path().join("snapshot.json"), r#"{"epoch":1}"#).unwrap();
        let snapshot = Snapshot::open(story.tables.path()).unwrap();
        story.record.exports = vec![Export { span: ms(0)..ms(1_500), snapshot }];
    });
    assert_caught(Story::correct, Promise::Snapshots, &[snapshot]);
}

#[test]
fn an_order_that_contradicts_the_clock_is_caught() {
    let plants: [Plant; 6] = [
        ("a read is older than an HTTP result", |story| {
            story.record.reads[0].span = ms(4_600)..ms(4_700);
        }),
        ("a read is older than a consumer's result", |story| {
            story.record.seen[2].at = ms(2_900);
            story.record.sent.iter_mut().for_each(|sent| sent.at = ms(1));
        }),
        ("a read is older than another", |story| {
            story.read();
            story.record.reads[1].span = ms(2_800)..ms(2_900);
            story.record.sent.iter_mut().for_each(|sent| sent.at = ms(1));
        }),
        ("an event goes before a result", |story| story.record.sent[0].at = ms(2_600)),
        ("an event goes before a read", |story| story.record.sent[1].at = ms(3_600)),
        ("a snapshot is older than its call", |story| {
            story.record.exports[0].span = ms(1_600)..ms(1_700);
        }),
    ];
    assert_caught(Story::correct, Promise::RealTimeOrder, &plants);
}

#[test]
fn a_seed_repeats_its_schedule_and_one_deck_deals_every_fault() {
    let all = Fault::value_variants();
    let rounds = schedule(1, all, all.len());
    assert_eq!(rounds, schedule(1, all, all.len()));
    assert_ne!(rounds, schedule(2, all, all.len()));
    assert!(all.iter().all(|fault| rounds.iter().any(|round| round.faults[0] == *fault)));
}

#[test]
fn operations_fall_among_the_rounds_and_leave_their_schedule_alone() {
    let (rounds, all) = (schedule(1, Fault::value_variants(), 50), Operation::value_variants());
    let steps = interleave(1, rounds.clone(), all);
    assert_ne!(steps, interleave(2, rounds.clone(), all));
    let (kept, added): (Vec<_>, Vec<_>) =
        steps.into_iter().partition(|it| matches!(it, Step::Round(_)));
    assert_eq!(kept, Vec::from_iter(rounds.into_iter().map(Step::Round)));
    assert_eq!(added.len(), all.len());
}
