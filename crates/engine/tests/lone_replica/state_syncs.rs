//! When a replica that is behind a complete checkpoint gives up replaying.

use ledgerline_protocol::{Message, Pedigree, Progress};

use super::*;

/// The second in which a new replica that gets no batch begins a state sync.
fn gives_up_after(replicas: u8, sibling_speaks_until: u64) -> u64 {
    let mut pedigree = None;
    let Bench { mut replica, .. } = Bench::new(1, &[], |setup| {
        setup.layout = Layout::new(&setup.application, 1, replicas, 1);
        pedigree = Some(Pedigree { build: setup.issuer.build, since: Epoch(0) });
    });
    replica.handle(Input::CheckpointComplete(Epoch(100)), Duration::ZERO);
    let gives_up = |second: &u64| {
        let now = Duration::from_secs(*second);
        if *second < sibling_speaks_until {
            let sibling = NodeId { shard: ShardId(0), replica: 1 };
            let progress = Message::Progress(Progress { done: Epoch(100), ..Progress::default() });
            replica.handle(Input::Peer(sibling, pedigree.unwrap(), progress), now);
        }
        std::iter::from_fn(|| replica.poll(now)).any(|it| matches!(it, Output::StateSync))
    };
    (0..100).find(gives_up).unwrap()
}

#[test]
fn a_replica_that_starts_slowly_does_not_start_over_while_its_sibling_serves() {
    assert_eq!(gives_up_after(2, 100), 16);
}

#[test]
fn a_stuck_replica_that_the_ledger_waits_for_soon_starts_over() {
    assert_eq!([gives_up_after(1, 0), gives_up_after(2, 0), gives_up_after(2, 5)], [2, 3, 7]);
}
