//! A build takes over from one that had run far beyond an epoch whose receipt never reached the log.

use ledgerline_protocol::{
    Build, Candidacy, Claim, Message, Payload, Pedigree, Progress, Standing,
};

use super::*;

const EPOCHS: u64 = 6;

/// The last epoch that the new build has done after ten seconds.
fn done_by_successor(adjust: impl FnOnce(&mut Settings)) -> Epoch {
    let mut first = Bench::new(2, &[], |_| {});
    for lane in [0, 1].repeat(EPOCHS as usize) {
        first.order(lane, Boundary::None, &[json!({"writes": lane})]);
    }
    first.records.retain(|(lane, _, record)| lane.0 == 1 || !Receipts::are_in(record));

    let mut second = Bench::new(2, &[], |setup| {
        setup.issuer.build = Build(2);
        adjust(&mut setup.settings);
    });
    second.logged = first.logged;
    for lane in [0, 1].map(LaneId) {
        let own = first.records.iter().filter(|(it, ..)| *it == lane);
        let records = own.map(|(_, offset, record)| (*offset, record.clone())).collect();
        second.give(Input::Log { lane, records, at_end: true });
    }
    for seconds in 1..=10 {
        second.now = Duration::from_secs(seconds);
        second.give(Input::CheckpointComplete(Epoch(0)));
    }
    second.replica.report().done
}

#[test]
fn a_build_takes_over_though_it_has_less_room_to_run_ahead_than_the_last_one() {
    let done = [
        done_by_successor(|_| {}),
        done_by_successor(|it| (it.epochs_in_flight, it.window_epochs) = (1, 2)),
        done_by_successor(|it| it.ahead_bytes = 1),
    ];
    assert_eq!(done, [Epoch(EPOCHS); 3]);
}

/// When the named build's lane 0 begins a checkpoint that is wanted from the start. Another build runs in both
/// shards, from the checkpoints that `starts` gives for each second.
fn checkpoint_begins_at(starts: impl Fn(u64) -> [u64; 2]) -> u64 {
    let mut named =
        Bench::new(1, &[], |setup| setup.layout = Layout::new(&setup.application, 2, 2, 1));
    for tenths in 0..300 {
        named.now = Duration::from_millis(100 * tenths);
        for (shard, since) in (0..).zip(starts(tenths / 10).map(Epoch)) {
            let candidacy = Candidacy { agreed: (since, since), ..Candidacy::default() };
            let progress =
                Progress { candidacy, unsaved_limit_bytes: u64::MAX, ..Progress::default() };
            let (node, pedigree) =
                (NodeId { shard: ShardId(shard), replica: 1 }, Pedigree { build: Build(2), since });
            named.give(Input::Peer(node, pedigree, Message::Progress(progress)));
        }
        if tenths == 0 {
            named.give(Input::Log { lane: LaneId(0), records: Vec::new(), at_end: true });
        }
        named.give(Input::WantCheckpoint(Epoch(1)));
        if let Some(record) = named.appended.first() {
            assert!(Batch::decode(1, record).unwrap().unwrap().header.boundary.is_checkpoint());
            return tenths / 10;
        }
    }
    panic!("no checkpoint has begun");
}

#[test]
fn checkpoints_wait_for_a_while_until_another_builds_replicas_have_started_from_the_same_one() {
    assert_eq!(checkpoint_begins_at(|_| [2, 2]), 0);
    assert_eq!(checkpoint_begins_at(|second| [if second < 7 { 1 } else { 2 }, 2]), 7);
    assert_eq!(checkpoint_begins_at(|_| [1, 2]), 20);
}

const OTHER_SHARD: NodeId = NodeId { shard: ShardId(1), replica: 0 };

/// Shard 0's replica, with the only lane, in a ledger of two shards.
fn first_of_two_shards(build: Build) -> Bench {
    Bench::new(1, &[], |setup| {
        setup.layout = Layout::new(&setup.application, 2, 2, 1);
        setup.issuer.build = build;
    })
}

fn kept_payloads(bench: &Bench) -> Vec<Payload> {
    let payload = |command: &MeshCommand| match command {
        MeshCommand::Keep(payload) => Some(payload.clone()),
        _ => None,
    };
    bench.mesh.iter().filter_map(payload).collect()
}

fn order_an_epoch(bench: &mut Bench) {
    bench.order(0, Boundary::None, &Vec::from_iter((0..20).map(|key| json!({"writes": key}))));
}

#[test]
fn a_shadow_neither_sends_nor_keeps_what_it_makes_of_another_builds_payloads() {
    let payloads_of = |build| {
        let mut bench = first_of_two_shards(build);
        let claim = Claim { term: 1, build: Build(1) };
        let candidacy = Candidacy { claim, standing: Standing::Named, ..Candidacy::default() };
        let progress = Progress { candidacy, unsaved_limit_bytes: u64::MAX, ..Progress::default() };
        for replica in 0..2 {
            let pedigree = Pedigree { build: claim.build, since: Epoch(0) };
            let node = NodeId { replica, ..OTHER_SHARD };
            bench.give(Input::Peer(node, pedigree, Message::Progress(progress)));
        }
        order_an_epoch(&mut bench);
        let is_sent = |command: &&MeshCommand| {
            matches!(command, MeshCommand::Send(_, Message::Payload(_) | Message::Offer(..)))
        };
        let sent = bench.mesh.iter().filter(is_sent).count();
        (bench.replica.report().standing, sent + kept_payloads(&bench).len())
    };
    assert!(payloads_of(Build(1)).1 > 0);
    assert_eq!(payloads_of(Build(2)), (Standing::Shadowing, 0));
}

/// Its build may disagree with the epochs between the two checkpoints, so the two may be in different states.
#[test]
fn no_payload_is_taken_from_a_replica_that_started_beyond_what_its_build_is_known_to_agree_with() {
    let receipts_with_a_peer_since = |since| {
        let layout = |setup: &mut Setup| setup.layout = Layout::new(&setup.application, 2, 2, 1);
        let other = Bench::new(1, &[], |setup| {
            layout(setup);
            setup.node = OTHER_SHARD;
        });
        let mut benches = [first_of_two_shards(Build::default()), other];
        order_an_epoch(&mut benches[0]);
        let senders = [(NodeId { shard: ShardId(0), replica: 0 }, Epoch(0)), (OTHER_SHARD, since)];
        for sender in [0, 1].repeat(5) {
            let (node, since) = senders[sender];
            let payloads = kept_payloads(&benches[sender]);
            benches[sender].mesh.clear();
            for payload in payloads {
                let pedigree = Pedigree { since, ..Pedigree::default() };
                benches[1 - sender].give(Input::Peer(node, pedigree, Message::Payload(payload)));
            }
        }
        benches[0].receipts.len()
    };
    assert_eq!(receipts_with_a_peer_since(Epoch(0)), 1);
    assert_eq!(receipts_with_a_peer_since(Epoch(5)), 0);
}
