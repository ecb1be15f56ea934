//! Commits that are delayed, or are of a history that was lost.

use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{LEAST_LEAP, Rerun};

use super::*;

impl<'r> Consumer<'r> {
    /// Gives its connection up for a new one. Returns the old one, on which a commit may yet arrive.
    pub(super) fn reconnect(&mut self, rig: &'r Rig) -> Client<'r> {
        std::mem::replace(&mut self.client, rig.connect(coordinator(rig)))
    }

    /// Returns whether that ends the connection.
    fn commit_late(&self, mut old: Client, offset: i64) -> bool {
        old.send(8, &commit(GROUP, &self.joined.member_id, self.joined.generation_id, offset));
        old.next().is_err()
    }
}

#[test]
fn a_commit_that_is_delayed_on_an_old_connection_undoes_no_newer_one() {
    for (delayed, confirmed) in [(20, vec![30]), (20, vec![5]), (20, vec![5, 6])] {
        let rig = Rig::new();
        let (mut first, _second) = pair(&rig);
        assert_eq!(first.commit(10), Ok(()));
        let old = first.reconnect(&rig);
        confirmed.iter().for_each(|&offset| assert_eq!(first.commit(offset), Ok(())));
        let is_closed = first.commit_late(old, delayed);
        assert_eq!((Some(&committed(&rig)), is_closed), (confirmed.last(), true));
    }
}

#[test]
fn a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_newer_one() {
    let rig = Rig::new();
    let ((mut first, _second), node) = (pair(&rig), usize::from(coordinator(&rig)));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
    rig.pass(200);
    let old = first.reconnect(&rig);
    assert_eq!(first.commit(30), Ok(()));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = true);
    let is_closed = first.commit_late(old, 20);
    assert_eq!((committed(&rig), is_closed), (30, true));
    // A member that meant to go back gets through on its next connection.
    first.reconnect(&rig);
    assert_eq!((first.commit(20), committed(&rig)), (Ok(()), 20));
}

#[test]
fn members_go_on_over_any_connection_and_go_back_in_a_later_generation() {
    let rig = Rig::new();
    let (mut first, mut second) = pair(&rig);
    let mut other = first.reconnect(&rig);
    for offset in [1, 2, 2, 3, 4] {
        assert_eq!(first.commit(offset), Ok(()));
        std::mem::swap(&mut first.client, &mut other);
    }
    [&mut first, &mut second].into_iter().for_each(Consumer::join);
    assert_eq!(settle(&rig, &mut [&mut first, &mut second]), 2);
    assert_eq!((second.commit(0), committed(&rig)), (Ok(()), 0));
}

#[test]
fn a_commit_from_outside_the_group_undoes_a_newer_one_only_if_its_client_is_still_there() {
    let rig = Rig::new();
    let [mut tool, mut old, mut new] = [(); 3].map(|()| rig.connect(coordinator(&rig)));
    new.ask(8, &commit(GROUP, "", -1, 30));
    old.send(8, &commit(GROUP, "", -1, 20));
    rig.commit();
    drop(old);
    rig.pass(2000);
    assert_eq!(committed(&rig), 30);
    // The second would not be doubted by itself, and must not get ahead of the first.
    [5, 40].into_iter().for_each(|offset| tool.send(8, &commit(GROUP, "", -1, offset)));
    rig.pass(2000);
    for _ in 0..2 {
        assert_eq!(tool.receive::<OffsetCommitResponse>().topics[0].partitions[0].error_code, 0);
    }
    assert_eq!(committed(&rig), 40);
}

#[test]
fn a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_step_back() {
    let rig = Rig::new();
    let ((mut first, _second), node) = (pair(&rig), usize::from(coordinator(&rig)));
    assert_eq!(first.commit(10), Ok(()));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
    rig.pass(200);
    let old = first.reconnect(&rig);
    assert_eq!([first.commit(25), first.commit(5)], [Ok(()); 2]);
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = true);
    first.commit_late(old, 20);
    assert_eq!(committed(&rig), 5, "a confirmed step back was undone");
}

#[test]
fn a_step_back_is_remembered_though_it_shares_a_write_with_a_step_ahead() {
    let rig = Rig::new();
    let ((mut first, _second), node) = (pair(&rig), usize::from(coordinator(&rig)));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
    rig.pass(200);
    let old = first.reconnect(&rig);
    assert_eq!(first.commit(3), Ok(()));
    let JoinGroupResponse { member_id, generation_id, .. } = &first.joined;
    for offset in [25, 5] {
        first.client.send(8, &commit(GROUP, member_id, *generation_id, offset));
    }
    rig.commit();
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = true);
    assert_eq!((first.commit_late(old, 20), committed(&rig)), (true, 5));
}

#[test]
fn a_members_first_commit_to_a_new_coordinator_can_be_a_step_back() {
    let rig = Rig::new();
    let ((mut first, _second), node) = (pair(&rig), usize::from(coordinator(&rig)));
    assert_eq!(first.commit(30), Ok(()));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
    rig.pass(200);
    let is_closed = first.commit_late(rig.connect(coordinator(&rig)), 20);
    assert!(!is_closed, "a step back was refused");
}

/// The ledger's current history. It came through history 0, and never heard of the one named `FOREIGN`.
const CURRENT: i32 = 200_000_000;
const FOREIGN: i32 = CURRENT - 60;

/// What a node tells a client whose group has this commit. The nodes 0 and 1 hold the partition.
fn resumes_at(software: &str, node: u16, (offset, leader_epoch): (i64, i32)) -> (i64, i32) {
    let rig = Rig::new();
    let name = CURRENT.cast_unsigned();
    rig.ledger.edit_cluster(|cluster| cluster.history = name);
    rig.ledger.state.lock().reruns = vec![Rerun { name, after: Epoch(1), shift: LEAST_LEAP }];
    let mut request = commit(GROUP, "", -1, offset);
    request.topics[0].partitions[0].committed_leader_epoch = leader_epoch;
    rig.connect(coordinator(&rig)).ask(8, &request);
    let mut client = rig.connect(node);
    client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text(software)));
    let answer = &client.ask(7, &offsets_of(GROUP)).topics[0].partitions[0];
    assert_eq!(answer.error_code, 0);
    (answer.committed_offset, answer.committed_leader_epoch)
}

#[test]
fn a_commit_of_the_ledgers_own_past_comes_back_as_it_is_from_any_node() {
    for software in ["librdkafka", "apache-kafka-java", "kgo"] {
        for (node, commit) in [(0, (8, 0)), (2, (8, 0)), (0, (8, -1)), (0, (8, CURRENT))] {
            assert_eq!(resumes_at(software, node, commit), commit);
        }
    }
}

#[test]
fn librdkafka_begins_again_if_its_commit_is_of_another_restore() {
    assert_eq!(resumes_at("librdkafka", 0, (8, FOREIGN)), (0, CURRENT));
    assert_eq!(resumes_at("kgo", 0, (8, FOREIGN)), (8, FOREIGN));
}
