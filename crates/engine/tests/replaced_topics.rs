//! Batches that are cut with an old source topic, and run after it has been replaced or restored.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
use ledgerline_engine::{Input, LogCommand, Output, Replica, Setup};
use ledgerline_protocol::batch::{Batch, Header, Run, Sections};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{
    Checkpoint, Chunk, ChunkBuilder, Decision, Epoch, LaneId, Layout, NodeId, Partition, Position,
    Proposal, Replacement, Settings, ShardId, StreamTopic, Ticket,
};

const PARTITION: Partition = Partition::of_source(StreamId(0), 0);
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
        settings: Settings { epochs_in_flight: 8, ..Default::default() },
        spill: Default::default(),
        filter: Default::default(),
        issuer: Default::default(),
    };
    let keys = ledgerline_engine::RestoredKeys::new(&checkpoint, &setup.layout, setup.node.shard);
    Replica::resume(setup, &checkpoint, keys, Duration::ZERO)
}

fn at(leader_epoch: i32, offset: i64, trail: &[(i32, i64, u32)]) -> Position {
    Position { trail: trail.iter().copied().collect(), ..Position::new(leader_epoch, offset) }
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
        format: Default::default(),
        configuration,
        lane: LaneId(0),
        epoch: Epoch(1),
        follows: 0,
        leading_replica: 0,
        boundary: Boundary::None,
        time: LedgerTime::START,
    };
    let (batch, _) = Batch::encode(
        1,
        header,
        Sections { runs: &[vec![chunk]], proposals, ..Sections::default() },
    );
    Input::Log { lane: LaneId(0), records: vec![(0, batch)], at_end: true }
}

