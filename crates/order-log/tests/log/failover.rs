//! One server fails or slows down, and the log goes on.

use std::time::Duration;

use ledgerline_order_log::LogStatus;
use tokio::time::{sleep, timeout};

use crate::harness::{A_WHILE, CLIENTS, Cluster, Load, Order, PATIENCE, Settings};

/// With this, a busy test machine cannot be the cause of an election, or of a handover.
pub fn patient() -> Settings {
    Settings { election_timeout: Duration::from_secs(2), ..Settings::default() }
}

pub fn highest_term(status: &LogStatus) -> u64 {
    let answers = status.servers.iter().flat_map(|server| &server.status);
    answers.flat_map(|server| &server.lanes).map(|copy| copy.term).max().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_goes_on_without_a_leader_that_is_killed_paused_or_cut_off_either_way() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    for fault in 0..5 {
        let [leader, second, third] = cluster.roles(0).await;
        match fault {
            0 => cluster.kill(leader),
            1 => cluster.pause(leader),
            2 => cluster.isolate(leader),
            3 => [second, third].into_iter().for_each(|other| cluster.cut(other, leader)),
            _ => [second, third].into_iter().for_each(|other| cluster.cut(leader, other)),
        }
        load.progresses().await;
        cluster.heal();
        cluster.resume(leader);
        cluster.start(leader);
    }
    load.check(&cluster).await;
}

/// Idle servers ask for few heartbeats.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_log_replaces_a_leader_that_is_paused() {
    let cluster = Cluster::of_three(1).await;
    let mut reader = cluster.client.read(0, 0);
    sleep(Duration::from_secs(4)).await;
    cluster.pause(cluster.roles(0).await[0]);
    cluster.client.append(0, "after".into());
    let read = async { while reader.next().await.unwrap().records.is_empty() {} };
    tokio::time::timeout(crate::harness::PATIENCE, read).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_loses_sight_of_the_leader_does_not_depose_it() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let load = Load::start(&cluster).await;
    let term = highest_term(&cluster.settled().await);
    let [leader, follower, _] = cluster.roles(0).await;
    cluster.cut(leader, follower);
    sleep(2 * A_WHILE).await;
    load.progresses().await;
    cluster.heal();
    load.check(&cluster).await;
    assert_eq!(highest_term(&cluster.whole().await), term);
}

/// In an idle lane the follower's log stays complete, so only the pre-vote stands in its way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_hears_the_leader_supports_no_election() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let term = highest_term(&cluster.settled().await);
    let [leader, follower, _] = cluster.roles(0).await;
    cluster.cut(leader, follower);
    sleep(2 * A_WHILE).await;
    assert_eq!(highest_term(&cluster.client.status().await), term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_disk_hangs_hands_over_and_takes_its_lane_back_afterwards() {
    let mut cluster = Cluster::created(3, 3, 1, patient()).await;
    let load = Load::start(&cluster).await;
    let [leader, ..] = cluster.roles(0).await;
    let name = Some(cluster.members[leader].name.clone());
    cluster.order(leader, Order::SyncMillis(u64::MAX));
    load.progresses().await;
    let has_moved = |status: &LogStatus| ![&name, &None].contains(&&status.lanes[0].leader);
    cluster.until("another server leads", has_moved).await;
    load.progresses().await;
    cluster.order(leader, Order::SyncMillis(1));
    cluster.until("it leads again", |status| status.lanes[0].leader == name).await;
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_with_a_slow_network_hands_over() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let load = Load::start(&cluster).await;
    let [leader, ..] = cluster.roles(0).await;
    let name = Some(cluster.members[leader].name.clone());
    cluster.delay(leader, Duration::from_millis(200));
    let has_moved = |status: &LogStatus| ![&name, &None].contains(&&status.lanes[0].leader);
    cluster.until("another server leads", has_moved).await;
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_cannot_hear_the_leader_reads_from_a_follower() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let mut reader = cluster.client.read(0, 0);
    cluster.client.append(0, "before".into());
    let mut offsets = Vec::new();
    while offsets.is_empty() {
        offsets.extend(reader.next().await.unwrap().records.iter().map(|(offset, _)| *offset));
    }
    cluster.cut(cluster.roles(0).await[0], CLIENTS);
    cluster.client.append(0, "after".into());
    // An append that is late is hedged, so the first record may be there more than once.
    let first_other = async {
        loop {
            let records = reader.next().await.unwrap().records;
            offsets.extend(records.iter().map(|(offset, _)| *offset));
            if let Some((_, record)) = records.into_iter().find(|(_, record)| record != "before") {
                break record;
            }
        }
    };
    assert_eq!(timeout(PATIENCE, first_other).await.unwrap(), "after");
    assert!(offsets.is_sorted_by(|earlier, later| earlier < later), "{offsets:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overload_on_slow_disks_causes_no_election_and_takes_bounded_memory() {
    let settings = Settings { segment_bytes: 16 << 20, ..patient() };
    let mut cluster = Cluster::created(3, 3, 1, settings).await;
    let term = highest_term(&cluster.settled().await);
    (0..3).for_each(|server| cluster.order(server, Order::SyncMillis(3000)));
    let clients = [(); 8].map(|()| cluster.new_client());
    for number in 0..800u32 {
        let record = bytes::Bytes::from(number.to_le_bytes().repeat(64 << 10));
        clients.iter().for_each(|client| client.append(0, record.clone()));
        sleep(Duration::from_millis(10)).await;
    }
    for server in 0..3 {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(server).unwrap()));
        let peak =
            status.unwrap().lines().find(|line| line.starts_with("VmHWM")).unwrap().to_owned();
        let kib: u64 = peak.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!(kib < 400 << 10, "1,600 MiB were offered, and a server took {kib} KiB");
    }
    assert_eq!(highest_term(&cluster.whole().await), term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_that_is_appended_again_while_it_waits_is_queued_only_once() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let client = cluster.new_client();
    (0..3).for_each(|server| cluster.cut(CLIENTS, server));
    (0..100).for_each(|_| client.append(0, "slow".into()));
    client.append(0, "last".into());
    cluster.heal();
    let (mut reader, mut read) = (client.read(0, 0), Vec::new());
    // The hedged copy of a late record may come after it.
    while !read.iter().any(|(_, record): &(_, bytes::Bytes)| record == "last") {
        read.extend(timeout(PATIENCE, reader.next()).await.unwrap().unwrap().records);
    }
    // A change of leader may still double one.
    assert!(read.len() < 10, "two records were committed {} times", read.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_whose_appends_take_longer_than_its_timeout_still_gets_on() {
    let mut cluster = Cluster::created(1, 1, 1, patient()).await;
    cluster.order(0, Order::SyncMillis(6000));
    // A record may get through before the server has taken that order.
    while cluster.client.problems().is_empty() {
        sleep(Duration::from_millis(100)).await;
        cluster.client.append(0, "slow".into());
    }
    cluster.until("the record has left the queue", |_| cluster.client.problems().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_cannot_reach_the_leader_append_and_trim_through_a_follower() {
    let cluster = Cluster::created(3, 3, 1, patient()).await;
    let load = Load::start(&cluster).await;
    let [leader, ..] = cluster.roles(0).await;
    cluster.cut(CLIENTS, leader);
    cluster.cut(leader, CLIENTS);
    load.progresses().await;
    load.trim(40).await.unwrap();
    let newcomer = cluster.new_client();
    let history = timeout(PATIENCE, newcomer.history(0)).await.unwrap();
    assert!(history.end() > 0 && newcomer.reaches_leader(0));
    load.check(&cluster).await;
}
