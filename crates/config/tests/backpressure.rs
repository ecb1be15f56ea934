//! One replica whose checkpoint store is out, with its log and store in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_config::{Budget, Config};
use ledgerline_engine::{Input, LogCommand, MeshCommand, Output, Replica, Setup};
use ledgerline_protocol::batch::{Batch, Header};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{
    Checkpoint, ChunkBuilder, Epoch, Inquiry, LaneId, Layout, Message, NodeId, Partition, Position,
    Post, PostOutcome, PostReply, Progress, Read, Request, RequestKey, Results, Settings, ShardId,
    Ticket,
};

const UNSAVED_BYTES: u64 = 4 << 20;
const READS: usize = 300;
const NODE: NodeId = NodeId { shard: ShardId(0), replica: 0 };

struct Bench {
    replica: Replica,
    now: Duration,
    unread: BTreeMap<LaneId, Vec<(i64, Bytes)>>,
    appended: i64,
    reading: BTreeSet<LaneId>,
    /// The numbers of the tickets that got a reply.
    answered: Vec<u64>,
    published: Vec<Results>,
    /// The checkpoints that wait for the checkpoint store.
    saved: Vec<Epoch>,
    /// What it has told its peer about posted requests.
    post_replies: Vec<PostReply>,
    answers_fetches: bool,
}

impl Bench {
    fn new(settings: Settings) -> Bench {
        Bench::with_lanes(1, settings)
    }

    fn with_lanes(lanes: u16, settings: Settings) -> Bench {
        let application = Arc::new(tallyway::application());
        let layout = Layout::new(&application, 1, 2, lanes);
        let genesis = Checkpoint::genesis(&layout, []);
        let settings = Settings { unsaved_bytes: UNSAVED_BYTES, batch_keys: 2000, ..settings };
        let setup = Setup {
            application,
            ledger: 1,
            configuration: 0,
            layout,
            node: NODE,
            settings,
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let (now, unread, appended, reading, answered, published, saved) = Default::default();
        let keys = ledgerline_engine::RestoredKeys::new(&genesis, &setup.layout, setup.node.shard);
        let replica = Replica::resume(setup, &genesis, keys, now);
        let post_replies = Vec::new();
        let mut bench = Bench {
            replica,
            now,
            unread,
            appended,
            reading,
            answered,
            published,
            saved,
            post_replies,
            answers_fetches: true,
        };
        (0..lanes).for_each(|lane| bench.give(log_end(LaneId(lane), Vec::new())));
        bench
    }

    /// Sends reads of a thousand rows, none of them twice.
    fn send_reads(&mut self) {
        let application = tallyway::application();
        let wallets = application.table_named("wallets").unwrap();
        for number in 0..READS as u64 {
            let key = |id: u64| wallets.key_from_text(&(1 + 1000 * number + id).to_string());
            let keys = (0..1000).map(|id| key(id).unwrap()).collect();
            self.give(Input::Read(Read::of_keys(Ticket { node: NODE, number }, keys)));
        }
    }

    /// The event with this offset in a source partition.
    fn event(index: u32, offset: i64, bytes: usize) -> Input {
        Bench::record(index, offset, &vec![b' '; bytes])
    }

    fn record(index: u32, offset: i64, value: &[u8]) -> Input {
        let mut chunk = ChunkBuilder::default();
        chunk.push(offset, Some(value));
        let [from, to] = [offset, offset + 1].map(|offset| Position { offset, ..Position::START });
        Input::Source(chunk.finish(Partition::of_source(StreamId(0), index), from, to))
    }

    /// Has a peer say how much it must keep until the next checkpoint, and has room for.
    fn hear_of_unsaved(&mut self, complete: Epoch, unsaved_bytes: u64, unsaved_limit_bytes: u64) {
        let (done, begun) = (complete, complete);
        let progress = Progress {
            done,
            begun,
            complete,
            unsaved_bytes,
            unsaved_limit_bytes,
            ..Progress::default()
        };
        self.give(Input::Peer(
            NodeId { replica: 1, ..NODE },
            Default::default(),
            Message::Progress(progress),
        ));
    }

    fn bring_checkpoint_store_back(&mut self) {
        for _ in 0..10 * READS {
            let complete = self.saved.last().copied().unwrap();
            self.give(Input::CheckpointComplete(complete));
            self.give(Input::CheckpointStored(complete));
        }
    }

    /// Gives the replica an input, and lets 20 ms pass.
    fn give(&mut self, input: Input) {
        self.now += Duration::from_millis(20);
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            self.replica.handle(input, self.now);
            while let Some(output) = self.replica.poll(self.now) {
                inputs.extend(self.carry_out(output));
            }
            let read = self.unread.extract_if(.., |lane, _| self.reading.remove(lane));
            inputs.extend(read.map(|(lane, records)| log_end(lane, records)));
        }
    }

