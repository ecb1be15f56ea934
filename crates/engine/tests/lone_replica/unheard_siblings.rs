//! Which produced batches a leading replica takes out of a sibling's batch that did not count.

use ledgerline_protocol::topics::{Produced, TopicsSection};
use ledgerline_protocol::{Message, Pedigree, StreamRoute, Ticket};

use super::*;

const LANE: LaneId = LaneId(0);
const SIBLING: NodeId = NodeId { shard: ShardId(0), replica: 1 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    Unheard,
    Heard,
    UsesRegistry,
    CutLongAgo,
    ReadInAReplay,
    ReadBeforeAStall,
    ReadAfterAStall,
    OfItsOwnGateway,
}

/// How many produced batches the replica appends, after it has won an epoch against two copies of one.
fn adopted(case: Case) -> usize {
    let mut bench = Bench::new(1, &[], |setup| {
        let route = StreamRoute::from_source(StreamId(0), "touches");
        let routes = vec![StreamRoute { uses_registry: case == Case::UsesRegistry, ..route }];
        setup.layout = Layout { routes, ..Layout::new(&setup.application, 1, 2, 1) };
    });
    bench.now += Duration::from_secs(1);
    if case == Case::Heard {
        let build = ledgerline_engine::Issuer::default().build;
        let pedigree = Pedigree { build, since: Epoch(0) };
        bench.give(Input::Peer(SIBLING, pedigree, Message::Appending(LANE, Epoch(0))));
    }
    let time = LedgerTime(if case == Case::CutLongAgo { 60_000 } else { 0 });
    let header = Header { epoch: Epoch(1), ..Header::default() };
    let (winner, _) = Batch::encode(1, Header { time, ..header }, Sections::default());
    let node = NodeId { replica: (case != Case::OfItsOwnGateway).into(), ..SIBLING };
    let copy = Produced { ticket: Ticket { node, number: 0 }, ..bursts::produced(0) };
    let topics = TopicsSection { history: 0, shift: 0, produced: vec![copy], room: None };
    let sections = Sections { topics: Some(&topics), ..Sections::default() };
    let (loser, _) = Batch::encode(1, Header { leading_replica: 1, ..header }, sections);

    let mut records = vec![(0, winner), (1, loser.clone()), (2, loser)];
    if case != Case::ReadInAReplay {
        bench.give(Input::Log { lane: LANE, records: vec![records.remove(0)], at_end: true });
    }
    if case == Case::ReadAfterAStall {
        bench.now += Duration::from_secs(2);
    }
    bench.logged = 3;
    bench.replica.handle(Input::Log { lane: LANE, records, at_end: true }, bench.now);
    bench.now += Duration::from_millis(if case == Case::ReadBeforeAStall { 2_000 } else { 100 });
    // Any input has it do what is due.
    bench.give(Input::Produce(Vec::new()));
    let batches = bench.appended.iter().map(|record| Batch::decode(1, record).unwrap().unwrap());
    batches.map(|batch| batch.produced().len()).sum()
}

#[test]
fn a_leading_replica_orders_what_only_an_unheard_sibling_was_sent() {
    assert_eq!(adopted(Case::Unheard), 1);
}

#[test]
fn a_skipped_batch_is_left_alone_if_it_may_be_withdrawn_lacks_its_schemas_or_is_not_needed() {
    use Case::*;
    let stale = [CutLongAgo, ReadInAReplay, ReadBeforeAStall, ReadAfterAStall];
    for case in stale.into_iter().chain([Heard, UsesRegistry, OfItsOwnGateway]) {
        assert_eq!(adopted(case), 0, "{case:?}");
    }
}
