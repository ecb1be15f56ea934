//! A group of three drops a voter that has long been dead, and then bears a second fault.

use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use ledgerline_order_log::LogStatus;

use crate::harness::{A_WHILE, Cluster, Load, PATIENCE, Settings};

async fn timeline(cluster: &Cluster) -> u64 {
    cluster.client.history(0).await.timeline()
}

/// Servers 0 and 1 are the voters of two lanes, and server 2 is dead. Server 1 has a backup from before that.
async fn pair() -> (Cluster, Load, u64) {
    pair_among(3).await
}

/// As [`pair`]. Any servers after the third run, and hold nothing.
async fn pair_among(servers: usize) -> (Cluster, Load, u64) {
    let drop_voter_after = Some(Duration::from_secs(2));
    let settings = Settings { has_proofs: true, drop_voter_after, ..Settings::default() };
    let mut cluster = Cluster::created(servers, 3, 2, settings).await;
    let (load, first) = (Load::start(&cluster).await, timeline(&cluster).await);
    cluster.back_up(1).await;
    cluster.lose_power(&[2]);
    let has_two_voters = |status: &LogStatus| {
        let servers = status.servers.iter().flat_map(|server| &server.status);
        servers.flat_map(|it| &it.lanes).filter(|it| it.members.len() == 2).count() == 4
    };
    cluster.until("the dead server has no vote", has_two_voters).await;
    load.progresses().await;
    (cluster, load, first)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_server_dead_another_can_lose_power_or_its_disk() {
    let (mut cluster, load, first) = pair().await;
    for round in 0..5 {
        cluster.lose_power(&[round % 2]);
        match round {
            3 => cluster.restore(1),
            4 => cluster.wipe(0),
            _ => {}
        }
        cluster.start(round % 2);
        load.progresses().await;
    }
    cluster.client.set_servers(&cluster.members, 3, PATIENCE).await.unwrap();
    cluster.start(2);
    cluster.whole().await;
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_voter_commits_nothing_alone_and_goes_on_once_the_dropped_server_returns() {
    let (mut cluster, load, first) = pair().await;
    cluster.lose_power(&[0]);
    load.stalls().await;
    cluster.start(2);
    load.progresses().await;
    cluster.start(0);
    cluster.whole().await;
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_was_gone_on_without_makes_no_majority_with_an_old_disk() {
    returns_after_the_others_went_on(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_has_missed_a_move_of_the_arbiter_makes_no_majority_with_an_old_disk() {
    returns_after_the_others_went_on(true).await;
}

/// Gives these servers a copy of the arbiter at their next start, which lacks all later rulings.
fn move_arbiter(cluster: &Cluster, servers: &[usize]) {
    let old = cluster.folder(0).with_file_name("rulings");
    let new = old.with_file_name("moved-rulings");
    std::fs::create_dir_all(&old).unwrap();
    assert!(Command::new("cp").arg("-a").args([&old, &new]).status().unwrap().success());
    for &server in servers {
        symlink(&new, cluster.folder(server).with_extension("rulings")).unwrap();
    }
}

/// Whether a new record is committed soon.
async fn commits(cluster: &Cluster, record: &'static str) -> bool {
    tokio::time::timeout(A_WHILE * 8, append_and_read_all(cluster, record)).await.is_ok()
}

/// The last two servers see just what they would if the arbiter had never moved, and must go on. So
/// the first two must not have gone on before them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_returns_empty_to_the_old_arbiter_forks_no_lane() {
    let (mut cluster, load, _) = pair().await;
    drop(load);
    move_arbiter(&cluster, &[1, 2]);
    [0, 1].into_iter().for_each(|server| cluster.kill(server));
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    let is_committed = commits(&cluster, "after the move").await;
    cluster.kill(2);
    cluster.wipe(1);
    std::fs::remove_file(cluster.folder(1).with_extension("rulings")).unwrap();
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    let records = append_and_read_all(&cluster, "after the return").await;
    let is_kept = records.iter().any(|record| record == "after the move");
    assert!(is_kept || !is_committed, "a committed record is gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_and_an_empty_server_fork_no_lane_at_an_arbiter_that_lacks_a_ruling() {
    let (mut cluster, load, _) = pair().await;
    drop(load);
    move_arbiter(&cluster, &[0, 1]);
    cluster.kill(0);
    cluster.start(2);
    append_and_read_all(&cluster, "without the first").await;
    cluster.kill(2);
    cluster.wipe(1);
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    assert!(!commits(&cluster, "too early").await, "the lane has forked");
    cluster.start(2);
    let records = append_and_read_all(&cluster, "after the return").await;
    assert!(records.iter().any(|record| record == "without the first"));
}

/// An expected failure. The two see just what they would if the others had never gone on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a committed record is gone")]
async fn a_server_that_returns_empty_to_an_arbiter_that_was_rolled_back_forks_no_lane() {
    let (mut cluster, load, _) = pair().await;
    drop(load);
    cluster.kill(0);
    cluster.start(2);
    append_and_read_all(&cluster, "rolled back").await;
    cluster.kill(2);
    cluster.wipe(1);
    // The older state lacks the ruling by which those two went on.
    std::fs::remove_dir_all(cluster.folder(0).with_file_name("rulings")).unwrap();
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    let records = append_and_read_all(&cluster, "after the return").await;
    assert!(records.iter().any(|record| record == "rolled back"), "a committed record is gone");
}

/// Returns lane 0's records, once they include this one.
async fn append_and_read_all(cluster: &Cluster, last: &'static str) -> Vec<bytes::Bytes> {
    let client = cluster.new_client();
    client.append(0, last.into());
    let (mut reader, mut records) = (client.read(0, 0), Vec::new());
    while !records.iter().any(|record| record == last) {
        let read = tokio::time::timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
        records.extend(read.records.into_iter().map(|(_, record)| record));
    }
    records
}

async fn returns_after_the_others_went_on(has_another_arbiter: bool) {
    let (mut cluster, load, _) = pair().await;
    if has_another_arbiter {
        std::fs::create_dir(cluster.folder(0).with_extension("rulings")).unwrap();
    }
    cluster.back_up(1).await;
    cluster.kill(0);
    cluster.start(2);
    load.progresses().await;
    // Only the third server now has what was committed last, and the first cannot know that.
    cluster.kill(2);
    cluster.restore(1);
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    load.stalls().await;
    cluster.until_problem("waits for log server log-2").await;
    cluster.start(2);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn if_both_voters_lose_power_they_resume_in_a_new_timeline() {
    let (mut cluster, load, first) = pair().await;
    cluster.lose_power(&[0, 1]);
    [0, 1].into_iter().for_each(|server| cluster.start(server));
    load.check(&cluster).await;
    assert_ne!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_without_a_proof_goes_on_with_the_dropped_server_only_on_an_operators_word() {
    let (mut cluster, load, _) = pair().await;
    cluster.lose_power(&[0, 1]);
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    load.stalls().await;
    cluster.client.go_on_without(&["log-0".to_owned()], PATIENCE).await.unwrap();
    assert_eq!(cluster.whole().await.lanes[0].counting, 2);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dropped_server_that_returns_and_cannot_dial_the_leader_founds_no_group() {
    let (mut cluster, load, _) = pair().await;
    let status = cluster.until("lane 0 is led", |it| it.lanes[0].leader.is_some()).await;
    let leader = usize::from(status.lanes[0].leader.as_deref() == Some("log-1"));
    // It gets the leader's entries, but acknowledges them too late to get its vote back.
    cluster.refuse(2, leader);
    cluster.sync_millis = 700;
    cluster.start(2);
    tokio::time::sleep(A_WHILE * 4).await;
    let rulings = cluster.folder(2).with_file_name("rulings");
    let mut names = rulings.read_dir().unwrap().map(|ruling| ruling.unwrap().file_name());
    let is_only_homes = names.all(|name| name.to_str().unwrap().contains("-home-"));
    assert!(is_only_homes, "it asked the arbiter for leave to found a group");
    cluster.heal();
    cluster.order(2, crate::harness::Order::SyncMillis(1));
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_voter_goes_on_with_a_dropped_server_that_returns_empty() {
    let (mut cluster, load, first) = pair().await;
    [1, 2].into_iter().for_each(|server| cluster.wipe(server));
    cluster.start(2);
    load.progresses().await;
    cluster.start(1);
    cluster.whole().await;
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_is_not_done_while_a_server_that_was_left_out_is_needed() {
    for (listed, silent) in [([3, 4, 5], &[3, 4, 5][..]), ([0, 2, 3], &[3])] {
        let (mut cluster, load, _) = pair_among(6).await;
        let servers = cluster.pick(&listed);
        // Only the command reaches the newcomers.
        silent.iter().for_each(|&new| (0..2).for_each(|old| cluster.refuse(old, new)));
        cluster.client.set_servers(&servers, 3, 2 * A_WHILE).await.unwrap_err();
        cluster.heal();
        cluster.client.set_servers(&servers, 3, PATIENCE).await.unwrap();
        load.progresses().await;
        cluster.configured = listed.into();
        (0..2).filter(|old| !listed.contains(old)).for_each(|old| cluster.wipe(old));
        load.progresses().await;
        cluster.start(2);
        load.check(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn giving_servers_up_never_leaves_a_lane_on_one_disk() {
    let (mut cluster, load, _) = pair().await;
    let names = ["log-1", "log-2"].map(String::from);
    for given_up in [&names[..], &names[..1]] {
        cluster.kill(1);
        let refusal = cluster.client.go_on_without(given_up, PATIENCE).await.unwrap_err();
        assert!(refusal.to_string().contains("one disk"), "{refusal}");
        cluster.wipe(1);
        cluster.start(1);
        load.progresses().await;
        cluster.client.go_on_without(&names[1..], PATIENCE).await.unwrap();
    }
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_went_on_alone_is_not_given_up_beside_an_empty_disk() {
    let (mut cluster, load, _) = pair().await;
    cluster.kill(0);
    cluster.start(2);
    load.progresses().await;
    cluster.kill(1);
    cluster.wipe(2);
    [0, 2].into_iter().for_each(|server| cluster.start(server));
    let refusal = cluster.client.go_on_without(&["log-1".into()], PATIENCE).await.unwrap_err();
    assert!(refusal.to_string().contains("committed records"), "{refusal}");
    cluster.start(1);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_voters_can_be_replaced_at_once_by_servers_that_have_only_just_started() {
    let (mut cluster, load, _) = pair_among(5).await;
    [3, 4].into_iter().for_each(|new| cluster.kill(new));
    [3, 4].into_iter().for_each(|new| cluster.start(new));
    cluster.client.set_servers(&cluster.pick(&[2, 3, 4]), 3, PATIENCE).await.unwrap();
    load.progresses().await;
    cluster.configured = [2, 3, 4].into();
    [0, 1].into_iter().for_each(|old| cluster.wipe(old));
    load.progresses().await;
    cluster.start(2);
    load.check(&cluster).await;
}