/// Where a replica follows the source from after this input, and whether it takes a decision.
fn after(replica: &mut Replica, input: Input) -> (Option<Position>, bool) {
    replica.handle(input, Duration::ZERO);
    let (mut follows, mut has_decided) = (None, false);
    while let Some(output) = replica.poll(Duration::ZERO) {
        match output {
            Output::Log(LogCommand::Follow { from, .. } | LogCommand::Rewind { from, .. }) => {
                follows = Some(from)
            }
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

/// A replica that leads its lane, with an order log that takes its batches only when told to.
struct Leading {
    replica: Replica,
    now: Duration,
    appended: Vec<Bytes>,
    follows: Option<Position>,
    /// A reader that is ahead goes back only for a `Rewind`.
    rewinds_to: Option<Position>,
}

impl Leading {
    /// It has read these chunks, and then finds a sibling's batch in the log.
    fn after(read: Vec<Chunk>, ordered: Chunk) -> Leading {
        let saved = ordered.from;
        let replica = replica(|layout| Checkpoint::genesis(layout, [(PARTITION, saved)]));
        let (now, appended, follows, rewinds_to) = Default::default();
        let mut it = Leading { replica, now, appended, follows, rewinds_to };
        read.into_iter().for_each(|chunk| it.handle(Input::Source(chunk)));
        // A batch that is there at the start would have to run before the next is cut.
        it.replica.handle(Input::Log { lane: LaneId(0), records: Vec::new(), at_end: true }, now);
        it.handle(log(1, ordered, &[]));
        it
    }

    fn handle(&mut self, input: Input) {
        self.replica.handle(input, self.now);
        self.poll();
        self.now += Duration::from_secs(1);
        self.poll();
    }

    fn poll(&mut self) {
        while let Some(output) = self.replica.poll(self.now) {
            match output {
                Output::Log(LogCommand::Follow { from, .. }) => self.follows = Some(from),
                Output::Log(LogCommand::Rewind { from, .. }) => {
                    (self.follows, self.rewinds_to) = (Some(from), Some(from));
                }
                Output::Log(LogCommand::Append { batch, .. })
                    if !self.appended.contains(&batch) =>
                {
                    self.appended.push(batch);
                }
                _ => {}
            }
        }
    }

    fn runs(&self) -> Vec<Run> {
        self.appended.iter().flat_map(|it| Batch::decode(1, it).unwrap().unwrap().runs).collect()
    }

    fn events(&self) -> u32 {
        self.runs().iter().map(|run| run.count).sum()
    }
}

/// A batch that compaction has thinned is no landmark, and the sibling has read it before that.
#[test]
fn a_reader_whose_trail_differs_from_the_logs_orders_no_record_twice() {
    let (saved, thinned) = (at(0, 5, &[(0, 0, 10)]), at(1, 7, &[(0, 0, 10)]));
    let whole = at(1, 9, &[(0, 0, 10), (1, 7, 13), (1, 8, 14)]);
    let last = at(1, 10, &[(0, 0, 10), (1, 7, 13), (1, 9, 15)]);
    let ordered = chunk(saved, at(1, 6, &[(0, 0, 10), (1, 5, 12)]));
    let mut it = Leading::after(vec![chunk(saved, thinned)], ordered);
    it.handle(Input::Source(chunk(thinned, whole)));
    it.handle(Input::Source(chunk(whole, last)));
    assert_eq!(it.appended.len(), 3);
    let (records, _) = ((1..).zip(it.appended[..2].to_vec()).collect(), it.follows.take());
    it.handle(Input::Log { lane: LaneId(0), records, at_end: true });
    if let Some(from) = it.follows {
        it.handle(Input::Source(chunk(from, Position { trail: from.trail, ..last })));
    }
    assert_eq!(it.events(), 4);
}

#[test]
fn a_run_names_the_first_landmark_of_a_leader_epoch_that_an_earlier_run_began_without_one() {
    let (saved, thinned) = (at(0, 5, &[(0, 0, 10)]), at(1, 7, &[(0, 0, 10)]));
    let whole = at(1, 9, &[(0, 0, 10), (1, 7, 13), (1, 8, 14)]);
    let it =
        Leading::after(vec![chunk(saved, thinned), chunk(thinned, whole)], chunk(saved, thinned));
    assert_eq!(it.runs()[0].to.trail[..], whole.trail[1..]);
}

/// The batch at offset 5 takes two chunks, which may come before or after the sibling's batch.
#[test]
fn a_batch_that_a_sibling_has_ordered_is_not_ordered_again_from_a_copy_with_a_later_leader_epoch() {
    let (saved, ordered) = (at(0, 5, &[(0, 0, 10)]), at(0, 9, &[(0, 0, 10), (0, 5, 11)]));
    let damaged = |offset| at(1, offset, &[(0, 0, 10), (1, 5, 11)]);
    for read_first in 0..=2 {
        let mut read = vec![chunk(saved, damaged(7)), chunk(damaged(7), damaged(10))];
        let late = read.split_off(read_first);
        let mut it = Leading::after(read, chunk(saved, ordered));
        late.into_iter().for_each(|chunk| it.handle(Input::Source(chunk)));
        assert_eq!((it.events(), it.rewinds_to), (0, Some(ordered)));
        it.handle(Input::Source(chunk(ordered, damaged(10))));
        assert_eq!(it.events(), 1);
    }
}

/// The sibling has also ordered the next batch. Positions of an earlier release have no trail.
#[test]
fn records_that_a_sibling_has_ordered_are_not_ordered_again_under_a_later_leader_epoch() {
    for landmarks in [0, 2] {
        let at = |epoch, offset, newest| at(epoch, offset, &[(0, 0, 10), newest][..landmarks]);
        let (saved, ordered) = (at(0, 5, (0, 4, 10)), at(0, 12, (0, 9, 12)));
        let damaged = |offset| at(1, offset, (1, 5, 11));
        for read_first in 0..=2 {
            let mut read = vec![chunk(saved, damaged(7)), chunk(damaged(7), damaged(9))];
            let late = read.split_off(read_first);
            let mut it = Leading::after(read, chunk(saved, ordered));
            late.into_iter().for_each(|chunk| it.handle(Input::Source(chunk)));
            assert_eq!((it.events(), it.rewinds_to), (0, Some(ordered)));
            it.handle(Input::Source(chunk(ordered, damaged(13))));
            assert_eq!(it.events(), 1);
        }
    }
}

/// It is the sibling that has read offset 5 from the damaged copy. Offset 6 sorts before that.
#[test]
fn a_record_that_sorts_before_a_siblings_damaged_batch_is_not_passed_over() {
    let (saved, ordered) = (at(0, 5, &[]), at(1, 6, &[(1, 5, 11)]));
    let before = at(0, 7, &[(0, 5, 11), (0, 6, 12)]);
    let [next, last] = [8, 9].map(|offset| at(1, offset, &[(0, 5, 11), (1, 7, 13)]));
    for read_first in 0..=3 {
        let mut read = vec![chunk(saved, before), chunk(before, next), chunk(next, last)];
        let late = read.split_off(read_first);
        let mut it = Leading::after(read, chunk(saved, ordered));
        late.into_iter().for_each(|chunk| it.handle(Input::Source(chunk)));
        assert_eq!((it.events(), it.rewinds_to), (0, Some(ordered)));
        it.handle(Input::Source(chunk(ordered, last)));
        assert_eq!(it.events(), 3);
    }
}
