//! Disks that are wiped, damaged or full.

use std::time::Duration;

use ledgerline_order_log::{LogStatus, Plan, ServerReport};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Load, Order, PATIENCE, Settings, disk};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_disk_in_turn_can_be_wiped_or_damaged_and_keeps_all_that_is_not_trimmed() {
    let mut cluster = Cluster::of_three(2).await;
    let load = Load::start(&cluster).await;
    sleep(Duration::from_millis(500)).await;
    load.trim(40).await.unwrap();
    for server in 0..3 {
        cluster.wipe(server);
        cluster.start(server);
        cluster.whole().await;
    }
    for server in 0..3 {
        cluster.kill(server);
        cluster.damaged.push(server);
        for segment in disk::segments(&cluster.folder(server)).iter().skip(server).step_by(2) {
            disk::damage(segment, &mut cluster.random);
        }
        cluster.start(server);
        cluster.whole().await;
    }
    for file in ["owner", "lane-0/disk-id"] {
        cluster.kill(0);
        disk::damage(&cluster.folder(0).join(file), &mut cluster.random);
        cluster.start(0);
        cluster.whole().await;
    }
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_damaged_disks_of_three_are_not_taken_for_whole_ones() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    sleep(Duration::from_millis(200)).await;
    cluster.lose_power(&[0, 1, 2]);
    for server in [0, 1] {
        cluster.damaged.push(server);
        let path = &disk::segments(&cluster.folder(server))[0];
        let mut bytes = std::fs::read(path).unwrap();
        bytes[5000] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    cluster.start_all();
    load.stalls().await;
    cluster
        .until_problem("has lost a majority of its disks, those of log server log-0 and log-1")
        .await;
    cluster.until_problem("found its copy of lane 0 damaged").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_make_appends_wait_until_the_log_is_trimmed() {
    let settings = Settings { max_bytes: Some(1 << 20), ..Settings::default() };
    let cluster = Cluster::created(3, 3, 1, settings).await;
    let load = Load::start(&cluster).await;
    let is_full = |server: &ServerReport| server.status.as_ref().is_ok_and(|s| s.disk_full);
    let all_full = |status: &LogStatus| status.servers.iter().all(is_full);
    cluster.until("every disk is full", all_full).await;
    cluster.until_problem("has no room").await;
    load.stalls().await;
    let trim = async {
        loop {
            _ = load.trim(0).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = trim => {}
        // A load that went on after the last trim would fill the disks again within two seconds.
        () = load.stop() => {}
    }
    load.trim(0).await.unwrap();
    cluster.until("there is room", |status| !status.servers.iter().any(is_full)).await;
    load.check_stopped(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_hears_of_a_full_lane_and_can_use_its_reserve() {
    let settings = Settings { max_bytes: Some(4 << 20), ..Settings::default() };
    let cluster = Cluster::created(3, 3, 1, settings).await;
    let (client, mut reader) = (&cluster.client, cluster.client.read(0, 0));
    let mut commit = async |record: Vec<u8>| {
        client.append(0, record.clone().into());
        loop {
            let read = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
            if let Some((offset, _)) = read.records.iter().find(|(_, it)| *it == record) {
                return *offset;
            }
        }
    };
    let fill = async {
        for number in 0u32.. {
            commit(number.to_le_bytes().repeat(4 << 10)).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = fill => {}
        () = client.await_fullness(1, true) => {}
    }
    client.use_reserve(true);
    let checkpoint = commit(b"a checkpoint".to_vec()).await;
    client.trim(0, checkpoint).await.unwrap();
    timeout(PATIENCE, client.await_fullness(1, false)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trimming_frees_a_disk_that_is_full_though_no_segment_is() {
    let segment_bytes = 16 << 20;
    let settings = Settings { max_bytes: Some(4 << 20), segment_bytes, ..Settings::default() };
    let mut cluster = Cluster::created(3, 3, 1, settings).await;
    let client = cluster.new_client();
    let mut reader = client.read(0, 0);
    let mut commit = async |number: u32, bytes: usize| {
        let record = number.to_le_bytes().repeat(bytes / 4);
        client.append(0, record.clone().into());
        loop {
            let read = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
            if let Some((offset, _)) = read.records.iter().find(|(_, it)| *it == record) {
                return *offset;
            }
        }
    };
    let fill = async {
        for number in 0.. {
            commit(number, 16 << 10).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = fill => {}
        () = client.await_fullness(1, true) => {}
    }
    client.use_reserve(true);
    let take_checkpoints = async {
        for number in 0.. {
            _ = client.trim(0, commit(number, 4).await).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = take_checkpoints => {}
        freed = timeout(PATIENCE, client.await_fullness(1, false)) => freed.unwrap(),
    }

    let last = commit(0, 8).await;
    cluster.lose_power(&[0, 1, 2]);
    cluster.start_all();
    cluster.whole().await;
    let read = timeout(PATIENCE, client.read(0, last).next()).await.unwrap().unwrap();
    assert_eq!(read.records[0], (last, vec![0; 8].into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_that_fail_for_want_of_space_lose_nothing() {
    let mut cluster = Cluster::of_three(2).await;
    let load = Load::start(&cluster).await;
    cluster.order(0, Order::Full(true));
    sleep(Duration::from_millis(200)).await;
    load.progresses().await;
    (1..3).for_each(|server| cluster.order(server, Order::Full(true)));
    cluster.until("nobody leads", |status| status.lanes.iter().all(|l| l.leader.is_none())).await;
    load.stalls().await;
    (0..3).for_each(|server| cluster.order(server, Order::Full(false)));
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_follower_does_not_hold_up_trimming() {
    let cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let [first, _, paused] = cluster.roles(0).await;
    cluster.pause(paused);
    let size =
        |status: &LogStatus| status.servers[first].status.as_ref().map_or(0, |s| s.disk_bytes);
    cluster.until("the log has grown", |status| size(status) > 1 << 20).await;
    let oldest = disk::segments(&cluster.folder(first))[1].clone();
    load.trim(0).await.unwrap();
    cluster.until("old segments are deleted", |_| !oldest.exists()).await;
    cluster.resume(paused);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_before_the_log_was_created_again_is_set_aside() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    cluster.lose_power(&[0, 1, 2]);
    cluster.start_all();
    load.progresses().await;
    load.trim(0).await.unwrap();
    cluster.whole().await;
    sleep(Duration::from_millis(300)).await;
    cluster.back_up(2).await;
    drop(load);
    (0..3).for_each(|server| cluster.wipe(server));
    cluster.start_all();
    cluster.client.create(&Plan { group_size: 3, lanes: 1 }, PATIENCE).await.unwrap();

    cluster.restore(2);
    cluster.start(2);
    let load = Load::start(&cluster).await;
    assert!(cluster.folder(2).join("lane-0.set-aside").exists());
    cluster.kill(0);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_server_syncs_the_name_of_every_folder_above_its_records() {
    let settings = Settings { names_fsyncs: true, ..Settings::default() };
    let cluster = Cluster::created(1, 1, 1, settings).await;
    for folder in cluster.folder(0).canonicalize().unwrap().ancestors() {
        let said = format!("synced {}.\n", folder.display());
        assert!(cluster.log(0).contains(&said), "it never {said}");
    }
}
