//! Appending, reading and trimming, with no fault.

use bytes::Bytes;
use ledgerline_order_log::{Client, Lane, MAX_RECORD_BYTES, Plan, ReadError};
use tokio::time::{sleep, timeout};

use crate::harness::{A_WHILE, Cluster, Load, PATIENCE, Settings, disk, read_to_end};

/// Appends these records, and gives their offsets. A change of leader may double some.
async fn commit(client: &Client, lane: Lane, from: i64, records: &[Bytes]) -> Vec<i64> {
    records.iter().for_each(|record| client.append(lane, record.clone()));
    let (mut reader, mut offsets) = (client.read(lane, from), Vec::new());
    while offsets.len() < records.len() {
        for (offset, bytes) in timeout(PATIENCE, reader.next()).await.unwrap().unwrap().records {
            assert!(records.contains(&bytes));
            offsets.extend((records.get(offsets.len()) == Some(&bytes)).then_some(offset));
        }
    }
    offsets
}

fn numbered(count: u32, bytes: usize) -> Vec<Bytes> {
    (0..count).map(|number| number.to_le_bytes().repeat(bytes / 4).into()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_of_every_size_come_back_in_order_also_from_disk() {
    let mut cluster = Cluster::of_three(1).await;
    let mut records = vec![Bytes::new(), vec![7; MAX_RECORD_BYTES].into()];
    records.extend(numbered(300, 40_000));
    cluster.client.append(0, vec![9; MAX_RECORD_BYTES + 1].into());
    let offsets = commit(&cluster.client, 0, 0, &records).await;

    cluster.lose_power(&[0, 1, 2]);
    cluster.start_all();
    let held = read_to_end(&cluster.client, 0, 0).await.unwrap();
    assert!(offsets.into_iter().zip(records).all(|record| held.contains(&record)));
}

/// Slow disks widen the time between a leader's election and its first commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_reader_is_told_of_the_end_before_a_new_leader_has_found_it() {
    let mut cluster = Cluster::of_three(1).await;
    let offset = commit(&cluster.client, 0, 0, &["a".into()]).await[0];
    cluster.sync_millis = 300;
    cluster.lose_power(&[0, 1, 2]);
    cluster.start_all();
    let held = read_to_end(&cluster.client, 0, 0).await.unwrap();
    assert_eq!(held.first(), Some(&(offset, "a".into())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_is_told_of_the_end_once_and_then_waits() {
    let cluster = Cluster::of_three(1).await;
    let mut reader = cluster.client.read(0, 0);
    let first = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
    assert!(first.records.is_empty() && first.at_end);
    assert!(timeout(A_WHILE, reader.next()).await.is_err());
    cluster.client.append(0, "a".into());
    assert_eq!(timeout(PATIENCE, reader.next()).await.unwrap().unwrap().records[0].1, "a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trimming_frees_space_and_a_reader_can_tell_trimmed_from_lost() {
    let cluster = Cluster::started(3, 3, Settings::default()).await;
    let (client, plan) = (&cluster.client, Plan { group_size: 3, lanes: 2 });
    client.create(&plan, PATIENCE).await.unwrap();
    let offsets = commit(client, 1, 0, &numbered(200, 20_000)).await;

    let first = offsets[190];
    client.trim(1, first).await.unwrap();
    client.trim(1, 0).await.unwrap();
    let is_small = |server: &ledgerline_order_log::ServerReport| {
        server.status.as_ref().is_ok_and(|status| status.disk_bytes < 1 << 20)
    };
    cluster.until("the space is freed", |status| status.servers.iter().all(is_small)).await;
    assert!(disk::segments(&cluster.folder(0)).len() < 12);
    assert_eq!(read_to_end(client, 1, first - 1).await, Err(ReadError::Trimmed { lane: 1, first }));
    assert_eq!(read_to_end(client, 1, first).await.unwrap()[0].0, first);
    let beyond = read_to_end(client, 1, first + 1000).await;
    assert!(matches!(beyond, Err(ReadError::Lost { lane: 1, .. })), "{beyond:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_create_nothing_by_themselves_and_creating_is_safe_to_race_and_repeat() {
    let mut cluster = Cluster::started(3, 3, Settings::default()).await;
    sleep(A_WHILE).await;
    cluster.until_problem("has not been created").await;

    let plan = Plan { group_size: 3, lanes: 6 };
    cluster.kill(2);
    let refused = cluster.client.create(&plan, A_WHILE).await.unwrap_err().to_string();
    assert!(refused.contains("log-2"), "{refused}");
    cluster.start(2);
    let clients = [(); 3].map(|()| cluster.new_client());
    futures::future::try_join_all(clients.iter().map(|c| c.create(&plan, PATIENCE))).await.unwrap();

    let load = Load::start(&cluster).await;
    cluster.client.create(&plan, PATIENCE).await.unwrap();
    load.check(&cluster).await;
    let other = cluster.client.create(&Plan { group_size: 3, lanes: 2 }, PATIENCE).await;
    assert!(other.unwrap_err().to_string().contains("with 6 lanes"));

    (0..3).for_each(|server| cluster.wipe(server));
    cluster.start_all();
    sleep(A_WHILE).await;
    cluster.until_problem("every disk is lost").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creating_survives_power_losses_part_of_the_way() {
    let mut cluster = Cluster::started(3, 3, Settings::default()).await;
    cluster.sync_millis = 10;
    let plan = Plan { group_size: 3, lanes: 4 };
    for millis in (0..10).map(|round| 60 + 15 * round) {
        _ = cluster.new_client().create(&plan, std::time::Duration::from_millis(millis)).await;
        cluster.lose_power(&[0, 1, 2]);
        cluster.start_all();
    }
    cluster.client.create(&plan, PATIENCE).await.unwrap();
    Load::start(&cluster).await.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_of_one_survives_a_power_loss() {
    let mut cluster = Cluster::created(1, 1, 2, Settings::default()).await;
    let load = Load::start(&cluster).await;
    cluster.lose_power(&[0]);
    cluster.start(0);
    load.check(&cluster).await;
}

#[tokio::test]
async fn every_call_can_be_spawned() {
    fn spawnable(_: impl Future + Send) {}
    let client = crate::harness::client_of(&[]);
    spawnable(client.create(&Plan { group_size: 3, lanes: 1 }, PATIENCE));
    spawnable(client.set_servers(&[], 3, PATIENCE));
    spawnable(client.recover_accepting_data_loss(PATIENCE));
    spawnable(client.status());
    spawnable(client.trim(0, 0));
    spawnable(client.read(0, 0).next());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_label_changes_only_from_what_it_is_and_outlives_a_trim_and_a_power_cut() {
    let mut cluster = Cluster::of_three(1).await;
    let relabel = |from, to| timeout(PATIENCE, cluster.client.relabel(0, from, to));
    assert_eq!(relabel(0, 5).await.unwrap(), 5);
    assert_eq!(relabel(0, 6).await.unwrap(), 5);
    let offsets = commit(&cluster.client, 0, 0, &numbered(3, 4)).await;
    timeout(PATIENCE, async { while cluster.client.trim(0, offsets[2]).await.is_err() {} })
        .await
        .unwrap();
    cluster.lose_power(&[0, 1, 2]);
    cluster.start_all();
    assert_eq!(timeout(PATIENCE, cluster.client.label(0)).await.unwrap(), 5);
}