    fn carry_out(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Job(job) => return Some(Input::Finished(job.run())),
            Output::Fetch(fetch) if self.answers_fetches => {
                let mut fetched = fetch.answer();
                fetch.keys().for_each(|_| fetched.push(None));
                return Some(Input::Fetched(fetched));
            }
            Output::Log(LogCommand::ReadLog { lane, .. }) => _ = self.reading.insert(lane),
            Output::Log(LogCommand::Append { lane, batch }) => {
                self.unread.entry(lane).or_default().push((self.appended, batch));
                self.appended += 1;
            }
            Output::Log(LogCommand::Publish { results, .. }) => self.published.extend(results),
            Output::Replies(replies) => self.answered.extend(replies.iter().map(|it| it.number)),
            Output::Mesh(MeshCommand::Send(_, Message::PostReplies(replies))) => {
                self.post_replies.extend(replies)
            }
            Output::Save(part) => self.saved.push(part.epoch),
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
        None
    }
}

fn layout(application: &Application) -> Layout {
    Layout::new(application, 1, 2, 1)
}

/// A request of one event, with a key and a fingerprint.
fn post(node: NodeId, number: u64, (key, fingerprint): (u64, u128), event: &[u8]) -> Post {
    let request = Request {
        ticket: Ticket { node, number },
        key: RequestKey([key, 0]),
        is_keyed: true,
        fingerprint,
        stream: StreamId(0),
        lines: 1,
        sent_ms: None,
        after: Epoch(0),
    };
    Post::new(request, [event].into_iter())
}

fn log_end(lane: LaneId, records: Vec<(i64, Bytes)>) -> Input {
    Input::Log { lane, records, at_end: true }
}

/// Reads go on for longer than events do, and other lanes may order any number of them.
#[test]
fn events_get_their_turn_though_reads_fill_a_peers_memory_again_after_every_checkpoint() {
    let mut bench = Bench::new(Settings::default());
    bench.give(Bench::event(0, 0, 2));
    let mut complete = Epoch(0);
    for offset in 1..5 {
        bench.hear_of_unsaved(complete, UNSAVED_BYTES + 1, UNSAVED_BYTES);
        bench.give(Bench::event(0, offset, 2));
        assert_eq!(bench.published.len() as i64, offset, "the event waits for a checkpoint");
        complete = *bench.saved.last().unwrap();
        // The peer's word of the checkpoint is the first, and says that it is full again.
        bench.hear_of_unsaved(complete, UNSAVED_BYTES + 1, UNSAVED_BYTES);
        bench.give(Input::CheckpointStored(complete));
        assert_eq!(bench.published.len() as i64, offset + 1, "the event starves");
    }
}

#[test]
fn reads_that_every_client_has_given_up_on_never_run() {
    let mut bench = Bench::new(Settings::default());
    bench.send_reads();
    bench.answered.clear();
    bench.now += Duration::from_secs(20);
    bench.bring_checkpoint_store_back();
    assert!(bench.answered.is_empty(), "{} reads ran", bench.answered.len());
}

/// Otherwise its own lanes would wait for ever, while the others kept it full.
#[test]
fn a_peer_with_less_memory_holds_back_every_lane() {
    let mut bench = Bench::new(Settings::default());
    bench.hear_of_unsaved(Epoch(0), 2000, 1000);
    bench.give(Bench::event(0, 0, 2));
    bench.give(Input::Read(Read::of_keys(Ticket { node: NODE, number: 0 }, Vec::new())));
    assert!(bench.published.is_empty() && bench.answered.is_empty());
}

#[test]
fn a_partition_with_a_backlog_gets_its_turn_beside_one_whose_every_event_fills_a_batch() {
    let mut bench = Bench::new(Settings { batch_bytes: 1000, ..Settings::default() });
    (0..20).for_each(|offset| bench.replica.handle(Bench::event(0, offset, 2000), bench.now));
    (0..6).for_each(|offset| bench.give(Bench::event(1, offset, 2000)));
    assert!(bench.published.iter().filter(|results| results.partition.index == 0).count() >= 2);
}

