//! Which epochs a node logs as slow, and what it says of them.

use std::time::Duration;

use ledgerline_config::identity::Member;
use ledgerline_engine::{Awaited, Trace};
use ledgerline_protocol::{Epoch, LaneId, NodeId, ShardId};
use ledgerline_runtime::SlowEpochs;
use ledgerline_runtime::log::Order;

const PEER: NodeId = NodeId { shard: ShardId(1), replica: 0 };

struct LedByLog2;

impl Order for LedByLog2 {
    fn read(&self, _: LaneId, _: i64, _: bool) {}

    fn append(&self, _: LaneId, _: bytes::Bytes) {}

    fn leader_of(&self, _: LaneId) -> Option<String> {
        Some("log-2".into())
    }
}

struct Node {
    slow_epochs: SlowEpochs,
    now: Duration,
}

impl Node {
    fn used_to(usual_ms: u64) -> Node {
        let (mesh, http, dir, former) = Default::default();
        let peer = Member {
            id: PEER,
            name: "node-1".into(),
            zone: None,
            mesh,
            http,
            kafka: None,
            number: None,
            dir,
            former,
        };
        let mut node = Node { slow_epochs: SlowEpochs::new(vec![peer]), now: Duration::ZERO };
        (0..10).for_each(|_| assert_eq!(node.run(usual_ms), None));
        node
    }

    /// Runs an epoch that waits this long for its batch.
    fn run(&mut self, ms: u64) -> Option<String> {
        let (begun, took) = (Some(self.now), Duration::from_millis(ms));
        self.now += took;
        let longest_wait = Some((Awaited::Batch(LaneId(3), PEER), took));
        let trace = Trace {
            epoch: Epoch(7),
            begun,
            logged: Some(self.now),
            longest_wait,
            ..Trace::default()
        };
        self.slow_epochs.judge(&trace, self.now, &LedByLog2)
    }
}

#[test]
fn a_slow_epoch_is_logged_with_its_stage_and_the_machines_that_it_waited_for() {
    assert_eq!(
        Node::used_to(20).run(300).unwrap(),
        "slow epoch 7 took 300 ms, where 20 ms is usual. Its longest stage was `logged`, with 300 ms, \
         and its longest wait was 300 ms for the batch of lane 3, which node-1 appended through log \
         server log-2"
    );
}

#[test]
fn an_epoch_is_slow_only_beside_the_usual_ones() {
    assert_eq!(Node::used_to(2).run(90), None);
    assert_eq!(Node::used_to(90).run(300), None);
}

#[test]
fn lines_are_rare_but_a_much_longer_stall_is_never_left_out() {
    let mut node = Node::used_to(20);
    assert!(node.run(150).is_some());
    assert_eq!((node.run(150), node.run(200)), (None, None));
    assert!(node.run(1100).unwrap().ends_with("left out since the last such line: 2"));
}

#[test]
fn a_node_that_stood_still_itself_says_so() {
    let mut node = Node::used_to(20);
    node.slow_epochs.note_standstill(node.now, node.now + Duration::from_millis(280), false);
    assert!(node.run(300).unwrap().contains("own engine thread was not scheduled for 280 ms"));
    assert!(!node.run(900).unwrap().contains("own engine thread"));
}
