//! The ledger goes on, and commands end, though a file is older or newer than the layout.

use crate::{Cluster, LOG_SERVERS};

#[test]
fn a_ledger_resumes_with_a_file_that_was_edited_for_a_change_that_is_not_applied_yet() {
    let mut cluster = Cluster::serving();
    let all = ["log0", "log1", "log2", "node0", "node1"];
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.kill(&all);
    cluster.start(&all);
    cluster.takes_events();
    cluster.run("layout apply").unwrap();

    // This file lacks a log server and a node, and the ledger resumes only with both.
    cluster.write(&["log0", "log1", "log3"], &[0]);
    cluster.kill(&all);
    for (name, role) in [("log2", "log-server"), ("node1", "node")] {
        cluster.begin(&format!("{name}.out"), &format!("{role} --name {name}"));
    }
    cluster.start(&["log0", "log1", "node0"]);
    cluster.takes_events();
    cluster.run("layout apply").unwrap();
    assert!(cluster.ends_well("node1.out"));
    cluster.refuses("node --name node1", "has no node `node1`");
    cluster.takes_events();
}

#[test]
fn balancing_takes_nothing_from_a_proposal_of_another_layout() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 0, 0]);
    cluster.begin("first", "layout apply");
    cluster.until_written("first", "changing from");
    cluster.kill(&["first"]);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.set_order_log("lanes = 9");
    cluster.refuses("layout apply --balance", "another reconfiguration is under way");
    assert!(!cluster.root.path().join("log0/lanes/lane-8").exists());

    cluster.write(&LOG_SERVERS, &[0, 0, 0]);
    cluster.start(&["node2"]);
    cluster.run("layout apply --balance").unwrap();
}

#[test]
fn balancing_with_an_old_file_does_not_undo_a_resize() {
    let cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.run("layout apply --balance").unwrap();
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.refuses("layout apply --balance", "an earlier layout");
    assert!(cluster.run("layout apply").unwrap().contains("runs on its new layout"));
    assert!(cluster.run("layout apply --balance").unwrap().contains("has this layout already"));
}

#[test]
fn a_name_that_comes_back_at_another_address_is_found_by_a_node_with_the_old_file() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0]);
    cluster.run("layout apply").unwrap();
    cluster.wipe("node1");
    cluster.moved.insert("node1", 6);
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.start(&["node1"]);
    cluster.begin("grow", "layout apply");
    assert!(cluster.ends_well("grow"));
    cluster.takes_events();

    cluster.moved.clear();
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.kill(&["node0"]);
    cluster.start(&["node0"]);
    cluster.takes_events();
}

#[test]
fn no_node_joins_while_another_would_look_for_it_on_the_wrong_machine() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 1, 2]);
    cluster.kill(&["node0"]);
    cluster.start(&["node0"]);
    cluster.moved.insert("node2", 6);
    cluster.write(&LOG_SERVERS, &[0, 1, 2]);
    cluster.start(&["node2"]);
    cluster.begin("grow", "layout apply");
    cluster.until_written("grow", "restart this node with the new file");
    cluster.takes_events();

    cluster.kill(&["node0"]);
    cluster.start(&["node0"]);
    assert!(cluster.ends_well("grow"));
    cluster.takes_events();
}

/// Starts `node` with a file that has a wrong `mesh` address for the node `about`.
fn start_mistaken(cluster: &mut Cluster, node: &str, about: &str) {
    let file = cluster.root.path().join("ledgerline.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    let [right, wrong] = [about, "node6"].map(|name| cluster.addresses(name)[1].clone());
    std::fs::write(&file, text.replace(&right, &wrong)).unwrap();
    cluster.start(&[node]);
    std::fs::write(&file, text).unwrap();
}

#[test]
fn no_node_joins_while_it_or_a_peer_would_dial_a_wrong_mesh_address() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 1, 2]);
    cluster.kill(&["node0"]);
    start_mistaken(&mut cluster, "node0", "node2");
    start_mistaken(&mut cluster, "node2", "node1");
    cluster.begin("grow", "layout apply");
    for (node, about) in [("node2", "node1"), ("node0", "node2")] {
        cluster.until_written("grow", &format!("{node}: its configuration file has `{about}`"));
        cluster.takes_events();
        cluster.kill(&[node]);
        cluster.start(&[node]);
    }
    assert!(cluster.ends_well("grow"));
    cluster.takes_events();
}

#[test]
fn no_resize_parts_two_replicas_while_one_would_dial_a_wrong_address_for_the_other() {
    let mut cluster = Cluster::serving();
    cluster.kill(&["node0"]);
    start_mistaken(&mut cluster, "node0", "node1");
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.begin("split", "layout apply");
    cluster.until_written("split", "node0: its configuration file has `node1`");
    cluster.takes_events();

    cluster.kill(&["node0"]);
    cluster.start(&["node0"]);
    assert!(cluster.ends_well("split"));
    cluster.takes_events();
}

#[test]
fn a_command_does_not_wait_for_a_node_that_a_later_layout_has_removed() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 0, 0]);
    cluster.start(&["node2"]);
    cluster.begin("first", "layout apply");
    cluster.until_written("first", "approved");
    cluster.signal("-STOP", &["first"]);
    cluster.kill(&["node2"]);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    // This is refused until the nodes have made the first switch.
    cluster.until("the node is removed", |it| it.run("layout apply").is_ok());
    cluster.signal("-CONT", &["first"]);
    assert!(cluster.ends_well("first"));
}