#[test]
fn posted_events_and_a_sources_backlog_share_every_batch() {
    let mut bench = Bench::new(Settings { batch_events: 10, ..Settings::default() });
    for number in 0..1000 {
        bench.replica.handle(Bench::event(0, number as i64, 2), bench.now);
        let post = post(NODE, number, (number, 0), b"{}");
        bench.replica.handle(Input::Post { post, is_new: true }, bench.now);
    }
    (0..20).for_each(|_| bench.give(Input::Backlog(false)));
    let count = |is_posted| -> u64 {
        let runs = bench.published.iter().filter(|it| it.partition.is_posted() == is_posted);
        runs.map(|it| it.end() - it.first).sum()
    };
    assert!((50..1000).contains(&count(true)), "{} posted events ran", count(true));
    assert_eq!(count(true), count(false));
}

#[test]
fn a_busy_lane_takes_the_room_that_other_lanes_leave_in_an_epoch_and_no_more() {
    // A malformed event is rejected by its sequencer, and takes no room in its epoch.
    let event = br#"{"id":"a","time":0,"from":1,"to":2,"wallet":1,"merchant":1,"amount":1,"currency":"USD"}"#;
    let largest_batch = |busy_lanes: u32| {
        let mut bench = Bench::with_lanes(4, Settings { batch_events: 10, ..Settings::default() });
        for offset in 0..1000 {
            let events = (0..busy_lanes).map(|partition| Bench::record(partition, offset, event));
            events.for_each(|event| bench.replica.handle(event, bench.now));
        }
        (0..20).for_each(|_| bench.give(Input::Backlog(false)));
        bench.published.iter().map(|results| results.end() - results.first).max()
    };
    assert_eq!([1, 2, 4].map(largest_batch), [40, 20, 10].map(Some));
}

#[test]
fn a_copy_of_a_waiting_request_needs_no_events_and_another_body_does_not_pass_for_one() {
    let mut bench = Bench::new(Settings::default());
    let peer = NodeId { replica: 1, ..NODE };
    bench.replica.handle(
        Input::Peer(peer, Default::default(), Message::Post(post(peer, 1, (7, 1), b"{}"))),
        bench.now,
    );
    for (number, fingerprint) in [(2, 1), (3, 2)] {
        let request = post(peer, number, (7, fingerprint), b"{}").request;
        let inquiries = vec![Inquiry { request, answered_lines: 0, was_sent: true }];
        bench.replica.handle(
            Input::Peer(peer, Default::default(), Message::Inquiries(inquiries)),
            bench.now,
        );
    }
    (0..5).for_each(|_| bench.give(Input::Backlog(false)));
    let replies_to = |number| -> Vec<_> {
        bench.post_replies.iter().filter(|it| it.number == number).map(|it| &it.outcome).collect()
    };
    assert!(matches!(replies_to(1)[..], [PostOutcome::Ran { .. }]));
    assert_eq!(replies_to(2), replies_to(1));
    assert_eq!(replies_to(3), [&PostOutcome::Wanted]);
}

/// A compressed fetch can overshoot a partition's share by far, and there may be many partitions.
#[test]
fn a_lane_that_holds_too_many_records_pauses_even_its_empty_partitions() {
    let mut bench = Bench::new(Settings { lane_buffer_bytes: 1000, ..Settings::default() });
    let empty = Partition::of_source(StreamId(0), 1);
    bench.give(Input::Partition(empty));
    bench.replica.handle(Input::Backlog(true), bench.now);
    bench.replica.handle(Bench::event(0, 0, 2000), bench.now);
    let mut outputs = std::iter::from_fn(|| bench.replica.poll(bench.now));
    assert!(outputs.any(|it| matches!(it, Output::Log(LogCommand::Pause(it)) if it == empty)));
}

#[test]
fn reads_cannot_fill_memory_while_the_checkpoint_store_is_out_and_are_answered_once_it_is_back() {
    let mut bench = Bench::new(Settings::default());
    bench.send_reads();
    let unsaved_bytes = bench.replica.report().unsaved_bytes;
    assert!((UNSAVED_BYTES..UNSAVED_BYTES * 3 / 2).contains(&unsaved_bytes), "{unsaved_bytes}");

    bench.bring_checkpoint_store_back();
    assert_eq!(bench.answered.len(), READS);
}

