//! The advice of an overview, for two shards with a replica each in the zones a and b.

use std::sync::Arc;

use ledgerline_engine::{Report, Wait};
use ledgerline_order_log::{LaneStatus, Member, Role, ServerStatus};
use ledgerline_protocol::{Epoch, LaneId, NodeId, ShardId, Standing, Step};
use ledgerline_support::Alert;
use serde_json::{from_value, json};

use super::*;

const ZONES: [&str; 3] = ["a", "b", "c"];
const SERVERS: [&str; 3] = ["log0", "log1", "log2"];

/// Nodes 0 and 1 hold shard 0, and even nodes stand in zone a. `None` is a node that is down.
struct Cluster {
    nodes: [Option<Status>; 4],
    servers: [LogServerStatus; 3],
}

fn id(node: usize) -> NodeId {
    NodeId { shard: ShardId(node as u16 / 2), replica: node as u8 % 2 }
}

fn ready_node(node: usize) -> Status {
    let application = Arc::new(tallyway::application());
    let released = vec![(LaneId(id(node).shard.0), Epoch(1))];
    Status {
        phase: Phase::Serving,
        engine: Some(Report { standing: Standing::Named, released, ..Report::default() }),
        mesh: Some(MeshReport::default()),
        ..Status::new(&format!("node{node}"), id(node), &application)
    }
}

fn ready_server(name: &str) -> LogServerStatus {
    let members = Vec::from(SERVERS.map(|name| Member { name: name.into(), address: name.into() }));
    let lane = |lane| LaneStatus {
        lane,
        lanes: 2,
        role: if name == SERVERS[0] { Role::Leader } else { Role::Follower },
        leader: Some(SERVERS[0].into()),
        term: 1,
        members: members.clone(),
        learners: Vec::new(),
        assigned: members.clone(),
        first: 0,
        last: 0,
        committed: 0,
        lag: 0,
        elections: 0,
        counts: true,
        majority_lost: false,
    };
    let server =
        ServerStatus { name: name.into(), lanes: vec![lane(0), lane(1)], ..Default::default() };
    LogServerStatus {
        server,
        alerts: Vec::new(),
        silent_log_servers: Vec::new(),
        release: None,
        format: None,
    }
}

impl Cluster {
    fn healthy() -> Cluster {
        let nodes = std::array::from_fn(|node| Some(ready_node(node)));
        Cluster { nodes, servers: SERVERS.map(ready_server) }
    }

    fn node(&mut self, node: usize) -> &mut Status {
        self.nodes[node].as_mut().unwrap()
    }

    fn engine(&mut self, node: usize) -> &mut Report {
        self.node(node).engine.as_mut().unwrap()
    }

    fn deploy(&mut self, node: usize, standing: Standing) {
        let engine = self.engine(node);
        (engine.build, engine.standing) = ("new".into(), standing);
    }

    fn cut(&mut self, from: usize, to: usize) {
        self.node(from).mesh.as_mut().unwrap().unreachable.push((id(to), String::new()));
    }

    fn raise(&mut self, node: usize, kind: &str) {
        let (subject, message) = Default::default();
        self.node(node).alerts.push(Alert { kind: kind.into(), subject, message });
    }

    fn overview(self) -> Overview {
        let nodes = self.nodes.into_iter().enumerate().map(|(node, status)| {
            let (name, zone) = (format!("node{node}"), ZONES[node % 2]);
            let config =
                json!({"name": name, "shard": node / 2, "zone": zone, "dir": name, "http": name});
            NodeOverview::new(&from_value(config).unwrap(), status.ok_or(anyhow::anyhow!("down")))
        });
        let servers = self.servers.into_iter().zip(ZONES).map(|(status, zone)| {
            let name = &status.server.name;
            let config =
                json!({"name": name, "zone": zone, "dir": name, "http": name, "address": name});
            LogServerOverview::new(&from_value(config).unwrap(), Ok(status))
        });
        Overview::of(nodes.collect(), servers.collect(), (2, 2), 3)
    }
}

fn overview_after(fault: impl FnOnce(&mut Cluster)) -> Overview {
    let mut cluster = Cluster::healthy();
    fault(&mut cluster);
    cluster.overview()
}

/// The processes and zones that the ledger cannot spare after a fault under which results still flow.
fn needed_after(fault: impl FnOnce(&mut Cluster)) -> Vec<String> {
    let Overview { nodes, log_servers, zones, results, .. } = overview_after(fault);
    assert_eq!(results, Flow::Flowing);
    let nodes = nodes.into_iter().map(|node| (node.name, node.safe_to_restart));
    let servers = log_servers.into_iter().map(|server| (server.name, server.safe_to_restart));
    let zones = zones.into_iter().map(|zone| (zone.name, zone.loss_is_borne));
    let all = nodes.chain(servers).chain(zones);
    all.filter_map(|(name, is_spare)| (!is_spare).then_some(name)).collect()
}

#[test]
fn a_healthy_ledger_spares_any_process_or_zone() {
    assert!(needed_after(|_| ()).is_empty());
}

#[test]
fn a_build_stands_in_only_once_it_runs_in_every_shard() {
    let canary = |cluster: &mut Cluster| cluster.deploy(1, Standing::Shadowing);
    assert_eq!(needed_after(canary), ["node0", "a"]);
    let half = |standing| {
        needed_after(|cluster| [1, 3].into_iter().for_each(|node| cluster.deploy(node, standing)))
    };
    assert_eq!(half(Standing::Shadowing), ["node0", "node2", "a"]);
    assert!(half(Standing::Trying).is_empty());
    let crossed = |cluster: &mut Cluster| {
        [1, 2].into_iter().for_each(|node| cluster.deploy(node, Standing::Trying));
    };
    assert_eq!(needed_after(crossed), ["a", "b"]);
}

