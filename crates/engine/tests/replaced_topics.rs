//! Batches that are cut with an old source topic, and run after it has been replaced.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
use ledgerline_engine::{
    Checkpoint, ChunkBuilder, Decision, Epoch, Input, LaneId, Layout, LogCommand, NodeId, Output,
    Partition, Position, Proposal, Replacement, Replica, Setup, ShardId, StreamTopic, Ticket,
};
use ledgerline_protocol::batch::{Batch, Header};
use ledgerline_protocol::boundary::Boundary;

const PARTITION: Partition = Partition { stream: StreamId(0), index: 0 };
const AFTER_THE_BATCH: Position = Position { leader_epoch: 3, offset: 501 };

#[derive(serde::Deserialize)]
struct Note;

impl Event for Note {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

/// Where a replica of configuration 1, which has a new source, follows that from after this batch,
/// and whether it takes the batch's decision.
fn after_a_batch_cut_in(configuration: u32) -> (Option<Position>, bool) {
    let application = Application::builder("desk", 1).stream::<Note>("notes", 1).build().unwrap();
    let layout = Layout::new(&application, 1, 1, 1);
    let old = Position { offset: 500, ..AFTER_THE_BATCH };
    let mut checkpoint = Checkpoint::genesis(&layout, [(PARTITION, old)]);
    let (topic, (origins, read_to)) = (StreamTopic::Source(StreamId(0)), Default::default());
    checkpoint.replace_topic(&layout, &Replacement { topic, after: 0, origins, read_to });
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
    let header = Header {
        configuration,
        lane: LaneId(0),
        epoch: Epoch(1),
        follows: 0,
        leading_replica: 0,
        boundary: Boundary::None,
        time: LedgerTime::START,
    };
    let mut chunk = ChunkBuilder::default();
    chunk.push(500, Some(b"null"));
    let runs = [vec![chunk.finish(PARTITION, old, AFTER_THE_BATCH)]];
    let decision = Decision::SkipInput { partition: PARTITION, offsets: 0..9, leader_epoch: 3 };
    let proposals = [Proposal { ticket: Ticket::FIRST, decision }];
    let (batch, _) = Batch::encode(1, header, &runs, &[], &proposals, &Default::default());

    let keys = ledgerline_engine::RestoredKeys::new(&checkpoint, &setup.layout, setup.node.shard);
    let mut replica = Replica::resume(setup, &checkpoint, keys, Duration::ZERO);
    let log = Input::Log { lane: LaneId(0), records: vec![(0, batch)], at_end: true };
    replica.handle(log, Duration::ZERO);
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

#[test]
fn a_late_batch_of_the_old_topic_skips_nothing_of_the_new_one() {
    assert_eq!(after_a_batch_cut_in(0), (Some(Position::START), false));
    assert_eq!(after_a_batch_cut_in(1), (Some(AFTER_THE_BATCH), true));
}
