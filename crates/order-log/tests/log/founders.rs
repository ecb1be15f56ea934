//! A new lane's founder dies, and leaves its group without a majority.

use std::fs;
use std::time::Duration;

use crate::harness::{A_WHILE, Cluster, PATIENCE, Settings, client_of};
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
