//! Each stock client goes through the same stories.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use crate::librdkafka;
use crate::memory_ledger::{Mishap, PARTITIONS};
use crate::programs::{Running, go_clients, java_clients};
use crate::stage::{Stage, wait_until};

type Start<'a> = &'a dyn Fn(&[&str]) -> Running;

const GROUP: &str = "audit";

/// Every record of the source, as clients print them.
fn records(stage: &Stage) -> BTreeSet<String> {
    let of = |index| {
        let values = stage.ledger.values(index).into_iter().enumerate();
        values.map(move |(offset, value)| format!("{index} {offset} {value}"))
    };
    (0..PARTITIONS).flat_map(of).collect()
}

/// The ledger holds exactly what was acknowledged, at those offsets, and in each producer's order.
fn check_acknowledgements(stage: &Stage, lines: Vec<String>, count: usize) {
    let held = records(stage);
    assert_eq!(lines.iter().find(|line| !held.contains(*line)), None, "the ledger lacks this");
    assert_eq!((BTreeSet::from_iter(lines).len(), held.len()), (count, count));
    for index in 0..PARTITIONS {
        let mut newest = BTreeMap::new();
        for value in stage.ledger.values(index) {
            let label = value.split(':').next().unwrap().to_owned();
            assert!(
                newest.insert(label, value.clone()) < Some(value),
                "partition {index} is out of order"
            );
        }
    }
}

fn produces_in_every_codec_and_consumes_in_a_group_through_the_loss_of_its_coordinator(
    start: Start,
) {
    let stage = Stage::start();
    let address = stage.address();
    let mut acknowledged =
        start(&["produce", &address, "old-", "1000", "default", "gzip", "snappy", "lz4", "zstd"])
            .finish();
    check_acknowledgements(&stage, acknowledged.clone(), 5000);
    assert!(stage.ledger.state.lock().codecs.is_superset(&[1, 2, 3, 4].into()));
    stage.ledger.checkpoint();

    let consumers = [0; 2].map(|_| start(&["consume", &address, GROUP]));
    let seen = || BTreeSet::from_iter(consumers.iter().flat_map(Running::lines));
    let membership = || stage.ledger.state.lock().groups[GROUP].membership.clone();
    wait_until("both have partitions", || {
        consumers.iter().all(|it| it.lines().contains(&"assigned".into()))
    });
    wait_until("the old results are consumed", || seen().is_superset(&records(&stage)));

    stage.stop(stage.coordinator(GROUP));
    acknowledged.extend(start(&["produce", &stage.address(), "new-", "1000", "default"]).finish());
    check_acknowledgements(&stage, acknowledged, 6000);
    wait_until("the new results are consumed", || seen().is_superset(&records(&stage)));
    assert_eq!(seen().len(), 6000 + ["assigned"].len());
    let committed = || {
        stage.ledger.state.lock().groups[GROUP].offsets.values().map(|it| it.offset).sum::<i64>()
    };
    wait_until("their offsets are committed", || committed() == 6000);
    wait_until("each has gone on under the new coordinator", || {
        let has_new = |it: &Running| it.lines().iter().any(|line| line.contains(" new-"));
        consumers.iter().all(has_new) && membership().members.len() == 2
    });
    consumers.into_iter().for_each(|consumer| _ = consumer.end());
    wait_until("they have left", || membership().members.is_empty());
}

/// The first batch of all is refused while its successors are in flight, which is how librdkafka
/// loses it with Kafka. Later ones are too, which is how it comes to write some twice.
fn writes_each_record_once_and_in_order_through_mishaps(start: Start) {
    let stage = Stage::start();
    let mishaps = [0, 1, 2, 9, 15, 22].map(|batch| (batch, Mishap::Overtaken));
    stage.ledger.state.lock().mishaps.extend(mishaps.into_iter().chain([(12, Mishap::InDoubt)]));
    let producer = start(&["produce", &stage.address(), "", "20000", "default"]);
    // A client that is starved of CPU sends few, large batches.
    let are_over = || stage.ledger.state.lock().mishaps.is_empty();
    wait_until("the mishaps are over", || are_over() || producer.lines().len() == 20_000);
    stage.stop(1);
    let (mut lines, mut count) = (producer.finish(), 20_000);
    // Further producers meet the mishaps that it has left.
    loop {
        check_acknowledgements(&stage, lines.clone(), count);
        if are_over() {
            return;
        }
        let label = format!("{count}-");
        lines.extend(start(&["produce", &stage.address(), &label, "1000", "default"]).finish());
        count += 1000;
    }
}

fn go(client: &'static str, story: fn(Start)) {
    if let Some(program) = go_clients() {
        story(&|arguments| Running::process(Command::new(program).arg(client).args(arguments)));
    }
}

mod produces_and_consumes {
    use super::produces_in_every_codec_and_consumes_in_a_group_through_the_loss_of_its_coordinator as story;

    #[test]
    fn java() {
        story(&super::java_clients);
    }

    #[test]
    fn librdkafka() {
        story(&|arguments| super::librdkafka::start(false, arguments));
    }

    #[test]
    fn franz_go() {
        super::go("franz-go", story);
    }

    #[test]
    fn sarama() {
        super::go("sarama", story);
    }
}

mod writes_each_record_once {
    use super::writes_each_record_once_and_in_order_through_mishaps as story;

    #[test]
    fn java() {
        story(&super::java_clients);
    }

    #[test]
    fn idempotent_librdkafka() {
        story(&|arguments| super::librdkafka::start(true, arguments));
    }

    #[test]
    fn franz_go() {
        super::go("franz-go", story);
    }
}