#[test]
fn the_only_log_server_that_a_shard_reaches_is_needed() {
    let cut_off = |nodes: &[usize]| {
        needed_after(|cluster| {
            for &node in nodes {
                cluster.node(node).silent_log_servers = vec!["log0".into(), "log1".into()];
            }
        })
    };
    assert_eq!(cut_off(&[2, 3]), ["log2", "c"]);
    assert!(cut_off(&[2]).is_empty());
}

#[test]
fn a_leader_is_needed_while_its_followers_do_not_reach_each_other() {
    let cut = |cluster: &mut Cluster| cluster.servers[1].silent_log_servers = vec!["log2".into()];
    assert_eq!(needed_after(cut), ["log0", "a"]);
}

#[test]
fn a_cut_in_one_direction_keeps_two_nodes_from_carrying_on_alone() {
    assert_eq!(needed_after(|cluster| cluster.cut(1, 3)), ["a"]);
    let without_node_2 = |cluster: &mut Cluster| {
        cluster.nodes[2] = None;
        cluster.cut(3, 1);
    };
    assert_eq!(needed_after(without_node_2), ["node0", "node2", "node3", "a", "b"]);
}

#[test]
fn a_sibling_with_a_trouble_of_its_own_does_not_stand_in() {
    for kind in ["schema_awaited", "stored_keys_lost", "source_unreadable", "kafka_unavailable"] {
        assert_eq!(needed_after(|cluster| cluster.raise(1, kind)), ["node0", "a"], "{kind}");
    }
    assert_eq!(needed_after(|cluster| cluster.engine(1).backpressure = true), ["node0", "a"]);
    assert_eq!(needed_after(|cluster| cluster.node(1).phase = Phase::CatchingUp), ["node0", "a"]);
}

#[test]
fn results_do_not_all_flow_while_the_leading_replica_waits_for_the_registry() {
    let overview = overview_after(|cluster| {
        cluster.engine(2).leading_lanes = vec![1];
        cluster.raise(2, "schema_awaited");
    });
    assert_eq!(overview.results, Flow::Partial("shard 1 waits for the schema registry".into()));
}

#[test]
fn the_shard_that_is_named_is_the_one_that_the_others_wait_for() {
    let restoring = Status { phase: Phase::Restoring, engine: None, ..ready_node(2) };
    let stalled = Status { problems: vec!["its disk hangs".into()], ..ready_node(2) };
    for culprit in [None, Some(restoring), Some(stalled)] {
        let overview = overview_after(|cluster| {
            (cluster.nodes[2], cluster.nodes[3]) = (culprit, None);
            for node in [0, 1] {
                cluster.node(node).problems.push("it waits".into());
                cluster.engine(node).waiting_for = vec![Wait::Payload(Step::Loan, ShardId(1))];
            }
        });
        assert_eq!(overview.results, Flow::Stopped("shard 1 has no ready node".into()));
    }
}

#[test]
fn a_groups_lag_includes_the_partitions_in_which_it_has_committed_nothing() {
    let overview = overview_after(|cluster| {
        cluster.node(0).topic_starts = [("results".into(), [(0, 0), (1, 30)].into())].into();
        cluster.node(0).topic_ends = [("results".into(), [(0, 10), (1, 130)].into())].into();
    });
    let lag = |offsets: &[_]| {
        TopicLag::of("results", offsets.iter().copied(), &Default::default(), &overview)
            .unwrap()
            .lag
    };
    assert_eq!(lag(&[Some(4), None]), Some(106));
    assert_eq!(lag(&[Some(4), None, None]), None);
}

#[test]
fn a_groups_lag_leaves_out_the_gap_before_a_history() {
    use ledgerline_protocol::topics::{Histories, LEAST_LEAP, Rerun};
    let overview = overview_after(|cluster| {
        cluster.node(0).topic_ends = [("results".into(), [(0, LEAST_LEAP + 10)].into())].into();
    });
    let rerun = Rerun { name: 1, after: ledgerline_protocol::Epoch(1), shift: LEAST_LEAP };
    let histories = Histories { current: 1, reruns: vec![rerun] };
    let lag = TopicLag::of("results", [Some(4)].into_iter(), &histories, &overview);
    assert_eq!(lag.unwrap().lag, Some(6));
}

#[test]
fn another_build_is_no_spare_for_a_named_one_that_lives_and_is_cut_off() {
    let halfway = |fault: fn(&mut Cluster)| {
        move |cluster: &mut Cluster| {
            [1, 3].into_iter().for_each(|node| cluster.deploy(node, Standing::Trying));
            fault(cluster);
        }
    };
    let with_one_server =
        halfway(|cluster| cluster.node(0).silent_log_servers = vec!["log0".into(), "log1".into()]);
    assert_eq!(needed_after(with_one_server), ["log2", "c"]);
    let split = overview_after(halfway(|cluster| cluster.cut(2, 0)));
    assert!(matches!(split.results, Flow::Stopped(_)));
    let contested = overview_after(halfway(|cluster| cluster.engine(1).wants_name = true));
    assert!(matches!(contested.results, Flow::Partial(_)));
    assert_eq!(overview_after(halfway(|cluster| cluster.cut(0, 1))).results, contested.results);
}

#[test]
fn results_flow_through_followers_that_cannot_call_their_leader() {
    let needed = needed_after(|cluster| {
        for follower in &mut cluster.servers[1..] {
            follower.silent_log_servers = vec!["log0".into()];
            follower.server.lanes.iter_mut().for_each(|lane| lane.counts = false);
        }
    });
    assert_eq!(needed, [SERVERS, ZONES].concat());
}
