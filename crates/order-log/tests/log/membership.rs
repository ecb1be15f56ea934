//! Adding, replacing and removing servers under load.

use std::time::Duration;

use ledgerline_order_log::LogStatus;

use crate::harness::{A_WHILE, Cluster, Load, PATIENCE, Settings};

fn lanes_held(status: &LogStatus) -> Vec<usize> {
    let held = |server: &ledgerline_order_log::ServerReport| {
        server.status.as_ref().map_or(0, |status| status.lanes.len())
    };
    status.servers.iter().map(held).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_servers_share_the_lanes_and_clients_follow_to_servers_they_were_never_told_of() {
    // A lane goes to its first choice only once that has missed no heartbeat for five seconds. With
    // the usual timeout that takes a quiet machine, and no leader fails here.
    let settings = Settings { election_timeout: Duration::from_secs(2), ..Settings::default() };
    let mut cluster = Cluster::created(6, 3, 6, settings).await;
    let load = Load::start(&cluster).await;
    cluster.client.set_servers(&cluster.members, 3, PATIENCE).await.unwrap();
    let is_even = |status: &LogStatus| {
        let mut leaders: Vec<_> = status.lanes.iter().flat_map(|lane| &lane.leader).collect();
        leaders.sort();
        leaders.dedup();
        lanes_held(status) == [3; 6] && leaders.len() == 6
    };
    cluster.until("copies and leaders are spread evenly", is_even).await;

    cluster.client.set_servers(&cluster.pick(&[3, 4, 5]), 3, PATIENCE).await.unwrap();
    (0..3).for_each(|server| cluster.wipe(server));
    load.progresses().await;
    cluster.configured = vec![3];
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lanes_are_added_beside_a_dead_server_by_a_call_that_is_interrupted_and_repeated() {
    let mut cluster = Cluster::created(4, 3, 2, Settings::default()).await;
    let (load, servers) = (Load::start(&cluster).await, cluster.members.clone());
    cluster.client.set_servers(&servers, 3, PATIENCE).await.unwrap();
    [2, 3].into_iter().for_each(|server| cluster.kill(server));
    let refused = cluster.client.add_lanes(2..8, &servers, 3, A_WHILE).await.unwrap_err();
    assert!(refused.to_string().contains("log-3"), "{refused}");
    [2, 3].into_iter().for_each(|server| cluster.start(server));
    cluster.whole().await;
    cluster.kill(3);
    for millis in [20, 50, 100, 200] {
        _ = cluster.client.add_lanes(2..8, &servers, 3, Duration::from_millis(millis)).await;
    }
    cluster.client.add_lanes(2..8, &servers, 3, PATIENCE).await.unwrap();
    cluster.start(3);
    // Otherwise a server with an empty disk could call itself ready with only the old lanes.
    let all_know = |status: &LogStatus| {
        let servers = status.servers.iter().flat_map(|server| &server.status);
        servers.flat_map(|it| &it.lanes).all(|copy| copy.lanes == 8) && lanes_held(status) == [6; 4]
    };
    cluster.until("the copies are even, and know of eight lanes", all_know).await;
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_of_five_copies_is_added_only_if_it_will_commit_on_three_disks() {
    let mut cluster = Cluster::created(5, 5, 1, Settings::default()).await;
    let servers = cluster.members.clone();
    [3, 4].into_iter().for_each(|server| cluster.kill(server));
    let refused = cluster.client.add_lanes(1..2, &servers, 5, A_WHILE).await.unwrap_err();
    assert!(refused.to_string().contains("could not add lane 1"), "{refused}");
    assert_eq!(cluster.client.status().await.lanes.len(), 1);

    cluster.start(3);
    cluster.client.add_lanes(1..2, &servers, 5, PATIENCE).await.unwrap();
    let has_four = |status: &LogStatus| status.lanes.get(1).is_some_and(|it| it.counting == 4);
    cluster.until("the new lane has four voters", has_four).await;
}

/// Leaves the lane as its founder would by dying at once: only one server has anything of it.
fn keep_one_copy(cluster: &mut Cluster, lane: u16) {
    (0..3).for_each(|server| cluster.kill(server));
    for server in [0, 1] {
        std::fs::remove_dir_all(cluster.folder(server).join(format!("lane-{lane}"))).unwrap();
    }
    cluster.start_all();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_whose_adding_was_given_up_is_not_taken_for_a_lost_one_but_an_added_lane_is() {
    let mut cluster = Cluster::of_three(2).await;
    let (load, servers) = (Load::start(&cluster).await, cluster.members.clone());
    let has_third = |status: &LogStatus| status.lanes.get(2).is_some_and(|it| it.counting == 3);
    tokio::select! {
        _ = cluster.client.add_lanes(2..1000, &servers, 3, PATIENCE) => panic!("it ended"),
        _ = cluster.until("a third lane exists", has_third) => {}
    }
    keep_one_copy(&mut cluster, 2);
    cluster.whole().await;

    cluster.client.add_lanes(2..3, &servers, 3, PATIENCE).await.unwrap();
    load.check(&cluster).await;
    keep_one_copy(&mut cluster, 2);
    let others_lead = |status: &LogStatus| {
        status.lanes.len() > 2 && status.lanes[..2].iter().all(|lane| lane.leader.is_some())
    };
    cluster.until("the other lanes have leaders", others_lead).await;
    tokio::time::sleep(A_WHILE).await;
    cluster.until_problem("lane 2 has lost a majority of its disks").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_server_is_replaced_by_a_call_that_is_interrupted_and_repeated() {
    let mut cluster = Cluster::created(4, 3, 3, Settings::default()).await;
    let load = Load::start(&cluster).await;
    let servers = cluster.pick(&[0, 1, 3]);
    cluster.kill(2);
    cluster.kill(3);
    let refused = cluster.client.set_servers(&servers, 3, A_WHILE).await.unwrap_err().to_string();
    assert!(refused.contains("log-3"), "{refused}");
    for millis in [20, 50, 100, 200] {
        cluster.start(3);
        _ = cluster.client.set_servers(&servers, 3, Duration::from_millis(millis)).await;
        cluster.kill(3);
    }
    cluster.start(3);
    cluster.client.set_servers(&servers, 3, PATIENCE).await.unwrap();
    cluster.whole().await;
    cluster.start(2);
    cluster
        .until("the old server has let go", |status| {
            status.servers[2].status.is_ok() && lanes_held(status) == [3, 3, 0, 3]
        })
        .await;
    cluster.kill(0);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_grows_from_one_to_five_and_shrinks_to_another_one() {
    let mut cluster = Cluster::created(5, 1, 2, Settings::default()).await;
    let load = Load::start(&cluster).await;
    cluster.client.set_servers(&cluster.members, 5, PATIENCE).await.unwrap();
    assert!(cluster.whole().await.lanes.iter().all(|lane| lane.counting == 5));
    cluster.client.set_servers(&cluster.pick(&[4]), 1, PATIENCE).await.unwrap();
    (0..4).for_each(|server| cluster.kill(server));
    cluster.configured = vec![4];
    load.check(&cluster).await;
}
