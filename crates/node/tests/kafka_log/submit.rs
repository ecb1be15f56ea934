//! Events posted over HTTP, on their way into a source.

use std::collections::BTreeMap;

use ledgerline_engine::NodeId;
use ledgerline_kafka::OffsetOf;
use ledgerline_node::log::{Submission, SubmitError};

use super::*;

fn ticket(number: u64) -> Ticket {
    Ticket { node: NodeId { shard: ShardId(0), replica: 0 }, number }
}

pub fn submission(first_ticket: u64, events: &[impl AsRef<str>]) -> Submission {
    let (mut body, mut ranges) = (String::new(), Vec::new());
    for event in events {
        ranges.push(body.len()..body.len() + event.as_ref().len());
        body += event.as_ref();
    }
    Submission { stream: STREAM, first_ticket: ticket(first_ticket), body: body.into(), ranges }
}

/// The ticket numbers of all that the source holds, by partition.
pub async fn tickets(ledger: &Ledger, node: &Node) -> BTreeMap<Partition, Vec<u64>> {
    let ends = ledger.client.offsets(ledger.source(), OffsetOf::End).await.unwrap();
    (0..2).for_each(|index| node.follow(index, Position::START));
    let mut tickets: BTreeMap<_, Vec<_>> = BTreeMap::new();
    while tickets.values().map(Vec::len).sum::<usize>() < ends.iter().sum::<i64>() as usize {
        let chunk = node.wait_for(|it| if let Input::Source(it) = it { Some(it) } else { None });
        let numbers = chunk.records().map(|(_, _, ticket)| ticket.unwrap().number);
        tickets.entry(chunk.partition()).or_default().extend(numbers);
    }
    tickets
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_larger_than_kafka_takes_at_once_stays_in_order_in_one_partition() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    let mut events = vec!["x".repeat(1000); 5000];
    events.extend([String::new(), "x".repeat(1 << 20)]);
    node.log.submit(submission(7, &events)).await.unwrap();
    let tickets: Vec<_> = tickets(&ledger, &node).await.into_values().collect();
    assert!(tickets == [Vec::from_iter(7..7 + 5002)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_too_large_for_the_topic_keeps_its_whole_batch_out() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    let refused = node.log.submit(submission(0, &["small", &"x".repeat(3 << 20)])).await;
    assert!(matches!(refused, Err(SubmitError::TooLarge(_))), "{refused:?}");
    assert!(tickets(&ledger, &node).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_and_killed_leaders_lose_no_accepted_event_and_add_none_twice() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(3)), 3).await;
    let node = ledger.start().await;
    let (mut next, mut outcomes) = (0, Vec::new());
    for fault in [TestCluster::pause_broker, TestCluster::kill_broker] {
        let state =
            async || ledger.client.topic(ledger.source()).await.unwrap().partitions.remove(0);
        let victim = state().await.leader.unwrap() as usize;
        let (first, kafka) = (next, ledger.kafka.clone());
        let clients = (0..16).map(|client| {
            let (node, kafka) = (&node, &kafka);
            async move {
                let mut outcomes = Vec::new();
                for number in (first + client..first + 1600).step_by(16) {
                    if number == first + 800 {
                        fault(kafka, victim);
                    }
                    outcomes.push((number, node.log.submit(submission(number, &["event"])).await));
                }
                outcomes
            }
        });
        outcomes.extend(futures::future::join_all(clients).await.concat());
        next += 1600;
        ledger.kafka.restart();
        while state().await.in_sync.len() < 3 {}
    }
    let mut found: Vec<_> = tickets(&ledger, &node).await.into_values().flatten().collect();
    found.sort_unstable();
    assert!(found.is_sorted_by(|a, b| a < b), "an event was added twice");
    let mut in_doubt = 0;
    for (number, outcome) in outcomes {
        match outcome {
            Ok(()) => assert!(found.binary_search(&number).is_ok(), "event {number} was lost"),
            Err(SubmitError::Unknown(_)) => in_doubt += 1,
            Err(error) => panic!("event {number} was refused: {error}"),
        }
    }
    assert!(in_doubt < 320, "{in_doubt} of {next} events are in doubt, not just those under way");
}