#[test]
fn reads_that_wait_for_the_checkpoint_store_keep_to_their_share_of_memory_and_the_newest_are_answered()
 {
    const MEMORY_BYTES: usize = 256 << 20;
    let application = tallyway::application();
    let budget = Budget::new(MEMORY_BYTES as u64, &application, &layout(&application));
    let config = "checkpoints.url = 'unused'\nnodes = []";
    let mut bench = Bench::new(toml::from_str::<Config>(config).unwrap().settings(budget));
    bench.send_reads();
    bench.answered.clear();

    bench.bring_checkpoint_store_back();
    let kept_bytes = bench.answered.len() * Read::MAX_KEYS * size_of::<Vec<u8>>();
    assert!(kept_bytes <= MEMORY_BYTES / 64, "{} reads were kept", bench.answered.len());
    assert!(bench.answered.contains(&(READS as u64 - 1)));
}

#[test]
fn a_batch_that_is_slow_to_show_in_the_log_is_appended_again_ever_more_rarely() {
    let mut bench = Bench::new(Settings::default());
    bench.reading.clear();
    bench.give(Bench::event(0, 0, 2));
    (0..1000).for_each(|_| bench.give(Input::Backlog(false)));
    assert!((4..10).contains(&bench.appended), "{} copies in 20 s", bench.appended);
}

#[test]
fn a_replica_soon_stops_cutting_rivals_to_the_batches_of_a_sibling_whose_log_is_slow() {
    // This replica follows in lane 1. A batch takes two seconds there, and its sibling's all win.
    let (lane, sibling) = (LaneId(1), NodeId { replica: 1, ..NODE });
    let (mut bench, mut follows, mut rivals) = (Bench::with_lanes(2, Settings::default()), 0, 0);
    for epoch in (1..=20).map(Epoch) {
        bench.reading.remove(&lane);
        for _ in 0..100 {
            bench.give(Input::Peer(sibling, Default::default(), Message::Appending(lane, epoch)));
        }
        rivals += usize::from(bench.unread.remove(&lane).is_some());
        let (boundary, time) = (Boundary::None, LedgerTime::START);
        let header = Header {
            lane,
            epoch,
            follows,
            leading_replica: 1,
            boundary,
            time,
            ..Header::default()
        };
        let (batch, digest) = Batch::encode(1, header, Default::default());
        follows = digest;
        bench.give(log_end(lane, vec![(epoch.0 as i64, batch)]));
    }
    assert!((1..5).contains(&rivals), "it cut rivals to {rivals} batches of 20");
}

#[test]
fn a_replica_that_finishes_no_epoch_soon_stops_following_the_other_lanes() {
    let settings = Settings { epochs_in_flight: 2, ..Settings::default() };
    let (mut bench, lane, mut follows) = (Bench::with_lanes(2, settings), LaneId(1), 0);
    bench.answers_fetches = false;
    let key = tallyway::application().table_named("wallets").unwrap().key_from_text("1").unwrap();
    bench.give(Input::Read(Read::of_keys(Ticket { node: NODE, number: 0 }, vec![key])));
    for epoch in (1..=8).map(Epoch) {
        let header = Header { lane, epoch, follows, leading_replica: 1, ..Header::default() };
        let (batch, digest) = Batch::encode(1, header, Default::default());
        follows = digest;
        bench.give(log_end(lane, vec![(epoch.0 as i64, batch)]));
    }
    assert_eq!(bench.replica.report().done, Epoch(0));
    assert_eq!(bench.appended, 4, "it leads for twice as many epochs as may be in flight");
}

#[test]
fn while_the_order_log_is_full_events_and_reads_wait_and_checkpoints_go_on() {
    let mut bench = Bench::new(Settings::default());
    bench.give(Input::LogIsFull(true));
    bench.give(Bench::event(0, 0, 2));
    bench.give(Input::Post { post: post(NODE, 1000, (1, 0), b"{}"), is_new: true });
    (0..300).for_each(|_| bench.give(Input::Backlog(false)));
    assert_eq!(bench.appended, 1, "only a checkpoint's batch, while the checkpoint store is out");
    bench.bring_checkpoint_store_back();
    bench.send_reads();
    assert!(bench.saved.len() > 3 && bench.published.is_empty() && bench.answered.is_empty());

    bench.give(Input::LogIsFull(false));
    bench.bring_checkpoint_store_back();
    assert_eq!((bench.published.len(), bench.answered.len()), (2, READS));
}
