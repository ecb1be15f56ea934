//! A new lane's founder dies, and leaves its group without a majority.

use std::fs;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;

use crate::harness::{A_WHILE, Cluster, Order, PATIENCE, Settings, client_of};
use crate::old_disks::commit;

async fn with_one_lane() -> Cluster {
    // The servers have an arbiter, but drop no voter.
    let drop_voter_after = Some(Duration::from_secs(3_600));
    let settings = Settings { has_proofs: true, drop_voter_after, ..Settings::default() };
    Cluster::created(3, 3, 1, settings).await
}

/// Lane 0 has not heard of lane 1, whose founder is the dead server 0. The `holders` have what that
/// had written, but no longer the ids that it gave a vote.
async fn half_founded(holders: &[usize], left_out: Option<usize>) -> Cluster {
    let mut cluster = with_one_lane().await;
    for server in 0..3 {
        cluster.back_up(server).await;
    }
    left_out.into_iter().for_each(|server| cluster.kill(server));
    cluster.client.add_lanes(1..2, &cluster.members, 3, PATIENCE).await.unwrap();
    let folders = [0, 1, 2].map(|server| cluster.folder(server));
    let places = folders.map(|folder| (folder.join("lane-1"), folder.with_extension("1")));
    cluster.lose_power(&[0, 1, 2]);
    for (server, (lane, hidden)) in places.iter().enumerate() {
        assert_eq!(fs::rename(lane, hidden).is_err(), left_out == Some(server));
        cluster.restore(server);
    }
    cluster.start_all();
    cluster.whole().await;
    for &server in [0].iter().chain(holders) {
        cluster.kill(server);
        fs::rename(&places[server].1, &places[server].0).unwrap();
    }
    holders.iter().for_each(|&server| cluster.start(server));
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_is_added_without_its_dead_founder_which_catches_up_when_it_returns() {
    for (holders, left_out) in [(&[1][..], None), (&[1, 2], None), (&[1], Some(2))] {
        let mut cluster = half_founded(holders, left_out).await;
        cluster.client.add_lanes(1..2, &cluster.members, 3, PATIENCE).await.unwrap();
        let offset = commit(&cluster.new_client(), 1, 0, "kept".into()).await;
        let history = cluster.client.history(1).await;
        assert_eq!(history.resumed_at(), None, "the ledger would wait for its dead nodes");

        cluster.start(0);
        cluster.whole().await;
        cluster.kill(1);
        commit(&cluster.new_client(), 1, offset, "later".into()).await;
        assert!(cluster.client.history(1).await.holds(offset, history.origin_of(offset).unwrap()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_in_use_is_not_founded_again_on_an_old_disk_and_an_empty_one() {
    let mut cluster = with_one_lane().await;
    cluster.client.add_lanes(1..2, &cluster.members, 3, PATIENCE).await.unwrap();
    // Server 1 misses the only record, so its copy looks as if the lane had never been used.
    cluster.kill(1);
    let offset = commit(&cluster.new_client(), 1, 0, "kept".into()).await;
    [0, 2].into_iter().for_each(|server| cluster.kill(server));
    fs::remove_dir_all(cluster.folder(2).join("lane-1")).unwrap();
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster.until_problem("lane 1 has no majority").await;
    cluster.client.add_lanes(1..2, &cluster.members, 3, A_WHILE).await.unwrap_err();

    cluster.start(0);
    cluster.whole().await;
    assert!(cluster.client.history(1).await.end() > offset);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lanes_are_added_while_a_zone_of_two_servers_is_down_but_not_while_two_zones_lack_one() {
    let mut cluster = Cluster::created(6, 3, 1, Settings::default()).await;
    let servers = cluster.members.clone();
    let zones = servers.iter().zip(0..).map(|(it, at)| (it.name.clone(), (at % 3).to_string()));
    let client = client_of(&servers).in_zones(zones.collect());
    [2, 5].into_iter().for_each(|server| cluster.kill(server));
    client.add_lanes(1..3, &servers, 3, PATIENCE).await.unwrap();
    commit(&client, 1, 0, "kept".into()).await;

    cluster.kill(4);
    let refused = client.add_lanes(3..4, &servers, 3, A_WHILE).await.unwrap_err();
    assert!(refused.to_string().contains("could not add lane 3"), "{refused}");
}

/// Pauses a server between its founding of lane 1 and its election. It notes its id just before.
async fn pause_as_it_founds(cluster: &Cluster, server: usize) {
    let has_note = || {
        let notes = fs::read(cluster.notes(server)).unwrap();
        notes.iter().skip(128).take(16).any(|&byte| byte != 0)
    };
    // On a busy machine another server may have been chosen.
    let deadline = Instant::now() + 3 * A_WHILE;
    while !has_note() && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.pause(server);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rival_founder_that_wakes_late_overwrites_nothing_and_joins() {
    let mut cluster = with_one_lane().await;
    let members = cluster.members.clone();
    let add_lane = |client: ledgerline_order_log::Client| {
        let members = members.clone();
        tokio::spawn(async move { client.add_lanes(1..2, &members, 3, 3 * PATIENCE).await })
    };
    // The first command misses server 1, and is held up just before it asks for the founding.
    let (is_held, may_go_on) = (watch::Sender::new(false), watch::Sender::new(false));
    let gate = (is_held.clone(), may_go_on.clone());
    cluster.pause(1);
    let first = add_lane(cluster.new_client().fenced(move || {
        gate.0.send_replace(true);
        let mut may_go_on = gate.1.subscribe();
        async move { may_go_on.wait_for(|&may| may).await.map(drop).map_err(|e| e.to_string()) }
    }));
    let mut is_held = is_held.subscribe();
    tokio::time::timeout(PATIENCE, is_held.wait_for(|&held| held)).await.unwrap().unwrap();
    cluster.resume(1);
    cluster.whole().await;
    [1, 2].into_iter().for_each(|server| cluster.order(server, Order::SyncMillis(100)));

    let second = add_lane(cluster.new_client());
    pause_as_it_founds(&cluster, 1).await;
    second.abort();
    may_go_on.send_replace(true);
    pause_as_it_founds(&cluster, 2).await;
    first.abort();
    cluster.resume(1);
    sleep(A_WHILE / 2).await;
    cluster.client.add_lanes(1..2, &members, 3, PATIENCE).await.unwrap();
    let offset = commit(&cluster.new_client(), 1, 0, "kept".into()).await;
    let origin = cluster.client.history(1).await.origin_of(offset).unwrap();

    cluster.resume(2);
    sleep(A_WHILE).await;
    cluster.whole().await;
    assert!(cluster.client.history(1).await.holds(offset, origin));
}
