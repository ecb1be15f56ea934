//! Batches that are cut with an old source topic, and run after it has been replaced or restored.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
use ledgerline_engine::{
    Checkpoint, Chunk, ChunkBuilder, Decision, Epoch, Input, LaneId, Layout, LogCommand, NodeId,
    Output, Partition, Position, Proposal, Replacement, Replica, Setup, ShardId, StreamTopic,
    Ticket,
};
use ledgerline_protocol::batch::{Batch, Header};
use ledgerline_protocol::boundary::Boundary;

const PARTITION: Partition = Partition { stream: StreamId(0), index: 0 };
const AFTER_THE_BATCH: Position = Position::new(3, 501);

#[derive(serde::Deserialize)]
struct Note;

impl Event for Note {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

/// A replica of configuration 1.
fn replica(prepare: impl FnOnce(&Layout) -> Checkpoint) -> Replica {
    let application = Application::builder("desk", 1).stream::<Note>("notes", 1).build().unwrap();
    let layout = Layout::new(&application, 1, 1, 1);
    let checkpoint = prepare(&layout);
    let setup = Setup {
        application: Arc::new(application),
        ledger: 1,
        configuration: 1,
        layout,
        node: NodeId { shard: ShardId(0), replica: 0 },
        settings: Default::default(),
        spill: Default::default(),
        threads: Default::default(),
        filter: Default::default(),
    };
    let keys = ledgerline_engine::RestoredKeys::new(&checkpoint, &setup.layout, setup.node.shard);
    Replica::resume(setup, &checkpoint, keys, Duration::ZERO)
}

/// A chunk with a record at each offset.
fn chunk(from: Position, to: Position) -> Chunk {
    let mut chunk = ChunkBuilder::default();
    (from.offset..to.offset).for_each(|offset| chunk.push(offset, Some(b"null")));
    chunk.finish(PARTITION, from, to)
}

/// The order log with its first batch.
fn log(configuration: u32, chunk: Chunk, proposals: &[Proposal]) -> Input {
    let header = Header {
        configuration,
        lane: LaneId(0),
        epoch: Epoch(1),
        follows: 0,
        leading_replica: 0,
        boundary: Boundary::None,
        time: LedgerTime::START,
    };
    let (batch, _) = Batch::encode(1, header, &[vec![chunk]], &[], proposals, &Default::default());
    Input::Log { lane: LaneId(0), records: vec![(0, batch)], at_end: true }
}

/// Where a replica follows the source from after this input, and whether it takes a decision.
fn after(replica: &mut Replica, input: Input) -> (Option<Position>, bool) {
    replica.handle(input, Duration::ZERO);
    let (mut follows, mut has_decided) = (None, false);
    while let Some(output) = replica.poll(Duration::ZERO) {
        match output {
            Output::Log(LogCommand::Follow { from, .. }) => follows = Some(from),
            Output::Log(LogCommand::Decided(_)) => has_decided = true,
            _ => {}
        }
    }
    (follows, has_decided)
}

/// The replica's configuration has a new source.
fn after_a_batch_cut_in(configuration: u32) -> (Option<Position>, bool) {
    let old = Position { offset: 500, ..AFTER_THE_BATCH };
    let mut replica = replica(|layout| {
        let mut checkpoint = Checkpoint::genesis(layout, [(PARTITION, old)]);
        let (topic, (origins, read_to)) = (StreamTopic::Source(StreamId(0)), Default::default());
        checkpoint.replace_topic(layout, &Replacement { topic, after: 0, origins, read_to });
        checkpoint
    });
    let decision = Decision::SkipInput { partition: PARTITION, offsets: 0..9, leader_epoch: 3 };
    let proposals = [Proposal { ticket: Ticket::FIRST, decision }];
    after(&mut replica, log(configuration, chunk(old, AFTER_THE_BATCH), &proposals))
}

#[test]
fn a_late_batch_of_the_old_topic_skips_nothing_of_the_new_one() {
    assert_eq!(after_a_batch_cut_in(0), (Some(Position::START), false));
    assert_eq!(after_a_batch_cut_in(1), (Some(AFTER_THE_BATCH), true));
}

#[test]
fn the_order_log_carries_a_positions_trail_and_a_reader_of_another_log_is_called_back() {
    let at = |leader_epoch, offset, trail: &[_]| Position {
        trail: trail.iter().copied().collect(),
        ..Position::new(leader_epoch, offset)
    };
    let saved = at(0, 5, &[(0, 0, 10), (0, 4, 11)]);
    let ordered = at(1, 7, &[(0, 0, 10), (1, 5, 12), (1, 6, 13)]);
    let restored = at(1, 9, &[(0, 0, 10), (1, 5, 99)]);
    for is_read_first in [false, true] {
        let mut replica = replica(|layout| Checkpoint::genesis(layout, [(PARTITION, saved)]));
        let mut inputs =
            [log(1, chunk(saved, ordered), &[]), Input::Source(chunk(saved, restored))];
        if is_read_first {
            inputs.reverse();
        }
        let last = inputs.map(|input| after(&mut replica, input).0)[1].expect("it is called back");
        assert_eq!((last, &last.trail[..]), (ordered, &ordered.trail[..]));
    }
}
