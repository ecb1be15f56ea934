//! A disk meets a lane that has gone on without what it holds.

use std::fs;
use std::time::Duration;

use ledgerline_order_log::Client;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, PATIENCE};

/// Gives the record's offset.
pub async fn commit(client: &Client, lane: u16, from: i64, record: String) -> i64 {
    client.append(lane, record.clone().into());
    let mut reader = client.read(lane, from);
    loop {
        let read = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
        if let Some((offset, _)) = read.records.iter().find(|(_, it)| *it == record) {
            return *offset;
        }
    }
}

/// Restores two disks, lets the lane go on, and then puts the newer third one back.
async fn is_newer_disk_set_aside(is_trimmed: bool, do_others_restart: bool) -> bool {
    let mut cluster = Cluster::of_three(1).await;
    // A copy that has been quiet notes the first commit at once, and the next only a second later.
    sleep(Duration::from_millis(1200)).await;
    commit(&cluster.client, 0, 0, "on every disk".into()).await;
    sleep(Duration::from_millis(300)).await;
    cluster.back_up(0).await;
    cluster.back_up(1).await;
    let offset = commit(&cluster.new_client(), 0, 0, "only on the newer disk".into()).await;
    let has_it = |status: &ledgerline_order_log::LogStatus| {
        status.servers[2].status.as_ref().is_ok_and(|it| it.lanes[0].committed > offset)
    };
    cluster.until("the third server has it", has_it).await;
    sleep(Duration::from_millis(if is_trimmed { 3000 } else { 0 })).await;
    (0..3).for_each(|server| cluster.kill(server));
    let (folder, newer) = (cluster.folder(2), cluster.folder(2).with_extension("newer"));
    fs::rename(&folder, &newer).unwrap();
    (0..2).for_each(|server| cluster.restore(server));
    // Each resumption raises the restored log's term, until it outranks the newer disk's.
    for _ in 0..3 {
        (0..3).for_each(|server| cluster.kill(server));
        cluster.start_all();
        cluster.whole().await;
    }
    if is_trimmed {
        let mut end = 0;
        while end < offset + 10 {
            end = commit(&cluster.client, 0, end, format!("after {end}")).await;
        }
        cluster.client.trim(0, end).await.unwrap();
        let is_trimmed = |it: &ledgerline_order_log::ServerReport| {
            it.status.as_ref().is_ok_and(|it| it.lanes[0].first >= end)
        };
        cluster.until("all have trimmed", |status| status.servers.iter().all(is_trimmed)).await;
    }

    cluster.wipe(2);
    fs::rename(&newer, &folder).unwrap();
    (0..2).filter(|_| do_others_restart).for_each(|server| cluster.kill(server));
    cluster.start_all();
    cluster.whole().await;
    folder.join("lane-0.set-aside").exists()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_disk_is_set_aside_though_the_restored_log_has_been_trimmed_past_its_end() {
    assert!(is_newer_disk_set_aside(true, false).await, "a leader overwrote it");
    assert!(is_newer_disk_set_aside(true, true).await, "a founder overwrote it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_disk_is_set_aside_though_it_had_not_noted_its_last_commit() {
    assert!(is_newer_disk_set_aside(false, false).await, "a leader overwrote it");
    assert!(is_newer_disk_set_aside(false, true).await, "a founder overwrote it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_that_was_founded_again_without_its_first_founder_resumes_after_a_power_cut() {
    let mut cluster = Cluster::of_three(1).await;
    let servers = cluster.members.clone();
    for server in 0..3 {
        cluster.back_up(server).await;
    }
    cluster.client.add_lanes(1..2, &servers, 3, PATIENCE).await.unwrap();
    // Only the first server has anything of that creation, and it is down for the second.
    let (lane, first) = (cluster.folder(0).join("lane-1"), cluster.folder(0).with_extension("1"));
    (0..3).for_each(|server| cluster.kill(server));
    fs::rename(&lane, &first).unwrap();
    (0..3).for_each(|server| cluster.restore(server));
    cluster.start_all();
    cluster.whole().await;
    cluster.kill(0);
    fs::rename(&first, &lane).unwrap();
    cluster.client.add_lanes(1..2, &servers, 3, PATIENCE).await.unwrap();
    let offset = commit(&cluster.new_client(), 1, 0, "kept".into()).await;

    cluster.lose_power(&[1, 2]);
    cluster.start_all();
    assert_eq!(cluster.whole().await.lanes[1].members.len(), 3);
    assert!(cluster.client.history(1).await.end() > offset);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lane_whose_founder_died_at_once_does_not_keep_the_log_from_going_on_without_a_server() {
    let mut cluster = Cluster::of_three(1).await;
    let servers = cluster.members.clone();
    for server in 0..3 {
        cluster.back_up(server).await;
    }
    cluster.client.add_lanes(1..2, &servers, 3, PATIENCE).await.unwrap();
    // Only the first server has anything of the new lane, and the third never returns.
    let (lane, first) = (cluster.folder(0).join("lane-1"), cluster.folder(0).with_extension("1"));
    (0..3).for_each(|server| cluster.kill(server));
    fs::rename(&lane, &first).unwrap();
    (0..3).for_each(|server| cluster.restore(server));
    fs::rename(&first, &lane).unwrap();
    (0..2).for_each(|server| cluster.start(server));
    cluster
        .until("both have read their lanes", |status| {
            status.servers[..2].iter().all(|it| it.status.as_ref().is_ok_and(|it| !it.opening))
        })
        .await;

    cluster.client.go_on_without(&[servers[2].name.clone()], PATIENCE).await.unwrap();
    for lane in 0..2 {
        commit(&cluster.new_client(), lane, 0, "later".into()).await;
    }
}
